//! Distributions on top of [`Rng`]. They avoid the platform's floating-point functions, so that a
//! seed replays on any machine.

use std::time::Duration;

use fastrand::Rng;

pub(crate) trait RngExt {
    /// Returns true with the given `probability`.
    fn sample_bernoulli(&mut self, probability: f64) -> bool;

    /// Samples from `min..=max` such that every power of two is about equally likely.
    fn sample_log_uniform(&mut self, min: u64, max: u64) -> u64;

    /// Like [`RngExt::sample_log_uniform`], for durations.
    fn sample_duration(&mut self, min: Duration, max: Duration) -> Duration {
        Duration::from_nanos(self.sample_log_uniform(min.as_nanos() as u64, max.as_nanos() as u64))
    }

    /// Returns zero in half of all samples, and otherwise a probability from `max / 64` to `max`.
    fn sample_intensity(&mut self, max: f64) -> f64 {
        if self.sample_bernoulli(0.5) {
            0.0
        } else {
            max * self.sample_log_uniform(16, 1024) as f64 / 1024.0
        }
    }

    /// Returns one of `values`.
    fn sample_element<T: Copy>(&mut self, values: &[T]) -> T;
}

impl RngExt for Rng {
    fn sample_bernoulli(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.f64() < probability
    }

    fn sample_log_uniform(&mut self, min: u64, max: u64) -> u64 {
        if max <= min {
            return min;
        }
        let exponent = self.u32(min.max(1).ilog2()..=max.ilog2());
        let lowest = if exponent == 0 { 0 } else { 1 << exponent };
        self.u64(min.max(lowest)..=max.min(u64::MAX >> (63 - exponent)))
    }

    fn sample_element<T: Copy>(&mut self, values: &[T]) -> T {
        values[self.usize(..values.len())]
    }
}
