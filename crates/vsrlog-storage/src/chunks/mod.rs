//! The chunks of checkpoints: one file of content, and a mirrored index of what is where.
//!
//! A write makes the content durable and then enters it in the index in memory; a sync saves the
//! index. The file only grows, and the blocks of removed chunks are reused. Every block is verified
//! against the id that is being read, so neither damage nor a race with reuse yields wrong bytes,
//! and a read holds no lock during I/O.

mod allocator;
mod discard;
mod index_files;
mod table;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, MutexGuard, RwLock, RwLockReadGuard, RwLockWriteGuard};

use bytes::Bytes;
use vsrlog_checkpoint::checkpoint::block::{
    PAYLOAD_SIZE, count_chunk_blocks, decode_block, encode_block,
};
use vsrlog_checkpoint::checkpoint::{
    CheckpointError, ChunkId, ChunkStore, MAX_CHUNK_SIZE, Manifest,
};
use vsrlog_format::storage::StoredState;

pub use self::index_files::CHUNK_INDEX_FILE_NAMES;
use self::index_files::IndexFiles;
use self::table::{ChunkTable, Reservation};
use crate::disk::{
    BLOCK_SIZE, Block, Disk, count_blocks, create_file, read_surviving_blocks, reserve_blocks,
};
use crate::error::{StorageError, ignore_full_disk};
use crate::options::StorageOptions;
use crate::space::SpaceBudget;

/// The file that holds the content of all chunks.
pub const CHUNK_FILE_NAME: &str = "chunks";

/// The largest write: 256 KiB occupies the device for as long as a WAL write does.
const MAX_WRITE_BLOCK_COUNT: usize = 64;

/// The index files double in size, by at most this many pages at a time.
const MAX_ADDED_PAGE_COUNT: usize = 64;

/// The chunks that `retain_chunks` examines per acquisition of the lock, which reads also need.
const RETAIN_BATCH_SIZE: usize = 1024;

const POISON_MESSAGE: &str = "a thread panicked in the chunk store";

thread_local! {
    /// Holds at most one chunk. A new aligned buffer per read would cost a page fault per block.
    static READ_BUFFER: Cell<Vec<Block>> = const { Cell::new(Vec::new()) };
}

/// The table as all threads share it. It is never locked during I/O.
struct SharedTable(RwLock<ChunkTable>);

impl SharedTable {
    fn lock_shared(&self) -> RwLockReadGuard<'_, ChunkTable> {
        self.0.read().expect(POISON_MESSAGE)
    }

    fn lock_exclusive(&self) -> RwLockWriteGuard<'_, ChunkTable> {
        self.0.write().expect(POISON_MESSAGE)
    }

    fn count_free_blocks(&self) -> u64 {
        self.lock_shared().allocator.iter_ranges().map(|blocks| blocks.end - blocks.start).sum()
    }
}

struct Files {
    index: IndexFiles,
    /// The size of the chunk file.
    block_count: u64,
    /// The most blocks that `retain_chunks` has left in use since the last discard.
    peak_used_count: u64,
    /// The free blocks that a full disk has left allocated since the last `retain_chunks`.
    kept_free_count: Option<u64>,
}

/// The [`ChunkStore`] of a data directory. It creates its files when the first chunk is written.
pub struct DiskChunkStore {
    disk: Arc<dyn Disk>,
    /// `None` if the store is only read.
    space: Option<Arc<SpaceBudget>>,
    growth_block_count: u64,
    /// Locked while a file is extended or the index is saved, and always before `table`.
    files: Mutex<Files>,
    table: SharedTable,
}

impl DiskChunkStore {
    /// Loads the index from synced files, and restores its redundancy. Reads only the manifest of the checkpoint.
    pub(crate) fn open(
        space: &Arc<SpaceBudget>,
        options: &StorageOptions,
        stored_state: &StoredState,
    ) -> Result<Self, StorageError> {
        let growth_block_count = options.segment_size / BLOCK_SIZE as u64;
        let (store, _) = Self::open_read_only(space.reserve.clone())?;
        let store = Self { space: Some(Arc::clone(space)), growth_block_count, ..store };
        // After a reset, the log no longer needs the checkpoint.
        if stored_state.trimmed_op <= stored_state.checkpoint.head.op
            && stored_state
                .checkpoint
                .find_manifest()
                .is_some_and(|chunk_id| store.may_have_unlisted_chunk(chunk_id))
        {
            store.lock_files().index.quarantine_zero_pages(&store.table);
        }
        store.record_state_size(store.lock_files().peak_used_count);
        ignore_full_disk(store.lock_files().index.save_changes(&*store.disk, &store.table))?;
        Ok(store)
    }

