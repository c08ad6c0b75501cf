//! One replica with its real storage, executor and workers, each of which finishes its work at once.

use std::collections::VecDeque;
use std::sync::Arc;

use vsrlog_checkpoint::checkpoint::{Checkpoint, CheckpointError, Snapshot, capture_value};
use vsrlog_checkpoint::checkpoint::{Checkpointer, ChunkWorker};
use vsrlog_checkpoint::history_store::TieredStore;
use vsrlog_core::Action;
use vsrlog_core::{Now, ProtocolConfig, Replica, ReplicaOptions};
use vsrlog_executor::state_machine::{ApplyContext, StateMachine};
use vsrlog_executor::{Executor, ExecutorCommand, ExecutorOutput};
use vsrlog_format::message::Message;
use vsrlog_format::quorum::{INITIAL_VERSION, Membership};
use vsrlog_format::storage::DurableState;
use vsrlog_format::types::{BootId, ClusterId, Epoch, ReplicaId};
use vsrlog_storage::memory_disk::MemoryDisk;
use vsrlog_storage::{ReplicaIdentity, Storage, StorageError, StorageOptions, format_directory};

pub(crate) const CLUSTER: ClusterId = ClusterId([7; 16]);
pub(crate) const REPLICA_COUNT: usize = 3;
/// More actions than this without a new event mean that the replica never finishes a step.
const MAX_ACTION_COUNT: usize = 100_000;

/// Counts the bytes of all requests, and answers each with itself.
#[derive(Default)]
pub(crate) struct ByteCounter(u64);

impl StateMachine for ByteCounter {
    fn get_name() -> &'static str {
        "byte-counter"
    }

    fn apply(&mut self, _: &ApplyContext, request: &[u8]) -> Vec<u8> {
        self.0 += request.len() as u64;
        request.to_vec()
    }

    fn read(&self, _: &[u8]) -> Vec<u8> {
        self.0.to_le_bytes().to_vec()
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        capture_value(self.0)
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        checkpoint.read_value().map(|count| self.0 = count)
    }
}

pub(crate) fn create_membership() -> Membership {
    Membership::new(Epoch(0), (0..REPLICA_COUNT as u8).collect()).unwrap()
}

fn create_identity(replica: ReplicaId) -> ReplicaIdentity {
    ReplicaIdentity { cluster: CLUSTER, replica, membership: create_membership() }
}

/// Returns the disk of a new replica, or of one that has lost its data if `is_empty`.
pub(crate) fn format_disk(replica: ReplicaId, is_empty: bool) -> Arc<MemoryDisk> {
    let disk = Arc::new(MemoryDisk::new(1));
    let state = DurableState { is_empty, ..DurableState::default() };
    format_directory(&*disk, &create_identity(replica), state).unwrap();
    disk
}

/// A replica has ended with a typed error, which is a correct response to a peer that lies.
pub(crate) struct Stopped;

impl From<StorageError> for Stopped {
    fn from(_: StorageError) -> Self {
        Self
    }
}

/// A message and its next hop, which is [`CLIENT`](vsrlog_format::message::CLIENT) for a client.
pub(crate) type Packet = (ReplicaId, Message);

pub(crate) struct Host {
    pub(crate) replica: Replica,
    storage: Storage,
    executor: Executor<ByteCounter>,
    checkpointer: Checkpointer,
    chunk_worker: ChunkWorker,
}

