//! Estimates the round trip of a path: without the queueing and the pauses that lengthen its samples, and with them.

use std::time::Duration;

const KEPT_SAMPLE_COUNT: usize = 4;

/// The smallest samples of the current and the previous period, each in ascending order.
#[derive(Clone, Copy, Debug, Default)]
pub(in crate::replica) struct RoundTrips([[Option<Duration>; KEPT_SAMPLE_COUNT]; 2]);

fn insert_sample(samples: &mut [Option<Duration>; KEPT_SAMPLE_COUNT], sample: Duration) {
    if let Some(index) = samples.iter().position(|kept| kept.is_none_or(|kept| sample < kept)) {
        samples[index..].rotate_right(1);
        samples[index] = Some(sample);
    }
}

impl RoundTrips {
    pub(super) fn add_sample(&mut self, sample: Duration) {
        insert_sample(&mut self.0[0], sample);
    }

    pub(super) fn begin_period(&mut self) {
        self.0 = [Default::default(), self.0[0]];
    }

    pub(super) fn find_minimum(&self) -> Option<Duration> {
        self.0.iter().filter_map(|samples| samples[0]).min()
    }

    /// Returns the largest of the few smallest samples. It is close to the minimum only once several
    /// samples were not delayed.
    pub(super) fn find_upper_estimate(&self) -> Option<Duration> {
        let [mut samples, previous_samples] = self.0;
        previous_samples
            .into_iter()
            .flatten()
            .for_each(|duration| insert_sample(&mut samples, duration));
        samples.into_iter().flatten().last()
    }

    /// Returns the value that is as far below the minimum as the upper estimate is above it.
    pub(super) fn find_lower_estimate(&self) -> Option<Duration> {
        Some((self.find_minimum()? * 2).saturating_sub(self.find_upper_estimate()?))
    }
}

const RECENT_SAMPLE_COUNT: usize = 64;

/// The latest samples in microseconds, delayed ones included.
#[derive(Clone, Copy, Debug)]
pub(super) struct RecentRoundTrips {
    samples_us: [u32; RECENT_SAMPLE_COUNT],
    next_index: usize,
}

impl Default for RecentRoundTrips {
    fn default() -> Self {
        Self { samples_us: [0; RECENT_SAMPLE_COUNT], next_index: 0 }
    }
}

impl RecentRoundTrips {
    pub(super) fn add_sample(&mut self, sample: Duration) {
        self.samples_us[self.next_index] = sample.as_micros().try_into().unwrap_or(u32::MAX);
        self.next_index = (self.next_index + 1) % RECENT_SAMPLE_COUNT;
    }

    /// Samples that are still missing count as zero.
    pub(super) fn compute_p90(&self) -> Duration {
        let mut samples_us = self.samples_us;
        let (_, &mut p90_us, _) = samples_us.select_nth_unstable(RECENT_SAMPLE_COUNT * 9 / 10);
        Duration::from_micros(p90_us.into())
    }
}
