//! Decides what one boot of a node does about each of its groups.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use vsrlog_format::quorum::{MemberRole, Membership};
use vsrlog_format::route::{GroupRoute, NodeId, RouteMember};
use vsrlog_format::types::{BootId, ClusterId, Epoch, ReplicaId};

use crate::catalog::Request;
use crate::membership_step::plan_membership_step;
use crate::queries::{Assignments, Query};
use crate::records::{FINAL_EPOCH, GroupRecord, GroupState};

/// A preferred primary that is shutting down, or that has just lost its role for lagging, does not get it back at once.
const HANDOVER_DELAY: Duration = Duration::from_secs(2);
/// A move is cancelled if its primary has no link to a target for this long.
const TARGET_TIMEOUT: Duration = Duration::from_secs(10);
/// The number of records in one [`Request::RestoreRecords`].
const MAX_RESTORED_COUNT: usize = 256;

/// What the directory of a group says about its replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoredReplica {
    /// Its id.
    pub id: ReplicaId,
    /// The epoch of its membership.
    pub epoch: Epoch,
}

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
    /// Create the initial directory, atomically, and start the replica. Its disk can then be trusted.
    Format,
    /// Start the replica. Without a directory, it copies the state from its peers.
    Start,
    /// Stop the replica, read its directory, and delete that durably unless its epoch is above this one. Without an epoch,
    /// the formation was abandoned, and the directory must have no request of a client.
    Delete(Option<Epoch>),
    /// Like [`Self::Report`], for a move whose target the primary does not reach.
    CancelMove(Request),
    /// Submit this request, and pass it to [`Reconciler::handle_reply`] once the catalog has answered.
    Report(Request),
    /// Take the step that [`plan_membership_step`] returns for a confirmed membership.
    ChangeMembers,
    /// Make this replica the primary.
    HandOver(ReplicaId),
}

impl Action {
    /// Returns the time for which [`Reconciler::select_action`] must keep returning this action before it runs.
    pub fn get_delay(&self) -> Duration {
        match self {
            Self::HandOver(_) => HANDOVER_DELAY,
            Self::CancelMove(_) => TARGET_TIMEOUT,
            _ => Duration::ZERO,
        }
    }
}

/// Returns the route with which the replica of `group` on `node` starts, if its directory has `stored_membership`.
///
/// One of at most two voters waits for every other member of that route, because those may know a later epoch. The route
/// therefore has only voters of the latest known epoch. The target of a move may be empty, and its source may be gone.
pub fn select_start_route(
    group: &GroupRecord,
    node: NodeId,
    stored_membership: Option<&Membership>,
) -> GroupRoute {
    let mut route = group.to_complete_route();
    let Some(membership) = stored_membership else { return route };
    let own_member = route.find_member(node).cloned();
    route.members = match Some(membership.get_epoch()) > group.epoch.max(Some(Epoch(0))) {
        true => (membership.get_members().iter())
            .filter(|member| member.role != MemberRole::Standby)
            .filter_map(RouteMember::from_member)
            .collect(),
        false => group.route.members.clone(),
    };
    route.members.retain(|member| member.node != node);
    route.members.extend(own_member);
    route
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
    /// The forming groups whose replica on this node has been ready. A rebuild abandons a group without such a node.
    started_ids: BTreeSet<ClusterId>,
    /// The groups whose records have changed since [`Self::mark_saved`].
    unsaved_ids: BTreeSet<ClusterId>,
    /// The value of `generation` when `unsaved_ids` was last empty.
    saved_generation: u64,
    is_synchronized: bool,
}

