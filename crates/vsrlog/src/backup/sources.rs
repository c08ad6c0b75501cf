//! Reads checkpoints and their histories outside a replica.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use vsrlog_checkpoint::checkpoint::block::{PAYLOAD_SIZE, decode_block};
use vsrlog_checkpoint::checkpoint::{
    Checkpoint, CheckpointDescriptor, CheckpointError, ChunkId, ChunkStore,
};
use vsrlog_checkpoint::history_store::{History, SegmentId, TieredStore};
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

/// Returns a store that reads the intact blocks of `directories` and `archive`.
pub(super) fn read_directories<'a>(
    directories: impl IntoIterator<Item = &'a DirectoryMetadata>,
    archive: Option<Arc<SegmentObjects>>,
) -> Result<Arc<dyn ChunkStore>, CheckpointError> {
    let open_store = |metadata: &DirectoryMetadata| {
        TieredStore::open(metadata.chunks.clone(), metadata.segments.clone(), None)
    };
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
        let mut object = Bytes::new();
        if let (Some(segment), Some(archive)) = (segment, &archive) {
            let result = archive.read_blocks(segment);
            // The directories may have every block, so an error of the archive is reported last.
            object = match result {
                Ok(object) => object.unwrap_or_default(),
                Err(error) => {
                    let content =
                        combine_blocks(&stores, &[], id)?.filter(|bytes| is_intact(bytes));
                    return content.map(Some).ok_or_else(|| CheckpointError::from_cause(error));
                }
            };
        }
        Ok(combine_blocks(&stores, &object, id)?.filter(|bytes| is_intact(bytes)))
    }))
}

/// Returns a store that reads `store`, and reports a segment as unavailable only if `archive` has its marker.
pub(super) fn require_archive_marker(
    store: Arc<dyn ChunkStore>,
    archive: Option<Arc<SegmentObjects>>,
) -> Arc<dyn ChunkStore> {
    create_reader(move |id| match (store.read_chunk(id), &archive) {
        (Err(CheckpointError::Unavailable(_)), Some(archive)) if id.is_segment() => {
            archive.require_marker().map_err(CheckpointError::from_cause)?;
            // The archive may have been mounted after the first read.
            store.read_chunk(id).map(Some)
        }
        (result, _) => result.map(Some),
    })
}

/// Reads each block of `id` from the archived `object`, or else from the first of `stores` in which it is intact.
fn combine_blocks(
    stores: &[TieredStore],
    object: &[u8],
    id: ChunkId,
) -> Result<Option<Bytes>, CheckpointError> {
    let (size, mut content) = (id.size as usize, Vec::new());
    for (index, start) in (0..size).step_by(PAYLOAD_SIZE).enumerate() {
        let range = start..size.min(start + PAYLOAD_SIZE);
        let block = object.as_chunks().0.get(index);
        if let Some(payload) = block.and_then(|block| decode_block(id, index, block)) {
            content.extend_from_slice(&payload[..range.len()]);
            continue;
        }
        let ranges = [(id, range)];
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
