//! The state machine of the plain log, against a model and under the testing kit.

use std::time::Duration;

use bytes::Bytes;
use vsrlog_client_core::{CallError, Reply};
use vsrlog_executor::state_machine::{ApplyContext, StateMachine};
use vsrlog_format::format::{CURRENT_FORMAT, FIRST_FORMAT};
use vsrlog_format::types::{ClientIdentity, OpNumber, Timestamp};

use super::format::{Frame, Query, Request, Response, decode_message, encode_message, encode_size};
use super::{PlainLog, Retention};
use crate::Position;
use crate::testing::{Rng, Workload, check_conformance, simulate_application};

fn encode_append(record: &[u8]) -> Vec<u8> {
    encode_message(&Request::Append, &[&encode_size(record), record].concat())
}

/// Checks every fetch against the appends that were confirmed up to its op.
#[derive(Default)]
struct LogWorkload {
    /// The confirmed appends and their records.
    appends: std::collections::BTreeMap<OpNumber, Bytes>,
    last_op: u64,
    has_removals: bool,
}

impl Workload<PlainLog> for LogWorkload {
    fn create_request(&mut self, rng: &mut Rng) -> Vec<u8> {
        let request = match rng.u8(..100) {
            0 if self.has_removals => {
                Request::Trim { first_op: OpNumber(rng.u64(..=self.last_op)) }
            }
            1 if self.has_removals => Request::SetRetention(Retention {
                max_bytes: rng.bool().then(|| rng.u64(..8 << 20)),
                max_age: rng.bool().then(|| Duration::from_secs(rng.u64(..600))),
            }),
            2 => return encode_append(&vec![rng.u8(..); rng.usize(..3 << 19)]),
            _ => return encode_append(&vec![rng.u8(..); rng.usize(..10_000)]),
        };
        encode_message(&request, &[])
    }

    fn create_query(&mut self, rng: &mut Rng) -> Vec<u8> {
        let first_op = OpNumber(rng.u64(1..=self.last_op + 1));
        encode_message(
            &if rng.bool() { Query::GetBounds } else { Query::Fetch(first_op.into()) },
            &[],
        )
    }

    fn record_reply(&mut self, request: &[u8], result: Result<Reply, CallError>) {
        if let (Some((Request::Append, records)), Ok(reply)) = (decode_message(request), result) {
            self.appends.insert(reply.op, Bytes::copy_from_slice(records));
            self.last_op = self.last_op.max(reply.op.0);
        }
    }

    fn record_answer(&mut self, query: &[u8], result: Result<Reply, CallError>) {
        let (Some((Query::Fetch(Position { op: first_op, .. }), _)), Ok(reply)) =
            (decode_message(query), result)
        else {
            return;
        };
        let (response, mut frames) = decode_message(&reply.body).unwrap();
        if let Response::Trimmed { first_op: available_op } = response {
            return assert!(self.has_removals && available_op > first_op);
        }
        let frames: Vec<_> = std::iter::from_fn(|| Frame::take_from(&mut frames)).collect();
        assert!(frames.first().is_none_or(|frame| frame.op >= first_op));
        let last_op = frames.last().map_or(reply.op, |frame| frame.op);
        for (&op, records) in self.appends.range(first_op..).take_while(|(op, _)| **op <= last_op) {
            assert!(
                frames.iter().any(|frame| frame.op == op && frame.records == records),
                "op {op} is lost"
            );
        }
    }
}

#[test]
fn plain_log_conforms() {
    for seed in 0..3 {
        let workload = LogWorkload { has_removals: seed > 0, ..LogWorkload::default() };
        check_conformance(seed, PlainLog::default, workload).unwrap();
    }
}

#[test]
fn plain_log_loses_no_record_in_the_simulator() {
    let create_workload = || LogWorkload { has_removals: true, ..LogWorkload::default() };
    assert!(simulate_application(0..20, PlainLog::default, create_workload).unwrap() > 500);
}

