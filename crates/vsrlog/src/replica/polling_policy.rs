//! Decides when the threads of the commit path [poll](vsrlog_transport::PollingWindow) instead of sleeping.
//!
//! They do so under two loads that leave the cores idle. In a *serial* load, each op follows the commit of the previous
//! one at once, so latency alone limits its client. In a *sparse* load, ops are so rare that polling during each commit
//! takes little time. With few cores, only the event loop polls, under a sparse load and on a core of its own.
//! See `journal/polling.md`.

use std::time::{Duration, Instant};

use vsrlog_core::LogProgress;
use vsrlog_format::message::Payload;
use vsrlog_format::types::OpNumber;
use vsrlog_transport::PollingWindow;

/// At a longer interval between ops, wake-ups are under a fifth of the time.
const MAX_SERIAL_INTERVAL: Duration = Duration::from_micros(2_500);
/// Each serial op adds 1 to a score, and independent requests rarely reach this one.
const MIN_SERIAL_SCORE: u32 = 16;
/// Any other append subtracts this from the score.
const IRREGULAR_APPEND_PENALTY: u32 = 8;
/// The score outlasts the overlapping appends around an entry of the primary itself, such as a `Digest`.
const MAX_SERIAL_SCORE: u32 = MIN_SERIAL_SCORE + 3 * IRREGULAR_APPEND_PENALTY;
/// Under a sparse load, threads poll for at most this long after a request's first message, and after its append.
const MAX_COMMIT_WAIT: Duration = Duration::from_millis(4);
/// Bounds the polling for requests that cause no append.
const MAX_REQUEST_WINDOWS_PER_APPEND: u32 = 2;
/// The time from a commit until its reply is sent.
const REPLY_DURATION: Duration = Duration::from_micros(300);
/// The lowest mean interval between the appends of a sparse load.
const MIN_SPARSE_INTERVAL: Duration = Duration::from_millis(20);
/// An interval counts as at most this, so that an idle period does not make the next load seem sparse.
const MAX_COUNTED_INTERVAL: Duration = Duration::from_millis(200);
/// The inverse of the latest interval's weight in the mean.
const MEAN_DIVISOR: u32 = 16;

pub(super) struct PollingPolicy {
    /// Whether the cores suffice for all threads of the commit path to poll.
    has_many_cores: bool,
    has_exclusive_cores: bool,
    head_op: OpNumber,
    append_time: Instant,
    mean_interval: Duration,
    serial_score: u32,
    is_awaiting_commit: bool,
    /// The windows that requests have opened since the last append, and the end of the last one.
    request_window_count: u32,
    request_end_time: Instant,
}

/// Returns whether a message with `payload` announces or contains a request, whose append should follow.
pub(super) fn precedes_append(payload: &Payload) -> bool {
    matches!(
        payload,
        Payload::RequestAnnouncement(..)
            | Payload::Request(..)
            | Payload::RequestCopy(..)
            | Payload::ForwardedAnnouncement(..)
            | Payload::ForwardedRequest(..)
    )
}

impl PollingPolicy {
    pub(super) fn new(core_count: usize, now: Instant) -> Self {
        Self {
            has_many_cores: core_count >= PollingWindow::MIN_SHARED_CORE_COUNT,
            has_exclusive_cores: false,
            head_op: OpNumber(0),
            append_time: now,
            mean_interval: Duration::ZERO,
            serial_score: 0,
            is_awaiting_commit: false,
            request_window_count: 0,
            request_end_time: now,
        }
    }

    pub(super) fn set_exclusive_cores(&mut self, has_exclusive_cores: bool) {
        self.has_exclusive_cores = has_exclusive_cores;
    }

    fn allows_sparse_polling(&self) -> bool {
        (self.has_many_cores || self.has_exclusive_cores)
            && self.mean_interval >= MIN_SPARSE_INTERVAL
    }

    /// Records a message that [precedes an append](precedes_append), and returns the end of the polling window if that
    /// changes.
    pub(super) fn record_request(&mut self, now: Instant) -> Option<Instant> {
        if !self.allows_sparse_polling()
            || self.is_awaiting_commit
            || now < self.request_end_time
            || self.request_window_count >= MAX_REQUEST_WINDOWS_PER_APPEND
        {
            return None;
        }
        self.request_window_count += 1;
        self.request_end_time = now + MAX_COMMIT_WAIT;
        Some(self.request_end_time)
    }

    /// Records the `progress` after a protocol step, and returns the end of the polling window if that changes.
    pub(super) fn record_step(&mut self, progress: LogProgress, now: Instant) -> Option<Instant> {
        if progress.head_op != self.head_op {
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
        self.serial_score = match is_serial {
            true => MAX_SERIAL_SCORE.min(self.serial_score + 1),
            false => self.serial_score.saturating_sub(IRREGULAR_APPEND_PENALTY),
        };
        self.mean_interval -= self.mean_interval / MEAN_DIVISOR;
        self.mean_interval += interval.min(MAX_COUNTED_INTERVAL) / MEAN_DIVISOR;
        (self.request_window_count, self.request_end_time) = (0, now);
        if self.has_many_cores && self.serial_score >= MIN_SERIAL_SCORE {
            self.is_awaiting_commit = false;
            return Some(now + MAX_SERIAL_INTERVAL);
        }
        self.is_awaiting_commit = self.allows_sparse_polling();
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
        policy.set_exclusive_cores(true);
        assert_eq!(
            [2, 50].map(|interval_ms| record_appends(policy, interval_ms, 1, 0)),
            [None, Some(MAX_COMMIT_WAIT)]
        );
    }

    #[test]
    fn requests_open_at_most_two_windows_between_the_appends_of_a_sparse_load() {
        let policy = &mut PollingPolicy::new(8, Instant::now());
        for (interval_ms, is_sparse) in [(50, true), (50, true), (10, false)] {
            record_appends(policy, interval_ms, 1, 0);
            let append_time = policy.append_time;
            assert_eq!(policy.record_request(append_time), None, "the append's window is open");
            policy.record_step(create_progress(policy.head_op.0, policy.head_op.0), append_time);
            let opens_window = [1, 2, 5, 9, 1_000].map(|delay_ms| {
                policy.record_request(append_time + Duration::from_millis(delay_ms)).is_some()
            });
            assert_eq!(opens_window, [is_sparse, false, is_sparse, false, false]);
        }
    }

    #[test]
    fn serial_load_keeps_polling_across_three_overlapping_appends() {
        let policy = &mut PollingPolicy::new(8, Instant::now());
        let append_op = |policy: &mut PollingPolicy, uncommitted_count: u64| {
            let progress =
                create_progress(policy.head_op.0 + 1, policy.head_op.0 - uncommitted_count);
            policy.record_step(progress, policy.append_time + Duration::from_millis(1)).is_some()
        };
        record_appends(policy, 1, 1, 0);
        assert_eq!(
            [1, 1, 1, 0, 1].map(|count| append_op(policy, count)),
            [true, true, true, true, false]
        );
        // A load in which every fifth append overlaps is not serial.
        assert!((0..500).all(|index| !append_op(policy, u64::from(index % 5 == 4))));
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
