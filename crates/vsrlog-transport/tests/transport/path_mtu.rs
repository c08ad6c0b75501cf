//! The size of packets on paths with different, changing and lossy MTUs.

use std::net::{Ipv6Addr, SocketAddr};
use std::time::Duration;

use vsrlog_format::message::TrafficClass;
use vsrlog_format::types::ReplicaId;
use vsrlog_harness::emulator::BurstLoss;

use crate::relay::{Conditions, Relay};
use crate::support::*;

const HEALTHY: Conditions =
    Conditions { delay: Duration::from_millis(1), loss_probability: 0.0, bottleneck: None };
const MESSAGE_SIZE: usize = 512 << 10;

/// Two replicas and a relay between them.
struct Path {
    dialer: Replica,
    relay: Relay,
    acceptor: Replica,
}

impl Path {
    fn connect(address: SocketAddr, configure: impl FnOnce(&Relay)) -> Self {
        let cluster = Cluster::new();
        let mut config = cluster.configure_replica(1, &[]);
        config.listen_address = address;
        let acceptor = Replica::start(config);
        let relay = Relay::start(acceptor.get_address(), HEALTHY);
        configure(&relay);
        let mut config = cluster.configure_replica(0, &[relay.address]);
        config.listen_address = address;
        let dialer = Replica::start(config);
        dialer.wait_for_connections(2);
        acceptor.wait_for_connections(2);
        Self { dialer, relay, acceptor }
    }

    /// Sends `count` large messages in each direction at once, and checks their arrival.
    fn exchange_messages(&self, count: u32) {
        self.exchange_messages_of_size(count, MESSAGE_SIZE);
    }

    fn exchange_messages_of_size(&self, count: u32, size: usize) {
        let create_message = |number| create_prepare(TrafficClass::Replication, number, size);
        let messages: Vec<_> = (0..count).map(create_message).collect();
        for message in &messages {
            self.dialer.transport.send_to_replica(ReplicaId(1), message.clone());
            self.acceptor.transport.send_to_replica(ReplicaId(0), message.clone());
        }
        for replica in [&self.dialer, &self.acceptor] {
            assert!(replica.receive_messages(messages.len()) == messages);
        }
    }

    fn wait_for_mtu(&self, mtu: usize) {
        wait_for_mtu(&self.relay, mtu, || self.exchange_messages(1));
    }

    fn count_fallbacks(&self) -> u64 {
        [&self.dialer, &self.acceptor]
            .iter()
            .map(|replica| replica.transport.get_statistics().mtu_fallback_count)
            .sum()
    }

    fn assert_no_reconnection(&self) {
        assert_eq!(self.dialer.transport.get_statistics().established_connection_count, 2);
    }
}

/// Waits until the full packets of `exchange_messages` are on average within 2% of what `mtu` allows.
fn wait_for_mtu(relay: &Relay, mtu: usize, exchange_messages: impl Fn()) {
    wait_until(|| {
        relay.take_counters();
        exchange_messages();
        let counters = relay.take_counters();
        counters.delivered_large_bytes * 100 > counters.delivered_large * (mtu as u64 - 28) * 98
    });
}

#[test]
fn replicas_find_the_mtu_of_their_path() {
    for address in [ANY_PORT, (Ipv6Addr::LOCALHOST, 0).into()] {
        for mtu in [1228, 1280, 1420, 1500, 4000, 9000] {
            let path = Path::connect(address, |relay| relay.set_mtu(mtu));
            path.wait_for_mtu(mtu);
            path.assert_no_reconnection();
        }
    }
}

#[test]
fn client_connection_finds_its_mtu_and_follows_a_drop() {
    let cluster = Cluster::new();
    let replica = cluster.start_replica(0, &[]);
    let relay = Relay::start(replica.get_address(), HEALTHY);
    relay.set_mtu(9000);
    let (client, address) = cluster.connect_client(&replica, relay.address);
    let exchange_messages = || {
        client.transport.send_to_replica(ReplicaId(0), create_request(1, MESSAGE_SIZE));
        assert!(replica.receive_messages(1) == [create_request(1, MESSAGE_SIZE)]);
        replica.transport.send_to_client(address.connection, create_reply(1, MESSAGE_SIZE));
        assert!(client.receive_messages(1) == [create_reply(1, MESSAGE_SIZE)]);
    };
    for mtu in [9000, 1500, 1280] {
        relay.set_mtu(mtu);
        wait_for_mtu(&relay, mtu, exchange_messages);
    }
    assert_eq!(replica.transport.get_statistics().established_connection_count, 1);
}

