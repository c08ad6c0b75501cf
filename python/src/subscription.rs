//! Streams of committed items. A batch is a list of tuples that begin with the op and the index, and end with the timeline.

use std::sync::Arc;

use fernhollow::TransferExport;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use tokio::sync::Mutex;
use vsrlog::{Position, Record, ReplicaId};

use crate::ledger::get_reader;
use crate::log::{PositionRow, convert_position, convert_row};
use crate::operation::Operation;
use crate::process::ProcessLocal;
use crate::records::{RecordTypes, convert_items};
use crate::session::Session;

#[pyclass(frozen, module = "vsrlog._native")]
pub(crate) struct Subscription(ProcessLocal<Methods>);

struct Methods {
    fetch_batch: Box<dyn Fn(u64) -> Operation + Send + Sync>,
    find_position: Box<dyn Fn() -> Option<Position> + Send + Sync>,
}

struct Source<S, T> {
    stream: S,
    /// The number of batches that `stream` has returned.
    batch_count: u64,
    /// The last of them, which an exception may have kept from Python. It is `None` once the next fetch has started.
    last_batch: Option<Arc<Vec<T>>>,
}

impl Subscription {
    fn new<S: Send + 'static, T: Send + Sync + 'static>(
        stream: S,
        get_position: fn(&S) -> Position,
        fetch_batch: impl Fn(Arc<Mutex<Source<S, T>>>, u64) -> Operation + Send + Sync + 'static,
    ) -> Self {
        let source = Arc::new(Mutex::new(Source { stream, batch_count: 0, last_batch: None }));
        let fetched_source = Arc::clone(&source);
        Self(ProcessLocal::new(Methods {
            fetch_batch: Box::new(move |index| fetch_batch(Arc::clone(&fetched_source), index)),
            find_position: Box::new(move || {
                let source = source.try_lock().ok()?;
                source.last_batch.is_none().then(|| get_position(&source.stream))
            }),
        }))
    }
}

#[pymethods]
impl Subscription {
    /// Returns the batch at `batch_index`, which is the last fetched one or the next.
    fn fetch_batch(&self, batch_index: u64) -> PyResult<Operation> {
        Ok((self.0.get_value()?.fetch_batch)(batch_index))
    }

    /// Returns the position that the stream has reached, unless the last fetch has ended with a batch.
    fn find_position(&self) -> PyResult<Option<PositionRow>> {
        Ok((self.0.get_value()?.find_position)().map(convert_position))
    }
}

async fn fetch_from<S, T, E>(
    source: Arc<Mutex<Source<S, T>>>,
    batch_index: u64,
    fetch_batch: impl AsyncFnOnce(&mut S) -> Result<Vec<T>, E>,
) -> Result<Arc<Vec<T>>, E> {
    let mut source = source.lock().await;
    if batch_index >= source.batch_count {
        source.last_batch = None;
        source.last_batch = Some(Arc::new(fetch_batch(&mut source.stream).await?));
        source.batch_count += 1;
    }
    Ok(source.last_batch.clone().expect("batch_index is that of the last batch"))
}

/// Subscribes to the records of a plain log, or else to the requests of any state machine.
#[pyfunction]
pub(crate) fn subscribe_to_records(
    session: &Session,
    is_plain_log: bool,
    replica: Option<u8>,
    start: PositionRow,
) -> PyResult<Subscription> {
    let (clients, position) = (session.get_clients()?, convert_row(start));
    let mut subscription = if is_plain_log {
        clients.log.subscribe(position)
    } else {
        clients.client.subscribe(position)
    };
    if let Some(replica) = replica {
        subscription = subscription.with_replica(ReplicaId(replica));
    }
    Ok(Subscription::new(
        subscription,
        vsrlog::Subscription::get_position,
        |source, batch_index| {
            let future = fetch_from(source, batch_index, vsrlog::Subscription::next_batch);
            Operation::new(future, |records, py| convert_records(&records, py))
        },
    ))
}

pub(crate) fn convert_records(
    records: &[Record],
    py: Python<'_>,
) -> Vec<(u64, u32, u64, Py<PyBytes>, u32)> {
    let convert_record = |Record { position, timestamp, body, .. }: &Record| {
        (
            position.op.0,
            position.index,
            timestamp.0,
            PyBytes::new(py, body).unbind(),
            position.timeline.0,
        )
    };
    records.iter().map(convert_record).collect::<Vec<_>>()
}

/// With `as_buffers`, a batch has one row: all transfers as bytes, within the position of the last. A batch is empty after `last_op`.
#[pyfunction]
pub(crate) fn subscribe_to_transfers(
    session: &Session,
    replica: Option<u8>,
    allow_incomplete: bool,
    as_buffers: bool,
    last_op: Option<u64>,
    start: PositionRow,
) -> PyResult<Subscription> {
    let export = get_reader(session, replica)?.export_transfers(convert_row(start));
    let export = if allow_incomplete { export.allow_incomplete() } else { export };
    Ok(Subscription::new(export, TransferExport::get_position, move |source, batch_index| {
        let last_op = vsrlog::OpNumber(last_op.unwrap_or(u64::MAX));
        let future = fetch_from(source, batch_index, async move |export: &mut TransferExport| {
            export.next_batch_until(last_op).await.map(Option::unwrap_or_default)
        });
        if !as_buffers {
            return Operation::with_fallible_conversion(future, |transfers, py| {
                convert_items(py, transfers.iter(), RecordTypes::convert_exported_transfer)
            });
        }
        Operation::new(future, |transfers, py| {
            let records: Vec<_> = transfers.iter().map(|transfer| transfer.to_bytes()).collect();
            let Some(last) = transfers.last() else { return Vec::new() };
            let bytes = PyBytes::new(py, records.as_flattened()).unbind();
            vec![(last.op.0, last.item_index, bytes, last.timeline.0)]
        })
    }))
}
