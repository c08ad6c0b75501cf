//! The types of the ledger. `docs/ledger.md` gives their rules.

use std::mem::offset_of;

use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::log::Position;

/// The result of creating or updating one account.
pub type AccountResult = u8;

/// The result of one transfer.
pub type TransferResult = u8;

/// The result of a transfer that was not found, or whose result release 0.1.0 did not keep.
///
/// cbindgen:ignore
pub const UNKNOWN_RESULT: TransferResult = u8::MAX;

/// An unsigned integer of 128 bits: an id, a reference or a total.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Uint128 {
    /// The lower 64 bits.
    pub low: u64,
    /// The upper 64 bits.
    pub high: u64,
}

/// The immutable fields of an account.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Account {
    /// Chosen by the user. Not zero.
    pub id: Uint128,
    /// The currency. Money moves only between accounts of one ledger.
    pub ledger: u32,
    /// Free for the user.
    pub code: u16,
    /// A combination of the flags of this type.
    pub flags: u16,
    /// Free for the user.
    pub user_data: u64,
}

impl Account {
    /// The account cannot be overdrawn.
    pub const DEBITS_MUST_NOT_EXCEED_CREDITS: u16 = 1;
    /// The account cannot receive more than it has paid.
    pub const CREDITS_MUST_NOT_EXCEED_DEBITS: u16 = 2;
    /// Links the creation of an account to that of the next one in its batch.
    pub const LINKED: u16 = 4;
    /// Any client may exceed the account's limit with the flag `allow_overdraft`, or raise its overdraft limit.
    pub const ACCEPTS_OVERDRAFT: u16 = 8;
}

/// The mutable settings of an account. All are zero at its creation.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct AccountControls {
    /// How far an account with a limit may exceed that limit.
    pub overdraft_limit: u64,
    /// The number of updates, modulo 2^32.
    pub version: u32,
    /// A combination of the flags of this type.
    pub flags: u32,
}

impl AccountControls {
    /// The account cannot pay.
    pub const DEBITS_FROZEN: u32 = 1;
    /// The account cannot receive.
    pub const CREDITS_FROZEN: u32 = 2;
    /// The account has a balance of zero and no open hold, and can neither pay nor receive.
    pub const CLOSED: u32 = 4;
    /// Has the effect of the account's flag `accepts_overdraft`. Only an operator can set it.
    pub const OVERDRAFT_GRANTED: u32 = 8;
}

/// The new controls of an account.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct AccountUpdate {
    /// The id of the account.
    pub id: Uint128,
    /// The new overdraft limit.
    pub overdraft_limit: u64,
    /// The current version of the controls.
    pub expected_version: u32,
    /// The new combination of the flags of `AccountControls`.
    pub flags: u32,
}

/// An account and its totals.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct AccountState {
    /// The account as it was created.
    pub account: Account,
    /// The sum of the amounts that the account has paid.
    pub debits: Uint128,
    /// The sum of the amounts that the account has received.
    pub credits: Uint128,
    /// What open holds reserve for payments from the account.
    pub debits_pending: Uint128,
    /// What open holds reserve for payments to the account.
    pub credits_pending: Uint128,
    /// The current controls, also in a read of a past op.
    pub controls: AccountControls,
}

/// The totals of an account at one position in the log.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct AccountTotals {
    /// The sum of the amounts that the account has paid.
    pub debits: Uint128,
    /// The sum of the amounts that the account has received.
    pub credits: Uint128,
    /// What open holds reserve for payments from the account.
    pub debits_pending: Uint128,
    /// What open holds reserve for payments to the account.
    pub credits_pending: Uint128,
}

/// A movement of money between two accounts, or a change of a hold. A field that is zero is unset.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Transfer {
    /// A UUIDv7 or ULID. An id takes effect at most once.
    pub id: Uint128,
    /// The account that pays.
    pub debit_account_id: Uint128,
    /// The account that receives.
    pub credit_account_id: Uint128,
    /// Not zero, except in a hold, a post or a void.
    pub amount: u64,
    /// The ledger of both accounts.
    pub ledger: u32,
    /// Free for the user.
    pub code: u16,
    /// A combination of the flags of this type.
    pub flags: u16,
    /// The id of the hold that this transfer posts or voids.
    pub pending_id: Uint128,
    /// An external identifier, such as a UETR.
    pub reference: Uint128,
    /// Free for the user.
    pub user_data: u64,
    /// The running time of the cluster, in seconds, after which a hold expires. With zero it never does.
    pub timeout_s: u32,
    /// By convention, the date as the decimal number YYYYMMDD.
    pub value_date: u32,
}

