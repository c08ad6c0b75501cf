//! A client of one replica without the limits of the real one.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc;
use std::time::Duration;

use vsrlog::{Bytes, Config, ReplicaId};
use vsrlog_format::entry::Body;
use vsrlog_format::message::{CLIENT, Message, Payload, Register, Request};
use vsrlog_format::types::{RequestNumber, SessionId};
use vsrlog_transport::{
    ClientEvent, ClientSocketPool, ClientTransport, ClientTransportConfig, Credentials,
};

const EVENT_TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) enum Received {
    Message(Payload),
    /// Any other event, or messages that count against the inbound limit until they are dropped.
    Event(ClientEvent),
}

pub(crate) struct Flooder {
    transport: ClientTransport,
    replica: ReplicaId,
    received: mpsc::Receiver<Received>,
}

impl Flooder {
    /// Of the messages that arrive, the first `read_count` are read. Later ones stay unread.
    pub(crate) fn connect(config: &Config, replica: ReplicaId, read_count: usize) -> Self {
        let Config { authority_certificate, client_certificate, client_key, .. } = config;
        let credentials = Credentials::load(authority_certificate, client_certificate, client_key);
        let addresses: Vec<std::net::SocketAddr> =
            config.replicas.iter().map(|replica| replica.address.parse().unwrap()).collect();
        let config = ClientTransportConfig::new(config.cluster_id, addresses, credentials.unwrap());
        let (sender, received) = mpsc::channel();
        let message_count = AtomicUsize::new(0);
        let sink = move |event| match event {
            ClientEvent::Messages(_, batch)
                if message_count.fetch_add(batch.len(), Ordering::Relaxed) < read_count =>
            {
                batch.for_each(|message| drop(sender.send(Received::Message(message.payload))));
            }
            event => drop(sender.send(Received::Event(event))),
        };
        let transport = ClientTransport::connect(&ClientSocketPool::new(1), config, sink).unwrap();
        let flooder = Self { transport, replica, received };
        flooder.wait_for(|received| {
            matches!(received, Received::Event(ClientEvent::Connected(id)) if id == replica)
                .then_some(())
        });
        flooder
    }

    /// Discards what has been received until `select` returns a value.
    pub(crate) fn wait_for<T>(&self, mut select: impl FnMut(Received) -> Option<T>) -> T {
        loop {
            if let Some(value) = select(self.received.recv_timeout(EVENT_TIMEOUT).unwrap()) {
                return value;
            }
        }
    }

    pub(crate) fn send_payload(&self, payload: Payload) {
        let (epoch, view) = Default::default();
        let message = Message { epoch, view, sender: CLIENT, receiver: self.replica, payload };
        self.transport.send_to_replica(self.replica, message);
    }

    pub(crate) fn register_session(&self, nonce: u128) -> SessionId {
        self.send_payload(Payload::Register(Register {
            nonce: nonce.into(),
            previous_session: Default::default(),
        }));
        self.wait_for(|received| match received {
            Received::Message(Payload::Registered(registered)) => Some(registered.session),
            _ => None,
        })
    }

    /// Sends request `number`, which acknowledges the replies up to `acknowledged`.
    pub(crate) fn send_request(
        &self,
        session: SessionId,
        number: u64,
        acknowledged: u64,
        body: &Body,
    ) {
        let [number, acknowledged] = [number, acknowledged].map(RequestNumber);
        self.send_payload(Payload::Request(
            Request::new(session, number, acknowledged),
            body.clone(),
        ));
    }
}

/// Returns a request of the plain log that appends one record of `size` bytes.
pub(crate) fn create_append(size: u32) -> Body {
    Body::new(Bytes::from([b"vL1\0", &size.to_le_bytes()[..], &vec![7; size as usize]].concat()))
}
