//! Read errors and wrong reads that change no stored byte.

use std::sync::Arc;

use vsrlog_checkpoint::checkpoint::{ChunkId, ChunkStore};
use vsrlog_format::types::Checksum;
use vsrlog_storage::memory_disk::{FaultProbabilities, MemoryDisk};
use vsrlog_storage::{
    Block, CHUNK_FILE_NAME, CHUNK_INDEX_FILE_NAMES, Disk, LogIterator, SUPERBLOCK_FILE_NAMES,
    Storage, StorageError, discard_unreadable_tail,
};

use crate::fixture::*;

const CHUNK: &[u8] = &[7; 5000];

/// A chunk, and a log of two segments whose last records follow the sync point.
fn create_directory() -> Fixture {
    let mut fixture = Fixture::new(create_options());
    fixture.storage.chunks.write_chunk(ChunkId::compute(CHUNK), CHUNK).unwrap();
    fixture.storage.chunks.sync_chunks().unwrap();
    for _ in 0..11 {
        fixture.append_entries(1, &[10, 5000]);
    }
    fixture
}

fn open_storage(fixture: &Fixture) -> Result<Storage, StorageError> {
    Storage::open(fixture.disk.clone(), &create_identity(), &fixture.options)
}

fn set_read_errors(disk: &MemoryDisk, read_error: f64) {
    disk.set_fault_probabilities(FaultProbabilities { read_error, ..Default::default() });
}

#[test]
fn random_read_errors_during_open_lose_nothing() {
    run_seeds(|seed| {
        let mut fixture = create_directory();
        fixture.disk.set_seed(seed);
        set_read_errors(&fixture.disk, [0.3, 0.5, 0.7, 0.9, 1.0][seed as usize % 5]);
        let result = open_storage(&fixture);
        assert!(matches!(result, Ok(_) | Err(StorageError::UnreadableBlock { .. })));

        set_read_errors(&fixture.disk, 0.0);
        let state = fixture.restart_and_compare();
        assert!(state.damaged_ranges.is_empty() && !state.durable_state.is_empty);
        assert!(fixture.storage.chunks.contains_chunk(ChunkId::compute(CHUNK)));
    });
}

#[test]
fn unreadable_files_fail_open_with_their_name() {
    for prefix in ["superblock-", "chunk-index-", "wal-"] {
        let fixture = create_directory();
        for (name, block) in fixture.disk.list_used_blocks() {
            if name.starts_with(prefix) {
                fixture.disk.mark_unreadable(&name, block);
            }
        }
        // A write would make the blocks readable for the second attempt.
        for _ in 0..2 {
            let message = open_storage(&fixture).err().expect("open fails").to_string();
            assert!(message.contains(prefix), "{message}");
        }
    }
}

#[test]
fn read_only_scans_do_not_end_at_an_unreadable_tail() {
    let mut fixture = create_directory();
    let name = fixture.locate_entry(22).file_name;
    (4..=6).for_each(|block| fixture.disk.mark_unreadable(&name, block));
    for open_log in [LogIterator::open, LogIterator::open_live] {
        let result = open_log(Arc::clone(&fixture.disk) as _);
        assert!(matches!(result, Err(StorageError::UnreadableBlock { .. })));
    }
}

#[test]
fn discarding_an_unreadable_tail_keeps_all_earlier_records() {
    let mut fixture = create_directory();
    let name = fixture.locate_entry(22).file_name;
    // This block is in an earlier record, which must stay repairable.
    fixture.disk.mark_unreadable(&name, 1);
    assert_eq!(discard_unreadable_tail(&*fixture.disk).unwrap(), 0);
    (4..=6).for_each(|block| fixture.disk.mark_unreadable(&name, block));
    assert!(matches!(open_storage(&fixture), Err(StorageError::UnreadableBlock { .. })));

    assert_eq!(discard_unreadable_tail(&*fixture.disk).unwrap(), 3);

    assert_eq!(open_storage(&fixture).unwrap().stored_state.head.op.0, 20);
    assert!(fixture.disk.read_blocks(&name, 1, &mut Block::allocate_zeroed(1)).is_err());
}

#[test]
fn any_one_bad_sector_after_a_crash_is_repairable() {
    let original = create_directory();
    for name in original.disk.list_files().unwrap() {
        for block in 0..original.disk.get_block_count(&name).unwrap() {
            let disk = MemoryDisk::clone(&original.disk);
            disk.mark_unreadable(&name, block);
            let mut fixture = original.open_copy(disk);
            assert_opened_log(&mut fixture.storage, &original.log);
            for ops in fixture.storage.stored_state.damaged_ranges.clone() {
                fixture.repair_entries(ops);
            }
            assert_eq!(fixture.restart_and_compare().damaged_ranges, []);
        }
    }
}

