//! Runs the sans-I/O client.
//!
//! One mutex guards it. Whoever has an event (a caller, the transport or the timer task) takes the
//! mutex, passes the event in, and hands the resulting messages to the transport. So no task stands
//! between a caller and the connection, and the order of calls is the order of locking.

mod route_follower;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::{Notify, SetOnce, oneshot};
use vsrlog_client_core::{
    CallError, CallId, Client as CoreClient, ClientAction, Execution, PollRequest, PollResponder,
    PollStatus, RandomSource, ReadTarget, Reply,
};
use vsrlog_format::entry::Body;
use vsrlog_format::message::{CLIENT, HEADER_SIZE, Message, Payload, StatusQuery};
use vsrlog_format::quorum::{MAX_REPLICA_COUNT, Membership};
use vsrlog_format::types::{Instant, ReplicaId, ReplicaSet, StateMachineName};
use vsrlog_transport::{ClientEvent, ClientTransport, ConnectionError};

use self::route_follower::RouteState;
use super::connector::SharedMembership;
use super::local_link::LocalLink;
use super::process::OwnerProcess;
use super::runtime::ClientRuntime;
use super::{ClientError, Connector};
use crate::clock::BootClock;
use crate::peer_addresses::PeerAddresses;
use crate::random::generate_unique_number;

type DeletionFilter = fn(&[u8]) -> bool;

/// After one replica has proved incompatible, the time that the others get to accept the client.
const INCOMPATIBILITY_TIMEOUT: Duration = Duration::from_secs(1);
/// While a replica with a host name is not connected, its address is checked this often.
const ADDRESS_INTERVAL: Duration = Duration::from_millis(250);
/// The longest wait for the delivery of `CloseSession`.
const CLOSE_TIMEOUT: Duration = Duration::from_millis(500);
/// Follows `CloseSession`, which has no answer, on the same stream. No call has this id.
const CLOSE_QUERY: StatusQuery = StatusQuery { query_id: u64::MAX };
/// Bounds the time for which the messages of a local replica hold the mutex.
const MAX_LOCAL_BATCH_COUNT: usize = 256;

type CallResult = Result<Reply, CallError>;

#[derive(Clone, Copy, Debug)]
pub(super) enum CallKind {
    PrimaryStatus,
    Operator(ReplicaId),
    Request,
    Read(ReadTarget),
    Poll(PollRequest),
    Status(ReplicaId),
}

#[derive(Clone)]
enum Link {
    /// It is not dialed, or its first dial has not ended.
    Untried,
    Down,
    Up,
    Incompatible(ConnectionError),
}

struct State {
    core: CoreClient,
    transport: Option<ClientTransport>,
    /// Ids are consecutive, so the calls of a pipeline share cache lines, unlike in a hash table.
    result_senders: BTreeMap<CallId, oneshot::Sender<CallResult>>,
    /// By replica id.
    links: Vec<Link>,
    peers: PeerAddresses,
    route: RouteState,
    /// The replicas that the transport dials, and what the core required when they were chosen.
    dialed: ReplicaSet,
    required: Option<Option<ReplicaSet>>,
    /// Known from the first connection on.
    state_machine: Option<StateMachineName>,
    /// The deletion filter of each state machine for which this client has a view, until the cluster's is known.
    deletion_filters: Vec<(StateMachineName, DeletionFilter)>,
    /// The names that earlier calls require. Those that turn out wrong stay until the call has its error.
    required_names: BTreeMap<CallId, StateMachineName>,
    /// Whether a request has been answered, which shows that the client has found the live cluster.
    has_reply: bool,
    /// The link to a replica in this process, and the state of the network link that it hides.
    local: Option<(LocalLink, Link)>,
    /// When the timer task wakes by itself.
    timer_time: Option<Instant>,
    has_call_since_timer: bool,
    is_closed: bool,
    is_close_pending: bool,
}

pub(super) struct Driver {
    state: Mutex<State>,
    pub(super) process: OwnerProcess,
    pub(super) runtime: ClientRuntime,
    pub(super) clock: BootClock,
    shared_membership: SharedMembership,
    retry_timeout: Duration,
    timer_signal: Notify,
    link_signal: Notify,
    close_delivered_signal: Notify,
    stopped_signal: SetOnce<()>,
    pub(super) completion_signal: Notify,
    max_pending_bytes: usize,
    /// The batches that coalescers have accepted calls into, and have not submitted yet.
    pub(super) open_batch_count: AtomicUsize,
    /// The batches that coalescers hold behind a deferred call. `max_pending_bytes` does not count them.
    pub(super) waiting_batch_count: AtomicUsize,
    pub(super) enqueue_lock: tokio::sync::Mutex<()>,
}

