//! Copies of chunks in memory, from which a damaged chunk is written again without a peer.
//!
//! The state in memory cannot replace such a copy. It has changed since the checkpoint, and both a peer's
//! transfer and a snapshot that merges the previous checkpoint need the chunk's exact bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;

use super::ChunkId;
use super::block::{BLOCK_SIZE, count_chunk_blocks};
use super::store::{CheckpointError, ChunkStore};

struct ChunkCopy {
    bytes: Bytes,
    is_pinned: bool,
    /// A chunk may be pinned before its write, and is then missing without being damaged.
    was_stored: bool,
}

#[derive(Default)]
struct ChunkCopies {
    by_id: BTreeMap<ChunkId, ChunkCopy>,
    unpinned_bytes: u64,
}

/// The buffer of a chunk that was read consists of whole blocks.
fn compute_memory_size(id: ChunkId) -> u64 {
    count_chunk_blocks(id) * BLOCK_SIZE as u64
}

/// A [`ChunkStore`] that keeps in memory every [pinned](ChunkStore::pin_chunk) chunk, and a limited size of
/// the other chunks that were written or read whole, until they are freed.
///
/// Every read goes to the disk, so that it finds damage. It then rewrites the chunk, and succeeds.
pub struct MirroredChunkStore {
    disk: Arc<dyn ChunkStore>,
    copies: Mutex<ChunkCopies>,
    max_unpinned_bytes: u64,
    report_rewrite: Box<dyn Fn(ChunkId) + Send + Sync>,
}

impl MirroredChunkStore {
    /// Wraps `disk`, which holds no segments. `report_rewrite` receives each chunk that was repaired.
    pub fn new(
        disk: Arc<dyn ChunkStore>,
        max_unpinned_bytes: u64,
        report_rewrite: impl Fn(ChunkId) + Send + Sync + 'static,
    ) -> Self {
        let report_rewrite = Box::new(report_rewrite);
        Self { disk, copies: Mutex::default(), max_unpinned_bytes, report_rewrite }
    }

    fn lock_copies(&self) -> MutexGuard<'_, ChunkCopies> {
        self.copies.lock().expect("no holder of the lock panics")
    }

    /// Records that the disk has chunk `id`, and keeps a copy if there is room.
    fn record_stored(&self, id: ChunkId, copy_bytes: impl FnOnce() -> Bytes) {
        let copies = &mut *self.lock_copies();
        if let Some(copy) = copies.by_id.get_mut(&id) {
            copy.was_stored = true;
        } else if copies.unpinned_bytes + compute_memory_size(id) <= self.max_unpinned_bytes {
            copies.unpinned_bytes += compute_memory_size(id);
            let copy = ChunkCopy { bytes: copy_bytes(), is_pinned: false, was_stored: true };
            copies.by_id.insert(id, copy);
        }
    }

    /// Writes chunk `id` from its copy, and returns that. If the disk is full or loses this write too, the chunk
    /// remains known as damaged, and the next read tries again.
    fn rewrite_chunk(&self, id: ChunkId) -> Result<Bytes, CheckpointError> {
        let bytes = (self.lock_copies().by_id.get(&id))
            .and_then(|copy| copy.was_stored.then(|| copy.bytes.clone()));
        // A copy that was damaged in memory must not get valid block checksums.
        let bytes = (bytes.filter(|bytes| ChunkId::compute(bytes) == id))
            .ok_or(CheckpointError::Unavailable(id))?;
        let result = self.disk.write_chunk(id, &bytes).and_then(|()| self.disk.sync_chunks());
        match result.and_then(|()| self.disk.read_chunk(id)) {
            Ok(_) => (self.report_rewrite)(id),
            Err(CheckpointError::DiskFull | CheckpointError::Unavailable(_)) => {}
            Err(error) => return Err(error),
        }
        Ok(bytes)
    }

    fn read_range(&self, (id, range): &(ChunkId, Range<usize>)) -> Result<Bytes, CheckpointError> {
        let bytes = match self.disk.read_ranges(&[(*id, range.clone())]) {
            Err(CheckpointError::Unavailable(_)) => {
                return Ok(self.rewrite_chunk(*id)?.slice(range.clone()));
            }
            result => result?.swap_remove(0),
        };
        if bytes.len() as u64 == id.size {
            self.record_stored(*id, || bytes.clone());
        }
        Ok(bytes)
    }
}

