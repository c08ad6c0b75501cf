//! Addresses the executor's answers to clients.
//!
//! An answer goes to the connection that last used the session, which is not always the one that sent the
//! request. So each answer says which request executed, and the client compares that with its own.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{Executor, ExecutorEvent, ExecutorOutput};
use crate::entry::{Body, EntryHeader, LogHead};
use crate::message::{CLIENT, Message, Payload, Registered, Reply, ReplyUnavailable};
use crate::session::{RequestState, RetainedReply, SessionTable};
use crate::types::{
    ClientAddress, ConnectionId, Epoch, OpNumber, ReplicaId, RequestNumber, SessionId, View,
};

/// A backup answers a large request only if that is this many times larger than its reply, and under
/// a light load any request whose reply fits into one packet. Both bound the additional traffic.
const MIN_REQUEST_TO_REPLY_RATIO: usize = 16;
const MAX_SMALL_REPLY_BYTES: usize = 1024;

/// The connections to which replies go. They are not replicated.
#[derive(Debug, Default)]
pub(super) struct Routes {
    /// The view whose primary this replica was when it learned the routes.
    view: View,
    /// At the primary: the connection of each session.
    connections: BTreeMap<SessionId, ConnectionId>,
    /// At a backup: the live sessions that await replies from it.
    awaited: BTreeMap<SessionId, ConnectionId>,
}

impl Routes {
    /// Forgets the routes of views before `view`, in which a session id may have had another owner.
    pub(super) fn advance_view(&mut self, view: View) {
        if view > self.view {
            self.view = view;
            self.connections.clear();
        }
    }

    pub(super) fn insert_route(
        &mut self,
        view: View,
        session: SessionId,
        connection: ConnectionId,
    ) {
        self.advance_view(view);
        if view == self.view {
            self.connections.insert(session, connection);
        }
    }

    pub(super) fn remove_route(&mut self, session: SessionId) {
        self.connections.remove(&session);
        self.awaited.remove(&session);
    }

    pub(super) fn retain_awaited(&mut self, sessions: &SessionTable) {
        self.awaited.retain(|&session, _| sessions.find_registration(session).is_some());
    }
}

impl<S> Executor<S> {
    pub(super) fn is_session_owner(&self, session: SessionId, client: ClientAddress) -> bool {
        self.state.sessions.find_registration(session).is_some_and(|it| it.owner == client.identity)
    }

    pub(super) fn await_replies(&mut self, session: SessionId, client: ClientAddress) {
        if self.is_session_owner(session, client) {
            self.routes.awaited.insert(session, client.connection);
        }
    }

    /// Sends the reply to the request with `header`, which has just been applied.
    pub(super) fn send_first_reply(
        &self,
        header: &EntryHeader,
        request_checksum: u64,
        body: &Bytes,
        emit: &mut impl FnMut(ExecutorOutput),
    ) {
        let EntryHeader { session, request_number: number, op, .. } = *header;
        let request_size = header.body_size as usize;
        let is_large = request_size >= self.config.large_request_bytes;
        let is_worthwhile = is_large && body.len() <= request_size / MIN_REQUEST_TO_REPLY_RATIO
            || body.len() <= MAX_SMALL_REPLY_BYTES && self.get_min_awaited_bytes() == 0;
        let find_awaiting = || is_worthwhile.then(|| self.routes.awaited.get(&session)).flatten();
        if let Some(&connection) = self.routes.connections.get(&session).or_else(find_awaiting) {
            let payload = self.create_reply(session, number, op, request_checksum, body);
            emit(self.address_payload(connection, payload));
        }
    }

    pub(super) fn repeat_reply(
        &self,
        session: SessionId,
        number: RequestNumber,
        emit: &mut impl FnMut(ExecutorOutput),
    ) {
        if number == RequestNumber(0) {
            return self.send_registered(session, emit);
        }
        let Some(&connection) = self.routes.connections.get(&session) else { return };
        let payload = match self.state.sessions.find_request(session, number) {
            RequestState::NotExecuted => return,
            RequestState::Executed(&RetainedReply(op, request_checksum, ref body)) => {
                self.create_reply(session, number, op, request_checksum, body)
            }
            RequestState::ReplyDropped(last_number, chain) => {
                Payload::ReplyUnavailable(ReplyUnavailable { session, number, last_number, chain })
            }
        };
        emit(self.address_payload(connection, payload));
    }

    pub(super) fn send_registered(
        &self,
        session: SessionId,
        emit: &mut impl FnMut(ExecutorOutput),
    ) {
        if let Some(&connection) = self.routes.connections.get(&session)
            && let Some(registration) = self.state.sessions.find_registration(session)
        {
            let registered = Registered {
                nonce: registration.nonce,
                session,
                session_timeout_ms: self.config.session_timeout_ms,
                max_request_bytes: self.config.max_request_bytes as u32,
                min_awaited_bytes: self.get_min_awaited_bytes(),
                max_requests_in_flight: self.config.max_requests_in_flight.into(),
            };
            emit(self.address_payload(connection, Payload::Registered(registered)));
        }
    }

    fn create_reply(
        &self,
        session: SessionId,
        number: RequestNumber,
        op: OpNumber,
        request_checksum: u64,
        body: &Bytes,
    ) -> Payload {
        let min_awaited_bytes = self.get_min_awaited_bytes().into();
        let reply = Reply { session, number, op, min_awaited_bytes, request_checksum };
        Payload::Reply(reply, Body::new(body.clone()))
    }

    fn get_min_awaited_bytes(&self) -> u32 {
        let is_light = self.load.is_light(self.config.light_load_ops_per_s);
        if is_light { 0 } else { self.config.large_request_bytes as u32 }
    }

    fn address_payload(&self, connection: ConnectionId, payload: Payload) -> ExecutorOutput {
        self.get_client_sender().address_payload(connection, payload)
    }

    pub(super) fn get_client_sender(&self) -> ClientSender {
        let LogHead { epoch, view, .. } = self.state.applied;
        ClientSender { replica: self.replica, epoch, view }
    }
}

/// The header fields of the executor's messages.
#[derive(Clone, Copy, Debug)]
pub(super) struct ClientSender {
    replica: ReplicaId,
    epoch: Epoch,
    view: View,
}

impl ClientSender {
    pub(super) fn address_payload(
        self,
        connection: ConnectionId,
        payload: Payload,
    ) -> ExecutorOutput {
        let Self { replica, epoch, view } = self;
        let message = Message { epoch, view, sender: replica, receiver: CLIENT, payload };
        match connection.find_relay() {
            None => ExecutorOutput::SendToClient(connection, message),
            Some(_) => {
                ExecutorOutput::Event(ExecutorEvent::RelayedReply(connection, Box::new(message)))
            }
        }
    }
}
