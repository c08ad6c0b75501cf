//! The byte layout of version 1, and the handling of bodies that violate it.

use fernhollow::wire::{
    Operation, ReplyError, Write, decode_reply, decode_results, encode_request, encode_transfers,
};
use fernhollow::{Account, Refusal, Transfer, TransferResult};
use proptest::collection::vec;
use proptest::prelude::*;
use vsrlog::StateMachine;
use vsrlog_harness::records::Batch;
use vsrlog_harness::verifier::{decode_batch, encode_batch};

use crate::conversion::export_transfer;
use crate::fixture::{DAY_MS, START_MS, TestLedger, build_transfer};

/// The offset of `options` in a request.
const OPTIONS_OFFSET: usize = 2;

#[test]
fn version_1_has_the_documented_layout() {
    let mut ledger = TestLedger::new();
    let transfers = [
        Transfer { code: 5, ..build_transfer(START_MS, 0x107) },
        Transfer {
            code: 5,
            credit_account_id: 3,
            amount: 0x20a,
            ..build_transfer(START_MS, 0x108)
        },
    ];
    let request = [
        &[1, 2, 0, 0, 2, 0, 0, 0][..],
        &[0b0100, 0, 0],
        &[0x11, 1, 2, 3, 0x00],
        &[0x21, 1, 7, 8, 0x80, 0, 0],
        &START_MS.to_le_bytes()[..6],
        &[0x22, 0x0a, 0, 0x0a, 2],
        &[0x10, 1, 0x10, 5, 0x00],
    ]
    .concat();
    assert_eq!(encode_transfers(&transfers), request);
    let times =
        [START_MS * 1_000_000, START_MS - DAY_MS, START_MS + 60_000, 2].map(u64::to_le_bytes);
    let expected_reply = [&[1, 0, 0, 0, 2, 0, 0, 0][..], times.as_flattened(), &[0b10, 0x10, 9]];
    assert_eq!(ledger.apply_request(&request), expected_reply.concat());

    let account = Account { id: 9, ledger: 3, code: 4, flags: 1, user_data: 0 };
    let expected_request =
        [&[1, 1, 0, 0, 1, 0, 0, 0][..], &9_u128.to_le_bytes(), &[3, 0, 0, 0, 4, 0, 1, 0], &[0; 8]];
    assert_eq!(encode_request(Operation::CreateAccounts, &[account]), expected_request.concat());
}

