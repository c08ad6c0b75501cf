//! Checkpoints: equal on all replicas, whole on each disk that names them, and in bounded space.
//!
//! The checker keeps every chunk that any replica has written, so it knows the content of each
//! checkpoint whatever has happened to the disks.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use vsrlog_checkpoint::checkpoint::{Checkpoint, Manifest, MemoryChunkStore};
use vsrlog_checkpoint::checkpoint::{CheckpointDescriptor, CheckpointError, ChunkId, ChunkStore};
use vsrlog_checkpoint::history_store::ChunkIdExt;
use vsrlog_format::entry::EntryKind;
use vsrlog_format::types::{OpNumber, ReplicaId};

use super::bounds::check_bound;
use super::log::LogChecker;
use super::segments::SegmentList;
use crate::network::Node;
use crate::state_machine::DEVIATION_MARKER;

#[derive(Default)]
struct Content {
    chunks: BTreeSet<ChunkId>,
    /// Whether a nondeterministic state machine wrote it, or the state in it.
    is_divergent: bool,
    history: SegmentList,
}

#[derive(Default)]
pub(crate) struct CheckpointChecker {
    archive: Arc<MemoryChunkStore>,
    /// By root chunk.
    contents: BTreeMap<ChunkId, Content>,
    /// The checkpoints that are not divergent.
    descriptors: BTreeMap<OpNumber, CheckpointDescriptor>,
    max_chunk_count: usize,
    empty_history: SegmentList,
}

impl CheckpointChecker {
    /// Returns a store that passes every call to `store`, and checks what it reads.
    pub(crate) fn observe_store(&self, store: Arc<dyn ChunkStore>) -> Arc<dyn ChunkStore> {
        Arc::new(ObservedStore { store, archive: Arc::clone(&self.archive) })
    }

    /// Checks a checkpoint that `replica` saves, resets its log to, or finds at a boot.
    pub(crate) fn check_descriptor(
        &mut self,
        log: &LogChecker,
        replica: ReplicaId,
        checkpoint: &CheckpointDescriptor,
    ) {
        let Some(root) = checkpoint.find_manifest() else { return };
        let (name, op) = (Node::from(replica), checkpoint.head.op);
        let prefix = log.get_committed_log().get(..op.0 as usize).unwrap_or_default();
        let view_start = prefix.iter().rfind(|header| header.kind == EntryKind::ViewStart);
        assert!(
            prefix.last().is_some_and(|header| {
                header.kind == EntryKind::Checkpoint && header.to_head() == checkpoint.head
            }) && view_start.is_some_and(|header| header.op == checkpoint.view_start_op),
            "{name} has {checkpoint:?}, which is not at a committed Checkpoint entry"
        );
        let content = self.contents.entry(root).or_insert_with(|| {
            let manifest = Manifest::load_from(&*self.archive, root);
            let manifest = manifest.expect("no replica has written the manifest");
            let history =
                list_segments(&self.archive, root).expect("no replica has written a segment");
            let (chunks, archive) = (manifest.iter_chunks().collect(), self.archive.lock_chunks());
            let is_divergent =
                manifest.iter_chunks().any(|id| archive[&id].starts_with(DEVIATION_MARKER));
            Content { chunks, is_divergent, history }
        });
        self.max_chunk_count = self.max_chunk_count.max(content.chunks.len());
        assert!(
            content.is_divergent || self.descriptors.entry(op).or_insert(*checkpoint) == checkpoint,
            "the checkpoint of {name} at op {op} differs from that of another replica"
        );
    }

    /// Records that a failover has lost the ops after `op`.
    pub(super) fn forget_checkpoints_after(&mut self, op: OpNumber) {
        self.descriptors.split_off(&(op + 1));
    }

