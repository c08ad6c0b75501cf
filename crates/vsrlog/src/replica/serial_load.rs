//! Detects a *serial load*: each op follows the commit of the previous one at once.
//!
//! Latency alone limits the throughput of such a client, and the replica has no other work. So its threads
//! [poll](vsrlog_transport::PollingWindow) instead of sleeping. See `journal/serial-requests.md`.

use std::time::{Duration, Instant};

use vsrlog_core::LogProgress;
use vsrlog_core::types::OpNumber;

/// Up to four threads poll, and they take at most half of the cores.
const MIN_CORE_COUNT: usize = 8;
/// At a longer interval between ops, wake-ups are under a fifth of the time.
const MAX_OP_INTERVAL: Duration = Duration::from_micros(2_500);
/// Independent requests rarely produce this many serial ops in a row.
const MIN_SERIAL_OP_COUNT: u64 = 16;

pub(super) struct SerialLoadDetector {
    core_count: usize,
    head_op: OpNumber,
    append_time: Instant,
    serial_op_count: u64,
}

impl SerialLoadDetector {
    pub(super) fn new(core_count: usize, now: Instant) -> Self {
        Self { core_count, head_op: OpNumber(0), append_time: now, serial_op_count: 0 }
    }

    /// Records the `progress` after a protocol step. If it continues a serial load, returns the latest time of the
    /// next op.
    pub(super) fn record_step(&mut self, progress: LogProgress, now: Instant) -> Option<Instant> {
        let LogProgress { head_op, commit_op, .. } = progress;
        if head_op == self.head_op {
            return None;
        }
        let is_serial = head_op == self.head_op + 1
            && commit_op >= self.head_op
            && now - self.append_time <= MAX_OP_INTERVAL;
        (self.head_op, self.append_time) = (head_op, now);
        self.serial_op_count = if is_serial { self.serial_op_count + 1 } else { 0 };
        (self.serial_op_count >= MIN_SERIAL_OP_COUNT && self.core_count >= MIN_CORE_COUNT)
            .then(|| now + MAX_OP_INTERVAL)
    }
}

#[cfg(test)]
mod tests {
    use vsrlog_core::types::View;

    use super::*;

    /// Appends `op_count` ops 20 times while `uncommitted_count` earlier ones are pending, and returns how many of the
    /// appends allow polling.
    fn count_polling_appends(
        core_count: usize,
        interval_ms: u64,
        op_count: u64,
        uncommitted_count: u64,
    ) -> usize {
        let start_time = Instant::now();
        let mut detector = SerialLoadDetector::new(core_count, start_time);
        let record_append = |index: u64| {
            let head_op = OpNumber(index * op_count);
            let commit_op = OpNumber(head_op.0.saturating_sub(op_count + uncommitted_count));
            let progress = LogProgress { view: View(1), head_op, commit_op };
            let now = start_time + Duration::from_millis(index * interval_ms);
            let end_time = detector.record_step(progress, now);
            assert_eq!(detector.record_step(progress, now), None);
            end_time
        };
        (1..=20).filter_map(record_append).count()
    }

    #[test]
    fn only_frequent_single_ops_on_enough_cores_allow_polling() {
        assert_eq!(count_polling_appends(8, 2, 1, 0), 5);
        assert_eq!(count_polling_appends(7, 2, 1, 0), 0);
        assert_eq!(count_polling_appends(8, 3, 1, 0), 0);
        assert_eq!(count_polling_appends(8, 2, 2, 0), 0);
        assert_eq!(count_polling_appends(8, 2, 1, 1), 0);
    }
}
