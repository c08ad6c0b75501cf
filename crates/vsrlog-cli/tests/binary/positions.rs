//! Stored positions after `restore` and `force-new-cluster`.

use std::path::{Path, PathBuf};

use vsrlog::read_log;
use vsrlog_harness::launcher::ReplicaProcesses;

use crate::fixture::{TestCluster, create_command, expect_error, expect_success};
use crate::log_fixture::terminate_replica;

impl TestCluster {
    fn create_backup(&self) -> PathBuf {
        let directory = self.get_directory().join("backup");
        expect_success(&mut self.build_backup_command(0, &directory));
        directory
    }

    #[track_caller]
    fn expect_lost_position(&self, position: &str, expected: &str) {
        for options in ["", " --follow"] {
            let mut command =
                self.build_client_command(&format!("tail{options} --from {position}"));
            expect_error(&mut command, expected);
        }
    }
}

fn start_restored(backup: &Path, options: &[String]) -> (TestCluster, ReplicaProcesses) {
    let cluster =
        TestCluster::create_with(1, create_command().arg("restore").args(options).arg(backup));
    let processes = cluster.start_replicas();
    (cluster, processes)
}

#[test]
fn lost_position_fails_and_kept_position_continues_after_several_restores() {
    let original = TestCluster::create(1);
    let _processes = original.start_replicas();
    let ops = ["a", "b"].map(|record| original.append_record(record));
    let backup = original.create_backup();
    let lost_op = original.append_record("lost");

    let (first, _processes) = start_restored(&backup, &[format!("--to-op={}", ops[1])]);
    let expected_message = format!("the histories part after op {};", ops[1]);
    first.expect_lost_position(&format!("{lost_op}.1"), &expected_message);
    let new_op = first.append_record("c");
    assert!(new_op < 1 << 53);
    for position in [format!("{lost_op}.1"), format!("{}.1", ops[1] + 1), (ops[1] + 2).to_string()]
    {
        first.expect_lost_position(&position, &expected_message);
    }
    assert_eq!(first.run_client(&format!("tail --from {}.1", ops[0])), "b\nc\n");
    assert_eq!(first.run_client(&format!("tail --from {}.1", ops[1])), "c\n");
    assert_eq!(first.run_client(&format!("tail --from {}", ops[1] + 1)), "c\n");
    assert_eq!(first.run_client("tail -n 2"), "b\nc\n");
    original.expect_lost_position(&new_op.to_string(), "far beyond the log");

    let backup = first.create_backup();
    let second_lost_op = first.append_record("lost");
    let (second, _processes) = start_restored(&backup, &[format!("--to-op={new_op}")]);
    second.append_record("d");
    second.expect_lost_position(&lost_op.to_string(), &expected_message);
    second.expect_lost_position(&second_lost_op.to_string(), &format!("part after op {new_op};"));
    assert_eq!(second.run_client(&format!("tail --from {}", ops[1])), "b\nc\nd\n");
    assert_eq!(second.run_client(&format!("tail --from {new_op}.1")), "d\n");
    assert_eq!(second.run_client("tail -n 9"), "a\nb\nc\nd\n");

    // This op is among the entries that the first restore carried over.
    let (third, _processes) = start_restored(&backup, &[format!("--to-op={}", ops[0])]);
    third.append_record("e");
    third.expect_lost_position(&format!("{}.1", ops[1]), &format!("part after op {};", ops[0]));
    assert_eq!(third.run_client(&format!("tail --from {}", ops[0])), "a\ne\n");
}

#[test]
fn read_reports_a_lost_position_although_later_records_are_trimmed() {
    let original = TestCluster::create(1);
    let _processes = original.start_replicas();
    let kept_op = original.append_record("a");
    let (restored, _processes) =
        start_restored(&original.create_backup(), &[format!("--to-op={kept_op}")]);
    restored.append_record("trimmed");
    restored.run_client(&format!("trim --before-op {}", restored.append_record("b")));
    for (op, expected) in [(kept_op + 1, "first available op"), (kept_op + 2, "the histories part")]
    {
        expect_error(&mut restored.build_client_command(&format!("read {op} --count 1")), expected);
    }
}

#[test]
fn position_of_one_restore_fails_in_another_restore_of_the_same_backup() {
    let mut original = TestCluster::create(1);
    original.trim_log_early();
    let _processes = original.start_replicas();
    let op = original.append_record("a");
    let lines = original.append_lines("b", 1_100);
    original.wait_for_checkpoint(op);
    let backup = original.create_backup();
    let clusters = [(); 2].map(|()| start_restored(&backup, &[]));
    let new_ops = clusters.each_ref().map(|(cluster, _)| cluster.append_record("c"));
    for ((cluster, _), other_op) in clusters.iter().zip(new_ops.into_iter().rev()) {
        cluster.expect_lost_position(&format!("{other_op}.1"), "from another restore");
        let mut trim = cluster.build_client_command(&format!("trim --before-op {other_op}"));
        // Each restore continues at a random op.
        let is_after_log = new_ops.iter().any(|&new_op| new_op < other_op);
        expect_error(
            &mut trim,
            if is_after_log { "is after the log" } else { "from another restore" },
        );
        assert!(cluster.run_client(&format!("tail --from {op}.1")) == format!("{lines}c\n"));
    }
}