impl Driver {
    pub(super) fn start(
        connector: &Connector,
        runtime: ClientRuntime,
    ) -> Result<Arc<Self>, ClientError> {
        let Connector { options, membership, peers, transport_config, socket_pool, .. } = connector;
        let clock = connector.clock;
        let (initial_membership, mut peers) = (membership.get_initial_membership(), peers.clone());
        peers.update_peers(&initial_membership, false, |_| true);
        let core = CoreClient::new(
            clock.read_monotonic(),
            initial_membership,
            options.limits.clone(),
            RandomSource::new(generate_unique_number),
            connector.topology.clone(),
        );
        let driver = Arc::new(Self {
            state: Mutex::new(State {
                core,
                transport: None,
                result_senders: BTreeMap::new(),
                links: vec![Link::Untried; MAX_REPLICA_COUNT],
                peers,
                route: RouteState::default(),
                dialed: ReplicaSet::default(),
                required: None,
                state_machine: None,
                deletion_filters: Vec::new(),
                required_names: BTreeMap::new(),
                has_reply: false,
                local: None,
                timer_time: None,
                has_call_since_timer: false,
                is_closed: false,
                is_close_pending: false,
            }),
            process: connector.process.clone(),
            runtime: runtime.clone(),
            clock,
            shared_membership: membership.clone(),
            retry_timeout: options.limits.retry_timeout,
            timer_signal: Notify::new(),
            link_signal: Notify::new(),
            close_delivered_signal: Notify::new(),
            stopped_signal: SetOnce::new(),
            completion_signal: Notify::new(),
            max_pending_bytes: options.limits.max_pending_bytes,
            open_batch_count: AtomicUsize::new(0),
            waiting_batch_count: AtomicUsize::new(0),
            enqueue_lock: tokio::sync::Mutex::new(()),
        });
        let _guard = runtime.handle.enter();
        let sink_driver = Arc::clone(&driver);
        let sink = move |event| sink_driver.handle_event(event);
        let transport = ClientTransport::open(socket_pool, transport_config.clone(), sink)
            .map_err(|error| ClientError::Transport(Arc::new(error)))?;
        driver.update_state(|state, _| state.transport = Some(transport));
        tokio::spawn(TimerTask(Arc::clone(&driver)).run_until_closed());
        if let Some(locator) = connector.locator.clone() {
            tokio::spawn(Arc::clone(&driver).follow_route(locator));
        }
        Ok(driver)
    }

    pub(super) fn start_call(
        &self,
        kind: CallKind,
        body: Body,
        timeout: Duration,
        required_name: Option<StateMachineName>,
    ) -> Result<(CallId, oneshot::Receiver<CallResult>), ClientError> {
        self.process.check_process(Execution::NotExecuted)?;
        let (sender, receiver) = oneshot::channel();
        self.update_state(|state, now| {
            if let Some(error) = state.find_incompatibility(kind) {
                return Err(error);
            }
            let required_name = required_name.filter(|_| {
                !matches!(
                    kind,
                    CallKind::PrimaryStatus | CallKind::Status(_) | CallKind::Operator(_)
                )
            });
            if let Some(error) = required_name.and_then(|name| state.find_name_conflict(name)) {
                return Err(error);
            }
            let deadline = now + timeout;
            let id = match kind {
                CallKind::PrimaryStatus => state.core.query_primary_status(now, deadline),
                CallKind::Operator(id) => state.core.send_operator_command(now, id, body, deadline),
                CallKind::Request => state.core.submit(now, body, deadline),
                CallKind::Read(target) => state.core.read(now, target, body, deadline),
                CallKind::Poll(request) => state.core.start_poll(now, request, body),
                CallKind::Status(replica) => state.core.query_status(now, replica, deadline),
            }?;
            state.result_senders.insert(id, sender);
            if let (Some(name), None) = (required_name, state.state_machine) {
                state.required_names.insert(id, name);
            }
            state.has_call_since_timer = true;
            Ok((id, receiver))
        })
    }

    pub(super) fn cancel_call(&self, id: CallId) {
        if !self.process.is_inherited() {
            self.update_state(|state, now| {
                state.required_names.remove(&id);
                state.core.cancel(now, id);
            });
        }
    }

