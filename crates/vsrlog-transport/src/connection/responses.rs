//! The results of reads, which must not slow down the requests and replies of the same driver.
//!
//! They stay in their traffic class's queue until the driver lets them into the stream. It lets in a fixed amount
//! per turn, and its connections take turns, so the length of a turn does not grow with the readers.

use std::time::{Duration, Instant};

use vsrlog_format::message::TrafficClass;

use super::Connection;
use crate::mailbox::SendGuard;

/// One batch of packets.
pub(crate) const RESPONSE_BYTES_PER_TURN: usize = 60 << 10;

/// A client whose flow control admits no byte of its answers for this long is disconnected. Otherwise
/// it would keep its part of the memory that the answers to all clients share.
const RESPONSE_STALL_TIMEOUT: Duration = Duration::from_secs(30);

impl Connection {
    pub(crate) fn has_queued_responses(&self) -> bool {
        self.writers.iter().any(|writer| {
            writer.traffic_class == TrafficClass::Responses && writer.get_queued_bytes() > 0
        })
    }

    /// Keeps `guard` until the queued answers have been acknowledged.
    pub(crate) fn guard_responses(&mut self, guard: SendGuard) {
        if let Some(writer) =
            self.writers.iter_mut().find(|writer| writer.traffic_class == TrafficClass::Responses)
        {
            writer.push_guard(guard);
        }
    }

    /// Moves up to `max_bytes` of answers into their stream, and returns their size.
    pub(crate) fn write_responses(&mut self, now: Instant, max_bytes: usize) -> usize {
        let writer =
            self.writers.iter_mut().find(|writer| writer.traffic_class == TrafficClass::Responses);
        let size = writer.map_or(0, |writer| writer.write_queue(&mut self.quic, max_bytes));
        self.is_sending |= size > 0;
        let deadline = self.response_stall_deadline.unwrap_or(now + RESPONSE_STALL_TIMEOUT);
        let deadline = if size > 0 { now + RESPONSE_STALL_TIMEOUT } else { deadline };
        self.response_stall_deadline = self.has_queued_responses().then_some(deadline);
        size
    }
}
