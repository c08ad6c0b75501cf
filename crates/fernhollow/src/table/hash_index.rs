//! An insert-only hash index from ids to row numbers, which grows one 4 KiB page at a time.
//!
//! The index stores 32-bit hashes, not ids: the caller confirms a match against its row. The low bits
//! of a hash select a bucket, which is one cache line, and the next bits select a page by linear
//! hashing (Litwin, 1980). A full bucket overflows into the next bucket of its page. Pages are split in
//! order, at most one per insertion, so no insertion rehashes more than one page.

use std::io;

use foldhash::SharedSeed;
use foldhash::quality::SeedableRandomState;
use zerocopy::FromZeros;

use super::intrinsics::match_values;
use super::page_pool::{PageId, PagePool};
use crate::ids::compute_id_hash;

const BUCKET_SLOTS: usize = 8;
const PAGE_BUCKETS: usize = 64;

/// A round of splits doubles the page count. It starts when the pages hold this many entries on average
/// (half full), and ends before the unsplit pages are three quarters full.
const ROUND_START_ENTRIES_PER_PAGE: usize = 256;
const INSERTIONS_PER_SPLIT: usize = 128;
/// The average number of entries in a page at the end of a round, which is its minimum.
const MIN_ENTRIES_PER_PAGE: usize = (ROUND_START_ENTRIES_PER_PAGE + INSERTIONS_PER_SPLIT) / 2;

/// The keyed hash of an id. Never zero, which marks an empty slot.
#[derive(Clone, Copy, Default)]
pub(crate) struct IdHash(u32);

/// Hashes ids under a random key, so that users cannot choose ids that collide. No result of the
/// ledger depends on the key.
#[derive(Clone)]
pub(crate) struct IdHasher(SeedableRandomState);

impl IdHasher {
    pub(crate) fn new() -> Self {
        Self(SeedableRandomState::with_seed(rand::random(), SharedSeed::global_random()))
    }

    #[inline]
    pub(crate) fn hash_id(&self, id: u128) -> IdHash {
        IdHash((self.compute_wide_hash(id) as u32).max(1))
    }

    #[inline(always)]
    pub(super) fn compute_wide_hash(&self, id: u128) -> u64 {
        compute_id_hash(&self.0, id)
    }
}

impl IdHash {
    #[inline]
    pub(crate) fn get_bits(self) -> u32 {
        self.0
    }

    #[inline]
    fn get_bucket_index(self) -> usize {
        self.0 as usize % PAGE_BUCKETS
    }

    #[inline]
    fn get_page_bits(self) -> usize {
        self.0 as usize / PAGE_BUCKETS
    }
}

/// Slots fill in order, so a bucket is full when its last slot is used.
#[derive(Clone, Copy, FromZeros)]
#[repr(C, align(64))]
pub(crate) struct Bucket {
    hashes: [u32; BUCKET_SLOTS],
    rows: [u32; BUCKET_SLOTS],
}

impl Bucket {
    /// Returns whether a search for `hash` that begins at this bucket ends here without a match.
    #[inline(always)]
    pub(crate) fn excludes_hash(&self, hash: IdHash) -> bool {
        (self.match_slots(hash.0) == 0) & !self.is_full()
    }

    /// Returns a bit mask of the slots that hold `hash`.
    #[inline]
    fn match_slots(&self, hash: u32) -> u32 {
        match_values(&self.hashes, hash)
    }

    #[inline]
    fn is_full(&self) -> bool {
        self.hashes[BUCKET_SLOTS - 1] != 0
    }
}

type Page = [Bucket; PAGE_BUCKETS];

/// The memory of one or more indexes.
pub(crate) struct IndexPool(PagePool<Page>);

impl IndexPool {
    pub(crate) fn new() -> io::Result<Self> {
        PagePool::new().map(Self)
    }

    /// Returns the entries that the pool's pages would hold at their lowest load.
    #[cfg(test)]
    pub(crate) fn get_capacity(&self) -> usize {
        self.0.count_pages() * MIN_ENTRIES_PER_PAGE
    }

    /// Returns the memory that no index uses to the kernel.
    pub(crate) fn release_free_memory(&mut self) {
        self.0.release_free_memory();
    }

