//! Converts a worker's times to the coordinator's clock.
//!
//! The verifier requires that no operation is answered before an earlier one was sent. A poll shows
//! the offset between the clocks only to within its round trip, so a send time is converted to the
//! earliest time that it can have been, and a reply time to the latest. An error of the clocks then
//! never appears as a violation, and a violation shorter than that error goes unnoticed.

/// Each of two clocks is slewed by at most 0.05%.
const ELAPSED_NS_PER_DRIFT_NS: i64 = 1000;
/// The polls on each side of a time that are considered, because a single one may have been slow.
const NEIGHBOR_COUNT: usize = 4;

/// The coordinator read `remote_ns` between the worker's `sent_ns` and `received_ns`.
#[derive(Clone, Copy)]
struct Sample {
    sent_ns: i64,
    remote_ns: i64,
    received_ns: i64,
}

#[derive(Default)]
pub(super) struct ClockSamples(Vec<Sample>);

impl ClockSamples {
    pub(super) fn add_sample(&mut self, sent_ns: u64, remote_ns: u64, received_ns: u64) {
        let [sent_ns, remote_ns, received_ns] =
            [sent_ns, remote_ns, received_ns].map(|time_ns| time_ns as i64);
        self.0.push(Sample { sent_ns, remote_ns, received_ns });
    }

    /// Returns the earliest and the latest time of the coordinator at the worker's `time_ns`.
    pub(super) fn convert_time(&self, time_ns: u64) -> [u64; 2] {
        let time_ns = time_ns as i64;
        let index = self.0.partition_point(|sample| sample.sent_ns < time_ns);
        let samples =
            self.0[index.saturating_sub(NEIGHBOR_COUNT)..].iter().take(2 * NEIGHBOR_COUNT);
        let (mut earliest_ns, mut latest_ns) = (0, i64::MAX);
        for sample in samples {
            let [min_elapsed_ns, max_elapsed_ns] =
                [sample.received_ns, sample.sent_ns].map(|local_ns| time_ns - local_ns);
            let drift_ns = min_elapsed_ns.abs().max(max_elapsed_ns.abs()) / ELAPSED_NS_PER_DRIFT_NS;
            earliest_ns = earliest_ns.max(sample.remote_ns + min_elapsed_ns - drift_ns);
            latest_ns = latest_ns.min(sample.remote_ns + max_elapsed_ns + drift_ns);
        }
        [earliest_ns as u64, latest_ns.max(0) as u64]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bounds_contain_the_time_of_a_drifting_clock_and_ignore_slow_polls() {
        let read_remote_clock = |time_ns: u64| 7_000_000_000 + time_ns + time_ns / 1100;
        let mut samples = ClockSamples::default();
        for index in 0..100 {
            let sent_ns = index * 20_000_000;
            let [outward_ns, return_ns] =
                [100_000, if index % 3 == 0 { 300_000 } else { 9_000_000 }];
            let remote_ns = read_remote_clock(sent_ns + outward_ns);
            samples.add_sample(sent_ns, remote_ns, sent_ns + outward_ns + return_ns);
        }
        for time_ns in (0..2_000_000_000).step_by(999_999) {
            let [earliest_ns, latest_ns] = samples.convert_time(time_ns);
            assert!((earliest_ns..=latest_ns).contains(&read_remote_clock(time_ns)));
            assert!(latest_ns - earliest_ns < 500_000, "{earliest_ns} to {latest_ns}");
        }
    }
}
