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
/// One thread sorts about this many records at a time.
const TASK_RECORD_COUNT: usize = 1 << 14;
/// Tasks with more records are sorted one after another, which bounds the memory of their keys.
const MAX_CONCURRENT_TASK_RECORD_COUNT: usize = 1 << 16;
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
    entries: Vec<Entry>,
    bytes: Vec<u8>,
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

/// Passes each id time of `parts` and the sorted keys of its records to `consume`, in order. Each of `parts` has one id
/// time, and they are ordered by it.
fn visit_sorted_keys(
    width: HashWidth,
    parts: &[Span<'_>],
    page_indexes: &[u8],
    mut consume: impl FnMut(u64, &[u128]) -> Result<(), CheckpointError>,
) -> Result<(), CheckpointError> {
    let mut tasks = Vec::<(Range<usize>, usize)>::new();
    for spans in split_times(parts) {
        let (start, count) = (tasks.last().map_or(0, |task| task.0.end), count_span_records(spans));
        match tasks.last_mut().filter(|task| task.1 + count <= TASK_RECORD_COUNT) {
            Some(task) => *task = (task.0.start..start + spans.len(), task.1 + count),
            None => tasks.push((start..start + spans.len(), count)),
        }
    }
    let sort_task = |sorter: &mut RecordSorter, index: usize| {
        let (mut keys, mut times) = (Vec::new(), Vec::new());
        for spans in split_times(&parts[tasks[index].0.clone()]) {
            sorter.sort_records(width, spans, page_indexes);
            times.push((spans[0].id_time_ms, keys.len()..keys.len() + sorter.keys.len()));
            if sorter.keys.len() == tasks[index].1 {
                keys = std::mem::take(&mut sorter.keys);
            } else {
                keys.reserve(tasks[index].1 - keys.len());
                keys.extend_from_slice(&sorter.keys);
            }
        }
        Ok((keys, times))
    };
    let has_large_task = tasks.iter().any(|task| task.1 > MAX_CONCURRENT_TASK_RECORD_COUNT);
    let sorters = &mut <[RecordSorter; MAX_ENCODER_COUNT]>::default();
    let sorters = if has_large_task { &mut sorters[..1] } else { sorters };
    run_pipeline(tasks.len(), sorters, sort_task, |(keys, times)| {
        times.into_iter().try_for_each(|(id_time_ms, indexes)| consume(id_time_ms, &keys[indexes]))
    })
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
        Self { page_indexes, filter, run, stamps, entries: Vec::new(), bytes: Vec::new() }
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
                self.stream_entries(writer, cursor, &parts)?;
                self.write_chunks(writer, cursor, self.entries.len())?;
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

    fn add_to_filter(&mut self, width: HashWidth, id_time_ms: u64, sort_keys: &[u128]) {
        let hashes = sort_keys.iter().map(|key| (key >> HASH_SHIFT) as u64);
        self.filter.add_hashes(width, id_time_ms, hashes);
    }

    /// Appends the entries of `parts`, which have one id time each and are ordered by it, to a run. It writes each
    /// chunk as soon as it is full, while its entries are in the processor's cache.
    fn stream_entries(
        &mut self,
        writer: &mut CheckpointWriter<'_>,
        cursor: &mut RunCursor,
        parts: &[Span<'_>],
    ) -> Result<(), CheckpointError> {
        let (tier, capacity) = (cursor.tier, cursor.tier.get_chunk_capacity());
        visit_sorted_keys(tier.width, parts, self.page_indexes, |id_time_ms, mut sort_keys| {
            self.add_to_filter(tier.width, id_time_ms, sort_keys);
            while !sort_keys.is_empty() {
                let keys;
                (keys, sort_keys) =
                    sort_keys.split_at(sort_keys.len().min(capacity - self.entries.len()));
                self.entries.extend(convert_to_entries(tier, id_time_ms, keys));
                if self.entries.len() == capacity {
                    self.write_chunks(writer, cursor, capacity)?;
                }
            }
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
        // A merge would hold all new entries in memory. Narrow runs are merged anyway, as in earlier formats.
        if width == HashWidth::Wide && record_count >= SETTLED_ENTRY_COUNT && !is_expired {
            let cursor = &mut RunCursor { tier: sparse_tier, group, chunk_count: 0 };
            for spans in period_spans {
                split_spans(spans, &mut parts);
                self.stream_entries(writer, cursor, &parts)?;
            }
            return self.write_chunks(writer, cursor, self.entries.len());
        }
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
        for &(key, _) in runs[first_merged_run..].iter().copied().flatten() {
            visit_entries(key, &previous.read_chunk(key)?, |entry| self.entries.push(entry))?;
            writer.remove_chunk(key);
        }
        for spans in period_spans {
            split_spans(spans, &mut parts);
            visit_sorted_keys(width, &parts, self.page_indexes, |id_time_ms, sort_keys| {
                self.add_to_filter(width, id_time_ms, sort_keys);
                self.entries.extend(convert_to_entries(open_tier, id_time_ms, sort_keys));
                Ok(())
            })?;
        }
        // The stable sort merges sorted sequences instead of sorting them again.
        self.entries.sort_by_key(|&[fingerprint, ..]| fingerprint);
        let is_settled = is_expired || self.entries.len() >= SETTLED_ENTRY_COUNT;
        let tier = if is_settled { sparse_tier } else { open_tier };
        self.write_chunks(
            writer,
            &mut RunCursor { tier, group, chunk_count: 0 },
            self.entries.len(),
        )
    }

    /// Writes and removes the first `entry_count` entries, as the next chunks of a run.
    fn write_chunks(
        &mut self,
        writer: &mut CheckpointWriter<'_>,
        cursor: &mut RunCursor,
        entry_count: usize,
    ) -> Result<(), CheckpointError> {
        let tier = cursor.tier;
        for entries in self.entries[..entry_count].chunks(tier.get_chunk_capacity()) {
            encode_chunk(entries, &mut self.bytes);
            let last_suffix = entries[entries.len() - 1][0];
            let key = tier.compose_key(cursor.group, self.run, cursor.chunk_count, last_suffix);
            cursor.chunk_count += 1;
            if tier.is_history {
                let min_stamp =
                    if tier.group_ms == PERIOD_MS { self.stamps.dense } else { self.stamps.sparse };
                let stamp = entries.iter().map(|&[_, op, _]| op).fold(min_stamp, u64::max);
                writer.write_history_chunk(key, stamp, &self.bytes)?;
            } else {
                writer.write_chunk(key, &self.bytes)?;
            }
        }
        self.entries.drain(..entry_count);
        Ok(())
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
