//! How a restarted replica becomes verified (section 4.3 of the 2012 paper).
//!
//! Nothing on a disk proves that it is the latest copy, so a restarted replica may have forgotten
//! acknowledgements and votes. Until it has regained both, it acknowledges nothing and answers no
//! read or probe. It regains them in one of two ways:
//!
//! - *Recovery.* Enough verified replicas answer this boot's probe to reveal any view that it helped
//!   to start, and it syncs everything that the primary of that view had assigned. An answer counts only if
//!   its sender knows that this primary has admitted the boot (see `boots`).
//! - *View change.* This boot is in the confirmed quorum of a view, or is its primary, and it syncs
//!   the view's log up to `ViewStart`.

use vsrlog_format::message::{Payload, Recovery, RecoveryResponse, RecoveryState};
use vsrlog_format::types::{OpNumber, ReplicaId, ReplicaSet, View};

use crate::replica::action::TraceEvent;
use crate::replica::{Replica, ResendTimer};

/// The answers of the current view. Answers from lower views do not count, and one from a higher
/// view moves this replica into that view.
#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct RecoveryProgress {
    responders: ReplicaSet,
    /// The highest op that the primary had assigned when it first answered.
    pub(in crate::replica) primary_head_op: Option<OpNumber>,
    pub(in crate::replica) resend_timer: ResendTimer,
}

impl Replica {
    pub(in crate::replica) fn handle_recovery(
        &mut self,
        sender: ReplicaId,
        view: View,
        recovery: Recovery,
    ) {
        if self.consensus.get_recovery_state() == RecoveryState::Verified
            && self.has_weight()
            && !self.consensus.is_epoch_pending()
        {
            self.merge_boot_record(sender, recovery.record);
            // A boot that has seen this view has no successor of which the primary is unaware.
            if view == self.consensus.get_view() && self.consensus.is_primary() {
                self.admit_boot(sender, recovery.boot_id, recovery.record);
            }
            if !self.boots.is_synced() {
                return self.defer_message(sender, view, Payload::Recovery(recovery));
            }
            let (record, boots_checksum) =
                (self.boots.get_record(sender), self.get_boots_checksum());
            // The head includes unsynced entries: the prober may have acknowledged them already.
            let is_primary = self.consensus.is_primary();
            let head_op = if is_primary { self.consensus.get_head().op } else { OpNumber(0) };
            let response =
                RecoveryResponse { boot_id: recovery.boot_id, record, boots_checksum, head_op };
            self.send_to_replica(sender, Payload::RecoveryResponse(response));
        }
    }

    pub(in crate::replica) fn handle_recovery_response(
        &mut self,
        sender: ReplicaId,
        response: RecoveryResponse,
    ) {
        let is_primary = sender == self.consensus.get_primary();
        if response.boot_id != self.boot_id || is_primary && response.head_op == OpNumber(0) {
            return;
        }
        if response.record != self.boots.get_record(self.id) || !self.is_boot_admitted() {
            return;
        }
        self.recovery.responders.insert(sender);
        if is_primary {
            self.recovery.primary_head_op.get_or_insert(response.head_op);
        }
    }

    fn is_boot_admitted(&self) -> bool {
        self.boots.get_record(self.id).admits_boot(self.boot_id, self.consensus.get_view())
    }

    pub(in crate::replica) fn count_recovery_responses(&self) -> usize {
        self.consensus.get_membership().compute_weight(self.recovery.responders.iter())
    }

    /// Returns the op up to which this replica must sync its view's log to become verified, and the
    /// reason, if it knows one yet.
    pub(in crate::replica) fn find_verification_op(&self) -> Option<(OpNumber, TraceEvent)> {
        let (start, _) = self.consensus.find_view_start().filter(|_| self.is_boot_admitted())?;
        if self.consensus.get_primary() == self.id
            || start.voter_boot_ids[self.id.to_index()] == self.boot_id
        {
            return Some((start.view_start_op, TraceEvent::VerifiedByViewChange));
        }
        let has_quorum = self.count_recovery_responses()
            >= self.consensus.get_membership().get_recovery_quorum();
        self.recovery
            .primary_head_op
            .filter(|_| has_quorum)
            .map(|op| (op, TraceEvent::VerifiedByRecovery))
    }

    pub(in crate::replica) fn advance_recovery(&mut self) {
        if self.consensus.get_recovery_state() == RecoveryState::Verified {
            return;
        }
        let is_id_synced = self.consensus.find_view_start().is_some() && self.sync_record_id();
        match self.find_verification_op() {
            Some((op, event))
                if is_id_synced
                    && !self.may_have_forgotten_failover()
                    && self.consensus.get_log().is_complete()
                    && self.consensus.get_log().get_synced_op() >= op
                    && self.consensus.get_matched_op() >= op =>
            {
                self.trace_event(event);
                self.become_verified();
            }
            Some(_) => {}
            None => self.send_probes(),
        }
    }

    fn become_verified(&mut self) {
        let was_empty = self.consensus.get_recovery_state() == RecoveryState::Empty;
        self.consensus.set_recovery_state(RecoveryState::Verified);
        self.has_discarded_tail = false;
        self.actions.request_heartbeat();
        if was_empty {
            self.trace_event(TraceEvent::RecoveredFromEmpty);
        }
        if self.resumption.clear_shutdown_marker() || was_empty {
            self.save_state();
        }
    }

    /// Returns whether enough replicas that may be verified are linked to this one or to a relay.
    fn can_reach_recovery_quorum(&self) -> bool {
        let reachable = self
            .peers
            .iter_linked()
            .flat_map(|(id, heartbeat)| heartbeat.linked.iter().chain([id]));
        let may_respond = |&id: &ReplicaId| {
            id != self.id
                && self
                    .peers
                    .find_heartbeat(id)
                    .is_none_or(|heartbeat| heartbeat.recovery_state == RecoveryState::Verified)
        };
        self.consensus.get_membership().compute_weight(reachable.filter(may_respond))
            >= self.consensus.get_membership().get_recovery_quorum()
    }

    fn send_probes(&mut self) {
        let (now, interval) = (self.get_now(), self.peers.get_resend_interval());
        if self.consensus.is_backup()
            // An admission would end a resumption that waits for peers, and the next view may need that vote.
            && (self.get_reported_recovery_state() == self.consensus.get_recovery_state() || self.can_reach_recovery_quorum())
            && self.recovery.resend_timer.poll_due(now, interval)
        {
            for replica in self.iter_awaited_replicas(self.recovery.responders) {
                self.send_to_replica(
                    replica,
                    Payload::Recovery(Recovery {
                        boot_id: self.boot_id,
                        record: self.boots.get_record(self.id),
                    }),
                );
            }
        }
    }
}
