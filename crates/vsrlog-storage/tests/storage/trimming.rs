//! Checkpoints, resets, trimming and the recycling of segments.

use std::collections::VecDeque;

use vsrlog_format::storage::{ReadOutcome, WriteOperation};
use vsrlog_format::types::{OpNumber, View};
use vsrlog_storage::memory_disk::{MemoryDisk, WriteFault};
use vsrlog_storage::{
    Block, Disk, LogIterator, SUPERBLOCK_FILE_NAMES, StorageError, StorageOptions,
};

use crate::fixture::*;

const SEGMENT_SIZE: u64 = 64 << 10;

fn create_fixture(log_retention: u64) -> Fixture {
    Fixture::new(StorageOptions { log_retention, ..create_options() })
}

/// Appends records of four blocks, so that a segment holds four of them.
fn append_records(fixture: &mut Fixture, record_count: usize) {
    let view = get_head(&fixture.log).view.0.max(1);
    (0..record_count).for_each(|_| fixture.append_entries(view, &[15_000]));
}

fn get_trimmed_op(fixture: &Fixture) -> u64 {
    fixture.storage.writer.get_trimmed_op().0
}

/// Ops 1 to 30 are trimmed, and the log ends at op 45 in a recycled segment.
fn create_recycled_log() -> Fixture {
    let mut fixture = create_fixture(0);
    append_records(&mut fixture, 33);
    fixture.save_checkpoint(30).unwrap();
    append_records(&mut fixture, 12);
    assert!(fixture.disk.get_block_count("wal-0000000003").is_err());
    fixture
}

#[test]
fn retention_keeps_whole_segments_before_the_checkpoint() {
    for (retention, expected_op) in
        [(0, 30), (1, 24), (SEGMENT_SIZE, 24), (SEGMENT_SIZE + 1, 20), (u64::MAX, 0)]
    {
        let mut fixture = create_fixture(retention);
        append_records(&mut fixture, 40);
        fixture.save_checkpoint(30).unwrap();
        assert_eq!(get_trimmed_op(&fixture), expected_op);
        let state = fixture.restart_and_compare();
        assert_eq!((state.trimmed_op.0, state.commit.0), (expected_op, 30));
        assert_eq!(state.checkpoint, create_checkpoint(&fixture.log[..30]));
        assert!(state.damaged_ranges.is_empty());
        let entries = LogIterator::open(fixture.disk.clone()).unwrap().map(Result::unwrap);
        assert_eq!(entries.collect::<Vec<_>>(), fixture.log[expected_op as usize..]);
    }
}

#[test]
fn lease_extends_the_retention_up_to_its_limit_and_until_it_ends() {
    for (leased_op, expected_op) in [(1, 16), (24, 20), (25, 24), (55, 44)] {
        let mut fixture = create_fixture(SEGMENT_SIZE);
        append_records(&mut fixture, 60);
        fixture.storage.writer.set_leased_op(Some(OpNumber(leased_op)));
        fixture.save_checkpoint(50).unwrap();
        assert_eq!(get_trimmed_op(&fixture), expected_op, "leased op {leased_op}");

        fixture.storage.writer.set_leased_op(None);
        fixture.storage.writer.run_idle_step().unwrap();
        assert_eq!(get_trimmed_op(&fixture), 44);
    }
}

#[test]
fn recycling_bounds_the_disk_use_and_no_clean_restart_reports_a_torn_write() {
    let mut fixture = create_fixture(SEGMENT_SIZE);
    for round in 0..40 {
        append_records(&mut fixture, 5);
        fixture.append_entries(1, &[10]);
        fixture.save_checkpoint(fixture.log.len()).unwrap();
        while round % 3 == 0 && fixture.storage.preparer.run_step().unwrap().is_some() {}
        if round % 2 == 0 {
            fixture.run_idle_steps();
        }
        let state = fixture.restart_and_compare();
        assert!(!state.has_discarded_tail && state.damaged_ranges.is_empty());
        assert!(fixture.disk.count_used_bytes() < 7 * SEGMENT_SIZE);
    }
}

