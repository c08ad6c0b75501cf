//! Real replicas in this process, on loopback addresses and a temporary directory.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fmt, fs, io};

use tempfile::TempDir;
use vsrlog_executor::state_machine::StateMachine;
use vsrlog_format::message::Role;
use vsrlog_format::types::ReplicaId;

use super::find_free_address;
use crate::{
    Client, ClientError, ClientOptions, Config, Connector, CreateError, Replica, ReplicaError,
    ReplicaLocation, ReplicaOptions, create_cluster,
};

/// The limit of every wait and call of a [`TestCluster`]. Only a failing test reaches it.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(120);

/// Why an operation on a [`TestCluster`] failed.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum TestClusterError {
    /// An address or a directory is not available.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The cluster cannot be created.
    #[error(transparent)]
    Create(#[from] CreateError),
    /// A replica did not start, or had stopped with an error.
    #[error(transparent)]
    Replica(#[from] ReplicaError),
    /// An operator's call failed.
    #[error(transparent)]
    Client(#[from] ClientError),
    /// The expected state, which the text describes, was not reached.
    #[error("timed out after {TEST_TIMEOUT:?} waiting until {0}")]
    Timeout(&'static str),
}

/// A cluster for tests, with TLS and syncs. Dropping it stops it and deletes its data.
///
/// ```
/// use vsrlog::{LogClient, PlainLog, Wait, testing::TestCluster};
///
/// let mut cluster = TestCluster::start(3, PlainLog::default)?;
/// let log = LogClient::new(cluster.connect_client().wait()?);
/// let first = log.append("before").wait()?;
///
/// cluster.stop_primary()?;
/// assert!(log.append("after").wait()? > first);
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
///
/// The data is below `TMPDIR`. The methods that start and stop replicas block, and may be called
/// from async tests.
pub struct TestCluster<S> {
    replicas: BTreeMap<ReplicaId, Replica>,
    config: Config,
    create_state_machine: Box<dyn Fn() -> S + Send + Sync>,
    directory: TempDir,
}

impl<S: StateMachine + Send + 'static> TestCluster<S> {
    /// Starts `replica_count` replicas in up to three zones. Each start of a replica takes a state
    /// machine from `create_state_machine`.
    pub fn start(
        replica_count: u8,
        create_state_machine: impl Fn() -> S + Send + Sync + 'static,
    ) -> Result<Self, TestClusterError> {
        let mut cluster = Self::create(replica_count, create_state_machine)?;
        cluster.start_stopped_replicas()?;
        Ok(cluster)
    }

    /// Like [`TestCluster::start`], but starts no replica, so that the configuration can be changed.
    pub fn create(
        replica_count: u8,
        create_state_machine: impl Fn() -> S + Send + Sync + 'static,
    ) -> Result<Self, TestClusterError> {
        let directory = tempfile::Builder::new().prefix("vsrlog-").tempdir()?;
        let locations = (0..replica_count)
            .map(|index| Ok(ReplicaLocation::new(find_free_address()?, index % 3)))
            .collect::<io::Result<Vec<_>>>()?;
        let mut config = create_cluster(directory.path(), &locations)?;
        // Each replica fills several segments with zeros when it starts.
        config.storage.segment_size_mib = 2;
        // The replicas always get the current configuration, which names all of their peers.
        config.protocol.membership_check_ms = 0;
        let create_state_machine = Box::new(create_state_machine);
        Ok(Self { replicas: BTreeMap::new(), config, create_state_machine, directory })
    }

    /// Starts every replica that is not running.
    pub fn start_stopped_replicas(&mut self) -> Result<(), TestClusterError> {
        self.list_stopped_replicas().into_iter().try_for_each(|id| self.start_replica(id))
    }

    /// Configures one more replica in `zone`, adds it as a standby, starts it and returns its id.
    pub async fn add_standby(&mut self, zone: u8) -> Result<ReplicaId, TestClusterError> {
        let (operator, address) = (self.connect_operator().await?, find_free_address()?);
        let (location, membership) =
            (ReplicaLocation::new(address, zone), operator.get_membership().await?);
        let id = self
            .config
            .add_replica(location, &membership, self.directory.path())
            .map_err(CreateError::from)?;
        operator.add_standby(id, Some(&address.to_string()), zone).await?;
        self.start_replica(id).map(|()| id)
    }

    /// Starts the stopped replica `id` from its data directory.
    pub fn start_replica(&mut self, id: ReplicaId) -> Result<(), TestClusterError> {
        self.start_replica_with(id, ReplicaOptions::default(), (self.create_state_machine)())
    }
}

impl<S> TestCluster<S> {
    /// Starts the stopped replica `id` with other options or another state machine, such as a
    /// faulty disk or a new version.
    pub fn start_replica_with(
        &mut self,
        id: ReplicaId,
        options: ReplicaOptions,
        state_machine: impl StateMachine + Send + 'static,
    ) -> Result<(), TestClusterError> {
        self.replicas.insert(id, Replica::start(&self.config, id, options, state_machine)?);
        Ok(())
    }

    /// Starts every replica that is not running, with the state machine that `create_state_machine`
    /// returns for it.
    pub fn start_stopped_replicas_with<T: StateMachine + Send + 'static>(
        &mut self,
        create_state_machine: impl Fn(ReplicaId) -> T,
    ) -> Result<(), TestClusterError> {
        self.list_stopped_replicas().into_iter().try_for_each(|id| {
            self.start_replica_with(id, ReplicaOptions::default(), create_state_machine(id))
        })
    }

    fn list_stopped_replicas(&self) -> Vec<ReplicaId> {
        self.config.iter_replica_ids().filter(|id| !self.replicas.contains_key(id)).collect()
    }

    /// Stops the replica `id`, if it was started, without the handover of [`Replica::shutdown`]: its
    /// peers see a failure. Fails if it had stopped with an error.
    pub fn stop_replica(&mut self, id: ReplicaId) -> Result<(), TestClusterError> {
        Ok(self.replicas.remove(&id).map_or(Ok(()), |replica| replica.stop_abruptly())?)
    }

    /// Stops every replica.
    pub fn stop_all_replicas(&mut self) -> Result<(), TestClusterError> {
        self.config.iter_replica_ids().try_for_each(|id| self.stop_replica(id))
    }

    /// Waits until the cluster is ready, stops its primary, and returns that replica.
    pub fn stop_primary(&mut self) -> Result<ReplicaId, TestClusterError> {
        let primary = self.wait_until_ready()?;
        self.stop_replica(primary).map(|()| primary)
    }

    /// Stops the replica `id` and deletes its data. Its next start is that of a replacement.
    pub fn erase_replica(&mut self, id: ReplicaId) -> Result<(), TestClusterError> {
        self.stop_replica(id)?;
        Ok(fs::remove_dir_all(self.get_data_directory(id))?)
    }

    /// Waits until all running replicas are ready in one view, and returns its primary. Until
    /// then, a restarted replica still counts as a failed one. Fails if a replica has stopped by itself.
    pub fn wait_until_ready(&self) -> Result<ReplicaId, TestClusterError> {
        let deadline = Instant::now() + TEST_TIMEOUT;
        while Instant::now() < deadline {
            self.replicas.values().try_for_each(Replica::check_health)?;
            let statuses: Vec<_> = self.replicas.values().map(Replica::get_status).collect();
            if let Some(primary) = statuses.iter().find(|status| status.role == Role::Primary)
                && statuses.iter().all(|status| status.view == primary.view && status.is_ready())
            {
                return Ok(primary.id);
            }
            std::thread::sleep(Duration::from_millis(2));
        }
        Err(TestClusterError::Timeout("every running replica is ready"))
    }

    /// Connects a new client whose calls time out after [`TEST_TIMEOUT`].
    pub async fn connect_client(&self) -> Result<Client, ClientError> {
        connect_to(&self.config).await
    }

    /// Like [`TestCluster::connect_client`], with the operator's certificate.
    pub async fn connect_operator(&self) -> Result<Client, ClientError> {
        connect_to(&self.config.to_operator_config()).await
    }

    /// Returns the replica `id`.
    ///
    /// # Panics
    ///
    /// If it was not started, or was stopped through the cluster.
    #[track_caller]
    pub fn get_replica(&self, id: ReplicaId) -> &Replica {
        self.replicas.get(&id).unwrap_or_else(|| panic!("replica {id} is not running"))
    }

    /// Iterates over the running replicas, by id.
    pub fn iter_replicas(&self) -> impl Iterator<Item = (ReplicaId, &Replica)> {
        self.replicas.iter().map(|(&id, replica)| (id, replica))
    }

    /// Returns the configuration.
    pub fn get_config(&self) -> &Config {
        &self.config
    }

    /// Returns the configuration for changes, which apply to later starts and clients.
    pub fn get_config_mut(&mut self) -> &mut Config {
        &mut self.config
    }

    /// Returns the directory that holds the certificates and all data directories.
    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    /// Returns the data directory of the replica `id`, which must exist.
    pub fn get_data_directory(&self, id: ReplicaId) -> &Path {
        &self.config.replicas[id.to_index()].data_directory
    }
}

async fn connect_to(config: &Config) -> Result<Client, ClientError> {
    let (timeout, connect_timeout) = (TEST_TIMEOUT, TEST_TIMEOUT);
    let options = ClientOptions { timeout, connect_timeout, ..ClientOptions::default() };
    Connector::new(config, options)?.connect().await
}

impl<S> fmt::Debug for TestCluster<S> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_map().entries(&self.replicas).finish()
    }
}
