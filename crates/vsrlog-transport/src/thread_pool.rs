//! Pools whose threads start on demand, and end when the pool is idle.
//!
//! One thread of the process starts them all. A caller therefore never waits for a start, and no thread inherits
//! a caller's priority or pinned processor. That thread also observes the limit on threads, and repeats a start
//! that was refused. `journal/threads-on-demand.md` has the alternatives.

use std::collections::{BTreeSet, VecDeque};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError, Weak};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};
use std::{io, mem};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender, unbounded};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::process_limits::Controller;
use crate::{CoreRole, ThreadClass};

/// So many threads below the limit are left to pools whose tasks wait for one, and to the rest of the process.
const RESERVED_THREAD_COUNT: u64 = 8;
const START_RETRY_INTERVAL: Duration = Duration::from_millis(100);

type Task = Box<dyn FnOnce() + Send>;

/// The parameters of a [`ThreadPool`].
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct PoolOptions {
    /// The name of each thread.
    pub name: String,
    /// The class of each thread.
    pub class: ThreadClass,
    /// The largest number of threads. With 1, tasks run in the order of their arrival.
    pub max_thread_count: usize,
    /// The time without a task after which the threads end. The default is 10 s.
    pub idle_timeout: Duration,
    /// Whether the tasks only speed up work that is also done without them. Such a pool gets no thread while the
    /// process is near its limit on threads. The default is false.
    pub is_optional: bool,
    /// Whether one task may wait indefinitely while the others must still run. The second thread of such a pool may
    /// use half of the threads that are reserved near the limit. The default is false.
    pub needs_second_thread: bool,
    /// Returns the [role](CoreRole::assign_current_thread) of the thread with a number. A new thread gets the lowest
    /// number that no other has. By default, the threads have no role.
    pub select_core_role: Option<fn(usize) -> CoreRole>,
}

impl PoolOptions {
    /// Returns the default options.
    pub fn new(name: impl Into<String>, class: ThreadClass, max_thread_count: usize) -> Self {
        let idle_timeout = Duration::from_secs(10);
        let (is_optional, needs_second_thread) = (false, false);
        Self {
            name: name.into(),
            class,
            max_thread_count,
            idle_timeout,
            is_optional,
            needs_second_thread,
            select_core_role: None,
        }
    }

    /// Sets `needs_second_thread`.
    pub fn require_second_thread(self) -> Self {
        Self { needs_second_thread: true, ..self }
    }

    /// Sets `is_optional`.
    pub fn mark_optional(self) -> Self {
        Self { is_optional: true, ..self }
    }

    /// Sets `select_core_role`.
    pub fn with_core_roles(self, select_core_role: fn(usize) -> CoreRole) -> Self {
        Self { select_core_role: Some(select_core_role), ..self }
    }

    /// Sets `idle_timeout`.
    pub fn with_idle_timeout(self, idle_timeout: Duration) -> Self {
        Self { idle_timeout, ..self }
    }
}

/// Runs tasks on threads that exist only while they are needed. Dropping it discards the queued tasks.
pub struct ThreadPool {
    shared: Arc<SharedPool>,
    starter: Arc<Starter>,
}

struct SharedPool {
    options: PoolOptions,
    /// The processors of the pool's creator, unless its threads inherit the same ones.
    affinity: Option<CpuSet>,
    state: Mutex<PoolState>,
    thread_ended: Condvar,
}

struct PoolState {
    tasks: VecDeque<Task>,
    /// The last one ran most recently, so its stack and heap are mapped and cached.
    idle_threads: Vec<Thread>,
    running_count: usize,
    /// The numbers of the threads that have ended. All other numbers below `running_count` plus their count are in use.
    free_numbers: BTreeSet<usize>,
    /// The threads that were requested, and do not run yet.
    starting_count: usize,
    last_use_time: Instant,
    is_stopped: bool,
}

