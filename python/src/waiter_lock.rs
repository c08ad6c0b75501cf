//! Limits a call or a subscription to one waiter at a time.
//!
//! Since CPython 3.14 an interrupt can occur between `__enter__` and the body of a `with`
//! statement, which would leave a `threading.Lock` held. A guard unlocks when it is dropped too.

use std::sync::Arc;

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use pyo3::types::PyTuple;
use tokio::sync::{Mutex, OwnedMutexGuard};

#[pyclass(frozen, module = "vsrlog._native")]
#[derive(Default)]
pub(crate) struct WaiterLock(Arc<Mutex<()>>);

#[pymethods]
impl WaiterLock {
    #[new]
    fn new() -> Self {
        Self::default()
    }

    fn is_locked(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    /// Returns a guard for a `with` statement, or fails with an error that names `subject`.
    fn acquire_guard(&self, subject: &str) -> PyResult<WaiterGuard> {
        let guard = Arc::clone(&self.0).try_lock_owned().map_err(|_| {
            PyRuntimeError::new_err(format!("another thread or task is waiting for this {subject}"))
        })?;
        Ok(WaiterGuard(Some(guard)))
    }
}

#[pyclass(module = "vsrlog._native")]
pub(crate) struct WaiterGuard(Option<OwnedMutexGuard<()>>);

#[pymethods]
impl WaiterGuard {
    fn __enter__(&self) {}

    #[pyo3(signature = (*_exception))]
    fn __exit__(&mut self, _exception: &Bound<'_, PyTuple>) {
        self.0.take();
    }
}
