//! How the space of the disk is divided.
//!
//! Deleting history takes an entry in the log and then a checkpoint, and both need space. So a replica keeps a
//! [`Reserve`] that pays for the checkpoint of everything that it has logged, and for a margin. The disk counts as
//! *full* as soon as that reserve cannot be kept, which is before any write fails.
//!
//! The log takes a share of the *usable* space: what is free, and what the log and the reserve occupy. As the
//! history or another program fills the disk, segments, the retention and the checkpoint interval shrink.
//! `journal/full-disks.md` has the alternatives.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use vsrlog_core::DiskStatus;
use vsrlog_format::storage::DiskState;

use crate::disk::{BLOCK_SIZE, Disk};
use crate::error::StorageError;
use crate::options::StorageOptions;
use crate::reserve::Reserve;

/// The shares of the usable space. Two checkpoint intervals and their overruns can be in the log, and as much
/// in the reserve.
const SEGMENT_DIVISOR: u64 = 32;
const RETENTION_DIVISOR: u64 = 8;
const INTERVAL_DIVISOR: u64 = 8;
/// Below this share of free space, files that are kept only to be reused are deleted.
const TIGHT_DIVISOR: u64 = 4;
/// The margin takes at most this share of the whole disk.
const MARGIN_DIVISOR: u64 = 32;
/// A smaller disk does not reduce these sizes further.
const MIN_SEGMENT_SIZE: u64 = 1 << 20;
const MIN_MARGIN_SIZE: u64 = 4 << 20;
/// With a shared reserve, a segment is as large as all earlier ones, and at least this large.
const FIRST_SEGMENT_SIZE: u64 = 256 << 10;
/// A shared reserve has this many more margins, for other directories that have entries in flight when the disk fills.
const SHARED_MARGIN_COUNT: u64 = 15;
/// A checkpoint may replace every chunk. A larger state is mostly unchanged, or the blocks that its previous
/// checkpoint has freed hold the next one.
const MAX_REPLACED_SIZE: u64 = 1 << 30;

/// The entries after the saved checkpoint.
#[derive(Clone, Copy, Default)]
pub(crate) struct LogTail {
    pub(crate) entry_bytes: u64,
    /// With the padding of their records.
    pub(crate) stored_bytes: u64,
}

/// What the threads of one data directory share about its space. Sizes are in bytes.
pub(crate) struct SpaceBudget {
    disk: Arc<dyn Disk>,
    pub(crate) reserve: Arc<Reserve>,
    options: StorageOptions,
    total_size: AtomicU64,
    available_size: AtomicU64,
    usable_size: AtomicU64,
    /// All files of the log, spare and unused ones included.
    pub(crate) log_file_size: AtomicU64,
    /// [`LogTail::entry_bytes`], and the bytes by which the checkpoint of those entries can exceed them.
    pub(crate) tail_size: AtomicU64,
    /// The chunks that the last collection has kept.
    pub(crate) state_size: AtomicU64,
    /// This directory's part of the checkpoints that the reserve holds.
    reported_checkpoint_size: AtomicU64,
    /// Whether the reserve has failed to grow, and has not reached its size since.
    is_reserve_short: AtomicBool,
}

impl SpaceBudget {
    pub(crate) fn open(
        disk: Arc<dyn Disk>,
        options: &StorageOptions,
    ) -> Result<Self, StorageError> {
        Ok(Self {
            reserve: Arc::new(Reserve::open(Arc::clone(&disk), options.shared_reserve.clone())?),
            disk,
            options: options.clone(),
            total_size: 0.into(),
            available_size: 0.into(),
            usable_size: 0.into(),
            log_file_size: 0.into(),
            tail_size: 0.into(),
            state_size: 0.into(),
            reported_checkpoint_size: 0.into(),
            is_reserve_short: false.into(),
        })
    }

    /// Returns the disk whose writes never take from the reserve.
    pub(crate) fn get_plain_disk(&self) -> &Arc<dyn Disk> {
        &self.disk
    }

    /// Updates all sizes from the free space.
    pub(crate) fn measure_space(&self) -> Result<(), StorageError> {
        let space = self.disk.measure_space();
        let space = space.map_err(StorageError::from_io("measure", "the data directory"))?;
        self.total_size.store(space.total_bytes, Relaxed);
        self.available_size.store(space.available_bytes, Relaxed);
        self.report_checkpoint_size(self.get_checkpoint_size());
        let own_size = self.log_file_size.load(Relaxed) + self.reserve.files.get_size();
        let usable_size = space.available_bytes.saturating_add(own_size);
        self.usable_size.store(usable_size.saturating_sub(self.get_replaced_size()), Relaxed);
        Ok(())
    }

