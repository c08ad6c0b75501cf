//! Measures three node processes that each have a replica of many plain logs: the cost of an idle node, the
//! throughput, and the pause after one is killed. It then reads every record back.
//!
//! The data goes below `TMPDIR`, and takes 2 MiB for each group, and several GiB for the load.

use std::io::{BufRead, BufReader};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use clap::Parser;
use futures_util::future::try_join_all;
use rustix::process::{Resource, getrlimit, setrlimit};
use vsrlog::node::{Node, NodeId, create_deployment, format_group};
use vsrlog::testing::find_free_address;
use vsrlog::{
    ClientOptions, Config, Connector, LogClient, OpNumber, PlainLog, ReplicaLocation,
    ReplicaOptions,
};

type Result<T = ()> = std::result::Result<T, Box<dyn std::error::Error + Send + Sync>>;

const NODE_IDS: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];
const START_THREAD_COUNT: usize = 8;
/// A group's heartbeats are frequent for 16 suspicion timeouts after its last request, and its ticks for as many again.
const SETTLING_TIMEOUT_COUNT: u64 = 34;
const MEASURING_TIME: Duration = Duration::from_secs(5);
/// Sleeping groups poll their files once a minute, and probe their disks about as often.
const IDLE_MEASURING_TIME: Duration = Duration::from_secs(60);
const CLOCK_TICKS_PER_S: f64 = 100.0;
const RECORD_BYTES: usize = 64;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 100)]
    group_count: usize,
    /// The appends in flight, which are divided among the groups by Zipf's law. Each group has at least one.
    #[arg(long, default_value_t = 16_384)]
    call_count: usize,
    /// Omits the measurement of the idle nodes, which takes minutes.
    #[arg(long)]
    skip_idle: bool,
    /// Replaces `protocol.heartbeat_interval_ms`.
    #[arg(long)]
    heartbeat_interval_ms: Option<u64>,
    /// Replaces `protocol.suspicion_timeout_ms`.
    #[arg(long)]
    suspicion_timeout_ms: Option<u64>,
    /// Replaces `storage.segment_size_mib`.
    #[arg(long)]
    segment_size_mib: Option<u64>,
    /// Runs the node of this configuration file and id.
    #[arg(long, hide = true, requires = "node_id")]
    config: Option<PathBuf>,
    #[arg(long, hide = true)]
    node_id: Option<u16>,
}

/// A node's process, which is killed when this is dropped.
struct NodeProcess(Child);

