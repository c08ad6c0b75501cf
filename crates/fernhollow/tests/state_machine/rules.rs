//! Each result code, and the order of the checks.

use fernhollow::{Account, AccountResult, LedgerLimits, Transfer, TransferResult, TransferState};
use vsrlog::OpNumber;

use crate::fixture::{START_MS, TestLedger, build_account, build_state, build_transfer};

const LIMITED: u16 = Account::DEBITS_MUST_NOT_EXCEED_CREDITS;

#[test]
fn account_checks_run_in_the_documented_order() {
    let mut ledger =
        TestLedger::with_limits(LedgerLimits { max_account_count: 2, ..LedgerLimits::default() });
    let (accounts, expected): (Vec<_>, Vec<_>) = [
        (Account { flags: 2, ..build_account(0) }, AccountResult::IdMustNotBeZero),
        (build_account(1), AccountResult::Ok),
        (build_account(u128::MAX), AccountResult::Ok),
        (Account { flags: 8, ..build_account(1) }, AccountResult::ReservedField),
        (build_account(1), AccountResult::Exists),
        (Account { ledger: 2, ..build_account(1) }, AccountResult::ExistsWithDifferentFields),
        (Account { code: 2, ..build_account(1) }, AccountResult::ExistsWithDifferentFields),
        (Account { flags: LIMITED, ..build_account(1) }, AccountResult::ExistsWithDifferentFields),
        (build_account(3), AccountResult::AccountLimitReached),
    ]
    .into_iter()
    .unzip();
    assert_eq!(ledger.create_accounts(&accounts), expected);
    let found: Vec<_> =
        ledger.lookup_accounts(&[0, 1, 3]).iter().map(|state| state.account).collect();
    assert_eq!(found, [Account::default(), build_account(1), Account::default()]);
}

#[test]
fn transfer_checks_run_in_the_documented_order() {
    let mut ledger = TestLedger::new();
    ledger.create_accounts(&[Account { flags: LIMITED, ..build_account(3) }]);
    // The transfer starts with every defect, and each step removes the one that was reported.
    let mut transfer =
        Transfer { debit_account_id: 9, credit_account_id: 9, ..Transfer::default() };
    transfer.flags = 1 << 15;
    assert_eq!(ledger.create_transfer(transfer), TransferResult::IdOutOfWindow);
    type Correction = fn(&mut Transfer);
    let steps: [(TransferResult, Correction); 7] = [
        (TransferResult::ReservedFlag, |transfer| transfer.flags = 0),
        (TransferResult::AccountsMustBeDifferent, |transfer| transfer.credit_account_id = 8),
        (TransferResult::AmountMustNotBeZero, |transfer| transfer.amount = 1),
        (TransferResult::DebitAccountNotFound, |transfer| transfer.debit_account_id = 3),
        (TransferResult::CreditAccountNotFound, |transfer| transfer.credit_account_id = 2),
        (TransferResult::LedgerMismatch, |transfer| transfer.ledger = 1),
        (TransferResult::ExceedsCredits, |transfer| transfer.debit_account_id = 1),
    ];
    transfer.id = build_transfer(START_MS, 0).id;
    for (expected, correct_transfer) in steps {
        assert_eq!(ledger.create_transfer(transfer), expected);
        correct_transfer(&mut transfer);
        assert_eq!(ledger.create_transfer(transfer), TransferResult::IdAlreadyFailed);
        assert_eq!(ledger.get_totals(2), (0, 0));
        transfer.id += 1;
    }
    assert_eq!(ledger.create_transfer(transfer), TransferResult::Ok);
    assert_eq!((ledger.get_totals(1), ledger.get_totals(2)), ((1, 0), (0, 1)));
}

#[test]
fn repeated_id_compares_every_field_and_moves_nothing() {
    let mut ledger = TestLedger::new();
    let original = build_transfer(START_MS, 1);
    let results = ledger.create_transfers(&[
        original,
        Transfer { debit_account_id: 7, ..original },
        Transfer { credit_account_id: 2 | 1 << 127, ..original },
        Transfer { amount: 11, ..original },
        Transfer { ledger: 2, ..original },
        Transfer { code: 1, ..original },
        Transfer { flags: 2, ..original },
        original,
    ]);
    assert_eq!(results[0], TransferResult::Ok);
    assert_eq!(results[1..7], [TransferResult::ExistsWithDifferentFields; 6]);
    assert_eq!(results[7], TransferResult::Exists);
    assert_eq!(ledger.get_totals(1), (10, 0));
}

