//! The history gives the answers that the clients got, at any age and whatever has happened since.

use std::collections::BTreeMap;

use fernhollow::TransferResult::{
    Exists, ExistsWithDifferentFields, IdAlreadyFailed, IdOutOfWindow,
};
use fernhollow::wire::history::HistoryCut;
use fernhollow::wire::{Operation, ReplyError, decode_reply, encode_request};
use fernhollow::{
    Account, ExportedTransfer, Ledger, LedgerLimits, MAX_BATCH_SIZE, Refusal, Transfer,
    TransferResult, TransferState, get_id_time_ms,
};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use vsrlog::chunks::ChunkId;
use vsrlog::{ApplyContext, ClientIdentity, OpNumber, Snapshot, StateMachine, Timestamp};

use crate::checkpoints::{create_numbered_accounts, generate_transfers};
use crate::fixture::{DAY_MS, PERIOD_MS, START_MS, TestLedger, build_account, build_transfer};
use crate::history_reads::Gap;

const YEAR_MS: u64 = 365 * DAY_MS;
const ACCOUNT_COUNT: u128 = 40;

#[derive(Clone, Copy, Default, PartialEq)]
enum DeletionKind {
    Legacy,
    #[default]
    Planned,
    Unplanned,
}

/// What the replies have said.
#[derive(Default)]
struct Model {
    transfers: Vec<ExportedTransfer>,
    indexes: BTreeMap<u128, usize>,
    first_retained_op: u64,
    has_reset_time: bool,
    /// That of the next deletion.
    deletion_kind: DeletionKind,
    has_legacy_deletion: bool,
    has_unplanned_deletion: bool,
}

impl Model {
    /// Executes `batch`, and checks that exactly its new ids in the window are decided.
    fn create_transfers(&mut self, ledger: &mut TestLedger, batch: &[Transfer]) {
        let results = ledger.create_transfers(batch);
        let (op, time) = (ledger.op, ledger.time);
        for (index, (&transfer, result)) in (0..).zip(batch.iter().zip(results)) {
            let first = self.indexes.get(&transfer.id).map(|&index| self.transfers[index]);
            let expected = match first {
                _ if !(time.window_start_ms..=time.window_end_ms)
                    .contains(&get_id_time_ms(transfer.id)) =>
                {
                    IdOutOfWindow
                }
                Some(first) if first.result != Some(TransferResult::Ok) => IdAlreadyFailed,
                Some(first) if first.transfer == transfer => Exists,
                Some(_) => ExistsWithDifferentFields,
                None => {
                    assert!(result.is_remembered(), "op {op}: {result} for {transfer:?}");
                    self.indexes.insert(transfer.id, self.transfers.len());
                    self.transfers.push(ExportedTransfer::new(
                        op,
                        index,
                        time.timestamp_ns,
                        transfer,
                        Some(result),
                    ));
                    continue;
                }
            };
            assert_eq!(result, expected, "op {op}: {transfer:?} after {first:?}");
        }
    }

    fn split_at_op(&self, op: u64) -> (&[ExportedTransfer], &[ExportedTransfer]) {
        self.transfers.split_at(self.transfers.partition_point(|transfer| transfer.op.0 < op))
    }

    fn check_retention(&self, op: u64) -> Result<(), Gap> {
        if op < self.first_retained_op {
            Err(Gap::DeletedBefore(self.first_retained_op))
        } else {
            Ok(())
        }
    }

    fn compute_totals(&self, op: u64, ids: &[u128]) -> Vec<[u128; 2]> {
        let mut totals = BTreeMap::<_, [u128; 2]>::new();
        for ExportedTransfer { transfer, result, .. } in self.split_at_op(op + 1).0 {
            let amount =
                u128::from(transfer.amount) * u128::from(*result == Some(TransferResult::Ok));
            totals.entry(transfer.debit_account_id).or_default()[0] += amount;
            totals.entry(transfer.credit_account_id).or_default()[1] += amount;
        }
        ids.iter().map(|id| totals.get(id).copied().unwrap_or_default()).collect()
    }

    fn has_exact_deleted_times(&self) -> bool {
        !(self.has_unplanned_deletion || self.has_legacy_deletion && self.has_reset_time)
    }

