//! The requests that add the transfers of earlier releases to the account index.
//!
//! A client reads the entries of a *span* of ops, sorts them, and submits them in consecutive *parts*. The spans
//! descend, so the latest history is indexed first.

use zerocopy::{FromBytes, IntoBytes};

use super::accounts::{decode_words, encode_words};
use super::history::ExportRange;
use super::{LedgerTime, Operation, ReplyError, RequestHeader, begin_reply, decode_reply_body};
use crate::records::define_records;

/// The entries of an [`IndexPart`].
pub const MAX_PART_ENTRY_COUNT: usize = 1 << 15;
/// The parts of a span.
pub const MAX_PART_COUNT: u64 = 1 << 24;
/// The entries of an [`IndexPage`].
pub const MAX_PAGE_ENTRY_COUNT: usize = 1 << 19;

/// The index of an account, the last op of a chunk of the journal, and the index of a page of that chunk which has a
/// successful transfer of the account.
pub type IndexEntry = [u64; 3];

define_records! {
    /// Identifies an [`IndexPart`].
    PartHeader {
        /// The span.
        ops: ExportRange,
        /// The number of earlier parts of the span.
        part_index: u64,
        /// Unless it is zero, the span has no further part.
        is_last: u64,
    }

    /// How much of the history is indexed.
    IndexStatus {
        /// No statement reads earlier ops.
        first_available_op: u64,
        /// The latest checkpoint has no index of earlier ops.
        first_indexed_op: u64,
        /// 1 if that checkpoint has an index, after which `first_indexed_op` never increases, else 0.
        has_index: u64,
        /// 1 while the replica writes a checkpoint, else 0.
        is_writing_checkpoint: u64,
        /// The latest accepted part, or zeros.
        last_part: PartHeader,
        /// The last accepted entry of its span, or zeros.
        last_entry: IndexEntry,
    }
}

/// The item of [`Operation::StoreIndexEntries`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct IndexPart {
    /// It must directly follow the latest accepted part.
    pub header: PartHeader,
    /// They ascend strictly, also from one part of a span to the next.
    pub entries: Vec<IndexEntry>,
}

/// The reply to [`Operation::ListIndexEntries`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct IndexPage {
    /// The state of the replica.
    pub status: IndexStatus,
    /// The reply covers the ops from this one to the requested one.
    pub first_op: u64,
    /// In no order, and with duplicates.
    pub entries: Vec<IndexEntry>,
}

impl IndexPart {
    /// Encodes the request.
    pub fn encode(&self) -> Vec<u8> {
        let mut request = RequestHeader::new(Operation::StoreIndexEntries, 1).as_bytes().to_vec();
        request.extend([self.header.as_bytes(), (self.entries.len() as u64).as_bytes()].concat());
        encode_words(&self.entries, &mut request);
        request
    }

    /// Returns `None` unless `item` has ascending entries of its span.
    pub fn decode_item(item: &[u8]) -> Option<Self> {
        let (header, rest) = PartHeader::read_from_prefix(item).ok()?;
        let (count, rest) = u64::read_from_prefix(rest).ok()?;
        let ops = header.ops.first_op..=header.ops.last_op;
        if count > MAX_PART_ENTRY_COUNT as u64
            || header.part_index >= MAX_PART_COUNT
            || !(1..=*ops.end()).contains(ops.start())
        {
            return None;
        }
        let entries: Vec<IndexEntry> = decode_words(rest, count as usize)?;
        let is_valid = entries.is_sorted_by(|first, second| first < second)
            && (entries.iter())
                .all(|&[_, op, page_index]| ops.contains(&op) && page_index <= u8::MAX.into());
        is_valid.then_some(Self { header, entries })
    }
}

impl IndexPage {
    /// Encodes the reply.
    pub fn encode(&self, time: LedgerTime) -> Vec<u8> {
        let mut reply = begin_reply::<u64>(time, self.entries.len());
        reply.extend([self.status.as_bytes(), self.first_op.as_bytes()].concat());
        encode_words(&self.entries, &mut reply);
        reply
    }

    /// Decodes the body of a reply.
    pub fn decode(body: &[u8]) -> Result<Self, ReplyError> {
        let (_, page) = decode_reply_body(body, |count, rest| {
            let (status, rest) =
                FromBytes::read_from_prefix(rest).ok().filter(|_| count <= MAX_PAGE_ENTRY_COUNT)?;
            let (first_op, rest) = FromBytes::read_from_prefix(rest).ok()?;
            Some(Self { status, first_op, entries: decode_words(rest, count)? })
        })?;
        Ok(page)
    }
}
