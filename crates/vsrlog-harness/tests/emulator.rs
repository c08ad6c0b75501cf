//! Each effect of the network emulator, through a real emulator process and real sockets.
//!
//! Load can only delay a packet, so these tests check lower bounds on time and never upper bounds.
//! Statistical bounds are more than five standard deviations wide.

use std::io::{ErrorKind, Write};
use std::net::{SocketAddr, UdpSocket};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use quinn_udp::{Transmit, UdpSocketState};
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use vsrlog_harness::emulator::{
    BandwidthLimit, BurstLoss, Emulator, EmulatorConfig, LinkRule, Node, PacketCounters, Rules,
};

const TIMEOUT: Duration = Duration::from_secs(60);
const CLIENTS: Node = Node::Clients(0);
const REPLICA: Node = Node::Replica(0);

/// So few packets are in flight at once that the kernel's default buffers hold them.
const WINDOW_PACKET_COUNT: usize = 32;

fn create_command() -> Command {
    Command::new(env!("CARGO_BIN_EXE_vsrlog-emulator"))
}

fn bind_socket() -> UdpSocket {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket
}

fn receive_packet(socket: &UdpSocket) -> (Vec<u8>, SocketAddr) {
    let mut buffer = [0; 10_000];
    let (size, sender) = socket.recv_from(&mut buffer).unwrap();
    (buffer[..size].to_vec(), sender)
}

/// Each packet repeats its 4-byte index.
fn create_packets(packet_count: u32, size: usize) -> Vec<Vec<u8>> {
    let create_packet = |index: u32| index.to_le_bytes().into_iter().cycle().take(size).collect();
    (0..packet_count).map(create_packet).collect()
}

fn get_indexes(packets: &[Vec<u8>]) -> Vec<u32> {
    packets.iter().map(|packet| u32::from_le_bytes(*packet.first_chunk().unwrap())).collect()
}

fn create_rules(sender: Node, receiver: Node, rule: LinkRule) -> Rules {
    let mut rules = Rules::default();
    *rules.get_link_mut(sender, receiver) = rule;
    rules
}

/// An emulator in front of two sockets that stand for replicas, and one client socket.
struct Fixture {
    emulator: Emulator,
    replicas: [UdpSocket; 2],
    client: UdpSocket,
    /// The clients' route to replica 0.
    route: SocketAddr,
    counters: Vec<PacketCounters>,
}

impl Fixture {
    fn start_with_config(rules: &Rules, edit_config: impl FnOnce(&mut EmulatorConfig)) -> Self {
        let replicas = [bind_socket(), bind_socket()];
        let addresses = replicas.iter().map(|socket| socket.local_addr().unwrap()).collect();
        let mut config = EmulatorConfig::new(addresses, 1, 1);
        config.thread_count = 3;
        edit_config(&mut config);
        let emulator = Emulator::start_process(create_command(), config, rules).unwrap();
        let route = emulator.get_addresses(CLIENTS)[0];
        Self { emulator, replicas, client: bind_socket(), route, counters: Vec::new() }
    }

    /// Applies `rule` from the clients to replica 0.
    fn start_with_rule(rule: LinkRule) -> Self {
        Self::start_with_config(&create_rules(CLIENTS, REPLICA, rule), |_| {})
    }

    fn sum_counter(&self, get_counter: impl Fn(&PacketCounters) -> u64) -> u64 {
        self.counters.iter().map(get_counter).sum()
    }

