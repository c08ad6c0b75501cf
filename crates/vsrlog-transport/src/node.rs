//! The port, the threads and the connections of a node, which all of its groups share.
//!
//! A replica outside a deployment is a node with the id of that replica. Of two nodes, the one with the lower id dials the other: once for bulk
//! transfers, and once for each [`PeerLoop`], in which that connection has a driver of its own. Bulk transfers have two
//! threads, for the lower and for the higher peers, and clients have a few. The higher id can ask to be dialed (see
//! `dial_requests`).
//!
//! Accepting drivers share the listening port (see `routing`). Dialing ones have ephemeral ports.

use std::cmp;
use std::net::SocketAddr;
use std::num::NonZero;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Instant;

use vsrlog_format::message::TrafficClass;
use vsrlog_format::quorum::MAX_REPLICA_COUNT;
use vsrlog_format::route::NodeId;
use vsrlog_format::types::{
    BootId, ClientAddress, ClusterId, ConnectionId, Epoch, ReplicaId, StateMachineName,
};

use crate::body_pool::BodyPool;
use crate::certificates::{Credentials, Identity, to_peer_id};
use crate::congestion::Uplink;
use crate::connection::MessageBatch;
use crate::dial_requests::{DialRequests, RequestAction};
use crate::driver::{Acceptor, AdmitPeer, Driver, DriverConfig};
use crate::duplicates::compute_location;
use crate::error::{ConnectionError, TransportError};
use crate::group::GroupTable;
use crate::link::{
    DialTarget, EncodedAddress, LinkEvent, LinkId, LinkOwner, ReplicaProcess, create_address_list,
    validate_addresses,
};
use crate::mailbox::{Command, Mailbox, PendingSends};
use crate::peer_loop::{PeerInbox, PeerLoop};
use crate::polling::PollingWindow;
use crate::profile::{NetworkOptions, Profile};
use crate::revocation::ReplicaKeys;
use crate::routing::{BULK_ROUTE, MAX_LOOP_COUNT, PEER_CLASS_COUNT, RoutingTable, get_peer_class};
use crate::socket::{PacketSocket, select_dial_address};
use crate::statistics::{Counters, TransportStatistics};
use crate::waker::Waker;
use crate::worker::Worker;

const MAX_CLIENT_THREAD_COUNT: u8 = 16;

/// The parameters of a [`NodeTransport`].
#[derive(Clone, Debug)]
pub struct ReplicaTransportConfig {
    /// The id that all nodes share. Peers with any other are rejected.
    pub cluster_id: ClusterId,
    /// The local replica.
    pub replica_id: ReplicaId,
    /// Present for a node of a deployment. The only entry of `replica_addresses` is then its own, and it gets its
    /// peers from [`NodeTransport::set_peer_addresses`].
    pub node_id: Option<NodeId>,
    /// The boot that the [`Watchdog`](crate::Watchdog) of a node with many groups would report.
    pub node_boot_id: BootId,
    /// Peers with another state machine are rejected. The default is the empty name.
    pub state_machine: StateMachineName,
    /// The UDP address on which replicas and clients are accepted.
    pub listen_address: SocketAddr,
    /// The address to dial for each replica, indexed by id. Those below `replica_id` get only dial requests.
    /// Its own is dialed once, if that is not `listen_address`, to find another process that runs as this replica.
    /// One that is `None` is not dialed until [`NodeTransport::set_replica_address`].
    pub replica_addresses: Vec<Option<SocketAddr>>,
    /// Whether a replica may later get an address of another kind: IPv4 or IPv6, and loopback or not.
    pub has_host_names: bool,
    /// The credentials of `replica_id`.
    pub credentials: Credentials,
    /// Decides which replicas are refused as removed. The default is empty.
    pub replica_keys: Arc<ReplicaKeys>,
    /// The number of threads for clients, 1 to 16. The default is 2 from 8 cores on, and 1 below. More
    /// threads have smaller batches, which cost more per request (`journal/event-loop.md`).
    pub client_thread_count: u8,
    /// The number of threads that encrypt large messages for other replicas in parallel. With 0 the
    /// [`PeerLoop`] does that. The default is one per core beyond 2, at most 5.
    pub sender_thread_count: u8,
    /// The limit of client connections on each client thread. The default is 16,384.
    pub max_clients_per_thread: usize,
    /// Packet and buffer sizes.
    pub network: NetworkOptions,
}

