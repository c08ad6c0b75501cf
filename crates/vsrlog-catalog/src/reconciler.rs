//! Decides what one boot of a node does about each of its groups.

use std::collections::{BTreeMap, BTreeSet};

use vsrlog_format::quorum::Membership;
use vsrlog_format::route::NodeId;
use vsrlog_format::types::{BootId, ClusterId, ReplicaId};

use crate::catalog::Request;
use crate::membership_step::plan_membership_step;
use crate::queries::{Assignments, Query};
use crate::records::{GroupRecord, GroupState};

/// What a node has of a group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LocalState {
    /// No directory.
    Absent,
    /// A directory, and no running replica.
    Stopped,
    /// A directory whose replica has stopped because its group has removed it.
    Removed,
    /// A running replica that is not the primary.
    Backup {
        /// Whether it is a current member of a group that commits.
        is_ready: bool,
    },
    /// A primary that can commit.
    Primary {
        /// Its membership.
        membership: Membership,
        /// The replicas with which it exchanges heartbeats.
        linked_replicas: Vec<ReplicaId>,
    },
}

/// What a node does about one group. It runs one action for a group at a time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Create the initial directory, atomically.
    Format,
    /// Start the replica. Without a directory, it copies the state from its peers.
    Start,
    /// Stop the replica, and delete its directory durably.
    Delete,
    /// Submit this request, and pass it to [`Reconciler::handle_reply`] once the catalog has answered.
    Report(Request),
    /// Take the step that [`plan_membership_step`] returns for a confirmed membership.
    ChangeMembers,
    /// Make this replica the primary.
    HandOver(ReplicaId),
}

/// The records of a node's groups. The node saves them before it acts on them, so that it can start its replicas
/// without the catalog.
#[derive(Clone, Debug)]
pub struct Reconciler {
    node: NodeId,
    boot_id: BootId,
    groups: BTreeMap<ClusterId, GroupRecord>,
    /// The generation up to which this boot has read the catalog.
    generation: u64,
    /// The saved records that the catalog has not sent in this boot.
    unconfirmed_ids: BTreeSet<ClusterId>,
    /// The forming groups for which this boot has returned [`Action::Format`].
    formatted_ids: BTreeSet<ClusterId>,
    is_synchronized: bool,
}

impl Reconciler {
    /// Starts from the records that an earlier boot of `node` has saved. `boot_id` is random.
    pub fn new(node: NodeId, boot_id: BootId, saved_groups: Vec<GroupRecord>) -> Self {
        let groups: BTreeMap<_, _> =
            saved_groups.into_iter().map(|group| (group.route.group_id, group)).collect();
        Self {
            node,
            boot_id,
            unconfirmed_ids: groups.keys().copied().collect(),
            groups,
            generation: 0,
            formatted_ids: BTreeSet::new(),
            is_synchronized: false,
        }
    }

    /// Returns the records.
    pub fn get_groups(&self) -> &BTreeMap<ClusterId, GroupRecord> {
        &self.groups
    }

    /// Returns whether this boot has once read all of its records from the catalog.
    pub fn is_synchronized(&self) -> bool {
        self.is_synchronized
    }

    /// Returns whether only a saved record says that the group `group_id` is on this node. Either the node's disk or the
    /// catalog is an old copy.
    pub fn is_unlisted(&self, group_id: ClusterId) -> bool {
        self.is_synchronized && self.unconfirmed_ids.contains(&group_id)
    }

    /// Returns the query for [`Self::handle_assignments`]. Only one may be in flight.
    pub fn create_query(&self) -> Query {
        Query::ListAssignments { node: self.node, generation: self.generation }
    }

