//! A boot that leaves the log before the checkpoint to a later scan.

use vsrlog_format::storage::ReadOutcome;
use vsrlog_format::types::OpNumber;
use vsrlog_storage::StorageOptions;

use crate::fixture::*;

/// A segment holds four ops. The checkpoint is 6 ops before the head.
fn create_log(op_count: usize, log_retention: u64) -> Fixture {
    let options = StorageOptions { defers_retained_log: true, log_retention, ..create_options() };
    let mut fixture = Fixture::new(options);
    (0..op_count).for_each(|_| fixture.append_entries(1, &[15_000]));
    fixture.save_checkpoint(op_count - 6).unwrap();
    fixture
}

#[test]
fn boot_reads_no_entry_of_the_segments_before_the_checkpoint() {
    let mut fixture = create_log(40, u64::MAX);
    [2, 31, 38].into_iter().for_each(|op| fixture.damage_body(op));
    assert_eq!(fixture.restart_storage().damaged_ranges, [to_op_range(38..=38)]);
    let reader = &mut fixture.storage.reader;
    assert!((1..=40).filter(|&op| reader.needs_scan(OpNumber(op))).eq(1..=32));
    assert_eq!(fixture.storage.scrubber.run_step().unwrap(), Some(to_op_range(38..=38)));

    assert_eq!(reader.finish_scan(&*fixture.disk).unwrap(), [2..=2, 31..=31].map(to_op_range));
    assert_eq!(compare_entries(reader, &fixture.log), [2, 31, 38]);
}

#[test]
fn read_of_a_skipped_op_finishes_the_scan() {
    let mut fixture = create_log(40, u64::MAX);
    fixture.restart_storage();
    assert!(matches!(read_from(&mut fixture.storage.reader, 1), ReadOutcome::Entries(_)));
    assert!(!fixture.storage.reader.needs_scan(OpNumber(20)));
}

#[test]
fn trimming_before_the_scan_keeps_the_whole_retention() {
    let trim_log = |has_restarted| {
        let mut fixture = create_log(40, 5 * (64 << 10));
        if has_restarted {
            fixture.restart_storage();
        }
        fixture.save_checkpoint(40).unwrap();
        let trimmed_op = fixture.storage.writer.get_trimmed_op();
        assert_eq!(
            compare_retained_entries(&mut fixture.storage.reader, &fixture.log, trimmed_op),
            []
        );
        trimmed_op
    };
    assert_eq!([false, true].map(trim_log), [OpNumber(16); 2]);
}

#[test]
fn later_scan_does_not_fill_a_gap_from_a_truncated_branch() {
    let mut fixture = create_log(12, u64::MAX);
    fixture.replace_entries(9, 2, &[15_000; 2], 0).unwrap();
    (0..12).for_each(|_| fixture.append_entries(2, &[15_000]));
    fixture.save_checkpoint(22).unwrap();
    fixture.damage_record_header(10);
    fixture.restart_storage();
    assert_eq!(compare_entries(&mut fixture.storage.reader, &fixture.log), [10, 11]);
}
