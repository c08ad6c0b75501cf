//! Measures how fast the log grows, in log time, so that every replica finds the same rate.

use crate::entry::LogHead;
use crate::types::OpNumber;

const INTERVALS_PER_S: u64 = 10;

/// Counts ops per interval of log time.
#[derive(Clone, Debug, Default)]
pub struct LoadMeter {
    interval: u64,
    /// The last op before the current interval, and the last op so far.
    base_op: OpNumber,
    last_op: OpNumber,
    previous_op_count: u64,
}

impl LoadMeter {
    /// Counts the ops up to `head`.
    pub fn record_head(&mut self, head: &LogHead) {
        let interval = head.timestamp.0 / (1_000_000_000 / INTERVALS_PER_S);
        if interval != self.interval {
            let is_consecutive = interval == self.interval + 1;
            self.previous_op_count =
                if is_consecutive { self.last_op.count_since(self.base_op) } else { 0 };
            (self.interval, self.base_op) = (interval, self.last_op);
        }
        self.last_op = head.op;
    }

    /// Returns whether the current and the previous interval both stay below `max_ops_per_s`.
    pub fn is_light(&self, max_ops_per_s: u64) -> bool {
        self.previous_op_count.max(self.last_op.count_since(self.base_op)) * INTERVALS_PER_S
            < max_ops_per_s
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::Timestamp;

    #[test]
    fn load_is_heavy_during_a_burst_and_the_interval_after_it() {
        let mut meter = LoadMeter::default();
        for (op, time_ms, expected) in
            [(99, 0, true), (100, 50, false), (101, 100, false), (102, 200, true)]
        {
            let (op, timestamp) = (OpNumber(op), Timestamp(time_ms * 1_000_000));
            meter.record_head(&LogHead { op, timestamp, ..LogHead::default() });
            assert_eq!(meter.is_light(1_000), expected, "op {op}");
            assert!(!meter.is_light(0));
        }
    }
}
