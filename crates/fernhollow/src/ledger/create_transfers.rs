//! The rules of `create_transfers` that depend on the history and on balances.
//!
//! A prepared batch is *decided* before its reply: that reads the history, and updates only the totals
//! of its deciding accounts. No result depends on the rest, so the batch is *recorded* after its reply.

use vsrlog::{ApplyContext, OpNumber};

use super::Ledger;
use super::batch::{TransferAccounts, TransferBatch};
use super::history::{RawFields, TransferRecord};
use super::totals::{CREDIT, DEBIT, Posting, TotalTable, locate_total};
use crate::records::Transfer;
use crate::results::TransferResult;
use crate::wire::{MAX_BATCH_SIZE, TransferItem, encode_results};

/// The number of transfers whose cache lines are prefetched together.
const GROUP_SIZE: usize = 128;
/// Up to this `total_amount`, no batch can make it overflow.
const MAX_SAFE_TOTAL_AMOUNT: u128 = u128::MAX - MAX_BATCH_SIZE as u128 * u64::MAX as u128;

impl Ledger {
    /// Decides the transfers in `self.batch`, which are those of `request`.
    pub(super) fn create_transfers(&mut self, context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        self.size_estimate.add_request(request);
        let item_count = self.batch.items.len();
        let window_move = self.plan_window_move(context, item_count);
        self.history.move_window(&window_move);
        self.counters.batch_count = self.counters.batch_count.saturating_add(1);
        self.counters.transfer_count =
            self.counters.transfer_count.saturating_add(item_count as u64);

        self.prefetch_totals();
        self.check_ids();
        let total_amount = self.counters.total_amount;
        if total_amount > MAX_SAFE_TOTAL_AMOUNT {
            self.batch.dependent_indexes = (0..item_count as u16).collect();
        }
        Balances { totals: &mut self.totals, total_amount }.decide_transfers(&mut self.batch);
        self.unrecorded_op = Some(context.op);
        encode_results(self.get_time(), &self.batch.results)
    }

    /// Starts loading the totals that decide results, or all totals of a small batch.
    fn prefetch_totals(&self) {
        let TransferBatch { accounts, dependent_indexes, .. } = &self.batch;
        if accounts.len() <= GROUP_SIZE {
            let rows = accounts.iter().flat_map(|accounts| accounts.rows);
            return rows.for_each(|row| self.totals.prefetch_totals(row));
        }
        for &index in dependent_indexes {
            let TransferAccounts { rows, are_deciding } = &accounts[usize::from(index)];
            self.totals.prefetch_totals(rows[usize::from(!are_deciding[DEBIT])]);
        }
    }

    /// Sets the results of the ids that are outside the window or in the history.
    fn check_ids(&mut self) {
        let TransferBatch { items, id_hashes, accounts, results, .. } = &mut self.batch;
        let get_id = |index: usize| (items[index].id, id_hashes[index]);
        self.history.find_decided_ids(items.len(), get_id, |index, record| {
            results[index] = record.map_or(TransferResult::IdOutOfWindow, |record| {
                compare_with_record(&items[index], &accounts[index], &record)
            });
        });
    }

    /// Remembers the new ids of the batch that `op` decided, and completes its successful transfers.
    pub(super) fn record_transfers(&mut self, op: OpNumber) {
        let TransferBatch { items, id_hashes, accounts, results, .. } = &self.batch;
        let build_record = |index: usize| TransferRecord {
            id: items[index].id,
            op: op.0,
            timestamp_ns: self.counters.timestamp_ns,
            amount: items[index].amount,
            rows: accounts[index].rows,
            item_index: index as u16,
            code: items[index].code,
            result: results[index] as u8,
            is_linked: items[index].is_linked(),
        };
        let new_indexes = (0..items.len()).filter(|&index| results[index].is_remembered());
        let new_indexes =
            new_indexes.inspect(|&index| self.size_estimate.add_record(&items[index]));
        let mut invalid_count = 0;
        let get_raw_fields = |record: &TransferRecord| {
            invalid_count += 1;
            let Transfer { debit_account_id, credit_account_id, ledger, flags, .. } =
                self.batch.get_transfer(record.item_index.into());
            RawFields { account_ids: [debit_account_id, credit_account_id], ledger, flags }
        };
        let records = new_indexes.map(|index| (build_record(index), id_hashes[index]));
        self.history.insert_records(records, get_raw_fields);
        self.size_estimate.add_invalid_count(invalid_count);
        self.post_transfers();
    }

