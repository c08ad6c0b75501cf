//! Deletions and searches by time around wrong clocks and resets of log time.

use fernhollow::TransferResult::{Exists, IdOutOfWindow, Ok};
use fernhollow::TransferState::{Deleted, NotFound};
use fernhollow::wire::history::{
    DeletedRange, DeletionRequest, DeletionResult, FREED_RECORDS_FLAG, decode_deletion_results,
};
use fernhollow::wire::{Operation, decode_reply, encode_request};
use fernhollow::{LedgerLimits, MAX_BATCH_SIZE, Transfer, TransferResult};

use crate::fixture::{DAY_MS, START_MS, TestLedger, build_account, build_transfer};
use crate::second_format::get_default_format;

const HOUR_MS: u64 = DAY_MS / 24;
const YEAR_MS: u64 = 365 * DAY_MS;

impl TestLedger {
    fn submit_at(&mut self, now_ms: u64, transfer: Transfer) -> TransferResult {
        self.now_ms = now_ms;
        self.create_transfer(transfer)
    }

    /// Executes a new transfer at `now_ms`, and returns its op.
    fn commit_at(&mut self, now_ms: u64) -> u64 {
        assert_eq!(self.submit_at(now_ms, build_transfer(now_ms, self.op.0.into())), Ok);
        self.op.0
    }

    /// Applies a write without a transfer at `now_ms`.
    fn create_account_at(&mut self, now_ms: u64) {
        self.now_ms = now_ms;
        self.create_accounts(&[build_account(3)]);
    }

    fn restart_from_checkpoint(&mut self) {
        self.take_checkpoint();
        self.restore_checkpoint();
    }
}

/// Returns a ledger in which op 2 has a payment, op 3 resets log time, and op 4 has a transfer.
fn create_ledger_with_reset() -> (TestLedger, Transfer) {
    let (mut ledger, payment) = (TestLedger::new(), build_transfer(START_MS + 69_000, 0));
    assert_eq!(ledger.submit_at(START_MS + 10_000, payment), Ok);
    ledger.take_checkpoint();
    ledger.op.0 += 1;
    ledger.commit_at(START_MS);
    (ledger, payment)
}

fn free_deleted_payment(ledger: &mut TestLedger, payment: Transfer) {
    ledger.commit_at(START_MS + 2 * DAY_MS);
    ledger.restart_from_checkpoint();
    assert_eq!(ledger.lookup_transfer(payment.id), Deleted);
}

#[test]
fn id_deleted_just_before_a_reset_never_executes_again() {
    let (mut ledger, payment) = create_ledger_with_reset();
    ledger.delete_before_op(3);
    free_deleted_payment(&mut ledger, payment);
    assert_eq!(ledger.submit_at(START_MS + HOUR_MS, payment), IdOutOfWindow);
    assert_eq!(ledger.lookup_transfer(payment.id), Deleted);
    ledger.commit_at(START_MS + HOUR_MS);
}

/// Returns a ledger with one transfer, whose log time has then moved a year ahead.
fn create_ledger_in_the_future(format: u32) -> TestLedger {
    let mut ledger = TestLedger::with_limits(LedgerLimits::default());
    ledger.format = format;
    ledger.create_accounts(&[build_account(1), build_account(2)]);
    ledger.commit_at(START_MS);
    assert_eq!(ledger.submit_at(START_MS + YEAR_MS, build_transfer(START_MS, 9)), IdOutOfWindow);
    ledger
}

#[test]
fn deletion_under_wrong_clocks_does_not_refuse_current_ids() {
    for deletion_ms in [START_MS + YEAR_MS, START_MS + HOUR_MS] {
        let mut ledger = create_ledger_in_the_future(get_default_format());
        ledger.now_ms = deletion_ms;
        ledger.delete_before_op(3);
        ledger.restart_from_checkpoint();
        assert_eq!(ledger.lookup_transfer(build_transfer(START_MS + HOUR_MS, 0).id), NotFound);
        ledger.commit_at(START_MS + HOUR_MS);
    }
}

