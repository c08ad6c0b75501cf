//! Decides whether the blocks after the last record that a scan kept may be discarded.
//!
//! A write completes only after its *marker*, a sync marker or a trailer, is durable. The tail therefore holds no completed write
//! if every block that could hold its marker was read, and none does.

use std::collections::BTreeSet;

use crate::disk::Disk;
use crate::error::StorageError;
use crate::open::list_storage_files;
use crate::record::RecordHeader;
use crate::recovery::list_segments;
use crate::scan::{SegmentFile, read_block, scan_log_after_base};
use crate::segment::{Position, write_zeros};
use crate::stamp::has_content;
use crate::superblock::{SuperblockFiles, SyncPoint};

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

/// Overwrites the unreadable blocks after the last intact record if they keep `disk` from opening, and returns their number.
///
/// A power loss can leave the blocks of an unacknowledged write unreadable. An acknowledged write with read errors looks
/// the same, and is then lost as in a rollback of this disk, so only an operator may decide this.
pub fn discard_unreadable_tail(disk: &dyn Disk) -> Result<usize, StorageError> {
    let (superblock_files, Some(superblock)) = SuperblockFiles::read_copies(disk)? else {
        return Ok(0);
    };
    // An unreadable copy may have a later sync point.
    superblock_files.check_readable()?;
    let segments = list_segments(disk, &list_storage_files(disk)?)?;
    let log = scan_log_after_base(disk, &segments, superblock.salt, &superblock.sync_point)?;
    if log.is_sync_point_stale || !matches!(log.tail, Tail::Unreadable(_)) {
        return Ok(0);
    }
    let blocks = Vec::from_iter(log.unreadable_blocks.iter().filter(|&&block| block >= log.end));
    for &&Position { segment, block } in &blocks {
        write_zeros(disk, segment, block..block + 1)?;
    }
    Ok(blocks.len())
}
