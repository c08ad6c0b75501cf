//! The layout of a page: four buckets, each a cache line of tags followed by its rows.

use zerocopy::FromZeros;

use crate::table::intrinsics::{match_tags, prefetch};

pub(super) const PAGE_BYTES: usize = 4_096;
pub(super) const PAGE_BUCKETS: usize = 4;
pub(super) const BUCKET_ROWS: usize = 30;
/// The tags of a bucket fill one cache line. The last element is the bucket's row count.
pub(super) const BUCKET_TAGS: usize = 32;

/// Where the search for an id begins.
#[derive(Clone, Copy, Default)]
pub(super) struct Home {
    pub(super) page_index: u32,
    pub(super) bucket_index: u16,
    pub(super) tag: u16,
}

#[derive(Clone, Copy, FromZeros)]
#[repr(C, align(64))]
pub(super) struct Bucket<T> {
    pub(super) tags: [u16; BUCKET_TAGS],
    pub(super) rows: [T; BUCKET_ROWS],
}

impl<T> Bucket<T> {
    #[inline(always)]
    pub(super) fn count_rows(&self) -> usize {
        self.tags[BUCKET_TAGS - 1].into()
    }

    /// Starts loading the row that the next insertion writes. A store that misses delays all later ones.
    #[inline(always)]
    pub(super) fn prefetch_free_row(&self) {
        prefetch(self.rows.as_ptr().wrapping_add(self.count_rows()));
    }

    /// Returns a bit mask of the rows that have `tag`.
    #[inline(always)]
    pub(super) fn match_rows(&self, tag: u16) -> u32 {
        match_tags(&self.tags, tag) & ((1 << self.count_rows()) - 1)
    }
}

/// A full bucket overflows into the next bucket of its page.
#[derive(Clone, Copy, FromZeros)]
#[repr(C, align(4096))]
pub(super) struct Page<T>(pub(super) [Bucket<T>; PAGE_BUCKETS]);

impl<T: Copy> Page<T> {
    /// Returns `false` if the page is full.
    #[inline(always)]
    pub(super) fn try_store_row(&mut self, home: Home, row: &T) -> bool {
        for bucket_index in home.iter_bucket_indexes() {
            let bucket = &mut self.0[bucket_index];
            let row_index = bucket.count_rows();
            if row_index < BUCKET_ROWS {
                (bucket.tags[row_index], bucket.rows[row_index]) = (home.tag, *row);
                bucket.tags[BUCKET_TAGS - 1] += 1;
                return true;
            }
        }
        false
    }
}

impl Home {
    #[inline(always)]
    pub(super) fn iter_bucket_indexes(self) -> impl Iterator<Item = usize> {
        (0..PAGE_BUCKETS).map(move |step| (usize::from(self.bucket_index) + step) % PAGE_BUCKETS)
    }
}
