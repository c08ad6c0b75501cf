//! Divides the ledger's memory. What the accounts, holds and references leave is *working memory*, with these shares:
//!
//! | Share | Use |
//! |---|---|
//! | 1/2 | Records. The id cache takes up to half of that, and unsaved records replace it. |
//! | 1/4 | The filter, while ids are late. It is a fifth of that otherwise. |
//! | 1/16 | The chunk cache. |
//! | 1/32 | The cache of the account index, once statements are read. |
//! | 5/32 | Unmerged increments of totals, the buffers of a checkpoint, and the prefaulted ends of tables. |
//!
//! `journal/memory-limits.md` has the figures.

use std::sync::Arc;

use vsrlog::CheckpointError;
use vsrlog::resources::{LimitPolicy, MemoryBudget, RequestMemory};
use zerocopy::Unalign;

use super::tables::Tables;
use crate::records::{Account, AccountControls, AccountUpdate, Transfer};
use crate::wire::jobs::{JobPart, JobWrite};
use crate::wire::{PackedTransfers, Write, count_plain_transfers, split_past_write};

/// An account's part of the hash table, and its totals.
const TABLE_BYTES_PER_ACCOUNT: u64 = 53;
/// With its packed fields, and the checkpoint's copy of its totals.
const BYTES_PER_ACCOUNT: u64 = 90;
/// A record has 40 bytes, and its index entry 21. A checkpoint needs about 20 more, for half of the unsaved records.
const BYTES_PER_RECORD: u64 = 72;
/// While ids are late, the filter has five keys of about 4.5 bytes for each id of its size.
const FILTER_BYTES_PER_ID: u64 = 23;
/// No account may take this part of the limit, unless it is more than half of that.
const MIN_WORKING_BYTES: u64 = 320 << 20;

/// Its entries in a hash table and a B-tree that are half full, and two versions in the checkpoint's runs.
const BYTES_PER_HOLD: u64 = 300;
/// Its slot in a list that has just grown, and two versions in the checkpoint's runs.
const BYTES_PER_STATUS: u64 = 300;
/// Its entry, which the checkpoint shares, and its slot in a hash table that has just grown.
const BYTES_PER_REFERENCE: u64 = 64;
/// A change of a hold or of a status in its log, and the key by which a checkpoint sorts it.
const BYTES_PER_CHANGE: u64 = 100;

/// Its status, and its entries in the list and the map of jobs.
pub(super) const BYTES_PER_JOB: u64 = 600;
/// With its share of the allocation and the entry of its page.
pub(super) const BYTES_PER_SPAN: u64 = 32;

/// A timer cannot be refused, so a staged part also reserves what its execution can add.
pub(super) fn compute_part_bytes(part: &JobPart<'_>) -> u64 {
    let reference_count =
        part.transfers.iter_flags().filter(|flags| flags & Transfer::UNIQUE_REFERENCE != 0).count();
    part.bytes.len() as u64
        + part.transfers.count_transfers() as u64 * BYTES_PER_SPAN
        + reference_count as u64 * BYTES_PER_REFERENCE
}

pub(super) fn compute_table_bytes(tables: &Tables, status_count: u64) -> u64 {
    tables.holds.count_holds() * BYTES_PER_HOLD
        + status_count * BYTES_PER_STATUS
        + tables.references.count_references() * BYTES_PER_REFERENCE
}

pub(super) fn estimate_request_memory(request: &[u8]) -> RequestMemory {
    if let Some(count) = count_plain_transfers(request) {
        return RequestMemory {
            unsaved_bytes: count as u64 * BYTES_PER_RECORD,
            ..RequestMemory::default()
        };
    }
    if let Some((_, batch)) = split_past_write(request) {
        return RequestMemory {
            limit_policy: LimitPolicy::Refuse,
            ..estimate_request_memory(batch)
        };
    }
    let (status_count, other_bytes) = match Write::decode(request) {
        Ok(Write::CreateTransfers(transfers)) => return estimate_transfer_memory(&transfers),
        Ok(Write::CreateAccounts(accounts)) => {
            let accounts = accounts.unpack_accounts();
            let count_accounts = |is_counted: fn(Account) -> bool| {
                accounts.iter().filter(|account| is_counted(account.get())).count() as u64
            };
            (
                count_accounts(|account| {
                    account.flags & Account::CREDITS_MUST_NOT_EXCEED_DEBITS != 0
                }),
                accounts.len() as u64 * BYTES_PER_ACCOUNT
                    + count_accounts(|account| account.user_data != 0) * size_of::<u64>() as u64,
            )
        }
        Ok(Write::StoreIndexEntries(item)) => {
            return RequestMemory { unsaved_bytes: item.len() as u64, ..RequestMemory::default() };
        }
        Ok(Write::UpdateAccounts(updates)) => return estimate_update_memory(updates),
        Ok(Write::Job(JobWrite::Stage(_, part))) => (0, compute_part_bytes(&part)),
        Ok(Write::Job(JobWrite::Commit(_))) => (0, BYTES_PER_JOB),
        _ => (0, 0),
    };
    RequestMemory {
        unsaved_bytes: status_count * BYTES_PER_CHANGE,
        state_bytes: status_count * BYTES_PER_STATUS + other_bytes,
        limit_policy: LimitPolicy::Refuse,
    }
}

