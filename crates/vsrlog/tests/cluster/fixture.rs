//! A state machine whose replies reveal order and duplication, and checks that use it.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use tempfile::TempDir;
use vsrlog::testing::{TEST_TIMEOUT, TestCluster};
use vsrlog::{
    ApplyContext, Checkpoint, CheckpointError, Checksum, Client, ClientOptions, EntryKind,
    ReplicaError, ReplicaId, Reply, Snapshot, StateMachine,
};

/// Counts requests, and answers with the count followed by the request.
#[derive(Default)]
pub(crate) struct RequestCounter(u64);

impl StateMachine for RequestCounter {
    fn get_name() -> &'static str {
        "test"
    }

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

/// Like `TestCluster::create`, for a test that depends on the ops at which checkpoints are taken.
pub(crate) fn create_without_idle_checkpoints<S: StateMachine + Send + 'static>(
    replica_count: u8,
    create_state_machine: impl Fn() -> S + Send + Sync + 'static,
) -> TestCluster<S> {
    let mut cluster = TestCluster::create(replica_count, create_state_machine).unwrap();
    cluster.get_config_mut().protocol.idle_checkpoint_interval_ms = 86_400_000;
    cluster
}

/// Like [`create_without_idle_checkpoints`], and starts the replicas.
pub(crate) fn start_without_idle_checkpoints<S: StateMachine + Send + 'static>(
    replica_count: u8,
    create_state_machine: impl Fn() -> S + Send + Sync + 'static,
) -> TestCluster<S> {
    let mut cluster = create_without_idle_checkpoints(replica_count, create_state_machine);
    cluster.start_stopped_replicas().unwrap();
    cluster
}

pub(crate) fn get_count(reply: &Reply) -> u64 {
    u64::from_le_bytes(*reply.body.first_chunk().unwrap())
}

/// The target directory supports direct I/O more often than `/tmp` does.
pub(crate) fn create_directory() -> TempDir {
    tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

/// Stops every replica as a power loss would, which also empties the runtime directory. The replicas
/// use the returned directory from now on.
pub(crate) fn reboot_machines<S>(cluster: &mut TestCluster<S>) -> TempDir {
    cluster.stop_all_replicas().unwrap();
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    cluster.get_config_mut().storage.runtime_directory = directory.path().to_owned();
    directory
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

/// Waits until all replicas have a checkpoint at the same op, and no two of those have the same manifest.
pub(crate) async fn wait_for_distinct_checkpoints<S>(cluster: &TestCluster<S>) {
    wait_until("the checkpoints at one op have distinct manifests", || {
        let checkpoints: Vec<_> =
            cluster.iter_replicas().map(|(_, replica)| replica.get_status().checkpoint).collect();
        checkpoints.iter().enumerate().all(|(index, checkpoint)| {
            checkpoints[..index]
                .iter()
                .all(|other| other.head == checkpoint.head && other.manifest != checkpoint.manifest)
        })
    })
    .await;
}

/// Waits until the replica `id` has stopped by itself, and removes it from `cluster`.
pub(crate) async fn wait_for_error<S>(cluster: &mut TestCluster<S>, id: ReplicaId) -> ReplicaError {
    let stop = tokio::time::timeout(TEST_TIMEOUT, cluster.get_replica(id).wait_async());
    let error = stop.await.unwrap().unwrap_err();
    assert_eq!(cluster.wait_until_ready().unwrap_err().to_string(), error.to_string());
    assert_eq!(cluster.stop_replica(id).unwrap_err().to_string(), error.to_string());
    error
}

pub(crate) fn create_client_options() -> ClientOptions {
    ClientOptions { timeout: TEST_TIMEOUT, connect_timeout: TEST_TIMEOUT, ..Default::default() }
}

/// Checks that every running replica is verified and has applied exactly `expected` requests.
pub(crate) async fn assert_count<S>(cluster: &TestCluster<S>, client: &Client, expected: u64) {
    for (id, _) in cluster.iter_replicas() {
        let reply = client.read_from(id, "").await.unwrap();
        assert_eq!(get_count(&reply), expected, "replica {id}");
    }
}

/// Returns the requests in the log of a stopped replica.
pub(crate) fn read_requests<S>(cluster: &TestCluster<S>, id: ReplicaId) -> Vec<vsrlog::Bytes> {
    let entries = vsrlog::read_log(cluster.get_data_directory(id)).unwrap().map(Result::unwrap);
    let requests = entries.filter(|entry| entry.get_header().kind == EntryKind::Request);
    requests.map(|entry| entry.get_body().clone()).collect()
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
