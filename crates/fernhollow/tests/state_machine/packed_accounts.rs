//! The packed form of a request that creates accounts.

use fernhollow::wire::{
    Operation, ReplyError, Write, decode_reply, encode_accounts, encode_request,
};
use fernhollow::{Account, Refusal};
use proptest::collection::vec;
use proptest::prelude::*;
use vsrlog::StateMachine;
use vsrlog_harness::records::Batch;
use vsrlog_harness::verifier::decode_batch;

use crate::conversion::export_account;
use crate::fixture::{TestLedger, build_account};

/// The first format with packed accounts.
const PACKED_FORMAT: u32 = 7;

fn create_ledger(format: u32) -> TestLedger {
    let mut ledger = TestLedger::new();
    ledger.format = format;
    ledger
}

fn find_refusal(reply: &[u8]) -> Option<Refusal> {
    match decode_reply(reply, 0, Some::<u8>) {
        Err(ReplyError::Refused(refusal)) => Some(refusal),
        _ => None,
    }
}

fn decode_accounts(body: &[u8]) -> Option<Batch> {
    let Ok(Write::CreateAccounts(accounts)) = Write::decode(body) else { return None };
    let accounts = accounts.unpack_accounts();
    Some(Batch::Accounts(accounts.iter().map(|account| export_account(&account.get())).collect()))
}

/// Generates batches in which each field varies in any number of bytes, and ids repeat.
fn generate_accounts() -> impl Strategy<Value = Vec<Account>> {
    let masks = prop::array::uniform4((0..=64_u32).prop_map(|shift| u64::MAX.unbounded_shr(shift)));
    let items = vec((prop_oneof![0..9_u128, any::<u128>()], any::<[u64; 4]>()), 1..40);
    (masks, prop_oneof![Just(0), any::<u64>()], items).prop_map(|(masks, base, items)| {
        let build_item = |(id, bits): (u128, [u64; 4])| {
            let [ledger, code, flags, user_data] =
                std::array::from_fn(|field| base ^ bits[field] & masks[field]);
            Account {
                id,
                ledger: ledger as u32,
                code: code as u16,
                flags: flags as u16 & 0x10f,
                user_data,
            }
        };
        items.into_iter().map(build_item).collect()
    })
}

#[test]
fn request_has_the_documented_layout() {
    let accounts = [(9, 0), (10, 1)].map(|(id, flags)| Account {
        id,
        ledger: 0x103,
        code: 4,
        flags,
        user_data: 0,
    });
    let expected_request = [
        &[1, 41, 0, 0, 2, 0, 0, 0][..],
        &9_u128.to_le_bytes(),
        &10_u128.to_le_bytes(),
        &[0x20, 3, 1, 0x10, 4, 0x11, 0, 1, 0x00],
    ];
    assert_eq!(encode_accounts(&accounts), expected_request.concat());
}

#[test]
fn malformed_request_and_entry_of_an_earlier_format_are_refused() {
    let valid = encode_accounts(&[3, 4].map(build_account));
    for (format, request, expected) in [
        (PACKED_FORMAT - 1, valid.clone(), Refusal::UnsupportedOperation),
        (PACKED_FORMAT, valid[..valid.len() - 1].to_vec(), Refusal::MalformedItems),
        (PACKED_FORMAT, valid[..20].to_vec(), Refusal::MalformedItems),
        (PACKED_FORMAT, [&valid[..], &[0]].concat(), Refusal::MalformedItems),
        (PACKED_FORMAT, encode_accounts(&[]), Refusal::ItemCountOutOfRange),
        (PACKED_FORMAT, encode_accounts(&[build_account(3); 8_001]), Refusal::ItemCountOutOfRange),
    ] {
        let mut ledger = create_ledger(format);
        let summary_before = ledger.ledger.get_summary();
        assert_eq!(find_refusal(&ledger.apply_request(&request)), Some(expected));
        assert_eq!(ledger.ledger.get_summary(), summary_before);
    }
}

/// The reserve of a full disk assumes this. The requests share fields in which the accounts of a chunk differ.
#[test]
fn checkpoint_is_no_larger_than_the_requests_and_the_reported_excess() {
    let (mut ledger, mut request_size) = (create_ledger(PACKED_FORMAT), 0);
    for batch_index in 1..=40_u64 {
        let shared_bits = batch_index.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let create_account = |index: u128| Account {
            id: (u128::from(batch_index) << 16 | index).wrapping_mul(u128::MAX / 1_000_003 * 2 + 1),
            ledger: shared_bits as u32,
            code: shared_bits as u16,
            flags: 0,
            user_data: shared_bits,
        };
        let request = encode_accounts(&Vec::from_iter((0..2_000).map(create_account)));
        request_size += request.len();
        ledger.apply_request(&request);
    }
    let max_size = request_size + ledger.ledger.get_excess_checkpoint_bytes() as usize;
    ledger.take_checkpoint();
    let size = ledger.store.count_stored_bytes();
    assert!(
        size > request_size,
        "the checkpoint has {size} bytes, and the requests {request_size}"
    );
    assert!(size <= max_size, "the checkpoint has {size} bytes, and the reserve {max_size}");
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn both_forms_have_the_same_reply_and_state(accounts in generate_accounts()) {
        let requests = [encode_accounts(&accounts), encode_request(Operation::CreateAccounts, &accounts)];
        prop_assert!(requests[0].len() <= requests[1].len());
        let expected = Batch::Accounts(accounts.iter().map(export_account).collect());
        prop_assert_eq!(decode_accounts(&requests[0]), Some(expected));
        let [packed_outcome, plain_outcome] = requests.map(|request| {
            let mut ledger = create_ledger(PACKED_FORMAT);
            (ledger.apply_request(&request), ledger.take_checkpoint())
        });
        prop_assert_eq!(packed_outcome, plain_outcome);
    }

    #[test]
    fn ledger_and_verifier_agree_on_a_request_with_a_changed_byte(accounts in generate_accounts(), mask: u8) {
        let valid = encode_accounts(&accounts);
        // The first two bytes are the version and the operation.
        for index in 2..valid.len() {
            let mut body = valid.clone();
            body[index] ^= mask;
            prop_assert_eq!(decode_batch(&body), decode_accounts(&body));
        }
    }
}
