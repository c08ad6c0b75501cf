//! Three replica processes, one of them down, and restarts of the others on their running machine.

use std::path::{Path, PathBuf};
use std::process::Command;

use vsrlog_harness::launcher::ReplicaProcesses;

use crate::fixture::{TestCluster, expect_success, wait_until};

const TRANSFER: &str = "transfer --from 1 --to 2 --amount 1";

/// Replaces the content of `target`, which keeps its inode as after the restoration of a snapshot.
fn copy_content(source: &Path, target: &Path) {
    std::fs::create_dir_all(target).unwrap();
    expect_success(Command::new("find").arg(target).args(["-mindepth", "1", "-delete"]));
    expect_success(Command::new("cp").arg("-a").arg(source.join(".")).arg(target));
}

/// Kills replica 0, and returns a copy of its directory.
fn copy_first_directory(cluster: &TestCluster, processes: &ReplicaProcesses) -> PathBuf {
    processes.kill_replica(0);
    let copy = cluster.get_directory().join("copy");
    copy_content(&cluster.config.replicas[0].data_directory, &copy);
    copy
}

/// Commits a transfer on only replicas 0 and 1, and kills both.
fn commit_without_third_replica(cluster: &TestCluster, processes: &ReplicaProcesses) {
    processes.start_replica(0).unwrap();
    cluster.wait_until_ready(processes, 3);
    processes.kill_replica(2);
    cluster.run_client(TRANSFER);
    [0, 1].into_iter().for_each(|replica| processes.kill_replica(replica));
}

/// Rolls replica 0 back to `copy`, and checks that it and replica 2, which both lack the last transfer,
/// wait for replica 1.
fn assert_rollback_is_detected(cluster: &TestCluster, processes: &ReplicaProcesses, copy: &Path) {
    copy_content(copy, &cluster.config.replicas[0].data_directory);
    [0, 2].into_iter().for_each(|replica| processes.start_replica(replica).unwrap());
    // A proof needs one heartbeat, so it would be complete long before the last of these samples.
    for _ in 0..10 {
        wait_until("status names the missing vote", || {
            let status = cluster.get_status();
            assert_eq!(status["is_serving"], false);
            status["explanation"].as_str().unwrap().contains("3 votes").then_some(())
        });
    }
    assert_eq!(cluster.get_status()["replicas"][0]["status"]["standing"], "unverified");
    processes.start_replica(1).unwrap();
    assert_eq!(cluster.get_balance("2"), 101);
}

#[test]
fn majority_continues_unattended_after_restarts_of_its_processes() {
    let cluster = TestCluster::create(3);
    let processes = cluster.start_replicas();
    cluster.create_initial_balance();
    processes.kill_replica(2);

    for restarted in [&[0][..], &[1], &[0, 1]] {
        restarted.iter().for_each(|&replica| processes.kill_replica(replica));
        restarted.iter().for_each(|&replica| processes.start_replica(replica).unwrap());
        cluster.run_client(TRANSFER);
    }
    processes.kill_replica(0);
    processes.start_replica(2).unwrap();

    assert_eq!(cluster.get_balance("2"), 103);
    processes.check_for_exit().unwrap();
}

#[test]
fn old_copy_of_a_disk_on_a_running_machine_needs_the_extra_vote() {
    let cluster = TestCluster::create(3);
    let processes = cluster.start_replicas();
    cluster.create_initial_balance();
    let copy = copy_first_directory(&cluster, &processes);

    commit_without_third_replica(&cluster, &processes);

    assert_rollback_is_detected(&cluster, &processes, &copy);
}

/// Another runtime directory stands for another machine. The first record then matches the old copy.
#[test]
fn return_to_an_old_disk_and_its_record_needs_the_extra_vote() {
    let mut cluster = TestCluster::create(3);
    let processes = cluster.start_replicas();
    cluster.create_initial_balance();
    let copy = copy_first_directory(&cluster, &processes);
    let (first, second) = (
        cluster.config.storage.runtime_directory.clone(),
        tempfile::tempdir_in("/dev/shm").unwrap(),
    );

    cluster.edit_config(|config| config.storage.runtime_directory = second.path().to_owned());
    commit_without_third_replica(&cluster, &processes);
    cluster.edit_config(|config| config.storage.runtime_directory = first);

    assert_rollback_is_detected(&cluster, &processes, &copy);
}
