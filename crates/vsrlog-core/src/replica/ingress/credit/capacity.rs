//! How much may precede a call that has a timeout.
//!
//! The rate of completions shows the capacity only while requests queue. So there is no estimate until a request has
//! been *late*, which means slower than the timeouts of the waiting calls allow, and only late requests lower it.
//!
//! Each entry point keeps the estimate's bytes of its base latency and of a share of the timeout, plus one request.
//! All entry points see the same queue, so without that constant part their shares would drift. See `journal/deadlines.md`.

use std::time::Duration;

use vsrlog_format::types::Instant;

/// A call may wait in queues for its timeout, divided by this.
const TIMEOUT_DIVISOR: u32 = 4;
/// The estimate is dropped if no request has been late or has waited for credit for this long.
const ESTIMATE_TIMEOUT: Duration = Duration::from_secs(1);

/// When a request arrived, and how much had completed by then.
#[derive(Clone, Copy, Debug)]
pub(in crate::replica) struct Arrival {
    pub(in crate::replica) time: Instant,
    completed_bytes: u64,
}

#[derive(Clone, Debug, Default)]
pub(super) struct CapacityEstimate {
    bytes_per_s: Option<f64>,
    confirmed_at: Instant,
    completed_bytes: u64,
    /// The latency without a queue. It rises only while `is_limit_minimal`, which proves that.
    base_latency: Option<Duration>,
    /// The timeout of the last granted call.
    timeout: Option<Duration>,
    /// Whether that timeout left room for hardly any other call.
    is_limit_minimal: bool,
}

impl CapacityEstimate {
    pub(super) fn create_arrival(&self, now: Instant) -> Arrival {
        Arrival { time: now, completed_bytes: self.completed_bytes }
    }

    /// Records that requests of `size` bytes were applied, of which the first had `arrival`.
    pub(super) fn record_completion(&mut self, now: Instant, size: usize, arrival: Arrival) {
        self.completed_bytes += size as u64;
        let latency = (now - arrival.time).max(Duration::from_micros(1));
        let base = self.base_latency.unwrap_or(latency);
        let max_base = if self.is_limit_minimal { base + base / 8 } else { base };
        self.base_latency = Some(latency.min(max_base));
        let delivered_bytes = (self.completed_bytes - arrival.completed_bytes).max(1) as f64;
        let sample = delivered_bytes / latency.as_secs_f64();
        let is_late = self.timeout.is_some_and(|timeout| latency > self.get_max_latency(timeout));
        // The samples of one round trip have a total weight of a half.
        let weight = size as f64 / delivered_bytes / 2.0;
        self.bytes_per_s = match self.find_rate(now) {
            Some(rate) if is_late || sample > rate => Some(rate + weight * (sample - rate)),
            rate => rate.or(is_late.then_some(sample)),
        };
        if is_late {
            self.confirmed_at = now;
        }
    }

    /// Records that calls wait for credit.
    pub(super) fn record_waiters(&mut self, now: Instant) {
        (self.bytes_per_s, self.confirmed_at) = (self.find_rate(now), now);
    }

    /// Records the grant for a request of `size` bytes, whose call has `timeout`.
    pub(super) fn record_grant(&mut self, now: Instant, size: usize, timeout: Duration) {
        self.timeout = Some(timeout);
        self.is_limit_minimal = self.compute_timely_bytes(now, 0, timeout) <= size;
    }

    /// Returns the size of the requests that may precede one of `size` bytes, whose call has `timeout`.
    pub(super) fn compute_timely_bytes(
        &self,
        now: Instant,
        size: usize,
        timeout: Duration,
    ) -> usize {
        let max_latency_s = self.get_max_latency(timeout).as_secs_f64();
        self.find_rate(now)
            .map_or(usize::MAX, |rate| ((rate * max_latency_s) as usize).saturating_add(size))
    }

    fn find_rate(&self, now: Instant) -> Option<f64> {
        self.bytes_per_s.filter(|_| now - self.confirmed_at < ESTIMATE_TIMEOUT)
    }

    fn get_max_latency(&self, timeout: Duration) -> Duration {
        (self.base_latency.unwrap_or_default() + timeout / TIMEOUT_DIVISOR).min(timeout)
    }
}
