//! A dialer leaves a source port whose packets are all lost, as behind a stale NAT entry.

use std::net::{SocketAddr, UdpSocket};

use vsrlog_format::message::TrafficClass;
use vsrlog_format::types::ReplicaId;
use vsrlog_transport::{ClientEvent, ReplicaEvent};

use crate::support::*;

/// Drops all packets from the first source ports that it sees, and forwards those from later ones.
struct StaleNat {
    socket: UdpSocket,
    destination: SocketAddr,
    stale_count: usize,
    /// Each source address, and its socket to the destination.
    flows: Vec<(SocketAddr, UdpSocket)>,
}

fn bind_socket() -> UdpSocket {
    let socket = UdpSocket::bind(ANY_PORT).unwrap();
    socket.set_nonblocking(true).unwrap();
    socket
}

impl StaleNat {
    fn new(destination: SocketAddr, stale_count: usize) -> Self {
        Self { socket: bind_socket(), destination, stale_count, flows: Vec::new() }
    }

    fn forward_until(&mut self, mut is_done: impl FnMut() -> bool) {
        let mut buffer = vec![0; 1 << 16];
        wait_until(|| {
            while let Ok((size, source)) = self.socket.recv_from(&mut buffer) {
                if self.flows.iter().all(|flow| flow.0 != source) {
                    self.flows.push((source, bind_socket()));
                }
                if let Some(flow) =
                    self.flows.iter().skip(self.stale_count).find(|(address, _)| *address == source)
                {
                    let _ = flow.1.send_to(&buffer[..size], self.destination);
                }
            }
            for (source, socket) in &self.flows {
                while let Ok(size) = socket.recv(&mut buffer) {
                    let _ = self.socket.send_to(&buffer[..size], source);
                }
            }
            is_done()
        });
    }
}

#[test]
fn both_connections_of_a_replica_change_their_source_port() {
    let cluster = Cluster::new();
    let acceptor = cluster.start_replica(1, &[]);
    let mut nat = StaleNat::new(acceptor.get_address(), 2);
    let dialer = cluster.start_replica(0, &[nat.socket.local_addr().unwrap()]);

    nat.forward_until(|| dialer.transport.get_statistics().established_connection_count >= 2);

    for traffic_class in [TrafficClass::Replication, TrafficClass::Bulk] {
        dialer.transport.send_to_replica(ReplicaId(1), create_prepare(traffic_class, 1, 100_000));
        let is_message = |event| matches!(event, ReplicaEvent::ReplicaMessages(..));
        nat.forward_until(|| acceptor.events.try_iter().any(is_message));
    }
}

#[test]
fn client_changes_its_source_port_and_keeps_its_other_connection() {
    let cluster = Cluster::new();
    let [direct, translated] = [0, 1].map(|id| cluster.start_replica(id, &[]));
    let mut nat = StaleNat::new(translated.get_address(), 1);
    let addresses = [direct.get_address(), nat.socket.local_addr().unwrap()];
    let client = cluster.start_client(cluster.configure_client(&addresses));
    let connection = direct.wait_for_client().connection;

    let is_connected = |event| matches!(event, ClientEvent::Connected(ReplicaId(1)));
    nat.forward_until(|| client.events.try_iter().any(is_connected));

    direct.transport.send_to_client(connection, create_reply(1, 10));
    assert_eq!(client.receive_messages(1), [create_reply(1, 10)]);
}
