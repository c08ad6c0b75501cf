//! Heartbeats, which every replica sends to every other. They replace the paper's `Commit` and
//! `StartViewChange` messages, and repeat acknowledgements.
//!
//! A heartbeat leaves at each tick at which it has news, and otherwise only once per idle interval.
//! That is too rare to tell loss from a crash, so a replica that misses one makes its own heartbeats
//! *urgent* for a while: they leave at every tick, and each peer then answers at every tick. A primary
//! with recent requests uses every tick too, so that the whole timeout is available for its delays.

use std::time::Duration;

use crate::message::{Heartbeat, Payload, Role};
use crate::replica::Replica;
use crate::replica::context::create_context;
use crate::replica::liveness::round_trips::RoundTrips;
use crate::types::{BootId, Instant, ReplicaId, ReplicaSet, Timestamp, View};

/// Heartbeats stay urgent for this many suspicion timeouts after one was overdue. A primary counts as
/// active for as long after its last entry.
const URGENCY_TIMEOUTS: u32 = 16;

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct HeartbeatSchedule {
    last_sent_at: Instant,
    /// The last description that went to all peers, its view, and when it left.
    announced: Option<(Box<Heartbeat>, View, Instant)>,
    urgent_until: Instant,
    active_until: Instant,
}

impl Replica {
    /// Returns what this replica's heartbeat says now, without its times and the fields of a link.
    pub(in crate::replica) fn describe_self(&self) -> Heartbeat {
        let head = self.consensus.get_head();
        let peer_count = self.consensus.get_membership().get_replication_quorum() - 1;
        let offer = self.find_offer();
        Heartbeat {
            boot_id: self.boot_id,
            sent_at: Instant(0),
            echo: Instant(0),
            echo_boot_id: BootId(0),
            conditions: self.get_vote_conditions(),
            boots: self.boots.get_records(),
            wall_time: Timestamp(0),
            start_time: Timestamp(0),
            steady_time: Timestamp(0),
            steady_state: self.log_time.get_steady_state(),
            time_reset_count: self.log_time.get_time_reset_count(),
            head_op: head.op,
            commit: self.consensus.get_commit(),
            acknowledged_op: self.consensus.get_acknowledged_op(),
            streamed_op: self.repair.get_streamed_op(&create_context!(self)),
            head_view: head.view,
            head_epoch: head.epoch,
            supported_version: self.epochs.supported_version,
            heard: self.peers.get_heard(),
            linked: self.peers.get_linked(),
            body_sources: self.get_body_sources(),
            late_sources: self.get_late_sources(),
            stalled_entry_points: self.get_stalled_entry_points(),
            successor: offer.iter().map(|offer| offer.successor).collect(),
            entry_points: self.describe_entry_points(),
            distance_us: self
                .peers
                .compute_distance_us(peer_count, RoundTrips::find_upper_estimate),
            recovery_state: self.get_reported_recovery_state(),
            role: self.consensus.get_role(),
            is_complaining: self.election.is_complaining(),
            can_lead: self.can_lead(),
            is_lagging: self.is_lagging(),
            load: self.get_load(),
            is_unstable: self.is_unstable(),
            is_urgent: self.get_now() < self.heartbeats.urgent_until
                || self.election.is_complaining()
                || self.state.get_determinism().is_outvoted()
                || self.consensus.find_view_start().is_none(),
            complaint_reason: (offer.map(|offer| offer.reason))
                .unwrap_or(self.election.find_complaint().unwrap_or_default()),
            view_reason: self.view_reason.get_reason(),
            is_disk_slow: self.health.is_disk_slow(&create_context!(self)),
            is_disk_stalled: self
                .state
                .get_disk_space()
                .is_vote_stalled(&create_context!(self), &self.health),
            is_log_synced: self.health.is_log_synced(&create_context!(self)),
            is_serving: self.is_serving(),
            configured_rollback_tolerance: self.config.rollback_tolerance as u8,
            is_backlogged: self.is_backlogged(),
            has_fast_vote_quorum: self.has_fast_vote_quorum(),
            stall_handover_count: self.stall_backoff.get_handover_count(),
            is_disk_admitted: self.is_disk_admitted(),
            ..self.state.describe_state(&create_context!(self))
        }
    }