impl Transfer {
    /// The transfer succeeds or fails together with the next one of its batch.
    pub const LINKED: u16 = 1;
    /// The transfer is a hold, which reserves its amount until it is posted, voided or expired.
    pub const PENDING: u16 = 2;
    /// Moves the amount of a hold, and releases the remainder.
    pub const POST_PENDING: u16 = 4;
    /// Releases a hold.
    pub const VOID_PENDING: u16 = 8;
    /// After a post, a remainder above zero stays held.
    pub const KEEP_OPEN: u16 = 16;
    /// Lowers the amount to what the debit account has available.
    pub const BALANCING_DEBIT: u16 = 32;
    /// Lowers the amount to what the credit account owes.
    pub const BALANCING_CREDIT: u16 = 64;
    /// The transfer fails if another with this flag, its ledger and its reference has recently succeeded.
    pub const UNIQUE_REFERENCE: u16 = 128;
    /// Skips the limit of each account that accepts overdrafts, and for an operator of both. It skips no freeze.
    pub const ALLOW_OVERDRAFT: u16 = 256;
    /// Marks the void by which the ledger has released an expired hold. A request must not set it.
    pub const EXPIRED: u16 = 512;
    /// As the amount of a post, all that remains of the hold.
    pub const WHOLE_AMOUNT: u64 = 0xffff_ffff_ffff_ffff;
}

/// The reply to one transfer.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct TransferOutcome {
    /// What a post or a balancing transfer has moved or held, or what a void has released, if the result is `ok` or `exists`. Otherwise zero.
    pub amount: u64,
    /// The result.
    pub result: TransferResult,
    /// Zero.
    pub reserved: [u8; 7],
}

/// What a transfer has changed in both of its accounts. All are zero if it failed.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Amounts {
    /// Added to the debits and the credits.
    pub posted: u64,
    /// Added to the pending debits and credits.
    pub held: u64,
    /// Subtracted from the pending debits and credits. It includes what a post has posted.
    pub released: u64,
}

/// What the ledger knows of a transfer id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, IntoBytes, Immutable)]
#[repr(u8)]
pub enum Presence {
    /// No transfer with the id has been decided.
    #[default]
    NotFound = 0,
    /// A transfer with the id has been decided.
    Found = 1,
    /// The history that holds the id, or that would hold it, is deleted.
    Deleted = 2,
}

/// A transfer that was looked up or exported. Unless it was found, its result is `unknown` and its other fields are zero.
#[derive(Clone, Copy, Debug, Default, IntoBytes, Immutable)]
#[repr(C)]
pub struct TransferState {
    /// The transfer as it was submitted. A successful post or void has the accounts, ledger and code of its hold.
    pub transfer: Transfer,
    /// Where it was decided.
    pub position: Position,
    /// The log time of its op, in Unix nanoseconds.
    pub timestamp_ns: u64,
    /// What it has added to the totals of its accounts.
    pub amounts: Amounts,
    /// Whether it was found.
    pub presence: Presence,
    /// Its first result.
    pub result: TransferResult,
    /// A combination of the flags of this type, for the fields that release 0.1.0 did not keep. Those are zero.
    pub lost_fields: u8,
    /// Zero.
    pub reserved: [u8; 5],
}

impl TransferState {
    /// The timestamp is lost.
    pub const LOST_TIMESTAMP: u8 = 1;
    /// The account ids, the ledger and the reserved flags of an invalid transfer are lost.
    pub const LOST_ACCOUNTS: u8 = 2;
}

/// An open hold.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Hold {
    /// The id of its pending transfer.
    pub id: Uint128,
    /// The account that pays.
    pub debit_account_id: Uint128,
    /// The account that receives.
    pub credit_account_id: Uint128,
    /// What has not been posted.
    pub remaining_amount: u64,
    /// The ledger of both accounts.
    pub ledger: u32,
    /// The code of its pending transfer.
    pub code: u16,
    /// Zero.
    pub reserved: [u8; 2],
    /// The earliest log time at which it expires, in Unix nanoseconds, or 0 if it never does. An outage postpones that.
    pub expiry_time_ns: u64,
    /// Zero.
    pub padding: [u8; 8],
}

