//! Which replica gets a poll. The polls of a client share what they learn of the replicas.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use vsrlog_core::types::{OpNumber, ReplicaId, ReplicaSet};

/// Above the time for which a replica holds a poll.
pub(super) const MIN_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(400);
const MAX_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(8);
/// How long a replica that was slow or behind is asked only if no other is available.
const SUSPICION_DURATION: Duration = Duration::from_secs(5);
/// A replica that has delayed a poll gets no first attempt for this many times the delay, so it costs a
/// sequence of polls only a fraction of its time.
const AVOIDANCE_FACTOR: u32 = 8;
const MAX_AVOIDANCE_DURATION: Duration = Duration::from_secs(120);

/// What the client knows of the cluster at one time.
#[derive(Clone, Copy)]
pub(super) struct ClusterState {
    pub(super) members: ReplicaSet,
    /// The members that are connected or have not been tried.
    pub(super) reachable: ReplicaSet,
    pub(super) recommended: ReplicaSet,
    pub(super) primary: ReplicaId,
    pub(super) entry_point: ReplicaId,
    pub(super) local_replica: Option<ReplicaId>,
    /// The highest op of a reply.
    pub(super) committed_op: OpNumber,
}

#[derive(Default)]
struct State {
    /// When each replica last failed a poll, and for how long it had delayed that.
    failures: BTreeMap<ReplicaId, (Instant, Duration)>,
    attempt_timeout: Duration,
}

#[derive(Default)]
pub(super) struct PollRouter(Mutex<State>);

impl PollRouter {
    /// Selects the receiver of a first attempt. That is `preferred`, unless it is the primary or another
    /// replica is more promising.
    pub(super) fn select_first_replica(
        &self,
        cluster: &ClusterState,
        preferred: ReplicaId,
    ) -> Option<ReplicaId> {
        let state = self.lock_state();
        cluster.members.iter().min_by_key(|&replica| {
            let is_avoided = state.failures.get(&replica).is_some_and(|&(time, delay)| {
                let duration = delay.saturating_mul(AVOIDANCE_FACTOR);
                time.elapsed() < duration.clamp(SUSPICION_DURATION, MAX_AVOIDANCE_DURATION)
            });
            let is_remote = Some(replica) != cluster.local_replica;
            (
                !cluster.reachable.contains(replica),
                is_avoided,
                is_remote && !cluster.recommended.contains(replica),
                is_remote && replica == cluster.primary,
                replica < preferred,
            )
        })
    }

    /// Selects the replica after `previous` among the most promising `candidates`. The recommendation does not
    /// count, because it may be outdated, and an idle subscription must reach the replicas that commit.
    pub(super) fn select_next_replica(
        &self,
        cluster: &ClusterState,
        candidates: impl Iterator<Item = ReplicaId>,
        previous: ReplicaId,
    ) -> Option<ReplicaId> {
        let state = self.lock_state();
        candidates.min_by_key(|&replica| {
            let failure = state.failures.get(&replica);
            let is_suspected = failure.is_some_and(|(time, _)| time.elapsed() < SUSPICION_DURATION);
            (!cluster.reachable.contains(replica), is_suspected, replica <= previous)
        })
    }

    pub(super) fn record_failure(&self, replica: ReplicaId, delay: Duration) {
        self.lock_state().failures.insert(replica, (Instant::now(), delay));
    }

    /// Adapts the attempt timeout to a reply. If it `is_late`, a further attempt was started in vain.
    pub(super) fn record_reply(&self, is_late: bool) {
        let mut state = self.lock_state();
        let timeout = state.attempt_timeout.max(MIN_ATTEMPT_TIMEOUT);
        state.attempt_timeout =
            if is_late { MAX_ATTEMPT_TIMEOUT.min(timeout * 2) } else { timeout - timeout / 16 };
    }

    /// Returns the time without a response after which another replica is asked too.
    pub(super) fn get_attempt_timeout(&self) -> Duration {
        self.lock_state().attempt_timeout.max(MIN_ATTEMPT_TIMEOUT)
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
