//! Checkpoints, restores and the ids on disk change no reply, and cost what `docs/ledger.md` says.

use fernhollow::wire::{Operation, encode_request, encode_transfers};
use fernhollow::{AccountResult, Ledger, LedgerLimits, MAX_BATCH_SIZE, Transfer, TransferResult};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use vsrlog::chunks::ChunkId;
use vsrlog::testing::answer_query;
use vsrlog::{CheckpointError, CheckpointWriter, OpNumber, Snapshot, StateMachine};

use crate::fixture::{
    DAY_MS, PERIOD_MS, START_MS, TestLedger, build_account, build_state, build_transfer,
};
use crate::steps::{ACCOUNT_IDS, Step, generate_step};

const HOUR_MS: u64 = 3_600_000;
/// Periods this far apart share a slot in the ledger's tables and chunk keys.
const RING_MS: u64 = 32_768 * PERIOD_MS;

struct LogEntry {
    time_ms: u64,
    request: Vec<u8>,
    /// Compared after the request.
    queries: Vec<Vec<u8>>,
    is_followed_by_checkpoint: bool,
}

/// Returns the reply to the request of `entry`, and the replies to its queries.
fn apply_entry(ledger: &mut TestLedger, entry: &LogEntry) -> Vec<Vec<u8>> {
    ledger.now_ms = entry.time_ms;
    let mut replies = vec![ledger.apply_request(&entry.request)];
    replies.extend(entry.queries.iter().map(|query| ledger.read_query(query)));
    replies
}

/// Applies `log` and compares each reply with `expected`. `seed` decides when checkpoints finish,
/// when the ledger restores and replays, and which calls to the store fail. Returns the manifests.
fn run_replica(
    mut ledger: TestLedger,
    log: &[LogEntry],
    expected: &[Vec<Vec<u8>>],
    seed: u64,
) -> Vec<(OpNumber, ChunkId)> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut manifests: Vec<(OpNumber, ChunkId)> = Vec::new();
    let mut pending: Option<(OpNumber, Box<dyn Snapshot>)> = None;
    let mut remaining_restore_count = 4;
    while let Some(entry) = log.get(ledger.op.0 as usize) {
        if rng.random_bool(0.3) {
            ledger.store.set_failure_mask(1 << rng.random_range(0..12) | rng.random_range(0..4));
        }
        if let Some(&(op, _)) = manifests.last()
            && remaining_restore_count > 0
            && rng.random_bool(0.15)
        {
            remaining_restore_count -= 1;
            if rng.random() {
                ledger.ledger = Ledger::new().unwrap().with_id_cache_size(rng.random_range(0..200));
            }
            ledger.restore_checkpoint();
            (ledger.op, pending) = (op, None);
            continue;
        }
        let replies = apply_entry(&mut ledger, entry);
        assert!(replies == expected[ledger.op.0 as usize - 1], "op {} differs", ledger.op);
        if (entry.is_followed_by_checkpoint || rng.random_bool(0.4))
            && let Some((op, snapshot)) = pending.take()
        {
            manifests.push((op, ledger.finish_snapshot(snapshot)));
        }
        if entry.is_followed_by_checkpoint {
            pending = Some((ledger.op, ledger.ledger.capture()));
        }
    }
    manifests.extend(pending.map(|(op, snapshot)| (op, ledger.finish_snapshot(snapshot))));
    manifests
}

/// Compares two replicas with each other, and with a ledger that never takes a checkpoint.
fn compare_replicas(limits: LedgerLimits, log: &[LogEntry], replicas: [(usize, u64); 2]) {
    let mut ledger = TestLedger::with_limits(limits);
    let expected: Vec<_> = log.iter().map(|entry| apply_entry(&mut ledger, entry)).collect();
    let [first, second] = replicas.map(|(id_cache_size, seed)| {
        let ledger = TestLedger::with_limits(limits).with_id_cache_size(id_cache_size);
        run_replica(ledger, log, &expected, seed)
    });
    assert_eq!(first.len(), log.iter().filter(|entry| entry.is_followed_by_checkpoint).count());
    assert_eq!(first, second);
}

