//! Timers of a state machine, and the replicated clock on which they run.
//!
//! *Running time* is log time without its jumps and resets. It is a function of the log, and never decreases, so
//! deadlines have a fixed order and a reached one stays reached. Ages have neither property.
//!
//! The deadlines are part of the state machine's own state, and the library asks only for the earliest. So they are in
//! every checkpoint and backup, and cancelling one needs no call. `replica/time/timers.rs` appends the entries.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use vsrlog_format::entry::{EntryHeader, EntryKind};
use vsrlog_format::types::Timestamp;

use crate::state_machine::ApplyContext;

/// A value of [`ApplyContext::running_time`], in nanoseconds. [`ApplyContext::compute_deadline`] creates one.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct Deadline(pub u64);

impl ApplyContext {
    /// Returns the deadline that is `delay` after this entry. One beyond 584 years is never reached.
    pub fn compute_deadline(&self, delay: Duration) -> Deadline {
        Deadline(self.running_time.saturating_add(delay).as_nanos().try_into().unwrap_or(u64::MAX))
    }

    /// Returns whether this entry is at or after `deadline`. If so, every later entry is too.
    pub fn has_reached(&self, deadline: Deadline) -> bool {
        self.running_time >= Duration::from_nanos(deadline.0)
    }
}

/// The earliest deadline of an applied state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PendingTimer {
    /// The result of [`StateMachine::find_next_deadline`](crate::state_machine::StateMachine::find_next_deadline).
    pub deadline: Deadline,
    /// The timestamp at which it is reached, unless log time jumps.
    pub due_time: Timestamp,
}

impl PendingTimer {
    /// Creates the timer of a state whose last entry has `timestamp` and `running_ns`.
    pub fn new(deadline: Deadline, timestamp: Timestamp, running_ns: u64) -> Self {
        let due_ns = i128::from(timestamp.0) + i128::from(deadline.0) - i128::from(running_ns);
        Self { deadline, due_time: Timestamp(due_ns.clamp(0, u64::MAX.into()) as u64) }
    }
}

/// Returns the running time from an entry with `parent_time` to the next one, which has `header`.
pub(crate) fn compute_running_ns(parent_time: Timestamp, header: &EntryHeader) -> u64 {
    let is_jump = matches!(header.kind, EntryKind::ViewStart | EntryKind::TimeStep);
    if is_jump { 0 } else { header.timestamp.0.saturating_sub(parent_time.0) }
}
