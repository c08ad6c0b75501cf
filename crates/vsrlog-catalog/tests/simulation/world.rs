//! Runs the real catalog, planner and reconcilers in virtual time. Each read, write and disk operation is one event, so a
//! fault can fall between any two. Messages outlive their senders, and may be delayed, lost or duplicated.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use vsrlog_catalog::{
    Action, Answer, Assignments, CATALOG_NAME, Catalog, GroupRecord, GroupSpecification,
    GroupState, HEARTBEAT_INTERVAL, LoadReporter, LocalState, MembershipStep, NodeLocation,
    NodeReport, Query, Reconciler, Request, StoredReplica, derive_replica_id, plan_membership_step,
    select_catalog_nodes, select_start_route,
};
use vsrlog_format::quorum::{Member, Membership};
use vsrlog_format::route::{GroupRoute, NodeId};
use vsrlog_format::types::{BootId, ClientRole, ClusterId, Epoch, ReplicaId};

use crate::model::{Directory, Group, create_membership, get_node};

pub(crate) const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(20);
const TICK_INTERVAL: Duration = Duration::from_millis(250);
const STATE_MACHINE: &str = "log";

#[derive(Clone)]
pub(crate) struct Process {
    boot_id: BootId,
    reconciler: Reconciler,
    pub(crate) running_ids: BTreeSet<ClusterId>,
    /// The members for which each restarted replica of a small group still waits.
    awaited_members: BTreeMap<ClusterId, Vec<Member>>,
    delayed_actions: BTreeMap<ClusterId, (Action, Duration)>,
    busy_ids: BTreeSet<ClusterId>,
    is_polling: bool,
    heartbeat_time: Duration,
    load_reporter: LoadReporter,
}

#[derive(Clone)]
pub(crate) struct Node {
    pub(crate) location: NodeLocation,
    pub(crate) process: Option<Process>,
    pub(crate) saved_groups: Vec<GroupRecord>,
    pub(crate) directories: BTreeMap<ClusterId, Directory>,
    pub(crate) max_replica_count: usize,
    pub(crate) core_count: usize,
    /// Whether it reaches only the catalog.
    pub(crate) is_partitioned: bool,
}

/// The process that waits for an event.
type Owner = (NodeId, BootId);

#[derive(Clone, Debug)]
enum Event {
    Tick(Owner),
    AdvanceGroups,
    ReadAssignments(Owner, Query),
    ReceiveAssignments(Owner, Option<Assignments>),
    RunAction(Owner, Box<GroupRecord>, Action),
    ReadRecord(Owner, Box<GroupRecord>, Membership),
    ChangeMembers(Owner, ClusterId, Epoch, Vec<Member>),
    ApplyRequest(Request, Option<(Owner, ClusterId)>),
    FinishAction(Owner, ClusterId, Option<Request>),
}

#[derive(Clone)]
pub(crate) struct World {
    pub(crate) random: fastrand::Rng,
    pub(crate) time: Duration,
    /// The probability that an event is delayed for seconds, that a request is duplicated, and that a primary changes.
    pub(crate) fault_rate: f64,
    pub(crate) catalog: Catalog,
    pub(crate) catalog_id: ClusterId,
    /// Whether the catalog was rolled back, or is being rebuilt.
    pub(crate) is_catalog_outdated: bool,
    catalog_time: Duration,
    pub(crate) nodes: Vec<Node>,
    pub(crate) groups: BTreeMap<ClusterId, Group>,
    /// The groups that an operator has created and not deleted, each with its id once clients could open it.
    pub(crate) expected_groups: BTreeMap<String, Option<ClusterId>>,
    /// The true loads. Each report of one is off by up to 10%.
    pub(crate) group_loads: BTreeMap<ClusterId, f64>,
    pub(crate) handover_count: usize,
    pub(crate) move_count: usize,
    pub(crate) cancellation_count: usize,
    pub(crate) abandonment_count: usize,
    events: BTreeMap<(Duration, u64), Event>,
    event_count: u64,
}

