//! Converts the Rust clients' errors to the exceptions of `vsrlog.errors`.

use fernhollow::wire::ReplyError;
use fernhollow::{LedgerError, Refusal};
use pyo3::prelude::*;
use vsrlog::{CallError, ClientError, Execution, OpNumber};

/// An error that becomes an exception once a Python thread receives it.
pub(crate) struct Failure {
    class_name: &'static str,
    message: String,
    execution: Execution,
    /// The attributes of the exception that are ops.
    ops: Vec<(&'static str, OpNumber)>,
}

impl Failure {
    fn new(class_name: &'static str, message: String, execution: Execution) -> Self {
        Self { class_name, message, execution, ops: Vec::new() }
    }

    fn create_exception<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let module = py.import("vsrlog.errors")?;
        let exception = module.getattr(self.class_name)?.call1((&self.message,))?;
        let execution = match self.execution {
            Execution::NotExecuted => "NOT_EXECUTED",
            Execution::Unknown => "UNKNOWN",
            Execution::Executed => "EXECUTED",
        };
        exception.setattr("execution", module.getattr("Execution")?.getattr(execution)?)?;
        for (name, op) in &self.ops {
            exception.setattr(name, op.0)?;
        }
        Ok(exception)
    }
}

impl From<Failure> for PyErr {
    fn from(failure: Failure) -> Self {
        Python::attach(|py| {
            failure.create_exception(py).map_or_else(|error| error, Self::from_value)
        })
    }
}

impl From<ClientError> for Failure {
    fn from(error: ClientError) -> Self {
        let mut ops = Vec::new();
        let class_name = match &error {
            ClientError::UnknownOutcome { cause } => {
                let (message, execution) = (error.to_string(), error.get_execution());
                return Self { message, execution, ..Self::from(ClientError::clone(cause)) };
            }
            ClientError::Call(CallError::Timeout { .. }) => "CallTimeoutError",
            ClientError::Call(CallError::Cancelled { .. }) => "CallCancelledError",
            ClientError::Call(CallError::Closed { .. }) => "ClosedError",
            ClientError::Call(CallError::QueueFull { .. }) => "QueueFullError",
            ClientError::Call(CallError::NotPermitted { .. } | CallError::NotGranted) => {
                "NotPermittedError"
            }
            ClientError::Call(CallError::Trimmed { first_op }) => {
                ops.push(("first_op", *first_op));
                "TrimmedError"
            }
            ClientError::Call(CallError::LostHistory { restored_op, next_op, .. }) => {
                ops.extend([("restored_op", *restored_op), ("next_op", *next_op)]);
                "LostHistoryError"
            }
            ClientError::Call(
                CallError::RequestTooLarge { .. }
                | CallError::UnknownReplica { .. }
                | CallError::ReadTooLarge,
            ) => "InvalidRequestError",
            ClientError::Offset(_) => "InvalidRequestError",
            ClientError::Fenced => "FencedError",
            ClientError::WriterStopped => "WriterStoppedError",
            ClientError::PositionMismatch { .. } => "PositionMismatchError",
            ClientError::RolledBack { .. } => "RolledBackError",
            ClientError::Inherited { .. } => "ForkError",
            ClientError::Config(_) | ClientError::Certificate(_) => "ConfigError",
            ClientError::Incompatible { .. }
            | ClientError::WrongStateMachine { .. }
            | ClientError::UnknownGroup { .. }
            | ClientError::Catalog(_)
            | ClientError::Unreachable { .. }
            | ClientError::Transport(_) => "ConnectError",
            _ => "Error",
        };
        Self { ops, ..Self::new(class_name, error.to_string(), error.get_execution()) }
    }
}

impl From<LedgerError> for Failure {
    fn from(error: LedgerError) -> Self {
        let execution = error.get_execution();
        match error {
            LedgerError::Client(error) => error.into(),
            LedgerError::Reply(ReplyError::Refused(Refusal::DataDamaged)) => {
                Self::new("Error", error.to_string(), execution)
            }
            LedgerError::Reply(ReplyError::Refused(Refusal::MemoryLimitReached)) => {
                Self::new("MemoryLimitError", error.to_string(), execution)
            }
            LedgerError::BatchSize { .. }
            | LedgerError::AccountNotFound { .. }
            | LedgerError::FutureTime { .. }
            | LedgerError::LoadingHistory { .. }
            | LedgerError::DamagedCursor
            | LedgerError::Reply(ReplyError::Refused(_)) => {
                Self::new("InvalidRequestError", error.to_string(), execution)
            }
            LedgerError::IncompleteHistory { first_op }
            | LedgerError::FirstFormatHistory { first_op } => Self {
                ops: vec![("first_op", first_op)],
                ..Self::new("TrimmedError", error.to_string(), execution)
            },
            LedgerError::OldIdLookup { ref cause, .. }
            | LedgerError::UnfinishedDeletion { ref cause, .. } => Self {
                message: error.to_string(),
                execution,
                ..Self::from(LedgerError::clone(cause))
            },
            _ => Self::new("Error", error.to_string(), execution),
        }
    }
}

/// The child cannot learn the outcome of a call that its parent started, hence `Unknown`.
pub(crate) fn create_fork_error(parent_id: u32) -> PyErr {
    let message = format!(
        "the client belongs to process {parent_id}, and this is the forked process {}: connect \
         again after the fork",
        std::process::id()
    );
    Failure::new("ForkError", message, Execution::Unknown).into()
}
