//! The checkpoint that precedes the handover of an orderly shutdown, so that the next binary replays nothing.
//!
//! A shutdown is *final* if the remaining replicas cannot commit. The primary then admits nothing more, so
//! one checkpoint covers every executed request. Any other shutdown leaves peers with which the next process
//! compares its replay. It takes a checkpoint only if that is small, and never pauses the cluster.
//!
//! A state of up to 128 KiB gets a checkpoint within about 1 s if the load pauses, and otherwise within 10 s. For a larger
//! state, the interval is 16 s for each MiB, or ten times as long without a pause. A history of any size counts as 16 MiB. A
//! shutdown waits at most 8 s for its checkpoint. Except in the ledger, the one that ends the quorum adds a second for each 8
//! MiB, up to 50 s in all, and then fails with `ReplicaError::ShutdownCheckpointTimeout`. A shutdown takes no checkpoint
//! without a quorum, or with a full or stalled disk. A replica that is still checking its replay exits without that checkpoint.

use std::time::Duration;

use vsrlog_format::message::Heartbeat;
use vsrlog_format::types::{Instant, OpNumber};

use crate::replica::context::StepContext;
use crate::replica::liveness::health::Health;
use crate::replica::state::StateManager;

/// The largest checkpoint that a shutdown requests unless it is final.
const MAX_OPTIONAL_CHECKPOINT_BYTES: u64 = 8 << 20;
/// It ends before a container runtime's kill after 10 s.
const MAX_DELAY: Duration = Duration::from_secs(8);
/// A final shutdown that the next executable may depend on waits longer by the time of a checkpoint at this rate.
const MIN_CHECKPOINT_BYTES_PER_S: u64 = 8 << 20;
/// It ends before the kill after 60 s of the supervisors in `deploy/`.
const MAX_EXTENDED_DELAY: Duration = Duration::from_secs(50);

#[derive(Clone, Copy, Debug)]
pub(in crate::replica) struct ShutdownCheckpoint {
    started_at: Instant,
    /// The same in machine time, which heartbeats echo.
    announced_at: Instant,
    /// The request that a checkpoint should cover if the shutdown is not final, or zero.
    optional_op: OpNumber,
    /// The estimated size of a checkpoint.
    checkpoint_bytes: u64,
}

impl StateManager {
    pub(in crate::replica) fn is_shutdown_requested(&self) -> bool {
        self.shutdown_checkpoint.is_some()
    }

    pub(in crate::replica) fn begin_shutdown_checkpoint(&mut self, context: &StepContext) {
        let bytes =
            self.estimate_checkpoint_bytes() + self.apply_feed.get_bytes_since_checkpoint() as u64;
        let is_small = bytes <= MAX_OPTIONAL_CHECKPOINT_BYTES;
        self.shutdown_checkpoint = Some(ShutdownCheckpoint {
            started_at: context.get_now(),
            announced_at: context.clock.get_machine_time().monotonic,
            optional_op: if is_small { self.apply_feed.get_last_request_op() } else { OpNumber(0) },
            checkpoint_bytes: bytes,
        });
    }

    /// Returns whether replicas are shutting down without which nothing commits.
    pub(super) fn is_shutdown_final(&self, context: &StepContext) -> bool {
        let peers = context
            .peers
            .iter_linked()
            .map(|(id, heartbeat)| (id, heartbeat.results.is_shutting_down));
        let replicas = peers.chain([(context.id, self.shutdown_checkpoint.is_some())]);
        if !replicas.clone().any(|(_, is_leaving)| is_leaving) {
            return false;
        }
        let mut remaining = replicas.filter(|&(_, is_leaving)| !is_leaving).map(|(id, _)| id);
        let weight = context.consensus.get_membership().compute_weight(remaining.clone());
        weight < context.consensus.get_membership().get_replication_quorum()
            || weight < context.consensus.get_membership().get_view_change_quorum()
                && !remaining.any(|id| id == context.consensus.get_primary())
    }

    /// Returns the request after which this replica's shutdown needs a checkpoint.
    pub(super) fn find_shutdown_op(&self, context: &StepContext) -> Option<OpNumber> {
        let shutdown = self.shutdown_checkpoint?;
        let is_final = self.is_shutdown_final(context);
        Some(if is_final { self.apply_feed.get_last_request_op() } else { shutdown.optional_op })
    }

