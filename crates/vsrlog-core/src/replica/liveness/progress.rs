//! A primary yields if work waits, it makes little progress, and a peer would do better.
//!
//! The rule does not ask for the cause, which may be a disk, the state machine or a link. Unless peers have
//! done the same work sooner, it cannot know that the cause stays behind: one request or one congested network can
//! stall every primary. The replicas therefore count such handovers.
//! Once half of the voters have yielded, a stall must last longer before each further
//! handover, until one primary has the time to finish the work. Nothing here affects safety.

use std::time::Duration;

use vsrlog_format::message::{Heartbeat, Load, ViewChangeReason};
use vsrlog_format::types::{Instant, ReplicaId, View};

use crate::replica::Phase;
use crate::replica::context::StepContext;
use crate::replica::liveness::Liveness;
use crate::replica::liveness::placement::{Impairments, has_history};
use crate::replica::state::StateManager;

/// Multiplies the duration of a stall that causes a handover.
const BACKOFF_FACTOR: u32 = 4;
/// Multiplies the time for which a degraded primary stays, with each recent handover.
const DEGRADATION_BACKOFF_FACTOR: u32 = 8;
/// The count of handovers restarts after this many health timeouts of one view without a stall.
const RESET_TIMEOUTS: u32 = 30;

/// How a lack of progress shows.
#[derive(Clone, Copy)]
enum StallKind {
    /// Peers have synced and applied ops that the primary has not, or have space that it lacks.
    Lag,
    /// Requests wait and none commits: at all, of one entry point, or of those that need a check.
    NoCommits,
    /// A request waits for a part of the history that the primary is still copying.
    MissingHistory,
}

/// Counts the recent handovers for a lack of progress. The primary keeps the count, and its backups copy it.
#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct StallBackoff {
    handover_count: u8,
    /// The last view in which this replica has counted a handover of its own.
    yielded_view: Option<View>,
    last_stall_at: Instant,
}

impl StallBackoff {
    pub(super) fn get_handover_count(&self) -> u8 {
        self.handover_count
    }

    pub(super) fn set_handover_count(&mut self, handover_count: u8) {
        self.handover_count = handover_count;
    }

    pub(super) fn record_stall(&mut self, now: Instant) {
        self.last_stall_at = now;
    }

    /// Records that a primary whose view has `started_at` has no stall at `now`.
    pub(super) fn record_progress(
        &mut self,
        now: Instant,
        started_at: Instant,
        health_timeout: Duration,
    ) {
        if now - self.last_stall_at.max(started_at) >= health_timeout * RESET_TIMEOUTS {
            self.handover_count = 0;
        }
    }

    /// Counts an offer to end `view`, unless it repeats one.
    pub(super) fn record_handover(&mut self, view: View) {
        if self.yielded_view.replace(view) != Some(view) {
            self.handover_count = self.handover_count.saturating_add(1);
        }
    }

    /// Returns for how long a degraded primary stays. Without a recent handover, that is `interval`.
    pub(super) fn compute_degradation_delay(&self, interval: Duration) -> Duration {
        interval
            .saturating_mul(DEGRADATION_BACKOFF_FACTOR.saturating_pow(self.handover_count.into()))
    }

    fn compute_factor(&self, voter_count: usize) -> u32 {
        let exponent = (usize::from(self.handover_count) + 1).saturating_sub(voter_count / 2);
        BACKOFF_FACTOR.saturating_pow(exponent as u32)
    }
}

impl Liveness {
    /// If this primary makes little progress, returns a backup that would do better, and the symptom.
    pub(super) fn find_successor_for_stall(
        &self,
        context: &StepContext,
        state: &StateManager,
        own_heartbeat: &Heartbeat,
    ) -> Option<(ReplicaId, ViewChangeReason)> {
        let own_impairments = self.compute_own_impairments(context, state, own_heartbeat);
        let stall_kind = if own_impairments != Impairments::default() {
            StallKind::Lag
        } else if self.health.are_commits_stalled(context)
            || is_forwarding_stalled(context)
            || self.is_check_overdue(context, state)
        {
            StallKind::NoCommits
        } else if !has_history(own_heartbeat) && is_data_overdue(context) {
            StallKind::MissingHistory
        } else {
            return None;
        };
        // In an overloaded cluster the primary waits for its executor or its checkpoint, as its successor would.
        let would_do_better = |peer: &Heartbeat| match stall_kind {
            StallKind::Lag => {
                peer.load == Load::Light
                    || !state.get_disk_space().has_space()
                    || !self.placement.is_only_executor_behind(context, state)
            }
            StallKind::NoCommits => {
                peer.load == Load::Light
                    && (!self.may_await_checkpoint(context, state)
                        || peer.checkpoint.head.op > own_heartbeat.checkpoint.head.op)
            }
            StallKind::MissingHistory => has_history(peer),
        };
        let successor = context.find_best_successor(|peer| {
            let impairments = Impairments::new(peer);
            (impairments < own_impairments || impairments == Impairments::default())
                && would_do_better(peer)
        });
        let reason = match stall_kind {
            StallKind::Lag | StallKind::MissingHistory => ViewChangeReason::PrimaryImpaired,
            StallKind::NoCommits => ViewChangeReason::ReplicationStalled,
        };
        Some((successor?, reason))
    }

