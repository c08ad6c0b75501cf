//! Decides when the scrubber of a replica's log takes its next step, which reads about 256 KiB.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use vsrlog_storage::{Scrubber, StorageError};

use super::lifecycle::Lifecycle;

const STEP_INTERVAL: Duration = Duration::from_secs(1);
/// The interval between the steps of all groups of a node, which therefore read at most 16 MiB/s.
const SHARED_STEP_INTERVAL: Duration = Duration::from_micros(15_625);
/// The pause of a quiet group after it has verified its whole log, which is often smaller than a step.
const QUIET_CYCLE_INTERVAL: Duration = Duration::from_secs(60);

/// The time of the last step that a group of a node has reserved. Clones share it.
#[derive(Clone, Default)]
pub(super) struct ScrubBudget(Arc<Mutex<Option<Instant>>>);

impl ScrubBudget {
    /// Returns the time of a step, which is `earliest_time` unless many groups are scrubbing.
    fn reserve_step(&self, earliest_time: Instant) -> Instant {
        let mut last_time = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let free_time = last_time.map_or(earliest_time, |time| time + SHARED_STEP_INTERVAL);
        *last_time.insert(free_time.max(earliest_time))
    }
}

pub(super) struct PacedScrubber {
    scrubber: Scrubber,
    budget: ScrubBudget,
    step_time: Instant,
}

impl PacedScrubber {
    pub(super) fn new(scrubber: Scrubber, budget: ScrubBudget) -> Self {
        let step_time = budget.reserve_step(Instant::now() + STEP_INTERVAL);
        Self { scrubber, budget, step_time }
    }

    pub(super) fn get_step_time(&self) -> Instant {
        self.step_time
    }

    pub(super) fn run_due_step(&mut self, lifecycle: &Lifecycle) -> Result<(), StorageError> {
        if Instant::now() < self.step_time {
            return Ok(());
        }
        if let Some(ops) = self.scrubber.run_step()? {
            tracing::warn!(replica = lifecycle.replica.0, ?ops, "found damaged ops");
        }
        self.step_time = match lifecycle.is_quiet() && self.scrubber.is_cycle_complete() {
            true => Instant::now() + QUIET_CYCLE_INTERVAL,
            false => self.budget.reserve_step(Instant::now() + STEP_INTERVAL),
        };
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn groups_keep_their_own_rate_until_they_exceed_that_of_the_node() {
        for (group_count, expected_interval_s) in [(1, 1), (64, 1), (640, 10)] {
            let (budget, start_time) = (ScrubBudget::default(), Instant::now());
            let mut times = vec![start_time; group_count];
            let mut run_round = || {
                times
                    .iter_mut()
                    .for_each(|time| *time = budget.reserve_step(*time + STEP_INTERVAL));
                times[0]
            };
            let [first_time, second_time] = [run_round(), run_round()];
            assert_eq!(second_time - first_time, Duration::from_secs(expected_interval_s));
        }
    }
}
