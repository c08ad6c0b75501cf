//! Reads whose jobs run beside the apply thread.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use vsrlog::testing::TestCluster;
use vsrlog::{ApplyContext, Checkpoint, CheckpointError, ChunkId, ReadJob, Snapshot, StateMachine};
use vsrlog::{ReplicaError, ReplicaId};

use crate::fixture::{wait_for_error, wait_until};

#[derive(Default)]
struct JobControl {
    is_released: AtomicBool,
    started_count: AtomicUsize,
}

/// Counts requests. The query selects what the job of a read does before it returns the count.
#[derive(Clone, Default)]
struct Counter {
    count: u8,
    control: Arc<JobControl>,
}

impl StateMachine for Counter {
    fn get_name() -> &'static str {
        "test"
    }

    fn apply(&mut self, _: &ApplyContext, _: &[u8]) -> Vec<u8> {
        self.count += 1;
        Vec::new()
    }

    fn read(&self, _: &[u8]) -> Vec<u8> {
        unreachable!("every read is deferred")
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        vsrlog::capture_value(self.count)
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        checkpoint.read_value().map(|count| self.count = count)
    }

    fn defer_read(
        &mut self,
        query: &[u8],
        _: &Checkpoint,
    ) -> Result<Option<ReadJob>, CheckpointError> {
        let (Self { count, control }, query) = (self.clone(), query.to_vec());
        Ok(Some(Box::new(move || {
            let earlier_count = control.started_count.fetch_add(1, Ordering::Relaxed);
            while query == b"block" && !control.is_released.load(Ordering::Relaxed) {
                std::thread::sleep(Duration::from_millis(1));
            }
            assert_ne!(query, b"panic");
            if query == b"fail once" && earlier_count == 0 {
                return Err(CheckpointError::Unavailable(ChunkId::default()));
            }
            Ok(vec![count])
        })))
    }
}

fn start_cluster() -> (TestCluster<Counter>, Arc<JobControl>) {
    let counter = Counter::default();
    let control = Arc::clone(&counter.control);
    (TestCluster::start(1, move || counter.clone()).unwrap(), control)
}

#[tokio::test]
async fn blocked_jobs_delay_neither_requests_nor_the_reads_of_another_client() {
    let (cluster, control) = start_cluster();
    let client = cluster.connect_client().await.unwrap();
    let first_op = client.submit("").await.unwrap().op;
    let reads: Vec<_> = (0..20).map(|_| client.read("block")).collect();
    wait_until("4 jobs run", || control.started_count.load(Ordering::Relaxed) >= 4).await;

    client.submit("").await.unwrap();
    let other_answer = cluster.connect_client().await.unwrap().read("").await;
    control.is_released.store(true, Ordering::Relaxed);

    assert_eq!(other_answer.unwrap().body, [2][..]);
    for (index, read) in reads.into_iter().enumerate() {
        let reply = read.await.unwrap();
        assert_eq!(reply.body, [1 + u8::from(reply.op > first_op)][..], "read {index}");
        assert!(index > 0 || reply.op == first_op, "the first job answers at op {}", reply.op);
    }
}

#[tokio::test]
async fn read_is_repeated_after_its_job_lacked_a_chunk() {
    let (cluster, control) = start_cluster();
    let client = cluster.connect_client().await.unwrap();
    assert_eq!(client.read("fail once").await.unwrap().body, [0][..]);
    assert!(control.started_count.load(Ordering::Relaxed) >= 2);
}

#[tokio::test]
async fn panic_in_a_job_stops_the_replica() {
    let (mut cluster, _) = start_cluster();
    let client = cluster.connect_client().await.unwrap();
    let _read = client.read("panic");
    let error = wait_for_error(&mut cluster, ReplicaId(0)).await;
    assert!(matches!(error, ReplicaError::StateMachinePanic { .. }), "{error}");
    assert!(error.to_string().contains("defer_read"), "{error}");
}
