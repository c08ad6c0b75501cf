//! The clock of a replica.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use vsrlog_client::clock::read_wall_clock;
use vsrlog_core::Now;
use vsrlog_format::types::Instant;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    origin: std::time::Instant,
    /// The time for which the machine had been suspended at the last [`Clock::read_both`].
    suspended_time: Duration,
}

/// Returns a lower bound of the time for which the machine has been suspended since it booted.
fn read_suspended_time() -> Duration {
    let boot_time = clock_gettime(ClockId::Boottime);
    Duration::try_from(boot_time - clock_gettime(ClockId::Monotonic)).unwrap_or_default()
}

impl Clock {
    pub(crate) fn new() -> Self {
        Self { origin: std::time::Instant::now(), suspended_time: Duration::ZERO }
    }

    pub(crate) fn read_monotonic(&self) -> Instant {
        Instant(0) + self.origin.elapsed() + self.suspended_time
    }

    /// The monotonic time includes suspensions, or the wall clock would seem to jump at each.
    pub(crate) fn read_both(&mut self) -> Now {
        self.suspended_time = self.suspended_time.max(read_suspended_time());
        Now { monotonic: self.read_monotonic(), wall: read_wall_clock() }
    }

    pub(crate) fn convert_instant(&self, instant: Instant) -> std::time::Instant {
        self.origin + Duration::from_nanos(instant.0).saturating_sub(self.suspended_time)
    }
}
