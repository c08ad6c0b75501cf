//! Metrics computed after a run from what was recorded during it. Nothing here does I/O or reads
//! a clock. Every time is a [`Duration`] since the start of the warm-up.

mod checkpoints;
mod gaps;
mod recovery;
mod replicas;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

pub(crate) use self::checkpoints::{
    CheckpointCounters, count_checkpoints, count_transfers, list_fetch_intervals,
};
pub(crate) use self::gaps::{CommitGaps, find_longest_wait_per_fault};
pub(crate) use self::recovery::find_recovery_time;
pub(crate) use self::replicas::{AcknowledgedOps, StatusSample, count_view_changes};

/// The timing of one batch, over all attempts to submit it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RequestTiming {
    /// When the schedule called for the batch.
    pub(crate) intended: Duration,
    /// When it was submitted.
    pub(crate) sent: Duration,
    /// When the reply arrived, or when the runner stopped waiting for it.
    pub(crate) completed: Duration,
    /// The op number in the reply, if there was one.
    pub(crate) op: Option<u64>,
    pub(crate) transfer_count: u32,
    /// A duplicate counts for latency but not for throughput.
    pub(crate) is_duplicate: bool,
    /// The time of `Driver::prepare_request`, which precedes `intended`.
    pub(crate) encoding_time: Duration,
}

/// Percentiles of a duration, in milliseconds. All are 0 if there are no samples.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Percentiles {
    /// The median.
    pub p50_ms: f64,
    /// The 99th percentile.
    pub p99_ms: f64,
    /// The 99.9th percentile.
    pub p999_ms: f64,
    /// The maximum.
    pub max_ms: f64,
}

/// A distribution of durations. Values are rounded up to microseconds, and by at most 0.1%.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub(crate) struct DurationHistogram(Histogram<u64>);

/// The serialized form has each recorded number of microseconds with its count.
impl From<DurationHistogram> for Vec<(u64, u64)> {
    fn from(histogram: DurationHistogram) -> Self {
        histogram
            .0
            .iter_recorded()
            .map(|value| (value.value_iterated_to(), value.count_at_value()))
            .collect()
    }
}

impl From<Vec<(u64, u64)>> for DurationHistogram {
    fn from(counts: Vec<(u64, u64)>) -> Self {
        let mut histogram = Self::default();
        for (micros, count) in counts {
            histogram.record(Duration::from_micros(micros), count);
        }
        histogram
    }
}

impl Default for DurationHistogram {
    fn default() -> Self {
        Self(Histogram::new(3).expect("3 significant digits are supported"))
    }
}

impl DurationHistogram {
    pub(crate) fn record(&mut self, duration: Duration, weight: u64) {
        let micros = duration.as_nanos().div_ceil(1000) as u64;
        self.0.record_n(micros, weight).expect("the histogram resizes itself");
    }

    pub(crate) fn add_histogram(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram resizes itself");
    }

    pub(crate) fn get_percentiles(&self) -> Percentiles {
        let get_ms = |quantile| self.0.value_at_quantile(quantile) as f64 / 1000.0;
        Percentiles {
            p50_ms: get_ms(0.5),
            p99_ms: get_ms(0.99),
            p999_ms: get_ms(0.999),
            max_ms: get_ms(1.0),
        }
    }
}

/// One second of a run.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct TimelineRow {
    /// The start of the second, counted from the end of the warm-up.
    pub second: i64,
    /// The transfers that were scheduled in this second.
    pub scheduled_transfers: u64,
    /// The transfers that were acknowledged in this second.
    pub transfers_per_s: u64,
    /// The latency of the requests that were scheduled in this second.
    #[serde(flatten)]
    pub latency: Percentiles,
}

/// Transfer counts in an interval.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Throughput {
    pub(crate) scheduled_transfers: u64,
    pub(crate) acknowledged_transfers: u64,
}

pub(crate) fn compute_throughput(
    timings: &[RequestTiming],
    window: &Range<Duration>,
) -> Throughput {
    let mut throughput = Throughput::default();
    for timing in timings.iter().filter(|timing| !timing.is_duplicate) {
        let count = u64::from(timing.transfer_count);
        if window.contains(&timing.intended) {
            throughput.scheduled_transfers += count;
        }
        if timing.op.is_some() && window.contains(&timing.completed) {
            throughput.acknowledged_transfers += count;
        }
    }
    throughput
}

/// Returns, for each percentile, the worse of the latency per request and per transfer.
pub(crate) fn compute_latency<'a>(timings: impl Iterator<Item = &'a RequestTiming>) -> Percentiles {
    compute_percentiles(timings, |timing| timing.completed.saturating_sub(timing.intended))
}

/// Returns the worse of the percentiles of `get_duration` per request and per transfer.
pub(crate) fn compute_percentiles<'a>(
    timings: impl Iterator<Item = &'a RequestTiming>,
    get_duration: impl Fn(&RequestTiming) -> Duration,
) -> Percentiles {
    let [mut per_request, mut per_transfer] = <[DurationHistogram; 2]>::default();
    for timing in timings {
        let duration = get_duration(timing);
        per_request.record(duration, 1);
        per_transfer.record(duration, timing.transfer_count.into());
    }
    let (first, second) = (per_request.get_percentiles(), per_transfer.get_percentiles());
    Percentiles {
        p50_ms: first.p50_ms.max(second.p50_ms),
        p99_ms: first.p99_ms.max(second.p99_ms),
        p999_ms: first.p999_ms.max(second.p999_ms),
        max_ms: first.max_ms.max(second.max_ms),
    }
}

/// Returns one row per second, from the first scheduled request to the last reply.
pub(crate) fn compute_timeline(timings: &[RequestTiming], warmup: Duration) -> Vec<TimelineRow> {
    let warmup_seconds = warmup.as_secs_f64().ceil() as u64;
    let padding = Duration::from_secs(warmup_seconds) - warmup;
    let get_index = |time: Duration| (time + padding).as_secs() as usize;
    let last_times = timings.iter().map(|timing| timing.completed.max(timing.intended));
    let row_count = last_times.max().map_or(0, |time| get_index(time) + 1);

    let mut scheduled = vec![Vec::new(); row_count];
    let mut acknowledged_transfers = vec![0; row_count];
    for timing in timings {
        scheduled[get_index(timing.intended)].push(timing);
        if timing.op.is_some() && !timing.is_duplicate {
            acknowledged_transfers[get_index(timing.completed)] += u64::from(timing.transfer_count);
        }
    }
    let rows = scheduled.into_iter().zip(acknowledged_transfers).enumerate();
    rows.map(|(index, (timings, transfers_per_s))| TimelineRow {
        second: index as i64 - warmup_seconds as i64,
        scheduled_transfers: (timings.iter().filter(|timing| !timing.is_duplicate))
            .map(|timing| u64::from(timing.transfer_count))
            .sum(),
        transfers_per_s,
        latency: compute_latency(timings.into_iter()),
    })
    .collect()
}

pub(crate) fn to_milliseconds(duration: Duration) -> f64 {
    duration.as_nanos() as f64 / 1e6
}