    /// Makes a full disk known before the first write of a boot.
    pub(crate) fn check_reserve(&self) {
        let deficit =
            self.get_required_reserve_size().saturating_sub(self.reserve.files.get_size());
        self.is_reserve_short.store(deficit > self.available_size.load(Relaxed), Relaxed);
    }

    /// Returns the space for the entries that are in flight when the disk fills, and for those that free it.
    fn get_margin_size(&self) -> u64 {
        let share = self.total_size.load(Relaxed) / MARGIN_DIVISOR;
        self.options.reserve_margin.min(share.max(MIN_MARGIN_SIZE))
    }

    /// Returns the size of the entries that may be in flight. They take a quarter of the margin in the log, and one
    /// in the checkpoint. The reserve can be late by the third quarter, and the last one is for the deletion.
    pub(crate) fn get_max_in_flight_size(&self) -> u64 {
        match self.get_margin_size() / 4 {
            size @ 1.. if self.total_size.load(Relaxed) < u64::MAX => size,
            _ => u64::MAX,
        }
    }

    /// Returns the space in the log and in the checkpoint for the last admitted entry, which may exceed
    /// [`Self::get_max_in_flight_size`] by its whole size.
    fn get_overrun_size(&self) -> u64 {
        2 * self.options.max_request_size
    }

    /// Returns the number of blocks for a segment that the writer waits for. One from the reserve is small, so
    /// that the checkpoint still fits.
    pub(crate) fn measure_required_segment(&self) -> Result<u32, StorageError> {
        self.measure_space()?;
        let max_size = self.available_size.load(Relaxed).max(self.get_max_in_flight_size() / 2);
        Ok((max_size / BLOCK_SIZE as u64).clamp(1, self.get_segment_block_count().into()) as u32)
    }

    fn get_replaced_size(&self) -> u64 {
        let limit = MAX_REPLACED_SIZE.min(self.total_size.load(Relaxed) / 4);
        self.state_size.load(Relaxed).min(limit)
    }

    pub(crate) fn get_required_reserve_size(&self) -> u64 {
        match self.get_margin_size() {
            0 => 0,
            margin_size => {
                let own_size = margin_size + self.get_overrun_size() + self.get_checkpoint_size();
                own_size + self.get_shared_size()
            }
        }
    }

    fn get_checkpoint_size(&self) -> u64 {
        self.tail_size.load(Relaxed) + self.get_replaced_size()
    }

    fn report_checkpoint_size(&self, size: u64) {
        // The sum wraps around, so a decrease is an addition too.
        let increase = size.wrapping_sub(self.reported_checkpoint_size.swap(size, Relaxed));
        self.reserve.files.checkpoint_size.fetch_add(increase, Relaxed);
    }

    /// Returns the part of a shared reserve that is for the other directories.
    fn get_shared_size(&self) -> u64 {
        if self.options.shared_reserve.is_none() {
            return 0;
        }
        // Concurrent reports can make the sum negative for an instant.
        let total_size =
            self.reserve.files.checkpoint_size.load(Relaxed).cast_signed().max(0).cast_unsigned();
        total_size.saturating_sub(self.reported_checkpoint_size.load(Relaxed))
            + self.get_shared_margin_size()
    }

    fn get_shared_margin_size(&self) -> u64 {
        let size = (SHARED_MARGIN_COUNT * self.get_margin_size())
            .min(self.total_size.load(Relaxed) / MARGIN_DIVISOR);
        self.options.shared_reserve.as_ref().map_or(0, |_| size)
    }

    /// Returns what the reserve lacks for a checkpoint that replaces every chunk. The free blocks of the chunk file
    /// must hold that part.
    pub(crate) fn get_unreserved_checkpoint_size(&self) -> u64 {
        let deficit =
            self.get_required_reserve_size().saturating_sub(self.reserve.files.get_size());
        deficit + self.state_size.load(Relaxed).saturating_sub(self.get_replaced_size())
    }