impl ReplicaTransportConfig {
    /// Returns a configuration with default limits.
    pub fn new(
        cluster_id: ClusterId,
        replica_id: ReplicaId,
        listen_address: SocketAddr,
        replica_addresses: Vec<impl Into<Option<SocketAddr>>>,
        credentials: Credentials,
    ) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        Self {
            cluster_id,
            replica_id,
            node_id: None,
            node_boot_id: BootId(0),
            state_machine: StateMachineName::default(),
            listen_address,
            replica_addresses: replica_addresses.into_iter().map(Into::into).collect(),
            has_host_names: false,
            credentials,
            replica_keys: Arc::default(),
            client_thread_count: (core_count / 4).clamp(1, 2) as u8,
            sender_thread_count: core_count.saturating_sub(2).min(5) as u8,
            max_clients_per_thread: 16_384,
            network: NetworkOptions::default(),
        }
    }

    fn validate(&self) -> Result<(), TransportError> {
        let (replica, replica_count) = (self.replica_id, self.replica_addresses.len());
        if replica.to_index() >= replica_count {
            return Err(TransportError::InvalidConfig(format!(
                "replica_id is {replica}, but there are {replica_count} replica addresses"
            )));
        }
        validate_addresses(&self.replica_addresses, replica.to_index() + 1)?;
        if !(1..=MAX_CLIENT_THREAD_COUNT).contains(&self.client_thread_count) {
            return Err(TransportError::InvalidConfig(format!(
                "client_thread_count is {}, expected 1 to {MAX_CLIENT_THREAD_COUNT}",
                self.client_thread_count
            )));
        }
        let (expected, actual) = (
            self.node_id.map_or(Identity::Replica(replica), Identity::Node),
            self.credentials.get_identity(),
        );
        if *actual != expected {
            let (expected, actual) = (expected.to_string(), actual.clone());
            return Err(TransportError::WrongCertificate { expected, actual });
        }
        Ok(())
    }
}

/// What a [`NodeTransport`] tells its sink, or that of a group.
#[derive(Debug)]
pub enum ReplicaEvent {
    /// Messages from the authenticated replica, which may be relaying them for their `sender`.
    ReplicaMessages(ReplicaId, MessageBatch),
    /// Messages for one group from the authenticated node, which need not have a member of it.
    NodeMessages(NodeId, MessageBatch),
    /// Like [`Self::ReplicaDisconnected`], for a node of a deployment.
    NodeDisconnected(NodeId, ConnectionError),
    /// Messages from a client, all of [`TrafficClass::FromClient`].
    ClientMessages(ClientAddress, MessageBatch),
    /// Messages can now be sent to the replica. Those sent earlier may have been dropped.
    ReplicaConnected(ReplicaId),
    /// The connection ended, or a dial failed for a new reason. The transport reconnects by itself.
    ReplicaDisconnected(ReplicaId, ConnectionError),
    /// A process at this address dialed as a replica, and is a duplicate or has another state machine.
    ReplicaRefused(SocketAddr, ConnectionError),
    /// An authenticated replica has shown that this epoch has no member with the local replica's id.
    RemovalNotification(Epoch),
    /// A [`Watchdog`](crate::Watchdog) reports that the process of this boot has ended. A node with many groups gets
    /// it once, and only for the boot of a peer.
    CrashNotice(BootId),
    /// An authenticated replica has refused the local key, because its owner is no member of this epoch.
    KeyRevoked(Epoch),
    /// A client or an operator connected. This precedes its messages.
    ClientConnected(ClientAddress, Identity, vsrlog_format::access::KeyTag),
    /// The connection ended. This follows its messages.
    ClientDisconnected(ConnectionId),
    /// A network thread ended, and its connections will not recover. The replica should stop.
    ThreadPanicked {
        /// The name of the thread.
        thread: String,
        /// The message of the panic.
        message: String,
    },
}

pub(crate) type Sink = Arc<dyn Fn(ReplicaEvent) + Send + Sync>;

struct DialSettings {
    local_address: SocketAddr,
    options: NetworkOptions,
    counters: Arc<Counters>,
    body_pool: BodyPool,
}

