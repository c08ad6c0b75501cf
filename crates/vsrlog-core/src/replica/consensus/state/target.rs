//! Makes the local log equal to another one: the log of a started view, or the log that a new
//! primary has selected.
//!
//! Entries may come from any replica, in any order and any number of times. This is the only place
//! where a replica accepts another's entries into its log. It truncates only where an entry of the
//! target log replaces a different one, so no short, late or duplicated message shortens the log.

use std::collections::BTreeMap;

use vsrlog_format::entry::{EntryRange, LogHead};
use vsrlog_format::history::ViewHistory;
use vsrlog_format::message::Heartbeat;
use vsrlog_format::types::{Checksum, OpNumber};

use crate::config::ProtocolConfig;
use crate::replica::action::{Action, Actions, TraceEvent, stop_inconsistent};
use crate::replica::consensus::state::log::Log;

/// Returns the prefix of `entries` that belongs to the log with viewstamps `history`.
///
/// An entry belongs to it if it has the viewstamp that `history` gives its op, or if it precedes
/// `history` and is at or below `sender_commit`. The hash chain extends that to all before it.
pub(in crate::replica) fn find_authentic_prefix(
    entries: &EntryRange,
    history: &ViewHistory,
    sender_commit: OpNumber,
) -> Option<EntryRange> {
    let last_header = entries.iter().map(|entry| entry.get_header()).rfind(|header| {
        history.find_view(header.op).map_or(header.op <= sender_commit, |view| view == header.view)
    })?;
    entries.slice_ops(OpNumber(0), last_header.op)
}

/// Every committed entry is in the log of every later view. Stops the replica and returns false if a
/// selected log that ends at `last_op` lacks the committed op `commit`.
pub(in crate::replica) fn check_selected_log(
    last_op: OpNumber,
    commit: OpNumber,
    actions: &mut Actions,
) -> bool {
    if last_op < commit {
        stop_inconsistent(
            actions,
            format!("the selected log ends at op {last_op}, below commit {commit}"),
        );
    }
    last_op >= commit
}

#[derive(Clone, Debug)]
pub(in crate::replica) struct TargetLog {
    history: ViewHistory,
    /// The head of a selected log. The log of a started view has no end.
    last_op: OpNumber,
    /// The local log is known to equal the target up to this op.
    matched_op: OpNumber,
    /// The op and checksum of the parent of the lowest target entry that differs from the local one.
    /// Only a read shows whether the local log holds that parent.
    divergence_parent: Option<(OpNumber, Checksum)>,
    /// Entries of the target above `matched_op`, by their first op.
    queued_ranges: BTreeMap<OpNumber, EntryRange>,
    queued_bytes: usize,
}

impl TargetLog {
    pub(in crate::replica) fn new(history: ViewHistory, last_op: OpNumber, log: &Log) -> Self {
        let commit = log.get_commit();
        assert!(commit <= last_op, "the caller has called check_selected_log");
        let common_op = log.get_history().find_last_common_op(log.get_head().op, &history, last_op);
        let matched_op = common_op.unwrap_or_default().max(commit);
        let (divergence_parent, queued_ranges, queued_bytes) = Default::default();
        Self { history, last_op, matched_op, divergence_parent, queued_ranges, queued_bytes }
    }

    pub(in crate::replica) fn get_history(&self) -> &ViewHistory {
        &self.history
    }

    pub(in crate::replica) fn get_matched_op(&self) -> OpNumber {
        self.matched_op
    }

    pub(in crate::replica) fn get_last_op(&self) -> OpNumber {
        self.last_op
    }

    /// Records that the local log holds the committed `op`, which is part of the target.
    pub(in crate::replica) fn skip_to(&mut self, op: OpNumber) {
        self.matched_op = self.matched_op.max(op);
    }

    pub(in crate::replica) fn get_queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    pub(in crate::replica) fn get_first_queued_op(&self) -> Option<OpNumber> {
        self.queued_ranges.keys().next().copied()
    }

    /// Returns the op up to which the sender of `heartbeat` can supply entries that this replica
    /// will recognize.
    pub(in crate::replica) fn find_available_op(&self, heartbeat: &Heartbeat) -> OpNumber {
        let is_within_history =
            self.history.find_view(heartbeat.commit.max(self.matched_op) + 1).is_some();
        let common_op = self.history.find_last_op(heartbeat.head_view, heartbeat.head_op);
        let common_op = common_op.filter(|_| is_within_history).unwrap_or_default();
        common_op.max(heartbeat.commit).min(self.last_op)
    }

