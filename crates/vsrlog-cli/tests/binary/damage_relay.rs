//! A QUIC relay in front of each replica that damages messages above TLS.
//!
//! It holds the certificates and keys of its test cluster, so it can end each connection and open
//! another in the dialer's name. It follows `docs/wire-format.md` and shares no transport code.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};

use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn::{Connection, Endpoint, Incoming, RecvStream, SendStream};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use vsrlog::{Checksum, Config};

const HEADER_SIZE: usize = 128;
const CHECKSUM_SIZE: usize = 16;
const CLUSTER_OFFSET: usize = 32;
const BODY_SIZE_OFFSET: usize = 48;
const APPLICATION_PROTOCOL: &[u8] = b"vsrlog";

/// The value of a traffic class that uses a stream is the stream's first byte.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum TrafficClass {
    Control = 0,
    Replication = 1,
    FromClient = 3,
    ToClient = 4,
    Heartbeat = 255,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Damage {
    FlipHeaderBit,
    FlipBodyBit,
    /// Omits the second half.
    Truncate,
    /// Replaces the second half by that of the traffic class's previous message.
    Splice,
    /// Adds to `body_size`, with a valid header checksum.
    ChangeSize(i32),
    /// Changes `cluster_id`, with a valid header checksum.
    ChangeCluster,
}

impl Damage {
    /// Returns `None` if `message` does not allow this damage.
    fn apply_to(self, message: &[u8], previous: &[u8]) -> Option<Vec<u8>> {
        let (mut bytes, middle) = (message.to_vec(), message.len() / 2);
        match self {
            Self::FlipHeaderBit => bytes[HEADER_SIZE / 2] ^= 1,
            Self::FlipBodyBit => *bytes[HEADER_SIZE..].last_mut()? ^= 0x80,
            Self::Truncate => bytes.truncate(middle),
            Self::Splice => bytes[middle..].copy_from_slice(previous.get(middle..message.len())?),
            Self::ChangeSize(change) => {
                let size = (read_body_size(message) as u32).checked_add_signed(change)?;
                bytes[BODY_SIZE_OFFSET..][..4].copy_from_slice(&size.to_le_bytes());
            }
            Self::ChangeCluster => bytes[CLUSTER_OFFSET] ^= 1,
        }
        if matches!(self, Self::ChangeSize(_) | Self::ChangeCluster) {
            let checksum = Checksum::compute(&bytes[CHECKSUM_SIZE..HEADER_SIZE]);
            bytes[..CHECKSUM_SIZE].copy_from_slice(&checksum.0);
        }
        (bytes != message).then_some(bytes)
    }
}

fn read_body_size(header: &[u8]) -> usize {
    u32::from_le_bytes(*header[BODY_SIZE_OFFSET..].first_chunk().unwrap()) as usize
}

#[derive(Default)]
pub(crate) struct RelayState {
    /// Applied to the next message of the traffic class that allows it, and then removed.
    pub(crate) pending_damage: Option<(TrafficClass, Damage)>,
    /// The streams that their receivers have stopped.
    pub(crate) stopped_stream_count: u64,
    /// Set when a connection ends with a damaged stream that its receiver has not stopped.
    pub(crate) is_damaged_connection_closed: bool,
}

#[derive(Clone, Default)]
pub(crate) struct DamageRelay(Arc<Mutex<RelayState>>);

