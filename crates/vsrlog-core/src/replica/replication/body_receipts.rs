//! Keeps an entry point with slow links from delaying the clients of the others.
//!
//! An entry whose body is late blocks every entry after it. So a backup that has waited for a body names
//! its entry point in its heartbeats for a while, and meanwhile sends the primary a [`BodyReceipt`] for each of
//! that entry point's bodies. The primary holds back the entry point's submissions until a replication quorum
//! can have the body at once. That delays only the entry point's own clients, and sends nothing twice.
//!
//! Nothing here affects safety. See `journal/body-distribution.md`.

use std::collections::VecDeque;

use vsrlog_format::message::{BodyReceipt, ForwardedRequest, Message, Payload};
use vsrlog_format::quorum::MAX_REPLICA_COUNT;
use vsrlog_format::types::{Instant, ReplicaId, ReplicaSet};

use crate::replica::action::{Actions, TraceEvent};
use crate::replica::context::StepContext;
use crate::replica::replication::BodyDistribution;
use crate::replica::replication::backoff_period::BackoffPeriod;
use crate::replica::replication::bodies::MAX_WAIT_TIMEOUTS;

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct BodyReceipts {
    /// At a backup, by entry point: while it sends receipts.
    periods: [BackoffPeriod; MAX_REPLICA_COUNT],
    /// At the primary, by entry point: its messages, and when they arrived.
    held_messages: [VecDeque<(Instant, Message)>; MAX_REPLICA_COUNT],
    /// At the primary, by entry point and backup: the token of the last receipt.
    received_tokens: [[u64; MAX_REPLICA_COUNT]; MAX_REPLICA_COUNT],
}

impl BodyReceipts {
    /// Records that the header of an entry has waited too long for a body from `entry_point`.
    pub(super) fn record_late_body(&mut self, context: &StepContext, entry_point: ReplicaId) {
        let (now, timeout) = (context.get_now(), context.peers.get_timeout());
        self.periods[entry_point.to_index()].start_period(now, timeout);
    }

    /// Appends `message` to its stream, unless it has the body for an earlier checksum (see `client_copies`).
    fn hold_forwarded_message(&mut self, context: &StepContext, message: Message) {
        let now = context.get_now();
        let held_messages = &mut self.held_messages[message.sender.to_index()];
        if let Payload::ForwardedRequest(ForwardedRequest { token, .. }, body) = &message.payload {
            for (_, Message { payload, .. }) in
                held_messages.iter_mut().filter(|(_, held)| held.view == message.view)
            {
                if let Payload::ForwardedChecksum(fields, _) = *payload
                    && fields.token == *token
                {
                    *payload = Payload::ForwardedRequest(fields, body.clone());
                    return;
                }
            }
        }
        held_messages.push_back((now, message));
    }

    /// Drops the checksums from `entry_point` whose bodies were asked for at `requested_at`, and have not arrived.
    pub(super) fn drop_lost_checksums(&mut self, entry_point: ReplicaId, requested_at: Instant) {
        self.held_messages[entry_point.to_index()].retain(|(arrived_at, message)| {
            *arrived_at > requested_at || !matches!(message.payload, Payload::ForwardedChecksum(..))
        });
    }

    /// Returns the backups whose receipt for a request is missing, if no quorum forms without them.
    fn find_late_recipients(
        &self,
        context: &StepContext,
        entry_point: ReplicaId,
        fields: &ForwardedRequest,
    ) -> Option<ReplicaSet> {
        let tokens = &self.received_tokens[entry_point.to_index()];
        let late_recipients: ReplicaSet = (context.peers.iter_heard())
            .filter(|(backup, heartbeat)| {
                heartbeat.late_sources.contains(entry_point)
                    && fields.recipients.contains(*backup)
                    && !fields.copy_recipients.contains(*backup)
                    && tokens[backup.to_index()] < fields.token
            })
            .map(|(backup, _)| backup)
            .collect();
        let others =
            context.peers.get_heard().iter().filter(|&replica| !late_recipients.contains(replica));
        let is_awaited = late_recipients != ReplicaSet::default()
            && !context
                .consensus
                .get_membership()
                .find_replicated_value(others.chain([context.id]).map(|replica| (replica, true)));
        is_awaited.then_some(late_recipients)
    }
}

impl StepContext<'_> {
    /// Returns whether a backup has recently waited too long for a body of `entry_point`.
    pub(super) fn is_late_source(&self, entry_point: ReplicaId) -> bool {
        self.peers.iter_heard().any(|(_, heartbeat)| heartbeat.late_sources.contains(entry_point))
    }
}

