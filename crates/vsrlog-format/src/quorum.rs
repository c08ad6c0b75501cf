//! Membership and quorum arithmetic. Every quorum size of the protocol is computed here.
//!
//! Quorums are weights. Each voter has a weight of 1. An even number of voters may also have
//! *tie-breakers*: the demoted voters, which together have a weight of 1. R and V stay the same, so
//! three of four voters are a quorum, and so are two of them with both replicas of a demoted zone.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::far_region::FarRegion;
use crate::message::RecoveryState;
use crate::types::{Epoch, ReplicaId, ReplicaSet, View};

/// The largest number of members. Their ids are below it.
pub const MAX_REPLICA_COUNT: usize = 15;
/// The largest number of voters.
pub const MAX_VOTER_COUNT: usize = 9;
/// The largest size of a member's address in bytes: a DNS name and a port.
pub const MAX_ADDRESS_SIZE: usize = 260;
/// The state machine version that is active in a new cluster.
pub const INITIAL_VERSION: u32 = 1;

/// Why members are not a valid [`Membership`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "the error messages describe the variants")]
pub enum InvalidMembership {
    #[error("a cluster has 1 to {MAX_VOTER_COUNT} voters, not {0}")]
    VoterCount(usize),
    #[error("replica id {0} is repeated or not below {MAX_REPLICA_COUNT}")]
    ReplicaId(ReplicaId),
    #[error("the address of replica {0} is longer than {MAX_ADDRESS_SIZE} bytes")]
    AddressSize(ReplicaId),
    #[error("replica {0} is a voter; make it a standby before removing it")]
    RemovedVoter(ReplicaId),
    #[error("the first primary, replica {0}, is not a voter")]
    FirstPrimary(ReplicaId),
    #[error("the tie-breakers {0:?} are not the demoted voters, or would break a quorum")]
    TieBreakers(ReplicaSet),
    #[error("replica {0} is in the far region, and must be a standby while that is attached")]
    FarStandby(ReplicaId),
    #[error("a far region has 1 to {MAX_VOTER_COUNT} standbys, not {0}")]
    FarStandbyCount(usize),
}

/// Whether a member counts in quorums.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberRole {
    /// It acknowledges, votes and may lead.
    Voter,
    /// It follows and applies the log, and serves reads.
    Standby,
    /// A standby that was an unreachable voter. The primary promotes it once it is stable.
    Demoted,
}

/// A replica of a cluster.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    /// The replica.
    pub id: ReplicaId,
    /// Its zone.
    pub zone: u8,
    /// Whether it counts in quorums.
    pub role: MemberRole,
    /// Its `host:port`, or `None` if only configuration files have it, as for the first members.
    pub address: Option<String>,
}

/// How the first view of an epoch is chosen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FirstView {
    /// A view change to the next view.
    #[default]
    Next,
    /// A view change to the next view of this voter.
    LedBy(ReplicaId),
    /// The view that proposed the epoch continues in it.
    Continued {
        /// That view.
        view: View,
        /// Its primary.
        primary: ReplicaId,
    },
}

impl FirstView {
    fn find_primary(self) -> Option<ReplicaId> {
        match self {
            Self::Next => None,
            Self::LedBy(primary) | Self::Continued { primary, .. } => Some(primary),
        }
    }
}

/// The encoded content of a [`Membership`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MembershipRecord {
    /// The epoch.
    pub epoch: Epoch,
    /// The active version of the state machine.
    pub version: u32,
    /// The voters and standbys.
    pub members: Vec<Member>,
    /// The voters of the epoch before, if there is one.
    pub previous_voters: ReplicaSet,
    /// The first view of the epoch.
    pub first_view: FirstView,
    /// The number of disks that may be silently rolled back at the same time, once it has been set.
    #[serde(default)]
    pub rollback_tolerance: Option<u8>,
    /// Empty, or the result of [`select_tie_breakers`].
    #[serde(default)]
    pub tie_breakers: ReplicaSet,
    /// The tie-breakers of the epoch before. They need not be members any more.
    #[serde(default)]
    pub previous_tie_breakers: ReplicaSet,
    /// The attached far region.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub far_region: Option<FarRegion>,
    /// The `attach_epoch` of the far region that the last failover promoted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub promoted_epoch: Option<Epoch>,
}

/// The replicas that have weight in one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct VotingSet {
    voters: ReplicaSet,
    tie_breakers: ReplicaSet,
    replication_quorum: usize,
}

