//! Why a call fails, and what that means for its request.

use std::fmt;

use crate::message::RejectionReason;
use crate::types::{Epoch, OpNumber, ReplicaId};

/// Whether the request of a failed call took effect.
///
/// The network may duplicate and delay a message, so no rejection proves that a request will not
/// execute. Only a request that was never sent is certain not to. Reads never take effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Execution {
    /// The request did not execute and never will. Submitting it again is safe.
    NotExecuted,
    /// The request may have executed, or may execute later, once.
    Unknown,
    /// The request executed, but its reply is not available.
    Executed,
}

impl fmt::Display for Execution {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::NotExecuted => "the call had no effect",
            Self::Unknown => "the request may have executed",
            Self::Executed => "the request executed",
        })
    }
}

/// Why a call failed. See also [`CallError::get_execution`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the error messages describe the variants")]
pub enum CallError {
    #[error("no reply before the deadline{}; {execution}", describe_rejection(.last_rejection))]
    Timeout { execution: Execution, last_rejection: Option<RejectionReason> },
    #[error("the call was cancelled; {execution}")]
    Cancelled { execution: Execution },
    #[error("the client is closed; {execution}")]
    Closed { execution: Execution },
    #[error("the call has {size} bytes, above the limit of {limit} bytes; it had no effect")]
    RequestTooLarge { size: usize, limit: usize },
    #[error("incomplete calls have reached max_pending_bytes = {limit}; the call had no effect")]
    QueueFull { limit: usize },
    #[error("replica {replica} is not a member of the cluster in epoch {epoch}")]
    UnknownReplica { replica: ReplicaId, epoch: Epoch },
    #[error("the session expired before the reply arrived; the request may have executed")]
    SessionExpired,
    #[error(
        "the primary has lower request limits than the session was registered with; the request \
         may have executed"
    )]
    LimitsChanged,
    #[error("the request executed, but its reply was too large or is no longer retained")]
    ReplyUnavailable,
    #[error("the query or its result exceeds the replica's size limit")]
    ReadTooLarge,
    #[error("the requested position is trimmed; the first available op is {first_op}")]
    Trimmed { first_op: OpNumber },
}

impl CallError {
    /// Returns whether the request took effect.
    pub fn get_execution(&self) -> Execution {
        match *self {
            Self::Timeout { execution, .. }
            | Self::Cancelled { execution }
            | Self::Closed { execution } => execution,
            Self::RequestTooLarge { .. }
            | Self::QueueFull { .. }
            | Self::UnknownReplica { .. }
            | Self::Trimmed { .. }
            | Self::ReadTooLarge => Execution::NotExecuted,
            Self::SessionExpired | Self::LimitsChanged => Execution::Unknown,
            Self::ReplyUnavailable => Execution::Executed,
        }
    }
}

fn describe_rejection(reason: &Option<RejectionReason>) -> &'static str {
    match reason {
        Some(RejectionReason::TooManySessions) => " (the session table is full)",
        Some(RejectionReason::Overloaded) => " (the primary is overloaded)",
        Some(RejectionReason::LogFull) => " (the primary's log is full)",
        Some(RejectionReason::ReadUnavailable) => " (the replica cannot serve reads now)",
        Some(RejectionReason::OpNotReached) => " (the replica has not reached the requested op)",
        _ => "",
    }
}