    fn check_reads(&self, ledger: &mut TestLedger, rng: &mut SmallRng) {
        let op = rng.random_range(1..=ledger.op.0);
        let expected = self.check_retention(op).map(|()| self.split_at_op(op).1);
        assert!(
            ledger.export_transfers(op).as_deref().map_err(|gap| *gap) == expected,
            "export from op {op}"
        );

        let ids: Vec<_> = (0..=ACCOUNT_COUNT).chain([1]).collect();
        let expected = self.check_retention(op + 1).map(|()| self.compute_totals(op, &ids));
        assert_eq!(ledger.read_past_totals(op, &ids), expected, "totals at op {op}");

        let last_readable = self.split_at_op(op + 1).0.last();
        if let Some(last) = last_readable.filter(|transfer| transfer.op.0 >= self.first_retained_op)
        {
            assert_eq!(ledger.find_write_time(last.op.0), [last.op.0, last.timestamp_ns]);
        }

        let sample_size = *[1, 20, 300].choose(rng).unwrap();
        let sample: Vec<_> = self.transfers.sample(rng, sample_size).collect();
        for (offset, sample) in
            [0, 1 << 40].into_iter().zip(sample.first().map(|_| [&sample; 2]).into_iter().flatten())
        {
            let ids: Vec<_> = sample.iter().map(|transfer| transfer.transfer.id + offset).collect();
            for (&&transfer, state) in sample.iter().zip(ledger.lookup_transfers(&ids)) {
                match (offset, self.check_retention(transfer.op.0)) {
                    (0, Ok(())) => assert_eq!(state, transfer.into()),
                    (0, Err(_)) => assert_eq!(state, TransferState::Deleted, "{transfer:?}"),
                    _ if self.first_retained_op > 0 && state == TransferState::Deleted => {}
                    _ => assert_eq!(state, TransferState::NotFound),
                }
            }
        }

        if let Some(transfer) = self.transfers.choose(rng) {
            let time_ms = transfer.timestamp_ns / 1_000_000 + rng.random_range(0..2);
            let expected_index = self
                .transfers
                .iter()
                .take_while(|transfer| transfer.timestamp_ns < time_ms * 1_000_000)
                .count();
            let op = ledger.find_op_at_time(time_ms);
            if self
                .transfers
                .get(expected_index)
                .is_some_and(|transfer| transfer.op.0 < self.first_retained_op)
            {
                assert!(op < self.first_retained_op, "op {op} hides deleted transfers");
            } else if op >= self.first_retained_op || self.has_exact_deleted_times() {
                assert_eq!(self.split_at_op(op).0.len(), expected_index, "time {time_ms}");
                assert!(op >= self.first_retained_op);
            }
        }
    }

    fn delete_history(&mut self, ledger: &mut TestLedger, op: u64) {
        let time_ms =
            self.split_at_op(op).0.last().map_or(0, |transfer| transfer.timestamp_ns / 1_000_000);
        match self.deletion_kind {
            DeletionKind::Legacy => ledger.delete_history(op, time_ms).unwrap(),
            DeletionKind::Unplanned => ledger.submit_deletion(op, u64::MAX, 0).unwrap(),
            DeletionKind::Planned => {
                let last = self.split_at_op(op).0.last();
                let has_transfers =
                    last.is_some_and(|transfer| transfer.op.0 >= self.first_retained_op);
                assert_eq!(ledger.delete_before_op(op).has_transfers, u64::from(has_transfers));
            }
        }
        self.has_legacy_deletion |= self.deletion_kind == DeletionKind::Legacy;
        self.has_unplanned_deletion |= self.deletion_kind == DeletionKind::Unplanned;
        self.first_retained_op = self.first_retained_op.max(if op > 1 { op } else { 0 });
    }
}

