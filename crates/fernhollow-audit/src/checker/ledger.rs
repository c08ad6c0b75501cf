//! The reference ledger, written from `docs/ledger.md`.
//!
//! It has only the rules that the workload can reach: every account exists, amounts are small, and
//! ids are less than a day old, so that only the id budget moves the window. Of the ids below the
//! window it keeps the long-lived ones, because the workload uses no other again.

use std::collections::BTreeMap;

use fernhollow::{AccountState, Amounts, ExportedTransfer, Summary, Transfer, TransferResult};
use foldhash::HashMap;
use vsrlog::OpNumber;

use super::rules::{Books, Effect};
use crate::digest::hash_transfer;
use crate::history::{Decision, Position};
use crate::workload::{LINKED_FLAG, LONG_LIVED_ID_BIT, create_account, get_id_time_ms, mix_bits};

const PERIOD_MS: u64 = 4_096;

pub(super) struct ReferenceLedger {
    pub(super) books: Books,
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
        let summary = compute_initial_summary(account_count);
        Self {
            books: Books::new(account_count),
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
        self.books.get_account(id)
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
        self.move_window(item_count);
    }

    pub(super) fn move_window(&mut self, item_count: u64) {
        while self.summary.remembered_id_count + item_count > self.id_budget
            && let Some((period, decisions)) = self.decisions_by_period.pop_first()
        {
            self.summary.remembered_id_count -= decisions.len() as u64;
            self.first_period = period + 1;
            self.old_decisions
                .extend(decisions.into_iter().filter(|(id, _)| id & LONG_LIVED_ID_BIT != 0));
        }
    }

    /// Executes one call of the current request, and returns a row for each transfer.
    pub(super) fn execute_call(
        &mut self,
        position: Position,
        timestamp_ns: u64,
        transfers: &[Transfer],
    ) -> Vec<ExportedTransfer> {
        let mut rows = Vec::with_capacity(transfers.len());
        for chain in transfers.split_inclusive(|transfer| transfer.flags & LINKED_FLAG == 0) {
            let mut results = Vec::from_iter(chain.iter().map(|transfer| self.check_id(transfer)));
            let effects = self.execute_chain(chain, timestamp_ns, &mut results);
            for (index, (transfer, result)) in chain.iter().zip(results).enumerate() {
                let (transfer, amounts) =
                    effects.get(index).map_or((*transfer, Amounts::default()), |effect| {
                        (effect.transfer, effect.amounts)
                    });
                let item_index = position.item_index + rows.len() as u32;
                let mut row = ExportedTransfer::new(
                    OpNumber(position.op),
                    item_index,
                    timestamp_ns,
                    transfer,
                    Some(result),
                );
                row.amounts = amounts;
                if is_decision(result) {
                    self.remember_decision(&row, result);
                }
                rows.push(row);
            }
        }
        rows
    }

    /// Releases the hold of an exported expiry, or else returns false because that is not correct.
    pub(super) fn apply_expiry(&mut self, row: &ExportedTransfer) -> bool {
        let Transfer { id, pending_id, amount, .. } = row.transfer;
        let void = Transfer {
            id,
            pending_id,
            amount,
            flags: Transfer::VOID_PENDING | Transfer::EXPIRED,
            ..Transfer::default()
        };
        let effect = self.books.plan_release(&void, row.timestamp_ns).ok().filter(|effect| {
            effect.holds[0].is_some_and(|hold| hold.may_have_expired(row.timestamp_ns))
                && (effect.transfer, effect.amounts, Some(TransferResult::Ok))
                    == (row.transfer, row.amounts, row.result)
                && self.find_decision(id).is_none()
        });
        let Some(effect) = effect else { return false };
        self.books.apply_effect(&effect, 1);
        self.remember_decision(row, TransferResult::Ok);
        true
    }

    fn remember_decision(&mut self, row: &ExportedTransfer, result: TransferResult) {
        let ExportedTransfer { op, item_index, timestamp_ns, ref transfer, .. } = *row;
        let decision = Decision {
            op: op.0,
            item_index,
            timestamp_ns,
            transfer_hash: hash_transfer(transfer),
            result,
        };
        self.decisions_by_period
            .entry(get_period(transfer.id))
            .or_default()
            .insert(transfer.id, decision);
        self.summary.remembered_id_count += 1;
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

    /// Decides the new transfers of `chain`, which are those whose entry in `results` is `Ok`. Returns their effects if all succeed.
    fn execute_chain(
        &mut self,
        chain: &[Transfer],
        timestamp_ns: u64,
        results: &mut [TransferResult],
    ) -> Vec<Effect> {
        let common_result = if chain.last().is_some_and(|last| last.flags & LINKED_FLAG != 0) {
            TransferResult::LinkedChainOpen
        } else if results.iter().any(|result| *result != TransferResult::Ok) {
            TransferResult::LinkedTransferFailed
        } else {
            match self.post_chain(chain, timestamp_ns) {
                Ok(effects) => return effects,
                Err((index, result)) => results[index] = result,
            }
            TransferResult::LinkedTransferFailed
        };
        for result in results.iter_mut().filter(|result| **result == TransferResult::Ok) {
            *result = common_result;
        }
        Vec::new()
    }

    /// Posts all of `chain`, or nothing and returns the index and result of the first failure.
    fn post_chain(
        &mut self,
        chain: &[Transfer],
        timestamp_ns: u64,
    ) -> Result<Vec<Effect>, (usize, TransferResult)> {
        let mut effects = Vec::new();
        for (index, transfer) in chain.iter().enumerate() {
            match self.books.plan_transfer(transfer, timestamp_ns) {
                Ok(effect) => {
                    self.post_effect(&effect, 1);
                    effects.push(effect);
                }
                Err(failure) => {
                    effects.iter().rev().for_each(|effect| self.post_effect(effect, -1));
                    return Err((index, failure));
                }
            }
        }
        Ok(effects)
    }

    /// Applies `effect` if `sign` is 1, and reverts it if `sign` is -1.
    fn post_effect(&mut self, effect: &Effect, sign: i64) {
        self.books.apply_effect(effect, sign);
        let (transfer, summary) = (&effect.transfer, &mut self.summary);
        let amount = i128::from(effect.amounts.posted) * i128::from(sign);
        summary.total_debits = summary.total_debits.wrapping_add_signed(amount);
        summary.total_credits = summary.total_credits.wrapping_add_signed(amount);
        summary.ok_transfer_count = summary.ok_transfer_count.wrapping_add_signed(sign);
        let weight =
            get_weight(transfer.debit_account_id).wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(
                get_weight(transfer.credit_account_id).wrapping_mul(0xc2b2_ae3d_27d4_eb4f),
            );
        summary.balance_digest =
            summary.balance_digest.wrapping_add(weight.wrapping_mul(amount as u64));
    }
}
