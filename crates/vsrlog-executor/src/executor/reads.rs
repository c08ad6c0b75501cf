//! Answers queries: on the executor's thread, or in a job that another thread runs.
//!
//! A job may wait for a disk, a peer or an archive, so a client may repeat its read meanwhile. The
//! answer to any attempt is linearizable, so a read that has a job gets no second one.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use vsrlog_checkpoint::checkpoint::{CheckpointError, ChunkStore};
use vsrlog_format::entry::{Body, MAX_PAYLOAD_SIZE};
use vsrlog_format::message::{Payload, ReadReply, Rejection, RejectionReason};
use vsrlog_format::timeline::TimelineId;
use vsrlog_format::types::{ClientIdentity, ConnectionId, OpNumber, SessionId};

use super::replies::ClientSender;
use super::{Executor, ExecutorEvent, ExecutorOutput};
use crate::state_machine::{ReadAnswer, ReadJob, StateMachine};

/// The unfinished jobs of one connection. Further reads that need one are refused.
const MAX_CONNECTION_JOB_COUNT: usize = 64;
/// The same for all connections together. Each may have only as many as remain free.
const MAX_JOB_COUNT: usize = 1024;

/// The reads that have an unfinished job.
#[derive(Debug, Default)]
pub(super) struct PendingJobs {
    read_ids: BTreeMap<ConnectionId, BTreeSet<u64>>,
    job_count: usize,
}

fn lock_jobs(jobs: &Mutex<PendingJobs>) -> MutexGuard<'_, PendingJobs> {
    jobs.lock().unwrap_or_else(PoisonError::into_inner)
}

enum Insertion {
    Inserted,
    Duplicate,
    LimitReached,
}

impl PendingJobs {
    fn insert_read(&mut self, read: &ReadRoute) -> Insertion {
        let ids = self.read_ids.get(&read.connection);
        if ids.is_some_and(|ids| ids.contains(&read.read_id)) {
            return Insertion::Duplicate;
        }
        let own_count = ids.map_or(0, BTreeSet::len);
        if own_count >= MAX_CONNECTION_JOB_COUNT || self.job_count + own_count >= MAX_JOB_COUNT {
            return Insertion::LimitReached;
        }
        self.read_ids.entry(read.connection).or_default().insert(read.read_id);
        self.job_count += 1;
        Insertion::Inserted
    }

    fn remove_read(&mut self, read: &ReadRoute) {
        let ids = self.read_ids.get_mut(&read.connection).expect("the read has a job");
        ids.remove(&read.read_id);
        if ids.is_empty() {
            self.read_ids.remove(&read.connection);
        }
        self.job_count -= 1;
    }
}

/// What the answer to a read needs, apart from its result.
#[derive(Clone, Copy, Debug)]
pub(super) struct ReadRoute {
    sender: ClientSender,
    connection: ConnectionId,
    read_id: u64,
    query_bytes: usize,
    /// The last op of the state that answers.
    op: OpNumber,
    timeline: TimelineId,
}

impl ReadRoute {
    pub(super) fn send_result(
        &self,
        result: Result<Vec<u8>, RejectionReason>,
        emit: &mut impl FnMut(ExecutorOutput),
    ) {
        let Self { read_id, op, timeline, .. } = *self;
        let reject =
            |reason| Payload::Rejection(Rejection { reason, session: SessionId(0), id: read_id });
        let payload = match result {
            Ok(answer) if answer.len() > MAX_PAYLOAD_SIZE => reject(RejectionReason::ReadTooLarge),
            Ok(answer) => {
                Payload::ReadReply(ReadReply::new(read_id, op, timeline), Body::new(answer))
            }
            Err(reason) => reject(reason),
        };
        emit(self.sender.address_payload(self.connection, payload));
        self.release_query(emit);
    }

    fn release_query(&self, emit: &mut impl FnMut(ExecutorOutput)) {
        let Self { connection, query_bytes, .. } = *self;
        emit(ExecutorOutput::Event(ExecutorEvent::ReadAnswered { connection, query_bytes }));
    }
}

