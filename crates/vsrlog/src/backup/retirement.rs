//! Keeps replicas from starting on the data directories that a forced cluster has replaced.
//!
//! The marker is an empty file whose name has the ids of both clusters. It therefore needs no data block, cannot be
//! torn, and has no effect on the files of another cluster that are later copied beside it.
//!
//! Releases up to 0.2.0 ignore the marker. The empty directory [`RETIREMENT_DIRECTORY_NAME`] stops them.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use rustix::fs::{Access, AtFlags, CWD, accessat};
use vsrlog_format::types::ClusterId;
use vsrlog_storage::{RETIREMENT_DIRECTORY_NAME, StorageError};

use super::BackupError;
use crate::files::sync_directory;

/// The directories from which a cluster is created.
pub(super) struct Retirement {
    pub(super) data_directories: Vec<PathBuf>,
    /// Whether a directory may remain without a marker.
    pub(super) allows_failure: bool,
}

/// Removes its files when it is dropped, so that a failed command leaves the old cluster usable.
#[derive(Default)]
pub(super) struct Markers(Vec<PathBuf>);

impl Retirement {
    /// Fails before the copy, which can take hours, if a directory is not writable.
    pub(super) fn check_directories(&self) -> Result<(), BackupError> {
        for path in self.data_directories.iter().filter(|_| !self.allows_failure) {
            accessat(CWD, path, Access::WRITE_OK, AtFlags::EACCESS)
                .map_err(|errno| create_error(path, errno.into()))?;
        }
        Ok(())
    }

    /// Durably marks each directory of the cluster `old_id` as replaced by the cluster `new_id`.
    pub(super) fn write_markers(
        &self,
        old_id: ClusterId,
        new_id: ClusterId,
    ) -> Result<Markers, BackupError> {
        let mut markers = Markers::default();
        for directory in &self.data_directories {
            let path = directory.join(format!("{}{new_id}", format_prefix(old_id)));
            let result = File::create_new(&path).and_then(|file| {
                markers.0.push(path);
                file.sync_all()?;
                let path = directory.join(RETIREMENT_DIRECTORY_NAME);
                match fs::create_dir(&path) {
                    Ok(()) => markers.0.push(path.clone()),
                    Err(cause) if cause.kind() == io::ErrorKind::AlreadyExists => {}
                    Err(cause) => return Err(cause),
                }
                sync_directory(&path)?;
                sync_directory(directory)
            });
            match result {
                Err(cause) if self.allows_failure => {
                    tracing::warn!("cannot mark {} as retired: {cause}", directory.display());
                }
                result => result.map_err(|cause| create_error(directory, cause))?,
            }
        }
        Ok(markers)
    }
}

impl Markers {
    pub(super) fn keep_files(mut self) {
        self.0.clear();
    }
}

impl Drop for Markers {
    fn drop(&mut self) {
        // The error that caused the removal is the one to report.
        for path in &self.0 {
            let _ = fs::remove_file(path).or_else(|_| fs::remove_dir(path));
        }
    }
}

/// Returns the path of a marker in `data_directory` that retires its replica of `cluster_id`.
pub(crate) fn find_retirement_marker(
    data_directory: &Path,
    cluster_id: ClusterId,
) -> Result<Option<PathBuf>, StorageError> {
    let entries =
        match fs::read_dir(data_directory).and_then(Iterator::collect::<io::Result<Vec<_>>>) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result.map_err(|cause| StorageError::Io {
                operation: "list",
                name: "the data directory".to_owned(),
                cause,
            })?,
        };
    let prefix = format_prefix(cluster_id);
    let is_marker =
        |entry: &&fs::DirEntry| entry.file_name().to_string_lossy().starts_with(&prefix);
    Ok(entries.iter().find(is_marker).map(fs::DirEntry::path))
}

fn format_prefix(cluster_id: ClusterId) -> String {
    format!("retired-{cluster_id}-by-")
}

fn create_error(data_directory: &Path, cause: io::Error) -> BackupError {
    BackupError::RetirementFailed { data_directory: data_directory.to_owned(), cause }
}
