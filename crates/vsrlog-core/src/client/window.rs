//! How many bytes of requests a client keeps in flight.
//!
//! Under overload, requests should wait at their clients. At the primary they would overflow its
//! queue, and each rejection wastes a window of bytes. So the window halves when an answer has waited
//! in queues for long, and otherwise grows while it limits the client. See `journal/overload.md`.

use std::time::Duration;

use crate::types::Instant;

/// Two of the ledger's largest batches start at once.
const INITIAL_BYTES: usize = 512 << 10;
const MIN_BYTES: usize = 32 << 10;
/// The latency above the lowest one that counts as a queue. It is far below the retry timeout.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(40);

#[derive(Clone, Debug)]
pub(super) struct SendWindow {
    bytes: usize,
    min_latency: Duration,
    /// The answers to requests that were sent earlier say nothing about the current size.
    reduced_at: Instant,
}

impl Default for SendWindow {
    fn default() -> Self {
        Self { bytes: INITIAL_BYTES, min_latency: Duration::MAX, reduced_at: Instant(0) }
    }
}

impl SendWindow {
    /// Returns whether another request may be sent. One is always allowed.
    pub(super) fn has_room(&self, in_flight_bytes: usize, max_bytes: usize) -> bool {
        in_flight_bytes == 0 || in_flight_bytes < self.bytes.min(max_bytes)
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
        self.min_latency = self.min_latency.min(latency);
        let queue_delay = latency - self.min_latency;
        if queue_delay > MAX_QUEUE_DELAY {
            if sent_at >= self.reduced_at {
                self.reduce_to(now, (self.bytes / 2).max(MIN_BYTES));
            }
        } else if self.bytes < INITIAL_BYTES.max(2 * in_flight_bytes) {
            self.bytes += if queue_delay < MAX_QUEUE_DELAY / 4 { size } else { size / 4 };
        }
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
}
