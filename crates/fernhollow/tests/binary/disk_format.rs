//! Opens a data directory that an earlier build wrote, with a checkpoint and a log after it.
//!
//! A failure means that existing data would no longer open, or would change its meaning. Only while a
//! format is unreleased, write its fixture again with
//! `WRITE_FIXTURE=1 cargo test -p fernhollow --test binary disk_format`.

use std::path::Path;
use std::process::Command;

use serde_json::Value;
use vsrlog::read_log;

use crate::fixture::{TestCluster, expect_success};

const FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/binary/format-1.tar.gz");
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
fn plain_log_refuses_a_ledger_of_either_format_and_changes_nothing() {
    let mut cluster = TestCluster::create(1);
    run_tar("--extract", cluster.get_directory());
    let directory = cluster.config.replicas[0].data_directory.clone();
    let cluster_id = read_log(&directory).unwrap().get_identity().unwrap().cluster;
    cluster.edit_config(|config| config.cluster_id = cluster_id);
    for expected in ["another program's data", "belongs to the state machine \"fernhollow\""] {
        let checksums = crate::fixture::compute_checksums(&directory);
        let (replica, log) = (vsrlog::ReplicaId(0), vsrlog::PlainLog::default());
        let result = vsrlog::Replica::start(&cluster.config, replica, Default::default(), log);
        let error = result.unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
        assert_eq!(crate::fixture::compute_checksums(&directory), checksums);
        drop(cluster.start_replicas());
    }
}
