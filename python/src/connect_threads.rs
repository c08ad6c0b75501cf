//! Delays a `fork` until the threads that are connecting have ended.
//!
//! Connecting takes process-wide locks of dependencies, such as those of their one-time initializations. A child that
//! inherits one in the locked state would hang in its own `connect`.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use pyo3::prelude::*;

/// A thread that is older than this waits for the network or a file, and holds no such lock.
const MAX_AWAITED_THREAD_AGE: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Each thread and its start time. Only a holder of the GIL locks it, so no child inherits it locked.
static THREADS: Mutex<Vec<(JoinHandle<()>, Instant)>> = Mutex::new(Vec::new());

fn lock_threads(_: Python<'_>) -> MutexGuard<'static, Vec<(JoinHandle<()>, Instant)>> {
    THREADS.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Runs `connect` on a new thread.
pub(crate) fn spawn_connect_thread(
    py: Python<'_>,
    connect: impl FnOnce() + Send + 'static,
) -> std::io::Result<()> {
    let thread = std::thread::Builder::new().name("vsr-connect".to_owned()).spawn(connect)?;
    let mut threads = lock_threads(py);
    threads.retain(|(thread, _)| !thread.is_finished());
    threads.push((thread, Instant::now()));
    Ok(())
}

/// Runs before each `fork`. It keeps the GIL, so that no further thread starts.
#[pyfunction]
pub(crate) fn wait_for_connect_threads(py: Python<'_>) {
    for (thread, start_time) in lock_threads(py).drain(..) {
        while !thread.is_finished() && start_time.elapsed() < MAX_AWAITED_THREAD_AGE {
            std::thread::sleep(POLL_INTERVAL);
        }
        if thread.is_finished() {
            // Its thread-local destructors may still hold a lock of the random number generator.
            _ = thread.join();
        }
    }
}
