//! The threads that run deferred reads. Connections take turns, and each occupies at most a third of the
//! threads, so that a client whose reads wait for an archive does not hold back the others.

use std::collections::{BTreeMap, VecDeque};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use crossbeam_channel::{Receiver, Sender, select, unbounded};
use vsrlog_core::types::ConnectionId;
use vsrlog_core::{DeferredRead, ExecutorOutput, FatalError};
use vsrlog_transport::ThreadClass;

use super::ReplicaError;
use super::lifecycle::{Lifecycle, ThreadGroup, describe_panic};
use super::local_clients::ClientOutput;
use super::protocol_host::Event;
use super::protocol_runner::ProtocolRunner;

/// They mostly wait for I/O, so their number does not follow the processors.
const THREAD_COUNT: usize = 12;
/// So many may wait for peers or the archive. A further read that needs them fails, and its client repeats
/// it. The other threads keep the local history readable, however many clients wait for a hung archive.
pub(super) const MAX_REMOTE_THREAD_COUNT: usize = THREAD_COUNT - 4;
const MAX_CONNECTION_THREAD_COUNT: usize = MAX_REMOTE_THREAD_COUNT / 2;

#[derive(Default)]
struct ConnectionReads {
    /// Those in the channel or running.
    started_count: usize,
    waiting: VecDeque<DeferredRead>,
}

/// The executor bounds the number of reads.
pub(super) struct QueryPool {
    connections: Mutex<BTreeMap<ConnectionId, ConnectionReads>>,
    sender: Sender<DeferredRead>,
}

impl QueryPool {
    pub(super) fn start_threads(
        threads: &mut ThreadGroup,
        clients: &ClientOutput,
        protocol: &Arc<ProtocolRunner>,
    ) -> Result<Arc<Self>, ReplicaError> {
        let (clients, protocol) = (clients.clone(), Arc::clone(protocol));
        let emit = move |output| match output {
            ExecutorOutput::SendToClient(connection, message) => {
                drop(clients.queue_message(connection, message));
            }
            ExecutorOutput::Event(event) => protocol.send_event(Event::Executor(event)),
            _ => unreachable!("a deferred read yields {output:?}"),
        };
        let (sender, receiver) = unbounded();
        let pool = Arc::new(Self { connections: Mutex::default(), sender });
        for index in 0..THREAD_COUNT {
            let (pool, receiver, emit) = (Arc::clone(&pool), receiver.clone(), emit.clone());
            threads.spawn_thread(&format!("query{index}"), ThreadClass::Background, move |it| {
                pool.run_reads(it, &receiver, emit)
            })?;
        }
        Ok(pool)
    }

    pub(super) fn queue_read(&self, read: DeferredRead) {
        let mut connections = self.lock_connections();
        let reads = connections.entry(read.get_connection()).or_default();
        if reads.started_count < MAX_CONNECTION_THREAD_COUNT {
            reads.started_count += 1;
            let _ = self.sender.send(read);
        } else {
            reads.waiting.push_back(read);
        }
    }

    fn finish_read(&self, connection: ConnectionId) {
        let mut connections = self.lock_connections();
        let reads = connections.get_mut(&connection).expect("the connection had a running read");
        match reads.waiting.pop_front() {
            Some(read) => drop(self.sender.send(read)),
            None if reads.started_count > 1 => reads.started_count -= 1,
            None => drop(connections.remove(&connection)),
        }
    }

    fn run_reads(
        &self,
        lifecycle: &Lifecycle,
        receiver: &Receiver<DeferredRead>,
        mut emit: impl FnMut(ExecutorOutput),
    ) -> Result<(), ReplicaError> {
        while !lifecycle.is_stopping() {
            let read = select! {
                recv(receiver) -> read => read.expect("the pool has a sender"),
                recv(lifecycle.get_stop_signal()) -> _ => break,
            };
            let (connection, op) = (read.get_connection(), read.get_op());
            let result = catch_unwind(AssertUnwindSafe(|| read.run_job(&mut emit)));
            let result = result.map_err(|panic| ReplicaError::StateMachinePanic {
                method: "the job of StateMachine::defer_read",
                op,
                message: describe_panic(&*panic),
            })?;
            // During a stop, the reads of a job fail with a fatal error.
            if let Err(message) = result
                && !lifecycle.is_stopping()
            {
                return Err(ReplicaError::Fatal(FatalError::Checkpoint(message)));
            }
            self.finish_read(connection);
        }
        Ok(())
    }

    fn lock_connections(&self) -> MutexGuard<'_, BTreeMap<ConnectionId, ConnectionReads>> {
        self.connections.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
