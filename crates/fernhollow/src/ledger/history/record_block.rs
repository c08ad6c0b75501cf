//! Unsaved records that deferred reads share, with an index of their accounts.

use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};

use super::record::{FullRecord, PAGE_RECORDS, RecordRange};
use crate::ledger::accounts::AccountRow;
use crate::table::prefetch;

/// The most pages of a block.
pub(super) const BLOCK_PAGES: usize = 16;
/// An entry of the index has the position of a record in its block in these low bits, and above them a fingerprint.
const POSITION_BITS: u32 = (BLOCK_PAGES * PAGE_RECORDS).ilog2();
/// The average entries of a bucket then fill one cache line.
const BUCKETS_PER_PAGE: usize = PAGE_RECORDS / 8;

/// What a search of one account needs of the unsaved records.
#[derive(Default)]
pub(in crate::ledger) struct UnsavedRecords {
    /// All full pages.
    pub(in crate::ledger) blocks: Arc<[Arc<RecordBlock>]>,
    /// The account's records in the open page.
    pub(in crate::ledger) latest_records: Vec<FullRecord>,
}

impl UnsavedRecords {
    /// Overlaps the cache misses of a search for `row` in all blocks.
    pub(in crate::ledger) fn prefetch_buckets(&self, row: AccountRow) {
        self.blocks.iter().for_each(|block| prefetch(&raw const block.index));
        let buckets = self
            .blocks
            .iter()
            .filter_map(|block| Some((block.index.get()?, block.hash_row(row).0)));
        for (index, bucket) in buckets.clone() {
            prefetch(index.offsets.as_ptr().wrapping_add(bucket));
        }
        for (index, bucket) in buckets {
            for &offset in &index.offsets[bucket..bucket + 2] {
                prefetch(index.entries.as_ptr().wrapping_add(offset as usize));
            }
        }
    }
}

/// Consecutive records.
pub(in crate::ledger) struct RecordBlock {
    ranges: Vec<RecordRange>,
    /// Those of the first and of the last record.
    pub(in crate::ledger) ops: RangeInclusive<u64>,
    /// The first read that needs it builds it.
    index: OnceLock<AccountIndex>,
}

/// A hash table with an entry for each side of each record. The positions in a bucket ascend.
struct AccountIndex {
    /// The start of each bucket in `entries`, and the end of the last one.
    offsets: Vec<u32>,
    entries: Vec<u32>,
}

impl RecordBlock {
    pub(super) fn new(ranges: Vec<RecordRange>) -> Self {
        assert!(ranges.len() <= BLOCK_PAGES);
        let (first, last) = (&ranges[0], &ranges[ranges.len() - 1]);
        let ops = first.page.get_record(first.indexes.start).op
            ..=last.page.get_record(last.indexes.end - 1).op;
        Self { ranges, ops, index: OnceLock::new() }
    }

    /// Returns the bucket and the fingerprint of `row`.
    #[inline(always)]
    fn hash_row(&self, row: AccountRow) -> (usize, u32) {
        let hash = u64::from(row).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let bucket = ((hash >> 32) * (self.ranges.len() * BUCKETS_PER_PAGE) as u64) >> 32;
        (bucket as usize, hash as u32 >> POSITION_BITS)
    }

    /// Calls `visit` with each entry and its bucket.
    #[inline(always)]
    fn visit_entries(&self, mut visit: impl FnMut(usize, u32)) {
        for (page_index, range) in self.ranges.iter().enumerate() {
            let first_position = (page_index * PAGE_RECORDS + range.indexes.start) as u32;
            for (position, record) in (first_position..).zip(range.iter_records()) {
                for row in record.rows {
                    let (bucket, fingerprint) = self.hash_row(row);
                    visit(bucket, fingerprint << POSITION_BITS | position);
                }
            }
        }
    }

    /// Sorts the entries by a counting sort.
    fn build_index(&self) -> AccountIndex {
        let mut offsets = vec![0; 1 + self.ranges.len() * BUCKETS_PER_PAGE];
        let (ends, mut entry_count) = (&mut offsets[1..], 0);
        self.visit_entries(|bucket, _| ends[bucket] += 1);
        for end in &mut *ends {
            entry_count += std::mem::replace(end, entry_count);
        }
        let mut entries = vec![0; entry_count as usize];
        self.visit_entries(|bucket, entry| {
            entries[ends[bucket] as usize] = entry;
            ends[bucket] += 1;
        });
        AccountIndex { offsets, entries }
    }

    /// Appends the records that name the account at `row` to `records`.
    pub(in crate::ledger) fn find_account_records(
        &self,
        row: AccountRow,
        records: &mut Vec<FullRecord>,
    ) {
        let AccountIndex { offsets, entries } = self.index.get_or_init(|| self.build_index());
        let (bucket, fingerprint) = self.hash_row(row);
        for entry in &entries[offsets[bucket] as usize..offsets[bucket + 1] as usize] {
            if entry >> POSITION_BITS == fingerprint {
                let position = (entry % (1 << POSITION_BITS)) as usize;
                let (page, index) =
                    (&self.ranges[position / PAGE_RECORDS].page, position % PAGE_RECORDS);
                if page.get_record(index).rows.contains(&row) {
                    records.push(page.get_full_record(index));
                }
            }
        }
    }
}
