//! Access to the chunk store from a replica's threads.
//!
//! The chunk worker uses the store directly. The executor uses a [`ManagedStore`], which adds what
//! the sans-I/O core cannot do: it waits for the repair of a damaged chunk, reads on several threads,
//! paces a restore, and fails once it is cancelled. Each checkpoint job uses a [`JobStore`], which
//! also paces writes and performs them in the background.

mod job_store;
mod pacer;
mod read_pool;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use bytes::Bytes;
use vsrlog_core::checkpoint::{CheckpointError, ChunkEvent, ChunkId, ChunkStore};
use vsrlog_core::history_store::{SegmentId, TieredStore};

pub(super) use self::job_store::JobStore;
pub(super) use self::pacer::{DiskLoad, Pacer, RateMeter};
pub(super) use self::read_pool::ReadPool;
use super::lifecycle::Lifecycle;
use super::protocol_host::Event;
use super::protocol_runner::ProtocolRunner;

/// How long a read waits for a repair. Its failure makes a restore or a snapshot start over.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a read of cold history waits for the peers before it tries the archive.
const PEER_TIMEOUT: Duration = Duration::from_millis(250);
const REPAIR_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// What all [`ManagedStore`]s of a replica share.
pub(super) struct StoreContext {
    pub(super) lifecycle: Arc<Lifecycle>,
    pub(super) store: Arc<TieredStore>,
    pub(super) protocol: Arc<ProtocolRunner>,
    pub(super) read_pool: ReadPool,
    /// Its threads may wait for the archive, so no request shares them.
    pub(super) cold_read_pool: ReadPool,
    pub(super) disk_load: Arc<DiskLoad>,
    pub(super) checkpoint_rate_mib_s: u64,
    pub(super) restore_pacer: Mutex<Pacer>,
}

/// The chunk store as a state machine sees it. Clones share their state.
#[derive(Clone)]
pub(super) struct ManagedStore {
    context: Arc<StoreContext>,
    is_cancelled: Arc<AtomicBool>,
    is_restoring: Arc<AtomicBool>,
}

impl ManagedStore {
    pub(super) fn new(context: &Arc<StoreContext>) -> Self {
        Self {
            context: Arc::clone(context),
            is_cancelled: Arc::default(),
            is_restoring: Arc::default(),
        }
    }

    pub(super) fn set_restoring(&self, is_restoring: bool) {
        self.is_restoring.store(is_restoring, Ordering::Relaxed);
    }

    /// Makes all further reads and writes fail.
    pub(super) fn cancel_calls(&self) {
        self.is_cancelled.store(true, Ordering::Relaxed);
    }

    /// The core never acts on these errors. It performs no action that follows from an event sent after a
    /// stop request, and it ignores every error of a superseded job except [`CheckpointError::Fatal`].
    fn check_active(&self) -> Result<(), CheckpointError> {
        if self.context.lifecycle.is_stopping() {
            Err(CheckpointError::from_cause("cancelled by a shutdown"))
        } else if self.is_cancelled.load(Ordering::Relaxed) {
            Err(CheckpointError::DiskFull)
        } else {
            Ok(())
        }
    }

    /// Asks the source that is likely to have the segment first, and then the other.
    fn read_cold_range(&self, range: &(ChunkId, Range<usize>)) -> Result<Bytes, CheckpointError> {
        let store = &self.context.store;
        let is_unavailable = |result: &_| matches!(result, Err(CheckpointError::Unavailable(_)));
        if !SegmentId::from_chunk_id(range.0).is_some_and(|id| store.prefers_archive(id.number)) {
            let result = self.read_range(range, PEER_TIMEOUT);
            if !is_unavailable(&result) {
                return result;
            }
        }
        match store.read_cold_ranges(std::slice::from_ref(range)) {
            Err(CheckpointError::Unavailable(_)) => self.read_range(range, REPAIR_TIMEOUT),
            result => Ok(result?.swap_remove(0)),
        }
    }

