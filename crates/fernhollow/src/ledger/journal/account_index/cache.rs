//! The parts of the account index that statements have read.
//!
//! A statement needs a directory and a block of each run, and most runs have nothing of a quiet account. The key of
//! an index chunk has the op of its run, so it names the same bytes in every checkpoint.

use std::ops::Range;
use std::sync::Arc;

use quick_cache::Weighter;
use quick_cache::sync::Cache;
use vsrlog::{Bytes, CheckpointError};

use crate::ledger::checkpoint::build_format_error;
use crate::ledger::journal::{ChunkSource, StoredChunk};

/// The unit that is read and cached. Its read takes about as long as that of one block.
const EXTENT_SIZE: usize = 16 << 10;
/// The open runs have 14 bytes for each account on average. The rest is for the latest runs of the history.
const CACHED_BYTES_PER_ACCOUNT: usize = 24;
const MIN_CACHED_BYTES: usize = 32 << 20;

/// The key of a chunk, and the index of an extent in it.
type ExtentKey = (u128, usize);

#[derive(Clone)]
struct ExtentWeighter;

impl Weighter<ExtentKey, Bytes> for ExtentWeighter {
    fn weight(&self, _: &ExtentKey, bytes: &Bytes) -> u64 {
        (bytes.len() + 2 * size_of::<(ExtentKey, Bytes)>()) as u64
    }
}

/// Clones share the extents.
#[derive(Clone)]
pub(in crate::ledger) struct IndexCache {
    extents: Arc<Cache<ExtentKey, Bytes, ExtentWeighter>>,
    /// That of `extents`, which would lock every shard to compute it.
    capacity: u64,
}

impl Default for IndexCache {
    fn default() -> Self {
        let (extent_count, capacity) = (MIN_CACHED_BYTES / EXTENT_SIZE, MIN_CACHED_BYTES as u64);
        Self {
            extents: Cache::with_weighter(extent_count, capacity, ExtentWeighter).into(),
            capacity,
        }
    }
}

fn locate_extents(range: &Range<usize>) -> Range<usize> {
    range.start / EXTENT_SIZE..range.end.div_ceil(EXTENT_SIZE)
}

impl IndexCache {
    /// Sizes the cache for `account_count` accounts, in whole mebibytes up to `max_bytes`.
    pub(in crate::ledger) fn set_capacity(&mut self, account_count: usize, max_bytes: usize) {
        let bytes = MIN_CACHED_BYTES.max(account_count * CACHED_BYTES_PER_ACCOUNT).min(max_bytes);
        let capacity = (bytes >> 20 << 20) as u64;
        if capacity != std::mem::replace(&mut self.capacity, capacity) {
            self.extents.set_capacity(capacity);
        }
    }

    /// Does what [`ChunkSource::read_ranges`] does, for chunks of the account index.
    pub(super) fn read_ranges(
        &self,
        source: &ChunkSource,
        ranges: &[(StoredChunk, Range<usize>)],
    ) -> Result<Vec<Bytes>, CheckpointError> {
        let (mut extents, mut reads) = (Vec::with_capacity(2 * ranges.len()), Vec::new());
        for (chunk, range) in ranges {
            if range.is_empty() || range.end > chunk.get_size() {
                return Err(build_format_error(chunk.get_key()));
            }
            for index in locate_extents(range) {
                let (extent, start) =
                    (self.extents.get(&(chunk.get_key(), index)), index * EXTENT_SIZE);
                if extent.is_none() {
                    reads.push((*chunk, start..chunk.get_size().min(start + EXTENT_SIZE)));
                }
                extents.push(extent);
            }
        }
        let loaded_extents = match source.read_ranges(&reads) {
            // An extent includes blocks that `ranges` do not need, and one of those may be lost.
            Err(CheckpointError::Unavailable(_)) => return source.read_ranges(ranges),
            result => result?,
        };
        let misses = extents.iter_mut().filter(|extent| extent.is_none());
        for (extent, ((chunk, range), bytes)) in misses.zip(reads.iter().zip(loaded_extents)) {
            // `bytes` can be a slice of a larger buffer.
            let key = (chunk.get_key(), range.start / EXTENT_SIZE);
            self.extents.insert(key, Bytes::copy_from_slice(&bytes));
            *extent = Some(bytes);
        }
        let mut extents = extents.into_iter().flatten();
        let take_range = |(_, range): &(StoredChunk, Range<usize>)| {
            let (first, start) =
                (extents.next().expect("no range is empty"), range.start % EXTENT_SIZE);
            if start + range.len() <= first.len() {
                return first.slice(start..start + range.len());
            }
            let mut bytes = Vec::with_capacity(range.len());
            bytes.extend_from_slice(&first[start..]);
            for extent in extents.by_ref().take(locate_extents(range).len() - 1) {
                bytes.extend_from_slice(&extent[..extent.len().min(range.len() - bytes.len())]);
            }
            bytes.into()
        };
        Ok(ranges.iter().map(take_range).collect())
    }
}
