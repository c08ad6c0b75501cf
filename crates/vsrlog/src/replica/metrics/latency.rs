//! Histograms of latency. Recording takes two atomic additions and no lock, so a scrape never delays a commit.

use std::collections::VecDeque;
use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use prometheus_client::encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use vsrlog_core::LogProgress;
use vsrlog_format::types::{OpNumber, View};

/// The upper bounds of the buckets, except the infinite one.
const BUCKET_BOUNDS_US: [u64; 22] = [
    25, 50, 100, 250, 500, 750, 1_000, 1_500, 2_000, 3_000, 5_000, 7_500, 10_000, 15_000, 25_000,
    50_000, 100_000, 250_000, 500_000, 1_000_000, 2_500_000, 10_000_000,
];

#[derive(Default)]
pub(in crate::replica) struct Latencies {
    pub(in crate::replica) commit: Histogram,
    pub(in crate::replica) sync: Histogram,
    pub(in crate::replica) apply: Histogram,
    pub(in crate::replica) read: Histogram,
}

impl Latencies {
    pub(super) fn encode_metrics(&self, encoder: &mut DescriptorEncoder<'_>) -> fmt::Result {
        #[rustfmt::skip]
        let histograms = [
            ("commit_duration_seconds", "The time at the primary from assigning an op to its commit", &self.commit),
            ("sync_duration_seconds", "The time to write and sync one batch of the log", &self.sync),
            ("apply_duration_seconds", "The time to apply one batch of committed ops", &self.apply),
            ("read_duration_seconds", "The time that a read waits for the state machine and runs in it", &self.read),
        ];
        histograms.into_iter().try_for_each(|(name, help, histogram)| {
            histogram.encode_buckets(encoder.encode_descriptor(
                name,
                help,
                None,
                MetricType::Histogram,
            )?)
        })
    }
}

/// The alignment keeps the histograms of different threads in different cache lines.
#[derive(Default)]
#[repr(align(128))]
pub(in crate::replica) struct Histogram {
    counts: [AtomicU64; BUCKET_BOUNDS_US.len() + 1],
    sum_us: AtomicU64,
}

impl Histogram {
    pub(in crate::replica) fn record_duration(&self, duration: Duration) {
        self.record_samples(duration, 1);
    }

    fn record_samples(&self, duration: Duration, sample_count: u64) {
        let duration_us = duration.as_nanos().div_ceil(1_000) as u64;
        let index = BUCKET_BOUNDS_US.partition_point(|&bound_us| bound_us < duration_us);
        self.counts[index].fetch_add(sample_count, Ordering::Relaxed);
        self.sum_us.fetch_add(duration_us.saturating_mul(sample_count), Ordering::Relaxed);
    }

    pub(super) fn encode_buckets(&self, mut encoder: MetricEncoder<'_>) -> fmt::Result {
        let buckets = self.list_buckets();
        let count = buckets.iter().map(|(_, count)| count).sum();
        let sum_s = self.sum_us.load(Ordering::Relaxed) as f64 / 1e6;
        encoder.encode_histogram::<NoLabelSet>(sum_s, count, &buckets, None)
    }

    /// Returns each bucket's upper bound in seconds, and its own count.
    fn list_buckets(&self) -> Vec<(f64, u64)> {
        let bounds_s = BUCKET_BOUNDS_US.iter().map(|&bound_us| bound_us as f64 / 1e6);
        let counts = self.counts.iter().map(|count| count.load(Ordering::Relaxed));
        bounds_s.chain([f64::INFINITY]).zip(counts).collect()
    }
}

/// Measures the ops that this replica assigns and commits as the primary of one view. It works per protocol step, not
/// per op.
#[derive(Default)]
pub(in crate::replica) struct CommitTimer {
    /// `None` unless the replica is the primary.
    view: Option<View>,
    /// The ops up to this one are recorded, or are of an earlier view.
    recorded_op: OpNumber,
    /// The last op and the time of each step that has assigned later ops. The primary's window bounds it.
    steps: VecDeque<(OpNumber, Instant)>,
}

impl CommitTimer {
    /// `progress` is that of the primary after a step that ended at `now`.
    pub(in crate::replica) fn record_step(
        &mut self,
        progress: Option<LogProgress>,
        now: Instant,
        histogram: &Histogram,
    ) {
        let previous_view =
            std::mem::replace(&mut self.view, progress.map(|progress| progress.view));
        let Some(LogProgress { view, head_op, commit_op }) = progress else { return };
        if previous_view != Some(view) {
            self.steps.clear();
            self.recorded_op = head_op;
        }
        if head_op > self.steps.back().map_or(self.recorded_op, |(op, _)| *op) {
            self.steps.push_back((head_op, now));
        }
        while commit_op > self.recorded_op
            && let Some(&(last_op, start_time)) = self.steps.front()
        {
            let op = last_op.min(commit_op);
            histogram.record_samples(now - start_time, op.count_since(self.recorded_op));
            self.recorded_op = op;
            self.steps.pop_front_if(|_| op == last_op);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Its time in ms, and the primary's view, head and commit.
    type Step = (u64, Option<(u32, u64, u64)>);

    /// Returns the buckets that are not empty.
    fn measure_steps(steps: &[Step]) -> Vec<(f64, u64)> {
        let (mut timer, histogram) = (CommitTimer::default(), Histogram::default());
        let start_time = Instant::now();
        for &(time_ms, progress) in steps {
            let progress = progress.map(|(view, head_op, commit_op)| LogProgress {
                view: View(view),
                head_op: OpNumber(head_op),
                commit_op: OpNumber(commit_op),
            });
            timer.record_step(progress, start_time + Duration::from_millis(time_ms), &histogram);
        }
        histogram.list_buckets().into_iter().filter(|&(_, count)| count > 0).collect()
    }

    #[test]
    fn each_op_is_measured_from_its_own_step() {
        let buckets = measure_steps(&[
            (0, Some((1, 5, 3))),
            (1, Some((1, 15, 5))),
            (2, Some((1, 16, 8))),
            (11, Some((1, 17, 16))),
            (20_011, Some((1, 17, 17))),
        ]);
        assert_eq!(buckets, [(0.001, 3), (0.01, 8), (f64::INFINITY, 1)]);
    }

    #[test]
    fn ops_of_an_earlier_view_are_not_measured() {
        let buckets = measure_steps(&[
            (0, Some((1, 0, 0))),
            (1, Some((1, 9, 0))),
            (2, None),
            (50, Some((4, 6, 2))),
            (51, Some((4, 7, 6))),
            (53, Some((4, 7, 7))),
        ]);
        assert_eq!(buckets, [(0.002, 1)]);
    }
}
