//! A *block range* is a run of blocks of a segment, with their checksums. It is what replicas fetch from each
//! other, so a repair moves only the damaged blocks, and a receiver verifies them as a reader does.
//!
//! A peer sends a block range if it has any of its blocks. So a refusal concerns every block, and the intact
//! neighbors of a lost block are copied too.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;

use super::segment::SegmentId;
use crate::checkpoint::ChunkId;
use crate::checkpoint::block::{BLOCK_SIZE, decode_block};

const BLOCK_RANGE_MARKER: [u8; 8] = *b"\xffapiece\xff";
/// The most blocks in a block range, and in one read or write of a segment's file.
const MAX_RANGE_BLOCK_COUNT: usize = 64;
/// The cache holds a whole segment, which an upload without a local copy needs, and other reads beside it.
const MAX_CACHED_BYTES: usize = 32 << 20;
const MAX_CACHED_RANGE_COUNT: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct BlockRange {
    /// Its `size` is zero, because the checksums of blocks do not depend on it.
    segment: SegmentId,
    pub(super) blocks: Range<usize>,
}

impl BlockRange {
    pub(super) fn new(segment: SegmentId, blocks: Range<usize>) -> Self {
        Self { segment: SegmentId { size: 0, ..segment }, blocks }
    }

    pub(super) fn cover_segment(segment: SegmentId) -> Self {
        Self::new(segment, 0..segment.get_object_size() as usize / BLOCK_SIZE)
    }

    pub(super) fn get_number(&self) -> u64 {
        self.segment.number
    }

    pub(super) fn get_size(&self) -> usize {
        self.blocks.len() * BLOCK_SIZE
    }

    /// Returns the range of the block range in its segment's object.
    pub(super) fn get_byte_range(&self) -> Range<usize> {
        self.blocks.start * BLOCK_SIZE..self.blocks.end * BLOCK_SIZE
    }

    /// Divides the block range into ones that may be fetched.
    pub(super) fn iter_parts(&self) -> impl Iterator<Item = Self> + use<> {
        let (segment, Range { start, end }) = (self.segment, self.blocks.clone());
        let starts = (start..end).step_by(MAX_RANGE_BLOCK_COUNT);
        starts.map(move |start| Self::new(segment, start..end.min(start + MAX_RANGE_BLOCK_COUNT)))
    }

    pub(super) fn to_chunk_id(&self) -> ChunkId {
        let mut hash = self.segment.to_chunk_id().hash;
        hash[22..24].copy_from_slice(&(self.blocks.start as u16).to_le_bytes());
        hash[24..].copy_from_slice(&BLOCK_RANGE_MARKER);
        ChunkId { hash, size: self.get_size() as u64 }
    }

    pub(super) fn from_chunk_id(id: ChunkId) -> Option<Self> {
        let start = usize::from(u16::from_le_bytes([id.hash[22], id.hash[23]]));
        let block_count = (id.size / BLOCK_SIZE as u64).min(MAX_RANGE_BLOCK_COUNT as u64) as usize;
        let block_range = Self::new(SegmentId::parse_name(id), start..start + block_count);
        (block_range.to_chunk_id() == id).then_some(block_range)
    }

    /// Returns the runs of blocks of `bytes`, which has the size of the block range, that are not the block
    /// range's.
    pub(super) fn find_invalid_parts(&self, bytes: &[u8]) -> Vec<Self> {
        self.find_parts(bytes, false)
    }

    /// Returns whether each block is in one of `parts` of the same segment.
    pub(super) fn is_within(&self, parts: &[Self]) -> bool {
        self.blocks.clone().all(|index| parts.iter().any(|part| part.blocks.contains(&index)))
    }

    pub(super) fn find_valid_parts(&self, bytes: &[u8]) -> Vec<Self> {
        self.find_parts(bytes, true)
    }

    fn find_parts(&self, bytes: &[u8], is_valid: bool) -> Vec<Self> {
        let (id, mut runs) = (self.segment.to_chunk_id(), Vec::<Self>::new());
        for (index, block) in self.blocks.clone().zip(bytes.as_chunks().0) {
            match runs.last_mut() {
                _ if decode_block(id, index, block).is_some() != is_valid => {}
                Some(run) if run.blocks.end == index => run.blocks.end += 1,
                _ => runs.push(Self::new(self.segment, index..index + 1)),
            }
        }
        runs.iter().flat_map(Self::iter_parts).collect()
    }

