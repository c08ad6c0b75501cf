//! Connects clients in the replica's process to it without the network.
//!
//! To the protocol, such a client is a connection like any other. The channels have no bound of
//! their own: a client limits what it has in flight, and so what is queued here.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use vsrlog_client::client::LocalLink;
use vsrlog_format::message::Message;
use vsrlog_format::types::{ClientAddress, ConnectionId, ReplicaId};

use super::protocol_host::Event;
use super::protocol_runner::ProtocolRunner;

/// The transport's ids are below this range, and those of relayed connections above it.
const LOCAL_CONNECTION_IDS: Range<u64> = 1 << 55..1 << 56;

/// The replica's ends of the links. Dropping it, when the replica stops, closes them.
pub(super) struct LocalClients {
    replica: ReplicaId,
    protocol: Weak<ProtocolRunner>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    senders: BTreeMap<ConnectionId, UnboundedSender<Message>>,
    connection_count: u64,
}

impl LocalClients {
    pub(super) fn new(replica: ReplicaId, protocol: &Arc<ProtocolRunner>) -> Arc<Self> {
        Arc::new(Self { replica, protocol: Arc::downgrade(protocol), state: Mutex::default() })
    }

    /// Returns the client's end of a new link. `owner` must be that of its certificate, so that
    /// its session also works over the network.
    pub(super) fn open_link(
        &self,
        owner: &crate::certificates::Identity,
    ) -> (LocalLink, UnboundedReceiver<Message>) {
        let (sender, receiver) = unbounded_channel();
        let mut state = self.lock_state();
        state.connection_count += 1;
        let connection = ConnectionId(LOCAL_CONNECTION_IDS.start + state.connection_count);
        state.senders.retain(|_, sender| !sender.is_closed());
        state.senders.insert(connection, sender);
        drop(state);
        let (protocol, address) = (
            Weak::clone(&self.protocol),
            ClientAddress { connection, identity: owner.to_client_identity() },
        );
        let send_event = move |event| {
            if let Some(protocol) = protocol.upgrade() {
                protocol.send_event(event);
            }
        };
        send_event(Event::LocalClientConnected(connection, Box::new(owner.to_caller_name())));
        let send_message =
            move |message| send_event(Event::LocalClientMessage(address, Box::new(message)));
        (LocalLink::new(self.replica, send_message), receiver)
    }

    /// Delivers `message` if `connection` is local, and otherwise returns it.
    pub(super) fn try_deliver(
        &self,
        connection: ConnectionId,
        message: Message,
    ) -> Option<Message> {
        if !LOCAL_CONNECTION_IDS.contains(&connection.0) {
            return Some(message);
        }
        if let Some(sender) = self.lock_state().senders.get(&connection) {
            let _ = sender.send(message);
        }
        None
    }

    pub(super) fn deliver_to_all(&self, message: &Message) {
        self.lock_state().senders.retain(|_, sender| sender.send(message.clone()).is_ok());
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
