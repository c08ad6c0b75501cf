//! Read-only access to the log of a stopped replica, for verification and inspection.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use vsrlog_format::entry::Entry;
use vsrlog_format::storage::{ReadCommand, ReadOutcome, StoredState};
use vsrlog_format::types::OpNumber;

use crate::disk::Disk;
use crate::error::StorageError;
use crate::open::list_storage_files;
use crate::preserved_log::PreservedLogs;
use crate::reader::LogReader;
use crate::recovery::{RecoveredLog, recover_log};
use crate::superblock::SuperblockFiles;

/// The entries that a restart would find, from the first that is not trimmed, committed or not. It
/// never writes.
///
/// Each damaged range yields one [`StorageError::DamagedEntries`], and iteration continues after
/// it. Any other error is the last item.
pub struct LogIterator {
    stored_state: StoredState,
    reader: LogReader,
    /// The op after the buffered entries.
    next_op: OpNumber,
    buffered_entries: VecDeque<Entry>,
}

impl LogIterator {
    /// Scans the log on `disk`, whichever replica it belongs to.
    pub fn open(disk: Arc<dyn Disk>) -> Result<Self, StorageError> {
        let file_names = list_storage_files(&*disk)?;
        if file_names.is_empty() {
            return Err(StorageError::NotFormatted);
        }
        let (superblock_files, superblock) = SuperblockFiles::read_copies(&*disk)?;
        let log = recover_log(&disk, &file_names, &superblock_files, superblock, None, false)?;
        Ok(Self::from_log(disk, log))
    }

    pub(crate) fn from_log(disk: Arc<dyn Disk>, log: RecoveredLog) -> Self {
        Self {
            stored_state: log.to_stored_state(),
            reader: LogReader::new(disk, log.index),
            next_op: log.sync_point.start.trimmed_op + 1,
            buffered_entries: VecDeque::new(),
        }
    }

    /// Continues at `op`, or at the first op that is not trimmed if that is later.
    pub fn seek_to_op(&mut self, op: OpNumber) {
        self.next_op = op.max(self.stored_state.trimmed_op + 1);
        self.buffered_entries.clear();
    }

    /// Returns the state that a restart would find.
    pub fn get_stored_state(&self) -> &StoredState {
        &self.stored_state
    }

    /// Returns the [preserved ops](crate::LogWriter::list_preserved_ops) of the directory, which it does not yield.
    pub fn read_preserved_ops(&self) -> Result<Vec<RangeInclusive<OpNumber>>, StorageError> {
        let mut ranges = self.create_reader_with_preserved_log()?.preserved_logs.list_ops();
        ranges.retain(|ops| !ops.is_empty());
        Ok(ranges)
    }

    /// Returns the ops at the end of each preserved log and of the current one that are not recorded as committed.
    pub fn read_unconfirmed_ops(&self) -> Result<Vec<RangeInclusive<OpNumber>>, StorageError> {
        let mut ranges =
            self.create_reader_with_preserved_log()?.preserved_logs.list_unconfirmed_ops();
        let StoredState { commit, head, .. } = self.stored_state;
        ranges.extend((commit < head.op).then(|| commit + 1..=head.op));
        Ok(ranges)
    }

    /// Reads the preserved ops, and returns those that are damaged.
    pub fn list_damaged_preserved_ops(
        &self,
    ) -> Result<Vec<RangeInclusive<OpNumber>>, StorageError> {
        let (mut reader, mut damaged_ops) = (self.create_reader_with_preserved_log()?, Vec::new());
        for ops in reader.preserved_logs.list_ops() {
            let (mut first_op, last_op) = ops.into_inner();
            while first_op <= last_op {
                let command = ReadCommand { id: 0, first_op, last_op, max_bytes: usize::MAX };
                let end_op = match reader.read_entries(&command)? {
                    ReadOutcome::Entries(entries) => {
                        first_op = entries.get_last_op() + 1;
                        continue;
                    }
                    ReadOutcome::Damaged(ops) => last_op.min(*ops.end()),
                    ReadOutcome::Truncated => last_op,
                };
                damaged_ops.push(first_op..=end_op);
                first_op = end_op + 1;
            }
        }
        Ok(damaged_ops)
    }

    /// Like [`Self::create_reader`], but the reader also returns the preserved ops.
    pub fn create_reader_with_preserved_log(&self) -> Result<LogReader, StorageError> {
        let mut reader = self.create_reader();
        reader.preserved_logs =
            PreservedLogs::open_read_only(&*self.reader.disk, self.stored_state.trimmed_op)?;
        Ok(reader)
    }

    /// Returns a reader for random access to the same log.
    pub fn create_reader(&self) -> LogReader {
        self.reader.clone()
    }
}

impl Iterator for LogIterator {
    type Item = Result<Entry, StorageError>;

    fn next(&mut self) -> Option<Self::Item> {
        let (first_op, last_op) = (self.next_op, self.stored_state.head.op);
        if self.buffered_entries.is_empty() && first_op <= last_op {
            let command = ReadCommand { id: 0, first_op, last_op, max_bytes: usize::MAX };
            match self.reader.read_entries(&command) {
                Ok(ReadOutcome::Entries(entries)) => {
                    self.next_op = entries.get_last_op() + 1;
                    self.buffered_entries.extend(entries.iter().cloned());
                }
                Ok(ReadOutcome::Damaged(ops)) => {
                    self.next_op = *ops.end() + 1;
                    return Some(Err(StorageError::DamagedEntries(ops)));
                }
                Ok(ReadOutcome::Truncated) => unreachable!("op {first_op} is at most the head"),
                Err(error) => {
                    self.next_op = last_op + 1;
                    return Some(Err(error));
                }
            }
        }
        self.buffered_entries.pop_front().map(Ok)
    }
}
