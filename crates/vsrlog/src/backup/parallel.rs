//! Overlaps the calls on an object store, each of which waits for a round trip or a sync.

use std::sync::{Mutex, OnceLock, PoisonError};

use vsrlog_transport::read_memory_limit;

use super::BackupError;

const MAX_THREAD_COUNT: u64 = 8;
/// A thread holds about 40 MiB in copies of a segment, and a replica in the same control group leaves only an
/// eighth of the limit free.
const LIMIT_BYTES_PER_THREAD: u64 = 512 << 20;

/// Calls `action` with each item, until the first error. Items are taken in order and as they are needed.
pub(super) fn run_in_parallel<T, E: Into<BackupError>>(
    items: impl Iterator<Item = Result<T, E>> + Send,
    action: impl Fn(T) -> Result<(), BackupError> + Sync,
) -> Result<(), BackupError> {
    run_within_limit(read_memory_limit().unwrap_or(u64::MAX), items, action)
}

/// Like [`run_in_parallel`], for items that need too little memory for any limit to matter.
pub(super) fn run_on_all_threads<T>(
    items: impl Iterator<Item = T> + Send,
    action: impl Fn(T) -> Result<(), BackupError> + Sync,
) -> Result<(), BackupError> {
    run_within_limit(u64::MAX, items.map(Ok::<_, BackupError>), action)
}

fn run_within_limit<T, E: Into<BackupError>>(
    memory_limit_bytes: u64,
    items: impl Iterator<Item = Result<T, E>> + Send,
    action: impl Fn(T) -> Result<(), BackupError> + Sync,
) -> Result<(), BackupError> {
    let thread_count = (memory_limit_bytes / LIMIT_BYTES_PER_THREAD).clamp(1, MAX_THREAD_COUNT);
    let (items, first_error) = (Mutex::new(items.fuse()), OnceLock::new());
    let take_item = || items.lock().unwrap_or_else(PoisonError::into_inner).next();
    std::thread::scope(|scope| {
        for _ in 0..thread_count {
            scope.spawn(|| {
                while first_error.get().is_none()
                    && let Some(item) = take_item()
                {
                    if let Err(error) = item.map_err(E::into).and_then(&action) {
                        let _ = first_error.set(error);
                    }
                }
            });
        }
    });
    first_error.into_inner().map_or(Ok(()), Err)
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::thread;
    use std::time::{Duration, Instant};

    use super::*;

    #[test]
    fn thread_count_follows_the_memory_limit() {
        for (limit_mib, expected_count) in [(256, 1), (768, 1), (1_024, 2), (65_536, 8)] {
            let thread_ids = Mutex::new(HashSet::new());
            let deadline = Instant::now() + Duration::from_secs(60);
            run_within_limit(limit_mib << 20, (0..32).map(Ok::<_, BackupError>), |_| {
                thread_ids.lock().unwrap().insert(thread::current().id());
                // Each item sleeps at least once, so that any further thread gets one too.
                loop {
                    thread::sleep(Duration::from_millis(2));
                    if thread_ids.lock().unwrap().len() >= expected_count {
                        return Ok(());
                    }
                    assert!(Instant::now() < deadline, "fewer than {expected_count} threads run");
                }
            })
            .unwrap();
            assert_eq!(thread_ids.into_inner().unwrap().len(), expected_count, "{limit_mib} MiB");
        }
    }
}
