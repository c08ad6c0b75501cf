//! The three kinds of time that a replica uses.

use std::ops::RangeInclusive;
use std::time::Duration;

use crate::quorum::MAX_REPLICA_COUNT;
use crate::types::{Instant, Timestamp};

/// A reading of the clocks of the replica's machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Now {
    /// The monotonic clock.
    pub monotonic: Instant,
    /// The wall clock.
    pub wall: Timestamp,
}

/// The most heartbeat intervals by which one step advances [`Clock::get_running_time`].
const MAX_STEP_INTERVALS: u32 = 3;

#[derive(Clone, Debug)]
pub(super) struct Clock {
    machine: Now,
    running_time: Instant,
    max_step: Duration,
}

impl Clock {
    pub(super) fn new(now: Now, heartbeat_interval: Duration) -> Self {
        Self {
            machine: now,
            running_time: Instant(0),
            max_step: heartbeat_interval * MAX_STEP_INTERVALS,
        }
    }

    /// Returns the machine time since the last call.
    pub(super) fn advance_to(&mut self, now: Now) -> Duration {
        let step = now.monotonic - self.machine.monotonic;
        self.running_time = self.running_time + step.min(self.max_step);
        self.machine = Now { monotonic: self.machine.monotonic + step, wall: now.wall };
        step
    }

    /// Returns the time for which this replica has been running. Timeouts use it: a replica that
    /// was paused could not have heard its peers, and must not suspect them for that.
    pub(super) fn get_running_time(&self) -> Instant {
        self.running_time
    }

    pub(super) fn get_machine_time(&self) -> Now {
        self.machine
    }

    /// Returns the local wall clock, limited to `max_offset` around the median of all clocks.
    ///
    /// A timestamp in the future would persist, because timestamps never decrease, so the lower of
    /// two middle clocks is used. Clocks that are certainly behind the log's `head_timestamp` are
    /// ignored. A late heartbeat must not count as that, or a wrong clock could remain alone.
    pub(super) fn compute_cluster_time(
        &self,
        peer_clocks: impl Iterator<Item = RangeInclusive<Timestamp>>,
        head_timestamp: Timestamp,
        max_offset: Duration,
    ) -> Timestamp {
        let max_offset_ns = max_offset.as_nanos() as u64;
        let mut clocks = [0; MAX_REPLICA_COUNT];
        let mut clock_count = 0;
        for clock in peer_clocks.chain([self.machine.wall..=self.machine.wall]) {
            if clock.end().0 >= head_timestamp.0.saturating_sub(max_offset_ns.saturating_mul(2)) {
                clocks[clock_count] = clock.start().0;
                clock_count += 1;
            }
        }
        clocks[..clock_count].sort_unstable();
        let median = clocks[clock_count.saturating_sub(1) / 2];
        let (earliest, latest) =
            (median.saturating_sub(max_offset_ns), median.saturating_add(max_offset_ns));
        Timestamp(self.machine.wall.0.clamp(earliest, latest))
    }
}
