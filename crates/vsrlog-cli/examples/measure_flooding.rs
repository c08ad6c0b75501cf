//! Measures the latency of a client of a running plain log, while another process floods the primary
//! with valid requests, never reads its replies, or stalls in the middle of a flood.
//!
//! `cargo run --release -p vsrlog-cli --example measure_flooding -- cluster.toml`

#[path = "../tests/binary/flooder.rs"]
mod flooder;

use std::process::{Child, Command};
use std::time::{Duration, Instant};

use flooder::{Flooder, Received, create_append};
use rustix::process::{Pid, Signal, kill_process};
use vsrlog::{Client, Config, ReplicaId};
use vsrlog_format::entry::Body;
use vsrlog_format::message::{Payload, Read};

const MODES: [&str; 5] = ["none", "large requests", "small requests", "never reads", "stalls"];
const START_TIME: Duration = Duration::from_millis(700);
const REQUEST_INTERVAL: Duration = Duration::from_millis(2);
const REQUEST_COUNT: u32 = 1500;
/// The default of `max_requests_in_flight`.
const WINDOW_COUNT: u64 = 1024;

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let Some(path) = arguments.get(1) else { anyhow::bail!("usage: measure_flooding CONFIG") };
    let config = Config::load(path)?;
    if let [_, _, mode, primary] = &arguments[..] {
        run_flood(&config, mode, ReplicaId(primary.parse()?));
    }
    let client = Client::connect(&config).await?;
    for mode in MODES {
        let status = client.get_status(ReplicaId(0)).await?;
        let arguments = [path, mode, &status.primary.0.to_string()];
        let mut child = Command::new(std::env::current_exe()?).args(arguments).spawn()?;
        let latencies = measure_latencies(&client, &child, mode).await;
        child.kill()?;
        child.wait()?;
        let mut latencies = latencies?;
        let op_count = client.get_status(ReplicaId(0)).await?.commit.count_since(status.commit);
        latencies.sort();
        let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
        println!("{mode}: p50 {p50:.1?}, p99 {p99:.1?}; {op_count} ops in all");
        client.submit(create_append(1).get_bytes().clone()).await?;
    }
    Ok(())
}

/// Submits small requests in an open loop, and measures those after [`START_TIME`].
async fn measure_latencies(
    client: &Client,
    flooder: &Child,
    mode: &str,
) -> anyhow::Result<Vec<Duration>> {
    let skipped_count = START_TIME.div_duration_f64(REQUEST_INTERVAL) as u32;
    let (start, request, mut calls) = (Instant::now(), create_append(64), Vec::new());
    for index in 0..skipped_count + REQUEST_COUNT {
        let send_time = start + REQUEST_INTERVAL * index;
        std::thread::sleep(send_time.saturating_duration_since(Instant::now()));
        if index == skipped_count && mode == "stalls" {
            kill_process(Pid::from_child(flooder), Signal::STOP)?;
        }
        let call = client.submit(request.get_bytes().clone());
        calls.push(tokio::spawn(async move { call.await.map(|_| send_time.elapsed()) }));
    }
    let mut latencies = Vec::new();
    for call in calls.into_iter().skip(skipped_count as usize) {
        latencies.push(call.await??);
    }
    Ok(latencies)
}

/// Keeps as many requests in flight as the primary accepts, until the process is killed.
fn run_flood(config: &Config, mode: &str, primary: ReplicaId) -> ! {
    let read_count = if mode == "never reads" { 0 } else { usize::MAX };
    let flooder = Flooder::connect(config, primary, read_count);
    if mode == "none" || mode == "never reads" {
        // Each query asks for the records from op 1 on, whose reply is large.
        let query = Body::new(b"vL1\0\x01".to_vec());
        for read_id in 0.. {
            if mode != "none" {
                flooder.send_payload(Payload::Read(Read { read_id }, query.clone()));
            }
            std::thread::sleep(REQUEST_INTERVAL);
        }
    }
    // 32 MB of large requests fit into the primary's queue, and 16 sessions raise the limit of small ones.
    let (size, window_count, session_count) =
        if mode == "small requests" { (64, WINDOW_COUNT, 16) } else { (250_000, 128, 1) };
    let (body, nonce) = (create_append(size), u128::from(std::process::id()) << 64);
    let sessions: Vec<_> =
        (0..session_count).map(|index| flooder.register_session(nonce + index)).collect();
    for (number, session) in
        (1..=window_count).flat_map(|number| sessions.iter().map(move |&s| (number, s)))
    {
        flooder.send_request(session, number, 0, &body);
    }
    flooder.wait_for(|received| {
        if let Received::Message(Payload::Reply(reply, _)) = received {
            let acknowledged = reply.number.0;
            flooder.send_request(reply.session, acknowledged + window_count, acknowledged, &body);
        }
        None
    })
}
