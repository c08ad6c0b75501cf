//! The `member` commands, and the other commands after them.

use std::process::Stdio;

use vsrlog::Config;
use vsrlog::testing::find_free_address;
use vsrlog_harness::launcher::ReplicaProcesses;

use crate::archive_fixture::BUDGET_MIB;
use crate::fixture::*;
use crate::log_fixture::terminate_replica;

/// Runs a command that adds `replica`, starts that replica, and returns the command's output.
fn add_replica(
    cluster: &mut TestCluster,
    arguments: &str,
    replica: usize,
) -> (ReplicaProcesses, String) {
    let arguments = format!("{arguments} {}", find_free_address().unwrap());
    let mut command = cluster.build_client_command(&arguments);
    let child = command.stdout(Stdio::piped()).spawn().unwrap();
    let load_config = || Config::load(cluster.get_directory().join("cluster.toml")).unwrap();
    wait_until("the file lists the replica", || {
        (load_config().replicas.len() > replica).then_some(())
    });
    let log_directory = cluster.get_directory().join(format!("log-{replica}"));
    std::fs::create_dir(&log_directory).unwrap();
    let start = cluster.build_command(&format!("start --replica {replica}"));
    let process = ReplicaProcesses::start_all(vec![start], &log_directory).unwrap();
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success());
    let output = String::from_utf8(output.stdout).unwrap();
    let repeated = cluster.run_client(&arguments);
    assert_eq!(repeated.lines().last(), output.lines().last(), "a repetition changes nothing");
    cluster.config = load_config();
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
    assert!(cluster.run_client("member promote 3").ends_with("voters 0, 1, 2, 3; standbys none\n"));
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
        histories[..3].iter().all(|it| it["missing_bytes"].as_u64() > Some(0)).then_some(())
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
