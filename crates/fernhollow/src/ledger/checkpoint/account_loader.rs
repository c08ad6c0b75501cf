//! Loads accounts and totals from a checkpoint, one group of totals at a time on each of a few threads.

use std::num::NonZero;
use std::thread;

use vsrlog::{Checkpoint, CheckpointError};
use zerocopy::FromZeros;

use super::field_chunks::read_fields;
use super::total_chunks::{GROUP_ACCOUNTS, read_group_totals};
use crate::ledger::accounts::{AccountRow, AccountTable, CHUNK_ACCOUNTS, StoredAccount};
use crate::ledger::totals::{TotalTable, Totals};
use crate::table::RowLoader;

const MAX_THREAD_COUNT: usize = 4;

/// Loads the `account_count` accounts of `checkpoint` into empty tables.
pub(super) fn load_accounts(
    checkpoint: &Checkpoint,
    account_count: usize,
    account_table: &mut AccountTable,
    total_table: &mut TotalTable,
) -> Result<(), CheckpointError> {
    let mut last_fields = Vec::new();
    let last_rows = account_count / CHUNK_ACCOUNTS * CHUNK_ACCOUNTS..account_count;
    read_fields(checkpoint, account_count, last_rows, &mut last_fields)?;

    let core_count = thread::available_parallelism().map_or(1, NonZero::get);
    let thread_count = MAX_THREAD_COUNT.min(core_count);
    let total_loader = total_table.begin_load(account_count, GROUP_ACCOUNTS);
    let load_groups = |loader: &RowLoader<'_, StoredAccount>, thread_index: usize| {
        let (mut fields, mut accounts, mut totals) = (Vec::new(), Vec::new(), Vec::new());
        for index in (thread_index..account_count.div_ceil(GROUP_ACCOUNTS)).step_by(thread_count) {
            let rows = index * GROUP_ACCOUNTS..account_count.min((index + 1) * GROUP_ACCOUNTS);
            read_fields(checkpoint, account_count, rows.clone(), &mut fields)?;
            totals.clear();
            totals.resize(rows.len(), Totals::new_zeroed());
            read_group_totals(checkpoint, index, &mut totals)?;
            total_loader.set_group(index, &totals);
            accounts.clear();
            accounts.extend(
                rows.zip(&fields)
                    .map(|(row, &fields)| StoredAccount { fields, row: row as AccountRow }),
            );
            loader.insert_rows(&accounts);
        }
        Ok(())
    };
    account_table.load_accounts(account_count, last_fields, |loader| {
        let loader = &loader;
        thread::scope(|scope| {
            let threads: Vec<_> = (0..thread_count)
                .map(|thread_index| scope.spawn(move || load_groups(loader, thread_index)))
                .collect();
            (threads.into_iter())
                .try_for_each(|thread| thread.join().expect("a load thread panicked"))
        })
    })
}
