//! The encodings of the plain log. Integers are little-endian.
//!
//! | Item | Encoding |
//! |---|---|
//! | Request, query or reply | [`MAGIC`], the `postcard` encoding of its enum, and a payload |
//! | Payload of an append | Records |
//! | Payload of a fetch's reply; a stored block | Frames |
//! | Record | Size (4), bytes |
//! | Frame | Op (8), timestamp (8), size (4), the records of that op |
//! | Link | A frame without records that starts a block: the last op before the block, and its record count as the timestamp |

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use vsrlog_core::entry::MAX_PAYLOAD_SIZE;
use vsrlog_core::types::{OpNumber, Timestamp};

use super::{LogBounds, Retention};
use crate::Position;

/// Makes a client that is connected to another state machine fail instead of misreading replies.
const MAGIC: &[u8] = b"vL1";
pub const FRAME_HEADER_SIZE: usize = 20;
/// Leaves room for the framing in the reply to a fetch.
pub const MAX_APPEND_BYTES: usize = MAX_PAYLOAD_SIZE - 32;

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
}

#[derive(Serialize, Deserialize)]
pub enum Query {
    Fetch(Position),
    GetBounds,
}

#[derive(Serialize, Deserialize)]
pub enum Response {
    Done,
    Malformed,
    TooLarge { size: usize },
    Trimmed { first_op: OpNumber },
    Bounds(LogBounds),
    NotPermitted,
    LostHistory { op: OpNumber, restored_op: OpNumber, next_op: OpNumber },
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
        Position { op: self.op, index }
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
