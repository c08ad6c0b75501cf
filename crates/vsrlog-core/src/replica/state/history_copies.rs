//! Counts the proven copies of the history, for membership changes and for the status.
//!
//! Only a current report proves a copy, and only a report proves its absence. A replica that is silent, or
//! has not read its inventory yet, counts as no copy and may have the last one.

use std::time::Duration;

use vsrlog_checkpoint::history_store::HistorySummary;
use vsrlog_format::far_region::FarRegion;
use vsrlog_format::operator::{ChangeRefusal, MembershipChange};
use vsrlog_format::quorum::Membership;
use vsrlog_format::types::{OpNumber, ReplicaId, ReplicaSet};

use crate::replica::context::StepContext;
use crate::replica::state::StateManager;

/// A replay or a checkpoint that makes no progress for this long may hang, and only a state transfer can replace it.
const COMPUTATION_TIMEOUT: Duration = Duration::from_secs(30);

impl StateManager {
    /// Returns the summary for this replica's heartbeat.
    pub(super) fn describe_history(&self, context: &StepContext) -> HistorySummary {
        let summary = self.history.summary;
        // Unless the history is unknown, this boot has itself written the segments after `summary`.
        let is_complete = summary.is_complete || summary.lineage.segment_count == 0;
        let damaged_op = context
            .consensus
            .get_log()
            .find_damage_after(context.consensus.get_log().get_checkpoint().head.op);
        HistorySummary {
            is_complete: is_complete && !self.is_history_unknown(context),
            can_compute_segments: damaged_op.is_none() && !self.disk_space.is_full(),
            ..summary
        }
    }

    /// Returns the replicas, among this one and the linked ones, that have every segment of the newest
    /// known checkpoint: in a file, in the archive after a read-back, or as the entries that compute it.
    ///
    /// For the removal of the member `removed`, a replica must also lack no lost block and no required op that
    /// this member may have. Its own report of a loss proves nothing, because its reads may succeed later.
    pub(super) fn find_history_sources(
        &self,
        context: &StepContext,
        removed: Option<ReplicaId>,
    ) -> ReplicaSet {
        let own_heartbeat = self.describe_state(context);
        let reports = (context.peers.iter_linked().chain([(context.id, &own_heartbeat)]))
            .map(|(id, heartbeat)| (id, heartbeat, HistorySummary::from(heartbeat.history)));
        let newest_op = (context
            .peers
            .iter_last_heartbeats()
            .map(|(_, heartbeat)| heartbeat.checkpoint.head.op))
        .fold(own_heartbeat.checkpoint.head.op, OpNumber::max);
        let removed_summary = removed.map(|removed| {
            let heartbeat = context.peers.iter_last_heartbeats().find(|&(id, _)| id == removed);
            // The default summary reports no eviction, so it rules out no copy.
            heartbeat
                .map(|(_, heartbeat)| HistorySummary::from(heartbeat.history))
                .unwrap_or_default()
        });
        let required_op = removed.and_then(|removed| self.find_first_required_op(context, removed));
        // All replicas share the archive, so the damage that one has found applies to each, even if that one
        // is now silent.
        let damaged_object_end = (context.peers.iter_last_heartbeats())
            .map(|(_, heartbeat)| HistorySummary::from(heartbeat.history).damaged_object_end)
            .fold(self.history.summary.damaged_object_end, u64::max);
        let source_replicas = reports.filter(|(_, heartbeat, summary)| {
            summary.is_complete
                && (heartbeat.checkpoint.head.op == newest_op
                    || summary.can_compute_segments && heartbeat.processed_op >= newest_op)
                && !summary.lineage.conflicts_with(self.history.summary.lineage)
                && removed_summary.is_none_or(|removed| {
                    // A member retains the file of an evicted segment whose object is incomplete.
                    let first_file_number = match removed.has_lost_segments {
                        true => removed.deleted_end,
                        false => removed.get_dropped_end(),
                    };
                    damaged_object_end <= first_file_number && !summary.has_lost_segments
                })
                && required_op.is_none_or(|op| heartbeat.trimmed_op < op)
        });
        source_replicas.map(|(id, ..)| id).collect()
    }

