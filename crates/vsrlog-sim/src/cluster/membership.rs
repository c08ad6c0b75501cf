//! Membership changes and binary versions in the scripting interface.

use vsrlog_format::entry::EntryHeader;
use vsrlog_format::operator::{MembershipChange, OperatorCommand};
use vsrlog_format::quorum::{Member, MemberRole, Membership};
use vsrlog_format::types::ReplicaId;

use super::Cluster;
use crate::network::{ClientId, Node};

/// Returns whether `members` has every member of `membership`.
pub(crate) fn keeps_all_members(membership: &Membership, members: &[Member]) -> bool {
    membership.iter_replicas().all(|id| members.iter().any(|member| member.id == id))
}

impl Cluster {
    /// Returns the last membership that has committed, whether or not any replica knows that yet.
    pub fn get_membership(&self) -> &Membership {
        self.protocol.log.epochs.get_last_membership()
    }

    /// Returns the entries that a quorum of the old voters had acknowledged, and that the last failover has lost.
    pub fn get_lost_entries(&self) -> &[EntryHeader] {
        &self.protocol.log.lost_entries
    }

    /// Returns the zone of the machine of `replica`, which need not be a member.
    pub fn get_zone(&self, replica: ReplicaId) -> u8 {
        let mut zones = self.options.zones.iter().chain(&self.options.spare_zones);
        *zones.nth(replica.to_index()).expect("the replica has a machine")
    }

    /// Returns the change after which exactly `voters` and `standbys` are members.
    pub fn create_change(&self, voters: &[ReplicaId], standbys: &[ReplicaId]) -> MembershipChange {
        let create_member = |&id: &ReplicaId| {
            let role = if voters.contains(&id) { MemberRole::Voter } else { MemberRole::Standby };
            Member { id, zone: self.get_zone(id), role, address: None }
        };
        let members = voters.iter().chain(standbys).map(create_member).collect();
        let epoch = self.get_membership().get_epoch();
        MembershipChange {
            epoch,
            members,
            allows_single_point_of_failure: true,
            allows_fewer_copies: false,
            allows_history_loss: false,
        }
    }

    /// Sends `change` from `client` to `replica`, like [`Cluster::send_operator_command`].
    pub fn request_membership_change(
        &mut self,
        client: ClientId,
        replica: ReplicaId,
        change: MembershipChange,
    ) {
        self.trace(Node::from(client), format_args!("requests {change:?}"));
        if change.allows_single_point_of_failure {
            self.protocol.reconfiguration.record_waiver(change.epoch);
        }
        self.send_operator_command(client, replica, &OperatorCommand::ChangeMembership(change));
    }

    /// Repeats a change to `voters` and `standbys`, as the first client, until its entry commits. Only a
    /// removal waits for copies of the history.
    #[track_caller]
    pub fn commit_membership(&mut self, voters: &[ReplicaId], standbys: &[ReplicaId]) {
        let mut change = self.create_change(voters, standbys);
        change.allows_history_loss = keeps_all_members(self.get_membership(), &change.members);
        let is_committed = |cluster: &Self| cluster.get_membership().get_epoch() > change.epoch;
        for _ in 0..super::WAIT_TIMEOUT_COUNT {
            if let Some(primary) = self.find_primary() {
                self.request_membership_change(ClientId(0), primary, change.clone());
            }
            if self.run_until(self.get_suspicion_timeout(), is_committed) {
                return;
            }
        }
        panic!("{change:?} never committed\n{self}");
    }

    /// Sets the highest state machine version that `replica` has from its next boot on.
    pub fn set_binary_version(&mut self, replica: ReplicaId, version: u32) {
        self.trace(Node::from(replica), format_args!("gets a binary of version {version}"));
        self.hosts[replica.to_index()].binary_version = version;
    }
}
