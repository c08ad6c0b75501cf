//! What a replica does about its comparisons: it releases output, saves a checkpoint, ends its replay, fetches a state,
//! stops, or obeys an operator.

use std::time::Duration;

use vsrlog_checkpoint::checkpoint::CheckpointDescriptor;
use vsrlog_executor::executor::ExecutorCommand;
use vsrlog_format::digest::{DigestKind, ExecutableSet};
use vsrlog_format::message::{Commit, Heartbeat, Payload, RecoveryState, ResultReport};
use vsrlog_format::operator::{OperatorError, OperatorReply, OperatorResult};
use vsrlog_format::types::{Instant, OpNumber};

use crate::replica::action::{Action, Actions, FatalError, TraceEvent};
use crate::replica::context::{LogContext, StepContext};
use crate::replica::state::StateManager;

/// A higher `lag_timeout_ms` must not prolong the wait for a silent peer.
const MAX_WITNESS_TIMEOUT_MS: u64 = 400;

/// A replay of the log has given other results than the log certifies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the replay of ops {first_op} to {last_op} gives {}; the data directory is intact, so start the \
     previous binary. A change of logic needs a new state machine version, a new field with a nonempty \
     default needs skip_serializing_if, and another encoding an \
     orderly shutdown of all replicas. If the binary is unchanged, the state machine is not \
     deterministic",
    if *.has_other_replies { "other replies than before the restart" } else { "another state than the running replicas have" }
)]
#[non_exhaustive]
pub struct ReplayMismatch {
    /// The first op that may differ.
    pub first_op: OpNumber,
    /// The op at which the results were compared.
    pub last_op: OpNumber,
    /// Whether the replies differ. Otherwise a checkpoint does.
    pub has_other_replies: bool,
}

/// What a refuted replica does.
enum Remedy {
    /// No peer has the certified result. The replica stays available to `keep-state`.
    Wait,
    /// Its own executable serves from a later checkpoint, so the difference may be one of encoding.
    Fetch,
    Stop,
}

impl StepContext<'_> {
    /// Returns how long a result, a replay or a shutdown waits for a silent peer.
    pub(in crate::replica::state) fn get_witness_timeout(&self) -> Duration {
        let timeout_ms = self.config.lag_timeout_ms.min(MAX_WITNESS_TIMEOUT_MS);
        Duration::from_millis(timeout_ms).max(self.peers.get_timeout())
    }
}

impl StateManager {
    pub(in crate::replica::state) fn describe_results(
        &self,
        context: &StepContext,
    ) -> ResultReport {
        let (results, lineage) = (&self.results, &self.results.lineage);
        let refuted_op = lineage.refutation.map(|op| op.get_last_op()).unwrap_or_default();
        if !context.config.checks_replay {
            return ResultReport {
                refuted_op,
                restored_op: lineage.restored_op,
                ..ResultReport::default()
            };
        }
        let written = lineage.checkpoint.filter(|(checkpoint, _)| {
            checkpoint.head.op > context.consensus.get_log().get_checkpoint().head.op
        });
        let (written, written_digest) = written.unwrap_or_default();
        ResultReport {
            reply_mark: lineage.marks.get_latest(),
            written_op: written.head.op,
            written_digest,
            verified_op: lineage.verified_op,
            refuted_op,
            restored_op: lineage.restored_op,
            joined_op: results.joined.unwrap_or_default().0,
            kept_op: results.record.kept_op,
            uncaptured_op: self.get_reported_uncaptured_op(context),
            executable: results.executable,
            required_executables: match results.is_replaying && !self.is_replay_sent() {
                true => ExecutableSet::ALL,
                false => lineage.foreign_result.unwrap_or_default().executables,
            },
            is_replaying: results.is_replaying,
            is_blocked: self.checkpoints.is_executor_blocked()
                || self.checkpoints.is_job_blocked()
                || self.state_transfer.is_active()
                || self.apply_feed.is_entry_unavailable(),
            is_disputed: results.dispute.is_some(),
            is_checkpoint_uncertified: !(results.record)
                .certifies_checkpoint(context.consensus.get_log().get_checkpoint()),
            is_shutting_down: self.shutdown_checkpoint.is_some(),
            reserved: [0; 3],
        }
    }

    /// Returns whether the executor has been sent the whole replay.
    fn is_replay_sent(&self) -> bool {
        self.results.joined.is_some_and(|(op, _)| self.apply_feed.get_sent_op() >= op)
    }

