//! The transport of a client.
//!
//! A client has its own connections, but shares a socket, and the tokio task that
//! drives it, with other clients of its [`ClientSocketPool`]. A socket is opened when a client
//! needs it and closed with its last client.

use std::io;
use std::net::SocketAddr;
use std::num::NonZero;
use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use vsrlog_format::message::Message;
use vsrlog_format::quorum::MAX_REPLICA_COUNT;
use vsrlog_format::route::NodeId;
use vsrlog_format::types::{ClusterId, ReplicaId, StateMachineName};

use crate::certificates::{Credentials, Identity};
use crate::connection::MessageBatch;
use crate::driver::{Driver, DriverConfig, NextStep};
use crate::error::{ConnectionError, TransportError};
use crate::link::{
    DialTarget, LinkEvent, LinkId, LinkOwner, create_address_list, validate_addresses,
};
use crate::mailbox::{Command, Mailbox};
use crate::profile::{NetworkOptions, Profile};
use crate::routing::allocate_client_route;
use crate::socket::{PacketSocket, select_dial_address};
use crate::statistics::{Counters, TransportStatistics};

/// A busy driver lets the runtime's other tasks run after this long.
const TIME_SLICE: Duration = Duration::from_micros(200);
/// A socket that tokio could not register, as at the limit of open files, is read this often.
const UNREGISTERED_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The parameters of a [`ClientTransport`].
#[derive(Clone, Debug)]
pub struct ClientTransportConfig {
    /// The cluster. Replicas and messages of any other cluster are rejected.
    pub cluster_id: ClusterId,
    /// The address of each replica, indexed by id. One that is `None` is not dialed until
    /// [`ClientTransport::set_replica_address`].
    pub replica_addresses: Vec<Option<SocketAddr>>,
    /// Whether a replica may later get an address of another kind: IPv4 or IPv6, and loopback or not.
    pub has_host_names: bool,
    /// The credentials of a client or an operator.
    pub credentials: Credentials,
    /// Packet and buffer sizes.
    pub network: NetworkOptions,
}

impl ClientTransportConfig {
    /// Returns a configuration with default network options.
    pub fn new(
        cluster_id: ClusterId,
        replica_addresses: Vec<impl Into<Option<SocketAddr>>>,
        credentials: Credentials,
    ) -> Self {
        let replica_addresses = replica_addresses.into_iter().map(Into::into).collect();
        Self {
            cluster_id,
            replica_addresses,
            has_host_names: false,
            credentials,
            network: NetworkOptions::default(),
        }
    }

    fn validate(&self) -> Result<(), TransportError> {
        validate_addresses(&self.replica_addresses, 0)?;
        match self.credentials.get_identity() {
            actual @ Identity::Replica(_) => Err(TransportError::WrongCertificate {
                expected: "a reader, a client or an operator".into(),
                actual: actual.clone(),
            }),
            Identity::Client(_)
            | Identity::Operator(_)
            | Identity::Reader(_)
            | Identity::Node(_) => Ok(()),
        }
    }
}

/// What a [`ClientTransport`] tells its sink.
#[derive(Debug)]
pub enum ClientEvent {
    /// Messages from a replica.
    Messages(ReplicaId, MessageBatch),
    /// Data from the replica is arriving, and has not yet completed a message. It repeats while that lasts.
    DataArriving(ReplicaId),
    /// The transfer of a large request to the replica, or of a large reply from it, makes progress.
    RequestInTransit(ReplicaId),
    /// The name of the cluster's state machine. This precedes each `Connected`.
    Identified(StateMachineName),
    /// The replica accepted a new connection. Messages sent earlier may have been dropped.
    Connected(ReplicaId),
    /// The replica has acknowledged no packet for half a second. It repeats while that lasts.
    Silent(ReplicaId),
    /// The connection ended, or a dial failed for a new reason. The transport reconnects by itself.
    Disconnected(ReplicaId, ConnectionError),
}

