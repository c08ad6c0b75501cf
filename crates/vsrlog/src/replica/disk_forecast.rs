//! Estimates when the disk will be full.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// Checkpoints and deletions move the space in steps, so the window spans many of them.
const MAX_SAMPLE_COUNT: usize = 600;
const MIN_SAMPLE_COUNT: usize = 5;

/// The recent values of [`DiskStatus::remaining_bytes`](vsrlog_core::DiskStatus).
#[derive(Default)]
pub(super) struct DiskForecast {
    samples: VecDeque<(Instant, u64)>,
    /// The highest value of the older half of the samples, less that of the newer half, per second.
    consumed_bytes_per_s: f64,
}

impl DiskForecast {
    /// Records `remaining_bytes`, and returns the seconds until they are used up, if they are shrinking.
    pub(super) fn estimate_time_s(&mut self, now: Instant, remaining_bytes: u64) -> Option<u64> {
        if self.samples.back().is_none_or(|&(time, _)| now - time >= SAMPLE_INTERVAL) {
            self.record_sample(now, remaining_bytes);
        }
        if remaining_bytes == 0 {
            return Some(0);
        }
        let rate = self.consumed_bytes_per_s;
        (rate > 0.0).then(|| (remaining_bytes as f64 / rate) as u64)
    }

    fn record_sample(&mut self, now: Instant, remaining_bytes: u64) {
        if self.samples.len() == MAX_SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back((now, remaining_bytes));
        let samples = self.samples.make_contiguous();
        if samples.len() >= MIN_SAMPLE_COUNT {
            // A retention returns to the same peak after each checkpoint, which counts as no consumption.
            let find_peak =
                |half: &[(Instant, u64)]| half.iter().map(|(_, bytes)| *bytes).max().unwrap_or(0);
            let (older, newer) = samples.split_at(samples.len() / 2);
            let consumed_bytes = find_peak(older).saturating_sub(find_peak(newer));
            self.consumed_bytes_per_s =
                consumed_bytes as f64 / (newer[0].0 - older[0].0).as_secs_f64();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn estimate_after(values: impl IntoIterator<Item = u64>) -> Option<u64> {
        let (mut forecast, start) = (DiskForecast::default(), Instant::now());
        let times = (0..).map(|index| start + SAMPLE_INTERVAL * index);
        times.zip(values).map(|(time, bytes)| forecast.estimate_time_s(time, bytes)).last()?
    }

    #[test]
    fn steady_growth_gives_its_time_and_a_retention_gives_none() {
        assert_eq!(estimate_after((0..=1_000).map(|time| 50_000 - 10 * time)), Some(4_000));
        assert_eq!(estimate_after((0..=1_007).map(|time| 50_000 - 1_000 * (time % 10))), None);
        assert_eq!(estimate_after((0..100).map(|time| 50_000 + time)), None);
        assert_eq!(estimate_after([50_000, 40_000]), None);
        assert_eq!(estimate_after([0]), Some(0));
    }
}
