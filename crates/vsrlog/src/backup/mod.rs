//! Backups, and new clusters from a backup or from the survivors of a lost quorum.
//!
//! A *repository* is a directory, or a prefix in an object store, with checkpoints, the whole history
//! and committed entries of one cluster. Its `location` is a path, or a `file://`, `s3://`, `gs://` or `az://` URL; the last three
//! need the feature `cloud`. [`create_backup`] adds what it lacks, from the data directory of a running replica.
//! [`restore_backup`] and [`Survivors`] always create a cluster with a new id and new certificates, so
//! no replica or client of the old one can join a history that may differ from its own.
//!
//! All functions block. `docs/operations.md` describes the commands that call them.

mod catalog;
mod catalog_copies;
mod confirmation;
mod contents;
mod copy;
mod earlier_log;
mod history_check;
mod initial_state;
mod layout;
mod merged_log;
mod parallel;
mod prune;
mod repair;
mod repository;
mod required_log;
mod restore;
mod retirement;
mod segment_loss;
mod source_directories;
mod sources;
mod verify;

use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use vsrlog_checkpoint::checkpoint::CheckpointError;
use vsrlog_checkpoint::history_store::SegmentId;
use vsrlog_format::types::{ClusterId, OpNumber, ReplicaId};
use vsrlog_storage::StorageError;

