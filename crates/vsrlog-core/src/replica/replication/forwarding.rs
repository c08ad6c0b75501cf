//! The stream of submissions from an entry point to the primary, which may be the same replica.
//!
//! Each submission is sent once per view, in order, and the primary evaluates them in that order. So an entry
//! that carries one of them confirms all earlier ones. What is sent and not confirmed stays within a window
//! that follows the rate of confirmations, and the rest waits in the fair queue.
//!
//! The primary's own submissions may share its link with the headers of all others. They then count until a quorum
//! has received them, and their window may become smaller.
//!
//! No timeout resends anything, because a late submission is usually queued and not lost. The entry point
//! sends a fence behind it instead. What is still pending when the fence's op is applied has no entry.
//!
//! Nothing here affects safety. See `journal/entry-points.md`.

use std::collections::VecDeque;
use std::time::Duration;

use crate::entry::EntryRange;
use crate::message::{
    BundleWriter, Forwarded, ForwardingFence, NoFields, Payload, RecoveryState, Submission,
};
use crate::replica::action::TraceEvent;
use crate::replica::context::create_context;
use crate::replica::ingress::drain_window::DrainWindow;
use crate::replica::ingress::fair_queue::Charge;
use crate::replica::replication::batch_timer::BatchTimer;
use crate::replica::{Replica, ResendTimer};
use crate::types::{BootId, ClientIdentity, Epoch, Instant, OpNumber, ReplicaSet, View};

/// The time for which a submission may wait for the primary and its link, beyond the round trips.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(40);
/// The window holds at least this many of the largest ranges.
const MIN_WINDOW_RANGE_COUNT: usize = 2;
/// The primary's own window holds at least one such range, divided by this.
const OWN_WINDOW_DIVISOR: usize = 4;
/// The shortest time between two bundles under a high load.
const BUNDLE_INTERVAL: Duration = Duration::from_micros(500);

#[derive(Clone, Debug)]
struct Slot {
    item: Forwarded,
    charge: Option<Charge>,
    sent_at: Instant,
    /// The same for the first view in which it was sent.
    first_sent_at: Option<Instant>,
}

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct ForwardingStream {
    /// By token, from `first_token` on. An ended submission leaves `None`, but never at the front.
    slots: VecDeque<Option<Slot>>,
    first_token: u64,
    total_bytes: usize,
    /// The epoch and the view whose primary was sent the tokens before `next_token`.
    position: (Epoch, View),
    next_token: u64,
    /// It counts in tokens instead of ops.
    window: DrainWindow,
    confirmed_token: u64,
    /// On the primary: the last op of each confirmed range that no quorum has received, and the token before it.
    unreplicated: VecDeque<(OpNumber, u64)>,
    fence_timer: ResendTimer,
    /// An answered fence whose op has not gone to the executor.
    committed_fence: Option<ForwardingFence>,
    pub(in crate::replica) batch_timer: BatchTimer,
}

impl ForwardingStream {
    /// A random first token keeps the late answers to an earlier boot from naming a submission of this one.
    pub(in crate::replica) fn new(boot_id: BootId) -> Self {
        let first_token = fastrand::Rng::with_seed(boot_id.0).u64(1..1 << 54);
        Self { first_token, next_token: first_token, ..Self::default() }
    }

    pub(in crate::replica) fn get_bytes(&self) -> usize {
        self.total_bytes
    }

    pub(in crate::replica) fn find_first_token(&self) -> Option<u64> {
        (!self.slots.is_empty()).then_some(self.first_token)
    }

    pub(in crate::replica) fn find_item(&self, token: u64) -> Option<&Forwarded> {
        Some(&self.slots.get(self.find_index(token)?)?.as_ref()?.item)
    }

    /// Appends a submission, and returns its token.
    pub(in crate::replica) fn push_item(
        &mut self,
        identity: ClientIdentity,
        submission: Submission,
        charge: Option<Charge>,
    ) -> u64 {
        let token = self.get_end_token();
        self.total_bytes += submission.get_size();
        let item = Forwarded { token, identity, submission };
        self.slots.push_back(Some(Slot { item, charge, sent_at: Instant(0), first_sent_at: None }));
        token
    }

    pub(in crate::replica) fn remove_item(
        &mut self,
        token: u64,
    ) -> Option<(Forwarded, Option<Charge>)> {
        let Slot { item, charge, .. } = self.slots.get_mut(self.find_index(token)?)?.take()?;
        self.total_bytes -= item.submission.get_size();
        while self.slots.pop_front_if(|slot| slot.is_none()).is_some() {
            self.first_token += 1;
        }
        self.next_token = self.next_token.max(self.first_token);
        Some((item, charge))
    }

