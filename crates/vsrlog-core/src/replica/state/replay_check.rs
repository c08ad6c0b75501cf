//! Decides whether a replay of the log has given the earlier results.
//!
//! A new binary with other logic would rewrite acknowledged state when it applies the requests after its
//! checkpoint again. Until the check has finished, the replica therefore answers no client, reports no
//! results to `determinism`, and saves a checkpoint only after a comparison. A failed check thus leaves
//! nothing on the disk or at a peer, and the previous binary starts again.
//!
//! There are two kinds of evidence. The superblock has a recent checksum of this replica's own replies.
//! And a *witness*, which is a peer that joined the cluster earlier, can capture its state at the same op.
//!
//! **The invariant.** A replica answers from a state, saves it or lets it replace another only with evidence from the
//! disks of a quorum, or with the operator's consent. For a stored checkpoint, a quorum has it, or a replica has stored
//! that a quorum had it. For the requests after it, a peer has an equal later checkpoint, or `replay_consent` shows that
//! this executable gave the earlier results. A silent or erased peer is no evidence. A timeout ends only the wait for a
//! comparison, after which `replay_consent` still decides.
//!
//! Bytes from a process that has ended may differ only in their encoding. If a confirmed checkpoint covers
//! such a difference, the replica discards its replay and fetches one. An unconfirmed one may be wrong
//! itself, so it then waits or stops. `journal/replay-check.md` has the alternatives.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use vsrlog_checkpoint::checkpoint::CheckpointDescriptor;
use vsrlog_format::message::{
    CheckpointOrigin, Heartbeat, RecoveryState, ReplayReport, ReplayStage, ReplyMark,
};
use vsrlog_format::storage::{ExecutableRecord, StoredReplyMark, StoredState};
use vsrlog_format::types::{Instant, OpNumber, ReplicaId};

use crate::config::ProtocolConfig;
use crate::replica::action::FatalError;
use crate::replica::context::StepContext;
use crate::replica::state::replay_consent::{ReplayConsent, ReplayProgress};

/// The number of its latest checkpoints about which a process answers its peers.
const MAX_RECORDED_CHECKPOINTS: usize = 4096;

/// A replay of the log has given other results than the earlier execution.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the replay of ops {first_op} to {last_op} gives {}; the data directory is intact, so start the \
     previous binary. A change of logic needs a new state machine version, a new field with a nonempty \
     default needs skip_serializing_if, and another encoding an \
     orderly shutdown of all replicas. If the binary is unchanged, the state machine is not \
     deterministic; protocol.accepted_replay_op = {last_op} accepts the new results",
    if *.has_other_replies { "other replies than before the restart" } else { "another state than the running replicas have" }
)]
#[non_exhaustive]
pub struct ReplayMismatch {
    /// The first op that may differ.
    pub first_op: OpNumber,
    /// The op at which the results were compared.
    pub last_op: OpNumber,
    /// Whether the replies differ from this replica's own. Otherwise the checkpoint differs from its peers'.
    pub has_other_replies: bool,
}

/// Returns whether the sender of `heartbeat` has finished its replay, and can be expected to save the next checkpoint.
pub(super) fn can_capture_state(heartbeat: &Heartbeat) -> bool {
    heartbeat.replay.stage == ReplayStage::Finished
        && heartbeat.recovery_state == RecoveryState::Verified
        && heartbeat.has_space
        && !heartbeat.is_lagging
        && !heartbeat.is_disk_stalled
}

