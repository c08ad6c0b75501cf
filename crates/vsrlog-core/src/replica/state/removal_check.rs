//! The primary's verification of the copies that remain after a removal.
//!
//! A replica reports only the damage that it has found, and the operator erases a removed member. So the primary first
//! reads its own checkpoint, and each segment that the member may have, from its disk or from the archive. It repairs
//! damage from its peers, which still include that member.

use std::ops::Range;
use std::time::Duration;

use vsrlog_checkpoint::checkpoint::ChunkId;
use vsrlog_checkpoint::history_store::{CopyCheck, HistorySummary, HistoryWorkerId, IntactCopy};
use vsrlog_format::types::{Instant, ReplicaSet};

/// A client repeats its request for the removal. After this long without one, the check ends and its result is void.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub(super) struct RemovalCheck {
    pub(super) members: ReplicaSet,
    pub(super) requested_at: Instant,
    pub(super) verified_bytes: u64,
    /// The last chunk that was read, or `None` after all. The order of names carries over to later checkpoints.
    previous_chunk: Option<ChunkId>,
    /// The segments that remain to be read.
    numbers: Range<u64>,
}

impl RemovalCheck {
    pub(super) fn new(members: ReplicaSet, numbers: Range<u64>, now: Instant) -> Self {
        let previous_chunk = Some(ChunkId::default());
        Self { members, requested_at: now, verified_bytes: 0, previous_chunk, numbers }
    }

    pub(super) fn has_expired(&self, now: Instant) -> bool {
        now - self.requested_at >= REQUEST_TIMEOUT
    }

    /// Returns the next read and its worker, given this replica's `manifest` and `summary`, or `None` after
    /// the last.
    pub(super) fn find_next_read(
        &self,
        manifest: Option<ChunkId>,
        summary: &HistorySummary,
    ) -> Option<(HistoryWorkerId, CopyCheck)> {
        if let Some((manifest, previous)) = manifest.zip(self.previous_chunk) {
            return Some((HistoryWorkerId::Local, CopyCheck::Chunks { manifest, previous }));
        }
        let number =
            self.numbers.clone().next_back().filter(|&number| number >= summary.deleted_end)?;
        let worker_id = if number < summary.evicted_end {
            HistoryWorkerId::Archive
        } else {
            HistoryWorkerId::Local
        };
        Some((worker_id, CopyCheck::Segment(number)))
    }

    pub(super) fn record_intact(&mut self, check: CopyCheck, copy: IntactCopy, size_bytes: u64) {
        // The step may belong to an earlier removal.
        let is_current = match check {
            CopyCheck::Chunks { previous, .. } => self.previous_chunk == Some(previous),
            CopyCheck::Segment(number) => self.numbers.end == number + 1,
        };
        if is_current {
            self.verified_bytes += size_bytes;
            match copy {
                IntactCopy::ChunksThrough(id) => self.previous_chunk = Some(id),
                IntactCopy::AllChunks => self.previous_chunk = None,
                IntactCopy::Segment(number) => self.numbers.end = number,
            }
        }
    }
}
