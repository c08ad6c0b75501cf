//! A [`Node`] that runs the groups that the catalog of its deployment assigns to it.
//!
//! `vsrlog-catalog` makes the decisions. The supervisor thread feeds it, and carries out its actions.

mod actions;
mod catalog_calls;
mod directories;
mod revocations;
mod state_machines;
mod status;
mod supervisor;

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};
use std::{fmt, io};

use tokio::sync::watch;
use vsrlog_catalog::{CatalogError, GroupRecord};
use vsrlog_executor::state_machine::StateMachine;
use vsrlog_format::route::NodeId;
use vsrlog_format::types::{BootId, ClusterId};

use self::directories::GroupDirectories;
use self::state_machines::StateMachines;
pub use self::status::NodeStatus;
use self::supervisor::Supervisor;
use crate::client::{CatalogSession, ClientError, ClientOptions, Wait};
use crate::config::Config;
use crate::replica::{Node, ReplicaError};
use crate::runtime::SpawnError;

/// The timeout of a node's calls, after which it repeats them.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// Why a [`DeploymentNode`] did not start, or has stopped. The failure of one replica is neither.
#[derive(Clone, Debug, thiserror::Error)]
#[non_exhaustive]
pub enum NodeError {
    /// Its configuration, directory, port or threads have failed.
    #[error(transparent)]
    Node(#[from] ReplicaError),
    /// It cannot create its client of the catalog.
    #[error(transparent)]
    Client(#[from] ClientError),
    /// The catalog has removed it, or knows it under another address.
    #[error(transparent)]
    Refused(CatalogError),
}

/// What the tasks of a node share.
struct NodeContext {
    id: NodeId,
    boot_id: BootId,
    config: Config,
    node: Node,
    state_machines: StateMachines,
    directories: GroupDirectories,
    catalog: CatalogSession,
    status: watch::Sender<NodeStatus>,
    /// When it last failed to format or start a new replica.
    creation_failure_time: watch::Sender<Option<Instant>>,
    /// With [`NodeBuilder::trust_disk`], the groups that this boot has started.
    started_groups: Option<Mutex<BTreeSet<ClusterId>>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Command {
    Run,
    /// Stop without handovers and shutdown markers.
    Stop,
    Shutdown,
}

/// Returns the records of groups that the node with the data directory `node_directory` has last saved. It needs neither
/// the node nor the catalog, so they may be outdated.
#[doc(hidden)]
pub fn read_saved_records(node_directory: &Path) -> io::Result<Vec<GroupRecord>> {
    GroupDirectories::new(node_directory).read_records()
}

/// Collects the state machines of a [`DeploymentNode`].
pub struct NodeBuilder {
    config: Config,
    id: NodeId,
    state_machines: StateMachines,
    trusts_disk: bool,
}

impl NodeBuilder {
    /// Sets [`ReplicaOptions::trust_disk`](crate::ReplicaOptions::trust_disk) for the first start of each existing replica.
    pub fn trust_disk(self, trusts_disk: bool) -> Self {
        Self { trusts_disk, ..self }
    }

    /// Lets the node run groups of `S`. `create_state_machine` returns the initial state, and is called at each start
    /// of a replica.
    pub fn register_state_machine<S: StateMachine + Send + 'static>(
        self,
        create_state_machine: impl Fn() -> S + Send + Sync + 'static,
    ) -> Self {
        self.register_fallible_state_machine(move || Ok::<_, String>(create_state_machine()))
    }

    /// Like [`Self::register_state_machine`]. After an error, the node logs it and starts that replica again later.
    pub fn register_fallible_state_machine<S: StateMachine + Send + 'static, E: fmt::Display>(
        mut self,
        create_state_machine: impl Fn() -> Result<S, E> + Send + Sync + 'static,
    ) -> Self {
        self.state_machines.insert_constructor(create_state_machine);
        self
    }

    /// Locks the node's directory, binds its port and returns. Its replicas then start in the background, also while the
    /// catalog is unavailable. It blocks, and needs no async runtime.
    pub fn start(self) -> Result<DeploymentNode, NodeError> {
        let Self { config, id, state_machines, trusts_disk } = self;
        config.check_deployment().map_err(ReplicaError::from)?;
        let node = Node::start(&config, id)?;
        revocations::load_revocations(&node, &config.nodes[id.to_index()].data_directory);
        let options = ClientOptions {
            timeout: CALL_TIMEOUT,
            connect_timeout: CALL_TIMEOUT,
            socket_count: 1,
            ..ClientOptions::default()
        };
        let client_config = config.to_node_client_config(id).map_err(ReplicaError::from)?;
        let (status_sender, status) = watch::channel(NodeStatus::default());
        let context = NodeContext {
            id,
            boot_id: BootId(rand::random()),
            directories: GroupDirectories::new(&config.nodes[id.to_index()].data_directory),
            catalog: CatalogSession::new(&client_config, options)?,
            config,
            node,
            state_machines,
            status: status_sender,
            creation_failure_time: watch::Sender::new(None),
            started_groups: trusts_disk.then(Mutex::default),
        };
        let (command, command_receiver) = watch::channel(Command::Run);
        let (result_sender, result) = watch::channel(None);
        let thread_name = format!("vsr-catalog-{id}");
        let to_error =
            |cause| ReplicaError::from(SpawnError { thread: thread_name.clone(), cause });
        let runtime = (tokio::runtime::Builder::new_current_thread().enable_all())
            .thread_name(&thread_name)
            .max_blocking_threads(supervisor::MAX_BLOCKING_THREAD_COUNT)
            .build()
            .map_err(to_error)?;
        let run_supervisor = move || {
            let result = Supervisor::run_node(Arc::new(context), runtime, command_receiver);
            result_sender.send_replace(Some(result));
        };
        let thread = std::thread::Builder::new().name(thread_name.clone()).spawn(run_supervisor);
        Ok(DeploymentNode { id, command, status, result, thread: Some(thread.map_err(to_error)?) })
    }
}

/// One process of a deployment. It creates, starts, moves and deletes replicas as the catalog directs, and starts a failed
/// one again. Dropping it stops it without the handovers and shutdown markers of [`DeploymentNode::shutdown`].
pub struct DeploymentNode {
    id: NodeId,
    command: watch::Sender<Command>,
    status: watch::Receiver<NodeStatus>,
    result: watch::Receiver<Option<Result<(), NodeError>>>,
    thread: Option<JoinHandle<()>>,
}

impl DeploymentNode {
    /// Returns a builder for the node `id` of the deployment `config`.
    pub fn builder(config: &Config, id: NodeId) -> NodeBuilder {
        NodeBuilder {
            config: config.clone(),
            id,
            state_machines: StateMachines::new(),
            trusts_disk: false,
        }
    }

