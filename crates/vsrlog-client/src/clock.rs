//! Converts the operating system's clocks to the time types of the protocol.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::time::{ClockId, Timespec, clock_gettime};
use vsrlog_format::types::{Instant, Timestamp};

#[cfg(target_os = "linux")]
const BOOT_CLOCK_ID: ClockId = ClockId::Boottime;
/// On macOS, this clock continues while the system sleeps.
#[cfg(not(target_os = "linux"))]
const BOOT_CLOCK_ID: ClockId = ClockId::Monotonic;

pub fn read_wall_clock() -> Timestamp {
    let since_epoch = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    Timestamp(u64::try_from(since_epoch.as_nanos()).unwrap_or(u64::MAX))
}

/// The clock of clients. Every reading includes suspensions of the machine, during which sessions expire.
#[derive(Clone, Copy, Debug)]
pub(crate) struct BootClock {
    origin: Timespec,
}

impl BootClock {
    pub(crate) fn new() -> Self {
        Self { origin: clock_gettime(BOOT_CLOCK_ID) }
    }

    pub(crate) fn read_monotonic(&self) -> Instant {
        let elapsed_time = clock_gettime(BOOT_CLOCK_ID) - self.origin;
        Instant(0) + Duration::try_from(elapsed_time).unwrap_or_default()
    }

    pub(crate) fn convert_instant(&self, instant: Instant) -> std::time::Instant {
        let remaining_ns = instant.0.saturating_sub(self.read_monotonic().0);
        std::time::Instant::now() + Duration::from_nanos(remaining_ns)
    }
}
