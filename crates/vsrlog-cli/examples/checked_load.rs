//! Loads a plain log through the public API, and checks the recorded calls against the log of each replica.
//!
//! Copy it to `crates/vsrlog-cli/examples/`. Parameters are environment variables; see `read_parameter` calls.
//! Exit code: 0 if every check passes, 1 otherwise.

use std::collections::{HashMap, VecDeque};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use vsrlog::{Client, ClientOptions, Config, Connector, Execution, LogClient, OpNumber, ReplicaId};

/// The highest op that any completed request or linearizable read has returned.
static MAX_OP: AtomicU64 = AtomicU64::new(0);
static REPLY_COUNT: AtomicU64 = AtomicU64::new(0);
static READ_COUNT: AtomicU64 = AtomicU64::new(0);
static SENT_BYTES: AtomicU64 = AtomicU64::new(0);
static VIOLATION_COUNT: AtomicU64 = AtomicU64::new(0);
static ERROR_COUNTS: Mutex<Vec<(String, u64)>> = Mutex::new(Vec::new());

fn read_parameter(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

fn report_violation(message: String) {
    if VIOLATION_COUNT.fetch_add(1, SeqCst) < 10 {
        println!("VIOLATION: {message}");
    }
}

fn count_error(message: String) {
    let mut counts = ERROR_COUNTS.lock().unwrap();
    match counts.iter_mut().find(|it| it.0 == message) {
        Some(entry) => entry.1 += 1,
        None => counts.push((message, 1)),
    }
}

fn draw_number(state: &mut u64) -> u64 {
    *state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
    *state >> 33
}

fn create_record(id: u64, size: usize) -> Vec<u8> {
    let mut record = id.to_le_bytes().repeat(size.div_ceil(8));
    record.truncate(size);
    record
}

fn create_request(id: u64, size: usize) -> Vec<u8> {
    [b"vL1\0", &(size as u32).to_le_bytes()[..], &create_record(id, size)].concat()
}

struct Outcome {
    id: u64,
    size: usize,
    min_op: u64,
    result: Result<u64, Execution>,
}

async fn run_writer(client: Client, index: u64, start: Instant, end: Instant) -> Vec<Outcome> {
    let mut random = index * 7919 + read_parameter("SEED", 1) * 104729;
    let max_size = LogClient::new(client.clone())
        .get_max_record_bytes()
        .min(read_parameter("MAX_SIZE", u64::MAX) as usize);
    let (rate, max_depth) =
        (read_parameter("RATE_KB_S", 8000), read_parameter("MAX_DEPTH", 2000) as usize);
    let depth = [1, 4, 32, 2000][index as usize % 4].min(max_depth);
    let timeout = Duration::from_millis([30_000, 30_000, 300][index as usize % 3]);
    let (mut calls, mut outcomes) = (VecDeque::new(), Vec::new());
    let mut id = index << 40;
    while Instant::now() < end {
        if SENT_BYTES.load(SeqCst) > rate * start.elapsed().as_millis() as u64 {
            tokio::time::sleep(Duration::from_millis(1 + draw_number(&mut random) % 20)).await;
            continue;
        }
        for _ in 0..1 + draw_number(&mut random) as usize % depth.min(200) {
            let number = draw_number(&mut random) as usize;
            let size = match draw_number(&mut random) % if depth > 32 { 8000 } else { 200 } {
                0 => max_size.saturating_sub(number % 2),
                1 => number % max_size,
                2..=6 => number % 300_000,
                7..=30 => 4080 + number % 20,
                31..=60 => number % 40_000,
                _ => number % 200,
            };
            let size = size.min(max_size).max(8);
            id += 1;
            SENT_BYTES.fetch_add(size as u64 + 500, SeqCst);
            let (id, min_op) = (id, MAX_OP.load(SeqCst));
            let call = client.with_timeout(timeout).submit(create_request(id, size));
            calls.push_back(tokio::spawn(async move {
                let result = call.await.map(|reply| reply.op.0).map_err(|error| {
                    count_error(error.to_string());
                    error.get_execution()
                });
                if let Ok(op) = result {
                    MAX_OP.fetch_max(op, SeqCst);
                    REPLY_COUNT.fetch_add(1, SeqCst);
                }
                Outcome { id, size, min_op, result }
            }));
        }
        while calls.len() >= depth {
            outcomes.push(calls.pop_front().unwrap().await.unwrap());
        }
    }
    let result =
        client.with_timeout(Duration::from_secs(25)).submit(create_request(id + 1, 8)).await;
    if let Err(error) = &result {
        report_violation(format!("client {index} got no reply after the faults: {error}"));
    }
    for call in calls {
        outcomes.push(call.await.unwrap());
    }
    let result = result.map(|reply| reply.op.0).map_err(|error| error.get_execution());
    outcomes.push(Outcome { id: id + 1, size: 8, min_op: 0, result });
    client.close().await;
    outcomes
}

async fn run_reader(client: Client, replica: Option<u8>, end: Instant) {
    let client = client.with_timeout(Duration::from_secs(3));
    while Instant::now() < end {
        let (min_op, query) = (MAX_OP.load(SeqCst), &b"vL1\x01"[..]);
        let result = match replica {
            Some(replica) => client.read_from(ReplicaId(replica), query).await,
            None => client.read(query).await,
        };
        if let Ok(reply) = result {
            if reply.op.0 < min_op {
                report_violation(format!(
                    "a read of {replica:?} has op {}, expected at least {min_op}",
                    reply.op
                ));
            }
            MAX_OP.fetch_max(reply.op.0, SeqCst);
            READ_COUNT.fetch_add(1, SeqCst);
        }
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
}

/// Returns the op, id and size of each record before the one with id `u64::MAX`.
async fn read_records(client: Client, replica: Option<u8>) -> Vec<(u64, u64, usize)> {
    let mut subscription = LogClient::new(client).subscribe(OpNumber(1));
    if let Some(replica) = replica {
        subscription = subscription.with_replica(ReplicaId(replica));
    }
    let mut records = Vec::new();
    loop {
        match subscription.next_record().await {
            Ok(record) => {
                let id = u64::from_le_bytes(record.body[..8].try_into().unwrap());
                if id == u64::MAX {
                    return records;
                } else if record.body != create_record(id, record.body.len()) {
                    report_violation(format!("the record at {} is damaged", record.position));
                }
                records.push((record.position.op.0, id, record.body.len()));
            }
            Err(error) => {
                count_error(format!("subscription of {replica:?}: {error}"));
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() -> anyhow::Result<()> {
    let config = Config::load(std::env::var("VSRLOG_CONFIG")?)?;
    let replica_count = config.replicas.len() as u8;
    let connectors: Vec<_> =
        (0..3).map(|_| Connector::new(&config, ClientOptions::default()).unwrap()).collect();
    let connect = |index: usize| connectors[index % 3].connect_in_background().unwrap();
    let start = Instant::now();
    let end = start + Duration::from_secs(read_parameter("DURATION_S", 30));
    let writers: Vec<_> = (0..read_parameter("CLIENT_COUNT", 12))
        .map(|index| tokio::spawn(run_writer(connect(index as usize / 4), index, start, end)))
        .collect();
    for replica in (0..replica_count).map(Some).chain([None]) {
        tokio::spawn(run_reader(connect(0), replica, end));
    }
    let follower = tokio::spawn(read_records(connect(1), None));
    let mut reply_counts = Vec::new();
    while Instant::now() < end {
        let previous_count = REPLY_COUNT.load(SeqCst);
        tokio::time::sleep(Duration::from_secs(1)).await;
        reply_counts.push(REPLY_COUNT.load(SeqCst) - previous_count);
    }
    println!("replies/s: {reply_counts:?}");
    let mut outcomes = Vec::new();
    for writer in writers {
        outcomes.extend(writer.await?);
    }
    let drain_time = end.elapsed();
    connect(0).with_timeout(Duration::from_secs(10)).submit(create_request(u64::MAX, 8)).await?;
    let timeout = Duration::from_secs(40);
    let records = tokio::time::timeout(timeout, follower).await??;
    for replica in 0..replica_count {
        match tokio::time::timeout(timeout, read_records(connect(2), Some(replica))).await {
            Ok(other_records) if other_records == records => {}
            Ok(_) => report_violation(format!("the log of replica {replica} differs")),
            Err(_) => report_violation(format!(
                "the log of replica {replica} is unreadable for {timeout:?}"
            )),
        }
    }
    let (mut stored, mut last_ids) = (HashMap::new(), HashMap::new());
    for &(op, id, size) in &records {
        if last_ids.insert(id >> 40, id) >= Some(id) {
            report_violation(format!("request {id:x} at op {op} is repeated or out of order"));
        }
        stored.insert(id, (op, size));
    }
    for Outcome { id, size, min_op, result } in outcomes {
        let record = stored.remove(&id);
        let is_correct = match result {
            Ok(op) => record == Some((op, size)) && op > min_op,
            Err(Execution::NotExecuted) => record.is_none(),
            Err(Execution::Executed) => record.is_some(),
            Err(Execution::Unknown) => true,
        };
        if !is_correct {
            report_violation(format!(
                "request {id:x} after op {min_op} returned {result:?}, and the log has {record:?}"
            ));
        }
    }
    if !stored.is_empty() {
        report_violation(format!("{} records were never sent", stored.len()));
    }
    println!(
        "records {}, replies {REPLY_COUNT:?}, reads {READ_COUNT:?}, drain {drain_time:.1?}, violations {VIOLATION_COUNT:?}, errors {:?}",
        records.len(),
        ERROR_COUNTS.lock().unwrap()
    );
    std::process::exit((VIOLATION_COUNT.load(SeqCst) > 0).into())
}
