//! Ages in log time, which a jump of the clocks does not increase at once.
//!
//! Log time advances across an outage, and nothing tells an outage of a year from clocks that are a
//! year ahead at boot. So the difference between a `ViewStart` or `TimeStep` entry and its parent is a
//! *jump*, and all other differences are *running time*. A jump counts toward ages only after a grace
//! period of running time. All of this is a function of the log, so restarts neither end the grace
//! period nor start it again.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use vsrlog_format::entry::{EntryHeader, EntryKind};
use vsrlog_format::types::{OpNumber, Timestamp};

/// One or more forward jumps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Jumps {
    total_ns: u64,
    /// The timestamp after the last of them.
    end_ns: u64,
}

impl Jumps {
    /// Returns an upper bound of how much of them lies after `time_ns`.
    fn compute_part_after(self, time_ns: u64) -> u64 {
        self.total_ns.min(self.end_ns.saturating_sub(time_ns))
    }
}

/// The jumps that do not count toward ages yet, and the last reset of log time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TimeSteps {
    /// That of the last `ViewStart` entry.
    pub(crate) grace_period_ms: u64,
    /// The jumps whose grace period is running, and the running time that it has lasted.
    current: Jumps,
    running_ns: u64,
    /// The later jumps. They share the next grace period, which bounds this state.
    queued: Jumps,
    /// The first timestamp. Entries before it have zero, because too few clocks were known.
    first_ns: u64,
    /// The entries before `reset_op` were created no later than `reset_ns`, whatever their timestamps.
    reset_op: OpNumber,
    reset_ns: u64,
}

impl TimeSteps {
    /// Records the entry with `header`, whose parent has `parent_time`. `op` is its op number as the
    /// state machine sees it.
    #[inline]
    pub(crate) fn record_entry(
        &mut self,
        parent_time: Timestamp,
        header: &EntryHeader,
        op: OpNumber,
    ) {
        let (parent_ns, time_ns) = (parent_time.0, header.timestamp.0);
        if time_ns < parent_ns {
            self.record_reset(op, parent_ns - time_ns, time_ns);
        } else if !matches!(header.kind, EntryKind::ViewStart | EntryKind::TimeStep) {
            self.running_ns = self.running_ns.saturating_add(time_ns - parent_ns);
            if self.running_ns / 1_000_000 >= self.grace_period_ms {
                (self.current, self.running_ns) = (std::mem::take(&mut self.queued), 0);
            }
        } else if parent_ns == 0 {
            self.first_ns = time_ns;
        } else if time_ns > parent_ns {
            self.record_jump(time_ns - parent_ns, time_ns);
        }
    }

    fn record_jump(&mut self, jump_ns: u64, end_ns: u64) {
        if self.current.total_ns == 0 {
            (self.current, self.running_ns) = (Jumps { total_ns: jump_ns, end_ns }, 0);
        } else {
            self.queued = Jumps { total_ns: self.queued.total_ns.saturating_add(jump_ns), end_ns };
        }
        // The reset may have been to a time in the past, which this jump corrects.
        self.reset_ns = self.reset_ns.saturating_add(jump_ns);
    }

    /// A reset undoes the latest jumps first.
    fn record_reset(&mut self, op: OpNumber, mut undone_ns: u64, time_ns: u64) {
        for jumps in [&mut self.queued, &mut self.current] {
            let part_ns = undone_ns.min(jumps.total_ns);
            undone_ns -= part_ns;
            *jumps =
                Jumps { total_ns: jumps.total_ns - part_ns, end_ns: jumps.end_ns.min(time_ns) };
        }
        (self.reset_op, self.reset_ns) = (op, time_ns);
    }

    /// Returns the age at `now` of the entry at `op`, which has `timestamp`.
    pub(crate) fn compute_age(
        &self,
        now: Timestamp,
        op: OpNumber,
        timestamp: Timestamp,
    ) -> Duration {
        let time_ns = if timestamp.0 == 0 { self.first_ns } else { timestamp.0 };
        let time_ns = if op < self.reset_op { time_ns.min(self.reset_ns) } else { time_ns };
        let withheld_ns = (self.current.compute_part_after(time_ns))
            .saturating_add(self.queued.compute_part_after(time_ns));
        Duration::from_nanos(now.0.saturating_sub(time_ns).saturating_sub(withheld_ns))
    }
}
