//! The id history in the simulator: checkpoints every few requests race with view changes, crashes, state
//! transfers and disk faults. The tools compare the replicas, and the workload checks what clients see.

use std::collections::BTreeMap;

use fernhollow::wire::{Operation, decode_reply, decode_results, encode_request, encode_transfers};
use fernhollow::{Ledger, Transfer, TransferResult, TransferState};
use vsrlog::testing::{Rng, Workload, check_conformance, simulate_application};
use vsrlog::{CallError, OpNumber, Reply};

use crate::fixture::{build_account, build_transfer};

const SIMULATION_START_MS: u64 = 1_800_000_000_000;
const CONFORMANCE_START_MS: u64 = 1_767_225_600_000;
const ID_AGES_MS: [u64; 6] = [0, 1, 100, 5_000, 3_600_000, 20 * 3_600_000];

struct RepeatedIds {
    start_ms: u64,
    /// The ids in each request or query.
    input_ids: BTreeMap<Vec<u8>, Vec<u128>>,
    /// The op, the item index and the result of each id whose decision a client has seen.
    decisions: BTreeMap<u128, (OpNumber, u32, TransferResult)>,
}

impl RepeatedIds {
    fn new(start_ms: u64) -> Self {
        Self { start_ms, input_ids: BTreeMap::new(), decisions: BTreeMap::new() }
    }

    fn draw_transfers(&self, rng: &mut Rng) -> (Vec<Transfer>, Vec<u128>) {
        let draw_transfer = |_| {
            let time_ms = self.start_ms - ID_AGES_MS[rng.usize(..ID_AGES_MS.len())];
            Transfer { amount: rng.u64(..3), ..build_transfer(time_ms, rng.u128(..60)) }
        };
        let transfers: Vec<_> = (0..6).map(draw_transfer).collect();
        let ids = transfers.iter().map(|transfer| transfer.id).collect();
        (transfers, ids)
    }

    fn record_decision(&mut self, id: u128, decision: (OpNumber, u32, TransferResult)) {
        assert_eq!(*self.decisions.entry(id).or_insert(decision), decision, "id {id:#x}");
    }
}

impl Workload<Ledger> for RepeatedIds {
    fn create_request(&mut self, rng: &mut Rng) -> Vec<u8> {
        if rng.u8(..8) == 0 {
            return encode_request(Operation::CreateAccounts, &[1, 2].map(build_account));
        }
        let (transfers, ids) = self.draw_transfers(rng);
        let request = encode_transfers(&transfers);
        self.input_ids.insert(request.clone(), ids);
        request
    }

    fn create_query(&mut self, rng: &mut Rng) -> Vec<u8> {
        let (_, ids) = self.draw_transfers(rng);
        let query = encode_request(Operation::LookupTransfers, &ids);
        self.input_ids.insert(query.clone(), ids);
        query
    }

    fn record_reply(&mut self, request: &[u8], result: Result<Reply, CallError>) {
        let (Some(ids), Ok(reply)) = (self.input_ids.get(request).cloned(), result) else { return };
        let (_, results) =
            decode_results(&reply.body, ids.len(), TransferResult::from_code).unwrap();
        for (item_index, (id, result)) in (0..).zip(ids.into_iter().zip(results)) {
            if result.is_remembered() {
                self.record_decision(id, (reply.op, item_index, result));
            }
        }
    }

    fn record_answer(&mut self, query: &[u8], result: Result<Reply, CallError>) {
        let (Some(ids), Ok(reply)) = (self.input_ids.get(query).cloned(), result) else { return };
        let (_, states) = decode_reply(&reply.body, ids.len(), TransferState::from_bytes).unwrap();
        for (id, state) in ids.into_iter().zip(states) {
            match state {
                TransferState::Found { op, item_index, result } => {
                    self.record_decision(id, (op, item_index, result));
                }
                TransferState::NotFound => {
                    let decision = self.decisions.get(&id).filter(|(op, ..)| *op <= reply.op);
                    assert_eq!(decision, None, "id {id:#x} is not found at op {}", reply.op);
                }
                TransferState::BelowWindow => {}
            }
        }
    }
}

/// Each id leaves the memory as soon as a checkpoint holds it.
fn create_ledger() -> Ledger {
    Ledger::new().unwrap().with_id_cache_size(0)
}

#[test]
fn each_id_has_one_decision_under_simulated_faults() {
    let create_workload = || RepeatedIds::new(SIMULATION_START_MS);
    let request_count = simulate_application(0..8, create_ledger, create_workload).unwrap();
    assert!(request_count > 100, "{request_count} requests");
}

#[test]
fn ledger_meets_the_contract_of_a_state_machine() {
    check_conformance(1, create_ledger, RepeatedIds::new(CONFORMANCE_START_MS)).unwrap();
}
