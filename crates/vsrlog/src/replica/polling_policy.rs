//! Decides when the threads of the commit path [poll](vsrlog_transport::PollingWindow) instead of sleeping.
//!
//! They do so under two loads that leave the cores idle. In a *serial* load, each op follows the commit of the previous
//! one at once, so latency alone limits its client. In a *sparse* load, ops are so rare that polling during each commit
//! takes little time. See `journal/polling.md`.

use std::time::{Duration, Instant};

use vsrlog_core::LogProgress;
use vsrlog_format::types::OpNumber;

/// About four threads poll, and they should take at most half of the cores.
const MIN_CORE_COUNT: usize = 8;
/// At a longer interval between ops, wake-ups are under a fifth of the time.
const MAX_SERIAL_INTERVAL: Duration = Duration::from_micros(2_500);
/// Independent requests rarely produce this many serial ops in a row.
const MIN_SERIAL_OP_COUNT: u64 = 16;
/// Under a sparse load, threads poll for at most this long after an append.
const MAX_COMMIT_WAIT: Duration = Duration::from_millis(4);
/// The time from a commit until its reply is sent.
const REPLY_DURATION: Duration = Duration::from_micros(300);
/// The lowest mean interval between the appends of a sparse load. Threads then poll for at most a fifth of the time.
const MIN_SPARSE_INTERVAL: Duration = Duration::from_millis(20);
/// An interval counts as at most this, so that an idle period does not make the next load seem sparse.
const MAX_COUNTED_INTERVAL: Duration = Duration::from_millis(200);
/// The inverse of the latest interval's weight in the mean.
const MEAN_DIVISOR: u32 = 16;

pub(super) struct PollingPolicy {
    core_count: usize,
    head_op: OpNumber,
    append_time: Instant,
    mean_interval: Duration,
    serial_op_count: u64,
    is_awaiting_commit: bool,
}

impl PollingPolicy {
    pub(super) fn new(core_count: usize, now: Instant) -> Self {
        Self {
            core_count,
            head_op: OpNumber(0),
            append_time: now,
            mean_interval: Duration::ZERO,
            serial_op_count: 0,
            is_awaiting_commit: false,
        }
    }

    /// Records the `progress` after a protocol step, and returns the end of the polling window if that changes.
    pub(super) fn record_step(&mut self, progress: LogProgress, now: Instant) -> Option<Instant> {
        if self.core_count < MIN_CORE_COUNT {
            None
        } else if progress.head_op != self.head_op {
            self.record_append(progress, now)
        } else if self.is_awaiting_commit && progress.commit_op >= self.head_op {
            self.is_awaiting_commit = false;
            Some((now + REPLY_DURATION).min(self.append_time + MAX_COMMIT_WAIT))
        } else {
            None
        }
    }

    fn record_append(&mut self, progress: LogProgress, now: Instant) -> Option<Instant> {
        let previous_op = std::mem::replace(&mut self.head_op, progress.head_op);
        let interval = now - std::mem::replace(&mut self.append_time, now);
        let is_serial = progress.head_op == previous_op + 1
            && progress.commit_op >= previous_op
            && interval <= MAX_SERIAL_INTERVAL;
        self.serial_op_count = if is_serial { self.serial_op_count + 1 } else { 0 };
        self.mean_interval -= self.mean_interval / MEAN_DIVISOR;
        self.mean_interval += interval.min(MAX_COUNTED_INTERVAL) / MEAN_DIVISOR;
        if self.serial_op_count >= MIN_SERIAL_OP_COUNT {
            self.is_awaiting_commit = false;
            return Some(now + MAX_SERIAL_INTERVAL);
        }
        self.is_awaiting_commit = self.mean_interval >= MIN_SPARSE_INTERVAL;
        self.is_awaiting_commit.then(|| now + MAX_COMMIT_WAIT)
    }
}

#[cfg(test)]
mod tests {
    use vsrlog_format::types::View;

    use super::*;

    fn create_progress(head_op: u64, commit_op: u64) -> LogProgress {
        LogProgress { view: View(1), head_op: OpNumber(head_op), commit_op: OpNumber(commit_op) }
    }

    /// Appends `op_count` ops 50 times while `uncommitted_count` earlier ones are pending. Returns how long threads
    /// poll after the last append.
    fn record_appends(
        policy: &mut PollingPolicy,
        interval_ms: u64,
        op_count: u64,
        uncommitted_count: u64,
    ) -> Option<Duration> {
        let mut end_time = None;
        for _ in 0..50 {
            let head_op = policy.head_op.0;
            let progress =
                create_progress(head_op + op_count, head_op.saturating_sub(uncommitted_count));
            let now = policy.append_time + Duration::from_millis(interval_ms);
            end_time = policy.record_step(progress, now);
            assert_eq!(policy.record_step(progress, now), None);
        }
        end_time.map(|time| time - policy.append_time)
    }

    #[test]
    fn only_serial_and_sparse_loads_on_enough_cores_allow_polling() {
        let policy = &mut PollingPolicy::new(8, Instant::now());
        assert_eq!(record_appends(policy, 2, 1, 0), Some(MAX_SERIAL_INTERVAL));
        assert_eq!(record_appends(policy, 3, 1, 0), None);
        assert_eq!(record_appends(policy, 2, 2, 0), None);
        assert_eq!(record_appends(policy, 19, 1, 0), None);
        assert_eq!(record_appends(policy, 22, 1, 0), Some(MAX_COMMIT_WAIT));
        assert_eq!(record_appends(policy, 60_000, 1, 0), Some(MAX_COMMIT_WAIT));
        assert_eq!(record_appends(policy, 2, 1, 1), None);
        let policy = &mut PollingPolicy::new(7, Instant::now());
        assert_eq!([2, 50].map(|interval_ms| record_appends(policy, interval_ms, 1, 0)), [None; 2]);
    }

    #[test]
    fn commit_shortens_only_the_window_of_a_sparse_load() {
        let policy = &mut PollingPolicy::new(8, Instant::now());
        for (interval_ms, commit_ms, expected_us) in
            [(50, 1, Some(1_300)), (50, 9, Some(4_000)), (2, 1, None)]
        {
            record_appends(policy, interval_ms, 1, 0);
            let progress = create_progress(policy.head_op.0, policy.head_op.0);
            let now = policy.append_time + Duration::from_millis(commit_ms);
            let end_time = policy.record_step(progress, now);
            assert_eq!(end_time.map(|time| (time - policy.append_time).as_micros()), expected_us);
            assert_eq!(policy.record_step(progress, now), None);
        }
    }
}
