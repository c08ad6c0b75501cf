//! Verifies the log before the checkpoint, which a starting replica skips because it does not need it.
//!
//! The scan begins after the replay, or earlier if a peer or a subscriber asks for those ops. Their
//! reads wait on this thread, so that they delay no others.

use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use vsrlog_format::storage::ReadCommand;
use vsrlog_format::types::OpNumber;
use vsrlog_storage::{LogReader, StorageError};
use vsrlog_transport::{PoolOptions, ThreadClass};

use super::ReplicaError;
use super::lifecycle::Lifecycle;
use super::paced_disk::PacedDisk;
use super::protocol_host::Event;
use super::protocol_runner::ProtocolRunner;
use super::shared_status::SharedStatus;
use super::task_group::{TaskGroup, TaskPool};

const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(100);
const IDLE_TIMEOUT: Duration = Duration::from_millis(500);

pub(super) struct RetainedLogScan {
    pub(super) reader: LogReader,
    pub(super) disk: PacedDisk,
    pub(super) status: Arc<SharedStatus>,
    /// The replay ends at this op.
    pub(super) stored_commit: OpNumber,
}

impl RetainedLogScan {
    /// Starts the scan in `threads`, and returns the queue for the reads that need it.
    pub(super) fn start_scan(
        self,
        threads: &mut TaskGroup,
        protocol: &Arc<ProtocolRunner>,
    ) -> Result<ScanQueue, ReplicaError> {
        let options = PoolOptions::new("scan", ThreadClass::Compute, 1);
        let thread = threads.create_pool(options.with_idle_timeout(IDLE_TIMEOUT))?;
        let (demand_sender, demand) = sync_channel(1);
        let (reader, runner) = (Arc::new(Mutex::new(self.reader.clone())), Arc::clone(protocol));
        thread.queue_task(move |lifecycle| {
            (self.run_scan(lifecycle, &demand, &runner))
                .map_err(|cause| lifecycle.convert_storage_error(cause))
        });
        Ok(ScanQueue { thread, demand_sender, reader, protocol: Arc::clone(protocol) })
    }

    /// Scans after the replay or the first `demand`. It ends with the reader's thread.
    fn run_scan(
        self,
        lifecycle: &Lifecycle,
        demand: &Receiver<()>,
        protocol: &ProtocolRunner,
    ) -> Result<(), StorageError> {
        // Each waiting scan holds a thread, and most groups of a starting node have nothing to scan.
        while self.reader.has_unscanned_ops() {
            match demand.recv_timeout(STATUS_POLL_INTERVAL) {
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
                Err(_) if self.status.get_status().applied_op < self.stored_commit => {}
                _ => break,
            }
        }
        let result = self.reader.finish_scan(&self.disk);
        if !lifecycle.is_stopping() {
            result?.into_iter().for_each(|ops| protocol.send_event(Event::LogDamaged(ops)));
        }
        Ok(())
    }
}

/// Performs reads in order, after the scan.
pub(super) struct ScanQueue {
    thread: TaskPool,
    demand_sender: SyncSender<()>,
    reader: Arc<Mutex<LogReader>>,
    protocol: Arc<ProtocolRunner>,
}

impl ScanQueue {
    pub(super) fn queue_read(&self, command: ReadCommand) {
        // This fails if the scan has already begun.
        let _ = self.demand_sender.try_send(());
        let (reader, protocol) = (Arc::clone(&self.reader), Arc::clone(&self.protocol));
        self.thread.queue_task(move |lifecycle| {
            if !lifecycle.is_stopping() {
                let result =
                    reader.lock().expect("a panic stops the replica").read_entries(&command);
                let outcome = result.map_err(|cause| lifecycle.convert_storage_error(cause))?;
                protocol.send_event(Event::ReadCompleted(command.id, outcome));
            }
            Ok(())
        });
    }
}
