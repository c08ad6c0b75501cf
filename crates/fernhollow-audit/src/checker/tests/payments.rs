//! Plants wrong results of holds, references and controls, and wrong expiries.

use std::collections::HashSet;
use std::time::Duration;

use fernhollow::TransferResult::{self, *};
use fernhollow::{Amounts, ExportedTransfer, Transfer};
use vsrlog::OpNumber;

use super::fixture::{LIMITS, create_seed};
use crate::checker::ledger::ReferenceLedger;
use crate::checker::{Check, Checker};
use crate::history::{Answer, Consistency, Event, Outcome, Position, Read, Write};
use crate::workload::{Batch, BatchSeed};

const ACCOUNT_COUNT: u32 = 64;
const ID_BUDGET: u64 = 100_000;
const POSITION: Position = Position { op: 1, item_index: 0 };

/// One batch of payments at op 1, and the expiry of one of its holds at op 2.
#[derive(Clone)]
struct Payments {
    batch: Batch,
    results: Vec<TransferResult>,
    refused_release_ids: Vec<u128>,
    expiries: Vec<ExportedTransfer>,
    read: Read,
}

impl Payments {
    fn new() -> Self {
        let seed = BatchSeed { size: 4_000, ..create_seed(4) };
        let batch = Batch {
            seed: BatchSeed { hold_source: Some(seed.get_id_source()), ..seed },
            repetition: None,
        };
        let (mut ledger, timestamp_ns) =
            (ReferenceLedger::new(ACCOUNT_COUNT, ID_BUDGET), seed.time_ms * 1_000_000);
        let transfers = batch.list_transfers(ACCOUNT_COUNT);
        let rows = ledger.execute_call(POSITION, timestamp_ns, &transfers);
        let hold = ledger
            .books
            .holds
            .values()
            .map(|hold| hold.transfer)
            .filter(|transfer| transfer.amount > 0)
            .min_by_key(|transfer| transfer.id)
            .unwrap();
        let void = Transfer {
            id: hold.id ^ 1,
            pending_id: hold.id,
            flags: Transfer::VOID_PENDING | Transfer::EXPIRED,
            reference: 0,
            timeout_s: 0,
            value_date: 0,
            ..hold
        };
        let mut expiry = ExportedTransfer::new(
            OpNumber(2),
            0,
            timestamp_ns + u64::from(hold.timeout_s) * 1_000_000_000,
            void,
            Some(Ok),
        );
        expiry.amounts = Amounts { released: hold.amount, ..Amounts::default() };
        let mut state = ledger.books.get_account(hold.debit_account_id);
        state.debits_pending -= u128::from(hold.amount);
        let answer =
            Answer::Accounts { ids: vec![hold.debit_account_id], states: vec![Some(state)] };
        let read = Read {
            replica: None,
            consistency: Consistency::ExactOp,
            start: Duration::ZERO,
            end: Duration::ZERO,
            op: 2,
            answer,
        };
        let results = rows.iter().map(|row| row.result.unwrap()).collect();
        Self { batch, results, refused_release_ids: Vec::new(), expiries: vec![expiry], read }
    }

    fn list_violated_checks(&self, change: impl FnOnce(&mut Self)) -> Vec<Check> {
        let mut changed = self.clone();
        change(&mut changed);
        let Self { batch, results, refused_release_ids, expiries, read } = changed;
        let outcome = Outcome::Reply {
            position: POSITION,
            timestamp_ns: batch.seed.time_ms * 1_000_000,
            results,
        };
        let mut checker = Checker::new(ACCOUNT_COUNT, ID_BUDGET, LIMITS);
        checker.handle_event(Event::Write(Write {
            session: 0,
            batch,
            start: Duration::ZERO,
            end: Duration::ZERO,
            outcome,
        }));
        checker.handle_event(Event::Read(read));
        checker.handle_event(Event::Expiries { expiries, refused_release_ids });
        checker.handle_event(Event::Barrier { op: 2 });
        checker.into_report().list_violated_checks()
    }
}

#[test]
fn success_in_place_of_each_refusal_is_rejected() {
    let payments = Payments::new();
    assert_eq!(payments.list_violated_checks(|_| {}), []);
    let refusals = [
        DuplicateReference,
        PendingNotOpen,
        PendingHasDifferentFields,
        ExceedsPendingAmount,
        DebitAccountClosed,
        CreditAccountClosed,
        DebitsFrozen,
        CreditsFrozen,
        ExceedsCredits,
        ExceedsDebits,
    ];
    for refusal in refusals {
        let index = payments.results.iter().position(|result| *result == refusal);
        let index = index.unwrap_or_else(|| {
            panic!("{refusal} is not among {:?}", HashSet::<_>::from_iter(&payments.results))
        });
        assert_eq!(
            payments.list_violated_checks(|payments| payments.results[index] = Ok),
            [Check::WriteResults]
        );
    }
}

#[test]
fn post_that_is_refused_before_the_deadline_is_rejected() {
    let payments = Payments::new();
    let transfers = payments.batch.list_transfers(ACCOUNT_COUNT);
    let index = (0..)
        .find(|&index| transfers[index].pending_id != 0 && payments.results[index] == Ok)
        .unwrap();
    let violated_checks = payments.list_violated_checks(|payments| {
        (payments.results[index], payments.refused_release_ids) =
            (PendingNotOpen, vec![transfers[index].id]);
    });
    assert_eq!(violated_checks, [Check::WriteResults]);
}

#[test]
fn early_repeated_wrong_or_missing_expiry_is_rejected() {
    let payments = Payments::new();
    let changes: [fn(&mut Payments); 4] = [
        |payments| payments.expiries[0].timestamp_ns -= 1,
        |payments| payments.expiries.push(payments.expiries[0]),
        |payments| payments.expiries[0].amounts.released += 1,
        |payments| {
            payments.expiries[0].transfer.credit_account_id =
                payments.expiries[0].transfer.debit_account_id
        },
    ];
    for change in changes {
        assert!(payments.list_violated_checks(change).contains(&Check::Expiry));
    }
    assert_eq!(
        payments.list_violated_checks(|payments| payments.expiries.clear()),
        [Check::ReadValues]
    );
}
