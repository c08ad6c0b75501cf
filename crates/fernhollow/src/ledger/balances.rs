//! The totals and the statuses of all accounts, divided between two threads.
//!
//! The apply thread owns those of the *limited* accounts, because they decide results. Only a balancing transfer or a
//! frozen account makes a result depend on another account, so the changes of those commute with later decisions, and
//! an [`ApplyStage`] makes them. Every method here that could see them completes that stage first.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use vsrlog::state_machine::ApplyStage;
use vsrlog::{Checkpoint, CheckpointError};

use super::account_fields::FieldTable;
use super::accounts::AccountRow;
use super::journal::{SampleLog, SampledAccount};
use super::tables::{AccountStatus, StatusChanges, StatusTable};
use super::totals::{Posting, TotalTable, Totals};

/// What successful transfers add to the ledger's counters.
#[derive(Clone, Copy, Default)]
pub(super) struct TransferSums {
    pub(super) total_amount: u128,
    pub(super) ok_transfer_count: u64,
    pub(super) balance_digest: u64,
}

/// The state of the stage. It is also the only writer of the totals of unlimited accounts.
#[derive(Default)]
pub(super) struct UnlimitedBalances {
    pub(super) statuses: StatusTable,
    /// Of the transfers that the counters do not include yet.
    pub(super) sums: TransferSums,
    /// Those since the latest capture, of all accounts.
    pub(super) samples: SampleLog,
    /// A buffer.
    pub(super) postings: Vec<Posting>,
    /// The size of `statuses` after the latest update.
    status_count: Arc<AtomicU64>,
}

impl UnlimitedBalances {
    fn publish_status_count(&self) {
        self.status_count.store(self.statuses.count_statuses(), Ordering::Relaxed);
    }
}

pub(super) struct Balances {
    /// Each pending update of the stage has a reference.
    totals: Arc<TotalTable>,
    limited_statuses: StatusTable,
    /// A bit for each row, set if it is frozen, closed or has a credit limit. It ends after the last that ever was.
    restrictions: Vec<u64>,
    stage: ApplyStage<UnlimitedBalances>,
    unlimited_status_count: Arc<AtomicU64>,
}

impl Balances {
    pub(super) fn new() -> io::Result<Self> {
        let state = UnlimitedBalances::default();
        Ok(Self {
            totals: Arc::new(TotalTable::new()?),
            limited_statuses: StatusTable::default(),
            restrictions: Vec::new(),
            unlimited_status_count: Arc::clone(&state.status_count),
            stage: ApplyStage::new("ledger-post", state)?,
        })
    }

    pub(super) fn get_stage(&self) -> &ApplyStage<UnlimitedBalances> {
        &self.stage
    }

    /// Runs `update` on this thread, after all queued ones.
    #[inline(always)]
    pub(super) fn run_update<T>(
        &mut self,
        update: impl FnOnce(&mut UnlimitedBalances, &TotalTable) -> T,
    ) -> T {
        let state = self.stage.get_state_mut();
        let result = update(state, &self.totals);
        state.publish_status_count();
        result
    }

    /// Queues `update`, which must not access the totals of a limited account.
    pub(super) fn queue_update(
        &mut self,
        update: impl FnOnce(&mut UnlimitedBalances, &TotalTable) + Send + 'static,
    ) {
        let totals = Arc::clone(&self.totals);
        self.stage.queue_update(move |state| {
            update(state, &totals);
            state.publish_status_count();
        });
    }

    /// Returns the table without completing the stage, so only the totals of limited accounts are current.
    #[inline(always)]
    pub(super) fn get_limited_totals(&self) -> &TotalTable {
        &self.totals
    }

    #[inline(always)]
    pub(super) fn get_all_totals(&self) -> &TotalTable {
        self.stage.get_state();
        &self.totals
    }

    pub(super) fn get_totals_mut(&mut self) -> &mut TotalTable {
        self.stage.get_state();
        Arc::get_mut(&mut self.totals).expect("no update is pending")
    }

