//! An array that never moves and does not take page faults as it grows.
//!
//! A column reserves address space for its maximum length and asks for huge pages. Memory is
//! committed only a little ahead of the length, by a background thread: the first touch of a huge
//! page takes longer than a whole batch of transfers. `journal/ledger-tables.md` has the figures.

#![allow(unsafe_code)]

use std::io;
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};
use std::ptr::NonNull;
use std::sync::Arc;

use memmap2::{MmapOptions, MmapRaw};
use zerocopy::FromZeros;

use super::prefault::{HUGE_PAGE_BYTES, Prefaulter, commit_huge_page};

/// The committed memory beyond the length is a quarter of the length, within these bounds.
const MIN_LEAD_BYTES: usize = 2 * HUGE_PAGE_BYTES;
const MAX_LEAD_BYTES: usize = 16 * HUGE_PAGE_BYTES;

/// An array of at most `capacity` rows.
pub(crate) struct Column<T> {
    /// The start of `mapping`, cached to save a load on each access.
    start: NonNull<u8>,
    row_count: usize,
    capacity: usize,
    /// The length in bytes at which more memory is requested.
    next_request_bytes: usize,
    prefaulter: Prefaulter,
    mapping: Arc<MmapRaw>,
    row_type: PhantomData<T>,
}

// SAFETY: `start` points into a mapping whose contents only this column accesses, so the column owns
// its rows as a `Vec<T>` does. The background thread passes addresses to the kernel and never reads or
// writes the contents.
unsafe impl<T: Send> Send for Column<T> {}
// SAFETY: as above; a shared column yields only shared rows.
unsafe impl<T: Sync> Sync for Column<T> {}

impl<T: FromZeros + Copy> Column<T> {
    /// Reserves address space for `capacity` rows and starts the background thread.
    pub(crate) fn new(capacity: usize) -> io::Result<Self> {
        const { assert!(align_of::<T>() <= 4096) };
        let size = capacity
            .max(1)
            .checked_mul(size_of::<T>())
            .and_then(|size| size.checked_next_multiple_of(HUGE_PAGE_BYTES))
            .ok_or(io::ErrorKind::OutOfMemory)?;
        let mapping = MmapOptions::new().len(size).no_reserve_swap().map_anon()?;
        let mapping = Arc::new(MmapRaw::from(mapping));
        let mut column = Self {
            start: NonNull::new(mapping.as_mut_ptr()).ok_or(io::ErrorKind::OutOfMemory)?,
            row_count: 0,
            capacity,
            next_request_bytes: 0,
            prefaulter: Prefaulter::start(&mapping, size_of::<T>())?,
            mapping,
            row_type: PhantomData,
        };
        column.request_memory(0);
        Ok(column)
    }

    /// Appends `row_count` rows and returns them. They are zero bytes, unless the column has been
    /// cleared. The caller keeps within the capacity.
    #[inline]
    pub(crate) fn append_rows(&mut self, row_count: usize) -> &mut [T] {
        let first_row = self.row_count;
        assert!(
            row_count <= self.capacity - first_row,
            "a column of {} rows is full",
            self.capacity
        );
        self.row_count += row_count;
        if self.row_count * size_of::<T>() >= self.next_request_bytes {
            self.request_memory(first_row);
        }
        // SAFETY: as in `deref`. The reference covers only the new rows, which nothing else has.
        unsafe {
            let start = self.start.cast::<T>().add(first_row);
            std::slice::from_raw_parts_mut(start.as_ptr(), row_count)
        }
    }

    /// Removes all rows. Their memory stays committed.
    pub(crate) fn clear_rows(&mut self) {
        self.row_count = 0;
    }

    /// Commits the memory of the first `row_count` rows in the background.
    pub(crate) fn reserve_memory(&mut self, row_count: usize) {
        self.prefaulter.commit_rows(row_count);
    }

