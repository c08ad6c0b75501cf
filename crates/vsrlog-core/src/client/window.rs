//! How many bytes of requests a client keeps in flight.
//!
//! Under overload, requests should wait at their clients. At the entry point they would overflow its
//! queue, and each rejection wastes a window of bytes. So the window halves when an answer has waited
//! in queues for long, and otherwise grows while it limits the client. See `journal/overload.md`.

use std::time::Duration;

use super::ClientConfig;
use crate::types::Instant;

/// Two of the ledger's largest batches start at once.
const INITIAL_BYTES: usize = 512 << 10;
const MIN_BYTES: usize = 32 << 10;
/// The latency above the lowest one that counts as a queue. It is far below the retry timeout.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(40);
/// A delay that remains after this long at the minimum size is not this client's queue.
const REBASE_INTERVAL: Duration = Duration::from_secs(5);
/// The requests that may be in flight whatever the size of their replies.
const MIN_REQUEST_COUNT: usize = 2;

#[derive(Clone, Debug)]
pub(super) struct SendWindow {
    bytes: usize,
    min_latency: Duration,
    /// The answers to requests that were sent earlier say nothing about the current size.
    reduced_at: Instant,
    /// Since when the size has been below twice `MIN_BYTES`, and the lowest latency since then.
    minimum_period: Option<(Instant, Duration)>,
    /// A decaying maximum of the sizes of replies.
    reply_bytes: usize,
    /// The limit of the requests in flight, if it is above `initial_request_count`.
    max_request_count: usize,
}

impl Default for SendWindow {
    fn default() -> Self {
        Self {
            bytes: INITIAL_BYTES,
            min_latency: Duration::MAX,
            reduced_at: Instant(0),
            minimum_period: None,
            reply_bytes: 0,
            max_request_count: 0,
        }
    }
}

impl SendWindow {
    /// Returns whether another request may be sent. One is always allowed.
    pub(super) fn has_room(&self, in_flight_bytes: usize, max_bytes: usize) -> bool {
        in_flight_bytes == 0 || in_flight_bytes < self.bytes.min(max_bytes)
    }

    /// Returns whether `request_count` requests in flight leave room for the reply to another. A
    /// replica drops the replies that exceed its send queue, and retains a limited size of them for retries.
    pub(super) fn has_reply_room(&self, request_count: usize, config: &ClientConfig) -> bool {
        request_count < MIN_REQUEST_COUNT
            || request_count < self.max_request_count.max(config.initial_request_count)
                && request_count.saturating_mul(self.reply_bytes) < config.max_in_flight_bytes
    }

    /// Records a reply of `size` bytes to one of `request_count` requests in flight.
    pub(super) fn record_reply(
        &mut self,
        size: usize,
        request_count: usize,
        config: &ClientConfig,
    ) {
        self.reply_bytes = size.max(self.reply_bytes - self.reply_bytes.div_ceil(256));
        let limit = self.max_request_count.max(config.initial_request_count);
        self.max_request_count = limit + usize::from(2 * request_count > limit);
    }

    /// Starts a new burst, whose replies may have another size than those of the last.
    pub(super) fn reset_request_count(&mut self) {
        self.max_request_count = 0;
    }

    /// Records the answer to a request of `size` bytes, which `in_flight_bytes` still includes.
    pub(super) fn record_answer(
        &mut self,
        now: Instant,
        sent_at: Instant,
        size: usize,
        in_flight_bytes: usize,
    ) {
        let latency = now - sent_at;
        self.update_min_latency(now, latency);
        let queue_delay = latency - self.min_latency;
        if queue_delay > MAX_QUEUE_DELAY {
            if sent_at >= self.reduced_at {
                self.reduce_to(now, (self.bytes / 2).max(MIN_BYTES));
            }
        } else if self.bytes < INITIAL_BYTES.max(2 * in_flight_bytes) {
            self.bytes += if queue_delay < MAX_QUEUE_DELAY / 4 { size } else { size / 4 };
        }
    }

