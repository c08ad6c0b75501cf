//! Kills a replica at each write of its first start on an earlier release's data. The tests of `fernhollow` include
//! this file too.

use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use vsrlog::{Client, ClientError, Wait};
use vsrlog_harness::launcher::ReplicaProcesses;

use crate::fixture::{TestCluster, expect_success, wait_until};

const SOURCE_PATH: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../vsrlog-cli/tests/binary/fatal_write.c");
/// Each run mostly waits for its replicas.
const THREAD_COUNT: usize = 6;
/// The superblock, a `ViewStart` entry and a checkpoint take more writes than this.
const MIN_WRITE_COUNT: usize = 12;

/// For each write of replica 0 up to the first checkpoint of this build, kills a cluster from `extract_cluster` at
/// that write, starts it again, and passes it to `check`.
pub(crate) fn check_kill_at_every_write(
    extract_cluster: impl Fn() -> TestCluster + Sync,
    check: impl Fn(&TestCluster) + Sync,
) {
    let directory = tempfile::tempdir().unwrap();
    let library_path = directory.path().join("fatal_write.so");
    expect_success(
        Command::new("cc").args(["-shared", "-fPIC", SOURCE_PATH, "-o"]).arg(&library_path),
    );
    let (next_index, is_finished) = (AtomicUsize::new(0), AtomicBool::new(false));
    let run_clusters = || {
        while !is_finished.load(Ordering::Relaxed) {
            let (cluster, index) = (extract_cluster(), next_index.fetch_add(1, Ordering::Relaxed));
            if !run_until_write(&cluster, &library_path, index) {
                assert!(index >= MIN_WRITE_COUNT, "the migration had only {index} writes");
                is_finished.store(true, Ordering::Relaxed);
            }
            println!("checking {} after write {index}", cluster.get_directory().display());
            let _processes = cluster.start_replicas();
            check(&cluster);
        }
    };
    std::thread::scope(|scope| (0..THREAD_COUNT).for_each(|_| _ = scope.spawn(run_clusters)));
}

/// Runs `cluster`, and kills it. Returns false if replica 0 has saved a checkpoint before the write at `write_index`.
fn run_until_write(cluster: &TestCluster, library_path: &Path, write_index: usize) -> bool {
    let build_command = |replica| cluster.build_command(&format!("start --replica {replica}"));
    let mut commands = Vec::from_iter(cluster.config.iter_replica_ids().map(build_command));
    commands[0].env("LD_PRELOAD", library_path).env("FATAL_WRITE_INDEX", write_index.to_string());
    let processes = ReplicaProcesses::start_all(commands, cluster.get_directory()).unwrap();
    let mut first_served_op = None;
    let is_killed = wait_until("replica 0 is killed or has a new checkpoint", || {
        if let Err(exit) = processes.check_for_exit() {
            let log = std::fs::read_to_string(processes.get_log_path(0)).unwrap();
            assert!(log.contains("reached FATAL_WRITE_INDEX"), "{exit}");
            return Some(true);
        }
        let status = cluster.get_status();
        let replica = &status["replicas"][0]["status"];
        let commit = replica["commit"].as_u64().filter(|_| status["is_serving"] == true)?;
        let served_op = *first_served_op.get_or_insert(commit);
        let is_saved = replica["checkpoint"]["head"]["op"].as_u64()? >= served_op;
        if !is_saved {
            // It fails if replica 0 is killed meanwhile.
            _ = request_checkpoint(cluster).wait();
        }
        is_saved.then_some(false)
    });
    cluster.config.iter_replica_ids().for_each(|id| processes.kill_replica(id.to_index()));
    is_killed
}

async fn request_checkpoint(cluster: &TestCluster) -> Result<(), ClientError> {
    let timeout = Duration::from_secs(1);
    let options = vsrlog::ClientOptions { timeout, connect_timeout: timeout, ..Default::default() };
    let connector = vsrlog::Connector::new(&cluster.config.to_operator_config(), options)?;
    let client: Client = connector.connect().await?;
    client.request_checkpoint().await
}
