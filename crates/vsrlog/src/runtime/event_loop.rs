//! A thread that receives from and sends to the other nodes, and runs the protocol of its groups in between.
//!
//! An iteration is receive, step, send. It steps only the tasks that were woken or whose deadline has passed, so its
//! cost does not depend on the number of idle groups. See `journal/event-loop.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender, unbounded};
use vsrlog_executor::state_machine::describe_panic;
use vsrlog_transport::{PeerLoop, PollingWindow, ThreadClass, Waker};

use super::SpawnError;

/// So many tasks share the packets of one iteration. It bounds the time for which the sockets are not read.
const MAX_STEP_COUNT: usize = 64;
/// The sleep of a loop without tasks.
const MAX_SLEEP: Duration = Duration::from_secs(60);

type TaskId = u64;

/// The protocol of one group. No method may block or panic.
pub(crate) trait LoopTask: Send {
    /// Handles the queued events, and queues messages.
    fn run_step(&mut self);

    /// Follows the sending of those messages. Returns when the next step is due, or `None` if the task has ended.
    fn finish_step(&mut self) -> Option<Instant>;
}

enum Command {
    AddTask(Box<dyn LoopTask>, LoopWaker),
    WakeTask(TaskId),
    Stop,
}

/// Requests a step of one task. Clones refer to the same task.
#[derive(Clone)]
pub(crate) struct LoopWaker(Arc<WakerState>);

struct WakerState {
    id: TaskId,
    /// Whether a step will follow, which then sees everything that was queued before this was read.
    is_woken: AtomicBool,
    commands: Sender<Command>,
    thread_waker: Waker,
}

impl LoopWaker {
    /// Call it after queueing work for the task. It never blocks.
    pub(crate) fn wake_task(&self) {
        if !self.0.is_woken.swap(true, Ordering::AcqRel) {
            self.send_command(Command::WakeTask(self.0.id));
        }
    }

    /// Makes the loop run `task`. If the loop has ended, `task` is dropped.
    pub(crate) fn attach_task(&self, task: impl LoopTask + 'static) {
        self.send_command(Command::AddTask(Box::new(task), self.clone()));
    }

    pub(crate) fn get_polling_window(&self) -> &PollingWindow {
        self.0.thread_waker.get_polling_window()
    }

    fn send_command(&self, command: Command) {
        let _ = self.0.commands.send(command);
        self.0.thread_waker.wake_thread();
    }
}

/// Dropping it joins the thread, which drops its tasks and closes its connections.
pub(crate) struct EventLoop {
    waker: Waker,
    commands: Sender<Command>,
    next_task_id: AtomicU64,
    /// Taken by the thread.
    command_receiver: std::sync::Mutex<Option<Receiver<Command>>>,
    thread: OnceLock<JoinHandle<()>>,
}

impl EventLoop {
    /// `waker` is that of the [`PeerLoop`]. Tasks wait until [`Self::spawn_thread`].
    pub(crate) fn new(waker: Waker) -> Self {
        let (commands, receiver) = unbounded();
        Self {
            waker,
            commands,
            next_task_id: 0.into(),
            command_receiver: Some(receiver).into(),
            thread: OnceLock::new(),
        }
    }

    /// Returns the waker of a new task, which gets its first step when it is attached.
    pub(crate) fn create_waker(&self) -> LoopWaker {
        LoopWaker(Arc::new(WakerState {
            id: self.next_task_id.fetch_add(1, Ordering::Relaxed),
            is_woken: AtomicBool::new(true),
            commands: self.commands.clone(),
            thread_waker: self.waker.clone(),
        }))
    }

    /// Starts the thread. After a panic outside the tasks, it calls `report_panic` with the message, and then drops them.
    pub(crate) fn spawn_thread(
        &self,
        name: String,
        mut peers: PeerLoop,
        report_panic: impl FnOnce(String) + Send + 'static,
    ) -> Result<(), SpawnError> {
        let commands = self.command_receiver.lock().ok().and_then(|mut receiver| receiver.take());
        let commands = commands.expect("an event loop has one thread");
        let run_loop = move || {
            ThreadClass::Interactive.assign_current_thread();
            let mut tasks = TaskTable::default();
            if let Err(panic) =
                catch_unwind(AssertUnwindSafe(|| tasks.run_loop(&commands, &mut peers)))
            {
                // The connections may be inconsistent, so closing them may panic again.
                let _ = catch_unwind(AssertUnwindSafe(|| drop(peers)));
                report_panic(describe_panic(&*panic));
            }
        };
        let handle = thread::Builder::new().name(name.clone()).spawn(run_loop);
        let _ = self.thread.set(handle.map_err(|cause| SpawnError { thread: name, cause })?);
        Ok(())
    }
}

impl Drop for EventLoop {
    fn drop(&mut self) {
        let _ = self.commands.send(Command::Stop);
        self.waker.wake_thread();
        // The thread has already reported its panic.
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

struct Slot {
    task: Box<dyn LoopTask>,
    waker: LoopWaker,
    /// Its key in `timers`.
    deadline: Option<Instant>,
}

#[derive(Default)]
struct TaskTable {
    slots: BTreeMap<TaskId, Slot>,
    timers: BTreeSet<(Instant, TaskId)>,
}

impl TaskTable {
    fn run_loop(&mut self, commands: &Receiver<Command>, peers: &mut PeerLoop) {
        let mut ready_ids = Vec::new();
        loop {
            // Due tasks join the queue of the woken ones, so that neither kind starves the other.
            let now = Instant::now();
            while let Some(&(_, id)) = self.timers.first().filter(|timer| timer.0 <= now) {
                self.timers.pop_first();
                self.slots[&id].waker.wake_task();
            }
            for command in commands.try_iter().take(MAX_STEP_COUNT) {
                match command {
                    Command::AddTask(task, waker) => {
                        ready_ids.push(waker.0.id);
                        self.slots.insert(waker.0.id, Slot { task, waker, deadline: None });
                    }
                    Command::WakeTask(id) => ready_ids.push(id),
                    Command::Stop => return,
                }
            }
            for id in &ready_ids {
                if let Some(slot) = self.slots.get_mut(id) {
                    slot.waker.0.is_woken.swap(false, Ordering::AcqRel);
                    slot.task.run_step();
                }
            }
            peers.send_messages();
            ready_ids.drain(..).for_each(|id| self.finish_step(id));
            let deadline = self.timers.first().map_or(now + MAX_SLEEP, |timer| timer.0);
            peers.receive_events(deadline, || !commands.is_empty());
        }
    }

    fn finish_step(&mut self, id: TaskId) {
        let Some(slot) = self.slots.get_mut(&id) else { return };
        let next_deadline = slot.task.finish_step();
        if let Some(deadline) = std::mem::replace(&mut slot.deadline, next_deadline) {
            self.timers.remove(&(deadline, id));
        }
        match next_deadline {
            Some(deadline) => drop(self.timers.insert((deadline, id))),
            None => drop(self.slots.remove(&id)),
        }
    }
}
