//! Result codes. Their numbers are part of the wire format and never change.

use std::fmt;

use zerocopy::{Immutable, IntoBytes};

macro_rules! define_codes {
    ($(#[doc = $documentation:literal])* $name:ident {
        $($variant:ident = $code:literal, $text:literal, $description:literal;)*
    }) => {
        $(#[doc = $documentation])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, IntoBytes, Immutable)]
        #[repr(u8)]
        pub enum $name {
            $(#[doc = concat!("`", $text, "`: ", $description, ".")] $variant = $code,)*
        }

        impl $name {
            /// Returns the variant with the wire code `code`. The reverse is `variant as u8`.
            pub const fn from_code(code: u8) -> Option<Self> {
                match code {
                    $($code => Some(Self::$variant),)*
                    _ => None,
                }
            }

            /// Returns the name in `docs/ledger.md`.
            pub fn get_name(self) -> &'static str {
                match self {
                    $(Self::$variant => $text,)*
                }
            }

            /// Returns the condition that causes this result.
            pub fn get_description(self) -> &'static str {
                match self {
                    $(Self::$variant => $description,)*
                }
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{} ({})", self.get_name(), self.get_description())
            }
        }
    };
}

define_codes! {
    /// The reason for which the ledger refused a whole request. A refused request changes nothing.
    Refusal {
        HeaderTruncated = 1, "header_truncated", "the body is shorter than the 8-byte header";
        UnsupportedVersion = 2, "unsupported_version", "the request version is not 1";
        ReservedField = 3, "reserved_field", "a reserved bit of the header is set";
        UnsupportedOperation = 4, "unsupported_operation",
            "the operation is unknown, or is a read sent as a write or the reverse";
        ItemCountOutOfRange = 5, "item_count_out_of_range",
            "a batch has 1 to 8000 items, and a summary query has none";
        MalformedItems = 6, "malformed_items", "the body does not encode exactly item_count items";
        OperatorRequired = 7, "operator_required", "only an operator may delete, import, load or index history, or set limits or grants";
        OpOutOfRange = 8, "op_out_of_range", "the request names an op that the history has not reached";
        FutureTime = 9, "future_time", "the requested timestamp of the deletion or of the loaded history is after log time";
        DataDamaged = 10, "data_damaged",
            "the stored history of an id is unreadable, and an earlier attempt with that id may have executed";
        MemoryLimitReached = 11, "memory_limit_reached",
            "a replica has no memory for more accounts, holds or references; an operator must raise its memory limit";
        LimitOutOfRange = 12, "limit_out_of_range",
            "reference_age_s is zero, or max_reference_count exceeds 2147483648";
        GuardFailed = 13, "guard_failed",
            "the account required_id of the guard does not exist, the account forbidden_id exists, or the limits are not the expected ones";
        JobChanged = 14, "job_changed",
            "the import job is running, or its run count, its row count or the markers of an earlier release do not permit this commit";
        UploadMismatch = 15, "upload_mismatch",
            "the staged rows have expired, are not in order, or lack the count, the sum or the hash of the commit";
        TooManyUploads = 16, "too_many_uploads", "256 imports are already staging or running";
        HistoryOutOfOrder = 17, "history_out_of_order",
            "history can be loaded only into a ledger that has had no other write, in the order of its times, and from one command";
        NotGranted = 18, "not_granted", "the grant of this certificate's name does not permit the call";
        InvalidGrant = 19, "invalid_grant",
            "the grant has an invalid name, an unknown permission or more than 64 ledgers, or the ledger has 16384 grants";
    }
}

define_codes! {
    /// The result of creating or updating one account.
    AccountResult {
        Ok = 0, "ok", "the account was created or updated";
        IdMustNotBeZero = 1, "id_must_not_be_zero", "the account id is zero";
        ReservedField = 2, "reserved_field", "a reserved flag is set";
        Exists = 3, "exists", "an account with this id and the same fields exists";
        ExistsWithDifferentFields = 4, "exists_with_different_fields",
            "an account with this id and other fields exists";
        AccountLimitReached = 5, "account_limit_reached",
            "the ledger holds the maximum number of accounts";
        FlagsAreMutuallyExclusive = 6, "flags_are_mutually_exclusive",
            "the account has a limit on both sides";
        LinkedAccountFailed = 7, "linked_account_failed",
            "another account of its chain failed or exists, or the chain repeats an id";
        LinkedChainOpen = 8, "linked_chain_open",
            "the last account of its chain is linked, and ends the batch";
        AccountNotFound = 9, "account_not_found",
            "the account does not exist";
        VersionMismatch = 10, "version_mismatch",
            "expected_version is not the version of the controls of the account";
        AccountHasNoLimit = 11, "account_has_no_limit",
            "overdraft_limit is not zero, and neither side of the account has a limit";
        BalanceMustBeZero = 12, "balance_must_be_zero",
            "the debits of the account to close differ from its credits";
        AccountHasOpenHolds = 13, "account_has_open_holds",
            "the account to close has an open hold";
        OverdraftNotPermitted = 14, "overdraft_not_permitted",
            "only an operator may set overdraft_granted, or raise the overdraft_limit of an account that has neither that control nor accepts_overdraft, and a grant can withhold every raise";
    }
}

