//! An array that grows without copies and without page faults.
//!
//! A column asks for huge pages, and the kernel moves those when it needs more address space. Memory is
//! committed only a little ahead of the length, by a background thread: the first touch of a huge
//! page takes longer than a whole batch of transfers. `journal/ledger-tables.md` has the figures.

#![allow(unsafe_code)]

use std::io;
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};
use std::ptr::NonNull;
use std::sync::Arc;

use zerocopy::FromZeros;

use super::mapping::{HUGE_PAGE_BYTES, Mapping, release_pages};
use super::parallel::run_in_parallel;
use super::prefault::{Prefaulter, add_lead_bytes};

/// An array of rows.
pub(crate) struct Column<T> {
    /// The start of `mapping`, cached to save a load on each access.
    start: NonNull<u8>,
    row_count: usize,
    /// The length in bytes at which more memory is requested. The mapping is at least this large.
    next_request_bytes: usize,
    /// The size that is committed, or will be.
    requested_bytes: usize,
    /// `None` if only the pages that are written take memory.
    prefaulter: Option<Prefaulter>,
    mapping: Arc<Mapping>,
    row_type: PhantomData<T>,
}

// SAFETY: `start` points into a mapping whose contents only this column accesses, so the column owns
// its rows as a `Vec<T>` does. The background thread passes addresses to the kernel and never reads or
// writes the contents.
unsafe impl<T: Send> Send for Column<T> {}
// SAFETY: as above; a shared column yields only shared rows.
unsafe impl<T: Sync> Sync for Column<T> {}

/// Like a failed allocation of a `Vec`, this cannot be handled inside a request.
#[cold]
pub(super) fn report_failed_growth(size: usize, error: &io::Error) -> ! {
    panic!("cannot map {size} bytes of memory for a table of the ledger: {error}")
}

impl<T: FromZeros> Column<T> {
    /// Creates an empty column and starts its background thread.
    pub(crate) fn new() -> io::Result<Self> {
        let column = Self { prefaulter: Some(Prefaulter::start()?), ..Self::new_sparse()? };
        column.mapping.advise_huge_pages();

        Ok(column)
    }

    /// Creates an empty column in which only the 4 KiB pages that are written take memory.
    pub(crate) fn new_sparse() -> io::Result<Self> {
        const { assert!(align_of::<T>() <= 4096 && !std::mem::needs_drop::<T>()) };
        let mapping = Arc::new(Mapping::new(0)?);
        Ok(Self {
            start: mapping.get_start(),
            row_count: 0,
            next_request_bytes: 0,
            requested_bytes: 0,
            prefaulter: None,
            mapping,
            row_type: PhantomData,
        })
    }

    /// Appends `row_count` rows and returns them. They are zero bytes, unless the column has been
    /// cleared. Panics if the kernel refuses the memory.
    #[inline]
    pub(crate) fn append_rows(&mut self, row_count: usize) -> &mut [T] {
        let first_row = self.row_count;
        let end_row = first_row.saturating_add(row_count);
        let used_bytes = end_row.saturating_mul(size_of::<T>());
        if used_bytes >= self.next_request_bytes {
            self.request_memory(used_bytes);
        }
        self.row_count = end_row;
        &mut self[first_row..]
    }

    /// Extends the column to `row_count` rows for a bulk load, and commits their memory on several threads.
    ///
    /// One background thread could not stay ahead of such a load, and threads that write to random rows
    /// would all zero the same huge page at once.
    pub(crate) fn extend_for_load(&mut self, row_count: usize) -> io::Result<()> {
        let (start, end) = (self.requested_bytes, row_count.saturating_mul(size_of::<T>()));
        self.reserve_address_space(add_lead_bytes(end))?;
        let page_count = end.saturating_sub(start).div_ceil(HUGE_PAGE_BYTES);
        let mapping = &self.mapping;
        run_in_parallel(page_count, |(): &mut (), index| {
            // SAFETY: the byte is in the mapping and has never been part of a row, so it is zero and
            // unreferenced. Unlike advice to commit it, a fault does not block the process's `mmap` calls.
            unsafe { mapping.get_start().add(start + index * HUGE_PAGE_BYTES).write_volatile(0) };
            io::Result::Ok(())
        })?;
        self.requested_bytes += page_count * HUGE_PAGE_BYTES;
        self.append_rows(row_count - self.row_count);
        Ok(())
    }

