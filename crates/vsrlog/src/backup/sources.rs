//! Reads checkpoints and their histories outside a replica.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use vsrlog_core::checkpoint::block::PAYLOAD_SIZE;
use vsrlog_core::checkpoint::{
    Checkpoint, CheckpointDescriptor, CheckpointError, ChunkId, ChunkStore,
};
use vsrlog_core::history_store::{History, SegmentId, TieredStore};
use vsrlog_storage::DirectoryMetadata;

use crate::objects::SegmentObjects;

/// The verified content of a chunk or a segment, or `None` if it is missing or damaged.
type Content = Result<Option<Bytes>, CheckpointError>;

/// Returns a store that cannot be changed, and that calls `read_content` for each read.
pub(super) fn create_reader(
    read_content: impl Fn(ChunkId) -> Content + Send + Sync + 'static,
) -> Arc<dyn ChunkStore> {
    Arc::new(Reader(Box::new(read_content)))
}

/// Returns a store that reads the intact blocks of `directories`, or else from `archive`.
pub(super) fn read_directories<'a>(
    directories: impl IntoIterator<Item = &'a DirectoryMetadata>,
    archive: Option<Arc<SegmentObjects>>,
) -> Result<Arc<dyn ChunkStore>, CheckpointError> {
    let open_store =
        |it: &DirectoryMetadata| TieredStore::open(it.chunks.clone(), it.segments.clone(), None);
    let stores = directories.into_iter().map(open_store).collect::<Result<Vec<_>, _>>()?;
    Ok(create_reader(move |id| {
        let segment = SegmentId::from_chunk_id(id);
        let is_intact = |content: &[u8]| match segment {
            Some(segment) => segment.matches_content(content),
            None => ChunkId::compute(content) == id,
        };
        for store in &stores {
            match store.read_chunk(id) {
                Ok(content) if is_intact(&content) => return Ok(Some(content)),
                Ok(_) | Err(CheckpointError::Unavailable(_)) => {}
                Err(error) => return Err(error),
            }
        }
        if stores.len() > 1
            && let Some(content) = combine_blocks(&stores, id)?.filter(|it| is_intact(it))
        {
            return Ok(Some(content));
        }
        let (Some(segment), Some(archive)) = (segment, &archive) else { return Ok(None) };
        archive.read_content(segment).map_err(CheckpointError::from_cause)
    }))
}

/// Reads each block of `id` from the first of `stores` in which it is intact.
fn combine_blocks(stores: &[TieredStore], id: ChunkId) -> Result<Option<Bytes>, CheckpointError> {
    let (size, mut content) = (id.size as usize, Vec::new());
    for start in (0..size).step_by(PAYLOAD_SIZE) {
        let ranges = [(id, start..size.min(start + PAYLOAD_SIZE))];
        let mut results = stores.iter().map(|store| store.read_ranges(&ranges));
        match results.find(|result| !matches!(result, Err(CheckpointError::Unavailable(_)))) {
            Some(blocks) => content.extend_from_slice(&blocks?[0]),
            None => return Ok(None),
        }
    }
    Ok(Some(content.into()))
}

pub(super) fn open_checkpoint(
    store: Arc<dyn ChunkStore>,
    descriptor: &CheckpointDescriptor,
) -> Result<Checkpoint, CheckpointError> {
    match descriptor.find_manifest() {
        Some(root) => Checkpoint::open(store, root),
        None => Ok(Checkpoint::new(store)),
    }
}

/// Returns the numbers of the segments of `history` that are not deleted.
pub(super) fn find_segment_numbers(history: &History) -> Result<Range<u64>, CheckpointError> {
    let end = history.get_last_segment().map_or(0, |id| id.number + 1);
    Ok(history.iter_segments(0).next().transpose()?.map_or(end, |id| id.number)..end)
}

/// Iterates over the segments of `history` that an earlier history, which ends with `previous`, lacks. The
/// cost follows their number.
pub(super) fn iter_segments_after(
    history: &History,
    previous: Option<SegmentId>,
) -> Result<impl Iterator<Item = Result<ChunkId, CheckpointError>>, CheckpointError> {
    let mut first_number = 0;
    if let Some(previous) = previous {
        // An id covers all earlier segments. It differs if the state machine is not deterministic.
        let current = history.iter_segments(previous.number).next().transpose()?;
        if current.is_none_or(|id| id == previous || id.number > previous.number) {
            first_number = previous.number + 1;
        }
    }
    Ok(history.iter_segments(first_number).map(|id| id.map(SegmentId::to_chunk_id)))
}

struct Reader(Box<dyn Fn(ChunkId) -> Content + Send + Sync>);

impl ChunkStore for Reader {
    fn contains_chunk(&self, _: ChunkId) -> bool {
        true
    }

    fn read_ranges(
        &self,
        ranges: &[(ChunkId, Range<usize>)],
    ) -> Result<Vec<Bytes>, CheckpointError> {
        let read_range = |(id, range): &(ChunkId, Range<usize>)| {
            Ok(self.0(*id)?.ok_or(CheckpointError::Unavailable(*id))?.slice(range.clone()))
        };
        ranges.iter().map(read_range).collect()
    }

    fn write_chunk(&self, _: ChunkId, _: &[u8]) -> Result<(), CheckpointError> {
        unreachable!("the source of a copy is only read")
    }

    fn sync_chunks(&self) -> Result<(), CheckpointError> {
        unreachable!("the source of a copy is only read")
    }

    fn retain_chunks(&self, _: &BTreeSet<ChunkId>) -> Result<(), CheckpointError> {
        unreachable!("the source of a copy is only read")
    }
}