fn generate_batch(rng: &mut SmallRng, now_ms: u64, model: &Model) -> Vec<Transfer> {
    let size = *[1, 1, 30, 30, 30, 700, 5_000].choose(rng).unwrap();
    let max_age_ms = *[1, 1, 200, 10 * PERIOD_MS, DAY_MS + 100_000].choose(rng).unwrap();
    let (invalid_ratio, lead_ms) =
        (*[0.0, 0.02, 1.0].choose(rng).unwrap(), rng.random_range(0..2) * 60_000);
    let generate_transfer = |_| {
        if let Some(earlier) = model.transfers.choose(rng).filter(|_| rng.random_bool(0.1)) {
            return Transfer {
                code: earlier.transfer.code ^ u16::from(rng.random_bool(0.2)),
                ..earlier.transfer
            };
        }
        let time_ms = now_ms + lead_ms - rng.random_range(0..max_age_ms);
        let mut transfer = generate_transfers(rng, time_ms, ACCOUNT_COUNT, 1)[0];
        transfer.flags = rng.random_bool(0.05).into();
        transfer.amount = rng.random::<u64>() >> *[0, 50, 50, 50].choose(rng).unwrap();
        if rng.random_bool(invalid_ratio) {
            (transfer.debit_account_id, transfer.ledger, transfer.flags) = rng.random();
            transfer.code = rng.random();
        }
        transfer
    };
    (0..size).map(generate_transfer).collect()
}

/// `seed` selects the log, and `replica_seed` what differs between replicas. Returns the manifests.
fn run_random_history(seed: u64, replica_seed: u64) -> Vec<ChunkId> {
    let (rng, replica_rng) =
        (&mut SmallRng::seed_from_u64(seed), &mut SmallRng::seed_from_u64(replica_seed));
    let id_budget = *[8_000, u64::MAX].choose(rng).unwrap();
    let mut ledger = TestLedger::with_limits(LedgerLimits { id_budget, ..LedgerLimits::default() })
        .with_id_cache_size(*[0, 1_000, 100_000].choose(replica_rng).unwrap());
    ledger.history_budget_bytes = *[None, Some(100_000)].choose(rng).unwrap();
    let (may_reset_time, may_delete) = rng.random::<(bool, bool)>();
    let (mut model, mut roots, mut earlier_times_ms) =
        (Model::default(), Vec::new(), vec![START_MS]);
    let mut snapshot: Option<Box<dyn Snapshot>> = None;
    create_numbered_accounts(&mut ledger, ACCOUNT_COUNT / 2);
    for step in 0..150 {
        model.deletion_kind = match seed % 3 {
            _ if seed < 60 => DeletionKind::Legacy,
            1 if step < 75 => DeletionKind::Legacy,
            2 if step % 2 == 0 => DeletionKind::Unplanned,
            _ => DeletionKind::Planned,
        };
        ledger
            .store
            .set_failure_mask(replica_rng.random::<u64>() & replica_rng.random::<u64>() & 0x1084);
        match rng.random_range(0..20) {
            0..4 => {
                earlier_times_ms.push(ledger.now_ms);
                ledger.now_ms += *[
                    1,
                    1,
                    PERIOD_MS,
                    70_000,
                    DAY_MS / 2,
                    DAY_MS + 70_000,
                    32_768 * PERIOD_MS,
                    YEAR_MS,
                ]
                .choose(rng)
                .unwrap();
            }
            4 if may_reset_time => {
                earlier_times_ms.push(ledger.now_ms);
                (ledger.now_ms, model.has_reset_time) =
                    (*earlier_times_ms.choose(rng).unwrap(), true);
            }
            5 if may_delete && rng.random() => {
                let op = rng.random_range(0..=ledger.op.0 + 1);
                model.delete_history(&mut ledger, op);
            }
            6 => {
                let id = rng.random_range(1..=ACCOUNT_COUNT);
                ledger.create_accounts(&[Account { flags: 1, ..build_account(id) }]);
                // A restore from a backup skips ops.
                ledger.op.0 += u64::from(rng.random_bool(0.05)) << 45;
            }
            7..10 => {
                roots.extend(snapshot.take().map(|snapshot| ledger.finish_snapshot(snapshot)));
                snapshot = Some(ledger.ledger.capture());
                if replica_rng.random_bool(0.3) {
                    roots.extend(snapshot.take().map(|snapshot| ledger.finish_snapshot(snapshot)));
                    ledger.restore_checkpoint();
                }
            }
            _ => {
                let batch = generate_batch(rng, ledger.now_ms, &model);
                model.create_transfers(&mut ledger, &batch);
            }
        }
        if replica_rng.random_bool(0.3) {
            roots.extend(snapshot.take().map(|snapshot| ledger.finish_snapshot(snapshot)));
        }
        let released_read_count = ledger.store.take_counters().released_read_count;
        assert!(
            released_read_count == 0
                || model.has_reset_time && ledger.history_budget_bytes.is_none(),
            "op {} needs the archive",
            ledger.op
        );
        if replica_rng.random_bool(0.3) {
            model.check_reads(&mut ledger, replica_rng);
            ledger.store.take_counters();
        }
    }
    roots.extend(snapshot.map(|snapshot| ledger.finish_snapshot(snapshot)));
    roots
}

