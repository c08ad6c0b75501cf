//! Measures the transport on lossy, narrow, shared and interrupted links with a 2 ms round trip, and
//! compares the congestion controllers. Pass the names of measurements to run only those:
//!
//! `cargo run --release -p vsrlog-transport --example network_bench -- latency shared`

mod common;
#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../tests/transport/relay.rs"]
mod relay;

use std::thread;
use std::time::{Duration, Instant};

use common::support::*;
use common::*;
use relay::{Conditions, Relay};
use vsrlog_format::message::{Message, TrafficClass};
use vsrlog_format::types::{ReplicaId, View};
use vsrlog_transport::CongestionControl::{self, Bbr, Cubic, Delay};
use vsrlog_transport::ReplicaEvent;

const ALGORITHMS: [CongestionControl; 3] = [Delay, Cubic, Bbr];
const LOSS_PERCENTS: [u8; 3] = [0, 1, 30];
const HEALTHY: Conditions =
    Conditions { delay: Duration::from_millis(1), loss_probability: 0.0, bottleneck: None };
/// 100 Mbit/s.
const NARROW_BYTES_PER_S: f64 = 12.5e6;
const RUN_TIME: Duration = Duration::from_secs(3);

fn main() {
    run_selected(&[
        ("latency", measure_latency),
        ("redundancy", measure_redundancy),
        ("goodput", measure_goodput),
        ("narrow", measure_narrow_link),
        ("shared", measure_shared_link),
        ("recovery", measure_recovery),
    ]);
}

fn connect_pair(algorithm: CongestionControl, conditions: Conditions) -> (Pair, Relay) {
    let relay = Relay::start(ANY_PORT, conditions);
    let pair = Pair::connect(algorithm, |destination| {
        relay.set_destination(destination);
        relay.address
    });
    (pair, relay)
}

fn with_loss(loss_percent: u8) -> Conditions {
    Conditions { loss_probability: f64::from(loss_percent) / 100.0, ..HEALTHY }
}

fn with_queue(queue_ms: u64) -> Conditions {
    let bottleneck = Some((NARROW_BYTES_PER_S, Duration::from_millis(queue_ms)));
    Conditions { bottleneck, ..HEALTHY }
}

fn take_overflow_percent(relay: &Relay) -> u64 {
    let (received_bytes, overflowed_bytes) = relay.take_byte_counts();
    overflowed_bytes * 100 / received_bytes
}

/// One-way latency in an open loop. Messages that are a second late at the end are not awaited.
fn run_open_loop(algorithm: CongestionControl, loss_percent: u8, size: usize, interval: Duration) {
    let (pair, relay) = connect_pair(algorithm, with_loss(loss_percent));
    let count = RUN_TIME.div_duration_f64(interval) as u32;
    let (message, start) = (create_prepare(TrafficClass::Replication, 0, size), Instant::now());
    let get_send_time = |number: u32| start + interval * number;
    let mut latencies = Vec::new();
    thread::scope(|scope| {
        scope.spawn(|| {
            for number in 1..=count {
                thread::sleep(get_send_time(number).saturating_duration_since(Instant::now()));
                let message = Message { view: View(number), ..message.clone() };
                pair.sender.transport.send_to_replica(ReplicaId(1), message);
            }
        });
        let deadline = start + RUN_TIME + Duration::from_secs(1);
        while latencies.len() < count as usize
            && let Ok(event) = pair.receiver.events.recv_deadline(deadline)
        {
            if let ReplicaEvent::ReplicaMessages(_, batch) = event {
                latencies.extend(batch.map(|message| get_send_time(message.view.0).elapsed()));
            }
        }
    });
    let sent_bytes = relay.take_byte_counts().0 / u64::from(count);
    let label =
        format!("{algorithm:?}, {loss_percent}% loss, {count} x {size} B ({sent_bytes} sent)");
    print_latencies(&label, latencies);
}

/// Full batches at 10 MB/s, which is 150,000 transfers/s.
fn measure_latency() {
    for loss_percent in LOSS_PERCENTS {
        for algorithm in ALGORITHMS {
            run_open_loop(algorithm, loss_percent, LARGE_SIZE, Duration::from_millis(50));
        }
    }
}

