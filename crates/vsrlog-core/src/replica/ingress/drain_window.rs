//! Limits the bytes that have been sent and not yet received to what the links drain in a short time.
//!
//! What exceeds the limit waits before it is sent, where it can still be reordered, deduplicated or
//! refused, and where it delays no view change. The drain rate follows from each confirmation: all that
//! was unconfirmed when a range was sent has arrived within that range's latency.

use std::ops::RangeInclusive;
use std::time::Duration;

use vsrlog_format::types::{Instant, OpNumber};

use crate::replica::window::ByteWindow;

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct DrainWindow {
    /// The tag of a range is when it was sent, and the unconfirmed bytes at that time, its own included.
    unconfirmed: ByteWindow<(Instant, usize)>,
    limit_bytes: usize,
}

impl DrainWindow {
    pub(super) fn get_unconfirmed_bytes(&self) -> usize {
        self.unconfirmed.get_bytes()
    }

    /// Returns when the oldest unconfirmed range was sent.
    pub(super) fn find_first_send_time(&self) -> Option<Instant> {
        self.unconfirmed.find_first_range().map(|(_, _, (sent_at, _))| sent_at)
    }

    pub(in crate::replica) fn get_limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    pub(in crate::replica) fn record_sent(
        &mut self,
        now: Instant,
        last_op: OpNumber,
        bytes: usize,
    ) {
        let backlog_bytes = self.unconfirmed.get_bytes() + bytes;
        self.unconfirmed.push_tagged_range(last_op, bytes, (now, backlog_bytes));
    }

    /// Confirms the ranges up to `op`, and sets the limit to what drains in `target_latency`, within
    /// `allowed_bytes`.
    pub(in crate::replica) fn confirm_through(
        &mut self,
        now: Instant,
        op: OpNumber,
        target_latency: Duration,
        allowed_bytes: RangeInclusive<usize>,
    ) {
        if let Some((sent_at, backlog_bytes)) = self.unconfirmed.release_through(op) {
            let latency = now - sent_at;
            let bytes = (backlog_bytes as f64 * target_latency.div_duration_f64(latency)) as usize;
            // A small backlog that drains in time shows only a lower bound of the rate.
            let is_late = latency > target_latency;
            self.limit_bytes = if is_late { bytes } else { bytes.max(self.limit_bytes) };
        }
        self.limit_bytes = self.limit_bytes.min(*allowed_bytes.end()).max(*allowed_bytes.start());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_follows_the_drain_rate_and_only_a_late_confirmation_lowers_it() {
        let (mut window, mut now) = (DrainWindow::default(), Instant(0));
        let samples = [
            // Backlog in bytes, latency in ms, expected limit.
            (10, 25, 100),
            (1_000, 10, 5_000),
            (10, 10, 5_000),
            (5_000, 100, 2_500),
            (2_500, 5_000, 100),
            (1_000, 0, 10_000),
        ];
        for (op, (bytes, latency_ms, expected_bytes)) in (1..).map(OpNumber).zip(samples) {
            window.record_sent(now, op, bytes);
            assert_eq!(window.get_unconfirmed_bytes(), bytes);
            now = now + Duration::from_millis(latency_ms);
            window.confirm_through(now, op, Duration::from_millis(50), 100..=10_000);
            assert_eq!(window.get_limit_bytes(), expected_bytes, "op {op}");
        }
    }
}
