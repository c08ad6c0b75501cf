//! The rules of `create_transfers` that depend on the history and on balances.
//!
//! A prepared batch is *decided* before its reply: that reads the history, and updates only the totals
//! of limited accounts. No result depends on the rest, so the batch is *recorded* after its reply.

use std::ops::Range;

use vsrlog::OpNumber;

use super::accounts::AccountTable;
use super::batch::{TransferAccounts, TransferBatch};
use super::history::{TransferRecord, get_id_slice};
use super::{Ledger, digest};
use crate::results::TransferResult;
use crate::wire::{PackedTransfers, TransferItem, encode_results};

/// The number of transfers whose cache lines are prefetched together.
const GROUP_SIZE: usize = 128;

/// Yields the slices of `items`, each with at most [`GROUP_SIZE`] consecutive indexes.
fn group_by_slice(items: &[TransferItem]) -> impl Iterator<Item = (u64, Range<usize>)> {
    let mut start = 0;
    std::iter::from_fn(move || {
        let slice = get_id_slice(items.get(start)?.id);
        let group = items[start..].iter().take(GROUP_SIZE);
        let end = start + group.take_while(|item| get_id_slice(item.id) == slice).count();
        Some((slice, std::mem::replace(&mut start, end)..end))
    })
}

impl Ledger {
    pub(super) fn preview_transfers(&mut self, request: &[u8], transfers: &PackedTransfers<'_>) {
        self.previewed_batch.prepare_transfers(transfers, &self.accounts, &self.hasher);
        request.clone_into(&mut self.previewed_request);
    }

    pub(super) fn create_transfers(
        &mut self,
        op: OpNumber,
        request: &[u8],
        transfers: &PackedTransfers<'_>,
    ) -> Vec<u8> {
        if self.previewed_request == request && !self.previewed_batch.is_outdated(&self.accounts) {
            std::mem::swap(&mut self.batch, &mut self.previewed_batch);
            self.previewed_request.clear();
        } else {
            self.batch.prepare_transfers(transfers, &self.accounts, &self.hasher);
        }
        let item_count = self.batch.items.len();
        self.history.advance_window(self.counters.timestamp_ns / 1_000_000, item_count);
        self.counters.batch_count = self.counters.batch_count.saturating_add(1);
        self.counters.transfer_count =
            self.counters.transfer_count.saturating_add(item_count as u64);

        self.batch.limited_rows.iter().for_each(|&row| self.accounts.prefetch_totals(row));
        self.check_ids();
        let Self { batch, accounts, counters, .. } = self;
        Balances { accounts, total_amount: &mut counters.total_amount }.decide_transfers(batch);
        self.unrecorded_op = Some(op);
        encode_results(self.get_time(), &self.batch.results)
    }

    /// Sets the results of the ids that are outside the window or in the history.
    fn check_ids(&mut self) {
        let TransferBatch { items, id_hashes, accounts, results, .. } = &mut self.batch;
        let window = self.history.get_window();
        for (slice, indexes) in group_by_slice(items) {
            let records = self.history.get_slice_records(slice);
            records
                .prefetch_buckets(indexes.clone().map(|index| (items[index].id, id_hashes[index])));
            for index in indexes {
                let item = &items[index];
                if !window.contains_id(item.id) {
                    results[index] = TransferResult::IdOutOfWindow;
                } else if let Some(record) = records.find_record(item.id, id_hashes[index]) {
                    results[index] = compare_with_record(item, &accounts[index], &record);
                }
            }
        }
    }

    /// Remembers the new ids of the batch that `op` decided, and completes its successful transfers.
    pub(super) fn record_transfers(&mut self, op: OpNumber) {
        let TransferBatch { items, id_hashes, account_ids, accounts, results, .. } = &self.batch;
        let build_record = |index: usize| TransferRecord {
            id: items[index].id,
            op: op.0,
            amount: items[index].amount,
            rows: accounts[index].rows,
            item_index: index as u16,
            code: items[index].code,
            result: results[index] as u8,
            is_linked: items[index].is_linked(),
        };
        let new_indexes = (0..items.len()).filter(|&index| results[index].is_remembered());
        self.history
            .insert_records(new_indexes.map(|index| (build_record(index), id_hashes[index])));

        for start in (0..items.len()).step_by(GROUP_SIZE) {
            let indexes = start..items.len().min(start + GROUP_SIZE);
            for row in accounts[indexes.clone()].iter().flat_map(|accounts| accounts.rows) {
                self.accounts.prefetch_totals(row);
            }
            let counters = &mut self.counters;
            for index in indexes.filter(|&index| results[index] == TransferResult::Ok) {
                let (amount, TransferAccounts { rows, are_limited }) =
                    (items[index].amount, accounts[index]);
                // Adding zero is cheaper than an unpredictable branch.
                let amounts = are_limited.map(|is_limited| u64::from(!is_limited) * amount);
                self.accounts.get_totals_mut(rows[0]).debits += u128::from(amounts[0]);
                self.accounts.get_totals_mut(rows[1]).credits += u128::from(amounts[1]);
                let [debit_id, credit_id] = items[index].get_account_ids(account_ids);
                let term = digest::compute_transfer_term(debit_id, credit_id, amount);
                counters.balance_digest = counters.balance_digest.wrapping_add(term);
                counters.ok_transfer_count = counters.ok_transfer_count.saturating_add(1);
            }
        }
    }
}