impl ChunkStore for MirroredChunkStore {
    fn contains_chunk(&self, id: ChunkId) -> bool {
        self.disk.contains_chunk(id)
    }

    fn write_chunk(&self, id: ChunkId, bytes: &[u8]) -> Result<(), CheckpointError> {
        self.disk.write_chunk(id, bytes)?;
        self.record_stored(id, || Bytes::copy_from_slice(bytes));
        Ok(())
    }

    fn pin_chunk(&self, id: ChunkId, bytes: Bytes) {
        let is_stored = self.disk.contains_chunk(id);
        let copies = &mut *self.lock_copies();
        let previous = copies.by_id.remove(&id);
        if previous.as_ref().is_some_and(|copy| !copy.is_pinned) {
            copies.unpinned_bytes -= compute_memory_size(id);
        }
        let was_stored = is_stored || previous.is_some_and(|copy| copy.was_stored);
        copies.by_id.insert(id, ChunkCopy { bytes, is_pinned: true, was_stored });
    }

    fn read_ranges(
        &self,
        ranges: &[(ChunkId, Range<usize>)],
    ) -> Result<Vec<Bytes>, CheckpointError> {
        ranges.iter().map(|range| self.read_range(range)).collect()
    }

    fn sync_chunks(&self) -> Result<(), CheckpointError> {
        self.disk.sync_chunks()
    }

    fn retain_chunks(&self, retained: &BTreeSet<ChunkId>) -> Result<(), CheckpointError> {
        let mut copies = self.lock_copies();
        let freed: Vec<_> = copies.by_id.extract_if(.., |id, _| !retained.contains(id)).collect();
        let unpinned = freed.iter().filter(|(_, copy)| !copy.is_pinned);
        copies.unpinned_bytes -= unpinned.map(|&(id, _)| compute_memory_size(id)).sum::<u64>();
        // Readers must not wait while the memory is unmapped.
        drop(copies);
        drop(freed);
        self.disk.retain_chunks(retained)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::checkpoint::{Checkpoint, CheckpointWriter, MemoryChunkStore};

    fn create_store(disk: &Arc<MemoryChunkStore>, block_count: u64) -> Arc<dyn ChunkStore> {
        Arc::new(MirroredChunkStore::new(disk.clone(), block_count * BLOCK_SIZE as u64, drop))
    }

    #[test]
    fn manifest_value_and_pinned_chunks_are_rewritten_after_a_write_and_after_a_restore() {
        let disk = Arc::new(MemoryChunkStore::default());
        let store = create_store(&disk, 0);
        let initial = Checkpoint::new(store.clone());
        let mut writer = CheckpointWriter::new(&initial);
        writer.write_value(&7_u8).unwrap();
        writer.write_pinned_chunk(1, Bytes::from("pinned")).unwrap();
        let (_, root) = writer.finish_checkpoint().unwrap();

        for (store, is_restarted) in [(store, false), (create_store(&disk, 0), true)] {
            let restore_state = || {
                let checkpoint = Checkpoint::open(store.clone(), root).unwrap();
                assert_eq!(checkpoint.read_value(), Ok(7_u8));
                assert_eq!(checkpoint.read_pinned_chunk(1).unwrap(), "pinned");
            };
            if is_restarted {
                restore_state();
            }
            let expected = std::mem::take(&mut *disk.lock_chunks());
            restore_state();
            assert_eq!(*disk.lock_chunks(), expected);
        }
    }

    #[test]
    fn unpinned_copies_are_bounded_and_are_freed_with_their_chunks() {
        let disk = Arc::new(MemoryChunkStore::default());
        let store = create_store(&disk, 1);
        let [first, second] = [b"ab", b"cd"].map(|bytes| ChunkId::compute(bytes));
        store.write_chunk(first, b"ab").unwrap();
        store.write_chunk(second, b"cd").unwrap();
        disk.lock_chunks().clear();
        assert_eq!(store.read_ranges(&[(first, 1..2)]).unwrap(), ["b"]);
        assert_eq!(store.read_chunk(second), Err(CheckpointError::Unavailable(second)));

        store.retain_chunks(&BTreeSet::new()).unwrap();
        store.write_chunk(second, b"cd").unwrap();
        disk.lock_chunks().clear();
        assert_eq!(store.read_chunk(first), Err(CheckpointError::Unavailable(first)));
        assert_eq!(store.read_chunk(second).unwrap(), "cd");
    }
}