impl ThreadPool {
    /// Creates a pool without threads. It fails if the process has no other pool, and cannot start a thread.
    pub fn new(options: PoolOptions) -> io::Result<Self> {
        let starter = Starter::get_or_start()?;
        let affinity =
            sched_getaffinity(None).ok().filter(|&cpu_set| Some(cpu_set) != starter.affinity);
        let state = Mutex::new(PoolState {
            tasks: VecDeque::new(),
            idle_threads: Vec::new(),
            running_count: 0,
            free_numbers: BTreeSet::new(),
            starting_count: 0,
            last_use_time: Instant::now(),
            is_stopped: false,
        });
        let shared = SharedPool { options, affinity, state, thread_ended: Condvar::new() };
        Ok(Self { shared: Arc::new(shared), starter })
    }

    /// Queues `task`, and requests a thread if none is idle. It never waits for one. A panic ends only its task.
    pub fn queue_task(&self, task: impl FnOnce() + Send + 'static) {
        self.offer_task(usize::MAX, task);
    }

    /// Like [`Self::queue_task`], but discards `task` if `max_queued_count` tasks are waiting.
    pub fn offer_task(&self, max_queued_count: usize, task: impl FnOnce() + Send + 'static) {
        let task = Box::new(task);
        let mut state = self.begin_use();
        if state.is_stopped || state.tasks.len() >= max_queued_count {
            return;
        }
        state.tasks.push_back(task);
        if let Some(thread) = state.idle_threads.pop() {
            drop(state);
            return thread.unpark();
        }
        let thread_count = state.running_count + state.tasks.len().min(state.starting_count + 1);
        self.request_starts(state, thread_count);
    }

    /// Requests `thread_count` threads in all, and returns how many exist now. Those stay for the idle timeout, so
    /// that many tasks can run at once without a wait for a start.
    pub fn reserve_threads(&self, thread_count: usize) -> usize {
        let state = self.begin_use();
        let running_count = state.running_count;
        self.request_starts(state, thread_count);
        running_count
    }

    /// Discards the queued tasks and all later ones, and waits for those that are running.
    pub fn stop_threads(&self) {
        self.shared.request_stop();
        let has_threads = |state: &mut PoolState| state.running_count > 0;
        drop(self.shared.thread_ended.wait_while(self.shared.lock_state(), has_threads));
    }

    fn begin_use(&self) -> MutexGuard<'_, PoolState> {
        let mut state = self.shared.lock_state();
        state.last_use_time = Instant::now();
        state
    }

    fn request_starts(&self, mut state: MutexGuard<'_, PoolState>, thread_count: usize) {
        let start_count = (thread_count.min(self.shared.options.max_thread_count))
            .saturating_sub(state.running_count + state.starting_count);
        state.starting_count += start_count;
        drop(state);
        for _ in 0..start_count {
            // This fails only after a panic in a `tracing` subscriber.
            let _ = self.starter.requests.send(Arc::clone(&self.shared));
        }
    }
}

impl Drop for ThreadPool {
    fn drop(&mut self) {
        self.shared.request_stop();
    }
}

