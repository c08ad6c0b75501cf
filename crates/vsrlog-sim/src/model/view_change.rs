//! The view change (`view_change.rs` and `candidate.rs` of the core).
//!
//! Complaints and timeouts are left out: any replica may enter any higher view at any time, and any
//! replica may be the primary of a view, because skipped views make every sequence of primaries
//! possible.
//!
//! A *stepwise* check takes each message as a step. A *merged* check runs the same functions back to
//! back, which loses no violation. A confirmed voter has not changed since it voted, so its vote and
//! its confirmation can both be moved to the moment at which the nonce is sent. A vote that is not
//! in the quorum only disables steps, and so does a delay of `StartView`. Selecting again is then
//! the same as changing to another view.

use vsrlog_format::message::RecoveryState;

use super::ProtocolModel;
use super::coverage::Event;
use super::options::{Detail, Rule};
use super::state::{ConfirmedBoot, Phase, ReplicaMask, ReplicaState, State, Vote, iter_mask};
use super::step::Operation;
use super::tree::{ViewLog, Viewstamp};

/// Returns the vote that `replica` would cast now.
pub(super) fn create_vote(replica: &ReplicaState) -> Vote {
    Vote {
        is_present: true,
        head: replica.log,
        is_unverified: matches!(
            replica.recovery_state,
            RecoveryState::Unverified | RecoveryState::Empty
        ),
        is_current_boot: true,
    }
}

fn can_be_primary(state: &State, index: usize, view: u8) -> bool {
    state.select_replicas(|replica| replica.messages[view].is_primary) & !(1 << index) == 0
}

/// Drops the votes that no candidate can count any more.
pub(super) fn clear_unusable_votes(model: &ProtocolModel, state: &mut State) {
    // Without the confirmation, nothing ties a vote to one boot of the candidate.
    if !model.has_rule(Rule::Confirmation) {
        return;
    }
    for view in 1..=model.options.max_view {
        let has_candidate = state.replicas.iter().any(|replica| {
            replica.messages[view].is_primary
                && replica.view == view
                && matches!(replica.progress.phase, Phase::Voter | Phase::Fetching)
        });
        for replica in state.replicas.iter_mut().filter(|_| !has_candidate) {
            replica.messages[view].vote = Vote::default();
            replica.progress.is_asked &= replica.view != view;
        }
    }
}

impl ProtocolModel {
    fn is_stepwise(&self) -> bool {
        self.options.detail == Detail::Stepwise
    }

    pub(super) fn may_vote(&self, replica: &ReplicaState) -> bool {
        replica.recovery_state != RecoveryState::Empty || !self.has_rule(Rule::EmptyNeverVotes)
    }

    pub(super) fn is_vote_quorum(&self, votes: impl Iterator<Item = Vote>) -> bool {
        let (mut vote_count, mut unverified_count) = (0, 0);
        for vote in votes {
            vote_count += 1;
            unverified_count +=
                usize::from(vote.is_unverified && self.has_rule(Rule::LargerQuorum));
        }
        let quorum =
            self.membership.get_vote_quorum(unverified_count, self.options.rollback_tolerance);
        vote_count >= self.reduce_without(Rule::ViewChangeQuorum, quorum)
    }

    /// Returns the key by which a view change orders logs.
    pub(super) fn get_log_rank(&self, Viewstamp { view, op }: Viewstamp) -> (u8, u8) {
        if self.has_rule(Rule::HighestViewstamp) { (view, op) } else { (op, view) }
    }

    fn find_highest_log(&self, votes: impl Iterator<Item = Vote>) -> Viewstamp {
        let heads = votes.map(|vote| vote.head);
        heads.max_by_key(|&head| self.get_log_rank(head)).expect("a quorum is not empty")
    }

    fn can_enter_as_voter(&self, replica: &ReplicaState, view: u8) -> bool {
        replica.view < view && self.may_vote(replica)
    }

    /// Returns whether `replica` votes in `view` and would confirm to the running candidate.
    fn can_confirm(&self, replica: &ReplicaState, view: u8) -> bool {
        replica.view == view
            && replica.progress.phase == Phase::Voter
            && replica.progress.confirmed_boot != ConfirmedBoot::Earlier
    }