    /// Advances `matched_op` if the first of `entries` belongs to the target and is in `log` or
    /// continues it. The two view histories cannot show that for ops that precede `history`.
    pub(super) fn match_local_prefix(
        &mut self,
        entries: &EntryRange,
        sender_commit: OpNumber,
        log: &Log,
    ) {
        let (header, head) = (entries[0].get_header(), log.get_head());
        if header.op <= self.matched_op + 1 || header.op > self.last_op.min(head.op + 1) {
            return;
        }
        let has_common_parent = if header.op <= head.op {
            log.get_history().find_view(header.op) == Some(header.view)
        } else {
            header.parent_checksum == head.checksum
        };
        if find_authentic_prefix(entries, &self.history, sender_commit).is_none() {
            return;
        }
        let parent_op = header.op - 1;
        if has_common_parent {
            self.matched_op = parent_op;
        } else if parent_op < self.find_unmatched_parent_op().unwrap_or(head.op) {
            self.divergence_parent = Some((parent_op, header.parent_checksum));
        }
    }

    /// Returns the op of the local entry that [`TargetLog::match_parent`] needs.
    pub(in crate::replica) fn find_unmatched_parent_op(&self) -> Option<OpNumber> {
        self.divergence_parent.map(|(op, _)| op).filter(|&op| op > self.matched_op)
    }

    /// Advances `matched_op` to the local `entry` if it is the parent of a target entry.
    pub(in crate::replica) fn match_parent(&mut self, entry: LogHead) {
        if self.divergence_parent == Some((entry.op, entry.checksum)) {
            self.matched_op = self.matched_op.max(entry.op);
        }
    }

    /// Queues those of `entries` that belong to the target and are not yet matched.
    pub(in crate::replica) fn queue_entries(
        &mut self,
        entries: &EntryRange,
        sender_commit: OpNumber,
        config: &ProtocolConfig,
        actions: &mut Actions,
    ) {
        let next_op = self.matched_op + 1;
        let Some(entries) = (entries.slice_ops(next_op, self.last_op))
            .and_then(|entries| find_authentic_prefix(&entries, &self.history, sender_commit))
        else {
            return;
        };
        let first_op = entries.get_first_op();
        if self.history.find_view(entries.get_last_op()).is_none() {
            actions.push_back(Action::Trace(TraceEvent::AcceptedEntriesBeforeHistory));
        }
        if self.queued_ranges.get(&first_op).is_some_and(|queued| queued.len() >= entries.len()) {
            return;
        }
        if first_op > next_op && self.queued_bytes >= config.max_pipeline_bytes {
            return actions.push_back(Action::Trace(TraceEvent::DroppedEarlyEntries));
        }
        self.queued_bytes += entries.compute_encoded_size();
        if let Some(replaced) = self.queued_ranges.insert(first_op, entries) {
            self.queued_bytes -= replaced.compute_encoded_size();
        }
    }

    /// Moves the queued entries that continue the matched prefix into `log`, while it has less than
    /// `max_unsynced_bytes` to write, and advances its commit number towards `known_commit`.
    pub(super) fn extend_log(
        &mut self,
        log: &mut Log,
        known_commit: OpNumber,
        max_unsynced_bytes: usize,
        actions: &mut Actions,
    ) {
        while log.get_unsynced_bytes() < max_unsynced_bytes
            && let Some(queued) = self.queued_ranges.first_entry()
            && *queued.key() <= self.matched_op + 1
        {
            let entries = queued.remove();
            self.queued_bytes -= entries.compute_encoded_size();
            let last_stored = (entries.iter().map(|entry| entry.get_header())).rfind(|header| {
                header.op <= log.get_head().op
                    && log.get_history().find_view(header.op) == Some(header.view)
            });
            let first_new_op =
                self.matched_op.max(last_stored.map_or(OpNumber(0), |header| header.op)) + 1;
            if let Some(new_entries) = entries.slice_ops(first_new_op, self.last_op)
                && !log.append_entries(new_entries, known_commit, actions)
            {
                return;
            }
            self.matched_op = self.matched_op.max(entries.get_last_op());
        }
        log.advance_commit(known_commit.min(self.matched_op));
    }
}