impl World {
    /// Starts a deployment whose node `i` is in zone `zones[i]`.
    pub(crate) fn start(seed: u64, zones: &[u8]) -> Self {
        let mut world = Self {
            random: fastrand::Rng::with_seed(seed),
            time: Duration::ZERO,
            fault_rate: 0.0,
            catalog: Catalog::default(),
            catalog_id: ClusterId::UNASSIGNED,
            is_catalog_outdated: false,
            catalog_time: Duration::ZERO,
            nodes: Vec::new(),
            groups: BTreeMap::new(),
            expected_groups: BTreeMap::new(),
            group_loads: BTreeMap::new(),
            handover_count: 0,
            move_count: 0,
            cancellation_count: 0,
            abandonment_count: 0,
            events: BTreeMap::new(),
            event_count: 0,
        };
        let ids: Vec<_> = zones.iter().map(|&zone| world.add_node(zone)).collect();
        world.create_catalog(&select_catalog_nodes(zones), false);
        ids.into_iter().for_each(|node| world.restart_node(node));
        world.schedule_event(Event::AdvanceGroups);
        world
    }

    fn create_catalog(&mut self, members: &[NodeId], is_rebuilt: bool) {
        (self.catalog, self.catalog_id) = (Catalog::default(), self.random.u128(1..).into());
        self.expected_groups.insert(CATALOG_NAME.to_owned(), Some(self.catalog_id));
        let get_location = |node: NodeId| self.nodes[node.to_index()].location.clone();
        let members =
            members.iter().map(|&node| get_location(node).to_member(derive_replica_id(node), node));
        let (name, members) = (CATALOG_NAME.to_owned(), members.collect());
        let route = GroupRoute { group_id: self.catalog_id, name, generation: 0, members };
        let ids = (0..self.nodes.len() as u16).map(NodeId);
        let nodes = ids.map(|node| (node, get_location(node))).collect();
        assert!(self.apply_request(Request::Initialize {
            route: route.clone(),
            nodes,
            is_rebuilt
        }));
        let record = Catalog::create_own_record(route);
        for member in &record.route.members {
            self.format_directory(member.node, &record);
            self.nodes[member.node.to_index()].saved_groups.push(record.clone());
        }
    }

    /// Replaces the catalog with an empty one on `node`, and restarts the nodes that run.
    pub(crate) fn rebuild_catalog(&mut self, node: NodeId) {
        self.events.retain(|_, event| matches!(event, Event::AdvanceGroups));
        self.groups.remove(&self.catalog_id);
        for node in &mut self.nodes {
            node.saved_groups.retain(|group| !group.is_catalog());
            node.directories.remove(&self.catalog_id);
        }
        self.create_catalog(&[node], true);
        self.is_catalog_outdated = true;
        for id in (0..self.nodes.len() as u16).map(NodeId) {
            if self.nodes[id.to_index()].process.is_some() {
                self.restart_node(id);
            }
        }
    }

    /// Imports the group `name` from a directory on `node`.
    pub(crate) fn import_group(&mut self, name: &str, node: NodeId, replica_count: usize) {
        let specification =
            GroupSpecification { state_machine: STATE_MACHINE.into(), replica_count };
        let group_id = self.random.u128(1..).into();
        assert!(self.apply_request(Request::ImportGroup {
            name: name.into(),
            specification,
            group_id,
            node
        }));
        self.format_directory(node, &self.find_record(group_id).unwrap());
        self.expected_groups.insert(name.into(), Some(group_id));
    }

    /// Adds a machine, and does not start it.
    pub(crate) fn add_node(&mut self, zone: u8) -> NodeId {
        let id = NodeId(self.nodes.len() as u16);
        self.nodes.push(Node {
            location: NodeLocation { address: format!("node-{id}:7400"), zone },
            process: None,
            saved_groups: Vec::new(),
            directories: BTreeMap::new(),
            max_replica_count: 10_000,
            core_count: 2,
            is_partitioned: false,
        });
        id
    }