    /// Returns the state of its replicas as of at most half a second ago.
    pub fn get_status(&self) -> NodeStatus {
        self.status.borrow().clone()
    }

    /// Waits until the node has stopped and has released its port and its directory. It works in any async runtime.
    ///
    /// A node stops by itself, with an error, once it has been drained, or if another process runs as the same node.
    pub async fn wait_async(&self) -> Result<(), NodeError> {
        let mut receiver = self.result.clone();
        let result =
            receiver.wait_for(Option::is_some).await.ok().and_then(|result| result.clone());
        result.unwrap_or_else(|| {
            let (thread, message) = (format!("vsr-catalog-{}", self.id), "see its log".to_owned());
            Err(ReplicaError::ThreadPanic { thread, message }.into())
        })
    }

    /// [Shuts down](crate::Replica::shutdown) all replicas at once, and [waits](Self::wait_async).
    pub async fn shutdown_async(&self) -> Result<(), NodeError> {
        self.command.send_replace(Command::Shutdown);
        self.wait_async().await
    }

    /// The blocking form of [`Self::wait_async`]. It panics in an async task.
    pub fn wait(&self) -> Result<(), NodeError> {
        self.wait_async().wait()
    }

    /// The blocking form of [`Self::shutdown_async`]. It panics in an async task.
    pub fn shutdown(&self) -> Result<(), NodeError> {
        self.shutdown_async().wait()
    }
}

impl Drop for DeploymentNode {
    fn drop(&mut self) {
        self.command.send_modify(|command| {
            if *command == Command::Run {
                *command = Command::Stop;
            }
        });
        // A panic has been printed, and `wait` reports it.
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

impl fmt::Debug for DeploymentNode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("DeploymentNode").field(&self.id).finish()
    }
}
