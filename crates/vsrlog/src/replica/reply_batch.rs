//! Lets the replies to a range of small requests share their wake-ups and system calls.
//!
//! Such a request is applied in less time than it takes to wake the thread that sends its reply.

use std::cell::{Cell, RefCell};

use vsrlog_executor::ExecutorCommand;
use vsrlog_format::message::Message;
use vsrlog_format::types::ConnectionId;
use vsrlog_transport::PendingSends;

use super::client_output::ClientOutput;

/// No reply waits for a larger request.
const MAX_SMALL_REQUEST_BYTES: usize = 1 << 10;
/// Bounds the wait of the first reply in a long range.
const MAX_REPLY_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct ReplyBatch {
    pending: RefCell<PendingSends>,
    reply_count: Cell<usize>,
    has_small_requests_only: Cell<bool>,
}

impl ReplyBatch {
    pub(super) fn begin_command(&self, command: &ExecutorCommand) {
        self.has_small_requests_only.set(matches!(command, ExecutorCommand::Apply(entries)
            if entries.len() > 1 && entries.iter().all(|entry| entry.get_body().len() <= MAX_SMALL_REQUEST_BYTES)));
    }

    pub(super) fn send_reply(
        &self,
        clients: &ClientOutput,
        connection: ConnectionId,
        reply: Message,
    ) {
        clients.add_message(connection, reply, &mut self.pending.borrow_mut());
        self.reply_count.update(|count| count + 1);
        if !self.has_small_requests_only.get() || self.reply_count.get() == MAX_REPLY_COUNT {
            self.wake_threads();
        }
    }

    /// Call it after each command.
    pub(super) fn wake_threads(&self) {
        self.reply_count.set(0);
        drop(self.pending.take());
    }
}