    pub(crate) fn stop_node(&mut self, node: NodeId) {
        self.nodes[node.to_index()].process = None;
    }

    pub(crate) fn erase_node(&mut self, node: NodeId) {
        let node = &mut self.nodes[node.to_index()];
        (node.process, node.saved_groups, node.directories) = Default::default();
    }

    pub(crate) fn restart_node(&mut self, id: NodeId) {
        let (boot_id, node) = (BootId(self.random.u64(1..)), &mut self.nodes[id.to_index()]);
        node.process = Some(Process {
            boot_id,
            reconciler: Reconciler::new(id, boot_id, node.saved_groups.clone()),
            running_ids: BTreeSet::new(),
            awaited_members: BTreeMap::new(),
            delayed_actions: BTreeMap::new(),
            busy_ids: BTreeSet::new(),
            is_polling: false,
            heartbeat_time: self.time,
            load_reporter: LoadReporter::default(),
        });
        self.schedule_event(Event::Tick((id, boot_id)));
    }

    pub(crate) fn create_group(&mut self, name: &str, replica_count: usize) {
        let specification =
            GroupSpecification { state_machine: STATE_MACHINE.into(), replica_count };
        if self.apply_request(Request::CreateGroup { name: name.into(), specification }) {
            self.expected_groups.entry(name.into()).or_default();
        }
    }

    pub(crate) fn delete_group(&mut self, name: &str) {
        self.expected_groups.remove(name);
        self.apply_request(Request::DeleteGroup { name: name.into() });
    }

    pub(crate) fn find_record(&self, group_id: ClusterId) -> Option<GroupRecord> {
        match self.catalog.execute_query(Query::FindGroup(group_id)) {
            Answer::Groups(groups) => groups.into_iter().next(),
            Answer::Refusal(_) => None,
            answer => panic!("unexpected {answer:?}"),
        }
    }

    pub(crate) fn plan_changes(&self, nonce: u128) -> Vec<Request> {
        let query = Query::PlanChanges { replacement_timeout: REPLACEMENT_TIMEOUT, nonce };
        match self.catalog.execute_query(query) {
            Answer::Plan(requests) => requests,
            Answer::Refusal(_) => Vec::new(),
            answer => panic!("unexpected {answer:?}"),
        }
    }

    /// Returns whether the catalog has accepted `request`.
    pub(crate) fn apply_request(&mut self, request: Request) -> bool {
        let (time, role) = (self.catalog_time, ClientRole::Operator);
        let was_rebuilding = self.find_record(self.catalog_id).is_none();
        if self.catalog.execute_request(time, role, request.clone()).is_err() {
            return false;
        }
        match request {
            _ if was_rebuilding => {
                self.is_catalog_outdated = self.find_record(self.catalog_id).is_none();
            }
            Request::ConfirmFormation { group_id, .. } if !self.is_catalog_outdated => {
                let record = self.find_record(group_id).unwrap();
                if record.is_open() {
                    let previous = self.expected_groups.insert(record.route.name, Some(group_id));
                    assert_eq!(previous, Some(None), "a name has got a second group");
                }
            }
            Request::FinishMove { is_moved: true, .. } => self.move_count += 1,
            Request::FinishMove { is_moved: false, .. } => self.cancellation_count += 1,
            Request::PreferPrimary { .. } => self.handover_count += 1,
            Request::AbandonFormation { .. } => self.abandonment_count += 1,
            _ => {}
        }
        true
    }

    /// Returns whether `member` of the group `group_id` runs with data.
    pub(crate) fn is_current(&self, group_id: ClusterId, member: &Member) -> bool {
        let process = &self.nodes[get_node(member).to_index()].process;
        self.has_running_data(group_id, member)
            && process
                .as_ref()
                .is_some_and(|process| !process.awaited_members.contains_key(&group_id))
    }

    fn has_running_data(&self, group_id: ClusterId, member: &Member) -> bool {
        self.find_running_directory(group_id, member).is_some_and(|directory| directory.has_data)
    }

