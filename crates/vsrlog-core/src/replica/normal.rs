//! Normal operation (section 4.1 of the 2012 paper), pipelined and with ranges of entries.
//!
//! The primary sends new entries to the backups while it writes them, once, and keeps no state for
//! retransmission: a backup that finds a gap fetches it (see `repair`). Backups acknowledge
//! cumulatively what they have synced.

use super::admission::Admission;
use super::target::{TargetLog, find_authentic_prefix};
use super::{Phase, Replica, ResendTimer};
use crate::entry::EntryRange;
use crate::history::ViewHistory;
use crate::message::{Payload, Prepare, PrepareOk, Standing, StartView};
use crate::quorum::MAX_REPLICA_COUNT;
use crate::types::{Instant, OpNumber, ReplicaId, View};

#[derive(Clone, Debug)]
pub(super) struct Primary {
    pub(super) start: StartView,
    pub(super) started_at: Instant,
    pub(super) admission: Admission,
    acknowledged_ops: [OpNumber; MAX_REPLICA_COUNT],
}

impl Primary {
    pub(super) fn new(start: StartView, started_at: Instant) -> Self {
        Self {
            start,
            started_at,
            admission: Admission::default(),
            acknowledged_ops: Default::default(),
        }
    }
}

#[derive(Clone, Debug)]
pub(super) struct Backup {
    pub(super) start: StartView,
    pub(super) target: TargetLog,
    /// When the primary last showed that it leads this view.
    pub(super) primary_heard_at: Instant,
    last_sent_op: OpNumber,
    resend_timer: ResendTimer,
}

impl Backup {
    pub(super) fn new(start: StartView, target: TargetLog, now: Instant) -> Self {
        let (last_sent_op, resend_timer) = Default::default();
        Self { start, target, primary_heard_at: now, last_sent_op, resend_timer }
    }
}

impl Phase {
    /// Returns the log that the local log is being made equal to.
    pub(super) fn find_target(&mut self) -> Option<&mut TargetLog> {
        match self {
            Self::Backup(backup) => Some(&mut backup.target),
            Self::Voter(voter) => voter.candidate.as_mut()?.find_target(),
            Self::Observer | Self::Primary(_) => None,
        }
    }
}

impl Replica {
    /// Returns the announcement of the current view and the viewstamps of its log, if it started.
    pub(super) fn find_view_start(&self) -> Option<(&StartView, &ViewHistory)> {
        match &self.phase {
            Phase::Primary(primary) => Some((&primary.start, self.log.get_history())),
            Phase::Backup(backup) => Some((&backup.start, backup.target.get_history())),
            Phase::Observer | Phase::Voter(_) => None,
        }
    }

    /// Sends the primary's new `entries` to the backups.
    pub(super) fn send_prepare(&mut self, entries: &EntryRange) {
        let prepare = Prepare { commit: self.log.get_commit(), transfer_id: 0 };
        for backup in self.peers.get_heard().iter() {
            self.send_to_replica(backup, Payload::Prepare(prepare, entries.clone()));
        }
    }

    pub(super) fn handle_prepare(
        &mut self,
        sender: ReplicaId,
        view: View,
        prepare: Prepare,
        entries: &EntryRange,
    ) {
        self.learn_commit(prepare.commit);
        if prepare.transfer_id != 0 {
            self.repair.received_range_count += 1;
        } else if view == self.view {
            self.record_primary_heard(sender);
        }
        if self.log.find_missing_after(OpNumber(0)).is_some()
            && let Some(entries) = entries.slice_ops(OpNumber(0), self.log.get_head().op)
            && let Some(copies) = (self.salvage.is_expected(&entries).then(|| entries.clone()))
                .or_else(|| find_authentic_prefix(&entries, self.log.get_history(), prepare.commit))
            && self.log.repair_entries(&copies, &mut self.actions)
        {
            self.record_view_change_progress();
        }
        if let Some(target) = self.phase.find_target() {
            target.queue_entries(entries, prepare.commit, &self.config, &mut self.actions);
            // Moving the entries on at once leaves the queue's space to those that are out of order.
            self.advance_log();
        }
    }

    /// Records a commit number from a replica whose view is at most the current one.
    pub(super) fn learn_commit(&mut self, commit: OpNumber) {
        self.known_commit = self.known_commit.max(commit);
    }

    pub(super) fn record_primary_heard(&mut self, sender: ReplicaId) {
        let (now, is_primary) = (self.get_now(), sender == self.get_primary());
        if is_primary && let Phase::Backup(backup) = &mut self.phase {
            backup.primary_heard_at = now;
        }
    }

    pub(super) fn advance_log(&mut self) {
        let max_unsynced_bytes =
            if self.can_extend_log() { self.config.max_pipeline_bytes } else { 0 };
        if let Some(target) = self.phase.find_target() {
            let matched_op = target.get_matched_op();
            target.extend_log(
                &mut self.log,
                self.known_commit,
                max_unsynced_bytes,
                &mut self.actions,
            );
            if target.get_matched_op() > matched_op {
                self.record_view_change_progress();
            }
        }
    }

    /// Returns the op up to which the local log is known to be the log of the current view.
    pub(super) fn get_matched_op(&self) -> OpNumber {
        match &self.phase {
            Phase::Primary(_) => self.log.get_head().op,
            Phase::Backup(backup) => backup.target.get_matched_op(),
            Phase::Observer | Phase::Voter(_) => OpNumber(0),
        }
    }

    /// Returns the op up to which this replica counts as a copy of its view's log.
    ///
    /// Only a verified replica counts, only for what it has synced, and only in its current view:
    /// entering a view is a promise to acknowledge nothing more in earlier ones.
    pub(super) fn get_acknowledged_op(&self) -> OpNumber {
        if self.standing != Standing::Verified {
            return OpNumber(0);
        }
        self.log.get_durable_op().min(self.get_matched_op())
    }

    pub(super) fn handle_prepare_ok(&mut self, sender: ReplicaId, op: OpNumber) {
        if let Phase::Primary(primary) = &mut self.phase
            && op <= self.log.get_head().op
        {
            let acknowledged_op = &mut primary.acknowledged_ops[sender.to_index()];
            *acknowledged_op = op.max(*acknowledged_op);
        }
    }

    pub(super) fn advance_normal_operation(&mut self) {
        let (op, now, primary_id) =
            (self.get_acknowledged_op(), self.get_now(), self.get_primary());
        match &mut self.phase {
            Phase::Primary(primary) => {
                primary.acknowledged_ops[self.id.to_index()] = op;
                let replicated_op = self.membership.find_replicated_value(primary.acknowledged_ops);
                // R copies of an entry from an earlier view do not commit it: a log that ends in a
                // view between the two would still outrank them. It commits with `ViewStart`.
                if replicated_op >= primary.start.view_start_op {
                    self.known_commit = self.known_commit.max(replicated_op);
                }
                self.log.advance_commit(self.known_commit.min(self.log.get_head().op));
            }
            Phase::Backup(backup) => {
                // Heartbeats repeat the acknowledgement, but they are not relayed.
                let needs_resend = op > self.known_commit
                    && !self.peers.get_linked().contains(primary_id)
                    && backup.resend_timer.poll_due(now, self.peers.get_resend_interval());
                if op > backup.last_sent_op || needs_resend {
                    backup.last_sent_op = op;
                    self.send_to_replica(primary_id, Payload::PrepareOk(PrepareOk { op }));
                }
            }
            Phase::Observer | Phase::Voter(_) => {}
        }
    }
}
