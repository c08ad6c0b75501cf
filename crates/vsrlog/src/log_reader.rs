//! Reads and verifies the log and the checkpoint of a stopped replica.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use vsrlog_checkpoint::checkpoint::{
    Checkpoint, CheckpointDescriptor, CheckpointError, ChunkId, ChunkStore, Manifest,
};
use vsrlog_checkpoint::history_store::{HistoryVerification, SegmentId, TieredStore};
use vsrlog_executor::executor::load_op_gaps;
use vsrlog_format::entry::{Entry, EntryRange, LogHead};
use vsrlog_format::op_gaps::OpGaps;
use vsrlog_format::types::{OpNumber, StateMachineName, View};
use vsrlog_storage::{DirectoryMetadata, FileDisk, LogIterator, ReplicaIdentity, StorageError};

use crate::store::{OfflineChunks, add_embedded_store, catch_store_panic};

/// Opens the log in `data_directory` without changing it. Fails while a replica runs there.
pub fn read_log(data_directory: impl AsRef<Path>) -> Result<LogReader, StorageError> {
    let disk = Arc::new(FileDisk::open_read_only(data_directory)?);
    let entries = LogIterator::open(disk.clone())?;
    let metadata = DirectoryMetadata::read_from(disk)?;
    // `verify_data` must be able to report a damaged checkpoint.
    let op_gaps = load_op_gaps(metadata.chunks.clone(), &metadata.checkpoint).ok();
    Ok(LogReader { entries, metadata, op_gaps })
}

/// Returns the name to which `data_directory` is bound, or the empty one. Its replica may be running.
pub fn read_state_machine_name(
    data_directory: impl AsRef<Path>,
) -> Result<StateMachineName, StorageError> {
    let disk = Arc::new(FileDisk::open_unlocked(data_directory)?);
    Ok(DirectoryMetadata::read_from(disk)?.state_machine)
}

/// The verified entries of a log, in op order, from the first one that is not trimmed. They are
/// read from disk as they are needed.
///
/// Only entries of kind [`Request`](crate::EntryKind::Request) reach the state machine. No replica
/// can start on the directory while the reader exists.
///
/// All ops are those that clients know. If the iteration fails with [`StorageError::UnknownOriginalOps`], the ops that
/// a restore has kept are higher than those.
pub struct LogReader {
    pub(crate) entries: LogIterator,
    /// `None` if the checkpoint that lists them is unreadable.
    op_gaps: Option<OpGaps>,
    pub(crate) metadata: DirectoryMetadata,
}

/// What [`LogReader::verify_data`] found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct Verification {
    /// The number of intact entries.
    pub entry_count: u64,
    /// The number of intact chunks of the checkpoint.
    pub chunk_count: u64,
    /// The number of its other chunks, which are in an [embedded store](crate::store) and were not read.
    pub external_chunk_count: u64,
    /// Why that store could not be opened. Its chunks then count as damaged.
    pub store_error: Option<String>,
    /// The ops that cannot be read, numbered like [`LogReader::get_trimmed_op`]. Those up to that op are in a
    /// preserved log.
    pub damaged_ops: Vec<RangeInclusive<OpNumber>>,
    /// The chunks that cannot be read. A damaged chunk of the manifest hides all others.
    pub damaged_chunks: Vec<ChunkId>,
    /// The state of the segments of the history.
    pub history: HistoryVerification,
    /// The last entry up to which the state can be rebuilt from this directory alone, if there is one.
    pub restorable_head: Option<LogHead>,
    /// Whether the replica has lost synced data, or is a replacement that has not caught up.
    pub is_empty: bool,
    /// Whether the last write is incomplete, which is normal after a crash.
    pub has_torn_write: bool,
    /// Whether a redundant copy of the superblock or of the chunk index is damaged or outdated.
    pub has_lost_metadata_copy: bool,
}

impl LogReader {
    /// Returns the owner of the directory, unless its superblock is lost.
    pub fn get_identity(&self) -> Option<&ReplicaIdentity> {
        self.metadata.identity.as_ref()
    }

    /// Returns the highest view that the replica has entered.
    pub fn get_view(&self) -> View {
        self.entries.get_stored_state().durable_state.view
    }

    /// Returns the last entry's position.
    pub fn get_head(&self) -> LogHead {
        self.to_original_head(self.entries.get_stored_state().head)
    }

    fn to_original_head(&self, head: LogHead) -> LogHead {
        self.op_gaps.as_ref().map_or(head, |gaps| gaps.to_original_head(head))
    }

    fn to_original_op(&self, op: OpNumber) -> OpNumber {
        self.op_gaps.as_ref().map_or(op, |gaps| gaps.to_original_op(op))
    }

    /// Returns the op before the first entry.
    pub fn get_trimmed_op(&self) -> OpNumber {
        self.to_original_op(self.entries.get_stored_state().trimmed_op)
    }

