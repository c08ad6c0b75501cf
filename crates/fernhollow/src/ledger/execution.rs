//! The rules of transfers that depend on the [tables](super::tables), in the order of `docs/ledger.md`.
//!
//! A batch needs them if it is extended, or if a status can affect a result. Before its reply, it changes the holds, the
//! references, and only the *deciding* accounts: the limited ones, and those whose balance bounds an amount. The others
//! follow in [`UnlimitedBalances::complete_effects`].

use std::ops::Range;
use std::time::Duration;

use vsrlog::{ApplyContext, Deadline};

use super::account_fields::FieldTable;
use super::accounts::AccountRow;
use super::balances::{Balances, UnlimitedBalances};
use super::batch::{TransferAccounts, TransferBatch};
use super::chains::TransferExecutor;
use super::digest::compute_transfer_term;
use super::permissions::Permissions;
use super::tables::{AccountStatus, OpenHold, Tables};
use super::totals::{CREDIT, DEBIT, Posting, TotalTable, locate_total};
use crate::records::{AccountControls, Amounts, Transfer};
use crate::results::TransferResult;
use crate::table::prefetch_slice;
use crate::wire::TransferItem;

/// The transfers whose cache lines are loaded together.
const PREFETCH_GROUP_SIZE: usize = 128;
/// With one of these flags, the posted amount or the accounts can differ from those of the prepared digest term.
const COMPUTED_TERM_FLAGS: u16 = Transfer::COMPUTED_AMOUNT_FLAGS | Transfer::PENDING;
const RELEASE_FLAGS: u16 = Transfer::POST_PENDING | Transfer::VOID_PENDING;

/// What a successful transfer did.
#[derive(Clone, Copy, Default)]
pub(super) struct Effect {
    pub(super) amounts: Amounts,
    /// For a post or a void, these two are those of the hold.
    pub(super) accounts: TransferAccounts,
    pub(super) code: u16,
    /// 1 if it has opened a hold, and -1 if it has closed one.
    hold_count_change: i8,
    /// Whether each account is deciding, and therefore already changed.
    are_deciding: [bool; 2],
}

/// What reverts one successful transfer of the current chain, beside its [`Effect`].
struct Reversal {
    previous_hold: Option<OpenHold>,
    has_reference: bool,
}

impl Effect {
    fn changes_status(&self) -> bool {
        (self.amounts.held != self.amounts.released) | (self.hold_count_change != 0)
    }

    fn get_pending_change(&self) -> i128 {
        i128::from(self.amounts.held) - i128::from(self.amounts.released)
    }

    fn get_posting(&self, side: usize) -> Posting {
        (locate_total(self.accounts.rows[side], side), self.amounts.posted)
    }
}

impl UnlimitedBalances {
    /// Adds the successful transfers of `batch` to the sums, and to the accounts that decided nothing.
    pub(super) fn complete_effects(
        &mut self,
        totals: &TotalTable,
        batch: &TransferBatch,
        fields: &FieldTable,
    ) {
        let (Self { statuses, sums, postings, .. }, effects) = (self, &batch.effects);
        postings.resize(postings.len().max(2 * effects.len()), Posting::default());
        let mut posting_count = 0;
        for start in (0..effects.len()).step_by(PREFETCH_GROUP_SIZE) {
            let indexes = start..effects.len().min(start + PREFETCH_GROUP_SIZE);
            let is_ok = |index: usize| batch.results[index] == TransferResult::Ok;
            let hold_indexes = select_indexes(indexes.clone(), |index| {
                is_ok(index) & effects[index].changes_status()
            });
            let computed_indexes = select_indexes(indexes.clone(), |index| {
                is_ok(index)
                    & (batch.items[index].flags & COMPUTED_TERM_FLAGS != 0)
                    & (effects[index].amounts.posted != 0)
            });
            fields.prefetch_rows(
                computed_indexes.clone().flat_map(|index| effects[index].accounts.rows),
            );
            let hold_rows = hold_indexes.clone().flat_map(|index| effects[index].accounts.rows);
            statuses.prefetch_statuses(hold_rows.clone());
            for index in indexes.filter(|&index| is_ok(index)) {
                let effect = &effects[index];
                sums.total_amount += u128::from(effect.amounts.posted);
                sums.ok_transfer_count += 1;
                let has_prepared_term = batch.items[index].flags & COMPUTED_TERM_FLAGS == 0;
                let term = batch.digest_terms[index] * u64::from(has_prepared_term);
                sums.balance_digest = sums.balance_digest.wrapping_add(term);
                for side in [DEBIT, CREDIT] {
                    postings[posting_count] = effect.get_posting(side);
                    posting_count +=
                        usize::from(!effect.are_deciding[side] & (effect.amounts.posted != 0));
                }
            }
            statuses.prefetch_changes(hold_rows);
            for Effect { accounts, amounts, .. } in computed_indexes.map(|index| &effects[index]) {
                let term = compute_transfer_term(
                    accounts.rows.map(|row| fields.get_fields(row).id),
                    amounts.posted,
                );
                sums.balance_digest = sums.balance_digest.wrapping_add(term);
            }
            for effect in hold_indexes.map(|index| &effects[index]) {
                for side in [DEBIT, CREDIT].into_iter().filter(|&side| !effect.are_deciding[side]) {
                    let (row, amount) = (effect.accounts.rows[side], effect.get_pending_change());
                    statuses.add_pending(row, side, amount, effect.hold_count_change);
                }
            }
        }
        totals.add_postings(&postings[..posting_count]);
    }
}

