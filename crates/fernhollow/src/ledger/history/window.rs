//! The id window: the id times with which a new transfer can execute.
//!
//! It bounds the history that `apply` needs, which must be on the local disk. An id takes effect at
//! most once, because the window never contains the time of an id whose record is deleted.

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use super::ClosedIds;
use super::generation::IdRun;
pub(crate) use crate::ids::{MAX_LEAD_MS, WINDOW_MS};

/// Ids that are further above the window come from a wrong clock. Their time may never come, so they
/// stay resident only if a checkpoint can copy them all.
const MAX_RESIDENT_LEAD_MS: u64 = 2 * WINDOW_MS;
/// A disk budget never refuses an id that is at most this old.
const MIN_WINDOW_MS: u64 = 10_000;
pub(in crate::ledger) const PERIOD_MS: u64 = 4_096;

/// Periods are stored at `period % RING_SIZE`. No two periods of one window share a slot.
pub(in crate::ledger) const RING_SIZE: usize =
    ((WINDOW_MS + MAX_LEAD_MS) / PERIOD_MS + 2).next_power_of_two() as usize;

/// What moves the window before a batch.
#[derive(Clone, Copy)]
pub(in crate::ledger) struct WindowMove {
    pub(in crate::ledger) now_ms: u64,
    /// When log time goes back, the start of the window follows only down to this.
    pub(in crate::ledger) floor_ms: u64,
    pub(in crate::ledger) max_record_count: u64,
    /// The records that the local disk is meant to hold.
    pub(in crate::ledger) max_resident_count: u64,
    /// Whether the records of closed times may be in an archive, or deleted.
    pub(in crate::ledger) excludes_closed_ids: bool,
    /// The number of [`FutureRecords`] up to which [`MAX_RESIDENT_LEAD_MS`] does not apply. It is `None` before
    /// the fifth format.
    pub(in crate::ledger) max_future_count: Option<u64>,
}

/// The records that resets of log time have left above the window, until the window has passed them all.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(in crate::ledger) struct FutureRecords {
    record_count: u64,
    last_id_time_ms: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(in crate::ledger) struct IdWindow {
    pub(in crate::ledger) start_ms: u64,
    pub(in crate::ledger) end_ms: u64,
    pub(in crate::ledger) record_count: u64,
    /// No id with a later time has been remembered.
    pub(in crate::ledger) last_id_time_ms: u64,
    /// The number of records of the period in each ring slot.
    period_record_counts: Box<[u64]>,
    /// It exists once the log has left the first format, whose checkpoints have no such field.
    #[serde(skip)]
    pub(in crate::ledger) closed_ids: Option<ClosedIds>,
    /// It exists from the first `DeletionRequest` on.
    #[serde(skip)]
    pub(in crate::ledger) deleted_ids: Option<ClosedIds>,
    #[serde(skip)]
    pub(in crate::ledger) future_records: Option<FutureRecords>,
}

/// The checkpoint stores the skipped fields beside the window.
impl PartialEq for IdWindow {
    fn eq(&self, other: &Self) -> bool {
        let Self {
            start_ms,
            end_ms,
            record_count,
            last_id_time_ms,
            period_record_counts,
            closed_ids: _,
            deleted_ids: _,
            future_records: _,
        } = self;
        *start_ms == other.start_ms
            && *end_ms == other.end_ms
            && *record_count == other.record_count
            && *last_id_time_ms == other.last_id_time_ms
            && *period_record_counts == other.period_record_counts
    }
}

fn get_ring_slot(period: u64) -> usize {
    (period % RING_SIZE as u64) as usize
}

fn get_period_times_ms(period: u64) -> Range<u64> {
    period * PERIOD_MS..(period + 1) * PERIOD_MS
}

impl IdWindow {
    pub(super) fn new() -> Self {
        let period_record_counts = vec![0; RING_SIZE].into();
        Self {
            start_ms: 0,
            end_ms: 0,
            record_count: 0,
            last_id_time_ms: 0,
            period_record_counts,
            closed_ids: None,
            deleted_ids: None,
            future_records: None,
        }
    }

    /// Reuses the ring: the first touch of fresh memory can take longer than a batch.
    pub(super) fn copy_from(&mut self, other: &Self) {
        let mut period_record_counts = std::mem::take(&mut self.period_record_counts);
        period_record_counts.copy_from_slice(&other.period_record_counts);
        let (closed_ids, deleted_ids) = (other.closed_ids.clone(), other.deleted_ids.clone());
        *self = Self { period_record_counts, closed_ids, deleted_ids, ..*other };
    }

