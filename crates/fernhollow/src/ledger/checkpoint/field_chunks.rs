//! The immutable fields of the accounts, in creation order. Only the last chunk is ever replaced.

use std::ops::Range;

use vsrlog::{Checkpoint, CheckpointError, CheckpointWriter, MAX_CHUNK_SIZE};

use super::build_format_error;
use super::packing::Layout;
use super::runs::{ChunkKind, Group};
use crate::ledger::accounts::{AccountFields, CHUNK_ACCOUNTS, FieldChunks};

type FieldLayout = Layout<5>;

const _: () = assert!(
    size_of::<FieldLayout>() + CHUNK_ACCOUNTS * size_of::<AccountFields>() <= MAX_CHUNK_SIZE
);

fn compose_chunk_key(index: usize) -> u128 {
    Group::new(ChunkKind::Fields, 0).compose_key(0, index as u128)
}

fn convert_to_row(&AccountFields { id, ledger, code, flags }: &AccountFields) -> [u64; 5] {
    [id as u64, (id >> 64) as u64, ledger.into(), code.into(), flags.into()]
}

pub(super) fn write_fields(
    writer: &mut CheckpointWriter<'_>,
    fields: &FieldChunks,
) -> Result<(), CheckpointError> {
    let mut bytes = Vec::new();
    for (index, accounts) in (fields.first_index..).zip(&fields.chunks) {
        bytes.clear();
        FieldLayout::pack_rows(accounts.iter().map(convert_to_row), &mut bytes);
        writer.write_chunk(compose_chunk_key(index), &bytes)?;
    }
    Ok(())
}

/// Replaces `fields` with those of `rows`, in a checkpoint of `account_count` accounts.
pub(super) fn read_fields(
    checkpoint: &Checkpoint,
    account_count: usize,
    rows: Range<usize>,
    fields: &mut Vec<AccountFields>,
) -> Result<(), CheckpointError> {
    fields.clear();
    for index in rows.start / CHUNK_ACCOUNTS..rows.end.div_ceil(CHUNK_ACCOUNTS) {
        let (key, first_row) = (compose_chunk_key(index), index * CHUNK_ACCOUNTS);
        let bytes = checkpoint.read_chunk(key)?;
        let stored_rows = FieldLayout::unpack_rows(&mut &bytes[..])
            .filter(|stored| stored.len() == CHUNK_ACCOUNTS.min(account_count - first_row))
            .ok_or_else(|| build_format_error(key))?;
        let stored_rows =
            stored_rows.take(rows.end - first_row).skip(rows.start.saturating_sub(first_row));
        fields.extend(stored_rows.map(|[low, high, ledger, code, flags]| {
            let id = u128::from(high) << 64 | u128::from(low);
            AccountFields { id, ledger: ledger as u32, code: code as u16, flags: flags as u16 }
        }));
    }
    Ok(())
}
