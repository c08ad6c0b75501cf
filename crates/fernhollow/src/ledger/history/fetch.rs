//! Loads stored records before the request that needs them.

use std::ops::RangeInclusive;
use std::sync::Arc;

use foldhash::HashMap;
use vsrlog::{Checkpoint, CheckpointError, PrefetchJob};

use super::reader::RecordReader;
use super::{FullRecord, IdHistory, MAX_LEAD_MS, WindowMove};
use crate::ledger::id_filter::IdFilter;
use crate::ledger::journal::JournalState;
use crate::records::get_id_time_ms;
use crate::table::IdHasher;
use crate::wire::MAX_BATCH_SIZE;

/// Bounds the answers that `warm_records` keeps for later requests.
pub(super) const MAX_WARMED_ID_COUNT: usize = 7 * MAX_BATCH_SIZE;
/// `warm_records` reads and keeps this many ids before the others. A replica caches too few blocks from its
/// peers for a whole batch, so each repetition after a failed read must start further on.
const FIRST_WARMED_ID_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct FetchedRecords {
    pub(super) reader: RecordReader,
    /// Whether the current request has the id of a saved record that is still in memory.
    pub(super) has_cached_records: bool,
    /// The stored records that the current request needs.
    records: HashMap<u128, FullRecord>,
    /// What the checkpoint holds of ids that no request has named since. An id cannot be decided
    /// without being named, so an entry is never out of date.
    warmed_records: HashMap<u128, Option<FullRecord>>,
    /// The ids of the last `list_cold_ids`, which the primary calls twice for each request.
    filtered_ids: Vec<u128>,
    /// Those of `filtered_ids` that the filter lists.
    candidates: Vec<u128>,
}

impl FetchedRecords {
    #[inline]
    pub(super) fn has_records(&self) -> bool {
        !self.records.is_empty()
    }

    #[inline]
    pub(super) fn find_record(&self, id: u128) -> Option<FullRecord> {
        self.records.get(&id).copied()
    }

    /// Drops what a new checkpoint with `filter` invalidates: a key may name another chunk, and a request
    /// removes only those warmed ids that the filter lists.
    pub(super) fn follow_checkpoint(&mut self, filter: &IdFilter) {
        self.reader.follow_checkpoint();
        (self.filtered_ids, self.candidates) = Default::default();
        let warmed_records = std::mem::take(&mut self.warmed_records);
        let ids = filter.list_candidates(warmed_records.keys().copied());
        self.warmed_records.extend(ids.into_iter().map(|id| (id, warmed_records[&id])));
    }
}

impl IdHistory {
    /// Returns those of `ids` with `times_ms` that only the checkpoint can hold, in ascending order, and
    /// whether one of the others has a saved record in memory.
    fn list_missing_ids(
        &self,
        ids: impl Iterator<Item = u128>,
        times_ms: RangeInclusive<u64>,
        hasher: &IdHasher,
    ) -> (Vec<u128>, bool) {
        let ids = ids.filter(|&id| times_ms.contains(&get_id_time_ms(id)));
        let mut missing_ids = self.filter.list_candidates(ids);
        let candidate_count = missing_ids.len();
        missing_ids.retain(|&id| self.find_record_number(id, hasher.hash_id(id)).is_none());
        let has_cached_records = missing_ids.len() < candidate_count;
        missing_ids.sort_unstable();
        missing_ids.dedup();
        (missing_ids, has_cached_records)
    }

    /// Returns those of `ids` in the window that a request would read from disk, in ascending order.
    pub(in crate::ledger) fn list_stored_ids(
        &self,
        ids: impl Iterator<Item = u128>,
        hasher: &IdHasher,
    ) -> Vec<u128> {
        self.list_missing_ids(ids, self.window.start_ms..=self.window.get_accepted_end_ms(), hasher)
            .0
    }

