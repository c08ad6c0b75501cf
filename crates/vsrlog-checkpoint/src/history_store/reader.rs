//! Read access to the history, for state machines.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;

use super::index::{HistoryRoot, Item};
use super::node_cache::NodeCache;
use super::segment::SegmentId;
use crate::checkpoint::{Checkpoint, CheckpointError, ChunkStore};

/// The history as of one checkpoint: an ordered map from keys to immutable chunks.
///
/// It is cheap to clone, and stays valid after later checkpoints. Only a read of chunks that have been
/// deleted since then may fail for that reason, with [`CheckpointError::Unavailable`].
#[derive(Clone)]
pub struct History {
    pub(super) store: Arc<dyn ChunkStore>,
    pub(super) root: Arc<HistoryRoot>,
    pub(super) cache: Arc<NodeCache>,
    /// Chunks with a lower stamp are hidden.
    pub(super) lowest_stamp: u64,
    pub(super) uses_archive: bool,
}

/// The location of a chunk of the [`History`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistoryChunk(Item);

impl HistoryChunk {
    /// Returns the key under which the chunk was written.
    pub fn get_key(&self) -> u128 {
        self.0.first_key
    }

    /// Returns the stamp with which the chunk was written.
    pub fn get_stamp(&self) -> u64 {
        self.0.stamp
    }

    /// Returns the size of the chunk in bytes.
    pub fn get_size(&self) -> usize {
        self.0.size as usize
    }
}

impl Checkpoint {
    /// Returns the whole history. Its reads may wait for a peer or the archive, so use it only in the job
    /// of a deferred read.
    pub fn get_history(&self) -> History {
        let lowest_stamp = self.manifest.history.deleted_stamp;
        History { lowest_stamp, uses_archive: true, ..self.get_resident_history() }
    }

    /// Returns the chunks of the history that have not been
    /// [released](crate::checkpoint::CheckpointWriter::release_history_before). Its reads never wait for
    /// the archive.
    pub fn get_resident_history(&self) -> History {
        History {
            store: Arc::clone(&self.store),
            root: Arc::clone(&self.manifest.history),
            cache: Arc::clone(&self.node_cache),
            lowest_stamp: self.manifest.history.released_stamp,
            uses_archive: false,
        }
    }
}

impl History {
    /// Returns the stamp below which this view shows no chunk.
    pub fn get_lowest_stamp(&self) -> u64 {
        self.lowest_stamp
    }

    /// Iterates over the chunks whose keys are in `keys`, in ascending order. An error ends the iteration.
    pub fn iter_chunks(
        &self,
        keys: RangeInclusive<u128>,
    ) -> impl Iterator<Item = Result<HistoryChunk, CheckpointError>> {
        self.walk_tree(&self.root.chunks, keys, false).map(|item| item.map(HistoryChunk))
    }

    /// Does the same in descending order.
    pub fn iter_chunks_backward(
        &self,
        keys: RangeInclusive<u128>,
    ) -> impl Iterator<Item = Result<HistoryChunk, CheckpointError>> {
        self.walk_tree(&self.root.chunks, keys, true).map(|item| item.map(HistoryChunk))
    }

    /// Returns the chunk under `key`, if there is one.
    pub fn find_chunk(&self, key: u128) -> Result<Option<HistoryChunk>, CheckpointError> {
        self.iter_chunks(key..=key).next().transpose()
    }

    /// Loads, in parallel, the parts of the history's index with which an iteration from each of `keys` begins. The
    /// iterations would load them one at a time. The cache has room for those of about 256 keys.
    pub fn prefetch_keys(
        &self,
        keys: impl IntoIterator<Item = u128>,
    ) -> Result<(), CheckpointError> {
        let find_child = |items: &[Item], key: u128| {
            let item = items.get(items.partition_point(|item| item.get_last_key() < key))?;
            (item.height > 0 && item.stamp >= self.lowest_stamp).then_some((*item, key))
        };
        let mut searches =
            Vec::from_iter(keys.into_iter().filter_map(|key| find_child(&self.root.chunks, key)));
        while !searches.is_empty() {
            let (mut missing, mut next_searches) = (BTreeMap::new(), Vec::new());
            for (item, key) in searches {
                match self.cache.find_node(&item) {
                    Some(node) => next_searches.extend(find_child(&node, key)),
                    None => missing
                        .entry((item.segment, item.offset))
                        .or_insert((item, Vec::new()))
                        .1
                        .push(key),
                }
            }
            if !missing.is_empty() {
                let ranges =
                    missing.values().map(|(item, _)| (HistoryChunk(*item), 0..item.size as usize));
                let nodes = match self.read_ranges(&Vec::from_iter(ranges)) {
                    // An iteration also tries the mirror of a node.
                    Err(CheckpointError::Unavailable(_)) => return Ok(()),
                    result => result?,
                };
                for ((item, keys), bytes) in missing.into_values().zip(nodes) {
                    let node = self.decode_node(&item, &bytes)?;
                    next_searches.extend(keys.into_iter().filter_map(|key| find_child(&node, key)));
                }
            }
            searches = next_searches;
        }
        Ok(())
    }

    /// Reads a whole chunk.
    pub fn read_chunk(&self, chunk: &HistoryChunk) -> Result<Bytes, CheckpointError> {
        Ok(self.read_ranges(&[(*chunk, 0..chunk.get_size())])?.swap_remove(0))
    }

