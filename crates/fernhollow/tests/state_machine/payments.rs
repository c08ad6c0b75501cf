//! Holds and references at their bounds: ages, batch sizes, page sizes and deleted history.

use std::time::Duration;

use fernhollow::TransferResult::{
    DuplicateReference, ExceedsCredits, Exists, ExistsWithDifferentFields, IdReserved,
    MemoryLimitReached, Ok, PendingNotOpen,
};
use fernhollow::wire::{
    HoldSearch, Operation, ReplyError, decode_hold_page, decode_reply, decode_results,
    encode_guarded_transfers, encode_request,
};
use fernhollow::{
    Account, Hold, MAX_BATCH_SIZE, Refusal, TableLimits, TableUsage, Transfer, TransferGuard,
    TransferResult, compose_transfer_id,
};
use vsrlog::StateMachine;

use crate::fixture::{CURRENT_FORMAT, DAY_MS, START_MS, TestLedger, build_account, build_transfer};

impl TestLedger {
    pub(crate) fn set_table_limits(&mut self, limits: TableLimits) -> Result<(), ReplyError> {
        self.apply_edit(&encode_request(Operation::SetTableLimits, &[limits]))
    }

    pub(crate) fn get_table_usage(&mut self) -> TableUsage {
        let reply = self.read_query(&encode_request::<u8>(Operation::GetTableUsage, &[]));
        decode_reply(&reply, 1, Some).unwrap().1[0]
    }

    pub(crate) fn lookup_hold(&mut self, id: u128) -> Option<Hold> {
        let reply = self.read_query(&encode_request(Operation::LookupHolds, &[id]));
        Some(decode_reply::<Hold, _>(&reply, 1, Some).unwrap().1[0]).filter(|hold| hold.id == id)
    }

    /// Reads all pages of at most `max_count` holds.
    pub(crate) fn list_hold_ids(&mut self, account_id: u128, max_count: u64) -> Vec<u128> {
        let (mut ids, mut first_bucket) = (Vec::new(), 0);
        loop {
            let after_id = ids.last().copied().unwrap_or(0);
            let search = HoldSearch { account_id, after_id, first_bucket, max_count };
            let reply = self.read_query(&encode_request(Operation::ListHolds, &[search]));
            let (holds, next_bucket) = decode_hold_page(&reply).unwrap();
            assert!(holds.len() as u64 <= max_count);
            ids.extend(holds.iter().map(|hold| hold.id));
            first_bucket = match next_bucket {
                _ if holds.len() as u64 == max_count => 0,
                0 => return ids,
                bucket => bucket,
            };
        }
    }

    fn advance_time(&mut self, duration_ms: u64) {
        self.now_ms += duration_ms;
        self.running_time += Duration::from_millis(duration_ms);
    }

    fn take_and_restore_checkpoint(&mut self) {
        self.take_checkpoint();
        self.restore_checkpoint();
    }
}

fn build_hold(suffix: u128, timeout_s: u32) -> Transfer {
    Transfer { flags: Transfer::PENDING, timeout_s, ..build_transfer(START_MS, suffix) }
}

fn build_post(time_ms: u64, suffix: u128, hold: &Transfer, amount: u64) -> Transfer {
    let id = build_transfer(time_ms, suffix).id;
    Transfer {
        id,
        pending_id: hold.id,
        amount,
        flags: Transfer::POST_PENDING,
        ..Transfer::default()
    }
}

#[test]
fn hold_reserves_funds_and_its_post_releases_the_remainder() {
    let mut ledger = TestLedger::new();
    ledger.create_accounts(&[Account {
        flags: Account::DEBITS_MUST_NOT_EXCEED_CREDITS,
        ..build_account(3)
    }]);
    let hold = Transfer { debit_account_id: 3, ..build_hold(1, 0) };
    let build_payment = |suffix, amount| Transfer {
        debit_account_id: 3,
        amount,
        ..build_transfer(START_MS, suffix)
    };
    let deposit = Transfer { credit_account_id: 3, ..build_transfer(START_MS, 0) };
    assert_eq!(ledger.create_transfers(&[deposit, hold]), [Ok, Ok]);
    assert_eq!(ledger.create_transfer(build_payment(2, 1)), ExceedsCredits);
    let post = build_post(START_MS, 3, &hold, 4);
    let retries = [
        post,
        Transfer { debit_account_id: 3, ledger: 1, ..post },
        Transfer { debit_account_id: 1, ..post },
    ];
    assert_eq!(ledger.create_transfer(post), Ok);
    assert_eq!(ledger.create_transfers(&retries), [Exists, Exists, ExistsWithDifferentFields]);
    assert_eq!(ledger.create_transfer(build_post(START_MS, 4, &hold, 1)), PendingNotOpen);
    assert_eq!(
        ledger.create_transfers(&[build_payment(5, 7), build_payment(6, 6)]),
        [ExceedsCredits, Ok]
    );
    assert_eq!(ledger.get_totals(3), (10, 10));
}