#[test]
fn unreadable_last_record_of_format_version_2_is_not_discarded() {
    let mut fixture = create_directory();
    fixture.erase_sync_marker();
    for name in SUPERBLOCK_FILE_NAMES {
        let mut copies = Block::allocate_zeroed(2);
        fixture.disk.read_blocks(name, 0, &mut copies).unwrap();
        for Block(bytes) in &mut copies {
            bytes[24] = 2;
            let size = u32::from_le_bytes(bytes[28..32].try_into().unwrap()) as usize;
            let checksum = Checksum::compute(&bytes[16..size]);
            bytes[..16].copy_from_slice(&checksum.0);
        }
        fixture.disk.write_blocks(name, 0, &copies).unwrap();
    }
    let (name, intact_copy) =
        (fixture.locate_entry(22).file_name, MemoryDisk::clone(&fixture.disk));
    for block in [4, 5] {
        fixture.disk.mark_unreadable(&name, block);
        assert!(matches!(open_storage(&fixture), Err(StorageError::UnreadableBlock { .. })));
        fixture.disk.restore_file(&name, &intact_copy);
    }
    assert_eq!(fixture.restart_and_compare().damaged_ranges, []);
}

#[test]
fn entry_that_was_misread_during_open_is_found_again() {
    let mut fixture = create_directory();
    let (name, intact_copy) = (fixture.locate_entry(1).file_name, MemoryDisk::clone(&fixture.disk));
    fixture.damage_body(1);
    assert_eq!(fixture.restart_and_compare().damaged_ranges, [to_op_range(1..=1)]);
    for expected_ops in [vec![1], vec![]] {
        for _ in 0..40 {
            fixture.storage.scrubber.run_step().unwrap();
            fixture.run_idle_steps();
        }
        assert_eq!(compare_entries(&mut fixture.storage.reader, &fixture.log), expected_ops);
        fixture.disk.restore_file(&name, &intact_copy);
    }
}

#[test]
fn chunk_that_was_misread_keeps_its_blocks() {
    let mut fixture = create_directory();
    let (id, intact_copy) = (ChunkId::compute(CHUNK), MemoryDisk::clone(&fixture.disk));
    fixture.disk.corrupt_block(CHUNK_FILE_NAME, fixture.storage.chunks.locate_chunk(id)[0]);
    fixture.storage.chunks.read_ranges(&[(id, 0..CHUNK.len())]).unwrap_err();
    assert!(!fixture.storage.chunks.contains_chunk(id));
    fixture.storage.chunks.sync_chunks().unwrap();

    fixture.disk.restore_file(CHUNK_FILE_NAME, &intact_copy);
    for _ in 0..2 {
        assert_eq!(fixture.storage.chunks.read_ranges(&[(id, 0..CHUNK.len())]).unwrap(), [CHUNK]);
        fixture.restart_storage();
    }
}

#[test]
fn repairs_take_no_space_while_all_reads_fail() {
    let mut fixture = create_directory();
    let log_size = fixture.storage.writer.get_log_size();
    set_read_errors(&fixture.disk, 1.0);
    for _ in 0..10 {
        fixture.repair_entries(to_op_range(1..=22));
    }
    assert_eq!(fixture.storage.writer.get_log_size(), log_size);

    // A bad sector at the end of the log does not prevent a repair.
    set_read_errors(&fixture.disk, 0.0);
    fixture.damage_body(1);
    let name = fixture.locate_entry(22).file_name;
    fixture.disk.mark_unreadable(&name, 6);
    fixture.repair_entries(to_op_range(1..=1));
    assert_eq!(fixture.restart_and_compare().damaged_ranges, []);
}

#[test]
fn misread_superblock_fails_open_and_is_not_overwritten() {
    for returns_zeros in [false, true] {
        let mut fixture = create_directory();
        let intact_copy = MemoryDisk::clone(&fixture.disk);
        for name in SUPERBLOCK_FILE_NAMES {
            match returns_zeros {
                true => fixture.disk.write_blocks(name, 0, &Block::allocate_zeroed(2)).unwrap(),
                false => (0..2).for_each(|block| fixture.disk.corrupt_block(name, block)),
            }
        }
        let write_count = fixture.disk.get_write_count();
        let message = open_storage(&fixture).err().expect("open fails").to_string();
        assert!(message.contains("no copy of the superblock"), "{message}");
        assert_eq!(fixture.disk.get_write_count(), write_count);

        SUPERBLOCK_FILE_NAMES.iter().for_each(|name| fixture.disk.restore_file(name, &intact_copy));
        assert!(!fixture.restart_and_compare().durable_state.is_empty);
    }
}

