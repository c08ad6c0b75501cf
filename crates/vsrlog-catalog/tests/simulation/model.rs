//! A model of a group: its membership changes atomically from one epoch to the next, while a majority of its voters
//! runs with data. The protocol's own simulator checks that real groups behave so.

use std::collections::BTreeSet;

use vsrlog_format::quorum::{Member, MemberRole, Membership};
use vsrlog_format::route::{GroupRoute, NodeId, RouteMember};
use vsrlog_format::types::{Epoch, ReplicaId};

/// The directory of a replica.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Directory {
    pub(crate) replica: ReplicaId,
    /// Whether it is an initial directory, or has copied the state.
    pub(crate) has_data: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct Group {
    pub(crate) name: String,
    pub(crate) membership: Membership,
    pub(crate) primary: Option<NodeId>,
    /// Whether its first view, which needs all voters, has started.
    pub(crate) is_started: bool,
    pub(crate) formatted_nodes: BTreeSet<NodeId>,
}

pub(crate) fn get_node(member: &Member) -> NodeId {
    RouteMember::from_member(member).unwrap().node
}

impl Group {
    pub(crate) fn new(route: &GroupRoute) -> Self {
        let to_voter = |member: &RouteMember| Member {
            id: member.replica,
            zone: member.zone,
            role: MemberRole::Voter,
            address: Some(member.to_member_address()),
        };
        let members = route.members.iter().map(to_voter).collect();
        Self {
            name: route.name.clone(),
            membership: Membership::from_members(Epoch(0), members).unwrap(),
            primary: None,
            is_started: false,
            formatted_nodes: BTreeSet::new(),
        }
    }

    pub(crate) fn iter_voters(&self) -> impl Iterator<Item = &Member> {
        self.membership.get_members().iter().filter(|member| member.role == MemberRole::Voter)
    }

    /// Applies a proposal as a primary does. `is_current` says whether a member runs with data.
    pub(crate) fn change_members(
        &mut self,
        epoch: Epoch,
        members: Vec<Member>,
        is_current: impl Fn(&Member) -> bool,
    ) {
        let is_promoted = |member: &&Member| {
            member.role == MemberRole::Voter && !self.membership.is_voter(member.id)
        };
        if epoch != self.membership.get_epoch()
            || !members.iter().filter(is_promoted).all(is_current)
        {
            return;
        }
        for voter in self.iter_voters() {
            assert!(members.iter().any(|member| member.id == voter.id), "{voter:?} is removed");
        }
        let membership = Membership::from_members(Epoch(epoch.0 + 1), members).unwrap();
        assert_eq!(membership.get_voter_count(), self.membership.get_voter_count());
        assert_eq!(membership.has_zone_majority(), self.membership.has_zone_majority());
        self.membership = membership;
    }
}
