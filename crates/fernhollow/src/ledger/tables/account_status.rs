//! What only some accounts have: pending totals, controls, and a limit on the credit side.

use std::hint::select_unpredictable;
use std::ops::Range;

use vsrlog::{Checkpoint, CheckpointError};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::change_log::{ChangeLog, ChangeNumber, StoredRow, read_rows};
use crate::ledger::accounts::AccountRow;
use crate::ledger::checkpoint::{GROUP_ACCOUNTS, Group, TableGroup};
use crate::records::AccountControls;
use crate::table::{prefetch, prefetch_values};

#[derive(Clone, Copy, Default, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(in crate::ledger) struct AccountStatus {
    /// The pending debits and credits.
    pub(in crate::ledger) pending: [u128; 2],
    pub(in crate::ledger) controls: AccountControls,
    /// The open holds on either side, which may have an amount of zero.
    pub(in crate::ledger) hold_count: u64,
    pub(in crate::ledger) row: AccountRow,
    /// 1 if the credits must not exceed the debits, else 0.
    pub(in crate::ledger) has_credit_limit: u32,
}

impl AccountStatus {
    /// Returns the status of an account that the table does not have.
    pub(in crate::ledger) fn new(row: AccountRow) -> Self {
        Self { row, ..Self::default() }
    }
}

impl StoredRow for AccountStatus {
    fn get_key(&self) -> u128 {
        self.row.into()
    }

    fn get_group_index(&self) -> usize {
        self.row as usize / GROUP_ACCOUNTS
    }

    fn get_group(index: usize) -> Group {
        TableGroup::Statuses.get_group(index)
    }

    fn is_tombstone(&self) -> bool {
        // Most statuses have a hold.
        self.hold_count == 0 && *self == Self::new(self.row)
    }
}

pub(in crate::ledger) type StatusChanges = ChangeLog<AccountStatus>;

#[derive(Default)]
pub(in crate::ledger) struct StatusTable {
    /// A bit for each row, set if it has a status.
    presence: Vec<u64>,
    /// For each word of `presence`, the statuses of its bits in their order.
    lists: Vec<Vec<(AccountStatus, ChangeNumber)>>,
    status_count: u64,
    changes: ChangeLog<AccountStatus>,
}

impl StatusTable {
    pub(in crate::ledger) fn read_from(
        checkpoint: &Checkpoint,
        account_count: usize,
    ) -> Result<Self, CheckpointError> {
        let mut table = Self::default();
        for group in 0..account_count.div_ceil(GROUP_ACCOUNTS) {
            read_rows(checkpoint, group)?
                .for_each(|row| table.store_status(row, ChangeNumber::default()));
        }
        Ok(table)
    }

    /// Moves the statuses whose row satisfies `is_moved` to a new table. None may have changed since it was read.
    pub(in crate::ledger) fn split_statuses(
        &mut self,
        is_moved: impl Fn(AccountRow) -> bool,
    ) -> Self {
        let mut moved = Self::default();
        for &status in self.iter_statuses().filter(|status| is_moved(status.row)) {
            moved.store_status(status, ChangeNumber::default());
        }
        for status in moved.iter_statuses() {
            self.store_status(AccountStatus::new(status.row), ChangeNumber::default());
        }
        moved
    }

    pub(in crate::ledger) fn iter_statuses(&self) -> impl Iterator<Item = &AccountStatus> {
        self.lists.iter().flatten().map(|entry| &entry.0)
    }

    #[inline]
    pub(in crate::ledger) fn count_statuses(&self) -> u64 {
        self.status_count
    }

    #[inline(always)]
    pub(in crate::ledger) fn has_status(&self, row: AccountRow) -> bool {
        self.presence.get(row as usize / 64).is_some_and(|word| word >> (row % 64) & 1 != 0)
    }

    /// Returns the index of the list for `row`, which must exist, and the index in that list.
    #[inline(always)]
    fn locate_status(&self, row: AccountRow) -> (usize, usize) {
        let list_index = row as usize / 64;
        (list_index, (self.presence[list_index] & ((1 << (row % 64)) - 1)).count_ones() as usize)
    }

    #[inline(always)]
    fn find_entry(&self, row: AccountRow) -> Option<&(AccountStatus, ChangeNumber)> {
        let (list_index, index) = self.has_status(row).then(|| self.locate_status(row))?;
        Some(&self.lists[list_index][index])
    }

