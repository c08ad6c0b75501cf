//! The two clocks of a machine, as functions of the simulator's true time.

use std::time::Duration;

use vsrlog_format::types::{Instant, Timestamp};

/// The wall-clock time at which every simulation starts: January 2027.
const START_WALL_TIME_NS: u64 = 1_800_000_000_000_000_000;

/// Returns what a correct wall clock shows at the true time `now`.
pub fn get_true_wall_time(now: Instant) -> Timestamp {
    Timestamp(START_WALL_TIME_NS + now.0)
}

#[derive(Clone, Debug)]
pub(crate) struct Clock {
    /// The monotonic clock showed `base_reading` at the true time `base_time`.
    base_time: Instant,
    base_reading: Instant,
    rate_percent: u64,
    /// The wall clock was `wall_offset_ns` ahead at the true time `wall_base_time`.
    wall_base_time: Instant,
    wall_offset_ns: i64,
    wall_rate_percent: u64,
}

impl Default for Clock {
    fn default() -> Self {
        let (base_time, base_reading, wall_base_time, wall_offset_ns) = Default::default();
        let (rate_percent, wall_rate_percent) = (100, 100);
        Self {
            base_time,
            base_reading,
            rate_percent,
            wall_base_time,
            wall_offset_ns,
            wall_rate_percent,
        }
    }
}

impl Clock {
    pub(crate) fn get_monotonic_time(&self, now: Instant) -> Instant {
        Instant(self.base_reading.0 + (now.0 - self.base_time.0) * self.rate_percent / 100)
    }

    pub(crate) fn get_wall_time(&self, now: Instant) -> Timestamp {
        Timestamp(get_true_wall_time(now).0.saturating_add_signed(self.get_wall_offset_ns(now)))
    }

    pub(crate) fn get_wall_offset_ns(&self, now: Instant) -> i64 {
        let elapsed_ns = (now.0 - self.wall_base_time.0) as i64;
        self.wall_offset_ns + elapsed_ns / 100 * (self.wall_rate_percent as i64 - 100)
    }

    pub(crate) fn set_wall_clock(&mut self, now: Instant, offset_ns: i64, rate_percent: u64) {
        (self.wall_base_time, self.wall_offset_ns) = (now, offset_ns);
        self.wall_rate_percent = rate_percent;
    }

    /// Returns the first true time at which the monotonic clock shows at least `reading`.
    pub(crate) fn find_true_time(&self, reading: Instant) -> Instant {
        let elapsed_ns = reading.0.saturating_sub(self.base_reading.0);
        self.base_time
            + Duration::from_nanos(elapsed_ns.saturating_mul(100).div_ceil(self.rate_percent))
    }

    pub(crate) fn set_monotonic_time(&mut self, now: Instant, reading: Instant) {
        (self.base_time, self.base_reading) = (now, reading);
    }

    pub(crate) fn set_rate(&mut self, now: Instant, rate_percent: u64) {
        self.set_monotonic_time(now, self.get_monotonic_time(now));
        self.rate_percent = rate_percent;
    }
}
