//! Generates transfer ids. A forked child does not repeat its parent's.

use pyo3::prelude::*;
use pyo3::types::PyBytes;

/// Return a new transfer id: a UUIDv7 with the current time.
#[pyfunction]
pub(crate) fn generate_transfer_id() -> u128 {
    fernhollow::generate_transfer_id()
}

/// Returns `count` new ids as little-endian integers.
#[pyfunction]
pub(crate) fn generate_transfer_ids(py: Python<'_>, count: u32) -> Bound<'_, PyBytes> {
    let ids: Vec<_> =
        fernhollow::generate_transfer_ids(count as usize).map(u128::to_le_bytes).collect();
    PyBytes::new(py, ids.as_flattened())
}
