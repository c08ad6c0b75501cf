//! The memory and the threads of a replica.

use std::ops::Range;
use std::process::Output;
use std::time::{Duration, Instant};

use fernhollow::wire::ReplyError;
use fernhollow::{
    Account, AccountControls, AccountResult, AccountUpdate, LedgerClient, LedgerError, Refusal,
    Transfer, TransferResult, generate_transfer_id,
};
use tokio::task::JoinSet;
use vsrlog::{Client, ReplicaId};
use vsrlog_harness::launcher::ReplicaProcesses;

use crate::fixture::{TestCluster, check_error, wait_until};

const BATCH_SIZE: u128 = 8_000;

/// Returns the number after `key` in the status of the process of `replica`.
fn read_process_status(processes: &ReplicaProcesses, replica: usize, key: &str) -> u64 {
    let process_id = processes.get_process_id(replica).unwrap();
    let status = std::fs::read_to_string(format!("/proc/{process_id}/status")).unwrap();
    status.split_once(key).unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
}

async fn create_accounts(
    ledger: &LedgerClient,
    batch_indexes: Range<u128>,
) -> Result<(), LedgerError> {
    for index in batch_indexes {
        let ids = 3 + index * BATCH_SIZE..3 + (index + 1) * BATCH_SIZE;
        let accounts =
            Vec::from_iter(ids.map(|id| Account { id, ledger: 1, ..Account::default() }));
        ledger.create_accounts(&accounts).await?;
    }
    Ok(())
}

/// Builds a batch whose request is much smaller than its records.
fn build_batch() -> Vec<Transfer> {
    let build_transfer = |_| Transfer {
        id: generate_transfer_id(),
        debit_account_id: 1,
        credit_account_id: 2,
        amount: 1,
        ledger: 1,
        ..Transfer::default()
    };
    Vec::from_iter((0..BATCH_SIZE).map(build_transfer))
}

fn is_memory_refusal(error: &LedgerError) -> bool {
    matches!(error, LedgerError::Reply(ReplyError::Refused(Refusal::MemoryLimitReached)))
}

/// Adds unique references until not even one fits.
async fn fill_memory(ledger: &LedgerClient) {
    for batch_size in [8_000, 100, 1] {
        let error = loop {
            let mut transfers = build_batch();
            transfers.truncate(batch_size);
            for transfer in &mut transfers {
                (transfer.flags, transfer.reference) = (Transfer::UNIQUE_REFERENCE, transfer.id);
            }
            if let Err(error) = ledger.create_transfers(&transfers).await {
                break error;
            }
        };
        assert!(is_memory_refusal(&error), "{error}");
    }
}

/// Returns the output of `status` while not even one reference fits. A checkpoint that ends after [`fill_memory`] frees
/// the details of its records, and the memory is then filled again.
async fn run_status_at_memory_limit(cluster: &TestCluster, ledger: &LedgerClient) -> Output {
    const REFERENCE_BYTES: u64 = 64;
    for _ in 0..10 {
        fill_memory(ledger).await;
        let output = cluster.build_client_command("status").output().unwrap();
        let memory =
            ledger.get_log_client().get_status(ReplicaId(0)).await.unwrap().memory.unwrap();
        if memory.state_bytes + REFERENCE_BYTES > memory.max_state_bytes {
            return output;
        }
    }
    panic!("a reference fits after each of 10 refusals");
}

