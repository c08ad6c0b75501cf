//! Clients that stay open across a rollback of all disks.

use std::time::Duration;

use futures_util::FutureExt;
use tempfile::TempDir;
use tokio::time::timeout;
use vsrlog::testing::{TEST_TIMEOUT, TestCluster};
use vsrlog::{
    CallError, ClientError, LogClient, OpNumber, PlainLog, StateMachine, Subscription, Watch,
};

use crate::data_directories::copy_directory;
use crate::fixture::create_directory;
use crate::watches::{emit_event, start_emitter};

pub(super) fn copy_disks<S: StateMachine + Send + 'static>(
    cluster: &mut TestCluster<S>,
) -> TempDir {
    let copies = create_directory();
    cluster.stop_all_replicas().unwrap();
    for id in cluster.get_config().iter_replica_ids() {
        copy_directory(cluster.get_data_directory(id), &copies.path().join(id.to_string()));
    }
    cluster.start_stopped_replicas().unwrap();
    copies
}

pub(super) fn roll_back_disks<S: StateMachine + Send + 'static>(
    cluster: &mut TestCluster<S>,
    copies: &TempDir,
) {
    cluster.stop_all_replicas().unwrap();
    for id in cluster.get_config().iter_replica_ids() {
        std::fs::remove_dir_all(cluster.get_data_directory(id)).unwrap();
        copy_directory(&copies.path().join(id.to_string()), cluster.get_data_directory(id));
    }
    cluster.start_stopped_replicas().unwrap();
}

async fn connect_log(cluster: &TestCluster<PlainLog>) -> LogClient {
    LogClient::new(cluster.connect_client().await.unwrap())
}

async fn receive_record(subscription: &mut Subscription) -> Result<vsrlog::Bytes, ClientError> {
    let result = timeout(TEST_TIMEOUT, subscription.next_record()).await;
    result.expect("the subscription has a record or an error").map(|record| record.body)
}

async fn receive_event(watch: &mut Watch) -> Result<vsrlog::Bytes, ClientError> {
    let result = timeout(TEST_TIMEOUT, watch.next_event()).await;
    result.expect("the watch has an event or an error").map(|event| event.key)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn open_client_does_not_use_the_session_that_a_new_client_has_got() {
    let mut cluster = TestCluster::start(3, PlainLog::default).unwrap();
    let copies = copy_disks(&mut cluster);
    let open_log = connect_log(&cluster).await;
    open_log.append("tick").await.unwrap();
    roll_back_disks(&mut cluster, &copies);
    let new_log = connect_log(&cluster).await;
    for log in [&new_log, &new_log, &open_log, &new_log] {
        log.append("tick").await.unwrap();
    }
    assert_eq!(new_log.read_records(OpNumber(1), 10).await.unwrap().len(), 4);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn open_client_writes_again_after_its_requests_and_views_were_discarded() {
    let mut cluster = TestCluster::start(3, PlainLog::default).unwrap();
    let log = connect_log(&cluster).await;
    log.append("kept").await.unwrap();
    let copies = copy_disks(&mut cluster);
    for _ in 0..4 {
        cluster.stop_primary().unwrap();
        cluster.start_stopped_replicas().unwrap();
    }
    log.append("lost").await.unwrap();
    roll_back_disks(&mut cluster, &copies);

    let error = log.append("refused").await.unwrap_err();
    assert!(matches!(error, ClientError::Call(CallError::SessionExpired)), "{error}");
    log.append("new").await.unwrap();
    let records = log.read_records(OpNumber(1), 10).await.unwrap();
    assert_eq!(Vec::from_iter(records.iter().map(|record| &record.body)), ["kept", "new"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn subscriptions_react_although_the_log_stays_shorter() {
    let mut cluster = TestCluster::start(3, PlainLog::default).unwrap();
    let log = connect_log(&cluster).await;
    let mut unharmed = log.subscribe(log.append("kept").await.unwrap());
    receive_record(&mut unharmed).await.unwrap();
    let copies = copy_disks(&mut cluster);
    let mut position = Default::default();
    for _ in 0..50 {
        position = log.append_batch([""; 0]).await.unwrap();
        assert!(timeout(Duration::from_millis(10), unharmed.next_record()).await.is_err());
    }
    let mut requests = log.get_client().subscribe(position);
    let lost = requests.next_record().await.unwrap();
    roll_back_disks(&mut cluster, &copies);

    let new_log = connect_log(&cluster).await;
    let resumed = new_log.get_client().subscribe(lost.position.to_next());
    for mut subscription in [requests, resumed] {
        let result = receive_record(&mut subscription).await;
        assert!(matches!(result, Err(ClientError::RolledBack { .. })), "{result:?}");
    }
    new_log.append("new").await.unwrap();
    assert_eq!(receive_record(&mut unharmed).await.unwrap(), "new");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reply_to_a_cancelled_wait_does_not_vouch_for_a_later_connection() {
    let mut cluster = TestCluster::start(3, PlainLog::default).unwrap();
    let copies = copy_disks(&mut cluster);
    let (log, replica) = (connect_log(&cluster).await, vsrlog::ReplicaId(1));
    let position = log.append("lost").await.unwrap();
    let mut subscription = log.subscribe(position).with_replica(replica);
    let is_delivered = subscription.next_record().now_or_never().is_some();
    // This reply follows that of the first subscription on the same stream.
    receive_record(&mut log.subscribe(position).with_replica(replica)).await.unwrap();
    roll_back_disks(&mut cluster, &copies);
    let new_log = connect_log(&cluster).await;
    while new_log.append("new").await.unwrap() <= position {}
    receive_record(&mut log.subscribe(position.op).with_replica(replica)).await.unwrap();

    let mut result = receive_record(&mut subscription).await;
    // The client may discard the reply from before the rollback.
    if !is_delivered && matches!(&result, Ok(body) if body == "lost") {
        result = receive_record(&mut subscription).await;
    }
    assert!(matches!(result, Err(ClientError::RolledBack { .. })), "{result:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn idle_watches_skip_no_event_at_a_reused_op() {
    for new_op_count in [0, 100] {
        let (mut cluster, client) = start_emitter(4 << 20).await;
        let mut unharmed = client.watch_events("a/", emit_event(&client, "a/kept").await);
        receive_event(&mut unharmed).await.unwrap();
        let copies = copy_disks(&mut cluster);
        let mut harmed = client.watch_events("b/", emit_event(&client, "b/lost").await);
        let lost = harmed.next_event().await.unwrap();
        let mut last_op = OpNumber(0);
        for _ in 0..50 {
            last_op = emit_event(&client, "other").await;
        }
        for watch in [&mut unharmed, &mut harmed] {
            while watch.get_position().op <= last_op {
                assert!(timeout(Duration::from_millis(10), watch.next_event()).await.is_err());
            }
        }
        roll_back_disks(&mut cluster, &copies);
        let new_client = vsrlog::TypedClient::new(cluster.connect_client().await.unwrap());
        emit_event(&new_client, "a/new").await;
        for _ in 0..new_op_count {
            emit_event(&new_client, "other").await;
        }

        assert_eq!(receive_event(&mut unharmed).await.unwrap(), "a/new");
        let resumed = new_client.watch_events("b/", lost.position.to_next());
        for mut watch in [harmed, resumed] {
            let result = receive_event(&mut watch).await;
            assert!(matches!(result, Err(ClientError::RolledBack { .. })), "{result:?}");
        }
    }
}
