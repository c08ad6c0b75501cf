//! What the catalog records about nodes and groups.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use vsrlog_format::route::{GroupRoute, NodeId, RouteMember};
use vsrlog_format::types::{BootId, Epoch, ReplicaId};

use crate::load_meter::LoadReport;

/// The name in the route of the catalog's own group. No other group can have it.
pub const CATALOG_NAME: &str = "";
/// The epoch in the record of a group that an operator has deleted.
pub const FINAL_EPOCH: Epoch = Epoch(u32::MAX);
/// The interval at which each node submits a [`NodeReport`].
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// A node without a report for this long is *silent*. It gets no new replicas, and keeps those that it has.
pub const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);

/// Where a node runs. It never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeLocation {
    /// Its `host:port`.
    pub address: String,
    /// Its failure domain.
    pub zone: u8,
}

impl NodeLocation {
    /// Returns the member with the id `replica` on `node`, which has this location.
    pub fn to_member(&self, replica: ReplicaId, node: NodeId) -> RouteMember {
        RouteMember { replica, node, address: self.address.clone(), zone: self.zone }
    }
}

/// What a node says about itself in each heartbeat.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeReport {
    /// A random number that it draws at each start.
    pub boot_id: BootId,
    /// The names of the state machines that it can run.
    pub state_machines: BTreeSet<String>,
    /// The number of replicas above which it gets no more.
    pub max_replica_count: usize,
    /// Whether its disk has space for more replicas.
    pub has_disk_space: bool,
    /// Whether it has recently failed to create a replica.
    pub has_creation_failure: bool,
    /// The number of its replicas that are primaries.
    pub primary_count: usize,
    /// The number of its replicas that are not ready.
    pub unready_count: usize,
    /// The catalog's generation up to which it has saved its records.
    pub saved_generation: u64,
    /// The recent loads of its replicas.
    pub load: LoadReport,
}

/// What an operator has decided about a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// It may get replicas.
    Active,
    /// Its replicas move to other nodes, and then it is removed.
    Draining,
    /// It has left the deployment permanently.
    Removed,
}

/// A node of the deployment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    /// Where it runs.
    pub location: NodeLocation,
    /// Whether it may get replicas.
    pub state: NodeState,
    /// Its last report, unless it has never run.
    pub report: Option<NodeReport>,
    /// The catalog's running time at that report, which excludes the catalog's own outages.
    pub report_time: Duration,
}

/// What the creator of a group chooses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupSpecification {
    /// The name of its state machine.
    pub state_machine: String,
    /// The number of its voters.
    pub replica_count: usize,
}

/// A change of a group's voters, which all takes effect in one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// The generation in which it started.
    pub id: u64,
    /// The members that leave.
    pub sources: Vec<RouteMember>,
    /// The members that join.
    pub targets: Vec<RouteMember>,
    /// Whether the move is undone, unless the voters have already changed.
    pub is_cancelled: bool,
}

/// The phase of a group's life.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GroupState {
    /// Its members create their initial directories, and start its first view, which needs all of them. No client
    /// can open it yet.
    Forming {
        /// The only boot of each member that may create its directory.
        boots: BTreeMap<NodeId, BootId>,
        /// The members whose replicas have become ready.
        ready_nodes: BTreeSet<NodeId>,
        /// The catalog's running time at the placement.
        start_time: Duration,
    },
    /// It runs on the members of its route.
    Active,
    /// It runs, and changes its members.
    Moving(Move),
    /// It has no members, and its record stays until each tombstone is confirmed. Every node keeps a copy until then,
    /// which supersedes the records of the unconfirmed nodes in a rebuild.
    Deleted,
}

/// A group that has been placed on nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupRecord {
    /// Its voters, as of the last finished move. The generation is that of the last change of this record.
    pub route: GroupRoute,
    /// An epoch of the group in which `route` had all of its members. A directory with an earlier one and another
    /// replica is obsolete, whatever has happened to the catalog. `None` if no client could ever open the group.
    pub epoch: Option<Epoch>,
    /// The name of its state machine.
    pub state_machine: String,
    /// The number of voters that its creator has chosen. It has one more if that number is odd in two zones.
    pub replica_count: usize,
    /// Its phase.
    pub state: GroupState,
    /// The member that should be its primary.
    pub preferred_primary: NodeId,
    /// The nodes that must delete their directory of this group, each with the generation of that decision.
    pub tombstones: BTreeMap<NodeId, u64>,
    /// The targets of cancelled moves that the primary could not reach or that failed, with the catalog's running time then.
    pub failed_targets: BTreeMap<NodeId, Duration>,
}