    /// Adds the successful transfers to the counters, and to the totals that decided nothing.
    ///
    /// Both conditions are unpredictable, so every posting is written and only some are kept.
    fn post_transfers(&mut self) {
        let TransferBatch { items, accounts, results, digest_terms, .. } = &self.batch;
        if self.postings.len() < 2 * items.len() {
            self.postings.resize(2 * items.len(), Posting::default());
        }
        let (postings, mut counters, mut posting_count) =
            (&mut self.postings[..], self.counters, 0);
        for (((item, accounts), &result), term) in
            items.iter().zip(accounts).zip(results).zip(digest_terms)
        {
            let is_ok = result == TransferResult::Ok;
            let ok_count = u64::from(is_ok);
            counters.total_amount += u128::from(ok_count * item.amount);
            counters.balance_digest = counters.balance_digest.wrapping_add(ok_count * term);
            counters.ok_transfer_count = counters.ok_transfer_count.saturating_add(ok_count);
            for side in [DEBIT, CREDIT] {
                postings[posting_count] = build_posting(item, accounts, side);
                posting_count += usize::from(is_ok & !accounts.are_deciding[side]);
            }
        }
        self.counters = counters;
        self.totals.add_postings(&postings[..posting_count]);
    }
}

#[inline(always)]
fn build_posting(item: &TransferItem, accounts: &TransferAccounts, side: usize) -> Posting {
    (locate_total(accounts.rows[side], side), item.amount)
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

/// The amounts on which results depend. No total can overflow, because none exceeds the total amount.
struct Balances<'a> {
    totals: &'a mut TotalTable,
    /// Omits the transfers that are not dependent. There are none where it could overflow.
    total_amount: u128,
}

impl Balances<'_> {
    /// Makes every result of `batch` final, given that those of ids in the history are.
    fn decide_transfers(&mut self, batch: &mut TransferBatch) {
        let TransferBatch { items, accounts, results, repeats, dependent_indexes, .. } = batch;
        let mut chain_end = 0;
        for start in dependent_indexes.iter().map(|&index| usize::from(index)) {
            if start < chain_end {
                continue;
            }
            if !items[start].is_linked() {
                self.execute_transfer(&items[start], &accounts[start], &mut results[start]);
                continue;
            }
            let last = (start..items.len()).find(|&index| !items[index].is_linked());
            let chain = start..last.map_or(items.len(), |last| last + 1);
            chain_end = chain.end;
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
                    self.total_amount -= u128::from(item.amount);
                    self.change_deciding_totals(item, accounts, TotalTable::revert_posting);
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
        } else if accounts.are_deciding[DEBIT] && self.exceeds_credits(accounts, amount) {
            *result = TransferResult::ExceedsCredits;
        } else {
            self.total_amount += amount;
            self.change_deciding_totals(item, accounts, TotalTable::add_posting);
        }
    }

    #[inline(always)]
    fn exceeds_credits(&self, accounts: &TransferAccounts, amount: u128) -> bool {
        let totals = self.totals.get_totals(accounts.rows[DEBIT]);
        totals.debits + amount > totals.credits
    }

    #[inline(always)]
    fn change_deciding_totals(
        &mut self,
        item: &TransferItem,
        accounts: &TransferAccounts,
        change_total: impl Fn(&mut TotalTable, Posting),
    ) {
        for side in [DEBIT, CREDIT] {
            if accounts.are_deciding[side] {
                change_total(self.totals, build_posting(item, accounts, side));
            }
        }
    }
}

fn fail_new_transfers(results: &mut [TransferResult], failure: TransferResult) {
    results.iter_mut().filter(|result| result.is_remembered()).for_each(|result| *result = failure);
}

#[cfg(test)]
mod tests {
    use vsrlog::{StateMachine, Timestamp};

    use super::*;
    use crate::records::Account;
    use crate::wire::{Operation, decode_results, encode_request, encode_transfers};

    /// No log is long enough to reach this total amount.
    #[test]
    fn transfer_between_unlimited_accounts_can_overflow_the_total_amount() {
        let mut ledger = Ledger::new().unwrap();
        let context = ApplyContext::new(OpNumber(1), Timestamp(0));
        let accounts = [1, 2].map(|id| Account { id, ..Account::default() });
        ledger.apply(&context, &encode_request(Operation::CreateAccounts, &accounts));
        ledger.counters.total_amount = u128::MAX - 10;
        let transfers = [(1, 6), (2, 5), (3, 4)].map(|(id, amount)| Transfer {
            id,
            debit_account_id: 1,
            credit_account_id: 2,
            amount,
            ..Transfer::default()
        });
        let reply = ledger.apply(&context, &encode_transfers(&transfers));
        ledger.finish_request();
        let (_, results) = decode_results(&reply, 3, TransferResult::from_code).unwrap();
        assert_eq!(results, [TransferResult::Ok, TransferResult::Overflow, TransferResult::Ok]);
        assert_eq!(ledger.get_summary().total_debits, u128::MAX);
    }
}
