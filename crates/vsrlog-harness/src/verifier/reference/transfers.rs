//! The rules for a transfer with a new id, and the holds and references that they need.

use std::collections::VecDeque;

use foldhash::HashMap;

use super::Balances;
use crate::records::{
    Account, AccountControls, AccountState, Expiry, STATEMENT_ROW_COUNT, StatementRow, TableLimits,
    Transfer, TransferResult,
};
use crate::verifier::running_time::RunningTime;

const SECOND_NS: u64 = 1_000_000_000;
const MAX_EXPIRY_COUNT: usize = 8_000;

#[derive(Clone, Copy)]
pub(super) struct Hold {
    /// The pending transfer, with the remaining amount.
    pub(super) transfer: Transfer,
    deadline_ns: u64,
    /// That of [`Tables`] when the hold was opened.
    uncertain_ns: u64,
}

#[derive(Default)]
pub(super) struct Tables {
    pub(super) running_time_ns: u64,
    /// The log time that `running_time_ns` omits although it may be running time. See [`RunningTime`].
    uncertain_ns: u64,
    pub(super) limits: TableLimits,
    pub(super) holds: HashMap<u128, Hold>,
    /// The pending debits and credits, and the controls, by account id.
    pub(super) statuses: HashMap<u128, ([u128; 2], AccountControls)>,
    /// The id of the transfer, by ledger and reference.
    pub(super) references: HashMap<(u32, u128), u128>,
    /// The rows of the accounts whose statements are read, the oldest first.
    statements: HashMap<u128, Vec<StatementRow>>,
    /// The keys and running times of `references`, the oldest first.
    reference_times_ns: VecDeque<((u32, u128), u64)>,
}

/// What a successful transfer has changed.
pub(super) struct Change {
    account_indexes: [usize; 2],
    posted_amount: u128,
    /// The id of a hold, and its earlier state.
    hold: Option<Box<(u128, Option<Hold>)>>,
    has_reference: bool,
}

impl Tables {
    fn may_have_reached_deadline(&self, hold: &Hold) -> bool {
        hold.deadline_ns
            <= self.running_time_ns.saturating_add(self.uncertain_ns - hold.uncertain_ns)
    }

    pub(super) fn forget_old_references(&mut self) {
        let (now_s, age_s) = (self.running_time_ns / SECOND_NS, self.limits.reference_age_s);
        let is_old =
            |entry: &mut (_, u64)| now_s.saturating_sub(entry.1.div_ceil(SECOND_NS)) >= age_s;
        while let Some((key, _)) = self.reference_times_ns.pop_front_if(is_old) {
            self.references.remove(&key);
        }
    }

    pub(super) fn list_expired_holds(&self) -> Vec<Transfer> {
        let mut holds = Vec::from_iter(
            self.holds.values().filter(|hold| hold.deadline_ns <= self.running_time_ns),
        );
        holds.sort_by_key(|hold| (hold.deadline_ns, hold.transfer.id));
        holds.iter().take(MAX_EXPIRY_COUNT).map(|hold| hold.transfer).collect()
    }

    /// Returns the earlier state of the hold.
    pub(super) fn replace_hold(&mut self, id: u128, hold: Option<Hold>) -> Option<Hold> {
        let earlier = self.holds.remove(&id);
        self.holds.extend(hold.map(|hold| (id, hold)));
        for (hold, sign) in [(earlier, -1), (hold, 1)] {
            let Some(Hold { transfer, .. }) = hold else { continue };
            for (side, id) in
                [transfer.debit_account_id, transfer.credit_account_id].into_iter().enumerate()
            {
                let total = &mut self.statuses.entry(id).or_default().0[side];
                *total = total.strict_add_signed(sign * i128::from(transfer.amount));
            }
        }
        earlier
    }
}

fn fail_if(condition: bool, result: TransferResult) -> Result<(), TransferResult> {
    if condition { Err(result) } else { Ok(()) }
}

