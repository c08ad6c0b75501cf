//! Which replica would be the best primary.
//!
//! Each replica rates itself in its heartbeats: how far it lags, whether its links or its process
//! were recently interrupted or delay its messages (`degradation`), and how distant it is. Candidates for a new view rank themselves by
//! these ratings, and a working primary yields only to a clearly better one. Nothing here affects
//! safety.

use std::time::Duration;

use vsrlog_checkpoint::history_store::HistorySummary;
use vsrlog_format::message::{Heartbeat, Load, RecoveryState, Role, ViewChangeReason};
use vsrlog_format::quorum::MAX_REPLICA_COUNT;
use vsrlog_format::types::{Instant, OpNumber, ReplicaId};

use crate::replica::context::StepContext;
use crate::replica::liveness::Liveness;
use crate::replica::liveness::lag_timer::LagTimer;
use crate::replica::liveness::round_trips::RoundTrips;
use crate::replica::state::StateManager;

/// After this many views without a commit, only lag and space count against a candidate. After the
/// second number, replicas take turns, because the ratings evidently miss the cause.
const MAX_FULLY_RATED_ATTEMPTS: u32 = 2;
const MAX_RATED_ATTEMPTS: u32 = 5;
/// Distances that differ by less than this, or than an eighth, count as equal.
const MIN_DISTANCE_MARGIN_US: u32 = 700;
/// What a primary's own traffic may add to its distance, which has three round trips. Any successor
/// would have the same traffic.
const LOAD_DISTANCE_US: u32 = 6_000;
/// The utilization of the executor is averaged over this many `lag_timeout_ms`.
const UTILIZATION_TIMEOUTS: u32 = 4;

/// Each interruption adds to a score, which decreases by one per `handover_interval_ms`. A short
/// interruption is one that ends before the suspicion timeout.
const SHORT_INTERRUPTION_SCORE: u32 = 2;
const LONG_INTERRUPTION_SCORE: u32 = 12;
/// Above this score a replica is avoided as the next primary.
const UNSTABLE_SCORE: u32 = 4;
/// Above this score a primary yields.
const FLAPPING_SCORE: u32 = 20;
const MAX_SCORE: u32 = 32;

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct Placement {
    lag: LagTimer,
    /// The same without the time for checks of new requests, which only a primary runs.
    lag_without_checks: LagTimer,
    view_unsynced_since: Option<Instant>,
    /// The share of the time in which committed entries waited to be applied, and its last update.
    utilization: (f64, Instant),
    quorum_silence: Duration,
    /// When the score of interruptions reaches zero.
    stable_at: Instant,
}

/// The reasons against a primary that delay commits, in descending order of weight. Lower is better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Impairments {
    is_lagging: bool,
    lacks_space: bool,
}

impl Impairments {
    pub(super) fn new(heartbeat: &Heartbeat) -> Self {
        Self {
            is_lagging: heartbeat.is_lagging || heartbeat.recovery_state != RecoveryState::Verified,
            lacks_space: !heartbeat.has_space,
        }
    }
}

/// All reasons against a primary, in descending order of weight. Lower is better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Penalty {
    impairments: Impairments,
    is_behind: bool,
    lacks_history: bool,
    is_unstable: bool,
    /// Zero if no candidate is clearly nearer.
    distance_us: u32,
}

impl Penalty {
    fn new(heartbeat: &Heartbeat, min_distance_us: u32) -> Self {
        let is_distant = is_clearly_nearer(min_distance_us, heartbeat.distance_us);
        Self {
            impairments: Impairments::new(heartbeat),
            is_behind: heartbeat.load == Load::Behind,
            lacks_history: !has_history(heartbeat),
            is_unstable: heartbeat.is_unstable || heartbeat.is_degraded,
            distance_us: if is_distant { heartbeat.distance_us } else { 0 },
        }
    }
}

pub(super) fn has_history(heartbeat: &Heartbeat) -> bool {
    HistorySummary::from(heartbeat.history).is_complete
}

fn is_clearly_nearer(distance_us: u32, other_distance_us: u32) -> bool {
    distance_us.saturating_add(MIN_DISTANCE_MARGIN_US.max(distance_us / 8)) < other_distance_us
}

fn find_min_distance<'a>(heartbeats: impl Iterator<Item = &'a Heartbeat>) -> u32 {
    heartbeats.map(|heartbeat| heartbeat.distance_us).min().unwrap_or(u32::MAX)
}

impl Placement {
    fn exceeds_score(&self, context: &StepContext, score: u32) -> bool {
        self.stable_at - context.get_now() > context.get_handover_interval() * score
    }

    pub(super) fn is_unstable(&self, context: &StepContext) -> bool {
        self.exceeds_score(context, UNSTABLE_SCORE)
    }

    pub(in crate::replica) fn get_load(&self, context: &StepContext) -> Load {
        let (placement, max_lag) = (self, context.peers.get_timeout() / 2);
        if placement.lag.get_lag() > max_lag
            || placement.view_unsynced_since.is_some_and(|time| context.get_now() - time > max_lag)
        {
            Load::Behind
        } else if placement.utilization.0 > 0.5 {
            Load::Busy
        } else {
            Load::Light
        }
    }

