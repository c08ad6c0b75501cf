//! Keeps the ops that the state machine
//! [requires](vsrlog_executor::state_machine::StateMachine::get_last_required_op).
//!
//! When a state transfer resets a log with such ops, storage preserves its committed entries. They take no part in
//! the protocol. The replica serves them to subscribers, until a checkpoint no longer requires them. Each reset may
//! add one such range of ops.

use std::ops::RangeInclusive;

use vsrlog_format::op_gaps::NO_GAPS;
use vsrlog_format::storage::ReadOutcome;
use vsrlog_format::types::OpNumber;

use crate::replica::context::StepContext;
use crate::replica::log_repair::repair::Repair;
use crate::replica::state::StateManager;

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct RequiredLog {
    /// The committed ops before the log that storage can still read.
    preserved_ops: Vec<RangeInclusive<OpNumber>>,
    /// The required ops that storage has until it completes its resets, and may then add to `preserved_ops`.
    pending_preserved_ops: Vec<RangeInclusive<OpNumber>>,
    /// The ops that followed those of `preserved_ops` and of `pending_preserved_ops` at the reset.
    unconfirmed_ops: Vec<RangeInclusive<OpNumber>>,
    pending_unconfirmed_ops: Vec<RangeInclusive<OpNumber>>,
    /// The op of the last read of the preserved log that found damage, until a read returns it.
    damaged_preserved_op: Option<OpNumber>,
    /// [`StateMachine::get_last_required_op`](vsrlog_executor::state_machine::StateMachine::get_last_required_op).
    pub(super) last_required_op: OpNumber,
}

impl RequiredLog {
    pub(in crate::replica) fn find_damaged_op(&self) -> Option<OpNumber> {
        self.damaged_preserved_op
    }

    /// Returns the ranges that storage has preserved, and those that its incomplete resets may preserve.
    fn iter_preserved_ops(&self) -> impl Iterator<Item = &RangeInclusive<OpNumber>> {
        self.preserved_ops.iter().chain(&self.pending_preserved_ops).filter(|ops| !ops.is_empty())
    }

    pub(in crate::replica) fn has_preserved_log(&self) -> bool {
        self.iter_preserved_ops().next().is_some()
    }

    /// Returns the last op of the preserved log that contains `op`.
    pub(in crate::replica) fn find_last_preserved_op(&self, op: OpNumber) -> Option<OpNumber> {
        self.iter_preserved_ops().find(|ops| ops.contains(&op)).map(|ops| *ops.end())
    }

    /// Precedes a reset. Until storage has completed that, it has the required ops whether or not it preserves them.
    pub(super) fn expect_preserved_log(&mut self, context: &StepContext) {
        if self.must_preserve_log(context, &get_committed_ops(context)) {
            self.pending_preserved_ops.push(get_committed_ops(context));
            self.pending_unconfirmed_ops.push(get_uncommitted_ops(context));
        }
    }

    /// See [`Replica::find_discardable_op`](crate::Replica::find_discardable_op).
    pub(in crate::replica) fn find_discardable_op(
        &self,
        context: &StepContext,
    ) -> Option<OpNumber> {
        let mut ranges = self.preserved_ops.iter();
        ranges.find(|ops| !self.must_preserve_log(context, ops)).map(|ops| *ops.start())
    }

    pub(super) fn has_required_log(&self, context: &StepContext) -> bool {
        self.contains_required_op(context, &get_committed_ops(context))
    }

    /// A log whose `committed_ops` are empty is preserved as the record of its unconfirmed ops.
    fn must_preserve_log(
        &self,
        context: &StepContext,
        committed_ops: &RangeInclusive<OpNumber>,
    ) -> bool {
        let first_op = *committed_ops.start();
        self.contains_required_op(context, &(first_op..=first_op.max(*committed_ops.end())))
    }

    fn contains_required_op(&self, context: &StepContext, ops: &RangeInclusive<OpNumber>) -> bool {
        let heartbeats = context.peers.iter_linked().map(|(_, heartbeat)| heartbeat);
        // A later checkpoint never requires more ops than an earlier one.
        let last_op = (heartbeats.filter(|heartbeat| heartbeat.checkpoint.head.op > *ops.end()))
            .map(|heartbeat| heartbeat.last_required_op)
            .fold(self.last_required_op.min(*ops.end()), OpNumber::min);
        *ops.start() <= last_op
    }

