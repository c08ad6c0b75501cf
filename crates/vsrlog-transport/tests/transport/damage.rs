//! Invalid bytes above TLS. `RawClient` follows `docs/wire-format.md` and shares no transport code.

use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn_proto::crypto::rustls::QuicClientConfig;
use quinn_proto::{
    ClientConfig, Connection, ConnectionId, DatagramEvent, Dir, Endpoint, Event, StreamEvent,
    StreamId,
};
use quinn_udp::{Transmit, UdpSocketState};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use vsrlog_core::entry::MAX_PAYLOAD_SIZE;
use vsrlog_core::message::{HEADER_SIZE, PROTOCOL_VERSION};
use vsrlog_core::types::{ClusterId, ReplicaId};
use vsrlog_transport::Identity;

use crate::support::*;

const BULK_ROUTE: u8 = 15;
const CLIENT_ROUTE: u8 = 16;
const CONTROL_STREAM: u8 = 0;
const FROM_CLIENT_STREAM: u8 = 3;

struct RawClient {
    socket: UdpSocket,
    endpoint: Endpoint,
    connection: Connection,
    /// If set, each packet follows one of route 0 in an offloaded batch, which is routed as a unit.
    offload: Option<UdpSocketState>,
}

impl RawClient {
    /// Completes TLS with a client certificate and sends the greeting.
    fn connect(cluster: &Cluster, address: SocketAddr, route: u8) -> Self {
        let issued = cluster.authority.issue_certificate(&Identity::Client("raw".into())).unwrap();
        let parse = |pem: &str| CertificateDer::from_pem_slice(pem.as_bytes()).unwrap();
        let mut roots = rustls::RootCertStore::empty();
        roots.add(parse(cluster.authority.get_certificate_pem())).unwrap();
        let key = PrivateKeyDer::from_pem_slice(issued.private_key_pem.as_bytes()).unwrap();
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut tls = rustls::ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_client_auth_cert(vec![parse(&issued.certificate_pem)], key)
            .unwrap();
        tls.alpn_protocols = vec![b"vsrlog".into()];
        let mut config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).unwrap()));
        config.initial_dst_cid_provider(Arc::new(move || ConnectionId::new(&[route; 9])));
        let mut endpoint = Endpoint::new(Arc::default(), None, false, None);
        let (_, connection) =
            endpoint.connect(Instant::now(), config, address, "vsrlog.internal").unwrap();
        let socket = UdpSocket::bind(ANY_PORT).unwrap();
        socket.set_read_timeout(Some(Duration::from_millis(1))).unwrap();

        let mut client = Self { socket, endpoint, connection, offload: None };
        client.run_until(|event| matches!(event, Some(Event::Connected)));
        client.send_stream(Dir::Bi, &[&PROTOCOL_VERSION.to_le_bytes(), &cluster.id.0]);
        client
    }

    fn send_stream(&mut self, direction: Dir, parts: &[&[u8]]) -> StreamId {
        let mut stream = self.connection.streams().open(direction);
        while stream.is_none() {
            self.run_until(|event| {
                matches!(event, Some(Event::Stream(StreamEvent::Available { .. })))
            });
            stream = self.connection.streams().open(direction);
        }
        let (stream, bytes) = (stream.unwrap(), parts.concat());
        assert_eq!(self.connection.send_stream(stream).write(&bytes), Ok(bytes.len()));
        stream
    }

    fn send_packet(&self, packet: &[u8], destination: SocketAddr) {
        let Some(offload) = &self.offload else {
            self.socket.send_to(packet, destination).unwrap();
            return;
        };
        let contents = &[&vec![0; packet.len()], packet].concat();
        let segment_size = Some(packet.len());
        let batch = Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
        offload.try_send((&self.socket).into(), &batch).unwrap();
    }

    fn run_until(&mut self, mut is_done: impl FnMut(Option<Event>) -> bool) {
        wait_until(|| {
            let (mut output, mut input) = (Vec::new(), [0; 2048]);
            self.connection.handle_timeout(Instant::now());
            while let Some(transmit) = self.connection.poll_transmit(Instant::now(), 1, &mut output)
            {
                self.send_packet(&output, transmit.destination);
                output.clear();
            }
            while let Ok((size, source)) = self.socket.recv_from(&mut input) {
                let (now, packet) = (Instant::now(), input[..size].into());
                if let Some(DatagramEvent::ConnectionEvent(_, event)) =
                    self.endpoint.handle(now, source, None, None, packet, &mut output)
                {
                    self.connection.handle_event(event);
                }
            }
            is_done(self.connection.poll())
        });
    }
}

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
        client.run_until(|event| matches!(event, Some(Event::Stream(StreamEvent::Stopped { .. }))));
        client.connection.send_stream(stream).reset(1u32.into()).unwrap();
        assert_eq!(replica.transport.get_statistics().rejected_message_count, count);
    }

    replica.wait_for_client();
    assert!(replica.events.is_empty());
    client.send_stream(Dir::Uni, &[&[FROM_CLIENT_STREAM], &valid]);
    client.run_until(|_| !replica.events.is_empty());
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
