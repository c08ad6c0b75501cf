//! A chunk store in memory that counts its calls and fails them on request.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Mutex;

use vsrlog::{Bytes, Checkpoint, CheckpointError, ChunkId, ChunkStore, MemoryChunkStore};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct StoreCounters {
    pub(crate) read_call_count: usize,
    pub(crate) read_bytes: usize,
    /// Counts only the chunks that the store did not have.
    pub(crate) written_bytes: usize,
}

#[derive(Default)]
pub(crate) struct TestStore {
    chunks: MemoryChunkStore,
    counters: Mutex<StoreCounters>,
    /// Bit `i` is set if the read or write after the next `i` fails.
    failure_mask: Mutex<u64>,
}

impl TestStore {
    /// Returns the counters and resets them.
    pub(crate) fn take_counters(&self) -> StoreCounters {
        std::mem::take(&mut self.counters.lock().unwrap())
    }

    pub(crate) fn set_failure_mask(&self, mask: u64) {
        *self.failure_mask.lock().unwrap() = mask;
    }

    pub(crate) fn retain_checkpoint(&self, checkpoint: &Checkpoint) {
        self.retain_chunks(&checkpoint.get_manifest().iter_chunks().collect()).unwrap();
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
        counters.read_bytes += ranges.iter().map(|(_, range)| range.len()).sum::<usize>();
        Ok(self.chunks.read_ranges(ranges).expect("the latest checkpoint has all of its chunks"))
    }

    fn sync_chunks(&self) -> Result<(), CheckpointError> {
        self.chunks.sync_chunks()
    }

    fn retain_chunks(&self, retained: &BTreeSet<ChunkId>) -> Result<(), CheckpointError> {
        self.chunks.retain_chunks(retained)
    }
}
