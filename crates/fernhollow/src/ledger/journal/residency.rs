//! Which part of the history `apply` can need, and which must therefore stay on the local disk.
//!
//! It needs the ops that decided an id of the window. The stamp of a history chunk is at least the last
//! op that it describes, so all chunks before the first such op can be released. Ops whose ids are above the
//! window are *pinned*: they stay resident, and [copies](super::relocation) of their chunks let later ops go.

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};
use vsrlog::{CheckpointError, CheckpointWriter};

use super::relocation::Relocation;
use super::transfer_chunks::ChunkSummary;
use crate::ledger::history::{IdWindow, MAX_LEAD_MS};

/// The resident ops are divided into about this many intervals, which are released one at a time.
const INTERVAL_COUNT: u64 = 256;
/// An interval spans at most this fraction of its age, because the window can be shortened to any length.
const AGE_DIVISOR: u64 = 16;
const MIN_INTERVAL_MS: u64 = 100;

/// Consecutive ops.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Interval {
    last_op: u64,
    /// The log time of one of its first ops.
    timestamp_ms: u64,
    id_times_ms: RangeInclusive<u64>,
}

/// Resident ops before `first_resident_op`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct PinnedOps {
    ops: Range<u64>,
    id_times_ms: RangeInclusive<u64>,
    /// None of their chunks has a lower stamp.
    stamp: u64,
}

/// Released ops whose ids are above the window.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct FutureIds {
    first_op: u64,
    id_times_ms: RangeInclusive<u64>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Residency {
    first_resident_op: u64,
    /// The ops of the journal from `first_resident_op` on.
    intervals: VecDeque<Interval>,
    /// Each released id has an earlier time, or is among `future_ids`.
    released_id_end_ms: u64,
    future_ids: Option<FutureIds>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pinned_ops: Vec<PinnedOps>,
}

pub(super) fn join_ranges(
    first: &RangeInclusive<u64>,
    second: &RangeInclusive<u64>,
) -> RangeInclusive<u64> {
    *first.start().min(second.start())..=*first.end().max(second.end())
}

fn get_max_interval_ms(window: &IdWindow) -> u64 {
    window.end_ms.saturating_sub(window.start_ms) / INTERVAL_COUNT
}

impl Residency {
    pub(super) fn get_first_resident_op(&self) -> u64 {
        self.first_resident_op
    }

    /// Returns the stamp below which chunks are released.
    pub(super) fn get_resident_stamp(&self) -> u64 {
        self.pinned_ops.iter().map(|pinned| pinned.stamp).fold(self.first_resident_op, u64::min)
    }

    pub(super) fn has_pinned_ops(&self) -> bool {
        !self.pinned_ops.is_empty()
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
            .chain(self.pinned_ops.iter().map(|pinned| pinned.id_times_ms.clone()))
    }

    /// Returns a stamp below which the chunks have only ids below `window`, or a copy, so that they can be freed.
    pub(super) fn get_deletable_op_end(&self, window: &IdWindow) -> u64 {
        if self.released_id_end_ms > window.start_ms {
            return 0;
        }
        self.future_ids.iter().map(|ids| ids.first_op).fold(self.get_resident_stamp(), u64::min)
    }

    /// Like [`Residency::update_intervals`], before the fourth format. A replay depends on it, so it must not change.
    pub(super) fn update_legacy_intervals(&mut self, chunks: Vec<ChunkSummary>, window: &IdWindow) {
        let interval_ms = get_max_interval_ms(window);
        for ChunkSummary { last_op, timestamp_ms, id_times_ms } in chunks {
            match self.intervals.back_mut() {
                Some(last) if timestamp_ms.wrapping_sub(last.timestamp_ms) <= interval_ms => {
                    last.last_op = last_op;
                    last.id_times_ms = join_ranges(&last.id_times_ms, &id_times_ms);
                }
                _ => self.intervals.push_back(Interval { last_op, timestamp_ms, id_times_ms }),
            }
        }
        self.release_intervals(window, u64::MAX);
    }

