//! Distinguishes a client that reads slowly from one that does not read, once its send queue has overflowed.
//!
//! The first keeps its connection and its queue, and asks again for what was dropped. Closing would discard
//! the queue, and the repeated replies would overflow the next one before any had arrived.

use std::time::{Duration, Instant};

use super::Connection;

const OVERFLOW_STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// The connection must send more than `stream_frame_count` frames by `deadline`, or drain its queue.
pub(super) struct OverflowTimer {
    pub(super) deadline: Instant,
    stream_frame_count: u64,
}

impl Connection {
    pub(crate) fn start_overflow_timer(&mut self, now: Instant) {
        self.overflow_timer.get_or_insert_with(|| OverflowTimer {
            deadline: now + OVERFLOW_STALL_TIMEOUT,
            stream_frame_count: self.quic.stats().frame_tx.stream,
        });
    }

    /// Returns whether the client has accepted no data for a whole timeout since an overflow.
    pub(super) fn poll_overflow_timer(&mut self, now: Instant) -> bool {
        let timer = self.overflow_timer.take_if(|timer| timer.deadline <= now);
        let Some(timer) = timer.filter(|_| self.get_queued_bytes() > 0) else { return false };
        self.start_overflow_timer(now);
        self.quic.stats().frame_tx.stream == timer.stream_frame_count
    }
}
