//! The catalog's state machine. Its requests are replayed without a check, so a change of any result needs a new
//! [`TypedStateMachine::VERSION`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use vsrlog_executor::state_machine::ApplyContext;
use vsrlog_executor::typed::TypedStateMachine;
use vsrlog_format::quorum::MAX_VOTER_COUNT;
use vsrlog_format::route::{GroupRoute, NodeId, RouteMember, check_group_name};
use vsrlog_format::types::{ClientRole, ClusterId, Epoch, ReplicaId};

use crate::error::CatalogError;
use crate::queries::{Answer, Query};
use crate::records::{
    CATALOG_NAME, FINAL_EPOCH, GroupRecord, GroupSpecification, GroupState, Move, NodeLocation,
    NodeRecord, NodeReport, NodeState,
};

const MAX_PENDING_COUNT: usize = 10_000;

/// A change of the catalog. One that names a `generation` is refused if its record has changed since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are described with their variants")]
pub enum Request {
    /// Records the catalog's own `route` and the first `nodes`, once. If `is_rebuilt`, it then awaits their records.
    Initialize { route: GroupRoute, nodes: BTreeMap<NodeId, NodeLocation>, is_rebuilt: bool },
    /// Gives a rebuilt catalog some of the records that `node` has saved.
    RestoreRecords { node: NodeId, groups: Vec<GroupRecord>, is_last: bool },
    /// Adds `node` if it is new, and records its heartbeat.
    ReportNode { node: NodeId, location: NodeLocation, report: NodeReport },
    /// Starts or ends the drain of `node`.
    SetDraining { node: NodeId, is_draining: bool },
    /// Removes a draining `node` that is no member of any group.
    RemoveNode { node: NodeId },
    /// Makes `name` a pending group, unless it exists with the same `specification`.
    CreateGroup { name: String, specification: GroupSpecification },
    /// Adds the group `name`, whose sole voter 0 has its directory on `node`. It opens once it has all of its replicas.
    ImportGroup {
        name: String,
        specification: GroupSpecification,
        group_id: ClusterId,
        node: NodeId,
    },
    /// Undoes the creation of `name`, if the group is still pending.
    WithdrawGroup { name: String },
    /// Deletes the group `name` and its data.
    DeleteGroup { name: String },
    /// Starts a formation of the pending group `name` on `members`.
    PlaceGroup {
        name: String,
        generation: u64,
        group_id: ClusterId,
        members: Vec<(ReplicaId, NodeId)>,
        preferred_primary: NodeId,
    },
    /// Records that `node` has created its initial directory, and that its replica is ready.
    ConfirmFormation { group_id: ClusterId, node: NodeId },
    /// Deletes a forming group, and makes its name pending again.
    AbandonFormation { group_id: ClusterId },
    /// Starts to replace the members on `sources` with the new members `targets`.
    StartMove {
        group_id: ClusterId,
        generation: u64,
        sources: Vec<NodeId>,
        targets: Vec<(ReplicaId, NodeId)>,
    },
    /// Asks the group to undo the move, if it still can. The next move avoids `failed_target`.
    CancelMove { group_id: ClusterId, move_id: u64, failed_target: Option<NodeId> },
    /// Records that the group's `epoch` lacks the sources if `is_moved`, and otherwise the targets.
    FinishMove { group_id: ClusterId, move_id: u64, is_moved: bool, epoch: Epoch },
    /// Records that the group's `epoch` has only the voters `members`, and ends any move.
    RecordMembers { group_id: ClusterId, generation: u64, epoch: Epoch, members: Vec<RouteMember> },
    /// Chooses the member that should be the primary.
    PreferPrimary { group_id: ClusterId, generation: u64, node: NodeId },
    /// Records that `node` has deleted its directory for the tombstone of `generation`.
    ConfirmDeletion { group_id: ClusterId, node: NodeId, generation: u64 },
}

/// A group that has no nodes yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PendingGroup {
    pub(crate) specification: GroupSpecification,
    pub(crate) generation: u64,
}