#[test]
fn recycling_writes_one_block_and_opening_reads_no_trimmed_segment() {
    let mut fixture = create_fixture(0);
    let disk = ObservedDisk::attach_to(&mut fixture);
    append_records(&mut fixture, 40);
    fixture.save_checkpoint(38).unwrap();
    disk.take_writes();
    while fixture.storage.preparer.run_step().unwrap().is_some() {}
    assert_eq!(disk.take_writes(), [1, 1]);

    let mut fixture = create_fixture(0);
    append_records(&mut fixture, 40);
    fixture.save_checkpoint(38).unwrap();
    let disk = ObservedDisk::attach_to(&mut fixture);
    let mut names = disk.take_reads().into_iter().map(|(name, _)| name);
    assert!(names.all(|name| name.starts_with("superblock") || name == "wal-0000000010"));
    for _ in 0..2 {
        let disk = ObservedDisk::attach_to(&mut fixture);
        disk.take_writes();
        while fixture.storage.preparer.run_step().unwrap().is_some() {}
        assert_eq!(disk.take_writes(), [1, 1]);
    }
}

#[test]
fn torn_last_write_in_a_recycled_segment_is_reported_once() {
    for damage in [Fixture::damage_body, Fixture::damage_record_header] {
        let mut fixture = create_recycled_log();
        fixture.erase_sync_marker();
        damage(&mut fixture, 45);
        fixture.log.pop();
        assert!(fixture.restart_and_compare().has_discarded_tail);
        assert!(!fixture.restart_and_compare().has_discarded_tail);
    }
}

#[test]
fn p14_full_log_gives_up_its_retention_without_another_checkpoint() {
    let max_log_size = 8 * SEGMENT_SIZE;
    let mut fixture = Fixture::new(StorageOptions { max_log_size, ..create_options() });
    append_records(&mut fixture, 20);
    fixture.save_checkpoint(18).unwrap();
    append_records(&mut fixture, 11);
    assert_eq!(get_trimmed_op(&fixture), 0);
    append_records(&mut fixture, 1);
    assert!(fixture.storage.writer.has_space());
    assert_eq!(get_trimmed_op(&fixture), 18);
}

#[test]
fn p14_checkpoint_at_the_head_frees_a_full_log_of_any_limit() {
    for max_log_size in [1, 20_000, SEGMENT_SIZE, 200_000] {
        let mut fixture = Fixture::new(StorageOptions { max_log_size, ..create_options() });
        for view in 1..10 {
            while fixture.storage.writer.has_space() {
                append_records(&mut fixture, 1);
            }
            // Neither a long truncated suffix nor a repair keeps its segments.
            let head_op = fixture.log.len();
            append_records(&mut fixture, 9);
            fixture.replace_entries(head_op, view + 1, &[10], 0).unwrap();
            fixture.repair_entries(to_op_range(head_op as u64..=head_op as u64));
            fixture.save_checkpoint(head_op + 1).unwrap();
            assert!(fixture.storage.writer.has_space());
            fixture.run_idle_steps();
            fixture.restart_and_compare();
            assert!(fixture.storage.writer.has_space());
        }
    }
}

#[test]
fn full_disk_gives_up_the_retention_and_continues_in_recycled_segments() {
    let mut fixture = create_fixture(u64::MAX);
    append_records(&mut fixture, 20);
    fixture.save_checkpoint(20).unwrap();
    fixture.disk.set_capacity(fixture.disk.count_used_bytes());
    assert!(
        fixture.storage.preparer.run_step().unwrap().is_none()
            && !fixture.storage.writer.has_space()
    );
    fixture.run_idle_steps();
    assert!(fixture.storage.writer.has_space() && get_trimmed_op(&fixture) == 20);
    for _ in 0..10 {
        while fixture.storage.writer.has_space() {
            append_records(&mut fixture, 1);
            while fixture.storage.preparer.run_step().unwrap().is_some() {}
        }
        fixture.save_checkpoint(fixture.log.len()).unwrap();
        while fixture.storage.preparer.run_step().unwrap().is_some() {}
        assert!(fixture.storage.writer.has_space());
    }
    assert!(fixture.restart_and_compare().damaged_ranges.is_empty());
}

