//! The calls of the plain log.

use std::sync::Arc;

use vsrlog_client::{Position, Record};
use zerocopy::{FromBytes, IntoBytes};

use crate::message::{Output, PendingCall, Request, complete_call, convert_call};
use crate::session::{Session, Stream};
use crate::types::log::{self, LogBounds, RecordHeader};

type CallResult = Result<PendingCall, Output>;

fn split_records(mut items: &[u8]) -> Result<Vec<&[u8]>, Output> {
    let mut records = Vec::new();
    while !items.is_empty() {
        let parts = u32::read_from_prefix(items).ok();
        let parts = parts.and_then(|(size, bytes)| bytes.split_at_checked(size as usize));
        let (record, later_items) = parts.ok_or_else(|| {
            Output::from_invalid_request(format!("record {} is truncated", records.len()))
        })?;
        records.push(record);
        items = later_items;
    }
    Ok(records)
}

pub(crate) fn convert_records(records: Vec<Record>) -> Output {
    let size = records.iter().map(|record| size_of::<RecordHeader>() + record.body.len()).sum();
    let mut data = Vec::with_capacity(size);
    for Record { position, timestamp, body, .. } in records {
        let (position, size_bytes) = (position.into(), body.len() as u64);
        let header = RecordHeader { position, timestamp_ns: timestamp.0, size_bytes };
        data.extend_from_slice(header.as_bytes());
        data.extend_from_slice(&body);
    }
    Output { data, ..Output::default() }
}

fn convert_optional_position(position: Option<Position>) -> Output {
    Output::from_position(position.unwrap_or_default())
}

fn convert_unit((): ()) -> Output {
    Output::default()
}

pub(crate) fn append_records(session: &Arc<Session>, request: Request<'_>) -> CallResult {
    let records = split_records(request.items);
    let call = match request.arguments.handle {
        0 => session.log.append_batch(records?),
        handle => {
            let writer = session.get_writer(handle)?;
            writer.append_batch(records.inspect_err(|_| writer.record_failure())?)
        }
    };
    Ok(convert_call(call, Output::from_position))
}

pub(crate) fn append_after(session: &Arc<Session>, request: Request<'_>) -> CallResult {
    let expected_last =
        Some(request.get_position()).filter(|position| *position != Position::default());
    let call = session.log.append_after(expected_last, split_records(request.items)?);
    Ok(convert_call(call, Output::from_position))
}

pub(crate) fn acquire_writer(session: &Arc<Session>, request: Request<'_>) -> CallResult {
    let (session, handle) = (Arc::clone(session), request.call_id);
    Ok(convert_call(session.log.acquire_writer(), move |writer| {
        let previous_position = writer.get_previous_position();
        session.insert_writer(handle, writer);
        convert_optional_position(previous_position)
    }))
}

pub(crate) fn release_log(session: &Arc<Session>, request: Request<'_>) -> CallResult {
    Ok(convert_call(session.get_writer(request.arguments.handle)?.release_log(), convert_unit))
}

pub(crate) fn find_last_position(session: &Arc<Session>, _: Request<'_>) -> CallResult {
    let log = session.log.clone();
    Ok(convert_call(async move { log.find_last_position().await }, convert_optional_position))
}

pub(crate) fn read_records(session: &Arc<Session>, request: Request<'_>) -> CallResult {
    let (log, position) = (session.log.clone(), request.get_position());
    let max_count = request.arguments.max_count as usize;
    Ok(convert_call(async move { log.read_records(position, max_count).await }, convert_records))
}

pub(crate) fn subscribe_to_records(session: &Arc<Session>, request: Request<'_>) -> CallResult {
    let subscription = session.log.subscribe(request.get_start_position()?);
    session.insert_stream(request.call_id, Stream::Records(Box::new(subscription)));
    Ok(complete_call())
}

pub(crate) fn get_bounds(session: &Arc<Session>, _: Request<'_>) -> CallResult {
    let log = session.log.clone();
    Ok(convert_call(async move { log.get_bounds().await }, |bounds| {
        let (first_op, last_op) = (bounds.first_op.0, bounds.last_op.0);
        Output::from_items(&[LogBounds { first_op, last_op, size_bytes: bounds.size_bytes }])
    }))
}

pub(crate) fn trim_log(session: &Arc<Session>, request: Request<'_>) -> CallResult {
    Ok(convert_call(session.log.trim(request.get_position().op), convert_unit))
}

pub(crate) fn store_offset(session: &Arc<Session>, request: Request<'_>) -> CallResult {
    let call = session.log.store_offset(request.read_text("consumer")?, request.get_position());
    Ok(convert_call(call, convert_unit))
}

pub(crate) fn find_offset(session: &Arc<Session>, request: Request<'_>) -> CallResult {
    let (log, consumer) = (session.log.clone(), request.read_text("consumer")?.to_owned());
    Ok(convert_call(async move { log.find_offset(&consumer).await }, |offset| {
        Output::from_items(offset.map(log::Position::from).as_slice())
    }))
}

pub(crate) fn delete_offset(session: &Arc<Session>, request: Request<'_>) -> CallResult {
    Ok(convert_call(session.log.delete_offset(request.read_text("consumer")?), convert_unit))
}
