//! The steps of the model of epochs.

use super::EpochModel;
use super::options::EpochRule;
use super::state::{RecoveryState, ReplicaState, State};
use crate::model::search::DescribeStep;
use crate::model::state::{ReplicaMask, iter_mask};
use crate::model::tree::{PerView, ViewLog, Viewstamp};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Step {
    /// The confirmed `voters` start the next view, in `epoch`.
    StartView {
        epoch: u8,
        voters: ReplicaMask,
    },
    AssignRequest {
        view: u8,
    },
    /// The primary of `view`, whose head is a committed `Reconfigure` entry, enters the next epoch.
    EndEpoch {
        view: u8,
    },
    /// The replica syncs the pending epoch of `view`, and confirms it.
    ConfirmEpoch {
        index: usize,
        view: u8,
    },
    StartEpoch {
        view: u8,
    },
    /// The replica syncs `log`, a prefix of the log of `view`.
    SyncLog {
        index: usize,
        view: u8,
        log: Viewstamp,
    },
    /// The replica restarts with nothing on its disk. A rolled-back one can then sync any log in any
    /// epoch, which covers every old copy.
    LoseDisk {
        index: usize,
        recovery_state: RecoveryState,
    },
}

impl DescribeStep for EpochModel {
    fn describe_step(&self, before: &State, step: Step, after: &State) -> String {
        let get_name = |index: usize| char::from(before.names[index]);
        let description = match step {
            Step::StartView { epoch, voters } => {
                let names: String = iter_mask(voters).map(get_name).collect();
                format!("{names} start view {} in epoch {epoch}", after.get_last_view())
            }
            Step::AssignRequest { view } => format!("view {view} assigns a request"),
            Step::EndEpoch { view } => format!("view {view} ends its epoch"),
            Step::ConfirmEpoch { index, view } => {
                format!("{} confirms the epoch of view {view}", get_name(index))
            }
            Step::StartEpoch { view } => format!("view {view} starts its next epoch"),
            Step::SyncLog { index, view, log } => {
                format!("{} syncs log {log} in view {view}", get_name(index))
            }
            Step::LoseDisk { index, recovery_state: RecoveryState::Empty } => {
                format!("{} is erased", get_name(index))
            }
            Step::LoseDisk { index, .. } => format!("{} is rolled back", get_name(index)),
        };
        format!("{description:<36} {after}")
    }
}

impl EpochModel {
    pub(super) fn list_steps(&self, state: &State, steps: &mut Vec<Step>) {
        self.list_view_starts(state, steps);
        self.list_continuation_steps(state, steps);
        if state.count_requests() < self.options.max_request_count {
            let views = state.tree.iter_commits().map(|(view, _)| view);
            let views = views.filter(|&view| !state.is_epoch_pending(view));
            steps.extend(views.map(|view| Step::AssignRequest { view }));
        }
        for index in 0..state.replicas.len() {
            list_syncs(state, index, steps);
            steps.push(Step::LoseDisk { index, recovery_state: RecoveryState::Empty });
            if self.can_roll_back(state, index) {
                steps.push(Step::LoseDisk { index, recovery_state: RecoveryState::RolledBack });
            }
        }
    }

    /// A view in an earlier epoch, or with a lower number, violates a property before it starts.
    fn list_view_starts(&self, state: &State, steps: &mut Vec<Step>) {
        if state.get_last_view() == self.options.max_view {
            return;
        }
        for epoch in state.get_started_epoch()..=self.find_last_epoch(state) {
            let available = state.select_replicas(|replica| replica.can_vote(epoch));
            let voting_set =
                self.get_voting_set(epoch) | self.get_voting_set(epoch.saturating_sub(1));
            let quorums = (1..=voting_set).filter(|&voters| {
                voters & !(available & voting_set) == 0 && self.is_vote_quorum(state, epoch, voters)
            });
            steps.extend(quorums.map(|voters| Step::StartView { epoch, voters }));
        }
    }

    /// A replica that was ever the only voter has no other copy to catch up from.
    fn can_roll_back(&self, state: &State, index: usize) -> bool {
        let others =
            state.select_replicas(|other| other.recovery_state == RecoveryState::RolledBack);
        let max_count = 1 + u32::from(!self.has_rule(EpochRule::RollbackLimit));
        (others & !(1 << index)).count_ones() < max_count
            && (0..=self.find_last_epoch(state))
                .all(|epoch| self.get_voting_set(epoch) != 1 << index)
    }

