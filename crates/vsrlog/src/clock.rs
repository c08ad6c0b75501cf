//! Converts the operating system's clocks to the time types of the protocol.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::time::{ClockId, Timespec, clock_gettime};
use vsrlog_core::Now;
use vsrlog_core::types::{Instant, Timestamp};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    origin: std::time::Instant,
    /// The time for which the machine had been suspended at the last [`Clock::read_both`].
    suspended_time: Duration,
}

pub(crate) fn read_wall_clock() -> Timestamp {
    let since_epoch = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    Timestamp(u64::try_from(since_epoch.as_nanos()).unwrap_or(u64::MAX))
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

/// The clock of clients. Every reading includes suspensions of the machine, during which sessions expire.
#[derive(Clone, Copy, Debug)]
pub(crate) struct BootClock {
    origin: Timespec,
}

impl BootClock {
    pub(crate) fn new() -> Self {
        Self { origin: clock_gettime(ClockId::Boottime) }
    }

    pub(crate) fn read_monotonic(&self) -> Instant {
        let elapsed_time = clock_gettime(ClockId::Boottime) - self.origin;
        Instant(0) + Duration::try_from(elapsed_time).unwrap_or_default()
    }

    pub(crate) fn convert_instant(&self, instant: Instant) -> std::time::Instant {
        let remaining_ns = instant.0.saturating_sub(self.read_monotonic().0);
        std::time::Instant::now() + Duration::from_nanos(remaining_ns)
    }
}
