//! Decides which replicas get a copy of a request. `replica::replication::client_copies` describes the protocol.

use std::time::Duration;

use vsrlog_format::entry::Body;
use vsrlog_format::message::{
    CopyDeclined, MAX_COPIED_BYTES, Payload, Request, RequestAnnouncement, RequestCopy,
};
use vsrlog_format::types::{Instant, ReplicaId};

use super::context::Context;

/// Limits the pause that an entry point asks for.
const MAX_PAUSE: Duration = Duration::from_secs(600);
/// On a link that stays too slow, one request in about two to the power of this has copies.
const MAX_SLOW_TRANSFER_COUNT: u32 = 10;

#[derive(Clone, Debug, Default)]
pub(super) struct CopyPolicy {
    paused_until: Instant,
    /// The reports of a slow transfer, less the requests whose copies caused none.
    slow_transfer_count: u32,
    /// Whether the last request with copies has caused no such report so far.
    is_last_transfer_fast: bool,
    /// The number of large requests that are still to be sent without copies.
    skip_count: u32,
}

impl CopyPolicy {
    pub(super) fn handle_declined(&mut self, now: Instant, declined: CopyDeclined) {
        if declined.is_transfer_slow {
            self.slow_transfer_count = (self.slow_transfer_count + 1).min(MAX_SLOW_TRANSFER_COUNT);
            self.is_last_transfer_fast = false;
            // A single report is more often a pause of a thread than a narrow link.
            self.skip_count = (1 << self.slow_transfer_count) - 2;
        }
        let pause = Duration::from_millis(declined.pause_ms).min(MAX_PAUSE);
        self.paused_until = self.paused_until.max(now + pause);
    }

    /// Sends the first transmission of `request`, which follows `in_flight_bytes`, with its announcement and copies.
    pub(super) fn send_request(
        &mut self,
        context: &mut Context,
        mut request: Request,
        body: &Body,
        in_flight_bytes: usize,
    ) {
        let recipients = self.select_recipients(context, body, in_flight_bytes);
        if !recipients.is_empty() {
            self.slow_transfer_count = self
                .slow_transfer_count
                .saturating_sub(std::mem::replace(&mut self.is_last_transfer_fast, true).into());
            request.copy_recipients = recipients.iter().copied().collect();
            let (body_checksum, body_size) = (body.get_checksum(), body.get_bytes().len() as u64);
            let announcement = RequestAnnouncement { request, body_checksum, body_size };
            context.send_to_entry_point(Payload::RequestAnnouncement(announcement));
        }
        // The copies are first, because they have the longer paths.
        for recipient in recipients {
            let copy = RequestCopy { session: request.session, number: request.number };
            context.send(recipient, Payload::RequestCopy(copy, body.clone()));
        }
        context.send_to_entry_point(Payload::Request(request, body.clone()));
    }

    /// Returns the replicas that get a copy, in the order of sending. A client with a deep pipeline needs its link's
    /// bandwidth more than a short path.
    fn select_recipients(
        &mut self,
        context: &mut Context,
        body: &Body,
        in_flight_bytes: usize,
    ) -> Vec<ReplicaId> {
        let size = body.get_bytes().len();
        if size < context.config.min_copied_request_bytes
            || in_flight_bytes + size > MAX_COPIED_BYTES
            || context.now < self.paused_until
        {
            return Vec::new();
        }
        if self.skip_count > 0 {
            self.skip_count -= 1;
            return Vec::new();
        }
        let mut recipients = context.router.list_copy_recipients();
        recipients.retain(|&replica| {
            context.router.record_query_target(replica);
            context.router.is_connected(replica) && !context.silence.is_silent(context.now, replica)
        });
        recipients
    }
}
