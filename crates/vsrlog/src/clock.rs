//! Converts the operating system's clocks to the time types of the protocol.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use vsrlog_core::Now;
use vsrlog_core::types::{Instant, Timestamp};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    origin: std::time::Instant,
}

impl Clock {
    pub(crate) fn new() -> Self {
        Self { origin: std::time::Instant::now() }
    }

    pub(crate) fn read_monotonic(&self) -> Instant {
        Instant(0) + self.origin.elapsed()
    }

    pub(crate) fn read_both(&self) -> Now {
        let since_epoch = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let wall = Timestamp(u64::try_from(since_epoch.as_nanos()).unwrap_or(u64::MAX));
        Now { monotonic: self.read_monotonic(), wall }
    }

    pub(crate) fn convert_instant(&self, instant: Instant) -> std::time::Instant {
        self.origin + Duration::from_nanos(instant.0)
    }
}
