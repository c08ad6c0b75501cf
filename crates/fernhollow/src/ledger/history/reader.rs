//! Reads stored records from the latest checkpoint, on the apply thread or in a job.
//!
//! A job's answers say what one checkpoint holds. No request changes that, so they are valid however late
//! they arrive, and are dropped with that checkpoint.

use std::sync::{Arc, Mutex};

use crossbeam_channel::{Receiver, Sender, unbounded};
use foldhash::HashMap;
use vsrlog::{Checkpoint, CheckpointError, PrefetchJob};

use super::FullRecord;
use super::fetch::MAX_WARMED_ID_COUNT;
use crate::ledger::id_filter::IdFilter;
use crate::ledger::journal::{ChunkCache, ChunkSource, JournalState, find_records};
use crate::records::get_id_time_ms;

/// The record of each id, or `None` if the checkpoint lacks it.
type Answers = HashMap<u128, Option<FullRecord>>;

#[derive(Clone, Default)]
struct SharedChunkCache {
    cache: Arc<Mutex<ChunkCache>>,
    limit_bytes: Option<usize>,
}

impl SharedChunkCache {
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
}

pub(super) struct RecordReader {
    chunks: SharedChunkCache,
    /// What jobs have read, and no call of `read_records` has taken.
    answers: Answers,
    job_answers: (Sender<Answers>, Receiver<Answers>),
}

impl Default for RecordReader {
    fn default() -> Self {
        let (chunks, answers) = Default::default();
        Self { chunks, answers, job_answers: unbounded() }
    }
}

impl RecordReader {
    pub(super) fn set_chunk_limit(&mut self, limit_bytes: usize) {
        self.chunks.limit_bytes = Some(limit_bytes);
    }

    /// Drops all that was read from the previous checkpoint, and disconnects the running jobs.
    pub(super) fn follow_checkpoint(&mut self) {
        let limit_bytes = self.chunks.limit_bytes;
        *self = Self::default();
        self.chunks.limit_bytes = limit_bytes;
    }

    fn receive_answers(&mut self) {
        for answers in self.job_answers.1.try_iter() {
            if self.answers.is_empty() || self.answers.len() + answers.len() > MAX_WARMED_ID_COUNT {
                self.answers = answers;
            } else {
                self.answers.extend(answers);
            }
        }
    }

    /// Returns the job that reads those of `ids`, which ascend, that have no answer yet.
    pub(super) fn create_job(
        &mut self,
        mut ids: Vec<u128>,
        filter: &Arc<IdFilter>,
        journal: &Arc<JournalState>,
        checkpoint: &Checkpoint,
    ) -> Option<PrefetchJob> {
        self.receive_answers();
        // The answer for a released id depends on whether the archive may be read.
        ids.retain(|&id| {
            !self.answers.contains_key(&id) && !journal.may_be_released(get_id_time_ms(id))
        });
        if ids.is_empty() {
            return None;
        }
        let history = checkpoint.get_resident_history();
        let source = ChunkSource { checkpoint: checkpoint.clone(), history };
        let (chunks, sender) = (self.chunks.clone(), self.job_answers.0.clone());
        let (filter, journal) = (Arc::clone(filter), Arc::clone(journal));
        Some(Box::new(move || {
            if let Ok(records) = chunks.find_records(&source, &ids, &filter, &journal) {
                let mut answers: Answers = ids.into_iter().map(|id| (id, None)).collect();
                answers.extend(records.into_iter().map(|record| (record.0.id, Some(record))));
                let _ = sender.send(answers);
            }
        }))
    }

    /// Returns the records of `ids`, which ascend and can be in the window. If that `is_resident`, it does
    /// not read the archive.
    pub(super) fn read_records(
        &mut self,
        ids: &[u128],
        is_resident: bool,
        filter: &IdFilter,
        journal: &JournalState,
        checkpoint: &Checkpoint,
    ) -> Result<impl Iterator<Item = (u128, FullRecord)> + use<>, CheckpointError> {
        self.receive_answers();
        let (mut records, mut unread_ids) = (Vec::new(), Vec::new());
        for &id in ids {
            match self.answers.remove(&id) {
                Some(record) => records.extend(record),
                None => unread_ids.push(id),
            }
        }
        if !unread_ids.is_empty() {
            // Only a window that has moved back, without an archive, can contain released ids.
            let may_be_released = |&id: &u128| journal.may_be_released(get_id_time_ms(id));
            let history = match !is_resident && unread_ids.iter().any(may_be_released) {
                true => checkpoint.get_history(),
                false => checkpoint.get_resident_history(),
            };
            let source = ChunkSource { checkpoint: checkpoint.clone(), history };
            records.extend(self.chunks.find_records(&source, &unread_ids, filter, journal)?);
        }
        Ok(records.into_iter().map(|record| (record.0.id, record)))
    }
}