impl Reconciler {
    /// Starts from the records that an earlier boot of `node` has saved. `boot_id` is random.
    pub fn new(node: NodeId, boot_id: BootId, saved_groups: Vec<GroupRecord>) -> Self {
        let groups: BTreeMap<_, _> =
            saved_groups.into_iter().map(|group| (group.route.group_id, group)).collect();
        let is_started = |group: &&GroupRecord| matches!(&group.state, GroupState::Forming { ready_nodes, .. } if ready_nodes.contains(&node));
        Self {
            node,
            boot_id,
            started_ids: groups
                .values()
                .filter(is_started)
                .map(|group| group.route.group_id)
                .collect(),
            unsaved_ids: BTreeSet::new(),
            saved_generation: 0,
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

    /// Returns all records if any has changed. Save them, and then call [`Self::mark_saved`] before any other method.
    pub fn list_records_to_save(&self) -> Option<Vec<GroupRecord>> {
        (!self.unsaved_ids.is_empty()).then(|| self.list_records())
    }

    /// Records that the result of [`Self::list_records_to_save`] is durable.
    pub fn mark_saved(&mut self) {
        self.unsaved_ids.clear();
        self.saved_generation = self.generation;
    }

    /// Returns the value for [`NodeReport::saved_generation`](crate::NodeReport::saved_generation).
    pub fn get_saved_generation(&self) -> u64 {
        self.saved_generation
    }

    /// Returns the records, with this node among the ready ones of each group in `started_ids`.
    fn list_records(&self) -> Vec<GroupRecord> {
        let mut groups = Vec::from_iter(self.groups.values().cloned());
        for group in &mut groups {
            if let GroupState::Forming { ready_nodes, .. } = &mut group.state
                && self.started_ids.contains(&group.route.group_id)
            {
                ready_nodes.insert(self.node);
            }
        }
        groups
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

    /// Returns the requests to submit, in order, if [`Assignments::awaits_records`] is set.
    pub fn create_restore_requests(
        &self,
        has_directory: impl Fn(ClusterId) -> bool,
    ) -> Vec<Request> {
        let (node, mut groups) = (self.node, self.list_records());
        // After this node has confirmed its tombstone, the catalog may have deleted and forgotten the group.
        groups.retain(|group| {
            group.has_member(node) || group.is_deleted() || has_directory(group.route.group_id)
        });
        let chunks = groups.chunks(MAX_RESTORED_COUNT).chain([&[][..]]);
        let create_request = |groups: &[GroupRecord]| Request::RestoreRecords {
            node,
            groups: groups.to_vec(),
            is_last: groups.is_empty(),
        };
        chunks.map(create_request).collect()
    }

    /// Records the answer to a linearizable read. A group that the catalog does not mention keeps running.
    pub fn handle_assignments(&mut self, assignments: Assignments) {
        // The catalog's generation decreases only if all of its disks were rolled back.
        let is_rolled_back = assignments.generation < self.generation;
        self.generation = if is_rolled_back { 0 } else { assignments.generation };
        for group in assignments.groups {
            let group_id = group.route.group_id;
            // After such a rollback, the saved record is the current one.
            let saved = self.groups.get(&group_id);
            if saved.is_some_and(|saved| saved.is_later_than(&group)) && !group.is_catalog() {
                self.unconfirmed_ids.insert(group_id);
                continue;
            }
            if !group.is_forming() {
                self.formatted_ids.remove(&group_id);
                self.started_ids.remove(&group_id);
            }
            self.unconfirmed_ids.remove(&group_id);
            self.unsaved_ids.insert(group_id);
            self.groups.insert(group_id, group);
        }
        if let Some(deleted_ids) = assignments.deleted_ids {
            let obsolete_groups = self.groups.extract_if(.., |group_id, group| {
                group.is_deleted()
                    && !deleted_ids.contains(group_id)
                    && !group.involves_node(self.node)
            });
            self.unsaved_ids.extend(obsolete_groups.map(|(group_id, _)| group_id));
        }
        if self.unsaved_ids.is_empty() {
            self.mark_saved();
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
            if !group.is_catalog() && !group.is_deleted() {
                self.groups.remove(&group_id);
            }
        }
    }

    /// Returns the next action for the group `group_id`, for which none is in progress. The caller must attempt it.
    /// `stored_replica` is absent unless the node has read the directory.
    pub fn select_action(
        &mut self,
        group_id: ClusterId,
        local: &LocalState,
        stored_replica: Option<StoredReplica>,
    ) -> Option<Action> {
        let (node, group) = (self.node, self.groups.get(&group_id)?);
        let is_ready =
            matches!(local, LocalState::Primary { .. } | LocalState::Backup { is_ready: true });
        // The group's own membership is authoritative.
        let is_ahead =
            stored_replica.zip(group.epoch).is_some_and(|(stored, epoch)| stored.epoch > epoch);
        let delete_removed_replica = Some(Action::Delete(Some(FINAL_EPOCH)));
        if let Some(&generation) = group.tombstones.get(&node) {
            return match local {
                _ if self.unconfirmed_ids.contains(&group_id) => None,
                // The saved record may still have this node as a member.
                LocalState::Absent if self.unsaved_ids.contains(&group_id) => None,
                LocalState::Absent => {
                    Some(Action::Report(Request::ConfirmDeletion { group_id, node, generation }))
                }
                LocalState::Removed => delete_removed_replica,
                _ => (!is_ahead).then_some(Action::Delete(group.epoch)),
            };
        }
        let Some(member) = group.iter_members().find(|member| member.node == node) else {
            return delete_removed_replica.filter(|_| *local == LocalState::Removed);
        };
        // An old copy of the disk can have a replica whose tombstone has long been confirmed.
        if !self.unconfirmed_ids.contains(&group_id) {
            if stored_replica.is_some_and(|stored| stored.id != member.replica) && !is_ahead {
                return Some(Action::Delete(group.epoch));
            }
        } else if self.is_synchronized && *local == LocalState::Removed {
            return delete_removed_replica;
        } else if self.is_synchronized && *local == LocalState::Absent {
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
                if is_ready && self.started_ids.insert(group_id) {
                    self.unsaved_ids.insert(group_id);
                }
                let is_due = is_ready
                    && !ready_nodes.contains(&node)
                    && !self.unsaved_ids.contains(&group_id);
                is_due.then_some(Action::Report(Request::ConfirmFormation { group_id, node }))
            }
            (_, LocalState::Backup { .. }) => None,
            (_, LocalState::Primary { membership, linked_replicas }) => {
                let is_unlinked = |target: &&RouteMember| {
                    let member = membership.find_member(target.replica);
                    member.is_some_and(|member| member.role == MemberRole::Standby)
                        && !linked_replicas.contains(&target.replica)
                };
                if let Some(current_move) = group.find_move().filter(|other| !other.is_cancelled)
                    && let Some(target) = current_move.targets.iter().find(is_unlinked)
                {
                    let (move_id, failed_target) = (current_move.id, Some(target.node));
                    let request = Request::CancelMove { group_id, move_id, failed_target };
                    return Some(Action::CancelMove(request));
                } else if plan_membership_step(group, membership, group).is_some() {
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
