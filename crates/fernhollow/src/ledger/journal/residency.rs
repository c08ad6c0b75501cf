//! Which part of the history `apply` can need, and which must therefore stay on the local disk.
//!
//! It needs the ops that decided an id of the window. The stamp of a history chunk is at least the last
//! op that it describes, so all chunks before the first such op can be released.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::transfer_chunks::ChunkSummary;
use crate::ledger::history::{IdWindow, MAX_RESIDENT_LEAD_MS};

/// The resident ops are divided into about this many intervals, which are released one at a time.
const INTERVAL_COUNT: u64 = 256;

/// Consecutive ops.
#[derive(Clone, Serialize, Deserialize)]
struct Interval {
    last_op: u64,
    /// The log time of one of its first ops.
    timestamp_ms: u64,
    id_times_ms: RangeInclusive<u64>,
}

/// Released ops whose ids are above the window.
#[derive(Clone, Serialize, Deserialize)]
struct FutureIds {
    first_op: u64,
    id_times_ms: RangeInclusive<u64>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Residency {
    first_resident_op: u64,
    /// The ops of the journal from `first_resident_op` on.
    intervals: VecDeque<Interval>,
    /// Each released id has an earlier time, or is among `future_ids`.
    released_id_end_ms: u64,
    future_ids: Option<FutureIds>,
}

fn join_ranges(first: &RangeInclusive<u64>, second: &RangeInclusive<u64>) -> RangeInclusive<u64> {
    *first.start().min(second.start())..=*first.end().max(second.end())
}

impl Residency {
    pub(super) fn get_first_resident_op(&self) -> u64 {
        self.first_resident_op
    }

    /// Yields ranges that together contain the time of each released id.
    pub(super) fn iter_released_times_ms(&self) -> impl Iterator<Item = RangeInclusive<u64>> {
        (self.released_id_end_ms.checked_sub(1).map(|last_ms| 0..=last_ms).into_iter())
            .chain(self.future_ids.iter().map(|ids| ids.id_times_ms.clone()))
    }

    /// Yields ranges that together contain the time of each id of the journal.
    pub(super) fn iter_id_times_ms(&self) -> impl Iterator<Item = RangeInclusive<u64>> {
        (self.iter_released_times_ms())
            .chain(self.intervals.iter().map(|interval| interval.id_times_ms.clone()))
    }

    /// Returns an op before which all ids are below `window`, so that their records can be freed.
    pub(super) fn get_deletable_op_end(&self, window: &IdWindow) -> u64 {
        if self.released_id_end_ms > window.start_ms {
            return 0;
        }
        self.future_ids.as_ref().map_or(self.first_resident_op, |ids| ids.first_op)
    }

    /// Adds the new chunks of the journal, and releases the ops that have no id in `window`.
    pub(super) fn update_intervals(&mut self, chunks: Vec<ChunkSummary>, window: &IdWindow) {
        let interval_ms = window.end_ms.saturating_sub(window.start_ms) / INTERVAL_COUNT;
        for ChunkSummary { last_op, timestamp_ms, id_times_ms } in chunks {
            match self.intervals.back_mut() {
                Some(last) if timestamp_ms.wrapping_sub(last.timestamp_ms) <= interval_ms => {
                    last.last_op = last_op;
                    last.id_times_ms = join_ranges(&last.id_times_ms, &id_times_ms);
                }
                _ => self.intervals.push_back(Interval { last_op, timestamp_ms, id_times_ms }),
            }
        }
        while let Some(Interval { last_op, id_times_ms, .. }) = self.intervals.front().cloned() {
            if *id_times_ms.end() < window.start_ms {
                self.released_id_end_ms = self.released_id_end_ms.max(id_times_ms.end() + 1);
            } else if *id_times_ms.start() > window.end_ms + MAX_RESIDENT_LEAD_MS {
                let first_op = self.first_resident_op;
                let new_ids = FutureIds { first_op, id_times_ms: id_times_ms.clone() };
                let ids = self.future_ids.get_or_insert(new_ids);
                ids.id_times_ms = join_ranges(&ids.id_times_ms, &id_times_ms);
            } else {
                break;
            }
            self.first_resident_op = last_op + 1;
            self.intervals.pop_front();
        }
        if let Some(ids) = self.future_ids.take_if(|ids| *ids.id_times_ms.end() < window.start_ms) {
            self.released_id_end_ms = self.released_id_end_ms.max(ids.id_times_ms.end() + 1);
        }
    }
}
