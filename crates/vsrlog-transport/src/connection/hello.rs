//! The exchange that follows the TLS handshake, and the close codes that explain a refusal.
//!
//! The dialer sends its range of protocol versions and cluster id on the only bidirectional stream, and a
//! replica adds its [`ReplicaProcess`]. The
//! acceptor answers with its own, or closes the connection. TLS 1.3 lets a dialer finish before
//! the acceptor has checked its certificate, so only that answer means "connected".

use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use quinn_proto::{ConnectionError as QuicError, Dir, Side, StreamId, VarInt};
use vsrlog_format::message::PROTOCOL_VERSIONS;
use vsrlog_format::types::{BootId, ClusterId, Epoch};
use zerocopy::{FromBytes, IntoBytes};

use crate::error::ConnectionError;
use crate::link::{LinkOwner, ReplicaProcess};

/// The part that every version and every role sends.
pub(crate) const HELLO_SIZE: usize = 20;
/// The hello of an earlier version has no highest version.
const FIRST_NEGOTIATED_VERSION: u16 = 5;

const CLOSE_NORMAL: u32 = 0;
/// The reason phrase is the closer's hello, and then [`FIRST_VIEW_FLAG`] if that applies.
const CLOSE_HELLO_MISMATCH: u32 = 1;
/// For a revoked key, the reason phrase is an epoch without its replica.
const CLOSE_ROLE_NOT_PERMITTED: u32 = 2;
const CLOSE_TOO_MANY_CLIENTS: u32 = 3;
const CLOSE_SLOW_READER: u32 = 4;
const CLOSE_DUPLICATE_REPLICA: u32 = 5;
const CLOSE_NOT_FORMED: u32 = 6;
const CLOSE_NOT_CONVERTED: u32 = 7;
const CLOSE_UNKNOWN_GROUP: u32 = 8;
const CLOSE_GROUP_NOT_PERMITTED: u32 = 9;
const CLOSE_KEY_LISTED: u32 = 10;
/// Says that the closer has not seen its cluster start a view.
const FIRST_VIEW_FLAG: u8 = 1;

/// The QUIC error codes that carry a TLS alert.
const TLS_ALERT_CODES: std::ops::Range<u64> = 0x100..0x200;

pub(super) fn get_hello_stream() -> StreamId {
    StreamId::new(Side::Client, Dir::Bi, 0)
}

/// What the hello of a compatible peer has shown.
pub(crate) struct PeerHello {
    /// The highest version that both ends have.
    pub(super) protocol_version: u16,
    pub(super) process: Option<ReplicaProcess>,
    /// It follows `process` between the nodes of a deployment.
    pub(super) node_boot_id: Option<BootId>,
}

pub(crate) fn encode_hello(owner: &LinkOwner) -> Vec<u8> {
    let process = owner.process.as_ref().map_or(&[][..], IntoBytes::as_bytes);
    let (lowest, highest) = PROTOCOL_VERSIONS.into_inner();
    [&lowest.to_le_bytes()[..], &owner.cluster_id.0, &highest.to_le_bytes(), process].concat()
}

fn select_version(
    own: RangeInclusive<u16>,
    peer: RangeInclusive<u16>,
) -> Result<u16, ConnectionError> {
    let version = *own.end().min(peer.end());
    match own.contains(&version) && peer.contains(&version) {
        true => Ok(version),
        false => Err(ConnectionError::UnsupportedVersion(version.max(*peer.start()))),
    }
}

/// Returns `None` if `hello` is shorter than [`HELLO_SIZE`]. The result has a process if `hello` has all of it.
pub(crate) fn check_hello(
    hello: &[u8],
    owner: &LinkOwner,
) -> Result<Option<PeerHello>, ConnectionError> {
    let Some((&lowest, rest)) = hello.split_first_chunk() else { return Ok(None) };
    let lowest = u16::from_le_bytes(lowest);
    if lowest < FIRST_NEGOTIATED_VERSION {
        return Err(ConnectionError::UnsupportedVersion(lowest));
    }
    let Some((&cluster_id, rest)) = rest.split_first_chunk() else { return Ok(None) };
    let Some((&highest, process)) = rest.split_first_chunk() else { return Ok(None) };
    let protocol_version = select_version(PROTOCOL_VERSIONS, lowest..=u16::from_le_bytes(highest))?;
    let (expected, actual) = (owner.cluster_id, ClusterId(cluster_id));
    if actual != expected {
        return Err(ConnectionError::WrongCluster { expected, actual });
    }
    let (process, rest) = ReplicaProcess::read_from_prefix(process).ok().unzip();
    let node_boot_id = rest.and_then(|rest| Some(BootId(u64::from_le_bytes(*rest.first_chunk()?))));
    match owner.process.zip(process).map(|(own, peer)| (own.state_machine, peer.state_machine)) {
        Some((expected, actual)) if expected != actual => {
            Err(ConnectionError::WrongStateMachine { expected, actual })
        }
        _ => Ok(Some(PeerHello { protocol_version, process, node_boot_id })),
    }
}

/// If the peer's limits do not allow the hello, the handshake times out.
pub(super) fn send_hello(quic: &mut quinn_proto::Connection, owner: &LinkOwner) {
    if quic.side().is_client() {
        quic.streams().open(Dir::Bi);
    }
    let mut hello = encode_hello(owner);
    hello.extend(owner.groups.iter().flat_map(|groups| groups.own_boot_id.0.to_le_bytes()));
    let _ = quic.send_stream(get_hello_stream()).write(&hello);
}

