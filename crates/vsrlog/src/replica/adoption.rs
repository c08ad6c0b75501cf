//! Decides whether a state machine may take over a data directory that has no name.
//!
//! Release 0.1.0 stored no name, so the content has to tell.

use std::sync::Arc;

use vsrlog_core::checkpoint::{Checkpoint, CheckpointError};
use vsrlog_core::entry::EntryKind;
use vsrlog_core::state_machine::{StateMachine, StoredData};
use vsrlog_core::types::StateMachineName;
use vsrlog_storage::{DirectoryMetadata, Disk, LogIterator, StorageError};

const MAX_SAMPLED_REQUEST_COUNT: usize = 1000;
/// Clients could send anything, so one request in this many suffices.
const MAX_REQUESTS_PER_RECOGNIZED: usize = 3;

/// Fails if `disk` has no name, and content that `state_machine` does not recognize. It never writes.
pub(super) fn check_unnamed_directory<S: StateMachine>(
    disk: Arc<dyn Disk>,
    name: StateMachineName,
    state_machine: &mut S,
) -> Result<(), StorageError> {
    let metadata = DirectoryMetadata::read_from(Arc::clone(&disk))?;
    if !metadata.state_machine.is_empty() {
        return Ok(());
    }
    let is_recognized = match judge_checkpoint(&metadata, state_machine) {
        Some(is_recognized) => is_recognized,
        None => judge_requests(disk, state_machine)?,
    };
    is_recognized.then_some(()).ok_or(StorageError::UnrecognizedData { expected: name })
}

/// Returns `None` if there is no checkpoint of a state machine, or if it is damaged.
fn judge_checkpoint(
    metadata: &DirectoryMetadata,
    state_machine: &mut impl StateMachine,
) -> Option<bool> {
    let manifest = metadata.checkpoint.find_manifest()?;
    let checkpoint = Checkpoint::open(Arc::clone(&metadata.chunks), manifest).ok()?;
    if !checkpoint.has_state() {
        return None;
    }
    match state_machine.check_data(StoredData::Checkpoint(&checkpoint)) {
        Ok(()) => Some(true),
        Err(CheckpointError::Fatal(_)) => Some(false),
        Err(_) => None,
    }
}

fn judge_requests(
    disk: Arc<dyn Disk>,
    state_machine: &mut impl StateMachine,
) -> Result<bool, StorageError> {
    let log = match LogIterator::open(disk) {
        Err(StorageError::NotFormatted) => return Ok(true),
        result => result?,
    };
    // Damage is for the replica to repair.
    let requests = (log.flatten()).filter(|entry| {
        entry.get_header().kind == EntryKind::Request && !entry.get_body().is_empty()
    });
    let (mut request_count, mut recognized_count) = (0, 0);
    for request in requests.take(MAX_SAMPLED_REQUEST_COUNT) {
        request_count += 1;
        let result = state_machine.check_data(StoredData::Request(request.get_body()));
        recognized_count += usize::from(result.is_ok());
    }
    Ok(request_count <= recognized_count * MAX_REQUESTS_PER_RECOGNIZED)
}
