//! The viewstamps of a log, run-length encoded.
//!
//! A view starts at most once and its primary assigns each op number once, so a viewstamp
//! identifies an entry and everything before it. Two logs are therefore compared, and an entry from
//! any source is recognized, by the first op of each view alone.

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::entry::EntryRange;
use crate::message::DecodeError;
use crate::types::{Epoch, OpNumber, View};

/// The consecutive entries of one view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct ViewRun {
    /// The op number of the view's `ViewStart` entry.
    pub first_op: OpNumber,
    /// The epoch of one of its entries. Later ones may have a higher epoch.
    pub epoch: Epoch,
    /// The view.
    pub view: View,
}

/// The first op of each recent view in a log. The last run is open-ended.
///
/// Only runs that are entirely committed are dropped, so every op before the first run is
/// committed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ViewHistory {
    runs: Vec<ViewRun>,
}

impl From<ViewRun> for ViewHistory {
    fn from(run: ViewRun) -> Self {
        Self { runs: vec![run] }
    }
}

impl ViewHistory {
    /// Decodes the encoding that [`ViewHistory::as_bytes`] returns.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let error = DecodeError::InvalidField("view history");
        let runs: Vec<ViewRun> = bytes
            .chunks(size_of::<ViewRun>())
            .map(|chunk| ViewRun::read_from_bytes(chunk).map_err(|_| error.clone()))
            .collect::<Result<_, _>>()?;
        let is_ascending = runs.is_sorted_by(|a, b| a.first_op < b.first_op && a.view < b.view);
        if is_ascending { Ok(Self { runs }) } else { Err(error) }
    }

    /// Returns the encoding: the runs in ascending order.
    pub fn as_bytes(&self) -> &[u8] {
        self.runs.as_bytes()
    }

    /// Returns the runs in ascending order.
    pub fn get_runs(&self) -> &[ViewRun] {
        &self.runs
    }

    /// Returns the view of the entry at `op`, or `None` if `op` precedes the first run.
    pub fn find_view(&self, op: OpNumber) -> Option<View> {
        self.runs.iter().rev().find(|run| run.first_op <= op).map(|run| run.view)
    }

    /// Removes the runs that start after `head_op`.
    pub fn truncate_after(&mut self, head_op: OpNumber) {
        self.runs.truncate(self.runs.partition_point(|run| run.first_op <= head_op));
    }

    /// Records that `entries` replace the log from their first op on.
    pub fn record_append(&mut self, entries: &EntryRange) {
        self.truncate_after(entries.get_first_op() - 1);
        for run in entries.chunk_by(|a, b| a.get_header().view == b.get_header().view) {
            let header = run[0].get_header();
            if self.runs.last().is_none_or(|last| last.view != header.view) {
                let (first_op, epoch, view) = (header.op, header.epoch, header.view);
                self.runs.push(ViewRun { first_op, epoch, view });
            }
        }
    }

    /// Drops the oldest runs beyond `max_run_count`, but keeps the run that contains `commit`
    /// and all later ones.
    pub fn trim_committed(&mut self, commit: OpNumber, max_run_count: usize) {
        let started_count = self.runs.partition_point(|run| run.first_op <= commit);
        let excess_count = self.runs.len().saturating_sub(max_run_count);
        self.runs.drain(..excess_count.min(started_count.saturating_sub(1)));
    }

    /// Returns the last op that is known to be equal in this log, which ends at `head_op`, and in
    /// the `other` log, which ends at `other_head_op`.
    pub fn find_last_common_op(
        &self,
        head_op: OpNumber,
        other: &Self,
        other_head_op: OpNumber,
    ) -> Option<OpNumber> {
        self.runs.iter().rev().find_map(|run| {
            let last_op = self.find_last_op(run.view, head_op)?;
            Some(last_op.min(other.find_last_op(run.view, other_head_op)?))
        })
    }

    /// Returns the last op of `view` in a log that ends at `head_op`.
    pub fn find_last_op(&self, view: View, head_op: OpNumber) -> Option<OpNumber> {
        let index = self.runs.binary_search_by_key(&view, |run| run.view).ok()?;
        let last_op =
            self.runs.get(index + 1).map_or(head_op, |next| head_op.min(next.first_op - 1));
        (self.runs[index].first_op <= last_op).then_some(last_op)
    }
}