    pub(super) fn apply_step(&self, state: &State, step: Step) -> State {
        let mut state = state.clone();
        match step {
            Step::StartView { epoch, voters } => {
                let view = state.get_last_view() + 1;
                let logs = iter_mask(voters).map(|index| state.replicas[index].log);
                let parent = logs.max_by_key(|&log| get_rank(log)).expect("a quorum has a vote");
                state.tree[view] = ViewLog { parent, head_op: parent.op + 1, commit_op: 0 };
                state.epochs[view].first_epoch = epoch;
                for index in iter_mask(voters) {
                    (state.replicas[index].view, state.replicas[index].epoch) = (view, epoch);
                }
            }
            Step::AssignRequest { view } => state.tree[view].head_op += 1,
            Step::EndEpoch { view } => state.end_epoch(view),
            Step::ConfirmEpoch { index, view } => state.confirm_epoch(index, view),
            Step::StartEpoch { view } => state.start_epoch(view),
            Step::SyncLog { index, view, log } => self.sync_log(&mut state, index, view, log),
            Step::LoseDisk { index, recovery_state } => {
                let (recovery_log, awaited_epochs) = self.find_recovery_log(&state, index);
                let replica = &mut state.replicas[index];
                let (view, epoch, log) = Default::default();
                *replica = ReplicaState {
                    view,
                    epoch,
                    log,
                    recovery_state,
                    recovery_log,
                    awaited_epochs,
                    ..*replica
                };
            }
        }
        self.sort_replicas(&mut state);
        state
    }

    /// Returns the head of the lowest view whose recovery quorum could answer a probe of `index`
    /// from now on, and the lower views that could once their pending epoch has started. Answers are
    /// never worth more later, because views and heads only rise. The last view, and every future one,
    /// is granted without answers; that includes being listed in `StartView`.
    fn find_recovery_log(&self, state: &State, index: usize) -> (Viewstamp, PerView<u8>) {
        let mut awaited_epochs = PerView::default();
        for view in state.tree.iter_started_views() {
            let (head, is_last) = (state.tree.get_head(view), view == state.get_last_view());
            let epoch = match self.has_rule(EpochRule::PrimaryLeavesFirst) {
                true => state.get_primary_epoch(view),
                false => state.get_epoch(head),
            };
            let responders = state.select_servers(view, epoch) & !(1 << index);
            let has_quorum =
                self.compute_weight_by(EpochRule::VotersAnswerProbes, epoch, responders)
                    >= self.get_quorums(epoch).get_recovery_quorum();
            let must_wait =
                epoch > state.get_epoch(head) && self.has_rule(EpochRule::ProbesWaitForEpoch);
            if is_last || has_quorum && !must_wait {
                return (Viewstamp { view, op: head.op + u8::from(must_wait) }, awaited_epochs);
            }
            awaited_epochs[view] = has_quorum.into();
        }
        Default::default()
    }

    fn sync_log(&self, state: &mut State, index: usize, view: u8, log: Viewstamp) {
        let epoch = state.get_epoch(log).max(state.epochs[view].first_epoch);
        let replica = &mut state.replicas[index];
        (replica.view, replica.epoch, replica.log) = (view, replica.epoch.max(epoch), log);
        if is_verified_by(replica, view, log) {
            (replica.recovery_state, replica.recovery_log, replica.awaited_epochs) =
                Default::default();
        }
        let is_counted = !self.has_rule(EpochRule::VotersAcknowledge)
            || self.get_voting_set(epoch) >> index & 1 == 1;
        if replica.recovery_state != RecoveryState::Verified || log.view != view || !is_counted {
            return;
        }
        replica.acknowledged_ops[view] = replica.acknowledged_ops[view].max(log.op);
        let synced_replicas =
            state.select_replicas(|replica| replica.acknowledged_ops[view] >= log.op);
        let quorum = self.get_quorums(epoch).get_replication_quorum();
        let commit_op = &mut state.tree[view].commit_op;
        if self.compute_weight_by(EpochRule::VotersAcknowledge, epoch, synced_replicas) >= quorum {
            *commit_op = log.op.max(*commit_op);
        }
        for replica in &mut state.replicas {
            if replica.acknowledged_ops[view] <= *commit_op {
                replica.acknowledged_ops[view] = 0;
            }
        }
    }
}

pub(super) fn get_rank(log: Viewstamp) -> (u8, u8) {
    (log.view, log.op)
}

fn is_verified_by(replica: &ReplicaState, view: u8, log: Viewstamp) -> bool {
    log.view == view && get_rank(log) >= get_rank(replica.recovery_log)
}

/// A replica may follow any started view from its own on, and may stop after any entry, or after the
/// truncation of a divergent suffix.
fn list_syncs(state: &State, index: usize, steps: &mut Vec<Step>) {
    let (replica, tree) = (&state.replicas[index], &state.tree);
    let can_follow =
        |&view: &u8| view >= replica.view && state.get_primary_epoch(view) >= replica.epoch;
    for view in tree.iter_started_views().filter(can_follow) {
        let target = tree.get_head(view);
        let matched_op = tree.find_matched_op(replica.log, target);
        for op in matched_op + u8::from(matched_op == replica.log.op)..=target.op {
            let log = tree.get_prefix(target, op);
            // The log of an empty replica has no effect until it completes the recovery.
            if replica.recovery_state != RecoveryState::Empty || is_verified_by(replica, view, log)
            {
                steps.push(Step::SyncLog { index, view, log });
            }
        }
    }
}