#[test]
fn position_after_the_survivors_log_fails_in_a_forced_cluster() {
    let cluster = TestCluster::create(3);
    let processes = cluster.start_replicas();
    let op = cluster.append_record("a");
    crate::fixture::wait_until("replica 0 knows that the record is committed", || {
        (cluster.get_status()["replicas"][0]["status"]["applied_op"].as_u64() >= Some(op))
            .then_some(())
    });
    terminate_replica(&processes, 0);
    let lost_op = cluster.append_record("lost");
    drop(processes);

    let directory = &cluster.config.replicas[0].data_directory;
    let head_op = read_log(directory).unwrap().get_head().op;
    let arguments = format!("force-new-cluster --timeout-ms=50 --accept-loss-after-op {head_op}");
    let mut command = cluster.build_command(&arguments);
    let forced = TestCluster::create_with(1, command.arg("--data-directory").arg(directory));
    let _processes = forced.start_replicas();
    forced.append_record("b");
    forced.expect_lost_position(&format!("{lost_op}.1"), "the histories part after op");
    assert_eq!(forced.run_client(&format!("tail --from {op}.1")), "b\n");
}

/// A known issue: the backup cannot tell whether the lost ops before the position had a record.
#[test]
#[should_panic(expected = "is not in this cluster's history")]
fn position_before_the_first_lost_record_continues() {
    let original = TestCluster::create(1);
    let _processes = original.start_replicas();
    let kept_op = original.append_record("a");
    let backup = original.create_backup();
    // The registration of this command's session is an op without a record.
    let lost_op = original.append_record("lost");
    let (restored, _processes) = start_restored(&backup, &[format!("--to-op={kept_op}")]);
    restored.append_record("b");
    assert_eq!(restored.run_client(&format!("tail --from {lost_op}")), "b\n");
}

#[test]
fn position_of_a_subscription_continues_if_its_records_are_restored() {
    let original = TestCluster::create(1);
    let _processes = original.start_replicas();
    let kept_op = original.append_record("a");
    let backup = original.create_backup();
    original.append_record("lost");
    let position = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let log = vsrlog::LogClient::connect(&original.config).await.unwrap();
        let mut subscription = log.subscribe(vsrlog::OpNumber(kept_op));
        assert_eq!(subscription.next_record().await.unwrap().body, "a");
        subscription.get_position()
    });
    let (restored, _processes) = start_restored(&backup, &[format!("--to-op={kept_op}")]);
    restored.append_record("b");
    assert_eq!(restored.run_client(&format!("tail --from {position}")), "b\n");
}

#[test]
fn position_after_the_last_trimmed_record_continues_also_after_a_restore() {
    let original = TestCluster::create(1);
    let _processes = original.start_replicas();
    let op = original.append_record("a");
    original.run_client(&format!("trim --before-op {}", op + 1));
    let (restored, _processes) = start_restored(&original.create_backup(), &[]);
    for cluster in [&original, &restored] {
        assert_eq!(cluster.run_client(&format!("tail --from {op}.1")), "");
        let new_op = cluster.append_record("b");
        assert_eq!(cluster.run_client(&format!("tail --from {op}.1")), "b\n");
        cluster.run_client(&format!("trim --before-op {new_op}"));
        assert_eq!(cluster.run_client(&format!("tail --from {op}.1")), "b\n");
        cluster.expect_lost_position(&op.to_string(), &format!("first available op is {new_op}"));
    }
}

#[test]
fn printed_ops_of_a_restored_cluster_are_those_that_restore_accepts() {
    let original = TestCluster::create(1);
    let _processes = original.start_replicas();
    let first_op = original.append_record("a");
    original.run_client("trim --before-op 1");
    original.wait_for_checkpoint(first_op);
    let last_op = original.append_record("b");
    let mut restore = create_command();
    restore.args(["restore", &format!("--to-op={last_op}")]).arg(original.create_backup());
    let first = TestCluster::create_with(1, &mut restore);

    // The cluster has not started, so its log ends before its gap.
    let expected_text = format!("op {last_op} (");
    let backup = first.get_directory().join("backup");
    let output = expect_success(first.build_backup_command(0, &backup).arg("--offline"));
    assert!(output.contains(&expected_text), "{output}");
    let output = expect_success(&mut first.build_command("inspect --replica 0"));
    assert!(output.contains(&expected_text), "{output}");

    let _processes = first.start_replicas();
    let new_op = first.append_record("c");
    let output =
        expect_success(create_command().args(["backup", "list"]).arg(first.create_backup()));
    assert!(output.contains(&format!("has skipped ops {} to ", last_op + 1)), "{output}");
    let listed_op = output.lines().find_map(|line| line.strip_prefix("op ")?.split(' ').next());
    let (second, _processes) =
        start_restored(&backup, &[format!("--to-op={}", listed_op.unwrap())]);
    assert_eq!(second.run_client("tail"), "a\n");
    for op in [last_op + 1, new_op - 10] {
        let mut command = create_command();
        command.args(["restore", &format!("--to-op={op}")]).arg(&backup);
        expect_error(command.arg(first.get_directory().join("new")), "does not exist");
    }
}
