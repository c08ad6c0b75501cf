//! Checkpoints that panic, fail or never finish.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use vsrlog::testing::TestCluster;
use vsrlog::{
    ApplyContext, Checkpoint, CheckpointError, CheckpointWriter, MAX_CHUNK_SIZE, OpNumber,
    ReplicaId, Snapshot, StateMachine,
};

use crate::fixture::{RequestCounter, assert_count, commit_requests, wait_for_error, wait_until};

#[derive(Clone)]
enum Fault {
    CapturePanic,
    SnapshotPanic,
    OversizedChunk,
    RestorePanic,
    RestoreOtherType,
    /// The snapshot writes new chunks until one fails, and counts them.
    EndlessSnapshot(Arc<AtomicU64>),
}

struct FaultyMachine(RequestCounter, Fault);

impl StateMachine for FaultyMachine {
    fn get_name() -> &'static str {
        "test"
    }

    fn apply(&mut self, context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        self.0.apply(context, request)
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        self.0.read(query)
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        assert!(!matches!(self.1, Fault::CapturePanic), "injected panic");
        let (fault, mut snapshot) = (self.1.clone(), self.0.capture());
        Box::new(move |writer: &mut CheckpointWriter<'_>| match &fault {
            Fault::SnapshotPanic => panic!("injected panic"),
            Fault::OversizedChunk => writer.write_chunk(0, &vec![0; MAX_CHUNK_SIZE + 1]),
            Fault::EndlessSnapshot(count) => loop {
                writer.write_chunk(0, &count.fetch_add(1, Ordering::Relaxed).to_le_bytes())?;
            },
            _ => snapshot.write_to(writer),
        })
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        match self.1 {
            Fault::RestorePanic => panic!("injected panic"),
            Fault::RestoreOtherType => checkpoint.read_value::<String>().map(drop),
            _ => self.0.restore(checkpoint),
        }
    }
}

/// Starts one replica, for which a large request makes a checkpoint due.
fn start_with_fault(fault: &Fault) -> TestCluster<RequestCounter> {
    let mut cluster = TestCluster::create(1, RequestCounter::default).unwrap();
    cluster.get_config_mut().protocol.checkpoint_interval_bytes = 64 << 10;
    cluster.get_config_mut().storage.checkpoint_rate_mib_s = 1;
    cluster
        .start_stopped_replicas_with(|_| FaultyMachine(RequestCounter::default(), fault.clone()))
        .unwrap();
    cluster
}

fn create_large_request() -> Vec<u8> {
    vec![0; 64 << 10]
}

#[tokio::test]
async fn failed_capture_or_snapshot_is_named_and_a_fixed_machine_resumes() {
    for (fault, expected) in [
        (Fault::CapturePanic, "StateMachine::capture panicked at op {op}: injected panic"),
        (Fault::SnapshotPanic, "Snapshot::write_to panicked at op {op}: injected panic"),
        (
            Fault::OversizedChunk,
            "checkpoint failed: a chunk has 1048577 bytes, above the limit of 1048576",
        ),
    ] {
        let mut cluster = start_with_fault(&fault);
        let client = cluster.connect_client().await.unwrap();
        let call = client.submit(create_large_request());
        let error = wait_for_error(&mut cluster, ReplicaId(0)).await;

        cluster.start_stopped_replicas().unwrap();
        let checkpoint_op = call.await.unwrap().op + 1;
        let get_status = || cluster.get_replica(ReplicaId(0)).get_status();
        wait_until("the checkpoint is saved", || get_status().checkpoint_count == 1).await;
        let op = get_status().checkpoint.head.op;
        assert!(op >= checkpoint_op);
        assert_eq!(error.to_string(), expected.replace("{op}", &op.to_string()));
        assert_count(&cluster, &client, 1).await;
    }
}

#[tokio::test]
async fn failed_restore_is_named_and_a_fixed_machine_resumes() {
    for (fault, expected) in [
        (Fault::RestorePanic, "StateMachine::restore panicked at op {op}: injected panic"),
        (Fault::RestoreOtherType, "the checkpoint's value is not a alloc::string::String"),
    ] {
        let mut cluster = start_with_fault(&fault);
        let client = cluster.connect_client().await.unwrap();
        client.submit(create_large_request()).await.unwrap();
        let get_status = || cluster.get_replica(ReplicaId(0)).get_status();
        wait_until("the checkpoint is saved", || get_status().checkpoint_count == 1).await;
        let op = get_status().checkpoint.head.op;
        cluster.stop_all_replicas().unwrap();

        cluster
            .start_stopped_replicas_with(|_| {
                FaultyMachine(RequestCounter::default(), fault.clone())
            })
            .unwrap();
        let error = wait_for_error(&mut cluster, ReplicaId(0)).await;
        assert!(error.to_string().contains(&expected.replace("{op}", &op.to_string())), "{error}");
        cluster.start_stopped_replicas().unwrap();
        assert_count(&cluster, &client, 1).await;
    }
}

#[tokio::test]
async fn unfinished_checkpoint_delays_neither_requests_nor_shutdown() {
    let chunk_count = Arc::new(AtomicU64::new(0));
    let mut cluster = start_with_fault(&Fault::EndlessSnapshot(Arc::clone(&chunk_count)));
    let client = cluster.connect_client().await.unwrap();
    client.submit(create_large_request()).await.unwrap();
    wait_until("the snapshot is running", || chunk_count.load(Ordering::Relaxed) > 1).await;
    commit_requests(&client, 1, 2000).await;
    cluster.stop_all_replicas().unwrap();

    let log = vsrlog::read_log(cluster.get_data_directory(ReplicaId(0))).unwrap();
    assert_eq!(log.get_checkpoint().head.op, OpNumber(0));
    drop(log);
    cluster.start_stopped_replicas().unwrap();
    assert_count(&cluster, &client, 2001).await;
}