    /// Starts tracking the closed ids when the log leaves the first format. The window never returns
    /// to the ids that have left it before.
    pub(super) fn start_closed_ids(&mut self) {
        let mut closed_ids = ClosedIds::default();
        (self.get_first_period()..=self.end_ms / PERIOD_MS)
            .filter(|&period| self.period_record_counts[get_ring_slot(period)] > 0)
            .for_each(|period| closed_ids.add_decided_times(get_period_times_ms(period)));
        self.closed_ids = Some(closed_ids);
    }

    /// Notes a deletion that changes the bound of the deleted id times from `previous_end_ms` to `end_ms`.
    pub(super) fn update_deleted_ids(&mut self, previous_end_ms: u64, end_ms: u64) {
        let decided_ids = self.closed_ids.as_ref().expect("the first format has no deletions");
        let freed_ids = self.deleted_ids.as_ref().unwrap_or(decided_ids);
        let mut deleted_ids = decided_ids.select_deleted_ids(end_ms, freed_ids, previous_end_ms);
        deleted_ids.close_times_outside(self.start_ms..u64::MAX);
        self.deleted_ids = Some(deleted_ids);
    }

    /// Returns whether a checkpoint can have freed the record of a deleted id with `id_time_ms`.
    pub(in crate::ledger) fn may_be_freed(&self, id_time_ms: u64) -> bool {
        self.closed_ids.iter().chain(&self.deleted_ids).all(|ids| ids.is_closed(id_time_ms))
    }

    /// Returns a time above every id that has left the window. It is below the start if wrong clocks have
    /// moved that past all ids, so that a reset of log time can make current ids valid again.
    pub(in crate::ledger) fn get_expired_end_ms(&self) -> u64 {
        self.start_ms.min(self.last_id_time_ms + 1)
    }

    fn get_first_period(&self) -> u64 {
        self.start_ms / PERIOD_MS
    }

    /// Returns the last id time of the window. It is below `end_ms` if closed times come first.
    #[inline]
    pub(in crate::ledger) fn get_accepted_end_ms(&self) -> u64 {
        let ids = self.closed_ids.iter().chain(&self.deleted_ids);
        ids.filter_map(|ids| ids.max_time_ms).fold(self.end_ms, u64::min)
    }

    /// Returns the ids whose closed times `window_move` excludes.
    fn get_excluded_ids(&self, window_move: &WindowMove) -> Option<&ClosedIds> {
        if window_move.excludes_closed_ids { &self.closed_ids } else { &self.deleted_ids }.as_ref()
    }

    /// Returns whether the local disk holds every decided id that can be in the window after `window_move`.
    pub(super) fn is_resident_after(&self, window_move: &WindowMove) -> bool {
        window_move.excludes_closed_ids && self.closed_ids.is_some()
    }

    /// Returns whether the window can contain `id_time_ms` after `window_move`, or after a move to a later time.
    pub(super) fn can_reach_time(&self, id_time_ms: u64, window_move: &WindowMove) -> bool {
        id_time_ms >= window_move.now_ms.saturating_sub(WINDOW_MS)
            && id_time_ms >= self.start_ms.min(window_move.floor_ms)
            && !self.get_excluded_ids(window_move).is_some_and(|ids| ids.is_closed(id_time_ms))
    }

    /// Returns the start after `window_move`, unless a budget raises it further, and the last id time
    /// before the next closed one, if the move excludes any.
    pub(super) fn predict_bounds_ms(&self, window_move: &WindowMove) -> (u64, Option<u64>) {
        let mut start_ms = window_move.now_ms.saturating_sub(WINDOW_MS);
        if window_move.now_ms + MAX_LEAD_MS < self.end_ms {
            start_ms = self.start_ms.min(start_ms.max(window_move.floor_ms));
        } else {
            start_ms = self.start_ms.max(start_ms);
        }
        match self.get_excluded_ids(window_move) {
            Some(closed_ids) => {
                let gap = closed_ids.find_gap(start_ms.max(window_move.now_ms));
                (start_ms.max(gap.start), Some(gap.end - 1))
            }
            None => (start_ms, None),
        }
    }

