//! Chunks, and the contract of the storage that holds them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;

use super::{ChunkId, ExternalChunkStore};

/// Why an operation on a checkpoint did not finish. A state machine only passes these on with `?`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum CheckpointError {
    /// The replica fetches the chunk from a peer, and then repeats the call.
    #[error("chunk {0} is missing or damaged")]
    Unavailable(ChunkId),
    /// The replica repeats the call later.
    #[error("the disk has no space for a chunk")]
    DiskFull,
    /// The replica no longer needs the result, and ignores it.
    #[error("the checkpoint was cancelled")]
    Cancelled,
    /// The replica stops with this message.
    #[error("{0}")]
    Fatal(String),
}

impl CheckpointError {
    /// Creates an error that stops the replica, for example because a chunk cannot be decoded.
    pub fn from_cause(cause: impl fmt::Display) -> Self {
        Self::Fatal(cause.to_string())
    }
}

/// A set of chunks on disk. Calls block, and come from several threads at once.
///
/// A read never returns wrong bytes: it fails with [`CheckpointError::Unavailable`], and the store
/// no longer contains that chunk until it is written again, or until a read of all of it succeeds
/// because the error was transient.
pub trait ChunkStore: Send + Sync {
    /// Returns whether the chunk is stored and not known to be damaged. Does no I/O.
    fn contains_chunk(&self, id: ChunkId) -> bool;

    /// Stores `bytes`, whose name is `id`, unless the store has a copy that it finds intact. The
    /// chunk can be read on return.
    fn write_chunk(&self, id: ChunkId, bytes: &[u8]) -> Result<(), CheckpointError>;

    /// Does the same, and may take `bytes` instead of copying them.
    fn write_buffer(&self, id: ChunkId, bytes: &mut Vec<u8>) -> Result<(), CheckpointError> {
        self.write_chunk(id, bytes)
    }

    /// Keeps `bytes`, whose name is `id`, in memory until that chunk is freed, if the store can
    /// [repair](super::MirroredChunkStore) the chunk from there. Does no I/O.
    fn pin_chunk(&self, id: ChunkId, bytes: Bytes) {
        let _ = (id, bytes);
    }

    /// Reads a range of bytes from each of several chunks, in parallel where that is faster. Every
    /// range is within its chunk.
    fn read_ranges(
        &self,
        ranges: &[(ChunkId, Range<usize>)],
    ) -> Result<Vec<Bytes>, CheckpointError>;

    /// Does the same for segments of the history that may be in the archive.
    fn read_cold_ranges(
        &self,
        ranges: &[(ChunkId, Range<usize>)],
    ) -> Result<Vec<Bytes>, CheckpointError> {
        self.read_ranges(ranges)
    }

    /// Returns whether `id`, which a read has found unavailable, is part of a segment of the history that
    /// every member and the archive are known to lack. Does no I/O.
    fn is_lost(&self, id: ChunkId) -> bool {
        let _ = id;
        false
    }

    /// Like [`is_lost`](Self::is_lost), but a silent member or a read error may still hide a copy.
    fn is_presumed_lost(&self, id: ChunkId) -> bool {
        self.is_lost(id)
    }

    /// Returns the layer that reads the chunks of an embedded store, if there is one.
    fn find_external_store(&self) -> Option<&ExternalChunkStore> {
        None
    }

    /// Fails if the caller's work is cancelled. Long work that reads and writes no chunk calls it.
    fn check_active(&self) -> Result<(), CheckpointError> {
        Ok(())
    }

    /// Makes every chunk that has been written survive a crash.
    fn sync_chunks(&self) -> Result<(), CheckpointError>;

    /// Frees the space of every chunk that is not in `retained`, except for
    /// [segments](ChunkId::is_segment). A freed chunk may reappear after a crash, intact or damaged.
    fn retain_chunks(&self, retained: &BTreeSet<ChunkId>) -> Result<(), CheckpointError>;

    /// Reads a whole chunk.
    fn read_chunk(&self, id: ChunkId) -> Result<Bytes, CheckpointError> {
        Ok(self.read_ranges(&[(id, 0..id.size as usize)])?.swap_remove(0))
    }
}

/// A [`ChunkStore`] in memory, for tests of state machines.
#[derive(Debug, Default)]
pub struct MemoryChunkStore {
    chunks: Mutex<BTreeMap<ChunkId, Bytes>>,
}

impl MemoryChunkStore {
    /// Returns the stored chunks. Removing one simulates damage.
    pub fn lock_chunks(&self) -> MutexGuard<'_, BTreeMap<ChunkId, Bytes>> {
        self.chunks.lock().expect("no holder of the lock panics")
    }
}

impl ChunkStore for MemoryChunkStore {
    fn contains_chunk(&self, id: ChunkId) -> bool {
        self.lock_chunks().contains_key(&id)
    }

    fn write_chunk(&self, id: ChunkId, bytes: &[u8]) -> Result<(), CheckpointError> {
        self.lock_chunks().entry(id).or_insert_with(|| Bytes::copy_from_slice(bytes));
        Ok(())
    }

    fn read_ranges(
        &self,
        ranges: &[(ChunkId, Range<usize>)],
    ) -> Result<Vec<Bytes>, CheckpointError> {
        let chunks = self.lock_chunks();
        let read_range = |(id, range): &(ChunkId, Range<usize>)| {
            Ok(chunks.get(id).ok_or(CheckpointError::Unavailable(*id))?.slice(range.clone()))
        };
        ranges.iter().map(read_range).collect()
    }

    fn sync_chunks(&self) -> Result<(), CheckpointError> {
        Ok(())
    }

    fn retain_chunks(&self, retained: &BTreeSet<ChunkId>) -> Result<(), CheckpointError> {
        self.lock_chunks().retain(|id, _| id.is_segment() || retained.contains(id));
        Ok(())
    }
}
