//! The layout of a page: three buckets, each a cache line of tags followed by its rows.

use zerocopy::FromZeros;

use crate::table::intrinsics::match_tags;

pub(super) const PAGE_BYTES: usize = 4_096;
pub(super) const PAGE_BUCKETS: usize = 3;
pub(super) const BUCKET_ROWS: usize = 29;
/// The tags of a bucket fill one cache line. The last element is the bucket's row count.
pub(super) const BUCKET_TAGS: usize = 32;

/// The location of a row. It is valid until [`RowMap::count_pages`] changes.
#[derive(Clone, Copy, Default)]
pub(crate) struct Slot {
    pub(super) page_index: u32,
    /// `BUCKET_TAGS * bucket_index + row_index`, or an index into the overflow rows after that.
    pub(super) position: u32,
}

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

    #[inline(always)]
    pub(super) fn compose_slot(self, bucket_index: usize, row_index: u32) -> Slot {
        let position = (bucket_index * BUCKET_TAGS) as u32 + row_index;
        Slot { page_index: self.page_index, position }
    }
}

impl Slot {
    /// Returns the bucket index and the row index.
    #[inline(always)]
    pub(super) fn split_position(self) -> (usize, usize) {
        (self.position as usize / BUCKET_TAGS, self.position as usize % BUCKET_TAGS)
    }
}
