//! Keeps the ops that the state machine
//! [requires](crate::state_machine::StateMachine::get_last_required_op).
//!
//! When a state transfer resets a log with such ops, storage preserves its committed entries. They take no part in
//! the protocol. The replica serves them to subscribers, until a checkpoint no longer requires them. Each reset may
//! add one such range of ops.

use std::ops::RangeInclusive;

use crate::op_gaps::NO_GAPS;
use crate::replica::Replica;
use crate::replica::queries::local_reads::LocalReads;
use crate::storage::ReadOutcome;
use crate::types::OpNumber;

impl Replica {
    /// Records the `ranges` of trimmed ops that storage can still read, and the `unconfirmed_ops` that followed them. Call
    /// it at the start, and for a reset before reporting its completion.
    pub fn handle_log_preserved(
        &mut self,
        ranges: Vec<RangeInclusive<OpNumber>>,
        unconfirmed_ops: Vec<RangeInclusive<OpNumber>>,
    ) {
        self.has_new_events = true;
        let is_preserved = |op| ranges.iter().any(|ops| ops.contains(&op));
        self.local_reads.damaged_preserved_op.take_if(|op| !is_preserved(*op));
        self.local_reads.preserved_ops = ranges;
        self.local_reads.unconfirmed_ops = unconfirmed_ops;
    }

    /// Returns [`ReplicaStatus::unconfirmed_ops`](crate::ReplicaStatus::unconfirmed_ops).
    pub(in crate::replica) fn list_unconfirmed_ops(&self) -> Vec<RangeInclusive<OpNumber>> {
        let LocalReads { unconfirmed_ops, pending_unconfirmed_ops, op_gaps, .. } =
            &self.local_reads;
        let gaps = op_gaps.as_ref().unwrap_or(&NO_GAPS);
        (unconfirmed_ops.iter().chain(pending_unconfirmed_ops).cloned())
            .chain(self.find_end_of_missed_ops().map(|_| self.get_uncommitted_ops()))
            .filter(|ops| !ops.is_empty())
            .map(|ops| gaps.to_original_op(*ops.start())..=gaps.to_original_op(*ops.end()))
            .collect()
    }

    fn get_uncommitted_ops(&self) -> RangeInclusive<OpNumber> {
        self.consensus.get_commit() + 1..=self.consensus.get_head().op
    }

    /// Returns the ranges that storage has preserved, and those that its incomplete resets may preserve.
    fn iter_preserved_ops(&self) -> impl Iterator<Item = &RangeInclusive<OpNumber>> {
        self.local_reads
            .preserved_ops
            .iter()
            .chain(&self.local_reads.pending_preserved_ops)
            .filter(|ops| !ops.is_empty())
    }

    pub(in crate::replica) fn has_preserved_log(&self) -> bool {
        self.iter_preserved_ops().next().is_some()
    }

    /// Returns the last op of the preserved log that contains `op`.
    pub(in crate::replica) fn find_last_preserved_op(&self, op: OpNumber) -> Option<OpNumber> {
        self.iter_preserved_ops().find(|ops| ops.contains(&op)).map(|ops| *ops.end())
    }

    /// Records for the status what a read shows about the preserved logs.
    pub(in crate::replica) fn record_preserved_damage(&mut self, outcome: &ReadOutcome) {
        let LocalReads { preserved_ops, damaged_preserved_op: damaged_op, .. } =
            &mut self.local_reads;
        match outcome {
            ReadOutcome::Damaged(ops)
                if preserved_ops.iter().any(|range| range.contains(ops.start())) =>
            {
                *damaged_op = Some(*ops.start());
            }
            ReadOutcome::Entries(entries) => {
                damaged_op
                    .take_if(|op| (entries.get_first_op()..=entries.get_last_op()).contains(op));
            }
            _ => {}
        }
    }

    /// Precedes a reset. Until storage has completed that, it has the required ops whether or not it preserves them.
    pub(in crate::replica) fn expect_preserved_log(&mut self) {
        if self.must_preserve_log(&self.get_committed_ops()) {
            self.local_reads.pending_preserved_ops.push(self.get_committed_ops());
            self.local_reads.pending_unconfirmed_ops.push(self.get_uncommitted_ops());
        }
    }

    /// Forgets the expected logs once storage has completed all resets, and so has reported what it preserves.
    pub(in crate::replica) fn resolve_pending_preservation(&mut self) {
        if self.consensus.get_log().get_synced_op() >= self.consensus.get_log().get_trimmed_op() {
            self.local_reads.pending_preserved_ops.clear();
            self.local_reads.pending_unconfirmed_ops.clear();
        }
    }

    /// If this log is required and cannot be continued, returns the op after which the first log of a peer starts.
    pub(in crate::replica) fn find_end_of_missed_ops(&self) -> Option<OpNumber> {
        let is_stalled = self.is_awaiting_reset() || self.repair.find_stalled_extension().is_some();
        if !is_stalled || !self.consensus.get_log().is_complete() || !self.has_required_log() {
            return None;
        }
        (self.peers.iter_linked())
            .filter(|(_, heartbeat)| heartbeat.checkpoint.head.op > self.consensus.get_head().op)
            .map(|(_, heartbeat)| heartbeat.trimmed_op)
            .min()
    }

    fn get_committed_ops(&self) -> RangeInclusive<OpNumber> {
        self.consensus.get_log().get_trimmed_op() + 1..=self.consensus.get_commit()
    }

    /// Returns the first op of a preserved log that a checkpoint no longer requires. A peer's checkpoint counts,
    /// because the state transfer may need the space. A peer's log does not, because it may be damaged.
    pub fn find_discardable_op(&self) -> Option<OpNumber> {
        let mut ranges = self.local_reads.preserved_ops.iter();
        ranges.find(|ops| !self.must_preserve_log(ops)).map(|ops| *ops.start())
    }

    pub(in crate::replica) fn has_required_log(&self) -> bool {
        self.contains_required_op(&self.get_committed_ops())
    }

    /// A log whose `committed_ops` are empty is preserved as the record of its unconfirmed ops.
    fn must_preserve_log(&self, committed_ops: &RangeInclusive<OpNumber>) -> bool {
        let first_op = *committed_ops.start();
        self.contains_required_op(&(first_op..=first_op.max(*committed_ops.end())))
    }

    fn contains_required_op(&self, ops: &RangeInclusive<OpNumber>) -> bool {
        let heartbeats = self.peers.iter_linked().map(|(_, heartbeat)| heartbeat);
        // A later checkpoint never requires more ops than an earlier one.
        let last_op = (heartbeats.filter(|heartbeat| heartbeat.checkpoint.head.op > *ops.end()))
            .map(|heartbeat| heartbeat.last_required_op)
            .fold(self.disk_space.last_required_op.min(*ops.end()), OpNumber::min);
        *ops.start() <= last_op
    }

    /// Returns the first op after `op` at which a preserved log or the current one starts.
    pub(in crate::replica) fn find_next_log_start(&self, op: OpNumber) -> OpNumber {
        let first_ops = self.iter_preserved_ops().map(|ops| *ops.start());
        first_ops
            .filter(|&first_op| first_op > op)
            .fold(self.consensus.get_log().get_trimmed_op() + 1, OpNumber::min)
    }

    /// Returns the op before the first one that a subscriber can read here.
    pub(in crate::replica) fn get_lowest_trimmed_op(&self) -> OpNumber {
        self.find_next_log_start(OpNumber(0)) - 1
    }
}
