//! When the free blocks of the chunk file return to the file system.
//!
//! They stay in the allocator, which does not know whether a block has space. Only the file system counts that.

use std::ops::Range;

use super::{CHUNK_FILE_NAME, DiskChunkStore, Files};
use crate::disk::{BLOCK_SIZE, count_allocated_blocks};
use crate::error::StorageError;

/// Free blocks return to the file system once the chunks are this many growth steps below their peak. A
/// state of steady size never pays for that, however much of it each checkpoint replaces.
const DISCARD_STEP_COUNT: u64 = 16;

/// Bounds the number of calls that pass over blocks which were discarded earlier.
const MIN_DISCARD_BLOCK_COUNT: u64 = 64;

impl DiskChunkStore {
    /// Otherwise a state that has shrunk, or has moved to the history, would keep its space for ever.
    pub(super) fn discard_surplus(&self) -> Result<(), StorageError> {
        let mut files = self.lock_files();
        let used_count = files.block_count - self.table.count_free_blocks();
        self.record_state_size(used_count);
        files.kept_free_count = None;
        files.peak_used_count = files.peak_used_count.max(used_count);
        if files.peak_used_count - used_count <= DISCARD_STEP_COUNT * self.growth_block_count {
            return Ok(());
        }
        self.visit_free_ranges(&files, |range| self.discard_range(range))?;
        files.peak_used_count = used_count;
        Ok(())
    }

    /// Discards the free blocks that even a checkpoint which replaces every chunk does not need beside the
    /// reserve. Returns whether that freed space.
    pub(crate) fn discard_unneeded_blocks(&self) -> Result<bool, StorageError> {
        let space = self.space.as_ref().expect("the store was opened for writing");
        let mut files = self.lock_files();
        let kept_count = space.get_unreserved_checkpoint_size().div_ceil(BLOCK_SIZE as u64);
        if files.kept_free_count.is_some_and(|count| count <= kept_count) {
            return Ok(false);
        }
        let free_count = self.table.count_free_blocks();
        let max_count = files.block_count - free_count + kept_count;
        let has_freed =
            free_count > kept_count && self.limit_allocated_blocks(&files, max_count)?;
        files.kept_free_count = Some(kept_count);
        Ok(has_freed)
    }

    /// Discards about `block_count` free blocks that have space, and returns whether there were any.
    pub(super) fn discard_free_blocks(&self, block_count: u64) -> Result<bool, StorageError> {
        let files = self.lock_files();
        let max_count = count_allocated_blocks(&*self.disk, CHUNK_FILE_NAME)?
            .saturating_sub(block_count + MIN_DISCARD_BLOCK_COUNT);
        self.limit_allocated_blocks(&files, max_count)
    }

    /// Discards free blocks until the file occupies about `max_count` blocks, and no fewer. Returns whether that freed space.
    fn limit_allocated_blocks(&self, files: &Files, max_count: u64) -> Result<bool, StorageError> {
        let initial_count = count_allocated_blocks(&*self.disk, CHUNK_FILE_NAME)?;
        let mut allocated_count = initial_count;
        self.visit_free_ranges(files, |mut range| {
            while !range.is_empty() && allocated_count >= max_count + MIN_DISCARD_BLOCK_COUNT {
                let end = range.end.min(range.start + allocated_count - max_count);
                self.discard_range(range.start..end)?;
                range.start = end;
                allocated_count = count_allocated_blocks(&*self.disk, CHUNK_FILE_NAME)?;
            }
            Ok(())
        })?;
        Ok(allocated_count < initial_count)
    }

    /// Meanwhile a write finds no free blocks, and waits for the lock of `_files`.
    fn visit_free_ranges(
        &self,
        _files: &Files,
        visit_range: impl FnMut(Range<u64>) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let free = std::mem::take(&mut self.table.lock_exclusive().allocator);
        let result = free.iter_ranges().try_for_each(visit_range);
        free.iter_ranges()
            .for_each(|range| self.table.lock_exclusive().allocator.free_blocks(range));
        result
    }

    fn discard_range(&self, blocks: Range<u64>) -> Result<(), StorageError> {
        (self.disk.discard_blocks(CHUNK_FILE_NAME, blocks))
            .map_err(StorageError::from_io("discard blocks of", CHUNK_FILE_NAME))
    }
}
