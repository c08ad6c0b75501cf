//! A node with many groups. [`Replica::start`] runs the same code on a node with one.

use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;

use vsrlog_executor::state_machine::StateMachine;
use vsrlog_format::route::NodeId;
use vsrlog_format::types::{ReplicaId, StateMachineName};
use vsrlog_transport::{
    BootSecret, Counters, NodeTransport, PeerLoop, ReplicaEvent, ReplicaTransport,
    ReplicaTransportConfig, TransportStatistics, Waker,
};

use super::failure_detector::{CrashSignal, FailureDetector, GroupList};
use super::lifecycle::Lifecycle;
use super::member_nodes::MemberNodes;
use super::memory_plan::{IdleRelease, MemoryPlan, find_memory_limit, release_memory_near_limit};
use super::network::{
    Attachment, NodeOwnership, configure_transport, handle_node_event, load_credentials,
    start_event_loops,
};
use super::node_disk::NodeDisk;
use super::node_peers::NodePeers;
use super::protocol_host::Event;
use super::protocol_runner::ProtocolRunner;
use super::record_file::{RecordIndex, remove_obsolete_files};
use super::start::StartContext;
use super::task_group::{TaskGroup, TaskToken};
use super::{Replica, ReplicaError, ReplicaOptions, directory};
use crate::config::{Config, ConfigError};
use crate::peer_addresses::Resolver;
use crate::runtime::{EventLoop, NodeThreads, Role, Tenancy};

/// It is part of the wire format, because each loop has a connection to its counterpart on every other node.
const EVENT_LOOP_COUNT: usize = 4;
/// Takes the place of a state machine's name between nodes, so that they refuse a [`Replica`] with their configuration.
const PROGRAM_NAME: &str = "vsrlog-node";
/// Holds one heartbeat of each of about 1,000 groups of an event loop.
const HEARTBEAT_BUFFER_BYTES: usize = 512 << 10;
/// Further failures of nodes within one poll of the monitor are not logged.
const MAX_LOGGED_FAILURE_COUNT: usize = 64;
const MONITOR_INTERVAL: Duration = Duration::from_millis(50);

/// A process's share of a deployment: one port, one certificate, and the threads and connections on which it runs
/// replicas of many groups. A *group* is a cluster in every other respect.
///
/// A group that fails, panics or blocks in its state machine or on its disk stops only itself. Dropping the node stops
/// all of its replicas, as dropping each would.
pub struct Node {
    lifecycle: Arc<Lifecycle>,
    id: NodeId,
    config: Config,
    peers: NodePeers,
    record_index: RecordIndex,
    threads: Arc<NodeThreads>,
    /// Absent once the node stops.
    state: Arc<Mutex<Option<RunningNode>>>,
    transport_counters: Arc<Counters>,
    replica_keys: Arc<vsrlog_transport::ReplicaKeys>,
    _monitor: TaskGroup,
}

struct RunningNode {
    transport: Arc<NodeTransport>,
    event_loops: Vec<EventLoop>,
    /// Each replica holds a clone until it has stopped.
    token: TaskToken,
    disk: NodeDisk,
    replicas: Vec<Weak<Lifecycle>>,
    groups: GroupList,
}