#[test]
fn segments_are_not_recycled_until_the_trim_is_saved() {
    let mut fixture = create_fixture(0);
    append_records(&mut fixture, 20);
    fixture.disk.schedule_write_fault(0, WriteFault::NoSpace);
    assert!(fixture.save_checkpoint(18).unwrap_err().is_retryable());
    while fixture.storage.preparer.run_step().unwrap().is_some() {}
    assert_eq!(get_trimmed_op(&fixture), 0);
    assert!(fixture.disk.get_block_count("wal-0000000001").is_ok());
    fixture.storage.writer.write_batch(&mut VecDeque::new()).unwrap();
    assert_eq!(get_trimmed_op(&fixture), 18);
}

#[test]
fn reset_discards_a_shorter_or_a_longer_log_and_keeps_the_checkpoint() {
    for reset_op in [12, 500] {
        let mut fixture = create_fixture(u64::MAX);
        append_records(&mut fixture, 21);
        fixture.save_checkpoint(8).unwrap();
        fixture.reset_log(10, 3, reset_op).unwrap();
        let state = fixture.restart_and_compare();
        assert_eq!([state.trimmed_op, state.commit], [OpNumber(reset_op as u64); 2]);
        assert_eq!(state.history, create_checkpoint(&fixture.log).get_view_run().into());
        assert_eq!((state.checkpoint.head.op, state.durable_state.view), (OpNumber(8), View(3)));
        assert_eq!(fixture.storage.writer.get_log_size(), 0);

        // The old entries after the reset op do not fill the gap that a lost record leaves.
        fixture.disk.schedule_write_fault(0, WriteFault::Lost);
        fixture.append_entries(3, &[10]);
        fixture.append_entries(3, &[10]);
        let lost_op = reset_op as u64 + 1;
        assert_eq!(fixture.restart_and_compare().damaged_ranges, [to_op_range(lost_op..=lost_op)]);
        fixture.replace_entries(reset_op, 4, &[10], 0).unwrap();
        fixture.save_checkpoint(reset_op).unwrap();
        assert!(fixture.restart_and_compare().damaged_ranges.is_empty());
    }
}

#[test]
fn repair_skips_trimmed_entries_and_stores_the_others() {
    let mut fixture = create_recycled_log();
    fixture.damage_body(32);
    fixture.repair_entries(to_op_range(1..=5));
    fixture.repair_entries(to_op_range(28..=32));
    let state = fixture.restart_and_compare();
    assert!(state.damaged_ranges.is_empty() && state.trimmed_op == OpNumber(30));
}

#[test]
fn read_that_races_with_recycling_is_not_reported_as_damage() {
    for is_op_trimmed in [true, false] {
        let mut fixture = create_fixture(0);
        append_records(&mut fixture, 12);
        let disk = ObservedDisk::attach_to(&mut fixture);
        let mut reader = fixture.storage.reader.clone();
        let op = if is_op_trimmed { 1 } else { 6 };
        *disk.before_read.lock().unwrap() = Some(Box::new(move || {
            fixture.replace_entries(4, 2, &[60_000, 10], 0).unwrap();
            fixture.save_checkpoint(5).unwrap();
            while fixture.storage.preparer.run_step().unwrap().is_some() {}
        }));
        match read_from(&mut reader, op) {
            ReadOutcome::Truncated => assert!(is_op_trimmed),
            ReadOutcome::Entries(entries) => assert_eq!(entries.get_head().view, View(2)),
            ReadOutcome::Damaged(ops) => panic!("ops {ops:?} are reported as damaged"),
        }
        assert!(disk.memory.get_block_count("wal-0000000002").is_err());
    }
}

#[test]
fn scrubber_continues_after_the_trimmed_op() {
    let mut fixture = create_recycled_log();
    fixture.damage_body(33);
    assert_eq!(fixture.storage.scrubber.run_step().unwrap(), Some(to_op_range(33..=33)));
}

