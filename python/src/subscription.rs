//! Streams of committed items. A batch is a list of tuples that begin with the op, the index and the timestamp.

use std::sync::Arc;

use fernhollow::{ExportedTransfer, Transfer, TransferExport};
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use tokio::sync::Mutex;
use vsrlog::{OpNumber, Position, Record, ReplicaId};

use crate::ledger::get_reader;
use crate::operation::Operation;
use crate::process::ProcessLocal;
use crate::session::Session;

/// An op, an index, the timestamp of the item there if that is consumed, and whether its whole op is consumed.
type Start = (u64, u32, Option<u64>, bool);

#[pyclass(frozen, module = "vsrlog._native")]
pub(crate) struct Subscription(ProcessLocal<Methods>);

struct Methods {
    fetch_batch: Box<dyn Fn() -> Operation + Send + Sync>,
    find_awaited_op: Box<dyn Fn() -> Option<OpNumber> + Send + Sync>,
}

struct Source<S> {
    stream: S,
    /// Whether the last fetch has started and has returned no batch.
    is_awaiting: bool,
}

impl Subscription {
    fn new<S: Send + 'static>(
        stream: S,
        get_next_op: fn(&S) -> OpNumber,
        fetch_batch: impl Fn(Arc<Mutex<Source<S>>>) -> Operation + Send + Sync + 'static,
    ) -> Self {
        let source = Arc::new(Mutex::new(Source { stream, is_awaiting: false }));
        let fetched_source = Arc::clone(&source);
        Self(ProcessLocal::new(Methods {
            fetch_batch: Box::new(move || fetch_batch(Arc::clone(&fetched_source))),
            find_awaited_op: Box::new(move || {
                let source = source.try_lock().ok()?;
                source.is_awaiting.then(|| get_next_op(&source.stream))
            }),
        }))
    }
}

#[pymethods]
impl Subscription {
    fn fetch_batch(&self) -> PyResult<Operation> {
        Ok((self.0.get_value()?.fetch_batch)())
    }

    /// Returns the op that the last fetch had reached, if that fetch ended without a batch.
    fn find_awaited_op(&self) -> PyResult<Option<u64>> {
        Ok((self.0.get_value()?.find_awaited_op)().map(|op| op.0))
    }
}

async fn fetch_from<S, T, E>(
    source: Arc<Mutex<Source<S>>>,
    fetch_batch: impl AsyncFnOnce(&mut S) -> Result<T, E>,
) -> Result<T, E> {
    let mut source = source.lock().await;
    source.is_awaiting = true;
    let batch = fetch_batch(&mut source.stream).await?;
    source.is_awaiting = false;
    Ok(batch)
}

/// Subscribes to the records of a plain log, or else to the requests of any state machine.
#[pyfunction]
pub(crate) fn subscribe_to_records(
    session: &Session,
    is_plain_log: bool,
    replica: Option<u8>,
    start: Start,
) -> PyResult<Subscription> {
    let (op, index, consumed_timestamp_ns, _) = start;
    let (clients, position) = (session.get_clients()?, Position { op: OpNumber(op), index });
    let mut subscription = if is_plain_log {
        clients.log.subscribe(position)
    } else {
        clients.client.subscribe(position)
    };
    if let Some(timestamp_ns) = consumed_timestamp_ns {
        subscription = subscription.skip_consumed_record(vsrlog::Timestamp(timestamp_ns));
    }
    if let Some(replica) = replica {
        subscription = subscription.with_replica(ReplicaId(replica));
    }
    Ok(Subscription::new(
        subscription,
        |subscription| subscription.get_position().op,
        |source| {
            let future = fetch_from(source, vsrlog::Subscription::next_batch);
            Operation::new(future, convert_records)
        },
    ))
}

pub(crate) fn convert_records(
    records: Vec<Record>,
    py: Python<'_>,
) -> Vec<(u64, u32, u64, Py<PyBytes>)> {
    let convert_record = |Record { position, timestamp, body, .. }| {
        (position.op.0, position.index, timestamp.0, PyBytes::new(py, &body).unbind())
    };
    records.into_iter().map(convert_record).collect::<Vec<_>>()
}

/// With `as_buffers`, a batch has one row: the position and the timestamp of its last transfer, and all of them as bytes.
#[pyfunction]
pub(crate) fn subscribe_to_transfers(
    session: &Session,
    replica: Option<u8>,
    allow_incomplete: bool,
    as_buffers: bool,
    start: Start,
) -> PyResult<Subscription> {
    let (op, index, consumed_timestamp_ns, is_op_consumed) = start;
    let export =
        get_reader(session, replica)?.export_transfers(Position { op: OpNumber(op), index });
    let export = if allow_incomplete { export.allow_incomplete() } else { export };
    let export = match consumed_timestamp_ns.map(vsrlog::Timestamp) {
        Some(timestamp) if is_op_consumed => export.skip_consumed_op(timestamp),
        Some(timestamp) => export.skip_consumed_transfer(timestamp),
        None => export,
    };
    Ok(Subscription::new(export, TransferExport::get_next_op, move |source| {
        let future = fetch_from(source, TransferExport::next_batch);
        if !as_buffers {
            return Operation::new(future, |transfers, _| {
                transfers.into_iter().map(convert_transfer).collect::<Vec<_>>()
            });
        }
        Operation::new(future, |transfers, py| {
            let records: Vec<_> = transfers.iter().map(|transfer| transfer.to_bytes()).collect();
            let last = transfers[transfers.len() - 1];
            let timestamp_ns = (!last.lost_fields.timestamp).then_some(last.timestamp_ns);
            let bytes = PyBytes::new(py, records.as_flattened()).unbind();
            vec![(last.op.0, last.item_index, timestamp_ns, bytes)]
        })
    }))
}

type TransferRow = (
    u128,
    Option<u128>,
    Option<u128>,
    u64,
    Option<u32>,
    u16,
    Option<u16>,
    u128,
    u128,
    u64,
    u32,
    u32,
);
pub(crate) type ExportedRow = (u64, u32, Option<u64>, TransferRow, Option<u8>, (u64, u64, u64));

pub(crate) fn convert_transfer(item: ExportedTransfer) -> ExportedRow {
    let Transfer {
        id, amount, code, pending_id, reference, user_data, timeout_s, value_date, ..
    } = item.transfer;
    let amounts = (item.amounts.posted, item.amounts.held, item.amounts.released);
    let known = (!item.lost_fields.accounts).then_some(item.transfer);
    let (debit_id, credit_id) =
        known.map(|transfer| (transfer.debit_account_id, transfer.credit_account_id)).unzip();
    let (ledger, flags) = known.map(|transfer| (transfer.ledger, transfer.flags)).unzip();
    let timestamp_ns = (!item.lost_fields.timestamp).then_some(item.timestamp_ns);
    let row = (
        id, debit_id, credit_id, amount, ledger, code, flags, pending_id, reference, user_data,
        timeout_s, value_date,
    );
    (item.op.0, item.item_index, timestamp_ns, row, item.result.map(|result| result as u8), amounts)
}
