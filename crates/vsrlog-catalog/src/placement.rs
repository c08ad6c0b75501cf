//! Chooses the nodes of replicas, by zone and by their number.
//!
//! Ties go to the lowest id. Zones of equal size are therefore filled in step, so that the groups share few distinct
//! sets of nodes, and the failure of two random nodes rarely affects both in one group.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use vsrlog_format::quorum::MAX_REPLICA_COUNT;
use vsrlog_format::route::{NodeId, RouteMember};
use vsrlog_format::types::ReplicaId;

use crate::catalog::Catalog;
use crate::error::NodeShortage;
use crate::records::{GroupRecord, GroupSpecification, NodeState, SILENCE_TIMEOUT};

/// Returns the id that a replica of the catalog has on `node`, so that a client needs only the addresses of the nodes.
pub fn derive_replica_id(node: NodeId) -> ReplicaId {
    ReplicaId((node.to_index() % MAX_REPLICA_COUNT) as u8)
}

/// Returns five, three or one of the nodes whose zones are `zones`, as the first members of the catalog.
pub fn select_catalog_nodes(zones: &[u8]) -> Vec<NodeId> {
    let distinct_zones: BTreeSet<u8> = zones.iter().copied().collect();
    let find_node = |zone: u8, selected: &[NodeId]| {
        let nodes = (0..=u16::MAX).map(NodeId).zip(zones).filter(|&(_, &other)| other == zone);
        nodes.map(|(node, _)| (0, node)).find(|&(_, node)| {
            selected.iter().all(|&other| derive_replica_id(other) != derive_replica_id(node))
        })
    };
    let select_nodes = |replica_count| spread_replicas(&distinct_zones, replica_count, find_node);
    [5, 3, 1].into_iter().find_map(select_nodes).unwrap_or_default()
}

/// Returns nodes whose numbers in `zones` differ by at most one. `find_node` returns the least loaded node of a zone that
/// is not selected yet, with its load.
fn spread_replicas(
    zones: &BTreeSet<u8>,
    replica_count: usize,
    find_node: impl Fn(u8, &[NodeId]) -> Option<(usize, NodeId)>,
) -> Option<Vec<NodeId>> {
    let (mut selected, mut remaining_zones) = (Vec::new(), BTreeSet::new());
    while selected.len() < replica_count {
        if remaining_zones.is_empty() {
            remaining_zones = zones.clone();
        }
        let candidates =
            remaining_zones.iter().filter_map(|&zone| Some((find_node(zone, &selected)?, zone)));
        let ((_, node), zone) = candidates.min()?;
        remaining_zones.remove(&zone);
        selected.push(node);
    }
    Some(selected)
}

/// What a node will have once the moves in progress have finished.
#[derive(Clone, Copy, Default)]
pub(crate) struct NodeLoad {
    pub(crate) replica_count: usize,
    pub(crate) primary_count: usize,
    /// The moves to it that can advance.
    pub(crate) incoming_count: usize,
}

/// Why a node cannot take a replica.
enum Obstacle {
    Silent,
    Draining,
    Full,
    NoDiskSpace,
    Failing,
    NoStateMachine,
}

/// The loads of the nodes, including the changes that have been planned with this value.
pub(crate) struct Placement<'a> {
    catalog: &'a Catalog,
    loads: BTreeMap<NodeId, NodeLoad>,
    /// The nodes that are not removed, by their number of replicas.
    zone_nodes: BTreeMap<u8, BTreeSet<(usize, NodeId)>>,
}

impl Catalog {
    /// Returns the time since the last report of `node`.
    pub(crate) fn measure_silence(&self, node: NodeId) -> Duration {
        self.time.saturating_sub(self.nodes[&node].report_time)
    }

    pub(crate) fn is_running(&self, node: NodeId) -> bool {
        self.nodes[&node].report.is_some() && self.measure_silence(node) <= SILENCE_TIMEOUT
    }

    pub(crate) fn has_running_majority(&self, group: &GroupRecord) -> bool {
        let members = &group.route.members;
        2 * members.iter().filter(|member| self.is_running(member.node)).count() > members.len()
    }
}

impl<'a> Placement<'a> {
    pub(crate) fn new(catalog: &'a Catalog) -> Self {
        let mut loads: BTreeMap<_, _> =
            catalog.nodes.keys().map(|&node| (node, NodeLoad::default())).collect();
        for group in catalog.groups.values() {
            let current_move = group.find_move().filter(|current_move| !current_move.is_cancelled);
            for member in &group.route.members {
                let own_move = current_move.filter(|current_move| current_move.source == *member);
                let node = own_move.map_or(member.node, |own_move| own_move.target.node);
                let load = loads.entry(node).or_default();
                load.replica_count += 1;
                load.primary_count += usize::from(group.preferred_primary == member.node);
                load.incoming_count +=
                    usize::from(own_move.is_some() && catalog.has_running_majority(group));
            }
        }
        let mut zone_nodes = BTreeMap::<_, BTreeSet<_>>::new();
        for (&node, record) in &catalog.nodes {
            if record.state != NodeState::Removed {
                let nodes = zone_nodes.entry(record.location.zone).or_default();
                nodes.insert((loads[&node].replica_count, node));
            }
        }
        Self { catalog, loads, zone_nodes }
    }

