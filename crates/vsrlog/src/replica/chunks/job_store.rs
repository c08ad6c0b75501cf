//! The store of one checkpoint job: it paces the job's writes and logs its progress.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use bytes::Bytes;
use vsrlog_core::checkpoint::{CheckpointError, ChunkId, ChunkStore};
use vsrlog_core::types::OpNumber;

use super::{ManagedStore, Pacer, StoreContext};

const LOG_INTERVAL: Duration = Duration::from_secs(5);

pub(in crate::replica) struct JobStore {
    inner: ManagedStore,
    op: OpNumber,
    start_time: Instant,
    progress: Mutex<Progress>,
}

struct Progress {
    pacer: Pacer,
    written_bytes: u64,
    next_log_time: Instant,
}

impl JobStore {
    pub(in crate::replica) fn new(inner: ManagedStore, op: OpNumber) -> Self {
        let StoreContext { checkpoint_rate_mib_s, disk_load, .. } = &*inner.context;
        let (pacer, start_time) =
            (Pacer::for_checkpoint(*checkpoint_rate_mib_s, disk_load), Instant::now());
        let progress =
            Progress { pacer, written_bytes: 0, next_log_time: start_time + LOG_INTERVAL };
        Self { inner, op, start_time, progress: Mutex::new(progress) }
    }

    fn lock_progress(&self) -> MutexGuard<'_, Progress> {
        self.progress.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn log_progress(&self, written_bytes: u64, message: &str) {
        let (replica, op) = (self.inner.context.lifecycle.replica.0, self.op.0);
        let elapsed_ms = self.start_time.elapsed().as_millis() as u64;
        tracing::debug!(replica, op, written_bytes, elapsed_ms, "{message}");
    }
}

impl ChunkStore for JobStore {
    fn contains_chunk(&self, id: ChunkId) -> bool {
        self.inner.contains_chunk(id)
    }

    fn write_chunk(&self, id: ChunkId, bytes: &[u8]) -> Result<(), CheckpointError> {
        if self.contains_chunk(id) {
            return self.inner.write_chunk(id, bytes);
        }
        let lifecycle = &self.inner.context.lifecycle;
        let mut progress = self.lock_progress();
        progress.pacer.wait_for_budget(lifecycle, bytes.len());
        let result = self.inner.write_chunk(id, bytes);
        progress.written_bytes += if result.is_ok() { id.size } else { 0 };
        if Instant::now() >= progress.next_log_time {
            progress.next_log_time = Instant::now() + LOG_INTERVAL;
            match &result {
                Ok(()) => self.log_progress(progress.written_bytes, "writing a checkpoint"),
                Err(error) => tracing::warn!(
                    replica = lifecycle.replica.0,
                    op = self.op.0,
                    "cannot write a checkpoint: {error}"
                ),
            }
        }
        result
    }

    fn read_ranges(
        &self,
        ranges: &[(ChunkId, Range<usize>)],
    ) -> Result<Vec<Bytes>, CheckpointError> {
        self.inner.read_ranges(ranges)
    }

    /// This is the last step of a job.
    fn sync_chunks(&self) -> Result<(), CheckpointError> {
        self.inner.sync_chunks()?;
        self.log_progress(self.lock_progress().written_bytes, "wrote a checkpoint");
        Ok(())
    }

    fn retain_chunks(&self, retained: &BTreeSet<ChunkId>) -> Result<(), CheckpointError> {
        self.inner.retain_chunks(retained)
    }
}
