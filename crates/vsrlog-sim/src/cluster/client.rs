//! The clients of a cluster: their calls and their connections.

use std::collections::BTreeMap;
use std::time::Duration;

use vsrlog_client_core::{
    CallError, Client, ClientAction, Execution, RandomSource, ReadTarget, Reply, Topology,
};
use vsrlog_executor::state_machine::StateMachine;
use vsrlog_format::entry::Body;
use vsrlog_format::message::{CLIENT, Message, Payload, StatusQuery};
use vsrlog_format::operator::{
    ChangeRefusal, OperatorCommand, OperatorError, decode_result, encode_command,
};
use vsrlog_format::quorum::MAX_REPLICA_COUNT;
use vsrlog_format::types::{
    ClientAddress, ClientIdentity, ClientRole, ConnectionId, Instant, OpNumber, ReplicaId,
    ReplicaSet,
};

use super::host::Input;
use super::{Cluster, Event};
use crate::checker::history::CallKind;
use crate::network::{ClientId, MAX_CLIENT_COUNT, Node};
use crate::random::RngExt;
use crate::state_machine::{CallId, HashChain, MIN_PAYLOAD_SIZE, State, decode_reply, encode_call};

/// Bounds the repetitions of a removal whose verification does not end.
const MAX_OPERATOR_RETRY_COUNT: u32 = 256;

/// The sizes and the timeout of a call.
#[derive(Clone, Copy, Debug)]
pub struct CallOptions {
    /// The size of the request or query in bytes; raised to [`MIN_PAYLOAD_SIZE`].
    pub request_size: usize,
    /// The size of the reply in bytes; raised to [`MIN_PAYLOAD_SIZE`].
    pub reply_size: usize,
    /// The time after which the call fails. The default is one hour.
    pub timeout: Duration,
    /// Whether the request deletes the records of all earlier ones from the history.
    pub deletes_history: bool,
    /// Whether the primary reads all resident records before it admits the request. None of them may be lost.
    pub checks_history: bool,
    /// Whether the state machine stops removing reached deadlines, as one with a bug would.
    pub starts_endless_timer: bool,
}

impl Default for CallOptions {
    fn default() -> Self {
        let timeout = Duration::from_secs(3600);
        Self {
            request_size: MIN_PAYLOAD_SIZE,
            reply_size: MIN_PAYLOAD_SIZE,
            timeout,
            deletes_history: false,
            checks_history: false,
            starts_endless_timer: false,
        }
    }
}

/// The content of a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Answer {
    /// The op of a request, or the last op that was applied before a read.
    pub op: OpNumber,
    /// The state after that op.
    pub state: State,
}

/// Which replica is nearest to a client.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ClientLocation {
    /// Whichever is the primary, so that a script need not follow its requests through another replica.
    /// Such a client is connected to every replica, and sends each request only to the primary.
    #[default]
    AtPrimary,
    /// This one.
    At(ReplicaId),
    /// The one that the client's measurements show.
    Measured,
}

pub(super) struct ClientHost {
    client: Client,
    location: ClientLocation,
    /// The replicas to which it has or makes connections.
    dialed: ReplicaSet,
    /// The client whose certificate this one has, if it is a clone.
    original: Option<ClientId>,
    pending_calls: BTreeMap<vsrlog_client_core::CallId, CallId>,
    connections: [Option<ConnectionId>; MAX_REPLICA_COUNT],
    /// The earliest scheduled [`Event::ClientTimer`].
    timer: Option<Instant>,
    /// The last operator command, and how often it may still be repeated.
    operator_request: Option<(Message, u32)>,
}

impl Cluster {
    /// Starts a client at the primary, and connects it to every running replica.
    pub fn add_client(&mut self) -> ClientId {
        self.add_client_at(ClientLocation::AtPrimary)
    }

    /// Starts a client at `location`, and makes the connections that it requires.
    pub fn add_client_at(&mut self, location: ClientLocation) -> ClientId {
        let id = ClientId(self.clients.len());
        assert!(id.0 < MAX_CLIENT_COUNT, "a cluster has at most {MAX_CLIENT_COUNT} clients");
        let host = self.create_client_host(location);
        self.clients.push(host);
        self.connect_to_all_replicas(id);
        id
    }

    /// Crashes `client` and starts a new one with the same identity. Pending calls never complete.
    pub fn restart_client(&mut self, client: ClientId) {
        self.trace(Node::from(client), format_args!("restarts"));
        self.clients[client.0] = self.create_client_host(self.clients[client.0].location);
        self.history.record_client_restart(client);
        self.connect_to_all_replicas(client);
    }

