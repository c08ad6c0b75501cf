//! The id history: what was decided for each transfer id in the id window.
//!
//! Ids are partitioned by the time that they contain, in periods of about four seconds. Fresh ids
//! therefore meet a small index, and a whole period is forgotten in constant time.
//!
//! A record enters its period's *active* partition, and the list of new records that the next
//! snapshot writes. A capture *freezes* all active partitions but those of the latest periods, and
//! they are *evicted* once the checkpoint is finished. Only the ids of a period that has had an
//! eviction are looked up on disk, by `fetch_records`, before the request that needs them.
//!
//! The invariants behind "at most once": an id is forgotten only when it is below the window's start,
//! which never decreases, and is evicted only when the latest checkpoint holds it. Where a record is
//! differs between replicas, and affects only speed.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};
use vsrlog::{Checkpoint, CheckpointError};
use zerocopy::FromZeros;

use super::accounts::AccountRow;
use super::checkpoint::find_records;
use super::partition::{PREFETCH_DISTANCE, Partition, PartitionPool};
use crate::records::get_id_time_ms;
use crate::table::{Column, IdHash, IdHasher, PrefetchQueue, prefetch};

const WINDOW_MS: u64 = 24 * 60 * 60 * 1_000;
/// How far an id's time may be ahead of log time.
const MAX_LEAD_MS: u64 = 60_000;
pub(super) const PERIOD_MS: u64 = 4_096;

/// Periods are stored at `period % RING_SIZE`. No two periods of one window share a slot.
pub(super) const RING_SIZE: usize =
    ((WINDOW_MS + MAX_LEAD_MS) / PERIOD_MS + 2).next_power_of_two() as usize;

/// The records for which address space is reserved. They would take over 200 GB of memory, and two
/// checkpoint intervals of 64 GiB.
const MAX_MEMORY_RECORDS: usize = 1 << 31;

/// A decided transfer. It keeps every field of a successful one, so comparing a retry is exact: the
/// accounts' rows determine their ids and the ledger, and the flags are zero.
#[derive(Clone, Copy, FromZeros)]
pub(super) struct TransferRecord {
    pub(super) id: u128,
    pub(super) op: u64,
    pub(super) amount: u64,
    /// Zero if the transfer failed, like `credit_row`.
    pub(super) debit_row: AccountRow,
    pub(super) credit_row: AccountRow,
    pub(super) item_index: u32,
    pub(super) code: u16,
    pub(super) result: u8,
}

const _: () = assert!(size_of::<TransferRecord>() == 48);

/// The part of the history that is the same on every replica, apart from the records.
#[derive(Serialize, Deserialize)]
pub(super) struct IdWindow {
    pub(super) start_ms: u64,
    pub(super) end_ms: u64,
    pub(super) record_count: u64,
    /// The number of records of the period in each ring slot.
    period_record_counts: Box<[u64]>,
}

impl IdWindow {
    fn new() -> Self {
        let period_record_counts = vec![0; RING_SIZE].into();
        Self { start_ms: 0, end_ms: 0, record_count: 0, period_record_counts }
    }

    /// Allocates nothing: the first touch of fresh memory can take longer than a batch.
    fn copy_from(&mut self, other: &Self) {
        let mut period_record_counts = std::mem::take(&mut self.period_record_counts);
        period_record_counts.copy_from_slice(&other.period_record_counts);
        *self = Self { period_record_counts, ..*other };
    }

    pub(super) fn get_first_period(&self) -> u64 {
        self.start_ms / PERIOD_MS
    }

    #[inline]
    pub(super) fn contains_id(&self, id: u128) -> bool {
        (self.start_ms..=self.end_ms).contains(&get_id_time_ms(id))
    }
}

/// What a snapshot needs of the history. Each capture reuses its memory.
pub(super) struct CapturedHistory {
    pub(super) window: IdWindow,
    /// The records since the capture before, those of expired periods included.
    pub(super) new_records: Column<TransferRecord>,
}

/// Where the records of one period are.
#[derive(Default)]
struct PeriodRecords {
    active: Option<Box<Partition>>,
    frozen: Option<Box<Partition>>,
    has_evicted_records: bool,
}

