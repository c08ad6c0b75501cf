//! Records in memory with a hash index, on pages from shared pools.

use std::io;
use std::sync::Arc;

use super::record::{PAGE_RECORDS, RecordPage, TransferRecord};
use crate::records::get_id_time_ms;
use crate::table::{HashIndex, IdHash, IndexPool, OwnedRow, RowPool, prefetch};

/// The pages of a segment. A snapshot shares them once the segment is sealed.
pub(in crate::ledger) type RecordPages = Arc<Vec<OwnedRow<RecordPage>>>;

/// The memory of all segments.
pub(super) struct SegmentPool {
    indexes: IndexPool,
    records: RowPool<RecordPage>,
}

impl SegmentPool {
    /// Creates a pool for `record_count` records.
    pub(super) fn new(record_count: usize) -> io::Result<Self> {
        Ok(Self {
            indexes: IndexPool::new(record_count, record_count / PAGE_RECORDS)?,
            records: RowPool::new(record_count / PAGE_RECORDS)?,
        })
    }

    /// Commits the memory of `record_count` records in the background.
    pub(super) fn reserve_memory(&mut self, record_count: usize) {
        self.indexes.reserve_memory(record_count);
        self.records.reserve_memory(record_count / PAGE_RECORDS);
    }
}

pub(super) struct Segment {
    index: HashIndex,
    pages: RecordPages,
    last_id_time_ms: u64,
    is_open: bool,
}

impl Segment {
    /// Creates a segment whose index holds `expected_record_count` records without growing.
    pub(super) fn new(pool: &mut SegmentPool, expected_record_count: usize) -> Self {
        let mut index = HashIndex::new(&mut pool.indexes, expected_record_count);
        index.reserve_entries(&mut pool.indexes, expected_record_count);
        Self { index, pages: RecordPages::default(), last_id_time_ms: 0, is_open: true }
    }

    /// Returns the memory to `pool`. No snapshot may share the pages any more.
    pub(super) fn release_pages(self, pool: &mut SegmentPool) {
        pool.records.release_rows(Arc::into_inner(self.pages).expect("the snapshot is finished"));
        self.index.release_pages(&mut pool.indexes);
    }

    pub(super) fn is_open(&self) -> bool {
        self.is_open
    }

    /// Ends insertions, and returns the pages for a snapshot.
    pub(super) fn seal_pages(&mut self) -> RecordPages {
        self.is_open = false;
        Arc::clone(&self.pages)
    }

    pub(super) fn count_records(&self) -> usize {
        self.index.count_entries()
    }

    pub(super) fn get_last_id_time_ms(&self) -> u64 {
        self.last_id_time_ms
    }

    /// Starts loading the index bucket of `hash`.
    #[inline(always)]
    pub(super) fn prefetch_bucket(&self, pool: &SegmentPool, hash: IdHash) {
        prefetch(self.index.locate_bucket(&pool.indexes, hash));
    }

    #[inline(always)]
    pub(super) fn find_record(
        &self,
        pool: &SegmentPool,
        id: u128,
        hash: IdHash,
    ) -> Option<TransferRecord> {
        let get_record = |row: u32| {
            self.pages[row as usize / PAGE_RECORDS].get_record(row as usize % PAGE_RECORDS)
        };
        self.index.find_row(&pool.indexes, hash, |row| get_record(row).id == id).map(get_record)
    }

    /// Inserts `records`, whose ids are new. Returns the latest of their id times.
    #[inline]
    pub(super) fn insert_records(
        &mut self,
        pool: &mut SegmentPool,
        records: impl Iterator<Item = (TransferRecord, IdHash)> + Clone,
    ) -> u64 {
        // A new segment was not probed, and a large batch has evicted what was.
        records.clone().for_each(|(_, hash)| self.prefetch_bucket(pool, hash));
        let pages = Arc::get_mut(&mut self.pages).expect("the segment is not sealed");
        let mut last_id_time_ms = 0;
        for (record, hash) in records {
            if !pages.last().is_some_and(|page| page.can_append(record.op)) {
                let mut page = pool.records.allocate_row();
                page.clear_records(record.op);
                pages.push(page);
            }
            let page_index = pages.len() - 1;
            let row = page_index * PAGE_RECORDS + pages[page_index].append_record(&record);
            self.index.insert_row(&mut pool.indexes, hash, row as u32);
            last_id_time_ms = last_id_time_ms.max(get_id_time_ms(record.id));
        }
        self.last_id_time_ms = self.last_id_time_ms.max(last_id_time_ms);
        last_id_time_ms
    }
}
