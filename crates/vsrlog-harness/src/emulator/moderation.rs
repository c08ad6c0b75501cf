//! Interrupt moderation for an event loop.
//!
//! Waking a thread costs several times as much as handling a small message. A loop that wakes for
//! each event batches only once it is saturated, and then has no reserve. Above a threshold rate a
//! moderated loop instead polls once per interval: no sender has to wake it, and everything downstream
//! of it gets batches. Below the threshold it adds no delay. See `journal/small-requests.md`.

use std::time::{Duration, Instant};

/// The rate is measured over this period, so that a single burst does not start moderation.
const SAMPLE_PERIOD: Duration = Duration::from_millis(20);

/// Limits how often an event loop wakes while its event rate is high.
#[derive(Clone, Debug)]
pub(super) struct WakeModerator {
    min_events_per_s: f64,
    interval: Duration,
    sample_started_at: Instant,
    sample_event_count: usize,
    is_active: bool,
    resumed_at: Instant,
}

impl WakeModerator {
    /// From `min_events_per_s` on, the loop will poll once per `interval`.
    pub(super) fn new(min_events_per_s: u32, interval: Duration) -> Self {
        let now = Instant::now();
        Self {
            min_events_per_s: min_events_per_s.into(),
            interval,
            sample_started_at: now,
            sample_event_count: 0,
            is_active: false,
            resumed_at: now,
        }
    }

    /// Adds `event_count` events to the measured rate.
    pub(super) fn record_events(&mut self, event_count: usize) {
        self.sample_event_count += event_count;
    }

    /// Sleeps for the remainder of the interval. While the rate is high, a loop that has no more work
    /// calls this instead of waiting for events.
    pub(super) fn sleep_until_next_poll(&mut self) {
        let now = Instant::now();
        std::thread::sleep(self.schedule_poll(now) - now);
    }

    /// Returns whether the rate is high.
    pub(super) fn poll_active(&mut self, now: Instant) -> bool {
        let elapsed = now.saturating_duration_since(self.sample_started_at);
        if elapsed >= SAMPLE_PERIOD {
            let event_count = std::mem::take(&mut self.sample_event_count);
            self.is_active = event_count as f64 >= self.min_events_per_s * elapsed.as_secs_f64();
            self.sample_started_at = now;
        }
        self.is_active
    }

    /// Returns the time of the next poll: one interval after the previous one, or `now` if that has passed.
    fn schedule_poll(&mut self, now: Instant) -> Instant {
        self.resumed_at = now.max(self.resumed_at + self.interval);
        self.resumed_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn polls_once_per_interval_while_the_rate_is_high() {
        let interval = Duration::from_micros(200);
        let mut moderator = WakeModerator::new(10_000, interval);
        let mut now = moderator.sample_started_at;
        for (event_count, is_active) in [(199, false), (201, true), (199, false)] {
            moderator.record_events(event_count);
            now += SAMPLE_PERIOD;
            assert_eq!(moderator.poll_active(now), is_active);
            assert_eq!(moderator.schedule_poll(now), now, "the interval has passed");
            assert_eq!(moderator.schedule_poll(now + interval / 4), now + interval);
        }
    }
}
