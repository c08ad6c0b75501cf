//! Whole chunks of ids that lookups keep returning to.
//!
//! Ids that arrive late, as in a replay or after an overload, fall into a few neighboring chunks, and
//! each small request would wait for two disk reads. Scattered ids return to no chunk, and reading whole
//! chunks for them would only cost. A chunk is therefore loaded once its partial reads have taken about
//! as long as reading all of it. `journal/late-ids.md` has the figures.

use std::collections::VecDeque;

use foldhash::HashMap;
use vsrlog::{Bytes, Checkpoint, CheckpointError};

/// The number of requests that need a chunk, of which the last one loads it.
const LOAD_THRESHOLD: u8 = 4;
/// Bounds the time that loading adds to one request.
const MAX_LOADS_PER_REQUEST: usize = 4;
/// All counts are dropped beyond this many, so that scattered lookups never reach the threshold.
const MAX_COUNTED_CHUNKS: usize = 1_024;
/// About 5 million ids.
const MAX_CACHED_BYTES: usize = 128 << 20;

/// Chunks of one checkpoint: in the next one, a key may name another chunk.
#[derive(Default)]
pub(in crate::ledger) struct ChunkCache {
    chunks: HashMap<u128, Bytes>,
    /// The keys of `chunks`, oldest first.
    load_order: VecDeque<u128>,
    cached_bytes: usize,
    /// For each chunk that is not cached, the recent requests that needed it.
    miss_counts: HashMap<u128, u8>,
}

impl ChunkCache {
    pub(super) fn find_chunk(&self, key: u128) -> Option<&Bytes> {
        self.chunks.get(&key)
    }

    /// Records the distinct keys and the sizes of the chunks that one request needs, and loads those that
    /// reach the threshold, in at most one call to the store.
    pub(super) fn record_request(
        &mut self,
        checkpoint: &Checkpoint,
        needed_chunks: impl Iterator<Item = (u128, usize)>,
    ) -> Result<(), CheckpointError> {
        let mut ranges = Vec::new();
        for (key, size) in needed_chunks.filter(|(key, _)| !self.chunks.contains_key(key)) {
            if self.miss_counts.len() > MAX_COUNTED_CHUNKS {
                self.miss_counts.clear();
            }
            let miss_count = self.miss_counts.entry(key).or_default();
            *miss_count = miss_count.saturating_add(1);
            if *miss_count >= LOAD_THRESHOLD && ranges.len() < MAX_LOADS_PER_REQUEST {
                ranges.push((key, 0..size));
            }
        }
        if !ranges.is_empty() {
            for ((key, _), bytes) in ranges.iter().zip(checkpoint.read_ranges(&ranges)?) {
                self.insert_chunk(*key, bytes);
            }
        }
        Ok(())
    }

    fn insert_chunk(&mut self, key: u128, bytes: Bytes) {
        self.miss_counts.remove(&key);
        self.cached_bytes += bytes.len();
        self.chunks.insert(key, bytes);
        self.load_order.push_back(key);
        while self.cached_bytes > MAX_CACHED_BYTES
            && let Some(oldest_key) = self.load_order.pop_front()
        {
            self.cached_bytes -= self.chunks.remove(&oldest_key).map_or(0, |bytes| bytes.len());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn oldest_chunks_are_evicted_beyond_the_size_limit() {
        let (mut cache, bytes) = (ChunkCache::default(), Bytes::from(vec![0; 1 << 20]));
        (0..200).for_each(|key| cache.insert_chunk(key, bytes.clone()));
        assert_eq!(cache.cached_bytes, MAX_CACHED_BYTES);
        assert!((0..200).filter(|&key| cache.find_chunk(key).is_some()).eq(72..200));
    }
}
