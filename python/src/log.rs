//! The calls of the plain log.

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use vsrlog::{LogBounds, OpNumber, Position, Retention};

use crate::operation::{Operation, start_operation};
use crate::session::{Session, convert_seconds};

#[pyfunction]
pub(crate) fn append_records(
    py: Python<'_>,
    session: &Session,
    records: Vec<PyBackedBytes>,
) -> PyResult<Operation> {
    let log = &session.get_clients()?.log;
    Ok(start_operation(py, records.iter().map(|record| record.len()).sum(), || {
        Operation::new(log.append_batch(&records), |Position { op, index }, _| (op.0, index))
    }))
}

#[pyfunction]
pub(crate) fn get_max_record_bytes(session: &Session) -> PyResult<usize> {
    Ok(session.get_clients()?.log.get_max_record_bytes())
}

#[pyfunction]
pub(crate) fn get_bounds(session: &Session) -> PyResult<Operation> {
    let log = session.get_clients()?.log.clone();
    Ok(Operation::new(async move { log.get_bounds().await }, |bounds, _| {
        let LogBounds { first_op, last_op, size_bytes, retention, .. } = bounds;
        let max_age = retention.max_age.map(|age| age.as_secs_f64());
        (first_op.0, last_op.0, size_bytes, retention.max_bytes, max_age)
    }))
}

#[pyfunction]
pub(crate) fn trim_log(session: &Session, first_op: u64) -> PyResult<Operation> {
    let log = session.get_clients()?.log.clone();
    Ok(Operation::new(async move { log.trim(OpNumber(first_op)).await }, |(), py| py.None()))
}

#[pyfunction]
pub(crate) fn set_retention(
    session: &Session,
    max_bytes: Option<u64>,
    max_age: Option<f64>,
) -> PyResult<Operation> {
    let log = session.get_clients()?.log.clone();
    // Elsewhere 0 often means no limit, and here it would remove every record.
    if max_bytes == Some(0) {
        return Err(PyValueError::new_err(
            "max_bytes is 0, expected at least 1, or None for no limit",
        ));
    }
    let max_age = max_age.map(|seconds| convert_seconds("max_age", seconds)).transpose()?;
    let future = async move { log.set_retention(Retention { max_bytes, max_age }).await };
    Ok(Operation::new(future, |(), py| py.None()))
}
