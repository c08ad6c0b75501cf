//! The `serde` layer, and what it reports when the two sides disagree about types.

use serde::{Deserialize, Serialize};
use vsrlog::testing::TestCluster;
use vsrlog::{
    ApplyContext, ClientError, Execution, OpNumber, TypedClient, TypedStateMachine, decode_input,
};

use crate::fixture::wait_until;

/// Adds numbers, and replies with the sum.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Sum(u64);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Request {
    Add(u64),
}

impl TypedStateMachine for Sum {
    type Request = Request;
    type Reply = u64;
    type Query = ();
    type Answer = u64;

    fn apply_request(&mut self, _context: &ApplyContext, Request::Add(number): Request) -> u64 {
        self.0 = self.0.wrapping_add(number);
        self.0
    }

    fn answer_query(&self, (): ()) -> u64 {
        self.0
    }
}

/// A later release of `Sum`, with another request and another type of reply.
#[derive(Clone, Serialize, Deserialize)]
struct NewerSum;

#[derive(Serialize, Deserialize)]
enum NewerRequest {
    Add(u64),
    Clear,
}

impl TypedStateMachine for NewerSum {
    type Request = NewerRequest;
    type Reply = (u64, u64);
    type Query = ();
    type Answer = ();

    fn apply_request(&mut self, _context: &ApplyContext, _request: NewerRequest) -> (u64, u64) {
        (0, 0)
    }

    fn answer_query(&self, (): ()) {}
}

#[tokio::test]
async fn typed_state_survives_a_restart_from_a_checkpoint() {
    let mut cluster = TestCluster::create(3, Sum::default).unwrap();
    cluster.get_config_mut().protocol.checkpoint_interval_bytes = 1000;
    cluster.start_stopped_replicas().unwrap();
    let client = TypedClient::<Sum>::new(cluster.connect_client().await.unwrap());
    let calls: Vec<_> = (1..=100).map(|number| client.submit(&Request::Add(number))).collect();
    let mut op = OpNumber(0);
    for (number, call) in (1..).zip(calls) {
        let reply = call.await.unwrap();
        assert_eq!(reply.value, number * (number + 1) / 2);
        op = reply.op;
    }
    let record = client.get_client().subscribe(op).next_record().await.unwrap();
    assert_eq!(decode_input(&record.body), Ok(Request::Add(100)));
    for (_, replica) in cluster.iter_replicas() {
        wait_until("a checkpoint is saved", || replica.get_status().checkpoint.head.op.0 > 0).await;
    }

    cluster.stop_all_replicas().unwrap();
    cluster.start_stopped_replicas().unwrap();
    assert_eq!(client.read(&()).await.unwrap().value, 5050);
    for id in cluster.get_config().iter_replica_ids() {
        assert_eq!(client.read_at(Some(id), op, &()).await.unwrap().value, 5050);
        assert_eq!(client.read_from(id, &()).await.unwrap().value, 5050);
    }
    assert_eq!(client.read_stale(&()).await.unwrap().value, 5050);
}

#[tokio::test]
async fn mismatched_types_tell_whether_the_request_executed() {
    let cluster = TestCluster::start(1, Sum::default).unwrap();
    let client = cluster.connect_client().await.unwrap();
    let newer_client = TypedClient::<NewerSum>::new(client.clone());
    for (request, expected) in
        [(NewerRequest::Clear, Execution::NotExecuted), (NewerRequest::Add(7), Execution::Unknown)]
    {
        let error = newer_client.submit(&request).await.unwrap_err();
        assert!(matches!(error, ClientError::Encoding(_)), "{error}");
        assert_eq!(error.get_execution(), expected, "{error}");
    }
    assert_eq!(TypedClient::<Sum>::new(client).read(&()).await.unwrap().value, 7);
}
