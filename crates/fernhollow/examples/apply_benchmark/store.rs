//! A replica's chunk store on a real disk, with parallel reads and without pacing.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use vsrlog::chunks::{ChunkId, ChunkStore};
use vsrlog::{Bytes, CheckpointError, ClusterId, ReplicaId};
use vsrlog_checkpoint::history_store::TieredStore;
use vsrlog_format::quorum::Membership;
use vsrlog_storage::{FileDisk, ReplicaIdentity, Storage, StorageOptions};

/// As many as a replica uses by default.
const READ_THREAD_COUNT: usize = 17;
/// Fewer reads do not repay the start of a thread.
const MIN_RANGES_PER_THREAD: usize = 4;

pub(crate) struct BenchmarkStore {
    chunks: TieredStore,
    written_bytes: AtomicU64,
}

impl BenchmarkStore {
    pub(crate) fn open(directory: &Path) -> anyhow::Result<Self> {
        let membership = Membership::new(Default::default(), vec![0])?;
        let identity =
            ReplicaIdentity { cluster: ClusterId::default(), replica: ReplicaId(0), membership };
        let disk = Arc::new(FileDisk::open(directory)?);
        let storage = Storage::open(disk, &identity, &StorageOptions::default())?;
        let chunks = TieredStore::open(storage.chunks, storage.segments, None)?;
        Ok(Self { chunks, written_bytes: AtomicU64::new(0) })
    }

    /// Returns the size of the chunks that were added since the previous call.
    pub(crate) fn take_written_bytes(&self) -> u64 {
        self.written_bytes.swap(0, Ordering::Relaxed)
    }
}

impl ChunkStore for BenchmarkStore {
    fn contains_chunk(&self, id: ChunkId) -> bool {
        self.chunks.contains_chunk(id)
    }

    fn write_chunk(&self, id: ChunkId, bytes: &[u8]) -> Result<(), CheckpointError> {
        if !self.contains_chunk(id) {
            self.written_bytes.fetch_add(id.size, Ordering::Relaxed);
        }
        self.chunks.write_chunk(id, bytes)
    }

    fn read_ranges(
        &self,
        ranges: &[(ChunkId, Range<usize>)],
    ) -> Result<Vec<Bytes>, CheckpointError> {
        let share_size = ranges.len().div_ceil(READ_THREAD_COUNT).max(MIN_RANGES_PER_THREAD);
        let (own_share, other_ranges) = ranges.split_at(share_size.min(ranges.len()));
        std::thread::scope(|scope| {
            let threads: Vec<_> = (other_ranges.chunks(share_size))
                .map(|share| scope.spawn(|| self.chunks.read_ranges(share)))
                .collect();
            let mut results = self.chunks.read_ranges(own_share)?;
            for thread in threads {
                results.extend(thread.join().expect("a read thread panicked")?);
            }
            Ok(results)
        })
    }

    fn sync_chunks(&self) -> Result<(), CheckpointError> {
        self.chunks.sync_chunks()
    }

    fn retain_chunks(&self, retained: &BTreeSet<ChunkId>) -> Result<(), CheckpointError> {
        self.chunks.retain_chunks(retained)
    }
}
