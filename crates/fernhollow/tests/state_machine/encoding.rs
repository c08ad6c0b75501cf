//! The byte layout of version 1, and the handling of bodies that violate it.

use fernhollow::wire::{Operation, ReplyError, decode_reply, encode_request};
use fernhollow::{Account, Refusal, Transfer, TransferResult};
use proptest::collection::vec;
use proptest::prelude::*;
use vsrlog::StateMachine;

use crate::fixture::{DAY_MS, START_MS, TestLedger, build_transfer};

/// Logs contain these bytes, so this test must never change.
#[test]
fn version_1_has_the_documented_layout() {
    let mut ledger = TestLedger::new();
    let id = u128::from(START_MS) << 80 | 7;
    let request = [
        &[1, 2, 0, 0, 1, 0, 0, 0][..],
        &id.to_le_bytes(),
        &1_u128.to_le_bytes(),
        &2_u128.to_le_bytes(),
        &10_u64.to_le_bytes(),
        &[1, 0, 0, 0, 5, 0, 0, 0],
    ]
    .concat();
    let transfer = Transfer { code: 5, ..build_transfer(START_MS, 7) };
    assert_eq!(encode_request(Operation::CreateTransfers, &[transfer]), request);
    let times = [START_MS * 1_000_000, START_MS - DAY_MS, START_MS + 60_000].map(u64::to_le_bytes);
    let expected_reply = [&[1, 0, 0, 0, 1, 0, 0, 0][..], times.as_flattened(), &[0]].concat();
    assert_eq!(ledger.apply_request(&request), expected_reply);

    let account = Account { id: 9, ledger: 3, code: 4, flags: 1, reserved: 0 };
    let expected_request =
        [&[1, 1, 0, 0, 1, 0, 0, 0][..], &9_u128.to_le_bytes(), &[3, 0, 0, 0, 4, 0, 1, 0], &[0; 8]];
    assert_eq!(encode_request(Operation::CreateAccounts, &[account]), expected_request.concat());
}

#[test]
fn body_is_accepted_at_any_alignment() {
    let mut ledger = TestLedger::new();
    for offset in 0..16 {
        let transfer = build_transfer(START_MS, offset as u128);
        let buffer =
            [vec![0; offset], encode_request(Operation::CreateTransfers, &[transfer])].concat();
        let reply = ledger.apply_request(&buffer[offset..]);
        assert_eq!(
            decode_reply(&reply, 1, TransferResult::from_code).unwrap().1,
            [TransferResult::Ok]
        );
    }
}

fn get_refusal(reply: &[u8]) -> Option<Refusal> {
    match decode_reply(reply, 0, Some::<u8>) {
        Err(ReplyError::Refused(refusal)) => Some(refusal),
        _ => None,
    }
}

#[test]
fn malformed_bodies_are_refused_and_change_nothing() {
    let mut ledger = TestLedger::new();
    let transfer = build_transfer(START_MS, 0);
    let valid = encode_request(Operation::CreateTransfers, &[transfer]);
    let replace_byte = |index: usize, value| {
        let mut request = valid.clone();
        request[index] = value;
        request
    };
    let summary_query = encode_request::<u8>(Operation::GetSummary, &[]);
    let summary_before = ledger.ledger.read(&summary_query);
    ledger.now_ms += 1;
    for (request, expected) in [
        (vec![], Refusal::HeaderTruncated),
        (valid[..7].to_vec(), Refusal::HeaderTruncated),
        (replace_byte(0, 2), Refusal::UnsupportedVersion),
        (replace_byte(3, 1), Refusal::ReservedField),
        (replace_byte(1, 0), Refusal::UnsupportedOperation),
        (summary_query.clone(), Refusal::UnsupportedOperation),
        (replace_byte(4, 0), Refusal::ItemCountOutOfRange),
        (replace_byte(7, 255), Refusal::ItemCountOutOfRange),
        (
            encode_request(Operation::CreateTransfers, &vec![transfer; 8_001]),
            Refusal::ItemCountOutOfRange,
        ),
        (replace_byte(4, 2), Refusal::SizeMismatch),
        (valid[..71].to_vec(), Refusal::SizeMismatch),
        ([&valid[..], &[0]].concat(), Refusal::SizeMismatch),
    ] {
        assert_eq!(get_refusal(&ledger.apply_request(&request)), Some(expected));
    }
    for (query, expected) in [
        (valid.clone(), Refusal::UnsupportedOperation),
        (
            encode_request(Operation::LookupAccounts, &vec![1_u128; 8_001]),
            Refusal::ItemCountOutOfRange,
        ),
        (encode_request(Operation::LookupTransfers, &[1_u64]), Refusal::SizeMismatch),
        (encode_request(Operation::GetSummary, &[1_u8]), Refusal::ItemCountOutOfRange),
        ([&summary_query[..], &[0]].concat(), Refusal::SizeMismatch),
    ] {
        assert_eq!(get_refusal(&ledger.ledger.read(&query)), Some(expected));
    }
    assert_eq!(ledger.ledger.read(&summary_query), summary_before);
}

#[test]
fn reply_that_does_not_fit_the_request_is_malformed() {
    let request = encode_request(Operation::CreateTransfers, &[build_transfer(START_MS, 0)]);
    let reply = TestLedger::new().apply_request(&request);
    let unknown_result = [&reply[..32], &[200]].concat();
    for (body, item_count) in
        [(&reply[..], 2), (&reply[..32], 1), (&reply[..5], 1), (&unknown_result, 1)]
    {
        let result = decode_reply(body, item_count, TransferResult::from_code);
        assert_eq!(result, Err(ReplyError::Malformed { size: body.len() }));
    }
}

/// Generates arbitrary bytes, and arbitrary items after a header that is often valid.
fn generate_body() -> impl Strategy<Value = Vec<u8>> {
    let framed = (0..7_u8, 0..4_u8, prop::sample::select(vec![16, 32, 64])).prop_flat_map(
        |(operation, item_count, item_size)| {
            vec(any::<u8>(), usize::from(item_count) * item_size).prop_map(move |items| {
                [vec![1, operation, 0, 0, item_count, 0, 0, 0], items].concat()
            })
        },
    );
    prop_oneof![1 => vec(any::<u8>(), 0..100), 3 => framed]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn arbitrary_bodies_get_equal_replies_from_two_ledgers(bodies in vec(generate_body(), 200)) {
        let mut ledgers = [TestLedger::new(), TestLedger::new()];
        for body in bodies {
            let summary_before = ledgers[0].ledger.get_summary();
            let replies = ledgers.each_mut().map(|ledger| (ledger.apply_request(&body), ledger.ledger.read(&body)));
            prop_assert_eq!(&replies[0], &replies[1]);
            if get_refusal(&replies[0].0).is_some() {
                prop_assert_eq!(ledgers[0].ledger.get_summary(), summary_before);
            }
        }
    }
}
