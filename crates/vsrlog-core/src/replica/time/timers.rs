//! When the primary appends the entries for the state machine's [timers](vsrlog_executor::timer).
//!
//! Safety does not depend on this file: an executor ignores a `Timer` entry that has not reached the deadline.
//!
//! At most one such entry is unapplied, and the next waits at least as long as that one took from its commit on. Timers therefore get at
//! most half of the apply thread, and 100 entries a second.
//!
//! The time from the last entry to a view change is not running time. So while a deadline is pending, an idle primary
//! appends `TimeMark` entries, which bound what a failover adds to it. See `journal/timers.md`. A client can also
//! ask for one, as proof that log time has passed a timestamp.

use std::time::Duration;

use vsrlog_executor::timer::{Deadline, PendingTimer};
use vsrlog_format::entry::{Body, EntryContent, EntryKind};
use vsrlog_format::types::{Instant, OpNumber, Timestamp};

use crate::replica::action::Actions;
use crate::replica::context::StepContext;
use crate::replica::state::apply::ApplyFeed;
use crate::replica::time::log_time::{LogTime, NextTimestamp};

/// Steps are frequent under load, and a check samples the clocks of all voters.
const CHECK_INTERVAL: Duration = Duration::from_millis(1);
const MIN_ENTRY_INTERVAL: Duration = Duration::from_millis(10);
/// A deadline that stays reached fires again after the time since it first fired, divided by this.
const BACKOFF_DIVISOR: u32 = 8;
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// The idle time before a `TimeMark` entry is the remaining time divided by this, within the following limits.
const MARK_DIVISOR: u32 = 16;
const MIN_MARK_INTERVAL: Duration = Duration::from_secs(1);
const MAX_MARK_INTERVAL: Duration = Duration::from_secs(600);

/// The state of one view's primary. All times are its own running times.
#[derive(Clone, Copy, Debug, Default)]
pub(in crate::replica) struct TimerSchedule {
    next_check_at: Instant,
    /// The op of the last entry and the last time at which it was uncommitted, until it is applied.
    unapplied_entry: Option<(OpNumber, Instant)>,
    /// The deadline of the last `Timer` entry, and the time of the first entry for it.
    last_firing: Option<(Deadline, Instant)>,
    /// When that deadline may fire again.
    backoff_end: Instant,
    /// The earliest timestamp for which a client has requested a `TimeMark` entry, until the log has reached it.
    requested_mark_time: Option<Timestamp>,
}

/// An entry that the primary should append now.
#[derive(Clone, Copy, Debug)]
pub(in crate::replica) enum TimerEntry {
    Firing(Deadline),
    TimeMark,
}

impl TimerSchedule {
    fn record_applied(&mut self, commit: OpNumber, applied_op: OpNumber, now: Instant) {
        if let Some((_, started_at)) = self.unapplied_entry.take_if(|(op, _)| *op <= applied_op) {
            self.next_check_at = now + (now - started_at).max(MIN_ENTRY_INTERVAL);
        } else if let Some((_, started_at)) =
            self.unapplied_entry.as_mut().filter(|(op, _)| *op > commit)
        {
            *started_at = now;
        }
    }

    /// Requests a `TimeMark` entry at `timestamp`. Clients repeat their requests, so it keeps only the earliest.
    pub(in crate::replica) fn request_mark(&mut self, timestamp: Timestamp) {
        self.requested_mark_time =
            Some(self.requested_mark_time.unwrap_or(timestamp).min(timestamp));
    }

    /// Returns whether `deadline` has fired too recently to fire again.
    fn is_backing_off(&self, deadline: Deadline, now: Instant) -> bool {
        self.last_firing.is_some_and(|(last, _)| last == deadline) && now < self.backoff_end
    }

    /// Returns the content of `entry`, which gets `op`.
    pub(in crate::replica) fn create_entry(
        &mut self,
        entry: TimerEntry,
        op: OpNumber,
        now: Instant,
    ) -> EntryContent {
        assert!(self.unapplied_entry.replace((op, now)).is_none());
        let kind = match entry {
            TimerEntry::Firing(deadline) => {
                self.last_firing.take_if(|(last, _)| *last != deadline);
                let (_, first_time) = *self.last_firing.get_or_insert((deadline, now));
                self.backoff_end = now + ((now - first_time) / BACKOFF_DIVISOR).min(MAX_BACKOFF);
                EntryKind::Timer
            }
            TimerEntry::TimeMark => EntryKind::TimeMark,
        };
        EntryContent::new(kind, Body::new(Vec::new()))
    }

    /// Returns the entry that is due. None is while requests are refused for lack of space.
    pub(in crate::replica) fn find_due_timer_entry(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        log_time: &mut LogTime,
        apply_feed: &ApplyFeed,
        has_space: bool,
    ) -> Option<TimerEntry> {
        let now = context.get_now();
        self.record_applied(context.consensus.get_commit(), apply_feed.get_applied_op(), now);
        let head_time = context.consensus.get_head().timestamp;
        self.requested_mark_time.take_if(|mark_time| *mark_time <= head_time);
        let timer = apply_feed
            .find_pending_timer()
            .filter(|timer| !self.is_backing_off(timer.deadline, now));
        if (timer.is_none() && self.requested_mark_time.is_none())
            || self.unapplied_entry.is_some()
            || now < self.next_check_at
            || !has_space
        {
            return None;
        }
        // The `TimeStep` entry that accompanies the mark moves `due_time`.
        let NextTimestamp::Continuous(time) =
            log_time.compute_timestamp(context, actions, head_time)
        else {
            return Some(TimerEntry::TimeMark);
        };
        if let Some(timer) = timer.filter(|timer| time >= timer.due_time) {
            return Some(TimerEntry::Firing(timer.deadline));
        }
        if self.requested_mark_time.is_some_and(|mark_time| time >= mark_time)
            || timer.is_some_and(|timer| {
                is_mark_due(timer, head_time, time)
                    || log_time.is_time_step_near(context, head_time, time)
            })
        {
            return Some(TimerEntry::TimeMark);
        }
        self.next_check_at = now + CHECK_INTERVAL;
        None
    }
}

/// Returns whether a log whose last entry has `head_time` needs a `TimeMark` entry at `time`.
fn is_mark_due(timer: PendingTimer, head_time: Timestamp, time: Timestamp) -> bool {
    let [remaining_time, idle_time] = [timer.due_time, time]
        .map(|timestamp| Duration::from_nanos(timestamp.0.saturating_sub(head_time.0)));
    idle_time >= (remaining_time / MARK_DIVISOR).clamp(MIN_MARK_INTERVAL, MAX_MARK_INTERVAL)
}
