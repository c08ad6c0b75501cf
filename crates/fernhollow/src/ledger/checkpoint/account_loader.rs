//! Loads accounts and totals from a checkpoint, one chunk or group at a time on each of several threads.
//!
//! Reading waits for the disk and the first touch of memory for the kernel, so each read runs beside
//! work on memory. `journal/restart.md` has the figures.

use std::thread;

use vsrlog::{Checkpoint, CheckpointError};

use super::build_memory_error;
use super::total_chunks::{GROUP_ACCOUNTS, read_group_totals};
use crate::ledger::account_fields::{CHUNK_ACCOUNTS, FieldChunk, FieldTable};
use crate::ledger::accounts::{AccountRow, AccountTable, StoredAccount};
use crate::ledger::totals::{TotalLoader, TotalTable};
use crate::ledger::user_data::UserDataTable;
use crate::table::{LoadBuffer, RowLoader, run_in_parallel, start_or_defer};

/// Loads the `account_count` accounts of `checkpoint` into empty tables. Returns the result of
/// `read_more`, which runs while the hash table is filled.
pub(super) fn load_accounts<T>(
    checkpoint: &Checkpoint,
    account_count: usize,
    account_table: &mut AccountTable,
    total_table: &mut TotalTable,
    read_more: impl FnOnce() -> Result<T, CheckpointError>,
) -> Result<T, CheckpointError> {
    let directory = account_table.get_directory().clone();
    let (fields_sender, fields_receiver) = std::sync::mpsc::channel::<FieldTable>();
    let (fields, more) = thread::scope(|scope| {
        let finish_insertions = start_or_defer(scope, move || {
            directory.load_accounts(account_count, |loader| {
                fields_receiver.into_iter().for_each(|fields| insert_accounts(&fields, loader));
            })
        });
        let finish_allocation =
            start_or_defer(scope, || total_table.begin_load(account_count, GROUP_ACCOUNTS));
        let fields = read_fields(checkpoint, account_count);
        let fields = fields.inspect(move |fields| drop(fields_sender.send(fields.clone())))?;
        let totals = finish_allocation().map_err(build_memory_error)?;
        read_totals(checkpoint, account_count, &totals)?;
        let more = read_more()?;
        finish_insertions().map_err(build_memory_error)?;
        Ok::<_, CheckpointError>((fields, more))
    })?;
    account_table.restore_fields(fields, UserDataTable::read_from(checkpoint)?);
    Ok(more)
}

fn read_fields(
    checkpoint: &Checkpoint,
    account_count: usize,
) -> Result<FieldTable, CheckpointError> {
    let read_chunk = |(): &mut (), index| FieldChunk::read_from(checkpoint, account_count, index);
    run_in_parallel(FieldTable::count_chunks(account_count), read_chunk)
        .map(FieldTable::from_chunks)
}

fn read_totals(
    checkpoint: &Checkpoint,
    account_count: usize,
    loader: &TotalLoader<'_>,
) -> Result<(), CheckpointError> {
    let read_group =
        |(): &mut (), index| read_group_totals(checkpoint, index, loader.open_group(index));
    run_in_parallel(account_count.div_ceil(GROUP_ACCOUNTS), read_group).map(drop)
}

fn insert_accounts(fields: &FieldTable, loader: &RowLoader<'_, StoredAccount>) {
    let insert_chunk = |buffer: &mut LoadBuffer<_>, index: usize| {
        let rows =
            index * CHUNK_ACCOUNTS..fields.count_accounts().min((index + 1) * CHUNK_ACCOUNTS);
        let rows = rows.map(|row| row as AccountRow);
        loader.insert_rows(rows.map(|row| StoredAccount::new(fields.get_fields(row), row)), buffer);
        Ok::<_, std::convert::Infallible>(())
    };
    let Ok(_) = run_in_parallel(FieldTable::count_chunks(fields.count_accounts()), insert_chunk);
}
