//! The accounts' totals, as runs of increments. A total is the sum of its increments.
//!
//! The totals of a group are numbered: the debits and then the credits of each account. A run lists, in
//! that order, only the totals that changed: the distance from the previous number, and the two halves
//! of the increment. These rows are packed in blocks, and that byte sequence is cut into chunks.

use std::io;

use vsrlog::{Bytes, Checkpoint, CheckpointError, CheckpointWriter, MAX_CHUNK_SIZE};
use zerocopy::{FromBytes, IntoBytes};

use super::packing::Layout;
use super::runs::{ChunkKind, Group, select_first_merged_run};
use super::{MAX_ENCODER_COUNT, PostingCounts, PostingSource, build_format_error, group_postings};
use crate::ledger::history::{RecordRange, TransferRecord};
use crate::table::{Column, prefetch, run_pipeline};

pub(in crate::ledger) const GROUP_ACCOUNTS: usize = 1 << 18;
const GROUP_TOTALS: usize = 2 * GROUP_ACCOUNTS;
/// A large increment widens only the rows of its block.
const BLOCK_ROWS: usize = 256;
/// A group merges at only one checkpoint in this many, and the groups take turns. Under uniform load
/// they would otherwise all merge at once, and no chunk of totals would survive that checkpoint.
const MERGE_STRIDE: u64 = 8;
/// A group with this many runs merges out of turn: it may never change at its turn.
const MAX_RUN_COUNT: usize = 40;
/// How many postings ahead of an addition its sum is prefetched.
const PREFETCH_DISTANCE: usize = 16;

type IncrementLayout = Layout<3>;

/// One side of a successful transfer, in 8 bytes. From the lowest bit, it has the number of the total in
/// its group, whether it is the second posting of a large amount, and its part of the amount.
#[derive(Clone, Copy, FromBytes, IntoBytes)]
#[repr(transparent)]
pub(super) struct Posting(u64);

impl Posting {
    const NUMBER_BITS: u32 = GROUP_TOTALS.ilog2();
    const AMOUNT_BITS: u32 = u64::BITS - Self::NUMBER_BITS - 1;

    /// Passes the one or two postings that add `amount` to the total with `number` to `visit`.
    #[inline(always)]
    fn split_amount(number: u32, amount: u64, mut visit: impl FnMut(Self)) {
        visit(Self(amount << (Self::NUMBER_BITS + 1) | u64::from(number)));
        if amount >> Self::AMOUNT_BITS != 0 {
            let high_part = amount >> Self::AMOUNT_BITS << 1 | 1;
            visit(Self(high_part << Self::NUMBER_BITS | u64::from(number)));
        }
    }

    #[inline(always)]
    fn get_number(self) -> usize {
        self.0 as usize % GROUP_TOTALS
    }

    #[inline(always)]
    fn get_amount(self) -> u64 {
        let shift = (self.0 >> Self::NUMBER_BITS & 1) as u32 * Self::AMOUNT_BITS;
        self.0 >> (Self::NUMBER_BITS + 1) << shift
    }
}

/// Writes the totals of each checkpoint. It keeps its buffers, so that it touches no fresh memory.
pub(in crate::ledger) struct TotalWriter {
    /// Ordered by group.
    postings: Column<Posting>,
    increments: [Increments; MAX_ENCODER_COUNT],
}

/// The sums of the increments of one group.
#[derive(Default)]
struct Increments {
    low_halves: Vec<u64>,
    /// Empty until a sum exceeds 64 bits, which halves the memory that a run passes through the cache.
    high_halves: Vec<u64>,
    /// A bit for each sum that is not zero.
    changed_bits: Vec<u64>,
}

impl TotalWriter {
    pub(in crate::ledger) fn new() -> io::Result<Self> {
        Ok(Self { postings: Column::new()?, increments: Default::default() })
    }

    /// Commits the buffer for a checkpoint of `record_count` records in the background.
    pub(in crate::ledger) fn reserve_memory(&mut self, record_count: usize) {
        self.postings.reserve_memory(2 * record_count);
    }

    /// Returns the buffer of postings to the kernel.
    pub(super) fn release_memory(&mut self) {
        self.postings.release_memory();
    }

    /// Returns `length` words of the buffer of postings, which is unused between two calls of [`Self::write_totals`].
    pub(super) fn lend_buffer(&mut self, length: usize) -> &mut [u64] {
        self.postings.clear_rows();
        FromBytes::mut_from_bytes(self.postings.append_rows(length).as_mut_bytes())
            .expect("a posting is one word")
    }

