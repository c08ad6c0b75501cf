//! The negotiation of the protocol version, with peers of other releases.

use std::net::UdpSocket;
use std::time::Duration;

use quinn_proto::{ConnectionError, Event};
use vsrlog_format::message::{PROTOCOL_VERSION, PROTOCOL_VERSIONS};

use crate::raw_client::{CLIENT_ROUTE, RawClient};
use crate::support::*;

#[test]
fn later_release_with_a_common_version_connects() {
    let cluster = Cluster::new();
    let replica = cluster.start_replica(0, &[]);
    let [lowest, highest] = [PROTOCOL_VERSION, PROTOCOL_VERSION + 1].map(u16::to_le_bytes);
    let hello = [&lowest[..], &cluster.id.0, &highest];

    let mut client =
        RawClient::connect_with_hello(&cluster, replica.get_address(), CLIENT_ROUTE, &hello);

    client.run_until(|_| !replica.events.is_empty());
    replica.wait_for_client();
}

#[test]
fn release_without_a_common_version_is_told_the_supported_ones() {
    let cluster = Cluster::new();
    let replica = cluster.start_replica(0, &[]);
    let next_version = (PROTOCOL_VERSION + 1).to_le_bytes();
    let (lowest, highest) = PROTOCOL_VERSIONS.into_inner();
    let expected = [&lowest.to_le_bytes()[..], &cluster.id.0, &highest.to_le_bytes()].concat();
    // The hello of version 4 has no highest version.
    let hellos = [
        [&[4, 0][..], &cluster.id.0, &[]],
        [&[5, 0], &cluster.id.0, &[5, 0]],
        [&next_version, &cluster.id.0, &next_version],
    ];
    for hello in hellos {
        let mut client =
            RawClient::connect_with_hello(&cluster, replica.get_address(), CLIENT_ROUTE, &hello);

        client.run_until(|event| {
            let Some(Event::ConnectionLost { reason }) = event else { return false };
            let ConnectionError::ApplicationClosed(close) = reason else { panic!("{reason}") };
            assert_eq!((close.error_code.into_inner(), &close.reason[..20]), (1, &expected[..]));
            true
        });
    }
}

#[test]
fn version_negotiation_offers_only_quic_version_1() {
    let cluster = Cluster::new();
    let replica = cluster.start_replica(0, &[]);
    let socket = UdpSocket::bind(ANY_PORT).unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    let (reserved_version, destination_id) = ([0x0a; 4], [CLIENT_ROUTE; 9]);
    let mut packet = [&[0xc0][..], &reserved_version, &[9], &destination_id].concat();
    packet.resize(1200, 0);

    let (mut response, mut response_size) = ([0; 1200], 0);
    wait_until(|| {
        socket.send_to(&packet, replica.get_address()).unwrap();
        socket.recv(&mut response).map(|size| response_size = size).is_ok()
    });

    // The header has 7 bytes beside the id, and a reserved version follows it.
    assert_eq!(response[7 + destination_id.len() + 4..response_size], 1u32.to_be_bytes());
}
