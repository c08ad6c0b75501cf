//! The rules of `create_transfers`, in the order of `docs/ledger.md`.

use vsrlog::OpNumber;

use super::accounts::{AccountLookup, AccountRow, Posting};
use super::history::TransferRecord;
use super::pipeline::{Stages, run_stages};
use super::preview::AccountPair;
use super::{Ledger, digest};
use crate::records::Transfer;
use crate::results::TransferResult;
use crate::table::IdHash;
use crate::table::PrefetchQueue;
use crate::wire::encode_results;

#[derive(Clone, Copy, Default)]
struct TransferLookup {
    id_hash: IdHash,
    /// Of the debit and the credit account, unless both were previewed.
    accounts: Option<[AccountLookup; 2]>,
}

impl Ledger {
    pub(super) fn create_transfers(&mut self, op: OpNumber, transfers: &[Transfer]) -> Vec<u8> {
        self.history.advance_window(self.counters.timestamp_ns / 1_000_000, transfers.len());
        self.counters.batch_count = self.counters.batch_count.saturating_add(1);
        self.counters.transfer_count =
            self.counters.transfer_count.saturating_add(transfers.len() as u64);
        let mut reply = Vec::with_capacity(transfers.len());
        run_stages(
            TransferBatch { ledger: self, op, transfers, reply: &mut reply },
            transfers.len(),
        );
        encode_results(self.get_time(), &mut reply)
    }

    #[inline]
    fn create_transfer(
        &mut self,
        op: OpNumber,
        item_index: usize,
        transfer: &Transfer,
        lookup: &TransferLookup,
    ) -> TransferResult {
        if !self.history.get_window().contains_id(transfer.id) {
            return TransferResult::IdOutOfWindow;
        }
        if let Some(record) = self.history.find_record(transfer.id, lookup.id_hash) {
            return self.compare_with_record(transfer, record);
        }
        let (result, (debit_row, credit_row)) = match self.move_amount(
            transfer,
            self.find_accounts(item_index, transfer, lookup),
            lookup.accounts.is_none(),
        ) {
            Ok(rows) => (TransferResult::Ok, rows),
            Err(failure) => (failure, (0, 0)),
        };
        let record = TransferRecord {
            id: transfer.id,
            op: op.0,
            amount: transfer.amount,
            debit_row,
            credit_row,
            item_index: item_index as u32,
            code: transfer.code,
            result: result as u8,
        };
        self.history.insert_record(record, lookup.id_hash);
        result
    }

    #[inline]
    fn compare_with_record(&self, transfer: &Transfer, record: &TransferRecord) -> TransferResult {
        if record.result != TransferResult::Ok as u8 {
            return TransferResult::IdAlreadyFailed;
        }
        let debit_account = self.accounts.get_fields(record.debit_row);
        let original = Transfer {
            id: record.id,
            debit_account_id: debit_account.id,
            credit_account_id: self.accounts.get_fields(record.credit_row).id,
            amount: record.amount,
            ledger: debit_account.ledger,
            code: record.code,
            flags: 0,
        };
        if original == *transfer {
            TransferResult::Exists
        } else {
            TransferResult::ExistsWithDifferentFields
        }
    }

    #[inline(always)]
    fn find_accounts(
        &self,
        item_index: usize,
        transfer: &Transfer,
        lookup: &TransferLookup,
    ) -> AccountPair {
        match &lookup.accounts {
            None => self.previewed_accounts[item_index],
            Some([debit, credit]) => [
                self.accounts.finish_lookup(transfer.debit_account_id, debit),
                self.accounts.finish_lookup(transfer.credit_account_id, credit),
            ],
        }
    }

