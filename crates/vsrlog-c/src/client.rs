//! Runs the calls of one session, and queues their completions.

use std::io;
use std::sync::{PoisonError, RwLock};

use crossbeam_channel::{Receiver, Sender};
use tokio::runtime::{Builder, Runtime};
use zerocopy::TryFromBytes;

use crate::message::{Output, Request};
use crate::operation::Operation;
use crate::session::{SharedSession, start_call};
use crate::types::call::{ErrorKind, Execution};

/// One thread can serve the network while the other converts results.
const THREAD_COUNT: usize = 2;

type CompletionWords = Box<[u64]>;

/// One session with a cluster, and the threads that serve it.
pub struct Client {
    /// `None` once the client is closed.
    executor: RwLock<Option<Executor>>,
    receiver: Receiver<CompletionWords>,
}

struct Executor {
    runtime: Runtime,
    session: SharedSession,
    sender: Sender<CompletionWords>,
}

/// Sends exactly one completion when it is dropped, also if its task is dropped or panics.
struct Responder {
    call_id: u64,
    sender: Sender<CompletionWords>,
    output: Option<Output>,
}

impl Responder {
    fn send_output(mut self, output: Output) {
        self.output = Some(output);
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        let output = self.output.take().unwrap_or_else(|| {
            let (kind, cause) = if std::thread::panicking() {
                (ErrorKind::Other, "the client panicked")
            } else {
                (ErrorKind::Closed, "the client is closed")
            };
            let message = format!("{cause}; the call may have executed");
            Output::from_error(kind, Execution::Unknown, message)
        });
        // The receiver is gone only if the caller has destroyed the client.
        let _ = self.sender.send(output.into_words(self.call_id));
    }
}

impl Client {
    pub(crate) fn new() -> io::Result<Self> {
        let runtime = (Builder::new_multi_thread().worker_threads(THREAD_COUNT))
            .thread_name("vsr-client")
            .enable_all()
            .build()?;
        let (sender, receiver) = crossbeam_channel::unbounded();
        let executor = Executor { runtime, session: SharedSession::default(), sender };
        Ok(Self { executor: RwLock::new(Some(executor)), receiver })
    }

    /// Returns false if the client is closed.
    pub(crate) fn start_call(&self, operation_code: u8, request: Request<'_>) -> bool {
        let executor = self.executor.read().unwrap_or_else(PoisonError::into_inner);
        let Some(Executor { runtime, session, sender }) = &*executor else { return false };
        let responder =
            Responder { call_id: request.call_id, sender: sender.clone(), output: None };
        // After a panic, the responder has reported it.
        let _ = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            let call = Operation::try_read_from_bytes(&[operation_code])
                .map_err(|_| {
                    Output::from_invalid_request(format!("operation {operation_code} is unknown"))
                })
                .and_then(|operation| start_call(session, operation, request));
            match call {
                Ok(call) => drop(runtime.spawn(async { responder.send_output(call.await) })),
                Err(error) => responder.send_output(error),
            }
        }));
        true
    }

    /// Returns `None` once the client is closed and every completion has been returned.
    pub(crate) fn wait_for_completion(&self) -> Option<CompletionWords> {
        self.receiver.recv().ok()
    }

    pub(crate) fn close_session(&self) {
        let executor = self.executor.write().unwrap_or_else(PoisonError::into_inner).take();
        let Some(Executor { runtime, session, .. }) = executor else { return };
        if let Some(session) = session.get() {
            runtime.block_on(session.log.get_client().close());
        }
        // This drops the remaining tasks, and does not wait for a name lookup.
        runtime.shutdown_background();
    }
}
