//! Decides when a view is given up, and which replica leads the next one.
//!
//! A timeout yields only a complaint, which changes no state and ends with its cause. A replica
//! that hears V current complaints, and that is linked to the voters it would need, enters the next
//! view of which it is the primary; the others follow when they see the higher view. So one deaf or
//! flapping replica deposes nobody, dead replicas are skipped without a timeout each, and a cluster
//! without a quorum does not run up its view number. `placement` ranks the candidates, and `handover`
//! ends a view that still works. Nothing here affects safety.

use std::time::Duration;

use crate::message::{Heartbeat, RecoveryState, Role, StartView, ViewChangeReason};
use crate::quorum::VoteSummary;
use crate::replica::action::TraceEvent;
use crate::replica::context::{StepContext, create_context};
use crate::replica::liveness::view_change_timer::{BaseTimeouts, ViewChangeTimer};
use crate::replica::{Phase, Replica};
use crate::types::{BootId, Instant, OpNumber, ReplicaId, ReplicaSet};

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct Election {
    complaint: Option<ViewChangeReason>,
    timer: ViewChangeTimer,
    /// Since when this replica has had a quorum of complaints.
    evidence_since: Option<Instant>,
    /// Since when the primary has had a damaged entry that is not committed.
    damaged_since: Option<Instant>,
    /// The commit number at the last tick, and when it last advanced.
    last_commit: (OpNumber, Instant),
    /// The primary that was last suspected, its boot, and when it had been heard.
    suspicion: Option<(ReplicaId, BootId, Instant)>,
}

impl Election {
    pub(in crate::replica) fn is_complaining(&self) -> bool {
        self.complaint.is_some()
    }

    pub(super) fn find_complaint(&self) -> Option<ViewChangeReason> {
        self.complaint
    }

    pub(in crate::replica) fn withdraw_complaint(&mut self) {
        self.complaint = None;
    }

    pub(in crate::replica) fn record_new_view(&mut self, now: Instant) {
        self.complaint = None;
        self.timer.record_new_view(now);
        self.evidence_since = None;
        self.damaged_since = None;
    }
}

impl Replica {
    pub(in crate::replica) fn advance_election(&mut self) {
        // Every input of the periodic part changes at a tick or with a heartbeat, and a delay of one
        // tick does no harm. Only the count of complaints is evaluated for each batch of events.
        if self.actions.is_heartbeat_due() {
            self.update_placement();
            if create_context!(self).is_view_start_committed() {
                self.election.timer.record_commit();
            }
            self.update_offer();
            self.accept_offer();
            self.update_complaint();
        }
        if self.count_complaints() < self.consensus.get_membership().get_view_change_quorum()
            || !self.can_lead()
        {
            self.election.evidence_since = None;
            return;
        }
        // Each better candidate gets time to act first. It may lack the evidence, or be dead.
        // Right after a boot, heartbeats do not yet show every candidate, so all of them wait once more.
        let (now, is_boot_view) = (
            self.get_now(),
            self.election.timer.is_boot_view() && self.consensus.find_view_start().is_none(),
        );
        let better_count = self.count_better_candidates(self.election.timer.get_attempt_count());
        // The evidence must reach a distant candidate, and its proposal must return.
        let turn = (self.peers.get_timeout() / 3).max(self.peers.get_resend_interval());
        let delay = turn * (better_count + u32::from(is_boot_view));
        if now >= *self.election.evidence_since.get_or_insert(now) + delay {
            self.propose_view();
        }
    }

    /// Enters the next view of which this replica is the primary.
    pub(super) fn propose_view(&mut self) {
        let view =
            self.consensus.get_membership().find_next_view(self.consensus.get_view(), self.id);
        self.trace_event(TraceEvent::ProposedView);
        if view > self.consensus.get_view() + 1 {
            self.trace_event(TraceEvent::SkippedViews);
        }
        self.enter_view(view, create_context!(self).explain_complaints(&self.election));
    }

    /// Returns the time until this backup suspects the primary, if that is still to come.
    pub(in crate::replica) fn find_time_to_suspicion(&self) -> Option<Duration> {
        let backup = self.consensus.find_backup()?;
        let deadline = backup.primary_heard_at + self.peers.get_timeout();
        (deadline > self.get_now()).then(|| deadline - self.get_now())
    }

