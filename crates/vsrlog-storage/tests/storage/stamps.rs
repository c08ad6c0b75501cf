//! The last record in stamped space: with a sync marker, and with the trailer that release 0.2.0 wrote instead.

use fastrand::Rng;
use vsrlog_format::types::{Checksum, OpNumber};
use vsrlog_storage::memory_disk::{MemoryDisk, SECTOR_SIZE, WriteFault};
use vsrlog_storage::{BLOCK_SIZE, Block, Disk, EntryLocation, LogIterator, StorageOptions};

use crate::fixture::*;

const MAX_BODY_SIZE: usize = 39_000;
const MARKER_KIND_OFFSET: usize = 205;
const RECORD_BLOCK_OFFSET: usize = 216;
const RECORD_HEADER_SIZE: usize = 224;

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

/// Appends an entry, replaces its sync marker with a trailer, and returns its op.
fn append_with_trailer(fixture: &mut Fixture, body_size: usize) -> u64 {
    fixture.append_entries(1, &[body_size]);
    let op = fixture.log.len() as u64;
    let EntryLocation { file_name, byte_range } = fixture.locate_entry(op);
    let (first_block, end_block) =
        (byte_range.start / BLOCK_SIZE, byte_range.end.div_ceil(BLOCK_SIZE));
    let record = read_block(&fixture.disk, &file_name, first_block);
    let tag = &record[0].0[SECTOR_SIZE - 8..][..4];
    let mut marker = read_block(&fixture.disk, &file_name, end_block);
    let header = &mut marker[0].0[..RECORD_HEADER_SIZE];
    header[MARKER_KIND_OFFSET] = 2;
    header[RECORD_BLOCK_OFFSET..]
        .copy_from_slice(&[&(first_block as u32).to_le_bytes(), tag].concat());
    let segment: u64 = file_name.strip_prefix("wal-").unwrap().parse().unwrap();
    let (checksum, fields) = header.split_at_mut(size_of::<Checksum>());
    checksum.copy_from_slice(
        &Checksum::compute_salted(fixture.options.salt.unwrap() + segment, fields).0,
    );
    fixture.disk.write_blocks(&file_name, end_block as u64, &marker).unwrap();
    op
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
fn dropped_last_write_is_reported_as_damaged() {
    run_seeds(|seed| {
        let rng = &mut Rng::with_seed(seed);
        let mut fixture = create_stamped_fixture(rng);
        fixture.disk.schedule_write_fault(0, WriteFault::Lost);
        fixture.append_entries(1, &[rng.usize(1..MAX_BODY_SIZE)]);
        let op = fixture.log.len() as u64;
        assert_eq!(fixture.restart_and_compare().damaged_ranges, [to_op_range(op..=op)]);
    });
}

#[test]
fn unfinished_write_with_a_random_or_unreadable_block_is_discarded() {
    run_seeds(|seed| {
        let rng = &mut Rng::with_seed(seed);
        let mut fixture = create_stamped_fixture(rng);
        // Only the first write of the append reaches the disk.
        fixture.disk.schedule_write_fault(1, WriteFault::Lost);
        fixture.append_entries(1, &[rng.usize(1..MAX_BODY_SIZE)]);
        let EntryLocation { file_name, byte_range } =
            fixture.locate_entry(fixture.log.len() as u64);
        let index = (rng.usize(byte_range.start..byte_range.end - 32) / BLOCK_SIZE) as u64;
        match rng.bool() {
            true => fixture.disk.corrupt_block(&file_name, index),
            false => fixture.disk.mark_unreadable(&file_name, index),
        }
        fixture.log.pop();
        for _ in 0..2 {
            assert!(fixture.restart_and_compare().damaged_ranges.is_empty());
        }
    });
}
