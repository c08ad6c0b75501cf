//! What clients and nodes read from the catalog.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use vsrlog_format::route::{NodeId, check_group_name};
use vsrlog_format::types::ClusterId;

use crate::catalog::{Catalog, Request};
use crate::error::{CatalogError, NodeShortage};
use crate::placement::Placement;
use crate::planner::plan_changes;
use crate::records::{
    CATALOG_NAME, GroupRecord, GroupSpecification, GroupState, NodeRecord, NodeState,
};

/// The number of groups in one answer.
const MAX_PAGE_SIZE: usize = 256;

/// A question about the catalog. Each has the variant of [`Answer`] that its description names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are described with their variants")]
pub enum Query {
    /// [`Self::FindName`] for a certificate with `permitted_prefixes`. The node checks those.
    FindPermittedName { name: String, permitted_prefixes: Vec<String> },
    /// Likewise, [`Self::ListGroups`] without the groups outside them.
    ListPermittedGroups { prefix: String, after_name: String, permitted_prefixes: Vec<String> },
    /// [`Answer::Lookup`] of a name.
    FindName(String),
    /// [`Answer::Acceptance`] if `name` is free, `node` can take a replica, and other nodes can take the rest.
    CheckImport { name: String, specification: GroupSpecification, node: NodeId },
    /// [`Answer::Groups`] with the record of this id, if there is one.
    FindGroup(ClusterId),
    /// [`Answer::Groups`] with the next ones by name after `after_name` whose names start with `prefix`.
    ListGroups { prefix: String, after_name: String },
    /// [`Answer::Groups`] with the deleted ones of this name whose records no node has reported as saved.
    ListUnsavedDeletions(String),
    /// [`Answer::Nodes`].
    ListNodes,
    /// [`Answer::Assignments`] of `node` that have changed after `generation`.
    ListAssignments { node: NodeId, generation: u64 },
    /// [`Answer::Plan`], in which nodes that are silent for `replacement_timeout` lose their replicas. `nonce` is random.
    PlanChanges { replacement_timeout: Duration, nonce: u128 },
}

/// The result of a [`Query`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants are described with their queries")]
pub enum Answer {
    Lookup(Result<GroupLookup, CatalogError>),
    Groups(Vec<GroupRecord>),
    Nodes(Vec<NodeSummary>),
    Assignments(Assignments),
    Plan(Vec<Request>),
    Acceptance,
    /// The answer to any query that the catalog refuses.
    Refusal(CatalogError),
}

/// What the catalog has under a name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupLookup {
    /// The group waits for its placement, which the shortage, if any, prevents.
    Pending(Option<Box<NodeShortage>>),
    /// The group has nodes.
    Placed(Box<GroupRecord>),
}

/// The records of the catalog's own group, of deleted groups, and of those that involve one node, in the order of their
/// generations.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignments {
    /// The records that have changed after the generation in the query.
    pub groups: Vec<GroupRecord>,
    /// The ids of all records of deleted groups, if any record has changed.
    pub deleted_ids: Option<BTreeSet<ClusterId>>,
    /// The generation for the next query.
    pub generation: u64,
    /// Whether `groups` has all of those records.
    pub is_complete: bool,
    /// Whether the catalog is being rebuilt, and awaits this node's [`Request::RestoreRecords`].
    pub awaits_records: bool,
}

/// A node, and what the catalog has placed on it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct NodeSummary {
    /// The node.
    pub id: NodeId,
    /// Its record.
    pub record: NodeRecord,
    /// Whether it has sent a recent heartbeat.
    pub is_running: bool,
    /// The number of groups of which it is a member.
    pub replica_count: usize,
    /// If it is draining, the number of its replicas that no other node can take.
    pub unmovable_count: usize,
    /// Whether it has a replica of the catalog, or is getting one.
    pub has_catalog: bool,
    /// Whether the catalog is being rebuilt, and awaits its records.
    pub is_awaited: bool,
}