    /// Crashes `client` and replaces it with a copy of the idle client `original`, as if that one's memory
    /// image were started a second time. Both then use one session, with the same request numbers.
    pub fn clone_client(&mut self, original: ClientId, client: ClientId) {
        self.trace(Node::from(client), format_args!("becomes a clone of {original:?}"));
        let source = &self.clients[original.0];
        assert!(source.client.get_next_deadline().is_none(), "{original:?} is not idle");
        let (copy, original) = (source.client.clone(), source.original.or(Some(original)));
        let host = self.create_client_host(self.clients[client.0].location);
        self.clients[client.0] = ClientHost { client: copy, original, ..host };
        self.history.record_client_restart(client);
        self.connect_to_all_replicas(client);
    }

    /// Fails the pending calls of `client` and ends its session.
    pub fn close_client(&mut self, client: ClientId) {
        self.trace(Node::from(client), format_args!("closes"));
        self.drive_client(client, Client::close);
    }

    /// Returns the protocol state of `client`.
    pub fn get_client(&self, client: ClientId) -> &Client {
        &self.clients[client.0].client
    }

    /// Submits a small request.
    pub fn submit_request(&mut self, client: ClientId) -> CallId {
        self.submit_request_with(client, CallOptions::default())
    }

    /// Submits a request with `options`.
    pub fn submit_request_with(&mut self, client: ClientId, options: CallOptions) -> CallId {
        self.start_call(client, None, options)
    }

    /// Submits a small request and runs until it is answered.
    #[track_caller]
    pub fn commit_request(&mut self, client: ClientId) -> Answer {
        let call = self.submit_request(client);
        self.wait_for_reply(call)
    }

    /// Starts a read that only `replica` may answer.
    pub fn start_read(&mut self, client: ClientId, replica: ReplicaId) -> CallId {
        self.start_read_with(client, ReadTarget::Replica(replica), CallOptions::default())
    }

    /// Starts a read with `options`.
    pub fn start_read_with(
        &mut self,
        client: ClientId,
        target: ReadTarget,
        options: CallOptions,
    ) -> CallId {
        self.start_call(client, Some(target), options)
    }

    /// Sends `command` from `client` to `replica`, and repeats it only while that verifies the copies for a removal.
    /// Only the first client is an operator.
    pub fn send_operator_command(
        &mut self,
        client: ClientId,
        replica: ReplicaId,
        command: &OperatorCommand,
    ) {
        if matches!(command, OperatorCommand::ResetTime { .. }) {
            self.protocol.timestamps.record_reset_request();
        }
        let body = Body::new(encode_command(command));
        // No call has this id, so the client ignores the response.
        let payload = Payload::OperatorRequest(StatusQuery { query_id: u64::MAX }, body);
        let (epoch, view) = (self.get_membership().get_epoch(), Default::default());
        let message = Message { epoch, view, sender: CLIENT, receiver: replica, payload };
        self.clients[client.0].operator_request = Some((message.clone(), MAX_OPERATOR_RETRY_COUNT));
        self.send_message(client, replica, message);
    }

    /// Cancels `call` unless it is complete.
    pub fn cancel_call(&mut self, call: CallId) {
        let client = self.history.get_client(call);
        let mut calls = self.clients[client.0].pending_calls.iter();
        if let Some((&id, _)) = calls.find(|&(_, &pending_call)| pending_call == call) {
            self.drive_client(client, |client, now| client.cancel(now, id));
        }
    }

    /// Returns the incomplete calls of `client`, oldest first.
    pub fn iter_pending_calls(&self, client: ClientId) -> impl ExactSizeIterator<Item = CallId> {
        self.clients[client.0].pending_calls.values().copied()
    }

    /// Returns the result of `call`, or `None` while it is pending.
    pub fn get_result(&self, call: CallId) -> Option<Result<Answer, CallError>> {
        let to_answer = |reply: &Reply| Answer { op: reply.op, state: decode_reply(&reply.body).1 };
        self.history
            .get_result(call)
            .map(|result| result.as_ref().map(to_answer).map_err(Clone::clone))
    }

    /// Returns the op at which any replica has executed the request `call`.
    pub fn find_executed_op(&self, call: CallId) -> Option<OpNumber> {
        self.history.get_execution(call).map(|execution| execution.op)
    }

    /// Runs until `call` is complete.
    #[track_caller]
    pub fn wait_for_result(&mut self, call: CallId) -> Result<Answer, CallError> {
        self.wait_until(|cluster| cluster.history.get_result(call).is_some());
        self.get_result(call).expect("the call is complete")
    }