pub(super) struct IdHistory {
    window: IdWindow,
    budget: u64,
    periods: Box<[PeriodRecords]>,
    active_periods: BTreeSet<u64>,
    /// The periods that the latest capture froze. Some may have expired since.
    frozen_periods: BTreeSet<u64>,
    pool: PartitionPool,
    /// The records since the latest capture, which swaps this buffer with that of `captured`.
    new_records: Column<TransferRecord>,
    captured: Arc<Mutex<CapturedHistory>>,
    /// The evicted records that the current request needs, sorted by id.
    fetched_records: Vec<TransferRecord>,
}

#[inline]
pub(super) fn get_id_period(id: u128) -> u64 {
    get_id_time_ms(id) / PERIOD_MS
}

#[inline]
pub(super) fn get_ring_slot(period: u64) -> usize {
    (period % RING_SIZE as u64) as usize
}

impl IdHistory {
    /// Creates a history that remembers at most `budget` ids, or one batch if that is larger.
    pub(super) fn new(budget: u64) -> io::Result<Self> {
        let mut captured = CapturedHistory {
            window: IdWindow::new(),
            new_records: Column::new(MAX_MEMORY_RECORDS)?,
        };
        let window = IdWindow::new();
        // This faults in the copy's memory before the first capture.
        captured.window.copy_from(&window);
        Ok(Self {
            window,
            budget,
            periods: (0..RING_SIZE).map(|_| PeriodRecords::default()).collect(),
            active_periods: BTreeSet::new(),
            frozen_periods: BTreeSet::new(),
            pool: PartitionPool::new(MAX_MEMORY_RECORDS, 2 * RING_SIZE)?,
            new_records: Column::new(MAX_MEMORY_RECORDS)?,
            captured: Arc::new(Mutex::new(captured)),
            fetched_records: Vec::new(),
        })
    }

    /// Gives a new history the `window` of a checkpoint, which holds all of its records.
    pub(super) fn restore_window(&mut self, window: IdWindow) {
        for (period, &record_count) in self.periods.iter_mut().zip(&window.period_record_counts) {
            period.has_evicted_records = record_count > 0;
        }
        self.window = window;
    }

    #[inline]
    pub(super) fn get_window(&self) -> &IdWindow {
        &self.window
    }

    /// Moves the window to the log time `now_ms`, which never decreases, and then shortens it until
    /// `item_count` more ids fit in the budget.
    pub(super) fn advance_window(&mut self, now_ms: u64, item_count: usize) {
        self.window.end_ms = now_ms + MAX_LEAD_MS;
        self.raise_window_start(now_ms.saturating_sub(WINDOW_MS));
        while self.window.record_count + item_count as u64 > self.budget
            && self.window.record_count > 0
        {
            self.raise_window_start((self.window.get_first_period() + 1) * PERIOD_MS);
        }
    }

    fn raise_window_start(&mut self, start_ms: u64) {
        let expired_periods = self.window.get_first_period()..start_ms / PERIOD_MS;
        self.window.start_ms = self.window.start_ms.max(start_ms);
        for period in expired_periods.take(RING_SIZE) {
            let slot = get_ring_slot(period);
            self.window.record_count -= std::mem::take(&mut self.window.period_record_counts[slot]);
            let PeriodRecords { active, frozen, .. } = std::mem::take(&mut self.periods[slot]);
            for partition in active.into_iter().chain(frozen) {
                partition.release_pages(&mut self.pool);
            }
            self.active_periods.remove(&period);
        }
    }

    #[inline]
    fn get_period_records(&self, id: u128) -> &PeriodRecords {
        &self.periods[get_ring_slot(get_id_period(id))]
    }

    /// Starts loading the index bucket of `id`.
    #[inline]
    pub(super) fn prefetch_bucket(&self, id: u128, hash: IdHash, queue: &mut PrefetchQueue) {
        if let Some(partition) = &self.get_period_records(id).active {
            partition.prefetch_bucket(&self.pool, hash, queue);
        }
    }

    /// Reads that bucket, and starts loading the record of `id` or the next bucket.
    #[inline(always)]
    pub(super) fn probe_first_bucket(&self, id: u128, hash: IdHash, queue: &mut PrefetchQueue) {
        if let Some(partition) = &self.get_period_records(id).active {
            partition.probe_first_bucket(&self.pool, hash, queue);
        }
    }