    pub(crate) fn iter_chunks(
        &self,
        checkpoint: &CheckpointDescriptor,
    ) -> impl Iterator<Item = ChunkId> + use<'_> {
        let content = self.contents.get(&checkpoint.manifest);
        content.into_iter().flat_map(|content| content.chunks.iter().copied())
    }

    pub(crate) fn get_segments(&self, checkpoint: &CheckpointDescriptor) -> &SegmentList {
        self.contents
            .get(&checkpoint.manifest)
            .map_or(&self.empty_history, |content| &content.history)
    }

    pub(crate) fn is_divergent(&self, checkpoint: &CheckpointDescriptor) -> bool {
        self.contents.get(&checkpoint.manifest).is_some_and(|content| content.is_divergent)
    }

    /// Checks that the undamaged `store` of `replica` holds its saved `checkpoint`.
    pub(crate) fn check_stored_chunks(
        &self,
        replica: ReplicaId,
        checkpoint: &CheckpointDescriptor,
        store: &dyn ChunkStore,
    ) {
        if let Some(id) = self.iter_chunks(checkpoint).find(|&id| !store.contains_chunk(id)) {
            let (name, op) = (Node::from(replica), checkpoint.head.op);
            panic!("{name} lacks chunk {id} of its checkpoint at op {op}, without a disk fault");
        }
    }

    /// Checks the number of stored chunks after a collection. A replica keeps two checkpoints for
    /// each replica: the latest one, and one that is being fetched.
    pub(crate) fn check_chunk_count(&self, chunk_count: usize, replica_count: usize) {
        check_bound("the chunk store", chunk_count, 2 * replica_count * self.max_chunk_count);
    }
}

fn list_segments(
    store: &Arc<MemoryChunkStore>,
    root: ChunkId,
) -> Result<SegmentList, CheckpointError> {
    let checkpoint = Checkpoint::open(store.clone(), root)?;
    let (history, resident) = (checkpoint.get_history(), checkpoint.get_resident_history());
    let segments: Vec<_> = history.iter_segments(0).collect::<Result<_, _>>()?;
    let end = history.get_last_segment().map_or(0, |id| id.number + 1);
    let first_resident = resident.iter_segments(0).next().transpose()?;
    Ok(SegmentList {
        deleted_end: segments.first().map_or(end, |id| id.number),
        first_resident_number: first_resident.map_or(end, |id| id.number),
        segments,
    })
}

struct ObservedStore {
    store: Arc<dyn ChunkStore>,
    archive: Arc<MemoryChunkStore>,
}

impl ChunkStore for ObservedStore {
    fn contains_chunk(&self, id: ChunkId) -> bool {
        self.store.contains_chunk(id)
    }

    fn write_chunk(&self, id: ChunkId, bytes: &[u8]) -> Result<(), CheckpointError> {
        // A block range is checked when its segment is read.
        if id.is_block_range() {
            return self.store.write_chunk(id, bytes);
        }
        self.archive.write_chunk(id, bytes)?;
        assert!(self.archive.read_chunk(id)? == bytes, "chunk {id} is written with wrong content");
        self.store.write_chunk(id, bytes)
    }

    fn pin_chunk(&self, id: ChunkId, bytes: Bytes) {
        self.store.pin_chunk(id, bytes);
    }

    fn read_ranges(
        &self,
        ranges: &[(ChunkId, Range<usize>)],
    ) -> Result<Vec<Bytes>, CheckpointError> {
        let block_ranges = self.store.read_ranges(ranges)?;
        let is_correct = ranges.iter().all(|(id, _)| id.is_block_range())
            || self.archive.read_ranges(ranges).as_ref() == Ok(&block_ranges);
        assert!(is_correct, "a read of {ranges:?} returned wrong bytes");
        Ok(block_ranges)
    }

    fn read_cold_ranges(
        &self,
        ranges: &[(ChunkId, Range<usize>)],
    ) -> Result<Vec<Bytes>, CheckpointError> {
        self.store.read_cold_ranges(ranges)
    }

    fn is_lost(&self, id: ChunkId) -> bool {
        self.store.is_lost(id)
    }

    fn is_presumed_lost(&self, id: ChunkId) -> bool {
        self.store.is_presumed_lost(id)
    }

    fn sync_chunks(&self) -> Result<(), CheckpointError> {
        self.store.sync_chunks()
    }

    fn retain_chunks(&self, retained: &BTreeSet<ChunkId>) -> Result<(), CheckpointError> {
        self.store.retain_chunks(retained)
    }
}
