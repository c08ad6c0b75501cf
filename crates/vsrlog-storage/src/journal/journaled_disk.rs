//! Decides for each write of a data directory whether it goes through the journal.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use vsrlog_checkpoint::history_store::SpaceRelease;

use super::lease::Lease;
use super::{Journal, is_log_file, lock_mutex};
use crate::disk::{BLOCK_SIZE, Block, Disk, DiskSpace};
use crate::segment::parse_segment_name;

/// A larger write takes longer to copy than to sync, and would delay the writes of the other directories.
const MAX_ENTRY_BLOCK_COUNT: usize = (512 << 10) / BLOCK_SIZE;
/// A lease costs about six syncs. So it ends only after this many writes without contention, and at least as many
/// direct writes follow its end.
const MIN_STRETCH_WRITE_COUNT: u32 = 64;

/// A data directory whose log and superblock use a [`Journal`] while other directories write at the same time.
/// Dropping it makes the directory independent of the journal.
pub struct JournaledDisk {
    journal: Arc<Journal>,
    disk: Arc<dyn Disk>,
    state: Mutex<State>,
    has_lease: AtomicBool,
}

#[derive(Default)]
struct State {
    lease: Option<Lease>,
    /// With a lease, the writes without contention until it ends. Without one, the writes until the next may begin.
    remaining_write_count: u32,
    /// Why a lease could not end. Its entries may be replayed, so no other write may follow.
    failure: Option<String>,
}

impl State {
    fn end_lease(&mut self) -> io::Result<()> {
        if let Some(lease) = self.lease.take() {
            self.remaining_write_count = MIN_STRETCH_WRITE_COUNT;
            self.failure = lease.end_lease().err().map(|error| error.to_string());
        }
        self.check_failure()
    }

    fn check_failure(&self) -> io::Result<()> {
        self.failure.clone().map_or(Ok(()), |message| Err(io::Error::other(message)))
    }

    /// Ensures that no replay can overwrite a change of the file `name` that bypasses the journal.
    fn release_file(&mut self, name: &str) -> io::Result<()> {
        match self.lease.as_ref().is_some_and(|lease| lease.has_entries(name)) {
            true => self.end_lease(),
            false => self.check_failure(),
        }
    }
}

impl JournaledDisk {
    /// `disk` must have no marker, which [`recover_directories`](super::recover_directories) ensures.
    pub fn new(journal: &Arc<Journal>, disk: Arc<dyn Disk>) -> Self {
        Self {
            journal: Arc::clone(journal),
            disk,
            state: Mutex::default(),
            has_lease: false.into(),
        }
    }

    /// Returns whether the directory wrote through the journal at its last write.
    pub fn has_lease(&self) -> bool {
        self.has_lease.load(Ordering::Relaxed)
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        lock_mutex(&self.state)
    }

    fn release_file(&self, name: &str) -> io::Result<()> {
        if is_log_file(name) { self.lock_state().release_file(name) } else { Ok(()) }
    }

    /// Begins or ends the lease before a write.
    fn update_lease(&self, state: &mut State, is_contended: bool) -> io::Result<()> {
        state.check_failure()?;
        state.remaining_write_count = state.remaining_write_count.saturating_sub(1);
        match &state.lease {
            Some(lease) if lease.is_journal_closed() => state.end_lease()?,
            Some(_) if is_contended => state.remaining_write_count = MIN_STRETCH_WRITE_COUNT,
            Some(_) if state.remaining_write_count == 0 => state.end_lease()?,
            None if is_contended && state.remaining_write_count == 0 => {
                let Some(file) = self.journal.get_or_create_file() else { return Ok(()) };
                state.remaining_write_count = MIN_STRETCH_WRITE_COUNT;
                if state.lease.insert(Lease::new(file, &self.disk)).create_marker().is_err() {
                    state.end_lease()?;
                }
            }
            _ => {}
        }
        Ok(())
    }
}

impl Drop for JournaledDisk {
    fn drop(&mut self) {
        // After an error the marker stays, and whoever opens the directory replays the journal.
        let _ = self.lock_state().end_lease();
    }
}

impl Disk for JournaledDisk {
    fn write_blocks(&self, name: &str, first_block: u64, blocks: &[Block]) -> io::Result<()> {
        if !is_log_file(name) {
            return self.disk.write_blocks(name, first_block, blocks);
        }
        let (mut state, writer) = (self.lock_state(), self.journal.register_writer());
        // The write that precedes the renaming of a recycled segment must not make that end the lease.
        let is_segment_start = first_block == 0 && parse_segment_name(name).is_some();
        if blocks.len() <= MAX_ENTRY_BLOCK_COUNT && !is_segment_start {
            self.update_lease(&mut state, writer.is_contended)?;
            self.has_lease.store(state.lease.is_some(), Ordering::Relaxed);
            if let Some(lease) = &state.lease
                && lease.write_blocks(name, first_block, blocks)?
            {
                return Ok(());
            }
        }
        state.release_file(name)?;
        self.has_lease.store(state.lease.is_some(), Ordering::Relaxed);
        drop(state);
        self.disk.write_blocks(name, first_block, blocks)
    }

    fn write_unsynced_blocks(
        &self,
        name: &str,
        first_block: u64,
        blocks: &[Block],
    ) -> io::Result<()> {
        self.release_file(name)?;
        self.disk.write_unsynced_blocks(name, first_block, blocks)
    }

    fn discard_blocks(&self, name: &str, blocks: Range<u64>) -> io::Result<()> {
        self.release_file(name)?;
        self.disk.discard_blocks(name, blocks)
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        self.release_file(name)?;
        self.release_file(new_name)?;
        self.disk.rename_file(name, new_name)
    }

    fn link_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        self.release_file(name)?;
        self.disk.link_file(name, new_name)
    }

    fn count_links(&self, name: &str) -> io::Result<u64> {
        self.disk.count_links(name)
    }

    fn delete_file(&self, name: &str) -> io::Result<()> {
        self.release_file(name)?;
        self.disk.delete_file(name)
    }

    fn unlink_file(&self, name: &str) -> io::Result<SpaceRelease> {
        self.release_file(name)?;
        self.disk.unlink_file(name)
    }

    /// A sync that reported an error to this caller would hide it from the journal.
    fn allocate_file(&self, name: &str, block_count: u64) -> io::Result<()> {
        self.release_file(name)?;
        self.disk.allocate_file(name, block_count)
    }

    fn extend_file(&self, name: &str, block_count: u64) -> io::Result<()> {
        self.release_file(name)?;
        self.disk.extend_file(name, block_count)
    }

    fn sync_file(&self, name: &str) -> io::Result<()> {
        self.release_file(name)?;
        self.disk.sync_file(name)
    }

    fn sync_all_files(&self) -> io::Result<()> {
        self.lock_state().end_lease()?;
        self.disk.sync_all_files()
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.disk.list_files()
    }

    fn get_block_count(&self, name: &str) -> io::Result<u64> {
        self.disk.get_block_count(name)
    }

    fn count_allocated_blocks(&self, name: &str) -> io::Result<u64> {
        self.disk.count_allocated_blocks(name)
    }

    fn read_blocks(&self, name: &str, first_block: u64, blocks: &mut [Block]) -> io::Result<()> {
        self.disk.read_blocks(name, first_block, blocks)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.disk.sync_directory()
    }

    fn measure_space(&self) -> io::Result<DiskSpace> {
        self.disk.measure_space()
    }

    fn check_files(&self) -> io::Result<()> {
        self.disk.check_files()
    }
}
