//! Checks that a replica which reports that it is ready is healthy, by what its machine really does.
//!
//! The replica may notice a fault as late as `docs/guarantees.md` allows, and a few ticks more.

use std::collections::BTreeMap;
use std::time::Duration;

use vsrlog_core::{ProtocolConfig, ReplicaStatus};
use vsrlog_format::message::{RecoveryState, Role};
use vsrlog_format::quorum::MAX_REPLICA_COUNT;
use vsrlog_format::types::{Instant, OpNumber, ReplicaId, View};

use crate::cluster::Stage;
use crate::network::Node;

/// The heartbeat intervals by which a timer may expire late.
const SLACK_TICKS: u32 = 5;

/// The values that an op number has had, with the time of each change.
#[derive(Default)]
struct OpSeries(Vec<(Instant, OpNumber)>);

impl OpSeries {
    /// A decrease also lowers the earlier values.
    fn record_op(&mut self, now: Instant, op: OpNumber) {
        while self.0.pop_if(|(_, last_op)| *last_op > op).is_some() {}
        if self.0.last().is_none_or(|&(_, last_op)| last_op < op) {
            self.0.push((now, op));
        }
    }

    fn get_op_before(&self, time: Instant) -> OpNumber {
        let count = self.0.partition_point(|&(change_time, _)| change_time < time);
        self.0[..count].last().map(|&(_, op)| op).unwrap_or_default()
    }
}

/// What the primary of one view had committed, and had synced and applied.
#[derive(Default)]
struct ViewProgress {
    commits: OpSeries,
    processed_ops: OpSeries,
}

#[derive(Clone, Copy, Default)]
struct ReplicaRecord {
    booted_at: Instant,
    /// The last boot or end of a pause. Stalls count from then.
    running_since: Instant,
    /// By [`Stage`].
    stalled_since: [Option<Instant>; 6],
    /// When a message of another replica last arrived.
    heard_at: Instant,
    /// Since when the replica has had uncommitted entries and this commit number.
    uncommitted_since: Option<(OpNumber, Instant)>,
}

pub(crate) struct HealthChecker {
    health_timeout: Duration,
    slack: Duration,
    /// The longest sleep of an idle replica, and the most that it sleeps between two probes.
    sleep_times: (Duration, Duration),
    replicas: [ReplicaRecord; MAX_REPLICA_COUNT],
    views: BTreeMap<View, ViewProgress>,
    /// Timeouts measure true time only while no monotonic clock has been wrong.
    has_wrong_clock: bool,
}

impl HealthChecker {
    pub(crate) fn new(config: &ProtocolConfig) -> Self {
        let timeout_ms = 5 * config.lag_timeout_ms.max(config.suspicion_timeout_ms);
        let sleep_ms = 4 * config.suspicion_timeout_ms * u64::from(config.sleeps_when_idle);
        let round_count = (3 * timeout_ms).div_ceil(2 * config.suspicion_timeout_ms);
        Self {
            sleep_times: [sleep_ms, sleep_ms * round_count].map(Duration::from_millis).into(),
            health_timeout: Duration::from_millis(timeout_ms),
            slack: Duration::from_millis(config.heartbeat_interval_ms) * SLACK_TICKS,
            replicas: Default::default(),
            views: BTreeMap::new(),
            has_wrong_clock: false,
        }
    }

    pub(crate) fn record_boot(&mut self, replica: ReplicaId, now: Instant) {
        self.replicas[replica.to_index()].booted_at = now;
        self.record_resumption(replica, now);
    }

    pub(crate) fn record_resumption(&mut self, replica: ReplicaId, now: Instant) {
        self.replicas[replica.to_index()].running_since = now;
    }

    pub(crate) fn record_stall(&mut self, replica: ReplicaId, stage: Stage, now: Option<Instant>) {
        let since = &mut self.replicas[replica.to_index()].stalled_since[stage as usize];
        *since = now.map(|now| since.unwrap_or(now));
    }

    pub(crate) fn record_arrival(&mut self, replica: ReplicaId, now: Instant) {
        self.replicas[replica.to_index()].heard_at = now;
    }

    pub(crate) fn record_wrong_clock(&mut self) {
        self.has_wrong_clock = true;
    }

    pub(crate) fn check_status(&mut self, now: Instant, status: &ReplicaStatus) {
        let (commit, record) = (status.commit, &mut self.replicas[status.id.to_index()]);
        let is_waiting = status.role == Role::Primary && status.head.op > commit;
        let previous = record.uncommitted_since.filter(|&(op, _)| op == commit);
        record.uncommitted_since = is_waiting.then(|| previous.unwrap_or((commit, now)));
        if status.role == Role::Primary {
            let progress = self.views.entry(status.view).or_default();
            progress.commits.record_op(now, commit);
            progress.processed_ops.record_op(now, status.synced_op.min(status.applied_op));
        }
        if status.is_ready() {
            let name = Node::from(status.id);
            assert!(
                status.standing == RecoveryState::Verified
                    && !status.membership.is_demoted(status.id)
                    && status.is_serving == (status.role == Role::Primary),
                "{name} is ready, although it does not take part in a serving view"
            );
        }
        if !self.has_wrong_clock {
            self.check_stalls(now, status);
            self.check_lag(now, status);
        }
    }

    fn check_stalls(&self, now: Instant, status: &ReplicaStatus) {
        let (name, record) = (Node::from(status.id), &self.replicas[status.id.to_index()]);
        let compute_age = |since: Option<Instant>| {
            since.map_or(Duration::ZERO, |since| now - since.max(record.running_since))
        };
        for stage in [Stage::Write, Stage::Apply] {
            // An idle stage is probed after half a timeout.
            let age = compute_age(record.stalled_since[stage as usize]);
            assert!(
                !status.is_ready()
                    || age <= self.health_timeout * 3 / 2 + self.slack + self.sleep_times.1,
                "{name} is ready, although its {stage:?} stage has been stalled for {age:?}"
            );
        }
        let age = compute_age(record.uncommitted_since.map(|(_, since)| since));
        assert!(
            !status.is_serving || age <= self.health_timeout + self.slack,
            "{name} is serving, although it has committed none of its entries for {age:?}"
        );
    }

    fn check_lag(&self, now: Instant, status: &ReplicaStatus) {
        if !status.is_ready() || status.role == Role::Primary {
            return;
        }
        let (name, record) = (Node::from(status.id), &self.replicas[status.id.to_index()]);
        let max_age = self.health_timeout + self.slack + self.sleep_times.0 * 2;
        let silence = now - record.heard_at;
        assert!(silence <= max_age, "{name} is ready, although it heard nothing for {silence:?}");
        let time = Instant(now.0.saturating_sub(max_age.as_nanos() as u64)).max(record.booted_at);
        // A replica may have measured itself against the primary of an earlier view.
        let Some(progress) = self.views.get(&status.view) else { return };
        for (verb, op, series) in [
            ("synced", status.synced_op, &progress.commits),
            ("applied", status.applied_op, &progress.processed_ops),
        ] {
            let expected_op = series.get_op_before(time);
            assert!(
                op >= expected_op,
                "{name} is ready with op {op} {verb}, although its primary was at op {expected_op} \
                 {:?} ago",
                now - time
            );
        }
    }
}
