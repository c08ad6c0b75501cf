//! Decides who may accept a replay that no peer and no checkpoint confirms.
//!
//! Equal replies do not prove an equal state, so only the executable that has executed the requests may do that, or
//! one that the operator accepts. A changed one waits while a peer can still become its witness, and otherwise stops.
//!
//! An orderly shutdown can leave requests after its checkpoint, but only in too few logs to have been committed. They
//! have no earlier results. The replicas recognize them by reporting what their logs held at the boot.
//!
//! A replica's record does not show which executable ran while that replica was down. So beside a changed voter,
//! an unchanged one decides only if more than half of all voters are unchanged. A directory without a record, such as
//! a replaced disk, counts as neither.

use crate::config::ProtocolConfig;
use crate::message::{BootLog, Heartbeat, ReplayStage};
use crate::replica::action::FatalError;
use crate::replica::context::StepContext;
use crate::replica::state::replay_check::{ReplayDecision, ReplayInputs};
use crate::storage::StoredState;
use crate::types::OpNumber;

#[derive(Clone, Debug, Default)]
pub(super) struct ReplayConsent {
    /// Whether the directory records another executable, whose results this one is not known to keep.
    has_changed_executable: bool,
    /// Whether the directory records no executable.
    has_unknown_executable: bool,
    /// Whether the operator has accepted an op after the stored checkpoint. That includes the later ones, because
    /// requests commit even during a start that is refused.
    is_accepted: bool,
    /// The last op that this replica can have acknowledged before this boot.
    boot_head_op: OpNumber,
    /// The last replayed request up to `boot_head_op`.
    last_held_op: OpNumber,
}

/// How far a replay has come.
#[derive(Clone, Copy)]
pub(super) struct ReplayProgress {
    pub(super) joined_op: Option<OpNumber>,
    pub(super) last_request_op: OpNumber,
    pub(super) sent_op: OpNumber,
    pub(super) saved_op: OpNumber,
}

impl ReplayProgress {
    fn is_complete(self) -> bool {
        self.joined_op.is_some_and(|op| self.sent_op >= op)
    }
}

impl ReplayConsent {
    pub(super) fn new(stored: &StoredState, config: &ProtocolConfig) -> Self {
        // Releases before 0.2.0 record no executable, and take no checkpoint at a shutdown.
        let recorded_id = stored.durable_state.executable.id;
        let has_lost_data = stored.durable_state.is_empty;
        Self {
            has_changed_executable: ![0, config.executable_id].contains(&recorded_id)
                && !config.has_verified_logic,
            has_unknown_executable: recorded_id == 0,
            is_accepted: config.accepted_executable_op.max(config.accepted_replay_op)
                > stored.checkpoint.head.op.0,
            boot_head_op: if has_lost_data { OpNumber(u64::MAX) } else { stored.head.op },
            last_held_op: OpNumber(0),
        }
    }

    pub(super) fn has_changed_executable(&self) -> bool {
        self.has_changed_executable
    }

    /// Returns whether the executable has changed without the operator's consent. With it, the peers count this
    /// replica as unchanged, because it may need their checkpoints to finish its own check.
    pub(super) fn is_consent_missing(&self) -> bool {
        self.has_changed_executable && !self.is_accepted
    }

    pub(super) fn has_unknown_executable(&self) -> bool {
        self.has_unknown_executable
    }

    /// Records that the executor gets the requests at `descending_ops`.
    pub(super) fn record_requests(&mut self, mut descending_ops: impl Iterator<Item = OpNumber>) {
        if let Some(op) = descending_ops.find(|&op| op <= self.boot_head_op) {
            self.last_held_op = op;
        }
    }

    pub(super) fn describe_boot_log(&self, progress: ReplayProgress) -> BootLog {
        if self.last_held_op > progress.saved_op {
            BootLog::HasRequests
        } else if progress.is_complete() || progress.sent_op >= self.boot_head_op {
            BootLog::HasNoRequests
        } else {
            BootLog::Unknown
        }
    }

