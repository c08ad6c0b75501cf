//! The space that a deletion, a shorter id window and an archive free.

use std::time::Duration;

use fernhollow::TransferResult::{Exists, IdOutOfWindow, Ok};
use fernhollow::wire::history::DeletionRequest;
use fernhollow::{Transfer, TransferResult};
use vsrlog::chunks::ChunkId;
use vsrlog::{ApplyContext, StateMachine, Timestamp};

use crate::fixture::{DAY_MS, START_MS, TestLedger, build_account, build_transfer};

const HOUR_MS: u64 = DAY_MS / 24;
/// The size of a checkpoint without transfers, and of a few batches.
const SMALL_SIZE: usize = 400_000;

impl TestLedger {
    /// Commits `count` transfers with current ids and incompressible fields, 10 ms after the last write.
    fn commit_batch(&mut self, count: usize) -> Vec<Transfer> {
        self.now_ms += 10;
        let mut rng = vsrlog::testing::Rng::with_seed(self.op.0);
        let create_transfer = |_| Transfer {
            amount: rng.u64(1..),
            ..build_transfer(self.now_ms, rng.u64(..).into())
        };
        let transfers = Vec::from_iter((0..count).map(create_transfer));
        self.assert_results(&transfers, Ok);
        transfers
    }

    fn commit_batches(&mut self, batch_count: usize) {
        (0..batch_count).for_each(|_| _ = self.commit_batch(5_000));
    }

    #[track_caller]
    fn assert_results(&mut self, transfers: &[Transfer], expected: TransferResult) {
        let unexpected =
            self.create_transfers(transfers).into_iter().find(|&result| result != expected);
        assert_eq!(unexpected, None);
    }

    /// Does what `delete-history --shorten-id-window` does.
    fn free_before_op(&mut self, op: u64) {
        self.delete_before_op(op);
        self.apply_deletion(DeletionRequest { shortens_window: 1, ..Default::default() }).unwrap();
        self.take_checkpoint();
    }

    #[track_caller]
    fn assert_stored_size_below(&self, limit: usize) {
        let size = self.store.count_stored_bytes();
        assert!(size < limit, "the deletion has not freed {size} bytes");
    }
}

#[test]
fn deletion_frees_the_transfers_of_the_last_checkpoint() {
    for has_checkpoint in [false, true] {
        let mut ledger = TestLedger::new();
        ledger.commit_batches(20);
        let (last_op, totals) = (ledger.op.0, ledger.get_totals(1));
        ledger.create_accounts(&[build_account(3)]);
        has_checkpoint.then(|| ledger.take_checkpoint());
        ledger.now_ms += 10_001;

        ledger.free_before_op(last_op + 1);

        ledger.assert_stored_size_below(SMALL_SIZE);
        assert_eq!(ledger.read_past_totals(last_op, &[1]).unwrap(), [[totals.0, totals.1]]);
    }
}

#[test]
fn recent_transfer_does_not_keep_those_before_the_shortened_window() {
    let mut ledger = TestLedger::new();
    ledger.commit_batches(20);
    ledger.take_checkpoint();
    ledger.now_ms += 30_000;
    let recent = ledger.commit_batch(1);
    ledger.take_checkpoint();

    ledger.free_before_op(ledger.op.0 + 1);

    ledger.assert_stored_size_below(SMALL_SIZE);
    ledger.restore_checkpoint();
    ledger.assert_results(&recent, Exists);
}

#[test]
fn window_is_shortened_past_ids_that_a_reset_has_returned_to_it() {
    let mut ledger = TestLedger::new();
    ledger.commit_batches(20);
    let transfers = ledger.commit_batch(1);
    ledger.now_ms += 2 * DAY_MS;
    ledger.assert_results(&transfers, IdOutOfWindow);
    ledger.take_checkpoint();
    ledger.now_ms = START_MS + HOUR_MS;
    ledger.assert_results(&transfers, Exists);

    ledger.free_before_op(ledger.op.0 + 1);

    ledger.assert_results(&transfers, IdOutOfWindow);
    ledger.assert_stored_size_below(SMALL_SIZE);
}

