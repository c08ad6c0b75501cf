//! The threads of the clients. A client's socket, its sender and the tasks that await its replies
//! are all on one thread, because on a work-stealing runtime most of the time of a small request
//! went to cache misses (`journal/small-requests.md`).

use std::io;
use std::os::fd::OwnedFd;
use std::time::Instant;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;
use vsrlog::resources::ThreadClass;

use crate::placement::pin_current_thread;

/// Restricts the calling thread to `cores`, which it shares with the emulator, and gives it a `class` that the
/// emulator's threads preempt. Without `cores` the replicas would preempt it too, so nothing changes.
/// See `journal/harness-noise.md`.
pub(super) fn place_current_thread(cores: &[usize], class: ThreadClass) {
    pin_current_thread(cores);
    if !cores.is_empty() {
        class.assign_current_thread();
    }
}

/// Single-threaded runtimes, which stop when this is dropped.
pub(crate) struct ClientThreads {
    runtimes: Vec<(Handle, oneshot::Sender<()>)>,
    /// The cores that they are pinned to. Empty if they are not.
    pub(super) cores: Vec<usize>,
}

impl ClientThreads {
    pub(crate) fn start_threads(thread_count: usize) -> io::Result<Self> {
        Self::start_pinned_threads(thread_count, &[])
    }

    pub(crate) fn start_pinned_threads(thread_count: usize, cores: &[usize]) -> io::Result<Self> {
        let start_thread = |index| {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let (handle, (stop_sender, stop_signal)) =
                (runtime.handle().clone(), oneshot::channel());
            let builder = std::thread::Builder::new().name(format!("clients-{index}"));
            let cores = cores.to_vec();
            builder.spawn(move || {
                place_current_thread(&cores, ThreadClass::Compute);
                runtime.block_on(stop_signal)
            })?;
            Ok((handle, stop_sender))
        };
        let runtimes = (0..thread_count).map(start_thread).collect::<io::Result<_>>()?;
        Ok(Self { runtimes, cores: cores.to_vec() })
    }

    pub(crate) fn count_threads(&self) -> usize {
        self.runtimes.len()
    }

    pub(crate) fn get_thread_index(&self, client: usize) -> usize {
        client % self.runtimes.len()
    }

    pub(crate) fn get_runtime(&self, client: usize) -> &Handle {
        &self.runtimes[self.get_thread_index(client)].0
    }
}

/// A `timerfd`, because tokio's timers are up to a millisecond late.
pub(super) struct PreciseTimer(AsyncFd<OwnedFd>);

impl PreciseTimer {
    #[expect(unsafe_code, reason = "tokio has no safe way to register a descriptor")]
    pub(super) fn new() -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        // SAFETY: the `AsyncFd` owns `timer`, and nothing replaces or closes it until it is dropped.
        Ok(Self(unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?))
    }

    pub(super) async fn sleep_until(&self, deadline: Instant) -> io::Result<()> {
        while let Some(delay) = deadline.checked_duration_since(Instant::now())
            // A zero value would disarm the timer.
            && !delay.is_zero()
        {
            let it_value = Timespec::try_from(delay).map_err(io::Error::other)?;
            let setting = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &setting)?;
            // Readiness is edge-triggered, so the descriptor need not be read.
            self.0.readable().await?.clear_ready();
        }
        Ok(())
    }
}
