//! Loads a connection's state into the cache before it is used.
//!
//! Among thousands of connections, that state has left the cache since the connection's last packet, and
//! QUIC would miss on one line after another. See `journal/entry-points.md`.

/// Starts to load every cache line of `value`.
#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "std has no safe prefetch")]
pub(crate) fn prefetch_value<T>(value: &T) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    const CACHE_LINE_BYTES: usize = 64;
    let start = std::ptr::from_ref(value).cast::<i8>();
    for offset in (0..size_of::<T>()).step_by(CACHE_LINE_BYTES) {
        // SAFETY: every x86-64 processor has SSE, and a prefetch neither faults nor changes memory.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(start.wrapping_add(offset)) }
    }
}

#[cfg(not(target_arch = "x86_64"))]
pub(crate) fn prefetch_value<T>(_: &T) {}
