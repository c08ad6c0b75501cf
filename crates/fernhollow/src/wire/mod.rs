//! The encoding of requests and replies: a header, and then fixed-size items, except that
//! transfers, new accounts and the results of writes are packed.
//!
//! Requests are stored in the log, so the meaning of a version never changes. A body can start at
//! any address, which is why decoded items are [`Unalign`]ed.
//!
//! # Records
//!
//! All integers are unsigned and little-endian, and a field without a type is a u64. Fields are in the order listed, without
//! padding. Flags are listed from bit 0, and the other bits are reserved. `docs/ledger.md` and `docs/ledger-format.md` have the
//! rules.
//!
//! | Record | Fields |
//! |---|---|
//! | **Account**, 32 bytes | `id` (u128), `ledger` (u32), `code` (u16), `flags` (u16), `user_data` |
//! | **Controls**, 16 bytes | `overdraft_limit`, `version` (u32), `flags` (u32) |
//! | **AccountState**, 112 bytes | Account, the u128 totals `debits`, `credits`, `debits_pending` and `credits_pending`, Controls |
//! | **Transfer**, 112 bytes | `id`, `debit_account_id` and `credit_account_id` (u128 each), `amount`, `ledger` (u32), `code` (u16), `flags` (u16), `pending_id` (u128), `reference` (u128), `user_data`, `timeout_s` (u32), `value_date` (u32) |
//! | **Limits**, 24 bytes | `max_hold_count`, `max_reference_count`, `reference_age_s` |
//!
//! | Record | Flags |
//! |---|---|
//! | Account | `debits_must_not_exceed_credits`, `credits_must_not_exceed_debits`, `linked` (not stored), `accepts_overdraft` |
//! | Controls | `debits_frozen`, `credits_frozen`, `closed`, `overdraft_granted` |
//! | Transfer | `linked`, `pending`, `post_pending`, `void_pending`, `keep_open`, `balancing_debit`, `balancing_credit`, `unique_reference`, `allow_overdraft`, `expired` (reserved in requests) |
//!
//! The totals and controls of a new account are zero. A hold with a `timeout_s` of zero never expires. No rule reads
//! `value_date`, which by convention is the decimal number YYYYMMDD. The *id time* of a transfer is `id >> 80`, in Unix
//! milliseconds.
//!
//! The last 48 bytes of a Transfer are its six *optional words*. A transfer is *plain* if those are zero and it has no flag but
//! `linked`.
//!
//! # Requests and replies
//!
//! A request is an 8-byte header and `item_count` items. One write request is one op. The ledger sees the batches that a client
//! has coalesced into a request as one batch.
//!
//! | Field | Type | Meaning |
//! |---|---|---|
//! | `version` | u8 | 1. |
//! | `operation` | u8 | See below. |
//! | `options` | u16 | Zero if all transfers are plain. Otherwise bit 0 is set, and bit `1 + i` says that the request has optional word `i`. |
//! | `item_count` | u32 | 1 to 8,000, unless the operation takes no item or exactly one. |
//!
//! Requests stay in the log, so an entry keeps the rules under which it was written. Release 0.1.0 knew only the operations 1
//! to 6.
//!
//! | `operation` | Name | Sent as | Request item | Reply item |
//! |---|---|---|---|---|
//! | 1 | `create_accounts` | write | Account | Result, packed |
//! | 41 | `create_packed_accounts` | write | Account, packed | Result, packed |
//! | 2 | `create_transfers` | write | Transfer, packed | Result, packed |
//! | 3 | `lookup_accounts` | read | u128 id | AccountState |
//! | 4 | `lookup_transfers` | read | u128 id | TransferState |
//! | 5 | `get_summary` | read | none | one Summary |
//! | 6 | `prefetch_transfers` | write | u128 id | none; `item_count` is 0 |
//! | 14 | `find_stored_ids` | read | u128 id | u8: 1 if this replica would read its disk for the id, else 0 |
//! | 20 | `update_accounts` | write | u128 id, and Controls with the expected version | Result, packed |
//! | 21 | `set_table_limits` | write | one Limits | none |
//! | 22 | `get_table_usage` | read | none | the u128 sum of all pending debits; the u64 counts of open holds, references and expired holds; Limits |
//! | 23 | `lookup_holds` | read | u128 id | the first 64 bytes of a Transfer with the remaining amount and no flags, the u64 `expiry_time_ns` and 8 zero bytes; or zeros |
//! | 24 | `lookup_references` | read | u128 reference, u32 ledger, 12 zeros | u128 transfer id, or zero |
//! | 31 | `create_guarded_transfers` | write | one item: u128 `required_id`, u128 `forbidden_id`, and a whole `create_transfers` request | as for that request |
//! | 32 | `replace_table_limits` | write | one item: the expected Limits, and the new Limits | none |
//! | 33 | `list_holds` | read | one item: u128 account id or zero, u128 `after_id`, `first_bucket`, `max_count` | up to `max_count` holds as for `lookup_holds`, and then the next bucket, or zero after the last |
//! | 50 | `change_grant` | write | One `GrantChange`, in `postcard` | None |
//! | 51 | `list_grants` | read | None | The map of grants, in `postcard` |
//! | 52 | `list_events` | read | One `AuditQuery`, in `postcard` | One `EventPage`, in `postcard` |
//! | 53 | `lookup_callers` | read | u64 op, ascending | One `CallerPage`, in `postcard` |
//!
//! Operations 31 and 32 need version 2 of the ledger. `fernhollow limits` uses the second, so that concurrent commands keep
//! each other's changes.
//!
//! Every entry of release 0.3.0 or later has the rules of version 3, even while a member that is down delays its activation.
//! Before version 3, `accepts_overdraft` and `overdraft_granted` are reserved flags, and every client may exceed or raise any
//! limit.
//!
//! The other operations are those of import jobs, and requests for the history.
//!
//! A reply is a 40-byte header and one item per request item, in the same order.
//!
//! | Field | Type | Meaning |
//! |---|---|---|
//! | `version` | u8 | 1. |
//! | `status` | u8 | 0, or the reason for which the whole request was refused. |
//! | `reserved` | u16 | Zero. |
//! | `item_count` | u32 | 0 if the request was refused. |
//! | `timestamp_ns` | u64 | The log timestamp of the latest write that was not refused, which may be this request. |
//! | `window_start_ms` | u64 | The first id time in the id window. |
//! | `window_end_ms` | u64 | The last id time in the id window. |
//! | `write_op` | u64 | The op of that write. |
//!
//! A refused request changes nothing. The first condition that holds decides:
//!
//! | `status` | Name | Condition |
//! |---|---|---|
//! | 10 | `data_damaged` | An id of `create_transfers` needs a block of the history that every member and the archive lack. While a copy may exist, that client's writes wait for it instead, and can time out. An earlier attempt with that id may have executed. Calls that were coalesced into the request fail too. |
//! | 11 | `memory_limit_reached` | The accounts or controls of the request, if all were new, would exceed a replica's memory. Holds and references get a result instead. |
//! | 1 | `header_truncated` | The body is shorter than 8 bytes. |
//! | 2 | `unsupported_version` | `version` is not 1. |
//! | 3 | `reserved_field` | `options` is invalid. |
//! | 4 | `unsupported_operation` | `operation` is unknown, or is a read sent as a write or the reverse. |
//! | 5 | `item_count_out_of_range` | `item_count` is outside the range above. |
//! | 6 | `malformed_items` | What follows the header is not exactly a valid encoding of `item_count` items. |
//! | 7 | `operator_required` | The sender of `delete_history`, of `store_deletion_results`, of `set_table_limits`, of `store_index_entries` or of an import is not an operator. |
//! | 8 | `op_out_of_range` | `delete_history` names a later op than its own, `import_transfers` one that release 0.1.0 did not write, or `store_index_entries` does not have the next part. |
//! | 9 | `future_time` | The `requested_timestamp_ns` of `delete_history` is more than 1 ns after the timestamp of its own op. |
//! | 12 | `limit_out_of_range` | `reference_age_s` is zero, or `max_reference_count` exceeds 2^31. |
//! | 13 | `guard_failed` | The account `required_id` of `create_guarded_transfers` does not exist, or the account `forbidden_id` exists. For `replace_table_limits`, the limits are not the expected ones. |
//! | 14 | `job_changed` | The job of `commit_job` is running, has another run count, or has a final result and another row count. Or `is_adoption` is wrong. |
//! | 15 | `upload_mismatch` | A part does not follow the previous one, or the upload of `commit_job` has expired or has another digest. |
//! | 16 | `too_many_uploads` | 256 uploads are staged or running. |
//! | 17 | `history_out_of_order` | The previous write was no `load_history` or had a later time, or the `transfer_count` of the summary is not the expected one. |
//! | 18 | `not_granted` | The sender's grant does not permit the request. |
//! | 19 | `invalid_grant` | The name or a permission of `change_grant` is invalid, it has more than 64 ledgers, or there are 16,384 grants. |
//!
//! Only the logs of earlier releases contain `prefetch_transfers`, which changes nothing but `timestamp_ns` and `write_op`. The
//! replicas read the old ids of a batch in the background before the primary orders it, and only that client's writes wait
//! meanwhile.
//!
//! # Packed items
//!
//! Transfers, new accounts and the results of writes are packed, from two building blocks.
//!
//! A **bitmap** of `n` bits has `ceil(n / 8)` bytes. Bit `i` is bit `i % 8` of byte `i / 8`, and the unused bits are zero.
//!
//! A **column** of `n` integers omits the high bytes that all of them share:
//!
//! | Part | Bytes | Meaning |
//! |---|---|---|
//! | Descriptor | 1 | `16 * size + width`, where `width <= size <=` the size of the column's type. |
//! | Shared bytes | `size - width` | Bytes `width` to `size - 1` of every value. Higher bytes are zero. |
//! | Low bytes | `n * width` | Bytes 0 to `width - 1` of each value in turn. |
//!
//! A **sparse column** is a bitmap of the values that are not zero, and a u64 column of those.
//!
//! The items of `create_packed_accounts` are the u128 ids, and then four columns: `ledger` (u32), `code` (u16), `flags` (u16)
//! and `user_data` (u64). It has the rules of `create_accounts`, and the client sends the shorter of the two.
//!
//! Transfer `i` has two *sides*: side `2 * i` is its `debit_account_id`, and side `2 * i + 1` its `credit_account_id`. The
//! account ids are in a list. The items of `create_transfers` are, in this order:
//!
//! 1. A bitmap of `2 * item_count` bits, one per side, of which `r` are set. The list has `2 * item_count - r` ids.
//! 2. `r` u16 indexes into the list, each below its length. The `k`-th side whose bit is set has the id at the `k`-th of these
//!    indexes. The `k`-th side whose bit is clear has the `k`-th id of the list.
//! 3. The list, as two u64 columns: the low halves, then the high halves.
//! 4. Six columns of `item_count` values: the low half of `id` (u64), its high half (u64), `amount` (u64), `ledger` (u32),
//!    `code` (u16) and `flags` (u16).
//! 5. A sparse column for each optional word in `options`.
//!
//! The list may contain an id more than once, and a column may be wider than it needs to be. A plain batch takes at most 64.25
//! bytes per transfer and 17 more, and typically 20 to 47 bytes per transfer, as
//! `cargo run --release -p fernhollow --example encoding_benchmark` shows.
//!
//! The results of a write are a bitmap of `item_count` bits, set for each result that is not 0, and a u8 column of those
//! results. A sparse column follows with the amount that each post, void or balancing transfer with the result `ok` or `exists`
//! has moved, released or held. That column is omitted if all such amounts are zero.
//!
//! While `options` is zero, every flag but `linked` is reserved. A retry of a post or a void may leave the same fields zero as
//! a first attempt may.
//!
//! The state machine consults only the ids in the window, so `id_out_of_window` says nothing about earlier attempts. The client
//! must then call `lookup_transfers`. For an id that an earlier op decided, it returns result 2, 3 or 4. For a deleted id it
//! returns 15, `id_history_deleted`, because an earlier attempt may have executed. Otherwise the id is new, and can still
//! execute later if it was too far ahead.
//!
//! # Import jobs
//!
//! These operations need version 3 of the ledger. `wire/jobs.rs` defines their items.
//!
//! | `operation` | Name | Effect |
//! |---|---|---|
//! | 34 | `stage_rows` | Appends rows to the upload with a random id. They are a `create_transfers` request whose ids hold the rows' indexes, which ascend within one *page* of 2,048. An upload expires 60 s after its last part. |
//! | 35 | `commit_job` | Verifies the digest of an upload, and starts a run of the job with a 128-bit name id. The rows get the permissions of its sender. |
//! | 36 | `cancel_job` | Discards an upload, or the remaining rows of a run. |
//! | 37 | `read_job` | Reads a job's status, and its results as spans of consecutive rows. |
//!
//! Each timer op executes the next page of one run as a batch of transfers, whose ids have the form of an expiry's. It omits
//! each row whose stored result is `ok`, `exists` or `duplicate_reference`. Runs take turns, and they alternate with the
//! expiries of holds.
//!
//! Operation 38, `load_history`, has one item: `timestamp_ns`, `expected_transfer_count`, and a whole `create_accounts`,
//! `create_packed_accounts` or `create_transfers` request. That request executes with `timestamp_ns` in place of log time, and
//! has its usual reply. It needs an operator, and a time that is not after log time.
//!
//! # Reads
//!
//! The AccountState of an unknown id is all zeros. A reply omits the last 48 bytes of every AccountState if they are zero in
//! all of them, and likewise the last 72 bytes of every TransferState.
//!
//! A **TransferState** has 168 bytes. Its other fields are zero unless `presence` is 1.
//!
//! | Field | Type | Meaning |
//! |---|---|---|
//! | `transfer` | 64 bytes | The start of the Transfer as it was first submitted. A successful post or void has the accounts, ledger and code of its hold. |
//! | `op` | u64 | The op in which the id was decided. |
//! | `timestamp_ns` | u64 | The log timestamp of that op. |
//! | `item_index` | u32 | The transfer's index in that request. |
//! | `presence` | u8 | 1 if the id is decided; 2 if its history is or may be deleted; else 0. |
//! | `result` | u8 | The first result. In an export, 255 if it is lost. |
//! | `lost_fields` | u8 | Bit 0: the timestamp is lost. Bit 1: the account ids, the ledger and the reserved flags are lost. |
//! | `reserved` | 9 bytes | Zero. |
//! | `optional_words` | 48 bytes | The rest of the Transfer. |
//! | `amounts` | Amounts | Zeros for a plain transfer, which has posted its `amount` if it succeeded. |
//!
//! A **Summary** has 80 bytes.
//!
//! | Field | Type | Meaning |
//! |---|---|---|
//! | `total_debits` | u128 | The sum of the `debits` of all accounts. |
//! | `total_credits` | u128 | The sum of the `credits` of all accounts. |
//! | `account_count` | u64 | Accounts created. |
//! | `batch_count` | u64 | `create_transfers` requests that were not refused. |
//! | `transfer_count` | u64 | Transfers in those requests, with any result. |
//! | `ok_transfer_count` | u64 | Transfers with the result `ok`. |
//! | `remembered_id_count` | u64 | Transfer ids in the periods of the window. |
//! | `balance_digest` | u64 | See below. |
//!
//! The digest depends only on the accounts' ids and totals, and is not cryptographic. The ledger updates it and the two sums
//! with each transfer instead of scanning the accounts, so a summary takes constant time. All arithmetic is modulo 2^64, and
//! `low` and `high` are the halves of a u128:
//!
//! ```text
//! mix(x):      x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9
//!              x = (x ^ (x >> 27)) * 0x94d049bb133111eb
//!              return x ^ (x >> 31)
//! weight(id):  mix(low(id) ^ mix(high(id))) | 1
//! digest:      the sum over all accounts of
//!              weight(id) * (1 + low(debits) * 0x9e3779b97f4a7c15 + low(credits) * 0xc2b2ae3d27d4eb4f)
//! ```
//!
//! # Requests for the history
//!
//! Each of these reads does a bounded part of the work, and its reply says where to continue. Replicas may divide the work
//! differently, but the combined result is the same. The operations 11, 12, 19 and 30 are writes. A request has one item unless
//! it has a list, and a boolean is a u64 of 0 or 1.
//!
//! The documented structures in `wire/` define the items and replies of these operations.
//!
//! | Operations | Purpose | File |
//! |---|---|---|
//! | 7 `export_transfers`, 8 `find_op_at_time`, 28 `find_time_boundary`, 17 `find_write_time` | Export transfers, and convert between ops and times. | `history.rs` |
//! | 9 `lookup_later_totals`, 10 `sum_transfers` | Read past totals. A client reads the totals at a later op, and subtracts the transfers in between. | `history.rs` |
//! | 25 `list_account_transfers`, 26 `list_accounts`, 27 `list_postings` | Read a statement, or all accounts at one op. | `accounts.rs` |
//! | 15 `plan_deletion`, 11 `delete_history`, 16 `find_deleted_transfer` | Delete history. A write reads no stored transfer, so a client first reads a *plan* with the deletion's bounds. | `history.rs` |
//! | 18 `list_deletion_results`, 19 `store_deletion_results` | Save the results of unfinished deletions. Send them before a plan that frees their records. | `history.rs` |
//! | 39 `find_last_deleted_transfer`, 40 `store_last_deleted_transfer` | Save the position and the time of the last deleted transfer, for readers that continue after it. Send them before that plan too. | `history.rs` |
//! | 29 `list_index_entries`, 30 `store_index_entries` | Index the transfers of earlier releases for statements. | `old_index.rs` |
//! | 12 `import_transfers`, 13 `get_import_status` | Import the log of release 0.1.0. | `history.rs` |
//!
//! **Decisions** are decided transfers in 15 columns: `op`, `item_index` (u16), `timestamp_ns`, the low and high halves of
//! `id`, of `debit_account_id` and of `credit_account_id`, `amount`, `ledger` (u32), `code` (u16), `flags` (u16), `result` (u8)
//! and `lost_fields` (u8). Unless all transfers are plain, a sparse column for each optional word and a column for each of the
//! Amounts follow.
//!
//! The item of `import_transfers` has `first_op`, `last_op`, a count, and as many Decisions. A `last_op` of 0 declares a gap
//! before `first_op`. `find_deleted_transfer` returns the u8 1 if the range had a transfer, 0 if not, and 2 if its records were
//! freed without a stored result.

