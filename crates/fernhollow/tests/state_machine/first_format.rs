//! The transfers of a log that begins in the format of release 0.1.0.

use fernhollow::TransferResult::{Exists, IdAlreadyFailed, IdOutOfWindow};
use fernhollow::wire::history::{ExportRange, Import};
use fernhollow::wire::{ReplyError, decode_reply};
use fernhollow::{
    ExportedTransfer, LedgerLimits, LostFields, Refusal, Transfer, TransferResult, TransferState,
};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use vsrlog::{ApplyContext, ClientIdentity, StateMachine, Timestamp};

use crate::checkpoints::{create_numbered_accounts, generate_transfers};
use crate::fixture::{DAY_MS, START_MS, TestLedger, build_transfer};
use crate::history_reads::Gap;

fn decide_transfers(ledger: &mut TestLedger, batch: &[Transfer]) -> Vec<ExportedTransfer> {
    let results = ledger.create_transfers(batch);
    let decisions =
        (0..).zip(batch.iter().zip(results)).filter(|(_, (_, result))| result.is_remembered());
    let (op, timestamp_ns) = (ledger.op, ledger.time.timestamp_ns);
    let build = |(index, (&transfer, result))| {
        ExportedTransfer::new(op, index, timestamp_ns, transfer, Some(result))
    };
    decisions.map(build).collect()
}

/// Returns a ledger whose first format ends with a checkpoint, and its transfers. Each batch has a
/// repetition, an invalid transfer and a late id.
fn create_old_ledger(step_ms: u64, batch_size: usize) -> (TestLedger, Vec<ExportedTransfer>) {
    let (rng, mut transfers) = (&mut SmallRng::seed_from_u64(1), Vec::new());
    let mut ledger = TestLedger::with_limits(LedgerLimits::default());
    ledger.format = 1;
    create_numbered_accounts(&mut ledger, 10);
    for round in 0..40 {
        ledger.now_ms += step_ms;
        let mut batch = generate_transfers(rng, ledger.now_ms, 10, batch_size);
        (batch[0].debit_account_id, batch[0].credit_account_id) = (1, 2);
        batch[1] = batch[0];
        batch[2].credit_account_id = 99;
        batch[3].id = build_transfer(ledger.now_ms - DAY_MS / 2, round).id;
        transfers.extend(decide_transfers(&mut ledger, &batch));
        if round % 4 == 3 {
            ledger.take_checkpoint();
        }
    }
    ledger.format = 2;
    (ledger, transfers)
}

fn has_invalid_field(transfer: &ExportedTransfer) -> bool {
    transfer.result != Some(TransferResult::Ok)
}

fn remove_lost_fields(mut exported: ExportedTransfer) -> ExportedTransfer {
    exported.lost_fields = LostFields { timestamp: true, accounts: has_invalid_field(&exported) };
    exported.timestamp_ns = 0;
    if exported.lost_fields.accounts {
        let Transfer { id, amount, code, .. } = exported.transfer;
        exported.transfer = Transfer { id, amount, code, ..Transfer::default() };
    }
    exported
}

fn import_transfers(
    ledger: &mut TestLedger,
    [first_op, last_op]: [u64; 2],
    all: &[ExportedTransfer],
) {
    let is_needed = |transfer: &&ExportedTransfer| {
        (first_op..=last_op).contains(&transfer.op.0)
            && (transfer.item_index < 10 || has_invalid_field(transfer))
    };
    let transfers = all.iter().filter(is_needed).copied().collect();
    ledger
        .apply_edit(&Import { ops: ExportRange { first_op, last_op }, transfers }.encode())
        .unwrap();
}

/// Checks with and without the records in memory, and before and after the next checkpoint.
fn check_in_each_state(ledger: &mut TestLedger, check: impl Fn(&mut TestLedger)) {
    check(ledger);
    ledger.take_checkpoint();
    check(ledger);
    ledger.restore_checkpoint();
    check(ledger);
}

fn check_transfers(ledger: &mut TestLedger, first_op: u64, expected: &[ExportedTransfer]) {
    assert!(ledger.export_transfers(first_op).unwrap() == expected);
    check_lookups(ledger, expected);
}

/// Checks an export from op 1 that reports `first_complete_op`, and continues as `--allow-incomplete` does.
fn check_remaining_transfers(
    ledger: &mut TestLedger,
    first_complete_op: u64,
    expected: &[ExportedTransfer],
) {
    assert_eq!(ledger.export_transfers(1).err(), Some(Gap::IncompleteBefore(first_complete_op)));
    let (mut transfers, mut next_op) = (Vec::new(), 1);
    while next_op <= ledger.op.0 {
        let page = ledger.read_page(next_op);
        transfers.extend(page.transfers);
        next_op = page.progress.next_op;
    }
    assert!(transfers == expected);
    check_lookups(ledger, expected);
}

