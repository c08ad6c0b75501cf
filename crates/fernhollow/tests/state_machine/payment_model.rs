//! Compares holds, references and controls with the reference ledger on random histories, across checkpoints and
//! restores, and checks that the exported amounts explain the totals after every op.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fernhollow::wire::{
    Operation, ReferenceKey, decode_reply, decode_result_range, encode_request, encode_transfers,
};
use fernhollow::{
    Account, AccountResult, AccountState, AccountUpdate, Amounts, ExportedTransfer, Hold,
    LedgerLimits, TableLimits, Transfer, TransferResult,
};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use vsrlog_harness::records::{self, Batch, Caller};
use vsrlog_harness::verifier::ReferenceLedger;

use crate::conversion::{export_account, export_account_state, export_summary, export_transfer};
use crate::fixture::{DAY_MS, TestLedger, build_account, build_transfer};

const ACCOUNT_COUNT: u128 = 12;
const REFERENCE_COUNT: u128 = 30;

/// Two replicas, of which only the second restores its checkpoints, and the reference ledger.
pub(crate) struct Model {
    pub(crate) replicas: [TestLedger; 2],
    reference: ReferenceLedger,
    rng: SmallRng,
    submitted: Vec<Transfer>,
    /// The accounts that exist after each op.
    pub(crate) states_by_op: BTreeMap<u64, Vec<AccountState>>,
    /// The amount in the reply for each successful transfer with a computed amount, by id.
    computed_amounts: BTreeMap<u128, u64>,
    expired_holds: Vec<records::Transfer>,
    /// The results so far, of accounts and of transfers.
    seen_codes: [BTreeSet<u8>; 2],
}

impl Model {
    /// Returns the model after `step_count` random steps.
    pub(crate) fn generate(seed: u64, step_count: usize) -> Self {
        Self::generate_with_upgrades(seed, step_count, [usize::MAX; 2])
    }

    /// Like [`Self::generate`], with versions 2 and 3 of the ledger from the steps with `upgrade_indexes` on.
    fn generate_with_upgrades(seed: u64, step_count: usize, upgrade_indexes: [usize; 2]) -> Self {
        let limits = LedgerLimits::default();
        let mut model = Self {
            replicas: [10_000, 0]
                .map(|size| TestLedger::with_limits(limits).with_id_cache_size(size)),
            reference: ReferenceLedger::default(),
            rng: SmallRng::seed_from_u64(seed),
            submitted: Vec::new(),
            states_by_op: BTreeMap::new(),
            computed_amounts: BTreeMap::new(),
            expired_holds: Vec::new(),
            seen_codes: Default::default(),
        };
        for index in 0..step_count {
            model
                .select_caller(1 + upgrade_indexes.iter().filter(|&&first| index >= first).count());
            match if index < 3 { 0 } else { model.rng.random_range(0..20) } {
                0 => model.create_accounts(),
                1..3 => model.update_accounts(),
                3 => model.set_limits(),
                4..7 => model.advance_time(),
                7..9 => model.apply_timer(),
                9..11 => model.take_checkpoint(),
                _ => model.create_transfers(),
            }
            model.compare_states();
        }
        model
    }

    /// The role of the caller has no effect before version 3.
    fn select_caller(&mut self, version: usize) {
        let is_operator = version == 1 || self.rng.random_ratio(1, 4);
        for replica in &mut self.replicas {
            (replica.version, replica.is_operator) = (version as u32, is_operator);
        }
        self.reference.set_caller(match version {
            ..3 => Caller::BeforeThirdVersion,
            _ if is_operator => Caller::Operator,
            _ => Caller::Client,
        });
    }

    fn sample_item<T: Copy>(&mut self, items: &[T]) -> T {
        *items.choose(&mut self.rng).unwrap()
    }

    fn sample_account_id(&mut self) -> u128 {
        self.rng.random_range(1..=ACCOUNT_COUNT)
    }

    fn get_timestamp_ns(&self) -> u64 {
        self.replicas[0].now_ms * 1_000_000
    }

