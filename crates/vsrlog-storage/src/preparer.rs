//! Spare segments.
//!
//! The first write to newly allocated space also commits file system metadata, and takes several
//! times as long as an overwrite. So a trimmed segment is *recycled*: its first block is zeroed and
//! it is renamed, which invalidates its records because each header names its segment. Only when
//! there is none is a new one allocated and zero-filled. Only latency depends on doing this ahead of
//! the writer, which takes the next segment in whatever state it is.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use crate::disk::{BLOCK_SIZE, Disk, count_blocks, create_file, sync_directory};
use crate::error::StorageError;
use crate::options::StorageOptions;
use crate::segment::{ZERO_WRITE_BLOCK_COUNT, format_segment_name, write_zeros};

const POISON_MESSAGE: &str = "a thread panicked while it prepared a segment";

struct Spares {
    /// The segment that the writer takes next.
    next_segment: u32,
    /// For each spare from `next_segment` on, the blocks that were never written. The range ends at
    /// the end of the file.
    unwritten_blocks: VecDeque<Range<u32>>,
}

pub(crate) struct SegmentPool {
    disk: Arc<dyn Disk>,
    segment_block_count: u32,
    spare_count: usize,
    /// Locked during each preparing write, so that none can reach a segment that is in use.
    spares: Mutex<Spares>,
    /// Files that are neither in the log nor spares. Never locked during I/O.
    unused_segments: Mutex<BTreeSet<u32>>,
    is_disk_full: AtomicBool,
}

impl SegmentPool {
    pub(crate) fn new(disk: Arc<dyn Disk>, options: &StorageOptions, current_segment: u32) -> Self {
        let spares =
            Spares { next_segment: current_segment + 1, unwritten_blocks: VecDeque::new() };
        Self {
            disk,
            segment_block_count: (options.segment_size / BLOCK_SIZE as u64) as u32,
            spare_count: options.spare_segment_count,
            spares: Mutex::new(spares),
            unused_segments: Mutex::default(),
            is_disk_full: AtomicBool::new(false),
        }
    }

    /// Returns whether the last attempt to prepare a spare found the disk full, and no segment has
    /// been released since.
    pub(crate) fn is_disk_full(&self) -> bool {
        self.is_disk_full.load(Ordering::Relaxed)
    }

    /// Makes `segments` available for recycling. No superblock on disk may need them.
    pub(crate) fn release_segments(&self, segments: impl IntoIterator<Item = u32>) {
        for segment in segments {
            self.lock_unused_segments().insert(segment);
            self.is_disk_full.store(false, Ordering::Relaxed);
        }
    }

    /// Returns the number and the size of the next segment, which exists durably, starts with a
    /// block of zeros and has at least `min_block_count` blocks.
    pub(crate) fn take_segment(&self, min_block_count: u32) -> Result<(u32, u32), StorageError> {
        let mut spares = self.lock_spares();
        if spares.unwritten_blocks.is_empty() {
            self.add_spare(&mut spares)?;
        }
        let (segment, mut block_count) = (spares.next_segment, spares.unwritten_blocks[0].end);
        if block_count < min_block_count {
            block_count = self.segment_block_count.max(min_block_count);
            create_file(&*self.disk, &format_segment_name(segment), block_count.into())?;
        }
        spares.unwritten_blocks.pop_front();
        spares.next_segment += 1;
        Ok((segment, block_count))
    }

    fn lock_spares(&self) -> MutexGuard<'_, Spares> {
        self.spares.lock().expect(POISON_MESSAGE)
    }

    fn lock_unused_segments(&self) -> MutexGuard<'_, BTreeSet<u32>> {
        self.unused_segments.lock().expect(POISON_MESSAGE)
    }

    fn add_spare(&self, spares: &mut Spares) -> Result<(), StorageError> {
        let segment = spares.next_segment + spares.unwritten_blocks.len() as u32;
        let unwritten_blocks = match self.recycle_segment(segment)? {
            Some(block_count) => block_count..block_count,
            None => {
                let name = format_segment_name(segment);
                create_file(&*self.disk, &name, self.segment_block_count.into())?;
                0..self.segment_block_count
            }
        };
        spares.unwritten_blocks.push_back(unwritten_blocks);
        Ok(())
    }

    /// Turns an unused file, if there is one, into `segment`, and returns its number of blocks. May
    /// be repeated after an error.
    fn recycle_segment(&self, segment: u32) -> Result<Option<u32>, StorageError> {
        loop {
            let unused = self.lock_unused_segments();
            let Some(&source) = unused.get(&segment).or(unused.first()) else { return Ok(None) };
            drop(unused);
            let name = format_segment_name(source);
            let block_count = count_blocks(&*self.disk, &name)? as u32;
            if block_count == 0 {
                self.lock_unused_segments().remove(&source);
                continue;
            }
            write_zeros(&*self.disk, source, 0..1)?;
            if source != segment {
                (self.disk)
                    .rename_file(&name, &format_segment_name(segment))
                    .map_err(StorageError::from_io("rename", &name))?;
                let mut unused = self.lock_unused_segments();
                unused.remove(&source);
                unused.insert(segment);
            }
            sync_directory(&*self.disk)?;
            self.lock_unused_segments().remove(&segment);
            return Ok(Some(block_count));
        }
    }

    fn prepare_spare(&self) -> Result<Option<usize>, StorageError> {
        let spares = &mut *self.lock_spares();
        if spares.unwritten_blocks.len() < self.spare_count {
            self.add_spare(spares)?;
            return Ok(Some(BLOCK_SIZE));
        }
        for (segment, blocks) in (spares.next_segment..).zip(&mut spares.unwritten_blocks) {
            if blocks.start < blocks.end {
                let end = blocks.end.min(blocks.start + ZERO_WRITE_BLOCK_COUNT);
                write_zeros(&*self.disk, segment, blocks.start..end)?;
                let block_count = end - std::mem::replace(&mut blocks.start, end);
                return Ok(Some(block_count as usize * BLOCK_SIZE));
            }
        }
        Ok(None)
    }
}

/// Recycles, or allocates and zero-fills, spare segments, in steps that the caller paces.
pub struct SegmentPreparer {
    pool: Arc<SegmentPool>,
}

impl SegmentPreparer {
    pub(crate) fn new(pool: Arc<SegmentPool>) -> Self {
        Self { pool }
    }

    /// Adds one spare or writes 256 KiB of zeros, and returns about how many bytes it wrote, or
    /// `None` if it did neither.
    ///
    /// A full disk is not an error here; it makes [`LogWriter::has_space`](crate::LogWriter::has_space)
    /// false until a later step succeeds or the log is trimmed.
    pub fn run_step(&mut self) -> Result<Option<usize>, StorageError> {
        let result = self.pool.prepare_spare();
        let is_disk_full = result.as_ref().is_err_and(StorageError::is_retryable);
        self.pool.is_disk_full.store(is_disk_full, Ordering::Relaxed);
        if is_disk_full { Ok(None) } else { result }
    }
}
