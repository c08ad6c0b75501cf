//! Recovers the entries that a transient read error hid from the scan at boot.
//!
//! The index has a gap for them, so no later read would find them, although this disk may hold the
//! only copy. The unreadable blocks are therefore read again. When one succeeds, the log as of the
//! boot is scanned once more, and the entries that fill the gaps are written again.

use std::collections::VecDeque;
use std::sync::Arc;

use vsrlog_core::entry::EntryRange;
use vsrlog_core::storage::{ReadCommand, ReadOutcome};

use crate::error::StorageError;
use crate::index::SharedIndex;
use crate::open::list_storage_files;
use crate::reader::LogReader;
use crate::recovery::list_segments;
use crate::scan::scan_log;
use crate::segment::Position;
use crate::superblock::Anchor;

pub(crate) struct Rescan {
    salt: u64,
    /// The end of the log at boot.
    anchor: Anchor,
    unreadable_blocks: VecDeque<Position>,
    /// Reads the result of the last scan, while that can fill a gap.
    scanned_log: Option<LogReader>,
}

impl Rescan {
    pub(crate) fn new(salt: u64, anchor: Anchor, unreadable_blocks: VecDeque<Position>) -> Self {
        Self { salt, anchor, unreadable_blocks, scanned_log: None }
    }

    /// Returns entries that `log` lacks, if they are readable now.
    ///
    /// Gaps arise only at boot, and a truncation removes them. An op in a gap therefore still has
    /// the entry that it had at boot.
    pub(crate) fn find_entries(
        &mut self,
        log: &mut LogReader,
    ) -> Result<Option<EntryRange>, StorageError> {
        if self.scanned_log.is_none() && self.unreadable_blocks.is_empty() {
            return Ok(None);
        }
        let gaps = log.index.lock_shared().list_damaged_ranges();
        if gaps.is_empty() {
            (self.scanned_log, self.unreadable_blocks) = Default::default();
        } else if self.scanned_log.is_none() && self.retry_block(log)? {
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

    /// Reads the next unreadable block, and returns whether that succeeded.
    fn retry_block(&mut self, log: &mut LogReader) -> Result<bool, StorageError> {
        let Some(position) = self.unreadable_blocks.pop_front() else { return Ok(false) };
        self.unreadable_blocks.push_back(position);
        let index = position.block as usize;
        Ok(!log.read_blocks(position.segment, index..index + 1)?[0].is_unreadable())
    }

    fn scan_again(&mut self, log: &LogReader) -> Result<(), StorageError> {
        let end = self.anchor.position;
        let mut segments = list_segments(&*log.disk, &list_storage_files(&*log.disk)?)?;
        segments.retain(|file| file.segment <= end.segment);
        if let Some(file) = segments.last_mut().filter(|file| file.segment == end.segment) {
            file.block_count = file.block_count.min(end.block);
        }
        let scanned = scan_log(&*log.disk, &segments, self.salt, Some(&self.anchor))?;
        self.unreadable_blocks = scanned.unreadable_blocks;
        let reader = LogReader::new(Arc::clone(&log.disk), SharedIndex::new(scanned.index));
        self.scanned_log = (!scanned.is_anchor_stale).then_some(reader);
        Ok(())
    }
}