    /// Returns whether the index lacks a chunk of the manifest `root`, or that manifest cannot be read.
    fn may_have_unlisted_chunk(&self, root: ChunkId) -> bool {
        let is_unlisted = |id| self.table.lock_shared().find_chunk(id).is_none();
        match Manifest::load_from(self, root) {
            Ok(manifest) => manifest.iter_stored_chunks().any(is_unlisted),
            Err(error) => matches!(error, CheckpointError::Unavailable(_)),
        }
    }

    /// Loads the index without writing, and also returns whether both of its copies are current.
    pub(crate) fn open_read_only(disk: Arc<dyn Disk>) -> Result<(Self, bool), StorageError> {
        let mut index = IndexFiles::default();
        let (slots, sequences) = index.load_pages(&*disk)?;
        // A running replica extends the file before it lists a chunk there.
        let block_count = count_blocks(&*disk, CHUNK_FILE_NAME)?;
        let table = SharedTable(ChunkTable::from_slots(slots, &sequences, block_count).into());
        let has_all_copies = index.has_all_copies();
        let peak_used_count = block_count - table.count_free_blocks();
        table.lock_exclusive().quarantine_pages(&index.quarantined_pages);
        let files = Files { index, block_count, peak_used_count, kept_free_count: None }.into();
        Ok((Self { disk, space: None, growth_block_count: 0, files, table }, has_all_copies))
    }

    /// Returns the blocks of [`CHUNK_FILE_NAME`] that hold chunk `id`, in order, or none if it is
    /// not stored. Damage to any byte of them makes the chunk unavailable.
    pub fn locate_chunk(&self, id: ChunkId) -> Vec<u64> {
        self.table.lock_shared().find_chunk(id).map_or(0..0, |(_, blocks)| blocks).collect()
    }

    /// Returns the ids of all stored chunks in ascending order.
    pub fn list_chunks(&self) -> Vec<ChunkId> {
        self.table.lock_shared().iter_chunks(ChunkId::default()).collect()
    }

    /// Verifies a few pages of the index files, and rewrites damaged ones from memory.
    pub(crate) fn scrub_index(&self) -> Result<(), StorageError> {
        ignore_full_disk(self.lock_files().index.scrub_pages(&*self.disk, &self.table))
    }

