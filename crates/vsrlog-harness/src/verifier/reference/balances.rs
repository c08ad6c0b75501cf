//! The accounts, and the result of each transfer given the class of its id.

use super::{IdClass, PREFETCH_ITEM_COUNT};
use crate::records::{
    Account, AccountResult, AccountState, Batch, Summary, Transfer, TransferResult,
};
use crate::verifier::table::{IdTable, Row};

const MAX_ACCOUNT_COUNT: usize = 500_000_000;

impl Row for AccountState {
    fn get_id(&self) -> u128 {
        self.account.id
    }
}

#[derive(Clone, Copy)]
enum ChainOutcome {
    Succeeded,
    /// No transfer was executed, and each new one has this result.
    Refused(TransferResult),
    Failed {
        item_index: usize,
        result: TransferResult,
    },
}

fn is_linked(transfer: &Transfer) -> bool {
    transfer.flags & Transfer::LINKED != 0
}

#[derive(Default)]
pub(in crate::verifier) struct Balances {
    accounts: IdTable<AccountState>,
    /// Whether the first result of an id was `ok`, by period number and id number.
    first_successes: Vec<Vec<bool>>,
    pub(super) total_debits: u128,
    batch_count: u64,
    transfer_count: u64,
    ok_transfer_count: u64,
}

impl Balances {
    /// Returns an empty ledger half with room for `account_count` accounts.
    pub(in crate::verifier) fn with_capacity(account_count: usize) -> Self {
        let accounts = IdTable::with_capacity(account_count.min(MAX_ACCOUNT_COUNT));
        Self { accounts, ..Self::default() }
    }

    /// Applies `batch`, which has one of `classes` per transfer, and appends its result codes.
    pub(in crate::verifier) fn apply_batch(
        &mut self,
        batch: &Batch,
        classes: &[IdClass],
        result_codes: &mut Vec<u8>,
    ) {
        match batch {
            Batch::Accounts(accounts) => {
                for group in accounts.chunks(PREFETCH_ITEM_COUNT) {
                    group.iter().for_each(|account| self.accounts.prefetch_slot(account.id));
                    result_codes.extend(group.iter().map(|item| self.create_account(item) as u8));
                }
            }
            Batch::Transfers(transfers) => {
                self.batch_count += 1;
                self.transfer_count += transfers.len() as u64;
                let (mut start, mut prefetched_count) = (0, 0);
                for chain in transfers.chunk_by(|transfer, _| is_linked(transfer)) {
                    if start >= prefetched_count {
                        self.prefetch_accounts(transfers[start..].iter().take(PREFETCH_ITEM_COUNT));
                        prefetched_count = start + PREFETCH_ITEM_COUNT;
                    }
                    self.apply_chain(chain, &classes[start..][..chain.len()], result_codes);
                    start += chain.len();
                }
            }
        }
    }

    pub(in crate::verifier) fn lookup_account(&self, id: u128) -> Option<AccountState> {
        self.accounts.find_row(id).copied()
    }

    pub(in crate::verifier) fn compute_summary(&self, remembered_id_count: u64) -> Summary {
        let accounts = self.accounts.get_rows();
        Summary {
            total_debits: accounts.iter().map(|state| state.debits).sum(),
            total_credits: accounts.iter().map(|state| state.credits).sum(),
            account_count: accounts.len() as u64,
            batch_count: self.batch_count,
            transfer_count: self.transfer_count,
            ok_transfer_count: self.ok_transfer_count,
            remembered_id_count,
            balance_digest: compute_balance_digest(accounts),
        }
    }

