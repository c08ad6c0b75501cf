//! Commits memory on a background thread, ahead of its use.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use vsrlog::resources::{CoreRole, PoolOptions, ThreadClass, ThreadPool};

use super::mapping::{HUGE_PAGE_BYTES, Mapping};

/// The committed memory beyond the used part is a quarter of that, within these bounds.
const MIN_LEAD_BYTES: usize = 2 * HUGE_PAGE_BYTES;
const MAX_LEAD_BYTES: usize = 16 * HUGE_PAGE_BYTES;
/// The lead hides a start of the thread.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns the size that should be committed while `used_bytes` are in use. A small table at most triples, because a
/// node may have hundreds of ledgers.
pub(super) fn add_lead_bytes(used_bytes: usize) -> usize {
    let lead_bytes = (used_bytes / 4).clamp(MIN_LEAD_BYTES, MAX_LEAD_BYTES);
    used_bytes.saturating_add(lead_bytes.min(used_bytes.saturating_mul(2)))
}

/// Passes requests to a thread, which exists only while a table grows.
pub(super) struct Prefaulter(ThreadPool);

impl Prefaulter {
    pub(super) fn start() -> io::Result<Self> {
        let options = PoolOptions::new("ledger-prefault", ThreadClass::Compute, 1)
            .with_core_roles(|_| CoreRole::Background);
        ThreadPool::new(options.mark_optional().with_idle_timeout(IDLE_TIMEOUT)).map(Self)
    }

    /// Commits `bytes` of `mapping`, which start at a huge page. It wakes the thread only if that has
    /// work, because it may preempt the caller.
    pub(super) fn commit_bytes(&self, mapping: &Arc<Mapping>, bytes: Range<usize>) {
        if !bytes.is_empty() {
            let mapping = Arc::downgrade(mapping);
            self.0.queue_task(move || {
                // One huge page per call: the call holds the lock that every `mmap` of the process needs.
                for offset in bytes.step_by(HUGE_PAGE_BYTES) {
                    let Some(mapping) = mapping.upgrade() else { break };
                    // The time slice must not end during the call, or the lock stays held for another thread's slice.
                    std::thread::yield_now();
                    mapping.commit_huge_page(offset);
                }
            });
        }
    }
}
