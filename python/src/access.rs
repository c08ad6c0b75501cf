//! The calls for grants and for the audit log.

use fernhollow::{AuditQuery, Grant, GrantSubject};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use vsrlog::OpNumber;

use crate::ledger::get_reader;
use crate::operation::Operation;
use crate::session::Session;

fn parse_subject(subject: &str) -> PyResult<GrantSubject> {
    subject.parse::<GrantSubject>().map_err(|error| PyValueError::new_err(error.to_string()))
}

#[pyfunction]
pub(crate) fn set_grant(
    session: &Session,
    subject: &str,
    permissions: u32,
    ledgers: Vec<u32>,
) -> PyResult<Operation> {
    let future = get_reader(session, None)?
        .set_grant(parse_subject(subject)?, Grant::new(permissions, ledgers));
    Ok(Operation::new(future, |(), _| None::<u8>))
}

#[pyfunction]
pub(crate) fn remove_grant(session: &Session, subject: &str) -> PyResult<Operation> {
    let future = get_reader(session, None)?.remove_grant(parse_subject(subject)?);
    Ok(Operation::new(future, |(), _| None::<u8>))
}

#[pyfunction]
pub(crate) fn list_grants(session: &Session) -> PyResult<Operation> {
    Ok(Operation::new(get_reader(session, None)?.list_grants(), |grants, _| {
        let convert_grant = |(subject, grant): (GrantSubject, Grant)| {
            (subject.to_string(), grant.permissions, Vec::from_iter(grant.ledgers))
        };
        Vec::from_iter(grants.into_iter().map(convert_grant))
    }))
}

/// `ops` and `times_ns` are the bounds of the query.
#[pyfunction]
pub(crate) fn list_events(
    session: &Session,
    ops: [Option<u64>; 2],
    times_ns: [Option<u64>; 2],
    account_id: Option<u128>,
    caller: Option<String>,
) -> PyResult<Operation> {
    let ([first_op, last_op], [start_timestamp_ns, end_timestamp_ns]) =
        (ops.map(|op| op.map(OpNumber)), times_ns);
    let query =
        AuditQuery { first_op, last_op, account_id, caller, start_timestamp_ns, end_timestamp_ns };
    Ok(Operation::new(get_reader(session, None)?.list_events(&query), |page, _| {
        let events = page.events.into_iter().map(|event| {
            (
                event.op.0,
                event.timestamp_ns,
                event.caller,
                event.action.get_name(),
                event.action.list_details(),
            )
        });
        (Vec::from_iter(events), page.next_op.0)
    }))
}

#[pyfunction]
pub(crate) fn lookup_callers(session: &Session, ops: Vec<u64>) -> PyResult<Operation> {
    let ops = Vec::from_iter(ops.into_iter().map(OpNumber));
    Ok(Operation::new(get_reader(session, None)?.lookup_callers(&ops), |callers, _| callers))
}
