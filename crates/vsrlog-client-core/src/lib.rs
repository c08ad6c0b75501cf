//! The client side of the protocol.
//!
//! A *call* is a request, a read or a status query. It gets a [`CallId`] when it is accepted and
//! ends with exactly one [`ClientAction::Complete`]. Requests go through one session at a time
//! (`requests`); reads and status queries need none (`queries`). Both send to the replica that
//! `router` has chosen as the entry point. A query that waits for an op (`polls`) may go to any replica.
//!
//! The driver calls [`Client::handle_time`] at [`Client::get_next_deadline`], and drains
//! [`Client::poll_action`] after any other method. It then makes its connections those of
//! [`Client::find_required_replicas`]. The network may lose, duplicate and reorder
//! messages, but the timers assume that it rarely does.

#![forbid(unsafe_code)]

mod context;
mod copies;
mod credit;
mod error;
mod latency;
mod poll_router;
mod polls;
mod queries;
mod random;
mod requests;
mod router;
mod silence;
#[cfg(test)]
mod tests;
mod topology;
mod window;
pub mod workload;

use std::time::Duration;

use bytes::Bytes;
pub use vsrlog_format::execution::Execution;

use self::context::{Budget, Call, Context};
pub use self::error::CallError;
use self::polls::PollState;
pub use self::polls::{PollKind, PollRequest, PollResponder, PollStatus};
use self::queries::{QueryKind, QueryQueue};
pub use self::random::RandomSource;
use self::requests::RequestPipeline;
pub use self::topology::Topology;
use vsrlog_format::entry::{Body, MAX_PAYLOAD_SIZE};
use vsrlog_format::message::{
    CreditRequest, LogTrimmed, LostHistory, Message, Payload, ReadReply, RejectionReason,
};
use vsrlog_format::quorum::{MAX_REPLICA_COUNT, Membership};
use vsrlog_format::timeline::TimelineId;
use vsrlog_format::types::{Instant, OpNumber, ReplicaId, ReplicaSet, SessionId, View};

/// The queues for [`ReadTarget::Any`]: of subscriptions, of other polls, and of all other queries. Polls need no
/// quorum and subscriptions may be idle, so none of them must wait for another.
const SHARED_QUEUE_COUNT: usize = 3;

/// The limits and timers of a client. Each call counts as its size plus one message header.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClientConfig {
    /// The bytes of all incomplete calls, above which a call fails with [`CallError::QueueFull`].
    /// Stale reads, subscriptions and the other calls each count separately.
    pub max_pending_bytes: usize,
    /// The unanswered bytes of requests, and separately of the reads for each target, above which
    /// calls wait in the client. One call is always allowed.
    pub max_in_flight_bytes: usize,
    /// The unanswered requests with which a burst starts, before the size of its replies is known. The limit
    /// doubles in each round trip. The default's largest replies fill half of the default `max_retained_reply_bytes`.
    pub initial_request_count: usize,
    /// The unanswered reads for each target, above which reads wait in the client.
    pub max_reads_in_flight: usize,
    /// The time without progress before the first retry. It doubles with each retry.
    pub retry_timeout: Duration,
    /// Added to the retry timeout in proportion to the size of the message that would be resent.
    pub retry_timeout_per_mib: Duration,
    /// The bytes of requests that are resent when a loss is only suspected. One larger request is
    /// allowed once the answer to a later message has shown that it is not merely queued.
    pub max_retry_bytes: usize,
    /// A request of at least this many bytes also goes directly to the primary and, from the primary's zone, to a
    /// replica of another zone. That shortens its path, and doubles or triples what the client sends. A client whose
    /// link is too slow for that stops by itself. `usize::MAX` disables it.
    pub min_copied_request_bytes: usize,
    /// The delay after a replica has rejected a message as temporary. It doubles with each
    /// consecutive rejection.
    pub rejection_backoff: Duration,
    /// The limit of both doublings.
    pub max_backoff: Duration,
}

impl Default for ClientConfig {
    fn default() -> Self {
        Self {
            max_pending_bytes: 256 << 20,
            max_in_flight_bytes: 8 << 20,
            initial_request_count: 16,
            max_reads_in_flight: 256,
            retry_timeout: Duration::from_millis(250),
            retry_timeout_per_mib: Duration::from_millis(500),
            max_retry_bytes: 1 << 10,
            min_copied_request_bytes: 128 << 10,
            rejection_backoff: Duration::from_millis(5),
            max_backoff: Duration::from_secs(1),
        }
    }
}