impl Node {
    /// Locks the directory of the node `id` in the deployment `config`, binds its port, and starts its threads. It runs
    /// no group yet. It blocks, and needs no async runtime.
    pub fn start(config: &Config, id: NodeId) -> Result<Self, ReplicaError> {
        config.validate()?;
        config.check_cluster_id()?;
        let directory = &config.get_node(id)?.data_directory;
        // The names of the threads have the low byte of the id.
        let thread_id = ReplicaId(id.0 as u8);
        let mut lifecycle = Lifecycle::new(thread_id, directory.clone());
        lifecycle.span = tracing::error_span!("node", id = id.0);
        let lifecycle = Arc::new(lifecycle);
        let disk =
            NodeDisk::open(directory).map_err(|cause| lifecycle.convert_storage_error(cause))?;
        // Each replica logs why the directory is unusable.
        let _ = remove_obsolete_files(&config.storage.runtime_directory);
        let memory_limit = find_memory_limit(config);
        let boot_secret = BootSecret(crate::random::generate_unique_number().to_le_bytes());
        let crash_signal = Arc::<CrashSignal>::default();
        let (transport, loops) =
            bind_port(config, id, &lifecycle, memory_limit, boot_secret, &crash_signal)?;
        let threads = NodeThreads::start(thread_id, Tenancy::ManyGroups)?;
        let (tasks, peers) = (TaskGroup::new(&lifecycle, &threads), NodePeers::default());
        let event_loops = start_event_loops(loops, &lifecycle)?;
        let (leased_peers, dialing_transport) = (peers.clone(), Arc::clone(&transport));
        tasks.spawn_task(Role::Peers, async move |lifecycle| {
            leased_peers.follow_leases(&lifecycle, id, boot_secret, &dialing_transport).await;
            Ok(())
        });
        let flushed_disk = disk.clone();
        tasks.spawn_task(Role::Wal, async move |lifecycle| {
            flushed_disk.run_flushes(&lifecycle).await;
            Ok(())
        });
        let (groups, (failure_log, failed_nodes)) =
            (GroupList::default(), crossbeam_channel::bounded(MAX_LOGGED_FAILURE_COUNT));
        let detector_waker = crash_signal.waker.get_or_init(|| event_loops[0].create_waker());
        detector_waker.attach_task(FailureDetector::new(
            Arc::clone(&transport),
            Arc::clone(&groups),
            Duration::from_millis(config.protocol.suspicion_timeout_ms),
            Arc::clone(&crash_signal),
            failure_log,
        ));
        let transport_counters = transport.get_counters();
        let replica_keys = Arc::clone(transport.get_replica_keys());
        let running_node = RunningNode {
            transport,
            event_loops,
            token: tasks.create_token(),
            disk,
            replicas: Vec::new(),
            groups,
        };
        let state = Arc::new(Mutex::new(Some(running_node)));
        let (monitor, monitored_state) = (TaskGroup::new(&lifecycle, &threads), Arc::clone(&state));
        monitor.spawn_task(Role::Monitor, async move |lifecycle| {
            let mut idle_release = IdleRelease::new();
            while lifecycle.wait_for_poll(MONITOR_INTERVAL).await {
                idle_release.release_memory_if_due();
                memory_limit.into_iter().for_each(release_memory_near_limit);
                for peer in failed_nodes.try_iter().take(failed_nodes.len()) {
                    tracing::warn!(
                        node = id.0,
                        peer = peer.0,
                        "a node is silent or has stopped, so its groups replace it as their primary"
                    );
                }
            }
            let running_node = lock_state(&monitored_state).take();
            running_node.expect("only this task stops the node").stop_replicas(&lifecycle, tasks);
            lifecycle.mark_stopped();
            Ok(())
        });
        Ok(Self {
            lifecycle,
            id,
            config: config.clone(),
            peers,
            record_index: RecordIndex::list_directory(&config.storage.runtime_directory),
            threads,
            state,
            transport_counters,
            replica_keys,
            _monitor: monitor,
        })
    }

