//! Formatting, identity checks and the frozen format.

use std::sync::Arc;

use vsrlog_checkpoint::checkpoint::{ChunkId, ChunkStore};
use vsrlog_format::quorum::{Membership, MembershipRecord};
use vsrlog_format::storage::{DurableState, StoredState, WriteCommand, WriteOperation};
use vsrlog_format::types::{Checksum, Epoch, ReplicaId, View};
use vsrlog_storage::memory_disk::MemoryDisk;
use vsrlog_storage::{
    Block, Disk, LogIterator, ReplicaIdentity, SUPERBLOCK_FILE_NAMES, Storage, StorageError,
    StorageOptions, format_directory,
};
use zerocopy::IntoBytes;

use crate::fixture::*;

/// Returns the message with which opening fails, and asserts that nothing was written.
fn get_open_error(disk: &Arc<MemoryDisk>, identity: &ReplicaIdentity) -> String {
    let write_count = disk.get_write_count();
    let error = Storage::open(disk.clone(), identity, &create_options()).err().unwrap();
    assert_eq!(disk.get_write_count(), write_count);
    error.to_string()
}

#[test]
fn initial_replacement_and_erased_directories_differ_only_in_the_empty_mark() {
    assert_eq!(Fixture::new(create_options()).storage.stored_state, StoredState::default());

    let durable_state = DurableState { is_empty: true, ..DurableState::default() };
    let expected = StoredState { durable_state, ..StoredState::default() };
    let mut fixture = Fixture::new(create_options());
    fixture.append_entries(1, &[10]);
    fixture.disk.erase_files();
    assert_eq!(fixture.restart_storage(), expected);
    assert_eq!(fixture.restart_storage(), expected);

    fixture.disk.erase_files();
    format_directory(&*fixture.disk, &create_identity(), durable_state).unwrap();
    assert_eq!(fixture.restart_storage(), expected);
}

#[test]
fn formatting_refuses_a_used_directory() {
    let disk = Fixture::new(create_options()).disk;
    let error = format_directory(&*disk, &create_identity(), DurableState::default()).unwrap_err();
    assert!(matches!(error, StorageError::AlreadyFormatted(_)));
}

#[test]
fn iterator_refuses_an_unformatted_directory() {
    let result = LogIterator::open(Arc::new(MemoryDisk::new(0)));
    assert!(matches!(result, Err(StorageError::NotFormatted)));
}

#[test]
fn directory_of_another_owner_is_refused_even_without_a_superblock() {
    let mut fixture = Fixture::new(create_options());
    fixture.append_entries(1, &[10]);
    for _ in 0..2 {
        let identity = ReplicaIdentity { cluster: 8.into(), ..create_identity() };
        assert!(get_open_error(&fixture.disk, &identity).contains("belongs to cluster"));
        let identity = ReplicaIdentity { replica: ReplicaId(3), ..create_identity() };
        assert!(get_open_error(&fixture.disk, &identity).contains("replica 2, not to replica 3"));
        SUPERBLOCK_FILE_NAMES.into_iter().for_each(|name| fixture.disk.remove_file(name));
    }
}

#[test]
fn saved_membership_replaces_the_configured_one_and_refuses_an_old_binary() {
    let disk = Fixture::new(create_options()).disk;
    let open = |max_state_machine_version| {
        let options = StorageOptions { max_state_machine_version, ..create_options() };
        Storage::open(disk.clone(), &create_identity(), &options)
    };
    let record = create_identity().membership.into();
    let membership: Membership =
        MembershipRecord { epoch: Epoch(4), version: 2, ..record }.try_into().unwrap();
    let state = DurableState { view: View(9), ..Default::default() };
    let operation = WriteOperation::SaveMembership(membership.clone(), state);
    let mut queue = [WriteCommand { id: 1, operation }].into();
    open(2).unwrap().writer.write_batch(&mut queue).unwrap();
    let read_superblock = || {
        let mut blocks = Block::allocate_zeroed(1);
        disk.read_blocks(SUPERBLOCK_FILE_NAMES[0], 0, &mut blocks).unwrap();
        blocks.as_bytes().to_vec()
    };
    let superblock = read_superblock();

    assert!(open(1).err().unwrap().to_string().contains("activated state machine version 2"));
    assert_eq!(read_superblock(), superblock);
    let storage = open(2).unwrap();
    assert_eq!((storage.membership, storage.stored_state.durable_state), (membership, state));
}

