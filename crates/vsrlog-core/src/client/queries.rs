//! Reads and status queries for one target.
//!
//! A query changes nothing, so it may be repeated at any replica and forgotten at any time. Every
//! attempt is sent after the call began, so the answer to any attempt is linearizable.
//!
//! A read is not repeated while a replica reports progress, because a second answer would take bandwidth from
//! the first, and a second job would take a thread. If that replica becomes silent, another one is asked too.
//!
//! No read waits for its retry timer after a failover. It moves when the primary announces a new view, or stops
//! recommending its replica, as requests do.
//!
//! An operator's command has an effect, so it is sent once. A refusal then proves that it did not execute,
//! and without an answer its outcome is unknown.
//!
//! An answer names only the query's id, which is sampled after the call began. With a counter, a client whose
//! memory image runs a second time would reuse ids, and take the late answers of its first run.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::context::{Call, Context};
use super::{CallError, CallId, Execution, ReadTarget, Reply};
use crate::message::{
    CheckOp, Payload, Read, Rejection, RejectionReason, RequestEntries, StaleRead, StatusQuery,
};
use crate::types::{Instant, OpNumber, ReplicaId, ReplicaSet};

/// After this many attempts, the entry point and the spare have each failed.
const PROBE_ROUND_RETRY_COUNT: u32 = 2;
/// A report of progress is valid for this long. A replica repeats it every 100 ms.
pub(super) const PROGRESS_TIMEOUT: Duration = Duration::from_secs(2);
/// The same for an answer that has been announced. Its burst can overflow a queue, and the reports then wait
/// for the retransmissions. The transport closes a dead connection earlier.
pub(super) const ANNOUNCED_RESPONSE_TIMEOUT: Duration = Duration::from_secs(10);
/// Reports are ignored for an older read, whose answer may have been lost among those of others. It is the
/// time that 1 MiB takes at the lowest rate that the transport accepts.
const MAX_PROGRESS_DURATION: Duration = Duration::from_secs(320);
/// Added to the retry timeout of a poll, whose caller asks another replica much earlier.
const POLL_RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub(super) enum QueryKind {
    Read,
    StaleRead { min_op: OpNumber, is_subscription: bool },
    Entries { first_op: OpNumber },
    CheckOp { op: OpNumber },
    Status,
    Operator,
}

impl QueryKind {
    /// Returns whether a rejection ends the call, so that its caller can select another replica.
    pub(super) fn is_poll(self) -> bool {
        matches!(self, Self::StaleRead { .. } | Self::Entries { .. } | Self::CheckOp { .. })
    }
}

#[derive(Clone, Debug)]
struct Query {
    /// The `read_id` or `query_id` of every attempt.
    id: u64,
    kind: QueryKind,
    call: Call,
    /// The receiver of the last attempt, or `None` if no suitable replica was connected.
    receiver: Option<ReplicaId>,
    /// The replicas that have an attempt and have not rejected it.
    pending_receivers: ReplicaSet,
    /// The sender, the reason and the time of the last report that named this query.
    last_report: Option<(ReplicaId, RejectionReason, Instant)>,
    /// The time of the first attempt, or of the first one after a connection has changed.
    start_time: Instant,
    retry_time: Instant,
    retry_count: u32,
    /// Whether it is an operator's command that has been sent.
    may_have_executed: bool,
}

impl Query {
    fn send_attempt(&mut self, context: &mut Context, target: ReadTarget) {
        let skip_count = self.retry_count as usize;
        self.receiver = match (target, self.kind) {
            (ReadTarget::Replica(replica), _) => {
                context.router.record_query_target(replica);
                Some(replica)
            }
            (ReadTarget::Any, QueryKind::Status) => {
                let primary = context.router.get_primary();
                context.router.record_query_target(primary);
                context.find_connected_replica(primary, skip_count)
            }
            (ReadTarget::Any, _) => {
                context.find_connected_replica(context.router.get_entry_point(), skip_count)
            }
        };
        if target == ReadTarget::Any && self.retry_count >= PROBE_ROUND_RETRY_COUNT {
            context.router.begin_probe_round(context.now, true);
        }
        self.retry_time = context.sample_retry_time(self.retry_count, self.call.get_message_size());
        if self.kind.is_poll() {
            self.retry_time = self.retry_time + POLL_RETRY_DELAY;
        }
        let id = self.id;
        let payload = match self.kind {
            QueryKind::Read => Payload::Read(Read { read_id: id }, self.call.body.clone()),
            QueryKind::Operator => {
                Payload::OperatorRequest(StatusQuery { query_id: id }, self.call.body.clone())
            }
            QueryKind::StaleRead { min_op, .. } => {
                Payload::StaleRead(StaleRead { read_id: id, min_op }, self.call.body.clone())
            }
            QueryKind::Entries { first_op } => {
                Payload::RequestEntries(RequestEntries { read_id: id, first_op })
            }
            QueryKind::CheckOp { op } => Payload::CheckOp(CheckOp { read_id: id, op }),
            QueryKind::Status => Payload::RequestStatus(StatusQuery { query_id: id }),
        };
        if let Some(receiver) = self.receiver.filter(|_| !self.may_have_executed) {
            self.may_have_executed =
                matches!(self.kind, QueryKind::Operator) && context.router.is_connected(receiver);
            self.pending_receivers.insert(receiver);
            context.send(receiver, payload);
        }
    }

