//! Loss, outages, restarts and narrow links, through a relay.

use std::time::Duration;

use vsrlog_format::message::TrafficClass;
use vsrlog_format::types::ReplicaId;
use vsrlog_transport::{ClientEvent, CongestionControl, ConnectionError, ReplicaEvent};

use crate::relay::{Conditions, Relay};
use crate::support::*;

const HEALTHY: Conditions =
    Conditions { delay: Duration::from_millis(1), loss_probability: 0.0, bottleneck: None };
const LOSSY: Conditions = Conditions { loss_probability: 0.3, ..HEALTHY };
const CUT: Conditions = Conditions { loss_probability: 1.0, ..HEALTHY };

/// Returns replica 0, the relay through which it dials, and replica 1.
fn connect_pair(cluster: &Cluster, conditions: Conditions) -> (Replica, Relay, Replica) {
    let acceptor = cluster.start_replica(1, &[]);
    let relay = Relay::start(acceptor.get_address(), conditions);
    let dialer = cluster.start_replica(0, &[relay.address]);
    dialer.wait_for_connections(2);
    (dialer, relay, acceptor)
}

fn assert_delivery(
    source: &Replica,
    destination: &Replica,
    id: u8,
    traffic_class: TrafficClass,
    count: u32,
) {
    let get_size = |number| if number % 4 == 0 { 512 << 10 } else { 64 };
    let messages: Vec<_> =
        (0..count).map(|index| create_prepare(traffic_class, index, get_size(index))).collect();
    messages
        .iter()
        .for_each(|message| source.transport.send_to_replica(ReplicaId(id), message.clone()));
    assert_eq!(destination.receive_messages(messages.len()), messages);
}

fn assert_delivery_on_both_connections(dialer: &Replica, acceptor: &Replica, count: u32) {
    for traffic_class in [TrafficClass::Replication, TrafficClass::Bulk] {
        assert_delivery(dialer, acceptor, 1, traffic_class, count);
        assert_delivery(acceptor, dialer, 0, traffic_class, count);
    }
}

/// Drops the packets that a replica sends when it stops, as if it had been killed.
fn restart_silently(replica: Replica, relay: &Relay, is_destination: bool) -> Replica {
    relay.set_conditions(CUT);
    let replica = replica.restart();
    std::thread::sleep(Duration::from_millis(200));
    if is_destination {
        relay.set_destination(replica.get_address());
    }
    relay.set_conditions(HEALTHY);
    replica
}

#[test]
fn replicas_deliver_everything_at_30_percent_loss_without_reconnecting() {
    let (dialer, _relay, acceptor) = connect_pair(&Cluster::new(), LOSSY);
    assert_delivery_on_both_connections(&dialer, &acceptor, 100);
    let statistics = dialer.transport.get_statistics();
    assert_eq!(statistics.established_connection_count, 2);
    assert!(statistics.lost_packet_count > 1000);
}

#[test]
fn clients_connect_and_exchange_messages_at_30_percent_loss() {
    let cluster = Cluster::new();
    let replica = cluster.start_replica(0, &[]);
    let relay = Relay::start(replica.get_address(), LOSSY);
    for number in 0..20 {
        let (client, address) = cluster.connect_client(&replica, relay.address);
        client.transport.send_to_replica(ReplicaId(0), create_request(number, 100_000));
        assert_eq!(replica.receive_messages(1), [create_request(number, 100_000)]);
        replica.transport.send_to_client(address.connection, create_reply(number, 10));
        assert_eq!(client.receive_messages(1), [create_reply(number, 10)]);
    }
}

#[test]
fn short_outage_with_a_full_window_loses_nothing() {
    let (dialer, relay, acceptor) = connect_pair(&Cluster::new(), HEALTHY);
    relay.set_conditions(CUT);
    std::thread::scope(|scope| {
        scope.spawn(|| assert_delivery(&dialer, &acceptor, 1, TrafficClass::Replication, 40));
        std::thread::sleep(Duration::from_millis(500));
        relay.set_conditions(HEALTHY);
    });
    assert_eq!(dialer.transport.get_statistics().established_connection_count, 2);
}

#[test]
fn long_outage_is_reported_and_ends_with_a_new_connection() {
    let (dialer, relay, acceptor) = connect_pair(&Cluster::new(), HEALTHY);
    relay.set_conditions(CUT);
    let [error, _] = [&dialer, &acceptor].map(|replica| {
        replica.wait_for_event(|event| match event {
            ReplicaEvent::ReplicaDisconnected(_, error) => Some(error),
            _ => None,
        })
    });
    assert_eq!(error, ConnectionError::NoResponse(relay.address));
    relay.set_conditions(HEALTHY);
    dialer.wait_for_event(|event| matches!(event, ReplicaEvent::ReplicaConnected(_)).then_some(()));
    assert_delivery(&dialer, &acceptor, 1, TrafficClass::Replication, 4);
}