#[test]
fn hold_outlives_the_id_window_and_its_history() {
    let (mut ledger, hold) = (TestLedger::new(), build_hold(1, 31 * 86_400));
    ledger.create_transfer(hold);
    ledger.advance_time(30 * DAY_MS);
    ledger.create_transfer(build_transfer(ledger.now_ms, 2));
    ledger.take_checkpoint();
    ledger.delete_before_op(ledger.op.0);
    ledger.take_and_restore_checkpoint();
    assert!(!ledger.apply_due_timer());
    assert_eq!(
        ledger.create_transfer(build_post(ledger.now_ms, 3, &hold, Transfer::WHOLE_AMOUNT)),
        Ok
    );
    assert_eq!((ledger.get_totals(2), ledger.get_table_usage().total_pending), ((0, 20), 0));
}

#[test]
fn timer_releases_each_expired_hold_once_and_one_batch_at_a_time() {
    let mut ledger = TestLedger::new();
    let holds = Vec::from_iter((0..2 * MAX_BATCH_SIZE as u128).map(|suffix| build_hold(suffix, 1)));
    holds.chunks(MAX_BATCH_SIZE).for_each(|batch| _ = ledger.create_transfers(batch));
    ledger.now_ms += 3_600_000;
    ledger.advance_time(999);
    assert!(!ledger.apply_due_timer());
    ledger.advance_time(1);
    assert_eq!(ledger.create_transfer(build_post(START_MS, 1 << 70, &holds[0], 1)), PendingNotOpen);
    let first_op = ledger.op.0 + 1;
    for remaining_count in [MAX_BATCH_SIZE as u64, 0] {
        assert!(ledger.apply_due_timer());
        ledger.take_and_restore_checkpoint();
        assert_eq!(ledger.get_table_usage().hold_count, remaining_count);
    }
    assert!(!ledger.apply_due_timer());
    let expiries = ledger.export_transfers(first_op).unwrap();
    assert!(
        expiries
            .iter()
            .map(|transfer| transfer.transfer.pending_id)
            .eq(holds.iter().map(|transfer| transfer.id))
    );
    let id = expiries[0].transfer.id;
    assert_eq!(ledger.create_transfer(Transfer { id, ..build_transfer(0, 0) }), IdReserved);
    assert_eq!(ledger.lookup_transfer(id), expiries[0].into());
}

/// The references fill several pages, and a failed chain reverts across the end of one.
#[test]
fn reference_is_unique_until_its_age_across_pages_and_restores() {
    let mut ledger = TestLedger::new();
    ledger.set_table_limits(TableLimits { reference_age_s: 10, ..TableLimits::INITIAL }).unwrap();
    let mut next_suffix = 0..;
    let mut submit_references =
        |ledger: &mut TestLedger, first: u128, flags: u16| -> Vec<TransferResult> {
            let build = |(reference, suffix)| Transfer {
                reference,
                flags: flags | Transfer::UNIQUE_REFERENCE,
                ..build_transfer(ledger.now_ms, suffix)
            };
            let mut transfers =
                Vec::from_iter((first..first + 7_000).zip(&mut next_suffix).map(build));
            if flags != 0 {
                transfers.push(Transfer { amount: 0, ..build_transfer(ledger.now_ms, 1 << 70) });
            }
            let mut results = ledger.create_transfers(&transfers);
            results.dedup();
            results
        };
    for second in 0..25 {
        let first = 1 + 7_000 * second;
        assert_ne!(submit_references(&mut ledger, first, Transfer::LINKED)[0], Ok);
        assert_eq!(submit_references(&mut ledger, first, 0), [Ok]);
        if second % 4 == 3 {
            ledger.take_and_restore_checkpoint();
        }
        assert_eq!(
            submit_references(&mut ledger, 1 + 7_000 * second.saturating_sub(9), 0),
            [DuplicateReference]
        );
        assert_eq!(
            u128::from(ledger.get_table_usage().reference_count),
            7_000 * (second + 1).min(10)
        );
        ledger.advance_time(1_000);
    }
    assert_eq!(submit_references(&mut ledger, 1 + 7_000 * 15, 0), [Ok]);
    ledger.advance_time(DAY_MS);
    assert!(ledger.apply_due_timer());
    ledger.take_and_restore_checkpoint();
    assert_eq!((ledger.get_table_usage().reference_count, ledger.apply_due_timer()), (0, false));
}

#[test]
fn limits_out_of_range_are_refused() {
    let (mut ledger, initial) = (TestLedger::new(), TableLimits::INITIAL);
    for limits in [
        TableLimits { reference_age_s: 0, ..initial },
        TableLimits { max_reference_count: u64::MAX, ..initial },
    ] {
        assert_eq!(
            ledger.set_table_limits(limits),
            Err(ReplyError::Refused(Refusal::LimitOutOfRange))
        );
    }
    assert_eq!(ledger.get_table_usage().limits, initial);
}