    /// Runs until `call` is complete, and panics if it failed.
    #[track_caller]
    pub fn wait_for_reply(&mut self, call: CallId) -> Answer {
        match self.wait_for_result(call) {
            Ok(answer) => answer,
            Err(error) => panic!("{call:?} failed: {error}"),
        }
    }

    /// Closes the connection between `client` and `replica`. A new one follows shortly if `replica`
    /// is running.
    pub fn reset_connection(&mut self, client: ClientId, replica: ReplicaId) {
        self.clients[client.0].connections[replica.to_index()] = None;
        for event in [Event::Disconnect(client, replica), Event::Connect(client, replica)] {
            let options = &self.network.options;
            let delay = self.rng.sample_duration(options.min_delay, 8 * options.max_delay);
            self.schedule_event(self.now + delay, event);
        }
    }

    fn create_client_host(&mut self, location: ClientLocation) -> ClientHost {
        let mut config = self.options.client.clone();
        if location == ClientLocation::AtPrimary {
            config.min_copied_request_bytes = usize::MAX;
        }
        let mut client = Client::new(
            self.now,
            self.get_membership().clone(),
            config,
            RandomSource::from_seed(self.rng.u128(..)),
            Topology::default(),
        );
        client.set_deletion_filter(HashChain::frees_space);
        ClientHost {
            client,
            location,
            dialed: self.iter_replicas().collect(),
            original: None,
            pending_calls: BTreeMap::new(),
            connections: [None; MAX_REPLICA_COUNT],
            timer: None,
            operator_request: None,
        }
    }

    /// Moves the clients that are at the primary to `primary`, which has started a view.
    pub(super) fn move_clients_to_primary(&mut self, primary: ReplicaId) {
        for client in self.iter_clients() {
            if self.clients[client.0].location == ClientLocation::AtPrimary {
                self.drive_client(client, |client, now| {
                    client.set_nearest_replica(now, Some(primary))
                });
            }
        }
    }

    /// Makes and closes the connections of a client that is not at the primary.
    fn update_connections(&mut self, client: ClientId) {
        let all_replicas = self.iter_replicas().collect();
        let host = &mut self.clients[client.0];
        let required = host.client.find_required_replicas();
        // An operator's commands bypass the client, which does not know that they need connections.
        let is_operator = get_identity(client).get_role() == ClientRole::Operator;
        let required =
            required.filter(|_| host.location != ClientLocation::AtPrimary && !is_operator);
        let required = required.unwrap_or(all_replicas);
        let previous = std::mem::replace(&mut host.dialed, required);
        for replica in ReplicaSet(previous.0 ^ required.0).iter() {
            if required.contains(replica) {
                self.reset_connection(client, replica);
            } else {
                let host = &mut self.clients[client.0];
                host.connections[replica.to_index()] = None;
                host.client.handle_released(self.now, replica);
            }
        }
    }

    fn connect_to_all_replicas(&mut self, client: ClientId) {
        let nearest = match self.clients[client.0].location {
            ClientLocation::AtPrimary => self.find_primary(),
            ClientLocation::At(replica) => Some(replica),
            ClientLocation::Measured => None,
        };
        self.drive_client(client, |client, now| client.set_nearest_replica(now, nearest));
        for replica in self.iter_replicas() {
            self.connect_client(client, replica);
            self.report_disconnection(client, replica);
        }
    }

    fn start_call(
        &mut self,
        client: ClientId,
        read_target: Option<ReadTarget>,
        options: CallOptions,
    ) -> CallId {
        let kind = if read_target.is_some() { CallKind::Read } else { CallKind::Request };
        let call = self.history.record_invocation(client, kind);
        self.trace(Node::from(client), format_args!("starts {call:?}: {kind:?} {options:?}"));
        let body = Body::new(encode_call(call, options));
        let (host, deadline) = (&mut self.clients[client.0], self.now + options.timeout);
        let accepted = match read_target {
            Some(target) => host.client.read(self.now, target, body, deadline),
            None => host.client.submit(self.now, body, deadline),
        };
        match accepted {
            Ok(id) => assert!(host.pending_calls.insert(id, call).is_none(), "{id:?} was reused"),
            Err(error) => self.history.record_result(call, Err(error)),
        }
        self.drive_client(client, |_, _| {});
        call
    }

