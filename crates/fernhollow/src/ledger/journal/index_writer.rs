//! Adds the ids of a checkpoint's new records to the index.
//!
//! Ids in time order at a high rate are written once, to the dense tier. All others enter the open tier,
//! whose runs are merged until they move to the history. The window therefore bounds the ordinary chunks.

use std::collections::BTreeMap;

use vsrlog::{CheckpointError, CheckpointWriter};

use super::index_chunks::{
    CHUNK_ENTRIES, DROPPED_HASH_BITS, Entry, HASH_BITS, Tier, compute_hash, encode_chunk,
    visit_entries,
};
use crate::ledger::checkpoint::{KeySorter, select_first_merged_run};
use crate::ledger::history::{Span, count_span_records, split_spans};
use crate::ledger::id_filter::FilterBuilder;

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
    /// For each record of one millisecond: its hash, its op and its page.
    sort_keys: Vec<u128>,
    sorter: KeySorter,
    entries: Vec<Entry>,
    bytes: Vec<u8>,
}

fn split_groups<'a, 'b>(
    spans: &'a [Span<'b>],
    tier: Tier,
) -> impl Iterator<Item = (u64, &'a [Span<'b>])> {
    let get_group = move |span: &Span<'_>| span.id_time_ms / tier.group_ms;
    (spans.chunk_by(move |first, second| get_group(first) == get_group(second)))
        .map(move |spans| (get_group(&spans[0]), spans))
}

impl<'a> IndexWriter<'a> {
    pub(super) fn new(
        page_indexes: &'a [u8],
        filter: &'a mut FilterBuilder,
        run: u64,
        stamps: MinStamps,
    ) -> Self {
        let (sort_keys, sorter, entries, bytes) = Default::default();
        Self { page_indexes, filter, run, stamps, sort_keys, sorter, entries, bytes }
    }

