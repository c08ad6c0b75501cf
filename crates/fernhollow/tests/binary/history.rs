//! The commands that read and delete the history.

use std::fs::File;
use std::time::Duration;

use fernhollow::{LedgerError, Transfer, generate_transfer_id};
use serde_json::Value;
use vsrlog::{CallError, ClientError, OpNumber};

use crate::clock_fixture::{OffsetClock, YEAR_S};
use crate::disk_format::parse_lines;
use crate::fixture::{TestCluster, create_command, expect_error, wait_until};

#[test]
fn history_is_read_by_op_time_and_id_until_an_operator_deletes_it() {
    let cluster = TestCluster::create(3);
    let processes = cluster.start_replicas();
    cluster.create_initial_balance();
    for amount in [20, 3, 4] {
        cluster.run_client(&format!("transfer --from 1 --to 2 --amount {amount}"));
    }
    let output = cluster.run_client("export");
    let lines: Vec<_> = output.split_inclusive('\n').collect();
    let get_field = |index: usize, name: &str| {
        lines[index].parse::<Value>().unwrap()[name].to_string().replace('"', "")
    };
    let expect_failure = |arguments: String, expected: &str| {
        expect_error(&mut cluster.build_client_command(&arguments), expected);
    };
    let range = format!(
        "export --from-time {} --to-op {}",
        get_field(1, "timestamp_ns"),
        get_field(2, "op")
    );
    assert_eq!(cluster.run_client(&range), lines[1..3].concat());
    assert_eq!(cluster.run_client("export --from-time 2200-01-01T00:00:00Z"), "");
    let lookup = cluster.run_client(&format!("lookup-transfer {}", get_field(0, "id")));
    assert_eq!(parse_lines(&lookup), parse_lines(lines[0]));
    expect_failure("lookup-transfer 5".to_owned(), "does not exist");
    expect_failure("delete-history --before-op 100000".to_owned(), "has not reached");
    expect_failure("delete-history --before-time 2200-01-01T00:00:00Z".to_owned(), "in the future");
    assert_eq!(cluster.run_client("export"), output);

    cluster.run_client(&format!("delete-history --before-op {}", get_field(1, "op")));
    assert_eq!(
        cluster.run_client(&format!("export --from-op {}", get_field(1, "op"))),
        lines[1..].concat()
    );
    cluster.run_client(&format!("delete-history --before-time {}", get_field(2, "timestamp_ns")));
    drop(processes);
    let _processes = cluster.start_replicas();
    let from_time = |index| format!("export --from-time {}", get_field(index, "timestamp_ns"));
    assert_eq!(cluster.run_client(&from_time(2)), lines[2..].concat());
    let first_available = format!("the first available op is {}", get_field(2, "op"));
    for arguments in
        ["export".to_owned(), from_time(1), format!("balance 2 --at-op {}", get_field(0, "op"))]
    {
        expect_failure(arguments, &first_available);
    }
    expect_failure(format!("lookup-transfer {}", get_field(1, "id")), "is deleted");
    assert_eq!(cluster.get_balance(&format!("2 --at-op {}", get_field(2, "op"))), 123);
    let retry = format!("transfer --from 1 --to 2 --amount 100 --id {}", get_field(0, "id"));
    assert!(cluster.run_client(&retry).contains("committed earlier"));
    assert_eq!(cluster.get_balance("2"), 127);
}

