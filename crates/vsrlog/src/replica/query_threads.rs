//! The threads that run deferred reads. Connections get equal time, and each occupies at most a third of
//! the threads, so that a client whose reads wait for an archive does not hold back the others.
//!
//! A read goes to the idle thread with the lowest index. Each thread has a heap of its own, and the first
//! touch of a huge page stalls its core, so no more threads should ever work than the load needs.

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use crossbeam_channel::{Receiver, Sender, at, bounded, never, select};
use vsrlog_core::{DeferredRead, ExecutorOutput, FatalError};
use vsrlog_transport::ThreadClass;

use super::ReplicaError;
use super::client_output::ClientOutput;
use super::lifecycle::{Lifecycle, ThreadGroup, describe_panic};
use super::protocol_host::Event;
use super::protocol_runner::ProtocolRunner;
use super::read_progress::{ReadStage, StageGuard};
use super::read_queue::{ReadQueue, Turn};

/// They mostly wait for I/O, so their number does not follow the processors.
const THREAD_COUNT: usize = 12;
/// So many may wait for peers or the archive. A further read that needs them fails, and its client repeats
/// it. The other threads keep the local history readable, however many clients wait for a hung archive.
pub(super) const MAX_REMOTE_THREAD_COUNT: usize = THREAD_COUNT - 4;
const MAX_CONNECTION_THREAD_COUNT: usize = MAX_REMOTE_THREAD_COUNT / 2;

type QueuedRead = (DeferredRead, Option<StageGuard>);

#[derive(Default)]
struct State {
    reads: ReadQueue<QueuedRead>,
    idle_threads: BTreeSet<usize>,
}

/// The executor bounds the number of reads.
pub(super) struct QueryPool {
    state: Mutex<State>,
    /// By thread.
    wake_signals: Vec<(Sender<()>, Receiver<()>)>,
    clients: ClientOutput,
}

impl QueryPool {
    pub(super) fn start_threads(
        threads: &mut ThreadGroup,
        clients: &ClientOutput,
        protocol: &Arc<ProtocolRunner>,
    ) -> Result<Arc<Self>, ReplicaError> {
        let wake_signals = (0..THREAD_COUNT).map(|_| bounded(1)).collect();
        let pool =
            Arc::new(Self { state: Mutex::default(), wake_signals, clients: clients.clone() });
        for index in 0..THREAD_COUNT {
            let (pool, protocol) = (Arc::clone(&pool), Arc::clone(protocol));
            threads.spawn_thread(&format!("query{index}"), ThreadClass::Background, move |it| {
                pool.run_reads(it, index, &protocol)
            })?;
        }
        Ok(pool)
    }

    pub(super) fn queue_read(&self, read: DeferredRead) {
        let (connection, read_id) = (read.get_connection(), read.get_read_id());
        let stage = self.clients.read_progress.begin_stage(connection, read_id, ReadStage::Job);
        let mut state = self.lock_state();
        state.reads.push_read(Instant::now(), connection, (read, stage));
        self.wake_thread(state);
    }

    fn wake_thread(&self, mut state: MutexGuard<'_, State>) {
        if state.reads.has_waiting_reads()
            && let Some(index) = state.idle_threads.pop_first()
        {
            drop(state);
            let _ = self.wake_signals[index].0.try_send(());
        }
    }

    /// Returns `None` when the replica stops.
    fn wait_for_turn(&self, lifecycle: &Lifecycle, index: usize) -> Option<Turn<QueuedRead>> {
        let can_start = |connection, running_count| {
            running_count < MAX_CONNECTION_THREAD_COUNT && self.clients.can_answer(connection)
        };
        while !lifecycle.is_stopping() {
            let (mut state, now) = (self.lock_state(), Instant::now());
            state.idle_threads.remove(&index);
            if let Some(turn) = state.reads.start_turn(now, can_start) {
                self.wake_thread(state);
                return Some(turn);
            }
            state.idle_threads.insert(index);
            let is_first = state.idle_threads.first() == Some(&index);
            let deadline = state.reads.get_deadline(now).filter(|_| is_first);
            // Only the first idle thread waits for the deadline, so it must know of it.
            if is_first {
                drop(state);
            } else {
                self.wake_thread(state);
            }
            select! {
                recv(self.wake_signals[index].1) -> _ => {}
                recv(deadline.map_or_else(never, at)) -> _ => {}
                recv(lifecycle.get_stop_signal()) -> _ => {}
            }
        }
        None
    }

    fn run_reads(
        &self,
        lifecycle: &Lifecycle,
        index: usize,
        protocol: &ProtocolRunner,
    ) -> Result<(), ReplicaError> {
        let mut emit = |output| match output {
            ExecutorOutput::SendToClient(connection, message) => {
                drop(self.clients.queue_message(connection, message));
            }
            ExecutorOutput::Event(event) => protocol.send_event(Event::Executor(event)),
            _ => unreachable!("a deferred read yields {output:?}"),
        };
        while let Some(Turn { connection, read: (read, _stage), is_expired }) =
            self.wait_for_turn(lifecycle, index)
        {
            let (start_time, op) = (Instant::now(), read.get_op());
            let run_job = || {
                if !is_expired {
                    return read.run_job(&mut emit);
                }
                read.expire_job(&mut emit);
                Ok(())
            };
            let result = catch_unwind(AssertUnwindSafe(run_job));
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
            self.lock_state().reads.finish_turn(connection, start_time.elapsed());
        }
        Ok(())
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
