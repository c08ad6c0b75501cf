//! Why connecting or a call fails.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use vsrlog_catalog::CatalogError;
use vsrlog_client_core::{CallError, Execution};
use vsrlog_core::WaitReason;
use vsrlog_executor::typed::EncodingError;
use vsrlog_format::message::RejectionReason;
use vsrlog_format::operator::OperatorError;
use vsrlog_format::types::{Epoch, ReplicaId, StateMachineName, View};
use vsrlog_transport::{CertificateError, ConnectionError, TransportError};

use super::Position;
use crate::config::ConfigError;
use crate::plain_log::OffsetError;

/// A client's failure. [`ClientError::get_execution`] says whether a request took effect.
#[derive(Clone, Debug, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "the fields are described with their variants")]
pub enum ClientError {
    /// A call ended without a reply.
    #[error(transparent)]
    Call(#[from] CallError),
    /// The client and the state machine disagree about a type, or a value has no encoding.
    #[error(transparent)]
    Encoding(#[from] EncodingError),
    /// A client outside a tokio runtime cannot start its thread.
    #[error("cannot start the client's thread: {0}")]
    ThreadSpawn(Arc<io::Error>),
    /// The client, connector or call was created before `fork`, and only the parent process can use it.
    #[error("the client belongs to the parent process; connect again after the fork; {execution}")]
    Inherited { execution: Execution },
    /// The configuration is not valid.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// A replica refused an operator's command.
    #[error(transparent)]
    Operator(#[from] OperatorError),
    /// A handover left the cluster in `view` for the whole `timeout`.
    #[error("no view after view {view} started within {timeout:?}")]
    NoNewView { view: View, timeout: Duration },
    /// The cluster was not serving for the whole `timeout`. `replica` gave the last status.
    #[error(
        "the cluster has had no working primary for {timeout:?}; replica {replica} is in view {view}{}",
        reason.map_or(String::new(), |reason| format!(", and reports: {reason}"))
    )]
    NoPrimary { replica: ReplicaId, view: View, reason: Option<WaitReason>, timeout: Duration },
    /// No replication quorum confirmed within `timeout` that `primary` still leads `view`.
    #[error(
        "no quorum confirmed within {timeout:?} that replica {primary} is still the primary of view \
         {view}: start or reconnect more voters"
    )]
    NoQuorum { primary: ReplicaId, view: View, timeout: Duration },
    /// An operator's command was accepted or got no answer, and then the call failed with `cause`.
    #[error("{}; the command may have executed", describe_cause(cause))]
    UnknownOutcome { cause: Box<ClientError> },
    /// The cluster dropped the reply before a retry, so it is unknown whether it executed the request or refused it.
    #[error(
        "the reply is no longer retained (see max_retained_reply_bytes), and may have been a refusal; the request \
         may have executed"
    )]
    ReplyDropped,
    /// The primary accepted a membership change, but the cluster was in `epoch` for the whole `timeout`.
    #[error("the change was accepted, but the cluster is still in epoch {epoch} after {timeout:?}")]
    NoNewEpoch { epoch: Epoch, timeout: Duration },
    /// A handover to `expected` ended with `actual` as the primary.
    #[error("replica {actual} became the primary instead of replica {expected}")]
    OtherPrimary { expected: ReplicaId, actual: ReplicaId },
    /// The client's certificate or key cannot be loaded.
    #[error(transparent)]
    Certificate(Arc<CertificateError>),
    /// A socket cannot be opened.
    #[error(transparent)]
    Transport(Arc<TransportError>),
    /// The cluster id, the certificates or the versions of the two sides do not match.
    #[error("cannot connect to replica {replica} at {address}: {cause}")]
    Incompatible { replica: ReplicaId, address: SocketAddr, cause: ConnectionError },
    /// The cluster runs the state machine `actual`, so the call was not sent.
    #[error("the cluster runs {actual}, and this client is for {expected}; the call had no effect")]
    WrongStateMachine { expected: StateMachineName, actual: StateMachineName },
    /// The deployment has no group `name`, or the group that the client had opened under it is deleted.
    #[error("the group {name:?} does not exist, or was deleted; the call had no effect")]
    UnknownGroup { name: String },
    /// The catalog of the deployment has refused the call.
    #[error(transparent)]
    Catalog(CatalogError),
    /// None of `addresses` accepted a connection within `timeout`.
    #[error(
        "no replica accepted a connection within {timeout:?}; tried UDP addresses {addresses:?}"
    )]
    Unreachable { timeout: Duration, addresses: Vec<SocketAddr> },
    /// `position` is of another history than the cluster has, so its consumer has seen ops that are lost.
    #[error(
        "before position {position}, the log differs from what was consumed; all disks were rolled back, a \
         failover to the far region has lost ops, or the position is from another cluster or another restore"
    )]
    RolledBack { position: Position },
    /// Another [`LogWriter`](crate::LogWriter) has acquired the plain log.
    #[error("another writer has acquired the log; the call had no effect")]
    Fenced,
    /// An earlier append of this [`LogWriter`](crate::LogWriter) has failed.
    #[error(
        "an earlier append of this writer has failed, so acquire a new one; the call had no effect"
    )]
    WriterStopped,
    /// The plain log's last record is at `last`, and not where [`append_after`](crate::LogClient::append_after) expected it.
    #[error(
        "the position of the last record is {}, which is not the expected one; the call had no effect",
        last.map_or("none".to_owned(), |position| position.to_string())
    )]
    PositionMismatch { last: Option<Position> },
    /// The plain log has refused to store an offset.
    #[error(transparent)]
    Offset(#[from] OffsetError),
    /// The cluster has revoked `limit` keys.
    #[error(
        "the cluster has reached its limit of {limit} revoked keys, so rotate the authority instead; the call had no effect"
    )]
    TooManyRevokedKeys { limit: usize },
    /// The status of `replica` is of another version; `message` is the parse error.
    #[error("cannot parse the status of replica {replica}: {message}")]
    InvalidStatus { replica: ReplicaId, message: String },
}

