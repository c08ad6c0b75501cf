//! The reference ledger, written from `docs/ledger.md`.
//!
//! It has only the rules that the workload can reach: every account exists, amounts are small, and
//! ids are less than a day old, so that only the id budget moves the window. Of the ids below the
//! window it keeps the long-lived ones, because the workload uses no other again.

use std::collections::BTreeMap;

use fernhollow::{AccountState, Summary, Transfer, TransferResult};
use foldhash::HashMap;

use crate::digest::hash_transfer;
use crate::history::{Decision, Position};
use crate::workload::{
    LINKED_FLAG, LONG_LIVED_ID_BIT, create_account, get_account_index, get_id_time_ms, mix_bits,
};

const PERIOD_MS: u64 = 4_096;

pub(super) struct ReferenceLedger {
    accounts: Vec<AccountState>,
    decisions_by_period: BTreeMap<u64, HashMap<u128, Decision>>,
    old_decisions: HashMap<u128, Decision>,
    id_budget: u64,
    first_period: u64,
    summary: Summary,
}

fn get_period(id: u128) -> u64 {
    get_id_time_ms(id) / PERIOD_MS
}

fn get_weight(account_id: u128) -> u64 {
    mix_bits(account_id as u64 ^ mix_bits((account_id >> 64) as u64)) | 1
}

/// Returns whether `result` is the first one of its id, which is remembered and exported.
pub(super) fn is_decision(result: TransferResult) -> bool {
    !(1..=4).contains(&(result as u8))
}

/// Returns the summary of a ledger with the first `account_count` accounts and no transfers.
pub(super) fn compute_initial_summary(account_count: u32) -> Summary {
    let weights = (0..account_count).map(|index| get_weight(create_account(index).id));
    Summary {
        total_debits: 0,
        total_credits: 0,
        account_count: account_count.into(),
        batch_count: 0,
        transfer_count: 0,
        ok_transfer_count: 0,
        remembered_id_count: 0,
        balance_digest: weights.fold(0, u64::wrapping_add),
    }
}

impl ReferenceLedger {
    pub(super) fn new(account_count: u32, id_budget: u64) -> Self {
        let accounts: Vec<_> = (0..account_count)
            .map(|index| AccountState {
                account: create_account(index),
                debits: 0,
                credits: 0,
                ..AccountState::default()
            })
            .collect();
        let summary = compute_initial_summary(account_count);
        Self {
            accounts,
            decisions_by_period: BTreeMap::new(),
            old_decisions: HashMap::default(),
            id_budget,
            first_period: 0,
            summary,
        }
    }

    pub(super) fn get_summary(&self) -> Summary {
        self.summary
    }

    pub(super) fn get_account(&self, id: u128) -> AccountState {
        self.accounts[get_account_index(id) as usize]
    }

    pub(super) fn find_decision(&self, id: u128) -> Option<Decision> {
        let decisions =
            self.decisions_by_period.get(&get_period(id)).unwrap_or(&self.old_decisions);
        decisions.get(&id).copied()
    }

    /// Counts a request of `item_count` transfers, and moves the id window for it.
    pub(super) fn start_request(&mut self, item_count: u64) {
        self.summary.batch_count += 1;
        self.summary.transfer_count += item_count;
        while self.summary.remembered_id_count + item_count > self.id_budget
            && let Some((period, decisions)) = self.decisions_by_period.pop_first()
        {
            self.summary.remembered_id_count -= decisions.len() as u64;
            self.first_period = period + 1;
            self.old_decisions
                .extend(decisions.into_iter().filter(|(id, _)| id & LONG_LIVED_ID_BIT != 0));
        }
    }