    /// Returns the first op after `op` at which a preserved log or the current one starts.
    pub(in crate::replica) fn find_next_log_start(
        &self,
        context: &StepContext,
        op: OpNumber,
    ) -> OpNumber {
        let first_ops = self.iter_preserved_ops().map(|ops| *ops.start());
        first_ops
            .filter(|&first_op| first_op > op)
            .fold(context.consensus.get_log().get_trimmed_op() + 1, OpNumber::min)
    }

    /// Returns the op before the first one that a subscriber can read here.
    pub(in crate::replica) fn get_lowest_trimmed_op(&self, context: &StepContext) -> OpNumber {
        self.find_next_log_start(context, OpNumber(0)) - 1
    }
}

impl StateManager {
    /// See [`Replica::handle_log_preserved`](crate::Replica::handle_log_preserved).
    pub(in crate::replica) fn handle_log_preserved(
        &mut self,
        ranges: Vec<RangeInclusive<OpNumber>>,
        unconfirmed_ops: Vec<RangeInclusive<OpNumber>>,
    ) {
        let is_preserved = |op| ranges.iter().any(|ops| ops.contains(&op));
        self.required_log.damaged_preserved_op.take_if(|op| !is_preserved(*op));
        self.required_log.preserved_ops = ranges;
        self.required_log.unconfirmed_ops = unconfirmed_ops;
    }

    /// Returns [`ReplicaStatus::unconfirmed_ops`](crate::ReplicaStatus::unconfirmed_ops).
    pub(in crate::replica) fn list_unconfirmed_ops(
        &self,
        context: &StepContext,
        repair: &Repair,
    ) -> Vec<RangeInclusive<OpNumber>> {
        let RequiredLog { unconfirmed_ops, pending_unconfirmed_ops, .. } = &self.required_log;
        let gaps = self.op_gaps.as_ref().unwrap_or(&NO_GAPS);
        (unconfirmed_ops.iter().chain(pending_unconfirmed_ops).cloned())
            .chain(
                self.find_end_of_missed_ops(context, repair).map(|_| get_uncommitted_ops(context)),
            )
            .filter(|ops| !ops.is_empty())
            .map(|ops| gaps.to_original_op(*ops.start())..=gaps.to_original_op(*ops.end()))
            .collect()
    }

    /// Records for the status what a read shows about the preserved logs.
    pub(in crate::replica) fn record_preserved_damage(&mut self, outcome: &ReadOutcome) {
        let RequiredLog { preserved_ops, damaged_preserved_op: damaged_op, .. } =
            &mut self.required_log;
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

    /// Forgets the expected logs once storage has completed all resets, and so has reported what it preserves.
    pub(in crate::replica) fn resolve_pending_preservation(&mut self, context: &StepContext) {
        if context.consensus.get_log().get_synced_op()
            >= context.consensus.get_log().get_trimmed_op()
        {
            self.required_log.pending_preserved_ops.clear();
            self.required_log.pending_unconfirmed_ops.clear();
        }
    }

    /// If this log is required and cannot be continued, returns the op after which the first log of a peer starts.
    pub(in crate::replica) fn find_end_of_missed_ops(
        &self,
        context: &StepContext,
        repair: &Repair,
    ) -> Option<OpNumber> {
        let is_stalled = self.state_transfer.is_awaiting_reset(context)
            || repair.find_stalled_extension().is_some();
        if !is_stalled
            || !context.consensus.get_log().is_complete()
            || !self.required_log.has_required_log(context)
        {
            return None;
        }
        (context.peers.iter_linked())
            .filter(|(_, heartbeat)| heartbeat.checkpoint.head.op > context.consensus.get_head().op)
            .map(|(_, heartbeat)| heartbeat.trimmed_op)
            .min()
    }
}

fn get_uncommitted_ops(context: &StepContext) -> RangeInclusive<OpNumber> {
    context.consensus.get_commit() + 1..=context.consensus.get_head().op
}

fn get_committed_ops(context: &StepContext) -> RangeInclusive<OpNumber> {
    context.consensus.get_log().get_trimmed_op() + 1..=context.consensus.get_commit()
}
