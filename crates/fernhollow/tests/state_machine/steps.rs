//! Random histories in which ids, accounts and window edges often coincide.

use fernhollow::{Account, Transfer, compose_transfer_id};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;

use crate::fixture::{DAY_MS, PERIOD_MS, START_MS};

pub(crate) const ACCOUNT_IDS: [u128; 7] = [0, 1, 2, 3, 1 << 64, 1 << 127, u128::MAX];

#[derive(Clone, Debug)]
pub(crate) enum Step {
    AdvanceTime(u64),
    CreateAccounts(Vec<Account>),
    CreateTransfers(Vec<Transfer>),
}

/// Generates `common` nine times in ten, and `rare` otherwise.
fn generate_mostly<T: Copy + std::fmt::Debug>(common: T, rare: T) -> impl Strategy<Value = T> {
    prop_oneof![9 => Just(common), 1 => Just(rare)]
}

pub(crate) fn generate_step() -> impl Strategy<Value = Step> {
    let account_id = || select(&ACCOUNT_IDS[..]);
    let account =
        (account_id(), generate_mostly(1, 2), generate_mostly(0, 1), select(vec![0, 1, 8]))
            .prop_map(|(id, ledger, code, flags)| Account {
                id,
                ledger,
                code,
                flags,
                user_data: 0,
            });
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
        (
            generate_mostly(1, 2),
            generate_mostly(0, 1),
            select(vec![0, 0, 0, 0, 0, 0, 1, 1, 1, 1 << 15]),
        ),
    )
        .prop_map(|((time_ms, suffix), accounts, amount, (ledger, code, flags))| Transfer {
            id: compose_transfer_id(time_ms, suffix),
            debit_account_id: accounts.0,
            credit_account_id: accounts.1,
            amount,
            ledger,
            code,
            flags,
            ..Transfer::default()
        });
    // Few chains of those transfers succeed, so these have valid fields and mostly new ids.
    let valid_transfer = (0..2_000_u128, 1..=3_u128, 1..=2_u128, 1..4_u64, 0..2_u16).prop_map(
        |(suffix, debit_account_id, distance, amount, flags)| Transfer {
            id: compose_transfer_id(START_MS + 60_000, suffix),
            debit_account_id,
            credit_account_id: (debit_account_id + distance - 1) % 3 + 1,
            amount,
            ledger: 1,
            code: 0,
            flags,
            ..Transfer::default()
        },
    );
    let transfers = prop_oneof![2 => vec(transfer, 1..100), 1 => vec(valid_transfer, 1..100)];
    // Repeating a prefix makes exact retries common.
    let transfers = (transfers, 0..100_usize).prop_map(|(mut transfers, repeat_count)| {
        transfers.extend_from_within(..repeat_count.min(transfers.len()));
        transfers
    });
    prop_oneof![
        2 => select(vec![1, PERIOD_MS - 1, PERIOD_MS, 60_000, DAY_MS - PERIOD_MS]).prop_map(Step::AdvanceTime),
        3 => vec(account, 1..8).prop_map(Step::CreateAccounts),
        6 => transfers.prop_map(Step::CreateTransfers),
    ]
}