impl VotingSet {
    fn get_replicas(self) -> ReplicaSet {
        ReplicaSet(self.voters.0 | self.tie_breakers.0)
    }

    fn compute_weight(self, replicas: ReplicaSet) -> usize {
        let has_tie_breakers = self.tie_breakers.0 != 0 && self.tie_breakers.0 & !replicas.0 == 0;
        ReplicaSet(replicas.0 & self.voters.0).count_replicas() + usize::from(has_tie_breakers)
    }

    fn get_total_weight(self) -> usize {
        self.compute_weight(self.get_replicas())
    }

    /// Returns the most weight that `tolerance` rolled-back disks among `unverified` take away. The
    /// tie-breakers acknowledge and vote together, so they forget only if all of them do.
    fn compute_rollback_weight(self, unverified: ReplicaSet, tolerance: usize) -> usize {
        let voter_count = ReplicaSet(unverified.0 & self.voters.0).count_replicas();
        if voter_count + self.tie_breakers.count_replicas() <= tolerance {
            self.compute_weight(unverified)
        } else {
            voter_count.min(tolerance)
        }
    }

    fn compute_vote_quorum(self, rollback_weight: usize) -> usize {
        let total_weight = self.get_total_weight();
        let outside_weight = total_weight - self.get_confirmation_quorum();
        (outside_weight + 1 + rollback_weight).max(total_weight / 2 + 1).min(total_weight)
    }

    fn get_confirmation_quorum(self) -> usize {
        self.replication_quorum.min(self.get_total_weight() / 2 + 1)
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Content {
    record: MembershipRecord,
    replicas: ReplicaSet,
    current: VotingSet,
    previous: VotingSet,
    primary_order: Vec<ReplicaId>,
    largest_zone_size: usize,
}

/// The replicas of one epoch. Cloning copies a pointer.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "MembershipRecord", into = "MembershipRecord")]
pub struct Membership(Arc<Content>);

/// The synced copies of a request that its reply proves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Durability {
    /// The lowest number of copies, which is R.
    pub copy_count: usize,
    /// The lowest number of zones that hold them: 2, or 1 if all voters are in one zone.
    pub zone_count: usize,
}

impl Durability {
    /// Returns whether `other` has more copies or more zones.
    pub fn is_below(self, other: Self) -> bool {
        self.copy_count < other.copy_count || self.zone_count < other.zone_count
    }
}

impl std::fmt::Display for Durability {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let copies = if self.copy_count == 1 { "copy" } else { "copies" };
        let zones = if self.zone_count == 1 { "one zone" } else { "two zones" };
        write!(formatter, "{} {copies} in {zones}", self.copy_count)
    }
}

/// What the voters of a view must include for the vote of a resumed or trusted replica to count in full.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout,
)]
#[repr(C)]
pub struct VoteConditions {
    /// A view-change quorum of this epoch, in which its log ended when it was last verified.
    pub epoch: Epoch,
    /// These replicas.
    pub required_peers: ReplicaSet,
}

/// What a vote contributes to a quorum.
#[derive(Clone, Copy, Debug)]
pub struct VoteSummary {
    /// The replica that votes.
    pub replica: ReplicaId,
    /// Its recovery state.
    pub recovery_state: RecoveryState,
    /// Its conditions, if it is resumed or trusted.
    pub conditions: VoteConditions,
    /// The epoch of the last entry in its log.
    pub head_epoch: Epoch,
}

impl TryFrom<MembershipRecord> for Membership {
    type Error = InvalidMembership;

