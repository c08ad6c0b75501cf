//! The chunks of a repository: in `chunks/`, one immutable object per chunk or piece of log, named by its
//! BLAKE3 hash.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use vsrlog_core::checkpoint::{CheckpointError, ChunkId, ChunkStore};

use crate::objects::{ObjectError, ObjectStorage};

pub(super) const CHUNK_PREFIX: &str = "chunks";

pub(super) struct ChunkObjects {
    storage: Arc<ObjectStorage>,
}

impl ChunkObjects {
    pub(super) fn new(storage: &Arc<ObjectStorage>) -> Self {
        Self { storage: Arc::clone(storage) }
    }

    pub(super) fn get_name(&self, id: ChunkId) -> String {
        let hash: String = id.hash.iter().map(|byte| format!("{byte:02x}")).collect();
        format!("{CHUNK_PREFIX}/{}/{hash}", &hash[..2])
    }

    /// Returns whether the object exists with the right size.
    pub(super) fn has_object(&self, id: ChunkId) -> Result<bool, ObjectError> {
        Ok(self.storage.read_size(&self.get_name(id))? == Some(id.size))
    }

    /// Returns `None` if the object is missing or damaged.
    pub(super) fn read_object(&self, id: ChunkId) -> Result<Option<Bytes>, ObjectError> {
        let bytes = self.storage.read_object(&self.get_name(id))?;
        Ok(bytes.filter(|bytes| ChunkId::compute(bytes) == id))
    }

    pub(super) fn write_object(&self, id: ChunkId, bytes: Bytes) -> Result<(), ObjectError> {
        self.storage.write_object(&self.get_name(id), bytes)
    }
}

impl ChunkStore for ChunkObjects {
    fn contains_chunk(&self, id: ChunkId) -> bool {
        self.has_object(id).unwrap_or(false)
    }

    fn write_chunk(&self, id: ChunkId, bytes: &[u8]) -> Result<(), CheckpointError> {
        self.write_object(id, Bytes::copy_from_slice(bytes)).map_err(CheckpointError::from_cause)
    }

    fn read_ranges(
        &self,
        ranges: &[(ChunkId, Range<usize>)],
    ) -> Result<Vec<Bytes>, CheckpointError> {
        let read_range = |(id, range): &(ChunkId, Range<usize>)| {
            let bytes = self.read_object(*id).map_err(CheckpointError::from_cause)?;
            Ok(bytes.ok_or(CheckpointError::Unavailable(*id))?.slice(range.clone()))
        };
        ranges.iter().map(read_range).collect()
    }

    /// Each write is durable.
    fn sync_chunks(&self) -> Result<(), CheckpointError> {
        Ok(())
    }

    /// Only [`prune_backups`](super::prune_backups) deletes objects.
    fn retain_chunks(&self, _: &BTreeSet<ChunkId>) -> Result<(), CheckpointError> {
        Ok(())
    }
}
