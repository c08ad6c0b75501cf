//! The checks by name, and the result of a run.
//!
//! Every reply names its op, so the checker needs no search for a linearization, and replays the calls in op order. It finds
//! the position of a failed write by looking up its first transfer id.
//!
//! | Check | Fails if |
//! |---|---|
//! | `OneOrder`, `Agreement` | Two calls have one position, or the replicas differ. |
//! | `Durability` | An acknowledged write is missing. |
//! | `AtMostOnce`, `NotExecuted` | A write executed twice, or executed although its error said otherwise. |
//! | `SessionOrder`, `RealTimeOrder` | The op order contradicts a session's order, or real time. |
//! | `WriteResults`, `ReadValues`, `MinimumOp` | A result or a read differs from the replay, or `read_at` answers from too early an op. |
//! | `Conservation`, `Expiry` | Debits and credits differ, or a hold ends twice or too early. |
//! | `Timestamps` | A timestamp decreases, or is over a minute from the clients' clock. |
//! | `Export`, `Subscription`, `History` | An op is missing, repeated or different in a stream, or in any member's final export. |
//! | `Recovery`, `NoCrash` | A replica is not verified and repaired within `--recovery-timeout-s`, or exits by itself. |
//! | `Availability` | No write is acknowledged for `--max-gap-ms` although the clients reach a quorum. |
//! | `Bounds` | A replica exceeds `--max-memory-mib` or `--max-disk-mib`. |
//!
//! `Availability` and `Recovery` rely on the replicas' own status reports.

use std::collections::BTreeMap;
use std::fmt;

use super::Gap;
use crate::print_event;

const MAX_EXAMPLE_COUNT: usize = 5;
const MAX_EXAMPLE_LENGTH: usize = 2_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Check {
    OneOrder,
    Durability,
    AtMostOnce,
    NotExecuted,
    SessionOrder,
    RealTimeOrder,
    WriteResults,
    ReadValues,
    MinimumOp,
    Conservation,
    Expiry,
    Timestamps,
    Export,
    History,
    Subscription,
    Agreement,
    Recovery,
    Availability,
    NoCrash,
    Bounds,
}

#[derive(Default)]
pub(crate) struct Report {
    /// The number of violations of each check, and the evidence for the first ones.
    pub(super) violations: BTreeMap<Check, (u64, Vec<String>)>,
    metrics: BTreeMap<String, u64>,
    pub(crate) gaps: Vec<Gap>,
}

impl Report {
    pub(super) fn add_violation(&mut self, check: Check, evidence: fmt::Arguments<'_>) {
        let (count, examples) = self.violations.entry(check).or_default();
        *count += 1;
        if examples.len() < MAX_EXAMPLE_COUNT {
            let example: String = evidence.to_string().chars().take(MAX_EXAMPLE_LENGTH).collect();
            print_event(format_args!("violation of {check:?}: {example}"));
            examples.push(example);
        }
    }

    pub(crate) fn add_count(&mut self, name: &str, count: u64) {
        *self.metrics.entry(name.to_owned()).or_default() += count;
    }

    pub(super) fn record_maximum(&mut self, name: &str, value: u64) {
        let maximum = self.metrics.entry(name.to_owned()).or_default();
        *maximum = value.max(*maximum);
    }

    pub(crate) fn get_metric(&self, name: &str) -> u64 {
        self.metrics.get(name).copied().unwrap_or(0)
    }

    pub(crate) fn list_violated_checks(&self) -> Vec<Check> {
        self.violations.keys().copied().collect()
    }

    /// Returns whether the run should end, which preserves the replicas' disks as evidence.
    pub(crate) fn has_fatal_violation(&self) -> bool {
        let is_tolerable =
            |check| matches!(check, Check::Availability | Check::NoCrash | Check::Bounds);
        !self.violations.keys().copied().all(is_tolerable)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, value) in &self.metrics {
            writeln!(formatter, "{value:>12}  {name}")?;
        }
        for (check, (count, examples)) in &self.violations {
            writeln!(formatter, "{count} violations of {check:?}, starting with:")?;
            for example in examples {
                writeln!(formatter, "  {example}")?;
            }
        }
        Ok(())
    }
}
