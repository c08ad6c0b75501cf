//! A Rust future that a Python thread polls, either until it completes or from an event loop.

use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::Thread;
use std::time::{Duration, Instant};

use pyo3::IntoPyObjectExt;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;

use crate::errors::Failure;
use crate::notifier::Notifier;
use crate::process::ProcessLocal;

/// Python runs signal handlers only between calls, so a blocking wait returns to it this often.
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Builds the Python value of a result.
type Conversion = Box<dyn FnOnce(Python<'_>) -> PyResult<Py<PyAny>> + Send>;
type ResultFuture = Pin<Box<dyn Future<Output = Result<Conversion, Failure>> + Send>>;

/// Holds the future, except while a thread polls it and after it has completed.
#[pyclass(frozen, module = "vsrlog._native")]
pub(crate) struct Operation(ProcessLocal<Mutex<Option<ResultFuture>>>);

impl Operation {
    /// The result of the operation is the output of `future`, passed through `convert`.
    pub(crate) fn new<T, E, U>(
        future: impl Future<Output = Result<T, E>> + Send + 'static,
        convert: fn(T, Python<'_>) -> U,
    ) -> Self
    where
        T: Send + 'static,
        E: Into<Failure>,
        U: for<'py> IntoPyObject<'py> + 'static,
    {
        Self::with_fallible_conversion(future, move |output, py| Ok(convert(output, py)))
    }

    /// Like [`Self::new`], but an error of `convert` becomes the result.
    pub(crate) fn with_fallible_conversion<T, E, U>(
        future: impl Future<Output = Result<T, E>> + Send + 'static,
        convert: impl FnOnce(T, Python<'_>) -> PyResult<U> + Send + 'static,
    ) -> Self
    where
        T: Send + 'static,
        E: Into<Failure>,
        U: for<'py> IntoPyObject<'py> + 'static,
    {
        let future = async move {
            let output = future.await.map_err(Into::into)?;
            let conversion: Conversion = Box::new(move |py| convert(output, py)?.into_py_any(py));
            Ok(conversion)
        };
        let mut future: ResultFuture = Box::pin(future);
        // An `async fn` does nothing until it is polled, and calls must start in their order.
        if let Poll::Ready(result) = poll_future(&mut future, Waker::noop()) {
            future = Box::pin(std::future::ready(result));
        }
        Self(ProcessLocal::new(Mutex::new(Some(future))))
    }

    fn lock_future(&self) -> PyResult<MutexGuard<'_, Option<ResultFuture>>> {
        Ok(self.0.get_value()?.lock().unwrap_or_else(PoisonError::into_inner))
    }

    fn take_future(&self) -> PyResult<ResultFuture> {
        let future = self.lock_future()?.take();
        future.ok_or_else(|| PyRuntimeError::new_err("the operation has no future to poll"))
    }
}

#[pymethods]
impl Operation {
    /// Blocks without the GIL. An exception from a signal handler drops the future.
    fn wait_for_result(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let mut future = self.take_future()?;
        let waker = Waker::from(Arc::new(ThreadWaker(std::thread::current())));
        let mut state = poll_future(&mut future, &waker);
        loop {
            if let Poll::Ready(result) = state {
                return result?(py);
            }
            py.check_signals()?;
            state = py.detach(|| poll_until_signal_check(&mut future, &waker));
        }
    }

    /// Returns the result in a tuple, or `None` after arranging for `notifier` to receive `token`.
    fn poll_result(
        &self,
        py: Python<'_>,
        notifier: &Notifier,
        token: u64,
    ) -> PyResult<Option<(Py<PyAny>,)>> {
        let waker = notifier.create_waker(token)?;
        let mut future = self.take_future()?;
        if let Poll::Ready(result) = poll_future(&mut future, &waker) {
            return Ok(Some((result?(py)?,)));
        }
        *self.lock_future()? = Some(future);
        Ok(None)
    }

    /// Drops the future. In a forked child it does nothing.
    fn cancel_future(&self) {
        drop(self.take_future());
    }
}

fn poll_future(future: &mut ResultFuture, waker: &Waker) -> Poll<Result<Conversion, Failure>> {
    future.as_mut().poll(&mut Context::from_waker(waker))
}

fn poll_until_signal_check(
    future: &mut ResultFuture,
    waker: &Waker,
) -> Poll<Result<Conversion, Failure>> {
    let start = Instant::now();
    loop {
        let state = poll_future(future, waker);
        match SIGNAL_CHECK_INTERVAL.checked_sub(start.elapsed()) {
            Some(remaining) if state.is_pending() => std::thread::park_timeout(remaining),
            _ => return state,
        }
    }
}

struct ThreadWaker(Thread);

impl Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

/// Runs `start`, without the GIL if it copies and checksums enough bytes to be worth it: beside a
/// busy Python thread, getting the GIL back takes 5 ms.
pub(crate) fn start_operation(
    py: Python<'_>,
    byte_count: usize,
    start: impl FnOnce() -> Operation + Send,
) -> Operation {
    const MIN_DETACHED_BYTES: usize = 64 << 10;
    if byte_count < MIN_DETACHED_BYTES { start() } else { py.detach(start) }
}
