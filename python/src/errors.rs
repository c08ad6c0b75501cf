//! Converts the Rust clients' errors to the exceptions of `vsrlog.errors`.

use fernhollow::LedgerError;
use fernhollow::wire::ReplyError;
use pyo3::prelude::*;
use vsrlog::{CallError, ClientError, Execution};

/// An error that becomes an exception once a Python thread receives it.
pub(crate) struct Failure {
    class_name: &'static str,
    message: String,
    execution: Execution,
    first_op: Option<u64>,
}

impl Failure {
    fn new(class_name: &'static str, message: String, execution: Execution) -> Self {
        Self { class_name, message, execution, first_op: None }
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
        if let Some(first_op) = self.first_op {
            exception.setattr("first_op", first_op)?;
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
        let mut first_op = None;
        let class_name = match &error {
            ClientError::Call(CallError::Timeout { .. }) => "CallTimeoutError",
            ClientError::Call(CallError::Cancelled { .. }) => "CallCancelledError",
            ClientError::Call(CallError::Closed { .. }) => "ClosedError",
            ClientError::Call(CallError::QueueFull { .. }) => "QueueFullError",
            ClientError::Call(CallError::NotPermitted { .. }) => "NotPermittedError",
            ClientError::Call(CallError::Trimmed { first_op: op }) => {
                first_op = Some(op.0);
                "TrimmedError"
            }
            ClientError::Call(
                CallError::RequestTooLarge { .. }
                | CallError::UnknownReplica { .. }
                | CallError::ReadTooLarge,
            ) => "InvalidRequestError",
            ClientError::Config(_) | ClientError::Certificate(_) => "ConfigError",
            ClientError::Incompatible { .. }
            | ClientError::Unreachable { .. }
            | ClientError::Transport(_) => "ConnectError",
            _ => "Error",
        };
        Self { first_op, ..Self::new(class_name, error.to_string(), error.get_execution()) }
    }
}

impl From<LedgerError> for Failure {
    fn from(error: LedgerError) -> Self {
        let execution = error.get_execution();
        match error {
            LedgerError::Client(error) => error.into(),
            LedgerError::BatchSize { .. } | LedgerError::Reply(ReplyError::Refused(_)) => {
                Self::new("InvalidRequestError", error.to_string(), execution)
            }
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
