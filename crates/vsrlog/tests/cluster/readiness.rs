//! A replica whose threads are stuck is not ready. `fatal_errors` has the test of a hung disk.

use std::sync::{Arc, Mutex};

use vsrlog::status::WaitReason;
use vsrlog::testing::TestCluster;
use vsrlog::{
    ApplyContext, Checkpoint, CheckpointError, Client, ClientError, ReplicaId, Reply,
    RequestValidator, Snapshot, StateMachine,
};

use crate::fixture::{RequestCounter, wait_until};

/// The validator, which runs in a protocol step, blocks while this is locked.
static VALIDATOR_LOCK: Mutex<()> = Mutex::new(());

/// Its queries block while `query_lock` is locked.
#[derive(Default)]
struct BlockingMachine {
    query_lock: Arc<Mutex<()>>,
    validator: Option<RequestValidator>,
}

impl StateMachine for BlockingMachine {
    fn get_name() -> &'static str {
        "test"
    }

    fn apply(&mut self, _context: &ApplyContext, _request: &[u8]) -> Vec<u8> {
        Vec::new()
    }

    fn read(&self, _query: &[u8]) -> Vec<u8> {
        drop(self.query_lock.lock());
        Vec::new()
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        vsrlog::capture_value(())
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        checkpoint.read_value()
    }

    fn get_request_validator(&self) -> Option<RequestValidator> {
        self.validator
    }
}

/// Starts one replica, blocks it with `start_call` while `lock` is held, and expects a status that
/// `is_expected`.
#[expect(clippy::await_holding_lock, reason = "only the replica's threads wait for the lock")]
async fn check_blocked_replica<F: IntoFuture<Output = Result<Reply, ClientError>>>(
    machine: BlockingMachine,
    lock: &Mutex<()>,
    start_call: impl Fn(&Client) -> F,
    is_expected: impl Fn(WaitReason) -> bool,
) {
    let mut cluster = TestCluster::create(1, BlockingMachine::default).unwrap();
    cluster.start_replica_with(ReplicaId(0), Default::default(), machine).unwrap();
    let replica = cluster.get_replica(cluster.wait_until_ready().unwrap());
    let client = cluster.connect_client().await.unwrap();

    let guard = lock.lock().unwrap();
    let call = start_call(&client);
    wait_until("the replica is not ready", || {
        let status = replica.get_status();
        !status.is_serving && status.wait_reason.is_some_and(&is_expected)
    })
    .await;
    drop(guard);

    call.await.unwrap();
    cluster.wait_until_ready().unwrap();
}

#[tokio::test]
async fn replica_whose_apply_thread_is_stuck_in_a_query_is_not_ready() {
    let machine = BlockingMachine::default();
    let lock = Arc::clone(&machine.query_lock);
    let is_expected = |reason| matches!(reason, WaitReason::ApplyStalled { .. });
    check_blocked_replica(machine, &lock, |client| client.read("query"), is_expected).await;
}

#[tokio::test]
async fn outdated_status_of_a_stuck_protocol_step_is_not_ready() {
    let validator: RequestValidator =
        |_, _| VALIDATOR_LOCK.lock().map(drop).map_err(|error| error.to_string());
    let machine = BlockingMachine { validator: Some(validator), ..Default::default() };
    let is_expected = |reason| reason == WaitReason::Unresponsive;
    check_blocked_replica(machine, &VALIDATOR_LOCK, |client| client.submit("request"), is_expected)
        .await;
}

#[test]
fn stopped_replica_is_not_ready() {
    let cluster = TestCluster::start(1, RequestCounter::default).unwrap();
    let replica = cluster.get_replica(cluster.wait_until_ready().unwrap());
    replica.shutdown().unwrap();
    let status = replica.get_status();
    assert_eq!((status.wait_reason, status.is_serving), (Some(WaitReason::Stopped), false));
}

#[tokio::test]
async fn validation_of_a_large_request_does_not_block_the_protocol() {
    static LOCK: Mutex<()> = Mutex::new(());
    let validator: RequestValidator =
        |_, _| LOCK.lock().map(drop).map_err(|error| error.to_string());
    let machine = BlockingMachine { validator: Some(validator), ..Default::default() };
    // Only a running protocol thread reports this reason.
    let is_expected = |reason| matches!(reason, WaitReason::ApplyStalled { .. });
    check_blocked_replica(machine, &LOCK, |client| client.submit(vec![1; 100_000]), is_expected)
        .await;
}
