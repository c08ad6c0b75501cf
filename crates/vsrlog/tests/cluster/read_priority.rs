//! Readers delay neither requests nor each other by more than their share.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use vsrlog::testing::TestCluster;
use vsrlog::{ApplyContext, Checkpoint, CheckpointError, ReplicaId, Snapshot, StateMachine};
use vsrlog::{LogClient, OpNumber, PlainLog};

use crate::fixture::wait_until;

/// Records the first byte of each request and query. The query `b` blocks until it is released.
#[derive(Clone, Default)]
struct CallRecorder {
    calls: Arc<Mutex<String>>,
    is_released: Arc<AtomicBool>,
}

impl StateMachine for CallRecorder {
    fn get_name() -> &'static str {
        "test"
    }

    fn apply(&mut self, _: &ApplyContext, request: &[u8]) -> Vec<u8> {
        self.calls.lock().unwrap().push(request[0].into());
        Vec::new()
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        self.calls.lock().unwrap().push(query[0].into());
        std::thread::sleep(Duration::from_millis(1));
        while query == b"b" && !self.is_released.load(Ordering::Relaxed) {
            std::thread::sleep(Duration::from_millis(1));
        }
        Vec::new()
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        vsrlog::capture_value(())
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        checkpoint.read_value()
    }
}

#[tokio::test]
async fn request_and_another_reader_overtake_a_flood_of_reads() {
    let recorder = CallRecorder::default();
    let machine = recorder.clone();
    let cluster = TestCluster::start(1, move || machine.clone()).unwrap();
    let flooder = cluster.connect_client().await.unwrap();
    let other = cluster.connect_client().await.unwrap();
    // The `Digest` entry of the reply has committed too.
    let first_op = other.submit("s").await.unwrap().op + 1;
    let mut calls = vec![flooder.read("b")];
    wait_until("the first read blocks", || recorder.calls.lock().unwrap().contains('b')).await;

    // A status query follows the earlier reads of its connection through the protocol.
    calls.extend((0..200).map(|_| flooder.read("f")));
    flooder.get_status(ReplicaId(0)).await.unwrap();
    calls.push(other.read("o"));
    other.get_status(ReplicaId(0)).await.unwrap();
    calls.push(other.submit("w"));
    while other.get_status(ReplicaId(0)).await.unwrap().commit == first_op {}
    recorder.is_released.store(true, Ordering::Relaxed);
    for call in calls {
        call.await.unwrap();
    }

    let calls = recorder.calls.lock().unwrap();
    for call in ['w', 'o'] {
        let flood_count = calls.split(call).next().unwrap().matches('f').count();
        assert!(flood_count <= 2, "{flood_count} reads of the flood precede `{call}`: {calls}");
    }
}

/// Together, the answers to one request are far more than a connection may have queued.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn many_subscriptions_of_one_client_receive_a_large_record_on_the_same_connection() {
    let cluster = TestCluster::start(1, PlainLog::default).unwrap();
    let log = LogClient::new(cluster.connect_client().await.unwrap());
    let next_op: OpNumber = log.append("first").await.unwrap().op + 1;
    let mut tasks = tokio::task::JoinSet::new();
    for _ in 0..120 {
        for mut subscription in [log.subscribe(next_op), log.get_client().subscribe(next_op)] {
            tasks.spawn(async move { subscription.next_record().await.unwrap().position.op });
        }
    }
    log.get_bounds().await.unwrap();

    let position = log.append(vec![7; 1_000_000]).await.unwrap();

    assert_eq!(tasks.join_all().await, [position.op; 240]);
    let statistics = cluster.get_replica(ReplicaId(0)).get_transport_statistics();
    assert_eq!((statistics.slow_client_count, statistics.dropped_message_count), (0, 0));
}
