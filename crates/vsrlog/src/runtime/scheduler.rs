//! Runs async tasks that may block, on as few threads as they need.
//!
//! A task holds a thread from its wake-up until it next waits, so a busy task keeps one to itself. Only
//! `max_active_count` tasks run at a time, but one that has run for `stall_timeout` no longer counts, so a stalled
//! task delays the others by at most that.
//!
//! There is no supervisor. A thread that takes a task first ensures that a *spare* thread exists, and an idle thread
//! sleeps until the next timer or the next stall. There are never more threads than tasks, so a sole task has exactly
//! one, which waits just like a thread of its own.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::task::{Context, Wake, Waker};
use std::thread::{self, JoinHandle, Thread};
use std::time::{Duration, Instant};

use vsrlog_transport::{CoreRole, ThreadClass};

use super::SpawnError;
use super::timer::take_task_deadline;

/// The pause after the operating system has refused a spare thread.
const SPAWN_RETRY_INTERVAL: Duration = Duration::from_secs(1);

type TaskId = u64;
type TaskFuture = Pin<Box<dyn Future<Output = ()> + Send>>;

pub(super) struct SchedulerOptions {
    /// The name of each thread.
    pub(super) name: String,
    pub(super) class: ThreadClass,
    pub(super) core_role: Option<CoreRole>,
    /// Replaces `core_role` while a thread has no task to run.
    pub(super) sleep_role: Option<CoreRole>,
    pub(super) stack_size: Option<usize>,
    /// The number of tasks that run at a time, without those that have run for `stall_timeout`.
    pub(super) max_active_count: usize,
    pub(super) stall_timeout: Duration,
    /// The time without a task after which a surplus thread ends.
    pub(super) idle_timeout: Duration,
}

/// Dropping it joins the threads, and discards the unfinished tasks.
pub(super) struct Scheduler(Arc<Shared>);

struct Shared {
    options: SchedulerOptions,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    tasks: BTreeMap<TaskId, Task>,
    next_task_id: TaskId,
    ready_tasks: VecDeque<TaskId>,
    timers: BTreeSet<(Instant, TaskId)>,
    /// When each running task was started, in ascending order.
    start_times: Vec<(Instant, TaskId)>,
    /// The last one ran most recently.
    idle_threads: Vec<IdleThread>,
    /// The threads that are starting, running a task or idle.
    thread_count: usize,
    handles: Vec<JoinHandle<()>>,
    spawn_retry_time: Option<Instant>,
    is_stopped: bool,
}

struct Task {
    /// Absent while it runs.
    future: Option<(TaskFuture, Waker)>,
    /// Whether it is in `ready_tasks`, or goes there after the running poll.
    is_woken: bool,
    /// Its key in `timers`.
    deadline: Option<Instant>,
}

struct IdleThread {
    thread: Thread,
    /// It examines the state by this time.
    wake_time: Instant,
    last_task_id: Option<TaskId>,
    last_run_time: Option<Instant>,
}

struct TaskWaker(Weak<Shared>, TaskId);

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if let Some(shared) = self.0.upgrade() {
            let mut state = shared.lock_state();
            state.wake_task(self.1);
            shared.release_state(state);
        }
    }
}

impl Scheduler {
    /// Starts the first thread. One always remains, so a limit on threads cannot stop a sole task later.
    pub(super) fn start(options: SchedulerOptions) -> Result<Self, SpawnError> {
        let state = Mutex::new(State { thread_count: 1, ..State::default() });
        let shared = Arc::new(Shared { options, state });
        shared.spawn_thread()?;
        Ok(Self(shared))
    }

    /// A panic ends only its task.
    pub(super) fn spawn_task(&self, future: TaskFuture) {
        let mut state = self.0.lock_state();
        let id = state.next_task_id;
        state.next_task_id += 1;
        let future = Some((future, Arc::new(TaskWaker(Arc::downgrade(&self.0), id)).into()));
        state.tasks.insert(id, Task { future, is_woken: false, deadline: None });
        state.wake_task(id);
        self.0.ensure_spare_thread(state);
    }
}

