//! Decides when a view is given up, and which replica leads the next one.
//!
//! A timeout yields only a complaint, which changes no state and ends with its cause. A replica
//! that hears V current complaints, and that is linked to the voters it would need, enters the next
//! view of which it is the primary; the others follow when they see the higher view. So one deaf or
//! flapping replica deposes nobody, dead replicas are skipped without a timeout each, and a cluster
//! without a quorum does not run up its view number. `placement` ranks the candidates, and `handover`
//! ends a view that still works. Nothing here affects safety.

use std::time::Duration;

use vsrlog_format::message::{Heartbeat, RecoveryState, Role, StartView, ViewChangeReason};
use vsrlog_format::quorum::VoteSummary;
use vsrlog_format::types::{BootId, Instant, OpNumber, ReplicaId, ReplicaSet};

use crate::replica::Phase;
use crate::replica::action::{Actions, TraceEvent};
use crate::replica::context::StepContext;
use crate::replica::liveness::Liveness;
use crate::replica::liveness::view_change_timer::{BaseTimeouts, ViewChangeTimer};
use crate::replica::state::StateManager;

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

    pub(in crate::replica) fn find_complaint(&self) -> Option<ViewChangeReason> {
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

    pub(in crate::replica) fn has_complaint_quorum(&self, context: &StepContext) -> bool {
        self.count_complaints(context)
            >= context.consensus.get_membership().get_view_change_quorum()
    }

    pub(in crate::replica) fn get_view_change_idle_time(&self, context: &StepContext) -> Duration {
        self.timer.get_idle_time(context.get_now())
    }

    fn count_complaints(&self, context: &StepContext) -> usize {
        let is_complaining = |&replica: &ReplicaId| {
            context
                .peers
                .find_heartbeat_in_view(replica, context.consensus.get_view())
                .is_some_and(|heartbeat| heartbeat.is_complaining)
        };
        let own_id = self.is_complaining().then_some(context.id);
        let peers = context.peers.get_heard().iter().filter(is_complaining);
        context.consensus.get_membership().compute_weight(peers.chain(own_id))
    }

    /// Returns whether the primary should yield because an entry that has not committed is damaged,
    /// and may have no other copy.
    fn update_damage(&mut self, context: &StepContext, started_at: Instant) -> bool {
        let now = context.get_now();
        let damage = context.consensus.get_log().find_damage_after(context.consensus.get_commit());
        self.damaged_since = damage.map(|_| self.damaged_since.unwrap_or(now));
        self.damaged_since.is_some_and(|time| now - time >= context.peers.get_timeout() * 2)
            && now - started_at >= context.get_handover_interval()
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

    /// Returns the time until this backup suspects the primary, if that is still to come.
    pub(super) fn find_time_to_suspicion(&self) -> Option<Duration> {
        let deadline = self.consensus.find_backup()?.primary_heard_at + self.get_primary_timeout();
        (deadline > self.get_now()).then(|| deadline - self.get_now())
    }

    /// Returns the silence after which a backup suspects the primary.
    pub(in crate::replica) fn get_primary_timeout(&self) -> Duration {
        self.peers.get_primary_timeout(self.consensus.get_primary(), self.consensus.get_view())
    }

    /// Returns the number of voters among the supporters and this replica.
    pub(in crate::replica) fn count_supporters(&self, start: &StartView) -> usize {
        self.count_voters_with_self(iter_supporters(self, start))
    }
}

impl Liveness {
    /// Records that this replica has no quorum of complaints, or cannot lead.
    pub(in crate::replica) fn cancel_proposal(&mut self) {
        self.election.evidence_since = None;
    }

    /// Returns whether this replica, which can lead and has a quorum of complaints, proposes its view now.
    pub(in crate::replica) fn poll_proposal_due(
        &mut self,
        context: &StepContext,
        own_heartbeat: &Heartbeat,
    ) -> bool {
        // Each better candidate gets time to act first. It may lack the evidence, or be dead.
        // Right after a boot, heartbeats do not yet show every candidate, so all of them wait once more.
        let now = context.get_now();
        let is_boot_view = self.election.timer.is_boot_view()
            && (context.consensus.find_view_start().is_none()
                || context.consensus.get_recovery_state() != RecoveryState::Verified);
        let better_count =
            context.count_better_candidates(own_heartbeat, self.election.timer.get_attempt_count());
        // The evidence must reach a distant candidate, and its proposal must return.
        let turn = (context.peers.get_timeout() / 3).max(context.peers.get_resend_interval());
        let delay = turn * (better_count + u32::from(is_boot_view));
        now >= *self.election.evidence_since.get_or_insert(now) + delay
    }

    pub(in crate::replica) fn update_view_change_timer(&mut self, context: &StepContext) {
        if context.is_view_start_committed() {
            self.election.timer.record_commit();
        }
    }

    pub(in crate::replica) fn update_complaint(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        state: &StateManager,
        own_vote: VoteSummary,
        is_confirmation_overdue: bool,
    ) {
        let (now, timeout, primary_id) =
            (context.get_now(), context.peers.get_timeout(), context.consensus.get_primary());
        let primary_heartbeat =
            context.peers.find_heartbeat_in_view(primary_id, context.consensus.get_view()).copied();
        // Whoever hears that the primary resigns, or has restarted, agrees at once.
        let step_down = primary_heartbeat.and_then(|heartbeat| match heartbeat.role {
            Role::Observer => Some(ViewChangeReason::PrimaryRestarted),
            Role::Primary if heartbeat.is_complaining => Some(heartbeat.complaint_reason),
            _ => None,
        });
        let complaint = match context.consensus.get_phase() {
            Phase::Primary(primary) => {
                let (start, started_at) = (primary.start, primary.started_at);
                if self.election.last_commit.0 != context.consensus.get_commit() {
                    self.election.last_commit = (context.consensus.get_commit(), now);
                }
                // A commit proves the support, however late the heartbeats are.
                let lacks_support = now - started_at.max(self.election.last_commit.1) >= timeout
                    && (!has_support(context, &start)
                        || self.is_recovery_blocked_by_disk(
                            context,
                            state,
                            own_vote,
                            iter_supporters(context, &start).collect(),
                        ));
                (self
                    .election
                    .update_damage(context, started_at)
                    .then_some(ViewChangeReason::PrimaryDamaged))
                .or(lacks_support.then_some(ViewChangeReason::PrimaryLostQuorum))
                .or(self.handover.find_offer(context).map(|offer| offer.reason))
                .or(is_confirmation_overdue.then_some(ViewChangeReason::MembershipChange))
            }
            Phase::Backup(backup) => {
                let is_silent = now - backup.primary_heard_at >= context.get_primary_timeout();
                if is_silent && !self.election.is_complaining() {
                    let boot_id = context.peers.compute_echo(primary_id, context.clock).1;
                    self.election.suspicion = Some((primary_id, boot_id, backup.primary_heard_at));
                }
                step_down.or(is_silent.then_some(ViewChangeReason::PrimarySilent))
            }
            _ if self.election.timer.is_boot_view() => Some(ViewChangeReason::Boot),
            Phase::Observer | Phase::Voter(_) => {
                let is_silent =
                    primary_id != context.id && !context.peers.get_heard().contains(primary_id);
                let has_failed = self.poll_view_change_expired(context, own_vote) || is_silent;
                step_down.or(has_failed.then_some(ViewChangeReason::ViewChangeFailed))
            }
        };
        if complaint.is_some() && !self.election.is_complaining() {
            let is_primary = context.consensus.get_role() == Role::Primary;
            actions.trace_event(if is_primary {
                TraceEvent::OfferedStepDown
            } else {
                TraceEvent::Complained
            });
        }
        self.election.complaint = complaint;
    }

    fn poll_view_change_expired(&mut self, context: &StepContext, own_vote: VoteSummary) -> bool {
        let (now, timeouts) = (context.get_now(), get_base_timeouts(context));
        if context.consensus.get_log().get_synced_view() != context.consensus.get_view()
            && !self.health.is_disk_stalled(context)
        {
            self.election.timer.record_view_sync(now);
        }
        let (vote_count, quorum) = count_linked_votes(context, own_vote, true, |_| true);
        if vote_count >= quorum && !self.has_fast_vote_quorum(context, own_vote) {
            // After each write, a disk takes `lag_timeout_ms` to count as slow again.
            let lag_timeout = Duration::from_millis(context.config.lag_timeout_ms);
            self.election.timer.record_needed_disk(now + lag_timeout + timeouts.suspicion * 2);
        }
        self.election.timer.poll_expired(now, timeouts)
    }

    /// Defers the timeout of the view change, because entries are moving or a write is in progress.
    pub(in crate::replica) fn record_view_change_progress(&mut self, context: &StepContext) {
        self.election.timer.record_progress(context.clock.get_running_time());
    }

    /// Returns for how long a suspected primary was silent, if its boot is now heard again in whatever view.
    pub(in crate::replica) fn take_false_suspicion(
        &mut self,
        context: &StepContext,
        sender: ReplicaId,
        sender_boot_id: BootId,
    ) -> Option<Duration> {
        let (_, boot_id, heard_at) =
            self.election.suspicion.take_if(|(replica, ..)| *replica == sender)?;
        (boot_id == sender_boot_id).then(|| context.get_now() - heard_at)
    }

    /// Returns whether commits need a supporter with a full or stalled disk, which may never catch up, while the
    /// primary or too many others cannot answer the probe of a restarted voter. A view change verifies that voter.
    /// `supporters` are the peers that support this replica's view.
    fn is_recovery_blocked_by_disk(
        &self,
        context: &StepContext,
        state: &StateManager,
        own_vote: VoteSummary,
        supporters: ReplicaSet,
    ) -> bool {
        let has_restarted_voter = context.peers.iter_linked().any(|(id, heartbeat)| {
            context.consensus.get_membership().has_weight(id)
                && !supporters.contains(id)
                && heartbeat.recovery_state != RecoveryState::Empty
                && !heartbeat.is_disk_slow
        });
        // A stalled disk may be merely slow. If a view change needs it too, the recovery needs fewer of its writes.
        let (vote_count, quorum) = self.count_reachable_votes(context, state, own_vote);
        let is_excluded = |is_stalled: bool| is_stalled && vote_count >= quorum;
        let count_voters = |is_self_counted: bool, is_counted: fn(&Heartbeat) -> bool| {
            let peers = (context.peers.iter_linked()).filter(|&(id, heartbeat)| {
                supporters.contains(id)
                    && !is_excluded(heartbeat.is_disk_stalled)
                    && is_counted(heartbeat)
            });
            let own_id = is_self_counted.then_some(context.id);
            context.consensus.get_membership().compute_weight(peers.map(|(id, _)| id).chain(own_id))
        };
        let can_sync = !is_excluded(state.get_disk_space().is_vote_stalled(context, &self.health));
        let can_append = can_sync && !state.get_disk_space().is_full();
        // An unverified primary that can append becomes verified by its next write.
        let can_respond = can_append
            || can_sync && context.consensus.get_recovery_state() == RecoveryState::Verified;
        let can_recover = can_respond
            && count_voters(true, |heartbeat| heartbeat.recovery_state == RecoveryState::Verified)
                >= context.consensus.get_membership().get_recovery_quorum();
        has_restarted_voter
            && !can_recover
            && count_voters(can_append, |heartbeat| !heartbeat.is_disk_full())
                < context.consensus.get_membership().get_replication_quorum()
    }

    /// Returns whether this candidate defers its view although `voters` are a quorum, because it would resign
    /// for a restarted voter that is not among them. Such a view commits nothing, so the wait doubles with the
    /// timeout of each view change.
    pub(in crate::replica) fn is_restarted_voter_awaited(
        &self,
        context: &StepContext,
        state: &StateManager,
        own_vote: VoteSummary,
        voters: ReplicaSet,
    ) -> bool {
        let supporters = (context.peers.iter_linked()).filter(|&(id, heartbeat)| {
            heartbeat.recovery_state == RecoveryState::Verified || voters.contains(id)
        });
        self.election.timer.is_in_first_half(context.get_now(), get_base_timeouts(context))
            && self.is_recovery_blocked_by_disk(
                context,
                state,
                own_vote,
                supporters.map(|(id, _)| id).collect(),
            )
    }

    /// Returns the number of votes within reach, and the number that a view change needs with them.
    ///
    /// A vote needs a write. A view change that counted on a hung disk would end a view that may still
    /// commit, and start none.
    pub(in crate::replica) fn count_reachable_votes(
        &self,
        context: &StepContext,
        state: &StateManager,
        own_vote: VoteSummary,
    ) -> (usize, usize) {
        count_linked_votes(
            context,
            own_vote,
            !state.get_disk_space().is_vote_stalled(context, &self.health),
            |heartbeat| !heartbeat.is_disk_stalled,
        )
    }

    /// Returns whether a view change needs no slow disk. Otherwise no primary hands over to this replica.
    pub(super) fn has_fast_vote_quorum(
        &self,
        context: &StepContext,
        own_vote: VoteSummary,
    ) -> bool {
        let (vote_count, quorum) = count_linked_votes(
            context,
            own_vote,
            !self.health.is_disk_slow(context),
            |heartbeat| !heartbeat.is_disk_slow,
        );
        vote_count >= quorum
    }

    /// Returns whether this replica could start a view and commit in it.
    pub(super) fn can_lead(
        &self,
        context: &StepContext,
        state: &StateManager,
        own_vote: VoteSummary,
        knows_membership: bool,
    ) -> bool {
        let (vote_count, quorum) = self.count_reachable_votes(context, state, own_vote);
        context.consensus.get_recovery_state() != RecoveryState::Empty
            && context.is_voter()
            && knows_membership
            && !self.handover.is_shutting_down()
            && !self.health.is_disk_stalled(context)
            && vote_count >= quorum
            && context.count_voters_with_self(context.peers.get_linked().iter())
                >= context.consensus.get_membership().get_replication_quorum()
    }
}

fn get_base_timeouts(context: &StepContext) -> BaseTimeouts {
    BaseTimeouts {
        suspicion: context.peers.get_timeout(),
        health: context.config.get_health_timeout(),
    }
}

/// Iterates over the linked replicas that acknowledge the view's entries, or will without recovery.
fn iter_supporters(context: &StepContext, start: &StartView) -> impl Iterator<Item = ReplicaId> {
    let supporters = context.peers.iter_linked().filter(|(replica, heartbeat)| {
        heartbeat.recovery_state == RecoveryState::Verified
            || heartbeat.boot_id == start.voter_boot_ids[replica.to_index()]
    });
    supporters.map(|(replica, _)| replica)
}

/// Returns whether R voters are supporters, or are empty and can recover from the supporters. A view
/// change verifies no empty replica, and would restart its recovery.
fn has_support(context: &StepContext, start: &StartView) -> bool {
    let can_recover =
        context.count_supporters(start) >= context.consensus.get_membership().get_recovery_quorum();
    let recovering = (context.peers.iter_linked())
        .filter(|(_, heartbeat)| can_recover && heartbeat.recovery_state == RecoveryState::Empty)
        .map(|(replica, _)| replica);
    context.count_voters_with_self(iter_supporters(context, start).chain(recovering))
        >= context.consensus.get_membership().get_replication_quorum()
}

fn count_linked_votes(
    context: &StepContext,
    own_vote: VoteSummary,
    has_own_vote: bool,
    can_vote: fn(&Heartbeat) -> bool,
) -> (usize, usize) {
    let peers = context.peers.iter_linked().filter(|(_, heartbeat)| can_vote(heartbeat));
    let votes =
        peers.map(|(replica, &Heartbeat { recovery_state, conditions, head_epoch, .. })| {
            VoteSummary { replica, recovery_state, conditions, head_epoch }
        });
    let votes = votes.chain(has_own_vote.then_some(own_vote));
    context.consensus.get_membership().count_votes(votes, context.get_rollback_tolerance())
}
