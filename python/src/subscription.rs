//! Streams of committed items. A batch is a list of tuples that begin with the op and the index.

use std::sync::Arc;

use fernhollow::{ExportedTransfer, Transfer};
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use tokio::sync::Mutex;
use vsrlog::{OpNumber, Position, Record, ReplicaId};

use crate::ledger::get_reader;
use crate::operation::Operation;
use crate::process::ProcessLocal;
use crate::session::Session;

#[pyclass(frozen, module = "vsrlog._native")]
pub(crate) struct Subscription(ProcessLocal<Box<dyn Fn() -> Operation + Send + Sync>>);

#[pymethods]
impl Subscription {
    fn fetch_batch(&self) -> PyResult<Operation> {
        Ok(self.0.get_value()?())
    }
}

/// Subscribes to the records of a plain log, or else to the requests of any state machine.
#[pyfunction]
pub(crate) fn subscribe_to_records(
    session: &Session,
    is_plain_log: bool,
    replica: Option<u8>,
    op: u64,
    index: u32,
) -> PyResult<Subscription> {
    let (clients, position) = (session.get_clients()?, Position { op: OpNumber(op), index });
    let mut subscription = if is_plain_log {
        clients.log.subscribe(position)
    } else {
        clients.client.subscribe(position)
    };
    if let Some(replica) = replica {
        subscription = subscription.with_replica(ReplicaId(replica));
    }
    let subscription = Arc::new(Mutex::new(subscription));
    Ok(Subscription(ProcessLocal::new(Box::new(move || {
        let subscription = Arc::clone(&subscription);
        let future = async move { subscription.lock().await.next_batch().await };
        Operation::new(future, |records, py| {
            let convert_record = |Record { position, timestamp, body, .. }| {
                (position.op.0, position.index, timestamp.0, PyBytes::new(py, &body).unbind())
            };
            records.into_iter().map(convert_record).collect::<Vec<_>>()
        })
    }))))
}

/// With `as_buffers`, a batch has one row: the position of its last transfer, and all of them as bytes.
#[pyfunction]
pub(crate) fn subscribe_to_transfers(
    session: &Session,
    replica: Option<u8>,
    allow_incomplete: bool,
    as_buffers: bool,
    op: u64,
    index: u32,
) -> PyResult<Subscription> {
    let export =
        get_reader(session, replica)?.export_transfers(Position { op: OpNumber(op), index });
    let export =
        Arc::new(Mutex::new(if allow_incomplete { export.allow_incomplete() } else { export }));
    Ok(Subscription(ProcessLocal::new(Box::new(move || {
        let export = Arc::clone(&export);
        let future = async move { export.lock().await.next_batch().await };
        if !as_buffers {
            return Operation::new(future, |transfers, _| {
                transfers.into_iter().map(convert_transfer).collect::<Vec<_>>()
            });
        }
        Operation::new(future, |transfers, py| {
            let records: Vec<_> = transfers.iter().map(|transfer| transfer.to_bytes()).collect();
            let last = transfers[transfers.len() - 1];
            vec![(last.op.0, last.item_index, PyBytes::new(py, records.as_flattened()).unbind())]
        })
    }))))
}

type TransferRow = (u128, Option<u128>, Option<u128>, u64, Option<u32>, u16, Option<u16>);

fn convert_transfer(item: ExportedTransfer) -> (u64, u32, Option<u64>, TransferRow, Option<u8>) {
    let Transfer { id, amount, code, .. } = item.transfer;
    let known = (!item.lost_fields.accounts).then_some(item.transfer);
    let (debit_id, credit_id) = known.map(|it| (it.debit_account_id, it.credit_account_id)).unzip();
    let (ledger, flags) = known.map(|it| (it.ledger, it.flags)).unzip();
    let timestamp_ns = (!item.lost_fields.timestamp).then_some(item.timestamp_ns);
    let row = (id, debit_id, credit_id, amount, ledger, code, flags);
    (item.op.0, item.item_index, timestamp_ns, row, item.result.map(|result| result as u8))
}