    /// Returns whether neither this replica nor a linked peer has finished its replay, so that no client gets an answer.
    pub(in crate::replica) fn are_all_replays_unchecked(&self, context: &StepContext) -> bool {
        self.results.is_replaying
            && context.peers.iter_linked().all(|(_, heartbeat)| heartbeat.results.is_replaying)
    }

    /// Compares this replica's results with the certified ones. `has_quorum` tells whether its view can commit, and
    /// `primary_head_op` is the last op that the primary had assigned when this replica recovered.
    pub(in crate::replica) fn advance_results(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        has_quorum: bool,
        primary_head_op: Option<OpNumber>,
    ) {
        if !context.config.checks_replay {
            self.compare_fixed_checkpoint(context);
            return self.stop_if_refuted(context, actions);
        }
        // The executor still has the state that the saved checkpoint replaces.
        if self.checkpoints.is_installing() {
            return;
        }
        let (was_replaying, divergence) =
            (self.results.is_replaying, self.results.find_divergence());
        self.complete_choice(context, actions);
        let peers = context.peers.iter_linked().map(|(_, heartbeat)| heartbeat);
        self.results.verify_results(self.apply_feed.get_applied_op(), peers);
        self.update_dispute(context);
        if self.results.is_replaying && has_quorum && context.is_view_start_committed() {
            self.advance_replay(context, actions, primary_head_op);
        }
        if (was_replaying, divergence)
            != (self.results.is_replaying, self.results.find_divergence())
        {
            actions.request_heartbeat();
            actions.request_step();
        }
        self.update_output_hold(context, actions);
        self.send_result_messages(context, actions);
        self.stop_if_refuted(context, actions);
    }

    /// Fixed logic logs no digests. Only a fault of the hardware makes most members save another checkpoint. A state
    /// that was restored after the last agreement may be the copy of a wrong one, and does not count.
    fn compare_fixed_checkpoint(&mut self, context: &StepContext) {
        let (op, agreed_op) = (
            context.consensus.get_log().get_checkpoint().head.op,
            self.results.lineage.certified_op,
        );
        let own_digest = self.checkpoints.get_checkpoint_digest(context);
        if op <= agreed_op || own_digest == 0 {
            return;
        }
        let digests = (context.peers.iter_linked())
            .filter(|(_, peer)| {
                peer.checkpoint.head.op == op && peer.results.restored_op <= agreed_op
            })
            .map(|(_, peer)| peer.checkpoint_digest)
            .chain([own_digest]);
        let member_count = context.consensus.get_membership().get_members().len();
        let count_copies = |digest| digests.clone().filter(|&other| other == digest).count();
        let equal_count = context
            .peers
            .iter_linked()
            .filter(|(_, peer)| peer.checkpoint_digest == own_digest)
            .count();
        match digests.clone().find(|&digest| digest != 0 && 2 * count_copies(digest) > member_count)
        {
            Some(digest) if digest != own_digest => {
                self.results.refute_result(DigestKind::Checkpoint, op)
            }
            _ if 2 * (equal_count + 1) > member_count => self.results.record_certified_op(op),
            _ => {}
        }
    }

    fn advance_replay(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        primary_head_op: Option<OpNumber>,
    ) {
        let commit = context.consensus.get_known_commit();
        // Any op that the primary had assigned at the recovery may have been answered before this boot.
        if context.consensus.get_recovery_state() == RecoveryState::Verified
            && primary_head_op.is_none_or(|op| commit >= op)
        {
            self.results.joined.get_or_insert((commit, context.get_now()));
        }
        let results = &self.results;
        if results.joined.is_some_and(|(op, _)| self.apply_feed.get_applied_op() >= op)
            && results.legacy_check.is_none()
            && results.can_serve_requests()
            && self.find_uncompared_op(context).is_none()
        {
            let is_compared = results.lineage.replayed_op <= results.lineage.certified_op;
            actions.trace_event(match is_compared {
                true => TraceEvent::ConfirmedReplay,
                false => TraceEvent::AcceptedUncomparedReplay,
            });
            self.results.is_replaying = false;
        }
    }

