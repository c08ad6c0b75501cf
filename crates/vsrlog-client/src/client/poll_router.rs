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
/// A slow transfer makes the client try another replica at most this often. Usually the client's own link is
/// the slow one, and each connection that starts to send first overflows its queue.
const MIN_TRANSFER_SWITCH_INTERVAL: Duration = Duration::from_secs(30);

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
    /// When each replica last failed a poll.
    failure_times: BTreeMap<ReplicaId, Instant>,
    /// Until when each replica gets no first attempt.
    avoidance_end_times: BTreeMap<ReplicaId, Instant>,
    /// When a replica was last avoided for a slow transfer.
    transfer_switch_time: Option<Instant>,
    attempt_timeout: Duration,
    /// When each replica last reported an idle log, and the op that it had not reached.
    idle_reports: BTreeMap<ReplicaId, (Instant, OpNumber)>,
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
        let (state, now) = (self.lock_state(), Instant::now());
        cluster.members.iter().min_by_key(|&replica| {
            let is_avoided =
                state.avoidance_end_times.get(&replica).is_some_and(|&time| now < time);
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
            let failure_time = state.failure_times.get(&replica);
            let is_suspected = failure_time.is_some_and(|time| time.elapsed() < SUSPICION_DURATION);
            (!cluster.reachable.contains(replica), is_suspected, replica <= previous)
        })
    }

    pub(super) fn record_failure(&self, replica: ReplicaId, delay: Duration) {
        let (mut state, now) = (self.lock_state(), Instant::now());
        let duration = (delay.saturating_mul(AVOIDANCE_FACTOR))
            .clamp(SUSPICION_DURATION, MAX_AVOIDANCE_DURATION);
        state.failure_times.insert(replica, now);
        let end_time = state.avoidance_end_times.entry(replica).or_insert(now);
        *end_time = (now + duration).max(*end_time);
    }

    pub(super) fn record_idle_log(&self, replica: ReplicaId, op: OpNumber) {
        self.lock_state().idle_reports.insert(replica, (Instant::now(), op));
    }

    /// Returns the time of the last report from `replica`, or from any for `None`, which shows that
    /// `op` was not reached.
    pub(super) fn find_idle_time(
        &self,
        replica: Option<ReplicaId>,
        op: OpNumber,
    ) -> Option<Instant> {
        (self.lock_state().idle_reports.iter())
            .filter(|&(&sender, report)| {
                replica.is_none_or(|replica| replica == sender) && report.1 <= op
            })
            .map(|(_, report)| report.0)
            .max()
    }

    pub(super) fn record_slow_transfer(&self, replica: ReplicaId) {
        let (mut state, now) = (self.lock_state(), Instant::now());
        if state.transfer_switch_time.is_none_or(|time| now - time >= MIN_TRANSFER_SWITCH_INTERVAL)
        {
            state.transfer_switch_time = Some(now);
            state.avoidance_end_times.insert(replica, now + MAX_AVOIDANCE_DURATION);
        }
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
