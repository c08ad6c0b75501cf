//! Keeps the last copy of the ops that the state machine
//! [requires](crate::state_machine::StateMachine::get_last_required_op) from a state transfer.
//!
//! A replica with that copy stays behind and serves it to subscribers, until the checkpoint of a peer no longer
//! requires it.

use super::Replica;
use crate::types::OpNumber;

impl Replica {
    /// Returns whether this log has required ops that no linked peer with a checkpoint after it retains. Other
    /// peers do not count, because they may discard their logs at the same time.
    pub(super) fn may_have_only_required_log(&self) -> bool {
        let (trimmed_op, head_op) = (self.log.get_trimmed_op(), self.log.get_head().op);
        let iter_heartbeats = || self.peers.iter_linked().map(|(_, heartbeat)| heartbeat);
        // A later checkpoint never requires more ops than an earlier one.
        let last_op = (iter_heartbeats().map(|it| it.last_required_op))
            .fold(self.disk_space.last_required_op.min(self.log.get_commit()), OpNumber::min);
        trimmed_op < last_op
            && self.log.is_complete()
            && !iter_heartbeats()
                .any(|it| it.trimmed_op <= trimmed_op && it.checkpoint.head.op > head_op)
    }

    /// Returns whether this replica needs a state transfer, and postpones it to keep its required ops.
    pub(super) fn is_awaiting_import(&self) -> bool {
        self.may_have_only_required_log()
            && self.find_required_op().is_some()
            && self.find_trimmed_op_of_sources().is_some()
    }

    /// Returns the lowest trimmed op of the linked peers whose checkpoints follow this log.
    pub(super) fn find_trimmed_op_of_sources(&self) -> Option<OpNumber> {
        (self.peers.iter_linked())
            .filter(|(_, it)| it.checkpoint.head.op > self.log.get_commit())
            .filter(|(_, it)| !self.log.contains_entry(&it.checkpoint.head))
            .map(|(_, it)| it.trimmed_op)
            .min()
    }
}
