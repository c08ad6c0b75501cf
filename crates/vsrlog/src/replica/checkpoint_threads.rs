//! The background threads of checkpoints: one writes snapshots, one serves, stores, scrubs and frees
//! chunks, and several keep the history. They are separate so that neither a paced checkpoint nor a slow
//! archive delays a repair.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::mpsc::UnboundedReceiver;
use vsrlog_checkpoint::checkpoint::{
    CheckpointJob, Checkpointer, ChunkCommand, ChunkStore, ChunkWorker,
};
use vsrlog_checkpoint::history_store::{
    ChunkIdExt, HistoryCommand, HistoryWorker, HistoryWorkerId, TieredStore,
};
use vsrlog_format::types::OpNumber;
use vsrlog_transport::{PoolOptions, ThreadClass};

use super::ReplicaError;
use super::chunks::{DiskLoad, Pacer};
use super::lifecycle::{Lifecycle, describe_panic};
use super::protocol_host::Event;
use super::protocol_runner::ProtocolRunner;
use super::task_group::{TaskGroup, TaskPool};

/// No request waits for a worker, so a start of its thread costs no latency.
const HISTORY_IDLE_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) enum CheckpointerCommand {
    Write(CheckpointJob),
    Resume,
    Finish { job_id: u64, must_rewrite: bool },
}

pub(super) async fn run_checkpointer(
    lifecycle: &Lifecycle,
    mut commands: UnboundedReceiver<CheckpointerCommand>,
    protocol: &ProtocolRunner,
) -> Result<(), ReplicaError> {
    let mut checkpointer = Checkpointer::default();
    let mut op = OpNumber(0);
    while let Some(command) = commands.recv().await
        && !lifecycle.is_stopping()
    {
        let event = catch_unwind(AssertUnwindSafe(|| match command {
            CheckpointerCommand::Write(job) => {
                op = job.get_op();
                Some(checkpointer.handle_job(job))
            }
            CheckpointerCommand::Resume => checkpointer.resume_job(),
            CheckpointerCommand::Finish { job_id, must_rewrite } => {
                checkpointer.finish_job(job_id, must_rewrite)
            }
        }));
        let event = event.map_err(|panic| ReplicaError::StateMachinePanic {
            method: "Snapshot::write_to",
            op,
            message: describe_panic(&*panic),
        })?;
        if let Some(event) = event {
            protocol.send_event(Event::Checkpointer(event));
        }
    }
    Ok(())
}

/// The core bounds the queue, and its windows keep the wait behind paced commands short.
pub(super) async fn run_chunk_worker(
    lifecycle: &Lifecycle,
    store: &Arc<TieredStore>,
    mut pacer: Pacer,
    mut commands: UnboundedReceiver<ChunkCommand>,
    protocol: &ProtocolRunner,
) {
    let mut worker = ChunkWorker::new(Arc::clone(store) as _, Arc::clone(store));
    while let Some(command) = commands.recv().await
        && !lifecycle.is_stopping()
    {
        match &command {
            ChunkCommand::Serve { id, .. } if id.is_block_range() || store.contains_chunk(*id) => {
                pacer.wait_for_budget(lifecycle, id.size as usize);
            }
            ChunkCommand::Store { bytes, .. } => pacer.wait_for_budget(lifecycle, bytes.len()),
            _ => {}
        }
        protocol.send_event(Event::Chunk(worker.handle_command(command)));
    }
}

/// Runs the commands of one history worker, which has at most one at a time.
pub(super) struct HistoryRunner {
    thread: TaskPool,
    /// With the pacers of its transfers and of its deletions.
    worker: Arc<Mutex<(HistoryWorker, Pacer, Pacer)>>,
    protocol: Arc<ProtocolRunner>,
}

impl HistoryRunner {
    pub(super) fn new(
        worker_id: HistoryWorkerId,
        threads: &mut TaskGroup,
        store: &Arc<TieredStore>,
        rate_mib_s: u64,
        disk_load: &Arc<DiskLoad>,
        protocol: &Arc<ProtocolRunner>,
    ) -> Result<Self, ReplicaError> {
        let name = if worker_id == HistoryWorkerId::Local { "history" } else { "archive" };
        let options = PoolOptions::new(name, ThreadClass::Background, 1);
        Ok(Self {
            thread: threads.create_pool(options.with_idle_timeout(HISTORY_IDLE_TIMEOUT))?,
            worker: Arc::new(Mutex::new((
                HistoryWorker::new(Arc::clone(store)),
                Pacer::new(rate_mib_s, disk_load),
                Pacer::for_deletions(rate_mib_s, disk_load),
            ))),
            protocol: Arc::clone(protocol),
        })
    }

    pub(super) fn queue_command(&self, command: HistoryCommand) {
        let (worker, protocol) = (Arc::clone(&self.worker), Arc::clone(&self.protocol));
        self.thread.queue_task(move |lifecycle| {
            let (worker, pacer, deletion_pacer) =
                &mut *worker.lock().expect("no command follows one that panicked");
            if !lifecycle.is_stopping() {
                let event = worker.handle_command(
                    &command,
                    &mut |byte_count| pacer.wait_for_budget(lifecycle, byte_count),
                    &mut |byte_count| deletion_pacer.wait_for_budget(lifecycle, byte_count),
                );
                protocol.send_event(Event::History(Box::new(event)));
            }
            Ok(())
        });
    }
}
