//! Ids that share their millisecond with many others cost as few reads as those of a clock.

use std::ops::Range;

use fernhollow::TransferResult::{self, Exists, ExistsWithDifferentFields, IdAlreadyFailed, Ok};
use fernhollow::{Transfer, TransferState};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::fixture::{DAY_MS, PERIOD_MS, START_MS, TestLedger, build_state, build_transfer};

const DATE_MS: u64 = START_MS - 3_600_000;

/// The account index follows it.
const LAST_ID_INDEX_KEY: u128 = (15 << 124) - 1;
/// Lower keys are those of the samples of totals, which the fifth format lacks too.
const FIRST_FIELDS_KEY: u128 = 1 << 124;

/// Builds transfers with consecutive suffixes, whose id times cycle through `times_ms`.
fn build_transfers(times_ms: Range<u64>, suffixes: Range<u128>) -> Vec<Transfer> {
    times_ms
        .cycle()
        .zip(suffixes)
        .map(|(time_ms, suffix)| build_transfer(time_ms, suffix))
        .collect()
}

fn build_dated_transfers(suffixes: Range<u128>) -> Vec<Transfer> {
    build_transfers(DATE_MS..DATE_MS + 1, suffixes)
}

/// Asserts that all `transfers` have the `expected` result, and returns the bytes that they read.
fn submit_transfers(
    ledger: &mut TestLedger,
    transfers: &[Transfer],
    expected: TransferResult,
) -> usize {
    ledger.store.take_counters();
    for batch in transfers.chunks(8_000) {
        assert_eq!(
            ledger.create_transfers(batch).into_iter().find(|&result| result != expected),
            None
        );
    }
    ledger.store.take_counters().read_bytes
}

/// With 24 bits of each hash, at least 14 of the last 32,000 ids would match in each case.
#[test]
fn new_ids_cost_no_read_also_after_a_restore() {
    for (times_ms, checkpoint_count, ids_per_checkpoint) in [
        (DATE_MS..DATE_MS + 1, 6, 10_000),
        (DATE_MS..DATE_MS + 1, 100, 100),
        (START_MS..START_MS + 1, 1, 70_000),
        (START_MS - 10..START_MS + 10, 6, 25_000),
    ] {
        let mut ledger = TestLedger::new().with_id_cache_size(20_000);
        ledger.now_ms += if checkpoint_count > 1 { 2_000 } else { 0 };
        let stored_count = (checkpoint_count * ids_per_checkpoint) as u128;
        let stored = build_transfers(times_ms.clone(), 0..stored_count);
        for transfers in stored.chunks(ids_per_checkpoint) {
            assert_eq!(submit_transfers(&mut ledger, transfers, Ok), 0, "{times_ms:?}");
            ledger.take_checkpoint();
        }
        ledger.restore_checkpoint();
        let transfers = build_transfers(times_ms.clone(), stored_count..stored_count + 32_000);
        assert_eq!(submit_transfers(&mut ledger, &transfers, Ok), 0, "{times_ms:?}");
        submit_transfers(&mut ledger, &stored, Exists);
    }
}

/// Runs have room for 40,000 ids. Each new id of an uncovered period would read a page of each of its runs.
#[test]
fn few_new_ids_cost_reads_if_their_millisecond_exceeds_the_size_of_the_filter() {
    let mut ledger = TestLedger::new().with_id_cache_size(1_000);
    let stored = build_dated_transfers(0..80_000);
    for transfers in stored.chunks(8_000) {
        submit_transfers(&mut ledger, transfers, Ok);
        ledger.take_checkpoint();
    }
    for suffixes in [80_000..80_050, 80_050..80_100] {
        // The chunk cache would soon hide the reads, so each id follows a checkpoint, which empties it.
        let has_read = |transfers: &&[Transfer]| {
            ledger.take_checkpoint();
            submit_transfers(&mut ledger, transfers, Ok) > 0
        };
        let reading_count = build_dated_transfers(suffixes).chunks(1).filter(has_read).count();
        assert!(reading_count <= 1, "{reading_count} of 50 new ids cost reads");
        submit_transfers(&mut ledger, &stored, Exists);
        ledger.restore_checkpoint();
    }
}

