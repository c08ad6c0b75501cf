//! The changes that a state transfer makes to the head and the commit number. `state::state_transfer` decides when.

use vsrlog_checkpoint::checkpoint::CheckpointDescriptor;

use crate::replica::Replica;
use crate::replica::action::TraceEvent;
use crate::replica::consensus::state::target::check_selected_log;
use crate::replica::context::create_context;

impl Replica {
    pub(in crate::replica) fn advance_state_transfer(&mut self) {
        if self.actions.is_heartbeat_due()
            && let Some(checkpoint) =
                self.state.poll_required_checkpoint(&create_context!(self), &self.repair)
        {
            self.consensus.learn_commit(checkpoint.head.op);
            if self.consensus.get_log().contains_entry(&checkpoint.head) {
                self.extend_log_to(checkpoint);
            }
            self.state.begin_transfer(&create_context!(self), &mut self.actions, checkpoint);
        }
        if let Some(checkpoint) =
            self.state.update_transfer(&create_context!(self), &mut self.actions, &self.repair)
            && (!self.state.must_verify_sources()
                || self.consensus.get_log().contains_entry(&checkpoint.head))
        {
            self.extend_log_to(checkpoint);
        }
        self.state.fetch_pinned_chunks(&create_context!(self), &mut self.actions, &self.repair);
    }

    /// Makes the entry of `checkpoint` a committed part of the log, by a reset if necessary, and
    /// returns whether that was possible. The entry is committed in a view up to the current one, so
    /// it is part of any target log.
    pub(in crate::replica) fn extend_log_to(&mut self, checkpoint: CheckpointDescriptor) -> bool {
        let op = checkpoint.head.op;
        if op <= self.consensus.get_commit() {
            return true;
        } else if op > self.consensus.get_max_commit() {
            return false;
        }
        if let Some(target) = self.consensus.find_target_mut()
            && !check_selected_log(target.get_last_op(), op, &mut self.actions)
        {
            return false;
        }
        if self.consensus.get_log().contains_entry(&checkpoint.head) {
            self.consensus.commit_through(op);
        } else if self.consensus.find_target().is_some() {
            self.trace_event(TraceEvent::ResetLog);
            self.state.prepare_log_reset(&create_context!(self));
            self.consensus.reset_log(checkpoint, &mut self.actions);
            self.queries.reject_reads(&create_context!(self), &mut self.actions);
        } else {
            // A vote must not change while it is being confirmed.
            return false;
        }
        if let Some(target) = self.consensus.find_target_mut() {
            target.skip_to(op);
        }
        self.repair.abandon_extension();
        self.liveness.record_view_change_progress(&create_context!(self));
        true
    }
}
