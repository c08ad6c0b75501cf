//! The checkpoints from which a cluster begins. They depend only on its id, so they need no intact copy, and a log that
//! was never trimmed can recompute every later state and segment.

use std::sync::Arc;

use vsrlog_checkpoint::checkpoint::{
    CheckpointDescriptor, CheckpointError, ChunkStore, MemoryChunkStore,
};
use vsrlog_executor::executor::Rebase;
use vsrlog_format::types::{ClusterId, OpNumber};

use super::sources::create_reader;

/// Returns the restore of an empty log with which a cluster is formed in place.
pub(super) fn create_initial_rebase(
    cluster_id: ClusterId,
    chunks: Arc<dyn ChunkStore>,
) -> Result<Rebase, CheckpointError> {
    let random = u128::from_le_bytes(cluster_id.0) as u64;
    Rebase::new(chunks, CheckpointDescriptor::default(), OpNumber(0), random)
}

pub(super) struct InitialStates {
    /// That of a cluster from `init`, and that of one formed in place.
    pub(super) checkpoints: [CheckpointDescriptor; 2],
    chunks: Arc<dyn ChunkStore>,
}

impl InitialStates {
    pub(super) fn compute(cluster_id: ClusterId) -> Result<Self, CheckpointError> {
        let chunks: Arc<dyn ChunkStore> = Arc::new(MemoryChunkStore::default());
        let rebase = create_initial_rebase(cluster_id, Arc::clone(&chunks))?;
        let checkpoint = rebase.write_checkpoint(Arc::clone(&chunks))?;
        Ok(Self { checkpoints: [CheckpointDescriptor::default(), checkpoint], chunks })
    }

    /// Returns a store that reads `store` and the chunks of these checkpoints.
    pub(super) fn add_chunks(&self, store: Arc<dyn ChunkStore>) -> Arc<dyn ChunkStore> {
        let chunks = Arc::clone(&self.chunks);
        create_reader(move |id| chunks.read_chunk(id).or_else(|_| store.read_chunk(id)).map(Some))
    }
}
