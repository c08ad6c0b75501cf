//! The fault model that the other tests and the simulator rely on.

use std::collections::BTreeSet;

use vsrlog_storage::memory_disk::{MemoryDisk, SECTOR_SIZE, WriteFault};
use vsrlog_storage::{BLOCK_SIZE, Block, Disk};
use zerocopy::IntoBytes;

fn create_disk(seed: u64) -> MemoryDisk {
    let disk = MemoryDisk::new(seed);
    disk.allocate_file("file", 2).unwrap();
    disk.sync_directory().unwrap();
    disk
}

/// Returns the first byte of each sector.
fn read_sectors(disk: &MemoryDisk) -> Vec<u8> {
    let mut blocks = Block::allocate_zeroed(2);
    disk.read_blocks("file", 0, &mut blocks).unwrap();
    blocks.as_bytes().iter().copied().step_by(SECTOR_SIZE).collect()
}

fn interrupt_write(seed: u64) -> Vec<u8> {
    let disk = create_disk(seed);
    disk.schedule_power_loss(0);
    disk.write_blocks("file", 0, &vec![Block([1; BLOCK_SIZE]); 2]).unwrap_err();
    disk.list_files().unwrap_err();
    disk.restore_power();
    read_sectors(&disk)
}

#[test]
fn interrupted_write_is_lost_complete_or_reordered_as_its_seed_determines() {
    let outcomes: Vec<_> = (0..50).map(interrupt_write).collect();
    assert!(outcomes.contains(&vec![0; 16]) && outcomes.contains(&vec![1; 16]));
    assert!(outcomes.iter().any(|sectors| sectors[0] == 0 && sectors[15] == 1));
    assert_eq!(outcomes, (0..50).map(interrupt_write).collect::<Vec<_>>());
}

#[test]
fn power_loss_may_remove_only_unsynced_file_names() {
    let list_after_power_loss = |seed| {
        let disk = create_disk(seed);
        disk.allocate_file("new", 1).unwrap();
        disk.cut_power();
        disk.restore_power();
        disk.list_files().unwrap().join(" ")
    };
    let outcomes: BTreeSet<_> = (0..20).map(list_after_power_loss).collect();
    assert_eq!(Vec::from_iter(outcomes), ["file", "file new"]);
}

#[test]
fn misdirected_write_reaches_other_blocks_and_not_an_earlier_copy() {
    let misdirect_write = |seed| {
        let disk = create_disk(seed);
        let old_copy = disk.clone();
        disk.schedule_write_fault(0, WriteFault::Misdirected);
        disk.write_blocks("file", 0, &[Block([1; BLOCK_SIZE])]).unwrap();
        assert_eq!(read_sectors(&old_copy), [0; 16]);
        read_sectors(&disk)
    };
    let outcomes: Vec<_> = (0..20).map(misdirect_write).collect();
    assert!(outcomes.contains(&[[0; 8], [1; 8]].concat()));
}