impl DialSettings {
    fn create_driver(
        &self,
        mailbox: Arc<Mailbox>,
        profile: Profile,
        route: u8,
    ) -> Result<Driver, TransportError> {
        let socket = PacketSocket::bind(self.local_address, self.options, |_| Ok(()))?;
        let (options, counters) = (self.options, self.counters.clone());
        let (acceptor, body_pool) = (None, Some(self.body_pool.clone()));
        let config =
            DriverConfig { profile, options, route, mailbox, counters, acceptor, body_pool };
        Ok(Driver::new(socket, config))
    }
}

/// The connections of one event loop to the other nodes.
struct PeerLinks {
    inbox: PeerInbox,
    /// By class. One is started when a higher id of that class gets an address.
    dialers: [OnceLock<Arc<Mailbox>>; PEER_CLASS_COUNT],
    owner: Arc<LinkOwner>,
}

/// The connections of one node to its peers and clients. Dropping it and each [`PeerLoop`] closes them.
pub struct NodeTransport {
    routing_table: RoutingTable,
    /// In the order of [`RoutingTable`].
    acceptors: Vec<Arc<Mailbox>>,
    /// The threads of the acceptors that are not in the [`PeerLoop`].
    workers: Vec<Worker>,
    /// By event loop.
    peer_links: Vec<PeerLinks>,
    dial_settings: DialSettings,
    bulk_dialer: Worker,
    /// The owner of the links of `bulk_dialer`.
    pub(crate) bulk_owner: Arc<LinkOwner>,
    dial_requests: Arc<Mutex<DialRequests>>,
    local_address: SocketAddr,
    credentials: Credentials,
    counters: Arc<Counters>,
    body_pool: BodyPool,
}

impl NodeTransport {
    /// Binds the port and starts the threads of a node with many groups, and returns one [`PeerLoop`] for each of the 1
    /// to 4 `wakers`. All nodes must have the same number. `sink` gets the events that belong to no group, and must not
    /// block.
    pub fn start(
        config: ReplicaTransportConfig,
        wakers: &[Waker],
        sink: impl Fn(ReplicaEvent) + Send + Sync + 'static,
    ) -> Result<(Arc<Self>, Vec<PeerLoop>), TransportError> {
        let groups = Arc::new(GroupTable::new(config.node_boot_id));
        Self::start_with_groups(config, wakers, Arc::new(sink), Some(groups))
    }

    /// Without `groups`, the node has only the group `config.cluster_id`, whose events also go to `sink`.
    pub(crate) fn start_with_groups(
        config: ReplicaTransportConfig,
        wakers: &[Waker],
        sink: Sink,
        groups: Option<Arc<GroupTable>>,
    ) -> Result<(Arc<Self>, Vec<PeerLoop>), TransportError> {
        config.validate()?;
        if !(1..=MAX_LOOP_COUNT.into()).contains(&wakers.len()) {
            let message =
                format!("there are {} wakers, expected 1 to {MAX_LOOP_COUNT}", wakers.len());
            return Err(TransportError::InvalidConfig(message));
        }
        let (replica, client_driver_count) = (config.replica_id, config.client_thread_count);
        let own_id = config.node_id.unwrap_or(to_peer_id(replica));
        let routing_table =
            RoutingTable { own_id, loop_count: wakers.len() as u8, client_driver_count };
        let sockets = routing_table.bind_sockets(config.listen_address, config.network)?;
        let workers: Vec<_> = (0..=client_driver_count)
            .map(|_| Worker::new(wakers[0].get_polling_window().create_worker_window()))
            .collect::<Result<_, _>>()?;
        let peer_mailboxes = wakers.iter().flat_map(|waker| {
            (0..routing_table.count_lower_classes()).map(|_| Mailbox::for_thread(waker))
        });
        let acceptors =
            peer_mailboxes.chain(workers.iter().map(|worker| worker.mailbox.clone())).collect();
        let mut bulk_dialer = Worker::new(PollingWindow::default())?;
        let bulk_mailbox = bulk_dialer.mailbox.clone();
        let location = compute_location(sockets[0].get_local_address());
        let process = ReplicaProcess {
            state_machine: config.state_machine,
            location,
            requested_address: EncodedAddress::default(),
            removal_epoch: [0; 4],
        };
        let owners = OwnerFactory {
            config: &config,
            own_id,
            process,
            sink: &sink,
            bulk_mailbox: &bulk_mailbox,
            dial_requests: Arc::default(),
            uplink: Uplink::default(),
            awaits_first_view: Arc::new(AtomicBool::new(groups.is_none())),
            groups,
        };
        let start_loop = |(index, waker): (usize, &Waker)| {
            let (peer_loop, inbox) =
                PeerLoop::start(config.sender_thread_count.into(), waker.clone(), &sink)?;
            let owner = owners.create_owner(Profile::Replica, index == 0);
            Ok((peer_loop, PeerLinks { inbox, dialers: Default::default(), owner }))
        };
        let (peer_loops, peer_links) =
            wakers.iter().enumerate().map(start_loop).collect::<Result<_, TransportError>>()?;
        let dial_settings = DialSettings {
            local_address: select_dial_address(&config.replica_addresses, config.has_host_names),
            options: config.network,
            counters: Arc::default(),
            body_pool: BodyPool::start()?,
        };
        let driver =
            dial_settings.create_driver(bulk_mailbox.clone(), Profile::Bulk, BULK_ROUTE)?;
        bulk_dialer.spawn_thread("net-bulk-out".into(), None, driver, &sink)?;
        let mut transport = Self {
            routing_table,
            acceptors,
            workers,
            peer_links,
            bulk_dialer,
            bulk_owner: owners.create_owner(Profile::Bulk, false),
            dial_requests: owners.dial_requests.clone(),
            local_address: sockets[0].get_local_address(),
            credentials: config.credentials.clone(),
            counters: dial_settings.counters.clone(),
            body_pool: dial_settings.body_pool.clone(),
            dial_settings,
        };
        transport.start_acceptors(sockets, &owners)?;
        for (id, address) in (0..).zip(&config.replica_addresses) {
            let id = config.node_id.unwrap_or(NodeId(id));
            address.map_or(Ok(()), |address| transport.set_peer_addresses(id, &[address]))?;
        }
        if let Some(address) = config.replica_addresses[replica.to_index()]
            && address != config.listen_address
            && let peer = config.credentials.get_identity().clone()
            && let Ok(addresses) = create_address_list(&peer, &[address])
        {
            let (link, owner) = (own_id.0.into(), transport.bulk_owner.clone());
            bulk_mailbox.push_command(Command::AddLink(DialTarget {
                link,
                peer,
                addresses,
                owner,
            }));
        }
        Ok((Arc::new(transport), peer_loops))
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
        self.set_peer_addresses(to_peer_id(replica), addresses)
    }