    fn update_complaint(&mut self) {
        let (now, timeout, primary_id) =
            (self.get_now(), self.peers.get_timeout(), self.consensus.get_primary());
        let primary_heartbeat =
            self.peers.find_heartbeat_in_view(primary_id, self.consensus.get_view()).copied();
        // Whoever hears that the primary resigns, or has restarted, agrees at once.
        let step_down = primary_heartbeat.and_then(|heartbeat| match heartbeat.role {
            Role::Observer => Some(ViewChangeReason::PrimaryRestarted),
            Role::Primary if heartbeat.is_complaining => Some(heartbeat.complaint_reason),
            _ => None,
        });
        let complaint = match self.consensus.get_phase() {
            Phase::Primary(primary) => {
                let (start, started_at) = (primary.start, primary.started_at);
                if self.election.last_commit.0 != self.consensus.get_commit() {
                    self.election.last_commit = (self.consensus.get_commit(), now);
                }
                // A commit proves the support, however late the heartbeats are.
                let lacks_support = now - started_at.max(self.election.last_commit.1) >= timeout
                    && (!self.has_support(&start)
                        || self
                            .is_recovery_blocked_by_disk(self.iter_supporters(&start).collect()));
                let is_unconfirmed = self.is_confirmation_overdue();
                (self.update_damage(started_at).then_some(ViewChangeReason::PrimaryDamaged))
                    .or(lacks_support.then_some(ViewChangeReason::PrimaryLostQuorum))
                    .or(self.find_offer().map(|offer| offer.reason))
                    .or(is_unconfirmed.then_some(ViewChangeReason::MembershipChange))
            }
            Phase::Backup(backup) => {
                let is_silent = now - backup.primary_heard_at >= timeout;
                if is_silent && !self.election.is_complaining() {
                    let boot_id = self.peers.compute_echo(primary_id, &self.clock).1;
                    self.election.suspicion = Some((primary_id, boot_id, backup.primary_heard_at));
                }
                step_down.or(is_silent.then_some(ViewChangeReason::PrimarySilent))
            }
            _ if self.election.timer.is_boot_view() => Some(ViewChangeReason::Boot),
            Phase::Observer | Phase::Voter(_) => {
                let is_silent =
                    primary_id != self.id && !self.peers.get_heard().contains(primary_id);
                let has_failed = self.poll_view_change_expired() || is_silent;
                step_down.or(has_failed.then_some(ViewChangeReason::ViewChangeFailed))
            }
        };
        if complaint.is_some() && !self.election.is_complaining() {
            let is_primary = self.consensus.get_role() == Role::Primary;
            self.trace_event(if is_primary {
                TraceEvent::OfferedStepDown
            } else {
                TraceEvent::Complained
            });
        }
        self.election.complaint = complaint;
    }

    fn poll_view_change_expired(&mut self) -> bool {
        let (now, timeouts) = (self.get_now(), self.get_base_timeouts());
        if self.consensus.get_log().get_synced_view() != self.consensus.get_view()
            && !self.health.is_disk_stalled(&create_context!(self))
        {
            self.election.timer.record_view_sync(now);
        }
        let (vote_count, quorum) = self.count_linked_votes(true, |_| true);
        if vote_count >= quorum && !self.has_fast_vote_quorum() {
            // After each write, a disk takes `lag_timeout_ms` to count as slow again.
            let lag_timeout = Duration::from_millis(self.config.lag_timeout_ms);
            self.election.timer.record_needed_disk(now + lag_timeout + timeouts.suspicion * 2);
        }
        self.election.timer.poll_expired(now, timeouts)
    }

    fn get_base_timeouts(&self) -> BaseTimeouts {
        BaseTimeouts {
            suspicion: self.peers.get_timeout(),
            health: self.config.get_health_timeout(),
        }
    }

    /// Defers the timeout of the view change, because entries are moving or a write is in progress.
    pub(in crate::replica) fn record_view_change_progress(&mut self) {
        self.election.timer.record_progress(self.clock.get_running_time());
    }

    pub(in crate::replica) fn get_view_change_idle_time(&self) -> Duration {
        self.election.timer.get_idle_time(self.get_now())
    }