    /// Returns the op from which on a checkpoint must be certified before the replay ends.
    fn find_uncompared_op(&self, context: &StepContext) -> Option<OpNumber> {
        let lineage = &self.results.lineage;
        let saved_op = context.consensus.get_log().get_checkpoint().head.op;
        // A witness has executed a replayed request as a new one, and can be expected to write the next checkpoint.
        let is_witness = |heartbeat: &Heartbeat| {
            !heartbeat.results.is_replaying
                && heartbeat.results.joined_op < lineage.replayed_op
                && self.results.is_valid_peer(heartbeat)
                && !(heartbeat.is_disk_full() || heartbeat.is_lagging || heartbeat.is_disk_stalled)
        };
        let has_witness = lineage.replayed_op > saved_op.max(lineage.certified_op)
            && !self.disk_space.is_full()
            && (context.peers.iter_recent(context.get_now(), context.get_witness_timeout()))
                .any(is_witness);
        let is_restore_uncertified =
            context.config.holds_results() && lineage.restored_op > lineage.certified_op;
        let logged_op = lineage.logged_checkpoint.op;
        let is_logged_uncompared = context.config.holds_results()
            && self
                .results
                .joined
                .is_some_and(|(op, _)| (lineage.certified_op + 1..=op).contains(&logged_op))
            && !self.checkpoints.is_job_blocked();
        (lineage.foreign_result.map(|foreign| foreign.op))
            .max(is_logged_uncompared.then_some(logged_op))
            .max(has_witness.then_some(lineage.replayed_op))
            .max(is_restore_uncertified.then_some(lineage.restored_op))
    }

    /// Returns the op from which on this replica needs a `Checkpoint` entry for its results.
    pub(in crate::replica::state) fn find_uncaptured_result_op(
        &self,
        context: &StepContext,
    ) -> Option<OpNumber> {
        let (results, lineage) = (&self.results, &self.results.lineage);
        if let Some(op) = results.choice_op {
            return Some(op.max(self.apply_feed.get_last_request_op()));
        }
        if !results.can_serve_requests() && results.dispute.is_none() {
            return None;
        }
        // The peers may have no digest of a restored checkpoint, or one of another encoding.
        let is_overdue = |(_, time): (_, Instant)| {
            context.get_now() - time.max(self.checkpoints.adopted_at)
                >= context.get_witness_timeout()
        };
        let is_recapture_due = lineage.restored_op > lineage.certified_op
            && context.config.holds_results()
            && results.joined.is_some_and(is_overdue);
        // A replica asks only at the end of its replay, so that one that fails earlier causes no work for its peers.
        (results.is_replaying && self.is_replay_sent())
            .then(|| self.find_uncompared_op(context))
            .flatten()
            .max(is_recapture_due.then_some(lineage.restored_op + 1))
    }

    /// Tells the executor from which state on its output waits.
    pub(in crate::replica::state) fn update_output_hold(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
    ) {
        let results = &mut self.results;
        let first_op = if results.is_replaying || results.is_refuted() || results.is_superseded() {
            OpNumber(0)
        } else if context.config.holds_results() {
            results.lineage.released_op + 1
        } else {
            OpNumber(u64::MAX)
        };
        if context.config.checks_replay && results.first_held_op.replace(first_op) != Some(first_op)
        {
            actions.push_back(Action::Execute(ExecutorCommand::HoldOutput { first_op }));
        }
    }

    /// Returns the last applied op whose replies do not wait for a `Digest` entry.
    pub(in crate::replica) fn get_answered_op(&self) -> OpNumber {
        let last_result_op = self.results.lineage.marks.get_latest().op;
        match self.results.first_held_op {
            Some(op) if (OpNumber(1)..=last_result_op).contains(&op) => OpNumber(op.0 - 1),
            _ => self.apply_feed.get_applied_op(),
        }
    }

    /// Sends what held replies wait for without waiting for the next heartbeat: commit numbers and marks.
    fn send_result_messages(&mut self, context: &StepContext, actions: &mut Actions) {
        let results = &mut self.results;
        if !context.config.holds_results() {
            return;
        }
        let mark = results.lineage.marks.get_latest();
        if context.consensus.is_primary() {
            let op = context.consensus.get_commit();
            if results.announced_op < self.apply_feed.get_last_awaited_op() {
                results.announced_op = op;
                for (replica, _) in context.peers.iter_linked() {
                    context.send_to_replica(actions, replica, Payload::Commit(Commit { op }));
                }
            }
        } else if context.consensus.is_backup()
            && !results.is_replaying
            && mark.op > results.lineage.logged_replies.op
            && std::mem::replace(&mut results.reported_op, mark.op) != mark.op
        {
            context.send_to_replica(
                actions,
                context.consensus.get_primary(),
                Payload::ReplyMark(mark),
            );
        }
    }

