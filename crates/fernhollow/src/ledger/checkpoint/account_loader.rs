//! Loads accounts and totals from a checkpoint, one chunk or group at a time on each of several threads.

use vsrlog::{Checkpoint, CheckpointError};

use super::build_memory_error;
use super::total_chunks::{GROUP_ACCOUNTS, read_group_totals};
use crate::ledger::account_fields::{CHUNK_ACCOUNTS, FieldChunk, FieldTable};
use crate::ledger::accounts::{AccountRow, AccountTable, StoredAccount};
use crate::ledger::totals::TotalTable;
use crate::table::{LoadBuffer, run_in_parallel};

/// Loads the `account_count` accounts of `checkpoint` into an empty `table`.
pub(super) fn load_accounts(
    checkpoint: &Checkpoint,
    account_count: usize,
    table: &mut AccountTable,
) -> Result<(), CheckpointError> {
    table.load_accounts(account_count, |loader| {
        let load_chunk = |buffer: &mut LoadBuffer<_>, index| {
            let chunk = FieldChunk::read_from(checkpoint, account_count, index)?;
            let accounts = chunk.iter_fields().zip((index * CHUNK_ACCOUNTS) as AccountRow..);
            loader.insert_rows(accounts.map(|(it, row)| StoredAccount::new(it, row)), buffer);
            Ok(chunk)
        };
        run_in_parallel(FieldTable::count_chunks(account_count), load_chunk)
            .map(FieldTable::from_chunks)
    })
}

/// Loads the totals of those accounts into an empty `table`.
pub(super) fn load_totals(
    checkpoint: &Checkpoint,
    account_count: usize,
    table: &mut TotalTable,
) -> Result<(), CheckpointError> {
    let loader = table.begin_load(account_count, GROUP_ACCOUNTS).map_err(build_memory_error)?;
    let load_group =
        |(): &mut (), index| read_group_totals(checkpoint, index, loader.open_group(index));
    run_in_parallel(account_count.div_ceil(GROUP_ACCOUNTS), load_group).map(drop)
}
