//! The id history on disk: for each period, runs of records that are sorted by id.
//!
//! A chunk's key ends with its last id, so the manifest finds the one chunk of a run that can hold an
//! id, and shows without a read that an id is above the whole run. A chunk is a *directory* (its
//! layout, and the first id of each block of records) followed by the packed records. A lookup reads
//! the directory and then one block, each about 4 KiB.

use std::ops::Range;

use vsrlog::{Checkpoint, CheckpointError, CheckpointWriter, MAX_CHUNK_SIZE};
use zerocopy::IntoBytes;

use super::build_format_error;
use super::packing::Layout;
use super::runs::{ChunkKind, GROUP_BITS, Group, SUFFIX_BITS, select_first_merged_run};
use crate::ledger::history::{PERIOD_MS, RING_SIZE, TransferRecord, get_id_period, get_ring_slot};

const BLOCK_RECORDS: usize = 128;
const CHUNK_BLOCKS: usize = 192;
const MAX_DIRECTORY_SIZE: usize = size_of::<RecordLayout>() + CHUNK_BLOCKS * size_of::<u128>();
/// The ids of one period differ in 12 bytes, and an item index has 2.
const MAX_RECORD_SIZE: usize = 12 + 8 + 8 + 4 + 4 + 2 + 2 + 1;
const TYPICAL_RECORD_SIZE: usize = 28;
/// A period may have this many runs without a merge. Ids in time order then are written only once:
/// the runs of consecutive checkpoints hardly overlap, so merging them would save no reads.
const UNMERGED_RUN_COUNT: usize = 3;
/// Bounds the memory of a merge.
const MAX_MERGE_SIZE: usize = 64 << 20;

type RecordLayout = Layout<8>;

const _: () = {
    assert!(MAX_DIRECTORY_SIZE + CHUNK_BLOCKS * BLOCK_RECORDS * MAX_RECORD_SIZE <= MAX_CHUNK_SIZE);
    // A key identifies an id within the window: a ring slot, and the bits below the period.
    assert!(RING_SIZE <= 1 << GROUP_BITS && 80 + PERIOD_MS.ilog2() == SUFFIX_BITS);
};

fn get_period_group(period: u64) -> Group {
    Group::new(ChunkKind::Ids, get_ring_slot(period))
}

fn convert_to_row(record: &TransferRecord) -> [u128; 8] {
    [
        record.id,
        record.op.into(),
        record.amount.into(),
        record.debit_row.into(),
        record.credit_row.into(),
        record.item_index.into(),
        record.code.into(),
        record.result.into(),
    ]
}

fn convert_to_record(row: [u128; 8]) -> TransferRecord {
    let [id, op, amount, debit_row, credit_row, item_index, code, result] = row;
    TransferRecord {
        id,
        op: op as u64,
        amount: amount as u64,
        debit_row: debit_row as u32,
        credit_row: credit_row as u32,
        item_index: item_index as u32,
        code: code as u16,
        result: result as u8,
    }
}

