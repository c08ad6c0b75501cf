//! The id history: what was decided for each transfer id in the id window.
//!
//! Id time is divided into *slices* of 64 ms. A new record enters the *open* segment of its slice. A
//! busy slice has that segment to itself, and quiet slices share one. A capture *seals* all segments and
//! passes those that were open to the snapshot. Once the checkpoint is finished, the sealed segments with
//! the earliest ids are *evicted*: first their records, and later their indexes, which until then show
//! without a read that a late id is new.
//!
//! A slice that names an evicted segment has *stored* records, which only the checkpoint holds.
//! `fetch_records` loads those before the request that needs them. Where a record is differs between
//! replicas, and affects only speed. `journal/ledger-apply.md` and `journal/late-ids.md` have the figures.

mod record;
mod segment;
mod window;

use std::cmp::Reverse;
use std::collections::hash_map::Entry;
use std::io;
use std::sync::{Arc, Mutex};

use foldhash::HashMap;
use vsrlog::{Checkpoint, CheckpointError};

pub(super) use self::record::{RecordPage, TransferRecord};
pub(super) use self::segment::RecordPages;
use self::segment::{Segment, SegmentPool};
pub(crate) use self::window::WINDOW_MS;
pub(super) use self::window::{IdWindow, PERIOD_MS, RING_SIZE};
use super::checkpoint::{ChunkCache, find_records};
use crate::records::get_id_time_ms;
use crate::table::{IdHash, IdHasher};
use crate::wire::MAX_BATCH_SIZE;

const SLICE_MS: u64 = 64;
const SLICE_RING_SIZE: usize = RING_SIZE * (PERIOD_MS / SLICE_MS) as usize;
/// The latest segment accepts further slices while it has fewer records.
const SHARED_SEGMENT_RECORDS: usize = 4_096;
/// The ids whose index entries outlast their records, as a multiple of the size of the id cache.
const EVICTED_INDEX_MULTIPLE: usize = 4;
/// The records for which address space is reserved. They would take over 120 GB of memory.
const MAX_MEMORY_RECORDS: usize = 1 << 31;
/// Bounds the answers that `warm_records` keeps for later requests.
const MAX_WARMED_ID_COUNT: usize = 7 * MAX_BATCH_SIZE;

/// Segments are numbered from 1. A number recurs only long after its slices have left the window.
type SegmentNumber = u32;
const NO_SEGMENT: SegmentNumber = 0;
/// Stands for any number of segments that count as evicted.
const EVICTED_SEGMENTS: SegmentNumber = SegmentNumber::MAX;

/// Clients drain a backlog at different speeds, so one slice can receive ids across many captures.
const SLICE_SEGMENT_COUNT: usize = 7;

/// The low bits of a slice, which tell it from an expired one with the same slot, and then its segments,
/// the latest first. Each of those was open between a different pair of captures.
type SliceEntry = [u32; 1 + SLICE_SEGMENT_COUNT];

/// What a snapshot needs of the history. Each capture reuses its memory.
pub(super) struct CapturedHistory {
    pub(super) window: IdWindow,
    /// The records since the capture before, those of expired periods included.
    pub(super) new_pages: Vec<RecordPages>,
}

pub(super) struct IdHistory {
    window: IdWindow,
    budget: u64,
    slices: Vec<SliceEntry>,
    segments: HashMap<SegmentNumber, Segment>,
    /// In order of creation.
    open_segments: Vec<SegmentNumber>,
    last_segment_number: SegmentNumber,
    /// The slices below this one may have records from before the latest restore.
    restored_slice_end: u64,
    /// No slice from this one on has stored records.
    stored_slice_end: u64,
    pool: SegmentPool,
    captured: Arc<Mutex<CapturedHistory>>,
    chunk_cache: ChunkCache,
    /// The stored records that the current request needs.
    fetched_records: HashMap<u128, TransferRecord>,
    /// What the checkpoint holds of ids that no request has named since. An id cannot be decided
    /// without being named, so an entry is never out of date.
    warmed_records: HashMap<u128, Option<TransferRecord>>,
}

/// Returns the slice of `id`.
#[inline(always)]
pub(crate) fn get_id_slice(id: u128) -> u64 {
    get_id_time_ms(id) / SLICE_MS
}

/// The records of one slice.
#[derive(Clone, Copy)]
pub(super) struct SliceRecords<'a> {
    history: &'a IdHistory,
    /// Those that have at least their indexes, and then `None`.
    segments: [Option<&'a Segment>; SLICE_SEGMENT_COUNT],
    has_stored_records: bool,
    /// Whether some of the stored records are in no index.
    has_unindexed_records: bool,
}

