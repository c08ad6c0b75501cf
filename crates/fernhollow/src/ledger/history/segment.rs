//! Records in memory with hash indexes, on pages from shared pools.
//!
//! A busy millisecond of id time has an index to itself, and quiet ones share one. The ids of a batch have
//! few distinct times, so it touches a few pages that were in use just before, and not one cold page for
//! each id.

use std::io;
use std::sync::Arc;

use super::SLICE_MS;
use super::record::{PAGE_RECORDS, RecordPage, TransferRecord};
use crate::records::get_id_time_ms;
use crate::table::{HashIndex, IdHash, IndexPool, OwnedRow, RowPool, prefetch};

/// The latest index accepts further milliseconds while it stays within this, which is one page.
const SHARED_INDEX_ENTRIES: usize = 256;

/// The pages of a segment. A snapshot shares them once the segment is sealed.
pub(in crate::ledger) type RecordPages = Arc<Vec<OwnedRow<RecordPage>>>;

/// The memory of all segments.
pub(super) struct SegmentPool {
    indexes: IndexPool,
    records: RowPool<RecordPage>,
    /// The indexes of evicted segments. Releasing thousands at once would pause `apply`.
    evicted_indexes: Vec<Vec<HashIndex>>,
}

impl SegmentPool {
    /// Creates a pool for `record_count` records.
    pub(super) fn new(record_count: usize) -> io::Result<Self> {
        Ok(Self {
            indexes: IndexPool::new(record_count, record_count / PAGE_RECORDS)?,
            records: RowPool::new(record_count / PAGE_RECORDS)?,
            evicted_indexes: Vec::new(),
        })
    }

    /// Commits the memory of `record_count` records and `index_entry_count` entries in the background.
    pub(super) fn reserve_memory(&mut self, record_count: usize, index_entry_count: usize) {
        self.indexes.reserve_memory(index_entry_count);
        self.records.reserve_memory(record_count / PAGE_RECORDS);
    }

    /// Releases the indexes of one evicted segment.
    fn release_evicted_indexes(&mut self) {
        for index in self.evicted_indexes.pop().into_iter().flatten() {
            index.release_pages(&mut self.indexes);
        }
    }
}

pub(super) struct Segment {
    indexes: Vec<HashIndex>,
    /// For each id time modulo [`SLICE_MS`], the position of its index, or one beyond all indexes.
    index_positions: [u8; SLICE_MS as usize],
    /// Empty once the records are evicted.
    pages: RecordPages,
    record_count: usize,
    last_id_time_ms: u64,
    is_open: bool,
}

impl Segment {
    pub(super) fn new() -> Self {
        Self {
            indexes: Vec::new(),
            index_positions: [u8::MAX; _],
            pages: RecordPages::default(),
            record_count: 0,
            last_id_time_ms: 0,
            is_open: true,
        }
    }

    /// Returns the memory of the records to `pool`. No snapshot may share their pages any more.
    pub(super) fn evict_records(&mut self, pool: &mut SegmentPool) {
        let pages = Arc::get_mut(&mut self.pages).expect("the snapshot is finished");
        pool.records.release_rows(std::mem::take(pages));
    }

    /// Returns all memory to `pool`.
    pub(super) fn release_pages(mut self, pool: &mut SegmentPool) {
        self.evict_records(pool);
        pool.evicted_indexes.push(self.indexes);
    }

    #[inline(always)]
    pub(super) fn has_records(&self) -> bool {
        !self.pages.is_empty()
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
        self.record_count
    }

    pub(super) fn get_last_id_time_ms(&self) -> u64 {
        self.last_id_time_ms
    }

    #[inline(always)]
    fn find_index(&self, id: u128) -> Option<&HashIndex> {
        self.indexes
            .get(usize::from(self.index_positions[(get_id_time_ms(id) % SLICE_MS) as usize]))
    }

    /// Starts loading the index bucket of `id`.
    #[inline(always)]
    pub(super) fn prefetch_bucket(&self, pool: &SegmentPool, id: u128, hash: IdHash) {
        if let Some(index) = self.find_index(id) {
            prefetch(index.locate_bucket(&pool.indexes, hash));
        }
    }

    /// Returns whether the segment has indexed `id`, or another id with the same `hash`.
    #[inline(always)]
    pub(super) fn contains_hash(&self, pool: &SegmentPool, id: u128, hash: IdHash) -> bool {
        self.find_index(id)
            .and_then(|index| index.find_row(&pool.indexes, hash, |_| true))
            .is_some()
    }

    /// The records must not be evicted.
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
        let index = self.find_index(id)?;
        index.find_row(&pool.indexes, hash, |row| get_record(row).id == id).map(get_record)
    }

    /// Returns the position of the index for `id_time_ms`, after making room in it for `record_count` more.
    fn reserve_index(
        &mut self,
        pool: &mut SegmentPool,
        id_time_ms: u64,
        record_count: usize,
    ) -> usize {
        pool.release_evicted_indexes();
        let position = &mut self.index_positions[(id_time_ms % SLICE_MS) as usize];
        if *position == u8::MAX {
            let has_room =
                |index: &HashIndex| index.count_entries() + record_count <= SHARED_INDEX_ENTRIES;
            if !self.indexes.last().is_some_and(has_room) {
                self.indexes.push(HashIndex::new(&mut pool.indexes, record_count));
            }
            *position = (self.indexes.len() - 1) as u8;
        }
        let index = &mut self.indexes[usize::from(*position)];
        index.reserve_entries(&mut pool.indexes, index.count_entries() + record_count);
        usize::from(*position)
    }

    /// Inserts the next `record_count` of `records`, whose ids are new and have the time `id_time_ms`.
    #[inline]
    pub(super) fn insert_records(
        &mut self,
        pool: &mut SegmentPool,
        id_time_ms: u64,
        record_count: usize,
        records: &mut impl Iterator<Item = (TransferRecord, IdHash)>,
    ) {
        let position = self.reserve_index(pool, id_time_ms, record_count);
        let index = &mut self.indexes[position];
        let pages = Arc::get_mut(&mut self.pages).expect("the segment is not sealed");
        for _ in 0..record_count {
            let (record, hash) = records.next().expect("the caller counted the records");
            if !pages.last().is_some_and(|page| page.can_append(record.op)) {
                let mut page = pool.records.allocate_row();
                page.clear_records(record.op);
                pages.push(page);
            }
            let page_index = pages.len() - 1;
            let row = page_index * PAGE_RECORDS + pages[page_index].append_record(&record);
            index.insert_row(&mut pool.indexes, hash, row as u32);
        }
        self.record_count += record_count;
        self.last_id_time_ms = self.last_id_time_ms.max(id_time_ms);
    }
}
