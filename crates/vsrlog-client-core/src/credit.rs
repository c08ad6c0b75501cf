//! What the entry point allows the client to send. `replica::ingress::credit` describes the protocol.

use std::time::Duration;

use vsrlog_format::message::{Credit, CreditRequest, Payload};
use vsrlog_format::types::Instant;

use super::context::Context;

#[derive(Clone, Debug)]
pub(super) struct SendCredit {
    /// The entry point's last message, without the part of its grant that requests have used.
    credit: Credit,
    /// The id of the request that is not granted yet, and when to repeat it.
    awaited: Option<(u64, Instant)>,
    /// After a refusal, no credit is requested before this time, whatever calls arrive.
    resume_time: Option<Instant>,
    /// The refusals since the last grant. Each doubles that pause.
    refusal_count: u32,
}

/// The requests that lack only credit.
#[derive(Clone, Copy, Debug)]
pub(super) struct Demand {
    /// The size of the next message, and that of all which could be sent.
    pub(super) min_bytes: usize,
    pub(super) max_bytes: usize,
    /// The time until the deadline of the last one.
    pub(super) timeout: Duration,
}

impl Default for SendCredit {
    fn default() -> Self {
        Self { credit: Credit::DEFAULT, awaited: None, resume_time: None, refusal_count: 0 }
    }
}

impl SendCredit {
    pub(super) fn get_next_deadline(&self) -> Option<Instant> {
        self.awaited.map(|(_, resend_time)| resend_time).or(self.resume_time)
    }

    pub(super) fn is_grant_awaited(&self) -> bool {
        self.awaited.is_some() || self.resume_time.is_some()
    }

    /// Handles a message of the entry point. Returns whether it is the awaited answer, and ignores any other grant.
    pub(super) fn handle_credit(&mut self, context: &mut Context, credit: Credit) -> bool {
        let is_awaited = self.awaited.take_if(|(id, _)| *id == credit.id).is_some();
        self.credit = if is_awaited { credit } else { Credit { granted_bytes: 0, ..credit } };
        if is_awaited && credit.is_refusal() {
            let delay = credit.get_expected_latency().min(context.config.max_backoff);
            self.resume_time = Some(context.sample_backoff_time(delay, self.refusal_count));
            self.refusal_count = self.refusal_count.saturating_add(1);
        } else if is_awaited {
            self.refusal_count = 0;
        }
        is_awaited
    }

    /// Returns whether a message of `size` bytes may follow `in_flight_bytes`, and if so deducts it from the grant.
    /// If it `needs_grant`, no window applies.
    pub(super) fn try_use_credit(
        &mut self,
        size: usize,
        in_flight_bytes: usize,
        needs_grant: bool,
    ) -> bool {
        let Credit { granted_bytes, window_bytes, small_window_bytes, max_small_bytes, .. } =
            &mut self.credit;
        let (size, total_bytes) = (size as u64, (in_flight_bytes + size) as u64);
        let fits_window = total_bytes <= *window_bytes
            || size <= u64::from(*max_small_bytes)
                && (in_flight_bytes == 0 || total_bytes <= u64::from(*small_window_bytes));
        let is_allowed = size <= *granted_bytes || fits_window && !needs_grant;
        if is_allowed {
            *granted_bytes = granted_bytes.saturating_sub(size);
        }
        is_allowed
    }

    /// Ends a series of transmissions. A grant is never kept for later, because other clients wait for it.
    pub(super) fn update_demand(&mut self, context: &mut Context, demand: Option<Demand>) {
        self.resume_time.take_if(|time| *time <= context.now);
        let has_unused_grant = std::mem::take(&mut self.credit.granted_bytes) > 0;
        let Some(Demand { min_bytes, max_bytes, timeout }) = demand else {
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
            None if self.resume_time.is_some() => return,
            None => context.rng.u64(1..),
        };
        let max_interval = CreditRequest::MAX_RESEND_INTERVAL;
        let interval = match self.awaited {
            Some(_) => context.config.max_backoff,
            None => context.config.retry_timeout,
        };
        self.awaited = Some((id, context.now + interval.min(max_interval)));
        let (min_bytes, max_bytes) = (min_bytes as u64, max_bytes as u64);
        let timeout_us = timeout.as_micros().try_into().unwrap_or(u64::MAX);
        let request = CreditRequest { id, min_bytes, max_bytes, timeout_us };
        context.send_to_entry_point(Payload::CreditRequest(request));
    }
}