impl SliceRecords<'_> {
    #[inline(always)]
    fn iter_segments(&self) -> impl Iterator<Item = &Segment> {
        self.segments.iter().map_while(|&segment| segment)
    }

    /// Starts loading the index buckets of `ids`.
    #[inline(always)]
    pub(super) fn prefetch_buckets(&self, ids: impl Iterator<Item = (u128, IdHash)> + Clone) {
        for segment in self.iter_segments() {
            ids.clone()
                .for_each(|(id, hash)| segment.prefetch_bucket(&self.history.pool, id, hash));
        }
    }

    /// Returns the record of `id`, which must have been passed to the latest `fetch_records`.
    #[inline(always)]
    pub(super) fn find_record(&self, id: u128, hash: IdHash) -> Option<TransferRecord> {
        if let Some(record) = self.find_resident_record(id, hash) {
            return Some(record);
        }
        self.has_stored_records.then(|| self.history.fetched_records.get(&id).copied())?
    }

    /// Returns whether `id` may have a record that only the checkpoint holds.
    fn may_be_stored(&self, id: u128, hash: IdHash) -> bool {
        let contains_hash = |segment: &Segment| {
            !segment.has_records() && segment.contains_hash(&self.history.pool, id, hash)
        };
        (self.has_unindexed_records || self.iter_segments().any(contains_hash))
            && self.find_resident_record(id, hash).is_none()
    }

    #[inline(always)]
    fn find_resident_record(&self, id: u128, hash: IdHash) -> Option<TransferRecord> {
        for segment in self.iter_segments() {
            if segment.has_records()
                && let Some(record) = segment.find_record(&self.history.pool, id, hash)
            {
                return Some(record);
            }
        }
        None
    }
}

impl IdHistory {
    /// Creates a history that remembers at most `budget` ids, or one batch if that is larger.
    pub(super) fn new(budget: u64) -> io::Result<Self> {
        let mut captured = CapturedHistory { window: IdWindow::new(), new_pages: Vec::new() };
        let window = IdWindow::new();
        // This faults in the copy's memory before the first capture.
        captured.window.copy_from(&window);
        Ok(Self {
            window,
            budget,
            slices: vec![[0; _]; SLICE_RING_SIZE],
            segments: HashMap::default(),
            open_segments: Vec::new(),
            last_segment_number: NO_SEGMENT,
            restored_slice_end: 0,
            stored_slice_end: 0,
            pool: SegmentPool::new(MAX_MEMORY_RECORDS)?,
            captured: Arc::new(Mutex::new(captured)),
            chunk_cache: ChunkCache::default(),
            fetched_records: HashMap::default(),
            warmed_records: HashMap::default(),
        })
    }

    /// Commits, in the background, the memory of `record_count` records and of the indexes that outlast
    /// a cache of `cache_size`.
    pub(super) fn reserve_memory(&mut self, record_count: usize, cache_size: usize) {
        self.pool.reserve_memory(record_count, record_count + EVICTED_INDEX_MULTIPLE * cache_size);
    }

    /// Gives a new history the `window` of a checkpoint, which holds all of its records.
    pub(super) fn restore_window(&mut self, window: IdWindow) {
        self.restored_slice_end = window.last_id_time_ms / SLICE_MS + 1;
        self.stored_slice_end = self.restored_slice_end;
        self.window = window;
    }

    #[inline]
    pub(super) fn get_window(&self) -> &IdWindow {
        &self.window
    }

    /// Moves the window to the log time `now_ms`, which never decreases, and then shortens it until
    /// `item_count` more ids fit in the budget.
    pub(super) fn advance_window(&mut self, now_ms: u64, item_count: usize) {
        self.window.advance_to(now_ms, self.budget.saturating_sub(item_count as u64));
    }

    fn get_segment_numbers(&self, slice: u64) -> [SegmentNumber; SLICE_SEGMENT_COUNT] {
        let [tag, segments @ ..] = self.slices[slice as usize % SLICE_RING_SIZE];
        if tag == slice as u32 { segments } else { [NO_SEGMENT; _] }
    }

