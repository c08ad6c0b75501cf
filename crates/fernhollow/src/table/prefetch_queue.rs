//! Collects the addresses that a group of lookups will need, and prefetches them in one burst.
//!
//! A prefetch that misses the TLB does not retire until its page walk ends, which in a virtual machine
//! takes as long as a cache miss. Walks overlap only if their prefetches are in the processor's reorder
//! buffer together, so nothing else may come between them. `journal/ledger-tables.md` has the figures.

use super::intrinsics::prefetch;

const CAPACITY: usize = 512;

pub(crate) struct PrefetchQueue {
    addresses: [*const u8; CAPACITY],
    address_count: usize,
}

impl PrefetchQueue {
    pub(crate) fn new() -> Self {
        Self { addresses: [std::ptr::null(); CAPACITY], address_count: 0 }
    }

    /// Queues the cache line at `address`. A full queue overwrites its oldest address.
    #[inline(always)]
    pub(crate) fn push_address<T>(&mut self, address: *const T) {
        self.addresses[self.address_count % CAPACITY] = address.cast();
        self.address_count += 1;
    }

    /// Starts loading the queued cache lines, and empties the queue.
    #[inline]
    pub(crate) fn issue_prefetches(&mut self) {
        for &address in &self.addresses[..self.address_count.min(CAPACITY)] {
            prefetch(address);
        }
        self.address_count = 0;
    }
}
