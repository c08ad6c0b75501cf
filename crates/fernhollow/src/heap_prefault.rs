//! Commits the allocator's memory on a background thread, ahead of its use.

#![allow(unsafe_code)]

use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::Duration;

use libmimalloc_sys::{mi_free, mi_malloc};
use rustix::mm::{Advice, madvise};
use vsrlog::resources::{CoreRole, ThreadClass};

use crate::allocator::IS_MEMORY_SCARCE;

/// The free memory of the heap that is committed in advance.
const HEAP_LEAD_BYTES: usize = 64 << 20;
/// A smaller process has no lead, which would be a large part of it.
const MIN_PREFAULTED_PROCESS_BYTES: usize = 16 * HEAP_LEAD_BYTES;
/// A larger distance between two leads is another mapping, or an allocation that may stay mostly untouched.
const MAX_SKIPPED_BYTES: usize = 2 * HEAP_LEAD_BYTES;
const HUGE_PAGE_BYTES: usize = 2 << 20;
const PREFAULT_INTERVAL: Duration = Duration::from_millis(100);

/// Starts a thread that commits the heap ahead of its growth, until the process comes near its memory limit. In a virtual
/// machine, the first touch of a huge page can stall `apply` for 10 ms (`journal/payments-day.md`).
pub(crate) fn start_heap_prefaulting() {
    let run_thread = || {
        ThreadClass::Compute.assign_current_thread();
        CoreRole::Background.assign_current_thread();
        let (mut previous_bytes, mut committed_end) = (0, 0);
        while !IS_MEMORY_SCARCE.load(Ordering::Relaxed)
            && let Some(bytes) = read_resident_bytes()
        {
            if bytes
                > std::mem::replace(&mut previous_bytes, bytes).max(MIN_PREFAULTED_PROCESS_BYTES)
            {
                let addresses =
                    include_skipped_addresses(find_free_addresses(), &mut committed_end, bytes);
                // One huge page per call: the call holds the lock that every `mmap` of the process needs.
                for address in addresses.step_by(HUGE_PAGE_BYTES) {
                    let page =
                        std::ptr::without_provenance_mut(address - address % HUGE_PAGE_BYTES);
                    // The time slice must not end during the call, or the lock stays held for another thread's slice.
                    std::thread::yield_now();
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

/// Extends `lead` down to `committed_end`, and advances that. A burst of allocations can overtake the previous lead and
/// leave pages untouched, which `apply` would later fault on.
fn include_skipped_addresses(
    lead: Range<usize>,
    committed_end: &mut usize,
    resident_bytes: usize,
) -> Range<usize> {
    let previous_end = std::mem::replace(committed_end, lead.end.max(*committed_end));
    match lead.start.checked_sub(previous_end) {
        // The memory limit may be only a seventh above `resident_bytes`.
        Some(gap) if gap <= MAX_SKIPPED_BYTES.min(resident_bytes / 32) => previous_end..lead.end,
        _ => lead,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_small_gap_after_the_highest_lead_is_included() {
        let (mut committed_end, to_bytes) = (0, |mib: Range<usize>| mib.start << 20..mib.end << 20);
        for (lead, expected) in [
            (1_000..1_064, 1_000..1_064),
            (500..564, 500..564),
            (1_100..1_164, 1_064..1_164),
            (1_264..1_328, 1_264..1_328),
        ] {
            assert_eq!(
                include_skipped_addresses(to_bytes(lead), &mut committed_end, 2 << 30),
                to_bytes(expected)
            );
        }
    }
}
