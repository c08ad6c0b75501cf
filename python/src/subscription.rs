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

/// An export starts at a whole op, so a batch can be empty after the items before `index` are dropped.
#[pyfunction]
pub(crate) fn subscribe_to_transfers(
    session: &Session,
    replica: Option<u8>,
    op: u64,
    index: u32,
) -> PyResult<Subscription> {
    let export = Arc::new(Mutex::new(get_reader(session, replica)?.export_transfers(OpNumber(op))));
    Ok(Subscription(ProcessLocal::new(Box::new(move || {
        let export = Arc::clone(&export);
        let future = async move {
            let transfers = export.lock().await.next_batch().await?.into_iter();
            let transfers = transfers.filter(|item| (item.op.0, item.item_index) >= (op, index));
            Ok::<Vec<_>, fernhollow::LedgerError>(transfers.map(convert_transfer).collect())
        };
        Operation::new(future, |rows, _| rows)
    }))))
}

type TransferRow = (u128, u128, u128, u64, u32, u16, u16);

fn convert_transfer(item: ExportedTransfer) -> (u64, u32, u64, TransferRow, Option<u8>) {
    let Transfer { id, debit_account_id, credit_account_id, amount, ledger, code, flags } =
        item.transfer;
    let row = (id, debit_account_id, credit_account_id, amount, ledger, code, flags);
    (item.op.0, item.item_index, item.timestamp_ns, row, item.result.map(|result| result as u8))
}
