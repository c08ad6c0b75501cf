//! Turns clients' submissions into log entries at the primary: each request once, in its session's
//! order, and no faster than the pipeline drains.
//!
//! A new primary admits nothing until its `ViewStart` entry is applied. The executor's session
//! table then describes the whole log, so the primary starts from a copy of it and keeps that copy
//! current as it appends. A request is therefore judged against the uncommitted suffix too, and the
//! log never contains it twice. A client that resends its requests meanwhile gets the replies to those
//! in the backlog as they are applied.
//!
//! The executor reports the state machine's version together with the table. Admission pauses from a
//! `Reconfigure` entry until its epoch starts, so every request is applied in the version that admitted it. Requests are validated
//! only here, because the version of any other replica, or of this one earlier, may be stale.

use std::collections::BTreeSet;
use std::time::Duration;

use zerocopy::IntoBytes;

use super::action::{Action, TraceEvent};
use super::checkpoint_schedule::CheckpointSchedule;
use super::fair_queue::FairQueue;
use super::log_time::NextTimestamp;
use super::sessions::{Session, Sessions};
use super::window::ByteWindow;
use super::{Phase, Replica};
use crate::entry::{Body, ENTRY_HEADER_SIZE, Entry, EntryContent, EntryKind, EntryRange, LogHead};
use crate::executor::ExecutorCommand;
use crate::message::{CloseSession, HEADER_SIZE, Payload, Register, RejectionReason, Request};
use crate::quorum::Membership;
use crate::session::{Registration, SessionSummary};
use crate::state_machine::validate_request;
use crate::types::{
    ClientAddress, ClientRole, OpNumber, RequestNumber, SessionId, Timestamp, View,
};

/// A client message that may become an entry.
#[derive(Clone, Debug)]
enum Submission {
    Register(Register),
    Request(Request, Body),
    Close(CloseSession),
}

