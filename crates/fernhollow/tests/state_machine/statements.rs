//! The account index and the list of accounts agree with the export, wherever the records are.

use std::collections::BTreeMap;

use fernhollow::wire::accounts::{
    AccountPage, AccountSearch, AccountTransfers, PAGE_ACCOUNT_COUNT, PostingPage,
};
use fernhollow::wire::history::{ExportRange, LaterTotals, decode_step, encode_query_at};
use fernhollow::wire::old_index::{IndexPage, IndexPart, MAX_PART_ENTRY_COUNT, PartHeader};
use fernhollow::wire::{Operation, ReplyError, decode_reply, encode_request};
use fernhollow::{
    AccountState, AccountTotals, ExportedTransfer, MAX_BATCH_SIZE, Refusal, TransferResult,
};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use vsrlog::StateMachine;

use crate::checkpoints::{create_numbered_accounts, generate_transfers};
use crate::fixture::{CURRENT_FORMAT, TestLedger};
use crate::payment_model::Model;

const ALL_OPS: ExportRange = ExportRange { first_op: 0, last_op: u64::MAX };

impl TestLedger {
    fn read_search_step(&mut self, search: AccountSearch) -> AccountTransfers {
        let reply = self.read_query(&encode_request(Operation::ListAccountTransfers, &[search]));
        AccountTransfers::decode(&reply).unwrap().1
    }

    /// Returns the transfers of all steps, in the order of the log.
    fn search_account(&mut self, mut search: AccountSearch) -> Vec<ExportedTransfer> {
        let mut transfers = Vec::new();
        while search.ops.first_op <= search.ops.last_op {
            let step = self.read_search_step(search);
            assert_ne!(step.remaining_ops, search.ops);
            search.ops = step.remaining_ops;
            transfers.extend(step.transfers);
        }
        if search.is_descending != 0 {
            transfers.reverse();
        }
        transfers
    }

    /// Compares searches of random ops and in both orders with the export from `first_op` on.
    fn check_searches(&mut self, rng: &mut SmallRng, first_op: u64, account_ids: &[u128]) {
        let exported = self.export_transfers(first_op).unwrap();
        for &account_id in account_ids {
            let own_transfers = Vec::from_iter(exported.iter().filter(|transfer| {
                transfer.result == Some(TransferResult::Ok)
                    && [transfer.transfer.debit_account_id, transfer.transfer.credit_account_id]
                        .contains(&account_id)
            }));
            let first_op = rng.random_range(0..=self.op.0);
            for ops in
                [ALL_OPS, ExportRange { first_op, last_op: rng.random_range(first_op..=self.op.0) }]
            {
                let expected = own_transfers
                    .iter()
                    .copied()
                    .filter(|transfer| (ops.first_op..=ops.last_op).contains(&transfer.op.0));
                for is_descending in [0, 1] {
                    let search = AccountSearch {
                        account_id,
                        ops,
                        min_count: 1 << rng.random_range(0..12),
                        is_descending,
                    };
                    assert!(self.search_account(search).iter().eq(expected.clone()), "{search:?}");
                }
            }
        }
    }

    /// Returns all accounts after `op`, as a client computes them.
    fn list_accounts(&mut self, op: u64) -> Vec<AccountState> {
        let (mut states, mut last_ops) = (Vec::new(), vec![0]);
        while states.len() < self.ledger.get_summary().account_count as usize {
            let query = encode_request(Operation::ListAccounts, &[[op, states.len() as u64]]);
            let page = AccountPage::decode(&self.read_query(&query)).unwrap();
            assert!(states.len().is_multiple_of(PAGE_ACCOUNT_COUNT));
            states.extend(page.states);
            last_ops.push(page.op);
        }
        let mut next_op = op + 1;
        while last_ops.iter().any(|&last_op| last_op >= next_op) {
            let query = encode_query_at(Operation::ListPostings, next_op, &last_ops);
            let page = PostingPage::decode(&self.read_query(&query)).unwrap();
            for posting in page.postings {
                let state = &mut states[posting.number as usize / 2];
                let totals = state.get_totals().subtract_totals(AccountTotals::from_amounts(
                    posting.amounts,
                    posting.number % 2 == 1,
                ));
                let AccountTotals { debits, credits, debits_pending, credits_pending } = totals;
                *state =
                    AccountState { debits, credits, debits_pending, credits_pending, ..*state };
            }
            next_op = page.next_op;
        }
        states
    }

