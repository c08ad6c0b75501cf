//! The calls of the interface.

use zerocopy::TryFromBytes;

/// What a call does. Each description names the call's arguments and items, and then its result.
///
/// A record among the items is its size as a `uint32_t`, followed by its body. A record in a result is a
/// `RecordHeader`, followed by its body. A completion of a batch of the ledger has the op, the index of the first
/// item and the log time. A text in a result is its size as a `uint32_t`, followed by its UTF-8 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, TryFromBytes)]
#[repr(u8)]
pub enum Operation {
    /// Starts the session. The items are `ConnectSettings`, followed by the UTF-8 path of the configuration file.
    /// For a group of a deployment, a zero byte and its name follow.
    Connect = 1,
    /// Completes when the client has room for a call of any size, or after the timeout.
    WaitForCapacity = 2,
    /// Frees `handle`, and fails its incomplete fetch. It does not release the log of a writer.
    FreeHandle = 3,
    /// Returns the next records of the subscription `handle`, or the next items of the export `handle`. It reads
    /// `flags`. A handle has at most one incomplete fetch. After the last item of an export, it fails with `EndOfExport`.
    FetchBatch = 4,

    /// Appends all records or none, through the writer `handle` if that is not 0. It returns the first position.
    Append = 32,
    /// Like `Append`, but only if the last record has `position`, or with op 0 if there has been none.
    AppendAfter = 33,
    /// Creates the handle of the log's only writer. It returns the last position before that writer, or op 0.
    AcquireWriter = 34,
    /// Ends the writer `handle`, and lets clients append without a writer again.
    ReleaseLog = 35,
    /// Returns the position of the last record, or op 0.
    FindLastPosition = 36,
    /// Returns up to `max_count` records from `position` on, and waits for no new one.
    ReadRecords = 37,
    /// Creates the handle of a subscription from `position`, which is usable at once.
    Subscribe = 38,
    /// Returns `LogBounds`.
    GetBounds = 39,
    /// Removes the records before the op of `position`.
    Trim = 40,
    /// Stores `position` as the offset of the consumer whose UTF-8 name is the items.
    StoreOffset = 41,
    /// Returns the `Position` that is stored for the consumer that the items name, or no item.
    FindOffset = 42,
    /// Deletes the offset of the consumer that the items name.
    DeleteOffset = 43,

    /// Takes `Account`s, and returns an `AccountResult` for each.
    CreateAccounts = 64,
    /// Takes `AccountUpdate`s, and returns an `AccountResult` for each.
    UpdateAccounts = 65,
    /// Takes `Transfer`s, and returns a `TransferOutcome` for each.
    CreateTransfers = 66,
    /// Takes ids, and returns an `AccountState` for each, which is all zeros for an unknown id.
    LookupAccounts = 67,
    /// Like `LookupAccounts`, with the totals exactly after the op of `position`.
    LookupAccountsAt = 68,
    /// Takes ids, and returns a `TransferState` for each.
    LookupTransfers = 69,
    /// Takes ids, and returns a `Hold` for each, which is all zeros unless that hold is open.
    LookupHolds = 70,
    /// Takes unique references of `ledger`, and returns for each the id of its transfer, or 0.
    LookupReferences = 71,
    /// Returns a `Summary`.
    GetSummary = 72,
    /// Returns the position from which an export has the transfers since `timestamp_ns`.
    FindOpAtTime = 73,
    /// Creates the handle of an export of `TransferState`s from `position` with `flags`, which is usable at once. The items
    /// are empty, or the last op of the export as a `uint64_t`.
    ExportTransfers = 74,
    /// Takes a `StatementQuery`, and returns a `StatementHeader`, a cursor and up to `max_count` `StatementRow`s.
    GetStatement = 75,
    /// Like `GetStatement`, but takes the cursor of the previous page.
    ContinueStatement = 76,
    /// Takes the id of an account, or 0 for all accounts, and the id of the previous page's last hold, or 0. It returns
    /// up to `max_count` open `Hold`s, and fewer end the list.
    ListHolds = 77,
    /// Sets a grant of the `Permission`s in `flags`. The items are `max_count` ledgers as `uint32_t`, of which none stands for
    /// all, followed by the subject: `client:NAME`, `reader:NAME` or `default`.
    SetGrant = 78,
    /// Removes the grant of the subject in the items.
    RemoveGrant = 79,
    /// Returns for each grant its subject as a text, and then as `uint32_t` its permissions, its number of ledgers and those.
    ListGrants = 80,
    /// Takes an `AuditFilter`, followed by a caller or by nothing. It returns the first op of the next page. Each event is
    /// its op and its timestamp as `uint64_t`, its caller and its action as texts, its number of details as a `uint32_t`, and the name
    /// and the value of each as texts.
    ListEvents = 81,
    /// Takes the ops of decided transfers as `uint64_t`, and returns the caller of each as a text, which is empty if it is unknown.
    LookupCallers = 82,
    /// Returns the op after which the accounts had their totals of `timestamp_ns`.
    FindOpBeforeTime = 83,
    /// Returns the `LedgerTotals` of each ledger, exactly after the op of `position`.
    GetTrialBalance = 84,
    /// Creates the handle of an export of all `AccountState`s exactly after the op of `position`, which is usable at once.
    ExportAccounts = 85,
    /// Takes the id of a hold, and returns the `TransferState` of the post, the void or the expiry that has ended it. That is not
    /// found if the hold is open or has never existed.
    FindHoldRelease = 86,
}
