//! Derives the cluster's running time, which decides when holds expire, from log time.
//!
//! Running time omits jumps: the difference between a `ViewStart` or `TimeStep` entry and its parent.
//! It is exact in the retained log. Of the trimmed log, only writes and expiries are known, so the
//! time across any other trimmed op may or may not be a jump.

use std::collections::VecDeque;

/// The forward step of log time at a retained `ViewStart` or `TimeStep` entry.
#[derive(Clone, Copy)]
pub(super) struct Jump {
    pub(super) op: u64,
    pub(super) duration_ns: u64,
}

/// Between two ops, running time advances by the difference of `min_ns`, plus at most that of `uncertain_ns`.
#[derive(Clone, Copy)]
pub(super) struct RunningTime {
    pub(super) min_ns: u64,
    pub(super) uncertain_ns: u64,
}

#[derive(Default)]
pub(super) struct RunningClock {
    trimmed_op: u64,
    last_op: u64,
    last_timestamp_ns: u64,
    /// Those after `last_op`, in op order.
    pending_jumps: VecDeque<Jump>,
    jump_total_ns: u64,
    uncertain_ns: u64,
}

impl RunningClock {
    pub(super) fn new(trimmed_op: u64) -> Self {
        Self { trimmed_op, ..Self::default() }
    }

    pub(super) fn add_jumps(&mut self, jumps: &[Jump]) {
        self.pending_jumps.extend(jumps);
    }

    /// Returns the running time of the write or expiry at `op`. All jumps before `op` must have been added.
    pub(super) fn advance_to_op(&mut self, op: u64, timestamp_ns: u64) -> RunningTime {
        let mut jump_ns = 0;
        while let Some(jump) = self.pending_jumps.pop_front_if(|jump| jump.op < op) {
            jump_ns += jump.duration_ns;
        }
        if self.last_op <= self.trimmed_op && self.last_op + 1 < op {
            let difference_ns = timestamp_ns.saturating_sub(self.last_timestamp_ns);
            self.uncertain_ns = self.uncertain_ns.saturating_add(difference_ns);
        } else {
            self.jump_total_ns += jump_ns;
        }
        (self.last_op, self.last_timestamp_ns) = (op, timestamp_ns);
        let omitted_ns = self.jump_total_ns.saturating_add(self.uncertain_ns);
        RunningTime {
            min_ns: timestamp_ns.saturating_sub(omitted_ns),
            uncertain_ns: self.uncertain_ns,
        }
    }
}