    fn find_running_directory(&self, group_id: ClusterId, member: &Member) -> Option<&Directory> {
        let node = &self.nodes[get_node(member).to_index()];
        node.process.as_ref().filter(|process| process.running_ids.contains(&group_id))?;
        if node.is_partitioned && group_id != self.catalog_id {
            return None;
        }
        node.directories.get(&group_id).filter(|directory| directory.replica == member.id)
    }

    pub(crate) fn has_quorum(&self, group_id: ClusterId) -> bool {
        let group = self.groups.get(&group_id);
        group.is_some_and(|group| group.has_quorum(|voter| self.is_current(group_id, voter)))
    }

    pub(crate) fn is_expected(&self, group_id: ClusterId) -> bool {
        let name = self.groups.get(&group_id).map(|group| &group.name);
        name.and_then(|name| self.expected_groups.get(name)) == Some(&Some(group_id))
    }

    fn schedule_event(&mut self, event: Event) {
        let delay = match event {
            Event::Tick(_) | Event::AdvanceGroups => TICK_INTERVAL,
            _ if self.random.f64() < self.fault_rate => {
                Duration::from_millis(self.random.u64(..30_000))
            }
            _ => Duration::ZERO,
        };
        self.event_count += 1;
        let time = self.time + delay + Duration::from_millis(self.random.u64(..20));
        self.events.insert((time, self.event_count), event);
    }

    fn find_process(&mut self, (node, boot_id): Owner) -> Option<&mut Process> {
        self.nodes[node.to_index()].process.as_mut().filter(|process| process.boot_id == boot_id)
    }

    pub(crate) fn run_for(&mut self, duration: Duration) {
        let deadline = self.time + duration;
        while self.time < deadline {
            self.run_event();
        }
    }

    pub(crate) fn run_event(&mut self) {
        let ((time, _), event) = self.events.pop_first().unwrap();
        let has_catalog = self.has_quorum(self.catalog_id);
        if has_catalog {
            self.catalog_time += time - self.time;
        }
        self.time = time;
        match event {
            Event::Tick(owner) => self.run_tick(owner),
            Event::AdvanceGroups => self.advance_groups(),
            Event::ReadAssignments(owner, query) => {
                let assignments = has_catalog.then(|| match self.catalog.execute_query(query) {
                    Answer::Assignments(assignments) => assignments,
                    answer => panic!("unexpected {answer:?}"),
                });
                self.schedule_event(Event::ReceiveAssignments(owner, assignments));
            }
            Event::ReceiveAssignments(owner, assignments) => {
                let Some(process) = self.find_process(owner) else { return };
                process.is_polling = false;
                if assignments.as_ref().is_some_and(|answer| answer.awaits_records) {
                    let Node { process, directories, .. } = &self.nodes[owner.0.to_index()];
                    let requests = (process.as_ref().unwrap().reconciler)
                        .create_restore_requests(|group_id| directories.contains_key(&group_id));
                    // The session keeps their order.
                    return requests
                        .into_iter()
                        .for_each(|request| _ = self.apply_request(request));
                }
                assignments
                    .into_iter()
                    .for_each(|answer| process.reconciler.handle_assignments(answer));
                if let Some(groups) = process.reconciler.list_records_to_save() {
                    process.reconciler.mark_saved();
                    self.nodes[owner.0.to_index()].saved_groups = groups;
                }
            }
            Event::RunAction(owner, record, action) => self.run_action(owner, record, action),
            Event::ReadRecord(owner, earlier, membership) => {
                let group_id = earlier.route.group_id;
                let record = self.find_record(group_id).filter(|_| has_catalog);
                match record.and_then(|record| plan_membership_step(&earlier, &membership, &record))
                {
                    Some(MembershipStep::ChangeMembers(members)) => {
                        let epoch = membership.get_epoch();
                        self.schedule_event(Event::ChangeMembers(owner, group_id, epoch, members));
                    }
                    Some(MembershipStep::Report(request)) => {
                        self.send_request(request, Some((owner, group_id)));
                    }
                    None => self.schedule_event(Event::FinishAction(owner, group_id, None)),
                }
            }
            Event::ChangeMembers(owner, group_id, epoch, members) => {
                if self.has_quorum(group_id) {
                    let mut group = self.groups[&group_id].clone();
                    group
                        .change_members(epoch, members, |member| self.is_current(group_id, member));
                    self.groups.insert(group_id, group);
                    self.store_membership(group_id);
                }
                self.schedule_event(Event::FinishAction(owner, group_id, None));
            }
            Event::ApplyRequest(request, caller) => {
                if has_catalog {
                    self.apply_request(request.clone());
                }
                if let Some((owner, group_id)) = caller {
                    let is_answered = has_catalog && self.random.f64() >= self.fault_rate;
                    let request = is_answered.then_some(request);
                    self.schedule_event(Event::FinishAction(owner, group_id, request));
                }
            }
            Event::FinishAction(owner, group_id, request) => {
                let Some(process) = self.find_process(owner) else { return };
                process.busy_ids.remove(&group_id);
                request.iter().for_each(|request| process.reconciler.handle_reply(request));
            }
        }
    }