    /// Updates the totals and returns the rows of the debit and the credit account, or changes nothing.
    #[inline]
    fn move_amount(
        &mut self,
        transfer: &Transfer,
        [debit, credit]: AccountPair,
        is_previewed: bool,
    ) -> Result<(AccountRow, AccountRow), TransferResult> {
        let &Transfer { debit_account_id, credit_account_id, .. } = transfer;
        if transfer.flags != 0 {
            return Err(TransferResult::ReservedFlag);
        }
        if debit_account_id == credit_account_id {
            return Err(TransferResult::AccountsMustBeDifferent);
        }
        if transfer.amount == 0 {
            return Err(TransferResult::AmountMustNotBeZero);
        }
        let accounts = &mut self.accounts;
        let debit = debit.ok_or(TransferResult::DebitAccountNotFound)?;
        let credit = credit.ok_or(TransferResult::CreditAccountNotFound)?;
        if debit.fields.ledger != transfer.ledger || credit.fields.ledger != transfer.ledger {
            return Err(TransferResult::LedgerMismatch);
        }
        let amount = transfer.amount;
        let total_amount = (self.counters.total_amount.checked_add(amount.into()))
            .ok_or(TransferResult::Overflow)?;
        if debit.is_limited() {
            let totals = accounts.get_totals(debit.row);
            if u128::from(amount) > totals.credits.saturating_sub(totals.debits) {
                return Err(TransferResult::ExceedsCredits);
            }
        }

        for (account, is_debit) in [(debit, true), (credit, false)] {
            let posting = Posting { row: account.row, is_debit, amount };
            if is_previewed && !account.is_limited() {
                accounts.defer_posting(posting);
            } else {
                accounts.apply_posting(posting);
            }
        }
        self.counters.total_amount = total_amount;
        self.counters.ok_transfer_count = self.counters.ok_transfer_count.saturating_add(1);
        let term =
            digest::compute_transfer_term(debit_account_id, credit_account_id, transfer.amount);
        self.counters.balance_digest = self.counters.balance_digest.wrapping_add(term);
        Ok((debit.row, credit.row))
    }
}

struct TransferBatch<'a> {
    ledger: &'a mut Ledger,
    op: OpNumber,
    transfers: &'a [Transfer],
    reply: &'a mut Vec<u8>,
}

impl Stages for TransferBatch<'_> {
    type Lookup = TransferLookup;

    #[inline]
    fn prefetch_buckets(&self, item_index: usize, queue: &mut PrefetchQueue) -> TransferLookup {
        let Ledger { hasher, accounts, history, previewed_accounts, .. } = &*self.ledger;
        let transfer = self.transfers[item_index];
        let id_hash = hasher.hash_id(transfer.id);
        history.prefetch_bucket(transfer.id, id_hash, queue);
        let Transfer { debit_account_id, credit_account_id, .. } = transfer;
        if let Some([Some(debit), Some(credit)]) = previewed_accounts.get(item_index)
            && (debit.fields.id, credit.fields.id) == (debit_account_id, credit_account_id)
        {
            for account in [debit, credit] {
                if account.is_limited() {
                    accounts.prefetch_totals(account.row, queue);
                }
            }
            return TransferLookup { id_hash, accounts: None };
        }
        let debit = accounts.begin_lookup(hasher.hash_id(debit_account_id), queue);
        let credit = accounts.begin_lookup(hasher.hash_id(credit_account_id), queue);
        TransferLookup { id_hash, accounts: Some([debit, credit]) }
    }

    #[inline]
    fn probe_first_buckets(
        &self,
        item_index: usize,
        lookup: &mut TransferLookup,
        queue: &mut PrefetchQueue,
    ) {
        self.ledger.history.probe_first_bucket(
            self.transfers[item_index].id,
            lookup.id_hash,
            queue,
        );
        if let Some([debit, credit]) = &mut lookup.accounts {
            self.ledger.accounts.probe_first_bucket(debit, queue);
            self.ledger.accounts.probe_first_bucket(credit, queue);
        }
    }

    #[inline]
    fn probe_later_buckets(&self, lookup: &mut TransferLookup, queue: &mut PrefetchQueue) {
        if let Some([debit, credit]) = &mut lookup.accounts {
            self.ledger.accounts.probe_later_buckets(debit, queue);
            self.ledger.accounts.probe_later_buckets(credit, queue);
        }
    }

    #[inline]
    fn execute_item(&mut self, item_index: usize, lookup: &TransferLookup) {
        let transfer = self.transfers[item_index];
        let result = self.ledger.create_transfer(self.op, item_index, &transfer, lookup);
        self.reply.push(result as u8);
    }
}
