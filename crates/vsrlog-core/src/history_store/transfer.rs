//! Finds the pieces of the segments that a state transfer must fetch before it installs its checkpoint.

use std::ops::Range;
use std::sync::Arc;

use super::index::HistoryRoot;
use super::reader::History;
use super::store::TieredStore;
use crate::checkpoint::{CheckpointError, ChunkId};

/// One call reads at most this many complete segments, because peers wait behind it.
const MAX_VERIFIED_COUNT: usize = 4;

pub(crate) struct SegmentTransfer {
    history: History,
    store: Arc<TieredStore>,
    /// The segments of `history` that were found complete.
    complete: Range<u64>,
    /// The size of the segments after the one whose pieces were last returned.
    pub(crate) later_bytes: u64,
}

impl SegmentTransfer {
    pub(crate) fn new(store: Arc<TieredStore>) -> Self {
        let history = History {
            store: Arc::clone(&store) as _,
            root: Arc::default(),
            cache: Arc::default(),
            lowest_stamp: 0,
            uses_archive: false,
        };
        Self { history, store, complete: 0..0, later_bytes: 0 }
    }

    /// Returns the missing pieces of the first incomplete segment of `root` from `first_number` on, or
    /// `None` if it takes another call to tell.
    ///
    /// The segments of the replica's previous checkpoint are exempt: the transfer discards no copy of them.
    pub(crate) fn list_missing(
        &mut self,
        root: &Arc<HistoryRoot>,
        first_number: u64,
    ) -> Result<Option<Vec<ChunkId>>, CheckpointError> {
        let last_segment = self.store.lock_state().holdings.last_segment;
        let first_number = first_number.max(last_segment.map_or(0, |id| id.number + 1));
        if self.history.root != *root || !self.complete.contains(&first_number) {
            (self.history.root, self.history.lowest_stamp) = (Arc::clone(root), root.deleted_stamp);
            self.complete = first_number..first_number;
        }
        for (index, id) in self.history.iter_segments(self.complete.end).enumerate() {
            if index == MAX_VERIFIED_COUNT {
                return Ok(None);
            }
            let id = id?;
            let missing = self.store.prepare_copy(id, &mut drop)?;
            if !missing.is_empty() {
                let entry = self.history.find_segment(id.number)?;
                self.later_bytes = entry.map_or(0, |it| root.end_offset - it.range.end.offset);
                return Ok(Some(missing));
            }
            self.complete.end = id.number + 1;
        }
        Ok(Some(Vec::new()))
    }
}