pub mod access;
pub mod accounts;
mod column;
pub mod history;
mod items;
pub mod jobs;
mod new_accounts;
pub mod old_index;
mod transfers;

use std::ops::Range;

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unalign};

use self::access::decode_value_item;
use self::column::{
    Bitmap, PackedColumn, SparseColumn, encode_bitmap, encode_column, encode_sparse_column,
};
use self::history::{HistoryQuery, HistoryWrite, decode_single_item};
pub use self::items::ReplyItem;
use self::jobs::{JobQuery, JobWrite};
pub use self::new_accounts::{NewAccounts, encode_accounts};
pub use self::transfers::PackedTransfers;
pub(crate) use self::transfers::TransferItem;
use crate::audit::AuditQuery;
use crate::formats::{
    FIFTH_FORMAT, FIRST_FORMAT, SECOND_VERSION, SEVENTH_FORMAT, SIXTH_FORMAT, THIRD_VERSION,
};
use crate::grants::GrantChange;
use crate::records::{AccountUpdate, Hold, OptionalWords, TableLimits, Transfer, define_records};
use crate::results::Refusal;

/// The maximum number of items in one request.
pub const MAX_BATCH_SIZE: usize = 8_000;

const VERSION: u8 = 1;
/// The fields of a transfer, and its eight bits of the bitmaps.
const MAX_TRANSFER_BYTES: usize = size_of::<Transfer>() + 1;
/// The header, the columns' descriptors, the bitmaps' padding, and the excess of the last value that the encoder writes.
const SPARE_BYTES: usize = 40;