#[test]
fn deletion_says_whether_it_deleted_a_transfer() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.create_initial_balance();
    assert!(
        cluster
            .run_client("delete-history --before-time 2000-01-01T00:00:00Z")
            .starts_with("Nothing was deleted")
    );
    let op = cluster.run_client("export").parse::<Value>().unwrap()["op"].as_u64().unwrap();
    for expected in ["Deleted the transfers", "Nothing was deleted"] {
        let output = cluster.run_client(&format!("delete-history --before-op {}", op + 1));
        assert!(output.starts_with(expected), "{output}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn archived_ops_are_deleted_while_the_archive_is_down() {
    let (directory, clock) = (tempfile::tempdir().unwrap(), OffsetClock::create());
    let (archive_path, mut init) = (directory.path().join("archive"), create_command());
    init.args(["init", "--local-budget-mib", "1", "--archive"]).arg(&archive_path);
    let mut cluster = TestCluster::create_with(1, &mut init);
    cluster.trim_log_early();
    let processes = cluster.start_replicas();
    cluster.create_initial_balance();
    let (ledger, mut ops) = (cluster.connect_ledger().await, Vec::new());
    for _ in 0..30 {
        let build_transfer = |_| Transfer { id: generate_transfer_id(), ..Transfer::default() };
        let transfers: Vec<_> = (0..8_000).map(build_transfer).collect();
        ops.push(ledger.create_transfers(&transfers).await.unwrap().op);
    }
    cluster.wait_for_checkpoint(ops[2].0);
    drop((ledger, processes));

    // The ids leave the window, and a checkpoint releases their records.
    clock.set_offset(YEAR_S);
    let processes = clock.start_replicas(&cluster, 1);
    cluster.run_client("delete-history --before-op 1 --shorten-id-window");
    wait_until("only the archive has the first transfers", || {
        let history = &cluster.get_status()["replicas"][0]["status"]["history"];
        let resident_bytes =
            history["local_bytes"].as_u64()? + history["missing_bytes"].as_u64()?;
        // The first eviction need not be that of `ops[2]`, and the status reports one before its file is deleted.
        (resident_bytes < history["total_bytes"].as_u64()? / 2).then_some(())
    });
    // A restart empties the caches.
    drop(processes);
    std::fs::rename(&archive_path, directory.path().join("unavailable")).unwrap();
    let _processes = clock.start_replicas(&cluster, 1);
    // The cluster answers a read that needs no archive.
    assert_eq!(cluster.get_balance("2"), 100);
    let reader = cluster.connect_ledger().await.with_timeout(Duration::from_secs(1));
    let error = reader.export_transfers(ops[2]).next_batch().await.unwrap_err();
    assert!(
        matches!(error, LedgerError::Client(ClientError::Call(CallError::Timeout { .. }))),
        "{error}"
    );

    let delete_before_op = |op: OpNumber| {
        let deletion = format!("delete-history --before-op {op} --timeout-ms 3000");
        wait_until("the deletion succeeds", || {
            let output = cluster.build_command(&deletion).output().unwrap();
            output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
        })
    };
    // Op 1 has no transfer.
    assert_ne!(delete_before_op(OpNumber(2)), "Deleted the transfers before op 2\n");
    let output = delete_before_op(ops[2]);
    assert!(!output.contains("unreadable"), "{output}");
    let expected = format!("the first available op is {}", ops[2]);
    expect_error(&mut cluster.build_client_command("export"), &expected);
}

#[test]
fn deletion_succeeds_if_its_note_cannot_be_printed() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.create_initial_balance();
    let op = cluster.run_client("export").parse::<Value>().unwrap()["op"].as_u64().unwrap();
    let mut command =
        cluster.build_client_command(&format!("delete-history --before-op {}", op + 1));
    let output = command.stderr(File::create("/dev/full").unwrap()).output().unwrap();
    assert!(output.status.success() && output.stdout.starts_with(b"Deleted"), "{output:?}");
}

#[test]
fn export_that_follows_an_idle_ledger_ends_if_its_output_fails() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.create_initial_balance();
    let mut command = cluster.build_client_command("export --follow");
    expect_error(command.stdout(File::create("/dev/full").unwrap()), "No space left");
}

#[test]
fn operator_commands_print_json() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    let run_command = |command: &str| -> serde_json::Value {
        serde_json::from_str(&cluster.run_client(&format!("{command} --json"))).unwrap()
    };
    run_command("create-account 1");
    run_command("create-account 2");
    let end_op = run_command("transfer --from 1 --to 2 --amount 5")["op"].as_u64().unwrap() + 1;
    for result in ["deleted", "nothing_deleted"] {
        let expected = serde_json::json!({"result": result, "first_retained_op": end_op});
        assert_eq!(run_command(&format!("delete-history --before-op {end_op}")), expected);
    }
    assert_eq!(run_command("import-log")["result"], "ok");
}
