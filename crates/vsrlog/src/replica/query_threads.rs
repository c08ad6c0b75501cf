//! The threads that run deferred reads. Connections get equal time, and each occupies at most a third of
//! the threads, so that a client whose reads wait for an archive does not hold back the others.
//!
//! A *worker* is a task of the pool that runs reads until none is waiting. A read goes to the idle worker with
//! the lowest index, which also waits for the reads that cannot start yet.
//!
//! Prefetches have their own threads, because a write waits for each.

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Instant;

use crossbeam_channel::{Receiver, Sender, at, bounded, select};
use vsrlog_core::FatalError;
use vsrlog_executor::{DeferredPrefetch, DeferredRead, ExecutorOutput};
use vsrlog_transport::{PoolOptions, ThreadClass, read_thread_limit};

use super::ReplicaError;
use super::chunks::{RemotePermits, run_in_read_budget, run_without_repair_wait};
use super::client_output::ClientOutput;
use super::lifecycle::{Lifecycle, describe_panic};
use super::protocol_host::Event;
use super::protocol_runner::ProtocolRunner;
use super::read_progress::{ReadStage, StageGuard};
use super::read_queue::{ReadQueue, Turn};
use super::task_group::{TaskGroup, TaskPool};

/// They mostly wait for I/O, so their number does not follow the processors.
const THREAD_COUNT: usize = 12;
/// So many may wait for peers or the archive. A further read that needs them fails, and its client repeats
/// it. The other threads keep the local history readable, however many clients wait for a hung archive.
pub(super) const MAX_REMOTE_THREAD_COUNT: usize = THREAD_COUNT - 4;
const MAX_CONNECTION_THREAD_COUNT: usize = MAX_REMOTE_THREAD_COUNT / 2;
/// More than the full batches that may have a job at once, so that the job of a small request does not wait for those.
const PREFETCH_THREAD_COUNT: usize = 16;
/// From this limit on the process's threads, a busy replica can start all that it needs.
const SUFFICIENT_THREAD_LIMIT: u64 = 96;

/// The time is that at which the read reached the apply thread.
type QueuedRead = (DeferredRead, Option<StageGuard>, Instant);

#[derive(Default)]
struct State {
    reads: ReadQueue<QueuedRead>,
    idle_workers: BTreeSet<usize>,
    /// The workers that are queued or running in the pool.
    started_workers: BTreeSet<usize>,
}

/// The executor bounds the number of reads.
pub(super) struct QueryPool {
    state: Mutex<State>,
    /// By worker. Each is created by its first use.
    wake_signals: [OnceLock<(Sender<()>, Receiver<()>)>; THREAD_COUNT],
    threads: TaskPool,
    prefetch_threads: TaskPool,
    clients: ClientOutput,
    protocol: Arc<ProtocolRunner>,
}

impl QueryPool {
    pub(super) fn new(
        threads: &mut TaskGroup,
        clients: &ClientOutput,
        protocol: &Arc<ProtocolRunner>,
    ) -> Result<Arc<Self>, ReplicaError> {
        let options = PoolOptions::new("query", ThreadClass::Background, THREAD_COUNT)
            .require_second_thread();
        let prefetch_options =
            PoolOptions::new("prefetch", ThreadClass::Compute, PREFETCH_THREAD_COUNT);
        Ok(Arc::new(Self {
            state: Mutex::new(State {
                idle_workers: (0..THREAD_COUNT).collect(),
                ..State::default()
            }),
            wake_signals: Default::default(),
            threads: threads.create_pool(options)?,
            prefetch_threads: threads.create_pool(prefetch_options)?,
            clients: clients.clone(),
            protocol: Arc::clone(protocol),
        }))
    }

    /// Makes `permits` leave one of this pool's threads, if the process's limit can deny it some.
    pub(super) fn limit_remote_reads(&self, permits: &RemotePermits) {
        if read_thread_limit().is_some_and(|limit| limit < SUFFICIENT_THREAD_LIMIT) {
            let threads = self.threads.clone();
            permits.limit_to_threads(Box::new(move |count| threads.reserve_threads(count)));
        }
    }

