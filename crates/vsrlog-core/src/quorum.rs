//! Membership and quorum arithmetic. Every quorum size of the protocol is computed here.

use crate::types::{Epoch, ReplicaId, View};

/// The largest number of voting replicas.
pub const MAX_REPLICA_COUNT: usize = 9;

/// The number of replicas is outside 1 to [`MAX_REPLICA_COUNT`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a cluster has 1 to {MAX_REPLICA_COUNT} replicas, but {0} are configured")]
pub struct InvalidReplicaCount(pub usize);

/// The replicas of one epoch and their zones.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Membership {
    epoch: Epoch,
    zones: Vec<u8>,
    primary_order: Vec<ReplicaId>,
    replication_quorum: usize,
}

impl Membership {
    /// Creates the membership in which replica `i` is in zone `zones[i]`.
    pub fn new(epoch: Epoch, zones: Vec<u8>) -> Result<Self, InvalidReplicaCount> {
        let replica_count = zones.len();
        if !(1..=MAX_REPLICA_COUNT).contains(&replica_count) {
            return Err(InvalidReplicaCount(replica_count));
        }
        let count_in_zone = |zones: &[u8], zone: u8| zones.iter().filter(|&&z| z == zone).count();

        // Zones are interleaved, so that consecutive primaries do not fail together.
        let mut primary_order: Vec<ReplicaId> = (0..replica_count as u8).map(ReplicaId).collect();
        primary_order.sort_by_key(|replica| {
            let index = replica.to_index();
            (count_in_zone(&zones[..index], zones[index]), zones[index])
        });

        let largest_zone = zones.iter().map(|&zone| count_in_zone(&zones, zone)).max().unwrap_or(0);
        let spans_two_zones = if largest_zone < replica_count { largest_zone + 1 } else { 0 };
        let has_two_copies = replica_count.min(2);
        let replication_quorum = replica_count.div_ceil(2).max(spans_two_zones).max(has_two_copies);
        Ok(Self { epoch, zones, primary_order, replication_quorum })
    }

    /// Returns the epoch of this membership.
    pub fn get_epoch(&self) -> Epoch {
        self.epoch
    }

    /// Returns the zone of each replica.
    pub fn get_zones(&self) -> &[u8] {
        &self.zones
    }

    /// Returns the number of replicas.
    pub fn get_replica_count(&self) -> usize {
        self.zones.len()
    }

    /// Iterates over all replicas.
    pub fn iter_replicas(&self) -> impl Iterator<Item = ReplicaId> + use<> {
        (0..self.zones.len() as u8).map(ReplicaId)
    }

    /// Returns whether `replica` is a member.
    pub fn contains(&self, replica: ReplicaId) -> bool {
        replica.to_index() < self.zones.len()
    }

    /// Returns the primary of `view`. View 1 has the first replica of the lowest zone.
    pub fn get_primary(&self, view: View) -> ReplicaId {
        let replica_count = self.zones.len();
        self.primary_order[(view.0 as usize + replica_count - 1) % replica_count]
    }

    /// Returns the first view after `view` whose primary is `replica`.
    pub fn find_next_view(&self, view: View, replica: ReplicaId) -> View {
        (1..=self.zones.len() as u32)
            .map(|distance| view + distance)
            .find(|&next_view| self.get_primary(next_view) == replica)
            .unwrap_or(view)
    }

    /// Returns R, the number of synced copies that commit an entry.
    pub fn get_replication_quorum(&self) -> usize {
        self.replication_quorum
    }

    /// Returns V, the number of complaints that start a view change and of verified votes that
    /// complete one. R + V > n and 2V > n.
    pub fn get_view_change_quorum(&self) -> usize {
        self.zones.len() / 2 + 1
    }

    /// Returns the number of votes that complete a view change when `unverified_count` of the
    /// voters have restarted and not recovered.
    ///
    /// Any of those voters may have a disk that was silently rolled back. Each additional vote
    /// enlarges the intersection with every earlier quorum by one replica.
    pub fn get_vote_quorum(&self, unverified_count: usize, rollback_tolerance: usize) -> usize {
        let quorum = self.get_view_change_quorum() + unverified_count.min(rollback_tolerance);
        quorum.min(self.zones.len())
    }

    /// Returns the number of other verified replicas that a restarted replica must hear from.
    /// They intersect every view-change quorum in a replica other than the restarted one.
    pub fn get_recovery_quorum(&self) -> usize {
        self.zones.len() - self.get_view_change_quorum() + 1
    }

    /// Returns the highest value that at least R of `values` reach.
    pub fn find_replicated_value<T: Ord + Copy + Default>(
        &self,
        values: impl IntoIterator<Item = T>,
    ) -> T {
        let mut sorted = [T::default(); MAX_REPLICA_COUNT];
        for (slot, value) in sorted.iter_mut().zip(values) {
            *slot = value;
        }
        sorted.sort_unstable();
        sorted[MAX_REPLICA_COUNT - self.replication_quorum]
    }
}
