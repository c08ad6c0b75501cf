//! The replicas that get a large body last write it slightly later, or with their next write, if they share a disk.
//!
//! **This helps only replicas that share a disk**, whose simultaneous writes slow one another. A replica with its own disk
//! defers nothing, because its write hides a slow one of another replica.
//!
//! The primary names the deferring replicas in the `Prepare`. The others must be up to date and form a quorum, so a
//! replica that stalls or fails makes one commit wait for a deferred write.
//!
//! A deferred write is only issued later. The order of writes is unchanged, and it is acknowledged after its sync like any
//! other, so nothing here affects safety. See `journal/request-route.md` and `journal/prewrites.md`.

use std::time::Duration;

use vsrlog_format::quorum::MAX_REPLICA_COUNT;
use vsrlog_format::storage::{WriteCommand, WriteOperation};
use vsrlog_format::types::{Instant, OpNumber, ReplicaId, ReplicaSet};

use crate::replica::action::{Action, Actions, TraceEvent};
use crate::replica::context::StepContext;

/// About the time in which the quorum writes a full range.
const WRITE_DELAY: Duration = Duration::from_micros(2000);

/// Returns the replicas that may defer the write of entries whose bodies the clients of `entry_points` have also sent to
/// `copy_recipients`. Those are the ones to which an entry point forwards a body across zones.
pub(super) fn select_deferring_replicas(
    context: &StepContext,
    acknowledged_ops: &[OpNumber; MAX_REPLICA_COUNT],
    entry_points: ReplicaSet,
    copy_recipients: ReplicaSet,
) -> ReplicaSet {
    let membership = context.consensus.get_membership();
    let has_early_body = |&replica: &ReplicaId| {
        let zone = membership.find_zone(replica);
        vsrlog_format::exp::is_on("od") && copy_recipients.iter().chain([context.id]).any(|other| membership.find_zone(other) == zone) || replica == context.id
            || copy_recipients.contains(replica)
            || entry_points.iter().any(|entry_point| membership.find_zone(entry_point) == zone)
    };
    let current_writers = membership.iter_replicas().filter(has_early_body).filter(|&replica| {
        (replica == context.id || context.peers.get_linked().contains(replica))
            && acknowledged_ops[replica.to_index()] >= context.consensus.get_commit()
    });
    if !membership.find_replicated_value(current_writers.map(|replica| (replica, true))) {
        return ReplicaSet::default();
    }
    membership.iter_replicas().filter(|replica| !has_early_body(replica)).collect()
}

/// Holds back at most one write of a backup.
#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct DeferredWrite {
    /// See [`Replica::set_disk_shared`](crate::Replica::set_disk_shared).
    pub(in crate::replica) is_disk_shared: bool,
    /// The last op of the range whose write may be deferred.
    deferrable_op: Option<OpNumber>,
    /// The write, and the machine time at which it is due.
    held: Option<(WriteCommand, Instant)>,
}

impl DeferredWrite {
    pub(in crate::replica) fn allow_deferral(&mut self, last_op: OpNumber) {
        self.deferrable_op = self.is_disk_shared.then_some(last_op);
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
