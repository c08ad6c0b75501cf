//! Opens a data directory that an earlier build wrote, with a checkpoint and a log after it.
//!
//! A failure means that existing data would no longer open, or would change its meaning. Only while a
//! format is unreleased, write its fixture again with
//! `WRITE_FIXTURE=1 cargo test -p fernhollow --test binary disk_format`.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use fernhollow::wire::Write;
use fernhollow::wire::history::HistoryWrite;
use fernhollow::{LedgerClient, LedgerError, Transfer};
use serde_json::Value;
use vsrlog::{OpNumber, ReplicaId, Wait, read_log};

use crate::fixture::{TestCluster, expect_error, expect_success, wait_until};
use crate::migration_fixture::check_kill_at_every_write;

const FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/binary/format-1.tar.gz");
/// Release 0.1.0 wrote its three directories. Each has three rounds of seven transfers, of which one was
/// repeated and four were declined, and `expected.jsonl`, which that release exported right after each round.
const HISTORY_FIXTURE_PATH: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/binary/format-1-history.tar.gz");
pub(crate) const ROUND_SIZE: usize = 7;
/// Each has its own session, so together they fill more than one checkpoint interval.
const AMOUNTS: std::ops::RangeInclusive<u64> = 1..=10;

fn run_tar(operation: &str, directory: &Path) {
    let mut command = Command::new("tar");
    command.args([
        operation,
        "--gzip",
        "--numeric-owner",
        "--no-same-owner",
        "--file",
        FIXTURE_PATH,
    ]);
    expect_success(command.arg("--directory").arg(directory).arg("replica-0"));
}

fn write_fixture() {
    let mut cluster = TestCluster::create(1);
    cluster.edit_config(|config| {
        config.storage.segment_size_mib = 1;
        config.protocol.checkpoint_interval_bytes = 3_000;
    });
    let processes = cluster.start_replicas();
    cluster.create_initial_balance();
    for amount in AMOUNTS {
        cluster.run_client(&format!("transfer --from 2 --to 1 --amount {amount}"));
    }
    cluster.wait_for_checkpoint(0);
    drop(processes);
    run_tar("--create", cluster.get_directory());
}

#[test]
fn data_directory_of_format_1_opens_with_its_balances_and_transfers() {
    if std::env::var_os("WRITE_FIXTURE").is_some() {
        write_fixture();
    }
    let mut cluster = TestCluster::create(1);
    run_tar("--extract", cluster.get_directory());
    let log = read_log(&cluster.config.replicas[0].data_directory).unwrap();
    let checkpoint_op = log.get_checkpoint().head.op.0;
    cluster.edit_config(|config| config.cluster_id = log.get_identity().unwrap().cluster);
    drop(log);
    expect_success(&mut cluster.build_command("verify --replica 0"));

    let _processes = cluster.start_replicas();
    assert_eq!((cluster.get_balance("1"), cluster.get_balance("2")), (-45, 45));
    let transfers: Vec<Value> =
        cluster.run_client("export").lines().map(|line| line.parse().unwrap()).collect();
    let amounts = transfers.iter().map(|transfer| transfer["amount"].as_u64().unwrap());
    assert!(amounts.eq([100].into_iter().chain(AMOUNTS)), "{transfers:?}");
    assert!(transfers.iter().all(|transfer| transfer["result"] == "ok"), "{transfers:?}");
    let get_op = |index: usize| transfers[index]["op"].as_u64().unwrap();
    assert!(get_op(0) < checkpoint_op && checkpoint_op < get_op(10), "both must hold transfers");
    assert!(cluster.run_client("create-account 2 --no-overdraft").contains("already exists"));
}

#[test]
#[ignore = "takes several minutes"]
fn data_directory_of_format_1_survives_a_kill_at_every_write_of_its_migration() {
    let extract_cluster = || {
        let mut cluster = TestCluster::create(1);
        run_tar("--extract", cluster.get_directory());
        let log = read_log(&cluster.config.replicas[0].data_directory).unwrap();
        cluster.edit_config(|config| config.cluster_id = log.get_identity().unwrap().cluster);
        cluster
    };
    check_kill_at_every_write(extract_cluster, |cluster| {
        assert_eq!((cluster.get_balance("1"), cluster.get_balance("2")), (-45, 45));
        assert_eq!(cluster.run_client("export").lines().count(), 1 + AMOUNTS.count());
    });
}

