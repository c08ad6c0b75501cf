//! Loads accounts and totals from a checkpoint, one chunk or group at a time on each of several threads.
//!
//! Reading waits for the disk and the first touch of memory for the kernel, so each read runs beside
//! work on memory. `journal/restart.md` has the figures.

use std::thread;

use crossbeam_channel::{Receiver, RecvError, Sender};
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
    let (chunk_sender, chunk_receiver) = crossbeam_channel::unbounded();
    let (fields, more) = thread::scope(|scope| {
        let finish_insertions = start_or_defer(scope, move || {
            directory.load_accounts(account_count, |loader| {
                insert_accounts(account_count, &chunk_receiver, loader);
            })
        });
        let finish_allocation =
            start_or_defer(scope, || total_table.begin_load(account_count, GROUP_ACCOUNTS));
        let fields = read_fields(checkpoint, account_count, chunk_sender)?;
        let totals = finish_allocation().map_err(build_memory_error)?;
        read_totals(checkpoint, account_count, &totals)?;
        let more = read_more()?;
        finish_insertions().map_err(build_memory_error)?;
        Ok::<_, CheckpointError>((fields, more))
    })?;
    account_table.restore_fields(fields, UserDataTable::read_from(checkpoint)?);
    Ok(more)
}

/// Also sends each chunk and its index to `chunk_sender` as soon as it is read.
fn read_fields(
    checkpoint: &Checkpoint,
    account_count: usize,
    chunk_sender: Sender<(usize, FieldChunk)>,
) -> Result<FieldTable, CheckpointError> {
    let read_chunk = |(): &mut (), index| {
        FieldChunk::read_from(checkpoint, account_count, index)
            .inspect(|chunk| drop(chunk_sender.send((index, chunk.clone()))))
    };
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

fn insert_accounts(
    account_count: usize,
    chunk_receiver: &Receiver<(usize, FieldChunk)>,
    loader: &RowLoader<'_, StoredAccount>,
) {
    let insert_chunk = |buffer: &mut LoadBuffer<_>, _| {
        let (index, chunk) = chunk_receiver.recv()?;
        let accounts = chunk.iter_fields().zip(index * CHUNK_ACCOUNTS..);
        let accounts = accounts.map(|(fields, row)| StoredAccount::new(fields, row as AccountRow));
        loader.insert_rows(accounts, buffer);
        Ok::<_, RecvError>(())
    };
    // Chunks are missing only after a failed read, which fails the restore.
    let _ = run_in_parallel(FieldTable::count_chunks(account_count), insert_chunk);
}
