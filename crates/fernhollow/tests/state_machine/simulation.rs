//! The id history in the simulator: checkpoints every few requests race with view changes, crashes, state
//! transfers and disk faults. The tools compare the replicas, and the workload checks what clients see.

use std::collections::BTreeMap;

use fernhollow::wire::history::{ExportPage, ExportRange};
use fernhollow::wire::{Operation, decode_reply, decode_results, encode_request, encode_transfers};
use fernhollow::{
    AccountState, ExportedTransfer, Ledger, LedgerLimits, Transfer, TransferResult, TransferState,
};
use vsrlog::testing::{Rng, Workload, check_conformance, simulate_application};
use vsrlog::{CallError, OpNumber, Reply};

use crate::fixture::{build_account, build_transfer};

const SIMULATION_START_MS: u64 = 1_800_000_000_000;
const CONFORMANCE_START_MS: u64 = 1_767_225_600_000;
const ID_AGES_MS: [u64; 6] = [0, 1, 100, 5_000, 3_600_000, 20 * 3_600_000];

struct RepeatedIds {
    start_ms: u64,
    requests: BTreeMap<Vec<u8>, Vec<Transfer>>,
    lookups: BTreeMap<Vec<u8>, Vec<u128>>,
    exports: BTreeMap<Vec<u8>, ExportRange>,
    /// Each decision that a client has seen, in a reply, a lookup or an export.
    decisions: BTreeMap<u128, TransferState>,
    latest_op: u64,
    has_exports: bool,
}

impl RepeatedIds {
    fn new(start_ms: u64) -> Self {
        let (requests, lookups, exports, decisions) = Default::default();
        Self { start_ms, requests, lookups, exports, decisions, latest_op: 0, has_exports: true }
    }

    fn sample_transfers(&self, rng: &mut Rng) -> Vec<Transfer> {
        let sample_transfer = |_| {
            let time_ms = self.start_ms - ID_AGES_MS[rng.usize(..ID_AGES_MS.len())];
            Transfer { amount: rng.u64(..3), ..build_transfer(time_ms, rng.u128(..60)) }
        };
        (0..6).map(sample_transfer).collect()
    }

    fn record_decision(&mut self, id: u128, decision: TransferState) {
        assert_eq!(*self.decisions.entry(id).or_insert(decision), decision, "id {id:#x}");
    }

    fn find_decision_op(&self, id: u128) -> Option<OpNumber> {
        let Some(&TransferState::Found { op, .. }) = self.decisions.get(&id) else { return None };
        Some(op)
    }

    fn check_page(&mut self, ops: ExportRange, reply: &Reply) {
        let ExportPage { progress, transfers, .. } = ExportPage::decode(&reply.body).unwrap();
        assert!(transfers.is_sorted_by(|a, b| (a.op, a.item_index) < (b.op, b.item_index)));
        transfers
            .iter()
            .for_each(|&transfer| self.record_decision(transfer.transfer.id, transfer.into()));
        let covered_ops = ops.first_op..progress.next_op.min(reply.op.0 + 1);
        let is_covered = |&&id: &&u128| covered_ops.contains(&self.find_decision_op(id).unwrap().0);
        assert_eq!(self.decisions.keys().filter(is_covered).count(), transfers.len(), "{ops:?}");
    }
}

impl Workload<Ledger> for RepeatedIds {
    fn create_request(&mut self, rng: &mut Rng) -> Vec<u8> {
        if rng.u8(..8) == 0 {
            return encode_request(Operation::CreateAccounts, &[1, 2].map(build_account));
        }
        let transfers = self.sample_transfers(rng);
        let request = encode_transfers(&transfers);
        self.requests.insert(request.clone(), transfers);
        request
    }

    fn create_query(&mut self, rng: &mut Rng) -> Vec<u8> {
        if self.has_exports && rng.bool() {
            let ops = ExportRange { first_op: rng.u64(..=self.latest_op), last_op: u64::MAX };
            let query = encode_request(Operation::ExportTransfers, &[ops]);
            self.exports.insert(query.clone(), ops);
            return query;
        }
        let ids: Vec<_> = self.sample_transfers(rng).iter().map(|transfer| transfer.id).collect();
        let query = encode_request(Operation::LookupTransfers, &ids);
        self.lookups.insert(query.clone(), ids);
        query
    }

    fn record_reply(&mut self, request: &[u8], result: Result<Reply, CallError>) {
        let (Some(transfers), Ok(reply)) = (self.requests.get(request).cloned(), result) else {
            return;
        };
        self.latest_op = self.latest_op.max(reply.op.0);
        let (time, results) =
            decode_results(&reply.body, transfers.len(), TransferResult::from_code).unwrap();
        for (index, (transfer, result)) in (0..).zip(transfers.into_iter().zip(results)) {
            if result.is_remembered() {
                let decision = ExportedTransfer::new(
                    reply.op,
                    index,
                    time.timestamp_ns,
                    transfer,
                    Some(result),
                );
                self.record_decision(transfer.id, decision.into());
            }
        }
    }

