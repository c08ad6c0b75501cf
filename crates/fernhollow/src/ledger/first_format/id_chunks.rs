//! The id history of release 0.1.0: for each range of id time, runs of records that are sorted by id.
//!
//! A chunk's key ends with its last id, so the manifest finds the one chunk of a run that can hold an
//! id, and shows without a read that an id is above the whole run. A chunk is a *directory* (its
//! layout, and the first id of each block of records) followed by the packed records. A lookup reads
//! the directory and then one block, each about 3 KiB.

use std::ops::{Range, RangeInclusive};

use vsrlog::{Checkpoint, CheckpointError, MAX_CHUNK_SIZE};
use zerocopy::IntoBytes;

use crate::ledger::checkpoint::{ChunkKind, Group, Layout, build_format_error};
use crate::ledger::history::{PERIOD_MS, RING_SIZE, TransferRecord};
use crate::ledger::journal::{ChunkCache, ChunkSource, StoredChunk};
use crate::records::{compose_transfer_id, get_id_time_ms};

/// A multiple of 8, so that a block begins a byte.
const BLOCK_RECORDS: usize = 128;
const CHUNK_BLOCKS: usize = 192;
pub(super) const CHUNK_RECORDS: usize = CHUNK_BLOCKS * BLOCK_RECORDS;
const MAX_DIRECTORY_SIZE: usize = size_of::<RecordLayout>() + CHUNK_BLOCKS * size_of::<u128>();
/// The ids of one group differ in 13 bytes, and an item index has 2.
const MAX_RECORD_SIZE: usize = 13 + 8 + 8 + 4 + 4 + 2 + 2 + 1;
/// All groups of a tier together cover this much id time, which exceeds the window by a group.
const RING_MS: u64 = RING_SIZE as u64 * PERIOD_MS;

pub(super) type RecordLayout = Layout<10>;
pub(super) const OP_COLUMN: usize = 3;

const _: () = assert!(MAX_DIRECTORY_SIZE + CHUNK_RECORDS * MAX_RECORD_SIZE <= MAX_CHUNK_SIZE);

/// A division of id time into groups. A record is in one tier, and a lookup searches both.
#[derive(Clone, Copy)]
pub(super) enum Tier {
    /// A group is a period.
    Dense,
    /// A group is 128 periods, about 9 minutes.
    Sparse,
}

impl Tier {
    pub(super) const ALL: [Self; 2] = [Self::Dense, Self::Sparse];

    pub(super) fn get_group_ms(self) -> u64 {
        match self {
            Self::Dense => PERIOD_MS,
            Self::Sparse => 128 * PERIOD_MS,
        }
    }

    pub(super) fn get_group_number(self, id_time_ms: u64) -> u64 {
        id_time_ms / self.get_group_ms()
    }

    /// A key identifies an id within the window: a ring slot, and the bits of the id below its group.
    pub(super) fn get_group(self, id_time_ms: u64) -> Group {
        let kind = match self {
            Self::Dense => ChunkKind::FirstDenseIds,
            Self::Sparse => ChunkKind::FirstSparseIds,
        };
        let suffix_bits = compose_transfer_id(self.get_group_ms(), 0).ilog2();
        Group::with_suffix_bits(kind, self.get_group_number(id_time_ms % RING_MS), suffix_bits)
    }

    /// Yields the groups that leave the window when its start moves over `expired_ms`.
    pub(super) fn iter_expired_groups(
        self,
        expired_ms: &Range<u64>,
    ) -> impl Iterator<Item = Group> {
        let numbers =
            self.get_group_number(expired_ms.start)..self.get_group_number(expired_ms.end);
        let numbers = numbers.take(self.get_group_number(RING_MS) as usize);
        numbers.map(move |number| self.get_group(number * self.get_group_ms()))
    }

