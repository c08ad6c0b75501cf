//! The exchanges that happen as soon as they can: recovery (`recovery.rs` of the core),
//! acknowledgements and commits (`normal.rs`), and the confirmation of reads (`reads.rs`).
//!
//! None of them disables a step or makes a property true again, so a schedule that delays or loses
//! their messages violates nothing that the eager schedule does not. They are not atomic: each
//! answer is recorded when its sender could give it, and outlives that sender's later faults.

use vsrlog_format::message::RecoveryState;

use super::ProtocolModel;
use super::coverage::Event;
use super::options::Rule;
use super::state::{COMPLETE_QUORUM, Phase, ReplicaState, State};
use super::tree::ViewLog;

impl ProtocolModel {
    pub(super) fn deliver_eager_messages(&self, state: &mut State) {
        loop {
            (1..=self.options.max_view).for_each(|view| self.respond_to_probes(state, view));
            if !self.verify_replicas(state) {
                break;
            }
        }
        for view in (1..=self.options.max_view).rev() {
            if state.find_active_primary(view).is_some() {
                self.commit_entries(state, view);
                self.confirm_stale_read(state, view);
            } else {
                for replica in &mut state.replicas {
                    replica.messages[view].acknowledged_op = 0;
                    replica.messages[view].has_confirmed_stale_read = false;
                }
            }
        }
    }

    /// Returns whether the primary of `view` can answer a probe, now or later.
    pub(super) fn can_primary_respond(&self, state: &State, view: u8) -> bool {
        state.find_active_primary(view).is_some()
            || !state.tree[view].has_started()
            || !self.has_rule(Rule::PrimaryAnswer)
    }

    /// Records the answers in `view`. A verified replica of a lower view would enter it to answer.
    fn respond_to_probes(&self, state: &mut State, view: u8) {
        let responders = if self.is_coarse() {
            self.collect_shared_answers(state, view)
        } else {
            state.select_replicas(|other| other.is_verified() && other.view <= view)
        };
        let quorum =
            self.reduce_without(Rule::RecoveryQuorum, self.membership.get_recovery_quorum());
        let (view_log, primary) = (state.tree[view], state.find_active_primary(view));
        let can_primary_respond = self.can_primary_respond(state, view);
        let answer = if self.has_rule(Rule::PrimaryAnswer) {
            primary.filter(|primary| primary.is_verified()).map(|_| view_log.head_op)
        } else {
            view_log.has_started().then(|| view_log.get_start_op())
        };
        for (index, prober) in state.replicas.iter_mut().enumerate() {
            if prober.primary_head_ops[view] == 0 {
                prober.primary_head_ops[view] = answer.unwrap_or(0);
            }
            prober.responders[view] |= responders & !(1 << index);
            if prober.responders[view].count_ones() as usize >= quorum {
                prober.responders[view] = COMPLETE_QUORUM;
            } else if self.is_coarse() {
                prober.responders[view] = 0;
            }
            let is_listed = prober.view == view && prober.progress.is_listed;
            let can_recover = !prober.is_verified()
                && prober.view <= view
                && !prober.messages[view].is_primary
                && !is_listed
                && (prober.primary_head_ops[view] != 0 || can_primary_respond);
            if !can_recover {
                (prober.responders[view], prober.primary_head_ops[view]) = (0, 0);
            }
        }
    }

    /// Returns why `replica` may become verified now, if it may.
    pub(super) fn find_verification(&self, replica: &ReplicaState) -> Option<Event> {
        let &ReplicaState { view, log, progress, .. } = replica;
        // A log that ends in the view holds its `ViewStart`.
        if replica.is_verified() || view == 0 || log.view != view {
            return None;
        }
        let is_backup = !replica.messages[view].is_primary;
        if progress.is_listed || is_backup && !self.has_rule(Rule::ListedInStartView) {
            return Some(match replica.is_rolled_back {
                true => Event::VerifiedRolledBackVoter,
                false => Event::VerifiedVoter,
            });
        }
        let has_recovered = replica.responders[view] == COMPLETE_QUORUM
            && (1..=log.op).contains(&replica.primary_head_ops[view]);
        has_recovered.then_some(match (replica.recovery_state, replica.is_rolled_back) {
            (RecoveryState::Empty, _) => Event::RecoveredEmptyReplica,
            (_, true) => Event::RecoveredRolledBackReplica,
            (_, false) => Event::RecoveredRestartedReplica,
        })
    }

