//! The accounts, and the result of each transfer given the class of its id.

use super::accounts::{AccountRow, MAX_ACCOUNT_COUNT};
use super::transfers::{Change, Tables};
use super::{IdClass, PREFETCH_ITEM_COUNT};
use crate::records::{Account, AccountState, Batch, Summary, Transfer, TransferResult};
use crate::verifier::table::IdTable;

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
    pub(super) accounts: IdTable<AccountRow>,
    pub(super) tables: Tables,
    pub(super) caller: crate::records::Caller,
    /// Those of the current chain.
    changes: Vec<Change>,
    /// Whether the first result of an id was `ok`, by period number and id number.
    first_successes: Vec<Vec<bool>>,
    pub(super) total_debits: u128,
    batch_count: u64,
    transfer_count: u64,
    pub(super) ok_transfer_count: u64,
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
                let mut later_accounts = accounts.iter().skip(PREFETCH_ITEM_COUNT);
                for chain in accounts.chunk_by(|account, _| account.flags & Account::LINKED != 0) {
                    later_accounts.next().inspect(|later| self.accounts.prefetch_slot(later.id));
                    self.create_chain(chain, result_codes);
                }
            }
            Batch::Transfers(transfers) => {
                self.batch_count += 1;
                self.tables.forget_old_references();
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
        self.accounts.find_row(id).map(|row| self.get_state(row))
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
            balance_digest: accounts
                .iter()
                .map(|row| compute_balance_digest(&[self.get_state(row)]))
                .fold(0, u64::wrapping_add),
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
        self.changes.clear();
        for (item_index, transfer) in chain.iter().enumerate() {
            match self.execute_transfer(transfer) {
                Ok(change) if is_linked(transfer) => self.changes.push(change),
                Ok(_) => {}
                Err(result) => {
                    while let Some(change) = self.changes.pop() {
                        self.revert_change(change);
                    }
                    return ChainOutcome::Failed { item_index, result };
                }
            }
        }
        ChainOutcome::Succeeded
    }

    /// Returns the result of a transfer, and remembers it if its id is new.
    fn conclude_transfer(
        &mut self,
        class: IdClass,
        result_if_new: TransferResult,
    ) -> TransferResult {
        match class {
            IdClass::Reserved => TransferResult::IdReserved,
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