fn check_lookups(ledger: &mut TestLedger, expected: &[ExportedTransfer]) {
    let sample = expected.iter().filter(|transfer| transfer.item_index % 500 < 4);
    let (ids, states): (Vec<_>, Vec<TransferState>) =
        sample.map(|&transfer| (transfer.transfer.id, TransferState::from(transfer))).unzip();
    assert_eq!(ledger.lookup_transfers(&ids), states);
    assert_eq!(ledger.lookup_transfer(ids[0]), states[0]);
}

#[test]
fn stored_transfers_say_what_is_lost_until_it_is_imported() {
    let (mut ledger, mut transfers) = create_old_ledger(1_000, 5_000);
    let old_count = transfers.len();
    let retries = [transfers[0].transfer, transfers[1].transfer];
    transfers.extend(decide_transfers(&mut ledger, &[build_transfer(START_MS, 1)]));
    let remove_before = |op: u64| -> Vec<_> {
        let convert = |&transfer: &ExportedTransfer| {
            if transfer.op.0 < op { remove_lost_fields(transfer) } else { transfer }
        };
        transfers.iter().map(convert).collect()
    };
    let debits = (transfers[..old_count].iter())
        .filter(|transfer| {
            transfer.op.0 <= 9
                && transfer.transfer.debit_account_id == 3
                && !has_invalid_field(transfer)
        })
        .map(|transfer| u128::from(transfer.transfer.amount));
    let debits: u128 = debits.sum();
    check_in_each_state(&mut ledger, |ledger| {
        check_remaining_transfers(ledger, 42, &remove_before(42));
        assert_eq!(ledger.read_past_totals(9, &[3]).unwrap()[0][0], debits);
        assert_eq!(ledger.find_op_at_time(START_MS + 30_000), 1);
    });

    // Two clients import at once, from logs that begin at op 20.
    for ops in [[20, 30], [20, 35], [31, 41], [36, 41]] {
        import_transfers(&mut ledger, ops, &transfers);
    }
    check_in_each_state(&mut ledger, |ledger| {
        check_remaining_transfers(ledger, 20, &remove_before(20));
        assert_eq!(ledger.find_op_at_time(START_MS + 30_000), 31);
    });
    assert_eq!(ledger.create_transfers(&retries), [Exists, IdAlreadyFailed]);
}

#[test]
fn ops_from_which_transfers_were_discarded_are_an_error_unless_they_are_imported() {
    let (mut ledger, transfers) = create_old_ledger(DAY_MS / 10, 10);
    let [oldest, latest] = [transfers[0], transfers[transfers.len() - 1]];
    check_in_each_state(&mut ledger, |ledger| {
        assert_eq!(ledger.export_transfers(35), Err(Gap::IncompleteBefore(42)));
        assert_eq!(ledger.read_past_totals(35, &[1]), Err(Gap::IncompleteBefore(42)));
        assert!(ledger.read_page(41).transfers.contains(&remove_lost_fields(latest)));
        assert_eq!(ledger.lookup_transfer(oldest.transfer.id), TransferState::Deleted);
    });

    import_transfers(&mut ledger, [10, 41], &transfers);
    let imported = &transfers[transfers.partition_point(|transfer| transfer.op.0 < 10)..];
    check_in_each_state(&mut ledger, |ledger| {
        assert_eq!(ledger.export_transfers(9), Err(Gap::IncompleteBefore(10)));
        check_transfers(ledger, 10, imported);
        assert!(ledger.read_past_totals(9, &[1]).is_ok());
    });
    ledger.now_ms = oldest.timestamp_ns / 1_000_000;
    assert_eq!(ledger.create_transfer(oldest.transfer), IdOutOfWindow);
}

#[test]
fn export_reports_a_discarded_transfer_that_was_declined() {
    let mut ledger = TestLedger::with_limits(LedgerLimits::default());
    ledger.format = 1;
    create_numbered_accounts(&mut ledger, 10);
    ledger.create_transfer(Transfer { amount: 0, ..build_transfer(START_MS, 0) });
    ledger.now_ms += 2 * DAY_MS;
    ledger.create_transfer(build_transfer(ledger.now_ms, 0));
    ledger.take_checkpoint();
    ledger.format = 2;
    ledger.restore_checkpoint();
    assert_eq!(ledger.export_transfers(1), Err(Gap::IncompleteBefore(ledger.op.0 + 1)));
    assert_eq!(ledger.read_past_totals(1, &[1]), Ok(vec![[0, 0]]));
}

