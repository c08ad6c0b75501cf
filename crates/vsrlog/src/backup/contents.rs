//! The immutable objects of a repository. `chunks/` has one per chunk or piece of log, named by its BLAKE3
//! hash. `history/` has one per segment of the history, as an archive does.

use std::sync::Arc;

use bytes::Bytes;
use vsrlog_core::checkpoint::{CheckpointError, ChunkId, ChunkStore};
use vsrlog_core::history_store::SegmentId;

use super::sources::create_reader;
use crate::objects::{ObjectError, ObjectStorage, SegmentObjects};

pub(super) const CHUNK_PREFIX: &str = "chunks";
const HISTORY_PREFIX: &str = "history";

/// A [`ChunkId`] may name a chunk or a segment.
#[derive(Clone)]
pub(super) struct Contents {
    storage: Arc<ObjectStorage>,
    pub(super) segments: SegmentObjects,
}

impl Contents {
    pub(super) fn new(storage: &Arc<ObjectStorage>) -> Self {
        Self {
            storage: Arc::clone(storage),
            segments: SegmentObjects::new(storage, HISTORY_PREFIX),
        }
    }

    pub(super) fn get_name(&self, id: ChunkId) -> String {
        if let Some(id) = SegmentId::from_chunk_id(id) {
            return self.segments.get_name(id);
        }
        let hash: String = id.hash.iter().map(|byte| format!("{byte:02x}")).collect();
        format!("{CHUNK_PREFIX}/{}/{hash}", &hash[..2])
    }

    /// Returns whether the object exists with the right size.
    pub(super) fn has_object(&self, id: ChunkId) -> Result<bool, ObjectError> {
        let size = SegmentId::from_chunk_id(id).map_or(id.size, SegmentId::get_object_size);
        Ok(self.storage.read_size(&self.get_name(id))? == Some(size))
    }

    /// Returns `None` if the object is missing or damaged.
    pub(super) fn read_content(&self, id: ChunkId) -> Result<Option<Bytes>, ObjectError> {
        if let Some(id) = SegmentId::from_chunk_id(id) {
            return self.segments.read_content(id);
        }
        let bytes = self.storage.read_object(&self.get_name(id))?;
        Ok(bytes.filter(|bytes| ChunkId::compute(bytes) == id))
    }

    pub(super) fn write_content(&self, id: ChunkId, content: Bytes) -> Result<(), ObjectError> {
        let object = SegmentId::from_chunk_id(id).map(|id| id.encode_object(&content).into());
        self.storage.write_object(&self.get_name(id), object.unwrap_or(content))
    }

    pub(super) fn to_reader(&self) -> Arc<dyn ChunkStore> {
        let contents = self.clone();
        create_reader(move |id| contents.read_content(id).map_err(CheckpointError::from_cause))
    }
}