/// The nodes and groups of a deployment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    /// Increases with each change of a group.
    pub(crate) generation: u64,
    /// The running time of the last request.
    pub(crate) time: Duration,
    pub(crate) nodes: BTreeMap<NodeId, NodeRecord>,
    pub(crate) groups: BTreeMap<ClusterId, GroupRecord>,
    /// The groups that are not deleted. No name is also in `pending_groups`.
    pub(crate) group_ids: BTreeMap<String, ClusterId>,
    pub(crate) pending_groups: BTreeMap<String, PendingGroup>,
    /// The nodes whose records a rebuilt catalog still lacks.
    pub(crate) awaited_nodes: BTreeSet<NodeId>,
}

impl TypedStateMachine for Catalog {
    const NAME: &'static str = "vsrlog-catalog";

    type Request = Request;
    type Reply = Result<(), CatalogError>;
    type Query = Query;
    type Answer = Answer;

    fn apply_request(&mut self, context: &ApplyContext, request: Request) -> Self::Reply {
        self.execute_request(context.running_time, context.caller.get_role(), request)
    }

    fn answer_query(&self, query: Query) -> Answer {
        self.execute_query(query)
    }
}

pub(crate) fn require_condition(condition: bool) -> Result<(), CatalogError> {
    condition.then_some(()).ok_or(CatalogError::Outdated)
}

impl Catalog {
    /// Applies the `request` of a caller with `role`, at the catalog's running time `time`.
    pub fn execute_request(
        &mut self,
        time: Duration,
        role: ClientRole,
        request: Request,
    ) -> Result<(), CatalogError> {
        self.time = time;
        let required_role = match request {
            Request::CreateGroup { .. } | Request::WithdrawGroup { .. } => ClientRole::Client,
            _ => ClientRole::Operator,
        };
        if role < required_role {
            return Err(CatalogError::NotPermitted);
        }
        match request {
            Request::Initialize { route, nodes, is_rebuilt } => {
                self.initialize_catalog(route, nodes, is_rebuilt)
            }
            Request::RestoreRecords { node, groups, is_last } => {
                self.restore_records(node, groups, is_last)
            }
            Request::ReportNode { node, location, report } => {
                self.record_report(node, location, report)
            }
            Request::SetDraining { node, is_draining } => {
                let state = if is_draining { NodeState::Draining } else { NodeState::Active };
                self.find_node_mut(node)?.state = state;
                if is_draining {
                    self.stop_awaiting_node(node);
                }
                Ok(())
            }
            _ if !self.awaited_nodes.is_empty() => Err(self.create_rebuild_error()),
            Request::RemoveNode { node } => self.remove_node(node),
            Request::CreateGroup { name, specification } => self.create_group(name, specification),
            Request::ImportGroup { name, specification, group_id, node } => {
                self.import_group(name, specification, group_id, node)
            }
            Request::WithdrawGroup { name } => {
                require_condition(self.pending_groups.remove(&name).is_some())
            }
            Request::DeleteGroup { name } => self.delete_group(name),
            Request::PlaceGroup { name, generation, group_id, members, preferred_primary } => {
                self.place_group(name, generation, group_id, &members, preferred_primary)
            }
            Request::ConfirmFormation { group_id, node } => self.confirm_formation(group_id, node),
            Request::AbandonFormation { group_id } => self.abandon_formation(group_id),
            Request::StartMove { group_id, generation, sources, targets } => {
                self.start_move(group_id, generation, &sources, self.create_members(&targets)?)
            }
            Request::CancelMove { group_id, move_id, failed_target } => {
                self.update_group(group_id, |group, _| match &mut group.state {
                    GroupState::Moving(current_move) if current_move.id == move_id => {
                        current_move.is_cancelled = true;
                        group.failed_targets.extend(failed_target.map(|node| (node, time)));
                        Ok(())
                    }
                    _ => Err(CatalogError::Outdated),
                })
            }
            Request::FinishMove { group_id, move_id, is_moved, epoch } => {
                self.finish_move(group_id, move_id, is_moved, epoch)
            }
            Request::RecordMembers { group_id, generation, epoch, members } => {
                let is_known = |member: &RouteMember| self.nodes.contains_key(&member.node);
                require_condition(!members.is_empty() && members.iter().all(is_known))?;
                self.update_group(group_id, |group, next_generation| {
                    require_condition(group.route.generation == generation && group.is_running())?;
                    set_members(group, members, epoch, next_generation);
                    Ok(())
                })
            }
            Request::PreferPrimary { group_id, generation, node } => {
                self.update_group(group_id, |group, _| {
                    let route = &group.route;
                    require_condition(
                        route.generation == generation && route.find_member(node).is_some(),
                    )?;
                    group.preferred_primary = node;
                    Ok(())
                })
            }
            Request::ConfirmDeletion { group_id, node, generation } => {
                self.update_group(group_id, |group, _| {
                    require_condition(group.tombstones.get(&node) == Some(&generation))?;
                    group.tombstones.remove(&node);
                    Ok(())
                })
            }
        }
    }