    /// Returns whether any replica became verified.
    fn verify_replicas(&self, state: &mut State) -> bool {
        let mut has_changed = false;
        for replica in &mut state.replicas {
            let Some(event) = self.find_verification(replica) else { continue };
            self.coverage.record_event(event);
            (replica.recovery_state, replica.is_rolled_back) = (RecoveryState::Verified, false);
            replica.progress.is_listed = false;
            if replica.progress.phase == Phase::Voter {
                replica.enter_view(replica.view, Phase::Follower);
            }
            has_changed = true;
        }
        has_changed
    }

    /// Returns the lowest op that acknowledgements can still commit in a view.
    pub(super) fn get_first_countable_op(&self, view_log: &ViewLog) -> u8 {
        let first_op =
            if self.has_rule(Rule::CommitInOwnView) { view_log.get_start_op() } else { 1 };
        first_op.max(view_log.commit_op + 1)
    }

    fn commit_entries(&self, state: &mut State, view: u8) {
        let State { replicas, tree, .. } = state;
        for replica in replicas.iter_mut().filter(|replica| replica.view == view) {
            if replica.is_verified() && replica.progress.phase != Phase::Voter {
                let matched_op = tree.find_matched_op(replica.log, tree.get_head(view));
                let acknowledged_op = &mut replica.messages[view].acknowledged_op;
                *acknowledged_op = matched_op.max(*acknowledged_op);
            }
        }
        let iter_ops = || replicas.iter().map(|replica| replica.messages[view].acknowledged_op);
        let quorum = self.membership.get_replication_quorum();
        let is_replicated = |&op: &u8| {
            iter_ops().filter(|&other| other >= op).count()
                >= self.reduce_without(Rule::ReplicationQuorum, quorum)
        };
        let replicated_op = iter_ops().filter(is_replicated).max().unwrap_or(0);
        if replicated_op >= self.get_first_countable_op(&tree[view]) {
            if view == self.options.max_view && replicated_op > tree[view].get_start_op() {
                self.coverage.record_event(Event::CommittedRequestInLastView);
            }
            if (tree.iter_started_views()).any(|later_view| later_view > view) {
                self.coverage.record_event(Event::CommittedAfterLaterViewStarted);
            }
            tree[view].commit_op = replicated_op;
        }
        let first_useful_op = self.get_first_countable_op(&tree[view]);
        for messages in replicas.iter_mut().map(|replica| &mut replica.messages[view]) {
            if messages.acknowledged_op < first_useful_op {
                messages.acknowledged_op = 0;
            }
        }
    }

    /// Lets the primary of `view` begin a read round as soon as its answer would be stale.
    fn confirm_stale_read(&self, state: &mut State, view: u8) {
        if state.tree.iter_commits().all(|(commit_view, _)| commit_view <= view)
            || !state.find_active_primary(view).is_some_and(ReplicaState::is_verified)
        {
            return;
        }
        self.coverage.record_event(Event::ReadAtReplacedPrimary);
        for replica in state.replicas.iter_mut().filter(|replica| replica.view <= view) {
            replica.messages[view].has_confirmed_stale_read |=
                replica.is_verified() || !self.has_rule(Rule::VerifiedReadQuorum);
        }
        for messages in state.replicas.iter_mut().map(|replica| &mut replica.messages[view]) {
            messages.has_confirmed_stale_read |= messages.has_answered;
        }
    }
}