impl Drop for Scheduler {
    fn drop(&mut self) {
        let mut state = self.0.lock_state();
        state.is_stopped = true;
        let handles = mem::take(&mut state.handles);
        drop(state);
        // A task may own the last reference to the scheduler.
        for handle in
            handles.into_iter().filter(|handle| handle.thread().id() != thread::current().id())
        {
            handle.thread().unpark();
            let _ = handle.join();
        }
    }
}

impl State {
    fn wake_task(&mut self, id: TaskId) {
        if let Some(task) = self.tasks.get_mut(&id)
            && !mem::replace(&mut task.is_woken, true)
            && task.future.is_some()
        {
            self.ready_tasks.push_back(id);
        }
    }

    fn fire_timers(&mut self, now: Instant) {
        while let Some(&(_, id)) = self.timers.first().filter(|timer| timer.0 <= now) {
            self.timers.pop_first();
            self.wake_task(id);
        }
    }

    /// Returns the next time at which a task can start.
    fn find_start_time(&self, options: &SchedulerOptions, now: Instant) -> Option<Instant> {
        let ready_time = if self.ready_tasks.is_empty() { self.timers.first()?.0 } else { now };
        Some(match self.start_times.len().checked_sub(options.max_active_count) {
            Some(index) => ready_time.max(self.start_times[index].0 + options.stall_timeout),
            None => ready_time,
        })
    }

    /// Returns the time of [`Self::find_start_time`] if every idle thread would sleep beyond it.
    fn find_unattended_time(&self, options: &SchedulerOptions, now: Instant) -> Option<Instant> {
        let time = self.find_start_time(options, now)?.max(now);
        self.idle_threads.iter().all(|idle| idle.wake_time > time).then_some(time)
    }

    /// Returns whether more tasks could start now than threads are waking up. If each thread woke only the next, a
    /// scheduler would start one task for each latency of a wake-up.
    fn has_unclaimed_task(&self, options: &SchedulerOptions, now: Instant) -> bool {
        let free_count = options.max_active_count.saturating_sub(self.start_times.len());
        let waking_count = self.idle_threads.iter().filter(|idle| idle.wake_time <= now).count();
        self.ready_tasks.len().min(free_count) > waking_count
    }

    /// Returns a sleeping thread whose last task is the next one, because its caches hold the data, or else the last one.
    fn select_idle_thread(&mut self, now: Instant) -> Option<&mut IdleThread> {
        let next_id = self.ready_tasks.front().copied();
        let sleeping_threads = self.idle_threads.iter_mut().filter(|idle| idle.wake_time > now);
        sleeping_threads.max_by_key(|idle| next_id.is_some() && idle.last_task_id == next_id)
    }

    fn start_task(&mut self, now: Instant) -> (TaskId, TaskFuture, Waker) {
        let id = self.ready_tasks.pop_front().expect("the caller has found a ready task");
        let task = self.tasks.get_mut(&id).expect("only a running task ends");
        task.is_woken = false;
        if let Some(deadline) = task.deadline.take() {
            self.timers.remove(&(deadline, id));
        }
        self.start_times.push((now, id));
        let (future, waker) = task.future.take().expect("a running task is not ready");
        (id, future, waker)
    }

    /// `future` is absent if the task has ended.
    fn suspend_task(
        &mut self,
        id: TaskId,
        future: Option<(TaskFuture, Waker)>,
        deadline: Option<Instant>,
    ) {
        self.start_times.retain(|&(_, other_id)| other_id != id);
        if future.is_none() {
            self.tasks.remove(&id);
            return;
        }
        let task = self.tasks.get_mut(&id).expect("only its own thread ends a task");
        (task.future, task.deadline) = (future, deadline);
        self.timers.extend(deadline.map(|deadline| (deadline, id)));
        self.ready_tasks.extend(task.is_woken.then_some(id));
    }
}

impl Shared {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Wakes an idle thread if none would notice the next start in time.
    fn release_state(&self, mut state: MutexGuard<'_, State>) {
        let now = Instant::now();
        if (state.find_unattended_time(&self.options, now).is_some()
            || state.has_unclaimed_task(&self.options, now))
            && let Some(idle) = state.select_idle_thread(now)
        {
            idle.wake_time = now;
            let thread = idle.thread.clone();
            drop(state);
            thread.unpark();
        }
    }

