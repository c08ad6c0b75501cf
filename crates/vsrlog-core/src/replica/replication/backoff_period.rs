//! A period in which a replica takes a precaution that hides whether it is still needed.

use std::time::Duration;

use vsrlog_format::types::Instant;

/// The range of a period's duration, in suspicion timeouts.
const MIN_TIMEOUT_COUNT: u32 = 16;
const MAX_TIMEOUT_COUNT: u32 = 1024;

/// The duration doubles each time that the period starts again soon after its end.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct BackoffPeriod {
    end: Instant,
    timeout_count: u32,
}

impl BackoffPeriod {
    /// Starts the period unless it is active. `timeout` is the suspicion timeout.
    pub(super) fn start_period(&mut self, now: Instant, timeout: Duration) {
        if !self.is_active(now) {
            let is_repeated =
                now - self.end < timeout * self.timeout_count.max(MIN_TIMEOUT_COUNT) * 4;
            let doubled_count = if is_repeated { self.timeout_count * 2 } else { 0 };
            self.timeout_count = doubled_count.clamp(MIN_TIMEOUT_COUNT, MAX_TIMEOUT_COUNT);
            self.end = now + timeout * self.timeout_count;
        }
    }

    pub(super) fn is_active(&self, now: Instant) -> bool {
        now < self.end
    }

    pub(super) fn find_remaining_time(&self, now: Instant) -> Option<Duration> {
        self.is_active(now).then(|| self.end - now)
    }
}
