//! Bounds the reads of the history that wait for peers or the archive, so that a thread remains for local ones.

use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::time::{Duration, Instant};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// If no read has got a permit for so long, those that hold one count as hung.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Requests a number of threads for reads, and returns how many exist.
type ReserveThreads = Box<dyn Fn(usize) -> usize + Send + Sync>;

pub(in crate::replica) struct RemotePermits {
    semaphore: Arc<Semaphore>,
    max_count: usize,
    reserve_threads: OnceLock<ReserveThreads>,
    /// A waiting read holds the lock, so that no later one overtakes it.
    last_grant_time: Mutex<Instant>,
}

impl RemotePermits {
    pub(in crate::replica) fn new(max_count: usize) -> Self {
        Self {
            semaphore: Arc::new(Semaphore::new(max_count)),
            max_count,
            reserve_threads: OnceLock::new(),
            last_grant_time: Mutex::new(Instant::now()),
        }
    }

    /// Also keeps the permits below the number of threads that `reserve_threads` returns.
    pub(in crate::replica) fn limit_to_threads(&self, reserve_threads: ReserveThreads) {
        self.reserve_threads.get_or_init(|| reserve_threads);
    }

    pub(super) fn count_holders(&self) -> usize {
        self.max_count - self.semaphore.available_permits()
    }

    /// On the last thread, this waits while the holders make progress. A refusal would let other clients starve
    /// this one although the archive works.
    pub(super) fn acquire_permit(&self) -> Option<OwnedSemaphorePermit> {
        let mut last_grant_time =
            self.last_grant_time.lock().unwrap_or_else(PoisonError::into_inner);
        while self.is_last_thread() {
            if last_grant_time.elapsed() >= STALL_TIMEOUT {
                return None;
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        let permit = Arc::clone(&self.semaphore).try_acquire_owned().ok()?;
        *last_grant_time = Instant::now();
        Some(permit)
    }

    /// The first read always gets a permit, so that a single thread can read the archive.
    fn is_last_thread(&self) -> bool {
        let holder_count = self.count_holders();
        self.reserve_threads.get().is_some_and(|reserve_threads| {
            reserve_threads(holder_count + 2) < holder_count + 2 && holder_count > 0
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_permits(thread_count: usize) -> RemotePermits {
        let permits = RemotePermits::new(8);
        permits.limit_to_threads(Box::new(move |_| thread_count));
        permits
    }

    #[test]
    fn hung_reads_leave_one_thread_unless_it_is_the_only_one() {
        for (thread_count, expected_count) in [(1, 1), (4, 3), (12, 8)] {
            let permits = create_permits(thread_count);
            let granted = Vec::from_iter(std::iter::from_fn(|| permits.acquire_permit()));
            assert_eq!(granted.len(), expected_count, "{thread_count} threads");
        }
    }

    #[test]
    fn read_on_the_last_thread_gets_the_next_released_permit() {
        let permits = create_permits(2);
        let first_permit = permits.acquire_permit().unwrap();
        // This keeps a slow machine from reaching the timeout.
        *permits.last_grant_time.lock().unwrap() += Duration::from_secs(600);
        std::thread::scope(|scope| {
            let waiter = scope.spawn(|| permits.acquire_permit());
            while permits.last_grant_time.try_lock().is_ok() && !waiter.is_finished() {
                std::thread::sleep(POLL_INTERVAL);
            }
            assert!(!waiter.is_finished());
            drop(first_permit);
            assert!(waiter.join().unwrap().is_some());
        });
    }
}