    /// Like [`Self::release_state`], and starts a thread if all run a task and another task exists. A waker never
    /// calls this, because an event loop must not wait for a start.
    fn ensure_spare_thread(self: &Arc<Self>, mut state: MutexGuard<'_, State>) {
        if state.thread_count > state.start_times.len()
            || state.thread_count >= state.tasks.len()
            || state.spawn_retry_time.is_some_and(|time| Instant::now() < time)
        {
            return self.release_state(state);
        }
        state.thread_count += 1;
        drop(state);
        if let Err(SpawnError { thread, cause }) = self.spawn_thread() {
            let mut state = self.lock_state();
            state.thread_count -= 1;
            if state.spawn_retry_time.replace(Instant::now() + SPAWN_RETRY_INTERVAL).is_none() {
                drop(state);
                tracing::warn!(
                    "cannot start another thread {thread}, so groups wait for each other: {cause}"
                );
            }
        }
    }

    fn spawn_thread(self: &Arc<Self>) -> Result<(), SpawnError> {
        let SchedulerOptions { name, stack_size, .. } = &self.options;
        let builder = thread::Builder::new().name(name.clone());
        let builder = stack_size.iter().fold(builder, |builder, &size| builder.stack_size(size));
        let shared = Arc::clone(self);
        let handle = (builder.spawn(move || shared.run_thread()))
            .map_err(|cause| SpawnError { thread: name.clone(), cause })?;
        let mut state = self.lock_state();
        state.handles.retain(|handle| !handle.is_finished());
        state.handles.push(handle);
        Ok(())
    }

    fn run_thread(self: &Arc<Self>) {
        self.options.class.assign_current_thread();
        self.options.core_role.into_iter().for_each(CoreRole::assign_current_thread);
        let (thread, mut last_task_id, mut last_run_time) = (thread::current(), None, None);
        let mut exit_time = Instant::now() + self.options.idle_timeout;
        let mut state = self.lock_state();
        while !state.is_stopped {
            let now = Instant::now();
            state.fire_timers(now);
            if state.find_start_time(&self.options, now).is_some_and(|time| time <= now) {
                let (id, future, waker) = state.start_task(now);
                self.ensure_spare_thread(state);
                let future = poll_task(future, waker);
                (last_task_id, last_run_time) = (Some(id), Some(now));
                exit_time = now + self.options.idle_timeout;
                state = self.lock_state();
                state.suspend_task(id, future, take_task_deadline());
                continue;
            }
            if now >= exit_time {
                // With several tasks, one idle thread takes the next one, and another is then the spare.
                if state.idle_threads.len() >= state.tasks.len().clamp(1, 2) {
                    state.thread_count -= 1;
                    return self.release_state(state);
                }
                exit_time = now + self.options.idle_timeout;
            }
            let wake_time = state
                .find_unattended_time(&self.options, now)
                .map_or(exit_time, |time| time.min(exit_time));
            // A thread that has run nothing since its last sleep must not displace those that have.
            let index =
                state.idle_threads.partition_point(|idle| idle.last_run_time <= last_run_time);
            let idle =
                IdleThread { thread: thread.clone(), wake_time, last_task_id, last_run_time };
            state.idle_threads.insert(index, idle);
            drop(state);
            let sleep = || thread::park_timeout(wake_time - now);
            self.options.sleep_role.map_or_else(sleep, |role| role.run_in_role(sleep));
            state = self.lock_state();
            state.idle_threads.retain(|idle| idle.thread.id() != thread.id());
        }
    }
}