    /// Adds the successful transfers in `records` to the totals of `account_count` accounts. Each of
    /// `whole_groups` is merged into one run, which `keep_run` receives with the group's index.
    pub(super) fn write_totals(
        &mut self,
        writer: &mut CheckpointWriter<'_>,
        records: &PostingCounts<'_>,
        account_count: usize,
        checkpoint_count: u64,
        whole_groups: &[usize],
        keep_run: impl Fn(&mut CheckpointWriter<'_>, usize, &[u8]) -> Result<(), CheckpointError>,
    ) -> Result<(), CheckpointError> {
        let previous = writer.get_previous();
        let mut groups = Vec::new();
        self.postings.clear_rows();
        let group_postings =
            group_postings(&TotalPostings, records, |count| self.postings.append_rows(count));
        for (index, postings) in group_postings.into_iter().enumerate() {
            let is_whole = whole_groups.contains(&index);
            if !postings.is_empty() || is_whole {
                groups.push((index, is_whole, &*postings));
            }
        }
        let encode_group = |increments: &mut Increments, task_index: usize| {
            let ((index, is_whole, postings), mut bytes) = (groups[task_index], Vec::new());
            increments.low_halves.resize(GROUP_TOTALS.min(2 * account_count), 0);
            increments.changed_bits.resize(increments.low_halves.len().div_ceil(64), 0);
            // An earlier merge may have failed.
            increments.take_run(&mut bytes);
            increments.add_postings(postings);
            increments.take_run(&mut bytes);

            let group = Group::new(ChunkKind::Totals, index as u64);
            let run_sizes = group.list_run_sizes(previous);
            let mut run = run_sizes.len();
            if is_whole {
                run = 0;
            } else if (checkpoint_count + index as u64).is_multiple_of(MERGE_STRIDE)
                || run >= MAX_RUN_COUNT
            {
                run = select_first_merged_run(&run_sizes, bytes.len(), usize::MAX);
            }
            if run < run_sizes.len() {
                let mut add_increment = |number, amount| increments.add_increment(number, amount);
                decode_run(&bytes, &mut add_increment).expect("the run was encoded above");
                decode_stored_runs(previous, group, run, add_increment)?;
                increments.take_run(&mut bytes);
            }
            Ok((task_index, group, run, bytes))
        };
        run_pipeline(groups.len(), &mut self.increments, encode_group, |encoded_group| {
            let (task_index, group, run, bytes) = encoded_group;
            group.remove_runs(writer, run);
            for (suffix, chunk) in (0..).zip(bytes.chunks(MAX_CHUNK_SIZE)) {
                let key = group.compose_key(run, suffix);
                writer.write_pinned_chunk(key, Bytes::copy_from_slice(chunk))?;
            }
            let (index, is_whole, _) = groups[task_index];
            if is_whole { keep_run(writer, index, &bytes) } else { Ok(()) }
        })
    }
}

/// The postings of each side of each successful transfer.
pub(super) struct TotalPostings;

impl PostingSource for TotalPostings {
    type Posting = Posting;
    const COUNT_SHIFT: u32 = u32::BITS;

    #[inline(always)]
    fn count_side_postings(record: &TransferRecord) -> u32 {
        let mut count = 0;
        Posting::split_amount(0, record.amount, |_| count += u32::from(record.has_posted()));
        count
    }

    #[inline(always)]
    fn visit_postings(
        &self,
        ranges: &[RecordRange],
        _: usize,
        mut visit: impl FnMut(usize, Posting),
    ) {
        for range in ranges {
            for record in range.iter_records() {
                if record.has_posted() {
                    for (side, row) in (0..2).zip(record.rows) {
                        let number = row % GROUP_ACCOUNTS as u32 * 2 + side;
                        let group_index = row as usize / GROUP_ACCOUNTS;
                        Posting::split_amount(number, record.amount, |posting| {
                            visit(group_index, posting)
                        });
                    }
                }
            }
        }
    }
}

impl Increments {
    fn add_postings(&mut self, postings: &[Posting]) {
        for (index, posting) in postings.iter().enumerate() {
            if let Some(later) = postings.get(index + PREFETCH_DISTANCE) {
                prefetch(self.low_halves.as_ptr().wrapping_add(later.get_number()));
            }
            self.add_increment(posting.get_number(), posting.get_amount().into())
                .expect("the account exists");
        }
    }

    /// Returns `None` if there is no such total, or if it overflows.
    #[inline(always)]
    fn add_increment(&mut self, number: usize, amount: u128) -> Option<()> {
        let low_half = self.low_halves.get_mut(number)?;
        let sum = amount.checked_add((*low_half).into())?;
        *low_half = sum as u64;
        self.changed_bits[number / 64] |= 1 << (number % 64);
        if sum >> 64 == 0 { Some(()) } else { self.add_carry(number, (sum >> 64) as u64) }
    }

    #[cold]
    fn add_carry(&mut self, number: usize, carry: u64) -> Option<()> {
        self.high_halves.resize(self.low_halves.len(), 0);
        self.high_halves[number] = self.high_halves[number].checked_add(carry)?;
        Some(())
    }