    pub(super) fn connect_client(&mut self, client: ClientId, replica: ReplicaId) {
        if !self.is_running(replica)
            || !self.clients[client.0].dialed.contains(replica)
            || self.find_client_address(client, replica).is_some()
        {
            return;
        }
        self.connection_count += 1;
        let id = ConnectionId((self.connection_count * MAX_CLIENT_COUNT + client.0) as u64);
        self.clients[client.0].connections[replica.to_index()] = Some(id);
        self.push_input(replica, Input::ClientConnected(id));
        self.drive_client(client, |client, now| client.handle_connected(now, replica));
    }

    pub(super) fn report_disconnection(&mut self, client: ClientId, replica: ReplicaId) {
        if self.clients[client.0].dialed.contains(replica)
            && self.find_client_address(client, replica).is_none()
        {
            self.drive_client(client, |client, now| client.handle_disconnected(now, replica));
        }
    }

    /// Returns the address under which `replica` sees `client`, if they are connected.
    pub(super) fn find_client_address(
        &self,
        client: ClientId,
        replica: ReplicaId,
    ) -> Option<ClientAddress> {
        let connection = self.clients[client.0].connections[replica.to_index()]?;
        let identity = get_identity(self.clients[client.0].original.unwrap_or(client));
        Some(ClientAddress { connection, identity })
    }

    /// Returns the client at the other end of `connection`, if that is still open.
    pub(super) fn find_client(&self, replica: ReplicaId, id: ConnectionId) -> Option<ClientId> {
        let client = ClientId(id.0 as usize % MAX_CLIENT_COUNT);
        let host = self.clients.get(client.0)?;
        (host.connections[replica.to_index()] == Some(id)).then_some(client)
    }

    pub(super) fn deliver_to_client(&mut self, client: ClientId, message: Message) {
        if let Payload::OperatorResponse(_, body) = &message.payload
            && let Err(OperatorError::ChangeRefused(ChangeRefusal::CopiesNotVerified { .. })) =
                decode_result(body.get_bytes())
            && let Some((request, retry_count @ 1..)) = &mut self.clients[client.0].operator_request
        {
            *retry_count -= 1;
            let request = request.clone();
            self.send_message(client, request.receiver, request);
        }
        self.drive_client(client, |client, now| client.handle_message(now, message));
    }

    pub(super) fn handle_client_timer(&mut self, client: ClientId) {
        if self.clients[client.0].timer.take_if(|time| *time <= self.now).is_some() {
            self.drive_client(client, Client::handle_time);
        }
    }

    /// Passes one event to a client and performs its actions.
    fn drive_client(&mut self, client: ClientId, handle_event: impl FnOnce(&mut Client, Instant)) {
        handle_event(&mut self.clients[client.0].client, self.now);
        self.update_connections(client);
        while let Some(action) = self.clients[client.0].client.poll_action() {
            match action {
                ClientAction::Send(replica, message) => {
                    self.protocol.sessions.observe_client_message(&message.payload);
                    self.send_message(client, replica, message)
                }
                ClientAction::Complete(id, result) => {
                    let call = self.clients[client.0].pending_calls.remove(&id);
                    let call =
                        call.unwrap_or_else(|| panic!("{id:?} completed but is not pending"));
                    let op = result.as_ref().map(|reply| reply.op);
                    self.trace(Node::from(client), format_args!("completes {call:?}: {op:?}"));
                    self.coverage.record_mark(describe_result(&result));
                    self.history.record_result(call, result);
                }
            }
        }
        let host = &mut self.clients[client.0];
        let Some(deadline) = host.client.get_next_deadline() else { return };
        let deadline = deadline.max(self.now);
        if host.timer.is_none_or(|time| deadline < time) {
            host.timer = Some(deadline);
            self.schedule_event(deadline, Event::ClientTimer(client));
        }
    }
}

/// The first client has an operator's certificate.
fn get_identity(client: ClientId) -> ClientIdentity {
    ClientIdentity::new((client.0 as u128 + 1) << 1, client.0 == 0)
}

fn describe_result(result: &Result<Reply, CallError>) -> &'static str {
    match result {
        Ok(_) => "call: Answered",
        Err(CallError::SessionExpired) => "call: SessionExpired",
        Err(CallError::SessionConflict { execution: Execution::NotExecuted }) => {
            "call: ReplyOfClone"
        }
        Err(CallError::SessionConflict { .. }) => "call: SessionConflict",
        Err(CallError::ReplyUnavailable) => "call: ReplyUnavailable",
        Err(error) if error.get_execution() == Execution::NotExecuted => "call: NotExecuted",
        Err(_) => "call: OutcomeUnknown",
    }
}
