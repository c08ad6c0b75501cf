//! Connects the check of a replay (see `replay_check`) to the replica, and stores the reply checksum for
//! the check after the next start.

use std::time::Duration;

use vsrlog_format::message::{
    ExecutableState, Heartbeat, RecoveryState, ReplayReport, ReplayStage, ReplyMark,
};
use vsrlog_format::storage::{ExecutableRecord, StoredReplyMark, StoredState};
use vsrlog_format::types::{Instant, OpNumber, ReplicaId};

use crate::config::ProtocolConfig;
use crate::replica::action::{Action, Actions, TraceEvent};
use crate::replica::context::{LogContext, StepContext};
use crate::replica::state::StateManager;
use crate::replica::state::replay_check::{ReplayDecision, ReplayInputs, get_confirmed_op};

/// The time between two saves of a changing checksum. It is random, so that the replicas of a quorum do not
/// write their superblocks at the same time.
const SAVE_INTERVAL_MS: std::ops::RangeInclusive<u64> = 500..=1000;
/// A higher `lag_timeout_ms` must not prolong the restart of a cluster that lacks one replica.
const MAX_WITNESS_TIMEOUT_MS: u64 = 400;

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct ReplyMarks {
    /// The executor's latest mark, and its latest periodic one.
    applied: [ReplyMark; 2],
    /// The checksums that `ViewStart` entries have discarded since the last restore.
    resets: Vec<ReplyMark>,
    /// The mark in the last write of the superblock.
    pub(in crate::replica) stored: StoredReplyMark,
    next_save_at: Instant,
    /// The record in the last write of the superblock.
    pub(in crate::replica) executable: ExecutableRecord,
    has_started_without_data: bool,
    boot_checkpoint_op: OpNumber,
}

impl ReplyMarks {
    pub(in crate::replica) fn new(stored: &StoredState, config: &ProtocolConfig) -> Self {
        Self {
            stored: stored.durable_state.reply_mark,
            executable: match config.checks_replay {
                true => stored.get_executable(),
                false => stored.durable_state.executable,
            },
            has_started_without_data: stored.head.op == OpNumber(0),
            boot_checkpoint_op: stored.checkpoint.head.op,
            ..Self::default()
        }
    }

    pub(super) fn record_restore(&mut self) {
        (self.applied, self.resets) = Default::default();
    }

    pub(super) fn record_reset(&mut self, discarded: ReplyMark) {
        self.resets.push(discarded);
    }

    /// Returns the latest mark, with a checksum that covers every reply after the checkpoint at `saved_op`.
    fn compute_replay_mark(&mut self, saved_op: OpNumber) -> ReplyMark {
        self.resets.retain(|mark| mark.op > saved_op);
        let [latest, _] = self.applied;
        // The executor reports a reset before the mark of its batch.
        let checksums =
            self.resets.iter().filter(|mark| mark.op <= latest.op).map(|mark| mark.checksum);
        ReplyMark { checksum: checksums.fold(latest.checksum, u64::wrapping_add), ..latest }
    }
}

impl StateManager {
    pub(super) fn record_reply_marks(
        &mut self,
        context: &StepContext,
        latest: ReplyMark,
        periodic: ReplyMark,
    ) {
        self.reply_marks.applied = [latest, periodic];
        self.determinism.check_applied_mark(latest);
        // The stored checksum continues the restored checkpoint, even if the replay has saved a later one.
        let mark = self.reply_marks.compute_replay_mark(OpNumber(0));
        self.replay_check.record_applied(mark, context.get_now());
        if self.replay_check.is_finished() {
            self.determinism.set_own_marks(latest, periodic);
        }
    }

    /// Advances a check that has not finished, and returns whether it has now.
    pub(in crate::replica) fn advance_replay_check(
        &mut self,
        context: &mut LogContext,
        actions: &mut Actions,
        has_quorum: bool,
        primary_head_op: Option<OpNumber>,
    ) -> bool {
        // The executor still has the state that the saved checkpoint replaces.
        if self.checkpoints.is_installing() {
            return false;
        }
        // With a checkpoint at the op of its verdict, even a fetched one, no binary would start.
        if self.determinism.must_stop() {
            return false;
        }
        match self.decide_replay_step(&context.to_read_only(), has_quorum, primary_head_op) {
            ReplayDecision::Wait | ReplayDecision::Fetch(_) => {}
            ReplayDecision::Save { is_confirmed } => {
                trace_replay_result(actions, is_confirmed);
                self.save_compared_checkpoint(context, actions, is_confirmed);
            }
            ReplayDecision::Finish { is_confirmed } => {
                trace_replay_result(actions, is_confirmed);
                self.replay_check.finish_check();
                return true;
            }
            // A state transfer replaces the replayed state.
            ReplayDecision::Stop(_) if self.determinism.is_superseded() => {}
            ReplayDecision::Stop(error) => {
                actions.trace_event(TraceEvent::RefusedReplay);
                actions.push_back(Action::Stop(error));
            }
        }
        false
    }

