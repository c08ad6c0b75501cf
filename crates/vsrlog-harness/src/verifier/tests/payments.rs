//! Plants wrong expiries, results and answers in a run with one hold.

use std::convert::Infallible;

use super::{ALICE, BANK, NOW_NS, create_transfer};
use crate::records::{
    Account, AccountState, Acknowledgement, Batch, ClientHistory, Expiry, Read, ReadQuery,
    ReplicaState, Transfer, TransferResult, hash_answer,
};
use crate::verifier::{ReferenceLedger, VerificationError, verify_run};

const EXPIRY_NS: u64 = NOW_NS + 30_000_000_000;

/// Op 1 creates the accounts. Op 2 opens a hold of 9, and repeats its reference. Op 3 is the expiry.
fn verify_with_history(
    edit: impl FnOnce(&mut ClientHistory<usize>),
) -> Result<(), VerificationError> {
    let accounts = [BANK, ALICE].map(|id| Account { id, ledger: 840, ..Account::default() });
    let flags = Transfer::PENDING | Transfer::UNIQUE_REFERENCE;
    let holds = [1, 2].map(|number| Transfer {
        flags,
        reference: 5,
        timeout_s: 30,
        ..create_transfer(number, BANK, ALICE, 9)
    });
    let batches = [Batch::Accounts(accounts.into()), Batch::Transfers(holds.into())];
    let (mut history, mut ledger) = (ClientHistory::default(), ReferenceLedger::default());
    for (index, codes) in
        [[0, 0], [0, TransferResult::DuplicateReference as u8]].into_iter().enumerate()
    {
        ledger.apply_batch(&batches[index], NOW_NS, &mut Vec::new());
        history.record_submission(index, 0);
        history.record_acknowledgement(
            index,
            Acknowledgement { op: index as u64 + 1, timestamp_ns: NOW_NS, replied_at_ns: 1 },
            codes,
        );
    }
    ledger.set_running_time(EXPIRY_NS);
    ledger.apply_timer(EXPIRY_NS);
    history.expiries.push(Expiry {
        op: 3,
        timestamp_ns: EXPIRY_NS,
        id: 77,
        hold_id: holds[0].id,
        amount: 9,
    });
    let state =
        Some(AccountState { account: accounts[1], credits_pending: 9, ..AccountState::default() });
    let rows = [(77_u128, [0_u128; 4]), (holds[0].id, [0, 0, 0, 9])];
    for (op, query, hash) in [
        (2, ReadQuery::Balances { seed: ALICE as u64 }, hash_answer([state].into_iter())),
        (3, ReadQuery::Statement { account_id: ALICE }, hash_answer(rows.into_iter())),
    ] {
        history.record_read(Read {
            sent_at_ns: 2,
            replied_at_ns: 3,
            op,
            lookups: Vec::new(),
            hashed_answer: Some((query, hash)),
        });
    }
    edit(&mut history);
    let replica = ReplicaState {
        head_op: 3,
        head_checksum: Default::default(),
        summary: ledger.compute_summary(),
        lookups: Vec::new(),
        transfer_lookups: Vec::new(),
    };
    let log = std::iter::empty::<Result<_, Infallible>>();
    verify_run(
        &[history],
        |&index| batches[index].clone(),
        |_| true,
        |seed| vec![seed.into()],
        3,
        log,
        &[replica],
        None,
    )
    .map(drop)
}

#[test]
fn early_wrong_repeated_or_missing_expiry_is_rejected() {
    assert_eq!(verify_with_history(|_| {}), Ok(()));
    let edits: [fn(&mut ClientHistory<usize>); 3] = [
        |history| history.expiries[0].timestamp_ns -= 1,
        |history| history.expiries[0].amount -= 1,
        |history| history.expiries.push(history.expiries[0]),
    ];
    for edit in edits {
        assert!(matches!(verify_with_history(edit), Err(VerificationError::InvalidExpiry { .. })));
    }
    let result =
        verify_with_history(|history| (history.expiries, history.reads) = Default::default());
    assert!(matches!(result, Err(VerificationError::LostHold { .. })));
}

#[test]
fn second_payment_of_a_reference_is_rejected() {
    assert!(matches!(
        verify_with_history(|history| history.result_codes[3] = 0),
        Err(VerificationError::ResultMismatch { .. })
    ));
}

#[test]
fn answer_of_another_op_is_rejected() {
    for (index, op) in [(0, 3), (1, 2)] {
        assert!(matches!(
            verify_with_history(|history| history.reads[index].op = op),
            Err(VerificationError::AnswerMismatch { .. })
        ));
    }
}
