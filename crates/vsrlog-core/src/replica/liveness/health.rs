//! The measurements behind a replica's readiness, which `status` defines.
//!
//! Silence is never taken for health. A disk and an executor that have no work are probed, and a
//! replica is current only as of the last heartbeat of the primary whose ops it has reached. Nothing
//! here affects safety.

use std::collections::VecDeque;
use std::time::Duration;

use vsrlog_executor::executor::ExecutorCommand;
use vsrlog_format::message::{Heartbeat, RecoveryState, Role};
use vsrlog_format::types::{Instant, OpNumber, ReplicaId};

use crate::replica::Phase;
use crate::replica::action::{Action, Actions};
use crate::replica::context::StepContext;
use crate::replica::liveness::Liveness;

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

    /// Returns whether the disk is due to be probed.
    fn update_stall_timers(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        applied_op: OpNumber,
    ) -> bool {
        let (now, probe_interval) = (context.get_now(), context.config.get_health_timeout() / 2);
        let commit = context.consensus.get_commit();
        let has_requests = context.has_pending_requests() && !context.is_waiting_for_far_region();
        self.commits.record_progress(now, commit.0, has_requests);

        let is_executing = applied_op < commit || self.is_executor_probed;
        let progress = applied_op.0 + self.answered_probe_count;
        self.executions.record_progress(now, progress, is_executing);
        if !is_executing && now - self.executions.advanced_at >= probe_interval {
            self.is_executor_probed = true;
            actions.push_back(Action::Execute(ExecutorCommand::Probe));
        }

        let (completed_count, pending_count) = context.consensus.get_log().count_writes();
        self.writes.record_progress(now, completed_count, pending_count > 0);
        pending_count == 0 && now - self.writes.advanced_at >= probe_interval
    }

    /// Returns the time until the disk or the executor is probed, which is zero while either has work.
    pub(super) fn compute_time_to_probe(
        &self,
        context: &StepContext,
        applied_op: OpNumber,
    ) -> Duration {
        let Health { executions, writes, is_executor_probed, .. } = self;
        let is_executing = *is_executor_probed || applied_op < context.consensus.get_commit();
        if is_executing || context.consensus.get_log().count_writes().1 > 0 {
            return Duration::ZERO;
        }
        let advanced_at = executions.advanced_at.min(writes.advanced_at);
        (advanced_at + context.config.get_health_timeout() / 2) - context.get_now()
    }

    fn update_lag_meters(&mut self, context: &StepContext, applied_op: OpNumber) {
        let Some((start, _)) = context.consensus.find_view_start() else { return };
        let (view_start_op, max_age) = (start.view_start_op, context.config.get_health_timeout());
        let target = if context.consensus.is_primary() {
            Some((context.get_machine_now(), context.consensus.get_commit(), view_start_op))
        } else {
            (context.find_primary_heartbeat()).and_then(|heartbeat| {
                Some((context.find_send_time(heartbeat)?, heartbeat.commit, heartbeat.processed_op))
            })
        };
        if let Some((time, commit, processed_op)) = target {
            self.sync_lag.add_target(time, commit.max(view_start_op), max_age);
            self.apply_lag.add_target(time, processed_op.max(view_start_op), max_age);
        }
        self.sync_lag.record_op(context.get_stored_op());
        self.apply_lag.record_op(applied_op);
    }

    /// Iterates over the replicas that would acknowledge an entry, each with the time as of which that
    /// is known.
    fn iter_acknowledger_times(
        &self,
        context: &StepContext,
    ) -> impl Iterator<Item = (ReplicaId, Option<Instant>)> {
        let peers = (context.peers.iter_linked())
            .filter(|(_, heartbeat)| heartbeat.recovery_state == RecoveryState::Verified)
            .filter(|(_, heartbeat)| heartbeat.has_space && !heartbeat.is_disk_stalled)
            .map(|(replica, heartbeat)| (replica, context.find_send_time(heartbeat)));
        peers.chain(
            (!self.is_disk_stalled(context)).then(|| (context.id, Some(context.get_machine_now()))),
        )
    }

    /// Returns the number of voters that would acknowledge an entry of this primary, if that is too few.
    pub(in crate::replica) fn find_acknowledger_shortage(
        &self,
        context: &StepContext,
    ) -> Option<usize> {
        let replicas = (self.iter_acknowledger_times(context))
            .filter(|&(_, time)| context.is_within(time, context.get_max_delay()))
            .map(|(replica, _)| replica);
        (!context.is_within(self.quorum_at, context.get_max_delay()))
            .then(|| context.consensus.get_membership().compute_weight(replicas))
    }

    /// Returns whether no optional change of the view or the voters should count on this replica's disk.
    pub(in crate::replica) fn is_disk_slow(&self, context: &StepContext) -> bool {
        context.get_now() - self.writes.started_at
            >= Duration::from_millis(context.config.lag_timeout_ms)
    }

    pub(in crate::replica) fn is_disk_stalled(&self, context: &StepContext) -> bool {
        context.has_stalled(self.writes)
    }

    pub(in crate::replica) fn is_executor_stalled(&self, context: &StepContext) -> bool {
        context.has_stalled(self.executions)
    }

    pub(in crate::replica) fn are_commits_stalled(&self, context: &StepContext) -> bool {
        context.has_stalled(self.commits)
    }

    /// Returns whether this replica has synced what the primary had committed `lag_timeout_ms` ago.
    pub(in crate::replica) fn is_log_synced(&self, context: &StepContext) -> bool {
        let time = self.sync_lag.find_reached_time(context.get_stored_op());
        context.is_within(time, context.get_max_delay())
    }

    /// Returns whether this replica has synced what the primary had committed, and applied what it had
    /// applied, at some time of this boot and view, and within the health timeout.
    pub(in crate::replica) fn is_current(
        &self,
        context: &StepContext,
        applied_op: OpNumber,
    ) -> bool {
        let Health { sync_lag, apply_lag, .. } = self;
        let time = (sync_lag.find_reached_time(context.get_stored_op()))
            .min(apply_lag.find_reached_time(applied_op));
        context.is_within(time, context.config.get_health_timeout())
    }
}