/// What the check reads of the replica.
pub(super) struct ReplayInputs<'a> {
    pub(super) now: Instant,
    pub(super) config: &'a ProtocolConfig,
    pub(super) witness_timeout: Duration,
    /// The last heartbeat of each peer, and those of them that are younger than `witness_timeout`.
    pub(super) last_heartbeats: Vec<&'a Heartbeat>,
    pub(super) recent_heartbeats: Vec<&'a Heartbeat>,
    pub(super) peer_count: usize,
    /// Whether the replica is in a view that can commit.
    pub(super) has_quorum: bool,
    /// The commit number in such a view, once it includes every op that committed before this boot.
    pub(super) verified_commit: Option<OpNumber>,
    pub(super) sent_op: OpNumber,
    pub(super) saved_op: OpNumber,
    /// The op of this replica's last checkpoint that its peers have confirmed.
    pub(super) own_confirmed_op: OpNumber,
    /// The bounds of the highest op that the checkpoints of a replication quorum cover.
    pub(super) min_quorum_saved_op: OpNumber,
    pub(super) max_quorum_saved_op: OpNumber,
    /// The upper bound of a confirmed op. A majority of the members also confirms a checkpoint, and with uneven zones
    /// or standbys it need not include a replication quorum.
    pub(super) max_confirmed_op: OpNumber,
    /// The checkpoint that is written and not saved, and its digest.
    pub(super) written: Option<(CheckpointDescriptor, u64)>,
    pub(super) is_transferring: bool,
    /// Whether the executor gets no entry after `sent_op` until a checkpoint has freed memory.
    pub(super) is_out_of_memory: bool,
    /// Whether another executable stored the checksum of the replies.
    pub(super) has_executable_changed: bool,
}

impl ReplayInputs<'_> {
    /// Returns the highest op of a checkpoint that a quorum has, or has had. A stored confirmation does not count if
    /// the members' directories refute it.
    fn find_confirmed_op(&self) -> OpNumber {
        let peer_ops = (self.last_heartbeats.iter())
            .map(|heartbeat| (heartbeat.checkpoint.head.op, get_confirmed_op(heartbeat)));
        (peer_ops.chain([(self.saved_op, self.own_confirmed_op)]))
            .filter(|&(op, confirmed_op)| op <= confirmed_op.min(self.max_confirmed_op))
            .fold(self.min_quorum_saved_op, |max_op, (op, _)| max_op.max(op))
    }

    /// Returns whether a peer answers clients from a state that descends from a confirmed checkpoint at `op` or later.
    /// Its latest checkpoint may remain unconfirmed until this replica is ready.
    fn is_served_by_peer(&self, op: OpNumber) -> bool {
        op <= self.max_confirmed_op
            && self.recent_heartbeats.iter().any(|heartbeat| {
                heartbeat.replay.stage == ReplayStage::Finished && get_confirmed_op(heartbeat) >= op
            })
    }

    /// Returns whether a running peer lacks entries between its checkpoint and `op`.
    fn is_peer_unable_to_replay(&self, op: OpNumber) -> bool {
        self.recent_heartbeats.iter().any(|heartbeat| {
            let saved_op = heartbeat.checkpoint.head.op;
            saved_op < op && (heartbeat.commit < op || heartbeat.trimmed_op > saved_op)
        })
    }

    /// Returns whether the peers that have yet to save a checkpoint at `op` all have full disks. Only a replica that
    /// answers can receive the deletion that frees them, so verified logic or the consent then ends the wait.
    fn is_confirmation_out_of_space(&self, op: OpNumber) -> bool {
        let mut pending =
            self.recent_heartbeats.iter().filter(|heartbeat| heartbeat.checkpoint.head.op < op);
        pending.clone().next().is_some() && pending.all(|heartbeat| heartbeat.is_disk_full())
    }
}

/// Returns the op of the last confirmed checkpoint of the sender of `heartbeat`. Release 0.2.0 reports none, so its
/// checkpoint counts once it answers clients.
pub(super) fn get_confirmed_op(heartbeat: &Heartbeat) -> OpNumber {
    let is_serving = heartbeat.replay.stage == ReplayStage::Finished
        && heartbeat.verdict.find_verdict().is_none();
    let presumed_op = is_serving.then_some(heartbeat.checkpoint.head.op);
    heartbeat.verdict.find_confirmed_op().or(presumed_op).unwrap_or_default()
}

/// What the replica does next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum ReplayDecision {
    Wait,
    /// Save the written checkpoint.
    Save {
        is_confirmed: bool,
    },
    /// Answer clients.
    Finish {
        is_confirmed: bool,
    },
    /// Replace the state with a peer's checkpoint at this op or a later one.
    Fetch(OpNumber),
    Stop(FatalError),
}