fn has_flag(transfer: &Transfer, flags: u16) -> bool {
    transfer.flags & flags != 0
}

fn check_flags(transfer: &Transfer) -> Result<(), TransferResult> {
    fail_if(transfer.flags >> 9 != 0, TransferResult::ReservedFlag)?;
    let kind = transfer.flags & !(Transfer::LINKED | Transfer::UNIQUE_REFERENCE);
    let is_release =
        has_flag(transfer, Transfer::POST_PENDING | Transfer::VOID_PENDING | Transfer::KEEP_OPEN);
    let releases = [
        Transfer::POST_PENDING,
        Transfer::POST_PENDING | Transfer::KEEP_OPEN,
        Transfer::VOID_PENDING,
    ];
    fail_if(is_release && !releases.contains(&kind), TransferResult::FlagsAreMutuallyExclusive)?;
    fail_if(is_release != (transfer.pending_id != 0), TransferResult::InvalidPendingId)?;
    fail_if(
        transfer.timeout_s > 0 && !has_flag(transfer, Transfer::PENDING),
        TransferResult::TimeoutRequiresPending,
    )?;
    fail_if(
        transfer.reference == 0 && has_flag(transfer, Transfer::UNIQUE_REFERENCE),
        TransferResult::ReferenceMustNotBeZero,
    )
}

fn check_controls(payer: &AccountState, payee: &AccountState) -> Result<(), TransferResult> {
    let (payer, payee) = (payer.controls.flags, payee.controls.flags);
    fail_if(payer & AccountControls::CLOSED != 0, TransferResult::DebitAccountClosed)?;
    fail_if(payee & AccountControls::CLOSED != 0, TransferResult::CreditAccountClosed)?;
    fail_if(payer & AccountControls::DEBITS_FROZEN != 0, TransferResult::DebitsFrozen)?;
    fail_if(payee & AccountControls::CREDITS_FROZEN != 0, TransferResult::CreditsFrozen)
}

fn check_limits(
    payer: &AccountState,
    payee: &AccountState,
    amount: u128,
    [is_payer_exempt, is_payee_exempt]: [bool; 2],
) -> Result<(), TransferResult> {
    fail_if(
        !is_payer_exempt
            && payer.account.flags & Account::DEBITS_MUST_NOT_EXCEED_CREDITS != 0
            && payer.debits + payer.debits_pending + amount
                > payer.credits + u128::from(payer.controls.overdraft_limit),
        TransferResult::ExceedsCredits,
    )?;
    fail_if(
        !is_payee_exempt
            && payee.account.flags & Account::CREDITS_MUST_NOT_EXCEED_DEBITS != 0
            && payee.credits + payee.credits_pending + amount
                > payee.debits + u128::from(payee.controls.overdraft_limit),
        TransferResult::ExceedsDebits,
    )
}

impl Balances {
    pub(in crate::verifier) fn set_running_time(&mut self, time: RunningTime) {
        (self.tables.running_time_ns, self.tables.uncertain_ns) = (time.min_ns, time.uncertain_ns);
    }

    /// Treats the deadline of `hold_id` as reached from now on, if the bounds of the running time allow that.
    pub(in crate::verifier) fn resolve_uncertain_deadline(&mut self, hold_id: u128) {
        let tables = &mut self.tables;
        if let Some(&hold) = tables.holds.get(&hold_id)
            && tables.may_have_reached_deadline(&hold)
        {
            let deadline_ns = hold.deadline_ns.min(tables.running_time_ns);
            tables.holds.insert(hold_id, Hold { deadline_ns, ..hold });
        }
    }

    /// Releases the hold of `expiry`, or else returns false because that is not correct.
    pub(in crate::verifier) fn apply_expiry(&mut self, expiry: &Expiry) -> bool {
        let Some(hold @ Hold { transfer, .. }) = self.tables.replace_hold(expiry.hold_id, None)
        else {
            return false;
        };
        self.add_statement_rows(expiry.id, [transfer.debit_account_id, transfer.credit_account_id]);
        self.tables.may_have_reached_deadline(&hold) && transfer.amount == expiry.amount
    }