#[test]
fn newer_format_is_refused() {
    for (offset, expected_message) in [
        (24, "has format version 9; this binary supports 5"),
        (512 + 5, "membership requires a newer binary"),
        (146, "reserved field requires a newer binary"),
    ] {
        let disk = Fixture::new(create_options()).disk;
        let mut blocks = Block::allocate_zeroed(1);
        disk.read_blocks(SUPERBLOCK_FILE_NAMES[0], 0, &mut blocks).unwrap();
        blocks[0].0[offset] = 9;
        let size = u32::from_le_bytes(blocks[0].0[28..32].try_into().unwrap()) as usize;
        let checksum = Checksum::compute(&blocks[0].0[16..size]);
        blocks[0].0[..16].copy_from_slice(&checksum.0);
        disk.write_blocks(SUPERBLOCK_FILE_NAMES[0], 0, &blocks).unwrap();
        let message = get_open_error(&disk, &create_identity());
        assert!(message.contains(expected_message), "{message}");
    }
}

#[test]
fn invalid_options_are_refused() {
    for (options, option_name) in [
        (StorageOptions { segment_size: 0, ..create_options() }, "segment_size is 0"),
        (StorageOptions { segment_size: 5000, ..create_options() }, "segment_size is 5000"),
        (StorageOptions { spare_segment_count: 0, ..create_options() }, "spare_segment_count"),
    ] {
        let result = Storage::open(Arc::new(MemoryDisk::new(0)), &create_identity(), &options);
        assert!(result.err().unwrap().to_string().contains(option_name));
    }
}

#[test]
fn history_larger_than_a_block_is_stored_and_trimmed_once_committed() {
    let mut fixture = Fixture::new(create_options());
    for view in 1..=300 {
        fixture.append_entries(view, &[0]);
    }
    fixture.disk.corrupt_block(SUPERBLOCK_FILE_NAMES[0], 0);
    fixture.disk.remove_file(SUPERBLOCK_FILE_NAMES[1]);
    let state = fixture.restart_and_compare();
    assert!(state.history.get_runs().len() == 300 && !state.durable_state.is_empty);
    fixture.replace_entries(300, 300, &[0], 300).unwrap();
    assert_eq!(fixture.restart_and_compare().history.get_runs().len(), 128);
}

/// A change of this checksum is a change of the disk format, and needs a new `FORMAT_VERSION`.
#[test]
fn format_version_5_has_fixed_bytes() {
    let mut fixture = Fixture::new(create_options());
    fixture.save_view(2);
    fixture.append_entries(1, &[0, 0, 0]);
    fixture.replace_entries(2, 2, &[0], 2).unwrap();
    fixture.repair_entries(to_op_range(1..=1));
    let content = [7; 5000];
    fixture.storage.chunks.write_chunk(ChunkId::compute(&content), &content).unwrap();
    fixture.storage.chunks.sync_chunks().unwrap();
    fixture.save_checkpoint(2).unwrap();
    fixture.reset_log(3, 2, 5).unwrap();
    fixture.run_idle_steps();
    let mut bytes = Vec::new();
    for (name, block) in fixture.disk.list_used_blocks() {
        let mut blocks = Block::allocate_zeroed(1);
        fixture.disk.read_blocks(&name, block, &mut blocks).unwrap();
        bytes.extend([name.as_bytes(), &block.to_le_bytes(), blocks.as_bytes()].concat());
    }
    assert_eq!(Checksum::compute(&bytes).to_string(), "6e258940aeb4f2e76d8375ba373745ee");
}
