//! Compares the availability of six replicas with several values of `demotion_timeout_ms`, under the same
//! schedules of outages. Outages are far more frequent than in practice, so that they overlap.
//!
//! `cargo run --release -p vsrlog-sim --example compare_demotion -- [SCHEDULE_COUNT]`

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use fastrand::Rng;
use vsrlog_core::ProtocolConfig;
use vsrlog_format::types::ReplicaId;
use vsrlog_sim::{Cluster, ClusterOptions, HostDelays};

const DURATION_S: u64 = 3_600;
/// Ten times the default, which makes a run ten times cheaper. A failover still takes under a second.
const HEARTBEAT_INTERVAL_MS: u64 = 50;
/// The first is fixed membership.
const DEMOTION_TIMEOUTS_MS: [u64; 3] = [0, 300_000, 10_000];
const MACHINES: &[Range<u8>] = &[0..1, 1..2, 2..3, 3..4, 4..5, 5..6];
const ZONES: &[Range<u8>] = &[0..2, 2..4, 4..6];
const CLUSTER: &[Range<u8>] = &[Range { start: 0, end: 6 }];

#[derive(Clone, Copy, PartialEq)]
enum Effect {
    Crash,
    /// A crash that also loses the disk.
    Erasure,
    Isolation,
}

/// Outages of each of `groups`, with exponential intervals and log-uniform durations.
#[derive(Clone)]
struct Source {
    groups: &'static [Range<u8>],
    effect: Effect,
    mean_interval_s: f64,
    duration_s: RangeInclusive<f64>,
}

struct Outage {
    replicas: Range<u8>,
    effect: Effect,
    seconds: Range<u64>,
}

fn sample_outages(sources: &[Source], seed: u64) -> Vec<Outage> {
    let (mut rng, mut outages) = (Rng::with_seed(seed).fork(), Vec::new());
    for Source { groups, effect, mean_interval_s, duration_s } in sources {
        for replicas in *groups {
            let mut time = 0.0;
            while time < DURATION_S as f64 {
                let start = time - mean_interval_s * (1.0 - rng.f64()).ln();
                let ratio = duration_s.end() / duration_s.start();
                time = start + duration_s.start() * ratio.powf(rng.f64());
                let seconds = start as u64..time as u64;
                outages.push(Outage { replicas: replicas.clone(), effect: *effect, seconds });
            }
        }
    }
    outages
}

fn start_cluster(demotion_timeout_ms: u64) -> Cluster {
    let defaults = ProtocolConfig::default();
    let scale = HEARTBEAT_INTERVAL_MS / defaults.heartbeat_interval_ms;
    let protocol = ProtocolConfig {
        heartbeat_interval_ms: HEARTBEAT_INTERVAL_MS,
        suspicion_timeout_ms: defaults.suspicion_timeout_ms * scale,
        lag_timeout_ms: defaults.lag_timeout_ms * scale,
        demotion_timeout_ms,
        ..defaults
    };
    let delays = HostDelays { idle: Duration::from_secs(1), ..HostDelays::default() };
    let mut options = ClusterOptions { protocol, delays, ..Default::default() };
    options.network.encode_probability = 0.0;
    Cluster::start(options)
}

/// Returns for each second whether a request was answered in it.
fn run_schedule(outages: &[Outage], demotion_timeout_ms: u64) -> Vec<bool> {
    let mut cluster = start_cluster(demotion_timeout_ms);
    let client = cluster.add_client();
    let mut call = cluster.submit_request(client);
    let run_second = |second| {
        let active = || outages.iter().filter(|outage| outage.seconds.contains(&second));
        cluster.restore_links();
        for outage in active().filter(|outage| outage.effect == Effect::Isolation) {
            cluster.isolate_replicas(&outage.replicas.clone().map(ReplicaId).collect::<Vec<_>>());
        }
        for replica in cluster.iter_replicas() {
            let has_effect = |effect| {
                active()
                    .any(|outage| outage.effect == effect && outage.replicas.contains(&replica.0))
            };
            if has_effect(Effect::Erasure) {
                cluster.erase_disk(replica);
            } else if has_effect(Effect::Crash) {
                cluster.crash_replica(replica);
            } else if !cluster.is_running(replica) {
                cluster.restart_replica(replica);
            }
        }
        cluster.run_for(Duration::from_secs(1));
        let result = cluster.get_result(call);
        if result.is_some() {
            call = cluster.submit_request(client);
        }
        result.is_some_and(|result| result.is_ok())
    };
    (0..DURATION_S).map(run_second).collect()
}

/// Runs each schedule on its own thread, once per timeout.
fn compare_policies(name: &str, sources: &[Source], schedule_count: u64) {
    let run_seed = |seed| {
        let outages = sample_outages(sources, seed);
        DEMOTION_TIMEOUTS_MS.map(|timeout_ms| run_schedule(&outages, timeout_ms))
    };
    let results: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> =
            (0..schedule_count).map(|seed| scope.spawn(move || run_seed(seed))).collect();
        threads.into_iter().map(|thread| thread.join().expect("no checker fails")).collect()
    });
    print!("| {name} |");
    for index in 0..DEMOTION_TIMEOUTS_MS.len() {
        let seconds = results.iter().flat_map(|runs| runs[index].iter().zip(&runs[0]));
        let down_seconds = seconds.filter(|&(&is_up, _)| !is_up);
        let worse_count = down_seconds.clone().filter(|&(_, &is_fixed_up)| is_fixed_up).count();
        print!(" {} ({worse_count}) |", down_seconds.count());
    }
    println!();
}

fn main() -> Result<(), std::num::ParseIntError> {
    let schedule_count = std::env::args().nth(1).map_or(Ok(10), |text| text.parse())?;
    let create_source = |groups, effect, mean_interval_s, duration_s| Source {
        groups,
        effect,
        mean_interval_s,
        duration_s,
    };
    let machines = create_source(MACHINES, Effect::Crash, 1_800.0, 5.0..=600.0);
    println!("Seconds without a reply for demotion_timeout_ms = {DEMOTION_TIMEOUTS_MS:?}");
    println!("In parentheses: those of them in which fixed membership did reply");
    compare_policies("Machines", std::slice::from_ref(&machines), schedule_count);
    for (name, source) in [
        ("+ lost disks", create_source(MACHINES, Effect::Erasure, 7_200.0, 60.0..=600.0)),
        ("+ zone crashes", create_source(ZONES, Effect::Crash, 3_600.0, 30.0..=900.0)),
        ("+ zone partitions", create_source(ZONES, Effect::Isolation, 3_600.0, 30.0..=900.0)),
        ("+ short zone partitions", create_source(ZONES, Effect::Isolation, 120.0, 5.0..=30.0)),
        ("+ total power losses", create_source(CLUSTER, Effect::Crash, 600.0, 5.0..=10.0)),
    ] {
        compare_policies(name, &[machines.clone(), source], schedule_count);
    }
    Ok(())
}