/// Identifies a call within one client. Ids increase in call order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub u64);

/// The result of a successful call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reply {
    /// For a request, its position in the log. For a read, the last op that was applied before it.
    /// For a status query, zero.
    pub op: OpNumber,
    /// What the state machine returned.
    pub body: Bytes,
    /// The timeline of `op`, or none for a status query.
    pub timeline: TimelineId,
}

impl Reply {
    /// Returns a reply without a timeline, for tests that call a state machine directly.
    pub fn new(op: OpNumber, body: impl Into<Bytes>) -> Self {
        Self { op, body: body.into(), timeline: TimelineId::NONE }
    }
}

/// The replica that answers a read. The read is linearizable in either case.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadTarget {
    /// The client's entry point, or another replica if that does not answer.
    Any,
    /// Only this replica.
    Replica(ReplicaId),
}

/// What the driver of a [`Client`] has to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ClientAction {
    /// Send the message to the replica.
    Send(ReplicaId, Message),
    /// Return the result to the caller.
    Complete(CallId, Result<Reply, CallError>),
}

/// A client without I/O, clock or threads. See the [module documentation](self).
#[derive(Clone, Debug)]
pub struct Client {
    context: Context,
    requests: RequestPipeline,
    /// One queue for each replica id that has been a target, so that an unreachable target delays no other.
    /// The last [`SHARED_QUEUE_COUNT`] are for [`ReadTarget::Any`].
    queries: Vec<QueryQueue>,
    /// The replica to which the unanswered requests were sent.
    entry_point: ReplicaId,
    /// The last recommendation that the queries have followed, and its view.
    recommendation: (View, ReplicaSet),
    next_call_id: CallId,
    /// When to look for calls whose deadline has passed.
    next_expiry_scan: Option<Instant>,
    is_closed: bool,
}

impl Client {
    /// Creates a client that has no connection yet. It registers a session when it has a request to send.
    pub fn new(
        now: Instant,
        membership: Membership,
        config: ClientConfig,
        random: RandomSource,
        topology: Topology,
    ) -> Self {
        let mut context = Context::new(membership, config, random, topology);
        context.router.handle_activity(now, true);
        // A random start keeps the id of another client's call from naming one of this client.
        let next_call_id = CallId(context.rng.u64(..1 << 62));
        Self {
            entry_point: context.router.get_entry_point(),
            recommendation: (View(0), context.router.get_recommended_replicas()),
            context,
            requests: RequestPipeline::default(),
            queries: vec![QueryQueue::new(ReadTarget::Any); SHARED_QUEUE_COUNT],
            next_call_id,
            next_expiry_scan: None,
            is_closed: false,
        }
    }

    /// Submits a request. Requests execute at most once and in the order of submission.
    pub fn submit(
        &mut self,
        now: Instant,
        request: Body,
        deadline: Instant,
    ) -> Result<CallId, CallError> {
        let call = self.accept_call(now, Budget::OtherCalls, request, deadline)?;
        let id = call.id;
        self.requests.push_call(&mut self.context, call);
        Ok(id)
    }

    /// Sets the function that recognizes a deletion. While full disks refuse the requests before one, those fail, and
    /// the deletion is sent in a new session.
    pub fn set_deletion_filter(&mut self, is_deletion: fn(&[u8]) -> bool) {
        self.context.is_deletion = is_deletion;
    }

    /// Starts a linearizable read. It is not ordered after requests that are still incomplete.
    pub fn read(
        &mut self,
        now: Instant,
        target: ReadTarget,
        query: Body,
        deadline: Instant,
    ) -> Result<CallId, CallError> {
        self.start_query(now, target, QueryKind::Read, query, deadline)
    }

    /// Starts a poll, which has no deadline. `query` is empty unless its kind is [`PollKind::StaleRead`]. For
    /// [`ReadTarget::Any`], it fails with [`CallError::Trimmed`] only if every member has trimmed the op.
    ///
    /// After its reply, call [`Self::take_poll_responder`] or [`Self::cancel`].
    pub fn start_poll(
        &mut self,
        now: Instant,
        request: PollRequest,
        query: Body,
    ) -> Result<CallId, CallError> {
        self.start_query(now, request.target, QueryKind::Poll(request), query, Instant(u64::MAX))
    }

