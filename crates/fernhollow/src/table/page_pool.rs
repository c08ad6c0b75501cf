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

    /// Returns the memory of the free pages to the kernel. The lowest are reused first, so they share huge pages.
    pub(super) fn release_free_memory(&mut self) {
        let mut pages = self.free_lists.concat();
        pages.sort_unstable();
        for run in pages.chunk_by(|first, second| first + 1 == *second) {
            self.pages.release_rows(run[0] as usize..run[0] as usize + run.len());
        }
        pages.reverse();
        self.free_lists = vec![pages];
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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn release_zeroes_only_free_pages_and_keeps_them_reusable() {
        const PAGE_SIZE: usize = 1 << 16;
        let mut pool = PagePool::<[u8; PAGE_SIZE]>::new().unwrap();
        for _ in 0..6 {
            let page = pool.allocate_page();
            pool[page].fill(1);
        }
        pool.release_pages(vec![4, 1]);
        pool.release_pages(vec![2]);

        pool.release_free_memory();

        for (page, expected) in (0..).zip([1, 0, 0, 1, 0, 1]) {
            assert!(pool[page].iter().all(|&byte| byte == expected), "page {page}");
        }
        assert_eq!([(); 4].map(|()| pool.allocate_page()), [1, 2, 4, 6]);
    }
}