    /// Returns whether, in a checkpoint whose window began at `start_ms`, the slot of `id_time_ms`
    /// belonged to an earlier group.
    pub(super) fn is_slot_reused(self, start_ms: u64, id_time_ms: u64) -> bool {
        self.get_group_number(id_time_ms) >= self.get_group_number(start_ms + RING_MS)
    }
}

/// The version bits of a UUID begin the second column and its variant bits the third, so that neither
/// is stored.
#[inline(always)]
fn convert_to_row(record: &TransferRecord) -> [u64; 10] {
    [
        get_id_time_ms(record.id),
        ((record.id >> 64) as u16).into(),
        record.id as u64,
        record.op,
        record.amount,
        record.rows[0].into(),
        record.rows[1].into(),
        record.item_index.into(),
        record.code.into(),
        u64::from(record.flags) << 6 | u64::from(record.result),
    ]
}

#[inline(always)]
fn convert_to_id([time_ms, id_middle, id_low]: [u64; 3]) -> u128 {
    compose_transfer_id(time_ms, u128::from(id_middle) << 64 | u128::from(id_low))
}

#[inline]
fn convert_to_record(row: [u64; 10]) -> TransferRecord {
    let [time_ms, id_middle, id_low, op, amount, debit, credit, item_index, code, outcome] = row;
    TransferRecord {
        id: convert_to_id([time_ms, id_middle, id_low]),
        op,
        timestamp_ns: 0,
        amount,
        rows: [debit as u32, credit as u32],
        item_index: item_index as u16,
        code: code as u16,
        result: (outcome % (1 << 6)) as u8,
        flags: (outcome >> 6 != 0).into(),
    }
}

/// Replaces `bytes` with the chunk of 1 to [`CHUNK_RECORDS`] `records`, whose ids ascend.
pub(super) fn encode_chunk(records: &[TransferRecord], bytes: &mut Vec<u8>) {
    let layout = RecordLayout::fit_rows(records.iter().map(convert_to_row));
    bytes.clear();
    bytes.extend_from_slice(layout.as_bytes());
    for block in records.chunks(BLOCK_RECORDS) {
        bytes.extend_from_slice(&block[0].id.to_le_bytes());
    }
    layout.encode_rows(records.iter().map(convert_to_row), bytes);
}

/// Appends the records of `bytes`, which is the chunk under `key`.
pub(super) fn decode_chunk(
    key: u128,
    bytes: &[u8],
    records: &mut Vec<TransferRecord>,
) -> Result<(), CheckpointError> {
    let Directory { layout, size, .. } = Directory::decode_prefix(key, bytes.len(), bytes)?;
    let rows = (0..layout.count_rows()).map(|index| layout.decode_row(&bytes[size..], index));
    records.extend(rows.map(convert_to_record));
    Ok(())
}

/// Yields the ids of `bytes`, which is the chunk under `key`.
pub(in crate::ledger) fn decode_ids(
    key: u128,
    bytes: &[u8],
) -> Result<impl Iterator<Item = u128>, CheckpointError> {
    let Directory { layout, size, .. } = Directory::decode_prefix(key, bytes.len(), bytes)?;
    let rows = &bytes[size..];
    Ok((0..layout.count_rows())
        .map(move |index| convert_to_id(layout.decode_first_columns(rows, index))))
}

/// Returns the chunks of `source` in the groups of `times_ms`, each with the time of its last id. That
/// time is meaningless if the group's ring slot holds an expired group.
pub(in crate::ledger) fn list_chunks(
    source: &ChunkSource,
    times_ms: RangeInclusive<u64>,
) -> Vec<(StoredChunk, u64)> {
    let mut chunks = Vec::new();
    for tier in Tier::ALL {
        for number in
            tier.get_group_number(*times_ms.start())..=tier.get_group_number(*times_ms.end())
        {
            let start_ms = number * tier.get_group_ms();
            let keys = tier.get_group(start_ms).get_keys_from(0);
            chunks.extend(source.list_ordinary_chunks(keys).into_iter().map(|chunk| {
                (chunk, start_ms + get_id_time_ms(chunk.get_key()) % tier.get_group_ms())
            }));
        }
    }
    chunks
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
            let expected_size = size + layout.locate_rows(0..layout.count_rows()).end;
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
    /// The bytes of the blocks in their chunk.
    range: Range<usize>,
    ids: &'a [u128],
}

