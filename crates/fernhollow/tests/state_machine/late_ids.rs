//! New ids cost no read, whatever their order, and stored ids are found whatever the filter covers.

use fernhollow::TransferResult::{Exists, Ok};
use fernhollow::{Transfer, get_id_time_ms};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::fixture::{DAY_MS, PERIOD_MS, TestLedger, build_transfer};

const HOUR_MS: u64 = 3_600_000;

fn generate_late_transfers(
    rng: &mut SmallRng,
    now_ms: u64,
    max_delay_ms: u64,
    count: usize,
) -> Vec<Transfer> {
    let mut generate_transfer =
        || build_transfer(now_ms - rng.random_range(0..=max_delay_ms), rng.random());
    std::iter::repeat_with(&mut generate_transfer).take(count).collect()
}

/// Submits new `transfers`, and returns the calls that read the store.
fn count_reads_of_new(ledger: &mut TestLedger, transfers: &[Transfer]) -> usize {
    ledger.store.take_counters();
    assert_eq!(ledger.create_transfers(transfers), vec![Ok; transfers.len()]);
    ledger.store.take_counters().read_call_count
}

fn assert_all_exist(ledger: &mut TestLedger, transfers: &[Transfer]) {
    for batch in transfers.chunks(8_000) {
        assert_eq!(ledger.create_transfers(batch), vec![Exists; batch.len()]);
    }
}

#[test]
fn new_id_costs_no_read_at_any_delay_also_after_a_restore() {
    for (format, max_delay_ms) in [1, 2].into_iter().flat_map(|format| {
        [2_000, 30_000, 600_000, 20 * HOUR_MS].map(|max_delay_ms| (format, max_delay_ms))
    }) {
        let rng = &mut SmallRng::seed_from_u64(max_delay_ms);
        // A restore reads fewer ids of the first format, because they are larger.
        let cache_size = if format == 1 { 50_000 } else { 10_000 };
        let mut ledger = TestLedger::new().with_id_cache_size(cache_size);
        ledger.format = format;
        let mut transfers = Vec::new();
        for round in 0..24 {
            ledger.now_ms += 500;
            let batch = generate_late_transfers(rng, ledger.now_ms, max_delay_ms, 4_000);
            let read_count = count_reads_of_new(&mut ledger, &batch);
            assert_eq!(read_count, 0, "format {format}, delay {max_delay_ms} ms, round {round}");
            transfers.extend(batch);
            if round % 2 == 1 {
                ledger.take_checkpoint();
            }
            if round % 10 == 9 {
                ledger.restore_checkpoint();
            }
        }
        assert_all_exist(&mut ledger, &transfers);
    }
}

/// The 24 bits of the index on disk would match about 60 of these ids.
#[test]
fn late_ids_of_a_crowded_millisecond_cost_no_read() {
    let rng = &mut SmallRng::seed_from_u64(1);
    let mut ledger = TestLedger::new().with_id_cache_size(10_000);
    let (mut transfers, mut read_count) = (Vec::new(), 0);
    for batch_count in [5, 3] {
        for _ in 0..batch_count {
            let batch = generate_late_transfers(rng, ledger.now_ms, 0, 8_000);
            read_count += count_reads_of_new(&mut ledger, &batch);
            transfers.extend(batch);
        }
        ledger.take_checkpoint();
    }
    assert_eq!(read_count, 0);
    assert_all_exist(&mut ledger, &transfers);
}

/// Stores 2,000 ids in each of 30 consecutive periods, beside a filter for 20,000. Returns those ids.
fn fill_beyond_the_filter(rng: &mut SmallRng) -> (TestLedger, Vec<Transfer>) {
    let (mut ledger, mut transfers) = (TestLedger::new().with_id_cache_size(2_000), Vec::new());
    for _ in 0..30 {
        ledger.now_ms += PERIOD_MS;
        let batch =
            generate_late_transfers(rng, ledger.now_ms + PERIOD_MS - 1, PERIOD_MS - 1, 2_000);
        assert_eq!(count_reads_of_new(&mut ledger, &batch), 0);
        transfers.extend(batch);
        ledger.take_checkpoint();
    }
    (ledger, transfers)
}

/// Returns whether a new id with the time of `stored` costs a read.
fn is_neighbor_read(ledger: &mut TestLedger, rng: &mut SmallRng, stored: &Transfer) -> bool {
    count_reads_of_new(ledger, &[build_transfer(get_id_time_ms(stored.id), rng.random())]) > 0
}

