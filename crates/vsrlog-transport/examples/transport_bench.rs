//! Measures the transport alone, on loopback. Pass the names of measurements to run only those:
//!
//! `cargo run --release -p vsrlog-transport --example transport_bench -- hops lossy`

#[path = "../tests/transport/support.rs"]
mod support;

#[path = "../tests/transport/relay.rs"]
mod relay;

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use relay::{Conditions, Relay};
use support::*;
use vsrlog_core::message::{Lane, Message};
use vsrlog_core::types::{ReplicaId, View};
use vsrlog_transport::{ClientEvent, ClientSocketPool, ReplicaEvent, ReplicaTransport};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const LARGE_SIZE: usize = 512 << 10;
const RUN_TIME: Duration = Duration::from_secs(2);
const ONE_WAY_DELAY: Duration = Duration::from_millis(1);

fn main() {
    let measurements: [(&str, fn()); 8] = [
        ("hops", || [4 << 20, 208 << 10].into_iter().for_each(measure_hops)),
        ("throughput", measure_throughput),
        ("small", measure_small_requests),
        ("lossy", measure_lossy_path),
        ("narrow", measure_narrow_path),
        ("recovery", measure_recovery),
        ("idle", measure_idle_cluster),
        ("clients", measure_many_clients),
    ];
    let selected: Vec<_> = std::env::args().skip(1).collect();
    for (name, measure) in measurements {
        if selected.is_empty() || selected.iter().any(|other| other == name) {
            measure();
        }
    }
}

fn print_latencies(label: &str, mut samples: Vec<Duration>) {
    samples.sort();
    let get_ms = |quantile: f64| {
        let index = (samples.len().saturating_sub(1) as f64 * quantile) as usize;
        samples.get(index).map_or(f64::NAN, |sample| sample.as_secs_f64() * 1e3)
    };
    let (p50, p99, max, count) = (get_ms(0.5), get_ms(0.99), get_ms(1.0), samples.len());
    println!("{label:<58} p50 {p50:7.2}  p99 {p99:7.2}  max {max:7.2} ms  ({count} samples)");
}

fn get_cpu_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.try_into().expect("CPU time is not negative")
}

/// Replica 0 and replica 1, through a relay if there are `conditions`.
struct Pair {
    cluster: Cluster,
    sender: Replica,
    receiver: Replica,
    relay: Option<Relay>,
}

impl Pair {
    fn connect(conditions: Option<Conditions>) -> Self {
        let cluster = Cluster::new();
        let receiver = cluster.start_replica(1, &[]);
        let relay = conditions.map(|conditions| Relay::start(receiver.get_address(), conditions));
        let address = relay.as_ref().map_or(receiver.get_address(), |relay| relay.address);
        let sender = cluster.start_replica(0, &[address]);
        sender.wait_for_connections(2);
        Self { cluster, sender, receiver, relay }
    }

    /// Keeps `depth` copies of `message` in flight for [`RUN_TIME`], beside a heartbeat every 5 ms.
    /// Returns the bytes per second and the heartbeats' latencies in the second half.
    fn saturate(&self, message: &Message, depth: usize) -> (f64, Vec<Duration>) {
        let send = |message| self.sender.transport.send_to_replica(ReplicaId(1), message);
        (0..depth).for_each(|_| send(message.clone()));
        let start = Instant::now();
        let (mut sent_times, mut latencies, mut message_count) = (Vec::new(), Vec::new(), 0);
        let mut heartbeat_at = start;
        while start.elapsed() < RUN_TIME {
            let Ok(event) = self.receiver.events.recv_deadline(heartbeat_at) else {
                send(create_heartbeat(sent_times.len() as u32));
                sent_times.push(Instant::now());
                heartbeat_at += Duration::from_millis(5);
                continue;
            };
            let ReplicaEvent::ReplicaMessages(_, batch) = event else { continue };
            for received in batch {
                if received.payload.get_lane() != Lane::Heartbeat {
                    message_count += 1;
                    send(message.clone());
                } else if start.elapsed() > RUN_TIME / 2 {
                    latencies.push(sent_times[received.view.0 as usize].elapsed());
                }
            }
        }
        ((message_count * message.estimate_size()) as f64 / RUN_TIME.as_secs_f64(), latencies)
    }
}