#[test]
fn history_matches_the_replies_across_checkpoints_restores_deletions_and_steps_of_time() {
    let run_seeds = |first_seed| {
        for seed in (first_seed..120).step_by(4) {
            println!("seed {seed}");
            assert_eq!(run_random_history(seed, 2 * seed), run_random_history(seed, 2 * seed + 1));
        }
    };
    std::thread::scope(|scope| (0..4).for_each(|seed| drop(scope.spawn(move || run_seeds(seed)))));
}

/// Runs `day_count` days with four checkpoints of 10,000 transfers each.
fn run_days(ledger: &mut TestLedger, model: &mut Model, rng: &mut SmallRng, day_count: usize) {
    for _ in 0..4 * day_count {
        for _ in 0..2 {
            ledger.now_ms += DAY_MS / 8;
            let mut batch = generate_transfers(rng, ledger.now_ms, ACCOUNT_COUNT, 4_900);
            batch.extend(generate_transfers(rng, ledger.now_ms - DAY_MS / 3, ACCOUNT_COUNT, 100));
            model.create_transfers(ledger, &batch);
        }
        ledger.take_checkpoint();
    }
}

#[test]
fn no_cost_follows_the_length_of_the_history() {
    let (rng, model) = (&mut SmallRng::seed_from_u64(1), &mut Model::default());
    let mut ledger = TestLedger::new().with_id_cache_size(0);
    create_numbered_accounts(&mut ledger, ACCOUNT_COUNT);
    let [early, late] = [3, 40].map(|day_count| {
        run_days(&mut ledger, model, rng, day_count);
        ledger.store.take_counters();
        run_days(&mut ledger, model, rng, 1);
        let written_bytes = ledger.store.take_counters().written_bytes;
        ledger.restore_checkpoint();
        let restored_bytes = ledger.store.take_counters().read_bytes;
        assert_eq!(ledger.read_past_totals(5, &[1, 2]), Ok(model.compute_totals(5, &[1, 2])));
        let balance_bytes = ledger.store.take_counters().read_bytes;
        let chunk_count = ledger.checkpoint.get_manifest().iter_chunks().count();
        [
            written_bytes,
            restored_bytes,
            balance_bytes,
            chunk_count,
            ledger.store.count_resident_bytes(),
        ]
    });
    assert!(
        early.iter().zip(late).all(|(early, late)| 2 * late < 3 * early),
        "{early:?} became {late:?}"
    );
    assert!(ledger.store.count_stored_bytes() < 26 * model.transfers.len());
    assert!(ledger.export_transfers(1).unwrap() == model.transfers);
}

#[test]
fn deletion_frees_space_once_its_ids_leave_the_window_and_they_never_execute_again() {
    let (rng, model) = (&mut SmallRng::seed_from_u64(2), &mut Model::default());
    let mut ledger = TestLedger::new().with_id_cache_size(0);
    create_numbered_accounts(&mut ledger, ACCOUNT_COUNT);
    run_days(&mut ledger, model, rng, 6);
    let (stored_bytes, deletion_ms) = (ledger.store.count_stored_bytes(), ledger.now_ms);
    let [oldest, latest] =
        [0, model.transfers.len() - 200].map(|index| model.transfers[index].transfer);
    let op = ledger.op.0 + 1;
    model.delete_history(&mut ledger, op);
    ledger.take_checkpoint();
    assert!(ledger.store.count_stored_bytes() < stored_bytes / 3);
    assert_eq!(ledger.create_transfers(&[oldest, latest]), [IdOutOfWindow, Exists]);
    assert_eq!(ledger.lookup_transfers(&[oldest.id, latest.id]), [TransferState::Deleted; 2]);

    for _ in 0..2 {
        ledger.now_ms += 2 * DAY_MS;
        model.create_transfers(&mut ledger, &[build_transfer(deletion_ms, 0)]);
        ledger.take_checkpoint();
    }
    assert!(ledger.store.count_stored_bytes() < stored_bytes / 20);
    ledger.restore_checkpoint();
    ledger.now_ms = deletion_ms;
    assert_eq!(ledger.create_transfer(latest), IdOutOfWindow);
}

