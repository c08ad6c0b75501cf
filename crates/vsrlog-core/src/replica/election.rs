//! Decides when a view is given up, and which replica leads the next one.
//!
//! A timeout yields only a complaint, which changes no state and ends with its cause. A replica
//! that hears V current complaints, and that is linked to the voters it would need, enters the next
//! view of which it is the primary; the others follow when they see the higher view. So one deaf or
//! flapping replica deposes nobody, dead replicas are skipped without a timeout each, and a cluster
//! without a quorum does not run up its view number. Nothing here affects safety.

use std::time::Duration;

use super::action::TraceEvent;
use super::{Phase, Replica};
use crate::message::{Heartbeat, Role, Standing, StartView};
use crate::types::{BootId, Instant, OpNumber, ReplicaId};

/// A view change times out after at most `2.pow(MAX_BACKOFF_EXPONENT)` suspicion timeouts.
const MAX_BACKOFF_EXPONENT: u32 = 5;
/// After this many views without a commit, replicas take turns regardless of their penalties.
const MAX_PREFERRED_ATTEMPTS: u32 = 2;
/// A suspicion was false if the primary is heard again within this many timeouts.
const FALSE_SUSPICION_TIMEOUTS: u32 = 4;
/// A replica is distant if its quorum round trip exceeds twice the best one by this much.
const DISTANCE_MARGIN_US: u32 = 5_000;

#[derive(Clone, Debug, Default)]
pub(super) struct Election {
    is_complaining: bool,
    /// The number of views entered since one was seen to commit its `ViewStart`.
    attempt_count: u32,
    /// When the view was entered or its view change last moved entries. `None` in the boot's view.
    progress_at: Option<Instant>,
    /// Since when this replica has had a quorum of complaints.
    evidence_since: Option<Instant>,
    /// Since when the primary has had a reason to yield that is not urgent.
    impaired_since: Option<Instant>,
    /// The primary that was last suspected, its boot, and when.
    suspicion: Option<(ReplicaId, BootId, Instant)>,
    /// An op that the peers had processed at the given time.
    lag_mark: (OpNumber, Instant),
    is_behind_peers: bool,
}

impl Election {
    pub(super) fn is_complaining(&self) -> bool {
        self.is_complaining
    }

    pub(super) fn withdraw_complaint(&mut self) {
        self.is_complaining = false;
    }

    pub(super) fn record_new_view(&mut self, now: Instant) {
        self.is_complaining = false;
        self.attempt_count = self.attempt_count.saturating_add(1);
        self.progress_at = Some(now);
        self.evidence_since = None;
        self.impaired_since = None;
    }
}

/// The reasons against a primary, in descending order of weight. Lower is better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Penalty {
    is_lagging: bool,
    lacks_space: bool,
    is_distant: bool,
}

impl Replica {
    pub(super) fn advance_election(&mut self) {
        // Every input of the periodic part changes at a tick or with a heartbeat, and a delay of one
        // tick does no harm. Only the count of complaints is evaluated for each batch of events.
        if self.is_heartbeat_due {
            self.update_lag();
            if self
                .find_view_start()
                .is_some_and(|(start, _)| self.known_commit >= start.view_start_op)
            {
                self.election.attempt_count = 0;
            }
            self.update_complaint();
        }
        if self.count_complaints() < self.membership.get_view_change_quorum() || !self.can_lead() {
            self.election.evidence_since = None;
            return;
        }
        // Each better candidate gets time to act first. It may lack the evidence, or be dead.
        // Right after a boot, heartbeats do not yet show every candidate, so all of them wait once more.
        let (now, is_boot_view) = (
            self.get_now(),
            self.election.progress_at.is_none() && self.find_view_start().is_none(),
        );
        let delay = self.peers.get_timeout() / 3
            * (self.count_better_candidates() + u32::from(is_boot_view));
        if now >= *self.election.evidence_since.get_or_insert(now) + delay {
            let view = self.membership.find_next_view(self.view, self.id);
            self.trace_event(TraceEvent::ProposedView);
            if view > self.view + 1 {
                self.trace_event(TraceEvent::SkippedViews);
            }
            self.enter_view(view);
        }
    }