    /// Returns the first op that the state machine requires and that the log of `member` may have. Only ops up
    /// to the checkpoint count, because a state transfer omits them.
    fn find_first_required_op(&self, context: &StepContext, member: ReplicaId) -> Option<OpNumber> {
        let heartbeat = context.peers.iter_last_heartbeats().find(|&(id, _)| id == member);
        // A preserved log may start at any op.
        let heartbeat = heartbeat.filter(|(_, heartbeat)| !heartbeat.has_preserved_log);
        let trimmed_op = heartbeat.map(|(_, heartbeat)| heartbeat.trimmed_op).unwrap_or_default();
        let last_op = self
            .required_log
            .last_required_op
            .min(context.consensus.get_log().get_checkpoint().head.op);
        (trimmed_op < last_op).then(|| trimmed_op + 1)
    }

    /// Returns the number of `source_replicas` that know of no lost segment.
    pub(super) fn count_lossless_copies(
        &self,
        context: &StepContext,
        source_replicas: ReplicaSet,
    ) -> usize {
        let peers =
            context.peers.iter_linked().map(|(id, heartbeat)| (id, heartbeat.lacks_history));
        (peers.chain([(context.id, self.lacks_history(context))]))
            .filter(|&(id, lacks_history)| source_replicas.contains(id) && !lacks_history)
            .count()
    }

    /// Returns whether this replica is still computing checkpoints from its log, and may thus have the last source of a
    /// chunk or a segment. A state transfer would discard that log, so it waits.
    ///
    /// That holds if no peer reports an intact history. It also holds if a replication quorum does, because the
    /// transfer then resets the log before it has read their copies. In between, commits may be waiting for this
    /// replica, and the transfer fetches the segments first. So does one that begins because the computation hangs.
    pub(super) fn may_be_computing_last_copy(&mut self, context: &StepContext) -> bool {
        let can_compute = context.consensus.get_log().is_complete()
            && !self.state_transfer.is_active()
            && !self.disk_space.is_full()
            && !self.checkpoints.is_executor_blocked()
            && !self.checkpoints.is_job_blocked();
        let applied_op = self
            .apply_feed
            .get_applied_op()
            .max(context.consensus.get_log().get_checkpoint().head.op);
        // The entries before a damaged one can still compute their segments.
        let damaged_op = context.consensus.get_log().find_damage_after(applied_op);
        let has_work = applied_op < context.consensus.get_commit()
            && damaged_op != Some(applied_op + 1)
            || self.checkpoints.is_job_advancing();
        self.history.must_verify_sources &= self.state_transfer.is_active();
        if !can_compute || !has_work || self.is_save_refused() {
            return false;
        }
        let source_replicas = self.find_history_sources(context, None);
        let voter_count = context
            .consensus
            .get_membership()
            .count_voters(source_replicas.iter().filter(|&id| id != context.id));
        let (now, progress) =
            (context.get_now(), [applied_op, context.consensus.get_log().get_checkpoint().head.op]);
        self.history.last_progress.take_if(|(previous, _)| *previous != progress);
        let (_, progress_at) = *self.history.last_progress.get_or_insert((progress, now));
        let quorum = context.consensus.get_membership().get_replication_quorum();
        // A replay that needs a peer's checkpoint saves none, however long the transfer waits.
        let relies_on_reports =
            voter_count >= quorum && self.find_replacement_op(context).is_none();
        self.history.must_verify_sources = relies_on_reports && self.may_have_history(context);
        let is_progressing = now - progress_at < COMPUTATION_TIMEOUT;
        relies_on_reports && is_progressing
            || self.may_have_history(context)
                && (is_progressing || self.describe_history(context).can_compute_segments)
                && self.count_lossless_copies(context, source_replicas) == 0
    }