#[test]
fn only_an_operator_deletes_history_and_only_of_past_ops() {
    let mut ledger = TestLedger::new();
    ledger.create_transfer(build_transfer(START_MS, 0));
    assert_eq!(ledger.delete_history(4, START_MS), Err(ReplyError::Refused(Refusal::OpOutOfRange)));
    let request = encode_request(
        Operation::DeleteHistory,
        &[HistoryCut { op: 3, timestamp_ns: 0, shortens_window: 0 }],
    );
    let mut context = ApplyContext::new(OpNumber(4), Timestamp(START_MS * 1_000_000));
    context.caller = ClientIdentity::default();
    let refusal = decode_reply::<u8, u8>(&ledger.ledger.apply(&context, &request), 0, Some);
    assert_eq!(refusal, Err(ReplyError::Refused(Refusal::OperatorRequired)));
    assert_eq!(ledger.export_transfers(1).unwrap().len(), 1);
}

#[test]
fn disk_budget_shortens_the_window_but_never_refuses_a_fresh_id() {
    let (rng, model) = (&mut SmallRng::seed_from_u64(3), &mut Model::default());
    let mut ledger = TestLedger::new().with_id_cache_size(0);
    create_numbered_accounts(&mut ledger, ACCOUNT_COUNT);
    for (budget, step_ms) in [(4 << 20, 2_000), (1, 100)] {
        ledger.history_budget_bytes = Some(budget);
        for round in 0..200 {
            ledger.now_ms += step_ms;
            let batch = generate_transfers(rng, ledger.now_ms - 10_000, ACCOUNT_COUNT, 5_000);
            model.create_transfers(&mut ledger, &batch);
            assert!(ledger.time.window_start_ms <= ledger.now_ms - 10_000);
            if round % 4 == 0 {
                ledger.take_checkpoint();
            }
        }
        if budget > 1 {
            assert!(ledger.store.count_resident_bytes() < budget as usize);
            assert!(ledger.store.count_stored_bytes() > 4 * budget as usize);
        }
    }
    model.check_reads(&mut ledger, rng);
}

#[test]
fn time_search_omits_no_later_transfer_before_a_reset_of_log_time() {
    let mut ledger = TestLedger::new();
    let times_ms = [0, 10, YEAR_MS, YEAR_MS + 10, 30, 40, 50].map(|offset_ms| START_MS + offset_ms);
    for time_ms in times_ms {
        ledger.now_ms = time_ms;
        assert_eq!(ledger.create_transfer(build_transfer(time_ms, 0)), TransferResult::Ok);
    }
    for _ in 0..2 {
        let ops = [0, 5, 20, 30, 35, 60, YEAR_MS + 5, YEAR_MS + 11]
            .map(|offset_ms| ledger.find_op_at_time(START_MS + offset_ms));
        assert_eq!(ops, [2, 3, 4, 4, 4, 4, 5, 9]);
        ledger.take_checkpoint();
    }
}

#[test]
fn time_boundary_follows_the_ops_before_a_reset_of_log_time() {
    let mut ledger = TestLedger::new();
    // These are the ops 2 to 9.
    for offset_ms in [0, 10, YEAR_MS, 30, 40, 50, YEAR_MS + 1, 70] {
        ledger.now_ms = START_MS + offset_ms;
        assert_eq!(ledger.create_transfer(build_transfer(ledger.now_ms, 0)), TransferResult::Ok);
    }
    let find_boundaries = |ledger: &mut TestLedger| {
        [5, 20, 30, 35, 45, 60, 70, 71]
            .map(|offset_ms| ledger.find_time_boundary(START_MS + offset_ms))
    };
    for _ in 0..2 {
        assert_eq!(find_boundaries(&mut ledger), [3, 4, 5, 6, 7, 8, 9, 10]);
        ledger.take_checkpoint();
    }
    ledger.delete_before_op(5);
    assert_eq!(find_boundaries(&mut ledger)[..7], [1, 1, 5, 6, 7, 8, 9]);
    ledger.delete_before_op(7);
    assert_eq!(find_boundaries(&mut ledger)[..7], [1, 1, 1, 1, 7, 8, 9]);
}

