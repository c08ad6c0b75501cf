//! The steps by which a view continues into the next epoch.
//!
//! Each confirmation is its own step, so that faults and view changes fall between them. It takes
//! effect at once and is never forgotten, which covers any delay of its message.

use super::EpochModel;
use super::options::EpochRule;
use super::state::{RecoveryState, State};
use super::step::Step;

impl EpochModel {
    pub(super) fn list_continuation_steps(&self, state: &State, steps: &mut Vec<Step>) {
        let can_end = state.count_continuations() < self.options.max_continuation_count;
        for view in state.tree.iter_started_views() {
            let (log, epoch) = (state.tree[view], state.get_primary_epoch(view));
            if state.is_epoch_pending(view) {
                let can_confirm = |&index: &usize| self.can_confirm(state, index, view);
                let indexes = (0..state.replicas.len()).filter(can_confirm);
                steps.extend(indexes.map(|index| Step::ConfirmEpoch { index, view }));
                steps.extend(self.is_confirmed(state, view).then_some(Step::StartEpoch { view }));
            } else if can_end
                && log.commit_op == log.head_op
                && usize::from(epoch) + 1 < self.quorums.len()
            {
                steps.push(Step::EndEpoch { view });
            }
        }
    }

    fn can_confirm(&self, state: &State, index: usize, view: u8) -> bool {
        let (replica, epoch) = (&state.replicas[index], state.get_primary_epoch(view));
        let is_verified = replica.recovery_state == RecoveryState::Verified;
        (is_verified || !self.has_rule(EpochRule::VerifiedConfirmation))
            && self.get_voting_set(epoch - 1) >> index & 1 == 1
            && replica.view <= view
            && replica.epoch <= epoch
            && replica.confirmations[view] == 0
    }

    fn is_confirmed(&self, state: &State, view: u8) -> bool {
        let epoch = state.get_primary_epoch(view) - 1;
        let previous = self.get_quorums(epoch);
        let quorum = match self.has_rule(EpochRule::ConfirmationQuorum) {
            true => previous.get_confirmation_quorum(),
            false => previous.get_confirmation_quorum() - 1,
        };
        self.compute_weight(epoch, state.select_replicas(|state| state.confirmations[view] != 0))
            >= quorum
    }
}

impl State {
    pub(super) fn end_epoch(&mut self, view: u8) {
        let free_slot = self.epochs[view].last_ops.iter_mut().find(|op| **op == 0);
        *free_slot.expect("the options limit the continuations") = self.tree[view].head_op;
    }

    pub(super) fn confirm_epoch(&mut self, index: usize, view: u8) {
        let epoch = self.get_primary_epoch(view);
        let replica = &mut self.replicas[index];
        (replica.view, replica.epoch, replica.confirmations[view]) = (view, epoch, 1);
    }

    /// Appends the `EpochStart` entry.
    pub(super) fn start_epoch(&mut self, view: u8) {
        self.tree[view].head_op += 1;
        for replica in &mut self.replicas {
            replica.confirmations[view] = 0;
            if std::mem::take(&mut replica.awaited_epochs[view]) != 0
                && view < replica.recovery_log.view
            {
                replica.recovery_log = self.tree.get_head(view);
            }
        }
    }
}
