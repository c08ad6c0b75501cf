//! Generates transfer ids: UUIDv7 with 74 random bits.
//!
//! A system call for each id cost more than all the rest of a transfer, so the bits come from a
//! generator in this process. A forked child resets it, or it would repeat its parent's bits.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{SystemTime, UNIX_EPOCH};

use pyo3::prelude::*;
use pyo3::types::PyBytes;
use rand::RngExt;
use rand::rngs::StdRng;

/// It is locked only together with the GIL, and so never during a fork.
static GENERATOR: Mutex<Option<StdRng>> = Mutex::new(None);

fn lock_generator() -> MutexGuard<'static, Option<StdRng>> {
    GENERATOR.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Returns a function that draws ids with the time of this call.
fn start_drawing() -> impl FnMut() -> u128 {
    let time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    let (time_ms, mut generator) = (time.as_millis() as u64, lock_generator());
    move || {
        let random_bytes = generator.get_or_insert_with(rand::make_rng).random();
        uuid::Builder::from_unix_timestamp_millis(time_ms, &random_bytes).into_uuid().as_u128()
    }
}

/// Return a new transfer id: a UUIDv7 with the current time.
#[pyfunction]
pub(crate) fn generate_transfer_id() -> u128 {
    start_drawing()()
}

/// Returns `count` ids as little-endian integers.
#[pyfunction]
pub(crate) fn generate_transfer_ids(py: Python<'_>, count: u32) -> PyResult<Bound<'_, PyBytes>> {
    PyBytes::new_with(py, count as usize * size_of::<u128>(), |bytes| {
        let mut draw_id = start_drawing();
        bytes.as_chunks_mut().0.fill_with(|| draw_id().to_le_bytes());
        Ok(())
    })
}

#[pyfunction]
pub(crate) fn reset_id_generator() {
    *lock_generator() = None;
}
