//! Reads back what a checkpoint writes, before it replaces the log and the previous checkpoint.
//!
//! One intact copy repairs all others, so the replicas share the work by rendezvous hashing. Of the replicas that write
//! a chunk, that with the highest rank reads it, whichever of the others it sees. Until it has, it keeps its log.

use vsrlog_checkpoint::checkpoint::{CheckpointError, ChunkId, ChunkStore};
use vsrlog_checkpoint::history_store::{PaceFn, SegmentId, TieredStore};
use vsrlog_format::types::{ReplicaId, ReplicaSet};

/// Returns whether `replica` reads back chunk or segment `id`, which `peers` write too.
pub(super) fn is_assigned_reader(id: ChunkId, replica: ReplicaId, peers: ReplicaSet) -> bool {
    let compute_rank =
        |replica: ReplicaId| ChunkId::compute(&[&id.hash[..], &[replica.0]].concat());
    peers.iter().chain([replica]).max_by_key(|&replica| compute_rank(replica)) == Some(replica)
}

/// Reads chunk or segment `id` from the local disk, and returns whether it is intact.
pub(super) fn verify_copy(
    store: &TieredStore,
    id: ChunkId,
    pace: PaceFn<'_>,
) -> Result<bool, CheckpointError> {
    if let Some(segment) = SegmentId::from_chunk_id(id) {
        return store.verify_segment(segment, pace);
    }
    pace(id.size as usize);
    match store.read_chunk(id) {
        Err(CheckpointError::Unavailable(_)) => Ok(false),
        result => result.map(|_| store.contains_chunk(id)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_chunk_has_one_reader_and_the_shares_are_similar() {
        let (replicas, mut counts) = (ReplicaSet::from_iter((0..6).map(ReplicaId)), [0; 6]);
        for index in 0..6_000_u32 {
            let id = ChunkId::compute(&index.to_le_bytes());
            let readers = Vec::from_iter(
                replicas.iter().filter(|&replica| is_assigned_reader(id, replica, replicas)),
            );
            assert_eq!(readers.len(), 1);
            counts[readers[0].to_index()] += 1;
        }
        assert!(counts.iter().all(|count| (850..1_150).contains(count)), "{counts:?}");
    }
}
