//! Translates between the replicas of one group and the nodes that run them.
//!
//! A connection authenticates a node, and a replica id may be reused on another. So only the node of a member takes
//! part in the protocol. Any other node may have a replica that was removed, or that was added without this one's
//! knowledge, and the two exchange only their memberships.

use vsrlog_core::Replica;
use vsrlog_format::message::{Message, Payload};
use vsrlog_format::quorum::{MAX_REPLICA_COUNT, Membership};
use vsrlog_format::route::{NodeId, RouteMember};
use vsrlog_format::types::ReplicaId;
use vsrlog_transport::ReplicaTransport;

use super::node_peers::{NodePeers, PeerLease};

pub(super) struct MemberNodes {
    peers: NodePeers,
    /// The source of `members`.
    membership: Membership,
    members: Vec<(ReplicaId, PeerLease)>,
    /// The members of the route with which the replica has started, until it is first ready. They may be the only ones
    /// that know a later membership, and a former sole voter waits for their heartbeats.
    route_members: Vec<(ReplicaId, PeerLease)>,
    /// By replica id, a node that is not the member's and awaits the membership: a previous member, or a sender.
    other_nodes: [Option<NodeId>; MAX_REPLICA_COUNT],
}

impl MemberNodes {
    /// `route` is the membership of the group's configuration.
    pub(super) fn new(peers: NodePeers, route: Membership) -> Self {
        let members = lease_nodes(&peers, &route);
        Self {
            peers,
            membership: route,
            route_members: members.clone(),
            members,
            other_nodes: Default::default(),
        }
    }

    /// Stops dialing the nodes that only the initial route has.
    pub(super) fn release_route(&mut self) {
        self.route_members = Vec::new();
    }

    pub(super) fn follow_membership(&mut self, membership: &Membership) {
        if self.membership != *membership {
            self.membership = membership.clone();
            let members = lease_nodes(&self.peers, membership);
            for (id, lease) in std::mem::replace(&mut self.members, members) {
                if self.find_node(id) != Some(lease.0) {
                    self.other_nodes[id.to_index()] = Some(lease.0);
                }
            }
        }
    }

    fn iter_members(&self) -> impl Iterator<Item = (ReplicaId, NodeId)> {
        let others = self.route_members.iter().filter(|(id, _)| !self.membership.contains(*id));
        self.members.iter().chain(others).map(|(id, lease)| (*id, lease.0))
    }

    fn find_node(&self, replica: ReplicaId) -> Option<NodeId> {
        self.iter_members().find(|&(id, _)| id == replica).map(|(_, node)| node)
    }

    pub(super) fn find_replica(&self, node: NodeId) -> Option<ReplicaId> {
        self.iter_members().find(|&(_, other)| other == node).map(|(id, _)| id)
    }

    /// Passes `message`, which has arrived from `node`, to `replica`.
    pub(super) fn receive_message(
        &mut self,
        replica: &mut Replica,
        node: NodeId,
        message: Message,
    ) {
        self.follow_membership(replica.get_membership());
        let is_from_sender = self.find_node(message.sender) == Some(node);
        // A member relays the messages of its epoch.
        let is_relayed = self.members.iter().any(|(_, lease)| lease.0 == node)
            && message.epoch == replica.get_epoch()
            && !is_about_membership(&message);
        if is_from_sender || is_relayed {
            replica.handle_replica_message(message);
        } else if let Some(other_node) = self.other_nodes.get_mut(message.sender.to_index()) {
            *other_node = Some(node);
            replica.handle_non_member_message(message);
        }
    }

    /// Sends `message` to the node of the next hop `replica`.
    pub(super) fn send_message(
        &mut self,
        transport: &ReplicaTransport,
        replica: ReplicaId,
        message: Message,
    ) {
        let node = self.find_node(replica);
        if is_about_membership(&message)
            && let Some(other_node) =
                self.other_nodes.get_mut(replica.to_index()).and_then(Option::take)
            && Some(other_node) != node
        {
            transport.send_to_node(other_node, message.clone());
        }
        if let Some(node) = node {
            transport.send_to_node(node, message);
        }
    }
}

fn is_about_membership(message: &Message) -> bool {
    matches!(message.payload, Payload::Membership(..) | Payload::RequestMembership(_))
}

fn lease_nodes(peers: &NodePeers, membership: &Membership) -> Vec<(ReplicaId, PeerLease)> {
    let members = membership.get_members().iter().filter_map(RouteMember::from_member);
    members
        .map(|member| (member.replica, peers.acquire_lease(member.node, &member.address)))
        .collect()
}