    /// Loads the stored records of `ids` from the latest `checkpoint`, whose state is `journal`, for the
    /// batch that `window_move` precedes.
    pub(in crate::ledger) fn fetch_records(
        &mut self,
        ids: impl Iterator<Item = u128>,
        window_move: &WindowMove,
        hasher: &IdHasher,
        journal: &JournalState,
        checkpoint: &Checkpoint,
    ) -> Result<(), CheckpointError> {
        let (start_ms, _) = self.window.predict_bounds_ms(window_move);
        let times_ms = start_ms..=window_move.now_ms + MAX_LEAD_MS;
        let (mut missing_ids, has_cached_records) = self.list_missing_ids(ids, times_ms, hasher);
        let fetched = &mut self.fetched;
        fetched.has_cached_records = has_cached_records;
        fetched.records.clear();
        missing_ids.retain(|id| {
            let Some(record) = fetched.warmed_records.remove(id) else { return true };
            fetched.records.extend(record.map(|record| (*id, record)));
            false
        });
        if !missing_ids.is_empty() {
            let is_resident = self.window.is_resident_after(window_move);
            let records = fetched.reader.read_records(
                &missing_ids,
                is_resident,
                &self.filter,
                journal,
                checkpoint,
            )?;
            fetched.records.extend(records);
        }
        Ok(())
    }

    /// Returns those of `ids` that [`IdHistory::warm_records`] would load, in ascending order.
    pub(in crate::ledger) fn list_cold_ids(
        &mut self,
        ids: impl Iterator<Item = u128>,
        window_move: &WindowMove,
        hasher: &IdHasher,
    ) -> Vec<u128> {
        let ids: Vec<_> = ids.collect();
        if ids != self.fetched.filtered_ids {
            self.fetched.candidates = self.filter.list_candidates(ids.iter().copied());
            self.fetched.filtered_ids = ids;
        }
        let ids = (self.fetched.candidates.iter().copied())
            .filter(|&id| self.window.can_reach_time(get_id_time_ms(id), window_move));
        let (mut missing_ids, _) = self.list_missing_ids(ids, 0..=u64::MAX, hasher);
        missing_ids.retain(|id| !self.fetched.warmed_records.contains_key(id));
        missing_ids
    }

    /// Returns the job that reads the records of `ids`, which ascend, unless they are all cached.
    pub(in crate::ledger) fn create_prefetch_job(
        &mut self,
        ids: Vec<u128>,
        journal: &Arc<JournalState>,
        checkpoint: &Checkpoint,
    ) -> Option<PrefetchJob> {
        self.fetched.reader.create_job(ids, &self.filter, journal, checkpoint)
    }

    /// Like [`IdHistory::fetch_records`], for a batch at the time of `window_move` or at any later time.
    pub(in crate::ledger) fn warm_records(
        &mut self,
        ids: impl Iterator<Item = u128>,
        window_move: &WindowMove,
        hasher: &IdHasher,
        journal: &JournalState,
        checkpoint: &Checkpoint,
    ) -> Result<(), CheckpointError> {
        let missing_ids = self.list_cold_ids(ids, window_move, hasher);
        if missing_ids.is_empty() {
            return Ok(());
        }
        if self.fetched.warmed_records.len() + missing_ids.len() > MAX_WARMED_ID_COUNT {
            self.fetched.warmed_records.clear();
        }
        let is_resident = self.window.is_resident_after(window_move);
        // Outside the window, a checkpoint can free a record, and a request does not remove its warmed copy.
        let times_ms = self.window.start_ms..=self.window.get_accepted_end_ms();
        let (first_ids, other_ids) =
            missing_ids.split_at(missing_ids.len().min(FIRST_WARMED_ID_COUNT));
        for ids in [first_ids, other_ids].into_iter().filter(|ids| !ids.is_empty()) {
            let records = self.fetched.reader.read_records(
                ids,
                is_resident,
                &self.filter,
                journal,
                checkpoint,
            )?;
            let answers = (ids.iter().map(|&id| (id, None)))
                .chain(records.map(|(id, record)| (id, Some(record))))
                .filter(|&(id, _)| times_ms.contains(&get_id_time_ms(id)));
            self.fetched.warmed_records.extend(answers);
        }
        Ok(())
    }
}