    /// Returns the state of a wait for `request` that began at `start_time`. `id` is `None` if the poll was refused.
    pub fn get_poll_status(
        &mut self,
        now: Instant,
        id: Option<CallId>,
        request: PollRequest,
        start_time: Instant,
    ) -> PollStatus {
        self.context.now = now;
        let progress =
            self.queries.iter().find_map(|queue| queue.find_progress(&self.context, id?));
        let state = self.queries.iter().find_map(|queue| queue.find_poll_state(id?));
        state.unwrap_or(&PollState::default()).compute_status(
            &self.context,
            request,
            start_time,
            progress,
        )
    }

    /// Returns the replica whose reply has completed the poll `id`.
    pub fn take_poll_responder(&mut self, id: CallId) -> Option<PollResponder> {
        self.context.poll_responders.remove(&id)
    }

    /// Asks `replica` for its status. The body of the reply is JSON.
    pub fn query_status(
        &mut self,
        now: Instant,
        replica: ReplicaId,
        deadline: Instant,
    ) -> Result<CallId, CallError> {
        // A replica outside the known membership is dialed too, because it may announce a later one.
        if replica.to_index() < MAX_REPLICA_COUNT {
            self.context.router.record_query_target(replica);
        }
        let target = ReadTarget::Replica(replica);
        self.start_query(now, target, QueryKind::Status, Body::new(Bytes::new()), deadline)
    }

    /// Like [`Self::query_status`] for the primary, or for another replica if it does not answer.
    pub fn query_primary_status(
        &mut self,
        now: Instant,
        deadline: Instant,
    ) -> Result<CallId, CallError> {
        let body = Body::new(Bytes::new());
        self.start_query(now, ReadTarget::Any, QueryKind::Status, body, deadline)
    }

    /// Sends an encoded [operator's command](vsrlog_format::operator) to `replica`, at most once.
    pub fn send_operator_command(
        &mut self,
        now: Instant,
        replica: ReplicaId,
        command: Body,
        deadline: Instant,
    ) -> Result<CallId, CallError> {
        let target = ReadTarget::Replica(replica);
        self.start_query(now, target, QueryKind::Operator, command, deadline)
    }

    /// Completes the call with [`CallError::Cancelled`], unless it is already complete.
    pub fn cancel(&mut self, now: Instant, id: CallId) {
        self.context.now = now;
        self.take_poll_responder(id);
        self.requests.cancel_call(&mut self.context, id);
        for queue in &mut self.queries {
            queue.cancel_call(&mut self.context, id);
        }
    }

    /// Completes all calls with [`CallError::Closed`] and ends the session. On a new connection, `CloseSession` follows
    /// only after the answer to a `Register`.
    pub fn close(&mut self, now: Instant) {
        self.context.now = now;
        self.is_closed = true;
        self.next_expiry_scan = None;
        self.requests.close(&mut self.context);
        for queue in &mut self.queries {
            queue.close(&mut self.context);
        }
    }

    /// Returns whether a request of `size` bytes would fit within `max_pending_bytes`, and reads at an op leave
    /// room for that size or for half of that limit.
    pub fn has_capacity(&self, size: usize) -> bool {
        let read_size = size.min(self.context.config.max_pending_bytes / 2);
        self.context.has_capacity(Budget::OtherCalls, size)
            && self.context.has_capacity(Budget::StaleReads, read_size)
    }

    /// Returns the size limit of a request in the last session, if one has been registered.
    pub fn find_max_request_bytes(&self) -> Option<usize> {
        self.requests.find_max_request_bytes()
    }

    /// Returns the current session, if one is registered.
    pub fn get_session(&self) -> Option<SessionId> {
        self.requests.get_session()
    }

    /// Returns the latest membership that a replica has announced, or the configured one.
    pub fn get_membership(&self) -> &Membership {
        self.context.router.get_membership()
    }

    /// Returns the replica that the client believes to be the primary.
    pub fn get_primary(&self) -> ReplicaId {
        self.context.router.get_primary()
    }

    /// Returns the replica to which the client sends its requests.
    pub fn get_entry_point(&self) -> ReplicaId {
        self.entry_point
    }

    /// Returns the members that the primary recommends as entry points, or all if it recommends none.
    pub fn get_recommended_replicas(&self) -> ReplicaSet {
        self.context.router.get_recommended_replicas()
    }

    /// Returns the replicas to which the driver keeps connections, or `None` for all whose addresses it
    /// has. It closes the others, and reports that with [`Self::handle_released`].
    pub fn find_required_replicas(&self) -> Option<ReplicaSet> {
        self.context.router.find_required_replicas()
    }