/// The sizes for which the prober's redundancy matters, with the bytes that each message costs.
fn measure_redundancy() {
    for (size, interval_ms) in [(64, 10), (16 << 10, 10), (LARGE_SIZE, 25)] {
        run_open_loop(Delay, 30, size, Duration::from_millis(interval_ms));
    }
}

fn saturate_pair(
    pair: &Pair,
    traffic_class: TrafficClass,
    run_time: Duration,
) -> (f64, Vec<Duration>) {
    let (rate, latencies) =
        pair.saturate(&create_prepare(traffic_class, 1, 64 << 10), 128, run_time);
    (rate / 1e6, latencies)
}

fn measure_goodput() {
    for loss_percent in LOSS_PERCENTS {
        for algorithm in ALGORITHMS {
            let (pair, _relay) = connect_pair(algorithm, with_loss(loss_percent));
            let (rate, _) = saturate_pair(&pair, TrafficClass::Replication, RUN_TIME);
            println!("{algorithm:?}, {loss_percent}% loss: {rate:.1} MB/s");
        }
    }
}

/// One flow on 100 Mbit/s, and the latency of heartbeats beside it.
fn measure_narrow_link() {
    for (queue_ms, loss_probability) in [(2, 0.0), (200, 0.0), (200, 0.3)] {
        for algorithm in ALGORITHMS {
            let conditions = Conditions { loss_probability, ..with_queue(queue_ms) };
            let (pair, relay) = connect_pair(algorithm, conditions);
            let (rate, latencies) = saturate_pair(&pair, TrafficClass::Replication, RUN_TIME);
            let label = format!(
                "{algorithm:?}, {queue_ms} ms queue, loss {loss_probability}: {rate:.1} MB/s, {}% overflow",
                take_overflow_percent(&relay)
            );
            print_latencies(&label, latencies);
        }
    }
}

/// The default controller on 100 Mbit/s beside a second flow, and the latency of its heartbeats.
fn measure_shared_link() {
    let competitors = [
        (Cubic, TrafficClass::Replication),
        (Delay, TrafficClass::Replication),
        (Delay, TrafficClass::Bulk),
    ];
    for queue_ms in [5, 50, 200] {
        for (algorithm, traffic_class) in competitors {
            let (pair, relay) = connect_pair(Delay, with_queue(queue_ms));
            let other = Pair::connect(algorithm, |address| relay.add_destination(address));
            let ((rate, latencies), (other_rate, _)) = thread::scope(|scope| {
                let competitor = scope.spawn(|| saturate_pair(&other, traffic_class, 2 * RUN_TIME));
                (
                    saturate_pair(&pair, TrafficClass::Replication, 2 * RUN_TIME),
                    competitor.join().unwrap(),
                )
            });
            let label = format!(
                "{queue_ms} ms queue: {rate:.1} MB/s, {algorithm:?} {traffic_class:?} {other_rate:.1}, {}% overflow",
                take_overflow_percent(&relay)
            );
            print_latencies(&label, latencies);
        }
    }
}

/// The time from the end of a fault until a message arrives, when one is sent every millisecond.
fn measure_recovery() {
    let faults =
        [(300, false, 5), (3000, false, 2), (6700, false, 2), (20_000, false, 1), (300, true, 5)];
    for (outage_ms, is_restart, count) in faults {
        let (mut pair, relay) = connect_pair(Delay, HEALTHY);
        let send = |message| pair.sender.transport.send_to_replica(ReplicaId(1), message);
        let mut samples = Vec::new();
        for round in 1..=count {
            relay.set_conditions(with_loss(100));
            (0..16).for_each(|_| send(create_prepare(TrafficClass::Replication, 0, LARGE_SIZE)));
            if is_restart {
                pair.receiver = pair.receiver.restart();
                relay.set_destination(pair.receiver.get_address());
            }
            thread::sleep(Duration::from_millis(outage_ms + 3 * u64::from(round)));
            relay.set_conditions(HEALTHY);
            let start = Instant::now();
            let is_probe = |event| match event {
                ReplicaEvent::ReplicaMessages(_, mut batch) => {
                    batch.any(|message| message.view.0 == round)
                }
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
