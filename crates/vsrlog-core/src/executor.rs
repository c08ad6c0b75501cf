//! Applies committed entries to the session table and the state machine, and produces replies.
//!
//! The executor runs on its own thread, so that a slow state machine never delays the protocol.
//! It takes commands from the [`Replica`](crate::Replica) in order and decides nothing itself.

use std::collections::BTreeMap;

use bytes::Bytes;
use zerocopy::FromBytes;

use crate::config::ProtocolConfig;
use crate::entry::{Body, Entry, EntryKind, EntryRange, LogHead, MAX_PAYLOAD_SIZE};
use crate::message::{CLIENT, Message, Payload};
use crate::message::{ReadReply, Registered, Rejection, RejectionReason, Reply};
use crate::session::{Registration, RequestState, SessionSummary, SessionTable};
use crate::state_machine::{ApplyContext, StateMachine};
use crate::types::{ConnectionId, OpNumber, ReplicaId, RequestNumber, SessionId, View};

/// An instruction from the replica.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the fields are described with their variants")]
pub enum ExecutorCommand {
    /// Applies the next committed entries.
    Apply(EntryRange),
    /// Reports the session table to the new primary of `view`.
    LoadSessions { view: View },
    /// Sends the replies of `session` to `connection` until the next view starts.
    RouteReplies { session: SessionId, connection: ConnectionId },
    /// Repeats the reply to a request, or to the registration if `number` is zero. Does nothing if
    /// it has not been applied yet.
    RepeatReply { session: SessionId, number: RequestNumber },
    /// Answers `query` from the current state.
    Read { connection: ConnectionId, read_id: u64, query: Bytes },
}

/// A report to the replica.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the fields are described with their variants")]
pub enum ExecutorEvent {
    /// Every entry up to this op is applied.
    Applied(OpNumber),
    /// The answer to [`ExecutorCommand::LoadSessions`].
    SessionsLoaded { view: View, sessions: Vec<SessionSummary> },
    /// A [`ExecutorCommand::Read`] of `query_bytes` was answered.
    ReadAnswered { query_bytes: usize },
    /// A [`ExecutorCommand::RouteReplies`] or [`ExecutorCommand::RepeatReply`] was performed.
    SessionCommandDone,
}

/// A result of a command.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ExecutorOutput {
    /// Send this message to a client.
    SendToClient(ConnectionId, Message),
    /// Pass this event to [`Replica::handle_executor_event`](crate::Replica).
    Event(ExecutorEvent),
}

/// A state machine with exactly-once sessions.
#[derive(Clone, Debug)]
pub struct Executor<S> {
    replica: ReplicaId,
    config: ProtocolConfig,
    state_machine: S,
    sessions: SessionTable,
    applied: LogHead,
    /// Not replicated: only the primary has routes, so only the primary replies.
    routes: BTreeMap<SessionId, ConnectionId>,
}

impl<S: StateMachine> Executor<S> {
    /// Creates an executor for a state machine in its initial state.
    pub fn new(replica: ReplicaId, config: &ProtocolConfig, state_machine: S) -> Self {
        Self {
            replica,
            config: config.clone(),
            state_machine,
            sessions: SessionTable::new(config.max_retained_reply_bytes),
            applied: LogHead::default(),
            routes: BTreeMap::new(),
        }
    }

    /// Returns the state machine.
    pub fn get_state_machine(&self) -> &S {
        &self.state_machine
    }

    /// Returns the last applied entry. After a panic in `apply`, the next op caused it.
    pub fn get_applied_head(&self) -> LogHead {
        self.applied
    }

