//! The errors of this crate. Damage that peers can repair is a result, not an error.

use std::io;
use std::ops::RangeInclusive;
use std::path::PathBuf;

use vsrlog_checkpoint::checkpoint::CheckpointError;
use vsrlog_executor::state_machine::UnsupportedVersion;
use vsrlog_format::types::{ClusterId, OpNumber, ReplicaId, StateMachineName};

use crate::segment::{Position, format_segment_name};

/// A storage failure. The replica must stop unless [`StorageError::is_retryable`] returns true.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum StorageError {
    #[error("cannot {operation} {name}: {cause}")]
    Io { operation: &'static str, name: String, cause: io::Error },
    #[error("no disk space to {operation} {name}: {cause}")]
    NoSpace { operation: &'static str, name: String, cause: io::Error },
    #[error(
        "cannot read block {block} of {name}, which may hold the only copy of acknowledged data; nothing was \
         discarded, so start the replica again once the device is readable. If the error is permanent and \
         the other replicas are intact, move the data directory away to recover it from them. Otherwise \
         `start --discard-unreadable-tail` discards a write to the log that a power loss has left unreadable"
    )]
    UnreadableBlock { name: String, block: u64 },
    #[error(
        "no copy of the superblock has a valid checksum; nothing was discarded, so start the replica again \
         once the device reads correctly. If the error is permanent and the other replicas are intact, \
         move the data directory away to recover it from them"
    )]
    InvalidSuperblock,
    #[error("data directory {} is in use by another process", .0.display())]
    DirectoryLocked(PathBuf),
    #[error("the data directory already holds a replica (found file {0})")]
    AlreadyFormatted(String),
    #[error("the data directory holds no replica: it has no superblock and no log")]
    NotFormatted,
    #[error("the superblock is older than the log")]
    StaleSuperblock,
    #[error(
        "the superblock and the log have valid checksums, but contradict each other: the checkpoint is at \
         op {checkpoint_op}, ops up to {trimmed_op} are trimmed, and the log ends at op {head_op}; erase \
         the replica to recover it from the others"
    )]
    Inconsistent { checkpoint_op: OpNumber, trimmed_op: OpNumber, head_op: OpNumber },
    #[error("the data directory belongs to cluster {stored}, not to cluster {expected}")]
    WrongCluster { stored: ClusterId, expected: ClusterId },
    #[error("the data directory belongs to replica {stored}, not to replica {expected}")]
    WrongReplica { stored: ReplicaId, expected: ReplicaId },
    #[error("the data directory belongs to {stored}, and this program has {expected}")]
    WrongStateMachine { stored: StateMachineName, expected: StateMachineName },
    #[error("the data directory holds another program's data, which {expected} cannot read")]
    UnrecognizedData { expected: StateMachineName },
    #[error(
        "the data directory is of release 0.1.0, which stored no name, and {expected} cannot tell whether the requests in it are its own; nothing was changed, so if they are, start once with --adopt-directory or ReplicaOptions::adopt_directory"
    )]
    UnknownOwner { expected: StateMachineName },
    #[error(
        "the migration of the records of release 0.1.0 needs {required_bytes} free bytes, and the disk has {available_bytes}; nothing was changed, so add space, or trim records with that release"
    )]
    NoMigrationSpace { required_bytes: u64, available_bytes: u64 },
    #[error("the replica is a member in zone {stored}, but zone {expected} is configured")]
    WrongZone { stored: u8, expected: u8 },
    #[error(transparent)]
    StateMachineTooOld(UnsupportedVersion),
    #[error(
        "the cluster stores a rollback tolerance of {stored}, and this release provides at most {supported}; the \
         directory is unchanged. To accept {supported}, set storage.accepts_lower_rollback_tolerance = true"
    )]
    RollbackToleranceTooHigh { stored: u8, supported: u8 },
    #[error("the data directory has format version {stored}; this binary supports {supported}")]
    UnsupportedVersion { stored: u32, supported: u32 },
    #[error("the superblock's {0} requires a newer binary")]
    UnsupportedFeature(&'static str),
    #[error("invalid storage option: {0}")]
    InvalidOption(String),
    #[error(
        "an append at op {first_op} does not follow an entry of the log, whose head is {head_op}"
    )]
    InvalidAppend { first_op: OpNumber, head_op: OpNumber },
    #[error("a checkpoint at op {op} is not an entry of the log from op {base_op} to op {head_op}")]
    InvalidCheckpoint { op: OpNumber, base_op: OpNumber, head_op: OpNumber },
    #[error("a reset to op {op} precedes op {base_op}, which is the last checkpoint or reset")]
    InvalidReset { op: OpNumber, base_op: OpNumber },
    #[error("the log has {run_count} uncommitted views; the superblock holds {max_run_count}")]
    HistoryTooLong { run_count: usize, max_run_count: usize },
    #[error("ops {} to {} of the log are damaged", .0.start(), .0.end())]
    DamagedEntries(RangeInclusive<OpNumber>),
    #[error("the original ops of a restored log are unknown, because its checkpoint is unreadable")]
    UnknownOriginalOps,
    #[error(
        "the data directory {} lacks writes that are in its node's file {journal}, which is not two directories above it; \
         move it back into the directory of its node",
        path.display()
    )]
    MissingJournal { path: PathBuf, journal: String },
    #[error("the log accepts no writes after a failed write or sync")]
    WriterFailed,
}

impl From<StorageError> for CheckpointError {
    fn from(error: StorageError) -> Self {
        if error.is_retryable() { Self::DiskFull } else { Self::from_cause(error) }
    }
}

impl StorageError {
    /// Returns whether the disk is full. Nothing was damaged, and the call may be repeated.
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::NoSpace { .. })
    }

    pub(crate) fn from_unreadable_position(position: Position) -> Self {
        Self::UnreadableBlock {
            name: format_segment_name(position.segment),
            block: position.block.into(),
        }
    }

    /// Returns a function that attaches `operation` and the file `name` to an I/O error.
    pub(crate) fn from_io(operation: &'static str, name: &str) -> impl FnOnce(io::Error) -> Self {
        move |cause| match is_disk_full(&cause) {
            true => Self::NoSpace { operation, name: name.to_owned(), cause },
            false => Self::Io { operation, name: name.to_owned(), cause },
        }
    }
}

pub(crate) fn is_disk_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Discards the error of a full disk, for work that is optional or is repeated later.
pub(crate) fn ignore_full_disk(result: Result<(), StorageError>) -> Result<(), StorageError> {
    result.or_else(|error| if error.is_retryable() { Ok(()) } else { Err(error) })
}
