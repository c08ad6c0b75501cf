//! The state beside the totals: open holds, unique references, and the pending totals and controls of accounts.
//!
//! All of it is in memory and in ordinary chunks, so it depends neither on the id window nor on the history. The
//! tables are sparse, and empty in a ledger of plain transfers. `journal/holds-and-references.md` has the reasons.

mod account_status;
mod change_log;
mod holds;
mod references;

use std::ops::Range;

use serde::{Deserialize, Serialize};
use vsrlog::{ApplyContext, Checkpoint, CheckpointError, CheckpointWriter, Deadline};

pub(super) use self::account_status::{AccountStatus, StatusChanges, StatusTable};
use self::change_log::{ChangeLog, read_rows};
pub(super) use self::holds::{HoldTable, OpenHold};
pub(super) use self::references::MAX_REFERENCE_COUNT;
use self::references::{ReferenceSnapshot, ReferenceTable};
use crate::formats::SECOND_VERSION;
use crate::records::{TableLimits, TableUsage};

/// A checkpoint stores at most one obsolete version for this many open holds. A closed hold leaves two, so the
/// closing of holds enlarges their table by at most a ninth.
const HOLDS_PER_OBSOLETE_VERSION: usize = 4;

#[derive(Default)]
pub(super) struct Tables {
    pub(super) holds: HoldTable,
    pub(super) references: ReferenceTable,
    pub(super) expired_hold_count: u64,
    /// `None` until an operator sets them.
    pub(super) limits: Option<TableLimits>,
    /// Whether [`HOLDS_PER_OBSOLETE_VERSION`] applies. Replicas of version 1 write their chunks without it.
    has_bounded_hold_runs: bool,
}

/// The part of the tables that is in the checkpoint's value.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct TableHeader {
    expired_hold_count: u64,
    reference_numbers: Range<u64>,
    /// The fields of [`TableLimits`].
    limits: Option<[u64; 3]>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_bounded_hold_runs: bool,
}

impl TableHeader {
    pub(super) fn is_initial(&self) -> bool {
        *self == Self::default()
    }
}

pub(super) struct TableSnapshot {
    pub(super) header: TableHeader,
    statuses: StatusChanges,
    holds: ChangeLog<OpenHold>,
    hold_count: usize,
    references: ReferenceSnapshot,
}

impl Tables {
    pub(super) fn get_limits(&self) -> TableLimits {
        self.limits.unwrap_or(TableLimits::INITIAL)
    }

    pub(super) fn get_usage(&self) -> TableUsage {
        TableUsage {
            total_pending: self.holds.get_total_amount(),
            hold_count: self.holds.count_holds(),
            reference_count: self.references.count_references(),
            expired_hold_count: self.expired_hold_count,
            limits: self.get_limits(),
        }
    }

    /// Forgets the references that have reached their age, before at most `item_count` are added.
    #[inline]
    pub(super) fn expire_references(&mut self, context: &ApplyContext, item_count: usize) {
        let age_s = self.get_limits().reference_age_s;
        self.references.expire_references(context.running_time, age_s, item_count);
    }

    /// Selects how checkpoints merge the runs of holds, before an op that may close one.
    #[inline]
    pub(super) fn select_hold_merges(&mut self, context: &ApplyContext) {
        self.has_bounded_hold_runs |=
            context.version >= SECOND_VERSION && self.holds.count_holds() > 0;
    }

    pub(super) fn find_next_deadline(&self) -> Option<Deadline> {
        let cleanup = self.references.find_cleanup_deadline(self.get_limits().reference_age_s);
        self.holds.find_next_deadline().into_iter().chain(cleanup).min()
    }

    /// Returns the changes since the previous capture, together with those of `statuses`.
    pub(super) fn capture_changes(&mut self, statuses: StatusChanges) -> TableSnapshot {
        let header = TableHeader {
            expired_hold_count: self.expired_hold_count,
            reference_numbers: self.references.get_numbers(),
            limits: self.limits.map(|limits| zerocopy::transmute!(limits)),
            has_bounded_hold_runs: self.has_bounded_hold_runs,
        };
        TableSnapshot {
            header,
            statuses,
            holds: self.holds.take_changes(),
            hold_count: self.holds.count_holds() as usize,
            references: self.references.capture_changes(),
        }
    }

    pub(super) fn read_from(
        checkpoint: &Checkpoint,
        header: TableHeader,
    ) -> Result<Self, CheckpointError> {
        let mut tables = Self {
            references: ReferenceTable::read_from(checkpoint, header.reference_numbers)?,
            expired_hold_count: header.expired_hold_count,
            limits: header.limits.map(|limits| zerocopy::transmute!(limits)),
            has_bounded_hold_runs: header.has_bounded_hold_runs,
            ..Self::default()
        };
        for group in 0..holds::GROUP_COUNT {
            read_rows(checkpoint, group)?.for_each(|row| tables.holds.store_hold(row));
        }
        Ok(tables)
    }
}

impl TableSnapshot {
    /// Writes the changes, and passes each of `copied_groups` of accounts and its statuses to `keep_statuses`.
    pub(super) fn write_chunks(
        &self,
        writer: &mut CheckpointWriter<'_>,
        copied_groups: &[usize],
        keep_statuses: impl FnMut(usize, Vec<AccountStatus>),
    ) -> Result<(), CheckpointError> {
        self.statuses.write_runs(writer, copied_groups, keep_statuses)?;
        if self.header.has_bounded_hold_runs {
            let max_version_count = self.hold_count + self.hold_count / HOLDS_PER_OBSOLETE_VERSION;
            self.holds.write_bounded_runs(writer, holds::GROUP_COUNT, max_version_count)?;
        } else {
            self.holds.write_runs(writer, &[], |_, _| {})?;
        }
        self.references.write_chunks(writer)
    }
}
