//! The state that the committed entries produce: its execution, checkpoints, history and transfer, and the disk
//! space and memory for them.
//!
//! [`StateManager`] owns all of it. Other directories can only read its parts.

pub(super) mod apply;
pub(super) mod checkpoint_schedule;
pub(super) mod checkpoints;
pub(super) mod chunks;
pub(super) mod disk_space;
pub(super) mod history_copies;
pub(super) mod history_upkeep;
pub(super) mod memory_limits;
mod removal_check;
pub(super) mod required_log;
pub(super) mod results;
pub(super) mod shutdown_checkpoint;
pub(super) mod state_transfer;

use std::collections::BTreeSet;

use vsrlog_checkpoint::checkpoint::ChunkId;
use vsrlog_format::message::Heartbeat;
use vsrlog_format::op_gaps::OpGaps;
use vsrlog_format::quorum::MAX_REPLICA_COUNT;
use vsrlog_format::storage::StoredState;

use crate::replica::ReplicaOptions;
use crate::replica::context::StepContext;
use crate::replica::state::apply::ApplyFeed;
use crate::replica::state::checkpoints::Checkpoints;
use crate::replica::state::chunks::ChunkFetcher;
use crate::replica::state::disk_space::DiskSpace;
use crate::replica::state::history_upkeep::HistoryUpkeep;
use crate::replica::state::memory_limits::MemoryLimits;
use crate::replica::state::required_log::RequiredLog;
use crate::replica::state::results::Results;
use crate::replica::state::shutdown_checkpoint::ShutdownCheckpoint;
use crate::replica::state::state_transfer::StateTransfer;

#[derive(Clone, Debug)]
pub(super) struct StateManager {
    /// The keys whose submissions a primary refuses.
    pub(in crate::replica) revoked_keys: std::collections::BTreeSet<(
        vsrlog_format::types::ClientIdentity,
        vsrlog_format::access::KeyTag,
    )>,
    apply_feed: ApplyFeed,
    checkpoints: Checkpoints,
    results: Results,
    state_transfer: StateTransfer,
    required_log: RequiredLog,
    disk_space: DiskSpace,
    memory_limits: MemoryLimits,
    history: HistoryUpkeep,
    shutdown_checkpoint: Option<ShutdownCheckpoint>,
    /// The damaged chunks of the checkpoint in use.
    chunk_repair: ChunkFetcher,
    /// The chunks that are being read for each peer.
    served_chunks: [BTreeSet<ChunkId>; MAX_REPLICA_COUNT],
    /// Whether the executor has been told to restore a checkpoint, and will report its `op_gaps`.
    has_restored: bool,
    op_gaps: Option<OpGaps>,
    /// That of the state machine's validator, or zero.
    validator_id: u64,
}

impl StateManager {
    pub(super) fn new(options: &ReplicaOptions, stored: &StoredState) -> Self {
        Self {
            apply_feed: ApplyFeed::default(),
            revoked_keys: Default::default(),
            checkpoints: Checkpoints::default(),
            results: Results::new(stored, &options.config),
            state_transfer: StateTransfer::default(),
            required_log: RequiredLog::default(),
            disk_space: DiskSpace::default(),
            memory_limits: MemoryLimits::new(options.memory_estimator),
            history: HistoryUpkeep::default(),
            shutdown_checkpoint: None,
            chunk_repair: ChunkFetcher::default(),
            served_chunks: Default::default(),
            has_restored: false,
            op_gaps: None,
            validator_id: options.request_validator.map_or(0, |validator| validator.id.get()),
        }
    }

    pub(super) fn get_apply_feed(&self) -> &ApplyFeed {
        &self.apply_feed
    }

    pub(super) fn get_checkpoints(&self) -> &Checkpoints {
        &self.checkpoints
    }

    pub(super) fn get_results(&self) -> &Results {
        &self.results
    }

    pub(super) fn get_results_mut(&mut self) -> &mut Results {
        &mut self.results
    }

    pub(super) fn get_state_transfer(&self) -> &StateTransfer {
        &self.state_transfer
    }

    pub(super) fn get_required_log(&self) -> &RequiredLog {
        &self.required_log
    }

    pub(super) fn get_disk_space(&self) -> &DiskSpace {
        &self.disk_space
    }

    pub(super) fn get_memory_limits(&self) -> &MemoryLimits {
        &self.memory_limits
    }

    pub(super) fn has_restored(&self) -> bool {
        self.has_restored
    }

    pub(super) fn find_op_gaps(&self) -> Option<&OpGaps> {
        self.op_gaps.as_ref()
    }

    /// Returns a heartbeat with the fields of this directory, and defaults in the others.
    pub(super) fn describe_state(&self, context: &StepContext) -> Heartbeat {
        let pinned = self.state_transfer.get_pinned_checkpoint();
        Heartbeat {
            processed_op: self.apply_feed.get_processed_op(context),
            trimmed_op: context.consensus.get_log().get_trimmed_op(),
            last_required_op: self.required_log.last_required_op,
            validator_id: self.validator_id,
            checkpoint: *context.consensus.get_log().get_checkpoint(),
            checkpoint_digest: self.checkpoints.get_checkpoint_digest(context),
            pinned_manifest: pinned.manifest,
            pinned_head: pinned.head,
            results: self.describe_results(context),
            history: self.describe_history(context).into(),
            lacks_history: self.lacks_history(context),
            has_space: self.disk_space.has_space(),
            max_checkpoint_interval_bytes: self.disk_space.get_reported_interval_bytes(),
            max_in_flight_bytes: self.disk_space.get_own_in_flight_bytes(),
            unsaved_memory_limit: self.memory_limits.get_reported_unsaved_limit(),
            state_memory_limit: self.memory_limits.get_reported_state_limit(),
            is_checkpoint_requested: checkpoint_schedule::has_early_checkpoint(context),
            has_preserved_log: self.required_log.has_preserved_log(),
            ..Heartbeat::default()
        }
    }

    pub(super) fn update_peer_limits(&mut self, context: &StepContext) {
        self.memory_limits.update_peer_limits(context.peers, context.consensus.get_membership());
    }

    pub(super) fn restore_stored_checkpoint(&mut self, context: &StepContext) {
        self.checkpoints.restore_stored_checkpoint(context);
    }
}
