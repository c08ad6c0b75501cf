//! The records of one period that are in memory, with a hash index, on pages from shared pools.

use std::io;

use super::history::TransferRecord;
use crate::table::{HashIndex, IdHash, IndexPool, PageId, PagePool, PrefetchQueue, prefetch};

const PAGE_RECORDS: usize = 64;
/// How many records ahead of an append the memory is prefetched.
pub(super) const PREFETCH_DISTANCE: usize = 16;

/// The memory of all partitions.
pub(super) struct PartitionPool {
    indexes: IndexPool,
    records: PagePool<[TransferRecord; PAGE_RECORDS]>,
}

impl PartitionPool {
    /// Creates a pool for at most `partition_count` partitions with `record_count` records in total.
    pub(super) fn new(record_count: usize, partition_count: usize) -> io::Result<Self> {
        Ok(Self {
            indexes: IndexPool::new(record_count, partition_count)?,
            records: PagePool::new(record_count / PAGE_RECORDS + partition_count)?,
        })
    }

    #[inline]
    fn get_record(&self, row: u32) -> &TransferRecord {
        &self.records[row / PAGE_RECORDS as u32][row as usize % PAGE_RECORDS]
    }
}

pub(super) struct Partition {
    index: HashIndex,
    record_pages: Vec<PageId>,
    record_count: usize,
}

impl Partition {
    pub(super) fn new(pool: &mut PartitionPool) -> Self {
        let index = HashIndex::new(&mut pool.indexes, 0);
        Self { index, record_pages: Vec::new(), record_count: 0 }
    }

    pub(super) fn release_pages(self, pool: &mut PartitionPool) {
        pool.records.release_pages(self.record_pages);
        self.index.release_pages(&mut pool.indexes);
    }

    /// Starts loading the index bucket of `hash`.
    #[inline]
    pub(super) fn prefetch_bucket(
        &self,
        pool: &PartitionPool,
        hash: IdHash,
        queue: &mut PrefetchQueue,
    ) {
        self.index.prefetch_bucket(&pool.indexes, hash, queue);
    }

    /// Reads that bucket, and starts loading the record under `hash` or the next bucket.
    #[inline(always)]
    pub(super) fn probe_first_bucket(
        &self,
        pool: &PartitionPool,
        hash: IdHash,
        queue: &mut PrefetchQueue,
    ) {
        self.index.probe_first_bucket(&pool.indexes, hash, queue, |row, queue| {
            queue.push_address(pool.get_record(row));
            queue.push_address(&pool.get_record(row).result);
        });
    }

    #[inline]
    pub(super) fn find_record<'a>(
        &self,
        pool: &'a PartitionPool,
        id: u128,
        hash: IdHash,
    ) -> Option<&'a TransferRecord> {
        let row = self.index.find_row(&pool.indexes, hash, |row| pool.get_record(row).id == id)?;
        Some(pool.get_record(row))
    }

    #[inline]
    pub(super) fn insert_record(
        &mut self,
        pool: &mut PartitionPool,
        record: TransferRecord,
        hash: IdHash,
    ) {
        let offset = self.record_count % PAGE_RECORDS;
        if offset == 0 {
            self.record_pages.push(pool.records.allocate_page());
        }
        let page = self.record_pages[self.record_count / PAGE_RECORDS];
        pool.records[page][offset] = record;
        prefetch(pool.records[page].as_ptr().wrapping_add(offset + PREFETCH_DISTANCE));
        self.index.insert_row(&mut pool.indexes, hash, page * PAGE_RECORDS as u32 + offset as u32);
        self.record_count += 1;
    }
}