    fn read_range(
        &self,
        range: &(ChunkId, Range<usize>),
        repair_timeout: Duration,
    ) -> Result<Bytes, CheckpointError> {
        let StoreContext { lifecycle, store, protocol, disk_load, restore_pacer, .. } =
            &*self.context;
        // An idle log has no writes to protect, and clients may be waiting for the restore itself.
        if self.is_restoring.load(Ordering::Relaxed) && disk_load.is_log_growing() {
            let mut pacer = restore_pacer.lock().unwrap_or_else(PoisonError::into_inner);
            pacer.wait_for_budget(lifecycle, range.1.len());
        }
        let mut repair_deadline = None;
        loop {
            self.check_active()?;
            let id = match store.read_ranges(std::slice::from_ref(range)) {
                Err(CheckpointError::Unavailable(id)) => id,
                result => return Ok(result?.swap_remove(0)),
            };
            // The chunks of a superseded job are freed everywhere, and must not be reported.
            self.check_active()?;
            protocol.send_event(Event::Chunk(ChunkEvent::Damaged(id)));
            let deadline = *repair_deadline.get_or_insert_with(|| Instant::now() + repair_timeout);
            loop {
                lifecycle.sleep_while_running(REPAIR_POLL_INTERVAL);
                self.check_active()?;
                if Instant::now() >= deadline {
                    return Err(CheckpointError::Unavailable(id));
                }
                // The background copy can supply the blocks of a piece under other names.
                if store.contains_chunk(id) || id.is_piece() && store.read_chunk(id).is_ok() {
                    break;
                }
            }
        }
    }
}

impl ChunkStore for ManagedStore {
    fn contains_chunk(&self, id: ChunkId) -> bool {
        self.context.store.contains_chunk(id)
    }

    fn write_chunk(&self, id: ChunkId, bytes: &[u8]) -> Result<(), CheckpointError> {
        self.check_active()?;
        self.context.store.write_chunk(id, bytes)
    }

    fn read_ranges(
        &self,
        ranges: &[(ChunkId, Range<usize>)],
    ) -> Result<Vec<Bytes>, CheckpointError> {
        let store = self.clone();
        self.context
            .read_pool
            .read_ranges(ranges, move |range| store.read_range(range, REPAIR_TIMEOUT))
    }

    fn read_cold_ranges(
        &self,
        ranges: &[(ChunkId, Range<usize>)],
    ) -> Result<Vec<Bytes>, CheckpointError> {
        let store = self.clone();
        self.context.cold_read_pool.read_ranges(ranges, move |range| store.read_cold_range(range))
    }

    fn sync_chunks(&self) -> Result<(), CheckpointError> {
        self.check_active()?;
        self.context.store.sync_chunks()
    }

    fn retain_chunks(&self, retained: &BTreeSet<ChunkId>) -> Result<(), CheckpointError> {
        self.context.store.retain_chunks(retained)
    }
}

#[cfg(test)]
mod tests {
    use vsrlog_core::types::{OpNumber, ReplicaId};
    use vsrlog_storage::{DirectoryMetadata, FileDisk};

    use super::*;
    use crate::replica::lifecycle::ThreadGroup;

    /// A state transfer cancels the running job, and a fatal error of any job stops the replica.
    #[test]
    fn cancelled_job_fails_without_a_fatal_error() {
        let lifecycle = Arc::new(Lifecycle::new(ReplicaId(0), Default::default()));
        let mut threads = ThreadGroup::new(&lifecycle);
        let directory = tempfile::tempdir().unwrap();
        let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
        let storage = DirectoryMetadata::read_from(disk).unwrap();
        let store = ManagedStore::new(&Arc::new(StoreContext {
            store: Arc::new(TieredStore::open(storage.chunks, storage.segments, None).unwrap()),
            protocol: ProtocolRunner::new(&lifecycle),
            read_pool: ReadPool::start_threads(&lifecycle, &mut threads, 0).unwrap(),
            cold_read_pool: ReadPool::start_threads(&lifecycle, &mut threads, 0).unwrap(),
            disk_load: Arc::default(),
            checkpoint_rate_mib_s: 64,
            restore_pacer: Mutex::new(Pacer::with_fixed_rate(64)),
            lifecycle,
        }));
        let (job_store, id) = (JobStore::new(store.clone(), OpNumber(1)), ChunkId::compute(b"a"));

        store.cancel_calls();

        let results = [
            job_store.write_chunk(id, b"a").and_then(|()| job_store.sync_chunks()),
            job_store.read_ranges(&[(id, 0..1)]).map(drop),
            job_store.sync_chunks(),
        ];
        assert_eq!(results, [const { Err(CheckpointError::DiskFull) }; 3]);
    }
}
