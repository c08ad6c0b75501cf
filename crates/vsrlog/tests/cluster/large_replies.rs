//! Pipelined requests whose replies exceed both the send queue and the retained replies.

use vsrlog::testing::TestCluster;
use vsrlog::{
    ApplyContext, CallError, Checkpoint, CheckpointError, ClientError, Execution, LogClient,
    Snapshot, StateMachine, Wait,
};

/// Replies with 1 MiB for each byte of the request.
#[derive(Default)]
struct Amplifier;

impl StateMachine for Amplifier {
    fn get_name() -> &'static str {
        // A `LogClient` can then send requests.
        <vsrlog::PlainLog as StateMachine>::get_name()
    }

    fn apply(&mut self, _context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        self.read(request)
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        vec![0; query.len() << 20]
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        vsrlog::capture_value(())
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        checkpoint.read_value()
    }
}

fn start_cluster() -> TestCluster<Amplifier> {
    let mut cluster = TestCluster::create(1, Amplifier::default).unwrap();
    cluster.get_config_mut().protocol.max_retained_reply_bytes = 32 << 20;
    cluster.start_stopped_replicas().unwrap();
    cluster
}

#[test]
fn pipelined_large_replies_all_arrive_after_small_ones() {
    let cluster = start_cluster();
    let client = cluster.connect_client().wait().unwrap();
    for _ in 0..50 {
        client.submit("").wait().unwrap();
    }
    for call in Vec::from_iter((0..500).map(|_| client.submit("a"))) {
        assert_eq!(call.wait().unwrap().body.len(), 1 << 20);
    }
}

#[test]
fn missing_reply_means_executed_only_for_a_client_that_knows_no_refusals() {
    let cluster = start_cluster();
    let client = cluster.connect_client().wait().unwrap();
    let error = client.submit("nine MiB.").wait().unwrap_err();
    assert_eq!(error.get_execution(), Execution::Executed, "{error}");

    let log = LogClient::new(client);
    let append_error = log.append("").wait().unwrap_err();
    for error in [append_error, log.delete_offset("consumer").wait().unwrap_err()] {
        assert_eq!(error.get_execution(), Execution::Unknown, "{error}");
    }
}

/// Replies with a text of the requested size.
#[derive(Clone, Default, PartialEq, serde::Serialize, serde::Deserialize)]
struct TypedAmplifier;

impl vsrlog::TypedStateMachine for TypedAmplifier {
    const NAME: &'static str = "amplifier";
    type Request = usize;
    type Reply = String;
    type Query = ();
    type Answer = ();

    fn apply_request(&mut self, _context: &ApplyContext, size: usize) -> String {
        "a".repeat(size)
    }

    fn answer_query(&self, (): ()) {}
}

#[test]
fn oversized_typed_reply_is_an_error_of_an_executed_request() {
    let cluster = TestCluster::start(1, TypedAmplifier::default).unwrap();
    let client =
        vsrlog::TypedClient::<TypedAmplifier>::new(cluster.connect_client().wait().unwrap());
    let error = client.submit(&(9 << 20)).wait().unwrap_err();
    assert!(matches!(error, ClientError::Encoding(_)), "{error}");
    assert_eq!(error.get_execution(), Execution::Executed);
}

/// The small replies open the client's window, so the other requests are sent before their reply size is known.
#[test]
#[should_panic(expected = "replies were dropped before their client could receive them")]
fn replies_that_become_large_within_a_deep_pipeline_all_arrive() {
    let cluster = start_cluster();
    let client = cluster.connect_client().wait().unwrap();
    let requests = std::iter::repeat_n("", 5000).chain(std::iter::repeat_n("abcd", 250));
    let mut dropped_count = 0;
    for call in Vec::from_iter(requests.map(|request| client.submit(request))) {
        match call.wait() {
            Err(ClientError::Call(CallError::ReplyUnavailable)) => dropped_count += 1,
            result => drop(result.unwrap()),
        }
    }
    assert_eq!(dropped_count, 0, "replies were dropped before their client could receive them");
}