impl Host {
    pub(crate) fn boot(id: ReplicaId, disk: &Arc<MemoryDisk>, now: Now) -> Result<Self, Stopped> {
        // A few dozen ops then take checkpoints, trim the log and transfer the state.
        let config = ProtocolConfig {
            heartbeat_interval_ms: 20,
            suspicion_timeout_ms: 60,
            session_timeout_ms: 600,
            checkpoint_interval_bytes: 1000,
            log_cache_bytes: 500,
            max_history_views: 2,
            ..ProtocolConfig::default()
        };
        let options = StorageOptions {
            reserve_margin: 16 << 10,
            segment_size: 16 << 10,
            spare_segment_count: 1,
            log_retention: 0,
            salt: Some(1),
            ..Default::default()
        };
        let storage = Storage::open(disk.clone(), &create_identity(id), &options)?;
        let tiers = TieredStore::open(storage.chunks.clone(), storage.segments.clone(), None);
        let tiers = Arc::new(tiers.expect("the disk has no faults"));
        let executor = Executor::new(id, ByteCounter::default(), storage.chunks.clone());
        let options = ReplicaOptions {
            id,
            membership: storage.membership.clone(),
            address: None,
            configured_replicas: Default::default(),
            state_machine_version: INITIAL_VERSION,
            request_validator: None,
            memory_estimator: Default::default(),
            frees_space: |_| true,
            config,
            boot_id: BootId(now.monotonic.0 + 1),
            trust_disk: false,
            restart_record: None,
        };
        Ok(Self {
            replica: Replica::new(options, storage.stored_state.clone(), now),
            chunk_worker: ChunkWorker::new(tiers.clone(), tiers),
            checkpointer: Checkpointer::default(),
            storage,
            executor,
        })
    }

    /// Performs every action, and appends the messages to `packets`.
    pub(crate) fn perform_actions(
        &mut self,
        packets: &mut VecDeque<Packet>,
    ) -> Result<(), Stopped> {
        for _ in 0..MAX_ACTION_COUNT {
            let Some(action) = self.replica.poll_action() else {
                // The status is derived from what peers have sent, too.
                self.replica.get_status();
                return Ok(());
            };
            self.perform_action(action, packets)?;
        }
        panic!("the replica yields actions without end: {:?}", self.replica.get_status());
    }

    fn perform_action(
        &mut self,
        action: Action,
        packets: &mut VecDeque<Packet>,
    ) -> Result<(), Stopped> {
        let Self { replica, storage, checkpointer, chunk_worker, .. } = self;
        match action {
            Action::SendToReplica(next_hop, message) => packets.push_back((next_hop, message)),
            Action::SendToClient(_, message) | Action::SendToAllClients(message) => {
                packets.push_back((message.receiver, message));
            }
            Action::Write(command) => {
                let (id, mut queue) = (command.id, VecDeque::from([command]));
                while storage.writer.write_batch(&mut queue)?.is_none() {}
                storage.preparer.run_step()?;
                replica.handle_write_completed(id);
                replica.handle_log_trimmed(storage.writer.get_trimmed_op());
            }
            Action::Read(command) => {
                replica.handle_read_completed(command.id, storage.reader.read_entries(&command)?);
            }
            Action::Execute(command) => self.run_executor(command, packets),
            Action::Chunk(command) => {
                replica.handle_chunk_event(chunk_worker.handle_command(command))
            }
            Action::ResumeCheckpointer => {
                checkpointer
                    .resume_job()
                    .into_iter()
                    .for_each(|event| replica.handle_checkpointer_event(event));
            }
            Action::FinishCheckpointJob { job_id, must_rewrite } => {
                let event = checkpointer.finish_job(job_id, must_rewrite);
                event.into_iter().for_each(|event| replica.handle_checkpointer_event(event));
            }
            Action::Stop(_) => return Err(Stopped),
            _ => {}
        }
        Ok(())
    }

    fn run_executor(&mut self, command: ExecutorCommand, packets: &mut VecDeque<Packet>) {
        let Self { replica, executor, checkpointer, .. } = self;
        executor.handle_command(command, &mut |output| match output {
            ExecutorOutput::SendToClient(_, message) => {
                packets.push_back((message.receiver, message))
            }
            ExecutorOutput::WriteCheckpoint(job) => {
                replica.handle_checkpointer_event(checkpointer.handle_job(job));
            }
            ExecutorOutput::Event(event) => replica.handle_executor_event(event),
            ExecutorOutput::RunRead(_) | ExecutorOutput::RunPrefetch(_) => {
                unreachable!("the state machine defers no read")
            }
        });
    }
}
