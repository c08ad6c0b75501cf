//! Starting and stopping a replica's threads.
//!
//! A replica is fail-stop: the first error or panic in any thread stops all of them, and becomes
//! the result of [`Replica::wait`](super::Replica::wait). The host process keeps running.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender};
use tokio::sync::SetOnce;
pub(crate) use vsrlog_executor::state_machine::describe_panic;
use vsrlog_format::restart_record::DiskEvidence;
use vsrlog_format::types::ReplicaId;
use vsrlog_storage::StorageError;
use vsrlog_transport::{ConnectionError, PoolOptions, ReplicaEvent, ThreadClass, ThreadPool};

use super::ReplicaError;
use super::metrics::Latencies;

pub(super) struct Lifecycle {
    pub(super) replica: ReplicaId,
    pub(super) latencies: Latencies,
    data_directory: PathBuf,
    /// The protocol thread hands over if it must, and then requests the stop.
    is_shutting_down: AtomicBool,
    is_stopping: AtomicBool,
    /// Whether the replica started without any data.
    is_replacement: AtomicBool,
    has_matching_peer: AtomicBool,
    /// Why a peer was refused for its state machine.
    name_conflict: OnceLock<ConnectionError>,
    /// Never sent on. Dropping it wakes every sleeping thread.
    stop_sender: Mutex<Option<Sender<()>>>,
    stop_receiver: Receiver<()>,
    /// What the writer syncs last. It is set before the stop is requested.
    shutdown_marker: OnceLock<DiskEvidence>,
    first_error: OnceLock<ReplicaError>,
    stopped_signal: OnceLock<()>,
    async_stopped_signal: SetOnce<()>,
}

impl Lifecycle {
    pub(super) fn new(replica: ReplicaId, data_directory: PathBuf) -> Self {
        let (stop_sender, stop_receiver) = crossbeam_channel::bounded(0);
        Self {
            replica,
            latencies: Latencies::default(),
            data_directory,
            is_shutting_down: AtomicBool::new(false),
            is_stopping: AtomicBool::new(false),
            is_replacement: AtomicBool::new(false),
            has_matching_peer: AtomicBool::new(false),
            name_conflict: OnceLock::new(),
            stop_sender: Mutex::new(Some(stop_sender)),
            stop_receiver,
            shutdown_marker: OnceLock::new(),
            first_error: OnceLock::new(),
            stopped_signal: OnceLock::new(),
            async_stopped_signal: SetOnce::new(),
        }
    }

    pub(super) fn mark_as_replacement(&self) {
        self.is_replacement.store(true, Ordering::SeqCst);
        self.check_name_conflict();
    }

    /// Stops the replica if `event` shows that this process should not have been started.
    pub(super) fn check_link_event(&self, event: &ReplicaEvent) {
        match event {
            ReplicaEvent::ReplicaDisconnected(_, ConnectionError::DuplicateReplica) => {
                self.record_error(ReplicaError::Duplicate { replica: self.replica });
            }
            ReplicaEvent::ReplicaDisconnected(
                _,
                cause @ ConnectionError::WrongStateMachine { .. },
            )
            | ReplicaEvent::ReplicaRefused(_, cause @ ConnectionError::WrongStateMachine { .. }) => {
                self.name_conflict.get_or_init(|| cause.clone());
                self.check_name_conflict();
            }
            ReplicaEvent::ReplicaConnected(_) => {
                self.has_matching_peer.store(true, Ordering::SeqCst)
            }
            _ => {}
        }
    }

    /// Of two replicas with different state machines, the wrong one has neither data nor a peer.
    fn check_name_conflict(&self) {
        std::sync::atomic::fence(Ordering::SeqCst);
        if let Some(cause) = self.name_conflict.get()
            && self.is_replacement.load(Ordering::SeqCst)
            && !self.has_matching_peer.load(Ordering::SeqCst)
        {
            self.record_error(ReplicaError::WrongProgram(cause.clone()));
        }
    }

