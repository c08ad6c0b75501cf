//! Finds latent damage, so that it is repaired while other replicas still have intact copies.
//!
//! The scrubber cycles through the log and verifies each record as a restart would. That is
//! stricter than a read, which skips record headers. Entries that a restart would lose but that are
//! still readable are handed to the writer, as are bad superblock copies, and bad pages of the
//! chunk index are rewritten; no peer is needed for them.

use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use vsrlog_format::entry::EntryRange;
use vsrlog_format::storage::{ReadCommand, ReadOutcome};
use vsrlog_format::types::OpNumber;

use crate::chunks::DiskChunkStore;
use crate::disk::count_blocks;
use crate::error::StorageError;
use crate::index::Lookup;
use crate::reader::LogReader;
use crate::record::RecordHeader;
use crate::rescan::Rescan;
use crate::segment::{Position, format_segment_name};
use crate::superblock::SuperblockFiles;

/// A step ends after the record that brings it to 256 KiB.
pub(crate) const STEP_BLOCK_COUNT: u32 = 64;

/// What the scrubber asks the writer to write again.
#[derive(Default)]
pub(crate) struct Rewrites {
    pub(crate) entries: Option<EntryRange>,
    pub(crate) is_superblock_damaged: bool,
}

#[derive(Clone, Default)]
pub(crate) struct RewriteRequests(Arc<Mutex<Rewrites>>);

impl RewriteRequests {
    pub(crate) fn lock_rewrites(&self) -> MutexGuard<'_, Rewrites> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Verifies the log, the superblock and the chunk index, in steps that the caller paces.
pub struct Scrubber {
    reader: LogReader,
    salt: u64,
    rescan: Rescan,
    next_op: OpNumber,
    requests: RewriteRequests,
    chunks: Arc<DiskChunkStore>,
}

impl Scrubber {
    pub(crate) fn new(
        reader: LogReader,
        salt: u64,
        rescan: Rescan,
        chunks: Arc<DiskChunkStore>,
    ) -> Self {
        Self {
            reader,
            salt,
            rescan,
            next_op: OpNumber(1),
            requests: RewriteRequests::default(),
            chunks,
        }
    }

    pub(crate) fn get_rewrite_requests(&self) -> RewriteRequests {
        self.requests.clone()
    }

    /// Verifies about 256 KiB, and returns ops that must be repaired from a peer, if it finds any.
    /// They are returned once in each cycle until they are repaired.
    pub fn run_step(&mut self) -> Result<Option<RangeInclusive<OpNumber>>, StorageError> {
        let result = self.verify_next_records();
        self.reader.release_buffer();
        result
    }

    /// Returns whether the last step has reached the end of the log, so that the next begins another cycle.
    pub fn is_cycle_complete(&self) -> bool {
        self.next_op == OpNumber(1)
    }

    fn verify_next_records(&mut self) -> Result<Option<RangeInclusive<OpNumber>>, StorageError> {
        self.chunks.scrub_index()?;
        if self.requests.lock_rewrites().entries.is_none() {
            let entries = self.rescan.find_entries(&mut self.reader)?;
            self.requests.lock_rewrites().entries = entries;
        }
        let index = self.reader.index.lock_shared();
        self.next_op = self.next_op.max(index.get_trimmed_op().max(index.get_unscanned_op()) + 1);
        drop(index);
        let mut block_count = 0;
        while block_count < STEP_BLOCK_COUNT && self.requests.lock_rewrites().entries.is_none() {
            let found = match self.reader.index.lock_shared().find_op(self.next_op) {
                Lookup::Found(extents) => {
                    let adjacent = extents.windows(2).take_while(|pair| {
                        pair[0].record == pair[1].record
                            && pair[0].get_last_op() + 1 == pair[1].first_op
                    });
                    Some((extents[0].record, extents[adjacent.count()].get_last_op()))
                }
                Lookup::Damaged(ops) => {
                    self.next_op = *ops.end() + 1;
                    return Ok(Some(ops));
                }
                Lookup::Absent | Lookup::Unscanned => None,
            };
            let Some((record, last_op)) = found else {
                self.next_op = OpNumber(1);
                self.verify_superblock()?;
                break;
            };
            let (record_block_count, damaged_op) = self.verify_record(record, last_op)?;
            if let Some(first_op) = damaged_op {
                return self.salvage_entries(first_op, last_op);
            }
            block_count += record_block_count;
            self.next_op = last_op + 1;
        }
        Ok(None)
    }

    /// Returns the number of blocks read, and the first op from `next_op` to `last_op` that a
    /// restart would not find in the record at `position`.
    fn verify_record(
        &mut self,
        position: Position,
        last_op: OpNumber,
    ) -> Result<(u32, Option<OpNumber>), StorageError> {
        let first_block = position.block as usize;
        let mut blocks = self.reader.read_blocks(position.segment, first_block..first_block + 1)?;
        let Some(header) = RecordHeader::decode(&blocks[0], position, self.salt) else {
            return Ok((1, Some(self.next_op)));
        };
        if header.count_blocks() > 1 {
            // A wrong size must not allocate more than the segment holds.
            let name = format_segment_name(position.segment);
            let file_end = count_blocks(&*self.reader.disk, &name)? as usize;
            let end =
                (first_block + header.count_blocks() as usize).min(file_end.max(first_block + 1));
            blocks = self.reader.read_blocks(position.segment, first_block..end)?;
        }
        let damaged_op = header.verify_entries(blocks).find_damaged_op(self.next_op..=last_op);
        Ok((header.count_blocks(), damaged_op))
    }

    /// Has the entries from `first_op` on rewritten if they are readable, or returns them as damaged.
    fn salvage_entries(
        &mut self,
        first_op: OpNumber,
        last_op: OpNumber,
    ) -> Result<Option<RangeInclusive<OpNumber>>, StorageError> {
        let command = ReadCommand { id: 0, first_op, last_op, max_bytes: usize::MAX };
        match self.reader.read_entries(&command)? {
            ReadOutcome::Entries(entries) => {
                self.next_op = entries.get_last_op() + 1;
                self.requests.lock_rewrites().entries = Some(entries);
                Ok(None)
            }
            ReadOutcome::Damaged(ops) => {
                // A repair after a transient read error leaves an intact copy, which may be the last.
                let entries = self.reader.read_earlier_copy(&command)?;
                self.requests.lock_rewrites().entries = entries;
                self.next_op = *ops.end() + 1;
                Ok(Some(ops))
            }
            ReadOutcome::Truncated => Ok(None),
        }
    }

    /// A concurrent update can look like damage, which costs only one more update.
    fn verify_superblock(&mut self) -> Result<(), StorageError> {
        let (files, _) = SuperblockFiles::read_copies(&*self.reader.disk)?;
        self.requests.lock_rewrites().is_superblock_damaged |= !files.has_all_copies();
        Ok(())
    }
}