#[derive(Clone, Copy, Debug, Default)]
struct CheckpointRecord {
    op: OpNumber,
    hash: u64,
    origin: CheckpointOrigin,
}

impl CheckpointRecord {
    fn new(op: OpNumber, hash: u64, is_captured: bool, joined_op: OpNumber) -> Self {
        let origin = match is_captured && (OpNumber(1)..op).contains(&joined_op) {
            true => CheckpointOrigin::Captured,
            false => CheckpointOrigin::Inherited,
        };
        Self { op, hash, origin }
    }

    /// Returns what `heartbeat` says about the sender's checkpoint at `op`.
    fn find_in(heartbeat: &Heartbeat, op: OpNumber) -> Option<Self> {
        let Heartbeat { checkpoint, is_checkpoint_captured, replay, .. } = heartbeat;
        if checkpoint.head.op == op {
            return Some(Self::new(
                op,
                heartbeat.checkpoint_digest,
                *is_checkpoint_captured,
                replay.joined_op,
            ));
        }
        (replay.echo_op == op).then_some(Self {
            op,
            hash: replay.echo_hash,
            origin: replay.echo_origin,
        })
    }
}

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct ReplayCheck {
    stage: ReplayStage,
    /// The checksum of the previous process.
    expected_mark: Option<ReplyMark>,
    /// Later ops are new requests, whose results `determinism` compares.
    joined_op: Option<OpNumber>,
    boot_checkpoint_op: OpNumber,
    /// The last replayed request since the last restore.
    last_request_op: OpNumber,
    /// The last time at which a witness was heard, or its silence proved nothing.
    witness_heard_at: Option<Instant>,
    /// When the replies were found to differ, or the first checkpoint since the last confirmed one was written.
    waiting_since: Option<Instant>,
    /// The op of the last [`ReplayDecision::Fetch`] while that decision holds, and the last confirmed op.
    required_ops: Option<RangeInclusive<OpNumber>>,
    /// The checkpoints that this process has saved or restored, the latest first.
    records: VecDeque<CheckpointRecord>,
    consent: ReplayConsent,
}

impl ReplayCheck {
    pub(in crate::replica) fn new(stored: &StoredState, config: &ProtocolConfig) -> Self {
        let mark @ StoredReplyMark { op, checksum, .. } = stored.durable_state.reply_mark;
        // The checksum continues that of a checkpoint, and a transfer may have replaced that one.
        let is_valid = mark.continues_checkpoint(&stored.checkpoint)
            && op > OpNumber(config.accepted_replay_op)
            && op <= stored.head.op;
        let stage = match (config.checks_replay, is_valid) {
            (false, _) => ReplayStage::Finished,
            (true, true) => ReplayStage::CheckingReplies,
            (true, false) => ReplayStage::CheckingState,
        };
        let expected_mark = is_valid.then_some(ReplyMark { op, checksum });
        Self {
            stage,
            expected_mark,
            boot_checkpoint_op: stored.checkpoint.head.op,
            consent: ReplayConsent::new(stored, config),
            ..Self::default()
        }
    }

    pub(in crate::replica) fn is_finished(&self) -> bool {
        self.stage == ReplayStage::Finished
    }

    pub(super) fn is_erased(&self) -> bool {
        self.consent.is_erased()
    }

    pub(super) fn find_contested_executable(&self) -> Option<u32> {
        self.consent.find_contested_executable()
    }

    pub(super) fn derive_record(&self, stored: ExecutableRecord) -> ExecutableRecord {
        if self.is_finished() { stored } else { self.consent.derive_record(stored) }
    }

    pub(super) fn describe_recorded_executable(&self) -> u32 {
        if self.is_finished() { 0 } else { self.consent.describe_recorded_executable() }
    }

