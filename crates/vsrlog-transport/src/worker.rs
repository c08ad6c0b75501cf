//! Runs a driver on a thread of its own, and lends it to other threads while that one sleeps.
//!
//! Waking a thread takes several times as long as sending a small message, and costs the waker
//! about as much. So a sender that has nothing else to do runs the parked driver itself. The
//! driver's deadline is a `timerfd`, which that sender can move without waking the thread. See
//! `journal/thread-handoffs.md`.

use std::io;
use std::os::fd::OwnedFd;
use std::panic::{self, AssertUnwindSafe};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use rustix::event::{EventfdFlags, PollFd, PollFlags, eventfd, poll};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

use crate::driver::{Driver, NextStep};
use crate::error::TransportError;
use crate::mailbox::{Command, Mailbox, PushOutcome};
use crate::moderation::WakeModerator;

/// A thread that receives this many small packets per second polls once per interval.
const MODERATION_PACKETS_PER_S: u32 = 20_000;
const MODERATION_INTERVAL: Duration = Duration::from_micros(250);
/// Encrypting this many bytes takes about as long as a wake-up, after which threads work in parallel.
const MAX_INLINE_BYTES: usize = 64 << 10;

/// Inside a large message, a thread polls this long for the next batch before it sleeps, if the
/// machine has cores for the threads of all connections that carry the message.
const BURST_POLL_TIME: Duration = Duration::from_micros(250);
const MIN_POLLING_CORE_COUNT: usize = 8;

/// Called by a worker's thread after each turn, while it holds no lock.
pub(crate) type TurnCallback = OnceLock<Box<dyn Fn() + Send + Sync>>;

/// The sleeping network threads for which messages have been queued. Dropping it wakes them.
#[derive(Default)]
pub struct PendingSends(Vec<Arc<SharedDriver>>);

impl PendingSends {
    /// Encrypts and sends small messages on the calling thread, and wakes the threads for others.
    /// It does not wait for anything, and takes up to a few hundred microseconds.
    pub fn send_inline(mut self) {
        let max_bytes = MAX_INLINE_BYTES / self.0.len().max(1);
        self.0.retain(|driver| {
            let is_small = driver.mailbox.get_queued_bytes() <= max_bytes;
            if !is_small {
                driver.mailbox.wake_driver();
            }
            is_small
        });
        for driver in self.0.drain(..).filter(|driver| !driver.try_send_inline()) {
            driver.mailbox.wake_driver();
        }
    }
}

impl Drop for PendingSends {
    fn drop(&mut self) {
        self.0.iter().for_each(|driver| driver.mailbox.wake_driver());
    }
}

struct SharedDriver {
    mailbox: Arc<Mailbox>,
    wake_event: Arc<OwnedFd>,
    timer: OwnedFd,
    /// Present while the thread runs.
    state: Mutex<Option<DriverState>>,
}

struct DriverState {
    driver: Driver,
    timer_deadline: Option<Instant>,
}

impl SharedDriver {
    /// Returns whether the driver is parked again, with nothing that its thread must do.
    fn try_send_inline(&self) -> bool {
        let Ok(mut state) = self.state.try_lock() else { return false };
        let Some(state) = &mut *state else { return false };
        let NextStep::Wait(deadline) = state.driver.run_turn_without_receiving() else {
            return false;
        };
        self.set_timer(state, deadline);
        !state.driver.get_socket().is_send_blocked()
    }