    /// Clears the `copy_recipients` of all requests, so that they are forwarded with their bodies from now
    /// on. Returns those that had any, and are sent and unconfirmed.
    pub(super) fn revoke_copies(&mut self) -> Vec<Forwarded> {
        let mut unconfirmed_items = Vec::new();
        for Slot { item, .. } in self.slots.iter_mut().flatten() {
            if let Submission::Request(request, _) = &mut item.submission
                && std::mem::take(&mut request.copy_recipients) != ReplicaSet::default()
                && (self.confirmed_token + 1..self.next_token).contains(&item.token)
            {
                unconfirmed_items.push(item.clone());
            }
        }
        unconfirmed_items
    }

    fn get_end_token(&self) -> u64 {
        self.first_token + self.slots.len() as u64
    }

    fn find_index(&self, token: u64) -> Option<usize> {
        token.checked_sub(self.first_token)?.try_into().ok()
    }

    /// Returns the next submission that the primary was not sent, and marks it as sent.
    fn take_unsent_item(&mut self, now: Instant) -> Option<&Forwarded> {
        let first_index = (self.next_token - self.first_token) as usize;
        let end_token = self.get_end_token();
        let slot = self.slots.range_mut(first_index..).flatten().next();
        self.next_token = slot.as_ref().map_or(end_token, |slot| slot.item.token + 1);
        slot.map(|slot| {
            slot.sent_at = now;
            slot.first_sent_at.get_or_insert(now);
            &slot.item
        })
    }
}

impl Replica {
    /// Returns the most that one entry point may have in the primary's queue.
    pub(in crate::replica) fn get_max_window_bytes(&self) -> usize {
        self.config.max_queue_bytes.div_ceil(self.consensus.get_membership().get_members().len())
    }

    /// Confirms the submissions up to the last one that the primary has put into `entries`.
    pub(super) fn confirm_submissions(&mut self, entries: &EntryRange) {
        if let Some(token) = self.entry_point.find_last_token(entries) {
            let is_primary = self.consensus.get_primary() == self.id;
            let stream = &mut self.entry_point.stream;
            stream
                .unreplicated
                .extend(is_primary.then(|| (entries.get_last_op(), stream.confirmed_token)));
            stream.confirmed_token = stream.confirmed_token.max(token.min(stream.next_token - 1));
            self.has_new_events |= self.entry_point.has_queued_submissions();
        }
    }

    pub(in crate::replica) fn handle_primary_response(&mut self, response: Payload) {
        match response {
            Payload::FenceCommitted(fence) => self.handle_fence_committed(fence),
            Payload::ForwardedRejection(rejection) => {
                self.handle_forwarded_rejection(rejection.token, rejection.reason)
            }
            Payload::ForwardedRegistration(registration) => {
                self.handle_forwarded_registration(registration.token, registration.registered)
            }
            _ => {}
        }
    }

    fn handle_fence_committed(&mut self, fence: ForwardingFence) {
        let stream = &mut self.entry_point.stream;
        if fence.token < stream.next_token {
            // A later one would never be reached by an executor that stays behind.
            stream.committed_fence.get_or_insert(fence);
            self.has_new_events = true;
            self.consensus.learn_commit(fence.op);
        }
    }

    pub(in crate::replica) fn advance_forwarding(&mut self) {
        if self.consensus.get_recovery_state() != RecoveryState::Verified
            || self.consensus.find_view_start().is_none()
        {
            return;
        }
        let (position, sent_op) = (
            (self.consensus.get_membership().get_epoch(), self.consensus.get_view()),
            self.state.get_apply_feed().get_sent_op(),
        );
        let stream = &mut self.entry_point.stream;
        if std::mem::replace(&mut stream.position, position) != position {
            (stream.window, stream.confirmed_token, stream.committed_fence) = Default::default();
            stream.revoke_copies();
            stream.unreplicated.clear();
            if std::mem::replace(&mut stream.next_token, stream.first_token) > stream.first_token {
                self.trace_event(TraceEvent::ResentSubmissions);
            }
        } else if let Some(fence) = stream.committed_fence.take_if(|fence| fence.op <= sent_op) {
            self.end_lost_submissions(fence.token);
        }
        self.update_forwarding_window();
        self.forward_submissions();
        self.send_forwarding_fence();
    }

