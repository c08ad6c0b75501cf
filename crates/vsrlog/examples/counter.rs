//! A replicated counter on the byte API, with the blocking client.

use vsrlog::testing::TestCluster;
use vsrlog::{ApplyContext, Checkpoint, CheckpointError, Client, Snapshot, StateMachine, Wait};

/// A request is a number to add, and every reply is the total.
#[derive(Default)]
struct Counter(u64);

impl StateMachine for Counter {
    fn get_name() -> &'static str {
        "counter"
    }

    fn apply(&mut self, _context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        // A malformed request adds nothing. A panic here would stop every replica.
        self.0 = self.0.wrapping_add(request.try_into().map_or(0, u64::from_le_bytes));
        self.read(&[])
    }

    fn read(&self, _query: &[u8]) -> Vec<u8> {
        self.0.to_le_bytes().to_vec()
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        vsrlog::capture_value(self.0)
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        checkpoint.read_value().map(|total| self.0 = total)
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut cluster = TestCluster::start(3, Counter::default)?;
    let client = Client::connect(cluster.get_config()).wait()?;
    let client = client.with_state_machine(Counter::get_name());
    client.submit(40_u64.to_le_bytes().to_vec()).wait()?;

    // Any one of the three may fail.
    cluster.stop_primary()?;
    let reply = client.submit(2_u64.to_le_bytes().to_vec()).wait()?;
    assert_eq!(reply.body[..], 42_u64.to_le_bytes());
    assert_eq!(client.read("").wait()?.body, reply.body);
    println!("the counter is 42 at op {}", reply.op);
    Ok(())
}
