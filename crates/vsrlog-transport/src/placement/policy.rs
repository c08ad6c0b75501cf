//! Decides when a layout ends, and when the next one may begin.
//!
//! A placed thread cannot wake on another core. So a layout ends if other programs use its cores, or if the replica's own
//! load no longer fits it. Linux then balances all threads as usual. That does not help if other programs keep every core
//! busy: the replica's threads would then also wait for each other.

use std::time::{Duration, Instant};

use super::layout::CoreRole;

/// The highest load, in cores, that other processes may put on the cores of a layout.
pub(super) const MAX_FOREIGN_LOAD: f64 = 0.6;
/// The largest fraction of the time for which a thread may wait for its core, after [`get_wait_weight`].
const MAX_WAIT_FRACTION: f64 = 0.25;
const MIN_BACKOFF: Duration = Duration::from_millis(500);
const MAX_BACKOFF: Duration = Duration::from_secs(64);
/// A backoff ends early once the own load is below this fraction of the load that did not fit.
const RETRY_LOAD_FRACTION: f64 = 0.7;

/// Helpers and background threads share cores by design, and no request depends on one at once.
pub(super) fn get_wait_weight(role: CoreRole) -> f64 {
    if matches!(role, CoreRole::Helper(_) | CoreRole::Background) { 0.4 } else { 1.0 }
}

/// The measurements of one interval with a layout.
#[derive(Clone, Copy, Debug)]
pub(super) struct Contention {
    pub(super) own_load: f64,
    pub(super) foreign_load: f64,
    /// Whether the foreign load leaves the threads no better core.
    pub(super) is_machine_full: bool,
    /// The highest weighted fraction of any thread.
    pub(super) wait_fraction: f64,
}

pub(super) struct PlacementPolicy {
    /// When the last layout ended.
    end_time: Instant,
    backoff: Duration,
    /// A lower own load ends the backoff.
    retry_load: f64,
}

impl PlacementPolicy {
    pub(super) fn new(now: Instant) -> Self {
        Self { end_time: now, backoff: Duration::ZERO, retry_load: 0.0 }
    }

    pub(super) fn may_begin_layout(&mut self, own_load: f64, now: Instant) -> bool {
        if own_load < self.retry_load {
            *self = Self::new(now);
        }
        now >= self.end_time + self.backoff
    }

    /// Returns whether the layout continues after an interval with `contention`.
    pub(super) fn review_layout(&mut self, contention: Contention, now: Instant) -> bool {
        let Contention { own_load, foreign_load, is_machine_full, wait_fraction } = contention;
        let has_foreign_load = foreign_load > MAX_FOREIGN_LOAD;
        if is_machine_full || !has_foreign_load && wait_fraction <= MAX_WAIT_FRACTION {
            return true;
        }
        // The backoff doubles while layouts fail sooner than it lasts, and shrinks otherwise.
        let layout_duration = (now - self.end_time).saturating_sub(self.backoff);
        self.backoff =
            (2 * self.backoff).saturating_sub(layout_duration).clamp(MIN_BACKOFF, MAX_BACKOFF);
        self.end_time = now;
        // A load below one core fits any layout, so its wait had another cause.
        let is_overload = !has_foreign_load && own_load > 1.0;
        self.retry_load = if is_overload { own_load * RETRY_LOAD_FRACTION } else { 0.0 };
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(250);
    const CALM: Contention =
        Contention { own_load: 2.0, foreign_load: 0.2, is_machine_full: false, wait_fraction: 0.1 };
    const OVERLOAD: Contention = Contention { own_load: 3.0, wait_fraction: 0.3, ..CALM };
    const NEIGHBOR: Contention = Contention { foreign_load: 1.0, ..CALM };

    /// Returns for each of `count` intervals with `contention` whether it had a layout, and advances `now`.
    fn run_intervals(
        policy: &mut PlacementPolicy,
        now: &mut Instant,
        contention: Contention,
        count: usize,
    ) -> Vec<bool> {
        let mut has_layout = policy.may_begin_layout(contention.own_load, *now);
        let run_interval = |_| {
            *now += INTERVAL;
            let has_next_layout = match has_layout {
                true => policy.review_layout(contention, *now),
                false => policy.may_begin_layout(contention.own_load, *now),
            };
            std::mem::replace(&mut has_layout, has_next_layout)
        };
        (0..count).map(run_interval).collect()
    }

    #[test]
    fn lasting_contention_leaves_a_layout_for_under_one_percent_of_the_time() {
        for contention in [OVERLOAD, NEIGHBOR] {
            let now = &mut Instant::now();
            let policy = &mut PlacementPolicy::new(*now);
            assert_eq!(run_intervals(policy, now, CALM, 100), [true; 100]);
            let intervals = run_intervals(policy, now, contention, 4_000);
            assert_eq!(intervals[..4], [true, false, false, true]);
            assert!(intervals.iter().filter(|&&has_layout| has_layout).count() < 40);
        }
    }

    #[test]
    fn layout_continues_while_other_programs_use_every_core() {
        let now = &mut Instant::now();
        let policy = &mut PlacementPolicy::new(*now);
        let contention = Contention { is_machine_full: true, wait_fraction: 0.5, ..NEIGHBOR };
        assert_eq!(run_intervals(policy, now, contention, 100), [true; 100]);
        assert_eq!(run_intervals(policy, now, NEIGHBOR, 2), [true, false]);
    }

    #[test]
    fn layout_resumes_at_once_after_an_overload_and_within_the_backoff_after_a_neighbor() {
        let now = &mut Instant::now();
        let policy = &mut PlacementPolicy::new(*now);
        run_intervals(policy, now, OVERLOAD, 1_000);
        assert_eq!(run_intervals(policy, now, CALM, 2), [true; 2]);

        run_intervals(policy, now, NEIGHBOR, 1_000);
        let intervals = run_intervals(policy, now, Contention { own_load: 0.1, ..CALM }, 1_000);
        assert!(!intervals[0] && intervals[256..] == [true; 744]);
        assert_eq!(run_intervals(policy, now, NEIGHBOR, 4), [true, false, false, true]);
    }
}
