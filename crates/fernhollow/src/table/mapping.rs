//! Anonymous memory that starts at a huge page, and grows without a copy.

#![allow(unsafe_code)]

use std::ffi::c_void;
use std::io;
use std::ptr::{NonNull, null_mut};
use std::sync::atomic::{AtomicPtr, AtomicUsize, Ordering};

use rustix::mm::{self, MapFlags, ProtFlags};

pub(super) const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Zeroed memory. Its owner alone accesses the contents; other threads may only commit pages.
pub(super) struct Mapping {
    start: AtomicPtr<c_void>,
    size: AtomicUsize,
}

/// Maps `size` bytes, a multiple of [`HUGE_PAGE_BYTES`], at such a multiple.
fn map_aligned(size: usize) -> io::Result<*mut c_void> {
    let padded_size = size.checked_add(HUGE_PAGE_BYTES).ok_or(io::ErrorKind::OutOfMemory)?;
    let protection = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: the kernel chooses an unused address, and only the padding of that range is unmapped.
    unsafe {
        let padded = mm::mmap_anonymous(null_mut(), padded_size, protection, MapFlags::PRIVATE)?;
        let start = padded.map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES));
        let prefix_size = start.addr() - padded.addr();
        if prefix_size > 0 {
            mm::munmap(padded, prefix_size)?;
        }
        mm::munmap(start.byte_add(size), HUGE_PAGE_BYTES - prefix_size)?;
        Ok(start)
    }
}

fn round_size(size: usize) -> io::Result<usize> {
    Ok(size.max(1).checked_next_multiple_of(HUGE_PAGE_BYTES).ok_or(io::ErrorKind::OutOfMemory)?)
}

impl Mapping {
    /// Maps at least `size` bytes.
    pub(super) fn new(size: usize) -> io::Result<Self> {
        let size = round_size(size)?;
        Ok(Self { start: map_aligned(size)?.into(), size: size.into() })
    }

    pub(super) fn get_start(&self) -> NonNull<u8> {
        NonNull::new(self.start.load(Ordering::Relaxed).cast()).expect("a mapping is not at 0")
    }

    pub(super) fn get_size(&self) -> usize {
        self.size.load(Ordering::Acquire)
    }

    /// Grows the mapping by a quarter or more if it has fewer than `size` bytes.
    ///
    /// # Safety
    ///
    /// The caller is the owner, and holds no reference to the contents, which move.
    pub(super) unsafe fn reserve_size(&self, size: usize) -> io::Result<()> {
        let old_size = self.get_size();
        if size <= old_size {
            return Ok(());
        }
        let size = round_size(size.max(old_size + old_size / 4))?;
        // A failed move may have unmapped this range, so it is not unmapped again.
        let start = map_aligned(size)?;
        // SAFETY: both ranges are whole mappings to whose contents no reference exists.
        unsafe { move_pages(self.start.load(Ordering::Relaxed), old_size, start, size)? };
        self.start.store(start, Ordering::Relaxed);
        self.size.store(size, Ordering::Release);
        Ok(())
    }

    /// The advice also applies after the mapping has grown.
    pub(super) fn advise_huge_pages(&self) {
        #[cfg(target_os = "linux")]
        // SAFETY: this advice changes no contents.
        if let Err(error) = unsafe {
            let start = self.start.load(Ordering::Relaxed);
            mm::madvise(start, self.get_size(), mm::Advice::LinuxHugepage)
        } {
            tracing::debug!(%error, "transparent huge pages are unavailable");
        }
    }

    /// Commits the huge page at `offset`, which is below the size. That is only a hint: it fails if
    /// the kernel lacks the call, or if the owner moves the mapping meanwhile.
    pub(super) fn commit_huge_page(&self, offset: usize) {
        assert!(offset < self.get_size(), "offset {offset} is outside the mapping");
        #[cfg(target_os = "linux")]
        // SAFETY: this advice changes no contents, whatever is mapped at the address by now.
        let _ = unsafe {
            let start = self.start.load(Ordering::Relaxed).wrapping_byte_add(offset);
            mm::madvise(start, HUGE_PAGE_BYTES, mm::Advice::LinuxPopulateWrite)
        };
    }
}

/// Returns the whole pages among the `size` bytes at `start` to the kernel. They become zeros, and stay mapped.
///
/// # Safety
///
/// The bytes are in a [`Mapping`], and the caller may overwrite them with zeros.
pub(super) unsafe fn release_pages(start: *mut u8, size: usize) {
    let page_size = rustix::param::page_size();
    let offset = start.addr().next_multiple_of(page_size) - start.addr();
    let size = size.saturating_sub(offset) / page_size * page_size;
    #[cfg(target_os = "linux")]
    // SAFETY: see above. The range was rounded inward, so no other byte changes.
    if let Err(error) = unsafe {
        let start = start.wrapping_add(offset);
        mm::madvise(start.cast(), size, mm::Advice::LinuxDontNeed)
    } {
        tracing::warn!(%error, "cannot return {size} bytes of memory to the kernel");
    }
}

/// Replaces the start of the mapping at `target` with that at `source`, which is unmapped.
///
/// # Safety
///
/// Both are whole mappings to whose contents no reference exists.
unsafe fn move_pages(
    source: *mut c_void,
    source_size: usize,
    target: *mut c_void,
    target_size: usize,
) -> io::Result<()> {
    assert!(source_size <= target_size);
    // SAFETY: see above. Both addresses are aligned, so huge pages move whole.
    #[cfg(target_os = "linux")]
    unsafe {
        let flags = libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED;
        if libc::mremap(source, source_size, target_size, flags, target) == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
    }
    // SAFETY: see above.
    #[cfg(not(target_os = "linux"))]
    unsafe {
        source.cast::<u8>().copy_to_nonoverlapping(target.cast(), source_size);
        mm::munmap(source, source_size)?;
    }
    Ok(())
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: this is the whole mapping, and whoever references its contents keeps `self` alive.
        let _ = unsafe { mm::munmap(*self.start.get_mut(), *self.size.get_mut()) };
    }
}
