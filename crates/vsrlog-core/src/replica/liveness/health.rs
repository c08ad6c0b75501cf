//! The measurements behind a replica's readiness, which `status` defines.
//!
//! Silence is never taken for health. A disk and an executor that have no work are probed, and a
//! replica is current only as of the last heartbeat of the primary whose ops it has reached. Nothing
//! here affects safety.

use std::collections::VecDeque;
use std::time::Duration;

use crate::executor::ExecutorCommand;
use crate::message::{Heartbeat, RecoveryState, Role};
use crate::replica::action::Action;
use crate::replica::{Phase, Replica};
use crate::types::{Instant, OpNumber, ReplicaId};

/// Measures for how long pending work has not advanced, in running time.
#[derive(Clone, Copy, Debug, Default)]
struct StallTimer {
    progress: u64,
    advanced_at: Instant,
    /// When the work last advanced, or none was pending.
    started_at: Instant,
}

impl StallTimer {
    fn record_progress(&mut self, now: Instant, progress: u64, is_pending: bool) {
        if std::mem::replace(&mut self.progress, progress) != progress {
            (self.advanced_at, self.started_at) = (now, now);
        } else if !is_pending {
            self.started_at = now;
        }
    }
}

/// Measures how old the latest target is that a replica has reached, in machine time, so that a pause
/// counts as lag.
#[derive(Clone, Debug, Default)]
struct LagMeter {
    /// The ops that are not reached yet, each with the time as of which it was the target.
    targets: VecDeque<(Instant, OpNumber)>,
    reached: Option<(Instant, OpNumber)>,
}

impl LagMeter {
    fn add_target(&mut self, time: Instant, op: OpNumber, max_age: Duration) {
        if self.targets.back().is_none_or(|&(last_time, _)| last_time < time) {
            self.targets.push_back((time, op));
        }
        while self.targets.pop_front_if(|(first_time, _)| time - *first_time > max_age).is_some() {}
    }

    fn record_op(&mut self, own_op: OpNumber) {
        while let Some(target) = self.targets.pop_front_if(|(_, op)| *op <= own_op) {
            self.reached = self.reached.max(Some(target));
        }
    }

    /// Returns the time of the latest reached target, unless a restore has moved `own_op` back.
    fn find_reached_time(&self, own_op: OpNumber) -> Option<Instant> {
        self.reached.filter(|&(_, op)| op <= own_op).map(|(time, _)| time)
    }
}

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct Health {
    writes: StallTimer,
    executions: StallTimer,
    commits: StallTimer,
    is_executor_probed: bool,
    answered_probe_count: u64,
    /// The synced log against the primary's commit number.
    sync_lag: LagMeter,
    /// The applied log against the primary's. Under a full load every executor is behind the commit
    /// number by up to a pipeline.
    apply_lag: LagMeter,
    /// At the primary: the machine time as of which R voters could acknowledge.
    quorum_at: Option<Instant>,
}

impl Health {
    /// The previous primary may have been replaced long before this replica learned of that.
    pub(in crate::replica) fn record_new_view(&mut self) {
        (self.sync_lag, self.apply_lag, self.quorum_at) = Default::default();
    }

    pub(in crate::replica) fn record_probe_response(&mut self) {
        self.is_executor_probed = false;
        self.answered_probe_count += 1;
    }
}

impl Replica {
    pub(in crate::replica) fn advance_health(&mut self) {
        if self.is_heartbeat_due {
            self.update_stall_timers();
            self.update_lag_meters();
            if self.consensus.is_primary() {
                let time = self
                    .consensus
                    .get_membership()
                    .find_replicated_value(self.iter_acknowledger_times());
                self.health.quorum_at = self.health.quorum_at.max(time);
            }
        }
    }

    fn update_stall_timers(&mut self) {
        let (now, probe_interval) = (self.get_now(), self.config.get_health_timeout() / 2);
        let (commit, applied_op) = (self.consensus.get_commit(), self.apply_feed.get_applied_op());
        let has_requests = self.has_pending_requests();
        let health = &mut self.health;
        health.commits.record_progress(now, commit.0, has_requests);

        let is_executing = applied_op < commit || health.is_executor_probed;
        let progress = applied_op.0 + health.answered_probe_count;
        health.executions.record_progress(now, progress, is_executing);
        if !is_executing && now - health.executions.advanced_at >= probe_interval {
            health.is_executor_probed = true;
            self.actions.push_back(Action::Execute(ExecutorCommand::Probe));
        }

        let (completed_count, pending_count) = self.consensus.get_log().count_writes();
        health.writes.record_progress(now, completed_count, pending_count > 0);
        let is_idle = pending_count == 0 && now - health.writes.advanced_at >= probe_interval;
        if is_idle && !self.epochs.is_joining {
            self.save_state();
        }
    }

    /// Returns the time until the disk or the executor is probed, which is zero while either has work.
    pub(super) fn compute_time_to_probe(&self) -> Duration {
        let Health { executions, writes, is_executor_probed, .. } = &self.health;
        let is_executing =
            *is_executor_probed || self.apply_feed.get_applied_op() < self.consensus.get_commit();
        if is_executing || self.consensus.get_log().count_writes().1 > 0 {
            return Duration::ZERO;
        }
        let advanced_at = executions.advanced_at.min(writes.advanced_at);
        (advanced_at + self.config.get_health_timeout() / 2) - self.get_now()
    }