    /// Reads a range of bytes from each of several chunks, in parallel. The cost of a range depends on
    /// its own size, not on the size of its chunk.
    pub fn read_ranges(
        &self,
        ranges: &[(HistoryChunk, Range<usize>)],
    ) -> Result<Vec<Bytes>, CheckpointError> {
        let resolve_range = |(HistoryChunk(item), range): &(HistoryChunk, Range<usize>)| {
            let offset = item.offset as usize;
            if range.start > range.end || range.end > item.size as usize {
                return Err(CheckpointError::Fatal(format!(
                    "range {range:?} is outside the history chunk under key {}, which has {} bytes",
                    item.first_key, item.size
                )));
            }
            Ok((item.segment.to_chunk_id(), offset + range.start..offset + range.end))
        };
        let ranges = ranges.iter().map(resolve_range).collect::<Result<Vec<_>, _>>()?;
        match self.uses_archive {
            true => self.store.read_cold_ranges(&ranges),
            false => self.store.read_ranges(&ranges),
        }
    }

    /// Returns the last segment that was written, which may be deleted.
    pub fn get_last_segment(&self) -> Option<SegmentId> {
        self.root.last_segment
    }

    /// Iterates over the segments that hold this history, from number `first_number` on.
    pub fn iter_segments(
        &self,
        first_number: u64,
    ) -> impl Iterator<Item = Result<SegmentId, CheckpointError>> {
        let keys = u128::from(first_number) << 64..=u128::MAX;
        self.walk_tree(&self.root.segments, keys, false).map(|item| Ok(item?.segment))
    }

    /// Iterates over the leaves below `root` that are visible and in `keys`.
    pub(super) fn walk_tree<'a>(
        &'a self,
        root: &'a [Item],
        keys: RangeInclusive<u128>,
        is_backward: bool,
    ) -> TreeWalk<'a> {
        let (path, lowest_stamp) = (vec![Level::new(None, root, keys)], self.lowest_stamp);
        TreeWalk { history: self, root, path, lowest_stamp, lowest_offset: 0, is_backward }
    }

    pub(super) fn load_node(&self, item: &Item) -> Result<Arc<[Item]>, CheckpointError> {
        if let Some(node) = self.cache.find_node(item) {
            return Ok(node);
        }
        let bytes = match (self.read_chunk(&HistoryChunk(*item)), item.mirror) {
            (Err(CheckpointError::Unavailable(id)), Some(segment)) => {
                // The error decides which copy is fetched. It names a lost mirror only if the original is lost too.
                let should_fetch_mirror = |mirror_id| {
                    self.store.is_lost(id)
                        || self.store.is_presumed_lost(id)
                            && !self.store.is_presumed_lost(mirror_id)
                };
                match self.read_chunk(&HistoryChunk(Item { segment, ..*item })) {
                    Err(CheckpointError::Unavailable(mirror_id))
                        if !should_fetch_mirror(mirror_id) =>
                    {
                        return Err(CheckpointError::Unavailable(id));
                    }
                    result => result?,
                }
            }
            (result, _) => result?,
        };
        self.decode_node(item, &bytes)
    }

    /// Decodes and caches the node of `item`.
    fn decode_node(&self, item: &Item, bytes: &[u8]) -> Result<Arc<[Item]>, CheckpointError> {
        let mut items: Vec<Item> = postcard::from_bytes(bytes).map_err(|error| {
            let Item { segment, offset, .. } = item;
            CheckpointError::Fatal(format!("segment {segment} has no node at {offset}: {error}"))
        })?;
        for child in items.iter_mut().filter(|child| child.segment.size == 0) {
            (child.segment, child.mirror) = (item.segment, item.mirror);
        }
        let node: Arc<[Item]> = items.into();
        self.cache.insert_node(item, Arc::clone(&node));
        Ok(node)
    }
}

impl fmt::Debug for History {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "History({} segments)", self.root.count_segments())
    }
}

/// The items of one node that a walk has yet to visit.
struct Level {
    /// `None` for the root.
    node: Option<Arc<[Item]>>,
    indexes: Range<usize>,
    keys: RangeInclusive<u128>,
}

impl Level {
    fn new(node: Option<Arc<[Item]>>, root: &[Item], keys: RangeInclusive<u128>) -> Self {
        let items = node.as_deref().unwrap_or(root);
        let start = items.partition_point(|item| item.get_last_key() < *keys.start());
        let end = items.partition_point(|item| item.first_key <= *keys.end());
        Self { node, indexes: start..end, keys }
    }
}

pub(super) struct TreeWalk<'a> {
    history: &'a History,
    root: &'a [Item],
    path: Vec<Level>,
    pub(super) lowest_stamp: u64,
    /// In the tree of segments, hides those that start before this offset.
    pub(super) lowest_offset: u64,
    is_backward: bool,
}

impl Iterator for TreeWalk<'_> {
    type Item = Result<Item, CheckpointError>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let Level { node, indexes, keys } = self.path.last_mut()?;
            let Some(index) = (if self.is_backward { indexes.next_back() } else { indexes.next() })
            else {
                self.path.pop();
                continue;
            };
            let item =
                node.as_deref().unwrap_or(self.root)[index].clip_to(*keys.start(), *keys.end());
            let Some(item) = item.filter(|item| {
                item.stamp >= self.lowest_stamp && item.get_last_key() as u64 >= self.lowest_offset
            }) else {
                continue;
            };
            if item.height == 0 {
                return Some(Ok(item));
            }
            match self.history.load_node(&item) {
                Ok(node) => self.path.push(Level::new(
                    Some(node),
                    self.root,
                    item.first_key..=item.get_last_key(),
                )),
                Err(error) => {
                    self.path.clear();
                    return Some(Err(error));
                }
            }
        }
    }
}
