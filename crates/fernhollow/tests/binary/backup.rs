//! A backup of a ledger under load.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use fernhollow::{Account, LedgerClient, Transfer, TransferResult, generate_transfer_id};
use tokio::sync::watch;
use vsrlog::OpNumber;
use vsrlog::backup::Repository;

use crate::fixture::{TestCluster, create_command, expect_success};

const ACCOUNT_COUNT: u128 = 50;
const BATCH_SIZE: usize = 2_000;

/// A request and its original answer.
struct Batch {
    op: OpNumber,
    transfers: Vec<Transfer>,
    results: Vec<TransferResult>,
}

/// Submits random transfers until `stop` is set. Many would overdraw an account, so their results depend
/// on their order.
async fn run_load(
    client: LedgerClient,
    stop: Arc<AtomicBool>,
    progress: watch::Sender<(usize, OpNumber)>,
) -> Vec<Batch> {
    let mut batches = Vec::new();
    while !stop.load(Ordering::Relaxed) {
        let create_transfer = |_| {
            let debit_account_id = rand::random_range(1..=ACCOUNT_COUNT);
            let distance = rand::random_range(0..ACCOUNT_COUNT - 1);
            Transfer {
                id: generate_transfer_id(),
                debit_account_id,
                credit_account_id: (debit_account_id + distance) % ACCOUNT_COUNT + 1,
                amount: rand::random_range(1..1_000),
                ..Transfer::default()
            }
        };
        let transfers: Vec<_> = (0..BATCH_SIZE).map(create_transfer).collect();
        let reply = client.create_transfers(&transfers).await.unwrap();
        batches.push(Batch { op: reply.op, transfers, results: reply.results });
        progress.send_replace((batches.len(), reply.op));
        // Bounds the size of the test on a fast machine.
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    }
    batches
}

/// Checks that `client`'s ledger has executed exactly the `batches` up to `last_op`.
async fn check_ledger(client: &LedgerClient, batches: &[Batch], last_op: OpNumber) {
    let (restored, later) = batches.split_at(batches.partition_point(|batch| batch.op <= last_op));
    let mut expected_totals = [(0, 0); ACCOUNT_COUNT as usize];
    for Batch { transfers, results, .. } in restored {
        for (transfer, _) in
            transfers.iter().zip(results).filter(|(_, result)| **result == TransferResult::Ok)
        {
            expected_totals[transfer.debit_account_id as usize - 1].0 +=
                u128::from(transfer.amount);
            expected_totals[transfer.credit_account_id as usize - 1].1 +=
                u128::from(transfer.amount);
        }
    }
    for Batch { transfers, results, .. } in restored {
        let to_repeated_result = |result: &TransferResult| match result {
            TransferResult::Ok => TransferResult::Exists,
            _ => TransferResult::IdAlreadyFailed,
        };
        let repeated_results = client.create_transfers(transfers).await.unwrap().results;
        assert_eq!(repeated_results, Vec::from_iter(results.iter().map(to_repeated_result)));
    }
    let states = client.lookup_accounts(&Vec::from_iter(1..=ACCOUNT_COUNT)).await.unwrap().results;
    let totals = states.iter().flatten().map(|state| (state.debits, state.credits));
    assert_eq!(Vec::from_iter(totals), expected_totals);
    let results = client.create_transfers(&later[0].transfers).await.unwrap().results;
    assert_eq!(results, later[0].results, "the first batch after the backup executes as it did");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_under_load_restores_balances_and_answers_for_repeated_ids() {
    let mut cluster = TestCluster::create(3);
    cluster.edit_config(|config| {
        config.storage.checkpoint_interval_mib = Some(1);
        config.storage.log_retention_mib = 8;
    });
    let processes = cluster.start_replicas();
    let client = cluster.connect_ledger().await;
    let flags = |id| if id == 1 { 0 } else { Account::DEBITS_MUST_NOT_EXCEED_CREDITS };
    let accounts =
        (1..=ACCOUNT_COUNT).map(|id| Account { id, flags: flags(id), ..Account::default() });
    client.create_accounts(&Vec::from_iter(accounts)).await.unwrap();
    let (stop, (sender, mut progress)) = (Arc::default(), watch::channel(Default::default()));
    let load = tokio::spawn(run_load(client, Arc::clone(&stop), sender));

    let directory = cluster.get_directory().join("backup");
    let mut backup_ops: Vec<OpNumber> = Vec::new();
    for round in 1..=3 {
        let batch_count = progress.borrow().0 + if round < 3 { 30 } else { 2 };
        let acknowledged_op =
            progress.wait_for(|(count, _)| *count >= batch_count).await.unwrap().1;
        if round == 2 {
            cluster.wait_for_checkpoint(backup_ops[0].0);
        }
        // Alternates between the two backups.
        let replica = (cluster.wait_until_ready(&processes, 3) + 1 + round % 2) % 3;
        expect_success(&mut cluster.build_backup_command(replica, &directory));
        let head = Repository::open(&directory).unwrap().list_ranges().pop().unwrap().head;
        assert!(head.op >= acknowledged_op);
        backup_ops.push(head.op);
    }
    progress.wait_for(|(_, op)| *op > backup_ops[2]).await.unwrap();
    stop.store(true, Ordering::Relaxed);
    let batches = load.await.unwrap();
    drop(processes);
    assert!(
        Repository::open(&directory).unwrap().list_ranges().pop().unwrap().checkpoint.head.op.0 > 0
    );

    for (last_op, options) in
        [(backup_ops[2], vec![]), (backup_ops[0], vec![format!("--to-op={}", backup_ops[0])])]
    {
        let restored = TestCluster::create_with(
            3,
            create_command().arg("restore").args(options).arg(&directory),
        );
        assert_ne!(restored.config.cluster_id, cluster.config.cluster_id);
        let _processes = restored.start_replicas();
        check_ledger(&restored.connect_ledger().await, &batches, last_op).await;
    }
}
