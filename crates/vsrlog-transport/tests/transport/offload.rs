//! Paths that drop the batches of segmentation offload and deliver single packets.

use std::io::IoSliceMut;
use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use quinn_udp::{RecvMeta, UdpSocketState};
use vsrlog_format::types::ReplicaId;

use crate::support::*;

/// Relays between one client socket and a replica. With receive offload, loopback delivers a batch as one datagram.
struct BatchFilter {
    socket: UdpSocket,
    state: UdpSocketState,
    dropped_batch_count: AtomicUsize,
    /// While set, batches pass, and every second datagram or batch of the replica is dropped instead.
    is_lossy: AtomicBool,
    is_stopped: AtomicBool,
}

impl BatchFilter {
    fn bind_socket() -> Self {
        let socket = UdpSocket::bind(ANY_PORT).unwrap();
        let state = UdpSocketState::new((&socket).into()).unwrap();
        let (dropped_batch_count, is_lossy, is_stopped) = Default::default();
        Self { socket, state, dropped_batch_count, is_lossy, is_stopped }
    }

    fn relay_packets(&self, replica_address: SocketAddr) {
        let (mut buffer, mut client_address) = (vec![0; 1 << 16], replica_address);
        let deadline = Instant::now() + TIMEOUT;
        let mut replica_datagram_count = 0_usize;
        while !self.is_stopped.load(Relaxed) && Instant::now() < deadline {
            let (mut buffers, mut metadata) =
                ([IoSliceMut::new(&mut buffer)], [RecvMeta::default()]);
            if self.state.recv((&self.socket).into(), &mut buffers, &mut metadata).is_err() {
                std::thread::sleep(Duration::from_micros(200));
                continue;
            }
            let [RecvMeta { addr: source, len: size, stride, .. }] = metadata;
            if self.is_lossy.load(Relaxed) {
                let is_from_replica = source == replica_address;
                replica_datagram_count += usize::from(is_from_replica);
                if is_from_replica && replica_datagram_count.is_multiple_of(2) {
                    continue;
                }
                let destination = if is_from_replica { client_address } else { replica_address };
                for packet in buffer[..size].chunks(stride) {
                    let _ = self.socket.send_to(packet, destination);
                }
            } else if stride < size {
                self.dropped_batch_count.fetch_add(1, Relaxed);
            } else if source == replica_address {
                let _ = self.socket.send_to(&buffer[..size], client_address);
            } else {
                client_address = source;
                let _ = self.socket.send_to(&buffer[..size], replica_address);
            }
        }
    }
}

#[test]
fn large_messages_arrive_in_both_directions_while_batches_are_dropped() {
    let (cluster, filter) = (Cluster::new(), BatchFilter::bind_socket());
    let replica = cluster.start_replica(0, &[]);
    let replica_address = replica.get_address();
    std::thread::scope(|scope| {
        scope.spawn(|| filter.relay_packets(replica_address));
        let (client, address) =
            cluster.connect_client(&replica, filter.socket.local_addr().unwrap());
        for (number, size) in (0..).zip([5_000, 500_000, 100, 500_000]) {
            client.transport.send_to_replica(ReplicaId(0), create_request(number, size));
            assert!(replica.receive_messages(1) == [create_request(number, size)]);
            replica.transport.send_to_client(address.connection, create_reply(number, size));
            assert!(client.receive_messages(1) == [create_reply(number, size)]);
        }
        filter.is_stopped.store(true, Relaxed);
    });
    assert!(filter.dropped_batch_count.load(Relaxed) > 0);
    assert_eq!(replica.transport.get_statistics().established_connection_count, 1);
}

/// After loss, the replica sends the copies of each ACK as one batch. It awaits no ACK, so it cannot detect their loss.
#[test]
fn request_arrives_while_batched_copies_of_acks_are_dropped() {
    let (cluster, filter) = (Cluster::new(), BatchFilter::bind_socket());
    let replica = cluster.start_replica(0, &[]);
    let replica_address = replica.get_address();
    std::thread::scope(|scope| {
        scope.spawn(|| filter.relay_packets(replica_address));
        let (client, address) =
            cluster.connect_client(&replica, filter.socket.local_addr().unwrap());
        let transfer_request = |number, size| {
            client.transport.send_to_replica(ReplicaId(0), create_request(number, size));
            assert!(replica.receive_messages(1) == [create_request(number, size)]);
        };
        filter.is_lossy.store(true, Relaxed);
        for number in 0..50 {
            replica.transport.send_to_client(address.connection, create_reply(number, 100));
            assert!(client.receive_messages(1) == [create_reply(number, 100)]);
        }
        // These requests carry the ACKs of all replies.
        (0..50).for_each(|number| transfer_request(number, 100));
        filter.is_lossy.store(false, Relaxed);
        transfer_request(50, 500_000);
        filter.is_stopped.store(true, Relaxed);
    });
    assert!(filter.dropped_batch_count.load(Relaxed) > 0);
    assert_eq!(replica.transport.get_statistics().established_connection_count, 1);
}
