//! The rules of transfers that depend on the [tables](super::tables), in the order of `docs/ledger.md`.
//!
//! A batch needs them if it is extended, or names an account with a status. Each of its transfers then updates
//! both totals at once, and nothing but its record is left until after the reply.

use std::ops::Range;
use std::time::Duration;

use vsrlog::{ApplyContext, Deadline};

use super::account_fields::FieldTable;
use super::accounts::AccountRow;
use super::batch::TransferBatch;
use super::chains::TransferExecutor;
use super::digest::compute_transfer_term;
use super::tables::{AccountStatus, OpenHold, Tables};
use super::totals::{CREDIT, DEBIT, TotalTable, locate_total};
use crate::records::{AccountControls, Amounts, Transfer};
use crate::results::TransferResult;

/// The transfers whose cache lines are loaded together.
const PREFETCH_GROUP_SIZE: usize = 64;

/// What a successful transfer did.
#[derive(Clone, Copy, Default)]
pub(super) struct Effect {
    pub(super) amounts: Amounts,
    pub(super) digest_term: u64,
    /// For a post or a void, these two are those of the hold.
    pub(super) rows: [AccountRow; 2],
    pub(super) code: u16,
}

/// What reverts one successful transfer of the current chain, beside its [`Effect`].
struct Reversal {
    previous_hold: Option<OpenHold>,
    has_reference: bool,
}

impl Tables {
    /// Replaces a hold, updates the pending totals of its accounts, and returns the previous version. One of
    /// the two may be a tombstone.
    pub(super) fn replace_hold(&mut self, hold: OpenHold) -> OpenHold {
        let previous = self.holds.set_hold(hold);
        let count_holds = |hold: &OpenHold| u64::from(hold.rows[DEBIT] != hold.rows[CREDIT]);
        let rows = if count_holds(&hold) == 0 { previous.rows } else { hold.rows };
        for side in [DEBIT, CREDIT] {
            let mut status = self.statuses.get_status(rows[side]);
            status.pending[side] += u128::from(hold.remaining_amount);
            status.pending[side] -= u128::from(previous.remaining_amount);
            status.hold_count = status.hold_count + count_holds(&hold) - count_holds(&previous);
            self.statuses.set_status(status);
        }
        previous
    }
}

pub(super) struct TableExecutor<'a> {
    context: &'a ApplyContext,
    batch: &'a TransferBatch,
    fields: &'a FieldTable,
    totals: &'a mut TotalTable,
    tables: &'a mut Tables,
    total_amount: u128,
    /// For each transfer. It is valid if its result is `ok`.
    effects: &'a mut [Effect],
    reversals: Vec<Reversal>,
    /// The index after the latest group that was prefetched.
    prefetched_end: usize,
}

fn require_that(condition: bool, failure: TransferResult) -> Result<(), TransferResult> {
    condition.then_some(()).ok_or(failure)
}

impl TransferExecutor for TableExecutor<'_> {
    fn execute_transfer(&mut self, index: usize) -> TransferResult {
        if index >= self.prefetched_end {
            self.prefetched_end = self.batch.items.len().min(index + PREFETCH_GROUP_SIZE);
            self.prefetch_group(index..self.prefetched_end);
        }
        self.try_transfer(index).err().unwrap_or(TransferResult::Ok)
    }

    fn revert_transfers(&mut self, indexes: Range<usize>) {
        for &Effect { amounts, rows, .. } in self.effects[indexes].iter().rev() {
            let reversal = self.reversals.pop().expect("each linked transfer has added one");
            self.total_amount -= u128::from(amounts.posted);
            for side in [DEBIT, CREDIT] {
                self.totals.revert_posting((locate_total(rows[side], side), amounts.posted));
            }
            if let Some(hold) = reversal.previous_hold {
                self.tables.replace_hold(hold);
            }
            if reversal.has_reference {
                self.tables.references.remove_last_reference();
            }
        }
    }
}

impl<'a> TableExecutor<'a> {
    pub(super) fn new(
        context: &'a ApplyContext,
        batch: &'a TransferBatch,
        fields: &'a FieldTable,
        totals: &'a mut TotalTable,
        tables: &'a mut Tables,
        total_amount: u128,
        effects: &'a mut Vec<Effect>,
    ) -> Self {
        effects.resize(batch.items.len(), Effect::default());
        Self {
            context,
            batch,
            fields,
            totals,
            tables,
            total_amount,
            effects,
            reversals: Vec::new(),
            prefetched_end: 0,
        }
    }

