//! Reads, polls and status queries for one target.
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

use vsrlog_format::message::{
    CheckOp, Payload, Read, Rejection, RejectionReason, RequestEntries, StaleRead, StatusQuery,
};
use vsrlog_format::quorum::MAX_REPLICA_COUNT;
use vsrlog_format::types::{Instant, ReplicaId, ReplicaSet};

use super::context::{Call, Context};
use super::polls::{PollKind, PollRequest, PollState};
use super::{CallError, CallId, Execution, ReadTarget, Reply};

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

#[derive(Clone, Copy, Debug)]
pub(super) enum QueryKind {
    Read,
    Poll(PollRequest),
    Status,
    Operator,
}

#[derive(Clone, Debug)]
pub(super) struct Query {
    /// The `read_id` or `query_id` of every attempt.
    id: u64,
    kind: QueryKind,
    pub(super) call: Call,
    /// The receiver of the last attempt, or `None` if no suitable replica was connected.
    pub(super) receiver: Option<ReplicaId>,
    /// The replicas that have an attempt and have not rejected it.
    pub(super) pending_receivers: ReplicaSet,
    /// The reason and the time of each replica's last report that named this query.
    pub(super) reports: BTreeMap<ReplicaId, (RejectionReason, Instant)>,
    /// The time of the first attempt, or of the first one after a connection has changed. For a poll, that of
    /// the last attempt.
    pub(super) start_time: Instant,
    pub(super) retry_time: Instant,
    retry_count: u32,
    /// Whether it is an operator's command that has been sent.
    may_have_executed: bool,
    /// Whether it is a poll whose next attempt waits for the window.
    is_suspended: bool,
    pub(super) poll: PollState,
}

impl Query {
    fn send_attempt(&mut self, context: &mut Context, target: ReadTarget) {
        if let QueryKind::Poll(request) = self.kind {
            return self.start_poll(context, request);
        }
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
        if let Some(receiver) = self.receiver.filter(|_| !self.may_have_executed) {
            self.may_have_executed =
                matches!(self.kind, QueryKind::Operator) && context.router.is_connected(receiver);
            self.send_to_replica(context, receiver);
        }
    }

    pub(super) fn send_to_replica(&mut self, context: &mut Context, receiver: ReplicaId) {
        let id = self.id;
        let payload = match self.kind {
            QueryKind::Read => Payload::Read(Read { read_id: id }, self.call.body.clone()),
            QueryKind::Operator => {
                Payload::OperatorRequest(StatusQuery { query_id: id }, self.call.body.clone())
            }
            QueryKind::Poll(PollRequest { kind, op, .. }) => match kind {
                PollKind::StaleRead => Payload::StaleRead(
                    StaleRead { read_id: id, min_op: op },
                    self.call.body.clone(),
                ),
                PollKind::Entries => {
                    Payload::RequestEntries(RequestEntries { read_id: id, first_op: op })
                }
                PollKind::CheckOp => Payload::CheckOp(CheckOp { read_id: id, op }),
            },
            QueryKind::Status => Payload::RequestStatus(StatusQuery { query_id: id }),
        };
        self.pending_receivers.insert(receiver);
        context.send(receiver, payload);
    }

    /// Returns a replica that reports progress, and its report. The last one that named this query comes first.
    fn find_progress(&self, context: &Context) -> Option<(ReplicaId, RejectionReason)> {
        let last_sender =
            self.reports.iter().max_by_key(|(_, (_, time))| *time).map(|(&sender, _)| sender);
        let mut replicas = last_sender.into_iter().chain(self.pending_receivers.iter());
        replicas.find_map(|replica| Some((replica, self.find_report(context, replica)?)))
    }

    /// Returns the progress that `replica` reports.
    pub(super) fn find_report(
        &self,
        context: &Context,
        replica: ReplicaId,
    ) -> Option<RejectionReason> {
        if matches!(self.kind, QueryKind::Status | QueryKind::Operator)
            || context.now - self.start_time >= MAX_PROGRESS_DURATION
        {
            return None;
        }
        let is_recent =
            |time: Option<Instant>, timeout| time.is_some_and(|time| context.now - time < timeout);
        let transit_time = context.transit_report_times[replica.to_index()];
        let own_report = self.reports.get(&replica).filter(|&&(reason, time)| match reason {
            RejectionReason::ReadRunning => is_recent(Some(time), PROGRESS_TIMEOUT),
            _ => is_recent(transit_time.max(Some(time)), ANNOUNCED_RESPONSE_TIMEOUT),
        });
        let is_sending =
            context.router.is_connected(replica) && is_recent(transit_time, PROGRESS_TIMEOUT);
        own_report
            .map(|&(reason, _)| reason)
            .or(is_sending.then_some(RejectionReason::AnswerInTransit))
    }

