//! Loads accounts and totals from a checkpoint, one chunk or group at a time on each of a few threads.

use std::num::NonZero;
use std::thread;

use vsrlog::{Checkpoint, CheckpointError};
use zerocopy::FromZeros;

use super::total_chunks::{GROUP_ACCOUNTS, read_group_totals};
use crate::ledger::account_fields::{FieldChunk, FieldTable};
use crate::ledger::accounts::{AccountRow, AccountTable, StoredAccount};
use crate::ledger::totals::{TotalTable, Totals};

const MAX_THREAD_COUNT: usize = 4;

/// Returns `load` of each index below `count`. Each thread passes it a buffer of its own.
fn load_in_parallel<B: Default, T: Send>(
    count: usize,
    load: impl Fn(&mut B, usize) -> Result<T, CheckpointError> + Sync,
) -> Result<Vec<T>, CheckpointError> {
    let core_count = thread::available_parallelism().map_or(1, NonZero::get);
    let share_size = count.div_ceil(MAX_THREAD_COUNT.min(core_count)).max(1);
    let load_share = &|start: usize| -> Result<Vec<T>, CheckpointError> {
        let mut buffer = B::default();
        (start..count.min(start + share_size)).map(|index| load(&mut buffer, index)).collect()
    };
    thread::scope(|scope| {
        let starts = (0..count).step_by(share_size);
        let threads: Vec<_> = starts.map(|start| scope.spawn(move || load_share(start))).collect();
        let mut values = Vec::with_capacity(count);
        for thread in threads {
            values.extend(thread.join().expect("a load thread panicked")?);
        }
        Ok(values)
    })
}

/// Loads the `account_count` accounts of `checkpoint` into empty tables.
pub(super) fn load_accounts(
    checkpoint: &Checkpoint,
    account_count: usize,
    account_table: &mut AccountTable,
    total_table: &mut TotalTable,
) -> Result<(), CheckpointError> {
    let read_chunk = |(): &mut (), index| FieldChunk::read_from(checkpoint, account_count, index);
    let chunks = load_in_parallel(FieldTable::count_chunks(account_count), read_chunk)?;
    let fields = FieldTable::from_chunks(chunks);
    let total_loader = total_table.begin_load(account_count, GROUP_ACCOUNTS);
    account_table.load_accounts(fields.clone(), |loader| {
        let load_group = |(accounts, totals): &mut (Vec<StoredAccount>, Vec<Totals>), index| {
            let rows = index * GROUP_ACCOUNTS..account_count.min((index + 1) * GROUP_ACCOUNTS);
            totals.clear();
            totals.resize(rows.len(), Totals::new_zeroed());
            read_group_totals(checkpoint, index, totals)?;
            total_loader.set_group(index, totals);
            accounts.clear();
            let rows = rows.map(|row| row as AccountRow);
            accounts.extend(rows.map(|row| StoredAccount { fields: fields.get_fields(row), row }));
            loader.insert_rows(accounts);
            Ok(())
        };
        load_in_parallel(account_count.div_ceil(GROUP_ACCOUNTS), load_group).map(drop)
    })
}
