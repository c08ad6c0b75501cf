//! Measures the transport alone, on loopback. Pass the names of measurements to run only those:
//!
//! `cargo run --release -p vsrlog-transport --example transport_bench -- hops small`

mod common;

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use common::support::*;
use common::*;
use vsrlog_format::message::TrafficClass;
use vsrlog_format::types::ReplicaId;
use vsrlog_transport::{ClientEvent, ClientSocketPool, ReplicaEvent};

const RUN_TIME: Duration = Duration::from_secs(2);

fn main() {
    run_selected(&[
        ("hops", || [4 << 20, 208 << 10].into_iter().for_each(measure_hops)),
        ("throughput", measure_throughput),
        ("small", measure_small_requests),
        ("idle", measure_idle_cluster),
        ("clients", measure_many_clients),
    ]);
}

fn get_cpu_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.try_into().expect("CPU time is not negative")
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
        replicas.insert(0, RunningTransport::start(configure(id, &addresses), sink).unwrap());
        addresses.insert(0, replicas[0].get_local_address());
    }
    wait_until(|| replicas[0].get_statistics().established_connection_count == 10);
    let client = cluster.start_client(cluster.configure_client(&addresses[..1]));
    client.wait_until_connected();

    let request = create_request(1, LARGE_SIZE);
    let prepare = create_prepare(TrafficClass::Replication, 1, LARGE_SIZE);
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
    for traffic_class in [TrafficClass::Replication, TrafficClass::Bulk] {
        let message = create_prepare(traffic_class, 1, LARGE_SIZE);
        let (rate, latencies) =
            Pair::connect(Default::default(), |address| address).saturate(&message, 16, RUN_TIME);
        print_latencies(
            &format!("heartbeat beside {traffic_class:?} at {:.0} MB/s", rate / 1e6),
            latencies,
        );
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

/// Six replicas that exchange only heartbeats, every 5 ms.
fn measure_idle_cluster() {
    let cluster = Cluster::new();
    let (mut replicas, mut addresses) = (Vec::new(), Vec::new());
    for id in (0..6).rev() {
        let config = cluster.configure_replica(id, &addresses);
        replicas.insert(0, RunningTransport::start(config, drop).unwrap());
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
    let mut pair = Pair::connect(Default::default(), |address| address);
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