/// The kind of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Operation {
    /// A write whose items are [`Account`](crate::Account)s.
    CreateAccounts = 1,
    /// The same write in the packed form of [`encode_accounts`].
    CreatePackedAccounts = 41,
    /// A write whose items are [`Transfer`]s.
    CreateTransfers = 2,
    /// A read whose items are account ids.
    LookupAccounts = 3,
    /// A read whose items are transfer ids.
    LookupTransfers = 4,
    /// A read without items.
    GetSummary = 5,
    /// A write whose items are transfer ids, which replicas load from disk for a later request.
    PrefetchTransfers = 6,
    /// A read of the decided transfers of an [`ExportRange`](history::ExportRange).
    ExportTransfers = 7,
    /// A read whose item is a timestamp.
    FindOpAtTime = 8,
    /// A read of the totals of accounts at or after a past op.
    LookupLaterTotals = 9,
    /// A read of what past transfers added to the totals of accounts.
    SumTransfers = 10,
    /// A write whose item is a [`DeletionRequest`](history::DeletionRequest).
    DeleteHistory = 11,
    /// A write of what only the log of release 0.1.0 holds of its transfers.
    ImportTransfers = 12,
    /// A read without items, of the [`ImportStatus`](history::ImportStatus).
    GetImportStatus = 13,
    /// A read whose items are transfer ids. It tells for which of them the replica would read its disk.
    FindStoredIds = 14,
    /// A read of the [`DeletionPlan`](history::DeletionPlan) for a [`DeletionBound`](history::DeletionBound).
    PlanDeletion = 15,
    /// A read of whether a [`DeletedRange`](history::DeletedRange) has a transfer.
    FindDeletedTransfer = 16,
    /// A read of the op and the timestamp of the latest write up to the op in its item.
    FindWriteTime = 17,
    /// A read of the [`DeletionResult`](history::DeletionResult) of each unfinished deletion up to the op in its item.
    ListDeletionResults = 18,
    /// A write whose items are those results, which [`Operation::FindDeletedTransfer`] then returns without the records.
    StoreDeletionResults = 19,
    /// A write whose items are [`AccountUpdate`]s.
    UpdateAccounts = 20,
    /// A write whose item is the new [`TableLimits`].
    SetTableLimits = 21,
    /// A read without items, of the [`TableUsage`](crate::TableUsage).
    GetTableUsage = 22,
    /// A read whose items are the ids of holds.
    LookupHolds = 23,
    /// A read whose items are [`ReferenceKey`]s.
    LookupReferences = 24,
    /// A read whose item is an [`AccountSearch`](accounts::AccountSearch).
    ListAccountTransfers = 25,
    /// A read of an [`AccountPage`](accounts::AccountPage). Its item is an op, and the index of the first account.
    ListAccounts = 26,
    /// A read of a [`PostingPage`](accounts::PostingPage) from an op on. Its items are the index of the first account, and the
    /// last op that counts for each page of accounts.
    ListPostings = 27,
    /// A read of the op at which a statement from the timestamp in its item begins. The reply has that op and 0. If
    /// release 0.1.0 did not keep the timestamps that would tell, it has the first op after that release and 1.
    /// During the load of a history, it can have that op and [`history::LOADING_HISTORY_FLAG`].
    FindTimeBoundary = 28,
    /// A read of the [`IndexPage`](old_index::IndexPage) that ends with the op in its item.
    ListIndexEntries = 29,
    /// A write whose item is an [`IndexPart`](old_index::IndexPart).
    StoreIndexEntries = 30,
    /// A write whose item is a [`TransferGuard`], followed by a whole [`Operation::CreateTransfers`] request.
    CreateGuardedTransfers = 31,
    /// A write whose item is the expected current [`TableLimits`], followed by the new ones.
    ReplaceTableLimits = 32,
    /// A read whose item is a [`HoldSearch`]. Its reply has [`Hold`]s, followed by the next bucket as a
    /// u64, which is 0 after the last one.
    ListHolds = 33,
    /// A write whose item is the id of an upload, followed by a whole [`Operation::CreateTransfers`] request of
    /// [rows](jobs::JobRow).
    StageRows = 34,
    /// A write whose item is a [`JobCommit`](jobs::JobCommit).
    CommitJob = 35,
    /// A write whose item is the id of an upload, or the name id of a job.
    CancelJob = 36,
    /// A read whose item is a [`JobQuery`]. Its reply has a [`JobStatus`](jobs::JobStatus), followed by
    /// [`ResultSpan`](jobs::ResultSpan)s.
    ReadJob = 37,
    /// A write whose item is a [`PastWrite`], followed by a whole request that creates accounts, or by a
    /// whole [`Operation::CreateTransfers`] request.
    LoadHistory = 38,
    /// A read without items, of the [`LastDeletedTransfer`](history::LastDeletedTransfer).
    FindLastDeletedTransfer = 39,
    /// A write whose item is that record, which the ledger then keeps without the transfer.
    StoreLastDeletedTransfer = 40,
    /// A write whose item is a [`GrantChange`].
    ChangeGrant = 50,
    /// A read without items, of the map of all grants.
    ListGrants = 51,
    /// A read of the [`EventPage`](access::EventPage) for an [`AuditQuery`].
    ListEvents = 52,
    /// A read of the [`CallerPage`](access::CallerPage) for the ascending ops in its items.
    LookupCallers = 53,
}