    pub(in crate::replica) fn advance_heartbeat(&mut self) {
        if !self.actions.take_heartbeat_request() || self.epochs.is_joining {
            return;
        }
        let now = self.get_now();
        let period_end = now + self.peers.get_timeout() * URGENCY_TIMEOUTS;
        if self.peers.find_overdue(now).count_replicas() > 0 {
            self.heartbeats.urgent_until = period_end;
        }
        self.state.update_peer_limits(&create_context!(self));
        let description = self.describe_self();
        self.state.compare_results(&create_context!(self), self.id, &description);
        self.advance_verdict();
        let announced_op =
            self.heartbeats.announced.as_ref().map(|(heartbeat, ..)| heartbeat.head_op);
        if description.role == Role::Primary && announced_op != Some(description.head_op) {
            self.heartbeats.active_until = period_end;
        }
        let announced = self.heartbeats.announced.as_ref();
        let has_news = description.is_urgent
            || now < self.heartbeats.active_until
            || announced.is_none_or(|(heartbeat, view, _)| {
                **heartbeat != description || *view != self.consensus.get_view()
            });
        // The last tick before the idle interval ends.
        let tick = Duration::from_millis(self.config.heartbeat_interval_ms);
        let max_age = self.peers.get_idle_interval().saturating_sub(tick * 9 / 10);
        let recent_at =
            announced.map(|(_, _, time)| *time).filter(|&time| !has_news && now - time < max_age);
        let is_for_all = recent_at.is_none();
        if is_for_all {
            self.heartbeats.announced =
                Some((Box::new(description), self.consensus.get_view(), now));
        }
        match has_news {
            true => self.require_ticks_until(period_end),
            false => self.postpone_tick(recent_at.unwrap_or(now)),
        }
        let machine_time = self.clock.get_machine_time();
        let sent_at = machine_time.monotonic.max(Instant(self.heartbeats.last_sent_at.0 + 1));
        self.heartbeats.last_sent_at = sent_at;
        let receivers: ReplicaSet =
            self.iter_other_replicas().chain(self.iter_unchecked_replicas()).collect();
        for replica in receivers.iter() {
            if is_for_all
                || self.peers.find_heartbeat(replica).is_some_and(|heartbeat| heartbeat.is_urgent)
            {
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
                    replay: (self.state.get_replay_check())
                        .add_echo(description.replay, self.peers.find_heartbeat(replica)),
                    ..description
                };
                self.send_to_replica(replica, Payload::Heartbeat(Box::new(heartbeat)));
                self.offer_membership(replica);
            }
        }
    }

    pub(in crate::replica) fn handle_heartbeat(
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
            self.require_ticks_until(self.get_now() + self.peers.get_idle_interval());
        }
        self.consensus.learn_commit(heartbeat.commit);
        self.resumption.record_heartbeat(sender, heartbeat);
        self.log_time.record_time_reset_count(&mut self.clock, heartbeat.time_reset_count);
        // A resignation is acted on at once, and not at the next tick.
        if heartbeat.role == Role::Primary && heartbeat.is_complaining {
            self.actions.request_heartbeat();
        }
        self.state.compare_results(&create_context!(self), sender, heartbeat);
        self.advance_verdict();
        self.detect_false_suspicion(sender, heartbeat.boot_id);
        if view == self.consensus.get_view() {
            self.view_reason.learn_view_reason(&mut self.actions, heartbeat.view_reason);
            self.acknowledgements.record_op(sender, heartbeat.acknowledged_op);
            if heartbeat.role == Role::Primary {
                self.record_primary_heard(sender);
                self.stall_backoff.set_handover_count(heartbeat.stall_handover_count);
            }
            if sender == self.consensus.get_primary()
                && previous_head_op.is_some_and(|op| op != heartbeat.head_op)
            {
                self.record_view_change_progress();
            }
        }
        if view < self.consensus.get_view()
            || matches!(heartbeat.role, Role::Voter | Role::Observer)
        {
            self.offer_start_view(sender, heartbeat);
        }
    }
}
