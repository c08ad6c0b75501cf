//! A node with many groups. [`Replica::start`] runs the same code on a node with one.

use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;

use vsrlog_executor::state_machine::StateMachine;
use vsrlog_format::types::{ReplicaId, StateMachineName};
use vsrlog_storage::FileDisk;
use vsrlog_transport::{Counters, NodeTransport, ReplicaTransport, TransportStatistics, Waker};

use super::failure_detector::{FailureDetector, GroupList};
use super::lifecycle::Lifecycle;
use super::memory_plan::{MemoryPlan, find_memory_limit, release_memory_near_limit};
use super::network::{
    Attachment, Network, NodeOwnership, create_transport_config, handle_node_event,
};
use super::peer_thread::PeerView;
use super::protocol_host::Event;
use super::protocol_runner::ProtocolRunner;
use super::record_file::remove_obsolete_files;
use super::start::{StartContext, check_config};
use super::task_group::{TaskGroup, TaskToken};
use super::{Replica, ReplicaError, ReplicaOptions, directory};
use crate::config::{Config, ConfigError};
use crate::peer_addresses::PeerAddresses;
use crate::runtime::{EventLoop, NodeThreads, Role, Tenancy};

/// It is part of the wire format, because each loop has a connection to its counterpart on every other node.
const EVENT_LOOP_COUNT: usize = 4;
/// Takes the place of a state machine's name between nodes, so that they refuse a [`Replica`] with their configuration.
const PROGRAM_NAME: &str = "vsrlog-node";
/// Holds one heartbeat of each of about 1,000 groups of an event loop.
const HEARTBEAT_BUFFER_BYTES: usize = 512 << 10;
const MONITOR_INTERVAL: Duration = Duration::from_millis(50);

/// A process's share of a deployment: one port, one certificate, and the threads and connections on which it runs
/// replicas of many groups. A *group* is a cluster in every other respect.
///
/// A group that fails, panics or blocks in its state machine or on its disk stops only itself. Dropping the node stops
/// all of its replicas, as dropping each would.
pub struct Node {
    lifecycle: Arc<Lifecycle>,
    config: Config,
    threads: Arc<NodeThreads>,
    /// Absent once the node stops.
    state: Arc<Mutex<Option<RunningNode>>>,
    transport_counters: Arc<Counters>,
    _monitor: TaskGroup,
}

struct RunningNode {
    transport: Arc<NodeTransport>,
    event_loops: Vec<EventLoop>,
    /// Each replica holds a clone until it has stopped.
    token: TaskToken,
    replicas: Vec<Weak<Lifecycle>>,
    groups: GroupList,
}

