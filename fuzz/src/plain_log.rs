//! The plain log's queries for records.

use std::sync::Arc;

use vsrlog::{PlainLog, Position};
use vsrlog_checkpoint::checkpoint::{Checkpoint, CheckpointWriter, MemoryChunkStore};
use vsrlog_client::plain_log::format::{
    Frame, Query, Request, Response, decode_message, encode_message, encode_size, take_record,
};
use vsrlog_executor::state_machine::{ApplyContext, StateMachine, answer_query, apply_request};
use vsrlog_format::types::{OpNumber, Timestamp};

use crate::input::Input;
use crate::limit_allocation;

const OP_COUNT: usize = 8;
const MAX_ALLOCATED_BYTES: usize = 4 << 20;

type Record = (Position, Vec<u8>);

/// Passes patched queries to a log between appends, trims and checkpoints, and compares each limited fetch with
/// the appended records. Returns whether the last query was a limited fetch.
pub fn check_plain_log(input: &[u8]) -> bool {
    let (mut input, mut log) = (Input(input), PlainLog::default());
    let mut checkpoint = Checkpoint::new(Arc::new(MemoryChunkStore::default()));
    let (mut records, mut first_op, mut is_limited_fetch) = (Vec::new(), OpNumber(1), false);
    for op in (1..=OP_COUNT as u64).map(OpNumber) {
        if input.is_empty() {
            break;
        }
        let mut request = encode_message(&Request::Append, &[]);
        if input.take_index(4) == 3 {
            first_op = first_op.max(OpNumber(input.take_index(op.0 as usize + 1) as u64));
            request = encode_message(&Request::Trim { first_op }, &[]);
        } else {
            for index in 0..input.take_index(6) as u32 {
                let body = vec![records.len() as u8; input.take_index(80).pow(2)];
                request.extend([&encode_size(&body)[..], &body].concat());
                records.push((Position::new(op, index), body));
            }
        }
        let context = ApplyContext::new(op, Timestamp(op.0 * 400_000_000));
        let prepared = log.prepare(&request.clone().into());
        apply_request(&mut log, &context, &request, prepared);
        if input.take_index(3) == 1 {
            let mut writer = CheckpointWriter::new(&checkpoint);
            writer.set_format(context.format);
            log.capture().write_to(&mut writer).unwrap();
            checkpoint = writer.finish_checkpoint().unwrap().0;
            log.finish_checkpoint();
        }
        let query = build_query(&mut input);
        let reply = limit_allocation(MAX_ALLOCATED_BYTES, || {
            answer_query(&mut log, &query, &checkpoint).unwrap()
        });
        is_limited_fetch = false;
        // Clients start at op 1. An empty log reports op 0 as trimmed.
        if let Some((Query::LimitedFetch { from, .. }, [])) = decode_message(&query)
            && from.op > OpNumber(0)
        {
            let first_index = records.partition_point(|(position, _)| *position < from);
            check_fetch_reply(&reply, &records[first_index..], first_op);
            is_limited_fetch = true;
        }
    }
    is_limited_fetch
}

fn build_query(input: &mut Input<'_>) -> Vec<u8> {
    let mut take_number = || [0, 1, 2, 3, 4, 5, 6, 7, 8, u64::MAX][input.take_index(10)];
    let from = Position::new(OpNumber(take_number()), take_number() as u32);
    let limit = take_number();
    let query = match input.take_index(4) {
        0 => Query::Fetch(from),
        1 => Query::Read { from, max_count: limit as u32 },
        _ => Query::LimitedFetch { from, max_bytes: limit.saturating_pow(5) as usize },
    };
    let mut query = encode_message(&query, &[]);
    (0..input.take_index(3)).for_each(|_| input.patch_bytes(&mut query));
    query
}

/// `reply` must cover a prefix of `expected`, unless that starts before `first_op`.
fn check_fetch_reply(reply: &[u8], expected: &[Record], first_op: OpNumber) {
    let is_trimmed = expected.first().is_some_and(|(position, _)| position.op < first_op);
    let (response, mut frames) = decode_message(reply).unwrap();
    assert_eq!(matches!(response, Response::Trimmed { .. }), is_trimmed);
    let Response::Frames { mut first_index, is_truncated, .. } = response else {
        return assert!(is_trimmed, "expected Response::Frames");
    };
    let (mut records, mut last_op) = (Vec::new(), OpNumber(u64::MAX));
    while let Some(mut frame) = Frame::take_from(&mut frames) {
        last_op = frame.op;
        let mut position = Position::new(frame.op, std::mem::take(&mut first_index));
        while let Some(body) = take_record(&mut frame.records) {
            records.push((position, body.to_vec()));
            position = position.to_next();
        }
    }
    assert!(expected.starts_with(&records), "{records:?} is no prefix of {expected:?}");
    let next_record = expected.get(records.len());
    assert_eq!(is_truncated, next_record.is_some_and(|(position, _)| position.op <= last_op));
}