    /// Returns for how long a better backup must have existed before this primary yields for `reason`.
    pub(super) fn compute_stall_delay(
        &self,
        context: &StepContext,
        state: &StateManager,
        own_heartbeat: &Heartbeat,
        reason: ViewChangeReason,
    ) -> Duration {
        let (detection_time, confirmation_time) = match reason {
            // A peer has done the work already.
            ViewChangeReason::PrimaryImpaired => (
                Duration::from_millis(context.config.lag_timeout_ms),
                context.peers.get_timeout() * 2,
            ),
            // After an outage, the entries get a health timeout to arrive.
            _ => (context.config.get_health_timeout(), context.config.get_health_timeout()),
        };
        if self.is_stall_local(context, state, own_heartbeat) {
            return confirmation_time;
        }
        let factor =
            self.stall_backoff.compute_factor(context.consensus.get_membership().get_voter_count());
        (detection_time + confirmation_time).saturating_mul(factor) - detection_time
    }

    /// Returns whether a stall has a cause that no successor inherits. Its handover needs no backoff.
    /// Lag from the start of a view may have come with the role.
    pub(super) fn is_stall_local(
        &self,
        context: &StepContext,
        state: &StateManager,
        own_heartbeat: &Heartbeat,
    ) -> bool {
        let Some(primary) = context.consensus.find_primary() else { return false };
        let began_at = self.handover.outranked_since.unwrap_or(context.get_now());
        let has_view_worked = began_at >= primary.started_at + context.config.get_health_timeout();
        self.health.is_disk_stalled(context)
            || has_view_worked
                && self.compute_own_impairments(context, state, own_heartbeat)
                    != Impairments::default()
    }

    fn compute_own_impairments(
        &self,
        context: &StepContext,
        state: &StateManager,
        own_heartbeat: &Heartbeat,
    ) -> Impairments {
        let is_lagging = self.placement.is_lagging_without_checks(context, state);
        Impairments::new(&Heartbeat { is_lagging, ..*own_heartbeat })
    }

    /// If the executor of this primary is checking new requests, returns when it was asked to.
    pub(super) fn find_check_start(
        &self,
        context: &StepContext,
        state: &StateManager,
    ) -> Option<Instant> {
        let primary = context.consensus.find_primary()?;
        primary.admission.find_check_start(state.get_apply_feed().get_applied_op())
    }

    fn is_check_overdue(&self, context: &StepContext, state: &StateManager) -> bool {
        self.find_check_start(context, state)
            .is_some_and(|time| context.get_now() - time >= context.config.get_health_timeout())
    }

    /// Returns whether requests wait in the queue during a checkpoint, although every entry has committed.
    fn may_await_checkpoint(&self, context: &StepContext, state: &StateManager) -> bool {
        matches!(context.consensus.get_phase(), Phase::Primary(primary) if primary.admission.has_queued_submissions())
            && context.consensus.get_head().op == context.consensus.get_commit()
            && !state.get_checkpoints().can_capture()
    }
}

/// Returns whether a request has waited for stored data for the health timeout.
fn is_data_overdue(context: &StepContext) -> bool {
    let Some(primary) = context.consensus.find_primary() else { return false };
    (primary.admission.find_data_wait_start())
        .is_some_and(|time| context.get_now() - time >= context.config.get_health_timeout())
}

/// Returns whether an entry point's request has reached a second backup, and none has reached this primary
/// for the health timeout. So the slow link is not only that of the entry point.
fn is_forwarding_stalled(context: &StepContext) -> bool {
    let Some(primary) = context.consensus.find_primary() else { return false };
    let is_silent = |entry_point| {
        primary.admission.find_last_arrival_time(entry_point).is_some_and(|time| {
            context.get_now() - time.max(primary.started_at) >= context.config.get_health_timeout()
        })
    };
    context.iter_other_replicas().any(|peer| {
        (context.peers.find_heartbeat_in_view(peer, context.consensus.get_view())).is_some_and(
            |heartbeat| heartbeat.stalled_entry_points.iter().any(|id| id != peer && is_silent(id)),
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn factor_grows_after_half_of_the_voters_have_yielded_and_resets_without_stalls() {
        let (mut backoff, health_timeout) = (StallBackoff::default(), Duration::from_secs(2));
        let factors = [1, 2, 2, 3, 4].map(|view| {
            backoff.record_handover(View(view));
            backoff.compute_factor(6)
        });
        assert_eq!(factors, [1, 1, 1, 4, 16]);

        let get_time = |time_s| Instant(0) + Duration::from_secs(time_s);
        backoff.record_stall(get_time(50));
        for (time_s, expected_factor) in [(109, 16), (110, 1)] {
            backoff.record_progress(get_time(time_s), get_time(0), health_timeout);
            assert_eq!(backoff.compute_factor(6), expected_factor);
        }
    }
}