impl BodyDistribution {
    /// Returns the entry points for whose bodies this replica sends receipts.
    pub(in crate::replica) fn get_late_sources(&self, context: &StepContext) -> ReplicaSet {
        let is_late = |replica: ReplicaId| {
            self.body_receipts.periods[replica.to_index()].is_active(context.get_now())
        };
        context.iter_other_replicas().filter(|&replica| is_late(replica)).collect()
    }

    /// Handles a `ForwardedRequest`, or a checksum, a bundle or a fence from the same stream, in the current view.
    pub(in crate::replica) fn handle_forwarded_message(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        message: Message,
    ) {
        let entry_point = message.sender;
        if context.consensus.is_primary() {
            self.body_receipts.hold_forwarded_message(context, message);
        } else if let Payload::ForwardedRequest(fields, body) = message.payload {
            if self.get_late_sources(context).contains(entry_point) {
                let receipt = BodyReceipt { token: fields.token, entry_point, reserved: [0; 7] };
                context.send_to_replica(
                    actions,
                    context.consensus.get_primary(),
                    Payload::BodyReceipt(receipt),
                );
            }
            self.prewrites.record_body(context, entry_point, &fields, &body);
            self.bodies.store_body(context, actions, entry_point, &fields, body);
        }
    }

    /// Joins a checksum at the front of the stream of `entry_point` to its copy. Returns whether it still waits.
    fn poll_copy_awaited(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        entry_point: ReplicaId,
    ) -> bool {
        let index = entry_point.to_index();
        let Some(&(
            arrived_at,
            Message { view, payload: Payload::ForwardedChecksum(fields, ref checksum), .. },
        )) = self.body_receipts.held_messages[index].front()
        else {
            return false;
        };
        if let Some(payload) = self.client_copies.take_client_copy(actions, fields, checksum) {
            self.body_receipts.held_messages[index][0].1.payload = payload;
            return false;
        }
        let is_awaited = view == context.consensus.get_view()
            && context.peers.get_linked().contains(entry_point);
        if is_awaited {
            self.client_copies.request_late_bodies(context, actions, entry_point, arrived_at);
        }
        is_awaited
    }

    pub(in crate::replica) fn handle_body_receipt(
        &mut self,
        backup: ReplicaId,
        receipt: BodyReceipt,
    ) {
        let tokens = self.body_receipts.received_tokens.get_mut(receipt.entry_point.to_index());
        tokens.into_iter().for_each(|tokens| tokens[backup.to_index()] = receipt.token);
    }

    /// Returns the entry points that have a held message.
    pub(in crate::replica) fn find_waiting_entry_points(&self) -> ReplicaSet {
        let queues = (0..).map(ReplicaId).zip(&self.body_receipts.held_messages);
        queues.filter(|(_, messages)| !messages.is_empty()).map(|(id, _)| id).collect()
    }

    /// Returns the next message of `entry_point` that the primary may admit.
    pub(in crate::replica) fn poll_forwarded_message(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        entry_point: ReplicaId,
    ) -> Option<Payload> {
        let index = entry_point.to_index();
        while !self.poll_copy_awaited(context, actions, entry_point)
            && let Some((arrived_at, message)) = self.body_receipts.held_messages[index].front()
        {
            let is_current = message.view == context.consensus.get_view();
            let late_recipients = match &message.payload {
                Payload::ForwardedRequest(fields, _) if is_current => {
                    self.body_receipts.find_late_recipients(context, entry_point, fields)
                }
                _ => None,
            };
            let max_wait = context.peers.get_timeout() * MAX_WAIT_TIMEOUTS;
            if late_recipients.is_some() && context.get_now() - *arrived_at < max_wait {
                return None;
            }
            let (_, message) =
                self.body_receipts.held_messages[index].pop_front().expect("it exists");
            match message.payload {
                _ if !is_current => {}
                Payload::ForwardedRequest(mut fields, body) => {
                    if let Some(late_recipients) = late_recipients {
                        actions.trace_event(TraceEvent::SentLateBody);
                        let recipients = fields.recipients.iter();
                        fields.recipients = recipients
                            .filter(|&replica| !late_recipients.contains(replica))
                            .collect();
                    }
                    self.bodies.store_body(context, actions, entry_point, &fields, body.clone());
                    return Some(Payload::ForwardedRequest(fields, body));
                }
                payload => return Some(payload),
            }
        }
        None
    }
}
