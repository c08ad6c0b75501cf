//! The id times whose records may have left the local disk.
//!
//! A checkpoint releases the ids below the window, and those far above it if they are many. When it does so is no input of
//! `apply`, so the time of a decided id is *closed* as soon as its record qualifies. With an archive, the
//! window excludes closed times, also after a reset of log time, and so no commit reads the archive.
//!
//! A second instance has the times of the deleted ids. A checkpoint frees only records below the window, so
//! only those times are closed in it. The window excludes them also without an archive.

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

/// Beyond this, ranges are merged, which can close times that have no id.
const MAX_RANGE_COUNT: usize = 256;

/// Ranges of id time in ascending order, none of which touches another.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct TimeRanges(Vec<Range<u64>>);

impl TimeRanges {
    fn iter_ranges_before(&self, end_ms: u64) -> impl Iterator<Item = Range<u64>> {
        self.0
            .iter()
            .map(move |range| range.start..range.end.min(end_ms))
            .filter(|range| !range.is_empty())
    }

    #[inline]
    fn insert_range(&mut self, mut range: Range<u64>) {
        let ranges = &mut self.0;
        let first = ranges.partition_point(|stored| stored.end < range.start);
        if ranges
            .get(first)
            .is_some_and(|stored| stored.start <= range.start && range.end <= stored.end)
        {
            return;
        }
        let end = ranges.partition_point(|stored| stored.start <= range.end);
        for touched in ranges.drain(first..end) {
            range = range.start.min(touched.start)..range.end.max(touched.end);
        }
        let time_ms = range.end;
        ranges.insert(first, range);
        if ranges.len() > MAX_RANGE_COUNT {
            self.merge_smallest_gap(time_ms);
        }
    }

    /// Fills the gap that is smallest relative to its distance from `time_ms`. The gap that a recent
    /// jump of log time has left, to which a reset returns, is therefore filled last.
    #[cold]
    fn merge_smallest_gap(&mut self, time_ms: u64) {
        let ranges = &mut self.0;
        let compute_ratio = |&index: &usize| {
            let gap = ranges[index - 1].end..ranges[index].start;
            let distance_ms = gap.start.abs_diff(time_ms).max(gap.end.abs_diff(time_ms));
            (u128::from(gap.end - gap.start) << 64) / u128::from(distance_ms)
        };
        let index = (1..ranges.len()).min_by_key(compute_ratio).expect("there are several ranges");
        ranges[index - 1].end = ranges.remove(index).end;
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::ledger) struct ClosedIds {
    /// Together, these two contain the time of each id in the journal.
    open: TimeRanges,
    closed: TimeRanges,
    /// The last id time that the window accepts, if its latest move excluded the closed times.
    pub(super) max_time_ms: Option<u64>,
}

impl ClosedIds {
    #[inline]
    pub(super) fn add_decided_times(&mut self, times_ms: Range<u64>) {
        self.open.insert_range(times_ms);
    }

    /// Returns the instance for the deleted ids, given that each has a time before `end_ms`. The closed
    /// times of `freed` before `freed_end_ms` stay closed.
    pub(super) fn select_deleted_ids(&self, end_ms: u64, freed: &Self, freed_end_ms: u64) -> Self {
        let mut open = TimeRanges(self.closed.iter_ranges_before(end_ms).collect());
        self.open.iter_ranges_before(end_ms).for_each(|range| open.insert_range(range));
        let closed =
            TimeRanges(freed.closed.iter_ranges_before(end_ms.min(freed_end_ms)).collect());
        Self { open, closed, max_time_ms: freed.max_time_ms }
    }

    pub(super) fn is_closed(&self, time_ms: u64) -> bool {
        !self.find_gap(time_ms).contains(&time_ms)
    }

    pub(super) fn has_open_times(&self, times_ms: &RangeInclusive<u64>) -> bool {
        self.open
            .0
            .iter()
            .any(|range| range.start <= *times_ms.end() && *times_ms.start() < range.end)
    }

    /// Closes the times of the decided ids that are not within `resident_ms`.
    pub(super) fn close_times_outside(&mut self, resident_ms: Range<u64>) {
        let Self { open: TimeRanges(open), closed, .. } = self;
        if open.first().is_some_and(|range| range.start < resident_ms.start)
            || open.last().is_some_and(|range| range.end > resident_ms.end)
        {
            open.retain_mut(|range| {
                let below = range.start..range.end.min(resident_ms.start);
                let above = range.start.max(resident_ms.end)..range.end;
                for part in [below, above].into_iter().filter(|part| !part.is_empty()) {
                    closed.insert_range(part);
                }
                *range = range.start.max(resident_ms.start)..range.end.min(resident_ms.end);
                !range.is_empty()
            });
        }
    }

    /// Returns the gap between closed times that contains `time_ms`, or else the next one.
    pub(super) fn find_gap(&self, time_ms: u64) -> Range<u64> {
        let (earlier, later) =
            self.closed.0.split_at(self.closed.0.partition_point(|range| range.start <= time_ms));
        earlier.last().map_or(0, |range| range.end)
            ..later.first().map_or(u64::MAX, |range| range.start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merging_keeps_every_decided_time_and_the_gap_of_a_jump() {
        let (hour_ms, jump_start_ms) = (3_600_000, 1_000 * 86_400_000);
        let daily_times_ms = (0..=1_000).map(|day| day * 86_400_000);
        let future_times_ms = (0..1_000).map(|index| jump_start_ms + hour_ms + index * 5_000);
        let times_ms: Vec<u64> = daily_times_ms.chain(future_times_ms).collect();
        let mut ids = ClosedIds::default();
        for &time_ms in &times_ms {
            ids.add_decided_times(time_ms..time_ms + 1);
            ids.close_times_outside(time_ms + 1..u64::MAX);
        }
        assert_eq!(ids.closed.0.len(), MAX_RANGE_COUNT);
        assert!(times_ms.iter().all(|time_ms| !ids.find_gap(*time_ms).contains(time_ms)));
        assert_eq!(ids.find_gap(jump_start_ms + 1), jump_start_ms + 1..jump_start_ms + hour_ms);
    }
}