    /// Returns a replica that reports progress, and its report.
    fn find_progress(&self, context: &Context) -> Option<(ReplicaId, RejectionReason)> {
        if matches!(self.kind, QueryKind::Status | QueryKind::Operator)
            || context.now - self.start_time >= MAX_PROGRESS_DURATION
        {
            return None;
        }
        let is_recent =
            |time: Option<Instant>, timeout| time.is_some_and(|time| context.now - time < timeout);
        let get_transit_time =
            |replica: ReplicaId| context.transit_report_times[replica.to_index()];
        let own_report = self.last_report.filter(|&(replica, reason, time)| match reason {
            RejectionReason::ReadRunning => is_recent(Some(time), PROGRESS_TIMEOUT),
            _ => is_recent(get_transit_time(replica).max(Some(time)), ANNOUNCED_RESPONSE_TIMEOUT),
        });
        own_report.map(|(replica, reason, _)| (replica, reason)).or_else(|| {
            let mut receivers = self
                .pending_receivers
                .iter()
                .filter(|&replica| context.router.is_connected(replica));
            let replica = receivers
                .find(|&replica| is_recent(get_transit_time(replica), PROGRESS_TIMEOUT))?;
            Some((replica, RejectionReason::AnswerInTransit))
        })
    }

    /// Records that `replica` will not answer the attempts that it has been sent.
    fn remove_receiver(&mut self, replica: ReplicaId) {
        self.pending_receivers.remove(replica);
        self.last_report.take_if(|(sender, ..)| *sender == replica);
    }

    fn handle_retry_timeout(&mut self, context: &mut Context, target: ReadTarget) {
        // A job may hang, so the second half of the call's time is for the other replicas.
        let is_job_overdue = context.now - self.start_time >= self.call.deadline - context.now;
        if let Some((replica, reason)) = self.find_progress(context)
            && !(reason == RejectionReason::ReadRunning && is_job_overdue)
            && !(target == ReadTarget::Any && context.silence.is_silent(context.now, replica))
        {
            context.router.record_query_target(replica);
            self.retry_time = context.sample_retry_time(0, 0);
        } else {
            let was_rejected =
                self.receiver.is_some_and(|replica| !self.pending_receivers.contains(replica));
            self.retry_count = self.retry_count.saturating_add(1);
            self.send_attempt(context, target);
            // That replica is probably down. It is asked because the recommendation may be outdated.
            let recommended = context.router.get_recommended_replicas();
            if was_rejected
                && target == ReadTarget::Any
                && self.receiver.is_some_and(|replica| !recommended.contains(replica))
            {
                self.retry_time = context.sample_resume_time(0);
            }
        }
    }

    /// Returns `error`, with [`Execution::Unknown`] if the query may have executed.
    fn convert_error(&self, error: CallError) -> CallError {
        let execution = Execution::Unknown;
        match error {
            _ if !self.may_have_executed => error,
            CallError::Timeout { last_rejection, .. } => {
                CallError::Timeout { execution, last_rejection }
            }
            CallError::Closed { .. } => CallError::Closed { execution },
            _ => CallError::Cancelled { execution },
        }
    }
}

#[derive(Clone, Debug)]
pub(super) struct QueryQueue {
    target: ReadTarget,
    waiting: VecDeque<(QueryKind, Call)>,
    in_flight: BTreeMap<CallId, Query>,
    /// The key in `in_flight` for each query id.
    call_ids: BTreeMap<u64, CallId>,
    in_flight_bytes: usize,
    /// No query in flight has an earlier `retry_time`.
    earliest_retry_time: Option<Instant>,
    last_rejection: Option<RejectionReason>,
}