/// UDP sockets that clients share. Clones refer to the same sockets.
///
/// A socket is driven by the tokio runtime of the first client that uses it, so the clients of one
/// pool should run on one runtime.
#[derive(Clone)]
pub struct ClientSocketPool(Arc<Mutex<PoolState>>);

struct PoolState {
    socket_count: usize,
    sockets: Vec<(SocketKey, Weak<SharedSocket>)>,
    client_count: usize,
    next_link: LinkId,
    counters: Arc<Counters>,
}

#[derive(Clone, Copy, PartialEq)]
struct SocketKey {
    index: usize,
    local_address: SocketAddr,
    options: NetworkOptions,
}

/// The handle of a driver task. Dropping it stops the task.
struct SharedSocket(Arc<Mailbox>);

impl Drop for SharedSocket {
    fn drop(&mut self) {
        self.0.push_command(Command::Stop);
    }
}

impl Default for ClientSocketPool {
    /// Returns a pool with one socket per core, and at most 8.
    fn default() -> Self {
        Self::new(std::thread::available_parallelism().map_or(1, NonZero::get).min(8))
    }
}

impl ClientSocketPool {
    /// Returns a pool that assigns clients in turn to `socket_count` sockets (at least one).
    pub fn new(socket_count: usize) -> Self {
        Self(Arc::new(Mutex::new(PoolState {
            socket_count: socket_count.max(1),
            sockets: Vec::new(),
            client_count: 0,
            next_link: 0,
            counters: Arc::default(),
        })))
    }

    /// Returns the counters of all connections of the pool's clients.
    pub fn get_statistics(&self) -> TransportStatistics {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).counters.get_statistics()
    }
}

impl PoolState {
    fn assign_socket(
        &mut self,
        config: &ClientTransportConfig,
    ) -> Result<Arc<SharedSocket>, TransportError> {
        let key = SocketKey {
            index: self.client_count % self.socket_count,
            local_address: select_dial_address(&config.replica_addresses, config.has_host_names),
            options: config.network,
        };
        self.client_count += 1;
        // A mailbox is closed if its runtime has shut down.
        self.sockets
            .retain(|(_, socket)| socket.upgrade().is_some_and(|socket| !socket.0.is_closed()));
        let existing = self.sockets.iter().filter(|(other, _)| *other == key);
        if let Some(socket) = existing.filter_map(|(_, socket)| socket.upgrade()).next() {
            return Ok(socket);
        }
        let socket = Arc::new(self.spawn_driver(key)?);
        self.sockets.push((key, Arc::downgrade(&socket)));
        Ok(socket)
    }

    fn spawn_driver(&self, key: SocketKey) -> Result<SharedSocket, TransportError> {
        let runtime = Handle::try_current().map_err(|_| TransportError::NoRuntime)?;
        let socket = PacketSocket::bind(key.local_address, key.options, |_| Ok(()))?;
        let readiness = register_sockets(&socket)
            .map_err(|source| TransportError::Socket { address: key.local_address, source })?;
        let wake_signal = Arc::new(Notify::new());
        let notifier = wake_signal.clone();
        let mailbox = Arc::new(Mailbox::new(move || notifier.notify_one()));
        // All connections of a socket have one route, because receive offload merges the packets
        // of one source and delivers them to one of the replica's sockets.
        let config = DriverConfig {
            profile: Profile::ClientDialer,
            options: key.options,
            route: allocate_client_route(),
            mailbox: mailbox.clone(),
            counters: self.counters.clone(),
            acceptor: None,
            body_pool: None,
        };
        runtime.spawn(run_driver(Driver::new(socket, config), readiness, wake_signal));
        Ok(SharedSocket(mailbox))
    }
}

/// The connections of one client. Dropping it closes them.
pub struct ClientTransport {
    socket: Arc<SharedSocket>,
    /// One for each possible replica, in the order of their ids.
    links: Range<LinkId>,
    owner: Arc<LinkOwner>,
    counters: Arc<Counters>,
}