    /// Returns the latest checkpoint, which is at op 0 if there is none.
    pub fn get_checkpoint(&self) -> CheckpointDescriptor {
        let checkpoint = self.entries.get_stored_state().checkpoint;
        CheckpointDescriptor { head: self.to_original_head(checkpoint.head), ..checkpoint }
    }

    /// Returns the last segment of the checkpoint's history, if there is one and the manifest is intact.
    pub fn find_last_segment(&self) -> Option<SegmentId> {
        self.open_checkpoint()?.get_history().get_last_segment()
    }

    /// Makes the chunks of the embedded store in `data_directory` readable, if the checkpoint needs any. Returns
    /// the error that prevents that for some of them, which then count as damaged.
    pub(crate) fn attach_store(
        &mut self,
        data_directory: &Path,
        restore_state: impl FnOnce(&Checkpoint) -> Result<(), CheckpointError>,
    ) -> Option<CheckpointError> {
        let mut store_error = None;
        let disk = self.metadata.chunks.clone();
        self.metadata.chunks =
            add_embedded_store(disk.clone(), data_directory, Arc::default(), Arc::new(drop));
        if let Some(checkpoint) = self.open_checkpoint()
            && checkpoint
                .get_manifest()
                .iter_external_chunks()
                .any(|id| !self.metadata.chunks.contains_chunk(id))
            && let Err(error) = catch_store_panic(|| restore_state(&checkpoint))
        {
            tracing::warn!(
                "cannot read the embedded store in {}: {error}",
                data_directory.display()
            );
            store_error = Some(error);
        }
        let all_chunks = self.metadata.chunks.clone();
        self.metadata.chunks = Arc::new(OfflineChunks { disk, all_chunks });
        store_error
    }

    /// Returns the checkpoint, if there is one and its manifest is intact.
    pub(crate) fn open_checkpoint(&self) -> Option<Checkpoint> {
        Checkpoint::open(self.metadata.chunks.clone(), self.metadata.checkpoint.find_manifest()?)
            .ok()
    }

    /// Returns the highest op that the log records as committed. Later entries may or may not be.
    pub fn get_commit(&self) -> OpNumber {
        self.to_original_op(self.entries.get_stored_state().commit)
    }

    /// Continues the iteration at `op`, or at the first entry if that is later.
    pub fn seek_to_op(&mut self, op: OpNumber) {
        self.entries.seek_to_op(self.op_gaps.as_ref().map_or(op, |gaps| gaps.to_stored_op(op)));
    }

    /// Reads every entry, every chunk of the checkpoint and the local history, checks their checksums and the chain of the
    /// entries, and leaves the iteration at its end. Damage is a result, not an error.
    pub fn verify_data(&mut self) -> Result<Verification, CheckpointError> {
        self.verify_all_data(false)
    }

    /// Does the same, and also reads the checkpoint's chunks in an [embedded store](crate::store), if it has any.
    /// `restore_state` then gets the checkpoint, and must pass it to `restore` of a new state machine, which opens the store.
    pub fn verify_data_with_store(
        &mut self,
        data_directory: impl AsRef<Path>,
        restore_state: impl FnOnce(&Checkpoint) -> Result<(), CheckpointError>,
    ) -> Result<Verification, CheckpointError> {
        let error = self.attach_store(data_directory.as_ref(), restore_state);
        let store_error = error.map(|error| error.to_string());
        Ok(Verification { store_error, ..self.verify_all_data(true)? })
    }

    fn verify_all_data(&mut self, reads_store: bool) -> Result<Verification, CheckpointError> {
        let (mut result, history) =
            (self.verify_live_data(reads_store)?, verify_history(&self.metadata)?);
        result.damaged_ops.splice(..0, self.entries.list_damaged_preserved_ops()?);
        if let Some(gaps) = &self.op_gaps {
            result.damaged_ops.iter_mut().for_each(|ops| *ops = to_original_ops(gaps, ops));
        }
        let is_whole = history.damaged_segments.is_empty() && history.uncopied_segment_count == 0;
        let restorable_head =
            result.restorable_head.filter(|_| is_whole).map(|head| self.to_original_head(head));
        Ok(Verification { history, restorable_head, ..result })
    }