    /// Like [`Self::set_replica_addresses`], for the node `peer`.
    pub fn set_peer_addresses(
        &self,
        peer: NodeId,
        addresses: &[SocketAddr],
    ) -> Result<(), TransportError> {
        let mut requests = lock_requests(&self.dial_requests);
        let addresses = create_address_list(&self.get_peer_identity(peer), addresses);
        if let Ok(addresses) = &addresses {
            requests.set_addresses(peer, Some(addresses.clone()));
        }
        // A replica with a lower id dials this one.
        if peer <= self.routing_table.own_id {
            return Ok(());
        }
        self.start_dialing(peer, &addresses?)
    }

    /// Asks the lower replicas that are not connected, or for which `is_heard` returns false, to dial this one. Dials
    /// the higher ones that have asked and have no address. Call it at least ten times per second. A node of a deployment does
    /// not call `is_heard`.
    pub fn process_dial_requests(
        &self,
        is_heard: impl Fn(ReplicaId) -> bool,
    ) -> Result<(), TransportError> {
        let is_sole_group = self.bulk_owner.groups.is_none();
        let is_heard = |id: NodeId| !is_sole_group || is_heard(ReplicaId(id.0 as u8));
        let mut requests = lock_requests(&self.dial_requests);
        let mut result = Ok(());
        for (replica, action) in
            requests.poll_actions(Instant::now(), self.routing_table.own_id, is_heard)
        {
            match action {
                RequestAction::SendRequest { addresses, own_address } => {
                    self.send_dial_request(replica, addresses, own_address)
                }
                RequestAction::StartDialing(addresses) => {
                    if let Err(error) = self.start_dialing(replica, &addresses) {
                        // The next request repeats the attempt.
                        requests.forget_request(replica);
                        result = Err(error);
                    }
                }
                RequestAction::StopDialing => self.close_links(replica, &mut requests),
            }
        }
        result
    }

    fn get_peer_identity(&self, id: NodeId) -> Identity {
        self.credentials.get_identity().to_peer_identity(id)
    }