    /// Adapts the timeout when a suspected primary is heard again, in whatever view.
    pub(super) fn detect_false_suspicion(&mut self, sender: ReplicaId, sender_boot_id: BootId) {
        if let Some((_, boot_id, heard_at)) =
            self.election.suspicion.take_if(|(replica, ..)| *replica == sender)
            && boot_id == sender_boot_id
            && self.peers.record_silence(self.get_now() - heard_at)
        {
            self.trace_event(TraceEvent::SuspicionWasFalse);
        }
    }

    fn count_complaints(&self) -> usize {
        let is_complaining = |&replica: &ReplicaId| {
            self.peers
                .find_heartbeat_in_view(replica, self.consensus.get_view())
                .is_some_and(|heartbeat| heartbeat.is_complaining)
        };
        let own_id = self.election.is_complaining().then_some(self.id);
        let peers = self.peers.get_heard().iter().filter(is_complaining);
        self.consensus.get_membership().compute_weight(peers.chain(own_id))
    }

    /// Iterates over the linked replicas that acknowledge the view's entries, or will without recovery.
    fn iter_supporters(&self, start: &StartView) -> impl Iterator<Item = ReplicaId> {
        let supporters = self.peers.iter_linked().filter(|(replica, heartbeat)| {
            heartbeat.recovery_state == RecoveryState::Verified
                || heartbeat.boot_id == start.voter_boot_ids[replica.to_index()]
        });
        supporters.map(|(replica, _)| replica)
    }

    /// Returns the number of voters among the supporters and this replica.
    pub(in crate::replica) fn count_supporters(&self, start: &StartView) -> usize {
        create_context!(self).count_voters_with_self(self.iter_supporters(start))
    }

    /// Returns whether R voters are supporters, or are empty and can recover from the supporters. A view
    /// change verifies no empty replica, and would restart its recovery.
    fn has_support(&self, start: &StartView) -> bool {
        let can_recover =
            self.count_supporters(start) >= self.consensus.get_membership().get_recovery_quorum();
        let recovering = (self.peers.iter_linked())
            .filter(|(_, heartbeat)| {
                can_recover && heartbeat.recovery_state == RecoveryState::Empty
            })
            .map(|(replica, _)| replica);
        create_context!(self).count_voters_with_self(self.iter_supporters(start).chain(recovering))
            >= self.consensus.get_membership().get_replication_quorum()
    }

    /// Returns whether commits need a supporter with a full or stalled disk, which may never catch up, while the
    /// primary or too many others cannot answer the probe of a restarted voter. A view change verifies that voter.
    /// `supporters` are the peers that support this replica's view.
    fn is_recovery_blocked_by_disk(&self, supporters: ReplicaSet) -> bool {
        let has_restarted_voter = self.peers.iter_linked().any(|(id, heartbeat)| {
            self.consensus.get_membership().has_weight(id)
                && !supporters.contains(id)
                && heartbeat.recovery_state != RecoveryState::Empty
                && !heartbeat.is_disk_slow
        });
        // A stalled disk may be merely slow. If a view change needs it too, the recovery needs fewer of its writes.
        let (vote_count, quorum) = self.count_reachable_votes();
        let is_excluded = |is_stalled: bool| is_stalled && vote_count >= quorum;
        let count_voters = |is_self_counted: bool, is_counted: fn(&Heartbeat) -> bool| {
            let peers = (self.peers.iter_linked()).filter(|&(id, heartbeat)| {
                supporters.contains(id)
                    && !is_excluded(heartbeat.is_disk_stalled)
                    && is_counted(heartbeat)
            });
            let own_id = is_self_counted.then_some(self.id);
            self.consensus.get_membership().compute_weight(peers.map(|(id, _)| id).chain(own_id))
        };
        let can_sync = !is_excluded(
            self.state.get_disk_space().is_vote_stalled(&create_context!(self), &self.health),
        );
        let can_append = can_sync && !self.state.get_disk_space().is_full();
        // An unverified primary that can append becomes verified by its next write.
        let can_respond = can_append
            || can_sync && self.consensus.get_recovery_state() == RecoveryState::Verified;
        let can_recover = can_respond
            && count_voters(true, |heartbeat| heartbeat.recovery_state == RecoveryState::Verified)
                >= self.consensus.get_membership().get_recovery_quorum();
        has_restarted_voter
            && !can_recover
            && count_voters(can_append, |heartbeat| !heartbeat.is_disk_full())
                < self.consensus.get_membership().get_replication_quorum()
    }

