//! The immutable fields of the accounts, in creation order. Only the last chunk is ever replaced.

use vsrlog::{Checkpoint, CheckpointError, CheckpointWriter, MAX_CHUNK_SIZE};

use super::packing::Layout;
use super::runs::{ChunkKind, Group};
use super::{build_format_error, load_slices};
use crate::ledger::accounts::AccountFields;

const CHUNK_ACCOUNTS: usize = 40_000;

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

/// Writes the chunks that hold an account beyond the first `stored_count`.
pub(super) fn write_fields(
    writer: &mut CheckpointWriter<'_>,
    fields: &[AccountFields],
    stored_count: usize,
) -> Result<(), CheckpointError> {
    if fields.len() == stored_count {
        return Ok(());
    }
    let mut bytes = Vec::new();
    let chunks = fields.chunks(CHUNK_ACCOUNTS).enumerate();
    for (index, accounts) in chunks.skip(stored_count / CHUNK_ACCOUNTS) {
        bytes.clear();
        FieldLayout::pack_rows(accounts.iter().map(convert_to_row), &mut bytes);
        writer.write_chunk(compose_chunk_key(index), &bytes)?;
    }
    Ok(())
}

pub(super) fn read_fields(
    checkpoint: &Checkpoint,
    fields: &mut [AccountFields],
) -> Result<(), CheckpointError> {
    load_slices(fields, CHUNK_ACCOUNTS, |index, accounts| {
        let key = compose_chunk_key(index);
        let bytes = checkpoint.read_chunk(key)?;
        let rows = FieldLayout::unpack_rows(&mut &bytes[..])
            .filter(|rows| rows.len() == accounts.len())
            .ok_or_else(|| build_format_error(key))?;
        for (account, [low, high, ledger, code, flags]) in accounts.iter_mut().zip(rows) {
            let id = u128::from(high) << 64 | u128::from(low);
            *account =
                AccountFields { id, ledger: ledger as u32, code: code as u16, flags: flags as u16 };
        }
        Ok(())
    })
}