fn encode_queries(account_ids: &[u128], transfers: &[Transfer]) -> Vec<Vec<u8>> {
    let transfer_ids: Vec<_> = transfers.iter().map(|transfer| transfer.id).collect();
    vec![
        encode_request::<u8>(Operation::GetSummary, &[]),
        encode_request(Operation::LookupAccounts, account_ids),
        encode_request(Operation::LookupTransfers, &transfer_ids),
    ]
}

/// Builds transfers with random ids of one time, between the accounts `1..=account_count`.
pub(crate) fn generate_transfers(
    rng: &mut SmallRng,
    time_ms: u64,
    account_count: u128,
    transfer_count: usize,
) -> Vec<Transfer> {
    let generate_transfer = |_| Transfer {
        debit_account_id: rng.random_range(1..=account_count),
        credit_account_id: rng.random_range(1..=account_count),
        amount: rng.random_range(1..1_000),
        ..build_transfer(time_ms, rng.random())
    };
    (0..transfer_count).map(generate_transfer).collect()
}

pub(crate) fn create_numbered_accounts(ledger: &mut TestLedger, account_count: u128) {
    let accounts: Vec<_> = (1..=account_count).map(build_account).collect();
    accounts.chunks(MAX_BATCH_SIZE).for_each(|batch| _ = ledger.create_accounts(batch));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn replies_and_manifests_do_not_depend_on_restores_failures_or_finish_times(
        id_budget in select(vec![50, 250, 400, u64::MAX]),
        steps in vec((generate_step(), any::<bool>()), 1..60),
        id_cache_size in select(vec![0, 30, 100, 10_000]),
        seeds in any::<[u64; 2]>(),
    ) {
        let (mut log, mut time_ms, mut sample) = (Vec::new(), START_MS, Vec::new());
        for (step, is_followed_by_checkpoint) in steps {
            let request = match step {
                Step::AdvanceTime(duration_ms) => {
                    time_ms += duration_ms;
                    continue;
                }
                Step::CreateAccounts(accounts) => encode_request(Operation::CreateAccounts, &accounts),
                Step::CreateTransfers(transfers) => {
                    sample.extend(transfers.iter().take(5));
                    encode_transfers(&transfers)
                }
            };
            let queries = encode_queries(&ACCOUNT_IDS, &sample);
            log.push(LogEntry { time_ms, request, queries, is_followed_by_checkpoint });
        }
        let replicas = [(0, seeds[0]), (id_cache_size, seeds[1])];
        compare_replicas(LedgerLimits { id_budget, ..LedgerLimits::default() }, &log, replicas);
    }
}

/// Its runs have several chunks and its accounts several groups, which the property test's do not.
#[test]
fn replicas_agree_on_a_large_state() {
    let rng = &mut SmallRng::seed_from_u64(1);
    let (mut log, mut time_ms, mut account_count) = (Vec::new(), START_MS, 0);
    let mut sample = vec![build_transfer(START_MS, 0)];
    for round in 0..120 {
        let request = if round < 30 || round % 10 == 0 {
            let ids = account_count + 1..=account_count + MAX_BATCH_SIZE as u128;
            account_count = *ids.end();
            encode_request(Operation::CreateAccounts, &ids.map(build_account).collect::<Vec<_>>())
        } else {
            time_ms += rng.random_range(0..200);
            let id_time_ms = if rng.random() { time_ms } else { START_MS };
            let mut transfers = generate_transfers(rng, id_time_ms, account_count, 7_000);
            // These amounts make totals exceed 64 bits, and runs of totals exceed one chunk.
            transfers.iter_mut().for_each(|transfer| transfer.amount = rng.random());
            sample.extend(&transfers[..200]);
            transfers.extend(sample.sample(rng, 1_000));
            encode_transfers(&transfers)
        };
        let account_ids: Vec<_> = (0..2_000).map(|_| rng.random_range(1..=account_count)).collect();
        let transfers: Vec<_> = sample.sample(rng, 500).copied().collect();
        let queries = encode_queries(&account_ids, &transfers);
        log.push(LogEntry { time_ms, request, queries, is_followed_by_checkpoint: round % 4 == 0 });
    }
    compare_replicas(LedgerLimits::default(), &log, [(0, 1), (100_000, 2)]);
}

