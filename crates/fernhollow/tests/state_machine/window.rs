//! The id window: its edges and its budget.

use fernhollow::TransferResult::{Exists, IdOutOfWindow, Ok};
use fernhollow::{LedgerLimits, Transfer};
use vsrlog::OpNumber;

use crate::fixture::{
    CURRENT_FORMAT, DAY_MS, PERIOD_MS, START_MS, TestLedger, build_account, build_state,
    build_transfer,
};

#[test]
fn both_edges_are_inclusive() {
    let mut ledger = TestLedger::new();
    let (start_ms, end_ms) = (START_MS - DAY_MS, START_MS + 60_000);
    let transfers =
        [start_ms - 1, start_ms, end_ms, end_ms + 1].map(|time_ms| build_transfer(time_ms, 0));
    assert_eq!(ledger.create_transfers(&transfers), [IdOutOfWindow, Ok, Ok, IdOutOfWindow]);
    assert_eq!((ledger.time.window_start_ms, ledger.time.window_end_ms), (start_ms, end_ms));
    assert_eq!(ledger.time.timestamp_ns, START_MS * 1_000_000);

    ledger.now_ms += 1;
    assert_eq!(ledger.create_transfers(&transfers), [IdOutOfWindow, IdOutOfWindow, Exists, Ok]);
}

#[test]
fn id_leaves_the_window_after_a_day_and_never_executes_again() {
    let mut ledger = TestLedger::new();
    let transfer = build_transfer(START_MS, 0);
    assert_eq!(ledger.create_transfer(transfer), Ok);
    ledger.now_ms = START_MS + DAY_MS;
    assert_eq!(ledger.create_transfer(transfer), Exists);
    ledger.now_ms += PERIOD_MS;
    assert_eq!(ledger.create_transfer(transfer), IdOutOfWindow);
    assert_eq!(ledger.ledger.get_summary().remembered_id_count, 0);
    assert_eq!(
        ledger.lookup_transfer(transfer.id),
        build_state((OpNumber(2), 0), START_MS, transfer, Ok)
    );

    ledger.now_ms = START_MS;
    assert_eq!(ledger.create_transfer(transfer), Exists);
    assert_eq!(ledger.get_totals(1), (10, 0));
}

#[test]
fn extreme_log_times_are_handled() {
    let mut ledger = TestLedger::with_limits(LedgerLimits::default());
    for now_ms in [0, 1, DAY_MS, START_MS, u64::MAX / 1_000_000] {
        ledger.now_ms = now_ms;
        let results =
            ledger.create_transfers(&[build_transfer(now_ms, 0), build_transfer(u64::MAX, 0)]);
        assert_eq!(results, [fernhollow::TransferResult::DebitAccountNotFound, IdOutOfWindow]);
    }
    assert_eq!(ledger.ledger.get_summary().remembered_id_count, 1);
}

#[test]
fn budget_raises_the_window_above_the_lowest_period() {
    let mut ledger = TestLedger::with_id_budget(4);
    let oldest = build_transfer(START_MS - 100 * PERIOD_MS, 0);
    let older = build_transfer(START_MS - 10 * PERIOD_MS, 0);
    let transfers = [older, oldest, build_transfer(START_MS, 1), build_transfer(START_MS, 2)];
    assert_eq!(ledger.create_transfers(&transfers), [Ok; 4]);
    assert_eq!(ledger.time.window_start_ms, START_MS - DAY_MS);

    assert_eq!(ledger.create_transfer(oldest), IdOutOfWindow);
    assert_eq!(ledger.time.window_start_ms, START_MS - 99 * PERIOD_MS);
    assert_eq!(ledger.create_transfer(older), Exists);
    assert_eq!(ledger.ledger.get_summary().remembered_id_count, 3);
}

#[test]
fn ids_of_one_millisecond_are_exact_up_to_the_budget() {
    let mut ledger = TestLedger::with_id_budget(408_000);
    let build_batch = |batch: u128| -> Vec<Transfer> {
        (0..8_000).map(|index| build_transfer(START_MS, batch * 8_000 + index)).collect()
    };
    for expected in [Ok, Exists] {
        for batch in 0..50 {
            assert_eq!(ledger.create_transfers(&build_batch(batch)), [expected; 8_000]);
        }
    }
    assert_eq!(ledger.create_transfers(&build_batch(50)), [Ok; 8_000]);
    assert_eq!(ledger.create_transfers(&build_batch(0)), [IdOutOfWindow; 8_000]);
    assert_eq!(ledger.create_transfer(build_transfer(START_MS + PERIOD_MS, 0)), Ok);
    assert_eq!(ledger.get_totals(2), (0, 10 * 408_001));
}

