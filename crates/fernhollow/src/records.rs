//! The records of requests and replies. Each has the same layout in memory and on the wire.

use serde::Serialize;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

const _: () = {
    assert!(cfg!(target_endian = "little"));
    assert!(size_of::<Account>() == 32);
    assert!(size_of::<Transfer>() == 64);
    assert!(size_of::<AccountState>() == 64);
    assert!(size_of::<Summary>() == 80);
};

/// The number of bits below the time in a transfer id.
const ID_TIME_SHIFT: u32 = 80;

/// The immutable fields of an account.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout,
)]
#[repr(C)]
pub struct Account {
    /// Chosen by the user. Not zero.
    pub id: u128,
    /// The currency. Money moves only between accounts of one ledger.
    pub ledger: u32,
    /// Free for the user.
    pub code: u16,
    /// Zero or [`Account::DEBITS_MUST_NOT_EXCEED_CREDITS`].
    pub flags: u16,
    /// Zero.
    pub reserved: u64,
}

impl Account {
    /// The flag of an account that cannot be overdrawn.
    pub const DEBITS_MUST_NOT_EXCEED_CREDITS: u16 = 1;
}

/// A movement of money between two accounts.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout,
)]
#[repr(C)]
pub struct Transfer {
    /// A UUIDv7 or ULID, such as [`generate_transfer_id`](crate::generate_transfer_id) returns. An id takes effect at most once.
    pub id: u128,
    /// The account that pays.
    pub debit_account_id: u128,
    /// The account that receives.
    pub credit_account_id: u128,
    /// Not zero.
    pub amount: u64,
    /// The ledger of both accounts.
    pub ledger: u32,
    /// Free for the user.
    pub code: u16,
    /// Zero or [`Transfer::LINKED`].
    pub flags: u16,
}

impl Transfer {
    /// The flag that links a transfer to the next one of its batch. Such a chain succeeds or fails as
    /// one, and ends with the first transfer without the flag.
    pub const LINKED: u16 = 1;
}

/// An account and its totals.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout,
)]
#[repr(C)]
pub struct AccountState {
    /// The account as it was created.
    pub account: Account,
    /// The sum of the amounts that the account has paid.
    pub debits: u128,
    /// The sum of the amounts that the account has received.
    pub credits: u128,
}

/// Counters and a digest of the whole ledger. Replicas that have applied the same ops return equal
/// summaries.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    FromBytes,
    IntoBytes,
    Immutable,
    KnownLayout,
)]
#[repr(C)]
pub struct Summary {
    /// The sum of the debits of all accounts.
    pub total_debits: u128,
    /// The sum of the credits of all accounts.
    pub total_credits: u128,
    /// Accounts created.
    pub account_count: u64,
    /// Batches of transfers applied.
    pub batch_count: u64,
    /// Transfers in those batches, with any result.
    pub transfer_count: u64,
    /// Transfers with the result [`TransferResult::Ok`](crate::TransferResult::Ok).
    pub ok_transfer_count: u64,
    /// Transfer ids in the id window.
    pub remembered_id_count: u64,
    /// A digest of the ids and totals of all accounts.
    pub balance_digest: u64,
}

/// Builds a transfer id from the low 48 bits of `time_ms` and the low 80 bits of `suffix`.
pub fn compose_transfer_id(time_ms: u64, suffix: u128) -> u128 {
    u128::from(time_ms) << ID_TIME_SHIFT | suffix & ((1 << ID_TIME_SHIFT) - 1)
}

/// Returns the time in a transfer id, in Unix milliseconds.
pub fn get_id_time_ms(id: u128) -> u64 {
    (id >> ID_TIME_SHIFT) as u64
}
