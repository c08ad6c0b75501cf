//! Group commit, reads, and their cost in disk operations.

use std::sync::atomic::{AtomicBool, Ordering};

use vsrlog_format::entry::{EntryRange, LogHead, MAX_PAYLOAD_SIZE};
use vsrlog_format::storage::{DurableState, ReadCommand, ReadOutcome, WriteOperation};
use vsrlog_format::types::OpNumber;
use vsrlog_storage::{Storage, StorageError, StorageOptions};

use crate::fixture::*;

fn create_large_fixture() -> Fixture {
    Fixture::new(StorageOptions { segment_size: 16 << 20, ..create_options() })
}

fn create_append(entries: EntryRange) -> WriteOperation {
    WriteOperation::Append { entries, commit: OpNumber(0) }
}

#[test]
fn consecutive_appends_take_two_writes_and_so_does_a_state_change() {
    let mut fixture = Fixture::new(create_options());
    fixture.append_entries(1, &[0]);
    let entries = create_entries(get_head(&fixture.log), 1, &[64; 11]);
    let mut operations: Vec<_> = (2..=12)
        .map(|op| create_append(entries.slice_ops(OpNumber(op), OpNumber(op)).unwrap()))
        .collect();
    operations.insert(10, WriteOperation::SaveState(DurableState::default()));
    let mut queue = create_queue(operations);
    for (expected_id, expected_count) in [(Some(10), 2), (Some(11), 2), (Some(12), 2), (None, 0)] {
        let operation_count = fixture.disk.get_operation_count();
        assert_eq!(fixture.storage.writer.write_batch(&mut queue).unwrap(), expected_id);
        assert_eq!(fixture.disk.get_operation_count() - operation_count, expected_count);
    }
}

#[test]
fn idle_log_is_written_twice_and_then_not_again() {
    let mut fixture = Fixture::new(create_options());
    assert!(!fixture.storage.writer.run_idle_step().unwrap());
    fixture.append_entries(1, &[0]);
    let results = [(); 4].map(|()| fixture.storage.writer.run_idle_step().unwrap());
    assert_eq!(results, [true, true, false, false]);
}

#[test]
fn unchanged_state_is_written_without_extending_the_log() {
    let mut fixture = Fixture::new(create_options());
    fixture.append_entries(1, &[0]);
    fixture.save_view(2);
    fixture.run_idle_steps();
    let log_size = fixture.storage.writer.get_log_size();
    let operation_count = fixture.disk.get_operation_count();

    for _ in 0..10 {
        fixture.save_view(2);
        fixture.run_idle_steps();
    }

    assert_eq!(fixture.disk.get_operation_count() - operation_count, 20);
    assert_eq!(fixture.storage.writer.get_log_size(), log_size);
    assert_eq!(fixture.restart_and_compare().durable_state.view.0, 2);
}

#[test]
fn append_that_does_not_follow_the_log_is_refused() {
    let foreign_head = create_entries(LogHead::default(), 1, &[99]).get_head();
    for parent in [foreign_head, LogHead { op: OpNumber(5), ..foreign_head }] {
        let mut fixture = Fixture::new(create_options());
        fixture.append_entries(1, &[10, 10]);
        let operation = create_append(create_entries(parent, 1, &[10]));
        let error = write_operation(&mut fixture.storage.writer, operation).unwrap_err();
        assert!(matches!(error, StorageError::InvalidAppend { .. }));
        assert_eq!(fixture.restart_and_compare().head.op, OpNumber(2));
    }
}

#[test]
fn largest_entry_fits_a_log_of_small_segments() {
    let mut fixture = Fixture::new(create_options());
    while fixture.storage.preparer.run_step().unwrap().is_some() {}
    fixture.append_entries(1, &[10, MAX_PAYLOAD_SIZE, 10]);
    assert!(fixture.restart_and_compare().damaged_ranges.is_empty());
}

#[test]
fn records_that_cross_scan_windows_are_found() {
    let mut fixture = Fixture::new(StorageOptions { segment_size: 32 << 20, ..create_options() });
    fixture.append_entries(1, &[1_000_000; 20]);
    assert!(fixture.restart_and_compare().damaged_ranges.is_empty());
}

#[test]
fn read_takes_one_disk_operation_and_respects_its_limits() {
    let mut fixture = create_large_fixture();
    for _ in 0..500 {
        fixture.append_entries(1, &[64]);
    }
    fixture.append_entries(1, &[64; 5000]);
    fixture.append_entries(1, &[1 << 20; 3]);
    for (first_op, last_op, max_bytes, expected_count) in [
        (1, 5500, 1 << 20, 5500),
        (3, 7, 1 << 20, 5),
        (2000, 5500, 1000 * 160 + 159, 1000),
        (2000, 5500, 0, 1),
        (5500, 5503, 1 << 20, 1),
        (5501, 5503, 1 << 20, 1),
        (5501, 9999, 3 << 20, 2),
    ] {
        let expected = fixture.log[first_op as usize - 1..][..expected_count].to_vec();
        let (first_op, last_op) = (OpNumber(first_op), OpNumber(last_op));
        let operation_count = fixture.disk.get_operation_count();
        let command = ReadCommand { id: 0, first_op, last_op, max_bytes };
        let outcome = fixture.storage.reader.read_entries(&command).unwrap();
        assert_eq!(outcome, ReadOutcome::Entries(EntryRange::new(expected).unwrap()));
        assert_eq!(fixture.disk.get_operation_count(), operation_count + 1);
    }
}

#[test]
fn reads_and_maintenance_that_race_with_truncations_see_no_damage() {
    let mut fixture = Fixture::new(create_options());
    fixture.append_entries(1, &[100; 6]);
    let Storage { mut writer, mut reader, mut preparer, mut scrubber, .. } = fixture.storage;
    let parent = get_head(&fixture.log[..3]);
    let is_done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                preparer.run_step().unwrap();
                assert_eq!(scrubber.run_step().unwrap(), None);
            }
        });
        scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                match read_from(&mut reader, 4) {
                    ReadOutcome::Entries(entries) => {
                        let expected = create_entries(parent, entries.get_head().view.0, &[100; 3]);
                        assert_eq!(*entries, expected[..entries.len()]);
                    }
                    outcome => assert_eq!(outcome, ReadOutcome::Truncated),
                }
            }
        });
        let result = (2..200).try_for_each(|view| {
            write_operation(&mut writer, create_append(create_entries(parent, view, &[100; 3])))
        });
        is_done.store(true, Ordering::Relaxed);
        result.unwrap();
    });
}