    fn read_index_page(&mut self, last_op: u64) -> IndexPage {
        let query = encode_request(Operation::ListIndexEntries, &[last_op]);
        IndexPage::decode(&self.read_query(&query)).unwrap()
    }

    /// Returns the parts of a span that consists of the page up to `last_op`.
    fn list_index_parts(&mut self, last_op: u64) -> Vec<IndexPart> {
        let IndexPage { first_op, mut entries, .. } = self.read_index_page(last_op);
        entries.sort_unstable();
        entries.dedup();
        let (ops, parts) =
            (ExportRange { first_op, last_op }, entries.chunks(MAX_PART_ENTRY_COUNT));
        let part_count = parts.len() as u64;
        Vec::from_iter((0..).zip(parts).map(|(part_index, entries)| IndexPart {
            header: PartHeader { ops, part_index, is_last: (part_index + 1 == part_count).into() },
            entries: entries.to_vec(),
        }))
    }

    fn store_index_part(&mut self, part: &IndexPart) -> Result<(), ReplyError> {
        decode_reply::<u8, u8>(&self.apply_request(&part.encode()), 0, Some).map(drop)
    }

    /// Adds `batch_count` full batches without an index, and a checkpoint with one. Returns the last op without an index.
    fn add_unindexed_batches(
        &mut self,
        rng: &mut SmallRng,
        account_count: u128,
        batch_count: usize,
    ) -> u64 {
        self.format = CURRENT_FORMAT - 1;
        create_numbered_accounts(self, account_count);
        for index in (0..batch_count).rev() {
            self.now_ms += 3_600_000;
            self.add_skewed_batch(rng, account_count, MAX_BATCH_SIZE);
            self.add_skewed_batch(rng, account_count, 30);
            if index % 10 == 0 {
                self.take_checkpoint();
            }
        }
        let last_op = self.op.0;
        self.format = CURRENT_FORMAT;
        self.add_skewed_batch(rng, account_count, MAX_BATCH_SIZE);
        self.take_checkpoint();
        last_op
    }

    /// Adds a batch in which a tenth of the transfers name account 1.
    fn add_skewed_batch(&mut self, rng: &mut SmallRng, account_count: u128, size: usize) {
        let mut transfers = generate_transfers(rng, self.now_ms, account_count, size);
        transfers.iter_mut().step_by(10).for_each(|transfer| transfer.credit_account_id = 1);
        self.create_transfers(&transfers);
    }
}

#[test]
fn searches_and_lists_include_holds_and_expiries() {
    for seed in 0..6 {
        let (mut model, rng) = (Model::generate(seed, 200), &mut SmallRng::seed_from_u64(seed));
        let ledger = &mut model.replicas[1];
        let ids =
            Vec::from_iter(ledger.list_accounts(ledger.op.0).iter().map(|state| state.account.id));
        ledger.check_searches(rng, 1, &ids);
        for (&op, expected) in model.states_by_op.iter().step_by(5) {
            let totals = BTreeMap::from_iter(
                ledger.list_accounts(op).iter().map(|state| (state.account.id, state.get_totals())),
            );
            assert_eq!(totals.len(), ids.len());
            for state in expected {
                assert_eq!(totals[&state.account.id], state.get_totals(), "op {op}");
                assert_eq!(
                    ledger.read_past_states(op, &[state.account.id]).unwrap()[0].get_totals(),
                    state.get_totals()
                );
            }
        }
    }
}

