//! The ledger's requests, queries and replies.

use std::sync::Arc;

use fernhollow::wire::{
    Operation, Write, decode_reply, decode_results, encode_request, encode_transfers,
};
use fernhollow::{
    Account, Ledger, LedgerLimits, MAX_BATCH_SIZE, Transfer, TransferResult, compose_transfer_id,
};
use vsrlog_core::checkpoint::{Checkpoint, MemoryChunkStore};
use vsrlog_core::state_machine::{ApplyContext, StateMachine};
use vsrlog_core::types::{OpNumber, Timestamp};

use crate::input::{Input, read_u32};
use crate::limit_allocation;

const NOW_MS: u64 = 1_800_000_000_000;
const ACCOUNT_COUNT: usize = 4;
const MAX_ALLOCATED_BYTES: usize = 16 << 20;

/// Decodes arbitrary bytes or a patched request as a request and as a reply. Transfers that are
/// accepted must survive a round trip.
pub fn check_ledger_wire(input: &[u8]) -> bool {
    let body = build_body(&mut Input(input));
    limit_allocation(MAX_ALLOCATED_BYTES, || {
        // A client knows the item count from its request, and has at most a full batch.
        let item_count = body.get(4..8).map_or(0, |bytes| read_u32(bytes, 0) as usize);
        let item_count = item_count.min(MAX_BATCH_SIZE);
        let _ = decode_results(&body, item_count, TransferResult::from_code);
        let _ = decode_reply(&body, item_count, |item: u128| Some(item));

        let write = Write::decode(&body);
        if let Ok(Write::CreateTransfers(packed)) = &write {
            let transfers = packed.unpack_transfers();
            let encoded = encode_transfers(&transfers);
            let Ok(Write::CreateTransfers(packed)) = Write::decode(&encoded) else {
                panic!("the encoding of {transfers:?} is invalid");
            };
            assert_eq!(packed.unpack_transfers(), transfers);
        }
        write.is_ok()
    })
}

/// Passes a few such bodies to one ledger, as requests and as queries. Returns whether the last was a
/// valid request. Creating a ledger makes this far slower than [`check_ledger_wire`].
pub fn check_ledger(input: &[u8]) -> bool {
    let mut input = Input(input);
    let limits = LedgerLimits { max_account_count: 16, id_budget: 64 };
    let mut ledger = Ledger::with_limits(limits).unwrap();
    let checkpoint = Checkpoint::new(Arc::new(MemoryChunkStore::default()));
    let (mut body, mut is_valid) = (encode_accounts(), false);
    for op in 1..=8 {
        let context = ApplyContext::new(OpNumber(op), Timestamp((NOW_MS + op * 1000) * 1_000_000));
        is_valid = limit_allocation(MAX_ALLOCATED_BYTES, || {
            check_body(&mut ledger, &context, &checkpoint, &body)
        });
        if input.is_empty() {
            break;
        }
        body = build_body(&mut input);
    }
    is_valid
}

fn check_body(
    ledger: &mut Ledger,
    context: &ApplyContext,
    checkpoint: &Checkpoint,
    body: &[u8],
) -> bool {
    ledger.prefetch_query(body, checkpoint).unwrap();
    ledger.read(body);
    ledger.preview_request(body);
    ledger.prefetch_request(context, body, checkpoint).unwrap();
    let reply = ledger.apply(context, body);
    ledger.finish_request();

    let write = Write::decode(body);
    if let Ok(Write::CreateTransfers(packed)) = &write {
        decode_results(&reply, packed.unpack_transfers().len(), TransferResult::from_code).unwrap();
    }
    write.is_ok()
}

fn encode_accounts() -> Vec<u8> {
    let create_account = |id| Account { id, flags: id as u16 % 2, ..Account::default() };
    let accounts: Vec<_> = (1..=ACCOUNT_COUNT as u128).map(create_account).collect();
    encode_request(Operation::CreateAccounts, &accounts)
}

fn build_body(input: &mut Input<'_>) -> Vec<u8> {
    let mut body = match input.take_index(8) {
        0 => input.take_slice().to_vec(),
        1 => encode_accounts(),
        2 => encode_request(Operation::LookupAccounts, &[1_u128, 9]),
        3 => encode_request(Operation::LookupTransfers, &[compose_transfer_id(NOW_MS, 0)]),
        4 => {
            let transfer_count = 1 + input.take_index(12);
            let mut transfers: Vec<_> =
                (0..transfer_count).map(|_| build_transfer(input)).collect();
            input.patch_bytes(zerocopy::IntoBytes::as_mut_bytes(&mut transfers[..]));
            encode_transfers(&transfers)
        }
        _ => encode_transfers(&[build_transfer(input), build_transfer(input)]),
    };
    (0..input.take_index(4)).for_each(|_| input.patch_bytes(&mut body));
    body
}

fn build_transfer(input: &mut Input<'_>) -> Transfer {
    Transfer {
        id: compose_transfer_id(
            NOW_MS - 1000 * input.take_index(16) as u64,
            input.take_byte().into(),
        ),
        debit_account_id: input.take_index(ACCOUNT_COUNT + 1) as u128,
        credit_account_id: input.take_index(ACCOUNT_COUNT + 1) as u128,
        amount: u64::MAX >> input.take_index(64),
        flags: input.take_index(2) as u16,
        ..Transfer::default()
    }
}
