//! Size limits and full disks.

use std::collections::VecDeque;

use vsrlog_format::storage::{DiskState, DurableState, WriteCommand, WriteOperation};
use vsrlog_format::types::{BootId, OpNumber, View};
use vsrlog_storage::StorageOptions;
use vsrlog_storage::memory_disk::WriteFault;

use crate::fixture::*;

#[test]
fn p14_writes_continue_beyond_the_soft_limit() {
    let mut fixture = Fixture::new(StorageOptions { max_log_size: 100 << 10, ..create_options() });
    for _ in 0..25 {
        assert!(fixture.storage.writer.has_space());
        fixture.append_entries(1, &[10]);
    }
    assert!(!fixture.storage.writer.has_space());
    fixture.append_entries(2, &[0]);
    fixture.restart_and_compare();
    assert!(!fixture.storage.writer.has_space());
    assert_eq!(fixture.storage.writer.get_log_size(), 104 << 10);
}

#[test]
fn full_disk_ends_admission_first_then_writes_and_damages_nothing() {
    let mut fixture = Fixture::new(create_options());
    while fixture.storage.preparer.run_step().unwrap().is_some() {}
    fixture.disk.set_capacity(fixture.disk.count_used_bytes());
    assert!(fixture.storage.writer.has_space());
    for _ in 0..32 {
        fixture.append_entries(1, &[10]);
        assert!(fixture.storage.preparer.run_step().unwrap().is_none());
        assert!(!fixture.storage.writer.has_space());
    }
    assert!(fixture.restart_and_compare().damaged_ranges.is_empty());

    let entries = create_entries(get_head(&fixture.log), 1, &[10]);
    fixture.log.extend_from_slice(&entries);
    let mut queue = create_queue([WriteOperation::Append { entries, commit: OpNumber(0) }]);
    assert!(fixture.storage.writer.write_batch(&mut queue).unwrap_err().is_retryable());
    assert!(!fixture.storage.writer.has_space());

    fixture.disk.set_capacity(u64::MAX);
    assert_eq!(fixture.storage.writer.write_batch(&mut queue).unwrap(), Some(1));
    assert!(fixture.storage.writer.has_space());
    assert!(fixture.restart_and_compare().damaged_ranges.is_empty());
}

#[test]
fn reserve_holds_the_checkpoint_of_the_largest_request_that_fills_the_disk() {
    const REQUEST_SIZE: usize = 1 << 20;
    let mut fixture = Fixture::new(StorageOptions {
        reserve_margin: 256 << 10,
        max_request_size: REQUEST_SIZE as u64,
        ..create_options()
    });
    while fixture.storage.preparer.run_step().unwrap().is_some() {}
    fixture.disk.set_capacity(fixture.disk.count_used_bytes());
    assert!(fixture.storage.writer.has_space());

    fixture.append_entries(1, &[REQUEST_SIZE]);

    while fixture.storage.preparer.run_step().unwrap().is_some() {}
    assert_eq!(fixture.storage.writer.get_space().disk, DiskState::Full);
    assert!(fixture.storage.preparer.get_disk_status().reserve_bytes > REQUEST_SIZE as u64);
}

#[test]
fn spare_segments_shrink_before_the_disk_counts_as_full() {
    let options =
        StorageOptions { segment_size: 8 << 20, reserve_margin: 1 << 20, ..create_options() };
    let mut fixture = Fixture::new(options);
    fixture.append_entries(1, &[10]);
    while fixture.storage.preparer.run_step().unwrap().is_some() {}
    fixture.disk.set_capacity(fixture.disk.count_used_bytes());

    // The reserve must grow by the size of these entries.
    fixture.append_entries(1, &[500_000; 4]);
    while fixture.storage.preparer.run_step().unwrap().is_some() {}

    assert_eq!(fixture.storage.writer.get_space().disk, DiskState::Available);
    assert!(fixture.restart_and_compare().damaged_ranges.is_empty());
}

fn create_state(view: u32) -> DurableState {
    let mut state = DurableState { view: View(view), ..Default::default() };
    state.results.kept_op = OpNumber(1);
    (state.record_id, state.boot_records[0].boot_id) = (BootId(7), BootId(view.into()));
    state
}

/// Returns a full disk and a queue whose first command, an append, has failed. `operations` follow it.
fn create_blocked_queue(operations: [WriteOperation; 2]) -> (Fixture, VecDeque<WriteCommand>) {
    let mut fixture = Fixture::new(create_options());
    fixture.append_entries(1, &[10]);
    fixture.disk.set_capacity(fixture.disk.count_used_bytes());
    let entries = create_entries(get_head(&fixture.log), 1, &[1 << 20]);
    let append = WriteOperation::Append { entries, commit: OpNumber(0) };
    let mut queue = create_queue([append].into_iter().chain(operations));
    assert!(fixture.storage.writer.write_batch(&mut queue).unwrap_err().is_retryable());
    assert_eq!(queue.len(), 3);
    (fixture, queue)
}

#[test]
fn view_and_boot_records_overtake_an_append_without_space_and_never_regress() {
    for completed_count in 0..=3 {
        let (mut fixture, mut queue) =
            create_blocked_queue([2, 3].map(|view| WriteOperation::SaveState(create_state(view))));
        assert_eq!(fixture.storage.writer.get_space().promised_write_id, 3);

        fixture.disk.set_capacity(u64::MAX);
        for id in 1..=completed_count {
            assert_eq!(fixture.storage.writer.write_batch(&mut queue).unwrap(), Some(id));
        }

        let stored = fixture.restart_storage();
        let mut expected = create_state(3);
        expected.results.kept_op = OpNumber((completed_count >= 2).into());
        assert_eq!(stored.durable_state, expected);
        assert_eq!(stored.head.op.0, 1 + completed_count.min(1));
    }
}

#[test]
fn view_does_not_overtake_a_membership() {
    let (mut fixture, _) = create_blocked_queue([
        WriteOperation::SaveMembership(create_identity().membership, create_state(2)),
        WriteOperation::SaveState(create_state(3)),
    ]);

    assert_eq!(fixture.storage.writer.get_space().promised_write_id, 0);
    assert_eq!(fixture.restart_storage().durable_state.view, View(1));
}

#[test]
fn each_write_of_a_truncation_can_be_retried_after_no_space() {
    for write_count in 0..3 {
        let mut fixture = Fixture::new(create_options());
        fixture.append_entries(1, &[10, 10]);
        fixture.log.truncate(1);
        let entries = create_entries(get_head(&fixture.log), 2, &[9000]);
        fixture.log.extend_from_slice(&entries);
        let mut queue = create_queue([WriteOperation::Append { entries, commit: OpNumber(0) }]);
        fixture.disk.schedule_write_fault(write_count, WriteFault::NoSpace);
        assert!(fixture.storage.writer.write_batch(&mut queue).unwrap_err().is_retryable());
        assert_eq!(fixture.storage.writer.write_batch(&mut queue).unwrap(), Some(1));
        assert!(fixture.restart_and_compare().damaged_ranges.is_empty());
    }
}

#[test]
fn preparer_never_writes_to_a_segment_that_the_writer_took_unfinished() {
    let mut fixture = Fixture::new(StorageOptions { segment_size: 1 << 20, ..create_options() });
    for _ in 0..3 {
        assert!(fixture.storage.preparer.run_step().unwrap().is_some());
    }
    fixture.append_entries(1, &[900_000]);
    while fixture.storage.preparer.run_step().unwrap().is_some() {}
    assert!(fixture.restart_and_compare().damaged_ranges.is_empty());
}
