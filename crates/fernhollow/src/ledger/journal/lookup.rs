//! Finds decided transfers by id.

use foldhash::{HashMap, HashSet};
use vsrlog::CheckpointError;

use super::index_chunks::find_candidates;
use super::transfer_chunks::visit_records;
use super::{
    ChunkCache, ChunkSource, JournalState, JournalView, PAGE_SIZE, StoredChunk, resolve_records,
};
use crate::decisions::TransferState;
use crate::ledger::checkpoint::{ChunkKind, split_op_key};
use crate::ledger::first_format;
use crate::ledger::history::FullRecord;
use crate::records::get_id_time_ms;

/// Returns the records of `source`, whose state is `journal`, that have one of `ids`, which ascend.
pub(in crate::ledger) fn find_records(
    source: &ChunkSource,
    cache: &mut ChunkCache,
    journal: &JournalState,
    ids: &[u128],
) -> Result<Vec<FullRecord>, CheckpointError> {
    let mut records = Vec::new();
    if let Some(times_ms) = journal.first_format.map(|ids| ids.get_id_times_ms()) {
        let is_old = |id: &u128| times_ms.contains(&get_id_time_ms(*id));
        let old_ids: Vec<_> = ids.iter().copied().filter(is_old).collect();
        let old_records = first_format::find_records(source, cache, &old_ids)?;
        records.extend(old_records.into_iter().map(|record| (record, None)));
    }
    let (mut pages, mut latest_chunk) = (Vec::new(), None);
    for [op, page_index] in find_candidates(source, cache, ids)? {
        if latest_chunk.is_none_or(|chunk: StoredChunk| split_op_key(chunk.get_key()).0 < op) {
            let mut chunks = source.iter_history_chunks(ChunkKind::Journal.get_keys_from_op(op));
            latest_chunk = chunks.next().transpose()?;
        }
        // An entry can outlast its chunk. It then leads to a page without its id, or to none.
        let start = page_index as usize * PAGE_SIZE;
        if let Some(chunk) = latest_chunk.filter(|chunk| start < chunk.get_size()) {
            pages.push((chunk, start..chunk.get_size().min(start + PAGE_SIZE)));
        }
    }
    pages.sort_by_key(|(chunk, range)| (chunk.get_key(), range.start));
    pages.dedup_by_key(|(chunk, range)| (chunk.get_key(), range.start));
    if pages.is_empty() {
        return Ok(records);
    }
    let low_halves: HashSet<_> = ids.iter().map(|&id| id as u64).collect();
    for ((chunk, _), page) in pages.iter().zip(cache.read_ranges(source, &pages)?) {
        let is_selected = |[_, _, id_low]: [u64; 3]| low_halves.contains(&id_low);
        visit_records(chunk.get_key(), &page, is_selected, |record| {
            records.extend(ids.binary_search(&record.0.id).is_ok().then_some(record));
        })?;
    }
    Ok(records)
}

impl JournalView {
    /// Returns the state of each of `ids`. `records` are those that were found in memory, and
    /// `missing_ids`, which ascend, are those that the checkpoint may hold. `freed_ids`, which ascend, may
    /// have been deleted and freed.
    pub(in crate::ledger) fn lookup_transfers(
        &self,
        ids: &[u128],
        mut records: Vec<FullRecord>,
        missing_ids: &[u128],
        freed_ids: &[u128],
    ) -> Result<Vec<TransferState>, CheckpointError> {
        let cache = &mut ChunkCache::default();
        records.extend(find_records(&self.source, cache, &self.journal, missing_ids)?);
        let mut transfers = resolve_records(&records, &self.fields, &self.journal);
        self.complete_lookups(&mut transfers)?;
        let mut transfers: HashMap<_, _> =
            transfers.into_iter().map(|it| (it.transfer.id, it)).collect();
        let is_discarded = |id: &u128| {
            get_id_time_ms(*id) < self.get_discarded_end_ms() && !transfers.contains_key(id)
        };
        let discarded_ids: Vec<_> = missing_ids.iter().copied().filter(is_discarded).collect();
        if !discarded_ids.is_empty() {
            let imported = self.find_imported_transfers(&discarded_ids)?;
            transfers.extend(imported.into_iter().map(|it| (it.transfer.id, it)));
        }
        let may_be_deleted = |id: &u128| {
            get_id_time_ms(*id) < self.get_discarded_end_ms().min(self.time.window_start_ms)
                || freed_ids.binary_search(id).is_ok()
        };
        let get_state = |id| match transfers.get(id) {
            Some(transfer) if transfer.op.0 >= self.edits.first_retained_op => (*transfer).into(),
            None if !may_be_deleted(id) => TransferState::NotFound,
            _ => TransferState::Deleted,
        };
        Ok(ids.iter().map(get_state).collect())
    }

    fn get_discarded_end_ms(&self) -> u64 {
        self.journal.first_format.map_or(0, |ids| ids.get_discarded_end_ms())
    }
}
