//! The deferred reads of the audit log. Each reads a bounded number of chunks, and says how far it got.

use std::ops::Range;

use vsrlog::{Checkpoint, ReadJob};
use zerocopy::Unalign;

use super::AuditRows;
use super::rows::{AuditRow, CallerRun, StoredAction, StoredEvent, read_chunk, take_page};
use crate::audit::{AuditAction, AuditQuery};
use crate::ledger::Ledger;
use crate::ledger::accounts::AccountRow;
use crate::ledger::history_queries::create_job;
use crate::wire::access::{CallerPage, EventPage, encode_value_reply};

const MAX_CHUNK_COUNT: usize = 32;
/// A page ends with the op that gives it this many events.
const MIN_EVENT_COUNT: usize = 4_096;

fn skip_rows<R: AuditRow>(rows: &[R], first_op: u64) -> &[R] {
    &rows[rows.partition_point(|row| row.get_op() < first_op)..]
}

impl Ledger {
    /// Returns the rows that no history chunk has, oldest first.
    fn list_unstored_rows(&self) -> [&AuditRows; 3] {
        [self.journal.get_audit_rows(), &self.audit_log.captured_rows, &self.audit_log.rows]
    }

    pub(in crate::ledger) fn defer_event_page(
        &self,
        query: AuditQuery,
        checkpoint: &Checkpoint,
    ) -> ReadJob {
        let first_retained_op = self.edits.first_retained_op;
        let first_op = query.first_op.map_or(first_retained_op, |op| op.0).max(1);
        let latest_op = self.counters.write_op.max(self.audit_log.last_event_op);
        let last_op = query.last_op.map_or(latest_op, |op| op.0.min(latest_op));
        // An account that does not exist has no event.
        let selected_rows: Range<AccountRow> = match query.account_id {
            Some(id) => {
                self.find_account_rows([id].into_iter())[0].map_or(0..0, |row| row..row + 1)
            }
            None => 0..AccountRow::MAX,
        };
        let mut lists = (self.list_unstored_rows().into_iter())
            .map(|rows| skip_rows(&rows.events, first_op))
            .filter(|events| !events.is_empty());
        let first_list = lists.next().unwrap_or_default();
        let unstored_events = take_page(first_list).to_vec();
        let is_last_page = unstored_events.len() == first_list.len() && lists.next().is_none();
        let (callers, user_data) =
            (self.audit_log.callers.clone(), self.accounts.get_user_data().clone());
        create_job(self.create_view(checkpoint), move |view| {
            let get_account =
                |row| view.fields.get_fields(row).to_account(user_data.get_value(row));
            let list_actions = |action: &StoredAction| match *action {
                StoredAction::CreateAccounts(start, end) => (start.max(selected_rows.start)
                    ..end.min(selected_rows.end))
                    .map(|row| AuditAction::CreateAccount(get_account(row)))
                    .collect(),
                StoredAction::UpdateAccount(row, controls) if selected_rows.contains(&row) => {
                    vec![AuditAction::UpdateAccount(get_account(row), controls)]
                }
                StoredAction::Other(ref action) if query.account_id.is_none() => {
                    vec![(**action).clone()]
                }
                _ => Vec::new(),
            };
            // Adds the ops of `events` from `page.next_op` on, and returns whether the page has covered them all.
            let extend_page = |page: &mut EventPage, events: &[StoredEvent]| {
                for events in
                    skip_rows(events, page.next_op).chunk_by(|event, next| event.op == next.op)
                {
                    let &StoredEvent { op, timestamp_ns, caller, .. } = &events[0];
                    if op > last_op || page.events.len() >= MIN_EVENT_COUNT {
                        page.next_op = op.min(last_op + 1);
                        return false;
                    }
                    let caller = callers.find_text(caller).unwrap_or_default();
                    if query.includes_time(timestamp_ns)
                        && query.caller.as_ref().is_none_or(|it| *it == caller)
                    {
                        let actions = events.iter().flat_map(|event| list_actions(&event.action));
                        page.events.extend(
                            actions.map(|action| (op, timestamp_ns, caller.clone(), action)),
                        );
                    }
                    page.next_op = op + 1;
                }
                true
            };
            let mut page =
                EventPage { first_retained_op, last_op, next_op: first_op, events: Vec::new() };
            let is_readable = (first_retained_op..=last_op).contains(&first_op);
            for _ in (0..MAX_CHUNK_COUNT).filter(|_| is_readable) {
                let Some(events) = read_chunk(&view.source, page.next_op)? else {
                    if extend_page(&mut page, &unstored_events) && is_last_page {
                        page.next_op = last_op + 1;
                    }
                    break;
                };
                if !extend_page(&mut page, &events) {
                    break;
                }
            }
            Ok(encode_value_reply(view.time, &page))
        })
    }

    /// `ops` should ascend.
    pub(in crate::ledger) fn defer_caller_page(
        &self,
        ops: &[Unalign<u64>],
        checkpoint: &Checkpoint,
    ) -> ReadJob {
        let lists = self.list_unstored_rows();
        let find_unstored_run =
            |op| lists.iter().find_map(|rows| skip_rows(&rows.runs, op).first().copied());
        let lookups =
            Vec::from_iter(ops.iter().map(Unalign::get).map(|op| (op, find_unstored_run(op))));
        let callers = self.audit_log.callers.clone();
        create_job(self.create_view(checkpoint), move |view| {
            let mut page =
                CallerPage { first_retained_op: view.edits.first_retained_op, callers: Vec::new() };
            // The op for which the chunk was read, and its rows. Without rows, no chunk reaches that op.
            let (mut chunk_op, mut runs, mut chunk_count) = (u64::MAX, Vec::<CallerRun>::new(), 0);
            for (op, unstored_run) in lookups {
                if op.max(1) < page.first_retained_op {
                    break;
                }
                if op < chunk_op || runs.last().is_some_and(|run| run.get_op() < op) {
                    if chunk_count == MAX_CHUNK_COUNT {
                        break;
                    }
                    (chunk_op, runs) = (op, read_chunk(&view.source, op)?.unwrap_or_default());
                    chunk_count += 1;
                }
                let run = skip_rows(&runs, op).first().copied().or(unstored_run);
                page.callers.push(run.and_then(|CallerRun(_, number)| callers.find_text(number)));
            }
            Ok(encode_value_reply(view.time, &page))
        })
    }
}