    /// Loads what `transfers` will access into the cache. It has no other effect.
    pub(in crate::verifier) fn prefetch_accounts<'a>(
        &self,
        transfers: impl Iterator<Item = &'a Transfer> + Clone,
    ) {
        for transfer in transfers.clone() {
            self.accounts.prefetch_slot(transfer.debit_account_id);
            self.accounts.prefetch_slot(transfer.credit_account_id);
        }
        for transfer in transfers {
            self.accounts.prefetch_row(transfer.debit_account_id);
            self.accounts.prefetch_row(transfer.credit_account_id);
        }
    }

    pub(super) fn create_account(&mut self, account: &Account) -> AccountResult {
        if account.id == 0 {
            return AccountResult::IdMustNotBeZero;
        }
        if account.flags & !Account::DEBITS_MUST_NOT_EXCEED_CREDITS != 0 {
            return AccountResult::ReservedField;
        }
        match self.accounts.find_row(account.id) {
            Some(existing) if existing.account == *account => AccountResult::Exists,
            Some(_) => AccountResult::ExistsWithDifferentFields,
            None if self.accounts.get_rows().len() >= MAX_ACCOUNT_COUNT => {
                AccountResult::AccountLimitReached
            }
            None => {
                self.accounts.insert_row(AccountState { account: *account, debits: 0, credits: 0 });
                AccountResult::Ok
            }
        }
    }

    /// A transfer outside any chain follows the same rules as a chain of one.
    fn apply_chain(&mut self, chain: &[Transfer], classes: &[IdClass], result_codes: &mut Vec<u8>) {
        let outcome = if chain.last().is_some_and(is_linked) {
            ChainOutcome::Refused(TransferResult::LinkedChainOpen)
        } else if classes.iter().any(|class| !matches!(class, IdClass::New { .. })) {
            ChainOutcome::Refused(TransferResult::LinkedTransferFailed)
        } else {
            self.execute_chain(chain)
        };
        for (index, &class) in classes.iter().enumerate() {
            let result_if_new = match outcome {
                ChainOutcome::Succeeded => TransferResult::Ok,
                ChainOutcome::Refused(result) => result,
                ChainOutcome::Failed { item_index, result } if item_index == index => result,
                ChainOutcome::Failed { .. } => TransferResult::LinkedTransferFailed,
            };
            result_codes.push(self.conclude_transfer(class, result_if_new) as u8);
        }
    }

    fn execute_chain(&mut self, chain: &[Transfer]) -> ChainOutcome {
        for (item_index, transfer) in chain.iter().enumerate() {
            let result = self.move_money(transfer);
            if result != TransferResult::Ok {
                chain[..item_index].iter().for_each(|earlier| self.revert_transfer(earlier));
                return ChainOutcome::Failed { item_index, result };
            }
        }
        ChainOutcome::Succeeded
    }

    fn revert_transfer(&mut self, transfer: &Transfer) {
        let [debit_index, credit_index] = [transfer.debit_account_id, transfer.credit_account_id]
            .map(|id| self.accounts.find_index(id).expect("the transfer succeeded"));
        let amount = u128::from(transfer.amount);
        self.total_debits -= amount;
        self.accounts.get_row_mut(debit_index).debits -= amount;
        self.accounts.get_row_mut(credit_index).credits -= amount;
        self.ok_transfer_count -= 1;
    }

    /// Returns the result of a transfer, and remembers it if its id is new.
    fn conclude_transfer(
        &mut self,
        class: IdClass,
        result_if_new: TransferResult,
    ) -> TransferResult {
        match class {
            IdClass::OutOfWindow => TransferResult::IdOutOfWindow,
            IdClass::Repeated { period_number, id_number, has_equal_fields } => {
                if !self.first_successes[period_number as usize][id_number as usize] {
                    TransferResult::IdAlreadyFailed
                } else if has_equal_fields {
                    TransferResult::Exists
                } else {
                    TransferResult::ExistsWithDifferentFields
                }
            }
            IdClass::New { period_number: None } => result_if_new,
            IdClass::New { period_number: Some(period_number) } => {
                if period_number as usize >= self.first_successes.len() {
                    self.first_successes.resize_with(period_number as usize + 1, Vec::new);
                }
                self.first_successes[period_number as usize]
                    .push(result_if_new == TransferResult::Ok);
                result_if_new
            }
        }
    }

    fn move_money(&mut self, transfer: &Transfer) -> TransferResult {
        if transfer.flags & !Transfer::LINKED != 0 {
            return TransferResult::ReservedFlag;
        }
        if transfer.debit_account_id == transfer.credit_account_id {
            return TransferResult::AccountsMustBeDifferent;
        }
        if transfer.amount == 0 {
            return TransferResult::AmountMustNotBeZero;
        }
        let Some(debit_index) = self.accounts.find_index(transfer.debit_account_id) else {
            return TransferResult::DebitAccountNotFound;
        };
        let Some(credit_index) = self.accounts.find_index(transfer.credit_account_id) else {
            return TransferResult::CreditAccountNotFound;
        };
        let rows = self.accounts.get_rows();
        let (payer, payee) = (&rows[debit_index], &rows[credit_index]);
        if payer.account.ledger != transfer.ledger || payee.account.ledger != transfer.ledger {
            return TransferResult::LedgerMismatch;
        }
        let amount = u128::from(transfer.amount);
        // No account's total exceeds this sum, so the additions below cannot overflow.
        let Some(total_debits) = self.total_debits.checked_add(amount) else {
            return TransferResult::Overflow;
        };
        if payer.account.flags & Account::DEBITS_MUST_NOT_EXCEED_CREDITS != 0
            && payer.debits + amount > payer.credits
        {
            return TransferResult::ExceedsCredits;
        }
        self.total_debits = total_debits;
        self.accounts.get_row_mut(debit_index).debits += amount;
        self.accounts.get_row_mut(credit_index).credits += amount;
        self.ok_transfer_count += 1;
        TransferResult::Ok
    }
}

/// Computes the `balance_digest` of `accounts`. The digests of disjoint sets add, modulo 2^64.
pub fn compute_balance_digest(accounts: &[AccountState]) -> u64 {
    fn mix_bits(value: u64) -> u64 {
        let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        value ^ (value >> 31)
    }
    accounts.iter().fold(0, |digest: u64, state| {
        let id = state.account.id;
        let weight = mix_bits(id as u64 ^ mix_bits((id >> 64) as u64)) | 1;
        let totals = 1_u64
            .wrapping_add((state.debits as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15))
            .wrapping_add((state.credits as u64).wrapping_mul(0xc2b2_ae3d_27d4_eb4f));
        digest.wrapping_add(weight.wrapping_mul(totals))
    })
}
