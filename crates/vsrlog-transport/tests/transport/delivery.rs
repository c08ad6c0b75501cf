//! Delivery on a healthy network.

use std::collections::HashSet;

use vsrlog_format::entry::MAX_PAYLOAD_SIZE;
use vsrlog_format::message::{Message, TrafficClass};
use vsrlog_format::types::ReplicaId;
use vsrlog_transport::{Identity, ReplicaEvent};

use crate::support::*;

const BODY_SIZES: [usize; 8] = [0, 1, 64, 1400, 4096, 512 << 10, MAX_PAYLOAD_SIZE, 3];

#[test]
fn every_traffic_class_delivers_in_order_between_all_replicas() {
    let cluster = Cluster::new();
    let last = cluster.start_replica(2, &[]);
    let middle = cluster.start_replica(1, &[last.get_address()]);
    let first = cluster.start_replica(0, &[middle.get_address(), last.get_address()]);
    let replicas = [first, middle, last];
    replicas.iter().for_each(|replica| replica.wait_for_connections(4));

    let mut sent = Vec::new();
    for (number, size) in (0..).zip(BODY_SIZES) {
        sent.push(create_prepare(TrafficClass::Replication, number, size));
        sent.push(create_prepare(TrafficClass::Bulk, number, size));
        sent.push(create_prepare_ok(number));
    }
    for (source, destination) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        for message in &sent {
            replicas[source].transport.send_to_replica(ReplicaId(destination), message.clone());
        }
        let received = replicas[usize::from(destination)].receive_messages(sent.len());
        for traffic_class in [TrafficClass::Control, TrafficClass::Replication, TrafficClass::Bulk]
        {
            let has_traffic_class =
                |message: &&Message| message.payload.get_traffic_class() == traffic_class;
            assert!(
                received.iter().filter(has_traffic_class).eq(sent.iter().filter(has_traffic_class))
            );
        }
    }
}

#[test]
fn relayed_heartbeat_reports_the_authenticated_peer() {
    let cluster = Cluster::new();
    let second = cluster.start_replica(1, &[]);
    let first = cluster.start_replica(0, &[second.get_address()]);
    first.wait_for_connections(2);
    let heartbeat = Message { sender: ReplicaId(4), ..create_heartbeat(1) };
    second.transport.send_to_replica(ReplicaId(0), heartbeat.clone());
    let received = first.wait_for_event(|event| match event {
        ReplicaEvent::ReplicaMessages(peer, batch) => Some((peer, batch.collect::<Vec<_>>())),
        _ => None,
    });
    assert_eq!(received, (ReplicaId(1), vec![heartbeat]));
}

#[test]
fn client_exchanges_messages_and_its_drop_is_reported() {
    let cluster = Cluster::new();
    let replica = cluster.start_replica(0, &[]);
    let (client, address) = cluster.connect_client(&replica, replica.get_address());
    assert_eq!(address.identity, Identity::Client("test".into()).to_client_identity());
    for (number, size) in (0..).zip(BODY_SIZES) {
        client.transport.send_to_replica(ReplicaId(0), create_request(number, size));
        assert_eq!(replica.receive_messages(1), [create_request(number, size)]);
        replica.transport.send_to_client(address.connection, create_reply(number, size));
        assert_eq!(client.receive_messages(1), [create_reply(number, size)]);
    }

    client.transport.send_to_replica(ReplicaId(0), create_request(99, 10));
    drop(client);
    assert_eq!(replica.receive_messages(1), [create_request(99, 10)]);
    let disconnected = replica.wait_for_event(|event| match event {
        ReplicaEvent::ClientDisconnected(connection) => Some(connection),
        _ => None,
    });
    assert_eq!(disconnected, address.connection);
}

#[test]
fn thousand_clients_share_two_sockets_and_receive_a_broadcast() {
    let cluster = Cluster::new();
    let mut replica_config = cluster.configure_replica(0, &[]);
    replica_config.client_thread_count = 3;
    let replica = Replica::start(replica_config);
    let config = cluster.configure_client(&[replica.get_address()]);
    let clients: Vec<_> = (0..1000).map(|_| cluster.start_client(config.clone())).collect();
    clients.iter().for_each(Client::wait_until_connected);
    let connections: HashSet<_> = (0..1000).map(|_| replica.wait_for_client().connection).collect();
    assert_eq!(connections.len(), 1000);

    replica.transport.send_to_all_clients(create_reply(5, 20));
    for client in &clients {
        assert_eq!(client.receive_messages(1), [create_reply(5, 20)]);
    }
}

#[test]
fn panic_of_a_network_thread_is_reported() {
    let cluster = Cluster::new();
    let (sender, panics) = crossbeam_channel::unbounded();
    let sink = move |event| match event {
        ReplicaEvent::ThreadPanicked { thread, message } => sender.send((thread, message)).unwrap(),
        _ => panic!("the sink failed"),
    };
    let replica = RunningTransport::start(cluster.configure_replica(0, &[]), sink).unwrap();
    let _client = cluster.start_client(cluster.configure_client(&[replica.get_local_address()]));
    let (thread, message) = panics.recv_timeout(TIMEOUT).unwrap();
    assert!(thread.starts_with("net-client-"), "the thread is {thread}");
    assert_eq!(message, "the sink failed");
}
