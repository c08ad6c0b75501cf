//! The controller in a closed loop with a model of one link, in virtual time.

use std::collections::VecDeque;

use super::*;

const PACKET_SIZE: u64 = 1452;
const BASE_RTT: Duration = Duration::from_millis(2);
const STEP: Duration = Duration::from_micros(20);
const JITTER_INTERVAL: Duration = Duration::from_millis(2);
const RUN_TIME: Duration = Duration::from_secs(10);
const NARROW: Link =
    Link { rate: 12.5e6, queue_ms: 200.0, loss: 0.0, mean_stall_ms: 0.0, jitter_ms: 0.0 };
const WIDE: Link = Link { rate: 300e6, ..NARROW };
const INTERACTIVE: Option<DelayConfig> = Some(DelayConfig::INTERACTIVE);

#[derive(Clone, Copy)]
struct Link {
    /// Bytes per second.
    rate: f64,
    queue_ms: f64,
    /// The probability of random loss before the queue.
    loss: f64,
    /// The link alternates between working and stalling, each for about this long, as a busy host does.
    mean_stall_ms: f64,
    /// Each direction adds a delay of up to this much, which changes once per [`JITTER_INTERVAL`].
    jitter_ms: f64,
}

enum Sender {
    Delay(Box<DelayController>),
    /// Additive increase and multiplicative decrease, with the time of the last decrease.
    LossBased(u64, Instant),
}

struct Flow {
    sender: Sender,
    /// The send time of each packet in flight, and the time of its ACK.
    packets: VecDeque<(Instant, Instant)>,
    /// The send time of each lost packet, and when the loss is detected.
    losses: VecDeque<(Instant, Instant)>,
    delivered_bytes: u64,
}

/// Averages over the second half of a run.
#[derive(Debug)]
struct Outcome {
    /// Each flow's fraction of the link's rate.
    shares: Vec<f64>,
    overflow_ratio: f64,
    queue_ms: f64,
}

fn create_controller(config: DelayConfig, now: Instant) -> DelayController {
    DelayController::new(config, Arc::default(), now)
}

impl Flow {
    fn get_window(&self) -> u64 {
        match &self.sender {
            Sender::Delay(controller) => controller.window,
            Sender::LossBased(window, _) => *window,
        }
    }

    fn count_in_flight_bytes(&self) -> u64 {
        (self.packets.len() + self.losses.len()) as u64 * PACKET_SIZE
    }

    fn receive_acks(&mut self, now: Instant) {
        while let Some((sent, _)) = self.losses.pop_front_if(|loss| loss.1 <= now) {
            match &mut self.sender {
                Sender::Delay(controller) => {
                    controller.on_congestion_event(now, sent, false, PACKET_SIZE);
                }
                Sender::LossBased(window, reduced_at) if sent > *reduced_at => {
                    (*window, *reduced_at) = ((*window * 7 / 10).max(2 * PACKET_SIZE), now);
                }
                Sender::LossBased(..) => {}
            }
        }
        while let Some((sent, _)) = self.packets.pop_front_if(|packet| packet.1 <= now) {
            self.delivered_bytes += PACKET_SIZE;
            let in_flight_bytes = self.count_in_flight_bytes();
            match &mut self.sender {
                Sender::Delay(controller) => {
                    controller.in_flight_bytes = in_flight_bytes;
                    controller.handle_ack(now, sent, PACKET_SIZE);
                }
                Sender::LossBased(window, _) => *window += PACKET_SIZE.pow(2) / *window,
            }
        }
    }
}

