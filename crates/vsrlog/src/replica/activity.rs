//! Decides when a group of a node with many is *quiet*, so that its workers may poll rarely.

use std::sync::OnceLock;
use std::time::{Duration, Instant};

use vsrlog_core::LogProgress;

const WINDOW: Duration = Duration::from_secs(1);
/// Below this many ops in a window, the log grows by less than its spare file holds between two polls, unless the
/// requests are large. The writer then prepares the next file itself.
const MIN_BUSY_OP_COUNT: u64 = 32;

/// A sleeping group stays awake for less than this when it probes its disk.
const MAX_AWAKE_TIME: Duration = Duration::from_secs(5);

/// How much a group does. Its workers poll the more rarely, the less that is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Activity {
    /// Its protocol sleeps between rounds of heartbeats, which it does only while it is ready.
    Sleeping,
    Quiet,
    Busy,
}

/// The timers of quiet groups expire only this often, so that they share wake-ups, and their heartbeats share packets.
pub(super) const QUIET_SLOT: Duration = Duration::from_millis(10);
/// Without requests only ticks are due, so a slot may last this share of their interval.
const IDLE_SLOTS_PER_TICK: u32 = 8;

/// Returns the first multiple of `slot` from `deadline` on.
pub(super) fn round_up_to_slot(deadline: Instant, slot: Duration) -> Instant {
    static ORIGIN: OnceLock<Instant> = OnceLock::new();
    let origin = *ORIGIN.get_or_init(Instant::now);
    let offset_ns = deadline.saturating_duration_since(origin).as_nanos();
    origin + Duration::from_nanos(offset_ns.next_multiple_of(slot.as_nanos()) as u64)
}

/// Returns the slot of a group whose log does not change. It is a multiple of [`QUIET_SLOT`].
pub(super) fn compute_idle_slot(heartbeat_interval: Duration) -> Duration {
    QUIET_SLOT
        * ((heartbeat_interval / IDLE_SLOTS_PER_TICK).div_duration_f64(QUIET_SLOT) as u32).max(1)
}

pub(super) struct ActivityMeter {
    /// The start of the current window, and the progress at that time.
    window_start: (Instant, LogProgress),
    /// The last change of the progress, and its result.
    last_change: (Instant, LogProgress),
    busy_end_time: Instant,
    /// The last step before or after which the protocol slept.
    sleep_time: Option<Instant>,
    was_sleeping: bool,
}

impl ActivityMeter {
    pub(super) fn new(progress: LogProgress, now: Instant) -> Self {
        Self {
            window_start: (now, progress),
            last_change: (now, progress),
            busy_end_time: now + WINDOW,
            sleep_time: None,
            was_sleeping: false,
        }
    }

    /// Records the `progress` after a step, and returns whether the group is quiet: for a second, its view has not
    /// changed and its log has hardly grown.
    pub(super) fn record_step(&mut self, progress: LogProgress, now: Instant) -> bool {
        let (start_time, start) = self.window_start;
        let is_busy = progress.view != start.view
            || progress.head_op.0.abs_diff(start.head_op.0) >= MIN_BUSY_OP_COUNT;
        if is_busy {
            self.busy_end_time = now + WINDOW;
        }
        if is_busy || now >= start_time + WINDOW {
            self.window_start = (now, progress);
        }
        if progress != self.last_change.1 {
            self.last_change = (now, progress);
        }
        now >= self.busy_end_time
    }

    /// Records whether the protocol `is_sleeping` after a step, and returns whether it does that most of the time.
    pub(super) fn record_sleep(&mut self, is_sleeping: bool, now: Instant) -> bool {
        if std::mem::replace(&mut self.was_sleeping, is_sleeping) || is_sleeping {
            self.sleep_time = Some(now);
        }
        self.sleep_time.is_some_and(|time| now < time + MAX_AWAKE_TIME)
    }

    pub(super) fn has_recent_progress(&self, now: Instant) -> bool {
        now < self.last_change.0 + WINDOW
    }
}

#[cfg(test)]
mod tests {
    use vsrlog_format::types::{OpNumber, View};

    use super::*;

    #[test]
    fn group_is_quiet_a_second_after_a_view_change_or_a_burst() {
        let create_progress = |view, op| LogProgress {
            view: View(view),
            head_op: OpNumber(op),
            commit_op: OpNumber(op),
        };
        let start_time = Instant::now();
        let mut meter = ActivityMeter::new(create_progress(1, 0), start_time);
        for (time_ms, view, op, expected) in [
            (900, 1, 1, false),
            (1_000, 1, 2, true),
            (1_900, 1, 33, true),
            (1_950, 1, 34, false),
            (2_900, 1, 35, false),
            (2_950, 1, 36, true),
            (3_000, 2, 36, false),
            (4_000, 2, 36, true),
        ] {
            let now = start_time + Duration::from_millis(time_ms);
            assert_eq!(
                meter.record_step(create_progress(view, op), now),
                expected,
                "at {time_ms} ms"
            );
            assert_eq!(meter.has_recent_progress(now), time_ms < 4_000);
        }
    }
}
