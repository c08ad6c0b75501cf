//! Which blocks of a data directory a restart would use, for tools that copy or damage one.
//! Recycled space is full of old data, so the content of a block does not tell.

use std::ops::Range;
use std::sync::Arc;

use vsrlog_checkpoint::checkpoint::{Checkpoint, CheckpointError, ChunkId};
use vsrlog_checkpoint::history_store::TieredStore;

use crate::chunks::{CHUNK_FILE_NAME, CHUNK_INDEX_FILE_NAMES, list_stored_chunks};
use crate::disk::{Block, Disk, count_blocks, read_surviving_blocks};
use crate::error::StorageError;
use crate::history_files::{format_history_file_name, list_link_names};
use crate::inspection::DirectoryMetadata;
use crate::record::RecordHeader;
use crate::segment::{Position, format_segment_name};
use crate::segment_map::format_map_name;
use crate::superblock::{SUPERBLOCK_FILE_NAMES, Superblock, SuperblockFiles};

/// The size of one read in the search for the end of the log: 256 KiB.
const READ_BLOCK_COUNT: u32 = 64;

/// What a range of blocks holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum BlockContent {
    /// A whole superblock or chunk index file. These are overwritten in place.
    Metadata,
    /// A segment of the retained log: all of a finished one, and the records of the last one.
    Log,
    /// One chunk.
    Chunk(ChunkId),
    /// One segment of the history.
    History,
}

/// Consecutive blocks that are in use. Unless they are metadata, they do not change while they are.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UsedBlocks {
    /// The file.
    pub file_name: String,
    /// The indexes of the blocks in the file.
    pub blocks: Range<u64>,
    /// What they hold.
    pub content: BlockContent,
}

/// Lists the used blocks of `disk`, except those of the [history](list_history_blocks). It reads only the
/// metadata and the last segment of the log, and never writes.
pub fn list_used_blocks(disk: &dyn Disk) -> Result<Vec<UsedBlocks>, StorageError> {
    let mut used = Vec::new();
    for name in SUPERBLOCK_FILE_NAMES.into_iter().chain(CHUNK_INDEX_FILE_NAMES) {
        let (blocks, content) = (0..count_blocks(disk, name)?, BlockContent::Metadata);
        if !blocks.is_empty() {
            used.push(UsedBlocks { file_name: name.to_owned(), blocks, content });
        }
    }
    if let (_, Some(superblock)) = SuperblockFiles::read_copies(disk)? {
        let (end, _) = find_log_end(disk, &superblock)?;
        for segment in superblock.sync_point.start.first_segment.max(1)..=end.segment {
            let file_name = format_segment_name(segment);
            let block_count = match segment == end.segment {
                true => end.block.into(),
                false => count_blocks(disk, &file_name)?,
            };
            used.push(UsedBlocks { file_name, blocks: 0..block_count, content: BlockContent::Log });
        }
    }
    for (id, blocks) in list_stored_chunks(disk)? {
        let (file_name, content) = (CHUNK_FILE_NAME.to_owned(), BlockContent::Chunk(id));
        used.push(UsedBlocks { file_name, blocks, content });
    }
    Ok(used)
}

/// Lists the complete segments of the history on `disk`, or none if its manifest is unreadable.
pub fn list_history_blocks(disk: Arc<dyn Disk>) -> Result<Vec<UsedBlocks>, CheckpointError> {
    let DirectoryMetadata { checkpoint, chunks, segments, .. } =
        DirectoryMetadata::read_from(Arc::clone(&disk))?;
    let history = match Checkpoint::open(Arc::clone(&chunks), checkpoint.manifest) {
        Err(CheckpointError::Unavailable(_)) => return Ok(Vec::new()),
        checkpoint => checkpoint?.get_history(),
    };
    let mut used = Vec::new();
    for number in TieredStore::open(chunks, segments, None)?.list_held_numbers(&history) {
        let name = format_history_file_name(number);
        let mut add_file = |file_name: String| -> Result<bool, StorageError> {
            let blocks = 0..count_blocks(&*disk, &file_name)?;
            let has_blocks = !blocks.is_empty();
            if has_blocks {
                used.push(UsedBlocks { file_name, blocks, content: BlockContent::History });
            }
            Ok(has_blocks)
        };
        let has_map = add_file(format_map_name(&name))?;
        let link_names = list_link_names(&*disk, &name, has_map)?;
        for file_name in [name].into_iter().chain(link_names) {
            add_file(file_name)?;
        }
    }
    Ok(used)
}

/// Follows the record headers of the superblock's generation from its sync point. Also returns the sync marker or
/// trailer at the end, if there is one.
///
/// An invalid header is the end only if no header of that generation follows it in the segment.
pub(crate) fn find_log_end(
    disk: &dyn Disk,
    superblock: &Superblock,
) -> Result<(Position, Option<RecordHeader>), StorageError> {
    let Superblock { salt, ref sync_point, .. } = *superblock;
    let (mut end, name) = (sync_point.position, format_segment_name(sync_point.position.segment));
    let mut next = end;
    while next.block < sync_point.segment_block_count {
        let first_block = next.block;
        let block_count = READ_BLOCK_COUNT.min(sync_point.segment_block_count - first_block);
        let mut blocks = Block::allocate_zeroed(block_count as usize);
        let unreadable_blocks =
            read_surviving_blocks(disk, &name, first_block.into(), &mut blocks)?;
        while let Some(block) = blocks.get((next.block - first_block) as usize) {
            match RecordHeader::decode(block, next, salt) {
                None if next == end && unreadable_blocks.contains(&end.block.into()) => {
                    return Err(StorageError::from_unreadable_position(end));
                }
                Some(header) if header.generation == sync_point.generation => {
                    if header.is_trailer_of_torn_record(disk)? {
                        return Ok((end, None));
                    }
                    if header.is_marker() {
                        return Ok((next, Some(header)));
                    }
                    end = header.get_end();
                    next = end;
                }
                Some(header) if header.generation > sync_point.generation => {
                    return Ok((end, None));
                }
                _ => next.block += 1,
            }
        }
    }
    Ok((end, None))
}
