//! The store of a replica: ordinary chunks, the segments on its own disk, and those in the archive.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use rangemap::RangeSet;

use super::ChunkIdExt;
use super::archive::Archive;
use super::block_range::{BlockRange, BlockRangeCache};
use super::inventory::{ArchiveInventory, Position, SegmentInventory};
use super::segment::SegmentId;
use super::staging::{STAGED_FILE_FLAG, SegmentWriters};
use crate::checkpoint::block::{BLOCK_SIZE, PAYLOAD_SIZE};
use crate::checkpoint::{CheckpointError, ChunkId, ChunkStore, ExternalChunkStore};

/// The number of the file that lists the segments that a replica holds.
pub const INVENTORY_FILE_NUMBER: u64 = u64::MAX;
/// Further damage is forgotten, and found again by the scrubber.
const MAX_DAMAGED_COUNT: usize = 1024;
/// The segments of a larger checkpoint are read back before they count as held.
const MAX_WRITTEN_COUNT: usize = 1024;

/// Numbered files of blocks on the local disk, one per segment. Calls block, and come from several threads.
pub trait SegmentFiles: Send + Sync {
    /// Creates or extends file `number`, and makes its name, its size and its content durable. Only a
    /// checkpoint `may_use_reserve`; a copy from peers can wait for space.
    fn allocate_segment(
        &self,
        number: u64,
        size: u64,
        may_use_reserve: bool,
    ) -> Result<(), CheckpointError>;

    /// Reads `blocks` of file `number`. Missing and unreadable blocks have arbitrary content.
    fn read_blocks(&self, number: u64, blocks: Range<usize>) -> Result<Vec<u8>, CheckpointError>;

    /// Returns whether the last read of any block of an existing file has failed. Does no I/O.
    fn has_read_errors(&self) -> bool {
        false
    }

    /// Durably writes the whole blocks `bytes`. Does nothing if file `number` is missing or too short.
    fn write_blocks(
        &self,
        number: u64,
        first_block: usize,
        bytes: &[u8],
    ) -> Result<(), CheckpointError>;

    /// Like [`SegmentFiles::write_blocks`] for each first block and bytes of `parts`. None need be durable
    /// before the call has succeeded.
    fn write_parts(
        &self,
        number: u64,
        parts: &mut dyn Iterator<Item = (usize, Vec<u8>)>,
    ) -> Result<(), CheckpointError> {
        for (first_block, bytes) in parts {
            self.write_blocks(number, first_block, &bytes)?;
        }
        Ok(())
    }

    /// Durably creates the file of segment `id` from other files that already have most of its `content`, and returns
    /// whether it did. It calls `pace` before a write.
    fn link_segment(
        &self,
        id: SegmentId,
        content: &[u8],
        pace: PaceFn<'_>,
    ) -> Result<bool, CheckpointError> {
        let _ = (id, content, pace);
        Ok(false)
    }

    /// Returns how many bytes precede the content of segment `number` in the files that it links, or `None` if it links none.
    fn find_link_offset(&self, number: u64) -> Result<Option<u64>, CheckpointError> {
        let _ = number;
        Ok(None)
    }

    /// Replaces the links of segment `id` with a file of the consecutive `parts`, and returns the space of the links. After
    /// a crash or an error, the segment is readable. It keeps its links if `parts` are too few, or if it is written meanwhile.
    fn replace_links(
        &self,
        id: SegmentId,
        parts: &mut dyn Iterator<Item = Result<Vec<u8>, CheckpointError>>,
    ) -> Result<SpaceRelease, CheckpointError> {
        let _ = (id, parts);
        Ok(Box::new(std::iter::empty()))
    }

    /// Returns the size of file `number` on the disk, or zero if it is missing.
    fn get_size(&self, number: u64) -> Result<u64, CheckpointError>;

    /// Durably deletes file `number`, if it exists.
    fn delete_segment(&self, number: u64) -> Result<(), CheckpointError>;

    /// Does the same, but may leave it to the result to free the file's space.
    fn unlink_segment(&self, number: u64) -> Result<SpaceRelease, CheckpointError> {
        self.delete_segment(number).map(|()| Box::new(std::iter::empty()) as _)
    }
}