#[test]
fn record_is_removed_only_after_max_age() {
    let (mut log, mut op) = (PlainLog::default(), OpNumber(0));
    let mut find_first_op_after = |time_s: u64, request: Vec<u8>| {
        op = op + 1;
        log.apply(&ApplyContext::new(op, Timestamp(time_s * 1_000_000_000)), &request);
        match decode_message(&log.read(&encode_message(&Query::GetBounds, &[]))) {
            Some((Response::Bounds(bounds), _)) => bounds.first_op.0,
            _ => panic!("expected the bounds"),
        }
    };
    let retention = Retention { max_bytes: None, max_age: Some(Duration::from_secs(100)) };
    find_first_op_after(0, encode_message(&Request::SetRetention(retention), &[]));
    assert_eq!(find_first_op_after(10, encode_append(b"op 2")), 1);
    assert_eq!(find_first_op_after(110, encode_append(&vec![3; 600_000])), 1);
    assert_eq!(find_first_op_after(111, encode_append(b"op 4")), 3);
    assert_eq!(find_first_op_after(211, encode_append(b"op 5")), 4);
}

#[test]
fn removal_by_a_client_is_refused_unless_the_first_release_logged_it() {
    let retention = Retention { max_bytes: Some(1), max_age: None };
    for removal in [Request::Trim { first_op: OpNumber(2) }, Request::SetRetention(retention)] {
        for (format, expected_first_op) in [(FIRST_FORMAT, 2), (CURRENT_FORMAT, 1)] {
            let mut log = PlainLog::default();
            let record = encode_append(&vec![0; 600_000]);
            for (request, op) in [&record, &record, &encode_message(&removal, &[])].iter().zip(1..)
            {
                let mut context = ApplyContext::new(OpNumber(op), Timestamp(0));
                (context.caller, context.format) = (ClientIdentity::new(2, false), format);
                log.apply(&context, request);
            }
            let answer = log.read(&encode_message(&Query::GetBounds, &[]));
            let Some((Response::Bounds(bounds), _)) = decode_message(&answer) else { panic!() };
            assert_eq!(bounds.first_op, OpNumber(expected_first_op), "format {format}");
        }
    }
}

/// Appends one small record per second, sets a limit of 1,000 s at `retention_op`, and returns the kept ops.
fn count_kept_ops(format: u32, retention_op: u64) -> u64 {
    let (mut log, last_op) = (PlainLog::default(), 5_000);
    let retention = Retention { max_bytes: None, max_age: Some(Duration::from_secs(1_000)) };
    for op in 1..=last_op {
        let mut context = ApplyContext::new(OpNumber(op), Timestamp(op * 1_000_000_000));
        context.format = format;
        match op == retention_op {
            true => log.apply(&context, &encode_message(&Request::SetRetention(retention), &[])),
            false => log.apply(&context, &encode_append(b"record")),
        };
    }
    match decode_message(&log.read(&encode_message(&Query::GetBounds, &[]))) {
        Some((Response::Bounds(bounds), _)) => last_op + 1 - bounds.first_op.0,
        _ => panic!("expected the bounds"),
    }
}

#[test]
fn retention_by_age_is_precise_at_a_low_rate() {
    for retention_op in [1, 5_000] {
        let count = count_kept_ops(CURRENT_FORMAT, retention_op);
        assert!((1_001..=1_021).contains(&count), "{count} ops are kept");
    }
}

#[test]
fn retention_by_age_of_an_earlier_format_replays_in_whole_blocks() {
    assert_eq!(count_kept_ops(3, 1), 5_000);
}

/// Known issue: only a request applies the retention, and full disks admit no append.
#[test]
#[should_panic(expected = "the expired record is kept")]
fn checkpoint_applies_the_retention_by_age() {
    let create_context =
        |op, time_s: u64| ApplyContext::new(OpNumber(op), Timestamp(time_s * 1_000_000_000));
    let mut log = PlainLog::default();
    let retention = Retention { max_bytes: None, max_age: Some(Duration::from_secs(100)) };
    log.apply(&create_context(1, 0), &encode_message(&Request::SetRetention(retention), &[]));
    log.apply(&create_context(2, 10), &encode_append(&vec![2; 600_000]));

    log.prepare_capture(&create_context(3, 1_000));

    let answer = log.read(&encode_message(&Query::GetBounds, &[]));
    let Some((Response::Bounds(bounds), _)) = decode_message(&answer) else {
        panic!("expected the bounds")
    };
    assert!(bounds.first_op > OpNumber(2), "the expired record is kept");
}