#[test]
fn time_boundary_after_a_deletion_ignores_deleted_transfers_from_before_a_reset() {
    let mut ledger = TestLedger::new();
    ledger.version = 2;
    // These are the ops 2 to 5.
    for offset_ms in [YEAR_MS, 10, 20, 40] {
        ledger.now_ms = START_MS + offset_ms;
        assert_eq!(ledger.create_transfer(build_transfer(ledger.now_ms, 0)), TransferResult::Ok);
    }
    ledger.delete_before_op(3);
    ledger.delete_before_time(START_MS + 30).unwrap();
    for _ in 0..2 {
        let ops = [15, 20, 30, 40].map(|offset_ms| ledger.find_time_boundary(START_MS + offset_ms));
        assert_eq!(ops, [1, 1, 5, 5]);
        ledger.take_checkpoint();
        ledger.restore_checkpoint();
    }

    ledger.now_ms = START_MS + 50;
    ledger.delete_before_op(6);
    ledger.now_ms = START_MS + 70;
    assert_eq!(ledger.create_transfer(build_transfer(ledger.now_ms, 0)), TransferResult::Ok);
    let ops = [30, 40, 60].map(|offset_ms| ledger.find_time_boundary(START_MS + offset_ms));
    assert_eq!(ops, [1, 1, ledger.op.0]);
}

/// Returns a ledger whose op 2 is a transfer a year ahead, and whose ops 3 and 4 are transfers after a reset, at 10 and 20 ms.
fn create_ledger_after_reset(version: u32) -> TestLedger {
    let mut ledger = TestLedger::new();
    ledger.version = version;
    for offset_ms in [YEAR_MS, 10, 20] {
        ledger.now_ms = START_MS + offset_ms;
        assert_eq!(ledger.create_transfer(build_transfer(ledger.now_ms, 0)), TransferResult::Ok);
    }
    ledger
}

#[test]
fn time_boundary_after_the_last_deleted_write_is_the_first_kept_transfer() {
    for version in [1, 2] {
        let mut ledger = create_ledger_after_reset(version);
        ledger.now_ms = START_MS + 40;
        assert_eq!(ledger.create_transfer(build_transfer(ledger.now_ms, 0)), TransferResult::Ok);
        ledger.delete_before_op(5);
        ledger.delete_before_time(START_MS + 30).unwrap();
        // The last checkpoints free the deleted records.
        for delay_ms in [0, 2 * YEAR_MS, 0, 0] {
            let ops = [15, 20, 21, 30, 40]
                .map(|offset_ms| ledger.find_time_boundary(START_MS + offset_ms));
            assert_eq!(ops, [1, 1, 5, 5, 5], "version={version}");
            ledger.now_ms += delay_ms;
            ledger.create_transfer(build_transfer(ledger.now_ms, ledger.op.0.into()));
            ledger.take_checkpoint();
            ledger.restore_checkpoint();
        }
    }
}

#[test]
fn last_deleted_transfer_outlives_its_record_and_later_deletions() {
    for is_saved in [false, true] {
        let mut ledger = create_ledger_after_reset(3);
        assert_eq!(ledger.delete_and_store_last_transfer(2).op, 0);
        // The batch spans pages of records.
        let transfers = Vec::from_iter((1..=8_000).map(|id| build_transfer(ledger.now_ms, id)));
        ledger.create_transfers(&transfers);
        let (op, timestamp_ns) = (ledger.op.0, ledger.now_ms * 1_000_000);
        ledger.create_accounts(&[build_account(3)]);
        if is_saved {
            ledger.take_checkpoint();
        }
        let last = ledger.delete_and_store_last_transfer(op + 1);
        assert_eq!((last.op, last.end_index, last.timestamp_ns), (op, 8_000, timestamp_ns));

        ledger.now_ms += 2 * YEAR_MS;
        ledger.create_transfer(build_transfer(ledger.now_ms, 0));
        ledger.take_checkpoint();
        ledger.restore_checkpoint();
        let later = ledger.delete_and_store_last_transfer(op + 2);
        assert_eq!((later.end_op, later.op, later.end_index), (op + 2, op, 8_000));
    }
}

