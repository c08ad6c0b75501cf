//! The state that a replica's tasks share about its stop.
//!
//! A replica is fail-stop: the first error or panic in any task stops all of them, and becomes
//! the result of [`Replica::wait`](super::Replica::wait). The host process keeps running.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use tokio::sync::{Notify, SetOnce};
pub(crate) use vsrlog_executor::state_machine::describe_panic;
use vsrlog_format::restart_record::DiskEvidence;
use vsrlog_format::types::ReplicaId;
use vsrlog_storage::StorageError;
use vsrlog_transport::{ConnectionError, ReplicaEvent};

use super::ReplicaError;
use super::activity::{Activity, round_up_to_slot};
use super::metrics::{ClientMetrics, Latencies};
use crate::runtime::{LoopWaker, timeout_at};
use crate::stages::StageRecorder;

/// The shortest interval between the polls of a [quiet](super::activity) replica's workers.
const QUIET_POLL_INTERVAL: Duration = Duration::from_secs(5);
const SLEEPING_POLL_INTERVAL: Duration = Duration::from_secs(60);
/// Such polls share their wake-ups.
const QUIET_POLL_SLOT: Duration = Duration::from_millis(100);

pub(super) struct Lifecycle {
    pub(super) replica: ReplicaId,
    pub(super) latencies: Latencies,
    pub(super) client_metrics: ClientMetrics,
    pub(super) stages: StageRecorder,
    /// Names the group in the log of a node with many.
    pub(super) span: tracing::Span,
    data_directory: PathBuf,
    /// An [`Activity`].
    activity: AtomicU8,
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
    /// Wakes the tasks that wait for their next poll.
    poll_signal: Notify,
    protocol_waker: OnceLock<LoopWaker>,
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
            client_metrics: ClientMetrics::default(),
            stages: StageRecorder::new(replica),
            span: tracing::Span::none(),
            data_directory,
            activity: AtomicU8::new(Activity::Busy as u8),
            is_shutting_down: AtomicBool::new(false),
            is_stopping: AtomicBool::new(false),
            is_replacement: AtomicBool::new(false),
            has_matching_peer: AtomicBool::new(false),
            name_conflict: OnceLock::new(),
            stop_sender: Mutex::new(Some(stop_sender)),
            stop_receiver,
            poll_signal: Notify::new(),
            protocol_waker: OnceLock::new(),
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
            ReplicaEvent::ReplicaDisconnected(_, ConnectionError::DuplicateReplica)
            | ReplicaEvent::NodeDisconnected(_, ConnectionError::DuplicateReplica) => {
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

    /// Makes a later request to stop or to shut down wake the protocol.
    pub(super) fn set_protocol_waker(&self, waker: LoopWaker) {
        let _ = self.protocol_waker.set(waker);
    }

    pub(super) fn request_shutdown(&self) {
        self.is_shutting_down.store(true, Ordering::Relaxed);
        self.protocol_waker.get().inspect(|waker| waker.wake_task());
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
        self.poll_signal.notify_waiters();
        self.protocol_waker.get().inspect(|waker| waker.wake_task());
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

    pub(super) fn set_activity(&self, activity: Activity) {
        if self.activity.load(Ordering::Relaxed) != activity as u8 {
            self.activity.store(activity as u8, Ordering::SeqCst);
            self.poll_signal.notify_waiters();
        }
    }

    pub(super) fn is_quiet(&self) -> bool {
        self.activity.load(Ordering::SeqCst) != Activity::Busy as u8
    }

    /// Returns when the next poll is due: after `interval`, or later while the replica is quiet.
    pub(super) fn compute_poll_time(&self, interval: Duration) -> Instant {
        let min_interval = match self.activity.load(Ordering::SeqCst) {
            activity if activity == Activity::Sleeping as u8 => SLEEPING_POLL_INTERVAL,
            activity if activity == Activity::Quiet as u8 => QUIET_POLL_INTERVAL,
            _ => return Instant::now() + interval,
        };
        round_up_to_slot(Instant::now() + interval.max(min_interval), QUIET_POLL_SLOT)
    }

    /// Like [`Self::sleep_while_running`], for a task that polls every `interval`. It holds no thread.
    pub(super) async fn wait_for_poll(&self, interval: Duration) -> bool {
        let signal = self.poll_signal.notified();
        if !self.is_stopping() {
            timeout_at(self.compute_poll_time(interval), signal).await;
        }
        !self.is_stopping()
    }

    /// Announces that the tasks have ended, and that the port and the directory are free.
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

    /// Calls `run`. If that fails or panics, it stops the replica and returns `None`.
    pub(super) fn run_guarded<T>(
        &self,
        run: impl FnOnce(&Self) -> Result<T, ReplicaError>,
    ) -> Option<T> {
        let _span = self.span.enter();
        let result = catch_unwind(AssertUnwindSafe(|| run(self))).unwrap_or_else(|panic| {
            let thread = thread::current().name().unwrap_or_default().to_owned();
            Err(ReplicaError::ThreadPanic { thread, message: describe_panic(&*panic) })
        });
        // A `tracing` subscriber that panics must not end a thread that other groups share.
        result.map_err(|error| catch_unwind(AssertUnwindSafe(|| self.record_error(error)))).ok()
    }
}
