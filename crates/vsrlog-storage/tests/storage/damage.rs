//! Damage to synced data: detection, repair and scrubbing.

use vsrlog_format::storage::{DurableState, ReadOutcome, WriteOperation};
use vsrlog_format::types::{OpNumber, View};
use vsrlog_storage::memory_disk::{MemoryDisk, WriteFault};
use vsrlog_storage::{
    BLOCK_SIZE, LogIterator, SUPERBLOCK_FILE_NAMES, StorageError, StorageOptions,
};

use crate::fixture::*;

/// Three views, a truncation and several segments.
fn create_long_log() -> Fixture {
    let mut fixture = Fixture::new(create_options());
    for view in [1, 1, 2, 2] {
        fixture.append_entries(view, &[64, 9000, 0, 64, 12_000]);
    }
    fixture.save_view(4);
    fixture.replace_entries(13, 3, &[30_000, 64], 10).unwrap();
    fixture.append_entries(3, &[64; 60]);
    fixture
}

#[test]
fn s2_s3_damage_of_every_block_keeps_the_head_and_is_repairable() {
    let mut original = create_long_log();
    original.run_idle_steps();
    let mut repair_count = 0;
    for (name, block) in original.disk.list_used_blocks() {
        for is_read_error in [false, true] {
            let disk = MemoryDisk::clone(&original.disk);
            match is_read_error {
                true => disk.mark_unreadable(&name, block),
                false => disk.corrupt_block(&name, block),
            }
            let mut fixture = original.open_copy(disk);
            assert_opened_log(&mut fixture.storage, &original.log);
            let state = fixture.storage.stored_state.clone();
            assert_eq!(state.durable_state, DurableState { view: View(4), ..Default::default() });
            assert_eq!(state.commit, OpNumber(10));
            for ops in state.damaged_ranges {
                fixture.repair_entries(ops);
                repair_count += 1;
            }
            assert_eq!(compare_entries(&mut fixture.storage.reader, &fixture.log), []);
            assert!(fixture.restart_and_compare().damaged_ranges.is_empty());
        }
    }
    assert!(repair_count > 40);
}

#[test]
fn s3_each_proof_of_a_sync_turns_a_torn_write_into_corruption() {
    let proofs: [fn(&mut Fixture); 3] = [
        |fixture| fixture.append_entries(1, &[10]),
        |fixture| assert!(fixture.storage.writer.run_idle_step().unwrap()),
        |fixture| fixture.save_view(2),
    ];
    for add_proof in proofs {
        let mut fixture = Fixture::new(create_options());
        fixture.append_entries(1, &[10, 10, 10]);
        add_proof(&mut fixture);
        fixture.damage_body(2);
        assert_eq!(fixture.restart_and_compare().damaged_ranges, [to_op_range(2..=2)]);
    }
}

#[test]
fn s4_damaged_entry_can_be_truncated() {
    let mut fixture = Fixture::new(create_options());
    fixture.append_entries(1, &[10]);
    fixture.append_entries(1, &[10, 10]);
    fixture.run_idle_steps();
    fixture.damage_record_header(2);
    assert_eq!(fixture.restart_and_compare().damaged_ranges, [to_op_range(2..=3)]);
    fixture.replace_entries(1, 2, &[0], 0).unwrap();
    assert!(fixture.restart_and_compare().damaged_ranges.is_empty());
}

#[test]
fn s6_any_one_superblock_copy_suffices_and_the_others_are_rewritten() {
    let mut fixture = create_long_log();
    let copies = SUPERBLOCK_FILE_NAMES.map(|name| [(name, 0), (name, 1)]).concat();
    for intact_copy in &copies {
        for (name, block) in copies.iter().filter(|&copy| copy != intact_copy) {
            fixture.disk.corrupt_block(name, *block);
        }
        assert!(!fixture.restart_and_compare().durable_state.is_empty);
    }
}

#[test]
fn s6_old_or_lost_superblock_opens_durably_as_empty_with_the_intact_log() {
    // The salt of an initial directory differs from that of the log, unless it was opened last.
    for (is_old, salt) in [(false, None), (true, create_options().salt), (true, Some(1))] {
        let old_copy = Fixture::new(StorageOptions { salt, ..create_options() }).disk;
        let mut fixture = create_long_log();
        for name in SUPERBLOCK_FILE_NAMES {
            match is_old {
                true => fixture.disk.restore_file(name, &old_copy),
                false => fixture.disk.remove_file(name),
            }
        }
        for _ in 0..2 {
            assert!(fixture.restart_and_compare().durable_state.is_empty);
            fixture.append_entries(3, &[10]);
        }
        fixture.save_view(5);
        assert!(!fixture.restart_and_compare().durable_state.is_empty);
    }
}