    fn lock_files(&self) -> MutexGuard<'_, Files> {
        self.files.lock().expect(POISON_MESSAGE)
    }

    fn reserve_space(&self, block_count: u64) -> Result<Reservation, StorageError> {
        let try_reserve = || self.table.lock_exclusive().reserve_space(block_count);
        if let Some(reservation) = try_reserve() {
            return Ok(reservation);
        }
        let mut files = self.lock_files();
        loop {
            if let Some(reservation) = try_reserve() {
                return Ok(reservation);
            }
            if !self.table.lock_shared().has_free_slot() {
                let page_count = self.table.lock_shared().count_pages();
                let page_count = page_count + page_count.clamp(1, MAX_ADDED_PAGE_COUNT);
                files.index.extend_files(&*self.disk, page_count)?;
                self.table.lock_exclusive().extend_pages(page_count);
            } else if files.index.has_removed_blocks(&self.table) {
                files.index.save_changes(&*self.disk, &self.table)?;
            } else {
                // On a nearly full disk, one chunk may fit where a whole step does not.
                let space = self.space.as_ref().expect("the store was opened for writing");
                let step_count = u64::from(space.get_segment_block_count()).max(block_count);
                let result =
                    (space.require_available(CHUNK_FILE_NAME, step_count)).and_then(|()| {
                        self.extend_file(&**space.get_plain_disk(), &mut files, step_count)
                    });
                match result {
                    Err(error) if error.is_retryable() => {
                        self.extend_file(&*self.disk, &mut files, block_count)
                    }
                    result => result,
                }?;
            }
        }
    }

    fn record_state_size(&self, block_count: u64) {
        if let Some(space) = &self.space {
            space.state_size.store(block_count * BLOCK_SIZE as u64, Ordering::Relaxed);
        }
    }

    fn extend_file(
        &self,
        disk: &dyn Disk,
        files: &mut Files,
        added_count: u64,
    ) -> Result<(), StorageError> {
        let added_blocks = files.block_count..files.block_count + added_count;
        create_file(disk, CHUNK_FILE_NAME, added_blocks.end)?;
        files.block_count = added_blocks.end;
        self.table.lock_exclusive().allocator.free_blocks(added_blocks);
        Ok(())
    }

    /// Clears the quarantined pages of the index if the other pages list every chunk of `retained`.
    fn end_quarantine(&self, retained: &BTreeSet<ChunkId>) -> Result<(), StorageError> {
        let index = &mut self.lock_files().index;
        if index.quarantined_pages.is_empty() || !retained.iter().all(|&id| self.contains_chunk(id))
        {
            return Ok(());
        }
        // Another thread may have written one of them since the last sync.
        index.save_changes(&*self.disk, &self.table)?;
        index.clear_quarantined_pages(&*self.disk, &self.table)
    }

    fn write_content(&self, id: ChunkId, bytes: &[u8], start: u64) -> Result<(), StorageError> {
        let block_count = count_chunk_blocks(id) as usize;
        let mut buffer = Block::allocate_zeroed(block_count.min(MAX_WRITE_BLOCK_COUNT));
        for first_index in (0..block_count).step_by(MAX_WRITE_BLOCK_COUNT) {
            buffer.truncate(block_count - first_index);
            for (index, block) in (first_index..).zip(&mut buffer) {
                encode_block(id, bytes, index, &mut block.0);
            }
            (self.disk)
                .write_blocks(CHUNK_FILE_NAME, start + first_index as u64, &buffer)
                .map_err(StorageError::from_io("write", CHUNK_FILE_NAME))?;
        }
        Ok(())
    }

    /// Returns `range` of chunk `id`, which starts at block `start`, unless a block is invalid.
    fn read_content(
        &self,
        id: ChunkId,
        range: &Range<usize>,
        start: u64,
    ) -> Result<Option<Bytes>, StorageError> {
        // An empty range reads one block too, so that reading an empty chunk verifies it.
        let last_index = range.end.saturating_sub(1) / PAYLOAD_SIZE;
        let first_index = last_index.min(range.start / PAYLOAD_SIZE);
        let mut buffer = READ_BUFFER.take();
        let blocks = reserve_blocks(&mut buffer, last_index + 1 - first_index);
        let first_block = start + first_index as u64;
        read_surviving_blocks(&*self.disk, CHUNK_FILE_NAME, first_block, blocks)?;
        let mut bytes = Vec::with_capacity(range.len());
        for (index, block) in (first_index..).zip(&*blocks) {
            let Some(payload) = decode_block(id, index, &block.0) else {
                return Ok(None);
            };
            let offset = index * PAYLOAD_SIZE;
            let end = PAYLOAD_SIZE.min(range.end - offset);
            bytes.extend_from_slice(&payload[range.start.saturating_sub(offset)..end]);
        }
        READ_BUFFER.set(buffer);
        Ok(Some(bytes.into()))
    }

    fn read_range(&self, id: ChunkId, range: &Range<usize>) -> Result<Bytes, CheckpointError> {
        if range.start > range.end || range.end as u64 > id.size {
            return Err(CheckpointError::Fatal(format!("bytes {range:?} are not within {id:?}")));
        }
        loop {
            let found = self.table.lock_shared().find_chunk(id);
            let (handle, blocks) = found.ok_or(CheckpointError::Unavailable(id))?;
            // An unreadable or misread chunk keeps its blocks, because it may be the only copy. It counts
            // as stored again after a successful read of all of it.
            if let Some(bytes) = self.read_content(id, range, blocks.start)? {
                if handle.is_unreadable && range.len() as u64 == id.size {
                    self.table.lock_exclusive().set_unreadable(id, handle, false);
                }
                return Ok(bytes);
            }
            // The chunk may have been removed, and even written again, during the read.
            let mut table = self.table.lock_exclusive();
            if table.set_unreadable(id, handle, true) {
                drop(table);
                tracing::warn!(%id, ?blocks, "a chunk is damaged");
                return Err(CheckpointError::Unavailable(id));
            }
        }
    }
}

