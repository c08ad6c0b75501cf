//! Repeats the writes that a journal holds for the data directories with a marker.
//!
//! Only one batch is in flight at a time, so a missing batch before an intact one is damage. The last batch may be torn.
//! Its loss by damage is harmless too: it has only the last write of each directory, and nothing is acknowledged before
//! a second write.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::format::{
    Batch, Entry, HEADER_COPY_COUNT, Marker, Ring, format_file_name, parse_file_name,
};
use crate::disk::{
    Block, Disk, count_blocks, delete_if_present, list_files, read_surviving_blocks,
};
use crate::error::StorageError;
use crate::superblock::SuperblockFiles;

/// The name under which the last damaged journal is kept.
const DAMAGED_FILE_NAME: &str = "journal-damaged";

/// The content of a journal's file, which is empty if the file is missing.
struct JournalContent {
    id: u64,
    blocks: Vec<Block>,
    unreadable_blocks: Vec<u64>,
}

/// What a journal holds for each lease.
#[derive(Default)]
struct ReplayPlan<'a> {
    /// Without those before a lost one, which might overwrite what has reached the file since.
    entries: BTreeMap<u64, Vec<Entry<'a>>>,
    /// The leases that have lost an entry.
    damaged_lease_ids: BTreeSet<u64>,
    /// Whether any lease may have.
    has_unknown_loss: bool,
}

impl JournalContent {
    fn read_file(node_disk: &dyn Disk, id: u64) -> Result<Self, StorageError> {
        let name = format_file_name(id);
        let mut blocks = Block::allocate_zeroed(count_blocks(node_disk, &name)? as usize);
        let unreadable_blocks = match blocks.is_empty() {
            true => Vec::new(),
            false => read_surviving_blocks(node_disk, &name, 0, &mut blocks)?,
        };
        Ok(Self { id, blocks, unreadable_blocks })
    }

    fn decode_batch(&self, file_block: u64) -> Option<Batch<'_>> {
        Batch::decode(self.id, self.blocks.get(file_block as usize..)?)
    }

    fn create_plan(&self) -> ReplayPlan<'_> {
        let mut plan = ReplayPlan::default();
        let headers = (0..HEADER_COPY_COUNT).filter_map(|index| self.decode_batch(index));
        let Some((mut position, ring)) = (headers.map(|copy| copy.header))
            .map(|header| (header.position, Ring { block_count: header.ring_block_count }))
            .max_by_key(|&(position, _)| position)
            .filter(|(_, ring)| ring.count_file_blocks() == self.blocks.len() as u64)
        else {
            return ReplayPlan { has_unknown_loss: true, ..plan };
        };
        let mut batches = Vec::from_iter(
            (HEADER_COPY_COUNT..self.blocks.len() as u64)
                .filter_map(|file_block| self.decode_batch(file_block))
                .filter(|batch| batch.header.position >= position),
        );
        batches.sort_by_key(|batch| batch.header.position);
        batches.dedup_by_key(|batch| batch.header.position);
        for batch in batches {
            let has_gap = batch.header.position != position;
            if has_gap && batch.header.previous_position == position {
                for lease_id in batch.iter_previous_lease_ids() {
                    plan.entries.remove(&lease_id);
                    plan.damaged_lease_ids.insert(lease_id);
                }
            } else if has_gap {
                plan.entries.clear();
                plan.has_unknown_loss = true;
            }
            for entry in batch.iter_entries() {
                plan.entries.entry(entry.get_lease_id()).or_default().push(entry);
            }
            position = ring.find_next_position(batch.header.position, batch.count_blocks());
        }
        // Two unreadable blocks where the next batches would be may hide a record and its sync marker.
        let tail_start = ring.to_file_block(position);
        let tail = tail_start..tail_start + ring.get_max_batch_block_count();
        if self.unreadable_blocks.iter().filter(|block| tail.contains(block)).count() > 1 {
            plan.entries.clear();
            plan.has_unknown_loss = true;
        }
        plan
    }
}

