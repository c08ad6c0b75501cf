//! A lagging replica with the only copy of ops that the state machine requires.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use vsrlog::testing::TestCluster;
use vsrlog::{
    ApplyContext, CallError, Checkpoint, CheckpointError, ClientError, OpNumber, ReplicaId,
    Snapshot, StateMachine, WaitReason,
};

use crate::fixture::{RequestCounter, wait_until};
use crate::survivors::{submit_requests, take_checkpoint};

struct LogImporter {
    counter: RequestCounter,
    last_required_op: Arc<AtomicU64>,
}

impl StateMachine for LogImporter {
    fn get_name() -> &'static str {
        RequestCounter::get_name()
    }

    fn apply(&mut self, context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        self.counter.apply(context, request)
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        self.counter.read(query)
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        self.counter.capture()
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        self.counter.restore(checkpoint)
    }

    fn get_last_required_op(&self) -> OpNumber {
        OpNumber(self.last_required_op.load(Ordering::SeqCst))
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lagging_replica_serves_the_only_required_log_before_its_state_transfer() {
    let (mut cluster, lagging) =
        (TestCluster::create(3, RequestCounter::default).unwrap(), ReplicaId(2));
    cluster.get_config_mut().storage.log_retention_mib = 0;
    cluster.start_stopped_replicas().unwrap();
    let client = cluster.connect_client().await.unwrap();
    let first_op = submit_requests(&cluster, &client).await[0].0;
    cluster.stop_replica(lagging).unwrap();
    let missed_op = submit_requests(&cluster, &client).await[2].0;
    while cluster.iter_replicas().any(|(_, it)| it.get_status().trimmed_op < missed_op) {
        take_checkpoint(&cluster, client.submit(vec![0; 256 << 10]).await.unwrap().op).await;
    }
    cluster.stop_all_replicas().unwrap();

    let last_required_op = Arc::new(AtomicU64::new(missed_op.0));
    let create_importer = |_| LogImporter {
        counter: RequestCounter::default(),
        last_required_op: Arc::clone(&last_required_op),
    };
    let replicas = [0, 1, 2].map(ReplicaId).map(|id| {
        vsrlog::Replica::start(cluster.get_config(), id, Default::default(), create_importer(id))
            .unwrap()
    });
    let client = cluster.connect_operator().await.unwrap();
    client.submit("new").await.unwrap();
    wait_until("the replica needs a state transfer", || {
        let status = replicas[2].get_status();
        status.transfer_count > 0
            || matches!(status.wait_reason, Some(WaitReason::LogImport { .. }))
    })
    .await;
    assert_eq!(replicas[2].get_status().transfer_count, 0);
    let record = client.subscribe(first_op).with_replica(lagging).next_record().await.unwrap();
    assert_eq!(record.body, "a");
    let result = client.subscribe(missed_op).with_replica(lagging).next_record().await;
    assert!(matches!(result, Err(ClientError::Call(CallError::Trimmed { .. }))), "{result:?}");

    last_required_op.store(0, Ordering::SeqCst);
    let op = client.submit("import").await.unwrap().op;
    client.request_checkpoint().await.unwrap();
    wait_until("the replica has caught up", || replicas[2].get_status().applied_op >= op).await;
}