#[test]
fn deleted_id_above_the_window_is_not_reported_as_new() {
    let (mut ledger, payment) = (TestLedger::new(), build_transfer(START_MS + YEAR_MS, 0));
    assert_eq!(ledger.submit_at(START_MS + YEAR_MS, payment), Ok);
    let op = ledger.commit_at(START_MS);
    ledger.delete_before_op(op);
    ledger.commit_at(START_MS + YEAR_MS + 2 * DAY_MS);
    ledger.restart_from_checkpoint();
    for now_ms in [START_MS + 2 * DAY_MS, START_MS + YEAR_MS - 1_000, START_MS + YEAR_MS] {
        assert_eq!(ledger.submit_at(now_ms, payment), IdOutOfWindow);
        assert_eq!(ledger.lookup_transfer(payment.id), Deleted);
    }
}

#[test]
fn time_of_a_deleted_id_stays_in_the_window_until_its_record_can_be_freed() {
    let (mut ledger, payment) = (TestLedger::new(), build_transfer(START_MS + 3 * DAY_MS, 0));
    assert_eq!(ledger.submit_at(START_MS + 3 * DAY_MS, payment), Ok);
    let op = ledger.commit_at(START_MS);
    ledger.delete_before_op(op);
    ledger.restart_from_checkpoint();
    ledger.commit_at(START_MS + 3 * DAY_MS);
    assert_eq!(ledger.create_transfer(payment), Exists);
}

#[test]
fn deletion_by_time_keeps_later_transfers_after_a_reset_into_the_past() {
    let mut ledger = TestLedger::new();
    let first_op = ledger.commit_at(START_MS);
    ledger.create_account_at(START_MS - YEAR_MS);
    ledger.commit_at(START_MS + 1);
    for _ in 0..2 {
        assert_eq!(ledger.find_op_at_time(START_MS - 90 * DAY_MS), first_op);
        ledger.delete_before_time(START_MS - 90 * DAY_MS).unwrap();
        assert_eq!(ledger.export_transfers(1).unwrap().len(), 2);
        ledger.restart_from_checkpoint();
    }
}

#[test]
fn search_by_time_fails_only_up_to_the_last_deleted_timestamp() {
    for has_checkpoints in [false, true] {
        let mut ledger = TestLedger::new();
        ledger.commit_at(START_MS);
        ledger.create_account_at(START_MS + YEAR_MS);
        let ops = [2, 4, 6].map(|day| {
            has_checkpoints.then(|| ledger.restart_from_checkpoint());
            ledger.commit_at(START_MS + day * DAY_MS)
        });
        for (op, deleted_day) in ops.into_iter().zip([0, 2, 4]) {
            ledger.delete_before_op(op);
            has_checkpoints.then(|| ledger.restart_from_checkpoint());
            assert!(ledger.find_op_at_time(START_MS + deleted_day * DAY_MS) < op);
            assert_eq!(ledger.find_op_at_time(START_MS + deleted_day * DAY_MS + 1), op);
        }
    }
}

#[test]
fn deletion_by_time_reports_earlier_transfers_that_it_keeps() {
    let mut ledger = TestLedger::new();
    let [_, future_op, earlier_op, last_op] =
        [0, YEAR_MS, 1, 3].map(|offset_ms| ledger.commit_at(START_MS + offset_ms));
    for has_transfers in [1, 0] {
        let plan = ledger.delete_before_time(START_MS + 2).unwrap();
        assert_eq!(
            (plan.op, plan.has_transfers, plan.earlier_op),
            (future_op, has_transfers, earlier_op)
        );
    }
    ledger.delete_before_op(future_op + 1);
    let plan = ledger.delete_before_time(START_MS + 2).unwrap();
    assert_eq!((plan.op, plan.has_transfers, plan.earlier_op), (last_op, 1, 0));
}

