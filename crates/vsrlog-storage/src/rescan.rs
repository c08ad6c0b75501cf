//! Scans the log as of the boot once more, for the entries that the index lacks.
//!
//! Gaps in the index arise only at boot, and a truncation removes them. An op in a gap therefore still
//! has the entry that it had at boot. A later scan can fill two kinds of gaps:
//!
//! - The ops before the checkpoint, if the boot skipped them. Their extents enter the index.
//! - The entries that a transient read error hid, of which this disk may hold the only copy. The
//!   unreadable blocks are read again, and when one succeeds, the entries are written again. A read can also
//!   return wrong bytes without an error, so the scan is repeated at growing intervals while a gap remains.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use vsrlog_format::entry::EntryRange;
use vsrlog_format::storage::{ReadCommand, ReadOutcome};
use vsrlog_format::types::OpNumber;

use crate::disk::{BLOCK_SIZE, Disk};
use crate::error::StorageError;
use crate::index::{LogIndex, Lookup, SharedIndex};
use crate::open::list_storage_files;
use crate::reader::LogReader;
use crate::recovery::list_segments;
use crate::scan::{ScannedLog, scan_log};
use crate::scrubber::STEP_BLOCK_COUNT;
use crate::segment::Position;
use crate::superblock::SyncPoint;

/// The scrubber steps before the first periodic scan, during which peers usually fill the gaps.
const MIN_SCAN_INTERVAL_STEPS: u64 = 16;

/// Identifies the log at boot.
pub(crate) struct BootLog {
    salt: u64,
    /// The end of the log.
    sync_point: SyncPoint,
    /// The sync point that the boot found. Its history may prove entries that the next one's does not.
    stored_sync_point: Option<SyncPoint>,
    /// Those that [`LogReader::finish_scan`] met, until the [`Rescan`] takes them.
    unreadable_blocks: Mutex<VecDeque<Position>>,
}

impl BootLog {
    pub(crate) fn new(
        salt: u64,
        sync_point: SyncPoint,
        stored_sync_point: Option<SyncPoint>,
    ) -> Self {
        Self { salt, sync_point, stored_sync_point, unreadable_blocks: Mutex::default() }
    }

    fn lock_unreadable_blocks(&self) -> MutexGuard<'_, VecDeque<Position>> {
        self.unreadable_blocks.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn scan_again(
        &self,
        disk: &dyn Disk,
        sync_point: Option<&SyncPoint>,
    ) -> Result<ScannedLog, StorageError> {
        scan_log_before(disk, self.sync_point.position, self.salt, sync_point)
    }
}

/// Scans the records before `end`, whatever has been appended since.
pub(crate) fn scan_log_before(
    disk: &dyn Disk,
    end: Position,
    salt: u64,
    sync_point: Option<&SyncPoint>,
) -> Result<ScannedLog, StorageError> {
    let mut segments = list_segments(disk, &list_storage_files(disk)?)?;
    segments.retain(|file| file.segment <= end.segment);
    if let Some(file) = segments.last_mut().filter(|file| file.segment == end.segment) {
        file.block_count = file.block_count.min(end.block);
    }
    scan_log(disk, &segments, salt, sync_point)
}

impl LogReader {
    /// Returns whether a read from `op` on may first [finish the scan](Self::finish_scan), or scan a preserved log.
    pub fn needs_scan(&self, op: OpNumber) -> bool {
        self.preserved_logs.contains_op(op)
            || matches!(self.index.lock_shared().find_op(op), Lookup::Unscanned)
    }

    /// Returns whether [`Self::finish_scan`] has anything to read.
    pub fn has_unscanned_ops(&self) -> bool {
        self.index.lock_shared().has_unscanned_ops()
    }

