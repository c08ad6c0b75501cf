//! Measures what checkpoints and a state transfer cost clients. Six replicas in this process share
//! one disk, under an open-loop load of 10 MB/s. Latency counts from the intended send time.
//!
//! Usage: `checkpoint_latency [STATE_MIB [CHECKPOINT_RATE [TRANSFER_RATE [RESTORE_RATE]]]]`, with
//! rates in MiB/s. The data goes below the current directory. `RUST_LOG=info` shows the progress.

use std::time::{Duration, Instant};

use vsrlog::{
    ApplyContext, Bytes, Checkpoint, CheckpointError, CheckpointWriter, Client, MAX_CHUNK_SIZE,
    Replica, ReplicaLocation, Snapshot, Standing, StateMachine,
};

type Error = Box<dyn std::error::Error + Send + Sync>;

const REQUEST_INTERVAL: Duration = Duration::from_millis(2);
const REQUEST_BYTES: usize = 20_000;

/// Its first checkpoint writes `chunk_count` chunks, and each later one replaces an eighth of them.
struct ChunkRewriter {
    chunk_count: u128,
    next_chunk_number: u128,
}

impl StateMachine for ChunkRewriter {
    fn get_name() -> &'static str {
        "chunk-rewriter"
    }

    fn apply(&mut self, context: &ApplyContext, _request: &[u8]) -> Vec<u8> {
        context.op.0.to_le_bytes().to_vec()
    }

    fn read(&self, _query: &[u8]) -> Vec<u8> {
        Vec::new()
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        let (chunk_count, first) = (self.chunk_count, self.next_chunk_number);
        let end = chunk_count.max(first + chunk_count / 8);
        self.next_chunk_number = end;
        Box::new(move |writer: &mut CheckpointWriter<'_>| {
            for number in first..end {
                let bytes = (number + 1).to_le_bytes().repeat(MAX_CHUNK_SIZE / 16);
                writer.write_chunk(number % chunk_count, &bytes)?;
            }
            writer.write_value(&end)
        })
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        let ranges: Vec<_> = (0..self.chunk_count).map(|key| (key, 0..MAX_CHUNK_SIZE)).collect();
        let start_time = Instant::now();
        ranges.chunks(64).try_for_each(|ranges| checkpoint.read_ranges(ranges).map(drop))?;
        tracing::info!(elapsed = ?start_time.elapsed(), "restored a checkpoint");
        self.next_chunk_number = checkpoint.read_value()?;
        Ok(())
    }
}

/// Applies the load until `is_done`, and prints its latencies.
fn measure_phase(name: &str, client: &Client, is_done: impl Fn() -> bool) -> Result<(), Error> {
    let (start_time, request) = (Instant::now(), Bytes::from(vec![1; REQUEST_BYTES]));
    let (mut send_time, mut tasks) = (start_time, Vec::new());
    while !is_done() {
        send_time += REQUEST_INTERVAL;
        std::thread::sleep(send_time.saturating_duration_since(Instant::now()));
        let call = client.submit(request.clone());
        tasks.push(tokio::spawn(async move {
            let reply = call.await?;
            assert_eq!(reply.body[..], reply.op.0.to_le_bytes());
            let latency = send_time.elapsed();
            if latency > Duration::from_millis(10) {
                tracing::info!(op = reply.op.0, ?latency, "slow request");
            }
            Ok::<_, Error>(latency)
        }));
    }
    let (elapsed, runtime) = (start_time.elapsed(), tokio::runtime::Handle::current());
    let results = tasks.into_iter().map(|task| runtime.block_on(task)?);
    let mut latencies = results.collect::<Result<Vec<_>, _>>()?;
    latencies.sort();
    let [p50, p99, p999, max] = [500, 990, 999, 1000].map(|permille| {
        latencies
            .get(latencies.len().saturating_sub(1) * permille / 1000)
            .copied()
            .unwrap_or_default()
    });
    println!(
        "{name}: {elapsed:.1?}, p50 {p50:.1?}, p99 {p99:.1?}, p99.9 {p999:.1?}, max {max:.1?}"
    );
    Ok(())
}

fn main() -> Result<(), Error> {
    tracing_subscriber::fmt::init();
    let arguments = std::env::args().skip(1).map(|argument| argument.parse());
    let mut arguments = arguments.collect::<Result<Vec<u64>, _>>()?.into_iter();
    let chunk_count = arguments.next().unwrap_or(2048).into();
    let directory = tempfile::tempdir_in(".")?;
    let mut locations = Vec::new();
    for index in 0..6 {
        locations.push(ReplicaLocation::new(vsrlog::testing::find_free_address()?, index % 3));
    }
    let mut config = vsrlog::create_cluster(directory.path(), &locations)?;
    let storage = &mut config.storage;
    (storage.checkpoint_interval_mib, storage.log_retention_mib) = (Some(64), 0);
    storage.checkpoint_rate_mib_s = arguments.next().unwrap_or(storage.checkpoint_rate_mib_s);
    storage.transfer_rate_mib_s = arguments.next().unwrap_or(storage.transfer_rate_mib_s);
    storage.restore_rate_mib_s = arguments.next().unwrap_or(storage.restore_rate_mib_s);
    let start_replica = |id| {
        let machine = ChunkRewriter { chunk_count, next_chunk_number: 0 };
        Replica::start(&config, id, Default::default(), machine)
    };
    let mut replicas =
        config.iter_replica_ids().map(start_replica).collect::<Result<Vec<_>, _>>()?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let _runtime_guard = runtime.enter();
    let client = runtime.block_on(Client::connect(&config))?;
    runtime.block_on(client.submit(""))?;

    let phase_end = Instant::now() + Duration::from_secs(6);
    measure_phase("no checkpoint", &client, || Instant::now() >= phase_end)?;
    for (name, count) in [("first checkpoint", 1), ("three incremental checkpoints", 4)] {
        let is_done = |replica: &Replica| replica.get_status().checkpoint_count >= count;
        measure_phase(name, &client, || replicas.iter().all(is_done))?;
    }

    let index = (replicas[0].get_status().primary.to_index() + 1) % replicas.len();
    let id = replicas.remove(index).get_status().id;
    // Renamed, because deleting large files stalls some disks by itself.
    std::fs::rename(&config.replicas[index].data_directory, directory.path().join("erased"))?;
    let replacement = start_replica(id)?;
    measure_phase("transfer and restore", &client, || {
        let status = replacement.get_status();
        status.standing == Standing::Verified
            && status.applied_op + 100 > replicas[0].get_status().commit
    })?;
    println!("transfers: {}", replacement.get_status().transfer_count);
    Ok(())
}
