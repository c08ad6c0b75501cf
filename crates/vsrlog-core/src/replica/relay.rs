//! Carries the session messages of a client that reaches a backup but not the primary.
//!
//! The backup wraps each message with the client's identity. To the primary the client is then a
//! connection like any other, whose id names the backup, and what the primary sends on it returns
//! the same way. Neither side keeps any state.

use super::action::{Action, TraceEvent};
use super::{Phase, Replica};
use crate::entry::Body;
use crate::message::{ForwardedRequest, Lane, MAX_BODY_SIZE, Message, Payload, Relay};
use crate::types::{ClientAddress, ClientIdentity, ClusterId, ConnectionId, ReplicaId, View};

/// The top byte of a relayed connection's id is one more than the id of the backup.
const RELAY_SHIFT: u32 = 56;
const TOKEN_MASK: u64 = (1 << RELAY_SHIFT) - 1;

impl ConnectionId {
    /// Returns the backup through which this connection leads, if any.
    pub(crate) fn find_relay(self) -> Option<ReplicaId> {
        ((self.0 >> RELAY_SHIFT) as u8).checked_sub(1).map(ReplicaId)
    }
}

impl Replica {
    /// Converts a local connection id to its token, or back. A later boot reuses the ids, and must not
    /// pass a late answer to another client.
    fn convert_token(&self, value: u64) -> u64 {
        (value ^ self.boot_id.0) & TOKEN_MASK
    }

    fn send_relayed(&mut self, receiver: ReplicaId, relay: Relay, message: &Message) {
        // The enclosing message names the cluster.
        let body = Body::new(message.encode(ClusterId::default()));
        self.send_to_replica(receiver, Payload::Relay(relay, body));
    }

    /// Handles a message that `client` has addressed to another replica.
    pub(super) fn relay_to_primary(&mut self, client: ClientAddress, message: &Message) {
        if matches!(self.phase, Phase::Backup(_))
            && message.receiver == self.get_primary()
            && message.estimate_size() <= MAX_BODY_SIZE
        {
            self.trace_event(TraceEvent::RelayedClientMessage);
            let token = self.convert_token(client.connection.0);
            if let Payload::Request(request, body) = &message.payload
                && body.get_bytes().len() >= self.config.large_request_bytes
            {
                let client = ClientAddress { connection: ConnectionId(token), ..client };
                return self.forward_large_request(client, *request, body.clone());
            }
            self.send_relayed(
                message.receiver,
                Relay { token, identity: client.identity },
                message,
            );
        } else {
            self.send_view_notice(client.connection);
        }
    }

    /// Sends `message` on `connection`, which may be relayed.
    pub(super) fn route_to_client(&mut self, connection: ConnectionId, message: Message) {
        if let Some(backup) = connection.find_relay() {
            let (token, identity) = (connection.0 & TOKEN_MASK, ClientIdentity::default());
            self.send_relayed(backup, Relay { token, identity }, &message);
        } else {
            self.actions.push_back(Action::SendToClient(connection, message));
        }
    }

    pub(super) fn handle_relay(&mut self, sender: ReplicaId, relay: Relay, body: &Body) {
        let Ok(message) = Message::decode(body.get_bytes().clone(), ClusterId::default()) else {
            return;
        };
        if message.payload.get_lane() == Lane::ToClient {
            // From the sender, the client learns which path works.
            let connection = ConnectionId(self.convert_token(relay.token));
            self.route_to_client(connection, Message { sender: self.id, ..message });
        } else {
            self.handle_relayed_submission(sender, relay, message.payload);
        }
    }

    pub(super) fn handle_forwarded_request(
        &mut self,
        sender: ReplicaId,
        view: View,
        fields: ForwardedRequest,
        body: Body,
    ) {
        self.store_body(sender, &fields, body.clone());
        if self.membership.get_primary(view) == self.id {
            let relay = Relay { token: fields.token, identity: fields.identity };
            self.handle_relayed_submission(sender, relay, Payload::Request(fields.request, body));
        }
    }

    fn handle_relayed_submission(&mut self, sender: ReplicaId, relay: Relay, payload: Payload) {
        let relay_bits = u64::from(sender.0 + 1) << RELAY_SHIFT;
        let connection = ConnectionId(relay_bits | relay.token & TOKEN_MASK);
        self.handle_submission(ClientAddress { connection, identity: relay.identity }, payload);
    }
}