/// Replicas compare their manifests, so a build that encodes a checkpoint differently would stop when it
/// replays the log of another. The first hash is that of release 0.1.0.
#[test]
fn checkpoint_has_the_bytes_of_each_format() {
    let roots = [1, 2].map(|format| compute_fixed_root(format, 8, &[MAX_BATCH_SIZE]));
    assert_eq!(roots, ["24adf6711cd213b3", "58cefb1972450de1"]);
}

/// The hash is that of an encoder that passes over the records on one thread.
#[test]
fn checkpoint_that_several_threads_encode_has_the_same_bytes() {
    let batch_sizes = [MAX_BATCH_SIZE, 2_999, 4_096, 7, 1_500, MAX_BATCH_SIZE, 100];
    assert_eq!(compute_fixed_root(6, 40, &batch_sizes), "bcb365be18941c88");
}

/// Each round has 5,000 transfers, in batches of the next of `batch_sizes`.
fn compute_fixed_root(format: u32, rounds_per_checkpoint: u64, batch_sizes: &[usize]) -> String {
    let mut counter = 0_u128;
    // The output of `SmallRng` may change between versions and platforms.
    let mut sample_bits = || {
        counter += 1;
        u128::from_le_bytes(*ChunkId::compute(&counter.to_le_bytes()).hash.first_chunk().unwrap())
    };
    let mut ledger = TestLedger::with_limits(LedgerLimits::default());
    ledger.format = format;
    create_numbered_accounts(&mut ledger, 2);
    create_numbered_accounts(&mut ledger, 300_000);
    let mut root = ChunkId::default();
    for round in 0..80_u64 {
        ledger.now_ms += 100;
        // Random and sequential ids, with one time or many, in both tiers.
        let time_span_ms = [1, 3, 500, 10 * PERIOD_MS, 1][round as usize % 5];
        let build_item = |index: u64| {
            let bits = sample_bits();
            let suffix = if round % 5 == 4 { (index * index).into() } else { sample_bits() };
            Transfer {
                debit_account_id: (bits >> 64) % 300_000,
                credit_account_id: (bits >> 96) % 300_000,
                amount: bits as u64 >> (round % 4 * 16),
                code: index as u16 % 5,
                ..build_transfer(ledger.now_ms - index % time_span_ms, suffix)
            }
        };
        let transfers = Vec::from_iter((0..5_000).map(build_item));
        for batch in transfers.chunks(batch_sizes[round as usize % batch_sizes.len()]) {
            ledger.create_transfers(batch);
        }
        if (round + 1).is_multiple_of(rounds_per_checkpoint) {
            root = ledger.take_checkpoint();
        }
    }
    root.to_string()
}

