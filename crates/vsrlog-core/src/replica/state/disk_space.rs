//! What a replica does while disks are full.
//!
//! A full disk still has a reserve, which is spent only on a way out: an operator's request that frees space,
//! a checkpoint, a view change or a membership change.
//!
//! - A full backup takes no entries while the primary serves without it.
//! - The primary refuses ordinary requests if its own disk is full, if it cannot commit without a full backup, or if
//!   more voters are full than may be down. Full backups then follow its log again.
//! - The primary keeps no more entries in flight than the reserve of each voter can log and checkpoint.
//! - A replica whose append has no space still syncs views and boot records, so it votes and answers recoveries.
//! - Checkpoints come as often as the smallest disk needs them.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use vsrlog_checkpoint::history_store::HistorySummary;
use vsrlog_format::message::RejectionReason;
use vsrlog_format::storage::{DiskState, LogSpace};
use vsrlog_format::types::{Instant, OpNumber, ReplicaSet};

use crate::replica::action::Actions;
use crate::replica::context::StepContext;
use crate::replica::liveness::health::Health;
use crate::replica::state::StateManager;

/// A backup that no quorum needs shortens the checkpoint interval of the others by at most this factor.
const MAX_INTERVAL_DIVISOR: u64 = 16;

/// The use of the file system that holds a replica's data directory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskStatus {
    /// The size of the file system.
    pub total_bytes: u64,
    /// Its free space.
    pub available_bytes: u64,
    /// The size of the files of the write-ahead log.
    pub log_bytes: u64,
    /// The space that the replica has allocated for a way out of a full disk.
    pub reserve_bytes: u64,
    /// About how much more the history, or another program, can take before the replica refuses requests.
    pub remaining_bytes: u64,
    /// When that happens at the rate of the last minutes, if the space is shrinking.
    pub time_until_full_s: Option<u64>,
}

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct DiskSpace {
    own: LogSpace,
    full_since: Option<Instant>,
    /// Whether this replica or a linked one is full.
    is_any_full: bool,
    is_quorum_full: bool,
    /// The checkpoint interval that the disks have room for.
    max_interval_bytes: Option<u64>,
    /// The lowest [`LogSpace::max_in_flight_bytes`] of the linked voters.
    max_peer_in_flight_bytes: Option<u64>,
}

impl DiskSpace {
    pub(in crate::replica) fn has_space(&self) -> bool {
        self.own.has_space()
    }

    pub(in crate::replica) fn get_promised_write_id(&self) -> u64 {
        self.own.promised_write_id
    }

    pub(in crate::replica) fn is_full(&self) -> bool {
        self.own.disk != DiskState::Available
    }

    pub(in crate::replica) fn is_any_full(&self) -> bool {
        self.is_any_full
    }

    pub(in crate::replica) fn is_quorum_full(&self) -> bool {
        self.is_quorum_full
    }

    pub(in crate::replica) fn is_log_full(&self) -> bool {
        self.own.is_log_full
    }

    pub(super) fn get_own_in_flight_bytes(&self) -> u64 {
        self.own.max_in_flight_bytes
    }

    /// Returns the value for [`Heartbeat::max_checkpoint_interval_bytes`].
    pub(super) fn get_reported_interval_bytes(&self) -> u64 {
        if self.is_full() { 0 } else { self.own.max_checkpoint_interval_bytes }
    }

    /// Returns whether the disk syncs no view number. One can overtake a write without space, but no membership.
    pub(in crate::replica) fn is_vote_stalled(
        &self,
        context: &StepContext,
        health: &Health,
    ) -> bool {
        let can_overtake = self.own.is_write_blocked
            && context.consensus.get_log().get_synced_epoch()
                == context.consensus.get_membership().get_epoch();
        health.is_disk_stalled(context) && !can_overtake
    }

