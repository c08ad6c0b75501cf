//! The calls of the ledger.

use std::sync::Arc;

use fernhollow::{BatchReply, ExportedTransfer};
use vsrlog_client::Position;
use zerocopy::{Immutable, IntoBytes, transmute};

use crate::message::{Output, PendingCall, Request, complete_call, convert_call};
use crate::session::{Session, Stream};
use crate::types::call::Arguments;
use crate::types::ledger::{
    LedgerTotals, Presence, TransferOutcome, TransferState, UNKNOWN_RESULT,
};
use crate::types::log;

type CallResult = Result<PendingCall, Output>;

fn convert_reply<T>(reply: &BatchReply<T>, items: &[impl IntoBytes + Immutable]) -> Output {
    let position = Position::new(reply.op, reply.first_item_index);
    let mut output = Output::from_items(items).with_position(position);
    // A past balance has the `time` of a later write if an earlier release stored none for its op.
    if reply.time.write_op <= reply.op.0 {
        output.header.timestamp_ns = reply.time.timestamp_ns;
    }
    output
}

/// Returns zeros for each item that was not found.
fn convert_lookup<T: Copy + Default + IntoBytes + Immutable>(
    reply: BatchReply<Option<T>>,
) -> Output {
    let items: Vec<T> = reply.results.iter().map(|item| item.unwrap_or_default()).collect();
    convert_reply(&reply, &items)
}

pub(crate) fn convert_transfer(item: ExportedTransfer) -> TransferState {
    TransferState {
        transfer: transmute!(item.transfer),
        position: item.get_position().into(),
        timestamp_ns: item.timestamp_ns,
        amounts: transmute!(item.amounts),
        presence: Presence::Found,
        result: item.result.map_or(UNKNOWN_RESULT, |result| result as u8),
        lost_fields: (u8::from(item.lost_fields.timestamp) * TransferState::LOST_TIMESTAMP)
            | (u8::from(item.lost_fields.accounts) * TransferState::LOST_ACCOUNTS),
        reserved: [0; _],
    }
}

fn convert_transfer_state(state: &fernhollow::TransferState) -> TransferState {
    let presence = match *state {
        fernhollow::TransferState::NotFound => Presence::NotFound,
        fernhollow::TransferState::Deleted => Presence::Deleted,
        fernhollow::TransferState::Found {
            op,
            item_index,
            result,
            timestamp_ns,
            transfer,
            lost_fields,
            amounts,
        } => {
            let mut item =
                ExportedTransfer::new(op, item_index, timestamp_ns, transfer, Some(result));
            (item.lost_fields, item.amounts) = (lost_fields, amounts);
            return convert_transfer(item);
        }
    };
    // The code 0 would read as `ok`.
    TransferState { presence, result: UNKNOWN_RESULT, ..TransferState::default() }
}

pub(crate) fn convert_export(transfers: Vec<ExportedTransfer>) -> Output {
    Output::from_items(&transfers.into_iter().map(convert_transfer).collect::<Vec<_>>())
}

pub(crate) fn create_accounts(session: &Arc<Session>, request: Request<'_>) -> CallResult {
    let call = session.ledger.create_accounts(&request.read_items()?);
    Ok(convert_call(call, |reply| convert_reply(&reply, &reply.results)))
}

pub(crate) fn update_accounts(session: &Arc<Session>, request: Request<'_>) -> CallResult {
    let call = session.ledger.update_accounts(&request.read_items()?);
    Ok(convert_call(call, |reply| convert_reply(&reply, &reply.results)))
}

pub(crate) fn create_transfers(session: &Arc<Session>, request: Request<'_>) -> CallResult {
    Ok(convert_call(session.ledger.create_transfers(&request.read_items()?), |reply| {
        let convert_result = |(index, &result)| TransferOutcome {
            amount: reply.get_amount(index),
            result: result as u8,
            reserved: [0; _],
        };
        let outcomes: Vec<_> = reply.results.iter().enumerate().map(convert_result).collect();
        convert_reply(&reply, &outcomes)
    }))
}

pub(crate) fn lookup_accounts(session: &Arc<Session>, request: Request<'_>) -> CallResult {
    Ok(convert_call(session.ledger.lookup_accounts(&request.read_items()?), convert_lookup))
}