/// Returns the task unless it has ended. Its destructors then have run.
fn poll_task(mut future: TaskFuture, waker: Waker) -> Option<(TaskFuture, Waker)> {
    let poll_future = move || {
        future
            .as_mut()
            .poll(&mut Context::from_waker(&waker))
            .is_pending()
            .then_some((future, waker))
    };
    // The panic hook has reported it.
    catch_unwind(AssertUnwindSafe(poll_future)).ok().flatten()
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use crossbeam_channel::{Receiver, unbounded};
    use tokio::sync::mpsc::unbounded_channel;

    use super::*;
    use crate::runtime::timer::{sleep_until, timeout_at};

    const TIMEOUT: Duration = Duration::from_secs(60);

    fn start_scheduler(max_active_count: usize, stall_timeout: Duration) -> Scheduler {
        let (name, class, idle_timeout) =
            ("test".to_owned(), ThreadClass::Interactive, Duration::from_millis(20));
        let options = SchedulerOptions {
            name,
            class,
            core_role: None,
            sleep_role: None,
            stack_size: None,
            max_active_count,
            stall_timeout,
            idle_timeout,
        };
        Scheduler::start(options).unwrap()
    }

    fn spawn_with_result<T: Send + 'static>(
        scheduler: &Scheduler,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Receiver<T> {
        let (sender, receiver) = unbounded();
        scheduler.spawn_task(Box::pin(async move { drop(sender.send(future.await)) }));
        receiver
    }

    #[test]
    fn sole_task_keeps_one_thread_across_messages_and_timers() {
        let scheduler = start_scheduler(4, Duration::ZERO);
        let (sender, mut receiver) = unbounded_channel();
        let result = spawn_with_result(&scheduler, async move {
            let thread_id = thread::current().id();
            let mut total = 0;
            loop {
                match timeout_at(Instant::now() + Duration::from_micros(50), receiver.recv()).await
                {
                    Some(Some(value)) => total += value,
                    Some(None) => return total,
                    None => {}
                }
                assert_eq!(thread::current().id(), thread_id);
            }
        });
        for value in 0..1_000 {
            sender.send(value).unwrap();
            thread::sleep(Duration::from_micros(value % 100));
            assert_eq!(scheduler.0.lock_state().thread_count, 1);
        }
        drop(sender);
        assert_eq!(result.recv_timeout(TIMEOUT), Ok(499_500));
    }

    #[test]
    fn stalled_tasks_hold_back_neither_a_timer_nor_a_new_task() {
        let scheduler = start_scheduler(1, Duration::from_millis(2));
        let barrier = Arc::new(Barrier::new(10));
        let spawn_waiter = |delay_ms| {
            let barrier = Arc::clone(&barrier);
            spawn_with_result(&scheduler, async move {
                sleep_until(Instant::now() + Duration::from_millis(delay_ms)).await;
                barrier.wait();
            })
        };
        let results = [50, 0, 0, 0, 0, 30, 0, 0, 0, 0].map(spawn_waiter);
        results.iter().for_each(|result| result.recv_timeout(TIMEOUT).unwrap());

        let deadline = Instant::now() + TIMEOUT;
        while scheduler.0.lock_state().thread_count > 1 {
            assert!(Instant::now() < deadline, "the surplus threads have not ended");
            thread::sleep(Duration::from_millis(1));
        }
    }

    #[test]
    fn many_short_tasks_run_on_max_active_count_threads_and_a_spare() {
        let scheduler = start_scheduler(3, TIMEOUT);
        let running_count = Arc::new(AtomicUsize::new(0));
        let spawn_sleeper = |_| {
            let running_count = Arc::clone(&running_count);
            spawn_with_result(&scheduler, async move {
                for _ in 0..5 {
                    assert!(running_count.fetch_add(1, Ordering::SeqCst) < 3);
                    thread::sleep(Duration::from_micros(20));
                    running_count.fetch_sub(1, Ordering::SeqCst);
                    sleep_until(Instant::now() + Duration::from_millis(1)).await;
                }
            })
        };
        for result in Vec::from_iter((0..500).map(spawn_sleeper)) {
            result.recv_timeout(TIMEOUT).unwrap();
            assert!(scheduler.0.lock_state().thread_count <= 4);
        }
    }

    #[test]
    fn panic_ends_only_its_task() {
        let scheduler = start_scheduler(1, TIMEOUT);
        let failed_result = spawn_with_result::<()>(&scheduler, async { panic!("injected panic") });
        assert!(failed_result.recv_timeout(TIMEOUT).unwrap_err().is_disconnected());
        assert_eq!(spawn_with_result(&scheduler, async { 7 }).recv_timeout(TIMEOUT), Ok(7));
    }
}