    /// Returns the record of `id`, which must have been passed to the latest `fetch_records`.
    #[inline(always)]
    pub(super) fn find_record(&self, id: u128, hash: IdHash) -> Option<&TransferRecord> {
        let period = self.get_period_records(id);
        let record =
            period.active.as_ref().and_then(|active| active.find_record(&self.pool, id, hash));
        if record.is_some() || (period.frozen.is_none() && !period.has_evicted_records) {
            return record;
        }
        self.find_inactive_record(id, hash)
    }

    #[inline(never)]
    fn find_inactive_record(&self, id: u128, hash: IdHash) -> Option<&TransferRecord> {
        if let Ok(index) = self.fetched_records.binary_search_by_key(&id, |record| record.id) {
            return Some(&self.fetched_records[index]);
        }
        self.get_period_records(id).frozen.as_ref()?.find_record(&self.pool, id, hash)
    }

    /// Remembers an id that is in the window and not in the history.
    #[inline]
    pub(super) fn insert_record(&mut self, record: TransferRecord, hash: IdHash) {
        let period = get_id_period(record.id);
        let slot = get_ring_slot(period);
        let partition = self.periods[slot].active.get_or_insert_with(|| {
            self.active_periods.insert(period);
            Box::new(Partition::new(&mut self.pool))
        });
        partition.insert_record(&mut self.pool, record, hash);
        let row = &mut self.new_records.append_rows(1)[0];
        *row = record;
        // Stores that miss the cache would fill the store buffer.
        prefetch(std::ptr::from_ref(row).wrapping_add(PREFETCH_DISTANCE));
        self.window.period_record_counts[slot] += 1;
        self.window.record_count += 1;
    }

    /// Loads the evicted records of `ids` from the latest `checkpoint`.
    ///
    /// The window may move before they are used. That is harmless: an id above the current window has
    /// no record, because the window's end never decreases.
    pub(super) fn fetch_records(
        &mut self,
        ids: impl Iterator<Item = u128>,
        hasher: &IdHasher,
        checkpoint: &Checkpoint,
    ) -> Result<(), CheckpointError> {
        self.fetched_records.clear();
        let mut missing_ids: Vec<_> = ids
            .filter(|&id| self.get_period_records(id).has_evicted_records)
            .filter(|&id| self.window.contains_id(id))
            .filter(|&id| self.find_record(id, hasher.hash_id(id)).is_none())
            .collect();
        missing_ids.sort_unstable();
        missing_ids.dedup();
        let result = find_records(checkpoint, &missing_ids, &mut self.fetched_records);
        self.fetched_records.sort_unstable_by_key(|record| record.id);
        result
    }

    /// Returns the changes since the previous capture, and freezes all partitions but those of the
    /// latest periods that together have at most `cache_size` records.
    pub(super) fn capture_changes(&mut self, cache_size: usize) -> Arc<Mutex<CapturedHistory>> {
        assert!(self.frozen_periods.is_empty(), "the previous checkpoint is not finished");
        let mut record_count = 0;
        let last_frozen_period = self.active_periods.iter().copied().rfind(|&period| {
            // This also counts evicted records, but saves a cache miss for each of up to 21,000 periods.
            record_count += self.window.period_record_counts[get_ring_slot(period)];
            record_count > cache_size as u64
        });
        if let Some(period) = last_frozen_period {
            let cached_periods = self.active_periods.split_off(&(period + 1));
            self.frozen_periods = std::mem::replace(&mut self.active_periods, cached_periods);
        }
        for &period in &self.frozen_periods {
            let records = &mut self.periods[get_ring_slot(period)];
            records.frozen = records.active.take();
        }
        let mut captured = self.captured.lock().expect("the previous snapshot has been written");
        captured.window.copy_from(&self.window);
        std::mem::swap(&mut self.new_records, &mut captured.new_records);
        self.new_records.clear_rows();
        Arc::clone(&self.captured)
    }

    /// Evicts the frozen partitions, whose records the latest checkpoint now holds.
    pub(super) fn evict_frozen_partitions(&mut self) {
        for period in std::mem::take(&mut self.frozen_periods) {
            let records = &mut self.periods[get_ring_slot(period)];
            if let Some(partition) = records.frozen.take() {
                partition.release_pages(&mut self.pool);
                records.has_evicted_records = true;
            }
        }
    }
}