#[test]
fn limited_account_sees_earlier_transfers_of_its_batch() {
    let mut ledger = TestLedger::new();
    ledger.create_accounts(&[Account { flags: LIMITED, ..build_account(3) }]);
    let deposit = Transfer { credit_account_id: 3, ..build_transfer(START_MS, 0) };
    let withdraw = |suffix, amount| Transfer {
        debit_account_id: 3,
        amount,
        ..build_transfer(START_MS, suffix)
    };
    let results = ledger.create_transfers(&[
        withdraw(1, 1),
        deposit,
        withdraw(2, 11),
        withdraw(3, 10),
        withdraw(4, 1),
    ]);
    use TransferResult::{ExceedsCredits, Ok};
    assert_eq!(results, [ExceedsCredits, Ok, ExceedsCredits, Ok, ExceedsCredits]);
    assert_eq!(ledger.get_totals(3), (10, 10));
}

#[test]
fn totals_carry_beyond_64_bits() {
    let mut ledger = TestLedger::new();
    ledger.create_accounts(&[Account { flags: LIMITED, ..build_account(3) }]);
    let build = |suffix, debit_account_id, credit_account_id| Transfer {
        debit_account_id,
        credit_account_id,
        amount: u64::MAX,
        ..build_transfer(START_MS, suffix)
    };
    let deposits: Vec<_> = (0..3).map(|suffix| build(suffix, 1, 3)).collect();
    assert_eq!(ledger.create_transfers(&deposits), [TransferResult::Ok; 3]);
    let withdrawals: Vec<_> = (3..7).map(|suffix| build(suffix, 3, 2)).collect();
    use TransferResult::{ExceedsCredits, Ok};
    assert_eq!(ledger.create_transfers(&withdrawals), [Ok, Ok, Ok, ExceedsCredits]);
    let total = 3 * u128::from(u64::MAX);
    assert_eq!([1, 2, 3].map(|id| ledger.get_totals(id)), [(total, 0), (0, total), (total, total)]);
    assert_eq!(ledger.ledger.get_summary().total_debits, 2 * total);

    // The failure of the chain reverts a carry.
    let chain = [Transfer { flags: Transfer::LINKED, ..build(7, 1, 3) }, build(8, 3, 3)];
    assert_eq!(ledger.create_transfers(&chain)[0], TransferResult::LinkedTransferFailed);
    assert_eq!(ledger.get_totals(3), (total, total));
    ledger.take_checkpoint();
    ledger.restore_checkpoint();
    assert_eq!([1, 2, 3].map(|id| ledger.get_totals(id)), [(total, 0), (0, total), (total, total)]);
}

#[test]
fn lookup_returns_the_first_decision_of_a_transfer() {
    let mut ledger = TestLedger::new();
    let transfers =
        [build_transfer(START_MS, 1), Transfer { amount: 0, ..build_transfer(START_MS, 2) }];
    ledger.create_transfers(&transfers);
    let op = ledger.op;
    ledger.create_transfers(&[transfers[1], transfers[0]]);
    assert_eq!(
        transfers.map(|transfer| ledger.lookup_transfer(transfer.id)),
        [
            build_state((op, 0), START_MS, transfers[0], TransferResult::Ok),
            build_state((op, 1), START_MS, transfers[1], TransferResult::AmountMustNotBeZero),
        ]
    );
    assert_eq!(ledger.lookup_transfer(build_transfer(START_MS, 3).id), TransferState::NotFound);
    assert_eq!(ledger.lookup_transfer(u128::MAX), TransferState::NotFound);
    assert_eq!(ledger.lookup_transfer(0), TransferState::NotFound);
}

