//! The segments of the history: on enough disks, and freed only when that is allowed.
//!
//! A replica *owns* a segment from when it has written all of it. If its disk is erased, it goes on owning
//! the segment until it installs a checkpoint without it, because until then it is a failed replica that
//! the quorum allows for. No installation may leave a segment with fewer owners than a replication quorum.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Mutex};

use vsrlog_checkpoint::checkpoint::CheckpointError;
use vsrlog_checkpoint::history_store::{
    INVENTORY_FILE_NUMBER, STAGED_FILE_FLAG, SegmentFiles, SegmentId,
};
use vsrlog_format::types::ReplicaId;
use vsrlog_storage::BLOCK_SIZE;

use crate::network::Node;

/// The history of one checkpoint.
#[derive(Clone, Debug, Default)]
pub(crate) struct SegmentList {
    /// Those that are not deleted.
    pub(crate) segments: Vec<SegmentId>,
    pub(crate) deleted_end: u64,
    pub(crate) first_resident_number: u64,
}

/// What one disk has been asked to do with the files of segments.
#[derive(Default)]
pub(crate) struct FileActivity {
    unwritten_blocks: BTreeMap<u64, BTreeSet<usize>>,
    owned_numbers: BTreeSet<u64>,
    once_owned_numbers: BTreeSet<u64>,
    /// Those that the disk owned when it was erased.
    erased_numbers: BTreeSet<u64>,
    /// Those that were deleted since the last check.
    freed_numbers: Vec<u64>,
    /// Those whose allocation has succeeded, and that must therefore exist after any crash.
    pub(crate) allocated_numbers: BTreeSet<u64>,
    /// Whether the replica has begun to save a checkpoint after a state transfer, which alone may omit segments.
    pub(crate) has_transferred: bool,
}

impl FileActivity {
    pub(crate) fn record_erasure(&mut self) {
        self.erased_numbers.append(&mut self.owned_numbers);
        self.unwritten_blocks.clear();
        self.allocated_numbers.clear();
    }

    /// An old copy of the disk, which has the files `numbers`, can bring back what was erased.
    pub(crate) fn record_rollback(&mut self, numbers: &[u64]) {
        self.allocated_numbers.clear();
        self.owned_numbers
            .extend(numbers.iter().filter(|number| self.once_owned_numbers.contains(number)));
    }

    pub(crate) fn record_installation(&mut self, list: &SegmentList) {
        self.erased_numbers.retain(|&number| list.segments.iter().all(|id| id.number != number));
    }

    pub(crate) fn has_written(&self, number: u64) -> bool {
        self.owned_numbers.contains(&number)
    }

    pub(crate) fn is_owner(&self, number: u64) -> bool {
        self.owned_numbers.contains(&number) || self.erased_numbers.contains(&number)
    }

    /// Checks the deletions of `replica`, whose saved checkpoint has `list`. Another replica's may have
    /// deleted the segments below `deleted_end`.
    pub(crate) fn check_freed_files(
        &mut self,
        replica: ReplicaId,
        list: &SegmentList,
        deleted_end: u64,
        verified_numbers: &BTreeSet<u64>,
    ) {
        let name = Node::from(replica);
        for number in self.freed_numbers.drain(..).filter(|&number| number >= list.deleted_end) {
            assert!(
                number < list.first_resident_number,
                "{name} frees the resident segment {number}"
            );
            assert!(
                number < deleted_end || verified_numbers.contains(&number),
                "{name} frees segment {number}, which it has not read from the archive"
            );
        }
    }
}

/// Passes every call to `files`, and records it.
pub(crate) struct ObservedFiles {
    pub(crate) files: Arc<dyn SegmentFiles>,
    pub(crate) activity: Arc<Mutex<FileActivity>>,
}

impl ObservedFiles {
    fn record_activity(&self, number: u64, record: impl FnOnce(&mut FileActivity)) {
        if number != INVENTORY_FILE_NUMBER {
            record(&mut self.activity.lock().expect("a violation ends the simulation"));
        }
    }
}

impl SegmentFiles for ObservedFiles {
    fn allocate_segment(
        &self,
        number: u64,
        size: u64,
        may_use_reserve: bool,
    ) -> Result<(), CheckpointError> {
        self.record_activity(number, |activity| {
            let list_blocks = || (0..size as usize / BLOCK_SIZE).collect();
            activity.unwritten_blocks.entry(number).or_insert_with(list_blocks);
        });
        self.files.allocate_segment(number, size, may_use_reserve)?;
        if number < STAGED_FILE_FLAG {
            self.record_activity(number, |activity| _ = activity.allocated_numbers.insert(number));
        }
        Ok(())
    }

    fn read_blocks(&self, number: u64, blocks: Range<usize>) -> Result<Vec<u8>, CheckpointError> {
        self.files.read_blocks(number, blocks)
    }

    fn has_read_errors(&self) -> bool {
        self.files.has_read_errors()
    }

    /// A write that fails may have taken effect, so it counts too.
    fn write_blocks(
        &self,
        number: u64,
        first_block: usize,
        bytes: &[u8],
    ) -> Result<(), CheckpointError> {
        self.record_activity(number, |activity| {
            let Some(unwritten) = activity.unwritten_blocks.get_mut(&number) else { return };
            let blocks = first_block..first_block + bytes.len() / BLOCK_SIZE;
            unwritten.retain(|index| !blocks.contains(index));
            if unwritten.is_empty() {
                activity.owned_numbers.insert(number & !STAGED_FILE_FLAG);
                activity.once_owned_numbers.insert(number & !STAGED_FILE_FLAG);
            }
        });
        self.files.write_blocks(number, first_block, bytes)
    }

    fn get_size(&self, number: u64) -> Result<u64, CheckpointError> {
        self.files.get_size(number)
    }

    fn delete_segment(&self, number: u64) -> Result<(), CheckpointError> {
        if number < STAGED_FILE_FLAG && self.files.get_size(number)? > 0 {
            self.record_activity(number, |activity| activity.freed_numbers.push(number));
        }
        self.record_activity(number, |activity| _ = activity.allocated_numbers.remove(&number));
        self.files.delete_segment(number)
    }
}