    /// Records that `replica` will not answer the attempts that it has been sent.
    pub(super) fn remove_receiver(&mut self, replica: ReplicaId) {
        self.pending_receivers.remove(replica);
        self.reports.remove(&replica);
    }

    fn handle_retry_timeout(&mut self, context: &mut Context, target: ReadTarget) {
        if let QueryKind::Poll(request) = self.kind {
            return self.retry_poll(context, request);
        }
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
    /// The suspended polls of `in_flight`, which do not count toward the window. Each follows the waiting calls up to
    /// the second id.
    suspended_polls: VecDeque<(CallId, Option<CallId>)>,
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
            suspended_polls: VecDeque::new(),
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
            true => self.in_flight.values().find(|query| !query.is_suspended),
            false => self.in_flight.get(&id),
        };
        query?.find_progress(context).map(|(_, reason)| reason)
    }

    pub(super) fn find_poll_state(&self, id: CallId) -> Option<&PollState> {
        self.in_flight.get(&id).map(|query| &query.poll)
    }

    /// Handles the final response of `sender` to the call `id`.
    pub(super) fn handle_response(
        &mut self,
        context: &mut Context,
        id: CallId,
        sender: ReplicaId,
        mut result: Result<Reply, CallError>,
    ) {
        if let Some(query) = self.in_flight.get_mut(&id)
            && matches!(query.kind, QueryKind::Poll(_))
        {
            match &mut result {
                _ if sender.to_index() >= MAX_REPLICA_COUNT => return,
                Ok(_) => query.record_poll_reply(context, sender),
                Err(CallError::Trimmed { first_op }) if self.target == ReadTarget::Any => {
                    let Some(lowest_op) = query.record_trimmed(context, sender, *first_op) else {
                        return self.update_retry_time();
                    };
                    *first_op = lowest_op;
                }
                Err(_) => {}
            }
        }
        self.complete_call(context, id, result);
    }

    pub(super) fn push_call(&mut self, context: &mut Context, kind: QueryKind, call: Call) {
        self.waiting.push_back((kind, call));
        self.send_waiting(context);
    }

    fn complete_call(
        &mut self,
        context: &mut Context,
        id: CallId,
        result: Result<Reply, CallError>,
    ) {
        let Some(query) = self.in_flight.remove(&id) else { return };
        if result.is_ok() {
            self.last_rejection = None;
        }
        self.finish_query(context, &query, result);
        self.send_waiting(context);
    }

    /// Ends `query`, which has been removed from `in_flight`.
    fn finish_query(
        &mut self,
        context: &mut Context,
        query: &Query,
        result: Result<Reply, CallError>,
    ) {
        self.call_ids.remove(&query.id);
        if query.is_suspended {
            self.suspended_polls.retain(|&(id, _)| id != query.call.id);
        } else {
            self.in_flight_bytes -= query.call.get_message_size();
        }
        context.finish_call(&query.call, result.map_err(|error| query.convert_error(error)));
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
        let last_waiting_id = self.waiting.back().map(|(_, call)| call.id);
        let is_window_full = last_waiting_id.is_some() || !self.suspended_polls.is_empty();
        for query in self
            .in_flight
            .values_mut()
            .filter(|query| !query.is_suspended && query.retry_time <= now)
        {
            // Idle subscriptions would otherwise occupy the window forever.
            if is_window_full
                && matches!(query.kind, QueryKind::Poll(_))
                && query.is_poll_declined()
            {
                query.is_suspended = true;
                self.in_flight_bytes -= query.call.get_message_size();
                self.suspended_polls.push_back((query.call.id, last_waiting_id));
            } else {
                query.handle_retry_timeout(context, self.target);
            }
        }
        self.update_retry_time();
        self.send_waiting(context);
    }

    fn update_retry_time(&mut self) {
        let queries = self.in_flight.values().filter(|query| !query.is_suspended);
        self.earliest_retry_time = queries.map(|query| query.retry_time).min();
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
            query.reports.insert(sender, (rejection.reason, context.now));
            return;
        }
        query.remove_receiver(sender);
        if let QueryKind::Poll(request) = query.kind {
            query.handle_poll_rejection(context, request, sender, rejection.reason);
            self.earliest_retry_time = self.earliest_retry_time.min(Some(query.retry_time));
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
        for query in self.in_flight.values_mut() {
            match query.kind {
                QueryKind::Poll(_) => query.handle_poll_connection(context, receiver),
                _ => query.remove_receiver(receiver),
            }
        }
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
        for query in self.in_flight.values_mut() {
            let QueryKind::Poll(request) = query.kind else { continue };
            for replica in ReplicaSet(query.pending_receivers.0 & excluded.0).iter() {
                if query.find_report(context, replica).is_none() {
                    query.handle_poll_rejection(
                        context,
                        request,
                        replica,
                        RejectionReason::ReadUnavailable,
                    );
                }
            }
        }
        let (target, recommended) = (self.target, context.router.get_recommended_replicas());
        let may_respond = |replica| target != ReadTarget::Any || recommended.contains(replica);
        self.restart_queries(context, |query, context| {
            matches!(query.kind, QueryKind::Read)
                && !query.pending_receivers.iter().any(may_respond)
                && query.find_progress(context).is_none()
        });
    }

    fn restart_queries(
        &mut self,
        context: &mut Context,
        is_selected: impl Fn(&Query, &Context) -> bool,
    ) {
        for query in self.in_flight.values_mut() {
            if !matches!(query.kind, QueryKind::Poll(_)) && is_selected(query, context) {
                (query.retry_count, query.start_time) = (0, context.now);
                query.send_attempt(context, self.target);
            }
        }
        self.update_retry_time();
    }

    /// Fails the calls whose deadline is `latest_deadline` or earlier.
    fn fail_calls(&mut self, context: &mut Context, latest_deadline: Instant, error: &CallError) {
        let is_failed = |_: &CallId, query: &mut Query| query.call.deadline <= latest_deadline;
        for (_, query) in Vec::from_iter(self.in_flight.extract_if(.., is_failed)) {
            self.finish_query(context, &query, Err(error.clone()));
        }
        self.waiting.retain(|(_, call)| {
            if call.deadline <= latest_deadline {
                context.finish_call(call, Err(error.clone()));
            }
            call.deadline > latest_deadline
        });
        self.send_waiting(context);
    }

    fn has_window_capacity(&self, context: &Context) -> bool {
        let query_count = self.in_flight.len() - self.suspended_polls.len();
        query_count == 0
            || query_count < context.config.max_reads_in_flight
                && self.in_flight_bytes < context.config.max_in_flight_bytes
    }

    fn send_waiting(&mut self, context: &mut Context) {
        while self.has_window_capacity(context) {
            let first_waiting_id = self.waiting.front().map(|(_, call)| call.id);
            if let Some((id, _)) = self.suspended_polls.pop_front_if(|(_, preceding_id)| {
                first_waiting_id.is_none() || *preceding_id < first_waiting_id
            }) {
                let query =
                    self.in_flight.get_mut(&id).expect("a suspended poll is in `in_flight`");
                query.is_suspended = false;
                self.in_flight_bytes += query.call.get_message_size();
                query.handle_retry_timeout(context, self.target);
                self.earliest_retry_time =
                    self.earliest_retry_time.into_iter().chain([query.retry_time]).min();
                continue;
            }
            let Some((kind, call)) = self.waiting.pop_front() else { break };
            self.in_flight_bytes += call.get_message_size();
            let retry_time = context.now;
            let mut query = Query {
                id: context.generate_query_id(),
                kind,
                call,
                receiver: None,
                pending_receivers: ReplicaSet::default(),
                reports: BTreeMap::new(),
                start_time: context.now,
                retry_time,
                retry_count: 0,
                may_have_executed: false,
                is_suspended: false,
                poll: PollState::default(),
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