impl SharedPool {
    fn lock_state(&self) -> MutexGuard<'_, PoolState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn request_stop(&self) {
        let mut state = self.lock_state();
        state.is_stopped = true;
        state.idle_threads.iter().for_each(Thread::unpark);
        let tasks = mem::take(&mut state.tasks);
        // A task may own the pool, whose destructor takes the lock.
        drop(state);
        drop(tasks);
    }

    /// Returns how much longer a thread without a task stays.
    fn get_remaining_time(&self, state: &PoolState) -> Duration {
        let timeout = if state.is_stopped { Duration::ZERO } else { self.options.idle_timeout };
        timeout.saturating_sub(state.last_use_time.elapsed())
    }

    /// Starts one requested thread, unless it is no longer needed. The limit allows `spare_count` more threads.
    fn start_thread(self: &Arc<Self>, spare_count: &mut u64) -> io::Result<()> {
        let mut state = self.lock_state();
        if state.tasks.is_empty() && self.get_remaining_time(&state).is_zero() {
            state.starting_count -= 1;
            return Ok(());
        }
        let may_use_reserve = match state.running_count {
            0 => !self.options.is_optional,
            1 => self.options.needs_second_thread && *spare_count > RESERVED_THREAD_COUNT / 2,
            _ => false,
        };
        drop(state);
        if *spare_count <= RESERVED_THREAD_COUNT && !may_use_reserve {
            return Err(io::Error::other(format!("pids.max allows only {spare_count} more")));
        }
        let (pool, (started_sender, started)) = (Arc::clone(self), unbounded::<()>());
        let builder = thread::Builder::new().name(self.options.name.clone());
        builder.spawn(move || pool.run_tasks(started_sender))?;
        if *spare_count <= RESERVED_THREAD_COUNT {
            // The pool's next request must see this thread.
            let _ = started.recv();
        }
        *spare_count = spare_count.saturating_sub(1);
        Ok(())
    }

    /// Drops `started_sender` once the thread counts as running.
    fn run_tasks(&self, started_sender: Sender<()>) {
        if let Some(affinity) = &self.affinity {
            // This fails only if those processors have been taken from the process.
            let _ = sched_setaffinity(None, affinity);
        }
        self.options.class.assign_current_thread();
        let (thread, mut state) = (thread::current(), self.lock_state());
        state.starting_count -= 1;
        let number = state.free_numbers.pop_first().unwrap_or(state.running_count);
        state.running_count += 1;
        drop(started_sender);
        if let Some(select_core_role) = self.options.select_core_role {
            // The move to another core can take a time slice.
            drop(state);
            select_core_role(number).assign_current_thread();
            state = self.lock_state();
        }
        loop {
            if let Some(task) = state.tasks.pop_front() {
                drop(state);
                // The panic hook has reported it.
                let _ = catch_unwind(AssertUnwindSafe(task));
                state = self.lock_state();
                continue;
            }
            let remaining_time = self.get_remaining_time(&state);
            if remaining_time.is_zero() {
                break;
            }
            state.idle_threads.push(thread.clone());
            drop(state);
            thread::park_timeout(remaining_time);
            state = self.lock_state();
            state.idle_threads.retain(|other| other.id() != thread.id());
        }
        state.running_count -= 1;
        state.free_numbers.insert(number);
        drop(state);
        self.thread_ended.notify_all();
    }
}

/// The thread that starts the others. It ends with the last pool.
struct Starter {
    requests: Sender<Arc<SharedPool>>,
    affinity: Option<CpuSet>,
}

impl Starter {
    fn get_or_start() -> io::Result<Arc<Self>> {
        static CURRENT: Mutex<Weak<Starter>> = Mutex::new(Weak::new());
        let mut current = CURRENT.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(starter) = current.upgrade() {
            return Ok(starter);
        }
        let (requests, receiver) = unbounded();
        thread::Builder::new().name("vsr-starter".into()).spawn(move || run_starter(&receiver))?;
        let starter = Arc::new(Self { requests, affinity: sched_getaffinity(None).ok() });
        *current = Arc::downgrade(&starter);
        Ok(starter)
    }
}

