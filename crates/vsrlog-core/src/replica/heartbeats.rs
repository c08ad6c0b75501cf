//! Collects the fields of a heartbeat from the parts, and passes a received one to them. `liveness::heartbeat`
//! decides when heartbeats leave.

use vsrlog_format::message::{Heartbeat, Payload, Role};
use vsrlog_format::types::{BootId, OpNumber, ReplicaId, ReplicaSet, View};

use crate::replica::Replica;
use crate::replica::action::TraceEvent;
use crate::replica::context::create_context;
use crate::replica::liveness::heartbeat::HeartbeatRound;

impl Replica {
    /// Returns the number of other members whose last heartbeat said that the log certifies other results than theirs.
    pub fn count_outvoted_peers(&self) -> usize {
        let heartbeats = self.peers.iter_last_heartbeats();
        heartbeats.filter(|(_, heartbeat)| heartbeat.results.refuted_op > OpNumber(0)).count()
    }

    /// Takes a report that the process of `boot_id` has ended, which counts like a timeout. A wrong report costs at
    /// most a view change.
    pub fn handle_crash_notice(&mut self, boot_id: BootId) {
        if self.peers.record_crash(self.get_now(), boot_id).is_some() {
            self.trace_event(TraceEvent::LearnedOfCrash);
            self.ticks.require_ticks_until(create_context!(self).compute_urgency_end());
            self.actions.request_heartbeat();
            self.actions.request_step();
        }
    }

    /// Like [`Self::handle_crash_notice`], for the boot of `replica` that is heard, if there is one.
    pub fn handle_node_failure(&mut self, replica: ReplicaId) {
        let boot_id = self
            .peers
            .iter_heard()
            .find(|&(id, _)| id == replica)
            .map(|(_, heartbeat)| heartbeat.boot_id);
        boot_id.into_iter().for_each(|boot_id| self.handle_crash_notice(boot_id));
    }

    /// Sends heartbeats and recovery probes now. A host with a long `heartbeat_interval_ms` calls it often while a new cluster starts. The one
    /// replica with `is_first_primary` proposes the first view once all voters can, instead of awaiting its turn.
    pub fn handle_formation_poll(&mut self, is_first_primary: bool) {
        let voters = self.consensus.get_membership().get_voters();
        let can_lead = |id| {
            id == self.id
                || self
                    .peers
                    .iter_linked()
                    .any(|(peer, heartbeat)| peer == id && heartbeat.can_lead)
        };
        if is_first_primary
            && self.consensus.get_view() == View(0)
            && voters.iter().all(can_lead)
            && self.describe_self().can_lead
        {
            self.propose_view();
        }
        self.recovery.resend_timer = Default::default();
        self.actions.request_heartbeat();
        self.actions.request_step();
    }

    /// Returns what this replica's heartbeat says now, without its times and the fields of a link.
    pub(super) fn describe_self(&self) -> Heartbeat {
        let head = self.consensus.get_head();
        Heartbeat {
            boot_id: self.boot_id,
            conditions: self.get_vote_conditions(),
            boots: self.boots.get_records(),
            steady_state: self.log_time.get_steady_state(),
            time_reset_count: self.log_time.get_time_reset_count(),
            head_op: head.op,
            commit: self.consensus.get_commit(),
            acknowledged_op: self.consensus.get_acknowledged_op(),
            streamed_op: self.repair.get_streamed_op(&create_context!(self)),
            head_view: head.view,
            head_epoch: head.epoch,
            supported_version: self.epochs.supported_version,
            body_sources: self.distribution.get_body_sources(&create_context!(self)),
            skipped_backups: create_context!(self).get_skipped_backups(),
            late_sources: self.distribution.get_late_sources(&create_context!(self)),
            stalled_entry_points: self.distribution.get_stalled_entry_points(),
            entry_points: self.recommendation.describe_entry_points(&create_context!(self)),
            recovery_state: self.get_reported_recovery_state(),
            role: self.consensus.get_role(),
            is_urgent: self.heartbeats.is_urgent(&create_context!(self))
                || self.liveness.get_election().is_complaining()
                || self.state.get_results().is_refuted()
                || self.consensus.find_view_start().is_none(),
            is_active: self.heartbeats.is_active(&create_context!(self)),
            is_serving: self.is_serving(),
            configured_rollback_tolerance: self.config.rollback_tolerance as u8,
            is_backlogged: self.entry_point.is_backlogged(&create_context!(self)),
            is_disk_admitted: self.is_disk_admitted(),
            ..self.liveness.describe_liveness(
                &create_context!(self),
                &self.state,
                self.summarize_own_vote(),
                !self.epochs.is_joining && self.is_membership_checked(),
            )
        }
    }