impl Drop for NodeProcess {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

/// A log, and the number of its records.
struct Log(LogClient, u64);

fn main() -> Result {
    vsrlog::server::enable_watchdog();
    let arguments = Arguments::parse();
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    setrlimit(Resource::Nofile, limit)?;
    match arguments.config.as_ref().zip(arguments.node_id) {
        Some((path, id)) => run_node(&Config::load(path)?, NodeId(id), arguments.group_count),
        None => tokio::runtime::Builder::new_multi_thread()
            .worker_threads(8)
            .enable_all()
            .build()?
            .block_on(measure_nodes(&arguments)),
    }
}

fn list_groups(config: &Config, group_count: usize) -> Result<Vec<Config>> {
    let create_route = |id: u128| {
        // The first primaries are spread over the nodes, as a catalog spreads them.
        let mut nodes = NODE_IDS;
        nodes.rotate_left(id as usize % NODE_IDS.len());
        config.create_route(id.into(), &format!("log-{id}"), &nodes)
    };
    (1..=group_count as u128).map(|id| Ok(config.to_group_config(&create_route(id)?)?)).collect()
}

/// Prints a line once all replicas have started, and runs until standard input is closed.
fn run_node(config: &Config, id: NodeId, group_count: usize) -> Result {
    let log_filter = tracing_subscriber::EnvFilter::from_default_env();
    tracing_subscriber::fmt().with_env_filter(log_filter).with_writer(std::io::stderr).init();
    let (node, groups) = (Node::start(config, id)?, list_groups(config, group_count)?);
    let start_replicas = |groups: &[Config]| -> Result<Vec<_>> {
        let start_replica = |group| {
            Ok(node.start_replica(group, ReplicaOptions::default(), PlainLog::default())?)
        };
        groups.iter().map(start_replica).collect()
    };
    let _replicas: Vec<_> = thread::scope(|scope| {
        let parts = groups.chunks(group_count.div_ceil(START_THREAD_COUNT));
        let threads = Vec::from_iter(parts.map(|groups| scope.spawn(|| start_replicas(groups))));
        threads
            .into_iter()
            .map(|thread| thread.join().expect("a start does not panic"))
            .collect::<Result<_>>()
    })?;
    drop(groups);
    println!("started");
    std::io::stdin().read_line(&mut String::new())?;
    Ok(node.shutdown()?)
}

fn start_nodes(config_path: &Path, ids: &[NodeId], group_count: usize) -> Result<Vec<NodeProcess>> {
    let mut nodes = Vec::new();
    for id in ids {
        let mut command = Command::new(std::env::current_exe()?);
        command
            .args([format!("--group-count={group_count}"), format!("--node-id={id}")])
            .arg("--config")
            .arg(config_path);
        nodes.push(NodeProcess(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?));
    }
    for NodeProcess(child) in &mut nodes {
        let output = BufReader::new(child.stdout.as_mut().expect("it is piped"));
        output.lines().next().ok_or("a node has failed")??;
    }
    Ok(nodes)
}

async fn measure_nodes(arguments: &Arguments) -> Result {
    let Arguments { group_count, call_count, .. } = *arguments;
    let (directory, runtime_directory) = (tempfile::tempdir()?, tempfile::tempdir_in("/dev/shm")?);
    let create_location =
        |id: &NodeId| Ok(ReplicaLocation::new(find_free_address()?.to_string(), id.0 as u8));
    let mut config = create_deployment(
        directory.path(),
        &NODE_IDS.iter().map(create_location).collect::<Result<Vec<_>>>()?,
    )?;
    config.storage.runtime_directory = runtime_directory.path().to_owned();
    for (setting, value) in [
        (&mut config.protocol.heartbeat_interval_ms, arguments.heartbeat_interval_ms),
        (&mut config.protocol.suspicion_timeout_ms, arguments.suspicion_timeout_ms),
        (&mut config.storage.segment_size_mib, arguments.segment_size_mib),
    ] {
        *setting = value.unwrap_or(*setting);
    }
    let config_path = directory.path().join("cluster.toml");
    config.save(&config_path)?;
    let groups = list_groups(&config, group_count)?;
    for group in &groups {
        NODE_IDS.iter().try_for_each(|&id| format_group(group, id))?;
    }

    let start_time = Instant::now();
    let mut nodes = start_nodes(&config_path, &NODE_IDS, group_count)?;
    let mut logs = connect_logs(&groups, vec![0; group_count]).await?;
    append_to_all(&mut logs).await?;
    println!("{group_count} groups: all serve after {:.1?}", start_time.elapsed());

    let record_counts = logs.drain(..).map(|Log(_, record_count)| record_count).collect();
    if !arguments.skip_idle {
        measure_idle_nodes(&config, &nodes).await?;
    }

    let mut logs = connect_logs(&groups, record_counts).await?;
    append_to_all(&mut logs).await?;
    for call_count in [0, call_count] {
        let (result, core_counts) =
            measure_cores(&nodes, run_load(std::mem::take(&mut logs), call_count)).await?;
        let (rate, op_rate);
        (logs, rate, op_rate) = result?;
        println!(
            "{} calls in flight: {rate:.0} records/s in {op_rate:.0} ops/s, on {core_counts:.1?} cores",
            call_count.max(group_count)
        );
    }

    let (mut killed_node, kill_time) = (nodes.remove(0), Instant::now());
    killed_node.0.kill()?;
    let append_record = async |(index, log): (usize, &mut Log)| {
        log.append_next(index).await.map(|_| kill_time.elapsed())
    };
    let mut times = try_join_all(logs.iter_mut().enumerate().map(append_record)).await?;
    times.sort();
    let [half, most, all] = [50, 90, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    println!(
        "after a kill: half serve after {half:.0?}, 90% after {most:.0?}, all after {all:.0?}"
    );
    drop(killed_node);
    let restart_time = Instant::now();
    nodes.extend(start_nodes(&config_path, &NODE_IDS[..1], group_count)?);
    println!("the node has opened all groups again after {:.1?}", restart_time.elapsed());
    try_join_all(logs.iter().enumerate().map(|(index, log)| verify_records(index, log))).await?;
    println!(
        "verified {} records",
        logs.iter().map(|Log(_, record_count)| record_count).sum::<u64>()
    );
    Ok(())
}

async fn measure_idle_nodes(config: &Config, nodes: &[NodeProcess]) -> Result {
    let settling_time =
        Duration::from_millis(config.protocol.suspicion_timeout_ms * SETTLING_TIMEOUT_COUNT);
    let core_counts = measure_cores(nodes, tokio::time::sleep(MEASURING_TIME)).await?.1;
    println!("soon after a request to each group: {core_counts:.2?} cores");
    tokio::time::sleep(settling_time.saturating_sub(MEASURING_TIME)).await;
    let core_counts = measure_cores(nodes, tokio::time::sleep(IDLE_MEASURING_TIME)).await?.1;
    for ((NodeProcess(child), replica), core_count) in
        nodes.iter().zip(&config.nodes).zip(core_counts)
    {
        let count_entries =
            |name| fs::read_dir(format!("/proc/{}/{name}", child.id())).map(Iterator::count);
        let resident_mib = read_field(child, "statm", 1)? >> 8;
        let (thread_count, descriptor_count) = (count_entries("task")?, count_entries("fd")?);
        let disk_mib = measure_disk_bytes(&replica.data_directory)? >> 20;
        println!(
            "idle node: {core_count:.2} cores, {thread_count} threads, {descriptor_count} descriptors, {resident_mib} MiB of memory, {disk_mib} MiB of disk"
        );
    }

    Ok(())
}

async fn connect_logs(groups: &[Config], record_counts: Vec<u64>) -> Result<Vec<Log>> {
    let timeout = Duration::from_secs(120);
    let options = ClientOptions { timeout, connect_timeout: timeout, ..ClientOptions::default() };
    let connect_log = async |(group, record_count)| {
        Ok(Log(
            LogClient::new(Connector::new(group, options.clone())?.connect().await?),
            record_count,
        ))
    };
    try_join_all(groups.iter().zip(record_counts).map(connect_log)).await
}

fn create_record(group_index: usize, record_index: u64) -> [u8; RECORD_BYTES] {
    let mut record = [0; RECORD_BYTES];
    record[..8].copy_from_slice(&(group_index as u64).to_le_bytes());
    record[8..16].copy_from_slice(&record_index.to_le_bytes());
    record
}

impl Log {
    fn append_next(&mut self, group_index: usize) -> vsrlog::Append {
        self.1 += 1;
        self.0.append(create_record(group_index, self.1 - 1))
    }
}

async fn append_to_all(logs: &mut [Log]) -> Result {
    try_join_all(logs.iter_mut().enumerate().map(|(index, log)| log.append_next(index))).await?;
    Ok(())
}

/// Returns the logs, and the records and the ops per second.
async fn run_load(logs: Vec<Log>, call_count: usize) -> Result<(Vec<Log>, f64, f64)> {
    let total_weight: f64 = (1..=logs.len()).map(|rank| 1.0 / rank as f64).sum();
    let count_records =
        |logs: &[Log]| logs.iter().map(|Log(_, record_count)| record_count).sum::<u64>();
    let (start_time, start_count) = (Instant::now(), count_records(&logs));
    let spawn_caller = |(index, mut log): (usize, Log)| {
        let call_count = (call_count as f64 / (index + 1) as f64 / total_weight).max(1.0) as usize;
        tokio::spawn(async move {
            let mut calls = std::collections::VecDeque::from_iter(
                (0..call_count).map(|_| log.append_next(index)),
            );
            let (mut last_op, mut op_count) = (OpNumber(0), 0);
            while let Some(call) = calls.pop_front() {
                let op = call.await?.op;
                op_count += u64::from(std::mem::replace(&mut last_op, op) != op);
                if start_time.elapsed() < MEASURING_TIME {
                    calls.push_back(log.append_next(index));
                }
            }
            Ok((log, op_count))
        })
    };
    let (logs, op_counts): (Vec<_>, Vec<_>) =
        try_join_all(logs.into_iter().enumerate().map(spawn_caller))
            .await?
            .into_iter()
            .collect::<Result<_>>()?;
    let rate = (count_records(&logs) - start_count) as f64 / start_time.elapsed().as_secs_f64();
    Ok((logs, rate, op_counts.iter().sum::<u64>() as f64 / start_time.elapsed().as_secs_f64()))
}

async fn verify_records(group_index: usize, Log(log, record_count): &Log) -> Result {
    let mut subscription = log.subscribe(OpNumber(1));
    for record_index in 0..*record_count {
        if subscription.next_record().await?.body[..] != create_record(group_index, record_index) {
            return Err(format!("record {record_index} of group {group_index} is wrong").into());
        }
    }
    Ok(())
}

/// Returns the result of `work`, and the processors that each node has used meanwhile.
async fn measure_cores<T>(
    nodes: &[NodeProcess],
    work: impl Future<Output = T>,
) -> Result<(T, Vec<f64>)> {
    let read_ticks = || -> Result<Vec<u64>> {
        nodes
            .iter()
            .map(|NodeProcess(child)| {
                Ok(read_field(child, "stat", 13)? + read_field(child, "stat", 14)?)
            })
            .collect()
    };
    let (start_time, start_ticks) = (Instant::now(), read_ticks()?);
    let output = work.await;
    let to_cores = |(start, end): (u64, u64)| {
        (end - start) as f64 / CLOCK_TICKS_PER_S / start_time.elapsed().as_secs_f64()
    };
    Ok((output, start_ticks.into_iter().zip(read_ticks()?).map(to_cores).collect()))
}

fn read_field(child: &Child, file_name: &str, index: usize) -> Result<u64> {
    let text = fs::read_to_string(format!("/proc/{}/{file_name}", child.id()))?;
    Ok(text.split(' ').nth(index).ok_or("a field is missing")?.parse()?)
}

fn measure_disk_bytes(path: &Path) -> Result<u64> {
    let metadata = path.metadata()?;
    let mut bytes = metadata.blocks() * 512;
    if metadata.is_dir() {
        for entry in fs::read_dir(path)? {
            bytes += measure_disk_bytes(&entry?.path())?;
        }
    }
    Ok(bytes)
}