    /// Returns whether this candidate defers its view although `voters` are a quorum, because it would resign
    /// for a restarted voter that is not among them. Such a view commits nothing, so the wait doubles with the
    /// timeout of each view change.
    pub(in crate::replica) fn is_restarted_voter_awaited(&self, voters: ReplicaSet) -> bool {
        let supporters = (self.peers.iter_linked()).filter(|&(id, heartbeat)| {
            heartbeat.recovery_state == RecoveryState::Verified || voters.contains(id)
        });
        self.election.timer.is_in_first_half(self.get_now(), self.get_base_timeouts())
            && self.is_recovery_blocked_by_disk(supporters.map(|(id, _)| id).collect())
    }

    /// Returns the number of votes within reach, and the number that a view change needs with them.
    ///
    /// A vote needs a write. A view change that counted on a hung disk would end a view that may still
    /// commit, and start none.
    pub(in crate::replica) fn count_reachable_votes(&self) -> (usize, usize) {
        self.count_linked_votes(
            !self.state.get_disk_space().is_vote_stalled(&create_context!(self), &self.health),
            |heartbeat| !heartbeat.is_disk_stalled,
        )
    }

    /// Returns whether a view change needs no slow disk. Otherwise no primary hands over to this replica.
    pub(super) fn has_fast_vote_quorum(&self) -> bool {
        let (vote_count, quorum) = self
            .count_linked_votes(!self.health.is_disk_slow(&create_context!(self)), |heartbeat| {
                !heartbeat.is_disk_slow
            });
        vote_count >= quorum
    }

    fn count_linked_votes(
        &self,
        has_own_vote: bool,
        can_vote: fn(&Heartbeat) -> bool,
    ) -> (usize, usize) {
        let peers = self.peers.iter_linked().filter(|(_, heartbeat)| can_vote(heartbeat));
        let votes =
            peers.map(|(replica, &Heartbeat { recovery_state, conditions, head_epoch, .. })| {
                VoteSummary { replica, recovery_state, conditions, head_epoch }
            });
        let votes = votes.chain(has_own_vote.then(|| self.summarize_own_vote()));
        self.consensus.get_membership().count_votes(votes, self.get_rollback_tolerance())
    }

    /// Returns whether this replica could start a view and commit in it.
    pub(super) fn can_lead(&self) -> bool {
        let (vote_count, quorum) = self.count_reachable_votes();
        self.consensus.get_recovery_state() != RecoveryState::Empty
            && self.is_voter()
            && !self.epochs.is_joining
            && self.is_membership_checked()
            && !self.is_shutting_down()
            && !self.health.is_disk_stalled(&create_context!(self))
            && vote_count >= quorum
            && create_context!(self).count_voters_with_self(self.peers.get_linked().iter())
                >= self.consensus.get_membership().get_replication_quorum()
    }

    /// Returns whether the primary should yield because an entry that has not committed is damaged,
    /// and may have no other copy.
    fn update_damage(&mut self, started_at: Instant) -> bool {
        let now = self.get_now();
        let damage = self.consensus.get_log().find_damage_after(self.consensus.get_commit());
        self.election.damaged_since = damage.map(|_| self.election.damaged_since.unwrap_or(now));
        self.election.damaged_since.is_some_and(|time| now - time >= self.peers.get_timeout() * 2)
            && now - started_at >= self.get_handover_interval()
    }
}

impl StepContext<'_> {
    pub(in crate::replica) fn is_view_start_committed(&self) -> bool {
        self.consensus
            .find_view_start()
            .is_some_and(|(start, _)| self.consensus.get_known_commit() >= start.view_start_op)
    }

    /// The tie-breakers count as one voter.
    pub(in crate::replica) fn count_voters_with_self(
        &self,
        peers: impl Iterator<Item = ReplicaId>,
    ) -> usize {
        self.consensus.get_membership().compute_weight(peers.chain([self.id]))
    }
}
