//! Deletes old backups.

use std::collections::{BTreeSet, HashSet};
use std::num::NonZeroUsize;
use std::path::Path;

use vsrlog_core::checkpoint::{CheckpointError, ChunkId};

use super::contents::CHUNK_PREFIX;
use super::parallel::run_in_parallel;
use super::sources::{find_segment_numbers, iter_segments_after};
use super::{BackupError, Repository};

/// Keeps the last `checkpoint_count` checkpoints of the repository at `location`, their history and the
/// log after them, and deletes all other data. Returns what remains.
pub fn prune_backups(
    location: impl AsRef<Path>,
    checkpoint_count: NonZeroUsize,
) -> Result<Repository, BackupError> {
    let Repository { storage, catalog, .. } = Repository::open(location)?;
    let mut repository = Repository::open_locked(storage, catalog.cluster_id)?;
    let oldest = repository.catalog.checkpoints.first().copied().unwrap_or_default();
    repository.catalog.keep_checkpoints(checkpoint_count.get());
    let Repository { storage, catalog, contents, .. } = &repository;

    // If an object of the remaining backups is missing, the older ones may be the only usable ones. That
    // does not apply to the segments that they all have.
    let check_object = |id: ChunkId| {
        contents.has_object(id)?.then_some(()).ok_or(CheckpointError::Unavailable(id).into())
    };
    let mut checked_segment = repository.find_last_segment(&oldest)?;
    let mut retained: BTreeSet<_> = catalog.log_pieces.iter().map(|piece| piece.id).collect();
    let mut first_segment_number = u64::MAX;
    for descriptor in &catalog.checkpoints {
        let checkpoint = repository.open_checkpoint(descriptor)?;
        retained.extend(checkpoint.get_manifest().iter_chunks());
        let history = checkpoint.get_history();
        run_in_parallel(iter_segments_after(&history, checked_segment)?, check_object)?;
        checked_segment = history.get_last_segment();
        first_segment_number = first_segment_number.min(find_segment_numbers(&history)?.start);
    }
    run_in_parallel(retained.iter().copied().map(Ok::<_, BackupError>), check_object)?;
    repository.save_catalog()?;

    let retained: HashSet<_> = retained.into_iter().map(|id| contents.get_name(id)).collect();
    let prefixes = storage.list_children(CHUNK_PREFIX)?;
    run_in_parallel(prefixes.into_iter().map(Ok::<_, BackupError>), |prefix| {
        let mut names = storage.list_children(&prefix)?;
        names.retain(|name| !retained.contains(name));
        if !names.is_empty() {
            repository.confirm_lock()?;
        }
        Ok(storage.delete_objects(&names)?)
    })?;
    contents.segments.delete_before(first_segment_number, &|| repository.confirm_lock())?;
    Ok(Repository { lock: None, ..repository })
}