    /// Overlaps the cache misses of the transfers at `indexes`. That needs short loops with predictable branches.
    fn prefetch_group(&self, indexes: Range<usize>) {
        let Self { batch, tables, .. } = self;
        let select_transfers = |flags: u16| {
            let (mut selected, mut count) = ([0; PREFETCH_GROUP_SIZE], 0);
            for index in indexes.clone() {
                selected[count] = index as u16;
                count += usize::from(batch.items[index].flags & flags != 0);
            }
            (0..count).map(move |position| usize::from(selected[position]))
        };
        let mut rows = [[0; 2]; PREFETCH_GROUP_SIZE];
        for (rows, accounts) in rows.iter_mut().zip(&batch.accounts[indexes.clone()]) {
            *rows = accounts.rows;
        }
        for index in select_transfers(Transfer::POST_PENDING | Transfer::VOID_PENDING) {
            if let Some(hold) = tables.holds.find_hold(batch.get_transfer(index).pending_id) {
                rows[index - indexes.start] = hold.rows;
            }
        }
        for index in select_transfers(Transfer::PENDING) {
            std::hint::black_box(tables.holds.find_hold(batch.items[index].id).is_some());
        }
        for index in select_transfers(Transfer::UNIQUE_REFERENCE) {
            let Transfer { ledger, reference, .. } = batch.get_transfer(index);
            tables.references.preload_slot(ledger, reference);
        }
        for index in select_transfers(Transfer::POST_PENDING | Transfer::VOID_PENDING) {
            rows[index - indexes.start].iter().for_each(|&row| self.fields.prefetch_fields(row));
        }
        let rows = rows[..indexes.len()].as_flattened();
        rows.iter().for_each(|&row| self.totals.prefetch_totals(row));
        tables.statuses.prefetch_statuses(rows.iter().copied());
    }

    /// Changes nothing unless it succeeds.
    fn try_transfer(&mut self, index: usize) -> Result<(), TransferResult> {
        let mut transfer = self.batch.get_transfer(index);
        let mut resolved_hold = None;
        if transfer.has_flag(Transfer::POST_PENDING | Transfer::VOID_PENDING) {
            resolved_hold = Some(self.resolve_hold(&mut transfer)?);
        }
        let Transfer { id, ledger, code, reference, .. } = transfer;
        let has_reference = transfer.has_flag(Transfer::UNIQUE_REFERENCE);
        if has_reference && self.tables.references.find_transfer_id(ledger, reference).is_some() {
            return Err(TransferResult::DuplicateReference);
        }
        let rows = resolved_hold.map_or(self.batch.accounts[index].rows, |hold| hold.rows);
        let statuses = rows.map(|row| self.tables.statuses.get_status(row));
        if !transfer.has_flag(Transfer::VOID_PENDING) {
            check_controls(&statuses)?;
        }
        let (amounts, new_hold) = match resolved_hold {
            Some(hold) => plan_release(&transfer, hold),
            None => self.plan_transfer(&transfer, &statuses),
        };
        let total_amount = (self.total_amount.checked_add(amounts.posted.into()))
            .ok_or(TransferResult::Overflow)?;
        if resolved_hold.is_none() && !transfer.has_flag(Transfer::ALLOW_OVERDRAFT) {
            let has_debit_limit = self.batch.accounts[index].are_deciding[DEBIT];
            self.check_account_limits(&statuses, has_debit_limit, amounts.posted + amounts.held)?;
        }
        self.check_table_limits(&transfer)?;

        self.total_amount = total_amount;
        for side in [DEBIT, CREDIT] {
            self.totals.add_posting((locate_total(rows[side], side), amounts.posted));
        }
        let previous_hold = new_hold.map(|hold| self.tables.replace_hold(hold));
        if has_reference {
            self.tables.references.append_reference(
                ledger,
                reference,
                id,
                self.context.running_time,
            );
        }
        if transfer.has_flag(Transfer::LINKED) {
            self.reversals.push(Reversal { previous_hold, has_reference });
        }
        let account_ids = [transfer.debit_account_id, transfer.credit_account_id];
        let digest_term = compute_transfer_term(account_ids, amounts.posted);
        self.effects[index] = Effect { amounts, digest_term, rows, code };
        Ok(())
    }

    /// Returns the hold of a post or a void, after filling the fields that `transfer` inherits from it.
    fn resolve_hold(&self, transfer: &mut Transfer) -> Result<OpenHold, TransferResult> {
        // An expired hold stays in the table until a timer releases it.
        let hold = (self.tables.holds.find_hold(transfer.pending_id))
            .filter(|hold| {
                hold.deadline_ns == 0 || !self.context.has_reached(Deadline(hold.deadline_ns))
            })
            .ok_or(TransferResult::PendingNotOpen)?;
        let pending = hold.to_transfer(self.fields);
        *transfer = transfer.inherit_fields(&pending);
        let get_fields = |transfer: &Transfer| {
            (transfer.debit_account_id, transfer.credit_account_id, transfer.ledger, transfer.code)
        };
        let is_partial_void = transfer.has_flag(Transfer::VOID_PENDING)
            && ![0, pending.amount, Transfer::WHOLE_AMOUNT].contains(&transfer.amount);
        require_that(
            get_fields(transfer) == get_fields(&pending) && !is_partial_void,
            TransferResult::PendingHasDifferentFields,
        )?;
        require_that(
            transfer.amount <= pending.amount || transfer.amount == Transfer::WHOLE_AMOUNT,
            TransferResult::ExceedsPendingAmount,
        )?;
        Ok(hold)
    }

