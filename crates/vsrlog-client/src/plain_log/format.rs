//! The encodings of the plain log. Integers are little-endian.
//!
//! | Item | Encoding |
//! |---|---|
//! | Request, query or reply | `MAGIC`, the `postcard` encoding of its enum, and a payload |
//! | Payload of an append | Records |
//! | Payload of a writer's append | Batches |
//! | Batch | Its number among those of its writer (8), size (4), records |
//! | Payload of a read's reply | For each record: op (8), index (4), timestamp (8), and the record |
//! | Payload of a fetch's reply; a stored block | Frames |
//! | Record | Size (4), bytes |
//! | Frame | Op (8), timestamp (8), size (4), the records of that op |
//! | Link | A frame without records that starts a block: the last op before the block, and its record count as the timestamp |

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use vsrlog_format::entry::MAX_PAYLOAD_SIZE;
use vsrlog_format::types::{OpNumber, Timestamp};

use super::{LogBounds, OffsetError, Retention};
use crate::Position;

/// Makes a client that is connected to another state machine fail instead of misreading replies.
const MAGIC: &[u8] = b"vL1";
pub const FRAME_HEADER_SIZE: usize = 20;
/// Leaves room for the framing in the reply to a fetch.
pub const MAX_APPEND_BYTES: usize = MAX_PAYLOAD_SIZE - 32;
/// With both limits, the list of all offsets fits in a reply.
pub const MAX_CONSUMER_COUNT: usize = 10_000;
pub const MAX_CONSUMER_NAME_BYTES: usize = 255;

/// Identifies a writer. It is random, because ops are used again after a rollback of all disks.
pub type WriterToken = [u8; 16];

#[derive(Serialize, Deserialize)]
pub enum Request {
    Append,
    /// Stored logs hold it.
    Trim {
        first_op: OpNumber,
    },
    SetRetention(Retention),
    /// Like `Trim`, but refuses an op of a lost history.
    CheckedTrim {
        first_op: OpNumber,
    },
    /// Like `SetRetention`, but a limit of `None` keeps the current one.
    UpdateRetention(Retention),
    AcquireWriter(WriterToken),
    ReleaseWriter(WriterToken),
    WriterAppend(WriterToken),
    /// Like `Append`, if this is the position of the last record.
    AppendAfter(Option<Position>),
    /// A `position` of `None` deletes the offset.
    SetOffset {
        consumer: String,
        position: Option<Position>,
    },
}

#[derive(Serialize, Deserialize)]
pub enum Query {
    Fetch(Position),
    GetBounds,
    Read {
        from: Position,
        max_count: u32,
    },
    FindLastPosition,
    /// `None` selects all consumers.
    ListOffsets {
        consumer: Option<String>,
    },
    /// Like `Fetch`, without the records before `from`. Only the first record may exceed `max_bytes`.
    LimitedFetch {
        from: Position,
        max_bytes: usize,
    },
    /// Like `FindLastPosition`, but gives `None` if the state has the record count of the last op.
    FindUncountedPosition,
}

#[derive(Serialize, Deserialize)]
pub enum Response {
    Done,
    Malformed,
    TooLarge {
        size: usize,
    },
    Trimmed {
        first_op: OpNumber,
    },
    Bounds(LogBounds),
    NotPermitted,
    LostHistory {
        op: OpNumber,
        restored_op: OpNumber,
        next_op: OpNumber,
    },
    Fenced,
    MissingBatch,
    PositionMismatch {
        last: Option<Position>,
    },
    LastPosition(Option<Position>),
    /// The records of one block. If they are too few, the read continues at `next_op`.
    Records {
        next_op: Option<OpNumber>,
    },
    Offsets(BTreeMap<String, Position>),
    InvalidOffset(OffsetError),
    /// The reply to a `LimitedFetch`. The first frame starts at `first_index`. If `is_truncated`, the last
    /// frame lacks the last records of its op. The fetches of the next blocks start at `next_ops`, which is only a hint.
    Frames {
        first_index: u32,
        is_truncated: bool,
        next_ops: Vec<OpNumber>,
    },
    /// Replaces a `Records` that would exceed the size limit. The read continues after its last record.
    TruncatedRecords,
}

pub fn encode_message(message: &impl Serialize, payload: &[u8]) -> Vec<u8> {
    let mut bytes = postcard::to_extend(message, MAGIC.to_vec()).expect("the type is encodable");
    bytes.extend_from_slice(payload);
    bytes
}

