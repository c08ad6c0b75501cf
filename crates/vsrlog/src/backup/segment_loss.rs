//! Selects the checkpoint of a restore that must omit segments of the history.
//!
//! A replay recomputes the segments after its checkpoint, so an earlier checkpoint may lose fewer.

use std::cmp::Reverse;
use std::sync::{Arc, Mutex};

use vsrlog_checkpoint::checkpoint::{CheckpointDescriptor, CheckpointError, ChunkStore};

use super::BackupError;
use super::parallel::run_in_parallel;
use super::sources::open_checkpoint;

/// Calls `action` with those of the ascending `checkpoints` that have fewer damaged segments than the last intact one,
/// fewest first, until it does not fail for damage. Returns `None` if no call succeeds.
pub(super) fn use_earlier_checkpoint<T>(
    chunks: &Arc<dyn ChunkStore>,
    checkpoints: &[CheckpointDescriptor],
    mut action: impl FnMut(CheckpointDescriptor) -> Result<T, BackupError>,
) -> Result<Option<T>, BackupError> {
    let [earlier @ .., last] = checkpoints else { return Ok(None) };
    if earlier.is_empty() {
        return Ok(None);
    }
    let Some(damaged_numbers) = ignore_damage(list_damaged_segments(chunks, last))? else {
        return use_earlier_checkpoint(chunks, earlier, action);
    };
    let mut candidates = Vec::new();
    for descriptor in earlier {
        let result = open_checkpoint(Arc::clone(chunks), descriptor).map_err(BackupError::from);
        let Some(checkpoint) = ignore_damage(result)? else { continue };
        let end_number = checkpoint.get_history().get_last_segment().map_or(0, |id| id.number + 1);
        let lost_count = damaged_numbers.iter().filter(|&&number| number < end_number).count();
        if lost_count < damaged_numbers.len() {
            candidates.push((lost_count, *descriptor));
        }
    }
    candidates.sort_by_key(|(lost_count, descriptor)| (*lost_count, Reverse(descriptor.head.op)));
    for (lost_count, descriptor) in candidates {
        if lost_count > 0 {
            tracing::warn!(
                "trying an earlier checkpoint, whose log recomputes {} damaged segments; if the new cluster then \
                 waits for a lost segment, repeat this command with --omit-recomputable-segments",
                damaged_numbers.len() - lost_count
            );
        }
        if let Some(value) = ignore_damage(action(descriptor))? {
            return Ok(Some(value));
        }
    }
    Ok(None)
}

/// Reads the whole history of `descriptor`, and returns the numbers of the segments without an intact copy.
fn list_damaged_segments(
    chunks: &Arc<dyn ChunkStore>,
    descriptor: &CheckpointDescriptor,
) -> Result<Vec<u64>, BackupError> {
    let history = open_checkpoint(Arc::clone(chunks), descriptor)?.get_history();
    let numbers = Mutex::new(Vec::new());
    run_in_parallel(history.iter_segments(0), |id| {
        if ignore_damage(chunks.read_chunk(id.to_chunk_id()).map_err(BackupError::from))?.is_none()
        {
            numbers.lock().expect("no holder panics").push(id.number);
        }
        Ok(())
    })?;
    Ok(numbers.into_inner().expect("no holder panics"))
}

fn ignore_damage<T>(result: Result<T, BackupError>) -> Result<Option<T>, BackupError> {
    match result {
        Err(
            BackupError::DamagedSegment { .. }
            | BackupError::Checkpoint(CheckpointError::Unavailable(_)),
        ) => Ok(None),
        result => result.map(Some),
    }
}
