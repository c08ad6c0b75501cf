//! Whole chunks that lookups keep returning to.
//!
//! Ids that arrive late, as in a replay or after an overload, fall into a few neighboring chunks, and
//! each small request would wait for several disk reads. Scattered ids return to no chunk, and reading whole
//! chunks for them would only cost. A chunk is therefore loaded once its partial reads have taken about
//! as long as reading all of it. `journal/late-ids.md` has the figures.

use std::collections::VecDeque;
use std::ops::Range;

use foldhash::{HashMap, HashSet};
use vsrlog::{Bytes, CheckpointError};

use super::source::{ChunkSource, StoredChunk};

/// The number of calls that need a chunk, of which the last one loads it. A lookup makes up to two.
const LOAD_THRESHOLD: u8 = 7;
/// Bounds the time that loading adds to one call.
const MAX_LOADS_PER_CALL: usize = 4;
/// Bounds the memory of one call. A batch of scattered ids needs up to 30,000 ranges, each with a buffer of several blocks.
const MAX_RANGES_PER_READ: usize = 512;
/// All counts are dropped beyond this many, so that scattered lookups never reach the threshold.
const MAX_COUNTED_CHUNKS: usize = 1_024;
/// The index of about 30 million ids.
const MAX_CACHED_BYTES: usize = 128 << 20;

/// Chunks of one checkpoint: in the next one, a key may name another chunk.
#[derive(Default)]
pub(in crate::ledger) struct ChunkCache {
    chunks: HashMap<u128, Bytes>,
    /// The keys of `chunks`, oldest first.
    load_order: VecDeque<u128>,
    cached_bytes: usize,
    memory_limit_bytes: Option<usize>,
    /// For each chunk that is not cached, the recent calls that needed it.
    miss_counts: HashMap<u128, u8>,
    /// The chunks of failed loads. They are not loaded again, because each attempt can wait for a repair.
    unloadable_keys: HashSet<u128>,
}

impl ChunkCache {
    /// Lowers the size of the cache to `bytes`, or to that of one chunk.
    pub(in crate::ledger) fn set_memory_limit(&mut self, bytes: usize) {
        self.memory_limit_bytes = Some(bytes.clamp(vsrlog::MAX_CHUNK_SIZE, MAX_CACHED_BYTES));
    }

    /// Passes the index and the bytes of each of `ranges` to `visit`, in any order.
    pub(in crate::ledger) fn visit_ranges(
        &mut self,
        source: &ChunkSource,
        ranges: &[(StoredChunk, Range<usize>)],
        mut visit: impl FnMut(usize, &[u8]) -> Result<(), CheckpointError>,
    ) -> Result<(), CheckpointError> {
        let (mut miss_indexes, mut misses) = (Vec::new(), Vec::new());
        for (index, (chunk, range)) in ranges.iter().cloned().enumerate() {
            if let Some(bytes) = self.chunks.get(&chunk.get_key()) {
                visit(index, &bytes[range])?;
            } else {
                miss_indexes.push(index);
                misses.push((chunk, range));
            }
        }
        let mut loads = self.select_loads(&misses);
        for (indexes, misses) in
            miss_indexes.chunks(MAX_RANGES_PER_READ).zip(misses.chunks(MAX_RANGES_PER_READ))
        {
            let results = self.read_misses(source, misses, std::mem::take(&mut loads))?;
            indexes.iter().zip(results).try_for_each(|(&index, bytes)| visit(index, &bytes))?;
        }
        Ok(())
    }

    /// Returns the bytes of `misses` and caches `loads`, in one call to `source` unless a load fails.
    fn read_misses(
        &mut self,
        source: &ChunkSource,
        misses: &[(StoredChunk, Range<usize>)],
        mut loads: Vec<StoredChunk>,
    ) -> Result<Vec<Bytes>, CheckpointError> {
        let mut reads = misses.to_vec();
        reads.extend(loads.iter().map(|&chunk| (chunk, 0..chunk.get_size())));
        let mut results = match source.read_ranges(&reads) {
            // A load includes blocks that `misses` do not need, and one of those may be lost.
            Err(CheckpointError::Unavailable(_)) if !loads.is_empty() => {
                self.unloadable_keys.extend(loads.drain(..).map(StoredChunk::get_key));
                source.read_ranges(misses)?
            }
            result => result?,
        };
        for (chunk, bytes) in loads.iter().zip(results.split_off(misses.len())) {
            self.insert_chunk(chunk.get_key(), bytes);
        }
        Ok(results)
    }

    /// Returns all of `chunk` and caches it, or `None` if a block of it is unavailable.
    pub(super) fn load_chunk(
        &mut self,
        source: &ChunkSource,
        chunk: StoredChunk,
    ) -> Result<Option<Bytes>, CheckpointError> {
        let key = chunk.get_key();
        if !self.chunks.contains_key(&key) && !self.unloadable_keys.contains(&key) {
            match source.read_chunks(&[chunk]) {
                Err(CheckpointError::Unavailable(_)) => _ = self.unloadable_keys.insert(key),
                result => self.insert_chunk(key, result?.swap_remove(0)),
            }
        }
        Ok(self.chunks.get(&key).cloned())
    }

    /// Counts one call for each chunk of `misses`, and returns those that reach the threshold.
    fn select_loads(&mut self, misses: &[(StoredChunk, Range<usize>)]) -> Vec<StoredChunk> {
        let (mut loads, mut counted_keys) = (Vec::new(), HashSet::default());
        for &(chunk, _) in misses.iter().filter(|(chunk, _)| counted_keys.insert(chunk.get_key())) {
            if self.miss_counts.len() > MAX_COUNTED_CHUNKS {
                self.miss_counts.clear();
            }
            let miss_count = self.miss_counts.entry(chunk.get_key()).or_default();
            *miss_count = miss_count.saturating_add(1);
            if *miss_count >= LOAD_THRESHOLD
                && loads.len() < MAX_LOADS_PER_CALL
                && !self.unloadable_keys.contains(&chunk.get_key())
            {
                loads.push(chunk);
            }
        }
        loads
    }

    fn insert_chunk(&mut self, key: u128, bytes: Bytes) {
        self.miss_counts.remove(&key);
        self.cached_bytes += bytes.len();
        self.chunks.insert(key, bytes);
        self.load_order.push_back(key);
        while self.cached_bytes > self.memory_limit_bytes.unwrap_or(MAX_CACHED_BYTES)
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
        assert!((0..200).filter(|key| cache.chunks.contains_key(key)).eq(72..200));
    }
}
