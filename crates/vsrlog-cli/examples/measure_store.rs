//! Measures the job queue in this process: its disk use and restart on one replica, and the cost of idle watches on three.
//!
//! Usage: `measure_store restart JOB_COUNT JOB_BYTES`, or `measure_store watches WATCH_COUNT CLIENT_COUNT`

#[expect(dead_code, reason = "only its state machine is used")]
#[path = "job_queue.rs"]
mod job_queue;

use std::process::Command;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, TryStreamExt, stream};
use job_queue::{JobQueue, Request};
use tokio::task::JoinSet;
use vsrlog::store::Stored;
use vsrlog::testing::TestCluster;
use vsrlog::{ReplicaId, TypedClient};

type Queue = TypedClient<Stored<JobQueue>>;

const TIMEOUT: Duration = Duration::from_secs(120);

/// Returns the rate in jobs per second.
async fn add_jobs(queue: &Queue, job_count: usize, job_bytes: usize) -> anyhow::Result<f64> {
    let start_time = Instant::now();
    let calls = (0..job_count)
        .map(|index| queue.submit(&Request::Add(format!("{index:>8}").repeat(job_bytes / 8))));
    stream::iter(calls).buffer_unordered(256).try_for_each(async |_| Ok(())).await?;
    Ok(job_count as f64 / start_time.elapsed().as_secs_f64())
}

async fn measure_restart(job_count: usize, job_bytes: usize) -> anyhow::Result<()> {
    let mut cluster = TestCluster::start(1, Stored::<JobQueue>::default)?;
    let queue = Queue::new(cluster.connect_client().await?).with_timeout(TIMEOUT);
    println!("{:.0} jobs/s", add_jobs(&queue, job_count, job_bytes).await?);
    let directory = cluster.get_data_directory(ReplicaId(0)).to_owned();
    Command::new("sh")
        .args(["-c", "du -m -c chunks* store reserve*; du -sm ."])
        .current_dir(directory)
        .status()?;
    for is_crash in [true, true, true, false, false, false] {
        add_jobs(&queue, 1000, job_bytes).await?;
        if !is_crash {
            cluster.get_replica(ReplicaId(0)).shutdown_async().await?;
        }
        cluster.stop_all_replicas()?;
        let start_time = Instant::now();
        cluster.start_stopped_replicas()?;
        let count = Queue::new(cluster.connect_client().await?)
            .with_timeout(TIMEOUT)
            .read(&())
            .await?
            .value;
        println!(
            "crash: {is_crash}; a new client read {count} jobs after {:.2?}",
            start_time.elapsed()
        );
    }
    Ok(())
}

async fn measure_watches(watch_count: usize, client_count: usize) -> anyhow::Result<()> {
    let cluster = TestCluster::start(3, Stored::<JobQueue>::default)?;
    let queue = Queue::new(cluster.connect_client().await?).with_timeout(TIMEOUT);
    let mut clients = Vec::new();
    for _ in 0..client_count {
        clients.push(cluster.connect_client().await?);
    }
    for watch_count in [0, watch_count].repeat(5) {
        let (op, mut tasks) = (queue.read(&()).await?.op, JoinSet::new());
        for index in 0..watch_count {
            let mut watch =
                clients[index % client_count].watch_events(format!("idle/{index}"), op + 1);
            tasks.spawn(async move { watch.next_event().await });
        }
        tokio::time::sleep(Duration::from_secs(2)).await;
        println!("{watch_count} watches: {:.0} jobs/s", add_jobs(&queue, 65_000, 64).await?);
        anyhow::ensure!(tasks.try_join_next().is_none(), "an idle watch has ended");
    }
    Ok(())
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    match &Vec::from_iter(std::env::args().skip(1))[..] {
        [mode, count, size] if mode == "restart" => {
            measure_restart(count.parse()?, size.parse()?).await
        }
        [mode, count, client_count] if mode == "watches" => {
            measure_watches(count.parse()?, client_count.parse()?).await
        }
        _ => anyhow::bail!(
            "expected `restart JOB_COUNT JOB_BYTES` or `watches WATCH_COUNT CLIENT_COUNT`"
        ),
    }
}
