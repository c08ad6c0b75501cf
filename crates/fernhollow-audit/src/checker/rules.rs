//! The reference ledger's rules for a transfer with a new id, as far as the workload can reach them.

use fernhollow::{Account, AccountControls, AccountState, Amounts, Transfer, TransferResult};
use foldhash::{HashMap, HashSet};

use crate::payments::{create_initial_state, is_release};
use crate::workload::get_account_index;

#[derive(Clone, Copy)]
pub(super) struct Hold {
    /// It has the remaining amount.
    pub(super) transfer: Transfer,
    /// The timestamp of its op, or 0 if no call of that op got a reply.
    pub(super) timestamp_ns: u64,
}

impl Hold {
    /// Running time is never ahead of log time, so a hold that is younger than its timeout has not expired.
    pub(super) fn may_have_expired(&self, timestamp_ns: u64) -> bool {
        let timeout_ns = u64::from(self.transfer.timeout_s) * 1_000_000_000;
        timeout_ns > 0 && (timestamp_ns == 0 || timestamp_ns >= self.timestamp_ns + timeout_ns)
    }
}

/// What a successful transfer does.
#[derive(Clone, Copy)]
pub(super) struct Effect {
    /// As an export has it.
    pub(super) transfer: Transfer,
    pub(super) amounts: Amounts,
    /// The hold that it opens or names, before and after it.
    pub(super) holds: [Option<Hold>; 2],
}

pub(super) struct Books {
    accounts: Vec<AccountState>,
    pub(super) holds: HashMap<u128, Hold>,
    references: HashSet<u128>,
    /// The posts and voids that the history has as `pending_not_open`. Only the ledger knows when a deadline is reached.
    pub(super) refused_release_ids: HashSet<u128>,
}

impl Books {
    pub(super) fn new(account_count: u32) -> Self {
        let accounts =
            (0..account_count).map(|index| create_initial_state(index, account_count)).collect();
        let (holds, references, refused_release_ids) = Default::default();
        Self { accounts, holds, references, refused_release_ids }
    }

    pub(super) fn get_account(&self, id: u128) -> AccountState {
        self.accounts[get_account_index(id) as usize]
    }

    /// Returns the effect that `transfer` would have, or the reason for which it fails.
    pub(super) fn plan_transfer(
        &self,
        transfer: &Transfer,
        timestamp_ns: u64,
    ) -> Result<Effect, TransferResult> {
        let effect = match is_release(transfer) {
            true => self.plan_release(transfer, timestamp_ns)?,
            false => self.plan_movement(transfer, timestamp_ns),
        };
        let [payer, payee] = [effect.transfer.debit_account_id, effect.transfer.credit_account_id]
            .map(|id| self.get_account(id));
        let has_control = |state: AccountState, flag| {
            state.controls.flags & flag != 0 && !transfer.has_flag(Transfer::VOID_PENDING)
        };
        let has_limit = |state: AccountState, flag| {
            state.account.flags & flag != 0
                && !is_release(transfer)
                && !(transfer.has_flag(Transfer::ALLOW_OVERDRAFT)
                    && state.account.flags & Account::ACCEPTS_OVERDRAFT != 0)
        };
        let amount = u128::from(effect.amounts.posted + effect.amounts.held);
        let is_overdraft = payer.debits + payer.debits_pending + amount
            > payer.credits + u128::from(payer.controls.overdraft_limit);
        let is_overpayment = payee.credits + payee.credits_pending + amount
            > payee.debits + u128::from(payee.controls.overdraft_limit);
        let failures = [
            (payer.account.id == payee.account.id, TransferResult::AccountsMustBeDifferent),
            (
                transfer.has_flag(Transfer::UNIQUE_REFERENCE)
                    && self.references.contains(&transfer.reference),
                TransferResult::DuplicateReference,
            ),
            (has_control(payer, AccountControls::CLOSED), TransferResult::DebitAccountClosed),
            (has_control(payee, AccountControls::CLOSED), TransferResult::CreditAccountClosed),
            (has_control(payer, AccountControls::DEBITS_FROZEN), TransferResult::DebitsFrozen),
            (has_control(payee, AccountControls::CREDITS_FROZEN), TransferResult::CreditsFrozen),
            (
                has_limit(payer, Account::DEBITS_MUST_NOT_EXCEED_CREDITS) && is_overdraft,
                TransferResult::ExceedsCredits,
            ),
            (
                has_limit(payee, Account::CREDITS_MUST_NOT_EXCEED_DEBITS) && is_overpayment,
                TransferResult::ExceedsDebits,
            ),
        ];
        failures
            .into_iter()
            .find(|(applies, _)| *applies)
            .map_or(Ok(effect), |(_, failure)| Err(failure))
    }

