//! What the benchmarks share.

#[path = "../../tests/transport/support.rs"]
#[allow(dead_code, reason = "each benchmark uses a part of the tests' support")]
pub(crate) mod support;

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use support::*;
use vsrlog_format::message::{Message, TrafficClass};
use vsrlog_format::types::ReplicaId;
use vsrlog_transport::{CongestionControl, ReplicaEvent};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

pub(crate) const LARGE_SIZE: usize = 512 << 10;

/// Runs the measurements that the command line names, or all.
pub(crate) fn run_selected(measurements: &[(&str, fn())]) {
    let selected: Vec<_> = std::env::args().skip(1).collect();
    if let Some(name) =
        selected.iter().find(|name| measurements.iter().all(|(known_name, _)| *known_name != *name))
    {
        let names: Vec<_> = measurements.iter().map(|(known_name, _)| *known_name).collect();
        eprintln!("error: unknown measurement {name:?}, expected one of {names:?}");
        std::process::exit(2);
    }
    for (name, measure) in measurements {
        if selected.is_empty() || selected.iter().any(|other| other == name) {
            measure();
        }
    }
}

pub(crate) fn print_latencies(label: &str, mut samples: Vec<Duration>) {
    samples.sort();
    let get_ms = |quantile: f64| {
        let index = (samples.len().saturating_sub(1) as f64 * quantile) as usize;
        samples.get(index).map_or(f64::NAN, |sample| sample.as_secs_f64() * 1e3)
    };
    let (p50, p99, max, count) = (get_ms(0.5), get_ms(0.99), get_ms(1.0), samples.len());
    println!("{label:<58} p50 {p50:7.2}  p99 {p99:7.2}  max {max:7.2} ms  ({count} samples)");
}

/// Replica 0 and replica 1.
pub(crate) struct Pair {
    #[allow(dead_code, reason = "only one benchmark connects clients")]
    pub(crate) cluster: Cluster,
    pub(crate) sender: Replica,
    pub(crate) receiver: Replica,
}

impl Pair {
    /// `create_route` returns the address through which the sender reaches the receiver's.
    pub(crate) fn connect(
        algorithm: CongestionControl,
        create_route: impl FnOnce(SocketAddr) -> SocketAddr,
    ) -> Self {
        let cluster = Cluster::new();
        let receiver = cluster.start_replica(1, &[]);
        let mut config = cluster.configure_replica(0, &[create_route(receiver.get_address())]);
        config.network.congestion_control = algorithm;
        let sender = Replica::start(config);
        sender.wait_for_connections(2);
        Self { cluster, sender, receiver }
    }

    /// Keeps `depth` copies of `message` in flight for `run_time`, beside a heartbeat every 5 ms.
    /// Returns the bytes per second and the heartbeats' latencies in the second half.
    pub(crate) fn saturate(
        &self,
        message: &Message,
        depth: usize,
        run_time: Duration,
    ) -> (f64, Vec<Duration>) {
        let send = |message| self.sender.transport.send_to_replica(ReplicaId(1), message);
        (0..depth).for_each(|_| send(message.clone()));
        let start = Instant::now();
        let (mut sent_times, mut latencies, mut message_count) = (Vec::new(), Vec::new(), 0);
        let mut heartbeat_at = start;
        while start.elapsed() < run_time {
            let Ok(event) = self.receiver.events.recv_deadline(heartbeat_at) else {
                send(create_heartbeat(sent_times.len() as u32));
                sent_times.push(Instant::now());
                heartbeat_at += Duration::from_millis(5);
                continue;
            };
            let ReplicaEvent::ReplicaMessages(_, batch) = event else { continue };
            let is_measured = start.elapsed() > run_time / 2;
            for received in batch {
                if received.payload.get_traffic_class() != TrafficClass::Heartbeat {
                    message_count += usize::from(is_measured);
                    send(message.clone());
                } else if is_measured {
                    latencies.push(sent_times[received.view.0 as usize].elapsed());
                }
            }
        }
        let delivered_bytes = (message_count * message.estimate_size()) as f64;
        (delivered_bytes / (run_time / 2).as_secs_f64(), latencies)
    }
}
