//! Faults of any number of clocks, and the return of log time to the true time after them.

use std::time::Duration;

use vsrlog_format::operator::OperatorCommand;
use vsrlog_format::types::{Instant, ReplicaId, Timestamp};

use super::faults::{Fault, FaultEnd};
use super::liveness::StaleExpectation;
use super::{Driver, Step};
use crate::clock::get_true_wall_time;
use crate::cluster::Cluster;
use crate::network::ClientId;
use crate::random::RngExt;

const YEAR_MS: u64 = 365 * 86_400_000;
/// The longest `clock_jump_delay_ms` that a run waits for, in suspicion timeouts.
const MAX_AWAITED_DELAY_TIMEOUTS: u64 = 10;

impl Driver {
    /// Gives each wall clock a small, harmless error. Some may be wrong from the start.
    pub(super) fn skew_wall_clocks(&mut self) {
        self.correct_wall_clocks(&self.list_other_replicas(&[]));
        if self.parameters.faults.contains(&Fault::WallClockJump) && self.rng.bool() {
            let replica = self.sample_replica();
            self.start_fault(Fault::WallClockJump, replica);
        }
    }

    pub(super) fn correct_wall_clocks(&mut self, replicas: &[ReplicaId]) {
        let max_skew_ms = self.cluster.get_options().protocol.max_clock_offset_ms as i64 / 4;
        for &replica in replicas {
            self.cluster.set_wall_clock_offset(replica, self.rng.i64(-max_skew_ms..=max_skew_ms));
        }
    }

    /// Samples the replicas of a clock fault, which include `replica` unless the seed has one wrong clock.
    fn sample_clock_group(&mut self, replica: ReplicaId) -> Vec<ReplicaId> {
        if let Some(replica) = self.parameters.wrong_clock {
            return vec![replica];
        }
        let probability = self.rng.sample_element(&[0.0, 0.0, 0.3, 0.6, 1.0]);
        let mut group = self.list_other_replicas(&[]);
        group.retain(|&id| id == replica || self.rng.sample_bernoulli(probability));
        group
    }

    pub(super) fn step_wall_clocks(&mut self, replica: ReplicaId) {
        let sign = self.rng.sample_element(&[-1, -1, 0, 1, 1, 1]);
        let offset_ms = sign * self.rng.sample_log_uniform(100, 50 * YEAR_MS) as i64;
        let group = self.sample_clock_group(replica);
        group.iter().for_each(|&replica| self.cluster.set_wall_clock_offset(replica, offset_ms));
        if self.rng.sample_bernoulli(0.2) {
            // The clocks are wrong at boot.
            self.schedule_step(Duration::ZERO, Step::StartFault(Fault::PowerLoss, replica));
        }
        if self.rng.bool() {
            self.schedule_end(FaultEnd::CorrectWallClocks(group));
        }
    }

    pub(super) fn start_wall_clock_drift(&mut self, replica: ReplicaId) {
        let rate_percent = self.rng.sample_element(&[0, 50, 90, 110, 200, 1_000, 100_000]);
        let group = self.sample_clock_group(replica);
        group.iter().for_each(|&replica| self.cluster.set_wall_clock_rate(replica, rate_percent));
        self.schedule_end(FaultEnd::CorrectWallClocks(group));
    }

    pub(super) fn disturb_monotonic_clocks(&mut self, replica: ReplicaId) {
        let (kind, group) = (self.rng.u8(..4), self.sample_clock_group(replica));
        let (duration, rate_percent) =
            (self.sample_timeouts(0.1, 1000.0), self.rng.sample_log_uniform(10, 400));
        for &replica in &group {
            match kind {
                0 => self.cluster.advance_monotonic_clock(replica, duration),
                1 => self.cluster.rewind_monotonic_clock(replica, duration),
                _ => self.cluster.set_clock_rate(replica, rate_percent),
            }
        }
        if kind >= 2 {
            self.schedule_end(FaultEnd::ResetClockRate(group));
        } else if kind == 0 && self.rng.bool() {
            // A later jump of the wall clocks to the same time must not count as a confirmation.
            let (delay, offset_ms) = (self.sample_timeouts(0.5, 2.0), duration.as_millis() as i64);
            self.schedule_end_after(delay, FaultEnd::AdvanceWallClocks(group, offset_ms));
        }
    }

    /// The drift is long, because it takes time to exceed the error of a timestamp. The wall clocks
    /// either share it or keep their rate.
    pub(super) fn start_oscillator_drift(&mut self, replica: ReplicaId) {
        let (rate_percent, group) =
            (self.rng.sample_element(&[25, 400, 400]), self.sample_clock_group(replica));
        let wall_rate_percent = self.rng.sample_element(&[rate_percent, 100]);
        for &replica in &group {
            self.cluster.set_clock_rate(replica, rate_percent);
            self.cluster.set_wall_clock_rate(replica, wall_rate_percent);
        }
        let duration = self.sample_timeouts(10.0, 70.0);
        self.schedule_end_after(duration, FaultEnd::ResetOscillators(group));
    }

