//! Segment files and positions in them. Segments are numbered from 1 in the order of their use.

use std::ops::Range;

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::disk::{Block, Disk};
use crate::error::StorageError;
use crate::stamp::stamp_blocks;

const FILE_NAME_PREFIX: &str = "wal-";

/// A name that this release ignores, because no log has a segment 0. Earlier releases take it for a file of the log,
/// so they cannot open a data directory that has a subdirectory with this name.
pub const RETIREMENT_DIRECTORY_NAME: &str = "wal-0000000000";

/// The size of one zero-filling write: 256 KiB occupies the device for as long as a WAL write does.
pub(crate) const ZERO_WRITE_BLOCK_COUNT: u32 = 64;

/// A block of the WAL. The default, in segment 0, precedes all blocks.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    FromBytes,
    IntoBytes,
    Immutable,
    KnownLayout,
)]
#[repr(C)]
pub(crate) struct Position {
    pub(crate) segment: u32,
    pub(crate) block: u32,
}

pub(crate) fn format_segment_name(segment: u32) -> String {
    format!("{FILE_NAME_PREFIX}{segment:010}")
}

pub(crate) fn parse_segment_name(name: &str) -> Option<u32> {
    let segment = name.strip_prefix(FILE_NAME_PREFIX)?.parse().ok()?;
    (segment > 0 && format_segment_name(segment) == name).then_some(segment)
}

/// Overwrites `blocks` of `segment` with zeros and stamps.
pub(crate) fn write_zeros(
    disk: &dyn Disk,
    segment: u32,
    blocks: Range<u32>,
) -> Result<(), StorageError> {
    let name = format_segment_name(segment);
    let mut zeros = Block::allocate_zeroed(blocks.len().min(ZERO_WRITE_BLOCK_COUNT as usize));
    for first_block in blocks.clone().step_by(ZERO_WRITE_BLOCK_COUNT as usize) {
        let block_count = zeros.len().min((blocks.end - first_block) as usize);
        stamp_blocks(&mut zeros, first_block, 0);
        disk.write_blocks(&name, first_block.into(), &zeros[..block_count])
            .map_err(StorageError::from_io("write", &name))?;
    }
    Ok(())
}