    /// Returns the result codes and the amounts of a write.
    fn apply_request(&mut self, request: &[u8], item_count: usize) -> (Vec<u8>, Vec<u64>) {
        let [reply, other_reply] =
            self.replicas.each_mut().map(|ledger| ledger.apply_request(request));
        assert_eq!(reply, other_reply);
        decode_result_range(&reply, item_count, 0..item_count, Some).unwrap().1
    }

    fn create_accounts(&mut self) {
        let sample_account = |_| Account {
            flags: self.sample_item(&[0, 0, 0, 1, 1, 1, 1, 2, 3, 4, 5, 8, 9, 16]),
            user_data: self.sample_item(&[0, 0, 0, u64::MAX]),
            ledger: self.sample_item(&[1, 1, 1, 1, 1, 1, 1, 2]),
            ..build_account(self.sample_account_id())
        };
        let accounts: Vec<_> = (0..10).map(sample_account).collect();
        let (codes, _) = self
            .apply_request(&encode_request(Operation::CreateAccounts, &accounts), accounts.len());
        let (batch, mut expected) =
            (Batch::Accounts(accounts.iter().map(export_account).collect()), Vec::new());
        self.reference.apply_batch(&batch, self.get_timestamp_ns(), &mut expected);
        assert_eq!(codes, expected, "{accounts:?}");
        self.seen_codes[0].extend(codes);
    }

    fn update_accounts(&mut self) {
        let (mut updates, mut expected) = (Vec::<AccountUpdate>::new(), Vec::new());
        for _ in 0..4 {
            let id = self.sample_account_id();
            let version = self.reference.lookup_account(id).unwrap_or_default().controls.version;
            let update = AccountUpdate {
                id,
                overdraft_limit: self.sample_item(&[0, 0, 20]),
                expected_version: version.wrapping_sub(self.sample_item(&[0, 0, 0, 1])),
                flags: self.sample_item(&[0, 0, 0, 0, 0, 0, 1, 2, 4, 4, 8, 16]),
            };
            let AccountUpdate { overdraft_limit, expected_version: version, flags, .. } = update;
            let controls = records::AccountControls { overdraft_limit, version, flags };
            expected.push(self.reference.update_account(id, controls) as u8);
            updates.push(update);
        }
        let (codes, _) =
            self.apply_request(&encode_request(Operation::UpdateAccounts, &updates), updates.len());
        assert_eq!(codes, expected, "{updates:?}");
        self.seen_codes[0].extend(codes);
    }

    fn set_limits(&mut self) {
        let (max_hold_count, max_reference_count) =
            (self.sample_item(&[3, 1_000]), self.sample_item(&[5, 1_000]));
        let reference_age_s = self.sample_item(&[2, 10, 100_000]);
        let limits = TableLimits { max_hold_count, max_reference_count, reference_age_s };
        for replica in &mut self.replicas {
            replica.is_operator = true;
            replica.set_table_limits(limits).unwrap();
        }
        self.reference.set_table_limits(records::TableLimits {
            max_hold_count,
            max_reference_count,
            reference_age_s,
        });
    }

    /// A step of a day is a jump of log time, which the running time omits.
    fn advance_time(&mut self) {
        let step_ms = self.sample_item(&[1, 999, 1_000, 1_000, 3_000, 70_000, DAY_MS]);
        for replica in &mut self.replicas {
            replica.now_ms += step_ms;
            replica.running_time += Duration::from_millis(step_ms % DAY_MS);
        }
        self.reference.set_running_time(self.replicas[0].running_time.as_nanos() as u64);
    }

    fn apply_timer(&mut self) {
        let [is_due, is_other_due] = self.replicas.each_mut().map(TestLedger::apply_due_timer);
        assert_eq!(is_due, is_other_due);
        if is_due {
            self.expired_holds.extend(self.reference.apply_timer(self.get_timestamp_ns()));
        }
    }

    fn take_checkpoint(&mut self) {
        let [root, other_root] = self.replicas.each_mut().map(TestLedger::take_checkpoint);
        assert_eq!(root, other_root);
        if self.rng.random() {
            self.replicas[1].restore_checkpoint();
        }
    }

