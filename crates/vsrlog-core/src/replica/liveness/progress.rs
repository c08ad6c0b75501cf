//! A primary yields if work waits, it makes little progress, and a peer would do better.
//!
//! The rule does not ask for the cause, which may be a disk, the state machine or a link. Unless peers have
//! done the same work sooner, it cannot know that the cause stays behind: one request or one congested network can
//! stall every primary. The replicas therefore count such handovers.
//! Once half of the voters have yielded, a stall must last longer before each further
//! handover, until one primary has the time to finish the work. Nothing here affects safety.

use std::time::Duration;

use crate::message::{Heartbeat, Load, ViewChangeReason};
use crate::replica::context::create_context;
use crate::replica::liveness::placement::{Impairments, has_history};
use crate::replica::{Phase, Replica};
use crate::types::{Instant, ReplicaId, View};

/// Multiplies the duration of a stall that causes a handover.
const BACKOFF_FACTOR: u32 = 4;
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

    fn compute_factor(&self, voter_count: usize) -> u32 {
        let exponent = (usize::from(self.handover_count) + 1).saturating_sub(voter_count / 2);
        BACKOFF_FACTOR.saturating_pow(exponent as u32)
    }
}

impl Replica {
    /// If this primary makes little progress, returns a backup that would do better, and the symptom.
    pub(super) fn find_successor_for_stall(&self) -> Option<(ReplicaId, ViewChangeReason)> {
        let own_heartbeat = self.describe_self();
        let own_impairments = self.compute_own_impairments();
        let stall_kind = if own_impairments != Impairments::default() {
            StallKind::Lag
        } else if self.health.are_commits_stalled(&create_context!(self))
            || self.is_forwarding_stalled()
            || self.is_check_overdue()
        {
            StallKind::NoCommits
        } else if !has_history(&own_heartbeat) && self.is_data_overdue() {
            StallKind::MissingHistory
        } else {
            return None;
        };
        // In an overloaded cluster the primary waits for its executor or its checkpoint, as its successor would.
        let would_do_better = |peer: &Heartbeat| match stall_kind {
            StallKind::Lag => {
                peer.load == Load::Light
                    || !self.state.get_disk_space().has_space()
                    || !self.is_only_executor_behind()
            }
            StallKind::NoCommits => {
                peer.load == Load::Light
                    && (!self.may_await_checkpoint()
                        || peer.checkpoint.head.op > own_heartbeat.checkpoint.head.op)
            }
            StallKind::MissingHistory => has_history(peer),
        };
        let successor = self.find_best_successor(|peer| {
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
    pub(super) fn compute_stall_delay(&self, reason: ViewChangeReason) -> Duration {
        let (detection_time, confirmation_time) = match reason {
            // A peer has done the work already.
            ViewChangeReason::PrimaryImpaired => {
                (Duration::from_millis(self.config.lag_timeout_ms), self.peers.get_timeout() * 2)
            }
            // After an outage, the entries get a health timeout to arrive.
            _ => (self.config.get_health_timeout(), self.config.get_health_timeout()),
        };
        if self.is_stall_local() {
            return confirmation_time;
        }
        let factor =
            self.stall_backoff.compute_factor(self.consensus.get_membership().get_voter_count());
        (detection_time + confirmation_time).saturating_mul(factor) - detection_time
    }

    /// Returns whether a stall has a cause that no successor inherits. Its handover needs no backoff.
    /// Lag from the start of a view may have come with the role.
    pub(super) fn is_stall_local(&self) -> bool {
        let Some(primary) = self.consensus.find_primary() else { return false };
        let began_at = self.handover.outranked_since.unwrap_or(self.get_now());
        let has_view_worked = began_at >= primary.started_at + self.config.get_health_timeout();
        self.health.is_disk_stalled(&create_context!(self))
            || has_view_worked && self.compute_own_impairments() != Impairments::default()
    }

    fn compute_own_impairments(&self) -> Impairments {
        let is_lagging = self.is_lagging_without_checks();
        Impairments::new(&Heartbeat { is_lagging, ..self.describe_self() })
    }

    /// If the executor of this primary is checking new requests, returns when it was asked to.
    pub(super) fn find_check_start(&self) -> Option<Instant> {
        let primary = self.consensus.find_primary()?;
        primary.admission.find_check_start(self.state.get_apply_feed().get_applied_op())
    }

    fn is_check_overdue(&self) -> bool {
        self.find_check_start()
            .is_some_and(|time| self.get_now() - time >= self.config.get_health_timeout())
    }

    /// Returns whether requests wait in the queue during a checkpoint, although every entry has committed.
    fn may_await_checkpoint(&self) -> bool {
        matches!(self.consensus.get_phase(), Phase::Primary(primary) if primary.admission.has_queued_submissions())
            && self.consensus.get_head().op == self.consensus.get_commit()
            && !self.state.get_checkpoints().can_capture()
    }

    /// Returns whether a request has waited for stored data for the health timeout.
    fn is_data_overdue(&self) -> bool {
        let Some(primary) = self.consensus.find_primary() else { return false };
        (primary.admission.find_data_wait_start())
            .is_some_and(|time| self.get_now() - time >= self.config.get_health_timeout())
    }

    /// Returns whether an entry point's request has reached a second backup, and none has reached this primary
    /// for the health timeout. So the slow link is not only that of the entry point.
    fn is_forwarding_stalled(&self) -> bool {
        let Some(primary) = self.consensus.find_primary() else { return false };
        let is_silent = |entry_point| {
            primary.admission.find_last_arrival_time(entry_point).is_some_and(|time| {
                self.get_now() - time.max(primary.started_at) >= self.config.get_health_timeout()
            })
        };
        self.iter_other_replicas().any(|peer| {
            (self.peers.find_heartbeat_in_view(peer, self.consensus.get_view())).is_some_and(
                |heartbeat| {
                    heartbeat.stalled_entry_points.iter().any(|id| id != peer && is_silent(id))
                },
            )
        })
    }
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
