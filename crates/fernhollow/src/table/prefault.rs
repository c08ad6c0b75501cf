//! Commits the memory of a column on a background thread, ahead of its use.

use std::io;
use std::sync::{Arc, mpsc};

use memmap2::MmapRaw;

pub(super) const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Passes requests to the thread of one column. The thread ends with the last clone.
#[derive(Clone)]
pub(crate) struct Prefaulter {
    row_size: usize,
    mapping_size: usize,
    /// The latest value that this clone has sent.
    requested_bytes: usize,
    /// Carries the offset up to which the thread commits memory.
    requests: mpsc::Sender<usize>,
}

impl Prefaulter {
    /// Asks for huge pages in `mapping`, which holds rows of `row_size` bytes, and starts the thread.
    pub(super) fn start(mapping: &Arc<MmapRaw>, row_size: usize) -> io::Result<Self> {
        advise_huge_pages(mapping);
        let (mapping, mapping_size) = (Arc::clone(mapping), mapping.len());
        let (requests, receiver) = mpsc::channel();
        std::thread::Builder::new()
            .name("ledger-prefault".into())
            .spawn(move || serve_commit_requests(&mapping, &receiver))?;
        Ok(Self { row_size, mapping_size, requested_bytes: 0, requests })
    }

    /// Commits the memory of the first `row_count` rows in the background.
    pub(crate) fn commit_rows(&mut self, row_count: usize) {
        self.commit_bytes(row_count.saturating_mul(self.row_size));
    }

    /// Wakes the thread only if it has work, because it may preempt the caller.
    pub(super) fn commit_bytes(&mut self, size: usize) {
        let size = size.min(self.mapping_size).next_multiple_of(HUGE_PAGE_BYTES);
        if size > self.requested_bytes {
            self.requested_bytes = size;
            // The thread has ended if the kernel cannot commit ahead. Rows then fault in on first use.
            let _ = self.requests.send(size);
        }
    }
}

fn serve_commit_requests(mapping: &MmapRaw, requests: &mpsc::Receiver<usize>) {
    let mut committed_bytes = 0;
    for end in requests {
        // One huge page per call: the call holds the lock that every `mmap` of the process needs.
        while committed_bytes < end {
            if let Err(error) = commit_huge_page(mapping, committed_bytes) {
                tracing::debug!(%error, "cannot commit ledger memory ahead of its use");
                return;
            }
            committed_bytes += HUGE_PAGE_BYTES;
        }
    }
}

#[cfg(target_os = "linux")]
fn advise_huge_pages(mapping: &MmapRaw) {
    if let Err(error) = mapping.advise(memmap2::Advice::HugePage) {
        tracing::debug!(%error, "transparent huge pages are unavailable");
    }
}

#[cfg(target_os = "linux")]
pub(super) fn commit_huge_page(mapping: &MmapRaw, offset: usize) -> io::Result<()> {
    mapping.advise_range(memmap2::Advice::PopulateWrite, offset, HUGE_PAGE_BYTES)
}

#[cfg(not(target_os = "linux"))]
fn advise_huge_pages(_: &MmapRaw) {}

#[cfg(not(target_os = "linux"))]
pub(super) fn commit_huge_page(_: &MmapRaw, _: usize) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
