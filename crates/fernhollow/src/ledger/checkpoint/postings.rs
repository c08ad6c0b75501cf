//! Orders what a checkpoint derives from its records by the group of accounts, on several threads.

use std::sync::Mutex;

use super::MAX_ENCODER_COUNT;
use crate::ledger::history::RecordRange;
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

    /// Calls `visit` with the group and the value of each posting of `ranges`, which `offset` records precede.
    fn visit_postings(
        &self,
        ranges: &[RecordRange],
        offset: usize,
        visit: impl FnMut(usize, Self::Posting),
    );
}

/// Sorts the postings of `records` by a stable counting sort into the buffer that `get_buffer` returns for their
/// number, and returns the postings of each group.
pub(in crate::ledger) fn group_postings<'a, S: PostingSource>(
    source: &S,
    records: &[RecordRange],
    group_count: usize,
    get_buffer: impl FnOnce(usize) -> &'a mut [S::Posting],
) -> Vec<&'a mut [S::Posting]> {
    let part_size = records.len().div_ceil(MAX_PART_COUNT).max(MIN_PART_RANGE_COUNT);
    let parts = Vec::from_iter(records.chunks(part_size).scan(0, |offset, ranges| {
        let end = *offset + ranges.iter().map(|range| range.indexes.len()).sum::<usize>();
        Some((ranges, std::mem::replace(offset, end)))
    }));
    let part_counts = map_in_parallel::<MAX_ENCODER_COUNT, _>(parts.len(), |index| {
        let ((ranges, offset), mut counts) = (parts[index], vec![0_usize; group_count]);
        source.visit_postings(ranges, offset, |group, _| counts[group] += 1);
        counts
    });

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
    });
    groups
}
