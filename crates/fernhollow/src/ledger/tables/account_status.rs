//! What only some accounts have: pending totals, controls, and a limit on the credit side.

use std::ops::Range;

use foldhash::HashMap;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::change_log::{ChangeLog, StoredRow};
use crate::ledger::accounts::AccountRow;
use crate::ledger::checkpoint::{GROUP_ACCOUNTS, Group, TableGroup};
use crate::records::AccountControls;

/// The rows of one hash table. Growing a larger one would pause `apply`.
const SHARD_ROWS: usize = 1 << 12;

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
        *self == Self::new(self.row)
    }
}

#[derive(Default)]
pub(in crate::ledger) struct StatusTable {
    /// A bit for each row of `shards`, set if it has a status.
    presence: Vec<u64>,
    shards: Vec<HashMap<AccountRow, AccountStatus>>,
    status_count: u64,
    changes: ChangeLog<AccountStatus>,
}

impl StatusTable {
    #[inline]
    pub(in crate::ledger) fn count_statuses(&self) -> u64 {
        self.status_count
    }

    #[inline(always)]
    pub(in crate::ledger) fn has_status(&self, row: AccountRow) -> bool {
        self.presence.get(row as usize / 64).is_some_and(|word| word >> (row % 64) & 1 != 0)
    }

    #[inline]
    pub(in crate::ledger) fn get_status(&self, row: AccountRow) -> AccountStatus {
        match self.has_status(row) {
            true => self.shards[row as usize / SHARD_ROWS][&row],
            false => AccountStatus::new(row),
        }
    }

    /// Returns the statuses that the table has of `rows`, in any order.
    pub(in crate::ledger) fn list_statuses(&self, rows: Range<AccountRow>) -> Vec<AccountStatus> {
        let shards = self
            .shards
            .iter()
            .take((rows.end as usize).div_ceil(SHARD_ROWS))
            .skip(rows.start as usize / SHARD_ROWS);
        shards
            .flat_map(HashMap::values)
            .filter(|status| rows.contains(&status.row))
            .copied()
            .collect()
    }

    /// Replaces the status of `status.row`, and returns the previous one.
    pub(in crate::ledger) fn set_status(&mut self, status: AccountStatus) -> AccountStatus {
        let previous = self.store_status(status);
        self.changes.append_change(&previous, status);
        previous
    }

    /// Does the same for a status that a checkpoint already has.
    pub(super) fn store_status(&mut self, status: AccountStatus) -> AccountStatus {
        let (row, shard_index) = (status.row, status.row as usize / SHARD_ROWS);
        if shard_index >= self.shards.len() {
            self.shards.resize_with(shard_index + 1, HashMap::default);
            self.presence.resize(self.shards.len() * SHARD_ROWS / 64, 0);
        }
        let (shard, is_present) = (&mut self.shards[shard_index], !status.is_tombstone());
        let previous = if is_present { shard.insert(row, status) } else { shard.remove(&row) };
        if shard.len() < shard.capacity() / 8 {
            shard.shrink_to_fit();
        }
        self.presence[row as usize / 64] ^=
            u64::from(is_present != previous.is_some()) << (row % 64);
        self.status_count =
            self.status_count + u64::from(is_present) - u64::from(previous.is_some());
        previous.unwrap_or(AccountStatus::new(row))
    }

    pub(super) fn take_changes(&mut self) -> ChangeLog<AccountStatus> {
        std::mem::take(&mut self.changes)
    }
}
