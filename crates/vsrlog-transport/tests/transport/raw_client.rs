//! A client that sends arbitrary bytes. It follows `docs/wire-format.md` and shares no transport code.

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
use vsrlog_format::message::PROTOCOL_VERSION;
use vsrlog_transport::Identity;

use crate::support::*;

pub(crate) const BULK_ROUTE: u8 = 15;
pub(crate) const CLIENT_ROUTE: u8 = 16;
pub(crate) const CONTROL_STREAM: u8 = 0;
pub(crate) const FROM_CLIENT_STREAM: u8 = 3;

pub(crate) struct RawClient {
    socket: UdpSocket,
    endpoint: Endpoint,
    pub(crate) connection: Connection,
    /// If set, each packet follows one of route 0 in an offloaded batch, which is routed as a unit.
    pub(crate) offload: Option<UdpSocketState>,
}

impl RawClient {
    /// Completes TLS with a client certificate and sends the hello.
    pub(crate) fn connect(cluster: &Cluster, address: SocketAddr, route: u8) -> Self {
        let version = PROTOCOL_VERSION.to_le_bytes();
        Self::connect_with_hello(cluster, address, route, &[&version, &cluster.id.0, &version])
    }

    pub(crate) fn connect_with_hello(
        cluster: &Cluster,
        address: SocketAddr,
        route: u8,
        hello: &[&[u8]],
    ) -> Self {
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
        config.initial_dst_cid_provider(Arc::new(move || {
            ConnectionId::new(&[&[route][..], &fastrand::u64(..).to_le_bytes()].concat())
        }));
        let mut endpoint = Endpoint::new(Arc::default(), None, false, None);
        let (_, connection) =
            endpoint.connect(Instant::now(), config, address, "vsrlog.internal").unwrap();
        let socket = UdpSocket::bind(ANY_PORT).unwrap();
        socket.set_read_timeout(Some(Duration::from_millis(1))).unwrap();

        let mut client = Self { socket, endpoint, connection, offload: None };
        client.run_until(|event| matches!(event, Some(Event::Connected)));
        client.send_stream(Dir::Bi, hello);
        client
    }

    pub(crate) fn send_stream(&mut self, direction: Dir, parts: &[&[u8]]) -> StreamId {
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

    /// Waits until the replica rejects `stream`, and resets it.
    pub(crate) fn wait_until_stopped(&mut self, stream: StreamId) {
        wait_until(|| {
            self.run_until(|_| true);
            self.connection.send_stream(stream).stopped().unwrap().is_some()
        });
        self.connection.send_stream(stream).reset(1u32.into()).unwrap();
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

    pub(crate) fn run_until(&mut self, mut is_done: impl FnMut(Option<Event>) -> bool) {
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