    pub(in crate::verifier) fn find_open_hold(&self) -> Option<u128> {
        self.tables.holds.keys().min().copied()
    }

    /// Keeps the statement of an account from now on.
    pub(in crate::verifier) fn watch_account(&mut self, account_id: u128) {
        self.tables.statements.entry(account_id).or_default();
    }

    pub(in crate::verifier) fn iter_statement(
        &self,
        account_id: u128,
    ) -> impl Iterator<Item = &StatementRow> {
        self.tables.statements[&account_id].iter().rev().take(STATEMENT_ROW_COUNT)
    }

    fn add_statement_rows(&mut self, transfer_id: u128, account_ids: [u128; 2]) {
        for id in account_ids {
            if self.tables.statements.contains_key(&id)
                && let Some(state) = self.lookup_account(id)
            {
                let totals =
                    [state.debits, state.credits, state.debits_pending, state.credits_pending];
                self.tables.statements.entry(id).or_default().push((transfer_id, totals));
            }
        }
    }

    fn find_accounts(&self, transfer: &Transfer) -> Result<[usize; 2], TransferResult> {
        fail_if(
            transfer.debit_account_id == transfer.credit_account_id,
            TransferResult::AccountsMustBeDifferent,
        )?;
        fail_if(
            transfer.amount == 0 && !has_flag(transfer, Transfer::PENDING),
            TransferResult::AmountMustNotBeZero,
        )?;
        let find_index = |id| self.accounts.find_index(id);
        let indexes = [
            find_index(transfer.debit_account_id).ok_or(TransferResult::DebitAccountNotFound)?,
            find_index(transfer.credit_account_id).ok_or(TransferResult::CreditAccountNotFound)?,
        ];
        let ledgers = indexes.map(|index| self.accounts.get_rows()[index].account.ledger);
        fail_if(ledgers != [transfer.ledger; 2], TransferResult::LedgerMismatch).map(|()| indexes)
    }

    fn find_hold(&self, transfer: &Transfer) -> Result<Hold, TransferResult> {
        let hold =
            *self.tables.holds.get(&transfer.pending_id).ok_or(TransferResult::PendingNotOpen)?;
        fail_if(hold.deadline_ns <= self.tables.running_time_ns, TransferResult::PendingNotOpen)?;
        let list_fields = |transfer: &Transfer| {
            [
                transfer.debit_account_id,
                transfer.credit_account_id,
                transfer.ledger.into(),
                transfer.code.into(),
            ]
        };
        let mut pairs = list_fields(transfer).into_iter().zip(list_fields(&hold.transfer));
        let has_amount = ![0, u64::MAX].contains(&transfer.amount);
        fail_if(
            pairs.any(|(own, held)| own != 0 && own != held)
                || has_flag(transfer, Transfer::VOID_PENDING)
                    && has_amount
                    && transfer.amount != hold.transfer.amount,
            TransferResult::PendingHasDifferentFields,
        )?;
        fail_if(
            has_amount && transfer.amount > hold.transfer.amount,
            TransferResult::ExceedsPendingAmount,
        )?;
        Ok(hold)
    }