pub(crate) fn lookup_accounts_at(session: &Arc<Session>, request: Request<'_>) -> CallResult {
    let (ledger, op) = (session.ledger.clone(), request.get_position().op);
    let ids = request.read_items()?;
    Ok(convert_call(async move { ledger.lookup_accounts_at(op, &ids).await }, convert_lookup))
}

pub(crate) fn lookup_transfers(session: &Arc<Session>, request: Request<'_>) -> CallResult {
    Ok(convert_call(session.ledger.lookup_transfers(&request.read_items()?), |reply| {
        let states: Vec<_> = reply.results.iter().map(convert_transfer_state).collect();
        convert_reply(&reply, &states)
    }))
}

pub(crate) fn lookup_holds(session: &Arc<Session>, request: Request<'_>) -> CallResult {
    Ok(convert_call(session.ledger.lookup_holds(&request.read_items()?), convert_lookup))
}

pub(crate) fn list_holds(session: &Arc<Session>, request: Request<'_>) -> CallResult {
    let [account_id, after_id] = request.read_item("the pair of ids")?;
    let call =
        session.ledger.list_holds(account_id, after_id, request.arguments.max_count as usize);
    Ok(convert_call(call, |holds| Output::from_items(&holds)))
}

pub(crate) fn find_hold_release(session: &Arc<Session>, request: Request<'_>) -> CallResult {
    let call = session.ledger.find_hold_release(request.read_item("the id")?);
    Ok(convert_call(call, |state| Output::from_items(&[convert_transfer_state(&state)])))
}

pub(crate) fn lookup_references(session: &Arc<Session>, request: Request<'_>) -> CallResult {
    let call = session.ledger.lookup_references(request.arguments.ledger, &request.read_items()?);
    Ok(convert_call(call, convert_lookup))
}

pub(crate) fn get_summary(session: &Arc<Session>, _: Request<'_>) -> CallResult {
    Ok(convert_call(session.ledger.get_summary(), |reply| {
        let mut output =
            Output::from_items(&[reply.summary]).with_position(log::Position::from_op(reply.op));
        output.header.timestamp_ns = reply.time.timestamp_ns;
        output
    }))
}

pub(crate) fn find_op_at_time(session: &Arc<Session>, request: Request<'_>) -> CallResult {
    let (ledger, timestamp_ns) = (session.ledger.clone(), request.arguments.timestamp_ns);
    let call = async move { ledger.find_op_at_time(timestamp_ns).await };
    Ok(convert_call(call, |op| Output::from_position(log::Position::from_op(op))))
}

pub(crate) fn export_transfers(session: &Arc<Session>, request: Request<'_>) -> CallResult {
    let export = session.ledger.export_transfers(request.get_start_position()?);
    let allows_incomplete = request.arguments.flags & Arguments::ALLOW_INCOMPLETE != 0;
    let export = if allows_incomplete { export.allow_incomplete() } else { export };
    let last_op = match request.items {
        [] => vsrlog_client::OpNumber(u64::MAX),
        _ => request.read_item("the last op")?,
    };
    session.insert_stream(request.call_id, Stream::Transfers(Box::new(export), last_op));
    Ok(complete_call())
}

pub(crate) fn find_op_before_time(session: &Arc<Session>, request: Request<'_>) -> CallResult {
    let call = session.ledger.find_op_before_time(request.arguments.timestamp_ns);
    Ok(convert_call(call, |op| Output::from_position(log::Position::from_op(op))))
}

pub(crate) fn get_trial_balance(session: &Arc<Session>, request: Request<'_>) -> CallResult {
    Ok(convert_call(session.ledger.get_trial_balance(request.get_position().op), |ledgers| {
        Output::from_items(&Vec::from_iter(ledgers.iter().map(|sums| LedgerTotals {
            totals: transmute!(sums.totals),
            debit_balances: transmute!(sums.debit_balances),
            credit_balances: transmute!(sums.credit_balances),
            account_count: sums.account_count,
            ledger: sums.ledger,
            reserved: [0; _],
        })))
    }))
}

pub(crate) fn export_accounts(session: &Arc<Session>, request: Request<'_>) -> CallResult {
    let export = session.ledger.export_accounts(request.get_position().op);
    session.insert_stream(request.call_id, Stream::Accounts(Box::new(export)));
    Ok(complete_call())
}