    fn wait_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        let deadline = Instant::now() + TIMEOUT;
        while !is_done(self) {
            assert!(Instant::now() < deadline, "timeout; last counters {:?}", self.counters.last());
            std::thread::sleep(Duration::from_micros(500));
            self.counters.push(self.emulator.take_counters().unwrap().packets);
        }
    }

    /// Calls `send`, waits until each of its `packet_count` packets has been delivered or dropped,
    /// and returns the number of deliveries.
    fn count_deliveries(&mut self, packet_count: usize, send: impl FnOnce(&Self)) -> u64 {
        let count_finished = |counters: &PacketCounters| {
            counters.delivered
                + counters.dropped_by_cut
                + counters.dropped_by_loss
                + counters.dropped_by_mtu
                + counters.dropped_by_bandwidth
                + counters.count_unintended_drops()
        };
        let expected_count = self.sum_counter(|counters| counters.received) + packet_count as u64;
        let delivered_before = self.sum_counter(|counters| counters.delivered);
        send(self);
        self.wait_until(|fixture| {
            fixture.sum_counter(count_finished)
                == expected_count + fixture.sum_counter(|counters| counters.duplicated)
        });
        self.sum_counter(|counters| counters.delivered) - delivered_before
    }

    /// Sends `packets` from the client, one by one, and returns what replica 0 receives.
    fn relay_packets(&mut self, packets: &[Vec<u8>]) -> Vec<Vec<u8>> {
        let mut received = Vec::new();
        for window in packets.chunks(WINDOW_PACKET_COUNT) {
            let delivery_count = self.count_deliveries(window.len(), |fixture| {
                for packet in window {
                    fixture.client.send_to(packet, fixture.route).unwrap();
                }
            });
            received.extend((0..delivery_count).map(|_| receive_packet(&self.replicas[0]).0));
        }
        received
    }

    /// Like `relay_packets`, but sends each window as one GSO batch.
    fn relay_batches(&mut self, packets: &[Vec<u8>]) -> Vec<Vec<u8>> {
        let state = UdpSocketState::new((&self.client).into()).unwrap();
        let mut received = Vec::new();
        for window in packets.chunks(WINDOW_PACKET_COUNT.min(state.max_gso_segments())) {
            let delivery_count = self.count_deliveries(window.len(), |fixture| {
                let transmit = Transmit {
                    destination: fixture.route,
                    ecn: None,
                    contents: &window.concat(),
                    segment_size: Some(window[0].len()),
                    src_ip: None,
                };
                state.try_send((&fixture.client).into(), &transmit).unwrap();
            });
            received.extend((0..delivery_count).map(|_| receive_packet(&self.replicas[0]).0));
        }
        received
    }

    /// Sends a packet from `source` to replica 0, and returns the sender that the replica sees.
    fn find_upstream_address(&mut self, source: &UdpSocket) -> SocketAddr {
        self.count_deliveries(1, |fixture| _ = source.send_to(b"request", fixture.route).unwrap());
        receive_packet(&self.replicas[0]).1
    }
}

#[test]
fn perfect_link_preserves_content_sizes_and_order() {
    let mut fixture = Fixture::start_with_rule(LinkRule::default());
    let packets: Vec<Vec<u8>> = (0..=1472).map(|size| vec![size as u8; size]).collect();
    assert_eq!(fixture.relay_packets(&packets), packets);
    let mut batch = create_packets(32, 1400);
    batch[31].truncate(7);
    assert_eq!(fixture.relay_batches(&batch), batch);
    let byte_count: usize = packets.iter().chain(&batch).map(Vec::len).sum();
    assert_eq!(fixture.sum_counter(|counters| counters.delivered_bytes), byte_count as u64);
}

#[test]
fn each_source_socket_gets_its_own_answers_from_the_route_address() {
    let mut fixture = Fixture::start_with_rule(LinkRule::default());
    let sources = [bind_socket(), bind_socket()];
    let upstreams = sources.each_ref().map(|source| fixture.find_upstream_address(source));
    assert_eq!(fixture.find_upstream_address(&sources[0]), upstreams[0]);
    for (index, (source, upstream)) in (0..).zip(sources.iter().zip(upstreams)) {
        bind_socket().send_to(b"not from the replica", upstream).unwrap();
        fixture.replicas[0].send_to(&[index], upstream).unwrap();
        assert_eq!(receive_packet(source), (vec![index], fixture.route));
    }
}

#[test]
fn delay_applies_in_each_direction() {
    let (forward, backward) = (Duration::from_millis(20), Duration::from_millis(50));
    let mut rules = Rules::default();
    rules.get_link_mut(CLIENTS, REPLICA).delay = forward;
    rules.get_link_mut(REPLICA, CLIENTS).delay = backward;
    let fixture = Fixture::start_with_config(&rules, |_| {});
    let start = Instant::now();
    fixture.client.send_to(b"request", fixture.route).unwrap();
    let (_, upstream) = receive_packet(&fixture.replicas[0]);
    assert!(start.elapsed() >= forward);
    let start = Instant::now();
    fixture.replicas[0].send_to(b"reply", upstream).unwrap();
    receive_packet(&fixture.client);
    assert!(start.elapsed() >= backward);
}

