//! The calls that read statements.

use std::sync::Arc;

use fernhollow::{StatementCursor, StatementPage};
use zerocopy::{IntoBytes, transmute};

use crate::ledger::convert_transfer;
use crate::message::{Output, PendingCall, Request, convert_call};
use crate::session::Session;
use crate::types::statement::{StatementHeader, StatementQuery, StatementRow};

fn convert_page(page: StatementPage) -> Output {
    let cursor = page.cursor.as_slice().as_bytes();
    let header = StatementHeader {
        account: transmute!(page.account),
        opening_totals: transmute!(page.opening_totals),
        last_op: page.last_op.0,
        first_available_op: page.first_available_op.0,
        cursor_size_bytes: cursor.len() as u64,
    };
    let rows = Vec::from_iter(page.rows.iter().map(|row| StatementRow {
        state: convert_transfer(row.exported),
        totals: transmute!(row.totals),
    }));
    Output { data: [header.as_bytes(), cursor, rows.as_bytes()].concat(), ..Output::default() }
}

pub(crate) fn get_statement(
    session: &Arc<Session>,
    request: Request<'_>,
) -> Result<PendingCall, Output> {
    let StatementQuery { account_id, from_time_ns, to_time_ns, flags, .. } =
        request.read_item("the query")?;
    if flags & !StatementQuery::NEWEST_FIRST != 0 {
        return Err(Output::from_invalid_request(format!("flags is {flags}, expected 0 or 1")));
    }
    let query = fernhollow::StatementQuery {
        account_id: transmute!(account_id),
        from_time_ns: (from_time_ns != 0).then_some(from_time_ns),
        to_time_ns: (to_time_ns != 0).then_some(to_time_ns),
        is_newest_first: flags == StatementQuery::NEWEST_FIRST,
    };
    let call = session.ledger.get_statement(query, request.arguments.max_count as usize);
    Ok(convert_call(call, convert_page))
}

pub(crate) fn continue_statement(
    session: &Arc<Session>,
    request: Request<'_>,
) -> Result<PendingCall, Output> {
    let cursor: StatementCursor = request.read_item("the cursor")?;
    let call = session.ledger.continue_statement(cursor, request.arguments.max_count as usize);
    Ok(convert_call(call, convert_page))
}
