//! Adds the new records of a checkpoint to the runs of ids, and removes the expired runs.
//!
//! Only a replica that replays a `Checkpoint` entry of release 0.1.0 runs this. It must write the same
//! bytes as its peers did before the upgrade.

use std::ops::Range;

use vsrlog::{CheckpointError, CheckpointWriter};

use super::id_chunks::{CHUNK_RECORDS, Tier, decode_chunk, encode_chunk};
use crate::ledger::checkpoint::{Group, KeySorter, select_first_merged_run};
use crate::ledger::history::{
    RecordRange, Span, TransferRecord, count_span_records, list_period_spans, split_spans,
};

/// A period with fewer new records shares a run with its neighbors: a chunk costs a write, however
/// small it is. `journal/first-checkpoint-of-a-sparse-history.md` has the figures.
const MIN_DENSE_RECORD_COUNT: usize = 4_096;
const TYPICAL_RECORD_SIZE: usize = 24;
const TYPICAL_DIRECTORY_SIZE: usize = 128;
/// A group may have this many runs without a merge. Ids in time order then are written only once:
/// the runs of consecutive checkpoints hardly overlap, so merging them would save no reads.
const UNMERGED_RUN_COUNT: usize = 3;
/// Bounds the memory of a merge.
const MAX_MERGE_SIZE: usize = 64 << 20;

/// Removes the groups that expire when the window's start moves over `expired_ms`, and adds the records
/// of `ranges` that are in the window.
pub(in crate::ledger) fn write_records(
    writer: &mut CheckpointWriter<'_>,
    ranges: &[RecordRange],
    expired_ms: Range<u64>,
) -> Result<(), CheckpointError> {
    for tier in Tier::ALL {
        tier.iter_expired_groups(&expired_ms).for_each(|group| group.remove_runs(writer, 0));
    }
    let mut spans = Vec::new();
    split_spans(&list_period_spans(ranges), &mut spans);
    spans.retain(|span| span.id_time_ms >= expired_ms.end);
    let mut run_writer = RunWriter { previous_start_ms: expired_ms.start, ..RunWriter::default() };
    for spans in split_groups(&spans, Tier::Sparse) {
        let mut sparse_spans = Vec::new();
        for spans in split_groups(spans, Tier::Dense) {
            if count_span_records(spans) < MIN_DENSE_RECORD_COUNT {
                sparse_spans.extend_from_slice(spans);
            } else {
                run_writer.write_run(writer, Tier::Dense, spans)?;
            }
        }
        if !sparse_spans.is_empty() {
            run_writer.write_run(writer, Tier::Sparse, &sparse_spans)?;
        }
    }
    Ok(())
}

fn split_groups<'a, 'b>(spans: &'a [Span<'b>], tier: Tier) -> impl Iterator<Item = &'a [Span<'b>]> {
    spans.chunk_by(move |first, second| {
        tier.get_group_number(first.id_time_ms) == tier.get_group_number(second.id_time_ms)
    })
}

/// Its buffers serve all runs of a checkpoint.
#[derive(Default)]
struct RunWriter {
    /// The start of the window in the previous checkpoint.
    previous_start_ms: u64,
    /// For each record of one millisecond: the rest of its id, the index of its span, and its index.
    sort_keys: Vec<u128>,
    sorter: KeySorter,
    /// The records of the run that are not written yet.
    records: Vec<TransferRecord>,
    bytes: Vec<u8>,
}

impl RunWriter {
    /// Adds `spans`, which are in one group of `tier` and in order of id time, as a run.
    fn write_run(
        &mut self,
        writer: &mut CheckpointWriter<'_>,
        tier: Tier,
        spans: &[Span<'_>],
    ) -> Result<(), CheckpointError> {
        let group = tier.get_group(spans[0].id_time_ms);
        let run = self.take_merged_runs(writer, tier, spans)?;
        let is_merge = !self.records.is_empty();
        let mut sort_keys = std::mem::take(&mut self.sort_keys);
        for spans in spans.chunk_by(|first, second| first.id_time_ms == second.id_time_ms) {
            sort_keys.clear();
            for (span_index, Span { page, indexes, .. }) in (0_u128..).zip(spans) {
                sort_keys.extend(indexes.clone().map(|index| {
                    page.get_id(index.into()) << 48 | span_index << 16 | u128::from(index)
                }));
            }
            // The ids within the window are distinct, so their order does not depend on the spans.
            self.sorter.sort_keys(&mut sort_keys);
            let mut remaining_keys = &sort_keys[..];
            while !remaining_keys.is_empty() {
                if !is_merge && self.records.len() == CHUNK_RECORDS {
                    self.write_chunks(writer, group, run)?;
                }
                let key_count =
                    remaining_keys.len().min(CHUNK_RECORDS - self.records.len() % CHUNK_RECORDS);
                let keys = remaining_keys.split_off(..key_count).expect("that many keys remain");
                self.records.extend(keys.iter().map(|&key| {
                    spans[(key >> 16) as u32 as usize].page.get_record((key as u16).into())
                }));
            }
        }
        self.sort_keys = sort_keys;
        if is_merge {
            // The stable sort merges sorted sequences instead of sorting them again.
            self.records.sort_by_key(|record| record.id);
        }
        self.write_chunks(writer, group, run)
    }

    /// Returns the number of the run for `spans`, and loads the records of the runs that it replaces.
    fn take_merged_runs(
        &mut self,
        writer: &mut CheckpointWriter<'_>,
        tier: Tier,
        spans: &[Span<'_>],
    ) -> Result<usize, CheckpointError> {
        let (previous, id_time_ms) = (writer.get_previous(), spans[0].id_time_ms);
        if tier.is_slot_reused(self.previous_start_ms, id_time_ms) {
            return Ok(0);
        }
        let group = tier.get_group(id_time_ms);
        let run_sizes = group.list_run_sizes(previous);
        let mut run = run_sizes.len();
        if run >= UNMERGED_RUN_COUNT {
            let new_size = TYPICAL_DIRECTORY_SIZE + count_span_records(spans) * TYPICAL_RECORD_SIZE;
            run = select_first_merged_run(&run_sizes, new_size, MAX_MERGE_SIZE);
        }
        for (key, _) in previous.iter_chunks(group.get_keys_from(run)) {
            decode_chunk(key, &previous.read_chunk(key)?, &mut self.records)?;
        }
        group.remove_runs(writer, run);
        Ok(run)
    }

    /// Writes and removes all of `records`, which are sorted.
    fn write_chunks(
        &mut self,
        writer: &mut CheckpointWriter<'_>,
        group: Group,
        run: usize,
    ) -> Result<(), CheckpointError> {
        for records in self.records.chunks(CHUNK_RECORDS) {
            encode_chunk(records, &mut self.bytes);
            writer
                .write_chunk(group.compose_key(run, records[records.len() - 1].id), &self.bytes)?;
        }
        self.records.clear();
        Ok(())
    }
}