impl ReplayPlan<'_> {
    /// Returns whether writes of the directory are lost. It may be repeated after an error.
    fn replay_lease(&self, disk: &dyn Disk, marker: Marker) -> Result<bool, StorageError> {
        let mut is_damaged =
            self.has_unknown_loss || self.damaged_lease_ids.contains(&marker.lease_id);
        let mut block_counts = BTreeMap::new();
        for name in list_files(disk)?.iter().filter(|name| super::is_log_file(name)) {
            block_counts.insert(name.clone(), count_blocks(disk, name)?);
        }
        for entry in self.entries.get(&marker.lease_id).into_iter().flatten() {
            let (first_block, blocks) = (entry.get_first_block(), entry.decode_blocks());
            let end_block = first_block + blocks.len() as u64;
            if block_counts.get(entry.name).is_some_and(|&block_count| end_block <= block_count) {
                disk.write_unsynced_blocks(entry.name, first_block, &blocks)
                    .map_err(StorageError::from_io("write", entry.name))?;
            } else {
                is_damaged = true;
            }
        }
        for name in block_counts.keys() {
            disk.sync_file(name).map_err(StorageError::from_io("sync", name))?;
        }
        if is_damaged {
            mark_as_empty(disk)?;
        }
        let name = marker.to_file_name();
        delete_if_present(disk, &name).map_err(StorageError::from_io("delete", &name))?;
        Ok(is_damaged)
    }
}

/// Makes the replica recover from its peers before it votes. It keeps its log.
fn mark_as_empty(disk: &dyn Disk) -> Result<(), StorageError> {
    let (mut files, superblock) = SuperblockFiles::read_copies(disk)?;
    let Some(mut superblock) = superblock else { return files.check_readable() };
    superblock.state.is_empty = true;
    files.write_copies(disk, &superblock)
}

fn find_marker(disk: &dyn Disk) -> Result<Option<Marker>, StorageError> {
    Ok(list_files(disk)?.iter().find_map(|name| Marker::from_file_name(name)))
}

/// Returns the name of the journal without which the directory `disk` may lack acknowledged writes.
pub(crate) fn find_required_journal(disk: &dyn Disk) -> Result<Option<String>, StorageError> {
    Ok(find_marker(disk)?.map(|marker| format_file_name(marker.journal_id)))
}

/// Completes the locked data directory `disk` from its journal in `node_disk`, if it has a marker. If writes are lost,
/// because the journal is damaged or missing, it marks the replica as empty and returns true.
pub fn recover_directory(node_disk: &dyn Disk, disk: &dyn Disk) -> Result<bool, StorageError> {
    let Some(marker) = find_marker(disk)? else { return Ok(false) };
    JournalContent::read_file(node_disk, marker.journal_id)?
        .create_plan()
        .replay_lease(disk, marker)
}

/// Does the same for all data directories of a node, reads each journal once, and then deletes it.
///
/// `open_directory` opens and locks the one with an index, and `report_result` receives its result. After an error of a
/// directory, the journal is kept, so that [`recover_directory`] can repeat the attempt.
pub fn recover_directories(
    node_disk: &dyn Disk,
    directory_count: usize,
    open_directory: impl Fn(usize) -> Result<Arc<dyn Disk>, StorageError>,
    mut report_result: impl FnMut(usize, Result<bool, StorageError>),
) -> Result<(), StorageError> {
    let ids =
        Vec::from_iter(list_files(node_disk)?.iter().filter_map(|name| parse_file_name(name)));
    for id in ids {
        let content = JournalContent::read_file(node_disk, id)?;
        let (plan, mut has_failed, mut has_loss) = (content.create_plan(), false, false);
        for index in 0..directory_count {
            let result = open_directory(index).and_then(|disk| match find_marker(&*disk)? {
                Some(marker) if marker.journal_id == id => plan.replay_lease(&*disk, marker),
                _ => Ok(false),
            });
            has_failed |= result.is_err();
            has_loss |= matches!(result, Ok(true));
            report_result(index, result);
        }
        let name = format_file_name(id);
        let result = match (has_failed, has_loss) {
            (true, _) => Ok(()),
            (false, true) => node_disk.rename_file(&name, DAMAGED_FILE_NAME),
            (false, false) => node_disk.delete_file(&name),
        };
        result.map_err(StorageError::from_io("remove", &name))?;
    }
    Ok(())
}
