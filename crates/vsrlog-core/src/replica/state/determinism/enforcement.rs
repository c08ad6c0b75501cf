//! What a replica does about its verdict: it saves it, refuses clients, stops, or obeys an operator.

use bytes::Bytes;

use crate::executor::ExecutorCommand;
use crate::message::{Heartbeat, RejectionReason};
use crate::operator::{OperatorError, OperatorReply, OperatorResult};
use crate::replica::action::{Action, FatalError, TraceEvent};
use crate::replica::{Replica, WaitReason};
use crate::types::{ConnectionId, ReplicaId, SessionId};
use crate::verdict::Verdict;

impl Replica {
    /// Compares the results in `heartbeat`, which may be this replica's own, with those of others.
    pub(in crate::replica) fn compare_results(&mut self, sender: ReplicaId, heartbeat: &Heartbeat) {
        if sender == self.id {
            self.determinism.expire_peer_disputes(heartbeat.heard);
        }
        let saved =
            (self.consensus.get_log().get_checkpoint().manifest, self.get_checkpoint_digest());
        self.determinism.record_heartbeat(
            sender,
            heartbeat,
            saved,
            self.consensus.get_membership(),
        );
        self.advance_verdict();
    }

    /// Saves a changed verdict. An outvoted replica stops once that is synced, and its heartbeats have
    /// announced it for a suspicion timeout. Its peers may need it to end their dispute.
    pub(in crate::replica) fn advance_verdict(&mut self) {
        if self.determinism.poll_unsaved_change() {
            self.trace_event(TraceEvent::SavedVerdict);
            // The next boot must compute the replies of the majority, and not those of this one.
            if self.determinism.is_outvoted() {
                self.reply_marks.stored = Default::default();
            }
            self.save_state();
        }
        if let Some(Verdict::Outvoted { divergence, .. }) = self.determinism.verdict
            && self.determinism.must_stop
        {
            let (now, timeout) = (self.get_now(), self.peers.get_timeout());
            if now >= *self.determinism.stop_at.get_or_insert(now + timeout)
                && self.consensus.get_log().is_state_synced()
            {
                self.trace_event(TraceEvent::Diverged);
                self.actions.push_back(Action::Stop(FatalError::Diverged(divergence)));
            }
        }
    }

    /// Passes a read that holds a part of the read budget to the executor, unless the state may be wrong.
    pub(in crate::replica) fn execute_read(
        &mut self,
        connection: ConnectionId,
        read_id: u64,
        query: Bytes,
    ) {
        if self.determinism.can_serve_requests() {
            let command = ExecutorCommand::Read { connection, read_id, query };
            self.actions.push_back(Action::Execute(command));
        } else {
            self.read_budget.release_read(Some(connection), query.len());
            self.send_rejection(connection, RejectionReason::ReadDiverged, SessionId(0), read_id);
        }
    }

    /// Returns why this replica refuses requests or reads because of its state.
    pub(in crate::replica) fn find_divergence_wait(&self) -> Option<WaitReason> {
        if self.determinism.must_stop {
            Some(WaitReason::Stopped)
        } else if self.determinism.is_superseded() {
            Some(WaitReason::KeptState { op: self.determinism.latest_kept_op })
        } else if let Some(op) = self.determinism.find_check_op() {
            Some(WaitReason::Outvoted { op })
        } else {
            (!self.determinism.can_serve_requests()).then_some(WaitReason::Diverged)
        }
    }

    /// Makes this replica's state the one that all others adopt.
    pub(in crate::replica) fn keep_own_state(&mut self) -> OperatorResult {
        let (replica, saved, determinism) =
            (self.id, self.consensus.get_log().get_checkpoint(), &self.determinism);
        let op = saved.head.op;
        if determinism.is_outvoted() {
            return Err(OperatorError::OutvotedState { replica });
        }
        let has_peer_dispute = self.peers.iter_linked().any(|(_, heartbeat)| {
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
            || !self.consensus.get_log().is_complete()
            || self.checkpoints.is_installing()
            || self.state_transfer.is_active()
        {
            return Err(OperatorError::CheckpointRequired { replica, min_op });
        }
        self.trace_event(TraceEvent::KeptState);
        self.determinism.adopt_kept_state(op);
        Ok(OperatorReply::KeepState { op })
    }
}
