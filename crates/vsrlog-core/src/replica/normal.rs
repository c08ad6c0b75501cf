//! Normal operation (section 4.1 of the 2012 paper), pipelined and with ranges of entries.
//!
//! The primary sends new entries to the backups while it writes them, once, and keeps no state for
//! retransmission: a backup that finds a gap fetches it (see `repair` and `flow_control`). Backups
//! acknowledge cumulatively what they have synced.
//!
//! After a large request, and under a light load, acknowledgements also go to the backups in other
//! zones than the primary's, and each applies the commit rule by itself.
//! A backup in the client's zone then answers a round trip earlier than the
//! primary could.

use super::admission::Admission;
use super::flow_control::FlowControl;
use super::target::{TargetLog, find_authentic_prefix};
use super::{Phase, Replica, ResendTimer};
use crate::entry::EntryRange;
use crate::history::ViewHistory;
use crate::message::{Payload, Prepare, PrepareOk, Standing, StartView};
use crate::quorum::MAX_REPLICA_COUNT;
use crate::types::{Instant, OpNumber, ReplicaId, ReplicaSet, View};

#[derive(Clone, Debug)]
pub(super) struct Primary {
    pub(super) start: StartView,
    pub(super) started_at: Instant,
    pub(super) admission: Admission,
    pub(super) flow_control: FlowControl,
}

#[derive(Clone, Debug)]
pub(super) struct Backup {
    pub(super) start: StartView,
    pub(super) target: TargetLog,
    /// When the primary last showed that it leads this view.
    pub(super) primary_heard_at: Instant,
}

/// The acknowledgements of the current view.
#[derive(Clone, Debug, Default)]
pub(super) struct Acknowledgements {
    ops: [OpNumber; MAX_REPLICA_COUNT],
    resend_timer: ResendTimer,
}

impl Acknowledgements {
    pub(super) fn get_op(&self, replica: ReplicaId) -> OpNumber {
        self.ops[replica.to_index()]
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
        self.stream_entries(prepare, entries);
        self.record_entries_sent(entries);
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
            self.record_stream_arrival(sender, entries.get_last_op());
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
            target.match_local_prefix(entries, prepare.commit, &self.log);
            target.queue_entries(entries, prepare.commit, &self.config, &mut self.actions);
            // Moving the entries on at once leaves the queue's space to those that are out of order.
            self.advance_log();
        } else if prepare.transfer_id == 0 {
            self.hold_until_target(entries, prepare.commit);
        }
    }

    /// Records a commit number from a replica whose view is at most the current one.
    pub(super) fn learn_commit(&mut self, commit: OpNumber) {
        self.known_commit = self.known_commit.max(commit);
    }

    pub(super) fn record_primary_heard(&mut self, sender: ReplicaId) {
        let (now, is_primary) = (self.get_now(), sender == self.get_primary());
        if is_primary && let Phase::Backup(backup) = &mut self.phase {
            let silence = now - std::mem::replace(&mut backup.primary_heard_at, now);
            // A longer one was a suspicion, which only a heartbeat of the same boot shows to be false.
            if silence < self.peers.get_timeout() {
                self.peers.record_silence(silence);
            }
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
    /// Only a verified voter counts, only for what it has synced, and only in its current view:
    /// entering a view is a promise to acknowledge nothing more in earlier ones.
    pub(super) fn get_acknowledged_op(&self) -> OpNumber {
        if self.standing != Standing::Verified || !self.has_weight() {
            return OpNumber(0);
        }
        self.log.get_durable_op().min(self.get_matched_op())
    }

    /// Records an acknowledgement that `sender` gave in the current view.
    pub(super) fn handle_prepare_ok(&mut self, sender: ReplicaId, op: OpNumber) {
        let acknowledged_op = &mut self.acknowledgements.ops[sender.to_index()];
        *acknowledged_op = op.max(*acknowledged_op);
    }

    pub(super) fn advance_normal_operation(&mut self) {
        let Some((&StartView { view_start_op, .. }, _)) = self.find_view_start() else { return };
        self.send_acknowledgement();
        let ops = (0..).map(ReplicaId).zip(self.acknowledgements.ops);
        let replicated_op = self.membership.find_replicated_value(ops);
        // R copies of an entry from an earlier view do not commit it: a log that ends in a view
        // between the two would still outrank them. It commits with `ViewStart`.
        if replicated_op >= view_start_op {
            self.learn_commit(replicated_op);
        }
        self.log.advance_commit(self.known_commit.min(self.get_matched_op()));
    }

    fn send_acknowledgement(&mut self) {
        let (op, now, primary) = (self.get_acknowledged_op(), self.get_now(), self.get_primary());
        let previous_op = self.acknowledgements.ops[self.id.to_index()];
        self.handle_prepare_ok(self.id, op);
        let is_for_all = self.log.get_load().is_light(self.config.light_load_ops_per_s)
            || (self.log.find_large_request_after(previous_op))
                .is_some_and(|entry| entry.get_header().op <= op);
        // Heartbeats repeat the acknowledgement, but they are not relayed.
        let needs_resend = op > self.known_commit
            && !self.peers.get_linked().contains(primary)
            && self.acknowledgements.resend_timer.poll_due(now, self.peers.get_resend_interval());
        if op > previous_op || needs_resend {
            // A backup beside the primary could answer no earlier than the primary does.
            let (linked, membership) = (self.peers.get_linked(), &self.membership);
            let is_remote = |it| membership.find_zone(it) != membership.find_zone(primary);
            let receivers: ReplicaSet = (self.iter_other_replicas())
                .filter(|&it| it == primary || is_for_all && linked.contains(it) && is_remote(it))
                .collect();
            for replica in receivers.iter() {
                self.send_to_replica(replica, Payload::PrepareOk(PrepareOk { op }));
            }
        }
    }
}
