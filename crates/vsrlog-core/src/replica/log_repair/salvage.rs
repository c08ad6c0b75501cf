//! Two last resorts, once per timeout, for damaged entries that `repair` has not replaced.
//!
//! - The read error may have been transient, and this disk may hold the only copy. It is read again.
//! - The only copy may be on a replica so far behind that it does not know the entry to be
//!   committed, and the entry may precede the view history, so that no viewstamp identifies it.
//!   The next entry's `parent_checksum` does, so such a range is fetched backwards from its end.

use crate::entry::EntryRange;
use crate::replica::Replica;
use crate::replica::consensus::state::log::Reader;
use crate::types::{Checksum, Instant};

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct Salvage {
    next_attempt_at: Option<Instant>,
    /// The checksum of a committed entry that is damaged.
    expected_checksum: Option<Checksum>,
}

impl Salvage {
    /// Returns whether `entries` end with the expected entry, and thus belong to the log.
    pub(in crate::replica) fn is_expected(&self, entries: &EntryRange) -> bool {
        self.expected_checksum == Some(entries.get_head().checksum)
    }
}

impl Replica {
    pub(in crate::replica) fn advance_salvage(&mut self) {
        let Some(ops) = self.find_next_missing_ops() else {
            return self.salvage = Salvage::default();
        };
        let (now, timeout) = (self.get_now(), self.peers.get_timeout());
        if now < *self.salvage.next_attempt_at.get_or_insert(now + timeout) {
            return;
        }
        self.salvage.next_attempt_at = Some(now + timeout);
        let (first_op, last_op) = ops.into_inner();
        if !self.consensus.get_log().is_reading(Reader::Retry) {
            // A random start keeps permanent damage from hiding the readable entries after it.
            let op = self.repair.sample_op(first_op, last_op);
            self.consensus.get_log_mut().issue_read(Reader::Retry, op, last_op, &mut self.actions);
        }
        if self.consensus.get_log().get_history().find_view(first_op).is_none() {
            if !self.consensus.get_log().is_reading(Reader::Successor) {
                self.consensus.get_log_mut().start_read(
                    Reader::Successor,
                    last_op + 1,
                    last_op + 1,
                    &mut self.actions,
                );
            }
            self.request_from_all(last_op);
        }
    }

    /// Writes `entries` again, because the blocks that they were read from have failed before.
    pub(in crate::replica) fn handle_retried_read(&mut self, entries: &EntryRange) {
        self.consensus.get_log_mut().repair_entries(entries, &mut self.actions);
    }

    pub(in crate::replica) fn handle_successor_read(&mut self, entries: &EntryRange) {
        // An uncommitted entry could be truncated later, and its viewstamp identifies it anyway.
        if entries.get_first_op() - 1 <= self.consensus.get_commit() {
            self.salvage.expected_checksum = Some(entries[0].get_header().parent_checksum);
        }
    }
}