#[test]
fn filter_holds_the_latest_periods_and_grows_while_ids_are_late() {
    let rng = &mut SmallRng::seed_from_u64(2);
    let (mut ledger, transfers) = fill_beyond_the_filter(rng);
    for (period, expected) in [(29, false), (20, false), (19, true)] {
        assert_eq!(is_neighbor_read(&mut ledger, rng, &transfers[period * 2_000]), expected);
    }
    assert!(is_neighbor_read(&mut ledger, rng, &transfers[0]));
    ledger.take_checkpoint();
    assert!(!is_neighbor_read(&mut ledger, rng, &transfers[1]));
    ledger.take_checkpoint();
    ledger.restore_checkpoint();
    assert!(!is_neighbor_read(&mut ledger, rng, &transfers[2]));
    assert_all_exist(&mut ledger, &transfers);
    ledger.take_checkpoint();

    ledger.now_ms += PERIOD_MS;
    ledger.create_transfer(build_transfer(ledger.now_ms, 0));
    ledger.take_checkpoint();
    assert!(is_neighbor_read(&mut ledger, rng, &transfers[3]));
    assert_all_exist(&mut ledger, &transfers);
}

#[test]
fn prefetched_id_executes_once_although_the_filter_grows_before_its_request() {
    let rng = &mut SmallRng::seed_from_u64(3);
    let (mut ledger, transfers) = fill_beyond_the_filter(rng);
    let late = build_transfer(get_id_time_ms(transfers[0].id), 0);
    ledger.defer_prefetch(&[late]).unwrap()();
    assert!(is_neighbor_read(&mut ledger, rng, &transfers[0]));
    ledger.take_checkpoint();
    assert_eq!(count_reads_of_new(&mut ledger, &[late]), 0);
    ledger.create_transfers(&generate_late_transfers(rng, ledger.now_ms, 0, 4_000));
    ledger.take_checkpoint();
    assert_eq!(ledger.create_transfer(late), Exists);
}

#[test]
fn restore_that_cannot_read_a_chunk_of_ids_still_finds_them() {
    let rng = &mut SmallRng::seed_from_u64(4);
    let (ledger, transfers) = fill_beyond_the_filter(rng);
    let mut ledger = ledger.with_id_cache_size(100_000);
    let mut incomplete_count = 0;
    for failed_call in 0..12 {
        ledger.store.set_failure_mask(1 << failed_call);
        ledger.restore_checkpoint();
        ledger.store.set_failure_mask(0);
        incomplete_count += usize::from(is_neighbor_read(&mut ledger, rng, &transfers[0]));
        assert_all_exist(&mut ledger, &transfers);
    }
    assert!(incomplete_count > 0, "no failure hit a chunk of ids");
}

#[test]
fn ids_from_before_a_reset_of_log_time_are_found_when_their_time_returns() {
    let rng = &mut SmallRng::seed_from_u64(5);
    let mut ledger = TestLedger::new().with_id_cache_size(1_000);
    let start_ms = ledger.now_ms;
    ledger.now_ms += DAY_MS / 2;
    let transfers = generate_late_transfers(rng, ledger.now_ms, 30_000, 4_000);
    ledger.create_transfers(&transfers);
    ledger.take_checkpoint();
    for now_ms in [start_ms, start_ms + DAY_MS / 2] {
        ledger.now_ms = now_ms;
        let batch = generate_late_transfers(rng, now_ms - HOUR_MS, 30_000, 2_000);
        assert_eq!(count_reads_of_new(&mut ledger, &batch), 0);
        ledger.take_checkpoint();
    }
    assert_all_exist(&mut ledger, &transfers);
    assert!(!is_neighbor_read(&mut ledger, rng, &transfers[0]));
}

#[test]
fn batch_of_scattered_old_ids_reads_nothing_after_its_job() {
    let mut ledger = TestLedger::new().with_id_cache_size(0);
    let mut scattered_transfers = Vec::new();
    for _ in 0..256 {
        ledger.now_ms += PERIOD_MS;
        let batch = generate_late_transfers(&mut SmallRng::seed_from_u64(1), ledger.now_ms, 0, 500);
        ledger.create_transfers(&batch);
        scattered_transfers.push(batch[0]);
    }
    ledger.take_checkpoint();
    ledger.restore_checkpoint();
    ledger.defer_prefetch(&scattered_transfers).unwrap()();
    assert!(ledger.store.take_counters().read_bytes > 0);

    assert_all_exist(&mut ledger, &scattered_transfers);

    assert_eq!(ledger.store.take_counters().read_bytes, 0);
}

/// The buffers of one call exist together, so its ranges bound the memory of a lookup.
#[test]
fn scattered_stored_ids_are_read_in_bounded_calls() {
    let rng = &mut SmallRng::seed_from_u64(1);
    let mut ledger = TestLedger::new().with_id_cache_size(10_000);
    let mut sample = Vec::new();
    for _ in 0..20 {
        let batch = generate_late_transfers(rng, ledger.now_ms, 20 * HOUR_MS, 8_000);
        ledger.create_transfers(&batch);
        sample.extend(batch.into_iter().step_by(20));
    }
    ledger.take_checkpoint();
    ledger.store.take_counters();

    assert_all_exist(&mut ledger, &sample);

    let range_count = ledger.store.take_counters().max_range_count;
    assert!((1..=520).contains(&range_count), "one call read {range_count} ranges");
}