    /// Like [`Replica::start`], for this node's replica of the group `group_config`, which
    /// [`Config::to_group_config`] has returned. Several threads may start groups at once.
    ///
    /// A node does not remember its groups, so start each again after a restart. A new group first needs
    /// [`format_group`](crate::node::format_group) for each member.
    pub fn start_replica<S: StateMachine + Send + 'static>(
        &self,
        group_config: &Config,
        options: ReplicaOptions,
        state_machine: S,
    ) -> Result<Replica, ReplicaError> {
        let replica = self.check_group_config(group_config)?;
        let mut context =
            StartContext::new(group_config, replica, Tenancy::ManyGroups, &state_machine)?;
        let node_disk = lock_state(&self.state).as_ref().map(|node| node.disk.clone());
        let node_disk =
            node_disk.filter(|_| !self.lifecycle.is_stopping()).ok_or(ReplicaError::NodeStopped)?;
        // Any other directory may be on another file system.
        let node_directory = &self.config.get_node(self.id)?.data_directory;
        let is_on_own_disk = options.disk.is_none()
            && context.get_replica_config().data_directory.starts_with(node_directory);
        context.node_disk = is_on_own_disk.then_some(node_disk);
        let runtime_directory = &group_config.storage.runtime_directory;
        context.record_index =
            Some(&self.record_index).filter(|index| index.directory == *runtime_directory);
        let disk = directory::lock_existing_directory(&context, &options)?;
        // Messages would hold the credit of shared connections while the directory opens, so the attachment is last.
        context.start_replica(disk, None, &options, state_machine, |context| {
            self.attach_replica(context)
        })
    }

    /// Returns the nodes to which this one is connected. It dials only those with which it shares a running group.
    pub fn list_connected_nodes(&self) -> Vec<NodeId> {
        let state = lock_state(&self.state);
        state.as_ref().map(|node| node.transport.list_connected_peers()).unwrap_or_default()
    }

    /// Returns the totals of damaged messages, refused connections and lost packets of all groups since the start.
    pub fn get_transport_statistics(&self) -> TransportStatistics {
        self.transport_counters.get_statistics()
    }

    /// Blocks until the node and its replicas have stopped, and have released the port and their directories. A node
    /// stops by itself, with an error, if another process runs as the same node, or after a panic in its network code.
    pub fn wait(&self) -> Result<(), ReplicaError> {
        self.lifecycle.wait_until_stopped()
    }

    pub(crate) async fn wait_async(&self) -> Result<(), ReplicaError> {
        self.lifecycle.wait_until_stopped_async().await
    }

    /// Refuses `keys` in every group.
    pub(crate) fn revoke_keys(&self, keys: &vsrlog_format::access::RevokedKeys) {
        self.replica_keys.revocations.insert_keys(None, keys.iter_revocations());
    }

    /// Stops the replicas as dropping each would, and does not wait.
    pub(crate) fn request_stop(&self) {
        self.lifecycle.request_stop();
    }

    /// [Shuts down](Replica::shutdown) all replicas at once, stops the node, and [waits](Self::wait). Each replica has
    /// its own result.
    pub fn shutdown(&self) -> Result<(), ReplicaError> {
        self.lifecycle.request_shutdown();
        self.lifecycle.request_stop();
        self.wait()
    }

    /// Returns the id of this node's replica.
    fn check_group_config(&self, group_config: &Config) -> Result<ReplicaId, ConfigError> {
        if group_config.group_name.is_none() {
            let message = "group_config has no group_name; use Config::to_group_config";
            return Err(ConfigError::InvalidValue(message.to_owned()));
        }
        let (id, replica) = (self.id, group_config.get_replica_on_node(self.id)?);
        let entry = &group_config.replicas[replica.to_index()];
        let (actual, expected) =
            (&entry.address, self.config.create_route_member(replica, id)?.to_member_address());
        if *actual != expected {
            let message = format!(
                "replicas[{replica}].address of the group is {actual:?}, expected that of node {id}, {expected:?}"
            );
            return Err(ConfigError::InvalidValue(message));
        } else if entry.data_directory.as_os_str().is_empty() {
            let message = format!("group_config is from a configuration that lacks nodes[{id}]");
            return Err(ConfigError::InvalidValue(message));
        }
        Ok(replica)
    }

    fn attach_replica(&self, context: &StartContext<'_>) -> Result<Attachment, ReplicaError> {
        let member_nodes = MemberNodes::new(self.peers.clone(), context.config.to_membership()?);
        let mut state = lock_state(&self.state);
        let node = state.as_mut().ok_or(ReplicaError::NodeStopped)?;
        let group_id = context.config.cluster_id;
        let waker = node.event_loops[node.transport.select_loop(group_id)].create_waker();
        let (protocol, event_queues) = ProtocolRunner::new(&context.lifecycle, waker);
        let sink_protocol = Arc::clone(&protocol);
        let sink = move |event| sink_protocol.send_event(Event::Transport(event));
        let transport = ReplicaTransport::open_group(
            &node.transport,
            group_id,
            context.config.group_name.as_deref().unwrap_or_default(),
            context.state_machine_name,
            sink,
        )?;
        let mut groups = node.groups.lock().unwrap_or_else(PoisonError::into_inner);
        // A scan at each start would take quadratic time.
        if node.replicas.len() == node.replicas.capacity() {
            node.replicas.retain(|replica| replica.strong_count() > 0);
            node.replicas.reserve(node.replicas.len());
            groups.retain(|_, protocol| protocol.strong_count() > 0);
        }
        node.replicas.push(Arc::downgrade(&context.lifecycle));
        groups.insert(group_id, Arc::downgrade(&protocol));
        Ok(Attachment {
            threads: Arc::clone(&self.threads),
            transport: Arc::new(transport),
            member_nodes: Some(member_nodes),
            protocol,
            event_queues,
            node: NodeOwnership::Shared(node.token.clone()),
        })
    }
}