    /// Returns `acceptance`, which ends a comparison without a confirmation, or the decision that replaces it.
    pub(super) fn authorize_acceptance(
        &self,
        acceptance: ReplayDecision,
        progress: ReplayProgress,
        context: &StepContext,
        inputs: &ReplayInputs<'_>,
    ) -> ReplayDecision {
        let has_unchanged_majority = self.has_unchanged_majority(context);
        let mut finished_peers = (inputs.recent_heartbeats.iter())
            .filter(|heartbeat| heartbeat.replay.stage == ReplayStage::Finished);
        let is_trusted = !self.has_changed_executable
            && (has_unchanged_majority || finished_peers.clone().next().is_some());
        // The cluster then refuses clients, and the operator chooses the state.
        let has_dispute =
            inputs.recent_heartbeats.iter().any(|heartbeat| heartbeat.replay.has_divergence);
        let has_no_requests =
            progress.last_request_op <= progress.saved_op && inputs.written.is_some();
        if is_trusted
            || has_dispute
            || self.is_accepted
            || has_no_requests
            || !self.has_quorum_with(progress, context, |log| log != BootLog::HasNoRequests)
        {
            return acceptance;
        }
        let may_report_digest = |heartbeat: &&Heartbeat| {
            inputs.written.is_none_or(|(checkpoint, _)| {
                let op = checkpoint.head.op;
                heartbeat.checkpoint.head.op < op || inputs.max_quorum_saved_op >= op
            })
        };
        match progress.joined_op {
            Some(joined_op)
                if self.has_changed_executable
                    && !has_unchanged_majority
                    && !finished_peers.any(may_report_digest)
                    && progress.last_request_op > progress.saved_op
                    && self
                        .has_quorum_with(progress, context, |log| log == BootLog::HasRequests) =>
            {
                let last_op = joined_op.max(progress.last_request_op);
                ReplayDecision::Stop(FatalError::UncheckedReplay { last_op })
            }
            _ => ReplayDecision::Wait,
        }
    }

    /// Returns whether no voter is known to have a changed executable, or most voters are known to have none.
    fn has_unchanged_majority(&self, context: &StepContext) -> bool {
        let membership = context.consensus.get_membership();
        let count_voters = |is_changed: bool| {
            let peers = (context.peers.iter_last_heartbeats())
                .filter(|(_, heartbeat)| !heartbeat.replay.has_unknown_executable)
                .map(|(id, heartbeat)| (id, heartbeat.replay.has_changed_executable));
            let own = (context.id, self.has_changed_executable);
            let replicas = peers.chain((!self.has_unknown_executable).then_some(own));
            membership
                .count_voters(replicas.filter(|&(_, flag)| flag == is_changed).map(|(id, _)| id))
        };
        count_voters(true) == 0
            || 2 * count_voters(false) > membership.count_voters(membership.iter_replicas())
    }

    /// Returns whether the logs of a replication quorum satisfy `predicate`. A report counts only if it concerns the
    /// requests after the same checkpoint.
    fn has_quorum_with(
        &self,
        progress: ReplayProgress,
        context: &StepContext,
        predicate: impl Fn(BootLog) -> bool,
    ) -> bool {
        let peer_logs = context.iter_other_replicas().map(|id| {
            let report = context.peers.iter_last_heartbeats().find(|&(sender, heartbeat)| {
                sender == id && heartbeat.checkpoint.head.op == progress.saved_op
            });
            (id, report.map_or(BootLog::Unknown, |(_, heartbeat)| heartbeat.replay.boot_log))
        });
        let logs = peer_logs.chain([(context.id, self.describe_boot_log(progress))]);
        let membership = context.consensus.get_membership();
        membership.find_replicated_value(logs.map(|(id, log)| (id, predicate(log))))
    }
}
