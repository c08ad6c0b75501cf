//! The TLS handshake of a connection, for QUIC version 1 without 0-RTT and without Retry packets.

use std::any::Any;
use std::sync::Arc;

use quinn_proto::crypto::{
    self, ExportKeyingMaterialError, HeaderKey, KeyPair, Keys, PacketKey, UnsupportedVersion,
};
use quinn_proto::transport_parameters::TransportParameters;
use quinn_proto::{ConnectError, ConnectionId, Side, TransportError, TransportErrorCode};
use rustls::pki_types::ServerName;
use rustls::quic::{self, ClientConnection, KeyChange, ServerConnection, Space, Version};
use rustls::{ClientConfig, ServerConfig};

use super::packet_protection::DerivedKey;
use super::provider::CIPHER_SUITE;

pub(crate) const QUIC_VERSION: u32 = 1;

/// A `ClientConfig` or `ServerConfig` for TLS 1.3 with an application protocol, with the interface of quinn.
pub(crate) struct TlsConfig<C>(pub(crate) Arc<C>);

struct Session {
    connection: quic::Connection,
    side: Side,
    /// That of the next handshake bytes. Quinn does not pass it, but refuses new bytes of any other space.
    space: Space,
    /// The source of the next key update.
    secrets: Option<quic::Secrets>,
}

fn check_version(version: u32) -> Result<Version, UnsupportedVersion> {
    (version == QUIC_VERSION).then_some(Version::V1).ok_or(UnsupportedVersion)
}

fn encode_parameters(parameters: &TransportParameters) -> Vec<u8> {
    let mut encoding = Vec::new();
    parameters.write(&mut encoding);
    encoding
}

fn convert_keys(quic::Keys { local, remote }: quic::Keys) -> Keys {
    let [local_header, remote_header] =
        [local.header, remote.header].map(|key| Box::new(DerivedKey(key)));
    Keys {
        header: KeyPair { local: local_header, remote: remote_header },
        packet: convert_packet_keys(local.packet, remote.packet),
    }
}

fn convert_packet_keys(
    local: Box<dyn quic::PacketKey>,
    remote: Box<dyn quic::PacketKey>,
) -> KeyPair<Box<dyn PacketKey>> {
    KeyPair { local: Box::new(DerivedKey(local)), remote: Box::new(DerivedKey(remote)) }
}

fn derive_initial_keys(destination: &ConnectionId, side: Side) -> Keys {
    let side = if side.is_client() { rustls::Side::Client } else { rustls::Side::Server };
    let suite = CIPHER_SUITE.quic_suite().expect("CIPHER_SUITE supports QUIC");
    convert_keys(suite.keys(destination, side, Version::V1))
}

impl crypto::ClientConfig for TlsConfig<ClientConfig> {
    fn start_session(
        self: Arc<Self>,
        version: u32,
        server_name: &str,
        parameters: &TransportParameters,
    ) -> Result<Box<dyn crypto::Session>, ConnectError> {
        let (version, parameters) = (check_version(version)?, encode_parameters(parameters));
        let Ok(name) = ServerName::try_from(server_name.to_owned()) else {
            return Err(ConnectError::InvalidServerName(server_name.to_owned()));
        };
        let connection = ClientConnection::new(Arc::clone(&self.0), version, name, parameters)
            .expect("the configuration supports QUIC");
        Ok(Box::new(Session::new(connection.into(), Side::Client)))
    }
}

impl crypto::ServerConfig for TlsConfig<ServerConfig> {
    fn initial_keys(&self, version: u32, id: &ConnectionId) -> Result<Keys, UnsupportedVersion> {
        check_version(version).map(|_| derive_initial_keys(id, Side::Server))
    }

    fn retry_tag(&self, _: u32, _: &ConnectionId, _: &[u8]) -> [u8; 16] {
        unreachable!("the transport never calls Endpoint::retry")
    }

    /// Quinn calls this only with a version that `initial_keys` has accepted.
    fn start_session(
        self: Arc<Self>,
        _: u32,
        parameters: &TransportParameters,
    ) -> Box<dyn crypto::Session> {
        let parameters = encode_parameters(parameters);
        let connection = ServerConnection::new(Arc::clone(&self.0), Version::V1, parameters)
            .expect("the configuration supports QUIC");
        Box::new(Session::new(connection.into(), Side::Server))
    }
}

impl Session {
    fn new(connection: quic::Connection, side: Side) -> Self {
        Self { connection, side, space: Space::Initial, secrets: None }
    }

    fn has_handshake_data(&self) -> bool {
        self.connection.alpn_protocol().is_some() || !self.connection.is_handshaking()
    }
}

impl crypto::Session for Session {
    fn initial_keys(&self, destination: &ConnectionId, side: Side) -> Keys {
        derive_initial_keys(destination, side)
    }

    /// The data is `()`, because there is only one application protocol and one server name.
    fn handshake_data(&self) -> Option<Box<dyn Any>> {
        self.has_handshake_data().then(|| Box::new(()) as _)
    }

    /// The identity is a `Vec<CertificateDer>`.
    fn peer_identity(&self) -> Option<Box<dyn Any>> {
        Some(Box::new(self.connection.peer_certificates()?.to_vec()))
    }

    fn early_crypto(&self) -> Option<(Box<dyn HeaderKey>, Box<dyn PacketKey>)> {
        None
    }

    fn early_data_accepted(&self) -> Option<bool> {
        self.side.is_client().then_some(false)
    }

    fn is_handshaking(&self) -> bool {
        self.connection.is_handshaking()
    }

    fn read_handshake(&mut self, bytes: &[u8]) -> Result<bool, TransportError> {
        let had_handshake_data = self.has_handshake_data();
        if let Err(error) = self.connection.read_hs_in_space(bytes, self.space) {
            let code =
                self.connection.alert().map(|alert| TransportErrorCode::crypto(alert.into()));
            let code = code.unwrap_or(TransportErrorCode::PROTOCOL_VIOLATION);
            return Err(TransportError { code, frame: None, reason: error.to_string() });
        }
        if !self.connection.is_handshaking() {
            self.space = Space::ApplicationData;
        }
        Ok(!had_handshake_data && self.has_handshake_data())
    }

    fn transport_parameters(&self) -> Result<Option<TransportParameters>, TransportError> {
        let Some(mut bytes) = self.connection.quic_transport_parameters() else { return Ok(None) };
        Ok(Some(TransportParameters::read(self.side, &mut bytes)?))
    }

    fn write_handshake(&mut self, bytes: &mut Vec<u8>) -> Option<Keys> {
        match self.connection.write_hs(bytes)? {
            KeyChange::Handshake { keys } => {
                self.space = Space::Handshake;
                Some(convert_keys(keys))
            }
            KeyChange::OneRtt { keys, next } => {
                self.secrets = Some(next);
                Some(convert_keys(keys))
            }
        }
    }

    fn next_1rtt_keys(&mut self) -> Option<KeyPair<Box<dyn PacketKey>>> {
        let quic::PacketKeySet { local, remote } = self.secrets.as_mut()?.next_packet_keys();
        Some(convert_packet_keys(local, remote))
    }

    /// No replica sends a Retry packet.
    fn is_valid_retry(&self, _: &ConnectionId, _: &[u8], _: &[u8]) -> bool {
        false
    }

    fn export_keying_material(
        &self,
        output: &mut [u8],
        label: &[u8],
        context: &[u8],
    ) -> Result<(), ExportKeyingMaterialError> {
        let result = self.connection.export_keying_material(output, label, Some(context));
        result.map(drop).or(Err(ExportKeyingMaterialError))
    }
}
