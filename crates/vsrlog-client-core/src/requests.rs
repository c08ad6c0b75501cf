//! The session and its pipeline of requests.
//!
//! A request waits without a number until the window has room and the entry point has given credit. From its first transmission on it
//! has a number, and the primary admits no later request before it. So a numbered request is
//! retried until it is answered or the session ends, even if its caller has timed out or
//! cancelled; that also keeps it ordered before the caller's later requests.
//!
//! A waiting request that can no longer finish in time fails at its turn, or when the entry point refuses its credit.
//!
//! Retransmission is go-back-N: `send_index` returns to the first request that the entry point may
//! lack. That happens at once when a loss is likely (another entry point or connection, a rejection). A
//! timeout more often means a slow cluster, so it resends only a short prefix, and goes back only
//! if that prefix is answered and the remainder still is not. A large request is resent only after the
//! answer to a probe, which follows it on its connection, has shown that it waits neither there nor in a
//! backlog of the entry point.
//!
//! While the transport makes progress with a large request or reply, a timeout neither resends nor counts
//! against the entry point, because copies would only compete for the link. It stops new requests instead,
//! so that their transfers cannot hide a loss for ever. This ends after `INITIAL_RETRY_POSTPONEMENT` without an
//! answer, because another entry point may have a faster link. The slow link may also be the client's own, so
//! each further entry point gets a longer time, until one transfer can finish.
//!
//! An answer counts only if it names the checksum of this client's request. Otherwise a clone of the
//! client has used that number, and the session is given up.
//!
//! A session's id is an op, which another client's session can get after a rollback of all disks. Such a rollback
//! restarts every replica, so it ends all connections. The client therefore names its session only on a *confirmed*
//! connection: one that is no newer than a connection or a message with an answer for that session. It confirms
//! any other by repeating its registration, which the primary answers with the session of that nonce.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use vsrlog_format::message::{
    self, CloseSession, Credit, Payload, Register, Registered, Rejection, RejectionReason,
    ReplyUnavailable, Request,
};
use vsrlog_format::session::RequestChain;
use vsrlog_format::types::{
    ClientRole, Instant, RegistrationNonce, ReplicaId, RequestNumber, SessionId, View,
};

use super::context::{Budget, Call, Context};
use super::copies::CopyPolicy;
use super::credit::{Demand, SendCredit};
use super::latency::LatencyEstimate;
use super::window::SendWindow;
use super::{CallError, CallId, Execution, Reply};

/// How long transfers in progress may postpone the retry timeout of one request at its first entry point.
const INITIAL_RETRY_POSTPONEMENT: Duration = Duration::from_secs(8);
/// Multiplies that limit after each entry point that has exceeded it.
const POSTPONEMENT_GROWTH_FACTOR: u32 = 4;

#[derive(Clone, Debug, Default)]
enum Session {
    #[default]
    Absent,
    Registering(RegistrationNonce),
    Active {
        registered: Registered,
        last_response_time: Instant,
    },
}

#[derive(Clone, Debug)]
struct NumberedRequest {
    id: CallId,
    /// `None` once the request is answered.
    call: Option<Call>,
    /// Covers the session's requests up to this one.
    chain: RequestChain,
    /// Whether the caller already has a result.
    is_reported: bool,
    /// The time of the first transmission.
    numbered_at: Instant,
    /// The number of the latest connection at that time.
    last_connection_number: u64,
    transmission_count: u32,
}

impl NumberedRequest {
    fn get_unanswered_bytes(&self) -> usize {
        self.call.as_ref().map_or(0, Call::get_message_size)
    }

    fn report_result(&mut self, context: &mut Context, result: Result<Reply, CallError>) {
        if !std::mem::replace(&mut self.is_reported, true) {
            context.report_result(self.id, result);
        }
    }
}

/// What the last timeout resent.
#[derive(Clone, Copy, Debug)]
struct PartialRetry {
    last_resent: RequestNumber,
    last_sent: RequestNumber,
}