/// The failed transfers have the largest records.
#[test]
fn full_batches_with_random_optional_fields_are_stored_exactly() {
    let (mut ledger, mut rng) = (TestLedger::new(), vsrlog::testing::Rng::with_seed(1));
    let mut transfers = Vec::new();
    for count in [2_999, MAX_BATCH_SIZE, 1, MAX_BATCH_SIZE] {
        let build = |index| {
            let words: [u64; 14] = std::array::from_fn(|_| rng.u64(..));
            let random: Transfer = zerocopy::transmute!(words);
            let valid = build_transfer(START_MS - rng.u64(..DAY_MS), random.id);
            if index % 50 == 0 {
                Transfer { reference: random.reference, ..valid }
            } else {
                Transfer { id: valid.id, ..random }
            }
        };
        let batch = Vec::from_iter((0..count).map(build));
        ledger.create_transfers(&batch);
        transfers.extend(batch);
    }
    ledger.take_and_restore_checkpoint();
    assert!(
        ledger.export_transfers(1).unwrap().iter().map(|transfer| transfer.transfer).eq(transfers)
    );
}

#[test]
fn guarded_batch_executes_only_in_version_2_while_its_guard_holds() {
    let mut ledger = TestLedger::new();
    let transfer = Transfer {
        id: compose_transfer_id(START_MS, 1),
        debit_account_id: 1,
        credit_account_id: 2,
        amount: 5,
        ..Transfer::default()
    };
    let transfer = Transfer { ledger: build_account(1).ledger, ..transfer };
    let refuse = |refusal| Err(ReplyError::Refused(refusal));
    for (version, required_id, forbidden_id, expected) in [
        (1, 1, 3, refuse(Refusal::UnsupportedOperation)),
        (2, 1, 2, refuse(Refusal::GuardFailed)),
        (2, 4, 3, refuse(Refusal::GuardFailed)),
        (2, 1, 3, Result::Ok(vec![Ok])),
    ] {
        // A request of this size is otherwise prepared before its commit.
        let mut transfers = vec![Transfer::default(); 1_000];
        transfers[0] = transfer;
        let request =
            encode_guarded_transfers(TransferGuard { required_id, forbidden_id }, &transfers);
        let request = vsrlog::Bytes::from(request);
        ledger.op.0 += 1;
        let mut context = ledger.create_context();
        (context.version, context.format) = (version, CURRENT_FORMAT);
        let prepared = ledger.ledger.prepare(&request);
        let reply =
            vsrlog::testing::apply_request(&mut ledger.ledger, &context, &request, prepared);
        ledger.ledger.finish_request();
        let results = decode_results(&reply, transfers.len(), TransferResult::from_code);
        assert_eq!(results.map(|(_, results)| results[..1].to_vec()), expected);
    }
    assert_eq!(ledger.lookup_accounts(&[2])[0].credits, 5);
}

#[test]
fn each_of_many_holds_is_listed_once() {
    let mut ledger = TestLedger::new();
    ledger.create_accounts(&[build_account(3)]);
    let mut holds = Vec::from_iter((0..40_000).map(|suffix| build_hold(suffix, 0)));
    holds.iter_mut().step_by(9_000).for_each(|hold| hold.credit_account_id = 3);
    holds.chunks(MAX_BATCH_SIZE).for_each(|batch| _ = ledger.create_transfers(batch));
    for (account_id, step, max_count) in [(0, 1, 8_000), (1, 1, 333), (3, 9_000, 8_000)] {
        let mut ids = ledger.list_hold_ids(account_id, max_count);
        ids.sort_unstable();
        assert!(ids.into_iter().eq(holds.iter().step_by(step).map(|hold| hold.id)));
    }
}

#[test]
fn restricted_batch_leaves_undecided_only_the_chains_that_need_memory() {
    let (mut ledger, old_hold, new_hold) = (TestLedger::new(), build_hold(1, 0), build_hold(2, 0));
    ledger.create_transfer(old_hold);
    let build_plain = |suffix, flags| Transfer { flags, ..build_transfer(START_MS, suffix) };
    let transfers = [
        build_plain(3, 0),
        new_hold,
        new_hold,
        old_hold,
        build_plain(4, Transfer::LINKED),
        Transfer { reference: 7, ..build_plain(5, Transfer::UNIQUE_REFERENCE) },
        build_post(START_MS, 6, &old_hold, 10),
    ];
    ledger.exceeds_memory_limit = true;
    let refused = MemoryLimitReached;
    assert_eq!(
        ledger.create_transfers(&transfers),
        [Ok, refused, refused, Exists, refused, refused, Ok]
    );
    let usage = ledger.get_table_usage();
    assert_eq!((usage.hold_count, usage.reference_count, ledger.get_totals(2)), (0, 0, (0, 20)));
    ledger.take_and_restore_checkpoint();
    ledger.exceeds_memory_limit = false;
    assert_eq!(ledger.create_transfers(&transfers), [Exists, Ok, Exists, Exists, Ok, Ok, Exists]);
}
