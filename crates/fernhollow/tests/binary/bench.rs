//! `fernhollow bench` against a cluster that the test runs.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use rustix::process::Signal;
use serde_json::Value;

use crate::fixture::{TestCluster, expect_error, send_signal};

fn build_bench_command(cluster: &TestCluster, extra_keys: &str) -> Command {
    let path = cluster.get_directory().join("scenario.toml");
    let load = "load = { accounts = 1000, transfers_per_s = 3000, clients = 6, batch_sizes = [[1, 20, 1]] }";
    std::fs::write(&path, format!("warmup_s = 0\nduration_s = 5\n{load}\n{extra_keys}")).unwrap();
    let mut command = cluster.build_command("bench");
    command.arg(path).arg("--json").arg(cluster.get_directory().join("report.json"));
    command
}

fn read_report(cluster: &TestCluster) -> Value {
    let path = cluster.get_directory().join("report.json");
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

/// Starts a run, calls `inject_fault` during its load, and returns its report.
fn run_with_fault(cluster: &TestCluster, inject_fault: impl FnOnce()) -> Value {
    let mut command = build_bench_command(cluster, "");
    let mut child = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("offering")));
    // A stopped run cannot end before the fault does, however long that takes.
    send_signal(child.id(), Signal::STOP);
    inject_fault();
    send_signal(child.id(), Signal::CONT);
    child.wait().unwrap();
    read_report(cluster)
}

#[test]
fn existing_cluster_is_verified_across_a_restart_of_all_replicas_and_is_used_only_once() {
    let cluster = TestCluster::create(3);
    let processes = cluster.start_replicas();
    let fault = "faults = [{ at_s = 0, kind = 'kill', target = 'primary' }]";
    expect_error(&mut build_bench_command(&cluster, fault), "cannot be injected");

    let report = run_with_fault(&cluster, || {
        (0..3).for_each(|replica| processes.kill_replica(replica));
        (0..3).for_each(|replica| processes.start_replica(replica).unwrap());
    });
    assert_eq!([&report["passed"], &report["existing_cluster"]], [true; 2], "{report}");
    assert_eq!(report["faults"][0]["replicas"], serde_json::json!([0, 1, 2]));
    assert!(report["coverage"]["transfers"].as_u64() > Some(12_000), "{report}");

    assert!(!build_bench_command(&cluster, "").output().unwrap().status.success());
    let failure = &read_report(&cluster)["failures"][0];
    assert!(failure.as_str().unwrap().contains("has 1000 accounts"), "{failure}");
}

#[test]
fn write_that_the_run_did_not_send_fails_the_verification() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    let report = run_with_fault(&cluster, || drop(cluster.run_client("create-account 1")));
    assert_eq!(report["verified"], false);
    assert!(report["failures"][0].as_str().unwrap().contains("verification failed"), "{report}");
}