    /// Calls `edit` with the record and its next generation. It must change nothing if it fails.
    fn update_group(
        &mut self,
        group_id: ClusterId,
        edit: impl FnOnce(&mut GroupRecord, u64) -> Result<(), CatalogError>,
    ) -> Result<(), CatalogError> {
        let group = self.groups.get_mut(&group_id).ok_or(CatalogError::Outdated)?;
        edit(group, self.generation + 1)?;
        self.generation += 1;
        group.route.generation = self.generation;
        if group.state == GroupState::Deleted && group.tombstones.is_empty() {
            self.groups.remove(&group_id);
        }
        Ok(())
    }

    pub(crate) fn insert_group(&mut self, mut group: GroupRecord) {
        self.generation += 1;
        group.route.generation = self.generation;
        if group.state != GroupState::Deleted {
            self.group_ids.insert(group.route.name.clone(), group.route.group_id);
        }
        self.groups.insert(group.route.group_id, group);
    }

    fn insert_pending_group(&mut self, name: String, specification: GroupSpecification) {
        self.generation += 1;
        let group = PendingGroup { specification, generation: self.generation };
        self.pending_groups.insert(name, group);
    }

    pub(crate) fn insert_node(&mut self, node: NodeId, location: &NodeLocation) {
        self.nodes.entry(node).or_insert_with(|| NodeRecord {
            location: location.clone(),
            state: NodeState::Active,
            report: None,
            report_time: self.time,
        });
    }

    fn find_node_mut(&mut self, node: NodeId) -> Result<&mut NodeRecord, CatalogError> {
        let record = self.nodes.get_mut(&node).ok_or(CatalogError::UnknownNode(node))?;
        (record.state != NodeState::Removed)
            .then_some(record)
            .ok_or(CatalogError::RemovedNode(node))
    }

    /// Fails unless each node of `members` may get a new replica.
    fn create_members(
        &self,
        members: &[(ReplicaId, NodeId)],
    ) -> Result<Vec<RouteMember>, CatalogError> {
        let create_member = |&(replica, node): &(ReplicaId, NodeId)| {
            let record = self.nodes.get(&node).filter(|record| record.state == NodeState::Active);
            Ok(record.ok_or(CatalogError::Outdated)?.location.to_member(replica, node))
        };
        members.iter().map(create_member).collect()
    }

    pub(crate) fn find_named_group(&self, name: &str) -> Option<&GroupRecord> {
        self.group_ids.get(name).map(|group_id| &self.groups[group_id])
    }

    fn initialize_catalog(
        &mut self,
        route: GroupRoute,
        nodes: BTreeMap<NodeId, NodeLocation>,
        is_rebuilt: bool,
    ) -> Result<(), CatalogError> {
        require_condition(
            route.name == CATALOG_NAME && !route.members.is_empty() && self.groups.is_empty(),
        )?;
        for RouteMember { node, address, zone, .. } in route.members.iter().cloned() {
            self.insert_node(node, &NodeLocation { address, zone });
        }
        nodes.iter().for_each(|(&node, location)| self.insert_node(node, location));
        if is_rebuilt {
            let active_nodes =
                self.nodes.iter().filter(|(_, node)| node.state == NodeState::Active);
            self.awaited_nodes = active_nodes.map(|(&node, _)| node).collect();
            // Their names may exist already, and their creators repeat the request.
            self.pending_groups.clear();
        }
        self.insert_group(Self::create_own_record(route));
        Ok(())
    }

    /// Returns the record of a catalog that runs on `route`, which must have a member.
    pub fn create_own_record(route: GroupRoute) -> GroupRecord {
        let state_machine = Self::NAME.to_owned();
        GroupRecord::new(route, GroupSpecification { state_machine, replica_count: 1 })
    }

