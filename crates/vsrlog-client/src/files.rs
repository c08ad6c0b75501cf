//! Durable replacement of ordinary files.

use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::Path;

use atomic_write_file::AtomicWriteFile;

/// Creates or replaces the file at `path`. After a crash it has its old or its new content.
/// `mode` applies if the file is new.
pub fn replace_file(path: &Path, content: &[u8], mode: u32) -> io::Result<()> {
    // `AtomicWriteFile` would replace a symbolic link with a file that has the link's mode, 0777.
    let path = if path.is_symlink() { path.canonicalize()? } else { path.into() };
    let mut file = AtomicWriteFile::options().mode(mode).open(path)?;
    file.write_all(content)?;
    file.commit()
}

/// Durably creates `path` and its missing ancestors, which only their owner can read.
pub fn create_private_directory(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing: Vec<_> = path.ancestors().take_while(|path| !path.exists()).collect();
    std::fs::DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
    missing.iter().filter_map(|path| path.parent()).try_for_each(sync_directory)
}

/// Makes the names in the directory `path` durable.
pub fn sync_directory(path: &Path) -> io::Result<()> {
    std::fs::File::open(path)?.sync_all()
}
