//! Measures the library's cost per request: a closed loop against replicas in this process, on
//! loopback, with TLS and syncs. Every reply is checked.
//!
//! Usage: `throughput [REPLICA_COUNT [CLIENT_COUNT [IN_FLIGHT_COUNT [REQUEST_BYTES]]]]`

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use vsrlog::{
    ApplyContext, Bytes, Checkpoint, CheckpointError, Client, ClientError, Connector, Replica,
    ReplicaLocation, Snapshot, StateMachine,
};

const DURATION: Duration = Duration::from_secs(3);

/// Replies with the op number.
struct OpEcho;

impl StateMachine for OpEcho {
    fn apply(&mut self, context: &ApplyContext, _request: &[u8]) -> Vec<u8> {
        context.op.0.to_le_bytes().to_vec()
    }

    fn read(&self, _query: &[u8]) -> Vec<u8> {
        Vec::new()
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        vsrlog::capture_value(())
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        checkpoint.read_value()
    }
}

/// Returns the latency of each request.
async fn run_client(
    client: Client,
    in_flight_count: usize,
    request: Bytes,
    end_time: Instant,
) -> Result<Vec<Duration>, ClientError> {
    let (mut calls, mut latencies, mut last_op) = (VecDeque::new(), Vec::new(), Default::default());
    loop {
        let now = Instant::now();
        while now < end_time && calls.len() < in_flight_count {
            calls.push_back((now, client.submit(request.clone())));
        }
        let Some((start_time, call)) = calls.pop_front() else { return Ok(latencies) };
        let reply = call.await?;
        assert!(reply.op > last_op && reply.body[..] == reply.op.0.to_le_bytes());
        last_op = reply.op;
        latencies.push(start_time.elapsed());
    }
}

#[tokio::main(worker_threads = 8)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = [3, 1, 256, 64];
    for (value, text) in arguments.iter_mut().zip(std::env::args().skip(1)) {
        *value = text.parse::<std::num::NonZeroUsize>()?.get();
    }
    let [replica_count, client_count, in_flight_count, request_bytes] = arguments;

    let directory = tempfile::tempdir()?;
    let mut locations = Vec::new();
    for zone in (0..3).cycle().take(replica_count) {
        locations.push(ReplicaLocation::new(vsrlog::testing::find_free_address()?, zone));
    }
    let config = vsrlog::create_cluster(directory.path(), &locations)?;
    let start_replica = |id| Replica::start(&config, id, Default::default(), OpEcho);
    let _replicas = config.iter_replica_ids().map(start_replica).collect::<Result<Vec<_>, _>>()?;

    let connector = Connector::new(&config, Default::default())?;
    let mut clients = Vec::new();
    for _ in 0..client_count {
        let client = connector.connect().await?;
        client.submit("").await?;
        clients.push(client);
    }
    let (request, start_time) = (Bytes::from(vec![1; request_bytes]), Instant::now());
    let spawn_client = |client: &Client| {
        let end_time = start_time + DURATION;
        tokio::spawn(run_client(client.clone(), in_flight_count, request.clone(), end_time))
    };
    let mut latencies = Vec::new();
    for task in clients.iter().map(spawn_client).collect::<Vec<_>>() {
        latencies.extend(task.await??);
    }
    let rate = latencies.len() as f64 / start_time.elapsed().as_secs_f64();
    latencies.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    println!("{rate:.0} requests/s, p50 {p50:.2?}, p99 {p99:.2?}");
    Ok(())
}