define_records! {
    /// An item of [`Operation::LookupReferences`].
    ReferenceKey {
        /// The unique reference.
        reference: u128,
        /// The ledger in which it is unique.
        ledger: u32,
        /// Zero.
        reserved: [u32; 3],
    }
    /// The item of [`Operation::ListHolds`]. Holds are ordered by a bucket that depends on their id, and then by id.
    HoldSearch {
        /// The account on either side, or 0 for all accounts.
        account_id: u128,
        /// Unless it is 0, only the holds after this id are returned.
        after_id: u128,
        /// The first bucket to search.
        first_bucket: u64,
        /// The reply has at most this many holds, and at most [`MAX_BATCH_SIZE`].
        max_count: u64,
    }
    /// The time and the position at which a batch of another ledger's history executes.
    PastWrite {
        /// In Unix nanoseconds.
        timestamp_ns: u64,
        /// The current [`Summary::transfer_count`](crate::Summary::transfer_count).
        expected_transfer_count: u64,
    }
    /// The condition under which a batch of transfers executes. By creating an account, one client can thus fence
    /// the batches of another, also those that are already in transit.
    TransferGuard {
        /// An account that must exist.
        required_id: u128,
        /// An account that must not exist.
        forbidden_id: u128,
    }
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct RequestHeader {
    version: u8,
    operation: u8,
    /// Zero, except in [`Operation::CreateTransfers`].
    options: u16,
    item_count: u32,
}

impl RequestHeader {
    fn new(operation: Operation, item_count: usize) -> Self {
        let item_count = u32::try_from(item_count).unwrap_or(u32::MAX);
        Self { version: VERSION, operation: operation as u8, options: 0, item_count }
    }

    /// Returns the item count of a request that has items.
    fn check_item_count(&self) -> Result<usize, Refusal> {
        Some(self.item_count as usize)
            .filter(|item_count| (1..=MAX_BATCH_SIZE).contains(item_count))
            .ok_or(Refusal::ItemCountOutOfRange)
    }
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct ReplyHeader {
    version: u8,
    status: u8,
    reserved: u16,
    item_count: u32,
    time: LedgerTime,
}

/// The latest write and the id window, as every reply reports them.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout,
)]
#[repr(C)]
pub struct LedgerTime {
    /// The log timestamp of the latest write that was not refused, in Unix nanoseconds.
    pub timestamp_ns: u64,
    /// The first id time in the id window, in Unix milliseconds.
    pub window_start_ms: u64,
    /// The last id time in the id window, in Unix milliseconds.
    pub window_end_ms: u64,
    /// The op number of the latest write that was not refused.
    pub write_op: u64,
}