    /// Returns the statuses of the limited accounts, or else completes the stage and returns the others.
    #[inline(always)]
    pub(super) fn get_statuses(&self, is_limited: bool) -> &StatusTable {
        if is_limited { &self.limited_statuses } else { &self.stage.get_state().statuses }
    }

    #[inline(always)]
    pub(super) fn get_statuses_mut(&mut self, is_limited: bool) -> &mut StatusTable {
        if is_limited {
            &mut self.limited_statuses
        } else {
            &mut self.stage.get_state_mut().statuses
        }
    }

    /// Returns whether `row` is limited, given that it has a status, as each account of an open hold does.
    #[inline(always)]
    pub(super) fn has_limited_status(&self, row: AccountRow) -> bool {
        self.limited_statuses.has_status(row)
    }

    pub(super) fn get_status(&self, row: AccountRow) -> AccountStatus {
        self.get_statuses(self.has_limited_status(row)).get_status(row)
    }

    /// Returns the totals of `row` and its pending totals, which the stage reads if it is not limited.
    pub(super) fn sample_account(&self, row: AccountRow, is_limited: bool) -> SampledAccount {
        let read_totals =
            || (self.totals.get_totals(row), self.limited_statuses.get_status(row).pending);
        let totals: Option<(Totals, _)> = is_limited.then(read_totals);
        SampledAccount { row, totals }
    }

    /// Returns the statuses of `rows`, in any order.
    pub(super) fn list_statuses(&self, rows: Range<AccountRow>) -> Vec<AccountStatus> {
        [true, false]
            .map(|is_limited| self.get_statuses(is_limited).list_statuses(rows.clone()))
            .concat()
    }

    /// Returns the number of statuses. It omits the changes of pending updates.
    pub(super) fn count_statuses(&self) -> u64 {
        self.limited_statuses.count_statuses() + self.unlimited_status_count.load(Ordering::Relaxed)
    }

    pub(super) fn has_restrictions(&self) -> bool {
        !self.restrictions.is_empty()
    }

    /// Returns whether a rule can refuse a transfer because of the status of `row`, apart from its pending debits.
    #[inline(always)]
    pub(super) fn is_restricted(&self, row: AccountRow) -> bool {
        self.restrictions.get(row as usize / 64).is_some_and(|word| word >> (row % 64) & 1 != 0)
    }

    fn update_restriction(&mut self, status: &AccountStatus) {
        if self.is_restricted(status.row) != (status.controls.flags | status.has_credit_limit != 0)
        {
            let index = status.row as usize / 64;
            self.restrictions.resize(self.restrictions.len().max(index + 1), 0);
            self.restrictions[index] ^= 1 << (status.row % 64);
        }
    }

    /// Replaces the status of `status.row`.
    pub(super) fn set_status(&mut self, status: AccountStatus, is_limited: bool) {
        self.update_restriction(&status);
        match is_limited {
            true => self.limited_statuses.set_status(status),
            false => self.run_update(|state, _| state.statuses.set_status(status)),
        }
    }

    /// Returns the changes of statuses since the previous capture.
    pub(super) fn take_status_changes(&mut self) -> StatusChanges {
        let changes = self.limited_statuses.take_changes();
        changes.join_changes(self.stage.get_state_mut().statuses.take_changes())
    }

    /// Loads the statuses of `checkpoint`. [`Self::divide_statuses`] must follow once the accounts are loaded.
    pub(super) fn load_statuses(
        &mut self,
        checkpoint: &Checkpoint,
        account_count: usize,
    ) -> Result<(), CheckpointError> {
        let statuses = StatusTable::read_from(checkpoint, account_count)?;
        statuses.iter_statuses().for_each(|status| self.update_restriction(status));
        self.run_update(|state, _| state.statuses = statuses);
        Ok(())
    }

    /// Moves the loaded statuses of limited accounts to the apply thread's table.
    pub(super) fn divide_statuses(&mut self, fields: &FieldTable) {
        let is_limited = |row| fields.get_fields(row).has_limit();
        self.limited_statuses =
            self.run_update(|state, _| state.statuses.split_statuses(is_limited));
    }
}