    fn send_dial_request(&self, id: NodeId, addresses: Arc<[SocketAddr]>, own_address: SocketAddr) {
        let LinkOwner { cluster_id, process, .. } = *self.bulk_owner;
        let requested_address = EncodedAddress::encode_address(own_address);
        let (mailbox, bulk_owner) = (self.bulk_dialer.mailbox.clone(), self.bulk_owner.clone());
        let owner = Arc::new(LinkOwner {
            groups: self.bulk_owner.groups.clone(),
            group_name: None,
            uplink: Default::default(),
            awaits_first_view: Arc::default(),
            cluster_id,
            process: process.map(|process| ReplicaProcess { requested_address, ..process }),
            credentials: self.credentials.clone(),
            replica_keys: self.get_replica_keys().clone(),
            // Any answer ends the request.
            sink: Box::new(move |link, event| {
                if !matches!(event, LinkEvent::Disconnected(ConnectionError::NoResponse(_))) {
                    mailbox.push_command(Command::RemoveLink(link));
                }
                if matches!(event, LinkEvent::Disconnected(ConnectionError::OwnKeyRevoked { .. })) {
                    (bulk_owner.sink)(link, event);
                }
            }),
        });
        let target =
            DialTarget { link: id.0.into(), peer: self.get_peer_identity(id), addresses, owner };
        self.bulk_dialer.mailbox.push_command(Command::AddLink(target));
    }

    /// Makes one attempt, of about a second per address, to tell `replica` that it is no member in `epoch`. Does
    /// nothing while the previous attempt lasts, or for epoch 0, which has removed no replica.
    pub fn send_removal_notification(
        &self,
        replica: ReplicaId,
        addresses: &[SocketAddr],
        epoch: Epoch,
    ) {
        let peer = Identity::Replica(replica);
        let (Ok(addresses), Epoch(1..)) = (create_address_list(&peer, addresses), epoch) else {
            return;
        };
        let LinkOwner { cluster_id, process, .. } = *self.bulk_owner;
        let (removal_epoch, mailbox) = (epoch.0.to_le_bytes(), self.bulk_dialer.mailbox.clone());
        let owner = Arc::new(LinkOwner {
            groups: None,
            group_name: None,
            uplink: Default::default(),
            awaits_first_view: Arc::default(),
            cluster_id,
            process: process.map(|process| ReplicaProcess { removal_epoch, ..process }),
            credentials: self.credentials.clone(),
            // The receiver's key is revoked, and this connection only sends.
            replica_keys: Arc::default(),
            sink: Box::new(move |link, _| {
                mailbox.push_command(Command::RemoveLink(link));
            }),
        });
        // The replica may also have its ordinary link, after a dial request.
        let link = (MAX_REPLICA_COUNT + replica.to_index()) as LinkId;
        let target = DialTarget { link, peer, addresses, owner };
        self.bulk_dialer.mailbox.push_command(Command::AddLink(target));
    }

    fn start_dialing(
        &self,
        id: NodeId,
        addresses: &Arc<[SocketAddr]>,
    ) -> Result<(), TransportError> {
        let mut dialers = vec![(&self.bulk_dialer.mailbox, self.bulk_owner.clone())];
        for (loop_index, links) in self.peer_links.iter().enumerate() {
            dialers.push((self.get_or_start_dialer(loop_index, id)?, links.owner.clone()));
        }
        for (mailbox, owner) in dialers.into_iter().rev() {
            let (peer, addresses) = (self.get_peer_identity(id), addresses.clone());
            mailbox.push_command(Command::AddLink(DialTarget {
                link: id.0.into(),
                peer,
                addresses,
                owner,
            }));
        }
        Ok(())
    }

    /// Stops dialing `replica`, and closes the connections to it if this replica had dialed them.
    pub fn remove_replica(&self, replica: ReplicaId) {
        self.remove_peer(to_peer_id(replica));
    }

    /// Like [`Self::remove_replica`], for the node `peer`. A node of a deployment also closes accepted connections.
    pub fn remove_peer(&self, peer: NodeId) {
        let mut requests = lock_requests(&self.dial_requests);
        requests.set_addresses(peer, None);
        if peer > self.routing_table.own_id || self.bulk_owner.groups.is_some() {
            self.close_links(peer, &mut requests);
        }
        if peer < self.routing_table.own_id {
            // This ends an unanswered dial request.
            self.bulk_dialer.mailbox.push_command(Command::RemoveLink(peer.0.into()));
        }
    }