    /// Performs `command`, and passes each result to `emit` as soon as it exists.
    pub fn handle_command(
        &mut self,
        command: ExecutorCommand,
        emit: &mut impl FnMut(ExecutorOutput),
    ) {
        if matches!(
            command,
            ExecutorCommand::RouteReplies { .. } | ExecutorCommand::RepeatReply { .. }
        ) {
            emit(ExecutorOutput::Event(ExecutorEvent::SessionCommandDone));
        }
        match command {
            ExecutorCommand::Apply(entries) => {
                entries.iter().for_each(|entry| self.apply_entry(entry, emit));
                emit(ExecutorOutput::Event(ExecutorEvent::Applied(self.applied.op)));
            }
            ExecutorCommand::LoadSessions { view } => {
                let sessions = self.sessions.summarize_sessions();
                emit(ExecutorOutput::Event(ExecutorEvent::SessionsLoaded { view, sessions }));
            }
            ExecutorCommand::RouteReplies { session, connection } => {
                self.routes.insert(session, connection);
            }
            ExecutorCommand::RepeatReply { session, number: RequestNumber(0) } => {
                self.send_registered(session, emit);
            }
            ExecutorCommand::RepeatReply { session, number } => {
                match self.sessions.find_request(session, number) {
                    RequestState::NotExecuted => {}
                    RequestState::Executed(op, reply) => {
                        self.send_reply(Reply { session, number, op }, Some(reply), emit);
                    }
                    RequestState::ReplyDropped => {
                        self.send_reply(Reply { session, number, op: OpNumber(0) }, None, emit);
                    }
                }
            }
            ExecutorCommand::Read { connection, read_id, query } => {
                let result = self.state_machine.read(&query);
                let payload = if result.len() <= MAX_PAYLOAD_SIZE {
                    Payload::ReadReply(
                        ReadReply { read_id, op: self.applied.op },
                        Body::new(result),
                    )
                } else {
                    let reason = RejectionReason::ReadTooLarge;
                    Payload::Rejection(Rejection { reason, session: SessionId(0), id: read_id })
                };
                emit(self.address_payload(connection, payload));
                emit(ExecutorOutput::Event(ExecutorEvent::ReadAnswered {
                    query_bytes: query.len(),
                }));
            }
        }
    }

    fn apply_entry(&mut self, entry: &Entry, emit: &mut impl FnMut(ExecutorOutput)) {
        let header = entry.get_header();
        assert!(
            header.op == self.applied.op + 1 && header.parent_checksum == self.applied.checksum,
            "op {} does not continue the applied log, which ends at op {}",
            header.op,
            self.applied.op
        );
        match header.kind {
            EntryKind::ViewStart => self.routes.clear(),
            EntryKind::Register => {
                let registration = Registration::read_from_bytes(entry.get_body())
                    .expect("the primary wrote a registration");
                self.sessions.register_session(SessionId(header.op.0), registration);
                self.send_registered(SessionId(header.op.0), emit);
            }
            EntryKind::Request => {
                let context = ApplyContext::new(header.op, header.timestamp);
                let reply = self.state_machine.apply(&context, entry.get_body());
                // A boxed slice has no spare capacity that the reply budget would not count.
                let reply =
                    (reply.len() <= MAX_PAYLOAD_SIZE).then(|| reply.into_boxed_slice().into());
                let (session, number) = (header.session, header.request_number);
                self.send_reply(Reply { session, number, op: header.op }, reply.as_ref(), emit);
                self.sessions.record_reply(header, reply);
            }
            EntryKind::Expire => {
                self.sessions.expire_session(header.session);
                self.routes.remove(&header.session);
            }
        }
        self.applied = header.to_head();
    }

    fn send_registered(&self, session: SessionId, emit: &mut impl FnMut(ExecutorOutput)) {
        if let Some(&connection) = self.routes.get(&session)
            && let Some(registration) = self.sessions.find_registration(session)
        {
            let registered = Registered {
                nonce: registration.nonce,
                session,
                session_timeout_ms: self.config.session_timeout_ms,
                max_request_bytes: self.config.max_request_bytes as u32,
                max_requests_in_flight: self.config.max_requests_in_flight.into(),
            };
            emit(self.address_payload(connection, Payload::Registered(registered)));
        }
    }

    fn send_reply(
        &self,
        reply: Reply,
        body: Option<&Bytes>,
        emit: &mut impl FnMut(ExecutorOutput),
    ) {
        let Some(&connection) = self.routes.get(&reply.session) else { return };
        let payload = match body {
            Some(body) => Payload::Reply(reply, Body::new(body.clone())),
            None => Payload::Rejection(Rejection {
                reason: RejectionReason::ReplyUnavailable,
                session: reply.session,
                id: reply.number.0,
            }),
        };
        emit(self.address_payload(connection, payload));
    }

    fn address_payload(&self, connection: ConnectionId, payload: Payload) -> ExecutorOutput {
        let LogHead { epoch, view, .. } = self.applied;
        let message = Message { epoch, view, sender: self.replica, receiver: CLIENT, payload };
        ExecutorOutput::SendToClient(connection, message)
    }
}