    /// Records the executable in `heartbeat`, which may be this replica's own. Once the check has finished, returns
    /// the [majority op](vsrlog_format::verdict::VerdictRecord::get_majority_op) to store.
    pub(super) fn update_majority_op(
        &mut self,
        context: &StepContext,
        sender: ReplicaId,
        heartbeat: &Heartbeat,
    ) -> Option<OpNumber> {
        self.consent.record_heartbeat(context, sender, heartbeat, self.is_finished());
        let op = if self.consent.is_majority_executable(context) { u64::MAX } else { 0 };
        self.is_finished().then_some(OpNumber(op))
    }

    pub(super) fn finish_check(&mut self) {
        (self.stage, self.required_ops) = (ReplayStage::Finished, None);
    }

    /// Returns the op at which a batch of the executor must end, so that it reports its checksum there.
    pub(super) fn find_mark_op(&self) -> Option<OpNumber> {
        self.expected_mark
            .filter(|_| self.stage == ReplayStage::CheckingReplies)
            .map(|mark| mark.op)
    }

    /// Returns the lowest op of a peer's checkpoint that would replace the replay.
    pub(super) fn find_required_op(&self) -> Option<OpNumber> {
        self.required_ops.as_ref().map(|ops| *ops.start())
    }

    /// Returns whether a peer's checkpoint at `op` would replace the replay, and is confirmed.
    pub(super) fn is_confirmed_replacement(&self, op: OpNumber) -> bool {
        self.required_ops.as_ref().is_some_and(|ops| ops.contains(&op))
    }

    /// Records that the executor gets the requests at `descending_ops`.
    pub(super) fn record_requests(
        &mut self,
        descending_ops: impl Iterator<Item = OpNumber> + Clone,
    ) {
        if !self.is_finished() {
            let joined_op = self.joined_op;
            let replayed_ops =
                descending_ops.filter(|&op| joined_op.is_none_or(|joined_op| op <= joined_op));
            self.last_request_op = replayed_ops.clone().next().unwrap_or(self.last_request_op);
            self.consent.record_requests(replayed_ops);
        }
    }

    pub(super) fn record_applied(&mut self, mark: ReplyMark, now: Instant) {
        if self.find_mark_op() == Some(mark.op) {
            (self.stage, self.waiting_since) = match self.expected_mark == Some(mark) {
                true => (ReplayStage::CheckingState, None),
                false => (ReplayStage::RepliesDiffer, Some(now)),
            };
        }
    }

    pub(super) fn record_restore(&mut self) {
        (self.last_request_op, self.waiting_since, self.required_ops) = Default::default();
    }

    /// Records that a peer's checkpoint replaces the state whose replies the stored checksum covers.
    pub(super) fn record_transfer(&mut self) {
        if !self.is_finished() {
            (self.stage, self.expected_mark) = (ReplayStage::CheckingState, None);
        }
    }

    pub(super) fn record_checkpoint(&mut self, op: OpNumber, digest: u64, is_captured: bool) {
        self.records.truncate(MAX_RECORDED_CHECKPOINTS - 1);
        let joined_op = self.joined_op.unwrap_or_default();
        self.records.push_front(CheckpointRecord::new(op, digest, is_captured, joined_op));
    }

    /// Returns the request after which the comparison needs a checkpoint. A replica asks only at the end
    /// of its replay, so that one that fails earlier causes no work for its peers.
    pub(super) fn find_uncaptured_op(&self, sent_op: OpNumber) -> Option<OpNumber> {
        let is_needed = self.stage == ReplayStage::CheckingState
            && self.witness_heard_at.is_some()
            && self.joined_op.is_some_and(|op| sent_op >= op);
        is_needed.then_some(self.last_request_op)
    }

    fn get_progress(&self, sent_op: OpNumber, saved_op: OpNumber) -> ReplayProgress {
        let Self { joined_op, last_request_op, .. } = *self;
        ReplayProgress { joined_op, last_request_op, sent_op, saved_op }
    }

    pub(super) fn create_report(&self, sent_op: OpNumber, saved_op: OpNumber) -> ReplayReport {
        let joined_op = self.joined_op.unwrap_or_default();
        let mut report = ReplayReport { joined_op, stage: self.stage, ..ReplayReport::default() };
        if !self.is_finished() {
            let progress = self.get_progress(sent_op, saved_op);
            report.executable = self.consent.describe_executable(progress);
            report.boot_log = self.consent.describe_boot_log(progress);
        }
        report
    }

