//! The faults of one machine's clocks.

use std::time::Duration;

use vsrlog_executor::state_machine::StateMachine;
use vsrlog_format::types::{Instant, OpNumber, ReplicaId, Timestamp};

use super::Cluster;
use crate::checker::timestamps::MonotonicFault;
use crate::network::Node;

impl Cluster {
    /// Returns what the wall clock of `replica` shows.
    pub fn get_wall_time(&self, replica: ReplicaId) -> Timestamp {
        self.hosts[replica.to_index()].clock.get_wall_time(self.now)
    }

    /// Sets the wall clock of `replica` to the true time plus `offset_ms`, and ends its drift.
    pub fn set_wall_clock_offset(&mut self, replica: ReplicaId, offset_ms: i64) {
        self.trace(Node::from(replica), format_args!("has a wall clock offset of {offset_ms} ms"));
        self.hosts[replica.to_index()].clock.set_wall_clock(self.now, offset_ms * 1_000_000, 100);
    }

    /// Makes the wall clock of `replica` run at `rate_percent` of the true speed.
    pub fn set_wall_clock_rate(&mut self, replica: ReplicaId, rate_percent: u64) {
        self.trace(Node::from(replica), format_args!("has a wall clock rate of {rate_percent}%"));
        let clock = &mut self.hosts[replica.to_index()].clock;
        clock.set_wall_clock(self.now, clock.get_wall_offset_ns(self.now), rate_percent);
    }

    /// Makes the monotonic clock of `replica` run at `rate_percent` of the true speed.
    pub fn set_clock_rate(&mut self, replica: ReplicaId, rate_percent: u64) {
        self.trace(Node::from(replica), format_args!("has a clock rate of {rate_percent}%"));
        self.hosts[replica.to_index()].clock.set_rate(self.now, rate_percent);
        let fault = match rate_percent {
            ..100 => MonotonicFault::Slow,
            100 => return,
            _ => MonotonicFault::Fast,
        };
        self.record_monotonic_fault(replica, fault);
    }

    /// Moves the monotonic clock of `replica` forward by `duration`.
    pub fn advance_monotonic_clock(&mut self, replica: ReplicaId, duration: Duration) {
        self.trace(Node::from(replica), format_args!("sees its clock jump by {duration:?}"));
        let clock = &mut self.hosts[replica.to_index()].clock;
        clock.set_monotonic_time(self.now, clock.get_monotonic_time(self.now) + duration);
        self.record_monotonic_fault(replica, MonotonicFault::Jump);
    }

    /// Moves the monotonic clock of `replica` back by `duration`, or to its origin.
    pub fn rewind_monotonic_clock(&mut self, replica: ReplicaId, duration: Duration) {
        self.trace(Node::from(replica), format_args!("sees its clock go back by {duration:?}"));
        let clock = &mut self.hosts[replica.to_index()].clock;
        let reading =
            clock.get_monotonic_time(self.now).0.saturating_sub(duration.as_nanos() as u64);
        clock.set_monotonic_time(self.now, Instant(reading));
        self.record_monotonic_fault(replica, MonotonicFault::Slow);
    }

    fn record_monotonic_fault(&mut self, replica: ReplicaId, fault: MonotonicFault) {
        self.health.record_wrong_clock();
        self.protocol.sessions.record_wrong_monotonic_clock();
        self.protocol.timestamps.record_monotonic_fault(replica, fault);
    }

    /// Returns the age of the committed entry at `op`, as the last executed request saw it.
    pub fn get_entry_age(&self, op: OpNumber) -> Duration {
        let context = self.protocol.timestamps.last_context.expect("a request has executed");
        context.get_age(op, self.get_committed_log()[op.0 as usize - 1].timestamp)
    }

    /// Returns whether there is a primary, and its state has no deadline.
    pub fn have_timers_fired(&self) -> bool {
        self.find_primary().is_some_and(|primary| {
            let executor = &self.hosts[primary.to_index()].get_process().executor;
            executor.get_state_machine().find_next_deadline().is_none()
        })
    }

    /// Tells the checker that all clocks are correct and that a reset of log time has committed.
    pub(crate) fn forget_clock_faults(&mut self) {
        self.protocol.timestamps.forget_faults();
    }
}