#[test]
fn jitter_preserves_order() {
    let jitter = Duration::from_millis(5);
    let mut fixture = Fixture::start_with_rule(LinkRule { jitter, ..LinkRule::default() });
    let packets = create_packets(640, 100);
    let start = Instant::now();
    assert_eq!(fixture.relay_packets(&packets), packets);
    assert_eq!(fixture.relay_batches(&packets), packets);
    assert!(start.elapsed() >= 40 * jitter / 2, "each of 40 windows waits for its highest jitter");
}

#[test]
fn lowering_the_delay_does_not_reorder_packets_in_flight() {
    let delay = Duration::from_millis(200);
    let mut fixture = Fixture::start_with_rule(LinkRule { delay, ..LinkRule::default() });
    fixture.client.send_to(b"first", fixture.route).unwrap();
    fixture.wait_until(|fixture| fixture.sum_counter(|counters| counters.received) == 1);
    fixture.emulator.set_rules(&Rules::default()).unwrap();
    fixture.client.send_to(b"second", fixture.route).unwrap();
    assert_eq!(receive_packet(&fixture.replicas[0]).0, b"first");
    assert_eq!(receive_packet(&fixture.replicas[0]).0, b"second");
}

#[test]
fn random_loss_is_decided_per_packet_within_a_batch() {
    let rule = LinkRule { loss_probability: 0.3, ..LinkRule::default() };
    let mut fixture = Fixture::start_with_rule(rule);
    let packets = create_packets(6400, 1400);
    let received = fixture.relay_batches(&packets);
    let indexes = get_indexes(&received);
    assert!((4280..4680).contains(&received.len()), "received {} of 6400", received.len());
    assert!(indexes.iter().zip(&received).all(|(&index, got)| *got == packets[index as usize]));
    let gap_count = indexes.windows(2).filter(|pair| pair[1] > pair[0] + 1).count();
    assert!((1190..1500).contains(&gap_count), "{gap_count} gaps, expected 6400 * 0.7 * 0.3");
    let lost_count = fixture.sum_counter(|counters| counters.dropped_by_loss);
    assert_eq!(lost_count as usize, 6400 - received.len());
}

#[test]
fn burst_loss_drops_consecutive_packets() {
    let burst_loss = Some(BurstLoss { start_probability: 0.1, mean_packet_count: 10.0 });
    let mut fixture = Fixture::start_with_rule(LinkRule { burst_loss, ..LinkRule::default() });
    let indexes = get_indexes(&fixture.relay_batches(&create_packets(12_800, 100)));
    let burst_count = indexes.windows(2).filter(|pair| pair[1] > pair[0] + 1).count();
    let mean_length = (12_800 - indexes.len()) as f64 / burst_count as f64;
    assert!((540..740).contains(&burst_count), "{burst_count} bursts, expected 640");
    assert!((8.0..12.0).contains(&mean_length), "mean burst length {mean_length}");
}

#[test]
fn duplication_delivers_packets_twice() {
    let rule = LinkRule { duplicate_probability: 0.5, ..LinkRule::default() };
    let mut fixture = Fixture::start_with_rule(rule);
    let packets = create_packets(1600, 200);
    let mut received = fixture.relay_batches(&packets);
    assert!((2290..2510).contains(&received.len()), "received {} for 1600", received.len());
    received.dedup();
    assert_eq!(received, packets);
}

#[test]
fn reordering_lets_later_packets_pass() {
    let mut fixture = Fixture::start_with_rule(LinkRule {
        reorder_probability: 0.25,
        reorder_delay: Duration::from_millis(2),
        ..LinkRule::default()
    });
    let mut indexes = get_indexes(&fixture.relay_batches(&create_packets(1600, 100)));
    assert!(!indexes.is_sorted());
    indexes.sort_unstable();
    assert_eq!(indexes, (0..1600).collect::<Vec<_>>());
    assert!((310..490).contains(&fixture.sum_counter(|counters| counters.reordered)));
}