    /// Returns a handle that commits memory while another thread uses the column.
    pub(crate) fn clone_prefaulter(&self) -> Prefaulter {
        self.prefaulter.clone()
    }

    #[cold]
    fn request_memory(&mut self, first_new_row: usize) {
        let used_bytes = self.row_count * size_of::<T>();
        // The background thread cannot stay ahead of a bulk load, whose threads would then all take
        // page faults at once. In a virtual machine that stalls every other process too.
        let first_new_page = first_new_row * size_of::<T>() / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
        if used_bytes - first_new_page > MAX_LEAD_BYTES {
            // After an error, rows fault in on first use.
            let _ = (first_new_page..used_bytes)
                .step_by(HUGE_PAGE_BYTES)
                .try_for_each(|offset| commit_huge_page(&self.mapping, offset));
        }
        let lead_bytes = (used_bytes / 4).clamp(MIN_LEAD_BYTES, MAX_LEAD_BYTES);
        self.next_request_bytes = used_bytes + HUGE_PAGE_BYTES;
        self.prefaulter.commit_bytes(used_bytes + lead_bytes);
    }
}

impl<T: FromZeros + Copy> Deref for Column<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        // SAFETY: the mapping is page-aligned, lives as long as `self`, and holds `capacity` rows,
        // which is at least `row_count`. Each row is either all zeros, which is a valid `T`, or was
        // written as a `T`.
        unsafe { std::slice::from_raw_parts(self.start.as_ptr().cast(), self.row_count) }
    }
}

impl<T: FromZeros + Copy> DerefMut for Column<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        // SAFETY: as in `deref`, and `&mut self` excludes every other reference to the rows.
        unsafe { std::slice::from_raw_parts_mut(self.start.as_ptr().cast(), self.row_count) }
    }
}

/// Hands out the rows of a column, each to one owner.
pub(crate) struct RowPool<T> {
    /// Its rows are accessed only through their owners.
    column: Column<T>,
}

impl<T: FromZeros + Copy> RowPool<T> {
    /// Creates a pool of `capacity` rows.
    pub(crate) fn new(capacity: usize) -> io::Result<Self> {
        Ok(Self { column: Column::new(capacity)? })
    }

    /// Commits the memory of `row_count` rows in the background.
    pub(crate) fn reserve_memory(&mut self, row_count: usize) {
        self.column.reserve_memory(row_count);
    }

    /// Returns a row of zeros.
    pub(crate) fn allocate_row(&mut self) -> OwnedRow<T> {
        OwnedRow {
            row: NonNull::from(&mut self.column.append_rows(1)[0]),
            _mapping: Arc::clone(&self.column.mapping),
        }
    }
}

/// A row of a [`RowPool`], which it may outlive.
pub(crate) struct OwnedRow<T> {
    row: NonNull<T>,
    _mapping: Arc<MmapRaw>,
}

// SAFETY: nothing else accesses the row, so this owns it as a `Box<T>` does.
unsafe impl<T: Send> Send for OwnedRow<T> {}
// SAFETY: as above.
unsafe impl<T: Sync> Sync for OwnedRow<T> {}

impl<T> Deref for OwnedRow<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        // SAFETY: `self` keeps the mapping alive. The pool created a reference to this row only once,
        // and never clears or dereferences its column.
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
    fn rows_keep_their_values_while_memory_is_committed_ahead() {
        let row_count = 3 * HUGE_PAGE_BYTES / 8 + 1;
        let mut column = Column::<u64>::new(row_count).unwrap();
        for expected_index in 0..row_count {
            assert_eq!(column.append_rows(1), [0]);
            column[expected_index] = expected_index as u64;
        }
        assert!(column.iter().copied().eq(0..row_count as u64));
    }

    #[test]
    fn capacity_beyond_the_address_space_is_an_error() {
        assert!(Column::<u64>::new(usize::MAX).is_err());
        assert!(Column::<u64>::new(usize::MAX / 32).is_err());
    }
}
