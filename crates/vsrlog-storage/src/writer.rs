//! Performs write commands in order, with one write in flight.
//!
//! The writer keeps the superblock in memory as it should be. Appending within a view and a segment
//! only moves its anchor, which is written when the log is idle. Every other change (the durable
//! state, a truncation, a new view, a new segment) starts a *generation*: the superblock is written
//! first, and then the records that depend on it. A crash in between leaves a valid log.

use std::collections::VecDeque;
use std::sync::Arc;

use vsrlog_core::entry::{Entry, EntryRange, LogHead};
use vsrlog_core::storage::{WriteCommand, WriteOperation};
use vsrlog_core::types::OpNumber;
use zerocopy::FromZeros;

use crate::disk::{BLOCK_SIZE, Block, reserve_blocks};
use crate::error::StorageError;
use crate::options::StorageOptions;
use crate::preparer::SegmentPool;
use crate::reader::LogReader;
use crate::record::{RECORD_HEADER_SIZE, RECORD_MAGIC, RecordHeader, count_record_blocks};
use crate::scrubber::RewriteRequests;
use crate::segment::{Position, format_segment_name};
use crate::superblock::{Superblock, SuperblockFiles};

/// The most bytes of entries in one record, unless a single entry is larger. It bounds the buffer,
/// the wait for the first acknowledgement, and the loss from one damaged record header.
const MAX_GROUP_SIZE: usize = 4 << 20;

/// Writes the log and the superblock.
pub struct LogWriter {
    reader: LogReader,
    pool: Arc<SegmentPool>,
    rewrite_requests: RewriteRequests,
    max_log_size: u64,
    max_history_run_count: usize,
    superblock: Superblock,
    superblock_files: SuperblockFiles,
    /// Whether the superblock must be written before the next record.
    is_superblock_dirty: bool,
    /// The anchor's position on disk.
    saved_position: Position,
    /// Whether the last change is followed by a record that proves it was synced.
    is_sealed: bool,
    earlier_segments_size: u64,
    is_disk_full: bool,
    has_failed: bool,
    buffer: Vec<Block>,
}

impl LogWriter {
    pub(crate) fn new(
        reader: LogReader,
        pool: Arc<SegmentPool>,
        rewrite_requests: RewriteRequests,
        options: &StorageOptions,
        superblock: Superblock,
        superblock_files: SuperblockFiles,
        earlier_segments_size: u64,
    ) -> Self {
        Self {
            reader,
            pool,
            rewrite_requests,
            max_log_size: options.max_log_size,
            max_history_run_count: options.max_history_run_count,
            saved_position: superblock.anchor.position,
            superblock,
            superblock_files,
            is_superblock_dirty: false,
            is_sealed: true,
            earlier_segments_size,
            is_disk_full: false,
            has_failed: false,
            buffer: Vec::new(),
        }
    }

    /// Performs one group commit from the front of `queue`, removes what it synced, and returns the
    /// id of the last command that it completed. Call it until `queue` is empty.
    ///
    /// A group is as many consecutive appends of one view as fit one record. A command that is
    /// written in part stays at the front with its remaining entries. A crash may thus leave any
    /// prefix of an append, and its truncation without any of its entries. A repair skips entries
    /// that are not in the log.
    ///
    /// After an error that [is retryable](StorageError::is_retryable), `queue` is unchanged and
    /// must be passed again. After any other error, every call fails.
    pub fn write_batch(
        &mut self,
        queue: &mut VecDeque<WriteCommand>,
    ) -> Result<Option<u64>, StorageError> {
        self.run_guarded(|writer| {
            writer.perform_rewrites()?;
            writer.write_group(queue)
        })
    }

