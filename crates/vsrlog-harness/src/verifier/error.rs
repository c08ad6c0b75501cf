//! The ways in which a run can be wrong. Each names where, what was expected and what happened.

use std::fmt;

use vsrlog_format::types::Checksum;

use crate::records::{
    AccountState, Decision, Expiry, ReadQuery, RequestId, Summary, TransferState,
};

/// A write or a read, as a participant in the real-time order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    /// A write and its op number.
    Write(RequestId, u64),
    /// The index of a client that read, and the op number at which it read.
    Read(u32, u64),
}

impl fmt::Display for Operation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Write(request, op) => write!(formatter, "{request} at op {op}"),
            Self::Read(client, op) => write!(formatter, "a read of client {client} at op {op}"),
        }
    }
}

/// The first violation that the verifier found.
#[derive(Debug, PartialEq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message documents it and its fields")]
pub enum VerificationError {
    #[error("no replica reported its final state")]
    NoReplicas,
    #[error("no open hold has the amount of {expiry:?} and has reached its timeout")]
    InvalidExpiry { expiry: Expiry },
    #[error(
        "hold {hold_id:#x} has neither a post, a void nor an expiry, but the cluster has no open hold"
    )]
    LostHold { hold_id: u128 },
    #[error("client {client} got a wrong answer to {query:?} at op {op}")]
    AnswerMismatch { op: u64, client: u32, query: ReadQuery },
    #[error(
        "replica {replica} ends at op {actual_op} with checksum {actual_checksum}, but replica 0 \
         ends at op {expected_op} with checksum {expected_checksum}"
    )]
    HeadMismatch {
        replica: usize,
        expected_op: u64,
        expected_checksum: Checksum,
        actual_op: u64,
        actual_checksum: Checksum,
    },
    #[error("op {op} could not be read from the log: {cause}")]
    UnreadableLog { op: u64, cause: String },
    #[error("the log ends at op {last_op}, but the replicas end at op {head_op}")]
    LogTooShort { last_op: u64, head_op: u64 },
    #[error("the log has op {actual_op} where op {expected_op} is expected")]
    LogGap { expected_op: u64, actual_op: u64 },
    #[error(
        "op {op} has checksum {actual} in the log, but the next entry or the replicas' heads \
         expect {expected}"
    )]
    ChecksumMismatch { op: u64, expected: Checksum, actual: Checksum },
    #[error("op {op} has timestamp {actual_ns}, expected at least the previous {previous_ns}")]
    TimestampDecreased { op: u64, previous_ns: u64, actual_ns: u64 },
    #[error("{first} and {second} were both acknowledged with op {op}")]
    OpAcknowledgedTwice { op: u64, first: RequestId, second: RequestId },
    #[error("{request} was acknowledged with op {op}, but the log has no request there: {content}")]
    LostRequest { op: u64, request: RequestId, content: String },
    #[error(
        "op {op} holds a request that no client sent, that was reported as not executed, or that \
         is in the log more often than it was sent: {content}"
    )]
    UnexpectedRequest { op: u64, content: String },
    #[error(
        "{request} was acknowledged with op {op}, whose item {item_index} differs: sent \
         {expected}, but the log has {actual}"
    )]
    ContentMismatch {
        op: u64,
        request: RequestId,
        item_index: usize,
        expected: String,
        actual: String,
    },
    #[error(
        "{request} was acknowledged with timestamp {actual_ns}, but op {op} has timestamp \
         {expected_ns}"
    )]
    TimestampMismatch { op: u64, request: RequestId, expected_ns: u64, actual_ns: u64 },
    #[error(
        "{request} at op {op} follows {previous} at op {previous_op}, against submission order"
    )]
    SubmissionOrder { op: u64, request: RequestId, previous_op: u64, previous: RequestId },
    #[error(
        "{later} is ordered after {earlier}, but was answered at {replied_at_ns} ns, before that \
         one was sent at {sent_at_ns} ns"
    )]
    RealTimeOrder { earlier: Operation, sent_at_ns: u64, later: Operation, replied_at_ns: u64 },
    #[error("{request} at op {op} got {actual} results, expected {expected}")]
    ResultCountMismatch { op: u64, request: RequestId, expected: usize, actual: usize },
    #[error("{request} at op {op}, item {item_index} ({item}): expected {expected}, got {actual}")]
    ResultMismatch {
        op: u64,
        request: RequestId,
        item_index: usize,
        item: String,
        expected: String,
        actual: String,
    },
    #[error("client {client} read at op {op}, but the log ends at op {head_op}")]
    ReadBeyondLog { op: u64, client: u32, head_op: u64 },
    #[error("{reader} has account {id} at op {op} as {actual:?}, expected {expected:?}")]
    AccountMismatch {
        op: u64,
        reader: String,
        id: u128,
        expected: Option<Box<AccountState>>,
        actual: Option<Box<AccountState>>,
    },
    #[error(
        "money is not conserved on replica {replica}: total debits are {total_debits} and total \
         credits are {total_credits}"
    )]
    MoneyNotConserved { replica: usize, total_debits: u128, total_credits: u128 },
    #[error("replica {replica} ends at op {op} with {actual:?}, expected {expected:?}")]
    SummaryMismatch { op: u64, replica: usize, expected: Box<Summary>, actual: Box<Summary> },
    #[error(
        "replica {replica} has executed {actual_batches} batches with {actual_transfers} transfers, \
         expected {expected_batches} with {expected_transfers}: a request was lost, executed twice, \
         or sent by no client"
    )]
    ExecutionCountMismatch {
        replica: usize,
        expected_batches: u64,
        expected_transfers: u64,
        actual_batches: u64,
        actual_transfers: u64,
    },
    #[error("replica {replica} has transfer {id} as {actual:?}, expected {expected:?}")]
    TransferMismatch {
        replica: usize,
        id: u128,
        expected: Box<TransferState>,
        actual: Box<TransferState>,
    },
    #[error("row {row_index} of the export is {actual:?}, but the clients were told {expected:?}")]
    ExportMismatch {
        row_index: u64,
        expected: Option<Box<Decision>>,
        actual: Option<Box<Decision>>,
    },
    #[error(
        "the run cannot be verified: {request} has an unknown outcome and may have executed up to \
         op {trimmed_op}, where the log is trimmed; without it, {cause}"
    )]
    UnknownOutcome { request: RequestId, trimmed_op: u64, cause: Box<VerificationError> },
}

impl VerificationError {
    /// Returns whether a write that the replay has missed would explain the violation.
    pub(super) fn depends_on_earlier_writes(&self) -> bool {
        matches!(
            self,
            Self::ResultMismatch { .. }
                | Self::AccountMismatch { .. }
                | Self::SummaryMismatch { .. }
                | Self::ExecutionCountMismatch { .. }
                | Self::TransferMismatch { .. }
        )
    }
}
