//! Failure detection and the choice of the primary. Nothing here affects safety: [`Liveness`] can only recommend
//! that this replica proposes a view.

pub(super) mod active_timeout;
mod degradation;
pub(super) mod election;
pub(super) mod handover;
pub(super) mod health;
pub(super) mod heartbeat;
pub(super) mod idle;
pub(super) mod lag_timer;
pub(super) mod peers;
pub(super) mod placement;
pub(super) mod progress;
pub(super) mod round_trips;
mod view_change_timer;
pub(super) mod view_reason;

use vsrlog_format::message::{Heartbeat, QuorumRoundTrips, Role, ViewChangeReason};
use vsrlog_format::quorum::VoteSummary;
use vsrlog_format::types::{OpNumber, ReplicaId, View};

use crate::replica::action::Actions;
use crate::replica::context::StepContext;
use crate::replica::liveness::degradation::Degradation;
use crate::replica::liveness::election::Election;
use crate::replica::liveness::handover::Handover;
use crate::replica::liveness::health::Health;
use crate::replica::liveness::placement::Placement;
use crate::replica::liveness::progress::StallBackoff;
use crate::replica::liveness::round_trips::RoundTrips;
use crate::replica::liveness::view_reason::ViewReason;
use crate::replica::state::StateManager;

#[derive(Clone, Debug, Default)]
pub(super) struct Liveness {
    election: Election,
    view_reason: ViewReason,
    health: Health,
    handover: Handover,
    placement: Placement,
    degradation: Degradation,
    stall_backoff: StallBackoff,
}

impl Liveness {
    pub(super) fn get_election(&self) -> &Election {
        &self.election
    }

    pub(super) fn get_view_reason(&self) -> &ViewReason {
        &self.view_reason
    }

    pub(super) fn get_health(&self) -> &Health {
        &self.health
    }

    pub(super) fn get_handover(&self) -> &Handover {
        &self.handover
    }

    pub(super) fn get_quorum_round_trips(&self) -> QuorumRoundTrips {
        self.degradation.get_round_trips()
    }

    pub(super) fn is_degraded(&self) -> bool {
        self.degradation.is_degraded()
    }

    pub(super) fn set_starved(&mut self, is_starved: bool) {
        self.degradation.is_starved = is_starved;
    }

    /// Records that this replica is about to leave its view for `view`.
    pub(super) fn record_new_view(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        view: View,
        reason: ViewChangeReason,
    ) {
        self.view_reason.record_view_reason(context, actions, &self.election, view, reason);
        self.election.record_new_view(context.get_now());
        self.health.record_new_view();
    }

    pub(super) fn explain_complaints(&self, context: &StepContext) -> ViewChangeReason {
        context.explain_complaints(&self.election)
    }

    pub(super) fn withdraw_complaint(&mut self) {
        self.election.withdraw_complaint();
    }

    pub(super) fn record_probe_response(&mut self) {
        self.health.record_probe_response();
    }

    /// Takes a `heartbeat` of the current view. The previous one of `sender` had `previous_head_op`.
    pub(super) fn record_view_heartbeat(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        sender: ReplicaId,
        heartbeat: &Heartbeat,
        previous_head_op: Option<OpNumber>,
    ) {
        self.view_reason.learn_view_reason(actions, heartbeat.view_reason);
        if heartbeat.role == Role::Primary {
            self.stall_backoff.set_handover_count(heartbeat.stall_handover_count);
        }
        if sender == context.consensus.get_primary()
            && previous_head_op.is_some_and(|op| op != heartbeat.head_op)
        {
            self.record_view_change_progress(context);
        }
    }

    /// Returns a heartbeat with the fields of this directory and of `state`, and defaults in the others.
    pub(super) fn describe_liveness(
        &self,
        context: &StepContext,
        state: &StateManager,
        own_vote: VoteSummary,
        knows_membership: bool,
    ) -> Heartbeat {
        let peer_count = context.consensus.get_membership().get_replication_quorum() - 1;
        let offer = self.handover.find_offer(context);
        Heartbeat {
            heard: context.peers.get_heard(),
            linked: context.peers.get_linked(),
            successor: offer.iter().map(|offer| offer.successor).collect(),
            distance_us: context
                .peers
                .compute_distance_us(peer_count, RoundTrips::find_upper_estimate),
            is_complaining: self.election.is_complaining(),
            can_lead: self.can_lead(context, state, own_vote, knows_membership),
            is_lagging: self.placement.is_lagging(context, state),
            load: self.placement.get_load(context),
            is_unstable: self.placement.is_unstable(context),
            is_degraded: self.degradation.is_degraded(),
            complaint_reason: (offer.map(|offer| offer.reason))
                .unwrap_or(self.election.find_complaint().unwrap_or_default()),
            view_reason: self.view_reason.get_reason(),
            is_disk_slow: self.health.is_disk_slow(context),
            is_disk_stalled: state.get_disk_space().is_vote_stalled(context, &self.health),
            is_log_synced: self.health.is_log_synced(context),
            has_fast_vote_quorum: self.has_fast_vote_quorum(context, own_vote),
            stall_handover_count: self.stall_backoff.get_handover_count(),
            ..state.describe_state(context)
        }
    }
}