#[test]
fn repeated_id_has_one_answer_from_a_millisecond_to_20_hours() {
    use TransferResult::{
        AmountMustNotBeZero, Exists, ExistsWithDifferentFields, IdAlreadyFailed, Ok,
    };
    let mut ledger = TestLedger::new().with_id_cache_size(1);
    let succeeded = build_transfer(START_MS, 1);
    let failed = Transfer { amount: 0, ..build_transfer(START_MS, 2) };
    assert_eq!(ledger.create_transfers(&[succeeded, failed]), [Ok, AmountMustNotBeZero]);
    let op = ledger.op;
    let check_answers = |ledger: &mut TestLedger| {
        let retries = [succeeded, Transfer { code: 1, ..succeeded }, build_transfer(START_MS, 2)];
        let expected = [Exists, ExistsWithDifferentFields, IdAlreadyFailed];
        assert_eq!(ledger.create_transfers(&retries), expected);
        for (index, transfer, result) in [(0, succeeded, Ok), (1, failed, AmountMustNotBeZero)] {
            let expected = build_state((op, index), START_MS, transfer, result);
            assert_eq!(ledger.lookup_transfer(transfer.id), expected);
        }
        assert_eq!(ledger.get_totals(1), (10, 0));
    };
    for age_ms in [1, 60_000, HOUR_MS, 20 * HOUR_MS] {
        ledger.now_ms = START_MS + age_ms;
        check_answers(&mut ledger);
        let snapshot = ledger.ledger.capture();
        check_answers(&mut ledger);
        ledger.finish_snapshot(snapshot);
        ledger.store.take_counters();
        check_answers(&mut ledger);
        assert!(ledger.store.take_counters().read_call_count > 0, "the ids are still in memory");
        ledger.restore_checkpoint();
        check_answers(&mut ledger);
    }
    ledger.now_ms = START_MS + DAY_MS + 1;
    assert_eq!(ledger.create_transfer(succeeded), TransferResult::IdOutOfWindow);
}

#[test]
fn fresh_ids_cost_no_read_and_old_ids_cost_three_rounds() {
    let rng = &mut SmallRng::seed_from_u64(2);
    let mut ledger = TestLedger::new().with_id_cache_size(20_000);
    create_numbered_accounts(&mut ledger, 1_000);
    let mut batches = Vec::new();
    for round in 0..60 {
        ledger.now_ms += 1_000;
        // A client's clock may be behind that of another.
        let id_time_ms = ledger.now_ms - round % 2 * 1_500;
        batches.push(generate_transfers(rng, id_time_ms, 1_000, 2_000));
        ledger.create_transfers(&batches[round as usize]);
        assert_eq!(ledger.store.take_counters().read_call_count, 0);
        if round % 5 == 4 {
            ledger.take_checkpoint();
            ledger.store.take_counters();
        }
    }
    assert!(ledger.store.count_stored_bytes() < 30 * 120_000);

    ledger.restore_checkpoint();
    ledger.store.take_counters();
    ledger.create_transfers(&generate_transfers(rng, ledger.now_ms + 1, 2, 2_000));
    assert_eq!(ledger.store.take_counters().read_call_count, 0);
    let summary = ledger.ledger.get_summary();
    // This loads the nodes of the history's tree.
    ledger.create_transfers(&batches.iter().map(|batch| batch[1]).collect::<Vec<_>>());
    ledger.store.take_counters();
    let old_transfers: Vec<_> = batches.concat().sample(rng, MAX_BATCH_SIZE).copied().collect();
    ledger.create_transfers(&old_transfers);
    // The index's directories and pages, in ordinary chunks and in the history, and the journal's pages.
    assert_eq!(ledger.store.take_counters().read_call_count, 2 * 2 + 1);
    ledger.create_transfer(batches[0][0]);
    // A directory and a page in each of two tiers, and a page of the journal.
    assert!(ledger.store.take_counters().read_bytes < 16_384);
    assert_eq!(ledger.ledger.get_summary().remembered_id_count, summary.remembered_id_count);
}

#[test]
fn old_id_of_a_dense_history_costs_one_directory_and_two_pages() {
    let rng = &mut SmallRng::seed_from_u64(6);
    let mut ledger = TestLedger::new().with_id_cache_size(0);
    let mut old_transfers = Vec::new();
    for _ in 0..5 {
        ledger.now_ms += PERIOD_MS;
        for _ in 0..3 {
            let transfers = generate_transfers(rng, ledger.now_ms, 2, MAX_BATCH_SIZE);
            ledger.create_transfers(&transfers);
            old_transfers.push(transfers[0]);
        }
        ledger.take_checkpoint();
    }
    // This loads the nodes of the history's tree, and the checkpoint empties the ledger's own cache.
    ledger.create_transfers(&old_transfers);
    ledger.take_checkpoint();
    ledger.store.take_counters();
    for transfer in old_transfers {
        ledger.create_transfer(transfer);
        let read_bytes = ledger.store.take_counters().read_bytes;
        assert!((1..2 * 4_096 + 1_024).contains(&read_bytes), "{read_bytes} bytes");
    }
}

