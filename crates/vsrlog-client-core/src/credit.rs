//! What the entry point allows the client to send. `replica::ingress::credit` describes the protocol.

use vsrlog_format::message::{Credit, CreditRequest, Payload};
use vsrlog_format::types::Instant;

use super::context::Context;

#[derive(Clone, Debug)]
pub(super) struct SendCredit {
    /// The entry point's last message, without the part of its grant that requests have used.
    credit: Credit,
    /// The id of the request that is not granted yet, and when to repeat it.
    awaited: Option<(u64, Instant)>,
}

impl Default for SendCredit {
    fn default() -> Self {
        Self { credit: Credit::DEFAULT, awaited: None }
    }
}

impl SendCredit {
    pub(super) fn get_next_deadline(&self) -> Option<Instant> {
        self.awaited.map(|(_, resend_time)| resend_time)
    }

    pub(super) fn is_grant_awaited(&self) -> bool {
        self.awaited.is_some()
    }

    /// Handles a message of the entry point. Returns whether it has the awaited grant, and ignores any other.
    pub(super) fn handle_credit(&mut self, credit: Credit) -> bool {
        let is_awaited = self.awaited.take_if(|(id, _)| *id == credit.id).is_some();
        self.credit = if is_awaited { credit } else { Credit { granted_bytes: 0, ..credit } };
        is_awaited
    }

    /// Returns whether a message of `size` bytes may follow `in_flight_bytes`, and if so deducts it from the grant.
    pub(super) fn try_use_credit(&mut self, size: usize, in_flight_bytes: usize) -> bool {
        let Credit { granted_bytes, window_bytes, small_window_bytes, max_small_bytes, .. } =
            &mut self.credit;
        let (size, total_bytes) = (size as u64, (in_flight_bytes + size) as u64);
        let is_allowed = size <= *granted_bytes
            || total_bytes <= *window_bytes
            || size <= u64::from(*max_small_bytes)
                && (in_flight_bytes == 0 || total_bytes <= u64::from(*small_window_bytes));
        if is_allowed {
            *granted_bytes = granted_bytes.saturating_sub(size);
        }
        is_allowed
    }

    /// Ends a series of transmissions. `demand` is the size of the next message and that of all which could be
    /// sent, if they lack only credit. A grant is never kept for later, because other clients wait for it.
    pub(super) fn update_demand(&mut self, context: &mut Context, demand: Option<(usize, usize)>) {
        let has_unused_grant = std::mem::take(&mut self.credit.granted_bytes) > 0;
        let Some((min_bytes, max_bytes)) = demand else {
            if has_unused_grant {
                context.send_to_entry_point(Payload::CreditRequest(CreditRequest::create_release(
                    self.credit.id,
                )));
            }
            self.awaited.take_if(|(_, resend_time)| *resend_time <= context.now);
            return;
        };
        let id = match self.awaited {
            Some((_, resend_time)) if context.now < resend_time => return,
            Some((id, _)) => id,
            None => context.rng.u64(1..),
        };
        let max_interval = CreditRequest::MAX_RESEND_INTERVAL;
        let interval = match self.awaited {
            Some(_) => context.config.max_backoff,
            None => context.config.retry_timeout,
        };
        self.awaited = Some((id, context.now + interval.min(max_interval)));
        let request =
            CreditRequest { id, min_bytes: min_bytes as u64, max_bytes: max_bytes as u64 };
        context.send_to_entry_point(Payload::CreditRequest(request));
    }
}