    fn try_from(mut record: MembershipRecord) -> Result<Self, InvalidMembership> {
        record.members.sort_by_key(|member| member.id);
        let voters: Vec<&Member> =
            record.members.iter().filter(|member| member.role == MemberRole::Voter).collect();
        if !(1..=MAX_VOTER_COUNT).contains(&voters.len()) {
            return Err(InvalidMembership::VoterCount(voters.len()));
        }
        let mut replicas = ReplicaSet::default();
        for &Member { id, ref address, .. } in &record.members {
            if id.to_index() >= MAX_REPLICA_COUNT || replicas.contains(id) {
                return Err(InvalidMembership::ReplicaId(id));
            } else if address.as_ref().is_some_and(|address| address.len() > MAX_ADDRESS_SIZE) {
                return Err(InvalidMembership::AddressSize(id));
            }
            replicas.insert(id);
        }
        // The first view of the epoch may need their votes, and their logs.
        if let Some(id) = record.previous_voters.iter().find(|&id| !replicas.contains(id)) {
            return Err(InvalidMembership::RemovedVoter(id));
        }
        let first_primary = record.first_view.find_primary();
        if let Some(id) = first_primary.filter(|&id| voters.iter().all(|member| member.id != id)) {
            return Err(InvalidMembership::FirstPrimary(id));
        }
        if ![ReplicaSet(0), select_tie_breakers(&record.members)].contains(&record.tie_breakers) {
            return Err(InvalidMembership::TieBreakers(record.tie_breakers));
        }
        if let Some(FarRegion { replicas: standbys, .. }) = record.far_region {
            let is_standby = |id| {
                (record.members.iter())
                    .any(|member| member.id == id && member.role == MemberRole::Standby)
            };
            if !(1..=MAX_VOTER_COUNT).contains(&standbys.count_replicas()) {
                return Err(InvalidMembership::FarStandbyCount(standbys.count_replicas()));
            } else if let Some(id) = standbys.iter().find(|&id| !is_standby(id)) {
                return Err(InvalidMembership::FarStandby(id));
            }
        }

        // Zones are interleaved, so that consecutive primaries do not fail together.
        let count_predecessors = |voter: &Member| {
            voters.iter().filter(|other| other.zone == voter.zone && other.id < voter.id).count()
        };
        let mut order = voters.clone();
        order.sort_by_key(|voter| (count_predecessors(voter), voter.zone));
        let primary_order: Vec<ReplicaId> = order.iter().map(|voter| voter.id).collect();

        let previous_voters: Vec<&Member> = record
            .members
            .iter()
            .filter(|member| record.previous_voters.contains(member.id))
            .collect();
        Ok(Self(Arc::new(Content {
            largest_zone_size: count_largest_zone(&voters),
            current: VotingSet {
                voters: primary_order.iter().copied().collect(),
                tie_breakers: record.tie_breakers,
                replication_quorum: compute_replication_quorum(&voters),
            },
            previous: VotingSet {
                voters: record.previous_voters,
                tie_breakers: record.previous_tie_breakers,
                replication_quorum: compute_replication_quorum(&previous_voters),
            },
            record,
            replicas,
            primary_order,
        })))
    }
}

impl From<Membership> for MembershipRecord {
    fn from(membership: Membership) -> Self {
        membership.0.record.clone()
    }
}

impl std::fmt::Debug for Membership {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.record.fmt(formatter)
    }
}

impl Membership {
    /// Creates the membership of a new cluster, in which replica `i` is a voter in zone `zones[i]`.
    pub fn new(epoch: Epoch, zones: Vec<u8>) -> Result<Self, InvalidMembership> {
        let create_voter =
            |(id, zone)| Member { id: ReplicaId(id), zone, role: MemberRole::Voter, address: None };
        Self::from_members(epoch, (0..=u8::MAX).zip(zones).map(create_voter).collect())
    }

    /// Creates the membership of a new cluster with `members`.
    pub fn from_members(epoch: Epoch, members: Vec<Member>) -> Result<Self, InvalidMembership> {
        MembershipRecord { epoch, version: INITIAL_VERSION, members, ..Default::default() }
            .try_into()
    }

    /// Returns the epoch of this membership.
    pub fn get_epoch(&self) -> Epoch {
        self.0.record.epoch
    }

    /// Returns the active version of the state machine.
    pub fn get_version(&self) -> u32 {
        self.0.record.version
    }

    /// Returns the number of disks that may be silently rolled back at the same time, if it has been set.
    pub fn find_rollback_tolerance(&self) -> Option<u8> {
        self.0.record.rollback_tolerance
    }

    /// Returns the attached far region.
    pub fn find_far_region(&self) -> Option<FarRegion> {
        self.0.record.far_region
    }

    /// Returns the `attach_epoch` of the far region that the last failover promoted.
    pub fn find_promoted_epoch(&self) -> Option<Epoch> {
        self.0.record.promoted_epoch
    }

    /// Returns the voters and standbys in the order of their ids.
    pub fn get_members(&self) -> &[Member] {
        &self.0.record.members
    }

    /// Returns the member with the id `replica`.
    pub fn find_member(&self, replica: ReplicaId) -> Option<&Member> {
        self.get_members().iter().find(|member| member.id == replica)
    }

    /// Returns the zone of `replica`, if it is a member.
    pub fn find_zone(&self, replica: ReplicaId) -> Option<u8> {
        self.find_member(replica).map(|member| member.zone)
    }

    /// Iterates over all members.
    pub fn iter_replicas(&self) -> impl Iterator<Item = ReplicaId> + use<> {
        self.0.replicas.iter()
    }