#[test]
fn small_requests_with_late_ids_read_each_chunk_a_few_times() {
    let rng = &mut SmallRng::seed_from_u64(7);
    let mut ledger = TestLedger::new().with_id_cache_size(0);
    let mut stored = Vec::new();
    for _ in 0..10 {
        ledger.now_ms += 1_000;
        let batch: Vec<_> =
            (0..MAX_BATCH_SIZE).map(|_| build_transfer(ledger.now_ms, rng.random())).collect();
        ledger.create_transfers(&batch);
        stored.extend(batch);
    }
    // The ids are evicted at first, and then precede a restore. The later checkpoints merge runs.
    for round in 0..6 {
        ledger.take_checkpoint();
        if round == 1 {
            ledger.restore_checkpoint();
        }
        ledger.store.take_counters();
        for _ in 0..1_000 {
            let late = build_transfer(ledger.now_ms - rng.random_range(0..9_000), rng.random());
            let results = ledger.create_transfers(&[late, *stored.choose(rng).unwrap()]);
            assert_eq!(results, [TransferResult::Ok, TransferResult::Exists]);
        }
        let read_call_count = ledger.store.take_counters().read_call_count;
        assert!((1..100).contains(&read_call_count), "{read_call_count} calls in round {round}");
    }
}

#[test]
fn prefetched_ids_cost_no_read_and_keep_their_answers() {
    use TransferResult::{Exists, Ok};
    let mut ledger = TestLedger::new().with_id_cache_size(0);
    let [old, new, unused] = [3, 2, 1].map(|suffix| build_transfer(START_MS, suffix));
    ledger.create_transfer(old);
    ledger.take_checkpoint();
    for batch in [&[old, new][..], &[old, new, unused]] {
        ledger.defer_prefetch(batch).unwrap()();
    }
    assert!(ledger.store.take_counters().read_call_count > 0);
    assert_eq!(ledger.create_transfers(&[old, new]), [Exists, Ok]);
    assert_eq!(ledger.store.take_counters().read_call_count, 0);
    ledger.take_checkpoint();
    assert_eq!(ledger.create_transfers(&[old, new, unused]), [Exists, Exists, Ok]);
}

#[test]
fn ids_of_one_millisecond_are_remembered_across_many_checkpoints() {
    let mut ledger = TestLedger::new();
    let transfers: Vec<_> = (0..12).map(|suffix| build_transfer(START_MS, suffix)).collect();
    for count in 1..=transfers.len() {
        let batch: Vec<_> = transfers[..count].iter().rev().copied().collect();
        let mut expected = vec![TransferResult::Exists; count];
        expected[0] = TransferResult::Ok;
        assert_eq!(ledger.create_transfers(&batch), expected);
        ledger.take_checkpoint();
    }
}

#[test]
fn sparse_history_takes_few_chunks() {
    let rng = &mut SmallRng::seed_from_u64(5);
    let mut ledger = TestLedger::new().with_id_cache_size(0);
    let mut transfers = Vec::new();
    for _ in 0..10 {
        let build_scattered =
            |_| build_transfer(START_MS - rng.random_range(0..20 * HOUR_MS), rng.random());
        let batch: Vec<_> = (0..6_250).map(build_scattered).collect();
        ledger.create_transfers(&batch);
        ledger.take_checkpoint();
        let chunk_count = ledger.checkpoint.iter_chunks(0..=u128::MAX).count();
        assert!(
            chunk_count <= if transfers.is_empty() { 150 } else { 500 },
            "{chunk_count} chunks"
        );
        transfers.extend(batch);
    }
    for batch in transfers.chunks(MAX_BATCH_SIZE) {
        assert_eq!(ledger.create_transfers(batch), vec![TransferResult::Exists; batch.len()]);
    }
}