#[test]
fn silent_restart_of_the_acceptor_is_detected_by_a_reset() {
    let (dialer, relay, acceptor) = connect_pair(&Cluster::new(), HEALTHY);
    let acceptor = restart_silently(acceptor, &relay, true);
    dialer.wait_for_event(|event| {
        matches!(event, ReplicaEvent::ReplicaDisconnected(_, ConnectionError::Reset)).then_some(())
    });
    dialer.wait_for_connections(4);
    assert_delivery_on_both_connections(&dialer, &acceptor, 4);
}

#[test]
fn silent_restart_of_the_dialer_replaces_its_connections() {
    let (dialer, relay, acceptor) = connect_pair(&Cluster::new(), HEALTHY);
    let dialer = restart_silently(dialer, &relay, false);
    dialer.wait_for_connections(2);
    assert_delivery_on_both_connections(&dialer, &acceptor, 4);
}

#[test]
fn idle_clients_reconnect_after_a_silent_restart() {
    let cluster = Cluster::new();
    let replica = cluster.start_replica(0, &[]);
    let relay = Relay::start(replica.get_address(), HEALTHY);
    let config = cluster.configure_client(&[relay.address]);
    let clients: Vec<_> = (0..100).map(|_| cluster.start_client(config.clone())).collect();
    clients.iter().for_each(Client::wait_until_connected);
    let replica = restart_silently(replica, &relay, true);
    for (number, client) in (0..).zip(&clients) {
        client.wait_for_event(|event| {
            matches!(event, ClientEvent::Disconnected(_, ConnectionError::Reset)).then_some(())
        });
        client.wait_until_connected();
        client.transport.send_to_replica(ReplicaId(0), create_request(number, 10));
        assert_eq!(replica.receive_messages(1), [create_request(number, 10)]);
    }
}

#[test]
fn unknown_and_changed_addresses_are_dialed_once_they_are_set() {
    let cluster = Cluster::new();
    let mut config = cluster.configure_replica(0, &[ANY_PORT]);
    config.replica_addresses[1] = None;
    let dialer = Replica::start(config);
    let mut config = cluster.configure_client(&[]);
    config.replica_addresses = vec![None; 2];
    let clients: Vec<_> = (0..20).map(|_| cluster.start_client(config.clone())).collect();
    let mut acceptor = cluster.start_replica(1, &[]);
    for round in 1..=3 {
        acceptor = acceptor.restart();
        dialer.transport.set_replica_address(ReplicaId(1), acceptor.get_address()).unwrap();
        for client in &clients {
            client.transport.set_replica_address(ReplicaId(1), acceptor.get_address()).unwrap();
        }
        clients.iter().for_each(Client::wait_until_connected);
        dialer.wait_for_connections(2 * round);
        assert_delivery_on_both_connections(&dialer, &acceptor, 1);
    }
    for (id, address) in [(1, ANY_PORT), (15, acceptor.get_address())] {
        assert!(dialer.transport.set_replica_address(ReplicaId(id), address).is_err());
        assert!(clients[0].transport.set_replica_address(ReplicaId(id), address).is_err());
    }
}

#[test]
fn narrow_link_is_not_flooded() {
    let bottleneck = Some((12.5e6, Duration::from_millis(30)));
    let (dialer, relay, acceptor) =
        connect_pair(&Cluster::new(), Conditions { bottleneck, ..HEALTHY });
    assert_delivery(&dialer, &acceptor, 1, TrafficClass::Replication, 200);
    let (received, overflowed) = relay.take_byte_counts();
    assert!(overflowed < received / 2, "{overflowed} of {received} bytes overflowed the queue");
}

#[test]
fn every_congestion_controller_delivers_on_a_shared_narrow_link() {
    let (cluster, bottleneck) = (Cluster::new(), Some((12.5e6, Duration::from_millis(30))));
    let relay = Relay::start(ANY_PORT, Conditions { bottleneck, ..HEALTHY });
    let deliver_with = |algorithm| {
        let acceptor = cluster.start_replica(1, &[]);
        let mut config =
            cluster.configure_replica(0, &[relay.add_destination(acceptor.get_address())]);
        config.network.congestion_control = algorithm;
        let dialer = Replica::start(config);
        dialer.wait_for_connections(2);
        assert_delivery(&dialer, &acceptor, 1, TrafficClass::Replication, 20);
    };
    std::thread::scope(|scope| {
        for algorithm in
            [CongestionControl::Delay, CongestionControl::Cubic, CongestionControl::Bbr]
        {
            scope.spawn(move || deliver_with(algorithm));
        }
    });
}

#[test]
fn stock_socket_buffers_deliver_everything() {
    let cluster = Cluster::new();
    let start_replica = |id, addresses: &[_]| {
        let mut config = cluster.configure_replica(id, addresses);
        config.network.socket_buffer_size = 208 << 10;
        Replica::start(config)
    };
    let acceptor = start_replica(1, &[]);
    let dialer = start_replica(0, &[acceptor.get_address()]);
    dialer.wait_for_connections(2);
    assert_delivery_on_both_connections(&dialer, &acceptor, 200);
}