    /// Returns whether neither this replica nor a linked peer has finished its check, so that no client gets an answer.
    pub(in crate::replica) fn are_all_replays_unchecked(&self, context: &StepContext) -> bool {
        let mut stages = context.peers.iter_linked().map(|(_, heartbeat)| heartbeat.replay.stage);
        !self.replay_check.is_finished() && stages.all(|stage| stage != ReplayStage::Finished)
    }

    /// Lets the peers compare the replies of a finished replay.
    pub(in crate::replica) fn publish_reply_marks(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
    ) {
        let [latest, periodic] = self.reply_marks.applied;
        self.record_reply_marks(context, latest, periodic);
        actions.request_heartbeat();
    }

    fn decide_replay_step(
        &mut self,
        context: &StepContext,
        has_quorum: bool,
        primary_head_op: Option<OpNumber>,
    ) -> ReplayDecision {
        let (now, max_age) = (context.get_now(), context.get_witness_timeout());
        let has_quorum = context.is_view_start_committed() && has_quorum;
        let is_verified =
            has_quorum && context.consensus.get_recovery_state() == RecoveryState::Verified;
        let commit = context.consensus.get_known_commit();
        // Any op that the primary had assigned at the recovery may have been answered before this boot.
        let is_commit_current = primary_head_op.is_none_or(|op| commit >= op);
        let max_quorum_saved_op = self.find_quorum_checkpoint_op(context, OpNumber(u64::MAX));
        let inputs = ReplayInputs {
            now,
            config: context.config,
            witness_timeout: max_age,
            last_heartbeats: context
                .peers
                .iter_last_heartbeats()
                .map(|(_, heartbeat)| heartbeat)
                .collect(),
            recent_heartbeats: context.peers.iter_recent(now, max_age).collect(),
            peer_count: context.iter_other_replicas().count(),
            has_quorum,
            verified_commit: (is_verified && is_commit_current).then_some(commit),
            sent_op: self.apply_feed.get_sent_op(),
            saved_op: context.consensus.get_log().get_checkpoint().head.op,
            own_confirmed_op: self.determinism.get_confirmed_op(),
            min_quorum_saved_op: self.find_quorum_checkpoint_op(context, OpNumber(0)),
            max_quorum_saved_op,
            max_confirmed_op: max_quorum_saved_op.max(self.find_max_majority_saved_op(context)),
            written: self.checkpoints.find_uncompared(),
            is_transferring: self.state_transfer.is_active(),
            is_out_of_memory: self.is_apply_out_of_memory(),
            has_executable_changed: context.config.executable_id != self.reply_marks.executable.id,
        };
        self.replay_check.decide_step(context, &inputs)
    }

    /// Returns whether the sender of `heartbeat` has restarted with a checkpoint that may be that of a wrong minority.
    pub(super) fn is_checkpoint_unproven(
        &self,
        context: &StepContext,
        heartbeat: &Heartbeat,
    ) -> bool {
        let quorum_saved_op = self.find_quorum_checkpoint_op(context, OpNumber(0));
        heartbeat.replay.stage != ReplayStage::Finished
            && heartbeat.checkpoint.head.op > get_confirmed_op(heartbeat).max(quorum_saved_op)
    }

    /// Returns the highest op that the checkpoints of a replication quorum cover.
    fn find_quorum_checkpoint_op(&self, context: &StepContext, unknown_op: OpNumber) -> OpNumber {
        let ops = self.iter_checkpoint_ops(context, unknown_op);
        context.consensus.get_membership().find_replicated_value(ops)
    }

    /// Returns the highest op that the checkpoints of more than half of the members may cover.
    fn find_max_majority_saved_op(&self, context: &StepContext) -> OpNumber {
        let mut ops: Vec<_> =
            self.iter_checkpoint_ops(context, OpNumber(u64::MAX)).map(|(_, op)| op).collect();
        ops.sort_unstable();
        ops[(ops.len() - 1) / 2]
    }