/// Yields those of a group of `indexes` that satisfy `is_selected`, without an unpredictable branch.
#[inline(always)]
fn select_indexes(
    indexes: Range<usize>,
    is_selected: impl Fn(usize) -> bool,
) -> impl Iterator<Item = usize> + Clone {
    let (mut offsets, mut count, start) = ([0; PREFETCH_GROUP_SIZE], 0, indexes.start);
    for index in indexes {
        offsets[count] = (index - start) as u8;
        count += usize::from(is_selected(index));
    }
    (0..count).map(move |position| start + usize::from(offsets[position]))
}

/// Some of the accounts of a group of transfers and of their holds.
struct RowList {
    rows: [AccountRow; 4 * PREFETCH_GROUP_SIZE],
    row_count: usize,
}

impl RowList {
    #[inline(always)]
    fn new() -> Self {
        Self { rows: [0; _], row_count: 0 }
    }

    /// It has no unpredictable branch.
    #[inline(always)]
    fn push_if(&mut self, row: AccountRow, is_kept: bool) {
        self.rows[self.row_count] = row;
        self.row_count += usize::from(is_kept);
    }

    #[inline(always)]
    fn iter_rows(&self) -> impl Iterator<Item = AccountRow> + Clone {
        self.rows[..self.row_count].iter().copied()
    }
}