/// The first checkpoints have no index, open runs are merged and closed, and the last records are unsaved.
#[test]
fn searches_and_lists_agree_with_the_export_across_groups_runs_and_an_upgrade() {
    const ACCOUNT_COUNT: u128 = 270_000;
    let (mut ledger, rng) = (TestLedger::new(), &mut SmallRng::seed_from_u64(1));
    create_numbered_accounts(&mut ledger, ACCOUNT_COUNT);
    let (sample_ids, mut samples) = (Vec::from_iter((1..=ACCOUNT_COUNT).step_by(101)), Vec::new());
    for round in 0..200 {
        ledger.format = if round < 15 { CURRENT_FORMAT - 1 } else { CURRENT_FORMAT };
        ledger.add_skewed_batch(rng, ACCOUNT_COUNT, MAX_BATCH_SIZE);
        ledger.add_skewed_batch(rng, ACCOUNT_COUNT, 30);
        if round % 5 == 4 && round < 160 {
            ledger.take_checkpoint();
        }
        if round % 60 == 10 {
            samples.push((ledger.op.0, ledger.lookup_accounts(&sample_ids)));
        }
    }
    ledger.check_searches(rng, 1, &[1, 2, 100_000, 262_144, 262_145, ACCOUNT_COUNT]);
    for (op, expected) in samples {
        assert!(ledger.list_accounts(op).into_iter().step_by(101).eq(expected), "op {op}");
    }

    ledger.take_checkpoint();
    ledger.store.take_counters();
    let ops = ExportRange { first_op: 100, ..ALL_OPS };
    let step = ledger.read_search_step(AccountSearch {
        account_id: 7,
        ops,
        min_count: 100,
        is_descending: 1,
    });
    assert!(step.transfers.len() > 3 && step.remaining_ops.last_op < 100, "{step:?}");
    let counters = ledger.store.take_counters();
    assert!(counters.read_bytes < 300_000 && counters.read_call_count < 12, "{counters:?}");
}

/// Each checkpoint closes a run, so a search takes several steps. Account 9 has no transfer.
#[test]
fn search_passes_many_runs_and_skips_deleted_ops() {
    let (mut ledger, rng) = (TestLedger::new(), &mut SmallRng::seed_from_u64(2));
    create_numbered_accounts(&mut ledger, 9);
    for _ in 0..150 {
        ledger.now_ms += 3_600_000;
        ledger.add_skewed_batch(rng, 8, 40);
        ledger.take_checkpoint();
    }
    ledger.check_searches(rng, 1, &[1, 5, 9]);
    ledger.delete_before_op(70);
    ledger.take_checkpoint();
    ledger.restore_checkpoint();
    ledger.check_searches(rng, 70, &[1, 5, 9]);
    let step = ledger.read_search_step(AccountSearch {
        account_id: 1,
        ops: ALL_OPS,
        min_count: 1,
        is_descending: 0,
    });
    assert_eq!((step.available_ops.get_first_op(), step.transfers[0].op.0), (70, 70));
}

#[test]
fn repeated_search_reads_only_the_journal_even_after_a_checkpoint() {
    let (mut ledger, rng) = (TestLedger::new(), &mut SmallRng::seed_from_u64(3));
    create_numbered_accounts(&mut ledger, 100_001);
    ledger.format = CURRENT_FORMAT;
    for _ in 0..5 {
        ledger.add_skewed_batch(rng, 100_000, MAX_BATCH_SIZE);
        ledger.take_checkpoint();
    }
    let search = AccountSearch { account_id: 1, ops: ALL_OPS, min_count: 20, is_descending: 1 };
    let mut count_read_calls = || {
        ledger.take_checkpoint();
        ledger.store.take_counters();
        assert!(ledger.read_search_step(search).transfers.len() >= 20);
        ledger.store.take_counters().read_call_count
    };
    let [first_count, second_count] = [(); 2].map(|()| count_read_calls());
    assert!(second_count < first_count, "{first_count} and then {second_count} calls");
}