    /// Adds to `report` the answer to the last heartbeat of its `receiver`.
    pub(in crate::replica) fn add_echo(
        &self,
        report: ReplayReport,
        receiver: Option<&Heartbeat>,
    ) -> ReplayReport {
        let echo_op = receiver.map(|heartbeat| heartbeat.replay.compared_op).unwrap_or_default();
        // The answer about a later op is still to come.
        if echo_op == OpNumber(0) || self.records.front().is_none_or(|record| record.op < echo_op) {
            return report;
        }
        let record =
            self.records.iter().find(|record| record.op == echo_op).copied().unwrap_or_default();
        ReplayReport { echo_op, echo_hash: record.hash, echo_origin: record.origin, ..report }
    }

    pub(super) fn decide_step(
        &mut self,
        context: &StepContext,
        inputs: &ReplayInputs<'_>,
    ) -> ReplayDecision {
        assert!(!self.is_finished());
        let mark_op = self.expected_mark.unwrap_or_default().op;
        self.joined_op = self.joined_op.or(inputs.verified_commit.map(|op| op.max(mark_op)));
        let has_witness =
            inputs.recent_heartbeats.iter().any(|heartbeat| self.is_witness(heartbeat));
        if has_witness || self.witness_heard_at.is_some() && !inputs.has_quorum {
            self.witness_heard_at = Some(inputs.now);
        }
        let decision = match (self.stage, inputs.written) {
            (ReplayStage::RepliesDiffer, _) => self.evaluate_other_replies(inputs),
            (_, Some((checkpoint, digest))) => {
                self.evaluate_checkpoint(&checkpoint, digest, inputs)
            }
            (ReplayStage::CheckingState, None) => self.evaluate_state(inputs),
            _ => ReplayDecision::Wait,
        };
        self.required_ops = match decision {
            ReplayDecision::Fetch(op) => Some(op..=inputs.find_confirmed_op()),
            _ => None,
        };
        match decision {
            ReplayDecision::Save { is_confirmed: false }
            | ReplayDecision::Finish { is_confirmed: false } => {
                let progress = self.get_progress(inputs.sent_op, inputs.saved_op);
                self.consent.authorize_acceptance(decision, progress, context, inputs)
            }
            _ => decision,
        }
    }

    /// Returns whether the sender of `heartbeat` has answered from the replayed state, and can capture it. For a changed
    /// executable or an erased directory, it suffices that the sender has accepted its own replay.
    fn is_witness(&self, heartbeat: &Heartbeat) -> bool {
        can_capture_state(heartbeat)
            && (self.consent.has_changed_executable()
                || self.consent.is_erased()
                || self.joined_op.is_none_or(|op| heartbeat.replay.joined_op < op))
    }

    /// Returns whether the cluster runs without a witness. A replica that is cut off cannot know that.
    fn lacks_witness(&self, inputs: &ReplayInputs<'_>) -> bool {
        let silence = inputs.now - self.witness_heard_at.unwrap_or_default();
        let has_heard_all = inputs.recent_heartbeats.len() >= inputs.peer_count;
        inputs.has_quorum
            && (silence >= inputs.witness_timeout
                || has_heard_all && self.witness_heard_at.is_none())
    }

    /// Returns whether nothing more can be learned about this replay. A replica that has matched no checksum
    /// of its own depends on those of its peers, which probably run the same binary.
    fn lacks_evidence(&self, inputs: &ReplayInputs<'_>) -> bool {
        let has_stage = |heartbeats: &[&Heartbeat], stage| {
            heartbeats.iter().any(|heartbeat| heartbeat.replay.stage == stage)
        };
        let awaits_peer = has_stage(&inputs.recent_heartbeats, ReplayStage::CheckingReplies)
            && inputs.now - Instant(0) < inputs.config.get_health_timeout()
            || has_stage(&inputs.recent_heartbeats, ReplayStage::RepliesDiffer);
        let are_checksums_exhausted = match self.find_mark_op() {
            // The replay reaches `mark_op` only after its checkpoint is saved, and is compared then.
            Some(mark_op) => inputs.is_out_of_memory && inputs.sent_op < mark_op && !awaits_peer,
            None => {
                self.stage == ReplayStage::CheckingState
                    && (self.expected_mark.is_some() || !awaits_peer)
            }
        };
        are_checksums_exhausted && self.lacks_witness(inputs)
    }