/// Appends to `received`, and returns the hello once it is complete and matches.
fn receive_hello(
    quic: &mut quinn_proto::Connection,
    received: &mut Vec<u8>,
    owner: &LinkOwner,
    is_replica: bool,
) -> Result<Option<PeerHello>, ConnectionError> {
    let boot_id_size = if owner.groups.is_some() { size_of::<BootId>() } else { 0 };
    let size = HELLO_SIZE + if is_replica { size_of::<ReplicaProcess>() + boot_id_size } else { 0 };
    quic.streams().accept(Dir::Bi);
    if let Ok(mut chunks) = quic.recv_stream(get_hello_stream()).read(true) {
        while received.len() < size
            && let Ok(Some(chunk)) = chunks.next(size - received.len())
        {
            received.extend_from_slice(&chunk.bytes);
        }
        let _ = chunks.finalize();
    }
    Ok(check_hello(received, owner)?.filter(|_| received.len() == size))
}

/// Like [`receive_hello`]. A client of a node with many groups replaces `owner` by that of the group in its hello.
pub(super) fn receive_routed_hello(
    quic: &mut quinn_proto::Connection,
    received: &mut Vec<u8>,
    owner: &mut Arc<LinkOwner>,
    is_replica: bool,
) -> Result<Option<PeerHello>, ConnectionError> {
    let result = receive_hello(quic, received, owner, is_replica);
    let Some(groups) = owner.groups.as_ref().filter(|_| !is_replica) else { return result };
    match result {
        Err(ConnectionError::WrongCluster { actual, .. }) => {
            *owner = groups.find_client_owner(actual).ok_or(ConnectionError::UnknownGroup)?;
            receive_hello(quic, received, owner, is_replica)
        }
        // The hello names the nodes' own id, which no group has.
        Ok(Some(_)) => Err(ConnectionError::UnknownGroup),
        result => result,
    }
}

/// Returns the close code and the reason phrase that tell the peer about `error`.
pub(crate) fn encode_close(error: &ConnectionError, owner: &LinkOwner) -> (VarInt, Bytes) {
    let (code, reason) = match error {
        ConnectionError::WrongCluster { .. }
        | ConnectionError::WrongStateMachine { .. }
        | ConnectionError::UnsupportedVersion(_) => {
            let mut reason = encode_hello(owner);
            reason
                .extend(owner.awaits_first_view.load(Ordering::Relaxed).then_some(FIRST_VIEW_FLAG));
            (CLOSE_HELLO_MISMATCH, reason.into())
        }
        ConnectionError::RoleNotPermitted => (CLOSE_ROLE_NOT_PERMITTED, Bytes::new()),
        ConnectionError::PeerKeyRevoked { epoch } => {
            (CLOSE_ROLE_NOT_PERMITTED, Bytes::copy_from_slice(&epoch.0.to_le_bytes()))
        }
        ConnectionError::TooManyClients => (CLOSE_TOO_MANY_CLIENTS, Bytes::new()),
        ConnectionError::SlowReader => (CLOSE_SLOW_READER, Bytes::new()),
        ConnectionError::DuplicateReplica => (CLOSE_DUPLICATE_REPLICA, Bytes::new()),
        ConnectionError::UnknownGroup => (CLOSE_UNKNOWN_GROUP, Bytes::new()),
        ConnectionError::GroupNotPermitted => (CLOSE_GROUP_NOT_PERMITTED, Bytes::new()),
        ConnectionError::PeerKeyListed => (CLOSE_KEY_LISTED, Bytes::new()),
        ConnectionError::NotFormed => (CLOSE_NOT_FORMED, Bytes::new()),
        ConnectionError::NotConverted => (CLOSE_NOT_CONVERTED, Bytes::new()),
        _ => (CLOSE_NORMAL, Bytes::new()),
    };
    (code.into(), reason)
}

/// Returns whether `error`, with which a replica has refused a hello, has [`FIRST_VIEW_FLAG`].
pub(crate) fn has_first_view_flag(error: &QuicError) -> bool {
    let QuicError::ApplicationClosed(close) = error else { return false };
    close.reason.get(HELLO_SIZE + size_of::<ReplicaProcess>()) == Some(&FIRST_VIEW_FLAG)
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
            Ok(CLOSE_ROLE_NOT_PERMITTED) => match close.reason[..].try_into() {
                Ok(bytes) => {
                    ConnectionError::OwnKeyRevoked { epoch: Epoch(u32::from_le_bytes(bytes)) }
                }
                Err(_) => ConnectionError::RoleNotPermitted,
            },
            Ok(CLOSE_TOO_MANY_CLIENTS) => ConnectionError::TooManyClients,
            Ok(CLOSE_SLOW_READER) => ConnectionError::SlowReader,
            Ok(CLOSE_DUPLICATE_REPLICA) => ConnectionError::DuplicateReplica,
            Ok(CLOSE_UNKNOWN_GROUP) => ConnectionError::UnknownGroup,
            Ok(CLOSE_GROUP_NOT_PERMITTED) => ConnectionError::GroupNotPermitted,
            Ok(CLOSE_KEY_LISTED) => ConnectionError::OwnKeyListed,
            Ok(CLOSE_NOT_FORMED) => ConnectionError::NotFormed,
            Ok(CLOSE_NOT_CONVERTED) => ConnectionError::NotConverted,
            _ => ConnectionError::Closed,
        },
        error => ConnectionError::Protocol(error.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_ends_select_the_highest_common_version() {
        for (older, newer, expected) in [(5..=5, 5..=5, 5), (5..=5, 5..=6, 5), (5..=7, 6..=9, 7)] {
            assert_eq!(select_version(older.clone(), newer.clone()), Ok(expected));
            assert_eq!(select_version(newer, older), Ok(expected));
        }
        assert_eq!(select_version(5..=6, 7..=8), Err(ConnectionError::UnsupportedVersion(7)));
        assert_eq!(select_version(7..=8, 5..=6), Err(ConnectionError::UnsupportedVersion(6)));
    }
}