/// Returns a ledger whose clocks were `lead_ms` ahead for the returned `count` transfers.
fn create_ledger_with_future_ids(lead_ms: u64, count: usize) -> (TestLedger, Vec<Transfer>) {
    let mut ledger = TestLedger::new();
    ledger.now_ms += lead_ms;
    let transfers = ledger.commit_batch(count);
    ledger.now_ms = START_MS;
    (ledger, transfers)
}

fn fill_and_delete_history(ledger: &mut TestLedger) {
    ledger.commit_batches(20);
    ledger.take_checkpoint();
    ledger.now_ms += 20_000;
    ledger.free_before_op(ledger.op.0 + 1);
    ledger.assert_stored_size_below(2 * SMALL_SIZE);
}

#[test]
fn deletion_frees_the_ops_after_future_ids_and_keeps_their_answers() {
    check_deletions_after_future_ids(8 * HOUR_MS);
}

fn check_deletions_after_future_ids(lead_ms: u64) {
    // The index has the first in its open tier, and the others in its dense one.
    for (count, budget_bytes) in [(1, None), (5_000, None), (5_000, Some(1 << 30))] {
        let (mut ledger, future) = create_ledger_with_future_ids(lead_ms, count);
        ledger.history_budget_bytes = budget_bytes;
        (0..3).for_each(|_| fill_and_delete_history(&mut ledger));

        ledger.restore_checkpoint();
        ledger.now_ms = START_MS + lead_ms;
        ledger.commit_batch(1);
        ledger.assert_results(&future, Exists);
        assert_eq!(ledger.store.take_counters().released_read_count, 0);

        fill_and_delete_history(&mut ledger);
        ledger.restore_checkpoint();
        ledger.now_ms = START_MS + lead_ms;
        ledger.assert_results(&future, IdOutOfWindow);
    }
}

#[test]
fn copied_future_ids_are_exported_once_and_answer_retries_after_further_resets() {
    let (mut ledger, future) = create_ledger_with_future_ids(40 * HOUR_MS, 5_000);
    let current = ledger.commit_batch(5_000);
    ledger.commit_batches(10);
    for hour_count in [0, 30, 41, 50] {
        ledger.now_ms = START_MS + hour_count * HOUR_MS + 1_000;
        ledger.commit_batch(1);
        ledger.take_checkpoint();
    }
    assert!(ledger.store.count_resident_bytes() < 2 * SMALL_SIZE);
    assert_eq!(ledger.export_transfers(1).unwrap().len(), 12 * 5_000 + 4);

    ledger.restore_checkpoint();
    ledger.assert_results(&future, Exists);
    ledger.now_ms = START_MS + HOUR_MS;
    ledger.assert_results(&current, Exists);
}

#[test]
fn deletion_frees_the_ops_after_ids_that_are_more_than_two_days_ahead() {
    check_deletions_after_future_ids(3 * DAY_MS);
    check_deletions_after_future_ids(365 * DAY_MS);
}

/// Known issue: these ids are released, so a checkpoint cannot copy them without the archive.
#[test]
#[should_panic(expected = "the deletion has not freed")]
fn deletion_frees_the_ops_after_more_future_ids_than_a_checkpoint_copies() {
    let mut ledger = TestLedger::new();
    ledger.history_budget_bytes = Some(64 << 20);
    ledger.now_ms += 3 * DAY_MS;
    ledger.commit_batches(6);
    ledger.take_checkpoint();
    let future_size = ledger.store.count_stored_bytes();
    ledger.now_ms = START_MS;
    ledger.commit_batches(20);
    ledger.take_checkpoint();
    ledger.now_ms += 20_000;
    ledger.free_before_op(ledger.op.0 + 1);
    ledger.assert_stored_size_below(future_size + SMALL_SIZE);
}

#[test]
fn checkpoint_applies_a_new_budget_without_a_batch() {
    let mut ledger = TestLedger::new();
    for _ in 0..20 {
        ledger.commit_batches(1);
        ledger.take_checkpoint();
        ledger.now_ms += 5_000;
    }
    let mut context = ApplyContext::new(ledger.op, Timestamp(ledger.now_ms * 1_000_000));
    (context.format, context.history_budget_bytes) = (ledger.format, Some(SMALL_SIZE as u64));

    ledger.ledger.prepare_capture(&context);
    ledger.take_checkpoint();

    assert!(ledger.store.count_resident_bytes() < 2 * SMALL_SIZE);
}

