//! The locations and roles that a new cluster takes from the old one.

use vsrlog_core::quorum::{MAX_VOTER_COUNT, Member, MemberRole, Membership};

use crate::{Config, ReplicaConfig, ReplicaLocation};

/// The members of a cluster, in the order of their ids.
#[derive(Clone)]
pub(super) struct Layout {
    pub(super) locations: Vec<ReplicaLocation>,
    roles: Vec<MemberRole>,
}

impl Layout {
    /// Combines `membership` with `config`, which has no roles, may lack members, and may list others.
    pub(super) fn new(config: &Config, membership: Option<&Membership>) -> Self {
        let (locations, roles) = match membership {
            Some(membership) => (membership.get_members().iter())
                .filter_map(|member| Some((find_location(config, member)?, member.role)))
                .unzip(),
            None => {
                config.iter_replicas().map(|(_, it)| (to_location(it), MemberRole::Voter)).unzip()
            }
        };
        Self { locations, roles }
    }

    /// Returns the roles of new replicas at `locations`: the old ones at the old locations, or else all voters.
    /// A demoted voter is a voter again, because its new directory is current.
    pub(super) fn select_roles(&self, locations: &[ReplicaLocation]) -> Vec<MemberRole> {
        if locations != self.locations {
            return vec![MemberRole::Voter; locations.len()];
        }
        let mut roles = self.roles.clone();
        let voter_count = roles.iter().filter(|role| **role == MemberRole::Voter).count();
        let demoted = roles.iter_mut().filter(|role| **role == MemberRole::Demoted);
        for role in demoted.take(MAX_VOTER_COUNT.saturating_sub(voter_count)) {
            *role = MemberRole::Voter;
        }
        roles
    }
}

/// Returns the location of `member`, unless neither it nor `config` has its address.
pub(super) fn find_location(config: &Config, member: &Member) -> Option<ReplicaLocation> {
    let entry = config.replicas.get(member.id.to_index());
    let address = member.address.as_ref().or(entry.map(|entry| &entry.address))?;
    Some(match entry.filter(|entry| entry.address == *address) {
        Some(entry) => to_location(entry),
        None => ReplicaLocation::new(address, member.zone),
    })
}

fn to_location(replica: &ReplicaConfig) -> ReplicaLocation {
    ReplicaLocation {
        listen_address: replica.listen_address.clone(),
        ..ReplicaLocation::new(&replica.address, replica.zone)
    }
}
