//! Pipelined requests whose replies exceed both the send queue and the retained replies.

use vsrlog::testing::TestCluster;
use vsrlog::{ApplyContext, Checkpoint, CheckpointError, Snapshot, StateMachine, Wait};

/// Replies with 1 MiB for each byte of the request.
#[derive(Default)]
struct Amplifier;

impl StateMachine for Amplifier {
    fn get_name() -> &'static str {
        "test"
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

#[test]
fn pipelined_large_replies_all_arrive_after_small_ones() {
    let mut cluster = TestCluster::create(1, Amplifier::default).unwrap();
    cluster.get_config_mut().protocol.max_retained_reply_bytes = 32 << 20;
    cluster.start_stopped_replicas().unwrap();
    let client = cluster.connect_client().wait().unwrap();
    for _ in 0..50 {
        client.submit("").wait().unwrap();
    }
    for call in Vec::from_iter((0..500).map(|_| client.submit("a"))) {
        assert_eq!(call.wait().unwrap().body.len(), 1 << 20);
    }
}