/// Only the first update of an account can give it a status. A freeze or a closing must succeed at the limit too.
fn estimate_update_memory(updates: &[Unalign<AccountUpdate>]) -> RequestMemory {
    let first_updates =
        updates.iter().map(Unalign::get).filter(|update| update.expected_version == 0);
    let are_restrictions =
        first_updates.clone().all(|update| update.flags & AccountControls::RESTRICTION_FLAGS != 0);
    RequestMemory {
        unsaved_bytes: updates.len() as u64 * BYTES_PER_CHANGE,
        state_bytes: first_updates.count() as u64 * BYTES_PER_STATUS,
        limit_policy: if are_restrictions { LimitPolicy::UseReserve } else { LimitPolicy::Refuse },
    }
}

/// A client merges the transfers of several callers, so at the limit those that need no memory still execute.
fn estimate_transfer_memory(transfers: &PackedTransfers<'_>) -> RequestMemory {
    let mut memory =
        RequestMemory { limit_policy: LimitPolicy::Restrict, ..RequestMemory::default() };
    for flags in transfers.iter_flags() {
        let select_size = |flag, size| if flags & flag != 0 { size } else { 0 };
        let hold_flags = Transfer::PENDING | Transfer::POST_PENDING | Transfer::VOID_PENDING;
        memory.unsaved_bytes += BYTES_PER_RECORD + select_size(hold_flags, 3 * BYTES_PER_CHANGE);
        memory.state_bytes += select_size(Transfer::PENDING, BYTES_PER_HOLD + 2 * BYTES_PER_STATUS)
            + select_size(Transfer::UNIQUE_REFERENCE, BYTES_PER_REFERENCE);
    }
    memory
}

/// Fails if even the tables of `account_count` accounts exceed `limit_bytes`. The kernel would end the process
/// without a message.
pub(super) fn check_restore(account_count: usize, limit_bytes: u64) -> Result<(), CheckpointError> {
    if account_count as u64 * TABLE_BYTES_PER_ACCOUNT <= limit_bytes {
        return Ok(());
    }
    Err(CheckpointError::Fatal(format!(
        "the ledger's {account_count} accounts need {} MiB of memory, and the limit leaves {} MiB; raise \
         the process's memory limit or storage.memory_limit_mib",
        (account_count as u64 * BYTES_PER_ACCOUNT) >> 20,
        limit_bytes >> 20
    )))
}

/// The largest sizes of the caches that the working memory has room for.
#[derive(Clone, Copy)]
pub(super) struct CacheLimits {
    pub(super) record_count: usize,
    /// Memory that more unsaved records have taken is released. It is between their share, and the 3/5 at which
    /// accounts are refused.
    pub(super) max_retained_record_count: u64,
    pub(super) filter_size: usize,
    pub(super) chunk_bytes: usize,
    pub(super) index_bytes: usize,
}

impl CacheLimits {
    pub(super) fn new(working_bytes: u64) -> Self {
        Self {
            record_count: (working_bytes / 4 / BYTES_PER_RECORD) as usize,
            max_retained_record_count: working_bytes / 20 * 11 / BYTES_PER_RECORD,
            filter_size: (working_bytes / 4 / FILTER_BYTES_PER_ID) as usize,
            chunk_bytes: (working_bytes / 16) as usize,
            index_bytes: (working_bytes / 32) as usize,
        }
    }
}

/// The memory of a process that runs several ledgers, each of which gets the whole process's limit. Each ledger that has
/// a clone sizes its caches for an equal share.
#[derive(Clone, Debug, Default)]
pub struct SharedMemory(Arc<()>);

impl SharedMemory {
    /// Returns the number of clones, other than the one from which they are made.
    pub fn count_ledgers(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }
}

/// Tracks the memory that the counts of the tables do not show, and that checkpoints free.
#[derive(Default)]
pub(super) struct TransientMemory {
    /// The peak of [`MemoryUse::table_bytes`] since the latest capture, and before it until that checkpoint is finished.
    /// A removed row stays in the log of changes and in the stored runs until then.
    peak_table_bytes: [u64; 2],
    /// The number of the first record of a timer since the latest capture.
    first_record_number: u64,
    /// The transfers of timers since the latest capture, which no request's estimate includes.
    timer_transfer_count: u64,
}

