//! Lets programs without a tokio runtime use the client.
//!
//! A client's tasks run on the runtime in which it was connected, or else on a thread of its own.
//! Its futures only wait for those tasks, so any executor can poll them, and so can [`Wait`].

use std::io;
use std::sync::Arc;

use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::oneshot;

/// Turns every async method of this crate into a blocking one.
///
/// ```
/// use vsrlog::{LogClient, PlainLog, Wait, testing::TestCluster};
///
/// let cluster = TestCluster::start(3, PlainLog::default)?;
/// let log = LogClient::connect(cluster.get_config()).wait()?;
/// let position = log.append("hello").wait()?;
/// assert_eq!(log.subscribe(position).next_record().wait()?.body, "hello");
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub trait Wait: Future + Sized {
    /// Blocks the calling thread until the future is complete.
    ///
    /// # Panics
    ///
    /// In an async task of a tokio runtime, where blocking could stop the client. Use `.await`.
    fn wait(self) -> Self::Output {
        thread_local! {
            static EXECUTOR: Runtime = (Builder::new_current_thread().name(EXECUTOR_NAME).build())
                .expect("a runtime without drivers needs no resources");
        }
        EXECUTOR.with(|executor| executor.block_on(self))
    }
}

impl<F: Future> Wait for F {}

/// Marks the runtime of [`Wait`], which has no drivers and runs only during a call.
const EXECUTOR_NAME: &str = "vsrlog-wait";

/// The runtime of a client's tasks.
#[derive(Clone)]
pub(super) struct ClientRuntime {
    pub(super) handle: Handle,
    /// Dropping the last clone ends the client's own thread.
    _stop_sender: Option<Arc<oneshot::Sender<()>>>,
}

impl ClientRuntime {
    /// Returns the application's runtime, if the caller runs in one.
    pub(super) fn find_current() -> Option<Self> {
        let handle =
            Handle::try_current().ok().filter(|handle| handle.name() != Some(EXECUTOR_NAME))?;
        Some(Self { handle, _stop_sender: None })
    }

    pub(super) fn start_thread() -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (handle, (stop_sender, stop_receiver)) = (runtime.handle().clone(), oneshot::channel());
        std::thread::Builder::new().name("vsr-client".to_owned()).spawn(move || {
            let _ = runtime.block_on(stop_receiver);
            // Lets the transport tell the replicas that its connections are closed.
            runtime.block_on(tokio::task::yield_now());
        })?;
        Ok(Self { handle, _stop_sender: Some(Arc::new(stop_sender)) })
    }

    /// Waits for `future`, for at most `timeout`, in whatever executor the caller uses.
    pub(super) fn limit_time<F: Future>(
        &self,
        timeout: std::time::Duration,
        future: F,
    ) -> tokio::time::Timeout<F> {
        let _guard = self.handle.enter();
        tokio::time::timeout(timeout, future)
    }
}
