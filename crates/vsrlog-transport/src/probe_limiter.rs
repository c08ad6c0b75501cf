//! Bounds the loss probes that the timers of a driver with many connections send.
//!
//! When a thread on the path stalls, the probe timeout of every waiting connection expires several
//! times, and each expiry sends two packets that must be acknowledged at once. With thousands of
//! connections these outnumber the requests, and the queue that caused them never drains. No
//! connection's own congestion control can see that. See `journal/small-requests.md`.

use std::time::{Duration, Instant};

const PERIOD: Duration = Duration::from_millis(10);
const MAX_PROBES_PER_PERIOD: u32 = 10;
/// A timer that exceeds the limit is tried again after this long.
const POSTPONEMENT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct ProbeLimiter {
    period_end: Option<Instant>,
    probe_count: u32,
}

impl ProbeLimiter {
    /// Counts an expired timer. Returns its new deadline if it must not fire now.
    pub(crate) fn postpone_timer(&mut self, now: Instant) -> Option<Instant> {
        if self.period_end.is_none_or(|end| now >= end) {
            *self = Self { period_end: Some(now + PERIOD), probe_count: 0 };
        }
        self.probe_count += 1;
        (self.probe_count > MAX_PROBES_PER_PERIOD).then(|| now + POSTPONEMENT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timers_beyond_the_limit_of_a_period_are_postponed() {
        let (mut limiter, start) = (ProbeLimiter::default(), Instant::now());
        for now in [start, start + PERIOD] {
            assert!((0..MAX_PROBES_PER_PERIOD).all(|_| limiter.postpone_timer(now).is_none()));
            let later = now + PERIOD / 2;
            assert_eq!(limiter.postpone_timer(later), Some(later + POSTPONEMENT));
        }
    }
}
