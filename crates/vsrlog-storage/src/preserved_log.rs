//! Keeps the committed entries of a log with [required ops](crate::LogWriter::set_last_required_op) after a reset.
//!
//! A file holds the superblock from before the reset. While it exists, the segments that it names are not recycled.
//! If it has no valid copy, it may name any existing segment and any trimmed op, and each read tries it again.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use vsrlog_core::storage::{ReadCommand, ReadOutcome};
use vsrlog_core::types::OpNumber;

use crate::disk::{
    Block, Disk, create_file, delete_if_present, read_surviving_blocks, sync_directory,
};
use crate::error::StorageError;
use crate::index::SharedIndex;
use crate::reader::LogReader;
use crate::rescan::scan_log_before;
use crate::scan::ScannedLog;
use crate::superblock::{Anchor, Superblock};

const FILE_NAME: &str = "preserved-log";
const STAGED_FILE_NAME: &str = "preserved-log.staged";
const COPY_COUNT: usize = 2;

pub(crate) struct PreservedLog {
    /// `None` if the file has no valid copy.
    superblock: Option<Superblock>,
    ops: RangeInclusive<OpNumber>,
    pub(crate) segments: BTreeSet<u32>,
    /// The first read creates it. The flag is whether its scan met an unreadable block.
    reader: Mutex<Option<(LogReader, bool)>>,
}

impl PreservedLog {
    /// Durably preserves the log of `superblock`. May be repeated after an error.
    pub(crate) fn write_file(
        disk: &dyn Disk,
        superblock: Superblock,
    ) -> Result<Self, StorageError> {
        let (name, copy) = (STAGED_FILE_NAME, superblock.encode_copy(1)?);
        let blocks = [&copy[..]; COPY_COUNT].concat();
        delete_if_present(disk, name).map_err(StorageError::from_io("delete", name))?;
        create_file(disk, name, blocks.len() as u64)?;
        disk.write_blocks(name, 0, &blocks).map_err(StorageError::from_io("write", name))?;
        disk.rename_file(name, FILE_NAME).map_err(StorageError::from_io("rename", name))?;
        sync_directory(disk)?;
        Ok(Self::from_superblock(superblock))
    }

    fn from_superblock(superblock: Superblock) -> Self {
        let Anchor { start, commit, position, .. } = superblock.anchor;
        Self {
            superblock: Some(superblock),
            ops: start.trimmed_op + 1..=commit,
            segments: (start.first_segment.max(1)..=position.segment).collect(),
            reader: Mutex::default(),
        }
    }

    /// Returns `None` if there is no file. `trimmed_op` is that of the current log.
    pub(crate) fn read_file(
        disk: &dyn Disk,
        trimmed_op: OpNumber,
    ) -> Result<Option<Self>, StorageError> {
        let block_count = match disk.get_block_count(FILE_NAME) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result.map_err(StorageError::from_io("open", FILE_NAME))?,
        };
        let mut blocks = Block::allocate_zeroed(block_count as usize);
        if !blocks.is_empty() {
            read_surviving_blocks(disk, FILE_NAME, 0, &mut blocks)?;
        }
        for first_block in 0..blocks.len() {
            if let Some((_, superblock)) = Superblock::decode_copy(&blocks[first_block..])? {
                return Ok(Some(Self::from_superblock(superblock)));
            }
        }
        let (ops, segments) = (OpNumber(1)..=trimmed_op, BTreeSet::new());
        Ok(Some(Self { superblock: None, ops, segments, reader: Mutex::default() }))
    }

    pub(crate) fn delete_file(disk: &dyn Disk) -> Result<(), StorageError> {
        delete_if_present(disk, FILE_NAME).map_err(StorageError::from_io("delete", FILE_NAME))
    }

    /// Returns whether the reset was saved, given the `trimmed_op` of the current log.
    pub(crate) fn is_reset_saved(&self, trimmed_op: OpNumber) -> bool {
        !self.ops.is_empty() && trimmed_op >= *self.ops.end()
    }

    pub(crate) fn get_ops(&self) -> RangeInclusive<OpNumber> {
        self.ops.clone()
    }

    fn read_entries(
        &self,
        disk: &Arc<dyn Disk>,
        command: &ReadCommand,
    ) -> Result<ReadOutcome, StorageError> {
        let Some(Superblock { salt, anchor, .. }) = &self.superblock else {
            return Ok(ReadOutcome::Damaged(self.get_ops()));
        };
        let mut cached_reader = self.reader.lock().unwrap_or_else(PoisonError::into_inner);
        let (mut reader, has_unreadable_blocks) = match cached_reader.take() {
            Some(reader) => reader,
            None => {
                let ScannedLog { index, unreadable_blocks, .. } =
                    scan_log_before(&**disk, anchor.position, *salt, Some(anchor))?;
                let reader = LogReader::new(Arc::clone(disk), SharedIndex::new(index));
                (reader, !unreadable_blocks.is_empty())
            }
        };
        let last_op = command.last_op.min(*self.get_ops().end());
        let outcome = reader.read_entries(&ReadCommand { last_op, ..*command })?;
        // Another scan may find the entries that a read error has hidden.
        if !has_unreadable_blocks || matches!(outcome, ReadOutcome::Entries(_)) {
            *cached_reader = Some((reader, has_unreadable_blocks));
        }
        Ok(outcome)
    }
}