#[test]
fn misread_superblock_file_without_the_other_file_fails_open_and_is_not_overwritten() {
    for index in 0..2 {
        let (name, other_name) = (SUPERBLOCK_FILE_NAMES[index], SUPERBLOCK_FILE_NAMES[1 - index]);
        let mut fixture = create_directory();
        fixture.disk.delete_file(other_name).unwrap();
        let intact_copy = MemoryDisk::clone(&fixture.disk);
        (0..2).for_each(|block| fixture.disk.corrupt_block(name, block));
        let write_count = fixture.disk.get_write_count();
        let message = open_storage(&fixture).err().expect("open fails").to_string();
        assert!(message.contains("no copy of the superblock"), "{message}");
        assert_eq!(fixture.disk.get_write_count(), write_count);

        fixture.disk.restore_file(name, &intact_copy);
        assert!(!fixture.restart_and_compare().durable_state.is_empty);
    }
}

#[test]
fn repeatedly_torn_replacement_of_a_deleted_superblock_does_not_fail_open() {
    run_seeds(|seed| {
        let mut fixture = create_directory();
        SUPERBLOCK_FILE_NAMES.iter().for_each(|name| fixture.disk.delete_file(name).unwrap());
        fixture.disk.set_seed(seed);
        let mut rng = fastrand::Rng::with_seed(seed);
        for _ in 0..4 {
            fixture.disk.schedule_power_loss(rng.u64(..24));
            drop(open_storage(&fixture));
            fixture.disk.cut_power();
            fixture.disk.restore_power();
        }
        assert!(fixture.restart_storage().durable_state.is_empty);
    });
}

#[test]
fn repeatedly_torn_first_superblock_does_not_fail_open() {
    run_seeds(|seed| {
        let mut fixture = Fixture::new(create_options());
        fixture.disk.erase_files();
        fixture.disk.set_seed(seed);
        let mut rng = fastrand::Rng::with_seed(seed);
        for _ in 0..4 {
            fixture.disk.schedule_power_loss(rng.u64(..12));
            drop(open_storage(&fixture));
            fixture.disk.cut_power();
            fixture.disk.restore_power();
        }
        assert!(fixture.restart_storage().durable_state.is_empty);
    });
}

/// Restarts with both copies of the first index page invalid. A second call of [`flip_index_bits`] ends the fault.
fn create_misread_index() -> Fixture {
    let mut fixture = create_directory();
    flip_index_bits(&fixture.disk);
    fixture.restart_storage();
    assert!(!fixture.storage.chunks.contains_chunk(ChunkId::compute(CHUNK)));
    fixture
}

fn flip_index_bits(disk: &MemoryDisk) {
    for name in CHUNK_INDEX_FILE_NAMES {
        let mut blocks = Block::allocate_zeroed(1);
        disk.read_blocks(name, 0, &mut blocks).unwrap();
        blocks[0].0[100] ^= 1;
        disk.write_blocks(name, 0, &blocks).unwrap();
    }
}

#[test]
fn misread_index_page_keeps_its_chunks_until_it_is_read_again() {
    for is_restarted in [false, true] {
        let mut fixture = create_misread_index();
        let contents = [CHUNK, &[8; 5000]];
        let ids = contents.map(ChunkId::compute);
        fixture.storage.chunks.write_chunk(ids[1], contents[1]).unwrap();
        fixture.storage.chunks.retain_chunks(&ids.into()).unwrap();
        fixture.storage.scrubber.run_step().unwrap();

        flip_index_bits(&fixture.disk);
        if is_restarted {
            fixture.restart_storage();
        }
        for _ in 0..40 {
            fixture.storage.scrubber.run_step().unwrap();
        }
        for bytes in [[9; 5000], [10; 5000]] {
            let chunks = &fixture.storage.chunks;
            chunks.sync_chunks().unwrap();
            chunks.write_chunk(ChunkId::compute(&bytes), &bytes).unwrap();
            assert_eq!(ids.map(|id| chunks.read_chunk(id).unwrap()), contents);
            fixture.restart_storage();
        }
    }
}

