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
use std::ops::{Index, IndexMut};

use zerocopy::FromZeros;

use self::addressing::{Addressing, MIN_GROUP_PAGES};
pub(crate) use self::loader::RowLoader;
pub(crate) use self::page::Slot;
use self::page::{BUCKET_ROWS, BUCKET_TAGS, Bucket, Home, PAGE_BUCKETS, PAGE_BYTES, Page};
use super::{Column, prefetch};

/// At this average, at most 2% of the rows are not in their home bucket, and 0.1% not in their page.
const ROWS_PER_PAGE: usize = 62;
/// The position of a page's first overflow row.
const OVERFLOW_POSITION: usize = PAGE_BUCKETS * BUCKET_TAGS;
/// A lookup is two dependent misses: the tags, then the row. This many lookups take each step together.
const BURST_SIZE: usize = 128;

/// A row of at most 44 bytes, with a unique id.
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
    /// Creates a table for at most `capacity` rows, which is below 2^32.
    pub(crate) fn new(capacity: usize) -> io::Result<Self> {
        const { assert!(size_of::<Page<T>>() == PAGE_BYTES) };
        let mut pages = Column::new(compute_page_count(capacity))?;
        pages.append_rows(MIN_GROUP_PAGES);
        let addressing = Addressing::new();
        Ok(Self { pages, addressing, row_count: 0, overflow: BTreeMap::new(), moved_rows: vec![] })
    }

    pub(crate) fn count_rows(&self) -> usize {
        self.row_count
    }

    pub(crate) fn count_pages(&self) -> usize {
        self.pages.len()
    }

    /// Starts loading the tags that a search for `id` reads first.
    #[inline(always)]
    pub(crate) fn prefetch_tags(&self, id: u128) {
        prefetch(self.get_home_bucket(self.addressing.compute_home(id)));
    }

    /// Returns the address of the row in `slot`, for a prefetch. That of an overflow row is arbitrary.
    #[inline(always)]
    pub(crate) fn locate_row(&self, slot: Slot) -> *const T {
        let (bucket_index, row_index) = slot.split_position();
        let page = self.pages.as_ptr().wrapping_add(slot.page_index as usize);
        let bucket = page.cast::<Bucket<T>>().wrapping_add(bucket_index);
        let rows = bucket.wrapping_byte_add(std::mem::offset_of!(Bucket<T>, rows));
        rows.cast::<T>().wrapping_add(row_index)
    }

    #[inline(always)]
    fn get_home_bucket(&self, home: Home) -> &Bucket<T> {
        &self.pages[home.page_index as usize].0[usize::from(home.bucket_index)]
    }

    pub(crate) fn find_row(&self, id: u128) -> Option<Slot> {
        let home = self.addressing.compute_home(id);
        for bucket_index in home.iter_bucket_indexes() {
            let bucket = &self.pages[home.page_index as usize].0[bucket_index];
            let mut matches = bucket.match_rows(home.tag);
            while matches != 0 {
                if bucket.rows[matches.trailing_zeros() as usize].get_id() == id {
                    return Some(home.compose_slot(bucket_index, matches.trailing_zeros()));
                }
                matches &= matches - 1;
            }
            if bucket.count_rows() < BUCKET_ROWS {
                return None;
            }
        }
        let index =
            self.overflow.get(&home.page_index)?.iter().position(|row| row.get_id() == id)?;
        Some(home.compose_slot(PAGE_BUCKETS, index as u32))
    }

    /// Calls `visit` with the row of each of `ids` in order, and overlaps their cache misses.
    #[inline]
    pub(crate) fn find_rows(&self, ids: &[u128], mut visit: impl FnMut(Option<(Slot, &T)>)) {
        let mut homes = [Home::default(); BURST_SIZE];
        let mut candidates = [Slot::default(); BURST_SIZE];
        let mut addresses = [std::ptr::null(); BURST_SIZE];
        for ids in ids.chunks(BURST_SIZE) {
            for ((home, address), &id) in homes.iter_mut().zip(&mut addresses).zip(ids) {
                *home = self.addressing.compute_home(id);
                *address = std::ptr::from_ref(self.get_home_bucket(*home));
            }
            // A prefetch retires only after its page walk, so walks overlap only in a tight loop.
            addresses[..ids.len()].iter().for_each(|&address| prefetch(address));
            for (candidate, &home) in candidates.iter_mut().zip(&homes[..ids.len()]) {
                let matches = self.get_home_bucket(home).match_rows(home.tag);
                let row_index = (matches | 1 << (BUCKET_ROWS - 1)).trailing_zeros();
                *candidate = home.compose_slot(home.bucket_index.into(), row_index);
                if matches == 0 {
                    candidate.position = u32::MAX;
                    continue;
                }
                let row = self.locate_row(*candidate);
                prefetch(row);
                prefetch(row.wrapping_byte_add(size_of::<T>() - 1));
            }
            for (&id, &candidate) in ids.iter().zip(&candidates) {
                if candidate.position != u32::MAX && self[candidate].get_id() == id {
                    visit(Some((candidate, &self[candidate])));
                } else {
                    visit(self.find_row(id).map(|slot| (slot, &self[slot])));
                }
            }
        }
    }

    /// Adds a row whose id is not in the table. The caller keeps within the capacity.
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
        let mut rows = std::mem::take(&mut self.moved_rows);
        for page_index in self.addressing.iter_next_group_pages() {
            for bucket in &mut self.pages[page_index as usize].0 {
                rows.extend_from_slice(&bucket.rows[..bucket.count_rows()]);
                bucket.tags.zero();
            }
            rows.extend(self.overflow.remove(&page_index).into_iter().flatten());
        }
        self.pages.append_rows(1);
        self.addressing.set_page_count(self.pages.len());
        rows.iter().for_each(|row| self.store_row(row));
        rows.clear();
        self.moved_rows = rows;
    }
}

fn compute_page_count(row_count: usize) -> usize {
    row_count.div_ceil(ROWS_PER_PAGE).max(MIN_GROUP_PAGES)
}

impl<T: KeyedRow> Index<Slot> for RowMap<T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, slot: Slot) -> &T {
        let (bucket_index, row_index) = slot.split_position();
        match self.pages[slot.page_index as usize].0.get(bucket_index) {
            Some(bucket) => &bucket.rows[row_index],
            None => get_overflow_row(&self.overflow, slot),
        }
    }
}

impl<T: KeyedRow> IndexMut<Slot> for RowMap<T> {
    #[inline(always)]
    fn index_mut(&mut self, slot: Slot) -> &mut T {
        let (bucket_index, row_index) = slot.split_position();
        match self.pages[slot.page_index as usize].0.get_mut(bucket_index) {
            Some(bucket) => &mut bucket.rows[row_index],
            None => get_overflow_row_mut(&mut self.overflow, slot),
        }
    }
}

#[cold]
fn get_overflow_row<T>(overflow: &BTreeMap<u32, Vec<T>>, slot: Slot) -> &T {
    &overflow[&slot.page_index][slot.position as usize - OVERFLOW_POSITION]
}

#[cold]
fn get_overflow_row_mut<T>(overflow: &mut BTreeMap<u32, Vec<T>>, slot: Slot) -> &mut T {
    let rows = overflow.get_mut(&slot.page_index).expect("no row has moved since the lookup");
    &mut rows[slot.position as usize - OVERFLOW_POSITION]
}