impl Submission {
    fn get_size(&self) -> usize {
        match self {
            Self::Request(_, body) => HEADER_SIZE + body.get_bytes().len(),
            Self::Register(_) | Self::Close(_) => HEADER_SIZE,
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Admission {
    has_requested_sessions: bool,
    sessions: Option<Sessions>,
    /// Until then, the sessions whose replies are routed already.
    early_sessions: BTreeSet<SessionId>,
    queue: FairQueue<(ClientAddress, Submission)>,
    /// The entries that are not yet both synced and applied here.
    pipeline: ByteWindow,
    pub(super) checkpoint_schedule: CheckpointSchedule,
    /// A membership whose entry is not appended yet.
    next_membership: Option<Membership>,
    /// Whether the epoch is ending. Nothing follows its `Reconfigure` entry, so that no entry of it
    /// commits by the quorum of the next epoch.
    is_reconfiguring: bool,
    /// Whether the `EpochStart` entry may be appended.
    is_epoch_confirmed: bool,
}

impl Admission {
    /// With the sessions loaded, the executor has reported every `Reconfigure` entry of the log.
    pub(super) fn can_reconfigure(&self) -> bool {
        self.sessions.is_some() && !self.is_reconfiguring
    }

    pub(super) fn queue_membership(&mut self, membership: Membership) {
        (self.next_membership, self.is_reconfiguring) = (Some(membership), true);
    }

    /// Returns whether the entry was not queued already.
    pub(super) fn queue_epoch_start(&mut self) -> bool {
        !std::mem::replace(&mut self.is_epoch_confirmed, true)
    }

    pub(super) fn has_queued_submissions(&self) -> bool {
        !self.queue.is_empty()
    }

    /// A restore cancels the executor's queued commands, so the sessions are requested again.
    pub(super) fn forget_session_request(&mut self) {
        self.has_requested_sessions = self.sessions.is_some();
    }
}

/// The entries of the next `Prepare`.
struct Batch {
    entries: Vec<Entry>,
    bytes: usize,
    head: LogHead,
    timestamp: Timestamp,
}

impl Replica {
    pub(super) fn handle_submission(&mut self, client: ClientAddress, payload: Payload) {
        let submission = match payload {
            Payload::Register(register) => Submission::Register(register),
            Payload::Request(request, body) => Submission::Request(request, body),
            Payload::CloseSession(close) => Submission::Close(close),
            _ => return,
        };
        // A relayed submission arrives here too, with the identity that the backup has authenticated.
        if client.identity.get_role() < ClientRole::Client {
            return self.reject_submission(client, &submission, RejectionReason::NotPermitted);
        }
        let now = self.get_now();
        let Phase::Primary(primary) = &mut self.phase else {
            return self.send_view_notice(client.connection);
        };
        let admission = &mut primary.admission;
        if !admission.queue.has_room(client.connection, &self.config) {
            self.trace_event(TraceEvent::RejectedOverload);
            return self.reject_submission(client, &submission, RejectionReason::Overloaded);
        }
        let early_session = match submission {
            Submission::Request(Request { session, .. }, _)
                if admission.sessions.is_none()
                    && self.apply_feed.get_session_command_count()
                        < self.config.max_pipeline_ops =>
            {
                admission.early_sessions.insert(session).then_some(session)
            }
            _ => None,
        };
        let (size, pipeline_bytes) = (submission.get_size(), admission.pipeline.get_bytes());
        let item = ((client, submission), size);
        admission.queue.push_item(now, client.connection, item, pipeline_bytes, &self.config);
        if let Some(session) = early_session {
            let view = self.view;
            self.send_session_command(ExecutorCommand::RouteEarlyReplies { view, session, client });
        }
    }

    pub(super) fn handle_sessions_loaded(
        &mut self,
        view: View,
        active_version: u32,
        summaries: Vec<SessionSummary>,
    ) {
        let now = self.get_now();
        if let (true, Phase::Primary(primary)) = (view == self.view, &mut self.phase)
            && primary.admission.sessions.is_none()
        {
            primary.admission.early_sessions.clear();
            let timeout = Duration::from_millis(self.config.session_timeout_ms);
            primary.admission.sessions =
                Some(Sessions::new(active_version, timeout, summaries, now));
        }
    }

    pub(super) fn advance_admission(&mut self) {
        let has_clock_quorum = self.has_clock_quorum();
        let Phase::Primary(primary) = &mut self.phase else { return };
        if !primary.admission.has_requested_sessions
            && self.apply_feed.get_sent_op() >= primary.start.view_start_op
        {
            primary.admission.has_requested_sessions = true;
            self.actions
                .push_back(Action::Execute(ExecutorCommand::LoadSessions { view: self.view }));
        }
        if !has_clock_quorum {
            return;
        }
        let mut admission = std::mem::take(&mut primary.admission);
        admission.pipeline.release_through(self.get_processed_op());
        admission.queue.release_through(self.get_now(), self.get_processed_op(), &self.config);
        self.admit_submissions(&mut admission);
        admission.queue.record_head(self.log.get_head().op);
        if let Phase::Primary(primary) = &mut self.phase {
            primary.admission = admission;
        }
    }

    fn admit_submissions(&mut self, admission: &mut Admission) {
        let Admission {
            sessions: Some(sessions),
            queue,
            pipeline,
            checkpoint_schedule,
            next_membership,
            is_reconfiguring,
            is_epoch_confirmed,
            ..
        } = admission
        else {
            return;
        };
        self.scan_idle_sessions(sessions);
        let mut due_tick = self.find_due_session_tick(sessions);
        let is_checkpoint_due = !*is_reconfiguring && self.poll_checkpoint_due(checkpoint_schedule);
        if queue.is_empty()
            && sessions.idle_ids.is_empty()
            && due_tick.is_none()
            && !is_checkpoint_due
            && next_membership.is_none()
            && !*is_epoch_confirmed
            && !self.is_time_reset_due()
        {
            return;
        }
        sessions.expiring.retain(|_, op| *op > self.log.get_commit());
        let head = self.log.get_head();
        let (timestamp, time_step) = match self.compute_timestamp(head.timestamp) {
            NextTimestamp::Continuous(timestamp) => (timestamp, None),
            NextTimestamp::Step(timestamp) => (head.timestamp, Some(timestamp)),
        };
        let mut batch = Batch { entries: Vec::new(), bytes: 0, head, timestamp };
        // It is exempt from the limits, because it is what frees a full log.
        if is_checkpoint_due {
            self.push_entry(
                &mut batch,
                EntryContent::new(EntryKind::Checkpoint, Body::new(Vec::new())),
                pipeline,
            );
            checkpoint_schedule.record_checkpoint(batch.head.op);
        }
        if let Some(membership) = next_membership.take() {
            let content = EntryContent::new(EntryKind::Reconfigure, Body::new(membership.encode()));
            self.push_entry(&mut batch, content, pipeline);
        }
        if std::mem::take(is_epoch_confirmed) {
            let content = EntryContent::new(EntryKind::EpochStart, Body::new(Vec::new()));
            self.push_entry(&mut batch, content, pipeline);
            sessions.active_version = sessions.active_version.max(self.membership.get_version());
            *is_reconfiguring = false;
        }
        if let Some(timestamp) = time_step.filter(|_| !*is_reconfiguring && self.has_space) {
            batch.timestamp = timestamp;
            self.push_entry(&mut batch, EntryContent::new_time_step(head.timestamp), pipeline);
            self.record_time_step(batch.head.op);
        }
        let last_allowed_op = self.get_processed_op() + self.config.max_pipeline_ops as u64;
        while !*is_reconfiguring
            && batch.head.op < last_allowed_op
            && self.apply_feed.get_session_command_count() < self.config.max_pipeline_ops
            && pipeline.get_bytes() + batch.bytes < self.config.max_pipeline_bytes
            && batch.bytes < self.get_send_room_bytes()
            && checkpoint_schedule.can_admit(self.get_now(), &self.config)
        {
            let op = batch.head.op + 1;
            let content = if let Some(elapsed_time) = due_tick.take() {
                Some(sessions.create_tick(elapsed_time, self.get_now(), op))
            } else if let Some((client, submission)) = queue.pop_item() {
                self.judge_submission(sessions, client, submission, op)
            } else if let Some(id) = sessions.idle_ids.pop() {
                let content = sessions.expire_idle_session(id, self.get_now(), op);
                content.inspect(|_| self.trace_event(TraceEvent::ExpiredSession))
            } else {
                break;
            };
            if let Some(content) = content {
                checkpoint_schedule
                    .record_entry(ENTRY_HEADER_SIZE + content.body.get_bytes().len());
                self.push_entry(&mut batch, content, pipeline);
            }
        }
        self.flush_batch(&mut batch, pipeline);
    }

    fn push_entry(&mut self, batch: &mut Batch, content: EntryContent, pipeline: &mut ByteWindow) {
        let size = ENTRY_HEADER_SIZE + content.body.get_bytes().len();
        if batch.bytes + size > self.config.max_range_bytes {
            self.flush_batch(batch, pipeline);
        }
        let entry = Entry::new(
            &batch.head,
            self.membership.get_epoch(),
            self.view,
            batch.timestamp,
            content,
        );
        batch.head = entry.get_header().to_head();
        batch.bytes += size;
        batch.entries.push(entry);
    }

    fn flush_batch(&mut self, batch: &mut Batch, pipeline: &mut ByteWindow) {
        if !batch.entries.is_empty() {
            pipeline.push_range(batch.head.op, std::mem::take(&mut batch.bytes));
            let entries = EntryRange::new(std::mem::take(&mut batch.entries));
            let entries = entries.expect("each entry was created from its parent");
            self.record_timestamp_used();
            self.log.append_entries(entries.clone(), self.known_commit, &mut self.actions);
            self.send_prepare(&entries);
        }
    }

    /// Returns the entry for `submission` at `op`, or answers it without one.
    fn judge_submission(
        &mut self,
        sessions: &mut Sessions,
        client: ClientAddress,
        submission: Submission,
        op: OpNumber,
    ) -> Option<EntryContent> {
        let result = match &submission {
            Submission::Register(register) => {
                self.judge_registration(sessions, client, *register, op)
            }
            Submission::Request(request, body) => {
                self.judge_request(sessions, client, *request, body, op)
            }
            Submission::Close(close) => {
                sessions.find_owned(close.session, client)?;
                Ok(sessions.remove_session(close.session, op))
            }
        };
        result.inspect_err(|&reason| self.reject_submission(client, &submission, reason)).ok()?
    }

    fn judge_registration(
        &mut self,
        sessions: &mut Sessions,
        client: ClientAddress,
        register: Register,
        op: OpNumber,
    ) -> Result<Option<EntryContent>, RejectionReason> {
        let registration = Registration { nonce: register.nonce, owner: client.identity };
        let existing_id = sessions.find_id(&registration);
        let id = existing_id.unwrap_or(SessionId(op.0));
        let mut ended_id = SessionId(0);
        if existing_id.is_none() {
            self.require_space()?;
            if sessions.find_owned(register.previous_session, client).is_some() {
                ended_id = register.previous_session;
                sessions.remove_session(ended_id, op);
            } else if sessions.count_sessions() >= self.config.max_sessions {
                return Err(RejectionReason::TooManySessions);
            }
            let (last_request, idle_units) = Default::default();
            let summary = SessionSummary { id, registration, last_request, idle_units };
            sessions.insert_session(summary, self.get_now());
        }
        let session = sessions.find_owned(id, client).expect("the registration names its owner");
        self.attach_session(id, session, client);
        if existing_id.is_some() {
            self.repeat_reply(id, RequestNumber(0));
            return Ok(None);
        }
        session.last_op = op;
        let body = Body::new(registration.as_bytes().to_vec());
        Ok(Some(EntryContent { session: ended_id, ..EntryContent::new(EntryKind::Register, body) }))
    }

    fn judge_request(
        &mut self,
        sessions: &mut Sessions,
        client: ClientAddress,
        request: Request,
        body: &Body,
        op: OpNumber,
    ) -> Result<Option<EntryContent>, RejectionReason> {
        let Request { session: id, number, acknowledged } = request;
        if sessions.expiring.contains_key(&id) {
            // A view change may still drop the `Expire` entry. After a rejection, a delayed copy of
            // the request could then execute behind the client's next session. The client retries.
            return Ok(None);
        }
        let session = sessions.find_owned(id, client).ok_or(RejectionReason::SessionExpired)?;
        self.attach_session(id, session, client);
        if number <= session.last_request {
            self.repeat_reply(id, number);
            return Ok(None);
        }
        if number > session.last_request + 1 {
            // The predecessor was lost or refused. The client resends both, in order.
            return Ok(None);
        }
        let unacknowledged_count = u16::try_from(number.count_since(acknowledged)).unwrap_or(0);
        if !(1..=self.config.max_requests_in_flight).contains(&unacknowledged_count)
            || body.get_bytes().len() > self.config.max_request_bytes
        {
            return Err(RejectionReason::LimitExceeded);
        }
        self.require_space()?;
        (session.last_request, session.last_op) = (number, op);
        let (kind, body) = self.filter_request(body, sessions.active_version);
        Ok(Some(EntryContent {
            kind,
            session: id,
            request_number: number,
            unacknowledged_count,
            body,
        }))
    }

    /// Returns the entry for `body`, which holds only its checksum if the validator refuses it in `version`.
    /// The session then stays in order, and the request gets its error reply like any other.
    fn filter_request(&self, body: &Body, version: u32) -> (EntryKind, Body) {
        if validate_request(self.request_validator, body.get_bytes(), version).is_ok() {
            (EntryKind::Request, body.clone())
        } else {
            (EntryKind::RefusedRequest, Body::new(body.get_checksum().0.to_vec()))
        }
    }

    fn require_space(&mut self) -> Result<(), RejectionReason> {
        if self.has_space {
            return Ok(());
        }
        self.trace_event(TraceEvent::RejectedLogFull);
        Err(RejectionReason::LogFull)
    }

    fn attach_session(&mut self, id: SessionId, session: &mut Session, client: ClientAddress) {
        session.record_activity(self.get_now());
        let connection = client.connection;
        if session.connection.replace(connection) != Some(connection) {
            self.send_session_command(ExecutorCommand::RouteReplies {
                view: self.view,
                session: id,
                connection,
            });
        }
    }

    fn repeat_reply(&mut self, session: SessionId, number: RequestNumber) {
        self.trace_event(TraceEvent::DeduplicatedRequest);
        self.send_session_command(ExecutorCommand::RepeatReply { session, number });
    }

    fn reject_submission(
        &mut self,
        client: ClientAddress,
        submission: &Submission,
        reason: RejectionReason,
    ) {
        match submission {
            Submission::Register(_) => {
                self.send_rejection(client.connection, reason, SessionId(0), 0)
            }
            Submission::Request(request, _) => {
                self.send_rejection(client.connection, reason, request.session, request.number.0);
            }
            Submission::Close(_) => {}
        }
    }
}