    /// Executes one call of the current request, and returns its results.
    pub(super) fn execute_call(
        &mut self,
        position: Position,
        timestamp_ns: u64,
        transfers: &[Transfer],
    ) -> Vec<TransferResult> {
        let mut results = Vec::with_capacity(transfers.len());
        for chain in transfers.split_inclusive(|transfer| transfer.flags & LINKED_FLAG == 0) {
            let offset = results.len();
            results.extend(chain.iter().map(|transfer| self.check_id(transfer)));
            self.execute_chain(chain, &mut results[offset..]);
            for (index, transfer) in (offset..).zip(chain) {
                if is_decision(results[index]) {
                    let decision = Decision {
                        op: position.op,
                        item_index: position.item_index + index as u32,
                        timestamp_ns,
                        transfer_hash: hash_transfer(transfer),
                        result: results[index],
                    };
                    let decisions = self.decisions_by_period.entry(get_period(transfer.id));
                    decisions.or_default().insert(transfer.id, decision);
                    self.summary.remembered_id_count += 1;
                }
            }
        }
        results
    }

    /// Returns one of the results 1 to 4, or `Ok` for a new id.
    fn check_id(&self, transfer: &Transfer) -> TransferResult {
        match self.find_decision(transfer.id) {
            None if get_period(transfer.id) < self.first_period => TransferResult::IdOutOfWindow,
            None => TransferResult::Ok,
            Some(first) if first.result != TransferResult::Ok => TransferResult::IdAlreadyFailed,
            Some(first) if first.transfer_hash == hash_transfer(transfer) => TransferResult::Exists,
            Some(_) => TransferResult::ExistsWithDifferentFields,
        }
    }

    /// Decides the new transfers of `chain`, which are those whose entry in `results` is `Ok`.
    fn execute_chain(&mut self, chain: &[Transfer], results: &mut [TransferResult]) {
        let common_result = if chain.last().is_some_and(|last| last.flags & LINKED_FLAG != 0) {
            TransferResult::LinkedChainOpen
        } else if results.iter().any(|result| *result != TransferResult::Ok) {
            TransferResult::LinkedTransferFailed
        } else if let Err((index, result)) = self.post_chain(chain) {
            results[index] = result;
            TransferResult::LinkedTransferFailed
        } else {
            TransferResult::Ok
        };
        for result in results.iter_mut().filter(|result| **result == TransferResult::Ok) {
            *result = common_result;
        }
    }

    /// Posts all of `chain`, or nothing and returns the index and result of the first failure.
    fn post_chain(&mut self, chain: &[Transfer]) -> Result<(), (usize, TransferResult)> {
        for (index, transfer) in chain.iter().enumerate() {
            let payer = self.get_account(transfer.debit_account_id);
            let is_overdraft = payer.debits + u128::from(transfer.amount) > payer.credits;
            let failure = if transfer.debit_account_id == transfer.credit_account_id {
                TransferResult::AccountsMustBeDifferent
            } else if payer.account.flags != 0 && is_overdraft {
                TransferResult::ExceedsCredits
            } else {
                self.post_transfer(transfer, 1);
                continue;
            };
            chain[..index].iter().for_each(|posted| self.post_transfer(posted, -1));
            return Err((index, failure));
        }
        Ok(())
    }

    /// Adds `transfer` to the totals if `sign` is 1, and removes it if `sign` is -1.
    fn post_transfer(&mut self, transfer: &Transfer, sign: i64) {
        let amount = i128::from(transfer.amount) * i128::from(sign);
        let add_amount = |total: &mut u128| *total = total.wrapping_add_signed(amount);
        add_amount(
            &mut self.accounts[get_account_index(transfer.debit_account_id) as usize].debits,
        );
        add_amount(
            &mut self.accounts[get_account_index(transfer.credit_account_id) as usize].credits,
        );
        let summary = &mut self.summary;
        add_amount(&mut summary.total_debits);
        add_amount(&mut summary.total_credits);
        summary.ok_transfer_count = summary.ok_transfer_count.wrapping_add_signed(sign);
        let weight =
            get_weight(transfer.debit_account_id).wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(
                get_weight(transfer.credit_account_id).wrapping_mul(0xc2b2_ae3d_27d4_eb4f),
            );
        summary.balance_digest =
            summary.balance_digest.wrapping_add(weight.wrapping_mul(amount as u64));
    }
}