/// The preserved log, if any, that the writer shares with all readers.
#[derive(Clone, Default)]
pub(crate) struct SharedPreservedLog(Arc<Mutex<Option<Arc<PreservedLog>>>>);

impl SharedPreservedLog {
    /// Loads the file, or deletes it if a crash has prevented its reset. `used_segments` are the existing ones up to
    /// the end of the current log.
    pub(crate) fn open(
        disk: &dyn Disk,
        trimmed_op: OpNumber,
        used_segments: impl Iterator<Item = u32>,
    ) -> Result<Self, StorageError> {
        let shared = Self::default();
        match PreservedLog::read_file(disk, trimmed_op)? {
            Some(log) if !log.is_reset_saved(trimmed_op) => PreservedLog::delete_file(disk)?,
            Some(log) if log.superblock.is_none() => {
                tracing::warn!(
                    "{FILE_NAME} has no valid copy, so its log is kept but cannot be read"
                );
                shared.set_log(Some(PreservedLog { segments: used_segments.collect(), ..log }));
            }
            log => shared.set_log(log),
        }
        Ok(shared)
    }

    /// Reads the file again if it had no valid copy.
    fn reload_damaged_file(&self, disk: &dyn Disk) -> Result<(), StorageError> {
        if let Some(damaged) = self.find_log().filter(|log| log.superblock.is_none())
            && let Some(log) = PreservedLog::read_file(disk, *damaged.ops.end())?
            && log.is_reset_saved(*damaged.ops.end())
            && let Some(current) = self.lock_log().as_mut().filter(|it| Arc::ptr_eq(it, &damaged))
        {
            *current = Arc::new(PreservedLog { segments: damaged.segments.clone(), ..log });
        }
        Ok(())
    }

    fn lock_log(&self) -> MutexGuard<'_, Option<Arc<PreservedLog>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn find_log(&self) -> Option<Arc<PreservedLog>> {
        self.lock_log().clone()
    }

    pub(crate) fn set_log(&self, log: Option<PreservedLog>) {
        *self.lock_log() = log.map(Arc::new);
    }

    pub(crate) fn contains_op(&self, op: OpNumber) -> bool {
        self.find_log().is_some_and(|log| log.get_ops().contains(&op))
    }

    pub(crate) fn contains_segment(&self, segment: u32) -> bool {
        self.find_log().is_some_and(|log| log.segments.contains(&segment))
    }

    /// Performs `command` if its first op is preserved until the read has ended.
    pub(crate) fn read_entries(
        &self,
        disk: &Arc<dyn Disk>,
        command: &ReadCommand,
    ) -> Result<Option<ReadOutcome>, StorageError> {
        if self.contains_op(command.first_op) {
            self.reload_damaged_file(&**disk)?;
        }
        let log = self.find_log().filter(|log| log.get_ops().contains(&command.first_op));
        let outcome = log.map(|log| log.read_entries(disk, command));
        outcome.filter(|_| self.contains_op(command.first_op)).transpose()
    }
}
