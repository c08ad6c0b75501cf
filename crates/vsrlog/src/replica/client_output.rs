//! Sends messages to clients from any thread.

use std::sync::Arc;

use vsrlog_format::message::{Message, Payload, Rejection, RejectionReason};
use vsrlog_format::types::{ConnectionId, SessionId};
use vsrlog_transport::{PendingSends, ReplicaTransport};

use super::local_clients::LocalClients;
use super::read_progress::{ReadProgress, ReadStage};
use super::response_budget::ResponseBudget;

/// Smaller answers are not counted. All that a client can have in flight are below the limit.
const MIN_COUNTED_BYTES: usize = 1 << 10;
/// A report precedes a larger answer, because a later one would wait behind it in the queue of a slow link.
const MIN_ANNOUNCED_BYTES: usize = 16 << 10;

/// Reaches a client through memory or the network.
#[derive(Clone)]
pub(super) struct ClientOutput {
    pub(super) local_clients: Arc<LocalClients>,
    pub(super) read_progress: Arc<ReadProgress>,
    transport: Arc<ReplicaTransport>,
    response_budget: Arc<ResponseBudget>,
}

impl ClientOutput {
    pub(super) fn new(
        local_clients: Arc<LocalClients>,
        transport: Arc<ReplicaTransport>,
        max_response_bytes: usize,
    ) -> Self {
        Self {
            local_clients,
            read_progress: Arc::default(),
            transport,
            response_budget: Arc::new(ResponseBudget::new(max_response_bytes)),
        }
    }

    /// No later message reaches a client with one of the keys of `revocations`.
    pub(super) fn revoke_keys(&self, revocations: &[crate::identity::Revocation]) {
        self.transport.revoke_keys(revocations);
    }

    /// Returns whether a read of `connection` may start.
    pub(super) fn can_respond(&self, connection: ConnectionId) -> bool {
        self.response_budget.can_respond(connection)
    }

    /// Dropping the result leaves the sending to a network thread.
    pub(super) fn queue_message(&self, connection: ConnectionId, message: Message) -> PendingSends {
        let mut pending = PendingSends::default();
        self.add_message(connection, message, &mut pending);
        pending
    }

    /// Like [`Self::queue_message`], for one of several messages.
    pub(super) fn add_message(
        &self,
        connection: ConnectionId,
        message: Message,
        pending: &mut PendingSends,
    ) {
        let Some(message) = self.local_clients.try_deliver(connection, message) else { return };
        if let Payload::ReadReply(reply, _) | Payload::Entries(reply, _) = &message.payload
            && let size @ MIN_COUNTED_BYTES.. = message.estimate_size()
        {
            let stage =
                self.read_progress.begin_stage(connection, reply.read_id, ReadStage::Transfer);
            // The answer to an earlier attempt is in transit.
            let Some(stage) = stage else { return };
            let Message { epoch, view, sender, receiver, .. } = message;
            let mut queue_notification = |reason| {
                let notification = Rejection { reason, session: SessionId(0), id: reply.read_id };
                let payload = Payload::Rejection(notification);
                let message = Message { epoch, view, sender, receiver, payload };
                self.transport.queue_for_client(connection, message, pending);
            };
            let Some(charge) = self.response_budget.try_charge(connection, size) else {
                return queue_notification(RejectionReason::ReadUnavailable);
            };
            if size >= MIN_ANNOUNCED_BYTES {
                queue_notification(RejectionReason::AnswerInTransit);
            }
            self.transport.queue_response(connection, message, (charge, stage), pending);
        } else {
            self.transport.queue_for_client(connection, message, pending);
        }
    }
}
