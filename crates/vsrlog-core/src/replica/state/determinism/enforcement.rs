//! What a replica does about its verdict: it saves it, stops, or obeys an operator.

use vsrlog_format::message::{ExecutableState, Heartbeat};
use vsrlog_format::operator::{OperatorError, OperatorReply, OperatorResult};
use vsrlog_format::types::{OpNumber, ReplicaId, ReplicaSet};
use vsrlog_format::verdict::Verdict;

use crate::replica::WaitReason;
use crate::replica::action::{Action, Actions, FatalError, TraceEvent};
use crate::replica::context::StepContext;
use crate::replica::state::StateManager;
use crate::replica::state::determinism::Determinism;

impl Determinism {
    /// Returns why this replica refuses requests or reads because of its state.
    pub(in crate::replica) fn find_divergence_wait(&self) -> Option<WaitReason> {
        if self.must_stop {
            Some(WaitReason::Stopped)
        } else if self.is_superseded() {
            Some(WaitReason::KeptState { op: self.latest_kept_op })
        } else if let Some(op) = self.find_check_op() {
            Some(WaitReason::Outvoted { op })
        } else {
            (!self.can_serve_requests()).then_some(WaitReason::Diverged)
        }
    }
}

/// Returns whether erased voters may have completed a quorum with this replica's checkpoint at `op`, and no member can
/// compare it any more. The other voters lack it, and a changed executable saves no checkpoint on its way there.
fn is_confirmation_erased(context: &StepContext, op: OpNumber) -> bool {
    let select_peers = |state| -> ReplicaSet {
        (context.peers.iter_last_heartbeats())
            .filter(|(_, heartbeat)| heartbeat.replay.executable == state)
            .map(|(id, _)| id)
            .collect()
    };
    let erased = select_peers(ExecutableState::Erased);
    let changed = select_peers(ExecutableState::Changed);
    let membership = context.consensus.get_membership();
    let is_unable = |id| id == context.id || erased.contains(id) || changed.contains(id);
    membership.count_voters(erased.iter()) > 0
        && membership.compute_weight(erased.iter().chain([context.id]))
            >= membership.get_replication_quorum()
        && membership.get_voters().iter().all(is_unable)
        && context.peers.iter_last_heartbeats().all(|(_, peer)| peer.checkpoint.head.op < op)
}

impl StateManager {
    /// Compares the results in `heartbeat`, which may be this replica's own, with those of others.
    pub(in crate::replica) fn compare_results(
        &mut self,
        context: &StepContext,
        sender: ReplicaId,
        heartbeat: &Heartbeat,
    ) {
        if sender == context.id {
            self.determinism.expire_peer_disputes(heartbeat.heard);
        }
        if let Some(op) = self.replay_check.update_majority_op(context, sender, heartbeat) {
            self.determinism.majority_op = op;
        }
        self.determinism.contested_executable = self.replay_check.find_contested_executable();
        if let Some(op) = self.determinism.find_pending_unrecorded_op()
            && is_confirmation_erased(context, op)
        {
            self.determinism.confirmed_op = self.determinism.confirmed_op.and(Some(op));
        }
        let saved = (
            context.consensus.get_log().get_checkpoint().manifest,
            self.checkpoints.get_checkpoint_digest(context),
        );
        self.determinism.record_heartbeat(
            sender,
            heartbeat,
            saved,
            context.consensus.get_membership(),
        );
    }

    /// Returns whether the verdict or the record of the executable has changed, so that the superblock must be saved.
    pub(in crate::replica) fn poll_verdict_change(&mut self) -> bool {
        let has_changed = self.determinism.poll_unsaved_change();
        // The next boot must compute the replies of the majority, and not those of this one.
        if has_changed && self.determinism.is_outvoted() {
            self.reply_marks.stored = Default::default();
        }
        let stored = self.reply_marks.executable;
        self.reply_marks.executable = self.replay_check.derive_record(stored);
        has_changed || self.reply_marks.executable != stored
    }

    /// An outvoted replica stops once its verdict is synced, and its heartbeats have announced it for a suspicion
    /// timeout. Its peers may need it to end their dispute.
    pub(in crate::replica) fn stop_if_outvoted(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
    ) {
        if let Some(Verdict::Outvoted { divergence, .. }) = self.determinism.verdict
            && self.determinism.must_stop
        {
            let (now, timeout) = (context.get_now(), context.peers.get_timeout());
            if now >= *self.determinism.stop_at.get_or_insert(now + timeout)
                && context.consensus.get_log().is_state_synced()
            {
                actions.trace_event(TraceEvent::Diverged);
                actions.push_back(Action::Stop(FatalError::Diverged(divergence)));
            }
        }
    }

    /// Makes this replica's state the one that all others adopt.
    pub(in crate::replica) fn keep_own_state(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
    ) -> OperatorResult {
        let (replica, saved, determinism) =
            (context.id, context.consensus.get_log().get_checkpoint(), &self.determinism);
        let op = saved.head.op;
        if determinism.is_outvoted() {
            return Err(OperatorError::OutvotedState { replica });
        }
        let has_peer_dispute = context.peers.iter_linked().any(|(_, heartbeat)| {
            determinism.is_usable_source(heartbeat) && heartbeat.verdict.find_verdict().is_some()
        });
        if determinism.find_divergence().is_none()
            && !determinism.is_superseded()
            && !has_peer_dispute
        {
            // The command may be a repetition.
            return match determinism.kept_op {
                kept_op if kept_op == op && op.0 > 0 => Ok(OperatorReply::KeepState { op }),
                _ => Err(OperatorError::NoDivergence { replica }),
            };
        }
        // Peers that have the same choice would not adopt it again.
        let min_op = (determinism
            .find_divergence()
            .map(|divergence| divergence.get_last_op())
            .unwrap_or_default())
        .max(determinism.latest_kept_op)
        .max(determinism.kept_op + 1);
        if op < min_op
            || !determinism.own_manifests.contains(&saved.manifest)
            || !context.consensus.get_log().is_complete()
            || self.checkpoints.is_installing()
            || self.state_transfer.is_active()
        {
            return Err(OperatorError::CheckpointRequired { replica, min_op });
        }
        actions.trace_event(TraceEvent::KeptState);
        self.determinism.adopt_kept_state(op);
        Ok(OperatorReply::KeepState { op })
    }
}