    /// Makes `replica` the entry point whenever it is recommended, for example because it runs in the
    /// client's process. With `None`, the measured round trips decide.
    pub fn set_nearest_replica(&mut self, now: Instant, replica: Option<ReplicaId>) {
        self.context.now = now;
        self.context.router.set_nearest_replica(replica);
        self.follow_router();
    }

    /// Returns when [`Self::handle_time`] is due, or `None` if the client is idle.
    pub fn get_next_deadline(&self) -> Option<Instant> {
        if self.context.pending_count == 0 {
            return None;
        }
        let query_deadlines = self.queries.iter().map(QueryQueue::get_next_deadline);
        let other_deadlines = [self.next_expiry_scan, self.requests.get_next_deadline()];
        query_deadlines.chain(other_deadlines).flatten().min()
    }

    /// Expires calls and retries messages. It may be called at any time.
    pub fn handle_time(&mut self, now: Instant) {
        self.context.now = now;
        if self.next_expiry_scan.is_some_and(|scan_time| scan_time <= now) {
            self.expire_calls();
        }
        self.context.router.handle_activity(now, false);
        self.follow_router();
        self.requests.handle_time(&mut self.context);
        for queue in &mut self.queries {
            queue.handle_time(&mut self.context);
        }
        self.follow_router();
    }

    /// Handles a message from a replica.
    pub fn handle_message(&mut self, now: Instant, message: Message) {
        self.context.now = now;
        let generation = self.get_membership().get_epoch().get_generation();
        // The old site may still answer after a failover. Only an operator's queries may go there.
        if message.epoch.get_generation() < generation
            && !matches!(message.payload, Payload::StatusReply(..) | Payload::OperatorResponse(..))
        {
            return;
        }
        self.context.router.observe_message(now, &message);
        self.context.silence.record_arrival(now, message.sender);
        let is_stale = self.context.router.is_stale(message.view);
        let context = &mut self.context;
        let to_reply = |op, body: Body| Ok(Reply::new(op, body.get_bytes().clone()));
        match message.payload {
            Payload::Registered(registered) => {
                let source = (message.sender, message.view);
                self.requests.handle_registered(context, &registered, source, self.is_closed);
            }
            Payload::Reply(reply, body) => {
                self.requests.handle_reply(context, &reply, body.get_bytes().clone());
            }
            Payload::Credit(credit) => {
                let is_awaited = message.sender == self.entry_point
                    && self.requests.handle_credit(context, credit);
                if !is_awaited && credit.granted_bytes > 0 {
                    let release = CreditRequest::create_release(credit.id);
                    context.send(message.sender, Payload::CreditRequest(release));
                }
            }
            Payload::ReplyUnavailable(notification) => {
                self.requests.handle_reply_unavailable(context, &notification);
            }
            Payload::CopyDeclined(declined) => self.requests.copies.handle_declined(now, declined),
            Payload::ReadReply(ReadReply { read_id, op, timeline, .. }, body) => {
                let reply = Reply { op, body: body.get_bytes().clone(), timeline };
                self.complete_query(message.sender, read_id, Ok(reply));
            }
            Payload::Entries(ReadReply { read_id, op, timeline, .. }, entries) => {
                self.complete_query(
                    message.sender,
                    read_id,
                    Ok(Reply { op, body: entries.encode(), timeline }),
                );
            }
            Payload::LostHistory(LostHistory { read_id, op, restored_op, next_op }) => {
                let error = CallError::LostHistory { op, restored_op, next_op };
                self.complete_query(message.sender, read_id, Err(error));
            }
            Payload::LogTrimmed(LogTrimmed { read_id, first_op }) => {
                self.complete_query(message.sender, read_id, Err(CallError::Trimmed { first_op }));
            }
            Payload::StatusReply(query, body) | Payload::OperatorResponse(query, body) => {
                self.complete_query(message.sender, query.query_id, to_reply(OpNumber(0), body));
            }
            Payload::ViewNotification(notification)
                if notification.entry_points.replicas.count_replicas() > 0 =>
            {
                if notification.has_spare_capacity && self.requests.is_waiting_only_for_credit() {
                    context.router.handle_spare_capacity(message.sender);
                }
                self.follow_router();
                self.follow_recommendation(message.view);
            }
            Payload::MembershipNotification(_, body) => {
                if let Some(membership) = Membership::decode(body.get_bytes()) {
                    let is_failover = membership.get_epoch().get_generation() > generation;
                    context.router.learn_membership(membership);
                    if is_failover {
                        self.requests.handle_failover(context);
                    }
                    self.queries.iter_mut().for_each(|queue| queue.check_target(context));
                }
            }
            Payload::Rejection(rejection) => match rejection.reason {
                RejectionReason::ReadTooLarge => {
                    self.complete_query(message.sender, rejection.id, Err(CallError::ReadTooLarge));
                }
                RejectionReason::NotGranted => {
                    self.complete_query(message.sender, rejection.id, Err(CallError::NotGranted));
                }
                RejectionReason::DataDamaged => {
                    self.complete_query(message.sender, rejection.id, Err(CallError::DataDamaged));
                }
                RejectionReason::AnswerInTransit if rejection.id == 0 => {
                    self.handle_data_in_transit(now, message.sender);
                }
                RejectionReason::ReadUnavailable
                | RejectionReason::ReadDiverged
                | RejectionReason::OpNotReached
                | RejectionReason::ReadRunning
                | RejectionReason::AnswerInTransit => {
                    for queue in &mut self.queries {
                        queue.handle_rejection(context, &rejection, message.sender);
                    }
                }
                RejectionReason::NotPermitted => self.requests.refuse_waiting_calls(context),
                // Copies that an earlier entry point holds may be refused much later.
                _ if is_stale || message.sender != self.entry_point => {}
                _ => self.requests.handle_rejection(context, &rejection),
            },
            _ => {}
        }
        self.follow_router();
    }

