//! Lets the threads of a replica's commit path poll for work before they sleep.
//!
//! Waking a thread on an idle core takes 40 to 60 µs, and a request passes ten wake-ups. Polling avoids them at the
//! cost of a core for each thread, so it is allowed only for short periods. See `journal/polling.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

/// A thread that has found no work for this long sleeps, even if the window stays open.
const MAX_POLL_DURATION: Duration = Duration::from_millis(3);
/// An attempt that takes this long shows that another thread needs whole time slices of the core.
const MIN_PREEMPTION: Duration = Duration::from_micros(2_500);
/// A polling thread cannot preempt another, as a woken one does. So polling pauses for this multiple of a preemption.
const PAUSE_FACTOR: u32 = 100;

/// The period during which threads may poll. Clones share it, and it is initially closed.
#[derive(Clone)]
pub struct PollingWindow(Arc<WindowState>);

/// The times are in nanoseconds after `origin`.
struct WindowState {
    origin: Instant,
    start_ns: AtomicU64,
    end_ns: AtomicU64,
}

impl Default for PollingWindow {
    fn default() -> Self {
        Self(Arc::new(WindowState { origin: Instant::now(), start_ns: 0.into(), end_ns: 0.into() }))
    }
}

impl PollingWindow {
    /// About four threads poll, and they should take at most half of the cores.
    pub const MIN_SHARED_CORE_COUNT: usize = 8;

    /// Returns the window of a thread that works for this event loop: the same one if the process has enough cores,
    /// and otherwise one that never opens.
    pub fn create_worker_window(&self) -> Self {
        let core_count = thread::available_parallelism().map_or(1, usize::from);
        if core_count >= Self::MIN_SHARED_CORE_COUNT { self.clone() } else { Self::default() }
    }

    /// Allows polling until `end_time`, except during the pause after a preemption.
    pub fn set_end_time(&self, end_time: Instant) {
        self.0.end_ns.store(self.to_offset_ns(end_time), Ordering::Relaxed);
    }

    /// Repeats `find_work` while the window is open, and returns its first result. After `None`, the caller sleeps.
    pub fn poll_work<T>(&self, find_work: impl FnMut() -> Option<T>) -> Option<T> {
        self.poll_with_clock(Instant::now, find_work)
    }

    fn poll_with_clock<T>(
        &self,
        read_clock: impl Fn() -> Instant,
        mut find_work: impl FnMut() -> Option<T>,
    ) -> Option<T> {
        let start_time = read_clock();
        let mut now = start_time;
        while self.is_open(now) && now - start_time < MAX_POLL_DURATION {
            if let Some(work) = find_work() {
                return Some(work);
            }
            // The thread that produces the work may be waiting for this core.
            thread::yield_now();
            let attempt_time = std::mem::replace(&mut now, read_clock());
            if now - attempt_time >= MIN_PREEMPTION {
                let resume_time = now + (now - attempt_time) * PAUSE_FACTOR;
                self.0.start_ns.fetch_max(self.to_offset_ns(resume_time), Ordering::Relaxed);
            }
        }
        None
    }

    fn is_open(&self, now: Instant) -> bool {
        let WindowState { start_ns, end_ns, .. } = &*self.0;
        (start_ns.load(Ordering::Relaxed)..end_ns.load(Ordering::Relaxed))
            .contains(&self.to_offset_ns(now))
    }

    fn to_offset_ns(&self, time: Instant) -> u64 {
        (time - self.0.origin).as_nanos() as u64
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Polls from `start_ms` on with attempts that take `attempt_us` and find no work, and returns their number.
    fn count_attempts(window: &PollingWindow, start_ms: u64, attempt_us: u64) -> usize {
        let now = Cell::new(window.0.origin + Duration::from_millis(start_ms));
        let mut attempt_count = 0;
        let find_work = || {
            attempt_count += 1;
            now.update(|time| time + Duration::from_micros(attempt_us));
            None::<()>
        };
        window.poll_with_clock(|| now.get(), find_work);
        attempt_count
    }

    #[test]
    fn polling_ends_with_work_the_window_or_the_maximum_duration() {
        let window = PollingWindow::default();
        assert_eq!(count_attempts(&window, 0, 100), 0);
        window.set_end_time(window.0.origin + Duration::from_millis(5));
        assert_eq!([0, 4, 5].map(|start_ms| count_attempts(&window, start_ms, 100)), [30, 10, 0]);
        let mut results = [None, None, Some(1), Some(2)].into_iter();
        assert_eq!(window.poll_with_clock(|| window.0.origin, || results.next()?), Some(1));
    }

    #[test]
    fn preemption_pauses_polling_for_all_clones() {
        let window = PollingWindow::default();
        window.set_end_time(window.0.origin + Duration::from_secs(1));
        assert_eq!(count_attempts(&window.clone(), 0, 2_500), 1);
        assert_eq!([252, 253].map(|start_ms| count_attempts(&window, start_ms, 100)), [0, 30]);
    }
}
