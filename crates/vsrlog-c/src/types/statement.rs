//! The types of statements.

use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::ledger::{Account, AccountTotals, TransferState, Uint128};

/// Selects the rows of a statement.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct StatementQuery {
    /// The id of the account.
    pub account_id: Uint128,
    /// Unless it is zero, the statement has only the transfers from this log time on, in Unix nanoseconds.
    pub from_time_ns: u64,
    /// Unless it is zero, the statement has only the transfers before this log time.
    pub to_time_ns: u64,
    /// A combination of the flags of this type.
    pub flags: u32,
    /// Zero.
    pub reserved: [u8; 4],
}

impl StatementQuery {
    /// The statement begins with the latest transfer.
    pub const NEWEST_FIRST: u32 = 1;
}

/// The fields of a page of a statement. Its cursor and then its rows follow it.
#[derive(Clone, Copy, Debug, Default, IntoBytes, Immutable)]
#[repr(C)]
pub struct StatementHeader {
    /// The account as it was created.
    pub account: Account,
    /// The totals before the earliest row of the page, or at its position if it has no rows.
    pub opening_totals: AccountTotals,
    /// Neither this page nor a later one has a transfer after this op.
    pub last_op: u64,
    /// If this is above 1, a statement without a start time lacks the earlier ops.
    pub first_available_op: u64,
    /// The size of the cursor, which is zero on the last page.
    pub cursor_size_bytes: u64,
}

/// A transfer in a statement.
#[derive(Clone, Copy, Debug, Default, IntoBytes, Immutable)]
#[repr(C)]
pub struct StatementRow {
    /// The transfer, which has succeeded.
    pub state: TransferState,
    /// The totals of the statement's account after the transfer.
    pub totals: AccountTotals,
}
