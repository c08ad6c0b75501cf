//! Bodies that are written before their headers.

use vsrlog_format::entry::Body;
use vsrlog_format::storage::WriteOperation;
use vsrlog_format::types::OpNumber;
use vsrlog_storage::StorageError;
use vsrlog_storage::memory_disk::WriteFault;

use crate::fixture::*;

/// A record with such a body has three blocks.
const BODY_SIZE: usize = 9000;

fn create_fixture() -> Fixture {
    let mut fixture = Fixture::new(create_options());
    fixture.append_entries(1, &[10]);
    fixture
}

/// Returns the prewrite of the body that the next appended entry of `view` has.
fn create_prewrite(fixture: &Fixture, view: u32, body_size: usize) -> WriteOperation {
    let entries = create_entries(get_head(&fixture.log), view, &[body_size]);
    WriteOperation::Prewrite(Body::new(entries[0].get_body().to_vec()))
}

fn prewrite_body(fixture: &mut Fixture, view: u32, body_size: usize) -> Result<(), StorageError> {
    let operation = create_prewrite(fixture, view, body_size);
    write_operation(&mut fixture.storage.writer, operation)
}

#[test]
fn append_of_a_prewritten_body_writes_one_block_and_the_sync_marker() {
    // The range includes the size that fills the second block.
    for body_size in (7600..7800).chain([4000, 50_000]) {
        let mut fixture = create_fixture();
        let observer = ObservedDisk::attach_to(&mut fixture);
        prewrite_body(&mut fixture, 1, body_size).unwrap();
        observer.take_writes();

        fixture.append_entries(1, &[body_size]);

        assert_eq!(observer.take_writes(), [1, 1], "body_size {body_size}");
        assert_eq!(fixture.restart_and_compare().damaged_ranges, []);
    }
}

#[test]
fn prewrite_is_invisible_to_recovery() {
    let mut fixture = create_fixture();
    prewrite_body(&mut fixture, 1, BODY_SIZE).unwrap();
    let state = fixture.restart_and_compare();
    assert!(!state.has_discarded_tail && state.damaged_ranges.is_empty());

    // It leaves the sync marker of the previous record.
    let mut fixture = create_fixture();
    prewrite_body(&mut fixture, 1, BODY_SIZE).unwrap();
    fixture.damage_body(1);
    assert_eq!(fixture.restart_and_compare().damaged_ranges, [to_op_range(1..=1)]);
}

#[test]
fn append_writes_the_whole_record_unless_the_prewrite_matches_it() {
    let invalidations: [fn(&mut Fixture); 5] = [
        |fixture| prewrite_body(fixture, 2, BODY_SIZE).unwrap(),
        |fixture| fixture.run_idle_steps(),
        |fixture| fixture.repair_entries(to_op_range(1..=1)),
        |fixture| fixture.append_entries(1, &[BODY_SIZE, BODY_SIZE]),
        |fixture| {
            fixture.disk.schedule_write_fault(0, WriteFault::NoSpace);
            prewrite_body(fixture, 2, BODY_SIZE).unwrap();
        },
    ];
    for (index, invalidate) in invalidations.into_iter().enumerate() {
        let mut fixture = create_fixture();
        prewrite_body(&mut fixture, 1, BODY_SIZE).unwrap();

        invalidate(&mut fixture);
        fixture.append_entries(1, &[BODY_SIZE]);

        assert_eq!(fixture.restart_and_compare().damaged_ranges, [], "case {index}");
    }
}

#[test]
fn prewrite_is_skipped_before_another_command_and_for_a_body_that_is_too_small_or_too_large() {
    let mut fixture = create_fixture();
    let write_count = fixture.disk.get_write_count();
    let prewrite = create_prewrite(&fixture, 1, BODY_SIZE);
    let mut queue = create_queue([prewrite.clone(), prewrite]);

    assert_eq!(fixture.storage.writer.write_batch(&mut queue).unwrap(), Some(1));
    let segment_size = fixture.options.segment_size as usize;
    prewrite_body(&mut fixture, 1, segment_size).unwrap();
    prewrite_body(&mut fixture, 1, 3000).unwrap();

    assert_eq!(fixture.disk.get_write_count(), write_count);
}

#[test]
fn loss_of_any_of_the_three_writes_keeps_the_acknowledged_head() {
    for (write_index, is_damaged) in [(0, true), (1, true), (2, false)] {
        let mut fixture = create_fixture();
        fixture.disk.schedule_write_fault(write_index, WriteFault::Lost);
        prewrite_body(&mut fixture, 1, BODY_SIZE).unwrap();
        fixture.append_entries(1, &[BODY_SIZE]);

        let state = fixture.restart_and_compare();

        assert_eq!(state.head.op, OpNumber(2));
        assert_eq!(state.damaged_ranges, Vec::from_iter(is_damaged.then(|| to_op_range(2..=2))));
    }
}

#[test]
fn power_loss_in_any_of_the_three_writes_causes_no_damage() {
    for (seed, operation_count) in (0..50).flat_map(|seed| (0..3).map(move |count| (seed, count))) {
        let mut fixture = create_fixture();
        fixture.disk.set_seed(seed);
        fixture.disk.schedule_power_loss(operation_count);
        prewrite_body(&mut fixture, 1, BODY_SIZE)
            .and_then(|()| fixture.replace_entries(1, 1, &[BODY_SIZE], 0))
            .unwrap_err();

        let state = fixture.restart_storage();

        let length = state.head.op.0 as usize;
        assert!(
            length >= if operation_count == 2 { 2 } else { 1 } && state.damaged_ranges.is_empty()
        );
        assert_opened_log(&mut fixture.storage, &fixture.log[..length]);
    }
}
