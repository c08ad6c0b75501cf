//! The order of the apply thread's work: commits first, and reads in the time that they leave.
//!
//! A read that runs later only sees a later committed state, so any command may overtake it, except a
//! restore. So that reads do not starve while commits leave no time, they earn a share of the time that
//! those take. A commit waits for that credit and for one more read at most.

use std::time::{Duration, Instant};

use tokio::sync::mpsc::UnboundedReceiver;
use vsrlog_executor::ExecutorCommand;
use vsrlog_format::entry::Entry;
use vsrlog_format::types::ConnectionId;
use vsrlog_transport::PollingWindow;

use super::command_lookahead::CommandLookahead;
use super::read_queue::ReadQueue;
use crate::runtime::timeout_at;

/// Reads may run ahead of other commands for the time of those, divided by this.
const READ_SHARE_DIVISOR: u32 = 8;
/// Bounds what reads can save up.
const MAX_READ_CREDIT: Duration = Duration::from_micros(200);

pub(super) struct Task {
    pub(super) command: ExecutorCommand,
    /// Whether it is a read that the executor must not answer.
    pub(super) is_expired: bool,
    /// When a read was queued, or another command was started.
    pub(super) start_time: Instant,
}

pub(super) struct CommandQueue {
    commands: UnboundedReceiver<ExecutorCommand>,
    lookahead: CommandLookahead,
    /// The first command that is no read.
    next_command: Option<ExecutorCommand>,
    reads: ReadQueue<ExecutorCommand>,
    read_credit_ns: i128,
    /// The start of the last task, and its connection if it is a read.
    running_task: Option<(Instant, Option<ConnectionId>)>,
}

impl CommandQueue {
    pub(super) fn new(commands: UnboundedReceiver<ExecutorCommand>) -> Self {
        let (lookahead, reads) = Default::default();
        Self {
            commands,
            lookahead,
            next_command: None,
            reads,
            read_credit_ns: 0,
            running_task: None,
        }
    }

    /// Ends the last task, and waits for the next. Returns `None` when the channel is closed.
    pub(super) async fn wait_for_task(
        &mut self,
        polling_window: &PollingWindow,
        can_respond: impl Fn(ConnectionId) -> bool,
    ) -> Option<Task> {
        let mut now = Instant::now();
        self.finish_task(now);
        loop {
            self.receive_commands(now);
            if let Some(task) = self.start_task(now, &can_respond) {
                return Some(task);
            }
            let command = match self.reads.get_deadline(now) {
                Some(deadline) => timeout_at(deadline, self.commands.recv()).await,
                None => match polling_window.poll_work(|| self.commands.try_recv().ok()) {
                    None => Some(self.commands.recv().await),
                    command => Some(command),
                },
            };
            now = Instant::now();
            if let Some(command) = command {
                self.push_command(now, command?);
            }
        }
    }

    /// Passes the large requests of waiting commands to `prepare_entry`, each at most once.
    pub(super) fn prepare_waiting_requests(&mut self, prepare_entry: impl FnMut(&Entry)) {
        self.lookahead.buffer_commands(&mut self.commands, prepare_entry);
    }

    fn receive_commands(&mut self, now: Instant) {
        while self.next_command.is_none()
            && let Some(command) = self.lookahead.take_command(&mut self.commands)
        {
            self.push_command(now, command);
        }
    }

    fn push_command(&mut self, now: Instant, command: ExecutorCommand) {
        match command {
            ExecutorCommand::Read { connection, .. } => {
                self.reads.push_read(now, connection, command)
            }
            _ => self.next_command = Some(command),
        }
    }

    fn start_task(
        &mut self,
        now: Instant,
        can_respond: impl Fn(ConnectionId) -> bool,
    ) -> Option<Task> {
        let is_restore = matches!(self.next_command, Some(ExecutorCommand::Restore(_)));
        let turn = if is_restore {
            self.reads.expire_next_read(now)
        } else if self.next_command.is_none() || self.read_credit_ns > 0 {
            self.reads.start_turn(now, |connection, _| can_respond(connection))
        } else {
            None
        };
        if let Some(turn) = turn {
            self.running_task = Some((now, Some(turn.connection)));
            return Some(Task {
                command: turn.read,
                is_expired: turn.is_expired,
                start_time: turn.queue_time,
            });
        }
        let command = self.next_command.take()?;
        self.running_task = Some((now, None));
        self.receive_commands(now);
        Some(Task { command, is_expired: false, start_time: now })
    }

    fn finish_task(&mut self, now: Instant) {
        let to_nanoseconds = |duration: Duration| duration.as_nanos().cast_signed();
        match self.running_task.take() {
            Some((start, Some(connection))) => {
                let charge = self.reads.finish_turn(connection, now - start);
                // Without credit, the read had the thread to itself.
                if self.read_credit_ns > 0 {
                    self.read_credit_ns -= to_nanoseconds(charge);
                }
            }
            Some((start, None)) => {
                let credit =
                    self.read_credit_ns + to_nanoseconds((now - start) / READ_SHARE_DIVISOR);
                self.read_credit_ns = credit.min(to_nanoseconds(MAX_READ_CREDIT));
            }
            None => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc::unbounded_channel;
    use vsrlog_checkpoint::checkpoint::CheckpointDescriptor;

    use super::*;

    /// Runs `commands`, each of which takes 1 ms, and returns a letter for each task.
    fn list_tasks(commands: impl IntoIterator<Item = ExecutorCommand>) -> String {
        let (sender, receiver) = unbounded_channel();
        commands.into_iter().for_each(|command| sender.send(command).unwrap());
        let (mut queue, mut now) = (CommandQueue::new(receiver), Instant::now());
        let run_task = || {
            queue.receive_commands(now);
            let Task { command, is_expired, .. } = queue.start_task(now, |_| true)?;
            now += Duration::from_millis(1);
            queue.finish_task(now);
            queue.prepare_waiting_requests(|_| panic!("no command has a request"));
            Some(match command {
                _ if is_expired => 'x',
                ExecutorCommand::Read { .. } => 'r',
                _ => 'C',
            })
        };
        std::iter::from_fn(run_task).collect()
    }

    fn create_reads(count: u64) -> impl Iterator<Item = ExecutorCommand> {
        let (connection, query) = (ConnectionId(1), bytes::Bytes::new);
        (0..count).map(move |read_id| ExecutorCommand::Read {
            connection,
            caller: Default::default(),
            read_id,
            query: query(),
        })
    }

    #[test]
    fn commands_overtake_reads_but_leave_them_a_share() {
        let tasks = list_tasks(create_reads(6).chain(vec![ExecutorCommand::Probe; 20]));
        assert_eq!(tasks, "CrCCCCCCCCrCCCCCCCCrCCCrrr");
    }

    #[test]
    fn restore_does_not_overtake_a_read() {
        let restore = ExecutorCommand::Restore(CheckpointDescriptor::default());
        assert_eq!(list_tasks(create_reads(3).chain([restore]).chain(create_reads(2))), "xxxCrr");
    }
}
