//! Access to the chunk store from a replica's threads.
//!
//! The chunk worker uses the store directly. The executor uses a [`ManagedStore`], which adds what
//! the sans-I/O core cannot do: it waits for the repair of a damaged chunk, reads on several threads,
//! paces a restore, and fails once it is cancelled. Each checkpoint job uses a [`JobStore`], which
//! also paces writes and performs them in the background.

mod checkpoint_pacer;
mod job_store;
mod pacer;
mod read_back;
mod read_budget;
mod read_pool;
mod remote_permits;
mod throttle;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::sync::OwnedSemaphorePermit;
use vsrlog_checkpoint::checkpoint::{
    CheckpointError, ChunkEvent, ChunkId, ChunkStore, ExternalChunkStore, MirroredChunkStore,
};
use vsrlog_checkpoint::history_store::{ChunkIdExt, SegmentId, TieredStore};
use vsrlog_format::types::ReplicaId;

pub(super) use self::job_store::JobStore;
pub(super) use self::pacer::{DiskLoad, Pacer, RateMeter};
pub(super) use self::read_budget::ReadBudget;
pub(super) use self::read_pool::ReadPool;
pub(super) use self::remote_permits::RemotePermits;
pub(super) use self::throttle::Throttle;
use super::lifecycle::Lifecycle;
use super::protocol_host::Event;
use super::protocol_runner::ProtocolRunner;

/// How long a read waits for a repair. Its failure makes a restore or a snapshot start over.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a read of cold history waits for the peers before it tries the archive.
const PEER_TIMEOUT: Duration = Duration::from_millis(250);
const REPAIR_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// A read that waits for no repair reports this many missing chunks, which are then fetched concurrently.
const MAX_REPORTED_CHUNK_COUNT: NonZeroUsize = NonZeroUsize::new(256).unwrap();
/// Reads of the history from this size on are paced too. Smaller ones count only against the [`ReadBudget`].
const MIN_PACED_BYTES: usize = 64 << 10;

// A field of the store would also affect the deferred reads, which share it with the apply thread.
thread_local!(static THREAD_REPAIR_TIMEOUT: Cell<Duration> = const { Cell::new(REPAIR_TIMEOUT) });

thread_local!(static IS_BACKGROUND_THREAD: Cell<bool> = const { Cell::new(false) });

/// Runs `call`, whose reads on this thread count against the [`ReadBudget`], because no commit waits for them.
pub(super) fn run_in_read_budget<T>(call: impl FnOnce() -> T) -> T {
    IS_BACKGROUND_THREAD.set(true);
    let result = call();
    IS_BACKGROUND_THREAD.set(false);
    result
}

/// How the reads of one call are made, also on the helpers of its thread.
#[derive(Clone, Copy)]
struct ReadMode {
    repair_timeout: Duration,
    is_background: bool,
}

impl ReadMode {
    fn get_current() -> Self {
        let repair_timeout = THREAD_REPAIR_TIMEOUT.get();
        Self { repair_timeout, is_background: IS_BACKGROUND_THREAD.get() }
    }
}

/// Runs `call`, whose reads on this thread fail at a damaged chunk without a wait for its repair.
pub(super) fn run_without_repair_wait<T>(call: impl FnOnce() -> T) -> T {
    THREAD_REPAIR_TIMEOUT.set(Duration::ZERO);
    let result = call();
    THREAD_REPAIR_TIMEOUT.set(REPAIR_TIMEOUT);
    result
}

/// Returns a store that repairs the chunks of `disk` from copies in memory.
pub(super) fn mirror_chunks(
    replica: ReplicaId,
    disk: Arc<dyn ChunkStore>,
    max_unpinned_bytes: u64,
) -> Arc<dyn ChunkStore> {
    Arc::new(MirroredChunkStore::new(disk, max_unpinned_bytes, move |chunk| {
        tracing::warn!(replica = replica.0, %chunk, "rewrote a damaged chunk from memory");
    }))
}

/// What all [`ManagedStore`]s of a replica share.
pub(super) struct StoreContext {
    pub(super) lifecycle: Arc<Lifecycle>,
    pub(super) store: Arc<TieredStore>,
    pub(super) protocol: Arc<ProtocolRunner>,
    pub(super) read_pool: ReadPool,
    /// Its threads may wait for the archive or for the budget, so the apply thread does not share them.
    pub(super) background_read_pool: ReadPool,
    pub(super) read_budget: ReadBudget,
    /// A read of the history holds one from its first range that is not on the local disk.
    pub(super) remote_read_permits: RemotePermits,
    pub(super) disk_load: Arc<DiskLoad>,
    pub(super) checkpoint_rate_mib_s: u64,
    pub(super) restore_pacer: Mutex<Pacer>,
    /// Shared by all deferred reads, so that they leave the disk to the log.
    pub(super) history_pacer: Mutex<Pacer>,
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

