//! What clients and nodes read from the catalog.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use vsrlog_format::route::{NodeId, check_group_name};
use vsrlog_format::types::ClusterId;

use crate::catalog::{Catalog, Request};
use crate::error::{CatalogError, NodeShortage};
use crate::placement::Placement;
use crate::planner::plan_changes;
use crate::records::{CATALOG_NAME, GroupRecord, GroupState, NodeRecord, NodeState};

/// The number of groups in one answer.
const MAX_PAGE_SIZE: usize = 256;

/// A question about the catalog. Each has the variant of [`Answer`] that its description names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are described with their variants")]
pub enum Query {
    /// [`Answer::Lookup`] of a name.
    FindName(String),
    /// [`Answer::Groups`] with the record of this id, if there is one.
    FindGroup(ClusterId),
    /// [`Answer::Groups`] with the next ones by name after `after_name` whose names start with `prefix`.
    ListGroups { prefix: String, after_name: String },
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
}

/// What the catalog has under a name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupLookup {
    /// The group waits for its placement, which the shortage, if any, prevents.
    Pending(Option<Box<NodeShortage>>),
    /// The group has nodes.
    Placed(Box<GroupRecord>),
}

/// The records of the catalog's own group and of those that involve one node, in the order of their generations.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignments {
    /// The records that have changed after the generation in the query.
    pub groups: Vec<GroupRecord>,
    /// The generation for the next query.
    pub generation: u64,
    /// Whether `groups` has all of those records.
    pub is_complete: bool,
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
}

impl Catalog {
    /// Answers `query`.
    pub fn execute_query(&self, query: Query) -> Answer {
        match query {
            Query::FindName(name) => Answer::Lookup(self.look_up_name(name)),
            Query::FindGroup(id) => Answer::Groups(Vec::from_iter(self.groups.get(&id).cloned())),
            Query::ListGroups { prefix, after_name } => {
                let start = match after_name < prefix {
                    true => Bound::Included(prefix.clone()),
                    false => Bound::Excluded(after_name),
                };
                let entries = (self.group_ids.range((start, Bound::Unbounded)))
                    .take_while(|(name, _)| name.starts_with(&prefix));
                let groups = entries.map(|(_, group_id)| self.groups[group_id].clone());
                Answer::Groups(groups.take(MAX_PAGE_SIZE).collect())
            }
            Query::ListNodes => Answer::Nodes(self.list_nodes()),
            Query::ListAssignments { node, generation } => {
                Answer::Assignments(self.list_assignments(node, generation))
            }
            Query::PlanChanges { replacement_timeout, nonce } => {
                Answer::Plan(plan_changes(self, replacement_timeout, nonce))
            }
        }
    }

    fn look_up_name(&self, name: String) -> Result<GroupLookup, CatalogError> {
        check_group_name(&name)?;
        if let Some(group) = self.find_named_group(&name) {
            return Ok(GroupLookup::Placed(Box::new(group.clone())));
        }
        let pending = self.pending_groups.get(&name).ok_or(CatalogError::UnknownGroup(name))?;
        // Before its initialization, the catalog does not know all nodes.
        let placement = self.find_named_group(CATALOG_NAME).map(|_| Placement::new(self));
        let result = placement.map(|placement| placement.select_nodes(&pending.specification));
        Ok(GroupLookup::Pending(result.and_then(Result::err)))
    }

    fn list_nodes(&self) -> Vec<NodeSummary> {
        let create_summary = |(&id, record): (&NodeId, &NodeRecord)| {
            let (record, is_running) = (record.clone(), self.is_running(id));
            (id, NodeSummary { id, record, is_running, replica_count: 0, unmovable_count: 0 })
        };
        let mut summaries: BTreeMap<_, _> = self.nodes.iter().map(create_summary).collect();
        let placement = Placement::new(self);
        for group in self.groups.values() {
            for member in group.iter_members() {
                let summary = summaries.get_mut(&member.node).expect("a member is a known node");
                summary.replica_count += 1;
                // A node with a tombstone may be a target as soon as it has confirmed it.
                let is_unmovable = summary.record.state == NodeState::Draining
                    && group.state == GroupState::Active
                    && !group.tombstones.keys().any(|&node| self.is_running(node))
                    && placement.select_target(group, member, usize::MAX).is_none();
                summary.unmovable_count += usize::from(is_unmovable);
            }
        }
        summaries.into_values().collect()
    }

    fn list_assignments(&self, node: NodeId, generation: u64) -> Assignments {
        let mut groups = Vec::new();
        if generation < self.generation {
            groups.extend(self.groups.values().filter(|group| {
                group.route.generation > generation
                    && (group.involves_node(node) || group.is_catalog())
            }));
        }
        groups.sort_by_key(|group| group.route.generation);
        let next_generation = groups.get(MAX_PAGE_SIZE).map(|group| group.route.generation);
        Assignments {
            groups: groups.into_iter().take(MAX_PAGE_SIZE).cloned().collect(),
            generation: next_generation.map_or(self.generation, |generation| generation - 1),
            is_complete: next_generation.is_none(),
        }
    }
}
