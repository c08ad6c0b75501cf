//! Six replica processes: commit, failover after SIGKILL, restart, and state transfer.

use fernhollow::{Account, AccountResult, LedgerClient, MAX_BATCH_SIZE, Transfer, TransferResult};
use fernhollow::{
    BatchReply, ExportedTransfer, TransferState, compose_transfer_id, generate_transfer_id,
};
use vsrlog::ReplicaId;
use vsrlog_harness::launcher::ReplicaProcesses;

use crate::fixture::{TestCluster, expect_error, wait_until};

fn build_batch(item_count: usize) -> Vec<Transfer> {
    let build_transfer = |_| Transfer {
        id: generate_transfer_id(),
        debit_account_id: 1,
        credit_account_id: 2,
        amount: 1,
        ..Transfer::default()
    };
    (0..item_count).map(build_transfer).collect()
}

/// Checks that each of the six replicas has applied exactly `transfer_count` transfers.
async fn check_all_replicas(client: &LedgerClient, transfer_count: usize) {
    let expected = client.get_summary().await.unwrap().summary;
    assert_eq!(expected.ok_transfer_count, transfer_count as u64);
    for replica in (0..6).map(ReplicaId) {
        let client = client.with_read_replica(Some(replica));
        assert_eq!(client.get_summary().await.unwrap().summary, expected);
        let states = client.lookup_accounts(&[1, 2, 3]).await.unwrap().results;
        let totals: Vec<_> =
            states.iter().map(|state| state.map(|state| (state.debits, state.credits))).collect();
        let total = transfer_count as u128;
        assert_eq!(totals, [Some((total, 0)), Some((0, total)), None]);
    }
}

