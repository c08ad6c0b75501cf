//! Decides whether a state machine may take over a data directory that has no name.
//!
//! Release 0.1.0 stored no name, so the content has to tell.

use std::sync::Arc;

use vsrlog_checkpoint::checkpoint::{Checkpoint, CheckpointError};
use vsrlog_executor::state_machine::{StateMachine, StoredData};
use vsrlog_format::entry::EntryKind;
use vsrlog_format::types::StateMachineName;
use vsrlog_storage::{DirectoryMetadata, Disk, LogIterator, StorageError};

use crate::plain_log::{PlainLog, compute_migration_space};

const MAX_SAMPLED_REQUEST_COUNT: usize = 1000;
/// Clients could send anything, so one request in this many suffices.
const MAX_REQUESTS_PER_RECOGNIZED: usize = 3;
/// Stands for another program's request. A state machine that accepts it cannot recognize its own.
const FOREIGN_REQUEST: &[u8] =
    b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff is no program's request \xff";

/// Whose data a directory holds.
enum Owner {
    ThisProgram,
    OtherProgram,
    Unknown,
}

/// Fails if `disk` has no name, and content that `state_machine` does not recognize. If it cannot tell, the operator
/// must confirm that with `adopt_directory`. It never writes.
pub(super) fn check_unnamed_directory<S: StateMachine>(
    disk: Arc<dyn Disk>,
    name: StateMachineName,
    state_machine: &mut S,
    adopt_directory: bool,
) -> Result<(), StorageError> {
    let metadata = DirectoryMetadata::read_from(Arc::clone(&disk))?;
    if !metadata.state_machine.is_empty() {
        return Ok(());
    }
    let owner = match evaluate_checkpoint(&metadata, state_machine) {
        Some(owner) => owner,
        None => evaluate_requests(Arc::clone(&disk), state_machine)?,
    };
    match owner {
        Owner::OtherProgram => Err(StorageError::UnrecognizedData { expected: name }),
        Owner::Unknown if !adopt_directory => Err(StorageError::UnknownOwner { expected: name }),
        Owner::Unknown | Owner::ThisProgram => check_migration_space(&*disk, &metadata),
    }
}

/// Fails if the next checkpoints have no space to move the blocks of a plain log. No trim could help then, because
/// it takes effect only in a later checkpoint.
fn check_migration_space(
    disk: &dyn Disk,
    metadata: &DirectoryMetadata,
) -> Result<(), StorageError> {
    let required_bytes = open_checkpoint(metadata)
        .filter(|checkpoint| {
            PlainLog::default().check_data(StoredData::Checkpoint(checkpoint)).is_ok()
        })
        .map_or(0, |checkpoint| compute_migration_space(&checkpoint));
    let space = disk.measure_space().map_err(|cause| StorageError::Io {
        operation: "measure",
        name: "the data directory".to_owned(),
        cause,
    })?;
    if space.available_bytes < required_bytes {
        return Err(StorageError::NoMigrationSpace {
            required_bytes,
            available_bytes: space.available_bytes,
        });
    }
    Ok(())
}

/// Returns `None` if there is no checkpoint of a state machine, or if its manifest is damaged.
fn open_checkpoint(metadata: &DirectoryMetadata) -> Option<Checkpoint> {
    let manifest = metadata.checkpoint.find_manifest()?;
    Checkpoint::open(Arc::clone(&metadata.chunks), manifest).ok().filter(Checkpoint::has_state)
}

/// Returns `None` if there is no checkpoint of a state machine, or if it is damaged.
fn evaluate_checkpoint(
    metadata: &DirectoryMetadata,
    state_machine: &mut impl StateMachine,
) -> Option<Owner> {
    let checkpoint = open_checkpoint(metadata)?;
    match state_machine.check_data(StoredData::Checkpoint(&checkpoint)) {
        Ok(()) => Some(Owner::ThisProgram),
        Err(CheckpointError::Fatal(_)) => Some(Owner::OtherProgram),
        Err(_) => None,
    }
}

fn evaluate_requests<S: StateMachine>(
    disk: Arc<dyn Disk>,
    state_machine: &mut S,
) -> Result<Owner, StorageError> {
    let log = match LogIterator::open(disk) {
        Err(StorageError::NotFormatted) => return Ok(Owner::ThisProgram),
        result => result?,
    };
    // Damage is for the replica to repair.
    let requests = (log.flatten()).filter(|entry| {
        entry.get_header().kind == EntryKind::Request && !entry.get_body().is_empty()
    });
    let (mut request_count, mut recognized_count) = (0, 0);
    for request in requests.take(MAX_SAMPLED_REQUEST_COUNT) {
        request_count += 1;
        let get_data = || StoredData::Request(request.get_body());
        // A state machine without a validator accepts any request.
        let is_foreign =
            !S::supports_first_format() && PlainLog::default().check_data(get_data()).is_ok();
        recognized_count +=
            usize::from(!is_foreign && state_machine.check_data(get_data()).is_ok());
    }
    Ok(if request_count > recognized_count * MAX_REQUESTS_PER_RECOGNIZED {
        Owner::OtherProgram
    } else if request_count > 0
        && state_machine.check_data(StoredData::Request(FOREIGN_REQUEST)).is_ok()
    {
        Owner::Unknown
    } else {
        Owner::ThisProgram
    })
}
