//! The process that reports a replica's crash to its peers.

use std::fs;
use std::path::Path;

use rustix::process::Signal;
use vsrlog_harness::launcher::ReplicaProcesses;

use crate::fixture::{TestCluster, expect_error, send_signal, wait_until};
use crate::log_fixture::terminate_replica;

const REPORT: &str = "has reported its crash";

/// Waits until the watchdog of `replica` is running, and returns its process id.
fn find_watchdog(processes: &ReplicaProcesses, replica: usize) -> u32 {
    let task_directory = format!("/proc/{}/task", processes.get_process_id(replica).unwrap());
    wait_until("the replica has a watchdog", || {
        let mut tasks = fs::read_dir(&task_directory).unwrap();
        tasks.find_map(|task| {
            fs::read_to_string(task.ok()?.path().join("children")).ok()?.trim().parse().ok()
        })
    })
}

fn wait_for_exit(process_id: u32) {
    // The link of a zombie has no target.
    wait_until("the watchdog exits", || {
        (!Path::new(&format!("/proc/{process_id}/exe")).exists()).then_some(())
    });
}

fn read_log(processes: &ReplicaProcesses, replica: usize) -> String {
    fs::read_to_string(processes.get_log_path(replica)).unwrap()
}

/// A peer logs only the notice of a replica that it hears, so the timeout must outlast any delay of the test.
fn start_cluster() -> (TestCluster, ReplicaProcesses, usize) {
    let mut cluster = TestCluster::create(3);
    cluster.edit_config(|config| config.protocol.suspicion_timeout_ms = 10_000);
    let processes = cluster.start_replicas();
    let primary = cluster.wait_until_ready(&processes, 3);
    (cluster, processes, primary)
}

#[test]
fn killed_primary_is_reported_and_replaced() {
    let (cluster, processes, primary) = start_cluster();
    let watchdog = find_watchdog(&processes, primary);

    send_signal(processes.get_process_id(primary).unwrap(), Signal::KILL);

    for backup in (0..3).filter(|&replica| replica != primary) {
        wait_until("the backup has learned of the crash and has a new primary", || {
            read_log(&processes, backup).split_once(REPORT).map(drop)?;
            read_log(&processes, backup).contains("the primary crashed").then_some(())
        });
    }
    cluster.append_record("a");
    wait_for_exit(watchdog);
}

#[test]
fn orderly_stop_and_killed_watchdog_report_no_crash() {
    let (cluster, processes, primary) = start_cluster();
    let backup = (primary + 1) % 3;
    let watchdogs = [primary, backup].map(|replica| find_watchdog(&processes, replica));

    send_signal(watchdogs[0], Signal::KILL);
    terminate_replica(&processes, backup);
    watchdogs.into_iter().for_each(wait_for_exit);
    cluster.append_record("a");

    for replica in 0..3 {
        assert!(!read_log(&processes, replica).contains(REPORT));
    }
}

#[test]
fn variable_of_the_watchdog_is_refused_outside_one() {
    let mut command = crate::fixture::create_command();
    expect_error(command.env("VSRLOG_WATCHDOG", "1"), "VSRLOG_WATCHDOG is set");
}