    /// Makes damage to the latest writes distinguishable from a torn write, and returns whether it
    /// wrote anything. Call it, until it returns false, when no command has arrived for a while.
    ///
    /// The first step appends a record without entries. The second moves the superblock's anchor.
    pub fn run_idle_step(&mut self) -> Result<bool, StorageError> {
        self.run_guarded(|writer| {
            if writer.perform_rewrites()? {
                return Ok(true);
            }
            let anchor = &writer.superblock.anchor;
            if !writer.is_sealed && writer.count_free_blocks() > 0 {
                writer.write_record(&[], anchor.head, anchor.commit)?;
                return Ok(true);
            }
            writer.is_superblock_dirty |= anchor.position != writer.saved_position;
            writer.flush_superblock()
        })
    }

    /// Returns false if the WAL has reached `max_log_size` or the disk is full. The replica should
    /// then admit no requests, and leave the remaining space to entries that end a view change.
    pub fn has_space(&self) -> bool {
        !self.is_disk_full && !self.pool.is_disk_full() && self.get_log_size() < self.max_log_size
    }

    /// Returns the size of the WAL in bytes, without spare segments.
    pub fn get_log_size(&self) -> u64 {
        let block_count = u64::from(self.superblock.anchor.position.block);
        self.earlier_segments_size + block_count * BLOCK_SIZE as u64
    }

    /// After a failed sync the disk's content is unknown, and a retry could report false success.
    fn run_guarded<T>(
        &mut self,
        step: impl FnOnce(&mut Self) -> Result<T, StorageError>,
    ) -> Result<T, StorageError> {
        if self.has_failed {
            return Err(StorageError::WriterFailed);
        }
        let result = step(self);
        self.is_disk_full = result.as_ref().is_err_and(StorageError::is_retryable);
        self.has_failed = result.is_err() && !self.is_disk_full;
        result
    }

    /// Writes what the scrubber requested. If that fails, its next cycle requests it again.
    fn perform_rewrites(&mut self) -> Result<bool, StorageError> {
        let rewrites = std::mem::take(&mut *self.rewrite_requests.lock_rewrites());
        if rewrites.is_superblock_damaged {
            self.is_superblock_dirty = true;
            self.superblock_files.reload_copy_counts(&*self.reader.disk)?;
            self.flush_superblock()?;
        }
        let Some(entries) = rewrites.entries else { return Ok(rewrites.is_superblock_damaged) };
        let operation = WriteOperation::Repair(entries);
        let mut queue = VecDeque::from([WriteCommand { id: 0, operation }]);
        while !queue.is_empty() {
            self.write_group(&mut queue)?;
        }
        Ok(true)
    }

    fn write_group(
        &mut self,
        queue: &mut VecDeque<WriteCommand>,
    ) -> Result<Option<u64>, StorageError> {
        let Some(command) = queue.front() else { return Ok(None) };
        let entry_count = match &command.operation {
            WriteOperation::SaveState(state) => {
                self.superblock.state = *state;
                self.start_generation();
                self.flush_superblock()?;
                return Ok(queue.pop_front().map(|command| command.id));
            }
            WriteOperation::Append { entries, .. } => self.write_appends(entries, queue)?,
            WriteOperation::Repair(entries) if self.contains_entry(&entries[0]) => {
                self.write_repairs(entries, queue)?
            }
            WriteOperation::Repair(_) => return Ok(queue.pop_front().map(|command| command.id)),
        };
        Ok(remove_written_entries(queue, entry_count))
    }

    /// Writes one record that starts with `first_entries`, and returns its number of entries.
    fn write_appends(
        &mut self,
        first_entries: &EntryRange,
        queue: &VecDeque<WriteCommand>,
    ) -> Result<usize, StorageError> {
        let parent = self.find_parent(&first_entries[0])?;
        let max_size = self.reserve_space(&first_entries[0])?;
        self.record_history(parent, first_entries);

        let appends = queue.iter().map_while(|command| match &command.operation {
            WriteOperation::Append { entries, commit } => Some((entries, *commit)),
            _ => None,
        });
        let group = select_group(appends.clone().flat_map(|(entries, _)| entries.iter()), max_size);
        let head = group[group.len() - 1].get_header().to_head();
        let mut commit = self.superblock.anchor.commit;
        let mut preceding_count = 0;
        for (entries, command_commit) in appends {
            if preceding_count >= group.len() {
                break;
            }
            preceding_count += entries.len();
            commit = commit.max(command_commit.min(head.op));
        }
        self.write_record(&group, head, commit)?;
        Ok(group.len())
    }

