//! `status`, `handover`, the HTTP endpoint, and what a healthy replica logs.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use vsrlog_harness::launcher::ReplicaProcesses;

use crate::fixture::{TestCluster, expect_error, wait_until};
use crate::log_fixture::terminate_replica;

/// Returns the status code and the body, unless the request fails.
fn fetch_path(address: &str, path: &str) -> Option<(u16, String)> {
    let (mut stream, mut response) = (TcpStream::connect(address).ok()?, String::new());
    stream.write_all(format!("GET {path} HTTP/1.1\r\nHost: test\r\n\r\n").as_bytes()).ok()?;
    stream.read_to_string(&mut response).ok()?;
    let (head, body) = response.split_once("\r\n\r\n")?;
    Some((head.split(' ').nth(1)?.parse().ok()?, body.to_owned()))
}

pub(crate) fn wait_for_response(address: &str, path: &str, code: u16, expected: &str) -> String {
    wait_until(&format!("{path} of {address} has {expected:?}"), || {
        fetch_path(address, path)
            .filter(|(actual_code, body)| *actual_code == code && body.contains(expected))
            .map(|(_, body)| body)
    })
}

pub(crate) fn read_metric(address: &str, name: &str) -> u64 {
    let metrics = wait_for_response(address, "/metrics", 200, name);
    let value = metrics.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    value.unwrap().parse().unwrap()
}

#[test]
fn status_and_endpoints_follow_the_loss_of_a_quorum() {
    let cluster = TestCluster::create(3);
    let processes = cluster.start_replicas();
    let op = cluster.append_record("a");
    for (id, replica) in cluster.config.replicas.iter().enumerate() {
        wait_for_response(&replica.address, "/ready", 200, "ready");
        let metrics =
            wait_for_response(&replica.address, "/metrics", 200, "vsrlog_linked_replicas 2\n");
        assert!(metrics.contains(&format!("vsrlog_replica_info{{replica=\"{id}\"")), "{metrics}");
        wait_for_response(&replica.address, "/other", 404, "/metrics");
    }
    let address = &cluster.config.replicas[0].address;
    wait_until("the metrics show the commit", || {
        let metrics = fetch_path(address, "/metrics")?.1;
        let value = metrics.lines().find_map(|line| line.strip_prefix("vsrlog_applied_op "))?;
        (value.parse::<u64>().unwrap() >= op).then_some(())
    });
    wait_until("the table shows no lag and all links", || {
        let table = cluster.run_client("status --wait-s 120");
        let is_current = |row: &&str| row.split_whitespace().skip(8).take(2).eq(["0", "2/2"]);
        (table.lines().filter(is_current).count() == 3).then_some(())
    });

    for (expected_count, expected_line) in [
        (1, "\n1 more voter can be stopped safely\n"),
        (0, "\nno further voter can be stopped safely\n"),
    ] {
        wait_until(expected_line, || {
            let (status, table) = (cluster.get_status(), cluster.build_command("status").output());
            let replicas = status["replicas"].as_array()?.iter();
            (status["stoppable_voter_count"] == expected_count
                && replicas.filter(|value| value["is_ready"] == true).count() == expected_count + 2
                && String::from_utf8_lossy(&table.unwrap().stdout).contains(expected_line))
            .then_some(())
        });
        processes.kill_replica(expected_count + 1);
    }
    wait_for_response(address, "/ready", 503, "start or reconnect more replicas");
    wait_for_response(address, "/health", 200, "running");
    wait_for_response(address, "/metrics", 200, "vsrlog_ready 0\n");
    wait_for_response(address, "/metrics", 200, "vsrlog_serving 0\n");
    wait_until("status says why the cluster does not commit", || {
        let explanation = cluster.get_status()["explanation"].to_string();
        (explanation.contains("not committing") && explanation.contains("reachable")).then_some(())
    });
    expect_error(&mut cluster.build_command("status --wait-s 0 --timeout-ms 100"), "after 0 s");
}

#[test]
fn occupied_http_port_stops_a_replica_only_if_it_was_requested() {
    let cluster = TestCluster::create(1);
    let address = &cluster.config.replicas[0].address;
    let _listener = TcpListener::bind(address).unwrap();
    let start = format!("start --replica 0 --http-address {address}");
    expect_error(&mut cluster.build_command(&start), "cannot serve HTTP");
    let processes = cluster.start_replicas();
    wait_until("the warning is logged", || {
        processes.read_log_tail(0).contains("--no-http").then_some(())
    });
    drop(processes);

    let other_address = vsrlog::testing::find_free_address().unwrap().to_string();
    let command =
        cluster.build_command(&format!("start --replica 0 --http-address {other_address}"));
    let _processes = ReplicaProcesses::start_all(vec![command], cluster.get_directory()).unwrap();
    wait_for_response(&other_address, "/ready", 200, "ready");
}

