//! Reads stored records from the latest checkpoint, on the apply thread or in a job.

use std::sync::{Arc, Mutex};

use crossbeam_channel::{Receiver, Sender, bounded};
use vsrlog::{Checkpoint, CheckpointError, PrefetchJob};

use super::FullRecord;
use super::loaded_records::RecordLoad;
use crate::ledger::id_filter::IdFilter;
use crate::ledger::journal::{ChunkCache, ChunkSource, JournalState, find_records};
use crate::records::get_id_time_ms;

/// The ids of a job with more id times than this are *scattered*: each needs its own reads.
const MAX_CLUSTERED_TIME_COUNT: usize = 512;

/// So many jobs of scattered ids run at once, in order of arrival. Otherwise all would end together, and their requests
/// would occupy the apply thread without a gap.
const MAX_SCATTERED_JOB_COUNT: usize = 2;

/// A channel with one message for each running job.
#[derive(Clone)]
struct JobSlots(Sender<()>, Receiver<()>);

impl Default for JobSlots {
    fn default() -> Self {
        let (sender, receiver) = bounded(MAX_SCATTERED_JOB_COUNT);
        Self(sender, receiver)
    }
}

struct JobSlot<'a>(&'a Receiver<()>);

impl JobSlots {
    fn acquire_slot(&self) -> JobSlot<'_> {
        self.0.send(()).expect("the receiver is in `self`");
        JobSlot(&self.1)
    }
}

impl Drop for JobSlot<'_> {
    fn drop(&mut self) {
        self.0.recv().expect("the slot has sent a message");
    }
}

#[derive(Clone, Default)]
pub(super) struct RecordReader {
    scattered_jobs: JobSlots,
    cache: Arc<Mutex<ChunkCache>>,
    limit_bytes: Option<usize>,
}

impl RecordReader {
    /// Finds the records of `ids`, which ascend. It uses an empty cache instead of waiting for another thread.
    fn find_records(
        &self,
        source: &ChunkSource,
        ids: &[u128],
        filter: &IdFilter,
        journal: &JournalState,
    ) -> Result<Vec<FullRecord>, CheckpointError> {
        let (mut guard, mut empty_cache) = (self.cache.try_lock().ok(), ChunkCache::default());
        let cache = guard.as_deref_mut().unwrap_or(&mut empty_cache);
        self.limit_bytes.inspect(|&bytes| cache.set_memory_limit(bytes));
        find_records(source, cache, journal, ids, filter.list_wide_candidates(ids))
    }

    pub(super) fn set_chunk_limit(&mut self, limit_bytes: usize) {
        self.limit_bytes = Some(limit_bytes);
    }

    /// Drops the chunks of the previous checkpoint.
    pub(super) fn follow_checkpoint(&mut self) {
        self.cache = Arc::default();
    }

    /// Returns the job that finishes `loads` from the resident history, up to the first one that fails.
    pub(super) fn create_job(
        &self,
        loads: Vec<Arc<RecordLoad>>,
        filter: &Arc<IdFilter>,
        journal: &Arc<JournalState>,
        checkpoint: &Checkpoint,
    ) -> PrefetchJob {
        let history = checkpoint.get_resident_history();
        let source = ChunkSource { checkpoint: checkpoint.clone(), history };
        let (reader, filter, journal) = (self.clone(), Arc::clone(filter), Arc::clone(journal));
        Box::new(move || {
            let time_count: usize = (loads.iter())
                .map(|load| {
                    load.ids.chunk_by(|&a, &b| get_id_time_ms(a) == get_id_time_ms(b)).count()
                })
                .sum();
            let _slot = (time_count > MAX_CLUSTERED_TIME_COUNT)
                .then(|| reader.scattered_jobs.acquire_slot());
            for load in loads {
                match reader.find_records(&source, &load.ids, &filter, &journal) {
                    Ok(records) => load.set_records(records),
                    Err(_) => return,
                }
            }
        })
    }

    /// Returns the records of `ids`, which ascend and can be in the window. If that `is_resident`, it does
    /// not read the archive.
    pub(super) fn read_records(
        &self,
        ids: &[u128],
        is_resident: bool,
        filter: &IdFilter,
        journal: &JournalState,
        checkpoint: &Checkpoint,
    ) -> Result<Vec<FullRecord>, CheckpointError> {
        // Only a window that has moved back, without an archive, can contain released ids.
        let may_be_released = |&id: &u128| journal.may_be_released(get_id_time_ms(id));
        let history = match !is_resident && ids.iter().any(may_be_released) {
            true => checkpoint.get_history(),
            false => checkpoint.get_resident_history(),
        };
        let source = ChunkSource { checkpoint: checkpoint.clone(), history };
        self.find_records(&source, ids, filter, journal)
    }
}