    fn send_request(&mut self, request: Request, caller: Option<(Owner, ClusterId)>) {
        if self.random.f64() < self.fault_rate {
            self.event_count += 1;
            let time = self.time + Duration::from_millis(self.random.u64(..60_000));
            self.events
                .insert((time, self.event_count), Event::ApplyRequest(request.clone(), None));
        }
        self.schedule_event(Event::ApplyRequest(request, caller));
    }

    fn run_tick(&mut self, owner @ (id, boot_id): Owner) {
        let time = self.time;
        let Some(process) = self.find_process(owner) else { return };
        let is_polling = std::mem::replace(&mut process.is_polling, true);
        let is_report_due = time >= process.heartbeat_time;
        if is_report_due {
            process.heartbeat_time = time + HEARTBEAT_INTERVAL;
        }
        let query = process.reconciler.create_query();
        let group_ids = process.reconciler.get_groups().keys();
        let group_ids: Vec<_> =
            group_ids.filter(|id| !process.busy_ids.contains(id)).copied().collect();
        self.schedule_event(Event::Tick(owner));
        if !is_polling {
            self.schedule_event(Event::ReadAssignments(owner, query));
        }
        if is_report_due {
            let Node {
                ref location,
                ref directories,
                ref mut process,
                max_replica_count,
                core_count,
                ..
            } = self.nodes[id.to_index()];
            let Process { load_reporter, reconciler, .. } = process.as_mut().unwrap();
            let location = location.clone();
            let loads = directories.keys().filter_map(|group_id| {
                Some((
                    *group_id,
                    (self.group_loads.get(group_id)? * (0.9 + self.random.f64() / 5.0)) as u64,
                ))
            });
            let report = NodeReport {
                boot_id,
                state_machines: [STATE_MACHINE.into(), "vsrlog-catalog".into()].into(),
                max_replica_count,
                has_disk_space: true,
                saved_generation: reconciler.get_saved_generation(),
                load: load_reporter.create_report(core_count, loads.collect()),
                ..NodeReport::default()
            };
            self.send_request(Request::ReportNode { node: id, location, report }, None);
        }
        if matches!(self.get_local_state(id, self.catalog_id), LocalState::Primary { .. }) {
            let nonce = self.random.u128(..);
            self.plan_changes(nonce)
                .into_iter()
                .for_each(|request| self.send_request(request, None));
        }
        for group_id in group_ids {
            let local = self.get_local_state(id, group_id);
            let stored_replica =
                self.nodes[id.to_index()].directories.get(&group_id).map(|directory| {
                    StoredReplica { id: directory.replica, epoch: directory.membership.get_epoch() }
                });
            let process = self.find_process(owner).unwrap();
            let delayed_action = process.delayed_actions.remove(&group_id);
            let Some(action) = process.reconciler.select_action(group_id, &local, stored_replica)
            else {
                continue;
            };
            let delayed_action = delayed_action.filter(|(other, _)| *other == action);
            let request_time = delayed_action.map_or(time, |(_, time)| time);
            if time < request_time + action.get_delay() {
                process.delayed_actions.insert(group_id, (action, request_time));
                continue;
            }
            process.busy_ids.insert(group_id);
            let record = Box::new(process.reconciler.get_groups()[&group_id].clone());
            self.schedule_event(Event::RunAction(owner, record, action));
        }
    }

