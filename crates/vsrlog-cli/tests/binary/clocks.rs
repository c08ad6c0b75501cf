//! Wrong wall clocks: what the retention keeps, what operators see, and `reset-time`.

use std::time::{Duration, SystemTime};

use serde_json::Value;
use vsrlog_harness::launcher::ReplicaProcesses;

use crate::clock_fixture::{OffsetClock, YEAR_S};
use crate::fixture::{TestCluster, expect_error, wait_until};
use crate::monitoring::wait_for_response;

/// Appends a record, and returns by how many whole days its timestamp is ahead.
fn measure_lead_days(cluster: &TestCluster) -> u64 {
    cluster.append_record("probe");
    let record: Value = serde_json::from_str(&cluster.run_client("tail -n 1 --json")).unwrap();
    let time = humantime::parse_rfc3339(record["time"].as_str().unwrap()).unwrap();
    let earlier = SystemTime::now() - Duration::from_secs(3_600);
    time.duration_since(earlier).expect("log time is not behind").as_secs() / 86_400
}

fn has_first_record(cluster: &TestCluster) -> bool {
    cluster.run_client("retention").starts_with("first op: 1\n")
}

/// Waits until `status` and the log of replica 0 contain `warning`, and its `metric` is near `expected_s`.
fn wait_for_warning(
    cluster: &TestCluster,
    processes: &ReplicaProcesses,
    warning: &str,
    (metric, expected_s): (&str, i64),
) {
    wait_until(warning, || {
        let table =
            String::from_utf8(cluster.build_command("status").output().ok()?.stdout).ok()?;
        let log = std::fs::read_to_string(processes.get_log_path(0)).ok()?;
        let metrics =
            wait_for_response(&cluster.config.replicas[0].address, "/metrics", 200, metric);
        let value = metrics.lines().find_map(|line| line.strip_prefix(metric))?;
        let is_near = (value.trim().parse::<f64>().unwrap() - expected_s as f64).abs() < 3_600.0;
        let is_shown = table.contains(&format!("replica 0: warning: {warning}"));
        (is_shown && log.contains(warning) && is_near).then_some(())
    });
}

#[test]
fn wrong_clocks_at_boot_delete_no_record_and_an_operator_resets_log_time() {
    let (mut cluster, clock) = (TestCluster::create(3), OffsetClock::create());
    cluster.trim_log_early();
    let processes = cluster.start_replicas();
    cluster.run_client("retention --max-age 30days");
    cluster.append_lines("old", 2_048);
    drop(processes);

    clock.set_offset(3 * YEAR_S);
    let processes = clock.start_replicas(&cluster, 3);
    assert_eq!(measure_lead_days(&cluster), 3 * 365);
    let op = cluster.append_record("future");
    cluster.append_lines("future", 2_048);
    cluster.wait_for_checkpoint(op);
    drop(processes);
    let processes = clock.start_replicas(&cluster, 3);
    assert_eq!(measure_lead_days(&cluster), 3 * 365);
    assert!(has_first_record(&cluster));
    expect_error(
        &mut cluster.build_client_command("reset-time"),
        "differ from this machine's by +946",
    );
    expect_error(&mut cluster.build_command("status"), "differs from this machine's clock by +946");

    clock.set_offset(0);
    let metric = ("vsrlog_log_time_lead_seconds ", 3 * YEAR_S);
    wait_for_warning(&cluster, &processes, "log time is 946", metric);
    expect_error(&mut cluster.build_command("status"), "the cluster commits, but log time");
    let mut command = cluster.build_misconfigured_command("reset-time", |config| {
        config.operator_certificate = config.client_certificate.clone();
        config.operator_key = config.client_key.clone();
    });
    expect_error(&mut command, "operator");
    assert!(cluster.run_client("reset-time").starts_with("Log time is 2"));
    assert_eq!(measure_lead_days(&cluster), 0);
    assert!(cluster.get_status()["log_time_error"].is_null());
    drop(processes);

    let _processes = cluster.start_replicas();
    assert_eq!(measure_lead_days(&cluster), 0);
    assert!(has_first_record(&cluster));
}

#[test]
fn wrong_clocks_of_running_replicas_are_reported_and_not_adopted() {
    for (wrong_count, warning, metric) in [
        (
            1,
            "the wall clock differs from the cluster's time by +315",
            "vsrlog_clock_offset_seconds ",
        ),
        (
            3,
            "a majority of the wall clocks has jumped by +315",
            "vsrlog_pending_clock_jump_seconds ",
        ),
    ] {
        let (cluster, clock) = (TestCluster::create(3), OffsetClock::create());
        let processes = clock.start_replicas(&cluster, wrong_count);
        wait_until("each replica knows the cluster's time", || {
            let status = cluster.get_status();
            let mut replicas = status["replicas"].as_array()?.iter();
            replicas.all(|value| value["status"]["clock"]["offset_ms"].is_i64()).then_some(())
        });
        clock.set_offset(YEAR_S);
        wait_for_warning(&cluster, &processes, warning, (metric, YEAR_S));
        assert_eq!(measure_lead_days(&cluster), 0);
    }
}

#[test]
fn outage_counts_toward_the_retention_after_the_grace_period() {
    let (mut cluster, clock) = (TestCluster::create(1), OffsetClock::create());
    cluster.edit_config(|config| config.protocol.clock_jump_grace_ms = 200);
    let processes = cluster.start_replicas();
    cluster.run_client("retention --max-age 30days");
    cluster.append_lines("old", 2_048);
    drop(processes);

    clock.set_offset(YEAR_S);
    let _processes = clock.start_replicas(&cluster, 1);
    wait_until("the old records are removed", || {
        cluster.append_record("new");
        (!has_first_record(&cluster)).then_some(())
    });
}
