//! Feeds committed entries to the executor, in order and within a window.

use super::Replica;
use super::action::Action;
use super::log::{Load, Reader};
use super::window::ByteWindow;
use crate::entry::EntryRange;
use crate::executor::ExecutorCommand;
use crate::types::OpNumber;

#[derive(Clone, Debug, Default)]
pub(super) struct ApplyFeed {
    sent_op: OpNumber,
    applied_op: OpNumber,
    window: ByteWindow,
    /// The session commands that the executor has not performed yet.
    pub(super) session_command_count: usize,
}

impl ApplyFeed {
    /// Returns the op that the executor will have applied before it sees the next command.
    pub(super) fn get_sent_op(&self) -> OpNumber {
        self.sent_op
    }

    pub(super) fn get_applied_op(&self) -> OpNumber {
        self.applied_op
    }

    pub(super) fn record_applied(&mut self, op: OpNumber) {
        self.applied_op = op;
        self.window.release_through(op);
    }
}

impl Replica {
    /// Returns the highest op that is both synced and applied here.
    pub(super) fn get_processed_op(&self) -> OpNumber {
        self.apply_feed.applied_op.min(self.log.get_synced_op())
    }

    pub(super) fn send_session_command(&mut self, command: ExecutorCommand) {
        self.apply_feed.session_command_count += 1;
        self.actions.push_back(Action::Execute(command));
    }

    pub(super) fn advance_apply_feed(&mut self) {
        let commit = self.log.get_commit();
        while self.apply_feed.sent_op < commit
            && self.apply_feed.window.get_bytes() < self.config.max_queue_bytes
            && let Load::Ready(entries) = self.log.load_entries(
                Reader::Executor,
                self.apply_feed.sent_op + 1,
                commit,
                &mut self.actions,
            )
        {
            self.apply_entries(entries);
        }
    }

    pub(super) fn apply_entries(&mut self, entries: EntryRange) {
        let feed = &mut self.apply_feed;
        assert_eq!(entries.get_first_op(), feed.sent_op + 1);
        assert!(entries.get_last_op() <= self.log.get_commit());
        feed.sent_op = entries.get_last_op();
        feed.window.push_range(feed.sent_op, entries.compute_encoded_size());
        self.actions.push_back(Action::Execute(ExecutorCommand::Apply(entries)));
    }
}
