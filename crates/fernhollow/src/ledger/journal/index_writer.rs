//! Adds the ids of a checkpoint's new records to the index.
//!
//! Ids in time order at a high rate are written once, to the dense tier. All others enter the open tier,
//! whose runs are merged until they move to the history. The window therefore bounds the ordinary chunks.
//! Each [`HashWidth`] has its own tiers.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use vsrlog::{CheckpointError, CheckpointWriter};

use super::hash_width::{HashWidth, WidthSelector};
use super::index_chunks::{Entry, Tier, encode_chunk, visit_entries};
use crate::ledger::checkpoint::{KeySorter, MAX_ENCODER_COUNT, select_first_merged_run};
use crate::ledger::history::{PERIOD_MS, Span, count_span_records, split_spans};
use crate::ledger::id_filter::FilterBuilder;
use crate::table::run_pipeline;

/// A period with fewer new records shares a run with its neighbors.
const MIN_DENSE_RECORD_COUNT: usize = 4_096;
/// Bounds the runs that a lookup reads in one period. Further ids of that period are merged.
const MAX_DENSE_RUN_COUNT: usize = 4;
/// An open group may have this many runs without a merge.
const UNMERGED_RUN_COUNT: usize = 3;
const TYPICAL_HEADER_SIZE: usize = 40;
/// Bounds the memory of a merge.
const MAX_MERGE_SIZE: usize = 16 << 20;
/// A run with this many entries is not merged again.
const SETTLED_ENTRY_COUNT: usize = 1 << 20;
const MAX_PREFETCHED_SPAN_COUNT: usize = 2_048;
/// One thread sorts and encodes about this many records at a time. It leaves the chunks at both ends to the writing thread.
const TASK_RECORD_COUNT: usize = 1 << 18;
/// If an id time has more records, the tasks run one after another, which bounds the memory of their keys.
const MAX_CONCURRENT_TIME_RECORD_COUNT: usize = 1 << 16;
/// The bits of a sort key below its hash.
const HASH_SHIFT: u32 = u64::BITS + u8::BITS;

/// A history chunk has the last op of its entries as its stamp, or the value for its tier if that is higher.
#[derive(Clone, Copy)]
pub(super) struct MinStamps {
    pub(super) dense: u64,
    pub(super) sparse: u64,
}

pub(super) struct IndexWriter<'a> {
    /// For each new record, the index of its page in its chunk of the journal.
    page_indexes: &'a [u8],
    /// Receives the hashes, which this writer sorts anyway.
    filter: &'a mut FilterBuilder,
    /// The number of each run that this checkpoint writes.
    run: u64,
    stamps: MinStamps,
    /// Those that no chunk has yet.
    entries: Vec<Entry>,
}

fn split_times<'a, 'b>(spans: &'a [Span<'b>]) -> impl Iterator<Item = &'a [Span<'b>]> {
    spans.chunk_by(|first, second| first.id_time_ms == second.id_time_ms)
}

#[inline(always)]
fn convert_to_entries(
    tier: Tier,
    id_time_ms: u64,
    sort_keys: &[u128],
) -> impl Iterator<Item = Entry> {
    let (width, time_ms) = (tier.width, id_time_ms % tier.group_ms);
    sort_keys.iter().map(move |&key| {
        let suffix = width.compose_fingerprint(time_ms, (key >> HASH_SHIFT) as u64) as u64;
        [suffix, (key >> u8::BITS) as u64, (key as u8).into()]
    })
}

/// Sorts the records of one millisecond after another.
#[derive(Default)]
struct RecordSorter {
    /// For each record: its hash, its op and its page.
    keys: Vec<u128>,
    sorter: KeySorter,
}

