//! The packed encoding of a range of entries, for the wire only.
//!
//! An entry's header has 96 bytes, which is more than a small request. Most of it follows from the
//! previous entry and from the body: the op, the view and the three checksums. The receiver computes
//! those checksums anyway, to verify the entry. Here it keeps the results instead of comparing them,
//! and the message's checksum of the last entry verifies the whole hash chain.

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, IntoBytes, TryFromBytes};

use super::header::{DecodeError, MAX_BODY_SIZE};
use crate::entry::{Body, ENTRY_HEADER_SIZE, Entry, EntryContent, EntryKind, EntryRange};
use crate::entry::{LogHead, MAX_PAYLOAD_SIZE};
use crate::types::{RequestNumber, SessionId, Timestamp};

/// The fields of an entry's header that cannot be derived. Postcard encodes them as varints.
#[derive(Serialize, Deserialize)]
struct PackedHeader {
    kind: u8,
    timestamp_increase: u64,
    session: u64,
    request_number: u64,
    unacknowledged_count: u16,
    body_size: u32,
}

/// Returns the packed encoding, unless `entries` span views or a body exceeds `max_body_size`.
pub(super) fn pack_entries(entries: &EntryRange, max_body_size: usize) -> Option<Bytes> {
    let first = entries[0].get_header();
    let is_packable = |entry: &Entry| {
        let header = entry.get_header();
        (header.epoch, header.view) == (first.epoch, first.view)
            && entry.get_body().len() <= max_body_size
    };
    if !entries.iter().all(is_packable) {
        return None;
    }
    let base = LogHead { checksum: first.parent_checksum, op: first.op - 1, ..first.to_head() };
    let mut bytes = Vec::with_capacity(entries.compute_encoded_size());
    bytes.extend_from_slice(base.as_bytes());
    let mut timestamp = base.timestamp;
    for entry in entries.iter() {
        let header = entry.get_header();
        let packed = PackedHeader {
            kind: header.kind as u8,
            timestamp_increase: header.timestamp.0.checked_sub(timestamp.0)?,
            session: header.session.0,
            request_number: header.request_number.0,
            unacknowledged_count: header.unacknowledged_count,
            body_size: header.body_size,
        };
        timestamp = header.timestamp;
        postcard::to_io(&packed, &mut bytes).expect("a vector accepts every write");
        bytes.extend_from_slice(entry.get_body());
    }
    Some(bytes.into())
}

/// Reverses [`pack_entries`]. The caller must verify the checksum of the last entry.
pub(super) fn unpack_entries(mut bytes: Bytes) -> Result<EntryRange, DecodeError> {
    let invalid = || DecodeError::InvalidField("packed entry");
    let (mut parent, _) = LogHead::read_from_prefix(&bytes).map_err(|_| invalid())?;
    bytes.advance(size_of::<LogHead>());
    let (mut entries, mut unpacked_size) = (Vec::new(), 0);
    while !bytes.is_empty() {
        let (packed, remainder) =
            postcard::take_from_bytes::<PackedHeader>(&bytes).map_err(|_| invalid())?;
        let (header_size, body_size) = (bytes.len() - remainder.len(), packed.body_size as usize);
        if body_size > remainder.len().min(MAX_PAYLOAD_SIZE) || parent.op.0 == u64::MAX {
            return Err(invalid());
        }
        // A packed message takes no more memory than the largest plain one.
        unpacked_size += ENTRY_HEADER_SIZE + body_size;
        if unpacked_size > MAX_BODY_SIZE {
            return Err(DecodeError::BodyTooLarge(unpacked_size));
        }
        bytes.advance(header_size);
        let content = EntryContent {
            kind: EntryKind::try_read_from_bytes(&[packed.kind]).map_err(|_| invalid())?,
            session: SessionId(packed.session),
            request_number: RequestNumber(packed.request_number),
            unacknowledged_count: packed.unacknowledged_count,
            body: Body::new(bytes.split_to(body_size)),
        };
        let timestamp =
            parent.timestamp.0.checked_add(packed.timestamp_increase).ok_or_else(invalid)?;
        let entry = Entry::new(&parent, parent.epoch, parent.view, Timestamp(timestamp), content);
        parent = entry.get_header().to_head();
        entries.push(entry);
    }
    EntryRange::new(entries)
}