    fn sample_transfer(&mut self, hold_ids: &[u128], is_plain: bool) -> Transfer {
        let mut transfer = Transfer {
            debit_account_id: self.sample_account_id(),
            credit_account_id: self.sample_account_id(),
            amount: self.sample_item(&[0, 1, 2, 5, 5, 10, 10, 30, u64::MAX]),
            code: self.sample_item(&[0, 7]),
            ..build_transfer(self.replicas[0].now_ms, self.rng.random())
        };
        let kind = if is_plain { 0 } else { self.rng.random_range(0..12) };
        match kind {
            0..2 => {}
            2..4 => {
                transfer.flags = self.sample_item(&[
                    Transfer::BALANCING_DEBIT,
                    Transfer::BALANCING_CREDIT,
                    Transfer::BALANCING_DEBIT | Transfer::BALANCING_CREDIT,
                    Transfer::ALLOW_OVERDRAFT,
                ])
            }
            4..7 => {
                transfer.flags = Transfer::PENDING
                    | self.sample_item(&[
                        0,
                        0,
                        Transfer::BALANCING_DEBIT,
                        Transfer::ALLOW_OVERDRAFT,
                    ]);
                transfer.timeout_s = self.sample_item(&[0, 1, 2, 5]);
            }
            7..11 => {
                transfer.flags = self.sample_item(&[
                    Transfer::POST_PENDING,
                    Transfer::POST_PENDING | Transfer::KEEP_OPEN,
                    Transfer::VOID_PENDING,
                ]);
                transfer.pending_id = self.sample_item(hold_ids);
                if self.rng.random_ratio(9, 10) {
                    (transfer.debit_account_id, transfer.credit_account_id, transfer.code) =
                        (0, 0, 0);
                    transfer.ledger = self.sample_item(&[0, 1]);
                }
            }
            _ => {
                transfer.flags =
                    1 << self.rng.random_range(0..11) | 1 << self.rng.random_range(0..9);
                (transfer.timeout_s, transfer.pending_id) =
                    self.sample_item(&[(0, 0), (1, 0), (0, 1)]);
            }
        }
        if !is_plain && self.rng.random_ratio(1, 4) {
            transfer.flags |=
                self.sample_item(&[0, Transfer::UNIQUE_REFERENCE, Transfer::UNIQUE_REFERENCE]);
            transfer.reference = self.rng.random_range(0..REFERENCE_COUNT) << 100;
            (transfer.user_data, transfer.value_date) =
                self.sample_item(&[(0, 0), (u64::MAX, 20_270_131)]);
        }
        Transfer { flags: transfer.flags | u16::from(self.rng.random_ratio(1, 6)), ..transfer }
    }

    fn create_transfers(&mut self) {
        let mut hold_ids = Vec::from_iter(self.reference.iter_holds().map(|hold| hold.id));
        hold_ids.sort_unstable();
        hold_ids.push(self.expired_holds.last().map_or(1, |hold| hold.id));
        let (start, is_plain) = (self.submitted.len(), self.rng.random_ratio(1, 4));
        for _ in 0..self.rng.random_range(1..40) {
            let transfer = match self.submitted.choose(&mut self.rng).copied() {
                Some(first) if self.rng.random_ratio(1, 10) => {
                    Transfer { user_data: first.user_data ^ self.sample_item(&[0, 0, 1]), ..first }
                }
                _ => self.sample_transfer(&hold_ids, is_plain),
            };
            hold_ids.extend(transfer.has_flag(Transfer::PENDING).then_some(transfer.id));
            self.submitted.push(transfer);
        }
        let transfers = self.submitted[start..].to_vec();
        let (codes, amounts) = self.apply_request(&encode_transfers(&transfers), transfers.len());
        let (batch, mut expected) =
            (Batch::Transfers(transfers.iter().map(export_transfer).collect()), Vec::new());
        self.reference.apply_batch(&batch, self.get_timestamp_ns(), &mut expected);
        for (index, transfer) in transfers.iter().enumerate() {
            assert_eq!(codes[index], expected[index], "{transfer:?}");
            let amount = amounts.get(index).copied().unwrap_or(0);
            if codes[index] == 0 && transfer.has_flag(Transfer::COMPUTED_AMOUNT_FLAGS) {
                self.computed_amounts.insert(transfer.id, amount);
            } else if codes[index] == TransferResult::Exists as u8 {
                let first_amount = self.computed_amounts.get(&transfer.id).copied();
                assert_eq!(amount, first_amount.unwrap_or(0), "{transfer:?}");
            } else {
                assert_eq!(amount, 0, "{transfer:?}");
            }
        }
        self.seen_codes[1].extend(codes);
    }

