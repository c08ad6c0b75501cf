//! Times each interface of the library: one client in a closed loop, against replicas in this
//! process, on loopback, with TLS, syncs and checkpoints. Every result is checked.
//!
//! The data goes below `TMPDIR`. Without options, it runs every combination; see `--help`.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};
use vsrlog::testing::TestCluster;
use vsrlog::{
    ApplyContext, Bytes, Checkpoint, CheckpointError, Client, ClientError, LogClient, OpNumber,
    PlainLog, Position, ReplicaId, Snapshot, StateMachine, StorageConfig, TypedClient,
    TypedStateMachine,
};

type Error = Box<dyn std::error::Error + Send + Sync>;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A pipelined run keeps this many calls incomplete, unless they would exceed the size.
const PIPELINE_CALL_COUNT: usize = 16_384;
const PIPELINE_BYTES: usize = 8 << 20;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Interface {
    /// `LogClient::append`, one call per record.
    Append,
    /// `Subscription::next_record`: from the start of a full log, or each record after its append.
    Subscribe,
    /// `Client::submit`, to a state machine that does nothing.
    Submit,
    /// The same from the primary's process.
    SubmitLocal,
    /// `TypedClient::submit`.
    SubmitTyped,
    /// Linearizable reads at the primary. The size is that of the answer.
    ReadPrimary,
    /// The same at a backup.
    ReadBackup,
    /// `Client::read_stale`.
    ReadStale,
}

#[derive(Parser)]
struct Arguments {
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "append,subscribe,submit,submit-local,submit-typed,read-primary,read-backup,read-stale"
    )]
    interfaces: Vec<Interface>,
    #[arg(long, value_delimiter = ',', default_value = "3,6")]
    replicas: Vec<u8>,
    #[arg(long, value_delimiter = ',', default_value = "64,1024,1048576", value_parser = clap::value_parser!(u32).range(8..=1 << 20))]
    bytes: Vec<u32>,
    /// The numbers of incomplete calls. Default: one, and a full pipeline.
    #[arg(long, value_delimiter = ',', value_parser = clap::value_parser!(u32).range(1..))]
    in_flight: Vec<u32>,
    /// The number of subscribers that follow the log during appends.
    #[arg(long, default_value_t = 0)]
    subscribers: usize,
    /// Uses the blocking client, which has its own thread.
    #[arg(long, conflicts_with = "subscribers")]
    blocking: bool,
    /// A run ends after this time,
    #[arg(long, default_value_t = 3000)]
    duration_ms: u64,
    /// or after writing this much.
    #[arg(long, default_value_t = 2048)]
    max_mib: usize,
}

/// Replies with the op number, and answers a query with as many bytes as it asks for.
struct OpEcho;

impl StateMachine for OpEcho {
    fn get_name() -> &'static str {
        "op-echo"
    }

    fn apply(&mut self, context: &ApplyContext, _request: &[u8]) -> Vec<u8> {
        context.op.0.to_le_bytes().to_vec()
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        vec![1; query.try_into().map_or(0, u32::from_le_bytes) as usize]
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        vsrlog::capture_value(())
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        checkpoint.read_value()
    }
}

/// Replies with the size of the request.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct SizeEcho;

impl TypedStateMachine for SizeEcho {
    const NAME: &'static str = "size-echo";

    type Request = String;
    type Reply = usize;
    type Query = ();
    type Answer = ();

    fn apply_request(&mut self, _context: &ApplyContext, request: String) -> usize {
        request.len()
    }

    fn answer_query(&self, (): ()) {}
}

/// Each record starts with its number, so that no two blocks of the log are equal.
struct RecordSource {
    record: Vec<u8>,
    record_count: u64,
}

impl RecordSource {
    fn new(size: usize) -> Self {
        Self { record: vec![1; size], record_count: 0 }
    }

    fn create_record(&mut self) -> &[u8] {
        self.record[..8].copy_from_slice(&self.record_count.to_le_bytes());
        self.record_count += 1;
        &self.record
    }
}