/// Returns the bytes written by each of 20 checkpoints of 1,000 transfers, `interval_ms` apart.
fn measure_small_checkpoints(interval_ms: u64) -> Vec<usize> {
    let rng = &mut SmallRng::seed_from_u64(3);
    let account_count = 600_000;
    let mut ledger = TestLedger::new();
    create_numbered_accounts(&mut ledger, account_count);
    for _ in 0..50 {
        ledger.create_transfers(&generate_transfers(rng, START_MS, account_count, MAX_BATCH_SIZE));
    }
    ledger.take_checkpoint();
    assert!(ledger.store.take_counters().written_bytes > 8 << 20);
    let measure_checkpoint = |_| {
        ledger.now_ms += interval_ms;
        ledger.create_transfers(&generate_transfers(rng, ledger.now_ms, account_count, 1_000));
        ledger.take_checkpoint();
        ledger.store.take_counters().written_bytes
    };
    (0..20).map(measure_checkpoint).collect()
}

#[test]
fn checkpoint_size_follows_the_changes_and_not_the_account_count() {
    // The ids of each checkpoint are in another group of the sparse tier, so none are merged.
    let sizes = measure_small_checkpoints(128 * PERIOD_MS);
    assert!(sizes.iter().all(|&size| size < 200 << 10), "{sizes:?}");

    // Within one group, a merge may also rewrite the 1,000 ids of each earlier checkpoint.
    let sizes = measure_small_checkpoints(PERIOD_MS);
    for (index, &size) in sizes.iter().enumerate() {
        assert!(size < (200 << 10) + index * 24_000, "checkpoint {index} of {sizes:?}");
    }
    assert!(sizes.iter().sum::<usize>() < 20 * (128 << 10), "{sizes:?}");
}

#[test]
fn expired_ids_are_released_also_when_a_later_period_takes_their_slot() {
    let rng = &mut SmallRng::seed_from_u64(4);
    for step_ms in [DAY_MS + PERIOD_MS, RING_MS, 3 * RING_MS] {
        let mut ledger = TestLedger::new().with_id_cache_size(0);
        create_numbered_accounts(&mut ledger, 1_000);
        for round in 0..5 {
            ledger.now_ms += step_ms;
            let mut transfers = generate_transfers(rng, ledger.now_ms, 1_000, MAX_BATCH_SIZE);
            transfers[0] = build_transfer(ledger.now_ms, 0);
            assert_eq!(ledger.create_transfers(&transfers)[0], TransferResult::Ok, "round {round}");
            for _ in 0..4 {
                ledger.create_transfer(build_transfer(ledger.now_ms, rng.random()));
                ledger.take_checkpoint();
            }
            assert_eq!(ledger.create_transfer(transfers[0]), TransferResult::Exists);
            assert!(ledger.store.count_resident_bytes() < 30 * MAX_BATCH_SIZE);
        }
    }
}

#[test]
fn restore_adopts_the_limits_of_the_checkpoint() {
    let mut ledger = TestLedger::with_limits(LedgerLimits { max_account_count: 2, id_budget: 1 });
    create_numbered_accounts(&mut ledger, 2);
    ledger.create_transfer(build_transfer(START_MS, 0));
    ledger.take_checkpoint();
    ledger.ledger = Ledger::new().unwrap();
    ledger.restore_checkpoint();
    assert_eq!(ledger.create_accounts(&[build_account(3)]), [AccountResult::AccountLimitReached]);
    assert_eq!(ledger.create_transfer(build_transfer(START_MS, 1)), TransferResult::IdOutOfWindow);
}

#[test]
fn snapshot_that_outlives_a_restore_does_not_affect_the_ledger() {
    let mut ledger = TestLedger::new();
    ledger.take_checkpoint();
    let mut roots = Vec::new();
    let mut snapshots = Vec::new();
    for _ in 0..2 {
        ledger.restore_checkpoint();
        ledger.op = OpNumber(1);
        ledger.create_accounts(&[build_account(3)]);
        ledger.create_transfer(build_transfer(START_MS, 0));
        snapshots.push(ledger.ledger.capture());
    }
    for mut snapshot in snapshots {
        let mut writer = CheckpointWriter::new(&ledger.checkpoint);
        snapshot.write_to(&mut writer).unwrap();
        roots.push(writer.finish_checkpoint().unwrap().1);
    }
    assert_eq!(roots[0], roots[1]);
}

