//! The ledger's requests, queries and replies.

use std::sync::Arc;

use fernhollow::wire::history::{
    DeletionBound, ExportPage, ExportRange, HistoryCut, Import, LaterTotals, SummedAccount,
    decode_step, encode_query_at,
};
use fernhollow::wire::jobs::{
    JobCommit, JobQuery, JobRow, RowDigest, decode_job_page, encode_upload,
};
use fernhollow::wire::old_index::{IndexPage, IndexPart, PartHeader};
use fernhollow::wire::{
    HoldSearch, Operation, PastWrite, Write, decode_hold_page, decode_reply, decode_results,
    encode_request, encode_transfers,
};
use fernhollow::{
    Account, ExportedTransfer, Ledger, LedgerLimits, MAX_BATCH_SIZE, Transfer, TransferResult,
    compose_transfer_id,
};
use vsrlog_checkpoint::checkpoint::{Checkpoint, CheckpointWriter, MemoryChunkStore};
use vsrlog_executor::state_machine::{ApplyContext, StateMachine, answer_query, apply_request};
use vsrlog_format::types::{OpNumber, Timestamp};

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
        let _ = decode_step::<LaterTotals>(&body, item_count);
        let _ = ExportPage::decode(&body);
        let _ = IndexPage::decode(&body);
        let _ = (decode_job_page(&body), decode_hold_page(&body));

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

