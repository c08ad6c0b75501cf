//! The membership of each epoch, as the committed log defines it.
//!
//! The quorums are restated here, so that a mistake in the core's arithmetic is not shared.

use std::collections::BTreeMap;

use vsrlog_format::message::RecoveryState;
use vsrlog_format::quorum::{MemberRole, Membership};
use vsrlog_format::types::{Epoch, ReplicaId, ReplicaSet};

/// The voters of one epoch.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Quorums {
    pub(crate) voters: ReplicaSet,
    /// Together they count as one more voter.
    tie_breakers: ReplicaSet,
    /// Larger than every zone, so that its replicas are in at least two.
    pub(crate) replication_quorum: usize,
}

impl Quorums {
    pub(super) fn new(membership: &Membership) -> Self {
        let voters =
            || membership.get_members().iter().filter(|member| member.role == MemberRole::Voter);
        let zone_sizes =
            voters().map(|voter| voters().filter(|member| member.zone == voter.zone).count());
        let count = voters().count();
        let largest_zone = zone_sizes.filter(|&size| size < count).max().unwrap_or(0);
        let replication_quorum = count.div_ceil(2).max(count.min(2)).max(largest_zone + 1);
        let (voters, tie_breakers) =
            (voters().map(|member| member.id).collect(), membership.get_tie_breakers());
        Self { voters, tie_breakers, replication_quorum }
    }

    pub(crate) fn has_weight(self, replica: ReplicaId) -> bool {
        self.voters.contains(replica) || self.tie_breakers.contains(replica)
    }

    pub(crate) fn get_total_weight(self) -> usize {
        self.compute_weight(ReplicaSet(u32::MAX))
    }

    pub(crate) fn compute_weight(self, replicas: ReplicaSet) -> usize {
        let joint_weight =
            self.tie_breakers.iter().map(|id| usize::from(replicas.contains(id))).min();
        ReplicaSet(replicas.0 & self.voters.0).count_replicas() + joint_weight.unwrap_or(0)
    }

    pub(crate) fn is_replication_quorum(self, replicas: ReplicaSet) -> bool {
        self.compute_weight(replicas) >= self.replication_quorum
    }

    pub(super) fn is_vote_quorum(self, votes: &[CastVote], rollback_tolerance: usize) -> bool {
        let select_voters = |predicate: fn(RecoveryState) -> bool| -> ReplicaSet {
            votes
                .iter()
                .filter(|vote| predicate(vote.recovery_state))
                .map(|vote| vote.replica)
                .collect()
        };
        let count = self.get_total_weight();
        let vote_count = self.compute_weight(select_voters(|state| state != RecoveryState::Empty));
        let unverified = select_voters(|state| state == RecoveryState::Unverified).0;
        let rollback_sets =
            std::iter::successors(Some(unverified), |mask| Some(mask.checked_sub(1)? & unverified));
        let rollback_count = (rollback_sets.map(ReplicaSet))
            .filter(|replicas| replicas.count_replicas() <= rollback_tolerance)
            .fold(0, |weight, replicas| weight.max(self.compute_weight(replicas)));
        // The votes share an intact replica with every earlier quorum of either kind.
        let is_intersecting = |size: &usize| vote_count + size > count + rollback_count;
        vote_count == count
            || 2 * vote_count > count
                && [self.replication_quorum, count / 2 + 1].iter().all(is_intersecting)
    }
}

/// A vote that was cast, or that a replica could cast.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CastVote {
    pub(crate) replica: ReplicaId,
    pub(crate) recovery_state: RecoveryState,
    pub(crate) head_epoch: Epoch,
}

pub(crate) struct EpochChecker {
    epochs: BTreeMap<Epoch, (Membership, Quorums)>,
}

impl EpochChecker {
    pub(crate) fn new(membership: &Membership) -> Self {
        Self { epochs: [(Epoch(0), (membership.clone(), Quorums::new(membership)))].into() }
    }

