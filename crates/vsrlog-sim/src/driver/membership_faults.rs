//! An operator who changes the membership at random, and binaries of several versions.

use vsrlog_format::operator::MembershipChange;
use vsrlog_format::quorum::{INITIAL_VERSION, Member, MemberRole};
use vsrlog_format::types::ReplicaId;

use super::Driver;
use crate::cluster::membership::keeps_all_members;
use crate::network::ClientId;
use crate::random::RngExt;

/// The highest version of the state machine that a binary has.
pub(super) const LAST_VERSION: u32 = INITIAL_VERSION + 2;

impl Driver {
    /// Asks `replica`, or mostly the primary, for a change to the membership that it knows. The
    /// primary refuses many of them.
    pub(super) fn change_membership(&mut self, replica: ReplicaId) {
        let primary = self.cluster.find_primary().filter(|_| self.rng.sample_bernoulli(0.9));
        let Some(status) = self.cluster.find_status(primary.unwrap_or(replica)) else { return };
        let (receiver, membership) = (status.id, status.membership.clone());
        let probability = self.rng.sample_element(&[0.15, 0.3, 0.6, 1.0]);
        let mut members = Vec::new();
        for id in self.cluster.iter_replicas() {
            let role = match membership.find_member(id).map(|member| member.role) {
                role if !self.rng.sample_bernoulli(probability) => role,
                None | Some(MemberRole::Voter) => Some(MemberRole::Standby),
                Some(_) => self.rng.sample_bernoulli(0.75).then_some(MemberRole::Voter),
            };
            let zone = self.cluster.get_zone(id);
            members.extend(role.map(|role| Member { id, zone, role, address: None }));
        }
        let allows_single_point_of_failure = self.rng.sample_bernoulli(0.8);
        let allows_history_loss =
            allows_single_point_of_failure && keeps_all_members(&membership, &members);
        let change = MembershipChange {
            epoch: membership.get_epoch(),
            members,
            allows_single_point_of_failure,
            allows_fewer_copies: false,
            allows_history_loss,
        };
        self.cluster.request_membership_change(ClientId(0), receiver, change);
    }

    /// Gives some machines another binary, and restarts `replica` with it.
    pub(super) fn replace_binaries(&mut self, replica: ReplicaId) {
        let version = self.rng.u32(INITIAL_VERSION..=LAST_VERSION);
        let count = if version == INITIAL_VERSION { 1 } else { self.get_replica_count() };
        for other in self.sample_group(replica, count) {
            self.cluster.set_binary_version(other, version);
        }
        self.cluster.shut_down_replica(replica);
    }
}
