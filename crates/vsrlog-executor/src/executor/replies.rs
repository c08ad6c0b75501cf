//! Addresses the executor's answers to clients.
//!
//! An answer goes to the connection that last sent its request's number, which may be that of a clone. So
//! each answer says which request executed, and the client compares that with its own.

use bytes::Bytes;
use vsrlog_format::entry::{Body, EntryHeader, LogHead};
use vsrlog_format::message::{CLIENT, Message, Payload, Reply, ReplyUnavailable};
use vsrlog_format::session::{RequestState, RetainedReply};
use vsrlog_format::types::{
    ClientAddress, ClientIdentity, ConnectionId, Epoch, OpNumber, ReplicaId, RequestNumber,
    SessionId, View,
};

use super::{Executor, ExecutorOutput, Retry};

impl<S> Executor<S> {
    fn create_reply(
        &self,
        session: SessionId,
        number: RequestNumber,
        op: OpNumber,
        request_checksum: u64,
        body: &Bytes,
    ) -> Payload {
        let timeline = self.state.get_timeline(op);
        let reply = Reply { session, number, op, request_checksum, timeline, reserved: [0; _] };
        Payload::Reply(reply, Body::new(body.clone()))
    }

    /// Returns the client that waits here for the request at `op`, whose session belongs to `owner`.
    pub(super) fn take_route(
        &mut self,
        op: OpNumber,
        owner: ClientIdentity,
    ) -> Option<ClientAddress> {
        let routes =
            std::iter::from_fn(|| self.routes.pop_front_if(|(route_op, _)| *route_op <= op));
        routes
            .filter(|&(route_op, client)| route_op == op && client.identity == owner)
            .last()
            .map(|(_, client)| client)
    }

    /// Sends the reply to the request with `header`, which has just been applied.
    pub(super) fn send_first_reply(
        &self,
        connection: ConnectionId,
        header: &EntryHeader,
        request_checksum: u64,
        body: &Bytes,
        emit: &mut impl FnMut(ExecutorOutput),
    ) {
        let EntryHeader { session, request_number: number, op, .. } = *header;
        let payload = self.create_reply(session, number, op, request_checksum, body);
        emit(self.address_payload(connection, payload));
    }

    /// Returns whether the request has executed, and `client` may know that.
    pub(super) fn repeat_reply(
        &self,
        Retry { client, session, number }: Retry,
        emit: &mut impl FnMut(ExecutorOutput),
    ) -> bool {
        let sessions = &self.state.sessions;
        if sessions
            .find_registration(session)
            .is_none_or(|registration| registration.owner != client.identity)
        {
            return false;
        }
        let payload = match sessions.find_request(session, number) {
            RequestState::NotExecuted => return false,
            RequestState::Executed(&RetainedReply(op, request_checksum, ref body)) => {
                self.create_reply(session, number, op, request_checksum, body)
            }
            RequestState::ReplyDropped(last_number, chain) => {
                Payload::ReplyUnavailable(ReplyUnavailable { session, number, last_number, chain })
            }
        };
        emit(self.address_payload(client.connection, payload));
        true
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
        ExecutorOutput::SendToClient(connection, message)
    }
}