/// The space of a deleted file. Each step frees a part, and yields its size. Dropping it frees the rest.
pub type SpaceRelease = Box<dyn Iterator<Item = usize>>;

/// Is called with the size of each bulk read or write of the local disk before it, and may wait.
pub type PaceFn<'a> = &'a mut dyn FnMut(usize);

/// What the threads of a replica share. It is never locked during I/O.
#[derive(Default)]
pub(super) struct SharedState {
    pub(super) inventory: SegmentInventory,
    /// Rises when the inventory is discarded.
    pub(super) generation: u64,
    /// The position before which the budget leaves no room for released segments.
    pub(super) budget_start: Position,
    /// This process has read back from the archive each segment that lies before this position, or below
    /// this number, and that had a file at that time.
    pub(super) verified_end: Position,
    pub(super) verified_end_number: u64,
    /// The numbers of those segments, until their files are deleted.
    pub(super) verified_numbers: RangeSet<u64>,
    /// The segments whose objects lack a block. Their files outlast the eviction, even below
    /// `inventory.unlinked_end`, because an unreadable block may be the only copy.
    pub(super) retained_numbers: BTreeSet<u64>,
    /// The segments after `archived_end` that a lookahead worker has uploaded and read back.
    pub(super) uploaded_numbers: BTreeSet<u64>,
    /// The segments on which the lookahead workers are working.
    pub(super) claimed_numbers: BTreeSet<u64>,
    /// The numbers of the segments that should be in `inventory.local` or the archive, and failed a read.
    pub(super) damaged: BTreeSet<u64>,
    pub(super) damaged_in_archive: BTreeSet<u64>,
    /// The last [`HistoryCommand::confirmed_losses`](super::HistoryCommand).
    pub(super) confirmed_losses: BTreeSet<u64>,
    /// The segments that this process has last written whole.
    pub(super) written: VecDeque<SegmentId>,
    /// Whether the last read of the archive for a reader or a copy has failed.
    pub(super) has_archive_failed: bool,
    /// The segment of such a read, until the archive worker has repeated it successfully.
    pub(super) unread_segment: Option<SegmentId>,
    /// The segments whose last such read has failed.
    pub(super) unread_numbers: RangeSet<u64>,
}

impl SharedState {
    /// Returns the position before which the replica may rely on the archive.
    pub(super) fn get_eviction_limit(&self) -> Position {
        self.budget_start.min(self.inventory.archive.archived_end)
    }

    /// Returns the number below which no segment has a file, not even a retained one.
    pub(super) fn get_first_file_number(&self) -> u64 {
        self.inventory.unlinked_end.min(self.retained_numbers.first().copied().unwrap_or(u64::MAX))
    }

    /// Subjects the retained files of the segments `numbers` to deletion again.
    pub(super) fn release_files(&mut self, numbers: Range<u64>) {
        while let Some(&number) = self.retained_numbers.range(numbers.clone()).next() {
            self.retained_numbers.remove(&number);
            self.inventory.unlinked_end = self.inventory.unlinked_end.min(number);
        }
    }

    /// Records that the object of segment `number` has failed a read, unless it is not meant to exist.
    pub(super) fn record_damaged_object(&mut self, number: u64) {
        let SegmentInventory { start, archive, .. } = self.inventory;
        if (start.number..archive.archived_end.number).contains(&number) {
            record_damage(&mut self.damaged_in_archive, number);
            self.verified_numbers.remove(number..number + 1);
        }
    }

    /// Records that no source has some block of segment `number`. Its repair is still attempted.
    pub(super) fn record_loss(&mut self, number: u64) {
        self.inventory.insert_lost(number);
        self.record_damaged_object(number);
        self.record_damaged_file(number);
    }

    /// Returns whether segment `number` is lost, and nothing unreachable or unreadable may have its missing block.
    pub(super) fn is_loss_confirmed(&self, number: u64) -> bool {
        self.inventory.lost.contains(&number) && self.confirmed_losses.contains(&number)
    }

