//! The id window: the id times with which a new transfer can execute.
//!
//! It bounds the history that `apply` needs, which must be on the local disk. An id takes effect at
//! most once, because the window never contains the time of an id whose record is deleted.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::records::get_id_time_ms;

/// How far an id's time may be behind log time.
pub(crate) const WINDOW_MS: u64 = 24 * 60 * 60 * 1_000;
/// How far an id's time may be ahead of log time.
pub(crate) const MAX_LEAD_MS: u64 = 60_000;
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
}

fn get_ring_slot(period: u64) -> usize {
    (period % RING_SIZE as u64) as usize
}

impl IdWindow {
    pub(super) fn new() -> Self {
        let period_record_counts = vec![0; RING_SIZE].into();
        Self { start_ms: 0, end_ms: 0, record_count: 0, last_id_time_ms: 0, period_record_counts }
    }

    /// Allocates nothing: the first touch of fresh memory can take longer than a batch.
    pub(super) fn copy_from(&mut self, other: &Self) {
        let mut period_record_counts = std::mem::take(&mut self.period_record_counts);
        period_record_counts.copy_from_slice(&other.period_record_counts);
        *self = Self { period_record_counts, ..*other };
    }

    /// Returns a time above every id that has left the window. It is below the start if wrong clocks have
    /// moved that past all ids, so that a reset of log time can make current ids valid again.
    pub(in crate::ledger) fn get_expired_end_ms(&self) -> u64 {
        self.start_ms.min(self.last_id_time_ms + 1)
    }

    fn get_first_period(&self) -> u64 {
        self.start_ms / PERIOD_MS
    }

    #[inline]
    pub(in crate::ledger) fn contains_id(&self, id: u128) -> bool {
        (self.start_ms..=self.end_ms).contains(&get_id_time_ms(id))
    }

    /// Returns the start after `window_move`, unless a budget raises it further.
    pub(super) fn predict_start_ms(&self, window_move: &WindowMove) -> u64 {
        let start_ms = window_move.now_ms.saturating_sub(WINDOW_MS);
        if window_move.now_ms + MAX_LEAD_MS < self.end_ms {
            self.start_ms.min(start_ms.max(window_move.floor_ms))
        } else {
            self.start_ms.max(start_ms)
        }
    }

    /// Moves the window to the log time, and then shortens it until its records are within the budgets.
    pub(super) fn move_to(&mut self, window_move: &WindowMove) {
        let &WindowMove { now_ms, max_record_count, max_resident_count, .. } = window_move;
        let (start_ms, end_ms) = (self.predict_start_ms(window_move), now_ms + MAX_LEAD_MS);
        self.forget_counts(end_ms / PERIOD_MS + 1..self.end_ms / PERIOD_MS + 1);
        self.end_ms = end_ms;
        self.set_start(start_ms);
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

    /// Counts `record_count` new records of one period, the latest of which has `id_time_ms`.
    pub(super) fn add_records(&mut self, id_time_ms: u64, record_count: u64) {
        self.period_record_counts[get_ring_slot(id_time_ms / PERIOD_MS)] += record_count;
        self.record_count += record_count;
        self.last_id_time_ms = self.last_id_time_ms.max(id_time_ms);
    }
}