    pub(crate) fn get_load(&self, node: NodeId) -> NodeLoad {
        self.loads[&node]
    }

    pub(crate) fn update_load(&mut self, node: NodeId, edit: impl FnOnce(&mut NodeLoad)) {
        let load = self.loads.entry(node).or_default();
        let nodes = self.zone_nodes.entry(self.catalog.nodes[&node].location.zone).or_default();
        nodes.remove(&(load.replica_count, node));
        edit(load);
        nodes.insert((load.replica_count, node));
    }

    fn find_obstacle(&self, node: NodeId, state_machine: &str) -> Option<Obstacle> {
        let record = &self.catalog.nodes[&node];
        match record.report.as_ref().filter(|_| self.catalog.is_running(node)) {
            _ if record.state != NodeState::Active => Some(Obstacle::Draining),
            None => Some(Obstacle::Silent),
            Some(report) if !report.state_machines.contains(state_machine) => {
                Some(Obstacle::NoStateMachine)
            }
            Some(report) if !report.has_disk_space => Some(Obstacle::NoDiskSpace),
            Some(report) if report.has_creation_failure => Some(Obstacle::Failing),
            Some(report) => (self.loads[&node].replica_count >= report.max_replica_count)
                .then_some(Obstacle::Full),
        }
    }

    /// Returns the nodes for a new group.
    pub(crate) fn select_nodes(
        &self,
        specification: &GroupSpecification,
    ) -> Result<Vec<NodeId>, Box<NodeShortage>> {
        let GroupSpecification { ref state_machine, replica_count } = *specification;
        let zones: BTreeSet<u8> = self.zone_nodes.keys().copied().collect();
        let nodes = spread_replicas(&zones, replica_count, |zone, selected| {
            self.zone_nodes[&zone].iter().copied().find(|&(_, node)| {
                !selected.contains(&node) && self.find_obstacle(node, state_machine).is_none()
            })
        });
        nodes.ok_or_else(|| {
            let mut shortage =
                NodeShortage { replica_count, zone_count: zones.len(), ..Default::default() };
            let records = self.catalog.nodes.iter();
            for (&node, _) in records.filter(|(_, record)| record.state != NodeState::Removed) {
                match self.find_obstacle(node, state_machine) {
                    None => &mut shortage.usable_nodes,
                    Some(Obstacle::Silent) => &mut shortage.silent_nodes,
                    Some(Obstacle::Draining) => &mut shortage.draining_nodes,
                    Some(Obstacle::Full) => &mut shortage.full_nodes,
                    Some(Obstacle::NoDiskSpace) => &mut shortage.nodes_without_disk_space,
                    Some(Obstacle::Failing) => &mut shortage.failing_nodes,
                    Some(Obstacle::NoStateMachine) => &mut shortage.nodes_without_state_machine,
                }
                .push(node);
            }
            Box::new(shortage)
        })
    }

    /// Returns the least loaded node with fewer than `replica_limit` replicas that can replace `source`, and the id of
    /// its replica. The group's spread over the zones stays as even as it is.
    pub(crate) fn select_target(
        &self,
        group: &GroupRecord,
        source: &RouteMember,
        replica_limit: usize,
    ) -> Option<(ReplicaId, NodeId)> {
        let members = &group.route.members;
        let count_members = |zone| members.iter().filter(|member| member.zone == zone).count();
        let zones = self.zone_nodes.iter().filter(|&(&zone, _)| {
            zone == source.zone || count_members(zone) < count_members(source.zone)
        });
        let candidates = zones.filter_map(|(_, nodes)| {
            nodes.range(..(replica_limit, NodeId(0))).find_map(|&(replica_count, node)| {
                let is_usable = !group.involves_node(node)
                    && self.find_obstacle(node, &group.state_machine).is_none();
                Some((replica_count, node, is_usable.then(|| select_replica_id(group, node))??))
            })
        });
        candidates.min().map(|(_, node, replica)| (replica, node))
    }
}

/// Returns an id that no member of `group` has, for a new one on `node`.
fn select_replica_id(group: &GroupRecord, node: NodeId) -> Option<ReplicaId> {
    let is_unused = |&id: &ReplicaId| group.iter_members().all(|member| member.replica != id);
    match group.is_catalog() {
        true => Some(derive_replica_id(node)).filter(is_unused),
        false => {
            // The ids rotate, so that a removed member's is reused as late as possible.
            let last_index = group.route.members.last()?.replica.to_index();
            let indexes =
                (1..MAX_REPLICA_COUNT).map(|step| (last_index + step) % MAX_REPLICA_COUNT);
            indexes.map(|index| ReplicaId(index as u8)).find(is_unused)
        }
    }
}
