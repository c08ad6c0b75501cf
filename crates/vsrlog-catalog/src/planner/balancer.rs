//! Evens out the load of the nodes, and then, as far as that leaves the load even, their numbers of replicas and primaries.

use std::collections::BTreeMap;

use vsrlog_format::route::{NodeId, RouteMember};
use vsrlog_format::types::{ClusterId, ReplicaId};

use super::Planner;
use crate::catalog::Request;
use crate::placement::Layout;
use crate::records::GroupRecord;

/// The healthy groups for which nothing is planned yet.
type Candidates<'a> = BTreeMap<ClusterId, &'a GroupRecord>;

/// Iterates over the replicas that may move. The catalog stays where it is, because clients must search for it.
fn iter_movable_replicas<'a>(
    groups: &Candidates<'a>,
) -> impl Iterator<Item = (&'a GroupRecord, &'a RouteMember)> {
    let groups = groups.values().copied().filter(|group| !group.is_catalog());
    groups.flat_map(|group| group.route.members.iter().map(move |member| (group, member)))
}

fn select_best<T>(changes: impl Iterator<Item = (f64, T)>) -> Option<T> {
    changes.max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, change)| change)
}

impl Planner<'_> {
    /// Plans at most one change for each of `groups`, which are active on running nodes that stay.
    pub(super) fn balance_groups(&mut self, groups: Vec<&GroupRecord>) {
        let mut groups = groups.into_iter().map(|group| (group.route.group_id, group)).collect();
        self.balance_load(&mut groups);
        self.balance_replica_counts(&mut groups);
        groups.into_values().for_each(|group| self.balance_primary_count(group));
    }

    /// Takes one primary or replica from each overloaded node, starting with the busiest. A handover copies no data, and
    /// so comes first.
    fn balance_load(&mut self, groups: &mut Candidates) {
        let mut node_replicas = BTreeMap::<_, Vec<_>>::new();
        for (group, member) in iter_movable_replicas(groups) {
            if self.traffic.get_primary_load(group) > 0.0 {
                node_replicas.entry(member.node).or_default().push((group, member));
            }
        }
        for node in self.traffic.list_nodes().into_iter().rev() {
            let mut replicas = node_replicas.remove(&node).unwrap_or_default();
            replicas.retain(|(group, _)| groups.contains_key(&group.route.group_id));
            let get_load = |group| self.traffic.get_primary_load(group);
            replicas.sort_by(|a, b| get_load(a.0).total_cmp(&get_load(b.0)));
            if let Some((group, target)) = self.select_handover(&replicas) {
                self.plan_handover(group, target);
                groups.remove(&group.route.group_id);
            } else if let Some((group, target)) = self.select_move(node, &replicas)
                && self.plan_layout(group, Layout { sources: vec![node], targets: vec![target] })
            {
                groups.remove(&group.route.group_id);
            }
        }
    }

    fn select_handover<'a>(
        &self,
        replicas: &[(&'a GroupRecord, &RouteMember)],
    ) -> Option<(&'a GroupRecord, NodeId)> {
        let primaries =
            replicas.iter().filter(|(group, member)| group.preferred_primary == member.node);
        select_best(primaries.flat_map(|&(group, source)| {
            let load = self.traffic.get_primary_load(group);
            group.route.members.iter().filter_map(move |target| {
                Some((
                    self.traffic.compute_gain(source.node, target.node, load)?,
                    (group, target.node),
                ))
            })
        }))
    }

    /// `replicas` are in ascending order of their loads.
    fn select_move<'a>(
        &self,
        node: NodeId,
        replicas: &[(&'a GroupRecord, &RouteMember)],
    ) -> Option<(&'a GroupRecord, (ReplicaId, NodeId))> {
        if replicas.is_empty() || !self.traffic.is_overloaded(node) {
            return None;
        }
        let targets = self.traffic.list_nodes();
        let plan_move = |&(group, source): &(&'a GroupRecord, &RouteMember)| {
            let load = self.traffic.get_replica_load(group, node);
            let mut targets = targets
                .iter()
                .filter(|&&target| self.catalog.find_recent_failure(group, target).is_none());
            targets.find_map(|&target| {
                let gain = self.traffic.compute_gain(node, target, load)?;
                let target = self
                    .placement
                    .select_target(group, source, usize::MAX, |node| node == target)?;
                Some((gain, (group, target)))
            })
        };
        // The busiest replica is the slowest to catch up elsewhere, so the others leave first.
        let (busiest_replica, other_replicas) = replicas.split_last()?;
        select_best(other_replicas.iter().filter_map(plan_move))
            .or_else(|| Some(plan_move(busiest_replica)?.1))
    }

    /// Moves at most one replica from each node, starting with the one that has the most.
    fn balance_replica_counts(&mut self, groups: &mut Candidates) {
        let mut node_replicas = BTreeMap::<_, Vec<_>>::new();
        for (group, member) in iter_movable_replicas(groups) {
            let replica_count = self.placement.get_load(member.node).replica_count;
            node_replicas.entry((replica_count, member.node)).or_default().push((group, member));
        }
        for ((replica_count, node), replicas) in node_replicas.into_iter().rev() {
            for (group, source) in replicas {
                let load = self.traffic.get_replica_load(group, node);
                let is_harmless = |target| {
                    self.traffic.is_harmless(node, target, load)
                        && self.catalog.find_recent_failure(group, target).is_none()
                };
                if groups.contains_key(&group.route.group_id)
                    && let Some(target) =
                        self.placement.select_target(group, source, replica_count - 1, is_harmless)
                    && self
                        .plan_layout(group, Layout { sources: vec![node], targets: vec![target] })
                {
                    groups.remove(&group.route.group_id);
                    break;
                }
            }
        }
    }

    fn balance_primary_count(&mut self, group: &GroupRecord) {
        let (source, load) = (group.preferred_primary, self.traffic.get_primary_load(group));
        let get_primary_count = |&node: &NodeId| self.placement.get_load(node).primary_count;
        let nodes = group.route.members.iter().map(|member| member.node);
        let nodes = nodes.filter(|&node| self.traffic.is_harmless(source, node, load));
        if let Some(node) = nodes.min_by_key(get_primary_count)
            && get_primary_count(&node) + 1 < get_primary_count(&source)
        {
            self.plan_handover(group, node);
        }
    }

    fn plan_handover(&mut self, group: &GroupRecord, node: NodeId) {
        self.placement.update_load(group.preferred_primary, |load| load.primary_count -= 1);
        self.placement.update_load(node, |load| load.primary_count += 1);
        self.traffic.move_load(group.preferred_primary, node, self.traffic.get_primary_load(group));
        let (group_id, generation) = (group.route.group_id, group.route.generation);
        self.requests.push(Request::PreferPrimary { group_id, generation, node });
    }
}
