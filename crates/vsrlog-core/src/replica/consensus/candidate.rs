//! The new primary's part of a view change: collect a quorum of votes, confirm it, select the log
//! with the highest head viewstamp, fetch what is missing of it, and start the view.
//!
//! A vote can outlive its sender's memory of it, if the sender loses its disk and recovers into an
//! earlier view. The confirmation proves that there was a moment at which all voters were in the
//! new view. From then on every recovery quorum contains one of them.

use std::collections::BTreeMap;

use vsrlog_format::entry::{Body, Entry, EntryContent, EntryKind, EntryRange, LogHead};
use vsrlog_format::format::{CURRENT_FORMAT, ViewParameters};
use vsrlog_format::history::ViewHistory;
use vsrlog_format::message::{DoViewChange, Payload, RecoveryState, StartView, VoteConfirmation};
use vsrlog_format::quorum::VoteSummary;
use vsrlog_format::timeline::TimelineId;
use vsrlog_format::types::{Instant, OpNumber, ReplicaId, ReplicaSet};

use crate::replica::action::TraceEvent;
use crate::replica::consensus::normal::Primary;
use crate::replica::consensus::state::target::{TargetLog, check_selected_log};
use crate::replica::context::create_context;
use crate::replica::time::log_time::NextTimestamp;
use crate::replica::{Replica, ResendTimer};

#[derive(Clone, Debug, PartialEq, Eq)]
struct Vote {
    fields: DoViewChange,
    history: ViewHistory,
}

type Votes = BTreeMap<ReplicaId, Vote>;

#[derive(Clone, Debug, Default)]
enum Stage {
    #[default]
    Collecting,
    /// `votes` were all received before the nonce was first sent.
    Confirming { votes: Votes, confirmed: ReplicaSet, resend_timer: ResendTimer },
    /// `votes` is the confirmed quorum, and `head` is the highest of its heads.
    Fetching { votes: Votes, head: LogHead, target: TargetLog },
}

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct Candidate {
    /// The latest vote of each replica, this one included.
    votes: Votes,
    /// Replicas whose log has an entry that could not be fetched.
    excluded: ReplicaSet,
    first_quorum_at: Option<Instant>,
    nonce: u64,
    /// If this nonce repeats a confirmed round, the voters that confirmed that one.
    first_round: Option<ReplicaSet>,
    stage: Stage,
}

impl Candidate {
    pub(in crate::replica) fn find_target(&self) -> Option<&TargetLog> {
        match &self.stage {
            Stage::Fetching { target, .. } => Some(target),
            Stage::Collecting | Stage::Confirming { .. } => None,
        }
    }

    pub(in crate::replica) fn find_target_mut(&mut self) -> Option<&mut TargetLog> {
        match &mut self.stage {
            Stage::Fetching { target, .. } => Some(target),
            Stage::Collecting | Stage::Confirming { .. } => None,
        }
    }

    /// Returns the head of the selected log.
    pub(in crate::replica) fn find_selected_op(&self) -> Option<OpNumber> {
        match &self.stage {
            Stage::Fetching { head, .. } => Some(head.op),
            Stage::Collecting | Stage::Confirming { .. } => None,
        }
    }

    /// Returns the votes to confirm. Those of `excluded` replicas stay only if they are required peers.
    fn copy_needed_votes(&self, excluded: ReplicaSet) -> Votes {
        let needed: ReplicaSet = (self.votes.iter())
            .filter(|&(&replica, _)| !excluded.contains(replica))
            .flat_map(|(&replica, vote)| {
                vote.fields.conditions.required_peers.iter().chain([replica])
            })
            .collect();
        let votes = self.votes.iter().filter(|&(&replica, _)| needed.contains(replica));
        votes.map(|(&replica, vote)| (replica, vote.clone())).collect()
    }

    fn begin_confirmation(&mut self, votes: Votes) {
        (self.nonce, self.first_round) = (self.nonce + 1, None);
        let (confirmed, resend_timer) = Default::default();
        self.stage = Stage::Confirming { votes, confirmed, resend_timer };
    }
}

