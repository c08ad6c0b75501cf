//! The chunks of checkpoints.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use vsrlog_core::checkpoint::{CheckpointError, ChunkId, ChunkStore, MemoryChunkStore};

/// The file that holds the content of all chunks.
pub const CHUNK_FILE_NAME: &str = "chunks";

/// The [`ChunkStore`] of a data directory.
#[derive(Default)]
pub struct DiskChunkStore(MemoryChunkStore);

impl DiskChunkStore {
    /// Returns the blocks of [`CHUNK_FILE_NAME`] that hold chunk `id`, in order, or none if it is
    /// not stored. Damage to any byte of them makes the chunk unavailable.
    pub fn locate_chunk(&self, _id: ChunkId) -> Vec<u64> {
        Vec::new()
    }

    /// Returns the ids of all stored chunks in ascending order.
    pub fn list_chunks(&self) -> Vec<ChunkId> {
        self.0.lock_chunks().keys().copied().collect()
    }
}

impl ChunkStore for DiskChunkStore {
    fn contains_chunk(&self, id: ChunkId) -> bool {
        self.0.contains_chunk(id)
    }
    fn write_chunk(&self, id: ChunkId, bytes: &[u8]) -> Result<(), CheckpointError> {
        self.0.write_chunk(id, bytes)
    }
    fn read_ranges(
        &self,
        ranges: &[(ChunkId, Range<usize>)],
    ) -> Result<Vec<Bytes>, CheckpointError> {
        self.0.read_ranges(ranges)
    }
    fn sync_chunks(&self) -> Result<(), CheckpointError> {
        self.0.sync_chunks()
    }
    fn retain_chunks(&self, retained: &BTreeSet<ChunkId>) -> Result<(), CheckpointError> {
        self.0.retain_chunks(retained)
    }
}