    /// Writes one record that starts with `first_entries`, and returns its number of entries.
    fn write_repairs(
        &mut self,
        first_entries: &EntryRange,
        queue: &VecDeque<WriteCommand>,
    ) -> Result<usize, StorageError> {
        let max_size = self.reserve_space(&first_entries[0])?;
        let repairs = queue.iter().map_while(|command| match &command.operation {
            WriteOperation::Repair(entries) => Some(entries.iter()),
            _ => None,
        });
        let entries = repairs.flatten().take_while(|entry| self.contains_entry(entry));
        let group = select_group(entries, max_size);
        self.write_record(&group, self.superblock.anchor.head, self.superblock.anchor.commit)?;
        Ok(group.len())
    }

    /// Ops before the history are committed, so every copy of them is the same.
    fn contains_entry(&self, entry: &Entry) -> bool {
        let (anchor, header) = (&self.superblock.anchor, entry.get_header());
        header.op <= anchor.head.op
            && anchor.history.find_view(header.op).is_none_or(|view| view == header.view)
    }

    /// Returns the head of the log that `entry` extends.
    fn find_parent(&mut self, entry: &Entry) -> Result<LogHead, StorageError> {
        let (anchor, header) = (&self.superblock.anchor, entry.get_header());
        let op = header.op - 1;
        let parent = if op >= anchor.head.op {
            Some(anchor.head)
        } else if op == OpNumber(0) {
            Some(LogHead::default())
        } else if let Some(entries) = self.reader.read_entry(op)? {
            Some(entries.get_head())
        } else {
            // Only the timestamp of a damaged parent is unknown. Its child's is an upper bound,
            // which keeps later timestamps monotonic.
            let run = anchor.history.get_runs().iter().rfind(|run| run.first_op <= op);
            let (checksum, timestamp) = (header.parent_checksum, header.timestamp);
            run.map(|run| LogHead { checksum, op, timestamp, epoch: run.epoch, view: run.view })
        };
        parent
            .filter(|parent| parent.op == op && parent.checksum == header.parent_checksum)
            .filter(|parent| parent.view <= header.view)
            .ok_or(StorageError::InvalidAppend { first_op: header.op, head_op: anchor.head.op })
    }

    /// Starts a generation if the first of `entries` truncates the log after `parent` or has a new
    /// view. The truncation is complete when the superblock is written, so the old suffix stays
    /// removed even if the record that replaces it is lost.
    fn record_history(&mut self, parent: LogHead, entries: &EntryRange) {
        let anchor = &mut self.superblock.anchor;
        let header = entries[0].get_header();
        let last_view = anchor.history.get_runs().last().map(|run| run.view);
        if parent.op == anchor.head.op && last_view == Some(header.view) {
            return;
        }
        (anchor.head, anchor.commit) = (parent, anchor.commit.min(parent.op));
        anchor.history.record_append(&entries.slice_ops(header.op, header.op).expect("first op"));
        anchor.history.trim_committed(anchor.commit, self.max_history_run_count);
        self.superblock.state.view = self.superblock.state.view.max(header.view);
        self.reader.index.lock_exclusive().set_head(parent.op);
        self.start_generation();
    }

    /// Moves to a new segment unless `entry` fits, and returns the bytes available for entries.
    fn reserve_space(&mut self, entry: &Entry) -> Result<usize, StorageError> {
        let min_block_count = count_record_blocks(entry.get_encoded_size());
        if self.count_free_blocks() < min_block_count {
            let (segment, block_count) = self.pool.take_segment(min_block_count)?;
            let anchor = &mut self.superblock.anchor;
            let finished_block_count = anchor.segment_block_count.max(anchor.position.block);
            self.earlier_segments_size += u64::from(finished_block_count) * BLOCK_SIZE as u64;
            anchor.position = Position { segment, block: 0 };
            anchor.segment_block_count = block_count;
            // The superblock names the last segment, so that its loss is detected.
            self.start_generation();
        }
        let free_size = self.count_free_blocks() as usize * BLOCK_SIZE - RECORD_HEADER_SIZE;
        Ok(free_size.min(MAX_GROUP_SIZE))
    }