    /// Iterates over the op of each member's checkpoint. Those of the peers that this process has never heard are at
    /// `unknown_op`, and those that an erased directory has lost are too.
    fn iter_checkpoint_ops(
        &self,
        context: &StepContext,
        unknown_op: OpNumber,
    ) -> impl Iterator<Item = (ReplicaId, OpNumber)> {
        let get_op = move |op: OpNumber, is_erased| if is_erased { op.max(unknown_op) } else { op };
        let peer_ops = context.iter_other_replicas().map(move |id| {
            let heartbeat = context.peers.iter_last_heartbeats().find(|&(sender, _)| sender == id);
            let op = heartbeat.map_or(unknown_op, |(_, heartbeat)| {
                let is_erased = heartbeat.replay.executable == ExecutableState::Erased;
                get_op(heartbeat.checkpoint.head.op, is_erased)
            });
            (id, op)
        });
        let own_op = context.consensus.get_log().get_checkpoint().head.op;
        let own = (context.id, get_op(own_op, self.replay_check.is_erased()));
        peer_ops.chain([own])
    }

    /// Records the running executable. This follows the check, so that a refused one is never recorded.
    /// Returns whether the superblock must be saved.
    pub(in crate::replica) fn record_executable(&mut self, context: &StepContext) -> bool {
        let (id, stored) = (context.config.executable_id, self.reply_marks.executable);
        let start_op = if id == stored.id {
            stored.start_op
        } else if self.reply_marks.has_started_without_data {
            OpNumber(0)
        } else {
            context.consensus.get_log().get_checkpoint().head.op
        };
        // Another executable may have computed a checkpoint that was fetched.
        let restored_op = self.determinism.get_origin().restored_op;
        let is_fetched = restored_op > self.reply_marks.boot_checkpoint_op;
        let start_op = if is_fetched { start_op.max(restored_op) } else { start_op };
        self.reply_marks.executable = ExecutableRecord { id, start_op, restored_op: OpNumber(0) };
        self.reply_marks.executable != stored
    }

    /// Returns whether the superblock must be saved with a new reply mark.
    pub(in crate::replica) fn update_stored_reply_mark(&mut self, context: &StepContext) -> bool {
        let now = context.get_now();
        let (saved, stored) =
            (context.consensus.get_log().get_checkpoint(), self.reply_marks.stored);
        let ReplyMark { op, checksum } = self.reply_marks.compute_replay_mark(saved.head.op);
        let manifest_hash = saved.manifest.get_hash_prefix();
        // A checksum of zero covers no reply.
        if context.config.checks_replay
            && !self.determinism.is_outvoted()
            && now >= self.reply_marks.next_save_at
            && self.apply_feed.get_last_request_op().min(op) > saved.head.op
            && checksum != 0
            && (checksum, manifest_hash) != (stored.checksum, stored.manifest_hash)
        {
            let interval_ms =
                fastrand::Rng::with_seed(now.0 ^ context.boot_id.0).u64(SAVE_INTERVAL_MS);
            self.reply_marks.next_save_at = now + Duration::from_millis(interval_ms);
            self.reply_marks.stored = StoredReplyMark { op, checksum, manifest_hash };
            return true;
        }
        false
    }

    pub(super) fn describe_replay(&self, context: &StepContext) -> ReplayReport {
        let saved_op = context.consensus.get_log().get_checkpoint().head.op;
        ReplayReport {
            uncaptured_op: self.get_reported_uncaptured_op(context),
            compared_op: self.checkpoints.find_uncompared().unwrap_or_default().0.head.op,
            has_divergence: self.determinism.find_divergence().is_some(),
            has_withheld_messages: self.output_check.has_withheld_messages(),
            is_shutting_down: self.shutdown_checkpoint.is_some(),
            ..self.replay_check.create_report(self.apply_feed.get_sent_op(), saved_op)
        }
    }
}

fn trace_replay_result(actions: &mut Actions, is_confirmed: bool) {
    actions.trace_event(match is_confirmed {
        true => TraceEvent::ConfirmedReplay,
        false => TraceEvent::AcceptedUncomparedReplay,
    });
}

impl StepContext<'_> {
    /// Returns how long a replay or a shutdown waits for a silent peer.
    pub(super) fn get_witness_timeout(&self) -> Duration {
        let timeout_ms = self.config.lag_timeout_ms.min(MAX_WITNESS_TIMEOUT_MS);
        Duration::from_millis(timeout_ms).max(self.peers.get_timeout())
    }
}