    fn set_timer(&self, state: &mut DriverState, deadline: Option<Instant>) {
        if std::mem::replace(&mut state.timer_deadline, deadline) == deadline {
            return;
        }
        // Zero disarms the timer. Any new setting also clears its readiness.
        let delay = deadline.map_or(Duration::ZERO, |deadline| {
            deadline.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1))
        });
        let it_value = Timespec::try_from(delay).expect("a deadline is at most minutes away");
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting)
            .expect("the descriptor and the setting are valid");
    }

    fn run_until_stopped(&self, socket: &OwnedFd, callback: &TurnCallback) {
        let mut moderator = WakeModerator::new(MODERATION_PACKETS_PER_S, MODERATION_INTERVAL);
        let can_poll =
            thread::available_parallelism().is_ok_and(|it| it.get() >= MIN_POLLING_CORE_COUNT);
        let mut poll_until = None;
        loop {
            let mut guard = self.state.lock().expect("an inline send does not panic");
            let state = guard.as_mut().expect("only this thread removes the driver");
            let next_step = state.driver.run_turn();
            moderator.record_events(state.driver.take_small_packet_count());
            let is_send_blocked = state.driver.get_socket().is_send_blocked();
            if state.driver.take_is_inside_burst() && can_poll {
                poll_until = Some(Instant::now() + BURST_POLL_TIME);
            }
            let is_polling = moderator.poll_active(Instant::now()) && poll_until.is_none();
            match next_step {
                NextStep::Wait(deadline) if !is_polling => self.set_timer(state, deadline),
                NextStep::Wait(_) | NextStep::RunTurn => {}
                NextStep::Stop => return,
            }
            drop(guard);
            if let Some(callback) = callback.get() {
                callback();
            }
            if matches!(next_step, NextStep::RunTurn) {
                continue;
            }
            if is_polling {
                moderator.sleep_until_next_poll();
            } else if let Err(error) =
                self.wait_for_event(socket, is_send_blocked, poll_until.take())
            {
                tracing::debug!(%error, "the wait for network events ended early");
            }
        }
    }

    fn wait_for_event(
        &self,
        socket: &OwnedFd,
        is_send_blocked: bool,
        poll_until: Option<Instant>,
    ) -> io::Result<()> {
        let mut interest = PollFlags::IN;
        interest.set(PollFlags::OUT, is_send_blocked);
        let mut descriptors = [
            PollFd::new(&self.wake_event, PollFlags::IN),
            PollFd::new(&self.timer, PollFlags::IN),
            PollFd::new(socket, interest),
        ];
        loop {
            let timeout =
                poll_until.filter(|&time| Instant::now() < time).map(|_| Timespec::default());
            if poll(&mut descriptors, timeout.as_ref())? > 0 {
                break;
            }
        }
        if !descriptors[0].revents().is_empty() {
            rustix::io::read(&self.wake_event, &mut [0; 8])?;
        }
        Ok(())
    }
}

/// A thread and the mailbox of its driver. Dropping it stops and joins the thread.
pub(crate) struct Worker {
    pub(crate) mailbox: Arc<Mailbox>,
    shared: Arc<SharedDriver>,
    callback: Arc<TurnCallback>,
    thread: Option<JoinHandle<()>>,
}

impl Worker {
    /// Creates the mailbox. Commands accumulate in it until [`Self::spawn_thread`].
    pub(crate) fn new(callback: &Arc<TurnCallback>) -> Result<Self, TransportError> {
        let to_error = |error: rustix::io::Errno| TransportError::Thread(error.into());
        let wake_event = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK);
        let wake_event = Arc::new(wake_event.map_err(to_error)?);
        let timer =
            timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC).map_err(to_error)?;
        let signal = wake_event.clone();
        let mailbox = Arc::new(Mailbox::new(move || {
            // This fails only if the counter is full, in which case the thread wakes anyway.
            let _ = rustix::io::write(&signal, &1u64.to_ne_bytes());
        }));
        let shared =
            SharedDriver { mailbox: mailbox.clone(), wake_event, timer, state: Mutex::default() };
        Ok(Self { mailbox, shared: Arc::new(shared), callback: callback.clone(), thread: None })
    }

    /// Queues `command`, and leaves the driver's wake-up to `pending`. Returns false if the command
    /// was dropped.
    pub(crate) fn queue_command(&self, command: Command, pending: &mut PendingSends) -> bool {
        let outcome = self.mailbox.queue_command(command);
        if outcome == PushOutcome::NeedsWakeUp {
            pending.0.push(self.shared.clone());
        }
        outcome != PushOutcome::Dropped
    }

    /// If the thread panics, it calls `report_panic` with its name and the panic's message.
    pub(crate) fn spawn_thread(
        &mut self,
        name: String,
        driver: Driver,
        report_panic: impl FnOnce(String, String) + Send + 'static,
    ) -> Result<(), TransportError> {
        let socket = driver.get_socket().get_udp_socket().try_clone();
        let socket = OwnedFd::from(socket.map_err(TransportError::Thread)?);
        let (shared, callback) = (self.shared.clone(), self.callback.clone());
        let thread = thread::Builder::new().name(name.clone()).spawn(move || {
            let lock_state = || shared.state.lock().unwrap_or_else(PoisonError::into_inner);
            *lock_state() = Some(DriverState { driver, timer_deadline: None });
            let run_driver = || shared.run_until_stopped(&socket, &callback);
            if let Err(payload) = panic::catch_unwind(AssertUnwindSafe(run_driver)) {
                let message = payload.downcast_ref::<String>().map(String::as_str);
                let message = message.or_else(|| payload.downcast_ref::<&str>().copied());
                report_panic(name, message.unwrap_or("no message").into());
            }
            // A `PendingSends` may outlive the thread, and must not keep the port bound.
            drop(lock_state().take());
        });
        self.thread = Some(thread.map_err(TransportError::Thread)?);
        Ok(())
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.mailbox.push_command(Command::Stop);
        // The wake-up may belong to a `PendingSends` that the calling thread holds.
        self.mailbox.wake_driver();
        // A sink may own the last reference to the transport.
        if let Some(thread) = self.thread.take_if(|it| it.thread().id() != thread::current().id()) {
            // A panic has already been reported.
            let _ = thread.join();
        }
    }
}
