//! The negotiation of the protocol version, with peers of other releases.

use quinn_proto::{ConnectionError, Event};
use vsrlog_core::message::{PROTOCOL_VERSION, PROTOCOL_VERSIONS};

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
    for hello in [[&[4, 0][..], &cluster.id.0, &[]], [&next_version, &cluster.id.0, &next_version]]
    {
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
