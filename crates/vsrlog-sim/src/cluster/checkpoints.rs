//! The checkpointer and the chunk worker of a replica, and checkpoints in the scripting interface.

use std::collections::VecDeque;
use std::sync::Arc;

use vsrlog_checkpoint::checkpoint::{CheckpointDescriptor, CheckpointJob, Checkpointer};
use vsrlog_checkpoint::checkpoint::{ChunkCommand, ChunkId, ChunkStore, ChunkWorker};
use vsrlog_checkpoint::history_store::{HistoryWorker, HistoryWorkerId, TieredStore};
use vsrlog_core::FatalError;
use vsrlog_format::entry::EntryKind;
use vsrlog_format::operator::OperatorCommand;
use vsrlog_format::types::{OpNumber, ReplicaId};
use vsrlog_storage::{BLOCK_SIZE, CHUNK_FILE_NAME, Storage};

use super::Cluster;
use super::control::Stage;
use super::host::{FaultTrigger, Input, Task};
use crate::checker::bounds::check_bound;
use crate::network::{ClientId, Node};
use crate::state_machine::Nondeterminism;

/// The chunk commands that may be queued for each replica: those that serve a peer, or the
/// replica's own.
const MAX_CHUNK_COMMANDS_PER_REPLICA: usize = 128;

/// A call of the checkpointer.
pub(super) enum CheckpointerCommand {
    Write(CheckpointJob),
    Resume,
    Finish { job_id: u64, must_rewrite: bool },
}

/// The threads of one boot that use the chunk store besides the executor.
pub(super) struct Workers {
    checkpointer: Checkpointer,
    pub(super) jobs: VecDeque<CheckpointerCommand>,
    chunk_worker: ChunkWorker,
    pub(super) chunk_commands: VecDeque<ChunkCommand>,
    /// By worker.
    pub(super) history_workers: [HistoryWorker; HistoryWorkerId::ALL.len()],
}

impl Workers {
    pub(super) fn new(store: Arc<dyn ChunkStore>, tiers: &Arc<TieredStore>) -> Self {
        let (checkpointer, jobs, chunk_commands) = Default::default();
        let chunk_worker = ChunkWorker::new(store, Arc::clone(tiers));
        let history_workers = HistoryWorkerId::ALL.map(|_| HistoryWorker::new(Arc::clone(tiers)));
        Self { checkpointer, jobs, chunk_worker, chunk_commands, history_workers }
    }
}

impl Cluster {
    /// Returns the op of the last committed `Checkpoint` entry, or zero.
    pub fn get_checkpoint_op(&self) -> OpNumber {
        let mut log = self.get_committed_log().iter();
        log.rfind(|header| header.kind == EntryKind::Checkpoint).map_or(OpNumber(0), |last| last.op)
    }

    /// Commits requests until a new `Checkpoint` entry is committed, runs until `replicas` have
    /// saved that checkpoint or a later one, and returns its op. See
    /// [`ClusterOptions::with_checkpoints`](super::ClusterOptions::with_checkpoints).
    #[track_caller]
    pub fn commit_checkpoint(&mut self, client: ClientId, replicas: &[ReplicaId]) -> OpNumber {
        let previous_op = self.get_checkpoint_op();
        while self.get_checkpoint_op() == previous_op {
            self.commit_request(client);
            // A `Checkpoint` entry directly follows the request that makes it due.
            self.wait_until(|cluster| {
                cluster.find_primary().is_none_or(|replica| {
                    cluster.get_status(replica).head.op <= cluster.get_commit()
                })
            });
        }
        let op = self.get_checkpoint_op();
        self.wait_until(|cluster| {
            replicas.iter().all(|&replica| cluster.get_status(replica).checkpoint.head.op >= op)
        });
        op
    }

    /// Returns the chunks of `checkpoint`, those of its manifest included, in ascending order.
    pub fn list_checkpoint_chunks(&self, checkpoint: &CheckpointDescriptor) -> Vec<ChunkId> {
        self.protocol.checkpoints.iter_chunks(checkpoint).collect()
    }

    /// Returns the chunks in the store of the running `replica`, garbage included.
    #[track_caller]
    pub fn list_stored_chunks(&self, replica: ReplicaId) -> Vec<ChunkId> {
        self.hosts[replica.to_index()].get_process().storage.chunks.list_chunks()
    }