    #[inline(always)]
    pub(in crate::ledger) fn get_status(&self, row: AccountRow) -> AccountStatus {
        self.find_entry(row).map_or(AccountStatus::new(row), |entry| entry.0)
    }

    /// Starts loading what [`Self::has_status`] reads.
    #[inline(always)]
    pub(in crate::ledger) fn prefetch_presence(&self, row: AccountRow) {
        prefetch(self.presence.as_ptr().wrapping_add(row as usize / 64));
    }

    /// Starts loading the statuses of `rows`, which need not exist.
    #[inline]
    pub(in crate::ledger) fn prefetch_statuses(
        &self,
        rows: impl Iterator<Item = AccountRow> + Clone,
    ) {
        if self.status_count == 0 {
            return;
        }
        for row in rows.clone() {
            self.prefetch_presence(row);
            prefetch(self.lists.as_ptr().wrapping_add(row as usize / 64));
        }
        prefetch_values(rows.filter(|&row| (row as usize / 64) < self.lists.len()).map(|row| {
            let (list_index, index) = self.locate_status(row);
            // Whether a row has a status is unpredictable, and any cached address serves one that has none.
            let (entry, cached) =
                (self.lists[list_index].as_ptr().wrapping_add(index), self.lists.as_ptr());
            select_unpredictable(self.has_status(row), entry, cached.cast())
        }));
    }

    /// Starts loading what a change of the statuses of `rows` overwrites.
    #[inline]
    pub(in crate::ledger) fn prefetch_changes(&self, rows: impl Iterator<Item = AccountRow>) {
        prefetch_values(rows.filter_map(|row| self.changes.locate_change(self.find_entry(row)?.1)));
    }

    /// Returns the statuses that the table has of `rows`.
    pub(in crate::ledger) fn list_statuses(&self, rows: Range<AccountRow>) -> Vec<AccountStatus> {
        let lists =
            self.lists.iter().take((rows.end as usize).div_ceil(64)).skip(rows.start as usize / 64);
        lists.flatten().map(|entry| entry.0).filter(|status| rows.contains(&status.row)).collect()
    }

    /// Changes the pending total on `side` of the account at `row`, and the number of its holds.
    #[inline]
    pub(in crate::ledger) fn add_pending(
        &mut self,
        row: AccountRow,
        side: usize,
        amount: i128,
        hold_count: i8,
    ) {
        let entry = self.find_entry(row);
        let mut status = entry.map_or(AccountStatus::new(row), |entry| entry.0);
        status.pending[side] = status.pending[side].wrapping_add_signed(amount);
        status.hold_count = status.hold_count.wrapping_add_signed(hold_count.into());
        let number = self.changes.record_change(entry.map(|entry| entry.1), status);
        self.store_status(status, number);
    }

    /// Replaces the status of `status.row`.
    #[inline]
    pub(in crate::ledger) fn set_status(&mut self, status: AccountStatus) {
        let previous = self.find_entry(status.row).map(|entry| entry.1);
        let number = self.changes.record_change(previous, status);
        self.store_status(status, number);
    }

    /// Does the same for a status that a checkpoint or the change with `number` already has.
    #[inline]
    fn store_status(&mut self, status: AccountStatus, number: ChangeNumber) {
        let row = status.row;
        if row as usize / 64 >= self.lists.len() {
            self.lists.resize_with(row as usize / 64 + 1, Vec::new);
            self.presence.resize(self.lists.len(), 0);
        }
        let (was_present, is_present) = (self.has_status(row), !status.is_tombstone());
        let (list_index, index) = self.locate_status(row);
        let list = &mut self.lists[list_index];
        match (was_present, is_present) {
            (true, true) => list[index] = (status, number),
            (false, true) => {
                // Most lists have one status, and `insert` would allocate four.
                list.reserve_exact(list.is_empty().into());
                list.insert(index, (status, number));
            }
            (true, false) => {
                list.remove(index);
                if list.len() <= list.capacity() / 3 {
                    list.shrink_to(list.len() * 3 / 2);
                }
            }
            (false, false) => {}
        }
        self.presence[list_index] ^= u64::from(is_present != was_present) << (row % 64);
        self.status_count = self.status_count + u64::from(is_present) - u64::from(was_present);
    }

    pub(in crate::ledger) fn take_changes(&mut self) -> StatusChanges {
        self.changes.take_changes()
    }
}