    fn record_answer(&mut self, query: &[u8], result: Result<Reply, CallError>) {
        let Ok(reply) = result else { return };
        if let Some(&ops) = self.exports.get(query) {
            return self.check_page(ops, &reply);
        }
        let Some(ids) = self.lookups.get(query).cloned() else { return };
        let (_, states) = decode_reply(&reply.body, ids.len(), TransferState::from_bytes).unwrap();
        for (id, state) in ids.into_iter().zip(states) {
            if state == TransferState::NotFound {
                let op = self.find_decision_op(id).filter(|&op| op <= reply.op);
                assert_eq!(op, None, "id {id:#x} is not found at op {}", reply.op);
            } else {
                assert_ne!(state, TransferState::Deleted, "id {id:#x}");
                self.record_decision(id, state);
            }
        }
    }
}

/// Each id leaves the memory as soon as a checkpoint holds it, and the oldest ids leave the window.
fn create_ledger() -> Ledger {
    Ledger::with_limits(LedgerLimits { id_budget: 200, ..LedgerLimits::default() })
        .unwrap()
        .with_id_cache_size(0)
}

#[test]
fn each_id_has_one_decision_under_simulated_faults() {
    let create_workload = || RepeatedIds::new(SIMULATION_START_MS);
    let request_count = simulate_application(0..8, create_ledger, create_workload).unwrap();
    assert!(request_count > 100, "{request_count} requests");
}

#[test]
fn ledger_meets_the_contract_of_a_state_machine() {
    // Where a page of an export ends depends on which checkpoint is finished.
    let workload = RepeatedIds { has_exports: false, ..RepeatedIds::new(CONFORMANCE_START_MS) };
    check_conformance(1, create_ledger, workload).unwrap();
}

/// Holds of 10 that expire after a second, and posts of 3 that race with those expiries.
struct ExpiringHolds {
    start_ms: u64,
    /// The ids of the posts that were answered `ok`, by the id of their hold.
    post_ids: BTreeMap<u128, u128>,
    requests: BTreeMap<Vec<u8>, Transfer>,
}

impl Workload<Ledger> for ExpiringHolds {
    fn create_request(&mut self, rng: &mut Rng) -> Vec<u8> {
        let transfer = build_transfer(self.start_ms, 8 + self.requests.len() as u128);
        let transfer = match rng.u8(..8) {
            0 => return encode_request(Operation::CreateAccounts, &[1, 2].map(build_account)),
            1..4 => Transfer { flags: Transfer::PENDING, timeout_s: 1, ..transfer },
            _ => {
                let pending_id = transfer.id - rng.u128(..8);
                Transfer { flags: Transfer::POST_PENDING, pending_id, amount: 3, ..transfer }
            }
        };
        self.requests.insert(encode_transfers(&[transfer]), transfer);
        encode_transfers(&[transfer])
    }

    fn create_query(&mut self, _: &mut Rng) -> Vec<u8> {
        encode_request(Operation::LookupAccounts, &[1_u128, 2])
    }

    fn record_reply(&mut self, request: &[u8], result: Result<Reply, CallError>) {
        if let (Some(post), Ok(reply)) = (self.requests.get(request), result)
            && post.pending_id != 0
            && decode_results(&reply.body, 1, Some).unwrap().1 == [0]
        {
            assert_eq!(self.post_ids.insert(post.pending_id, post.id), None, "{post:?}");
        }
    }

    fn record_answer(&mut self, _: &[u8], result: Result<Reply, CallError>) {
        let Ok(reply) = result else { return };
        let states: Vec<AccountState> = decode_reply(&reply.body, 2, Some).unwrap().1;
        let (payer, payee) = (states[0], states[1]);
        assert_eq!((payer.debits, payer.debits_pending), (payee.credits, payee.credits_pending));
        assert_eq!((payer.debits % 3, payer.debits_pending % 10), (0, 0));
    }
}

#[test]
fn each_hold_ends_once_under_simulated_faults() {
    let create_workload =
        |start_ms| ExpiringHolds { start_ms, post_ids: BTreeMap::new(), requests: BTreeMap::new() };
    let request_count =
        simulate_application(0..8, create_ledger, || create_workload(SIMULATION_START_MS)).unwrap();
    assert!(request_count > 100, "{request_count} requests");
    check_conformance(1, create_ledger, create_workload(CONFORMANCE_START_MS)).unwrap();
}
