//! The global allocator, set up so that request buffers are not returned to the kernel.

#![allow(unsafe_code)]

use std::sync::atomic::{AtomicBool, Ordering};

use libmimalloc_sys::{mi_collect, mi_option_set_default, mi_option_t};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay` of `mimalloc.h`, for which the bindings have no constant.
const PURGE_DELAY_OPTION: mi_option_t = 15;
/// Ten years. With a negative delay, not even `mi_collect` would return memory.
const PURGE_DELAY_MS: std::ffi::c_long = 3_650 * 86_400_000;

/// Whether the process has been near its memory limit.
pub(crate) static HAS_RELEASED_MEMORY: AtomicBool = AtomicBool::new(false);

/// Sets the options of the allocators. Call it before any thread starts.
pub(crate) fn configure_allocators() {
    retain_freed_memory();
    limit_c_arenas();
}

/// Keeps freed memory mapped. By default mimalloc returns it after one second, and a later 512 KiB
/// batch then takes page faults on the commit path (`journal/ledger-tables.md`). The resident size stays
/// at its peak, unless that is near the replica's memory limit. `MIMALLOC_PURGE_DELAY` overrides this.
fn retain_freed_memory() {
    // SAFETY: the option exists (see the test), and no other thread reads the options yet.
    unsafe { mi_option_set_default(PURGE_DELAY_OPTION, PURGE_DELAY_MS) };
    vsrlog::resources::set_memory_release_hook(|| {
        HAS_RELEASED_MEMORY.store(true, Ordering::Relaxed);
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
