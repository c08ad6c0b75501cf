//! Chains of linked transfers succeed or fail as one.

use fernhollow::TransferResult::*;
use fernhollow::{Account, Transfer};

use crate::fixture::{START_MS, TestLedger, build_account, build_state, build_transfer};

/// Creates a ledger with the accounts 1 and 2, and the account 3, which cannot be overdrawn.
fn create_ledger() -> TestLedger {
    let mut ledger = TestLedger::new().with_id_cache_size(0);
    let flags = Account::DEBITS_MUST_NOT_EXCEED_CREDITS;
    ledger.create_accounts(&[Account { flags, ..build_account(3) }]);
    ledger
}

fn build_payment(suffix: u128, [debit, credit]: [u128; 2], amount: u64) -> Transfer {
    let transfer = build_transfer(START_MS, suffix);
    Transfer { debit_account_id: debit, credit_account_id: credit, amount, ..transfer }
}

fn link_transfer(transfer: Transfer) -> Transfer {
    Transfer { flags: Transfer::LINKED, ..transfer }
}

#[test]
fn chain_sees_its_own_effects_and_its_retry_exists() {
    let mut ledger = create_ledger();
    let chain = [link_transfer(build_payment(1, [1, 3], 10)), build_payment(2, [3, 2], 10)];
    assert_eq!(ledger.create_transfers(&chain), [Ok, Ok]);
    for _ in 0..2 {
        assert_eq!(ledger.create_transfers(&chain), [Exists, Exists]);
        assert_eq!(
            ledger.create_transfer(Transfer { flags: 0, ..chain[0] }),
            ExistsWithDifferentFields
        );
        ledger.take_checkpoint();
    }
    assert_eq!([1, 2, 3].map(|id| ledger.get_totals(id)), [(10, 0), (0, 10), (10, 10)]);
}

#[test]
fn failure_reverts_its_chain_and_no_other_transfer() {
    let mut ledger = create_ledger();
    let transfers = [
        build_payment(1, [1, 3], 5),
        link_transfer(build_payment(2, [1, 3], 10)),
        link_transfer(build_payment(3, [3, 2], 12)),
        link_transfer(build_payment(4, [3, 2], 4)),
        build_payment(5, [1, 2], 0),
        build_payment(6, [3, 2], 6),
        build_payment(7, [3, 2], 5),
    ];
    let failed = LinkedTransferFailed;
    let expected = [Ok, failed, failed, ExceedsCredits, failed, ExceedsCredits, Ok];
    assert_eq!(ledger.create_transfers(&transfers), expected);
    let op = ledger.op;
    for _ in 0..2 {
        assert_eq!(ledger.create_transfers(&transfers[1..5]), [IdAlreadyFailed; 4]);
        assert_eq!([1, 2, 3].map(|id| ledger.get_totals(id)), [(5, 0), (0, 5), (5, 5)]);
        let summary = ledger.ledger.get_summary();
        assert_eq!((summary.total_debits, summary.ok_transfer_count), (10, 2));
        let expected = build_state((op, 1), START_MS, transfers[1], failed);
        assert_eq!(ledger.lookup_transfer(transfers[1].id), expected);
        ledger.take_checkpoint();
        ledger.restore_checkpoint();
    }
}

#[test]
fn id_that_is_not_new_fails_the_new_transfers_of_its_chain() {
    let mut ledger = create_ledger();
    let build_valid = |suffix| build_transfer(START_MS, suffix);
    assert_eq!(ledger.create_transfer(build_valid(0)), Ok);
    for (suffix, last, expected) in [
        (1, build_valid(0), Exists),
        (2, build_valid(1), IdAlreadyFailed),
        (3, build_valid(3), IdAlreadyFailed),
        (4, build_transfer(0, 0), IdOutOfWindow),
    ] {
        let results = ledger.create_transfers(&[link_transfer(build_valid(suffix)), last]);
        assert_eq!(results, [LinkedTransferFailed, expected]);
    }
    assert_eq!(ledger.get_totals(1), (10, 0));
}

#[test]
fn open_chain_fails_and_does_not_continue_in_the_next_request() {
    let mut ledger = create_ledger();
    let [first, second, third, fourth] =
        [1, 2, 3, 4].map(|suffix| build_transfer(START_MS, suffix));
    let results = ledger.create_transfers(&[first, link_transfer(second), link_transfer(third)]);
    assert_eq!(results, [Ok, LinkedChainOpen, LinkedChainOpen]);
    assert_eq!(ledger.create_transfers(&[fourth, third]), [Ok, IdAlreadyFailed]);
    assert_eq!(ledger.get_totals(1), (20, 0));
}
