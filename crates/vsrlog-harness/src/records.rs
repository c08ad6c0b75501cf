//! Plain copies of the ledger's records (`fernhollow::wire`), and the history of a run: what each
//! client sent and got back, and when. The harness shares no code with the ledger that it checks.
//!
//! A history does not hold batches. It holds a small description `D` of each, from which the load
//! generator can generate the batch again. Times are nanoseconds of one monotonic clock. Read it
//! *before* a call for `sent_at_ns`, and *after* the answer for `replied_at_ns`.

use std::fmt;
use std::hash::{BuildHasher, Hash};

use foldhash::quality::FixedState;
use serde::{Deserialize, Serialize};
/// An account's immutable fields.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Account {
    /// The account's id.
    pub id: u128,
    /// The currency.
    pub ledger: u32,
    /// Free for the user.
    pub code: u16,
    /// A combination of the flags of this type.
    pub flags: u16,
    /// Free for the user.
    pub user_data: u64,
}

impl Account {
    /// The flag of an account that cannot overdraw.
    pub const DEBITS_MUST_NOT_EXCEED_CREDITS: u16 = 1;
    /// The flag `credits_must_not_exceed_debits`.
    pub const CREDITS_MUST_NOT_EXCEED_DEBITS: u16 = 2;
    /// The flag `linked`.
    pub const LINKED: u16 = 4;
    /// The flag `accepts_overdraft`.
    pub const ACCEPTS_OVERDRAFT: u16 = 8;
}

/// A movement of money between two accounts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Transfer {
    /// The transfer's id, with Unix milliseconds in the top 48 bits.
    pub id: u128,
    /// The account that pays.
    pub debit_account_id: u128,
    /// The account that receives.
    pub credit_account_id: u128,
    /// The amount.
    pub amount: u64,
    /// The ledger of both accounts.
    pub ledger: u32,
    /// Free for the user.
    pub code: u16,
    /// A combination of the flags of this type.
    pub flags: u16,
    /// The hold of a post or a void.
    pub pending_id: u128,
    /// An external identifier.
    pub reference: u128,
    /// Free for the user.
    pub user_data: u64,
    /// The timeout of a hold, or zero.
    pub timeout_s: u32,
    /// Free for the user.
    pub value_date: u32,
}

impl Transfer {
    /// The flag that joins a transfer to the next one.
    pub const LINKED: u16 = 1;
    /// The flag `pending`.
    pub const PENDING: u16 = 2;
    /// The flag `post_pending`.
    pub const POST_PENDING: u16 = 4;
    /// The flag `void_pending`.
    pub const VOID_PENDING: u16 = 8;
    /// The flag `keep_open`.
    pub const KEEP_OPEN: u16 = 16;
    /// The flag `balancing_debit`.
    pub const BALANCING_DEBIT: u16 = 32;
    /// The flag `balancing_credit`.
    pub const BALANCING_CREDIT: u16 = 64;
    /// The flag `unique_reference`.
    pub const UNIQUE_REFERENCE: u16 = 128;
    /// The flag `allow_overdraft`.
    pub const ALLOW_OVERDRAFT: u16 = 256;
    /// The flag `expired`.
    pub const EXPIRED: u16 = 512;
}

/// The mutable settings of an account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AccountControls {
    /// How far the account may exceed its limit.
    pub overdraft_limit: u64,
    /// The number of updates. In an update, the expected number before it.
    pub version: u32,
    /// A combination of the flags of this type.
    pub flags: u32,
}

impl AccountControls {
    /// The flag `debits_frozen`.
    pub const DEBITS_FROZEN: u32 = 1;
    /// The flag `credits_frozen`.
    pub const CREDITS_FROZEN: u32 = 2;
    /// The flag `closed`.
    pub const CLOSED: u32 = 4;
    /// The flag `overdraft_granted`.
    pub const OVERDRAFT_GRANTED: u32 = 8;
}

/// The sender of a request, as far as the rules depend on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Caller {
    /// A client that is no operator.
    #[default]
    Client,
    /// An operator.
    Operator,
    /// Any sender before version 3 of the ledger, which had no rule about overdrafts.
    BeforeThirdVersion,
}

