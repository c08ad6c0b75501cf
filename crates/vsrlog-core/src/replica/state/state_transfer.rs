//! Replaces this replica's state with a peer's checkpoint, when entries or chunks that it needs no
//! longer exist anywhere.
//!
//! The replica pins one checkpoint through its heartbeats and fetches the chunks that it lacks. If its
//! log does not reach that checkpoint, it resets the log to the checkpoint's head and follows the live
//! log from there. Newer checkpoints then do not move the target, and no peer retains entries for it.
//!
//! Such a log lacks a committed prefix. It is a valid vote, because a vote only has to show every
//! entry that the replica acknowledged. It is no copy, so the replica acknowledges nothing until the
//! checkpoint is saved. That includes the segments of its history that too few peers hold.
//!
//! If a chunk of the pinned checkpoint is damaged everywhere, the old log may be the only way to
//! compute it again. So the reset waits until all chunks are here, or until a replication quorum is
//! seen to apply new entries without this replica. Only then is there a live log to follow. Even
//! then it waits while a peer extends the old log, or while a source refuses a chunk and none arrives.
//!
//! A transfer starts again if it stands still for about 8 s, or if the peers do not hear the replica for 60 s. The replica may
//! also need another one if it is linked to fewer peers than a replication quorum. After a crash, it fetches at most about 64
//! MiB again.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use vsrlog_checkpoint::checkpoint::{CheckpointDescriptor, ChunkCommand, ChunkId};
use vsrlog_checkpoint::history_store::Lineage;
use vsrlog_format::types::{Instant, OpNumber, ReplicaId, ReplicaSet};

use crate::replica::ResendTimer;
use crate::replica::action::{Action, Actions, TraceEvent};
use crate::replica::context::{LogContext, StepContext};
use crate::replica::log_repair::repair::Repair;
use crate::replica::state::StateManager;
use crate::replica::state::chunks::ChunkFetcher;

/// A fetch has failed when it has made no progress for this many suspicion timeouts.
pub(in crate::replica) const STALL_TIMEOUTS: u32 = 16;
/// The same during a state transfer, if no source has refused the data. A pause of a disk or a link
/// says nothing against the pinned checkpoint, and another one would have to be fetched anew.
pub(in crate::replica) const SILENCE_TIMEOUTS: u32 = 128;

/// The progress of a state transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct TransferProgress {
    /// The op of the checkpoint that is being fetched.
    pub op: OpNumber,
    /// The size of the checkpoint, or of the history that must be fetched with it if that is larger. It is
    /// zero until the manifest has arrived.
    pub total_bytes: u64,
    /// The size of the chunks that are still missing.
    pub remaining_bytes: u64,
    /// The estimated time until the last chunk arrives.
    pub remaining_ms: Option<u64>,
}

#[derive(Clone, Debug)]
struct Transfer {
    checkpoint: CheckpointDescriptor,
    fetcher: ChunkFetcher,
    is_listing: bool,
    list_timer: ResendTimer,
    total_bytes: u64,
    /// The size of the required segments that the fetcher has not been given yet.
    later_bytes: u64,
    /// When the fetcher was last filled, and with how many bytes.
    listed: (Instant, u64),
    has_collected: bool,
    /// The highest op that may have committed before the pin: the commit number known at that time,
    /// or the first one that a peer has announced since.
    initial_commit: OpNumber,
    /// The peers whose commit numbers `initial_commit` includes.
    sampled_peers: ReplicaSet,
    /// The latest histories of the peers that `checkpoint` can confirm.
    lineages: BTreeMap<ReplicaId, Lineage>,
}

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct StateTransfer {
    transfer: Option<Transfer>,
    last_manifest: ChunkId,
    /// The checkpoint of the last transfer if that failed, and the highest op that was ever pinned.
    abandoned: Option<CheckpointDescriptor>,
    highest_op: OpNumber,
    /// The last lost segment of the history on which a transfer failed. Later transfers omit it.
    pub(in crate::replica) lost_number: Option<u64>,
    /// The number of different checkpoints that this boot has begun to fetch.
    pub(in crate::replica) begun_count: u64,
}