/// The counters and a digest of the whole ledger.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Summary {
    /// The sum of the debits of all accounts.
    pub total_debits: Uint128,
    /// The sum of the credits of all accounts.
    pub total_credits: Uint128,
    /// Accounts created.
    pub account_count: u64,
    /// Batches of transfers applied.
    pub batch_count: u64,
    /// Transfers in those batches, with any result.
    pub transfer_count: u64,
    /// Transfers with the result `ok`.
    pub ok_transfer_count: u64,
    /// Transfer ids in the id window.
    pub remembered_id_count: u64,
    /// A digest of the ids and totals of all accounts.
    pub balance_digest: u64,
}

/// Fails the build unless each type has the layout and the constants of its namesake in `fernhollow`. The calls
/// convert between the two by copying bytes.
macro_rules! assert_equal_layouts {
    ($($name:ident { $($field:ident)* } [$($constant:ident)*])*) => {$(
        const _: () = {
            assert!(size_of::<$name>() == size_of::<fernhollow::$name>());
            $(assert!(offset_of!($name, $field) == offset_of!(fernhollow::$name, $field));)*
            $(assert!($name::$constant == fernhollow::$name::$constant);)*
        };
    )*};
}

assert_equal_layouts! {
    Account { id ledger code flags user_data }
        [DEBITS_MUST_NOT_EXCEED_CREDITS CREDITS_MUST_NOT_EXCEED_DEBITS LINKED ACCEPTS_OVERDRAFT]
    AccountControls { overdraft_limit version flags } [DEBITS_FROZEN CREDITS_FROZEN CLOSED OVERDRAFT_GRANTED]
    AccountUpdate { id overdraft_limit expected_version flags } []
    AccountState { account debits credits debits_pending credits_pending controls } []
    AccountTotals { debits credits debits_pending credits_pending } []
    Transfer {
        id debit_account_id credit_account_id amount ledger code flags pending_id reference user_data timeout_s
        value_date
    } [
        LINKED PENDING POST_PENDING VOID_PENDING KEEP_OPEN BALANCING_DEBIT BALANCING_CREDIT UNIQUE_REFERENCE
        ALLOW_OVERDRAFT EXPIRED WHOLE_AMOUNT
    ]
    Amounts { posted held released } []
    Hold { id debit_account_id credit_account_id remaining_amount ledger code expiry_time_ns } []
    Summary {
        total_debits total_credits account_count batch_count transfer_count ok_transfer_count remembered_id_count
        balance_digest
    } []
}

/// The sums of the accounts of one ledger. Its debits equal its credits, and so do the pending ones.
#[derive(Clone, Copy, Debug, Default, IntoBytes, Immutable)]
#[repr(C)]
pub struct LedgerTotals {
    /// The sums of their totals.
    pub totals: AccountTotals,
    /// The sum of the balances of the accounts whose debits exceed their credits.
    pub debit_balances: Uint128,
    /// The same for the other accounts.
    pub credit_balances: Uint128,
    /// Its accounts, including those that were created after the op.
    pub account_count: u64,
    /// The currency.
    pub ledger: u32,
    /// Zero.
    pub reserved: [u8; 4],
}

/// What a grant permits.
#[derive(Clone, Copy, Debug, Default, IntoBytes, Immutable)]
#[repr(C)]
pub struct Permission {
    /// A combination of the flags of this type.
    pub flags: u32,
}

impl Permission {
    /// Lookups, statements and exports.
    pub const READS: u32 = 1;
    /// Transfers and holds.
    pub const TRANSFERS: u32 = 2;
    /// The creation of accounts. One without a limit can pay any amount.
    pub const ACCOUNTS: u32 = 4;
    /// Changes of the controls of accounts, such as freezing and unfreezing.
    pub const CONTROLS: u32 = 8;
    /// Exceeding and raising the limit of an account that consents.
    pub const OVERDRAFT: u32 = 16;
}

/// Selects events of the audit log. A field that is zero selects all.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct AuditFilter {
    /// The id of the account.
    pub account_id: Uint128,
    /// The first op. The call fails if that is deleted.
    pub first_op: u64,
    /// The last op.
    pub last_op: u64,
    /// The first log time, in Unix nanoseconds.
    pub from_time_ns: u64,
    /// The log time before which the events are.
    pub to_time_ns: u64,
}