#[test]
fn deletion_without_a_plan_reads_no_archive_and_keeps_later_times_searchable() {
    let mut ledger = TestLedger::new();
    ledger.history_budget_bytes = Some(1 << 30);
    let ops = [0, 2, 4, 6].map(|day| {
        let op = ledger.commit_at(START_MS + day * DAY_MS);
        ledger.take_checkpoint();
        op
    });
    ledger.submit_deletion(ops[1], u64::MAX, 0).unwrap();
    ledger.restart_from_checkpoint();
    assert_eq!(ledger.store.take_counters().released_read_count, 0);
    assert!(ledger.find_op_at_time(START_MS) < ops[1]);
    assert_eq!(ledger.find_op_at_time(START_MS + 3 * DAY_MS), ops[2]);
    let ids = [0, 4].map(|day| build_transfer(START_MS + day * DAY_MS, 1).id);
    assert_eq!(ledger.lookup_transfers(&ids), [Deleted, NotFound]);
}

#[test]
fn legacy_cut_replays_with_its_results_until_the_next_deletion_lowers_its_bound() {
    let mut ledger = create_ledger_in_the_future(2);
    ledger.delete_history(3, START_MS + YEAR_MS).unwrap();
    let current = build_transfer(START_MS + HOUR_MS, 0);
    assert_eq!(ledger.submit_at(START_MS + HOUR_MS, current), IdOutOfWindow);
    // The root that commit a31b98e computes.
    assert_eq!(ledger.take_checkpoint().to_string(), "a77c43b964252e3a");
    ledger.delete_before_op(1);
    let deleted = build_transfer(START_MS, 1);
    assert_eq!(ledger.create_transfers(&[deleted, current]), [IdOutOfWindow, Ok]);
}

#[test]
fn next_deletion_raises_the_bound_of_a_legacy_cut() {
    let (mut ledger, payment) = create_ledger_with_reset();
    ledger.delete_history(3, START_MS).unwrap();
    free_deleted_payment(&mut ledger, payment);
    ledger.commit_at(START_MS + HOUR_MS);
    ledger.delete_before_op(1);
    assert_eq!(ledger.create_transfer(payment), IdOutOfWindow);
    assert_eq!(ledger.lookup_transfer(payment.id), Deleted);
}

#[test]
fn deletion_by_time_keeps_the_ops_between_its_time_and_the_next_transfer() {
    let mut ledger = TestLedger::new();
    let op = ledger.commit_at(START_MS);
    [2, 3].into_iter().for_each(|day| ledger.create_account_at(START_MS + day * DAY_MS));
    ledger.commit_at(START_MS + 4 * DAY_MS);
    assert_eq!(ledger.delete_before_time(START_MS + DAY_MS).unwrap().op, op + 1);
    assert_eq!(ledger.read_past_totals(op + 1, &[1]).unwrap(), [[10, 0]]);
}

/// Applies the first write of a deletion of the ops from `first_op` to the latest.
fn start_deletion(ledger: &mut TestLedger, first_op: u64) -> DeletedRange {
    let end_op = ledger.op.0 + 1;
    let request = DeletionRequest { awaits_plan: 1, ..DeletionRequest::without_plan(end_op) };
    ledger.apply_deletion(request).unwrap();
    DeletedRange { first_op, end_op }
}

fn find_deleted_transfer(ledger: &mut TestLedger, ops: DeletedRange) -> u8 {
    let reply = ledger.read_query(&encode_request(Operation::FindDeletedTransfer, &[ops]));
    decode_reply(&reply, 1, Some).unwrap().1[0]
}

/// Returns the results of a deletion with a transfer and one without, after a third has freed their records.
fn find_freed_results(stores_results: bool) -> [u8; 2] {
    let mut ledger = TestLedger::new();
    ledger.commit_at(START_MS);
    let first_ops = start_deletion(&mut ledger, 1);
    let second_ops = start_deletion(&mut ledger, first_ops.end_op);
    ledger.commit_at(START_MS);
    ledger.restart_from_checkpoint();
    ledger.commit_at(START_MS + 3 * DAY_MS);

    let third_ops = start_deletion(&mut ledger, second_ops.end_op);
    if stores_results {
        let query = encode_request(Operation::ListDeletionResults, &[third_ops.first_op]);
        let results = decode_deletion_results(&ledger.read_query(&query)).unwrap();
        ledger.apply_edit(&encode_request(Operation::StoreDeletionResults, &results)).unwrap();
    }
    ledger.delete_before_op(third_ops.end_op);
    ledger.restart_from_checkpoint();
    [first_ops, second_ops].map(|ops| find_deleted_transfer(&mut ledger, ops))
}

