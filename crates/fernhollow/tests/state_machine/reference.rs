//! Compares the ledger with the harness's reference ledger, which was written from `docs/ledger.md`
//! alone, on random histories.

use fernhollow::{Account, LedgerLimits, MAX_BATCH_SIZE, Transfer};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use vsrlog_harness::records::{Batch, Caller};
use vsrlog_harness::verifier::ReferenceLedger;

use crate::conversion::{export_account, export_account_state, export_summary, export_transfer};
use crate::fixture::{START_MS, TestLedger, build_account, build_transfer};
use crate::steps::{ACCOUNT_IDS, Step, generate_step};

fn compare_states(ledger: &TestLedger, reference: &ReferenceLedger, account_ids: &[u128]) {
    for (state, &id) in ledger.lookup_accounts(account_ids).into_iter().zip(account_ids) {
        assert_eq!(export_account_state(state), reference.lookup_account(id).unwrap_or_default());
    }
    assert_eq!(export_summary(&ledger.ledger.get_summary()), reference.compute_summary());
}

/// Applies `step` to both ledgers, and compares their results.
fn compare_step(ledger: &mut TestLedger, reference: &mut ReferenceLedger, step: &Step) {
    let (batch, actual): (Batch, Vec<u8>) = match step {
        Step::AdvanceTime(duration_ms) => return ledger.now_ms += duration_ms,
        Step::CreateAccounts(accounts) => (
            Batch::Accounts(accounts.iter().map(export_account).collect()),
            ledger.create_accounts(accounts).into_iter().map(|result| result as u8).collect(),
        ),
        Step::CreateTransfers(transfers) => (
            Batch::Transfers(transfers.iter().map(export_transfer).collect()),
            ledger.create_transfers(transfers).into_iter().map(|result| result as u8).collect(),
        ),
    };
    let mut expected = Vec::new();
    reference.set_caller(Caller::BeforeThirdVersion);
    reference.apply_batch(&batch, ledger.now_ms * 1_000_000, &mut expected);
    assert_eq!(actual, expected);
}

/// Returns batches of all sizes, some of which name accounts that a later step creates.
fn generate_large_steps(rng: &mut SmallRng, step_count: usize) -> Vec<Step> {
    let mut account_count = 0;
    let generate_large_step = |index| {
        if index % 5 == 0 {
            let ids = account_count + 1..=account_count + 3_000;
            account_count = *ids.end();
            let build = |id| Account { flags: u16::from(id % 3 == 0), ..build_account(id) };
            return Step::CreateAccounts(ids.map(build).collect());
        }
        let last_id = account_count + rng.random_range(0..2) * 3_000;
        let transfer_count = [1, 300, 2_000, MAX_BATCH_SIZE][rng.random_range(0..4)];
        let generate_transfer = |_| Transfer {
            debit_account_id: rng.random_range(1..=last_id),
            credit_account_id: rng.random_range(1..=last_id),
            amount: rng.random_range(1..100),
            flags: u16::from(rng.random_ratio(1, 20)),
            ..build_transfer(START_MS, rng.random_range(0..2_000_000))
        };
        Step::CreateTransfers((0..transfer_count).map(generate_transfer).collect())
    };
    (0..step_count).map(generate_large_step).collect()
}

#[test]
fn batches_that_workers_prepare_while_accounts_are_created_match_the_reference_ledger() {
    let rng = &mut SmallRng::seed_from_u64(1);
    let steps = generate_large_steps(rng, 100);
    let limits = LedgerLimits::default();
    let mut ledger = TestLedger::with_limits(limits);
    let mut reference = ReferenceLedger::with_id_budget(limits.id_budget as usize);
    for (steps, distance) in steps.chunks(25).zip([1, 4, 16, 25]) {
        for steps in steps.chunks(distance) {
            for step in steps {
                if let Step::CreateTransfers(transfers) = step {
                    ledger.prepare_transfers(transfers);
                }
            }
            // A view change discards some prepared requests.
            for step in steps.iter().filter(|_| rng.random_ratio(9, 10)) {
                compare_step(&mut ledger, &mut reference, step);
            }
        }
    }
    for ids in (1..=64_000).collect::<Vec<_>>().chunks(MAX_BATCH_SIZE) {
        compare_states(&ledger, &reference, ids);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn results_and_state_match_the_reference_ledger(
        id_budget in select(vec![50_u64, 250, 400, 40_000_000]),
        steps in vec(generate_step(), 1..40),
    ) {
        let mut ledger = TestLedger::with_limits(LedgerLimits { id_budget, ..LedgerLimits::default() });
        let mut reference = ReferenceLedger::with_id_budget(id_budget as usize);
        for step in steps {
            compare_step(&mut ledger, &mut reference, &step);
            compare_states(&ledger, &reference, &ACCOUNT_IDS);
        }
    }
}