#[test]
fn plain_log_refuses_a_ledger_of_either_format_and_changes_nothing() {
    let mut cluster = TestCluster::create(1);
    run_tar("--extract", cluster.get_directory());
    let directory = cluster.config.replicas[0].data_directory.clone();
    let cluster_id = read_log(&directory).unwrap().get_identity().unwrap().cluster;
    cluster.edit_config(|config| config.cluster_id = cluster_id);
    for expected in ["another program's data", "belongs to the state machine \"fernhollow\""] {
        let checksums = crate::fixture::compute_checksums(&directory);
        let (replica, log) = (ReplicaId(0), vsrlog::PlainLog::default());
        let result = vsrlog::Replica::start(&cluster.config, replica, Default::default(), log);
        let error = result.unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
        assert_eq!(crate::fixture::compute_checksums(&directory), checksums);
        drop(cluster.start_replicas());
    }
}

/// Returns a stopped cluster with the fixture's directory `name`, and what was exported from it.
pub(crate) fn open_history_fixture(name: &str) -> (TestCluster, Vec<Value>) {
    let mut cluster = TestCluster::create(1);
    std::fs::remove_dir_all(&cluster.config.replicas[0].data_directory).unwrap();
    let mut command = Command::new("tar");
    command.args(["--extract", "--gzip", "--no-same-owner", "--strip-components=1", "--file"]);
    expect_success(
        command.arg(HISTORY_FIXTURE_PATH).arg("--directory").arg(cluster.get_directory()).arg(name),
    );
    let log = read_log(&cluster.config.replicas[0].data_directory).unwrap();
    cluster.edit_config(|config| {
        config.cluster_id = log.get_identity().unwrap().cluster;
        config.storage.segment_size_mib = 1;
    });
    let expected = std::fs::read_to_string(cluster.get_directory().join("expected.jsonl")).unwrap();
    (cluster, parse_lines(&expected))
}

/// Converts the timestamp and the amount of an exported transfer to numbers, and removes its position, as
/// earlier releases printed it.
pub(crate) fn parse_lines(text: &str) -> Vec<Value> {
    Vec::from_iter(text.lines().map(|line| {
        let mut value: Value = line.parse().unwrap();
        value.as_object_mut().unwrap().remove("position");
        for name in ["timestamp_ns", "amount"] {
            if let Some(text) = value[name].as_str() {
                value[name] = text.parse::<u64>().unwrap().into();
            }
        }
        value
    }))
}

fn remove_lost_fields(transfer: &mut Value) {
    transfer["timestamp_ns"] = Value::Null;
    if transfer["credit_account_id"] == "99" || transfer["result"] == "accounts_must_be_different" {
        for field in ["debit_account_id", "credit_account_id", "ledger", "flags"] {
            transfer[field] = Value::Null;
        }
    }
}

/// Runs `check` after the upgrade, and again after the old log is trimmed and the replica has restarted.
fn check_before_and_after_trim(cluster: &mut TestCluster, check: impl Fn(&TestCluster)) {
    let processes = cluster.start_replicas();
    cluster.run_client("import-log");
    check(cluster);
    drop(processes);
    trim_whole_log(cluster);
    let _processes = cluster.start_replicas();
    check(cluster);
}

fn trim_whole_log(cluster: &mut TestCluster) {
    cluster.edit_config(|config| {
        (config.protocol.checkpoint_interval_bytes, config.storage.log_retention_mib) = (3_000, 0);
    });
    let _processes = cluster.start_replicas();
    let get_op = |name: &str| cluster.get_status()["replicas"][0]["status"][name].as_u64();
    cluster.run_client("create-account 1");
    let last_op = get_op("applied_op").unwrap();
    wait_until("the log is trimmed", || {
        cluster.run_client("create-account 1");
        (get_op("trimmed_op") > Some(last_op)).then_some(())
    });
}

/// The first round is 25 hours older than the others, so release 0.1.0 has discarded its results.
#[test]
fn whole_log_of_format_1_restores_transfers_that_had_left_the_window() {
    let (mut cluster, expected) = open_history_fixture("whole");
    check_before_and_after_trim(&mut cluster, |cluster| {
        assert_eq!(parse_lines(&cluster.run_client("export")), expected);
        assert_eq!(cluster.get_balance(&format!("2 --at-op {}", expected[0]["op"])), 100);
        let from_time = format!("export --from-time {}", expected[1]["timestamp_ns"]);
        assert_eq!(parse_lines(&cluster.run_client(&from_time)), expected[1..]);
        for transfer in [&expected[0], &expected[ROUND_SIZE]] {
            let id = transfer["id"].as_str().unwrap();
            let output =
                cluster.run_client(&format!("transfer --from 1 --to 2 --amount 100 --id {id}"));
            assert!(output.contains("committed earlier"), "{output}");
        }
    });
}

