//! Runs a driver on a thread of its own.
//!
//! The thread waits in `ppoll`, whose timeout has a resolution of microseconds. The timers of an
//! async runtime round up to a millisecond, which is half of a round trip.

use std::io;
use std::os::fd::OwnedFd;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};

use crate::driver::{Driver, NextStep};
use crate::error::TransportError;
use crate::mailbox::{Command, Mailbox};
use crate::moderation::WakeModerator;

/// A thread that receives this many small packets per second wakes once per interval.
const MODERATION_PACKETS_PER_S: u32 = 20_000;
const MODERATION_INTERVAL: Duration = Duration::from_micros(200);

/// A thread and the mailbox of its driver. Dropping it stops and joins the thread.
pub(crate) struct Worker {
    pub(crate) mailbox: Arc<Mailbox>,
    wake_event: Arc<OwnedFd>,
    thread: Option<JoinHandle<()>>,
}

impl Worker {
    /// Creates the mailbox. Commands accumulate in it until [`Self::spawn_thread`].
    pub(crate) fn new() -> Result<Self, TransportError> {
        let wake_event = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)
            .map_err(|error| TransportError::Thread(error.into()))?;
        let wake_event = Arc::new(wake_event);
        let signal = wake_event.clone();
        let mailbox = Mailbox::new(move || {
            // This fails only if the counter is full, in which case the thread wakes anyway.
            let _ = rustix::io::write(&signal, &1u64.to_ne_bytes());
        });
        Ok(Self { mailbox: Arc::new(mailbox), wake_event, thread: None })
    }

    /// If the thread panics, it calls `report_panic` with its name and the panic's message.
    pub(crate) fn spawn_thread(
        &mut self,
        name: String,
        mut driver: Driver,
        report_panic: impl FnOnce(String, String) + Send + 'static,
    ) -> Result<(), TransportError> {
        let wake_event = self.wake_event.clone();
        let run_driver = move || {
            let mut moderator = WakeModerator::new(MODERATION_PACKETS_PER_S, MODERATION_INTERVAL);
            loop {
                match driver.run_turn() {
                    NextStep::RunTurn => {}
                    NextStep::Wait(deadline) => {
                        moderator.record_events(driver.take_small_packet_count());
                        moderator.pause_if_active();
                        if let Err(error) = wait_for_event(&driver, &wake_event, deadline) {
                            tracing::debug!(%error, "the wait for network events ended early");
                        }
                    }
                    NextStep::Stop => return,
                }
            }
        };
        let thread = thread::Builder::new().name(name.clone()).spawn(move || {
            if let Err(payload) = panic::catch_unwind(AssertUnwindSafe(run_driver)) {
                let message = payload.downcast_ref::<String>().map(String::as_str);
                let message = message.or_else(|| payload.downcast_ref::<&str>().copied());
                report_panic(name, message.unwrap_or("no message").into());
            }
        });
        self.thread = Some(thread.map_err(TransportError::Thread)?);
        Ok(())
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.mailbox.push_command(Command::Stop);
        // A sink may own the last reference to the transport.
        if let Some(thread) = self.thread.take_if(|it| it.thread().id() != thread::current().id()) {
            // A panic has already been reported.
            let _ = thread.join();
        }
    }
}

fn wait_for_event(
    driver: &Driver,
    wake_event: &OwnedFd,
    deadline: Option<Instant>,
) -> io::Result<()> {
    let socket = driver.get_socket();
    let mut interest = PollFlags::IN;
    interest.set(PollFlags::OUT, socket.is_send_blocked());
    let mut descriptors =
        [PollFd::new(wake_event, PollFlags::IN), PollFd::new(socket.get_udp_socket(), interest)];
    let timeout = deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
    poll(&mut descriptors, timeout.and_then(|it| Timespec::try_from(it).ok()).as_ref())?;
    if !descriptors[0].revents().is_empty() {
        rustix::io::read(wake_event, &mut [0; 8])?;
    }
    Ok(())
}
