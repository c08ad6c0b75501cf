//! Keeps the committed entries of a log with [required ops](crate::LogWriter::set_last_required_op) after a reset.
//!
//! Each such reset adds a file with the superblock from before it. While a file exists, the segments that it names are
//! not recycled. If it has no valid copy, it may name any existing segment and any trimmed op between the neighboring
//! logs, and each read tries it again.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use vsrlog_format::storage::{ReadCommand, ReadOutcome};
use vsrlog_format::types::OpNumber;

use crate::disk::{
    Block, Disk, create_file, delete_if_present, list_files, read_surviving_blocks, sync_directory,
};
use crate::error::StorageError;
use crate::index::SharedIndex;
use crate::reader::LogReader;
use crate::rescan::scan_log_before;
use crate::scan::ScannedLog;
use crate::superblock::{Superblock, SyncPoint};

const FILE_NAME: &str = "preserved-log";
const STAGED_FILE_NAME: &str = "preserved-log.staged";
const COPY_COUNT: usize = 2;

fn format_file_name(number: u32) -> String {
    if number == 0 { FILE_NAME.to_owned() } else { format!("{FILE_NAME}-{number}") }
}

fn parse_file_name(name: &str) -> Option<u32> {
    let number = name.strip_prefix(FILE_NAME)?.trim_start_matches('-').parse().unwrap_or(0);
    (name == format_file_name(number)).then_some(number)
}

struct PreservedLog {
    /// Part of the file's name. A higher number has later ops.
    number: u32,
    /// `None` if the file has no valid copy.
    superblock: Option<Superblock>,
    ops: RangeInclusive<OpNumber>,
    segments: BTreeSet<u32>,
    /// The first read creates it. The flag is whether its scan met an unreadable block.
    reader: Mutex<Option<(LogReader, bool)>>,
}

impl PreservedLog {
    fn from_superblock(number: u32, superblock: Superblock) -> Self {
        let SyncPoint { start, commit, position, .. } = superblock.sync_point;
        Self {
            number,
            superblock: Some(superblock),
            ops: start.trimmed_op + 1..=commit,
            segments: (start.first_segment.max(1)..=position.segment)
                .filter(|_| start.trimmed_op < commit)
                .collect(),
            reader: Mutex::default(),
        }
    }

