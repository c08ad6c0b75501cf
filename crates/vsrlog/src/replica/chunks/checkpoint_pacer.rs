//! Spreads the writes of a checkpoint evenly over the interval until the next one.
//!
//! The rate is the remaining size divided by the remaining time. Both are estimates: the size follows the previous
//! checkpoints, and the time follows the growth of the log since the capture. So a checkpoint that falls behind
//! accelerates continuously, and is not paced at all once it is awaited. `journal/steady-checkpoints.md` has the
//! measurements.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use vsrlog_core::CheckpointDemand;

use super::pacer::{OperationSchedule, compute_cost_bytes};

/// A checkpoint of this multiple of the expected size would end with the interval.
const SIZE_MARGIN: f64 = 1.15;
/// The next checkpoint is expected to be this much larger than one that was late.
const LATE_SIZE_FACTOR: f64 = 2.0;
/// At least this share of the written size is assumed to remain.
const MIN_REMAINING_SHARE: f64 = 1.0 / 8.0;
/// The lowest rate, as a share of the idle rate.
const MIN_RATE_SHARE: f64 = 1.0 / 8.0;
/// A checkpoint takes longer than this only if it would at the idle rate too.
const MAX_DURATION: Duration = Duration::from_secs(60);

struct SharedState {
    demand: CheckpointDemand,
    /// The expected size of a checkpoint, relative to the entries that it covers.
    size_ratio: f64,
    remaining_time: Option<Duration>,
}

/// What the event loop and the writers of successive checkpoints tell each other.
pub(in crate::replica) struct CheckpointPlan(Mutex<SharedState>);

impl Default for CheckpointPlan {
    fn default() -> Self {
        let demand = CheckpointDemand::default();
        Self(Mutex::new(SharedState { demand, size_ratio: 1.0, remaining_time: None }))
    }
}

impl CheckpointPlan {
    fn lock_state(&self) -> MutexGuard<'_, SharedState> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Records `demand`, and returns the time that the running checkpoint would still take without pacing.
    pub(in crate::replica) fn exchange_demand(&self, demand: CheckpointDemand) -> Option<Duration> {
        let mut state = self.lock_state();
        state.demand = demand;
        state.remaining_time
    }
}

/// Paces one attempt to write a checkpoint.
pub(super) struct CheckpointPacer<'a> {
    plan: &'a CheckpointPlan,
    idle_bytes_per_s: f64,
    capture_time: Instant,
    schedule: OperationSchedule,
    cost_bytes: f64,
    total_delay: Duration,
    /// It stays set when the primary has finished the checkpoint, and withdraws the request.
    is_requested: bool,
}

impl<'a> CheckpointPacer<'a> {
    pub(super) fn new(plan: &'a CheckpointPlan, idle_mib_s: u64, capture_time: Instant) -> Self {
        Self {
            plan,
            idle_bytes_per_s: (idle_mib_s << 20) as f64,
            capture_time,
            schedule: OperationSchedule::new(capture_time),
            cost_bytes: 0.0,
            total_delay: Duration::ZERO,
            is_requested: false,
        }
    }

    /// Returns the delay from `now` until an operation on `bytes` may start.
    pub(super) fn schedule_operation(
        &mut self,
        bytes: usize,
        is_log_idle: bool,
        now: Instant,
    ) -> Duration {
        let state = &mut *self.plan.lock_state();
        let (demand, elapsed) = (state.demand, now - self.capture_time);
        self.is_requested |= demand.is_requested;
        self.cost_bytes += compute_cost_bytes(bytes) as f64;
        let planned_bytes = SIZE_MARGIN * state.size_ratio * count_covered_bytes(&demand);
        let remaining_bytes =
            (planned_bytes - self.cost_bytes).max(MIN_REMAINING_SHARE * self.cost_bytes);
        let busy_s = elapsed.saturating_sub(self.total_delay).as_secs_f64();
        state.remaining_time =
            Duration::try_from_secs_f64(busy_s * remaining_bytes / self.cost_bytes).ok();

        let remaining_log_bytes = demand.interval_bytes.saturating_sub(demand.uncaptured_bytes);
        if demand.is_awaited || remaining_log_bytes == 0 {
            return Duration::ZERO;
        }
        let min_rate = if is_log_idle || self.is_requested {
            self.idle_bytes_per_s
        } else {
            (planned_bytes / MAX_DURATION.as_secs_f64())
                .clamp(MIN_RATE_SHARE * self.idle_bytes_per_s, self.idle_bytes_per_s)
        };
        let log_rate = demand.uncaptured_bytes as f64 / elapsed.as_secs_f64();
        let rate = min_rate.max(remaining_bytes * log_rate / remaining_log_bytes as f64);
        let delay = self.schedule.schedule_operation(bytes, rate, now);
        self.total_delay += delay;
        delay
    }