/// The blocks of unsaved records are replaced as they grow, and the first one begins inside a page.
#[test]
fn searches_between_writes_find_all_unsaved_transfers() {
    let (mut ledger, rng) = (TestLedger::new(), &mut SmallRng::seed_from_u64(4));
    create_numbered_accounts(&mut ledger, 1_000);
    for round in 0..60 {
        let size = [1, 4_095, 4_096, 100, MAX_BATCH_SIZE][round % 5];
        ledger.add_skewed_batch(rng, 1_000, size);
        if round == 8 {
            ledger.take_checkpoint();
        }
        ledger.check_searches(rng, 1, &[500]);
    }
}

/// The ops are before a copy of the totals, after it, in a captured snapshot, and after that.
#[test]
fn past_totals_of_one_account_need_few_reads_however_busy_it_is() {
    const ACCOUNT_COUNT: u128 = 250_000;
    let (mut ledger, rng) = (TestLedger::new(), &mut SmallRng::seed_from_u64(5));
    create_numbered_accounts(&mut ledger, ACCOUNT_COUNT);
    ledger.format = CURRENT_FORMAT;
    let (ids, mut expected_states, mut snapshot) =
        ([1, 2, 123_456, ACCOUNT_COUNT], Vec::new(), None);
    for round in 1..=180 {
        ledger.add_skewed_batch(rng, ACCOUNT_COUNT, MAX_BATCH_SIZE);
        expected_states.push((ledger.op.0, ledger.lookup_accounts(&ids)));
        match round {
            40 | 80 | 130 | 160 => _ = ledger.take_checkpoint(),
            170 => snapshot = Some(ledger.ledger.capture()),
            _ => {}
        }
    }
    for (op, states) in &expected_states {
        for state in states {
            ledger.store.take_counters();
            assert_eq!(
                ledger.read_past_states(*op, &[state.account.id]).unwrap(),
                [*state],
                "op {op}"
            );
            let counters = ledger.store.take_counters();
            assert!(counters.read_bytes < 400_000, "op {op}, {state:?}: {counters:?}");
        }
        let reply =
            ledger.read_query(&encode_query_at(Operation::LookupLaterTotals, *op, &[1_u128]));
        assert!(decode_step::<LaterTotals>(&reply, 1).unwrap().2[0].op <= op + 1);
    }
    ledger.finish_snapshot(snapshot.unwrap());
    // These include the first and the last account of several parts of the copy.
    for id in 2..6_000 {
        let state = ledger.read_past_states(expected_states[0].0 - 1, &[id]).unwrap()[0];
        assert_eq!(state.get_totals(), AccountTotals::default(), "account {id}");
    }
}

/// Half of the old history is released. Each span is incomplete in one checkpoint, which is restored.
#[test]
fn old_history_is_indexed_in_spans_and_searches_are_complete_meanwhile() {
    const ACCOUNT_IDS: [u128; 4] = [1, 7, 262_144, 262_145];
    let (mut ledger, rng) = (TestLedger::new(), &mut SmallRng::seed_from_u64(6));
    let mut last_op = ledger.add_unindexed_batches(rng, 270_000, 50);
    let count_read_bytes = |ledger: &mut TestLedger| {
        ledger.store.take_counters();
        ledger.search_account(AccountSearch {
            account_id: 7,
            ops: ALL_OPS,
            min_count: 100,
            is_descending: 0,
        });
        ledger.store.take_counters().read_bytes
    };
    let scanned_bytes = count_read_bytes(&mut ledger);
    while last_op > 0 {
        for part in ledger.list_index_parts(last_op) {
            if part.header.is_last != 0 {
                ledger.take_checkpoint();
                ledger.restore_checkpoint();
                assert_eq!(ledger.read_index_page(0).status.first_indexed_op, last_op + 1);
                ledger.check_searches(rng, 1, &ACCOUNT_IDS);
                last_op = part.header.ops.first_op - 1;
            }
            ledger.store_index_part(&part).unwrap();
            ledger.add_skewed_batch(rng, 270_000, 30);
        }
    }
    ledger.take_checkpoint();
    assert_eq!(ledger.read_index_page(0).status.first_indexed_op, 1);
    let read_bytes = count_read_bytes(&mut ledger);
    assert!(read_bytes < scanned_bytes / 20, "{read_bytes} of {scanned_bytes} bytes");
    ledger.check_searches(rng, 1, &ACCOUNT_IDS);

    ledger.delete_before_op(70);
    ledger.take_checkpoint();
    ledger.check_searches(rng, 70, &ACCOUNT_IDS);
}

