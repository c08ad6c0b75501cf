//! Lets the primary order a client's copy when it arrives, before the entry point has received the request.
//!
//! A client that sends copies first sends its entry point a [`RequestAnnouncement`]. An entry point that would forward
//! the request at once passes the announcement on. The primary admits the copy as soon as it has both.
//!
//! That admission is a duplicate which comes early. The request still follows the ordinary path, and the primary
//! then finds it in the log. So nothing waits for an announcement, and one that is lost, declined or wrong changes nothing.
//!
//! The time from an announcement to its request is that in which the client has sent all copies. A client for which
//! that exceeds the gain is told so.
//!
//! Nothing here affects safety. See `journal/request-route.md`.

use std::time::Duration;

use vsrlog_format::entry::Body;
use vsrlog_format::message::{
    CopyDeclined, ForwardedRequest, Payload, Request, RequestAnnouncement,
};
use vsrlog_format::types::{ClientAddress, ClientRole, Instant, ReplicaId, View};

use crate::replica::action::{Actions, TraceEvent};
use crate::replica::context::StepContext;
use crate::replica::replication::BodyDistribution;
use crate::replica::replication::bodies::list_recipients;

/// The limits of the announcements that an entry point keeps, for all clients and for one.
const MAX_AWAITED_COUNT: usize = 64;
const MAX_AWAITED_COUNT_PER_CLIENT: usize = 8;
/// Copies gain nothing if sending them takes longer than this many round trips to their recipients.
const MAX_TRANSFER_ROUND_TRIPS: u32 = 2;
/// A shorter transfer is not slow, however near the recipients are.
const MIN_SLOW_TRANSFER_TIME: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Debug)]
struct AwaitedRequest {
    client: ClientAddress,
    announcement: RequestAnnouncement,
    /// The request is late from this time on.
    deadline: Instant,
}

#[derive(Clone, Debug)]
struct ReceivedAnnouncement {
    entry_point: ReplicaId,
    view: View,
    fields: ForwardedRequest,
    checksum: Body,
    deadline: Instant,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Announcements {
    /// At an entry point: the requests that were announced and have not arrived.
    awaited: Vec<AwaitedRequest>,
    /// At an entry point: until when a header may precede the body of one of its own clients.
    pub(super) own_body_deadline: Instant,
    /// At the primary: the announcements whose copies have not arrived.
    received: Vec<ReceivedAnnouncement>,
}

impl Announcements {
    /// Tells the clients whose requests are late that their copies take too long.
    fn report_slow_transfers(&mut self, context: &StepContext, actions: &mut Actions) {
        let now = context.get_now();
        for awaited in self.awaited.extract_if(.., |awaited| now >= awaited.deadline) {
            actions.trace_event(TraceEvent::ReportedSlowTransfer);
            let payload = Payload::CopyDeclined(CopyDeclined::SLOW_TRANSFER);
            context.send_to_client(actions, awaited.client.connection, payload);
        }
    }

    pub(super) fn remove_expired(&mut self, context: &StepContext, actions: &mut Actions) {
        self.report_slow_transfers(context, actions);
        self.received.retain(|announcement| context.get_now() < announcement.deadline);
    }

    pub(super) fn record_request(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        client: ClientAddress,
        request: Request,
    ) {
        self.report_slow_transfers(context, actions);
        self.awaited
            .retain(|awaited| (awaited.client, awaited.announcement.request) != (client, request));
    }
}

impl BodyDistribution {
    /// Handles the announcement of a client of this entry point, which would forward `available_bytes` at once.
    pub(in crate::replica) fn handle_announcement(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        client: ClientAddress,
        announcement: RequestAnnouncement,
        available_bytes: usize,
    ) {
        let RequestAnnouncement { request, body_checksum, body_size } = announcement;
        let (now, primary) = (context.get_now(), context.consensus.get_primary());
        let awaited = &mut self.announcements.awaited;
        if client.identity.get_role() < ClientRole::Client
            || awaited.len() >= MAX_AWAITED_COUNT
            || awaited.iter().filter(|awaited| awaited.client == client).count()
                >= MAX_AWAITED_COUNT_PER_CLIENT
        {
            return;
        }
        let round_trips = (context.iter_other_replicas())
            .filter(|&replica| request.copy_recipients.contains(replica))
            .map(|replica| context.peers.get_round_trip(replica));
        let max_transfer_time = round_trips.max().unwrap_or_default() * MAX_TRANSFER_ROUND_TRIPS;
        let deadline = now + max_transfer_time.max(MIN_SLOW_TRANSFER_TIME);
        awaited.push(AwaitedRequest { client, announcement, deadline });
        let sizes = awaited.iter().map(|awaited| awaited.announcement.body_size);
        if primary != context.id
            && request.copy_recipients.contains(primary)
            && body_size >= context.config.large_request_bytes as u64
            && sizes.fold(0, u64::saturating_add) <= available_bytes as u64
            && self.client_copies.find_pause(context, false).is_none()
        {
            self.announcements.own_body_deadline = now + context.peers.get_resend_interval();
            let fields = ForwardedRequest::new(
                0,
                (client.identity, Default::default()),
                request,
                list_recipients(context),
            );
            let payload =
                Payload::ForwardedAnnouncement(fields, Body::new(body_checksum.0.to_vec()));
            context.send_to_replica(actions, primary, payload);
        }
    }

    /// Handles at the primary an announcement that `entry_point` has passed on in the current view.
    pub(in crate::replica) fn handle_forwarded_announcement(
        &mut self,
        context: &StepContext,
        entry_point: ReplicaId,
        fields: ForwardedRequest,
        checksum: Body,
    ) {
        let received = &mut self.announcements.received;
        let count = received.iter().filter(|received| received.entry_point == entry_point).count();
        if context.consensus.is_primary() && count < MAX_AWAITED_COUNT {
            let view = context.consensus.get_view();
            let deadline = context.get_now() + context.peers.get_resend_interval();
            received.push(ReceivedAnnouncement { entry_point, view, fields, checksum, deadline });
        }
    }

    /// Returns the next announced request whose copy has arrived, and its entry point. It is left to the ordinary
    /// path if it would overtake a message of that entry point, or if a backup has found its bodies late.
    pub(in crate::replica) fn poll_announced_request(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
    ) -> Option<(ReplicaId, Payload)> {
        loop {
            let index = self.announcements.received.iter().position(|received| {
                self.client_copies.contains_forwarded(&received.fields, &received.checksum)
            })?;
            let ReceivedAnnouncement { entry_point, view, fields, checksum, .. } =
                self.announcements.received.remove(index);
            let admission = context.consensus.find_primary().map(|primary| &primary.admission);
            if view == context.consensus.get_view()
                && admission
                    .is_some_and(|queue| queue.find_last_arrival_time(entry_point).is_some())
                && !self.find_waiting_entry_points().contains(entry_point)
                && !context.is_late_source(entry_point)
                && let Some(body) = self.client_copies.mark_announced(&fields, &checksum)
            {
                actions.trace_event(TraceEvent::AdmittedAnnouncedRequest);
                self.bodies.store_body(context, actions, entry_point, &fields, body.clone());
                return Some((entry_point, Payload::ForwardedRequest(fields, body)));
            }
        }
    }
}
