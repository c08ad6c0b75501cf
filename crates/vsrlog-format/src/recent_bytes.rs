//! A rate, expressed as the bytes of a recent period.

use std::time::Duration;

use crate::types::Instant;

/// A sum that decays, so that a constant rate makes it the bytes of one period.
///
/// As a limit of the bytes in flight, it keeps their latency near the period, whatever the rate is. It needs
/// no estimate of the latency without a queue, which a view change or a failed zone would invalidate.
#[derive(Clone, Copy, Debug, Default)]
pub struct RecentBytes {
    bytes: usize,
    updated_at: Instant,
}

impl RecentBytes {
    /// Returns the sum, reduced by its age relative to `period`.
    pub fn get_bytes(&self, now: Instant, period: Duration) -> usize {
        let (period_ns, age_ns) = (period.as_nanos(), (now - self.updated_at).as_nanos());
        (self.bytes as u128 * period_ns / (period_ns + age_ns)) as usize
    }

    /// Adds `bytes` to the sum at `now`.
    pub fn add_bytes(&mut self, now: Instant, period: Duration, bytes: usize) {
        *self = Self { bytes: self.get_bytes(now, period) + bytes, updated_at: now };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn constant_rate_gives_the_bytes_of_one_period() {
        let (mut recent, mut now, period) =
            (RecentBytes::default(), Instant(0), Duration::from_millis(100));
        for bytes_per_ms in [1_000, 50_000, 2_000] {
            for _ in 0..1_000 {
                now = now + Duration::from_millis(1);
                recent.add_bytes(now, period, bytes_per_ms);
            }
            assert_eq!(recent.get_bytes(now, period) / (100 * bytes_per_ms / 10), 10);
        }
    }
}
