//! Chooses the nodes of replicas, by zone and by their number.
//!
//! Ties go to the lowest id. Zones of equal size are therefore filled in step, so that the groups share few distinct
//! sets of nodes, and the failure of two random nodes rarely affects both in one group.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use vsrlog_format::quorum::{MAX_REPLICA_COUNT, MAX_VOTER_COUNT};
use vsrlog_format::route::{NodeId, RouteMember};
use vsrlog_format::types::ReplicaId;

use crate::catalog::Catalog;
use crate::error::NodeShortage;
use crate::records::{GroupRecord, GroupSpecification, NodeState, SILENCE_TIMEOUT};

/// Balancing does not move a group to a target that has failed within this time.
const TARGET_BACKOFF: Duration = Duration::from_secs(300);

/// Returns the id that a replica of the catalog has on `node`, so that a client needs only the addresses of the nodes.
pub fn derive_replica_id(node: NodeId) -> ReplicaId {
    ReplicaId((node.to_index() % MAX_REPLICA_COUNT) as u8)
}

/// Returns up to five of the nodes whose zones are `zones`, as the first members of the catalog.
pub fn select_catalog_nodes(zones: &[u8]) -> Vec<NodeId> {
    let distinct_zones: BTreeSet<u8> = zones.iter().copied().collect();
    let find_node = |zone: u8, selected: &[NodeId]| {
        let nodes = (0..=u16::MAX).map(NodeId).zip(zones).filter(|&(_, &other)| other == zone);
        nodes.map(|(node, _)| (0, node)).find(|&(_, node)| {
            selected.iter().all(|&other| derive_replica_id(other) != derive_replica_id(node))
        })
    };
    let select_nodes = |replica_count| spread_replicas(&distinct_zones, replica_count, find_node);
    list_catalog_sizes(distinct_zones.len()).chain([1]).find_map(select_nodes).unwrap_or_default()
}

/// Iterates over the numbers of replicas with which the catalog survives a failure, the best first.
fn list_catalog_sizes(zone_count: usize) -> impl Iterator<Item = usize> {
    (if zone_count == 2 { &[4][..] } else { &[5, 3] }).iter().copied()
}

/// Returns the number of voters for a requested `replica_count`. A commit needs two zones, so with two of three voters in
/// one of two zones it would need all three. With two in each, any one may fail.
fn compute_voter_count(replica_count: usize, zone_count: usize) -> usize {
    let is_uneven = zone_count == 2 && (2..MAX_VOTER_COUNT).contains(&replica_count);
    if is_uneven { replica_count.next_multiple_of(2) } else { replica_count }
}