    pub(super) fn request_shutdown(&self) {
        self.is_shutting_down.store(true, Ordering::Relaxed);
    }

    pub(super) fn is_shutting_down(&self) -> bool {
        self.is_shutting_down.load(Ordering::Relaxed)
    }

    pub(super) fn set_shutdown_marker(&self, marker: DiskEvidence) {
        self.shutdown_marker.set(marker).expect("a replica shuts down once");
    }

    pub(super) fn find_shutdown_marker(&self) -> Option<DiskEvidence> {
        self.shutdown_marker.get().copied()
    }

    pub(super) fn request_stop(&self) {
        self.is_stopping.store(true, Ordering::Release);
        self.stop_sender.lock().unwrap_or_else(PoisonError::into_inner).take();
    }

    pub(super) fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Acquire)
    }

    /// Returns a channel that becomes disconnected when a stop is requested.
    pub(super) fn get_stop_signal(&self) -> &Receiver<()> {
        &self.stop_receiver
    }

    /// Sleeps for `duration` or until a stop is requested, and returns whether to keep running.
    pub(super) fn sleep_while_running(&self, duration: Duration) -> bool {
        self.stop_receiver.recv_timeout(duration).is_err_and(|error| error.is_timeout())
    }

    /// Announces that the threads have ended, and that the port and the directory are free.
    pub(super) fn mark_stopped(&self) {
        let _ = self.stopped_signal.set(());
        let _ = self.async_stopped_signal.set(());
    }

    pub(super) fn wait_until_stopped(&self) -> Result<(), ReplicaError> {
        self.stopped_signal.wait();
        self.get_result()
    }

    pub(super) async fn wait_until_stopped_async(&self) -> Result<(), ReplicaError> {
        self.async_stopped_signal.wait().await;
        self.get_result()
    }

    pub(super) fn convert_storage_error(&self, cause: StorageError) -> ReplicaError {
        let data_directory = self.data_directory.clone();
        ReplicaError::Storage { data_directory, cause: Arc::new(cause) }
    }

    pub(super) fn get_result(&self) -> Result<(), ReplicaError> {
        self.first_error.get().cloned().map_or(Ok(()), Err)
    }

    /// Does not log, because logging may be what panicked.
    pub(super) fn record_monitor_panic(&self) {
        let (thread, message) = (format!("vsr{}-monitor", self.replica), "see stderr".to_owned());
        let _ = self.first_error.set(ReplicaError::ThreadPanic { thread, message });
    }

    pub(super) fn record_error(&self, error: ReplicaError) {
        let _ = self.first_error.set(error.clone());
        self.request_stop();
        tracing::error!(replica = self.replica.0, "the replica stops: {error}");
    }

    /// Calls `run`, and stops the replica if it fails or panics.
    fn run_guarded(&self, run: impl FnOnce(&Self) -> Result<(), ReplicaError>) {
        let result = catch_unwind(AssertUnwindSafe(|| run(self))).unwrap_or_else(|panic| {
            let thread = thread::current().name().unwrap_or_default().to_owned();
            Err(ReplicaError::ThreadPanic { thread, message: describe_panic(&*panic) })
        });
        if let Err(error) = result {
            self.record_error(error);
        }
    }
}

/// A pool of a [`ThreadGroup`]. An error or a panic of a task stops the replica.
#[derive(Clone)]
pub(super) struct TaskPool {
    lifecycle: Arc<Lifecycle>,
    threads: Arc<ThreadPool>,
}

impl TaskPool {
    /// See [`ThreadPool::queue_task`].
    pub(super) fn queue_task(
        &self,
        run: impl FnOnce(&Lifecycle) -> Result<(), ReplicaError> + Send + 'static,
    ) {
        self.offer_task(usize::MAX, run);
    }

    /// See [`ThreadPool::reserve_threads`].
    pub(super) fn reserve_threads(&self, thread_count: usize) -> usize {
        self.threads.reserve_threads(thread_count)
    }

