//! The zones that a large request's quorum does not need write it slightly later, or with their next write.
//!
//! **This helps only replicas that share a disk**, whose simultaneous writes slow one another. With a disk for each
//! replica it neither gains nor costs anything.
//!
//! The primary names the deferring replicas in the `Prepare`. The others must be up to date, and must form a quorum
//! without any one of them, so one slow or dead replica never makes a commit wait for a deferred write. If a commit
//! needs one nevertheless, nothing is deferred for a period.
//!
//! A deferred write is only issued later. The order of writes is unchanged, and it is acknowledged after its sync like any
//! other, so nothing here affects safety. See `journal/request-route.md`.

use std::time::Duration;

use vsrlog_format::quorum::MAX_REPLICA_COUNT;
use vsrlog_format::storage::{WriteCommand, WriteOperation};
use vsrlog_format::types::{Instant, OpNumber, ReplicaId, ReplicaSet};

use crate::replica::action::{Action, Actions, TraceEvent};
use crate::replica::context::StepContext;
use crate::replica::replication::backoff_period::BackoffPeriod;

/// About the time in which the quorum writes a full range.
const WRITE_DELAY: Duration = Duration::from_micros(2000);

/// The primary's choice of the replicas that defer a write.
#[derive(Clone, Debug, Default)]
pub(super) struct DeferralPolicy {
    /// The first uncommitted op whose write is deferred, and the replicas that write it at once.
    observed: Option<(OpNumber, ReplicaSet)>,
    pause: BackoffPeriod,
}

impl DeferralPolicy {
    /// Returns the replicas that defer the write of the entries up to `op`, which the zones of `route` write at once.
    pub(super) fn select_deferring_replicas(
        &mut self,
        context: &StepContext,
        acknowledged_ops: &[OpNumber; MAX_REPLICA_COUNT],
        op: OpNumber,
        route: ReplicaSet,
    ) -> ReplicaSet {
        let membership = context.consensus.get_membership();
        let is_near_route = |&replica: &ReplicaId| {
            route.iter().any(|other| membership.find_zone(other) == membership.find_zone(replica))
        };
        let writers: ReplicaSet = membership.iter_replicas().filter(is_near_route).collect();
        let current_writers = writers.iter().filter(|&replica| {
            (replica == context.id || context.peers.get_linked().contains(replica))
                && acknowledged_ops[replica.to_index()] >= context.consensus.get_commit()
        });
        let has_quorum_without = |absent: ReplicaId| {
            let others = current_writers.clone().filter(|&replica| replica != absent);
            membership.find_replicated_value(others.map(|replica| (replica, true)))
        };
        if self.pause.is_active(context.get_now()) || !writers.iter().all(has_quorum_without) {
            return ReplicaSet::default();
        }
        self.observed.get_or_insert((op, writers));
        membership.iter_replicas().filter(|&replica| !writers.contains(replica)).collect()
    }

    /// Starts the pause if the observed op has committed without a quorum of the replicas that wrote it at once.
    pub(super) fn check_commit(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        acknowledged_ops: &[OpNumber; MAX_REPLICA_COUNT],
    ) {
        let commit = context.consensus.get_commit();
        let Some((op, writers)) = self.observed.take_if(|(op, _)| *op <= commit) else { return };
        let ops = writers.iter().map(|replica| (replica, acknowledged_ops[replica.to_index()]));
        if context.consensus.get_membership().find_replicated_value(ops) < op {
            actions.trace_event(TraceEvent::PausedDeferredWrites);
            self.pause.start_period(context.get_now(), context.peers.get_timeout());
        }
    }
}

/// Holds back at most one write of a backup.
#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct DeferredWrite {
    /// The last op of the range whose write may be deferred.
    deferrable_op: Option<OpNumber>,
    /// The write, and the machine time at which it is due.
    held: Option<(WriteCommand, Instant)>,
}

impl DeferredWrite {
    pub(in crate::replica) fn allow_deferral(&mut self, last_op: OpNumber) {
        self.deferrable_op = Some(last_op);
    }

    /// Returns the next of `actions`, with the deferrable write moved to its due time or before the next write.
    pub(in crate::replica) fn pop_action(
        &mut self,
        actions: &mut Actions,
        machine_time: Instant,
    ) -> Option<Action> {
        if let Some((command, _)) = self.held.take_if(|(_, due_at)| *due_at <= machine_time) {
            return Some(Action::Write(command));
        }
        let Some(action) = actions.pop_front() else {
            self.held.iter().for_each(|&(_, due_at)| actions.request_step_at(due_at));
            return None;
        };
        let Action::Write(command) = action else { return Some(action) };
        let deferrable_op = self.deferrable_op.take();
        if let Some((earlier_command, _)) = self.held.take() {
            actions.push_front(Action::Write(command));
            return Some(Action::Write(earlier_command));
        }
        if matches!(&command.operation, WriteOperation::Append { entries, .. }
            if Some(entries.get_last_op()) == deferrable_op)
        {
            self.held = Some((command, machine_time + WRITE_DELAY));
            return Some(Action::Trace(TraceEvent::DeferredWrite));
        }
        Some(Action::Write(command))
    }
}