#[derive(Clone, Debug, Default)]
pub(super) struct RequestPipeline {
    session: Session,
    /// The connections up to this number are confirmed. During a registration, its answer will confirm them.
    confirmed_connection_number: u64,
    /// The primary counts the session's idle time from no earlier than this: the latest first transmission
    /// of an answered message. The answer itself may have waited for a paused process.
    last_use_time: Instant,
    /// Whether the previous session was replaced before its first request.
    is_registration_repeated: bool,
    /// The limit of the last session.
    max_request_bytes: Option<usize>,
    /// The last session that has ended, or zero.
    previous_session: SessionId,
    /// Covers all numbered requests of the session.
    chain: RequestChain,
    waiting: VecDeque<Call>,
    /// The requests from number `acknowledged + 1` on. The first one is unanswered.
    numbered: VecDeque<NumberedRequest>,
    acknowledged: RequestNumber,
    /// The index in `numbered` of the next request to transmit.
    send_index: usize,
    /// The size of the unanswered requests before `send_index`.
    in_flight_bytes: usize,
    window: SendWindow,
    credit: SendCredit,
    latency: LatencyEstimate,
    pub(super) copies: CopyPolicy,
    retry_time: Option<Instant>,
    retry_count: u32,
    /// When the transport last reported progress, since the last answer or rejection.
    transfer_time: Option<Instant>,
    /// Whether such progress has postponed the last timeout.
    is_retry_postponed: bool,
    /// When it first did so since the last answer, or since the last entry point that exceeded the limit.
    first_postponement_time: Option<Instant>,
    /// The number of those entry points since the last answer.
    slow_entry_point_count: u32,
    partial_retry: Option<PartialRetry>,
    /// After a rejection, nothing is transmitted before this time.
    resume_time: Option<Instant>,
    rejection_count: u32,
    last_rejection: Option<RejectionReason>,
}

impl RequestPipeline {
    pub(super) fn get_session(&self) -> Option<SessionId> {
        match &self.session {
            Session::Active { registered, .. } => Some(registered.session),
            _ => None,
        }
    }

    pub(super) fn get_next_deadline(&self) -> Option<Instant> {
        [self.retry_time, self.resume_time, self.credit.get_next_deadline()]
            .into_iter()
            .flatten()
            .min()
    }

    pub(super) fn push_call(&mut self, context: &mut Context, call: Call) {
        let was_idle = self.is_idle();
        if let Session::Active { last_response_time, .. } = self.session
            && was_idle
            && context.now - last_response_time >= context.config.retry_timeout
        {
            self.window.start_burst();
        }
        self.waiting.push_back(call);
        if was_idle {
            self.send_registration(context);
        }
        self.send_requests(context);
    }

    pub(super) fn cancel_call(&mut self, context: &mut Context, id: CallId) {
        if let Ok(index) = self.waiting.binary_search_by_key(&id, |call| call.id) {
            let call = self.waiting.remove(index).expect("the index was just found");
            let execution = Execution::NotExecuted;
            context.finish_call(&call, Err(CallError::Cancelled { execution }));
            self.send_requests(context);
        } else if let Ok(index) = self.numbered.binary_search_by_key(&id, |request| request.id) {
            let execution = Execution::Unknown;
            self.numbered[index].report_result(context, Err(CallError::Cancelled { execution }));
        }
    }

    pub(super) fn close(&mut self, context: &mut Context) {
        if let Session::Active { registered: Registered { nonce, .. }, .. } = self.session {
            let is_confirmed = self.is_entry_point_confirmed(context);
            self.end_session(context, CallError::Closed { execution: Execution::Unknown });
            if !is_confirmed {
                self.session = Session::Registering(nonce);
                let register = Register { nonce, previous_session: SessionId(0) };
                context.send_to_entry_point(Payload::Register(register));
            }
        }
        for call in self.waiting.drain(..) {
            let execution = Execution::NotExecuted;
            context.finish_call(&call, Err(CallError::Closed { execution }));
        }
        self.send_requests(context);
    }

    /// Fails the calls whose deadline has passed, and returns the earliest remaining deadline.
    pub(super) fn expire_calls(&mut self, context: &mut Context) -> Option<Instant> {
        let last_rejection = self.last_rejection;
        let create_error = |execution| Err(CallError::Timeout { execution, last_rejection });
        for request in &mut self.numbered {
            if request.call.as_ref().is_some_and(|call| call.deadline <= context.now) {
                request.report_result(context, create_error(Execution::Unknown));
            }
        }
        self.waiting.retain(|call| {
            let is_expired = call.deadline <= context.now;
            if is_expired {
                context.finish_call(call, create_error(Execution::NotExecuted));
            }
            !is_expired
        });
        self.send_requests(context);
        let unreported = self.numbered.iter().filter(|request| !request.is_reported);
        let calls = unreported.filter_map(|request| request.call.as_ref()).chain(&self.waiting);
        calls.map(|call| call.deadline).min()
    }

