//! The id history in memory: the latest records, and what finds them by id.
//!
//! Id time is divided into *slices* of 64 ms. A new id enters the *open* segment of its slice. A busy
//! slice has that segment to itself, and quiet slices share one. A capture *seals* all segments. Once the
//! checkpoint is finished, the earliest records are *evicted*, and later the segments with the earliest
//! ids, which until then show without a read that a late id is new.
//!
//! A slice that names evicted records has *stored* records, which only the checkpoint holds.
//! `fetch_records` loads those before the request that needs them. Where a record is differs between
//! replicas, and affects only speed. `journal/ledger-apply.md` and `journal/late-ids.md` have the figures.

mod closed_ids;
mod fetch;
mod recent;
mod record;
mod segment;
mod window;

use std::cmp::Reverse;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, Mutex};

use foldhash::HashMap;

pub(super) use self::closed_ids::ClosedIds;
use self::fetch::FetchedRecords;
pub(super) use self::recent::RecentRecords;
pub(super) use self::record::{
    FullRecord, RawFields, RecordRange, Span, TransferRecord, count_span_records, list_spans,
};
use self::segment::{Segment, SegmentPool};
pub(super) use self::window::{IdWindow, MAX_RESIDENT_LEAD_MS, PERIOD_MS, RING_SIZE, WindowMove};
pub(crate) use self::window::{MAX_LEAD_MS, WINDOW_MS};
use crate::records::get_id_time_ms;
use crate::table::{IdHash, IdHasher};

const SLICE_MS: u64 = 64;
const SLICE_RING_SIZE: usize = RING_SIZE * (PERIOD_MS / SLICE_MS) as usize;
/// The latest segment accepts further slices while it has fewer records.
const SHARED_SEGMENT_RECORDS: usize = 4_096;
/// The ids whose index entries outlast their records, as a multiple of the size of the id cache.
const EVICTED_INDEX_MULTIPLE: usize = 4;
/// After log time has gone back, ids this far ahead of it are indexed. They share no slot of the ring
/// with the window.
const INDEXED_LEAD_MS: u64 = WINDOW_MS / 2;

const _: () = assert!(WINDOW_MS + INDEXED_LEAD_MS + SLICE_MS < RING_SIZE as u64 * PERIOD_MS);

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

pub(super) struct IdHistory {
    window: IdWindow,
    /// The window at the latest capture. Each capture reuses its memory.
    captured_window: Arc<Mutex<IdWindow>>,
    records: RecentRecords,
    slices: Vec<SliceEntry>,
    segments: HashMap<SegmentNumber, Segment>,
    /// In order of creation.
    open_segments: Vec<SegmentNumber>,
    last_segment_number: SegmentNumber,
    /// The log times at which the segments cover the window. It starts at the latest one.
    valid_times_ms: Range<u64>,
    /// The slices below this one may have records from before the segments were rebuilt.
    restored_slice_end: u64,
    /// No slice of the window from this one on has stored records.
    stored_slice_end: u64,
    pool: SegmentPool,
    fetched: FetchedRecords,
    /// The buffer of `insert_records`.
    hashes: Vec<IdHash>,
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
    /// Those that are not evicted, and then `None`.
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
        if let Some(number) = self.find_record_number(id, hash) {
            return Some(self.history.records.get_record(number));
        }
        self.has_stored_records.then(|| self.history.fetched.find_record(id))?
    }

    /// Returns whether `id`, which has no record in memory, may have one in the checkpoint.
    pub(super) fn may_be_stored(&self, id: u128, hash: IdHash) -> bool {
        let contains_hash = |segment: &Segment| {
            segment.find_number(&self.history.pool, id, hash, |_| true).is_some()
        };
        self.has_unindexed_records
            || (self.has_stored_records && self.iter_segments().any(contains_hash))
    }

    /// Returns the number of the record of `id`, if that is in memory.
    #[inline(always)]
    pub(super) fn find_record_number(&self, id: u128, hash: IdHash) -> Option<u64> {
        let IdHistory { records, pool, .. } = self.history;
        let is_match = |low_bits| {
            records.expand_number(low_bits).is_some_and(|number| {
                let (page, index) = records.locate_record(number);
                page.get_id(index) == id
            })
        };
        for segment in self.iter_segments() {
            if let Some(low_bits) = segment.find_number(pool, id, hash, is_match) {
                return records.expand_number(low_bits);
            }
        }
        None
    }
}

impl IdHistory {
    pub(super) fn new() -> io::Result<Self> {
        let (window, mut captured_window) = (IdWindow::new(), IdWindow::new());
        // This faults in the copy's memory before the first capture.
        captured_window.copy_from(&window);
        Ok(Self {
            window,
            captured_window: Arc::new(Mutex::new(captured_window)),
            records: RecentRecords::new()?,
            slices: vec![[0; _]; SLICE_RING_SIZE],
            segments: HashMap::default(),
            open_segments: Vec::new(),
            last_segment_number: NO_SEGMENT,
            valid_times_ms: 0..u64::MAX,
            restored_slice_end: 0,
            stored_slice_end: 0,
            pool: SegmentPool::new()?,
            fetched: FetchedRecords::default(),
            hashes: Vec::new(),
        })
    }