    /// Returns the chunks of the saved checkpoint of `replica` that it could not read after a
    /// restart, whether or not it knows that.
    pub fn list_damaged_chunks(&self, replica: ReplicaId) -> Vec<ChunkId> {
        let mut chunks = self.list_checkpoint_chunks(&self.protocol.get_saved_checkpoint(replica));
        if !chunks.is_empty() {
            let store = self.open_disk_copy(replica).chunks;
            chunks.retain(|&id| store.read_chunk(id).is_err());
        }
        chunks
    }

    /// Damages chunk `id` on the disk of `replica` and in its memory. Returns false if the disk lacks it.
    pub fn corrupt_chunk(&mut self, replica: ReplicaId, id: ChunkId) -> bool {
        let is_stored = self.corrupt_chunk_on_disk(replica, id);
        if is_stored && let Some(process) = &self.hosts[replica.to_index()].process {
            process.tiers.store.pin_chunk(id, "damaged".into());
        }
        is_stored
    }

    /// Inverts a bit of chunk `id` on the disk of `replica`. Returns false if it is not there.
    pub fn corrupt_chunk_on_disk(&mut self, replica: ReplicaId, id: ChunkId) -> bool {
        let blocks = match &self.hosts[replica.to_index()].process {
            Some(process) => process.storage.chunks.locate_chunk(id),
            None => self.open_disk_copy(replica).chunks.locate_chunk(id),
        };
        let Some(&block_index) = self.rng.choice(&blocks) else { return false };
        self.trace(Node::from(replica), format_args!("gets a damaged chunk {id}"));
        let offset = block_index as usize * BLOCK_SIZE + self.rng.usize(..BLOCK_SIZE);
        self.get_disk(replica).flip_bit(CHUNK_FILE_NAME, offset);
        true
    }

    /// Makes the state machine of `replica` nondeterministic or correct again, also across restarts.
    pub fn set_nondeterminism(&mut self, replica: ReplicaId, kind: Option<Nondeterminism>) {
        self.trace(Node::from(replica), format_args!("has the nondeterminism {kind:?}"));
        let deviation = kind.map(|kind| (kind, self.rng.u64(1..)));
        self.hosts[replica.to_index()].deviation.set(deviation);
    }

    /// Removes the checkpoint digest from all later heartbeats, so that replicas with differing states keep serving.
    pub fn hide_checkpoint_digests(&mut self) {
        self.hosts.iter_mut().for_each(|host| host.are_digests_hidden = true);
    }

    /// Sends the commands of one attempt of `keep-state` for `replica`, from the operator's client.
    pub fn send_keep_state(&mut self, replica: ReplicaId) {
        let operator = self.iter_clients().next().expect("the cluster has a client");
        self.send_operator_command(operator, replica, &OperatorCommand::KeepState);
        if let Some(primary) = self.find_primary() {
            self.send_operator_command(operator, primary, &OperatorCommand::TakeCheckpoint);
        }
    }

    /// Returns the error with which `replica` has stopped itself, unless it has booted since.
    pub fn find_fatal_error(&self, replica: ReplicaId) -> Option<&FatalError> {
        self.hosts[replica.to_index()].fatal_error.as_ref()
    }

    /// Returns whether the running `replica` gives replies that a correct one would not.
    pub(crate) fn has_divergent_state(&self, replica: ReplicaId) -> bool {
        self.hosts[replica.to_index()].get_process().executor.get_state_machine().is_divergent()
    }

    /// Returns whether the running `replica` has restored a checkpoint since its boot.
    pub(crate) fn has_restored(&self, replica: ReplicaId) -> bool {
        self.hosts[replica.to_index()].get_process().restored_op.0 > 0
    }

    fn open_disk_copy(&self, replica: ReplicaId) -> Storage {
        let host = &self.hosts[replica.to_index()];
        host.disk.open_copy(&host.identity, &self.options.storage)
    }

    pub(super) fn queue_job(&mut self, replica: ReplicaId, job: CheckpointerCommand) {
        let jobs = &mut self.get_process(replica).workers.jobs;
        jobs.push_back(job);
        if jobs.len() == 1 {
            self.schedule_work(replica, Stage::Checkpoint, Task::WriteCheckpoint);
        }
    }

    pub(super) fn queue_chunk_command(&mut self, replica: ReplicaId, command: ChunkCommand) {
        let limit = MAX_CHUNK_COMMANDS_PER_REPLICA * self.hosts.len();
        let commands = &mut self.get_process(replica).workers.chunk_commands;
        commands.push_back(command);
        check_bound("the chunk command queue", commands.len(), limit);
        if commands.len() == 1 {
            self.schedule_work(replica, Stage::Chunk, Task::PerformChunkCommand);
        }
    }