/// Returns the records of `source` that have one of `ids`, which ascend. It reads directories, and
/// then blocks.
pub(in crate::ledger) fn find_records(
    source: &ChunkSource,
    cache: &mut ChunkCache,
    ids: &[u128],
) -> Result<Vec<TransferRecord>, CheckpointError> {
    let (mut records, mut chunk_searches) = (Vec::new(), Vec::new());
    for tier in Tier::ALL {
        plan_chunk_searches(&source.checkpoint, tier, ids, &mut chunk_searches);
    }
    let directory_ranges: Vec<_> = (chunk_searches.iter())
        .map(|search| (search.get_chunk(), 0..search.chunk_size.min(MAX_DIRECTORY_SIZE)))
        .collect();
    let (mut block_searches, mut block_ranges) = (Vec::new(), Vec::new());
    cache.visit_ranges(source, &directory_ranges, |index, prefix| {
        let search = &chunk_searches[index];
        for block_search in search.plan_block_searches(prefix)? {
            block_ranges.push((search.get_chunk(), block_search.range.clone()));
            block_searches.push(block_search);
        }
        Ok(())
    })?;
    cache.visit_ranges(source, &block_ranges, |index, rows| {
        block_searches[index].collect_records(rows, &mut records);
        Ok(())
    })?;
    Ok(records)
}

impl<'a> ChunkSearch<'a> {
    fn get_chunk(&self) -> StoredChunk {
        StoredChunk::Ordinary { key: self.key, size: self.chunk_size }
    }

    /// Divides the search by the directory at the start of `prefix`, which is the start of the chunk.
    fn plan_block_searches(&self, prefix: &[u8]) -> Result<Vec<BlockSearch<'a>>, CheckpointError> {
        let directory = Directory::decode_prefix(self.key, self.chunk_size, prefix)?;
        let layout = directory.layout;
        let blocks: Vec<_> = self.ids.iter().filter_map(|&id| directory.find_block(id)).collect();
        // The ids without a block are those below the chunk's first id.
        let mut ids = &self.ids[self.ids.len() - blocks.len()..];
        let plan_search = |blocks: &[usize]| {
            let end_row = layout.count_rows().min((blocks[blocks.len() - 1] + 1) * BLOCK_RECORDS);
            let rows = blocks[0] * BLOCK_RECORDS..end_row;
            let Range { start, end } = layout.locate_rows(rows.clone());
            let range = directory.size + start..directory.size + end;
            let ids = ids.split_off(..blocks.len()).expect("each id has a block");
            BlockSearch { layout, row_count: rows.len(), range, ids }
        };
        Ok(blocks.chunk_by(|first, second| second - first <= 1).map(plan_search).collect())
    }
}

/// A ring slot of `checkpoint` may hold an expired group. Searching it finds nothing, because
/// records have whole ids.
fn plan_chunk_searches<'a>(
    checkpoint: &Checkpoint,
    tier: Tier,
    ids: &'a [u128],
    searches: &mut Vec<ChunkSearch<'a>>,
) {
    let get_group_number = |id| tier.get_group_number(get_id_time_ms(id));
    for group_ids in
        ids.chunk_by(|&first, &second| get_group_number(first) == get_group_number(second))
    {
        let group = tier.get_group(get_id_time_ms(group_ids[0]));
        for run in 0..group.list_run_sizes(checkpoint).len() {
            let mut remaining_ids = group_ids;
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
}

impl BlockSearch<'_> {
    fn collect_records(&self, rows: &[u8], records: &mut Vec<TransferRecord>) {
        let decode_id = |index| convert_to_id(self.layout.decode_first_columns(rows, index));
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