impl Query {
    /// Returns the form of this query for a certificate that is limited to `permitted_prefixes`, if it has one.
    pub fn limit_to_prefixes(self, permitted_prefixes: Vec<String>) -> Self {
        match self {
            _ if permitted_prefixes.is_empty() => self,
            Self::FindName(name) => Self::FindPermittedName { name, permitted_prefixes },
            Self::ListGroups { prefix, after_name } => {
                Self::ListPermittedGroups { prefix, after_name, permitted_prefixes }
            }
            query => query,
        }
    }

    /// Returns the prefixes outside which the answer reveals no group. It is empty if there is no such limit.
    pub fn get_permitted_prefixes(&self) -> &[String] {
        match self {
            Self::FindPermittedName { permitted_prefixes, .. }
            | Self::ListPermittedGroups { permitted_prefixes, .. } => permitted_prefixes,
            _ => &[],
        }
    }
}

fn has_any_prefix(name: &str, prefixes: &[String]) -> bool {
    prefixes.iter().any(|prefix| name.starts_with(prefix))
}

impl Catalog {
    /// Answers `query`.
    pub fn execute_query(&self, query: Query) -> Answer {
        match query {
            Query::ListNodes => Answer::Nodes(self.list_nodes()),
            Query::ListAssignments { node, generation } => {
                Answer::Assignments(self.list_assignments(node, generation))
            }
            _ if !self.awaited_nodes.is_empty() => Answer::Refusal(self.create_rebuild_error()),
            // It may be about to be rebuilt.
            _ if self.groups.is_empty() => Answer::Refusal(CatalogError::Uninitialized),
            Query::CheckImport { name, specification, node } => {
                let result = self.check_import(name, &specification, node);
                result.map_or_else(Answer::Refusal, |()| Answer::Acceptance)
            }
            Query::FindName(name) => Answer::Lookup(self.look_up_name(name)),
            Query::FindGroup(id) => Answer::Groups(Vec::from_iter(self.groups.get(&id).cloned())),
            Query::ListGroups { prefix, after_name } => {
                Answer::Groups(self.list_groups(&prefix, after_name, |_| true))
            }
            Query::ListUnsavedDeletions(name) => Answer::Groups(self.list_unsaved_deletions(&name)),
            Query::FindPermittedName { name, permitted_prefixes } => {
                match has_any_prefix(&name, &permitted_prefixes) {
                    true => Answer::Lookup(self.look_up_name(name)),
                    false => Answer::Refusal(CatalogError::OutsidePrefixes),
                }
            }
            Query::ListPermittedGroups { prefix, after_name, permitted_prefixes } => {
                let is_permitted = |name: &str| has_any_prefix(name, &permitted_prefixes);
                Answer::Groups(self.list_groups(&prefix, after_name, is_permitted))
            }
            Query::PlanChanges { replacement_timeout, nonce } => {
                Answer::Plan(plan_changes(self, replacement_timeout, nonce))
            }
        }
    }

    fn list_groups(
        &self,
        prefix: &str,
        after_name: String,
        predicate: impl Fn(&str) -> bool,
    ) -> Vec<GroupRecord> {
        let start = match after_name.as_str() < prefix {
            true => Bound::Included(prefix.to_owned()),
            false => Bound::Excluded(after_name),
        };
        let entries = (self.group_ids.range((start, Bound::Unbounded)))
            .take_while(|(name, _)| name.starts_with(prefix))
            .filter(|(name, _)| predicate(name));
        entries.map(|(_, group_id)| self.groups[group_id].clone()).take(MAX_PAGE_SIZE).collect()
    }

    fn list_unsaved_deletions(&self, name: &str) -> Vec<GroupRecord> {
        let reports = self.nodes.values().filter_map(|node| node.report.as_ref());
        let saved_generation = reports.map(|report| report.saved_generation).max().unwrap_or(0);
        let groups = self.groups.values().filter(|group| {
            group.is_deleted()
                && group.route.name == name
                && group.route.generation > saved_generation
        });
        groups.cloned().collect()
    }

