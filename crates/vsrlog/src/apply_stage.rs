//! A part of a state machine's state whose updates run on another thread.

use std::any::Any;
use std::collections::VecDeque;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::{Duration, Instant};

use vsrlog_transport::{CoreRole, PoolOptions, ThreadClass, ThreadPool};

/// A running update usually ends sooner than a sleeping thread would get a core again.
const SPIN_DURATION: Duration = Duration::from_micros(300);

type Update<S> = Box<dyn FnOnce(&mut S) + Send>;

/// Holds the part of a state machine's state on which no reply to a write depends, such as an index or a sum, and
/// updates it on a worker thread while the next requests are applied.
///
/// Updates run in the order of [`queue_update`](Self::queue_update), and each access to the state first completes
/// all of them. Reads and snapshots therefore see the same state as if each update had run at once. The accessing
/// thread runs those that the worker has not begun, so it waits for at most one. If an update panics, so does the next access.
///
/// The queue has no bound of its own, so the caller must access the state when too many updates are pending.
///
/// ```
/// let mut sum = vsrlog::state_machine::ApplyStage::new("sum", 0_u64)?;
/// for amount in 1..=100 {
///     sum.queue_update(move |sum| *sum += amount);
/// }
/// sum.wake_worker();
/// assert_eq!(*sum.get_state(), 5_050);
/// # Ok::<(), std::io::Error>(())
/// ```
pub struct ApplyStage<S> {
    /// Empty from a queued update until the next access.
    local_state: OnceLock<Box<S>>,
    shared: Arc<SharedQueue<S>>,
    worker: ThreadPool,
}

struct SharedQueue<S> {
    queue: Mutex<Queue<S>>,
    /// Whether the worker has the state. It changes only under the lock.
    is_updating: AtomicBool,
    update_ended: Condvar,
}

struct Queue<S> {
    updates: VecDeque<Update<S>>,
    /// `None` while the owner or the worker has it.
    state: Option<Box<S>>,
    is_owner_waiting: bool,
    panic: Option<Box<dyn Any + Send>>,
}

impl<S: Send + 'static> ApplyStage<S> {
    /// Creates a stage whose worker has `thread_name`. The thread exists only while it is in use.
    pub fn new(thread_name: &str, state: S) -> io::Result<Self> {
        let options = PoolOptions::new(thread_name, ThreadClass::Compute, 1).mark_optional();
        let queue =
            Queue { updates: VecDeque::new(), state: None, is_owner_waiting: false, panic: None };
        Ok(Self {
            local_state: Box::new(state).into(),
            shared: Arc::new(SharedQueue {
                queue: Mutex::new(queue),
                is_updating: AtomicBool::new(false),
                update_ended: Condvar::new(),
            }),
            worker: ThreadPool::new(options.with_core_roles(|_| CoreRole::Background))?,
        })
    }

    /// Queues `update`. It runs after [`wake_worker`](Self::wake_worker), or at the next access.
    pub fn queue_update(&mut self, update: impl FnOnce(&mut S) + Send + 'static) {
        let update = Box::new(update);
        let mut queue = self.shared.lock_queue();
        if let Some(state) = self.local_state.take() {
            queue.state = Some(state);
        }
        queue.updates.push_back(update);
    }

    /// Lets the worker run the queued updates. This can take a system call, so call it once for a batch of small ones.
    pub fn wake_worker(&self) {
        if !self.is_worker_busy() {
            let shared = Arc::downgrade(&self.shared);
            self.worker.offer_task(1, move || {
                shared.upgrade().iter().for_each(|shared| shared.run_updates())
            });
        }
    }

    /// Returns whether an access would wait for the worker now.
    #[inline]
    pub fn is_worker_busy(&self) -> bool {
        self.shared.is_updating.load(Ordering::Relaxed)
    }

    /// Completes all updates, and returns the state.
    #[inline]
    pub fn get_state(&self) -> &S {
        self.local_state.get_or_init(|| self.shared.complete_updates())
    }

    /// Like [`get_state`](Self::get_state).
    #[inline]
    pub fn get_state_mut(&mut self) -> &mut S {
        self.get_state();
        self.local_state.get_mut().expect("get_state has initialized it")
    }
}

impl<S> Drop for ApplyStage<S> {
    /// Frees the state before it returns, because a restore may need that memory.
    fn drop(&mut self) {
        let mut queue = self.shared.stop_worker();
        (queue.updates, queue.state) = Default::default();
    }
}

