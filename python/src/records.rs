//! Builds the named tuples of `vsrlog.ledger.records` that come in thousands. Python code needs several times as long.

use fernhollow::{AccountState, ExportedTransfer, StatementRow, Transfer, TransferResult};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyList, PyTuple};
use zerocopy::FromBytes;

/// An id or a total. The stable ABI builds a 128-bit integer from four objects, which a small value does not need.
struct WideInteger(u128);

impl<'py> IntoPyObject<'py> for WideInteger {
    type Target = pyo3::types::PyInt;
    type Output = Bound<'py, Self::Target>;
    type Error = PyErr;

    fn into_pyobject(self, py: Python<'py>) -> PyResult<Self::Output> {
        match u64::try_from(self.0) {
            Ok(value) => Ok(value.into_pyobject(py)?),
            Err(_) => Ok(self.0.into_pyobject(py)?),
        }
    }
}

/// The classes of the records.
pub(crate) struct RecordTypes {
    /// `tuple.__new__`, which the `_make` of a named tuple calls too.
    create_tuple: Py<PyAny>,
    account_state: Py<PyAny>,
    amounts: Py<PyAny>,
    exported_transfer: Py<PyAny>,
    statement_row: Py<PyAny>,
    totals: Py<PyAny>,
    transfer: Py<PyAny>,
    /// The members of `TransferResult` by code. A code without one has `None`.
    transfer_results: Vec<Option<Py<PyAny>>>,
}

impl RecordTypes {
    pub(crate) fn get_or_import(py: Python<'_>) -> PyResult<&Self> {
        static TYPES: PyOnceLock<RecordTypes> = PyOnceLock::new();
        TYPES.get_or_try_init(py, || {
            let module = py.import("vsrlog.ledger.records")?;
            let get_class = |name| module.getattr(name).map(Bound::unbind);
            let mut transfer_results = Vec::from_iter((0..=u8::MAX).map(|_| None));
            for member in module.getattr("TransferResult")?.try_iter()? {
                let member = member?;
                let code: u8 = member.extract()?;
                transfer_results[usize::from(code)] = Some(member.unbind());
            }
            Ok(Self {
                create_tuple: py.get_type::<PyTuple>().getattr("__new__")?.unbind(),
                account_state: get_class("AccountState")?,
                amounts: get_class("Amounts")?,
                exported_transfer: get_class("ExportedTransfer")?,
                statement_row: get_class("StatementRow")?,
                totals: get_class("Totals")?,
                transfer: get_class("Transfer")?,
                transfer_results,
            })
        })
    }

    /// `fields` may hold only numbers, `None` and other records. The record is then in no reference cycle, so the
    /// garbage collector, which would visit every live one again and again, need not track it.
    #[expect(unsafe_code, reason = "PyO3 has no safe way to untrack an object")]
    fn create_record<'py>(
        &self,
        py: Python<'py>,
        class: &Py<PyAny>,
        fields: impl IntoPyObject<'py>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let record = self.create_tuple.bind(py).call1((class, fields))?;
        // SAFETY: this thread is attached, and every tuple supports the collector. CPython untracks such tuples too.
        unsafe { pyo3::ffi::PyObject_GC_UnTrack(record.as_ptr().cast()) };
        Ok(record)
    }

    pub(crate) fn convert_exported_transfer<'py>(
        &self,
        py: Python<'py>,
        item: &ExportedTransfer,
    ) -> PyResult<Bound<'py, PyAny>> {
        let Transfer { id, amount, code, user_data, timeout_s, value_date, .. } = item.transfer;
        let known = (!item.lost_fields.accounts).then_some(&item.transfer);
        let fields = (
            WideInteger(id),
            known.map(|transfer| WideInteger(transfer.debit_account_id)),
            known.map(|transfer| WideInteger(transfer.credit_account_id)),
            amount,
            known.map(|transfer| transfer.ledger),
            code,
            known.map(|transfer| transfer.flags),
            WideInteger(item.transfer.pending_id),
            WideInteger(item.transfer.reference),
            user_data,
            timeout_s,
            value_date,
        );
        let amounts = (item.amounts.posted, item.amounts.held, item.amounts.released);
        let find_member = |result: TransferResult| self.transfer_results[result as usize].as_ref();
        let fields = (
            item.op.0,
            item.item_index,
            (!item.lost_fields.timestamp).then_some(item.timestamp_ns),
            self.create_record(py, &self.transfer, fields)?,
            item.result.and_then(find_member),
            self.create_record(py, &self.amounts, amounts)?,
            item.timeline.0,
        );
        self.create_record(py, &self.exported_transfer, fields)
    }

    pub(crate) fn convert_statement_row<'py>(
        &self,
        py: Python<'py>,
        row: &StatementRow,
    ) -> PyResult<Bound<'py, PyAny>> {
        let totals: [u128; 4] = zerocopy::transmute!(row.totals);
        let totals: (_, _, _, _) = totals.map(WideInteger).into();
        let totals = self.create_record(py, &self.totals, totals)?;
        let exported = self.convert_exported_transfer(py, &row.exported)?;
        self.create_record(py, &self.statement_row, (exported, totals))
    }

    fn convert_account_state<'py>(
        &self,
        py: Python<'py>,
        state: &AccountState,
    ) -> PyResult<Bound<'py, PyAny>> {
        let AccountState { account, controls, .. } = state;
        let fields = (
            WideInteger(account.id),
            account.ledger,
            account.code,
            account.flags,
            WideInteger(state.debits),
            WideInteger(state.credits),
            WideInteger(state.debits_pending),
            WideInteger(state.credits_pending),
            account.user_data,
            controls.overdraft_limit,
            controls.version,
            controls.flags,
        );
        self.create_record(py, &self.account_state, fields)
    }
}

/// Returns a list of `convert_item` of each of `items`.
pub(crate) fn convert_items<'py, T>(
    py: Python<'py>,
    items: impl IntoIterator<Item = T>,
    convert_item: impl Fn(&RecordTypes, Python<'py>, T) -> PyResult<Bound<'py, PyAny>>,
) -> PyResult<Py<PyList>> {
    let types = RecordTypes::get_or_import(py)?;
    let records = items.into_iter().map(|item| convert_item(types, py, item));
    Ok(PyList::new(py, records.collect::<PyResult<Vec<_>>>()?)?.unbind())
}

/// Returns an `AccountState` for each record of `data`, or `None` if its id is zero.
#[pyfunction]
pub(crate) fn decode_account_states(py: Python<'_>, data: &[u8]) -> PyResult<Py<PyList>> {
    convert_items(py, data.chunks(size_of::<AccountState>()), |types, py, bytes| {
        let state = AccountState::read_from_bytes(bytes).map_err(|_| {
            let (size, record_size) = (data.len(), size_of::<AccountState>());
            PyValueError::new_err(format!(
                "data has {size} bytes, expected a multiple of {record_size}"
            ))
        })?;
        match state.account.id {
            0 => Ok(py.None().into_bound(py)),
            _ => types.convert_account_state(py, &state),
        }
    })
}