    pub(super) fn handle_time(&mut self, context: &mut Context) {
        if self.resume_time.take_if(|time| *time <= context.now).is_some() {
            self.send_registration(context);
        }
        if self.retry_time.take_if(|time| *time <= context.now).is_some()
            && !self.try_postpone_retry(context)
        {
            self.retry_count = self.retry_count.saturating_add(1);
            let entry_point = context.router.get_entry_point();
            let is_rejected =
                self.last_rejection.is_some_and(|reason| reason != RejectionReason::Lost);
            let is_probe_answered =
                self.retry_count > 1 && context.router.is_entry_point_keeping_up();
            context.router.handle_timeout(
                context.now,
                self.retry_count,
                self.in_flight_bytes,
                is_rejected,
            );
            if context.router.get_entry_point() != entry_point {
                // The caller resends everything.
                return;
            }
            self.send_registration(context);
            self.retry_requests(context, is_probe_answered);
        }
        self.send_requests(context);
    }

    /// Handles a message of the entry point. Returns whether it is the awaited answer.
    pub(super) fn handle_credit(&mut self, context: &mut Context, credit: Credit) -> bool {
        let is_awaited = self.credit.handle_credit(context, credit);
        if is_awaited {
            self.fail_late_calls(context, Credit::LATENCY_MARGIN * credit.get_expected_latency());
        }
        if is_awaited && self.in_flight_bytes == 0 {
            (self.retry_time, self.retry_count) = (None, 0);
        }
        self.send_requests(context);
        is_awaited
    }

    /// Fails the first waiting calls, as long as they have less than `required_time` left.
    fn fail_late_calls(&mut self, context: &mut Context, required_time: Duration) {
        while let Some(call) =
            self.waiting.pop_front_if(|call| call.is_late(context.now, required_time))
        {
            context.finish_call(&call, Err(self.create_late_error()));
        }
    }

    fn create_late_error(&self) -> CallError {
        let last_rejection = self.last_rejection.or(Some(RejectionReason::Overloaded));
        CallError::Timeout { execution: Execution::NotExecuted, last_rejection }
    }

    pub(super) fn record_transfer(&mut self, now: Instant) {
        self.transfer_time = Some(now);
    }

    fn try_postpone_retry(&mut self, context: &Context) -> bool {
        let is_recent = |time| context.now - time < context.config.max_backoff;
        self.is_retry_postponed = !self.numbered.is_empty()
            && self.transfer_time.is_some_and(is_recent)
            && context.now - *self.first_postponement_time.get_or_insert(context.now)
                < self.get_max_postponement();
        self.is_retry_postponed
    }

    fn get_max_postponement(&self) -> Duration {
        let factor = POSTPONEMENT_GROWTH_FACTOR.saturating_pow(self.slow_entry_point_count);
        INITIAL_RETRY_POSTPONEMENT.saturating_mul(factor)
    }

    pub(super) fn find_max_request_bytes(&self) -> Option<usize> {
        self.max_request_bytes
    }

    pub(super) fn handle_registered(
        &mut self,
        context: &mut Context,
        registered: &Registered,
        (sender, view): (ReplicaId, View),
        is_closed: bool,
    ) {
        let connection_number = context.get_connection_number(sender);
        match self.session {
            Session::Registering(nonce) if nonce == registered.nonce && !is_closed => {
                self.session =
                    Session::Active { registered: *registered, last_response_time: context.now };
                // Otherwise no request would be sent while registrations are slow.
                if self.is_registration_repeated {
                    self.last_use_time = context.now;
                }
                self.max_request_bytes = Some(registered.max_request_bytes as usize);
                self.confirm_session(context, connection_number, view);
            }
            Session::Active { registered: ref mut current, .. }
                if current.nonce == registered.nonce
                    && connection_number > self.confirmed_connection_number =>
            {
                let previous_id = std::mem::replace(&mut current.session, registered.session);
                if previous_id == registered.session {
                    return self.confirm_session(context, connection_number, view);
                }
                // The session no longer exists, and the one that the repetition has created must end instead.
                self.confirmed_connection_number = connection_number;
                self.end_session(context, CallError::SessionExpired);
                self.send_requests(context);
            }
            // A repeated registration outlived its session and created another one. Using it
            // could execute a request twice.
            Session::Registering(nonce)
            | Session::Active { registered: Registered { nonce, .. }, .. }
                if nonce == registered.nonce && self.get_session() != Some(registered.session) =>
            {
                let session = registered.session;
                context.send_to_entry_point(Payload::CloseSession(CloseSession { session }));
            }
            _ => {}
        }
    }