    /// Does the same, but takes the history as intact, omits a preserved log, and returns stored ops. If it
    /// `requires_external_chunks`, those that no attached store supplies are damaged.
    pub(crate) fn verify_live_data(
        &mut self,
        requires_external_chunks: bool,
    ) -> Result<Verification, CheckpointError> {
        let state = self.entries.get_stored_state();
        let (checkpoint, metadata) = (state.checkpoint, &self.metadata);
        let (chunk_count, mut damaged_chunks) = verify_checkpoint(&*metadata.chunks, &checkpoint)?;
        let mut external_chunk_count = 0;
        if !requires_external_chunks && let Some(checkpoint) = self.open_checkpoint() {
            let ids = BTreeSet::from_iter(checkpoint.get_manifest().iter_external_chunks());
            external_chunk_count =
                damaged_chunks.extract_if(.., |id| ids.contains(id)).count() as u64;
        }
        let mut result = Verification {
            chunk_count,
            external_chunk_count,
            restorable_head: damaged_chunks.is_empty().then_some(checkpoint.head),
            damaged_chunks,
            is_empty: state.durable_state.is_empty,
            has_torn_write: state.has_discarded_tail,
            has_lost_metadata_copy: !(metadata.has_all_superblock_copies
                && metadata.has_all_index_copies),
            ..Verification::default()
        };
        self.seek_to_op(OpNumber(1));
        let mut previous = None;
        for entry in &mut self.entries {
            let header = match entry {
                Ok(entry) => *entry.get_header(),
                Err(StorageError::DamagedEntries(ops)) => {
                    result.damaged_ops.push(ops);
                    previous = None;
                    continue;
                }
                Err(error) => return Err(error.into()),
            };
            if previous
                .replace(header.checksum)
                .is_some_and(|checksum| checksum != header.parent_checksum)
            {
                result.damaged_ops.push(header.op..=header.op);
                continue;
            }
            result.entry_count += 1;
            if result.restorable_head.is_some_and(|head| head.checksum == header.parent_checksum) {
                result.restorable_head = Some(header.to_head());
            }
        }
        Ok(result)
    }
}

/// The argument of [`LogReader::attach_store`] without a state machine.
pub(crate) fn refuse_restore(_: &Checkpoint) -> Result<(), CheckpointError> {
    Err(CheckpointError::from_cause(
        "that needs `create_backup_with_store` or `read_directories_with_stores`",
    ))
}

fn to_original_ops(
    gaps: &OpGaps,
    stored_ops: &RangeInclusive<OpNumber>,
) -> RangeInclusive<OpNumber> {
    gaps.to_original_op(*stored_ops.start())..=gaps.to_original_op(*stored_ops.end())
}

/// Returns the chunks of `checkpoint`, those of its manifest included.
pub(crate) fn list_chunks(
    store: &dyn ChunkStore,
    checkpoint: &CheckpointDescriptor,
) -> Result<BTreeSet<ChunkId>, CheckpointError> {
    let Some(root) = checkpoint.find_manifest() else { return Ok(BTreeSet::new()) };
    Ok(Manifest::load_from(store, root)?.iter_chunks().collect())
}

/// Returns the number of intact chunks of `checkpoint`, and the damaged ones.
pub(crate) fn verify_checkpoint(
    store: &dyn ChunkStore,
    checkpoint: &CheckpointDescriptor,
) -> Result<(u64, Vec<ChunkId>), CheckpointError> {
    let ids = match list_chunks(store, checkpoint) {
        Err(CheckpointError::Unavailable(id)) => return Ok((0, vec![id])),
        result => result?,
    };
    let mut damaged = Vec::new();
    for &id in &ids {
        match store.read_chunk(id) {
            Ok(bytes) if ChunkId::compute(&bytes) == id => {}
            Ok(_) | Err(CheckpointError::Unavailable(_)) => damaged.push(id),
            Err(error) => return Err(error),
        }
    }
    Ok(((ids.len() - damaged.len()) as u64, damaged))
}

fn verify_history(metadata: &DirectoryMetadata) -> Result<HistoryVerification, CheckpointError> {
    let Some(root) = metadata.checkpoint.find_manifest() else { return Ok(Default::default()) };
    let store =
        Arc::new(TieredStore::open(metadata.chunks.clone(), metadata.segments.clone(), None)?);
    match Checkpoint::open(store.clone(), root) {
        // It is reported as a damaged chunk.
        Err(CheckpointError::Unavailable(_)) => Ok(Default::default()),
        checkpoint => store.verify_history(&checkpoint?.get_history()),
    }
}

impl Iterator for LogReader {
    type Item = Result<Entry, StorageError>;

    fn next(&mut self) -> Option<Self::Item> {
        let entry = self.entries.next()?;
        let Some(op_gaps) = &self.op_gaps else {
            self.entries.seek_to_op(self.entries.get_stored_state().head.op + 1);
            return Some(Err(StorageError::UnknownOriginalOps));
        };
        Some(match entry {
            Ok(entry) => Ok(op_gaps.to_original_entries(EntryRange::from(entry))[0].clone()),
            Err(StorageError::DamagedEntries(ops)) => {
                Err(StorageError::DamagedEntries(to_original_ops(op_gaps, &ops)))
            }
            Err(error) => Err(error),
        })
    }
}
