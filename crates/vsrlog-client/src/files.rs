//! Durable replacement of ordinary files.

use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};
use std::path::Path;

use atomic_write_file::AtomicWriteFile;

/// Creates or replaces the file at `path`. After a crash it has its old or its new content.
/// `mode` applies if the file is new.
pub fn replace_file(path: &Path, content: &[u8], mode: u32) -> io::Result<()> {
    // `AtomicWriteFile` would replace a symbolic link with a file that has the link's mode, 0777.
    let path = if path.is_symlink() { path.canonicalize()? } else { path.into() };
    let mut file = AtomicWriteFile::options().mode(mode).open(&path)?;
    // It keeps the group only together with the owner, which only root can set.
    if let Ok(group) = path.metadata().map(|metadata| metadata.gid())
        && group != file.metadata()?.gid()
        && let Err(error) = fchown(file.as_file(), None, Some(group))
    {
        tracing::warn!("{} loses its group {group}: {error}", path.display());
    }
    file.write_all(content)?;
    file.commit()
}

/// Makes the names in the directory `path` durable.
pub fn sync_directory(path: &Path) -> io::Result<()> {
    std::fs::File::open(path)?.sync_all()
}
