//! Creates clients that share sockets, certificates and resolved addresses.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use vsrlog_client_core::{ClientConfig, Execution, Topology};
use vsrlog_format::quorum::Membership;
use vsrlog_format::types::Epoch;
use vsrlog_transport::{ClientSocketPool, ClientTransportConfig, Credentials};

use super::driver::Driver;
use super::process::OwnerProcess;
use super::router::GroupLocator;
use super::runtime::ClientRuntime;
use super::{Client, ClientError, DriverOwner};
use crate::clock::BootClock;
use crate::config::Config;
use crate::peer_addresses::PeerAddresses;

/// The settings of the clients of a [`Connector`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClientOptions {
    /// The time after which a call fails. Default: 30 s. See also [`Client::with_timeout`].
    pub timeout: Duration,
    /// The time for which [`Connector::connect`] waits for a first replica. Default: 10 s.
    pub connect_timeout: Duration,
    /// The most UDP sockets that the clients share. One socket is served by one task at a time.
    /// Default: 8.
    pub socket_count: usize,
    /// The memory limits and retry timers of each client.
    pub limits: ClientConfig,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            timeout: Duration::from_secs(30),
            connect_timeout: Duration::from_secs(10),
            socket_count: 8,
            limits: ClientConfig::default(),
        }
    }
}

/// The latest membership that a client of one [`Connector`] has learned, or the configured one.
#[derive(Clone)]
pub(super) struct SharedMembership(Arc<Mutex<Membership>>);

impl SharedMembership {
    pub(super) fn record_membership(&self, membership: &Membership) {
        let mut latest = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if membership.get_epoch() > latest.get_epoch() {
            *latest = membership.clone();
        }
    }

    /// Like a configured membership, the result has epoch 0, so that any announced one replaces it.
    pub(super) fn get_initial_membership(&self) -> Membership {
        let latest = self.0.lock().unwrap_or_else(PoisonError::into_inner).clone();
        match latest.get_epoch() {
            Epoch(0) => latest,
            _ => {
                Membership::from_members(Epoch(0), latest.get_members().to_vec()).unwrap_or(latest)
            }
        }
    }
}

/// What the connectors of a [`Router`](super::Router) share.
#[derive(Clone)]
pub(super) struct ClientResources {
    options: ClientOptions,
    credentials: Credentials,
    socket_pool: ClientSocketPool,
    process: OwnerProcess,
    own_runtime: Arc<Mutex<Option<ClientRuntime>>>,
}

impl ClientResources {
    pub(super) fn load(config: &Config, options: ClientOptions) -> Result<Self, ClientError> {
        let Config { authority_certificate, client_certificate, client_key, .. } = config;
        let credentials = Credentials::load(authority_certificate, client_certificate, client_key)
            .map_err(|error| ClientError::Certificate(Arc::new(error)))?;
        let socket_pool = ClientSocketPool::new(options.socket_count);
        Ok(Self {
            options,
            credentials,
            socket_pool,
            process: OwnerProcess::default(),
            own_runtime: Arc::default(),
        })
    }
}

/// Creates clients of one cluster. They have separate sessions and connections but share sockets and
/// what they measure of the replicas, so a process can have thousands. Use a connector and its clones within one tokio runtime.
#[derive(Clone)]
pub struct Connector {
    pub(super) options: ClientOptions,
    pub(super) membership: SharedMembership,
    pub(super) peers: PeerAddresses,
    pub(super) transport_config: ClientTransportConfig,
    pub(super) socket_pool: ClientSocketPool,
    pub(super) topology: Topology,
    pub(super) clock: BootClock,
    pub(super) process: OwnerProcess,
    /// Present for a group that was opened by its name.
    pub(super) locator: Option<Arc<GroupLocator>>,
    max_request_bytes: usize,
    /// The thread of the clients that are connected outside a tokio runtime.
    own_runtime: Arc<Mutex<Option<ClientRuntime>>>,
}