    fn compare_states(&mut self) {
        let ids = Vec::from_iter(1..=ACCOUNT_COUNT);
        let keys = Vec::from_iter((0..REFERENCE_COUNT).map(|index| ReferenceKey {
            reference: index << 100,
            ledger: 1,
            reserved: [0; _],
        }));
        let references = BTreeMap::from_iter(self.reference.iter_references());
        let holds = Vec::from_iter(self.reference.iter_holds());
        for replica in &mut self.replicas {
            let states = replica.lookup_accounts(&ids);
            for (&state, &id) in states.iter().zip(&ids) {
                assert_eq!(
                    export_account_state(state),
                    self.reference.lookup_account(id).unwrap_or_default()
                );
            }
            assert_eq!(
                export_summary(&replica.ledger.get_summary()),
                self.reference.compute_summary()
            );
            let usage = replica.get_table_usage();
            assert_eq!(
                usage.total_pending,
                states.iter().map(|state| state.debits_pending).sum::<u128>()
            );
            assert_eq!(
                usage.total_pending,
                states.iter().map(|state| state.credits_pending).sum::<u128>()
            );
            let counts = [usage.hold_count, usage.reference_count, usage.expired_hold_count];
            assert_eq!(
                counts,
                [holds.len(), references.len(), self.expired_holds.len()].map(|count| count as u64)
            );
            for hold in &holds {
                let records::Transfer {
                    id, debit_account_id, credit_account_id, ledger, code, ..
                } = *hold;
                let expected = Hold {
                    id,
                    debit_account_id,
                    credit_account_id,
                    remaining_amount: hold.amount,
                    ledger,
                    code,
                    ..Hold::default()
                };
                let actual = replica.lookup_hold(id).unwrap();
                assert_eq!(actual.expiry_time_ns == 0, hold.timeout_s == 0);
                assert_eq!(Hold { expiry_time_ns: 0, ..actual }, expected);
            }
            let account_id = u128::from(replica.op.0) % (ACCOUNT_COUNT + 1);
            let is_listed = |hold: &&records::Transfer| {
                [0, hold.debit_account_id, hold.credit_account_id].contains(&account_id)
            };
            let mut listed_ids = replica.list_hold_ids(account_id, 2);
            listed_ids.sort_unstable();
            let expected = BTreeSet::from_iter(holds.iter().filter(is_listed).map(|hold| hold.id));
            assert_eq!(listed_ids, Vec::from_iter(expected));
            let reply = replica.read_query(&encode_request(Operation::LookupReferences, &keys));
            let expected =
                keys.iter().map(|key| references.get(&(1, key.reference)).copied().unwrap_or(0));
            assert_eq!(
                decode_reply::<u128, _>(&reply, keys.len(), Some).unwrap().1,
                Vec::from_iter(expected)
            );
            self.states_by_op.insert(
                replica.op.0,
                states.into_iter().filter(|state| state.account.id != 0).collect(),
            );
        }
    }