    pub(super) fn list_votes(&self, state: &State, index: usize, emit: &mut dyn FnMut(Operation)) {
        let replica = &state.replicas[index];
        // A vote that needs no confirmation cannot be moved to a later moment.
        if self.is_stepwise() || !self.has_rule(Rule::Confirmation) {
            (1..=self.options.max_view)
                .filter(|&view| self.can_enter_as_voter(replica, view))
                .for_each(|view| emit(Operation::Vote { view }));
        }
    }

    pub(super) fn cast_vote(&self, state: &mut State, index: usize, view: u8) {
        let replica = &mut state.replicas[index];
        replica.enter_view(view, Phase::Voter);
        if !self.has_rule(Rule::Confirmation) {
            replica.messages[view].vote = create_vote(replica);
        }
    }

    /// Lists the operations of a stepwise view change that follow the vote.
    pub(super) fn list_candidate_operations(
        &self,
        state: &State,
        index: usize,
        emit: &mut dyn FnMut(Operation),
    ) {
        let replica @ &ReplicaState { view, progress, .. } = &state.replicas[index];
        if !self.is_stepwise() || !matches!(progress.phase, Phase::Voter | Phase::Fetching) {
            return;
        }
        if progress.is_asked && self.can_confirm(replica, view) {
            emit(Operation::ConfirmVote);
        }
        if can_be_primary(state, index, view) {
            emit(Operation::BeginConfirmation);
        }
        if progress.phase == Phase::Fetching {
            emit(Operation::StartView);
        } else if replica.messages[view].is_primary {
            let confirmed = state.select_replicas(|voter| voter.messages[view].vote.is_present);
            let get_vote = |voter: usize| state.replicas[voter].messages[view].vote;
            for voters in self.iter_quorums(confirmed, get_vote) {
                let log = self.find_highest_log(iter_mask(voters).map(get_vote));
                emit(Operation::SelectLog { voters, log });
            }
        }
    }

    /// Iterates over the subsets of `voters` that are quorums. A quorum may lack any confirmed
    /// voter, even the candidate, because the holders of an unavailable entry are excluded.
    fn iter_quorums(
        &self,
        voters: ReplicaMask,
        get_vote: impl Fn(usize) -> Vote,
    ) -> impl Iterator<Item = ReplicaMask> {
        std::iter::successors(Some(voters), move |subset| Some(subset.checked_sub(1)? & voters))
            .filter(move |&subset| subset != 0)
            .filter(move |&subset| self.is_vote_quorum(iter_mask(subset).map(&get_vote)))
    }

    /// Asks the boots that vote now. The vote of an earlier boot would never be confirmed.
    pub(super) fn begin_confirmation(&self, state: &mut State, candidate: usize) {
        let view = state.replicas[candidate].view;
        if state.replicas[candidate].progress.phase == Phase::Fetching {
            self.coverage.record_event(Event::SelectedAgain);
        }
        state.replicas[candidate].enter_view(view, Phase::Voter);
        for replica in &mut state.replicas {
            if self.has_rule(Rule::Confirmation) && self.has_rule(Rule::NewNonce) {
                replica.messages[view].vote = Vote::default();
            }
            if replica.view == view && replica.progress.phase == Phase::Voter {
                replica.progress.is_asked = self.has_rule(Rule::Confirmation);
            }
        }
        let replica = &mut state.replicas[candidate];
        replica.progress.is_asked = false;
        replica.messages[view].is_primary = true;
        replica.messages[view].vote = create_vote(replica);
    }

    pub(super) fn confirm_vote(&self, state: &mut State, index: usize) {
        let replica = &mut state.replicas[index];
        replica.messages[replica.view].vote = create_vote(replica);
        replica.progress.is_asked = false;
        if self.has_rule(Rule::OneBoot) {
            replica.progress.confirmed_boot = ConfirmedBoot::Current;
        }
    }

    pub(super) fn select_log(
        &self,
        state: &mut State,
        candidate: usize,
        voters: ReplicaMask,
        log: Viewstamp,
    ) {
        let view = state.replicas[candidate].view;
        for (index, replica) in state.replicas.iter_mut().enumerate() {
            replica.progress.is_asked &= replica.view != view;
            if voters >> index & 1 == 0 {
                replica.messages[view].vote = Vote::default();
            }
        }
        let progress = &mut state.replicas[candidate].progress;
        progress.selected_log = log;
        progress.phase = Phase::Fetching;
    }

