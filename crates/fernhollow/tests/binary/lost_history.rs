//! Transfers whose ids are in a block of the history that is damaged on every replica.

use std::fs;
use std::path::PathBuf;

use fernhollow::wire::ReplyError;
use fernhollow::{
    LedgerError, Refusal, Transfer, TransferResult, compose_transfer_id, generate_transfer_id,
    get_id_time_ms,
};

use crate::fixture::{TestCluster, wait_until};

fn build_transfer() -> Transfer {
    Transfer {
        id: generate_transfer_id(),
        debit_account_id: 1,
        credit_account_id: 2,
        amount: 1,
        ledger: 1,
        ..Transfer::default()
    }
}

/// Commits a transfer of 100 and `transfers`, and waits until the checkpoint of every replica has them.
/// They share one op, so they are in the first segment whenever the cluster takes an idle checkpoint.
async fn store_transfers(cluster: &TestCluster, transfers: &[Transfer]) {
    cluster.run_client("create-account 1");
    cluster.run_client("create-account 2 --no-overdraft");
    let batch = [&[Transfer { amount: 100, ..build_transfer() }], transfers].concat();
    cluster.connect_ledger().await.create_transfers(&batch).await.unwrap();
    cluster.take_checkpoint().await;
}

/// Damages the last block of the first segment on each replica, and returns the paths and the intact contents.
fn damage_segments(cluster: &TestCluster) -> Vec<(PathBuf, Vec<u8>)> {
    let damage_segment = |replica| {
        let history_directory = cluster.get_directory().join(format!("replica-{replica}/history"));
        let paths = fs::read_dir(history_directory).unwrap();
        let mut paths = paths.map(|entry| entry.unwrap().path().join("000000000000"));
        let path = paths.find(|path| path.exists()).unwrap();
        let intact_bytes = fs::read(&path).unwrap();
        let mut bytes = intact_bytes.clone();
        bytes[intact_bytes.len() - 4_000..][..64].fill(0xff);
        fs::write(&path, bytes).unwrap();
        (path, intact_bytes)
    };
    (0..cluster.config.replicas.len()).map(damage_segment).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn repetition_that_needs_a_lost_block_is_refused_and_other_transfers_commit() {
    let cluster = TestCluster::create(3);
    let processes = cluster.start_replicas();
    let stored_transfer = build_transfer();
    store_transfers(&cluster, &[stored_transfer]).await;
    drop(processes);
    let segments = damage_segments(&cluster);
    let _processes = cluster.launch_replicas();
    let (ledger, new_transfer) = (cluster.connect_ledger().await, build_transfer());

    let error = ledger.create_transfers(&[new_transfer, stored_transfer]).await.unwrap_err();

    assert_data_damaged(&error);
    let reply = ledger.create_transfers(&[new_transfer]).await.unwrap();
    assert_eq!(reply.results, [TransferResult::Ok]);
    for replica in 0..3 {
        assert_eq!(cluster.get_balance(&format!("2 --replica {replica}")), 102);
    }

    // One intact copy ends the refusals.
    fs::write(&segments[0].0, &segments[0].1).unwrap();
    let repetition = format!("transfer --from 1 --to 2 --amount 1 --id {}", stored_transfer.id);
    let output = wait_until("the repetition succeeds", || {
        let output = cluster.build_client_command(&repetition).output().unwrap();
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
    });
    assert!(output.contains("committed earlier"), "{output}");
    assert_eq!(cluster.get_balance("2"), 102);
}

#[track_caller]
fn assert_data_damaged(error: &LedgerError) {
    assert!(
        matches!(error, LedgerError::Reply(ReplyError::Refused(Refusal::DataDamaged))),
        "{error}"
    );
}

/// One wait for a repair per request would exceed the timeout of the later calls.
#[tokio::test(flavor = "multi_thread")]
async fn concurrent_repetitions_share_one_wait_for_a_lost_block() {
    let cluster = TestCluster::create(3);
    let processes = cluster.start_replicas();
    let stored_transfer = build_transfer();
    store_transfers(&cluster, &[stored_transfer]).await;
    drop(processes);
    damage_segments(&cluster);
    let _processes = cluster.launch_replicas();
    let ledger = cluster.connect_ledger().await;
    // A batch that ends with a linked transfer is not coalesced.
    let submit_repetition = |amount| {
        ledger.create_transfers(&[Transfer { amount, flags: Transfer::LINKED, ..stored_transfer }])
    };

    let calls = Vec::from_iter((1..=100).map(submit_repetition));

    for call in calls {
        assert_data_damaged(&call.await.unwrap_err());
    }
    let reply = ledger.create_transfers(&[build_transfer()]).await.unwrap();
    assert_eq!(reply.results, [TransferResult::Ok]);
}

#[tokio::test(flavor = "multi_thread")]
async fn prefetch_of_scattered_ids_ends_at_its_first_refusal() {
    const STEP_COUNT: u64 = 8;
    let cluster = TestCluster::create(3);
    let processes = cluster.start_replicas();
    let now_ms = get_id_time_ms(generate_transfer_id());
    let build_old_transfer = |index| Transfer {
        id: compose_transfer_id(now_ms - 120_000 - 64 * index, 0),
        ..build_transfer()
    };
    let transfers = Vec::from_iter((0..64 * STEP_COUNT).map(build_old_transfer));
    store_transfers(&cluster, &transfers).await;
    drop(processes);
    damage_segments(&cluster);
    let _processes = cluster.launch_replicas();
    let ledger = cluster.connect_ledger().await;
    let first_op = ledger.create_transfers(&[build_transfer()]).await.unwrap().op;

    assert_data_damaged(&ledger.create_transfers(&transfers).await.unwrap_err());

    let op_count = ledger.create_transfers(&[build_transfer()]).await.unwrap().op.0 - first_op.0;
    assert!(op_count < STEP_COUNT, "the refused batch took {op_count} ops");
}
