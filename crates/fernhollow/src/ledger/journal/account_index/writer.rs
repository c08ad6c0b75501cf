//! Adds the records of a checkpoint to the account index, in the background.

use std::sync::Mutex;

use vsrlog::{Bytes, Checkpoint, CheckpointError, CheckpointWriter};

use super::chunks::{EncodedRun, Entry, RunEncoder, RunKeys, decode_directory, get_run_op};
use crate::ledger::checkpoint::{GROUP_ACCOUNTS, build_format_error, select_first_merged_run};
use crate::ledger::history::RecordRange;
use crate::ledger::journal::transfer_chunks::WrittenChunks;
use crate::results::TransferResult;
use crate::table::{prefetch, run_in_parallel};

/// A query reads from each open run, so a group with this many merges some of them.
const MAX_OPEN_RUN_COUNT: usize = 12;
/// A group with more in its open runs moves them to the history out of turn. This bounds the memory of a merge.
const MAX_OPEN_BYTES: usize = 12 << 20;
/// The groups that are sorted and merged concurrently. Their runs are in memory until all of them are written.
const PARALLEL_GROUP_COUNT: usize = 4;
/// A merge sorts the entries of this many rows at a time, which then stay in the cache.
const MERGED_ROW_COUNT: usize = 1 << 10;
/// Fewer postings do not repay the counts of a radix sort, and more would need a large second buffer.
const RADIX_SORTED_COUNTS: std::ops::Range<usize> = 1 << 10..1 << 21;
/// A *posting* has the row in its group from this bit on, and below it the index of the chunk and 8 bits for the page.
const ROW_SHIFT: u32 = 40;

/// The key and the bytes of each chunk of a run.
type StoredRun = Vec<(u128, Bytes)>;

/// What a checkpoint adds to the account index.
pub(in crate::ledger) struct IndexChanges<'a> {
    pub(in crate::ledger) records: &'a [RecordRange],
    /// The chunks of the journal that have `records`.
    pub(in crate::ledger) written: &'a WrittenChunks,
    pub(in crate::ledger) account_count: usize,
    /// The groups whose turn it is to move their open runs to the history.
    pub(in crate::ledger) closed_groups: &'a [usize],
}

impl IndexChanges<'_> {
    /// Writes the runs. `buffer` has room for two postings of each record.
    pub(in crate::ledger) fn write_runs(
        &self,
        writer: &mut CheckpointWriter<'_>,
        mut buffer: &mut [u64],
    ) -> Result<(), CheckpointError> {
        let Some(last_chunk) = self.written.summaries.last() else { return Ok(()) };
        let (previous, op) = (writer.get_previous(), last_chunk.last_op);
        let (mut groups, mut start) = (Vec::new(), 0);
        for (group, end) in self.group_postings(buffer).into_iter().enumerate() {
            let posting_count = end - std::mem::replace(&mut start, end);
            let postings = buffer.split_off_mut(..posting_count).expect("the buffer has the group");
            let is_closed = self.closed_groups.contains(&group);
            if !postings.is_empty() || is_closed {
                groups.push((group, is_closed, Mutex::new(postings)));
            }
        }
        for groups in groups.chunks(PARALLEL_GROUP_COUNT) {
            let changes = run_in_parallel(groups.len(), |sort_buffer, index| {
                let (group, is_closed, ref postings) = groups[index];
                let postings = &mut **postings.lock().expect("only one thread takes a group");
                sort_postings(postings, sort_buffer);
                plan_change(previous, group, op, self.encode_postings(postings), is_closed)
            })?;
            changes.into_iter().try_for_each(|change| change.write_chunks(writer, op))?;
        }
        Ok(())
    }

    fn encode_postings(&self, sorted_postings: &[u64]) -> EncodedRun {
        let mut encoder = RunEncoder::default();
        for equal_postings in sorted_postings.chunk_by(u64::eq) {
            let posting = equal_postings[0];
            encoder.append_entry(Entry {
                op: self.written.summaries[(posting >> 8) as u32 as usize].last_op,
                row: (posting >> ROW_SHIFT) as u32,
                page_index: posting as u8,
            });
        }
        encoder.take_run()
    }

    /// Fills `buffer` by a counting sort, and returns the end of each group in it.
    fn group_postings(&self, buffer: &mut [u64]) -> Vec<usize> {
        let (mut offsets, mut posting_count) =
            (vec![0; self.account_count.div_ceil(GROUP_ACCOUNTS)], 0);
        self.visit_postings(|group, _| offsets[group] += 1);
        for offset in &mut offsets {
            posting_count += std::mem::replace(offset, posting_count);
        }
        self.visit_postings(|group, posting| {
            buffer[offsets[group]] = posting;
            prefetch(buffer.as_ptr().wrapping_add(offsets[group] + 16));
            offsets[group] += 1;
        });
        offsets
    }

    /// Calls `visit` with the group and the posting of each side of each successful transfer.
    #[inline(always)]
    fn visit_postings(&self, mut visit: impl FnMut(usize, u64)) {
        let (mut page_indexes, mut chunk_index) = (self.written.page_indexes.iter(), 0);
        for range in self.records {
            for (record, &page_index) in range.iter_records().zip(&mut page_indexes) {
                chunk_index += usize::from(record.op > self.written.summaries[chunk_index].last_op);
                if record.result == TransferResult::Ok as u8 {
                    for row in record.rows.map(|row| row as usize) {
                        let page = (chunk_index as u64) << 8 | u64::from(page_index);
                        visit(
                            row / GROUP_ACCOUNTS,
                            ((row % GROUP_ACCOUNTS) as u64) << ROW_SHIFT | page,
                        );
                    }
                }
            }
        }
    }
}