    pub(super) fn matches_bytes(&self, bytes: &[u8]) -> bool {
        bytes.len() == self.get_size() && self.find_invalid_parts(bytes).is_empty()
    }

    /// Returns the blocks of `part`, which is within this block range, from the `bytes` of this block range.
    pub(super) fn slice_part<'a>(&self, bytes: &'a [u8], part: &Self) -> &'a [u8] {
        &bytes[(part.blocks.start - self.blocks.start) * BLOCK_SIZE..][..part.get_size()]
    }

    /// Copies the blocks that this block range shares with `target` from `bytes` to `target_bytes`.
    pub(super) fn copy_into(&self, bytes: &[u8], target: &Self, target_bytes: &mut [u8]) {
        let (source_range, target_range) = (self.get_byte_range(), target.get_byte_range());
        let start = source_range.start.max(target_range.start);
        let end = source_range.end.min(target_range.end);
        if self.segment == target.segment && start < end {
            target_bytes[start - target_range.start..end - target_range.start]
                .copy_from_slice(&bytes[start - source_range.start..end - source_range.start]);
        }
    }
}

/// The methods of a [`ChunkId`] that may name a block range.
pub trait ChunkIdExt {
    /// Returns whether this names a run of blocks of a segment of the history. A read of a segment reports
    /// such a block range as [unavailable](crate::checkpoint::CheckpointError::Unavailable).
    fn is_block_range(&self) -> bool;

    /// Returns the number of the segment of which this names a block range.
    fn find_segment_number(&self) -> Option<u64>;

    /// Returns whether `bytes`, which a peer has sent, are the chunk with this name, or have a block of
    /// the block range with this name.
    fn matches_bytes(&self, bytes: &[u8]) -> bool;
}

impl ChunkIdExt for ChunkId {
    fn is_block_range(&self) -> bool {
        BlockRange::from_chunk_id(*self).is_some()
    }

    fn find_segment_number(&self) -> Option<u64> {
        BlockRange::from_chunk_id(*self).map(|block_range| block_range.get_number())
    }

    fn matches_bytes(&self, bytes: &[u8]) -> bool {
        match BlockRange::from_chunk_id(*self) {
            Some(block_range) => {
                bytes.len() == block_range.get_size()
                    && !block_range.find_valid_parts(bytes).is_empty()
            }
            None => Self::compute(bytes) == *self,
        }
    }
}

/// The block ranges that were last fetched from peers.
#[derive(Default)]
pub(super) struct BlockRangeCache {
    block_ranges: VecDeque<(BlockRange, Bytes)>,
    total_bytes: usize,
}

impl BlockRangeCache {
    pub(super) fn insert_block_range(&mut self, block_range: BlockRange, bytes: Bytes) {
        self.total_bytes += bytes.len();
        self.block_ranges.push_back((block_range, bytes));
        while self.total_bytes > MAX_CACHED_BYTES
            || self.block_ranges.len() > MAX_CACHED_RANGE_COUNT
        {
            self.total_bytes -= self.block_ranges.pop_front().map_or(0, |(_, bytes)| bytes.len());
        }
    }

    pub(super) fn contains_block_range(&self, block_range: &BlockRange) -> bool {
        self.block_ranges.iter().any(|(other, _)| other == block_range)
    }

    /// Copies the cached blocks of `target` into `bytes`.
    pub(super) fn copy_into(&self, target: &BlockRange, bytes: &mut [u8]) {
        self.block_ranges
            .iter()
            .for_each(|(block_range, cached)| block_range.copy_into(cached, target, bytes));
    }

    pub(super) fn remove_segment(&mut self, number: u64) {
        self.block_ranges.retain(|(block_range, _)| block_range.get_number() != number);
        self.total_bytes = self.block_ranges.iter().map(|(_, bytes)| bytes.len()).sum();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn block_range_is_within_the_parts_that_have_all_of_its_blocks() {
        let create_block_range = |blocks| BlockRange::new(SegmentId::default(), blocks);
        let parts = [1..4, 6..7].map(create_block_range);
        let results =
            [1..4, 2..3, 6..7, 0..2, 3..7].map(|range| create_block_range(range).is_within(&parts));
        assert_eq!(results, [true, true, true, false, false]);
    }
}
