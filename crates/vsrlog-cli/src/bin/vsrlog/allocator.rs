//! Configures the C library's allocator, so that a replica stays within its memory limit.

#![allow(unsafe_code)]

/// Makes glibc return a block of the size of a history segment to the kernel when it is freed. By default, the first
/// such block raises the threshold up to 32 MiB, and the arena of each thread then retains several segments.
pub(crate) fn configure_allocator() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: these calls only set parameters of the allocator.
    unsafe {
        const MMAP_THRESHOLD_BYTES: libc::c_int = 2 << 20;
        libc::mallopt(libc::M_MMAP_THRESHOLD, MMAP_THRESHOLD_BYTES);
        // The dynamic thresholds, which the first call disables, have this ratio too.
        libc::mallopt(libc::M_TRIM_THRESHOLD, 2 * MMAP_THRESHOLD_BYTES);
    }
}