#[test]
fn time_boundary_ignores_a_deleted_write_without_transfers() {
    let mut ledger = create_ledger_after_reset(3);
    ledger.now_ms = START_MS + 40;
    ledger.create_accounts(&[build_account(3)]);
    assert_eq!(ledger.create_transfer(build_transfer(ledger.now_ms, 0)), TransferResult::Ok);
    ledger.delete_and_store_last_transfer(6);
    let ops = [15, 20, 21, 30].map(|offset_ms| ledger.find_time_boundary(START_MS + offset_ms));
    assert_eq!(ops, [1, 1, 6, 6]);
}

/// The accounts are in several groups, whose copies of totals are at different ops.
#[test]
fn past_totals_of_many_accounts_need_at_most_one_round_of_copies() {
    let (rng, model) = (&mut SmallRng::seed_from_u64(4), &mut Model::default());
    let mut ledger = TestLedger::new();
    let ids = [1, 2, 262_144, 262_145, 270_000, 530_000];
    create_numbered_accounts(&mut ledger, 270_000);
    for round in 0..600 {
        if round == 400 {
            create_numbered_accounts(&mut ledger, 530_000);
        }
        ledger.now_ms += 100;
        let mut batch = generate_transfers(rng, ledger.now_ms, 270_000, MAX_BATCH_SIZE);
        batch.iter_mut().zip(ids).for_each(|(transfer, id)| transfer.debit_account_id = id);
        let results = ledger.create_transfers(&batch);
        for (transfer, result) in batch.into_iter().zip(results) {
            if ids.contains(&transfer.debit_account_id) || ids.contains(&transfer.credit_account_id)
            {
                model.transfers.push(ExportedTransfer::new(
                    ledger.op,
                    0,
                    0,
                    transfer,
                    Some(result),
                ));
            }
        }
        if round % 20 == 0 {
            ledger.take_checkpoint();
        }
    }
    ledger.ledger = Ledger::new().unwrap();
    let (last_op, stored_bytes) = (ledger.op.0, ledger.store.count_stored_bytes());
    ledger.restore_checkpoint();
    for op in (0..last_op - 20).step_by(37) {
        ledger.store.take_counters();
        assert_eq!(
            ledger.read_past_totals(op, &ids),
            Ok(model.compute_totals(op, &ids)),
            "op {op}"
        );
        let read_bytes = ledger.store.take_counters().read_bytes;
        assert!(read_bytes < stored_bytes / 2, "{read_bytes} of {stored_bytes} bytes for op {op}");
    }
}

/// Their entries have one fingerprint, and fill more than a chunk of the index.
#[test]
fn ids_with_one_hash_are_all_found() {
    let mix_bits = |value: u64| {
        let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        value ^ value >> 31
    };
    let build_colliding = |middle: u64| {
        let low = mix_bits((START_MS + 1) << 16 | middle);
        build_transfer(START_MS + 1, u128::from(middle) << 64 | u128::from(low))
    };
    let mut transfers: Vec<_> = (0..1 << 16).map(build_colliding).collect();
    transfers.extend((0..1_000).map(|suffix| build_transfer(START_MS, suffix)));
    let mut ledger = TestLedger::new().with_id_cache_size(0);
    for expected in [TransferResult::Ok, Exists] {
        for batch in transfers.chunks(MAX_BATCH_SIZE) {
            assert_eq!(ledger.create_transfers(batch), vec![expected; batch.len()]);
        }
        ledger.take_checkpoint();
    }
}

#[test]
fn widest_records_fit_in_a_chunk() {
    let (rng, model) = (&mut SmallRng::seed_from_u64(5), &mut Model::default());
    let mut ledger = TestLedger::new().with_id_cache_size(0);
    for size in std::iter::repeat_n(1, 2_999).chain([MAX_BATCH_SIZE]) {
        (ledger.now_ms, ledger.op.0) = (ledger.now_ms + DAY_MS, ledger.op.0 + (1 << 40));
        let generate_transfer = |_| {
            let id = build_transfer(ledger.now_ms - rng.random_range(0..DAY_MS), rng.random()).id;
            let fields: [[u64; 2]; 7] =
                std::array::from_fn(|index| if index < 4 { rng.random() } else { [0; 2] });
            Transfer { id, ..zerocopy::transmute!(fields) }
        };
        let batch: Vec<_> = (0..size).map(generate_transfer).collect();
        model.create_transfers(&mut ledger, &batch);
    }
    ledger.take_checkpoint();
    assert!(ledger.export_transfers(1).unwrap() == model.transfers);
}