    /// Records that the file of segment `number` needs repair, if the replica counts it as held.
    pub(super) fn record_damaged_file(&mut self, number: u64) {
        if self.inventory.is_local(number) {
            record_damage(&mut self.damaged, number);
        }
    }

    pub(super) fn record_archive_read(&mut self, id: SegmentId, has_failed: bool) {
        self.has_archive_failed = has_failed;
        if has_failed {
            self.unread_segment = Some(id);
            self.unread_numbers.insert(id.number..id.number + 1);
        } else {
            self.unread_numbers.remove(id.number..id.number + 1);
        }
    }

    /// Returns whether a failed read leaves it unknown if the archive has segment `number`.
    pub(super) fn may_be_archived(&self, number: u64) -> bool {
        self.has_archive_failed || self.unread_numbers.contains(&number)
    }

    pub(super) fn remove_local_before(&mut self, end: Position) {
        if end > Position::default() {
            self.inventory.local.remove(Position::default()..end);
            self.damaged.retain(|&number| number >= end.number);
        }
    }
}

/// A [`ChunkStore`] that also holds the segments of the history.
///
/// A read of a segment fails with [`CheckpointError::Unavailable`] for a [block
/// range](ChunkId::is_block_range). That block range can be read from another replica's store and written to
/// this one, like a chunk.
pub struct TieredStore {
    chunks: Arc<dyn ChunkStore>,
    pub(super) files: Arc<dyn SegmentFiles>,
    pub(super) archive: Option<Arc<dyn Archive>>,
    state: Mutex<SharedState>,
    fetched_block_ranges: Mutex<BlockRangeCache>,
    pub(super) segment_writers: Mutex<SegmentWriters>,
    /// The last version of the inventory on disk, and its sequence number.
    saved_inventory: Mutex<(u64, SegmentInventory)>,
}

pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the lock panics")
}

/// The result is never zero.
fn compute_fingerprint(address: &str) -> u64 {
    let hash = blake3::hash(address.as_bytes());
    u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index])) | 1
}

fn record_damage(numbers: &mut BTreeSet<u64>, number: u64) {
    if numbers.len() < MAX_DAMAGED_COUNT {
        numbers.insert(number);
    }
}

impl TieredStore {
    /// Reads two blocks, however long the history is. Only a write to the store, and a
    /// [`HistoryWorker`](super::HistoryWorker), change the disk or the archive.
    pub fn open(
        chunks: Arc<dyn ChunkStore>,
        files: Arc<dyn SegmentFiles>,
        archive: Option<Arc<dyn Archive>>,
    ) -> Result<Self, CheckpointError> {
        let saved = SegmentInventory::decode(&files.read_blocks(INVENTORY_FILE_NUMBER, 0..2)?);
        let (fingerprint, local_fingerprint) = archive.as_ref().map_or((0, 0), |archive| {
            (
                compute_fingerprint(&archive.get_location()),
                compute_fingerprint(&archive.get_local_address()),
            )
        });
        let mut inventory = saved.1.clone();
        if inventory.archive.fingerprint != fingerprint
            || ![0, local_fingerprint].contains(&inventory.archive.local_fingerprint)
        {
            let unverified_end = archive.as_ref().map_or(0, |_| inventory.archive.get_freed_end());
            inventory.archive =
                ArchiveInventory { fingerprint, unverified_end, ..Default::default() };
        }
        inventory.archive.local_fingerprint = local_fingerprint;
        let lost: Vec<u64> =
            inventory.lost.iter().cloned().flatten().take(MAX_DAMAGED_COUNT).collect();
        let mut state = SharedState { inventory, ..Default::default() };
        lost.into_iter().for_each(|number| state.record_loss(number));
        let (state, fetched_block_ranges, saved_inventory) =
            (Mutex::new(state), Mutex::default(), Mutex::new(saved));
        let segment_writers = Mutex::default();
        Ok(Self {
            chunks,
            files,
            archive,
            state,
            fetched_block_ranges,
            segment_writers,
            saved_inventory,
        })
    }

