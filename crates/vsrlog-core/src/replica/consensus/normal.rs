//! Normal operation (section 4.1 of the 2012 paper), pipelined and with ranges of entries.
//!
//! The primary sends new entries to the backups while it writes them, once, and keeps no state for
//! retransmission: a backup that finds a gap fetches it (see `repair` and `flow_control`). Backups
//! acknowledge cumulatively what they have synced.

use crate::entry::EntryRange;
use crate::message::{Prepare, StartView};
use crate::replica::Replica;
use crate::replica::consensus::state::target::{TargetLog, find_authentic_prefix};
use crate::replica::context::create_context;
use crate::replica::ingress::admission::Admission;
use crate::replica::ingress::flow_control::FlowControl;
use crate::types::{Instant, OpNumber, ReplicaId, ReplicaSet, View};

#[derive(Clone, Debug)]
pub(in crate::replica) struct Primary {
    pub(in crate::replica) start: StartView,
    pub(in crate::replica) started_at: Instant,
    pub(in crate::replica) admission: Admission,
    pub(in crate::replica) flow_control: FlowControl,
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
        );
        self.record_sync_waiters(entries, prepare);
        self.stream_entries(prepare, entries);
        self.record_entries_sent(entries);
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
            self.repair.received_range_count += 1;
        } else if view == self.consensus.get_view() {
            self.record_stream_arrival(sender, entries.get_last_op());
            self.record_sync_waiters(entries, prepare);
        }
        if self.consensus.get_log().find_missing_after(OpNumber(0)).is_some()
            && let Some(entries) = entries.slice_ops(OpNumber(0), self.consensus.get_head().op)
            && let Some(copies) = (self.salvage.is_expected(&entries).then(|| entries.clone()))
                .or_else(|| {
                    find_authentic_prefix(
                        &entries,
                        self.consensus.get_log().get_history(),
                        prepare.commit,
                    )
                })
            && self.consensus.get_log_mut().repair_entries(&copies, &mut self.actions)
        {
            self.record_view_change_progress();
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
            // A longer one was a suspicion, which only a heartbeat of the same boot shows to be false.
            if silence < self.peers.get_timeout() {
                self.peers.record_silence(silence);
            }
        }
    }

    pub(in crate::replica) fn advance_log(&mut self) {
        let max_unsynced_bytes = self.get_max_unsynced_bytes();
        if self.consensus.extend_log(max_unsynced_bytes, &mut self.actions) {
            self.record_view_change_progress();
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
        let replicated_op = self.consensus.get_membership().find_replicated_value(ops);
        // R copies of an entry from an earlier view do not commit it: a log that ends in a view
        // between the two would still outrank them. It commits with `ViewStart`.
        if replicated_op >= view_start_op {
            self.consensus.learn_commit(replicated_op);
        }
        self.consensus
            .commit_through(self.consensus.get_known_commit().min(self.consensus.get_matched_op()));
        self.acknowledgements.send_commit(&create_context!(self), &mut self.actions);
    }
}