/// The bounds of holds and unique references.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TableLimits {
    /// The maximum number of open holds.
    pub max_hold_count: u64,
    /// The maximum number of remembered references.
    pub max_reference_count: u64,
    /// The time for which a reference is remembered.
    pub reference_age_s: u64,
}

impl Default for TableLimits {
    fn default() -> Self {
        Self {
            max_hold_count: 50_000_000,
            max_reference_count: 500_000_000,
            reference_age_s: 604_800,
        }
    }
}

/// The content of one write request.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Batch {
    /// A `create_accounts` request.
    Accounts(Vec<Account>),
    /// A `create_transfers` request.
    Transfers(Vec<Transfer>),
}

impl Batch {
    /// Returns the number of accounts or transfers.
    pub fn count_items(&self) -> usize {
        match self {
            Self::Accounts(accounts) => accounts.len(),
            Self::Transfers(transfers) => transfers.len(),
        }
    }

    /// Returns the transfers; none for a batch of accounts.
    pub fn get_transfers(&self) -> &[Transfer] {
        match self {
            Self::Accounts(_) => &[],
            Self::Transfers(transfers) => transfers,
        }
    }
}

macro_rules! define_result {
    ($(#[$attribute:meta])* $name:ident { $($variant:ident = $code:literal,)* }) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        #[repr(u8)]
        pub enum $name {
            $(#[doc = concat!("Result ", $code, " in `docs/ledger.md`.")] $variant = $code,)*
        }

        impl $name {
            /// Returns the result that `code` encodes, if any.
            pub fn decode_code(code: u8) -> Option<Self> {
                match code {
                    $($code => Some(Self::$variant),)*
                    _ => None,
                }
            }
        }
    };
}

define_result! {
    /// The result of creating one account.
    AccountResult {
        Ok = 0,
        IdMustNotBeZero = 1,
        ReservedField = 2,
        Exists = 3,
        ExistsWithDifferentFields = 4,
        AccountLimitReached = 5,
        FlagsAreMutuallyExclusive = 6,
        LinkedAccountFailed = 7,
        LinkedChainOpen = 8,
        AccountNotFound = 9,
        VersionMismatch = 10,
        AccountHasNoLimit = 11,
        BalanceMustBeZero = 12,
        AccountHasOpenHolds = 13,
        OverdraftNotPermitted = 14,
    }
}

define_result! {
    /// The result of one transfer.
    TransferResult {
        Ok = 0,
        IdOutOfWindow = 1,
        IdAlreadyFailed = 2,
        Exists = 3,
        ExistsWithDifferentFields = 4,
        ReservedFlag = 5,
        AccountsMustBeDifferent = 6,
        AmountMustNotBeZero = 7,
        DebitAccountNotFound = 8,
        CreditAccountNotFound = 9,
        LedgerMismatch = 10,
        Overflow = 11,
        ExceedsCredits = 12,
        LinkedTransferFailed = 13,
        LinkedChainOpen = 14,
        IdReserved = 16,
        FlagsAreMutuallyExclusive = 17,
        InvalidPendingId = 18,
        TimeoutRequiresPending = 19,
        ReferenceMustNotBeZero = 20,
        DuplicateReference = 21,
        PendingNotOpen = 22,
        PendingHasDifferentFields = 23,
        ExceedsPendingAmount = 24,
        DebitAccountClosed = 25,
        CreditAccountClosed = 26,
        DebitsFrozen = 27,
        CreditsFrozen = 28,
        ExceedsDebits = 29,
        HoldLimitReached = 30,
        ReferenceLimitReached = 31,
    }
}

/// An account and its totals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AccountState {
    /// The immutable fields.
    pub account: Account,
    /// The sum of what the account has paid.
    pub debits: u128,
    /// The sum of what the account has received.
    pub credits: u128,
    /// The sum of the open holds that the account pays.
    pub debits_pending: u128,
    /// The sum of the open holds that the account receives.
    pub credits_pending: u128,
    /// The current controls.
    pub controls: AccountControls,
}

/// One item of a `lookup_accounts` request, with its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountLookup {
    /// The id that was looked up.
    pub id: u128,
    /// The answer; `None` if no account has the id.
    pub state: Option<AccountState>,
}