impl QueryQueue {
    pub(super) fn new(target: ReadTarget) -> Self {
        Self {
            target,
            waiting: VecDeque::new(),
            in_flight: BTreeMap::new(),
            call_ids: BTreeMap::new(),
            in_flight_bytes: 0,
            earliest_retry_time: None,
            last_rejection: None,
        }
    }

    pub(super) fn get_next_deadline(&self) -> Option<Instant> {
        self.earliest_retry_time
    }

    pub(super) fn find_call(&self, query_id: u64) -> Option<CallId> {
        self.call_ids.get(&query_id).copied()
    }

    pub(super) fn find_progress(&self, context: &Context, id: CallId) -> Option<RejectionReason> {
        let is_waiting = self.waiting.binary_search_by_key(&id, |(_, call)| call.id).is_ok();
        // A call that waits for the window advances with those in flight.
        let query = match is_waiting {
            true => self.in_flight.values().next(),
            false => self.in_flight.get(&id),
        };
        query?.find_progress(context).map(|(_, reason)| reason)
    }

    pub(super) fn push_call(&mut self, context: &mut Context, kind: QueryKind, call: Call) {
        self.waiting.push_back((kind, call));
        self.send_waiting(context);
    }

    pub(super) fn complete_call(
        &mut self,
        context: &mut Context,
        id: CallId,
        result: Result<Reply, CallError>,
    ) {
        let Some(query) = self.in_flight.remove(&id) else { return };
        self.call_ids.remove(&query.id);
        if result.is_ok() {
            self.last_rejection = None;
        }
        self.in_flight_bytes -= query.call.get_message_size();
        context.finish_call(&query.call, result.map_err(|error| query.convert_error(error)));
        self.send_waiting(context);
    }

    pub(super) fn cancel_call(&mut self, context: &mut Context, id: CallId) {
        let result = Err(CallError::Cancelled { execution: Execution::NotExecuted });
        let index = self.waiting.binary_search_by_key(&id, |(_, call)| call.id);
        match index.ok().and_then(|index| self.waiting.remove(index)) {
            Some((_, call)) => context.finish_call(&call, result),
            None => self.complete_call(context, id, result),
        }
    }

    pub(super) fn close(&mut self, context: &mut Context) {
        let error = CallError::Closed { execution: Execution::NotExecuted };
        self.fail_calls(context, Instant(u64::MAX), &error);
    }

    /// Fails all calls if the target has been removed from the cluster.
    pub(super) fn check_target(&mut self, context: &mut Context) {
        let membership = context.router.get_membership();
        if let ReadTarget::Replica(replica) = self.target
            && !membership.contains(replica)
        {
            let error = CallError::UnknownReplica { replica, epoch: membership.get_epoch() };
            self.fail_calls(context, Instant(u64::MAX), &error);
        }
    }

    /// Fails the calls whose deadline has passed, and returns the earliest remaining deadline.
    pub(super) fn expire_calls(&mut self, context: &mut Context) -> Option<Instant> {
        let (execution, last_rejection) = (Execution::NotExecuted, self.last_rejection);
        self.fail_calls(context, context.now, &CallError::Timeout { execution, last_rejection });
        let waiting = self.waiting.iter().map(|(_, call)| call);
        let calls = self.in_flight.values().map(|query| &query.call).chain(waiting);
        calls.map(|call| call.deadline).min()
    }

    pub(super) fn handle_time(&mut self, context: &mut Context) {
        let now = context.now;
        if self.earliest_retry_time.is_none_or(|retry_time| retry_time > now) {
            return;
        }
        for query in self.in_flight.values_mut().filter(|query| query.retry_time <= now) {
            query.handle_retry_timeout(context, self.target);
        }
        self.earliest_retry_time = self.in_flight.values().map(|query| query.retry_time).min();
    }

    /// Handles `ReadUnavailable`, `OpNotReached` and the reports of progress.
    pub(super) fn handle_rejection(
        &mut self,
        context: &mut Context,
        rejection: &Rejection,
        sender: ReplicaId,
    ) {
        let Some(id) = self.find_call(rejection.id) else { return };
        let query = self.in_flight.get_mut(&id).expect("`call_ids` has only calls in flight");
        if !query.pending_receivers.iter().any(|replica| replica == sender) {
            return;
        }
        if let RejectionReason::ReadRunning | RejectionReason::AnswerInTransit = rejection.reason {
            query.last_report = Some((sender, rejection.reason, context.now));
            return;
        }
        query.remove_receiver(sender);
        if query.kind.is_poll() {
            self.reject_poll(context, id, rejection.reason);
        } else if query.receiver == Some(sender) {
            query.retry_time = context.sample_resume_time(query.retry_count);
            self.earliest_retry_time = self.earliest_retry_time.min(Some(query.retry_time));
            self.last_rejection = Some(match rejection.reason {
                RejectionReason::OpNotReached => RejectionReason::ReadUnavailable,
                reason => reason,
            });
        }
    }