    fn plan_movement(&self, transfer: &Transfer, timestamp_ns: u64) -> Effect {
        let [payer, payee] =
            [transfer.debit_account_id, transfer.credit_account_id].map(|id| self.get_account(id));
        let bounds = [
            (
                Transfer::BALANCING_DEBIT,
                payer.credits.saturating_sub(payer.debits + payer.debits_pending),
            ),
            (
                Transfer::BALANCING_CREDIT,
                payee.debits.saturating_sub(payee.credits + payee.credits_pending),
            ),
        ];
        let bounds = bounds.into_iter().filter(|(flag, _)| transfer.has_flag(*flag));
        let amount =
            bounds.fold(u128::from(transfer.amount), |amount, (_, bound)| amount.min(bound)) as u64;
        let hold = transfer
            .has_flag(Transfer::PENDING)
            .then_some(Hold { transfer: Transfer { amount, ..*transfer }, timestamp_ns });
        let (posted, held) = if hold.is_some() { (0, amount) } else { (amount, 0) };
        Effect {
            transfer: *transfer,
            amounts: Amounts { posted, held, released: 0 },
            holds: [None, hold],
        }
    }

    pub(super) fn plan_release(
        &self,
        transfer: &Transfer,
        timestamp_ns: u64,
    ) -> Result<Effect, TransferResult> {
        let is_expired = |hold: &Hold| {
            hold.may_have_expired(timestamp_ns) && self.refused_release_ids.contains(&transfer.id)
        };
        let hold = self
            .holds
            .get(&transfer.pending_id)
            .copied()
            .filter(|hold| !is_expired(hold))
            .ok_or(TransferResult::PendingNotOpen)?;
        let Transfer {
            debit_account_id, credit_account_id, ledger, code, amount: remaining, ..
        } = hold.transfer;
        let amount = if transfer.amount == u64::MAX { remaining } else { transfer.amount };
        let posted = match transfer.has_flag(Transfer::VOID_PENDING) {
            true if amount != 0 && amount != remaining => {
                return Err(TransferResult::PendingHasDifferentFields);
            }
            true => 0,
            false if amount > remaining => return Err(TransferResult::ExceedsPendingAmount),
            false => amount,
        };
        let stays_open = transfer.has_flag(Transfer::KEEP_OPEN) && posted < remaining;
        let remainder =
            Hold { transfer: Transfer { amount: remaining - posted, ..hold.transfer }, ..hold };
        Ok(Effect {
            transfer: Transfer { debit_account_id, credit_account_id, ledger, code, ..*transfer },
            amounts: Amounts {
                posted,
                held: 0,
                released: if stays_open { posted } else { remaining },
            },
            holds: [Some(hold), stays_open.then_some(remainder)],
        })
    }

    /// Applies `effect` if `sign` is 1, and reverts it if `sign` is -1.
    pub(super) fn apply_effect(&mut self, effect: &Effect, sign: i64) {
        let Effect { transfer, amounts, holds } = effect;
        let posted = i128::from(amounts.posted) * i128::from(sign);
        let pending = (i128::from(amounts.held) - i128::from(amounts.released)) * i128::from(sign);
        let payer = &mut self.accounts[get_account_index(transfer.debit_account_id) as usize];
        (payer.debits, payer.debits_pending) = (
            payer.debits.strict_add_signed(posted),
            payer.debits_pending.strict_add_signed(pending),
        );
        let payee = &mut self.accounts[get_account_index(transfer.credit_account_id) as usize];
        (payee.credits, payee.credits_pending) = (
            payee.credits.strict_add_signed(posted),
            payee.credits_pending.strict_add_signed(pending),
        );
        let [old_hold, new_hold] = if sign > 0 { *holds } else { [holds[1], holds[0]] };
        old_hold.inspect(|hold| _ = self.holds.remove(&hold.transfer.id));
        self.holds.extend(new_hold.map(|hold| (hold.transfer.id, hold)));
        if transfer.has_flag(Transfer::UNIQUE_REFERENCE) {
            _ = if sign > 0 {
                self.references.insert(transfer.reference)
            } else {
                self.references.remove(&transfer.reference)
            };
        }
    }
}