    /// Returns whether the state may descend from the checkpoint of a wrong minority.
    fn is_boot_checkpoint_unconfirmed(&self, inputs: &ReplayInputs<'_>) -> bool {
        let op = self.boot_checkpoint_op;
        if op <= inputs.own_confirmed_op.min(inputs.max_confirmed_op) {
            return false;
        }
        // `determinism` compares the checkpoints at `op` once they are restored, and the replay compares a later one.
        let is_comparison_pending = self.records.is_empty()
            || inputs.recent_heartbeats.iter().any(|heartbeat| {
                let peer_op = heartbeat.checkpoint.head.op;
                peer_op > op || peer_op == op && heartbeat.checkpoint_digest == 0
            });
        let is_exempt = self.consent.is_accepted() && inputs.is_confirmation_out_of_space(op);
        inputs.saved_op == op && is_comparison_pending
            || inputs.find_confirmed_op() < op && !is_exempt
    }

    fn evaluate_state(&self, inputs: &ReplayInputs<'_>) -> ReplayDecision {
        let Some(joined_op) = self.joined_op else { return ReplayDecision::Wait };
        if self.is_boot_checkpoint_unconfirmed(inputs) {
            return ReplayDecision::Wait;
        }
        if inputs.sent_op >= joined_op && self.last_request_op <= inputs.saved_op {
            ReplayDecision::Finish { is_confirmed: true }
        } else if self.lacks_evidence(inputs)
            && inputs
                .recent_heartbeats
                .iter()
                .all(|heartbeat| heartbeat.checkpoint.head.op <= inputs.saved_op)
        {
            ReplayDecision::Finish { is_confirmed: false }
        } else {
            ReplayDecision::Wait
        }
    }

    fn evaluate_other_replies(&self, inputs: &ReplayInputs<'_>) -> ReplayDecision {
        let last_op = self.expected_mark.expect("the replies were compared with it").op;
        let heartbeats = &inputs.recent_heartbeats;
        let has_executed = |heartbeat: &&Heartbeat| {
            heartbeat.replay.stage == ReplayStage::Finished && heartbeat.replay.joined_op < last_op
        };
        let is_running_elsewhere = heartbeats.iter().any(has_executed);
        if !is_running_elsewhere
            && heartbeats.iter().any(|heartbeat| heartbeat.checkpoint.head.op >= last_op)
            && inputs.max_quorum_saved_op >= last_op
        {
            let is_covered =
                inputs.find_confirmed_op() >= last_op || inputs.is_served_by_peer(last_op);
            return if is_covered { ReplayDecision::Fetch(last_op) } else { ReplayDecision::Wait };
        }
        let delay = inputs.now - self.waiting_since.expect("the comparison has set it");
        let may_hear_more =
            heartbeats.len() < inputs.peer_count && delay < inputs.config.get_health_timeout();
        if !is_running_elsewhere && (may_hear_more || inputs.is_transferring) {
            return ReplayDecision::Wait;
        }
        let first_op = inputs.saved_op + 1;
        ReplayDecision::Stop(ReplayMismatch { first_op, last_op, has_other_replies: true }.into())
    }

