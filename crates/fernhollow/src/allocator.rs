//! The global allocator, set up so that request buffers are not returned to the kernel unless memory is scarce.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering};

use libmimalloc_sys::{mi_collect, mi_free, mi_malloc_aligned, mi_option_set_default, mi_option_t};
use mimalloc::MiMalloc;

#[global_allocator]
static ALLOCATOR: LedgerAllocator = LedgerAllocator;

/// `mi_option_purge_delay` of `mimalloc.h`, for which the bindings have no constant.
const PURGE_DELAY_OPTION: mi_option_t = 15;
/// Ten years. With a negative delay, not even `mi_collect` would return memory.
const PURGE_DELAY_MS: std::ffi::c_long = 3_650 * 86_400_000;

/// Retained memory and partly used huge pages add up to 250 MiB to a small replica, faster than the release at 7/8 of
/// its limit removes them. From this limit on, the last eighth has room for that (`journal/memory-limits.md`).
const MIN_RETAINING_LIMIT_BYTES: u64 = 2 << 30;

/// Whether the process has a small memory limit, or has been near its limit.
pub(crate) static IS_MEMORY_SCARCE: AtomicBool = AtomicBool::new(false);

/// The sizes that mimalloc serves from pages of 4 MiB, of which each thread has one for each class of sizes. A page
/// stays resident until its last block is freed.
const LARGE_BLOCK_SIZES: RangeInclusive<usize> = 80 << 10..=512 << 10;

#[inline(always)]
fn is_padded(size: usize) -> bool {
    LARGE_BLOCK_SIZES.contains(&size) && IS_MEMORY_SCARCE.load(Ordering::Relaxed)
}

/// Pads each block to a size for which mimalloc uses a separate page. The padding is never touched, and so not resident.
struct PaddingAllocator;

// SAFETY: a larger block satisfies the layout, and mimalloc frees a block by its address alone.
unsafe impl GlobalAlloc for PaddingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let size = layout.size().max(LARGE_BLOCK_SIZES.end() + 1);
        // SAFETY: the alignment of a layout is a power of two.
        unsafe { mi_malloc_aligned(size, layout.align()).cast() }
    }

    unsafe fn dealloc(&self, block: *mut u8, _: Layout) {
        // SAFETY: the caller passes a block of mimalloc.
        unsafe { mi_free(block.cast()) }
    }
}

/// Selects between mimalloc and [`PaddingAllocator`].
struct LedgerAllocator;

// SAFETY: all blocks come from mimalloc, which ignores the previous size of one that it frees or resizes.
unsafe impl GlobalAlloc for LedgerAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: both methods have the contract of this one.
        unsafe {
            if is_padded(layout.size()) {
                PaddingAllocator.alloc(layout)
            } else {
                MiMalloc.alloc(layout)
            }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as in `alloc`.
        unsafe {
            if is_padded(layout.size()) {
                PaddingAllocator.alloc_zeroed(layout)
            } else {
                MiMalloc.alloc_zeroed(layout)
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: as in `alloc`.
        unsafe {
            if is_padded(layout.size()) || is_padded(size) {
                PaddingAllocator.realloc(block, layout, size)
            } else {
                MiMalloc.realloc(block, layout, size)
            }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as in `alloc`.
        unsafe { MiMalloc.dealloc(block, layout) }
    }
}

/// Sets the options of the allocators for a process with `memory_limit_bytes`. Call it before any thread starts.
pub(crate) fn configure_allocators(memory_limit_bytes: Option<u64>) {
    match memory_limit_bytes {
        Some(..MIN_RETAINING_LIMIT_BYTES) => minimize_resident_memory(),
        _ => retain_freed_memory(),
    }
    limit_c_arenas();
}

/// Ends the use of huge pages if `ledger_count` ledgers leave each a small limit. Their threads would each keep partly
/// used ones, 40 MiB for each ledger (`journal/scaling.md`).
#[allow(dead_code, reason = "the examples that include this file run no node")]
pub(crate) fn adapt_to_share(memory_limit_bytes: Option<u64>, ledger_count: usize) {
    if memory_limit_bytes
        .is_some_and(|bytes| bytes / (ledger_count as u64) < MIN_RETAINING_LIMIT_BYTES)
    {
        avoid_fragmentation();
    }
}

/// Returns freed memory at once.
fn minimize_resident_memory() {
    // SAFETY: as in `retain_freed_memory`.
    unsafe { mi_option_set_default(PURGE_DELAY_OPTION, 0) };
    avoid_fragmentation();
}

/// Ends the use of mimalloc's large pages and of the kernel's huge pages, whose free parts stay resident.
fn avoid_fragmentation() {
    if !IS_MEMORY_SCARCE.swap(true, Ordering::Relaxed) {
        // A kernel that refuses this only leaves the heap larger.
        let _ = rustix::thread::disable_transparent_huge_pages(true);
    }
}

/// Keeps freed memory mapped. By default mimalloc returns it after one second, and a later 512 KiB
/// batch then takes page faults on the commit path (`journal/ledger-tables.md`). The resident size stays
/// at its peak, unless that is near the replica's memory limit. `MIMALLOC_PURGE_DELAY` overrides this.
fn retain_freed_memory() {
    // SAFETY: the option exists (see the test), and no other thread reads the options yet.
    unsafe { mi_option_set_default(PURGE_DELAY_OPTION, PURGE_DELAY_MS) };
    vsrlog::resources::set_memory_release_hook(|| {
        avoid_fragmentation();
        // SAFETY: any thread may call this at any time.
        unsafe { mi_collect(true) }
    });
}

/// Bounds the address space of glibc's allocator, which only C libraries use. By default it reserves
/// 64 MiB for each thread, 8 GiB in all, which a limit on address space would deny to the tables.
fn limit_c_arenas() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: this only sets a parameter of the allocator.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 4);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn option_number_names_the_purge_delay() {
        // SAFETY: mimalloc checks the option's range, and no test changes an option.
        let delay_ms = unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY_OPTION) };
        let expected = std::env::var("MIMALLOC_PURGE_DELAY").unwrap_or_else(|_| "1000".to_owned());
        assert_eq!(delay_ms.to_string(), expected);
    }
}
