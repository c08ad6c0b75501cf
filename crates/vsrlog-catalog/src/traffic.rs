//! Estimates the load of each node from the reports, as it will be once the planned moves and handovers have finished.
//!
//! The balancer uses two limits above the mean load per core of a zone. It takes load from a node that exceeds the higher
//! one, and evens out the numbers of replicas and primaries only below the lower one. The distance between them keeps
//! the one from undoing the other, and noise from starting either (`journal/load-balancing.md`).

use std::collections::BTreeMap;

use vsrlog_format::route::NodeId;
use vsrlog_format::types::ClusterId;

use crate::catalog::Catalog;
use crate::load_meter::compute_tolerance;
use crate::records::{GroupRecord, NodeState};

/// What a primary adds to the load of its replica, because it also serves the clients and sends the copies.
const PRIMARY_SURCHARGE: f64 = 0.5;

/// The lower limit, as a share of the tolerance.
const FILL_SHARE: f64 = 0.2;
/// The least improvement for which load is taken from a node, as a share of the tolerance.
const MIN_GAIN_SHARE: f64 = 0.01;

struct NodeTraffic {
    zone: u8,
    core_count: f64,
    load: f64,
    is_steady: bool,
    peak_load: f64,
}

/// The loads of the groups, and of the running nodes.
pub(crate) struct Traffic {
    group_loads: BTreeMap<ClusterId, f64>,
    nodes: BTreeMap<NodeId, NodeTraffic>,
    /// The load per core of the nodes that stay.
    zone_means: BTreeMap<u8, f64>,
}

impl Traffic {
    pub(crate) fn new(catalog: &Catalog) -> Self {
        let (mut group_loads, mut nodes) = (BTreeMap::<_, f64>::new(), BTreeMap::new());
        let records = catalog.nodes.iter().filter(|&(&node, _)| catalog.is_running(node));
        let reports: BTreeMap<_, _> = records
            .filter_map(|(&node, record)| Some((node, &record.report.as_ref()?.load)))
            .collect();
        for (&node, report) in &reports {
            // A replica that has started recently, or that lags, reports too little.
            for (&group_id, &load) in &report.group_loads {
                let highest_load = group_loads.entry(group_id).or_default();
                *highest_load = highest_load.max(load as f64);
            }
            let (zone, core_count) =
                (catalog.nodes[&node].location.zone, report.core_count.max(1) as f64);
            nodes.insert(
                node,
                NodeTraffic {
                    zone,
                    core_count,
                    load: report.other_load as f64,
                    is_steady: report.is_steady,
                    peak_load: report.peak_load as f64,
                },
            );
        }
        let groups: Vec<_> = (group_loads.iter())
            .filter_map(|(group_id, &load)| Some((catalog.groups.get(group_id)?, load)))
            .collect();
        // A group that only another member has listed is part of this node's `other_load`.
        for &(group, load) in &groups {
            for member in group.iter_members() {
                if let Some(node) = nodes.get_mut(&member.node)
                    && !reports[&member.node].group_loads.contains_key(&group.route.group_id)
                {
                    node.load = (node.load - load).max(0.0);
                }
            }
        }
        let mut traffic = Self { group_loads, nodes, zone_means: BTreeMap::new() };
        for (group, load) in groups {
            let (members, primary) = group.get_planned_members();
            members.into_iter().for_each(|member| traffic.add_load(member.node, load));
            traffic.add_load(primary, load * PRIMARY_SURCHARGE);
        }
        let mut sums = BTreeMap::<u8, (f64, f64)>::new();
        for (node, NodeTraffic { zone, core_count, load, .. }) in &traffic.nodes {
            let (load_sum, core_sum) = sums.entry(*zone).or_default();
            *load_sum += load;
            *core_sum +=
                if catalog.nodes[node].state == NodeState::Active { *core_count } else { 0.0 };
        }
        traffic.zone_means =
            sums.into_iter().map(|(zone, (load, cores))| (zone, load / cores.max(1.0))).collect();
        traffic
    }

    fn add_load(&mut self, node: NodeId, load: f64) {
        self.nodes.entry(node).and_modify(|node| node.load += load);
    }

    pub(crate) fn move_load(&mut self, source: NodeId, target: NodeId, load: f64) {
        self.add_load(source, -load);
        self.add_load(target, load);
    }

    fn get_group_load(&self, group: &GroupRecord) -> f64 {
        self.group_loads.get(&group.route.group_id).copied().unwrap_or_default()
    }

