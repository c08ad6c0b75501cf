//! Decides who may accept a replay that no peer and no checkpoint confirms.
//!
//! Equal replies do not prove an equal state, so only the executable that has executed the requests may do that, or
//! one that the operator accepts. A changed one waits while a peer can still become its witness, and otherwise stops.
//!
//! A replica's record does not show which executable ran while that replica was down. So an unchanged one needs more:
//! most voters report an unchanged record too, or it has stored that most voters ran its executable when its log
//! received the requests. A silent voter may be changed, and an erased one has no vote. A replica stores that it has
//! heard of another executable, because the disks that record that one can be erased later. For the same reason, an
//! erased replica stores which executable the voters record.
//!
//! An orderly shutdown can leave requests after its checkpoint, but only in too few logs to have been committed. They
//! have no earlier results. The replicas recognize them by reporting what their logs held at the boot. A rolled-back
//! disk omits a request from its report, so a stored checksum of the replies overrides those reports.

use vsrlog_format::message::{BootLog, ExecutableState, Heartbeat, ReplayStage};
use vsrlog_format::storage::{ExecutableRecord, StoredState};
use vsrlog_format::types::{OpNumber, ReplicaId, ReplicaSet};

use crate::config::ProtocolConfig;
use crate::replica::action::FatalError;
use crate::replica::context::StepContext;
use crate::replica::state::replay_check::{ReplayDecision, ReplayInputs};

/// Replaces the low bits of an executable if the voters record different ones, or one that they do not name.
const CONFLICTING_EXECUTABLES: u32 = ExecutableRecord::UNKNOWN_ID as u32;

#[derive(Clone, Debug, Default)]
pub(super) struct ReplayConsent {
    /// What the directory records about the running executable. It is never [`ExecutableState::Majority`].
    executable: ExecutableState,
    /// Whether the logic is verified, or the operator has accepted an op after the stored checkpoint. That includes
    /// the later ones, because requests commit even during a start that is refused.
    is_accepted: bool,
    /// See [`StoredState::get_majority_op`].
    majority_op: OpNumber,
    /// The members that have last finished a replay with the running executable.
    equal_members: ReplicaSet,
    /// The members that have last finished a replay with another one.
    other_members: ReplicaSet,
    /// See [`find_contested_executable`](vsrlog_format::verdict::VerdictRecord::find_contested_executable).
    contested_executable: Option<u32>,
    /// See [`ExecutableRecord::get_low_bits`].
    recorded_executable: u32,
    /// Whether this changed executable may have acknowledged requests for a voter that does not run the recorded one.
    is_record_outdated: bool,
    /// The op of the boot's checkpoint, if the stored checksum of the replies covers a request after it.
    executed_after_op: Option<OpNumber>,
    /// The last op that this replica can have acknowledged before this boot.
    boot_head_op: OpNumber,
    /// The last replayed request up to `boot_head_op`.
    last_held_op: OpNumber,
}

