//! Measures whether a long history costs more than a short one: the time of a checkpoint, of a restart
//! and of replacing a replica, and the peak memory, of three replicas in one process.
//!
//! Usage: `history_scaling DIRECTORY [CHUNK_COUNT...]`. The default counts are an hour and 30 days of the
//! ledger at 150,000 transfers/s. A chunk has 8 bytes and a segment about 1,000 chunks, so 30 days take
//! 4 GB below `DIRECTORY`. Each measurement is a new process, and the counts take turns.

use std::path::Path;
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use vsrlog::{ApplyContext, Checkpoint, CheckpointError, CheckpointWriter, Client, Config};
use vsrlog::{ReadJob, Replica, ReplicaId, ReplicaLocation, Snapshot, StateMachine};
use vsrlog_checkpoint::history_store::HistoryLimits;

type Error = Box<dyn std::error::Error + Send + Sync>;

const ROUND_COUNT: usize = 3;
/// The ledger writes about this many chunks in one checkpoint.
const CHECKPOINT_CHUNK_COUNT: u64 = 150;
const CHECKPOINT_COUNT: usize = 21;
const BULK_CHUNK_COUNT: u64 = 500_000;
const READ_COUNT: u64 = 2_000;
const SEGMENT_BYTES: usize = 80_000;
/// One request fills the checkpoint interval.
const REQUEST_BYTES: usize = 1 << 20;

/// A request is a number of chunks to add, under three key prefixes. A query is the index of a chunk.
#[derive(Default)]
struct ChunkAppender {
    chunk_count: u64,
    captured_count: u64,
    capture_time: Option<Instant>,
    checkpoint_times: Arc<Mutex<Vec<Duration>>>,
}

fn compute_key(index: u64) -> u128 {
    u128::from(index % 3) << 64 | u128::from(index)
}

fn decode_number(bytes: &[u8]) -> u64 {
    bytes.first_chunk().copied().map_or(0, u64::from_le_bytes)
}

impl StateMachine for ChunkAppender {
    fn get_name() -> &'static str {
        "chunk-appender"
    }

    fn apply(&mut self, _: &ApplyContext, request: &[u8]) -> Vec<u8> {
        self.chunk_count += decode_number(request);
        self.chunk_count.to_le_bytes().to_vec()
    }

    fn read(&self, _: &[u8]) -> Vec<u8> {
        unreachable!("every read is deferred")
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        let indexes =
            std::mem::replace(&mut self.captured_count, self.chunk_count)..self.chunk_count;
        self.capture_time = Some(Instant::now());
        Box::new(move |writer: &mut CheckpointWriter<'_>| {
            writer.set_history_limits(HistoryLimits {
                segment_bytes: SEGMENT_BYTES,
                ..Default::default()
            });
            for index in indexes.clone() {
                writer.write_history_chunk(compute_key(index), index, &index.to_le_bytes())?;
            }
            writer.release_history_before(indexes.end.saturating_sub(10_000));
            writer.write_value(&indexes.end)
        })
    }

    fn finish_checkpoint(&mut self) {
        let mut times = self.checkpoint_times.lock().expect("no holder panics");
        times.extend(self.capture_time.take().map(|time| time.elapsed()));
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        self.chunk_count = checkpoint.read_value()?;
        self.captured_count = self.chunk_count;
        Ok(())
    }

    fn defer_read(
        &mut self,
        query: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<Option<ReadJob>, CheckpointError> {
        let (history, key) = (checkpoint.get_history(), compute_key(decode_number(query)));
        Ok(Some(Box::new(move || match history.find_chunk(key)? {
            Some(chunk) => Ok(history.read_chunk(&chunk)?.to_vec()),
            None => Ok(Vec::new()),
        })))
    }
}

struct Cluster {
    config: Config,
    replicas: Vec<Replica>,
    client: Client,
    checkpoint_times: Arc<Mutex<Vec<Duration>>>,
}

impl Cluster {
    async fn start(directory: &Path) -> Result<Self, Error> {
        let mut config = Config::load(directory.join("cluster.toml"))?;
        config.storage.checkpoint_interval_mib = Some(1);
        (config.storage.log_retention_mib, config.storage.segment_size_mib) = (1, 2);
        let checkpoint_times = Arc::default();
        let replicas = (config.iter_replica_ids())
            .map(|id| start_replica(&config, id, &checkpoint_times))
            .collect::<Result<Vec<_>, _>>()?;
        wait_until(|| replicas.iter().all(|replica| replica.get_status().is_ready())).await;
        let client = replicas[0].connect_client(Default::default())?;
        Ok(Self { config, replicas, client, checkpoint_times })
    }

    /// Adds `chunk_count` chunks in one checkpoint of every replica, and returns the total.
    async fn add_chunks(&self, chunk_count: u64) -> Result<u64, Error> {
        let mut request = chunk_count.to_le_bytes().to_vec();
        request.resize(REQUEST_BYTES, 0);
        let reply = self.client.submit(request).await?;
        let has_saved = |replica: &Replica| replica.get_status().checkpoint.head.op > reply.op;
        wait_until(|| self.replicas.iter().all(has_saved)).await;
        Ok(decode_number(&reply.body))
    }

