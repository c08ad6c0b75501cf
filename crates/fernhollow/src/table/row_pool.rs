//! Large rows that never move, each with one owner. Their memory is committed as that of a column is.

#![allow(unsafe_code)]

use std::io;
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};
use std::ptr::NonNull;
use std::sync::Arc;

use zerocopy::FromZeros;

use super::column::report_failed_growth;
use super::mapping::{HUGE_PAGE_BYTES, Mapping, release_pages};
use super::prefault::{Prefaulter, add_lead_bytes};

const SLAB_BYTES: usize = 10 * HUGE_PAGE_BYTES;

/// Hands out rows from mappings of a fixed size.
pub(crate) struct RowPool<T> {
    slabs: Vec<Arc<Mapping>>,
    row_count: usize,
    reserved_row_count: usize,
    /// The size that is committed or will be, over all slabs.
    requested_bytes: usize,
    prefaulter: Prefaulter,
    row_type: PhantomData<T>,
}

impl<T: FromZeros + Copy> RowPool<T> {
    const SLAB_ROWS: usize = SLAB_BYTES / size_of::<T>();

    pub(crate) fn new() -> io::Result<Self> {
        const { assert!(align_of::<T>() <= 4096 && Self::SLAB_ROWS > 0) };
        let (slabs, prefaulter) = (Vec::new(), Prefaulter::start()?);
        let mut pool = Self {
            slabs,
            row_count: 0,
            reserved_row_count: 0,
            requested_bytes: 0,
            prefaulter,
            row_type: PhantomData,
        };
        pool.commit_bytes(add_lead_bytes(size_of::<T>()))?;
        Ok(pool)
    }

    /// Returns the offset of the row at `index` if the slabs were contiguous.
    fn locate_row(index: usize) -> usize {
        index / Self::SLAB_ROWS * SLAB_BYTES + index % Self::SLAB_ROWS * size_of::<T>()
    }

    /// Returns the number of rows that have been allocated or reserved.
    pub(crate) fn count_rows(&self) -> usize {
        self.row_count.max(self.reserved_row_count)
    }

    /// Commits the memory of `row_count` rows in the background, if the kernel grants it.
    pub(crate) fn reserve_memory(&mut self, row_count: usize) {
        self.reserved_row_count = self.reserved_row_count.max(row_count);
        let _ = self.commit_bytes(Self::locate_row(row_count));
    }

    fn commit_bytes(&mut self, size: usize) -> io::Result<()> {
        while self.requested_bytes < size {
            let (index, start) =
                (self.requested_bytes / SLAB_BYTES, self.requested_bytes % SLAB_BYTES);
            if index == self.slabs.len() {
                self.slabs.push(Arc::new(Mapping::new(SLAB_BYTES)?));
                self.slabs[index].advise_huge_pages();
            }
            let end = (size - index * SLAB_BYTES).min(SLAB_BYTES).next_multiple_of(HUGE_PAGE_BYTES);
            self.prefaulter.commit_bytes(&self.slabs[index], start..end);
            self.requested_bytes += end - start;
        }
        Ok(())
    }

    /// Returns a row of zeros. Panics if the kernel refuses the memory.
    pub(crate) fn allocate_row(&mut self) -> OwnedRow<T> {
        let offset = Self::locate_row(self.row_count);
        let size = add_lead_bytes(offset + size_of::<T>());
        self.commit_bytes(size).unwrap_or_else(|error| report_failed_growth(size, &error));
        self.row_count += 1;
        let slab = Arc::clone(&self.slabs[offset / SLAB_BYTES]);
        // SAFETY: a slab holds `SLAB_ROWS` rows, so the offset is inside it.
        let row = unsafe { slab.get_start().add(offset % SLAB_BYTES).cast() };
        OwnedRow { row, _slab: slab }
    }
}

/// A row of a [`RowPool`], which it may outlive.
pub(crate) struct OwnedRow<T> {
    row: NonNull<T>,
    _slab: Arc<Mapping>,
}

// SAFETY: nothing else accesses the row, so this owns it as a `Box<T>` does.
unsafe impl<T: Send> Send for OwnedRow<T> {}
// SAFETY: as above.
unsafe impl<T: Sync> Sync for OwnedRow<T> {}

impl<T: FromZeros + Copy> OwnedRow<T> {
    /// Returns the row's memory to the kernel until its next use. Its contents become unspecified.
    pub(crate) fn release_memory(&mut self) {
        // SAFETY: the row is in a slab, is borrowed exclusively, and is valid as zeros.
        unsafe { release_pages(self.row.as_ptr().cast(), size_of::<T>()) };
    }
}

impl<T> Deref for OwnedRow<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        // SAFETY: `self` keeps the slab alive, which never moves. The pool handed out this aligned row
        // only once, as zeros, which are a valid `T`.
        unsafe { self.row.as_ref() }
    }
}

impl<T> DerefMut for OwnedRow<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut T {
        // SAFETY: as in `deref`, and `&mut self` excludes every other reference to the row.
        unsafe { self.row.as_mut() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_of_several_slabs_are_distinct_and_outlive_the_pool() {
        let mut pool = RowPool::<[u8; 300_000]>::new().unwrap();
        let mut rows: Vec<_> = (0..200).map(|_| pool.allocate_row()).collect();
        assert!(pool.slabs.len() <= 4, "{} slabs", pool.slabs.len());
        drop(pool);
        for (index, row) in rows.iter_mut().enumerate() {
            assert_eq!((row[0], row[row.len() - 1]), (0, 0));
            row.fill(index as u8 + 1);
        }
        for (index, row) in rows.iter().enumerate() {
            assert_eq!([row[0], row[row.len() - 1]], [index as u8 + 1; 2]);
        }
    }
}
