//! Compares the ledger with the harness's reference ledger, which was written from `docs/ledger.md`
//! alone, on random histories in which ids, accounts and window edges often coincide.

use fernhollow::{Account, LedgerLimits, Transfer, compose_transfer_id};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use vsrlog_harness::records::{self, Batch};
use vsrlog_harness::verifier::ReferenceLedger;

use crate::fixture::{DAY_MS, PERIOD_MS, START_MS, TestLedger};

const ACCOUNT_IDS: [u128; 7] = [0, 1, 2, 3, 1 << 64, 1 << 127, u128::MAX];

#[derive(Clone, Debug)]
enum Step {
    AdvanceTime(u64),
    CreateAccounts(Vec<Account>),
    CreateTransfers(Vec<Transfer>),
}

/// Generates `common` nine times in ten, and `rare` otherwise.
fn generate_mostly<T: Copy + std::fmt::Debug>(common: T, rare: T) -> impl Strategy<Value = T> {
    prop_oneof![9 => Just(common), 1 => Just(rare)]
}

fn generate_step() -> impl Strategy<Value = Step> {
    let account_id = || select(&ACCOUNT_IDS[..]);
    let account = (account_id(), generate_mostly(1, 2), generate_mostly(0, 1), 0..3_u16)
        .prop_map(|(id, ledger, code, flags)| Account { id, ledger, code, flags, reserved: 0 });
    let time_ms = (
        select(vec![0, DAY_MS - 5 * PERIOD_MS, DAY_MS, DAY_MS + 60_000, 2 * DAY_MS]),
        0..5_u64,
        0..2_u64,
    )
        .prop_map(|(base_ms, period, offset_ms)| {
            START_MS - DAY_MS + base_ms + period * PERIOD_MS - offset_ms
        });
    let transfer = (
        (time_ms, 0..12_u128),
        (account_id(), account_id()),
        select(vec![0, 1, 1, 2, 3, u64::MAX]),
        (generate_mostly(1, 2), generate_mostly(0, 1), generate_mostly(0, 1)),
    )
        .prop_map(|((time_ms, suffix), accounts, amount, (ledger, code, flags))| Transfer {
            id: compose_transfer_id(time_ms, suffix),
            debit_account_id: accounts.0,
            credit_account_id: accounts.1,
            amount,
            ledger,
            code,
            flags,
        });
    // Repeating a prefix makes exact retries common.
    let transfers =
        (vec(transfer, 1..100), 0..100_usize).prop_map(|(mut transfers, repeat_count)| {
            transfers.extend_from_within(..repeat_count.min(transfers.len()));
            transfers
        });
    prop_oneof![
        2 => select(vec![1, PERIOD_MS - 1, PERIOD_MS, 60_000, DAY_MS - PERIOD_MS]).prop_map(Step::AdvanceTime),
        3 => vec(account, 1..8).prop_map(Step::CreateAccounts),
        6 => transfers.prop_map(Step::CreateTransfers),
    ]
}

fn convert_account(account: &Account) -> records::Account {
    let &Account { id, ledger, code, flags, .. } = account;
    records::Account { id, ledger, code, flags }
}

fn convert_transfer(transfer: &Transfer) -> records::Transfer {
    let &Transfer { id, debit_account_id, credit_account_id, amount, ledger, code, flags } =
        transfer;
    records::Transfer { id, debit_account_id, credit_account_id, amount, ledger, code, flags }
}

fn compare_states(ledger: &TestLedger, reference: &ReferenceLedger) {
    for (state, id) in ledger.lookup_accounts(&ACCOUNT_IDS).iter().zip(ACCOUNT_IDS) {
        let account = convert_account(&state.account);
        let actual =
            records::AccountState { account, debits: state.debits, credits: state.credits };
        assert_eq!(actual, reference.lookup_account(id).unwrap_or_default());
    }
    let summary = ledger.ledger.get_summary();
    let actual = records::Summary {
        total_debits: summary.total_debits,
        total_credits: summary.total_credits,
        account_count: summary.account_count,
        batch_count: summary.batch_count,
        transfer_count: summary.transfer_count,
        ok_transfer_count: summary.ok_transfer_count,
        remembered_id_count: summary.remembered_id_count,
        balance_digest: summary.balance_digest,
    };
    assert_eq!(actual, reference.compute_summary());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn results_and_state_match_the_reference_ledger(
        id_budget in select(vec![50_u32, 250, 400, 40_000_000]),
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
                    Batch::Accounts(accounts.iter().map(convert_account).collect()),
                    ledger.create_accounts(&accounts).into_iter().map(|result| result as u8).collect(),
                ),
                Step::CreateTransfers(transfers) => (
                    Batch::Transfers(transfers.iter().map(convert_transfer).collect()),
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
