//! The files of the history under power loss and damage.

use std::sync::Arc;

use vsrlog_checkpoint::checkpoint::{
    Checkpoint, CheckpointError, CheckpointWriter, ChunkId, ChunkStore,
};
use vsrlog_checkpoint::history_store::{HistoryLimits, TieredStore};
use vsrlog_format::quorum::Membership;
use vsrlog_format::types::{Epoch, ReplicaId};
use vsrlog_storage::format_history_file_name;
use vsrlog_storage::memory_disk::MemoryDisk;
use vsrlog_storage::{BLOCK_SIZE, ReplicaIdentity, Storage, StorageOptions};

const CHUNKS_PER_CHECKPOINT: u64 = 5;

fn open_store(disk: &Arc<MemoryDisk>) -> Arc<TieredStore> {
    let membership = Membership::new(Epoch(0), vec![0]).unwrap();
    let identity = ReplicaIdentity { cluster: 7.into(), replica: ReplicaId(0), membership };
    let options = StorageOptions { segment_size: 64 << 10, ..Default::default() };
    let storage = Storage::open(disk.clone(), &identity, &options).unwrap();
    Arc::new(TieredStore::open(storage.chunks, storage.segments, None).unwrap())
}

fn create_chunk(index: u64) -> Vec<u8> {
    (0..index % 7 * 500).flat_map(|word| (index << 32 | word).to_le_bytes()).collect()
}

fn write_checkpoint(
    previous: &Checkpoint,
    number: u64,
) -> Result<(Checkpoint, ChunkId), CheckpointError> {
    let mut writer = CheckpointWriter::new(previous);
    writer.set_history_limits(HistoryLimits {
        segment_bytes: 30_000,
        node_item_count: 3,
        root_item_count: 3,
    });
    for index in number * CHUNKS_PER_CHECKPOINT..(number + 1) * CHUNKS_PER_CHECKPOINT {
        writer.write_history_chunk(index.into(), index, &create_chunk(index))?;
    }
    writer.finish_checkpoint()
}

fn check_chunks(
    store: &Arc<TieredStore>,
    root: ChunkId,
    checkpoint_count: u64,
) -> Result<(), CheckpointError> {
    let history = Checkpoint::open(store.clone(), root)?.get_history();
    for index in 0..checkpoint_count * CHUNKS_PER_CHECKPOINT {
        let (chunk, expected) = (history.find_chunk(index.into())?.unwrap(), create_chunk(index));
        assert!(history.read_chunk(&chunk)? == expected, "chunk {index} is wrong");
        let range = expected.len() / 3..expected.len() / 2;
        assert!(history.read_ranges(&[(chunk, range.clone())])?[0] == expected[range]);
    }
    Ok(())
}

#[test]
fn finished_checkpoint_survives_a_power_loss_at_any_point_of_the_next_and_of_a_rewrite() {
    let disk = Arc::new(MemoryDisk::new(1));
    let first_root = write_checkpoint(&Checkpoint::new(open_store(&disk)), 0).unwrap().1;
    let mut finished_count = 0;
    for (operation_count, seed) in (0..70).flat_map(|count| (0..4).map(move |seed| (count, seed))) {
        let disk = Arc::new(MemoryDisk::clone(&disk));
        disk.set_seed(seed);
        let previous = Checkpoint::open(open_store(&disk), first_root).unwrap();
        disk.schedule_power_loss(operation_count);
        let finished_root = write_checkpoint(&previous, 1).ok().map(|(_, root)| root);
        finished_count += u32::from(write_checkpoint(&previous, 1).is_ok());
        disk.cut_power();
        disk.restore_power();

        let store = open_store(&disk);
        check_chunks(&store, first_root, 1).unwrap();
        finished_root.into_iter().for_each(|root| check_chunks(&store, root, 2).unwrap());
        let previous = Checkpoint::open(store.clone(), first_root).unwrap();
        check_chunks(&store, write_checkpoint(&previous, 1).unwrap().1, 2).unwrap();
    }
    assert!((1..210).contains(&finished_count), "{finished_count} runs had no power loss");
}

#[test]
fn history_of_a_copied_directory_is_durable_after_opening() {
    let original = Arc::new(MemoryDisk::new(1));
    let first = write_checkpoint(&Checkpoint::new(open_store(&original)), 0).unwrap().0;
    let root = write_checkpoint(&first, 1).unwrap().1;
    for seed in 0..8 {
        let disk = Arc::new(original.copy_without_sync());
        disk.set_seed(seed);
        open_store(&disk);

        disk.cut_power();
        disk.restore_power();

        check_chunks(&open_store(&disk), root, 2).unwrap();
    }
}

#[test]
fn damage_to_any_block_is_detected_and_repaired_with_one_block_from_a_peer() {
    let peer_disk = Arc::new(MemoryDisk::new(1));
    let peer = open_store(&peer_disk);
    let first = write_checkpoint(&Checkpoint::new(peer.clone()), 0).unwrap().0;
    let root = write_checkpoint(&first, 1).unwrap().1;
    let mut blocks = peer_disk.list_used_blocks();
    blocks.retain(|(name, _)| *name == format_history_file_name(0));
    assert!(blocks.len() > 5);
    for ((name, index), kind) in
        blocks.iter().flat_map(|block| (0..2).map(move |kind| (block, kind)))
    {
        let disk = Arc::new(MemoryDisk::clone(&peer_disk));
        match kind {
            0 => disk.flip_bit(name, *index as usize * BLOCK_SIZE + 2_000),
            _ => disk.mark_unreadable(name, *index),
        }
        let store = open_store(&disk);
        let Err(CheckpointError::Unavailable(block_range)) = check_chunks(&store, root, 2) else {
            panic!("the damage to block {index} is not detected");
        };
        assert_eq!(block_range.size, BLOCK_SIZE as u64);

        store.write_chunk(block_range, &peer.read_chunk(block_range).unwrap()).unwrap();
        disk.cut_power();
        disk.restore_power();
        check_chunks(&open_store(&disk), root, 2).unwrap();
    }
}

#[test]
fn opening_takes_as_many_disk_calls_after_many_segments_as_after_one() {
    let count_calls = |checkpoint_count| {
        let disk = Arc::new(MemoryDisk::new(1));
        let mut checkpoint = Checkpoint::new(open_store(&disk));
        for number in 0..checkpoint_count {
            checkpoint = write_checkpoint(&checkpoint, number).unwrap().0;
        }
        let disk = Arc::new(disk.copy_without_sync());
        open_store(&disk);
        let first_count = disk.get_operation_count();
        open_store(&disk);
        disk.get_operation_count() - first_count
    };
    assert_eq!(count_calls(1), count_calls(12));
}
