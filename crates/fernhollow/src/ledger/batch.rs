//! Prepares a batch of transfers: all of its work that does not depend on balances or on the history.
//!
//! An account's fields never change, so a large batch is prepared while it waits for its commit, and
//! stays valid while other requests are applied. `journal/ledger-apply.md` has the figures.

use std::num::NonZero;
use std::sync::{LazyLock, Mutex};

use rayon::{ThreadPool, ThreadPoolBuilder};

use super::accounts::{AccountRow, AccountTable, FoundAccount};
use crate::records::Transfer;
use crate::results::TransferResult;
use crate::table::{IdHash, IdHasher};
use crate::wire::{PackedTransfers, TransferItem};

/// The accounts that a thread claims at a time.
const SHARE_SIZE: usize = 512;
/// Fewer lookups take less time than waking a thread.
const MIN_ACCOUNTS_PER_THREAD: usize = 2_000;
const MAX_THREAD_COUNT: usize = 2;
const CORES_PER_THREAD: usize = 8;
/// The totals of this many accounts stay in the cache from their lookup until they are updated.
const MAX_CACHED_ACCOUNT_COUNT: usize = 1_000;
/// The table that finds repeated ids has at least this many slots for each transfer.
const SLOTS_PER_TRANSFER: usize = 4;

/// The threads that help the apply thread. A small machine has none.
static THREAD_POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    let thread_count = NonZero::new(MAX_THREAD_COUNT.min(core_count / CORES_PER_THREAD))?;
    let builder = ThreadPoolBuilder::new().num_threads(thread_count.get());
    builder.thread_name(|index| format!("ledger-lookup-{index}")).build().ok()
});

/// Starts the helper threads now, so that the first large batch does not wait for them.
pub(super) fn start_threads() {
    LazyLock::force(&THREAD_POOL);
}

/// The debit and the credit account of a transfer. Both rows are 0 if its fields are invalid.
#[derive(Clone, Copy, Default)]
pub(super) struct TransferAccounts {
    pub(super) rows: [AccountRow; 2],
    pub(super) are_limited: [bool; 2],
}

/// A decoded batch. Its buffers are reused, and those per transfer have the same indexes.
#[derive(Default)]
pub(super) struct TransferBatch {
    pub(super) account_ids: Vec<u128>,
    pub(super) items: Vec<TransferItem>,
    pub(super) id_hashes: Vec<IdHash>,
    pub(super) accounts: Vec<TransferAccounts>,
    /// At first, the results if no id were in the history and no balance were too low.
    pub(super) results: Vec<TransferResult>,
    /// Each transfer that repeats an id of this batch, and the first transfer with that id.
    pub(super) repeats: Vec<[usize; 2]>,
    /// The accounts whose totals can decide a result.
    pub(super) limited_rows: Vec<AccountRow>,
    found_accounts: Vec<Option<FoundAccount>>,
    /// One more than the index of a transfer, or zero.
    id_slots: Vec<u16>,
    /// The number of accounts in the table, if one that the batch names was not among them.
    incomplete_account_count: Option<usize>,
}

impl TransferBatch {
    /// Replaces the batch with `transfers`.
    pub(super) fn prepare_transfers(
        &mut self,
        transfers: &PackedTransfers<'_>,
        table: &AccountTable,
        hasher: &IdHasher,
    ) {
        transfers.unpack_account_ids(&mut self.account_ids);
        let Self { account_ids, found_accounts, items, .. } = self;
        found_accounts.resize(account_ids.len(), None);
        find_accounts(table, hasher, account_ids, found_accounts, || transfers.unpack_items(items));
        self.incomplete_account_count =
            self.found_accounts.iter().any(Option::is_none).then(|| table.count_accounts());
        self.list_limited_rows();
        self.check_transfers();
        self.find_repeats(hasher);
    }

    /// Returns whether an account that the batch did not find may have been created since.
    pub(super) fn is_outdated(&self, table: &AccountTable) -> bool {
        self.incomplete_account_count.is_some_and(|count| count != table.count_accounts())
    }

    fn get_transfer(&self, item_index: usize) -> Transfer {
        self.items[item_index].to_transfer(&self.account_ids)
    }

    /// Whether an account is limited is unpredictable, so every row is written and only some are kept.
    fn list_limited_rows(&mut self) {
        self.limited_rows.resize(self.found_accounts.len(), 0);
        let mut row_count = 0;
        for account in self.found_accounts.iter().flatten() {
            self.limited_rows[row_count] = account.row;
            row_count += usize::from(account.is_limited);
        }
        self.limited_rows.truncate(row_count);
    }