#[test]
fn s6_lost_superblock_with_a_damaged_log_keeps_the_prefix_before_the_damage() {
    let mut fixture = create_long_log();
    fixture.damage_body(12);
    SUPERBLOCK_FILE_NAMES.into_iter().for_each(|name| fixture.disk.remove_file(name));
    fixture.log.truncate(11);
    assert!(fixture.restart_and_compare().durable_state.is_empty);
    fixture.append_entries(4, &[10]);
    assert!(fixture.restart_and_compare().damaged_ranges.is_empty());
}

#[test]
fn s6_missing_or_short_last_segment_opens_durably_as_empty() {
    for is_missing in [false, true] {
        let mut fixture = create_long_log();
        let name = fixture.locate_entry(fixture.log.len() as u64).file_name;
        match is_missing {
            true => fixture.disk.remove_file(&name),
            false => fixture.disk.truncate_file(&name, 1),
        }
        let state = fixture.restart_storage();
        assert!(state.durable_state.is_empty);
        fixture.log.truncate(state.head.op.0 as usize);
        assert!(fixture.restart_and_compare().durable_state.is_empty);
        fixture.append_entries(4, &[10]);
        fixture.save_view(4);
        assert!(!fixture.restart_and_compare().durable_state.is_empty);
    }
}

#[test]
fn s6_missing_earlier_segment_is_a_damaged_range() {
    let mut fixture = create_long_log();
    let name = fixture.locate_entry(1).file_name;
    fixture.disk.remove_file(&name);
    let state = fixture.restart_and_compare();
    assert!(!state.durable_state.is_empty);
    assert_eq!(*state.damaged_ranges[0].start(), OpNumber(1));
}

#[test]
fn s6_flipped_padding_has_no_effect() {
    let mut fixture = create_long_log();
    let expected_state = fixture.restart_and_compare();
    let location = fixture.locate_entry(5);
    fixture.disk.flip_bit(&location.file_name, location.byte_range.end);
    for name in SUPERBLOCK_FILE_NAMES {
        fixture.disk.flip_bit(name, BLOCK_SIZE - 1);
        fixture.disk.flip_bit(name, 2 * BLOCK_SIZE - 1);
    }
    assert_eq!(fixture.restart_and_compare(), expected_state);
}

#[test]
fn s8_read_error_is_reported_for_exactly_the_unreadable_entry() {
    let mut fixture = Fixture::new(create_options());
    fixture.append_entries(1, &[10, 20_000, 10]);
    let name = fixture.locate_entry(2).file_name;
    fixture.disk.mark_unreadable(&name, 2);
    let outcome = read_from(&mut fixture.storage.reader, 2);
    assert_eq!(outcome, ReadOutcome::Damaged(to_op_range(2..=2)));
    assert_eq!(compare_entries(&mut fixture.storage.reader, &fixture.log), [2]);
    fixture.repair_entries(to_op_range(2..=2));
    assert_eq!(compare_entries(&mut fixture.storage.reader, &fixture.log), []);
}

#[test]
fn repair_of_truncated_entries_changes_nothing() {
    let mut fixture = Fixture::new(create_options());
    let old_entries = create_entries(get_head(&[]), 1, &[10; 4]);
    fixture.append_entries(1, &[10; 4]);
    fixture.replace_entries(2, 2, &[10], 0).unwrap();
    write_operation(&mut fixture.storage.writer, WriteOperation::Repair(old_entries)).unwrap();
    assert_eq!(compare_entries(&mut fixture.storage.reader, &fixture.log), []);
    assert!(fixture.restart_and_compare().damaged_ranges.is_empty());
}

#[test]
fn scrubber_finds_latent_damage_in_every_block_before_a_restart_does() {
    let mut original = create_long_log();
    original.run_idle_steps();
    for (name, block) in original.disk.list_used_blocks() {
        let mut fixture = original.open_copy(MemoryDisk::clone(&original.disk));
        fixture.disk.corrupt_block(&name, block);
        for _ in 0..6 {
            if let Some(ops) = fixture.storage.scrubber.run_step().unwrap() {
                fixture.repair_entries(ops);
            }
            fixture.run_idle_steps();
        }
        assert!(fixture.restart_and_compare().damaged_ranges.is_empty(), "{name}, block {block}");
    }
}

