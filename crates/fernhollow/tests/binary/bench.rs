//! `fernhollow bench` against a cluster that the test runs.

use std::io::{BufRead, BufReader, Lines, Write};
use std::process::{Child, ChildStderr, Command, Stdio};

use rustix::process::Signal;
use serde_json::Value;
use vsrlog_harness::Schedule;
use vsrlog_harness::scenario::Scenario;

use crate::clock_fixture::OffsetClock;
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

/// Starts the first of several processes. Returns it, its progress lines and its address.
fn start_coordinator(
    cluster: &TestCluster,
    extra_keys: &str,
    arguments: &[&str],
) -> (Child, Lines<BufReader<ChildStderr>>, String) {
    let mut command = build_bench_command(cluster, extra_keys);
    command.args(["--listen", "127.0.0.1:0"]).args(arguments);
    let mut child = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
    let line = lines.next().unwrap().unwrap();
    let address = line.split_once("more processes on ").expect(&line).1.to_owned();
    (child, lines, address)
}

fn build_worker_command(cluster: &TestCluster, address: &str) -> Command {
    let mut command = cluster.build_command("bench");
    command.arg(cluster.get_directory().join("scenario.toml")).args(["--join", address]);
    command
}

#[test]
fn three_processes_send_the_whole_schedule_and_are_verified_together() {
    let cluster = TestCluster::create(3);
    let _processes = cluster.start_replicas();
    let keys =
        "verify_history = true\nfaults = [{ at_s = 1, kind = 'load', factor = 3, for_s = 1 }]";
    let (mut coordinator, _lines, address) = start_coordinator(&cluster, keys, &["--processes=3"]);
    std::net::TcpStream::connect(&address).unwrap().write_all(b"GET / HTTP/1.1\r\n").unwrap();
    let mut other_scenario = build_worker_command(&cluster, &address);
    let output = other_scenario.arg("--max-accounts=999").output().unwrap();
    let is_refused = String::from_utf8_lossy(&output.stderr).contains("differ in their scenario");
    assert!(is_refused && !output.status.success(), "{output:?}");

    let workers = [(); 2].map(|()| build_worker_command(&cluster, &address).spawn().unwrap());
    let status = coordinator.wait().unwrap();
    let report = read_report(&cluster);
    assert!(status.success() && report["verified"] == true, "{report}");
    assert_eq!(workers.map(|mut worker| worker.wait().unwrap().success()), [true; 2]);

    let scenario = Scenario::load(&cluster.get_directory().join("scenario.toml")).unwrap();
    let originals = Schedule::new(&scenario, 0, 1).filter(|arrival| !arrival.is_duplicate);
    let expected: u64 = originals.map(|arrival| u64::from(arrival.transfer_count)).sum();
    let rows = report["timeline"].as_array().unwrap().iter();
    assert_eq!(rows.map(|row| row["transfers_per_s"].as_u64().unwrap()).sum::<u64>(), expected);
    assert_eq!(report["faults"][0]["kind"], "load");
    assert_eq!(report["worker_processors"].as_array().unwrap().len(), 2);
    let replica_cores = report["processors"]["replica_cores"].as_array().unwrap();
    assert!(
        replica_cores.len() == 3 && replica_cores.iter().all(|value| value.as_f64() > Some(0.0))
    );
}

#[test]
fn stages_join_two_load_processes_and_a_replica_whose_clock_is_an_hour_ahead() {
    let (cluster, clock) = (TestCluster::create(3), OffsetClock::create());
    clock.set_offset(3600);
    let _processes = clock.start_replicas(&cluster, 1);
    let hidden_path = cluster.get_directory().join("hidden.key");
    std::fs::rename(&cluster.config.operator_key, &hidden_path).unwrap();
    expect_error(build_bench_command(&cluster, "").arg("--stages"), "operator certificate");
    std::fs::rename(&hidden_path, &cluster.config.operator_key).unwrap();

    let (mut coordinator, _lines, address) =
        start_coordinator(&cluster, "", &["--processes=2", "--stages"]);
    let mut worker = build_worker_command(&cluster, &address).spawn().unwrap();
    assert!(coordinator.wait().unwrap().success() && worker.wait().unwrap().success());
    let report = read_report(&cluster);
    let (stages, get_number) = (&report["stages"], |value: &Value| value.as_f64().unwrap());
    let request_count = get_number(&report["coverage"]["requests"]);
    assert!(get_number(&stages["request_count"]) > 0.6 * request_count, "{stages}");
    assert!(get_number(&stages["clock_error_ms"]) > 0.0, "{stages}");
    // The last of the replicas' times would have the offset if it were not corrected.
    for phase in stages["phases"].as_array().unwrap() {
        assert!((0.0..600_000.0).contains(&get_number(&phase["typical_ms"][2])), "{stages}");
    }
}

#[test]
fn loss_of_either_process_fails_the_other() {
    for is_worker_killed in [true, false] {
        let cluster = TestCluster::create(1);
        let _processes = cluster.start_replicas();
        let (mut coordinator, mut lines, address) =
            start_coordinator(&cluster, "", &["--processes=2"]);
        let mut worker = build_worker_command(&cluster, &address).spawn().unwrap();
        assert!(lines.any(|line| line.unwrap().contains("offering")));
        if is_worker_killed { worker.kill() } else { coordinator.kill() }.unwrap();
        assert!(!coordinator.wait().unwrap().success() && !worker.wait().unwrap().success());
        if is_worker_killed {
            let failure = &read_report(&cluster)["failures"][0];
            assert!(failure.as_str().unwrap().contains("lost process 1"), "{failure}");
        }
    }
}

#[test]
fn link_measurement_counts_acknowledged_bursts_and_reports_a_silent_peer() {
    let build_command = |arguments: &[&str]| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_fernhollow"));
        command.arg("bench-link").args(arguments);
        command
    };
    let mut command = build_command(&["--listen", "127.0.0.1:0"]);
    let mut listener = command.stdout(Stdio::piped()).spawn().unwrap();
    let line = BufReader::new(listener.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let address = line.strip_prefix("listening on ").unwrap();
    let arguments = ["--peer", address, "--burst-bytes=1,1453,100000", "--burst-count=20"];
    let output = build_command(&arguments).output().unwrap();
    listener.kill().and_then(|()| listener.wait()).unwrap();
    assert!(output.status.success(), "{output:?}");
    let text = String::from_utf8(output.stdout).unwrap();
    let parse_row =
        |row: &str| row.split_whitespace().map(|field| field.parse().unwrap()).collect();
    let rows: Vec<Vec<f64>> = text.lines().skip(1).map(parse_row).collect();
    assert_eq!(rows.iter().map(|row| row[0]).collect::<Vec<_>>(), [1.0, 1453.0, 100_000.0]);
    assert!(rows.iter().all(|row| row[1] > 0.0 && row[4] < 20.0), "{text}");

    let silent_socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let address = silent_socket.local_addr().unwrap().to_string();
    expect_error(&mut build_command(&["--peer", &address, "--burst-count=1"]), "acknowledged none");
}