    /// Returns `None` if there is no file with `number`. A file without a valid copy gets `possible_ops`.
    fn read_file(
        disk: &dyn Disk,
        number: u32,
        possible_ops: RangeInclusive<OpNumber>,
    ) -> Result<Option<Self>, StorageError> {
        let name = &format_file_name(number);
        let block_count = match disk.get_block_count(name) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result.map_err(StorageError::from_io("open", name))?,
        };
        let mut blocks = Block::allocate_zeroed(block_count as usize);
        if !blocks.is_empty() {
            read_surviving_blocks(disk, name, 0, &mut blocks)?;
        }
        for first_block in 0..blocks.len() {
            if let Some((_, superblock)) = Superblock::decode_copy(&blocks[first_block..])? {
                return Ok(Some(Self::from_superblock(number, superblock)));
            }
        }
        let (ops, segments) = (possible_ops, BTreeSet::new());
        Ok(Some(Self { number, superblock: None, ops, segments, reader: Mutex::default() }))
    }

    /// Returns the logs of all files, ascending. `trimmed_op` is that of the current log.
    fn read_files(disk: &dyn Disk, trimmed_op: OpNumber) -> Result<Vec<Self>, StorageError> {
        let names = list_files(disk)?;
        let numbers: BTreeSet<_> = names.iter().filter_map(|name| parse_file_name(name)).collect();
        let (mut logs, mut first_op) = (Vec::<Self>::new(), OpNumber(1));
        for number in numbers {
            let Some(log) = Self::read_file(disk, number, first_op..=trimmed_op)? else { continue };
            if log.superblock.is_some() {
                for damaged in logs.iter_mut().rev().take_while(|log| log.superblock.is_none()) {
                    damaged.ops = first_op..=*log.ops.start() - 1;
                }
                first_op = *log.ops.end() + 1;
            }
            logs.push(log);
        }
        Ok(logs)
    }

    fn delete_file(&self, disk: &dyn Disk) -> Result<(), StorageError> {
        let name = &format_file_name(self.number);
        delete_if_present(disk, name).map_err(StorageError::from_io("delete", name))
    }

    /// Returns whether the reset was saved, given the `trimmed_op` of the current log.
    fn is_reset_saved(&self, trimmed_op: OpNumber) -> bool {
        (self.superblock.is_some() || !self.ops.is_empty())
            && trimmed_op >= *self.ops.end().max(self.ops.start())
    }

    fn read_entries(
        &self,
        disk: &Arc<dyn Disk>,
        command: &ReadCommand,
    ) -> Result<ReadOutcome, StorageError> {
        let Some(Superblock { salt, sync_point, .. }) = &self.superblock else {
            return Ok(ReadOutcome::Damaged(self.ops.clone()));
        };
        let mut cached_reader = self.reader.lock().unwrap_or_else(PoisonError::into_inner);
        let (mut reader, has_unreadable_blocks) = match cached_reader.take() {
            Some(reader) => reader,
            None => {
                let ScannedLog { index, unreadable_blocks, .. } =
                    scan_log_before(&**disk, sync_point.position, *salt, Some(sync_point))?;
                let reader = LogReader::new(Arc::clone(disk), SharedIndex::new(index));
                (reader, !unreadable_blocks.is_empty())
            }
        };
        let last_op = command.last_op.min(*self.ops.end());
        let outcome = reader.read_entries(&ReadCommand { last_op, ..*command })?;
        // Another scan may find the entries that a read error has hidden.
        if !has_unreadable_blocks || matches!(outcome, ReadOutcome::Entries(_)) {
            *cached_reader = Some((reader, has_unreadable_blocks));
        }
        Ok(outcome)
    }
}

/// The preserved logs, ascending, that the writer shares with all readers.
#[derive(Clone, Default)]
pub(crate) struct PreservedLogs(Arc<Mutex<Vec<Arc<PreservedLog>>>>);

impl PreservedLogs {
    /// Loads the files, and deletes one whose reset a crash has prevented. `used_segments` are the existing ones up to
    /// the end of the current log.
    pub(crate) fn open(
        disk: &dyn Disk,
        trimmed_op: OpNumber,
        used_segments: &BTreeSet<u32>,
    ) -> Result<Self, StorageError> {
        let logs = Self::default();
        for mut log in PreservedLog::read_files(disk, trimmed_op)? {
            if !log.is_reset_saved(trimmed_op) {
                log.delete_file(disk)?;
                continue;
            }
            if log.superblock.is_none() {
                let name = format_file_name(log.number);
                tracing::warn!("{name} has no valid copy, so its log is kept but cannot be read");
                log.segments = used_segments.clone();
            }
            logs.lock_logs().push(Arc::new(log));
        }
        Ok(logs)
    }

    /// Loads the same logs as [`Self::open`], only for reading.
    pub(crate) fn open_read_only(
        disk: &dyn Disk,
        trimmed_op: OpNumber,
    ) -> Result<Self, StorageError> {
        let logs = PreservedLog::read_files(disk, trimmed_op)?.into_iter();
        let logs = logs.filter(|log| log.is_reset_saved(trimmed_op)).map(Arc::new);
        Ok(Self(Arc::new(Mutex::new(logs.collect()))))
    }

    /// Durably preserves the log of `superblock`, which follows all others. May be repeated after an error.
    pub(crate) fn add_log(
        &self,
        disk: &dyn Disk,
        superblock: Superblock,
    ) -> Result<(), StorageError> {
        let number = self.lock_logs().last().map_or(0, |log| log.number + 1);
        let (name, copy) = (STAGED_FILE_NAME, superblock.encode_copy(1)?);
        let blocks = [&copy[..]; COPY_COUNT].concat();
        delete_if_present(disk, name).map_err(StorageError::from_io("delete", name))?;
        create_file(disk, name, blocks.len() as u64)?;
        disk.write_blocks(name, 0, &blocks).map_err(StorageError::from_io("write", name))?;
        (disk.rename_file(name, &format_file_name(number)))
            .map_err(StorageError::from_io("rename", name))?;
        sync_directory(disk)?;
        self.lock_logs().push(Arc::new(PreservedLog::from_superblock(number, superblock)));
        Ok(())
    }