    /// Returns whether a reader of segment `number` should try the archive before it asks the peers.
    pub fn prefers_archive(&self, number: u64) -> bool {
        let state = self.lock_state();
        number < state.inventory.archive.get_freed_end() && !state.has_archive_failed
    }

    /// Does what [`ChunkStore::write_chunk`] does for a segment, and calls `pace` before each write.
    pub fn write_segment(
        &self,
        id: SegmentId,
        content: &[u8],
        pace: PaceFn<'_>,
    ) -> Result<(), CheckpointError> {
        lock(&self.segment_writers).begin_checkpoint_segment(id);
        // With an archive, the local budget counts the sizes of the segments, and links would keep larger files.
        let is_linked = self.archive.is_none()
            && self.run_file_creation(id, || self.files.link_segment(id, content, pace))?;
        if !is_linked {
            self.allocate_file(id, id.number, true)?;
            let segment = BlockRange::cover_segment(id);
            let mut parts = segment.iter_parts().map(|part| {
                pace(part.get_size());
                (part.blocks.start, id.encode_blocks(content, part.blocks.clone()))
            });
            self.files.write_parts(id.number, &mut parts)?;
        }
        let state = &mut *self.lock_state();
        state.written.retain(|other| other.number != id.number);
        state.written.truncate(MAX_WRITTEN_COUNT - 1);
        state.written.push_front(id);
        // A checkpoint job that a transfer has superseded may belong to another history.
        if state.inventory.is_local(id.number) {
            record_damage(&mut state.damaged, id.number);
        }
        Ok(())
    }

    /// Replaces the links of segment `id` with a copy, unless a block is invalid. Returns the space of the links.
    pub fn copy_linked_segment(
        &self,
        id: SegmentId,
        pace: PaceFn<'_>,
    ) -> Result<SpaceRelease, CheckpointError> {
        let mut parts = BlockRange::cover_segment(id).iter_parts().map_while(|part| {
            pace(part.get_size());
            let result = self.read_file(&part);
            result.map(|(bytes, invalid)| invalid.is_empty().then_some(bytes)).transpose()
        });
        self.files.replace_links(id, &mut parts)
    }

    /// Reads the file of segment `id`, and returns whether it has every block.
    pub fn verify_segment(&self, id: SegmentId, pace: PaceFn<'_>) -> Result<bool, CheckpointError> {
        Ok(self.list_missing_block_ranges(id, pace)?.is_empty())
    }

    /// Creates the file of segment `id` if necessary, and returns the block ranges that it lacks.
    pub(super) fn prepare_copy(
        &self,
        id: SegmentId,
        pace: PaceFn<'_>,
    ) -> Result<Vec<ChunkId>, CheckpointError> {
        let is_new = self.files.get_size(id.number)? == 0
            && self.files.get_size(id.number | STAGED_FILE_FLAG)? == 0;
        self.allocate_file(id, id.number, false)?;
        self.install_staged_file(id, pace)?;
        if is_new {
            return Ok(BlockRange::cover_segment(id)
                .iter_parts()
                .map(|range| range.to_chunk_id())
                .collect());
        }
        let missing_block_ranges = self.list_missing_block_ranges(id, pace)?;
        // A superseded checkpoint job may have written blocks since the last sync.
        if lock(&self.segment_writers).checkpoint_segment == Some(id) {
            self.allocate_file(id, id.number, false)?;
        }
        Ok(missing_block_ranges)
    }

    pub(super) fn allocate_file(
        &self,
        id: SegmentId,
        file_number: u64,
        may_use_reserve: bool,
    ) -> Result<(), CheckpointError> {
        self.run_file_creation(id, || {
            self.files.allocate_segment(file_number, id.get_object_size(), may_use_reserve)
        })
    }