    /// Verifies the part of the log that [opening skipped](crate::StorageOptions::defers_retained_log),
    /// if any, and returns its damaged ops. It reads through `disk`, which may pace the reads.
    pub fn finish_scan(
        &self,
        disk: &dyn Disk,
    ) -> Result<Vec<RangeInclusive<OpNumber>>, StorageError> {
        let Some(boot_log) =
            self.boot_log.as_ref().filter(|_| self.index.lock_shared().has_unscanned_ops())
        else {
            return Ok(Vec::new());
        };
        let scanned = boot_log.scan_again(disk, boot_log.stored_sync_point.as_ref())?;
        let index = if scanned.is_sync_point_stale { LogIndex::default() } else { scanned.index };
        let damaged_ranges = self.index.lock_exclusive().fill_unscanned_ops(&index);
        boot_log.lock_unreadable_blocks().extend(scanned.unreadable_blocks);
        Ok(damaged_ranges)
    }
}

pub(crate) struct Rescan {
    boot_log: Arc<BootLog>,
    unreadable_blocks: VecDeque<Position>,
    /// Reads the result of the last scan, while that can fill a gap.
    scanned_log: Option<LogReader>,
    /// The scrubber steps that found a gap.
    step_count: u64,
    next_scan_step: u64,
}

impl Rescan {
    pub(crate) fn new(boot_log: Arc<BootLog>, unreadable_blocks: VecDeque<Position>) -> Self {
        Self {
            boot_log,
            unreadable_blocks,
            scanned_log: None,
            step_count: 0,
            next_scan_step: MIN_SCAN_INTERVAL_STEPS,
        }
    }

    /// Returns entries that `log` lacks, if they are readable now.
    pub(crate) fn find_entries(
        &mut self,
        log: &mut LogReader,
    ) -> Result<Option<EntryRange>, StorageError> {
        self.unreadable_blocks.append(&mut self.boot_log.lock_unreadable_blocks());
        let gaps = log.index.lock_shared().list_damaged_ranges();
        if gaps.is_empty() {
            (self.scanned_log, self.unreadable_blocks) = Default::default();
        } else if self.scanned_log.is_none()
            && (self.poll_periodic_scan(log) || self.retry_block(log)?)
        {
            self.scan_again(log)?;
        }
        let Some(scanned_log) = &mut self.scanned_log else { return Ok(None) };
        for gap in gaps {
            let (mut first_op, last_op) = gap.into_inner();
            while first_op <= last_op {
                let command = ReadCommand { id: 0, first_op, last_op, max_bytes: usize::MAX };
                match scanned_log.read_entries(&command)? {
                    ReadOutcome::Entries(entries) => return Ok(Some(entries)),
                    ReadOutcome::Damaged(ops) => {
                        // A record that the scan could read has failed again.
                        let record = scanned_log.index.lock_shared().find_record(first_op);
                        self.unreadable_blocks.extend(record);
                        first_op = *ops.end() + 1;
                    }
                    ReadOutcome::Truncated => break,
                }
            }
        }
        self.scanned_log = None;
        Ok(None)
    }

    /// Counts a step, and returns whether a scan is due. The interval doubles until the scans read as many
    /// bytes per step as the scrubber does.
    fn poll_periodic_scan(&mut self, log: &LogReader) -> bool {
        self.step_count += 1;
        if self.step_count < self.next_scan_step {
            return false;
        }
        let log_size = log.index.lock_shared().compute_log_size(self.boot_log.sync_point.position);
        let max_interval = log_size / (u64::from(STEP_BLOCK_COUNT) * BLOCK_SIZE as u64);
        self.next_scan_step += self.step_count.min(max_interval).max(MIN_SCAN_INTERVAL_STEPS);
        true
    }

    /// Reads the next unreadable block, and returns whether that succeeded.
    fn retry_block(&mut self, log: &mut LogReader) -> Result<bool, StorageError> {
        let Some(position) = self.unreadable_blocks.pop_front() else { return Ok(false) };
        self.unreadable_blocks.push_back(position);
        let index = position.block as usize;
        Ok(!log.read_blocks(position.segment, index..index + 1)?[0].is_unreadable())
    }

    fn scan_again(&mut self, log: &LogReader) -> Result<(), StorageError> {
        let scanned = self.boot_log.scan_again(&*log.disk, Some(&self.boot_log.sync_point))?;
        self.unreadable_blocks = scanned.unreadable_blocks;
        let reader = LogReader::new(Arc::clone(&log.disk), SharedIndex::new(scanned.index));
        self.scanned_log = (!scanned.is_sync_point_stale).then_some(reader);
        Ok(())
    }
}