pub use self::catalog::RestoreRange;
pub use self::copy::{BackupOptions, BackupSummary, create_backup, create_backup_with_store};
pub use self::prune::{prune_backups, prune_backups_for};
pub use self::repository::Repository;
pub(crate) use self::restore::write_initial_directory;
pub use self::restore::{restore_backup, restore_backup_as_group, restore_backup_with_archive};
pub(crate) use self::retirement::find_retirement_marker;
pub use self::source_directories::{Survivor, Survivors};
pub use self::verify::BackupVerification;
pub use crate::objects::ObjectError;
use crate::{ConfigError, CreateError};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// Why a backup or a restore failed. A failed backup leaves the earlier ones intact, and a failed
/// restore creates nothing.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "the error messages describe the variants and their fields")]
pub enum BackupError {
    #[error("invalid backup location: {0}")]
    InvalidLocation(String),
    #[error(transparent)]
    Object(#[from] ObjectError),
    #[error("storage error in {}: {cause}", data_directory.display())]
    Storage { data_directory: PathBuf, cause: StorageError },
    #[error(transparent)]
    Checkpoint(CheckpointError),
    #[error("segment {number:012x} of the history is missing or damaged")]
    DamagedSegment { number: u64 },
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Create(#[from] CreateError),
    #[error("cannot use the data directory {}: a majority has outvoted its state", data_directory.display())]
    Diverged { data_directory: PathBuf },
    #[error(
        "cannot back up {}: too few replicas have confirmed its checkpoint, so its state may have diverged; try again \
         when its peers are current, back up another replica, or pass --allow-unconfirmed-checkpoint",
        data_directory.display()
    )]
    UnconfirmedCheckpoint { data_directory: PathBuf },
    #[error(
        "too few replicas have confirmed the checkpoints in these directories, so their state may have diverged; add \
         further data directories, or pass --allow-unconfirmed-checkpoint"
    )]
    NoConfirmedCheckpoint,
    #[error("{} holds no backup", .0.display())]
    NoBackup(PathBuf),
    #[error("{} is neither empty nor a backup directory", .0.display())]
    ForeignDirectory(PathBuf),
    #[error("another process is changing the backup directory {}", .0.display())]
    Locked(PathBuf),
    #[error("backup catalog {} is invalid: {reason}", path.display())]
    InvalidCatalog { path: PathBuf, reason: String },
    #[error("backup catalog {} differs from the version that this process read; try again", .0.display())]
    CatalogConflict(PathBuf),
    #[error(
        "{file_count} missing or damaged files, such as {}, have no copy in this replica; repair from \
         another replica, or prune the backups that need them",
        path.display()
    )]
    RepairIncomplete { file_count: usize, path: PathBuf },
    #[error(
        "nothing was pruned, because a backup to keep is damaged: {0}; run `backup create --repair`"
    )]
    PruneRefused(Box<Self>),
    #[error("{} belongs to cluster {stored}, expected cluster {expected}", path.display())]
    WrongCluster { path: PathBuf, stored: ClusterId, expected: ClusterId },
    #[error("cannot back up {}: {reason}; try again, or use another replica", data_directory.display())]
    SourceUnavailable { data_directory: PathBuf, reason: String },
    #[error(
        "the backup is stored, but lacks the log up to op {last_op}, which awaits an import and which replica \
         {replica} may have; run `import-log` and repeat the backup, or add a backup of that replica if its log \
         has no gap"
    )]
    RequiredLogMissing { replica: ReplicaId, last_op: OpNumber },
    #[error(
        "the backup is stored, but segment {number:012x} of the history is missing or damaged in this replica, so \
         a restore may need --allow-history-loss; add a backup of another replica, or delete that history"
    )]
    SegmentOmitted { number: u64 },
    #[error(
        "the log in the backup awaits an import, and is damaged at or before op {last_op}; run `backup create \
         --repair`, or pass --allow-history-loss to restore without the damaged pieces"
    )]
    RequiredLogDamaged { last_op: OpNumber },
    #[error(
        "op {op} awaits an import, and the new cluster would lack it, because the log in {} has no intact copy \
         of it that is known to be committed; add further data directories, or pass --allow-history-loss",
        data_directory.display()
    )]
    RequiredOpOmitted { data_directory: PathBuf, op: OpNumber },
    #[error(
        "the new cluster would lack the log up to op {last_op}, which awaits an import and which replica {replica} \
         may have; add its data directory, or pass --allow-history-loss"
    )]
    RequiredLogUnknown { replica: ReplicaId, last_op: OpNumber },
    #[error(
        "ops {first_op}-{last_op} await an import and would be omitted, because a lagging replica had not recorded \
         them as committed and no other log confirms them; add a replica whose log has them, or pass --skip-ops \
         {first_op}-{last_op}"
    )]
    UnconfirmedOpsOmitted { first_op: OpNumber, last_op: OpNumber },
    #[error(
        "op {op} in {} differs from that op in the backups, as after a rollback of all disks, so the backups lack \
         the cluster's latest requests; keep them, and back up to a new location",
        data_directory.display()
    )]
    ConflictingHistory { data_directory: PathBuf, op: OpNumber },
    #[error(
        "{} has the backups of generation {stored_generation}, and this replica is in generation {source_generation}; \
         a failover forks the log, so keep them, and back up each site to a location of its own",
        path.display()
    )]
    WrongGeneration { path: PathBuf, stored_generation: u32, source_generation: u32 },
    #[error(
        "{} is of the site that a failover has replaced, and another directory is of the new site; pass only the \
         directories of one site",
        .0.display()
    )]
    ReplacedSite(PathBuf),
    #[error("op {0} does not continue the log before it")]
    BrokenChain(OpNumber),
    #[error(
        "op {op} is not in the backup, which can restore {}",
        RestoreRange::format_list(ranges)
    )]
    OpNotCovered { op: OpNumber, ranges: Vec<RestoreRange> },
    #[error(
        "op {op} does not exist in the backup's cluster, which continues at op {next_op} after op {restored_op}; \
         choose an op that is at most {restored_op} or at least {next_op}"
    )]
    OpSkipped { op: OpNumber, restored_op: OpNumber, next_op: OpNumber },
    #[error(
        "cannot mark {} as retired, so nothing was created: {cause}; make it writable, or pass \
         --allow-unmarked-directories and never start a replica on it again",
        data_directory.display()
    )]
    RetirementFailed { data_directory: PathBuf, cause: std::io::Error },
    #[error("{} and {} both hold the same replica", .0.display(), .1.display())]
    DuplicateReplica(PathBuf, PathBuf),
    #[error("no data directory has an intact checkpoint; restore a backup")]
    NoUsableSurvivor,
    #[error(
        "cannot read the embedded store in {}, and no other checkpoint is intact: {cause}",
        data_directory.display()
    )]
    UnreadableStore { data_directory: PathBuf, cause: CheckpointError },
}

impl From<CheckpointError> for BackupError {
    fn from(error: CheckpointError) -> Self {
        match error {
            CheckpointError::Unavailable(id) if let Some(id) = SegmentId::from_chunk_id(id) => {
                Self::DamagedSegment { number: id.number }
            }
            _ => Self::Checkpoint(error),
        }
    }
}

/// Logs how much a long copy has done. It holds the copied bytes and the time of the last message.
struct Progress(Mutex<(u64, Instant)>);

impl Progress {
    fn new() -> Self {
        Self(Mutex::new((0, Instant::now())))
    }

    fn record_bytes(&self, size_bytes: u64) {
        let (copied_bytes, log_time) = &mut *self.0.lock().expect("no holder panics");
        *copied_bytes += size_bytes;
        if log_time.elapsed() >= PROGRESS_INTERVAL {
            *log_time = Instant::now();
            tracing::info!("copied {} MiB so far", *copied_bytes >> 20);
        }
    }

    fn get_copied_bytes(&self) -> u64 {
        self.0.lock().expect("no holder panics").0
    }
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
