//! Decides what one submission becomes: an entry, a response, or nothing because the log has it already.

use vsrlog_executor::state_machine::is_deletion;
use vsrlog_format::access::CallerName;
use vsrlog_format::entry::{Body, EntryContent, EntryKind};
use vsrlog_format::message::{Register, Registered, RejectionReason, Request};
use vsrlog_format::session::{Registration, SessionSummary};
use vsrlog_format::types::{ClientIdentity, ClientRole, OpNumber, SessionId};
use zerocopy::IntoBytes;

use crate::replica::action::{Actions, TraceEvent};
use crate::replica::context::StepContext;
use crate::replica::ingress::sessions::Sessions;
use crate::replica::ingress::validation::Verdict;
use crate::replica::state::StateManager;

/// A request, and the result of its validation.
pub(super) struct CheckedRequest {
    pub(super) identity: ClientIdentity,
    pub(super) request: Request,
    pub(super) body: Body,
    pub(super) verdict: Verdict,
}

impl Sessions {
    pub(super) fn create_registered(
        &self,
        context: &StepContext,
        register: Register,
        session: SessionId,
    ) -> Registered {
        Registered {
            nonce: register.nonce,
            session,
            session_timeout_ms: self.get_granted_timeout_ms(context.config),
            max_request_bytes: context.config.max_request_bytes as u32,
            max_requests_in_flight: context.config.max_requests_in_flight.into(),
        }
    }

    pub(super) fn evaluate_registration(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        state: &StateManager,
        (identity, name): (ClientIdentity, CallerName),
        register: Register,
        op: OpNumber,
    ) -> Result<(Option<EntryContent>, SessionId), RejectionReason> {
        let registration = Registration { nonce: register.nonce, owner: identity };
        let existing_id = self.find_id(&registration);
        let id = existing_id.unwrap_or(SessionId(op.0));
        let mut ended_id = SessionId(0);
        if existing_id.is_none() {
            require_space(actions, state, identity.get_role() == ClientRole::Operator)?;
            if self.find_owned(register.previous_session, identity).is_some() {
                ended_id = register.previous_session;
                self.remove_session(ended_id, op);
            } else {
                ended_id = self
                    .reserve_session(context.config, identity.get_role(), context.get_now(), op)
                    .ok_or(RejectionReason::TooManySessions)?;
            }
            let (last_request, idle_units) = Default::default();
            let summary = SessionSummary { id, registration, last_request, idle_units };
            self.insert_session(summary, context.get_now());
        }
        let session = self.find_owned(id, identity).expect("the registration names its owner");
        session.attach_client(context.get_now());
        if existing_id.is_some() {
            actions.trace_event(TraceEvent::DeduplicatedRequest);
            return Ok((None, id));
        }
        session.last_op = op;
        let body = Body::new([registration.as_bytes(), name.as_str().as_bytes()].concat());
        let content = EntryContent::new(EntryKind::Register, body);
        Ok((Some(EntryContent { session: ended_id, ..content }), id))
    }

    pub(super) fn evaluate_request(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        state: &StateManager,
        frees_space: fn(&[u8]) -> bool,
        CheckedRequest { identity, request, body, verdict }: CheckedRequest,
        op: OpNumber,
    ) -> Result<Option<EntryContent>, RejectionReason> {
        let Request { session: id, number, acknowledged, .. } = request;
        if self.expiring.contains_key(&id) {
            // A view change may still drop the `Expire` entry. After a rejection, a delayed copy of
            // the request could then execute behind the client's next session. The client retries.
            return Ok(None);
        }
        let session = self.find_owned(id, identity).ok_or(RejectionReason::SessionExpired)?;
        session.attach_client(context.get_now());
        if number <= session.last_request {
            actions.trace_event(TraceEvent::DeduplicatedRequest);
            return Ok(None);
        }
        if number > session.last_request + 1 {
            // The predecessor was lost or refused. The client resends both, in order, unless it has a reply to it.
            // Then all disks were rolled back, or this primary is deposed and cannot commit the `Expire` entry.
            let is_rolled_back = acknowledged > session.last_request;
            return Ok(is_rolled_back.then(|| self.remove_session(id, op)).flatten());
        }
        let unacknowledged_count = u16::try_from(number.count_since(acknowledged)).unwrap_or(0);
        if !(1..=context.config.max_requests_in_flight).contains(&unacknowledged_count)
            || body.get_bytes().len() > context.config.max_request_bytes
        {
            return Err(RejectionReason::LimitExceeded);
        }
        require_space(
            actions,
            state,
            state.get_disk_space().is_any_full()
                && is_deletion(frees_space, identity, body.get_bytes()),
        )?;
        if verdict == Verdict::DataUnavailable {
            return Err(RejectionReason::DataUnavailable);
        }
        (session.last_request, session.last_op) = (number, op);
        Ok(Some(EntryContent {
            kind: EntryKind::Request,
            session: id,
            request_number: number,
            unacknowledged_count,
            body,
        }))
    }
}

/// A submission that `frees_space` may spend the reserve of full disks.
fn require_space(
    actions: &mut Actions,
    state: &StateManager,
    frees_space: bool,
) -> Result<(), RejectionReason> {
    let Some(reason) = state.get_disk_space().find_space_refusal() else { return Ok(()) };
    if frees_space && !state.get_disk_space().is_log_full() {
        actions.trace_event(TraceEvent::AdmittedOnFullDisk);
        return Ok(());
    }
    actions.trace_event(TraceEvent::RejectedLogFull);
    Err(reason)
}