    /// Adds the new chunks of the journal, which ends at `write_op`, and releases the ops that have no id in `window`.
    pub(super) fn update_intervals(
        &mut self,
        chunks: Vec<ChunkSummary>,
        window: &IdWindow,
        write_op: u64,
    ) {
        for ChunkSummary { last_op, timestamp_ms, id_times_ms } in chunks {
            self.intervals.push_back(Interval { last_op, timestamp_ms, id_times_ms });
        }
        let mut pinned_ops = std::mem::take(&mut self.pinned_ops);
        pinned_ops
            .retain(|pinned| !self.try_release_ids(pinned.stamp, &pinned.id_times_ms, window));
        self.pinned_ops = pinned_ops;
        self.release_intervals(window, window.end_ms);
        if self.intervals.is_empty() {
            self.first_resident_op = write_op + 1;
        }
        self.merge_intervals(get_max_interval_ms(window));
    }

    /// Pins the intervals that have an id after `max_id_time_ms`, and stops at any other resident one.
    fn release_intervals(&mut self, window: &IdWindow, max_id_time_ms: u64) {
        while let Some(Interval { last_op, id_times_ms, .. }) = self.intervals.front().cloned() {
            let ops = self.first_resident_op..last_op + 1;
            if !self.try_release_ids(ops.start, &id_times_ms, window) {
                if *id_times_ms.end() <= max_id_time_ms {
                    break;
                }
                self.pinned_ops.push(PinnedOps { stamp: ops.start, ops, id_times_ms });
            }
            self.first_resident_op = last_op + 1;
            self.intervals.pop_front();
        }
        if let Some(ids) = self.future_ids.take_if(|ids| *ids.id_times_ms.end() < window.start_ms) {
            self.released_id_end_ms = self.released_id_end_ms.max(ids.id_times_ms.end() + 1);
        }
    }

    /// Records the ids of the chunks from stamp `first_op` on as released, and returns whether `window` allows that.
    fn try_release_ids(
        &mut self,
        first_op: u64,
        id_times_ms: &RangeInclusive<u64>,
        window: &IdWindow,
    ) -> bool {
        if *id_times_ms.end() < window.start_ms {
            self.released_id_end_ms = self.released_id_end_ms.max(id_times_ms.end() + 1);
        } else if window.is_closed_future(id_times_ms) {
            let new_ids = FutureIds { first_op, id_times_ms: id_times_ms.clone() };
            let ids = self.future_ids.get_or_insert(new_ids);
            ids.first_op = ids.first_op.min(first_op);
            ids.id_times_ms = join_ranges(&ids.id_times_ms, id_times_ms);
        } else {
            return false;
        }
        true
    }

    fn merge_intervals(&mut self, max_interval_ms: u64) {
        let mut remaining = std::mem::take(&mut self.intervals);
        let latest_ms = remaining.back().map_or(0, |interval| interval.timestamp_ms);
        while let Some(interval) = remaining.pop_front() {
            let end_ms = remaining.front().unwrap_or(&interval).timestamp_ms;
            let max_duration_ms = (latest_ms.abs_diff(end_ms) / AGE_DIVISOR)
                .min(max_interval_ms)
                .max(MIN_INTERVAL_MS);
            // The ids from before a reset of log time stay apart from later ones.
            if let Some(last) = self.intervals.back_mut()
                && end_ms.wrapping_sub(last.timestamp_ms) <= max_duration_ms
                && let id_times_ms = join_ranges(&last.id_times_ms, &interval.id_times_ms)
                && *id_times_ms.end() <= end_ms + MAX_LEAD_MS
            {
                (last.last_op, last.id_times_ms) = (interval.last_op, id_times_ms);
            } else {
                self.intervals.push_back(interval);
            }
        }
    }

    /// Gives the pinned ops `stamp`, if the previous checkpoint, which ends at `saved_op`, has them all and their
    /// copy is small enough.
    pub(super) fn relocate_pinned_ops(
        &mut self,
        writer: &mut CheckpointWriter<'_>,
        window: &IdWindow,
        saved_op: u64,
        stamp: u64,
    ) -> Result<(), CheckpointError> {
        if self.pinned_ops.last().is_none_or(|pinned| pinned.ops.end > saved_op + 1) {
            return Ok(());
        }
        let relocation = Relocation {
            copied_ops: self.pinned_ops.iter().map(|pinned| pinned.ops.clone()).collect(),
            released_ops: self.get_resident_stamp()..self.first_resident_op,
            window_start_ms: window.start_ms,
            stamp,
        };
        if let Some(expired_end_ms) = relocation.copy_chunks(writer)? {
            self.released_id_end_ms = self.released_id_end_ms.max(expired_end_ms);
            self.pinned_ops.iter_mut().for_each(|pinned| pinned.stamp = stamp);
        }
        Ok(())
    }
}
