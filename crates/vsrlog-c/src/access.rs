//! The calls for grants and for the audit log.

use std::sync::Arc;

use fernhollow::{AuditPage, Grant, GrantSubject};
use vsrlog_client::OpNumber;
use zerocopy::{FromBytes, IntoBytes, transmute};

use crate::message::{Output, PendingCall, Request, convert_call};
use crate::session::Session;
use crate::types::ledger::AuditFilter;
use crate::types::log::Position;

type CallResult = Result<PendingCall, Output>;

fn append_count(data: &mut Vec<u8>, count: usize) {
    data.extend((count as u32).to_le_bytes());
}

fn append_text(data: &mut Vec<u8>, text: &str) {
    append_count(data, text.len());
    data.extend(text.as_bytes());
}

fn parse_subject(request: Request<'_>) -> Result<GrantSubject, Output> {
    let subject = request.read_text("the subject")?.parse::<GrantSubject>();
    subject.map_err(|error| Output::from_invalid_request(error.to_string()))
}

pub(crate) fn set_grant(session: &Arc<Session>, request: Request<'_>) -> CallResult {
    let count = request.arguments.max_count as usize;
    let (ledgers, subject) = (request
        .items
        .split_at_checked(count.saturating_mul(size_of::<u32>())))
    .ok_or_else(|| Output::from_invalid_request(format!("the items lack {count} ledgers")))?;
    let grant =
        Grant::new(request.arguments.flags, Request { items: ledgers, ..request }.read_items()?);
    let call =
        session.ledger.set_grant(parse_subject(Request { items: subject, ..request })?, grant);
    Ok(convert_call(call, |()| Output::default()))
}

pub(crate) fn remove_grant(session: &Arc<Session>, request: Request<'_>) -> CallResult {
    Ok(convert_call(session.ledger.remove_grant(parse_subject(request)?), |()| Output::default()))
}

pub(crate) fn list_grants(session: &Arc<Session>, _: Request<'_>) -> CallResult {
    Ok(convert_call(session.ledger.list_grants(), |grants| {
        let mut data = Vec::new();
        for (subject, Grant { permissions, ledgers }) in grants {
            append_text(&mut data, &subject.to_string());
            data.extend(permissions.to_le_bytes());
            append_count(&mut data, ledgers.len());
            data.extend(ledgers.into_iter().flat_map(u32::to_le_bytes));
        }
        Output { data, ..Output::default() }
    }))
}

fn convert_page(page: AuditPage) -> Output {
    let mut data = Vec::new();
    for event in page.events {
        let details = event.action.list_details();
        data.extend([event.op.0, event.timestamp_ns].as_bytes());
        append_text(&mut data, &event.caller);
        append_text(&mut data, event.action.get_name());
        append_count(&mut data, details.len());
        for (name, value) in details {
            append_text(&mut data, name);
            append_text(&mut data, &value);
        }
    }
    Output { data, ..Output::from_position(Position::from_op(page.next_op)) }
}

pub(crate) fn list_events(session: &Arc<Session>, request: Request<'_>) -> CallResult {
    let (filter, caller) = AuditFilter::read_from_prefix(request.items)
        .map_err(|_| Output::from_invalid_request("the items lack the filter".into()))?;
    let caller = Request { items: caller, ..request }.read_text("the caller")?;
    let convert_bound = |value: u64| (value != 0).then_some(value);
    let account_id: u128 = transmute!(filter.account_id);
    let query = fernhollow::AuditQuery {
        first_op: convert_bound(filter.first_op).map(OpNumber),
        last_op: convert_bound(filter.last_op).map(OpNumber),
        account_id: (account_id != 0).then_some(account_id),
        caller: (!caller.is_empty()).then(|| caller.to_owned()),
        start_timestamp_ns: convert_bound(filter.from_time_ns),
        end_timestamp_ns: convert_bound(filter.to_time_ns),
    };
    Ok(convert_call(session.ledger.list_events(&query), convert_page))
}

pub(crate) fn lookup_callers(session: &Arc<Session>, request: Request<'_>) -> CallResult {
    Ok(convert_call(session.ledger.lookup_callers(&request.read_items()?), |callers| {
        let mut data = Vec::new();
        callers
            .iter()
            .for_each(|caller| append_text(&mut data, caller.as_deref().unwrap_or_default()));
        Output { data, ..Output::default() }
    }))
}