    pub(super) fn request_time_reset(&mut self, replica: ReplicaId) {
        let operator_time = match self.rng.bool() {
            true => get_true_wall_time(self.cluster.get_time()),
            false => self.cluster.get_wall_time(replica),
        };
        self.send_time_reset(operator_time);
    }

    fn send_time_reset(&mut self, operator_time: Timestamp) {
        if let Some(primary) = self.cluster.find_primary() {
            let command = OperatorCommand::ResetTime { operator_time };
            self.cluster.send_operator_command(ClientId(0), primary, &command);
        }
    }

    /// Checks that neither one wrong wall clock nor fast monotonic clocks hold log time back. After more
    /// than one wrong wall clock or any wrong monotonic one, the clocks are corrected: log time must then
    /// catch up after the delay, and be correct after a reset.
    pub(super) fn require_current_log_time(
        &mut self,
        group: &[ReplicaId],
        deadline: Instant,
        client: ClientId,
    ) -> Result<(), StaleExpectation> {
        if self.cluster.get_protocol_checker().timestamps.is_outvoting_certain() {
            return self.require_no_time_lag(group, deadline, client);
        }
        if self.cluster.get_protocol_checker().timestamps.is_lag_excluded() {
            self.require_no_time_lag(group, deadline, client)?;
        }
        self.correct_wall_clocks(&self.list_other_replicas(&[]));
        let protocol = &self.cluster.get_options().protocol;
        let delay_timeout_count = protocol.clock_jump_delay_ms / protocol.suspicion_timeout_ms;
        if delay_timeout_count <= MAX_AWAITED_DELAY_TIMEOUTS {
            self.record_mark("liveness: AwaitedClockJump");
            // The correction may come just after an earlier jump has begun its own delay.
            for _ in 0..2 * delay_timeout_count + 4 {
                self.run_one_timeout(group, deadline, "the end of the delay")?;
            }
            self.require_no_time_lag(group, deadline, client)?;
        }
        self.reset_log_time(group, deadline)?;
        self.record_mark("liveness: ResetLogTime");
        self.cluster.forget_clock_faults();
        if let Some(primary) = self.cluster.find_primary().filter(|_| self.rng.bool()) {
            // The next primary must not return to the time before the reset.
            self.cluster.crash_replica(primary);
            return Err(StaleExpectation);
        }
        self.require_no_time_lag(group, deadline, client)?;
        if self.cluster.get_options().timer_delay.is_some() {
            self.require_condition(group, deadline, "all timers", Cluster::have_timers_fired)?;
            self.record_mark("liveness: FiredTimers");
        }
        Ok(())
    }

    /// Repeats the command until a primary that received it after this call has committed it.
    fn reset_log_time(
        &mut self,
        group: &[ReplicaId],
        deadline: Instant,
    ) -> Result<(), StaleExpectation> {
        const GOAL: &str = "a reset of log time";
        let find_resetting = |cluster: &Cluster| {
            let statuses = group.iter().map(|&id| cluster.get_status(id));
            statuses
                .filter(|status| status.clock.is_resetting)
                .map(|status| (status.id, status.view))
                .next()
        };
        // No heartbeat from before the correction may remain.
        self.run_one_timeout(group, deadline, GOAL)?;
        loop {
            self.require_condition(group, deadline, GOAL, |cluster| {
                find_resetting(cluster).is_none()
            })?;
            self.send_time_reset(get_true_wall_time(self.cluster.get_time()));
            let end = self.cluster.get_time() + self.cluster.get_suspicion_timeout();
            let is_answered =
                |cluster: &Cluster| find_resetting(cluster).is_some() || cluster.get_time() >= end;
            self.require_condition(group, deadline, GOAL, is_answered)?;
            let Some((primary, view)) = find_resetting(&self.cluster) else { continue };
            self.require_condition(group, deadline, GOAL, |cluster| {
                find_resetting(cluster).is_none()
            })?;
            if self.cluster.get_status(primary).view == view {
                return Ok(());
            }
        }
    }

    fn require_no_time_lag(
        &mut self,
        group: &[ReplicaId],
        deadline: Instant,
        client: ClientId,
    ) -> Result<(), StaleExpectation> {
        let max_error = self.cluster.get_protocol_checker().timestamps.get_max_error();
        let start_time = get_true_wall_time(self.cluster.get_time());
        let call =
            self.require_answer(group, deadline, |cluster| cluster.submit_request(client))?;
        let op = self.cluster.find_executed_op(call).expect("the request was answered");
        let timestamp = self.cluster.get_committed_log()[op.0 as usize - 1].timestamp;
        let lag = Duration::from_nanos(start_time.0.saturating_sub(timestamp.0));
        assert!(lag <= max_error, "the timestamp of op {op} is {lag:?} behind the correct clocks");
        Ok(())
    }
}