/// Runs one saturating flow for each of `configs`. `None` stands for a loss-based one.
fn run_flows(link: Link, configs: &[Option<DelayConfig>]) -> Outcome {
    let (start, mut random) = (Instant::now(), fastrand::Rng::with_seed(1));
    let create_flow = |config: &Option<_>| Flow {
        sender: config.map_or(Sender::LossBased(4 << 20, start), |config| {
            Sender::Delay(create_controller(config, start).into())
        }),
        packets: VecDeque::new(),
        losses: VecDeque::new(),
        delivered_bytes: 0,
    };
    let mut flows: Vec<_> = configs.iter().map(create_flow).collect();
    let (mut now, mut idle_at, mut stall_at) = (start, start, start);
    let (mut sent_count, mut overflow_count, mut total_wait) = (0, 0, Duration::ZERO);
    let (mut jitter, mut jitter_changes_at) = (Duration::ZERO, start);
    while now < start + RUN_TIME {
        now += STEP;
        if now >= jitter_changes_at && link.jitter_ms > 0.0 {
            jitter = Duration::from_secs_f64((random.f64() + random.f64()) * link.jitter_ms / 1e3);
            jitter_changes_at = now + JITTER_INTERVAL;
        }
        if now == start + RUN_TIME / 2 {
            (sent_count, overflow_count, total_wait) = Default::default();
            flows.iter_mut().for_each(|flow| flow.delivered_bytes = 0);
        }
        if now >= stall_at && link.mean_stall_ms > 0.0 {
            let mut sample =
                || Duration::from_secs_f64(-random.f64().ln() * link.mean_stall_ms / 1e3);
            idle_at = idle_at.max(now) + sample();
            stall_at = idle_at + sample();
        }
        flows.iter_mut().for_each(|flow| flow.receive_acks(now));
        // A host sends at most 580 MB/s.
        for _ in 0..8 * flows.len() {
            let index = random.usize(..flows.len());
            let flow = &mut flows[index];
            if flow.count_in_flight_bytes() >= flow.get_window() {
                continue;
            }
            let wait = idle_at.saturating_duration_since(now);
            let is_dropped = random.f64() < link.loss;
            let is_overflow = !is_dropped && wait.as_secs_f64() * 1e3 > link.queue_ms;
            if is_dropped || is_overflow {
                flow.losses.push_back((now, now + (wait + BASE_RTT) * 3 / 2));
            } else {
                idle_at = now + wait + Duration::from_secs_f64(PACKET_SIZE as f64 / link.rate);
                flow.packets.push_back((now, now + wait + BASE_RTT + jitter));
            }
            sent_count += 1;
            overflow_count += u32::from(is_overflow);
            total_wait += wait;
        }
    }
    let capacity = link.rate * RUN_TIME.as_secs_f64() / 2.0;
    Outcome {
        shares: flows.iter().map(|flow| flow.delivered_bytes as f64 / capacity).collect(),
        overflow_ratio: f64::from(overflow_count) / f64::from(sent_count),
        queue_ms: total_wait.as_secs_f64() * 1e3 / f64::from(sent_count),
    }
}

#[test]
fn narrow_link_is_filled_and_shared_evenly_with_a_short_delay_and_little_overflow() {
    for (queue_ms, flow_count) in [(2.0, 1), (5.0, 2), (200.0, 1), (200.0, 2)] {
        let outcome = run_flows(Link { queue_ms, ..NARROW }, &vec![INTERACTIVE; flow_count]);
        assert!(outcome.shares.iter().all(|share| share * flow_count as f64 > 0.8), "{outcome:?}");
        assert!(outcome.queue_ms < 6.0 && outcome.overflow_ratio < 0.1, "{outcome:?}");
    }
}

#[test]
fn random_loss_does_not_reduce_the_rate() {
    for link in [NARROW, WIDE] {
        for loss in [0.01, 0.3, 0.5] {
            let outcome = run_flows(Link { loss, ..link }, &[INTERACTIVE]);
            assert!(outcome.shares[0] > 0.9 && outcome.queue_ms < 6.0, "loss {loss}: {outcome:?}");
        }
    }
}

#[test]
fn host_that_stalls_half_of_the_time_does_not_collapse_a_lossy_path() {
    for mean_stall_ms in [2.0, 10.0, 40.0] {
        let outcome = run_flows(Link { loss: 0.3, mean_stall_ms, ..WIDE }, &[INTERACTIVE]);
        assert!(outcome.shares[0] > 0.3, "stalls of {mean_stall_ms} ms: {outcome:?}");
    }
}

#[test]
fn neither_it_nor_a_loss_based_flow_starves_the_other() {
    for queue_ms in [2.0, 50.0, 200.0] {
        let outcome = run_flows(Link { queue_ms, ..NARROW }, &[INTERACTIVE, None]);
        assert!(outcome.shares.iter().all(|&share| share > 0.08), "{queue_ms} ms: {outcome:?}");
    }
}