fn run_starter(requests: &Receiver<Arc<SharedPool>>) {
    let controller = Controller::find_own("pids");
    let (mut pending_pools, mut has_warned) = (Vec::new(), false);
    loop {
        let timeout = if pending_pools.is_empty() { Duration::MAX } else { START_RETRY_INTERVAL };
        match requests.recv_timeout(timeout) {
            Err(RecvTimeoutError::Disconnected) => return,
            request => pending_pools.extend(request.into_iter().chain(requests.try_iter())),
        }
        let mut spare_count = controller.read_spare_thread_count().unwrap_or(u64::MAX);
        pending_pools.retain(|pool| {
            let Err(error) = pool.start_thread(&mut spare_count) else { return false };
            if !mem::replace(&mut has_warned, true) {
                let name = &pool.options.name;
                tracing::warn!(
                    "cannot start a thread {name}, so pools run with fewer threads: {error}"
                );
            }
            true
        });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    fn create_pool(max_thread_count: usize, idle_timeout: Duration) -> ThreadPool {
        let options = PoolOptions::new("test", ThreadClass::Interactive, max_thread_count);
        ThreadPool::new(options.with_idle_timeout(idle_timeout)).unwrap()
    }

    fn wait_for_thread_count(pool: &ThreadPool, expected_count: usize) {
        let deadline = Instant::now() + Duration::from_secs(60);
        while pool.shared.lock_state().running_count != expected_count {
            assert!(Instant::now() < deadline, "the pool does not have {expected_count} threads");
            thread::sleep(Duration::from_millis(1));
        }
    }

    #[test]
    fn threads_start_for_concurrent_tasks_and_end_when_idle() {
        let pool = create_pool(3, Duration::from_millis(5));
        for _ in 0..3 {
            wait_for_thread_count(&pool, 0);
            let barrier = Arc::new(Barrier::new(4));
            for barrier in std::iter::repeat_n(Arc::clone(&barrier), 3) {
                pool.queue_task(move || _ = barrier.wait());
            }
            barrier.wait();
        }
    }

    #[test]
    fn concurrent_threads_get_distinct_numbers_that_later_threads_reuse() {
        static NUMBERS: Mutex<Vec<usize>> = Mutex::new(Vec::new());
        let record_number = |number| {
            NUMBERS.lock().unwrap().push(number);
            CoreRole::Helper(number)
        };
        let options = PoolOptions::new("test", ThreadClass::Interactive, 3);
        let options = options.with_idle_timeout(Duration::ZERO).with_core_roles(record_number);
        let pool = ThreadPool::new(options).unwrap();
        for _ in 0..2 {
            let barrier = Arc::new(Barrier::new(4));
            for barrier in std::iter::repeat_n(Arc::clone(&barrier), 3) {
                pool.queue_task(move || _ = barrier.wait());
            }
            barrier.wait();
            wait_for_thread_count(&pool, 0);
            let mut numbers = mem::take(&mut *NUMBERS.lock().unwrap());
            numbers.sort_unstable();
            assert_eq!(numbers, [0, 1, 2]);
        }
    }

    #[test]
    fn single_thread_keeps_the_order_across_its_restarts_and_a_panic() {
        let (pool, (sender, receiver)) = (create_pool(1, Duration::ZERO), unbounded());
        pool.queue_task(|| panic!("injected panic"));
        for _ in 0..300 {
            for (index, sender) in std::iter::repeat_n(sender.clone(), 3).enumerate() {
                pool.queue_task(move || sender.send(index).unwrap());
            }
            assert!(receiver.iter().take(3).eq(0..3));
        }
    }

    #[test]
    fn stop_releases_what_running_and_queued_tasks_own() {
        let (pool, barrier) = (create_pool(1, Duration::from_secs(600)), Arc::new(Barrier::new(2)));
        let (running_copy, queued_copy) = (Arc::clone(&barrier), Arc::clone(&barrier));
        pool.queue_task(move || {
            running_copy.wait();
            thread::sleep(Duration::from_millis(20));
        });
        pool.queue_task(move || drop(queued_copy));
        barrier.wait();
        pool.stop_threads();
        assert_eq!(Arc::strong_count(&barrier), 1);
    }

    #[test]
    fn required_second_thread_uses_only_half_of_the_reserve() {
        let options = PoolOptions::new("test", ThreadClass::Interactive, 3)
            .with_idle_timeout(Duration::from_secs(600))
            .require_second_thread();
        for (mut spare_count, expected) in [(8, [true, true, false]), (5, [true, false, false])] {
            let pool = ThreadPool::new(options.clone()).unwrap();
            pool.shared.lock_state().starting_count = 3;
            let results = [(); 3].map(|()| pool.shared.start_thread(&mut spare_count).is_ok());
            assert_eq!(results, expected);
        }
    }

    #[test]
    fn only_the_first_thread_of_a_required_pool_uses_the_reserve() {
        let options = PoolOptions::new("test", ThreadClass::Interactive, 2)
            .with_idle_timeout(Duration::from_secs(600));
        for (options, expected) in
            [(options.clone(), [true, false]), (options.mark_optional(), [false; 2])]
        {
            let (pool, mut spare_count) =
                (ThreadPool::new(options).unwrap(), RESERVED_THREAD_COUNT);
            pool.shared.lock_state().starting_count = 2;
            assert_eq!(
                [(); 2].map(|()| pool.shared.start_thread(&mut spare_count).is_ok()),
                expected
            );
        }
    }
}