impl ChunkStore for DiskChunkStore {
    fn contains_chunk(&self, id: ChunkId) -> bool {
        self.table.lock_shared().contains_chunk(id)
    }

    fn write_chunk(&self, id: ChunkId, bytes: &[u8]) -> Result<(), CheckpointError> {
        let size = bytes.len();
        if id.size != size as u64 || size > MAX_CHUNK_SIZE || id == ChunkId::default() {
            return Err(CheckpointError::Fatal(format!(
                "cannot store {size} bytes as {id:?}; a chunk has at most {MAX_CHUNK_SIZE} bytes"
            )));
        }
        // A stored copy may have latent damage, and `bytes` may be the last chance to replace it.
        match self.read_range(id, &(0..size)) {
            Err(CheckpointError::Unavailable(_)) => {}
            result => return result.map(drop),
        }
        let reservation = self.reserve_space(count_chunk_blocks(id)).or_else(|error| {
            // On a full disk, only the blocks of the unavailable copy have room for the intact one.
            if error.is_retryable() && self.table.lock_exclusive().remove_unreadable_chunk(id) {
                return self.reserve_space(count_chunk_blocks(id));
            }
            Err(error)
        })?;
        let result = loop {
            // The reserved blocks may have been discarded while other free blocks still have space.
            match self.write_content(id, bytes, reservation.blocks.start) {
                Err(error) if error.is_retryable() => {
                    match self.discard_free_blocks(count_chunk_blocks(id)) {
                        Ok(true) => {}
                        result => break result.and(Err(error)),
                    }
                }
                result => break result,
            }
        };
        match result {
            Ok(()) => self.table.lock_exclusive().insert_chunk(id, reservation),
            Err(_) => self.table.lock_exclusive().cancel_reservation(reservation),
        }
        Ok(result?)
    }

    fn read_ranges(
        &self,
        ranges: &[(ChunkId, Range<usize>)],
    ) -> Result<Vec<Bytes>, CheckpointError> {
        ranges.iter().map(|(id, range)| self.read_range(*id, range)).collect()
    }

    fn sync_chunks(&self) -> Result<(), CheckpointError> {
        Ok(self.lock_files().index.save_changes(&*self.disk, &self.table)?)
    }

    fn retain_chunks(&self, retained: &BTreeSet<ChunkId>) -> Result<(), CheckpointError> {
        let mut previous = ChunkId::default();
        loop {
            let batch: Vec<ChunkId> =
                self.table.lock_shared().iter_chunks(previous).take(RETAIN_BATCH_SIZE).collect();
            let Some(&last) = batch.last() else { break };
            for id in batch.into_iter().filter(|id| !retained.contains(id)) {
                self.table.lock_exclusive().remove_chunk(id);
            }
            previous = last;
        }
        self.sync_chunks()?;
        self.end_quarantine(retained)?;
        Ok(ignore_full_disk(self.discard_surplus())?)
    }
}

/// Returns each chunk that the index on `disk` lists, and its blocks, without writing.
pub(crate) fn list_stored_chunks(
    disk: &dyn Disk,
) -> Result<Vec<(ChunkId, Range<u64>)>, StorageError> {
    let (slots, sequences) = IndexFiles::default().load_pages(disk)?;
    let table = ChunkTable::from_slots(slots, &sequences, count_blocks(disk, CHUNK_FILE_NAME)?);
    let ids = table.iter_chunks(ChunkId::default());
    Ok(ids.filter_map(|id| Some((id, table.find_chunk(id)?.1))).collect())
}
