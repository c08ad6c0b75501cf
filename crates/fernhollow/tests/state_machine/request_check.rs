//! The reads of the primary before it orders a batch.

use fernhollow::Transfer;
use fernhollow::TransferResult::{Exists, IdOutOfWindow, Ok};
use fernhollow::wire::encode_transfers;
use vsrlog::{PrefetchJob, StateMachine};

use crate::fixture::{DAY_MS, START_MS, TestLedger, build_transfer};

impl TestLedger {
    /// Returns whether the check of `transfer` fails while no chunk is readable.
    fn check_reads_stored_data(&mut self, transfer: Transfer) -> bool {
        let (context, request) = (self.create_context(), encode_transfers(&[transfer]));
        self.store.set_failure_mask(u64::MAX);
        let result = self.ledger.check_request_data(&context, &request, &self.checkpoint);
        self.store.set_failure_mask(0);
        result.is_err()
    }

    pub(crate) fn defer_prefetch(&mut self, transfers: &[Transfer]) -> Option<PrefetchJob> {
        let (context, request) = (self.create_context(), encode_transfers(transfers));
        self.ledger.defer_prefetch(&context, &request, &self.checkpoint)
    }

    /// Commits a transfer at `now_ms`, and removes all records from memory.
    fn store_transfer_at(&mut self, now_ms: u64) -> Transfer {
        self.now_ms = now_ms;
        let transfer = build_transfer(now_ms, 0);
        assert_eq!(self.create_transfer(transfer), Ok);
        self.take_checkpoint();
        self.restore_checkpoint();
        transfer
    }
}

#[test]
fn only_the_job_of_a_repeated_batch_reads_the_store() {
    let mut ledger = TestLedger::new().with_id_cache_size(0);
    let transfers: Vec<_> = (0..8_000).map(|suffix| build_transfer(START_MS, suffix)).collect();
    assert!(ledger.defer_prefetch(&transfers).is_none());
    ledger.create_transfers(&transfers);
    ledger.take_checkpoint();

    for is_primary in [true, false] {
        ledger.store.take_counters();
        let job = ledger.defer_prefetch(&transfers).unwrap();
        assert_eq!(ledger.store.take_counters().read_call_count, 0);
        std::thread::spawn(job).join().unwrap();
        assert!(ledger.store.take_counters().read_call_count > 0);

        assert!(ledger.defer_prefetch(&transfers).is_none());
        let (context, request) = (ledger.create_context(), encode_transfers(&transfers));
        if is_primary {
            ledger.ledger.check_request_data(&context, &request, &ledger.checkpoint).unwrap();
        }
        assert_eq!(ledger.create_transfers(&transfers), [Exists; 8_000]);
        assert_eq!(ledger.store.take_counters().read_call_count, 0);
        ledger.restore_checkpoint();
    }
}

#[test]
fn loaded_records_outlast_other_requests_checkpoints_and_the_cache() {
    let mut ledger = TestLedger::new().with_id_cache_size(4_000);
    let transfers: Vec<_> = (0..16_000).map(|suffix| build_transfer(START_MS, suffix)).collect();
    transfers.chunks(8_000).for_each(|batch| _ = ledger.create_transfers(batch));
    ledger.take_checkpoint();
    // They overlap, end with cached records, and the last one is submitted twice.
    let mut batches: Vec<_> =
        (0..10).map(|index| &transfers[7_000 + 100 * index..][..8_000]).collect();
    batches.push(batches[9]);
    let jobs: Vec<_> = batches.iter().map(|batch| ledger.defer_prefetch(batch).unwrap()).collect();
    jobs.into_iter().for_each(|job| job());

    let later: Vec<_> = (0..8_000).map(|suffix| build_transfer(START_MS + 1, suffix)).collect();
    ledger.create_transfers(&later);
    ledger.take_checkpoint();

    ledger.store.take_counters();
    for batch in batches {
        assert_eq!(ledger.create_transfers(batch), [Exists; 8_000]);
    }
    assert_eq!(ledger.store.take_counters().read_call_count, 0);
}

#[test]
fn batch_reads_no_record_that_was_saved_and_evicted_after_its_job() {
    let mut ledger = TestLedger::new().with_id_cache_size(0);
    let transfers: Vec<_> = (0..200).map(|suffix| build_transfer(START_MS, suffix)).collect();
    ledger.create_transfers(&transfers[..100]);
    ledger.take_checkpoint();
    ledger.create_transfers(&transfers[100..]);
    ledger.defer_prefetch(&transfers).unwrap()();

    ledger.take_checkpoint();

    ledger.store.take_counters();
    assert_eq!(ledger.create_transfers(&transfers), [Exists; 200]);
    assert_eq!(ledger.store.take_counters().read_call_count, 0);
}

#[test]
fn failed_job_leaves_the_read_to_the_request() {
    let mut ledger = TestLedger::new();
    let transfer = ledger.store_transfer_at(START_MS);
    ledger.store.set_failure_mask(u64::MAX);
    ledger.defer_prefetch(&[transfer]).unwrap()();

    assert!(ledger.check_reads_stored_data(transfer));
    assert_eq!(ledger.create_transfer(transfer), Exists);
}