    fn record_report(
        &mut self,
        node: NodeId,
        location: NodeLocation,
        report: NodeReport,
    ) -> Result<(), CatalogError> {
        self.insert_node(node, &location);
        let time = self.time;
        let record = self.find_node_mut(node)?;
        if record.location != location {
            return Err(CatalogError::MovedNode { node, expected: record.location.clone() });
        }
        (record.report, record.report_time) = (Some(report), time);
        Ok(())
    }

    fn remove_node(&mut self, node: NodeId) -> Result<(), CatalogError> {
        require_condition(self.groups.values().all(|group| !group.has_member(node)))?;
        let record = self.find_node_mut(node)?;
        require_condition(record.state == NodeState::Draining)?;
        (record.state, record.report) = (NodeState::Removed, None);
        let groups = self.groups.values().filter(|group| group.tombstones.contains_key(&node));
        for group_id in groups.map(|group| group.route.group_id).collect::<Vec<_>>() {
            self.update_group(group_id, |group, _| {
                group.tombstones.remove(&node);
                Ok(())
            })?;
        }
        Ok(())
    }

    fn create_group(
        &mut self,
        name: String,
        specification: GroupSpecification,
    ) -> Result<(), CatalogError> {
        let existing = self.find_specification(&name, &specification)?;
        match existing {
            Some(existing) if existing == specification => Ok(()),
            Some(existing) => Err(CatalogError::ConflictingGroup { name, existing }),
            None if self.pending_groups.len() >= MAX_PENDING_COUNT => {
                Err(CatalogError::TooManyCreations { limit: MAX_PENDING_COUNT })
            }
            None => {
                self.insert_pending_group(name, specification);
                Ok(())
            }
        }
    }

    /// Checks `name` and the `requested` specification, and returns that of the group which has the name.
    pub(crate) fn find_specification(
        &self,
        name: &str,
        requested: &GroupSpecification,
    ) -> Result<Option<GroupSpecification>, CatalogError> {
        check_group_name(name)?;
        if !(1..=MAX_VOTER_COUNT).contains(&requested.replica_count) {
            return Err(CatalogError::InvalidReplicaCount(requested.replica_count));
        }
        Ok((self.find_named_group(name).map(GroupRecord::to_specification))
            .or_else(|| Some(self.pending_groups.get(name)?.specification.clone())))
    }

    fn import_group(
        &mut self,
        name: String,
        specification: GroupSpecification,
        group_id: ClusterId,
        node: NodeId,
    ) -> Result<(), CatalogError> {
        if self.groups.contains_key(&group_id) {
            return Ok(());
        } else if let Some(existing) = self.find_specification(&name, &specification)? {
            return Err(CatalogError::ConflictingGroup { name, existing });
        }
        require_condition(!self.groups.is_empty())?;
        let members = vec![self.find_node_mut(node)?.location.to_member(ReplicaId(0), node)];
        let route = GroupRoute { group_id, name, generation: 0, members };
        self.insert_group(GroupRecord::new(route, specification));
        Ok(())
    }

    fn delete_group(&mut self, name: String) -> Result<(), CatalogError> {
        check_group_name(&name)?;
        if let Some(&group_id) = self.group_ids.get(&name) {
            self.mark_deleted(group_id, Some(FINAL_EPOCH))?;
        } else if self.pending_groups.remove(&name).is_none() {
            return Err(CatalogError::UnknownGroup(name));
        }
        Ok(())
    }

    fn mark_deleted(
        &mut self,
        group_id: ClusterId,
        epoch: Option<Epoch>,
    ) -> Result<(), CatalogError> {
        self.group_ids.remove(&self.groups[&group_id].route.name);
        self.update_group(group_id, |group, generation| {
            group.mark_deleted(epoch, generation);
            Ok(())
        })
    }

