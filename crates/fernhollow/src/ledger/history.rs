//! The id history: what was decided for each transfer id in the id window.
//!
//! Ids are partitioned by the time that they contain, in periods of about four seconds. Fresh ids
//! therefore meet a small index, and a whole partition is forgotten in constant time. A partition's
//! records are in log order, which is the same on every replica; only its index depends on the hash key.
//!
//! The invariant behind "at most once": an id is forgotten only when it is below `window_start_ms`,
//! which never decreases.

use std::io;

use zerocopy::FromZeros;

use super::accounts::AccountRow;
use crate::records::get_id_time_ms;
use crate::table::{HashIndex, IdHash, IndexPool, PageId, PagePool, PrefetchQueue};
use crate::wire::MAX_BATCH_SIZE;

const WINDOW_MS: u64 = 24 * 60 * 60 * 1_000;
/// How far an id's time may be ahead of log time.
const MAX_LEAD_MS: u64 = 60_000;
const PERIOD_MS: u64 = 4_096;

/// Partitions are stored at `period % RING_SIZE`. No two periods of one window share a slot.
const RING_SIZE: usize = ((WINDOW_MS + MAX_LEAD_MS) / PERIOD_MS + 2).next_power_of_two() as usize;
const PAGE_RECORDS: usize = 64;

/// The largest budget for which every record has a 32-bit row number.
pub(super) const MAX_BUDGET: usize = u32::MAX as usize - (RING_SIZE + 1) * PAGE_RECORDS;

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

struct Partition {
    index: HashIndex,
    record_pages: Vec<PageId>,
    record_count: usize,
}

pub(super) struct IdHistory {
    window_start_ms: u64,
    window_end_ms: u64,
    budget: usize,
    record_count: usize,
    partitions: Box<[Option<Box<Partition>>]>,
    index_pool: IndexPool,
    record_pool: PagePool<[TransferRecord; PAGE_RECORDS]>,
}

#[inline]
fn get_ring_slot(period: u64) -> usize {
    (period % RING_SIZE as u64) as usize
}

#[inline]
fn get_id_ring_slot(id: u128) -> usize {
    get_ring_slot(get_id_time_ms(id) / PERIOD_MS)
}

impl IdHistory {
    /// Creates a history that remembers at most `budget` ids, or one batch if that is larger.
    pub(super) fn new(budget: usize) -> io::Result<Self> {
        let capacity = budget.max(MAX_BATCH_SIZE);
        Ok(Self {
            window_start_ms: 0,
            window_end_ms: 0,
            budget,
            record_count: 0,
            partitions: (0..RING_SIZE).map(|_| None).collect(),
            index_pool: IndexPool::new(capacity, RING_SIZE)?,
            record_pool: PagePool::new(capacity / PAGE_RECORDS + RING_SIZE)?,
        })
    }

    /// Returns the first and the last id time in the window.
    pub(super) fn get_window_ms(&self) -> (u64, u64) {
        (self.window_start_ms, self.window_end_ms)
    }

    pub(super) fn count_records(&self) -> usize {
        self.record_count
    }

    #[inline]
    pub(super) fn is_in_window(&self, id: u128) -> bool {
        (self.window_start_ms..=self.window_end_ms).contains(&get_id_time_ms(id))
    }

    /// Moves the window to the log time `now_ms`, which never decreases, and then shortens it until
    /// `item_count` more ids fit in the budget.
    pub(super) fn advance_window(&mut self, now_ms: u64, item_count: usize) {
        self.window_end_ms = now_ms + MAX_LEAD_MS;
        self.raise_window_start(now_ms.saturating_sub(WINDOW_MS));
        while self.record_count + item_count > self.budget && self.record_count > 0 {
            self.raise_window_start((self.window_start_ms / PERIOD_MS + 1) * PERIOD_MS);
        }
    }

    fn raise_window_start(&mut self, start_ms: u64) {
        let expired_periods = self.window_start_ms / PERIOD_MS..start_ms / PERIOD_MS;
        self.window_start_ms = self.window_start_ms.max(start_ms);
        for period in expired_periods.take(RING_SIZE) {
            if let Some(partition) = self.partitions[get_ring_slot(period)].take() {
                self.record_count -= partition.record_count;
                self.record_pool.release_pages(partition.record_pages);
                partition.index.release_pages(&mut self.index_pool);
            }
        }
    }

    /// Starts loading the index bucket of `id`.
    #[inline]
    pub(super) fn prefetch_bucket(&self, id: u128, hash: IdHash, queue: &mut PrefetchQueue) {
        if let Some(partition) = &self.partitions[get_id_ring_slot(id)] {
            partition.index.prefetch_bucket(&self.index_pool, hash, queue);
        }
    }

    /// Reads that bucket, and starts loading the record of `id` or the next bucket.
    #[inline(always)]
    pub(super) fn probe_first_bucket(&self, id: u128, hash: IdHash, queue: &mut PrefetchQueue) {
        if let Some(partition) = &self.partitions[get_id_ring_slot(id)] {
            partition.index.probe_first_bucket(&self.index_pool, hash, queue, |row, queue| {
                queue.push_address(self.get_record(row));
                queue.push_address(&self.get_record(row).result);
            });
        }
    }

    #[inline]
    pub(super) fn find_record(&self, id: u128, hash: IdHash) -> Option<&TransferRecord> {
        let partition = self.partitions[get_id_ring_slot(id)].as_ref()?;
        let row = partition
            .index
            .find_row(&self.index_pool, hash, |row| self.get_record(row).id == id)?;
        Some(self.get_record(row))
    }

    #[inline]
    fn get_record(&self, row: u32) -> &TransferRecord {
        &self.record_pool[row / PAGE_RECORDS as u32][row as usize % PAGE_RECORDS]
    }

    /// Remembers an id that is in the window and not in the history.
    #[inline]
    pub(super) fn insert_record(&mut self, record: TransferRecord, hash: IdHash) {
        let partition = self.partitions[get_id_ring_slot(record.id)].get_or_insert_with(|| {
            let index = HashIndex::new(&mut self.index_pool, 0);
            Box::new(Partition { index, record_pages: Vec::new(), record_count: 0 })
        });
        let offset = partition.record_count % PAGE_RECORDS;
        if offset == 0 {
            partition.record_pages.push(self.record_pool.allocate_page());
        }
        let page = partition.record_pages[partition.record_count / PAGE_RECORDS];
        self.record_pool[page][offset] = record;
        let row = page * PAGE_RECORDS as u32 + offset as u32;
        partition.index.insert_row(&mut self.index_pool, hash, row);
        partition.record_count += 1;
        self.record_count += 1;
    }
}