/// Without a filter, a job reads the new id too, and finds that the checkpoint lacks it.
#[test]
fn job_hides_no_record_of_a_later_checkpoint() {
    for runs_before_checkpoint in [true, false] {
        let mut ledger = TestLedger::new().with_id_cache_size(0);
        ledger.store_transfer_at(START_MS);
        let transfer = build_transfer(START_MS, 1);
        let mut job = Some(ledger.defer_prefetch(&[transfer]).unwrap());
        assert_eq!(ledger.create_transfer(transfer), Ok);

        job.take_if(|_| runs_before_checkpoint).into_iter().for_each(|job| job());
        ledger.take_checkpoint();
        job.into_iter().for_each(|job| job());

        assert_eq!(ledger.create_transfer(transfer), Exists);
    }
}

#[test]
fn check_reads_an_id_to_which_a_reset_of_log_time_returns_the_window() {
    let mut ledger = TestLedger::new();
    let transfer = ledger.store_transfer_at(START_MS);
    ledger.store_transfer_at(START_MS + 2 * DAY_MS);
    assert!(!ledger.check_reads_stored_data(transfer));

    ledger.now_ms = START_MS + 1_000;

    assert!(ledger.check_reads_stored_data(transfer));
    assert_eq!(ledger.create_transfer(transfer), Exists);
}

#[test]
fn check_reads_an_id_that_the_window_reaches_before_its_batch_is_ordered() {
    for history_budget_bytes in [None, Some(1 << 20)] {
        let mut ledger = TestLedger::new();
        ledger.history_budget_bytes = history_budget_bytes;
        let transfer = ledger.store_transfer_at(START_MS + 64_000);
        ledger.store_transfer_at(START_MS);

        assert!(ledger.check_reads_stored_data(transfer));

        ledger.now_ms += 4_000;
        assert_eq!(ledger.create_transfer(transfer), Exists);
    }
}

#[test]
fn check_reads_no_archived_id_after_a_reset_of_log_time() {
    let mut ledger = TestLedger::new();
    ledger.history_budget_bytes = Some(1 << 20);
    let transfer = ledger.store_transfer_at(START_MS);
    ledger.store_transfer_at(START_MS + 2 * DAY_MS);

    ledger.now_ms = START_MS + 10_000;

    assert!(!ledger.check_reads_stored_data(transfer));
    assert_eq!(ledger.create_transfer(transfer), IdOutOfWindow);
}

/// Every replica must be able to replay an entry that the primary has ordered without a read.
#[test]
fn replay_of_an_id_below_the_window_needs_no_stored_data() {
    let mut ledger = TestLedger::new();
    let transfer = build_transfer(START_MS, 0);
    assert_eq!(ledger.create_transfer(transfer), Ok);
    ledger.now_ms += 2 * DAY_MS;
    assert_eq!(ledger.create_transfer(build_transfer(ledger.now_ms, 0)), Ok);
    ledger.take_checkpoint();
    assert!(!ledger.check_reads_stored_data(transfer));
    ledger.restore_checkpoint();
    ledger.store.set_failure_mask(u64::MAX);

    let (context, request) = (ledger.create_context(), encode_transfers(&[transfer]));
    let result = ledger.ledger.prefetch_request(&context, &request, &ledger.checkpoint);

    assert!(result.is_ok(), "the replay waits for a chunk: {result:?}");
}

#[test]
fn repetition_with_intact_blocks_does_not_depend_on_a_lost_block_of_the_same_chunk() {
    let mut ledger = TestLedger::new().with_id_cache_size(0);
    let transfers: Vec<_> = (0..8_000).map(|suffix| build_transfer(START_MS, suffix)).collect();
    ledger.create_transfers(&transfers);
    ledger.take_checkpoint();
    ledger.restore_checkpoint();
    let segment = ledger.checkpoint.get_history().get_last_segment().unwrap().to_chunk_id();
    ledger.store.set_lost_byte(segment, segment.size as usize * 2 / 5);
    let context = ledger.create_context();
    let prefetch_transfers = |ledger: &mut TestLedger, transfers: &[Transfer]| {
        ledger.store.take_counters();
        let request = encode_transfers(transfers);
        let result = ledger.ledger.prefetch_request(&context, &request, &ledger.checkpoint);
        result.map(|()| ledger.store.take_counters().read_call_count)
    };

    let read_counts: Result<Vec<_>, _> =
        (0..20).map(|_| prefetch_transfers(&mut ledger, &transfers[..1])).collect();

    let read_counts = read_counts.expect("transfers[0] does not need the lost block");
    // The lost block is in the index, of which a lookup reads the directory and one page.
    assert_eq!(read_counts.last(), Some(&2), "the failed load is repeated: {read_counts:?}");
    assert_eq!(ledger.create_transfer(transfers[0]), Exists);
    assert!(prefetch_transfers(&mut ledger, &transfers).is_err(), "no id needs the lost block");
}

#[test]
fn job_hides_no_record_that_another_request_has_created() {
    let mut ledger = TestLedger::new().with_id_cache_size(0);
    ledger.store_transfer_at(START_MS);
    let [transfer, other] = [1, 2].map(|suffix| build_transfer(START_MS, suffix));
    ledger.defer_prefetch(&[transfer]).unwrap()();
    assert_eq!(ledger.create_transfers(&[transfer, other]), [Ok; 2]);

    ledger.take_checkpoint();

    assert_eq!(ledger.create_transfer(transfer), Exists);
}
