//! Measures what the network emulator adds to plain loopback UDP, and how much it can carry:
//! `cargo run --release -p vsrlog-harness --example measure_emulator`.

use std::io::IoSliceMut;
use std::net::{SocketAddr, UdpSocket};
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use vsrlog_harness::emulator::{Emulator, EmulatorConfig, LinkRule, Node, Rules, run_emulator};

const SENDER_COUNT: usize = 5;
const RUN_DURATION: Duration = Duration::from_secs(1);
const DELAY: Duration = Duration::from_millis(1);
const PACKET_SIZE: usize = 1452;
const BATCH_SIZE: usize = 45 * PACKET_SIZE;

/// Each sender thread sends `size` bytes once per `interval`.
#[derive(Clone, Copy)]
struct Load {
    /// A replica sends to five others, on one socket each. Clients send to one replica, on 200.
    source: Node,
    size: usize,
    packet_size: usize,
    /// The bytes per system call.
    batch_size: usize,
    interval: Duration,
}

fn bind_socket() -> Result<(UdpSocket, UdpSocketState)> {
    let socket = UdpSocket::bind("127.0.0.1:0")?;
    let state = UdpSocketState::new((&socket).into())?;
    state.set_recv_buffer_size((&socket).into(), 16 << 20)?;
    socket.set_nonblocking(false)?;
    socket.set_read_timeout(Some(Duration::from_millis(300)))?;
    Ok((socket, state))
}

/// Every packet starts with the time at which its burst began.
fn send_bursts(load: Load, destination: SocketAddr, origin: Instant) -> Result<()> {
    let socket_count = if matches!(load.source, Node::Clients(_)) { 40 } else { 1 };
    let sockets: Vec<_> = (0..socket_count).map(|_| bind_socket()).collect::<Result<_>>()?;
    let mut sockets = sockets.iter().cycle();
    let mut bytes = vec![0; load.size];
    for burst_index in 0..RUN_DURATION.div_duration_f64(load.interval) as u32 {
        thread::sleep((load.interval * burst_index).saturating_sub(origin.elapsed()));
        let start_ns = origin.elapsed().as_nanos() as u64;
        for contents in bytes.chunks_mut(load.batch_size) {
            for packet in contents.chunks_mut(load.packet_size) {
                packet[..8].copy_from_slice(&start_ns.to_le_bytes());
            }
            let segment_size = Some(load.packet_size);
            let transmit =
                Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
            let (socket, state) = sockets.next().expect("the cycle is endless");
            state.try_send(socket.into(), &transmit)?;
        }
    }
    Ok(())
}

/// Returns the time from the start of each burst until its last packet was read, in nanoseconds.
fn receive_bursts((socket, state): &(UdpSocket, UdpSocketState), origin: Instant) -> Vec<u64> {
    let (mut buffer, mut metadata) = (vec![0; 1 << 16], [RecvMeta::default()]);
    let (mut durations_ns, mut previous_start_ns) = (Vec::new(), 0);
    while state.recv(socket.into(), &mut [IoSliceMut::new(&mut buffer)], &mut metadata).is_ok() {
        let start_ns = u64::from_le_bytes(*buffer.first_chunk().expect("the buffer is longer"));
        if std::mem::replace(&mut previous_start_ns, start_ns) == start_ns {
            durations_ns.pop();
        }
        durations_ns.push(origin.elapsed().as_nanos() as u64 - start_ns);
    }
    durations_ns
}

