//! Serializes the commands that read, change and write one configuration file.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use vsrlog::Config;

/// The current content of a configuration file, with an exclusive lock on that file.
pub(crate) struct LockedConfig {
    pub(crate) config: Config,
    original: Config,
    path: PathBuf,
    _lock: File,
}

impl LockedConfig {
    /// Waits for the lock on the file at `path`, and loads it.
    pub(crate) async fn load_file(path: PathBuf) -> anyhow::Result<Self> {
        let load = move || {
            let lock = lock_file(&path)
                .with_context(|| format!("cannot lock configuration file {}", path.display()))?;
            let config = Config::load(&path)?;
            Ok(Self { original: config.clone(), config, path, _lock: lock })
        };
        tokio::task::spawn_blocking(load).await?
    }

    pub(crate) fn get_directory(&self) -> PathBuf {
        self.path.with_file_name(".")
    }

    /// Replaces the file if `config` has changed, releases the lock, and returns `config`.
    pub(crate) fn save_changes(self) -> anyhow::Result<Config> {
        if self.config != self.original {
            self.config.save(&self.path)?;
        }
        Ok(self.config)
    }
}

fn lock_file(path: &Path) -> io::Result<File> {
    loop {
        // On NFS, an exclusive lock needs write access.
        let file = File::options().write(true).open(path).or_else(|_| File::open(path))?;
        file.lock()?;
        // The previous holder of the lock may have replaced the file.
        if file.metadata()?.ino() == fs::metadata(path)?.ino() {
            return Ok(file);
        }
    }
}
