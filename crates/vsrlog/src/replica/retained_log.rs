//! Verifies the log before the checkpoint, which a starting replica skips because it does not need it.
//!
//! The scan begins after the replay, or earlier if a peer or a subscriber asks for those ops. Their
//! reads wait on this thread, so that they delay no others.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use vsrlog_core::storage::ReadCommand;
use vsrlog_core::types::OpNumber;
use vsrlog_storage::{LogReader, StorageError};

use super::lifecycle::Lifecycle;
use super::paced_disk::PacedDisk;
use super::protocol_host::Event;
use super::protocol_runner::ProtocolRunner;
use super::shared_status::SharedStatus;

const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct RetainedLogScan {
    pub(super) reader: LogReader,
    pub(super) disk: PacedDisk,
    pub(super) status: Arc<SharedStatus>,
    /// The replay ends at this op.
    pub(super) stored_commit: OpNumber,
}

impl RetainedLogScan {
    /// Finishes the scan and performs the `commands` that need it. It ends with the reader's thread.
    pub(super) fn run_scan(
        mut self,
        lifecycle: &Lifecycle,
        commands: &Receiver<ReadCommand>,
        protocol: &ProtocolRunner,
    ) -> Result<(), StorageError> {
        let first_command = loop {
            match commands.recv_timeout(STATUS_POLL_INTERVAL) {
                Ok(command) => break Some(command),
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
                Err(_) if self.status.get_status().applied_op >= self.stored_commit => break None,
                Err(_) => {}
            }
        };
        let result = self.reader.finish_scan(&self.disk);
        if lifecycle.is_stopping() {
            return Ok(());
        }
        result?.into_iter().for_each(|ops| protocol.send_event(Event::LogDamaged(ops)));
        for command in first_command.into_iter().chain(commands) {
            protocol
                .send_event(Event::ReadCompleted(command.id, self.reader.read_entries(&command)?));
        }
        Ok(())
    }
}