    /// Returns whether `replica` is a member.
    pub fn contains(&self, replica: ReplicaId) -> bool {
        self.0.replicas.contains(replica)
    }

    /// Returns the voters.
    pub fn get_voters(&self) -> ReplicaSet {
        self.0.current.voters
    }

    /// Returns n, the number of voters.
    pub fn get_voter_count(&self) -> usize {
        self.0.primary_order.len()
    }

    /// Returns whether `replica` is a voter.
    pub fn is_voter(&self, replica: ReplicaId) -> bool {
        self.get_voters().contains(replica)
    }

    /// Returns whether `replica` is a demoted voter.
    pub fn is_demoted(&self, replica: ReplicaId) -> bool {
        self.find_member(replica).is_some_and(|member| member.role == MemberRole::Demoted)
    }

    /// Returns the number of voters among `replicas`.
    pub fn count_voters(&self, replicas: impl IntoIterator<Item = ReplicaId>) -> usize {
        replicas.into_iter().filter(|&replica| self.is_voter(replica)).count()
    }

    /// Returns the demoted voters if they have a joint weight of 1, and otherwise no replica.
    pub fn get_tie_breakers(&self) -> ReplicaSet {
        self.0.current.tie_breakers
    }

    /// Returns whether `replica` is a voter or a tie-breaker.
    pub fn has_weight(&self, replica: ReplicaId) -> bool {
        self.0.current.get_replicas().contains(replica)
    }

    /// Returns what `replicas` contribute to a quorum: 1 for each voter, and 1 for all tie-breakers.
    pub fn compute_weight(&self, replicas: impl IntoIterator<Item = ReplicaId>) -> usize {
        self.0.current.compute_weight(replicas.into_iter().collect())
    }

    /// Returns the weight of all members.
    pub fn get_total_weight(&self) -> usize {
        self.0.current.get_total_weight()
    }

    /// Returns the voters of the epoch before.
    pub fn get_previous_voters(&self) -> ReplicaSet {
        self.0.record.previous_voters
    }

    /// Returns the members that had weight in the epoch before.
    pub fn get_previous_voting_set(&self) -> ReplicaSet {
        ReplicaSet(self.0.previous.get_replicas().0 & self.0.replicas.0)
    }

    /// Returns the members that take part in a view change: those with weight in this epoch or in the
    /// one before.
    pub fn get_voting_set(&self) -> ReplicaSet {
        ReplicaSet(self.0.current.get_replicas().0 | self.get_previous_voting_set().0)
    }

    /// Returns whether the voters of one zone are a view-change quorum.
    pub fn has_zone_majority(&self) -> bool {
        self.0.largest_zone_size >= self.get_view_change_quorum()
    }

    /// Returns the primary of `view`. View 1 has the first voter of the lowest zone.
    pub fn get_primary(&self, view: View) -> ReplicaId {
        let voter_count = self.get_voter_count();
        match self.0.record.first_view {
            FirstView::Continued { view: continued, primary } if view == continued => primary,
            _ => self.0.primary_order[(view.0 as usize + voter_count - 1) % voter_count],
        }
    }

    /// Returns the view of the previous epoch that continues in this one, if one does.
    pub fn find_continued_view(&self) -> Option<View> {
        match self.0.record.first_view {
            FirstView::Continued { view, .. } => Some(view),
            FirstView::Next | FirstView::LedBy(_) => None,
        }
    }

    /// Returns the first view after `view` whose primary is `replica`, or `view` for a standby.
    pub fn find_next_view(&self, view: View, replica: ReplicaId) -> View {
        (1..=self.get_voter_count() as u32)
            .map(|distance| view + distance)
            .find(|&next_view| self.get_primary(next_view) == replica)
            .unwrap_or(view)
    }

    /// Returns the view with which a replica in `view` enters this epoch by a view change.
    pub fn find_first_view(&self, view: View) -> View {
        (self.0.record.first_view.find_primary())
            .map_or(view + 1, |primary| self.find_next_view(view, primary))
    }

    /// Returns R, the number of synced copies that commit an entry.
    pub fn get_replication_quorum(&self) -> usize {
        self.0.current.replication_quorum
    }

    /// Returns V, the number of complaints that start a view change and of verified votes that
    /// complete one. R + V > n and 2V > n.
    pub fn get_view_change_quorum(&self) -> usize {
        self.get_vote_quorum(0, 0)
    }

