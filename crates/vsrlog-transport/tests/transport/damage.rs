//! Invalid bytes above TLS.

use std::net::UdpSocket;

use quinn_proto::{Dir, Event};
use quinn_udp::UdpSocketState;
use vsrlog_format::entry::MAX_PAYLOAD_SIZE;
use vsrlog_format::message::HEADER_SIZE;
use vsrlog_format::types::{ClusterId, ReplicaId};

use crate::raw_client::*;
use crate::support::*;

#[test]
fn invalid_streams_are_counted_and_stopped_and_the_connection_survives() {
    let cluster = Cluster::new();
    let replica = cluster.start_replica(0, &[]);
    let mut client = RawClient::connect(&cluster, replica.get_address(), CLIENT_ROUTE);
    let valid = create_request(1, 100).encode(cluster.id).to_vec();
    let flip_bit = |index: usize| {
        let mut bytes = valid.clone();
        bytes[index] ^= 4;
        bytes
    };
    let replica_message = create_prepare_ok(1).encode(cluster.id).to_vec();
    let invalid_streams = [
        (FROM_CLIENT_STREAM, flip_bit(0)),
        // `body_size`.
        (FROM_CLIENT_STREAM, flip_bit(50)),
        (FROM_CLIENT_STREAM, flip_bit(HEADER_SIZE + 99)),
        (FROM_CLIENT_STREAM, valid[..HEADER_SIZE + 10].to_vec()),
        (FROM_CLIENT_STREAM, create_request(1, 100).encode(ClusterId::from(8)).to_vec()),
        (FROM_CLIENT_STREAM, create_reply(1, 100).encode(cluster.id).to_vec()),
        (FROM_CLIENT_STREAM, create_heartbeat(1).encode(cluster.id).to_vec()),
        (FROM_CLIENT_STREAM, replica_message.clone()),
        (CONTROL_STREAM, replica_message),
        (200, Vec::new()),
    ];
    for (count, (tag, bytes)) in (1..).zip(invalid_streams) {
        let stream = client.send_stream(Dir::Uni, &[&[tag], &bytes, &valid]);
        client.wait_until_stopped(stream);
        assert_eq!(replica.transport.get_statistics().rejected_message_count, count);
    }

    replica.wait_for_client();
    assert!(replica.events.is_empty());
    client.send_stream(Dir::Uni, &[&[FROM_CLIENT_STREAM], &valid]);
    client.run_until(|_| !replica.events.is_empty());
    assert_eq!(replica.receive_messages(1), [create_request(1, 100)]);
}

#[test]
fn stream_that_ends_inside_a_message_is_counted() {
    let cluster = Cluster::new();
    let replica = cluster.start_replica(0, &[]);
    let mut client = RawClient::connect(&cluster, replica.get_address(), CLIENT_ROUTE);
    let valid = create_request(1, 100).encode(cluster.id);
    for (count, size) in (1..).zip([1, HEADER_SIZE, valid.len() - 1]) {
        let stream = client.send_stream(Dir::Uni, &[&[FROM_CLIENT_STREAM], &valid[..size]]);
        client.connection.send_stream(stream).finish().unwrap();
        client.run_until(|_| replica.transport.get_statistics().rejected_message_count == count);
    }
    replica.wait_for_client();
    assert!(replica.events.is_empty());
}

#[test]
fn message_that_never_completes_is_rejected_and_the_connection_survives() {
    let cluster = Cluster::new();
    let replica = cluster.start_replica(0, &[]);
    let mut client = RawClient::connect(&cluster, replica.get_address(), CLIENT_ROUTE);
    let header = &create_request(0, 1 << 20).encode(cluster.id)[..HEADER_SIZE];
    let valid = create_request(1, 100).encode(cluster.id);
    let streams = [&[header, &valid].concat(), &header[..10]]
        .map(|bytes| client.send_stream(Dir::Uni, &[&[FROM_CLIENT_STREAM], bytes]));
    streams.into_iter().for_each(|stream| client.wait_until_stopped(stream));
    assert_eq!(replica.transport.get_statistics().rejected_message_count, 2);
    client.send_stream(Dir::Uni, &[&[FROM_CLIENT_STREAM], &valid]);
    client.run_until(|_| replica.events.len() == 2);
    assert_eq!(replica.receive_messages(1), [create_request(1, 100)]);
}

#[test]
fn client_certificate_is_refused_on_the_routes_of_replicas() {
    let cluster = Cluster::new();
    let replica = cluster.start_replica(1, &[]);
    for route in [0, BULK_ROUTE] {
        let mut client = RawClient::connect(&cluster, replica.get_address(), route);
        client
            .send_stream(Dir::Uni, &[&[CONTROL_STREAM], &create_prepare_ok(1).encode(cluster.id)]);
        client.run_until(|event| matches!(event, Some(Event::ConnectionLost { .. })));
    }
    assert_eq!(replica.transport.get_statistics().refused_connection_count, 2);
    assert!(replica.events.is_empty());
}

#[test]
fn sender_opens_a_new_stream_after_each_rejection() {
    let cluster = Cluster::new();
    let replica = cluster.start_replica(0, &[]);
    let (client, _) = cluster.connect_client(&replica, replica.get_address());
    for number in 0..5 {
        client.transport.send_to_replica(ReplicaId(0), create_request(0, MAX_PAYLOAD_SIZE + 4096));
        // Messages behind the invalid one are lost with its stream, so resend as a client does.
        let request = create_request(number, 10);
        wait_until(|| {
            client.transport.send_to_replica(ReplicaId(0), request.clone());
            !replica.events.is_empty() && replica.receive_messages(1).contains(&request)
        });
    }
    let statistics = replica.transport.get_statistics();
    assert_eq!(
        (statistics.rejected_message_count, statistics.established_connection_count),
        (5, 1)
    );
}

#[test]
fn arbitrary_datagrams_do_not_disturb_a_connection() {
    let cluster = Cluster::new();
    let replica = cluster.start_replica(0, &[]);
    let (client, _) = cluster.connect_client(&replica, replica.get_address());
    let (socket, mut random) = (UdpSocket::bind(ANY_PORT).unwrap(), fastrand::Rng::with_seed(1));
    for size in 0..1400 {
        let mut bytes = vec![0; size];
        random.fill(&mut bytes);
        socket.send_to(&bytes, replica.get_address()).unwrap();
    }
    client.transport.send_to_replica(ReplicaId(0), create_request(1, 10));
    assert_eq!(replica.receive_messages(1), [create_request(1, 10)]);
}

#[test]
fn packet_on_the_wrong_socket_reaches_its_thread() {
    let cluster = Cluster::new();
    let replica = cluster.start_replica(1, &[]);
    let mut client = RawClient::connect(&cluster, replica.get_address(), CLIENT_ROUTE);
    let offload = UdpSocketState::new((&UdpSocket::bind(ANY_PORT).unwrap()).into()).unwrap();
    let has_offload = offload.max_gso_segments() > 1 && offload.gro_segments() > 1;
    client.offload = has_offload.then_some(offload);
    client
        .send_stream(Dir::Uni, &[&[FROM_CLIENT_STREAM], &create_request(1, 9).encode(cluster.id)]);
    client.run_until(|_| replica.events.len() == 2);
    assert_eq!(replica.receive_messages(1), [create_request(1, 9)]);
    assert!(replica.transport.get_statistics().forwarded_packet_count > 0 || !has_offload);
}
