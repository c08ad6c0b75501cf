//! Compares the ledger with the harness's reference ledger, which was written from `docs/ledger.md`
//! alone, on random histories.

use fernhollow::{Account, LedgerLimits, Transfer};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use vsrlog_harness::records::{self, Batch};
use vsrlog_harness::verifier::ReferenceLedger;

use crate::conversion::{export_account_state, export_summary};
use crate::fixture::TestLedger;
use crate::steps::{ACCOUNT_IDS, Step, generate_step};

fn export_account(account: &Account) -> records::Account {
    let &Account { id, ledger, code, flags, .. } = account;
    records::Account { id, ledger, code, flags }
}

pub(crate) fn export_transfer(transfer: &Transfer) -> records::Transfer {
    let &Transfer { id, debit_account_id, credit_account_id, amount, ledger, code, flags } =
        transfer;
    records::Transfer { id, debit_account_id, credit_account_id, amount, ledger, code, flags }
}

fn compare_states(ledger: &TestLedger, reference: &ReferenceLedger) {
    for (state, id) in ledger.lookup_accounts(&ACCOUNT_IDS).into_iter().zip(ACCOUNT_IDS) {
        assert_eq!(export_account_state(state), reference.lookup_account(id).unwrap_or_default());
    }
    assert_eq!(export_summary(&ledger.ledger.get_summary()), reference.compute_summary());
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
            let (batch, actual): (Batch, Vec<u8>) = match step {
                Step::AdvanceTime(duration_ms) => {
                    ledger.now_ms += duration_ms;
                    continue;
                }
                Step::CreateAccounts(accounts) => (
                    Batch::Accounts(accounts.iter().map(export_account).collect()),
                    ledger.create_accounts(&accounts).into_iter().map(|result| result as u8).collect(),
                ),
                Step::CreateTransfers(transfers) => (
                    Batch::Transfers(transfers.iter().map(export_transfer).collect()),
                    ledger.create_transfers(&transfers).into_iter().map(|result| result as u8).collect(),
                ),
            };
            let mut expected = Vec::new();
            reference.apply_batch(&batch, ledger.now_ms * 1_000_000, &mut expected);
            prop_assert_eq!(actual, expected);
            compare_states(&ledger, &reference);
        }
    }
}