    /// Adds one file to the reserve if it is too small, and returns whether it did.
    pub(crate) fn grow_reserve(&self) -> Result<bool, StorageError> {
        let (size, margin_size) = (self.reserve.files.get_size(), self.get_margin_size());
        let deficit = self.get_required_reserve_size().saturating_sub(size);
        if deficit == 0 {
            self.is_reserve_short.store(false, Relaxed);
            return Ok(false);
        }
        // Small files would be many, and the deletion of a large one exposes its space to other programs.
        let file_size = deficit.max(size / 8).clamp(margin_size / 4, margin_size);
        let available_size = self.available_size.load(Relaxed).max(margin_size / 16);
        let block_count = (file_size.min(available_size) / BLOCK_SIZE as u64).max(1);
        self.require_available("reserve", block_count)?;
        self.reserve.files.add_file(block_count, size + deficit).map(|()| true)
    }

    /// Returns whether the log has outgrown a quarter of the margin since the reserve last grew.
    pub(crate) fn is_reserve_behind(&self) -> bool {
        let min_size = self
            .get_required_reserve_size()
            .saturating_sub((self.get_margin_size() + self.get_shared_margin_size()) / 4);
        self.reserve.files.get_size() < min_size && !self.is_reserve_short.load(Relaxed)
    }

    pub(crate) fn record_short_reserve(&self) {
        self.is_reserve_short.store(true, Relaxed);
    }

    /// Fails unless `block_count` blocks were free. That also leaves alone what the file system keeps for root.
    pub(crate) fn require_available(
        &self,
        name: &str,
        block_count: u64,
    ) -> Result<(), StorageError> {
        if block_count * BLOCK_SIZE as u64 <= self.available_size.load(Relaxed) {
            return Ok(());
        }
        Err(StorageError::from_io("allocate", name)(std::io::ErrorKind::StorageFull.into()))
    }

    pub(crate) fn is_tight(&self) -> bool {
        self.available_size.load(Relaxed) < self.usable_size.load(Relaxed) / TIGHT_DIVISOR
    }

    /// Returns the state of the disk, given whether it `lacks_spare` segments.
    pub(crate) fn get_disk_state(&self, lacks_spare: bool) -> DiskState {
        let checkpoint_size = self.tail_size.load(Relaxed) + self.get_margin_size() / 2;
        match lacks_spare || self.is_reserve_short.load(Relaxed) {
            false => DiskState::Available,
            true if self.reserve.files.get_size() >= checkpoint_size => DiskState::Full,
            true => DiskState::Exhausted,
        }
    }

    pub(crate) fn get_segment_block_count(&self) -> u32 {
        let share = self.usable_size.load(Relaxed) / SEGMENT_DIVISOR;
        let max_size = match self.options.shared_reserve {
            Some(_) => self
                .options
                .segment_size
                .min(self.log_file_size.load(Relaxed).max(FIRST_SEGMENT_SIZE)),
            None => self.options.segment_size,
        };
        (max_size.min(share.max(MIN_SEGMENT_SIZE)) / BLOCK_SIZE as u64) as u32
    }

    pub(crate) fn get_log_retention(&self) -> u64 {
        self.options.log_retention.min(self.usable_size.load(Relaxed) / RETENTION_DIVISOR)
    }

    /// Returns the largest retention for a peer that is behind. It never fills the log or the disk.
    pub(crate) fn get_max_leased_retention(&self) -> u64 {
        let share =
            if self.is_tight() { 0 } else { self.usable_size.load(Relaxed) / RETENTION_DIVISOR };
        self.options.get_max_leased_retention().min(share)
    }

    /// Returns the size of the entries between two checkpoints that the disk has room for. It is a power of
    /// two, so that it rarely changes.
    pub(crate) fn get_max_checkpoint_interval(&self, tail: LogTail) -> u64 {
        let share = self.usable_size.load(Relaxed) / INTERVAL_DIVISOR;
        let mut size = share.max(self.get_margin_size() / 4);
        // A small entry that is synced alone takes a whole block.
        if tail.stored_bytes > size / 2 {
            size = (size as f64 * tail.entry_bytes as f64 / tail.stored_bytes as f64) as u64;
        }
        1 << size.max(1).ilog2()
    }

    pub(crate) fn get_status(&self) -> DiskStatus {
        DiskStatus {
            total_bytes: self.total_size.load(Relaxed),
            available_bytes: self.available_size.load(Relaxed),
            log_bytes: self.log_file_size.load(Relaxed),
            reserve_bytes: self.reserve.files.get_size(),
            // The smallest log needs about as much as the margin.
            remaining_bytes: self
                .usable_size
                .load(Relaxed)
                .saturating_sub(2 * self.get_margin_size() + self.get_overrun_size()),
            time_until_full_s: None,
        }
    }
}

impl Drop for SpaceBudget {
    fn drop(&mut self) {
        self.report_checkpoint_size(0);
    }
}