impl StateTransfer {
    pub(in crate::replica) fn is_active(&self) -> bool {
        self.transfer.is_some()
    }

    pub(super) fn get_pinned_checkpoint(&self) -> CheckpointDescriptor {
        self.transfer.as_ref().map(|transfer| transfer.checkpoint).unwrap_or_default()
    }

    pub(super) fn find_fetcher(&mut self) -> Option<&mut ChunkFetcher> {
        self.transfer.as_mut().map(|transfer| &mut transfer.fetcher)
    }

    pub(in crate::replica) fn find_progress(&self, now: Instant) -> Option<TransferProgress> {
        let Transfer { checkpoint, fetcher, total_bytes, later_bytes, listed, .. } =
            self.transfer.as_ref()?;
        let remaining_bytes = fetcher.get_missing_bytes() + later_bytes;
        let remaining_ms = ((now - listed.0).as_millis() * u128::from(remaining_bytes))
            .checked_div(u128::from(listed.1 - fetcher.get_missing_bytes()))
            .map(|time| time as u64);
        Some(TransferProgress {
            op: checkpoint.head.op,
            total_bytes: *total_bytes,
            remaining_bytes,
            remaining_ms,
        })
    }

    /// Returns whether the log must continue after the checkpoint of `transfer` before all chunks are here.
    fn must_follow_live_log(
        &self,
        context: &StepContext,
        repair: &Repair,
        transfer: &Transfer,
    ) -> bool {
        let processed_ops =
            context.peers.iter_linked().map(|(id, heartbeat)| (id, heartbeat.processed_op));
        let is_old_log_needed =
            repair.find_stalled_extension().is_none() || transfer.fetcher.is_refused();
        context.consensus.get_membership().find_replicated_value(processed_ops)
            > transfer.initial_commit
            && (context.consensus.get_log().contains_entry(&transfer.checkpoint.head)
                || !is_old_log_needed)
    }

    /// Returns whether the checkpoint that is being transferred will replace the log.
    pub(super) fn is_awaiting_reset(&self, context: &StepContext) -> bool {
        (self.transfer.as_ref()).is_some_and(|transfer| {
            !context.consensus.get_log().contains_entry(&transfer.checkpoint.head)
        })
    }

    /// Returns the pinned checkpoint if none of its chunks is `missing`.
    pub(super) fn handle_missing_listed(
        &mut self,
        context: &StepContext,
        manifest: ChunkId,
        missing: Option<Vec<ChunkId>>,
        total_bytes: Option<u64>,
        later_bytes: u64,
    ) -> Option<CheckpointDescriptor> {
        let now = context.get_now();
        let transfer = self
            .transfer
            .as_mut()
            .filter(|transfer| transfer.is_listing && transfer.checkpoint.manifest == manifest)?;
        transfer.is_listing = false;
        let missing = missing?;
        if missing.is_empty() {
            return Some(transfer.checkpoint);
        }
        missing.into_iter().for_each(|id| _ = transfer.fetcher.add_chunk(id, now));
        transfer.list_timer = ResendTimer::default();
        let required_bytes = transfer.fetcher.get_missing_bytes() + later_bytes;
        transfer.total_bytes =
            total_bytes.map_or(0, |bytes| bytes.max(required_bytes).max(transfer.total_bytes));
        transfer.later_bytes = later_bytes;
        transfer.listed = (now, transfer.fetcher.get_missing_bytes());
        None
    }
}

impl StateManager {
    /// Returns the checkpoint to pin, if a transfer should begin now.
    pub(in crate::replica) fn poll_required_checkpoint(
        &mut self,
        context: &StepContext,
        repair: &Repair,
    ) -> Option<CheckpointDescriptor> {
        self.choose_checkpoint(context, repair)
            .filter(|_| !self.may_be_computing_last_copy(context))
    }

