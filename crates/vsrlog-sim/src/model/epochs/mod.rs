//! A model of membership changes under erased and rolled-back disks (see `docs/membership-protocol.md`).
//!
//! It builds on what the model of one epoch shows, and gives replicas more freedom than they have:
//!
//! - A view change is one step, at the moment that its confirmation proves. A view that does not start
//!   only removes choices, so started views are numbered without gaps.
//! - The primary is no particular replica. It assigns requests and answers probes for ever.
//! - Any committed entry of an epoch may be its `Reconfigure` entry, and the epoch goes on after it.
//! - Any view whose log is committed may try to continue into the next epoch (see `continuation`).
//! - Every replica is a member of every epoch. A removed one is a standby that takes no more steps.

mod continuation;
mod options;
mod state;
mod step;

use std::time::Duration;

pub use options::{EpochOptions, EpochRule, VoterSet};
use stateright::{Model, Property};
use vsrlog_format::message;
use vsrlog_format::quorum::{
    Member, MemberRole, Membership, MembershipRecord, VoteSummary, select_tie_breakers,
};
use vsrlog_format::types::{Epoch, ReplicaId, ReplicaSet};
use zerocopy::IntoBytes;

use self::state::{RecoveryState, ReplicaState, State};
use self::step::{Step, get_rank};
use super::properties::{COMMITS_SURVIVE, READS_ARE_CURRENT, do_later_views_hold_commits};
use super::search::{Report, search_states};
use super::state::{ReplicaMask, iter_mask};

/// No quorum could start a view in an earlier epoch than a started one, or with a number up to its,
/// and no view continues beyond the epoch in which the next one started.
pub const VIEWS_START_IN_ORDER: &str = "views start in order";

/// Visits every state within the bounds of `options`, or as many as `timeout` allows.
pub fn check_epochs(
    options: &EpochOptions,
    thread_count: usize,
    timeout: Option<Duration>,
) -> Report {
    search_states(EpochModel::new(options), thread_count, timeout, |_| Vec::new())
}

#[derive(Debug)]
struct EpochModel {
    options: EpochOptions,
    /// The quorum sizes of each epoch.
    quorums: Vec<Membership>,
    replica_count: usize,
    /// Pairs of neighboring replicas that vote in the same epochs, by the higher index.
    interchangeable_indexes: Vec<usize>,
}

impl EpochModel {
    fn new(options: &EpochOptions) -> Self {
        let masks = || {
            options.voter_sets.iter().flat_map(|voter_set| [voter_set.voters, voter_set.demoted])
        };
        let create_membership = |&VoterSet { voters, demoted }: &VoterSet| {
            let create_member = |index: usize| Member {
                id: ReplicaId(index as u8),
                zone: index as u8 % options.zone_count,
                role: if voters >> index & 1 == 1 {
                    MemberRole::Voter
                } else {
                    MemberRole::Demoted
                },
                address: None,
            };
            let members: Vec<Member> = iter_mask(voters | demoted).map(create_member).collect();
            let tie_breakers = select_tie_breakers(&members);
            let record = MembershipRecord { members, tie_breakers, ..Default::default() };
            Membership::try_from(record).expect("1 to 9 voters")
        };
        let replica_count = masks().flat_map(iter_mask).max().map_or(0, |index| index + 1);
        let is_like_previous =
            |&index: &usize| masks().all(|mask| (mask ^ mask << 1) >> index & 1 == 0);
        Self {
            options: options.clone(),
            quorums: options.voter_sets.iter().map(create_membership).collect(),
            replica_count,
            interchangeable_indexes: (1..replica_count).filter(is_like_previous).collect(),
        }
    }

    fn has_rule(&self, rule: EpochRule) -> bool {
        self.options.removed_rule != Some(rule)
    }

    /// Returns the voters and tie-breakers of `epoch`.
    fn get_voting_set(&self, epoch: u8) -> ReplicaMask {
        self.get_quorums(epoch).get_voting_set().0 as ReplicaMask
    }

    /// Returns `replicas` with every tie-breaker of `epoch` if it has one and that is to suffice.
    fn extend_to_tie_breakers(&self, epoch: u8, replicas: ReplicaMask) -> ReplicaSet {
        let (replicas, all) = (u32::from(replicas), self.get_quorums(epoch).get_tie_breakers().0);
        let is_extended = !self.has_rule(EpochRule::JointWeight) && replicas & all != 0;
        ReplicaSet(if is_extended { replicas | all } else { replicas })
    }

    fn compute_weight(&self, epoch: u8, replicas: ReplicaMask) -> usize {
        self.get_quorums(epoch).compute_weight(self.extend_to_tie_breakers(epoch, replicas).iter())
    }

    /// Returns the weight of `replicas`, or their number if `rule` is removed.
    fn compute_weight_by(&self, rule: EpochRule, epoch: u8, replicas: ReplicaMask) -> usize {
        if self.has_rule(rule) {
            self.compute_weight(epoch, replicas)
        } else {
            replicas.count_ones() as usize
        }
    }

    fn get_quorums(&self, epoch: u8) -> &Membership {
        &self.quorums[usize::from(epoch)]
    }