    /// Commits the memory of `entry_count` entries in the background.
    pub(crate) fn reserve_memory(&mut self, entry_count: usize) {
        self.0.reserve_memory(entry_count / MIN_ENTRIES_PER_PAGE);
    }
}

pub(crate) struct HashIndex {
    pages: Vec<PageId>,
    /// One less than the page count at the end of the current round of splits.
    page_mask: usize,
    entry_count: usize,
    /// The entry count above which the next page is split.
    split_threshold: usize,
    /// The entries whose page was full. A page fills only if it is six standard deviations above the
    /// average, so this list is empty unless hashes collide.
    overflow: Vec<(IdHash, u32)>,
}

impl HashIndex {
    /// Creates an index whose page list is not reallocated below `expected_entry_count` entries.
    pub(crate) fn new(pool: &mut IndexPool, expected_entry_count: usize) -> Self {
        let mut pages = Vec::with_capacity(expected_entry_count / MIN_ENTRIES_PER_PAGE + 1);
        let page = pool.0.allocate_page();
        pool.0[page].zero();
        pages.push(page);
        Self {
            pages,
            page_mask: 0,
            entry_count: 0,
            split_threshold: ROUND_START_ENTRIES_PER_PAGE,
            overflow: Vec::new(),
        }
    }

    pub(crate) fn release_pages(self, pool: &mut IndexPool) {
        pool.0.release_pages(self.pages);
    }

    pub(crate) fn count_entries(&self) -> usize {
        self.entry_count
    }

    #[inline]
    fn get_page_id(&self, hash: IdHash) -> PageId {
        let index = hash.get_page_bits() & self.page_mask;
        let is_split = index < self.pages.len();
        let index = std::hint::select_unpredictable(is_split, index, index & (self.page_mask >> 1));
        self.pages[index]
    }

