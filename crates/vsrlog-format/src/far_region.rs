//! A *far region* is a set of standbys that can become the voters without the present voters. That is a *failover*.
//!
//! No entry defines the membership after a failover. It is a function of the attached far region, so all standbys
//! compute the same one. Its epoch and its views are in the next *generation*, above any that the old site reaches.

use serde::{Deserialize, Serialize};

use crate::quorum::{MAX_REPLICA_COUNT, Member, MemberRole, Membership, MembershipRecord};
use crate::types::{Epoch, OpNumber, ReplicaId, ReplicaSet, View};

/// The bits of an epoch or a view number that count within one generation.
const GENERATION_SHIFT: u32 = 24;

/// The standbys that bound the commits of the voters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FarRegion {
    /// The standbys.
    pub replicas: ReplicaSet,
    /// The most ops that the voters admit beyond those that a majority of `replicas` has synced. If it is 0, each commit
    /// waits for that majority.
    pub max_lag_ops: u64,
    /// The epoch that attached `replicas`.
    pub attach_epoch: Epoch,
}

impl FarRegion {
    /// Returns the highest value that a majority of the standbys reaches.
    pub fn find_majority_value<T: Ord + Copy + Default>(
        &self,
        get_value: impl Fn(ReplicaId) -> T,
    ) -> T {
        let values = self.replicas.iter().map(&get_value);
        let is_reached = |value: &T| {
            let count = values.clone().filter(|other| other >= value).count();
            2 * count > self.replicas.count_replicas()
        };
        values.clone().filter(is_reached).max().unwrap_or_default()
    }

    /// Returns the last op that a primary may admit if a failover keeps the log up to `kept_op`, which is 0 if that is unknown.
    pub fn compute_op_limit(&self, kept_op: OpNumber) -> OpNumber {
        match self.max_lag_ops {
            _ if kept_op == OpNumber(0) => kept_op,
            0 => OpNumber(u64::MAX),
            max_lag_ops => OpNumber(kept_op.0.saturating_add(max_lag_ops)),
        }
    }
}

impl Epoch {
    /// Returns the number of failovers before this epoch.
    pub fn get_generation(self) -> u32 {
        self.0 >> GENERATION_SHIFT
    }

    /// Returns the lowest view of this epoch's generation.
    pub fn get_lowest_view(self) -> View {
        View(self.get_generation() << GENERATION_SHIFT)
    }
}

impl Membership {
    /// Returns whether `replica` is a standby of the attached far region.
    pub fn is_far_standby(&self, replica: ReplicaId) -> bool {
        self.find_far_region().is_some_and(|region| region.replicas.contains(replica))
    }

    /// Returns the highest of `values` that a replication quorum reaches, and also a majority of any far region, so that
    /// a failover keeps it.
    pub fn find_kept_value(&self, values: impl IntoIterator<Item = (ReplicaId, u64)>) -> u64 {
        let mut by_replica = [0; MAX_REPLICA_COUNT];
        let values = values.into_iter().inspect(|&(id, value)| by_replica[id.to_index()] = value);
        let replicated_value = self.find_replicated_value(values);
        self.find_far_region().map_or(replicated_value, |region| {
            replicated_value.min(region.find_majority_value(|id| by_replica[id.to_index()]))
        })
    }

    /// Returns whether a failover, and not an entry, has defined this membership.
    pub fn is_failover_epoch(&self) -> bool {
        self.find_promoted_epoch().is_some() && self.get_previous_voters() == ReplicaSet(0)
    }

    /// Returns the membership in which the far region has the voters, and all other members are standbys. Returns `None`
    /// without a far region, and in the last generation.
    pub fn create_failover_membership(&self) -> Option<Self> {
        let region = self.find_far_region()?;
        let assign_role = |member: &Member| {
            let is_voter = region.replicas.contains(member.id);
            let role = if is_voter { MemberRole::Voter } else { MemberRole::Standby };
            Member { role, ..member.clone() }
        };
        let record = MembershipRecord {
            epoch: Epoch(region.attach_epoch.0.checked_add(1 << GENERATION_SHIFT)?),
            version: self.get_version(),
            members: self.get_members().iter().map(assign_role).collect(),
            rollback_tolerance: self.find_rollback_tolerance(),
            promoted_epoch: Some(region.attach_epoch),
            ..Default::default()
        };
        record.try_into().ok()
    }

    /// Returns whether the log that `replica` has committed under this membership is part of the log of `later`, which is
    /// of a higher generation.
    pub fn is_promoted_by(&self, later: &Self, replica: ReplicaId) -> bool {
        self.find_far_region().is_some_and(|region| {
            region.replicas.contains(replica)
                && later.find_promoted_epoch() == Some(region.attach_epoch)
        })
    }
}
