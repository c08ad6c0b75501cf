//! Deletes old backups.

use std::collections::{BTreeSet, HashSet};
use std::num::NonZeroUsize;
use std::path::Path;

use vsrlog_core::checkpoint::CheckpointError;

use super::chunk_objects::CHUNK_PREFIX;
use super::parallel::run_in_parallel;
use super::{BackupError, Repository};
use crate::log_reader::list_chunks;

/// Keeps the last `checkpoint_count` checkpoints of the repository at `location` and the log after
/// them, and deletes all other data. Returns what remains.
pub fn prune_backups(
    location: impl AsRef<Path>,
    checkpoint_count: NonZeroUsize,
) -> Result<Repository, BackupError> {
    let Repository { storage, catalog, .. } = Repository::open(location)?;
    let mut repository = Repository::open_locked(storage, catalog.cluster_id)?;
    repository.catalog.keep_checkpoints(checkpoint_count.get());
    let Repository { storage, catalog, chunks, .. } = &repository;
    let mut retained: BTreeSet<_> = catalog.log_pieces.iter().map(|piece| piece.id).collect();
    for checkpoint in &catalog.checkpoints {
        retained.extend(list_chunks(&**chunks, checkpoint)?);
    }
    // If an object of the remaining backups is missing, the older ones may be the only usable ones.
    run_in_parallel(retained.iter().map(Ok), |&id| {
        chunks.has_object(id)?.then_some(()).ok_or(CheckpointError::Unavailable(id).into())
    })?;
    repository.save_catalog()?;
    let retained: HashSet<_> = retained.into_iter().map(|id| chunks.get_name(id)).collect();
    run_in_parallel(storage.list_children(CHUNK_PREFIX)?.into_iter().map(Ok), |prefix| {
        let mut names = storage.list_children(&prefix)?;
        names.retain(|name| !retained.contains(name));
        if !names.is_empty() {
            repository.confirm_lock()?;
        }
        Ok(storage.delete_objects(&names)?)
    })?;
    Ok(Repository { lock: None, ..repository })
}