define_codes! {
    /// The result of one transfer. `docs/ledger.md` gives the order of the checks.
    TransferResult {
        Ok = 0, "ok", "the transfer was executed";
        IdOutOfWindow = 1, "id_out_of_window", "the time in the id is outside the id window";
        IdAlreadyFailed = 2, "id_already_failed", "an earlier transfer with this id failed";
        Exists = 3, "exists", "an earlier transfer with this id and the same fields succeeded";
        ExistsWithDifferentFields = 4, "exists_with_different_fields",
            "an earlier transfer with this id and other fields succeeded";
        ReservedFlag = 5, "reserved_flag", "a reserved flag is set";
        AccountsMustBeDifferent = 6, "accounts_must_be_different",
            "the debit account is also the credit account";
        AmountMustNotBeZero = 7, "amount_must_not_be_zero", "the amount is zero";
        DebitAccountNotFound = 8, "debit_account_not_found", "the debit account does not exist";
        CreditAccountNotFound = 9, "credit_account_not_found", "the credit account does not exist";
        LedgerMismatch = 10, "ledger_mismatch",
            "the ledger of an account differs from the ledger of the transfer";
        Overflow = 11, "overflow", "the sum of all debits would exceed 128 bits";
        ExceedsCredits = 12, "exceeds_credits",
            "the debits of the debit account would exceed its credits";
        LinkedTransferFailed = 13, "linked_transfer_failed",
            "another transfer of its chain failed, or has an id that is not new";
        LinkedChainOpen = 14, "linked_chain_open",
            "the last transfer of its chain is linked, and ends the batch";
        IdHistoryDeleted = 15, "id_history_deleted",
            "the id is outside the id window, and the history that would show an earlier attempt is deleted";
        IdReserved = 16, "id_reserved",
            "the id has the form that the ledger gives to the release of an expired hold, or to a row of an import";
        FlagsAreMutuallyExclusive = 17, "flags_are_mutually_exclusive",
            "the flags cannot be combined, or keep_open lacks post_pending";
        InvalidPendingId = 18, "invalid_pending_id",
            "pending_id is zero in a post or void, or is set in another transfer";
        TimeoutRequiresPending = 19, "timeout_requires_pending",
            "timeout_s is set without the flag pending";
        ReferenceMustNotBeZero = 20, "reference_must_not_be_zero",
            "the flag unique_reference is set, and the reference is zero";
        DuplicateReference = 21, "duplicate_reference",
            "an earlier transfer with this ledger and unique reference succeeded";
        PendingNotOpen = 22, "pending_not_open",
            "the hold is posted, voided or expired, or has never existed";
        PendingHasDifferentFields = 23, "pending_has_different_fields",
            "an account, the ledger, the code or the amount of a void differs from that of the hold";
        ExceedsPendingAmount = 24, "exceeds_pending_amount",
            "the amount exceeds what remains of the hold";
        DebitAccountClosed = 25, "debit_account_closed",
            "the debit account is closed";
        CreditAccountClosed = 26, "credit_account_closed",
            "the credit account is closed";
        DebitsFrozen = 27, "debits_frozen",
            "the debits of the debit account are frozen";
        CreditsFrozen = 28, "credits_frozen",
            "the credits of the credit account are frozen";
        ExceedsDebits = 29, "exceeds_debits",
            "the credits of the credit account would exceed its debits";
        HoldLimitReached = 30, "hold_limit_reached",
            "the ledger has max_hold_count open holds";
        ReferenceLimitReached = 31, "reference_limit_reached",
            "the ledger has max_reference_count unique references";
        MemoryLimitReached = 32, "memory_limit_reached",
            "a replica has no memory for the hold or the unique reference of this transfer or its chain; the id stays undecided";
        AccountHasTransfers = 33, "account_has_transfers",
            "an import books an opening balance to an account that already has a transfer";
        NotGranted = 34, "not_granted",
            "the grant of this certificate's name does not permit this transfer or its chain; this attempt does not decide the id";
    }
}

impl TransferResult {
    /// Returns whether this result decides a new id, which the ledger then remembers.
    #[inline]
    pub fn is_remembered(self) -> bool {
        !matches!(
            self,
            Self::IdOutOfWindow
                | Self::IdAlreadyFailed
                | Self::Exists
                | Self::ExistsWithDifferentFields
                | Self::IdHistoryDeleted
                | Self::IdReserved
                | Self::MemoryLimitReached
                | Self::AccountHasTransfers
                | Self::NotGranted
        )
    }
}

impl std::error::Error for Refusal {}
