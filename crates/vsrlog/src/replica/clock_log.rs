//! Logs what is wrong with the clocks, and its end.

use std::mem::discriminant;
use std::time::{Duration, Instant};

use vsrlog_core::{ClockWarning, ReplicaStatus};

const REPEAT_INTERVAL: Duration = Duration::from_secs(60);
/// The least time between two messages, for a clock at the limit of a warning.
const MIN_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct ClockLog {
    /// The last message's warning, or `None` for its end, and its time.
    last: Option<(Option<ClockWarning>, Instant)>,
}

impl ClockLog {
    pub(super) fn log_changes(&mut self, status: &ReplicaStatus, now: Instant) {
        let (replica, warning) = (status.id.0, status.clock.find_warning());
        let is_due = self.last.map_or(warning.is_some(), |(last, time)| {
            let is_new = last.as_ref().map(discriminant) != warning.as_ref().map(discriminant);
            is_new && now >= time + MIN_INTERVAL
                || warning.is_some() && now >= time + REPEAT_INTERVAL
        });
        if !is_due {
            return;
        }
        self.last = Some((warning, now));
        let offset_ms = status.clock.offset_ms;
        match warning {
            Some(warning) => tracing::warn!(replica, offset_ms, "{warning}"),
            None => tracing::info!(replica, offset_ms, "the clocks agree with log time again"),
        }
    }
}
