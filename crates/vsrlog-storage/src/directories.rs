//! Makes a directory, and the path to it, durable.
//!
//! A name is durable only once its parent is synced. A directory that exists may have been created by `mkdir`, or by
//! a process that was killed before that sync, so its ancestors are synced whoever created them.

use std::collections::BTreeSet;
use std::fs::{DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;

/// Creates `path` and its ancestors with `mode` if they are missing, and [syncs the ancestors](sync_ancestors).
pub fn create_directory(path: &Path, mode: u32) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(mode).create(path)?;
    sync_ancestors(path)
}

/// Makes the names durable that lead to the existing directory `path`, including those of symbolic links in it.
///
/// It skips a directory that this user may not read, or whose file system has no `fsync` for it.
pub fn sync_ancestors(path: &Path) -> io::Result<()> {
    let mut visited_ids = BTreeSet::new();
    for mut ancestor in std::path::absolute(path)?.ancestors().map(Path::to_owned) {
        // `..` is the parent of a link's target. `canonicalize` would fail for a path through `/proc/PID/root`.
        while let Some(metadata) = skip_unsupported(ancestor.metadata(), &ancestor)?
            && visited_ids.insert((metadata.dev(), metadata.ino()))
        {
            sync_path(&ancestor)?;
            ancestor.push("..");
        }
    }
    Ok(())
}

/// Syncs `directory`, and each regular file and directory below it that this user may read.
pub(crate) fn sync_tree(directory: &Path) -> io::Result<()> {
    let entries = skip_unsupported(directory.read_dir(), directory)?;
    for entry in entries.into_iter().flatten() {
        let entry = entry?;
        let file_type = entry.file_type()?;
        if file_type.is_dir() {
            sync_tree(&entry.path())?;
        } else if file_type.is_file() {
            sync_path(&entry.path())?;
        }
    }
    sync_path(directory)
}

fn sync_path(path: &Path) -> io::Result<()> {
    skip_unsupported(File::open(path).and_then(|file| file.sync_all()), path).map(drop)
}

fn skip_unsupported<T>(result: io::Result<T>, path: &Path) -> io::Result<Option<T>> {
    result.map(Some).or_else(|error| match error.kind() {
        ErrorKind::PermissionDenied
        | ErrorKind::ReadOnlyFilesystem
        | ErrorKind::InvalidInput
        | ErrorKind::Unsupported => Ok(None),
        kind => Err(io::Error::new(kind, format!("cannot sync {}: {error}", path.display()))),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ancestor_without_fsync_is_skipped() {
        let error = File::open("/proc").unwrap().sync_all().unwrap_err();
        assert_eq!(error.kind(), ErrorKind::InvalidInput);
        sync_ancestors(Path::new("/proc/self/fd")).unwrap();
    }
}