    /// Calls `create`, which may create a file of segment `id`, such that a later deletion finds that file.
    fn run_file_creation<T>(
        &self,
        id: SegmentId,
        create: impl FnOnce() -> Result<T, CheckpointError>,
    ) -> Result<T, CheckpointError> {
        let record_file = || {
            let inventory = &mut self.lock_state().inventory;
            inventory.unlinked_end = inventory.unlinked_end.min(id.number);
        };
        record_file();
        // No later boot deletes a file below the saved bound.
        if lock(&self.saved_inventory).1.unlinked_end > id.number {
            self.save_inventory()?;
        }
        let result = create();
        // The local worker may have passed the number before the file existed.
        record_file();
        result
    }

    /// Reads the file of segment `id`, and returns the block ranges that it lacks.
    pub(super) fn list_missing_block_ranges(
        &self,
        id: SegmentId,
        pace: PaceFn<'_>,
    ) -> Result<Vec<ChunkId>, CheckpointError> {
        let mut missing = Vec::new();
        for part in BlockRange::cover_segment(id).iter_parts() {
            pace(part.get_size());
            missing.extend(self.read_file(&part)?.1.iter().map(BlockRange::to_chunk_id));
        }
        if missing.is_empty() {
            lock(&self.fetched_block_ranges).remove_segment(id.number);
        }
        Ok(missing)
    }

    /// Returns the blocks of `block_range` in its file, and the invalid ones among them.
    fn read_file(
        &self,
        block_range: &BlockRange,
    ) -> Result<(Vec<u8>, Vec<BlockRange>), CheckpointError> {
        let number = block_range.get_number();
        let bytes = self.files.read_blocks(number, block_range.blocks.clone())?;
        let invalid = block_range.find_invalid_parts(&bytes);
        if !invalid.is_empty() {
            let state = &mut *self.lock_state();
            state.written.retain(|id| id.number != number);
            if state.inventory.is_local(number) {
                record_damage(&mut state.damaged, number);
            }
        }
        Ok((bytes, invalid))
    }

    /// Does the same, and replaces invalid blocks with those that peers have sent.
    pub(super) fn read_block_range(
        &self,
        block_range: &BlockRange,
    ) -> Result<(Vec<u8>, Vec<BlockRange>), CheckpointError> {
        let (mut bytes, invalid) = self.read_file(block_range)?;
        let mut invalid = self.complete_from_staged_file(block_range, &mut bytes, invalid)?;
        if !invalid.is_empty() {
            lock(&self.fetched_block_ranges).copy_into(block_range, &mut bytes);
            invalid = block_range.find_invalid_parts(&bytes);
        }
        Ok((bytes, invalid))
    }

    /// Replaces the invalid blocks of `bytes`, which stand for `block_range`, with the archive's. Returns the
    /// blocks that are still invalid.
    pub(super) fn complete_from_archive(
        &self,
        id: SegmentId,
        block_range: &BlockRange,
        bytes: &mut [u8],
    ) -> Vec<BlockRange> {
        let (invalid, Range { start, end }) =
            (block_range.find_invalid_parts(bytes), block_range.get_byte_range());
        let result =
            self.archive.as_ref().map(|archive| archive.read_segment(id, start as u64..end as u64));
        self.lock_state().record_archive_read(id, matches!(result, Some(Err(_))));
        let Some(Ok(archived)) = result else { return invalid };
        let mut archived = archived.map(Vec::from).unwrap_or_default();
        archived.resize(block_range.get_size(), 0);
        if !block_range.matches_bytes(&archived) {
            self.lock_state().record_damaged_object(id.number);
        }
        for part in &invalid {
            part.copy_into(block_range.slice_part(&archived, part), block_range, bytes);
        }
        block_range.find_invalid_parts(bytes)
    }