    pub(super) fn queue_read(self: &Arc<Self>, read: DeferredRead, arrival_time: Instant) {
        let (connection, read_id) = (read.get_connection(), read.get_read_id());
        let stage = self.clients.read_progress.begin_stage(connection, read_id, ReadStage::Job);
        let mut state = self.lock_state();
        state.reads.push_read(Instant::now(), connection, (read, stage, arrival_time));
        self.wake_worker(state);
    }

    pub(super) fn queue_prefetch(&self, prefetch: DeferredPrefetch) {
        let protocol = Arc::clone(&self.protocol);
        self.prefetch_threads.queue_task(move |_| {
            let event = run_in_read_budget(|| run_without_repair_wait(|| prefetch.run_jobs()));
            protocol.send_event(Event::Executor(event));
            Ok(())
        });
    }

    fn wake_worker(self: &Arc<Self>, mut state: MutexGuard<'_, State>) {
        if state.reads.has_waiting_reads()
            && let Some(index) = state.idle_workers.pop_first()
        {
            let needs_start = state.started_workers.insert(index);
            drop(state);
            if needs_start {
                let pool = Arc::clone(self);
                self.threads.queue_task(move |lifecycle| pool.run_reads(lifecycle, index));
            } else {
                let _ = self.get_wake_signal(index).0.try_send(());
            }
        }
    }

    /// Returns `None` when the worker at `index` must end.
    fn wait_for_turn(
        self: &Arc<Self>,
        lifecycle: &Lifecycle,
        index: usize,
    ) -> Option<Turn<QueuedRead>> {
        let can_start = |connection, running_count| {
            running_count < MAX_CONNECTION_THREAD_COUNT && self.clients.can_respond(connection)
        };
        while !lifecycle.is_stopping() {
            let (mut state, now) = (self.lock_state(), Instant::now());
            state.idle_workers.remove(&index);
            if let Some(turn) = state.reads.start_turn(now, can_start) {
                self.wake_worker(state);
                return Some(turn);
            }
            state.idle_workers.insert(index);
            let is_first = state.idle_workers.first() == Some(&index);
            let Some(deadline) = state.reads.get_deadline(now).filter(|_| is_first) else {
                state.started_workers.remove(&index);
                // Only the first idle worker waits for the deadline, so it must know of it.
                self.wake_worker(state);
                return None;
            };
            drop(state);
            select! {
                recv(self.get_wake_signal(index).1) -> _ => {}
                recv(at(deadline)) -> _ => {}
                recv(lifecycle.get_stop_signal()) -> _ => {}
            }
        }
        None
    }

    fn run_reads(
        self: &Arc<Self>,
        lifecycle: &Lifecycle,
        index: usize,
    ) -> Result<(), ReplicaError> {
        let mut emit = |output| match output {
            ExecutorOutput::SendToClient(connection, message) => {
                drop(self.clients.queue_message(connection, message));
            }
            ExecutorOutput::Event(event) => self.protocol.send_event(Event::Executor(event)),
            _ => unreachable!("a deferred read yields {output:?}"),
        };
        while let Some(Turn {
            connection, read: (read, _stage, arrival_time), is_expired, ..
        }) = self.wait_for_turn(lifecycle, index)
        {
            let (start_time, op) = (Instant::now(), read.get_op());
            let run_job = || {
                if !is_expired {
                    return read.run_job(&mut emit);
                }
                read.expire_job(&mut emit);
                Ok(())
            };
            let result = run_in_read_budget(|| catch_unwind(AssertUnwindSafe(run_job)));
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
            lifecycle.latencies.read.record_duration(arrival_time.elapsed());
            self.lock_state().reads.finish_turn(connection, start_time.elapsed());
        }
        Ok(())
    }

    fn get_wake_signal(&self, index: usize) -> &(Sender<()>, Receiver<()>) {
        self.wake_signals[index].get_or_init(|| bounded(1))
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