/// Among this many ids, dozens of pairs share their bucket and tag.
#[test]
fn accounts_with_equal_hashes_stay_distinct() {
    let mut ledger = TestLedger::new();
    let ids: Vec<u128> = (1..=640_000).map(|number| number << 64).collect();
    for ids in ids.chunks(8_000) {
        let accounts: Vec<_> = ids.iter().copied().map(build_account).collect();
        assert_eq!(ledger.create_accounts(&accounts), [AccountResult::Ok; 8_000]);
    }
    for ids in ids.chunks(8_000) {
        let build = |&id: &u128| Transfer {
            credit_account_id: id,
            amount: (id >> 64) as u64,
            ..build_transfer(START_MS, id >> 64)
        };
        let transfers: Vec<_> = ids.iter().map(build).collect();
        assert_eq!(ledger.create_transfers(&transfers), [TransferResult::Ok; 8_000]);
        for (state, &id) in ledger.lookup_accounts(ids).iter().zip(ids) {
            assert_eq!((state.account.id, state.credits), (id, id >> 64));
        }
        let unknown_ids: Vec<_> = ids.iter().map(|id| id + 1).collect();
        assert!(ledger.lookup_accounts(&unknown_ids).iter().all(|state| state.account.id == 0));
    }
}

#[test]
fn preparation_does_not_affect_results_whatever_is_applied_after_it() {
    use TransferResult::{ExceedsCredits, Exists, Ok};
    // A small batch is not prepared, so these add ids that are out of the window.
    let pad_batch = |transfers: &[Transfer]| {
        let padding = (1..=200).map(|number| build_transfer(1, number << 56));
        transfers.iter().copied().chain(padding).collect::<Vec<_>>()
    };
    let create_transfers = |ledger: &mut TestLedger, transfers: &[Transfer]| {
        ledger.create_transfers(&pad_batch(transfers))[..transfers.len()].to_vec()
    };
    let mut ledger = TestLedger::new();
    let deposit = Transfer { credit_account_id: 3, ..build_transfer(START_MS, 1) };
    ledger.prepare_transfers(&pad_batch(&[deposit]));
    ledger.create_accounts(&[Account { flags: LIMITED, ..build_account(3) }]);
    assert_eq!(create_transfers(&mut ledger, &[deposit]), [Ok]);

    let withdrawals =
        [2, 3].map(|suffix| Transfer { debit_account_id: 3, ..build_transfer(START_MS, suffix) });
    ledger.prepare_transfers(&pad_batch(&withdrawals));
    assert_eq!(ledger.create_transfer(withdrawals[1]), Ok);
    assert_eq!(create_transfers(&mut ledger, &withdrawals), [ExceedsCredits, Exists]);

    let transfer = build_transfer(START_MS, 4);
    (0..2).for_each(|_| ledger.prepare_transfers(&pad_batch(&[transfer])));
    assert_eq!([(); 2].map(|()| create_transfers(&mut ledger, &[transfer])[0]), [Ok, Exists]);
    assert_eq!([1, 2, 3].map(|id| ledger.get_totals(id)), [(20, 0), (0, 20), (10, 10)]);

    // These accounts move the rows that the preparation found.
    let transfer = build_transfer(START_MS, 5);
    ledger.prepare_transfers(&pad_batch(&[transfer]));
    ledger.create_accounts(&(4..8_000).map(build_account).collect::<Vec<_>>());
    assert_eq!(create_transfers(&mut ledger, &[transfer]), [Ok]);
    assert_eq!([1, 2].map(|id| ledger.get_totals(id)), [(30, 0), (0, 30)]);

    // This restore removes an account that the preparation found.
    ledger.take_checkpoint();
    ledger.create_accounts(&[build_account(9_000)]);
    let transfer = Transfer { credit_account_id: 9_000, ..build_transfer(START_MS, 6) };
    ledger.prepare_transfers(&pad_batch(&[transfer]));
    ledger.restore_checkpoint();
    assert_eq!(create_transfers(&mut ledger, &[transfer]), [TransferResult::CreditAccountNotFound]);
}

#[test]
fn lookup_returns_op_numbers_that_are_far_apart() {
    let mut ledger = TestLedger::new();
    let ops = [2, (1 << 28) + 1, (1 << 28) + 2, 1 << 60];
    for op in ops {
        ledger.op.0 = op - 1;
        ledger.create_transfer(build_transfer(START_MS, op.into()));
    }
    for op in ops {
        let transfer = build_transfer(START_MS, op.into());
        let expected = build_state((OpNumber(op), 0), START_MS, transfer, TransferResult::Ok);
        assert_eq!(ledger.lookup_transfer(transfer.id), expected);
    }
}
