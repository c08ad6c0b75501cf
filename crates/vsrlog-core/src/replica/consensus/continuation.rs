//! How a view continues into the next epoch when its primary stays a voter.
//!
//! The `Reconfigure` entry is the last of its epoch in that view, and it is committed, so there is no
//! log to select. What remains of a view change is the proof that the previous epoch starts no more
//! views: enough previous voters to intersect every view-change quorum confirm that they have synced
//! the new epoch. The primary then appends `EpochStart`, and admits requests again.
//!
//! One round suffices because the primary answers no probe meanwhile. A voter that confirms and then
//! loses its disk cannot recover into the previous epoch, and a voter that has helped to start a later
//! view there cannot recover into this one and confirm.

use std::time::Duration;

use vsrlog_format::message::{EpochConfirmation, NoFields, Payload, RecoveryState};
use vsrlog_format::types::{Epoch, Instant, OpNumber, ReplicaId, ReplicaSet, View};

use crate::replica::action::TraceEvent;
use crate::replica::context::create_context;
use crate::replica::{Replica, ResendTimer};

/// The primary offers to resign if its epoch is not confirmed within this many suspicion timeouts.
/// Restarted voters cannot confirm it, but they can vote.
const CONFIRMATION_TIMEOUTS: u32 = 2;
/// While enough voters can confirm, it waits this many health timeouts instead: for the write of the epoch,
/// and for one before it. A view change would need the same writes, and more.
const CONFIRMATION_WRITE_COUNT: u32 = 2;

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct Continuation {
    entered_at: Instant,
    /// At the primary: the op of the `Reconfigure` entry.
    pub(in crate::replica) reconfigure_op: OpNumber,
    confirmed: ReplicaSet,
    resend_timer: ResendTimer,
    /// The epoch and view of the primary's unanswered `ConfirmEpoch`.
    poll_target: Option<(Epoch, View)>,
}

impl Replica {
    /// Stays in the current view, which the membership that was just adopted continues.
    pub(super) fn continue_view(&mut self) {
        let is_primary = self.consensus.is_primary();
        let reconfigure_op = if is_primary { self.consensus.get_head().op } else { OpNumber(0) };
        let entered_at = self.get_now();
        self.continuation = Continuation { entered_at, reconfigure_op, ..Continuation::default() };
        self.consensus.withdraw_vote();
        self.save_state();
        self.discard_rounds();
    }

    pub(in crate::replica) fn is_confirmation_overdue(&self) -> bool {
        let elapsed_time = self.get_now() - self.continuation.entered_at;
        self.consensus.is_epoch_pending() && elapsed_time >= self.get_confirmation_timeout()
    }

    fn get_confirmation_timeout(&self) -> Duration {
        let peers = self
            .peers
            .iter_linked()
            .map(|(id, heartbeat)| (id, heartbeat.recovery_state, heartbeat.is_disk_stalled));
        let expected = (peers.chain([(
            self.id,
            self.consensus.get_recovery_state(),
            self.liveness.get_health().is_disk_stalled(&create_context!(self)),
        )]))
        .filter(|&(_, recovery_state, is_stalled)| {
            recovery_state == RecoveryState::Verified && !is_stalled
        })
        .map(|(replica, ..)| replica)
        .chain(self.continuation.confirmed.iter());
        let (expected_count, quorum) =
            self.consensus.get_membership().count_confirmations(expected.collect());
        if expected_count >= quorum {
            self.config.get_health_timeout() * CONFIRMATION_WRITE_COUNT
        } else {
            self.peers.get_timeout() * CONFIRMATION_TIMEOUTS
        }
    }

    /// Returns the number of previous voters that have confirmed the epoch, and the required one.
    pub(in crate::replica) fn count_epoch_confirmations(&self) -> (usize, usize) {
        self.consensus.get_membership().count_confirmations(self.continuation.confirmed)
    }

    pub(in crate::replica) fn handle_confirm_epoch(&mut self) {
        self.continuation.poll_target =
            Some((self.consensus.get_membership().get_epoch(), self.consensus.get_view()));
    }

    /// It needs no nonce: only one boot leads a view, and it asks only after it has entered the epoch.
    pub(in crate::replica) fn handle_confirm_epoch_ok(&mut self, sender: ReplicaId) {
        self.continuation.confirmed.insert(sender);
    }

    /// An unverified replica may have forgotten a vote in a later view of the previous epoch.
    fn can_confirm_epoch(&self) -> bool {
        self.consensus.get_recovery_state() == RecoveryState::Verified
            && self.consensus.get_log().is_state_synced()
    }

    pub(in crate::replica) fn advance_continuation(&mut self) {
        let position = (self.consensus.get_membership().get_epoch(), self.consensus.get_view());
        if self.continuation.poll_target == Some(position) && self.can_confirm_epoch() {
            self.continuation.poll_target = None;
            let confirmation = EpochConfirmation { boots_checksum: self.get_boots_checksum() };
            self.send_to_replica(
                self.consensus.get_primary(),
                Payload::ConfirmEpochOk(confirmation),
            );
        }
        if self.consensus.is_epoch_pending() {
            self.collect_confirmations();
        }
    }

    fn collect_confirmations(&mut self) {
        if self.can_confirm_epoch() {
            self.continuation.confirmed.insert(self.id);
        }
        let (confirmed_count, required_count) = self.count_epoch_confirmations();
        let (now, interval) = (self.get_now(), self.peers.get_resend_interval());
        if confirmed_count >= required_count {
            if let Some(primary) = self.consensus.find_primary_mut()
                && primary.admission.queue_epoch_start()
            {
                self.trace_event(TraceEvent::ContinuedView);
            }
        } else if self.continuation.resend_timer.poll_due(now, interval) {
            let (voters, confirmed) = (
                self.consensus.get_membership().get_previous_voting_set(),
                self.continuation.confirmed,
            );
            let is_awaited =
                |&replica: &ReplicaId| voters.contains(replica) && !confirmed.contains(replica);
            for replica in self.iter_other_replicas().filter(is_awaited) {
                self.send_to_replica(replica, Payload::ConfirmEpoch(NoFields {}));
            }
        }
    }
}
