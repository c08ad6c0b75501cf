//! Detects that the host of a virtual machine withholds the cores that this replica needs.
//!
//! Such a replica delays every request that it handles. Its round trips show that too, but under a backlog they cannot
//! be told from queues, which a successor would inherit. Steal time can. See `journal/degraded-replicas.md`.

use std::time::{Duration, Instant};

use crate::stages::{CoreTimes, convert_ticks};

/// Long enough for the counters of `/proc/stat`, whose unit is 10 ms.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// A replica is starved from this ratio of steal time to busy time on.
const MIN_STEAL_RATIO: f64 = 0.5;
/// That also needs this share of the time of all cores, because an idle machine has steal time at each wake-up.
const MIN_STEAL_SHARE: f64 = 0.125;

pub(super) struct StarvationMeter {
    last_sample: (Instant, CoreTimes),
}

impl StarvationMeter {
    pub(super) fn new() -> Self {
        Self { last_sample: (Instant::now(), CoreTimes::read_counters()) }
    }

    /// Returns whether the replica was starved since the last result, if an interval has passed.
    pub(super) fn poll_starved(&mut self) -> Option<bool> {
        (self.last_sample.0.elapsed() >= SAMPLE_INTERVAL).then(|| {
            let (start_time, start) = std::mem::replace(self, Self::new()).last_sample;
            let (end_time, end) = &self.last_sample;
            is_starved(&start, end, *end_time - start_time)
        })
    }
}

fn is_starved(start: &CoreTimes, end: &CoreTimes, interval: Duration) -> bool {
    let steal_time = convert_ticks(end.steal_ticks.saturating_sub(start.steal_ticks));
    let busy_time = convert_ticks(end.busy_ticks.saturating_sub(start.busy_ticks));
    // The sums of two affinities are unrelated.
    start.core_count == end.core_count
        && steal_time > busy_time.mul_f64(MIN_STEAL_RATIO)
        && steal_time > interval.mul_f64(MIN_STEAL_SHARE * end.core_count as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replica_is_starved_only_if_steal_time_is_high_against_its_work_and_its_cores() {
        let start = CoreTimes { core_count: 8, ..CoreTimes::default() };
        let samples =
            [(8, 29, 26, true), (8, 45, 15, false), (8, 2, 5, false), (16, 29, 26, false)];
        for (core_count, busy_ticks, steal_ticks, expected) in samples {
            let end = CoreTimes { core_count, busy_ticks, steal_ticks };
            assert_eq!(is_starved(&start, &end, convert_ticks(10)), expected, "{end:?}");
        }
        assert!(!is_starved(&CoreTimes::default(), &CoreTimes::default(), SAMPLE_INTERVAL));
    }
}