/// A read whose answer a [`ReadJob`] computes. The host runs it on any thread but the executor's.
pub struct DeferredRead {
    route: ReadRoute,
    job: ReadJob,
    store: Arc<dyn ChunkStore>,
    pending_jobs: Arc<Mutex<PendingJobs>>,
}

impl DeferredRead {
    /// Returns the connection that asked.
    pub fn get_connection(&self) -> ConnectionId {
        self.route.connection
    }

    /// Returns the id that the client has given the read.
    pub fn get_read_id(&self) -> u64 {
        self.route.read_id
    }

    /// Returns the last op of the state that answers.
    pub fn get_op(&self) -> OpNumber {
        self.route.op
    }

    /// Runs the job, and passes the answer to `emit`. An error must stop the replica.
    pub fn run_job(self, emit: &mut impl FnMut(ExecutorOutput)) -> Result<(), String> {
        let result = match (self.job)() {
            Err(CheckpointError::Fatal(message)) => return Err(message),
            Err(CheckpointError::Unavailable(id)) if self.store.is_lost(id) => {
                Err(RejectionReason::DataDamaged)
            }
            result => result.map_err(|_| RejectionReason::ReadUnavailable),
        };
        lock_jobs(&self.pending_jobs).remove_read(&self.route);
        self.route.send_result(result, emit);
        Ok(())
    }

    /// Tells the client that the read has waited for too long, instead of running the job.
    pub fn expire_job(self, emit: &mut impl FnMut(ExecutorOutput)) {
        lock_jobs(&self.pending_jobs).remove_read(&self.route);
        self.route.send_result(Err(RejectionReason::ReadUnavailable), emit);
    }
}

impl fmt::Debug for DeferredRead {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("DeferredRead").field(&self.route).finish()
    }
}

impl<S: StateMachine> Executor<S> {
    /// Takes the place of an [`ExecutorCommand::Read`](super::ExecutorCommand) that the host has held back
    /// and will not pass on. A host may let any command overtake a read, except `Restore`.
    pub fn expire_read(
        &self,
        connection: ConnectionId,
        read_id: u64,
        query: &[u8],
        emit: &mut impl FnMut(ExecutorOutput),
    ) {
        let route = self.route_read(connection, read_id, query);
        route.send_result(Err(RejectionReason::ReadUnavailable), emit);
    }

    pub(super) fn route_read(
        &self,
        connection: ConnectionId,
        read_id: u64,
        query: &[u8],
    ) -> ReadRoute {
        let (sender, op) = (self.get_client_sender(), self.state.applied.op);
        let timeline = self.state.get_timeline(op);
        ReadRoute { sender, connection, read_id, query_bytes: query.len(), op, timeline }
    }

    fn evaluate_query(
        &mut self,
        caller: ClientIdentity,
        query: &[u8],
    ) -> Result<ReadAnswer, CheckpointError> {
        let Self { state, state_machine, checkpoint, .. } = self;
        Ok(if let Some(answer) = state.timelines.answer_query(query) {
            ReadAnswer::Ready(answer)
        } else if let Some(answer) = state.revoked_keys.answer_query(query) {
            ReadAnswer::Ready(answer)
        } else if let Some(answer) = state_machine.read_restricted(caller, query, checkpoint)? {
            answer
        } else if let Some(job) = state_machine.defer_read(query, checkpoint)? {
            ReadAnswer::Deferred(job)
        } else {
            state_machine.prefetch_query(query, checkpoint)?;
            ReadAnswer::Ready(state_machine.read(query))
        })
    }