/// Returns a message and its payload.
pub fn decode_message<T: DeserializeOwned>(bytes: &[u8]) -> Option<(T, &[u8])> {
    postcard::take_from_bytes(bytes.strip_prefix(MAGIC)?).ok()
}

/// A size above the range exceeds every request limit, so its record is never sent.
pub fn encode_size(bytes: &[u8]) -> [u8; 4] {
    u32::try_from(bytes.len()).unwrap_or(u32::MAX).to_le_bytes()
}

/// Removes the first record from `bytes`. Without a complete one, it leaves them unchanged.
pub fn take_record<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (size, remainder) = bytes.split_first_chunk()?;
    let (record, remainder) = remainder.split_at_checked(u32::from_le_bytes(*size) as usize)?;
    *bytes = remainder;
    Some(record)
}

/// Removes the first batch from `bytes`, and returns its number and its records.
pub fn take_batch<'a>(bytes: &mut &'a [u8]) -> Option<(u64, &'a [u8])> {
    let (number, mut remainder) = bytes.split_first_chunk()?;
    let records = take_record(&mut remainder)?;
    *bytes = remainder;
    Some((u64::from_le_bytes(*number), records))
}

/// A record in the reply to a read.
pub struct LocatedRecord<'a> {
    pub position: Position,
    pub timestamp: Timestamp,
    pub body: &'a [u8],
}

impl<'a> LocatedRecord<'a> {
    pub fn append_to(&self, bytes: &mut Vec<u8>) {
        bytes.extend_from_slice(&self.position.op.0.to_le_bytes());
        bytes.extend_from_slice(&self.position.index.to_le_bytes());
        bytes.extend_from_slice(&self.timestamp.0.to_le_bytes());
        bytes.extend_from_slice(&encode_size(self.body));
        bytes.extend_from_slice(self.body);
    }

    /// Removes the first record from `bytes`. Without a complete one, it leaves them unchanged.
    pub fn take_from(bytes: &mut &'a [u8]) -> Option<Self> {
        let (op, remainder) = bytes.split_first_chunk()?;
        let (index, remainder) = remainder.split_first_chunk()?;
        let (timestamp, mut remainder) = remainder.split_first_chunk()?;
        let body = take_record(&mut remainder)?;
        *bytes = remainder;
        let (op, index) = (OpNumber(u64::from_le_bytes(*op)), u32::from_le_bytes(*index));
        let timestamp = Timestamp(u64::from_le_bytes(*timestamp));
        Some(Self { position: Position::new(op, index), timestamp, body })
    }
}

/// The records of one op.
pub struct Frame<'a> {
    pub op: OpNumber,
    pub timestamp: Timestamp,
    pub records: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Returns the frame that stores the `end` of the previous block, which a trim can delete.
    pub fn create_link(end: Position) -> Self {
        Self { op: end.op, timestamp: Timestamp(end.index.into()), records: &[] }
    }

    /// Returns the position after the last record of its op.
    pub fn compute_end(mut self) -> Position {
        let index = match self.records {
            [] => self.timestamp.0 as u32,
            _ => std::iter::from_fn(|| take_record(&mut self.records)).count() as u32,
        };
        Position::new(self.op, index)
    }

    pub fn append_to(&self, bytes: &mut Vec<u8>) {
        bytes.extend_from_slice(&self.op.0.to_le_bytes());
        bytes.extend_from_slice(&self.timestamp.0.to_le_bytes());
        bytes.extend_from_slice(&encode_size(self.records));
        bytes.extend_from_slice(self.records);
    }

    /// Removes the first frame from `bytes`. Without a complete one, it leaves them unchanged.
    pub fn take_from(bytes: &mut &'a [u8]) -> Option<Self> {
        let (op, remainder) = bytes.split_first_chunk()?;
        let (timestamp, mut remainder) = remainder.split_first_chunk()?;
        let records = take_record(&mut remainder)?;
        *bytes = remainder;
        let (op, timestamp) = (u64::from_le_bytes(*op), u64::from_le_bytes(*timestamp));
        Some(Self { op: OpNumber(op), timestamp: Timestamp(timestamp), records })
    }
}

/// Returns whether `request` can remove records.
pub fn is_deletion(request: &[u8]) -> bool {
    matches!(
        decode_message(request),
        Some((
            Request::Trim { .. }
                | Request::CheckedTrim { .. }
                | Request::SetRetention(_)
                | Request::UpdateRetention(_),
            []
        ))
    )
}