    fn update_min_latency(&mut self, now: Instant, latency: Duration) {
        self.min_latency = self.min_latency.min(latency);
        let (started_at, period_latency) = self.minimum_period.take().unwrap_or((now, latency));
        if self.bytes >= 2 * MIN_BYTES {
            return;
        }
        let period_latency = period_latency.min(latency);
        if now - started_at >= REBASE_INTERVAL {
            self.min_latency = period_latency;
        } else {
            self.minimum_period = Some((started_at, period_latency));
        }
    }

    /// Records that a request has waited for a whole retry timeout, which is far longer than a queue should be.
    pub(super) fn record_timeout(&mut self, now: Instant) {
        self.reduce_to(now, MIN_BYTES);
    }

    /// Forgets the latency of the previous path. The size stays, so that a move does not add to an overload.
    pub(super) fn record_new_path(&mut self) {
        *self = Self {
            bytes: self.bytes,
            reply_bytes: self.reply_bytes,
            max_request_count: self.max_request_count,
            ..Self::default()
        };
    }

    /// Records that the primary admitted only `admitted_bytes`.
    pub(super) fn reduce_to(&mut self, now: Instant, admitted_bytes: usize) {
        (self.bytes, self.reduced_at) = (self.bytes.min(admitted_bytes), now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Answers a full window per round, each after `latency_ms`, and returns the final size.
    fn run_rounds(
        window: &mut SendWindow,
        now: &mut Instant,
        count: u32,
        latency_ms: u64,
    ) -> usize {
        for _ in 0..count {
            let (sent_at, bytes) = (*now, window.bytes);
            *now = *now + Duration::from_millis(latency_ms);
            (0..bytes / 1024).for_each(|_| window.record_answer(*now, sent_at, 1024, bytes));
        }
        window.bytes
    }

    #[test]
    fn window_halves_once_per_round_of_queueing_and_ignores_distance() {
        let (mut window, mut now) = (SendWindow::default(), Instant(0));
        assert_eq!(run_rounds(&mut window, &mut now, 2, 200), 4 * INITIAL_BYTES);
        assert_eq!(run_rounds(&mut window, &mut now, 1, 300), 2 * INITIAL_BYTES);
        assert_eq!(run_rounds(&mut window, &mut now, 10, 300), MIN_BYTES);
        assert!(window.has_room(0, 0) && !window.has_room(MIN_BYTES, usize::MAX));
        assert_eq!(run_rounds(&mut window, &mut now, 4, 200), INITIAL_BYTES);
    }

    #[test]
    fn large_replies_limit_the_request_count_until_small_ones_follow() {
        let (mut window, config) = (SendWindow::default(), &ClientConfig::default());
        (0..100).for_each(|_| window.record_reply(8, 1, config));
        assert!(window.has_reply_room(15, config) && !window.has_reply_room(16, config));
        (16..20_000).for_each(|request_count| window.record_reply(4096, request_count, config));
        assert!(window.has_reply_room(2047, config) && !window.has_reply_room(2048, config));
        window.record_reply(8, 1, config);
        assert!(!window.has_reply_room(4096, config));
        (0..1024).for_each(|_| window.record_reply(8, 1, config));
        assert!(window.has_reply_room(16_384, config));
        window.reset_request_count();
        assert!(!window.has_reply_room(16, config));
        window.record_reply(1 << 20, 1, config);
        assert!(window.has_reply_room(7, config) && !window.has_reply_room(8, config));
    }

    #[test]
    fn window_recovers_from_a_lasting_latency_increase() {
        let (mut window, mut now) = (SendWindow::default(), Instant(0));
        // Two periods of 4 s at the minimum do not add up.
        for _ in 0..2 {
            run_rounds(&mut window, &mut now, 4, 1);
            assert_eq!(run_rounds(&mut window, &mut now, 48, 100), MIN_BYTES);
        }
        assert!(run_rounds(&mut window, &mut now, 12, 100) >= INITIAL_BYTES);
        // A queue above the new base still reduces it.
        assert_eq!(run_rounds(&mut window, &mut now, 20, 150), MIN_BYTES);
    }
}