#[test]
fn corruption_flips_one_bit_or_truncates() {
    let rule = LinkRule { corrupt_probability: 0.5, ..LinkRule::default() };
    let mut fixture = Fixture::start_with_rule(rule);
    let packets = create_packets(3200, 20);
    let received = fixture.relay_batches(&packets);
    assert_eq!(received.len(), packets.len());
    let (mut flipped_count, mut truncated_count) = (0, 0);
    for (sent, received) in packets.iter().zip(&received) {
        let bit_count: u32 = sent.iter().zip(received).map(|(a, b)| (a ^ b).count_ones()).sum();
        match (bit_count, received.len()) {
            (0, 20) => {}
            (1, 20) => flipped_count += 1,
            (0, ..20) => truncated_count += 1,
            _ => panic!("sent {sent:?}, received {received:?}"),
        }
    }
    assert!((670..930).contains(&flipped_count) && (670..930).contains(&truncated_count));
    assert_eq!(fixture.sum_counter(|counters| counters.corrupted), flipped_count + truncated_count);
}

#[test]
fn mtu_drops_larger_payloads() {
    let mut fixture = Fixture::start_with_rule(LinkRule::default());
    let packets = [1472, 1473, 8972, 8973].map(|size| vec![0; size]);
    assert_eq!(fixture.relay_packets(&packets), packets[..1]);
    let mut rules = Rules::default();
    rules.mtu = 9000;
    fixture.emulator.set_rules(&rules).unwrap();
    assert_eq!(fixture.relay_packets(&packets), packets[..3]);
    assert_eq!(fixture.sum_counter(|counters| counters.dropped_by_mtu), 4);
}

#[test]
fn bandwidth_limit_paces_packets_and_bounds_its_queue() {
    let bandwidth = Some(BandwidthLimit { bytes_per_second: 100_000, queue_bytes: 10_000 });
    let mut fixture = Fixture::start_with_rule(LinkRule { bandwidth, ..LinkRule::default() });
    let packets = create_packets(32, 972);
    let start = Instant::now();
    assert_eq!(fixture.relay_batches(&packets), packets[..10]);
    assert!(start.elapsed() >= Duration::from_millis(100));
    assert_eq!(fixture.sum_counter(|counters| counters.dropped_by_bandwidth), 22);
}

#[test]
fn ingress_limit_is_shared_by_all_senders_to_one_replica() {
    let limit = BandwidthLimit { bytes_per_second: 100_000, queue_bytes: 1_000_000 };
    let mut rules = Rules::default();
    rules.set_ingress_limit(REPLICA, Some(limit));
    let mut fixture = Fixture::start_with_config(&rules, |_| {});
    let start = Instant::now();
    let delivery_count = fixture.count_deliveries(20, |fixture| {
        let peer_route = fixture.emulator.get_addresses(Node::Replica(1))[0];
        for _ in 0..10 {
            fixture.client.send_to(&[0; 972], fixture.route).unwrap();
            fixture.replicas[1].send_to(&[0; 972], peer_route).unwrap();
        }
    });
    assert_eq!(delivery_count, 20);
    assert!(start.elapsed() >= Duration::from_millis(200));
}

#[test]
fn egress_limit_is_shared_by_all_links_of_one_sender_and_bounds_its_queue() {
    let limit = BandwidthLimit { bytes_per_second: 10_000, queue_bytes: 10_000 };
    let mut rules = Rules::default();
    rules.set_egress_limit(CLIENTS, Some(limit));
    let mut fixture = Fixture::start_with_config(&rules, |_| {});
    let start = Instant::now();
    let delivery_count = fixture.count_deliveries(20, |fixture| {
        for route in fixture.emulator.get_addresses(CLIENTS).repeat(10) {
            fixture.client.send_to(&[0; 972], route).unwrap();
        }
    });
    assert!(start.elapsed() >= delivery_count as u32 * Duration::from_millis(100));
    let dropped_bytes = fixture.sum_counter(|counters| counters.dropped_by_bandwidth_bytes);
    assert!((10..20).contains(&delivery_count), "{delivery_count} of 20 packets were delivered");
    assert_eq!(dropped_bytes, (20 - delivery_count) * 972);
}

#[test]
fn mtu_of_a_link_lowers_that_of_the_network_and_never_raises_it() {
    let packets = [1372, 1373, 1472, 1473].map(|size| vec![0; size]);
    for (mtu, expected_count) in [(1400, 1), (9000, 3)] {
        let mut fixture =
            Fixture::start_with_rule(LinkRule { mtu: Some(mtu), ..LinkRule::default() });
        assert_eq!(fixture.relay_packets(&packets), packets[..expected_count]);
    }
}

