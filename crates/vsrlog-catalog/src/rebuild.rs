//! Fills a new catalog from the records that the nodes have saved.
//!
//! It changes and reveals no group until every node has sent its records or is draining, because a name that it lacks
//! may belong to a group. Each node saves a record before it acts on it, so the latest one covers every replica.
//! The previous catalog may serve until the last nodes restart, and its deletions and creations wait for saved records.

use vsrlog_format::route::{MAX_GROUP_NAME_SIZE, NodeId, RouteMember};
use vsrlog_format::types::Epoch;

use crate::catalog::{Catalog, require_condition};
use crate::error::CatalogError;
use crate::records::{GroupRecord, GroupState, NodeLocation};

impl Catalog {
    pub(crate) fn create_rebuild_error(&self) -> CatalogError {
        CatalogError::Rebuilding(self.awaited_nodes.iter().map(|node| node.0).collect())
    }

    pub(crate) fn restore_records(
        &mut self,
        node: NodeId,
        groups: Vec<GroupRecord>,
        is_last: bool,
    ) -> Result<(), CatalogError> {
        require_condition(self.awaited_nodes.contains(&node))?;
        for mut group in groups.into_iter().filter(|group| !group.is_catalog()) {
            // No node may later hold a generation that this catalog has not reached.
            self.generation = self.generation.max(group.route.generation);
            if let Some(known) = self.groups.get_mut(&group.route.group_id) {
                merge_ready_nodes(&mut known.state, &mut group.state);
            }
            let known = self.groups.get(&group.route.group_id);
            if known.is_none_or(|known| group.is_later_than(known)) {
                self.groups.insert(group.route.group_id, group);
            }
        }
        if is_last {
            self.stop_awaiting_node(node);
        }
        Ok(())
    }

    /// Finishes the rebuild if `node` is the last awaited one.
    pub(crate) fn stop_awaiting_node(&mut self, node: NodeId) {
        if !self.awaited_nodes.remove(&node) || !self.awaited_nodes.is_empty() {
            return;
        }
        // The configuration with which the catalog was rebuilt may lack a node.
        let members = self.groups.values().flat_map(GroupRecord::iter_members).cloned();
        for RouteMember { node, address, zone, .. } in members.collect::<Vec<_>>() {
            if !self.nodes.contains_key(&node) {
                self.insert_node(node, &NodeLocation { address, zone });
                self.awaited_nodes.insert(node);
            }
        }
        if !self.awaited_nodes.is_empty() {
            return;
        }
        let mut groups: Vec<_> = std::mem::take(&mut self.groups).into_values().collect();
        groups.sort_by_key(|group| group.route.generation);
        self.group_ids.clear();
        for mut group in groups.into_iter().rev() {
            group.tombstones.retain(|node, _| self.nodes.contains_key(node));
            // Its times are those of the lost catalog.
            group.failed_targets.clear();
            match &group.state {
                // No catalog has opened it, and a member may lack its initial directory.
                GroupState::Forming { ready_nodes, .. } if ready_nodes.is_empty() => {
                    group.mark_deleted(None, self.generation + 1);
                }
                // Its first view has started, and the lost catalog may have opened it.
                GroupState::Forming { .. } => {
                    (group.state, group.epoch) = (GroupState::Active, Some(Epoch(0)));
                }
                _ => {}
            }
            // It is probably from an old copy of a node's disk, but that is not certain.
            if group.is_running() && self.group_ids.contains_key(&group.route.name) {
                let suffix = format!(".{}", group.route.group_id);
                let characters = group.route.name.chars().take(MAX_GROUP_NAME_SIZE - suffix.len());
                group.route.name = characters.chain(suffix.chars()).collect();
            }
            if group.is_running() || !group.tombstones.is_empty() {
                self.insert_group(group);
            }
        }
    }
}

/// If both states are forming, gives each the union of their ready nodes.
fn merge_ready_nodes(first: &mut GroupState, second: &mut GroupState) {
    use GroupState::Forming;
    if let (Forming { ready_nodes: first, .. }, Forming { ready_nodes: second, .. }) =
        (first, second)
    {
        first.append(second);
        second.clone_from(first);
    }
}