#[test]
fn export_is_complete_without_an_import_if_each_submitted_transfer_is_stored() {
    let mut ledger = TestLedger::with_limits(LedgerLimits::default());
    ledger.format = 1;
    create_numbered_accounts(&mut ledger, 10);
    let batch = [0, 1].map(|amount| Transfer { amount, ..build_transfer(START_MS, amount.into()) });
    let transfers = decide_transfers(&mut ledger, &batch);
    ledger.take_checkpoint();
    ledger.format = 2;
    let expected: Vec<_> = transfers.into_iter().map(remove_lost_fields).collect();
    check_in_each_state(&mut ledger, |ledger| check_transfers(ledger, 1, &expected));
}

#[test]
fn stored_transfers_outlast_the_window_until_they_are_deleted() {
    let (mut ledger, transfers) = create_old_ledger(1_000, 100);
    let last_ms = ledger.now_ms;
    ledger.now_ms += 3 * DAY_MS;
    assert_eq!(ledger.create_transfer(transfers[0].transfer), IdOutOfWindow);
    let expected: Vec<_> = transfers.iter().copied().map(remove_lost_fields).collect();
    check_in_each_state(&mut ledger, |ledger| check_remaining_transfers(ledger, 42, &expected));

    ledger.delete_history(42, last_ms).unwrap();
    check_in_each_state(&mut ledger, |ledger| {
        assert_eq!(ledger.export_transfers(41), Err(Gap::DeletedBefore(42)));
        assert_eq!(ledger.lookup_transfer(transfers[0].transfer.id), TransferState::Deleted);
    });
    assert!(ledger.store.count_stored_bytes() < 80_000);
}

#[test]
fn deletion_among_old_ops_does_not_affect_the_search_for_later_times() {
    for is_imported in [false, true] {
        let (mut ledger, transfers) = create_old_ledger(1_000, 10);
        if is_imported {
            import_transfers(&mut ledger, [1, 41], &transfers);
        }
        let upgrade_ms = ledger.now_ms;
        ledger.now_ms += 1_000;
        ledger.create_transfer(build_transfer(ledger.now_ms, 0));
        let new_op = ledger.op.0;
        ledger.delete_before_op(20);
        let deleted_ms =
            transfers.iter().rfind(|transfer| transfer.op.0 < 20).unwrap().timestamp_ns / 1_000_000;
        check_in_each_state(&mut ledger, |ledger| {
            assert_eq!(ledger.find_op_at_time(upgrade_ms + 1), new_op);
            assert!(ledger.find_op_at_time(deleted_ms) < 20);
            assert_eq!(ledger.find_op_at_time(deleted_ms + 1) == 20, is_imported);
        });
    }
}

#[test]
fn transfers_after_the_last_old_checkpoint_are_whole_at_any_age() {
    let (mut ledger, _) = create_old_ledger(1_000, 10);
    ledger.format = 1;
    let mut expected = Vec::new();
    for _ in 0..3 {
        ledger.now_ms += 2 * DAY_MS;
        let batch = [0, 1]
            .map(|amount| Transfer { amount, ..build_transfer(ledger.now_ms, amount.into()) });
        expected.extend(decide_transfers(&mut ledger, &batch));
    }
    ledger.format = 2;
    check_in_each_state(&mut ledger, |ledger| check_transfers(ledger, 42, &expected));
}

#[test]
fn old_entry_cannot_change_history_and_a_new_op_cannot_be_imported() {
    let (mut ledger, _) = create_old_ledger(1_000, 10);
    ledger.format = 1;
    assert_eq!(
        ledger.delete_history(5, 0),
        Err(ReplyError::Refused(Refusal::UnsupportedOperation))
    );
    ledger.format = 2;
    ledger.create_transfer(build_transfer(START_MS, 1));
    let import =
        Import { ops: ExportRange { first_op: 1, last_op: ledger.op.0 }, transfers: Vec::new() };
    assert_eq!(
        ledger.apply_edit(&import.encode()),
        Err(ReplyError::Refused(Refusal::OpOutOfRange))
    );
}