/// The configuration for dialing in the name of each certificate.
type Dialers = Arc<Vec<(CertificateDer<'static>, quinn::ClientConfig)>>;

impl DamageRelay {
    /// Relays from each replica's `address` to its `listen_address`, until the runtime ends.
    pub(crate) fn start(config: &Config) -> Self {
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut roots = rustls::RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(&config.authority_certificate).unwrap()).unwrap();
        let roots = Arc::new(roots);
        let load_pair = |certificate: &Path, key: &Path| {
            let certificate = CertificateDer::from_pem_file(certificate).unwrap();
            (certificate, PrivateKeyDer::from_pem_file(key).unwrap())
        };
        let create_dialer = |(certificate, key): (CertificateDer<'static>, _)| {
            let mut tls = rustls::ClientConfig::builder_with_provider(provider.clone())
                .with_safe_default_protocol_versions()
                .unwrap()
                .with_root_certificates(roots.clone())
                .with_client_auth_cert(vec![certificate.clone()], key)
                .unwrap();
            tls.alpn_protocols = vec![APPLICATION_PROTOCOL.into()];
            let tls = QuicClientConfig::try_from(tls).unwrap();
            (certificate, quinn::ClientConfig::new(Arc::new(tls)))
        };
        let pairs =
            config.replicas.iter().map(|config| load_pair(&config.certificate, &config.key)).chain(
                [
                    load_pair(&config.client_certificate, &config.client_key),
                    load_pair(&config.operator_certificate, &config.operator_key),
                ],
            );
        let dialers: Dialers = Arc::new(pairs.map(create_dialer).collect());

        let relay = Self::default();
        for replica in &config.replicas {
            let (certificate, key) = load_pair(&replica.certificate, &replica.key);
            let verifier =
                WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
            let mut tls = rustls::ServerConfig::builder_with_provider(provider.clone())
                .with_safe_default_protocol_versions()
                .unwrap()
                .with_client_cert_verifier(verifier.build().unwrap())
                .with_single_cert(vec![certificate], key)
                .unwrap();
            tls.alpn_protocols = vec![APPLICATION_PROTOCOL.into()];
            let tls = Arc::new(QuicServerConfig::try_from(tls).unwrap());
            let address = replica.address.parse().unwrap();
            let endpoint =
                Endpoint::server(quinn::ServerConfig::with_crypto(tls), address).unwrap();
            let destination = replica.listen_address.as_ref().unwrap().parse().unwrap();
            let (relay, dialers) = (relay.clone(), dialers.clone());
            tokio::spawn(async move {
                while let Some(incoming) = endpoint.accept().await {
                    tokio::spawn(relay.clone().relay_connection(
                        incoming,
                        destination,
                        dialers.clone(),
                    ));
                }
            });
        }
        relay
    }

    pub(crate) fn lock_state(&self) -> MutexGuard<'_, RelayState> {
        self.0.lock().unwrap()
    }

    async fn relay_connection(
        self,
        incoming: Incoming,
        destination: SocketAddr,
        dialers: Dialers,
    ) -> anyhow::Result<()> {
        // Its first byte is the route.
        let connection_id = incoming.orig_dst_cid();
        let dialer = incoming.await?;
        let chain = dialer.peer_identity().unwrap().downcast::<Vec<CertificateDer>>().unwrap();
        let mut config =
            dialers.iter().find(|(certificate, _)| *certificate == chain[0]).unwrap().1.clone();
        config.initial_dst_cid_provider(Arc::new(move || connection_id));
        let endpoint = Endpoint::client((destination.ip(), 0).into())?;
        let acceptor = endpoint.connect_with(config, destination, "vsrlog.internal")?.await?;

        let (mut to_dialer, mut from_dialer) = dialer.accept_bi().await?;
        let (mut to_acceptor, mut from_acceptor) = acceptor.open_bi().await?;
        let result = tokio::select! {
            _ = tokio::io::copy(&mut from_dialer, &mut to_acceptor) => Ok(()),
            _ = tokio::io::copy(&mut from_acceptor, &mut to_dialer) => Ok(()),
            result = self.relay_direction(&dialer, &acceptor) => result,
            result = self.relay_direction(&acceptor, &dialer) => result,
        };
        [dialer, acceptor].iter().for_each(|connection| connection.close(0_u32.into(), &[]));
        result
    }

    async fn relay_direction(&self, source: &Connection, sink: &Connection) -> anyhow::Result<()> {
        let mut previous = Vec::new();
        loop {
            tokio::select! {
                datagram = source.read_datagram() => {
                    let bytes = self.pass_message(TrafficClass::Heartbeat as u8, datagram?.into(), &mut previous);
                    sink.send_datagram(bytes.into())?;
                }
                stream = source.accept_uni() => {
                    tokio::spawn(self.clone().relay_stream(stream?, sink.clone()));
                }
            }
        }
    }

    async fn relay_stream(self, mut source: RecvStream, sink: Connection) -> anyhow::Result<()> {
        let mut sink = sink.open_uni().await?;
        let (stopped, mut is_damaged) = (sink.stopped(), false);
        tokio::select! {
            _ = self.copy_messages(&mut source, &mut sink, &mut is_damaged) => {}
            _ = stopped => {}
        }
        // A stream ends only with its connection or by a rejection.
        let result = sink.stopped().await;
        self.lock_state().is_damaged_connection_closed |= is_damaged && result.is_err();
        if let Some(code) = result? {
            self.lock_state().stopped_stream_count += 1;
            sink.reset(code)?;
            source.stop(code)?;
        }
        Ok(())
    }

    async fn copy_messages(
        &self,
        source: &mut RecvStream,
        sink: &mut SendStream,
        is_damaged: &mut bool,
    ) -> anyhow::Result<()> {
        let (mut traffic_class, mut previous) = ([0], Vec::new());
        source.read_exact(&mut traffic_class).await?;
        sink.write_all(&traffic_class).await?;
        loop {
            let mut message = vec![0; HEADER_SIZE];
            source.read_exact(&mut message).await?;
            message.resize(HEADER_SIZE + read_body_size(&message), 0);
            source.read_exact(&mut message[HEADER_SIZE..]).await?;
            let bytes = self.pass_message(traffic_class[0], message, &mut previous);
            *is_damaged |= bytes != previous;
            sink.write_all(&bytes).await?;
        }
    }

    fn pass_message(&self, traffic_class: u8, message: Vec<u8>, previous: &mut Vec<u8>) -> Vec<u8> {
        let mut state = self.lock_state();
        let damage = state.pending_damage.filter(|&(other, _)| other as u8 == traffic_class);
        let damaged = damage.and_then(|(_, damage)| damage.apply_to(&message, previous));
        state.pending_damage.take_if(|_| damaged.is_some());
        previous.clone_from(&message);
        damaged.unwrap_or(message)
    }
}