    fn update_forwarding_window(&mut self) {
        let target_latency = self.peers.get_resend_interval() + TARGET_QUEUE_DELAY;
        let max_bytes = self.get_max_window_bytes();
        let quorum_op = create_context!(self).find_quorum_op();
        let min_bytes = max_bytes.min(match quorum_op {
            Some(_) => self.config.max_range_bytes.div_ceil(OWN_WINDOW_DIVISOR),
            None => MIN_WINDOW_RANGE_COUNT * self.config.max_range_bytes,
        });
        let (now, stream) = (self.get_now(), &mut self.entry_point.stream);
        stream.unreplicated.retain(|&(op, _)| quorum_op.is_some_and(|quorum_op| quorum_op < op));
        let token = stream.unreplicated.front().map_or(stream.confirmed_token, |&(_, token)| token);
        let token = OpNumber(token.max(stream.first_token - 1));
        stream.window.confirm_through(now, token, target_latency, min_bytes..=max_bytes);
    }

    /// Returns for how long the first submission has been sent and unconfirmed, in this view and earlier ones.
    pub(super) fn get_forwarding_delay(&self) -> Duration {
        let stream = &self.entry_point.stream;
        match stream.slots.front() {
            Some(&Some(Slot { first_sent_at: Some(time), .. }))
                if stream.confirmed_token < stream.first_token =>
            {
                self.get_now() - time
            }
            _ => Duration::ZERO,
        }
    }

    fn forward_submissions(&mut self) {
        let (now, primary) = (self.get_now(), self.consensus.get_primary());
        let stream = &self.entry_point.stream;
        let available_bytes =
            stream.window.get_limit_bytes().saturating_sub(stream.window.get_unconfirmed_bytes());
        let has_items =
            stream.next_token < stream.get_end_token() || self.entry_point.has_queued_submissions();
        // The primary batches its own submissions together with all others.
        if !has_items
            || available_bytes == 0
            || primary != self.id && !self.poll_batch_due(stream.batch_timer)
        {
            return;
        }
        let (mut bundle, mut sent_bytes) = (BundleWriter::default(), 0);
        while sent_bytes < available_bytes {
            let Some(item) = self.entry_point.stream.take_unsent_item(now).cloned() else {
                // A submission is charged with more bytes than its entry, and may wait in the primary's queue.
                let outstanding_bytes = self.entry_point.get_outstanding_bytes();
                if outstanding_bytes < 2 * self.config.max_pipeline_bytes && self.extend_stream() {
                    continue;
                }
                break;
            };
            let size = item.submission.get_size();
            sent_bytes += size;
            match item.submission {
                _ if primary == self.id => self.queue_forwarded(primary, item),
                Submission::Request(request, body)
                    if body.get_bytes().len() >= self.config.large_request_bytes =>
                {
                    self.send_bundle(&mut bundle);
                    self.forward_large_request(item.token, item.identity, request, body);
                }
                _ => {
                    if bundle.get_size() + size > self.config.max_range_bytes {
                        self.send_bundle(&mut bundle);
                    }
                    bundle.push_item(&item);
                }
            }
        }
        self.send_bundle(&mut bundle);
        if sent_bytes > 0 {
            let stream = &mut self.entry_point.stream;
            stream.window.record_sent(now, OpNumber(stream.next_token - 1), sent_bytes);
            stream.batch_timer = BatchTimer::start(&self.clock, BUNDLE_INTERVAL);
        }
    }

    fn send_bundle(&mut self, bundle: &mut BundleWriter) {
        if let Some(body) = bundle.take_body() {
            self.send_to_replica(
                self.consensus.get_primary(),
                Payload::Submissions(NoFields {}, body),
            );
        }
    }

    fn send_forwarding_fence(&mut self) {
        let (now, interval) = (self.get_now(), self.peers.get_resend_interval());
        let stream = &mut self.entry_point.stream;
        let Some(Some(first)) = stream.slots.front() else { return };
        if first.item.token < stream.next_token
            && now - first.sent_at >= interval
            && stream.committed_fence.is_none()
            && stream.fence_timer.poll_due(now, interval)
        {
            let (token, primary) = (stream.next_token - 1, self.consensus.get_primary());
            if primary == self.id {
                self.queue_fence(primary, token);
            } else {
                let fence = ForwardingFence { token, op: OpNumber(0) };
                self.send_to_replica(primary, Payload::ForwardingFence(fence));
            }
        }
    }
}
