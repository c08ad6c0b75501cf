//! Fixed-size pages that many small tables share. Released pages are reused and never unmapped.

use std::io;
use std::ops::{Index, IndexMut};

use zerocopy::FromZeros;

use super::Column;

/// The index of a page in its pool.
pub(super) type PageId = u32;

pub(super) struct PagePool<T> {
    pages: Column<T>,
    /// A released table's list is kept whole, so releasing takes constant time.
    free_lists: Vec<Vec<PageId>>,
}

impl<T: FromZeros + Copy> PagePool<T> {
    pub(super) fn new() -> io::Result<Self> {
        Ok(Self { pages: Column::new()?, free_lists: Vec::new() })
    }

    /// Returns the highest number of pages that have been in use at a time.
    #[cfg(test)]
    pub(super) fn count_pages(&self) -> usize {
        self.pages.len()
    }

    /// Commits the memory of `page_count` pages in the background.
    pub(super) fn reserve_memory(&mut self, page_count: usize) {
        self.pages.reserve_memory(page_count);
    }

    /// Returns a page with unspecified contents.
    pub(super) fn allocate_page(&mut self) -> PageId {
        while let Some(free_list) = self.free_lists.last_mut() {
            if let Some(page) = free_list.pop() {
                return page;
            }
            self.free_lists.pop();
        }
        self.pages.append_rows(1);
        (self.pages.len() - 1) as PageId
    }

    pub(super) fn release_pages(&mut self, pages: Vec<PageId>) {
        self.free_lists.push(pages);
    }
}

impl<T: FromZeros + Copy> Index<PageId> for PagePool<T> {
    type Output = T;

    #[inline]
    fn index(&self, page: PageId) -> &T {
        &self.pages[page as usize]
    }
}

impl<T: FromZeros + Copy> IndexMut<PageId> for PagePool<T> {
    #[inline]
    fn index_mut(&mut self, page: PageId) -> &mut T {
        &mut self.pages[page as usize]
    }
}