    fn get_local_state(&self, id: NodeId, group_id: ClusterId) -> LocalState {
        let node = &self.nodes[id.to_index()];
        if !node.directories.contains_key(&group_id) {
            return LocalState::Absent;
        } else if !node.process.as_ref().unwrap().running_ids.contains(&group_id) {
            return LocalState::Stopped;
        }
        let Some(group) = self.groups.get(&group_id) else {
            return LocalState::Backup { is_ready: false };
        };
        if group.primary.is_some()
            && node.directories[&group_id].has_data
            && group.membership.get_members().iter().all(|member| get_node(member) != id)
        {
            return LocalState::Removed;
        }
        let members = group.membership.get_members().iter();
        if group.primary != Some(id) {
            let mut members = members.filter(|member| self.is_current(group_id, member));
            let is_ready = group.primary.is_some() && members.any(|member| get_node(member) == id);
            return LocalState::Backup { is_ready };
        }
        let members =
            members.filter(|member| self.find_running_directory(group_id, member).is_some());
        let linked_replicas = members.map(|member| member.id).collect();
        LocalState::Primary { membership: group.membership.clone(), linked_replicas }
    }

    fn format_directory(&mut self, id: NodeId, record: &GroupRecord) {
        let (route, group_id) = (&record.route, record.route.group_id);
        let group = self.groups.entry(group_id).or_insert_with(|| Group::new(route));
        assert!(group.formatted_nodes.insert(id), "node {id} formats {:?} again", route.name);
        let membership = create_membership(route);
        assert!(group.membership.get_epoch() > Epoch(0) || group.membership == membership);
        let directory = Directory {
            replica: route.find_member(id).unwrap().replica,
            membership,
            has_data: true,
        };
        assert!(self.nodes[id.to_index()].directories.insert(group_id, directory).is_none());
    }

    fn run_action(&mut self, owner @ (id, _): Owner, record: Box<GroupRecord>, action: Action) {
        let group_id = record.route.group_id;
        if self.find_process(owner).is_none() {
            return;
        }
        match action {
            Action::Format => {
                self.format_directory(id, &record);
                self.find_process(owner).unwrap().running_ids.insert(group_id);
            }
            Action::Start => {
                let directories = &mut self.nodes[id.to_index()].directories;
                let membership = directories.get(&group_id).map(|directory| &directory.membership);
                let route = select_start_route(&record, id, membership);
                let replica = route.find_member(id).unwrap().replica;
                let directory = directories.entry(group_id).or_insert_with(|| Directory {
                    replica,
                    membership: create_membership(&route),
                    has_data: false,
                });
                if directory.replica == replica {
                    let awaited_members = directory.list_awaited_members(&route);
                    let process = self.find_process(owner).unwrap();
                    process.running_ids.insert(group_id);
                    process.awaited_members.remove(&group_id);
                    if !awaited_members.is_empty() {
                        process.awaited_members.insert(group_id, awaited_members);
                    }
                }
            }
            Action::Delete(max_epoch) => {
                self.find_process(owner).unwrap().running_ids.remove(&group_id);
                let directory = self.nodes[id.to_index()].directories.get(&group_id);
                // Clients have used each group that they could open.
                let is_obsolete = directory.is_some_and(|directory| match max_epoch {
                    Some(epoch) => directory.membership.get_epoch() <= epoch,
                    None => !self.is_expected(group_id),
                });
                if is_obsolete {
                    self.delete_directory(id, group_id, directory.unwrap().replica);
                }
            }
            Action::Report(request) | Action::CancelMove(request) => {
                return self.send_request(request, Some((owner, group_id)));
            }
            Action::ChangeMembers if self.has_quorum(group_id) => {
                let membership = self.groups[&group_id].membership.clone();
                return self.schedule_event(Event::ReadRecord(owner, record, membership));
            }
            Action::ChangeMembers => {}
            Action::HandOver(successor) => {
                let group = self.groups.get_mut(&group_id).unwrap();
                let successor = group.iter_voters().find(|voter| voter.id == successor);
                group.primary = successor.map(get_node).or(group.primary);
            }
        }
        self.schedule_event(Event::FinishAction(owner, group_id, None));
    }