    /// Returns the load that a handover of `group` moves.
    pub(crate) fn get_primary_load(&self, group: &GroupRecord) -> f64 {
        self.get_group_load(group) * PRIMARY_SURCHARGE
    }

    /// Returns the load that a move of the replica on `node` moves.
    pub(crate) fn get_replica_load(&self, group: &GroupRecord, node: NodeId) -> f64 {
        let surcharge = if group.preferred_primary == node { PRIMARY_SURCHARGE } else { 0.0 };
        self.get_group_load(group) * (1.0 + surcharge)
    }

    /// Returns the load per core that `node` has with `added_load`.
    pub(crate) fn get_utilization(&self, node: NodeId, added_load: f64) -> f64 {
        self.nodes.get(&node).map_or(0.0, |node| (node.load + added_load) / node.core_count)
    }

    /// Returns the mean of the zone of `zone_node`, and by how much `node` may exceed it.
    fn get_limits(&self, node: NodeId, zone_node: NodeId) -> (f64, f64) {
        let mean = self.nodes.get(&zone_node).map_or(0.0, |node| self.zone_means[&node.zone]);
        let core_count = self.nodes.get(&node).map_or(1.0, |node| node.core_count);
        (mean, compute_tolerance(mean * core_count) / core_count)
    }

    /// Returns whether `node` exceeds the higher limit of its zone.
    pub(crate) fn is_overloaded(&self, node: NodeId) -> bool {
        let (mean, tolerance) = self.get_limits(node, node);
        self.get_utilization(node, 0.0) > mean + tolerance
    }

    /// Returns whether `target` stays below the lower limits of its zone and that of `source`, if it gets `load` from there.
    pub(crate) fn has_room(&self, source: NodeId, target: NodeId, load: f64) -> bool {
        [source, target].into_iter().all(|zone_node| {
            let (mean, tolerance) = self.get_limits(target, zone_node);
            self.get_utilization(target, load) <= mean + tolerance * FILL_SHARE
        })
    }

    /// Returns whether `load` may move for the sake of the numbers of replicas or primaries, which must not make the load
    /// less even.
    pub(crate) fn is_harmless(&self, source: NodeId, target: NodeId, load: f64) -> bool {
        let excess_load = load - compute_tolerance(0.0) * FILL_SHARE;
        self.has_room(source, target, load)
            && !self.was_busier(target, source)
            && (load == 0.0
                || self.get_utilization(target, excess_load) <= self.get_utilization(source, 0.0))
    }

    /// Returns whether `other` is quiet now, and `node` was clearly busier than it at their peaks. Otherwise each night would
    /// undo the moves of the day.
    fn was_busier(&self, node: NodeId, other: NodeId) -> bool {
        self.nodes.get(&node).zip(self.nodes.get(&other)).is_some_and(|(node, other)| {
            let expected_peak = other.peak_load / other.core_count * node.core_count;
            other.load < other.peak_load / 2.0
                && node.peak_load > expected_peak + compute_tolerance(expected_peak)
        })
    }

    /// Returns by how much moving `load` lowers the higher utilization of the two nodes, if `source` exceeds the
    /// higher limit of the zone of `target`.
    pub(crate) fn compute_gain(&self, source: NodeId, target: NodeId, load: f64) -> Option<f64> {
        let (mean, tolerance) = self.get_limits(source, target);
        let utilization = self.get_utilization(source, 0.0);
        let source_gain = utilization - self.get_utilization(source, -load);
        // The target must stay clearly below the source, or noise would move the load back.
        let target_gain = utilization - self.get_utilization(target, load);
        let is_steady = |node| self.nodes.get(node).is_some_and(|node| node.is_steady);
        let is_justified = [source, target].iter().all(is_steady)
            && utilization > mean + tolerance
            && source_gain >= tolerance * MIN_GAIN_SHARE
            && target_gain >= tolerance / 2.0;
        is_justified.then_some(source_gain.min(target_gain))
    }

    /// Returns the running nodes in ascending order of their utilization.
    pub(crate) fn list_nodes(&self) -> Vec<NodeId> {
        let mut nodes: Vec<_> = self.nodes.keys().copied().collect();
        nodes.sort_by(|&a, &b| {
            self.get_utilization(a, 0.0).total_cmp(&self.get_utilization(b, 0.0))
        });
        nodes
    }
}