    /// Replaces `bytes` with the run of the sums, and sets them to zero.
    fn take_run(&mut self, bytes: &mut Vec<u8>) {
        bytes.clear();
        let (mut block, mut previous_number) = (Vec::with_capacity(BLOCK_ROWS + 64), 0);
        let word_count = self.changed_bits.len();
        for (word_index, word) in self.changed_bits.iter_mut().enumerate() {
            while *word != 0 {
                let number = 64 * word_index + word.trailing_zeros() as usize;
                *word &= *word - 1;
                let low_half = std::mem::take(&mut self.low_halves[number]);
                let high_half = self.high_halves.get_mut(number).map_or(0, std::mem::take);
                block.push([(number - previous_number) as u64, low_half, high_half]);
                previous_number = number;
            }
            if block.len() >= BLOCK_ROWS || (word_index + 1 == word_count && !block.is_empty()) {
                IncrementLayout::pack_rows(block.iter().copied(), bytes);
                block.clear();
            }
        }
    }
}

/// Encodes a run of the `totals` that are not zero. Their numbers ascend.
pub(in crate::ledger) fn encode_run(totals: impl Iterator<Item = (usize, u128)>) -> Vec<u8> {
    let (mut bytes, mut previous_number) = (Vec::new(), 0);
    let rows = Vec::from_iter(totals.filter(|&(_, total)| total != 0).map(|(number, total)| {
        let distance = number - std::mem::replace(&mut previous_number, number);
        [distance as u64, total as u64, (total >> 64) as u64]
    }));
    for block in rows.chunks(BLOCK_ROWS) {
        IncrementLayout::pack_rows(block.iter().copied(), &mut bytes);
    }
    bytes
}

/// Passes each number and increment of the group at `index` to `add_increment`.
pub(super) fn read_group_totals(
    checkpoint: &Checkpoint,
    index: usize,
    add_increment: impl FnMut(usize, u128) -> Option<()>,
) -> Result<(), CheckpointError> {
    decode_stored_runs(checkpoint, Group::new(ChunkKind::Totals, index as u64), 0, add_increment)
}

/// Passes each number and increment of a run to `add_increment`. Returns `None` if that does, or if
/// `bytes` is not a run.
pub(in crate::ledger) fn decode_run(
    mut bytes: &[u8],
    add_increment: &mut impl FnMut(usize, u128) -> Option<()>,
) -> Option<()> {
    let mut number = 0_usize;
    while !bytes.is_empty() {
        for [distance, low, high] in IncrementLayout::unpack_rows(&mut bytes)? {
            number = number.checked_add(distance as usize)?;
            add_increment(number, u128::from(high) << 64 | u128::from(low))?;
        }
    }
    Some(())
}

/// Yields, for each block of a run that was just encoded, the last number before it and its offset.
pub(in crate::ledger) fn iter_block_starts(run: &[u8]) -> impl Iterator<Item = [u32; 2]> {
    let (mut number, mut offset) = (0, 0);
    std::iter::from_fn(move || {
        let (layout, rows) = IncrementLayout::split_chunk(&run[offset..])?;
        let start = [number as u32, offset as u32];
        number += layout.iter_column(rows, 0).sum::<u64>();
        offset = run.len() - rows.len() + layout.locate_rows(0..layout.count_rows()).end;
        Some(start)
    })
}

/// Decodes `first_run` and all later runs of `group`.
fn decode_stored_runs(
    checkpoint: &Checkpoint,
    group: Group,
    first_run: usize,
    mut add_increment: impl FnMut(usize, u128) -> Option<()>,
) -> Result<(), CheckpointError> {
    let mut bytes = Vec::new();
    for run in first_run..group.list_run_sizes(checkpoint).len() {
        bytes.clear();
        for (key, _) in checkpoint.iter_chunks(group.get_run_keys(run, 0)) {
            bytes.extend_from_slice(&checkpoint.read_pinned_chunk(key)?);
        }
        decode_run(&bytes, &mut add_increment)
            .ok_or_else(|| build_format_error(group.compose_key(run, 0)))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sums_carry_into_their_high_halves_and_are_reset_by_a_run() {
        let (low_halves, mut bytes) = (vec![0; 4], Vec::new());
        let mut increments =
            Increments { low_halves, high_halves: Vec::new(), changed_bits: vec![0] };
        for _ in 0..2 {
            for (number, amount) in [(0, 7), (1, u64::MAX.into()), (1, 1), (3, u128::MAX)] {
                increments.add_increment(number, amount).unwrap();
            }
            increments.take_run(&mut bytes);
            assert_eq!(bytes, encode_run([(0, 7), (1, 1 << 64), (3, u128::MAX)].into_iter()));
        }
        assert_eq!(
            [u128::MAX, 1].map(|amount| increments.add_increment(2, amount)),
            [Some(()), None]
        );
    }
}
