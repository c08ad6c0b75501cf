//! The exchange that follows the TLS handshake, and the close codes that explain a refusal.
//!
//! The dialer sends its protocol version and cluster id on the only bidirectional stream. The
//! acceptor answers with its own, or closes the connection. TLS 1.3 lets a dialer finish before
//! the acceptor has checked its certificate, so only that answer means "connected".

use bytes::Bytes;
use quinn_proto::{ConnectionError as QuicError, Dir, Side, StreamId, VarInt};
use vsrlog_core::message::PROTOCOL_VERSION;
use vsrlog_core::types::ClusterId;

use crate::error::ConnectionError;

const GREETING_SIZE: usize = 18;

const CLOSE_NORMAL: u32 = 0;
/// The reason phrase is the closer's greeting.
const CLOSE_GREETING_MISMATCH: u32 = 1;
const CLOSE_ROLE_NOT_PERMITTED: u32 = 2;
const CLOSE_TOO_MANY_CLIENTS: u32 = 3;
const CLOSE_SLOW_READER: u32 = 4;

/// The QUIC error codes that carry a TLS alert.
const TLS_ALERT_CODES: std::ops::Range<u64> = 0x100..0x200;

fn get_greeting_stream() -> StreamId {
    StreamId::new(Side::Client, Dir::Bi, 0)
}

fn encode_greeting(cluster_id: ClusterId) -> Vec<u8> {
    [&PROTOCOL_VERSION.to_le_bytes()[..], &cluster_id.0].concat()
}

fn check_greeting(greeting: &[u8], expected: ClusterId) -> Result<(), ConnectionError> {
    let malformed = || ConnectionError::Protocol("malformed greeting".into());
    let (&version, cluster_id) = greeting.split_first_chunk().ok_or_else(malformed)?;
    let version = u16::from_le_bytes(version);
    if version != PROTOCOL_VERSION {
        return Err(ConnectionError::UnsupportedVersion(version));
    }
    match ClusterId(cluster_id.try_into().map_err(|_| malformed())?) {
        actual if actual == expected => Ok(()),
        actual => Err(ConnectionError::WrongCluster { expected, actual }),
    }
}

/// If the peer's limits do not allow the greeting, the handshake times out.
pub(super) fn send_greeting(quic: &mut quinn_proto::Connection, cluster_id: ClusterId) {
    if quic.side().is_client() {
        quic.streams().open(Dir::Bi);
    }
    let _ = quic.send_stream(get_greeting_stream()).write(&encode_greeting(cluster_id));
}

/// Appends to `received`, and returns whether it is now a complete, matching greeting.
pub(super) fn receive_greeting(
    quic: &mut quinn_proto::Connection,
    received: &mut Vec<u8>,
    cluster_id: ClusterId,
) -> Result<bool, ConnectionError> {
    quic.streams().accept(Dir::Bi);
    if let Ok(mut chunks) = quic.recv_stream(get_greeting_stream()).read(true) {
        while received.len() < GREETING_SIZE
            && let Ok(Some(chunk)) = chunks.next(GREETING_SIZE - received.len())
        {
            received.extend_from_slice(&chunk.bytes);
        }
        let _ = chunks.finalize();
    }
    if received.len() < GREETING_SIZE {
        return Ok(false);
    }
    check_greeting(received, cluster_id).map(|()| true)
}

/// Returns the close code and the reason phrase that tell the peer about `error`.
pub(super) fn encode_close(error: &ConnectionError, cluster_id: ClusterId) -> (VarInt, Bytes) {
    let (code, reason) = match error {
        ConnectionError::WrongCluster { .. } | ConnectionError::UnsupportedVersion(_) => {
            (CLOSE_GREETING_MISMATCH, encode_greeting(cluster_id).into())
        }
        ConnectionError::RoleNotPermitted => (CLOSE_ROLE_NOT_PERMITTED, Bytes::new()),
        ConnectionError::TooManyClients => (CLOSE_TOO_MANY_CLIENTS, Bytes::new()),
        ConnectionError::SlowReader => (CLOSE_SLOW_READER, Bytes::new()),
        _ => (CLOSE_NORMAL, Bytes::new()),
    };
    (code.into(), reason)
}

pub(super) fn decode_close(
    error: QuicError,
    quic: &quinn_proto::Connection,
    cluster_id: ClusterId,
) -> ConnectionError {
    match error {
        QuicError::TimedOut => ConnectionError::NoResponse(quic.remote_address()),
        QuicError::Reset => ConnectionError::Reset,
        QuicError::TransportError(error) if TLS_ALERT_CODES.contains(&error.code.into()) => {
            ConnectionError::UntrustedPeer(error.reason)
        }
        QuicError::ConnectionClosed(close)
            if TLS_ALERT_CODES.contains(&close.error_code.into()) =>
        {
            ConnectionError::CertificateRejected(String::from_utf8_lossy(&close.reason).into())
        }
        QuicError::ApplicationClosed(close) => match close.error_code.into_inner().try_into() {
            Ok(CLOSE_GREETING_MISMATCH) => {
                check_greeting(&close.reason, cluster_id).err().unwrap_or(ConnectionError::Closed)
            }
            Ok(CLOSE_ROLE_NOT_PERMITTED) => ConnectionError::RoleNotPermitted,
            Ok(CLOSE_TOO_MANY_CLIENTS) => ConnectionError::TooManyClients,
            Ok(CLOSE_SLOW_READER) => ConnectionError::SlowReader,
            _ => ConnectionError::Closed,
        },
        error => ConnectionError::Protocol(error.to_string()),
    }
}