    /// Handles a sign that data from `replica` is in transit, behind which any answer is queued.
    pub fn handle_data_in_transit(&mut self, now: Instant, replica: ReplicaId) {
        self.context.silence.record_arrival(now, replica);
        if let Some(report_time) = self.context.transit_report_times.get_mut(replica.to_index()) {
            *report_time = Some(now);
        }
    }

    /// Handles progress in the transfer of a large request to `replica`, or of a large reply from it.
    pub fn handle_request_in_transit(&mut self, now: Instant, replica: ReplicaId) {
        if replica == self.entry_point {
            self.requests.record_transfer(now);
        }
    }

    /// Handles a new connection to `replica`. Whatever was sent on an earlier one may be lost.
    pub fn handle_connected(&mut self, now: Instant, replica: ReplicaId) {
        self.context.now = now;
        self.context.record_connection(replica);
        self.context.router.handle_connection(replica, true);
        self.context.poll_router.set_unreachable(replica, false);
        if replica == self.entry_point && replica == self.context.router.get_entry_point() {
            self.requests.resend_all(&mut self.context);
        }
        for queue in &mut self.queries {
            queue.resend_queries(&mut self.context, replica);
        }
        self.follow_router();
    }

    /// Handles the report, repeated while that lasts, that `replica` acknowledges no packet.
    pub fn handle_silence(&mut self, now: Instant, replica: ReplicaId) {
        self.context.now = now;
        self.context.silence.record_missing_acks(now, replica);
        if replica == self.entry_point {
            self.context.router.handle_silence(now, self.requests.get_in_flight_bytes());
            self.follow_router();
        }
    }

    /// Handles the loss of the connection to `replica`, or a failed dial. Nothing is sent to it until
    /// [`Self::handle_connected`].
    pub fn handle_disconnected(&mut self, now: Instant, replica: ReplicaId) {
        self.context.now = now;
        self.context.router.handle_connection(replica, false);
        self.context.poll_router.set_unreachable(replica, true);
        for queue in &mut self.queries {
            queue.resend_queries(&mut self.context, replica);
        }
        self.follow_router();
    }

    /// Handles the end of a connection that the driver has closed, because it is not required.
    pub fn handle_released(&mut self, now: Instant, replica: ReplicaId) {
        self.context.now = now;
        self.context.router.handle_released(replica);
        self.context.poll_router.set_unreachable(replica, false);
        for queue in &mut self.queries {
            queue.resend_queries(&mut self.context, replica);
        }
    }

    /// Returns the next action.
    pub fn poll_action(&mut self) -> Option<ClientAction> {
        self.context.actions.pop_front()
    }