    fn close_links(&self, peer: NodeId, requests: &mut DialRequests) {
        // A removed link reports no disconnection.
        requests.set_connected(peer, false);
        let links = (0..self.peer_links.len()).map(|index| (index, TrafficClass::Control));
        for (loop_index, traffic_class) in links.chain([(0, TrafficClass::Bulk)]) {
            if let Some(mailbox) = self.find_peer_mailbox(loop_index, peer, traffic_class) {
                mailbox.push_command(Command::RemoveLink(peer.0.into()));
            }
        }
    }

    /// Returns the driver for a message of `traffic_class` from the event loop at `loop_index` to `peer`.
    pub(crate) fn find_peer_mailbox(
        &self,
        loop_index: usize,
        peer: NodeId,
        traffic_class: TrafficClass,
    ) -> Option<&Arc<Mailbox>> {
        let table = self.routing_table;
        match (traffic_class, peer.cmp(&table.own_id)) {
            (_, cmp::Ordering::Equal) => None,
            (TrafficClass::Bulk, cmp::Ordering::Greater) => Some(&self.bulk_dialer.mailbox),
            (TrafficClass::Bulk, cmp::Ordering::Less) => {
                Some(&self.acceptors[table.get_bulk_index()])
            }
            (_, cmp::Ordering::Greater) => {
                self.peer_links[loop_index].dialers[get_peer_class(peer)].get()
            }
            (_, cmp::Ordering::Less) => {
                Some(&self.acceptors[table.get_peer_index(loop_index, peer)])
            }
        }
    }

    /// Returns the index of the [`PeerLoop`] whose connections carry the messages of `group_id`. It is the same on all
    /// nodes, so a group that runs on that loop's thread sends and receives without a wake-up.
    pub fn select_loop(&self, group_id: ClusterId) -> usize {
        usize::from(group_id.0.iter().fold(0, |hash, byte| hash ^ byte)) % self.peer_links.len()
    }

    /// Returns whether the first [`PeerLoop`] has a connection to `peer`.
    pub fn is_connected(&self, peer: NodeId) -> bool {
        lock_requests(&self.dial_requests).is_connected(peer)
    }

    /// Returns the nodes for which [`Self::is_connected`] holds, in the order of their ids.
    pub fn list_connected_peers(&self) -> Vec<NodeId> {
        lock_requests(&self.dial_requests).list_connected_peers()
    }

    /// Returns the bound address, which tells the port if `listen_address` had port 0.
    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Returns the credentials with which it authenticates itself.
    pub fn get_credentials(&self) -> &Credentials {
        &self.credentials
    }

    /// Returns [`ReplicaTransportConfig::replica_keys`].
    pub fn get_replica_keys(&self) -> &Arc<ReplicaKeys> {
        &self.bulk_owner.replica_keys
    }

    /// Returns the counters of all connections.
    pub fn get_statistics(&self) -> TransportStatistics {
        self.counters.get_statistics()
    }

    /// Returns the source of [`Self::get_statistics`], which may outlive the transport.
    pub fn get_counters(&self) -> Arc<Counters> {
        self.counters.clone()
    }

    pub(crate) fn get_client_mailboxes(&self) -> &[Arc<Mailbox>] {
        &self.acceptors[self.routing_table.get_bulk_index() + 1..]
    }

    pub(crate) fn find_client_mailbox(&self, connection: ConnectionId) -> Option<&Arc<Mailbox>> {
        let mailboxes = self.get_client_mailboxes();
        mailboxes.get((connection.0 % mailboxes.len() as u64) as usize)
    }

    pub(crate) fn queue_command(
        &self,
        mailbox: Option<&Arc<Mailbox>>,
        command: Command,
        pending: &mut PendingSends,
    ) {
        if !mailbox.is_some_and(|mailbox| pending.queue_command(mailbox, command)) {
            self.counters.dropped_message_count.add(1);
        }
    }