/// Only the log of "whole" has the timestamps of the first two rounds.
#[test]
fn balance_at_a_time_fails_if_it_depends_on_a_lost_timestamp() {
    for name in ["whole", "recent"] {
        let (cluster, expected) = open_history_fixture(name);
        let _processes = cluster.start_replicas();
        let cases = [100, 199, 298].into_iter().enumerate().map(|(round, balance)| {
            let timestamp_ns = expected[round * ROUND_SIZE]["timestamp_ns"].as_u64().unwrap();
            (round, format!("2 --at-time {}", timestamp_ns + 1), balance)
        });
        // The import may still be running, so a timestamp may be missing. No balance may be wrong.
        for (_, arguments, balance) in cases.clone() {
            let mut command = cluster.build_client_command(&format!("balance {arguments}"));
            let output = command.output().unwrap();
            let (text, expected_text) = match output.status.success() {
                true => (&output.stdout, format!(" {balance}\n")),
                false => (&output.stderr, "timestamps".to_owned()),
            };
            assert!(String::from_utf8_lossy(text).contains(&expected_text), "{output:?}");
        }
        cluster.run_client("import-log");
        for (round, arguments, balance) in cases {
            if name == "recent" && round < 2 {
                expect_error(
                    &mut cluster.build_client_command(&format!("balance {arguments}")),
                    "timestamps",
                );
            } else {
                assert_eq!(cluster.get_balance(&arguments), balance);
            }
        }
    }
}

#[test]
fn replica_imports_the_log_of_format_1_without_a_command() {
    let (mut cluster, expected) = open_history_fixture("whole");
    let processes = cluster.start_replicas();
    let lookup =
        format!("lookup-transfer {}", expected[2 * ROUND_SIZE - 1]["id"].as_str().unwrap());
    wait_until("a lookup has its timestamp", || {
        (parse_lines(&cluster.run_client(&lookup))[0] == expected[2 * ROUND_SIZE - 1]).then_some(())
    });
    drop(processes);
    trim_whole_log(&mut cluster);
    let _processes = cluster.start_replicas();
    assert_eq!(parse_lines(&cluster.run_client("export")), expected);
}

/// Returns the previous configuration.
pub(crate) fn remove_operator_key(cluster: &mut TestCluster) -> vsrlog::Config {
    let operator_config = cluster.config.clone();
    cluster.edit_config(|config| {
        config.operator_certificate = config.client_certificate.clone();
        config.operator_key = config.client_key.clone();
    });
    operator_config
}

fn get_trimmed_op(cluster: &TestCluster) -> u64 {
    cluster.get_status()["replicas"][0]["status"]["trimmed_op"].as_u64().unwrap()
}

#[test]
fn log_of_format_1_is_trimmed_only_after_its_import() {
    let (mut cluster, expected) = open_history_fixture("whole");
    cluster.edit_config(|config| {
        (config.protocol.checkpoint_interval_bytes, config.storage.log_retention_mib) = (3_000, 0);
    });
    let operator_config = remove_operator_key(&mut cluster);
    for _ in 0..2 {
        let _processes = cluster.start_replicas();
        wait_until("two checkpoints are saved", || {
            cluster.run_client("create-account 1");
            let count = cluster.get_status()["replicas"][0]["status"]["checkpoint_count"].as_u64();
            count.filter(|&count| count >= 2)
        });
        assert_eq!(get_trimmed_op(&cluster), 0);
    }

    let _processes = cluster.start_replicas();
    cluster.edit_config(|config| *config = operator_config);
    cluster.run_client("import-log");
    wait_until("the log is trimmed", || (get_trimmed_op(&cluster) > 0).then_some(()));
    assert_eq!(parse_lines(&cluster.run_client("export")), expected);
}

#[test]
fn import_skips_no_op_that_a_stopped_member_may_retain() {
    let (mut cluster, expected) = open_history_fixture("recent");
    let operator_config = remove_operator_key(&mut cluster);
    let _processes = cluster.start_replicas();
    cluster.edit_config(|config| *config = operator_config);
    let stopped = TestCluster::create(1);
    let operator = vsrlog::Client::connect(&cluster.config.to_operator_config()).wait().unwrap();
    operator
        .add_standby(ReplicaId(1), Some(&stopped.config.replicas[0].address), 0)
        .wait()
        .unwrap();

    let ledger = LedgerClient::new(operator.with_timeout(Duration::from_secs(5)));
    let result = ledger.import_log().wait();
    assert!(
        matches!(result, Err(LedgerError::LogUnavailable { replica: ReplicaId(1), .. })),
        "{result:?}"
    );

    let refusal = operator.with_timeout(Duration::from_secs(5)).remove_standby(ReplicaId(1)).wait();
    assert!(format!("{refusal:?}").contains("LogNotImported"), "{refusal:?}");
    operator.with_history_loss_allowed().remove_standby(ReplicaId(1)).wait().unwrap();
    cluster.run_client("import-log");
    assert_eq!(
        parse_lines(&cluster.run_client("export --allow-incomplete"))[2 * ROUND_SIZE..],
        expected[2 * ROUND_SIZE..]
    );
}