fn build_state(
    reply: &BatchReply<TransferResult>,
    item_index: u32,
    transfer: Transfer,
) -> TransferState {
    let result = Some(TransferResult::Ok);
    ExportedTransfer::new(reply.op, item_index, reply.time.timestamp_ns, transfer, result).into()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn transfers_in_flight_execute_once_across_a_failover_and_restarts() {
    let cluster = TestCluster::create(6);
    let processes = cluster.start_replicas();
    let client = cluster.connect_ledger().await;
    let accounts = [1, 2].map(|id| Account { id, ..Account::default() });
    assert_eq!(client.create_accounts(&accounts).await.unwrap().results, [AccountResult::Ok; 2]);
    let first_batch = build_batch(MAX_BATCH_SIZE);
    let first_reply = client.create_transfers(&first_batch).await.unwrap();
    assert_eq!(first_reply.results, [TransferResult::Ok; MAX_BATCH_SIZE]);
    check_all_replicas(&client, MAX_BATCH_SIZE).await;

    let primary = cluster.wait_until_ready(&processes, 6);
    let mut calls = Vec::new();
    for (index, batch) in (0..100).map(|_| build_batch(100)).collect::<Vec<_>>().iter().enumerate()
    {
        calls.push(client.create_transfers(batch));
        if index == 50 {
            processes.kill_replica(primary);
        }
    }
    let mut previous_position = (first_reply.op, 0);
    for call in calls {
        let reply = call.await.unwrap();
        assert_eq!(reply.results, [TransferResult::Ok; 100]);
        assert!((reply.op, reply.first_item_index) > previous_position);
        previous_position = (reply.op, reply.first_item_index);
    }
    assert_ne!(cluster.wait_until_ready(&processes, 5), primary);
    processes.start_replica(primary).unwrap();
    cluster.wait_until_ready(&processes, 6);
    check_all_replicas(&client, MAX_BATCH_SIZE + 10_000).await;

    (0..6).for_each(|replica| processes.kill_replica(replica));
    (0..6).for_each(|replica| processes.start_replica(replica).unwrap());
    let other_client = cluster.connect_ledger().await;
    let reply = other_client.create_transfers(&first_batch).await.unwrap();
    assert_eq!(reply.results, [TransferResult::Exists; MAX_BATCH_SIZE]);
    let states = other_client.lookup_transfers(&[first_batch[7].id]).await.unwrap().results;
    assert_eq!(states, [build_state(&first_reply, 7, first_batch[7])]);
    check_all_replicas(&client, MAX_BATCH_SIZE + 10_000).await;
    processes.check_for_exit().unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn old_ids_keep_their_answers_after_a_state_transfer_and_a_full_restart() {
    let mut cluster = TestCluster::create(6);
    cluster.trim_log_early();
    let processes = cluster.start_replicas();
    let backup = (cluster.wait_until_ready(&processes, 6) + 1) % 6;
    processes.kill_replica(backup);

    let client = cluster.connect_ledger().await;
    let accounts = [1, 2].map(|id| Account { id, ..Account::default() });
    client.create_accounts(&accounts).await.unwrap();
    let mut old_batch = build_batch(MAX_BATCH_SIZE);
    old_batch.iter_mut().for_each(|transfer| transfer.id -= compose_transfer_id(20 * 3_600_000, 0));
    let old_reply = client.create_transfers(&old_batch).await.unwrap();
    let op = old_reply.op;
    for _ in 0..8 {
        client.create_transfers(&build_batch(MAX_BATCH_SIZE)).await.unwrap();
    }
    wait_until("the running replicas have trimmed the old batch from their logs", || {
        let status = cluster.get_status();
        let is_trimmed = |replica: usize| {
            status["replicas"][replica]["status"]["trimmed_op"].as_u64() >= Some(op.0)
        };
        (0..6).all(|replica| replica == backup || is_trimmed(replica)).then_some(())
    });
    processes.start_replica(backup).unwrap();
    cluster.wait_until_ready(&processes, 6);
    let reader = client.with_read_replica(Some(ReplicaId(backup as u8)));
    let states = reader.lookup_transfers(&[old_batch[7].id]).await.unwrap().results;
    assert_eq!(states, [build_state(&old_reply, 7, old_batch[7])]);
    wait_until("the replica reports its state transfer", || {
        let status = &cluster.get_status()["replicas"][backup]["status"];
        (status["transfer_count"].as_u64() > Some(0)).then_some(())
    });
    let table = cluster.run_client("status --wait-s 120");
    let checkpoint_op = table.lines().nth(1 + backup).and_then(|row| row.split(' ').next_back());
    assert!(checkpoint_op.unwrap().parse::<u64>().unwrap() >= op.0, "{table}");

    (0..6).for_each(|replica| processes.kill_replica(replica));
    (0..6).for_each(|replica| processes.start_replica(replica).unwrap());
    let reply = client.create_transfers(&old_batch).await.unwrap();
    assert_eq!(reply.results, [TransferResult::Exists; MAX_BATCH_SIZE]);
    check_all_replicas(&client, 9 * MAX_BATCH_SIZE).await;
    processes.check_for_exit().unwrap();
}

#[test]
fn status_explains_a_waiting_cluster_and_trust_disk_resumes_it() {
    let mut cluster = TestCluster::create(6);
    let processes = cluster.start_replicas();
    cluster.create_initial_balance();
    drop(processes);
    // The machines reboot, which empties their runtime directories.
    let runtime_directory = tempfile::tempdir_in("/dev/shm").unwrap();
    cluster
        .edit_config(|config| config.storage.runtime_directory = runtime_directory.path().into());
    expect_error(&mut cluster.build_command("status --timeout-ms 100"), "no replica answers");

    let start_four_replicas = |option: &str| {
        let build = |replica| cluster.build_command(&format!("start --replica {replica}{option}"));
        ReplicaProcesses::start_all((0..4).map(build).collect(), cluster.get_directory()).unwrap()
    };
    let processes = start_four_replicas("");
    wait_until("status names the missing vote", || {
        let status = cluster.get_status();
        assert_eq!(status["is_serving"], false);
        let explanation = status["explanation"].as_str().unwrap();
        (explanation.contains("5 votes") && explanation.contains("--trust-disk")).then_some(())
    });
    drop(processes);

    let processes = start_four_replicas(" --trust-disk");
    cluster.wait_until_ready(&processes, 4);
    assert_eq!(cluster.get_balance("2 --replica 3"), 100);
}
