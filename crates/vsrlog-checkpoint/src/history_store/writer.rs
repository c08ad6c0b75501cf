//! Appends one checkpoint's chunks to the history.
//!
//! A new key descends only into a resident node whose range contains it, as in a copy-on-write B-tree.
//! A key between two items becomes their sibling, so an append reads and rewrites no node. A key inside
//! the range of a released node cuts that node's item in two, so a checkpoint never needs the archive.
//! The tree gains height only when its root is full: the longest run of items of equal height then moves
//! into new nodes.
//!
//! The new nodes of the tree of segments get a segment of their own, which is stored twice. Otherwise one
//! lost segment could take the names of a thousand intact ones with it, and no replica could copy those.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::index::{HistoryLimits, HistoryRoot, Item};
use super::reader::History;
use super::segment::SegmentId;
use crate::checkpoint::{CheckpointError, CheckpointWriter, MAX_CHUNK_SIZE, check_chunk_size};

/// A run that would fill less than this part of a node is not worth a node.
const MIN_RUN_DIVISOR: usize = 8;

pub(crate) struct HistoryWriter {
    previous: History,
    root: HistoryRoot,
    limits: HistoryLimits,
    new_chunks: BTreeMap<u128, Item>,
    /// The content of the next segment. Items that are in it have a `segment` of size zero.
    content: Vec<u8>,
    /// The segments that this writer has stored.
    new_segments: Vec<Item>,
}

impl CheckpointWriter<'_> {
    /// Adds a chunk of at most [`MAX_CHUNK_SIZE`] bytes to the
    /// [`History`]. It replaces any chunk under `key`, whose space is freed only by a deletion.
    ///
    /// `stamp` is any measure of age that roughly rises from one checkpoint to the next, such as an op.
    pub fn write_history_chunk(
        &mut self,
        key: u128,
        stamp: u64,
        bytes: &[u8],
    ) -> Result<(), CheckpointError> {
        check_chunk_size(bytes)?;
        let history = &mut self.history;
        history.root.highest_stamp = history.root.highest_stamp.max(stamp);
        let item = Item { first_key: key, stamp, ..history.append_bytes(bytes)? };
        history.new_chunks.insert(key, item);
        Ok(())
    }

    /// Declares that no request needs the chunks with a stamp below `stamp` any more, so that they may move
    /// to the archive. It cannot be undone. Until the first call, the whole history is resident.
    pub fn release_history_before(&mut self, stamp: u64) {
        self.history.root.released_stamp = self.history.root.released_stamp.max(stamp);
    }

    /// Deletes the chunks with a stamp below `stamp`, also those that are written later. Their space is
    /// freed in the background, on every replica and in the archive.
    pub fn delete_history_before(&mut self, stamp: u64) {
        self.release_history_before(stamp);
        self.history.root.deleted_stamp = self.history.root.deleted_stamp.max(stamp);
    }

    /// Makes segments and nodes smaller, so that a short test has many of them.
    #[doc(hidden)]
    pub fn set_history_limits(&mut self, limits: HistoryLimits) {
        assert!(limits.node_item_count >= 2 && limits.root_item_count >= 1, "invalid {limits:?}");
        self.history.limits = limits;
    }
}

impl HistoryWriter {
    pub(crate) fn new(previous: History) -> Self {
        let (limits, new_chunks, content, new_segments) = Default::default();
        Self { root: (*previous.root).clone(), previous, limits, new_chunks, content, new_segments }
    }

    /// Stores the new nodes and the last segment, and returns the new root.
    pub(crate) fn finish_history(mut self) -> Result<Arc<HistoryRoot>, CheckpointError> {
        let new_chunks: Vec<Item> = std::mem::take(&mut self.new_chunks).into_values().collect();
        let (old_chunks, deleted_stamp) =
            (std::mem::take(&mut self.root.chunks), self.root.deleted_stamp);
        let chunks = self.insert_items(&old_chunks, &new_chunks)?;
        let mut chunks = self.shrink_root(chunks)?;

        // An empty chunk needs a segment too.
        if self.content.is_empty() && chunks.iter().any(|item| self.is_open(item)) {
            self.content.push(0);
        }
        if !self.content.is_empty() {
            self.store_segment()?;
        }
        self.resolve_segments(&mut chunks);

        let mut segments = std::mem::take(&mut self.root.segments);
        segments.extend_from_slice(&self.new_segments);
        segments.retain(|item| item.stamp >= deleted_stamp);
        if !new_chunks.is_empty() && segments.len() > self.limits.root_item_count {
            segments = self.shrink_segment_root(segments)?;
        }
        Ok(Arc::new(HistoryRoot { chunks, segments, ..self.root }))
    }

