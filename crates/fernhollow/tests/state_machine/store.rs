//! A chunk store in memory that counts its calls and fails them on request.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Mutex;

use vsrlog::chunks::{ChunkId, ChunkStore, MemoryChunkStore};
use vsrlog::{Bytes, Checkpoint, CheckpointError, History};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct StoreCounters {
    pub(crate) read_call_count: usize,
    pub(crate) read_bytes: usize,
    /// The largest number of ranges in one call.
    pub(crate) max_range_count: usize,
    /// The ranges that were read from segments which may be only in an archive.
    pub(crate) released_read_count: usize,
    /// Counts only the chunks that the store did not have.
    pub(crate) written_bytes: usize,
}

#[derive(Default)]
pub(crate) struct TestStore {
    chunks: MemoryChunkStore,
    counters: Mutex<StoreCounters>,
    pub(crate) pinned_chunks: Mutex<BTreeSet<ChunkId>>,
    released_segments: Mutex<BTreeSet<ChunkId>>,
    /// Bit `i` is set if the read or write after the next `i` fails.
    failure_mask: Mutex<u64>,
    /// A chunk and an offset in it. Every read of a range that contains that offset fails.
    lost_byte: Mutex<Option<(ChunkId, usize)>>,
}

impl TestStore {
    /// Returns the counters and resets them.
    pub(crate) fn take_counters(&self) -> StoreCounters {
        std::mem::take(&mut self.counters.lock().unwrap())
    }

    pub(crate) fn set_failure_mask(&self, mask: u64) {
        *self.failure_mask.lock().unwrap() = mask;
    }

    pub(crate) fn set_lost_byte(&self, id: ChunkId, offset: usize) {
        *self.lost_byte.lock().unwrap() = Some((id, offset));
    }

    /// Frees all but the chunks and segments of `checkpoint`. That affects no counter and no failure.
    pub(crate) fn retain_checkpoint(&self, checkpoint: &Checkpoint) {
        let (counters, mask) =
            (self.take_counters(), std::mem::take(&mut *self.failure_mask.lock().unwrap()));
        let list_segments = |history: History| -> BTreeSet<_> {
            history.iter_segments(0).map(|segment| segment.unwrap().to_chunk_id()).collect()
        };
        let segments = list_segments(checkpoint.get_history());
        *self.released_segments.lock().unwrap() =
            &segments - &list_segments(checkpoint.get_resident_history());
        let retained: BTreeSet<_> =
            checkpoint.get_manifest().iter_chunks().chain(segments).collect();
        self.chunks.lock_chunks().retain(|id, _| retained.contains(id));
        *self.counters.lock().unwrap() = counters;
        self.set_failure_mask(mask);
    }

    /// Returns the size of what an archive cannot take over.
    pub(crate) fn count_resident_bytes(&self) -> usize {
        let released_segments = self.released_segments.lock().unwrap();
        self.count_stored_bytes()
            - released_segments.iter().map(|id| id.size as usize).sum::<usize>()
    }

    pub(crate) fn count_stored_bytes(&self) -> usize {
        self.chunks.lock_chunks().values().map(Bytes::len).sum()
    }

    fn inject_failure(&self, error: CheckpointError) -> Result<(), CheckpointError> {
        let mut mask = self.failure_mask.lock().unwrap();
        let is_failure = *mask & 1 == 1;
        *mask >>= 1;
        if is_failure { Err(error) } else { Ok(()) }
    }
}

impl ChunkStore for TestStore {
    fn contains_chunk(&self, id: ChunkId) -> bool {
        self.chunks.contains_chunk(id)
    }

    fn write_chunk(&self, id: ChunkId, bytes: &[u8]) -> Result<(), CheckpointError> {
        self.inject_failure(CheckpointError::DiskFull)?;
        if !self.contains_chunk(id) {
            self.counters.lock().unwrap().written_bytes += bytes.len();
        }
        self.chunks.write_chunk(id, bytes)
    }

    fn read_ranges(
        &self,
        ranges: &[(ChunkId, Range<usize>)],
    ) -> Result<Vec<Bytes>, CheckpointError> {
        self.inject_failure(CheckpointError::Unavailable(ranges[0].0))?;
        let mut counters = self.counters.lock().unwrap();
        counters.read_call_count += 1;
        counters.max_range_count = counters.max_range_count.max(ranges.len());
        if let Some((lost_id, offset)) = *self.lost_byte.lock().unwrap()
            && ranges.iter().any(|(id, range)| *id == lost_id && range.contains(&offset))
        {
            return Err(CheckpointError::Unavailable(lost_id));
        }
        let released_segments = self.released_segments.lock().unwrap();
        counters.released_read_count +=
            ranges.iter().filter(|(id, _)| released_segments.contains(id)).count();
        counters.read_bytes += ranges.iter().map(|(_, range)| range.len()).sum::<usize>();
        Ok(self.chunks.read_ranges(ranges).expect("the latest checkpoint has all of its chunks"))
    }

    fn pin_chunk(&self, id: ChunkId, bytes: Bytes) {
        assert_eq!(id.size, bytes.len() as u64);
        self.pinned_chunks.lock().unwrap().insert(id);
    }

    fn sync_chunks(&self) -> Result<(), CheckpointError> {
        self.chunks.sync_chunks()
    }

    fn retain_chunks(&self, retained: &BTreeSet<ChunkId>) -> Result<(), CheckpointError> {
        self.chunks.retain_chunks(retained)
    }
}