    fn confirm_session(&mut self, context: &mut Context, connection_number: u64, view: View) {
        self.confirmed_connection_number = self.confirmed_connection_number.max(connection_number);
        context.router.record_session_view(view);
        self.resume_time = None;
        self.record_progress();
        self.send_requests(context);
    }

    fn is_entry_point_confirmed(&self, context: &Context) -> bool {
        context.get_connection_number(context.router.get_entry_point())
            <= self.confirmed_connection_number
    }

    pub(super) fn handle_reply(
        &mut self,
        context: &mut Context,
        reply: &message::Reply,
        body: Bytes,
    ) {
        let Some(index) = self.find_unanswered(reply.session, reply.number) else { return };
        let call = self.numbered[index].call.as_ref().expect("the request is unanswered");
        if call.body.get_checksum().to_u64() == reply.request_checksum {
            let reply = Reply { op: reply.op, body, timeline: reply.timeline };
            return self.complete_request(context, index, Ok(reply));
        }
        // The request is only ever sent with this number, and another request has taken that.
        let execution = Execution::NotExecuted;
        self.numbered[index].report_result(context, Err(CallError::SessionConflict { execution }));
        self.abandon_shared_session(context);
    }

    pub(super) fn handle_reply_unavailable(
        &mut self,
        context: &mut Context,
        notification: &ReplyUnavailable,
    ) {
        let Some(index) = self.find_unanswered(notification.session, notification.number) else {
            return;
        };
        let later_count = notification.last_number.count_since(notification.number) as usize;
        let last_request = self.numbered.get(index.saturating_add(later_count));
        if last_request.is_some_and(|request| request.chain == notification.chain) {
            self.complete_request(context, index, Err(CallError::ReplyUnavailable));
        } else {
            self.abandon_shared_session(context);
        }
    }

    /// Ends the session without naming it again. The failover may have lost it, and given its id to another one.
    pub(super) fn handle_failover(&mut self, context: &mut Context) {
        self.session = Session::Absent;
        self.previous_session = SessionId(0);
        self.end_session(context, CallError::SessionExpired);
        self.send_requests(context);
    }

    fn abandon_shared_session(&mut self, context: &mut Context) {
        self.end_session(context, CallError::SessionConflict { execution: Execution::Unknown });
        self.send_requests(context);
    }

    /// Handles the news that the unanswered request at `index` has executed.
    fn complete_request(
        &mut self,
        context: &mut Context,
        index: usize,
        result: Result<Reply, CallError>,
    ) {
        let request = &mut self.numbered[index];
        let call = request.call.take().expect("the request is unanswered");
        context.release_call(&call);
        if let Ok(reply) = &result {
            self.window.record_reply(reply.body.len(), self.send_index, &context.config);
        }
        self.latency.record_reply(context.now, request.numbered_at);
        request.report_result(context, result);
        self.last_use_time = self.last_use_time.max(request.numbered_at);
        self.confirmed_connection_number =
            self.confirmed_connection_number.max(request.last_connection_number);
        let size = call.get_message_size();
        if index < self.send_index {
            self.window.record_answer(context.now, size);
            self.in_flight_bytes -= size;
        }
        if let Session::Active { last_response_time, .. } = &mut self.session {
            *last_response_time = context.now;
        }
        // Only the first request counts as progress, or later replies would hide a lost one.
        while self.numbered.pop_front_if(|request| request.call.is_none()).is_some() {
            self.acknowledged = self.acknowledged + 1;
            self.send_index = self.send_index.saturating_sub(1);
            self.record_progress();
        }
        self.send_requests(context);
    }

