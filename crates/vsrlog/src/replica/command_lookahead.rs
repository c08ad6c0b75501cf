//! Receives the apply thread's commands ahead of their turn, so that their requests can be prepared early.
//!
//! Under load, each `Apply` has only a few entries, and many of them wait. A state machine that prepares on other
//! threads would otherwise receive each request just before it needs the result.

use std::collections::VecDeque;

use tokio::sync::mpsc::UnboundedReceiver;
use vsrlog_executor::ExecutorCommand;
use vsrlog_format::entry::{Entry, EntryKind};

/// A smaller request is applied in less time than another thread needs to take it over.
const MIN_REQUEST_BYTES: usize = 1 << 10;
/// These two bound the buffered commands, and thereby the memory of the prepared values.
const MAX_COMMAND_COUNT: usize = 64;
const MAX_REQUEST_BYTES: usize = 1 << 20;
/// The executor prepares the later entries of a long command by itself.
const MAX_ENTRIES_PER_COMMAND: usize = 64;

#[derive(Default)]
pub(super) struct CommandLookahead {
    /// The commands that precede those in the channel, each with the size of its prepared requests.
    commands: VecDeque<(ExecutorCommand, usize)>,
    request_bytes: usize,
}

impl CommandLookahead {
    /// Buffers the waiting commands of `receiver`, and passes their large requests to `prepare_entry` in order.
    pub(super) fn buffer_commands(
        &mut self,
        receiver: &mut UnboundedReceiver<ExecutorCommand>,
        mut prepare_entry: impl FnMut(&Entry),
    ) {
        while self.commands.len() < MAX_COMMAND_COUNT
            && self.request_bytes < MAX_REQUEST_BYTES
            && let Ok(command) = receiver.try_recv()
        {
            let mut request_bytes = 0;
            if let ExecutorCommand::Apply(entries) = &command {
                for entry in entries.iter().take(MAX_ENTRIES_PER_COMMAND) {
                    if entry.get_header().kind == EntryKind::Request
                        && entry.get_body().len() >= MIN_REQUEST_BYTES
                        && request_bytes < MAX_REQUEST_BYTES
                    {
                        request_bytes += entry.get_body().len();
                        prepare_entry(entry);
                    }
                }
            }
            self.request_bytes += request_bytes;
            self.commands.push_back((command, request_bytes));
        }
    }

    /// Returns the next command, from the buffer or else from `receiver`, without waiting.
    pub(super) fn take_command(
        &mut self,
        receiver: &mut UnboundedReceiver<ExecutorCommand>,
    ) -> Option<ExecutorCommand> {
        let Some((command, request_bytes)) = self.commands.pop_front() else {
            return receiver.try_recv().ok();
        };
        self.request_bytes -= request_bytes;
        Some(command)
    }
}