    /// Merges the sorted `new_items` into the items of a node, and drops the deleted ones.
    fn insert_items(
        &mut self,
        items: &[Item],
        mut new_items: &[Item],
    ) -> Result<Vec<Item>, CheckpointError> {
        let mut merged = Vec::with_capacity(items.len() + new_items.len());
        for &item in items {
            let start = new_items.partition_point(|new| new.first_key < item.first_key);
            let end = new_items.partition_point(|new| new.first_key <= item.get_last_key());
            merged.extend_from_slice(&new_items[..start]);
            let inner_items = &new_items[start..end];
            new_items = &new_items[end..];
            if !inner_items.is_empty() && item.height > 0 && item.stamp >= self.root.released_stamp
            {
                let children = self.insert_items(&self.previous.load_node(&item)?, inner_items)?;
                merged.extend(self.store_nodes(children)?);
                continue;
            }
            let mut remainder = Some(item);
            for new in inner_items {
                let key = new.first_key;
                merged.extend(key.checked_sub(1).and_then(|last| remainder?.clip_to(0, last)));
                merged.push(*new);
                remainder = key.checked_add(1).and_then(|next| remainder?.clip_to(next, u128::MAX));
            }
            merged.extend(remainder);
        }
        merged.extend_from_slice(new_items);
        merged.retain(|item| item.stamp >= self.root.deleted_stamp);
        Ok(merged)
    }

    fn shrink_root(&mut self, mut items: Vec<Item>) -> Result<Vec<Item>, CheckpointError> {
        let min_run_length = (self.limits.node_item_count / MIN_RUN_DIVISOR).max(2);
        while items.len() > self.limits.root_item_count {
            let runs = items.chunk_by(|a, b| a.height == b.height).scan(0, |start, run| {
                *start += run.len();
                Some(*start - run.len()..*start)
            });
            let run = runs.max_by_key(|run| run.len()).filter(|run| run.len() >= min_run_length);
            let run = run.unwrap_or(0..items.len());
            let nodes = self.store_nodes(items[run.clone()].to_vec())?;
            items.splice(run, nodes);
        }
        Ok(items)
    }

    /// Stores the new nodes in two equal segments, and returns the new root, which lists those too.
    fn shrink_segment_root(&mut self, items: Vec<Item>) -> Result<Vec<Item>, CheckpointError> {
        self.limits.segment_bytes = usize::MAX;
        let mut items = self.shrink_root(items)?;
        let content = self.content.clone();
        self.store_segment()?;
        self.content = content;
        self.store_segment()?;
        let copies = *self.new_segments.last_chunk::<2>().expect("two segments were stored");
        for item in items.iter_mut().filter(|item| item.segment.size == 0) {
            (item.segment, item.mirror) = (copies[0].segment, Some(copies[1].segment));
        }
        items.extend(copies.into_iter().filter(|item| item.stamp >= self.root.deleted_stamp));
        Ok(items)
    }

    /// Stores `items` in as few nodes as possible, of even sizes.
    fn store_nodes(&mut self, mut items: Vec<Item>) -> Result<Vec<Item>, CheckpointError> {
        let node_count = items.len().div_ceil(self.limits.node_item_count).max(1);
        let item_count = items.len().div_ceil(node_count).max(1);
        items.chunks_mut(item_count).map(|children| self.store_node(children)).collect()
    }

    fn store_node(&mut self, children: &mut [Item]) -> Result<Item, CheckpointError> {
        self.resolve_segments(children);
        let bytes = postcard::to_stdvec(children).expect("items are encodable");
        let first_key = children[0].first_key;
        Ok(Item {
            first_key,
            key_span: children[children.len() - 1].get_last_key() - first_key,
            stamp: children.iter().fold(0, |stamp, child| stamp.max(child.stamp)),
            height: children.iter().fold(0, |height, child| height.max(child.height + 1)),
            ..self.append_bytes(&bytes)?
        })
    }

    /// Returns an item that has only its location.
    fn append_bytes(&mut self, bytes: &[u8]) -> Result<Item, CheckpointError> {
        let segment = SegmentId { number: self.root.count_segments(), ..SegmentId::default() };
        let (offset, size) = (self.content.len() as u32, bytes.len() as u32);
        // Further doublings would leave the allocator with four times the size of a segment.
        if self.content.len() >= MAX_CHUNK_SIZE || !self.new_segments.is_empty() {
            let capacity = HistoryLimits::default().segment_bytes + MAX_CHUNK_SIZE;
            self.content.reserve_exact(capacity.saturating_sub(self.content.len()));
        }
        self.content.extend_from_slice(bytes);
        if self.content.len() >= self.limits.segment_bytes {
            self.store_segment()?;
        }
        Ok(Item {
            first_key: 0,
            key_span: 0,
            stamp: 0,
            height: 0,
            segment,
            mirror: None,
            offset,
            size,
        })
    }

    fn store_segment(&mut self) -> Result<(), CheckpointError> {
        let segment = SegmentId::compute(self.root.last_segment, &self.content);
        self.previous.store.write_buffer(segment.to_chunk_id(), &mut self.content)?;
        self.new_segments.push(Item {
            first_key: u128::from(segment.number) << 64 | u128::from(self.root.end_offset),
            key_span: 0,
            stamp: self.root.highest_stamp,
            height: 0,
            segment,
            mirror: None,
            offset: 0,
            size: 0,
        });
        self.root.last_segment = Some(segment);
        self.root.end_offset += segment.get_object_size();
        self.content.clear();
        Ok(())
    }

    fn is_open(&self, item: &Item) -> bool {
        item.segment.number == self.root.count_segments()
    }

    /// Completes the items whose segments have been stored since they were created.
    fn resolve_segments(&self, items: &mut [Item]) {
        let first_number = self.previous.root.count_segments();
        for item in items.iter_mut().filter(|item| item.segment.size == 0 && !self.is_open(item)) {
            item.segment = self.new_segments[(item.segment.number - first_number) as usize].segment;
        }
    }
}