    /// Derives the expected size of the next checkpoint from this complete one.
    pub(super) fn record_completion(&self) {
        let state = &mut *self.plan.lock_state();
        let is_late = state.demand.uncaptured_bytes >= state.demand.interval_bytes;
        let factor = if is_late { LATE_SIZE_FACTOR } else { 1.0 };
        let ratio = factor * self.cost_bytes / count_covered_bytes(&state.demand);
        // A requested checkpoint is smaller than those of whole intervals.
        let lowest_ratio =
            if self.is_requested { state.size_ratio } else { state.size_ratio.midpoint(ratio) };
        state.size_ratio = ratio.max(lowest_ratio);
    }
}

impl Drop for CheckpointPacer<'_> {
    fn drop(&mut self) {
        self.plan.lock_state().remaining_time = None;
    }
}

/// Returns at least a whole interval, because a checkpoint may have a part that does not depend on its entries.
fn count_covered_bytes(demand: &CheckpointDemand) -> f64 {
    demand.captured_bytes.max(demand.interval_bytes).max(1) as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: f64 = (1 << 20) as f64;
    const PART_BYTES: usize = 256 << 10;
    const INTERVAL_BYTES: usize = 256 << 20;

    /// A checkpoint in virtual time.
    #[derive(Clone, Copy)]
    struct Run {
        size_mib: usize,
        /// Maps seconds since the capture to the MiB of the log since then.
        compute_log_mib: fn(f64) -> f64,
        /// Maps those seconds to the highest rate of the writer.
        compute_disk_mib_s: fn(f64) -> f64,
        is_log_idle: bool,
        demand: CheckpointDemand,
    }

    /// An interval takes 8 s.
    const STEADY_RUN: Run = Run {
        size_mib: 224,
        compute_log_mib: |time_s| 32.0 * time_s,
        compute_disk_mib_s: |_| 1000.0,
        is_log_idle: false,
        demand: CheckpointDemand {
            interval_bytes: INTERVAL_BYTES,
            captured_bytes: INTERVAL_BYTES,
            uncaptured_bytes: 0,
            is_requested: false,
            is_awaited: false,
        },
    };

    struct Outcome {
        duration_s: f64,
        /// The most that any quarter of a second has written, as a rate.
        peak_mib_s: f64,
        /// The time that the pacer has reported as remaining after half of the parts.
        halfway_estimate_s: f64,
    }

    fn write_checkpoint(plan: &CheckpointPlan, run: Run) -> Outcome {
        let (start, part_count) = (Instant::now(), (run.size_mib << 20) / PART_BYTES);
        let mut pacer = CheckpointPacer::new(plan, 32, start);
        let (mut time_s, mut part_counts, mut halfway_estimate_s) = (0.1, vec![0_u32; 1000], 0.0);
        for index in 0..part_count {
            let uncaptured_bytes = ((run.compute_log_mib)(time_s) * MIB) as usize;
            let estimate =
                plan.exchange_demand(CheckpointDemand { uncaptured_bytes, ..run.demand });
            if index == part_count / 2 {
                halfway_estimate_s = estimate.unwrap().as_secs_f64();
            }
            let now = start + Duration::from_secs_f64(time_s);
            time_s += pacer.schedule_operation(PART_BYTES, run.is_log_idle, now).as_secs_f64();
            time_s += PART_BYTES as f64 / MIB / (run.compute_disk_mib_s)(time_s);
            part_counts[(4.0 * time_s) as usize] += 1;
        }
        pacer.record_completion();
        drop(pacer);
        assert_eq!(plan.exchange_demand(run.demand), None);
        let peak_mib_s = part_counts.into_iter().max().unwrap().into();
        Outcome { duration_s: time_s, peak_mib_s, halfway_estimate_s }
    }

    fn create_trained_plan() -> CheckpointPlan {
        let plan = CheckpointPlan::default();
        (0..8).for_each(|_| _ = write_checkpoint(&plan, STEADY_RUN));
        plan
    }

    #[track_caller]
    fn assert_within(value: f64, expected: std::ops::Range<f64>) {
        assert!(expected.contains(&value), "{value} is not in {expected:?}");
    }

    #[test]
    fn steady_load_gets_an_even_rate_over_most_of_the_interval() {
        for (compute_log_mib, interval_s) in
            [((|time_s| 32.0 * time_s) as fn(f64) -> f64, 8.0), (|time_s| 6.4 * time_s, 40.0)]
        {
            let outcome =
                write_checkpoint(&create_trained_plan(), Run { compute_log_mib, ..STEADY_RUN });
            assert_within(outcome.duration_s / interval_s, 0.8..0.9);
            assert_within(outcome.peak_mib_s * outcome.duration_s / 224.0, 1.0..1.15);
        }
    }

    #[test]
    fn checkpoint_makes_up_for_a_stall_and_for_a_rising_load() {
        let compute_disk_mib_s = |time_s| if (2.0..4.0).contains(&time_s) { 1.0 } else { 1000.0 };
        let outcome =
            write_checkpoint(&create_trained_plan(), Run { compute_disk_mib_s, ..STEADY_RUN });
        assert!(outcome.duration_s < 8.0 && outcome.peak_mib_s < 56.0);

        // The interval ends after 14 s.
        let compute_log_mib = |time_s: f64| 6.4 * time_s + 41.6 * (time_s - 10.0).max(0.0);
        let outcome =
            write_checkpoint(&create_trained_plan(), Run { compute_log_mib, ..STEADY_RUN });
        assert_within(outcome.duration_s, 12.0..14.0);
    }

    #[test]
    fn larger_checkpoint_is_late_only_once() {
        let (plan, run) = (create_trained_plan(), Run { size_mib: 1000, ..STEADY_RUN });
        assert_within(write_checkpoint(&plan, run).duration_s, 8.0..9.0);
        assert_within(write_checkpoint(&plan, run).duration_s, 3.0..4.0);
        (0..8).for_each(|_| assert_within(write_checkpoint(&plan, run).duration_s, 4.0..7.2));
    }

    #[test]
    fn low_load_bounds_the_duration() {
        let (plan, run) =
            (create_trained_plan(), Run { compute_log_mib: |time_s| time_s / 2.0, ..STEADY_RUN });
        assert_within(write_checkpoint(&plan, run).duration_s, 45.0..60.0);
        let small_run = Run { size_mib: 4, ..run };
        (0..20)
            .for_each(|_| assert_within(write_checkpoint(&plan, small_run).duration_s, 0.5..1.1));
    }

    #[test]
    fn idle_or_requested_checkpoint_has_the_configured_rate_and_an_awaited_one_has_no_limit() {
        let run = Run { size_mib: 64, compute_log_mib: |time_s| time_s, ..STEADY_RUN };
        let requested = CheckpointDemand { is_requested: true, ..run.demand };
        let awaited = CheckpointDemand { is_awaited: true, ..run.demand };
        for (run, expected_s) in [
            (Run { is_log_idle: true, ..run }, 2.0..2.2),
            (Run { demand: requested, ..run }, 2.0..2.2),
            (Run { demand: awaited, ..run }, 0.16..0.17),
        ] {
            assert_within(write_checkpoint(&create_trained_plan(), run).duration_s, expected_s);
        }
    }

    #[test]
    fn small_requested_checkpoints_do_not_delay_the_next_full_one() {
        let plan = create_trained_plan();
        let demand = CheckpointDemand { is_requested: true, ..STEADY_RUN.demand };
        (0..8).for_each(|_| _ = write_checkpoint(&plan, Run { size_mib: 1, demand, ..STEADY_RUN }));
        assert_within(write_checkpoint(&plan, STEADY_RUN).duration_s, 6.4..7.2);
    }

    #[test]
    fn remaining_time_is_that_without_pacing() {
        for (compute_disk_mib_s, expected_s) in
            [((|_| 16.0) as fn(f64) -> f64, 7.0..10.0), (|_| 1000.0, 0.1..0.4)]
        {
            let run = Run { compute_disk_mib_s, ..STEADY_RUN };
            assert_within(
                write_checkpoint(&create_trained_plan(), run).halfway_estimate_s,
                expected_s,
            );
        }
    }
}