    /// Saves the written checkpoint if it is certified or kept, or if the wait for its digest must end.
    pub(in crate::replica) fn save_written_checkpoint(
        &mut self,
        context: &mut LogContext,
        actions: &mut Actions,
    ) {
        let Some((checkpoint, digest)) = self.checkpoints.find_uncompared() else { return };
        let (op, read_only) = (checkpoint.head.op, context.to_read_only());
        if self.results.choice_op.is_some() && op > self.results.latest_kept_op {
            self.results.chosen_checkpoint = Some(checkpoint);
        } else if op > self.results.lineage.certified_op {
            if !self.may_save_uncertified(&read_only, &checkpoint, digest) {
                return;
            }
            actions.trace_event(TraceEvent::SavedUncertifiedCheckpoint);
        }
        let has_copy = read_only.peers.iter_linked().any(|(_, heartbeat)| {
            heartbeat.results.written_op == op || heartbeat.checkpoint.head.op >= op
        });
        self.save_compared_checkpoint(context, actions, has_copy);
    }

    /// Returns whether the digest of the written `checkpoint` may depend on its save. The record then marks it as
    /// uncertified, and it is still compared with a later `Digest` entry.
    fn may_save_uncertified(
        &self,
        context: &StepContext,
        checkpoint: &CheckpointDescriptor,
        digest: u64,
    ) -> bool {
        let results = &self.results;
        let is_opposed = context.iter_reporting_peers().any(|(_, heartbeat)| {
            let ResultReport { written_op, written_digest, .. } = heartbeat.results;
            written_op == checkpoint.head.op
                && written_digest != digest
                && results.is_valid_peer(heartbeat)
        });
        let lacks_space = self.apply_feed.get_sent_op() >= context.consensus.get_commit()
            && (self.disk_space.is_quorum_full() || !self.disk_space.has_disk_capacity(context));
        let lease = Duration::from_millis(context.config.checkpoint_lease_ms);
        let has_timed_out = self
            .checkpoints
            .find_written_time()
            .is_some_and(|time| context.get_now() - time >= lease);
        // No digest follows the next `Checkpoint` entry.
        let is_blocking =
            self.apply_feed.is_waiting_for_checkpoint() || self.is_apply_out_of_memory();
        let head_op = context.consensus.get_head().op;
        let mut later_logs =
            context.peers.iter_linked().filter(|(_, peer)| peer.commit > head_op).peekable();
        let is_trimmed =
            later_logs.peek().is_some() && later_logs.all(|(_, peer)| peer.trimmed_op > head_op);
        (is_blocking || is_trimmed || lacks_space || has_timed_out)
            && !self.is_save_refused()
            && !is_opposed
    }

    /// Returns whether a written checkpoint is saved only with its digest, however long that takes.
    pub(in crate::replica::state) fn is_save_refused(&self) -> bool {
        let results = &self.results;
        self.checkpoints.find_uncompared().is_some()
            && (results.is_refuted() || results.is_superseded() || results.has_foreign_results())
    }

