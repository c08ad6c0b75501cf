//! Compares a ledger whose stages run on their threads with one that never uses those, and with the reference ledger.

use std::time::Duration;

use fernhollow::wire::{Operation, decode_result_range, encode_request, encode_transfers};
use fernhollow::{Account, AccountUpdate, LedgerLimits, Transfer};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use vsrlog::{Prepared, Snapshot, StateMachine};
use vsrlog_harness::records::{AccountControls, Batch, Caller};
use vsrlog_harness::verifier::ReferenceLedger;

use crate::conversion::{export_account, export_account_state, export_summary, export_transfer};
use crate::fixture::{TestLedger, build_account, build_transfer};

/// Only the accounts up to this id get controls, so that most batches have none and wait for no stage.
const CONTROLLED_ACCOUNT_COUNT: u128 = 8;

/// What the transfers of a batch can be, beside plain.
#[derive(Clone, Copy, PartialEq)]
enum Feature {
    Holds,
    References,
    Chains,
    LargeAmounts,
    InvalidFields,
    LateIds,
    Balancing,
    RepeatedIds,
    ControlledAccounts,
}

struct Model {
    /// The serial ledger, and the staged one.
    replicas: [TestLedger; 2],
    /// While it exists, the staged ledger has a waiting request.
    waiting_request: Option<Prepared>,
    snapshots: Option<[Box<dyn Snapshot>; 2]>,
    reference: ReferenceLedger,
    rng: SmallRng,
    account_count: u128,
    submitted: Vec<Transfer>,
    hold_ids: Vec<u128>,
}

impl Model {
    fn new(seed: u64) -> Self {
        let create_ledger =
            |size| TestLedger::with_limits(LedgerLimits::default()).with_id_cache_size(size);
        let mut reference = ReferenceLedger::default();
        reference.set_caller(Caller::BeforeThirdVersion);
        Self {
            replicas: [1_000_000, 5_000].map(create_ledger),
            waiting_request: None,
            snapshots: None,
            reference,
            rng: SmallRng::seed_from_u64(seed),
            account_count: 0,
            submitted: Vec::new(),
            hold_ids: vec![1],
        }
    }

    fn sample_item<T: Copy>(&mut self, items: &[T]) -> T {
        *items.choose(&mut self.rng).unwrap()
    }

    fn get_timestamp_ns(&self) -> u64 {
        self.replicas[0].now_ms * 1_000_000
    }

    /// Returns the result codes.
    fn apply_request(&mut self, request: &[u8], item_count: usize) -> Vec<u8> {
        let [reply, staged_reply] =
            self.replicas.each_mut().map(|ledger| ledger.apply_request(request));
        assert!(reply == staged_reply, "the replies to op {} differ", self.replicas[0].op);
        decode_result_range(&reply, item_count, 0..item_count, Some).unwrap().1.0
    }

    fn apply_batch(&mut self, request: &[u8], batch: &Batch, item_count: usize) {
        let (codes, mut expected) = (self.apply_request(request, item_count), Vec::new());
        self.reference.apply_batch(batch, self.get_timestamp_ns(), &mut expected);
        assert!(codes == expected, "op {} differs from the reference", self.replicas[0].op);
    }

    fn create_accounts(&mut self) {
        let ids = self.account_count + 1..=self.account_count + 100;
        let accounts = Vec::from_iter(ids.map(|id| Account {
            flags: self.sample_item(&[
                0,
                0,
                0,
                0,
                0,
                1,
                1,
                Account::CREDITS_MUST_NOT_EXCEED_DEBITS,
            ]),
            ..build_account(id)
        }));
        self.account_count += 100;
        let batch = Batch::Accounts(accounts.iter().map(export_account).collect());
        self.apply_batch(&encode_request(Operation::CreateAccounts, &accounts), &batch, 100);
    }

    fn update_account(&mut self) {
        let id = self.rng.random_range(1..=CONTROLLED_ACCOUNT_COUNT);
        let version = self.reference.lookup_account(id).unwrap().controls.version;
        let (overdraft_limit, flags) =
            self.sample_item(&[(0, 0), (500, 0), (0, 1), (0, 2), (0, 4)]);
        let update = AccountUpdate { id, overdraft_limit, expected_version: version, flags };
        let codes = self.apply_request(&encode_request(Operation::UpdateAccounts, &[update]), 1);
        let controls = AccountControls { overdraft_limit, version, flags };
        assert_eq!(codes, [self.reference.update_account(id, controls) as u8]);
    }

    fn sample_transfer(&mut self, features: &[Feature]) -> Transfer {
        let has_controls = features.contains(&Feature::ControlledAccounts);
        let ids = if has_controls { 1 } else { CONTROLLED_ACCOUNT_COUNT + 1 }..=self.account_count;
        let mut transfer = Transfer {
            debit_account_id: self.rng.random_range(ids.clone()),
            credit_account_id: self.rng.random_range(ids),
            amount: self.rng.random_range(1..1_000),
            ..build_transfer(self.replicas[0].now_ms, self.rng.random())
        };
        for &feature in features {
            match feature {
                _ if !self.rng.random_ratio(1, 4) => {}
                Feature::Holds if self.rng.random() => {
                    transfer.flags |= Transfer::PENDING;
                    transfer.timeout_s = self.sample_item(&[0, 1, 5]);
                    self.hold_ids.push(transfer.id);
                }
                Feature::Holds => {
                    let recent_ids = &self.hold_ids[self.hold_ids.len().saturating_sub(500)..];
                    transfer.pending_id = *recent_ids.choose(&mut self.rng).unwrap();
                    (transfer.debit_account_id, transfer.credit_account_id) = (0, 0);
                    (transfer.flags, transfer.amount) = self.sample_item(&[
                        (Transfer::POST_PENDING, Transfer::WHOLE_AMOUNT),
                        (Transfer::POST_PENDING, 100),
                        (Transfer::POST_PENDING | Transfer::KEEP_OPEN, 100),
                        (Transfer::VOID_PENDING, 0),
                    ]);
                }
                Feature::References => {
                    transfer.flags |= Transfer::UNIQUE_REFERENCE;
                    transfer.reference = self.rng.random_range(1..50_000);
                }
                Feature::Chains => transfer.flags |= Transfer::LINKED,
                Feature::LargeAmounts => transfer.amount = u64::MAX >> self.rng.random_range(0..3),
                Feature::InvalidFields => transfer.ledger = 2,
                Feature::LateIds => transfer.id -= self.rng.random_range(0..20_000) << 80,
                Feature::Balancing => {
                    transfer.flags |=
                        self.sample_item(&[Transfer::BALANCING_DEBIT, Transfer::BALANCING_CREDIT]);
                }
                Feature::RepeatedIds => {
                    let recent = &self.submitted[self.submitted.len().saturating_sub(20_000)..];
                    return recent.choose(&mut self.rng).copied().unwrap_or(transfer);
                }
                Feature::ControlledAccounts => {}
            }
        }
        transfer
    }

