//! The trees of the history. A node is a list of items with disjoint, ascending ranges of keys, and an
//! item is a chunk or another node. Chunks may be at any depth.
//!
//! The root and the nodes are encoded with `postcard`. A node has up to 128 items. A key in the tree of segments is the
//! segment's number times 2^64, plus the size of all earlier files, and its stamp is the highest so far. The new nodes of that
//! tree get a segment of their own. The next segment, its *mirror*, has the same content.
//!
//! In an archive, each segment is one object, with the bytes of its file. Below the archive's URL, its name is
//! `CLUSTER_ID/AAAAAA/BBB/AAAAAABBBCCC-HASH`, where `AAAAAABBBCCC` is the segment's number in hexadecimal. In a directory, a
//! killed writer can leave a file whose name ends in `#` and a number, which nothing reads. The marker of a new cluster is
//! empty, and one that is added later has a random id in hexadecimal. A replica that reads another id verifies the archive
//! again.
//!
//! With encryption, an empty object `key-ID` beside the segments records each key. A block is then its encrypted payload and
//! its tag, and so is a whole chunk of a backup. The nonce is the first 8 bytes of the id's hash and the block's index, and the
//! associated data is that hash.

use serde::{Deserialize, Serialize};

use super::segment::SegmentId;

/// A chunk or a node, and where it is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Item {
    pub(super) first_key: u128,
    /// `last_key - first_key`. A node's content outside this range has been superseded or is listed elsewhere.
    pub(super) key_span: u128,
    /// The highest stamp of the chunks below.
    pub(super) stamp: u64,
    /// Zero for a chunk, and else one more than the greatest height in the node.
    pub(super) height: u32,
    /// Within a stored node, a size of zero stands for the segment of that node.
    pub(super) segment: SegmentId,
    /// For a node of the tree of segments, another segment with the same content.
    pub(super) mirror: Option<SegmentId>,
    pub(super) offset: u32,
    pub(super) size: u32,
}

impl Item {
    pub(super) fn get_last_key(&self) -> u128 {
        self.first_key.saturating_add(self.key_span)
    }

    /// Returns the part of the item within `first_key..=last_key`, if there is one.
    pub(super) fn clip_to(self, first_key: u128, last_key: u128) -> Option<Self> {
        let first_key = first_key.max(self.first_key);
        let key_span = last_key.min(self.get_last_key()).checked_sub(first_key)?;
        Some(Self { first_key, key_span, ..self })
    }
}

/// The sizes at which the history begins another segment or node. Only tests change them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryLimits {
    /// A segment ends with the chunk or node that reaches this size.
    pub segment_bytes: usize,
    /// The items in a node; at least 2.
    pub node_item_count: usize,
    /// The items in the root of a tree; at least 1.
    pub root_item_count: usize,
}

impl Default for HistoryLimits {
    fn default() -> Self {
        Self { segment_bytes: 15 << 20, node_item_count: 128, root_item_count: 1024 }
    }
}

/// The history's part of a checkpoint. Its size is bounded.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryRoot {
    /// The root of the tree of chunks.
    pub(super) chunks: Vec<Item>,
    /// The root of the tree of segments. A key is a segment's number, shifted by 64 bits, plus the size of
    /// the objects of all earlier segments. A stamp is the highest one up to the end of that segment.
    pub(super) segments: Vec<Item>,
    pub(super) last_segment: Option<SegmentId>,
    /// The size of the objects of all segments, deleted ones included.
    pub(super) end_offset: u64,
    pub(super) highest_stamp: u64,
    /// Chunks with a lower stamp are not resident. It is at least `deleted_stamp`.
    pub(super) released_stamp: u64,
    /// Chunks with a lower stamp are deleted.
    pub(super) deleted_stamp: u64,
}

impl HistoryRoot {
    /// Returns the number of segments, deleted ones included.
    pub fn count_segments(&self) -> u64 {
        self.last_segment.map_or(0, |id| id.number + 1)
    }
}
