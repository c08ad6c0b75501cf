//! Reads and status queries for one target.
//!
//! A query changes nothing, so it may be repeated at any replica and forgotten at any time. Every
//! attempt is sent after the call began, so the answer to any attempt is linearizable.
//!
//! An operator's command has an effect, so it is sent once. A refusal then proves that it did not execute,
//! and without an answer its outcome is unknown.
//!
//! An answer names only the query's id, which is drawn after the call began. With a counter, a client whose
//! memory image runs a second time would reuse ids, and take the late answers of its first run.

use std::collections::{BTreeMap, VecDeque};

use super::context::{Call, Context};
use super::{CallError, CallId, Execution, ReadTarget, Reply};
use crate::message::{
    CheckOp, Payload, Read, RejectionReason, RequestEntries, StaleRead, StatusQuery,
};
use crate::types::{Instant, OpNumber, ReplicaId};

/// After this many attempts, the entry point and the spare have each failed twice.
const SURVEY_RETRY_COUNT: u32 = 4;

#[derive(Clone, Copy, Debug)]
pub(super) enum QueryKind {
    Read,
    StaleRead { min_op: OpNumber },
    Entries { first_op: OpNumber },
    CheckOp { op: OpNumber },
    Status,
    Operator,
}

#[derive(Clone, Debug)]
struct Query {
    /// The `read_id` or `query_id` of every attempt.
    id: u64,
    kind: QueryKind,
    call: Call,
    /// The receiver of the last attempt, or `None` if no suitable replica was connected.
    receiver: Option<ReplicaId>,
    retry_time: Instant,
    retry_count: u32,
    /// Whether the last attempt was rejected.
    is_rejected: bool,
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
        if target == ReadTarget::Any && self.retry_count >= SURVEY_RETRY_COUNT {
            context.router.begin_survey(context.now, true);
        }
        self.retry_time = context.draw_retry_time(self.retry_count, self.call.get_message_size());
        let id = self.id;
        let payload = match self.kind {
            QueryKind::Read => Payload::Read(Read { read_id: id }, self.call.body.clone()),
            QueryKind::Operator => {
                Payload::OperatorRequest(StatusQuery { query_id: id }, self.call.body.clone())
            }
            QueryKind::StaleRead { min_op } => {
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
            context.send(receiver, payload);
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

    pub(super) fn is_linearizable_read(&self, query_id: u64) -> bool {
        let query = self.find_call(query_id).and_then(|id| self.in_flight.get(&id));
        query.is_some_and(|query| matches!(query.kind, QueryKind::Read))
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
            query.retry_count = query.retry_count.saturating_add(1);
            query.is_rejected = false;
            query.send_attempt(context, self.target);
        }
        self.earliest_retry_time = self.in_flight.values().map(|query| query.retry_time).min();
    }

    pub(super) fn handle_unavailable(
        &mut self,
        context: &mut Context,
        query_id: u64,
        sender: ReplicaId,
    ) {
        if let Some(query) = self.find_call(query_id).and_then(|id| self.in_flight.get_mut(&id))
            && query.receiver == Some(sender)
            && !query.is_rejected
        {
            query.is_rejected = true;
            query.retry_time = context.draw_resume_time(query.retry_count);
            self.earliest_retry_time = self.earliest_retry_time.min(Some(query.retry_time));
            self.last_rejection = Some(RejectionReason::ReadUnavailable);
        }
    }

    /// Resends the queries whose last attempt went to `receiver` or nowhere.
    pub(super) fn resend_queries(&mut self, context: &mut Context, receiver: ReplicaId) {
        for query in self.in_flight.values_mut() {
            if query.receiver.is_none_or(|it| it == receiver) {
                (query.retry_count, query.is_rejected) = (0, false);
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
                id: context.draw_query_id(),
                kind,
                call,
                receiver: None,
                retry_time,
                retry_count: 0,
                is_rejected: false,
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