    /// Iterates over the linked peers that serve clients, and have verified their results at `op`.
    fn iter_verified_peers<'a>(
        &'a self,
        context: &'a StepContext,
        op: OpNumber,
    ) -> impl Iterator<Item = &'a ResultReport> + Clone {
        (context.peers.iter_linked())
            .filter(|(_, heartbeat)| self.results.is_valid_peer(heartbeat))
            .map(|(_, heartbeat)| &heartbeat.results)
            .filter(move |report| !report.is_replaying && report.verified_op >= op)
    }

    fn choose_remedy(&self, context: &StepContext, op: OpNumber) -> Remedy {
        let (results, mut peers) = (&self.results, self.iter_verified_peers(context, op));
        if !context.config.checks_replay {
            Remedy::Stop
        } else if peers.clone().next().is_none()
            || results.is_superseded()
            || results.choice_op.is_some()
        {
            Remedy::Wait
        } else if results.is_replaying
            && peers.any(|peer| peer.executable == results.executable && peer.restored_op >= op)
        {
            Remedy::Fetch
        } else {
            Remedy::Stop
        }
    }

    /// Returns the lowest op of a peer's checkpoint that must replace this state.
    pub(in crate::replica::state) fn find_replacement_op(
        &self,
        context: &StepContext,
    ) -> Option<OpNumber> {
        if self.results.is_superseded() && self.results.choice_op.is_none() {
            return Some(self.results.latest_kept_op);
        }
        if let Some(op) = self.results.lineage.refutation.map(|refutation| refutation.get_last_op())
        {
            return matches!(self.choose_remedy(context, op), Remedy::Fetch).then_some(op);
        }
        let (checkpoint, digest) = self.checkpoints.find_uncompared()?;
        // A copy would confirm the uncertified checkpoint of a peer that awaits this replica's result. Before
        // this replica has joined, a heartbeat may be that of the peer's previous process.
        let has_source = context.peers.iter_linked().any(|(_, peer)| {
            peer.checkpoint.head.op > checkpoint.head.op
                && (!peer.results.is_checkpoint_uncertified
                    || !peer.results.is_replaying && self.results.joined.is_some())
        });
        (has_source
            && self.apply_feed.is_waiting_for_checkpoint()
            && self.results.find_uncertified_checkpoint().is_some()
            && !self.may_save_uncertified(context, &checkpoint, digest))
        .then_some(checkpoint.head.op + 1)
    }

    /// A refuted replica stops once its heartbeats have announced that for a suspicion timeout.
    fn stop_if_refuted(&mut self, context: &StepContext, actions: &mut Actions) {
        let Some(divergence) = self.results.lineage.refutation.filter(|refutation| {
            !self.state_transfer.is_active()
                && matches!(self.choose_remedy(context, refutation.get_last_op()), Remedy::Stop)
        }) else {
            return self.results.stop_at = None;
        };
        let now = context.get_now();
        if now < *self.results.stop_at.get_or_insert(now + context.peers.get_timeout()) {
            return;
        }
        let (event, error) = if self.results.is_replaying {
            let (first_op, last_op) = (divergence.get_first_op(), divergence.get_last_op());
            let has_other_replies = divergence.is_in_replies();
            (
                TraceEvent::RefusedReplay,
                ReplayMismatch { first_op, last_op, has_other_replies }.into(),
            )
        } else {
            (TraceEvent::Diverged, FatalError::Diverged(divergence))
        };
        actions.trace_event(event);
        actions.push_back(Action::Stop(error));
    }

    /// Makes this replica's state the one that all others adopt, from its next checkpoint on.
    pub(in crate::replica) fn keep_own_state(&mut self, context: &StepContext) -> OperatorResult {
        let (replica, results) = (context.id, &self.results);
        if let Some(refutation) = results.lineage.refutation
            && results.choice_op.is_none()
            && self.iter_verified_peers(context, refutation.get_last_op()).next().is_some()
        {
            return Err(OperatorError::OutvotedState { replica });
        }
        // A refuted peer has stopped, and may be unable to reproduce the log even on an erased disk.
        let has_peer_dispute = context.peers.iter_last_heartbeats().any(|(_, heartbeat)| {
            let ResultReport { kept_op, refuted_op, is_disputed, .. } = heartbeat.results;
            kept_op >= results.latest_kept_op && (is_disputed || refuted_op > OpNumber(0))
        });
        let is_replay_blocked = results.is_replaying
            && self.iter_verified_peers(context, OpNumber(0)).next().is_none()
            && self.find_uncompared_op(context).is_some();
        if results.can_serve_requests()
            && results.choice_op.is_none()
            && !(has_peer_dispute || is_replay_blocked)
        {
            // The command is repeated until the choice is complete.
            return match results.chosen_checkpoint {
                Some(checkpoint) => Ok(OperatorReply::KeepState { op: checkpoint.head.op }),
                None => Err(OperatorError::NoDivergence { replica }),
            };
        }
        let divergence_op = results.find_divergence().map(|divergence| divergence.get_last_op());
        // Peers that have the same choice would not adopt it again.
        let min_op = divergence_op.unwrap_or_default().max(results.latest_kept_op + 1);
        Err(OperatorError::CheckpointRequired {
            replica,
            min_op: *self.results.choice_op.get_or_insert(min_op),
        })
    }

    /// Announces each checkpoint that was saved for the operator's choice, so that a primary whose executor waits at an
    /// earlier one can continue.
    fn complete_choice(&mut self, context: &StepContext, actions: &mut Actions) {
        let (results, saved) = (&mut self.results, context.consensus.get_log().get_checkpoint());
        let (Some(min_op), op) = (results.choice_op, saved.head.op) else { return };
        if results.chosen_checkpoint == Some(*saved) && op > results.latest_kept_op {
            results.adopt_kept_state(saved, op);
            actions.trace_event(TraceEvent::KeptState);
            actions.request_heartbeat();
        }
        if results.record.kept_op >= min_op && !results.is_replaying && !results.is_refuted() {
            results.choice_op = None;
        }
    }
}