/// Encodes a request other than [`Operation::CreateTransfers`]. `items` is not validated.
pub fn encode_request<T: IntoBytes + Immutable>(operation: Operation, items: &[T]) -> Vec<u8> {
    [RequestHeader::new(operation, items.len()).as_bytes(), items.as_bytes()].concat()
}

/// Like [`encode_request`], for the concatenation of `key_count` keys.
pub(crate) fn encode_lookup(operation_code: u8, key_count: usize, keys: &[u8]) -> Vec<u8> {
    let header = RequestHeader::new(Operation::LookupAccounts, key_count);
    [RequestHeader { operation: operation_code, ..header }.as_bytes(), keys].concat()
}

/// Encodes a [`Operation::CreateTransfers`] request. The ledger refuses it unless there are 1 to
/// [`MAX_BATCH_SIZE`] `transfers`.
pub fn encode_transfers(transfers: &[Transfer]) -> Vec<u8> {
    let scanned = transfers::scan_transfers(transfers);
    let options = scanned.options;
    let header = RequestHeader {
        options,
        ..RequestHeader::new(Operation::CreateTransfers, transfers.len())
    };
    let unused_bytes = if options == 0 { size_of::<OptionalWords>() } else { 0 };
    let mut body =
        Vec::with_capacity(transfers.len() * (MAX_TRANSFER_BYTES - unused_bytes) + SPARE_BYTES);
    body.extend_from_slice(header.as_bytes());
    if header.check_item_count().is_ok() {
        transfers::encode_items(&scanned, &mut body);
    }
    body
}

/// Encodes a [`Operation::CreateGuardedTransfers`] request.
pub fn encode_guarded_transfers(guard: TransferGuard, transfers: &[Transfer]) -> Vec<u8> {
    [encode_request(Operation::CreateGuardedTransfers, &[guard]), encode_transfers(transfers)]
        .concat()
}