    /// Returns how much `side` of an account can take until it exceeds the other side by `margin`, or `None` if
    /// it already does by more.
    fn compute_headroom(&self, status: &AccountStatus, side: usize, margin: u64) -> Option<u128> {
        let totals = self.totals.get_totals(status.row);
        let totals = [totals.debits, totals.credits];
        let limit = totals[1 - side].saturating_add(margin.into());
        limit.checked_sub(totals[side])?.checked_sub(status.pending[side])
    }

    /// Returns the amounts of a transfer that is neither a post nor a void, and the hold that it opens.
    fn plan_transfer(
        &self,
        transfer: &Transfer,
        statuses: &[AccountStatus; 2],
    ) -> (Amounts, Option<OpenHold>) {
        let &Transfer { id, mut amount, ledger, code, timeout_s, .. } = transfer;
        for (side, flag) in
            [(DEBIT, Transfer::BALANCING_DEBIT), (CREDIT, Transfer::BALANCING_CREDIT)]
        {
            if transfer.has_flag(flag) {
                let balance = self.compute_headroom(&statuses[side], side, 0).unwrap_or(0);
                amount = balance.min(amount.into()) as u64;
            }
        }
        if !transfer.has_flag(Transfer::PENDING) {
            return (Amounts { posted: amount, ..Amounts::default() }, None);
        }
        let deadline_ns = match timeout_s {
            0 => 0,
            _ => self.context.compute_deadline(Duration::from_secs(timeout_s.into())).0,
        };
        let rows = statuses.map(|status| status.row);
        let hold =
            OpenHold { id, remaining_amount: amount, deadline_ns, rows, ledger, code, reserved: 0 };
        (Amounts { held: amount, ..Amounts::default() }, Some(hold))
    }

    fn check_account_limits(
        &self,
        statuses: &[AccountStatus; 2],
        has_debit_limit: bool,
        amount: u64,
    ) -> Result<(), TransferResult> {
        let has_headroom = |side: usize| {
            let margin = statuses[side].controls.overdraft_limit;
            self.compute_headroom(&statuses[side], side, margin) >= Some(amount.into())
        };
        require_that(!has_debit_limit || has_headroom(DEBIT), TransferResult::ExceedsCredits)?;
        let has_credit_limit = statuses[CREDIT].has_credit_limit != 0;
        require_that(!has_credit_limit || has_headroom(CREDIT), TransferResult::ExceedsDebits)
    }

    fn check_table_limits(&self, transfer: &Transfer) -> Result<(), TransferResult> {
        let (Tables { holds, references, .. }, limits) = (&*self.tables, self.tables.get_limits());
        require_that(
            !transfer.has_flag(Transfer::PENDING) || holds.count_holds() < limits.max_hold_count,
            TransferResult::HoldLimitReached,
        )?;
        require_that(
            !transfer.has_flag(Transfer::UNIQUE_REFERENCE)
                || references.count_references() < limits.max_reference_count,
            TransferResult::ReferenceLimitReached,
        )
    }
}

fn check_controls(statuses: &[AccountStatus; 2]) -> Result<(), TransferResult> {
    let rules = [
        (DEBIT, AccountControls::CLOSED, TransferResult::DebitAccountClosed),
        (CREDIT, AccountControls::CLOSED, TransferResult::CreditAccountClosed),
        (DEBIT, AccountControls::DEBITS_FROZEN, TransferResult::DebitsFrozen),
        (CREDIT, AccountControls::CREDITS_FROZEN, TransferResult::CreditsFrozen),
    ];
    rules.into_iter().try_for_each(|(side, flag, failure)| {
        require_that(statuses[side].controls.flags & flag == 0, failure)
    })
}

/// Returns the amounts of a valid post or void of `hold`, and what replaces that hold.
fn plan_release(transfer: &Transfer, hold: OpenHold) -> (Amounts, Option<OpenHold>) {
    let is_post = transfer.has_flag(Transfer::POST_PENDING);
    let posted = if is_post { transfer.amount.min(hold.remaining_amount) } else { 0 };
    let remainder = match hold.remaining_amount - posted {
        remaining_amount @ 1.. if transfer.has_flag(Transfer::KEEP_OPEN) => {
            OpenHold { remaining_amount, ..hold }
        }
        _ => OpenHold::create_tombstone(hold.id),
    };
    let released = hold.remaining_amount - remainder.remaining_amount;
    (Amounts { posted, held: 0, released }, Some(remainder))
}