/// The rings of periods and of slices wrap around twice.
#[test]
fn one_id_in_every_period_is_remembered_over_three_days() {
    let mut ledger = TestLedger::with_id_budget(22_000);
    let day_period_count = DAY_MS / PERIOD_MS;
    for period in 0..3 * day_period_count {
        ledger.now_ms = START_MS + period * PERIOD_MS;
        assert_eq!(ledger.create_transfer(build_transfer(ledger.now_ms + 60_000, 0)), Ok);
        let earlier_ms = START_MS + period.saturating_sub(day_period_count) * PERIOD_MS;
        assert_eq!(ledger.create_transfer(build_transfer(earlier_ms + 60_000, 0)), Exists);
    }
}

/// Log time goes ahead, is reset, and later reaches the same time again.
#[test]
fn reset_of_log_time_accepts_current_ids_and_executes_none_twice() {
    for (lead_ms, is_restored) in [20 * PERIOD_MS, 2 * DAY_MS, 1_000 * DAY_MS]
        .into_iter()
        .flat_map(|delay_ms| [(delay_ms, false), (delay_ms, true)])
    {
        let mut ledger = TestLedger::new();
        let [earlier, future, current] = [(0, 0), (lead_ms, 1), (1, 2)]
            .map(|(offset_ms, index)| build_transfer(START_MS + offset_ms, index));
        for (offset_ms, transfer, expected) in [
            (0, earlier, Ok),
            (lead_ms, future, Ok),
            (1, current, Ok),
            (2, earlier, Exists),
            (3, future, IdOutOfWindow),
            (4, current, Exists),
            (lead_ms, future, Exists),
            (5, current, Exists),
        ] {
            ledger.now_ms = START_MS + offset_ms;
            assert_eq!(ledger.create_transfer(transfer), expected, "{offset_ms} of {lead_ms} ms");
            if is_restored {
                ledger.take_checkpoint();
                ledger.restore_checkpoint();
            }
        }
        assert_eq!(ledger.get_totals(1), (30, 0));
    }
}

/// A checkpoint copies the records of up to 26,214 future ids under this budget.
const SMALL_BUDGET_BYTES: u64 = 64 << 20;

/// Decides `batch_count` batches of 8,000 declined transfers with current ids.
fn decline_transfers(ledger: &mut TestLedger, batch_count: u128) {
    for batch_index in 1..=batch_count {
        let build_declined = |index| Transfer {
            amount: 0,
            ..build_transfer(ledger.now_ms, batch_index << 16 | index)
        };
        let transfers = Vec::from_iter((0..8_000).map(build_declined));
        ledger.create_transfers(&transfers);
    }
}

/// The ids of both stretches of log time are released before their time returns. From format 5 on, that needs
/// more future ids than a checkpoint copies.
#[test]
fn reset_of_log_time_with_an_archive_refuses_released_ids_without_reading_them() {
    for (is_restored, (format, batch_count)) in [false, true].into_iter().flat_map(|is_enabled| {
        [(is_enabled, (2, 0)), (is_enabled, (4, 0)), (is_enabled, (CURRENT_FORMAT, 4))]
    }) {
        let mut ledger = TestLedger::new().with_id_cache_size(0);
        (ledger.format, ledger.history_budget_bytes) = (format, Some(SMALL_BUDGET_BYTES));
        let (minute_ms, lead_ms) = (60_000, 1_000 * DAY_MS);
        let [earlier, future, current, before_future, after_future] =
            [0, lead_ms, minute_ms, lead_ms - minute_ms / 2, lead_ms + minute_ms]
                .map(|offset_ms| build_transfer(START_MS + offset_ms, 0));
        for (offset_ms, transfer, expected) in [
            (0, earlier, Ok),
            (lead_ms, future, Ok),
            (minute_ms, earlier, IdOutOfWindow),
            (minute_ms, current, Ok),
            (minute_ms + 1, earlier, IdOutOfWindow),
            (minute_ms + 2, current, Exists),
            (lead_ms - minute_ms / 2, future, IdOutOfWindow),
            (lead_ms - minute_ms / 2, before_future, Ok),
            (lead_ms, future, IdOutOfWindow),
            (lead_ms + minute_ms, after_future, Ok),
            (lead_ms + minute_ms, after_future, Exists),
            (lead_ms + minute_ms, future, IdOutOfWindow),
        ] {
            ledger.now_ms = START_MS + offset_ms;
            assert_eq!(ledger.create_transfer(transfer), expected, "at {offset_ms} ms");
            if (transfer, expected) == (future, Ok) {
                decline_transfers(&mut ledger, batch_count);
            }
            ledger.take_checkpoint();
            if is_restored {
                ledger.restore_checkpoint();
            }
            assert_eq!(ledger.store.take_counters().released_read_count, 0, "at {offset_ms} ms");
        }
        assert_eq!(ledger.get_totals(1), (50, 0));
    }
}