impl ProtocolConfig {
    /// Returns whether another executable may give other results for the same requests.
    pub(super) fn may_need_consent(&self) -> bool {
        self.checks_replay && !self.has_verified_logic
    }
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
        let executable = match stored.get_executable() {
            record if record.is_erased() => ExecutableState::Erased,
            // Releases before 0.2.0 record no executable, and take no checkpoint at a shutdown.
            ExecutableRecord { id, .. } if [0, config.executable_id].contains(&id) => {
                ExecutableState::Unchanged
            }
            _ if config.has_verified_logic => ExecutableState::Unchanged,
            _ => ExecutableState::Changed,
        };
        let has_lost_data = stored.durable_state.is_empty;
        Self {
            executable,
            is_accepted: config.has_verified_logic
                || config.accepted_executable_op.max(config.accepted_replay_op)
                    > stored.checkpoint.head.op.0,
            majority_op: stored.get_majority_op(),
            contested_executable: stored.durable_state.verdict.find_contested_executable(),
            recorded_executable: match config.may_need_consent() {
                true => stored.get_executable().get_low_bits(),
                false => 0,
            },
            executed_after_op: (stored.durable_state.reply_mark)
                .continues_checkpoint(&stored.checkpoint)
                .then_some(stored.checkpoint.head.op),
            boot_head_op: if has_lost_data { OpNumber(u64::MAX) } else { stored.head.op },
            ..Self::default()
        }
    }

    pub(super) fn has_changed_executable(&self) -> bool {
        self.executable == ExecutableState::Changed
    }

    pub(super) fn is_erased(&self) -> bool {
        self.executable == ExecutableState::Erased
    }

    pub(super) fn is_accepted(&self) -> bool {
        self.is_accepted
    }

    pub(super) fn find_contested_executable(&self) -> Option<u32> {
        self.contested_executable
    }

    /// Returns the record that replaces `stored` while the check has not finished.
    pub(super) fn derive_record(&self, stored: ExecutableRecord) -> ExecutableRecord {
        if self.is_erased() {
            ExecutableRecord::create_erased(self.recorded_executable)
        } else if self.is_record_outdated {
            ExecutableRecord { id: ExecutableRecord::UNKNOWN_ID, ..stored }
        } else {
            stored
        }
    }

    /// Returns the recorded executable for a heartbeat. The consent overrides it.
    pub(super) fn describe_recorded_executable(&self) -> u32 {
        if self.is_accepted { 0 } else { self.recorded_executable }
    }

    /// With the consent, the peers count a changed executable as unchanged, because it may need their checkpoints to
    /// finish its own check.
    pub(super) fn describe_executable(&self, progress: ReplayProgress) -> ExecutableState {
        let is_covered = self.majority_op >= progress.last_request_op.max(OpNumber(1));
        match self.executable {
            ExecutableState::Unchanged if is_covered => ExecutableState::Majority,
            ExecutableState::Changed if self.is_accepted => ExecutableState::Unchanged,
            executable => executable,
        }
    }

    /// Records the executable in `heartbeat`, which may be this replica's own. `is_finished` tells whether this replica
    /// has finished its check.
    pub(super) fn record_heartbeat(
        &mut self,
        context: &StepContext,
        sender: ReplicaId,
        heartbeat: &Heartbeat,
        is_finished: bool,
    ) {
        if !context.config.may_need_consent() {
            return;
        }
        let is_equal = heartbeat.verdict.has_executable(context.config.executable_id);
        // A verdict takes the field of the executable.
        let is_other = !is_equal && heartbeat.verdict.find_verdict().is_none();
        if heartbeat.replay.stage == ReplayStage::Finished {
            for (members, is_member) in
                [(&mut self.equal_members, is_equal), (&mut self.other_members, is_other)]
            {
                if is_member { members.insert(sender) } else { members.remove(sender) }
            }
        }
        let voters = context.consensus.get_membership().get_voters();
        let low_bits = context.config.executable_id as u32;
        if is_finished {
            let is_contested = !self.is_majority_executable(context)
                && self.other_members.iter().any(|id| voters.contains(id));
            self.contested_executable = is_contested.then_some(low_bits);
        } else if self.has_changed_executable() {
            self.is_record_outdated |= voters.contains(sender)
                && heartbeat.replay.stage == ReplayStage::Finished
                && ![0, self.recorded_executable]
                    .contains(&heartbeat.verdict.get_running_executable());
        } else if voters.contains(sender) {
            // Only the sender's record counts. An executable that has finished no replay has answered nothing.
            let records_other = match heartbeat.replay.executable {
                ExecutableState::Unchanged | ExecutableState::Majority => is_other,
                ExecutableState::Changed => is_equal,
                ExecutableState::Erased => false,
            };
            let is_inherited = heartbeat.verdict.find_contested_executable() == Some(low_bits);
            if records_other || is_inherited {
                self.contested_executable = Some(low_bits);
            }
            if self.is_erased() {
                let running_bits = heartbeat.verdict.get_running_executable();
                let peer_bits = match heartbeat.replay.stage {
                    // Release 0.2.0 names no executable.
                    _ if is_other && running_bits == 0 => CONFLICTING_EXECUTABLES,
                    // A finished check records the running executable.
                    ReplayStage::Finished => running_bits,
                    _ => heartbeat.verdict.get_recorded_executable(),
                };
                self.recorded_executable = match (self.recorded_executable, peer_bits) {
                    (0, bits) | (bits, 0) => bits,
                    (own_bits, _) if own_bits == peer_bits => own_bits,
                    _ => CONFLICTING_EXECUTABLES,
                };
            }
        }
    }

    /// Returns whether most voters are known to have finished their last replay with the running executable.
    pub(super) fn is_majority_executable(&self, context: &StepContext) -> bool {
        let membership = context.consensus.get_membership();
        2 * membership.count_voters(self.equal_members.iter())
            > membership.get_voters().count_replicas()
    }

    /// Records that the executor gets the requests at `descending_ops`.
    pub(super) fn record_requests(&mut self, mut descending_ops: impl Iterator<Item = OpNumber>) {
        if let Some(op) = descending_ops.find(|&op| op <= self.boot_head_op) {
            self.last_held_op = op;
        }
    }

    pub(super) fn describe_boot_log(&self, progress: ReplayProgress) -> BootLog {
        if self.executed_after_op == Some(progress.saved_op) {
            BootLog::HasExecutedRequests
        } else if self.last_held_op > progress.saved_op {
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
        let executable = self.describe_executable(progress);
        let voter_count = context.consensus.get_membership().get_voters().count_replicas();
        let erased_count = count_reports(&[ExecutableState::Erased], executable, context);
        let unchanged_states = [ExecutableState::Unchanged, ExecutableState::Majority];
        let unchanged_count = count_reports(&unchanged_states, executable, context);
        let is_contested = self.contested_executable == Some(context.config.executable_id as u32);
        // If no voter is changed or silent, no record of another executable is left.
        let is_only_executable = unchanged_count + erased_count == voter_count && !is_contested;
        let has_unchanged_majority = 2 * unchanged_count > voter_count;
        let may_peer_accept = has_unchanged_majority
            || is_only_executable
            || (inputs.recent_heartbeats.iter())
                .any(|heartbeat| heartbeat.replay.executable == ExecutableState::Majority);
        // A peer that may accept its own replay waits for the comparison at that later checkpoint.
        let is_compared_later = may_peer_accept
            && inputs.written.is_some_and(|(checkpoint, _)| {
                let mut heartbeats = inputs.recent_heartbeats.iter();
                heartbeats.any(|heartbeat| heartbeat.checkpoint.head.op > checkpoint.head.op)
            });
        let mut finished_peers = (inputs.recent_heartbeats.iter())
            .filter(|heartbeat| heartbeat.replay.stage == ReplayStage::Finished);
        // That peer had the evidence, and the results are compared with its own from now on.
        let has_finished_peer = finished_peers.clone().next().is_some();
        let are_requests_known = progress.is_complete() || inputs.written.is_some();
        let is_sole_record = is_only_executable && !self.is_other_executable_recorded(context);
        let is_trusted = match executable {
            ExecutableState::Majority if are_requests_known => true,
            ExecutableState::Majority | ExecutableState::Unchanged => {
                has_unchanged_majority || is_sole_record || has_finished_peer || is_compared_later
            }
            ExecutableState::Erased => {
                is_sole_record && unchanged_count == 0 || has_finished_peer || is_compared_later
            }
            ExecutableState::Changed => false,
        };
        // The cluster then refuses clients, and the operator chooses the state.
        let has_dispute =
            inputs.recent_heartbeats.iter().any(|heartbeat| heartbeat.replay.has_divergence);
        let has_no_requests =
            progress.last_request_op <= progress.saved_op && inputs.written.is_some();
        let may_have_committed = self
            .has_quorum_with(progress, context, |log| log != BootLog::HasNoRequests)
            || self
                .iter_boot_logs(progress, context)
                .any(|(_, log)| log == BootLog::HasExecutedRequests);
        if is_trusted || has_dispute || self.is_accepted || has_no_requests || !may_have_committed {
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
                if self.has_changed_executable()
                    && !may_peer_accept
                    && !finished_peers.any(may_report_digest)
                    && progress.last_request_op > progress.saved_op
                    && self.has_quorum_with(progress, context, |log| {
                        matches!(log, BootLog::HasRequests | BootLog::HasExecutedRequests)
                    }) =>
            {
                let last_op = joined_op.max(progress.last_request_op);
                ReplayDecision::Stop(FatalError::UncheckedReplay { last_op })
            }
            _ => ReplayDecision::Wait,
        }
    }

    /// Returns whether this directory or that of a voter records another executable than the running one.
    fn is_other_executable_recorded(&self, context: &StepContext) -> bool {
        let voters = context.consensus.get_membership().get_voters();
        let peers = (context.peers.iter_last_heartbeats())
            .filter(|&(id, _)| voters.contains(id))
            .map(|(_, heartbeat)| heartbeat.verdict.get_recorded_executable());
        (peers.chain([self.recorded_executable]))
            .any(|low_bits| ![0, context.config.executable_id as u32].contains(&low_bits))
    }

    /// Returns whether the logs of a replication quorum satisfy `predicate`.
    fn has_quorum_with(
        &self,
        progress: ReplayProgress,
        context: &StepContext,
        predicate: impl Fn(BootLog) -> bool,
    ) -> bool {
        let logs = self.iter_boot_logs(progress, context);
        let membership = context.consensus.get_membership();
        membership.find_replicated_value(logs.map(|(id, log)| (id, predicate(log))))
    }

    /// Iterates over each member's report. It counts only if it concerns the requests after the same checkpoint.
    fn iter_boot_logs(
        &self,
        progress: ReplayProgress,
        context: &StepContext,
    ) -> impl Iterator<Item = (ReplicaId, BootLog)> {
        let peer_logs = context.iter_other_replicas().map(move |id| {
            let report = context.peers.iter_last_heartbeats().find(|&(sender, heartbeat)| {
                sender == id && heartbeat.checkpoint.head.op == progress.saved_op
            });
            (id, report.map_or(BootLog::Unknown, |(_, heartbeat)| heartbeat.replay.boot_log))
        });
        peer_logs.chain([(context.id, self.describe_boot_log(progress))])
    }
}

/// Counts the voters that report one of `states`. `own` is the report of this replica.
fn count_reports(states: &[ExecutableState], own: ExecutableState, context: &StepContext) -> usize {
    let peers = (context.peers.iter_last_heartbeats())
        .map(|(id, heartbeat)| (id, heartbeat.replay.executable));
    let reports = peers.chain([(context.id, own)]).filter(|(_, state)| states.contains(state));
    context.consensus.get_membership().count_voters(reports.map(|(id, _)| id))
}
