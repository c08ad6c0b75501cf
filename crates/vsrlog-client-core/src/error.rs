//! Why a call fails, and what that means for its request.

use vsrlog_format::execution::Execution;
use vsrlog_format::message::RejectionReason;
use vsrlog_format::op_gaps::MAX_LEAD_OPS;
use vsrlog_format::types::{ClientRole, Epoch, OpNumber, ReplicaId};

/// Why a call failed. See also [`CallError::get_execution`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the fields are described with their variants")]
pub enum CallError {
    /// The deadline passed, or a waiting request had too little time left in an overloaded cluster. `last_rejection` is the last reason that a replica gave for a delay.
    #[error("no reply before the deadline{}; {execution}", describe_rejection(.last_rejection))]
    Timeout { execution: Execution, last_rejection: Option<RejectionReason> },
    /// The caller gave the call up.
    #[error("the call was cancelled; {execution}")]
    Cancelled { execution: Execution },
    /// The client was closed, or its runtime ended.
    #[error("the client is closed; {execution}")]
    Closed { execution: Execution },
    /// The request or query has `size` bytes, above `limit`.
    #[error("the call has {size} bytes, above the limit of {limit} bytes; the call had no effect")]
    RequestTooLarge { size: usize, limit: usize },
    /// Incomplete calls hold `limit` bytes. Wait for some of them.
    #[error("incomplete calls have reached max_pending_bytes = {limit}; the call had no effect")]
    QueueFull { limit: usize },
    /// `replica` is not in the latest membership that the client knows, which is that of `epoch`.
    #[error("replica {replica} is not a member of the cluster in epoch {epoch}")]
    UnknownReplica { replica: ReplicaId, epoch: Epoch },
    /// The client's certificate has a lower role than `required`.
    #[error(
        "the call is not permitted: it needs a certificate with the {required} role; the call had no effect"
    )]
    NotPermitted { required: ClientRole },
    /// The state machine's grants do not permit the call for the client's certificate.
    #[error(
        "the grant of this certificate's name does not permit the call; the call had no effect"
    )]
    NotGranted,
    /// The session ended while the request was in flight. Later calls use a new one.
    #[error("the session expired before the reply arrived; the request may have executed")]
    SessionExpired,
    /// Another client has used this one's session, which means that a process was cloned together with
    /// its memory. Later calls use a new session.
    #[error("another client has sent other requests in this client's session; {execution}")]
    SessionConflict { execution: Execution },
    /// A new primary has lower limits than the request was sent under. Later calls respect them.
    #[error(
        "the primary has lower request limits than the session was registered with; the request \
         may have executed"
    )]
    LimitsChanged,
    /// The state machine has replied, but the reply exceeded 8 MiB or was dropped before a retry. It may have been that
    /// state machine's way to refuse the request.
    #[error("the request executed, but its reply was too large or is no longer retained")]
    ReplyUnavailable,
    /// The query exceeds the request size limit, or its result 8 MiB.
    #[error("the query or its result exceeds the replica's size limit")]
    ReadTooLarge,
    /// The read needs a part of the history of which no intact copy is left. Other parts stay readable.
    #[error(
        "the read needs a part of the history that is damaged or missing on every replica, and in the \
         archive if there is one; restore it from a backup, or read after it"
    )]
    DataDamaged,
    /// A subscription's position is no longer retained. It can start again at `first_op`.
    #[error("the requested position is trimmed; the first available op is {first_op}")]
    Trimmed { first_op: OpNumber },
    /// `op` is not of this cluster's history, which a restore cut after `restored_op` and continued at
    /// `next_op`. Both are zero if the cluster was never restored. If `op` is from another restore, the
    /// histories may part at the op to which that one was restored.
    #[error("op {op} is not in this cluster's history: {}", describe_branch_point(*op, *restored_op, *next_op))]
    LostHistory { op: OpNumber, restored_op: OpNumber, next_op: OpNumber },
}

impl CallError {
    /// Returns whether the request took effect.
    pub fn get_execution(&self) -> Execution {
        match *self {
            Self::Timeout { execution, .. }
            | Self::Cancelled { execution }
            | Self::SessionConflict { execution }
            | Self::Closed { execution } => execution,
            Self::RequestTooLarge { .. }
            | Self::QueueFull { .. }
            | Self::UnknownReplica { .. }
            | Self::NotPermitted { .. }
            | Self::NotGranted
            | Self::Trimmed { .. }
            | Self::LostHistory { .. }
            | Self::DataDamaged
            | Self::ReadTooLarge => Execution::NotExecuted,
            Self::SessionExpired | Self::LimitsChanged => Execution::Unknown,
            Self::ReplyUnavailable => Execution::Executed,
        }
    }
}

fn describe_branch_point(op: OpNumber, restored_op: OpNumber, next_op: OpNumber) -> String {
    let restore = format!("the cluster was restored to that op, and continues at op {next_op}");
    if next_op == OpNumber(0) {
        "it is far beyond the log, like an op of a cluster that was restored from a backup"
            .to_owned()
    } else if restored_op == OpNumber(0) {
        format!("it is from another cluster, because the log of this one starts at op {next_op}")
    } else if op > restored_op + MAX_LEAD_OPS {
        format!(
            "it is from another restore, and the histories part after the op to which that one was \
             restored or after op {restored_op}, whichever is lower; {restore}"
        )
    } else {
        format!("the histories part after op {restored_op}; {restore}")
    }
}

fn describe_rejection(reason: &Option<RejectionReason>) -> &'static str {
    match reason {
        Some(RejectionReason::TooManySessions) => " (the session table is full)",
        Some(RejectionReason::Overloaded) => " (the cluster is overloaded)",
        Some(RejectionReason::LogFull) => " (the primary's log is full)",
        Some(RejectionReason::DiskFull) => {
            " (the cluster's disks are full: an operator must delete history or add space)"
        }
        Some(RejectionReason::DataUnavailable) => {
            " (the primary waits for stored data from another member or the archive)"
        }
        Some(RejectionReason::Diverged | RejectionReason::ReadDiverged) => {
            " (the replicas' states have diverged: an operator must choose one with `keep-state`)"
        }
        Some(RejectionReason::ReadUnavailable) => " (the replica cannot serve reads now)",
        Some(RejectionReason::OpNotReached) => " (the replica has not reached the requested op)",
        Some(RejectionReason::ReadRunning) => " (the replica is still computing the answer)",
        Some(RejectionReason::AnswerInTransit) => " (answers are still arriving over a slow link)",
        _ => "",
    }
}
