//! Records that one write completes: stamps distinguish damage to them from a torn write.

use fastrand::Rng;
use vsrlog_core::types::OpNumber;
use vsrlog_storage::memory_disk::{MemoryDisk, SECTOR_SIZE, WriteFault};
use vsrlog_storage::{BLOCK_SIZE, Block, Disk, EntryLocation, LogIterator, StorageOptions};

use crate::fixture::*;

const MAX_BODY_SIZE: usize = 39_000;

fn prepare_segments(fixture: &mut Fixture) {
    while fixture.storage.preparer.run_step().unwrap().is_some() {}
}

/// Returns a fixture whose next record, with up to [`MAX_BODY_SIZE`] bytes, overwrites stamps of a filled or a
/// recycled segment.
fn create_stamped_fixture(rng: &mut Rng) -> Fixture {
    let mut fixture = Fixture::new(StorageOptions { log_retention: 0, ..create_options() });
    fixture.disk.set_seed(rng.u64(..));
    for _ in 0..rng.u8(..6) {
        prepare_segments(&mut fixture);
        fixture.append_entries(1, &[62_000]);
        fixture.save_checkpoint(fixture.log.len()).unwrap();
    }
    prepare_segments(&mut fixture);
    fixture.append_entries(1, &[10]);
    if rng.bool() {
        fixture.run_idle_steps();
    }
    fixture
}

/// Appends an entry with one write, and returns its op.
fn append_with_trailer(fixture: &mut Fixture, body_size: usize) -> u64 {
    let write_count = fixture.disk.get_write_count();
    fixture.append_entries(1, &[body_size]);
    assert_eq!(fixture.disk.get_write_count(), write_count + 1);
    fixture.log.len() as u64
}

fn read_block(disk: &MemoryDisk, name: &str, index: usize) -> Vec<Block> {
    let mut blocks = Block::allocate_zeroed(1);
    disk.read_blocks(name, index as u64, &mut blocks).unwrap();
    blocks
}

#[test]
fn damage_to_a_record_with_a_trailer_keeps_the_head() {
    run_seeds(|seed| {
        let rng = &mut Rng::with_seed(seed);
        let mut fixture = create_stamped_fixture(rng);
        let op = append_with_trailer(&mut fixture, rng.usize(1..MAX_BODY_SIZE));
        let EntryLocation { file_name, byte_range } = fixture.locate_entry(op);
        let (disk, original) = (&fixture.disk, MemoryDisk::clone(&fixture.disk));
        for _ in 0..rng.usize(1..20) {
            let offset = rng.usize(byte_range.clone());
            let index = (offset / BLOCK_SIZE) as u64;
            match rng.u8(..5) {
                0 => disk.flip_bit(&file_name, offset),
                1 => disk.corrupt_block(&file_name, index),
                2 => disk.mark_unreadable(&file_name, index),
                3 => disk.write_blocks(&file_name, index, &Block::allocate_zeroed(1)).unwrap(),
                _ => {
                    let misplaced = read_block(&original, &file_name, rng.usize(..16));
                    disk.write_blocks(&file_name, index, &misplaced).unwrap();
                }
            }
        }
        assert_eq!(fixture.restart_and_compare().head.op, OpNumber(op));
    });
}

#[test]
fn record_with_one_old_sector_is_discarded_in_spite_of_its_trailer() {
    run_seeds(|seed| {
        let rng = &mut Rng::with_seed(seed);
        let mut fixture = create_stamped_fixture(rng);
        let old_disk = MemoryDisk::clone(&fixture.disk);
        let op = append_with_trailer(&mut fixture, rng.usize(1..MAX_BODY_SIZE));
        let EntryLocation { file_name, byte_range } = fixture.locate_entry(op);
        // The old sector might equal the new one in a few last bytes.
        let offset = rng.usize(byte_range.start..byte_range.end - 32);
        let (index, start) = (offset / BLOCK_SIZE, offset % BLOCK_SIZE / SECTOR_SIZE * SECTOR_SIZE);
        let mut block = read_block(&fixture.disk, &file_name, index);
        let old_block = read_block(&old_disk, &file_name, index);
        block[0].0[start..][..SECTOR_SIZE].copy_from_slice(&old_block[0].0[start..][..SECTOR_SIZE]);
        fixture.disk.write_blocks(&file_name, index as u64, &block).unwrap();

        let live_log = LogIterator::open_live(fixture.disk.clone()).unwrap();
        assert_eq!(live_log.get_stored_state().head.op, OpNumber(op - 1));
        fixture.log.pop();
        for _ in 0..2 {
            assert!(fixture.restart_and_compare().damaged_ranges.is_empty());
        }
    });
}

/// The segments are larger than one filling write, and are taken and recycled in every state of preparation.
#[test]
fn power_loss_leaves_no_damage_in_partly_stamped_segments() {
    run_seeds(|seed| {
        let rng = &mut Rng::with_seed(seed);
        let options =
            StorageOptions { segment_size: 1 << 20, log_retention: 0, ..create_options() };
        let mut fixture = Fixture::new(options);
        fixture.disk.set_seed(seed);
        for _ in 0..4 {
            fixture.disk.schedule_power_loss(rng.u64(..100));
            let mut completed_count = fixture.log.len();
            while fixture.disk.has_power() {
                let is_ok = match rng.u8(..4) {
                    0 => fixture.storage.preparer.run_step().is_ok(),
                    1 if completed_count > 0 => fixture.save_checkpoint(completed_count).is_ok(),
                    _ => {
                        let max_size = if rng.bool() { 20_000 } else { 400_000 };
                        let body_sizes = [rng.usize(..max_size)];
                        fixture.replace_entries(completed_count, 1, &body_sizes, 0).is_ok()
                    }
                };
                completed_count = if is_ok { fixture.log.len() } else { completed_count };
            }
            let state = fixture.restart_storage();
            assert!(state.head.op.0 as usize >= completed_count && state.damaged_ranges.is_empty());
            fixture.log.truncate(state.head.op.0 as usize);
            assert_opened_log(&mut fixture.storage, &fixture.log);
        }
    });
}

#[test]
fn lost_write_with_a_trailer_is_detected_from_the_next_record_or_the_seal_on() {
    let append_record = |fixture: &mut Fixture| fixture.append_entries(1, &[10]);
    let write_seal = |fixture: &mut Fixture| {
        assert!(fixture.storage.writer.run_idle_step().unwrap());
    };
    for write_next in [append_record, write_seal] {
        let mut fixture = Fixture::new(create_options());
        fixture.append_entries(1, &[10]);
        fixture.disk.schedule_write_fault(0, WriteFault::Lost);
        append_with_trailer(&mut fixture, 9000);
        let copy = fixture.open_copy(MemoryDisk::clone(&fixture.disk));
        assert_eq!(copy.storage.stored_state.head.op, OpNumber(1), "it counts as a rollback");
        write_next(&mut fixture);
        assert_eq!(fixture.restart_and_compare().damaged_ranges, [to_op_range(2..=2)]);
    }
}

#[test]
fn small_record_stamps_the_blocks_of_the_next_ones() {
    let mut fixture = Fixture::new(StorageOptions { segment_size: 1 << 20, ..create_options() });
    fixture.append_entries(1, &[10]);
    let disk = ObservedDisk::attach_to(&mut fixture);
    disk.take_writes();
    (0..65).for_each(|_| fixture.append_entries(1, &[10]));
    assert_eq!(disk.take_writes(), [&[64, 1][..], &[2; 63], &[2]].concat());
}