impl Replica {
    fn find_candidate(&mut self) -> Option<&mut Candidate> {
        self.consensus.find_voter_mut()?.candidate.as_deref_mut()
    }

    pub(in crate::replica) fn handle_do_view_change(
        &mut self,
        sender: ReplicaId,
        fields: DoViewChange,
        history: ViewHistory,
    ) {
        self.consensus.learn_commit(fields.commit);
        if let Some(candidate) = self.find_candidate() {
            candidate.votes.insert(sender, Vote { fields, history });
        }
    }

    pub(in crate::replica) fn handle_confirm_vote_ok(
        &mut self,
        sender: ReplicaId,
        confirmation: VoteConfirmation,
    ) {
        if confirmation.primary_boot_id == self.boot_id
            && let Some(Candidate {
                nonce, stage: Stage::Confirming { votes, confirmed, .. }, ..
            }) = self.find_candidate()
            && confirmation.nonce == *nonce
            && votes
                .get(&sender)
                .is_some_and(|vote| vote.fields.boot_id == confirmation.voter_boot_id)
        {
            confirmed.insert(sender);
        }
    }

    /// Repeats the confirmation, because all voters must give it with the same boot records.
    pub(super) fn discard_vote_confirmations(&mut self) {
        if let Some(Candidate {
            stage: Stage::Confirming { confirmed, resend_timer, .. }, ..
        }) = self.find_candidate()
        {
            (*confirmed, *resend_timer) = Default::default();
        }
    }

    /// Takes `candidate` through as many stages as it can pass, and puts it back unless the view
    /// started.
    pub(super) fn advance_candidate(
        &mut self,
        mut candidate: Box<Candidate>,
        own_vote: DoViewChange,
    ) {
        candidate.votes.insert(
            self.id,
            Vote { fields: own_vote, history: self.consensus.get_log().get_history().clone() },
        );
        self.collect_votes(&mut candidate);
        self.exclude_unavailable_sources(&mut candidate);
        self.confirm_votes(&mut candidate);
        if let Stage::Fetching { votes, head, target } = &mut candidate.stage {
            self.queue_held_entries(target);
            self.consensus
                .commit_through(self.consensus.get_known_commit().min(target.get_matched_op()));
            if self.find_unavailable_op(target, head).is_none() {
                return self.start_view(votes, head);
            }
        }
        if let Some(voter) = self.consensus.find_voter_mut() {
            voter.candidate = Some(candidate);
        }
    }

    /// Returns whether `votes` are a quorum without the logs of the `excluded` replicas.
    fn is_vote_quorum(&self, votes: &Votes, excluded: ReplicaSet) -> bool {
        let summarize_vote = |(&replica, Vote { fields, .. }): (&ReplicaId, &Vote)| VoteSummary {
            replica,
            recovery_state: fields.recovery_state,
            conditions: fields.conditions,
            head_epoch: fields.head.epoch,
        };
        let (vote_count, quorum) = self.consensus.get_membership().count_votes_excluding(
            votes.iter().map(summarize_vote),
            excluded,
            create_context!(self).get_rollback_tolerance(),
        );
        vote_count >= quorum
    }

    fn collect_votes(&mut self, candidate: &mut Candidate) {
        if !matches!(candidate.stage, Stage::Collecting)
            || !self.is_vote_quorum(&candidate.votes, candidate.excluded)
        {
            return;
        }
        // A discarded tail may have been a synced write that was damaged later. Such a voter counts
        // as rolled back, so more votes add a margin when the others are merely slower.
        if candidate.votes.len() < self.consensus.get_membership().get_voting_set().count_replicas()
            && candidate.votes.values().any(|vote| vote.fields.has_discarded_tail)
        {
            let now = self.get_now();
            if candidate.first_quorum_at.is_none() {
                self.trace_event(TraceEvent::WaitedForAllVotes);
            }
            if now - *candidate.first_quorum_at.get_or_insert(now) < self.peers.get_timeout() {
                return;
            }
        }
        candidate.begin_confirmation(candidate.votes.clone());
    }