    async fn check_chunk(&self, id: ReplicaId, index: u64) -> Result<(), Error> {
        let reply = self.client.read_from(id, index.to_le_bytes().to_vec()).await?;
        assert_eq!(reply.body[..], index.to_le_bytes(), "replica {id} has a wrong chunk");
        Ok(())
    }

    async fn wait_for_copies(&self) {
        let has_copies = |replica: &Replica| {
            replica.get_status().history.is_some_and(|status| status.copy_count == 3)
        };
        wait_until(|| self.replicas.iter().all(has_copies)).await;
    }
}

fn start_replica(
    config: &Config,
    id: ReplicaId,
    times: &Arc<Mutex<Vec<Duration>>>,
) -> Result<Replica, Error> {
    let state_machine = ChunkAppender { checkpoint_times: Arc::clone(times), ..Default::default() };
    Ok(Replica::start(config, id, Default::default(), state_machine)?)
}

async fn wait_until(is_done: impl Fn() -> bool) {
    while !is_done() {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

async fn build_history(directory: &Path, chunk_count: u64) -> Result<(), Error> {
    let create_location =
        |zone| Ok(ReplicaLocation::new(vsrlog::testing::find_free_address()?, zone));
    vsrlog::create_cluster(
        directory,
        &(0..3).map(create_location).collect::<Result<Vec<_>, Error>>()?,
    )?;
    let (cluster, mut total_count) = (Cluster::start(directory).await?, 0);
    while total_count < chunk_count {
        total_count = cluster.add_chunks(BULK_CHUNK_COUNT.min(chunk_count - total_count)).await?;
    }
    // Every history ends with the same log, and one that a new replica cannot replay from its start.
    for _ in 0..CHECKPOINT_COUNT {
        cluster.add_chunks(CHECKPOINT_CHUNK_COUNT).await?;
    }
    cluster.wait_for_copies().await;
    Ok(())
}

fn read_peak_memory_mib() -> Result<u64, Error> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).ok_or("no VmHWM")?;
    Ok(line.trim_end_matches("kB").trim().parse::<u64>()? >> 10)
}

async fn measure_history(directory: &Path) -> Result<(), Error> {
    let start_time = Instant::now();
    let mut cluster = Cluster::start(directory).await?;
    cluster.check_chunk(ReplicaId(0), 0).await?;
    let restart_time = start_time.elapsed();

    let mut chunk_count = 0;
    for _ in 0..CHECKPOINT_COUNT {
        chunk_count = cluster.add_chunks(CHECKPOINT_CHUNK_COUNT).await?;
    }
    let mut times =
        std::mem::take(&mut *cluster.checkpoint_times.lock().expect("no holder panics"));
    times.sort();

    let start_time = Instant::now();
    for _ in 0..READ_COUNT {
        cluster.check_chunk(ReplicaId(0), rand::random_range(0..chunk_count)).await?;
    }
    let read_time = start_time.elapsed() / READ_COUNT as u32;

    let id = ReplicaId(2);
    cluster.replicas.pop().expect("there are three replicas").shutdown()?;
    std::fs::remove_dir_all(&cluster.config.replicas[id.to_index()].data_directory)?;
    let start_time = Instant::now();
    cluster.replicas.push(start_replica(&cluster.config, id, &cluster.checkpoint_times)?);
    wait_until(|| cluster.replicas[id.to_index()].get_status().is_ready()).await;
    let replacement_time = start_time.elapsed();
    cluster.check_chunk(id, 1).await?;
    cluster.wait_for_copies().await;
    println!(
        "{chunk_count:>9} chunks: checkpoint {:.1?}, restart {restart_time:.0?}, replacement \
         {replacement_time:.0?}, peak memory {} MiB; random read {read_time:.0?}, background copy {:.1?}",
        times[times.len() / 2],
        read_peak_memory_mib()?,
        start_time.elapsed(),
    );
    Ok(())
}

#[tokio::main]
async fn main() -> Result<(), Error> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let (parent, mut counts) = match &arguments[..] {
        [flag, directory] if flag == "--measure" => {
            return measure_history(directory.as_ref()).await;
        }
        [parent, counts @ ..] => (
            parent,
            counts.iter().map(|argument| argument.parse()).collect::<Result<Vec<u64>, _>>()?,
        ),
        [] => return Err("usage: history_scaling DIRECTORY [CHUNK_COUNT...]".into()),
    };
    if counts.is_empty() {
        counts = vec![22_000, 16_000_000];
    }
    let mut directories = Vec::new();
    for chunk_count in counts {
        directories.push(tempfile::tempdir_in(parent)?);
        build_history(directories[directories.len() - 1].path(), chunk_count).await?;
    }
    for directory in (0..ROUND_COUNT).flat_map(|_| &directories) {
        let mut command = Command::new(std::env::current_exe()?);
        if !command.arg("--measure").arg(directory.path()).status()?.success() {
            return Err("a measurement failed".into());
        }
    }
    Ok(())
}
