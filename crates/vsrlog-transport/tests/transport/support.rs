//! Replicas, clients and messages for tests.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use crossbeam_channel::Receiver;
use tokio::runtime::Runtime;
use vsrlog_format::entry::{Body, Entry, EntryContent, EntryKind, EntryRange, LogHead};
use vsrlog_format::message::*;
use vsrlog_format::types::{ClientAddress, ClusterId, OpNumber, ReplicaId, RequestNumber, View};
use vsrlog_transport::*;
use zerocopy::TryFromBytes;

/// Only bounds a failing test.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(60);
pub(crate) const ANY_PORT: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 0);

pub(crate) struct Cluster {
    pub(crate) id: ClusterId,
    pub(crate) authority: CertificateAuthority,
    pub(crate) pool: ClientSocketPool,
    pub(crate) runtime: Runtime,
}

/// A replica's transport, with a thread that runs its [`PeerLoop`].
pub(crate) struct RunningTransport {
    transport: ReplicaTransport,
    is_stopping: Arc<AtomicBool>,
    waker: Waker,
    thread: Option<JoinHandle<()>>,
}

impl RunningTransport {
    pub(crate) fn start(
        config: ReplicaTransportConfig,
        sink: impl Fn(ReplicaEvent) + Send + Sync + 'static,
    ) -> Result<Self, TransportError> {
        let (waker, is_stopping) = (Waker::new()?, Arc::new(AtomicBool::new(false)));
        let (transport, mut peers) = ReplicaTransport::start(config, waker.clone(), sink)?;
        let stop_flag = is_stopping.clone();
        let thread = std::thread::spawn(move || {
            let is_stopping = || stop_flag.load(Ordering::Relaxed);
            while !is_stopping() {
                peers.receive_events(Instant::now() + TIMEOUT, is_stopping);
                peers.send_messages();
            }
        });
        Ok(Self { transport, is_stopping, waker, thread: Some(thread) })
    }
}

impl Deref for RunningTransport {
    type Target = ReplicaTransport;

    fn deref(&self) -> &ReplicaTransport {
        &self.transport
    }
}

impl Drop for RunningTransport {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        self.waker.wake_thread();
        let result = self.thread.take().expect("only this takes it").join();
        assert!(result.is_ok() || std::thread::panicking(), "the peer loop panicked");
    }
}

/// A transport and the events of its sink.
pub(crate) struct Party<C, T, E> {
    config: C,
    pub(crate) transport: T,
    pub(crate) events: Receiver<E>,
}
pub(crate) type Replica = Party<ReplicaTransportConfig, RunningTransport, ReplicaEvent>;
pub(crate) type Client = Party<ClientTransportConfig, ClientTransport, ClientEvent>;

impl Cluster {
    pub(crate) fn new() -> Self {
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        Self {
            id: ClusterId::from(7),
            authority: CertificateAuthority::generate().unwrap(),
            pool: ClientSocketPool::new(2),
            runtime: runtime.worker_threads(2).enable_all().build().unwrap(),
        }
    }

    /// Configures a replica that dials `higher_addresses`, the replicas that follow `id`.
    pub(crate) fn configure_replica(
        &self,
        id: u8,
        higher_addresses: &[SocketAddr],
    ) -> ReplicaTransportConfig {
        let addresses = [&vec![ANY_PORT; usize::from(id) + 1], higher_addresses].concat();
        let credentials = self.authority.issue_credentials(&Identity::Replica(ReplicaId(id)));
        ReplicaTransportConfig::new(
            self.id,
            ReplicaId(id),
            ANY_PORT,
            addresses,
            credentials.unwrap(),
        )
    }

    pub(crate) fn start_replica(&self, id: u8, higher_addresses: &[SocketAddr]) -> Replica {
        Replica::start(self.configure_replica(id, higher_addresses))
    }

    pub(crate) fn configure_client(&self, addresses: &[SocketAddr]) -> ClientTransportConfig {
        let credentials = self.authority.issue_credentials(&Identity::Client("test".into()));
        ClientTransportConfig::new(self.id, addresses.to_vec(), credentials.unwrap())
    }

    pub(crate) fn start_client(&self, config: ClientTransportConfig) -> Client {
        let _guard = self.runtime.enter();
        let (sender, events) = crossbeam_channel::unbounded();
        let sink = move |event| drop(sender.send(event));
        Client {
            transport: ClientTransport::connect(&self.pool, config.clone(), sink).unwrap(),
            events,
            config,
        }
    }

    /// Connects a client to replica 0 at `address`.
    pub(crate) fn connect_client(
        &self,
        replica: &Replica,
        address: SocketAddr,
    ) -> (Client, ClientAddress) {
        let client = self.start_client(self.configure_client(&[address]));
        client.wait_until_connected();
        (client, replica.wait_for_client())
    }
}