    /// Commits, in the background, the memory of `record_count` records and of the indexes that outlast
    /// a cache of `cache_size`.
    pub(super) fn reserve_memory(&mut self, record_count: usize, cache_size: usize) {
        self.records.reserve_memory(record_count);
        self.pool.reserve_memory(record_count + EVICTED_INDEX_MULTIPLE * cache_size);
    }

    /// Gives a new history the `window` of a checkpoint, whose ids have the `stored_times_ms`.
    pub(super) fn restore_window(
        &mut self,
        window: IdWindow,
        stored_times_ms: impl Iterator<Item = RangeInclusive<u64>>,
    ) {
        self.note_stored_ids(window.end_ms.saturating_sub(MAX_LEAD_MS), stored_times_ms);
        self.window = window;
    }

    #[inline]
    pub(super) fn get_window(&self) -> &IdWindow {
        &self.window
    }

    #[inline]
    pub(super) fn get_records(&self) -> &RecentRecords {
        &self.records
    }

    /// Shares the records with `numbers`, which are in memory, with another thread.
    pub(super) fn share_records(&mut self, numbers: Range<u64>) -> Vec<RecordRange> {
        self.records.share_records(numbers)
    }

    pub(super) fn start_closed_ids(&mut self) {
        self.window.start_closed_ids();
    }

    /// The segments must follow the same time first.
    pub(super) fn move_window(&mut self, window_move: &WindowMove) {
        self.window.move_to(window_move);
    }

    /// Returns the id times for which [`IdHistory::get_slice_records`] is complete.
    pub(super) fn get_indexed_times_ms(&self) -> RangeInclusive<u64> {
        let now_ms = self.valid_times_ms.start;
        now_ms.saturating_sub(WINDOW_MS)..=now_ms + MAX_LEAD_MS
    }

    /// Makes the segments cover the window at the log time `now_ms`. The ids of the latest checkpoint
    /// have the `stored_times_ms`.
    ///
    /// The ring of slices holds only the surroundings of one time. It is rebuilt when log time goes back,
    /// and when it later reaches the ids from before that.
    #[inline]
    pub(super) fn follow_time(
        &mut self,
        now_ms: u64,
        hasher: &IdHasher,
        stored_times_ms: impl Iterator<Item = RangeInclusive<u64>>,
    ) {
        if self.valid_times_ms.contains(&now_ms) {
            self.valid_times_ms.start = now_ms;
        } else {
            self.note_stored_ids(now_ms, stored_times_ms);
            self.rebuild_segments(now_ms, hasher);
        }
    }

    #[cold]
    fn note_stored_ids(
        &mut self,
        now_ms: u64,
        times_ms: impl Iterator<Item = RangeInclusive<u64>>,
    ) {
        (self.valid_times_ms, self.restored_slice_end) = (now_ms..u64::MAX, 0);
        for times_ms in times_ms {
            if !self.postpone_id_time(*times_ms.start()) {
                self.restored_slice_end =
                    self.restored_slice_end.max(times_ms.end() / SLICE_MS + 1);
            }
        }
        self.stored_slice_end = self.restored_slice_end;
    }

    /// If `id_time_ms` is too far ahead for the ring, schedules a rebuild for it and returns `true`.
    fn postpone_id_time(&mut self, id_time_ms: u64) -> bool {
        let is_ahead = id_time_ms > self.valid_times_ms.start + INDEXED_LEAD_MS;
        if is_ahead {
            self.valid_times_ms.end = self.valid_times_ms.end.min(id_time_ms - MAX_LEAD_MS);
        }
        is_ahead
    }