    fn start_acceptors(
        &mut self,
        sockets: Vec<PacketSocket>,
        owners: &OwnerFactory<'_>,
    ) -> Result<(), TransportError> {
        let OwnerFactory { config, sink, .. } = *owners;
        let routing_table = self.routing_table;
        let class_count = usize::from(routing_table.count_lower_classes());
        for (index, socket) in sockets.into_iter().enumerate() {
            let worker_index = index.checked_sub(routing_table.get_bulk_index());
            let (profile, admit_peer) = match worker_index {
                None => (Profile::Replica, admit_peers(owners, Some(index % class_count))),
                Some(0) => (Profile::Bulk, admit_peers(owners, None)),
                Some(number) => (Profile::ClientAcceptor, admit_clients(config, number - 1)),
            };
            let (owner, mailboxes) =
                (owners.create_owner(profile, index < class_count), self.acceptors.clone());
            let driver_config = DriverConfig {
                profile,
                options: config.network,
                route: routing_table.get_route(index),
                mailbox: self.acceptors[index].clone(),
                counters: self.counters.clone(),
                body_pool: Some(self.body_pool.clone()),
                acceptor: Some(Acceptor { owner, admit_peer, routing_table, mailboxes, index }),
            };
            let driver = Driver::new(socket, driver_config);
            match worker_index {
                None => self.peer_links[index / class_count].inbox.add_driver(driver),
                Some(0) => {
                    self.workers[0].spawn_thread("net-bulk-in".into(), None, driver, sink)?
                }
                Some(number) => self.workers[number].spawn_thread(
                    format!("net-client-{}", number - 1),
                    Some(crate::CoreRole::ClientNetwork(number - 1)),
                    driver,
                    sink,
                )?,
            }
        }
        Ok(())
    }

    fn get_or_start_dialer(
        &self,
        loop_index: usize,
        peer: NodeId,
    ) -> Result<&Arc<Mailbox>, TransportError> {
        let PeerLinks { inbox, dialers, .. } = &self.peer_links[loop_index];
        let slot = &dialers[get_peer_class(peer)];
        if let Some(mailbox) = slot.get() {
            return Ok(mailbox);
        }
        let (mailbox, route) =
            (Mailbox::for_thread(&inbox.waker), self.routing_table.get_dial_route(loop_index));
        let driver = self.dial_settings.create_driver(mailbox.clone(), Profile::Replica, route)?;
        Ok(slot.get_or_init(|| {
            inbox.add_driver(driver);
            mailbox
        }))
    }
}

fn lock_requests(requests: &Mutex<DialRequests>) -> MutexGuard<'_, DialRequests> {
    requests.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Admits the lower ids of `class`, or of all classes. The link of a peer is its id.
fn admit_peers(owners: &OwnerFactory<'_>, class: Option<usize>) -> AdmitPeer {
    let (own_id, own_identity) = (owners.own_id, owners.config.credentials.get_identity().clone());
    Box::new(move |peer, _| match peer.find_peer_id() {
        Some(id)
            if id < own_id
                && *peer == own_identity.to_peer_identity(id)
                && class.is_none_or(|class| class == get_peer_class(id)) =>
        {
            Ok(id.0.into())
        }
        _ => Err(ConnectionError::RoleNotPermitted),
    })
}

/// The link of a client is its connection id, which is `thread_index` modulo the thread count.
fn admit_clients(config: &ReplicaTransportConfig, thread_index: usize) -> AdmitPeer {
    let (stride, limit) = (LinkId::from(config.client_thread_count), config.max_clients_per_thread);
    let (mut link, is_node) = (thread_index as LinkId, config.node_id.is_some());
    Box::new(move |peer, client_count| match peer {
        Identity::Replica(_) => Err(ConnectionError::RoleNotPermitted),
        Identity::Node(_) if !is_node => Err(ConnectionError::RoleNotPermitted),
        _ if client_count >= limit => Err(ConnectionError::TooManyClients),
        Identity::Client(_) | Identity::Operator(_) | Identity::Reader(_) | Identity::Node(_) => {
            link += stride;
            Ok(link)
        }
    })
}

/// What the [`LinkOwner`]s of a node share.
struct OwnerFactory<'a> {
    config: &'a ReplicaTransportConfig,
    own_id: NodeId,
    process: ReplicaProcess,
    sink: &'a Sink,
    bulk_mailbox: &'a Arc<Mailbox>,
    dial_requests: Arc<Mutex<DialRequests>>,
    uplink: Uplink,
    awaits_first_view: Arc<AtomicBool>,
    groups: Option<Arc<GroupTable>>,
}

