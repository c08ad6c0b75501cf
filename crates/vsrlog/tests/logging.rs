//! What a replica logs. This is a separate test binary, because the subscriber is global.

#[expect(dead_code, reason = "this binary uses a part of the fixture")]
#[path = "cluster/fixture.rs"]
mod fixture;

use std::fs::{self, File};

use fixture::{RequestCounter, create_directory, wait_until};
use vsrlog::testing::TestCluster;
use vsrlog::{ApplyContext, Checkpoint, CheckpointError, ReplicaId, Snapshot, StateMachine};

/// Replies to an empty request with a value that differs between replicas.
struct LocalValue(u8);

impl StateMachine for LocalValue {
    fn get_name() -> &'static str {
        "test"
    }

    fn apply(&mut self, _context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        self.read(request)
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        Vec::from_iter(query.is_empty().then_some(self.0))
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        vsrlog::capture_value(f64::NAN)
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        checkpoint.read_value::<f64>().map(drop)
    }
}

#[tokio::test]
async fn events_are_logged_and_repeated_ones_are_limited() {
    let directory = create_directory();
    let path = directory.path().join("log.txt");
    tracing_subscriber::fmt()
        .with_env_filter("vsrlog=debug,vsrlog_transport=info")
        .with_ansi(false)
        .with_writer(File::create(&path).unwrap())
        .init();
    let count_lines = |parts: &[&str]| {
        let log = fs::read_to_string(&path).unwrap();
        log.lines().filter(|line| parts.iter().all(|part| line.contains(part))).count()
    };
    let mut cluster = TestCluster::create(3, RequestCounter::default).unwrap();
    cluster.get_config_mut().storage.checkpoint_interval_mib = Some(1);
    cluster.get_config_mut().storage.log_retention_mib = 0;
    cluster.start_stopped_replicas_with(|id| LocalValue(id.0)).unwrap();
    let client = cluster.connect_client().await.unwrap();
    // The reply waits for the kept state.
    let call = client.submit("");
    let count_errors = || count_lines(&["ERROR", "is not deterministic: replies", "replica=0"]);
    wait_until("the divergence is logged", || count_errors() > 0).await;
    let kept_op = cluster.connect_operator().await.unwrap().keep_state(ReplicaId(2)).await.unwrap();
    call.await.unwrap();
    wait_until("its end is logged", || count_lines(&["results agree again", "replica=0"]) > 0)
        .await;
    // That precedes the transfer of the kept state, whose only source is replica 2.
    wait_until("all replicas have the kept state", || {
        let mut statuses = cluster.iter_replicas().map(|(_, replica)| replica.get_status());
        statuses.all(|status| status.kept_op == kept_op && status.is_ready())
    })
    .await;

    cluster.stop_replica(ReplicaId(2)).unwrap();
    while cluster.iter_replicas().any(|(_, replica)| replica.get_status().trimmed_op.0 < 20) {
        client.submit(vec![0; 256 << 10]).await.unwrap();
    }
    assert_eq!(count_errors(), 1);
    assert!(count_lines(&["DEBUG", "wrote a checkpoint", "replica=0", "written_bytes="]) > 0);
    wait_until("the checkpoint is logged", || count_lines(&["DEBUG", "saved a checkpoint"]) > 0)
        .await;

    cluster.start_stopped_replicas_with(|id| LocalValue(id.0)).unwrap();
    for message in ["began a state transfer", "saved a checkpoint"] {
        wait_until(message, || count_lines(&[message, "replica=2"]) > 0).await;
    }
}