/// The reserve of a full disk assumes this.
#[test]
fn checkpoint_of_invalid_transfers_is_no_larger_than_their_requests_and_the_reported_excess() {
    let (mut ledger, mut request_size) = (TestLedger::new(), 0);
    for batch_index in 0..20_u128 {
        let create_transfer = |index: u128| Transfer {
            credit_account_id: 3,
            ..build_transfer(START_MS, batch_index << 16 | index)
        };
        let transfers = Vec::from_iter((0..5_000).map(create_transfer));
        request_size += fernhollow::wire::encode_transfers(&transfers).len();
        ledger.create_transfers(&transfers);
    }
    let excess_size = ledger.ledger.get_excess_checkpoint_bytes();
    let snapshot = ledger.ledger.capture();
    assert_eq!(ledger.ledger.get_excess_checkpoint_bytes(), excess_size);
    ledger.finish_snapshot(snapshot);
    let size = ledger.store.count_stored_bytes();
    let max_size = request_size + excess_size as usize + SMALL_SIZE;
    assert!(size < max_size, "the checkpoint has {size} bytes, and the reserve {max_size}");

    assert_eq!(ledger.ledger.get_excess_checkpoint_bytes(), 0);

    // The estimate for a valid transfer, of which its request covers a part.
    ledger.commit_batch(100);
    let excess_size = ledger.ledger.get_excess_checkpoint_bytes();
    assert!(excess_size < 100 * 40, "100 valid transfers have an excess of {excess_size} bytes");
}

/// A request stores what its ids and amounts share once, but a page of the history mixes requests.
#[test]
fn checkpoint_of_monotonic_ids_is_no_larger_than_their_requests_and_the_reported_excess() {
    for max_amount in [1, u64::MAX] {
        let (mut ledger, mut request_size) = (TestLedger::new(), 0);
        let mut rng = vsrlog::testing::Rng::with_seed(1);
        for _ in 0..2_000 {
            ledger.now_ms += rng.u64(1..1_000);
            let (first_id, amount) = (rng.u128(..1 << 79), rng.u64(1..=max_amount));
            let create_transfer =
                |index| Transfer { amount, ..build_transfer(ledger.now_ms, first_id + index) };
            let transfers = Vec::from_iter((0..100).map(create_transfer));
            request_size += fernhollow::wire::encode_transfers(&transfers).len();
            ledger.assert_results(&transfers, Ok);
        }
        let max_size = request_size + ledger.ledger.get_excess_checkpoint_bytes() as usize;
        ledger.take_checkpoint();
        let size = ledger.store.count_stored_bytes();
        assert!(size < max_size, "the checkpoint has {size} bytes, and the reserve {max_size}");
    }
}

/// Decides 26,000 transfers to `credit_account_id` 10 days ahead, resets log time, and writes twice the budget.
fn check_budget_after_future_transfers(credit_account_id: u128) {
    const BUDGET_BYTES: usize = 8 << 20;
    let (mut ledger, mut rng) = (TestLedger::new(), vsrlog::testing::Rng::with_seed(1));
    ledger.history_budget_bytes = Some(BUDGET_BYTES as u64);
    ledger.now_ms += 10 * DAY_MS;
    for _ in 0..4 {
        let create_transfer =
            |_| Transfer { credit_account_id, ..build_transfer(ledger.now_ms, rng.u64(..).into()) };
        let transfers = Vec::from_iter((0..6_500).map(create_transfer));
        ledger.create_transfers(&transfers);
    }
    ledger.take_checkpoint();
    for step in 0..16 {
        ledger.now_ms = START_MS + step * DAY_MS / 2;
        ledger.commit_batches(10);
        ledger.take_checkpoint();
    }
    let size = ledger.store.count_resident_bytes();
    assert!(size < BUDGET_BYTES, "the resident history exceeds the budget: {size} bytes");
}

#[test]
fn local_history_keeps_its_budget_after_valid_future_transfers() {
    check_budget_after_future_transfers(2);
}

/// Known issue: the copy of these records is above 1 MiB, so it waits until it releases 64 times its size.
#[test]
#[should_panic(expected = "the resident history exceeds the budget")]
fn local_history_keeps_its_budget_after_invalid_future_transfers() {
    check_budget_after_future_transfers(3);
}

