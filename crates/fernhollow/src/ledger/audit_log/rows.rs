//! The two lists of the audit log, and their chunks in the history.

use serde::{Deserialize, Serialize};
use vsrlog::{CheckpointError, CheckpointWriter};

use crate::audit::AuditAction;
use crate::ledger::accounts::AccountRow;
use crate::ledger::checkpoint::{ChunkKind, Layout, build_format_error, split_op_key};
use crate::ledger::journal::ChunkSource;
use crate::records::AccountControls;

/// A chunk ends with the op that gives it this many rows. The checkpoint's value has at most as many.
const CHUNK_ROW_COUNT: usize = 4_096;

/// The index of a caller in the table of callers, plus [`FIRST_CALLER_NUMBER`].
pub(in crate::ledger) type CallerNumber = u32;
/// The caller of the ops before the audit log.
pub(super) const UNKNOWN_CALLER_NUMBER: CallerNumber = 0;
pub(in crate::ledger) const LEDGER_CALLER_NUMBER: CallerNumber = 1;
pub(super) const FIRST_CALLER_NUMBER: CallerNumber = 2;

pub(super) trait AuditRow: Clone + Sized {
    /// Tells its chunks from the others of [`ChunkKind::WriteTimes`].
    const KEY_SUFFIX: u64;

    fn get_op(&self) -> u64;
    fn encode_rows(rows: &[Self]) -> Vec<u8>;
    fn decode_rows(bytes: &[u8]) -> Option<Vec<Self>>;
}

/// The last of consecutive ops with transfers that have one caller, and that caller.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct CallerRun(pub(super) u64, pub(super) CallerNumber);

impl AuditRow for CallerRun {
    const KEY_SUFFIX: u64 = 1;

    fn get_op(&self) -> u64 {
        self.0
    }

    /// An op is stored relative to its index, which takes few bits while the caller changes with nearly every op.
    fn encode_rows(rows: &[Self]) -> Vec<u8> {
        let mut bytes = Vec::new();
        let words = rows
            .iter()
            .enumerate()
            .map(|(index, run)| [run.0.wrapping_sub(index as u64), run.1.into()]);
        Layout::pack_rows(words, &mut bytes);
        bytes
    }

    fn decode_rows(mut bytes: &[u8]) -> Option<Vec<Self>> {
        let convert_row = |(index, [op, caller]): (u64, [u64; 2])| {
            Some(Self(op.wrapping_add(index), caller.try_into().ok()?))
        };
        (0..).zip(Layout::unpack_rows(&mut bytes)?).map(convert_row).collect()
    }
}

/// Variants are only ever appended.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(in crate::ledger) enum StoredAction {
    /// The first row of the new accounts, and the row after them.
    CreateAccounts(AccountRow, AccountRow),
    UpdateAccount(AccountRow, AccountControls),
    Other(Box<AuditAction>),
}

impl From<AuditAction> for StoredAction {
    fn from(action: AuditAction) -> Self {
        Self::Other(Box::new(action))
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct StoredEvent {
    pub(super) op: u64,
    pub(super) timestamp_ns: u64,
    pub(super) caller: CallerNumber,
    pub(super) action: StoredAction,
}

impl AuditRow for StoredEvent {
    const KEY_SUFFIX: u64 = 2;

    fn get_op(&self) -> u64 {
        self.op
    }

    /// Each op and each timestamp is the difference from the previous one.
    fn encode_rows(rows: &[Self]) -> Vec<u8> {
        let mut previous = (0, 0);
        let differences = rows.iter().map(|event| {
            let (op, timestamp_ns) =
                std::mem::replace(&mut previous, (event.op, event.timestamp_ns));
            (
                event.op.wrapping_sub(op),
                event.timestamp_ns.wrapping_sub(timestamp_ns),
                event.caller,
                &event.action,
            )
        });
        postcard::to_stdvec(&Vec::from_iter(differences)).expect("a vector has no size limit")
    }

    fn decode_rows(bytes: &[u8]) -> Option<Vec<Self>> {
        let (mut events, mut op, mut timestamp_ns) =
            (postcard::from_bytes::<Vec<Self>>(bytes).ok()?, 0, 0);
        for event in &mut events {
            (op, timestamp_ns) =
                (event.op.wrapping_add(op), event.timestamp_ns.wrapping_add(timestamp_ns));
            (event.op, event.timestamp_ns) = (op, timestamp_ns);
        }
        Some(events)
    }
}

/// Returns the first whole ops of `rows` that have [`CHUNK_ROW_COUNT`] rows.
pub(super) fn take_page<R: AuditRow>(rows: &[R]) -> &[R] {
    let Some(last_row) = rows.get(CHUNK_ROW_COUNT - 1) else { return rows };
    &rows[..rows.partition_point(|row| row.get_op() <= last_row.get_op())]
}

/// Moves the `rows` up to `last_transfer_op` to the history. Like the times of writes, a few later ones stay, because
/// their stamps would keep a deletion of all transfers from freeing the last segment.
pub(super) fn write_chunks<R: AuditRow>(
    writer: &mut CheckpointWriter<'_>,
    rows: &mut Vec<R>,
    last_transfer_op: u64,
) -> Result<(), CheckpointError> {
    let mut end = rows.partition_point(|row| row.get_op() <= last_transfer_op);
    if rows.len() - end > CHUNK_ROW_COUNT {
        end = rows.len();
    }
    let mut remaining_rows = &rows[..end];
    while let page @ [.., last_row] = take_page(remaining_rows) {
        let key = ChunkKind::WriteTimes.compose_op_key(last_row.get_op(), R::KEY_SUFFIX);
        writer.write_history_chunk(key, last_row.get_op(), &R::encode_rows(page))?;
        remaining_rows = &remaining_rows[page.len()..];
    }
    *rows = rows.split_off(end);
    Ok(())
}

/// Reads the first chunk that has a row from `first_op` on.
pub(super) fn read_chunk<R: AuditRow>(
    source: &ChunkSource,
    first_op: u64,
) -> Result<Option<Vec<R>>, CheckpointError> {
    for chunk in source.iter_history_chunks(ChunkKind::WriteTimes.get_keys_from_op(first_op)) {
        let chunk = chunk?;
        if split_op_key(chunk.get_key()).1 == R::KEY_SUFFIX {
            let rows =
                R::decode_rows(&source.read_chunks(&[chunk])?[0]).filter(|rows| !rows.is_empty());
            return rows.map(Some).ok_or_else(|| build_format_error(chunk.get_key()));
        }
    }
    Ok(None)
}
