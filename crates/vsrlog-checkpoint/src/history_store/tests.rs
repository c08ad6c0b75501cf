//! The deletions of the local worker.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use super::inventory::SegmentInventory;
use super::store::lock;
use super::*;
use crate::checkpoint::block::BLOCK_SIZE;
use crate::checkpoint::{Checkpoint, CheckpointError, CheckpointWriter, MemoryChunkStore};

#[derive(Default)]
pub(super) struct MemoryFiles(pub(super) Mutex<BTreeMap<u64, Vec<u8>>>);

impl SegmentFiles for MemoryFiles {
    fn allocate_segment(&self, number: u64, size: u64, _: bool) -> Result<(), CheckpointError> {
        lock(&self.0).entry(number).or_default().resize(size as usize, 0);
        Ok(())
    }

    fn read_blocks(&self, number: u64, blocks: Range<usize>) -> Result<Vec<u8>, CheckpointError> {
        let mut file = lock(&self.0).get(&number).cloned().unwrap_or_default();
        file.resize(blocks.end * BLOCK_SIZE, 0);
        Ok(file.split_off(blocks.start * BLOCK_SIZE))
    }

    fn write_blocks(
        &self,
        number: u64,
        first_block: usize,
        bytes: &[u8],
    ) -> Result<(), CheckpointError> {
        if let Some(file) = lock(&self.0).get_mut(&number) {
            file[first_block * BLOCK_SIZE..][..bytes.len()].copy_from_slice(bytes);
        }
        Ok(())
    }

    fn get_size(&self, number: u64) -> Result<u64, CheckpointError> {
        Ok(lock(&self.0).get(&number).map_or(0, |file| file.len() as u64))
    }

    fn delete_segment(&self, number: u64) -> Result<(), CheckpointError> {
        let (_, saved) = SegmentInventory::decode(&self.read_blocks(INVENTORY_FILE_NUMBER, 0..2)?);
        assert!(!saved.is_local(number), "the saved inventory lists segment {number}");
        lock(&self.0).remove(&number);
        Ok(())
    }
}

struct Fixture {
    store: Arc<TieredStore>,
    files: Arc<MemoryFiles>,
    checkpoint: Checkpoint,
}

impl Fixture {
    /// Creates a history with the released stamps 1 to 4, each in a segment of its own.
    fn new() -> Self {
        let (chunks, files) = (MemoryChunkStore::default(), Arc::new(MemoryFiles::default()));
        let store = Arc::new(TieredStore::open(Arc::new(chunks), files.clone(), None).unwrap());
        let mut fixture = Self { checkpoint: Checkpoint::new(store.clone()), store, files };
        for stamp in 1..=4 {
            fixture.write_checkpoint(|writer| {
                writer.write_history_chunk(stamp.into(), stamp, b"content").unwrap();
                writer.release_history_before(stamp + 1);
            });
        }
        assert_eq!(fixture.run_worker(0).complete_end, 4);
        fixture
    }

    fn write_checkpoint(&mut self, change: impl FnOnce(&mut CheckpointWriter)) {
        let mut writer = CheckpointWriter::new(&self.checkpoint);
        change(&mut writer);
        self.checkpoint = writer.finish_checkpoint().unwrap().0;
    }

    /// Runs the local worker of a replica with a full disk until it is idle.
    fn run_worker(&self, unapplied_deleted_end: u64) -> HistorySummary {
        let command = HistoryCommand {
            worker_id: HistoryWorkerId::Local,
            root: self.checkpoint.get_history().root,
            budget_bytes: None,
            is_primary: false,
            archive_hint: HistorySummary::default(),
            is_archive_ahead: false,
            peer_damaged_object_end: 0,
            deleted_end: 0,
            unapplied_deleted_end,
            first_peer_number: None,
            peer_unverified_end: 0,
            has_archive_error: false,
            is_disk_full: true,
            may_scrub: false,
            copy_check: None,
            has_fetch_failed: false,
            lost_number: None,
            confirmed_losses: Default::default(),
        };
        let mut worker = HistoryWorker::new(self.store.clone());
        let mut events = (0..100).map(|_| worker.handle_command(&command, &mut drop, &mut drop));
        events.find(|event| event.outcome == StepOutcome::Idle).unwrap().report.unwrap().0
    }
}

#[test]
fn file_is_deleted_only_after_the_saved_inventory_has_dropped_it() {
    let mut fixture = Fixture::new();
    fixture.write_checkpoint(|writer| writer.delete_history_before(3));

    // `MemoryFiles::delete_segment` checks the order.
    assert_eq!(fixture.run_worker(0).deleted_end, 2);

    assert_eq!([0, 1].map(|number| fixture.files.get_size(number)), [Ok(0), Ok(0)]);
}

#[test]
fn adopted_deletion_counts_only_once_the_own_checkpoint_has_all_of_it() {
    let mut fixture = Fixture::new();
    let summary = fixture.run_worker(2);
    assert_eq!((summary.deleted_end, summary.get_computed_deleted_end()), (2, 0));
    let reopened =
        TieredStore::open(Arc::new(MemoryChunkStore::default()), fixture.files.clone(), None);
    assert_eq!(reopened.unwrap().lock_state().inventory.adopted_stamp, 3);

    for (stamp, expected_end) in [(2, 0), (3, 2), (4, 3)] {
        fixture.write_checkpoint(|writer| writer.delete_history_before(stamp));
        assert_eq!(fixture.run_worker(0).get_computed_deleted_end(), expected_end);
    }
}
