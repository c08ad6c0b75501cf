//! Decides whether the blocks after the last record that a scan kept may be discarded.
//!
//! A write completes only after its *marker*, a sync marker or a trailer, is durable. The tail therefore holds no completed write
//! if every block that could hold its marker was read, and none does.

use std::collections::BTreeSet;

use crate::disk::Disk;
use crate::error::StorageError;
use crate::record::RecordHeader;
use crate::scan::{SegmentFile, read_block};
use crate::segment::Position;
use crate::stamp::has_content;
use crate::superblock::SyncPoint;

/// What follows the last record that a scan kept.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Tail {
    /// A terminator or a marker.
    #[default]
    Empty,
    /// A write that did not complete, or a damaged terminator or marker.
    Torn,
    /// Possibly completed writes, whose marker may be the unreadable block at this position.
    Unreadable(Position),
}

/// Classifies the blocks of `file` from `end` on. `unreadable_blocks` are those that the scan could not read.
pub(crate) fn classify_tail(
    disk: &dyn Disk,
    file: SegmentFile,
    end: Position,
    salt: u64,
    sync_point: Option<&SyncPoint>,
    unreadable_blocks: &BTreeSet<Position>,
) -> Result<Tail, StorageError> {
    let block = read_block(disk, file, end.block)?;
    let was_scanned = !unreadable_blocks.contains(&end);
    let header = RecordHeader::decode(&block, end, salt).filter(|_| was_scanned);
    if was_scanned && !has_content(&block.0) || header.is_some_and(|header| header.is_marker()) {
        return Ok(Tail::Empty);
    }
    let Some(sync_point) = sync_point else { return Ok(Tail::Torn) };
    let (first_block, last_block) =
        match header.filter(|header| header.generation == sync_point.generation) {
            Some(header) => (header.get_end().block, header.get_end().block),
            None => (end.block + 1, u32::MAX),
        };
    // Without sync markers, only the record's own blocks show whether it is complete.
    let first_block = if sync_point.has_sync_markers { first_block } else { end.block };
    let blocks = Position { block: first_block, ..end }..=Position { block: last_block, ..end };
    Ok(unreadable_blocks
        .range(blocks)
        .next()
        .map_or(Tail::Torn, |&position| Tail::Unreadable(position)))
}
