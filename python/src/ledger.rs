//! The calls of the ledger. A batch is either `bytes` in the records' layout or a list of objects.

use std::collections::BTreeMap;

use fernhollow::{
    Account, AccountResult, BatchReply, LedgerClient, Summary, SummaryReply, Transfer,
    TransferResult,
};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyList};
use vsrlog::{OpNumber, ReplicaId};
use zerocopy::{FromBytes, IntoBytes};

use crate::operation::{Operation, start_operation};
use crate::session::Session;

/// The op, the log time, the index of the batch in the op, and the results in their wire layout.
type ReplyRow = (u64, Option<u64>, u32, Py<PyBytes>);

fn convert_reply<T>(reply: &BatchReply<T>, py: Python<'_>, data: &[u8]) -> ReplyRow {
    // A past balance has the `time` of a later write if an earlier release stored none for its op.
    let timestamp_ns = (reply.time.write_op <= reply.op.0).then_some(reply.time.timestamp_ns);
    (reply.op.0, timestamp_ns, reply.first_item_index, PyBytes::new(py, data).unbind())
}

fn extract_batch<T: FromBytes>(
    batch: &Bound<'_, PyAny>,
    extract_item: impl Fn(&Bound<'_, PyAny>) -> PyResult<T>,
) -> PyResult<Vec<T>> {
    if let Ok(bytes) = batch.cast::<PyBytes>() {
        let (bytes, item_size) = (bytes.as_bytes(), size_of::<T>());
        let items = bytes.chunks(item_size).map(|item| T::read_from_bytes(item).ok());
        return items.collect::<Option<_>>().ok_or_else(|| {
            let size = bytes.len();
            PyValueError::new_err(format!(
                "the buffer has {size} bytes, expected a multiple of {item_size}"
            ))
        });
    }
    let extract_indexed = |(index, item): (usize, Bound<'_, PyAny>)| {
        extract_item(&item).inspect_err(|error| {
            let note = format!("in item {index} of the batch: {item:?}");
            let _ = error.value(batch.py()).call_method1("add_note", (note,));
        })
    };
    batch.cast::<PyList>()?.iter().enumerate().map(extract_indexed).collect()
}

pub(crate) fn get_reader(session: &Session, replica: Option<u8>) -> PyResult<LedgerClient> {
    Ok(session.get_clients()?.ledger.with_read_replica(replica.map(ReplicaId)))
}

#[pyfunction]
pub(crate) fn create_accounts(session: &Session, batch: &Bound<'_, PyAny>) -> PyResult<Operation> {
    let accounts = extract_batch(batch, |item| {
        let (id, ledger, code, flags) = item.extract()?;
        Ok(Account { id, ledger, code, flags, reserved: 0 })
    })?;
    let ledger = &session.get_clients()?.ledger;
    Ok(start_operation(batch.py(), size_of_val(&*accounts), || {
        Operation::new(ledger.create_accounts(&accounts), |reply, py| {
            let codes: Vec<_> = reply.results.iter().map(|&result| result as u8).collect();
            convert_reply(&reply, py, &codes)
        })
    }))
}

#[pyfunction]
pub(crate) fn create_transfers(session: &Session, batch: &Bound<'_, PyAny>) -> PyResult<Operation> {
    let transfers = extract_batch(batch, |item| {
        let (id, debit_account_id, credit_account_id, amount, ledger, code, flags) =
            item.extract()?;
        Ok(Transfer { id, debit_account_id, credit_account_id, amount, ledger, code, flags })
    })?;
    let ledger = &session.get_clients()?.ledger;
    Ok(start_operation(batch.py(), size_of_val(&*transfers), || {
        Operation::new(ledger.create_transfers(&transfers), |reply, py| {
            let codes: Vec<_> = reply.results.iter().map(|&result| result as u8).collect();
            convert_reply(&reply, py, &codes)
        })
    }))
}

#[pyfunction]
pub(crate) fn lookup_accounts(
    session: &Session,
    ids: &Bound<'_, PyAny>,
    replica: Option<u8>,
    at_op: Option<u64>,
) -> PyResult<Operation> {
    let ids: Vec<u128> = extract_batch(ids, |id| id.extract())?;
    let reader = get_reader(session, replica)?;
    let future = async move {
        match at_op {
            Some(op) => reader.lookup_accounts_at(OpNumber(op), &ids).await,
            None => reader.lookup_accounts(&ids).await,
        }
    };
    Ok(Operation::new(future, |reply, py| {
        let states: Vec<_> = reply.results.iter().map(|state| state.unwrap_or_default()).collect();
        convert_reply(&reply, py, states.as_bytes())
    }))
}

#[pyfunction]
pub(crate) fn lookup_transfers(
    session: &Session,
    ids: &Bound<'_, PyAny>,
    replica: Option<u8>,
) -> PyResult<Operation> {
    let ids: Vec<u128> = extract_batch(ids, |id| id.extract())?;
    Ok(Operation::new(get_reader(session, replica)?.lookup_transfers(&ids), |reply, py| {
        let states: Vec<_> = reply.results.iter().map(|state| state.to_bytes()).collect();
        convert_reply(&reply, py, states.as_bytes())
    }))
}

#[pyfunction]
pub(crate) fn get_summary(session: &Session, replica: Option<u8>) -> PyResult<Operation> {
    let future = get_reader(session, replica)?.get_summary();
    Ok(Operation::new(future, |SummaryReply { op, summary, .. }, _| {
        let Summary { total_debits, total_credits, account_count, transfer_count, .. } = summary;
        let Summary { ok_transfer_count, balance_digest, .. } = summary;
        let counts = (account_count, transfer_count, ok_transfer_count);
        (op.0, total_debits, total_credits, counts.0, counts.1, counts.2, balance_digest)
    }))
}

#[pyfunction]
pub(crate) fn find_op_at_time(session: &Session, timestamp_ns: u64) -> PyResult<Operation> {
    let ledger = get_reader(session, None)?;
    Ok(Operation::new(async move { ledger.find_op_at_time(timestamp_ns).await }, |op, _| op.0))
}

#[pyfunction]
pub(crate) fn delete_history(session: &Session, first_op: u64) -> PyResult<Operation> {
    let ledger = get_reader(session, None)?;
    Ok(Operation::new(
        async move { ledger.delete_history(OpNumber(first_op)).await },
        |has_deleted, _| has_deleted,
    ))
}

/// Returns the names of the account results and of the transfer results, by code.
#[pyfunction]
pub(crate) fn list_result_names() -> (BTreeMap<u8, &'static str>, BTreeMap<u8, &'static str>) {
    let list_names = |get_name: fn(u8) -> Option<&'static str>| {
        (0..=u8::MAX).filter_map(|code| Some((code, get_name(code)?))).collect()
    };
    (
        list_names(|code| AccountResult::from_code(code).map(AccountResult::get_name)),
        list_names(|code| TransferResult::from_code(code).map(TransferResult::get_name)),
    )
}