/// A large request to the primary, then a large `Prepare` to five backups, after 4 ms of idleness.
fn measure_hops(socket_buffer_size: usize) {
    let cluster = Cluster::new();
    let configure = |id, addresses: &[_]| {
        let mut config = cluster.configure_replica(id, addresses);
        config.network.socket_buffer_size = socket_buffer_size;
        config
    };
    // Times are taken in the sinks, which excludes the wake-up of this thread.
    let (sender, arrivals) = crossbeam_channel::unbounded();
    let (mut replicas, mut addresses) = (Vec::new(), Vec::new());
    for id in (0..6).rev() {
        let sender = sender.clone();
        let sink = move |event| {
            if let ReplicaEvent::ReplicaMessages(..) | ReplicaEvent::ClientMessages(..) = event {
                sender.send(Instant::now()).unwrap();
            }
        };
        replicas.insert(0, ReplicaTransport::start(configure(id, &addresses), sink).unwrap());
        addresses.insert(0, replicas[0].get_local_address());
    }
    wait_until(|| replicas[0].get_statistics().established_connection_count == 10);
    let client = cluster.start_client(cluster.configure_client(&addresses[..1]));
    client.wait_until_connected();

    let request = create_request(1, LARGE_SIZE);
    let prepare = create_prepare(Lane::Replication, 1, LARGE_SIZE);
    let mut samples: [Vec<_>; 3] = Default::default();
    for _ in 0..300 {
        thread::sleep(Duration::from_millis(4));
        let start = Instant::now();
        client.transport.send_to_replica(ReplicaId(0), request.clone());
        samples[0].push(arrivals.recv().unwrap() - start);
        let start = Instant::now();
        (1..6).for_each(|id| replicas[0].send_to_replica(ReplicaId(id), prepare.clone()));
        let times: Vec<_> = arrivals.iter().take(5).collect();
        samples[1].push(times[1] - start);
        samples[2].push(times[4] - start);
    }
    let labels = ["client to primary", "primary to 2 of 5", "primary to 5 of 5"];
    for (label, samples) in labels.into_iter().zip(samples) {
        print_latencies(
            &format!("512 KiB {label}, {} KiB buffers", socket_buffer_size >> 10),
            samples,
        );
    }
}

fn measure_throughput() {
    for lane in [Lane::Replication, Lane::Bulk] {
        let message = create_prepare(lane, 1, LARGE_SIZE);
        let (rate, latencies) = Pair::connect(None).saturate(&message, 16);
        print_latencies(&format!("heartbeat beside {lane:?} at {:.0} MB/s", rate / 1e6), latencies);
    }
}

/// One client, with each 64-byte request and each reply sent by its own call.
fn measure_small_requests() {
    let cluster = Cluster::new();
    let replica = cluster.start_replica(0, &[]);
    let (client, address) = cluster.connect_client(&replica, replica.get_address());
    let (request, reply) = (create_request(1, 64), create_reply(1, 8));
    let is_done = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                if let Ok(ReplicaEvent::ClientMessages(_, batch)) =
                    replica.events.recv_timeout(RUN_TIME / 20)
                {
                    batch.for_each(|_| {
                        replica.transport.send_to_client(address.connection, reply.clone())
                    });
                }
            }
        });
        let send_request = || client.transport.send_to_replica(ReplicaId(0), request.clone());
        for depth in [1, 256, 4096] {
            (0..depth).for_each(|_| send_request());
            let (start, mut reply_count) = (Instant::now(), 0);
            while start.elapsed() < RUN_TIME / 2 {
                if let Ok(ClientEvent::Messages(_, batch)) = client.events.recv() {
                    reply_count += batch.map(|_| send_request()).fold(0, |count, ()| count + 1);
                }
            }
            let rate = f64::from(reply_count) / start.elapsed().as_secs_f64();
            println!("64-byte requests with replies, {depth} in flight: {rate:.0}/s");
            client.receive_messages(depth);
        }
        is_done.store(true, Ordering::Relaxed);
    });
}

/// One-way latency, open loop, on a path with a 2 ms round trip and no heartbeats.
fn measure_lossy_path() {
    for loss_probability in [0.0, 0.01, 0.3] {
        for (size, interval_ms, count) in [(LARGE_SIZE, 50, 60), (64, 5, 300)] {
            let conditions =
                Conditions { delay: ONE_WAY_DELAY, loss_probability, bottleneck: None };
            let pair = Pair::connect(Some(conditions));
            let (message, start) = (create_prepare(Lane::Replication, 0, size), Instant::now());
            let get_send_time = |number: u32| start + Duration::from_millis(interval_ms) * number;
            let mut latencies = Vec::new();
            thread::scope(|scope| {
                scope.spawn(|| {
                    for number in 1..=count {
                        thread::sleep(
                            get_send_time(number).saturating_duration_since(Instant::now()),
                        );
                        let message = Message { view: View(number), ..message.clone() };
                        pair.sender.transport.send_to_replica(ReplicaId(1), message);
                    }
                });
                while latencies.len() < count as usize {
                    let messages = pair.receiver.receive_messages(1);
                    latencies.extend(messages.iter().map(|it| get_send_time(it.view.0).elapsed()));
                }
            });
            let percent = loss_probability * 100.0;
            print_latencies(
                &format!("{size} bytes every {interval_ms} ms, {percent}% loss"),
                latencies,
            );
        }
    }
}