    /// The fetched entries and `ViewStart` are in memory only. `SyncLog` makes them durable.
    pub(super) fn start_view(&self, state: &mut State, candidate: usize) {
        let ReplicaState { view, progress, .. } = state.replicas[candidate];
        if state.tree[view].has_started() {
            return state.has_view_started_twice = true;
        }
        let parent = progress.selected_log;
        state.tree[view] = ViewLog { parent, head_op: parent.op + 1, commit_op: 0 };
        state.replicas[candidate].enter_view(view, Phase::Primary);
        for (index, replica) in state.replicas.iter_mut().enumerate() {
            let vote = replica.messages[view].vote;
            if vote.is_present && !vote.is_current_boot {
                self.coverage.record_event(Event::CountedVoteOfEarlierBoot);
            }
            if replica.view == view && (vote.is_current_boot || index == candidate) {
                replica.progress.is_listed = !replica.is_verified();
            }
        }
    }

    pub(super) fn list_view_changes(
        &self,
        state: &State,
        index: usize,
        emit: &mut dyn FnMut(Operation),
    ) {
        if self.is_stepwise() {
            return;
        }
        // Of interchangeable voters other than the candidate, a quorum takes the first ones.
        let duplicates = state.find_duplicates() & !(0b11 << index);
        let is_available = |&view: &u8| match self.is_coarse() {
            true => view == 1 || state.tree[view - 1].has_started(),
            false => can_be_primary(state, index, view),
        };
        for view in (1..=self.options.max_view).filter(is_available) {
            let can_vote = |replica: &ReplicaState| {
                self.can_enter_as_voter(replica, view) || self.can_confirm(replica, view)
            };
            if !can_vote(&state.replicas[index]) {
                continue;
            }
            let voters = state
                .select_replicas(|voter| can_vote(voter) || voter.messages[view].vote.is_present);
            let get_vote = |voter: usize| {
                let replica = &state.replicas[voter];
                let vote = replica.messages[view].vote;
                if vote.is_present { vote } else { create_vote(replica) }
            };
            for voters in self.iter_quorums(voters, get_vote) {
                let is_needless = |voter: usize| {
                    !get_vote(voter).is_unverified
                        && self.is_vote_quorum(iter_mask(voters & !(1 << voter)).map(get_vote))
                };
                if voters & duplicates & !(voters << 1) != 0
                    || self.is_coarse() && iter_mask(voters).any(is_needless)
                {
                    continue;
                }
                let highest_log = self.find_highest_log(iter_mask(voters).map(get_vote));
                let is_selectable = |&log: &Viewstamp| {
                    log == highest_log
                        || self.is_coarse()
                            && log.view < view
                            && self.get_log_rank(log) > self.get_log_rank(highest_log)
                };
                (state.tree.iter_logs().filter(is_selectable))
                    .for_each(|log| emit(Operation::ChangeView { view, voters, log }));
            }
        }
    }

    pub(super) fn change_view(
        &self,
        state: &mut State,
        candidate: usize,
        view: u8,
        voters: ReplicaMask,
        log: Viewstamp,
    ) {
        for index in iter_mask(voters | 1 << candidate) {
            let replica = &state.replicas[index];
            let has_voted = replica.messages[view].vote.is_present && index != candidate;
            if replica.view < view && !has_voted {
                self.cast_vote(state, index, view);
            }
        }
        self.begin_confirmation(state, candidate);
        for index in iter_mask(voters & !(1 << candidate)) {
            if !state.replicas[index].messages[view].vote.is_present {
                self.confirm_vote(state, index);
            }
        }
        self.select_log(state, candidate, voters, log);
        self.start_view(state, candidate);
        // A voter that is bound to a boot which has started the view never confirms again.
        for replica in state.replicas.iter_mut().filter(|replica| replica.view == view) {
            if std::mem::take(&mut replica.progress.confirmed_boot) == ConfirmedBoot::Current {
                replica.progress.phase = Phase::Follower;
            }
        }
    }
}