#[test]
fn s6_lost_or_stale_superblock_of_a_trimmed_log_opens_as_empty_and_reuses_the_space() {
    for is_stale in [false, true] {
        let mut fixture = create_recycled_log();
        let old_copy = MemoryDisk::clone(&fixture.disk);
        fixture.save_view(7);
        fixture.save_checkpoint(44).unwrap();
        append_records(&mut fixture, 10);
        for name in SUPERBLOCK_FILE_NAMES {
            match is_stale {
                true => fixture.disk.restore_file(name, &old_copy),
                false => fixture.disk.remove_file(name),
            }
        }
        fixture.log.clear();
        for _ in 0..2 {
            let state = fixture.restart_and_compare();
            assert!(state.durable_state.is_empty && state.durable_state.view == View(7));
            assert_eq!((state.checkpoint, state.trimmed_op), Default::default());
        }
        fixture.disk.set_capacity(fixture.disk.count_used_bytes());
        append_records(&mut fixture, 30);
        assert!(fixture.restart_and_compare().damaged_ranges.is_empty());
    }
}

#[test]
fn s2_damage_of_every_block_of_a_recycled_log_keeps_the_head_and_the_checkpoint() {
    let mut original = create_recycled_log();
    original.run_idle_steps();
    while original.storage.preparer.run_step().unwrap().is_some() {}
    for (name, block) in original.disk.list_used_blocks() {
        let disk = MemoryDisk::clone(&original.disk);
        disk.corrupt_block(&name, block);
        let mut fixture = original.open_copy(disk);
        let state = fixture.restart_and_compare();
        assert!(!state.durable_state.is_empty && state.checkpoint.head.op == OpNumber(30));
        state.damaged_ranges.into_iter().for_each(|ops| fixture.repair_entries(ops));
        assert!(fixture.restart_and_compare().damaged_ranges.is_empty());
    }
}

#[test]
fn s7_power_loss_at_every_disk_operation_of_checkpoints_resets_and_recycling() {
    let run_step = |fixture: &mut Fixture, step: u32| {
        let (head_op, view) = (fixture.log.len(), get_head(&fixture.log).view.0.max(1));
        match step % 8 {
            2 | 7 => fixture.save_checkpoint(head_op - 1),
            3 => (0..3).try_for_each(|_| fixture.storage.preparer.run_step().map(drop)),
            5 => fixture.reset_log(head_op - 1, view + 1, head_op + 20),
            _ => fixture.replace_entries(head_op, view, &[40_000; 3], 0),
        }
    };
    let mut crash_count = 0;
    for seed in 0..6 {
        let mut original = create_fixture(seed % 2);
        for step in 0..16 {
            let before = original.open_copy(MemoryDisk::clone(&original.disk));
            run_step(&mut original, step).unwrap();
            let after = original.open_copy(MemoryDisk::clone(&original.disk));
            for operation_count in 0.. {
                let mut fixture = before.open_copy(MemoryDisk::clone(&before.disk));
                fixture.disk.set_seed(seed << 16 | operation_count);
                fixture.disk.schedule_power_loss(operation_count);
                if run_step(&mut fixture, step).is_ok() {
                    break;
                }
                crash_count += 1;
                let state = fixture.restart_storage();
                let [old, new] = [&before, &after].map(|fixture| &fixture.storage.stored_state);
                assert!(!state.durable_state.is_empty && state.damaged_ranges.is_empty());
                if state.head == old.head {
                    fixture.log.clone_from(&before.log);
                }
                let is_append = new.head.op > old.head.op && new.trimmed_op < new.head.op;
                assert!(
                    state == *old || state == *new || is_append && state.head.op >= old.head.op
                );
                fixture.log.truncate(state.head.op.0 as usize);
                append_records(&mut fixture, 9);
                assert!(fixture.restart_and_compare().damaged_ranges.is_empty());
            }
        }
    }
    assert!(crash_count > 6 * 100);
}

#[test]
fn commands_that_precede_the_checkpoint_or_exceed_the_head_are_refused() {
    let mut fixture = create_recycled_log();
    let entries = create_entries(get_head(&fixture.log[..29]), 2, &[1; 20]);
    let branch = [&fixture.log[..29], &entries].concat();
    let longer = [&fixture.log, &*create_entries(get_head(&fixture.log), 1, &[1])].concat();
    for operation in [
        WriteOperation::SaveCheckpoint(create_checkpoint(&fixture.log[..29])),
        WriteOperation::SaveCheckpoint(create_checkpoint(&longer)),
        WriteOperation::SaveCheckpoint(create_checkpoint(&branch[..40])),
        WriteOperation::ResetLog(create_checkpoint(&fixture.log[..29])),
        WriteOperation::Append { entries, commit: OpNumber(0) },
    ] {
        let error = write_operation(&mut fixture.storage.writer, operation).unwrap_err();
        assert!(matches!(
            error,
            StorageError::InvalidCheckpoint { .. }
                | StorageError::InvalidReset { .. }
                | StorageError::InvalidAppend { .. }
        ));
        assert_eq!(fixture.restart_and_compare().checkpoint.head.op, OpNumber(30));
    }
}

