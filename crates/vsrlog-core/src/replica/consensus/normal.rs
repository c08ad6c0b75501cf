//! Normal operation (section 4.1 of the 2012 paper), pipelined and with ranges of entries.
//!
//! The primary sends new entries to the backups while it writes them, once, and keeps no state for
//! retransmission: a backup that finds a gap fetches it (see `repair` and `flow_control`). Backups
//! acknowledge cumulatively what they have synced.

use vsrlog_format::entry::{EntryRange, LogHead};
use vsrlog_format::message::{Fence, Prepare, StartView};
use vsrlog_format::types::{Instant, ReplicaId, ReplicaSet, View};

use crate::replica::Replica;
use crate::replica::consensus::far_region::FarRegionLimits;
use crate::replica::consensus::state::target::TargetLog;
use crate::replica::context::{create_context, create_log_context};
use crate::replica::ingress::admission::Admission;
use crate::replica::ingress::flow_control::FlowControl;

#[derive(Clone, Debug)]
pub(in crate::replica) struct Primary {
    pub(in crate::replica) start: StartView,
    pub(in crate::replica) started_at: Instant,
    pub(in crate::replica) admission: Admission,
    pub(in crate::replica) flow_control: FlowControl,
    pub(in crate::replica) far_limits: FarRegionLimits,
}

#[derive(Clone, Debug)]
pub(in crate::replica) struct Backup {
    pub(in crate::replica) start: StartView,
    pub(in crate::replica) target: TargetLog,
    /// When the primary last showed that it leads this view.
    pub(in crate::replica) primary_heard_at: Instant,
}

impl Replica {
    /// Sends the primary's new `entries`, for which the clients of `entry_points` wait, to the backups.
    pub(in crate::replica) fn send_prepare(
        &mut self,
        entries: &EntryRange,
        entry_points: ReplicaSet,
    ) {
        let prepare = self.acknowledgements.record_commit_waiters(
            &create_context!(self),
            entries,
            entry_points,
            self.distribution.find_copy_recipients(&create_context!(self), entries),
        );
        self.record_sync_waiters(entries, prepare);
        let has_sent_header = self.distribution.stream_entries(
            &create_context!(self),
            &mut self.actions,
            prepare,
            entries,
        );
        let now = self.get_now();
        if let Some(primary) = self.consensus.find_primary_mut() {
            primary.flow_control.record_entries_sent(&self.config, now, entries, has_sent_header);
        }
    }

    pub(in crate::replica) fn handle_prepare(
        &mut self,
        sender: ReplicaId,
        view: View,
        prepare: Prepare,
        entries: &EntryRange,
    ) {
        self.consensus.learn_commit(prepare.commit);
        if prepare.transfer_id != 0 {
            self.repair.record_received_range();
        } else if view == self.consensus.get_view() {
            self.record_primary_heard(sender);
            self.repair.record_stream_arrival(entries.get_last_op());
            self.record_sync_waiters(entries, prepare);
            if prepare.deferring_replicas.contains(self.id) {
                self.deferred_write.allow_deferral(entries.get_last_op());
            }
        }
        if self.repair.repair_damaged_entries(
            &mut create_log_context!(self),
            &mut self.actions,
            entries,
            prepare.commit,
        ) {
            self.liveness.record_view_change_progress(&create_context!(self));
        }
        if self.consensus.queue_entries(entries, prepare.commit, &self.config, &mut self.actions) {
            // Moving the entries on at once leaves the queue's space to those that are out of order.
            self.advance_log();
        } else if prepare.transfer_id == 0 {
            self.hold_until_target(entries, prepare.commit);
        }
    }

