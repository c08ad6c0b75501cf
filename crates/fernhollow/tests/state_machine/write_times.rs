//! The time of the latest write up to a past op.

use fernhollow::LedgerLimits;
use vsrlog::StateMachine;

use crate::fixture::{DAY_MS, TestLedger, build_account, build_transfer};

/// Applies `write_count` writes, each after an op that is no write. One in `transfer_interval` has a transfer.
fn apply_writes(
    ledger: &mut TestLedger,
    write_count: u64,
    transfer_interval: u64,
) -> Vec<[u64; 2]> {
    let apply_write = |index: u64| {
        ledger.op.0 += 1;
        ledger.now_ms += 1;
        if index.is_multiple_of(transfer_interval) {
            ledger.create_transfer(build_transfer(ledger.now_ms, 0));
        } else {
            ledger.create_accounts(&[build_account(1), build_account(2)]);
        }
        [ledger.op.0, ledger.now_ms * 1_000_000]
    };
    (1..=write_count).map(apply_write).collect()
}

#[track_caller]
fn check_write_times(ledger: &mut TestLedger, writes: &[[u64; 2]]) {
    for &write in writes {
        assert_eq!([write[0], write[0] + 1].map(|op| ledger.find_write_time(op)), [write; 2]);
    }
}

#[test]
fn write_time_is_found_before_during_and_after_its_checkpoint() {
    let (mut ledger, mut writes) = (TestLedger::new(), Vec::new());
    // A chunk has 4,096 writes.
    for (write_count, transfer_interval) in
        [(3, u64::MAX), (5, 2), (0, 1), (4_200, 1_025), (4_200, u64::MAX), (1, 1)]
    {
        let first_index = writes.len().saturating_sub(3);
        writes.extend(apply_writes(&mut ledger, write_count, transfer_interval));
        let snapshot = ledger.ledger.capture();
        writes.extend(apply_writes(&mut ledger, 2, 2));
        check_write_times(&mut ledger, &writes[first_index..]);
        ledger.finish_snapshot(snapshot);
        check_write_times(&mut ledger, &writes[first_index..]);
        // This imitates the ops that a restore from a backup skips.
        ledger.op.0 += 1 << 40;
    }
    ledger.take_checkpoint();
    ledger.restore_checkpoint();
    check_write_times(&mut ledger, &writes);
}

#[test]
fn write_time_of_the_last_deleted_op_outlasts_its_records() {
    let mut ledger = TestLedger::new();
    let mut writes = apply_writes(&mut ledger, 3, 1).split_off(2);
    ledger.take_checkpoint();
    ledger.now_ms += 2 * DAY_MS;
    writes.extend(apply_writes(&mut ledger, 3, 2));
    ledger.op.0 += 1;
    ledger.delete_before_op(writes[0][0] + 1);
    ledger.take_checkpoint();
    ledger.restore_checkpoint();
    assert!(ledger.checkpoint.get_history().get_lowest_stamp() > writes[0][0]);
    check_write_times(&mut ledger, &writes);
}

#[test]
fn earlier_format_has_write_times_only_for_ops_with_a_transfer() {
    let mut ledger = TestLedger::with_limits(LedgerLimits::default());
    let current_format = std::mem::replace(&mut ledger.format, 2);
    let old_writes = apply_writes(&mut ledger, 3, 2);
    ledger.take_checkpoint();
    ledger.format = current_format;
    let new_writes = apply_writes(&mut ledger, 2, 2);
    for _ in 0..2 {
        let times = Vec::from_iter(old_writes.iter().map(|write| ledger.find_write_time(write[0])));
        assert_eq!(times, [new_writes[1], old_writes[1], old_writes[2]]);
        check_write_times(&mut ledger, &new_writes);
        ledger.take_checkpoint();
    }
}
