//! Decides which thread runs the protocol.
//!
//! A wake-up takes longer than a protocol step, so the network, log and apply threads queue their
//! events and then run the step themselves, unless another thread is running one. That one checks
//! the queue again afterwards. Nobody waits for the mutex but the *protocol thread*, which runs the
//! timers and the events of background threads. See `journal/thread-handoffs.md`.
//!
//! The events of clients have a queue of their own, so that no heartbeat or acknowledgement waits
//! behind them. While their rate is high the runner is *moderated*: only the protocol thread takes
//! them, once per interval, because each batch becomes a `Prepare` that wakes threads on every
//! backup. See `journal/small-requests.md`.

use std::sync::atomic::{AtomicBool, Ordering, fence};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender, unbounded};
use vsrlog_transport::{PendingSends, WakeModerator};

use super::ReplicaError;
use super::lifecycle::Lifecycle;
use super::protocol_host::{Event, ProtocolHost};

/// From this rate of client messages on, they are taken once per interval.
const MODERATION_MESSAGES_PER_S: u32 = 25_000;
const MODERATION_INTERVAL: Duration = Duration::from_millis(1);
/// Bounds the time for which a thread neglects its own work.
const MAX_INLINE_STEP_COUNT: usize = 3;
/// The time that a stop request may wait.
const MAX_SLEEP: Duration = Duration::from_millis(20);

struct RunnerState {
    host: ProtocolHost,
    moderator: WakeModerator,
    /// When the protocol thread wakes by itself.
    wake_time: Instant,
}

pub(super) struct ProtocolRunner {
    lifecycle: Arc<Lifecycle>,
    event_sender: Sender<Event>,
    events: Receiver<Event>,
    client_event_sender: Sender<Event>,
    client_events: Receiver<Event>,
    /// Present while the protocol thread runs.
    state: Mutex<Option<RunnerState>>,
    is_moderated: AtomicBool,
    thread: OnceLock<Thread>,
}

impl ProtocolRunner {
    /// Events accumulate until [`Self::run_protocol_thread`] is called.
    pub(super) fn new(lifecycle: &Arc<Lifecycle>) -> Arc<Self> {
        let (event_sender, events) = unbounded();
        let (client_event_sender, client_events) = unbounded();
        Arc::new(Self {
            lifecycle: Arc::clone(lifecycle),
            event_sender,
            events,
            client_event_sender,
            client_events,
            state: Mutex::default(),
            is_moderated: AtomicBool::new(false),
            thread: OnceLock::new(),
        })
    }

    /// Queues `event`. The caller then calls [`Self::run_queued_events`].
    pub(super) fn queue_event(&self, event: Event) {
        let sender =
            if event.is_from_client() { &self.client_event_sender } else { &self.event_sender };
        sender.send(event).expect("this object owns the receiver");
    }

    /// Passes `event` to the protocol thread. A thread of low priority must not hold the mutex.
    pub(super) fn send_event(&self, event: Event) {
        self.queue_event(event);
        if self.has_due_events() {
            self.wake_protocol_thread();
        }
    }

    /// Handles the queued events on the calling thread, or leaves them to another. Never blocks.
    pub(super) fn run_queued_events(&self) {
        for step_count in 0.. {
            if !self.has_due_events() {
                return;
            }
            if step_count == MAX_INLINE_STEP_COUNT {
                return self.wake_protocol_thread();
            }
            let Ok(mut guard) = self.state.try_lock() else { return };
            let Some(state) = &mut *guard else { return };
            let was_moderated = self.is_moderated();
            let pending = self.run_step(state, !was_moderated);
            let is_wake_time_late = state.host.get_deadline() < state.wake_time
                || self.is_moderated() && !was_moderated;
            drop(guard);
            pending.send_inline();
            if is_wake_time_late {
                self.wake_protocol_thread();
            }
        }
    }

    /// Runs until the replica stops, and then drops `host`, whose channels end the other threads.
    pub(super) fn run_protocol_thread(&self, host: ProtocolHost) {
        let _ = self.thread.set(thread::current());
        let moderator = WakeModerator::new(MODERATION_MESSAGES_PER_S, MODERATION_INTERVAL);
        let wake_time = Instant::now();
        let mut client_time = wake_time;
        let _owner = StateOwner(self);
        *self.lock_state() = Some(RunnerState { host, moderator, wake_time });
        // The thread whose step has panicked reports that.
        while !self.lifecycle.is_stopping()
            && let Ok(mut guard) = self.state.lock()
        {
            let state = guard.as_mut().expect("only this thread removes the state");
            if self.lifecycle.is_shutting_down() {
                state.host.replica.begin_shutdown();
            }
            let start_time = Instant::now();
            let takes_client_events = !self.is_moderated() || start_time >= client_time;
            let pending = self.run_step(state, takes_client_events);
            if takes_client_events && self.is_moderated() {
                client_time = state.moderator.schedule_poll(start_time);
            }
            if state.host.replica.is_ready_to_stop() {
                self.lifecycle.request_stop();
            }
            let poll_time = if self.is_moderated() { client_time } else { start_time + MAX_SLEEP };
            let wake_time = state.host.get_deadline().min(poll_time);
            state.wake_time = wake_time;
            drop(guard);
            pending.send_inline();
            if !self.has_due_events() {
                thread::park_timeout(wake_time.saturating_duration_since(Instant::now()));
            }
        }
    }

    fn is_moderated(&self) -> bool {
        self.is_moderated.load(Ordering::Relaxed)
    }

    fn has_due_events(&self) -> bool {
        // Of a thread that queues an event and one that unlocks, at least one sees the other.
        fence(Ordering::SeqCst);
        !self.events.is_empty() || !self.is_moderated() && !self.client_events.is_empty()
    }

    fn run_step(&self, state: &mut RunnerState, takes_client_events: bool) -> PendingSends {
        let mut pending = PendingSends::default();
        // After an error the core must not run again.
        if self.lifecycle.is_stopping() {
            return pending;
        }
        // The step reads the clock once. A heartbeat that arrived after that would seem to have been
        // faster than the network, and the lowest round trip decides where the primary is placed.
        let events = self.events.try_iter().take(self.events.len());
        let client_event_count = if takes_client_events { self.client_events.len() } else { 0 };
        let client_events = self.client_events.try_iter().take(client_event_count);
        match state.host.run_step(events, client_events, &mut pending) {
            Ok(client_message_count) => state.moderator.record_events(client_message_count),
            // A stop cancels the running checkpoint, which the core takes for a failure.
            Err(_) if self.lifecycle.is_stopping() => {}
            Err(error) => self.lifecycle.record_error(ReplicaError::Fatal(error)),
        }
        self.is_moderated.store(state.moderator.poll_active(Instant::now()), Ordering::Relaxed);
        pending
    }

    fn wake_protocol_thread(&self) {
        if let Some(thread) = self.thread.get() {
            thread.unpark();
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, Option<RunnerState>> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Removes the state when the protocol thread ends, also by a panic.
struct StateOwner<'a>(&'a ProtocolRunner);

impl Drop for StateOwner<'_> {
    fn drop(&mut self) {
        let state = self.0.lock_state().take();
        // Outside the lock, because this may join the network threads.
        drop(state);
    }
}