    /// Returns the number of votes that complete a view change when `unverified_count` of the
    /// voters have restarted and not recovered.
    ///
    /// Any of those voters may have a disk that was silently rolled back, so the votes must share one
    /// more replica than that with every replication quorum and every view-change quorum.
    pub fn get_vote_quorum(&self, unverified_count: usize, rollback_tolerance: usize) -> usize {
        self.0.current.compute_vote_quorum(unverified_count.min(rollback_tolerance))
    }

    /// Returns the weight of `votes`, and the weight that completes a view change with such votes.
    ///
    /// Until a log ends in this epoch, the previous epoch may still commit. Its voters must then
    /// give a quorum too, and if they do not, the numbers are theirs.
    pub fn count_votes(
        &self,
        votes: impl Iterator<Item = VoteSummary> + Clone,
        rollback_tolerance: usize,
    ) -> (usize, usize) {
        self.count_votes_excluding(votes, ReplicaSet::default(), rollback_tolerance)
    }

    /// Like [`Membership::count_votes`], without the logs of the `excluded` replicas. Their votes have no weight,
    /// but stand for a required peer, which is needed for its admissions and not for its log.
    pub fn count_votes_excluding(
        &self,
        votes: impl Iterator<Item = VoteSummary> + Clone,
        excluded: ReplicaSet,
        rollback_tolerance: usize,
    ) -> (usize, usize) {
        let voting_set = self.get_voting_set();
        let votes = votes.filter(move |vote| {
            vote.recovery_state != RecoveryState::Empty && voting_set.contains(vote.replica)
        });
        let present: ReplicaSet = votes.clone().map(|vote| vote.replica).collect();
        let replicas = ReplicaSet(present.0 & !excluded.0);
        let votes = votes.filter(move |vote| replicas.contains(vote.replica));
        let has_epoch_started = votes.clone().any(|vote| vote.head_epoch == self.get_epoch());
        let started_epoch = self.get_epoch().0.saturating_sub(u32::from(!has_epoch_started));
        let is_unverified = |vote: &VoteSummary| match vote.recovery_state {
            // Every epoch that would accept a copy of its shutdown marker has ended.
            RecoveryState::Trusted if started_epoch.saturating_sub(vote.conditions.epoch.0) > 1 => {
                false
            }
            RecoveryState::Resumed | RecoveryState::Trusted => {
                let required_peers = ReplicaSet(vote.conditions.required_peers.0 & !present.0);
                let conditions = VoteConditions { required_peers, ..vote.conditions };
                !self.are_conditions_met(conditions, replicas)
            }
            recovery_state => recovery_state == RecoveryState::Unverified,
        };
        let unverified: ReplicaSet =
            votes.clone().filter(is_unverified).map(|vote| vote.replica).collect();
        let count_among = |voting_set: VotingSet| {
            let rollback_weight =
                voting_set.compute_rollback_weight(unverified, rollback_tolerance);
            (voting_set.compute_weight(replicas), voting_set.compute_vote_quorum(rollback_weight))
        };
        // A log from before the attachment may lack ops that a far standby has committed.
        let is_complete = |epoch| votes.clone().any(|vote| vote.head_epoch >= epoch);
        if !self.find_promoted_epoch().is_none_or(is_complete) {
            return (0, self.get_view_change_quorum());
        }
        match count_among(self.0.previous) {
            (weight, quorum) if weight < quorum && !has_epoch_started => (weight, quorum),
            _ => count_among(self.0.current),
        }
    }

    /// Returns whether `replicas` meet `conditions`, given that they are a view-change quorum of this epoch. The
    /// voters of the epochs before the previous one are unknown.
    pub fn are_conditions_met(&self, conditions: VoteConditions, replicas: ReplicaSet) -> bool {
        let previous = self.0.previous;
        let has_quorum = match self.get_epoch().0.checked_sub(conditions.epoch.0) {
            Some(0) => true,
            Some(1) => previous.compute_weight(replicas) >= previous.compute_vote_quorum(0),
            _ => false,
        };
        has_quorum && conditions.required_peers.iter().all(|peer| replicas.contains(peer))
    }

    /// Returns the number of voters that confirm the end of this epoch in a view that continues. Like
    /// the replicas that store a commit, they intersect every view-change quorum. It is at most R, so the voters
    /// that commit a `Reconfigure` entry can always finish the change.
    pub fn get_confirmation_quorum(&self) -> usize {
        self.0.current.get_confirmation_quorum()
    }

