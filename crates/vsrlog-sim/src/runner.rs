//! Runs ranges of seeds on several threads, and turns violations into replay commands.

use std::fmt;
use std::ops::Range;
use std::panic;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::coverage::Coverage;
use crate::driver::{Report, Verbosity, run_seed};

/// One of this many seeds runs twice, to check that it is deterministic.
const RERUN_PERIOD: u64 = 32;

/// A seed that violated a check or made the code under test panic.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    /// The seed.
    pub seed: u64,
    /// The panic message.
    pub message: String,
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, message } = self;
        writeln!(formatter, "seed {seed} failed: {message}")?;
        write!(formatter, "replay: cargo run --release -p vsrlog-sim -- --seed {seed} --trace")
    }
}

/// The sum of the reports of many seeds.
#[derive(Clone, Debug, Default)]
pub struct Summary {
    /// The number of seeds that passed.
    pub passed_count: u64,
    /// Their number of events.
    pub step_count: u64,
    /// Their number of committed ops.
    pub op_count: u64,
    /// Their number of started views.
    pub view_count: u64,
    /// How many of them reached each rare branch.
    pub coverage: Coverage,
    /// The seeds that failed, in ascending order.
    pub failures: Vec<Failure>,
}

impl Summary {
    fn add_outcome(&mut self, outcome: Result<Report, Failure>) {
        match outcome {
            Ok(report) => {
                self.passed_count += 1;
                self.step_count += report.step_count;
                self.op_count += report.op_count;
                self.view_count += report.view_count;
                self.coverage.add_run(&report.coverage);
            }
            Err(failure) => {
                self.failures.push(failure);
                self.failures.sort_by_key(|failure| failure.seed);
            }
        }
    }
}

/// Runs `seed`, and for some seeds also checks that a second run is identical.
pub fn check_seed(seed: u64, verbosity: Verbosity) -> Result<Report, Failure> {
    check_runs(seed, |is_rerun| {
        run_seed(seed, if is_rerun { Verbosity::Silent } else { verbosity })
    })
}

fn check_runs(seed: u64, run: impl Fn(bool) -> Report) -> Result<Report, Failure> {
    catch_failure(seed, || {
        let report = run(false);
        let is_deterministic = !seed.is_multiple_of(RERUN_PERIOD) || run(true) == report;
        assert!(is_deterministic, "a second run of the seed was different");
        report
    })
}

pub(crate) fn catch_failure(seed: u64, run: impl FnOnce() -> Report) -> Result<Report, Failure> {
    panic::catch_unwind(panic::AssertUnwindSafe(run)).map_err(|payload| {
        let text = payload.downcast_ref::<&str>().copied();
        let text = text.or(payload.downcast_ref::<String>().map(String::as_str));
        Failure { seed, message: text.unwrap_or("a panic without a message").to_owned() }
    })
}

/// Runs `seeds` on `thread_count` threads, and calls `on_progress` after each one.
///
/// Seeds start in ascending order, and none starts after `max_failure_count` failures. So the first
/// failure of the summary is the lowest failing seed, whatever the timing of the threads.
pub fn check_seeds(
    seeds: Range<u64>,
    thread_count: usize,
    max_failure_count: usize,
    on_progress: impl Fn(&Summary) + Sync,
) -> Summary {
    let (next_seed, summary) = (AtomicU64::new(seeds.start), Mutex::new(Summary::default()));
    let run_worker = || {
        while let seed = next_seed.fetch_add(1, Ordering::Relaxed)
            && seed < seeds.end
        {
            let outcome = check_seed(seed, Verbosity::Silent);
            let mut summary = summary.lock().expect("seeds do not run under the lock");
            summary.add_outcome(outcome);
            on_progress(&summary);
            if summary.failures.len() >= max_failure_count {
                next_seed.store(seeds.end, Ordering::Relaxed);
            }
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..thread_count {
            scope.spawn(run_worker);
        }
    });
    summary.into_inner().expect("seeds do not run under the lock")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn different_rerun_is_a_failure_with_a_replay_command() {
        let report = run_seed(RERUN_PERIOD, Verbosity::Silent);
        let run = |is_rerun| Report { digest: u64::from(is_rerun), ..report.clone() };
        let failure = check_runs(RERUN_PERIOD, run).unwrap_err().to_string();
        assert!(failure.contains("a second run of the seed was different"), "{failure}");
        assert!(failure.ends_with("-p vsrlog-sim -- --seed 32 --trace"), "{failure}");
    }
}
