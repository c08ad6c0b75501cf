//! Commits memory on a background thread, ahead of its use.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Weak, mpsc};

use super::mapping::{HUGE_PAGE_BYTES, Mapping};

/// The committed memory beyond the used part is a quarter of that, within these bounds.
const MIN_LEAD_BYTES: usize = 2 * HUGE_PAGE_BYTES;
const MAX_LEAD_BYTES: usize = 16 * HUGE_PAGE_BYTES;

/// Returns the size that should be committed while `used_bytes` are in use.
pub(super) fn add_lead_bytes(used_bytes: usize) -> usize {
    used_bytes.saturating_add((used_bytes / 4).clamp(MIN_LEAD_BYTES, MAX_LEAD_BYTES))
}

/// Passes requests to a thread, which ends when this is dropped.
pub(super) struct Prefaulter(mpsc::Sender<(Weak<Mapping>, Range<usize>)>);

impl Prefaulter {
    pub(super) fn start() -> io::Result<Self> {
        let (requests, receiver) = mpsc::channel::<(Weak<Mapping>, Range<usize>)>();
        std::thread::Builder::new().name("ledger-prefault".into()).spawn(move || {
            for (mapping, bytes) in receiver {
                // One huge page per call: the call holds the lock that every `mmap` of the process needs.
                for offset in bytes.step_by(HUGE_PAGE_BYTES) {
                    let Some(mapping) = mapping.upgrade() else { break };
                    mapping.commit_huge_page(offset);
                }
            }
        })?;
        Ok(Self(requests))
    }

    /// Commits `bytes` of `mapping`, which start at a huge page. It wakes the thread only if that has
    /// work, because it may preempt the caller.
    pub(super) fn commit_bytes(&self, mapping: &Arc<Mapping>, bytes: Range<usize>) {
        if !bytes.is_empty() {
            self.0.send((Arc::downgrade(mapping), bytes)).expect("the thread has not panicked");
        }
    }
}
