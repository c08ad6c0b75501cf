//! The formation state of a data directory.
//!
//! The initial files are written in a subdirectory, whose name is their state. A commit renames it, which is atomic,
//! and then moves its files up. The replica starts only after the subdirectory is gone.

use std::error::Error;
use std::path::Path;
use std::{fs, io};

use vsrlog_format::types::{ClusterId, ReplicaId, StateMachineName};
use vsrlog_storage::{FileDisk, StorageError};

use super::{FormationError, FormationState};
use crate::backup::write_initial_directory;
use crate::files::sync_directory;
use crate::{Config, Replica};

const INCOMPLETE_NAME: &str = "formation-incomplete";
const PREPARED_NAME: &str = "formation-prepared";
const COMMITTED_NAME: &str = "formation-committed";

/// A locked data directory.
pub(super) struct DataDirectory<'a> {
    path: &'a Path,
    _lock: FileDisk,
}

impl<'a> DataDirectory<'a> {
    /// Returns whether `path` may hold files of a formation that has not finished.
    pub(super) fn may_have_staged_files(path: &Path) -> bool {
        let is_absent = |name| match path.join(name).try_exists() {
            Ok(exists) => !exists,
            Err(error) => error.kind() == io::ErrorKind::NotADirectory,
        };
        ![INCOMPLETE_NAME, PREPARED_NAME, COMMITTED_NAME].into_iter().all(is_absent)
    }

    /// Creates `path` if it is missing.
    pub(super) fn open(path: &'a Path) -> Result<Self, FormationError> {
        run_operation(path, || Ok(Self { path, _lock: FileDisk::open(path)? }))
    }

    /// First finishes an interrupted commit, which a volume that has just been mounted may hold too.
    pub(super) fn read_state(&self) -> Result<FormationState, FormationError> {
        run_operation(self.path, || {
            // A process that was killed may not have synced its last rename.
            sync_directory(self.path)?;
            if self.path.join(COMMITTED_NAME).try_exists()? {
                self.move_committed_files()?;
            }
            if let Some(cluster_id) = read_cluster_id(self.path)? {
                return Ok(FormationState::Formed(cluster_id));
            }
            let cluster_id = read_cluster_id(&self.path.join(PREPARED_NAME))?;
            Ok(cluster_id.map_or(FormationState::Empty, FormationState::Prepared))
        })
    }

    /// Replaces any prepared files with those of `replica` in the cluster `config`.
    pub(super) fn prepare_files(
        &self,
        config: &Config,
        replica: ReplicaId,
        state_machine: StateMachineName,
    ) -> Result<(), FormationError> {
        self.discard_staged_files()?;
        let staging_path = self.path.join(INCOMPLETE_NAME);
        run_operation(self.path, || {
            write_initial_directory(config, replica, &staging_path, state_machine)?;
            for entry in fs::read_dir(&staging_path)? {
                let name = entry?.file_name();
                if self.path.join(&name).try_exists()? {
                    return Err(format!("it is not empty, because it contains {name:?}").into());
                }
            }
            Ok(self.rename_subdirectory(INCOMPLETE_NAME, PREPARED_NAME)?)
        })
    }

    pub(super) fn commit_files(&self) -> Result<(), FormationError> {
        run_operation(self.path, || {
            self.rename_subdirectory(PREPARED_NAME, COMMITTED_NAME)?;
            Ok(self.move_committed_files()?)
        })
    }

    pub(super) fn discard_staged_files(&self) -> Result<(), FormationError> {
        let ignore_absence = |result: io::Result<()>| match result {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        };
        let remove_files = || ignore_absence(fs::remove_dir_all(self.path.join(INCOMPLETE_NAME)));
        run_operation(self.path, || {
            remove_files()?;
            ignore_absence(self.rename_subdirectory(PREPARED_NAME, INCOMPLETE_NAME))?;
            Ok(remove_files()?)
        })
    }

    fn rename_subdirectory(&self, name: &str, new_name: &str) -> io::Result<()> {
        fs::rename(self.path.join(name), self.path.join(new_name))?;
        sync_directory(self.path)
    }

    fn move_committed_files(&self) -> io::Result<()> {
        let source_path = self.path.join(COMMITTED_NAME);
        for entry in fs::read_dir(&source_path)?.collect::<io::Result<Vec<_>>>()? {
            let target_path = self.path.join(entry.file_name());
            if target_path.try_exists()? {
                let message = format!("{} would replace a file", entry.path().display());
                return Err(io::Error::new(io::ErrorKind::AlreadyExists, message));
            }
            fs::rename(entry.path(), target_path)?;
        }
        sync_directory(self.path)?;
        fs::remove_dir(source_path)?;
        sync_directory(self.path)
    }
}

fn run_operation<T>(
    path: &Path,
    operation: impl FnOnce() -> Result<T, Box<dyn Error>>,
) -> Result<T, FormationError> {
    operation()
        .map_err(|cause| FormationError::Directory { path: path.into(), cause: cause.to_string() })
}

/// Returns `None` only if `path` has no file of a replica.
fn read_cluster_id(path: &Path) -> Result<Option<ClusterId>, Box<dyn Error>> {
    if !path.try_exists()? {
        return Ok(None);
    }
    match Replica::read_stored_identity(path) {
        Err(StorageError::NotFormatted) => Ok(None),
        identity => {
            let message =
                "no copy of its superblock is intact; set cluster_id in the configuration";
            Ok(Some(identity?.ok_or(message)?.cluster))
        }
    }
}
