//! Detects that a path names another directory than before, as after an unmount.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use super::convert_io_error;

#[derive(Clone, PartialEq, Eq)]
pub(super) struct RootIdentity {
    path: PathBuf,
    device: u64,
    inode: u64,
}

impl RootIdentity {
    pub(super) fn read_from(path: &Path) -> io::Result<Self> {
        let metadata = path.metadata()?;
        Ok(Self { path: path.to_owned(), device: metadata.dev(), inode: metadata.ino() })
    }

    /// Runs `call`, and fails unless the path names this directory both before and after it.
    pub(super) async fn run_checked<T>(
        &self,
        call: impl Future<Output = object_store::Result<T>>,
    ) -> object_store::Result<T> {
        self.check_path().await?;
        let result = call.await;
        self.check_path().await.and(result)
    }

    async fn check_path(&self) -> object_store::Result<()> {
        let path = self.path.clone();
        let current = tokio::task::spawn_blocking(move || Self::read_from(&path)).await?;
        if current.map_err(convert_io_error)? == *self {
            return Ok(());
        }
        Err(convert_io_error(io::Error::other("the directory was unmounted or replaced")))
    }
}
