//! The typed client against replicas in this process.

use std::task::{Context, Poll, Waker};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use fernhollow::TransferResult::*;
use fernhollow::{
    Account, AccountControls, AccountUpdate, BatchReply, ExportedTransfer, Ledger, LedgerClient,
    LedgerError, LedgerLimits, MAX_BATCH_SIZE, StatementQuery, Transfer, TransferExport,
    TransferResult, TransferState, WriteBatch, compose_transfer_id, generate_transfer_id,
    get_id_time_ms,
};
use tokio::time::timeout;
use vsrlog::testing::{TEST_TIMEOUT, TestCluster};
use vsrlog::{
    CallError, ClientError, Config, Execution, OpNumber, Position, Replica, ReplicaId,
    prometheus_client,
};
use vsrlog_harness::emulator::{Emulator, EmulatorConfig, Node, Rules};

const HOUR_MS: u64 = 3_600_000;

fn build_account(id: u128, flags: u16) -> Account {
    Account { id, flags, ..Account::default() }
}

fn build_transfer([debit_account_id, credit_account_id]: [u128; 2], amount: u64) -> Transfer {
    let id = generate_transfer_id();
    Transfer { id, debit_account_id, credit_account_id, amount, ..Transfer::default() }
}

fn build_old_transfer(age_ms: u64, accounts: [u128; 2]) -> Transfer {
    let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    let transfer = build_transfer(accounts, 1);
    Transfer { id: compose_transfer_id(now_ms - age_ms, transfer.id), ..transfer }
}

/// Starts a cluster with the accounts 1 and 2, and the account 3, which cannot be overdrawn.
async fn start_cluster(limits: LedgerLimits) -> (TestCluster<Ledger>, LedgerClient) {
    let cluster = TestCluster::start(3, move || Ledger::with_limits(limits).unwrap()).unwrap();
    let client = LedgerClient::new(cluster.connect_client().await.unwrap());
    let limited = build_account(3, Account::DEBITS_MUST_NOT_EXCEED_CREDITS);
    client.create_accounts(&[build_account(1, 0), build_account(2, 0), limited]).await.unwrap();
    (cluster, client)
}

/// Returns the state of `transfer`, which is at `index` in the batch of `reply`.
fn build_state(
    reply: &BatchReply<TransferResult>,
    index: usize,
    transfer: Transfer,
) -> TransferState {
    let (item_index, result) = (reply.first_item_index + index as u32, Some(reply.results[index]));
    ExportedTransfer::new(reply.op, item_index, reply.time.timestamp_ns, transfer, result).into()
}

async fn collect_transfers(export: &mut TransferExport, count: usize) -> Vec<ExportedTransfer> {
    let mut transfers = Vec::new();
    while transfers.len() < count {
        transfers.extend(export.next_batch().await.unwrap());
    }
    transfers
}

/// The runtime has one thread, so no reply arrives while the calls are being made.
#[tokio::test]
async fn concurrent_calls_share_ops_and_keep_their_order_and_results() {
    let (_cluster, client) = start_cluster(LedgerLimits::default()).await;
    let build_batch = |index: u64| match index % 3 {
        0 => vec![build_transfer([1, 3], 5)],
        1 => vec![build_transfer([3, 2], 6), build_transfer([3, 2], 5)],
        _ => vec![build_transfer([1, 2], 0)],
    };
    let batches: Vec<_> = (0..300).map(build_batch).collect();
    let calls: Vec<_> = batches.iter().map(|batch| client.create_transfers(batch)).collect();
    let mut positions = Vec::new();
    for (index, (call, batch)) in calls.into_iter().zip(&batches).enumerate() {
        let reply = call.await.unwrap();
        let expected = [&[Ok][..], &[ExceedsCredits, Ok], &[AmountMustNotBeZero]][index % 3];
        assert_eq!(reply.results, expected);
        positions.push((batch[0].id, build_state(&reply, 0, batch[0])));
    }
    assert_eq!(client.get_summary().await.unwrap().summary.batch_count, 2);
    let (ids, expected): (Vec<_>, Vec<_>) = positions.into_iter().unzip();
    assert_eq!(client.lookup_transfers(&ids).await.unwrap().results, expected);
}

