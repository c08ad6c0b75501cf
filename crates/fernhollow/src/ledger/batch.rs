//! Prepares a batch of transfers: all of its work that does not depend on balances or on the history.
//!
//! An account's fields never change, so a large batch is prepared while it waits for its commit, and
//! stays valid while other requests are applied. `journal/ledger-apply.md` has the figures.

use super::accounts::{AccountRow, AccountTable, FoundAccount};
use crate::records::Transfer;
use crate::results::TransferResult;
use crate::table::{IdHash, IdHasher, Slot};
use crate::wire::{PackedTransfers, TransferItem};

/// The table that finds repeated ids has at least this many slots for each transfer.
const SLOTS_PER_TRANSFER: usize = 4;

/// The debit and the credit account of a transfer. Both rows are 0 if its fields are invalid.
#[derive(Clone, Copy, Default)]
pub(super) struct TransferAccounts {
    pub(super) slots: [Slot; 2],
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
    pub(super) limited_slots: Vec<Slot>,
    found_accounts: Vec<Option<FoundAccount>>,
    /// One more than the index of a transfer, or zero.
    id_slots: Vec<u16>,
    /// The number of accounts in the table, if one that the batch names was not among them.
    incomplete_account_count: Option<usize>,
    layout_version: usize,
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
        table.find_accounts(&self.account_ids, &mut self.found_accounts);
        transfers.unpack_items(&mut self.items);
        self.layout_version = table.get_layout_version();
        self.incomplete_account_count =
            self.found_accounts.iter().any(Option::is_none).then(|| table.count_accounts());
        self.list_limited_slots();
        self.check_transfers();
        self.find_repeats(hasher);
    }

    /// Returns whether rows have moved, or an account that the batch did not find may exist by now.
    pub(super) fn is_outdated(&self, table: &AccountTable) -> bool {
        self.layout_version != table.get_layout_version()
            || self.incomplete_account_count.is_some_and(|count| count != table.count_accounts())
    }

    fn get_transfer(&self, item_index: usize) -> Transfer {
        self.items[item_index].to_transfer(&self.account_ids)
    }

    /// Whether an account is limited is unpredictable, so every slot is written and only some are kept.
    fn list_limited_slots(&mut self) {
        self.limited_slots.resize(self.found_accounts.len(), Slot::default());
        let mut slot_count = 0;
        for account in self.found_accounts.iter().flatten() {
            self.limited_slots[slot_count] = account.slot;
            slot_count += usize::from(account.is_limited);
        }
        self.limited_slots.truncate(slot_count);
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
        slots: [debit.slot, credit.slot],
        rows: [debit.row, credit.row],
        are_limited: [debit.is_limited, credit.is_limited],
    })
}