/// One row of the output.
struct Run<'a> {
    arguments: &'a Arguments,
    interface: Interface,
    replica_count: u8,
    size: usize,
    in_flight_count: usize,
}

/// The latency of each call in nanoseconds, and the duration of all.
struct Measurement(Histogram<u64>, Duration);

impl Run<'_> {
    async fn measure_interface(&self) -> Result<Measurement, Error> {
        match self.interface {
            Interface::Append | Interface::Subscribe => self.measure_log().await,
            Interface::SubmitTyped => {
                let (_cluster, client) = self.start_cluster(|| SizeEcho).await?;
                let (client, request) =
                    (TypedClient::<SizeEcho>::new(client), "x".repeat(self.size));
                let check_size =
                    |reply: vsrlog::TypedReply<usize>| assert_eq!(reply.value, self.size);
                self.measure_calls(|| client.submit(&request), check_size).await
            }
            Interface::Submit | Interface::SubmitLocal => {
                let (_cluster, client) = self.start_cluster(|| OpEcho).await?;
                let (mut records, mut last_op) = (RecordSource::new(self.size), OpNumber(0));
                let check_order = |reply: vsrlog::Reply| {
                    assert!(reply.op > last_op && reply.body[..] == reply.op.0.to_le_bytes());
                    last_op = reply.op;
                };
                self.measure_calls(|| client.submit(records.create_record().to_vec()), check_order)
                    .await
            }
            _ => self.measure_reads().await,
        }
    }

    async fn measure_reads(&self) -> Result<Measurement, Error> {
        let (cluster, client) = self.start_cluster(|| OpEcho).await?;
        let offset = u8::from(self.interface == Interface::ReadBackup);
        let replica = ReplicaId((cluster.wait_until_ready()?.0 + offset) % self.replica_count);
        let query = Bytes::copy_from_slice(&(self.size as u32).to_le_bytes());
        let check_size = |reply: vsrlog::Reply| assert_eq!(reply.body.len(), self.size);
        if self.interface == Interface::ReadStale {
            self.measure_calls(|| client.read_stale(query.clone()), check_size).await
        } else {
            self.measure_calls(|| client.read_from(replica, query.clone()), check_size).await
        }
    }

    async fn measure_log(&self) -> Result<Measurement, Error> {
        let (cluster, client) = self.start_cluster(PlainLog::default).await?;
        let log = LogClient::new(client);
        for _ in 0..self.arguments.subscribers {
            let mut subscription =
                LogClient::new(cluster.connect_client().await?).subscribe(OpNumber(1));
            tokio::spawn(async move { while subscription.next_batch().await.is_ok() {} });
        }
        let mut records = RecordSource::new(self.size);
        let mut append_record = || log.append(records.create_record());
        let (mut subscription, mut measurement) = (log.subscribe(OpNumber(1)), Measurement::new());
        let mut receive_record = async |number: u64| {
            assert_eq!(subscription.next_record().await?.body[..8], number.to_le_bytes());
            Ok::<_, Error>(())
        };
        let start_time = Instant::now();
        if self.interface == Interface::Subscribe && self.in_flight_count == 1 {
            while self.can_continue(start_time.elapsed(), measurement.0.len() as usize) {
                let (call_time, append) = (Instant::now(), append_record());
                receive_record(measurement.0.len()).await?;
                measurement.record_call(call_time, Instant::now(), start_time);
                append.await?;
            }
            return Ok(measurement);
        }
        let mut last_position = Position::default();
        let check_order =
            |position| assert!(std::mem::replace(&mut last_position, position) < position);
        let appends = self.measure_calls(append_record, check_order).await?;
        let start_time = Instant::now();
        let mut call_time = start_time;
        for number in 0..appends.0.len() {
            receive_record(number).await?;
            let now = Instant::now();
            measurement.record_call(std::mem::replace(&mut call_time, now), now, start_time);
        }
        Ok(if self.interface == Interface::Append { appends } else { measurement })
    }

    async fn start_cluster<S: StateMachine + Send + 'static>(
        &self,
        create_state_machine: fn() -> S,
    ) -> Result<(TestCluster<S>, Client), Error> {
        let mut cluster = TestCluster::create(self.replica_count, create_state_machine)?;
        let config = cluster.get_config_mut();
        config.storage = StorageConfig::default();
        // Leaves room for the framing of a 1 MiB record.
        config.protocol.max_request_bytes = 2 << 20;
        cluster.start_stopped_replicas()?;
        let primary = cluster.get_replica(cluster.wait_until_ready()?);
        let client = match self.interface {
            Interface::SubmitLocal => primary.connect_client(Default::default())?,
            _ => cluster.connect_client().await?,
        };
        // Registers the session, and waits for every connection.
        client.submit("").await?;
        for (id, _) in cluster.iter_replicas() {
            client.read_from(id, "").await?;
        }
        Ok((cluster, client))
    }

    fn can_continue(&self, elapsed: Duration, call_count: usize) -> bool {
        let is_read = matches!(
            self.interface,
            Interface::ReadPrimary | Interface::ReadBackup | Interface::ReadStale
        );
        elapsed < Duration::from_millis(self.arguments.duration_ms)
            && (is_read || call_count * self.size < self.arguments.max_mib << 20)
    }

    async fn measure_calls<T, C: Future<Output = Result<T, ClientError>>>(
        &self,
        mut start_call: impl FnMut() -> C,
        mut check_result: impl FnMut(T),
    ) -> Result<Measurement, Error> {
        let (mut calls, mut measurement) = (VecDeque::new(), Measurement::new());
        let start_time = Instant::now();
        let mut now = start_time;
        loop {
            while calls.len() < self.in_flight_count
                && self.can_continue(now - start_time, measurement.0.len() as usize + calls.len())
            {
                calls.push_back((now, start_call()));
            }
            let Some((call_time, call)) = calls.pop_front() else { return Ok(measurement) };
            check_result(call.await?);
            now = Instant::now();
            measurement.record_call(call_time, now, start_time);
        }
    }

    fn print_row(&self, Measurement(latencies, duration): Measurement) {
        let Self { interface, replica_count, size, in_flight_count, .. } = self;
        let rate = latencies.len() as f64 / duration.as_secs_f64();
        let mib_s = rate * *size as f64 / f64::from(1 << 20);
        let [p50, p99] =
            [0.5, 0.99].map(|quantile| latencies.value_at_quantile(quantile) as f64 / 1e6);
        println!(
            "| {interface:?} | {replica_count} | {size} | {in_flight_count} | {rate:.0} | {mib_s:.1} | {p50:.3} | {p99:.3} |"
        );
    }
}

