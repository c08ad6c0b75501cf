//! Restarts, with or without the loss of synced data.
//!
//! A crash needs no step of its own: a replica that takes no steps is down, paused or cut off.

use vsrlog_format::message::RecoveryState;

use super::ProtocolModel;
use super::coverage::Event;
use super::options::Rule;
use super::state::{ConfirmedBoot, Phase, State};
use super::step::Operation;
use super::tree::{PerView, Viewstamp};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fault {
    Restart,
    /// An operator vouches for a disk that is in fact current.
    TrustedRestart,
    /// Every replica restarts.
    PowerLoss,
    /// The replica restarts empty. Any number of replicas may be empty at the same time.
    Erasure,
    /// The replica restarts with this log and the lowest view that the log allows. It can go on to
    /// sync any log of the tree, which covers every old copy without recording them.
    Rollback(Viewstamp),
}

impl ProtocolModel {
    pub(super) fn list_faults(&self, state: &State, index: usize, emit: &mut dyn FnMut(Operation)) {
        if self.options.max_fault_count.is_some_and(|max_count| state.fault_count >= max_count) {
            return;
        }
        let mut emit = |fault| emit(Operation::Fault(fault));
        let replica = &state.replicas[index];
        emit(Fault::Erasure);
        // A restart enables nothing, unless it lets a replica vote in its view a second time.
        if !self.is_coarse() || !self.has_rule(Rule::VoteAboveStoredView) {
            emit(Fault::Restart);
            if index == 0 {
                emit(Fault::PowerLoss);
            }
            if self.options.allows_trusted_restarts && !replica.is_rolled_back {
                emit(Fault::TrustedRestart);
            }
        }
        let others = state.select_replicas(|other| other.is_rolled_back) & !(1 << index);
        let max_count =
            self.options.rollback_tolerance + usize::from(!self.has_rule(Rule::RollbackLimit));
        // A single replica has no other copy to catch up from.
        if (others.count_ones() as usize) < max_count.min(state.replicas.len() - 1) {
            // From the empty log it can sync any other, except in a view that it has led.
            (state.tree.iter_logs())
                .filter(|log| log.view == 0 || replica.messages[log.view].is_primary)
                .for_each(|log| emit(Fault::Rollback(log)));
        }
    }

    pub(super) fn apply_fault(&self, state: &mut State, index: usize, fault: Fault) {
        state.fault_count += u8::from(self.options.max_fault_count.is_some());
        let replica = &mut state.replicas[index];
        let mut recovery_state = RecoveryState::Unverified;
        match fault {
            Fault::Restart => {}
            Fault::TrustedRestart => recovery_state = RecoveryState::Trusted,
            Fault::PowerLoss => {
                for other in (0..state.replicas.len()).filter(|&other| other != index) {
                    self.restart_replica(state, other, recovery_state);
                }
            }
            Fault::Erasure => {
                (replica.view, replica.log, replica.is_rolled_back) = Default::default();
                replica.recovery_state = RecoveryState::Empty;
            }
            Fault::Rollback(log) => {
                let is_lost = |(_, entry)| {
                    state.tree.contains(replica.log, entry) && !state.tree.contains(log, entry)
                };
                if state.tree.iter_commits().any(is_lost) {
                    self.coverage.record_event(Event::RolledBackCommittedEntry);
                }
                (replica.view, replica.log, replica.is_rolled_back) = (log.view, log, true);
                // The old copy may also predate the empty mark.
                replica.recovery_state = RecoveryState::Unverified;
            }
        }
        self.restart_replica(state, index, recovery_state);
    }

    fn restart_replica(&self, state: &mut State, index: usize, recovery_state: RecoveryState) {
        let messages = state.replicas[index].messages;
        state.replicas[index].progress.confirmed_boot = ConfirmedBoot::None;
        for voter in &mut state.replicas {
            if voter.progress.confirmed_boot == ConfirmedBoot::Current
                && messages[voter.view].is_primary
            {
                voter.progress.confirmed_boot = ConfirmedBoot::Earlier;
            }
        }
        let replica = &mut state.replicas[index];
        if replica.recovery_state != RecoveryState::Empty {
            replica.recovery_state = recovery_state;
        }
        let is_voter =
            !self.has_rule(Rule::VoteAboveStoredView) && replica.view > 0 && self.may_vote(replica);
        replica.enter_view(replica.view, if is_voter { Phase::Voter } else { Phase::Follower });
        (replica.responders, replica.primary_head_ops) = (PerView::default(), PerView::default());
        for messages in &mut replica.messages.0 {
            messages.vote.is_current_boot = false;
        }
    }
}