    fn update_complaint(&mut self) {
        let (now, timeout, primary_id) =
            (self.get_now(), self.peers.get_timeout(), self.get_primary());
        let primary_heartbeat = self.peers.find_heartbeat_in_view(primary_id, self.view).copied();
        // Whoever hears that the primary resigns, or has restarted, agrees at once.
        let has_primary_given_up = primary_heartbeat.is_some_and(|heartbeat| {
            heartbeat.role == Role::Observer
                || heartbeat.role == Role::Primary && heartbeat.is_complaining
        });
        let is_complaining = match &self.phase {
            Phase::Primary(primary) => {
                let (start, started_at) = (primary.start, primary.started_at);
                let is_yielding = self.update_impairment(started_at);
                let lacks_support =
                    self.count_supporters(&start) < self.membership.get_replication_quorum();
                is_yielding || lacks_support && now - started_at >= timeout
            }
            Phase::Backup(backup) => {
                let is_silent = now - backup.primary_heard_at >= timeout;
                if is_silent && !self.election.is_complaining {
                    let boot_id = self.peers.compute_echo(primary_id, &self.clock).1;
                    self.election.suspicion = Some((primary_id, boot_id, now));
                }
                is_silent || has_primary_given_up
            }
            Phase::Observer | Phase::Voter(_) => {
                let is_silent =
                    primary_id != self.id && !self.peers.get_heard().contains(primary_id);
                let backoff = 1 << self.election.attempt_count.clamp(1, MAX_BACKOFF_EXPONENT);
                let has_timed_out =
                    self.election.progress_at.is_none_or(|time| now - time >= timeout * backoff);
                is_silent || has_timed_out || has_primary_given_up
            }
        };
        if is_complaining && !self.election.is_complaining {
            let is_primary = self.get_role() == Role::Primary;
            self.trace_event(if is_primary {
                TraceEvent::OfferedResignation
            } else {
                TraceEvent::Complained
            });
        }
        self.election.is_complaining = is_complaining;
    }

    /// Defers the timeout of the view change, because entries are moving.
    pub(super) fn record_view_change_progress(&mut self) {
        let now = self.get_now();
        self.election.progress_at = self.election.progress_at.map(|_| now);
    }

    pub(super) fn get_view_change_idle_time(&self) -> Duration {
        self.get_now() - self.election.progress_at.unwrap_or_default()
    }

    pub(super) fn detect_false_suspicion(&mut self, sender: ReplicaId, sender_boot_id: BootId) {
        if let Some((_, boot_id, time)) =
            self.election.suspicion.take_if(|(replica, ..)| *replica == sender)
            && boot_id == sender_boot_id
            && self.get_now() - time < self.peers.get_timeout() * FALSE_SUSPICION_TIMEOUTS
        {
            self.peers.grow_timeout();
            self.trace_event(TraceEvent::SuspicionWasFalse);
        }
    }

    fn count_complaints(&self) -> usize {
        let heartbeats = (self.peers.get_heard().iter())
            .filter_map(|replica| self.peers.find_heartbeat_in_view(replica, self.view));
        heartbeats.filter(|heartbeat| heartbeat.is_complaining).count()
            + usize::from(self.election.is_complaining)
    }

    /// Returns the number of linked replicas, this one included, that acknowledge the view's entries
    /// or will without recovery.
    pub(super) fn count_supporters(&self, start: &StartView) -> usize {
        let supporters = self.peers.iter_linked().filter(|(replica, heartbeat)| {
            heartbeat.standing == Standing::Verified
                || heartbeat.boot_id == start.voter_boot_ids[replica.to_index()]
        });
        supporters.count() + 1
    }

