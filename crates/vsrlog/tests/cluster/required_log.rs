//! A lagging replica with the only copy of ops that the state machine requires.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use vsrlog::backup::{BackupError, BackupOptions, Survivors, create_backup};
use vsrlog::testing::TestCluster;
use vsrlog::{
    ApplyContext, CallError, Checkpoint, CheckpointError, ClientError, OpNumber, ReplicaId,
    Snapshot, StateMachine,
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

    fn read_last_required_op(_: &Checkpoint) -> Result<OpNumber, CheckpointError> {
        Ok(OpNumber(u64::MAX))
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lagging_replica_commits_and_serves_the_only_required_log_after_its_state_transfer() {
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
    let config = cluster.get_config();
    let start_replica =
        |id| vsrlog::Replica::start(config, id, Default::default(), create_importer(id)).unwrap();
    let mut replicas = Vec::from([0, 1, 2].map(ReplicaId).map(start_replica));
    let client = cluster.connect_operator().await.unwrap();
    // Each restart needs both other replicas.
    for id in [0, 1, 2, 0].map(ReplicaId) {
        let op = client.submit(vec![0; 256 << 10]).await.unwrap().op;
        client.request_checkpoint().await.unwrap();
        wait_until("all replicas have recovered", || {
            let mut statuses = replicas.iter().map(|it| it.get_status());
            statuses.all(|it| it.applied_op >= op && it.standing == vsrlog::Standing::Verified)
        })
        .await;
        let record = client.subscribe(first_op).with_replica(lagging).next_record().await.unwrap();
        assert_eq!(record.body, "a");
        let result = client.subscribe(missed_op).with_replica(lagging).next_record().await;
        assert!(matches!(result, Err(ClientError::Call(CallError::Trimmed { .. }))), "{result:?}");
        drop(replicas.remove(id.to_index()));
        replicas.insert(id.to_index(), start_replica(id));
    }

    let (directory, backup) = (cluster.get_data_directory(lagging), tempfile::tempdir().unwrap());
    let options = BackupOptions::default().with_state_machine::<LogImporter>();
    let result = create_backup(config, directory, backup.path(), &options);
    assert!(matches!(result, Err(BackupError::RequiredLogMissing { .. })), "{result:?}");

    replicas.pop();
    let survivors = Survivors::read_directories(config, &[directory.to_owned()]).unwrap();
    let locations = survivors.list_locations();
    let result = survivors
        .with_state_machine::<LogImporter>()
        .create_cluster(backup.path().join("forced"), &locations);
    assert!(matches!(result, Err(BackupError::RequiredOpOmitted { .. })), "{result:?}");
    replicas.push(start_replica(lagging));

    last_required_op.store(0, Ordering::SeqCst);
    client.submit("import").await.unwrap();
    client.request_checkpoint().await.unwrap();
    wait_until("the preserved log is freed", || {
        replicas[2].get_status().trimmed_op >= missed_op
            && !directory.join("preserved-log").exists()
    })
    .await;
}