#[test]
fn cut_affects_one_direction_whichever_node_opened_the_flow() {
    let mut fixture = Fixture::start_with_rule(LinkRule::default());
    let peer = bind_socket();
    let peer_route = fixture.emulator.get_addresses(Node::Replica(1))[0];
    let route_to_peer = fixture.emulator.get_addresses(REPLICA)[1];
    let cut = LinkRule { is_cut: true, ..LinkRule::default() };
    fixture.emulator.set_rules(&create_rules(REPLICA, Node::Replica(1), cut)).unwrap();

    let send_packet = |fixture: &mut Fixture, socket: &UdpSocket, destination| {
        fixture.count_deliveries(1, |_| _ = socket.send_to(b"packet", destination).unwrap())
    };
    let replica = fixture.replicas[0].try_clone().unwrap();
    assert_eq!(send_packet(&mut fixture, &peer, peer_route), 1);
    let (_, upstream) = receive_packet(&replica);
    assert_eq!(send_packet(&mut fixture, &replica, upstream), 0);
    assert_eq!(send_packet(&mut fixture, &replica, route_to_peer), 0);
    assert_eq!(fixture.sum_counter(|counters| counters.dropped_by_cut), 2);

    fixture.emulator.set_rules(&Rules::default()).unwrap();
    assert_eq!(send_packet(&mut fixture, &replica, upstream), 1);
    assert_eq!(receive_packet(&peer).0, b"packet");
}

#[test]
fn rules_apply_to_the_first_packet_after_they_are_set() {
    let mut fixture = Fixture::start_with_rule(LinkRule::default());
    for is_cut in [true, false].repeat(50) {
        let rule = LinkRule { is_cut, ..LinkRule::default() };
        fixture.emulator.set_rules(&create_rules(CLIENTS, REPLICA, rule)).unwrap();
        assert_eq!(fixture.relay_packets(&create_packets(1, 4)).is_empty(), is_cut);
    }
}

#[test]
fn dead_replica_causes_no_icmp_error_and_is_reachable_after_its_restart() {
    let mut fixture = Fixture::start_with_rule(LinkRule::default());
    // A connected socket ignores other senders, so the kernel answers the emulator with ICMP errors
    // as for a closed port, while no other process can take the port.
    let client = fixture.client.try_clone().unwrap();
    let upstream = fixture.find_upstream_address(&client);
    fixture.replicas[0].connect(client.local_addr().unwrap()).unwrap();
    client.connect(fixture.route).unwrap();
    client.set_nonblocking(true).unwrap();
    for _ in 0..10 {
        assert_eq!(fixture.count_deliveries(1, |_| _ = client.send(b"lost").unwrap()), 1);
        assert_eq!(client.recv(&mut [0; 8]).unwrap_err().kind(), ErrorKind::WouldBlock);
    }
    fixture.replicas[0].connect(upstream).unwrap();
    client.send(b"received").unwrap();
    assert_eq!(receive_packet(&fixture.replicas[0]).0, b"received");
}

#[test]
fn idle_flow_expires_and_reopens() {
    let mut fixture = Fixture::start_with_config(&Rules::default(), |config| {
        config.flow_idle_timeout = Duration::from_millis(20);
    });
    for expired_count in 1..=2 {
        assert_eq!(fixture.relay_packets(&create_packets(1, 4)).len(), 1);
        fixture.wait_until(|fixture| {
            fixture.sum_counter(|counters| counters.flows_expired) == expired_count
        });
    }
    assert_eq!(fixture.sum_counter(|counters| counters.flows_opened), 2);
}

#[test]
fn full_flow_table_evicts_the_least_recently_active_flow() {
    let mut fixture = Fixture::start_with_config(&Rules::default(), |config| {
        (config.thread_count, config.max_flow_count) = (1, 4);
    });
    let active_source = bind_socket();
    let upstream = fixture.find_upstream_address(&active_source);
    for source in &(0..20).map(|_| bind_socket()).collect::<Vec<_>>() {
        fixture.find_upstream_address(source);
        assert_eq!(fixture.find_upstream_address(&active_source), upstream);
    }
    assert_eq!(fixture.sum_counter(|counters| counters.flows_opened), 21);
    assert_eq!(fixture.sum_counter(|counters| counters.flows_evicted), 17);
}

