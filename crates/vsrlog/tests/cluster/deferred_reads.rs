//! Reads whose jobs run beside the apply thread.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use vsrlog::chunks::ChunkId;
use vsrlog::testing::{TEST_TIMEOUT, TestCluster};
use vsrlog::{ApplyContext, Checkpoint, CheckpointError, ReadJob, Snapshot, StateMachine};
use vsrlog::{CallError, ClientError, RejectionReason, ReplicaError, ReplicaId};

use crate::fixture::{create_client_options, wait_for_error, wait_until};

#[derive(Default)]
struct JobControl {
    is_released: AtomicBool,
    is_failing: AtomicBool,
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
            if query == b"fail once" && earlier_count == 0
                || control.is_failing.load(Ordering::Relaxed)
            {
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
    // The reply follows the entry with its digest.
    let first_op = client.submit("").await.unwrap().op + 1;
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

#[tokio::test]
async fn stale_read_waits_for_its_running_job() {
    let (cluster, control) = start_cluster();
    let read = tokio::spawn(cluster.connect_client().await.unwrap().read_stale("block"));
    wait_until("the job runs", || control.started_count.load(Ordering::Relaxed) > 0).await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    let started_count = control.started_count.load(Ordering::Relaxed);
    control.is_released.store(true, Ordering::Relaxed);

    assert_eq!(read.await.unwrap().unwrap().body, [0][..]);
    assert_eq!(started_count, 1);
}

#[tokio::test]
async fn expired_read_is_not_reported_as_an_idle_log() {
    let (cluster, control) = start_cluster();
    let client = cluster.connect_client().await.unwrap();
    let _reads = [(); 4].map(|()| client.read("block"));
    wait_until("4 jobs run", || control.started_count.load(Ordering::Relaxed) >= 4).await;

    let short_client = client.with_timeout(Duration::from_secs(1));
    let progress_reports = [RejectionReason::ReadRunning, RejectionReason::AnswerInTransit];
    let receive_rejection = async {
        loop {
            if let Err(ClientError::Call(CallError::Timeout { last_rejection, .. })) =
                short_client.read_stale("").await
                && let Some(reason) =
                    last_rejection.filter(|&reason| !progress_reports.contains(&reason))
            {
                return reason;
            }
        }
    };
    let reason = tokio::time::timeout(TEST_TIMEOUT, receive_rejection).await;
    control.is_released.store(true, Ordering::Relaxed);
    assert_eq!(reason, Ok(RejectionReason::ReadUnavailable));
}

#[tokio::test]
async fn later_stale_reads_avoid_a_replica_that_has_refused_one() {
    const READ_COUNT: usize = 30;
    let mut cluster = TestCluster::create(3, Counter::default).unwrap();
    let counter = Counter::default();
    let control = Arc::clone(&counter.control);
    control.is_failing.store(true, Ordering::Relaxed);
    cluster.start_replica_with(ReplicaId(2), Default::default(), counter).unwrap();
    cluster.start_stopped_replicas().unwrap();
    cluster.wait_until_ready().unwrap();
    // This client asks replica 2 first.
    let client = cluster.get_replica(ReplicaId(2)).connect_client(create_client_options()).unwrap();

    for _ in 0..READ_COUNT {
        client.read_stale("").await.unwrap();
    }

    let failure_count = control.started_count.load(Ordering::Relaxed);
    assert!(failure_count < READ_COUNT, "replica 2 was asked {failure_count} times");
}
