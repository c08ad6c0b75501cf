//! How much a client keeps in flight, whatever its entry point allows.
//!
//! Credit protects the cluster. These limits protect the client's own link, on which reads and probes wait
//! behind its requests, and the queue of its replies.

use std::time::Duration;

use vsrlog_format::recent_bytes::RecentBytes;
use vsrlog_format::types::Instant;

use super::ClientConfig;

/// Two of the ledger's largest batches start at once.
const INITIAL_BYTES: usize = 512 << 10;
const MIN_BYTES: usize = 32 << 10;
/// The client keeps in flight what was answered in this time.
const TARGET_LATENCY: Duration = Duration::from_secs(1);
/// The requests that may be in flight whatever the size of their replies.
const MIN_REQUEST_COUNT: usize = 2;

#[derive(Clone, Debug)]
pub(super) struct SendWindow {
    answered: RecentBytes,
    /// The part of [`INITIAL_BYTES`] that no answer has replaced.
    initial_bytes: usize,
    /// A decaying maximum of the sizes of replies.
    reply_bytes: usize,
    /// The limit of the requests in flight, if it is above `initial_request_count`.
    max_request_count: usize,
}

impl Default for SendWindow {
    fn default() -> Self {
        let answered = RecentBytes::default();
        Self { answered, initial_bytes: INITIAL_BYTES, reply_bytes: 0, max_request_count: 0 }
    }
}

impl SendWindow {
    /// Returns the size in flight from which no further request is sent.
    pub(super) fn get_limit_bytes(&self, now: Instant, config: &ClientConfig) -> usize {
        let bytes = self.answered.get_bytes(now, TARGET_LATENCY) + self.initial_bytes;
        (MIN_BYTES + bytes).min(config.max_in_flight_bytes)
    }

    /// Returns whether `request_count` requests in flight leave room for the reply to another. A
    /// replica drops the replies that exceed its send queue, and retains a limited size of them for retries.
    pub(super) fn has_reply_capacity(&self, request_count: usize, config: &ClientConfig) -> bool {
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

    /// Starts a new burst, whose requests and replies may have other sizes than those of the last.
    pub(super) fn start_burst(&mut self) {
        (self.initial_bytes, self.max_request_count) = (INITIAL_BYTES, 0);
    }

    /// Records the answer to a request of `size` bytes.
    pub(super) fn record_answer(&mut self, now: Instant, size: usize) {
        self.answered.add_bytes(now, TARGET_LATENCY, size);
        self.initial_bytes = self.initial_bytes.saturating_sub(size / 4);
    }

    /// Records a refusal, which makes the requests behind the refused one useless.
    pub(super) fn record_rejection(&mut self) {
        (self.answered, self.initial_bytes) = Default::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Answers requests of 1 KiB at `kib_per_s` for 20 s, and returns the final limit in KiB.
    fn run_at_rate(window: &mut SendWindow, now: &mut Instant, kib_per_s: u32) -> usize {
        for _ in 0..20 * kib_per_s {
            *now = *now + Duration::from_secs(1) / kib_per_s;
            window.record_answer(*now, 1024);
        }
        window.get_limit_bytes(*now, &ClientConfig::default()) >> 10
    }

    #[test]
    fn limit_follows_the_rate_of_answers() {
        let (mut window, mut now) = (SendWindow::default(), Instant(0));
        assert!((220..=240).contains(&run_at_rate(&mut window, &mut now, 200)));
        assert_eq!(run_at_rate(&mut window, &mut now, 20_000), 8 << 10);
        assert!((40..=44).contains(&run_at_rate(&mut window, &mut now, 10)));
        window.start_burst();
        assert!(window.get_limit_bytes(now, &ClientConfig::default()) > INITIAL_BYTES);
    }

    #[test]
    fn large_replies_limit_the_request_count_until_small_ones_follow() {
        let (mut window, config) = (SendWindow::default(), &ClientConfig::default());
        (0..100).for_each(|_| window.record_reply(8, 1, config));
        assert!(window.has_reply_capacity(15, config) && !window.has_reply_capacity(16, config));
        (16..20_000).for_each(|request_count| window.record_reply(4096, request_count, config));
        assert!(
            window.has_reply_capacity(2047, config) && !window.has_reply_capacity(2048, config)
        );
        window.record_reply(8, 1, config);
        assert!(!window.has_reply_capacity(4096, config));
        (0..1024).for_each(|_| window.record_reply(8, 1, config));
        assert!(window.has_reply_capacity(16_384, config));
        window.start_burst();
        assert!(!window.has_reply_capacity(16, config));
        window.record_reply(1 << 20, 1, config);
        assert!(window.has_reply_capacity(7, config) && !window.has_reply_capacity(8, config));
    }
}