impl RecordSorter {
    /// Fills `keys` with the records of `spans`, which have one id time.
    fn sort_records(&mut self, width: HashWidth, spans: &[Span<'_>], page_indexes: &[u8]) {
        self.keys.clear();
        self.keys.reserve(count_span_records(spans));
        // Scattered ids have a span and a cache miss each.
        spans.iter().take(MAX_PREFETCHED_SPAN_COUNT).for_each(Span::prefetch_record);
        for Span { page, indexes, offset, .. } in spans {
            let page_indexes = &page_indexes[*offset as usize..][..indexes.len()];
            let records = page.iter_records(indexes.start.into()..indexes.end.into());
            self.keys.extend(records.zip(page_indexes).map(|(record, &page_index)| {
                u128::from(width.compute_hash(record.id)) << HASH_SHIFT
                    | u128::from(record.op) << u8::BITS
                    | u128::from(page_index)
            }));
        }
        self.sorter.sort_keys(&mut self.keys);
    }
}

/// A chunk of the index, and what its key and its stamp need.
struct EncodedChunk {
    bytes: Vec<u8>,
    last_suffix: u64,
    last_op: u64,
}

impl EncodedChunk {
    fn new(entries: &[Entry]) -> Self {
        let mut bytes = Vec::with_capacity(5 * entries.len());
        encode_chunk(entries, &mut bytes);
        let last_op = entries.iter().map(|&[_, op, _]| op).fold(0, u64::max);
        Self { bytes, last_suffix: entries[entries.len() - 1][0], last_op }
    }
}

/// The records of consecutive id times.
struct SortTask {
    span_indexes: Range<usize>,
    /// The number of entries that precede them in their run.
    offset: usize,
    record_count: usize,
}

/// Divides `parts`, which have one id time each and are ordered by it, and which `offset` entries precede.
fn list_tasks(parts: &[Span<'_>], mut offset: usize) -> Vec<SortTask> {
    let mut tasks = Vec::<SortTask>::new();
    for spans in split_times(parts) {
        let start = tasks.last().map_or(0, |task| task.span_indexes.end);
        let record_count = count_span_records(spans);
        match tasks.last_mut().filter(|task| task.record_count + record_count <= TASK_RECORD_COUNT)
        {
            Some(task) => {
                task.span_indexes.end += spans.len();
                task.record_count += record_count;
            }
            None => tasks.push(SortTask {
                span_indexes: start..start + spans.len(),
                offset,
                record_count,
            }),
        }
        offset += record_count;
    }
    tasks
}

/// The result of a [`SortTask`].
#[derive(Default)]
struct SortedRecords {
    hashes: Vec<u64>,
    /// Each id time, and the indexes of its hashes.
    times_ms: Vec<(u64, Range<usize>)>,
    /// The entries before the start of the first whole chunk, and after the last one.
    first_entries: Vec<Entry>,
    last_entries: Vec<Entry>,
    chunks: Vec<EncodedChunk>,
}

impl RecordSorter {
    /// Sorts `parts`, and encodes the chunks of `capacity` entries that follow the first `first_count` entries.
    fn run_task(
        &mut self,
        tier: Tier,
        parts: &[Span<'_>],
        page_indexes: &[u8],
        [first_count, capacity]: [usize; 2],
    ) -> SortedRecords {
        let (mut output, record_count) = (SortedRecords::default(), count_span_records(parts));
        output.hashes.reserve_exact(record_count);
        output.first_entries.reserve_exact(first_count.min(record_count));
        output.last_entries.reserve_exact(record_count.saturating_sub(first_count).min(capacity));
        for spans in split_times(parts) {
            self.sort_records(tier.width, spans, page_indexes);
            let (id_time_ms, start) = (spans[0].id_time_ms, output.hashes.len());
            output.hashes.extend(self.keys.iter().map(|key| (key >> HASH_SHIFT) as u64));
            output.times_ms.push((id_time_ms, start..output.hashes.len()));

            let (first_keys, mut later_keys) =
                self.keys.split_at(first_count.saturating_sub(start).min(self.keys.len()));
            output.first_entries.extend(convert_to_entries(tier, id_time_ms, first_keys));
            while !later_keys.is_empty() {
                let (entries, keys);
                entries = &mut output.last_entries;
                (keys, later_keys) =
                    later_keys.split_at(later_keys.len().min(capacity - entries.len()));
                entries.extend(convert_to_entries(tier, id_time_ms, keys));
                if entries.len() == capacity {
                    output.chunks.push(EncodedChunk::new(entries));
                    entries.clear();
                }
            }
        }
        output
    }
}

/// The run that is being written.
struct RunCursor {
    tier: Tier,
    group: u64,
    chunk_count: usize,
}

impl<'a> IndexWriter<'a> {
    pub(super) fn new(
        page_indexes: &'a [u8],
        filter: &'a mut FilterBuilder,
        run: u64,
        stamps: MinStamps,
    ) -> Self {
        Self { page_indexes, filter, run, stamps, entries: Vec::new() }
    }

    /// Indexes `spans`, which are ordered by period, and moves the open groups below `window_start_ms` to the history.
    /// Without a `selector`, all hashes are narrow. Returns the id times of the wide ones.
    pub(super) fn write_index(
        &mut self,
        writer: &mut CheckpointWriter<'_>,
        spans: &[Span<'_>],
        selector: Option<WidthSelector>,
        window_start_ms: u64,
    ) -> Result<Vec<RangeInclusive<u64>>, CheckpointError> {
        let first_open_group = window_start_ms / Tier::OPEN.group_ms;
        let mut open_spans: BTreeMap<(HashWidth, u64), Vec<&[Span<'_>]>> = BTreeMap::new();
        if let Some(last_group) = first_open_group.checked_sub(1) {
            for tier in Tier::iter_all_tiers().filter(|tier| !tier.is_history) {
                for (key, _) in writer.get_previous().iter_chunks(tier.get_keys(0..=last_group)) {
                    open_spans.entry((tier.width, tier.split_key(key).0)).or_default();
                }
            }
        }
        let (mut parts, mut wide_times_ms) = (Vec::new(), Vec::new());
        for spans in spans.chunk_by(|first, second| first.get_period() == second.get_period()) {
            let period = spans[0].get_period();
            split_spans(spans, &mut parts);
            let width =
                selector.map_or(HashWidth::Narrow, |selector| selector.select_width(&parts));
            if width == HashWidth::Wide {
                wide_times_ms.push(parts[0].id_time_ms..=parts[parts.len() - 1].id_time_ms);
            }
            let [dense_tier, ..] = Tier::get_tiers(width);
            if count_span_records(spans) >= MIN_DENSE_RECORD_COUNT
                && count_dense_runs(writer, dense_tier, period)? < MAX_DENSE_RUN_COUNT
            {
                let cursor = &mut RunCursor { tier: dense_tier, group: period, chunk_count: 0 };
                self.add_entries(writer, cursor.tier, Some(cursor), &parts)?;
                self.write_entries(writer, cursor)?;
                continue;
            }
            let group = spans[0].id_time_ms / Tier::OPEN.group_ms;
            open_spans.entry((width, group)).or_default().push(spans);
        }
        for ((width, group), spans) in open_spans {
            self.write_open_run(writer, width, group, &spans, group < first_open_group)?;
        }
        Ok(wide_times_ms)
    }

    /// Sorts `parts`, which have one id time each and are ordered by it, and adds them to the filter. With a `cursor`, it
    /// writes each chunk of their entries that becomes full. The others are appended to `self.entries`.
    fn add_entries(
        &mut self,
        writer: &mut CheckpointWriter<'_>,
        tier: Tier,
        mut cursor: Option<&mut RunCursor>,
        parts: &[Span<'_>],
    ) -> Result<(), CheckpointError> {
        let (tasks, page_indexes) = (list_tasks(parts, self.entries.len()), self.page_indexes);
        let (capacity, writes_chunks) = (tier.get_chunk_capacity(), cursor.is_some());
        let run_task = |sorter: &mut RecordSorter, index: usize| {
            let SortTask { span_indexes, offset, record_count } = &tasks[index];
            let first_count = if writes_chunks {
                offset.next_multiple_of(capacity) - offset
            } else {
                *record_count
            };
            Ok(sorter.run_task(
                tier,
                &parts[span_indexes.clone()],
                page_indexes,
                [first_count, capacity],
            ))
        };
        let has_crowded_time = split_times(parts)
            .any(|spans| count_span_records(spans) > MAX_CONCURRENT_TIME_RECORD_COUNT);
        let sorters = &mut <[RecordSorter; MAX_ENCODER_COUNT]>::default();
        let sorters = if has_crowded_time { &mut sorters[..1] } else { sorters };
        run_pipeline(tasks.len(), sorters, run_task, |sorted| {
            for (id_time_ms, indexes) in sorted.times_ms {
                self.filter.add_hashes(
                    tier.width,
                    id_time_ms,
                    sorted.hashes[indexes].iter().copied(),
                );
            }
            self.entries.extend(sorted.first_entries);
            if let Some(cursor) = &mut cursor {
                if self.entries.len() == capacity {
                    self.write_entries(writer, cursor)?;
                }
                sorted.chunks.iter().try_for_each(|chunk| {
                    cursor.write_chunk(writer, self.run, self.stamps, chunk)
                })?;
            }
            self.entries.extend(sorted.last_entries);
            Ok(())
        })
    }

    fn write_open_run(
        &mut self,
        writer: &mut CheckpointWriter<'_>,
        width: HashWidth,
        group: u64,
        period_spans: &[&[Span<'_>]],
        is_expired: bool,
    ) -> Result<(), CheckpointError> {
        let ([_, sparse_tier, open_tier], mut parts) = (Tier::get_tiers(width), Vec::new());
        let record_count: usize = period_spans.iter().copied().map(count_span_records).sum();
        let previous = writer.get_previous();
        let chunks: Vec<_> = previous.iter_chunks(open_tier.get_keys(group..=group)).collect();
        let get_run = |&(key, _): &(u128, usize)| open_tier.split_key(key).1;
        let runs: Vec<_> =
            chunks.chunk_by(|first, second| get_run(first) == get_run(second)).collect();
        let first_merged_run = if is_expired {
            0
        } else if runs.len() < UNMERGED_RUN_COUNT {
            runs.len()
        } else {
            let sizes: Vec<_> =
                runs.iter().map(|run| run.iter().map(|(_, index)| *index).sum()).collect();
            let new_size = TYPICAL_HEADER_SIZE + record_count * open_tier.typical_entry_size;
            select_first_merged_run(&sizes, new_size, MAX_MERGE_SIZE)
        };
        // A merge would hold all new entries in memory. Narrow runs are merged anyway, as in earlier formats.
        let skips_merge = first_merged_run == runs.len() || width == HashWidth::Wide && !is_expired;
        if skips_merge && record_count >= SETTLED_ENTRY_COUNT {
            let cursor = &mut RunCursor { tier: sparse_tier, group, chunk_count: 0 };
            for spans in period_spans {
                split_spans(spans, &mut parts);
                self.add_entries(writer, cursor.tier, Some(cursor), &parts)?;
            }
            return self.write_entries(writer, cursor);
        }
        for &(key, _) in runs[first_merged_run..].iter().copied().flatten() {
            visit_entries(key, &previous.read_chunk(key)?, |entry| self.entries.push(entry))?;
            writer.remove_chunk(key);
        }
        for spans in period_spans {
            split_spans(spans, &mut parts);
            self.add_entries(writer, open_tier, None, &parts)?;
        }
        // The stable sort merges sorted sequences instead of sorting them again.
        self.entries.sort_by_key(|&[fingerprint, ..]| fingerprint);
        let is_settled = is_expired || self.entries.len() >= SETTLED_ENTRY_COUNT;
        let tier = if is_settled { sparse_tier } else { open_tier };
        self.write_entries(writer, &mut RunCursor { tier, group, chunk_count: 0 })
    }

    /// Writes and removes all entries, as the next chunks of a run.
    fn write_entries(
        &mut self,
        writer: &mut CheckpointWriter<'_>,
        cursor: &mut RunCursor,
    ) -> Result<(), CheckpointError> {
        for entries in self.entries.chunks(cursor.tier.get_chunk_capacity()) {
            cursor.write_chunk(writer, self.run, self.stamps, &EncodedChunk::new(entries))?;
        }
        self.entries.clear();
        Ok(())
    }
}

impl RunCursor {
    /// Writes the next chunk of the run with the number `run`.
    fn write_chunk(
        &mut self,
        writer: &mut CheckpointWriter<'_>,
        run: u64,
        stamps: MinStamps,
        chunk: &EncodedChunk,
    ) -> Result<(), CheckpointError> {
        let key = self.tier.compose_key(self.group, run, self.chunk_count, chunk.last_suffix);
        self.chunk_count += 1;
        if !self.tier.is_history {
            return writer.write_chunk(key, &chunk.bytes);
        }
        let min_stamp = if self.tier.group_ms == PERIOD_MS { stamps.dense } else { stamps.sparse };
        writer.write_history_chunk(key, chunk.last_op.max(min_stamp), &chunk.bytes)
    }
}

fn count_dense_runs(
    writer: &CheckpointWriter<'_>,
    tier: Tier,
    period: u64,
) -> Result<usize, CheckpointError> {
    let history = writer.get_previous().get_resident_history();
    let chunks = history.iter_chunks(tier.get_keys(period..=period));
    let mut runs = (chunks.map(|chunk| Ok(tier.split_key(chunk?.get_key()).1)))
        .collect::<Result<Vec<_>, CheckpointError>>()?;
    runs.dedup();
    Ok(runs.len())
}