    fn place_group(
        &mut self,
        name: String,
        generation: u64,
        group_id: ClusterId,
        members: &[(ReplicaId, NodeId)],
        preferred_primary: NodeId,
    ) -> Result<(), CatalogError> {
        let pending = self.pending_groups.get(&name).ok_or(CatalogError::Outdated)?;
        require_condition(pending.generation == generation)?;
        let specification = pending.specification.clone();
        let boots: BTreeMap<_, _> = (members.iter())
            .filter_map(|&(_, node)| Some((node, self.nodes.get(&node)?.report.as_ref()?.boot_id)))
            .collect();
        let replicas: BTreeSet<_> = members.iter().map(|&(replica, _)| replica).collect();
        require_condition(
            [boots.len(), replicas.len()] == [members.len(); 2]
                && (specification.replica_count..=MAX_VOTER_COUNT).contains(&members.len())
                && boots.contains_key(&preferred_primary)
                && !self.groups.contains_key(&group_id),
        )?;
        let members = self.create_members(members)?;
        self.pending_groups.remove(&name);
        self.insert_group(GroupRecord {
            epoch: None,
            state: GroupState::Forming {
                boots,
                ready_nodes: BTreeSet::new(),
                start_time: self.time,
            },
            preferred_primary,
            ..GroupRecord::new(GroupRoute { group_id, name, generation, members }, specification)
        });
        Ok(())
    }

    fn confirm_formation(&mut self, group_id: ClusterId, node: NodeId) -> Result<(), CatalogError> {
        self.update_group(group_id, |group, _| {
            let GroupState::Forming { boots, ready_nodes, .. } = &mut group.state else {
                return Err(CatalogError::Outdated);
            };
            require_condition(boots.contains_key(&node) && ready_nodes.insert(node))?;
            if ready_nodes.len() == boots.len() {
                (group.state, group.epoch) = (GroupState::Active, Some(Epoch(0)));
            }
            Ok(())
        })
    }

    fn abandon_formation(&mut self, group_id: ClusterId) -> Result<(), CatalogError> {
        let group = self.groups.get(&group_id).ok_or(CatalogError::Outdated)?;
        require_condition(group.is_forming())?;
        let (name, specification) = (group.route.name.clone(), group.to_specification());
        self.mark_deleted(group_id, None)?;
        self.insert_pending_group(name, specification);
        Ok(())
    }

    fn start_move(
        &mut self,
        group_id: ClusterId,
        expected_generation: u64,
        sources: &[NodeId],
        targets: Vec<RouteMember>,
    ) -> Result<(), CatalogError> {
        self.update_group(group_id, |group, generation| {
            let members = || group.route.members.iter().chain(&targets);
            let nodes: BTreeSet<_> = members().map(|member| member.node).collect();
            let replicas: BTreeSet<_> = members().map(|member| member.replica).collect();
            let sources = sources.iter().map(|&node| group.route.find_member(node).cloned());
            let sources: Vec<_> = sources.collect::<Option<_>>().ok_or(CatalogError::Outdated)?;
            let next_count = members().filter(|member| !sources.contains(member)).count();
            require_condition(
                group.route.generation == expected_generation
                    && group.state == GroupState::Active
                    && !targets.iter().any(|target| group.involves_node(target.node))
                    && [nodes.len(), replicas.len()] == [members().count(); 2]
                    && (group.replica_count..=MAX_VOTER_COUNT).contains(&next_count),
            )?;
            group.state =
                GroupState::Moving(Move { id: generation, sources, targets, is_cancelled: false });
            Ok(())
        })
    }

    fn finish_move(
        &mut self,
        group_id: ClusterId,
        move_id: u64,
        is_moved: bool,
        epoch: Epoch,
    ) -> Result<(), CatalogError> {
        self.update_group(group_id, |group, generation| {
            let &Move { id, is_cancelled, .. } = group.find_move().ok_or(CatalogError::Outdated)?;
            require_condition(id == move_id && (is_moved || is_cancelled))?;
            let mut members = group.route.members.clone();
            if is_moved {
                members = group.iter_next_members().cloned().collect();
            }
            set_members(group, members, epoch, generation);
            Ok(())
        })
    }
}

/// Makes `group` active on the `members` of its `epoch`. Its other nodes get a tombstone of `generation`.
fn set_members(group: &mut GroupRecord, members: Vec<RouteMember>, epoch: Epoch, generation: u64) {
    let nodes: Vec<_> = group.iter_members().map(|member| member.node).collect();
    group.tombstones.extend(nodes.into_iter().map(|node| (node, generation)));
    for member in &members {
        group.tombstones.remove(&member.node);
        group.failed_targets.remove(&member.node);
    }
    (group.route.members, group.state, group.epoch) = (members, GroupState::Active, Some(epoch));
    group.preferred_primary = group.get_next_primary();
}