impl Node {
    /// Locks the directory of the node `id` in the deployment `config`, binds its port, and starts its threads. It runs
    /// no group yet. It blocks, and needs no async runtime.
    pub fn start(config: &Config, id: ReplicaId) -> Result<Self, ReplicaError> {
        let directory = &check_config(config, id)?.data_directory;
        let lifecycle = Arc::new(Lifecycle::new(id, directory.clone()));
        let directory_lock =
            FileDisk::open(directory).map_err(|cause| lifecycle.convert_storage_error(cause))?;
        // Each replica logs why the directory is unusable.
        let _ = remove_obsolete_files(&config.storage.runtime_directory);
        let memory_limit = find_memory_limit(config);
        let network = bind_port(config, &lifecycle, memory_limit)?;
        let (transport, threads) =
            (Arc::clone(&network.transport), NodeThreads::start(id, Tenancy::ManyGroups)?);
        let tasks = TaskGroup::new(&lifecycle, &threads);
        let (membership, view_transport) = (config.to_membership()?, Arc::clone(&transport));
        let event_loops = network.start_loops(config, &lifecycle, &tasks, move || {
            let ids = membership.get_members().iter().map(|member| member.id);
            let linked_replicas = ids.filter(|&id| view_transport.is_connected(id)).collect();
            PeerView { membership: membership.clone(), is_current: true, linked_replicas }
        })?;
        let (groups, (failure_log, failed_nodes)) =
            (GroupList::default(), crossbeam_channel::bounded(config.replicas.len()));
        event_loops[0].create_waker().attach_task(FailureDetector::new(
            Arc::clone(&transport),
            Arc::clone(&groups),
            config.iter_replica_ids().filter(|&peer| peer != id),
            Duration::from_millis(config.protocol.suspicion_timeout_ms),
            failure_log,
        ));
        let transport_counters = transport.get_counters();
        let running_node = RunningNode {
            transport,
            event_loops,
            token: tasks.create_token(),
            replicas: Vec::new(),
            groups,
        };
        let state = Arc::new(Mutex::new(Some(running_node)));
        let (monitor, monitored_state) = (TaskGroup::new(&lifecycle, &threads), Arc::clone(&state));
        monitor.spawn_task(Role::Monitor, async move |lifecycle| {
            while lifecycle.wait_for_poll(MONITOR_INTERVAL).await {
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
            drop(directory_lock);
            lifecycle.mark_stopped();
            Ok(())
        });
        Ok(Self {
            lifecycle,
            config: config.clone(),
            threads,
            state,
            transport_counters,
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
        let context = StartContext::new(
            group_config,
            self.lifecycle.replica,
            Tenancy::ManyGroups,
            &state_machine,
        )?;
        self.check_group_config(group_config)?;
        if self.lifecycle.is_stopping() {
            return Err(ReplicaError::NodeStopped);
        }
        let disk = directory::lock_existing_directory(&context, &options)?;
        // Messages would hold the credit of shared connections while the directory opens, so the attachment is last.
        context.start_replica(disk, None, &options, state_machine, |context| {
            self.attach_replica(context)
        })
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

    /// [Shuts down](Replica::shutdown) all replicas at once, stops the node, and [waits](Self::wait). Each replica has
    /// its own result.
    pub fn shutdown(&self) -> Result<(), ReplicaError> {
        self.lifecycle.request_shutdown();
        self.lifecycle.request_stop();
        self.wait()
    }

    fn check_group_config(&self, group_config: &Config) -> Result<(), ConfigError> {
        if group_config.cluster_id == self.config.cluster_id {
            let message = "group_config has the id of the deployment; use Config::to_group_config";
            return Err(ConfigError::InvalidValue(message.to_owned()));
        }
        for id in group_config.iter_replica_ids() {
            let actual = &group_config.replicas[id.to_index()].address;
            let node = self.config.replicas.get(id.to_index()).filter(|node| !node.is_removed);
            if node.is_none_or(|node| node.address != *actual) {
                let message = format!(
                    "replicas[{id}].address of the group is {actual:?}, expected that of node {id}"
                );
                return Err(ConfigError::InvalidValue(message));
            }
        }
        Ok(())
    }

    fn attach_replica(&self, context: &StartContext<'_>) -> Result<Attachment, ReplicaError> {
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
            context.state_machine_name,
            sink,
        )?;
        node.replicas.retain(|replica| replica.strong_count() > 0);
        node.replicas.push(Arc::downgrade(&context.lifecycle));
        let mut groups = node.groups.lock().unwrap_or_else(PoisonError::into_inner);
        groups.retain(|_, protocol| protocol.strong_count() > 0);
        groups.insert(group_id, Arc::downgrade(&protocol));
        Ok(Attachment {
            threads: Arc::clone(&self.threads),
            transport: Arc::new(transport),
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
        formatter.debug_tuple("Node").field(&self.lifecycle.replica).finish()
    }
}

fn bind_port(
    config: &Config,
    lifecycle: &Arc<Lifecycle>,
    memory_limit: Option<u64>,
) -> Result<Network, ReplicaError> {
    let peers = PeerAddresses::resolve_configured(config, Some(lifecycle.replica))?;
    let memory_plan =
        MemoryPlan::new(memory_limit.unwrap_or(u64::MAX), &mut config.protocol.clone());
    let name = StateMachineName::new(PROGRAM_NAME);
    let mut transport_config =
        create_transport_config(config, lifecycle.replica, &memory_plan, name, &peers)?;
    transport_config.network.heartbeat_buffer_size = HEARTBEAT_BUFFER_BYTES;
    let wakers: Vec<_> = (0..EVENT_LOOP_COUNT).map(|_| Waker::new()).collect::<Result<_, _>>()?;
    let lifecycle = Arc::clone(lifecycle);
    let (transport, peer_loops) = NodeTransport::start(transport_config, &wakers, move |event| {
        handle_node_event(&lifecycle, &event)
    })?;
    Ok(Network {
        transport,
        loops: wakers.into_iter().map(EventLoop::new).zip(peer_loops).collect(),
        peers,
        boot_secret: None,
    })
}

fn lock_state(state: &Mutex<Option<RunningNode>>) -> MutexGuard<'_, Option<RunningNode>> {
    state.lock().unwrap_or_else(PoisonError::into_inner)
}
