//! Finds decided transfers by id.

use std::ops::Range;

use foldhash::{HashMap, HashSet};
use vsrlog::CheckpointError;

use super::index_chunks::find_candidates;
use super::transfer_chunks::visit_records;
use super::{
    ChunkCache, ChunkSource, HashWidth, JournalState, JournalView, PAGE_SIZE, StoredChunk,
    resolve_records,
};
use crate::decisions::TransferState;
use crate::ledger::checkpoint::{ChunkKind, split_op_key};
use crate::ledger::first_format;
use crate::ledger::history::FullRecord;
use crate::records::get_id_time_ms;

/// A sample of the ids is worth reading whole chunks for if each of its ids leads to this many records.
const MIN_RECORDS_PER_SAMPLE: usize = 16;
const FIRST_SAMPLE_SIZE: usize = 4;

/// Returns the records of `source`, whose state is `journal`, that have one of `ids`, which ascend. Only the
/// `wide_ids` among them can have a wide hash.
pub(in crate::ledger) fn find_records(
    source: &ChunkSource,
    cache: &mut ChunkCache,
    journal: &JournalState,
    ids: &[u128],
    mut wide_ids: Vec<u128>,
) -> Result<Vec<FullRecord>, CheckpointError> {
    let mut records = Vec::new();
    if let Some(times_ms) = journal.first_format.map(|ids| ids.get_id_times_ms()) {
        let is_old = |id: &u128| times_ms.contains(&get_id_time_ms(*id));
        let old_ids: Vec<_> = ids.iter().copied().filter(is_old).collect();
        let old_records = first_format::find_records(source, cache, &old_ids)?;
        records.extend(old_records.into_iter().map(|record| (record, Default::default())));
    }
    let wide_times_ms = journal.wide_times_ms.as_ref();
    wide_ids.retain(|&id| wide_times_ms.is_some_and(|range| range.contains(&get_id_time_ms(id))));
    wide_ids.sort_unstable();
    wide_ids.dedup();
    let mut search = RecordSearch { source, cache, records: Vec::new() };
    search.search_sampled_chunks(&mut wide_ids)?;
    search.search_index(HashWidth::Wide, &wide_ids)?;
    let mut other_ids = ids.to_vec();
    search.remove_found_ids(&mut other_ids);
    search.search_index(HashWidth::Narrow, &other_ids)?;
    records.append(&mut search.records);
    Ok(records)
}

/// Returns the pages of the journal that the index of `width` names for `ids`, in ascending order.
fn find_pages(
    source: &ChunkSource,
    cache: &mut ChunkCache,
    width: HashWidth,
    ids: &[u128],
) -> Result<Vec<(StoredChunk, Range<usize>)>, CheckpointError> {
    let (mut pages, mut latest_chunk) = (Vec::new(), None);
    for [op, page_index] in find_candidates(source, cache, width, ids)? {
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
    Ok(pages)
}

/// Returns a function that appends the records of `ids`, which ascend, from the key and some pages of a chunk.
fn create_collector<'a>(
    ids: &'a [u128],
    records: &'a mut Vec<FullRecord>,
) -> impl FnMut(u128, &[u8]) -> Result<(), CheckpointError> + 'a {
    let low_halves: HashSet<_> = ids.iter().map(|&id| id as u64).collect();
    move |key, pages| {
        let is_selected = |[_, _, id_low]: [u64; 3]| low_halves.contains(&id_low);
        visit_records(key, pages, is_selected, |record| {
            records.extend(ids.binary_search(&record.0.id).is_ok().then_some(record));
        })
    }
}

struct RecordSearch<'a> {
    source: &'a ChunkSource,
    cache: &'a mut ChunkCache,
    /// Those that were found so far.
    records: Vec<FullRecord>,
}

impl RecordSearch<'_> {
    fn remove_found_ids(&self, ids: &mut Vec<u128>) {
        let found_ids: HashSet<_> = self.records.iter().map(|(record, _)| record.id).collect();
        ids.retain(|id| !found_ids.contains(id));
    }

    /// Finds each of `ids`, which ascend, that the index of `width` has.
    fn search_index(&mut self, width: HashWidth, ids: &[u128]) -> Result<(), CheckpointError> {
        let pages = find_pages(self.source, self.cache, width, ids)?;
        if pages.is_empty() {
            return Ok(());
        }
        let mut collect_records = create_collector(ids, &mut self.records);
        self.cache.visit_ranges(self.source, &pages, |index, page| {
            collect_records(pages[index].0.get_key(), page)
        })
    }

    /// Finds and removes those of `wide_ids`, which ascend, that share a chunk of the journal with a sample.
    ///
    /// The ids of a crowded millisecond are scattered over all runs of its index, but a repeated batch
    /// has its records in one or two chunks. The sample doubles for as long as it finds enough.
    fn search_sampled_chunks(&mut self, wide_ids: &mut Vec<u128>) -> Result<(), CheckpointError> {
        let mut sample_size = FIRST_SAMPLE_SIZE;
        while let Some(max_remaining_count) =
            wide_ids.len().checked_sub(sample_size * MIN_RECORDS_PER_SAMPLE)
        {
            let step = wide_ids.len().div_ceil(sample_size);
            let sample: Vec<_> = wide_ids.iter().copied().step_by(step).collect();
            // Samples are scattered, so they must not make the cache load chunks of the index.
            let mut index_cache = ChunkCache::default();
            let mut pages = find_pages(self.source, &mut index_cache, HashWidth::Wide, &sample)?;
            pages.dedup_by_key(|(chunk, _)| chunk.get_key());
            let mut collect_records = create_collector(wide_ids, &mut self.records);
            for (chunk, _) in pages {
                if let Some(bytes) = self.cache.load_chunk(self.source, chunk)? {
                    collect_records(chunk.get_key(), &bytes)?;
                }
            }
            drop(collect_records);
            self.remove_found_ids(wide_ids);
            if wide_ids.len() > max_remaining_count {
                break;
            }
            sample_size *= 2;
        }
        Ok(())
    }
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
        // Many lookups run at once, and no share of the memory covers their chunks.
        cache.set_memory_limit(0);
        records.extend(find_records(
            &self.source,
            cache,
            &self.journal,
            missing_ids,
            missing_ids.to_vec(),
        )?);
        let mut transfers = resolve_records(&records, &self.fields, &self.journal);
        self.complete_lookups(&mut transfers)?;
        let mut transfers: HashMap<_, _> =
            transfers.into_iter().map(|transfer| (transfer.transfer.id, transfer)).collect();
        let is_discarded = |id: &u128| {
            get_id_time_ms(*id) < self.get_discarded_end_ms() && !transfers.contains_key(id)
        };
        let discarded_ids: Vec<_> = missing_ids.iter().copied().filter(is_discarded).collect();
        if !discarded_ids.is_empty() {
            let imported = self.find_imported_transfers(&discarded_ids)?;
            transfers.extend(imported.into_iter().map(|transfer| (transfer.transfer.id, transfer)));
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