    /// Indexes `spans`, which are ordered by period, and moves the open groups below `window_start_ms` to the history.
    pub(super) fn write_index(
        &mut self,
        writer: &mut CheckpointWriter<'_>,
        spans: &[Span<'_>],
        window_start_ms: u64,
    ) -> Result<(), CheckpointError> {
        let first_open_group = window_start_ms / Tier::OPEN.group_ms;
        let mut open_spans: BTreeMap<u64, Vec<&[Span<'_>]>> = BTreeMap::new();
        if let Some(last_group) = first_open_group.checked_sub(1) {
            for (key, _) in writer.get_previous().iter_chunks(Tier::OPEN.get_keys(0..=last_group)) {
                open_spans.entry(Tier::OPEN.split_key(key).0).or_default();
            }
        }
        for (period, spans) in split_groups(spans, Tier::DENSE) {
            if count_span_records(spans) >= MIN_DENSE_RECORD_COUNT
                && count_dense_runs(writer, period)? < MAX_DENSE_RUN_COUNT
            {
                self.write_dense_run(writer, period, spans)?;
            } else {
                let group = spans[0].id_time_ms / Tier::OPEN.group_ms;
                open_spans.entry(group).or_default().push(spans);
            }
        }
        for (group, spans) in open_spans {
            self.write_open_run(writer, group, &spans, group < first_open_group)?;
        }
        Ok(())
    }

    /// Appends the entries of `spans`, which have one id time, in order.
    fn append_entries(&mut self, tier: Tier, spans: &[Span<'_>]) {
        self.sort_keys.clear();
        for Span { page, indexes, offset, .. } in spans {
            let page_indexes = &self.page_indexes[*offset as usize..][..indexes.len()];
            let records = page.iter_records(indexes.start.into()..indexes.end.into());
            self.sort_keys.extend(records.zip(page_indexes).map(|(record, &page_index)| {
                u128::from(compute_hash(record.id)) << 72
                    | u128::from(record.op) << 8
                    | u128::from(page_index)
            }));
        }
        self.sorter.sort_keys(&mut self.sort_keys);
        let get_hash = |key: u128| (key >> 72) as u32;
        self.filter.add_hashes(spans[0].id_time_ms, self.sort_keys.iter().copied().map(get_hash));
        let time_bits = (spans[0].id_time_ms % tier.group_ms) << HASH_BITS;
        self.entries.extend(self.sort_keys.iter().map(|&key| {
            [
                time_bits | u64::from(get_hash(key) >> DROPPED_HASH_BITS),
                (key >> 8) as u64,
                (key as u8).into(),
            ]
        }));
    }

    /// Writes each chunk as soon as it is full, while its entries are in the processor's cache.
    fn write_dense_run(
        &mut self,
        writer: &mut CheckpointWriter<'_>,
        period: u64,
        spans: &[Span<'_>],
    ) -> Result<(), CheckpointError> {
        let (mut chunk_count, mut parts) = (0, Vec::new());
        split_spans(spans, &mut parts);
        for spans in parts.chunk_by(|first, second| first.id_time_ms == second.id_time_ms) {
            self.append_entries(Tier::DENSE, spans);
            let entry_count = self.entries.len() / CHUNK_ENTRIES * CHUNK_ENTRIES;
            self.write_chunks(writer, Tier::DENSE, period, chunk_count, entry_count)?;
            chunk_count += entry_count / CHUNK_ENTRIES;
        }
        self.write_chunks(writer, Tier::DENSE, period, chunk_count, self.entries.len())
    }

    fn write_open_run(
        &mut self,
        writer: &mut CheckpointWriter<'_>,
        group: u64,
        period_spans: &[&[Span<'_>]],
        is_expired: bool,
    ) -> Result<(), CheckpointError> {
        let previous = writer.get_previous();
        let chunks: Vec<_> = previous.iter_chunks(Tier::OPEN.get_keys(group..=group)).collect();
        let get_run = |&(key, _): &(u128, usize)| Tier::OPEN.split_key(key).1;
        let runs: Vec<_> =
            chunks.chunk_by(|first, second| get_run(first) == get_run(second)).collect();
        let first_merged_run = if is_expired {
            0
        } else if runs.len() < UNMERGED_RUN_COUNT {
            runs.len()
        } else {
            let sizes: Vec<_> = runs.iter().map(|run| run.iter().map(|it| it.1).sum()).collect();
            let record_count: usize = period_spans.iter().copied().map(count_span_records).sum();
            let new_size = TYPICAL_HEADER_SIZE + record_count * Tier::OPEN.typical_entry_size;
            select_first_merged_run(&sizes, new_size, MAX_MERGE_SIZE)
        };
        for &(key, _) in runs[first_merged_run..].iter().copied().flatten() {
            visit_entries(key, &previous.read_chunk(key)?, |entry| self.entries.push(entry))?;
            writer.remove_chunk(key);
        }
        let mut parts = Vec::new();
        for spans in period_spans {
            split_spans(spans, &mut parts);
            (parts.chunk_by(|first, second| first.id_time_ms == second.id_time_ms))
                .for_each(|spans| self.append_entries(Tier::OPEN, spans));
        }
        // The stable sort merges sorted sequences instead of sorting them again.
        self.entries.sort_by_key(|&[fingerprint, ..]| fingerprint);
        let is_settled = is_expired || self.entries.len() >= SETTLED_ENTRY_COUNT;
        let tier = if is_settled { Tier::SPARSE } else { Tier::OPEN };
        self.write_chunks(writer, tier, group, 0, self.entries.len())
    }

    /// Writes and removes the first `entry_count` entries, as the chunks of a run from `first_index` on.
    fn write_chunks(
        &mut self,
        writer: &mut CheckpointWriter<'_>,
        tier: Tier,
        group: u64,
        first_index: usize,
        entry_count: usize,
    ) -> Result<(), CheckpointError> {
        for (index, entries) in
            (first_index..).zip(self.entries[..entry_count].chunks(CHUNK_ENTRIES))
        {
            encode_chunk(entries, &mut self.bytes);
            let key = tier.compose_key(group, self.run, index, entries[entries.len() - 1][0]);
            if tier.is_history {
                let min_stamp =
                    if tier == Tier::DENSE { self.stamps.dense } else { self.stamps.sparse };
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

fn count_dense_runs(writer: &CheckpointWriter<'_>, period: u64) -> Result<usize, CheckpointError> {
    let history = writer.get_previous().get_resident_history();
    let chunks = history.iter_chunks(Tier::DENSE.get_keys(period..=period));
    let mut runs = (chunks.map(|chunk| Ok(Tier::DENSE.split_key(chunk?.get_key()).1)))
        .collect::<Result<Vec<_>, CheckpointError>>()?;
    runs.dedup();
    Ok(runs.len())
}