#[test]
fn health_check_is_answered_before_the_idle_connections_that_preceded_it_time_out() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    let address = &cluster.config.replicas[0].address;
    let idle: Vec<_> = (0..100).map(|_| TcpStream::connect(address).unwrap()).collect();

    assert_eq!(fetch_path(address, "/health").unwrap().0, 200);

    // The endpoint has room for 64. It has ended as many as it had to, and not all of the first 64.
    let count_open = |streams: &[TcpStream]| {
        let is_open = |stream: &&TcpStream| {
            stream.set_nonblocking(true).unwrap();
            stream.peek(&mut [0]).is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
        };
        streams.iter().filter(is_open).count()
    };
    assert!(count_open(&idle[..64]) > 0);
    assert_eq!(count_open(&idle[..30]), 0);
}

#[test]
fn limited_socket_buffers_cause_one_warning() {
    let mut cluster = TestCluster::create(1);
    cluster.edit_config(|config| config.network.socket_buffer_bytes = 1 << 29);
    let limit = std::fs::read_to_string("/proc/sys/net/core/rmem_max").ok();
    let limit_bytes = limit.and_then(|text| text.trim().parse::<u64>().ok()).unwrap_or(0);
    let processes = cluster.start_replicas();
    cluster.append_record("a");
    let warning_count = processes.read_log_tail(0).matches("sysctl -w net.core.rmem_max").count();
    assert_eq!(warning_count, usize::from(limit_bytes < 1 << 29));
}

#[test]
fn healthy_replica_logs_nothing_about_requests_and_checkpoints() {
    let mut cluster = TestCluster::create(1);
    cluster.trim_log_early();
    let processes = cluster.start_replicas();
    let op = cluster.append_record("a");
    cluster.append_lines("", 4_000);
    cluster.wait_for_checkpoint(op);
    terminate_replica(&processes, 0);
    // A machine may be slow to start the replica, or may limit socket buffers.
    let expected = ["starting", "serving", "view or role", "standing changed", "sysctl"];
    let log = std::fs::read_to_string(processes.get_log_path(0)).unwrap();
    assert!(log.lines().all(|line| expected.iter().any(|text| line.contains(text))), "{log}");
}

#[test]
fn primary_hands_over_by_command_and_on_sigterm() {
    let mut cluster = TestCluster::create(3);
    // A stopping primary waits for its successor for a multiple of this timeout.
    cluster.edit_config(|config| config.protocol.suspicion_timeout_ms = 2_000);
    let processes = cluster.start_replicas();
    let successor = (cluster.wait_until_ready(&processes, 3) + 2) % 3;
    let output = cluster.run_client(&format!("handover --to {successor}"));
    assert_eq!(output, format!("Replica {successor} is the primary\n"));
    expect_error(&mut cluster.build_client_command("handover --to 7"), "7");
    let mut command =
        cluster.build_misconfigured_command("handover --timeout-ms 120000", |config| {
            config.operator_certificate = config.client_certificate.clone();
            config.operator_key = config.client_key.clone();
        });
    expect_error(&mut command, "operator");

    let (primary, view) = wait_until("the primary reports its view", || {
        let primary = cluster.wait_until_ready(&processes, 3);
        let status = &cluster.get_status()["replicas"][primary]["status"];
        Some((primary, status["view"].as_u64().filter(|_| status["role"] == "primary")?))
    });
    terminate_replica(&processes, primary);
    assert!(processes.check_for_exit().unwrap_err().status.success());
    let log = vsrlog::read_log(&cluster.config.replicas[primary].data_directory).unwrap();
    assert!(u64::from(log.get_view().0) > view, "the primary did not vote for its successor");
    cluster.append_record("a");
    for replica in 0..3 {
        wait_until("each replica has logged why the view changed", || {
            let log = std::fs::read_to_string(processes.get_log_path(replica)).unwrap();
            log.contains("changed, because the primary was shutting down").then_some(())
        });
    }
}

#[test]
fn stages_reports_the_requests_during_its_interval() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    let text = wait_until("a request is sampled", || {
        std::thread::scope(|scope| {
            let sampler = scope.spawn(|| cluster.run_client("stages --duration-s 2"));
            while !sampler.is_finished() {
                cluster.append_record("a");
            }
            Some(sampler.join().unwrap()).filter(|text| text.contains("CRITICAL PATH"))
        })
    });
    assert!(text.contains("\nwrite queue ") && !text.contains("reply to client"), "{text}");
    let json = cluster.run_client("stages --duration-s 1 --json");
    assert_eq!(serde_json::from_str::<serde_json::Value>(&json).unwrap()["request_count"], 0);
    let output = cluster.build_client_command("stages --duration-s 0").output().unwrap();
    assert_eq!(output.status.code(), Some(2), "{output:?}");
}