    fn update_lag_meters(&mut self) {
        let Some((start, _)) = self.consensus.find_view_start() else { return };
        let (view_start_op, max_age) = (start.view_start_op, self.config.get_health_timeout());
        let target = if self.consensus.is_primary() {
            Some((self.get_machine_now(), self.consensus.get_commit(), view_start_op))
        } else {
            (self.find_primary_heartbeat()).and_then(|heartbeat| {
                Some((self.find_send_time(heartbeat)?, heartbeat.commit, heartbeat.processed_op))
            })
        };
        if let Some((time, commit, processed_op)) = target {
            self.health.sync_lag.add_target(time, commit.max(view_start_op), max_age);
            self.health.apply_lag.add_target(time, processed_op.max(view_start_op), max_age);
        }
        self.health.sync_lag.record_op(self.get_stored_op());
        self.health.apply_lag.record_op(self.apply_feed.get_applied_op());
    }

    /// Returns the op up to which this replica, voter or not, has synced the log of its view.
    fn get_stored_op(&self) -> OpNumber {
        self.consensus.get_log().get_durable_op().min(self.consensus.get_matched_op())
    }

    /// Iterates over the replicas that would acknowledge an entry, each with the time as of which that
    /// is known.
    fn iter_acknowledger_times(&self) -> impl Iterator<Item = (ReplicaId, Option<Instant>)> {
        let peers = (self.peers.iter_linked())
            .filter(|(_, heartbeat)| heartbeat.recovery_state == RecoveryState::Verified)
            .filter(|(_, heartbeat)| heartbeat.has_space && !heartbeat.is_disk_stalled)
            .map(|(replica, heartbeat)| (replica, self.find_send_time(heartbeat)));
        peers.chain((!self.is_disk_stalled()).then(|| (self.id, Some(self.get_machine_now()))))
    }

    /// Returns the number of voters that would acknowledge an entry of this primary, if that is too few.
    pub(in crate::replica) fn find_acknowledger_shortage(&self) -> Option<usize> {
        let replicas = (self.iter_acknowledger_times())
            .filter(|&(_, time)| self.is_within(time, self.get_max_delay()))
            .map(|(replica, _)| replica);
        (!self.is_within(self.health.quorum_at, self.get_max_delay()))
            .then(|| self.consensus.get_membership().compute_weight(replicas))
    }

    /// Returns the heartbeat of this backup's primary, if they are linked.
    pub(in crate::replica) fn find_primary_heartbeat(&self) -> Option<&Heartbeat> {
        let primary = self.consensus.get_primary();
        (self.peers.find_heartbeat_in_view(primary, self.consensus.get_view())).filter(
            |heartbeat| {
                heartbeat.role == Role::Primary && self.peers.get_linked().contains(primary)
            },
        )
    }

    /// Returns a lower bound of the local machine time at which `heartbeat` was sent.
    fn find_send_time(&self, heartbeat: &Heartbeat) -> Option<Instant> {
        (heartbeat.echo_boot_id == self.boot_id).then(|| heartbeat.echo.min(self.get_machine_now()))
    }

    fn get_machine_now(&self) -> Instant {
        self.clock.get_machine_time().monotonic
    }

    fn is_within(&self, time: Option<Instant>, max_age: Duration) -> bool {
        time.is_some_and(|time| self.get_machine_now() - time < max_age)
    }

    /// Returns `lag_timeout_ms`, plus the age that the heartbeat of a linked peer may have.
    fn get_max_delay(&self) -> Duration {
        Duration::from_millis(self.config.lag_timeout_ms) + self.peers.get_timeout()
    }

    fn has_stalled(&self, timer: StallTimer) -> bool {
        self.get_now() - timer.started_at >= self.config.get_health_timeout()
    }

    /// Returns whether no optional change of the view or the voters should count on this replica's disk.
    pub(in crate::replica) fn is_disk_slow(&self) -> bool {
        self.get_now() - self.health.writes.started_at
            >= Duration::from_millis(self.config.lag_timeout_ms)
    }

    pub(in crate::replica) fn is_disk_stalled(&self) -> bool {
        self.has_stalled(self.health.writes)
    }

    pub(in crate::replica) fn is_executor_stalled(&self) -> bool {
        self.has_stalled(self.health.executions)
    }

    pub(in crate::replica) fn are_commits_stalled(&self) -> bool {
        self.has_stalled(self.health.commits)
    }

    fn has_pending_requests(&self) -> bool {
        matches!(self.consensus.get_phase(), Phase::Primary(primary)
            if primary.admission.has_queued_submissions() || self.consensus.get_head().op > self.consensus.get_commit())
    }

    /// Returns whether this replica has synced what the primary had committed `lag_timeout_ms` ago.
    pub(in crate::replica) fn is_log_synced(&self) -> bool {
        let time = self.health.sync_lag.find_reached_time(self.get_stored_op());
        self.is_within(time, self.get_max_delay())
    }

    /// Returns whether this replica has synced what the primary had committed, and applied what it had
    /// applied, at some time of this boot and view, and within the health timeout.
    pub(in crate::replica) fn is_current(&self) -> bool {
        let Health { sync_lag, apply_lag, .. } = &self.health;
        let time = (sync_lag.find_reached_time(self.get_stored_op()))
            .min(apply_lag.find_reached_time(self.apply_feed.get_applied_op()));
        self.is_within(time, self.config.get_health_timeout())
    }
}
