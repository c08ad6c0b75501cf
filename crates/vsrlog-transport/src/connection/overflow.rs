//! Distinguishes a client that reads slowly from one that does not read, once its send queue has overflowed.
//!
//! The first keeps its connection and its queue, and asks again for what was dropped. Closing would discard
//! the queue, and the repeated replies would overflow the next one before any had arrived.

use std::time::{Duration, Instant};

use super::Connection;

const OVERFLOW_STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// Each stream that has queued data must accept some of it by `deadline`.
pub(super) struct OverflowTimer {
    pub(super) deadline: Instant,
}

impl Connection {
    pub(crate) fn start_overflow_timer(&mut self, now: Instant) {
        if self.overflow_timer.is_none() {
            self.overflow_timer = Some(OverflowTimer { deadline: now + OVERFLOW_STALL_TIMEOUT });
            for writer in &mut self.writers {
                writer.is_stalled = writer.get_queued_bytes() > 0;
            }
        }
    }

    /// Returns whether a stream has accepted no data for a whole timeout since an overflow.
    pub(super) fn poll_overflow_timer(&mut self, now: Instant) -> bool {
        let timer = self.overflow_timer.take_if(|timer| timer.deadline <= now);
        if timer.is_none() || self.get_queued_bytes() == 0 {
            return false;
        }
        let is_stalled = self.writers.iter().any(|it| it.is_stalled && it.get_queued_bytes() > 0);
        self.start_overflow_timer(now);
        is_stalled
    }
}
