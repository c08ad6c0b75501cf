//! An experiment for `journal/ledger-checkpoints.md`: snapshots that read a copy of the totals.
//!
//! `LEDGER_CAPTURE=copy` copies the whole column during capture. `LEDGER_CAPTURE=cow` copies a 4 KiB
//! page before its first change, unless the snapshot has read it already.

#![allow(unsafe_code, clippy::undocumented_unsafe_blocks)]

use std::sync::atomic::{AtomicU8, Ordering};

use crate::ledger::accounts::Totals;

pub(in crate::ledger) const PAGE_ROWS: usize = 128;
const PENDING: u8 = 0;
const BUSY: u8 = 1;
const DONE: u8 = 2;

pub(in crate::ledger) struct Shadow {
    pub(in crate::ledger) states: Box<[AtomicU8]>,
    pub(in crate::ledger) source: usize,
    pub(in crate::ledger) target: usize,
    pub(in crate::ledger) row_count: usize,
}

impl Shadow {
    /// Copies `page` to `target` and returns true, unless another call has copied it.
    #[inline]
    fn copy_page(&self, page: usize, target: *mut Totals) -> bool {
        let Some(state) = self.states.get(page) else { return false };
        loop {
            if state.load(Ordering::Acquire) == DONE {
                return false;
            }
            if state.compare_exchange(PENDING, BUSY, Ordering::Acquire, Ordering::Relaxed).is_ok() {
                let source = (self.source as *const Totals).wrapping_add(page * PAGE_ROWS);
                let row_count = PAGE_ROWS.min(self.row_count - page * PAGE_ROWS);
                unsafe { std::ptr::copy_nonoverlapping(source, target, row_count) };
                state.store(DONE, Ordering::Release);
                return true;
            }
        }
    }

    #[inline]
    pub(in crate::ledger) fn preserve_page(&self, page: usize) {
        self.copy_page(page, (self.target as *mut Totals).wrapping_add(page * PAGE_ROWS));
    }

    pub(super) fn read_page(&self, page: usize, rows: &mut [Totals]) {
        if !self.copy_page(page, rows.as_mut_ptr()) {
            let source = (self.target as *const Totals).wrapping_add(page * PAGE_ROWS);
            rows.copy_from_slice(unsafe { std::slice::from_raw_parts(source, rows.len()) });
        }
    }
}