    /// Returns the weight of `replicas` in the previous epoch, and that epoch's confirmation quorum.
    pub fn count_confirmations(&self, replicas: ReplicaSet) -> (usize, usize) {
        (self.0.previous.compute_weight(replicas), self.0.previous.get_confirmation_quorum())
    }

    /// Returns whether every group of voters and demoted voters that could start a view and commit
    /// without the demotion can also do so with it, and whether a smaller one can too.
    pub fn is_demotion_beneficial(&self) -> bool {
        let members = self.get_members().iter().filter(|member| member.role != MemberRole::Standby);
        let configured_count = members.count();
        let configured_quorum =
            self.get_configured_durability().copy_count.max(configured_count / 2 + 1);
        // In the worst case, every replica outside such a group has a weight of 1.
        let lowest_weight =
            self.get_total_weight().saturating_sub(configured_count - configured_quorum);
        let quorum = self.get_replication_quorum().max(self.get_view_change_quorum());
        quorum <= lowest_weight && quorum < configured_quorum
    }

    /// Returns what a reply proves in this epoch.
    pub fn get_durability(&self) -> Durability {
        self.compute_durability(|role| role == MemberRole::Voter)
    }

    /// Returns what a reply would prove if no voter were demoted.
    pub fn get_configured_durability(&self) -> Durability {
        self.compute_durability(|role| role != MemberRole::Standby)
    }

    fn compute_durability(&self, is_counted: impl Fn(MemberRole) -> bool) -> Durability {
        let voters: Vec<&Member> =
            self.get_members().iter().filter(|member| is_counted(member.role)).collect();
        let zone_count = if count_largest_zone(&voters) < voters.len() { 2 } else { 1 };
        Durability { copy_count: compute_replication_quorum(&voters), zone_count }
    }

    /// Returns the weight of other verified replicas that a restarted replica must hear from.
    /// They intersect every view-change quorum in a replica other than the restarted one.
    pub fn get_recovery_quorum(&self) -> usize {
        self.get_total_weight() - self.get_view_change_quorum() + 1
    }

    /// Returns the highest value that a weight of R reaches. Each replica has at most one value.
    pub fn find_replicated_value<T: Ord + Copy + Default>(
        &self,
        values: impl IntoIterator<Item = (ReplicaId, T)>,
    ) -> T {
        let mut by_replica = [T::default(); MAX_REPLICA_COUNT];
        for (replica, value) in values {
            by_replica[replica.to_index()] = value;
        }
        let get_value = |replica: ReplicaId| by_replica[replica.to_index()];
        let joint_value = self.get_tie_breakers().iter().map(get_value).min();
        // Only an even number of voters has tie-breakers, so there is room for their value.
        let mut sorted = [T::default(); MAX_VOTER_COUNT];
        let values = self.get_voters().iter().map(get_value).chain(joint_value);
        for (slot, value) in sorted.iter_mut().zip(values) {
            *slot = value;
        }
        sorted.sort_unstable();
        sorted[MAX_VOTER_COUNT - self.get_replication_quorum()]
    }
}

/// Returns the demoted voters among `members` if they can have a joint weight of 1.
///
/// With an even number of voters, that leaves V as it is. R must be at least what it would be without
/// the demotion, which makes it a majority of the total weight and more than any zone holds.
pub fn select_tie_breakers(members: &[Member]) -> ReplicaSet {
    let voters: Vec<&Member> =
        members.iter().filter(|member| member.role == MemberRole::Voter).collect();
    let configured: Vec<&Member> =
        members.iter().filter(|member| member.role != MemberRole::Standby).collect();
    let is_allowed = voters.len().is_multiple_of(2)
        && compute_replication_quorum(&voters) >= compute_replication_quorum(&configured);
    let demoted = members.iter().filter(|member| member.role == MemberRole::Demoted);
    demoted
        .filter(|member| is_allowed && member.id.to_index() < MAX_REPLICA_COUNT)
        .map(|member| member.id)
        .collect()
}

fn count_largest_zone(voters: &[&Member]) -> usize {
    let count_zone =
        |voter: &&Member| voters.iter().filter(|member| member.zone == voter.zone).count();
    voters.iter().map(count_zone).max().unwrap_or(0)
}

fn compute_replication_quorum(voters: &[&Member]) -> usize {
    let largest_zone = count_largest_zone(voters);
    let spans_two_zones = if largest_zone < voters.len() { largest_zone + 1 } else { 0 };
    let has_two_copies = voters.len().min(2);
    voters.len().div_ceil(2).max(spans_two_zones).max(has_two_copies)
}