    pub(in crate::replica) fn is_lagging(
        &self,
        context: &StepContext,
        state: &StateManager,
    ) -> bool {
        self.is_lagging_by(context, state, &self.lag)
    }

    pub(super) fn is_lagging_without_checks(
        &self,
        context: &StepContext,
        state: &StateManager,
    ) -> bool {
        self.is_lagging_by(context, state, &self.lag_without_checks)
    }

    fn is_lagging_by(&self, context: &StepContext, state: &StateManager, timer: &LagTimer) -> bool {
        timer.get_lag() >= Duration::from_millis(context.config.lag_timeout_ms)
            || self.is_blocked(context, state)
    }

    /// Returns whether this replica has synced the ops by which it lags, and can apply them.
    pub(super) fn is_only_executor_behind(
        &self,
        context: &StepContext,
        state: &StateManager,
    ) -> bool {
        !self.is_blocked(context, state)
            && self
                .lag
                .find_awaited_op()
                .is_some_and(|op| op <= context.consensus.get_log().get_synced_op())
    }

    /// Returns whether applying waits for an entry or a chunk.
    fn is_blocked(&self, context: &StepContext, state: &StateManager) -> bool {
        !context.consensus.get_log().is_complete()
            || state.get_checkpoints().is_executor_blocked()
            || context
                .consensus
                .get_log()
                .find_missing_after(state.get_apply_feed().get_sent_op())
                .is_some()
    }

    fn update_utilization(&mut self, context: &StepContext, state: &StateManager) {
        let (now, (utilization, updated_at)) = (context.get_now(), self.utilization);
        let window = Duration::from_millis(context.config.lag_timeout_ms) * UTILIZATION_TIMEOUTS;
        let weight = (now - updated_at).div_duration_f64(window + (now - updated_at));
        let sample =
            f64::from(state.get_apply_feed().get_applied_op() < context.consensus.get_commit());
        self.utilization = (utilization + (sample - utilization) * weight, now);
    }
}

impl Liveness {
    /// Returns the duration of a silence of the replication quorum that has just ended.
    pub(in crate::replica) fn update_placement(
        &mut self,
        context: &StepContext,
        state: &StateManager,
    ) -> Option<Duration> {
        self.update_lag(context, state);
        self.placement.update_utilization(context, state);
        self.degradation.update_score(context);
        let peer_count = context.consensus.get_membership().get_replication_quorum() - 1;
        let silence = context.peers.compute_silence(context.get_now(), peer_count);
        let previous_silence = std::mem::replace(&mut self.placement.quorum_silence, silence);
        (silence < previous_silence).then_some(previous_silence)
    }

    /// Records that this replica was paused, down or without a replication quorum.
    pub(in crate::replica) fn record_interruption(&mut self, context: &StepContext, is_long: bool) {
        let score = if is_long { LONG_INTERRUPTION_SCORE } else { SHORT_INTERRUPTION_SCORE };
        let (now, interval) = (context.get_now(), context.get_handover_interval());
        let stable_at = self.placement.stable_at.max(now) + interval * score;
        self.placement.stable_at = stable_at.min(now + interval * MAX_SCORE);
    }

    fn update_lag(&mut self, context: &StepContext, state: &StateManager) {
        let (now, own_op, reference_op) = (
            context.get_now(),
            state.get_apply_feed().get_processed_op(context),
            find_reference_op(context),
        );
        let is_checking =
            self.find_check_start(context, state).is_some() && !self.health.is_disk_slow(context);
        let is_view_synced =
            context.consensus.get_log().get_synced_view() == context.consensus.get_view();
        let placement = &mut self.placement;
        placement.view_unsynced_since =
            (!is_view_synced).then(|| placement.view_unsynced_since.unwrap_or(now));
        placement.lag.record_ops(now, own_op, reference_op, false);
        placement.lag_without_checks.record_ops(now, own_op, reference_op, is_checking);
    }