    fn update_disk_space(&mut self, context: &StepContext) {
        let own = [(context.id, self.get_reported_interval_bytes())];
        let iter_intervals = || {
            let peers = context.peers.iter_linked();
            peers.map(|(id, heartbeat)| (id, heartbeat.max_checkpoint_interval_bytes)).chain(own)
        };
        let iter_available = || iter_intervals().filter(|&(_, bytes)| bytes > 0);
        let membership = context.consensus.get_membership();
        let weight = membership.compute_weight(iter_available().map(|(id, _)| id));
        let needs_full_replica = weight < membership.get_replication_quorum()
            && weight < membership.compute_weight(iter_intervals().map(|(id, _)| id));
        // With so many voters behind, no membership change could replace their disks.
        let full: ReplicaSet =
            iter_intervals().filter(|&(_, bytes)| bytes == 0).map(|(id, _)| id).collect();
        let others = membership.iter_replicas().filter(|&id| !full.contains(id));
        let is_quorum_full = needs_full_replica
            || membership.compute_weight(others) < membership.get_view_change_quorum();

        let floor = context.config.checkpoint_interval_bytes as u64 / MAX_INTERVAL_DIVISOR;
        let smallest = iter_available().map(|(_, bytes)| bytes.max(floor)).min();
        let replicated = Some(membership.find_replicated_value(iter_intervals()))
            .filter(|&interval| interval > 0);
        let own_bytes = Some(self.own.max_checkpoint_interval_bytes);
        *self = DiskSpace {
            is_any_full: full.count_replicas() > 0,
            is_quorum_full,
            max_interval_bytes: [smallest, replicated, own_bytes].into_iter().flatten().min(),
            max_peer_in_flight_bytes: (context.peers.iter_linked())
                .filter(|&(id, _)| membership.is_voter(id))
                .map(|(_, heartbeat)| heartbeat.max_in_flight_bytes)
                .min(),
            ..*self
        };
    }

    /// Returns `checkpoint_interval_bytes`, or less if a disk has no room for that.
    pub(super) fn get_checkpoint_interval_bytes(&self, context: &StepContext) -> usize {
        let max_bytes = self.max_interval_bytes.unwrap_or(u64::MAX);
        max_bytes.min(context.config.checkpoint_interval_bytes as u64) as usize
    }

    /// Returns why this replica, as the primary, has no room for an ordinary request.
    pub(in crate::replica) fn find_space_refusal(&self) -> Option<RejectionReason> {
        if self.is_full() || self.is_quorum_full {
            Some(RejectionReason::DiskFull)
        } else {
            self.is_log_full().then_some(RejectionReason::LogFull)
        }
    }

    /// Returns whether the disk of this backup allows more entries. With an exhausted reserve it takes only those
    /// that cannot commit without it: an append that finds no space blocks the writes that free the log.
    pub(super) fn has_disk_capacity(&self, context: &StepContext) -> bool {
        match self.own.disk {
            DiskState::Available => true,
            DiskState::Full => context.may_use_reserve(),
            DiskState::Exhausted => {
                context.may_use_reserve()
                    && context.consensus.get_matched_op() >= context.consensus.get_known_commit()
            }
        }
    }

    /// Returns the size of the entries that the primary may have appended, and not both synced and committed.
    /// A refusal for lack of space, and a request that frees it, never wait.
    pub(in crate::replica) fn get_max_in_flight_bytes(&self) -> usize {
        let DiskSpace { own, max_peer_in_flight_bytes, .. } = *self;
        match self.find_space_refusal() {
            Some(RejectionReason::DiskFull) => usize::MAX,
            _ => own.max_in_flight_bytes.min(max_peer_in_flight_bytes.unwrap_or(u64::MAX)) as usize,
        }
    }
}

impl StateManager {
    /// See [`Replica::handle_log_space`](crate::Replica::handle_log_space).
    pub(in crate::replica) fn handle_log_space(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        space: LogSpace,
    ) {
        let (now, is_full) = (context.get_now(), space.disk != DiskState::Available);
        if is_full != self.disk_space.is_full() {
            actions.request_heartbeat();
        }
        self.disk_space.own = space;
        self.disk_space.full_since = self.disk_space.full_since.or(Some(now)).filter(|_| is_full);
        self.disk_space.update_disk_space(context);
    }