/// A commit must not depend on the archive.
#[test]
fn repetition_of_an_archived_id_reads_no_released_segment() {
    let mut ledger = TestLedger::new().with_id_cache_size(0);
    ledger.history_budget_bytes = Some(1 << 20);
    let transfers = ledger.commit_batch(5_000);
    for _ in 0..4 {
        ledger.take_checkpoint();
        ledger.now_ms += DAY_MS;
        ledger.commit_batches(2);
    }
    assert!(ledger.store.count_resident_bytes() < ledger.store.count_stored_bytes());
    ledger.store.take_counters();

    assert_ne!(ledger.create_transfer(transfers[0]), Ok);

    assert_eq!(ledger.store.take_counters().released_read_count, 0);
}

/// Creates holds, and closes them in ten steps, each with a deletion of all history and a checkpoint. Returns the
/// root and the stored size of each checkpoint, beginning with the one that has all holds.
fn close_holds(version: u32, is_voided: bool, is_restored: bool) -> Vec<(ChunkId, usize)> {
    let mut ledger = TestLedger::new();
    ledger.version = version;
    let batches = Vec::from_iter((1..=10).map(|timeout_s| {
        let build_hold = |index: u128| Transfer {
            flags: Transfer::PENDING,
            timeout_s: if is_voided { 0 } else { 100 * timeout_s },
            ..build_transfer(START_MS, u128::from(timeout_s) << 32 | index)
        };
        Vec::from_iter((0..8_000).map(build_hold))
    }));
    batches.iter().for_each(|holds| ledger.assert_results(holds, Ok));
    let free_history = |ledger: &mut TestLedger| {
        ledger.now_ms += 100_000;
        ledger.running_time += Duration::from_secs(100);
        ledger.free_before_op(ledger.op.0 + 1);
        is_restored.then(|| ledger.restore_checkpoint());
        (ledger.take_checkpoint(), ledger.store.count_stored_bytes())
    };
    let mut checkpoints = vec![free_history(&mut ledger)];
    for (index, holds) in batches.iter().enumerate() {
        if is_voided {
            let build_void = |(hold, suffix): (&Transfer, _)| Transfer {
                id: build_transfer(ledger.now_ms, suffix).id,
                pending_id: hold.id,
                flags: Transfer::VOID_PENDING,
                ..Transfer::default()
            };
            ledger.assert_results(&Vec::from_iter(holds.iter().zip(0..).map(build_void)), Ok);
        }
        while ledger.apply_due_timer() {}
        checkpoints.push(free_history(&mut ledger));
        assert_eq!(ledger.get_table_usage().hold_count, 8_000 * (9 - index as u64));
    }
    checkpoints
}

#[test]
fn closing_of_holds_enlarges_the_state_by_at_most_a_ninth() {
    for is_voided in [false, true] {
        let checkpoints = close_holds(2, is_voided, false);

        let sizes = Vec::from_iter(checkpoints.iter().map(|&(_, size)| size));
        assert!(sizes.iter().all(|&size| size <= sizes[0] + sizes[0] / 9), "{sizes:?}");
        assert_eq!(close_holds(2, is_voided, true), checkpoints);
    }
}

/// An open bug: a checkpoint stores a tombstone for each closed hold until it merges the group.
#[test]
#[should_panic(expected = "closing holds has enlarged the state")]
fn closing_of_holds_does_not_enlarge_the_state() {
    let sizes = Vec::from_iter(close_holds(2, false, false).into_iter().map(|(_, size)| size));

    // The tolerance is for the checkpoint's value.
    let max_size = sizes[0] + sizes[0] / 100;
    assert!(
        sizes.iter().all(|&size| size <= max_size),
        "closing holds has enlarged the state: {sizes:?}"
    );
}

/// Replicas of release 0.2.0 must reach the same chunks.
#[test]
fn first_version_keeps_tombstones_until_they_are_half_of_the_holds() {
    let checkpoints = close_holds(1, false, false);

    assert!(checkpoints[4].1 >= checkpoints[0].1 + 4 * 8_000 * 48, "{checkpoints:?}");
}
