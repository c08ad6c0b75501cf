//! The part of the workload with holds, references, balancing transfers and account controls.
//!
//! It uses only the last accounts, so that most other batches stay on the ledger's path for plain transfers.

use fastrand::Rng;
use fernhollow::{Account, AccountControls, AccountState, Transfer};

use crate::workload::create_account;

const PAYMENT_ACCOUNT_COUNT: u32 = 16;
/// A run with fewer accounts has no controls.
const MIN_ACCOUNT_COUNT: u32 = 64;

/// Returns the indexes of the accounts that payments use.
pub(crate) fn get_payment_indexes(account_count: u32) -> std::ops::Range<u32> {
    account_count.saturating_sub(PAYMENT_ACCOUNT_COUNT)..account_count
}

/// Returns the account with `index` at the start of the load. Its controls never change.
pub(crate) fn create_initial_state(index: u32, account_count: u32) -> AccountState {
    let mut state = AccountState { account: create_account(index), ..AccountState::default() };
    let build_controls =
        |overdraft_limit, flags| AccountControls { overdraft_limit, version: 1, flags };
    match account_count - index {
        _ if account_count < MIN_ACCOUNT_COUNT => {}
        2 => state.controls = build_controls(0, AccountControls::DEBITS_FROZEN),
        3 => state.controls = build_controls(0, AccountControls::CREDITS_FROZEN),
        4 => state.controls = build_controls(0, AccountControls::CLOSED),
        5 => {
            (state.account.flags, state.controls) = (
                Account::DEBITS_MUST_NOT_EXCEED_CREDITS | Account::ACCEPTS_OVERDRAFT,
                build_controls(700, 0),
            )
        }
        6 => {
            (state.account.flags, state.account.user_data) =
                (Account::CREDITS_MUST_NOT_EXCEED_DEBITS, u64::MAX)
        }
        _ => {}
    }
    state
}

/// Turns the plain `transfer` into a random payment. A post or a void of it names `earlier_id`.
pub(crate) fn convert_to_payment(
    mut transfer: Transfer,
    earlier_id: u128,
    account_count: u32,
    rng: &mut Rng,
) -> Transfer {
    let mut sample_account_id = || create_account(rng.u32(get_payment_indexes(account_count))).id;
    (transfer.debit_account_id, transfer.credit_account_id) =
        (sample_account_id(), sample_account_id());
    transfer.flags |= match rng.u8(..20) {
        0..8 => Transfer::PENDING,
        8..10 => Transfer::POST_PENDING,
        10..12 => Transfer::POST_PENDING | Transfer::KEEP_OPEN,
        12 => Transfer::VOID_PENDING,
        13 => Transfer::BALANCING_DEBIT,
        14 => Transfer::BALANCING_CREDIT | Transfer::PENDING,
        15 => Transfer::ALLOW_OVERDRAFT,
        _ => 0,
    };
    if transfer.has_flag(Transfer::PENDING) {
        transfer.timeout_s = rng.u32(1..=3);
    } else if is_release(&transfer) {
        (transfer.debit_account_id, transfer.credit_account_id, transfer.ledger) = (0, 0, 0);
        transfer.pending_id = earlier_id;
        transfer.amount =
            [0, transfer.amount / 2, transfer.amount / 2, u64::MAX - 1, u64::MAX][rng.usize(..5)];
    }
    if rng.u8(..4) == 0 {
        // The range bounds the memory of the references, and its smaller parts repeat soon.
        let bit_count = rng.u32(1..=20);
        transfer.reference = rng.u128(1..1 << bit_count) << 100;
        (transfer.flags, transfer.value_date) =
            (transfer.flags | Transfer::UNIQUE_REFERENCE, 20_270_131);
    }
    transfer
}

pub(crate) fn is_release(transfer: &Transfer) -> bool {
    transfer.has_flag(Transfer::POST_PENDING | Transfer::VOID_PENDING)
}
