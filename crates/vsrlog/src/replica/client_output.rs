//! Sends messages to clients from any thread, and knows which clients are behind with their answers.
//!
//! The size of an answer is known only once it exists. So a connection's reads do not start while its
//! earlier answers wait in the transport, which keeps a reader at the speed of its own link.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use vsrlog_core::message::{Lane, Message};
use vsrlog_core::types::ConnectionId;
use vsrlog_transport::{PendingSends, ReplicaTransport};

use super::local_clients::LocalClients;

/// The unsent answers of a connection from which on its reads wait.
const MAX_UNSENT_BYTES: usize = 1 << 20;
/// Smaller answers are not counted. All that a client can have in flight are below the limit.
const MIN_COUNTED_BYTES: usize = 1 << 10;

#[derive(Default)]
struct UnsentAnswers(Mutex<BTreeMap<ConnectionId, usize>>);

impl UnsentAnswers {
    fn lock_sizes(&self) -> MutexGuard<'_, BTreeMap<ConnectionId, usize>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Counts one answer until it is dropped.
struct AnswerCharge {
    unsent: Arc<UnsentAnswers>,
    connection: ConnectionId,
    size: usize,
}

impl Drop for AnswerCharge {
    fn drop(&mut self) {
        let mut sizes = self.unsent.lock_sizes();
        match sizes.get_mut(&self.connection) {
            Some(size) if *size > self.size => *size -= self.size,
            _ => drop(sizes.remove(&self.connection)),
        }
    }
}

/// Reaches a client through memory or the network.
#[derive(Clone)]
pub(super) struct ClientOutput {
    pub(super) local_clients: Arc<LocalClients>,
    transport: Arc<ReplicaTransport>,
    unsent: Arc<UnsentAnswers>,
}

impl ClientOutput {
    pub(super) fn new(local_clients: Arc<LocalClients>, transport: Arc<ReplicaTransport>) -> Self {
        Self { local_clients, transport, unsent: Arc::default() }
    }

    /// Returns whether a read of `connection` may start.
    pub(super) fn can_answer(&self, connection: ConnectionId) -> bool {
        self.unsent.lock_sizes().get(&connection).is_none_or(|&size| size < MAX_UNSENT_BYTES)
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
        if message.payload.get_lane() == Lane::Answers
            && let size @ MIN_COUNTED_BYTES.. = message.estimate_size()
        {
            *self.unsent.lock_sizes().entry(connection).or_default() += size;
            let charge = AnswerCharge { unsent: Arc::clone(&self.unsent), connection, size };
            self.transport.queue_answer(connection, message, charge, pending);
        } else {
            self.transport.queue_for_client(connection, message, pending);
        }
    }
}