    fn confirm_votes(&mut self, candidate: &mut Candidate) {
        if !self.boots.is_synced() {
            return;
        }
        let (now, interval) = (self.get_now(), self.peers.get_resend_interval());
        let Stage::Confirming { votes, confirmed, resend_timer } = &mut candidate.stage else {
            return;
        };
        confirmed.insert(self.id);
        let mut confirmed_votes = votes.clone();
        let first_round = candidate.first_round.unwrap_or(*confirmed);
        confirmed_votes
            .retain(|&replica, _| confirmed.contains(replica) && first_round.contains(replica));
        // A late vote restarts the confirmation, see below.
        if self.is_vote_quorum(&confirmed_votes, candidate.excluded)
            && !self.liveness.is_restarted_voter_awaited(
                &create_context!(self),
                &self.state,
                self.summarize_own_vote(),
                confirmed_votes.keys().copied().collect(),
            )
        {
            // The voters must know of a replaced boot before its successor counts, so they confirm again.
            // That includes an excluded peer: an old copy of its disk would lack the admissions that it has stored.
            let mut needs_second_round = false;
            for (&voter, vote) in &confirmed_votes {
                needs_second_round |= self.admit_replacing_boot(voter, vote.fields.boot_id);
            }
            if needs_second_round && candidate.first_round.is_none() {
                let votes = std::mem::take(votes);
                candidate.begin_confirmation(votes);
                candidate.first_round = Some(first_round);
                return self.confirm_votes(candidate);
            }
            confirmed_votes.retain(|&replica, _| !candidate.excluded.contains(replica));
            return candidate.stage = self.select_log(confirmed_votes);
        }
        let is_resend = resend_timer.due_at > Instant(0);
        if !resend_timer.poll_due(now, interval) {
            return;
        }
        let is_current = |(replica, vote): (&ReplicaId, &Vote)| {
            candidate.excluded.contains(*replica)
                || votes
                    .get(replica)
                    .is_some_and(|known| known.fields.boot_id == vote.fields.boot_id)
        };
        if is_resend && !candidate.votes.iter().all(is_current) {
            self.trace_event(TraceEvent::RestartedConfirmation);
            candidate.begin_confirmation(candidate.copy_needed_votes(candidate.excluded));
            return self.confirm_votes(candidate);
        }
        for (&voter, vote) in votes.iter().filter(|&(&voter, _)| !confirmed.contains(voter)) {
            let confirmation = VoteConfirmation {
                primary_boot_id: self.boot_id,
                voter_boot_id: vote.fields.boot_id,
                nonce: candidate.nonce,
                boots_checksum: self.get_boots_checksum(),
            };
            self.send_to_replica(voter, Payload::ConfirmVote(confirmation));
        }
    }

    /// Selects the log with the highest head viewstamp. It holds every committed entry: some voter
    /// acknowledged the entry, and a log with a higher head either extends that voter's log in the
    /// same view, or contains the `ViewStart` of a later view, which was selected the same way.
    fn select_log(&mut self, votes: Votes) -> Stage {
        let selected = votes.values().max_by_key(|vote| vote.fields.head.get_viewstamp());
        let Vote { fields: DoViewChange { head, .. }, history } =
            selected.expect("a quorum is not empty").clone();
        if !check_selected_log(head.op, self.consensus.get_commit(), &mut self.actions) {
            return Stage::Collecting;
        }
        if head != self.consensus.get_head() {
            self.trace_event(TraceEvent::SelectedOtherLog);
        }
        self.liveness.record_view_change_progress(&create_context!(self));
        self.repair.abandon_extension();
        Stage::Fetching {
            votes,
            head,
            target: TargetLog::new(history, head.op, self.consensus.get_log()),
        }
    }