    pub(in crate::replica) fn advance_disk_space(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
    ) {
        if actions.is_heartbeat_due() {
            self.disk_space.update_disk_space(context);
        }
    }

    /// Returns the size of the entries that a backup may have appended and not synced.
    pub(in crate::replica) fn get_max_unsynced_bytes(&self, context: &StepContext) -> usize {
        let own = self.disk_space.own;
        let available_bytes = own.max_checkpoint_interval_bytes.min(own.max_in_flight_bytes);
        let max_bytes = available_bytes.min(context.config.max_pipeline_bytes as u64) as usize;
        if self.can_extend_log(context) { max_bytes } else { 0 }
    }

    /// Returns the op after the log of a backup that has been full for long. The next `Checkpoint` entry may be
    /// further away than its disk has room for, so only a peer's checkpoint can free that log, or the resident
    /// segments that the primary has deleted.
    pub(super) fn find_op_after_full_log(&self, context: &StepContext) -> Option<OpNumber> {
        let delay = match self.disk_space.own.disk {
            // Its own checkpoint may never fit.
            DiskState::Exhausted => context.config.get_health_timeout(),
            _ => Duration::from_millis(context.config.checkpoint_lease_ms),
        };
        let head_op = context.consensus.get_head().op;
        if self.disk_space.full_since.is_none_or(|time| context.get_now() - time < delay)
            || !context.consensus.is_backup()
        {
            return None;
        }
        // The executor waits behind a checkpoint that does not fit. A transfer can leave segments to the peers.
        if self.checkpoints.is_job_out_of_space() && self.apply_feed.is_waiting_for_checkpoint() {
            return Some(self.apply_feed.get_sent_op() + 1);
        }
        let can_free_space = head_op > context.consensus.get_log().get_checkpoint().head.op
            || self.has_missed_deletion(context);
        // A reset would preserve a required log, and so free nothing.
        (can_free_space
            && !self.disk_space.has_disk_capacity(context)
            && !self.required_log.has_required_log(context))
        .then_some(head_op + 1)
    }

    /// Returns whether the primary has deleted segments that this replica has not.
    fn has_missed_deletion(&self, context: &StepContext) -> bool {
        let own_end = self.history.summary.deleted_end;
        context
            .find_primary_heartbeat()
            .is_some_and(|heartbeat| HistorySummary::from(heartbeat.history).deleted_end > own_end)
    }

    /// Returns the highest `deleted_end` of a peer's history if full disks stop the cluster and this replica cannot
    /// write its checkpoint, and otherwise 0.
    ///
    /// A replication quorum may then be unable to save the deletion before this replica has freed its segments. The
    /// peer's checkpoint must be in the committed part of this log, so the executor will apply the same deletion.
    /// That holds only for logic that is known to be deterministic, because nothing has compared that checkpoint.
    pub(super) fn get_unapplied_deleted_end(&self, context: &StepContext) -> u64 {
        let is_blocked = self.disk_space.is_quorum_full
            && self.disk_space.own.disk == DiskState::Exhausted
            && self.checkpoints.is_job_blocked();
        let is_deterministic = !context.config.checks_replay || context.config.has_verified_logic;
        if !is_blocked || !is_deterministic || self.results.find_divergence().is_some() {
            return 0;
        }
        let unsaved_ops = context.consensus.get_log().get_checkpoint().head.op + 1
            ..=context.consensus.get_commit();
        (context.peers.iter_linked())
            .filter(|(_, heartbeat)| unsaved_ops.contains(&heartbeat.checkpoint.head.op))
            .map(|(_, heartbeat)| {
                HistorySummary::from(heartbeat.history).get_computed_deleted_end()
            })
            .fold(0, u64::max)
    }
}

impl StepContext<'_> {
    /// Returns whether this backup may spend its reserve to catch up, because no primary serves without it.
    pub(super) fn may_use_reserve(&self) -> bool {
        !self.find_primary_heartbeat().is_some_and(|heartbeat| heartbeat.is_serving)
    }
}
