//! Keeps a forked child away from its parent's clients.
//!
//! The child has copies of their memory and sockets, but not their threads. Using a copy would hang,
//! or send the parent's request numbers with other content. Dropping it would end the parent's
//! session, or wait for a mutex whose holder does not exist.

use pyo3::PyResult;

use crate::errors::create_fork_error;

/// A value that only the process that created it can use or drop.
pub(crate) struct ProcessLocal<T> {
    process_id: u32,
    /// `None` only during the drop.
    value: Option<T>,
}

impl<T> ProcessLocal<T> {
    pub(crate) fn new(value: T) -> Self {
        Self { process_id: std::process::id(), value: Some(value) }
    }

    pub(crate) fn get_value(&self) -> PyResult<&T> {
        let value = self.value.as_ref().filter(|_| self.process_id == std::process::id());
        value.ok_or_else(|| create_fork_error(self.process_id))
    }
}

impl<T> Drop for ProcessLocal<T> {
    fn drop(&mut self) {
        if self.process_id != std::process::id() {
            std::mem::forget(self.value.take());
        }
    }
}