impl ClientTransport {
    /// Starts connecting to every replica and returns at once. Must be called inside a tokio
    /// runtime with I/O and timers enabled. A task of it calls `sink`, which must not block.
    pub fn connect(
        pool: &ClientSocketPool,
        config: ClientTransportConfig,
        sink: impl Fn(ClientEvent) + Send + Sync + 'static,
    ) -> Result<Self, TransportError> {
        let addresses = config.replica_addresses.clone();
        let transport = Self::open(pool, config, sink)?;
        for (id, address) in (0..).zip(addresses) {
            address
                .map_or(Ok(()), |address| transport.set_replica_address(ReplicaId(id), address))?;
        }
        Ok(transport)
    }

    /// Like [`Self::connect`], but dials a replica only after [`Self::set_replica_address`].
    pub fn open(
        pool: &ClientSocketPool,
        config: ClientTransportConfig,
        sink: impl Fn(ClientEvent) + Send + Sync + 'static,
    ) -> Result<Self, TransportError> {
        config.validate()?;
        let mut state = pool.0.lock().unwrap_or_else(PoisonError::into_inner);
        let socket = state.assign_socket(&config)?;
        let first_link = state.next_link;
        state.next_link += MAX_REPLICA_COUNT as LinkId;
        let links = first_link..state.next_link;

        let to_replica = move |link| ReplicaId((link - first_link) as u8);
        let handle_event = move |link, event: LinkEvent<'_>| {
            sink(match event {
                LinkEvent::Messages(_, batch) => ClientEvent::Messages(to_replica(link), batch),
                LinkEvent::Silent => ClientEvent::Silent(to_replica(link)),
                LinkEvent::Connected(_, _, state_machine) => {
                    sink(ClientEvent::Identified(state_machine));
                    ClientEvent::Connected(to_replica(link))
                }
                LinkEvent::DataArriving => ClientEvent::DataArriving(to_replica(link)),
                LinkEvent::RequestInTransit => ClientEvent::RequestInTransit(to_replica(link)),
                LinkEvent::Refused(..)
                | LinkEvent::CrashNotice(_)
                | LinkEvent::DialRequested { .. }
                | LinkEvent::RemovalNotification(_) => return,
                LinkEvent::Disconnected(error) => {
                    ClientEvent::Disconnected(to_replica(link), error)
                }
            });
        };
        let ClientTransportConfig { cluster_id, credentials, .. } = config;
        let owner = Arc::new(LinkOwner {
            groups: None,
            group_name: None,
            uplink: Default::default(),
            awaits_first_view: Arc::default(),
            replica_keys: Arc::default(),
            cluster_id,
            process: None,
            credentials,
            sink: Box::new(handle_event),
        });
        Ok(Self { socket, links, owner, counters: state.counters.clone() })
    }

    /// Sets the address at which `replica` is dialed from now on. A working connection stays, and a
    /// dial in progress ends within a second. Without `has_host_names`, the address must be of the same
    /// kind as the initial ones: IPv4 or IPv6, and loopback or not.
    pub fn set_replica_address(
        &self,
        replica: ReplicaId,
        address: SocketAddr,
    ) -> Result<(), TransportError> {
        self.set_replica_addresses(replica, &[address])
    }

    /// Like [`Self::set_replica_address`], for `addresses` that are dialed in turn until the replica answers at one.
    pub fn set_replica_addresses(
        &self,
        replica: ReplicaId,
        addresses: &[SocketAddr],
    ) -> Result<(), TransportError> {
        self.set_member_addresses(replica, None, addresses)
    }

    /// Like [`Self::set_replica_addresses`], for a `replica` that runs on `node` if that is present. Call
    /// [`Self::remove_replica`] before its node changes.
    pub fn set_member_addresses(
        &self,
        replica: ReplicaId,
        node: Option<NodeId>,
        addresses: &[SocketAddr],
    ) -> Result<(), TransportError> {
        let addresses = create_address_list(&Identity::Replica(replica), addresses)?;
        let peer = node.map_or(Identity::Replica(replica), Identity::Node);
        let link =
            self.find_link(replica).expect("`create_address_list` checks the range of the id");
        let owner = self.owner.clone();
        self.socket.0.push_command(Command::AddLink(DialTarget { link, peer, addresses, owner }));
        Ok(())
    }

    /// Closes the connection to `replica` and stops dialing it.
    pub fn remove_replica(&self, replica: ReplicaId) {
        if let Some(link) = self.find_link(replica) {
            self.socket.0.push_command(Command::RemoveLink(link));
        }
    }

    /// Queues `message` for `replica`. Never blocks, and may be called from any thread. The
    /// message is dropped if the replica is not connected or its queue is full.
    pub fn send_to_replica(&self, replica: ReplicaId, message: Message) {
        let link = self.find_link(replica);
        if !link.is_some_and(|link| self.socket.0.push_command(Command::Send(link, message))) {
            self.counters.dropped_message_count.add(1);
        }
    }

    fn find_link(&self, replica: ReplicaId) -> Option<LinkId> {
        self.links.clone().nth(replica.to_index())
    }
}

