//! Spare segments.
//!
//! The first write to newly allocated space also commits file system metadata, and takes several
//! times as long as an overwrite. So segments are allocated and zero-filled ahead of the writer.
//! Only latency depends on that: the writer takes the next segment in whatever state it is.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use crate::disk::{BLOCK_SIZE, Disk, create_file};
use crate::error::StorageError;
use crate::options::StorageOptions;
use crate::segment::{ZERO_WRITE_BLOCK_COUNT, format_segment_name, write_zeros};

struct Spares {
    /// The segment that the writer takes next.
    next_segment: u32,
    /// The number of zero-filled blocks in each allocated segment from `next_segment` on.
    zeroed_block_counts: VecDeque<u32>,
}

pub(crate) struct SegmentPool {
    disk: Arc<dyn Disk>,
    segment_block_count: u32,
    spare_count: usize,
    /// Locked during each preparing write, so that none can reach a segment that is in use.
    spares: Mutex<Spares>,
    is_disk_full: AtomicBool,
}

impl SegmentPool {
    pub(crate) fn new(disk: Arc<dyn Disk>, options: &StorageOptions, current_segment: u32) -> Self {
        let spares =
            Spares { next_segment: current_segment + 1, zeroed_block_counts: VecDeque::new() };
        Self {
            disk,
            segment_block_count: (options.segment_size / BLOCK_SIZE as u64) as u32,
            spare_count: options.spare_segment_count,
            spares: Mutex::new(spares),
            is_disk_full: AtomicBool::new(false),
        }
    }

    /// Returns whether the last attempt to prepare a spare found the disk full.
    pub(crate) fn is_disk_full(&self) -> bool {
        self.is_disk_full.load(Ordering::Relaxed)
    }

    /// Returns the number and the size of the next segment, which exists durably and has at least
    /// `min_block_count` blocks.
    pub(crate) fn take_segment(&self, min_block_count: u32) -> Result<(u32, u32), StorageError> {
        let mut spares = self.lock_spares();
        let segment = spares.next_segment;
        let block_count = self.segment_block_count.max(min_block_count);
        if spares.zeroed_block_counts.is_empty() || block_count > self.segment_block_count {
            create_file(&*self.disk, &format_segment_name(segment), block_count.into())?;
        }
        spares.zeroed_block_counts.pop_front();
        spares.next_segment += 1;
        Ok((segment, block_count))
    }

    fn lock_spares(&self) -> MutexGuard<'_, Spares> {
        self.spares.lock().expect("a thread panicked while it prepared a segment")
    }

    fn prepare_spare(&self) -> Result<bool, StorageError> {
        let Spares { next_segment, zeroed_block_counts } = &mut *self.lock_spares();
        if zeroed_block_counts.len() < self.spare_count {
            let name = format_segment_name(*next_segment + zeroed_block_counts.len() as u32);
            create_file(&*self.disk, &name, self.segment_block_count.into())?;
            zeroed_block_counts.push_back(0);
            return Ok(true);
        }
        for (segment, zeroed_count) in (*next_segment..).zip(zeroed_block_counts) {
            if *zeroed_count < self.segment_block_count {
                let end = self.segment_block_count.min(*zeroed_count + ZERO_WRITE_BLOCK_COUNT);
                write_zeros(&*self.disk, segment, *zeroed_count..end)?;
                *zeroed_count = end;
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Allocates and zero-fills spare segments, in steps that the caller paces.
pub struct SegmentPreparer {
    pool: Arc<SegmentPool>,
}

impl SegmentPreparer {
    pub(crate) fn new(pool: Arc<SegmentPool>) -> Self {
        Self { pool }
    }

    /// Allocates one segment or writes 256 KiB of zeros, and returns whether it did either.
    ///
    /// A full disk is not an error here; it makes [`LogWriter::has_space`](crate::LogWriter::has_space)
    /// false until a later step succeeds.
    pub fn run_step(&mut self) -> Result<bool, StorageError> {
        let result = self.pool.prepare_spare();
        let is_disk_full = result.as_ref().is_err_and(StorageError::is_retryable);
        self.pool.is_disk_full.store(is_disk_full, Ordering::Relaxed);
        if is_disk_full { Ok(false) } else { result }
    }
}
