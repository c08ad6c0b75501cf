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
        ReservedField = 3, "reserved_field", "the reserved header field is not zero";
        UnsupportedOperation = 4, "unsupported_operation",
            "the operation is unknown, or is a read sent as a write or the reverse";
        ItemCountOutOfRange = 5, "item_count_out_of_range",
            "a batch has 1 to 8000 items, and a summary query has none";
        MalformedItems = 6, "malformed_items", "the body does not encode exactly item_count items";
        OperatorRequired = 7, "operator_required", "only an operator may delete or import history";
        OpOutOfRange = 8, "op_out_of_range", "the request names an op that the history has not reached";
        FutureTime = 9, "future_time", "the requested timestamp of the deletion is after log time";
        DataDamaged = 10, "data_damaged",
            "the stored history of an id is unreadable, and an earlier attempt with that id may have executed";
        MemoryLimitReached = 11, "memory_limit_reached",
            "a replica has no memory for more accounts; an operator must raise its memory limit";
    }
}

define_codes! {
    /// The result of creating one account.
    AccountResult {
        Ok = 0, "ok", "the account was created";
        IdMustNotBeZero = 1, "id_must_not_be_zero", "the account id is zero";
        ReservedField = 2, "reserved_field", "a reserved field or flag is not zero";
        Exists = 3, "exists", "an account with this id and the same fields exists";
        ExistsWithDifferentFields = 4, "exists_with_different_fields",
            "an account with this id and another ledger, code or flags exists";
        AccountLimitReached = 5, "account_limit_reached",
            "the ledger holds the maximum number of accounts";
    }
}

define_codes! {
    /// The result of one transfer. `docs/ledger.md` gives the order of the checks.
    TransferResult {
        Ok = 0, "ok", "the amount was moved";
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
        )
    }
}

impl std::error::Error for Refusal {}