#[test]
fn unfinished_deletion_finds_its_transfer_after_a_later_one_has_freed_it() {
    assert_eq!(find_freed_results(true), [1, 0]);
}

#[test]
fn freed_transfer_of_an_unfinished_deletion_is_not_reported_as_absent() {
    assert_eq!(find_freed_results(false), [FREED_RECORDS_FLAG; 2]);
}

#[test]
fn deletion_of_a_whole_chunk_finds_its_transfer_without_the_archive() {
    let mut ledger = TestLedger::new();
    ledger.history_budget_bytes = Some(1 << 30);
    let transfer_ops = [0, 2, 4, 6, 8].map(|day| {
        let op = ledger.commit_at(START_MS + day * DAY_MS);
        ledger.create_account_at(ledger.now_ms);
        ledger.restart_from_checkpoint();
        op
    });
    ledger.store.take_counters();
    // A search of the records would read the second chunk for the op of the account.
    let ops = DeletedRange { first_op: 1, end_op: transfer_ops[1] };
    assert_eq!(find_deleted_transfer(&mut ledger, ops), 1);
    assert_eq!(ledger.store.take_counters().released_read_count, 0);
    assert_eq!(
        find_deleted_transfer(&mut ledger, DeletedRange { end_op: transfer_ops[0], ..ops }),
        0
    );
}

/// A legacy cut by op has the timestamp of the first kept transfer.
#[test]
fn search_by_time_finds_the_first_transfer_that_a_legacy_cut_has_kept() {
    for is_saved in [false, true] {
        let mut ledger = TestLedger::new();
        let [_, _, kept_op] = [0, 1, 2].map(|hour| ledger.commit_at(START_MS + hour * HOUR_MS));
        ledger.delete_history(kept_op, START_MS + 2 * HOUR_MS).unwrap();
        if is_saved {
            ledger.take_checkpoint();
        }
        let check_searches = |ledger: &mut TestLedger| {
            assert!(ledger.find_op_at_time(START_MS + HOUR_MS) < kept_op);
            for offset_ms in [HOUR_MS + 1, 2 * HOUR_MS] {
                assert_eq!(ledger.find_op_at_time(START_MS + offset_ms), kept_op);
            }
        };
        check_searches(&mut ledger);
        // The plan stores the bound before a checkpoint frees the records.
        ledger.delete_before_op(1);
        ledger.commit_at(START_MS + 3 * DAY_MS);
        ledger.take_checkpoint();
        check_searches(&mut ledger);
    }
}

/// An export from an op that a restore has skipped would fail with `LostHistory`.
#[test]
fn search_for_a_deleted_time_returns_no_op_that_a_restore_has_skipped() {
    let mut ledger = TestLedger::new();
    let restored_op = ledger.commit_at(START_MS);
    ledger.op.0 += 1 << 40;
    let next_op = ledger.commit_at(START_MS + HOUR_MS);
    ledger.delete_history(next_op, START_MS + HOUR_MS).unwrap();
    assert!(ledger.find_op_at_time(START_MS) <= restored_op);
}

#[test]
fn only_the_latest_deletion_results_are_kept() {
    let (mut ledger, mut deletions, mut first_op) = (TestLedger::new(), Vec::new(), 1);
    for _ in 0..=MAX_BATCH_SIZE {
        ledger.commit_at(START_MS);
        let ops = start_deletion(&mut ledger, first_op);
        let results = [DeletionResult { first_op, end_op: ops.end_op, has_transfers: 1 }];
        ledger.apply_edit(&encode_request(Operation::StoreDeletionResults, &results)).unwrap();
        deletions.push(ops);
        first_op = ops.end_op;
    }
    ledger.restart_from_checkpoint();
    ledger.commit_at(START_MS + 3 * DAY_MS);
    ledger.delete_before_op(ledger.op.0 + 1);
    ledger.restart_from_checkpoint();

    let results = [0, 1].map(|index| find_deleted_transfer(&mut ledger, deletions[index]));

    assert_eq!(results, [FREED_RECORDS_FLAG, 1]);
}