    /// Abandons a failed transfer. Returns the pinned checkpoint if the log must continue after it now.
    pub(in crate::replica) fn update_transfer(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        repair: &Repair,
    ) -> Option<CheckpointDescriptor> {
        let mut transfer = self.state_transfer.transfer.take()?;
        if transfer.fetcher.has_failed(context.get_now(), context.peers.get_timeout()) {
            // The fetched chunks stay. If a transfer is still needed, another checkpoint is pinned.
            self.state_transfer.abandoned = Some(transfer.checkpoint);
            // A failure for another reason does not disprove an earlier loss.
            self.state_transfer.lost_number = self
                .history
                .find_lost_segment(context, &transfer.fetcher)
                .or(self.state_transfer.lost_number);
            actions.trace_event(TraceEvent::AbandonedStateTransfer);
            return None;
        }
        for (replica, heartbeat) in context.peers.iter_linked() {
            if !transfer.sampled_peers.contains(replica) {
                transfer.sampled_peers.insert(replica);
                transfer.initial_commit = transfer.initial_commit.max(heartbeat.commit);
            }
        }
        context.record_lineages(transfer.checkpoint.head.op, &mut transfer.lineages);
        let checkpoint = self
            .state_transfer
            .must_follow_live_log(context, repair, &transfer)
            .then_some(transfer.checkpoint);
        self.state_transfer.transfer = Some(transfer);
        checkpoint
    }

    pub(in crate::replica) fn prepare_log_reset(&mut self, context: &StepContext) {
        self.required_log.expect_preserved_log(context);
        self.checkpoints.await_transfer();
    }

    pub(in crate::replica) fn fetch_pinned_chunks(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        repair: &Repair,
    ) {
        let Some(mut transfer) = self.state_transfer.transfer.take() else { return };
        let (now, manifest) = (context.get_now(), transfer.checkpoint.manifest);
        if transfer.total_bytes > 0 && !transfer.has_collected {
            transfer.has_collected =
                self.checkpoints.collect_chunks(context, actions, Some(manifest));
        }
        if transfer.fetcher.count_missing() > 0 {
            // The lease on the log has a limit, and that on the chunks has none. So the entries after the checkpoint
            // have priority, and one chunk in flight is the transfer's guaranteed share.
            let is_yielding = context.consensus.get_log().contains_entry(&transfer.checkpoint.head)
                && repair.is_filling_log_gap(context);
            let window_bytes = if is_yielding { 1 } else { context.config.transfer_window_bytes };
            transfer.fetcher.request_chunks(
                context,
                actions,
                transfer.checkpoint.head.op,
                window_bytes,
            );
        }
        if transfer.fetcher.count_missing() == 0
            && !transfer.is_listing
            && transfer.list_timer.poll_due(now, context.peers.get_timeout())
        {
            transfer.is_listing = true;
            let sources = self.list_segment_sources(context, &transfer.lineages);
            actions.push_back(Action::Chunk(ChunkCommand::ListMissing { manifest, sources }));
        }
        self.state_transfer.transfer = Some(transfer);
    }

    /// Returns the lowest op of a checkpoint that would get this replica past what it cannot fetch.
    fn find_required_op(&self, context: &StepContext, repair: &Repair) -> Option<OpNumber> {
        // Before the reset, the gap is the one for which the current checkpoint was pinned.
        if let Some(op) = repair
            .find_stalled_extension()
            .filter(|_| !self.state_transfer.is_awaiting_reset(context))
        {
            return Some(op);
        }
        if self.state_transfer.is_active() || context.consensus.get_log().is_saving_checkpoint() {
            return None;
        }
        if !context.consensus.get_log().is_complete()
            || self.chunk_repair.get_idle_time(context.get_now()) >= get_stall_timeout(context)
        {
            return Some(OpNumber(1));
        }
        if let Some(op) = self.find_op_after_full_log(context) {
            return Some(op);
        }
        if let Some(op) = self.find_replacement_op(context) {
            return Some(op);
        }
        // Damage to applied entries is harmless: the next checkpoint makes them obsolete.
        repair.find_stalled_damage().filter(|&op| op > self.apply_feed.get_sent_op())
    }

