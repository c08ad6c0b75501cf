//! The size of a subscription's fetches, which follows the rate of its link.
//!
//! Only a complete reply is of use, so on a narrow link a large one would exceed the client's timeout, and overflow
//! the link's queue. See `journal/bugs/datapath-1b-low-goodput-on-narrowest-links.md`.

use std::time::Duration;

/// Far above any round trip, and far below the default timeout.
const TARGET_DURATION: Duration = Duration::from_secs(1);
const MIN_BYTES: usize = 8 << 10;
const INITIAL_BYTES: usize = 32 << 10;
/// A small reply can pass a link's burst allowance, and then overestimates its rate.
const MAX_GROWTH_FACTOR: f64 = 4.0;

#[derive(Debug)]
pub(super) struct FetchSize {
    max_bytes: usize,
}

impl Default for FetchSize {
    fn default() -> Self {
        Self { max_bytes: INITIAL_BYTES }
    }
}

impl FetchSize {
    pub(super) fn get_max_bytes(&self) -> usize {
        self.max_bytes
    }

    /// Records a reply of `size` bytes for whose transfer the consumer has waited for `wait_duration`.
    pub(super) fn record_reply(&mut self, size: usize, wait_duration: Duration) {
        let factor = TARGET_DURATION.div_duration_f64(wait_duration).min(MAX_GROWTH_FACTOR);
        // A reply that is small or timely shows only a lower bound of the rate, because the log may have been idle.
        let is_slow = factor < 1.0 && size >= self.max_bytes / 2;
        let min_bytes = if is_slow { self.max_bytes / 8 } else { self.max_bytes };
        self.max_bytes = ((size as f64 * factor) as usize).max(min_bytes).max(MIN_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn size_follows_the_rate_and_ignores_an_idle_log() {
        let mut fetch_size = FetchSize::default();
        for (size_kib, wait_ms, expected_kib) in
            [(32, 0, 128), (128, 400, 320), (1, 10_000, 320), (320, 1_250, 256), (256, 10_000, 32)]
        {
            fetch_size.record_reply(size_kib << 10, Duration::from_millis(wait_ms));
            assert_eq!(fetch_size.get_max_bytes() >> 10, expected_kib, "{size_kib} KiB");
        }
    }
}