    fn read_local_range(
        &self,
        range: &(ChunkId, Range<usize>),
        mode: ReadMode,
    ) -> Result<Vec<Bytes>, CheckpointError> {
        let _permit = mode.is_background.then(|| self.context.read_budget.acquire_permit());
        self.context.store.read_ranges(std::slice::from_ref(range))
    }

    /// After the local disk, asks the source that is likely to have the segment, and then the other.
    fn read_cold_range(
        &self,
        range: &(ChunkId, Range<usize>),
        permit: &OnceLock<Option<OwnedSemaphorePermit>>,
        mode: ReadMode,
    ) -> Result<Bytes, CheckpointError> {
        let StoreContext { store, remote_read_permits, .. } = &*self.context;
        let acquire_permit = || remote_read_permits.acquire_permit();
        self.check_active()?;
        match self.read_local_range(range, mode) {
            Err(CheckpointError::Unavailable(_))
                if permit.get_or_init(acquire_permit).is_some() => {}
            result => {
                self.pace_history_read(range.1.len());
                return Ok(result?.swap_remove(0));
            }
        }
        let is_unavailable = |result: &_| matches!(result, Err(CheckpointError::Unavailable(_)));
        if !SegmentId::from_chunk_id(range.0).is_some_and(|id| store.prefers_archive(id.number)) {
            let repair_timeout = PEER_TIMEOUT.min(mode.repair_timeout);
            let result = self.read_range(range, ReadMode { repair_timeout, ..mode });
            if !is_unavailable(&result) {
                return result;
            }
        }
        match store.read_cold_ranges(std::slice::from_ref(range)) {
            Err(CheckpointError::Unavailable(_)) => self.read_range(range, mode),
            result => Ok(result?.swap_remove(0)),
        }
    }

    /// Follows the read, because only then is it known to have come from the local disk. An idle log has no writes to protect.
    fn pace_history_read(&self, size: usize) {
        if size >= MIN_PACED_BYTES && self.context.disk_load.is_log_growing() {
            let StoreContext { lifecycle, history_pacer, .. } = &*self.context;
            let mut pacer = history_pacer.lock().unwrap_or_else(PoisonError::into_inner);
            let delay = pacer.schedule_operation(size, Instant::now());
            drop(pacer);
            lifecycle.sleep_while_running(delay);
        }
    }

