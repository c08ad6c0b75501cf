//! The port and the event loop of a starting replica.

use std::sync::Arc;

use vsrlog_format::types::StateMachineName;
use vsrlog_transport::{
    Credentials, PeerLoop, ReplicaEvent, ReplicaKeys, ReplicaTransport, ReplicaTransportConfig,
    Waker,
};

use super::key_file::KeyFile;
use super::lifecycle::Lifecycle;
use super::memory_plan::MemoryPlan;
use super::protocol_host::Event;
use super::protocol_runner::{EventQueues, ProtocolRunner};
use super::start::StartContext;
use super::{ReplicaError, monitor};
use crate::config::Config;
use crate::peer_addresses::PeerAddresses;
use crate::runtime::EventLoop;

/// A bound port whose event loop does not run yet.
pub(super) struct Network {
    pub(super) transport: Arc<ReplicaTransport>,
    pub(super) event_loop: EventLoop,
    pub(super) peer_loop: PeerLoop,
    pub(super) protocol: Arc<ProtocolRunner>,
    pub(super) event_queues: EventQueues,
    pub(super) peers: PeerAddresses,
}

impl Network {
    /// Events accumulate until the event loop starts.
    pub(super) fn bind_port(
        context: &StartContext<'_>,
        key_file: &KeyFile,
    ) -> Result<Self, ReplicaError> {
        let StartContext { config, replica, .. } = *context;
        let waker = Waker::new().map_err(|error| ReplicaError::Transport(Arc::new(error)))?;
        let event_loop = EventLoop::new(waker.clone());
        let (protocol, event_queues) =
            ProtocolRunner::new(&context.lifecycle, event_loop.create_waker());
        let peers = PeerAddresses::resolve_configured(config, Some(replica))?;
        let (transport, peer_loop) = start_transport(
            config,
            &context.memory_plan,
            context.state_machine_name,
            &peers,
            Arc::clone(&key_file.keys),
            Arc::clone(&context.lifecycle),
            (Arc::clone(&protocol), waker),
        )?;
        let transport = Arc::new(transport);
        Ok(Self { transport, event_loop, peer_loop, protocol, event_queues, peers })
    }
}

fn start_transport(
    config: &Config,
    memory_plan: &MemoryPlan,
    state_machine: StateMachineName,
    peers: &PeerAddresses,
    replica_keys: Arc<ReplicaKeys>,
    lifecycle: Arc<Lifecycle>,
    (protocol, waker): (Arc<ProtocolRunner>, Waker),
) -> Result<(ReplicaTransport, PeerLoop), ReplicaError> {
    let replica = lifecycle.replica;
    let paths = &config.replicas[replica.to_index()];
    let credentials =
        Credentials::load(&config.authority_certificate, &paths.certificate, &paths.key)
            .map_err(|error| ReplicaError::Certificate(Arc::new(error)))?;
    let addresses = peers.list_addresses();
    let listen_address = config.resolve_listen_address(replica, &addresses)?;
    let mut transport_config = ReplicaTransportConfig::new(
        config.cluster_id,
        replica,
        listen_address,
        addresses,
        credentials,
    );
    config.network.apply_to(&mut transport_config.network);
    transport_config.network.client_buffer_size = memory_plan.client_buffer_bytes;
    transport_config.has_host_names = peers.has_host_names();
    transport_config.replica_keys = replica_keys;
    transport_config.state_machine = state_machine;
    if let Some(count) = config.network.client_thread_count {
        transport_config.client_thread_count = count;
    }
    let sink = move |event| {
        if let ReplicaEvent::ThreadPanicked { thread, message } = event {
            return lifecycle.record_error(ReplicaError::ThreadPanic { thread, message });
        }
        lifecycle.check_link_event(&event);
        monitor::log_link_event(replica, &event);
        protocol.send_event(Event::Transport(event));
    };
    ReplicaTransport::start(transport_config, waker, sink)
        .map_err(|error| ReplicaError::Transport(Arc::new(error)))
}