    /// Returns a backup that is clearly more stable, faster or nearer than this primary, and the reason.
    pub(super) fn find_better_primary(
        &self,
        context: &StepContext,
    ) -> Option<(ReplicaId, ViewChangeReason)> {
        let is_flawless = |heartbeat: &Heartbeat| {
            Penalty::new(heartbeat, u32::MAX) == Penalty::default() && heartbeat.load == Load::Light
        };
        let (successor, reason) = if self.placement.exceeds_score(context, FLAPPING_SCORE) {
            (context.find_best_successor(is_flawless), ViewChangeReason::PrimaryFlapping)
        } else if self.degradation.is_degraded() {
            (context.find_best_successor(is_flawless), ViewChangeReason::PrimaryDegraded)
        } else if self.stall_backoff.get_handover_count() > 0 {
            // The nearer replica may be one that has stalled.
            return None;
        } else {
            // Peers announce upper estimates, so noise in the samples never causes a handover.
            let peer_count = context.consensus.get_membership().get_replication_quorum() - 1;
            let distance_us =
                context.peers.compute_distance_us(peer_count, RoundTrips::find_lower_estimate);
            let load_us = if context.are_links_loaded() { LOAD_DISTANCE_US } else { 0 };
            let distance_us = distance_us.saturating_sub(load_us);
            // A replica with fewer links omits a peer from its distance.
            let is_nearer = |heartbeat: &Heartbeat| {
                is_clearly_nearer(heartbeat.distance_us, distance_us)
                    && heartbeat.linked.count_replicas()
                        >= context.peers.get_linked().count_replicas()
            };
            let is_better = |heartbeat: &Heartbeat| {
                is_flawless(heartbeat)
                    && is_nearer(heartbeat)
                    && !self.handover.is_view_pinned(context)
            };
            (context.find_best_successor(is_better), ViewChangeReason::NearerReplica)
        };
        Some((successor?, reason))
    }
}

impl StepContext<'_> {
    pub(in crate::replica) fn get_handover_interval(&self) -> Duration {
        Duration::from_millis(self.config.handover_interval_ms)
    }

    /// Returns the number of candidates that get time to start the next view before this replica.
    pub(super) fn count_better_candidates(
        &self,
        own_heartbeat: &Heartbeat,
        attempt_count: u32,
    ) -> u32 {
        let successor = self.find_named_successor();
        let iter_rivals = || iter_current_peers(self).filter(|(_, heartbeat)| heartbeat.can_lead);
        let min_distance_us =
            find_min_distance(iter_rivals().map(|(_, heartbeat)| heartbeat).chain([own_heartbeat]));
        let compute_rank = |(replica, heartbeat): (ReplicaId, &Heartbeat)| {
            let penalty = Penalty::new(heartbeat, min_distance_us);
            let penalty = if attempt_count <= MAX_FULLY_RATED_ATTEMPTS {
                penalty
            } else if attempt_count <= MAX_RATED_ATTEMPTS {
                Penalty { lacks_history: false, is_unstable: false, distance_us: 0, ..penalty }
            } else {
                Penalty::default()
            };
            let next_view =
                self.consensus.get_membership().find_next_view(self.consensus.get_view(), replica);
            (
                replica == self.consensus.get_primary(),
                Some(replica) != successor,
                penalty,
                next_view,
            )
        };
        let own_rank = compute_rank((self.id, own_heartbeat));
        iter_rivals().filter(|&rival| compute_rank(rival) < own_rank).count() as u32
    }

    /// Iterates over the backups to which this primary can hand over.
    pub(super) fn iter_successors(&self) -> impl Iterator<Item = (ReplicaId, &Heartbeat)> {
        iter_current_peers(self).filter(move |&(replica, heartbeat)| {
            heartbeat.has_fast_vote_quorum
                && self.peers.get_linked().contains(replica)
                && self.peers.find_heartbeat_in_view(replica, self.consensus.get_view()).is_some()
                && (heartbeat.role, heartbeat.recovery_state)
                    == (Role::Backup, RecoveryState::Verified)
                && heartbeat.can_lead
        })
    }

    /// Returns the best of those successors that satisfy `is_acceptable`.
    pub(super) fn find_best_successor(
        &self,
        is_acceptable: impl Fn(&Heartbeat) -> bool,
    ) -> Option<ReplicaId> {
        let iter_acceptable =
            || self.iter_successors().filter(|(_, heartbeat)| is_acceptable(heartbeat));
        let min_distance_us = find_min_distance(iter_acceptable().map(|(_, heartbeat)| heartbeat));
        let best = iter_acceptable().min_by_key(|&(replica, heartbeat)| {
            let next_view =
                self.consensus.get_membership().find_next_view(self.consensus.get_view(), replica);
            (Penalty::new(heartbeat, min_distance_us), next_view)
        });
        best.map(|(replica, _)| replica)
    }
}

/// Returns the op against which lag is measured. For a candidate it is that of the best peer, so
/// that the best one never lags. A primary has more work than any backup, so for it most peers
/// must be ahead.
fn find_reference_op(context: &StepContext) -> OpNumber {
    let (mut ops, mut peer_count) = ([OpNumber(0); MAX_REPLICA_COUNT], 0);
    for (_, heartbeat) in context.peers.iter_heard().filter(|(_, heartbeat)| heartbeat.can_lead) {
        ops[peer_count] = heartbeat.processed_op;
        peer_count += 1;
    }
    ops.sort_unstable_by(|first, second| second.cmp(first));
    ops[if context.consensus.is_primary() { peer_count / 2 } else { 0 }]
}

/// Iterates over the heard replicas whose next heartbeat is not overdue.
fn iter_current_peers<'a>(
    context: &StepContext<'a>,
) -> impl Iterator<Item = (ReplicaId, &'a Heartbeat)> {
    let overdue = context.peers.find_overdue(context.get_now());
    context.peers.iter_heard().filter(move |&(replica, _)| !overdue.contains(replica))
}