/// Passes a few such bodies to one ledger, as requests and as queries, between checkpoints. Returns whether the last was a
/// valid request. Creating a ledger makes this far slower than [`check_ledger_wire`].
pub fn check_ledger(input: &[u8]) -> bool {
    let mut input = Input(input);
    let limits = LedgerLimits { max_account_count: 16, id_budget: 64 };
    let mut ledger = Ledger::with_limits(limits).unwrap().with_id_cache_size(0);
    let mut checkpoint = Checkpoint::new(Arc::new(MemoryChunkStore::default()));
    let (mut body, mut is_valid) = (encode_accounts(), false);
    let mut last_op = 0;
    for op in 1..=8 {
        let mut context =
            ApplyContext::new(OpNumber(last_op + 1), Timestamp((NOW_MS + op * 1000) * 1_000_000));
        context.format = if op <= 2 { 1 } else { context.format };
        is_valid = limit_allocation(MAX_ALLOCATED_BYTES, || {
            check_body(&mut ledger, &context, &checkpoint, &body)
        });
        if ledger.find_next_deadline().is_some_and(|deadline| context.has_reached(deadline)) {
            context.op.0 += 1;
            ledger.apply_timer(&context);
            ledger.finish_request();
        }
        last_op = context.op.0;
        if input.is_empty() {
            break;
        }
        if op % 2 == 0 {
            let mut writer = CheckpointWriter::new(&checkpoint);
            writer.set_format(context.format);
            ledger.capture().write_to(&mut writer).unwrap();
            checkpoint = writer.finish_checkpoint().unwrap().0;
            ledger.finish_checkpoint();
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
    answer_query(ledger, body, checkpoint).unwrap();
    let prepared = ledger.prepare(&body.to_vec().into());
    ledger.prefetch_request(context, body, checkpoint).unwrap();
    let reply = apply_request(ledger, context, body, prepared);
    ledger.finish_request();

    let write = Write::decode(body);
    if let Ok(Write::CreateTransfers(packed)) = &write {
        let results =
            decode_results(&reply, packed.unpack_transfers().len(), TransferResult::from_code);
        // Format 1 reserved the header's options.
        let is_supported = context.format > 1 || body[2..4] == [0, 0];
        assert!(results.is_ok() == is_supported || packed.get_guard().is_some(), "{results:?}");
    }
    write.is_ok()
}

fn encode_accounts() -> Vec<u8> {
    let create_account = |id| Account { id, flags: id as u16 % 2, ..Account::default() };
    let accounts: Vec<_> = (1..=ACCOUNT_COUNT as u128).map(create_account).collect();
    encode_request(Operation::CreateAccounts, &accounts)
}

fn build_body(input: &mut Input<'_>) -> Vec<u8> {
    let mut body = match input.take_index(15) {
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
        5 | 6 => build_history_body(input),
        7 | 8 => build_index_body(input),
        12.. => build_job_body(input),
        _ => encode_transfers(&[build_transfer(input), build_transfer(input)]),
    };
    (0..input.take_index(4)).for_each(|_| input.patch_bytes(&mut body));
    body
}

/// Returns a request or a query of an import job, of a loaded history, or of the list of holds.
fn build_job_body(input: &mut Input<'_>) -> Vec<u8> {
    let transfer =
        Transfer { debit_account_id: 2, credit_account_id: 1, amount: 1, ..Transfer::default() };
    let rows =
        [0, 1].map(|index| JobRow { index, flags: index as u8, transfer, ..JobRow::default() });
    let (name_id, number) = (u128::MAX, input.take_index(2) as u32);
    match input.take_index(8) {
        0 | 1 => encode_upload(1, &rows, usize::MAX).next().expect("the rows have one part"),
        2 | 3 => {
            let staged = RowDigest::from_rows(&rows);
            let commit = JobCommit {
                name_id,
                upload_id: 1,
                staged,
                row_count: 2,
                expected_run_count: number,
                ..JobCommit::default()
            };
            encode_request(Operation::CommitJob, &[commit])
        }
        4 => encode_request(Operation::CancelJob, &[[name_id, 1][number as usize]]),
        5 => encode_request(
            Operation::ReadJob,
            &[JobQuery { name_id, first_page: 0, min_span_count: 1 }],
        ),
        6 => {
            let search =
                HoldSearch { account_id: number.into(), max_count: 1, ..HoldSearch::default() };
            encode_request(Operation::ListHolds, &[search])
        }
        _ => {
            let write = PastWrite { timestamp_ns: NOW_MS * 1_000_000, expected_transfer_count: 0 };
            [
                encode_request(Operation::LoadHistory, &[write]),
                encode_transfers(&[build_transfer(input)]),
            ]
            .concat()
        }
    }
}

fn build_history_body(input: &mut Input<'_>) -> Vec<u8> {
    let mut take_op = || [0, 1, 2, 3, 5, 8, u64::MAX][input.take_index(7)];
    let (first_op, last_op) = (take_op(), take_op());
    let ops = ExportRange { first_op, last_op };
    let timestamp_ns = (NOW_MS + first_op % 10 * 1_000) * 1_000_000;
    match input.take_index(10) {
        0 => encode_request(Operation::ExportTransfers, &[ops]),
        1 => encode_request(Operation::FindOpAtTime, &[timestamp_ns]),
        2 => encode_query_at(Operation::LookupLaterTotals, first_op, &[1_u128, 9, 1]),
        3 => {
            let account = SummedAccount { id: 1, last_op, reserved: 0 };
            encode_query_at(Operation::SumTransfers, first_op, &[account])
        }
        4 => encode_request(
            Operation::DeleteHistory,
            &[HistoryCut { op: first_op, timestamp_ns, shortens_window: first_op % 2 }],
        ),
        5 => encode_request::<u8>(Operation::GetImportStatus, &[]),
        7 => DeletionBound::Op(OpNumber(first_op)).encode_query(),
        8 => DeletionBound::Time { timestamp_ns }.encode_query(),
        9 => encode_request(
            Operation::DeleteHistory,
            &[[first_op, u64::MAX, last_op % 2, last_op, first_op % 2]],
        ),
        _ => {
            let transfer = ExportedTransfer::new(
                OpNumber(last_op),
                0,
                timestamp_ns,
                build_transfer(input),
                None,
            );
            Import { ops, transfers: vec![transfer] }.encode()
        }
    }
}

/// Returns a query, a reply or a request of the index of old history.
fn build_index_body(input: &mut Input<'_>) -> Vec<u8> {
    let (kind, entry_count) = (input.take_index(4), input.take_index(4));
    let mut take_word = || [0, 1, 2, 3, 5, 8, u64::MAX][input.take_index(7)];
    let ops = ExportRange { first_op: take_word(), last_op: take_word() };
    let header = PartHeader { ops, part_index: take_word(), is_last: take_word() };
    let entries = (0..entry_count).map(|_| [(); 3].map(|()| take_word())).collect();
    match kind {
        0 => encode_request(Operation::ListIndexEntries, &[ops.last_op]),
        1 => IndexPage { entries, ..IndexPage::default() }.encode(Default::default()),
        _ => IndexPart { header, entries }.encode(),
    }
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