    pub(super) fn advance_heartbeat(&mut self) {
        if !self.actions.take_heartbeat_request() || self.epochs.is_joining {
            return;
        }
        self.heartbeats.update_urgency(&create_context!(self));
        self.state.update_peer_limits(&create_context!(self));
        let description = self.describe_self();
        let HeartbeatRound { sent_at, is_for_all, is_for_throttled, idle_since } =
            self.heartbeats.begin_round(&create_context!(self), description);
        match idle_since {
            Some(announced_at) => self.ticks.postpone_tick(
                &create_context!(self),
                &self.liveness,
                &self.state,
                announced_at,
            ),
            None => self.ticks.require_ticks_until(create_context!(self).compute_urgency_end()),
        }
        let machine_time = self.clock.get_machine_time();
        let receivers: ReplicaSet =
            self.iter_other_replicas().chain(self.iter_unchecked_replicas()).collect();
        for replica in receivers.iter() {
            let is_peer_urgent =
                self.peers.find_heartbeat(replica).is_some_and(|heartbeat| heartbeat.is_urgent);
            let is_throttled = create_context!(self).is_link_throttled(replica);
            let is_due = if is_throttled {
                let has_primary = [self.id, replica].contains(&self.consensus.get_primary());
                is_for_throttled || has_primary && (description.is_urgent || is_peer_urgent)
            } else {
                is_for_all || is_peer_urgent
            };
            if is_due {
                let (echo, echo_boot_id) = self.peers.compute_echo(replica, &self.clock);
                let (wall_time, steady_time) =
                    (machine_time.wall, self.log_time.describe_steady_time(&create_context!(self)));
                let heartbeat = Heartbeat {
                    sent_at,
                    echo,
                    echo_boot_id,
                    wall_time,
                    start_time: self.clock.get_start_time(),
                    steady_time,
                    round_trips: self.liveness.get_quorum_round_trips(),
                    is_active: description.is_active && !is_throttled,
                    ..description
                };
                self.send_to_replica(replica, Payload::Heartbeat(Box::new(heartbeat)));
                self.offer_membership(replica);
            }
        }
    }

    pub(super) fn handle_heartbeat(
        &mut self,
        sender: ReplicaId,
        view: View,
        heartbeat: &Heartbeat,
    ) {
        if !self.merge_heartbeat_boots(sender, heartbeat) {
            return;
        }
        let previous_head_op = self.peers.find_heartbeat(sender).map(|previous| previous.head_op);
        if !self.peers.record_heartbeat(sender, view, heartbeat, &self.clock) {
            return;
        }
        if heartbeat.is_urgent {
            self.ticks.require_ticks_until(self.get_now() + self.peers.get_idle_interval());
        }
        self.join_round(heartbeat);
        self.consensus.learn_commit(heartbeat.commit);
        if self.consensus.get_membership().is_far_standby(sender) {
            self.consensus.learn_kept_op(heartbeat.commit);
        }
        self.resumption.record_heartbeat(sender, heartbeat);
        self.log_time.record_time_reset_count(&mut self.clock, heartbeat.time_reset_count);
        // A resignation is acted on at once, and not at the next tick.
        if heartbeat.role == Role::Primary && heartbeat.is_complaining {
            self.actions.request_heartbeat();
        }
        self.state.get_results_mut().record_heartbeat(sender, heartbeat);
        if let Some(silence) =
            self.liveness.take_false_suspicion(&create_context!(self), sender, heartbeat.boot_id)
            && self.peers.record_false_suspicion(self.get_now(), silence)
        {
            self.trace_event(TraceEvent::SuspicionWasFalse);
        }
        if view == self.consensus.get_view() {
            self.liveness.record_view_heartbeat(
                &create_context!(self),
                &mut self.actions,
                sender,
                heartbeat,
                previous_head_op,
            );
            self.acknowledgements.record_op(sender, heartbeat.acknowledged_op);
            if heartbeat.role == Role::Primary {
                self.record_primary_heard(sender);
            }
        }
        if view < self.consensus.get_view()
            || matches!(heartbeat.role, Role::Voter | Role::Observer)
        {
            self.offer_start_view(sender, heartbeat);
        }
    }
}
