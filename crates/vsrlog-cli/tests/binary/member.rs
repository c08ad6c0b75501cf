//! The `member` commands, and the other commands after them.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use serde_json::Value;
use vsrlog::testing::find_free_address;
use vsrlog::{Config, Execution};
use vsrlog_harness::launcher::ReplicaProcesses;

use crate::archive_fixture::BUDGET_MIB;
use crate::fixture::*;
use crate::log_fixture::terminate_replica;

fn load_config(cluster: &TestCluster) -> Config {
    Config::load(cluster.get_directory()).unwrap()
}

fn spawn_command(mut command: Command) -> Child {
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

/// Returns the standard output of `child`, or its standard error if it fails.
fn wait_for_result(child: Child) -> Result<String, String> {
    let output = child.wait_with_output().unwrap();
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    if output.status.success() { Ok(stdout) } else { Err(stderr) }
}

/// Starts a command that adds `replica`, and waits until the configuration file lists that replica.
fn begin_addition(cluster: &TestCluster, arguments: &str, replica: usize) -> Child {
    let mut child = spawn_command(cluster.build_client_command(arguments));
    let is_listed = || load_config(cluster).replicas.len() > replica;
    wait_until("the file lists the replica", || {
        (is_listed() || child.try_wait().unwrap().is_some()).then_some(())
    });
    assert!(is_listed(), "the command has ended: {:?}", wait_for_result(child));
    child
}

/// Runs `start`, the command that starts `replica`.
fn launch_replica(cluster: &TestCluster, replica: usize, start: Command) -> ReplicaProcesses {
    let log_directory = cluster.get_directory().join(format!("log-{replica}"));
    std::fs::create_dir(&log_directory).unwrap();
    ReplicaProcesses::start_all(vec![start], &log_directory).unwrap()
}

fn start_replica(cluster: &TestCluster, replica: usize) -> ReplicaProcesses {
    launch_replica(cluster, replica, cluster.build_command(&format!("start --replica {replica}")))
}

/// Runs a command that adds `replica`, starts that replica, and returns the command's output.
pub(crate) fn add_replica(
    cluster: &mut TestCluster,
    arguments: &str,
    replica: usize,
) -> (ReplicaProcesses, String) {
    let arguments = format!("{arguments} {}", find_free_address().unwrap());
    let child = begin_addition(cluster, &arguments, replica);
    let process = start_replica(cluster, replica);
    let output = wait_for_result(child).unwrap();
    let repeated = cluster.run_client(&arguments);
    assert_eq!(repeated.lines().last(), output.lines().last(), "a repetition changes nothing");
    cluster.config = load_config(cluster);
    (process, output)
}

#[test]
fn one_command_replaces_a_dead_replica_and_a_backup_of_the_result_restores() {
    let mut cluster = TestCluster::create(3);
    cluster.trim_log_early();
    let processes = cluster.start_replicas();
    let lines = cluster.append_lines("a", 3 << 10);
    terminate_replica(&processes, 1);

    let (_replacement, output) = add_replica(&mut cluster, "member replace 1", 3);

    assert!(output.contains("start --replica 3") && output.contains("Replica 3: "), "{output}");
    assert!(output.ends_with("Epoch 3: voters 0, 2, 3; standbys none\n"), "{output}");
    assert_eq!((cluster.config.replicas[3].zone, cluster.config.replicas[1].is_removed), (1, true));
    let status = expect_success(&mut cluster.build_command("status --wait-s 120"));
    assert!(status.contains("3 of 3 replicas are ready"), "{status}");
    expect_error(&mut cluster.build_command("start --replica 1"), "is_removed");

    let backups = cluster.get_directory().join("backups");
    expect_success(&mut cluster.build_backup_command(3, &backups));
    let restored = TestCluster::create_with(1, create_command().arg("restore").arg(&backups));
    let _restored_processes = restored.start_replicas();
    assert_eq!(restored.read_output("tail"), lines.as_bytes());
    assert!(
        restored.run_client("member promote 0").ends_with("Epoch 4: voters 0; standbys none\n")
    );
}

#[test]
fn standby_is_added_promoted_and_removed_and_unsafe_changes_are_refused() {
    let mut cluster = TestCluster::create(3);
    let _processes = cluster.start_replicas();
    for (arguments, expected) in [
        ("member add 127.0.0.1:9", "pass --zone"),
        ("member add 0.0.0.0:9 --zone 0", "is a wildcard"),
        (
            &format!("member replace 0 {}", cluster.config.replicas[0].address),
            "empty data directory",
        ),
        ("member replace 7 127.0.0.1:9", "replica 7 is not a member"),
        ("member remove 7", "replica 7 is not a member"),
        ("member demote 0 1 2", "1 to 9 voters, not 0"),
        ("member remove 0 1", "pass --allow-single-point-of-failure"),
        ("member demote 2", "the voters would be only [0, 1]"),
    ] {
        expect_error(&mut cluster.build_client_command(arguments), expected);
        assert_eq!(
            Config::load(cluster.get_directory().join("cluster.toml")).unwrap(),
            cluster.config
        );
    }

    let (_standby, output) = add_replica(&mut cluster, "member add --standby --zone 0", 3);
    assert!(output.ends_with("Epoch 1: voters 0, 1, 2; standbys 3\n"), "{output}");
    assert!(expect_success(&mut cluster.build_command("status --wait-s 120")).contains("standby"));
    expect_error(&mut cluster.build_client_command("member promote 3"), "the loss of zone 0");
    let output = cluster.run_client("member promote 3 --allow-single-point-of-failure");
    assert!(output.ends_with("voters 0, 1, 2, 3; standbys none\n"), "{output}");
    let refusal =
        "only 2 copies in two zones, instead of 3 copies in two zones; pass --allow-fewer-copies";
    expect_error(&mut cluster.build_client_command("member remove 0"), refusal);
    let command = &mut cluster.build_client_command("member remove 0 1 --allow-fewer-copies");
    expect_error(command, "pass --allow-single-point-of-failure");
    let output = cluster.run_client("member remove 0 --allow-fewer-copies");
    assert!(output.ends_with("voters 1, 2, 3; standbys none\n"), "{output}");
    cluster.append_record("after");
}

#[test]
fn voters_without_the_whole_history_allow_no_stop_and_no_removal() {
    let archive = tempfile::tempdir().unwrap();
    let mut cluster = TestCluster::create_with_archive(3, archive.path().to_str().unwrap());
    let processes = cluster.start_replicas();
    cluster.append_history("a", 2 * BUDGET_MIB as usize);
    cluster.wait_until_archived();
    wait_until("a voter is stoppable", || {
        (cluster.get_status()["stoppable_voter_count"] == 1).then_some(())
    });
    drop(add_replica(&mut cluster, "member add --standby --zone 0", 3));
    drop(processes);

    // Without the archive, only the stopped standby may have the evicted segments.
    cluster.edit_config(|config| {
        config.archive = None;
        config.replicas.truncate(3);
    });
    let _processes = cluster.start_replicas();
    wait_until("the voters report the missing history", || {
        let histories = cluster.list_history_statuses();
        histories[..3].iter().all(|value| value["missing_bytes"].as_u64() > Some(0)).then_some(())
    });

    assert_eq!(cluster.get_status()["stoppable_voter_count"], 0);
    wait_until("the primary answers before the timeout", || {
        let output = cluster.build_command("member remove 3 --timeout-ms 1000").output().unwrap();
        assert!(!output.status.success());
        String::from_utf8_lossy(&output.stderr).contains("pass --allow-history-loss").then_some(())
    });
    assert!(
        cluster.run_client("member remove 3 --allow-history-loss").ends_with("standbys none\n")
    );
}

#[test]
fn replacement_waits_beyond_its_timeout_for_the_copy_of_the_history() {
    let mut cluster = TestCluster::create(1);
    cluster.trim_log_early();
    let processes = cluster.start_replicas();
    cluster.append_lines("a", 160 << 10);
    drop(processes);
    // The copy takes at least ten times the command's timeout.
    cluster.edit_config(|config| config.storage.transfer_rate_mib_s = 16);
    let _processes = cluster.start_replicas();
    let arguments = format!("member replace 0 {}", find_free_address().unwrap());
    let mut child = begin_addition(&cluster, &arguments, 1);
    child.kill().unwrap();
    child.wait().unwrap();
    let _replacement = start_replica(&cluster, 1);

    // On a loaded machine, any step can exceed this timeout.
    let mut command = cluster.build_command(&format!("{arguments} --timeout-ms 1000"));
    wait_until("the command restarts its timeout", || {
        let output = command.output().unwrap();
        let has_waited = String::from_utf8_lossy(&output.stdout).contains("its promotion waits");
        assert!(has_waited || !output.status.success(), "no run has restarted its timeout");
        has_waited.then_some(())
    });

    assert!(cluster.run_client(&arguments).contains("voters 1; standbys none"));
}

fn list_configured_ids(config: &Config) -> Vec<u8> {
    config.iter_replica_ids().map(|id| id.0).collect()
}

/// Lists the replicas that have answered in `report`, the output of `status --json`.
fn list_responding_ids(report: &Value) -> Vec<u64> {
    let replicas = report["replicas"].as_array().unwrap().iter();
    replicas.filter_map(|replica| replica["status"]["id"].as_u64()).collect()
}

#[test]
fn primary_without_a_quorum_confirms_no_command() {
    let mut cluster = TestCluster::create(3);
    cluster.edit_config(|config| config.protocol.suspicion_timeout_ms = 10_000);
    let processes = cluster.start_replicas();
    let primary = cluster.wait_until_ready(&processes, 3);
    (0..3).filter(|&index| index != primary).for_each(|backup| processes.set_paused(backup, true));
    // The primary cannot rule out that the others have added this replica in a later view.
    cluster.edit_config(|config| {
        config.replicas.push(config.replicas[0].clone());
        config.replicas[3].address = find_free_address().unwrap().to_string();
    });

    for arguments in ["member remove 3", "member promote 0", &format!("handover --to {primary}")] {
        expect_error(&mut cluster.build_command(&format!("{arguments} --timeout-ms 2000")), "no ");
    }
    assert_eq!(load_config(&cluster), cluster.config);
}

#[tokio::test(flavor = "multi_thread")]
async fn change_that_times_out_reports_no_effect_only_if_it_has_none() {
    let mut cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.config = cluster.config.to_operator_config();
    let operator = cluster.connect_client().await;
    // The timeouts end the call in each of its steps.
    for timeout in (0..100).map(|index| Duration::from_micros(index * index)) {
        let previous = operator.set_rollback_tolerance(0).await.unwrap();
        let result = operator.with_timeout(timeout).set_rollback_tolerance(1).await;
        // This request follows a pending change in the log.
        operator.submit("").await.unwrap();
        if let Some(error) =
            result.err().filter(|error| error.get_execution() == Execution::NotExecuted)
        {
            assert_eq!(operator.get_membership().await.unwrap(), previous, "{error}");
        }
    }
}

#[test]
fn overlapping_replacements_keep_every_member_in_the_file() {
    let cluster = TestCluster::create(3);
    let _processes = cluster.start_replicas();
    let [first, second] = [0, 1].map(|old| {
        let arguments = format!("member replace {old} {}", find_free_address().unwrap());
        begin_addition(&cluster, &arguments, old + 3)
    });
    let _replacements = [(4, second), (3, first)].map(|(replica, child)| {
        let process = start_replica(&cluster, replica);
        wait_for_result(child).unwrap();
        process
    });
    assert_eq!(list_configured_ids(&load_config(&cluster)), [2, 3, 4]);
}

#[test]
fn overlapping_demotions_waive_only_the_number_of_copies() {
    let cluster = TestCluster::create(6);
    let _processes = cluster.start_replicas();
    for _ in 0..20 {
        let children = ["0 2 4", "0 2 5"].map(|ids| {
            let arguments = format!("member demote {ids} --allow-fewer-copies");
            spawn_command(cluster.build_client_command(&arguments))
        });
        let results = children.map(wait_for_result);
        assert_eq!(results.iter().flatten().count(), 1, "{results:?}");
        cluster.run_client("member promote 0 2 4 5");
    }
}

#[test]
fn voter_does_not_replace_another_voter() {
    let mut cluster = TestCluster::create(3);
    let _processes = cluster.start_replicas();
    let _replacement = add_replica(&mut cluster, "member replace 0", 3);
    let address = &cluster.config.replicas[3].address;
    let arguments = format!("member replace 1 {address} --allow-single-point-of-failure");
    expect_error(&mut cluster.build_client_command(&arguments), "is already a voter");
    assert!(cluster.run_client("member promote 3").ends_with("voters 1, 2, 3; standbys none\n"));
}

#[test]
fn refused_addition_leaves_the_file_unchanged() {
    let mut cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.edit_config(|config| {
        config.operator_certificate = config.client_certificate.clone();
        config.operator_key = config.client_key.clone();
    });
    let arguments = format!("member add {}", find_free_address().unwrap());
    expect_error(&mut cluster.build_client_command(&arguments), "needs an operator certificate");
    assert_eq!(load_config(&cluster), cluster.config);
}

#[test]
fn removal_through_an_outdated_file_adds_the_remaining_members() {
    let mut cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    let _added = add_replica(&mut cluster, "member add", 1);
    cluster.edit_config(|config| config.replicas.truncate(1));

    cluster.run_client("member remove 0 --allow-single-point-of-failure");

    assert_eq!(list_configured_ids(&load_config(&cluster)), [1]);
    cluster.append_record("after");
}

#[test]
fn status_ignores_the_membership_of_an_outdated_member() {
    let mut cluster = TestCluster::create(3);
    let start_outdated = cluster.build_misconfigured_command("start --replica 2", |_| {});
    let processes = cluster.start_replicas();
    terminate_replica(&processes, 2);
    let _replacements = [0, 1].map(|old| {
        let replacement = add_replica(&mut cluster, &format!("member replace {old}"), old + 3);
        processes.kill_replica(old);
        replacement
    });
    let _outdated = launch_replica(&cluster, 2, start_outdated);
    for _ in 0..40 {
        let child = spawn_command(cluster.build_client_command("status --json"));
        let report = serde_json::from_slice(&child.wait_with_output().unwrap().stdout).unwrap();
        assert_eq!(list_responding_ids(&report), [2, 3, 4], "{report}");
    }
}

#[test]
fn status_watch_follows_the_replacement_of_all_configured_replicas() {
    let mut cluster = TestCluster::create(1);
    let processes = cluster.start_replicas();
    let mut child = spawn_command(cluster.build_command("status --watch --json"));
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    let mut wait_for_report = |replica: u64, min_commit: u64| {
        wait_until("the replica is in a report", || {
            let report: Value = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
            let is_current = report["commit"].as_u64() >= Some(min_commit);
            (is_current && list_responding_ids(&report) == [replica]).then_some(())
        })
    };
    wait_for_report(0, 0);
    let _replacement = add_replica(&mut cluster, "member replace 0", 1);
    processes.kill_replica(0);

    wait_for_report(1, cluster.append_record("first"));
    wait_for_report(1, cluster.append_record("second"));
    child.kill().unwrap();
    child.wait().unwrap();
}

/// Replica 1 is removed, and its id is reused for a voter. The directory of the removed standby has no weight.
#[test]
fn directory_of_a_removed_replica_does_not_count_for_the_member_with_its_id() {
    for reuses_address in [false, true] {
        let mut cluster = TestCluster::create(1);
        let processes = cluster.start_replicas();
        drop(add_replica(&mut cluster, "member add --standby --zone 0", 1));
        let (directory, address) = {
            let entry = &cluster.config.replicas[1];
            (entry.data_directory.clone(), entry.address.clone())
        };
        let removed_directory = cluster.get_directory().join("removed");
        std::fs::rename(&directory, &removed_directory).unwrap();
        std::fs::remove_dir_all(cluster.get_directory().join("log-1")).unwrap();
        cluster.run_client("member remove 1 --allow-history-loss");
        cluster.edit_config(|config| config.replicas.truncate(1));
        let address = match reuses_address {
            true => address,
            false => find_free_address().unwrap().to_string(),
        };
        let arguments = format!("member add --allow-single-point-of-failure {address}");
        let addition = begin_addition(&cluster, &arguments, 1);
        let voter = start_replica(&cluster, 1);
        wait_for_result(addition).unwrap();
        cluster.append_record("a");
        terminate_replica(&processes, 0);
        drop(voter);

        let first_directory = &cluster.config.replicas[0].data_directory;
        for (path, expected) in [(&removed_directory, false), (&directory, true)] {
            let paths = [first_directory.clone(), path.clone()];
            let survivors =
                vsrlog::backup::Survivors::read_directories(&cluster.config, &paths).unwrap();
            let survivors = survivors.get_survivors();
            assert!(survivors[0].is_complete);
            assert_eq!(survivors[1].is_complete, expected, "{path:?}, {reuses_address}");
        }
    }
}