/// A transfer with its first result: one row of an export.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Decision {
    /// The op in which the id was first decided.
    pub op: u64,
    /// The transfer's index in that request.
    pub item_index: u32,
    /// The log timestamp of that op.
    pub timestamp_ns: u64,
    /// The transfer as it was submitted.
    pub transfer: Transfer,
    /// The first result.
    pub result_code: u8,
}

/// The answer to one item of a `lookup_transfers` request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransferState {
    /// No transfer with the id has been decided.
    NotFound,
    /// The id has been decided.
    Found(Decision),
    /// An operator has deleted the history that could have the id.
    Deleted,
}

/// The answer to `get_summary`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// The sum of the debits of all accounts.
    pub total_debits: u128,
    /// The sum of the credits of all accounts.
    pub total_credits: u128,
    /// Accounts created.
    pub account_count: u64,
    /// `create_transfers` requests applied.
    pub batch_count: u64,
    /// Transfers in those requests, with any result.
    pub transfer_count: u64,
    /// Transfers with the result `ok`.
    pub ok_transfer_count: u64,
    /// Transfer ids that are remembered.
    pub remembered_id_count: u64,
    /// A digest of every account's id and totals.
    pub balance_digest: u64,
}

/// What a replica reports when the run is over and all replicas have applied the same log.
#[derive(Clone, Debug)]
pub struct ReplicaState {
    /// The op number of the replica's last entry.
    pub head_op: u64,
    /// The checksum of that entry, which identifies the whole log.
    pub head_checksum: vsrlog_format::types::Checksum,
    /// The replica's own summary.
    pub summary: Summary,
    /// Accounts read from this replica, which check its stored balances apart from its digest.
    pub lookups: Vec<AccountLookup>,
    /// Transfer ids and what this replica remembers of them, which check its id history, and the op
    /// numbers of writes that the log no longer holds.
    pub transfer_lookups: Vec<(u128, TransferState)>,
}

/// A successful reply to a write, without its results.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acknowledgement {
    /// The op number in the reply.
    pub op: u64,
    /// The log timestamp in the reply.
    pub timestamp_ns: u64,
    /// When the client had the reply.
    pub replied_at_ns: u64,
}

/// A completed linearizable read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    /// When the client began the read.
    pub sent_at_ns: u64,
    /// When the client had the answer.
    pub replied_at_ns: u64,
    /// The op number that the answering replica had applied.
    pub op: u64,
    /// The accounts that were read.
    pub lookups: Vec<AccountLookup>,
    /// A scheduled read has no `lookups`, which would not fit in memory, but its query and the [`hash_answer`] of its answer.
    pub hashed_answer: Option<(ReadQuery, u64)>,
}

/// The latest transfers in a statement.
pub const STATEMENT_ROW_COUNT: usize = 20;

/// A scheduled read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadQuery {
    /// Its answer has an `Option<AccountState>` for each account.
    Balances {
        /// Determines the accounts.
        seed: u64,
    },
    /// Its answer has [`StatementRow`]s, the latest first.
    Statement {
        /// The account.
        account_id: u128,
    },
}

/// The id of a transfer, and the debits, credits, pending debits and pending credits of an account after it.
pub type StatementRow = (u128, [u128; 4]);

/// Hashes the items of an answer. The result is the same in each process of one binary.
pub fn hash_answer(items: impl Iterator<Item = impl Hash>) -> u64 {
    items.fold(0, |hash, item| FixedState::default().hash_one((hash, item)))
}

/// The release of an expired hold, as an export has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expiry {
    /// The op of the ledger's timer.
    pub op: u64,
    /// The log timestamp of that op.
    pub timestamp_ns: u64,
    /// The id that the ledger gave to the release.
    pub id: u128,
    /// The id of the hold.
    pub hold_id: u128,
    /// What remained of the hold.
    pub amount: u64,
}

/// Names one write in a slice of [`ClientHistory`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RequestId {
    /// The index of the client.
    pub client: u32,
    /// The number of writes that the client had submitted before this one.
    pub index: u32,
}