    fn delete_directory(&mut self, id: NodeId, group_id: ClusterId, replica: ReplicaId) {
        let group = &self.groups[&group_id];
        let is_voter =
            group.iter_voters().any(|voter| (get_node(voter), voter.id) == (id, replica));
        let name = &group.name;
        assert!(!is_voter || !self.is_expected(group_id), "node {id} deletes a voter of {name:?}");
        self.nodes[id.to_index()].directories.remove(&group_id);
    }

    /// Gives the group's membership to its members that run.
    fn store_membership(&mut self, group_id: ClusterId) {
        let membership = self.groups[&group_id].membership.clone();
        for member in membership.get_members() {
            if self.find_running_directory(group_id, member).is_some() {
                let directories = &mut self.nodes[get_node(member).to_index()].directories;
                directories.get_mut(&group_id).unwrap().membership = membership.clone();
            }
        }
    }

    /// Ends the wait of each restarted replica that has heard the members of its route, or a current voter.
    fn finish_waits(&mut self) {
        for index in 0..self.nodes.len() {
            let Some(process) = &self.nodes[index].process else { continue };
            let mut awaited_members = process.awaited_members.clone();
            awaited_members.retain(|&group_id, members| {
                !members.iter().all(|member| self.has_running_data(group_id, member))
                    && !self.has_quorum(group_id)
            });
            self.nodes[index].process.as_mut().unwrap().awaited_members = awaited_members;
        }
    }

    /// Elects primaries, copies states to empty members, and checks that the catalog agrees with the memberships.
    fn advance_groups(&mut self) {
        self.schedule_event(Event::AdvanceGroups);
        self.finish_waits();
        for group_id in self.groups.keys().copied().collect::<Vec<_>>() {
            let group = &self.groups[&group_id];
            if self.is_expected(group_id) && !self.is_catalog_outdated {
                let record = self.find_record(group_id).unwrap();
                assert!(!matches!(record.state, GroupState::Forming { .. } | GroupState::Deleted));
                let is_recorded =
                    group.iter_voters().all(|voter| record.has_member(get_node(voter)));
                assert!(
                    group.membership.get_voter_count() >= record.replica_count || !record.is_open()
                );
                assert!(is_recorded, "{record:?} lacks a voter of {:?}", group.membership);
            }
            if !self.has_quorum(group_id) {
                self.groups.get_mut(&group_id).unwrap().primary = None;
                continue;
            }
            let voters = group.iter_voters().filter(|voter| self.is_current(group_id, voter));
            let voters: Vec<_> = voters.map(get_node).collect();
            let running_nodes: Vec<_> = (group.membership.get_members().iter())
                .filter(|member| self.find_running_directory(group_id, member).is_some())
                .map(get_node)
                .collect();
            let group = self.groups.get_mut(&group_id).unwrap();
            group.is_started = true;
            if group.primary.is_none_or(|primary| !voters.contains(&primary))
                || self.random.f64() < self.fault_rate
            {
                group.primary = self.random.choice(voters);
            }
            for node in running_nodes {
                let directory = self.nodes[node.to_index()].directories.get_mut(&group_id).unwrap();
                directory.has_data |= self.random.bool();
            }
            self.store_membership(group_id);
        }
    }
}