#[test]
fn body_is_accepted_at_any_alignment() {
    let mut ledger = TestLedger::new();
    for offset in 0..16 {
        let transfer = build_transfer(START_MS, offset as u128);
        let buffer = [vec![0; offset], encode_transfers(&[transfer])].concat();
        let reply = ledger.apply_request(&buffer[offset..]);
        assert_eq!(
            decode_results(&reply, 1, TransferResult::from_code).unwrap().1,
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
    let valid = encode_transfers(&[transfer]);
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
        (encode_transfers(&vec![transfer; 8_001]), Refusal::ItemCountOutOfRange),
        (replace_byte(4, 200), Refusal::MalformedItems),
        // An unused bit of the bitmap, a width above the size, and a size above that of the type.
        (replace_byte(8, 0b100), Refusal::MalformedItems),
        (replace_byte(9, 0x01), Refusal::MalformedItems),
        ([&valid[..valid.len() - 1], &[0x30, 0, 0, 0]].concat(), Refusal::MalformedItems),
        // An index beyond the list of one account.
        ([&valid[..8], &[0b10, 1, 0, 0x10, 1], &valid[12..]].concat(), Refusal::MalformedItems),
        (valid[..valid.len() - 1].to_vec(), Refusal::MalformedItems),
        ([&valid[..], &[0]].concat(), Refusal::MalformedItems),
    ] {
        assert_eq!(get_refusal(&ledger.apply_request(&request)), Some(expected));
    }
    for (query, expected) in [
        (valid.clone(), Refusal::UnsupportedOperation),
        (
            encode_request(Operation::LookupAccounts, &vec![1_u128; 8_001]),
            Refusal::ItemCountOutOfRange,
        ),
        (encode_request(Operation::LookupTransfers, &[1_u64]), Refusal::MalformedItems),
        (encode_request(Operation::GetSummary, &[1_u8]), Refusal::ItemCountOutOfRange),
        ([&summary_query[..], &[0]].concat(), Refusal::MalformedItems),
    ] {
        assert_eq!(get_refusal(&ledger.ledger.read(&query)), Some(expected));
    }
    assert_eq!(ledger.ledger.read(&summary_query), summary_before);
}

#[test]
fn reply_that_does_not_fit_the_request_is_malformed() {
    let request = encode_transfers(&[build_transfer(START_MS, 0)]);
    let reply = TestLedger::new().apply_request(&request);
    let unknown_result = [&reply[..40], &[1, 0x10, 200]].concat();
    let longer_reply = [&reply[..], &[0]].concat();
    for (body, item_count) in [
        (&reply[..], 2),
        (&reply[..40], 1),
        (&reply[..5], 1),
        (&unknown_result, 1),
        (&longer_reply, 1),
    ] {
        let result = decode_results(body, item_count, TransferResult::from_code);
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

/// Generates batches in which each field varies in any number of bytes, and accounts repeat.
fn generate_transfers() -> impl Strategy<Value = Vec<Transfer>> {
    let masks = prop::array::uniform6((0..=128_u32, any::<bool>()).prop_map(|(shift, is_high)| {
        if is_high { u128::MAX.unbounded_shl(shift) } else { u128::MAX.unbounded_shr(shift) }
    }));
    let items = vec((any::<[u128; 5]>(), [0..40_usize, 0..40]), 1..70);
    (masks, any::<u128>(), vec(any::<u128>(), 40), items).prop_map(|(masks, base, ids, items)| {
        let vary_field = |field: usize, bits: u128| base ^ bits & masks[field];
        let build_item = |(bits, [debit, credit]): ([u128; 5], [usize; 2])| Transfer {
            id: vary_field(0, bits[0]),
            debit_account_id: ids[debit] & masks[5],
            credit_account_id: ids[credit] & masks[5],
            amount: vary_field(1, bits[1]) as u64,
            ledger: vary_field(2, bits[2]) as u32,
            code: vary_field(3, bits[3]) as u16,
            flags: vary_field(4, bits[4]) as u16,
            ..Transfer::default()
        };
        items.into_iter().map(build_item).collect()
    })
}

/// Decodes `body` with the ledger's decoder, into the type that the verifier's decoder returns.
fn decode_transfers(body: &[u8]) -> Option<Batch> {
    let Ok(Write::CreateTransfers(transfers)) = Write::decode(body) else { return None };
    Some(Batch::Transfers(transfers.unpack_transfers().iter().map(export_transfer).collect()))
}

proptest! {
    #[test]
    fn ledger_and_verifier_decode_each_others_transfers(transfers in generate_transfers()) {
        let expected = Batch::Transfers(transfers.iter().map(export_transfer).collect());
        let body = encode_transfers(&transfers);
        prop_assert!(body.len() <= 17 + transfers.len() * 257 / 4);
        for body in [body, encode_batch(&expected)] {
            prop_assert_eq!(decode_transfers(&body), Some(expected.clone()));
            prop_assert_eq!(decode_batch(&body), Some(expected.clone()));
        }
    }

    #[test]
    fn ledger_and_verifier_agree_on_transfers_with_a_changed_byte(
        transfers in generate_transfers(),
        mask in 1..=u8::MAX,
    ) {
        let valid = encode_transfers(&transfers[..transfers.len().min(9)]);
        let changes = (OPTIONS_OFFSET..valid.len()).map(|index| (index, mask));
        for (index, mask) in changes.chain([(OPTIONS_OFFSET, 1)]) {
            let mut body = valid.clone();
            body[index] ^= mask;
            // A `Batch` has no `options`, so the verifier accepts only the value that clients send.
            let expected = decode_transfers(&body)
                .filter(|batch| encode_batch(batch)[OPTIONS_OFFSET] == body[OPTIONS_OFFSET]);
            prop_assert_eq!(decode_batch(&body), expected);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn arbitrary_bodies_get_equal_replies_from_two_ledgers(bodies in vec(generate_body(), 200)) {
        let mut ledgers = [TestLedger::new(), TestLedger::new()];
        for body in bodies {
            let summary_before = ledgers[0].ledger.get_summary();
            let replies = ledgers.each_mut().map(|ledger| (ledger.apply_request(&body), ledger.read_query(&body)));
            prop_assert_eq!(&replies[0], &replies[1]);
            if get_refusal(&replies[0].0).is_some() {
                prop_assert_eq!(ledgers[0].ledger.get_summary(), summary_before);
            }
        }
    }
}