impl RunningNode {
    /// Returns once the replicas, `tasks` and the network threads have ended.
    fn stop_replicas(self, node: &Lifecycle, tasks: TaskGroup) {
        for replica in self.replicas.iter().filter_map(Weak::upgrade) {
            match node.get_result() {
                Err(error) if !replica.is_stopping() => {
                    _ = replica.run_guarded(|_| Err::<(), _>(error))
                }
                Ok(()) if node.is_shutting_down() => replica.request_shutdown(),
                _ => replica.request_stop(),
            }
        }
        drop(self.token);
        drop(tasks);
    }
}

impl fmt::Debug for Node {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Node").field(&self.id).finish()
    }
}

fn bind_port(
    config: &Config,
    id: NodeId,
    lifecycle: &Arc<Lifecycle>,
    memory_limit: Option<u64>,
    boot_secret: BootSecret,
    crash_signal: &Arc<CrashSignal>,
) -> Result<(Arc<NodeTransport>, impl Iterator<Item = (EventLoop, PeerLoop)> + use<>), ReplicaError>
{
    let entry = config.get_node(id)?;
    let own_address = Resolver::default().look_up(&entry.address)?[0];
    let others =
        config.nodes.iter().filter(|other| !other.is_removed && other.address != entry.address);
    let other_addresses = Vec::from_iter(others.map(|other| other.address.parse().ok()));
    let listen_address = entry.resolve_listen_address(&format!("nodes[{id}]"), &other_addresses)?;
    let credentials = load_credentials(config, entry)?;
    let mut transport_config = ReplicaTransportConfig::new(
        config.cluster_id,
        ReplicaId(0),
        listen_address,
        vec![own_address],
        credentials,
    );
    let memory_plan =
        MemoryPlan::new(memory_limit.unwrap_or(u64::MAX), &mut config.protocol.clone());
    configure_transport(&mut transport_config, config, &memory_plan);
    // A node that joins later may have any kind of address.
    (transport_config.node_id, transport_config.has_host_names) = (Some(id), true);
    transport_config.state_machine = StateMachineName::new(PROGRAM_NAME);
    transport_config.network.heartbeat_buffer_size = HEARTBEAT_BUFFER_BYTES;
    transport_config.network.is_deployment = true;
    let wakers: Vec<_> = (0..EVENT_LOOP_COUNT).map(|_| Waker::new()).collect::<Result<_, _>>()?;
    transport_config.node_boot_id = boot_secret.compute_boot_id();
    let (lifecycle, crash_signal) = (Arc::clone(lifecycle), Arc::clone(crash_signal));
    let (transport, peer_loops) = NodeTransport::start(transport_config, &wakers, move |event| {
        if let ReplicaEvent::CrashNotice(_) = event {
            crash_signal.raise_signal();
        }
        handle_node_event(&lifecycle, &event)
    })?;
    Ok((transport, wakers.into_iter().map(EventLoop::new).zip(peer_loops)))
}

fn lock_state(state: &Mutex<Option<RunningNode>>) -> MutexGuard<'_, Option<RunningNode>> {
    state.lock().unwrap_or_else(PoisonError::into_inner)
}
