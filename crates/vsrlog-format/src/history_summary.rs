//! What a replica tells its peers about its history.

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

/// Identifies the first segments of a history. A segment's number alone does not: an old disk or a
/// nondeterministic state machine can have other segments under the same numbers.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout,
)]
#[repr(C)]
pub struct Lineage {
    /// The number of those segments.
    pub segment_count: u64,
    /// The part of the last one's hash that covers them all.
    pub hash: u64,
}

impl Lineage {
    /// Returns whether both have the same number of segments, and different ones.
    pub fn conflicts_with(self, other: Self) -> bool {
        self.segment_count == other.segment_count && self.hash != other.hash
    }
}

/// The inventory of a replica, in numbers of segments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HistorySummary {
    /// The history to which the numbers refer.
    pub lineage: Lineage,
    /// The segments below are deleted.
    pub deleted_end: u64,
    /// Whether the sender has deleted some of those for lack of space, although its own checkpoint keeps them.
    pub is_deletion_adopted: bool,
    /// The sender relies on the archive for the segments below. It exceeds `archived_end` while a moved archive
    /// is verified.
    pub evicted_end: u64,
    /// The segments below are deleted, evicted, or on the sender's disk.
    pub complete_end: u64,
    /// The segments below have been read back from the archive.
    pub archived_end: u64,
    /// Identifies that archive and those segments.
    pub archive_tag: u64,
    /// The end of the last evicted segment whose object is known to be missing or damaged, or zero.
    pub damaged_object_end: u64,
    /// Whether a segment whose file the sender keeps has a block that it could read nowhere.
    pub has_lost_segments: bool,
    /// Whether the last read of a block of the sender's segments failed. Its refusals then prove no loss.
    pub has_read_errors: bool,
    /// Whether the sender is known to have all of its checkpoint's history, apart from evicted segments
    /// and lost blocks.
    pub is_complete: bool,
    /// Whether the sender's log is intact and its disk has space, so that it can compute later segments.
    pub can_compute_segments: bool,
}

impl HistorySummary {
    /// Returns what the sender contributes to a quorum's deletion. An adopted one only repeats a peer, which may be wrong.
    pub fn get_computed_deleted_end(&self) -> u64 {
        if self.is_deletion_adopted { 0 } else { self.deleted_end }
    }

    /// Returns the number below which the segments are deleted or evicted.
    pub fn get_dropped_end(&self) -> u64 {
        self.evicted_end.max(self.deleted_end)
    }
}

/// A [`HistorySummary`] in a heartbeat, whose size matters on slow links.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout,
)]
#[repr(C)]
pub struct PackedHistorySummary {
    lineage_hash: u64,
    archive_tag: u64,
    /// The number of a segment has 48 bits.
    numbers: [[u8; 6]; 6],
    flags: u32,
}

impl From<HistorySummary> for PackedHistorySummary {
    fn from(summary: HistorySummary) -> Self {
        let numbers = [
            summary.lineage.segment_count,
            summary.deleted_end,
            summary.evicted_end,
            summary.complete_end,
            summary.archived_end,
            summary.damaged_object_end,
        ];
        Self {
            lineage_hash: summary.lineage.hash,
            archive_tag: summary.archive_tag,
            numbers: numbers.map(|number| std::array::from_fn(|index| number.to_le_bytes()[index])),
            flags: u32::from(summary.is_complete)
                | u32::from(summary.can_compute_segments) << 1
                | u32::from(summary.has_lost_segments) << 2
                | u32::from(summary.is_deletion_adopted) << 3
                | u32::from(summary.has_read_errors) << 4,
        }
    }
}

impl From<PackedHistorySummary> for HistorySummary {
    fn from(packed: PackedHistorySummary) -> Self {
        let decode_number =
            |bytes: [u8; 6]| bytes.iter().rfold(0, |high, &byte| high << 8 | u64::from(byte));
        let [
            segment_count,
            deleted_end,
            evicted_end,
            complete_end,
            archived_end,
            damaged_object_end,
        ] = packed.numbers.map(decode_number);
        Self {
            lineage: Lineage { segment_count, hash: packed.lineage_hash },
            deleted_end,
            evicted_end,
            complete_end,
            archived_end,
            archive_tag: packed.archive_tag,
            damaged_object_end,
            has_read_errors: packed.flags & 16 != 0,
            is_deletion_adopted: packed.flags & 8 != 0,
            has_lost_segments: packed.flags & 4 != 0,
            is_complete: packed.flags & 1 != 0,
            can_compute_segments: packed.flags & 2 != 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packing_keeps_every_field() {
        let mut bytes: [u8; 56] = std::array::from_fn(|index| 255 - index as u8);
        for flags in 0..32_u32 {
            bytes[52..].copy_from_slice(flags.as_bytes());
            let packed = PackedHistorySummary::read_from_bytes(&bytes).unwrap();
            assert_eq!(PackedHistorySummary::from(HistorySummary::from(packed)), packed);
        }
    }
}
