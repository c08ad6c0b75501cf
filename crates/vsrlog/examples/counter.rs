//! A replicated counter that continues through the failure of a replica.

use vsrlog::{
    ApplyContext, Checkpoint, CheckpointError, Client, Replica, ReplicaLocation, Snapshot,
    StateMachine,
};

/// A durable counter. A request is a number to add, and every reply is the total.
#[derive(Default)]
struct Counter(u64);

impl StateMachine for Counter {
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

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    // Three replicas in three zones, here on free loopback ports of one machine.
    let directory = tempfile::tempdir()?;
    let mut locations = Vec::new();
    for zone in 0..3 {
        locations.push(ReplicaLocation::new(vsrlog::testing::find_free_address()?, zone));
    }
    let config = vsrlog::create_cluster(directory.path(), &locations)?;
    let mut replicas = Vec::new();
    for id in config.iter_replica_ids() {
        replicas.push(Replica::start(&config, id, Default::default(), Counter::default())?);
    }

    let client = Client::connect(&config).await?;
    client.submit(40_u64.to_le_bytes().to_vec()).await?;

    // Any one of the three may fail.
    replicas[0].shutdown()?;
    let reply = client.submit(2_u64.to_le_bytes().to_vec()).await?;
    assert_eq!(reply.body[..], 42_u64.to_le_bytes());
    assert_eq!(client.read("").await?.body, reply.body);
    println!("the counter is 42 at op {}", reply.op);
    client.close().await;
    Ok(())
}
