//! How long the latency takes to return to its level from before the faults.

use std::ops::Range;
use std::time::Duration;

use super::{RequestTiming, compute_latency};

const SECOND: Duration = Duration::from_secs(1);
const RECOVERED_SECOND_COUNT: u32 = 5;
const MAX_P99_FACTOR: f64 = 2.0;

/// Returns the longest time, in whole seconds, from one of `start_times` to the first of five
/// consecutive seconds whose requests each have at most twice the p99 of those in `baseline`.
/// Returns `None` if `baseline` has no request, or if those seconds do not end by `load_end`.
pub(crate) fn find_recovery_time(
    timings: &[RequestTiming],
    baseline: Range<Duration>,
    start_times: &[Duration],
    load_end: Duration,
) -> Option<Duration> {
    let mut timings: Vec<_> = timings.iter().collect();
    timings.sort_unstable_by_key(|timing| timing.intended);
    let list_scheduled = |interval: Range<Duration>| {
        let [start, end] = [interval.start, interval.end.max(interval.start)]
            .map(|time| timings.partition_point(|timing| timing.intended < time));
        timings[start..end].iter().copied()
    };
    // A request that the first fault delayed must not raise the limit.
    let undisturbed =
        list_scheduled(baseline.clone()).filter(|timing| timing.completed <= baseline.end);
    undisturbed.clone().next()?;
    let max_p99_ms = MAX_P99_FACTOR * compute_latency(undisturbed).p99_ms;
    let find_time = |&start: &Duration| {
        let (mut recovered_at, mut time) = (start, start);
        while time < recovered_at + RECOVERED_SECOND_COUNT * SECOND {
            let p99_ms = compute_latency(list_scheduled(time..time + SECOND)).p99_ms;
            time = Some(time + SECOND).filter(|&end| end <= load_end)?;
            if p99_ms > max_p99_ms {
                recovered_at = time;
            }
        }
        Some(recovered_at - start)
    };
    start_times.iter().map(find_time).collect::<Option<Vec<_>>>()?.into_iter().max()
}