    fn read_range(
        &self,
        range: &(ChunkId, Range<usize>),
        mode: ReadMode,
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
            let id = match self.read_local_range(range, mode) {
                Err(CheckpointError::Unavailable(id)) => id,
                result => return Ok(result?.swap_remove(0)),
            };
            // The chunks of a superseded job are freed everywhere, and must not be reported.
            self.check_active()?;
            protocol.send_event(Event::Chunk(ChunkEvent::Damaged(id)));
            let deadline =
                *repair_deadline.get_or_insert_with(|| Instant::now() + mode.repair_timeout);
            loop {
                if Instant::now() >= deadline {
                    return Err(CheckpointError::Unavailable(id));
                }
                lifecycle.sleep_while_running(REPAIR_POLL_INTERVAL);
                self.check_active()?;
                // The background copy can supply the blocks of a block range under other names.
                if store.contains_chunk(id) || id.is_block_range() && store.read_chunk(id).is_ok() {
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

    fn pin_chunk(&self, id: ChunkId, bytes: Bytes) {
        self.context.store.pin_chunk(id, bytes);
    }

    fn read_ranges(
        &self,
        ranges: &[(ChunkId, Range<usize>)],
    ) -> Result<Vec<Bytes>, CheckpointError> {
        let (store, mode) = (self.clone(), ReadMode::get_current());
        let max_failure_count = if mode.repair_timeout.is_zero() {
            MAX_REPORTED_CHUNK_COUNT
        } else {
            NonZeroUsize::MIN
        };
        let StoreContext { read_pool, background_read_pool, .. } = &*self.context;
        let pool = if mode.is_background { background_read_pool } else { read_pool };
        pool.read_ranges(ranges, max_failure_count, move |range| store.read_range(range, mode))
    }

    fn read_cold_ranges(
        &self,
        ranges: &[(ChunkId, Range<usize>)],
    ) -> Result<Vec<Bytes>, CheckpointError> {
        let (store, permit) = (self.clone(), OnceLock::new());
        let mode = ReadMode::get_current();
        self.context.background_read_pool.read_ranges(ranges, NonZeroUsize::MIN, move |range| {
            store.read_cold_range(range, &permit, mode)
        })
    }

    /// The core never acts on these errors. It performs no action that follows from an event sent after a
    /// stop request, and it ignores every error of a superseded job except [`CheckpointError::Fatal`].
    fn check_active(&self) -> Result<(), CheckpointError> {
        if self.context.lifecycle.is_stopping() {
            Err(CheckpointError::from_cause("cancelled by a shutdown"))
        } else if self.is_cancelled.load(Ordering::Relaxed) {
            Err(CheckpointError::Cancelled)
        } else {
            Ok(())
        }
    }

    fn find_external_store(&self) -> Option<&ExternalChunkStore> {
        self.context.store.find_external_store()
    }

    fn is_lost(&self, id: ChunkId) -> bool {
        self.context.store.is_lost(id)
    }

    fn is_presumed_lost(&self, id: ChunkId) -> bool {
        self.context.store.is_presumed_lost(id)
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
    use std::path::Path;
    use std::sync::Barrier;

    use vsrlog_checkpoint::history_store::{Archive, ArchiveError};
    use vsrlog_format::types::OpNumber;
    use vsrlog_storage::{DirectoryMetadata, FileDisk};

    use super::*;
    use crate::replica::task_group::TaskGroup;
    use crate::runtime::{EventLoop, NodeThreads, Tenancy};

    /// The store stops when the group is dropped.
    fn open_store(
        directory: &Path,
        archive: Option<Arc<dyn Archive>>,
    ) -> (ManagedStore, TaskGroup) {
        let lifecycle = Arc::new(Lifecycle::new(ReplicaId(0), Default::default()));
        let mut threads = TaskGroup::new(
            &lifecycle,
            &NodeThreads::start(ReplicaId(0), Tenancy::SingleGroup).unwrap(),
        );
        let event_loop = EventLoop::new(vsrlog_transport::Waker::new().unwrap());
        let disk = Arc::new(FileDisk::open(directory).unwrap());
        let storage = DirectoryMetadata::read_from(disk).unwrap();
        let class = crate::resources::ThreadClass::Interactive;
        let mut start_pool = || ReadPool::new(&lifecycle, &mut threads, class, 0).unwrap();
        let store = ManagedStore::new(&Arc::new(StoreContext {
            store: Arc::new(TieredStore::open(storage.chunks, storage.segments, archive).unwrap()),
            protocol: ProtocolRunner::new(&lifecycle, event_loop.create_waker()).0,
            read_pool: start_pool(),
            background_read_pool: start_pool(),
            read_budget: ReadBudget::new(&Arc::default()),
            remote_read_permits: RemotePermits::new(1),
            disk_load: Arc::default(),
            checkpoint_rate_mib_s: 64,
            restore_pacer: Mutex::new(Pacer::with_fixed_rate(64)),
            history_pacer: Mutex::new(Pacer::with_fixed_rate(64)),
            lifecycle,
        }));
        (store, threads)
    }

    /// Each read meets the test twice: when it starts, and before it fails.
    struct HungArchive(Barrier);

    impl Archive for HungArchive {
        fn get_location(&self) -> String {
            "hung".to_owned()
        }

        fn sync_segment(&self, _: SegmentId) -> Result<(), ArchiveError> {
            Ok(())
        }

        fn put_segment(&self, _: SegmentId, _: Bytes) -> Result<(), ArchiveError> {
            unreachable!()
        }

        fn read_segment(
            &self,
            id: SegmentId,
            _: Range<u64>,
        ) -> Result<Option<Bytes>, ArchiveError> {
            assert_eq!(id.number, 1, "only the read with the permit may reach the archive");
            self.0.wait();
            self.0.wait();
            Err(ArchiveError::new("no answer".to_owned()))
        }

        fn delete_segments_before(&self, _: u64) -> Result<(), ArchiveError> {
            unreachable!()
        }
    }

    #[test]
    fn read_without_a_permit_gets_local_history_and_does_not_wait_for_the_archive() {
        let (directory, archive) =
            (tempfile::tempdir().unwrap(), Arc::new(HungArchive(Barrier::new(2))));
        let (store, _threads) = open_store(directory.path(), Some(archive.clone()));
        let get_id = |number| SegmentId { number, size: 1, ..SegmentId::default() }.to_chunk_id();
        let read_segment = |number| store.read_cold_ranges(&[(get_id(number), 0..1)]);
        store.write_chunk(get_id(0), b"a").unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| read_segment(1).unwrap_err());
            archive.0.wait();
            let results = [0, 2].map(|number| scope.spawn(move || read_segment(number)).join());
            archive.0.wait();
            let [local, remote] = results.map(Result::unwrap);
            assert_eq!(local.unwrap(), ["a"]);
            assert!(matches!(remote, Err(CheckpointError::Unavailable(_))));
        });
        assert_eq!(store.context.remote_read_permits.count_holders(), 0);
    }

    /// A state transfer cancels the running job, and a fatal error of any job stops the replica.
    #[test]
    fn cancelled_job_fails_without_a_fatal_error() {
        let directory = tempfile::tempdir().unwrap();
        let (store, _threads) = open_store(directory.path(), None);
        let (job_store, id) = (JobStore::new(store.clone(), OpNumber(1)), ChunkId::compute(b"a"));

        store.cancel_calls();

        let results = [
            job_store.write_chunk(id, b"a").and_then(|()| job_store.sync_chunks()),
            job_store.read_ranges(&[(id, 0..1)]).map(drop),
            job_store.sync_chunks(),
        ];
        assert_eq!(results, [const { Err(CheckpointError::Cancelled) }; 3]);
    }
}