/// Returns the parts of a valid [`Operation::LoadHistory`] request. The inner request is not decoded beyond its header.
#[inline]
pub(crate) fn split_past_write(body: &[u8]) -> Option<(PastWrite, &[u8])> {
    let (header, item) = decode_request_header(body).ok()?;
    if header.operation != Operation::LoadHistory as u8 || header.item_count != 1 {
        return None;
    }
    let (write, request) = PastWrite::read_from_prefix(item).ok()?;
    let operation = decode_request_header(request).ok()?.0.operation;
    [Operation::CreateAccounts, Operation::CreatePackedAccounts, Operation::CreateTransfers]
        .map(|operation| operation as u8)
        .contains(&operation)
        .then_some((write, request))
}

/// Returns the number of transfers whose request has at most `max_request_bytes` in any case.
pub(crate) fn compute_max_batch_size(max_request_bytes: usize) -> usize {
    (max_request_bytes.saturating_sub(SPARE_BYTES) / MAX_TRANSFER_BYTES).min(MAX_BATCH_SIZE)
}

/// A valid request that changes the ledger.
pub enum Write<'a> {
    /// Creates accounts.
    CreateAccounts(NewAccounts<'a>),
    /// Executes transfers.
    CreateTransfers(PackedTransfers<'a>),
    /// Loads the records of transfer ids into memory.
    /// The logs of earlier releases contain it. It loads nothing.
    PrefetchTransfers,
    /// Deletes or completes history.
    History(HistoryWrite),
    /// Replaces the controls of accounts.
    UpdateAccounts(&'a [Unalign<AccountUpdate>]),
    /// Replaces the limits of holds and references.
    SetTableLimits(TableLimits),
    /// Replaces them with the second limits if they equal the first.
    ReplaceTableLimits([TableLimits; 2]),
    /// Extends the account index by an encoded [`IndexPart`](old_index::IndexPart), which only `apply` decodes.
    StoreIndexEntries(&'a [u8]),
    /// Stages, starts or stops an import job.
    Job(JobWrite<'a>),
    /// Sets or removes a grant.
    ChangeGrant(GrantChange),
}

/// Returns whether `request` is a step of a deletion of history.
pub(crate) fn is_deletion(request: &[u8]) -> bool {
    let operations = [
        Operation::DeleteHistory,
        Operation::StoreDeletionResults,
        Operation::StoreLastDeletedTransfer,
    ]
    .map(|operation| operation as u8);
    decode_request_header(request).is_ok_and(|(header, _)| operations.contains(&header.operation))
}

impl<'a> Write<'a> {
    /// Validates and decodes the body of a log entry.
    #[inline]
    pub fn decode(body: &'a [u8]) -> Result<Self, Refusal> {
        Self::decode_supported(body, SEVENTH_FORMAT, THIRD_VERSION)
    }

    /// Refuses the operations that `format` or `version` did not have, so that their entries replay with their results.
    pub(crate) fn decode_supported(
        body: &'a [u8],
        format: u32,
        version: u32,
    ) -> Result<Self, Refusal> {
        let (header, items) = decode_request_header(body)?;
        let is_current = format >= SIXTH_FORMAT;
        if header.options != 0 && !is_current {
            Err(Refusal::ReservedField)
        } else if header.operation == Operation::CreateAccounts as u8 {
            NewAccounts::decode_plain(&header, items).map(Self::CreateAccounts)
        } else if format >= SEVENTH_FORMAT
            && header.operation == Operation::CreatePackedAccounts as u8
        {
            NewAccounts::decode_packed(&header, items).map(Self::CreateAccounts)
        } else if header.operation == Operation::CreateTransfers as u8 {
            decode_transfers(&header, items).map(Self::CreateTransfers)
        } else if is_current
            && version >= SECOND_VERSION
            && header.operation == Operation::CreateGuardedTransfers as u8
        {
            decode_guarded_transfers(&header, items).map(Self::CreateTransfers)
        } else if is_current
            && version >= THIRD_VERSION
            && JobWrite::OPERATIONS.contains(&header.operation)
        {
            JobWrite::decode(&header, items).map(Self::Job)
        } else if is_current
            && version >= THIRD_VERSION
            && header.operation == Operation::StoreLastDeletedTransfer as u8
        {
            let write = decode_single_item(&header, items).map(HistoryWrite::StoreLastDeleted);
            write.map(Self::History)
        } else if format >= SEVENTH_FORMAT && header.operation == Operation::ChangeGrant as u8 {
            decode_value_item(&header, items).map(Self::ChangeGrant)
        } else if header.operation == Operation::PrefetchTransfers as u8 {
            decode_batch::<u128>(&header, items).map(|_| Self::PrefetchTransfers)
        } else if is_current && header.operation == Operation::UpdateAccounts as u8 {
            decode_batch(&header, items).map(Self::UpdateAccounts)
        } else if is_current && header.operation == Operation::SetTableLimits as u8 {
            decode_single_item(&header, items).map(Self::SetTableLimits)
        } else if is_current
            && version >= SECOND_VERSION
            && header.operation == Operation::ReplaceTableLimits as u8
        {
            decode_single_item(&header, items).map(Self::ReplaceTableLimits)
        } else if is_current && header.operation == Operation::StoreIndexEntries as u8 {
            (header.item_count == 1)
                .then_some(Self::StoreIndexEntries(items))
                .ok_or(Refusal::ItemCountOutOfRange)
        } else if format != FIRST_FORMAT
            && (format >= FIFTH_FORMAT || header.operation != Operation::StoreDeletionResults as u8)
        {
            HistoryWrite::decode(&header, items).map(Self::History)
        } else {
            Err(Refusal::UnsupportedOperation)
        }
    }
}

fn decode_transfers<'a>(
    header: &RequestHeader,
    items: &'a [u8],
) -> Result<PackedTransfers<'a>, Refusal> {
    PackedTransfers::decode(items, header.check_item_count()?, header.options)
        .ok_or(Refusal::MalformedItems)
}

fn decode_guarded_transfers<'a>(
    header: &RequestHeader,
    item: &'a [u8],
) -> Result<PackedTransfers<'a>, Refusal> {
    if header.item_count != 1 {
        return Err(Refusal::ItemCountOutOfRange);
    }
    let (guard, request) = Unalign::ref_from_prefix(item).map_err(|_| Refusal::MalformedItems)?;
    Ok(decode_transfer_request(request)?.with_guard(guard))
}

