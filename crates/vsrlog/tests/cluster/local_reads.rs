//! Stale reads, and subscriptions to the requests of any state machine.

use std::future::poll_fn;
use std::ops::RangeInclusive;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures_core::Stream;
use vsrlog::testing::{TEST_TIMEOUT, TestCluster};
use vsrlog::{
    ApplyContext, CallError, Checkpoint, CheckpointError, ClientError, OpNumber, ReplicaId,
    Snapshot, StateMachine, Subscription, Wait,
};

use crate::fixture::{
    RequestCounter, commit_requests, create_client_options, get_count, wait_until,
};

/// Reached by calls that must not succeed.
const SHORT_TIMEOUT: Duration = Duration::from_millis(600);

async fn receive_requests(subscription: &mut Subscription, numbers: RangeInclusive<u64>) {
    for number in numbers {
        assert_eq!(subscription.next_record().await.unwrap().body, number.to_string());
    }
}

#[tokio::test]
async fn requests_are_streamed_from_disk_and_across_a_failover() {
    let mut cluster = TestCluster::create(3, RequestCounter::default).unwrap();
    let protocol = &mut cluster.get_config_mut().protocol;
    (protocol.log_cache_bytes, protocol.max_range_bytes) = (0, 4096);
    cluster.start_stopped_replicas().unwrap();
    let client = cluster.connect_client().await.unwrap();
    commit_requests(&client, 0, 500).await;
    let mut subscriptions = [(); 4].map(|()| client.subscribe(OpNumber(1)));
    for id in 0..3 {
        let first = u64::from(id) * 500;
        for subscription in &mut subscriptions {
            receive_requests(subscription, first + 1..=first + 250).await;
        }
        cluster.wait_until_ready().unwrap();
        cluster.stop_replica(ReplicaId(id)).unwrap();
        commit_requests(&client, first + 500, 500).await;
        for subscription in &mut subscriptions {
            receive_requests(subscription, first + 251..=first + 500).await;
        }
        cluster.start_replica(ReplicaId(id)).unwrap();
    }
}

#[tokio::test]
async fn subscription_uses_the_replica_that_still_has_its_position() {
    let mut cluster = TestCluster::create(2, RequestCounter::default).unwrap();
    // Every commit needs both replicas, so the first never has to skip ops by a state transfer.
    cluster.get_config_mut().protocol.checkpoint_interval_bytes = 4096;
    cluster.start_replica(ReplicaId(0)).unwrap();
    cluster.get_config_mut().storage.log_retention_mib = 0;
    cluster.start_stopped_replicas().unwrap();
    let client = cluster.connect_client().await.unwrap();
    commit_requests(&client, 0, 100).await;
    let replica = cluster.get_replica(ReplicaId(1));
    wait_until("replica 1 has trimmed", || replica.get_status().trimmed_op > OpNumber(1)).await;
    // This client asks replica 1 first.
    let local_client = replica.connect_client(create_client_options()).unwrap();
    receive_requests(&mut local_client.subscribe(OpNumber(1)), 1..=100).await;

    let error = client.subscribe(OpNumber(1)).with_replica(ReplicaId(1)).next_record().await;
    let Err(ClientError::Call(CallError::Trimmed { first_op })) = error else {
        panic!("expected Trimmed, got {error:?}");
    };
    assert!(first_op > OpNumber(1));
    // The position after a trimmed request needs only later ops. The replica may have trimmed those since.
    let position = vsrlog::Position::from(first_op - 1).to_next();
    client.submit("last").await.unwrap();
    match client.subscribe(position).with_replica(ReplicaId(1)).next_record().await {
        Err(ClientError::Call(CallError::Trimmed { first_op: op })) if op > first_op => {}
        result => assert!(result.unwrap().position.op >= first_op),
    }

    // A replica that does not answer may have the position.
    cluster.stop_replica(ReplicaId(0)).unwrap();
    let mut subscription = local_client.subscribe(OpNumber(1));
    let result = tokio::time::timeout(3 * SHORT_TIMEOUT, subscription.next_record()).await;
    assert!(result.is_err(), "{result:?}");
    let mut short_subscription = local_client.with_timeout(SHORT_TIMEOUT).subscribe(OpNumber(1));
    for _ in 0..5 {
        let error = short_subscription.next_record().await.unwrap_err();
        assert!(matches!(error, ClientError::Call(CallError::Timeout { .. })), "{error}");
    }
    cluster.get_config_mut().storage.log_retention_mib = 1;
    cluster.start_stopped_replicas().unwrap();
    receive_requests(&mut subscription, 1..=100).await;
}

