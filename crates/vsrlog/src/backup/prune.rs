//! Deletes old backups.

use std::collections::{BTreeSet, HashSet};
use std::num::NonZeroUsize;
use std::path::Path;

use vsrlog_checkpoint::checkpoint::{CheckpointError, ChunkId};
use vsrlog_executor::state_machine::StateMachine;

use super::catalog::LogRange;
use super::contents::{CHUNK_PREFIX, parse_generation};
use super::copy::encode_entry;
use super::parallel::run_in_parallel;
use super::verify::ContentCheck;
use super::{BackupError, Repository};
use crate::objects::Location;

/// Keeps the last `checkpoint_count` checkpoints of the repository at `location`, their history and the
/// log after them, and deletes all other data. Returns what remains.
///
/// It first reads all that it keeps. If any of that is damaged, it fails and deletes nothing, because the
/// older backups may be the only usable ones.
///
/// It keeps the earlier log of a state machine that writes its own chunks, because that may require it. Use
/// [`prune_backups_for`] for those.
pub fn prune_backups(
    location: impl AsRef<Path>,
    checkpoint_count: NonZeroUsize,
) -> Result<Repository, BackupError> {
    prune_repository(Repository::open_locked(location.as_ref())?, checkpoint_count)
}

/// Like [`prune_backups`], but keeps the earlier log only while `S` [requires](StateMachine::read_last_required_op) it.
pub fn prune_backups_for<S: StateMachine>(
    location: impl AsRef<Path>,
    checkpoint_count: NonZeroUsize,
) -> Result<Repository, BackupError> {
    let repository = Repository::open_locked(location.as_ref())?.with_state_machine::<S>();
    prune_repository(repository, checkpoint_count)
}

fn prune_repository(
    mut repository: Repository,
    checkpoint_count: NonZeroUsize,
) -> Result<Repository, BackupError> {
    let stored = repository.reopen_for_reading()?;
    let has_required_log = repository.keep_checkpoints(checkpoint_count.get())?;
    let ContentCheck { ids: mut retained, damaged, first_segment_number, .. } =
        repository.check_contents(&BTreeSet::new())?;
    if let Some(&id) = damaged.first() {
        return Err(BackupError::PruneRefused(Box::new(CheckpointError::Unavailable(id).into())));
    }
    repository.catalog.missing_segments.clear();
    let log_range =
        match if has_required_log { Ok(None) } else { trim_first_log_range(&repository) } {
            // The store may be full until the older backups are deleted.
            Err(BackupError::Object(error)) => {
                tracing::info!("{error}; repeating that after the deletion of the older backups");
                delete_other_contents(&mut repository, &stored, &retained, first_segment_number)?;
                trim_first_log_range(&repository)?
            }
            result => result?,
        };
    if let Some(log_range) = log_range {
        retained.remove(&repository.catalog.log_ranges[0].id);
        retained.insert(log_range.id);
        repository.catalog.log_ranges[0] = log_range;
    }
    delete_other_contents(&mut repository, &stored, &retained, first_segment_number)?;
    Ok(Repository { lock: None, ..repository })
}

/// Saves the catalog, and then deletes the chunks that are not `retained` and the segments before
/// `first_segment_number`. `stored` has the catalog from before the prune.
fn delete_other_contents(
    repository: &mut Repository,
    stored: &Repository,
    retained: &BTreeSet<ChunkId>,
    first_segment_number: u64,
) -> Result<(), BackupError> {
    let generation = repository.contents.lock_generations().start_generation(retained);
    let names: HashSet<_> = retained.iter().map(|&id| repository.contents.get_name(id)).collect();
    match repository.save_catalog() {
        // The chunks of a failed backup may have filled the volume. Only a directory has no delayed deletions, which
        // could remove a chunk that a later backup writes in the same generation.
        Err(BackupError::Object(error))
            if matches!(repository.storage.get_location(), Location::Directory(_)) =>
        {
            tracing::info!("{error}; repeating that after the deletion of the unused chunks");
            let ids = stored.check_contents(retained)?.ids;
            let stored_names = ids.into_iter().map(|id| stored.contents.get_name(id));
            delete_other_chunks(
                repository,
                &stored_names.chain(names.iter().cloned()).collect(),
                generation,
            )?;
            repository.save_catalog()?;
        }
        result => result?,
    }
    delete_other_chunks(repository, &names, generation)?;
    repository.contents.segments.delete_before(first_segment_number, &|| repository.confirm_lock())
}

/// Deletes the staged files, and the chunks from before `generation` whose names are not `retained`.
fn delete_other_chunks(
    repository: &Repository,
    retained: &HashSet<String>,
    generation: u64,
) -> Result<(), BackupError> {
    let storage = &repository.storage;
    let prefixes = storage.list_children(CHUNK_PREFIX)?;
    run_in_parallel(prefixes.into_iter().map(Ok::<_, BackupError>), |prefix| {
        storage.delete_staged_files(&prefix, |_| true)?;
        let mut names = storage.list_children(&prefix)?;
        names.retain(|name| !retained.contains(name) && parse_generation(name) < generation);
        storage.delete_objects(&names, &|| repository.confirm_lock())?;
        Ok(storage.sync_deletions(&prefix)?)
    })?;
    Ok(storage.sync_deletions(CHUNK_PREFIX)?)
}

/// If the first log range has entries up to the first checkpoint, which may hold deleted history,
/// writes and returns a replacement without them.
fn trim_first_log_range(repository: &Repository) -> Result<Option<LogRange>, BackupError> {
    let Repository { catalog, contents, .. } = repository;
    let first_op = catalog.checkpoints[0].head.op + 1;
    let Some(log_range) =
        catalog.log_ranges.first().filter(|log_range| log_range.first_op < first_op)
    else {
        return Ok(None);
    };
    let entries = repository.read_entries(log_range, first_op..=log_range.head.op)?;
    let mut bytes = Vec::new();
    for entry in entries.ok_or(BackupError::BrokenChain(first_op))?.iter() {
        encode_entry(entry, &mut bytes);
    }
    let id = ChunkId::compute(&bytes);
    contents.write_content(id, bytes.into())?;
    contents.read_content(id)?.ok_or(CheckpointError::Unavailable(id))?;
    Ok(Some(LogRange { first_op, head: log_range.head, id }))
}