    /// Records the commit of a `Reconfigure` entry that was created in `epoch`.
    pub(super) fn record_commit(&mut self, epoch: Epoch, next: &Membership) {
        let last = self.get_last_membership();
        let (last_epoch, next_epoch) = (last.get_epoch(), next.get_epoch());
        assert!(
            epoch == last_epoch && next_epoch.0 == epoch.0 + 1,
            "an entry of epoch {epoch} defines epoch {next_epoch}, after epoch {last_epoch}"
        );
        assert!(next.get_version() >= last.get_version(), "epoch {next_epoch} lowers the version");
        let voters = self.get_quorums(epoch).voters;
        assert!(voters.iter().all(|id| next.contains(id)), "epoch {next_epoch} removes a voter");
        self.epochs.insert(next_epoch, (next.clone(), Quorums::new(next)));
    }

    /// Records a membership that a replica has entered by a failover. Its voters must be an attached far region.
    pub(super) fn record_failover(&mut self, next: &Membership) {
        let attach_epoch = next.find_promoted_epoch().expect("a failover names its far region");
        let region = self.get_membership(attach_epoch).find_far_region();
        let voters = region.map(|region| region.replicas);
        assert!(voters == Some(next.get_voters()), "{next:?} does not promote {region:?}");
        self.epochs.entry(next.get_epoch()).or_insert((next.clone(), Quorums::new(next)));
    }

    /// Returns the epoch whose voters must end for `epoch` to start, or `epoch` if there is none.
    fn get_previous_epoch(&self, epoch: Epoch) -> Epoch {
        let is_failover = self.get_membership(epoch).is_failover_epoch();
        Epoch(epoch.0.saturating_sub(u32::from(!is_failover)))
    }

    pub(crate) fn get_last_membership(&self) -> &Membership {
        &self.epochs.values().next_back().expect("epoch 0 exists").0
    }

    pub(crate) fn get_membership(&self, epoch: Epoch) -> &Membership {
        &self.get_epoch(epoch).0
    }

    pub(crate) fn get_quorums(&self, epoch: Epoch) -> Quorums {
        self.get_epoch(epoch).1
    }

    fn get_epoch(&self, epoch: Epoch) -> &(Membership, Quorums) {
        let record = self.epochs.get(&epoch);
        record
            .unwrap_or_else(|| panic!("epoch {epoch} is in use, but no committed entry defines it"))
    }

    pub(crate) fn iter_quorums(&self) -> impl Iterator<Item = Quorums> {
        self.epochs.values().map(|&(_, quorums)| quorums)
    }

    /// Returns whether `replica` has weight in `epoch` or in the one before.
    pub(super) fn is_in_voting_set(&self, epoch: Epoch, replica: ReplicaId) -> bool {
        (self.get_previous_epoch(epoch).0..=epoch.0)
            .any(|epoch| self.get_quorums(Epoch(epoch)).has_weight(replica))
    }

    /// Returns the epochs whose voters must be among `votes` to start a view in `epoch`.
    pub(crate) fn iter_required_quorums(
        &self,
        epoch: Epoch,
        votes: &[CastVote],
    ) -> impl Iterator<Item = Quorums> {
        let can_vote = |vote: &&CastVote| {
            vote.recovery_state != RecoveryState::Empty
                && self.is_in_voting_set(epoch, vote.replica)
        };
        let has_started = votes.iter().filter(can_vote).any(|vote| vote.head_epoch == epoch);
        let first_epoch = if has_started { epoch.0 } else { self.get_previous_epoch(epoch).0 };
        (first_epoch..=epoch.0).map(|epoch| self.get_quorums(Epoch(epoch)))
    }

    pub(crate) fn is_vote_quorum(
        &self,
        epoch: Epoch,
        votes: &[CastVote],
        tolerance: usize,
    ) -> bool {
        self.iter_required_quorums(epoch, votes)
            .all(|quorums| quorums.is_vote_quorum(votes, tolerance))
    }
}