#[test]
fn snapshot_and_restore_pin_every_chunk_except_the_indexes() {
    let mut ledger = TestLedger::new();
    ledger.create_transfer(build_transfer(START_MS, 0));
    ledger.take_checkpoint();
    let written = std::mem::take(&mut *ledger.store.pinned_chunks.lock().unwrap());
    let chunks = ledger.checkpoint.get_manifest().iter_chunks();
    assert_eq!(
        chunks.filter(|id| !written.contains(id)).count(),
        1 + usize::from(ledger.format >= 6)
    );

    ledger.restore_checkpoint();

    let restored = ledger.store.pinned_chunks.lock().unwrap();
    assert_eq!(restored.intersection(&written).count(), 3, "expected the value, fields and totals");
}

#[test]
fn chunk_with_an_invalid_format_is_a_fatal_error() {
    let mut ledger = TestLedger::new();
    let transfer = build_transfer(START_MS, 0);
    ledger.create_transfer(transfer);
    ledger.take_checkpoint();
    let query = encode_request(Operation::LookupTransfers, &[transfer.id]);
    let keys: Vec<_> = ledger.checkpoint.iter_chunks(0..=u128::MAX).collect();
    assert_eq!(
        keys.len(),
        3 + usize::from(ledger.format >= 6),
        "expected one chunk each of fields, totals and the indexes"
    );
    let ops = fernhollow::wire::history::ExportRange { first_op: 1, last_op: u64::MAX };
    let search = fernhollow::wire::accounts::AccountSearch {
        account_id: 1,
        ops,
        min_count: 1,
        is_descending: 0,
    };
    let search = encode_request(Operation::ListAccountTransfers, &[search]);
    for (key, size) in keys {
        let mut writer = CheckpointWriter::new(&ledger.checkpoint);
        writer.write_chunk(key, &vec![0xff; size]).unwrap();
        let (checkpoint, _) = writer.finish_checkpoint().unwrap();
        let result = (ledger.ledger.restore(&checkpoint))
            .and_then(|()| answer_query(&mut ledger.ledger, &query, &checkpoint))
            .and_then(|_| answer_query(&mut ledger.ledger, &search, &checkpoint).map(drop));
        assert!(matches!(result, Err(CheckpointError::Fatal(_))), "key {key:#x}: {result:?}");
    }
}

#[test]
fn chunk_of_a_wrapper_is_kept_or_fails_its_checkpoint() {
    let offsets = [0, 1 << 92, 1 << 109, 1 << 122, 1 << 123, (1 << 124) - 1];
    for key in (0..16).flat_map(|kind| offsets.map(|offset| kind << 124 | offset)) {
        let mut ledger = TestLedger::new();
        let mut writer = CheckpointWriter::new(&ledger.checkpoint);
        writer.set_format(ledger.format);
        ledger.ledger.capture().write_to(&mut writer).unwrap();
        writer.write_chunk(key, b"setting").unwrap();
        ledger.checkpoint = match writer.finish_checkpoint() {
            Ok((checkpoint, _)) => checkpoint,
            Err(error) => {
                assert!(error.to_string().contains(&format!("{key:#x}")), "{error}");
                assert!(key >= 1 << 124 && key != u128::MAX, "key {key:#x} is refused");
                continue;
            }
        };
        ledger.ledger.finish_checkpoint();
        for _ in 0..3 {
            ledger.restore_checkpoint();
            ledger.now_ms += 2 * DAY_MS;
            let transfer = build_transfer(ledger.now_ms, 0);
            assert_eq!(ledger.create_transfer(transfer), TransferResult::Ok);
            ledger.take_checkpoint();
            assert_eq!(ledger.checkpoint.read_chunk(key), Ok("setting".into()), "key {key:#x}");
        }
    }
}