#[tokio::test]
async fn only_a_verified_replica_answers_and_only_with_committed_ops() {
    let mut cluster = TestCluster::start(3, RequestCounter::default).unwrap();
    let client = cluster.connect_client().await.unwrap();
    let op = client.submit("1").await.unwrap().op;
    for id in cluster.get_config().iter_replica_ids() {
        assert_eq!(get_count(&client.read_at(Some(id), op, "").await.unwrap()), 1);
    }
    let primary = cluster.wait_until_ready().unwrap();
    for id in cluster.get_config().iter_replica_ids().filter(|&id| id != primary) {
        cluster.stop_replica(id).unwrap();
    }

    // The primary may append this request, but cannot commit it.
    let _uncommitted = client.submit("2");
    assert_eq!(get_count(&client.read_stale("").await.unwrap()), 1);
    let mut subscription = client.subscribe(op);
    assert_eq!(subscription.next_batch().await.unwrap().len(), 1);
    assert!(tokio::time::timeout(SHORT_TIMEOUT, subscription.next_record()).await.is_err());
    let error = client.with_timeout(SHORT_TIMEOUT).read_at(None, op + 1000, "").await.unwrap_err();
    assert!(matches!(error, ClientError::Call(CallError::Timeout { .. })), "{error}");

    cluster.stop_replica(primary).unwrap();
    cluster.start_replica(primary).unwrap();
    client.get_status(primary).await.unwrap();
    assert!(client.with_timeout(SHORT_TIMEOUT).read_stale("").await.is_err());
    let mut subscription = client.subscribe(OpNumber(1));
    assert!(tokio::time::timeout(SHORT_TIMEOUT, subscription.next_record()).await.is_err());

    cluster.start_stopped_replicas().unwrap();
    receive_requests(&mut subscription, 1..=2).await;
}

/// Blocks in `read` while the test holds the mutex, like a replica that is connected but hangs.
struct BlockingReader(RequestCounter, Arc<Mutex<()>>);

impl StateMachine for BlockingReader {
    fn get_name() -> &'static str {
        "test"
    }

    fn apply(&mut self, context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        self.0.apply(context, request)
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        drop(self.1.lock());
        self.0.read(query)
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        self.0.capture()
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        self.0.restore(checkpoint)
    }
}

#[test]
fn stale_read_leaves_a_replica_that_does_not_answer() {
    let mut cluster = TestCluster::create(3, RequestCounter::default).unwrap();
    let mutex = Arc::new(Mutex::new(()));
    let state_machine = BlockingReader(RequestCounter::default(), Arc::clone(&mutex));
    cluster.start_replica_with(ReplicaId(2), Default::default(), state_machine).unwrap();
    cluster.start_stopped_replicas().unwrap();
    // This client asks replica 2 first.
    let client = cluster.get_replica(ReplicaId(2)).connect_client(create_client_options()).unwrap();
    let op = client.submit("").wait().unwrap().op;

    let _guard = mutex.lock().unwrap();
    assert_eq!(get_count(&client.read_at(None, op, "").wait().unwrap()), 1);
    let pinned_read = client.with_timeout(SHORT_TIMEOUT).read_at(Some(ReplicaId(2)), op, "");
    assert!(matches!(pinned_read.wait(), Err(ClientError::Call(CallError::Timeout { .. }))));
}