#[test]
fn delayed_packets_stay_within_the_memory_limit() {
    let rule = LinkRule { delay: Duration::from_secs(60), ..LinkRule::default() };
    let mut fixture = Fixture::start_with_config(&create_rules(CLIENTS, REPLICA, rule), |config| {
        config.max_queued_bytes_per_thread = 10 * 1024;
    });
    for packet in create_packets(30, 1024) {
        fixture.client.send_to(&packet, fixture.route).unwrap();
    }
    fixture.wait_until(|fixture| fixture.sum_counter(|counters| counters.received) == 30);
    assert_eq!(fixture.sum_counter(|counters| counters.dropped_by_memory_limit), 20);
}

#[test]
fn stalled_emulator_reports_its_lateness_and_kernel_drops() {
    const PACKET_COUNT: u64 = 30_000;
    let mut fixture = Fixture::start_with_rule(LinkRule::default());
    let pid = Pid::from_raw(fixture.emulator.get_process_id() as i32).unwrap();
    kill_process(pid, Signal::STOP).unwrap();
    assert!(waitpid(Some(pid), WaitOptions::UNTRACED).unwrap().unwrap().1.stopped());
    for _ in 0..PACKET_COUNT {
        fixture.client.send_to(&[0; 1400], fixture.route).unwrap();
    }
    std::thread::sleep(Duration::from_millis(100));
    kill_process(pid, Signal::CONT).unwrap();
    receive_packet(&fixture.replicas[0]);

    let counters = fixture.emulator.take_counters().unwrap();
    assert!(counters.lateness_max_us >= 100_000, "{counters:?}");
    assert!(counters.packets.dropped_by_kernel > 0, "{counters:?}");
    fixture.counters.push(counters.packets);
    fixture.wait_until(|fixture| {
        fixture.sum_counter(|counters| counters.received + counters.dropped_by_kernel)
            == PACKET_COUNT
    });
}

#[test]
fn invalid_rules_are_rejected_and_change_nothing() {
    let mut fixture = Fixture::start_with_rule(LinkRule::default());
    let cut = LinkRule { is_cut: true, ..LinkRule::default() };
    let bandwidth = Some(BandwidthLimit { bytes_per_second: 0, queue_bytes: 1 });
    for (receiver, rule, expected) in [
        (REPLICA, LinkRule { loss_probability: f64::NAN, ..cut }, "loss_probability is NaN"),
        (REPLICA, LinkRule { delay: Duration::from_secs(61), ..cut }, "delay is 61s"),
        (REPLICA, LinkRule { reorder_probability: 0.1, ..cut }, "reorder_delay is zero"),
        (REPLICA, LinkRule { bandwidth, ..cut }, "bytes_per_second is 0"),
        (Node::Replica(2), cut, "Replica(2) does not exist"),
    ] {
        let error = fixture.emulator.set_rules(&create_rules(CLIENTS, receiver, rule)).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
    assert_eq!(fixture.relay_packets(&create_packets(1, 4)).len(), 1);
}

#[test]
fn invalid_configuration_is_rejected() {
    let socket = bind_socket();
    let valid = EmulatorConfig::new(vec![socket.local_addr().unwrap()], 1, 1);
    let replica_addresses = vec!["127.0.0.1:0".parse().unwrap()];
    for (config, expected) in [
        (EmulatorConfig { replica_addresses, ..valid.clone() }, "is not a loopback port"),
        (EmulatorConfig { thread_count: 0, ..valid.clone() }, "thread_count is 0"),
        (EmulatorConfig { max_flow_count: 0, ..valid }, "max_flow_count is 0"),
    ] {
        let error = Emulator::start_process(create_command(), config, &Rules::default()).err();
        assert!(error.unwrap().to_string().contains(expected));
    }
}

#[test]
fn running_process_exits_when_its_input_closes() {
    let socket = bind_socket();
    let config = EmulatorConfig::new(vec![socket.local_addr().unwrap()], 1, 1);
    let request = serde_json::json!({ "config": config, "rules": Rules::default() });
    let mut child = create_command().stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    writeln!(child.stdin.take().unwrap(), "{request}").unwrap();
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success() && output.stdout.starts_with(br#"{"Ok":"#), "{output:?}");
}

#[test]
fn handle_reports_that_the_process_was_killed() {
    let mut fixture = Fixture::start_with_rule(LinkRule::default());
    let pid = Pid::from_raw(fixture.emulator.get_process_id() as i32).unwrap();
    kill_process(pid, Signal::KILL).unwrap();
    let error = fixture.emulator.take_counters().unwrap_err();
    assert_eq!(error.to_string(), "the emulator has exited");
}