impl OwnerFactory<'_> {
    /// Of the links to a peer, one `reports_state`, and thereby stands for all.
    fn create_owner(&self, profile: Profile, reports_state: bool) -> Arc<LinkOwner> {
        let Self { config, own_id, process, sink, bulk_mailbox, .. } = *self;
        let (dial_requests, groups) = (self.dial_requests.clone(), self.groups.clone());
        let (sink, bulk_mailbox) = (sink.clone(), bulk_mailbox.clone());
        let handle_event = move |link, event: LinkEvent<'_>| {
            if let (LinkEvent::CrashNotice(boot_id), Some(groups)) = (&event, &groups)
                && !groups.record_crash(*boot_id)
            {
                return;
            }
            if profile == Profile::ClientAcceptor {
                return sink(convert_client_event(ConnectionId(link), event));
            }
            // Only the transport of a sole group reports `replica`.
            let (peer, replica) = (NodeId(link as u16), ReplicaId(link as u8));
            let report_disconnection = |error| match groups {
                Some(_) => sink(ReplicaEvent::NodeDisconnected(peer, error)),
                None => sink(ReplicaEvent::ReplicaDisconnected(replica, error)),
            };
            if let LinkEvent::Disconnected(ConnectionError::OwnKeyRevoked { epoch }) = event {
                sink(ReplicaEvent::KeyRevoked(epoch));
            }
            match event {
                LinkEvent::Messages(_, batch) => match &groups {
                    Some(groups) => groups.deliver_messages(peer, batch),
                    None => sink(ReplicaEvent::ReplicaMessages(replica, batch)),
                },
                LinkEvent::Silent | LinkEvent::DataArriving | LinkEvent::RequestInTransit => {}
                LinkEvent::DialRequested { address, has_new_key } => lock_requests(&dial_requests)
                    .record_request(Instant::now(), peer, address, has_new_key),
                LinkEvent::RemovalNotification(epoch) => {
                    sink(ReplicaEvent::RemovalNotification(epoch))
                }
                LinkEvent::CrashNotice(boot_id) => sink(ReplicaEvent::CrashNotice(boot_id)),
                LinkEvent::Refused(address, error) => {
                    sink(ReplicaEvent::ReplicaRefused(address, error))
                }
                LinkEvent::Disconnected(error) if peer == own_id => {
                    bulk_mailbox.push_command(Command::RemoveLink(link));
                    if error == ConnectionError::DuplicateReplica {
                        report_disconnection(error);
                    }
                }
                _ if !reports_state => {}
                LinkEvent::Connected(..) => {
                    // The peer may have restarted, which an idle bulk connection has not noticed.
                    bulk_mailbox.push_command(Command::ProbeLink(link));
                    lock_requests(&dial_requests).set_connected(peer, true);
                    if groups.is_none() {
                        sink(ReplicaEvent::ReplicaConnected(replica));
                    }
                }
                LinkEvent::Disconnected(error) => {
                    lock_requests(&dial_requests).set_connected(peer, false);
                    if groups.is_some() && error == ConnectionError::Closed {
                        lock_requests(&dial_requests).expire_request(peer);
                    }
                    report_disconnection(error)
                }
            }
        };
        let (cluster_id, credentials) = (config.cluster_id, config.credentials.clone());
        Arc::new(LinkOwner {
            cluster_id,
            process: Some(process),
            groups: self.groups.clone(),
            group_name: None,
            awaits_first_view: self.awaits_first_view.clone(),
            credentials,
            replica_keys: config.replica_keys.clone(),
            uplink: self.uplink.clone(),
            sink: Box::new(handle_event),
        })
    }
}

pub(crate) fn convert_client_event(connection: ConnectionId, event: LinkEvent<'_>) -> ReplicaEvent {
    match event {
        LinkEvent::Messages(identity, batch) => {
            ReplicaEvent::ClientMessages(ClientAddress { connection, identity }, batch)
        }
        LinkEvent::Connected(peer, key_tag, _) => {
            let address = ClientAddress { connection, identity: peer.to_client_identity() };
            ReplicaEvent::ClientConnected(address, peer.clone(), key_tag)
        }
        LinkEvent::Silent | LinkEvent::DataArriving | LinkEvent::RequestInTransit => {
            unreachable!("only the profile `ClientDialer` reports it")
        }
        LinkEvent::DialRequested { .. } | LinkEvent::RemovalNotification(_) => {
            unreachable!("only the profile `Bulk` reports it")
        }
        LinkEvent::CrashNotice(boot_id) => ReplicaEvent::CrashNotice(boot_id),
        LinkEvent::Disconnected(_) => ReplicaEvent::ClientDisconnected(connection),
        LinkEvent::Refused(address, error) => ReplicaEvent::ReplicaRefused(address, error),
    }
}