    fn read_range(
        &self,
        (id, range): &(ChunkId, Range<usize>),
        uses_archive: bool,
    ) -> Result<Bytes, CheckpointError> {
        if let Some(block_range) = BlockRange::from_chunk_id(*id) {
            let (bytes, invalid) = self.read_block_range(&block_range)?;
            let bytes = invalid.is_empty().then(|| Bytes::from(bytes).slice(range.clone()));
            return bytes.ok_or(CheckpointError::Unavailable(*id));
        }
        let Some(segment) = SegmentId::from_chunk_id(*id) else {
            return Ok(self.chunks.read_ranges(&[(*id, range.clone())])?.swap_remove(0));
        };
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let block_range =
            BlockRange::new(segment, range.start / PAYLOAD_SIZE..range.end.div_ceil(PAYLOAD_SIZE));
        let (mut bytes, mut invalid) = self.read_block_range(&block_range)?;
        if uses_archive && !invalid.is_empty() {
            invalid = self.complete_from_archive(segment, &block_range, &mut bytes);
        }
        if let Some(part) = invalid.first() {
            return Err(CheckpointError::Unavailable(part.to_chunk_id()));
        }
        for index in 0..block_range.blocks.len() {
            let block_end = (index + 1) * BLOCK_SIZE;
            bytes.copy_within(block_end - PAYLOAD_SIZE..block_end, index * PAYLOAD_SIZE);
        }
        let start = range.start % PAYLOAD_SIZE;
        Ok(Bytes::from(bytes).slice(start..start + range.len()))
    }

    /// Returns the blocks of block range `id` for a peer, if any of them is intact.
    pub(crate) fn read_surviving_blocks(&self, id: ChunkId) -> Result<Bytes, CheckpointError> {
        let block_range = BlockRange::from_chunk_id(id).ok_or(CheckpointError::Unavailable(id))?;
        let (bytes, invalid) = self.read_block_range(&block_range)?;
        let invalid_size: usize = invalid.iter().map(BlockRange::get_size).sum();
        (invalid_size < bytes.len()).then(|| bytes.into()).ok_or(CheckpointError::Unavailable(id))
    }

    /// Keeps the intact blocks of a block range from a peer in memory, and in file `file_number` if that exists.
    pub(super) fn write_block_range(
        &self,
        block_range: &BlockRange,
        bytes: &[u8],
        file_number: Option<u64>,
    ) -> Result<(), CheckpointError> {
        for part in block_range.find_valid_parts(bytes) {
            let bytes = block_range.slice_part(bytes, &part);
            let write_part = |number| self.files.write_blocks(number, part.blocks.start, bytes);
            match file_number.map_or(Ok(()), write_part) {
                Ok(()) | Err(CheckpointError::DiskFull) => {}
                Err(error) => return Err(error),
            }
            lock(&self.fetched_block_ranges)
                .insert_block_range(part, Bytes::copy_from_slice(bytes));
        }
        Ok(())
    }

    pub(super) fn lock_state(&self) -> MutexGuard<'_, SharedState> {
        lock(&self.state)
    }

    /// Returns the inventory as it is on disk, whichever archive it refers to.
    pub(super) fn get_saved_inventory(&self) -> SegmentInventory {
        lock(&self.saved_inventory).1.clone()
    }

    /// Writes the inventory if it has changed.
    pub(super) fn save_inventory(&self) -> Result<(), CheckpointError> {
        let saved = &mut *lock(&self.saved_inventory);
        let inventory = {
            let state = self.lock_state();
            // The next boot finds the retained files when it verifies their objects.
            SegmentInventory {
                unlinked_end: state.get_first_file_number(),
                ..state.inventory.clone()
            }
        };
        if inventory != saved.1 {
            let (index, block) = inventory.encode(saved.0 + 1);
            let size = 2 * BLOCK_SIZE as u64;
            if self.files.get_size(INVENTORY_FILE_NUMBER)? < size {
                self.files.allocate_segment(INVENTORY_FILE_NUMBER, size, true)?;
            }
            self.files.write_blocks(INVENTORY_FILE_NUMBER, index, &block)?;
            *saved = (saved.0 + 1, inventory);
        }
        Ok(())
    }
}

impl ChunkStore for TieredStore {
    fn contains_chunk(&self, id: ChunkId) -> bool {
        if let Some(block_range) = BlockRange::from_chunk_id(id) {
            lock(&self.fetched_block_ranges).contains_block_range(&block_range)
        } else if let Some(segment) = SegmentId::from_chunk_id(id) {
            self.lock_state().written.contains(&segment)
        } else {
            self.chunks.contains_chunk(id)
        }
    }