/// Runs have room for 8,000 ids, and the Bloom filter for 64,000. It is created, extended to earlier dates, rebuilt
/// and replaced by runs, while the dates leave the window.
#[test]
fn stored_ids_are_recognized_while_dates_alternate_and_expire() {
    const HOUR_MS: u64 = 3_600_000;
    for seed in 0..12 {
        let mut random = SmallRng::seed_from_u64(seed);
        let (mut ledger, mut samples) = (TestLedger::new().with_id_cache_size(200), Vec::new());
        for index in 0..40 {
            ledger.now_ms += random.random_range(0..=seed % 4) * HOUR_MS;
            let time_ms = ledger.now_ms - random.random_range(0..8) * HOUR_MS;
            let suffixes = index * 8_000..index * 8_000 + random.random_range(1..8_000);
            let transfers = build_transfers(time_ms..time_ms + 1, suffixes);
            submit_transfers(&mut ledger, &transfers, Ok);
            ledger.take_checkpoint();
            if random.random_ratio(1, 8) {
                ledger.restore_checkpoint();
            }
            samples.extend(transfers.into_iter().step_by(499).map(|transfer| (time_ms, transfer)));
            samples.retain(|(time_ms, _)| time_ms + DAY_MS > ledger.now_ms + HOUR_MS);
            let repeated = Vec::from_iter(samples.iter().map(|&(_, transfer)| transfer));
            submit_transfers(&mut ledger, &repeated, Exists);
        }
    }
}

/// The first checkpoint writes its run to the history at once.
#[test]
fn repeated_batch_reads_little_more_than_its_records() {
    let mut ledger = TestLedger::new();
    let stored = build_dated_transfers(0..1_200_000);
    for transfers in stored.chunks(1_100_000) {
        assert_eq!(submit_transfers(&mut ledger, transfers, Ok), 0);
        ledger.take_checkpoint();
    }
    ledger.restore_checkpoint();
    let read_bytes = submit_transfers(&mut ledger, &stored[500_100..508_100], Exists);
    assert!(read_bytes < 8_000 * 50, "8,000 repeated ids read {read_bytes} bytes");
    submit_transfers(&mut ledger, &Vec::from_iter(stored.into_iter().step_by(499)), Exists);
}

#[test]
fn current_ids_do_not_evict_dated_ids_from_the_filter() {
    let mut ledger = TestLedger::new().with_id_cache_size(2_000);
    submit_transfers(&mut ledger, &build_dated_transfers(0..8_000), Ok);
    for _ in 0..12 {
        ledger.now_ms += PERIOD_MS;
        let transfers = build_transfers(ledger.now_ms - 100..ledger.now_ms, 0..8_000);
        submit_transfers(&mut ledger, &transfers, Ok);
        ledger.take_checkpoint();
    }
    ledger.restore_checkpoint();
    // This reads the nodes of the history's tree.
    submit_transfers(&mut ledger, &build_dated_transfers(8_000..8_001), Ok);
    assert_eq!(submit_transfers(&mut ledger, &build_dated_transfers(8_001..16_000), Ok), 0);
}

