//! Distinguishes a client that reads slowly from one that does not read, once its send queue has overflowed.
//!
//! The first keeps its connection and its queue, and asks again for what was dropped. Closing would discard
//! the queue, and the repeated replies would overflow the next one before any had arrived.
//!
//! A stream's window grows in steps of 512 KiB, and replies precede answers, so a stream to a client that reads
//! can accept nothing for a long time. It then has unacknowledged data. A client that does not read has
//! acknowledged its whole window, or sends no ACK at all.

use std::time::{Duration, Instant};

use super::Connection;

const OVERFLOW_STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// Each stream that has queued data must accept some of it by `deadline`, unless the network limits it.
pub(super) struct OverflowTimer {
    pub(super) deadline: Instant,
    /// The value of quinn's counter at the start of the timer.
    ack_frame_count: u64,
}

impl Connection {
    pub(crate) fn start_overflow_timer(&mut self, now: Instant) {
        if self.overflow_timer.is_none() {
            self.overflow_timer = Some(OverflowTimer {
                deadline: now + OVERFLOW_STALL_TIMEOUT,
                ack_frame_count: self.quic.stats().frame_rx.acks,
            });
            for writer in &mut self.writers {
                writer.is_stalled = writer.get_queued_bytes() > 0;
            }
        }
    }

    /// Returns whether the client has not read a stream for a whole timeout since an overflow.
    pub(super) fn poll_overflow_timer(&mut self, now: Instant) -> bool {
        let timer = self.overflow_timer.take_if(|timer| timer.deadline <= now);
        let Some(timer) = timer.filter(|_| self.get_queued_bytes() > 0) else { return false };
        let has_received_ack = self.quic.stats().frame_rx.acks > timer.ack_frame_count;
        let is_stalled = self.writers.iter().any(|writer| {
            let is_network_limited = has_received_ack && writer.has_unacknowledged_data();
            writer.is_stalled && writer.get_queued_bytes() > 0 && !is_network_limited
        });
        self.start_overflow_timer(now);
        is_stalled
    }
}
