//! The id window: the part of the history, apart from its records, that is the same on every replica.
//!
//! An id is forgotten only when it is below the window's start, which never decreases. That is why
//! an id takes effect at most once.

use serde::{Deserialize, Serialize};

use crate::records::get_id_time_ms;

/// How far an id's time may be behind log time.
pub(crate) const WINDOW_MS: u64 = 24 * 60 * 60 * 1_000;
/// How far an id's time may be ahead of log time.
const MAX_LEAD_MS: u64 = 60_000;
pub(in crate::ledger) const PERIOD_MS: u64 = 4_096;

/// Periods are stored at `period % RING_SIZE`. No two periods of one window share a slot.
pub(in crate::ledger) const RING_SIZE: usize =
    ((WINDOW_MS + MAX_LEAD_MS) / PERIOD_MS + 2).next_power_of_two() as usize;

#[derive(Clone, Serialize, Deserialize)]
pub(in crate::ledger) struct IdWindow {
    pub(in crate::ledger) start_ms: u64,
    pub(in crate::ledger) end_ms: u64,
    pub(in crate::ledger) record_count: u64,
    /// No id with a later time has been remembered.
    pub(super) last_id_time_ms: u64,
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

    fn get_first_period(&self) -> u64 {
        self.start_ms / PERIOD_MS
    }

    #[inline]
    pub(in crate::ledger) fn contains_id(&self, id: u128) -> bool {
        (self.start_ms..=self.end_ms).contains(&get_id_time_ms(id))
    }

    /// Moves the window to the log time `now_ms`, which never decreases, and then shortens it until
    /// it has at most `max_record_count` records.
    pub(super) fn advance_to(&mut self, now_ms: u64, max_record_count: u64) {
        self.end_ms = now_ms + MAX_LEAD_MS;
        self.raise_start(now_ms.saturating_sub(WINDOW_MS));
        while self.record_count > max_record_count {
            self.raise_start((self.get_first_period() + 1) * PERIOD_MS);
        }
    }

    fn raise_start(&mut self, start_ms: u64) {
        for period in (self.get_first_period()..start_ms / PERIOD_MS).take(RING_SIZE) {
            self.record_count -=
                std::mem::take(&mut self.period_record_counts[get_ring_slot(period)]);
        }
        self.start_ms = self.start_ms.max(start_ms);
    }

    /// Counts `record_count` new records of one period, the latest of which has `id_time_ms`.
    pub(super) fn add_records(&mut self, id_time_ms: u64, record_count: u64) {
        self.period_record_counts[get_ring_slot(id_time_ms / PERIOD_MS)] += record_count;
        self.record_count += record_count;
        self.last_id_time_ms = self.last_id_time_ms.max(id_time_ms);
    }
}
