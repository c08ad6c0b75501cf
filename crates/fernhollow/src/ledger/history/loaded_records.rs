//! What was read from a checkpoint for requests that are about to be applied.
//!
//! A decided id never changes, so its record stays valid in every later checkpoint. That a checkpoint lacks an id
//! stays conclusive while memory has every record since that read, because the id would be among them. So no
//! request and no checkpoint has to update anything here.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::{Arc, OnceLock};

use foldhash::fast::FixedState;

use super::FullRecord;
use crate::wire::MAX_BATCH_SIZE;

/// Exceeds the ids of all requests for which the library runs jobs at once.
const MAX_ID_COUNT: usize = 20 * MAX_BATCH_SIZE;
/// The limit for applied requests, which another session may repeat.
const MAX_APPLIED_ID_COUNT: usize = 4 * MAX_BATCH_SIZE;
/// A load counts as at least this many ids, which bounds the number of loads.
const MIN_COUNTED_ID_COUNT: usize = 32;

/// Selects the loads of a request. A collision affects only speed, because a load names its ids.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct RequestKey(u64);

impl RequestKey {
    pub(super) fn compute(request: &[u8]) -> Self {
        Self(FixedState::default().hash_one(request))
    }
}

/// One read of a checkpoint, which any thread can finish.
pub(super) struct RecordLoad {
    /// They ascend.
    pub(super) ids: Vec<u128>,
    /// Those that exist, in the same order.
    records: OnceLock<Vec<FullRecord>>,
}

impl RecordLoad {
    pub(super) fn set_records(&self, mut records: Vec<FullRecord>) {
        records.sort_unstable_by_key(|(record, _)| record.id);
        self.records.get_or_init(|| records);
    }

    fn count_ids(&self) -> usize {
        self.ids.len().max(MIN_COUNTED_ID_COUNT)
    }
}

struct RequestLoad {
    request: RequestKey,
    load: Arc<RecordLoad>,
    /// The number of the first record that was decided after the load began.
    next_record_number: u64,
    is_applied: bool,
}

/// The oldest load is the first.
#[derive(Default)]
pub(super) struct LoadedRecords(VecDeque<RequestLoad>);

impl LoadedRecords {
    /// Adds an unfinished load of one or more `ids`, which ascend. The next decided id gets `next_record_number`.
    pub(super) fn begin_load(
        &mut self,
        request: RequestKey,
        ids: Vec<u128>,
        next_record_number: u64,
    ) -> Arc<RecordLoad> {
        let load = Arc::new(RecordLoad { ids, records: OnceLock::new() });
        let entry =
            RequestLoad { request, load: Arc::clone(&load), next_record_number, is_applied: false };
        self.0.push_back(entry);
        self.evict_loads(false, MAX_ID_COUNT);
        load
    }

    /// Removes those of `ids` that a finished load of `request` decides, and passes their records to `visit`. The
    /// `ids` ascend and are not in memory, where the first record has `first_record_number`.
    pub(super) fn resolve_ids(
        &self,
        request: RequestKey,
        ids: &mut Vec<u128>,
        first_record_number: u64,
        mut visit: impl FnMut(&FullRecord),
    ) {
        for entry in self.0.iter().filter(|entry| entry.request == request) {
            let RecordLoad { ids: loaded_ids, records } = &*entry.load;
            let Some(records) = records.get() else { continue };
            let is_absence_valid = first_record_number <= entry.next_record_number;
            let loaded_range = loaded_ids[0]..=loaded_ids[loaded_ids.len() - 1];
            ids.retain(|id| {
                if !loaded_range.contains(id) {
                    return true;
                }
                match records.binary_search_by_key(id, |(record, _)| record.id) {
                    Ok(index) => {
                        visit(&records[index]);
                        false
                    }
                    Err(_) => !(is_absence_valid && loaded_ids.binary_search(id).is_ok()),
                }
            });
        }
    }

    pub(super) fn mark_applied(&mut self, request: RequestKey) {
        let entries = self.0.iter_mut().filter(|entry| entry.request == request);
        entries.for_each(|entry| entry.is_applied = true);
        self.evict_loads(true, MAX_APPLIED_ID_COUNT);
    }

    /// Keeps the loads of `request` until it is applied again.
    pub(super) fn mark_unapplied(&mut self, request: RequestKey) {
        let entries = self.0.iter_mut().filter(|entry| entry.request == request);
        entries.for_each(|entry| entry.is_applied = false);
    }

    pub(super) fn evict_applied_loads(&mut self) {
        self.evict_loads(true, 0);
    }

    /// Evicts the oldest loads with `is_applied` until the others have at most `max_id_count` ids.
    fn evict_loads(&mut self, is_applied: bool, max_id_count: usize) {
        let entries = self.0.iter().filter(|entry| entry.is_applied == is_applied);
        let mut id_count: usize = entries.map(|entry| entry.load.count_ids()).sum();
        self.0.retain(|entry| {
            let is_evicted = entry.is_applied == is_applied && id_count > max_id_count;
            id_count -= if is_evicted { entry.load.count_ids() } else { 0 };
            !is_evicted
        });
    }
}
