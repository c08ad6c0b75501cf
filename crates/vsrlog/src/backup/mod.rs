//! Backups, and new clusters from a backup or from the survivors of a lost quorum.
//!
//! A *repository* is a directory of ordinary files with checkpoints and committed entries of one
//! cluster. [`create_backup`] adds what it lacks, from the data directory of a running replica.
//! [`restore_backup`] and [`Survivors`] always create a cluster with a new id and new certificates, so
//! no replica or client of the old one can join a history that may differ from its own.
//!
//! All functions block. `docs/operations.md` describes the commands that call them.

mod catalog;
mod copy;
mod repository;
mod restore;
mod survivors;

use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use vsrlog_core::checkpoint::CheckpointError;
use vsrlog_core::types::{ClusterId, OpNumber};
use vsrlog_storage::StorageError;

pub use self::catalog::RestoreRange;
pub use self::copy::{BackupOptions, BackupSummary, create_backup};
pub use self::repository::{Repository, prune_backups};
pub use self::restore::restore_backup;
pub use self::survivors::{Survivor, Survivors};
use crate::{ConfigError, CreateError};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// Why a backup or a restore failed. A failed backup leaves the earlier ones intact, and a failed
/// restore creates nothing.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "the error messages describe the variants and their fields")]
pub enum BackupError {
    #[error("cannot {operation} {}: {cause}", path.display())]
    Io { operation: &'static str, path: PathBuf, cause: io::Error },
    #[error("storage error in {}: {cause}", data_directory.display())]
    Storage { data_directory: PathBuf, cause: StorageError },
    #[error(transparent)]
    Checkpoint(#[from] CheckpointError),
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Create(#[from] CreateError),
    #[error("{} holds no backup", .0.display())]
    NoBackup(PathBuf),
    #[error("{} is neither empty nor a backup directory", .0.display())]
    ForeignDirectory(PathBuf),
    #[error("another process is changing the backup directory {}", .0.display())]
    Locked(PathBuf),
    #[error("backup catalog {} is invalid: {reason}", path.display())]
    InvalidCatalog { path: PathBuf, reason: String },
    #[error("{} belongs to cluster {stored}, expected cluster {expected}", path.display())]
    WrongCluster { path: PathBuf, stored: ClusterId, expected: ClusterId },
    #[error("cannot back up {}: {reason}; try again, or use another replica", data_directory.display())]
    SourceUnavailable { data_directory: PathBuf, reason: String },
    #[error("op {0} does not continue the log before it")]
    BrokenChain(OpNumber),
    #[error(
        "op {op} is not in the backup, which can restore {}",
        RestoreRange::format_list(ranges)
    )]
    OpNotCovered { op: OpNumber, ranges: Vec<RestoreRange> },
    #[error("{} and {} both hold the same replica", .0.display(), .1.display())]
    DuplicateReplica(PathBuf, PathBuf),
    #[error("no data directory has an intact checkpoint; restore a backup")]
    NoUsableSurvivor,
}

/// Logs how much a long copy has done.
struct Progress {
    copied_bytes: u64,
    log_time: Instant,
}

impl Progress {
    fn new() -> Self {
        Self { copied_bytes: 0, log_time: Instant::now() }
    }

    fn record_bytes(&mut self, size_bytes: u64) {
        self.copied_bytes += size_bytes;
        if self.log_time.elapsed() >= PROGRESS_INTERVAL {
            self.log_time = Instant::now();
            tracing::info!("copied {} MiB so far", self.copied_bytes >> 20);
        }
    }
}

fn create_io_error(operation: &'static str, path: &Path) -> impl FnOnce(io::Error) -> BackupError {
    move |cause| BackupError::Io { operation, path: path.to_owned(), cause }
}

fn create_storage_error(data_directory: &Path) -> impl Fn(StorageError) -> BackupError + Copy {
    move |cause| BackupError::Storage { data_directory: data_directory.to_owned(), cause }
}

fn check_cluster(path: &Path, stored: ClusterId, expected: ClusterId) -> Result<(), BackupError> {
    if stored == expected {
        return Ok(());
    }
    Err(BackupError::WrongCluster { path: path.to_owned(), stored, expected })
}