    fn create_transfers(&mut self) {
        use Feature::*;
        let mut features = vec![Holds, References, Chains, LargeAmounts, InvalidFields, LateIds];
        features.retain(|_| self.rng.random_ratio(1, 3));
        // These complete a stage.
        let rare_features = [Balancing, RepeatedIds, ControlledAccounts];
        features.extend(rare_features.into_iter().filter(|_| self.rng.random_ratio(1, 8)));
        let (start, max_count) = (self.submitted.len(), self.sample_item(&[3, 100, 5_000]));
        for _ in 0..self.rng.random_range(1..=max_count) {
            let transfer = self.sample_transfer(&features);
            self.submitted.push(transfer);
        }
        let transfers = &self.submitted[start..];
        let batch = Batch::Transfers(transfers.iter().map(export_transfer).collect());
        self.apply_batch(&encode_transfers(transfers), &batch, transfers.len());
    }

    fn advance_time(&mut self) {
        let step_ms = self.sample_item(&[1, 1, 20, 1_000]);
        for replica in &mut self.replicas {
            replica.now_ms += step_ms;
            replica.running_time += Duration::from_millis(step_ms);
        }
        self.reference.set_running_time(self.replicas[0].running_time.as_nanos() as u64);
    }

    fn apply_timer(&mut self) {
        let [is_due, is_staged_due] = self.replicas.each_mut().map(TestLedger::apply_due_timer);
        assert_eq!(is_due, is_staged_due);
        if is_due {
            self.reference.apply_timer(self.get_timestamp_ns());
        }
    }

    /// Writes the captured snapshots, or else captures the next ones.
    fn advance_checkpoint(&mut self) {
        let Some([snapshot, staged_snapshot]) = self.snapshots.take() else {
            self.snapshots = Some(self.replicas.each_mut().map(|replica| replica.ledger.capture()));
            return;
        };
        let [ledger, staged_ledger] = &mut self.replicas;
        assert_eq!(
            ledger.finish_snapshot(snapshot),
            staged_ledger.finish_snapshot(staged_snapshot)
        );
    }

    fn finish_checkpoints(&mut self) {
        for _ in 0..2 + usize::from(self.snapshots.is_some()) {
            self.advance_checkpoint();
        }
    }

    fn restart_staged_ledger(&mut self) {
        self.finish_checkpoints();
        self.replicas[1].restore_checkpoint();
        self.waiting_request = None;
    }

    fn compare_accounts(&mut self) {
        let ids = Vec::from_iter(1..=self.account_count);
        let expected = ids.iter().map(|&id| self.reference.lookup_account(id).unwrap());
        let states = self.replicas[1].lookup_accounts(&ids).into_iter().map(export_account_state);
        assert_eq!(Vec::from_iter(states), Vec::from_iter(expected));
    }

    fn compare_summary(&mut self) {
        let summary = self.replicas[1].ledger.get_summary();
        assert_eq!(export_summary(&summary), self.reference.compute_summary());
    }

    fn compare_latest_transfers(&mut self) {
        let ids = Vec::from_iter(self.submitted.iter().rev().take(50).map(|transfer| transfer.id));
        let [states, staged_states] =
            self.replicas.each_mut().map(|ledger| ledger.lookup_transfers(&ids));
        assert_eq!(states, staged_states);
    }

    fn run_step(&mut self) {
        if self.waiting_request.is_none() {
            let transfers = Vec::from_iter((0..100).map(|suffix| build_transfer(0, suffix << 60)));
            let prepared = self.replicas[1].ledger.prepare(&encode_transfers(&transfers).into());
            self.waiting_request = Some(prepared.expect("the request is too small"));
        }
        match self.rng.random_range(0..100) {
            0 => self.create_accounts(),
            1 => self.restart_staged_ledger(),
            2..5 => self.update_account(),
            5..8 => self.advance_checkpoint(),
            8..11 => self.apply_timer(),
            11..14 => self.compare_accounts(),
            14..16 => self.compare_summary(),
            16..18 => self.compare_latest_transfers(),
            18..35 => self.advance_time(),
            _ => self.create_transfers(),
        }
    }
}

#[test]
fn staged_ledger_has_the_replies_reads_and_checkpoints_of_a_serial_one() {
    for seed in 0..8 {
        let mut model = Model::new(seed);
        model.create_accounts();
        model.create_transfers();
        (0..250).for_each(|_| model.run_step());
        model.compare_accounts();
        model.compare_summary();
        model.finish_checkpoints();
    }
}
