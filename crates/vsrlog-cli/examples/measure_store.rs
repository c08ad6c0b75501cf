//! Measures the job queue on three replicas: its disk use and restart as processes, and the cost of idle watches in this one.
//!
//! Usage: `measure_store restart JOB_COUNT JOB_BYTES`, or `measure_store watches WATCH_COUNT CLIENT_COUNT ROUND_COUNT`

#[expect(dead_code, reason = "only its state machine is used")]
#[path = "job_queue.rs"]
mod job_queue;

use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::Parser;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use job_queue::{JobQueue, Request};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tokio::runtime::Runtime;
use tokio::task::JoinSet;
use vsrlog::store::Stored;
use vsrlog::testing::{TestCluster, find_free_address};
use vsrlog::{Config, OpNumber, TypedClient, Watch};

type Queue = TypedClient<Stored<JobQueue>>;

const TIMEOUT: Duration = Duration::from_secs(120);
const JOBS_PER_RESTART: usize = 7_000;
/// It is about one checkpoint interval.
const JOBS_PER_PHASE: usize = 25_000;

#[derive(Parser)]
enum CommandLine {
    /// Add jobs, and time restarts of all replicas after SIGKILL and SIGTERM.
    Restart { job_count: usize, job_bytes: usize },
    /// Compare the rate of a writer without and with idle watches.
    Watches { watch_count: usize, client_count: usize, round_count: usize },
    #[command(flatten)]
    Operator(vsrlog_cli::OperatorCommand),
}

/// Returns the rate in jobs per second.
async fn add_jobs(queue: &Queue, job_count: usize, job_bytes: usize) -> anyhow::Result<f64> {
    let start_time = Instant::now();
    let calls = (0..job_count)
        .map(|index| queue.submit(&Request::Add(format!("{index:>8}").repeat(job_bytes / 8))));
    stream::iter(calls).buffer_unordered(256).try_for_each(async |_| Ok(())).await?;
    Ok(job_count as f64 / start_time.elapsed().as_secs_f64())
}

async fn measure_restart(job_count: usize, job_bytes: usize) -> anyhow::Result<()> {
    let (directory, program) = (tempfile::tempdir()?, std::env::current_exe()?);
    let start_process = |arguments: &[&str]| {
        let mut command = Command::new(&program);
        command
            .args(arguments)
            .current_dir(&directory)
            .env("VSRLOG_CONFIG", ".")
            .stdout(Stdio::null())
            .kill_on_drop(true)
            .spawn()
    };
    let [first, second, third] = [0, 1, 2]
        .map(|zone| find_free_address().map(|address| format!("--replica={address},zone={zone}")));
    start_process(&["init", ".", &first?, &second?, &third?])?.wait().await?;
    let start_servers = || {
        let servers = ["0", "1", "2"].map(|id| start_process(&["start", "--replica", id]));
        servers.into_iter().collect::<Result<Vec<_>, _>>()
    };
    let config = Config::load(directory.path().join("cluster.toml"))?;
    let mut servers = start_servers()?;
    let mut queue = Queue::connect(&config).await?.with_timeout(TIMEOUT);
    println!("{:.0} jobs/s", add_jobs(&queue, job_count, job_bytes).await?);
    Command::new("sh")
        .args(["-c", "du -m -c chunks* store reserve*; du -sm ."])
        .current_dir(directory.path().join("replica-0"))
        .status()
        .await?;
    let mut expected_count = job_count as u64;
    for signal in [[Signal::KILL; 10].as_slice(), &[Signal::TERM; 3]].concat() {
        // The stops fall at different distances from the last checkpoint.
        add_jobs(&queue, JOBS_PER_RESTART, job_bytes).await?;
        expected_count += JOBS_PER_RESTART as u64;
        for server in &servers {
            let id = server.id().and_then(|id| Pid::from_raw(id as i32));
            kill_process(id.context("the server has exited")?, signal)?;
        }
        try_join_all(servers.iter_mut().map(Child::wait)).await?;
        let start_time = Instant::now();
        servers = start_servers()?;
        queue = Queue::connect(&config).await?.with_timeout(TIMEOUT);
        let count = queue.read(&()).await?.value;
        println!("{signal:?}: a new client read {count} jobs after {:.2?}", start_time.elapsed());
        anyhow::ensure!(count == expected_count, "expected {expected_count} jobs");
    }
    try_join_all(servers.iter_mut().map(Child::kill)).await?;
    Ok(())
}

async fn wait_until_idle(mut watch: Watch, op: OpNumber) -> anyhow::Result<Watch> {
    while watch.get_position().op <= op {
        let result = tokio::time::timeout(Duration::from_millis(100), watch.next_event()).await;
        anyhow::ensure!(result.is_err(), "an idle watch has returned {result:?}");
    }
    Ok(watch)
}

async fn measure_watches(
    watch_count: usize,
    client_count: usize,
    round_count: usize,
) -> anyhow::Result<()> {
    let cluster = TestCluster::start(3, Stored::<JobQueue>::default)?;
    let queue = Queue::new(cluster.connect_client().await?).with_timeout(TIMEOUT);
    let mut clients = Vec::new();
    for _ in 0..client_count {
        clients.push(cluster.connect_client().await?);
    }
    // The first jobs are faster, because no checkpoint writes to the store yet.
    add_jobs(&queue, 4 * JOBS_PER_PHASE, 64).await?;
    let mut rates = Vec::new();
    // The order cancels a trend, such as that of the growing state.
    for watch_count in [0, watch_count, watch_count, 0].repeat(round_count) {
        let (op, mut tasks) = (queue.read(&()).await?.op, JoinSet::new());
        let watches = (0..watch_count).map(|index| {
            let watch = clients[index % client_count].watch_events(format!("idle/{index}"), op);
            wait_until_idle(watch, op)
        });
        for mut watch in try_join_all(watches).await? {
            tasks.spawn(async move { watch.next_event().await });
        }
        tokio::time::sleep(Duration::from_millis(300)).await;
        let rate = add_jobs(&queue, JOBS_PER_PHASE, 64).await?;
        println!("{watch_count} watches: {rate:.0} jobs/s");
        rates.push(rate);
        anyhow::ensure!(tasks.try_join_next().is_none(), "an idle watch has ended");
        tasks.shutdown().await;
    }
    let log_ratios =
        rates.chunks(4).map(|round| (round[1] * round[2] / (round[0] * round[3])).ln() / 2.0);
    let count = round_count as f64;
    let mean = log_ratios.clone().sum::<f64>() / count;
    let variance = log_ratios.map(|value| (value - mean).powi(2)).sum::<f64>() / (count - 1.0);
    println!(
        "rate with watches over that without: geometric mean {:.3}, standard error {:.3}",
        mean.exp(),
        (variance / count).sqrt()
    );
    Ok(())
}

fn main() -> anyhow::Result<()> {
    match CommandLine::parse() {
        CommandLine::Restart { job_count, job_bytes } => {
            Runtime::new()?.block_on(measure_restart(job_count, job_bytes))
        }
        CommandLine::Watches { watch_count, client_count, round_count } => {
            Runtime::new()?.block_on(measure_watches(watch_count, client_count, round_count))
        }
        CommandLine::Operator(command) => command.run_command(|| Ok(Stored::<JobQueue>::default())),
    }
}