#[test]
fn scrubber_rewrites_a_record_header_and_superblock_files_without_a_peer() {
    let mut fixture = create_long_log();
    fixture.run_idle_steps();
    fixture.damage_record_header(6);
    for name in SUPERBLOCK_FILE_NAMES {
        // After the first iteration, only the scrubber causes a write of the superblock.
        fixture.disk.corrupt_block(name, 0);
        fixture.disk.mark_unreadable(name, 1);
        for _ in 0..4 {
            assert_eq!(fixture.storage.scrubber.run_step().unwrap(), None);
            fixture.run_idle_steps();
        }
    }
    let state = fixture.restart_and_compare();
    assert!(state.damaged_ranges.is_empty() && !state.durable_state.is_empty);
}

#[test]
fn iterator_reports_damage_continues_after_it_and_writes_nothing() {
    let mut fixture = create_long_log();
    fixture.damage_body(2);
    let write_count = fixture.disk.get_write_count();
    let mut results: Vec<_> = LogIterator::open(fixture.disk.clone()).unwrap().collect();
    assert!(
        matches!(results.remove(1), Err(StorageError::DamagedEntries(ops)) if ops == to_op_range(2..=2))
    );
    fixture.log.remove(1);
    assert_eq!(results.into_iter().map(Result::unwrap).collect::<Vec<_>>(), fixture.log);
    assert_eq!(fixture.disk.get_write_count(), write_count);
}

#[test]
fn s6_superblock_of_a_reused_generation_opens_as_empty() {
    let mut fixture = Fixture::new(create_options());
    fixture.append_entries(1, &[10]);
    let mut rolled_back = fixture.open_copy(MemoryDisk::clone(&fixture.disk));
    fixture.restart_storage();
    fixture.append_entries(3, &[10]);
    rolled_back.append_entries(2, &[10]);
    for name in SUPERBLOCK_FILE_NAMES {
        rolled_back.disk.restore_file(name, &fixture.disk);
    }
    assert!(rolled_back.restart_and_compare().durable_state.is_empty);
}

#[test]
fn s5_repair_on_an_abandoned_branch_is_not_joined_to_the_log() {
    let mut fixture = Fixture::new(create_options());
    fixture.append_entries(1, &[10; 5]);
    // Views 2 and 1 replace each other from op 2 on, and both truncating records are lost.
    fixture.disk.schedule_write_fault(2, WriteFault::Lost);
    fixture.replace_entries(1, 2, &[20; 4], 0).unwrap();
    fixture.repair_entries(to_op_range(2..=2));
    fixture.disk.schedule_write_fault(2, WriteFault::Lost);
    fixture.replace_entries(1, 1, &[10; 4], 0).unwrap();
    fixture.run_idle_steps();
    assert!(fixture.restart_and_compare().damaged_ranges.is_empty());
}

#[test]
fn s5_repair_survives_the_removal_of_its_view_from_the_history() {
    let mut options = create_options();
    options.max_history_run_count = 4;
    let mut fixture = Fixture::new(options);
    [1, 1, 2, 3, 4].into_iter().for_each(|view| fixture.append_entries(view, &[10]));
    for op in [2, 4] {
        fixture.damage_record_header(op);
    }
    assert_eq!(fixture.restart_and_compare().damaged_ranges.len(), 2);
    // The repair records have commit 0, and view 5 then removes view 1 from the history.
    for op in [2, 4] {
        fixture.repair_entries(to_op_range(op..=op));
    }
    fixture.replace_entries(5, 5, &[10], 5).unwrap();
    for _ in 0..2 {
        assert_eq!(fixture.restart_and_compare().damaged_ranges, []);
    }
}

#[test]
fn s6_committed_entries_are_not_joined_to_a_segment_of_another_branch() {
    let mut fixture = Fixture::new(create_options());
    let mut other = fixture.open_copy(MemoryDisk::clone(&fixture.disk));
    fixture.replace_entries(0, 2, &[60_000], 1).unwrap();
    other.append_entries(1, &[60_000, 60_000]);
    let name = other.locate_entry(2).file_name;
    fixture.disk.restore_file(&name, &other.disk);
    fixture.log.clear();
    assert!(fixture.restart_and_compare().durable_state.is_empty);
}

/// A peer applies a reported commit to its own log if the sender's view is not above its own.
#[test]
fn s6_lost_superblock_does_not_lower_the_view_below_that_of_the_commit() {
    let mut fixture = Fixture::new(create_options());
    fixture.save_view(3);
    fixture.replace_entries(0, 1, &[10, 10], 2).unwrap();
    SUPERBLOCK_FILE_NAMES.into_iter().for_each(|name| fixture.disk.remove_file(name));
    for _ in 0..2 {
        let state = fixture.restart_and_compare();
        assert_eq!(
            state.durable_state,
            DurableState { view: View(3), is_empty: true, ..Default::default() }
        );
        assert_eq!(state.commit, OpNumber(2));
    }
}