#[test]
fn required_ops_are_not_trimmed_and_do_not_fill_the_log() {
    let max_log_size = 4 * SEGMENT_SIZE;
    let mut fixture =
        Fixture::new(StorageOptions { log_retention: 0, max_log_size, ..create_options() });
    fixture.storage.writer.set_last_required_op(OpNumber(5));
    append_records(&mut fixture, 40);
    assert!(!fixture.storage.writer.has_space());
    fixture.save_checkpoint(36).unwrap();
    assert_eq!(get_trimmed_op(&fixture), 0);
    assert!(fixture.storage.writer.has_space());

    fixture.storage.writer.set_last_required_op(OpNumber(0));
    fixture.run_idle_steps();
    assert_eq!(get_trimmed_op(&fixture), 36);

    fixture.storage.writer.set_last_required_op(OpNumber(36));
    fixture.save_checkpoint(40).unwrap();
    assert_eq!(get_trimmed_op(&fixture), 40);
}

#[test]
fn required_log_survives_a_power_loss_at_each_step_of_a_reset() {
    for operation_count in 0.. {
        let mut fixture = create_fixture(0);
        append_records(&mut fixture, 10);
        let required_log = fixture.log[..9].to_vec();
        let compare_required_log = |fixture: &mut Fixture| {
            for (op, entry) in (1..).zip(&required_log) {
                let outcome = read_from(&mut fixture.storage.reader, op);
                assert!(
                    matches!(outcome, ReadOutcome::Entries(actual) if actual[0] == *entry),
                    "op {op}"
                );
            }
        };
        fixture.storage.writer.record_commit(OpNumber(9));
        fixture.run_idle_steps();
        fixture.storage.writer.set_last_required_op(OpNumber(15));
        fixture.disk.schedule_power_loss(operation_count);
        let result = fixture.reset_log(9, 2, 20);
        for reset_op in [30, 100] {
            fixture.restart_storage();
            compare_required_log(&mut fixture);
            fixture.storage.writer.set_last_required_op(OpNumber(15));
            fixture.reset_log(fixture.log.len(), 2, reset_op).unwrap();
            append_records(&mut fixture, 20);
            fixture.save_checkpoint(reset_op + 20).unwrap();
            append_records(&mut fixture, 40);
            compare_required_log(&mut fixture);
            assert_eq!(fixture.storage.writer.list_preserved_ops(), [to_op_range(1..=9)]);
            assert_eq!(read_from(&mut fixture.storage.reader, 10), ReadOutcome::Truncated);
        }

        fixture.storage.writer.discard_preserved_log(OpNumber(1)).unwrap();
        append_records(&mut fixture, 20);
        assert_eq!(read_from(&mut fixture.storage.reader, 1), ReadOutcome::Truncated);
        assert!(!fixture.disk.list_files().unwrap().contains(&"wal-0000000001".to_owned()));
        fixture.restart_and_compare();
        assert_eq!(fixture.storage.writer.list_preserved_ops(), []);
        if result.is_ok() {
            break;
        }
    }
}

/// Appends 10 records, records them as committed, and resets the log to 10 ops after them while all ops are required.
fn append_and_reset(
    fixture: &mut Fixture,
    power_loss_step: Option<u64>,
) -> Result<(), StorageError> {
    fixture.storage.writer.set_last_required_op(OpNumber(u64::MAX));
    append_records(fixture, 10);
    let op = fixture.log.len();
    fixture.storage.writer.record_commit(OpNumber(op as u64));
    fixture.run_idle_steps();
    if let Some(step) = power_loss_step {
        fixture.disk.schedule_power_loss(step);
    }
    fixture.reset_log(op, 2, op + 10)
}

