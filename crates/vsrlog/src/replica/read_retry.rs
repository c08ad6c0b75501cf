//! Repeats the opening of a data directory, so that brief read errors need no restart.

use std::path::Path;
use std::time::Duration;

use vsrlog_storage::{DirectoryMetadata, FileDisk, ReplicaIdentity, StorageError};

use super::Replica;

const MAX_ATTEMPT_COUNT: usize = 10;
pub(super) const READ_RETRY_INTERVAL: Duration = Duration::from_secs(1);

impl Replica {
    /// Does [`DirectoryMetadata::read_identity`] for `data_directory`, with the retries of a start.
    pub(crate) fn read_stored_identity(
        data_directory: &Path,
    ) -> Result<Option<ReplicaIdentity>, StorageError> {
        retry_while_unreadable(READ_RETRY_INTERVAL, || {
            DirectoryMetadata::read_identity(&FileDisk::open_unlocked(data_directory)?)
        })
    }
}

/// Calls `open` up to `MAX_ATTEMPT_COUNT` times, `interval` apart, while it finds an unreadable block.
pub(super) fn retry_while_unreadable<T>(
    interval: Duration,
    mut open: impl FnMut() -> Result<T, StorageError>,
) -> Result<T, StorageError> {
    for _ in 1..MAX_ATTEMPT_COUNT {
        match open() {
            Err(StorageError::UnreadableBlock { name, block }) => {
                tracing::warn!("cannot read block {block} of {name}; retrying in {interval:?}");
                std::thread::sleep(interval);
            }
            result => return result,
        }
    }
    open()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_unreadable_blocks_are_retried_up_to_the_limit() {
        for error_count in [0, 3, MAX_ATTEMPT_COUNT] {
            let mut attempt_count = 0;
            let result: Result<(), _> = retry_while_unreadable(Duration::ZERO, || {
                attempt_count += 1;
                Err(match attempt_count <= error_count {
                    true => StorageError::UnreadableBlock { name: String::new(), block: 0 },
                    false => StorageError::NotFormatted,
                })
            });
            assert_eq!(attempt_count, MAX_ATTEMPT_COUNT.min(error_count + 1));
            let is_unreadable = matches!(result, Err(StorageError::UnreadableBlock { .. }));
            assert_eq!(is_unreadable, error_count == MAX_ATTEMPT_COUNT);
        }
    }
}
