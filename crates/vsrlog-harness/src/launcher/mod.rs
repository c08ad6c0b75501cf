//! Runs the replicas of a cluster as child processes on this machine, and leaves nothing behind.
//!
//! [`ReplicaProcesses`] knows only command lines and log files, so it serves any application.
//! [`TemporaryDirectory`] holds their data.

mod guard;
mod processes;
mod resources;

pub use guard::{ProcessGroup, TemporaryDirectory};
pub use processes::{ReplicaProcesses, UnexpectedExit};
pub use resources::{GIB, check_free_resources, get_disk_usage_bytes, is_in_memory};

/// Returns a future that completes at the first SIGINT or SIGTERM after this call. These
/// signals no longer end the process. Must be called within a tokio runtime.
pub fn watch_termination_signals() -> std::io::Result<impl Future<Output = ()>> {
    use tokio::signal::unix::{SignalKind, signal};
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