    #[inline]
    pub(super) fn get_slice_records(&self, slice: u64) -> SliceRecords<'_> {
        let mut has_unindexed_records = slice < self.restored_slice_end;
        let (mut segments, mut segment_count, mut has_evicted_records) = ([None; _], 0, false);
        for number in self.get_segment_numbers(slice) {
            if number == NO_SEGMENT {
                break;
            }
            let Some(segment) = self.segments.get(&number) else {
                has_unindexed_records = true;
                continue;
            };
            has_evicted_records |= !segment.has_records();
            segments[segment_count] = Some(segment);
            segment_count += 1;
        }
        let has_stored_records = has_unindexed_records || has_evicted_records;
        SliceRecords { history: self, segments, has_stored_records, has_unindexed_records }
    }

    /// Remembers `records`, whose ids are in the window and not in the history.
    ///
    /// Records that were resident may then count as stored, so the request must have finished its
    /// lookups.
    #[inline]
    pub(super) fn insert_records(
        &mut self,
        mut records: impl Iterator<Item = (TransferRecord, IdHash)> + Clone,
    ) {
        let get_time_ms = |(record, _): (TransferRecord, IdHash)| get_id_time_ms(record.id);
        while let Some(id_time_ms) = records.clone().next().map(get_time_ms) {
            let times_ms = records.clone().map(get_time_ms);
            let record_count = times_ms.take_while(|&time_ms| time_ms == id_time_ms).count();
            let number = self.open_slice(id_time_ms / SLICE_MS);
            let segment = self.segments.get_mut(&number).expect("an open segment is not evicted");
            segment.insert_records(&mut self.pool, id_time_ms, record_count, &mut records);
            self.window.add_records(id_time_ms, record_count as u64);
        }
    }

    /// Returns the open segment of `slice`, after assigning one if there is none.
    fn open_slice(&mut self, slice: u64) -> SegmentNumber {
        let numbers = self.get_segment_numbers(slice);
        if self.segments.get(&numbers[0]).is_some_and(Segment::is_open) {
            return numbers[0];
        }
        let number = self.select_segment();
        let entry = &mut self.slices[slice as usize % SLICE_RING_SIZE];
        entry[..2].copy_from_slice(&[slice as u32, number]);
        entry[2..].copy_from_slice(&numbers[..SLICE_SEGMENT_COUNT - 1]);
        if numbers[SLICE_SEGMENT_COUNT - 1] != NO_SEGMENT {
            // The last two were sealed at least two captures ago, so the latest checkpoint holds them.
            entry[SLICE_SEGMENT_COUNT] = EVICTED_SEGMENTS;
            self.stored_slice_end = self.stored_slice_end.max(slice + 1);
        }
        number
    }

    /// Returns the segment for a slice that has no open one.
    fn select_segment(&mut self) -> SegmentNumber {
        let latest = self.open_segments.last().map(|number| &self.segments[number]);
        if latest.is_some_and(|segment| segment.count_records() < SHARED_SEGMENT_RECORDS) {
            return self.last_segment_number;
        }
        let number = self.last_segment_number % (EVICTED_SEGMENTS - 1) + 1;
        self.segments.insert(number, Segment::new());
        self.open_segments.push(number);
        self.last_segment_number = number;
        number
    }

    /// Returns those of `ids` that only the checkpoint can hold, in ascending order.
    ///
    /// The window may move before their records are used. That is harmless: an id above the current
    /// window has no record, because the window's end never decreases.
    fn list_missing_ids(&self, ids: impl Iterator<Item = u128>, hasher: &IdHasher) -> Vec<u128> {
        let (mut missing_ids, mut latest) = (Vec::new(), None);
        for id in ids.filter(|&id| get_id_slice(id) < self.stored_slice_end) {
            let slice = get_id_slice(id);
            latest.take_if(|(latest_slice, _)| *latest_slice != slice);
            let (_, records) = latest.get_or_insert_with(|| (slice, self.get_slice_records(slice)));
            if records.has_stored_records
                && self.window.contains_id(id)
                && records.may_be_stored(id, hasher.hash_id(id))
            {
                missing_ids.push(id);
            }
        }
        missing_ids.sort_unstable();
        missing_ids.dedup();
        missing_ids
    }

    /// Loads the stored records of `ids` from the latest `checkpoint`, for the next request.
    pub(super) fn fetch_records(
        &mut self,
        ids: impl Iterator<Item = u128>,
        hasher: &IdHasher,
        checkpoint: &Checkpoint,
    ) -> Result<(), CheckpointError> {
        self.fetched_records.clear();
        let mut missing_ids = self.list_missing_ids(ids, hasher);
        missing_ids.retain(|id| {
            let Some(record) = self.warmed_records.remove(id) else { return true };
            self.fetched_records.extend(record.map(|record| (*id, record)));
            false
        });
        if missing_ids.is_empty() {
            return Ok(());
        }
        let records = find_records(checkpoint, &mut self.chunk_cache, &missing_ids)?;
        self.fetched_records.extend(records.into_iter().map(|record| (record.id, record)));
        Ok(())
    }

    /// Loads the stored records of `ids` from the latest `checkpoint`, for some later request.
    pub(super) fn warm_records(
        &mut self,
        ids: impl Iterator<Item = u128>,
        hasher: &IdHasher,
        checkpoint: &Checkpoint,
    ) -> Result<(), CheckpointError> {
        let missing_ids = self.list_missing_ids(ids, hasher);
        let records = find_records(checkpoint, &mut self.chunk_cache, &missing_ids)?;
        if self.warmed_records.len() + missing_ids.len() > MAX_WARMED_ID_COUNT {
            self.warmed_records.clear();
        }
        self.warmed_records.extend(missing_ids.into_iter().map(|id| (id, None)));
        self.warmed_records.extend(records.into_iter().map(|record| (record.id, Some(record))));
        Ok(())
    }

    /// Seals the open segments, and returns them with a copy of the window.
    pub(super) fn capture_changes(&mut self) -> Arc<Mutex<CapturedHistory>> {
        let mut captured = self.captured.lock().expect("the previous snapshot has been written");
        assert!(captured.new_pages.is_empty(), "the previous checkpoint is not finished");
        captured.window.copy_from(&self.window);
        for number in self.open_segments.drain(..) {
            let segment = self.segments.get_mut(&number).expect("an open segment is not evicted");
            captured.new_pages.push(segment.seal_pages());
        }
        Arc::clone(&self.captured)
    }

    /// Evicts sealed segments, which the latest checkpoint now holds, until at most `cache_size`
    /// records are in memory. Those with the latest ids stay, even if a client's clock is ahead.
    pub(super) fn evict_segments(&mut self, cache_size: usize) {
        self.captured.lock().expect("the snapshot has been written").new_pages.clear();
        self.chunk_cache = ChunkCache::default();
        let mut segments: Vec<_> = (self.segments.iter())
            .map(|(&number, segment)| {
                (number, segment.is_open(), segment.count_records(), segment.get_last_id_time_ms())
            })
            .collect();
        segments.sort_unstable_by_key(|&(_, is_open, _, time_ms)| Reverse((is_open, time_ms)));
        let mut total_count = 0;
        for (number, is_open, record_count, last_id_time_ms) in segments {
            total_count += record_count;
            if !is_open && total_count > cache_size {
                let Entry::Occupied(mut segment) = self.segments.entry(number) else { continue };
                if total_count > cache_size.saturating_mul(1 + EVICTED_INDEX_MULTIPLE) {
                    segment.remove().release_pages(&mut self.pool);
                } else if segment.get().has_records() {
                    segment.get_mut().evict_records(&mut self.pool);
                }
                self.stored_slice_end = self.stored_slice_end.max(last_id_time_ms / SLICE_MS + 1);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::compose_transfer_id;

    #[test]
    fn history_at_its_budget_reuses_memory() {
        let (budget, hasher) = (20_000, IdHasher::new());
        let mut history = IdHistory::new(budget as u64).unwrap();
        // Without reuse, this pool would be exhausted after 16 of the 100 batches.
        history.pool = SegmentPool::new(1 << 17).unwrap();
        for op in 1..=100 {
            let now_ms = op * PERIOD_MS;
            let records = (0..MAX_BATCH_SIZE as u16).map(|item_index| {
                let id = compose_transfer_id(now_ms, item_index.into());
                let (amount, rows, code, result, is_linked) = Default::default();
                let record =
                    TransferRecord { id, op, amount, rows, item_index, code, result, is_linked };
                (record, hasher.hash_id(id))
            });
            history.advance_window(now_ms, MAX_BATCH_SIZE);
            history.insert_records(records.clone());
            history.capture_changes();
            history.evict_segments(budget);
            let slice = history.get_slice_records(now_ms / SLICE_MS);
            for (record, hash) in records.step_by(80) {
                assert_eq!(slice.find_record(record.id, hash).map(|found| found.op), Some(op));
            }
            assert!(history.get_window().record_count <= budget as u64);
        }
    }
}