#[test]
fn stalled_thread_delays_no_other_and_causes_no_reconnection() {
    let cluster = Cluster::new();
    // The sink blocks the bulk thread for as long as `resume` is open.
    let (resume, stall) = crossbeam_channel::bounded::<()>(0);
    let (sender, traffic_classes) = crossbeam_channel::unbounded();
    let sink = move |event| {
        let ReplicaEvent::ReplicaMessages(_, batch) = event else { return };
        for traffic_class in batch.map(|message| message.payload.get_traffic_class()) {
            sender.send(traffic_class).unwrap();
            if traffic_class == TrafficClass::Bulk {
                let _ = stall.recv_timeout(TIMEOUT);
            }
        }
    };
    let acceptor = RunningTransport::start(cluster.configure_replica(1, &[]), sink).unwrap();
    let dialer = cluster.start_replica(0, &[acceptor.get_local_address()]);
    dialer.wait_for_connections(2);
    let send = |message| dialer.transport.send_to_replica(ReplicaId(1), message);
    (0..20).for_each(|number| send(create_prepare(TrafficClass::Bulk, number, 1 << 20)));
    assert_eq!(traffic_classes.recv_timeout(TIMEOUT), Ok(TrafficClass::Bulk));
    std::thread::sleep(Duration::from_millis(500));
    send(create_prepare(TrafficClass::Replication, 0, 1 << 20));
    assert_eq!(traffic_classes.recv_timeout(TIMEOUT), Ok(TrafficClass::Replication));

    drop(resume);
    (1..20).for_each(|_| assert_eq!(traffic_classes.recv_timeout(TIMEOUT), Ok(TrafficClass::Bulk)));
    assert_eq!(acceptor.get_statistics().established_connection_count, 2);
}

#[test]
fn restart_with_another_key_is_detected_before_the_silence_timeout() {
    let cluster = Cluster::new();
    let (dialer, relay, acceptor) = connect_pair(&cluster, HEALTHY);
    let client =
        cluster.start_client(cluster.configure_client(&[dialer.get_address(), relay.address]));
    client.wait_for_event(|event| {
        matches!(event, ClientEvent::Connected(ReplicaId(1))).then_some(())
    });

    relay.set_conditions(CUT);
    drop(acceptor);
    std::thread::sleep(Duration::from_millis(200));
    // Each call issues a new private key.
    let acceptor = cluster.start_replica(1, &[]);
    relay.set_destination(acceptor.get_address());
    relay.set_conditions(HEALTHY);

    let replica_error = dialer.wait_for_event(|event| match event {
        ReplicaEvent::ReplicaDisconnected(_, error) => Some(error),
        _ => None,
    });
    let client_error = client.wait_for_event(|event| match event {
        ClientEvent::Disconnected(_, error) => Some(error),
        _ => None,
    });
    assert_eq!([replica_error, client_error], [ConnectionError::Reset, ConnectionError::Reset]);
    dialer.wait_for_connections(5);
    assert_delivery_on_both_connections(&dialer, &acceptor, 4);
}

#[test]
fn silent_and_foreign_addresses_are_skipped_without_an_error() {
    let cluster = Cluster::new();
    let silent_socket = std::net::UdpSocket::bind(ANY_PORT).unwrap();
    let foreign_replica = Cluster::new().start_replica(1, &[]);
    let (other_replica, acceptor) = (cluster.start_replica(2, &[]), cluster.start_replica(1, &[]));
    let addresses = [
        silent_socket.local_addr().unwrap(),
        foreign_replica.get_address(),
        other_replica.get_address(),
        acceptor.get_address(),
    ];
    let mut config = cluster.configure_replica(0, &[ANY_PORT]);
    config.replica_addresses[1] = None;
    let dialer = Replica::start(config);
    dialer.transport.set_replica_addresses(ReplicaId(1), &addresses).unwrap();
    let mut config = cluster.configure_client(&[]);
    config.replica_addresses = vec![None; 2];
    let clients: Vec<_> = (0..20).map(|_| cluster.start_client(config.clone())).collect();
    for client in &clients {
        client.transport.set_replica_addresses(ReplicaId(1), &addresses).unwrap();
    }

    for client in &clients {
        client.wait_for_event(|event| match event {
            ClientEvent::Disconnected(_, error) => panic!("unexpected {error}"),
            event => matches!(event, ClientEvent::Connected(_)).then_some(()),
        });
    }
    dialer.wait_for_connections(2);
    assert_delivery_on_both_connections(&dialer, &acceptor, 1);

    let client = cluster.start_client(config);
    client.transport.set_replica_addresses(ReplicaId(1), &[addresses[1], addresses[0]]).unwrap();
    let event = client.wait_for_event(Some);
    assert!(
        matches!(event, ClientEvent::Disconnected(_, ConnectionError::UntrustedPeer(_))),
        "{event:?}"
    );
}
