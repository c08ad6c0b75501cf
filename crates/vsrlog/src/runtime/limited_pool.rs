//! One group's share of a [`ThreadPool`] of the node.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};

use vsrlog_transport::ThreadPool;

/// Runs at most `max_running_count` tasks at a time, and starts them in the order of their arrival.
pub(crate) struct LimitedPool {
    threads: Arc<ThreadPool>,
    max_running_count: usize,
    state: Mutex<State>,
    task_ended: Condvar,
}

#[derive(Default)]
struct State {
    tasks: VecDeque<Box<dyn FnOnce() + Send>>,
    /// The calls of [`LimitedPool::run_tasks`] that are queued or running in the node's pool.
    runner_count: usize,
    running_count: usize,
    is_stopped: bool,
}

impl LimitedPool {
    pub(super) fn new(threads: Arc<ThreadPool>, max_running_count: usize) -> Arc<Self> {
        Arc::new(Self {
            threads,
            max_running_count,
            state: Mutex::default(),
            task_ended: Condvar::new(),
        })
    }

    /// See [`ThreadPool::reserve_threads`].
    pub(crate) fn reserve_threads(&self, thread_count: usize) -> usize {
        self.threads.reserve_threads(thread_count.min(self.max_running_count))
    }

    /// See [`ThreadPool::offer_task`].
    pub(crate) fn offer_task(
        self: &Arc<Self>,
        max_queued_count: usize,
        task: impl FnOnce() + Send + 'static,
    ) {
        let mut state = self.lock_state();
        if state.is_stopped || state.tasks.len() >= max_queued_count {
            return;
        }
        state.tasks.push_back(Box::new(task));
        if state.runner_count < self.max_running_count {
            state.runner_count += 1;
            drop(state);
            let pool = Arc::clone(self);
            self.threads.queue_task(move || pool.run_tasks());
        }
    }

    /// Discards the queued tasks and all later ones, and waits for those that are running.
    pub(crate) fn stop_tasks(&self) {
        let mut state = self.lock_state();
        state.is_stopped = true;
        let tasks = std::mem::take(&mut state.tasks);
        // The destructor of a task may offer another.
        drop(state);
        drop(tasks);
        drop(self.task_ended.wait_while(self.lock_state(), |state| state.running_count > 0));
    }

    fn run_tasks(&self) {
        let mut state = self.lock_state();
        while let Some(task) = state.tasks.pop_front() {
            state.running_count += 1;
            drop(state);
            // The panic hook has reported it.
            let _ = catch_unwind(AssertUnwindSafe(task));
            state = self.lock_state();
            state.running_count -= 1;
        }
        state.runner_count -= 1;
        if state.is_stopped {
            self.task_ended.notify_all();
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::time::Duration;

    use crossbeam_channel::unbounded;
    use vsrlog_transport::{PoolOptions, ThreadClass};

    use super::*;

    #[test]
    fn stalled_share_keeps_its_limit_and_stops_without_the_other() {
        let threads = Arc::new(
            ThreadPool::new(PoolOptions::new("test", ThreadClass::Interactive, 8)).unwrap(),
        );
        let [stalled_pool, other_pool] =
            [(); 2].map(|()| LimitedPool::new(Arc::clone(&threads), 1));
        let (barrier, (sender, receiver)) = (Arc::new(Barrier::new(2)), unbounded());
        let (task_barrier, stalled_sender) = (Arc::clone(&barrier), sender.clone());
        stalled_pool.offer_task(usize::MAX, move || _ = [task_barrier.wait(), task_barrier.wait()]);
        stalled_pool.offer_task(usize::MAX, move || stalled_sender.send(100).unwrap());
        barrier.wait();
        for (index, sender) in std::iter::repeat_n(sender, 100).enumerate() {
            other_pool.offer_task(usize::MAX, move || sender.send(index).unwrap());
        }
        assert!(receiver.iter().take(100).eq(0..100));
        other_pool.stop_tasks();
        barrier.wait();
        assert_eq!(receiver.recv_timeout(Duration::from_secs(60)), Ok(100));
        stalled_pool.stop_tasks();
        assert_eq!(Arc::strong_count(&barrier), 1);
    }
}