    /// Moves the window to the log time, and then shortens it until its records are within the budgets.
    pub(super) fn move_to(&mut self, window_move: &WindowMove) {
        let (start_ms, max_time_ms) = self.predict_bounds_ms(window_move);
        let end_ms = window_move.now_ms + MAX_LEAD_MS;
        let previous_count = self.record_count;
        self.forget_counts(end_ms / PERIOD_MS + 1..self.end_ms / PERIOD_MS + 1);
        if window_move.max_future_count.is_some() && self.record_count < previous_count {
            self.add_future_records(previous_count - self.record_count);
        }
        self.end_ms = end_ms;
        self.set_start(start_ms);
        self.shorten_to_budgets(window_move);
        self.future_records.take_if(|records| records.last_id_time_ms < self.start_ms);
        let resident_end_ms = match self.future_records.zip(window_move.max_future_count) {
            Some((records, max_count)) if records.record_count <= max_count => u64::MAX,
            _ => end_ms + MAX_RESIDENT_LEAD_MS + 1,
        };
        if let Some(closed_ids) = &mut self.closed_ids {
            closed_ids.max_time_ms = max_time_ms.filter(|_| window_move.excludes_closed_ids);
            closed_ids.close_times_outside(self.start_ms..resident_end_ms);
        }
        if let Some(deleted_ids) = &mut self.deleted_ids {
            deleted_ids.max_time_ms = max_time_ms;
            deleted_ids.close_times_outside(self.start_ms..u64::MAX);
        }
    }

    /// Counts `record_count` records that the next decrease of `end_ms` leaves above the window.
    fn add_future_records(&mut self, record_count: u64) {
        // A reset in an earlier format has not counted its records.
        let uncounted = if self.last_id_time_ms > self.end_ms + PERIOD_MS { u64::MAX } else { 0 };
        let previous_count = self.future_records.map_or(uncounted, |records| records.record_count);
        let record_count = previous_count.saturating_add(record_count);
        self.future_records =
            Some(FutureRecords { record_count, last_id_time_ms: self.last_id_time_ms });
    }

    /// Returns whether `id_times_ms` are far above the window, and the time of each id among them is closed.
    pub(in crate::ledger) fn is_closed_future(&self, id_times_ms: &RangeInclusive<u64>) -> bool {
        *id_times_ms.start() > self.end_ms + MAX_RESIDENT_LEAD_MS
            && !self.closed_ids.as_ref().is_some_and(|ids| ids.has_open_times(id_times_ms))
    }

    /// Like [`IdWindow::move_to`], but lowers the start as a reset of log time does.
    pub(super) fn rewind_to(&mut self, window_move: &WindowMove) {
        let start_ms = window_move.now_ms.saturating_sub(WINDOW_MS).max(window_move.floor_ms);
        self.start_ms = self.start_ms.min(start_ms);
        self.move_to(window_move);
    }

    /// Like [`IdWindow::move_to`], but raises the start as far as [`MIN_WINDOW_MS`] allows. The counts cannot
    /// decide that, because they omit the ids that a reset of log time has returned to the window.
    pub(super) fn shorten_to_minimum(&mut self, window_move: &WindowMove) {
        self.move_to(window_move);
        self.set_start(self.start_ms.max(window_move.now_ms.saturating_sub(MIN_WINDOW_MS)));
        // This closes the times below the new start.
        self.move_to(window_move);
    }

    fn shorten_to_budgets(&mut self, window_move: &WindowMove) {
        let &WindowMove { now_ms, max_record_count, max_resident_count, .. } = window_move;
        loop {
            let next_start_ms = (self.get_first_period() + 1) * PERIOD_MS;
            let can_shorten = next_start_ms + MIN_WINDOW_MS <= now_ms;
            if self.record_count <= max_record_count
                && (self.record_count <= max_resident_count || !can_shorten)
            {
                return;
            }
            self.set_start(next_start_ms);
        }
    }

    fn set_start(&mut self, start_ms: u64) {
        self.forget_counts(self.get_first_period()..start_ms / PERIOD_MS);
        self.start_ms = start_ms;
    }

    fn forget_counts(&mut self, periods: Range<u64>) {
        for period in periods.take(RING_SIZE) {
            self.record_count -=
                std::mem::take(&mut self.period_record_counts[get_ring_slot(period)]);
        }
    }

    /// Counts the new records of one op.
    pub(super) fn add_records(&mut self, runs: impl Iterator<Item = IdRun>) {
        // Adding a period to `closed_ids` again changes nothing, and scattered ids have a run each.
        let mut added_periods = [u64::MAX; 32];
        for IdRun { id_time_ms, id_count } in runs {
            let period = id_time_ms / PERIOD_MS;
            self.period_record_counts[get_ring_slot(period)] += id_count as u64;
            self.record_count += id_count as u64;
            self.last_id_time_ms = self.last_id_time_ms.max(id_time_ms);
            let slot = period as usize % added_periods.len();
            if std::mem::replace(&mut added_periods[slot], period) != period
                && let Some(closed_ids) = &mut self.closed_ids
            {
                closed_ids.add_decided_times(get_period_times_ms(period));
            }
        }
    }
}
