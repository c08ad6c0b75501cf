//! Proposes the next changes of the catalog. A proposal may be outdated when it is applied, and is then refused.

mod balancer;

use std::collections::BTreeMap;
use std::time::Duration;

use vsrlog_format::route::NodeId;
use vsrlog_format::types::{Checksum, ClusterId, ReplicaId};

use crate::catalog::{Catalog, Request};
use crate::placement::{Layout, Placement};
use crate::records::{GroupRecord, GroupState, NodeState};
use crate::traffic::Traffic;

/// Bounds the size of a plan.
const MAX_REQUEST_COUNT: usize = 128;
/// The number of groups that form on a node at a time.
const MAX_FORMING_COUNT: usize = 64;
/// Pending groups are placed in a random order within each range of this many generations.
const SHUFFLED_GENERATION_COUNT: u64 = 1_024;
/// The number of replicas that a node copies at a time.
const MAX_INCOMING_COUNT: usize = 4;
/// A formation whose nodes all run can still be stuck, as when they cannot reach each other.
const FORMATION_TIMEOUT: Duration = Duration::from_secs(60);

fn derive_group_id(generation: u64, nonce: u128) -> ClusterId {
    ClusterId(Checksum::compute_salted(generation, &nonce.to_le_bytes()).0)
}

struct Planner<'a> {
    catalog: &'a Catalog,
    placement: Placement<'a>,
    traffic: Traffic,
    replacement_timeout: Duration,
    requests: Vec<Request>,
}

/// Returns at most one request for each group. `nonce` is random, and makes the ids of new groups unique.
pub(crate) fn plan_changes(
    catalog: &Catalog,
    replacement_timeout: Duration,
    nonce: u128,
) -> Vec<Request> {
    let (placement, traffic) = (Placement::new(catalog), Traffic::new(catalog));
    let mut planner =
        Planner { catalog, placement, traffic, replacement_timeout, requests: Vec::new() };
    planner.plan_removals();
    planner.plan_creations(nonce);
    // Repairs come first, because they compete with balancing for the same targets.
    let groups = catalog.groups.values();
    let healthy_groups: Vec<_> = groups.filter(|group| planner.plan_repair(group)).collect();
    planner.balance_groups(healthy_groups);
    planner.requests.truncate(MAX_REQUEST_COUNT);
    planner.requests
}