/// Removes the chunks of `expired_periods`, and adds those of `records` that are in later periods.
/// Reorders `records`.
pub(super) fn write_records(
    writer: &mut CheckpointWriter<'_>,
    records: &mut [TransferRecord],
    expired_periods: Range<u64>,
) -> Result<(), CheckpointError> {
    let previous = writer.get_previous();
    for period in expired_periods.clone().take(RING_SIZE) {
        get_period_group(period).remove_runs(writer, 0);
    }
    // The ids within the window are distinct, so their order does not depend on the algorithm.
    records.sort_unstable_by_key(|record| record.id);
    let periods =
        records.chunk_by(|first, second| get_id_period(first.id) == get_id_period(second.id));
    for new_records in periods {
        let period = get_id_period(new_records[0].id);
        if period < expired_periods.end {
            continue;
        }
        let group = get_period_group(period);
        // Otherwise, what `previous` holds in this ring slot belongs to an expired period.
        let is_previous_period = period - expired_periods.start < RING_SIZE as u64;
        let run_sizes = if is_previous_period { group.list_run_sizes(previous) } else { vec![] };
        let mut run = run_sizes.len();
        if run >= UNMERGED_RUN_COUNT {
            let new_size = size_of::<RecordLayout>() + new_records.len() * TYPICAL_RECORD_SIZE;
            run = select_first_merged_run(&run_sizes, new_size, MAX_MERGE_SIZE);
        }
        if run == run_sizes.len() {
            write_run(writer, group, run, new_records)?;
            continue;
        }
        let mut merged_records = new_records.to_vec();
        for (key, _) in previous.iter_chunks(group.get_keys_from(run)) {
            let bytes = previous.read_chunk(key)?;
            let directory = Directory::decode_prefix(key, bytes.len(), &bytes)?;
            let rows = &bytes[directory.size..];
            merged_records.extend(
                (0..directory.layout.count_rows())
                    .map(|index| convert_to_record(directory.layout.decode_row(rows, index))),
            );
        }
        // The stable sort merges sorted sequences instead of sorting them again.
        merged_records.sort_by_key(|record| record.id);
        group.remove_runs(writer, run);
        write_run(writer, group, run, &merged_records)?;
    }
    Ok(())
}

fn write_run(
    writer: &mut CheckpointWriter<'_>,
    group: Group,
    run: usize,
    records: &[TransferRecord],
) -> Result<(), CheckpointError> {
    let mut bytes = Vec::new();
    for records in records.chunks(CHUNK_BLOCKS * BLOCK_RECORDS) {
        let layout = RecordLayout::fit_rows(records.iter().map(convert_to_row));
        bytes.clear();
        bytes.extend_from_slice(layout.as_bytes());
        for block in records.chunks(BLOCK_RECORDS) {
            bytes.extend_from_slice(&block[0].id.to_le_bytes());
        }
        layout.encode_rows(records.iter().map(convert_to_row), &mut bytes);
        writer.write_chunk(group.compose_key(run, records[records.len() - 1].id), &bytes)?;
    }
    Ok(())
}

struct Directory<'a> {
    layout: RecordLayout,
    first_ids: &'a [[u8; 16]],
    /// The offset of the first record in the chunk.
    size: usize,
}

impl<'a> Directory<'a> {
    /// Decodes the directory at the start of `prefix`, which is the start of the chunk under `key`.
    fn decode_prefix(
        key: u128,
        chunk_size: usize,
        prefix: &'a [u8],
    ) -> Result<Self, CheckpointError> {
        let directory = RecordLayout::split_chunk(prefix).and_then(|(layout, remainder)| {
            let block_count = layout.count_rows().div_ceil(BLOCK_RECORDS);
            let first_ids = remainder.as_chunks().0.get(..block_count)?;
            let size = size_of::<RecordLayout>() + size_of_val(first_ids);
            let expected_size = size + layout.count_rows() * layout.get_row_size();
            (chunk_size == expected_size).then_some(Self { layout, first_ids, size })
        });
        directory.ok_or_else(|| build_format_error(key))
    }

    /// Returns the only block that can hold `id`.
    fn find_block(&self, id: u128) -> Option<usize> {
        self.first_ids.partition_point(|&first| u128::from_le_bytes(first) <= id).checked_sub(1)
    }
}

/// The ids that one chunk can hold.
struct ChunkSearch<'a> {
    key: u128,
    chunk_size: usize,
    ids: &'a [u128],
}

/// The ids that consecutive blocks of one chunk can hold.
struct BlockSearch<'a> {
    layout: RecordLayout,
    row_count: usize,
    ids: &'a [u128],
}