/// Runs `load` directly if `rule` is `None`, and through an emulator otherwise.
fn measure_load(load: Load, rule: Option<LinkRule>) -> Result<String> {
    let sockets: Vec<_> = (0..=SENDER_COUNT).map(|_| bind_socket()).collect::<Result<_>>()?;
    let addresses: Vec<_> =
        sockets.iter().map(|(socket, _)| socket.local_addr()).collect::<Result<_, _>>()?;
    let mut rules = Rules::default();
    for replica in (0..SENDER_COUNT).map(Node::Replica) {
        *rules.get_link_mut(load.source, replica) = rule.unwrap_or_default();
    }
    let mut command = Command::new(std::env::current_exe()?);
    command.arg("emulator");
    let config = EmulatorConfig::new(addresses.clone(), 3, 1);
    let mut emulator = Emulator::start_process(command, config, &rules)?;
    let addresses = if rule.is_some() { emulator.get_addresses(load.source) } else { &addresses };
    let destinations = match load.source {
        Node::Replica(_) => addresses[..SENDER_COUNT].to_vec(),
        Node::Clients(_) => vec![addresses[0]; SENDER_COUNT],
    };
    let origin = Instant::now();
    let (mut durations_ns, counters) = thread::scope(|scope| -> Result<_> {
        let receivers: Vec<_> =
            sockets.iter().map(|socket| scope.spawn(|| receive_bursts(socket, origin))).collect();
        let senders: Vec<_> = destinations
            .into_iter()
            .map(|destination| scope.spawn(move || send_bursts(load, destination, origin)))
            .collect();
        senders.into_iter().try_for_each(|sender| sender.join().expect("senders do not panic"))?;
        let counters = emulator.take_counters()?;
        let durations = receivers.into_iter().map(|receiver| receiver.join());
        Ok((durations.flat_map(Result::unwrap_or_default).collect::<Vec<_>>(), counters))
    })?;
    durations_ns.sort_unstable();
    let get_percentile_us = |percent| durations_ns[durations_ns.len() * percent / 100] / 1000;
    let mut line =
        format!("p50 {:5} us  p99 {:5} us", get_percentile_us(50), get_percentile_us(99));
    if rule.is_some() {
        line += &format!(
            "  {:7.0} packets/s {:5.0} MB/s  lateness p50/p99 {}/{} us  {:.2} cores  {} drops",
            counters.packets.received as f64 / RUN_DURATION.as_secs_f64(),
            counters.packets.delivered_bytes as f64 / 1e6 / RUN_DURATION.as_secs_f64(),
            counters.lateness_p50_us,
            counters.lateness_p99_us,
            counters.used_cores,
            counters.packets.count_unintended_drops(),
        );
    }
    Ok(line)
}

fn main() -> Result<()> {
    if std::env::args().nth(1).as_deref() == Some("emulator") {
        return Ok(run_emulator()?);
    }
    let create_load = |size, packet_size, batch_size, interval_us| Load {
        source: Node::Replica(SENDER_COUNT),
        size,
        packet_size,
        batch_size,
        interval: Duration::from_micros(interval_us),
    };
    let delayed = LinkRule { delay: DELAY, ..LinkRule::default() };
    let jitter = Duration::from_micros(100);
    for (name, load) in [
        ("one packet every 3 ms to each of 5 replicas", create_load(100, 100, 100, 3000)),
        (
            "512 KiB every 10 ms to each of 5 replicas",
            create_load(512 << 10, PACKET_SIZE, BATCH_SIZE, 10_000),
        ),
        (
            "500 MB/s to each of 5 replicas",
            create_load(2 * BATCH_SIZE, PACKET_SIZE, BATCH_SIZE, 261),
        ),
        (
            "400,000 packets/s from 200 client sockets to one replica",
            Load { source: Node::Clients(0), ..create_load(800, 100, 100, 100) },
        ),
    ] {
        println!("{name}:");
        for (label, rule) in [
            ("without the emulator", None),
            ("no delay", Some(LinkRule::default())),
            ("1 ms", Some(delayed)),
            ("1 ms, 0.1 ms jitter", Some(LinkRule { jitter, ..delayed })),
            ("1 ms, 30% loss", Some(LinkRule { loss_probability: 0.3, ..delayed })),
        ] {
            println!("  {label:21} {}", measure_load(load, rule)?);
        }
    }
    Ok(())
}