/// Recycles the segments that no preserved log has, and returns the ops up to 60 that still have their entries.
fn list_readable_ops(fixture: &mut Fixture) -> Vec<u64> {
    fixture.storage.writer.set_last_required_op(OpNumber(0));
    for _ in 0..3 {
        append_records(fixture, 40);
        fixture.save_checkpoint(fixture.log.len()).unwrap();
    }
    let is_readable = |&op: &u64| {
        let outcome = read_from(&mut fixture.storage.reader, op);
        matches!(outcome, ReadOutcome::Entries(actual) if actual[0] == fixture.log[op as usize - 1])
    };
    (1..=60).filter(is_readable).collect()
}

#[test]
fn each_reset_preserves_its_required_log_through_a_power_loss_at_each_step() {
    for step in 0.. {
        let mut fixture = create_fixture(0);
        append_and_reset(&mut fixture, None).unwrap();
        let result = append_and_reset(&mut fixture, Some(step));
        fixture.restart_storage();
        if fixture.storage.writer.get_trimmed_op() < OpNumber(40) {
            assert_eq!(fixture.storage.writer.list_preserved_ops(), [to_op_range(1..=10)]);
            fixture.storage.writer.set_last_required_op(OpNumber(u64::MAX));
            fixture.reset_log(30, 2, 40).unwrap();
        }
        append_and_reset(&mut fixture, None).unwrap();
        fixture.restart_storage();

        let mut expected = vec![1..=10, 21..=30, 41..=50];
        for index in [1, 0, 0] {
            let ranges = Vec::from_iter(expected.iter().cloned().map(to_op_range));
            assert_eq!(fixture.storage.writer.list_preserved_ops(), ranges);
            assert_eq!(
                list_readable_ops(&mut fixture),
                expected.iter().cloned().flatten().collect::<Vec<_>>()
            );
            let first_op = OpNumber(*expected.remove(index).start());
            fixture.storage.writer.discard_preserved_log(first_op).unwrap();
        }
        assert_eq!(list_readable_ops(&mut fixture), []);
        fixture.restart_and_compare();
        assert_eq!(fixture.storage.writer.list_preserved_ops(), []);
        if result.is_ok() {
            break;
        }
    }
}

#[test]
fn reset_of_a_required_log_without_a_commit_records_its_unconfirmed_ops() {
    for step in 0.. {
        let mut fixture = create_fixture(0);
        append_records(&mut fixture, 1);
        fixture.storage.writer.set_last_required_op(OpNumber(15));
        fixture.disk.schedule_power_loss(step);
        let result = fixture.reset_log(0, 2, 20);
        fixture.restart_storage();

        let writer = &mut fixture.storage.writer;
        let expected = (writer.get_trimmed_op() > OpNumber(0)).then(|| to_op_range(1..=1));
        assert_eq!(writer.list_unconfirmed_ops(), expected.as_slice());
        writer.discard_preserved_log(OpNumber(1)).unwrap();
        assert_eq!(writer.list_unconfirmed_ops(), []);
        if result.is_ok() {
            assert!(expected.is_some());
            break;
        }
    }
}

#[test]
fn damaged_file_of_a_preserved_log_affects_only_the_ops_between_its_neighbors() {
    let mut fixture = create_fixture(0);
    (0..3).for_each(|_| append_and_reset(&mut fixture, None).unwrap());
    let (name, mut blocks) = ("preserved-log-1", Block::allocate_zeroed(2));
    fixture.disk.read_blocks(name, 0, &mut blocks).unwrap();
    fixture.disk.write_blocks(name, 0, &Block::allocate_zeroed(2)).unwrap();
    fixture.restart_storage();

    assert_eq!(list_readable_ops(&mut fixture), Vec::from_iter((1..=10).chain(41..=50)));
    let outcome = read_from(&mut fixture.storage.reader, 21);
    assert_eq!(outcome, ReadOutcome::Damaged(to_op_range(11..=40)));
    fixture.storage.writer.discard_preserved_log(OpNumber(1)).unwrap();
    fixture.storage.writer.discard_preserved_log(OpNumber(41)).unwrap();
    assert_eq!(list_readable_ops(&mut fixture), []);
    fixture.disk.write_blocks(name, 0, &blocks).unwrap();
    assert_eq!(list_readable_ops(&mut fixture), Vec::from_iter(21..=30));
}