    /// Resends the queries whose last attempt went to `receiver` or nowhere.
    pub(super) fn resend_queries(&mut self, context: &mut Context, receiver: ReplicaId) {
        self.in_flight.values_mut().for_each(|query| query.remove_receiver(receiver));
        self.restart_queries(context, |query, _| {
            query.receiver.is_none_or(|replica| replica == receiver)
        });
    }

    /// Handles a change of the entry point from `previous`. Every read without progress moves to the new one,
    /// because the replica of its last retry may have failed too.
    pub(super) fn follow_entry_point(&mut self, context: &mut Context, previous: ReplicaId) {
        self.restart_queries(context, |query, context| {
            let is_stalled_read = matches!(query.kind, QueryKind::Read)
                && !query.pending_receivers.contains(context.router.get_entry_point())
                && query.find_progress(context).is_none();
            is_stalled_read || query.receiver.is_none_or(|replica| replica == previous)
        });
    }

    /// Handles a recommendation of a new view, or one that has `excluded` replicas.
    pub(super) fn follow_recommendation(&mut self, context: &mut Context, excluded: ReplicaSet) {
        let (target, recommended) = (self.target, context.router.get_recommended_replicas());
        let may_respond = |replica| target != ReadTarget::Any || recommended.contains(replica);
        self.restart_queries(context, |query, context| {
            matches!(query.kind, QueryKind::Read)
                && !query.pending_receivers.iter().any(may_respond)
                && query.find_progress(context).is_none()
        });
        let stalled_polls = self.in_flight.values().filter(|query| {
            query.kind.is_poll()
                && query.receiver.is_some_and(|replica| excluded.contains(replica))
                && query.find_progress(context).is_none()
        });
        for id in Vec::from_iter(stalled_polls.map(|query| query.call.id)) {
            self.reject_poll(context, id, RejectionReason::ReadUnavailable);
        }
    }

    fn reject_poll(&mut self, context: &mut Context, id: CallId, reason: RejectionReason) {
        let (execution, last_rejection) = (Execution::NotExecuted, Some(reason));
        self.complete_call(context, id, Err(CallError::Timeout { execution, last_rejection }));
    }

    fn restart_queries(
        &mut self,
        context: &mut Context,
        is_selected: impl Fn(&Query, &Context) -> bool,
    ) {
        for query in self.in_flight.values_mut() {
            if is_selected(query, context) {
                (query.retry_count, query.start_time) = (0, context.now);
                query.send_attempt(context, self.target);
            }
        }
        self.earliest_retry_time = self.in_flight.values().map(|query| query.retry_time).min();
    }

    /// Fails the calls whose deadline is `latest_deadline` or earlier.
    fn fail_calls(&mut self, context: &mut Context, latest_deadline: Instant, error: &CallError) {
        let is_failed = |_: &CallId, query: &mut Query| query.call.deadline <= latest_deadline;
        for (_, query) in self.in_flight.extract_if(.., is_failed) {
            self.call_ids.remove(&query.id);
            self.in_flight_bytes -= query.call.get_message_size();
            context.finish_call(&query.call, Err(query.convert_error(error.clone())));
        }
        self.waiting.retain(|(_, call)| {
            if call.deadline <= latest_deadline {
                context.finish_call(call, Err(error.clone()));
            }
            call.deadline > latest_deadline
        });
        self.send_waiting(context);
    }

    fn send_waiting(&mut self, context: &mut Context) {
        while (self.in_flight.is_empty()
            || self.in_flight.len() < context.config.max_reads_in_flight
                && self.in_flight_bytes < context.config.max_in_flight_bytes)
            && let Some((kind, call)) = self.waiting.pop_front()
        {
            self.in_flight_bytes += call.get_message_size();
            let retry_time = context.now;
            let mut query = Query {
                id: context.generate_query_id(),
                kind,
                call,
                receiver: None,
                pending_receivers: ReplicaSet::default(),
                last_report: None,
                start_time: context.now,
                retry_time,
                retry_count: 0,
                may_have_executed: false,
            };
            query.send_attempt(context, self.target);
            self.earliest_retry_time =
                self.earliest_retry_time.into_iter().chain([query.retry_time]).min();
            self.call_ids.insert(query.id, query.call.id);
            self.in_flight.insert(query.call.id, query);
        }
        if self.in_flight.is_empty() {
            self.earliest_retry_time = None;
        }
    }
}