/// Decodes a [`Operation::CreateTransfers`] request that is part of an item.
pub(crate) fn decode_transfer_request(request: &[u8]) -> Result<PackedTransfers<'_>, Refusal> {
    let (header, items) = decode_request_header(request)?;
    if header.operation != Operation::CreateTransfers as u8 {
        return Err(Refusal::MalformedItems);
    }
    decode_transfers(&header, items)
}

/// A valid request that only reads the ledger.
pub(crate) enum Query<'a> {
    LookupAccounts(&'a [Unalign<u128>]),
    LookupTransfers(&'a [Unalign<u128>]),
    FindStoredIds(&'a [Unalign<u128>]),
    LookupHolds(&'a [Unalign<u128>]),
    ListHolds(HoldSearch),
    ReadJob(JobQuery),
    LookupReferences(&'a [Unalign<ReferenceKey>]),
    GetSummary,
    GetTableUsage,
    ListGrants,
    ListEvents(AuditQuery),
    LookupCallers(&'a [Unalign<u64>]),
    History(HistoryQuery<'a>),
}

impl<'a> Query<'a> {
    pub(crate) fn decode(body: &'a [u8]) -> Result<Self, Refusal> {
        let (header, items) = decode_request_header(body)?;
        if header.operation == Operation::LookupAccounts as u8 {
            decode_batch(&header, items).map(Self::LookupAccounts)
        } else if header.operation == Operation::LookupTransfers as u8 {
            decode_batch(&header, items).map(Self::LookupTransfers)
        } else if header.operation == Operation::FindStoredIds as u8 {
            decode_batch(&header, items).map(Self::FindStoredIds)
        } else if header.operation == Operation::LookupHolds as u8 {
            decode_batch(&header, items).map(Self::LookupHolds)
        } else if header.operation == Operation::ListHolds as u8 {
            decode_single_item(&header, items).map(Self::ListHolds)
        } else if header.operation == Operation::ReadJob as u8 {
            decode_single_item(&header, items).map(Self::ReadJob)
        } else if header.operation == Operation::LookupReferences as u8 {
            decode_batch(&header, items).map(Self::LookupReferences)
        } else if header.operation == Operation::GetSummary as u8 {
            check_no_items(&header, items).map(|()| Self::GetSummary)
        } else if header.operation == Operation::GetTableUsage as u8 {
            check_no_items(&header, items).map(|()| Self::GetTableUsage)
        } else if header.operation == Operation::ListGrants as u8 {
            check_no_items(&header, items).map(|()| Self::ListGrants)
        } else if header.operation == Operation::ListEvents as u8 {
            decode_value_item(&header, items).map(Self::ListEvents)
        } else if header.operation == Operation::LookupCallers as u8 {
            decode_batch(&header, items).map(Self::LookupCallers)
        } else {
            HistoryQuery::decode(&header, items).map(Self::History)
        }
    }
}

fn check_no_items(header: &RequestHeader, items: &[u8]) -> Result<(), Refusal> {
    if header.item_count != 0 {
        return Err(Refusal::ItemCountOutOfRange);
    }
    items.is_empty().then_some(()).ok_or(Refusal::MalformedItems)
}

/// Returns the item count in the header of `body` if that is a valid header of plain transfers.
pub(crate) fn count_plain_transfers(body: &[u8]) -> Option<usize> {
    let (header, _) = decode_request_header(body).ok()?;
    let is_plain = header.operation == Operation::CreateTransfers as u8 && header.options == 0;
    header.check_item_count().ok().filter(|_| is_plain)
}

fn decode_request_header(body: &[u8]) -> Result<(RequestHeader, &[u8]), Refusal> {
    let (header, items) =
        RequestHeader::read_from_prefix(body).map_err(|_| Refusal::HeaderTruncated)?;
    if header.version != VERSION {
        return Err(Refusal::UnsupportedVersion);
    }
    let has_transfers = header.operation == Operation::CreateTransfers as u8;
    if header.options != 0 && !(has_transfers && transfers::are_options_valid(header.options)) {
        return Err(Refusal::ReservedField);
    }
    Ok((header, items))
}

fn decode_batch<'a, T: FromBytes + Immutable>(
    header: &RequestHeader,
    items: &'a [u8],
) -> Result<&'a [Unalign<T>], Refusal> {
    let item_count = header.check_item_count()?;
    FromBytes::ref_from_bytes_with_elems(items, item_count).map_err(|_| Refusal::MalformedItems)
}

/// Returns a reply header in a buffer that has capacity for the `item_count` items of type `T` that
/// the caller appends.
pub(crate) fn begin_reply<T>(time: LedgerTime, item_count: usize) -> Vec<u8> {
    begin_sized_reply(time, item_count, item_count * size_of::<T>())
}

/// Encodes the reply to a read.
pub(crate) fn encode_items<T: ReplyItem>(time: LedgerTime, items: &[T]) -> Vec<u8> {
    let mut reply = begin_reply::<T>(time, items.len());
    items::append_items(items, &mut reply);
    reply
}

fn begin_sized_reply(time: LedgerTime, item_count: usize, item_bytes: usize) -> Vec<u8> {
    let header = ReplyHeader {
        version: VERSION,
        status: 0,
        reserved: 0,
        item_count: item_count as u32,
        time,
    };
    let mut reply = Vec::with_capacity(size_of::<ReplyHeader>() + item_bytes);
    reply.extend_from_slice(header.as_bytes());
    reply
}

/// Encodes the reply to a write: a bitmap of the results that are not `ok`, and a column of their codes.
pub(crate) fn encode_results<R: IntoBytes + Immutable>(time: LedgerTime, results: &[R]) -> Vec<u8> {
    let codes = results.as_bytes();
    let mut failures = Vec::new();
    if codes.iter().any(|&code| code != 0) {
        // A failure is unpredictable, so every code is written and only some are kept.
        let mut failure_count = 0;
        failures.resize(codes.len(), 0);
        for &code in codes {
            failures[failure_count] = code;
            failure_count += usize::from(code != 0);
        }
        failures.truncate(failure_count);
    }
    // Without a failure this is the exact size, so the replica retains the reply without a copy.
    let mut reply = begin_sized_reply(time, codes.len(), codes.len().div_ceil(8) + 1);
    encode_bitmap(codes, &mut reply);
    encode_column(&failures, |&code| code.into(), &mut reply);
    reply
}

/// Appends the amounts that the ledger has computed to the results in `reply`, unless all are zero.
pub(crate) fn append_amounts(amounts: impl Iterator<Item = u64> + Clone, reply: &mut Vec<u8>) {
    if amounts.clone().any(|amount| amount != 0) {
        encode_sparse_column(amounts, reply);
    }
}

pub(crate) fn encode_refusal(time: LedgerTime, refusal: Refusal) -> Vec<u8> {
    ReplyHeader { version: VERSION, status: refusal as u8, reserved: 0, item_count: 0, time }
        .as_bytes()
        .to_vec()
}

/// The reason for which a reply yields no items.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplyError {
    /// The ledger refused the request, which changed nothing.
    #[error("the ledger refused the request: {0}")]
    Refused(Refusal),
    /// The reply is not a ledger reply to this request. The request may have executed.
    #[error("the reply of {size} bytes is not a version {VERSION} ledger reply to this request")]
    Malformed {
        /// The size of the reply in bytes.
        size: usize,
    },
}

/// Decodes the reply to a read of `item_count` items of wire type `T`, and converts each with
/// `convert_item`.
pub fn decode_reply<T: ReplyItem, U>(
    body: &[u8],
    item_count: usize,
    convert_item: impl Fn(T) -> Option<U>,
) -> Result<(LedgerTime, Vec<U>), ReplyError> {
    decode_reply_range(body, item_count, 0..item_count, convert_item)
}

/// Like [`decode_reply`], for only the items at `item_indexes`, which end at `item_count` at most.
pub(crate) fn decode_reply_range<T: ReplyItem, U>(
    body: &[u8],
    item_count: usize,
    item_indexes: Range<usize>,
    convert_item: impl Fn(T) -> Option<U>,
) -> Result<(LedgerTime, Vec<U>), ReplyError> {
    decode_reply_items(body, item_count, |items| {
        items::read_item_range(items, item_count, item_indexes)?.map(convert_item).collect()
    })
}

/// Decodes the reply to [`Operation::ListHolds`] into its holds and the next bucket.
pub fn decode_hold_page(body: &[u8]) -> Result<(Vec<Hold>, u64), ReplyError> {
    let (_, page) = decode_reply_body(body, |hold_count, rest| {
        let (holds, next_bucket) = u64::read_from_suffix(rest).ok()?;
        Some((items::read_items(holds, hold_count)?.collect(), next_bucket))
    })?;
    Ok(page)
}

/// Returns the time of a reply, also of a refusal.
pub(crate) fn decode_reply_time(body: &[u8]) -> Result<LedgerTime, ReplyError> {
    let header = ReplyHeader::read_from_prefix(body);
    Ok(header.map_err(|_| ReplyError::Malformed { size: body.len() })?.0.time)
}

/// Decodes the reply to a write of `item_count` items, and converts each result with `convert_code`.
pub fn decode_results<R>(
    body: &[u8],
    item_count: usize,
    convert_code: impl Fn(u8) -> Option<R>,
) -> Result<(LedgerTime, Vec<R>), ReplyError> {
    let (time, (results, _)) = decode_result_range(body, item_count, 0..item_count, convert_code)?;
    Ok((time, results))
}

/// Results, and their [`BatchReply::amounts`](crate::BatchReply::amounts).
pub type ResultsAndAmounts<R> = (Vec<R>, Vec<u64>);

/// Like [`decode_results`], for only the items at `item_indexes`, which end at `item_count` at most.
pub fn decode_result_range<R>(
    body: &[u8],
    item_count: usize,
    item_indexes: Range<usize>,
    convert_code: impl Fn(u8) -> Option<R>,
) -> Result<(LedgerTime, ResultsAndAmounts<R>), ReplyError> {
    decode_reply_items(body, item_count, |mut items| {
        let failures = Bitmap::split_from(&mut items, item_count)?;
        let codes =
            PackedColumn::split_from::<u8>(&mut items, failures.count_set_bits(item_count))?;
        let mut failure_count = failures.count_set_bits(item_indexes.start);
        let mut results = Vec::with_capacity(item_indexes.len());
        for item_index in item_indexes.clone() {
            let is_failure = failures.is_set(item_index);
            results.push(convert_code(if is_failure {
                codes.get_value(failure_count) as u8
            } else {
                0
            })?);
            failure_count += usize::from(is_failure);
        }
        let mut amounts = Vec::new();
        if !items.is_empty() {
            amounts.resize(item_indexes.len(), 0);
            let column = SparseColumn::split_from(&mut items, item_count)?;
            column.unpack_values_from(item_indexes.start, &mut amounts, |target, amount| {
                *target = amount
            });
            if amounts.iter().all(|&amount| amount == 0) {
                amounts.clear();
            }
        }
        items.is_empty().then_some((results, amounts))
    })
}

fn decode_reply_items<U>(
    body: &[u8],
    item_count: usize,
    decode_items: impl FnOnce(&[u8]) -> Option<U>,
) -> Result<(LedgerTime, U), ReplyError> {
    decode_reply_body(body, |actual_count, items| {
        (actual_count == item_count).then(|| decode_items(items))?
    })
}

/// Passes the item count of a reply that was not refused, and what follows its header, to `decode_rest`.
fn decode_reply_body<U>(
    body: &[u8],
    decode_rest: impl FnOnce(usize, &[u8]) -> Option<U>,
) -> Result<(LedgerTime, U), ReplyError> {
    let malformed = ReplyError::Malformed { size: body.len() };
    let (header, items) = ReplyHeader::read_from_prefix(body).map_err(|_| malformed)?;
    if header.version != VERSION || header.reserved != 0 {
        return Err(malformed);
    }
    if header.status != 0 {
        return Err(Refusal::from_code(header.status).map_or(malformed, ReplyError::Refused));
    }
    Ok((header.time, decode_rest(header.item_count as usize, items).ok_or(malformed)?))
}