#[test]
fn client_certificate_does_not_import_the_log_of_format_1() {
    let (mut cluster, expected) = open_history_fixture("whole");
    let operator_config = remove_operator_key(&mut cluster);
    let _processes = cluster.start_replicas();
    expect_error(&mut cluster.build_client_command("import-log"), "operator");
    expect_error(&mut cluster.build_client_command("export"), "complete from op");

    cluster.edit_config(|config| *config = operator_config);
    cluster.run_client("import-log");
    assert_eq!(parse_lines(&cluster.run_client("export")), expected);
}

/// The log has only the last round.
#[test]
fn transfers_before_the_log_of_format_1_have_null_for_what_is_lost() {
    let (mut cluster, mut expected) = open_history_fixture("recent");
    expected[..2 * ROUND_SIZE].iter_mut().for_each(remove_lost_fields);
    check_before_and_after_trim(&mut cluster, |cluster| {
        // The counters do not distinguish the fixture's repetitions from discarded declined transfers.
        expect_error(&mut cluster.build_client_command("export"), "complete from op 134 on");
        assert_eq!(parse_lines(&cluster.run_client("export --allow-incomplete")), expected);
        assert_eq!(cluster.get_balance(&format!("2 --at-op {}", expected[0]["op"])), 100);
    });
}

/// The log has only the last round, and the first one has left the window.
#[test]
fn range_that_format_1_discarded_is_an_error() {
    let (mut cluster, mut expected) = open_history_fixture("trimmed");
    expected[..2 * ROUND_SIZE].iter_mut().for_each(remove_lost_fields);
    check_before_and_after_trim(&mut cluster, |cluster| {
        for command in ["export", "balance 2 --at-op 9"] {
            expect_error(&mut cluster.build_client_command(command), "complete from op 134 on");
        }
        let run_export = |option| parse_lines(&cluster.run_client(&format!("export {option}")));
        assert_eq!(run_export("--from-op 134"), expected[2 * ROUND_SIZE..]);
        assert_eq!(run_export("--allow-incomplete"), expected[ROUND_SIZE..]);
        let id = expected[0]["id"].as_str().unwrap();
        let retry = format!("transfer --from 1 --to 2 --amount 100 --id {id}");
        expect_error(&mut cluster.build_client_command(&retry), "id_history_deleted");
    });
}

#[test]
fn import_after_a_deletion_writes_no_deleted_transfer() {
    let (mut cluster, expected) = open_history_fixture("whole");
    let operator_config = remove_operator_key(&mut cluster);
    let _processes = cluster.start_replicas();
    cluster.edit_config(|config| *config = operator_config);
    let retained = &expected[ROUND_SIZE + 1..];
    let first_op = retained[0]["op"].as_u64().unwrap();
    let output = cluster.run_client(&format!("delete-history --before-op {first_op}"));
    assert!(output.starts_with("Deleted the transfers"), "{output}");
    let export_from = |transfer: &Value| format!("export --from-time {}", transfer["timestamp_ns"]);
    assert_eq!(parse_lines(&cluster.run_client(&export_from(&retained[0]))), retained);
    let deleted_export = export_from(&expected[ROUND_SIZE]);
    expect_error(&mut cluster.build_client_command(&deleted_export), "is trimmed");

    let ledger = LedgerClient::connect(&cluster.config).wait().unwrap();
    let write_op = ledger.get_summary().wait().unwrap().time.write_op;
    let (mut subscription, mut imported) =
        (ledger.get_log_client().subscribe(OpNumber(1)), Vec::new());
    while subscription.get_position().op.0 <= write_op {
        for request in subscription.next_batch().wait().unwrap() {
            if let Ok(Write::History(HistoryWrite::Import(import))) = Write::decode(&request.body) {
                imported.extend(import.transfers);
            }
        }
    }
    imported.retain(|transfer| transfer.transfer != Transfer::default());
    assert_eq!(imported.iter().map(|transfer| transfer.op.0).min(), Some(first_op));
}