impl GroupRecord {
    /// Returns the record of a group that runs on `route`, which must have a member, and has not moved.
    pub fn new(route: GroupRoute, specification: GroupSpecification) -> Self {
        Self {
            preferred_primary: route.members[0].node,
            route,
            epoch: Some(Epoch(0)),
            state_machine: specification.state_machine,
            replica_count: specification.replica_count,
            state: GroupState::Active,
            tombstones: BTreeMap::new(),
            failed_targets: BTreeMap::new(),
        }
    }

    /// Returns whether this record is later than `other`, which has the same group id. A catalog that was rolled back
    /// reaches its generations again, so the group's own epoch decides first.
    pub fn is_later_than(&self, other: &Self) -> bool {
        (self.epoch, self.route.generation) > (other.epoch, other.route.generation)
    }

    /// Replaces each member with a tombstone of `generation`.
    pub(crate) fn mark_deleted(&mut self, epoch: Option<Epoch>, generation: u64) {
        let nodes: Vec<_> = self.iter_members().map(|member| member.node).collect();
        self.tombstones.extend(nodes.into_iter().map(|node| (node, generation)));
        self.route.members.clear();
        (self.state, self.epoch) = (GroupState::Deleted, epoch);
    }

    /// Returns the move that is in progress.
    pub fn find_move(&self) -> Option<&Move> {
        match &self.state {
            GroupState::Moving(current_move) => Some(current_move),
            _ => None,
        }
    }

    /// Iterates over the members of the route and the targets of a move.
    pub fn iter_members(&self) -> impl Iterator<Item = &RouteMember> {
        let targets = self.find_move().into_iter().flat_map(|current_move| &current_move.targets);
        self.route.members.iter().chain(targets)
    }

    /// Iterates over the members that it has if its move succeeds.
    pub fn iter_next_members(&self) -> impl Iterator<Item = &RouteMember> {
        let sources = self.find_move().map_or(&[][..], |current_move| &current_move.sources);
        self.iter_members().filter(|member| !sources.contains(member))
    }

    /// Returns the preferred primary that it has if its move succeeds.
    pub fn get_next_primary(&self) -> NodeId {
        let nodes = self.iter_next_members().map(|member| member.node);
        nodes.max_by_key(|&node| node == self.preferred_primary).unwrap_or(self.preferred_primary)
    }

    /// Returns the members and the preferred primary that it has once any move has finished or been undone.
    pub(crate) fn get_planned_members(&self) -> (Vec<&RouteMember>, NodeId) {
        match self.find_move().is_some_and(|current_move| !current_move.is_cancelled) {
            true => (self.iter_next_members().collect(), self.get_next_primary()),
            false => (Vec::from_iter(&self.route.members), self.preferred_primary),
        }
    }

    /// Returns the route that includes the targets of a move.
    pub fn to_complete_route(&self) -> GroupRoute {
        GroupRoute { members: self.iter_members().cloned().collect(), ..self.route.clone() }
    }

    /// Returns whether `node` should run a replica.
    pub fn has_member(&self, node: NodeId) -> bool {
        self.iter_members().any(|member| member.node == node)
    }

    /// Returns whether `node` may have a directory of the group.
    pub fn involves_node(&self, node: NodeId) -> bool {
        self.has_member(node) || self.tombstones.contains_key(&node)
    }

    /// Returns whether its state is [`GroupState::Forming`].
    pub fn is_forming(&self) -> bool {
        matches!(self.state, GroupState::Forming { .. })
    }

    /// Returns whether its state is [`GroupState::Deleted`].
    pub fn is_deleted(&self) -> bool {
        self.state == GroupState::Deleted
    }

    /// Returns whether the group has been formed, and is not deleted.
    pub fn is_running(&self) -> bool {
        matches!(self.state, GroupState::Active | GroupState::Moving(_))
    }

    /// Returns whether clients may use the group. One that was imported must first get all of its replicas.
    pub fn is_open(&self) -> bool {
        self.is_running() && self.route.members.len() >= self.replica_count
    }

    /// Returns whether this is the catalog's own group.
    pub fn is_catalog(&self) -> bool {
        self.route.name == CATALOG_NAME
    }

    /// Returns what its creator has chosen.
    pub fn to_specification(&self) -> GroupSpecification {
        let state_machine = self.state_machine.clone();
        GroupSpecification { state_machine, replica_count: self.replica_count }
    }
}
