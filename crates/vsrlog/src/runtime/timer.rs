//! Timers for the tasks of a [`Scheduler`](super::scheduler::Scheduler).
//!
//! A task has one deadline, the earliest of the timers that its last poll has found pending. The thread that has
//! polled the task can then sleep until that deadline itself, so a timer needs no other thread.

use std::cell::Cell;
use std::task::Poll;
use std::time::Instant;

thread_local!(static TASK_DEADLINE: Cell<Option<Instant>> = const { Cell::new(None) });

/// Returns the deadline of the task that this thread has just polled.
pub(super) fn take_task_deadline() -> Option<Instant> {
    TASK_DEADLINE.take()
}

pub(super) fn sleep_until(deadline: Instant) -> impl Future<Output = ()> {
    std::future::poll_fn(move |_| {
        if Instant::now() >= deadline {
            return Poll::Ready(());
        }
        TASK_DEADLINE.set(Some(TASK_DEADLINE.get().map_or(deadline, |other| other.min(deadline))));
        Poll::Pending
    })
}

/// Returns `None` if `future` is pending at `deadline`.
pub(crate) async fn timeout_at<T>(deadline: Instant, future: impl Future<Output = T>) -> Option<T> {
    tokio::select! {
        biased;
        output = future => Some(output),
        () = sleep_until(deadline) => None,
    }
}
