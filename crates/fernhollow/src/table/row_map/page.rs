//! The layout of a page: five buckets, each a cache line of tags and an array of rows.

use zerocopy::FromZeros;

use crate::table::intrinsics::{match_tags, prefetch};

pub(super) const PAGE_BYTES: usize = 4_096;
pub(super) const PAGE_BUCKETS: usize = 5;
pub(super) const BUCKET_ROWS: usize = 31;

/// Where the search for an id begins.
#[derive(Clone, Copy, Default)]
pub(crate) struct Home {
    pub(super) page_index: u32,
    pub(super) bucket_index: u16,
    pub(super) tag: u16,
}

/// A full bucket overflows into the next bucket of its page.
#[derive(Clone, Copy, FromZeros)]
#[repr(C, align(4096))]
pub(super) struct Page<T> {
    /// The last element is the bucket's row count.
    tags: [[u16; BUCKET_ROWS + 1]; PAGE_BUCKETS],
    rows: [[T; BUCKET_ROWS]; PAGE_BUCKETS],
}

/// One bucket of a page.
#[derive(Clone, Copy)]
pub(super) struct Bucket<'a, T> {
    tags: &'a [u16; BUCKET_ROWS + 1],
    pub(super) rows: &'a [T; BUCKET_ROWS],
}

/// Starts loading the one or two cache lines of the row at `address`.
#[inline(always)]
pub(super) fn prefetch_row<T>(address: *const T) {
    prefetch(address);
    prefetch(address.wrapping_add(1).wrapping_byte_sub(1));
}

impl<T> Bucket<'_, T> {
    #[inline(always)]
    pub(super) fn count_rows(&self) -> usize {
        self.tags[BUCKET_ROWS].into()
    }

    #[inline(always)]
    pub(super) fn prefetch_tags(&self) {
        prefetch(self.tags);
    }

    /// Starts loading the row that the next insertion writes. A store that misses delays all later ones.
    #[inline(always)]
    pub(super) fn prefetch_free_row(&self) {
        prefetch_row(self.rows.as_ptr().wrapping_add(self.count_rows()));
    }

    /// Returns a bit mask of the rows that have `tag`.
    #[inline(always)]
    pub(super) fn match_rows(&self, tag: u16) -> u32 {
        match_tags(self.tags, tag) & ((1 << self.count_rows()) - 1)
    }
}

impl<T: Copy> Page<T> {
    #[inline(always)]
    pub(super) fn get_bucket(&self, index: usize) -> Bucket<'_, T> {
        Bucket { tags: &self.tags[index], rows: &self.rows[index] }
    }

    /// Returns `false` if the page is full.
    #[inline(always)]
    pub(super) fn try_store_row(&mut self, home: Home, row: &T) -> bool {
        for bucket_index in home.iter_bucket_indexes() {
            let tags = &mut self.tags[bucket_index];
            let row_index = usize::from(tags[BUCKET_ROWS]);
            if row_index < BUCKET_ROWS {
                (tags[row_index], self.rows[bucket_index][row_index]) = (home.tag, *row);
                tags[BUCKET_ROWS] += 1;
                return true;
            }
        }
        false
    }

    /// Moves all rows to the end of `rows`.
    #[inline(always)]
    pub(super) fn take_rows(&mut self, rows: &mut Vec<T>) {
        for (tags, bucket_rows) in self.tags.iter_mut().zip(&self.rows) {
            rows.extend_from_slice(&bucket_rows[..std::mem::take(&mut tags[BUCKET_ROWS]).into()]);
        }
    }
}

impl Home {
    #[inline(always)]
    pub(super) fn iter_bucket_indexes(self) -> impl Iterator<Item = usize> {
        (0..PAGE_BUCKETS).map(move |step| (usize::from(self.bucket_index) + step) % PAGE_BUCKETS)
    }
}