    pub(super) fn execute_transfer(
        &mut self,
        transfer: &Transfer,
    ) -> Result<Change, TransferResult> {
        check_flags(transfer)?;
        let hold = (transfer.pending_id != 0).then(|| self.find_hold(transfer)).transpose()?;
        let source = hold.as_ref().map_or(transfer, |hold| &hold.transfer);
        let account_indexes = self.find_accounts(source)?;
        let [payer, payee] =
            account_indexes.map(|index| self.get_state(&self.accounts.get_rows()[index]));
        let are_exempt = [&payer, &payee]
            .map(|state| has_flag(transfer, Transfer::ALLOW_OVERDRAFT) && self.may_overdraw(state));
        let (tables, key) = (&mut self.tables, (source.ledger, transfer.reference));
        let has_reference = has_flag(transfer, Transfer::UNIQUE_REFERENCE);
        fail_if(
            has_reference && tables.references.contains_key(&key),
            TransferResult::DuplicateReference,
        )?;
        let (is_pending, is_void) =
            (has_flag(transfer, Transfer::PENDING), has_flag(transfer, Transfer::VOID_PENDING));
        if !is_void {
            check_controls(&payer, &payee)?;
        }
        let mut amount = u128::from(transfer.amount.min(source.amount));
        if has_flag(transfer, Transfer::BALANCING_DEBIT) {
            amount = amount.min(payer.credits.saturating_sub(payer.debits + payer.debits_pending));
        }
        if has_flag(transfer, Transfer::BALANCING_CREDIT) {
            amount = amount.min(payee.debits.saturating_sub(payee.credits + payee.credits_pending));
        }
        let posted_amount = if is_pending || is_void { 0 } else { amount };
        fail_if(self.total_debits.checked_add(posted_amount).is_none(), TransferResult::Overflow)?;
        if hold.is_none() {
            check_limits(&payer, &payee, amount, are_exempt)?;
        }
        fail_if(
            is_pending && tables.holds.len() as u64 >= tables.limits.max_hold_count,
            TransferResult::HoldLimitReached,
        )?;
        fail_if(
            has_reference && tables.references.len() as u64 >= tables.limits.max_reference_count,
            TransferResult::ReferenceLimitReached,
        )?;

        if has_reference {
            tables.references.insert(key, transfer.id);
            tables.reference_times_ns.push_back((key, tables.running_time_ns));
        }
        let new_hold = match hold {
            Some(mut hold) => {
                hold.transfer.amount -= posted_amount as u64;
                let stays_open =
                    has_flag(transfer, Transfer::KEEP_OPEN) && hold.transfer.amount > 0;
                Some((transfer.pending_id, stays_open.then_some(hold)))
            }
            None if is_pending => {
                let deadline_ns = match u64::from(transfer.timeout_s) {
                    0 => u64::MAX,
                    timeout_s => tables.running_time_ns + timeout_s * SECOND_NS,
                };
                let transfer = Transfer { amount: amount as u64, ..*transfer };
                Some((
                    transfer.id,
                    Some(Hold { transfer, deadline_ns, uncertain_ns: tables.uncertain_ns }),
                ))
            }
            None => None,
        };
        let hold = new_hold.map(|(id, hold)| Box::new((id, tables.replace_hold(id, hold))));
        self.total_debits += posted_amount;
        self.accounts.get_row_mut(account_indexes[0]).debits += posted_amount;
        self.accounts.get_row_mut(account_indexes[1]).credits += posted_amount;
        self.ok_transfer_count += 1;
        self.add_statement_rows(transfer.id, [payer.account.id, payee.account.id]);
        Ok(Change { account_indexes, posted_amount, hold, has_reference })
    }

    pub(super) fn revert_change(&mut self, change: Change) {
        let Change { account_indexes, posted_amount, hold, has_reference } = change;
        self.total_debits -= posted_amount;
        self.accounts.get_row_mut(account_indexes[0]).debits -= posted_amount;
        self.accounts.get_row_mut(account_indexes[1]).credits -= posted_amount;
        self.ok_transfer_count -= 1;
        for index in account_indexes {
            self.tables
                .statements
                .get_mut(&self.accounts.get_rows()[index].account.id)
                .and_then(Vec::pop);
        }
        if let Some(hold) = hold {
            self.tables.replace_hold(hold.0, hold.1);
        }
        if let Some((key, _)) = self.tables.reference_times_ns.pop_back_if(|_| has_reference) {
            self.tables.references.remove(&key);
        }
    }
}