pub(super) struct TableExecutor<'a> {
    context: &'a ApplyContext,
    permissions: Permissions,
    batch: &'a TransferBatch,
    fields: &'a FieldTable,
    balances: &'a mut Balances,
    tables: &'a mut Tables,
    /// It may omit the sums of the stage, unless those can make it overflow.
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
    #[inline(always)]
    fn execute_transfer(&mut self, index: usize) -> TransferResult {
        if index >= self.prefetched_end {
            self.prefetched_end = self.batch.items.len().min(index + PREFETCH_GROUP_SIZE);
            self.prefetch_group(index..self.prefetched_end);
        }
        self.try_transfer(index).err().unwrap_or(TransferResult::Ok)
    }

    fn revert_transfers(&mut self, indexes: Range<usize>) {
        for effect in self.effects[indexes].iter().rev() {
            let reversal = self.reversals.pop().expect("each linked transfer has added one");
            self.total_amount -= u128::from(effect.amounts.posted);
            for side in [DEBIT, CREDIT].into_iter().filter(|&side| effect.are_deciding[side]) {
                self.balances.get_limited_totals().revert_posting(effect.get_posting(side));
                if effect.changes_status() {
                    let (row, amount) = (effect.accounts.rows[side], -effect.get_pending_change());
                    let statuses =
                        self.balances.get_statuses_mut(effect.accounts.are_limited[side]);
                    statuses.add_pending(row, side, amount, -effect.hold_count_change);
                }
            }
            if let Some(hold) = reversal.previous_hold {
                self.tables.holds.set_hold(hold);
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
        balances: &'a mut Balances,
        tables: &'a mut Tables,
        total_amount: u128,
        effects: &'a mut Vec<Effect>,
    ) -> Self {
        // This completes the stage, so that those accounts are current and belong to this thread.
        if !batch.balancing_rows.is_empty() {
            balances.get_all_totals();
        }
        // Each successful transfer overwrites its element.
        effects.resize(batch.items.len(), Effect::default());
        Self {
            context,
            permissions: Permissions::default(),
            batch,
            fields,
            balances,
            tables,
            total_amount,
            effects,
            reversals: Vec::new(),
            prefetched_end: 0,
        }
    }

    pub(super) fn with_permissions(self, permissions: Permissions) -> Self {
        Self { permissions, ..self }
    }

    /// Overlaps the cache misses of the transfers at `indexes`. That needs short loops with predictable branches.
    #[inline(never)]
    fn prefetch_group(&self, indexes: Range<usize>) {
        let Self { batch, tables, .. } = self;
        let select_transfers = |flags: u16| {
            select_indexes(indexes.clone(), move |index| batch.items[index].flags & flags != 0)
        };
        // A posted credit needs no status.
        let (mut rows, mut status_rows) = (RowList::new(), RowList::new());
        for index in indexes.clone() {
            let (accounts, is_hold) =
                (&batch.accounts[index], batch.items[index].flags & Transfer::PENDING != 0);
            for side in [DEBIT, CREDIT] {
                let (row, is_limited) = (accounts.rows[side], accounts.are_limited[side]);
                rows.push_if(row, is_limited);
                status_rows.push_if(row, is_limited & (is_hold | (side == DEBIT)));
            }
        }
        let get_hold_id = |index: usize| match batch.get_optional_fields(index).pending_id {
            0 => batch.items[index].id,
            pending_id => pending_id,
        };
        tables
            .holds
            .prefetch_holds(select_transfers(RELEASE_FLAGS | Transfer::PENDING).map(get_hold_id));
        let get_key =
            |index: usize| (batch.items[index].ledger, batch.get_optional_fields(index).reference);
        tables.references.prefetch_slots(select_transfers(Transfer::UNIQUE_REFERENCE).map(get_key));
        let (mut hold_rows, statuses) = (RowList::new(), self.balances.get_statuses(true));
        for index in select_transfers(RELEASE_FLAGS) {
            if let Some(hold) = tables.holds.find_hold(batch.get_optional_fields(index).pending_id)
            {
                hold.rows.into_iter().for_each(|row| hold_rows.push_if(row, true));
            }
        }
        hold_rows.iter_rows().for_each(|row| statuses.prefetch_presence(row));
        for row in hold_rows.iter_rows() {
            rows.push_if(row, statuses.has_status(row));
            status_rows.push_if(row, statuses.has_status(row));
        }
        rows.iter_rows().for_each(|row| self.balances.get_limited_totals().prefetch_totals(row));
        statuses.prefetch_statuses(status_rows.iter_rows());
        // Other cores have the next group, and last read these effects.
        let next_indexes = indexes.end..batch.items.len().min(indexes.end + PREFETCH_GROUP_SIZE);
        prefetch_slice(&self.effects[next_indexes.clone()]);
        batch.prefetch_transfers(next_indexes);
    }

    #[inline(always)]
    fn get_hold_accounts(&self, hold: &OpenHold) -> TransferAccounts {
        let is_limited = |side: usize| self.balances.has_limited_status(hold.rows[side]);
        let are_limited = [is_limited(DEBIT), is_limited(CREDIT)];
        TransferAccounts { rows: hold.rows, are_limited }
    }

    #[inline(always)]
    fn get_status(&self, accounts: &TransferAccounts, side: usize) -> AccountStatus {
        self.balances.get_statuses(accounts.are_limited[side]).get_status(accounts.rows[side])
    }

    /// No transfer changes the result.
    #[inline(always)]
    fn is_deciding(&self, accounts: &TransferAccounts, side: usize) -> bool {
        accounts.are_limited[side]
            | self.batch.balancing_rows.binary_search(&accounts.rows[side]).is_ok()
    }

    /// Changes nothing unless it succeeds.
    #[inline(always)]
    fn try_transfer(&mut self, index: usize) -> Result<(), TransferResult> {
        let TransferItem { id, amount, ledger, code, flags, .. } = self.batch.items[index];
        let mut transfer =
            Transfer { id, amount, ledger, code, flags, ..self.batch.get_optional_fields(index) };
        let (mut accounts, mut resolved_hold) = (self.batch.accounts[index], None);
        if transfer.has_flag(RELEASE_FLAGS) {
            let hold = resolved_hold.insert(self.resolve_hold(index, &transfer)?);
            (transfer.ledger, transfer.code) = (hold.ledger, hold.code);
            accounts = self.get_hold_accounts(hold);
        }
        let Transfer { ledger, code, reference, .. } = transfer;
        let has_reference = transfer.has_flag(Transfer::UNIQUE_REFERENCE);
        if has_reference && self.tables.references.find_transfer_id(ledger, reference).is_some() {
            return Err(TransferResult::DuplicateReference);
        }
        // An array of these two would be stored by byte and loaded as a word, which waits for all earlier stores.
        let is_restricted = |side: usize| self.balances.is_restricted(accounts.rows[side]);
        if (is_restricted(DEBIT) | is_restricted(CREDIT))
            && !transfer.has_flag(Transfer::VOID_PENDING)
        {
            self.check_restrictions(accounts)?;
        }
        let (amounts, new_hold) = match resolved_hold {
            Some(hold) => plan_release(&transfer, hold),
            None => self.plan_transfer(&transfer, &accounts),
        };
        let total_amount = (self.total_amount.checked_add(amounts.posted.into()))
            .ok_or(TransferResult::Overflow)?;
        if !transfer.has_flag(RELEASE_FLAGS) {
            self.check_account_limits(&transfer, &accounts, amounts.posted + amounts.held)?;
        }
        self.check_table_limits(&transfer)?;

        self.total_amount = total_amount;
        let hold_count = self.tables.holds.count_holds();
        let previous_hold = new_hold.map(|hold| self.tables.holds.set_hold(hold));
        let hold_count_change = self.tables.holds.count_holds().wrapping_sub(hold_count) as i8;
        let are_deciding =
            [self.is_deciding(&accounts, DEBIT), self.is_deciding(&accounts, CREDIT)];
        let effect = Effect { amounts, accounts, code, hold_count_change, are_deciding };
        self.change_account(&effect, DEBIT);
        self.change_account(&effect, CREDIT);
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
        self.effects[index] = effect;
        Ok(())
    }

    #[cold]
    fn check_restrictions(&self, accounts: TransferAccounts) -> Result<(), TransferResult> {
        let get_flags = |side: usize| match self.balances.is_restricted(accounts.rows[side]) {
            true => self.get_status(&accounts, side).controls.flags,
            false => 0,
        };
        check_controls([DEBIT, CREDIT].map(get_flags))
    }

    /// Adds `effect` to its account on `side`, if that is deciding.
    #[inline(always)]
    fn change_account(&mut self, effect: &Effect, side: usize) {
        if !effect.are_deciding[side] {
            return;
        }
        self.balances.get_limited_totals().add_posting(effect.get_posting(side));
        if effect.changes_status() {
            let (row, amount) = (effect.accounts.rows[side], effect.get_pending_change());
            let statuses = self.balances.get_statuses_mut(effect.accounts.are_limited[side]);
            statuses.add_pending(row, side, amount, effect.hold_count_change);
        }
    }

    /// Returns the hold of the post or void at `index`. A field of zero stands for that of the hold.
    #[inline(always)]
    fn resolve_hold(&self, index: usize, transfer: &Transfer) -> Result<OpenHold, TransferResult> {
        // An expired hold stays in the table until a timer releases it.
        let hold = (self.tables.holds.find_hold(transfer.pending_id))
            .filter(|hold| {
                hold.deadline_ns == 0 || !self.context.has_reached(Deadline(hold.deadline_ns))
            })
            .ok_or(TransferResult::PendingNotOpen)?;
        let is_partial_void = transfer.has_flag(Transfer::VOID_PENDING)
            && ![0, hold.remaining_amount, Transfer::WHOLE_AMOUNT].contains(&transfer.amount);
        require_that(
            self.batch.names_no_other_accounts(index, hold.rows)
                && [0, hold.ledger].contains(&transfer.ledger)
                && [0, hold.code].contains(&transfer.code)
                && !is_partial_void,
            TransferResult::PendingHasDifferentFields,
        )?;
        require_that(
            transfer.amount <= hold.remaining_amount || transfer.amount == Transfer::WHOLE_AMOUNT,
            TransferResult::ExceedsPendingAmount,
        )?;
        Ok(hold)
    }

    /// Returns how much `side` of an account can take until it exceeds the other side by `margin`, or `None` if
    /// it already does by more.
    #[inline(always)]
    fn compute_headroom(&self, status: &AccountStatus, side: usize, margin: u64) -> Option<u128> {
        let totals = self.balances.get_limited_totals().get_totals(status.row);
        let totals = [totals.debits, totals.credits];
        let limit = totals[1 - side].saturating_add(margin.into());
        limit.checked_sub(totals[side])?.checked_sub(status.pending[side])
    }

    /// Returns the amounts of a transfer that is neither a post nor a void, and the hold that it opens.
    #[inline(always)]
    fn plan_transfer(
        &self,
        transfer: &Transfer,
        accounts: &TransferAccounts,
    ) -> (Amounts, Option<OpenHold>) {
        let &Transfer { id, mut amount, ledger, code, timeout_s, .. } = transfer;
        for (side, flag) in
            [(DEBIT, Transfer::BALANCING_DEBIT), (CREDIT, Transfer::BALANCING_CREDIT)]
        {
            if transfer.has_flag(flag) {
                let status = self.get_status(accounts, side);
                let balance = self.compute_headroom(&status, side, 0).unwrap_or(0);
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
        let rows = accounts.rows;
        let hold =
            OpenHold { id, remaining_amount: amount, deadline_ns, rows, ledger, code, reserved: 0 };
        (Amounts { held: amount, ..Amounts::default() }, Some(hold))
    }

    #[inline(always)]
    fn check_account_limits(
        &self,
        transfer: &Transfer,
        accounts: &TransferAccounts,
        amount: u64,
    ) -> Result<(), TransferResult> {
        if accounts.are_limited[DEBIT] {
            require_that(
                self.permits_amount(transfer, accounts, DEBIT, amount),
                TransferResult::ExceedsCredits,
            )?;
        }
        // An account with a credit limit is restricted.
        if self.balances.is_restricted(accounts.rows[CREDIT]) && accounts.are_limited[CREDIT] {
            require_that(
                self.permits_amount(transfer, accounts, CREDIT, amount),
                TransferResult::ExceedsDebits,
            )?;
        }
        Ok(())
    }

    /// Returns whether the limited account on `side` can take `amount`.
    #[inline(always)]
    fn permits_amount(
        &self,
        transfer: &Transfer,
        accounts: &TransferAccounts,
        side: usize,
        amount: u64,
    ) -> bool {
        let status = self.get_status(accounts, side);
        let limited_side = if status.has_credit_limit != 0 { CREDIT } else { DEBIT };
        side != limited_side
            || self.compute_headroom(&status, side, status.controls.overdraft_limit)
                >= Some(amount.into())
            || transfer.has_flag(Transfer::ALLOW_OVERDRAFT)
                && self
                    .permissions
                    .permits_overdraft(self.fields.get_fields(status.row).flags, status.controls)
    }

    #[inline(always)]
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

fn check_controls(control_flags: [u32; 2]) -> Result<(), TransferResult> {
    let rules = [
        (DEBIT, AccountControls::CLOSED, TransferResult::DebitAccountClosed),
        (CREDIT, AccountControls::CLOSED, TransferResult::CreditAccountClosed),
        (DEBIT, AccountControls::DEBITS_FROZEN, TransferResult::DebitsFrozen),
        (CREDIT, AccountControls::CREDITS_FROZEN, TransferResult::CreditsFrozen),
    ];
    rules.into_iter().try_for_each(|(side, flag, failure)| {
        require_that(control_flags[side] & flag == 0, failure)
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