    pub(super) fn handle_rejection(&mut self, context: &mut Context, rejection: &Rejection) {
        let Rejection { reason, session, id } = *rejection;
        let number = RequestNumber(id);
        let index = self.find_unanswered(session, number);
        let is_registering = self.find_registration(context).is_some();
        match (reason, index) {
            (RejectionReason::SessionExpired, _) if self.get_session() == Some(session) => {
                self.end_session(context, CallError::SessionExpired);
            }
            // The primary will never admit this number, and so none after it.
            (RejectionReason::LimitExceeded, Some(_)) => {
                self.end_session(context, CallError::LimitsChanged);
            }
            (
                RejectionReason::Overloaded
                | RejectionReason::LogFull
                | RejectionReason::DiskFull
                | RejectionReason::Diverged
                | RejectionReason::DataUnavailable,
                Some(index),
            ) => {
                let is_blocking = reason == RejectionReason::DiskFull && self.resume_time.is_none();
                self.rewind_to(index);
                self.window.record_rejection();
                self.start_backoff(context, reason);
                if is_blocking && index == 0 {
                    self.unblock_deletion(context);
                }
            }
            (RejectionReason::Lost, Some(index)) => {
                // A resent request is lost again if its predecessor never reached the entry point. No
                // timeout resends that one while the lost ones keep the entry point backlogged.
                let is_repeated = self.rejection_count > 0 && self.resume_time.is_none();
                self.rewind_to(if is_repeated { 0 } else { index });
                // The requests after a refused one are lost too, and the refusal names the cause.
                self.start_backoff(context, self.last_rejection.unwrap_or(reason));
            }
            _ if is_registering && session == SessionId(0) => self.start_backoff(context, reason),
            _ => {}
        }
        self.send_requests(context);
    }

    /// Ends the session if a deletion waits behind the first request, which full disks have refused. Only that deletion
    /// may be able to free them, and the requests before it must not execute after it.
    fn unblock_deletion(&mut self, context: &mut Context) {
        let is_deletion = |call: &Call| (context.is_deletion)(call.body.get_bytes());
        if self.numbered[0].call.as_ref().is_some_and(is_deletion) {
            return;
        }
        let Some(index) = self.waiting.iter().position(is_deletion) else { return };
        let last_rejection = Some(RejectionReason::DiskFull);
        let create_error = |execution| CallError::Timeout { execution, last_rejection };
        for call in self.waiting.drain(..index) {
            context.finish_call(&call, Err(create_error(Execution::NotExecuted)));
        }
        self.end_session(context, create_error(Execution::Unknown));
    }

    /// Handles the news that the certificate is a reader's, which gets no session.
    pub(super) fn refuse_waiting_calls(&mut self, context: &mut Context) {
        if matches!(self.session, Session::Registering(_)) {
            for call in self.waiting.drain(..) {
                let required = ClientRole::Client;
                context.finish_call(&call, Err(CallError::NotPermitted { required }));
            }
            self.send_requests(context);
        }
    }

    /// Sends everything that is unanswered again, because the entry point probably lacks it.
    pub(super) fn resend_all(&mut self, context: &mut Context) {
        (self.retry_time, self.resume_time, self.partial_retry) = (None, None, None);
        (self.transfer_time, self.is_retry_postponed) = (None, false);
        let limit = self.get_max_postponement();
        if self.first_postponement_time.take_if(|time| context.now - *time >= limit).is_some() {
            self.slow_entry_point_count += 1;
        }
        self.credit = SendCredit::default();
        self.rewind_to(0);
        self.send_registration(context);
        self.send_requests(context);
    }

    pub(super) fn get_in_flight_bytes(&self) -> usize {
        self.in_flight_bytes
    }

    pub(super) fn has_unanswered_requests(&self) -> bool {
        !self.numbered.is_empty()
    }

    pub(super) fn is_waiting_only_for_credit(&self) -> bool {
        self.numbered.is_empty() && !self.waiting.is_empty() && self.credit.is_grant_awaited()
    }

    fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.numbered.is_empty()
    }

    fn find_unanswered(&self, session: SessionId, number: RequestNumber) -> Option<usize> {
        let index = usize::try_from(number.count_since(self.acknowledged).checked_sub(1)?).ok()?;
        (self.get_session() == Some(session) && self.numbered.get(index)?.call.is_some())
            .then_some(index)
    }

    fn record_progress(&mut self) {
        (self.retry_time, self.retry_count, self.first_postponement_time) = (None, 0, None);
        (self.last_rejection, self.rejection_count, self.slow_entry_point_count) = (None, 0, 0);
        (self.transfer_time, self.is_retry_postponed) = (None, false);
    }

    fn start_backoff(&mut self, context: &mut Context, reason: RejectionReason) {
        (self.last_rejection, self.transfer_time) = (Some(reason), None);
        if self.resume_time.is_none() {
            self.resume_time = Some(context.sample_resume_time(self.rejection_count));
            self.rejection_count = self.rejection_count.saturating_add(1);
        }
    }

    fn rewind_to(&mut self, index: usize) {
        self.send_index = self.send_index.min(index);
        let sent = self.numbered.range(..self.send_index);
        self.in_flight_bytes = sent.map(NumberedRequest::get_unanswered_bytes).sum();
    }

    /// Fails the numbered requests with `error`. They are never sent in another session.
    fn end_session(&mut self, context: &mut Context, error: CallError) {
        let previous_session = self.get_session().unwrap_or(self.previous_session);
        if let Some(session) = self.get_session().filter(|_| self.is_entry_point_confirmed(context))
        {
            context.send_to_entry_point(Payload::CloseSession(CloseSession { session }));
        }
        for request in &mut self.numbered {
            request.report_result(context, Err(error.clone()));
            if let Some(call) = &request.call {
                context.release_call(call);
            }
        }
        let waiting = std::mem::take(&mut self.waiting);
        *self = Self { waiting, previous_session, ..Self::default() };
    }

    /// Returns the message whose answer the requests wait for, if there is one.
    fn find_registration(&self, context: &Context) -> Option<Register> {
        match self.session {
            Session::Registering(nonce) => {
                Some(Register { nonce, previous_session: self.previous_session })
            }
            Session::Active { registered, .. } if !self.is_entry_point_confirmed(context) => {
                Some(Register { nonce: registered.nonce, previous_session: SessionId(0) })
            }
            _ => None,
        }
    }

    fn send_registration(&self, context: &mut Context) {
        if let Some(register) = self.find_registration(context).filter(|_| !self.is_idle()) {
            context.send_to_entry_point(Payload::Register(register));
        }
    }

    fn retry_requests(&mut self, context: &mut Context, is_probe_answered: bool) {
        let is_loss_confirmed = self
            .partial_retry
            .take()
            .is_some_and(|retry| (retry.last_resent..retry.last_sent).contains(&self.acknowledged));
        if is_loss_confirmed {
            return self.rewind_to(0);
        }
        let mut resent_bytes = 0;
        for index in 0..self.send_index {
            resent_bytes += self.numbered[index].get_unanswered_bytes();
            if (index > 0 || !is_probe_answered) && resent_bytes > context.config.max_retry_bytes {
                break;
            }
            self.transmit_request(context, index);
            self.partial_retry = Some(PartialRetry {
                last_resent: self.acknowledged + (index as u64 + 1),
                last_sent: self.acknowledged + self.send_index as u64,
            });
        }
    }

    fn may_session_expire(&self, context: &Context) -> bool {
        let Session::Active { registered, .. } = &self.session else { return false };
        let timeout_ms = context.router.limit_session_timeout_ms(registered.session_timeout_ms);
        context.now - self.last_use_time >= Duration::from_millis(timeout_ms) / 2
    }

    fn can_use_session(&self, context: &Context) -> bool {
        context.is_entry_point_connected() && self.is_entry_point_confirmed(context)
    }

    /// Transmits what the windows allow, and keeps the retry timer running while there is work.
    fn send_requests(&mut self, context: &mut Context) {
        // Replace a session that may have expired, while the outcome is still certain.
        if self.numbered.is_empty()
            && !self.is_idle()
            && self.may_session_expire(context)
            && self.can_use_session(context)
        {
            let is_unused = self.acknowledged == RequestNumber(0);
            self.end_session(context, CallError::SessionExpired);
            self.is_registration_repeated = is_unused;
        }
        if matches!(self.session, Session::Absent) && !self.is_idle() {
            self.last_use_time = context.now;
            self.confirmed_connection_number = context.last_connection_number;
            self.session = Session::Registering(context.generate_nonce());
            self.send_registration(context);
        }
        let demand = self.transmit_allowed_requests(context);
        self.credit.update_demand(context, demand);
        if self.is_idle() {
            (self.retry_time, self.resume_time, self.retry_count) = (None, None, 0);
        } else if self.retry_time.is_none() {
            let size = self.numbered.front().map_or(0, NumberedRequest::get_unanswered_bytes);
            self.retry_time = Some(context.sample_retry_time(self.retry_count, size));
        }
    }

    /// If the next request lacks only credit, returns what the window would allow.
    fn transmit_allowed_requests(&mut self, context: &mut Context) -> Option<Demand> {
        let Session::Active { registered, .. } = self.session else { return None };
        // Without a connection, requests stay unnumbered, so that their outcome stays certain.
        if self.resume_time.is_some() || !self.can_use_session(context) {
            return None;
        }
        let limit_bytes = self.window.get_limit_bytes(context.now, &context.config);
        while (self.in_flight_bytes == 0 || self.in_flight_bytes < limit_bytes)
            && self.window.has_reply_capacity(self.send_index, &context.config)
        {
            let (size, timeout) = match self.numbered.get(self.send_index) {
                Some(request) => (request.get_unanswered_bytes(), Duration::MAX),
                None => {
                    let call = self.find_next_call(context, &registered)?;
                    (call.get_message_size(), call.timeout)
                }
            };
            let needs_grant = self.latency.is_timeout_at_risk(timeout);
            if size > 0 && !self.credit.try_use_credit(size, self.in_flight_bytes, needs_grant) {
                let max_bytes = limit_bytes.min(context.get_pending_bytes(Budget::OtherCalls));
                let max_bytes = max_bytes.saturating_sub(self.in_flight_bytes);
                // A numbered request is sent whatever its deadline is.
                let last_call =
                    self.waiting.back().filter(|_| self.send_index == self.numbered.len());
                let timeout = last_call.map_or(Duration::MAX, |call| call.deadline - context.now);
                return Some(Demand { min_bytes: size, max_bytes, timeout });
            }
            if self.send_index == self.numbered.len() {
                self.number_next_request(context);
            }
            self.transmit_request(context, self.send_index);
            self.in_flight_bytes += size;
            self.send_index += 1;
        }
        None
    }

    /// Returns the first waiting request if it may get the next number. It fails those that never will.
    fn find_next_call(&mut self, context: &mut Context, registered: &Registered) -> Option<&Call> {
        if self.may_session_expire(context)
            || self.numbered.len() >= registered.max_requests_in_flight.max(1) as usize
            || self.is_retry_postponed
            // A deletion cannot move to another session once it has a number.
            || !self.numbered.is_empty()
                && (context.is_deletion)(self.waiting.front()?.body.get_bytes())
        {
            return None;
        }
        loop {
            let call = self.waiting.front()?;
            let (size, limit) =
                (call.body.get_bytes().len(), registered.max_request_bytes as usize);
            let error = if size > limit {
                CallError::RequestTooLarge { size, limit }
            } else if call.deadline <= context.now {
                let (execution, last_rejection) = (Execution::NotExecuted, self.last_rejection);
                CallError::Timeout { execution, last_rejection }
            } else if call.is_late(context.now, self.latency.get_required_time(context.now, call)) {
                self.create_late_error()
            } else {
                return self.waiting.front();
            };
            context.finish_call(call, Err(error));
            self.waiting.pop_front();
        }
    }

    fn number_next_request(&mut self, context: &Context) {
        let call = self.waiting.pop_front().expect("a request is waiting");
        self.chain = self.chain.append_request(call.body.get_checksum().to_u64());
        self.numbered.push_back(NumberedRequest {
            id: call.id,
            chain: self.chain,
            call: Some(call),
            is_reported: false,
            numbered_at: context.now,
            last_connection_number: context.last_connection_number,
            transmission_count: 0,
        });
    }

    fn transmit_request(&mut self, context: &mut Context, index: usize) {
        let NumberedRequest { call, transmission_count, .. } = &mut self.numbered[index];
        if let (Session::Active { registered, .. }, Some(call)) = (&self.session, call) {
            let (session, acknowledged) = (registered.session, self.acknowledged);
            let number = acknowledged + (index as u64 + 1);
            let retry_count = *transmission_count;
            *transmission_count = retry_count.saturating_add(1);
            let request = Request { retry_count, ..Request::new(session, number, acknowledged) };
            match retry_count {
                0 => self.copies.send_request(context, request, &call.body, self.in_flight_bytes),
                _ => context.send_to_entry_point(Payload::Request(request, call.body.clone())),
            }
        }
    }
}