    fn write_chunk(&self, id: ChunkId, bytes: &[u8]) -> Result<(), CheckpointError> {
        if let Some(block_range) = BlockRange::from_chunk_id(id) {
            self.write_block_range(&block_range, bytes, Some(block_range.get_number()))
        } else if let Some(segment) = SegmentId::from_chunk_id(id) {
            self.write_segment(segment, bytes, &mut drop)
        } else {
            self.chunks.write_chunk(id, bytes)
        }
    }

    fn pin_chunk(&self, id: ChunkId, bytes: Bytes) {
        self.chunks.pin_chunk(id, bytes);
    }

    fn read_ranges(
        &self,
        ranges: &[(ChunkId, Range<usize>)],
    ) -> Result<Vec<Bytes>, CheckpointError> {
        ranges.iter().map(|range| self.read_range(range, false)).collect()
    }

    fn read_cold_ranges(
        &self,
        ranges: &[(ChunkId, Range<usize>)],
    ) -> Result<Vec<Bytes>, CheckpointError> {
        ranges.iter().map(|range| self.read_range(range, true)).collect()
    }

    fn is_lost(&self, id: ChunkId) -> bool {
        id.find_segment_number().is_some_and(|number| self.lock_state().is_loss_confirmed(number))
    }

    fn is_presumed_lost(&self, id: ChunkId) -> bool {
        id.find_segment_number()
            .is_some_and(|number| self.lock_state().inventory.lost.contains(&number))
    }

    fn find_external_store(&self) -> Option<&ExternalChunkStore> {
        self.chunks.find_external_store()
    }

    /// A segment is durable when it is written.
    fn sync_chunks(&self) -> Result<(), CheckpointError> {
        self.chunks.sync_chunks()
    }

    fn retain_chunks(&self, retained: &BTreeSet<ChunkId>) -> Result<(), CheckpointError> {
        self.chunks.retain_chunks(retained)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::checkpoint::MemoryChunkStore;

    #[test]
    fn read_of_another_object_does_not_settle_a_failed_one() {
        let [first, second] = [1, 2].map(|number| SegmentId { number, hash: [0; 16], size: 1 });
        let mut state = SharedState::default();
        state.record_archive_read(first, true);
        state.record_archive_read(second, false);
        assert!(state.may_be_archived(1) && !state.may_be_archived(2));
        state.record_archive_read(first, false);
        assert!(!state.may_be_archived(1));
    }

    /// Stores only the file of the inventory.
    struct InventoryFile(Mutex<Vec<u8>>);

    impl SegmentFiles for InventoryFile {
        fn allocate_segment(&self, _: u64, _: u64, _: bool) -> Result<(), CheckpointError> {
            Ok(())
        }

        fn read_blocks(&self, _: u64, _: Range<usize>) -> Result<Vec<u8>, CheckpointError> {
            Ok(lock(&self.0).clone())
        }

        fn write_blocks(
            &self,
            number: u64,
            first_block: usize,
            bytes: &[u8],
        ) -> Result<(), CheckpointError> {
            if number == INVENTORY_FILE_NUMBER {
                lock(&self.0)[first_block * BLOCK_SIZE..][..bytes.len()].copy_from_slice(bytes);
            }
            Ok(())
        }

        fn get_size(&self, _: u64) -> Result<u64, CheckpointError> {
            Ok(0)
        }

        fn delete_segment(&self, _: u64) -> Result<(), CheckpointError> {
            Ok(())
        }
    }

    #[test]
    fn file_below_the_deleted_segments_is_recorded_before_it_is_created() {
        let files = Arc::new(InventoryFile(vec![0; 2 * BLOCK_SIZE].into()));
        let open_store = || {
            TieredStore::open(Arc::new(MemoryChunkStore::default()), files.clone(), None).unwrap()
        };
        let store = open_store();
        store.lock_state().inventory.unlinked_end = 5;
        store.save_inventory().unwrap();

        store.write_segment(SegmentId::compute(None, b"content"), b"content", &mut drop).unwrap();

        assert_eq!(open_store().lock_state().inventory.unlinked_end, 0);
    }
}
