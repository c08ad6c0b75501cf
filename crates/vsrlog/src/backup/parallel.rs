//! Overlaps the calls on an object store, each of which waits for a round trip or a sync.

use std::sync::{Mutex, OnceLock, PoisonError};

use super::BackupError;

const THREAD_COUNT: usize = 8;

/// Calls `action` with each item, until the first error. Items are taken in order and as they are needed.
pub(super) fn run_in_parallel<T, E: Into<BackupError>>(
    items: impl Iterator<Item = Result<T, E>> + Send,
    action: impl Fn(T) -> Result<(), BackupError> + Sync,
) -> Result<(), BackupError> {
    let (items, first_error) = (Mutex::new(items.fuse()), OnceLock::new());
    let take_item = || items.lock().unwrap_or_else(PoisonError::into_inner).next();
    std::thread::scope(|scope| {
        for _ in 0..THREAD_COUNT {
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
