//! The view change (section 4.2 of the 2012 paper) as every replica sees it. The part of the new
//! primary is in `candidate`.
//!
//! A replica syncs the new view number and then votes with `DoViewChange`. Its log does not change
//! until it sees `StartView`, after which it follows the log of the new view (see `target`).

use std::collections::btree_map::{BTreeMap, Entry};

use vsrlog_format::entry::EntryRange;
use vsrlog_format::history::ViewHistory;
use vsrlog_format::message::{
    DoViewChange, Heartbeat, Payload, RecoveryState, StartView, ViewChangeReason, VoteConfirmation,
};
use vsrlog_format::types::{BootId, OpNumber, ReplicaId, View};

use crate::replica::action::{TraceEvent, stop_inconsistent};
use crate::replica::consensus::candidate::Candidate;
use crate::replica::consensus::normal::Backup;
use crate::replica::consensus::recovery::RecoveryProgress;
use crate::replica::consensus::state::target::TargetLog;
use crate::replica::context::create_context;
use crate::replica::replication::acknowledgements::Acknowledgements;
use crate::replica::{Replica, ResendTimer};

#[derive(Clone, Debug)]
pub(in crate::replica) struct Voter {
    /// The only boot of the view's primary to which this replica confirms its vote.
    confirmed_boot_id: Option<BootId>,
    resend_timer: ResendTimer,
    /// New entries that arrived without a target log, by their first viewstamp, with their sender's
    /// commit number.
    held_ranges: BTreeMap<(View, OpNumber), (EntryRange, OpNumber)>,
    held_bytes: usize,
    /// Present on the primary of the view.
    pub(in crate::replica) candidate: Option<Box<Candidate>>,
}

impl Replica {
    /// Leaves the current view for good. Writes are ordered, so nothing that is stored in the new
    /// view can be on disk without the new view number.
    pub(in crate::replica) fn enter_view(&mut self, view: View, reason: ViewChangeReason) {
        if view <= self.consensus.get_view() {
            return stop_inconsistent(&mut self.actions, format!("no view follows view {view}"));
        }
        // That primary may still count as heard, and the new view must not rely on it.
        if self.liveness.get_election().find_complaint() == Some(ViewChangeReason::PrimarySilent) {
            self.peers.suspect_replica(self.get_now(), self.consensus.get_primary());
        }
        self.liveness.record_new_view(&create_context!(self), &mut self.actions, view, reason);
        self.consensus.enter_view(view);
        self.save_state();
        let is_in_voting_set = self.consensus.get_membership().get_voting_set().contains(self.id);
        // A continued view has started in the previous epoch.
        let has_started = Some(view) <= self.consensus.get_membership().find_continued_view();
        let is_empty = self.consensus.get_recovery_state() == RecoveryState::Empty;
        if !is_empty && is_in_voting_set && !has_started {
            let candidate = (self.consensus.get_primary() == self.id).then(Box::default);
            self.consensus.become_voter(Voter {
                confirmed_boot_id: None,
                resend_timer: ResendTimer::default(),
                held_ranges: BTreeMap::new(),
                held_bytes: 0,
                candidate,
            });
        }
        self.acknowledgements = Acknowledgements::default();
        self.discard_rounds();
    }

    /// Ends the exchanges that are valid for only one view and one set of voters.
    pub(super) fn discard_rounds(&mut self) {
        self.recovery = RecoveryProgress::default();
        self.repair.abandon_extension();
        self.queries.reject_reads(&create_context!(self), &mut self.actions);
        self.actions.request_heartbeat();
    }

    /// Returns this replica's vote. There is none until the view number is synced, because the
    /// vote promises not to return to an earlier view.
    pub(super) fn find_own_vote(&self) -> Option<DoViewChange> {
        if !self.is_membership_checked() {
            return None;
        }
        let has_promised = self.consensus.is_voting()
            && self.consensus.get_log().get_synced_view() == self.consensus.get_view();
        has_promised.then(|| DoViewChange {
            boot_id: self.boot_id,
            head: self.consensus.get_head(),
            commit: self.consensus.get_commit(),
            conditions: self.get_vote_conditions(),
            recovery_state: self.get_reported_recovery_state(),
            // The evidence of a resumed replica shows that the discarded write was not acknowledged.
            has_discarded_tail: self.has_discarded_tail
                && self.consensus.get_recovery_state() != RecoveryState::Resumed,
            reserved: [0; 6],
        })
    }