impl Measurement {
    fn new() -> Self {
        Self(Histogram::new(3).expect("the precision is valid"), Duration::ZERO)
    }

    fn record_call(&mut self, call_time: Instant, now: Instant, start_time: Instant) {
        self.0 += (now - call_time).as_nanos() as u64;
        self.1 = now - start_time;
    }
}

fn main() -> Result<(), Error> {
    let arguments = &Arguments::parse();
    println!("| Interface | Replicas | Bytes | In flight | Calls/s | MiB/s | p50 ms | p99 ms |");
    println!("|---|---|---|---|---|---|---|---|");
    for &interface in &arguments.interfaces {
        for &replica_count in &arguments.replicas {
            for size in arguments.bytes.iter().map(|&size| size as usize) {
                let mut counts: Vec<_> =
                    arguments.in_flight.iter().map(|&count| count as usize).collect();
                if counts.is_empty() {
                    counts = vec![1, PIPELINE_CALL_COUNT.min(PIPELINE_BYTES / size)];
                }
                for in_flight_count in counts {
                    let run = Run { arguments, interface, replica_count, size, in_flight_count };
                    run.print_row(if arguments.blocking {
                        vsrlog::Wait::wait(run.measure_interface())?
                    } else {
                        let mut runtime = tokio::runtime::Builder::new_multi_thread();
                        runtime
                            .worker_threads(4)
                            .enable_all()
                            .build()?
                            .block_on(run.measure_interface())?
                    });
                }
            }
        }
    }
    Ok(())
}