/// Appends to `records` those of `checkpoint` that have one of `ids`, which ascend. It makes at most
/// two calls to the store: one for the directories and one for the blocks.
pub(in crate::ledger) fn find_records(
    checkpoint: &Checkpoint,
    ids: &[u128],
    records: &mut Vec<TransferRecord>,
) -> Result<(), CheckpointError> {
    let chunk_searches = plan_chunk_searches(checkpoint, ids);
    if chunk_searches.is_empty() {
        return Ok(());
    }
    let directory_ranges: Vec<_> = (chunk_searches.iter())
        .map(|search| (search.key, 0..search.chunk_size.min(MAX_DIRECTORY_SIZE)))
        .collect();
    let (mut block_searches, mut block_ranges) = (Vec::new(), Vec::new());
    for (search, prefix) in chunk_searches.iter().zip(checkpoint.read_ranges(&directory_ranges)?) {
        let directory = Directory::decode_prefix(search.key, search.chunk_size, &prefix)?;
        let layout = directory.layout;
        let (blocks, mut ids) = {
            let blocks: Vec<_> =
                search.ids.iter().filter_map(|&id| directory.find_block(id)).collect();
            // The ids without a block are those below the chunk's first id.
            let first_index = search.ids.len() - blocks.len();
            (blocks, &search.ids[first_index..])
        };
        for blocks in blocks.chunk_by(|first, second| second - first <= 1) {
            let end_row = layout.count_rows().min((blocks[blocks.len() - 1] + 1) * BLOCK_RECORDS);
            let rows = blocks[0] * BLOCK_RECORDS..end_row;
            let get_offset = |row: usize| directory.size + row * layout.get_row_size();
            block_ranges.push((search.key, get_offset(rows.start)..get_offset(rows.end)));
            let ids = ids.split_off(..blocks.len()).expect("each id has a block");
            block_searches.push(BlockSearch { layout, row_count: rows.len(), ids });
        }
    }
    if !block_ranges.is_empty() {
        for (search, rows) in block_searches.iter().zip(checkpoint.read_ranges(&block_ranges)?) {
            search.collect_records(&rows, records);
        }
    }
    Ok(())
}

/// A ring slot of `checkpoint` may hold an expired period. Searching it finds nothing, because
/// records have whole ids.
fn plan_chunk_searches<'a>(checkpoint: &Checkpoint, ids: &'a [u128]) -> Vec<ChunkSearch<'a>> {
    let mut searches = Vec::new();
    for period_ids in ids.chunk_by(|&first, &second| get_id_period(first) == get_id_period(second))
    {
        let group = get_period_group(get_id_period(period_ids[0]));
        for run in 0..group.list_run_sizes(checkpoint).len() {
            let mut remaining_ids = period_ids;
            while let Some(&first_id) = remaining_ids.first()
                && let Some((key, chunk_size)) =
                    checkpoint.iter_chunks(group.get_run_keys(run, first_id)).next()
            {
                let id_count =
                    remaining_ids.partition_point(|&id| group.compose_key(run, id) <= key);
                let (ids, later_ids) = remaining_ids.split_at(id_count);
                searches.push(ChunkSearch { key, chunk_size, ids });
                remaining_ids = later_ids;
            }
        }
    }
    searches
}

impl BlockSearch<'_> {
    fn collect_records(&self, rows: &[u8], records: &mut Vec<TransferRecord>) {
        let decode_id = |index| self.layout.decode_row(rows, index)[0];
        // The ids ascend, so each search starts where the previous one ended. Its step doubles, so a
        // repeated batch, whose records are adjacent, takes constant time per id.
        let mut start = 0;
        for &id in self.ids {
            let (mut end, mut step) = (start, 1);
            while end < self.row_count && decode_id(end) < id {
                (start, end, step) = (end + 1, self.row_count.min(end + step), 2 * step);
            }
            while start < end {
                let middle = start.midpoint(end);
                if decode_id(middle) < id { start = middle + 1 } else { end = middle }
            }
            if start < self.row_count && decode_id(start) == id {
                records.push(convert_to_record(self.layout.decode_row(rows, start)));
            }
        }
    }
}
