//! Heartbeats, which every replica sends to every other. They replace the paper's `Commit` and
//! `StartViewChange` messages, and repeat acknowledgements.

use super::Replica;
use crate::message::{Heartbeat, Payload, Role};
use crate::types::{BootId, Instant, ReplicaId, View};

impl Replica {
    /// Returns what this replica's heartbeat says now, without the fields of a single link.
    pub(super) fn describe_self(&self) -> Heartbeat {
        let head = self.log.get_head();
        let quorum_round_trip =
            self.peers.find_round_trip(self.membership.get_replication_quorum() - 1);
        Heartbeat {
            boot_id: self.boot_id,
            sent_at: self.last_heartbeat_at,
            echo: Instant(0),
            echo_boot_id: BootId(0),
            wall_time: self.clock.get_machine_time().wall,
            head_op: head.op,
            commit: self.log.get_commit(),
            acknowledged_op: self.get_acknowledged_op(),
            processed_op: self.get_processed_op(),
            trimmed_op: self.log.get_trimmed_op(),
            checkpoint: *self.log.get_checkpoint(),
            pinned_manifest: self.state_transfer.get_pinned_manifest(),
            reply_marks: self.determinism.get_own_marks(),
            head_view: head.view,
            heard: self.peers.get_heard(),
            linked: self.peers.get_linked(),
            quorum_round_trip_us: quorum_round_trip
                .and_then(|time| time.as_micros().try_into().ok())
                .unwrap_or(u32::MAX),
            standing: self.standing,
            role: self.get_role(),
            is_complaining: self.election.is_complaining(),
            can_lead: self.can_lead(),
            has_space: self.has_space,
            is_lagging: self.is_lagging(),
            is_checkpoint_captured: self.checkpoints.captured == Some(*self.log.get_checkpoint()),
            is_state_independent: self.determinism.is_independent(),
        }
    }

    pub(super) fn advance_heartbeat(&mut self) {
        if !std::mem::take(&mut self.is_heartbeat_due) {
            return;
        }
        let machine_time = self.clock.get_machine_time().monotonic;
        self.last_heartbeat_at = machine_time.max(Instant(self.last_heartbeat_at.0 + 1));
        let description = self.describe_self();
        self.compare_results(self.id, &description);
        for replica in self.iter_other_replicas() {
            let (echo, echo_boot_id) = self.peers.compute_echo(replica, &self.clock);
            let heartbeat = Heartbeat { echo, echo_boot_id, ..description };
            self.send_to_replica(replica, Payload::Heartbeat(Box::new(heartbeat)));
        }
    }

    pub(super) fn handle_heartbeat(
        &mut self,
        sender: ReplicaId,
        view: View,
        heartbeat: &Heartbeat,
    ) {
        let previous_head_op = self.peers.find_heartbeat(sender).map(|previous| previous.head_op);
        if !self.peers.record_heartbeat(sender, view, heartbeat, &self.clock) {
            return;
        }
        self.learn_commit(heartbeat.commit);
        self.compare_results(sender, heartbeat);
        self.detect_false_suspicion(sender, heartbeat.boot_id);
        if view == self.view {
            self.handle_prepare_ok(sender, heartbeat.acknowledged_op);
            if heartbeat.role == Role::Primary {
                self.record_primary_heard(sender);
            }
            if sender == self.get_primary()
                && previous_head_op.is_some_and(|op| op != heartbeat.head_op)
            {
                self.record_view_change_progress();
            }
        }
        if view < self.view || matches!(heartbeat.role, Role::Voter | Role::Observer) {
            self.offer_start_view(sender, heartbeat);
        }
    }
}