/// The record is freed once its time has passed a second time.
#[test]
fn deleted_id_from_the_future_does_not_execute_again_after_a_further_reset() {
    let mut ledger = TestLedger::new().with_id_cache_size(0);
    let future_ms = START_MS + 1_000 * DAY_MS;
    let execute_at = |ledger: &mut TestLedger, now_ms| {
        ledger.now_ms = now_ms;
        let result = ledger.create_transfer(build_transfer(now_ms, 0));
        ledger.take_checkpoint();
        result
    };
    assert_eq!([future_ms, START_MS].map(|now_ms| execute_at(&mut ledger, now_ms)), [Ok, Ok]);
    ledger.delete_history(ledger.op.0 + 1, START_MS).unwrap();
    for day in [2, 4, 6] {
        assert_eq!(execute_at(&mut ledger, future_ms + day * DAY_MS), Ok);
    }
    let states = ledger.lookup_transfers(&[build_transfer(future_ms, 0).id]);
    assert_eq!(states, [fernhollow::TransferState::Deleted]);
    assert_eq!(execute_at(&mut ledger, future_ms), IdOutOfWindow);
}

/// Release 0.1.0 forgot the ids below the window, also when wrong clocks had moved that.
#[test]
fn reset_recovers_a_window_that_the_first_format_left_in_the_future() {
    for is_restored in [false, true] {
        let mut ledger = TestLedger::with_limits(LedgerLimits::default());
        ledger.format = 1;
        ledger.create_accounts(&[build_account(1), build_account(2)]);
        let [forgotten, current] = [0, 1].map(|offset_ms| build_transfer(START_MS + offset_ms, 0));
        assert_eq!(ledger.create_transfer(forgotten), Ok);
        ledger.now_ms += 30 * DAY_MS;
        assert_eq!(ledger.create_transfer(current), IdOutOfWindow);
        if is_restored {
            ledger.take_checkpoint();
            ledger.restore_checkpoint();
        }

        (ledger.format, ledger.now_ms) = (2, START_MS + 1_000);
        for expected in [Ok, Exists] {
            assert_eq!(ledger.create_transfers(&[forgotten, current]), [IdOutOfWindow, expected]);
            ledger.take_checkpoint();
            ledger.restore_checkpoint();
        }
        assert_eq!(ledger.get_totals(1), (20, 0));
    }
}

/// Known issue: only a lookup after the write gives the first answer of an id below the window.
#[test]
#[should_panic(expected = "the reply lacks the first answer")]
fn reply_to_a_repeated_id_below_the_window_has_its_first_answer() {
    let mut ledger = TestLedger::new();
    let transfer = build_transfer(START_MS, 0);
    assert_eq!(ledger.create_transfer(transfer), Ok);
    ledger.now_ms += 2 * DAY_MS;
    assert_eq!(ledger.create_transfer(transfer), Exists, "the reply lacks the first answer");
}

/// Decides a transfer and `batch_count` batches 10 days ahead, resets log time, and runs until that time comes.
fn check_ids_at_the_time_of_future_ids(batch_count: u128) {
    let mut ledger = TestLedger::new().with_id_cache_size(0);
    ledger.history_budget_bytes = Some(SMALL_BUDGET_BYTES);
    ledger.now_ms += 10 * DAY_MS;
    let future = build_transfer(ledger.now_ms, 0);
    assert_eq!(ledger.create_transfer(future), Ok);
    decline_transfers(&mut ledger, batch_count);
    for day in 0..=10 {
        ledger.take_checkpoint();
        ledger.restore_checkpoint();
        ledger.now_ms = START_MS + day * DAY_MS;
        let result = ledger.create_transfer(build_transfer(ledger.now_ms, 1));
        assert_eq!(result, Ok, "the current id is refused");
        if day < 10 {
            decline_transfers(&mut ledger, 1);
        }
    }
    assert_eq!(ledger.create_transfer(future), Exists);
    assert_eq!(ledger.store.take_counters().released_read_count, 0);
    assert!(ledger.store.count_resident_bytes() < ledger.store.count_stored_bytes());
}

#[test]
fn current_id_is_accepted_at_the_time_of_an_archived_future_id() {
    [0, 2].into_iter().for_each(check_ids_at_the_time_of_future_ids);
}

/// Known issue: the ids of that time are archived, and no commit may wait for the archive.
#[test]
#[should_panic(expected = "the current id is refused")]
fn current_id_is_accepted_at_the_time_of_more_future_ids_than_a_checkpoint_copies() {
    check_ids_at_the_time_of_future_ids(4);
}
