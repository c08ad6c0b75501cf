//! Measures appends with and without a writer, and random point reads, on three replicas in this process.
//!
//! Usage: `point_reads RECORD_COUNT RECORD_BYTES`

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use vsrlog::testing::{Rng, TestCluster};
use vsrlog::{ClientError, LogClient, PlainLog, Position};

const MAX_PENDING_BYTES: usize = 4 << 20;
const READ_DURATION: Duration = Duration::from_secs(2);

fn create_record(number: usize, size: usize) -> Vec<u8> {
    number.to_le_bytes().repeat(size / 8)
}

async fn measure_appends(
    name: &str,
    appends: impl Iterator<Item: Future<Output = Result<Position, ClientError>>>,
    size: usize,
) -> Result<Vec<Position>, ClientError> {
    let (start, mut pending, mut positions) = (Instant::now(), VecDeque::new(), Vec::new());
    for append in appends {
        pending.push_back(append);
        if pending.len() * size > MAX_PENDING_BYTES
            && let Some(append) = pending.pop_front()
        {
            positions.push(append.await?);
        }
    }
    for append in pending {
        positions.push(append.await?);
    }
    println!("{name}: {:.0} appends/s", positions.len() as f64 / start.elapsed().as_secs_f64());
    Ok(positions)
}

async fn count_reads(log: LogClient, positions: Arc<[Position]>, size: usize, seed: u64) -> u64 {
    let (start, mut rng, mut read_count) = (Instant::now(), Rng::with_seed(seed), 0);
    while start.elapsed() < READ_DURATION {
        let number = rng.usize(..positions.len());
        let records = log.read_records(positions[number], 1).await.expect("the cluster runs");
        assert!(records.len() == 1 && records[0].body == create_record(number, size));
        read_count += 1;
    }
    read_count
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<usize> =
        std::env::args().skip(1).map(|argument| argument.parse()).collect::<Result<_, _>>()?;
    let [count, size] = arguments[..] else { Err("usage: point_reads RECORD_COUNT RECORD_BYTES")? };
    let cluster = TestCluster::start(3, PlainLog::default)?;
    let log = LogClient::connect(cluster.get_config()).await?;
    let appends = (0..count / 2).map(|number| log.append(create_record(number, size)));
    let mut positions = measure_appends("client", appends, size).await?;
    let writer = log.acquire_writer().await?;
    let appends = (count / 2..count).map(|number| writer.append(create_record(number, size)));
    positions.extend(measure_appends("writer", appends, size).await?);
    let (positions, mut logs) = (Arc::from(positions), Vec::new());
    for _ in 0..8 {
        logs.push(LogClient::connect(cluster.get_config()).await?);
    }
    for reader_count in [256, 256, 256, 32, 1] {
        let readers = (logs.iter().cycle().take(reader_count))
            .map(|log| count_reads(log.clone(), Arc::clone(&positions), size, rand::random()));
        let read_count: u64 =
            tokio::task::JoinSet::from_iter(readers).join_all().await.iter().sum();
        println!("{reader_count} readers: {} reads/s", read_count / READ_DURATION.as_secs());
    }
    Ok(())
}
