//! The calls of the ledger. A batch is either `bytes` in the records' layout or a list of objects.

use std::collections::BTreeMap;

use fernhollow::{
    Account, AccountResult, AccountUpdate, BatchReply, Hold, LedgerClient, Summary, SummaryReply,
    TableLimits, TableUsage, Transfer, TransferResult,
};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyList};
use vsrlog::{OpNumber, ReplicaId};
use zerocopy::{FromBytes, IntoBytes};

use crate::operation::{Operation, start_operation};
use crate::session::Session;

/// The size of a transfer without its optional fields.
const PLAIN_TRANSFER_SIZE: usize = std::mem::offset_of!(Transfer, pending_id);

/// The op, the log time, the index of the batch in the op, and the results in their wire layout.
type ReplyRow = (u64, Option<u64>, u32, Py<PyBytes>);

fn convert_reply<T>(reply: &BatchReply<T>, py: Python<'_>, data: &[u8]) -> ReplyRow {
    // A past balance has the `time` of a later write if an earlier release stored none for its op.
    let timestamp_ns = (reply.time.write_op <= reply.op.0).then_some(reply.time.timestamp_ns);
    (reply.op.0, timestamp_ns, reply.first_item_index, PyBytes::new(py, data).unbind())
}

/// Each item of a buffer has the first `item_size` bytes of a `T`, whose other bytes are zero.
fn extract_batch<T: FromBytes + IntoBytes>(
    batch: &Bound<'_, PyAny>,
    item_size: usize,
    extract_item: impl Fn(&Bound<'_, PyAny>) -> PyResult<T>,
) -> PyResult<Vec<T>> {
    if let Ok(bytes) = batch.cast::<PyBytes>() {
        let (bytes, size) = (bytes.as_bytes(), bytes.as_bytes().len());
        if !size.is_multiple_of(item_size) {
            return Err(PyValueError::new_err(format!(
                "the buffer has {size} bytes, expected a multiple of {item_size}"
            )));
        }
        let read_item = |bytes| {
            let mut item = T::new_zeroed();
            item.as_mut_bytes()[..item_size].copy_from_slice(bytes);
            item
        };
        return Ok(bytes.chunks_exact(item_size).map(read_item).collect());
    }
    let extract_indexed = |(index, item): (usize, Bound<'_, PyAny>)| {
        extract_item(&item).inspect_err(|error| {
            let note = format!("in item {index} of the batch: {item:?}");
            let _ = error.value(batch.py()).call_method1("add_note", (note,));
        })
    };
    batch.cast::<PyList>()?.iter().enumerate().map(extract_indexed).collect()
}

fn extract_ids(ids: &Bound<'_, PyAny>) -> PyResult<Vec<u128>> {
    extract_batch(ids, size_of::<u128>(), |id| id.extract())
}

fn convert_account_reply(reply: &BatchReply<AccountResult>, py: Python<'_>) -> ReplyRow {
    convert_reply(reply, py, reply.results.as_bytes())
}

pub(crate) fn get_reader(session: &Session, replica: Option<u8>) -> PyResult<LedgerClient> {
    Ok(session.get_clients()?.ledger.with_read_replica(replica.map(ReplicaId)))
}

#[pyfunction]
pub(crate) fn create_accounts(session: &Session, batch: &Bound<'_, PyAny>) -> PyResult<Operation> {
    let accounts = extract_batch(batch, size_of::<Account>(), |item| {
        let (id, ledger, code, flags, user_data) = item.extract()?;
        Ok(Account { id, ledger, code, flags, user_data })
    })?;
    let ledger = &session.get_clients()?.ledger;
    Ok(start_operation(batch.py(), size_of_val(&*accounts), || {
        Operation::new(ledger.create_accounts(&accounts), |reply, py| {
            convert_account_reply(&reply, py)
        })
    }))
}

#[pyfunction]
pub(crate) fn update_accounts(session: &Session, batch: &Bound<'_, PyAny>) -> PyResult<Operation> {
    let updates = extract_batch(batch, size_of::<AccountUpdate>(), |item| {
        let (id, expected_version, flags, overdraft_limit) = item.extract()?;
        Ok(AccountUpdate { id, overdraft_limit, expected_version, flags })
    })?;
    let ledger = &session.get_clients()?.ledger;
    Ok(start_operation(batch.py(), size_of_val(&*updates), || {
        Operation::new(ledger.update_accounts(&updates), |reply, py| {
            convert_account_reply(&reply, py)
        })
    }))
}

/// A buffer has the optional fields of its transfers only if `has_optional_fields`.
#[pyfunction]
pub(crate) fn create_transfers(
    session: &Session,
    batch: &Bound<'_, PyAny>,
    has_optional_fields: bool,
) -> PyResult<Operation> {
    let item_size = if has_optional_fields { size_of::<Transfer>() } else { PLAIN_TRANSFER_SIZE };
    let transfers = extract_batch(batch, item_size, |item| {
        let mut transfer = Transfer::default();
        (
            transfer.id,
            transfer.debit_account_id,
            transfer.credit_account_id,
            transfer.amount,
            transfer.ledger,
            transfer.code,
            transfer.flags,
            transfer.pending_id,
            transfer.reference,
            transfer.user_data,
            transfer.timeout_s,
            transfer.value_date,
        ) = item.extract()?;
        Ok(transfer)
    })?;
    let ledger = &session.get_clients()?.ledger;
    Ok(start_operation(batch.py(), size_of_val(&*transfers), || {
        Operation::new(ledger.create_transfers(&transfers), |reply, py| {
            (convert_reply(&reply, py, reply.results.as_bytes()), reply.amounts)
        })
    }))
}

#[pyfunction]
pub(crate) fn lookup_holds(
    session: &Session,
    ids: &Bound<'_, PyAny>,
    replica: Option<u8>,
) -> PyResult<Operation> {
    let future = get_reader(session, replica)?.lookup_holds(&extract_ids(ids)?);
    Ok(Operation::new(future, |reply, py| {
        let holds: Vec<Hold> = reply.results.iter().map(|hold| hold.unwrap_or_default()).collect();
        convert_reply(&reply, py, holds.as_bytes())
    }))
}

#[pyfunction]
pub(crate) fn list_holds(
    session: &Session,
    account_id: u128,
    after_id: u128,
    max_count: usize,
    replica: Option<u8>,
) -> PyResult<Operation> {
    let future = get_reader(session, replica)?.list_holds(account_id, after_id, max_count);
    Ok(Operation::new(future, |holds, py| PyBytes::new(py, holds.as_bytes()).unbind()))
}

#[pyfunction]
pub(crate) fn find_hold_release(session: &Session, id: u128) -> PyResult<Operation> {
    let future = get_reader(session, None)?.find_hold_release(id);
    Ok(Operation::new(future, |state, py| PyBytes::new(py, &state.to_bytes()).unbind()))
}

#[pyfunction]
pub(crate) fn lookup_references(
    session: &Session,
    ledger: u32,
    references: &Bound<'_, PyAny>,
    replica: Option<u8>,
) -> PyResult<Operation> {
    let future = get_reader(session, replica)?.lookup_references(ledger, &extract_ids(references)?);
    Ok(Operation::new(future, |reply, py| {
        let ids: Vec<_> = reply.results.iter().map(|id| id.unwrap_or(0)).collect();
        convert_reply(&reply, py, ids.as_bytes())
    }))
}

#[pyfunction]
pub(crate) fn get_table_usage(session: &Session, replica: Option<u8>) -> PyResult<Operation> {
    Ok(Operation::new(get_reader(session, replica)?.get_table_usage(), |usage, _| {
        let TableUsage { total_pending, hold_count, reference_count, expired_hold_count, limits } =
            usage;
        let limits = (limits.max_hold_count, limits.max_reference_count, limits.reference_age_s);
        (total_pending, hold_count, reference_count, expired_hold_count, limits)
    }))
}

#[pyfunction]
pub(crate) fn set_table_limits(session: &Session, limits: (u64, u64, u64)) -> PyResult<Operation> {
    let (max_hold_count, max_reference_count, reference_age_s) = limits;
    let limits = TableLimits { max_hold_count, max_reference_count, reference_age_s };
    Ok(Operation::new(get_reader(session, None)?.set_table_limits(limits), |(), _| None::<u8>))
}

#[pyfunction]
pub(crate) fn lookup_accounts(
    session: &Session,
    ids: &Bound<'_, PyAny>,
    replica: Option<u8>,
    at_op: Option<u64>,
) -> PyResult<Operation> {
    let ids: Vec<u128> = extract_ids(ids)?;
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
    let ids: Vec<u128> = extract_ids(ids)?;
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
pub(crate) fn find_op_before_time(session: &Session, timestamp_ns: u64) -> PyResult<Operation> {
    let ledger = get_reader(session, None)?;
    Ok(Operation::new(async move { ledger.find_op_before_time(timestamp_ns).await }, |op, _| op.0))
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
