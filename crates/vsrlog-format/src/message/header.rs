//! The fixed header of every message.

use std::ops::RangeInclusive;

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::codec::is_header_only;
use crate::entry::{ENTRY_HEADER_SIZE, MAX_PAYLOAD_SIZE};
use crate::types::{Checksum, ClusterId, Epoch, ReplicaId, View};

/// The newest version of the wire format and of the protocol.
pub const PROTOCOL_VERSION: u16 = 6;

/// The versions that the codec encodes and decodes. A connection uses the highest that both of its ends have. A release
/// can be deployed by a rolling upgrade only if it keeps the newest version of the previous release.
pub const PROTOCOL_VERSIONS: RangeInclusive<u16> = 6..=PROTOCOL_VERSION;

/// The size of an encoded [`Header`] in bytes.
pub const HEADER_SIZE: usize = 128;
const _: () = assert!(size_of::<Header>() == HEADER_SIZE);

/// The largest body of any message, in bytes: a bundle of one submission, which is larger than an entry.
pub const MAX_BODY_SIZE: usize = MAX_PAYLOAD_SIZE + HEADER_SIZE;
const _: () = assert!(ENTRY_HEADER_SIZE <= HEADER_SIZE);

pub(super) const FIELDS_SIZE: usize = 56;

/// Why received or stored bytes are not a valid message or entry.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the error messages describe the variants")]
pub enum DecodeError {
    #[error("the header checksum does not match")]
    HeaderChecksum,
    #[error("the body checksum does not match")]
    BodyChecksum,
    #[error("the checksum of an entry header does not match")]
    EntryChecksum,
    #[error("the entries do not form a hash chain")]
    BrokenChain,
    #[error("the message has cluster id {actual}, expected {expected}")]
    WrongCluster { expected: ClusterId, actual: ClusterId },
    #[error("the message has protocol version {0}, expected {PROTOCOL_VERSIONS:?}")]
    UnsupportedVersion(u16),
    #[error("command {0} is unknown")]
    UnknownCommand(u8),
    #[error("the body size is {0} bytes, above the limit of {MAX_BODY_SIZE}")]
    BodyTooLarge(usize),
    #[error("received {actual} bytes, expected {expected}")]
    WrongSize { expected: usize, actual: usize },
    #[error("reserved bytes are not zero")]
    ReservedBytes,
    #[error("invalid {0}")]
    InvalidField(&'static str),
}

/// The header of a message.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Header {
    /// Covers the remaining 112 bytes of the header.
    pub(super) header_checksum: Checksum,
    /// Covers the body. For `Prepare` it is the checksum of the last entry, whose hash chain
    /// covers the body, so that forwarding entries requires no pass over their bytes.
    pub(super) body_checksum: Checksum,
    pub(super) cluster_id: ClusterId,
    pub(super) body_size: u32,
    pub(super) epoch: Epoch,
    pub(super) view: View,
    pub(super) protocol_version: u16,
    pub(super) command: u8,
    pub(super) sender: ReplicaId,
    pub(super) receiver: ReplicaId,
    pub(super) reserved: [u8; 7],
    /// The command's fields, padded with zeros.
    pub(super) fields: [u8; FIELDS_SIZE],
}

impl Header {
    /// Verifies a header. Its body size can be trusted afterwards.
    pub fn decode(bytes: &[u8; HEADER_SIZE], cluster_id: ClusterId) -> Result<Self, DecodeError> {
        let header: Self = zerocopy::transmute!(*bytes);
        if header.header_checksum != header.compute_checksum() {
            Err(DecodeError::HeaderChecksum)
        } else if !PROTOCOL_VERSIONS.contains(&header.protocol_version) {
            Err(DecodeError::UnsupportedVersion(header.protocol_version))
        } else if header.cluster_id != cluster_id {
            Err(DecodeError::WrongCluster { expected: cluster_id, actual: header.cluster_id })
        } else if header.reserved != [0; 7] {
            Err(DecodeError::ReservedBytes)
        } else if header.get_body_size() > MAX_BODY_SIZE {
            Err(DecodeError::BodyTooLarge(header.get_body_size()))
        } else if header.body_size > 0 && is_header_only(header.command) {
            Err(DecodeError::InvalidField("body size"))
        } else {
            Ok(header)
        }
    }

    /// Returns the cluster id in the header `bytes`, without verifying them.
    pub fn read_cluster_id(bytes: &[u8; HEADER_SIZE]) -> ClusterId {
        let header: Self = zerocopy::transmute!(*bytes);
        header.cluster_id
    }

    /// Returns the number of body bytes that follow the header.
    pub fn get_body_size(&self) -> usize {
        self.body_size as usize
    }

    pub(super) fn compute_checksum(&self) -> Checksum {
        Checksum::compute(&self.as_bytes()[size_of::<Checksum>()..])
    }
}