impl Connector {
    /// Reads the client certificate and resolves the replicas' addresses. It may block on both, and
    /// fails if no address resolves within [`ClientOptions::connect_timeout`].
    pub fn new(config: &Config, options: ClientOptions) -> Result<Self, ClientError> {
        config.check_cluster_id()?;
        config.to_membership()?;
        Self::with_resources(config, ClientResources::load(config, options)?, None)
    }

    pub(super) fn with_resources(
        config: &Config,
        resources: ClientResources,
        locator: Option<Arc<GroupLocator>>,
    ) -> Result<Self, ClientError> {
        let ClientResources { options, credentials, socket_pool, process, own_runtime } = resources;
        let membership = SharedMembership(Arc::new(Mutex::new(config.to_membership()?)));
        let peers = PeerAddresses::resolve_with_timeout(config, options.connect_timeout)?;
        let addresses = peers.list_addresses();
        let mut transport_config =
            ClientTransportConfig::new(config.cluster_id, addresses, credentials);
        // A group may move to a node with any kind of address.
        transport_config.has_host_names = peers.has_host_names() || config.group_name.is_some();
        config.network.apply_to(&mut transport_config.network);
        transport_config.network.is_deployment = config.group_name.is_some();
        Ok(Self {
            membership,
            peers,
            transport_config,
            socket_pool,
            locator,
            max_request_bytes: config.protocol.max_request_bytes,
            topology: Topology::default(),
            clock: BootClock::new(),
            own_runtime,
            process,
            options,
        })
    }

    /// Runs `create_value`, which returns a connector or its configuration, on a blocking thread of the current tokio runtime.
    #[doc(hidden)]
    pub async fn create_off_thread<T: Send + 'static>(
        create_value: impl FnOnce() -> Result<T, ClientError> + Send + 'static,
    ) -> Result<T, ClientError> {
        let result = tokio::task::spawn_blocking(create_value).await;
        result.unwrap_or_else(|error| match error.try_into_panic() {
            Ok(panic) => std::panic::resume_unwind(panic),
            Err(_) => Err(crate::CallError::Closed { execution: Execution::NotExecuted }.into()),
        })
    }

    /// Returns a client once it is connected to at least one replica.
    ///
    /// A wrong cluster id or certificate fails with [`ClientError::Incompatible`], without waiting
    /// for the timeout.
    ///
    /// Within a tokio runtime, which must have I/O and timers enabled, the client runs on that
    /// runtime and ends with it. Elsewhere the connector starts one thread for its clients.
    pub async fn connect(&self) -> Result<Client, ClientError> {
        let client = self.connect_in_background()?;
        client.owner.driver.wait_until_connected(self.options.connect_timeout).await?;
        Ok(client)
    }

    /// Like [`Connector::connect`], but returns at once, even if the cluster is down.
    pub fn connect_in_background(&self) -> Result<Client, ClientError> {
        self.process.check_process(Execution::NotExecuted)?;
        let driver = Driver::start(self, self.select_runtime()?)?;
        let (max_request_bytes, watch_hub) = (self.max_request_bytes, Default::default());
        let owner = DriverOwner {
            driver,
            max_request_bytes,
            watch_hub,
            timeline_cache: Default::default(),
        };
        Ok(Client {
            owner: Arc::new(owner),
            timeout: self.options.timeout,
            state_machine: None,
            allows_fewer_copies: false,
            allows_history_loss: false,
        })
    }

    #[doc(hidden)]
    pub fn get_identity(&self) -> &vsrlog_transport::Identity {
        self.transport_config.credentials.get_identity()
    }

    fn select_runtime(&self) -> Result<ClientRuntime, ClientError> {
        let mut own_runtime = self.own_runtime.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(runtime) = ClientRuntime::find_current().or_else(|| own_runtime.clone()) {
            return Ok(runtime);
        }
        let runtime = ClientRuntime::start_thread();
        let runtime = runtime.map_err(|error| ClientError::ThreadSpawn(Arc::new(error)))?;
        Ok(own_runtime.insert(runtime).clone())
    }
}