    /// Returns whether the running transfer replaces entries whose segments this replica has failed to compute. It then
    /// keeps the log until it has fetched, and so verified, the peers' segments.
    pub(in crate::replica) fn must_verify_sources(&self) -> bool {
        self.history.must_verify_sources
    }

    fn may_have_history(&self, context: &StepContext) -> bool {
        let mut summaries = context
            .peers
            .iter_last_heartbeats()
            .map(|(_, heartbeat)| HistorySummary::from(heartbeat.history));
        self.is_history_unknown(context)
            || self.history.has_segments()
            || summaries.any(|summary| summary.lineage.segment_count > 0)
    }

    /// Refuses to remove a member until this replica has read the copies that remain, unless the loss is allowed.
    pub(in crate::replica) fn check_removal_is_verified(
        &mut self,
        context: &StepContext,
        next: &Membership,
        change: &MembershipChange,
    ) -> Result<(), ChangeRefusal> {
        let removed = ReplicaSet::from_iter(
            context.consensus.get_membership().iter_replicas().filter(|&id| !next.contains(id)),
        );
        if change.allows_history_loss || removed.count_replicas() == 0 {
            return Ok(());
        }
        self.verify_remaining_copies(context, removed)
    }

    /// Refuses to remove a member or to change the voters, unless a replication quorum of the `next`
    /// voters holds the history or `change` waives that.
    pub(in crate::replica) fn check_history_copies(
        &self,
        context: &StepContext,
        next: &Membership,
        change: &MembershipChange,
    ) -> Result<(), ChangeRefusal> {
        if change.allows_history_loss {
            return Ok(());
        }
        let required_count = next.get_replication_quorum();
        let find_shortage = |removed| {
            let copy_count = next.count_voters(self.find_history_sources(context, removed).iter());
            (copy_count < required_count).then_some(copy_count)
        };
        for replica in
            context.consensus.get_membership().iter_replicas().filter(|&id| !next.contains(id))
        {
            let Some(copy_count) = find_shortage(Some(replica)) else { continue };
            if self.find_first_required_op(context, replica).is_some() {
                return Err(ChangeRefusal::LogNotImported { replica });
            } else if self.may_have_history(context) {
                return Err(ChangeRefusal::HistoryNotCopied {
                    replica,
                    copy_count,
                    required_count,
                });
            }
        }
        // This drops no copy, but requests would depend on the few replicas that have one.
        if next.get_voters() != context.consensus.get_membership().get_voters()
            && self.may_have_history(context)
            && let Some(copy_count) = find_shortage(None)
        {
            return Err(ChangeRefusal::VotersLackHistory { copy_count, required_count });
        }
        Ok(())
    }

    /// Refuses to attach `region` unless a majority of it holds the history, because a failover keeps only their copies.
    pub(in crate::replica) fn check_far_history(
        &self,
        context: &StepContext,
        region: &FarRegion,
    ) -> Result<(), ChangeRefusal> {
        let sources = self.find_history_sources(context, None);
        if !self.may_have_history(context) || region.find_majority_value(|id| sources.contains(id))
        {
            return Ok(());
        }
        Err(ChangeRefusal::StandbysLackHistory {
            copy_count: region.replicas.iter().filter(|&id| sources.contains(id)).count(),
            required_count: region.replicas.count_replicas() / 2 + 1,
        })
    }
}

impl StepContext<'_> {
    /// See [`Replica::find_checkpointing_peers`](crate::Replica::find_checkpointing_peers).
    pub(in crate::replica) fn find_checkpointing_peers(&self) -> ReplicaSet {
        let checkpoint_op = self.consensus.get_log().get_checkpoint().head.op;
        let peers = self.peers.iter_linked().filter(|&(id, heartbeat)| {
            self.consensus.get_membership().contains(id)
                && !heartbeat.lacks_history
                && heartbeat.checkpoint.head.op >= checkpoint_op
                && HistorySummary::from(heartbeat.history).can_compute_segments
        });
        peers.map(|(id, _)| id).collect()
    }
}
