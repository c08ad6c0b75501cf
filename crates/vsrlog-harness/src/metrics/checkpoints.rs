//! The checkpoint metrics. Replicas count per boot, so each metric is a sum of increments between
//! consecutive status samples.

use std::ops::Range;
use std::time::Duration;

use vsrlog_format::types::BootId;

use super::StatusSample;

/// The part of a status that concerns checkpoints.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct CheckpointCounters {
    pub(crate) boot_id: BootId,
    pub(crate) completed_count: u64,
    pub(crate) transfer_count: u64,
    pub(crate) is_fetching: bool,
}

/// Yields each increment of a counter, with an interval in which it happened.
fn list_increments(
    samples: &[StatusSample],
    get_count: fn(&CheckpointCounters) -> u64,
) -> impl Iterator<Item = (Range<Duration>, u64)> {
    samples.array_windows().filter_map(move |[before, after]| {
        let is_same_boot = before.checkpoints.boot_id == after.checkpoints.boot_id;
        let previous_count = if is_same_boot { get_count(&before.checkpoints) } else { 0 };
        let increment = get_count(&after.checkpoints).saturating_sub(previous_count);
        (increment > 0).then_some((before.queried..after.answered, increment))
    })
}

/// Counts the checkpoints that one replica certainly completed within any of `intervals`.
pub(crate) fn count_checkpoints(samples: &[StatusSample], intervals: &[Range<Duration>]) -> u64 {
    let is_within = |time: &Range<Duration>| {
        intervals.iter().any(|interval| interval.start <= time.start && time.end <= interval.end)
    };
    let increments = list_increments(samples, |counters| counters.completed_count);
    increments.filter(|(time, _)| is_within(time)).map(|(_, increment)| increment).sum()
}

/// Counts the transfers that one replica may have begun after `start`.
pub(crate) fn count_transfers(samples: &[StatusSample], start: Duration) -> u64 {
    let increments = list_increments(samples, |counters| counters.transfer_count);
    increments.filter(|(time, _)| time.end >= start).map(|(_, increment)| increment).sum()
}

/// Returns the intervals in which one replica was seen fetching a checkpoint.
pub(crate) fn list_fetch_intervals(samples: &[StatusSample]) -> Vec<Range<Duration>> {
    let get_state =
        |sample: &StatusSample| (sample.checkpoints.boot_id, sample.checkpoints.is_fetching);
    (samples.chunk_by(|a, b| get_state(a) == get_state(b)))
        .filter(|run| run[0].checkpoints.is_fetching)
        .map(|run| run[0].answered..run[run.len() - 1].queried)
        .collect()
}
