//! Finds the block ranges of the segments that a state transfer must fetch before it installs its checkpoint.
//!
//! A checkpoint takes the place of log entries, and its new segments are part of it. So a replica that
//! installs a peer's checkpoint may leave a segment to the background only if a replication quorum of other
//! voters holds it, or the archive does. Otherwise its own log or its erased disk may have been one of the
//! copies that a reply promised, and it fetches the segment before it acknowledges anything.
//!
//! Replicas report numbers of segments. A number counts only together with the [`Lineage`] that shows
//! which segment it stands for.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use vsrlog_format::quorum::Membership;
use vsrlog_format::types::ReplicaId;

use super::index::HistoryRoot;
use super::reader::History;
use super::segment::SegmentId;
use super::store::TieredStore;
use super::{HistorySummary, Lineage};
use crate::checkpoint::{CheckpointError, ChunkId};

/// One call reads at most this many complete segments, because peers wait behind it.
const MAX_VERIFIED_COUNT: usize = 4;

/// What the linked peers report of their histories during a state transfer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SegmentSources {
    /// The current membership.
    pub membership: Membership,
    /// The latest summary of each peer.
    pub summaries: Vec<(ReplicaId, HistorySummary)>,
    /// The segment of which the previous attempt has found a block range lost.
    pub lost_number: Option<u64>,
    /// Whether the segments may take the space of the reserve.
    pub may_use_reserve: bool,
}

pub(crate) struct SegmentTransfer {
    history: History,
    pub store: Arc<TieredStore>,
    /// The segments of `history` that were found complete.
    complete: Range<u64>,
    /// The size of the segments after the one whose block ranges were last returned.
    pub later_bytes: u64,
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

    /// Returns the missing block ranges of the first incomplete segment of `root` that may not be left to the
    /// background, or `None` if it takes another call to tell.
    pub(crate) fn list_missing(
        &mut self,
        root: &Arc<HistoryRoot>,
        sources: &SegmentSources,
    ) -> Result<Option<Vec<ChunkId>>, CheckpointError> {
        if self.history.root != *root {
            (self.history.root, self.history.lowest_stamp) = (Arc::clone(root), root.deleted_stamp);
            self.complete = 0..0;
        }
        if let Some(number) = sources.lost_number {
            self.store.lock_state().record_loss(number);
        }
        let first_number = self.find_first_required_number(sources)?;
        if !self.complete.contains(&first_number) {
            self.complete = first_number..first_number;
        }
        for (index, id) in self.history.iter_segments(self.complete.end).enumerate() {
            if index == MAX_VERIFIED_COUNT {
                return Ok(None);
            }
            let id = id?;
            let is_lost = self.store.lock_state().inventory.lost.contains(&id.number);
            if is_lost && !self.is_resident(id.number)? {
                self.complete.end = id.number + 1;
                continue;
            }
            let missing = self.store.prepare_transfer(id, sources.may_use_reserve)?;
            if !missing.is_empty() {
                let entry = self.history.find_segment(id.number)?;
                self.later_bytes =
                    entry.map_or(0, |entry| root.end_offset - entry.range.end.offset);
                return Ok(Some(missing));
            }
            self.complete.end = id.number + 1;
        }
        Ok(Some(Vec::new()))
    }

    fn is_resident(&self, number: u64) -> Result<bool, CheckpointError> {
        let lowest_stamp = self.history.root.released_stamp;
        Ok(History { lowest_stamp, ..self.history.clone() }.find_segment(number)?.is_some())
    }

    fn find_first_required_number(&self, sources: &SegmentSources) -> Result<u64, CheckpointError> {
        let mut summaries = sources.summaries.clone();
        summaries.sort_by_key(|(_, summary)| Reverse(summary.get_dropped_end()));
        let (mut dropped_end, mut complete_ends) = (0, Vec::new());
        for (replica, summary) in summaries {
            let is_prefix = self.check_lineage(summary.lineage, dropped_end)?;
            // A peer that is ahead cannot be checked, and nobody may have what it has dropped.
            if is_prefix != Some(false) {
                dropped_end = dropped_end.max(summary.get_dropped_end());
            }
            if is_prefix == Some(true) {
                complete_ends
                    .push((replica, summary.complete_end.min(summary.lineage.segment_count)));
            }
        }
        let number = dropped_end.max(sources.membership.find_replicated_value(complete_ends));
        // The transfer discards no copy of the segments of the replica's previous checkpoint.
        let last_segment = self.store.lock_state().inventory.last_segment;
        let own = last_segment.map(SegmentId::get_lineage).unwrap_or_default();
        Ok(if self.check_lineage(own, number)? == Some(true) { own.segment_count } else { number })
    }

    /// Returns whether the history begins with `lineage`, or `None` if that ends after the history, with a
    /// deleted segment, or before segment `first_number`, whose predecessors no peer needs to supply.
    fn check_lineage(
        &self,
        lineage: Lineage,
        first_number: u64,
    ) -> Result<Option<bool>, CheckpointError> {
        if lineage.segment_count <= first_number {
            return Ok(None);
        }
        let entry = self.history.find_segment(lineage.segment_count - 1)?;
        Ok(entry.map(|entry| entry.id.get_lineage() == lineage))
    }
}