#[test]
fn bulk_flow_yields_to_an_interactive_one() {
    let outcome = run_flows(NARROW, &[INTERACTIVE, Some(DelayConfig::BULK)]);
    assert!(outcome.shares[0] > 2.0 * outcome.shares[1], "{outcome:?}");
}

#[test]
fn jitter_leaves_a_bulk_flow_most_of_the_rate_of_an_interactive_one() {
    for jitter_ms in [2.0, 3.0] {
        let [interactive, bulk] = [INTERACTIVE, Some(DelayConfig::BULK)]
            .map(|config| run_flows(Link { jitter_ms, ..WIDE }, &[config]).shares[0]);
        assert!(bulk > 0.7 * interactive, "jitter of {jitter_ms} ms: {bulk} and {interactive}");
    }
}

#[test]
fn idle_path_sends_a_full_request_without_pacing_up_to_the_window() {
    let now = Instant::now();
    let mut controller = create_controller(DelayConfig::INTERACTIVE, now);
    controller.on_sent(now, 1 << 20, 1);
    assert_eq!(controller.window(), UNLIMITED_WINDOW);
    controller.on_sent(now, 1 << 20, 2);
    assert_eq!(controller.window(), DelayConfig::INTERACTIVE.initial_window);
}

#[test]
fn descheduled_peer_and_outage_do_not_reduce_the_window() {
    let start = Instant::now();
    let mut controller = create_controller(DelayConfig::INTERACTIVE, start);
    controller.in_flight_bytes = 1 << 19;
    controller.handle_ack(start + BASE_RTT, start, PACKET_SIZE);
    for index in 0..100 {
        let now = start + Duration::from_millis(200) + STEP * index;
        controller.on_congestion_event(now, start, true, MAX_WINDOW);
        controller.handle_ack(now, start, 25_000);
    }
    assert_eq!(controller.window, DelayConfig::INTERACTIVE.initial_window);
}

#[test]
fn light_load_regains_the_initial_window() {
    let start = Instant::now();
    let mut controller = create_controller(DelayConfig::INTERACTIVE, start);
    controller.set_window(start, MIN_WINDOW, true);
    for sent in (0..100).map(|index| start + Duration::from_millis(100) * index) {
        controller.handle_ack(sent + BASE_RTT, sent, 100);
    }
    assert_eq!(controller.window, DelayConfig::INTERACTIVE.initial_window);
}

#[test]
fn due_ack_passes_pacing_and_the_window_until_twice_that_is_in_flight() {
    let now = Instant::now();
    let mut controller = create_controller(DelayConfig::INTERACTIVE, now);
    controller.set_window(now, MIN_WINDOW, true);
    controller.on_sent(now, MIN_WINDOW, 1);
    assert_eq!(controller.window(), MIN_WINDOW);
    controller.signals.is_ack_due.store(true, Relaxed);
    assert_eq!(controller.window(), UNLIMITED_WINDOW);
    controller.on_sent(now, MIN_WINDOW, 2);
    assert_eq!(controller.window(), MIN_WINDOW);
}

#[test]
fn share_of_the_uplink_replaces_the_window_up_to_four_times_its_size() {
    let now = Instant::now();
    let mut controller = create_controller(DelayConfig::INTERACTIVE, now);
    controller.set_window(now, 50_000, true);
    for (share, expected) in [(0, 50_000), (1, MIN_WINDOW), (80_000, 80_000), (900_000, 200_000)] {
        controller.signals.shared_window.store(share, Relaxed);
        assert_eq!(controller.window(), expected);
    }
}

#[test]
fn connections_of_a_node_keep_their_rate_under_the_jitter_of_a_busy_host() {
    for config in [DelayConfig::INTERACTIVE, DelayConfig::BULK] {
        let outcome = run_flows(Link { jitter_ms: 8.0, ..WIDE }, &[Some(config.to_node_config())]);
        assert!(outcome.shares[0] > 0.8, "{outcome:?}");
    }
}

#[test]
fn connections_of_a_node_share_a_narrow_link_with_a_bounded_queue() {
    let outcome = run_flows(NARROW, &[Some(DelayConfig::INTERACTIVE.to_node_config()); 2]);
    assert!(outcome.shares.iter().all(|&share| share > 0.4), "{outcome:?}");
    assert!(outcome.queue_ms < 25.0, "{outcome:?}");
}