    #[cold]
    fn rebuild_segments(&mut self, now_ms: u64, hasher: &IdHasher) {
        self.segments.drain().for_each(|(_, segment)| segment.release_pages(&mut self.pool));
        self.open_segments.clear();
        self.slices.fill([0; _]);
        self.fetched = FetchedRecords::default();
        for number in self.records.get_unsaved_numbers() {
            let id = self.records.get_record(number).id;
            let id_time_ms = get_id_time_ms(id);
            if id_time_ms + WINDOW_MS >= now_ms && !self.postpone_id_time(id_time_ms) {
                self.index_records(id_time_ms, number, &[hasher.hash_id(id)]);
            }
        }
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
            has_evicted_records |=
                segment.get_first_record_number() < self.records.get_numbers().start;
            segments[segment_count] = Some(segment);
            segment_count += 1;
        }
        let has_stored_records = has_unindexed_records || has_evicted_records;
        SliceRecords { history: self, segments, has_stored_records, has_unindexed_records }
    }

    /// Remembers `records`, whose ids are in the window and not in the history.
    ///
    /// Records that were in memory may then count as stored, so the request must have finished its
    /// lookups.
    #[inline]
    pub(super) fn insert_records(
        &mut self,
        records: impl Iterator<Item = (TransferRecord, IdHash)>,
        get_raw_fields: impl Fn(&TransferRecord) -> RawFields,
    ) {
        let (mut hashes, mut id_time_ms) = (std::mem::take(&mut self.hashes), 0);
        for (record, hash) in records {
            if get_id_time_ms(record.id) != id_time_ms {
                self.index_latest_records(id_time_ms, &mut hashes);
                id_time_ms = get_id_time_ms(record.id);
            }
            self.records.append_record(&record, || get_raw_fields(&record));
            hashes.push(hash);
        }
        self.index_latest_records(id_time_ms, &mut hashes);
        self.hashes = hashes;
    }

    /// Takes the `hashes` of the latest records, whose ids have the time `id_time_ms`.
    #[inline]
    fn index_latest_records(&mut self, id_time_ms: u64, hashes: &mut Vec<IdHash>) {
        if !hashes.is_empty() {
            let record_count = hashes.len() as u64;
            self.index_records(id_time_ms, self.records.get_numbers().end - record_count, hashes);
            self.window.add_records(id_time_ms, record_count);
            hashes.clear();
        }
    }

    fn index_records(&mut self, id_time_ms: u64, first_number: u64, hashes: &[IdHash]) {
        let number = self.open_slice(id_time_ms / SLICE_MS);
        let segment = self.segments.get_mut(&number).expect("an open segment is not evicted");
        segment.insert_hashes(&mut self.pool, id_time_ms, first_number, hashes);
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

    /// Seals the open segments. Returns a copy of the window, and the records since the capture before.
    pub(super) fn capture_changes(&mut self) -> (Arc<Mutex<IdWindow>>, Vec<RecordRange>) {
        let mut window = self.captured_window.lock().expect("the previous snapshot is written");
        window.copy_from(&self.window);
        for number in self.open_segments.drain(..) {
            self.segments.get_mut(&number).expect("an open segment is not evicted").seal_indexes();
        }
        (Arc::clone(&self.captured_window), self.records.capture_records())
    }

    /// Evicts what the latest checkpoint now holds, until at most `cache_size` records are in memory.
    /// The segments with the latest ids stay, even if a client's clock is ahead.
    pub(super) fn evict_records(&mut self, cache_size: usize) {
        self.records.evict_records(cache_size);
        self.fetched.clear_chunks();
        let mut segments: Vec<_> = self.segments.iter().collect();
        segments.sort_unstable_by_key(|(_, it)| Reverse((it.is_open(), it.get_last_id_time_ms())));
        let (mut total_count, mut evicted_numbers) = (0, Vec::new());
        for (&number, segment) in segments {
            total_count += segment.count_records();
            let is_evicted = !segment.is_open()
                && total_count > cache_size.saturating_mul(1 + EVICTED_INDEX_MULTIPLE);
            if is_evicted || segment.get_first_record_number() < self.records.get_numbers().start {
                let slice_end = segment.get_last_id_time_ms() / SLICE_MS + 1;
                self.stored_slice_end = self.stored_slice_end.max(slice_end);
            }
            evicted_numbers.extend(is_evicted.then_some(number));
        }
        for number in evicted_numbers {
            self.segments.remove(&number).expect("it was listed").release_pages(&mut self.pool);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::compose_transfer_id;
    use crate::wire::MAX_BATCH_SIZE;

    #[test]
    fn history_at_its_budget_reuses_memory() {
        let (budget, hasher) = (20_000, IdHasher::new());
        let mut history = IdHistory::new().unwrap();
        for op in 1..=100 {
            let now_ms = op * PERIOD_MS;
            let records = (0..MAX_BATCH_SIZE as u16).map(|item_index| {
                let id = compose_transfer_id(now_ms, item_index.into());
                let record = TransferRecord { id, op, rows: [0, 1], ..TransferRecord::default() };
                (record, hasher.hash_id(id))
            });
            let max_record_count = (budget - MAX_BATCH_SIZE) as u64;
            let (floor_ms, max_resident_count) = (0, u64::MAX);
            history.move_window(&WindowMove {
                now_ms,
                floor_ms,
                max_record_count,
                max_resident_count,
                excludes_closed_ids: false,
            });
            history.insert_records(records.clone(), |_| unreachable!("the records are valid"));
            history.capture_changes();
            history.evict_records(budget);
            let slice = history.get_slice_records(now_ms / SLICE_MS);
            for (record, hash) in records.step_by(80) {
                assert_eq!(slice.find_record(record.id, hash).map(|found| found.op), Some(op));
            }
            assert!(history.get_window().record_count <= budget as u64);
        }
        // Without reuse, 16 of the 100 batches would reach this.
        assert!(history.pool.get_capacity().max(history.records.get_capacity()) < 1 << 17);
    }
}