impl TransientMemory {
    /// Records `count` transfers of a timer, whose first record has `record_number`.
    pub(super) fn record_timer_transfers(&mut self, record_number: u64, count: u64) {
        if self.timer_transfer_count == 0 {
            self.first_record_number = record_number;
        }
        self.timer_transfer_count += count;
    }

    pub(super) fn record_capture(&mut self) {
        self.peak_table_bytes = [0, self.peak_table_bytes[0]];
        self.timer_transfer_count = 0;
    }

    pub(super) fn record_finished_checkpoint(&mut self) {
        self.peak_table_bytes[1] = 0;
    }

    /// Records the current `table_bytes`, and returns how much more the tables may still occupy.
    pub(super) fn update_removed_bytes(&mut self, table_bytes: u64) -> u64 {
        let [current_peak, captured_peak] = &mut self.peak_table_bytes;
        *current_peak = table_bytes.max(*current_peak);
        (*current_peak).max(*captured_peak) - table_bytes
    }

    /// Returns [`MemoryBudget::uncaptured_bytes`], given the number of the next record. It is zero without transfers of timers.
    pub(super) fn compute_uncaptured_bytes(&self, next_record_number: u64) -> u64 {
        match self.timer_transfer_count {
            0 => 0,
            count => {
                (next_record_number - self.first_record_number) * BYTES_PER_RECORD
                    + count * BYTES_PER_CHANGE
            }
        }
    }
}

/// What takes memory now.
pub(super) struct MemoryUse {
    pub(super) account_count: usize,
    /// The records for which memory is allocated. Only a restore frees it, or a checkpoint after an excess.
    pub(super) record_capacity: usize,
    /// That of holds, references, statuses, user data and import jobs.
    pub(super) table_bytes: u64,
    /// What removed rows of those may still occupy. New rows reuse it, but records cannot.
    pub(super) removed_bytes: u64,
    /// [`MemoryBudget::uncaptured_bytes`].
    pub(super) uncaptured_bytes: u64,
    /// The further memory of records that are invalid or have details.
    pub(super) extra_bytes: usize,
    /// The ledgers that share the limit.
    pub(super) ledger_count: usize,
}

impl MemoryUse {
    pub(super) fn divide_memory(&self, limit_bytes: u64) -> (MemoryBudget, CacheLimits) {
        let limit_bytes = limit_bytes.saturating_sub(self.extra_bytes as u64);
        let state_bytes = self.account_count as u64 * BYTES_PER_ACCOUNT + self.table_bytes;
        let working_bytes = limit_bytes.saturating_sub(state_bytes + self.removed_bytes);
        // Allocated records may keep 3/5, so that accounts can be created after the records have filled their share.
        let min_working_bytes = (self.record_capacity as u64 * BYTES_PER_RECORD * 5 / 3)
            .max(MIN_WORKING_BYTES.min(limit_bytes / 2));
        let max_state_bytes = limit_bytes.saturating_sub(min_working_bytes);
        let budget = MemoryBudget {
            max_unsaved_bytes: working_bytes / 2,
            uncaptured_bytes: self.uncaptured_bytes,
            state_bytes,
            max_state_bytes,
            // This is over 500,000 statuses, however the load has lowered `max_state_bytes`.
            reserve_bytes: min_working_bytes / 2 + self.extra_bytes as u64,
        };
        let max_retained_record_count = CacheLimits::new(working_bytes).max_retained_record_count;
        let shares = CacheLimits::new(working_bytes / self.ledger_count.max(1) as u64);
        (budget, CacheLimits { max_retained_record_count, ..shares })
    }
}

#[cfg(test)]
mod tests {
    use vsrlog::StateMachine;

    use super::*;
    use crate::Ledger;

    #[test]
    fn ledgers_divide_their_caches_and_keep_their_limits_for_state() {
        let memory = SharedMemory::default();
        let create_ledger = || Ledger::new().unwrap().with_shared_memory(&memory);
        let fit_ledger = |ledger: &mut Ledger| {
            (ledger.fit_memory(1 << 30), ledger.history.get_cache_limits().record_count)
        };
        let (budget, record_count) = fit_ledger(&mut Ledger::new().unwrap());
        let (mut ledger, other_ledgers) = (create_ledger(), [(); 3].map(|()| create_ledger()));
        assert_eq!(fit_ledger(&mut ledger), (budget, record_count / 4));
        drop(other_ledgers);
        assert_eq!(fit_ledger(&mut ledger), (budget, record_count));
    }
}
