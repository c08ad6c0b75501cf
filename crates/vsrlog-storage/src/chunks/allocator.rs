//! The free blocks of the chunk file, as maximal ranges.
//!
//! Best fit fills holes before the unused end of the file, so space that has been written once, and
//! is therefore fast to write, is preferred.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

#[derive(Default)]
pub(super) struct BlockAllocator {
    /// The end of each free range, keyed by its start.
    ends: BTreeMap<u64, u64>,
    /// The length and the start of each free range.
    lengths: BTreeSet<(u64, u64)>,
}

impl BlockAllocator {
    /// Removes and returns `block_count` consecutive free blocks.
    pub(super) fn allocate_blocks(&mut self, block_count: u64) -> Option<Range<u64>> {
        let &(length, start) = self.lengths.range((block_count, 0)..).next()?;
        self.remove_range(start..start + length);
        self.free_blocks(start + block_count..start + length);
        Some(start..start + block_count)
    }

    /// Adds `blocks`, none of which is free.
    pub(super) fn free_blocks(&mut self, mut blocks: Range<u64>) {
        if blocks.is_empty() {
            return;
        }
        if let Some((&start, &end)) = self.ends.range(..blocks.end).next_back() {
            assert!(end <= blocks.start, "blocks {blocks:?} overlap free blocks {start}..{end}");
            if end == blocks.start {
                self.remove_range(start..end);
                blocks.start = start;
            }
        }
        if let Some(&end) = self.ends.get(&blocks.end) {
            self.remove_range(blocks.end..end);
            blocks.end = end;
        }
        self.ends.insert(blocks.start, blocks.end);
        self.lengths.insert((blocks.end - blocks.start, blocks.start));
    }

    pub(super) fn iter_ranges(&self) -> impl Iterator<Item = Range<u64>> {
        self.ends.iter().map(|(&start, &end)| start..end)
    }

    fn remove_range(&mut self, blocks: Range<u64>) {
        self.ends.remove(&blocks.start);
        self.lengths.remove(&(blocks.end - blocks.start, blocks.start));
    }
}