    fn look_up_name(&self, name: String) -> Result<GroupLookup, CatalogError> {
        check_group_name(&name)?;
        if let Some(group) = self.find_named_group(&name) {
            return Ok(GroupLookup::Placed(Box::new(group.clone())));
        }
        let pending = self.pending_groups.get(&name).ok_or(CatalogError::UnknownGroup(name))?;
        Ok(GroupLookup::Pending(
            Placement::new(self).select_nodes(&pending.specification, |_| true).err(),
        ))
    }

    fn check_import(
        &self,
        name: String,
        specification: &GroupSpecification,
        node: NodeId,
    ) -> Result<(), CatalogError> {
        if let Some(existing) = self.find_specification(&name, specification)? {
            return Err(CatalogError::ConflictingGroup { name, existing });
        }
        let placement = Placement::new(self);
        let nodes = placement.describe_shortage(specification);
        if let Err(shortage) = placement.select_nodes(specification, |_| true) {
            Err(CatalogError::NoRoom { name, shortage })
        } else if !nodes.usable_nodes.contains(&node) {
            Err(CatalogError::UnusableNode { node, nodes })
        } else {
            Ok(())
        }
    }

    fn list_nodes(&self) -> Vec<NodeSummary> {
        let own_group = self.find_named_group(CATALOG_NAME);
        let create_summary = |(&id, record): (&NodeId, &NodeRecord)| {
            let summary = NodeSummary {
                id,
                record: record.clone(),
                is_running: self.is_running(id),
                replica_count: 0,
                unmovable_count: 0,
                has_catalog: own_group.is_some_and(|group| group.has_member(id)),
                is_awaited: self.awaited_nodes.contains(&id),
            };
            (id, summary)
        };
        let mut summaries: BTreeMap<_, _> = self.nodes.iter().map(create_summary).collect();
        // The records may have unknown nodes until the rebuild ends.
        if !self.awaited_nodes.is_empty() {
            return summaries.into_values().collect();
        }
        let placement = Placement::new(self);
        for group in self.groups.values() {
            for member in group.iter_members() {
                let summary = summaries.get_mut(&member.node).expect("a member is a known node");
                summary.replica_count += 1;
                // A node with a tombstone may be a target as soon as it has confirmed it.
                let is_unmovable = summary.record.state == NodeState::Draining
                    && group.state == GroupState::Active
                    && !group.tombstones.keys().any(|&node| self.is_running(node))
                    && placement.select_target(group, member, usize::MAX, |_| true).is_none()
                    && placement.select_layout(group, true).is_none();
                summary.unmovable_count += usize::from(is_unmovable);
            }
        }
        summaries.into_values().collect()
    }

    fn list_assignments(&self, node: NodeId, generation: u64) -> Assignments {
        if !self.awaited_nodes.is_empty() {
            let awaits_records = self.awaited_nodes.contains(&node);
            return Assignments { awaits_records, ..Assignments::default() };
        }
        let (mut groups, mut deleted_ids) = (Vec::new(), None);
        // A catalog without records may be about to be rebuilt.
        if generation < self.generation && !self.groups.is_empty() {
            let deleted_groups = self.groups.values().filter(|group| group.is_deleted());
            deleted_ids = Some(deleted_groups.map(|group| group.route.group_id).collect());
            groups.extend(self.groups.values().filter(|group| {
                group.route.generation > generation
                    && (group.involves_node(node) || group.is_catalog() || group.is_deleted())
            }));
        }
        groups.sort_by_key(|group| group.route.generation);
        let next_generation = groups.get(MAX_PAGE_SIZE).map(|group| group.route.generation);
        Assignments {
            groups: groups.into_iter().take(MAX_PAGE_SIZE).cloned().collect(),
            deleted_ids,
            generation: next_generation.map_or(self.generation, |generation| generation - 1),
            is_complete: next_generation.is_none(),
            awaits_records: false,
        }
    }
}
