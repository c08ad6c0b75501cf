//! A cluster in this process, and a state machine whose replies reveal order and duplication.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use tempfile::TempDir;
use vsrlog::testing::find_free_address;
use vsrlog::{
    ApplyContext, Checkpoint, CheckpointError, Checksum, Client, ClientOptions, Config, Connector,
    EntryKind, Replica, ReplicaError, ReplicaId, ReplicaLocation, ReplicaOptions, Reply, Snapshot,
    StateMachine,
};

/// Reached only by a failing test.
pub(crate) const TEST_TIMEOUT: Duration = Duration::from_secs(120);

/// Counts requests, and answers with the count followed by the request.
#[derive(Default)]
pub(crate) struct RequestCounter(u64);

impl StateMachine for RequestCounter {
    fn apply(&mut self, _context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        self.0 += 1;
        self.read(request)
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        [&self.0.to_le_bytes(), query].concat()
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        vsrlog::capture_value(self.0)
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        checkpoint.read_value().map(|count| self.0 = count)
    }
}

pub(crate) fn get_count(reply: &Reply) -> u64 {
    u64::from_le_bytes(*reply.body.first_chunk().unwrap())
}

/// The target directory supports direct I/O more often than `/tmp` does.
pub(crate) fn create_directory() -> TempDir {
    tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

/// Returns the checksum of every file below `directory`.
pub(crate) fn compute_checksums(directory: &Path) -> BTreeMap<PathBuf, Checksum> {
    let mut checksums = BTreeMap::new();
    for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            checksums.extend(compute_checksums(&path));
            checksums.insert(path, Checksum::default());
        } else {
            checksums.insert(path.clone(), Checksum::compute(&fs::read(path).unwrap()));
        }
    }
    checksums
}

pub(crate) async fn wait_until(description: &str, mut is_satisfied: impl FnMut() -> bool) {
    let deadline = Instant::now() + TEST_TIMEOUT;
    while !is_satisfied() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

pub(crate) async fn wait_for_error(replica: &Replica) -> ReplicaError {
    let error =
        tokio::time::timeout(TEST_TIMEOUT, replica.wait_async()).await.unwrap().unwrap_err();
    assert_eq!(replica.shutdown().unwrap_err().to_string(), error.to_string());
    error
}

pub(crate) fn create_client_options() -> ClientOptions {
    ClientOptions { timeout: TEST_TIMEOUT, connect_timeout: TEST_TIMEOUT, ..Default::default() }
}

pub(crate) struct Cluster {
    pub(crate) replicas: BTreeMap<ReplicaId, Replica>,
    pub(crate) config: Config,
    pub(crate) directory: TempDir,
}

impl Cluster {
    /// Creates a cluster in up to three zones, without starting it.
    pub(crate) fn create(replica_count: u8) -> Self {
        let directory = create_directory();
        let create_location = |index| ReplicaLocation::new(find_free_address().unwrap(), index % 3);
        let locations: Vec<_> = (0..replica_count).map(create_location).collect();
        let mut config = vsrlog::create_cluster(directory.path(), &locations).unwrap();
        config.storage.segment_size_mib = 2;
        Self { replicas: BTreeMap::new(), config, directory }
    }

    pub(crate) fn start(replica_count: u8) -> Self {
        let mut cluster = Self::create(replica_count);
        cluster.start_missing_replicas();
        cluster
    }

    pub(crate) fn start_replica(&mut self, id: ReplicaId, options: ReplicaOptions) {
        let replica = Replica::start(&self.config, id, options, RequestCounter::default());
        self.replicas.insert(id, replica.unwrap());
    }

    /// Starts each stopped replica with the state machine that `create_machine` returns for it.
    pub(crate) fn start_machines<S: StateMachine + Send + 'static>(
        &mut self,
        create_machine: impl Fn(ReplicaId) -> S,
    ) {
        for id in self.config.iter_replica_ids() {
            let start = || Replica::start(&self.config, id, Default::default(), create_machine(id));
            self.replicas.entry(id).or_insert_with(|| start().unwrap());
        }
    }

    pub(crate) fn start_missing_replicas(&mut self) {
        self.start_machines(|_| RequestCounter::default());
    }

    pub(crate) fn stop_replica(&mut self, id: ReplicaId) {
        self.replicas.remove(&id).unwrap().shutdown().unwrap();
    }

    pub(crate) fn stop_all_replicas(&mut self) {
        while let Some((_, replica)) = self.replicas.pop_first() {
            replica.shutdown().unwrap();
        }
    }

    pub(crate) fn get_data_directory(&self, id: ReplicaId) -> &Path {
        &self.config.replicas[id.to_index()].data_directory
    }

    /// Returns the primary of the highest view that a running replica knows.
    pub(crate) fn find_primary(&self) -> ReplicaId {
        let statuses = self.replicas.values().map(Replica::get_status);
        statuses.max_by_key(|status| status.view).unwrap().primary
    }

    pub(crate) async fn connect_client(&self) -> Client {
        Connector::new(&self.config, create_client_options()).unwrap().connect().await.unwrap()
    }

    /// Checks that every running replica is verified and has applied exactly `expected` requests.
    pub(crate) async fn assert_count(&self, client: &Client, expected: u64) {
        for &id in self.replicas.keys() {
            let reply = client.read_from(id, "").await.unwrap();
            assert_eq!(get_count(&reply), expected, "replica {id}");
        }
    }

    /// Returns the requests in the log of a stopped replica.
    pub(crate) fn read_requests(&self, id: ReplicaId) -> Vec<vsrlog::Bytes> {
        let entries = vsrlog::read_log(self.get_data_directory(id)).unwrap().map(Result::unwrap);
        let requests = entries.filter(|entry| entry.get_header().kind == EntryKind::Request);
        requests.map(|entry| entry.get_body().clone()).collect()
    }
}

/// Pipelines `count` requests, and checks that they execute once each, in order, after
/// `earlier_count` others.
pub(crate) async fn commit_requests(client: &Client, earlier_count: u64, count: u64) {
    let numbers = earlier_count + 1..=earlier_count + count;
    let calls: Vec<_> = numbers.clone().map(|number| client.submit(number.to_string())).collect();
    for (number, call) in numbers.zip(calls) {
        let reply = call.await.unwrap();
        assert_eq!(get_count(&reply), number);
        assert_eq!(reply.body[8..], *number.to_string().as_bytes());
    }
}