    fn can_save_checkpoint(&self, context: &StepContext, health: &Health) -> bool {
        !self.results.is_replaying()
            && self.results.can_serve_requests()
            && self.disk_space.has_space()
            && context.consensus.get_log().is_complete()
            && !health.is_disk_stalled(context)
            && !self.checkpoints.is_job_blocked()
            && !self.checkpoints.is_executor_blocked()
            && (!health.is_executor_stalled(context) || self.apply_feed.is_waiting_for_checkpoint())
    }

    fn compute_max_delay(&self, context: &StepContext, shutdown: ShutdownCheckpoint) -> Duration {
        if context.config.has_verified_logic || !self.is_shutdown_final(context) {
            return MAX_DELAY;
        }
        let extension = Duration::from_secs(shutdown.checkpoint_bytes / MIN_CHECKPOINT_BYTES_PER_S);
        (MAX_DELAY + extension).min(MAX_EXTENDED_DELAY)
    }

    /// Returns the last request if the time limit of a final shutdown has expired before a checkpoint covered it, and
    /// another executable could not replay it.
    pub(in crate::replica) fn find_unsaved_shutdown_op(
        &self,
        context: &StepContext,
    ) -> Option<OpNumber> {
        let (shutdown, op) = (self.shutdown_checkpoint?, self.apply_feed.get_last_request_op());
        let is_unsaved = context.config.holds_results()
            && self.is_shutdown_final(context)
            && context.get_now() - shutdown.started_at >= self.compute_max_delay(context, shutdown)
            && op > context.consensus.get_log().get_checkpoint().head.op;
        is_unsaved.then_some(op)
    }

    pub(in crate::replica) fn must_delay_shutdown(
        &self,
        context: &StepContext,
        health: &Health,
        has_quorum: bool,
    ) -> bool {
        let Some(shutdown) = self.shutdown_checkpoint else { return false };
        let delay = context.get_now() - shutdown.started_at;
        if delay >= self.compute_max_delay(context, shutdown)
            || !self.can_save_checkpoint(context, health)
        {
            return false;
        }
        let (feed, saved_op) =
            (&self.apply_feed, context.consensus.get_log().get_checkpoint().head.op);
        if !has_quorum {
            // No entry can follow, but a checkpoint whose digest is committed needs no peer.
            let op = feed.get_last_checkpoint_op();
            return op > saved_op && self.results.is_checkpoint_logged(op)
                || feed.get_sent_op() < context.consensus.get_commit();
        }
        let heartbeats = context.peers.iter_linked().map(|(_, heartbeat)| heartbeat);
        let mut remaining =
            heartbeats.clone().filter(|heartbeat| !heartbeat.results.is_shutting_down).peekable();
        let is_last_witness =
            remaining.peek().is_some() && remaining.all(|heartbeat| heartbeat.results.is_replaying);
        if is_last_witness {
            return true;
        }
        let is_saved = feed.get_last_request_op() <= saved_op
            && feed.get_sent_op() == context.consensus.get_head().op;
        let is_recent = delay < context.get_witness_timeout();
        if self.is_shutdown_final(context) {
            // A peer saves the checkpoint only if it learns that its digest is committed.
            let is_awaited = heartbeats
                .clone()
                .any(|heartbeat| heartbeat.commit < feed.get_last_awaited_op().max(saved_op));
            let working = context
                .peers
                .iter_linked()
                .filter(|(_, heartbeat)| heartbeat.has_space && !heartbeat.is_disk_stalled);
            let can_commit = context.count_voters_with_self(working.map(|(id, _)| id))
                >= context.consensus.get_membership().get_replication_quorum();
            return !is_saved && can_commit || is_awaited && is_recent;
        }
        // Of two replicas that shut down at the same time, at least one learns of the other.
        let has_echoed = |heartbeat: &Heartbeat| {
            heartbeat.echo_boot_id == context.boot_id && heartbeat.echo >= shutdown.announced_at
        };
        let is_checkpoint_pending =
            !is_saved && (saved_op < shutdown.optional_op || !heartbeats.clone().all(has_echoed));
        is_recent && is_checkpoint_pending
    }
}