#[test]
fn index_page_that_is_misread_as_zeros_keeps_the_chunks_of_the_checkpoint() {
    for other_copy_byte in [0, 1] {
        let mut fixture = create_directory();
        let content = create_checkpoint(&fixture.log).head.checksum.0;
        let root = ChunkId::compute(&content);
        fixture.storage.chunks.write_chunk(root, &content).unwrap();
        fixture.storage.chunks.sync_chunks().unwrap();
        fixture.save_checkpoint(fixture.log.len()).unwrap();
        let mut page = Block::allocate_zeroed(1);
        fixture.disk.read_blocks(CHUNK_INDEX_FILE_NAMES[0], 0, &mut page).unwrap();
        for (name, byte) in CHUNK_INDEX_FILE_NAMES.into_iter().zip([0, other_copy_byte]) {
            fixture.disk.write_blocks(name, 0, &[Block([byte; 4096])]).unwrap();
        }
        fixture.restart_storage();
        fixture.storage.scrubber.run_step().unwrap();
        fixture.storage.chunks.write_chunk(ChunkId::compute(&[8; 9000]), &[8; 9000]).unwrap();
        fixture.storage.chunks.sync_chunks().unwrap();

        fixture.disk.write_blocks(CHUNK_INDEX_FILE_NAMES[0], 0, &page).unwrap();
        for _ in 0..40 {
            fixture.storage.scrubber.run_step().unwrap();
        }
        assert_eq!(fixture.storage.chunks.read_chunk(ChunkId::compute(CHUNK)).unwrap(), CHUNK);
        assert_eq!(fixture.storage.chunks.read_chunk(root).unwrap(), content[..]);
    }
}

#[test]
fn index_page_that_is_misread_as_zeros_keeps_its_chunks_while_the_manifest_is_unreadable() {
    let mut fixture = create_directory();
    let root_content = create_checkpoint(&fixture.log).head.checksum.0.to_vec();
    let root = ChunkId::compute(&root_content);
    // These fill the first page of the index, which has the root, and a part of the second.
    let contents = Vec::from_iter((0..100).map(|seed| create_bytes(seed, 100)));
    for content in [&root_content].into_iter().chain(&contents) {
        fixture.storage.chunks.write_chunk(ChunkId::compute(content), content).unwrap();
    }
    fixture.storage.chunks.sync_chunks().unwrap();
    fixture.save_checkpoint(fixture.log.len()).unwrap();
    let mut page = Block::allocate_zeroed(1);
    fixture.disk.read_blocks(CHUNK_INDEX_FILE_NAMES[0], 1, &mut page).unwrap();
    for name in CHUNK_INDEX_FILE_NAMES {
        fixture.disk.write_blocks(name, 1, &Block::allocate_zeroed(1)).unwrap();
    }
    fixture.disk.mark_unreadable(CHUNK_FILE_NAME, fixture.storage.chunks.locate_chunk(root)[0]);
    fixture.restart_storage();
    assert!(!fixture.storage.chunks.locate_chunk(root).is_empty(), "the root is listed");
    fixture.storage.chunks.write_chunk(ChunkId::compute(&[8; 9000]), &[8; 9000]).unwrap();
    fixture.storage.chunks.sync_chunks().unwrap();

    fixture.disk.write_blocks(CHUNK_INDEX_FILE_NAMES[0], 1, &page).unwrap();
    fixture.restart_storage();
    for content in contents {
        assert_eq!(fixture.storage.chunks.read_chunk(ChunkId::compute(&content)).unwrap(), content);
    }
}

#[test]
fn damaged_index_page_frees_its_blocks_once_its_chunks_are_stored_again() {
    let fixture = create_misread_index();
    let (chunks, id) = (&fixture.storage.chunks, ChunkId::compute(CHUNK));
    chunks.write_chunk(id, CHUNK).unwrap();
    chunks.retain_chunks(&[id].into()).unwrap();
    // Only the 16 blocks that were quarantined have room for these 15.
    let bytes = [8; 60_000];
    chunks.write_chunk(ChunkId::compute(&bytes), &bytes).unwrap();
    assert_eq!(chunks.locate_chunk(ChunkId::compute(&bytes))[0], 0);
}

#[test]
fn two_bad_sectors_fail_open_only_if_they_hide_an_index_page_or_the_end_of_the_log() {
    let mut original = create_directory();
    let last_name = original.locate_entry(22).file_name;
    let mut blocks = original.disk.list_used_blocks();
    blocks.sort();
    for (index, first) in blocks.iter().enumerate() {
        for second in &blocks[index + 1..] {
            let disk = MemoryDisk::clone(&original.disk);
            [first, second].iter().for_each(|(name, block)| disk.mark_unreadable(name, *block));
            // Blocks 4 and 5 hold the last record, and block 6 its sync marker.
            let hides_log_end = [&first.0, &second.0] == [&last_name; 2]
                && matches!((first.1, second.1), (4 | 5, 6));
            let hides_index_page = [&first.0, &second.0] == CHUNK_INDEX_FILE_NAMES;
            let result = Storage::open(Arc::new(disk), &create_identity(), &original.options);
            assert_eq!(result.is_err(), hides_log_end || hides_index_page, "{first:?}, {second:?}");
            if let Ok(mut storage) = result {
                assert_opened_log(&mut storage, &original.log);
            }
        }
    }
}