impl<C, T, E> Party<C, T, E> {
    /// Discards events until `select` returns a value.
    pub(crate) fn wait_for_event<R>(&self, mut select: impl FnMut(E) -> Option<R>) -> R {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let event = self.events.recv_deadline(deadline).expect("the event should arrive");
            if let Some(result) = select(event) {
                return result;
            }
        }
    }

    fn collect_messages(
        &self,
        count: usize,
        select: impl Fn(E) -> Option<MessageBatch>,
    ) -> Vec<Message> {
        let mut messages = Vec::new();
        while messages.len() < count {
            messages.extend(self.wait_for_event(&select));
        }
        messages
    }
}

impl Replica {
    pub(crate) fn start(config: ReplicaTransportConfig) -> Self {
        let (sender, events) = crossbeam_channel::unbounded();
        let sink = move |event| drop(sender.send(event));
        Self { transport: RunningTransport::start(config.clone(), sink).unwrap(), events, config }
    }

    /// Starts the same replica on a new port. It is silent only if a relay drops the close.
    pub(crate) fn restart(self) -> Self {
        drop(self.transport);
        Self::start(self.config)
    }

    pub(crate) fn get_address(&self) -> SocketAddr {
        self.transport.get_local_address()
    }

    /// Waits for `count` connections in total. A pair of replicas has two.
    pub(crate) fn wait_for_connections(&self, count: u64) {
        wait_until(|| self.transport.get_statistics().established_connection_count >= count);
    }

    pub(crate) fn wait_for_client(&self) -> ClientAddress {
        self.wait_for_event(|event| match event {
            ReplicaEvent::ClientConnected(address, ..) => Some(address),
            _ => None,
        })
    }

    pub(crate) fn receive_messages(&self, count: usize) -> Vec<Message> {
        self.collect_messages(count, |event| match event {
            ReplicaEvent::ReplicaMessages(_, batch) | ReplicaEvent::ClientMessages(_, batch) => {
                Some(batch)
            }
            _ => None,
        })
    }
}

impl Client {
    pub(crate) fn wait_until_connected(&self) {
        self.wait_for_event(|event| matches!(event, ClientEvent::Connected(_)).then_some(()));
    }

    pub(crate) fn receive_messages(&self, count: usize) -> Vec<Message> {
        self.collect_messages(count, |event| match event {
            ClientEvent::Messages(_, batch) => Some(batch),
            _ => None,
        })
    }
}

pub(crate) fn wait_until(mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_done() {
        assert!(Instant::now() < deadline, "the condition did not hold within {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// The view of the message is `number`.
fn create_message(number: u32, payload: Payload) -> Message {
    let (epoch, sender, receiver) = Default::default();
    Message { epoch, view: View(number), sender, receiver, payload }
}

fn create_body(number: u32, size: usize) -> Body {
    let mut bytes = vec![0; size];
    fastrand::Rng::with_seed(number.into()).fill(&mut bytes);
    Body::new(bytes)
}

pub(crate) fn create_heartbeat(number: u32) -> Message {
    let mut bytes = [1; size_of::<Heartbeat>()];
    // This enum has four bytes.
    bytes[std::mem::offset_of!(Heartbeat, steady_state)..][1..4].fill(0);
    bytes[std::mem::offset_of!(Heartbeat, reserved)..].fill(0);
    bytes[std::mem::offset_of!(Heartbeat, results.reserved)..][..3].fill(0);
    let heartbeat = Heartbeat::try_read_from_bytes(&bytes).unwrap();
    create_message(number, Payload::Heartbeat(Box::new(heartbeat)))
}

pub(crate) fn create_prepare_ok(number: u32) -> Message {
    create_message(
        number,
        Payload::PrepareOk(PrepareOk { op: OpNumber(number.into()), boots_checksum: 0 }),
    )
}

/// `traffic_class` is `Replication` or `Bulk`.
pub(crate) fn create_prepare(traffic_class: TrafficClass, number: u32, size: usize) -> Message {
    let (epoch, view, timestamp) = Default::default();
    let content = EntryContent::new(EntryKind::Request, create_body(number, size));
    let entry = Entry::new(&LogHead::default(), epoch, view, timestamp, content);
    let prepare = Prepare::new(OpNumber(1), (traffic_class == TrafficClass::Bulk).into());
    create_message(number, Payload::Prepare(prepare, EntryRange::new(vec![entry]).unwrap()))
}

pub(crate) fn create_request(number: u32, size: usize) -> Message {
    let (session, acknowledged) = Default::default();
    let request = Request::new(session, RequestNumber(number.into()), acknowledged);
    create_message(number, Payload::Request(request, create_body(number, size)))
}

pub(crate) fn create_response(number: u32, size: usize) -> Message {
    let reply = vsrlog_format::message::ReadReply::new(
        number.into(),
        Default::default(),
        Default::default(),
    );
    create_message(number, Payload::ReadReply(reply, create_body(number, size)))
}

pub(crate) fn create_reply(number: u32, size: usize) -> Message {
    let (session, op) = Default::default();
    let reply = Reply {
        session,
        number: RequestNumber(number.into()),
        op,
        request_checksum: 0,
        timeline: Default::default(),
        reserved: [0; _],
    };
    create_message(number, Payload::Reply(reply, create_body(number, size)))
}