#[test]
fn subscription_is_a_stream_that_continues_after_a_timeout() {
    let mut cluster = TestCluster::start(1, RequestCounter::default).unwrap();
    let client = cluster.connect_client().wait().unwrap();
    commit_requests(&client, 0, 3).wait();
    cluster.stop_all_replicas().unwrap();

    let mut subscription = client.with_timeout(SHORT_TIMEOUT).subscribe(OpNumber(1));
    let mut receive_item =
        || poll_fn(|context| Pin::new(&mut subscription).poll_next(context)).wait().unwrap();
    assert!(matches!(receive_item(), Err(ClientError::Call(CallError::Timeout { .. }))));
    cluster.start_stopped_replicas().unwrap();
    client.read("").wait().unwrap();
    let records = std::iter::repeat_with(receive_item).take(200).flatten();
    assert_eq!(records.take(3).map(|record| record.body).collect::<Vec<_>>(), ["1", "2", "3"]);
}

#[tokio::test]
async fn read_is_repeated_after_it_was_not_polled_for_its_whole_timeout() {
    let cluster = TestCluster::start(1, RequestCounter::default).unwrap();
    let client = cluster.connect_client().await.unwrap();
    // The `Digest` entry of the reply has committed too.
    let op = client.submit("").await.unwrap().op + 1;
    let timeout = std::time::Duration::from_secs(5);
    let mut read = std::pin::pin!(client.with_timeout(timeout).read_at(None, op + 1, ""));
    assert!(tokio::time::timeout(Default::default(), &mut read).await.is_err());
    tokio::time::sleep(timeout).await;
    client.submit("").await.unwrap();
    assert!(read.await.unwrap().op > op);
}

#[tokio::test]
async fn trimmed_error_names_the_first_op_at_the_end_of_the_wait() {
    let mut cluster = TestCluster::create(3, RequestCounter::default).unwrap();
    cluster.get_config_mut().protocol.checkpoint_interval_bytes = 4096;
    cluster.get_config_mut().storage.log_retention_mib = 0;
    cluster.start_stopped_replicas().unwrap();
    cluster.wait_until_ready().unwrap();
    cluster.stop_replica(ReplicaId(2)).unwrap();
    let client = cluster.connect_client().await.unwrap();
    let trim_all_ops = async || {
        let op = client.submit("").await.unwrap().op;
        while cluster.iter_replicas().any(|(_, replica)| replica.get_status().trimmed_op <= op) {
            client.submit(vec![0; 1024]).await.unwrap();
        }
        op
    };
    trim_all_ops().await;

    // The subscription waits for replica 2, and its timeout is suspended while it is not polled.
    let mut subscription = client.with_timeout(10 * SHORT_TIMEOUT).subscribe(OpNumber(1));
    let _ = tokio::time::timeout(3 * SHORT_TIMEOUT, subscription.next_record()).await;
    let trimmed_op = trim_all_ops().await;

    // Replica 2 may have the op, so its silence is no proof of a trim.
    let error = subscription.next_record().await.unwrap_err();
    assert!(matches!(error, ClientError::Call(CallError::Timeout { .. })), "{error}");

    cluster.start_stopped_replicas().unwrap();
    cluster.wait_until_ready().unwrap();
    let deadline = Instant::now() + TEST_TIMEOUT;
    let error = loop {
        match subscription.next_record().await.unwrap_err() {
            ClientError::Call(CallError::Timeout { .. }) if Instant::now() < deadline => {}
            error => break error,
        }
    };
    let ClientError::Call(CallError::Trimmed { first_op }) = error else { panic!("{error}") };
    assert!(first_op > trimmed_op, "first_op is {first_op}, and op {trimmed_op} is trimmed");
}

#[tokio::test]
async fn idle_subscription_outlasts_a_timeout_below_the_duration_of_a_poll() {
    let cluster = TestCluster::start(1, RequestCounter::default).unwrap();
    let client = cluster.connect_client().await.unwrap().with_timeout(Duration::from_millis(150));
    let mut subscription = client.subscribe(OpNumber(1));
    let deadline = Instant::now() + TEST_TIMEOUT;
    // A slow machine can exceed the short timeout, but not in every round.
    while let Ok(result) = tokio::time::timeout(2 * SHORT_TIMEOUT, subscription.next_record()).await
    {
        assert!(result.is_err() && Instant::now() < deadline, "{result:?}");
    }
}
