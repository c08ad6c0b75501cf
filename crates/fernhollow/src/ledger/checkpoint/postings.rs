//! Orders what a checkpoint derives from its records by the group of accounts, on several threads.

use std::sync::Mutex;

use super::total_chunks::TotalPostings;
use super::{GROUP_ACCOUNTS, MAX_ENCODER_COUNT};
use crate::ledger::history::{RecordRange, TransferRecord};
use crate::ledger::journal::IndexChanges;
use crate::table::{map_in_parallel, prefetch};

/// A smaller part of the records does not repay its thread.
const MIN_PART_RANGE_COUNT: usize = 16;
/// Each part has a count and a slice for each group.
const MAX_PART_COUNT: usize = 16;
/// How many postings ahead of a store its memory is prefetched.
const PREFETCH_DISTANCE: usize = 16;

/// Derives *postings* from records. Each belongs to one group of accounts.
pub(in crate::ledger) trait PostingSource: Sync {
    type Posting: Send;
    /// The position of its count in [`PackedCounts`].
    const COUNT_SHIFT: u32;

    /// Returns how many postings each of the two accounts of `record` has.
    fn count_side_postings(record: &TransferRecord) -> u32;

    /// Calls `visit` with the group and the value of each posting of `ranges`, which `offset` records precede.
    fn visit_postings(
        &self,
        ranges: &[RecordRange],
        offset: usize,
        visit: impl FnMut(usize, Self::Posting),
    );
}

/// The records of a checkpoint in parts, and how many postings each part has for each group. One pass counts those of
/// all sources.
pub(in crate::ledger) struct PostingCounts<'a> {
    /// The ranges of each part, and the number of records that precede them.
    parts: Vec<(&'a [RecordRange], usize)>,
    /// For each part and group, the counts of all sources.
    part_counts: Vec<Vec<PackedCounts>>,
    group_count: usize,
}

/// The count of the account index in the low half, and that of the totals in the high half. One addition updates both.
type PackedCounts = u64;

impl<'a> PostingCounts<'a> {
    pub(super) fn count_postings(records: &'a [RecordRange], account_count: usize) -> Self {
        let group_count = account_count.div_ceil(GROUP_ACCOUNTS);
        let part_size = records.len().div_ceil(MAX_PART_COUNT).max(MIN_PART_RANGE_COUNT);
        let parts = Vec::from_iter(records.chunks(part_size).scan(0, |offset, ranges| {
            let end = *offset + ranges.iter().map(|range| range.indexes.len()).sum::<usize>();
            Some((ranges, std::mem::replace(offset, end)))
        }));
        let part_counts = map_in_parallel::<MAX_ENCODER_COUNT, _>(parts.len(), |index| {
            // A record without postings may have the row 0 although no account exists.
            let mut counts = vec![0; group_count.max(1)];
            for range in parts[index].0 {
                for record in range.iter_records() {
                    let increment = u64::from(IndexChanges::count_side_postings(&record))
                        << IndexChanges::COUNT_SHIFT
                        | u64::from(TotalPostings::count_side_postings(&record))
                            << TotalPostings::COUNT_SHIFT;
                    for row in record.rows {
                        counts[row as usize / GROUP_ACCOUNTS] += increment;
                    }
                }
            }
            counts
        });
        Self { parts, part_counts, group_count }
    }
}

/// Sorts the postings of the counted records by a stable counting sort into the buffer that `get_buffer` returns for
/// their number, and returns the postings of each group.
pub(in crate::ledger) fn group_postings<'a, S: PostingSource>(
    source: &S,
    &PostingCounts { ref parts, ref part_counts, group_count }: &PostingCounts<'_>,
    get_buffer: impl FnOnce(usize) -> &'a mut [S::Posting],
) -> Vec<&'a mut [S::Posting]> {
    let select_count = |counts: &PackedCounts| (counts >> S::COUNT_SHIFT) as u32 as usize;
    let part_counts = Vec::from_iter(
        part_counts.iter().map(|counts| Vec::from_iter(counts.iter().map(select_count))),
    );
    let mut buffer = get_buffer(part_counts.iter().flatten().sum());
    let mut groups = Vec::from_iter((0..group_count).map(|group| {
        let count = part_counts.iter().map(|counts| counts[group]).sum();
        buffer.split_off_mut(..count).expect("the buffer has every posting")
    }));
    let mut remainders = Vec::from_iter(groups.iter_mut().map(|postings| &mut **postings));
    let part_outputs = Vec::from_iter(part_counts.iter().map(|counts| {
        Mutex::new(Vec::from_iter(remainders.iter_mut().zip(counts).map(|(remainder, &count)| {
            remainder.split_off_mut(..count).expect("the group has every part").iter_mut()
        })))
    }));
    map_in_parallel::<MAX_ENCODER_COUNT, _>(parts.len(), |index| {
        let (ranges, offset) = parts[index];
        let outputs = &mut **part_outputs[index].lock().expect("one thread takes a part");
        source.visit_postings(ranges, offset, |group, posting| {
            let slot = outputs[group].next().expect("the posting was counted");
            *slot = posting;
            // There are more groups than the processor has prefetch streams.
            prefetch(std::ptr::from_ref(slot).wrapping_add(PREFETCH_DISTANCE));
        });
        assert!(outputs.iter().all(|slots| slots.len() == 0), "a counted posting is missing");
    });
    groups
}
