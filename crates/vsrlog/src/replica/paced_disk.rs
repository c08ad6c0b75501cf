//! Paces the reads with which a starting replica verifies its log.
//!
//! At full speed they saturate the device for a second or more, which delays the syncs of anything
//! that shares it. `journal/checkpoint-pacing.md` has the measurements.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError};

use vsrlog_checkpoint::history_store::SpaceRelease;
use vsrlog_storage::{BLOCK_SIZE, Block, Disk, DiskSpace};

use super::chunks::Pacer;
use super::lifecycle::Lifecycle;

/// The largest paced read. A sync waits for the whole of a read that the device has begun.
const MAX_READ_BLOCK_COUNT: usize = (256 << 10) / BLOCK_SIZE;

pub(super) struct PacedDisk {
    inner: Arc<dyn Disk>,
    lifecycle: Arc<Lifecycle>,
    pacer: Mutex<Pacer>,
    is_paced: AtomicBool,
    is_cancellable: bool,
}

impl PacedDisk {
    pub(super) fn new(inner: Arc<dyn Disk>, lifecycle: &Arc<Lifecycle>, pacer: Pacer) -> Self {
        Self {
            inner,
            lifecycle: Arc::clone(lifecycle),
            pacer: Mutex::new(pacer),
            is_paced: AtomicBool::new(true),
            is_cancellable: false,
        }
    }

    /// Makes paced reads fail once the replica stops.
    pub(super) fn cancel_on_stop(self) -> Self {
        Self { is_cancellable: true, ..self }
    }

    /// Passes all further reads through unchanged.
    pub(super) fn stop_pacing(&self) {
        self.is_paced.store(false, Ordering::Relaxed);
    }
}

/// Limits the reads of a tool, such as a backup, that shares `inner` with a running replica.
pub(crate) fn limit_read_rate(inner: Arc<dyn Disk>, rate_mib_s: u64) -> Arc<dyn Disk> {
    let lifecycle = Arc::new(Lifecycle::new(Default::default(), Default::default()));
    Arc::new(PacedDisk::new(inner, &lifecycle, Pacer::with_fixed_rate(rate_mib_s)))
}

impl Disk for PacedDisk {
    fn read_blocks(&self, name: &str, first_block: u64, blocks: &mut [Block]) -> io::Result<()> {
        if self.is_paced.load(Ordering::Relaxed) {
            let mut pacer = self.pacer.lock().unwrap_or_else(PoisonError::into_inner);
            let first_blocks = (first_block..).step_by(MAX_READ_BLOCK_COUNT);
            for (first_block, part) in first_blocks.zip(blocks.chunks_mut(MAX_READ_BLOCK_COUNT)) {
                pacer.wait_for_budget(&self.lifecycle, part.len() * BLOCK_SIZE);
                if self.is_cancellable && self.lifecycle.is_stopping() {
                    return Err(io::Error::other("cancelled by a shutdown"));
                }
                self.inner.read_blocks(name, first_block, part)?;
            }
            return Ok(());
        }
        self.inner.read_blocks(name, first_block, blocks)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.inner.list_files()
    }

    fn get_block_count(&self, name: &str) -> io::Result<u64> {
        self.inner.get_block_count(name)
    }

    fn count_allocated_blocks(&self, name: &str) -> io::Result<u64> {
        self.inner.count_allocated_blocks(name)
    }

    fn allocate_file(&self, name: &str, block_count: u64) -> io::Result<()> {
        self.inner.allocate_file(name, block_count)
    }

    fn extend_file(&self, name: &str, block_count: u64) -> io::Result<()> {
        self.inner.extend_file(name, block_count)
    }

    fn write_blocks(&self, name: &str, first_block: u64, blocks: &[Block]) -> io::Result<()> {
        self.inner.write_blocks(name, first_block, blocks)
    }

    fn write_unsynced_blocks(
        &self,
        name: &str,
        first_block: u64,
        blocks: &[Block],
    ) -> io::Result<()> {
        self.inner.write_unsynced_blocks(name, first_block, blocks)
    }

    fn discard_blocks(&self, name: &str, blocks: std::ops::Range<u64>) -> io::Result<()> {
        self.inner.discard_blocks(name, blocks)
    }

    fn link_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        self.inner.link_file(name, new_name)
    }

    fn count_links(&self, name: &str) -> io::Result<u64> {
        self.inner.count_links(name)
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        self.inner.rename_file(name, new_name)
    }

    fn delete_file(&self, name: &str) -> io::Result<()> {
        self.inner.delete_file(name)
    }

    fn unlink_file(&self, name: &str) -> io::Result<SpaceRelease> {
        self.inner.unlink_file(name)
    }

    fn sync_file(&self, name: &str) -> io::Result<()> {
        self.inner.sync_file(name)
    }

    fn measure_space(&self) -> io::Result<DiskSpace> {
        self.inner.measure_space()
    }

    fn check_files(&self) -> io::Result<()> {
        self.inner.check_files()
    }

    fn sync_all_files(&self) -> io::Result<()> {
        self.inner.sync_all_files()
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.inner.sync_directory()
    }
}