    fn check_transfers(&mut self) {
        self.accounts.resize(self.items.len(), TransferAccounts::default());
        self.results.resize(self.items.len(), TransferResult::Ok);
        let outputs = self.results.iter_mut().zip(&mut self.accounts);
        for (item, output) in self.items.iter().zip(outputs) {
            (*output.0, *output.1) =
                match check_transfer(item, &self.account_ids, &self.found_accounts) {
                    Ok(accounts) => (TransferResult::Ok, accounts),
                    Err(failure) => (failure, TransferAccounts::default()),
                };
        }
    }

    fn find_repeats(&mut self, hasher: &IdHasher) {
        self.id_hashes.clear();
        self.id_hashes.extend(self.items.iter().map(|item| hasher.hash_id(item.id)));
        self.repeats.clear();
        let slot_mask = (SLOTS_PER_TRANSFER * self.items.len()).next_power_of_two() - 1;
        self.id_slots.clear();
        self.id_slots.resize(slot_mask + 1, 0);
        for (item_index, hash) in self.id_hashes.iter().enumerate() {
            let mut slot = hash.get_bits() as usize & slot_mask;
            loop {
                let Some(first_index) = usize::from(self.id_slots[slot]).checked_sub(1) else {
                    self.id_slots[slot] = item_index as u16 + 1;
                    break;
                };
                if { self.items[first_index].id } == { self.items[item_index].id } {
                    self.repeats.push([item_index, first_index]);
                    break;
                }
                slot = (slot + 1) & slot_mask;
            }
        }
        for &[item_index, first_index] in &self.repeats {
            self.results[item_index] =
                if self.get_transfer(item_index) == self.get_transfer(first_index) {
                    TransferResult::Exists
                } else {
                    TransferResult::ExistsWithDifferentFields
                };
        }
    }
}

/// Checks the conditions of `docs/ledger.md` that depend only on immutable fields, in their order.
#[inline(always)]
fn check_transfer(
    item: &TransferItem,
    account_ids: &[u128],
    found_accounts: &[Option<FoundAccount>],
) -> Result<TransferAccounts, TransferResult> {
    let [debit_index, credit_index] = item.account_indexes.map(usize::from);
    let (debit, credit) = (found_accounts[debit_index], found_accounts[credit_index]);
    if item.flags & !Transfer::LINKED != 0 {
        return Err(TransferResult::ReservedFlag);
    }
    let is_same_account = match (debit, credit) {
        (Some(debit), Some(credit)) => debit.row == credit.row,
        _ => account_ids[debit_index] == account_ids[credit_index],
    };
    if is_same_account {
        return Err(TransferResult::AccountsMustBeDifferent);
    }
    if item.amount == 0 {
        return Err(TransferResult::AmountMustNotBeZero);
    }
    let debit = debit.ok_or(TransferResult::DebitAccountNotFound)?;
    let credit = credit.ok_or(TransferResult::CreditAccountNotFound)?;
    if debit.ledger != item.ledger || credit.ledger != item.ledger {
        return Err(TransferResult::LedgerMismatch);
    }
    Ok(TransferAccounts {
        rows: [debit.row, credit.row],
        are_limited: [debit.is_limited, credit.is_limited],
    })
}

/// Looks up `ids`, and calls `do_other_work` while helper threads have begun with that.
///
/// A lookup is bound by page walks, which overlap further only across cores.
fn find_accounts(
    table: &AccountTable,
    hasher: &IdHasher,
    ids: &[u128],
    accounts: &mut [Option<FoundAccount>],
    do_other_work: impl FnOnce(),
) {
    let helper_count = (ids.len() / MIN_ACCOUNTS_PER_THREAD).saturating_sub(1);
    let Some(pool) = (helper_count > 0).then(|| THREAD_POOL.as_ref()).flatten() else {
        table.find_accounts(hasher, ids, accounts, ids.len() <= MAX_CACHED_ACCOUNT_COUNT);
        return do_other_work();
    };
    let shares = Mutex::new(ids.chunks(SHARE_SIZE).zip(accounts.chunks_mut(SHARE_SIZE)));
    let claim_share = || shares.lock().expect("claiming a share does not panic").next();
    let find_shares = || {
        while let Some((ids, accounts)) = claim_share() {
            table.find_accounts(hasher, ids, accounts, false);
        }
    };
    pool.in_place_scope(|scope| {
        (0..helper_count.min(pool.current_num_threads()))
            .for_each(|_| scope.spawn(|_| find_shares()));
        do_other_work();
        find_shares();
    });
}