    /// Deletes the log that starts at `first_op`, if any, and returns its segments that no other log has.
    pub(crate) fn remove_log(
        &self,
        disk: &dyn Disk,
        first_op: OpNumber,
    ) -> Result<BTreeSet<u32>, StorageError> {
        let log = self.lock_logs().iter().find(|log| *log.ops.start() == first_op).cloned();
        let Some(log) = log else { return Ok(BTreeSet::new()) };
        log.delete_file(disk)?;
        self.lock_logs().retain(|other| other.number != log.number);
        Ok(log
            .segments
            .iter()
            .copied()
            .filter(|&segment| !self.contains_segment(segment))
            .collect())
    }

    /// Reads each file again that had no valid copy and may have `op`.
    fn reload_damaged_files(&self, disk: &dyn Disk, op: OpNumber) -> Result<(), StorageError> {
        let is_damaged =
            |log: &&Arc<PreservedLog>| log.superblock.is_none() && log.ops.contains(&op);
        let damaged_logs: Vec<_> = self.lock_logs().iter().filter(is_damaged).cloned().collect();
        for damaged in damaged_logs {
            if let Some(log) = PreservedLog::read_file(disk, damaged.number, damaged.ops.clone())?
                && log.is_reset_saved(*damaged.ops.end())
                && let Some(current) =
                    self.lock_logs().iter_mut().find(|log| Arc::ptr_eq(log, &damaged))
            {
                *current = Arc::new(PreservedLog { segments: damaged.segments.clone(), ..log });
            }
        }
        Ok(())
    }

    fn lock_logs(&self) -> MutexGuard<'_, Vec<Arc<PreservedLog>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns a log that contains `op`, and prefers one with a valid file.
    fn find_log(&self, op: OpNumber) -> Option<Arc<PreservedLog>> {
        let logs = self.lock_logs();
        let logs = logs.iter().filter(|log| log.ops.contains(&op));
        logs.min_by_key(|log| log.superblock.is_none()).cloned()
    }

    /// Returns the ops of each log. Consecutive files without a valid copy have one range together.
    pub(crate) fn list_ops(&self) -> Vec<RangeInclusive<OpNumber>> {
        let mut ranges: Vec<_> = self.lock_logs().iter().map(|log| log.ops.clone()).collect();
        ranges.dedup();
        ranges
    }

    /// Returns the ops that followed the commit number of each log at its reset.
    pub(crate) fn list_unconfirmed_ops(&self) -> Vec<RangeInclusive<OpNumber>> {
        let logs = self.lock_logs();
        let sync_points = logs.iter().filter_map(|log| Some(&log.superblock.as_ref()?.sync_point));
        sync_points
            .map(|sync_point| sync_point.commit + 1..=sync_point.head.op)
            .filter(|ops| !ops.is_empty())
            .collect()
    }

    pub(crate) fn contains_op(&self, op: OpNumber) -> bool {
        self.find_log(op).is_some()
    }

    pub(crate) fn contains_segment(&self, segment: u32) -> bool {
        self.lock_logs().iter().any(|log| log.segments.contains(&segment))
    }

    /// Performs `command` if its first op is preserved until the read has ended.
    pub(crate) fn read_entries(
        &self,
        disk: &Arc<dyn Disk>,
        command: &ReadCommand,
    ) -> Result<Option<ReadOutcome>, StorageError> {
        self.reload_damaged_files(&**disk, command.first_op)?;
        let outcome = self.find_log(command.first_op).map(|log| log.read_entries(disk, command));
        outcome.filter(|_| self.contains_op(command.first_op)).transpose()
    }
}