    fn evaluate_checkpoint(
        &mut self,
        checkpoint: &CheckpointDescriptor,
        hash: u64,
        inputs: &ReplayInputs<'_>,
    ) -> ReplayDecision {
        let op = checkpoint.head.op;
        let records = (inputs.last_heartbeats.iter())
            .filter_map(|heartbeat| CheckpointRecord::find_in(heartbeat, op))
            .filter(|record| record.origin != CheckpointOrigin::Unknown);
        let delay = inputs.now - *self.waiting_since.get_or_insert(inputs.now);
        // A full log waits for this checkpoint, so the wait for a peer's answer ends.
        let has_timed_out = delay >= Duration::from_millis(inputs.config.checkpoint_lease_ms);
        // A peer that is still restoring its checkpoint reports no digest.
        let has_copy =
            inputs.last_heartbeats.iter().any(|heartbeat| heartbeat.checkpoint == *checkpoint);
        if has_copy || records.clone().any(|record| record.hash == hash) {
            self.waiting_since = None;
            return ReplayDecision::Save { is_confirmed: true };
        }
        let captured = records.clone().filter(|record| record.origin == CheckpointOrigin::Captured);
        let peer_hash = captured.clone().next().map(|record| record.hash);
        // Snapshots that differ among the peers prove nothing about this one.
        let do_peers_differ = captured.clone().any(|record| Some(record.hash) != peer_hash)
            || inputs.recent_heartbeats.iter().any(|heartbeat| heartbeat.replay.has_divergence);
        let is_accepted = inputs.saved_op.0 < inputs.config.accepted_replay_op;
        if do_peers_differ && self.stage == ReplayStage::CheckingState || is_accepted {
            return ReplayDecision::Save { is_confirmed: false };
        }
        let is_response_pending = |heartbeat: &&Heartbeat| {
            CheckpointRecord::find_in(heartbeat, op).is_none()
                && (heartbeat.checkpoint.head.op > op || self.is_witness(heartbeat))
        };
        if inputs.recent_heartbeats.iter().any(is_response_pending) && !has_timed_out {
            return ReplayDecision::Wait;
        }
        let is_different = records.clone().count() > 0;
        let differs_from_minority =
            records.clone().any(|record| record.hash != 0) && inputs.max_quorum_saved_op < op;
        if (peer_hash.is_some() || differs_from_minority) && !do_peers_differ {
            // Without this replica's checkpoint and log, such a peer would copy the checkpoint of the minority.
            if peer_hash.is_none() && inputs.is_peer_unable_to_replay(op) {
                return ReplayDecision::Wait;
            }
            let (first_op, last_op) = (inputs.saved_op + 1, op);
            return ReplayDecision::Stop(
                ReplayMismatch { first_op, last_op, has_other_replies: false }.into(),
            );
        }
        let is_confirmed = inputs.find_confirmed_op() >= op;
        // The replay cannot go on: a changed executable saves no checkpoint on its way to that of its peers.
        let needs_copy = is_different || self.consent.has_changed_executable();
        if needs_copy && !do_peers_differ && inputs.is_served_by_peer(op) {
            return ReplayDecision::Fetch(op);
        }
        // The silent peers may have stopped for this very difference. A full log still starts a transfer.
        if is_different && !is_confirmed {
            return ReplayDecision::Wait;
        }
        let has_source =
            inputs.recent_heartbeats.iter().any(|heartbeat| heartbeat.checkpoint.head.op >= op);
        if has_source && (inputs.is_transferring || is_confirmed && (needs_copy || !has_timed_out))
        {
            ReplayDecision::Fetch(op)
        } else if has_source || has_timed_out || !is_different && self.lacks_evidence(inputs) {
            // A minority that has forgotten this digest may be wrong, so the replay goes on to its checkpoint.
            self.evaluate_uncompared_checkpoint(inputs)
        } else {
            ReplayDecision::Wait
        }
    }

    /// If the replay reaches the stored checksum only after this save, a difference would show too late for the
    /// previous executable to start again.
    fn evaluate_uncompared_checkpoint(&self, inputs: &ReplayInputs<'_>) -> ReplayDecision {
        match self.find_mark_op() {
            Some(last_op)
                if inputs.is_out_of_memory
                    && inputs.has_executable_changed
                    && last_op.0 > inputs.config.accepted_executable_op =>
            {
                ReplayDecision::Stop(FatalError::ReplayExceedsMemory { last_op })
            }
            _ => ReplayDecision::Save { is_confirmed: false },
        }
    }
}
