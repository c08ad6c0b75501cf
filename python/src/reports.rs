//! Statements, the export of accounts and the trial balance.

use std::sync::Arc;

use fernhollow::{LedgerTotals, StatementCursor, StatementPage, StatementQuery};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyList};
use tokio::sync::Mutex;
use vsrlog::OpNumber;
use zerocopy::{FromBytes, IntoBytes};

use crate::ledger::get_reader;
use crate::operation::Operation;
use crate::process::ProcessLocal;
use crate::records::{RecordTypes, convert_items};
use crate::session::Session;

type TotalsRow = [u128; 4];
type PageRow = (TotalsRow, Py<PyList>, Option<Py<PyBytes>>, u64);

fn convert_page(page: StatementPage, py: Python<'_>) -> PyResult<PageRow> {
    let rows = convert_items(py, &page.rows, RecordTypes::convert_statement_row)?;
    let cursor = page.cursor.map(|cursor| PyBytes::new(py, cursor.as_bytes()).unbind());
    Ok((zerocopy::transmute!(page.opening_totals), rows, cursor, page.first_available_op.0))
}

#[pyfunction]
pub(crate) fn get_statement(
    session: &Session,
    query: (u128, Option<u64>, Option<u64>, bool),
    limit: usize,
    replica: Option<u8>,
) -> PyResult<Operation> {
    let (account_id, from_time_ns, to_time_ns, is_newest_first) = query;
    let query = StatementQuery { account_id, from_time_ns, to_time_ns, is_newest_first };
    Ok(Operation::with_fallible_conversion(
        get_reader(session, replica)?.get_statement(query, limit),
        convert_page,
    ))
}

#[pyfunction]
pub(crate) fn continue_statement(
    session: &Session,
    cursor: &[u8],
    limit: usize,
    replica: Option<u8>,
) -> PyResult<Operation> {
    let cursor = StatementCursor::read_from_bytes(cursor).map_err(|_| {
        PyValueError::new_err(format!(
            "the cursor has {} bytes, expected {}",
            cursor.len(),
            size_of::<StatementCursor>()
        ))
    })?;
    Ok(Operation::with_fallible_conversion(
        get_reader(session, replica)?.continue_statement(cursor, limit),
        convert_page,
    ))
}

#[pyfunction]
pub(crate) fn get_trial_balance(
    session: &Session,
    op: u64,
    replica: Option<u8>,
) -> PyResult<Operation> {
    Ok(Operation::new(
        get_reader(session, replica)?.get_trial_balance(OpNumber(op)),
        |ledgers, _| {
            let convert_ledger = |ledger_totals: LedgerTotals| {
                let totals: TotalsRow = zerocopy::transmute!(ledger_totals.totals);
                (
                    ledger_totals.ledger,
                    ledger_totals.account_count,
                    totals,
                    ledger_totals.debit_balances,
                    ledger_totals.credit_balances,
                )
            };
            Vec::from_iter(ledgers.into_iter().map(convert_ledger))
        },
    ))
}

#[pyclass(frozen, module = "vsrlog._native")]
pub(crate) struct AccountExport(ProcessLocal<Arc<Mutex<AccountBatches>>>);

struct AccountBatches {
    export: fernhollow::AccountExport,
    /// The index and the accounts of the last batch, which an exception may have kept from the caller.
    last_batch: Option<(u64, Option<Arc<Vec<fernhollow::AccountState>>>)>,
}

#[pymethods]
impl AccountExport {
    #[new]
    fn new(session: &Session, op: u64, replica: Option<u8>) -> PyResult<Self> {
        let export = get_reader(session, replica)?.export_accounts(OpNumber(op));
        Ok(Self(ProcessLocal::new(Arc::new(AccountBatches { export, last_batch: None }.into()))))
    }

    /// Its result is the bytes of the accounts, or `None` after the last one. `batch_index` is that of the
    /// previous call, or the next.
    fn fetch_batch(&self, batch_index: u64) -> PyResult<Operation> {
        let batches = Arc::clone(self.0.get_value()?);
        let future = async move {
            let AccountBatches { export, last_batch } = &mut *batches.lock().await;
            let states = match last_batch.take() {
                Some((index, states)) if index == batch_index => states,
                _ => export.next_batch().await?.map(Arc::new),
            };
            *last_batch = Some((batch_index, states.clone()));
            Ok::<_, fernhollow::LedgerError>(states)
        };
        Ok(Operation::new(future, |states, py| {
            states.map(|states| PyBytes::new(py, states.as_bytes()).unbind())
        }))
    }
}