    /// Records the cluster's state machine, and cancels the calls, still unsent, that require another.
    pub(super) fn identify_cluster(&self, name: StateMachineName) {
        self.update_state(|state, now| {
            state.state_machine = Some(name);
            for (_, is_deletion) in
                state.deletion_filters.drain(..).filter(|&(owner, _)| owner == name)
            {
                state.core.set_deletion_filter(is_deletion);
            }
            state.required_names.retain(|_, required| *required != name);
            state.required_names.keys().for_each(|&id| state.core.cancel(now, id));
        });
    }

    pub(super) fn has_capacity(&self, size: usize) -> bool {
        // If `size` exceeds the limit, only an idle client has capacity, and an open batch would take it.
        let must_wait_for_batch = size + HEADER_SIZE > self.max_pending_bytes
            && self.open_batch_count.load(Ordering::SeqCst) > 0;
        self.process.is_inherited()
            || !must_wait_for_batch
                && self.waiting_batch_count.load(Ordering::SeqCst) == 0
                && self.lock_state().core.has_capacity(size)
    }

    pub(super) fn set_deletion_filter(
        &self,
        required_name: Option<StateMachineName>,
        is_deletion: DeletionFilter,
    ) {
        if self.process.is_inherited() {
            return;
        }
        let mut state = self.lock_state();
        match (required_name, state.state_machine) {
            (Some(required), None) => state.deletion_filters.push((required, is_deletion)),
            (Some(required), Some(actual)) if required != actual => {}
            _ => state.core.set_deletion_filter(is_deletion),
        }
    }

    pub(super) fn find_max_request_bytes(&self) -> Option<usize> {
        self.lock_state().core.find_max_request_bytes()
    }

    pub(super) fn get_membership(&self) -> Membership {
        self.lock_state().core.get_membership().clone()
    }

    pub(super) fn get_poll_status(
        &self,
        id: Option<CallId>,
        request: PollRequest,
        start_time: Instant,
    ) -> PollStatus {
        self.lock_state().core.get_poll_status(self.clock.read_monotonic(), id, request, start_time)
    }

    pub(super) fn take_poll_responder(&self, id: CallId) -> Option<PollResponder> {
        self.lock_state().core.take_poll_responder(id)
    }

    /// Returns an error if every replica that could answer a call of this kind is incompatible.
    pub(super) fn find_incompatibility(&self, kind: CallKind) -> Option<ClientError> {
        self.lock_state().find_incompatibility(kind)
    }

    /// Replaces a timeout or a cancellation by its cause, if that is known.
    pub(super) fn explain_error(
        &self,
        kind: CallKind,
        id: CallId,
        error: CallError,
    ) -> ClientError {
        let mut state = self.lock_state();
        if let Some(error) =
            state.required_names.remove(&id).and_then(|name| state.find_name_conflict(name))
        {
            return error;
        }
        if let (Some(name), CallError::Cancelled { execution }) =
            (state.route.deleted_name.clone(), &error)
        {
            let error = ClientError::UnknownGroup { name };
            return if *execution == Execution::NotExecuted {
                error
            } else {
                error.into_unknown_outcome()
            };
        }
        match error {
            CallError::Timeout { execution: Execution::NotExecuted, .. } => {
                state.find_incompatibility(kind).unwrap_or(error.into())
            }
            _ => error.into(),
        }
    }

    /// Completes once every replica that could answer a call of this kind is incompatible.
    pub(super) async fn wait_for_incompatibility(&self, kind: CallKind) -> ClientError {
        loop {
            let link_change = self.link_signal.notified();
            if let Some(error) = self.find_incompatibility(kind) {
                return error;
            }
            link_change.await;
        }
    }

    pub(super) async fn wait_until_connected(&self, timeout: Duration) -> Result<(), ClientError> {
        let mut deadline = self.clock.read_monotonic() + timeout;
        loop {
            let link_change = self.link_signal.notified();
            let now = self.clock.read_monotonic();
            let (error, is_any_incompatible, are_all_incompatible) = match &*self.lock_state() {
                state if state.iter_peers().any(|id| state.is_connected(id)) => return Ok(()),
                State { route: RouteState { deleted_name: Some(name), .. }, .. } => {
                    return Err(ClientError::UnknownGroup { name: name.clone() });
                }
                state => (
                    state.iter_peers().find_map(|id| state.to_error(id)),
                    state.iter_peers().any(|id| state.is_incompatible(id)),
                    state.are_all_incompatible(),
                ),
            };
            match error {
                Some(error) if now >= deadline || are_all_incompatible => return Err(error),
                Some(_) if is_any_incompatible => {
                    deadline = deadline.min(now + INCOMPATIBILITY_TIMEOUT)
                }
                None if now >= deadline => {
                    let addresses = self
                        .lock_state()
                        .peers
                        .iter_addresses()
                        .flat_map(|(_, addresses)| addresses)
                        .copied()
                        .collect();
                    return Err(ClientError::Unreachable { timeout, addresses });
                }
                _ => {}
            }
            let _ = self.runtime.limit_time(deadline - now, link_change).await;
        }
    }

