//! The calls of the plain log.

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use vsrlog::{Append, LogBounds, OpNumber, Position, Retention, TimelineId};

use crate::operation::{Operation, start_operation};
use crate::process::ProcessLocal;
use crate::session::{Session, convert_seconds};
use crate::subscription::convert_records;

pub(crate) type PositionRow = (u64, u32, u32);

pub(crate) fn convert_position(Position { op, index, timeline }: Position) -> PositionRow {
    (op.0, index, timeline.0)
}

pub(crate) fn convert_row((op, index, timeline): PositionRow) -> Position {
    Position { op: OpNumber(op), index, timeline: TimelineId(timeline) }
}

fn start_append(
    py: Python<'_>,
    records: &[PyBackedBytes],
    append: impl FnOnce(&[PyBackedBytes]) -> Append + Send,
) -> Operation {
    start_operation(py, records.iter().map(|record| record.len()).sum(), || {
        Operation::new(append(records), |position, _| convert_position(position))
    })
}

#[pyfunction]
pub(crate) fn append_records(
    py: Python<'_>,
    session: &Session,
    records: Vec<PyBackedBytes>,
) -> PyResult<Operation> {
    let log = &session.get_clients()?.log;
    Ok(start_append(py, &records, |records| log.append_batch(records)))
}

#[pyfunction]
pub(crate) fn append_after(
    py: Python<'_>,
    session: &Session,
    expected_last: Option<PositionRow>,
    records: Vec<PyBackedBytes>,
) -> PyResult<Operation> {
    let (log, expected_last) = (&session.get_clients()?.log, expected_last.map(convert_row));
    Ok(start_append(py, &records, |records| log.append_after(expected_last, records)))
}

#[pyclass(frozen, module = "vsrlog._native")]
pub(crate) struct LogWriter(ProcessLocal<vsrlog::LogWriter>);

#[pymethods]
impl LogWriter {
    fn get_previous_position(&self) -> PyResult<Option<PositionRow>> {
        Ok(self.0.get_value()?.get_previous_position().map(convert_position))
    }

    fn get_max_record_bytes(&self) -> PyResult<usize> {
        Ok(self.0.get_value()?.get_max_record_bytes())
    }

    fn append_records(&self, py: Python<'_>, records: Vec<PyBackedBytes>) -> PyResult<Operation> {
        let writer = self.0.get_value()?;
        Ok(start_append(py, &records, |records| writer.append_batch(records)))
    }

    /// In a forked child it does nothing.
    fn record_failure(&self) {
        if let Ok(writer) = self.0.get_value() {
            writer.record_failure();
        }
    }

    fn release_log(&self) -> PyResult<Operation> {
        Ok(Operation::new(self.0.get_value()?.release_log(), |(), py| py.None()))
    }
}

#[pyfunction]
pub(crate) fn acquire_writer(session: &Session) -> PyResult<Operation> {
    let future = session.get_clients()?.log.acquire_writer();
    Ok(Operation::new(future, |writer, _| LogWriter(ProcessLocal::new(writer))))
}

#[pyfunction]
pub(crate) fn read_records(
    session: &Session,
    start: PositionRow,
    max_count: usize,
) -> PyResult<Operation> {
    let log = session.get_clients()?.log.clone();
    let future = async move { log.read_records(convert_row(start), max_count).await };
    Ok(Operation::new(future, |records, py| convert_records(&records, py)))
}

#[pyfunction]
pub(crate) fn find_last_position(session: &Session) -> PyResult<Operation> {
    let log = session.get_clients()?.log.clone();
    let future = async move { log.find_last_position().await };
    Ok(Operation::new(future, |position, _| position.map(convert_position)))
}

#[pyfunction]
pub(crate) fn store_offset(
    session: &Session,
    consumer: &str,
    position: PositionRow,
) -> PyResult<Operation> {
    let future = session.get_clients()?.log.store_offset(consumer, convert_row(position));
    Ok(Operation::new(future, |(), py| py.None()))
}

#[pyfunction]
pub(crate) fn delete_offset(session: &Session, consumer: &str) -> PyResult<Operation> {
    Ok(Operation::new(session.get_clients()?.log.delete_offset(consumer), |(), py| py.None()))
}

#[pyfunction]
pub(crate) fn find_offset(session: &Session, consumer: String) -> PyResult<Operation> {
    let log = session.get_clients()?.log.clone();
    let future = async move { log.find_offset(&consumer).await };
    Ok(Operation::new(future, |position, _| position.map(convert_position)))
}

#[pyfunction]
pub(crate) fn list_offsets(session: &Session) -> PyResult<Operation> {
    let log = session.get_clients()?.log.clone();
    Ok(Operation::new(async move { log.list_offsets().await }, |offsets, _| {
        Vec::from_iter(
            offsets.into_iter().map(|(name, position)| (name, convert_position(position))),
        )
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
