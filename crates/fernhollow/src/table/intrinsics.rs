//! The processor instructions that the compiler does not generate by itself.

#![allow(unsafe_code)]

pub(crate) const CACHE_LINE_BYTES: usize = 64;

/// Starts loading the cache line at `address`, which need not be valid.
#[inline(always)]
pub(crate) fn prefetch<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch has no effect on memory and cannot fault. Every x86-64 processor has SSE.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: a prefetch has no effect on memory and cannot fault.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address.addr(), options(nostack, readonly));
    }
    let _ = address;
}

/// Starts loading all cache lines of `values`.
#[inline(always)]
pub(crate) fn prefetch_slice<T>(values: &[T]) {
    let offsets = (0..size_of_val(values)).step_by(CACHE_LINE_BYTES);
    offsets.for_each(|offset| prefetch(values.as_ptr().wrapping_byte_add(offset)));
}

/// Returns a mask in which bit `i` is set if `values[i] == needle`, without branches.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
pub(super) fn match_values(values: &[u32; 8], needle: u32) -> u32 {
    use std::arch::x86_64::*;
    // SAFETY: every x86-64 processor has SSE2, and the two unaligned 16-byte loads cover exactly the 32
    // bytes of `values`.
    unsafe {
        let needle = _mm_set1_epi32(needle as i32);
        let low = _mm_cmpeq_epi32(_mm_loadu_si128(values.as_ptr().cast()), needle);
        let high = _mm_cmpeq_epi32(_mm_loadu_si128(values.as_ptr().add(4).cast()), needle);
        _mm_movemask_epi8(_mm_packs_epi16(_mm_packs_epi32(low, high), _mm_setzero_si128())) as u32
    }
}

/// Returns a mask in which bit `i` is set if `values[i] == needle`, without branches.
#[cfg(not(target_arch = "x86_64"))]
#[inline(always)]
pub(super) fn match_values(values: &[u32; 8], needle: u32) -> u32 {
    (0..8).fold(0, |mask, index| mask | u32::from(values[index] == needle) << index)
}

/// Returns a mask in which bit `i` is set if `tags[i] == needle`, without branches.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
pub(super) fn match_tags(tags: &[u16; 32], needle: u16) -> u32 {
    use std::arch::x86_64::*;
    // SAFETY: every x86-64 processor has SSE2, and any 64 bytes are four valid vectors.
    unsafe {
        let [first, second, third, fourth] = std::mem::transmute::<[u16; 32], [__m128i; 4]>(*tags);
        let needle = _mm_set1_epi16(needle as i16);
        let match_half = |low, high| {
            let matches =
                _mm_packs_epi16(_mm_cmpeq_epi16(low, needle), _mm_cmpeq_epi16(high, needle));
            _mm_movemask_epi8(matches) as u32
        };
        match_half(first, second) | match_half(third, fourth) << 16
    }
}

/// Returns a mask in which bit `i` is set if `tags[i] == needle`, without branches.
#[cfg(not(target_arch = "x86_64"))]
#[inline(always)]
pub(super) fn match_tags(tags: &[u16; 32], needle: u16) -> u32 {
    (0..32).fold(0, |mask, index| mask | u32::from(tags[index] == needle) << index)
}
