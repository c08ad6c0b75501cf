//! The nodes of a deployment, and the routes that say on which of them a group runs.
//!
//! The address of a group's member is `NODE@host:port`. A [`Membership`] is therefore a complete route, and neither
//! nodes nor clients need a catalog to follow a change of it.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::quorum::{Member, Membership};
use crate::types::{ClusterId, ReplicaId};

/// The largest size of a group's name in bytes.
pub const MAX_GROUP_NAME_SIZE: usize = 128;

/// Identifies a node within its deployment. It is never reused.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct NodeId(pub u16);

impl NodeId {
    /// Returns the index of the node in the configuration of its deployment.
    pub fn to_index(self) -> usize {
        self.0.into()
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Splits the address of a member into its node, which only a group's member has, and its `host:port`.
pub fn split_member_address(address: &str) -> (Option<NodeId>, &str) {
    let parts = address.split_once('@').and_then(|(node, rest)| Some((node.parse().ok()?, rest)));
    parts.map_or((None, address), |(node, rest)| (Some(NodeId(node)), rest))
}

/// One replica of a group, and the node that runs it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RouteMember {
    /// The id within the group. It may be reused on another node after its removal.
    pub replica: ReplicaId,
    /// The node.
    pub node: NodeId,
    /// The `host:port` of the node.
    pub address: String,
    /// The zone of the node.
    pub zone: u8,
}

impl RouteMember {
    /// Returns `None` unless `member` belongs to a group.
    pub fn from_member(member: &Member) -> Option<Self> {
        let (node, address) = split_member_address(member.address.as_ref()?);
        let (replica, zone) = (member.id, member.zone);
        Some(Self { replica, node: node?, address: address.to_owned(), zone })
    }

    /// Returns the value of [`Member::address`].
    pub fn to_member_address(&self) -> String {
        format!("{}@{}", self.node, self.address)
    }
}

/// Where a group runs. It may be outdated, because only the group's own membership is authoritative.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupRoute {
    /// The group. A name that is deleted and created again gets another id.
    pub group_id: ClusterId,
    /// A name that [`check_group_name`] accepts, or the empty name of the catalog.
    pub name: String,
    /// Of two routes of a group, the later one has the higher value.
    pub generation: u64,
    /// The voters and standbys, each on another node.
    pub members: Vec<RouteMember>,
}

impl GroupRoute {
    /// Returns a copy with the members of `membership`.
    pub fn with_membership(&self, membership: &Membership) -> Self {
        let members = membership.get_members().iter().filter_map(RouteMember::from_member);
        Self { members: members.collect(), ..self.clone() }
    }

    /// Returns the member that runs on `node`.
    pub fn find_member(&self, node: NodeId) -> Option<&RouteMember> {
        self.members.iter().find(|member| member.node == node)
    }
}

/// The error of [`check_group_name`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error(
    "the group name {0:?} is invalid: expected 1 to {MAX_GROUP_NAME_SIZE} ASCII letters, digits and \
     characters of \"-_./\", of which the first is a letter or a digit"
)]
pub struct InvalidGroupName(pub String);

/// Fails unless `name` can be the name of a group. Each prefix of a valid name is valid.
pub fn check_group_name(name: &str) -> Result<(), InvalidGroupName> {
    let is_valid = name.len() <= MAX_GROUP_NAME_SIZE
        && name.starts_with(|character: char| character.is_ascii_alphanumeric())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_./".contains(&byte));
    is_valid.then_some(()).ok_or_else(|| InvalidGroupName(name.to_owned()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::quorum::MemberRole;

    #[test]
    fn member_address_has_a_node_only_in_a_group() {
        let (replica, address) = (ReplicaId(2), "[::1]:3000".to_owned());
        let expected = RouteMember { replica, node: NodeId(700), address, zone: 1 };
        let mut member = Member { id: replica, zone: 1, role: MemberRole::Voter, address: None };
        for address in ["host:1", "@host:1", "65536@host:1"] {
            member.address = Some(address.to_owned());
            assert_eq!(RouteMember::from_member(&member), None);
        }
        member.address = Some(expected.to_member_address());
        assert_eq!(RouteMember::from_member(&member), Some(expected));
    }

    #[test]
    fn group_names_are_checked() {
        for name in ["a", "Tenant-42/orders.eu_1", &"a".repeat(MAX_GROUP_NAME_SIZE)] {
            assert_eq!(check_group_name(name), Ok(()));
        }
        for name in ["", "-a", "../a", "a b", "é", &"a".repeat(MAX_GROUP_NAME_SIZE + 1)] {
            assert_eq!(check_group_name(name), Err(InvalidGroupName(name.to_owned())));
        }
    }
}
