//! Read errors and wrong reads that change no stored byte.

use std::sync::Arc;

use vsrlog_core::checkpoint::{ChunkId, ChunkStore};
use vsrlog_core::types::Checksum;
use vsrlog_storage::memory_disk::{FaultProbabilities, MemoryDisk};
use vsrlog_storage::{
    Block, CHUNK_FILE_NAME, Disk, LogIterator, SUPERBLOCK_FILE_NAMES, Storage, StorageError,
};

use crate::fixture::*;

const CHUNK: &[u8] = &[7; 5000];

/// A chunk, and a log of two segments whose last records follow the anchor.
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