#[test]
fn only_an_operator_imports_history() {
    let (mut ledger, _) = create_old_ledger(1_000, 10);
    let ops = ExportRange { first_op: 1, last_op: ledger.op.0 };
    let request = Import { ops, transfers: Vec::new() }.encode();
    ledger.format = 2;

    ledger.op.0 += 1;
    let mut context = ApplyContext::new(ledger.op, Timestamp(START_MS * 1_000_000));
    context.caller = ClientIdentity::default();
    let refusal = decode_reply::<u8, u8>(&ledger.ledger.apply(&context, &request), 0, Some);
    assert_eq!(refusal, Err(ReplyError::Refused(Refusal::OperatorRequired)));
    ledger.apply_edit(&request).unwrap();
}

#[test]
fn log_is_required_until_a_checkpoint_has_its_import_or_deletion() {
    for is_deleted in [false, true] {
        let (mut ledger, transfers) = create_old_ledger(1_000, 10);
        ledger.restore_checkpoint();
        assert_eq!(ledger.ledger.get_last_required_op().0, u64::MAX);

        // The replay completes a checkpoint that release 0.1.0 had begun.
        ledger.format = 1;
        ledger.create_transfer(build_transfer(ledger.now_ms, 0));
        ledger.take_checkpoint();
        assert_eq!(ledger.ledger.get_last_required_op().0, u64::MAX);

        ledger.format = 2;
        import_transfers(&mut ledger, [1, 41], &transfers);
        check_in_each_state(&mut ledger, |ledger| {
            assert!(ledger.ledger.get_last_required_op().0 >= 42)
        });
        if is_deleted {
            ledger.delete_before_op(43);
        } else {
            import_transfers(&mut ledger, [42, 42], &[]);
        }
        assert_eq!(ledger.ledger.get_last_required_op().0, 42);
        ledger.take_checkpoint();
        check_in_each_state(&mut ledger, |ledger| {
            assert_eq!(ledger.ledger.get_last_required_op().0, 0)
        });
    }
}

fn submit_import(
    ledger: &mut TestLedger,
    [first_op, last_op]: [u64; 2],
    transfers: &[ExportedTransfer],
) {
    let import = Import { ops: ExportRange { first_op, last_op }, transfers: transfers.to_vec() };
    ledger.apply_edit(&import.encode()).unwrap();
}

#[test]
fn op_is_imported_in_overlapping_parts_across_a_restart() {
    let (mut ledger, transfers) = create_old_ledger(DAY_MS / 10, 10);
    let op = transfers[0].op.0;
    submit_import(&mut ledger, [1, op - 1], &transfers[..3]);
    submit_import(&mut ledger, [op, op - 1], &transfers[3..6]);
    check_in_each_state(&mut ledger, |ledger| {
        assert_eq!(ledger.lookup_transfer(transfers[0].transfer.id), TransferState::Deleted);
    });
    // A second client begins.
    submit_import(&mut ledger, [1, 0], &[]);
    submit_import(&mut ledger, [op, op - 1], &transfers[..4]);

    submit_import(&mut ledger, [op, 41], &transfers[6..]);
    submit_import(&mut ledger, [op, op - 1], &transfers[4..8]);
    check_in_each_state(&mut ledger, |ledger| check_transfers(ledger, 1, &transfers));
}

#[test]
fn lookup_finds_a_discarded_id_in_any_import() {
    let mut ledger = TestLedger::with_limits(LedgerLimits::default());
    ledger.format = 1;
    create_numbered_accounts(&mut ledger, 10);
    let transfers: Vec<_> = (0..200)
        .flat_map(|index| decide_transfers(&mut ledger, &[build_transfer(START_MS, index)]))
        .collect();
    ledger.now_ms += 2 * DAY_MS;
    ledger.create_transfer(build_transfer(ledger.now_ms, 0));
    ledger.take_checkpoint();
    ledger.format = 2;
    for &transfer in &transfers {
        submit_import(&mut ledger, [1, transfer.op.0], &[transfer]);
    }
    check_in_each_state(&mut ledger, |ledger| {
        for &transfer in &transfers {
            assert_eq!(ledger.lookup_transfer(transfer.transfer.id), transfer.into());
        }
    });
}

#[test]
fn imported_op_has_its_write_time() {
    let (mut ledger, transfers) = create_old_ledger(1_000, 10);
    ledger.create_transfer(build_transfer(START_MS, 1));
    import_transfers(&mut ledger, [10, 20], &transfers);
    import_transfers(&mut ledger, [21, 41], &transfers);
    check_in_each_state(&mut ledger, |ledger| {
        for transfer in transfers.iter().filter(|transfer| transfer.op.0 >= 10) {
            assert_eq!(
                ledger.find_write_time(transfer.op.0),
                [transfer.op.0, transfer.timestamp_ns]
            );
        }
        assert!(ledger.find_write_time(9)[0] > 9, "the time of an unimported op is unknown");
    });
}