#[test]
fn invalid_index_parts_change_nothing_and_wrong_entries_change_no_search() {
    let (mut ledger, rng) = (TestLedger::new(), &mut SmallRng::seed_from_u64(7));
    let last_op = ledger.add_unindexed_batches(rng, 10_000, 3);
    let [first, mut second] = ledger.list_index_parts(last_op).try_into().unwrap();
    let mut context = ledger.create_context();
    context.caller = vsrlog::ClientIdentity::default();
    let reply = decode_reply::<u8, u8>(&ledger.ledger.apply(&context, &first.encode()), 0, Some);
    assert_eq!(reply, Err(ReplyError::Refused(Refusal::OperatorRequired)));
    assert_eq!(ledger.store_index_part(&second), Err(ReplyError::Refused(Refusal::OpOutOfRange)));
    ledger.store_index_part(&first).unwrap();

    let status = ledger.read_index_page(0).status;
    let mut expect_refusal = |refusal, change_part: &dyn Fn(&mut IndexPart)| {
        let mut part = second.clone();
        change_part(&mut part);
        assert_eq!(ledger.store_index_part(&part), Err(ReplyError::Refused(refusal)));
        assert_eq!(ledger.read_index_page(0).status, status);
    };
    expect_refusal(Refusal::OpOutOfRange, &|part| *part = first.clone());
    expect_refusal(Refusal::OpOutOfRange, &|part| part.entries[0] = status.last_entry);
    expect_refusal(Refusal::OpOutOfRange, &|part| part.header.part_index = 2);
    expect_refusal(Refusal::OpOutOfRange, &|part| part.header.ops.last_op += 1);
    expect_refusal(Refusal::MalformedItems, &|part| part.header.ops.first_op = 0);
    expect_refusal(Refusal::MalformedItems, &|part| part.entries.swap(0, 1));
    for entry in [[10_000, last_op, 0], [9_999, last_op + 1, 0], [9_999, last_op, 256]] {
        expect_refusal(Refusal::MalformedItems, &|part| part.entries.push(entry));
    }

    // No chunk ends with op 1, and none has 256 pages.
    second.entries.extend([[9_999, 1, 0], [9_999, last_op, 255]]);
    second.entries.sort_unstable();
    ledger.store_index_part(&second).unwrap();
    ledger.take_checkpoint();
    assert_eq!(ledger.read_index_page(0).status.first_indexed_op, 1);
    ledger.check_searches(rng, 1, &[1, 10_000]);
}

/// No chunk of the journal ends with the last unindexed op, because that op creates accounts.
#[test]
fn search_of_unindexed_ops_repeats_no_indexed_transfer() {
    let (mut ledger, rng) = (TestLedger::new(), &mut SmallRng::seed_from_u64(8));
    ledger.format = CURRENT_FORMAT - 1;
    create_numbered_accounts(&mut ledger, 10);
    ledger.add_skewed_batch(rng, 10, 30);
    create_numbered_accounts(&mut ledger, 11);
    ledger.take_checkpoint();
    ledger.format = CURRENT_FORMAT;
    ledger.add_skewed_batch(rng, 10, 30);
    ledger.take_checkpoint();
    ledger.check_searches(rng, 1, &Vec::from_iter(1..=10));
}
