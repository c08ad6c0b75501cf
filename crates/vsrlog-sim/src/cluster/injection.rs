//! Client messages without a client, for scripts that need more sessions than there are clients.

use vsrlog_format::entry::Body;
use vsrlog_format::message::{CLIENT, Message, Payload, Request};
use vsrlog_format::types::{ReplicaId, View};

use super::Cluster;
use crate::checker::history::CallKind;
use crate::network::{ClientId, Packet};
use crate::state_machine::{CallId, encode_call};

impl Cluster {
    /// Delivers `payload` to `replica` on the connection of `client`, which does not know of it.
    pub fn inject_client_message(
        &mut self,
        client: ClientId,
        replica: ReplicaId,
        payload: Payload,
    ) {
        let epoch = self.get_membership().get_epoch();
        let message = Message { epoch, view: View(0), sender: CLIENT, receiver: replica, payload };
        self.inject_packets([Packet {
            source: client.into(),
            destination: replica.into(),
            message,
        }]);
    }

    /// Injects `request` with a body of `size` bytes. The call is never retried and never
    /// completes; [`Cluster::find_executed_op`] gives its outcome.
    pub fn inject_request(
        &mut self,
        client: ClientId,
        replica: ReplicaId,
        request: Request,
        size: usize,
    ) -> CallId {
        let call = self.history.record_invocation(client, CallKind::Request);
        let body = Body::new(encode_call(
            call,
            crate::CallOptions { request_size: size, ..Default::default() },
        ));
        self.inject_client_message(client, replica, Payload::Request(request, body));
        call
    }
}