impl From<CatalogError> for ClientError {
    fn from(error: CatalogError) -> Self {
        match error {
            CatalogError::UnknownGroup(name) => Self::UnknownGroup { name },
            error => Self::Catalog(error),
        }
    }
}

/// Returns the message of one step's `error`, without its statement that the call had no effect.
fn describe_cause(error: &ClientError) -> String {
    error.to_string().trim_end_matches(&format!("; {}", Execution::NotExecuted)).to_owned()
}

impl ClientError {
    /// Returns whether the request took effect.
    pub fn get_execution(&self) -> Execution {
        match self {
            Self::Call(error) => error.get_execution(),
            Self::Encoding(error) => error.execution,
            Self::Inherited { execution } => *execution,
            Self::UnknownOutcome { .. }
            | Self::ReplyDropped
            | Self::NoNewView { .. }
            | Self::NoNewEpoch { .. }
            | Self::OtherPrimary { .. } => Execution::Unknown,
            _ => Execution::NotExecuted,
        }
    }

    /// Returns whether this is a timeout during which answers were still arriving. The next call of a
    /// subscription or an export continues to receive them.
    pub fn is_answer_in_transit(&self) -> bool {
        matches!(
            self,
            Self::Call(CallError::Timeout {
                last_rejection: Some(RejectionReason::AnswerInTransit),
                ..
            })
        )
    }

    /// Converts the error of a request whose reply can be a refusal with [`Execution::NotExecuted`].
    #[doc(hidden)]
    pub fn into_refusable_request_error(self) -> Self {
        match self {
            Self::Call(CallError::ReplyUnavailable) => Self::ReplyDropped,
            error => error,
        }
    }

    /// Converts the error of one step into that of a call in which an earlier step may have executed.
    pub fn into_unknown_outcome(mut self) -> Self {
        if let Self::Call(
            CallError::Timeout { execution, .. }
            | CallError::Cancelled { execution }
            | CallError::Closed { execution },
        )
        | Self::Inherited { execution } = &mut self
        {
            *execution = Execution::Unknown;
        }
        match self.get_execution() {
            Execution::NotExecuted => Self::UnknownOutcome { cause: Box::new(self) },
            Execution::Unknown | Execution::Executed => self,
        }
    }
}

#[cfg(test)]
mod tests {
    use vsrlog_format::types::ClientRole;

    use super::*;

    #[test]
    fn error_of_a_later_step_does_not_deny_the_effect() {
        let errors: [ClientError; 4] = [
            CallError::QueueFull { limit: 1 }.into(),
            CallError::NotPermitted { required: ClientRole::Operator }.into(),
            CallError::RequestTooLarge { size: 2, limit: 1 }.into(),
            ClientError::Fenced,
        ];
        for error in errors {
            let message = error.into_unknown_outcome().to_string();
            assert!(
                message.ends_with("may have executed") && !message.contains("no effect"),
                "{message}"
            );
        }
    }
}
