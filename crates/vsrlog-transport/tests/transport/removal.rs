//! A replica's id can be removed and then reused at another address.

use std::net::UdpSocket;

use vsrlog_format::quorum::MAX_REPLICA_COUNT;
use vsrlog_format::types::ReplicaId;
use vsrlog_transport::{ClientEvent, ConnectionError};

use crate::support::*;

#[test]
fn replica_id_beyond_the_limit_is_refused() {
    let cluster = Cluster::new();
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let address = socket.local_addr().unwrap();
    let client = cluster.start_client(cluster.configure_client(&[address]));
    let limit = MAX_REPLICA_COUNT as u8;
    client.transport.set_replica_address(ReplicaId(limit - 1), address).unwrap();
    let error = client.transport.set_replica_address(ReplicaId(limit), address).unwrap_err();
    assert!(error.to_string().contains(&format!("expected one below {limit}")), "{error}");
}

#[test]
fn dial_of_a_removed_replica_does_not_affect_its_successor() {
    let cluster = Cluster::new();
    let [old_socket, new_socket] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let wait_for_dial = |socket: &UdpSocket| {
        socket.set_nonblocking(true).unwrap();
        wait_until(|| socket.recv(&mut [0; 2048]).is_ok());
    };
    let client =
        cluster.start_client(cluster.configure_client(&[old_socket.local_addr().unwrap()]));
    wait_for_dial(&old_socket);
    let new_address = new_socket.local_addr().unwrap();
    client.transport.remove_replica(ReplicaId(0));
    client.transport.set_replica_address(ReplicaId(0), new_address).unwrap();
    wait_for_dial(&new_socket);

    // The old dial may have timed out before the removal, but reports nothing after it.
    let earlier_count = client.events.len();
    for event_index in 0.. {
        let error = client.wait_for_event(|event| match event {
            ClientEvent::Disconnected(_, error) => Some(error),
            _ => None,
        });
        if matches!(error, ConnectionError::NoResponse(address) if address.port() == new_address.port())
        {
            break;
        }
        assert!(event_index < earlier_count, "{error}");
    }
}

/// Abandoned dials that time out in one turn would each enqueue the link, and its next removal would
/// leave a copy in the queue, on which the network thread panics.
#[test]
fn network_thread_survives_the_repeated_reuse_of_an_id() {
    let (cluster, socket) = (Cluster::new(), UdpSocket::bind("127.0.0.1:0").unwrap());
    let (id, silent_address) = (ReplicaId(0), socket.local_addr().unwrap());
    let client = cluster.start_client(cluster.configure_client(&[silent_address]));
    socket.set_nonblocking(true).unwrap();
    for _ in 0..100 {
        while socket.recv(&mut [0; 2048]).is_ok() {}
        client.transport.remove_replica(id);
        client.transport.set_replica_address(id, silent_address).unwrap();
        wait_until(|| socket.recv(&mut [0; 2048]).is_ok());
    }
    client.wait_for_event(|event| matches!(event, ClientEvent::Disconnected(..)).then_some(()));

    let replica = cluster.start_replica(0, &[]);
    client.transport.remove_replica(id);
    client.transport.set_replica_address(id, replica.get_address()).unwrap();

    client.wait_until_connected();
}
