//! Read access to a checkpoint, for state machines.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::ChunkId;
use super::manifest::{Manifest, Section, read_pinned_bytes};
use super::store::{CheckpointError, ChunkStore};
use crate::history_store::NodeCache;

/// A finished checkpoint: a `serde` value, and chunks under keys that the state machine chose.
///
/// It may be read from several threads. A clone that outlives the call that received it fails with
/// [`CheckpointError::Unavailable`] for a chunk that a later checkpoint has freed.
#[derive(Clone)]
pub struct Checkpoint {
    /// The store of its chunks.
    #[doc(hidden)]
    pub store: Arc<dyn ChunkStore>,
    /// The list of its chunks.
    #[doc(hidden)]
    pub manifest: Arc<Manifest>,
    pub(crate) node_cache: Arc<NodeCache>,
}

impl Checkpoint {
    /// Creates the checkpoint that precedes the first one, and has no content.
    pub fn new(store: Arc<dyn ChunkStore>) -> Self {
        Self { store, manifest: Arc::default(), node_cache: Arc::default() }
    }

    /// Reads the checkpoint whose manifest has the root chunk `root`.
    pub fn open(store: Arc<dyn ChunkStore>, root: ChunkId) -> Result<Self, CheckpointError> {
        Ok(Self { manifest: Arc::new(Manifest::load_from(&*store, root)?), ..Self::new(store) })
    }

    /// Returns a checkpoint with `manifest` in the same store.
    pub(crate) fn with_manifest(&self, manifest: Arc<Manifest>) -> Self {
        Self { store: Arc::clone(&self.store), manifest, node_cache: Arc::clone(&self.node_cache) }
    }

    /// Returns whether a state machine has written a value or a chunk.
    pub fn has_state(&self) -> bool {
        let has_chunk = |section| self.iter_section(section, 0..=u128::MAX).next().is_some();
        has_chunk(Section::Value) || has_chunk(Section::Chunks)
    }

    /// Reads the value that [`CheckpointWriter::write_value`](super::CheckpointWriter) wrote.
    pub fn read_value<T: Serialize + DeserializeOwned>(&self) -> Result<T, CheckpointError> {
        self.read_section(Section::Value)
    }

    /// Like [`Self::read_value`], and declares that `T` is the type with which release `a31b98e` ran. See
    /// `HAS_UNCHANGED_TYPES`.
    pub fn read_unchanged_value<T: Serialize + DeserializeOwned>(
        &self,
    ) -> Result<T, CheckpointError> {
        self.decode_section(Section::Value, true)
    }

    /// Returns whether release 0.1.0 could have written the value. It then has no names, and can be read
    /// only as exactly the type that was written.
    pub fn has_first_format_value(&self) -> bool {
        self.has_first_format(Section::Value)
    }

    /// Iterates over those of `keys` that have a chunk, in ascending order, with the chunk's size.
    pub fn iter_chunks(&self, keys: RangeInclusive<u128>) -> impl Iterator<Item = (u128, usize)> {
        self.iter_section(Section::Chunks, keys).map(|(key, id)| (key, id.size as usize))
    }

    /// Reads the chunk under `key`, which must exist.
    pub fn read_chunk(&self, key: u128) -> Result<Bytes, CheckpointError> {
        self.store.read_chunk(self.find_chunk(key)?)
    }

    /// Does the same, and keeps the bytes in memory as long as the chunk exists, so that the replica can
    /// repair it without a peer. The result shares that memory.
    pub fn read_pinned_chunk(&self, key: u128) -> Result<Bytes, CheckpointError> {
        read_pinned_bytes(&*self.store, self.find_chunk(key)?)
    }

    /// Reads a range of bytes from each of several chunks, in parallel. The cost of a range depends
    /// on its own size, not on the size of its chunk.
    pub fn read_ranges(
        &self,
        ranges: &[(u128, Range<usize>)],
    ) -> Result<Vec<Bytes>, CheckpointError> {
        let resolve_range = |(key, range): &(u128, Range<usize>)| {
            let id = self.find_chunk(*key)?;
            if range.start > range.end || range.end as u64 > id.size {
                return Err(CheckpointError::Fatal(format!(
                    "range {range:?} is outside the chunk under key {key}, which has {} bytes",
                    id.size
                )));
            }
            Ok((id, range.clone()))
        };
        self.store.read_ranges(&ranges.iter().map(resolve_range).collect::<Result<Vec<_>, _>>()?)
    }

    /// Returns the content's description, which is equal for equal checkpoints.
    pub fn get_manifest(&self) -> &Manifest {
        &self.manifest
    }

    pub(super) fn iter_section(
        &self,
        section: Section,
        keys: RangeInclusive<u128>,
    ) -> impl Iterator<Item = (u128, ChunkId)> {
        let last_key = (section, *keys.end());
        let entries = self.manifest.entries.range((section, *keys.start())..);
        entries.take_while(move |(key, _)| **key <= last_key).map(|(&(_, key), &id)| (key, id))
    }

    fn find_chunk(&self, key: u128) -> Result<ChunkId, CheckpointError> {
        let id = self.manifest.entries.get(&(Section::Chunks, key)).copied();
        id.ok_or_else(|| {
            CheckpointError::Fatal(format!("the checkpoint has no chunk under key {key}"))
        })
    }
}
