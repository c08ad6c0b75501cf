//! Generates transfer ids. No state survives a call, so a forked child cannot repeat its parent's ids.

use std::time::{SystemTime, UNIX_EPOCH};

use pyo3::exceptions::PyOSError;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use rand::rngs::{StdRng, SysRng};
use rand::{RngExt, SeedableRng};

/// Return a new transfer id: a UUIDv7 with the current time.
#[pyfunction]
pub(crate) fn generate_transfer_id() -> u128 {
    fernhollow::generate_transfer_id()
}

/// Returns `count` ids with 74 random bits, as little-endian integers. A system call for each id
/// would cost more than all the rest of a transfer, so one seeds a generator for all of them.
#[pyfunction]
pub(crate) fn generate_transfer_ids(py: Python<'_>, count: u32) -> PyResult<Bound<'_, PyBytes>> {
    let mut generator =
        StdRng::try_from_rng(&mut SysRng).map_err(|error| PyOSError::new_err(error.to_string()))?;
    let time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    let time_ms = time.as_millis() as u64;
    PyBytes::new_with(py, count as usize * size_of::<u128>(), |bytes| {
        bytes.as_chunks_mut().0.fill_with(|| {
            let builder = uuid::Builder::from_unix_timestamp_millis(time_ms, &generator.random());
            builder.into_uuid().as_u128().to_le_bytes()
        });
        Ok(())
    })
}
