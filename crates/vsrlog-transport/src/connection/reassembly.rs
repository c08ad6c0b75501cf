//! Bounds on messages that have arrived only in part.
//!
//! A body is allocated when its header arrives, so a header alone claims up to 8 MiB. Large bodies
//! are therefore charged to a budget of the driver. While that is exhausted, a stream is not read
//! beyond such a header, and flow control stops its sender; small messages are not affected.
//!
//! A message that stops arriving is rejected. That frees the budget from a stalled sender, and frees a
//! stream from a truncated message or a wrong `body_size`, which would otherwise consume the
//! following messages for as long as it takes them to fill the body.

use std::time::{Duration, Instant};

use quinn_proto::VarInt;
use vsrlog_format::message::Header;

use super::Context;
use super::credit::Charge;
use crate::profile::MIN_CLIENT_WINDOW_BYTES;

/// A message is rejected unless [`MIN_PROGRESS_BYTES`] more of it arrive within this time. It equals the
/// silence that ends a connection, so an outage alone causes no rejection.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_PROGRESS_BYTES: usize = 16 << 10;

/// A verified header and the part of its body that has arrived. Each body has an allocation of its
/// own, so retaining a message retains nothing else.
pub(super) struct PartialMessage {
    pub(super) header: Header,
    pub(super) body: Vec<u8>,
    memory: Memory,
}

enum Memory {
    /// The body is small.
    Uncharged,
    /// The budget is exhausted, and the body is not allocated.
    Awaited,
    Charged {
        _charge: Charge,
        is_window_extended: bool,
    },
}

impl PartialMessage {
    pub(super) fn new(header: Header, context: &Context) -> Self {
        let mut message = Self { header, body: Vec::new(), memory: Memory::Awaited };
        message.try_allocate(context);
        message
    }

    pub(super) fn is_allocated(&self) -> bool {
        !matches!(self.memory, Memory::Awaited)
    }

    /// Returns whether the body is allocated. If not, the driver resumes reading when it can be.
    pub(super) fn try_allocate(&mut self, context: &Context) -> bool {
        let (size, budget) = (self.header.get_body_size(), &context.reassembly_budget);
        self.memory = match self.memory {
            Memory::Awaited if size <= MIN_CLIENT_WINDOW_BYTES => Memory::Uncharged,
            Memory::Awaited if budget.has_capacity() => {
                let _charge = Charge::new(budget.clone(), size);
                Memory::Charged { _charge, is_window_extended: false }
            }
            _ => return self.is_allocated(),
        };
        let mut body = context.allocate_body(size);
        body.extend_from_slice(&self.body);
        self.body = body;
        true
    }

    /// Lets the sender send the whole body at once, however small the connection's `window` is.
    pub(super) fn extend_window(&mut self, quic: &mut quinn_proto::Connection, window: u32) {
        let remaining_size = (self.header.get_body_size() - self.body.len()) as u32;
        if let Memory::Charged { is_window_extended: is_extended @ false, .. } = &mut self.memory
            && remaining_size > window
        {
            *is_extended = true;
            // quinn grants the increase at once, and withholds as much credit after the decrease.
            quic.set_receive_window(VarInt::from_u32(remaining_size));
            quic.set_receive_window(VarInt::from_u32(window));
        }
    }
}

/// The size of a stream's incomplete message at its last progress, and when that was.
#[derive(Default)]
pub(super) struct StallTimer(Option<(usize, Instant)>);

impl StallTimer {
    /// Returns whether the message, of which `size` bytes have arrived, has stopped arriving.
    pub(super) fn poll_stalled(&mut self, now: Instant, size: usize) -> bool {
        self.0.take_if(|(previous_size, _)| size >= *previous_size + MIN_PROGRESS_BYTES);
        now >= self.0.get_or_insert((size, now)).1 + STALL_TIMEOUT
    }

    /// Stops the timer, because the message is complete or the local end does not read the stream.
    pub(super) fn stop_timer(&mut self) {
        self.0 = None;
    }

    pub(super) fn get_deadline(&self) -> Option<Instant> {
        self.0.map(|(_, progress_at)| progress_at + STALL_TIMEOUT)
    }
}