    fn count_free_blocks(&self) -> u32 {
        let anchor = &self.superblock.anchor;
        anchor.segment_block_count.saturating_sub(anchor.position.block)
    }

    fn start_generation(&mut self) {
        self.superblock.anchor.generation += 1;
        (self.is_superblock_dirty, self.is_sealed) = (true, false);
    }

    /// Writes the superblock if it is dirty, and returns whether it was.
    fn flush_superblock(&mut self) -> Result<bool, StorageError> {
        if self.is_superblock_dirty {
            self.superblock_files.write_copies(&*self.reader.disk, &self.superblock)?;
            self.saved_position = self.superblock.anchor.position;
        }
        Ok(std::mem::take(&mut self.is_superblock_dirty))
    }

    /// Appends a record with `entries`, after which the log has `head` and `commit`.
    fn write_record(
        &mut self,
        entries: &[&Entry],
        head: LogHead,
        commit: OpNumber,
    ) -> Result<(), StorageError> {
        self.flush_superblock()?;
        let Superblock { identity, state, salt, anchor } = &mut self.superblock;
        let mut header = RecordHeader {
            magic: RECORD_MAGIC,
            salt: *salt,
            cluster: identity.cluster,
            replica: identity.replica,
            replica_view: state.view,
            position: anchor.position,
            generation: anchor.generation,
            history_checksum: anchor.compute_history_checksum(),
            previous_head: anchor.head,
            head,
            commit,
            ..RecordHeader::new_zeroed()
        };
        header.describe_entries(entries);
        assert!(header.get_end().block <= anchor.segment_block_count && commit <= head.op);
        let blocks = reserve_blocks(&mut self.buffer, header.count_blocks() as usize);
        let extents = header.encode_record(entries, blocks);
        let name = format_segment_name(anchor.position.segment);
        (self.reader.disk)
            .write_blocks(&name, anchor.position.block.into(), blocks)
            .map_err(StorageError::from_io("write", &name))?;

        (anchor.position, anchor.head, anchor.commit) = (header.get_end(), head, commit);
        self.reader.index.lock_exclusive().insert_extents(&extents, head.op);
        self.is_sealed = entries.is_empty();
        Ok(())
    }
}

/// Returns the first of `entries`, and those after it that continue its chain in the same view and
/// keep the total within `max_size` bytes.
fn select_group<'a>(entries: impl Iterator<Item = &'a Entry>, max_size: usize) -> Vec<&'a Entry> {
    let mut group: Vec<&Entry> = Vec::new();
    let mut total_size = 0;
    for entry in entries {
        total_size += entry.get_encoded_size();
        let fits_group = group.last().is_none_or(|parent| {
            let (parent, child) = (parent.get_header(), entry.get_header());
            child.parent_checksum == parent.checksum
                && child.view == parent.view
                && total_size <= max_size
        });
        if !fits_group {
            break;
        }
        group.push(entry);
    }
    group
}

/// Removes `entry_count` entries from the front of `queue`, and returns the id of the last command
/// that has none left.
fn remove_written_entries(
    queue: &mut VecDeque<WriteCommand>,
    mut entry_count: usize,
) -> Option<u64> {
    let mut completed_id = None;
    while entry_count > 0 {
        let (WriteOperation::Append { entries, .. } | WriteOperation::Repair(entries)) =
            &mut queue[0].operation
        else {
            unreachable!("a group ends before a command without entries");
        };
        let first_remaining_op = entries.get_first_op() + entry_count as u64;
        entry_count = entry_count.saturating_sub(entries.len());
        match entries.slice_ops(first_remaining_op, entries.get_last_op()) {
            Some(remaining_entries) => *entries = remaining_entries,
            None => completed_id = queue.pop_front().map(|command| command.id),
        }
    }
    completed_id
}
