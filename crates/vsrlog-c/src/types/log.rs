//! The types of the plain log.

use zerocopy::{FromBytes, Immutable, IntoBytes};

/// The position of a record or a transfer. Positions increase along the log, but are not consecutive. None has op 0.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Position {
    /// The op that holds the item.
    pub op: u64,
    /// The index among the items of that op.
    pub index: u32,
    /// Identifies the history before the position, or 0 for any history. Store it with the other fields.
    pub timeline: u32,
}

/// The fields that precede the body of a fetched record. Bodies are not padded, so a header may be unaligned.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct RecordHeader {
    /// The position of the record.
    pub position: Position,
    /// The time at which the primary ordered its op, in Unix nanoseconds.
    pub timestamp_ns: u64,
    /// The size of the body.
    pub size_bytes: u64,
}

/// What a plain log holds.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct LogBounds {
    /// The first op from which a subscription can start.
    pub first_op: u64,
    /// The op of the last append, or 0.
    pub last_op: u64,
    /// The size of the stored records, including their framing.
    pub size_bytes: u64,
}

impl Position {
    pub(crate) fn from_op(op: vsrlog_client::OpNumber) -> Self {
        vsrlog_client::Position::from(op).into()
    }
}

impl From<vsrlog_client::Position> for Position {
    fn from(position: vsrlog_client::Position) -> Self {
        Self { op: position.op.0, index: position.index, timeline: position.timeline.0 }
    }
}

impl From<Position> for vsrlog_client::Position {
    fn from(position: Position) -> Self {
        Self {
            op: vsrlog_client::OpNumber(position.op),
            index: position.index,
            timeline: vsrlog_client::TimelineId(position.timeline),
        }
    }
}