    /// See [`ThreadPool::offer_task`].
    pub(super) fn offer_task(
        &self,
        max_queued_count: usize,
        run: impl FnOnce(&Lifecycle) -> Result<(), ReplicaError> + Send + 'static,
    ) {
        let lifecycle = Arc::clone(&self.lifecycle);
        self.threads.offer_task(max_queued_count, move || lifecycle.run_guarded(run));
    }
}

/// Threads that are stopped and joined when the group is dropped.
pub(super) struct ThreadGroup {
    lifecycle: Arc<Lifecycle>,
    threads: Vec<JoinHandle<()>>,
    pools: Vec<Arc<ThreadPool>>,
    stop_actions: Vec<Box<dyn FnOnce() + Send + Sync>>,
}

impl ThreadGroup {
    pub(super) fn new(lifecycle: &Arc<Lifecycle>) -> Self {
        let (threads, pools, stop_actions) = Default::default();
        Self { lifecycle: Arc::clone(lifecycle), threads, pools, stop_actions }
    }

    /// Makes the group call `action` before it waits for its threads.
    pub(super) fn add_stop_action(&mut self, action: impl FnOnce() + Send + Sync + 'static) {
        self.stop_actions.push(Box::new(action));
    }

    /// Creates a pool whose threads have the name in `options` as their role.
    pub(super) fn create_pool(
        &mut self,
        mut options: PoolOptions,
    ) -> Result<TaskPool, ReplicaError> {
        options.name = format!("vsr{}-{}", self.lifecycle.replica, options.name);
        let thread = options.name.clone();
        let to_error = |cause| ReplicaError::ThreadSpawn { thread, cause: Arc::new(cause) };
        let threads = Arc::new(ThreadPool::new(options).map_err(to_error)?);
        self.pools.push(Arc::clone(&threads));
        Ok(TaskPool { lifecycle: Arc::clone(&self.lifecycle), threads })
    }

    /// Starts a thread named `vsr<replica>-<role>`. Linux shows the first 15 bytes of a name.
    pub(super) fn spawn_thread(
        &mut self,
        role: &str,
        class: ThreadClass,
        run: impl FnOnce(&Lifecycle) -> Result<(), ReplicaError> + Send + 'static,
    ) -> Result<(), ReplicaError> {
        let lifecycle = Arc::clone(&self.lifecycle);
        let name = format!("vsr{}-{role}", lifecycle.replica);
        let run_guarded = move || {
            class.assign_current_thread();
            lifecycle.run_guarded(run);
        };
        let mut builder = thread::Builder::new().name(name.clone());
        // These threads recurse once for each level of the state's nesting.
        if matches!(role, "apply" | "checkpoint") {
            builder = builder.stack_size(vsrlog_value::STATE_STACK_BYTES);
        }
        let handle = builder.spawn(run_guarded);
        let to_error = |cause| ReplicaError::ThreadSpawn { thread: name, cause: Arc::new(cause) };
        self.threads.push(handle.map_err(to_error)?);
        Ok(())
    }

    pub(super) fn spawn_storage_thread(
        &mut self,
        role: &str,
        class: ThreadClass,
        run: impl FnOnce(&Lifecycle) -> Result<(), StorageError> + Send + 'static,
    ) -> Result<(), ReplicaError> {
        self.spawn_thread(role, class, |lifecycle| {
            run(lifecycle).map_err(|cause| lifecycle.convert_storage_error(cause))
        })
    }
}

impl Drop for ThreadGroup {
    fn drop(&mut self) {
        self.lifecycle.request_stop();
        self.stop_actions.drain(..).for_each(|action| action());
        for thread in self.threads.drain(..) {
            // Each thread has already recorded its own panic.
            let _ = thread.join();
        }
        self.pools.iter().for_each(|pool| pool.stop_threads());
    }
}