impl Planner<'_> {
    /// Returns whether `node` should have no replicas.
    fn is_leaving(&self, node: NodeId) -> bool {
        self.catalog.nodes[&node].state != NodeState::Active
            || self.catalog.measure_silence(node) > self.replacement_timeout
    }

    fn plan_removals(&mut self) {
        for (&node, record) in &self.catalog.nodes {
            // A running node first deletes its directories.
            let is_needed = |group: &GroupRecord| match self.catalog.is_running(node) {
                true => group.involves_node(node),
                false => group.has_member(node),
            };
            if record.state == NodeState::Draining && !self.catalog.groups.values().any(is_needed) {
                self.requests.push(Request::RemoveNode { node });
            }
        }
    }

    fn plan_creations(&mut self, nonce: u128) {
        let mut forming_counts = BTreeMap::<NodeId, usize>::new();
        for group in self.catalog.groups.values().filter(|group| group.is_forming()) {
            group
                .iter_members()
                .for_each(|member| *forming_counts.entry(member.node).or_default() += 1);
        }
        let mut pending_groups: Vec<_> = self.catalog.pending_groups.iter().collect();
        // The sets of nodes take turns, so in the order of creation every nth group would share one (`journal/scaling.md`).
        pending_groups.sort_by_cached_key(|(_, pending)| {
            (
                pending.generation / SHUFFLED_GENERATION_COUNT,
                derive_group_id(pending.generation, nonce),
            )
        });
        for (name, pending) in pending_groups {
            let has_room = |node| self.traffic.has_room(node, node, 0.0);
            let Ok(nodes) = self.placement.select_nodes(&pending.specification, has_room) else {
                continue;
            };
            let is_busy = |node| forming_counts.get(node) >= Some(&MAX_FORMING_COUNT);
            if self.requests.len() >= MAX_REQUEST_COUNT / 2 || nodes.iter().any(is_busy) {
                return;
            }
            let get_primary_count = |&node: &NodeId| self.placement.get_load(node).primary_count;
            let preferred_primary =
                nodes.iter().copied().min_by_key(get_primary_count).expect("a group has a replica");
            for &node in &nodes {
                *forming_counts.entry(node).or_default() += 1;
                self.placement.update_load(node, |load| {
                    load.replica_count += 1;
                    load.primary_count += usize::from(node == preferred_primary);
                });
            }
            let generation = pending.generation;
            self.requests.push(Request::PlaceGroup {
                name: name.clone(),
                generation,
                group_id: derive_group_id(generation, nonce),
                members: (0..).map(ReplicaId).zip(nodes).collect(),
                preferred_primary,
            });
        }
    }

    /// Plans what a failed or leaving node requires of `group`. Returns whether it is active on running nodes that stay.
    fn plan_repair(&mut self, group: &GroupRecord) -> bool {
        let (catalog, group_id, members) =
            (self.catalog, group.route.group_id, &group.route.members);
        match &group.state {
            GroupState::Forming { boots, start_time, .. } => {
                let has_ended = |(&node, &boot_id)| {
                    let report = catalog.nodes[&node].report.as_ref();
                    !catalog.is_running(node)
                        || report.is_none_or(|report| report.boot_id != boot_id)
                };
                if boots.iter().any(has_ended) || catalog.time > *start_time + FORMATION_TIMEOUT {
                    self.requests.push(Request::AbandonFormation { group_id });
                }
            }
            GroupState::Moving(current_move) if !current_move.is_cancelled => {
                let targets = || current_move.targets.iter().map(|target| target.node);
                let is_failing = |node| {
                    let report = catalog.nodes[&node].report.as_ref();
                    self.is_leaving(node) || report.is_some_and(|report| !report.has_disk_space)
                };
                // A move may take any time, and must not delay a repair unless it is itself one that can advance.
                let has_priority =
                    current_move.sources.iter().any(|source| self.is_leaving(source.node))
                        && targets().all(|node| catalog.is_running(node));
                if targets().any(is_failing)
                    || !has_priority && members.iter().any(|member| self.is_leaving(member.node))
                {
                    let (move_id, failed_target) = (current_move.id, None);
                    self.requests.push(Request::CancelMove { group_id, move_id, failed_target });
                }
            }
            GroupState::Active if catalog.has_running_majority(group) => {
                let mut sources: Vec<_> =
                    members.iter().filter(|member| self.is_leaving(member.node)).collect();
                sources.sort_by_key(|member| catalog.is_running(member.node));
                if sources.is_empty()
                    && members.iter().any(|member| !catalog.is_running(member.node))
                {
                    return false;
                }
                let is_whole = members.len() >= group.replica_count;
                let replacements = sources.iter().filter(|_| is_whole).filter_map(|source| {
                    let load = self.traffic.get_replica_load(group, source.node);
                    let has_room = |node| {
                        self.traffic.has_room(node, node, load)
                            && catalog.find_recent_failure(group, node).is_none()
                    };
                    let target =
                        (self.placement.select_target(group, source, usize::MAX, has_room))
                            .or_else(|| {
                                self.placement.select_target(group, source, usize::MAX, |_| true)
                            })?;
                    Some(Layout { sources: vec![source.node], targets: vec![target] })
                });
                let mut layouts: Vec<_> = replacements.collect();
                if layouts.is_empty() {
                    layouts.extend(self.placement.select_layout(group, !sources.is_empty()));
                }
                if layouts.is_empty() {
                    return sources.is_empty() && is_whole;
                }
                layouts.into_iter().any(|layout| self.plan_layout(group, layout));
            }
            _ => {}
        }
        false
    }

    /// Returns whether it has planned the move. That waits for busy targets, because a move to the second best would be
    /// followed by another.
    fn plan_layout(&mut self, group: &GroupRecord, Layout { sources, targets }: Layout) -> bool {
        let is_busy = |node| self.placement.get_load(node).incoming_count >= MAX_INCOMING_COUNT;
        if targets.iter().any(|&(_, node)| is_busy(node)) {
            return false;
        }
        sources
            .iter()
            .for_each(|&node| self.placement.update_load(node, |load| load.replica_count -= 1));
        for &(_, node) in &targets {
            self.placement.update_load(node, |load| {
                load.replica_count += 1;
                load.incoming_count += 1;
            });
        }
        if let Some(&(_, node)) = targets.last()
            && sources.contains(&group.preferred_primary)
        {
            self.placement.update_load(group.preferred_primary, |load| load.primary_count -= 1);
            self.placement.update_load(node, |load| load.primary_count += 1);
        }
        for (&source, &(_, target)) in sources.iter().zip(&targets) {
            self.traffic.move_load(source, target, self.traffic.get_replica_load(group, source));
        }
        let (group_id, generation) = (group.route.group_id, group.route.generation);
        self.requests.push(Request::StartMove { group_id, generation, sources, targets });
        true
    }
}
