//! Keeps the last copy of the ops that the state machine
//! [requires](crate::state_machine::StateMachine::get_last_required_op).
//!
//! When a state transfer resets a log with such ops, storage preserves its committed entries. They take no part in
//! the protocol. The replica serves them to subscribers, until a checkpoint no longer requires them.

use std::ops::RangeInclusive;

use super::Replica;
use crate::types::OpNumber;

impl Replica {
    /// Records the trimmed `ops` that storage can still read. Call it at the start, and for a reset before the
    /// completion of any later write.
    pub fn handle_log_preserved(&mut self, ops: Option<RangeInclusive<OpNumber>>) {
        self.has_new_events = true;
        self.local_reads.preserved_ops = ops;
    }

    /// Returns the last op of the preserved log if a peer retains that log, or a checkpoint no longer requires it. A
    /// peer's checkpoint counts, because the state transfer may need the space.
    pub fn find_discardable_op(&self) -> Option<OpNumber> {
        let ops = self.local_reads.preserved_ops.as_ref()?;
        (!self.may_have_only_copy(ops, *ops.end())).then_some(*ops.end())
    }

    pub(super) fn may_have_only_required_log(&self) -> bool {
        let ops = self.log.get_trimmed_op() + 1..=self.log.get_commit();
        self.may_have_only_copy(&ops, self.log.get_head().op)
    }

    /// Returns whether `ops` include required ones that no linked peer with a checkpoint after `head_op` retains.
    fn may_have_only_copy(&self, ops: &RangeInclusive<OpNumber>, head_op: OpNumber) -> bool {
        let iter_heartbeats = || self.peers.iter_linked().map(|(_, heartbeat)| heartbeat);
        // A later checkpoint never requires more ops than an earlier one.
        let last_op = (iter_heartbeats().filter(|it| it.checkpoint.head.op > *ops.end()))
            .map(|it| it.last_required_op)
            .fold(self.disk_space.last_required_op.min(*ops.end()), OpNumber::min);
        *ops.start() <= last_op
            && !iter_heartbeats()
                .any(|it| it.trimmed_op < *ops.start() && it.checkpoint.head.op > head_op)
    }

    /// Returns the op before the first one that a subscriber can read here.
    pub(super) fn get_lowest_trimmed_op(&self) -> OpNumber {
        let preserved_ops = self.local_reads.preserved_ops.as_ref();
        preserved_ops.map_or(self.log.get_trimmed_op(), |ops| *ops.start() - 1)
    }
}
