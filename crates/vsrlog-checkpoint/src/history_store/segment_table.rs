//! Searches in the tree of segments. Each reads only nodes that were written after the segment it finds.

use std::ops::Range;

use super::index::{HistoryRoot, Item};
use super::inventory::Position;
use super::reader::History;
use super::segment::SegmentId;
use crate::checkpoint::CheckpointError;

/// A segment, and the positions before and after it.
#[derive(Clone, Debug)]
pub(super) struct SegmentEntry {
    pub(super) id: SegmentId,
    pub(super) range: Range<Position>,
    /// The highest stamp in this segment and the earlier ones.
    pub(super) stamp: u64,
}

impl From<Item> for SegmentEntry {
    fn from(Item { first_key, segment: id, stamp, .. }: Item) -> Self {
        let start = Position { number: id.number, offset: first_key as u64 };
        let end = Position { number: id.number + 1, offset: start.offset + id.get_object_size() };
        Self { id, range: start..end, stamp }
    }
}

impl HistoryRoot {
    pub(super) fn get_end(&self) -> Position {
        Position { number: self.count_segments(), offset: self.end_offset }
    }
}

impl History {
    /// Returns the size of the objects of the segments that hold this history.
    pub fn find_size_bytes(&self) -> Result<u64, CheckpointError> {
        Ok(self.root.end_offset - self.find_position(self.lowest_stamp, 0)?.offset)
    }

    /// Returns segment `number`, unless it is deleted or does not exist yet.
    pub(super) fn find_segment(
        &self,
        number: u64,
    ) -> Result<Option<SegmentEntry>, CheckpointError> {
        let first_key = u128::from(number) << 64;
        let keys = first_key..=first_key | u128::from(u64::MAX);
        Ok(self.walk_tree(&self.root.segments, keys, false).next().transpose()?.map(Into::into))
    }

    /// Returns the position of the first segment that may hold a stamp of at least `lowest_stamp`, and
    /// starts at `lowest_offset` or later; or else the end.
    pub(super) fn find_position(
        &self,
        lowest_stamp: u64,
        lowest_offset: u64,
    ) -> Result<Position, CheckpointError> {
        if (lowest_stamp, lowest_offset) == (0, 0) {
            return Ok(Position::default());
        }
        let mut walk = self.walk_tree(&self.root.segments, 0..=u128::MAX, false);
        (walk.lowest_stamp, walk.lowest_offset) = (lowest_stamp, lowest_offset);
        let entry = walk.next().transpose()?.map(SegmentEntry::from);
        Ok(entry.map_or(self.root.get_end(), |entry| entry.range.start))
    }
}