    pub(super) fn answer_read(
        &mut self,
        route: ReadRoute,
        caller: ClientIdentity,
        query: &[u8],
        emit: &mut impl FnMut(ExecutorOutput),
    ) -> Result<(), CheckpointError> {
        let job = match self.evaluate_query(caller, query)? {
            ReadAnswer::Deferred(job) => job,
            ReadAnswer::Ready(answer) => {
                route.send_result(Ok(answer), emit);
                return Ok(());
            }
        };
        // The lock is released before `emit`, which may run the job.
        let insertion = lock_jobs(&self.pending_jobs).insert_read(&route);
        match insertion {
            Insertion::Inserted => {
                let pending_jobs = Arc::clone(&self.pending_jobs);
                let store = Arc::clone(&self.checkpoint.store);
                emit(ExecutorOutput::RunRead(DeferredRead { route, job, store, pending_jobs }));
            }
            Insertion::Duplicate => route.release_query(emit),
            Insertion::LimitReached => {
                route.send_result(Err(RejectionReason::ReadUnavailable), emit)
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use vsrlog_checkpoint::checkpoint::{Checkpoint, MemoryChunkStore, Snapshot, capture_value};
    use vsrlog_format::types::ReplicaId;

    use super::*;
    use crate::ExecutorCommand;
    use crate::state_machine::ApplyContext;

    struct DeferringMachine;

    impl StateMachine for DeferringMachine {
        fn get_name() -> &'static str {
            "deferring-machine"
        }

        fn apply(&mut self, _: &ApplyContext, _: &[u8]) -> Vec<u8> {
            Vec::new()
        }

        fn read(&self, _: &[u8]) -> Vec<u8> {
            unreachable!("every read is deferred")
        }

        fn capture(&mut self) -> Box<dyn Snapshot> {
            capture_value(())
        }

        fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
            checkpoint.read_value()
        }

        fn defer_read(
            &mut self,
            _: &[u8],
            _: &Checkpoint,
        ) -> Result<Option<ReadJob>, CheckpointError> {
            Ok(Some(Box::new(|| Ok(Vec::new()))))
        }
    }

    #[test]
    fn jobs_are_bounded_and_not_duplicated() {
        let store = Arc::new(MemoryChunkStore::default());
        let mut executor = Executor::new(ReplicaId(0), DeferringMachine, store);
        let mut send_read = |connection: usize, read_id: usize| {
            let (connection, read_id) = (ConnectionId(connection as u64), read_id as u64);
            let command = ExecutorCommand::Read {
                connection,
                caller: ClientIdentity::READER,
                read_id,
                query: Bytes::new(),
            };
            let mut outputs = Vec::new();
            executor.handle_command(command, &mut |output| outputs.push(output));
            outputs
        };
        let is_refusal = |outputs: Vec<_>| {
            matches!(&outputs[..], [ExecutorOutput::SendToClient(_, message), _]
                if matches!(message.payload, Payload::Rejection(_)))
        };
        let mut jobs = Vec::new();
        let job_counts = [MAX_CONNECTION_JOB_COUNT; 15].into_iter().chain([32, 16, 8, 4, 2, 1, 1]);
        for (connection, job_count) in job_counts.enumerate() {
            jobs.extend((0..job_count).flat_map(|id| send_read(connection, id)));
            assert!(is_refusal(send_read(connection, job_count)));
        }
        assert_eq!(jobs.len(), MAX_JOB_COUNT);
        assert!(jobs.iter().all(|output| matches!(output, ExecutorOutput::RunRead(_))));
        assert!(is_refusal(send_read(MAX_JOB_COUNT, 0)));
        let duplicate_outputs = send_read(0, 0);
        assert!(
            matches!(duplicate_outputs[..], [ExecutorOutput::Event(_)]),
            "{duplicate_outputs:?}"
        );

        let ExecutorOutput::RunRead(first_job) = jobs.swap_remove(0) else { unreachable!() };
        first_job.run_job(&mut drop).unwrap();
        let Some(ExecutorOutput::RunRead(job)) = send_read(MAX_JOB_COUNT, 0).pop() else {
            panic!("a finished job leaves room for another")
        };
        job.expire_job(&mut drop);
        assert!(matches!(send_read(MAX_JOB_COUNT, 0)[..], [ExecutorOutput::RunRead(_)]));
    }
}