/// Returns nodes whose numbers in `zones` differ by at most one. `find_node` returns the best node of a zone that
/// is not selected yet, with its rank. The lowest is the best.
fn spread_replicas<Rank: Ord>(
    zones: &BTreeSet<u8>,
    replica_count: usize,
    find_node: impl Fn(u8, &[NodeId]) -> Option<(Rank, NodeId)>,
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

    /// Returns the time at which `node` has failed as a target of `group`, if only a repair should try it again yet.
    pub(crate) fn find_recent_failure(
        &self,
        group: &GroupRecord,
        node: NodeId,
    ) -> Option<Duration> {
        group.failed_targets.get(&node).copied().filter(|&time| self.time < time + TARGET_BACKOFF)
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
            let (members, primary) = group.get_planned_members();
            for member in members {
                let load = loads.entry(member.node).or_default();
                load.replica_count += 1;
                load.primary_count += usize::from(member.node == primary);
                load.incoming_count += usize::from(
                    current_move.is_some_and(|current_move| current_move.targets.contains(member))
                        && catalog.has_running_majority(group),
                );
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

    /// Returns the nodes for a new group, and prefers those that satisfy `is_preferred`.
    pub(crate) fn select_nodes(
        &self,
        specification: &GroupSpecification,
        is_preferred: impl Fn(NodeId) -> bool,
    ) -> Result<Vec<NodeId>, Box<NodeShortage>> {
        let GroupSpecification { ref state_machine, replica_count } = *specification;
        let zones: BTreeSet<u8> = self.zone_nodes.keys().copied().collect();
        let replica_count = compute_voter_count(replica_count, zones.len());
        let nodes = spread_replicas(&zones, replica_count, |zone, selected| {
            let mut nodes = self.zone_nodes[&zone].iter().copied().filter(|&(_, node)| {
                !selected.contains(&node) && self.find_obstacle(node, state_machine).is_none()
            });
            nodes.clone().find(|&(_, node)| is_preferred(node)).or_else(|| nodes.next())
        });
        nodes.ok_or_else(|| self.describe_shortage(specification))
    }

    /// Returns the obstacle of each node for a new group.
    pub(crate) fn describe_shortage(
        &self,
        specification: &GroupSpecification,
    ) -> Box<NodeShortage> {
        let zone_count = self.zone_nodes.len();
        let replica_count = compute_voter_count(specification.replica_count, zone_count);
        let mut shortage = NodeShortage { replica_count, zone_count, ..Default::default() };
        let records = self.catalog.nodes.iter();
        for (&node, _) in records.filter(|(_, record)| record.state != NodeState::Removed) {
            match self.find_obstacle(node, &specification.state_machine) {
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
    }

    /// Returns the least loaded node with fewer than `replica_limit` replicas that satisfies `predicate` and can replace
    /// `source`, and the id of its replica. The group's spread over the zones stays as it is, and a target that has failed comes last.
    pub(crate) fn select_target(
        &self,
        group: &GroupRecord,
        source: &RouteMember,
        replica_limit: usize,
        predicate: impl Fn(NodeId) -> bool,
    ) -> Option<(ReplicaId, NodeId)> {
        let members = &group.route.members;
        let count_members = |zone| members.iter().filter(|member| member.zone == zone).count();
        let zones = self.zone_nodes.iter().filter(|&(&zone, _)| {
            zone == source.zone || count_members(zone) + 1 == count_members(source.zone)
        });
        let candidates = zones.filter_map(|(_, nodes)| {
            self.find_target(group, nodes.range(..(replica_limit, NodeId(0))), |node| {
                predicate(node) && select_replica_id(group, node, &[]).is_some()
            })
        });
        let (_, node) = candidates.min()?;
        Some((select_replica_id(group, node, &[])?, node))
    }

    /// Returns the best of the ascending `nodes` that satisfies `predicate` and can take a replica of `group`, with its rank.
    fn find_target<'b>(
        &self,
        group: &GroupRecord,
        nodes: impl Iterator<Item = &'b (usize, NodeId)>,
        predicate: impl Fn(NodeId) -> bool,
    ) -> Option<((Option<Duration>, usize), NodeId)> {
        let usable_nodes = nodes.filter(|&&(_, node)| {
            !group.involves_node(node)
                && self.find_obstacle(node, &group.state_machine).is_none()
                && predicate(node)
        });
        let candidates = usable_nodes.map(|&(replica_count, node)| {
            ((self.catalog.find_recent_failure(group, node), replica_count), node)
        });
        candidates.take(group.failed_targets.len() + 1).min()
    }

    /// Returns the sources and targets of a move that gives the active `group` its number of voters, spreads them evenly
    /// over the zones, or shrinks the catalog if it `has_leaving_member`. Returns `None` if it needs no such move, or
    /// if none is possible.
    pub(crate) fn select_layout(
        &self,
        group: &GroupRecord,
        has_leaving_member: bool,
    ) -> Option<Layout> {
        let members = &group.route.members;
        let count_members = |&zone| members.iter().filter(|member| member.zone == zone).count();
        let counts = self.zone_nodes.keys().map(count_members);
        let (min_count, max_count) = (counts.clone().min()?, counts.max()?);
        let is_even = max_count <= min_count + 1;
        let zones = || self.zone_nodes.keys().copied().collect();
        let zone_count = self.zone_nodes.len();
        if !group.is_catalog() {
            let voter_count = compute_voter_count(group.replica_count, zone_count);
            let is_due = !is_even || members.len() != voter_count;
            return is_due.then(|| self.spread_group(group, &zones(), voter_count))?;
        }
        let min_size = match is_even {
            _ if has_leaving_member => 0,
            true => members.len() + 1,
            // It survives the loss of a zone, so fewer replicas would be worse.
            false if 2 * max_count < members.len() => members.len(),
            false => 0,
        };
        (list_catalog_sizes(zone_count).filter(|&size| size >= min_size))
            .find_map(|size| self.spread_group(group, &zones(), size))
            // Three replicas in one zone are better than one.
            .or_else(|| match &members[..] {
                [member] => self.spread_group(group, &[member.zone].into(), 3),
                _ => None,
            })
    }

    /// Keeps as many members as possible.
    fn spread_group(
        &self,
        group: &GroupRecord,
        zones: &BTreeSet<u8>,
        voter_count: usize,
    ) -> Option<Layout> {
        let members = &group.route.members;
        let nodes = spread_replicas(zones, voter_count, |zone, selected| {
            let member = members.iter().find(|&&RouteMember { node, zone: other_zone, .. }| {
                other_zone == zone
                    && !selected.contains(&node)
                    && self.catalog.nodes[&node].state == NodeState::Active
                    && self.catalog.is_running(node)
            });
            // The id of a replica of the catalog depends on its node.
            let is_free = |node| match group.is_catalog() {
                true => (selected.iter().copied().chain(members.iter().map(|member| member.node)))
                    .all(|other| derive_replica_id(other) != derive_replica_id(node)),
                false => !selected.contains(&node),
            };
            member.map(|member| (None, member.node)).or_else(|| {
                let (rank, node) =
                    self.find_target(group, self.zone_nodes[&zone].iter(), is_free)?;
                Some((Some(rank), node))
            })
        })?;
        let sources = members.iter().map(|member| member.node).filter(|node| !nodes.contains(node));
        let mut layout = Layout { sources: sources.collect(), targets: Vec::new() };
        for node in nodes.into_iter().filter(|&node| !group.has_member(node)) {
            layout.targets.push((select_replica_id(group, node, &layout.targets)?, node));
        }
        Some(layout)
    }
}

/// The members that a move removes and adds.
pub(crate) struct Layout {
    pub(crate) sources: Vec<NodeId>,
    pub(crate) targets: Vec<(ReplicaId, NodeId)>,
}

/// Returns an id that neither a member of `group` nor one of `other_targets` has, for a new member on `node`.
fn select_replica_id(
    group: &GroupRecord,
    node: NodeId,
    other_targets: &[(ReplicaId, NodeId)],
) -> Option<ReplicaId> {
    let is_unused = |&id: &ReplicaId| {
        group.iter_members().all(|member| member.replica != id)
            && other_targets.iter().all(|&(replica, _)| replica != id)
    };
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