    fn check_history(&mut self) {
        let [transfers, other_transfers] =
            self.replicas.each_mut().map(|ledger| ledger.export_transfers(1).unwrap());
        assert_eq!(transfers, other_transfers);
        let (expiries, requested): (Vec<&ExportedTransfer>, Vec<_>) =
            transfers.iter().partition(|transfer| {
                transfer.result == Some(TransferResult::Ok)
                    && transfer.transfer.has_flag(Transfer::EXPIRED)
            });
        let expected = self.expired_holds.iter().map(|hold| (hold.id, hold.amount));
        assert!(
            expiries
                .iter()
                .map(|transfer| (transfer.transfer.pending_id, transfer.amounts.released))
                .eq(expected)
        );
        for &&ExportedTransfer { transfer, amounts, .. } in &requested {
            let first = self.submitted.iter().find(|other| other.id == transfer.id).unwrap();
            assert_eq!(
                (first.amount, first.flags, first.reference, first.pending_id),
                (transfer.amount, transfer.flags, transfer.reference, transfer.pending_id)
            );
            if let Some(&amount) = self.computed_amounts.get(&transfer.id) {
                let is_void = transfer.has_flag(Transfer::VOID_PENDING);
                assert_eq!(
                    amount,
                    if is_void { amounts.released } else { amounts.posted + amounts.held }
                );
            }
        }
        let ids = Vec::from_iter(transfers.iter().map(|transfer| transfer.transfer.id));
        for replica in &mut self.replicas {
            let found = replica
                .lookup_transfers(&ids)
                .into_iter()
                .map(|state| state.to_exported().unwrap());
            assert_eq!(Vec::from_iter(found), transfers);
        }
        let (mut totals, mut transfers) =
            (BTreeMap::<u128, [u128; 4]>::new(), transfers.iter().peekable());
        for (&op, states) in &self.states_by_op {
            while let Some(exported) = transfers.next_if(|transfer| transfer.op.0 <= op) {
                let Amounts { posted, held, released } = exported.amounts;
                for (side, id) in
                    [exported.transfer.debit_account_id, exported.transfer.credit_account_id]
                        .into_iter()
                        .enumerate()
                {
                    let totals = totals.entry(id).or_default();
                    totals[side] += u128::from(posted);
                    totals[2 + side] = totals[2 + side] + u128::from(held) - u128::from(released);
                }
            }
            let ids = Vec::from_iter(states.iter().map(|state| state.account.id));
            let expected = Vec::from_iter(states.iter().map(list_totals));
            assert!(
                ids.iter()
                    .map(|id| totals.get(id).copied().unwrap_or_default())
                    .eq(expected.iter().copied()),
                "op {op}"
            );
            if op % 8 == 0 && !ids.is_empty() {
                let past_states = self.replicas[1].read_past_states(op, &ids).unwrap();
                assert_eq!(
                    Vec::from_iter(past_states.iter().map(list_totals)),
                    expected,
                    "op {op}"
                );
            }
        }
    }
}

pub(crate) fn list_totals(state: &AccountState) -> [u128; 4] {
    [state.debits, state.credits, state.debits_pending, state.credits_pending]
}

#[test]
fn results_state_and_history_match_the_reference_ledger() {
    let mut seen_codes = <[BTreeSet<u8>; 2]>::default();
    for seed in 0..48 {
        let mut model =
            Model::generate_with_upgrades(seed, 200, [[usize::MAX; 2], [0; 2]][seed as usize % 2]);
        model.check_history();
        seen_codes.iter_mut().zip(model.seen_codes).for_each(|(all, codes)| all.extend(codes));
    }
    let [account_codes, transfer_codes] =
        seen_codes.map(|seen| (0..=u8::MAX).filter(move |code| !seen.contains(code)));
    let unseen = account_codes.filter_map(AccountResult::from_code);
    assert_eq!(
        Vec::from_iter(unseen),
        [AccountResult::IdMustNotBeZero, AccountResult::AccountLimitReached]
    );
    let unseen = transfer_codes.filter_map(TransferResult::from_code);
    assert_eq!(
        Vec::from_iter(unseen),
        [
            TransferResult::Overflow,
            TransferResult::IdHistoryDeleted,
            TransferResult::IdReserved,
            TransferResult::MemoryLimitReached,
            TransferResult::AccountHasTransfers,
            TransferResult::NotGranted
        ]
    );
}

#[test]
fn later_versions_match_the_reference_ledger_after_upgrades() {
    for seed in 0..6 {
        Model::generate_with_upgrades(seed, 200, [20, 35].map(|step| step * seed as usize))
            .check_history();
    }
}