    /// Returns the number of votes within reach, and the number that a view change needs with them.
    pub(super) fn count_reachable_votes(&self) -> (usize, usize) {
        let standings = self.peers.iter_linked().map(|(_, heartbeat)| heartbeat.standing);
        self.count_votes(standings.chain([self.standing]))
    }

    /// Returns whether this replica could start a view and commit in it.
    pub(super) fn can_lead(&self) -> bool {
        let (vote_count, quorum) = self.count_reachable_votes();
        self.standing != Standing::Empty
            && vote_count >= quorum
            && self.peers.get_linked().count_replicas() + 1
                >= self.membership.get_replication_quorum()
    }

    pub(super) fn is_lagging(&self) -> bool {
        self.election.is_behind_peers
            || !self.log.is_complete()
            || self.checkpoints.is_executor_blocked()
            || self.log.find_missing_after(self.apply_feed.get_sent_op()).is_some()
    }

    /// A replica is behind while it takes longer than `lag_timeout_ms` to process what a replication
    /// quorum of its peers has processed.
    fn update_lag(&mut self) {
        let (marked_op, marked_at) = self.election.lag_mark;
        let is_late =
            self.get_now() - marked_at >= Duration::from_millis(self.config.lag_timeout_ms);
        if self.get_processed_op() >= marked_op {
            let processed_ops =
                self.peers.iter_heard().map(|(_, heartbeat)| heartbeat.processed_op);
            self.election.lag_mark =
                (self.membership.find_replicated_value(processed_ops), self.get_now());
            self.election.is_behind_peers = is_late;
        } else if is_late {
            self.election.is_behind_peers = true;
        }
    }

    /// Returns whether the primary should yield: another replica would do better, or an entry that
    /// has not committed is damaged and may have no other copy.
    fn update_impairment(&mut self, started_at: Instant) -> bool {
        let now = self.get_now();
        let penalties = self.compute_penalties();
        let own_penalty = penalties[0].1;
        if self.log.find_damage_after(self.log.get_commit()).is_none()
            && penalties.iter().all(|&(_, penalty)| penalty >= own_penalty)
        {
            self.election.impaired_since = None;
            return false;
        }
        now - *self.election.impaired_since.get_or_insert(now) >= self.peers.get_timeout() * 2
            && now - started_at >= Duration::from_millis(self.config.handover_interval_ms)
    }

    /// Returns the penalty of this replica, followed by those of the heard replicas that can lead.
    fn compute_penalties(&self) -> Vec<(ReplicaId, Penalty)> {
        let own_heartbeat = self.describe_self();
        let candidates: Vec<(ReplicaId, &Heartbeat)> = std::iter::once((self.id, &own_heartbeat))
            .chain(self.peers.iter_heard().filter(|(_, heartbeat)| heartbeat.can_lead))
            .collect();
        let best_us = candidates.iter().map(|(_, heartbeat)| heartbeat.quorum_round_trip_us).min();
        let max_near_us = best_us.unwrap_or(0).saturating_mul(2).saturating_add(DISTANCE_MARGIN_US);
        let compute_penalty = |heartbeat: &Heartbeat| Penalty {
            is_lagging: heartbeat.is_lagging || heartbeat.standing != Standing::Verified,
            lacks_space: !heartbeat.has_space,
            is_distant: heartbeat.quorum_round_trip_us > max_near_us,
        };
        candidates
            .into_iter()
            .map(|(replica, heartbeat)| (replica, compute_penalty(heartbeat)))
            .collect()
    }

    fn count_better_candidates(&self) -> u32 {
        let uses_penalties = self.election.attempt_count <= MAX_PREFERRED_ATTEMPTS;
        let compute_rank = |&(replica, penalty): &(ReplicaId, Penalty)| {
            let next_view = self.membership.find_next_view(self.view, replica);
            (replica == self.get_primary(), uses_penalties.then_some(penalty), next_view)
        };
        let penalties = self.compute_penalties();
        let own_rank = compute_rank(&penalties[0]);
        penalties.iter().filter(|candidate| compute_rank(candidate) < own_rank).count() as u32
    }
}
