//! A model of a group: its membership changes atomically from one epoch to the next, while a majority of its voters
//! runs with data. The protocol's own simulator checks that real groups behave so.

use std::collections::BTreeSet;

use vsrlog_format::quorum::{Member, MemberRole, Membership};
use vsrlog_format::route::{GroupRoute, NodeId, RouteMember};
use vsrlog_format::types::{Epoch, ReplicaId};

/// The directory of a replica.
#[derive(Clone, Debug)]
pub(crate) struct Directory {
    pub(crate) replica: ReplicaId,
    /// The last one that it has learned and that has it, or else that of the route with which it has started.
    pub(crate) membership: Membership,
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

/// Returns the membership of epoch 0 in which each member of `route` votes.
pub(crate) fn create_membership(route: &GroupRoute) -> Membership {
    let to_voter = |member: &RouteMember| Member {
        id: member.replica,
        zone: member.zone,
        role: MemberRole::Voter,
        address: Some(member.to_member_address()),
    };
    Membership::from_members(Epoch(0), route.members.iter().map(to_voter).collect()).unwrap()
}

impl Directory {
    /// Returns the members of `route` that this replica must hear, with data, before it votes after a restart.
    pub(crate) fn list_awaited_members(&self, route: &GroupRoute) -> Vec<Member> {
        let membership = &self.membership;
        let may_be_outdated =
            self.has_data && membership.is_voter(self.replica) && membership.get_voter_count() <= 2;
        let mut members = create_membership(route).get_members().to_vec();
        members.retain(|member| may_be_outdated && !membership.is_voter(member.id));
        members
    }
}

impl Group {
    pub(crate) fn new(route: &GroupRoute) -> Self {
        Self {
            name: route.name.clone(),
            membership: create_membership(route),
            primary: None,
            is_started: false,
            formatted_nodes: BTreeSet::new(),
        }
    }

    pub(crate) fn iter_voters(&self) -> impl Iterator<Item = &Member> {
        self.membership.get_members().iter().filter(|member| member.role == MemberRole::Voter)
    }

    /// Returns whether the voters that satisfy `predicate` can start a view and commit.
    pub(crate) fn has_quorum(&self, predicate: impl Fn(&Member) -> bool) -> bool {
        let count = self.iter_voters().filter(|voter| predicate(voter)).count();
        let membership = &self.membership;
        let quorum = membership.get_replication_quorum().max(membership.get_view_change_quorum());
        count == membership.get_voter_count() || self.is_started && count >= quorum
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
            || !members.iter().filter(is_promoted).all(&is_current)
        {
            return;
        }
        for voter in self.iter_voters() {
            assert!(members.iter().any(|member| member.id == voter.id), "{voter:?} is removed");
        }
        let membership = Membership::from_members(Epoch(epoch.0 + 1), members).unwrap();
        assert!(!membership.has_zone_majority() || self.membership.has_zone_majority());
        let voter_count = membership.get_voter_count();
        assert!(voter_count >= self.membership.get_voter_count().min(3));
        assert!(voter_count < 3 || membership.get_replication_quorum() < voter_count);
        let next = Self { membership, ..self.clone() };
        if next.has_quorum(is_current) {
            *self = next;
        }
    }
}
