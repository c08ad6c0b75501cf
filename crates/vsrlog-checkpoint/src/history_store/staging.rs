//! Keeps a state transfer from overwriting the segments of the replica's own checkpoints.
//!
//! Files are named by number, and after a divergence a peer has other segments under the same numbers. A
//! transfer fetches those into *staged* files, because it may be abandoned. Readers fall back on a staged file,
//! which is safe because a block's checksum names its segment. The local worker moves its blocks to the
//! segment's file once the saved checkpoint has that segment.

use super::block_range::BlockRange;
use super::segment::SegmentId;
use super::store::{PaceFn, TieredStore, lock};
use crate::checkpoint::{CheckpointError, ChunkId};

/// Is set in the number of a staged file, whose other bits are the number of its segment.
pub const STAGED_FILE_FLAG: u64 = 1 << 63;

/// The segments that the two writers of new files have last begun.
#[derive(Default)]
pub(super) struct SegmentWriters {
    pub(super) checkpoint_segment: Option<SegmentId>,
    /// The segment of the transfer, and the number of the file that receives it.
    transfer_target: Option<(SegmentId, u64)>,
}

impl SegmentWriters {
    /// Reserves the file of `id` for a checkpoint job.
    pub(super) fn begin_checkpoint_segment(&mut self, id: SegmentId) {
        self.checkpoint_segment = Some(id);
        self.transfer_target.take_if(|&mut (other, number)| number == id.number && other != id);
    }
}

impl TieredStore {
    /// Chooses and creates the file into which a transfer fetches segment `id`, and returns the missing block
    /// ranges.
    pub(super) fn prepare_transfer(
        &self,
        id: SegmentId,
        may_use_reserve: bool,
    ) -> Result<Vec<ChunkId>, CheckpointError> {
        let (mut missing, mut has_valid_block, mut has_content) = (Vec::new(), false, false);
        for part in BlockRange::cover_segment(id).iter_parts() {
            let mut bytes = self.files.read_blocks(id.number, part.blocks.clone())?;
            has_valid_block = has_valid_block || !part.find_valid_parts(&bytes).is_empty();
            has_content = has_content || bytes.iter().any(|&byte| byte != 0);
            let invalid = part.find_invalid_parts(&bytes);
            let invalid = self.complete_from_staged_file(&part, &mut bytes, invalid)?;
            missing.extend(invalid.iter().map(BlockRange::to_chunk_id));
        }
        let last_segment = self.lock_state().inventory.last_segment;
        let file_number = {
            let writers = &mut *lock(&self.segment_writers);
            let is_occupied = has_content && !has_valid_block
                || !missing.is_empty()
                    && last_segment.is_some_and(|segment_id| segment_id.number >= id.number)
                || writers
                    .checkpoint_segment
                    .is_some_and(|segment_id| segment_id.number == id.number && segment_id != id);
            let file_number = if is_occupied { id.number | STAGED_FILE_FLAG } else { id.number };
            writers.transfer_target = Some((id, file_number));
            file_number
        };
        // Eviction verifies the object only of a segment whose own file exists.
        self.allocate_file(id, id.number, may_use_reserve)?;
        if file_number != id.number {
            self.allocate_file(id, file_number, may_use_reserve)?;
        }
        Ok(missing)
    }

    /// Stores block range `id`, which only a transfer needs. It stays in memory unless its segment is the
    /// prepared one.
    pub(crate) fn write_transferred_block_range(
        &self,
        id: ChunkId,
        bytes: &[u8],
    ) -> Result<(), CheckpointError> {
        let block_range = BlockRange::from_chunk_id(id).ok_or(CheckpointError::Unavailable(id))?;
        // A checkpoint job must not take the file during the write.
        let writers = lock(&self.segment_writers);
        let target = (writers.transfer_target).filter(|&(segment, _)| {
            BlockRange::new(segment, block_range.blocks.clone()) == block_range
        });
        self.write_block_range(&block_range, bytes, target.map(|(_, file_number)| file_number))
    }

    /// Replaces the `invalid` blocks of `bytes`, which stand for `block_range`, with those of the staged file.
    /// Returns the blocks that are still invalid.
    pub(super) fn complete_from_staged_file(
        &self,
        block_range: &BlockRange,
        bytes: &mut [u8],
        invalid: Vec<BlockRange>,
    ) -> Result<Vec<BlockRange>, CheckpointError> {
        let file_number = block_range.get_number() | STAGED_FILE_FLAG;
        if invalid.is_empty() || self.files.get_size(file_number)? == 0 {
            return Ok(invalid);
        }
        for part in invalid {
            let staged = self.files.read_blocks(file_number, part.blocks.clone())?;
            for valid in part.find_valid_parts(&staged) {
                valid.copy_into(part.slice_part(&staged, &valid), block_range, bytes);
            }
        }
        Ok(block_range.find_invalid_parts(bytes))
    }

    /// Moves the staged blocks of segment `id`, which belongs to the saved checkpoint, to its allocated file.
    /// The staged file of another segment stays, because a transfer may need it. So does one with an unreadable
    /// block that the allocated file lacks.
    pub(super) fn install_staged_file(
        &self,
        id: SegmentId,
        pace: PaceFn<'_>,
    ) -> Result<(), CheckpointError> {
        let (file_number, mut has_valid_block) = (id.number | STAGED_FILE_FLAG, false);
        if self.files.get_size(file_number)? == 0 {
            return Ok(());
        }
        for part in BlockRange::cover_segment(id).iter_parts() {
            pace(part.get_size());
            let staged = self.files.read_blocks(file_number, part.blocks.clone())?;
            for valid in part.find_valid_parts(&staged) {
                let bytes = part.slice_part(&staged, &valid);
                self.files.write_blocks(id.number, valid.blocks.start, bytes)?;
                has_valid_block = true;
            }
        }
        if has_valid_block && self.list_missing_block_ranges(id, pace)?.is_empty() {
            self.files.delete_segment(file_number)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::checkpoint::MemoryChunkStore;
    use crate::checkpoint::block::BLOCK_SIZE;
    use crate::history_store::SegmentFiles;
    use crate::history_store::tests::MemoryFiles;

    #[test]
    fn staged_file_is_kept_until_the_file_of_its_segment_is_complete() {
        let (files, content) = (Arc::new(MemoryFiles::default()), [7; 2 * BLOCK_SIZE]);
        let id = SegmentId::compute(None, &content);
        lock(&files.0).insert(STAGED_FILE_FLAG, id.encode_object(&content));
        let store =
            TieredStore::open(Arc::new(MemoryChunkStore::default()), files.clone(), None).unwrap();
        // An unreadable block has arbitrary content.
        let toggle_read_error =
            || lock(&files.0).get_mut(&STAGED_FILE_FLAG).expect("the staged file exists")[99] ^= 1;

        toggle_read_error();
        assert_eq!(store.prepare_copy(id, &mut drop).unwrap().len(), 1);
        toggle_read_error();

        assert_eq!(store.prepare_copy(id, &mut drop).unwrap(), []);
        assert_eq!(files.get_size(STAGED_FILE_FLAG), Ok(0));
    }
}
