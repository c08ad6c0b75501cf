//! Which replica gets a poll. The polls of a client share what they learn of the replicas.

use std::collections::BTreeMap;
use std::time::Duration;

use vsrlog_format::quorum::{Member, MemberRole};
use vsrlog_format::types::{Instant, OpNumber, ReplicaId, ReplicaSet};

use super::ReadTarget;
use super::polls::PollRequest;
use super::router::Router;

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

#[derive(Clone, Debug, Default)]
pub(super) struct PollRouter {
    /// The replicas whose last connection or dial has failed.
    unreachable: ReplicaSet,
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

impl PollRouter {
    pub(super) fn set_unreachable(&mut self, replica: ReplicaId, is_unreachable: bool) {
        self.unreachable.remove(replica);
        if is_unreachable {
            self.unreachable.insert(replica);
        }
    }

    pub(super) fn is_unreachable(&self, replica: ReplicaId) -> bool {
        self.unreachable.contains(replica)
    }

    /// Selects the receiver of a first attempt. That is the caller's preferred one, unless it is the primary or another
    /// replica is more promising. A subscription goes to a standby in the entry point's zone, for which no commit waits.
    pub(super) fn select_first_replica(
        &self,
        router: &Router,
        request: PollRequest,
        now: Instant,
    ) -> ReplicaId {
        // The entry point is near, connected, and differs among clients.
        let preferred = request
            .preferred_replica
            .or(router.find_nearest_replica())
            .unwrap_or(router.get_entry_point());
        let membership = router.get_membership();
        let zone = membership.find_zone(router.get_entry_point());
        let is_near_standby =
            |member: &Member| member.role == MemberRole::Standby && Some(member.zone) == zone;
        let replica = membership.iter_replicas().min_by_key(|&replica| {
            let is_avoided = self.avoidance_end_times.get(&replica).is_some_and(|&time| now < time);
            let is_remote = Some(replica) != router.find_nearest_replica();
            (
                self.is_unreachable(replica),
                is_avoided,
                is_remote && !router.get_recommended_replicas().contains(replica),
                is_remote && replica == router.get_primary(),
                request.is_subscription
                    && is_remote
                    && !membership.find_member(replica).is_some_and(is_near_standby),
                replica < preferred,
            )
        });
        replica.unwrap_or(preferred)
    }

    /// Selects the replica after `previous` among the most promising `candidates`. The recommendation does not
    /// count, because it may be outdated, and an idle subscription must reach the replicas that commit.
    pub(super) fn select_next_replica(
        &self,

        candidates: impl Iterator<Item = ReplicaId>,
        previous: ReplicaId,
        now: Instant,
    ) -> Option<ReplicaId> {
        candidates.min_by_key(|&replica| {
            let failure_time = self.failure_times.get(&replica);
            let is_suspected = failure_time.is_some_and(|time| now - *time < SUSPICION_DURATION);
            (self.is_unreachable(replica), is_suspected, replica <= previous)
        })
    }

    pub(super) fn record_failure(&mut self, replica: ReplicaId, delay: Duration, now: Instant) {
        let duration = (delay.saturating_mul(AVOIDANCE_FACTOR))
            .clamp(SUSPICION_DURATION, MAX_AVOIDANCE_DURATION);
        self.failure_times.insert(replica, now);
        let end_time = self.avoidance_end_times.entry(replica).or_insert(now);
        *end_time = (now + duration).max(*end_time);
    }

    pub(super) fn record_idle_log(&mut self, replica: ReplicaId, op: OpNumber, now: Instant) {
        self.idle_reports.insert(replica, (now, op));
    }

    /// Returns the time of the last report from `target` which shows that `op` was not reached.
    pub(super) fn find_idle_time(&self, target: ReadTarget, op: OpNumber) -> Option<Instant> {
        (self.idle_reports.iter())
            .filter(|&(&sender, report)| {
                [ReadTarget::Any, ReadTarget::Replica(sender)].contains(&target) && report.1 <= op
            })
            .map(|(_, report)| report.0)
            .max()
    }

    pub(super) fn record_slow_transfer(&mut self, replica: ReplicaId, now: Instant) {
        if self.transfer_switch_time.is_none_or(|time| now - time >= MIN_TRANSFER_SWITCH_INTERVAL) {
            self.transfer_switch_time = Some(now);
            self.avoidance_end_times.insert(replica, now + MAX_AVOIDANCE_DURATION);
        }
    }

    /// Adapts the attempt timeout to a reply. If it `is_late`, a further attempt was started in vain.
    pub(super) fn record_reply(&mut self, is_late: bool) {
        let timeout = self.attempt_timeout.max(MIN_ATTEMPT_TIMEOUT);
        self.attempt_timeout =
            if is_late { MAX_ATTEMPT_TIMEOUT.min(timeout * 2) } else { timeout - timeout / 16 };
    }

    /// Returns the time without a response after which another replica is asked too.
    pub(super) fn get_attempt_timeout(&self) -> Duration {
        self.attempt_timeout.max(MIN_ATTEMPT_TIMEOUT)
    }
}