    /// Returns the highest epoch that a replica can have entered.
    fn find_last_epoch(&self, state: &State) -> u8 {
        let epoch = match self.has_rule(EpochRule::CommittedReconfigure) {
            true => state.tree.iter_commits().map(|(_, entry)| state.get_epoch(entry)).max(),
            false => (state.get_last_view() > 0).then(|| state.get_started_epoch()),
        };
        epoch.map_or(0, |epoch| epoch + 1).min(self.quorums.len() as u8 - 1)
    }

    /// The joint quorum. One more vote never undoes it.
    fn is_vote_quorum(&self, state: &State, epoch: u8, votes: ReplicaMask) -> bool {
        let unverified =
            state.select_replicas(|replica| replica.recovery_state == RecoveryState::RolledBack);
        let is_quorum_of = |epoch: u8, rollback_tolerance: usize| {
            let summarize_vote = |replica: ReplicaId| VoteSummary {
                replica,
                recovery_state: match unverified >> replica.0 & 1 {
                    1 => message::RecoveryState::Unverified,
                    _ => message::RecoveryState::Verified,
                },
                conditions: Default::default(),
                head_epoch: Epoch(0),
            };
            let (membership, voters) =
                (self.get_quorums(epoch), self.extend_to_tie_breakers(epoch, votes));
            let (weight, quorum) =
                membership.count_votes(voters.iter().map(summarize_vote), rollback_tolerance);
            weight >= quorum
                || !self.has_rule(EpochRule::TotalWeight)
                    && membership.count_voters(voters.iter()) >= membership.get_view_change_quorum()
        };
        let has_head_in_epoch = match self.has_rule(EpochRule::HeadInEpoch) {
            true => state.select_replicas(|other| state.get_epoch(other.log) == epoch) & votes != 0,
            false => state.get_started_epoch() == epoch,
        };
        if epoch == 0 || has_head_in_epoch || !self.has_rule(EpochRule::PreviousQuorum) {
            return is_quorum_of(epoch, 1);
        }
        (is_quorum_of(epoch, 1) || !self.has_rule(EpochRule::NewQuorum))
            && is_quorum_of(epoch - 1, self.has_rule(EpochRule::LargerPreviousQuorum).into())
    }

    /// Sorts each run of interchangeable replicas, which renames the state.
    fn sort_replicas(&self, state: &mut State) {
        let is_unsorted = |replicas: &[ReplicaState], index: usize| {
            replicas[index - 1].as_bytes() > replicas[index].as_bytes()
        };
        let indexes = || self.interchangeable_indexes.iter().copied();
        while let Some(index) = indexes().find(|&index| is_unsorted(&state.replicas, index)) {
            state.replicas.swap(index - 1, index);
            state.names.swap(index - 1, index);
        }
    }

    fn has_quorum_among(
        &self,
        state: &State,
        epoch: u8,
        predicate: impl Fn(&ReplicaState) -> bool,
    ) -> bool {
        let votes = state.select_replicas(|state| state.can_vote(epoch) && predicate(state));
        self.is_vote_quorum(state, epoch, votes)
    }

    fn do_views_start_in_order(&self, state: &State) -> bool {
        let (last_view, started_epoch) = (state.get_last_view(), state.get_started_epoch());
        let follows_previous_view = |view: u8| {
            state.get_epoch(state.tree.get_head(view - 1)) <= state.epochs[view].first_epoch
        };
        (2..=last_view).all(follows_previous_view)
            && (0..=self.find_last_epoch(state)).all(|epoch| {
                !self.has_quorum_among(state, epoch, |replica| {
                    let keeps_view = !self.has_rule(EpochRule::HigherView) && replica.epoch < epoch;
                    epoch < started_epoch || replica.view < last_view || keeps_view
                })
            })
    }

    /// Checks the selection of one more view, without exploring it.
    fn would_next_view_hold_commits(&self, state: &State) -> bool {
        let tree = &state.tree;
        let mut epochs = state.get_started_epoch()..=self.find_last_epoch(state);
        epochs.all(|epoch| {
            state.replicas.iter().all(|&ReplicaState { log, .. }| {
                tree.iter_commits().all(|(_, entry)| tree.contains(log, entry))
                    || !self.has_quorum_among(state, epoch, |state| {
                        get_rank(state.log) <= get_rank(log)
                    })
            })
        })
    }

    fn are_reads_current(&self, state: &State) -> bool {
        let commit_view = state.tree.iter_commits().last().map_or(0, |(view, _)| view);
        (1..commit_view).filter(|&view| !state.is_epoch_pending(view)).all(|view| {
            let epoch = state.get_primary_epoch(view);
            self.compute_weight(epoch, state.select_servers(view, epoch))
                < self.get_quorums(epoch).get_replication_quorum()
        })
    }
}

impl Model for EpochModel {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let replicas = vec![ReplicaState::default(); self.replica_count];
        let (tree, epochs) = Default::default();
        vec![State { replicas, tree, epochs, names: *b"ABCDEFGHI" }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        self.list_steps(state, steps);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        Some(self.apply_step(state, step))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(COMMITS_SURVIVE, |model: &Self, state: &State| {
                do_later_views_hold_commits(&state.tree)
                    && model.would_next_view_hold_commits(state)
            }),
            Property::always(VIEWS_START_IN_ORDER, Self::do_views_start_in_order),
            Property::always(READS_ARE_CURRENT, Self::are_reads_current),
        ]
    }
}
