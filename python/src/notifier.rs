//! Wakes an asyncio event loop from the client's thread, without the GIL.
//!
//! The loop watches a pipe. The pipe holds one byte exactly while tokens are queued, so neither end
//! ever blocks, and a burst of replies costs one wake-up.

use std::io::{PipeReader, PipeWriter, Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::{Arc, Mutex, PoisonError};
use std::task::{Wake, Waker};

use pyo3::prelude::*;

use crate::process::ProcessLocal;

struct Queue {
    tokens: Mutex<Vec<u64>>,
    reader: PipeReader,
    writer: PipeWriter,
}

/// The tokens of the operations that one event loop should poll again.
#[pyclass(frozen, module = "vsrlog._native")]
pub(crate) struct Notifier(ProcessLocal<Arc<Queue>>);

#[pymethods]
impl Notifier {
    #[new]
    fn new() -> PyResult<Self> {
        let (reader, writer) = std::io::pipe()?;
        Ok(Self(ProcessLocal::new(Arc::new(Queue { tokens: Mutex::default(), reader, writer }))))
    }

    fn get_descriptor(&self) -> PyResult<RawFd> {
        Ok(self.0.get_value()?.reader.as_raw_fd())
    }

    fn take_tokens(&self) -> PyResult<Vec<u64>> {
        let queue = self.0.get_value()?;
        let mut tokens = queue.tokens.lock().unwrap_or_else(PoisonError::into_inner);
        if !tokens.is_empty() {
            (&queue.reader).read_exact(&mut [0])?;
        }
        Ok(std::mem::take(&mut tokens))
    }
}

impl Notifier {
    pub(crate) fn create_waker(&self, token: u64) -> PyResult<Waker> {
        Ok(Arc::new(TokenWaker { queue: Arc::clone(self.0.get_value()?), token }).into())
    }
}

struct TokenWaker {
    queue: Arc<Queue>,
    token: u64,
}

impl Wake for TokenWaker {
    fn wake(self: Arc<Self>) {
        let mut tokens = self.queue.tokens.lock().unwrap_or_else(PoisonError::into_inner);
        if tokens.is_empty() {
            (&self.queue.writer).write_all(&[0]).expect("the pipe is open and empty");
        }
        tokens.push(self.token);
    }
}