fn count_answered_queries(cluster: &TestCluster<Ledger>) -> u64 {
    let (mut registry, mut text) =
        (prometheus_client::registry::Registry::default(), String::new());
    cluster.iter_replicas().for_each(|(_, replica)| replica.register_metrics(&mut registry));
    prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
    let samples =
        text.lines().filter(|line| line.starts_with("vsrlog_read_duration_seconds_count"));
    samples.map(|sample| sample.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum()
}

/// The runtime has one thread, so no reply arrives while the calls are being made.
#[tokio::test]
async fn concurrent_lookups_share_queries_and_keep_their_results() {
    let (cluster, client) = start_cluster(LedgerLimits::default()).await;
    let flags = Transfer::PENDING | Transfer::UNIQUE_REFERENCE;
    let hold = Transfer { flags, reference: 7, ..build_transfer([1, 2], 5) };
    let op = client.create_transfers(&[hold]).await.unwrap().op;
    let list_ids = |index: u128| Vec::from_iter(1 + index % 5..=5 + index % 2);
    let account_calls =
        Vec::from_iter((0..1000).map(|index| client.lookup_accounts(&list_ids(index))));
    let hold_calls =
        Vec::from_iter((0..1000).map(|index| client.lookup_holds(&[hold.id + index % 3])));
    let reference_calls =
        Vec::from_iter((0..1000).map(|index| client.lookup_references(0, &[index])));
    for (index, call) in (0..).zip(account_calls) {
        let reply = call.await.unwrap();
        let states = reply
            .results
            .iter()
            .map(|state| state.map(|state| (state.account.id, state.debits_pending)));
        let expected = list_ids(index)
            .into_iter()
            .map(|id| (id <= 3).then_some((id, u128::from(id == 1) * 5)));
        assert_eq!(Vec::from_iter(states), Vec::from_iter(expected));
        assert!(reply.op >= op && reply.first_item_index == 0);
    }
    for (index, call) in (0..).zip(hold_calls) {
        assert_eq!(call.await.unwrap().results[0].is_some(), index % 3 == 0);
    }
    for (index, call) in (0..).zip(reference_calls) {
        assert_eq!(call.await.unwrap().results, [(index == 7).then_some(hold.id)]);
    }
    let query_count = count_answered_queries(&cluster);
    assert!((1..300).contains(&query_count), "3,000 calls took {query_count} queries");
}

#[tokio::test]
async fn open_chains_and_encoded_batches_are_sent_alone_and_in_order() {
    let (_cluster, client) = start_cluster(LedgerLimits::default()).await;
    let other_clone = client.with_timeout(2 * TEST_TIMEOUT);
    let submit_valid = || other_clone.create_transfers(&[build_transfer([1, 2], 1)]);
    let open_chain = [Transfer { flags: Transfer::LINKED, ..build_transfer([1, 2], 1) }];
    let encoded = WriteBatch::from_transfers(&[build_transfer([1, 2], 1)]).unwrap();
    let calls =
        [submit_valid(), submit_valid(), client.create_transfers(&open_chain), submit_valid()];
    let encoded_call = client.submit_batch(encoded);
    let mut replies = Vec::new();
    for call in calls {
        replies.push(call.await.unwrap());
    }
    replies.push(encoded_call.await.unwrap());
    assert!(replies.is_sorted_by(|first, second| first.op < second.op), "{replies:?}");
    let results: Vec<_> = replies.iter().map(|reply| reply.results[0]).collect();
    assert_eq!(results, [Ok, Ok, LinkedChainOpen, Ok, Ok]);
}

#[tokio::test]
async fn batch_of_scattered_old_ids_executes_before_later_writes() {
    let create_ledger = || Ledger::new().unwrap().with_id_cache_size(100);
    let mut cluster = TestCluster::create(3, create_ledger).unwrap();
    cluster.get_config_mut().protocol.checkpoint_interval_bytes = 1;
    cluster.start_stopped_replicas().unwrap();
    let client = LedgerClient::new(cluster.connect_client().await.unwrap());
    let limited = build_account(3, Account::DEBITS_MUST_NOT_EXCEED_CREDITS);
    client.create_accounts(&[build_account(1, 0), build_account(2, 0), limited]).await.unwrap();
    let build_deposits = || -> Vec<_> {
        (0..640).map(|index| build_old_transfer(HOUR_MS + index * 60_000, [1, 3])).collect()
    };
    let deposits = build_deposits();
    let reply = client.create_transfers(&deposits).await.unwrap();
    // A replica evicts records after it reports their checkpoint, and before it captures the next one.
    // These writes add no id, because the filter has room for only 1,000.
    for _ in 0..2 {
        let op = client.create_accounts(&[limited]).await.unwrap().op;
        let is_saved = |(_, replica): (_, &Replica)| replica.get_status().checkpoint.head.op > op;
        while !cluster.iter_replicas().all(is_saved) {
            client.create_accounts(&[limited]).await.unwrap();
        }
    }
    assert_eq!(client.create_transfers(&build_deposits()[..200]).await.unwrap().results, [Ok; 200]);

    let mixed_call = client.create_transfers(&[&deposits[..], &build_deposits()[..10]].concat());
    let withdrawal = client.create_transfers(&[build_transfer([3, 2], 850)]).await.unwrap();
    assert_eq!(withdrawal.results, [Ok]);
    assert_eq!(mixed_call.await.unwrap().results, [&[Exists; 640][..], &[Ok; 10]].concat());

    let ids: Vec<_> = deposits.iter().map(|transfer| transfer.id).collect();
    assert_eq!(reply.results, [Ok; 640]);
    let expected = (0..640).map(|index| build_state(&reply, index, deposits[index]));
    assert_eq!(client.lookup_transfers(&ids).await.unwrap().results, expected.collect::<Vec<_>>());
    assert_eq!(client.create_transfers(&deposits).await.unwrap().results, [Exists; 640]);
}

#[tokio::test(flavor = "multi_thread")]
async fn export_yields_each_decision_once_across_a_restart_of_the_primary() {
    let (mut cluster, client) = start_cluster(LedgerLimits::default()).await;
    let mut export = client.export_transfers(OpNumber(0));
    let [valid, failed, later] = [10, 0, 20].map(|amount| build_transfer([1, 2], amount));
    let expired = build_old_transfer(25 * HOUR_MS, [1, 2]);
    let premature = Transfer { id: u128::MAX, ..valid };
    let first = client.create_transfers(&[expired, valid, valid, premature, failed]).await.unwrap();
    let mut exported = collect_transfers(&mut export, 2).await;

    cluster.stop_primary().unwrap();
    cluster.start_stopped_replicas().unwrap();
    client.get_log_client().submit("not a ledger request").await.unwrap();
    let second = client.create_transfers(&[failed, valid, later]).await.unwrap();
    exported.extend(collect_transfers(&mut export, 1).await);
    let actual: Vec<_> = exported
        .iter()
        .map(|transfer| (transfer.op, transfer.item_index, transfer.transfer, transfer.result))
        .collect();
    let expected = [
        (first.op, 1, valid, Some(Ok)),
        (first.op, 4, failed, Some(AmountMustNotBeZero)),
        (second.op, 2, later, Some(Ok)),
    ];
    assert_eq!(actual, expected);
    assert!(export.get_next_op() > second.op);
    let expected_json = serde_json::json!({
        "op": second.op.0, "item_index": 2, "timestamp_ns": second.time.timestamp_ns.to_string(),
        "id": later.id.to_string(), "debit_account_id": "1", "credit_account_id": "2",
        "amount": 20, "ledger": 0, "code": 0, "flags": 0, "result": "ok",
        "position": format!("{}.2@{}", second.op, exported[2].timeline),
    });
    assert_eq!(serde_json::to_value(exported[2]).unwrap(), expected_json);
}

#[tokio::test]
async fn every_replica_reports_the_balances_of_each_past_op() {
    let (cluster, client) = start_cluster(LedgerLimits::default()).await;
    let (ids, mut history) = ([1, 3, 9, 3], Vec::new());
    let repeated = build_transfer([1, 3], 7);
    for amount in 1..6 {
        let accounts = [[1, 3], [3, 2], [3, 2], [2, 1]];
        let batch = [&[repeated][..], &accounts.map(|ids| build_transfer(ids, amount))].concat();
        client.create_transfers(&batch).await.unwrap();
        history.push(client.lookup_accounts(&ids).await.unwrap());
    }
    // The log then ends with an op that is not a request.
    let other_client = LedgerClient::new(cluster.connect_client().await.unwrap());
    for replica in (0..3).map(ReplicaId) {
        let auditor = other_client.with_read_replica(Some(replica));
        for expected in &history {
            let actual = auditor.lookup_accounts_at(expected.op, &ids).await.unwrap();
            assert_eq!((actual.op, &actual.results), (expected.op, &expected.results));
        }
    }
}

#[tokio::test]
async fn failed_lookup_of_an_old_id_does_not_deny_the_effect_of_its_batch() {
    let (_cluster, client) = start_cluster(LedgerLimits::default()).await;
    let transfers = [build_transfer([1, 2], 1), build_old_transfer(100 * HOUR_MS, [1, 2])];
    let batch = client.create_transfers(&transfers);
    client.create_accounts(&[build_account(4, 0)]).await.unwrap();
    client.get_log_client().close().await;

    let error = batch.await.unwrap_err();

    assert!(matches!(error, LedgerError::OldIdLookup { .. }), "{error}");
    assert!(!error.to_string().contains("no effect"), "{error}");
}

#[tokio::test]
async fn id_below_the_window_keeps_its_first_answer() {
    let (_cluster, client) =
        start_cluster(LedgerLimits { id_budget: 1, ..LedgerLimits::default() }).await;
    let succeeded = build_old_transfer(HOUR_MS, [1, 2]);
    let [failed, new] = [1, 2].map(|offset| Transfer { id: succeeded.id + offset, ..succeeded });
    let declined = Transfer { debit_account_id: 9, ledger: 7, ..failed };
    let first = client.create_transfers(&[succeeded, declined]).await.unwrap();
    let later = client.create_transfers(&[build_transfer([1, 2], 5)]).await.unwrap();
    assert!(later.time.window_start_ms > get_id_time_ms(succeeded.id));

    let retries = [succeeded, Transfer { code: 1, ..succeeded }, failed, new];
    let expected = [Exists, ExistsWithDifferentFields, IdAlreadyFailed, IdOutOfWindow];
    assert_eq!(client.create_transfers(&retries).await.unwrap().results, expected);
    let encoded = WriteBatch::from_transfers(&retries).unwrap();
    assert_eq!(client.submit_batch(encoded).await.unwrap().results, expected);
    let states = client.lookup_transfers(&[succeeded.id, failed.id, new.id]).await.unwrap().results;
    let expected = [build_state(&first, 0, succeeded), build_state(&first, 1, declined)];
    assert_eq!(states, [expected[0], expected[1], TransferState::NotFound]);
    let exported = collect_transfers(&mut client.export_transfers(first.op), 3).await;
    assert_eq!([exported[0], exported[1]].map(TransferState::from), expected);
    let past = client.lookup_accounts_at(first.op, &[1]).await.unwrap();
    assert_eq!(past.results[0].unwrap().debits, 1);
}

/// Its pages come from the history and from memory, and are requested ahead.
#[tokio::test(flavor = "multi_thread")]
async fn long_history_is_exported_and_summed_across_checkpoints_and_a_trimmed_log() {
    let mut cluster = TestCluster::create(3, || Ledger::new().unwrap()).unwrap();
    let config = cluster.get_config_mut();
    (config.protocol.checkpoint_interval_bytes, config.storage.log_retention_mib) = (2 << 20, 0);
    cluster.start_stopped_replicas().unwrap();
    let client = LedgerClient::new(cluster.connect_client().await.unwrap());
    let ids: Vec<u128> = (1..=8_000).collect();
    client
        .create_accounts(&ids.iter().map(|&id| build_account(id, 0)).collect::<Vec<_>>())
        .await
        .unwrap();
    let (mut expected, mut balances) = (Vec::new(), Vec::new());
    for round in 0..80 {
        let size = [MAX_BATCH_SIZE, 1, 3_000, MAX_BATCH_SIZE][round % 4];
        let build_item = |index: usize| {
            build_transfer([index as u128 + 1, (index * round % 8_100) as u128], round as u64)
        };
        let batch: Vec<_> = (0..size).map(build_item).collect();
        let reply = client.create_transfers(&batch).await.unwrap();
        expected.extend((0..size).map(|index| build_state(&reply, index, batch[index])));
        if round % 10 == 0 {
            balances.push(client.lookup_accounts(&ids).await.unwrap());
        }
    }
    cluster.stop_primary().unwrap();
    cluster.start_stopped_replicas().unwrap();
    for replica in [None, Some(ReplicaId(0)), Some(ReplicaId(2))] {
        let reader = client.with_read_replica(replica);
        let exported =
            collect_transfers(&mut reader.export_transfers(OpNumber(1)), expected.len()).await;
        assert!(
            exported
                .iter()
                .map(|&transfer| TransferState::from(transfer))
                .eq(expected.iter().copied())
        );
        for expected in &balances {
            assert!(
                reader.lookup_accounts_at(expected.op, &ids).await.unwrap().results
                    == expected.results
            );
        }
        let middle = exported[exported.len() / 3];
        assert_eq!(reader.find_op_at_time(middle.timestamp_ns).await.unwrap(), middle.op);
        let mut export = reader.export_transfers(Position::new(middle.op, middle.item_index));
        let rest_of_op = export.next_batch_until(middle.op).await.unwrap().unwrap();
        assert_eq!((rest_of_op[0], rest_of_op[rest_of_op.len() - 1].op), (middle, middle.op));
        assert_eq!(export.next_batch_until(middle.op).await.unwrap(), None);
        assert_eq!(export.next_batch().await.unwrap()[0].item_index, 0);
    }
}

#[tokio::test]
async fn export_outwaits_an_idle_log_and_reports_an_outage() {
    let (mut cluster, client) = start_cluster(LedgerLimits::default()).await;
    let mut export = client.with_timeout(Duration::from_millis(300)).export_transfers(OpNumber(1));
    while let std::result::Result::Ok(result) =
        timeout(Duration::from_secs(2), export.next_batch()).await
    {
        // A slow machine can exceed the short timeout, but not again and again.
        assert!(result.is_err(), "{result:?}");
    }
    cluster.stop_all_replicas().unwrap();
    let error = export.next_batch().await.unwrap_err();
    assert!(
        matches!(error, LedgerError::Client(ClientError::Call(CallError::Timeout { .. }))),
        "{error}"
    );
}

#[tokio::test]
async fn deletion_executes_before_a_later_write_without_being_awaited() {
    let (cluster, client) = start_cluster(LedgerLimits::default()).await;
    let operator = LedgerClient::new(cluster.connect_operator().await.unwrap());
    let transfers = [1, 2].map(|amount| build_transfer([1, 2], amount));
    let first = operator.create_transfers(&transfers[..1]).await.unwrap();
    let deletion = operator.delete_history(first.op + 1);
    let second = operator.create_transfers(&transfers[1..]).await.unwrap();
    let states =
        client.lookup_transfers(&transfers.map(|transfer| transfer.id)).await.unwrap().results;
    assert_eq!(states, [TransferState::Deleted, build_state(&second, 0, transfers[1])]);
    assert!(deletion.await.unwrap());
}

#[tokio::test]
async fn deletion_by_time_deletes_no_later_write() {
    let (cluster, client) = start_cluster(LedgerLimits::default()).await;
    let operator = LedgerClient::new(cluster.connect_operator().await.unwrap());
    let (transfer, delay) = (build_transfer([1, 2], 1), Duration::from_secs(1));
    let timestamp_ns = (UNIX_EPOCH.elapsed().unwrap() + delay).as_nanos() as u64;
    let deletion = operator.delete_history_before_time(timestamp_ns);
    let reply = operator.create_transfers(&[transfer]).await.unwrap();
    tokio::time::sleep(delay).await;
    let result = deletion.await;
    assert!(matches!(result, Result::Ok(_) | Err(LedgerError::FutureTime { .. })), "{result:?}");
    let states = client.lookup_transfers(&[transfer.id]).await.unwrap().results;
    assert_eq!(states, [build_state(&reply, 0, transfer)]);
}

#[tokio::test]
async fn id_window_is_shortened_before_a_later_write_without_being_awaited() {
    let (cluster, _) = start_cluster(LedgerLimits::default()).await;
    let operator = LedgerClient::new(cluster.connect_operator().await.unwrap());
    let shortening = operator.shorten_id_window();
    let reply = operator.create_transfers(&[build_transfer([1, 2], 1)]).await.unwrap();
    shortening.await.unwrap();
    assert_eq!(operator.get_summary().await.unwrap().time.write_op, reply.op.0);
}

#[tokio::test]
async fn writes_behind_a_prefetch_obey_their_timeout_and_max_pending_bytes() {
    let cluster = TestCluster::create(1, || Ledger::new().unwrap()).unwrap();
    let mut options = vsrlog::ClientOptions::default();
    options.limits.max_pending_bytes = 100_000;
    let connector = vsrlog::Connector::new(cluster.get_config(), options).unwrap();
    let client = connector.connect_in_background().unwrap().with_timeout(10 * TEST_TIMEOUT);
    let client = LedgerClient::new(client);
    let transfers: Vec<_> =
        (0..100).map(|index| build_old_transfer(HOUR_MS + 1000 * index, [1, 2])).collect();
    let _prefetching_write = client.create_transfers(&transfers);

    let write = client.with_timeout(Duration::from_millis(10)).create_transfers(&transfers);
    let error =
        timeout(TEST_TIMEOUT, write).await.expect("the write ignored its timeout").unwrap_err();
    assert!(
        matches!(error, LedgerError::Client(ClientError::Call(CallError::Timeout { .. }))),
        "{error}"
    );
    assert_eq!(error.get_execution(), Execution::NotExecuted);

    let mut writes: Vec<_> = (0..1000).map(|_| client.create_transfers(&transfers)).collect();
    let error = timeout(TEST_TIMEOUT, writes.pop().unwrap()).await.unwrap().unwrap_err();
    assert!(
        matches!(
            error,
            LedgerError::Client(ClientError::Call(CallError::QueueFull { limit: 100_000 }))
        ),
        "{error}"
    );
    client.get_log_client().close().await;
    for write in writes {
        assert_eq!(write.await.unwrap_err().get_execution(), Execution::NotExecuted);
    }
}

#[tokio::test]
async fn isolated_replica_neither_sums_nor_exports_deleted_transfers() {
    let (mut cluster, client) = start_cluster(LedgerLimits::default()).await;
    let op = client.create_transfers(&[build_transfer([1, 2], 1)]).await.unwrap().op;
    let replica = ReplicaId((cluster.wait_until_ready().unwrap().0 + 1) % 3);
    client.with_read_replica(Some(replica)).get_summary().await.unwrap();
    // `replica` cannot tell whether the others have deleted history since.
    for other in (0..3).map(ReplicaId).filter(|&other| other != replica) {
        cluster.stop_replica(other).unwrap();
    }

    let reader = client.with_read_replica(Some(replica)).with_timeout(Duration::from_secs(1));
    let error = reader.lookup_accounts_at(op, &[1]).await.unwrap_err();
    assert!(
        matches!(error, LedgerError::Client(ClientError::Call(CallError::Timeout { .. }))),
        "{error}"
    );
    assert!(reader.export_transfers(op).next_batch().await.is_err());
}

/// Starts three replicas that reach each other and their clients through an emulator.
fn start_emulated_cluster() -> (TestCluster<Ledger>, Emulator) {
    let mut cluster = TestCluster::create(3, || Ledger::new().unwrap()).unwrap();
    let replicas = &mut cluster.get_config_mut().replicas;
    replicas.iter_mut().for_each(|config| config.listen_address = Some(config.address.clone()));
    let addresses = replicas.iter().map(|config| config.address.parse().unwrap()).collect();
    let config = EmulatorConfig { thread_count: 1, ..EmulatorConfig::new(addresses, 1, 1) };
    let emulator = Emulator::start_threads(config, &Rules::default()).unwrap();
    let set_addresses = |config: &mut Config, node| {
        for (replica, address) in config.replicas.iter_mut().zip(emulator.get_addresses(node)) {
            replica.address = address.to_string();
        }
    };
    for id in 0..3 {
        set_addresses(cluster.get_config_mut(), Node::Replica(id));
        cluster.start_replica(ReplicaId(id as u8)).unwrap();
    }
    set_addresses(cluster.get_config_mut(), Node::Clients(0));
    (cluster, emulator)
}

/// Cuts a backup off from its peers once it has applied every write, and returns it with a client that reads from it.
async fn isolate_backup(
    cluster: &TestCluster<Ledger>,
    emulator: &mut Emulator,
    client: &LedgerClient,
) -> (ReplicaId, LedgerClient) {
    let replica = ReplicaId((cluster.wait_until_ready().unwrap().0 + 1) % 3);
    let reader = client.with_read_replica(Some(replica));
    reader.get_summary().await.unwrap();
    let (mut rules, node) = (Rules::default(), Node::Replica(replica.to_index()));
    for other in (0..3).map(Node::Replica).filter(|&other| other != node) {
        rules.get_link_mut(other, node).is_cut = true;
        rules.get_link_mut(node, other).is_cut = true;
    }
    emulator.set_rules(&rules).unwrap();
    (replica, reader)
}

#[tokio::test]
async fn isolated_replica_does_not_deny_an_account_that_the_quorum_has_created() {
    let (cluster, mut emulator) = start_emulated_cluster();
    let client = LedgerClient::new(cluster.connect_client().await.unwrap());
    let op = client.create_accounts(&[build_account(1, 0)]).await.unwrap().op;
    let (replica, reader) = isolate_backup(&cluster, &mut emulator, &client).await;
    let creation_op = client.create_accounts(&[build_account(2, 0)]).await.unwrap().op;

    let states = reader.lookup_accounts_at(op, &[2, 3]).await.unwrap().results;

    assert!(cluster.get_replica(replica).get_status().applied_op < creation_op);
    let ids: Vec<_> = states.iter().map(|state| state.map(|state| state.account.id)).collect();
    assert_eq!(ids, [Some(2), None]);
}

#[tokio::test]
async fn past_balance_from_an_isolated_replica_has_the_current_controls() {
    let (cluster, mut emulator) = start_emulated_cluster();
    let client = LedgerClient::new(cluster.connect_client().await.unwrap());
    let op = client.create_accounts(&[build_account(1, 0)]).await.unwrap().op;
    let (_, reader) = isolate_backup(&cluster, &mut emulator, &client).await;
    let flags = AccountControls::DEBITS_FROZEN;
    let update = AccountUpdate { id: 1, flags, ..AccountUpdate::default() };
    client.update_accounts(&[update]).await.unwrap();

    let state = reader.lookup_accounts_at(op, &[1]).await.unwrap().results[0].unwrap();

    assert_eq!((state.controls.flags, state.controls.version), (flags, 1));
}

#[tokio::test]
async fn queries_of_the_history_are_split_by_max_request_bytes() {
    let mut cluster = TestCluster::create(1, || Ledger::new().unwrap()).unwrap();
    cluster.get_config_mut().protocol.max_request_bytes = 64 << 10;
    cluster.start_stopped_replicas().unwrap();
    let client = LedgerClient::new(cluster.connect_client().await.unwrap());
    let op = client.create_accounts(&[1, 2].map(|id| build_account(id, 0))).await.unwrap().op;
    client.create_transfers(&[build_transfer([1, 2], 1)]).await.unwrap();
    let states = client.lookup_accounts_at(op, &[1; 3_000]).await.unwrap().results;
    assert_eq!(states.iter().filter(|state| state.unwrap().debits == 0).count(), 3_000);
    let old = build_old_transfer(48 * HOUR_MS, [1, 2]);
    let transfers: Vec<_> =
        (0..8_000).map(|index| Transfer { id: old.id ^ index, ..old }).collect();
    assert_eq!(client.create_transfers(&transfers).await.unwrap().results, [IdOutOfWindow; 8_000]);
}

#[tokio::test]
async fn deletion_that_fails_after_its_first_write_is_reported_as_executed() {
    let (cluster, client) = start_cluster(LedgerLimits::default()).await;
    let operator = LedgerClient::new(cluster.connect_operator().await.unwrap());
    let transfer = build_transfer([1, 2], 1);
    let op = operator.create_transfers(&[transfer]).await.unwrap().op;
    let mut deletion = std::pin::pin!(operator.delete_history(op + 1));
    assert!(deletion.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
    operator.create_accounts(&[build_account(4, 0)]).await.unwrap();
    operator.get_log_client().close().await;

    let error = deletion.await.unwrap_err();
    let states = client.lookup_transfers(&[transfer.id]).await.unwrap().results;
    assert_eq!((error.get_execution(), states[0]), (Execution::Executed, TransferState::Deleted));
    assert!(!error.to_string().contains("no effect"), "{error}");
}

#[tokio::test]
async fn overlapping_deletions_report_their_own_results() {
    let (cluster, _) = start_cluster(LedgerLimits::default()).await;
    let operator = LedgerClient::new(cluster.connect_operator().await.unwrap());
    for await_order in [[0, 1, 2], [2, 1, 0], [1, 0, 2]] {
        let op = operator.create_transfers(&[build_transfer([1, 2], 1)]).await.unwrap().op;
        let mut deletions = [op, op + 1, op + 2].map(|op| Box::pin(operator.delete_history(op)));
        for deletion in &mut deletions {
            assert!(deletion.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
        }
        operator.create_accounts(&[build_account(4, 0)]).await.unwrap();
        let mut results = [false; 3];
        for index in await_order {
            results[index] = deletions[index].as_mut().await.unwrap();
        }
        assert_eq!(results, [false, true, false], "await order {await_order:?}");
    }
}

#[tokio::test]
async fn search_by_time_refuses_a_future_time() {
    let (_cluster, client) = start_cluster(LedgerLimits::default()).await;
    let reply = client.create_transfers(&[build_transfer([1, 2], 1)]).await.unwrap();
    let timestamp_ns = reply.time.timestamp_ns;
    assert_eq!(client.find_op_at_time(timestamp_ns + 1).await.unwrap(), reply.op + 1);
    let result = client.find_op_at_time(timestamp_ns + HOUR_MS * 1_000_000).await;
    assert!(matches!(result, Err(LedgerError::FutureTime { .. })), "{result:?}");
}

#[tokio::test]
async fn statement_whose_bound_passes_during_the_call_has_exactly_the_rows_of_its_period() {
    let (_cluster, client) = start_cluster(LedgerLimits::default()).await;
    for poll_count in 0..4 {
        let delay = Duration::from_millis(500);
        let time_ns = (UNIX_EPOCH.elapsed().unwrap() + delay).as_nanos() as u64;
        let query = StatementQuery { account_id: 2, ..StatementQuery::default() };
        let mut earlier = Box::pin(
            client.get_statement(StatementQuery { to_time_ns: Some(time_ns), ..query }, 100),
        );
        let mut later = Box::pin(
            client.get_statement(StatementQuery { from_time_ns: Some(time_ns), ..query }, 100),
        );
        // A call starts its first read at once, and each other one only while it is polled.
        let mut results = [None, None];
        for _ in 0..poll_count {
            client.get_summary().await.unwrap();
            for (call, result) in [&mut earlier, &mut later].into_iter().zip(&mut results) {
                if result.is_none()
                    && let Poll::Ready(page) =
                        call.as_mut().poll(&mut Context::from_waker(Waker::noop()))
                {
                    *result = Some(page);
                }
            }
        }
        tokio::time::sleep(delay).await;
        let write = client.create_transfers(&[build_transfer([1, 2], 1)]).await.unwrap();
        let [earlier_result, later_result] = results;
        let earlier = match earlier_result {
            Some(page) => page,
            None => earlier.await,
        }
        .unwrap();
        let later = match later_result {
            Some(page) => page,
            None => later.await,
        }
        .unwrap();
        assert!(earlier.rows.iter().all(|row| row.exported.timestamp_ns < time_ns), "{earlier:?}");
        let includes_write = later.last_op >= write.op && write.time.timestamp_ns >= time_ns;
        assert_eq!(later.rows.len(), usize::from(includes_write), "{later:?}");
    }
}

#[tokio::test]
async fn past_balance_has_the_time_of_its_op() {
    let (_cluster, client) = start_cluster(LedgerLimits::default()).await;
    let write = client.create_accounts(&[build_account(4, 0)]).await.unwrap();
    client.create_transfers(&[build_transfer([1, 2], 1)]).await.unwrap();
    let time = client.lookup_accounts_at(write.op, &[1]).await.unwrap().time;
    assert_eq!((time.write_op, time.timestamp_ns), (write.op.0, write.time.timestamp_ns));
}

#[tokio::test]
async fn deletion_reports_its_result_after_a_later_one_has_freed_its_records() {
    let (cluster, _) = start_cluster(LedgerLimits::default()).await;
    let operator = LedgerClient::new(cluster.connect_operator().await.unwrap());
    let transfer = build_old_transfer(HOUR_MS, [1, 2]);
    let op = operator.create_transfers(&[transfer]).await.unwrap().op;
    let deletions = [op, op + 1].map(|op| operator.delete_history(op));
    let last_op = operator.create_accounts(&[build_account(4, 0)]).await.unwrap().op;

    assert!(!operator.delete_history(last_op).await.unwrap());
    operator.shorten_id_window().await.unwrap();
    let checkpoint_op = operator.get_summary().await.unwrap().op;
    let is_saved =
        |(_, replica): (_, &Replica)| replica.get_status().checkpoint.head.op > checkpoint_op;
    let wait_for_checkpoint = async {
        while !cluster.iter_replicas().all(is_saved) {
            operator.get_log_client().request_checkpoint().await.unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(TEST_TIMEOUT, wait_for_checkpoint).await.unwrap();

    let [empty_deletion, deletion] = deletions;
    assert_eq!([empty_deletion.await.unwrap(), deletion.await.unwrap()], [false, true]);
}

#[tokio::test]
async fn lookup_in_several_steps_shows_the_state_at_one_op() {
    let (cluster, reader) = start_cluster(LedgerLimits::default()).await;
    let operator = LedgerClient::new(cluster.connect_operator().await.unwrap());
    let transfers: Vec<_> =
        (0..200).map(|index| build_old_transfer(HOUR_MS + 1000 * index, [1, 2])).collect();
    let ids: Vec<_> = transfers.iter().map(|transfer| transfer.id).collect();

    // A lookup starts its first read at once, and each other one only while it is polled.
    let lookup = reader.lookup_transfers(&ids);
    reader.get_summary().await.unwrap();
    let write = operator.create_transfers(&transfers).await.unwrap();
    let found: Vec<_> =
        (0..200).map(|index| build_state(&write, index, transfers[index])).collect();
    let reply = lookup.await.unwrap();
    let expected = if reply.op < write.op { &[TransferState::NotFound; 200] } else { &found[..] };
    assert!(
        reply.results == expected,
        "the reply at op {} has a part of op {}",
        reply.op,
        write.op
    );

    let lookup = reader.lookup_transfers(&ids);
    let summary_op = reader.get_summary().await.unwrap().op;
    operator.delete_history(write.op + 1).await.unwrap();
    let reply = lookup.await.unwrap();
    let expected = if reply.op <= summary_op { &found[..] } else { &[TransferState::Deleted; 200] };
    assert!(reply.results == expected, "the reply at op {} has a part of a deletion", reply.op);
}

/// Each write can move the id window past an unused id, which then counts as deleted, so repetitions would not end.
#[tokio::test]
async fn lookup_in_several_steps_is_not_repeated_without_a_concurrent_deletion() {
    let (cluster, reader) = start_cluster(LedgerLimits::default()).await;
    let operator = LedgerClient::new(cluster.connect_operator().await.unwrap());
    let transfers: Vec<_> =
        (0..200).map(|index| build_old_transfer(HOUR_MS + 1000 * index, [1, 2])).collect();
    let ids: Vec<_> = transfers.iter().map(|transfer| transfer.id).collect();
    let op = operator.create_transfers(&transfers).await.unwrap().op;
    operator.delete_history(op + 1).await.unwrap();

    // A repetition always selects an op after the write. The first read does only if it was delayed.
    for _ in 0..20 {
        let lookup = reader.lookup_transfers(&ids);
        reader.get_summary().await.unwrap();
        let write = operator.create_transfers(&[build_transfer([1, 2], 1)]).await.unwrap();
        let reply = lookup.await.unwrap();
        assert_eq!(reply.results, [TransferState::Deleted; 200]);
        if reply.op < write.op {
            return;
        }
    }
    panic!("each lookup selected a second op");
}

#[tokio::test]
async fn export_of_many_pages_needs_the_capacity_of_only_one_call() {
    const BATCH_COUNT: usize = 16;
    let (cluster, client) = start_cluster(LedgerLimits::default()).await;
    for _ in 0..BATCH_COUNT {
        let transfers = Vec::from_iter((0..MAX_BATCH_SIZE).map(|_| build_transfer([1, 2], 1)));
        client.create_transfers(&transfers).await.unwrap();
    }
    let mut options = vsrlog::ClientOptions::default();
    options.limits.max_pending_bytes = 1;
    let connector = vsrlog::Connector::new(cluster.get_config(), options).unwrap();
    let client = connector.connect_in_background().unwrap().with_timeout(TEST_TIMEOUT);
    let mut export = LedgerClient::new(client).export_transfers(OpNumber(1));

    let transfers = collect_transfers(&mut export, BATCH_COUNT * MAX_BATCH_SIZE).await;

    assert_eq!(transfers.len(), BATCH_COUNT * MAX_BATCH_SIZE);
    assert!(transfers.is_sorted_by(|a, b| (a.op, a.item_index) < (b.op, b.item_index)));
}

#[tokio::test]
async fn statement_cursor_with_any_changed_byte_is_refused() {
    let (_cluster, client) = start_cluster(LedgerLimits::default()).await;
    client.create_transfers(&[1, 2].map(|amount| build_transfer([1, 2], amount))).await.unwrap();
    let query = fernhollow::StatementQuery { account_id: 1, ..Default::default() };
    let cursor = client.get_statement(query, 1).await.unwrap().cursor.unwrap();
    for index in 0..size_of_val(&cursor) {
        let mut damaged_cursor = cursor;
        zerocopy::IntoBytes::as_mut_bytes(&mut damaged_cursor)[index] ^= 1;
        let result = client.continue_statement(damaged_cursor, 1).await;
        assert!(matches!(result, Err(LedgerError::DamagedCursor)), "byte {index}: {result:?}");
    }
    assert_eq!(client.continue_statement(cursor, 1).await.unwrap().rows[0].totals.debits, 3);
}