impl<S> SharedQueue<S> {
    fn lock_queue(&self) -> MutexGuard<'_, Queue<S>> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Runs updates on the worker's thread until the queue is empty or the owner needs the state.
    fn run_updates(&self) {
        let mut queue = self.lock_queue();
        let Some(mut state) = queue.state.take() else { return };
        self.is_updating.store(true, Ordering::Relaxed);
        while !queue.is_owner_waiting
            && queue.panic.is_none()
            && let Some(update) = queue.updates.pop_front()
        {
            drop(queue);
            let result = catch_unwind(AssertUnwindSafe(|| update(&mut state)));
            queue = self.lock_queue();
            queue.panic = result.err();
        }
        queue.state = Some(state);
        self.is_updating.store(false, Ordering::Relaxed);
        if queue.is_owner_waiting {
            drop(queue);
            self.update_ended.notify_one();
        }
    }

    /// Waits for the running update. The worker begins no other until the guard is dropped.
    fn stop_worker(&self) -> MutexGuard<'_, Queue<S>> {
        let (mut queue, is_updating) =
            (self.lock_queue(), || self.is_updating.load(Ordering::Relaxed));
        if is_updating() {
            queue.is_owner_waiting = true;
            drop(queue);
            let deadline = Instant::now() + SPIN_DURATION;
            while is_updating() && Instant::now() < deadline {
                std::hint::spin_loop();
            }
            queue = (self.update_ended.wait_while(self.lock_queue(), |_| is_updating()))
                .unwrap_or_else(PoisonError::into_inner);
            queue.is_owner_waiting = false;
        }
        queue
    }

    #[cold]
    fn complete_updates(&self) -> Box<S> {
        let mut queue = self.stop_worker();
        let mut state = queue.state.take().expect("an earlier update of this stage has panicked");
        let (panic, updates) = (queue.panic.take(), std::mem::take(&mut queue.updates));
        drop(queue);
        if let Some(panic) = panic {
            resume_unwind(panic);
        }
        updates.into_iter().for_each(|update| update(&mut state));
        state
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;

    use super::*;

    /// Queues `update`, and returns once the worker has begun it.
    fn begin_update<S: Send + 'static>(
        stage: &mut ApplyStage<S>,
        update: impl FnOnce(&mut S) + Send + 'static,
    ) {
        let (sender, receiver) = mpsc::channel();
        stage.queue_update(move |state| {
            sender.send(()).unwrap();
            update(state);
        });
        stage.wake_worker();
        receiver.recv().unwrap();
    }

    #[test]
    fn each_access_sees_all_earlier_updates_in_order() {
        let mut stage = ApplyStage::new("test", Vec::new()).unwrap();
        for value in 0..100_000 {
            match value % 1_009 {
                0 => stage.get_state_mut().push(value),
                _ => stage.queue_update(move |values| values.push(value)),
            }
            if value % 7 == 0 {
                stage.wake_worker();
            }
            if value % 331 == 0 {
                assert_eq!(stage.get_state().len(), value + 1);
            }
        }
        assert_eq!(*stage.get_state(), Vec::from_iter(0..100_000));
    }

    #[test]
    fn access_waits_for_the_running_update_and_runs_the_others_itself() {
        let mut stage = ApplyStage::new("test", Vec::new()).unwrap();
        let shared = Arc::clone(&stage.shared);
        begin_update(&mut stage, move |thread_ids| {
            while !shared.lock_queue().is_owner_waiting {
                thread::sleep(2 * SPIN_DURATION);
            }
            thread_ids.push(thread::current().id());
        });
        stage.queue_update(|thread_ids| thread_ids.push(thread::current().id()));
        assert!(stage.is_worker_busy());

        let are_own = stage.get_state().iter().map(|&id| id == thread::current().id());

        assert_eq!(Vec::from_iter(are_own), [false, true]);
    }

    #[test]
    fn panic_of_an_update_reaches_every_later_access() {
        let mut stage = ApplyStage::new("test", 0).unwrap();
        begin_update(&mut stage, |_| panic!("injected"));
        stage.queue_update(|value| *value += 1);
        let read_state = || catch_unwind(AssertUnwindSafe(|| *stage.get_state()));

        assert_eq!(read_state().unwrap_err().downcast_ref(), Some(&"injected"));
        assert!(read_state().is_err());
    }

    #[test]
    fn drop_frees_the_state_of_a_busy_worker() {
        let state = Arc::new(());
        let mut stage = ApplyStage::new("test", Arc::clone(&state)).unwrap();
        begin_update(&mut stage, |_| thread::sleep(10 * SPIN_DURATION));
        drop(stage);
        assert_eq!(Arc::strong_count(&state), 1);
    }
}