    /// Removes all rows. Their memory stays committed.
    pub(crate) fn clear_rows(&mut self) {
        self.row_count = 0;
    }

    /// Returns the memory of the rows at `indexes` to the kernel. Their contents become unspecified.
    pub(crate) fn release_rows(&mut self, indexes: std::ops::Range<usize>) {
        let rows = &mut self[indexes];
        // SAFETY: the rows are in the mapping, are borrowed exclusively, and are valid as zeros.
        unsafe { release_pages(rows.as_mut_ptr().cast(), size_of_val(rows)) };
    }

    /// Removes all rows, and returns their memory and that of earlier ones to the kernel.
    pub(crate) fn release_memory(&mut self) {
        self.clear_rows();
        // SAFETY: this is the whole mapping, and `&mut self` excludes every reference to its rows.
        unsafe { release_pages(self.start.as_ptr(), self.mapping.get_size()) };
    }

    /// Commits the memory of the first `row_count` rows in the background, if the kernel grants it.
    pub(crate) fn reserve_memory(&mut self, row_count: usize) {
        let _ = self.commit_bytes(row_count.saturating_mul(size_of::<T>()));
    }

    fn reserve_address_space(&mut self, size: usize) -> io::Result<()> {
        // SAFETY: the column owns the mapping, and `&mut self` excludes every reference to its rows.
        unsafe { self.mapping.reserve_size(size)? };
        self.start = self.mapping.get_start();
        Ok(())
    }

    fn commit_bytes(&mut self, size: usize) -> io::Result<()> {
        self.reserve_address_space(size)?;
        let bytes = self.requested_bytes..size.next_multiple_of(HUGE_PAGE_BYTES);
        self.requested_bytes = self.requested_bytes.max(bytes.end);
        if let Some(prefaulter) = &self.prefaulter {
            prefaulter.commit_bytes(&self.mapping, bytes);
        }
        Ok(())
    }

    #[cold]
    fn request_memory(&mut self, used_bytes: usize) {
        let size = add_lead_bytes(used_bytes);
        self.commit_bytes(size).unwrap_or_else(|error| report_failed_growth(size, &error));
        self.next_request_bytes = (used_bytes + HUGE_PAGE_BYTES).min(used_bytes.midpoint(size));
    }
}

impl<T: FromZeros> Deref for Column<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        // SAFETY: the mapping is page-aligned, lives as long as `self`, moves only under `&mut self`,
        // and holds `row_count` rows. Each row is either all zeros, which is a valid `T`, or was
        // written as a `T`.
        unsafe { std::slice::from_raw_parts(self.start.as_ptr().cast(), self.row_count) }
    }
}

impl<T: FromZeros> DerefMut for Column<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        // SAFETY: as in `deref`, and `&mut self` excludes every other reference to the rows.
        unsafe { std::slice::from_raw_parts_mut(self.start.as_ptr().cast(), self.row_count) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_keep_their_values_while_the_column_grows() {
        let row_count = 12 * HUGE_PAGE_BYTES / 8 + 1;
        for mut column in [Column::<u64>::new().unwrap(), Column::new_sparse().unwrap()] {
            for expected_index in 0..row_count {
                assert_eq!(column.append_rows(1), [0]);
                column[expected_index] = expected_index as u64;
            }
            column.extend_for_load(2 * row_count).unwrap();
            assert!(column[..row_count].iter().copied().eq(0..row_count as u64));
            assert!(column[row_count..].iter().all(|&row| row == 0));
            assert!(column.as_ptr().addr().is_multiple_of(HUGE_PAGE_BYTES));
            assert!(column.mapping.get_size() < 2 * size_of_val(&*column));
        }
    }

    #[test]
    fn load_beyond_the_address_space_is_an_error() {
        let mut column = Column::<u64>::new().unwrap();
        column.append_rows(1)[0] = 7;
        assert!(column.extend_for_load(usize::MAX).is_err());
        assert!(column.extend_for_load(usize::MAX / 32).is_err());
        assert_eq!(*column, [7]);
    }
}
