//! Which segments a replica holds, as a few ranges, and the file that remembers it.
//!
//! The file only saves work: it lists a segment after that is written, and drops it before it is deleted. Without it
//! the replica verifies its segments again. Opening the history therefore reads two blocks.

use std::ops::Range;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::segment::SegmentId;
use crate::checkpoint::ChunkId;
use crate::checkpoint::block::{BLOCK_SIZE, decode_block, encode_block};

/// So many ranges fit in a block. Each state transfer can add one.
const MAX_RANGE_COUNT: usize = 64;
/// Salts the checksums of the file's blocks.
const FILE_ID: ChunkId = ChunkId { hash: *b"the segments that are held, v1. ", size: 0 };

/// A boundary between two segments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Position {
    /// The number of the segment after it.
    pub(super) number: u64,
    /// The size of the objects of all segments before it.
    pub(super) offset: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SegmentInventory {
    /// The last segment of the history to which the other fields refer.
    pub(super) last_segment: Option<SegmentId>,
    /// The first segment that a deletion up to `deleted_stamp` leaves.
    pub(super) start: Position,
    pub(super) deleted_stamp: u64,
    /// The `deleted_stamp` that the deletions amount to which the replica has adopted from its peers.
    #[serde(skip)]
    pub(super) adopted_stamp: u64,
    /// The segments whose files were complete when they were last read or written, apart from lost blocks.
    #[serde(skip)]
    pub(super) local: RangeSet<Position>,
    /// The numbers of the segments with a block that neither the peers nor the archive could supply.
    #[serde(skip)]
    pub(super) lost: RangeSet<u64>,
    /// No segment below this number has a file. In memory, retained files are an exception.
    pub(super) unlinked_end: u64,
    pub(super) scrub_cursor: ScrubCursor,
    pub(super) archive: ArchiveInventory,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ArchiveInventory {
    /// The hash of the archive's location, or zero without an archive.
    pub(super) fingerprint: u64,
    /// The hash of the archive's local address, or zero if the file predates this field.
    #[serde(skip)]
    pub(super) local_fingerprint: u64,
    /// The id in the marker of the store that the other fields describe. It is zero for an empty marker.
    #[serde(skip)]
    pub(super) marker_id: u64,
    /// Some replica has read the segments before this position back from the archive.
    pub(super) archived_end: Position,
    /// Identifies the archive, and the history up to `archived_end`.
    pub(super) tag: u64,
    /// This replica relies on the archive for the segments before this position.
    pub(super) evicted_end: Position,
    /// The segments below this number were evicted to an earlier location of the archive. No peer can fetch
    /// them from this replica, but they count as missing until `evicted_end` has passed them.
    #[serde(skip)]
    pub(super) unverified_end: u64,
    /// This replica has deleted the objects below this number.
    pub(super) deleted_end: u64,
    pub(super) scrub_cursor: ScrubCursor,
}

impl ArchiveInventory {
    /// Returns the number below which the segments were evicted, to this location or an earlier one.
    pub(super) fn get_freed_end(&self) -> u64 {
        self.evicted_end.number.max(self.unverified_end)
    }
}

/// The progress of a scrubber: one more than the number of the segment that it has read last, or zero
/// between passes. A pass runs from the newest segment to the oldest, so it ends however fast the history
/// grows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ScrubCursor(u64);

impl ScrubCursor {
    /// Returns the next number of the pass within `ranges`, or `None` at the end of the pass.
    pub(super) fn take_next_number(
        &mut self,
        ranges: impl IntoIterator<Item = Range<u64>>,
    ) -> Option<u64> {
        let end = self.0.checked_sub(1).unwrap_or(u64::MAX);
        let number = ranges
            .into_iter()
            .filter_map(|range| (range.start..range.end.min(end)).next_back())
            .max();
        self.0 = number.map_or(0, |number| number + 1);
        number
    }
}

impl SegmentInventory {
    /// Returns the first position from which the replica is meant to hold segments itself.
    pub(super) fn get_kept_start(&self) -> Position {
        self.start.max(self.archive.evicted_end)
    }

    /// Returns the first number, from `start` on, whose segment is not local.
    pub(super) fn find_local_end(&self, start: u64) -> u64 {
        self.iter_local_numbers()
            .find(|range| range.contains(&start))
            .map_or(start, |range| range.end)
    }

    /// Returns whether a segment is lost and not evicted.
    pub(super) fn has_lost_segments(&self) -> bool {
        self.lost.overlaps(&(self.get_kept_start().number..u64::MAX))
    }

    pub(super) fn iter_local_numbers(&self) -> impl Iterator<Item = Range<u64>> {
        self.local.iter().map(|range| range.start.number..range.end.number)
    }

    pub(super) fn is_local(&self, number: u64) -> bool {
        self.iter_local_numbers().any(|range| range.contains(&number))
    }

    pub(super) fn insert_local(&mut self, range: Range<Position>) {
        self.local.insert(range);
        if self.local.len() > MAX_RANGE_COUNT {
            let ranges = self.local.iter().skip(1).cloned();
            let shortest = ranges.min_by_key(|range| range.end.number - range.start.number);
            self.local.remove(shortest.expect("there are several ranges"));
        }
    }

    /// A loss that is forgotten for lack of room is found again by a reader or the scrubber.
    pub(super) fn insert_lost(&mut self, number: u64) {
        self.lost.insert(number..number + 1);
        if self.lost.len() > MAX_RANGE_COUNT {
            let forgotten = self.lost.iter().find(|range| !range.contains(&number)).cloned();
            self.lost.remove(forgotten.expect("there are several ranges"));
        }
    }

    /// Returns the block to write for version `sequence` of the file, and its index. Versions alternate
    /// between two blocks.
    pub(super) fn encode(&self, sequence: u64) -> (usize, [u8; BLOCK_SIZE]) {
        let (local, lost) = (Vec::from_iter(self.local.iter()), Vec::from_iter(self.lost.iter()));
        // These come last, so that the zero padding of an older file decodes as their defaults.
        // The flag is unused.
        let suffix = (
            self.archive.local_fingerprint,
            false,
            self.archive.unverified_end,
            self.adopted_stamp,
            self.archive.marker_id,
        );
        let bytes = postcard::to_stdvec(&(sequence, self, local, lost, suffix))
            .expect("integers are encodable");
        let mut block = [0; BLOCK_SIZE];
        encode_block(FILE_ID, &bytes, 0, &mut block);
        ((sequence % 2) as usize, block)
    }

    /// Returns the latest intact version in `file`, and its sequence number.
    pub(super) fn decode(file: &[u8]) -> (u64, Self) {
        let decode_version = |block| {
            let (sequence, mut inventory, local, lost, suffix): (
                u64,
                Self,
                Vec<Range<Position>>,
                Vec<Range<u64>>,
                _,
            ) = postcard::from_bytes(decode_block(FILE_ID, 0, block)?).ok()?;
            let suffix: (u64, bool, u64, u64, u64) = suffix;
            let archive = &mut inventory.archive;
            (
                archive.local_fingerprint,
                _,
                archive.unverified_end,
                inventory.adopted_stamp,
                archive.marker_id,
            ) = suffix;
            let (local, lost) = (local.into_iter().collect(), lost.into_iter().collect());
            Some((sequence, Self { local, lost, ..inventory }))
        };
        let versions = file.as_chunks().0.iter().filter_map(decode_version);
        versions.max_by_key(|&(sequence, _)| sequence).unwrap_or_default()
    }
}
