//! Converts the errors of the Rust clients.

use fernhollow::wire::ReplyError;
use fernhollow::{LedgerError, Refusal};
use vsrlog_client::{CallError, ClientError};

use crate::message::Output;
use crate::types::call::{ErrorKind, Execution};
use crate::types::log::Position;

/// The kind, the position and the next op of a completion.
type ErrorClass = (ErrorKind, Position, u64);

fn classify_client_error(error: &ClientError) -> ErrorClass {
    let kind = match error {
        ClientError::Call(CallError::Trimmed { first_op }) => {
            return (ErrorKind::Trimmed, Position::from_op(*first_op), 0);
        }
        ClientError::Call(CallError::LostHistory { restored_op, next_op, .. }) => {
            return (ErrorKind::LostHistory, Position::from_op(*restored_op), next_op.0);
        }
        ClientError::RolledBack { position } => {
            return (ErrorKind::RolledBack, (*position).into(), 0);
        }
        ClientError::PositionMismatch { last } => {
            return (ErrorKind::PositionMismatch, last.unwrap_or_default().into(), 0);
        }
        ClientError::UnknownOutcome { cause } => return classify_client_error(cause),
        ClientError::Call(CallError::Timeout { .. }) => ErrorKind::Timeout,
        ClientError::Call(CallError::Cancelled { .. }) => ErrorKind::Cancelled,
        ClientError::Call(CallError::Closed { .. }) => ErrorKind::Closed,
        ClientError::Call(CallError::QueueFull { .. }) => ErrorKind::QueueFull,
        ClientError::Call(CallError::NotPermitted { .. } | CallError::NotGranted) => {
            ErrorKind::NotPermitted
        }
        ClientError::Call(CallError::RequestTooLarge { .. } | CallError::ReadTooLarge)
        | ClientError::Offset(_) => ErrorKind::InvalidRequest,
        ClientError::Fenced => ErrorKind::Fenced,
        ClientError::WriterStopped => ErrorKind::WriterStopped,
        ClientError::Config(_) | ClientError::Certificate(_) => ErrorKind::Config,
        ClientError::Incompatible { .. }
        | ClientError::WrongStateMachine { .. }
        | ClientError::UnknownGroup { .. }
        | ClientError::Catalog(_)
        | ClientError::Unreachable { .. }
        | ClientError::Transport(_) => ErrorKind::Connect,
        _ => ErrorKind::Other,
    };
    (kind, Position::default(), 0)
}

fn classify_ledger_error(error: &LedgerError) -> ErrorClass {
    let kind = match error {
        LedgerError::Client(error) => return classify_client_error(error),
        LedgerError::OldIdLookup { cause, .. } => return classify_ledger_error(cause),
        LedgerError::IncompleteHistory { first_op }
        | LedgerError::FirstFormatHistory { first_op } => {
            return (ErrorKind::Trimmed, Position::from_op(*first_op), 0);
        }
        LedgerError::Reply(ReplyError::Refused(
            Refusal::DataDamaged | Refusal::MemoryLimitReached,
        )) => ErrorKind::Other,
        LedgerError::AccountNotFound { .. } => ErrorKind::AccountNotFound,
        LedgerError::BatchSize { .. }
        | LedgerError::FutureTime { .. }
        | LedgerError::LoadingHistory { .. }
        | LedgerError::DamagedCursor
        | LedgerError::Reply(ReplyError::Refused(_)) => ErrorKind::InvalidRequest,
        _ => ErrorKind::Other,
    };
    (kind, Position::default(), 0)
}

fn build_output(class: ErrorClass, execution: vsrlog_client::Execution, message: String) -> Output {
    let (kind, position, next_op) = class;
    let execution = match execution {
        vsrlog_client::Execution::NotExecuted => Execution::NotExecuted,
        vsrlog_client::Execution::Unknown => Execution::Unknown,
        vsrlog_client::Execution::Executed => Execution::Executed,
    };
    let mut output = Output::from_error(kind, execution, message).with_position(position);
    output.header.next_op = next_op;
    output
}

impl From<ClientError> for Output {
    fn from(error: ClientError) -> Self {
        build_output(classify_client_error(&error), error.get_execution(), error.to_string())
    }
}

impl From<LedgerError> for Output {
    fn from(error: LedgerError) -> Self {
        build_output(classify_ledger_error(&error), error.get_execution(), error.to_string())
    }
}
