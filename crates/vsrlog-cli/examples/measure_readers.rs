//! Measures appends and reads of a running plain log, while another process has 4,000 readers on 20 clients.
//!
//! `cargo run --release -p vsrlog-cli --example measure_readers -- cluster.toml`

use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use vsrlog::{ClientError, Config, LogClient, OpNumber, ReplicaId};

const MODES: [&str; 7] =
    ["none", "old records", "new records", "old requests", "new requests", "reads", "status"];
const CLIENT_COUNT: usize = 20;
const READER_COUNT: u64 = 4000;
const START_TIME: Duration = Duration::from_millis(1000);
const MEASURED_TIME: Duration = Duration::from_millis(2000);
const CALL_INTERVAL: Duration = Duration::from_millis(4);

#[tokio::main(worker_threads = 4)]
async fn main() -> anyhow::Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let Some(path) = arguments.get(1) else { anyhow::bail!("usage: measure_readers CONFIG") };
    let config = Config::load(path)?;
    let log = LogClient::connect(&config).await?;
    if let [_, _, mode, last_op] = &arguments[..] {
        return run_readers(&config, mode, last_op.parse()?).await;
    }
    let mut last_op = OpNumber(0);
    for _ in 0..400 {
        last_op = log.append_batch([[0; 1000]; 500]).await?.op;
    }
    for mode in MODES {
        let arguments = [path, mode, &last_op.0.to_string()];
        let mut child = Command::new(std::env::current_exe()?).args(arguments).spawn()?;
        tokio::time::sleep(START_TIME).await;
        let (appends, reads) = tokio::join!(
            measure_calls(&log, |log| async move { log.append([0; 64]).await.map(drop) }),
            measure_calls(&log, |log| async move { log.get_bounds().await.map(drop) }),
        );
        child.wait()?;
        println!("{mode}: appends {appends}; reads {reads}");
    }
    Ok(())
}

/// Makes calls in an open loop, and describes their latency.
async fn measure_calls<F>(log: &LogClient, start_call: fn(LogClient) -> F) -> String
where
    F: Future<Output = Result<(), ClientError>> + Send + 'static,
{
    let (mut interval, mut calls) = (tokio::time::interval(CALL_INTERVAL), Vec::new());
    for _ in 0..MEASURED_TIME.div_duration_f64(CALL_INTERVAL) as usize {
        let (send_time, call) = (interval.tick().await, start_call(log.clone()));
        calls.push(tokio::spawn(async move { call.await.map(|()| send_time.elapsed()) }));
    }
    let mut latencies = Vec::new();
    for call in calls {
        latencies.push(call.await.ok().and_then(Result::ok).unwrap_or(Duration::MAX));
    }
    latencies.sort();
    let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    format!("p50 {p50:.1?}, p99 {p99:.1?}")
}

/// Prints the rate of the slowest and of the fastest client at its end.
async fn run_readers(config: &Config, mode: &str, last_op: u64) -> anyhow::Result<()> {
    let (start, mut logs) = (Instant::now(), Vec::new());
    for _ in 0..CLIENT_COUNT {
        logs.push((LogClient::connect(config).await?, Arc::new(AtomicU64::new(0))));
    }
    let tail_op = logs[0].0.get_bounds().await?.last_op;
    for (index, (log, count)) in (0..READER_COUNT).zip(logs.iter().cloned().cycle()) {
        let ops = match mode.starts_with("old") {
            true => OpNumber(last_op * index / (2 * READER_COUNT))..OpNumber(last_op),
            false => tail_op..OpNumber(u64::MAX),
        };
        let (mode, replica) = (mode.to_owned(), ReplicaId((index % 3) as u8));
        let count_call = move |is_ok: bool| count.fetch_add(is_ok.into(), Ordering::Relaxed);
        tokio::spawn(async move {
            loop {
                let mut subscription = match mode.rsplit(' ').next() {
                    Some("records") => log.subscribe(ops.start),
                    Some("requests") => log.get_client().subscribe(ops.start),
                    Some("reads") => loop {
                        count_call(log.get_bounds().await.is_ok());
                    },
                    Some("status") => loop {
                        count_call(log.get_client().get_status(replica).await.is_ok());
                    },
                    _ => return,
                };
                while subscription.get_position().op < ops.end {
                    count_call(subscription.next_batch().await.is_ok());
                }
            }
        });
    }
    tokio::time::sleep_until((start + START_TIME + MEASURED_TIME).into()).await;
    let get_rate =
        |count: &AtomicU64| count.load(Ordering::Relaxed) as f64 / start.elapsed().as_secs_f64();
    let mut rates: Vec<_> = logs.iter().map(|(_, count)| get_rate(count) as u64).collect();
    rates.sort_unstable();
    println!("{mode}: {} to {} answers/s per client", rates[0], rates[CLIENT_COUNT - 1]);
    std::process::exit(0)
}