/// The first two checkpoints have format 5, so the millisecond has hashes of both widths. Without a cache,
/// the filter covers nothing.
#[test]
fn repeated_id_has_its_first_outcome_and_checkpoints_do_not_depend_on_restores() {
    let mut stored = build_dated_transfers(0..40_000);
    stored.iter_mut().step_by(7).for_each(|transfer| transfer.credit_account_id = 3);
    let roots = [(0, true), (10_000, true), (10_000, false)].map(|(cache_size, restores)| {
        let (mut ledger, mut roots) =
            (TestLedger::new().with_id_cache_size(cache_size), Vec::new());
        for (index, batch) in stored.chunks(5_000).enumerate() {
            ledger.format = if index < 2 { 5 } else { 6 };
            ledger.create_transfers(batch);
            roots.push(ledger.take_checkpoint());
            if restores {
                ledger.restore_checkpoint();
            }
        }
        let last_state = build_state((ledger.op, 4_999), START_MS, stored[39_999], Ok);
        let (mut valid, invalid): (Vec<Transfer>, Vec<_>) =
            stored.iter().partition(|transfer| transfer.credit_account_id == 2);
        for (index, batch) in valid.chunks(1_000).enumerate() {
            ledger.store.set_failure_mask(1 << (index % 5));
            submit_transfers(&mut ledger, batch, Exists);
        }
        submit_transfers(&mut ledger, &invalid, IdAlreadyFailed);
        valid.iter_mut().for_each(|transfer| transfer.amount += 1);
        submit_transfers(&mut ledger, &valid, ExistsWithDifferentFields);

        ledger.now_ms += DAY_MS;
        ledger.create_transfer(build_transfer(ledger.now_ms, 0));
        roots.push(ledger.take_checkpoint());
        assert_eq!(ledger.checkpoint.iter_chunks(12 << 124..=LAST_ID_INDEX_KEY).count(), 0);
        assert_eq!(ledger.lookup_transfer(stored[39_999].id), last_state);
        let unused_id = build_transfer(DATE_MS, 40_000).id;
        assert_eq!(ledger.lookup_transfer(unused_id), TransferState::NotFound);
        roots
    });
    assert!(roots.iter().all(|other| *other == roots[0]));
}

/// A restore moves the boundaries between the pages of records, and so between the spans of one id time.
#[test]
fn hash_width_does_not_depend_on_page_boundaries() {
    for early_count in [1_000, 2_000, 3_000] {
        let [restored_root, continued_root] = [true, false].map(|restores| {
            let mut ledger = TestLedger::new();
            submit_transfers(&mut ledger, &build_dated_transfers(0..1_000), Ok);
            ledger.take_checkpoint();
            if restores {
                ledger.restore_checkpoint();
            }
            for suffixes in [0..early_count, early_count..4_000] {
                let transfers = build_transfers(START_MS..START_MS + 1, suffixes);
                submit_transfers(&mut ledger, &transfers, Ok);
                ledger.now_ms += 1_000;
            }
            ledger.take_checkpoint()
        });
        assert_eq!(restored_root, continued_root, "early_count {early_count}");
    }
}

#[test]
fn ids_of_a_clock_take_the_same_space_as_in_the_fifth_format() {
    for delays_ms in [10..11, 0..50, 0..30_000] {
        let [fifth_sizes, sixth_sizes] = [5, 6].map(|format| {
            let mut ledger = TestLedger::new();
            ledger.format = format;
            for index in 0..10 {
                ledger.now_ms += 53;
                let times_ms = ledger.now_ms - delays_ms.end..ledger.now_ms - delays_ms.start;
                let transfers = build_transfers(times_ms, index * 8_000..(index + 1) * 8_000);
                submit_transfers(&mut ledger, &transfers, Ok);
            }
            ledger.take_checkpoint();
            // The manifest's root is excluded, because it has digests from format 6 on.
            let history = ledger.checkpoint.get_history();
            let history_chunks =
                history.iter_chunks(FIRST_FIELDS_KEY..=LAST_ID_INDEX_KEY).map(Result::unwrap);
            let sizes = history_chunks.map(|chunk| (chunk.get_key(), chunk.get_size()));
            Vec::from_iter(
                sizes.chain(ledger.checkpoint.iter_chunks(FIRST_FIELDS_KEY..=LAST_ID_INDEX_KEY)),
            )
        });
        assert_eq!(fifth_sizes, sixth_sizes, "delays of {delays_ms:?} ms");
    }
}