    pub(super) fn close(&self) {
        if self.process.is_inherited() {
            return;
        }
        self.update_state(|state, now| {
            if !std::mem::replace(&mut state.is_closed, true) {
                state.is_close_pending = state.is_connected(state.core.get_entry_point())
                    && state.core.get_session().is_some();
                state.core.close(now);
            }
        });
        self.timer_signal.notify_one();
    }

    pub(super) async fn wait_until_stopped(&self) {
        if !self.process.is_inherited() {
            self.stopped_signal.wait().await;
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Runs `update` under the mutex, and performs the actions that it causes.
    fn update_state<T>(&self, update: impl FnOnce(&mut State, Instant) -> T) -> T {
        let mut state = self.lock_state();
        let now = self.clock.read_monotonic();
        let output = update(&mut state, now);
        state.update_connections(now);
        let mut completions = Vec::new();
        while let Some(action) = state.core.poll_action() {
            match action {
                ClientAction::Send(replica, message) => {
                    let is_close = matches!(message.payload, Payload::CloseSession(_));
                    state.send_message(replica, message);
                    if is_close && state.is_closed {
                        state.send_close_query(replica);
                    }
                }
                ClientAction::Complete(id, result) => {
                    completions.extend(state.result_senders.remove(&id).zip(Some(result)));
                }
            }
        }
        let deadline = state.core.get_next_deadline();
        let is_timer_late = deadline.is_some_and(|d| state.timer_time.is_none_or(|time| d < time));
        if is_timer_late {
            state.timer_time = deadline;
        }
        // A waker may run arbitrary code, such as dropping a call, so none runs under the mutex.
        drop(state);
        if is_timer_late {
            self.timer_signal.notify_one();
        }
        if !completions.is_empty() {
            completions.into_iter().for_each(|(sender, result)| drop(sender.send(result)));
            self.completion_signal.notify_waiters();
        }
        output
    }

    fn handle_event(&self, event: ClientEvent) {
        let (replica, link) = match event {
            ClientEvent::Messages(_, messages) => return self.handle_messages(messages),
            ClientEvent::RequestInTransit(replica) => {
                return self
                    .update_state(|state, now| state.core.handle_request_in_transit(now, replica));
            }
            ClientEvent::DataArriving(replica) => {
                return self
                    .update_state(|state, now| state.core.handle_data_in_transit(now, replica));
            }
            ClientEvent::Identified(name) => return self.identify_cluster(name),
            ClientEvent::Silent(replica) => {
                return self.update_state(|state, now| state.core.handle_silence(now, replica));
            }
            ClientEvent::Connected(replica) => (replica, Link::Up),
            ClientEvent::Disconnected(replica, cause)
                if cause.is_permanent() || cause.is_waiting_to_start() =>
            {
                (replica, Link::Incompatible(cause))
            }
            ClientEvent::Disconnected(replica, _) => (replica, Link::Down),
        };
        self.update_state(|state, now| {
            // The transport may report on a link before it sees the command that removes it.
            if state.dialed.contains(replica) {
                state.set_network_link(now, replica, link);
            }
        });
        self.timer_signal.notify_one();
        self.link_signal.notify_waiters();
    }

    fn handle_messages(&self, messages: impl IntoIterator<Item = Message>) {
        let (mut is_close_delivered, mut may_change_peers) = (false, false);
        self.update_state(|state, now| {
            for message in messages {
                is_close_delivered |=
                    matches!(message.payload, Payload::StatusReply(CLOSE_QUERY, _));
                may_change_peers |= match message.payload {
                    Payload::MembershipNotification(..) => true,
                    Payload::Reply(..) => !std::mem::replace(&mut state.has_reply, true),
                    _ => false,
                };
                state.core.handle_message(now, message);
            }
            if may_change_peers {
                self.shared_membership.record_membership(state.core.get_membership());
            }
        });
        if may_change_peers {
            self.timer_signal.notify_one();
        }
        if is_close_delivered {
            self.close_delivered_signal.notify_one();
        }
    }

    /// Uses `link` instead of the network for its replica, until that stops.
    pub(super) fn attach_local_link(
        self: &Arc<Self>,
        link: LocalLink,
        mut receiver: UnboundedReceiver<Message>,
    ) {
        let (driver, replica) = (Arc::clone(self), link.replica);
        self.update_state(|state, now| {
            state.local = Some((link, state.links[replica.to_index()].clone()));
            state.set_link(now, replica, Link::Up);
            state.core.set_nearest_replica(now, Some(replica));
        });
        self.runtime.handle.spawn(async move {
            let mut messages = Vec::new();
            while tokio::select! {
                count = receiver.recv_many(&mut messages, MAX_LOCAL_BATCH_COUNT) => count > 0,
                () = driver.wait_until_stopped() => false,
            } {
                driver.handle_messages(messages.drain(..));
            }
            driver.update_state(|state, now| {
                let (_, hidden_link) =
                    state.local.take().expect("only this task detaches the link");
                state.set_link(now, replica, hidden_link);
                state.core.set_nearest_replica(now, None);
            });
        });
    }
}

impl State {
    fn iter_peers(&self) -> impl Iterator<Item = ReplicaId> {
        self.peers.iter_addresses().map(|(replica, _)| replica)
    }

    fn is_connected(&self, replica: ReplicaId) -> bool {
        matches!(self.links[replica.to_index()], Link::Up)
    }

    /// Makes the addresses follow the membership. Returns whether a lookup may yet change one.
    fn update_peers(&mut self, now: Instant) -> bool {
        self.expire_route(now);
        let membership = self.core.get_membership();
        let is_settled = |replica: ReplicaId| {
            !self.dialed.contains(replica) || matches!(self.links[replica.to_index()], Link::Up)
        };
        for (replica, addresses) in self.peers.update_peers(membership, self.has_reply, is_settled)
        {
            self.required = None;
            if self.dialed.contains(replica) {
                self.dial_replica(now, replica, &addresses);
            }
        }
        let mut unconnected = self.dialed.iter().filter(|&id| !self.is_connected(id));
        unconnected.any(|id| self.peers.has_host_name(id))
    }

    /// Dials the replicas that the core requires, and closes the connections to the others.
    fn update_connections(&mut self, now: Instant) {
        while self.transport.is_some()
            && let required = self.core.find_required_replicas()
            && self.required.replace(required) != Some(required)
        {
            let addresses: BTreeMap<_, _> = self
                .peers
                .iter_addresses()
                .map(|(id, addresses)| (id, addresses.to_vec()))
                .collect();
            let replicas = required.unwrap_or_else(|| addresses.keys().copied().collect());
            let replicas = replicas.iter().chain(self.peers.route_names.keys().copied()).collect();
            let previous = std::mem::replace(&mut self.dialed, replicas);
            for replica in ReplicaSet(previous.0 ^ replicas.0).iter() {
                if replicas.contains(replica) {
                    self.dial_replica(
                        now,
                        replica,
                        addresses.get(&replica).map_or(&[], Vec::as_slice),
                    );
                } else if let Some(transport) = &self.transport {
                    transport.remove_replica(replica);
                    self.set_network_link(now, replica, Link::Untried);
                }
            }
        }
    }

    /// An address that cannot be dialed leaves the replica disconnected.
    fn dial_replica(&mut self, now: Instant, replica: ReplicaId, addresses: &[SocketAddr]) {
        if let Some(transport) = &self.transport
            && transport
                .set_member_addresses(replica, self.peers.find_node(replica), addresses)
                .is_err()
        {
            transport.remove_replica(replica);
            self.set_network_link(now, replica, Link::Down);
        }
    }

    fn find_name_conflict(&self, expected: StateMachineName) -> Option<ClientError> {
        let actual = self.state_machine.filter(|&actual| actual != expected)?;
        Some(ClientError::WrongStateMachine { expected, actual })
    }

    fn are_all_incompatible(&self) -> bool {
        self.iter_peers().all(|id| self.is_incompatible(id))
    }

    /// Returns whether waiting for `replica` is useless. A host name that leads to another replica of the cluster
    /// may have a stale DNS record.
    fn is_incompatible(&self, replica: ReplicaId) -> bool {
        match self.links.get(replica.to_index()) {
            Some(Link::Incompatible(
                ConnectionError::WrongReplica { .. } | ConnectionError::WrongNode { .. },
            )) => !self.peers.has_host_name(replica),
            Some(Link::Incompatible(cause)) if cause.is_waiting_to_start() => false,
            link => matches!(link, Some(Link::Incompatible(_))),
        }
    }

    /// Returns an error if every replica that could answer the call is incompatible.
    fn find_incompatibility(&self, kind: CallKind) -> Option<ClientError> {
        if let Some(name) = self.route.deleted_name.clone() {
            return Some(ClientError::UnknownGroup { name });
        }
        match kind {
            CallKind::Read(ReadTarget::Replica(replica))
            | CallKind::Poll(PollRequest { target: ReadTarget::Replica(replica), .. }) => {
                self.to_error(replica).filter(|_| self.is_incompatible(replica))
            }
            // A status query reports the current cause, even a temporary one.
            CallKind::Status(replica) => self.to_error(replica),
            // This spares a request the scan of the peers.
            _ if self.is_connected(self.core.get_entry_point()) => None,
            _ if self.are_all_incompatible() => self.to_error(self.iter_peers().next()?),
            _ => None,
        }
    }

    fn to_error(&self, replica: ReplicaId) -> Option<ClientError> {
        let Link::Incompatible(cause) = self.links.get(replica.to_index())? else { return None };
        let address = *self.peers.iter_addresses().find(|&(id, _)| id == replica)?.1.first()?;
        Some(ClientError::Incompatible { replica, address, cause: cause.clone() })
    }

    fn set_network_link(&mut self, now: Instant, replica: ReplicaId, link: Link) {
        match &mut self.local {
            Some((local, hidden_link)) if local.replica == replica => *hidden_link = link,
            _ => self.set_link(now, replica, link),
        }
    }

    /// `Link::Up` stands for a new connection.
    fn set_link(&mut self, now: Instant, replica: ReplicaId, link: Link) {
        match link {
            Link::Up => self.core.handle_connected(now, replica),
            Link::Untried => self.core.handle_released(now, replica),
            Link::Down | Link::Incompatible(_) => self.core.handle_disconnected(now, replica),
        }
        self.route.deleted_name.take_if(|_| matches!(link, Link::Up));
        self.links[replica.to_index()] = link;
    }

    fn send_message(&self, replica: ReplicaId, message: Message) {
        if let Some((link, _)) = self.local.as_ref().filter(|(link, _)| link.replica == replica) {
            link.send_message(message);
        } else if let Some(transport) = &self.transport {
            transport.send_to_replica(replica, message);
        }
    }

    fn send_close_query(&self, receiver: ReplicaId) {
        let ((epoch, view), payload) = (Default::default(), Payload::RequestStatus(CLOSE_QUERY));
        self.send_message(receiver, Message { epoch, view, sender: CLIENT, receiver, payload });
    }
}

/// Stops the driver when it is dropped, so that no call outlives the runtime that would complete it.
struct TimerTask(Arc<Driver>);

impl TimerTask {
    async fn run_until_closed(self) {
        let driver = &self.0;
        loop {
            let (is_closed, timer_time) = driver.update_state(|state, now| {
                let address_time = state.update_peers(now).then(|| now + ADDRESS_INTERVAL);
                state.core.handle_time(now);
                // The next call's retry time will be later than this, so a client that is idle
                // only between calls does not have to wake this task for each of them.
                let is_active = std::mem::take(&mut state.has_call_since_timer);
                let idle_time = is_active.then(|| now + driver.retry_timeout);
                let deadline = state.core.get_next_deadline().or(idle_time);
                state.timer_time = deadline.into_iter().chain(address_time).min();
                (state.is_closed, state.timer_time)
            });
            let signal = driver.timer_signal.notified();
            match timer_time.map(|time| driver.clock.convert_instant(time)) {
                _ if is_closed => break,
                Some(time) => drop(tokio::time::timeout_at(time.into(), signal).await),
                None => signal.await,
            }
        }
        if driver.lock_state().is_close_pending {
            let delivery = driver.close_delivered_signal.notified();
            let _ = tokio::time::timeout(CLOSE_TIMEOUT, delivery).await;
        }
    }
}

impl Drop for TimerTask {
    fn drop(&mut self) {
        self.0.close();
        let transport = self.0.lock_state().transport.take();
        drop(transport);
        let _ = self.0.stopped_signal.set(());
    }
}
