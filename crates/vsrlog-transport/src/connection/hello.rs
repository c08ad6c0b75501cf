//! The exchange that follows the TLS handshake, and the close codes that explain a refusal.
//!
//! The dialer sends its protocol version and cluster id on the only bidirectional stream, and a
//! replica adds its [`ReplicaProcess`]. The
//! acceptor answers with its own, or closes the connection. TLS 1.3 lets a dialer finish before
//! the acceptor has checked its certificate, so only that answer means "connected".

use std::net::SocketAddr;

use bytes::Bytes;
use quinn_proto::{ConnectionError as QuicError, Dir, Side, StreamId, VarInt};
use vsrlog_core::message::PROTOCOL_VERSION;
use vsrlog_core::types::ClusterId;
use zerocopy::{FromBytes, IntoBytes};

use crate::error::ConnectionError;
use crate::link::{LinkOwner, ReplicaProcess};

/// The part that every version and every role sends.
pub(crate) const HELLO_SIZE: usize = 18;

const CLOSE_NORMAL: u32 = 0;
/// The reason phrase is the closer's hello.
const CLOSE_HELLO_MISMATCH: u32 = 1;
const CLOSE_ROLE_NOT_PERMITTED: u32 = 2;
const CLOSE_TOO_MANY_CLIENTS: u32 = 3;
const CLOSE_SLOW_READER: u32 = 4;
const CLOSE_DUPLICATE_REPLICA: u32 = 5;
const CLOSE_NOT_FORMED: u32 = 6;

/// The QUIC error codes that carry a TLS alert.
const TLS_ALERT_CODES: std::ops::Range<u64> = 0x100..0x200;

fn get_hello_stream() -> StreamId {
    StreamId::new(Side::Client, Dir::Bi, 0)
}

pub(crate) fn encode_hello(owner: &LinkOwner) -> Vec<u8> {
    let process = owner.process.as_ref().map_or(&[][..], IntoBytes::as_bytes);
    [&PROTOCOL_VERSION.to_le_bytes()[..], &owner.cluster_id.0, process].concat()
}

/// Returns the sender's process, if `hello` has all of it.
pub(crate) fn check_hello(
    hello: &[u8],
    owner: &LinkOwner,
) -> Result<Option<ReplicaProcess>, ConnectionError> {
    let malformed = || ConnectionError::Protocol("malformed greeting".into());
    let (&version, cluster_id) = hello.split_first_chunk().ok_or_else(malformed)?;
    let version = u16::from_le_bytes(version);
    if version != PROTOCOL_VERSION {
        return Err(ConnectionError::UnsupportedVersion(version));
    }
    let (&cluster_id, process) = cluster_id.split_first_chunk().ok_or_else(malformed)?;
    let (expected, actual) = (owner.cluster_id, ClusterId(cluster_id));
    if actual != expected {
        return Err(ConnectionError::WrongCluster { expected, actual });
    }
    let process = ReplicaProcess::read_from_bytes(process).ok();
    match owner.process.zip(process).map(|(own, peer)| (own.state_machine, peer.state_machine)) {
        Some((expected, actual)) if expected != actual => {
            Err(ConnectionError::WrongStateMachine { expected, actual })
        }
        _ => Ok(process),
    }
}

/// If the peer's limits do not allow the hello, the handshake times out.
pub(super) fn send_hello(quic: &mut quinn_proto::Connection, owner: &LinkOwner) {
    if quic.side().is_client() {
        quic.streams().open(Dir::Bi);
    }
    let _ = quic.send_stream(get_hello_stream()).write(&encode_hello(owner));
}

/// Appends to `received`, and returns whether it is now a complete, matching hello. That of a
/// replica sets `process`.
pub(super) fn receive_hello(
    quic: &mut quinn_proto::Connection,
    received: &mut Vec<u8>,
    owner: &LinkOwner,
    is_replica: bool,
    process: &mut Option<ReplicaProcess>,
) -> Result<bool, ConnectionError> {
    let size = HELLO_SIZE + if is_replica { size_of::<ReplicaProcess>() } else { 0 };
    quic.streams().accept(Dir::Bi);
    if let Ok(mut chunks) = quic.recv_stream(get_hello_stream()).read(true) {
        while received.len() < size
            && let Ok(Some(chunk)) = chunks.next(size - received.len())
        {
            received.extend_from_slice(&chunk.bytes);
        }
        let _ = chunks.finalize();
    }
    if received.len() >= HELLO_SIZE {
        *process = check_hello(received, owner)?;
    }
    Ok(received.len() == size)
}

/// Returns the close code and the reason phrase that tell the peer about `error`.
pub(crate) fn encode_close(error: &ConnectionError, owner: &LinkOwner) -> (VarInt, Bytes) {
    let (code, reason) = match error {
        ConnectionError::WrongCluster { .. }
        | ConnectionError::WrongStateMachine { .. }
        | ConnectionError::UnsupportedVersion(_) => {
            (CLOSE_HELLO_MISMATCH, encode_hello(owner).into())
        }
        ConnectionError::RoleNotPermitted => (CLOSE_ROLE_NOT_PERMITTED, Bytes::new()),
        ConnectionError::TooManyClients => (CLOSE_TOO_MANY_CLIENTS, Bytes::new()),
        ConnectionError::SlowReader => (CLOSE_SLOW_READER, Bytes::new()),
        ConnectionError::DuplicateReplica => (CLOSE_DUPLICATE_REPLICA, Bytes::new()),
        ConnectionError::NotFormed => (CLOSE_NOT_FORMED, Bytes::new()),
        _ => (CLOSE_NORMAL, Bytes::new()),
    };
    (code.into(), reason)
}

pub(crate) fn decode_close(
    error: QuicError,
    address: SocketAddr,
    owner: &LinkOwner,
) -> ConnectionError {
    match error {
        QuicError::TimedOut => ConnectionError::NoResponse(address),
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
            Ok(CLOSE_HELLO_MISMATCH) => {
                check_hello(&close.reason, owner).err().unwrap_or(ConnectionError::Closed)
            }
            Ok(CLOSE_ROLE_NOT_PERMITTED) => ConnectionError::RoleNotPermitted,
            Ok(CLOSE_TOO_MANY_CLIENTS) => ConnectionError::TooManyClients,
            Ok(CLOSE_SLOW_READER) => ConnectionError::SlowReader,
            Ok(CLOSE_DUPLICATE_REPLICA) => ConnectionError::DuplicateReplica,
            Ok(CLOSE_NOT_FORMED) => ConnectionError::NotFormed,
            _ => ConnectionError::Closed,
        },
        error => ConnectionError::Protocol(error.to_string()),
    }
}