    pub(in crate::replica) fn advance_view_change(&mut self) {
        let Some(vote) = self.find_own_vote() else { return };
        let (now, interval) = (self.get_now(), self.peers.get_resend_interval());
        let Some(voter) = self.consensus.find_voter_mut() else { return };
        if let Some(candidate) = voter.candidate.take() {
            self.advance_candidate(candidate, vote);
        } else if voter.resend_timer.poll_due(now, interval) {
            let history = self.consensus.get_log().get_history().clone();
            self.send_to_replica(
                self.consensus.get_primary(),
                Payload::DoViewChange(Box::new(vote), history),
            );
        }
    }

    /// Confirms that the boot which voted is still running, is in this view and has not seen it
    /// start. A primary that restarts with an old disk may try to start the same view again, with
    /// another log; any two quorums share a voter that refuses one of its boots.
    pub(in crate::replica) fn handle_confirm_vote(
        &mut self,
        sender: ReplicaId,
        confirmation: VoteConfirmation,
    ) {
        if !self.boots.is_synced() {
            return self.defer_message(
                sender,
                self.consensus.get_view(),
                Payload::ConfirmVote(confirmation),
            );
        }
        let is_own_vote =
            self.find_own_vote().is_some_and(|vote| vote.boot_id == confirmation.voter_boot_id);
        if is_own_vote
            && sender == self.consensus.get_primary()
            && let Some(voter) = self.consensus.find_voter_mut()
        {
            let boot_id = confirmation.primary_boot_id;
            if *voter.confirmed_boot_id.get_or_insert(boot_id) == boot_id {
                self.send_to_replica(sender, Payload::ConfirmVoteOk(confirmation));
            } else {
                self.trace_event(TraceEvent::RefusedSecondPrimaryBoot);
            }
        }
    }

    /// Keeps `entries` until the log of this view is known, which saves the round trip of a fetch. They
    /// are what the previous primary sent before it heard of the view, or have overtaken `StartView`.
    pub(super) fn hold_until_target(&mut self, entries: &EntryRange, sender_commit: OpNumber) {
        if let Some(voter) = self.consensus.find_voter_mut()
            && voter.held_bytes < self.config.max_queue_bytes
            && let Entry::Vacant(slot) =
                voter.held_ranges.entry(entries[0].get_header().to_head().get_viewstamp())
        {
            voter.held_bytes += entries.compute_encoded_size();
            slot.insert((entries.clone(), sender_commit));
        }
    }

    pub(super) fn queue_held_entries(&mut self, target: &mut TargetLog) {
        let Some(voter) = self.consensus.find_voter_mut() else { return };
        voter.held_bytes = 0;
        for (entries, commit) in std::mem::take(&mut voter.held_ranges).into_values() {
            target.queue_entries(&entries, commit, &self.config, &mut self.actions);
            // The next step moves them into the log.
            self.actions.request_step();
        }
    }

    pub(in crate::replica) fn handle_start_view(&mut self, start: StartView, history: ViewHistory) {
        let describes_view = (history.get_runs().last()).is_some_and(|run| {
            run.view == self.consensus.get_view() && run.first_op == start.view_start_op
        });
        // A restarted primary has forgotten which ops it assigned, so it takes no part in its view.
        if describes_view
            && self.consensus.find_view_start().is_none()
            && self.consensus.get_primary() != self.id
        {
            if !self.admit_voter_boots(&start) {
                return;
            }
            let mut target = TargetLog::new(history, OpNumber(u64::MAX), self.consensus.get_log());
            self.queue_held_entries(&mut target);
            self.consensus.become_backup(Backup {
                start,
                target,
                primary_heard_at: self.get_now(),
            });
            self.actions.request_heartbeat();
        }
    }

    /// Answers a replica that has not seen this view start. A backup does so only for one that
    /// does not hear the primary.
    pub(in crate::replica) fn offer_start_view(
        &mut self,
        replica: ReplicaId,
        heartbeat: &Heartbeat,
    ) {
        let primary = self.consensus.get_primary();
        if primary == self.id || replica != primary && !heartbeat.linked.contains(primary) {
            self.send_start_view(replica);
        }
    }

    pub(super) fn send_start_view(&mut self, replica: ReplicaId) {
        if let Some((start, history)) = self.consensus.find_view_start() {
            self.send_to_replica(replica, Payload::StartView(Box::new(*start), history.clone()));
        }
    }

    /// Enters the next view of which this replica is the primary.
    pub(in crate::replica) fn propose_view(&mut self) {
        let view =
            self.consensus.get_membership().find_next_view(self.consensus.get_view(), self.id);
        self.trace_event(TraceEvent::ProposedView);
        if view > self.consensus.get_view() + 1 {
            self.trace_event(TraceEvent::SkippedViews);
        }
        self.enter_view(view, self.liveness.explain_complaints(&create_context!(self)));
    }
}