    /// Returns the first op of the selected log that prevents the start of the view. A damaged entry
    /// that is committed does not: it has other copies, and is repaired in the background.
    fn find_unavailable_op(&self, target: &TargetLog, head: &LogHead) -> Option<OpNumber> {
        let next_op = target.get_matched_op() + 1;
        let op = self
            .consensus
            .get_log()
            .find_damage_after(self.consensus.get_commit())
            .map_or(next_op, |op| op.min(next_op));
        (op <= head.op).then_some(op)
    }

    /// Selects again, without the sources of an entry that cannot be fetched, if the other votes
    /// are a quorum. Such a quorum proves that the entry never committed. Without one, the entry may
    /// have committed, and the fetch continues.
    fn exclude_unavailable_sources(&mut self, candidate: &mut Candidate) {
        let Stage::Fetching { head, target, .. } = &candidate.stage else { return };
        let Some(op) = self.find_unavailable_op(target, head) else { return };
        if self.liveness.get_election().get_view_change_idle_time(&create_context!(self))
            < self.peers.get_timeout()
            || op <= self.consensus.get_known_commit()
        {
            return;
        }
        let source_replicas = candidate.votes.iter().filter(|(_, vote)| {
            vote.history.find_last_common_op(vote.fields.head.op, target.get_history(), head.op)
                >= Some(op)
        });
        let excluded =
            source_replicas.map(|(&replica, _)| replica).chain(candidate.excluded.iter()).collect();
        let votes = candidate.copy_needed_votes(excluded);
        if self.is_vote_quorum(&votes, excluded) {
            self.trace_event(TraceEvent::ExcludedSources);
            candidate.excluded = excluded;
            candidate.begin_confirmation(votes);
        }
    }

    /// Appends the `ViewStart` entry after `head`. It takes the place of the paper's "last normal
    /// view", which therefore cannot run ahead of the log, and it is exempt from every limit.
    fn start_view(&mut self, votes: &Votes, head: &LogHead) {
        let parameters = ViewParameters {
            history_budget_bytes: self.config.history_budget_bytes,
            format: CURRENT_FORMAT,
            timeline: TimelineId::generate(
                self.boot_id,
                self.consensus.get_membership().get_epoch(),
                self.consensus.get_view(),
            ),
            resets_reply_checksum: false,
            clock_jump_grace_ms: self.config.clock_jump_grace_ms,
            max_retained_reply_bytes: self.config.max_retained_reply_bytes as u64,
        };
        let content = EntryContent::new(EntryKind::ViewStart, Body::new(parameters.encode()));
        let (NextTimestamp::Continuous(timestamp) | NextTimestamp::Step { time: timestamp, .. }) =
            self.log_time.compute_timestamp(
                &create_context!(self),
                &mut self.actions,
                head.timestamp,
            );
        self.log_time.record_timestamp_used(&create_context!(self), true);
        let entry = Entry::new(
            head,
            self.consensus.get_membership().get_epoch(),
            self.consensus.get_view(),
            timestamp,
            content,
        );
        let entries = EntryRange::new(vec![entry]).expect("one entry is a chain");
        if !self.consensus.append_own_entries(entries.clone(), &mut self.actions) {
            return;
        }
        let mut start =
            StartView { view_start_op: head.op + 1, voter_boot_ids: Default::default() };
        for (replica, vote) in votes {
            start.voter_boot_ids[replica.to_index()] = vote.fields.boot_id;
        }
        self.admit_voter_boots(&start);
        self.consensus.become_primary(Primary {
            start,
            started_at: self.get_now(),
            admission: Default::default(),
            flow_control: Default::default(),
            far_limits: Default::default(),
        });
        self.iter_other_replicas().for_each(|replica| self.send_start_view(replica));
        self.send_prepare(&entries, ReplicaSet::default());
        self.liveness.withdraw_complaint();
        self.actions.request_heartbeat();
        self.trace_event(TraceEvent::StartedView);
        if votes.values().any(|vote| vote.fields.recovery_state != RecoveryState::Verified) {
            self.trace_event(TraceEvent::StartedViewWithUnverifiedVoter);
        }
    }
}
