//! The limits that the replicas' memory sets on the log.
//!
//! Each replica applies whatever has committed, also in a replay, so only the primary can keep the log within
//! their memory. It shortens the checkpoint interval, and refuses requests by which the state would not fit. Both
//! decisions are entries, so no result depends on the limit of the replica that computes it.

use std::num::NonZeroU64;

use vsrlog_format::entry::EntryContent;
use vsrlog_format::memory::{
    LimitPolicy, MemoryBudget, MemoryEstimator, MemoryStatus, RequestMemory,
    UNSAVED_BYTES_PER_ENTRY_BYTE,
};
use vsrlog_format::quorum::Membership;
use vsrlog_format::types::OpNumber;

use crate::replica::liveness::peers::Peers;
use crate::replica::state::StateManager;
use crate::replica::window::ByteWindow;

#[derive(Clone, Debug)]
pub(in crate::replica) struct MemoryLimits {
    pub(in crate::replica) estimator: MemoryEstimator,
    own: MemoryBudget,
    max_peer_unsaved_bytes: u64,
    max_peer_state_bytes: u64,
}

/// The requests that a primary has refused for lack of memory in its view.
#[derive(Clone, Copy, Debug, Default)]
pub(in crate::replica) struct MemoryRefusals {
    count: u64,
    last_state_bytes: u64,
}

/// A heartbeat omits zero words, so zero stands for no limit.
fn encode_limit(bytes: u64) -> u64 {
    bytes.wrapping_add(1)
}

fn find_lowest_limit(encoded_limits: impl Iterator<Item = u64>) -> u64 {
    encoded_limits.filter_map(NonZeroU64::new).min().map_or(u64::MAX, |limit| limit.get() - 1)
}

impl MemoryLimits {
    pub(in crate::replica) fn new(estimator: MemoryEstimator) -> Self {
        let own = MemoryBudget::UNLIMITED;
        Self { estimator, own, max_peer_unsaved_bytes: u64::MAX, max_peer_state_bytes: u64::MAX }
    }

    /// Returns `None` unless the state machine limits its state.
    pub(in crate::replica) fn get_status(&self, refusals: MemoryRefusals) -> Option<MemoryStatus> {
        (self.own.max_state_bytes < u64::MAX).then(|| MemoryStatus {
            state_bytes: self.own.state_bytes,
            max_state_bytes: self.own.max_state_bytes,
            is_refusing: refusals.last_state_bytes > self.compute_free_bytes(0),
            refusal_count: refusals.count,
        })
    }

    fn compute_free_bytes(&self, reserve_bytes: u64) -> u64 {
        (self.own.max_state_bytes.min(self.max_peer_state_bytes))
            .saturating_add(reserve_bytes)
            .saturating_sub(self.own.state_bytes)
    }

    pub(super) fn get_reported_unsaved_limit(&self) -> u64 {
        encode_limit(self.own.max_unsaved_bytes)
    }

    pub(super) fn get_reported_state_limit(&self) -> u64 {
        encode_limit(self.own.max_state_bytes)
    }

    /// A member that is down will replay the log, so it still bounds the interval. It causes no refusal, so that an
    /// operator can end those by stopping a replica that is too small.
    pub(in crate::replica) fn update_peer_limits(
        &mut self,
        peers: &Peers,
        membership: &Membership,
    ) {
        let members = membership.iter_replicas().filter_map(|id| peers.find_last_heartbeat(id));
        self.max_peer_unsaved_bytes =
            find_lowest_limit(members.map(|(heartbeat, _)| heartbeat.unsaved_memory_limit));
        let voters = peers.iter_linked().filter(|&(id, _)| membership.is_voter(id));
        self.max_peer_state_bytes =
            find_lowest_limit(voters.map(|(_, heartbeat)| heartbeat.state_memory_limit));
    }

    /// Returns the largest sum of the checkpoint interval and its overrun. Two of those can be unsaved.
    pub(super) fn get_max_uncaptured_bytes(&self) -> usize {
        let unsaved_bytes = self.own.max_unsaved_bytes.min(self.max_peer_unsaved_bytes);
        (unsaved_bytes / UNSAVED_BYTES_PER_ENTRY_BYTE / 2) as usize
    }

    /// Returns whether unsaved entries that count `interval_bytes` exceed this replica's memory.
    pub(super) fn exceeds_own_limit(&self, interval_bytes: usize) -> bool {
        interval_bytes as u64 > self.own.max_unsaved_bytes / UNSAVED_BYTES_PER_ENTRY_BYTE
    }

    /// Adds the state of `content` at `op` to that of the `unapplied` entries. Fails with its policy if it does not fit.
    pub(in crate::replica) fn reserve_state_bytes(
        &self,
        content: &EntryContent,
        op: OpNumber,
        unapplied: &mut ByteWindow,
        refusals: &mut MemoryRefusals,
    ) -> Result<(), LimitPolicy> {
        let RequestMemory { state_bytes, limit_policy, .. } =
            self.estimator.estimate_entry(content.kind, content.body.get_bytes());
        if state_bytes == 0 {
            return Ok(());
        }
        let uses_reserve = limit_policy == LimitPolicy::UseReserve;
        let free_bytes =
            self.compute_free_bytes(if uses_reserve { self.own.reserve_bytes } else { 0 });
        if state_bytes > free_bytes.saturating_sub(unapplied.get_bytes() as u64) {
            *refusals = MemoryRefusals { count: refusals.count + 1, last_state_bytes: state_bytes };
            return Err(limit_policy);
        }
        unapplied.push_range(op, state_bytes as usize);
        Ok(())
    }
}

impl StateManager {
    /// Returns what the entries that were sent to the executor since the last capture count toward the checkpoint interval.
    pub(in crate::replica) fn count_uncaptured_bytes(&self) -> usize {
        let feed = &self.apply_feed;
        // Until a later op is applied, the budget may be that from before the capture.
        let is_current = feed.get_applied_op() > feed.get_last_checkpoint_op();
        let measured_bytes = if is_current { self.memory_limits.own.uncaptured_bytes } else { 0 };
        feed.get_bytes_since_checkpoint()
            .max((measured_bytes / UNSAVED_BYTES_PER_ENTRY_BYTE) as usize)
    }

    /// See [`Replica::handle_memory_budget`](crate::Replica::handle_memory_budget).
    pub(in crate::replica) fn handle_memory_budget(&mut self, budget: MemoryBudget) {
        self.memory_limits.own = budget;
    }
}