impl<'a> StepContext<'a> {
    /// Returns the op up to which this replica, voter or not, has synced the log of its view.
    fn get_stored_op(&self) -> OpNumber {
        self.consensus.get_log().get_durable_op().min(self.consensus.get_matched_op())
    }

    /// Returns the heartbeat of this backup's primary, if they are linked.
    pub(in crate::replica) fn find_primary_heartbeat(&self) -> Option<&'a Heartbeat> {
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
        // A tick evaluates the heartbeats of the previous round, and its result stands until the next.
        let sleep_time = match self.clock.has_slept_within(self.peers.get_timeout()) {
            true => self.config.get_max_sleep_time() * 2,
            false => Duration::ZERO,
        };
        time.is_some_and(|time| self.get_machine_now() - time < max_age + sleep_time)
    }

    /// Returns `lag_timeout_ms`, plus the age that the heartbeat of a linked peer may have.
    fn get_max_delay(&self) -> Duration {
        Duration::from_millis(self.config.lag_timeout_ms) + self.peers.get_timeout()
    }

    fn has_stalled(&self, timer: StallTimer) -> bool {
        self.get_now() - timer.started_at >= self.config.get_health_timeout()
    }

    fn has_pending_requests(&self) -> bool {
        matches!(self.consensus.get_phase(), Phase::Primary(primary)
            if primary.admission.has_queued_submissions() || self.consensus.get_head().op > self.consensus.get_commit())
    }
}

impl Liveness {
    /// Returns whether the disk is due to be probed.
    pub(in crate::replica) fn update_stall_timers(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        applied_op: OpNumber,
    ) -> bool {
        self.health.update_stall_timers(context, actions, applied_op)
    }

    pub(in crate::replica) fn update_lag_meters(
        &mut self,
        context: &StepContext,
        applied_op: OpNumber,
    ) {
        self.health.update_lag_meters(context, applied_op);
        if context.consensus.is_primary() {
            let times = self.health.iter_acknowledger_times(context);
            let time = context.consensus.get_membership().find_replicated_value(times);
            self.health.quorum_at = self.health.quorum_at.max(time);
        }
    }
}