/// Returns the result of `item`, which has the id of `record`.
///
/// Accounts never change, so a copy of a successful transfer passes the checks of its fields again. An
/// item that failed them has two equal rows, which no successful transfer has.
fn compare_with_record(
    item: &TransferItem,
    accounts: &TransferAccounts,
    record: &TransferRecord,
) -> TransferResult {
    let fields = (accounts.rows, item.amount, item.code, item.is_linked());
    if record.result != TransferResult::Ok as u8 {
        TransferResult::IdAlreadyFailed
    } else if fields == (record.rows, record.amount, record.code, record.is_linked) {
        TransferResult::Exists
    } else {
        TransferResult::ExistsWithDifferentFields
    }
}

/// The amounts on which results depend. No total can overflow, because none exceeds `total_amount`.
struct Balances<'a> {
    accounts: &'a mut AccountTable,
    total_amount: &'a mut u128,
}

impl Balances<'_> {
    /// Makes every result of `batch` final, given that those of ids in the history are.
    fn decide_transfers(&mut self, batch: &mut TransferBatch) {
        let TransferBatch { items, accounts, results, repeats, .. } = batch;
        let mut start = 0;
        while start < items.len() {
            if !items[start].is_linked() {
                self.execute_transfer(&items[start], &accounts[start], &mut results[start]);
                start += 1;
                continue;
            }
            let last = (start..items.len()).find(|&index| !items[index].is_linked());
            let chain = start..last.map_or(items.len(), |last| last + 1);
            start = chain.end;
            let results = &mut results[chain.clone()];
            if last.is_none() {
                fail_new_transfers(results, TransferResult::LinkedChainOpen);
            } else {
                self.execute_chain(&items[chain.clone()], &accounts[chain], results);
            }
        }
        for &[item_index, first_index] in repeats.iter() {
            if results[first_index].is_remembered() && results[first_index] != TransferResult::Ok {
                results[item_index] = TransferResult::IdAlreadyFailed;
            }
        }
    }

    fn execute_chain(
        &mut self,
        items: &[TransferItem],
        accounts: &[TransferAccounts],
        results: &mut [TransferResult],
    ) {
        if !results.iter().all(|result| result.is_remembered()) {
            return fail_new_transfers(results, TransferResult::LinkedTransferFailed);
        }
        for index in 0..items.len() {
            self.execute_transfer(&items[index], &accounts[index], &mut results[index]);
            let result = results[index];
            if result != TransferResult::Ok {
                for (item, accounts) in items[..index].iter().zip(accounts) {
                    self.add_amount(accounts, u128::from(item.amount).wrapping_neg());
                }
                results.fill(TransferResult::LinkedTransferFailed);
                results[index] = result;
                return;
            }
        }
    }

    /// Executes a transfer whose `result` is `ok` so far, or sets the reason for which it fails.
    #[inline(always)]
    fn execute_transfer(
        &mut self,
        item: &TransferItem,
        accounts: &TransferAccounts,
        result: &mut TransferResult,
    ) {
        if *result != TransferResult::Ok {
            return;
        }
        let amount = u128::from(item.amount);
        if self.total_amount.checked_add(amount).is_none() {
            *result = TransferResult::Overflow;
        } else if accounts.are_limited[0] && self.exceeds_credits(accounts, amount) {
            *result = TransferResult::ExceedsCredits;
        } else {
            self.add_amount(accounts, amount);
        }
    }

    #[inline(always)]
    fn exceeds_credits(&self, accounts: &TransferAccounts, amount: u128) -> bool {
        let totals = self.accounts.get_totals(accounts.rows[0]);
        totals.debits + amount > totals.credits
    }

    /// Adds `amount` modulo 2^128, so that its negation undoes it.
    #[inline(always)]
    fn add_amount(&mut self, accounts: &TransferAccounts, amount: u128) {
        *self.total_amount = self.total_amount.wrapping_add(amount);
        if accounts.are_limited[0] {
            let totals = self.accounts.get_totals_mut(accounts.rows[0]);
            totals.debits = totals.debits.wrapping_add(amount);
        }
        if accounts.are_limited[1] {
            let totals = self.accounts.get_totals_mut(accounts.rows[1]);
            totals.credits = totals.credits.wrapping_add(amount);
        }
    }
}

fn fail_new_transfers(results: &mut [TransferResult], failure: TransferResult) {
    results.iter_mut().filter(|result| result.is_remembered()).for_each(|result| *result = failure);
}
