//! Answers an operator's query for stage timestamps. The core has no clock, so it never sees one.

use std::time::Instant;

use vsrlog_format::entry::Body;
use vsrlog_format::message::{CLIENT, Message, Payload};
use vsrlog_format::operator::{OperatorCommand, OperatorReply, decode_command, encode_result};
use vsrlog_format::types::{ClientAddress, ClientRole};

use super::polling_policy::precedes_append;
use super::protocol_host::ProtocolHost;

impl ProtocolHost {
    /// Passes `message` to the protocol, unless it is such a query.
    pub(super) fn dispatch_client_message(&mut self, client: ClientAddress, message: Message) {
        let stages = &self.lifecycle.stages;
        if let Payload::OperatorRequest(id, body) = &message.payload
            && client.identity.get_role() == ClientRole::Operator
            && let Ok(OperatorCommand::SampleStages(query)) = decode_command(body.get_bytes())
        {
            let reply = OperatorReply::SampleStages(stages.answer_query(query, Instant::now()));
            let payload = Payload::OperatorResponse(*id, Body::new(encode_result(&Ok(reply))));
            let response =
                Message { sender: self.lifecycle.replica, receiver: CLIENT, payload, ..message };
            drop(self.clients.queue_message(client.connection, response));
        } else {
            stages.record_message(&message);
            self.has_new_request |= precedes_append(&message.payload);
            self.replica.handle_client_message(client, message);
        }
    }
}