async fn create_transfers(ledger: &LedgerClient, batch_count: i128) {
    for _ in 0..batch_count {
        let reply = ledger.create_transfers(&build_batch()).await.unwrap();
        assert!(reply.results.iter().all(|&result| result == TransferResult::Ok));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn transfers_and_their_replay_stay_within_the_memory_limit() {
    const LIMIT_MIB: u64 = 512;
    let mut cluster = TestCluster::create(1);
    cluster.edit_config(|config| {
        config.storage.memory_limit_mib = Some(LIMIT_MIB);
    });
    let processes = cluster.start_replicas();
    cluster.create_initial_balance();

    create_transfers(&cluster.connect_ledger().await, 1_000).await;

    let load_peak_mib = read_process_status(&processes, 0, "VmHWM:") >> 10;
    processes.kill_replica(0);
    processes.start_replica(0).unwrap();
    assert_eq!(cluster.get_balance("2"), 100 + 1_000 * BATCH_SIZE as i128);
    let replay_peak_mib = read_process_status(&processes, 0, "VmHWM:") >> 10;
    assert!(load_peak_mib.max(replay_peak_mib) < LIMIT_MIB, "{load_peak_mib}, {replay_peak_mib}");
}

/// The kernel's memory for the process counts toward the limit of a control group too, so an eighth must stay free.
#[tokio::test(flavor = "multi_thread")]
async fn many_clients_that_write_and_look_up_full_batches_stay_within_the_memory_limit() {
    const LIMIT_MIB: u64 = 768;
    let mut cluster = TestCluster::create(1);
    cluster.edit_config(|config| config.storage.memory_limit_mib = Some(LIMIT_MIB));
    let processes = cluster.start_replicas();
    cluster.create_initial_balance();
    let mut ledgers = Vec::new();
    for _ in 0..200 {
        ledgers.push(cluster.connect_ledger().await);
    }

    let run_client = |ledger: LedgerClient| async move {
        for _ in 0..3 {
            let transfers = build_batch();
            let ids = Vec::from_iter(transfers.iter().map(|transfer| transfer.id));
            ledger.create_transfers(&transfers).await.unwrap();
            ledger.lookup_transfers(&ids).await.unwrap();
        }
    };
    JoinSet::from_iter(ledgers.into_iter().map(run_client)).join_all().await;

    let peak_mib = read_process_status(&processes, 0, "VmHWM:") >> 10;
    assert!(
        peak_mib < LIMIT_MIB / 8 * 7,
        "the peak is {peak_mib} MiB with a limit of {LIMIT_MIB} MiB"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn accounts_that_one_backup_cannot_hold_are_refused_and_transfers_commit() {
    let cluster = TestCluster::create(3);
    let commands = vec![
        cluster.build_command("start --replica 0"),
        cluster.build_command("start --replica 1"),
        cluster.build_misconfigured_command("start --replica 2", |config| {
            config.storage.memory_limit_mib = Some(128)
        }),
    ];
    let processes = ReplicaProcesses::start_all(commands, cluster.get_directory()).unwrap();
    cluster.wait_until_ready(&processes, 3);
    cluster.create_initial_balance();
    let ledger = cluster.connect_ledger().await;
    create_accounts(&ledger, 0..40).await.unwrap();

    let error = create_accounts(&ledger, 40..80).await.unwrap_err();

    assert!(is_memory_refusal(&error), "{error}");
    create_transfers(&ledger, 1).await;
    // A replay without the limit has the same results.
    let account_count = ledger.get_summary().await.unwrap().summary.account_count;
    drop(processes);
    let _processes = cluster.start_replicas();
    assert_eq!(ledger.get_summary().await.unwrap().summary.account_count, account_count);
    create_accounts(&ledger, 40..80).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn memory_limit_is_reported_and_stops_neither_freezes_nor_plain_transfers() {
    let mut cluster = TestCluster::create(1);
    cluster.edit_config(|config| config.storage.memory_limit_mib = Some(200));
    let processes = cluster.start_replicas();
    cluster.create_initial_balance();
    let ledger = cluster.connect_ledger().await;
    create_accounts(&ledger, 0..1).await.unwrap();

    let status_output = run_status_at_memory_limit(&cluster, &ledger).await;
    check_error(status_output, "has reached its memory limit", "status");
    assert!(cluster.run_client("limits").contains("Memory of accounts, holds and references"));
    let memory = ledger.get_log_client().get_status(ReplicaId(0)).await.unwrap().memory.unwrap();
    assert!(memory.is_almost_full() && memory.refusal_count >= 3, "{memory:?}");

    // These calls share their ops. A checkpoint can free memory for some holds.
    let balance = cluster.get_balance("2");
    let calls = Vec::from_iter(build_batch().into_iter().zip(0..).map(|(transfer, index)| {
        let flags = if index % 10 == 0 { Transfer::PENDING } else { 0 };
        (flags, ledger.create_transfers(&[Transfer { flags, ..transfer }]))
    }));
    for (flags, call) in calls {
        match call.await {
            Ok(reply) => assert_eq!(reply.results, [TransferResult::Ok]),
            Err(error) => assert!(flags != 0 && is_memory_refusal(&error), "{error}"),
        }
    }
    assert_eq!(cluster.get_balance("2"), balance + 7_200);

    fill_memory(&ledger).await;
    let freezes = Vec::from_iter((1..=BATCH_SIZE).map(|id| AccountUpdate {
        id,
        flags: AccountControls::DEBITS_FROZEN,
        ..AccountUpdate::default()
    }));
    let results = ledger.update_accounts(&freezes).await.unwrap().results;
    assert!(results.iter().all(|&result| result == AccountResult::Ok));
    let results = ledger.create_transfers(&build_batch()[..1]).await.unwrap().results;
    assert_eq!(results, [TransferResult::DebitsFrozen]);
    cluster.run_client("update-account 1 --debits-frozen false");

    // A replay without the limit has the same results.
    let state =
        (ledger.get_summary().await.unwrap().summary, ledger.get_table_usage().await.unwrap());
    processes.kill_replica(0);
    drop(processes);
    cluster.edit_config(|config| config.storage.memory_limit_mib = None);
    let _processes = cluster.start_replicas();
    assert_eq!(
        (ledger.get_summary().await.unwrap().summary, ledger.get_table_usage().await.unwrap()),
        state
    );
    cluster.run_client("status");
}

#[tokio::test(flavor = "multi_thread")]
async fn accounts_are_accepted_after_the_replay_of_a_log_that_preceded_the_limit() {
    let mut cluster = TestCluster::create(1);
    let processes = cluster.start_replicas();
    cluster.create_initial_balance();
    let (ledger, first_batch) = (cluster.connect_ledger().await, build_batch());
    ledger.create_transfers(&first_batch).await.unwrap();
    create_transfers(&ledger, 250).await;
    processes.kill_replica(0);
    drop(processes);
    cluster.edit_config(|config| config.storage.memory_limit_mib = Some(256));
    let _processes = cluster.start_replicas();
    let ledger = cluster.connect_ledger().await;

    // Accounts are refused until the replayed records are in a checkpoint.
    let deadline = Instant::now() + Duration::from_secs(120);
    while let Err(error) = create_accounts(&ledger, 0..1).await {
        assert!(Instant::now() < deadline, "{error}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }

    // These reuse the released memory, and the evicted ids are not paid again.
    create_transfers(&ledger, 50).await;
    ledger.create_transfers(&first_batch).await.unwrap();
    assert_eq!(cluster.get_balance("2"), 100 + 301 * BATCH_SIZE as i128);
}

#[tokio::test(flavor = "multi_thread")]
async fn start_fails_with_the_required_size_if_the_accounts_exceed_the_limit() {
    let mut cluster = TestCluster::create(1);
    let processes = cluster.start_replicas();
    create_accounts(&cluster.connect_ledger().await, 0..100).await.unwrap();
    let op = cluster.connect_ledger().await.get_summary().await.unwrap().op;
    let operator = Client::connect(&cluster.config.to_operator_config()).await.unwrap();
    operator.request_checkpoint().await.unwrap();
    cluster.wait_for_checkpoint(op.0);
    drop(processes);

    cluster.edit_config(|config| config.storage.memory_limit_mib = Some(64));

    let output = cluster.build_command("start --replica 0").output().unwrap();
    let log = String::from_utf8(output.stderr).unwrap();
    assert!(
        !output.status.success() && log.contains("800000 accounts need 68 MiB of memory"),
        "{log}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn replica_has_fewer_than_20_threads_once_it_is_idle() {
    let cluster = TestCluster::create(3);
    let processes = cluster.start_replicas();
    cluster.create_initial_balance();
    create_transfers(&cluster.connect_ledger().await, 10).await;
    cluster.run_client("export");

    for replica in 0..3 {
        wait_until("the pools' threads have ended", || {
            (read_process_status(&processes, replica, "Threads:") < 20).then_some(())
        });
    }
}
