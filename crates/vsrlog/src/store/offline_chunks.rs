//! The chunks of a stopped replica that has an embedded store.

use std::collections::BTreeSet;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use bytes::Bytes;
use vsrlog_checkpoint::checkpoint::{CheckpointError, ChunkId, ChunkStore};

/// Converts a panic of `action` to an error, because redb panics on some damaged pages.
pub(crate) fn catch_store_panic<T>(
    action: impl FnOnce() -> Result<T, CheckpointError>,
) -> Result<T, CheckpointError> {
    catch_unwind(AssertUnwindSafe(action))
        .unwrap_or_else(|_| Err(CheckpointError::from_cause("the embedded store panicked")))
}

/// Reports a chunk that the embedded store cannot read as unavailable, so that another directory can supply it.
pub(crate) struct OfflineChunks {
    pub(crate) disk: Arc<dyn ChunkStore>,
    /// `disk` with the embedded store.
    pub(crate) all_chunks: Arc<dyn ChunkStore>,
}

impl ChunkStore for OfflineChunks {
    fn contains_chunk(&self, id: ChunkId) -> bool {
        self.all_chunks.contains_chunk(id)
    }

    fn write_chunk(&self, id: ChunkId, bytes: &[u8]) -> Result<(), CheckpointError> {
        self.all_chunks.write_chunk(id, bytes)
    }

    fn read_ranges(
        &self,
        ranges: &[(ChunkId, Range<usize>)],
    ) -> Result<Vec<Bytes>, CheckpointError> {
        match self.disk.read_ranges(ranges) {
            Err(unavailable @ CheckpointError::Unavailable(_)) => {
                catch_store_panic(|| self.all_chunks.read_ranges(ranges)).map_err(|error| {
                    if matches!(error, CheckpointError::Unavailable(_)) {
                        return error;
                    }
                    tracing::warn!("a chunk counts as damaged: {error}");
                    unavailable
                })
            }
            result => result,
        }
    }

    fn sync_chunks(&self) -> Result<(), CheckpointError> {
        self.all_chunks.sync_chunks()
    }

    fn retain_chunks(&self, retained: &BTreeSet<ChunkId>) -> Result<(), CheckpointError> {
        self.all_chunks.retain_chunks(retained)
    }
}
