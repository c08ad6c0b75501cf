//! Two last resorts, once per timeout, for damaged entries that `repair` has not replaced.
//!
//! - The read error may have been transient, and this disk may hold the only copy. It is read again.
//! - The only copy may be on a replica so far behind that it does not know the entry to be
//!   committed, and the entry may precede the view history, so that no viewstamp identifies it.
//!   The next entry's `parent_checksum` does, so such a range is fetched backwards from its end.

use vsrlog_format::entry::EntryRange;
use vsrlog_format::types::{Checksum, Instant, OpNumber};

use crate::replica::action::Actions;
use crate::replica::consensus::state::log::Reader;
use crate::replica::context::{LogContext, StepContext};
use crate::replica::log_repair::repair::Repair;

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct Salvage {
    next_attempt_at: Option<Instant>,
    /// The checksum of a committed entry that is damaged.
    expected_checksum: Option<Checksum>,
}

impl Salvage {
    /// Returns whether `entries` end with the expected entry, and thus belong to the log.
    pub(super) fn is_expected(&self, entries: &EntryRange) -> bool {
        self.expected_checksum == Some(entries.get_head().checksum)
    }
}

impl Repair {
    pub(in crate::replica) fn advance_salvage(
        &mut self,
        context: &mut LogContext,
        actions: &mut Actions,
        sent_op: OpNumber,
    ) {
        let Some(ops) = context.to_read_only().find_next_missing_ops(sent_op) else {
            return self.salvage = Salvage::default();
        };
        let (now, timeout) = (context.get_now(), context.peers.get_timeout());
        if now < *self.salvage.next_attempt_at.get_or_insert(now + timeout) {
            return;
        }
        self.salvage.next_attempt_at = Some(now + timeout);
        let (first_op, last_op) = ops.into_inner();
        if !context.consensus.get_log().is_reading(Reader::Retry) {
            // A random start keeps permanent damage from hiding the readable entries after it.
            let op = self.sample_op(first_op, last_op);
            context.consensus.get_log_mut().issue_read(Reader::Retry, op, last_op, actions);
        }
        if context.consensus.get_log().get_history().find_view(first_op).is_none() {
            if !context.consensus.get_log().is_reading(Reader::Successor) {
                context.consensus.get_log_mut().start_read(
                    Reader::Successor,
                    last_op + 1,
                    last_op + 1,
                    actions,
                );
            }
            self.request_from_all(&context.to_read_only(), actions, last_op);
        }
    }

    /// Writes `entries` again, because the blocks that they were read from have failed before.
    pub(in crate::replica) fn handle_retried_read(
        &mut self,
        context: &mut LogContext,
        actions: &mut Actions,
        entries: &EntryRange,
    ) {
        context.consensus.get_log_mut().repair_entries(entries, actions);
    }

    pub(in crate::replica) fn handle_successor_read(
        &mut self,
        context: &StepContext,
        entries: &EntryRange,
    ) {
        // An uncommitted entry could be truncated later, and its viewstamp identifies it anyway.
        if entries.get_first_op() - 1 <= context.consensus.get_commit() {
            self.salvage.expected_checksum = Some(entries[0].get_header().parent_checksum);
        }
    }
}