    /// Records the answer to a linearizable read. A group that the catalog does not mention keeps running.
    pub fn handle_assignments(&mut self, assignments: Assignments) {
        // The catalog's generation decreases only if all of its disks were rolled back.
        let is_rolled_back = assignments.generation < self.generation;
        self.generation = if is_rolled_back { 0 } else { assignments.generation };
        for group in assignments.groups {
            let group_id = group.route.group_id;
            // After such a rollback, the saved record is the current one.
            let saved_generation = self.groups.get(&group_id).map(|saved| saved.route.generation);
            if saved_generation > Some(group.route.generation) && !group.is_catalog() {
                continue;
            }
            if !group.is_forming() {
                self.formatted_ids.remove(&group_id);
            }
            self.unconfirmed_ids.remove(&group_id);
            self.groups.insert(group_id, group);
        }
        // A catalog without a record of itself is not initialized yet.
        let is_initialized = || {
            let mut groups = self.groups.iter();
            groups.any(|(id, group)| group.is_catalog() && !self.unconfirmed_ids.contains(id))
        };
        if assignments.is_complete && !self.is_synchronized && is_initialized() {
            self.is_synchronized = true;
            self.groups.retain(|group_id, group| {
                group.has_member(self.node) || !self.unconfirmed_ids.contains(group_id)
            });
        }
    }

    /// Records that the catalog has applied or refused the `request` of an [`Action::Report`].
    pub fn handle_reply(&mut self, request: &Request) {
        if let &Request::ConfirmDeletion { group_id, node, generation } = request
            && let Some(group) = self.groups.get_mut(&group_id)
            && group.tombstones.get(&node) == Some(&generation)
        {
            group.tombstones.remove(&node);
            if !group.is_catalog() {
                self.groups.remove(&group_id);
            }
        }
    }

    /// Returns the next action for the group `group_id`, for which none is in progress. The caller must attempt it.
    /// `stored_replica` is the id in its directory, if the node has read that.
    pub fn select_action(
        &mut self,
        group_id: ClusterId,
        local: &LocalState,
        stored_replica: Option<ReplicaId>,
    ) -> Option<Action> {
        let (node, group) = (self.node, self.groups.get(&group_id)?);
        let is_ready =
            matches!(local, LocalState::Primary { .. } | LocalState::Backup { is_ready: true });
        if let Some(&generation) = group.tombstones.get(&node) {
            return match local {
                _ if self.unconfirmed_ids.contains(&group_id) => None,
                LocalState::Absent => {
                    Some(Action::Report(Request::ConfirmDeletion { group_id, node, generation }))
                }
                // The group's own membership is authoritative.
                _ if is_ready && group.state != GroupState::Deleted => None,
                _ => Some(Action::Delete),
            };
        }
        let Some(member) = group.iter_members().find(|member| member.node == node) else {
            return (*local == LocalState::Removed).then_some(Action::Delete);
        };
        // An old copy of the disk can have a replica whose tombstone has long been confirmed.
        let is_obsolete = match self.unconfirmed_ids.contains(&group_id) {
            true => self.is_synchronized && *local == LocalState::Removed,
            false => stored_replica.is_some_and(|id| id != member.replica) && !is_ready,
        };
        if is_obsolete {
            return Some(Action::Delete);
        } else if self.is_unlisted(group_id) && *local == LocalState::Absent {
            self.groups.remove(&group_id);
            return None;
        }
        match (&group.state, local) {
            (GroupState::Forming { boots, .. }, LocalState::Absent) => {
                if boots.get(&node) != Some(&self.boot_id) {
                    None
                } else if self.formatted_ids.insert(group_id) {
                    Some(Action::Format)
                } else {
                    Some(Action::Report(Request::AbandonFormation { group_id }))
                }
            }
            // The saved record may be older than a deletion of the directory.
            (_, LocalState::Absent) if self.unconfirmed_ids.contains(&group_id) => None,
            (_, LocalState::Absent | LocalState::Stopped | LocalState::Removed) => {
                Some(Action::Start)
            }
            (GroupState::Forming { ready_nodes, .. }, _) => {
                let is_due = is_ready && !ready_nodes.contains(&node);
                is_due.then_some(Action::Report(Request::ConfirmFormation { group_id, node }))
            }
            (_, LocalState::Backup { .. }) => None,
            (_, LocalState::Primary { membership, linked_replicas }) => {
                if plan_membership_step(group, membership, group).is_some() {
                    return Some(Action::ChangeMembers);
                }
                let successor = group.route.find_member(group.preferred_primary)?.replica;
                let is_due = group.preferred_primary != node
                    && membership.is_voter(successor)
                    && linked_replicas.contains(&successor);
                is_due.then_some(Action::HandOver(successor))
            }
        }
    }
}
