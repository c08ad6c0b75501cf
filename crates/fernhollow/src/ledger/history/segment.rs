//! Hash indexes from ids to the numbers of their records, on pages from a shared pool.
//!
//! A busy millisecond of id time has an index to itself, and quiet ones share one. The ids of a batch have
//! few distinct times, so it touches a few pages that were in use just before, and not one cold page for
//! each id.

use std::io;

use super::SLICE_MS;
use crate::records::get_id_time_ms;
use crate::table::{HashIndex, IdHash, IndexPool, prefetch};

/// The latest index accepts further milliseconds while it stays within this, which is one page.
const SHARED_INDEX_ENTRIES: usize = 256;

/// The memory of all segments.
pub(super) struct SegmentPool {
    indexes: IndexPool,
    /// The indexes of evicted segments. Releasing thousands at once would pause `apply`.
    evicted_indexes: Vec<Vec<HashIndex>>,
}

impl SegmentPool {
    pub(super) fn new() -> io::Result<Self> {
        Ok(Self { indexes: IndexPool::new()?, evicted_indexes: Vec::new() })
    }

    #[cfg(test)]
    pub(super) fn get_capacity(&self) -> usize {
        self.indexes.get_capacity()
    }

    /// Commits the memory of `entry_count` entries in the background.
    pub(super) fn reserve_memory(&mut self, entry_count: usize) {
        self.indexes.reserve_memory(entry_count);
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
    first_record_number: u64,
    record_count: usize,
    last_id_time_ms: u64,
    is_open: bool,
}

impl Segment {
    pub(super) fn new() -> Self {
        Self {
            indexes: Vec::new(),
            index_positions: [u8::MAX; _],
            first_record_number: u64::MAX,
            record_count: 0,
            last_id_time_ms: 0,
            is_open: true,
        }
    }

    /// Returns its memory to `pool`.
    pub(super) fn release_pages(self, pool: &mut SegmentPool) {
        pool.evicted_indexes.push(self.indexes);
    }

    #[inline(always)]
    pub(super) fn get_first_record_number(&self) -> u64 {
        self.first_record_number
    }

    pub(super) fn is_open(&self) -> bool {
        self.is_open
    }

    /// Ends insertions.
    pub(super) fn seal_indexes(&mut self) {
        self.is_open = false;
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

    /// Returns the low bits of the first record number that satisfies `is_match`, among those of `id`
    /// and of other ids with the same `hash`.
    #[inline(always)]
    pub(super) fn find_number(
        &self,
        pool: &SegmentPool,
        id: u128,
        hash: IdHash,
        is_match: impl FnMut(u32) -> bool,
    ) -> Option<u32> {
        self.find_index(id)?.find_row(&pool.indexes, hash, is_match)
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

    /// Inserts `hashes`, which are of new ids with the time `id_time_ms`, for consecutive records from
    /// `first_number` on.
    #[inline]
    pub(super) fn insert_hashes(
        &mut self,
        pool: &mut SegmentPool,
        id_time_ms: u64,
        first_number: u64,
        hashes: &[IdHash],
    ) {
        let position = self.reserve_index(pool, id_time_ms, hashes.len());
        let index = &mut self.indexes[position];
        for (number, &hash) in (first_number..).zip(hashes) {
            index.insert_row(&mut pool.indexes, hash, number as u32);
        }
        self.first_record_number = self.first_record_number.min(first_number);
        self.record_count += hashes.len();
        self.last_id_time_ms = self.last_id_time_ms.max(id_time_ms);
    }
}
