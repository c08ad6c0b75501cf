//! Distributions on top of [`Rng`]. They avoid the platform's floating-point functions, so that a
//! seed replays on any machine.

use std::time::Duration;

use fastrand::Rng;

pub(crate) trait RngExt {
    /// Returns true with the given `probability`.
    fn draw_chance(&mut self, probability: f64) -> bool;

    /// Draws from `min..=max` such that every power of two is about equally likely.
    fn draw_scaled(&mut self, min: u64, max: u64) -> u64;

    /// Like [`RngExt::draw_scaled`], for durations.
    fn draw_duration(&mut self, min: Duration, max: Duration) -> Duration {
        Duration::from_nanos(self.draw_scaled(min.as_nanos() as u64, max.as_nanos() as u64))
    }

    /// Returns zero in half of all draws, and otherwise a probability from `max / 64` to `max`.
    fn draw_intensity(&mut self, max: f64) -> f64 {
        if self.draw_chance(0.5) { 0.0 } else { max * self.draw_scaled(16, 1024) as f64 / 1024.0 }
    }

    /// Returns one of `values`.
    fn draw_element<T: Copy>(&mut self, values: &[T]) -> T;
}

impl RngExt for Rng {
    fn draw_chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.f64() < probability
    }

    fn draw_scaled(&mut self, min: u64, max: u64) -> u64 {
        if max <= min {
            return min;
        }
        let exponent = self.u32(min.max(1).ilog2()..=max.ilog2());
        let lowest = if exponent == 0 { 0 } else { 1 << exponent };
        self.u64(min.max(lowest)..=max.min(u64::MAX >> (63 - exponent)))
    }

    fn draw_element<T: Copy>(&mut self, values: &[T]) -> T {
        values[self.usize(..values.len())]
    }
}