impl fmt::Display for RequestId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "request {} of client {}", self.index, self.client)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Outcome {
    /// No answer, or an error after which the request may have executed.
    Unknown,
    /// An error that promises that the request did not execute.
    NotExecuted,
    Acknowledged {
        acknowledgement: Acknowledgement,
        results_start: usize,
        result_count: u32,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Write<D> {
    pub(crate) description: D,
    pub(crate) sent_at_ns: u64,
    pub(crate) outcome: Outcome,
}

/// Everything that one client did. A write costs 48 bytes, a `D`, and one byte per item.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClientHistory<D> {
    pub(crate) writes: Vec<Write<D>>,
    pub(crate) result_codes: Vec<u8>,
    pub(crate) reads: Vec<Read>,
    /// In the order of the log. At most one history has any.
    pub(crate) expiries: Vec<Expiry>,
}

impl<D> Default for ClientHistory<D> {
    fn default() -> Self {
        Self {
            writes: Vec::new(),
            result_codes: Vec::new(),
            reads: Vec::new(),
            expiries: Vec::new(),
        }
    }
}

impl<D> ClientHistory<D> {
    /// Records a write and returns its index. Call this in the order in which the client submits
    /// its writes. The outcome is unknown until one of the next two methods is called.
    pub fn record_submission(&mut self, description: D, sent_at_ns: u64) -> usize {
        self.writes.push(Write { description, sent_at_ns, outcome: Outcome::Unknown });
        self.writes.len() - 1
    }

    /// Records the reply to the write at `index`, with the result code of each item.
    pub fn record_acknowledgement(
        &mut self,
        index: usize,
        acknowledgement: Acknowledgement,
        result_codes: impl IntoIterator<Item = u8>,
    ) {
        let results_start = self.result_codes.len();
        self.result_codes.extend(result_codes);
        let result_count = (self.result_codes.len() - results_start) as u32;
        self.set_outcome(
            index,
            Outcome::Acknowledged { acknowledgement, results_start, result_count },
        );
    }

    /// Records that the write at `index` failed with an error that promises it did not execute.
    pub fn record_not_executed(&mut self, index: usize) {
        self.set_outcome(index, Outcome::NotExecuted);
    }

    /// Records a completed read, in any order.
    pub fn record_read(&mut self, read: Read) {
        self.reads.push(read);
    }

    /// Returns the reply to the write at `index` and its result codes, if the client got one.
    pub(crate) fn get_reply(&self, index: usize) -> Option<(Acknowledgement, &[u8])> {
        match self.writes[index].outcome {
            Outcome::Acknowledged { acknowledgement, results_start, result_count } => Some((
                acknowledgement,
                &self.result_codes[results_start..][..result_count as usize],
            )),
            Outcome::Unknown | Outcome::NotExecuted => None,
        }
    }

    /// Returns a history of only those writes that were acknowledged at ops up to `last_op`.
    pub(crate) fn copy_writes_through(&self, last_op: u64) -> Self
    where
        D: Clone,
    {
        let writes = self.writes.iter().filter(|write| match write.outcome {
            Outcome::Acknowledged { acknowledgement, .. } => acknowledgement.op <= last_op,
            Outcome::Unknown | Outcome::NotExecuted => false,
        });
        let (writes, result_codes) = (writes.cloned().collect(), self.result_codes.clone());
        Self { writes, result_codes, ..Self::default() }
    }

    /// Replaces each send time by the first result of `convert_time`, and each reply time by the second.
    pub(crate) fn convert_times(&mut self, convert_time: impl Fn(u64) -> [u64; 2]) {
        for write in &mut self.writes {
            write.sent_at_ns = convert_time(write.sent_at_ns)[0];
            if let Outcome::Acknowledged { acknowledgement, .. } = &mut write.outcome {
                acknowledgement.replied_at_ns = convert_time(acknowledgement.replied_at_ns)[1];
            }
        }
        for read in &mut self.reads {
            read.sent_at_ns = convert_time(read.sent_at_ns)[0];
            read.replied_at_ns = convert_time(read.replied_at_ns)[1];
        }
    }

    fn set_outcome(&mut self, index: usize, outcome: Outcome) {
        let previous = std::mem::replace(&mut self.writes[index].outcome, outcome);
        assert!(matches!(previous, Outcome::Unknown), "write {index} already has {previous:?}");
    }
}
