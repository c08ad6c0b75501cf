//! Keeps the child of a `fork` away from its parent's clients.
//!
//! The child has copies of their memory and sockets, but not their threads. A call would send the
//! parent's next request number with other content, or wait for a mutex whose holder does not exist, and
//! a drop would end the parent's session. So every entry point checks the process before it takes a lock.

use vsrlog_client_core::Execution;

use super::ClientError;

/// The process in which a value was created. A check costs one load, and no system call.
#[derive(Clone, Default)]
pub(super) struct OwnerProcess(forkguard::Guard);

impl OwnerProcess {
    /// Returns whether the caller runs in a child of that process.
    pub(super) fn is_inherited(&self) -> bool {
        self.0.clone().detected_fork()
    }

    /// Fails in a child, where a call has the outcome `execution`.
    pub(super) fn check_process(&self, execution: Execution) -> Result<(), ClientError> {
        if self.is_inherited() { Err(ClientError::Inherited { execution }) } else { Ok(()) }
    }
}
