//! Commits the allocator's memory on a background thread, ahead of its use.

#![allow(unsafe_code)]

use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::Duration;

use libmimalloc_sys::{mi_free, mi_malloc};
use rustix::mm::{Advice, madvise};
use vsrlog::resources::ThreadClass;

use crate::allocator::IS_MEMORY_SCARCE;

/// The free memory of the heap that is committed in advance.
const HEAP_LEAD_BYTES: usize = 64 << 20;
/// A smaller process has no lead, which would be a large part of it.
const MIN_PREFAULTED_PROCESS_BYTES: usize = 16 * HEAP_LEAD_BYTES;
const HUGE_PAGE_BYTES: usize = 2 << 20;
const PREFAULT_INTERVAL: Duration = Duration::from_millis(100);

/// Starts a thread that commits the heap ahead of its growth, until the process comes near its memory limit. In a virtual
/// machine, the first touch of a huge page can stall `apply` for 10 ms (`journal/payments-day.md`).
pub(crate) fn start_heap_prefaulting() {
    let run_thread = || {
        ThreadClass::Compute.assign_current_thread();
        let mut previous_bytes = 0;
        while !IS_MEMORY_SCARCE.load(Ordering::Relaxed)
            && let Some(bytes) = read_resident_bytes()
        {
            if bytes
                > std::mem::replace(&mut previous_bytes, bytes).max(MIN_PREFAULTED_PROCESS_BYTES)
            {
                // One huge page per call: the call holds the lock that every `mmap` of the process needs.
                for address in find_free_addresses().step_by(HUGE_PAGE_BYTES) {
                    let page =
                        std::ptr::without_provenance_mut(address - address % HUGE_PAGE_BYTES);
                    // SAFETY: this advice changes no content, whoever uses the page now, and fails if it is not mapped.
                    let _ = unsafe { madvise(page, HUGE_PAGE_BYTES, Advice::LinuxPopulateWrite) };
                }
            }
            std::thread::sleep(PREFAULT_INTERVAL);
        }
    };
    if let Err(error) =
        std::thread::Builder::new().name("heap-prefault".to_owned()).spawn(run_thread)
    {
        tracing::debug!("cannot start the thread that prefaults the heap: {error}");
    }
}

fn read_resident_bytes() -> Option<usize> {
    let text = std::fs::read_to_string("/proc/self/statm").ok()?;
    Some(text.split(' ').nth(1)?.parse::<usize>().ok()? * rustix::param::page_size())
}

/// Returns the free range into which the heap will grow next. It is empty if there is no memory.
fn find_free_addresses() -> Range<usize> {
    // SAFETY: the block is freed once, and never accessed.
    let address = unsafe {
        let block = mi_malloc(HEAP_LEAD_BYTES - HUGE_PAGE_BYTES / 2);
        mi_free(block);
        block.addr()
    };
    address..if address == 0 { 0 } else { address + HEAP_LEAD_BYTES }
}
