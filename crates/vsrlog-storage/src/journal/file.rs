//! Appends the writes of many threads to a journal's file with one sync, and frees its ring.

use std::collections::BTreeMap;
use std::io;
use std::mem::take;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock};

use super::format::{HEADER_COPY_COUNT, Header, Ring, count_batch_blocks, format_file_name};
use super::lease::LeasedFiles;
use super::lock_mutex;
use crate::disk::{Block, Disk, create_file, delete_if_present};
use crate::error::StorageError;

/// Dropping it deletes the file, unless a marker may still name it.
pub(super) struct JournalFile {
    pub(super) id: u64,
    disk: Arc<dyn Disk>,
    name: String,
    ring: Ring,
    open_batch: Mutex<OpenBatch>,
    /// Held during a write. The first thread that adds to a batch waits for it, and then writes that batch.
    buffer: Mutex<Vec<Block>>,
    /// The first position that recovery replays, in both copies of the header.
    first_position: AtomicU64,
    /// The leases whose markers may exist.
    leases: Mutex<BTreeMap<u64, Arc<LeasedFiles>>>,
    next_lease_id: AtomicU64,
    /// After any error, the file stays as it is for the recovery of the remaining leases.
    is_closed: AtomicBool,
}

#[derive(Default)]
struct OpenBatch {
    position: u64,
    previous_position: u64,
    previous_lease_ids: Vec<u64>,
    lease_ids: Vec<u64>,
    entries: Vec<u8>,
    /// Whether the batch has become durable.
    result: Arc<OnceLock<bool>>,
}

impl JournalFile {
    pub(super) fn create(disk: &Arc<dyn Disk>, ring: Ring) -> Result<Self, StorageError> {
        let id = getrandom::u64().expect("the system has a random number generator");
        let file = Self {
            id,
            disk: Arc::clone(disk),
            name: format_file_name(id),
            ring,
            open_batch: Mutex::default(),
            buffer: Mutex::default(),
            first_position: 0.into(),
            leases: Mutex::default(),
            next_lease_id: 0.into(),
            is_closed: false.into(),
        };
        create_file(&**disk, &file.name, ring.count_file_blocks())?;
        file.save_first_position(0).map_err(StorageError::from_io("write", &file.name))?;
        Ok(file)
    }

    pub(super) fn is_closed(&self) -> bool {
        self.is_closed.load(Ordering::SeqCst)
    }

    pub(super) fn close_after_error(&self, error: &io::Error) {
        if !self.is_closed.swap(true, Ordering::SeqCst) {
            tracing::warn!(
                "{} takes no further writes, so groups sync their own: {error}",
                self.name
            );
        }
    }

    pub(super) fn get_first_position(&self) -> u64 {
        self.first_position.load(Ordering::SeqCst)
    }

    /// Returns the share of the ring that recovery would replay.
    pub(super) fn compute_used_share(&self) -> f64 {
        let first_position = self.get_first_position();
        (lock_mutex(&self.open_batch).position - first_position) as f64
            / self.ring.block_count as f64
    }

    pub(super) fn add_lease(&self, files: &Arc<LeasedFiles>) -> u64 {
        let lease_id = self.next_lease_id.fetch_add(1, Ordering::Relaxed);
        lock_mutex(&self.leases).insert(lease_id, Arc::clone(files));
        lease_id
    }

    pub(super) fn remove_lease(&self, lease_id: u64) {
        lock_mutex(&self.leases).remove(&lease_id);
    }

    /// Adds `entry` of `lease_id` to the next batch, and returns its position and whether it is durable. Returns `None`
    /// if the batch or the ring has no room.
    pub(super) fn append_entry(&self, lease_id: u64, entry: &[u8]) -> Option<(u64, bool)> {
        let mut batch = lock_mutex(&self.open_batch);
        let block_count =
            count_batch_blocks(batch.previous_lease_ids.len(), batch.entries.len() + entry.len());
        if block_count > self.ring.get_max_batch_block_count()
            || batch.position + block_count > self.get_first_position() + self.ring.block_count
        {
            return None;
        }
        batch.entries.extend_from_slice(entry);
        batch.lease_ids.push(lease_id);
        let (position, result) = (batch.position, Arc::clone(&batch.result));
        let is_first = batch.lease_ids.len() == 1;
        drop(batch);
        if is_first {
            let _ = result.set(self.write_open_batch());
        }
        Some((position, *result.wait()))
    }

    /// Returns whether the batch is durable.
    fn write_open_batch(&self) -> bool {
        let mut buffer = lock_mutex(&self.buffer);
        let mut next = lock_mutex(&self.open_batch);
        let OpenBatch {
            position, previous_position, previous_lease_ids, lease_ids, entries, ..
        } = take(&mut *next);
        let block_count = count_batch_blocks(previous_lease_ids.len(), entries.len());
        next.position = self.ring.find_next_position(position, block_count);
        (next.previous_position, next.previous_lease_ids) = (position, lease_ids);
        drop(next);
        let header = Header::new(self.id, self.ring, position, previous_position);
        let blocks = header.encode_batch(&previous_lease_ids, &entries, &mut buffer);
        let first_block = self.ring.to_file_block(position);
        !self.is_closed()
            && (self.disk.write_blocks(&self.name, first_block, blocks))
                .inspect_err(|error| self.close_after_error(error))
                .is_ok()
    }

    /// Syncs the files that the batches so far have changed, and then frees those batches. Only one thread may call it.
    pub(super) fn flush_batches(&self) {
        let end_position = lock_mutex(&self.open_batch).position;
        if self.is_closed() || end_position == self.get_first_position() {
            return;
        }
        let leases = Vec::from_iter(lock_mutex(&self.leases).values().cloned());
        let result = (leases.iter())
            .try_for_each(|files| files.sync_files(self.get_first_position()))
            .and_then(|()| self.save_first_position(end_position));
        result.unwrap_or_else(|error| self.close_after_error(&error));
    }

    /// The copies are written in turn, so that no single fault leaves an earlier position in effect.
    fn save_first_position(&self, position: u64) -> io::Result<()> {
        let mut buffer = Vec::new();
        let blocks =
            Header::new(self.id, self.ring, position, 0).encode_batch(&[], &[], &mut buffer);
        (0..HEADER_COPY_COUNT)
            .try_for_each(|index| self.disk.write_blocks(&self.name, index, blocks))?;
        self.first_position.store(position, Ordering::SeqCst);
        Ok(())
    }
}

impl Drop for JournalFile {
    fn drop(&mut self) {
        if lock_mutex(&self.leases).is_empty() {
            // The next recovery deletes a file that remains.
            let _ = delete_if_present(&*self.disk, &self.name);
        }
    }
}
