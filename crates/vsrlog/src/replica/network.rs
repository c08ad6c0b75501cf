//! The port and the event loops of a node, and how a starting replica is attached to them.

use std::sync::Arc;

use vsrlog_transport::{
    BootSecret, Credentials, NodeTransport, PeerLoop, ReplicaEvent, ReplicaTransport,
    ReplicaTransportConfig, TransportError, Waker,
};

use super::key_file::KeyFile;
use super::lifecycle::Lifecycle;
use super::member_nodes::MemberNodes;
use super::memory_plan::MemoryPlan;
use super::peer_thread::{PeerView, follow_membership};
use super::protocol_host::Event;
use super::protocol_runner::{EventQueues, ProtocolRunner};
use super::removal_notifications::RemovalNotifications;
use super::start::StartContext;
use super::task_group::{TaskGroup, TaskToken};
use super::{ReplicaError, monitor};
use crate::config::{Config, ReplicaConfig};
use crate::peer_addresses::PeerAddresses;
use crate::runtime::{EventLoop, NodeThreads, Role, Tenancy};

/// What a replica gets from its node.
pub(super) struct Attachment {
    pub(super) threads: Arc<NodeThreads>,
    pub(super) transport: Arc<ReplicaTransport>,
    pub(super) member_nodes: Option<MemberNodes>,
    pub(super) protocol: Arc<ProtocolRunner>,
    pub(super) event_queues: EventQueues,
    pub(super) node: NodeOwnership,
}

/// Whose stop waits for whose.
pub(super) enum NodeOwnership {
    /// The node is for this replica alone, starts with its workers, and stops with them.
    Exclusive(Box<Network>),
    /// The node runs until this is dropped.
    Shared(TaskToken),
}

/// The bound port of a sole replica, whose event loops do not run yet.
pub(super) struct Network {
    pub(super) transport: Arc<NodeTransport>,
    pub(super) loops: Vec<(EventLoop, PeerLoop)>,
    pub(super) peers: PeerAddresses,
    /// What a watchdog reveals after a crash.
    pub(super) boot_secret: BootSecret,
}

impl Attachment {
    /// Creates a node for one replica, and binds its port. Events accumulate until the workers start.
    pub(super) fn create_exclusive_node(
        context: &StartContext<'_>,
        key_file: &KeyFile,
    ) -> Result<Self, ReplicaError> {
        let StartContext { config, replica, ref lifecycle, .. } = *context;
        let waker = Waker::new()?;
        let event_loop = EventLoop::new(waker.clone());
        let (protocol, event_queues) = ProtocolRunner::new(lifecycle, event_loop.create_waker());
        let peers = PeerAddresses::resolve_configured(config, Some(replica))?;
        let addresses = peers.list_addresses();
        let credentials = load_credentials(config, context.get_replica_config())?;
        let listen_address = config.resolve_listen_address(replica, &addresses)?;
        let mut transport_config = ReplicaTransportConfig::new(
            config.cluster_id,
            replica,
            listen_address,
            addresses,
            credentials,
        );
        configure_transport(&mut transport_config, config, &context.memory_plan);
        transport_config.has_host_names = peers.has_host_names();
        transport_config.state_machine = context.state_machine_name;
        transport_config.replica_keys = Arc::clone(&key_file.keys);
        let (sink_lifecycle, sink_protocol) = (Arc::clone(lifecycle), Arc::clone(&protocol));
        let (transport, peer_loop) =
            ReplicaTransport::start(transport_config, waker, move |event| {
                handle_node_event(&sink_lifecycle, &event);
                sink_protocol.send_event(Event::Transport(event));
            })?;
        let network = Network {
            transport: Arc::clone(transport.get_node()),
            loops: vec![(event_loop, peer_loop)],
            peers,
            boot_secret: context.boot_secret,
        };
        Ok(Self {
            threads: NodeThreads::start(replica, Tenancy::SingleGroup)?,
            transport: Arc::new(transport),
            member_nodes: None,
            protocol,
            event_queues,
            node: NodeOwnership::Exclusive(Box::new(network)),
        })
    }
}

impl Network {
    /// Starts the event loops, and a task in `tasks` that dials the peers of `get_view`. A failure of either stops
    /// `lifecycle`.
    pub(super) fn start_loops(
        self,
        config: &Config,
        lifecycle: &Arc<Lifecycle>,
        tasks: &TaskGroup,
        get_view: impl Fn() -> PeerView + Send + 'static,
    ) -> Result<Vec<EventLoop>, ReplicaError> {
        let Self { transport, loops, peers, boot_secret } = self;
        let notifications = RemovalNotifications::new(config);
        tasks.spawn_task(Role::Peers, async move |lifecycle| {
            follow_membership(&lifecycle, peers, notifications, boot_secret, get_view, &transport)
                .await;
            Ok(())
        });
        start_event_loops(loops, lifecycle)
    }
}

/// Starts a thread for each of `loops`. Its panic stops `lifecycle`.
pub(super) fn start_event_loops(
    loops: impl IntoIterator<Item = (EventLoop, PeerLoop)>,
    lifecycle: &Arc<Lifecycle>,
) -> Result<Vec<EventLoop>, ReplicaError> {
    let start_loop = |(event_loop, peer_loop): (EventLoop, PeerLoop)| {
        let (lifecycle, name) =
            (Arc::clone(lifecycle), format!("vsr{}-protocol", lifecycle.replica));
        event_loop.spawn_thread(name.clone(), peer_loop, move |message| {
            lifecycle.record_error(ReplicaError::ThreadPanic { thread: name, message });
        })?;
        Ok(event_loop)
    };
    loops.into_iter().map(start_loop).collect()
}

/// Logs `event` if it is about a connection between nodes, and stops `lifecycle` if the node cannot continue.
pub(super) fn handle_node_event(lifecycle: &Lifecycle, event: &ReplicaEvent) {
    if let ReplicaEvent::ThreadPanicked { thread, message } = event {
        lifecycle.record_error(ReplicaError::ThreadPanic {
            thread: thread.clone(),
            message: message.clone(),
        });
    }
    lifecycle.check_link_event(event);
    monitor::log_link_event(lifecycle.replica, event);
}

pub(super) fn load_credentials(
    config: &Config,
    entry: &ReplicaConfig,
) -> Result<Credentials, ReplicaError> {
    Credentials::load(&config.authority_certificate, &entry.certificate, &entry.key)
        .map_err(|error| ReplicaError::Certificate(Arc::new(error)))
}

pub(super) fn configure_transport(
    transport_config: &mut ReplicaTransportConfig,
    config: &Config,
    memory_plan: &MemoryPlan,
) {
    config.network.apply_to(&mut transport_config.network);
    transport_config.network.client_buffer_size = memory_plan.client_buffer_bytes;
    if let Some(count) = config.network.client_thread_count {
        transport_config.client_thread_count = count;
    }
}

impl From<TransportError> for ReplicaError {
    fn from(error: TransportError) -> Self {
        Self::Transport(Arc::new(error))
    }
}