    /// Attempts the next job, and returns the report for the protocol thread.
    pub(super) fn write_checkpoint(&mut self, replica: ReplicaId) -> Option<Input> {
        let Workers { checkpointer, jobs, .. } = &mut self.get_process(replica).workers;
        let event = match jobs.pop_front()? {
            CheckpointerCommand::Write(job) => Some(checkpointer.handle_job(job)),
            CheckpointerCommand::Resume => checkpointer.resume_job(),
            CheckpointerCommand::Finish { job_id, must_rewrite } => {
                checkpointer.finish_job(job_id, must_rewrite)
            }
        };
        if !jobs.is_empty() {
            self.schedule_work(replica, Stage::Checkpoint, Task::WriteCheckpoint);
        }
        self.trace(Node::from(replica), format_args!("reports {event:?}"));
        self.fault_triggers.push((replica, FaultTrigger::WroteCheckpoint));
        event.map(Input::Checkpointer)
    }

    /// Performs the next chunk command, and returns the report for the protocol thread.
    pub(super) fn perform_chunk_command(&mut self, replica: ReplicaId) -> Option<Input> {
        let workers = &mut self.get_process(replica).workers;
        let command = workers.chunk_commands.pop_front()?;
        let fault_trigger = match command {
            ChunkCommand::Serve { .. } => Some(FaultTrigger::ServedChunk),
            ChunkCommand::Store { .. } => Some(FaultTrigger::StoredChunk),
            ChunkCommand::Collect { .. } => Some(FaultTrigger::CollectedChunks),
            _ => None,
        };
        let event = workers.chunk_worker.handle_command(command);
        if !workers.chunk_commands.is_empty() {
            self.schedule_work(replica, Stage::Chunk, Task::PerformChunkCommand);
        }
        self.trace(Node::from(replica), format_args!("reports {event:?}"));
        if fault_trigger == Some(FaultTrigger::CollectedChunks) {
            self.check_stored_chunks(replica);
        }
        self.fault_triggers.extend(fault_trigger.map(|fault_trigger| (replica, fault_trigger)));
        Some(Input::Chunk(event))
    }

    pub(super) fn check_stored_chunks(&self, replica: ReplicaId) {
        let host = &self.hosts[replica.to_index()];
        if !host.disk.may_have_lost_chunks() {
            let checkpoint = self.protocol.get_saved_checkpoint(replica);
            let store = &*host.get_process().storage.chunks;
            self.protocol.checkpoints.check_stored_chunks(replica, &checkpoint, store);
        }
    }

    /// Checks that the garbage of the saved checkpoint is gone when the next one is captured.
    pub(super) fn check_chunk_count(&self, replica: ReplicaId) {
        let has_checkpoint = self.protocol.get_saved_checkpoint(replica).find_manifest().is_some();
        if has_checkpoint && !self.get_disk(replica).may_have_lost_chunks() {
            let chunk_count = self.list_stored_chunks(replica).len();
            self.protocol.checkpoints.check_chunk_count(chunk_count, self.hosts.len());
        }
    }

    /// Stops `replica`, which needs a reason: a failed device, results that are really wrong, its
    /// removal or an old binary.
    pub(super) fn stop_replica(&mut self, replica: ReplicaId, error: FatalError) {
        let (name, host) = (Node::from(replica), &self.hosts[replica.to_index()]);
        let is_justified = match error {
            FatalError::Diverged(_) | FatalError::ReplayMismatch(_) => self.may_be_refuted(replica),
            FatalError::Removed { epoch } => {
                self.coverage.record_mark("host: Removed");
                !self.protocol.log.epochs.get_membership(epoch).contains(replica)
            }
            FatalError::FailedOver { epoch } => {
                let promoted_epoch =
                    self.protocol.log.epochs.get_membership(epoch).find_promoted_epoch();
                let region = self.get_status(replica).membership.find_far_region();
                promoted_epoch.is_some()
                    && region.is_none_or(|region| {
                        Some(region.attach_epoch) != promoted_epoch
                            || !region.replicas.contains(replica)
                    })
            }
            FatalError::UnsupportedVersion(_) => {
                self.coverage.record_mark("host: UnsupportedVersion");
                self.get_status(replica).supported_version < self.get_membership().get_version()
            }
            FatalError::Inconsistent(_) | FatalError::Replaced => false,
            _ => host.disk.get_failure_count() > host.get_process().initial_failure_count,
        };
        assert!(is_justified, "{name} is healthy, but stops: {error}");
        self.trace(name, format_args!("stops: {error}"));
        self.kill_replica(replica);
        self.hosts[replica.to_index()].fatal_error = Some(error);
    }
}