    pub(in crate::replica) fn record_primary_heard(&mut self, sender: ReplicaId) {
        let (now, is_primary) = (self.get_now(), sender == self.consensus.get_primary());
        if is_primary && let Some(backup) = self.consensus.find_backup_mut() {
            let silence = now - std::mem::replace(&mut backup.primary_heard_at, now);
            if self.peers.is_active(sender, self.consensus.get_view()) {
                self.peers.primary_timeout.record_gap(now, silence);
            }
            // A longer one was a suspicion, which only a heartbeat of the same boot shows to be false.
            if silence < self.peers.get_timeout() {
                self.peers.record_silence(silence);
            }
        }
    }

    pub(in crate::replica) fn advance_log(&mut self) {
        let max_unsynced_bytes = self.state.get_max_unsynced_bytes(&create_context!(self));
        if self.consensus.extend_log(max_unsynced_bytes, &mut self.actions) {
            self.liveness.record_view_change_progress(&create_context!(self));
        }
    }

    pub(in crate::replica) fn advance_normal_operation(&mut self) {
        let Some((&StartView { view_start_op, .. }, _)) = self.consensus.find_view_start() else {
            return;
        };
        self.acknowledgements.send_acknowledgement(
            &create_context!(self),
            &mut self.actions,
            &self.boots,
        );
        let ops = (0..).map(ReplicaId).zip(self.acknowledgements.ops);
        let replicated_op = self
            .consensus
            .get_membership()
            .find_replicated_value(ops)
            .min(self.compute_commit_limit());
        // R copies of an entry from an earlier view do not commit it: a log that ends in a view
        // between the two would still outrank them. It commits with `ViewStart`.
        if replicated_op >= view_start_op {
            self.consensus.learn_commit(replicated_op);
        }
        self.learn_kept_ops();
        self.consensus
            .commit_through(self.consensus.get_known_commit().min(self.consensus.get_matched_op()));
        self.acknowledgements.send_commit(&create_context!(self), &mut self.actions);
    }

    /// Without a target log, advances the commit number over the entries that a peer's heartbeat shows
    /// to be both in the local log and committed. A new primary accepts an entry that precedes its view
    /// history only from a replica that knows of the commit, and this one may have the only copy.
    pub(in crate::replica) fn commit_common_prefix(&mut self) {
        if self.consensus.find_view_start().is_some() || self.consensus.find_target().is_some() {
            return;
        }
        let (history, head_op) =
            (self.consensus.get_log().get_history(), self.consensus.get_head().op);
        let committed_ops = self.peers.iter_linked().flat_map(|(_, heartbeat)| {
            let common_op = history.find_last_op(heartbeat.head_view, head_op);
            let find_op =
                |head: &LogHead| self.consensus.get_log().contains_entry(head).then_some(head.op);
            [
                common_op.map(|op| op.min(heartbeat.commit)),
                find_op(&heartbeat.checkpoint.head),
                find_op(&heartbeat.pinned_head),
            ]
        });
        if let Some(op) = committed_ops.flatten().max() {
            self.consensus.commit_through(op.min(self.consensus.get_max_commit()));
        }
    }

    pub(in crate::replica) fn handle_parent_read(&mut self, entries: &EntryRange) {
        if let Some(target) = self.consensus.find_target_mut() {
            target.match_parent(entries.get_head());
        }
    }

    pub(in crate::replica) fn handle_fence(&mut self, sender: ReplicaId, view: View, fence: Fence) {
        if fence.transfer_id != 0 {
            self.repair.handle_transfer_fence(sender, fence);
        } else if view == self.consensus.get_view()
            && (sender == self.consensus.get_primary()
                || self.consensus.get_membership().is_far_standby(sender))
        {
            self.record_primary_heard(sender);
            self.repair.record_stream_arrival(fence.op);
        }
    }

    fn record_sync_waiters(&mut self, entries: &EntryRange, prepare: Prepare) {
        self.acknowledgements.record_sync_waiters(&create_context!(self), entries, prepare);
        if prepare.entry_points.contains(self.id) {
            self.entry_point.confirm_submissions(
                &create_context!(self),
                &mut self.actions,
                entries,
            );
        }
    }
}