    fn choose_checkpoint(
        &self,
        context: &StepContext,
        repair: &Repair,
    ) -> Option<CheckpointDescriptor> {
        let required_op = self
            .find_required_op(context, repair)?
            .max(context.consensus.get_log().get_lowest_checkpoint_op());
        // Another checkpoint at the op of the saved one has diverged, and its segments overwrite the saved
        // ones. If the peer lacks one, it may be lost, while the saved state may still be repaired.
        // That is no reason to keep a state that is refuted, or that an operator has discarded.
        let saved_op = context.consensus.get_log().get_checkpoint().head.op;
        let protected_op =
            (!self.results.is_superseded() && !self.results.is_refuted()).then_some(saved_op);
        let heartbeats = (context.peers.iter_linked().map(|(_, heartbeat)| heartbeat))
            .filter(|heartbeat| self.results.is_usable_source(heartbeat));
        let mut usable: Vec<_> = (heartbeats.clone())
            .filter(|heartbeat| {
                Some(heartbeat.checkpoint.head.op) != protected_op || !heartbeat.lacks_history
            })
            .map(|heartbeat| heartbeat.checkpoint)
            .filter(|checkpoint| {
                (required_op..=context.consensus.get_max_commit()).contains(&checkpoint.head.op)
                    && checkpoint != context.consensus.get_log().get_checkpoint()
            })
            .collect();
        // An uncertified checkpoint may be that of a wrong minority. The replay from an earlier one compares it instead.
        let is_certified = |checkpoint: &CheckpointDescriptor| {
            heartbeats.clone().any(|heartbeat| {
                heartbeat.checkpoint == *checkpoint && !heartbeat.results.is_checkpoint_uncertified
            })
        };
        if self.state_transfer.abandoned.is_none() && usable.iter().any(is_certified) {
            usable.retain(is_certified);
        }
        // Of several checkpoints at one op, that of a single replica is the likeliest to be wrong.
        let get_rank = |checkpoint: &CheckpointDescriptor| {
            let source_replicas =
                (heartbeats.clone()).filter(|heartbeat| heartbeat.checkpoint == *checkpoint);
            (checkpoint.head.op, source_replicas.count(), checkpoint.manifest)
        };
        usable.sort_by_key(get_rank);
        // After a failure, the checkpoints take turns until a newer one appears. A chunk of the
        // latest may be lost everywhere, and an earlier one and the log can compute it again.
        let (latest, state) = (usable.last()?, &self.state_transfer);
        let abandoned = state.abandoned.filter(|_| latest.head.op <= state.highest_op);
        let is_next =
            |checkpoint: &&_| Some(get_rank(checkpoint)) < abandoned.as_ref().map(get_rank);
        Some(*usable.iter().rfind(is_next).unwrap_or(latest))
    }

    pub(in crate::replica) fn begin_transfer(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        checkpoint: CheckpointDescriptor,
    ) {
        let op = checkpoint.head.op;
        actions.trace_event(TraceEvent::BeganStateTransfer);
        self.results.record_transfer(checkpoint.manifest);
        let state = &mut self.state_transfer;
        (state.abandoned, state.highest_op) = (None, state.highest_op.max(op));
        state.begun_count += u64::from(
            std::mem::replace(&mut state.last_manifest, checkpoint.manifest) != checkpoint.manifest,
        );
        let (fetcher, list_timer, listed) = Default::default();
        state.transfer = Some(Transfer {
            checkpoint,
            fetcher,
            is_listing: false,
            list_timer,
            total_bytes: 0,
            later_bytes: 0,
            listed,
            has_collected: false,
            initial_commit: context.consensus.get_known_commit(),
            sampled_peers: ReplicaSet::default(),
            lineages: BTreeMap::new(),
        });
    }

    /// Ends the transfer of `checkpoint`, whose entry is now a committed part of the log.
    pub(in crate::replica) fn finish_transfer(
        &mut self,
        context: &mut LogContext,
        actions: &mut Actions,
        checkpoint: CheckpointDescriptor,
    ) {
        self.state_transfer.transfer = None;
        self.state_transfer.lost_number = None;
        // This replica may have finished a later checkpoint by itself meanwhile.
        if checkpoint.head.op >= context.consensus.get_log().get_lowest_checkpoint_op() {
            actions.trace_event(TraceEvent::InstalledCheckpoint);
            self.install_checkpoint(context, actions, checkpoint);
        }
    }
}

fn get_stall_timeout(context: &StepContext) -> Duration {
    context.peers.get_timeout() * STALL_TIMEOUTS
}
