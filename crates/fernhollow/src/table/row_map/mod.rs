//! An insert-only hash table that stores its rows in place, so that a lookup touches one 4 KiB page.
//!
//! In a virtual machine, a random access costs a page walk, and further cache lines of the same page
//! cost little. A page therefore holds both the 16-bit tags that a lookup searches and the rows.
//! `journal/account-pages.md` has the figures.

mod addressing;
mod loader;
mod page;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::io;

use zerocopy::FromZeros;

use self::addressing::{Addressing, MIN_GROUP_PAGES};
pub(crate) use self::loader::{LoadBuffer, RowLoader};
use self::page::{BUCKET_ROWS, Bucket, Home, PAGE_BYTES, Page, prefetch_row};
use super::{CACHE_LINE_BYTES, Column, prefetch};

/// At this average, at most 2% of the rows are not in their home bucket, and 0.1% not in their page.
const ROWS_PER_PAGE: usize = 112;
/// A lookup is two dependent misses: the tags, then the row. This many lookups take each step together.
const BURST_SIZE: usize = 128;

/// A row of 24 bytes, with a unique id.
pub(crate) trait KeyedRow: FromZeros + Copy {
    fn get_id(&self) -> u128;
}

pub(crate) struct RowMap<T> {
    pages: Column<Page<T>>,
    addressing: Addressing,
    row_count: usize,
    /// The rows whose page was full, by page index.
    overflow: BTreeMap<u32, Vec<T>>,
    /// The rows of the group that is being expanded.
    moved_rows: Vec<T>,
}

impl<T: KeyedRow> RowMap<T> {
    pub(crate) fn new() -> io::Result<Self> {
        const { assert!(size_of::<Page<T>>() == PAGE_BYTES) };
        let mut pages = Column::new()?;
        pages.append_rows(MIN_GROUP_PAGES);
        let addressing = Addressing::new();
        Ok(Self { pages, addressing, row_count: 0, overflow: BTreeMap::new(), moved_rows: vec![] })
    }

    /// Loads what an insertion of each of `ids` reads and writes, and overlaps the cache misses.
    pub(crate) fn prefetch_insertions(&self, ids: impl Iterator<Item = u128>) {
        let buckets: Vec<_> =
            ids.map(|id| self.get_home_bucket(self.addressing.compute_home(id))).collect();
        buckets.iter().for_each(Bucket::prefetch_tags);
        buckets.iter().for_each(Bucket::prefetch_free_row);
    }

    #[inline(always)]
    fn get_home_bucket(&self, home: Home) -> Bucket<'_, T> {
        self.pages[home.page_index as usize].get_bucket(home.bucket_index.into())
    }

    pub(crate) fn find_row(&self, id: u128) -> Option<&T> {
        let home = self.addressing.compute_home(id);
        for bucket_index in home.iter_bucket_indexes() {
            let bucket = self.pages[home.page_index as usize].get_bucket(bucket_index);
            let mut matches = bucket.match_rows(home.tag);
            while matches != 0 {
                let row = &bucket.rows[matches.trailing_zeros() as usize];
                if row.get_id() == id {
                    return Some(row);
                }
                matches &= matches - 1;
            }
            if bucket.count_rows() < BUCKET_ROWS {
                return None;
            }
        }
        self.overflow.get(&home.page_index)?.iter().find(|row| row.get_id() == id)
    }

    /// Calls `visit` with the row of each of `ids` in order, and overlaps their cache misses.
    #[inline]
    pub(crate) fn find_rows(&self, ids: &[u128], mut visit: impl FnMut(Option<&T>)) {
        let mut homes = [(self.pages[0].get_bucket(0), 0); BURST_SIZE];
        let mut candidates = [None; BURST_SIZE];
        for ids in ids.chunks(BURST_SIZE) {
            let homes = &mut homes[..ids.len()];
            for (entry, &id) in homes.iter_mut().zip(ids) {
                let home = self.addressing.compute_home(id);
                *entry = (self.get_home_bucket(home), home.tag);
            }
            // A prefetch retires only after its page walk, so walks overlap only in a tight loop.
            homes.iter().for_each(|(bucket, _)| bucket.prefetch_tags());
            for (candidate, &(bucket, tag)) in candidates.iter_mut().zip(&*homes) {
                *candidate = bucket.rows.get(bucket.match_rows(tag).trailing_zeros() as usize);
                candidate.inspect(|&row| prefetch_row(row));
            }
            for (&id, candidate) in ids.iter().zip(&candidates) {
                visit(candidate.filter(|row| row.get_id() == id).or_else(|| self.find_row(id)));
            }
        }
    }

    /// Adds a row whose id is not in the table. The table has fewer than 2^32 rows.
    pub(crate) fn insert_row(&mut self, row: &T) {
        self.row_count += 1;
        if compute_page_count(self.row_count) > self.pages.len() {
            self.expand_next_group();
        }
        self.store_row(row);
    }

    #[inline(always)]
    fn store_row(&mut self, row: &T) {
        let home = self.addressing.compute_home(row.get_id());
        if !self.pages[home.page_index as usize].try_store_row(home, row) {
            self.overflow.entry(home.page_index).or_default().push(*row);
        }
    }

    #[inline(never)]
    fn expand_next_group(&mut self) {
        self.pages.append_rows(1);
        let new_page_index = self.pages.len() as u32 - 1;
        for page_index in self.addressing.iter_next_group_pages().chain([new_page_index]) {
            let page = std::ptr::from_ref(&self.pages[page_index as usize]);
            (0..PAGE_BYTES)
                .step_by(CACHE_LINE_BYTES)
                .for_each(|offset| prefetch(page.wrapping_byte_add(offset)));
        }
        let mut rows = std::mem::take(&mut self.moved_rows);
        for page_index in self.addressing.iter_next_group_pages() {
            self.pages[page_index as usize].take_rows(&mut rows);
            rows.extend(self.overflow.remove(&page_index).into_iter().flatten());
        }
        self.addressing.set_page_count(self.pages.len());
        rows.iter().for_each(|row| self.store_row(row));
        rows.clear();
        self.moved_rows = rows;
    }
}

fn compute_page_count(row_count: usize) -> usize {
    row_count.div_ceil(ROWS_PER_PAGE).max(MIN_GROUP_PAGES)
}
