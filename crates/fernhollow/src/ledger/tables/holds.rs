//! The open holds, by id and by deadline. Both ascend with time, so an insertion finds its path in the cache.

use std::collections::{BTreeMap, BTreeSet};

use vsrlog::Deadline;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::change_log::{ChangeLog, StoredRow};
use crate::ledger::account_fields::FieldTable;
use crate::ledger::accounts::AccountRow;
use crate::ledger::checkpoint::{Group, TableGroup};
use crate::ledger::digest::mix_bits;
use crate::records::Transfer;

/// Bounds the memory of a merge.
pub(super) const GROUP_COUNT: usize = 16;

#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(in crate::ledger) struct OpenHold {
    pub(in crate::ledger) id: u128,
    pub(in crate::ledger) remaining_amount: u64,
    /// Zero if it never expires.
    pub(in crate::ledger) deadline_ns: u64,
    /// Of the debit and the credit account. They are equal in a tombstone.
    pub(in crate::ledger) rows: [AccountRow; 2],
    pub(in crate::ledger) ledger: u32,
    pub(in crate::ledger) code: u16,
    pub(in crate::ledger) reserved: u16,
}

impl OpenHold {
    pub(in crate::ledger) fn create_tombstone(id: u128) -> Self {
        Self { id, ..Self::default() }
    }

    /// Returns a plain transfer of its remaining amount.
    pub(in crate::ledger) fn to_transfer(self, fields: &FieldTable) -> Transfer {
        let Self { id, remaining_amount: amount, ledger, code, .. } = self;
        let [debit_account_id, credit_account_id] = self.rows.map(|row| fields.get_fields(row).id);
        Transfer {
            id,
            debit_account_id,
            credit_account_id,
            amount,
            ledger,
            code,
            ..Transfer::default()
        }
    }
}

impl StoredRow for OpenHold {
    fn get_key(&self) -> u128 {
        self.id
    }

    fn get_group_index(&self) -> usize {
        mix_bits(self.id as u64 ^ (self.id >> 64) as u64) as usize % GROUP_COUNT
    }

    fn get_group(index: usize) -> Group {
        TableGroup::Holds.get_group(index)
    }

    fn is_tombstone(&self) -> bool {
        self.rows[0] == self.rows[1]
    }
}

#[derive(Default)]
pub(in crate::ledger) struct HoldTable {
    holds: BTreeMap<u128, OpenHold>,
    deadlines: BTreeSet<(Deadline, u128)>,
    total_amount: u128,
    changes: ChangeLog<OpenHold>,
}

impl HoldTable {
    pub(in crate::ledger) fn count_holds(&self) -> u64 {
        self.holds.len() as u64
    }

    pub(super) fn get_total_amount(&self) -> u128 {
        self.total_amount
    }

    pub(in crate::ledger) fn find_hold(&self, id: u128) -> Option<OpenHold> {
        self.holds.get(&id).copied()
    }

    pub(super) fn find_next_deadline(&self) -> Option<Deadline> {
        self.deadlines.first().map(|&(deadline, _)| deadline)
    }

    /// Yields the deadline and the id of each hold that expires, in ascending order.
    pub(in crate::ledger) fn iter_deadlines(&self) -> impl Iterator<Item = (Deadline, u128)> {
        self.deadlines.iter().copied()
    }

    /// Replaces the hold with `hold.id`, and returns the previous one. Either may be a tombstone.
    pub(in crate::ledger) fn set_hold(&mut self, hold: OpenHold) -> OpenHold {
        let previous = self.store_hold(hold);
        self.changes.append_change(&previous, hold);
        previous
    }

    /// Does the same for a hold that a checkpoint already has.
    pub(super) fn store_hold(&mut self, hold: OpenHold) -> OpenHold {
        let previous = match hold.is_tombstone() {
            true => self.holds.remove(&hold.id),
            false => self.holds.insert(hold.id, hold),
        };
        let previous = previous.unwrap_or(OpenHold::create_tombstone(hold.id));
        if previous.deadline_ns != 0 {
            self.deadlines.remove(&(Deadline(previous.deadline_ns), hold.id));
        }
        if hold.deadline_ns != 0 {
            self.deadlines.insert((Deadline(hold.deadline_ns), hold.id));
        }
        self.total_amount += u128::from(hold.remaining_amount);
        self.total_amount -= u128::from(previous.remaining_amount);
        previous
    }

    pub(super) fn take_changes(&mut self) -> ChangeLog<OpenHold> {
        std::mem::take(&mut self.changes)
    }
}