    /// Returns the bucket at which a search for `hash` begins, without loading it.
    #[inline]
    pub(crate) fn locate_bucket<'a>(&self, pool: &'a IndexPool, hash: IdHash) -> &'a Bucket {
        &pool.0[self.get_page_id(hash)][hash.get_bucket_index()]
    }

    /// Returns the first row that was inserted under `hash` and satisfies `is_match`.
    #[inline]
    pub(crate) fn find_row(
        &self,
        pool: &IndexPool,
        hash: IdHash,
        mut is_match: impl FnMut(u32) -> bool,
    ) -> Option<u32> {
        let page = &pool.0[self.get_page_id(hash)];
        for distance in 0..PAGE_BUCKETS {
            let bucket = &page[(hash.get_bucket_index() + distance) % PAGE_BUCKETS];
            let mut slots = bucket.match_slots(hash.0);
            while slots != 0 {
                let row = bucket.rows[slots.trailing_zeros() as usize % BUCKET_SLOTS];
                if is_match(row) {
                    return Some(row);
                }
                slots &= slots - 1;
            }
            if !bucket.is_full() {
                return None;
            }
        }
        self.overflow
            .iter()
            .find(|entry| entry.0.0 == hash.0 && is_match(entry.1))
            .map(|entry| entry.1)
    }

    #[inline]
    pub(crate) fn insert_row(&mut self, pool: &mut IndexPool, hash: IdHash, row: u32) {
        self.store_entry(pool, hash, row);
        self.entry_count += 1;
        if self.entry_count > self.split_threshold {
            self.split_next_page(pool);
        }
    }

    /// Splits pages now, so that the index does not grow until it has `entry_count` entries.
    pub(crate) fn reserve_entries(&mut self, pool: &mut IndexPool, entry_count: usize) {
        while entry_count > self.split_threshold {
            self.split_next_page(pool);
        }
    }

    #[inline]
    fn store_entry(&mut self, pool: &mut IndexPool, hash: IdHash, row: u32) {
        let page = &mut pool.0[self.get_page_id(hash)];
        for distance in 0..PAGE_BUCKETS {
            let bucket = &mut page[(hash.get_bucket_index() + distance) % PAGE_BUCKETS];
            if !bucket.is_full() {
                let slot = bucket.match_slots(0).trailing_zeros() as usize % BUCKET_SLOTS;
                bucket.hashes[slot] = hash.0;
                bucket.rows[slot] = row;
                return;
            }
        }
        self.overflow.push((hash, row));
    }

    #[inline(never)]
    fn split_next_page(&mut self, pool: &mut IndexPool) {
        let round_page_count = 1 << self.pages.len().ilog2();
        let old_page = self.pages[self.pages.len() - round_page_count];
        let new_page = pool.0.allocate_page();
        self.pages.push(new_page);
        self.page_mask = 2 * round_page_count - 1;
        self.split_threshold = if self.pages.len().is_power_of_two() {
            self.pages.len() * ROUND_START_ENTRIES_PER_PAGE
        } else {
            self.split_threshold + INSERTIONS_PER_SPLIT
        };

        if self.entry_count == 0 {
            return pool.0[new_page].zero();
        }

        // The few entries that do not fit their first bucket are stored by probing afterwards.
        let mut displaced = std::mem::take(&mut self.overflow);
        let mut halves = <[Page; 2]>::new_zeroed();
        let mut slot_counts = [[0_u8; PAGE_BUCKETS]; 2];
        for bucket in &pool.0[old_page] {
            let used_slot_count = (bucket.match_slots(0) | 1 << BUCKET_SLOTS).trailing_zeros();
            for (&hash, &row) in
                bucket.hashes.iter().zip(&bucket.rows).take(used_slot_count as usize)
            {
                let hash = IdHash(hash);
                let half = usize::from(hash.get_page_bits() & round_page_count != 0);
                let slot_count = &mut slot_counts[half][hash.get_bucket_index()];
                let slot = usize::from(*slot_count);
                if slot < BUCKET_SLOTS {
                    let target = &mut halves[half][hash.get_bucket_index()];
                    target.hashes[slot] = hash.0;
                    target.rows[slot] = row;
                    *slot_count += 1;
                } else {
                    displaced.push((hash, row));
                }
            }
        }
        pool.0[old_page] = halves[0];
        pool.0[new_page] = halves[1];
        for (hash, row) in displaced {
            self.store_entry(pool, hash, row);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Inserts rows `0..row_count`, and finds exactly those.
    fn check_index(row_count: u32, hash_row: impl Fn(u32) -> IdHash) -> HashIndex {
        let mut pool = IndexPool::new().unwrap();
        let mut index = HashIndex::new(&mut pool, 0);
        for row in 0..row_count {
            assert_eq!(index.find_row(&pool, hash_row(row), |found| found == row), None);
            index.insert_row(&mut pool, hash_row(row), row);
            assert!(index.pages.len() <= (row as usize + 1) / MIN_ENTRIES_PER_PAGE + 2);
        }
        for row in 0..row_count {
            assert_eq!(index.find_row(&pool, hash_row(row), |found| found == row), Some(row));
        }
        index
    }

    #[test]
    fn finds_every_row_across_splits() {
        let hasher = IdHasher::new();
        for shift in [0, 32, 64, 100] {
            check_index(300_000, |row| hasher.hash_id(u128::from(row) << shift));
        }
    }

    #[test]
    fn finds_every_row_when_all_hashes_collide() {
        assert!(!check_index(2_000, |_| IdHash(u32::MAX)).overflow.is_empty());
    }

    #[test]
    fn overflow_entries_return_to_their_pages_after_splits() {
        // These hashes share one page until the round from 8 to 16 pages.
        let index = check_index(6_000, |row| match row {
            0..700 => IdHash((row + 1) << 9),
            _ => IdHash(row << 9 | (1 + row % 7) << 6 | (row % 64)),
        });
        assert!(index.overflow.is_empty());
    }

    #[test]
    fn reused_pages_hold_no_old_entries() {
        let hasher = IdHasher::new();
        let mut pool = IndexPool::new().unwrap();
        for _ in 0..3 {
            let mut index = HashIndex::new(&mut pool, 0);
            for row in 0..10_000 {
                let hash = hasher.hash_id(row.into());
                assert_eq!(index.find_row(&pool, hash, |found| found == row), None);
                index.insert_row(&mut pool, hash, row);
            }
            index.release_pages(&mut pool);
        }
        assert!(pool.get_capacity() < 11_000);
    }
}