/// Sorts `postings`, whose pages already ascend.
fn sort_postings(postings: &mut [u64], buffer: &mut Vec<u64>) {
    const DIGIT_BITS: u32 = GROUP_ACCOUNTS.ilog2().div_ceil(2);
    if !RADIX_SORTED_COUNTS.contains(&postings.len()) {
        return postings.sort_unstable();
    }
    let sort_by_digit = |source: &[u64], target: &mut [u64], shift: u32| {
        let get_digit = |posting: u64| (posting >> shift) as usize % (1 << DIGIT_BITS);
        let (mut offsets, mut count) = ([0; 1 << DIGIT_BITS], 0);
        source.iter().for_each(|&posting| offsets[get_digit(posting)] += 1);
        for offset in &mut offsets {
            count += std::mem::replace(offset, count);
        }
        for &posting in source {
            target[offsets[get_digit(posting)]] = posting;
            offsets[get_digit(posting)] += 1;
        }
    };
    buffer.resize(postings.len(), 0);
    sort_by_digit(postings, buffer, ROW_SHIFT);
    sort_by_digit(buffer, postings, ROW_SHIFT + DIGIT_BITS);
}

/// The new run of a group, and the chunks that were merged into it.
struct GroupChange {
    keys: RunKeys,
    run: EncodedRun,
    merged_keys: Vec<u128>,
}

impl GroupChange {
    fn write_chunks(
        self,
        writer: &mut CheckpointWriter<'_>,
        op: u64,
    ) -> Result<(), CheckpointError> {
        self.merged_keys.into_iter().for_each(|key| writer.remove_chunk(key));
        self.run.into_iter().try_for_each(|(suffix, bytes)| {
            let key = self.keys.compose_key(op, suffix);
            if self.keys.is_open {
                writer.write_chunk(key, &bytes)
            } else {
                writer.write_history_chunk(key, op, &bytes)
            }
        })
    }
}

/// Returns the change that adds `new_run`, which ends with `op`, to `group`.
fn plan_change(
    previous: &Checkpoint,
    group: usize,
    op: u64,
    mut new_run: EncodedRun,
    is_closed: bool,
) -> Result<GroupChange, CheckpointError> {
    let (mut merged_keys, open_keys) = (Vec::new(), RunKeys { group, is_open: true });
    let open_chunks = Vec::from_iter(previous.iter_chunks(open_keys.get_keys(0..=u64::MAX)));
    let open_runs = Vec::from_iter(
        open_chunks.chunk_by(|first, second| get_run_op(first.0) == get_run_op(second.0)),
    );
    let sizes = Vec::from_iter(open_runs.iter().map(|run| run.iter().map(|chunk| chunk.1).sum()));
    let new_size: usize = new_run.iter().map(|chunk| chunk.1.len()).sum();
    let is_closed = is_closed || new_size + sizes.iter().sum::<usize>() > MAX_OPEN_BYTES;
    let first_merged_run = match sizes.len() {
        _ if is_closed => 0,
        // The groups reach their limits at different checkpoints.
        count if count < MAX_OPEN_RUN_COUNT - group % 4 => count,
        _ => select_first_merged_run(&sizes, new_size, usize::MAX),
    };
    if first_merged_run < open_runs.len() {
        let mut runs = Vec::<StoredRun>::new();
        for run in &open_runs[first_merged_run..] {
            let chunks = previous
                .read_ranges(&Vec::from_iter(run.iter().map(|&(key, size)| (key, 0..size))))?;
            runs.push(run.iter().map(|chunk| chunk.0).zip(chunks).collect());
            merged_keys.extend(run.iter().map(|chunk| chunk.0));
        }
        runs.push(
            new_run
                .into_iter()
                .map(|(suffix, bytes)| (open_keys.compose_key(op, suffix), bytes.into()))
                .collect(),
        );
        new_run = merge_runs(&runs)?;
    }
    Ok(GroupChange { keys: RunKeys { group, is_open: !is_closed }, run: new_run, merged_keys })
}

/// Merges `runs`, which are in the order of their ops.
fn merge_runs(runs: &[StoredRun]) -> Result<EncodedRun, CheckpointError> {
    let mut cursors = Vec::new();
    for run in runs {
        let mut blocks = Vec::new();
        for &(key, ref bytes) in run {
            for header in decode_directory(key, bytes).ok_or_else(|| build_format_error(key))? {
                let entries = bytes
                    .get(header.locate_block(key))
                    .and_then(|block| header.decode_entries(block));
                blocks.push(entries.ok_or_else(|| build_format_error(key))?);
            }
        }
        cursors.push(blocks.into_iter().flatten().peekable());
    }
    let (mut encoder, mut entries) = (RunEncoder::default(), Vec::new());
    while let Some(first_row) =
        cursors.iter_mut().filter_map(|iterator| Some(iterator.peek()?.row)).min()
    {
        for cursor in &mut cursors {
            let is_merged = |entry: &Entry| ((entry.row - first_row) as usize) < MERGED_ROW_COUNT;
            entries.extend(std::iter::from_fn(|| cursor.next_if(is_merged)));
        }
        // The sort is stable, and merges the sorted parts.
        entries.sort_by_key(|entry| entry.row);
        entries.drain(..).for_each(|entry| encoder.append_entry(entry));
    }
    Ok(encoder.take_run())
}