    fn accept_call(
        &mut self,
        now: Instant,
        budget: Budget,
        body: Body,
        deadline: Instant,
    ) -> Result<Call, CallError> {
        let size = body.get_bytes().len();
        if self.is_closed {
            return Err(CallError::Closed { execution: Execution::NotExecuted });
        } else if size > MAX_PAYLOAD_SIZE {
            return Err(CallError::RequestTooLarge { size, limit: MAX_PAYLOAD_SIZE });
        } else if !self.context.has_capacity(budget, size) {
            return Err(CallError::QueueFull { limit: self.context.config.max_pending_bytes });
        }
        let call = Call { id: self.next_call_id, body, deadline, timeout: deadline - now, budget };
        self.next_call_id.0 += 1;
        self.next_expiry_scan = self.next_expiry_scan.into_iter().chain([deadline]).min();
        self.context.now = now;
        self.context.retain_call(&call);
        self.context.router.handle_activity(now, !self.requests.has_unanswered_requests());
        self.follow_router();
        Ok(call)
    }

    fn start_query(
        &mut self,
        now: Instant,
        target: ReadTarget,
        kind: QueryKind,
        body: Body,
        deadline: Instant,
    ) -> Result<CallId, CallError> {
        let index = match target {
            ReadTarget::Any => match kind {
                QueryKind::Poll(request) if request.is_subscription => self.queries.len() - 3,
                QueryKind::Poll(_) => self.queries.len() - 2,
                _ => self.queries.len() - 1,
            },
            ReadTarget::Replica(replica) if self.get_membership().contains(replica) => {
                for index in self.queries.len() - SHARED_QUEUE_COUNT..=replica.to_index() {
                    let target = ReadTarget::Replica(ReplicaId(index as u8));
                    self.queries.insert(index, QueryQueue::new(target));
                }
                replica.to_index()
            }
            ReadTarget::Replica(replica) => {
                return Err(CallError::UnknownReplica {
                    replica,
                    epoch: self.get_membership().get_epoch(),
                });
            }
        };
        let budget = match kind {
            QueryKind::Poll(PollRequest {
                kind: PollKind::StaleRead,
                is_subscription: false,
                ..
            }) => Budget::StaleReads,
            QueryKind::Poll(_) => Budget::Subscriptions,
            _ => Budget::OtherCalls,
        };
        let call = self.accept_call(now, budget, body, deadline)?;
        let id = call.id;
        self.queries[index].push_call(&mut self.context, kind, call);
        Ok(id)
    }

    fn complete_query(
        &mut self,
        sender: ReplicaId,
        query_id: u64,
        result: Result<Reply, CallError>,
    ) {
        let mut queues = self.queries.iter_mut();
        if let Some((id, queue)) =
            queues.find_map(|queue| Some((queue.find_call(query_id)?, queue)))
        {
            queue.handle_response(&mut self.context, id, sender, result);
        }
    }

    /// Sends the router's probes, and moves the calls if it has chosen another entry point.
    fn follow_router(&mut self) {
        self.context.send_probes();
        let entry_point = self.context.router.get_entry_point();
        let previous = std::mem::replace(&mut self.entry_point, entry_point);
        if previous != entry_point {
            self.requests.resend_all(&mut self.context);
            let queue = self.queries.last_mut().expect("`ReadTarget::Any` has a queue");
            queue.follow_entry_point(&mut self.context, previous);
        }
    }

    /// Moves the queries after a recommendation that was sent in `view`.
    fn follow_recommendation(&mut self, view: View) {
        let (previous_view, previous) = self.recommendation;
        let recommended = self.get_recommended_replicas();
        self.recommendation = (view.max(previous_view), recommended);
        let excluded = ReplicaSet(previous.0 & !recommended.0);
        if view > previous_view || excluded.count_replicas() > 0 {
            for queue in &mut self.queries {
                queue.follow_recommendation(&mut self.context, excluded);
            }
        }
    }

    /// Deadlines rarely pass, so calls are scanned instead of being kept in a heap. Scans are
    /// spaced in proportion to their cost, which delays a timeout by 0.1 ms per 1,000 calls.
    fn expire_calls(&mut self) {
        let context = &mut self.context;
        let request_deadline = self.requests.expire_calls(context);
        let query_deadlines = self.queries.iter_mut().map(|queue| queue.expire_calls(context));
        let deadline = query_deadlines.chain([request_deadline]).flatten().min();
        let earliest_scan = context.now + Duration::from_nanos(100 * context.pending_count as u64);
        self.next_expiry_scan = deadline.map(|deadline| deadline.max(earliest_scan));
    }
}