impl Drop for ClientTransport {
    fn drop(&mut self) {
        for link in self.links.clone() {
            self.socket.0.push_command(Command::RemoveLink(link));
        }
    }
}

/// Returns duplicates of the UDP sockets, through which tokio reports their readiness.
fn register_sockets(socket: &PacketSocket) -> io::Result<Vec<UdpSocket>> {
    socket.iter_udp_sockets().map(|(socket, _)| UdpSocket::from_std(socket.try_clone()?)).collect()
}

/// Clears the readiness that it reports, before the turn that drains the socket, so no packet is missed.
fn poll_readiness(
    context: &mut Context<'_>,
    socket: &PacketSocket,
    readiness: &[UdpSocket],
) -> Poll<io::Result<()>> {
    for (duplicate, (_, is_send_blocked)) in readiness.iter().zip(socket.iter_udp_sockets()) {
        let interest = if duplicate.poll_recv_ready(context)?.is_ready() {
            Interest::READABLE
        } else if is_send_blocked && duplicate.poll_send_ready(context)?.is_ready() {
            Interest::WRITABLE
        } else {
            continue;
        };
        let _ = duplicate.try_io(interest, || Err::<(), _>(io::ErrorKind::WouldBlock.into()));
        return Poll::Ready(Ok(()));
    }
    Poll::Pending
}

async fn run_driver(mut driver: Driver, mut readiness: Vec<UdpSocket>, wake_signal: Arc<Notify>) {
    let mut generation = driver.get_socket().get_generation();
    let mut timer = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
    loop {
        let slice_end = Instant::now() + TIME_SLICE;
        let deadline = loop {
            match driver.run_turn() {
                NextStep::RunTurn if Instant::now() < slice_end => {}
                NextStep::RunTurn => break None,
                NextStep::Wait(deadline) => break Some(deadline),
                NextStep::Stop => return,
            }
        };
        let Some(mut deadline) = deadline else {
            tokio::task::yield_now().await;
            continue;
        };
        let socket = driver.get_socket();
        if generation != socket.get_generation() {
            match register_sockets(socket) {
                Ok(sockets) => (readiness, generation) = (sockets, socket.get_generation()),
                Err(_) => deadline = Some(Instant::now() + UNREGISTERED_POLL_INTERVAL),
            }
        }
        if let Some(deadline) = deadline {
            timer.as_mut().reset(deadline.into());
        }
        let result = tokio::select! {
            result = std::future::poll_fn(|context| poll_readiness(context, socket, &readiness)) => result,
            () = wake_signal.notified() => continue,
            () = &mut timer, if deadline.is_some() => continue,
        };
        // This fails only when the runtime shuts down.
        if result.is_err() {
            return;
        }
    }
}