/// Fragments need 2 s without congestion or a late ACK, which a saturated path on a busy host never has.
fn exchange_messages_after_pause(path: &Path) {
    // The first ACK after 1 s ends the congestion.
    std::thread::sleep(Duration::from_millis(1_100));
    path.exchange_messages_of_size(1, 1);
    std::thread::sleep(Duration::from_millis(2_100));
    path.exchange_messages(3);
}

#[test]
fn coded_fragments_restore_packets_at_light_loss() {
    let path = Path::connect(ANY_PORT, |relay| relay.set_mtu(1500));
    path.wait_for_mtu(1500);
    path.relay.set_conditions(Conditions { loss_probability: 0.01, ..HEALTHY });

    wait_until(|| {
        exchange_messages_after_pause(&path);
        let losses = path.dialer.transport.get_counters().list_link_losses();
        matches!(losses[..], [(1, loss)] if loss.restored_packet_count >= 3)
    });

    path.assert_no_reconnection();
}

/// Fragments begin 2 s after the handshake. Then hardly any packet survives these faults.
#[test]
fn saturated_connection_with_fragments_survives_loss_and_a_drop_of_the_mtu() {
    for (mtu, loss_probability) in [(1500, 0.3), (1300, 0.0)] {
        let path = Path::connect(ANY_PORT, |relay| relay.set_mtu(1500));
        path.wait_for_mtu(1500);
        wait_until(|| {
            exchange_messages_after_pause(&path);
            path.dialer.transport.get_statistics().reassembled_packet_count >= 32
        });

        path.relay.set_mtu(mtu);
        path.relay.set_conditions(Conditions { loss_probability, ..HEALTHY });
        path.exchange_messages(20);

        path.assert_no_reconnection();
    }
}

/// Both windows are full and data waits behind them, so that no packet is small by chance.
#[test]
fn saturated_connection_follows_a_drop_of_the_mtu_and_its_return() {
    let path = Path::connect(ANY_PORT, |relay| relay.set_mtu(9000));
    path.wait_for_mtu(9000);
    path.relay.set_mtu(1400);
    path.exchange_messages(20);
    assert!(path.count_fallbacks() >= 2);
    path.wait_for_mtu(1400);
    path.relay.set_mtu(9000);
    path.wait_for_mtu(9000);
    path.assert_no_reconnection();
}

#[test]
fn connection_follows_an_mtu_that_drops_during_an_outage() {
    let path = Path::connect(ANY_PORT, |relay| relay.set_mtu(9000));
    path.wait_for_mtu(9000);
    path.relay.set_conditions(Conditions { loss_probability: 1.0, ..HEALTHY });
    std::thread::scope(|scope| {
        scope.spawn(|| path.exchange_messages(20));
        std::thread::sleep(Duration::from_millis(300));
        path.relay.set_mtu(1400);
        path.relay.set_conditions(HEALTHY);
    });
    path.assert_no_reconnection();
}

#[test]
fn lossy_path_finds_its_mtu_keeps_it_and_follows_a_drop() {
    for mtu in [1500, 9000] {
        for mean_packet_count in [None, Some(10.0), Some(100.0)] {
            let path = Path::connect(ANY_PORT, |relay| {
                relay.set_mtu(mtu);
                match mean_packet_count {
                    None => relay.set_conditions(Conditions { loss_probability: 0.3, ..HEALTHY }),
                    Some(mean_packet_count) => relay.set_burst_loss(BurstLoss {
                        start_probability: 0.3 / 0.7 / mean_packet_count,
                        mean_packet_count,
                    }),
                }
            });
            path.wait_for_mtu(mtu);
            (0..20).for_each(|_| path.exchange_messages(1));
            assert_eq!(path.count_fallbacks(), 0, "MTU {mtu}, bursts of {mean_packet_count:?}");
            path.relay.set_mtu(1400);
            path.wait_for_mtu(1400);
            path.assert_no_reconnection();
        }
    }
}
