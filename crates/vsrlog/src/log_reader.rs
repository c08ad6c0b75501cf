//! Reads the log of a stopped replica.

use std::path::Path;
use std::sync::Arc;

use vsrlog_core::checkpoint::CheckpointDescriptor;
use vsrlog_core::entry::{Entry, LogHead};
use vsrlog_core::types::OpNumber;
use vsrlog_storage::{FileDisk, LogIterator, StorageError};

/// Opens the log in `data_directory` without changing it. Fails while a replica runs there.
pub fn read_log(data_directory: impl AsRef<Path>) -> Result<LogReader, StorageError> {
    let disk = FileDisk::open_read_only(data_directory)?;
    Ok(LogReader { entries: LogIterator::open(Arc::new(disk))? })
}

/// The verified entries of a log, in op order, from the first one that is not trimmed. They are
/// read from disk as they are needed.
///
/// Only entries of kind [`Request`](crate::EntryKind::Request) reach the state machine. No replica
/// can start on the directory while the reader exists.
pub struct LogReader {
    entries: LogIterator,
}

impl LogReader {
    /// Returns the last entry's position.
    pub fn get_head(&self) -> LogHead {
        self.entries.get_stored_state().head
    }

    /// Returns the op before the first entry.
    pub fn get_trimmed_op(&self) -> OpNumber {
        self.entries.get_stored_state().trimmed_op
    }

    /// Returns the latest checkpoint, which is at op 0 if there is none.
    pub fn get_checkpoint(&self) -> CheckpointDescriptor {
        self.entries.get_stored_state().checkpoint
    }

    /// Returns the highest op that the log records as committed. Later entries may or may not be.
    pub fn get_commit(&self) -> OpNumber {
        self.entries.get_stored_state().commit
    }
}

impl Iterator for LogReader {
    type Item = Result<Entry, StorageError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.entries.next()
    }
}
