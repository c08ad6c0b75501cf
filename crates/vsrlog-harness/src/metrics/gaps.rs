//! A commit gap is an interval without any reply, during all of which some request was waiting.
//!
//! Entry points can commit and answer what a killed primary had prepared, while no new request can
//! commit. So a `kill_with_backlog` also starts a gap that only a reply with an op after the backlog ends.

use std::ops::Range;
use std::time::Duration;

use super::RequestTiming;

/// The commit gaps of a run. They may overlap.
pub(crate) struct CommitGaps(Vec<Range<Duration>>);

impl CommitGaps {
    /// Finds the gaps in `timings`, which are sorted by `completed`. A request waits from its
    /// intended send time. The `excluded` intervals are cut out of every gap.
    pub(crate) fn find(timings: &[RequestTiming], excluded: &[Range<Duration>]) -> Self {
        let mut gaps: Vec<Range<Duration>> = Vec::new();
        // Walking backwards, `gap` ends at the latest reply not yet passed, and starts at the
        // earliest intended time of all requests that complete then or later.
        let mut gap = Duration::MAX..timings.last().map_or(Duration::ZERO, |last| last.completed);
        for timing in timings.iter().rev() {
            if timing.op.is_some() {
                gaps.push(gap.start.max(timing.completed)..gap.end);
                gap.end = timing.completed;
            }
            gap.start = gap.start.min(timing.intended);
        }
        gaps.push(gap);
        gaps.reverse();
        for interval in excluded {
            let split_gap = |gap: Range<Duration>| {
                [gap.start..gap.end.min(interval.start), gap.start.max(interval.end)..gap.end]
            };
            gaps = gaps.into_iter().flat_map(split_gap).filter(|gap| !gap.is_empty()).collect();
        }
        gaps.retain(|gap| !gap.is_empty());
        Self(gaps)
    }

    /// Adds the time from `kill_time` to the first reply with an op after `head_op`, the end of the backlog.
    pub(crate) fn add_gap_after_backlog(
        &mut self,
        timings: &[RequestTiming],
        kill_time: Duration,
        head_op: u64,
    ) {
        let first_reply = timings.iter().find(|timing| timing.op > Some(head_op));
        let gap = first_reply.or(timings.last()).map(|timing| kill_time..timing.completed);
        self.0.extend(gap.filter(|gap| !gap.is_empty()));
    }

    /// Returns the length of the longest gap that overlaps `window`, as [`find_longest`] counts it.
    pub(crate) fn get_longest(&self, window: Range<Duration>) -> Duration {
        find_longest(self.0.iter().cloned(), window)
    }

    /// Returns the longest gap in the window of each fault.
    pub(crate) fn get_longest_per_fault(&self, faults: &[Range<Duration>]) -> Vec<Duration> {
        list_fault_windows(faults).map(|window| self.get_longest(window)).collect()
    }
}

/// Returns the longest latency of any request in the window of each fault. Unlike a gap, it does not end
/// at the reply to another request, so it shows a fault that delays only some clients.
pub(crate) fn find_longest_wait_per_fault(
    timings: &[RequestTiming],
    faults: &[Range<Duration>],
) -> Vec<Duration> {
    let waits = timings.iter().map(|timing| timing.intended..timing.completed);
    list_fault_windows(faults).map(|window| find_longest(waits.clone(), window)).collect()
}

/// The window of a fault lasts from its start until it has ended and the next fault starts.
fn list_fault_windows(faults: &[Range<Duration>]) -> impl Iterator<Item = Range<Duration>> {
    faults.iter().map(|fault| {
        let starts = faults.iter().map(|other| other.start);
        let next_start = starts.filter(|&start| start > fault.start).min();
        fault.start..next_start.unwrap_or(Duration::MAX).max(fault.end)
    })
}

/// Returns the length of the longest of `intervals` that overlaps `window`. It includes any part before the
/// window, and none after it: the interval that a fault prolongs starts before that fault, and must not
/// count for the previous one.
fn find_longest(
    intervals: impl Iterator<Item = Range<Duration>>,
    window: Range<Duration>,
) -> Duration {
    intervals
        .filter(|interval| interval.end > window.start && interval.start < window.end)
        .map(|interval| interval.end.min(window.end).saturating_sub(interval.start))
        .max()
        .unwrap_or_default()
}