fn measure_narrow_path() {
    let paths = [
        (Lane::Replication, 12.5e6, 200, 0.0),
        (Lane::Replication, 12.5e6, 2, 0.0),
        (Lane::Bulk, 12.5e6, 200, 0.0),
        (Lane::Bulk, 125e6, 200, 0.0),
        (Lane::Replication, 1250e6, 200, 0.3),
        (Lane::Bulk, 1250e6, 200, 0.3),
    ];
    for (lane, link_rate, queue_ms, loss_probability) in paths {
        let bottleneck = Some((link_rate, Duration::from_millis(queue_ms)));
        let pair =
            Pair::connect(Some(Conditions { delay: ONE_WAY_DELAY, loss_probability, bottleneck }));
        let (rate, latencies) = pair.saturate(&create_prepare(lane, 1, 128 << 10), 64);
        let state = pair.relay.as_ref().unwrap().lock_state();
        println!(
            "{lane:?} on {} MB/s, {queue_ms} ms queue, {}% loss: {:.1} MB/s, {}% overflowed",
            link_rate / 1e6,
            loss_probability * 100.0,
            rate / 1e6,
            state.overflowed_bytes * 100 / state.received_bytes,
        );
        print_latencies("  heartbeat beside it", latencies);
    }
}

/// The time from the end of a fault until a message arrives, when one is sent every millisecond.
fn measure_recovery() {
    let conditions = Conditions { delay: ONE_WAY_DELAY, ..Conditions::default() };
    for (outage_ms, is_restart, count) in [(300, false, 5), (300, true, 5), (6700, false, 1)] {
        let mut pair = Pair::connect(Some(conditions));
        let relay = pair.relay.as_ref().unwrap();
        let send = |message| pair.sender.transport.send_to_replica(ReplicaId(1), message);
        let mut samples = Vec::new();
        for round in 1..=count {
            relay.lock_state().conditions.loss_probability = 1.0;
            (0..16).for_each(|_| send(create_prepare(Lane::Replication, 0, LARGE_SIZE)));
            if is_restart {
                pair.receiver = pair.receiver.restart();
                relay.lock_state().destination = pair.receiver.get_address();
            }
            thread::sleep(Duration::from_millis(outage_ms + 3 * u64::from(round)));
            relay.lock_state().conditions.loss_probability = 0.0;
            let start = Instant::now();
            let is_probe = |event| match event {
                ReplicaEvent::ReplicaMessages(_, mut batch) => batch.any(|it| it.view.0 == round),
                _ => false,
            };
            while !pair.receiver.events.try_iter().any(is_probe) {
                send(create_prepare_ok(round));
                thread::sleep(Duration::from_millis(1));
            }
            samples.push(start.elapsed());
            thread::sleep(Duration::from_millis(100));
        }
        let fault = if is_restart { "silent restart" } else { "outage" };
        print_latencies(&format!("recovery after a {outage_ms} ms {fault}"), samples);
    }
}

/// Six replicas that exchange only heartbeats, every 5 ms.
fn measure_idle_cluster() {
    let cluster = Cluster::new();
    let (mut replicas, mut addresses) = (Vec::new(), Vec::new());
    for id in (0..6).rev() {
        let config = cluster.configure_replica(id, &addresses);
        replicas.insert(0, ReplicaTransport::start(config, drop).unwrap());
        addresses.insert(0, replicas[0].get_local_address());
    }
    thread::sleep(RUN_TIME / 4);
    let (start, cpu_time) = (Instant::now(), get_cpu_time());
    thread::scope(|scope| {
        for replica in &replicas {
            scope.spawn(|| {
                while start.elapsed() < RUN_TIME {
                    (0..6)
                        .for_each(|id| replica.send_to_replica(ReplicaId(id), create_heartbeat(0)));
                    thread::sleep(Duration::from_millis(5));
                }
            });
            thread::sleep(Duration::from_micros(700));
        }
    });
    let percent = 100.0 * (get_cpu_time() - cpu_time).div_duration_f64(RUN_TIME) / 6.0;
    println!("heartbeats only: {percent:.1}% of a core per replica");
}

/// The handshakes and the idle cost of 10,000 clients, and heartbeats during the handshakes.
fn measure_many_clients() {
    let mut pair = Pair::connect(None);
    pair.cluster.pool = ClientSocketPool::new(8);
    let config = pair.cluster.configure_client(&[pair.sender.get_address()]);
    let connected_count = AtomicU32::new(0);
    let mut latencies = Vec::new();
    let clients = thread::scope(|scope| {
        scope.spawn(|| {
            while connected_count.load(Ordering::Relaxed) < 10_000 {
                let start = Instant::now();
                pair.receiver.transport.send_to_replica(ReplicaId(0), create_heartbeat(0));
                pair.sender.receive_messages(1);
                latencies.push(start.elapsed());
                thread::sleep(Duration::from_millis(5));
            }
        });
        let start = Instant::now();
        let clients: Vec<_> =
            (0..10_000).map(|_| pair.cluster.start_client(config.clone())).collect();
        for client in &clients {
            client.wait_until_connected();
            connected_count.fetch_add(1, Ordering::Relaxed);
        }
        println!("10,000 clients connected to one replica in {:.2?}", start.elapsed());
        clients
    });
    print_latencies("heartbeat during the handshakes", latencies);
    thread::sleep(RUN_TIME / 4);
    let cpu_time = get_cpu_time();
    thread::sleep(RUN_TIME);
    let percent = 100.0 * (get_cpu_time() - cpu_time).div_duration_f64(RUN_TIME);
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let memory = status.lines().find(|line| line.starts_with("VmRSS")).unwrap_or_default();
    println!("{} idle connections, both ends: {percent:.1}% of a core, {memory}", clients.len());
}
